//! Reads a literal as its type, and holds it against [the readings that PostgreSQL may have kept](crate::literals).

use super::*;
use crate::literals::{
    FunctionLiteral, FunctionLiterals, Occasion, Readings, changed_meaning, goes_by_occasion,
};

/// What a statement's literals are held against.
#[derive(Default)]
pub struct Kept {
    /// Of a prepared statement.
    pub readings: Option<Readings>,
    /// The same for those of its functions. `None` unless it is being run.
    pub inlined: Option<FunctionLiterals>,
    /// Some have had another value. The binder goes on, to find all of the statement's relations.
    pub has_changed: std::rc::Rc<std::cell::Cell<bool>>,
}

impl Kept {
    /// For SQL that the statement reaches and does not hold.
    pub(super) fn inside(&self) -> Kept {
        Kept {
            readings: None,
            inlined: self.inlined.clone(),
            has_changed: self.has_changed.clone(),
        }
    }

    pub fn check(&self) -> Result<()> {
        if self.has_changed.get() { Err(changed_meaning()) } else { Ok(()) }
    }
}

impl Binder<'_> {
    /// `cast` is the conversion of the literal's `text`.
    pub(super) fn read_literal(&self, text: &str, cast: Scalar) -> Result<Scalar> {
        let read = |session: &Session| {
            let mut value = cast.clone();
            fold(&mut value, session).map(|()| value)
        };
        if !goes_by_occasion(&cast.ty) {
            return read(self.session);
        }
        let Some(Readings { present, earlier }) = &self.kept.readings else {
            let value = read(self.session)?;
            return self.note_if_of_function(text, &value).map(|()| value);
        };
        // As values, no two NaNs are equal.
        let printed = |it: &Scalar| format!("{:?}", it.value());
        let read_on = |it: &Occasion| read(&it.session()).ok().filter(|_| it.can_read(&cast.ty));
        let value = match read(&present.session()) {
            Err(_) if earlier.iter().any(|it| read_on(it).is_some()) => Err(changed_meaning()),
            outcome => outcome,
        }?;
        if earlier.iter().any(|it| read_on(it).is_none_or(|then| printed(&then) != printed(&value)))
        {
            self.kept.has_changed.set(true);
        }
        Ok(value)
    }

    /// Only PostgreSQL's planner knows whether it inlines the function, so the row store has the last word.
    fn note_if_of_function(&self, text: &str, read: &Scalar) -> Result<()> {
        let is_in_text = !self.callers.is_empty() && !self.is_in_view;
        let may_vary = text.contains(char::is_alphanumeric);
        let Some(inlined) = self.kept.inlined.as_ref().filter(|_| is_in_text && may_vary) else {
            return Ok(());
        };
        // The row store tells of an array's or a range's parts, so the two could not be compared.
        let literal = read.value().and_then(|value| FunctionLiteral::new(text, &read.ty, value));
        let literal = literal.ok_or_else(|| {
            Error::unsupported(format!("a function's literal of type {}", read.ty))
        })?;
        if !inlined.agree_with(&literal) {
            self.kept.has_changed.set(true);
        }
        // From 18 on, a function in SQL keeps its plans for the session.
        if self.session.is_18() { self.session.note_function_literal(&literal) } else { Ok(()) }
    }
}
