//! What a function's body would find today and not at a named position.
//!
//! A body that is a string has its names looked up at each call. Today's may lead to a function that hides what
//! the one of then shows, so a view, a policy or a definer must not hand its values to such a body in the past.

use types::definitions::{Routine, SqlBody};
use types::named::Kind;
use types::objects::{Object, Objects};
use types::{Error, PgType, Result};

use super::Tables;

/// A name with fewer was not cut short.
const NAME_BYTES_WHOLE: usize = 60;

/// Those that `IN`, `BETWEEN`, `LIKE`, `SIMILAR TO` and `!=` stand for.
const UNNAMED_OPERATORS: [&str; 12] =
    ["=", "<>", "<", "<=", ">", ">=", "~~", "~~*", "!~~", "!~~*", "~", "!~"];

impl Tables {
    /// For a call of the function from here.
    pub(super) fn check_no_new_rival(&self, function: &Routine, body: &SqlBody) -> Result<()> {
        let is_lent = !self.loans.is_empty() || self.decides_access || body.definer.is_some();
        if !self.is_in_the_past || !is_lent || body.is_resolved {
            return Ok(());
        }
        let (then, now) = (&self.database.definitions, &self.rights.database.definitions);
        let text = body.sql.to_lowercase();
        // An escape can spell any name.
        let is_in_body = |name: &str| text.contains("u&") || has_word(&text, &name.to_lowercase());
        let is_same = |a: &Routine, b: &Routine| (&a.schema, a.defaults) == (&b.schema, b.defaults);
        let is_new = |ty: u32| now.types.get(&ty).is_some() && then.types.get(&ty).is_none();
        let is_gone = |ty: u32| now.types.get(&ty).is_none() && then.types.get(&ty).is_some();
        let is_quote = |rest: &str| !rest.starts_with(|it: char| it.is_ascii_digit());
        let has_untyped =
            text.contains('\'') || has_word(&text, "null") || text.split('$').skip(1).any(is_quote);
        let is_used = |it: &Routine| {
            // A record fits any composite, with no cast.
            let fits = |ty: &PgType| {
                !is_new(ty.oid()) || ty.has_part(&|it| matches!(it.kind(), Kind::Composite { .. }))
            };
            let mut fit = it.parameters.iter().flatten().map(fits);
            // An untyped literal fits a new type, and the other operand may be a value of then.
            (text.contains(&it.name) || UNNAMED_OPERATORS.contains(&it.name.as_str()))
                && (fit.clone().all(|fits| fits) || has_untyped && fit.any(|fits| fits))
        };
        // A value of then comes to a new type only by an implicit cast.
        let casts = [now.casts.since(&then.casts), then.casts.since(&now.casts)];
        let has_other_cast = casts.iter().flat_map(|it| &it.0).flat_map(|it| &it.1).any(|it| {
            !(is_new(it.source) || is_gone(it.source) || is_gone(it.target))
                && (it.is_implicit || !is_new(it.target))
        });
        let has_rival = has_other_cast
            || has_newcomer(&then.functions, &now.functions, is_same, |it| is_in_body(&it.name))
            || has_newcomer(&then.types, &now.types, |_, _| true, |it| is_in_body(&it.name))
            || has_newcomer(&then.operators, &now.operators, is_same, is_used);
        match has_rival {
            false => Ok(()),
            true => Err(Error::unsupported(format!(
                "function {}, whose body may mean other functions today,",
                function.name
            ))),
        }
    }
}

/// Whether something was made, renamed or moved since, under a name that matters.
fn has_newcomer<T: Object>(
    then: &Objects<T>,
    now: &Objects<T>,
    is_same: impl Fn(&T, &T) -> bool,
    matters: impl Fn(&T) -> bool,
) -> bool {
    now.since(then).0.into_iter().filter_map(|(_, new)| new).any(|new| {
        let old = then.get(&new.oid());
        !old.is_some_and(|old| old.name() == new.name() && is_same(old, &new)) && matters(&new)
    })
}

fn has_word(text: &str, name: &str) -> bool {
    let (name, is_in_word) =
        (name.replace('"', "\"\""), |it: char| it.is_alphabetic() || it == '_');
    let may_be_cut = name.len() >= NAME_BYTES_WHOLE;
    text.match_indices(&name).any(|(at, _)| {
        !text[..at].ends_with(is_in_word)
            && (may_be_cut || !text[at + name.len()..].starts_with(is_in_word))
    })
}
