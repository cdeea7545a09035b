//! A collation in use, by the library that PostgreSQL itself uses for it.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex, PoisonError};

use locale::{CLocale, Case, IcuLocale, Locale};
use types::definitions::Provider;
use types::{Collation, Error, PgType, Result, Value, Version};

use super::Call;
use super::memo::Memo;
use crate::session::Circumstances;

/// About two million short texts.
const TIES_BYTES_MAX: usize = 256 << 20;

/// The texts to which one statement has given keys, under collations whose own keys are not whole.
///
/// Those with the same key form a search tree, and a text's path in it completes its key: `l` for
/// left, `r` for right, and `m` to stop.
#[derive(Clone, Debug, Default)]
pub struct Ties(Arc<Mutex<Trees>>);

#[derive(Debug, Default)]
struct Trees {
    nodes: HashMap<Collation, HashMap<String, Box<str>>>,
    bytes: usize,
}

#[derive(Clone)]
pub struct Collator {
    open: Rc<Open>,
    ties: Ties,
}

struct Open {
    collation: Collation,
    locale: Box<dyn Locale>,
    has_usual_ascii: bool,
}

impl Open {
    /// Another version may sort otherwise than the primary's machine does.
    fn new(collation: &Collation, postgres: Version) -> Result<Open> {
        let installed: Vec<Box<dyn Locale>> = match &collation.provider {
            Provider::Libc { collate, ctype } => {
                CLocale::open(collate, ctype).into_iter().map(|it| Box::new(it) as _).collect()
            }
            Provider::Icu { locale } => {
                IcuLocale::open(locale, postgres).map(|it| Box::new(it) as _).collect()
            }
            Provider::BuiltIn { locale } => Vec::from_iter(locale::built_in(locale)),
        };
        let (name, version) = (&collation.name, collation.version.as_ref());
        let locale =
            installed.into_iter().find(|it| version.is_none_or(|own| *own == it.version()));
        let locale = locale.ok_or_else(|| {
            // The catalog's reader puts a description in parentheses for a locale that no library here could have.
            if let Provider::Libc { collate, .. } = &collation.provider
                && collate.starts_with('(')
            {
                return Error::unsupported(format!("collation \"{name}\" {collate}"));
            }
            let version = version.map_or("any", String::as_str);
            Error::unsupported(format!(
                "collation \"{name}\", which this machine lacks in version {version},"
            ))
        })?;
        let has_usual_ascii = locale.change_case("i", Case::Upper) == "I"
            && locale.change_case("I", Case::Lower) == "i";
        Ok(Open { collation: collation.clone(), locale, has_usual_ascii })
    }
}

impl Collator {
    pub fn new(collation: &Collation, session: Circumstances) -> Result<Collator> {
        thread_local!(static OPEN: Memo<Open, Collation> = const { Memo::new() });
        let postgres = session.zone.style.version;
        let open = OPEN.with(|all| {
            all.get("", collation.clone(), || quota::foreign(0, || Open::new(collation, postgres)))
        })?;
        let needs_ties = !collation.sorts_by_bytes() && !open.locale.has_whole_keys();
        Ok(Collator {
            open,
            ties: if needs_ties { session.whole().ties.clone() } else { Ties::default() },
        })
    }

    /// From the last argument of a call.
    pub fn of_call(call: &Call) -> Result<Collator> {
        let last = call.arguments.last().filter(|constant| !constant.is_empty());
        match last.map(|constant| Value::at(constant, 0, &PgType::Bytea)).transpose()? {
            Some(Value::Bytes(bytes)) => {
                Collator::new(&postcard::from_bytes(&bytes).map_err(Error::internal)?, call.session)
            }
            _ => Collator::new(call.session.collation, call.session),
        }
    }

    /// In the Turkic languages the capital of `i` is not `I`.
    pub fn has_usual_ascii(&self) -> bool {
        self.open.has_usual_ascii
    }

    pub fn compare(&self, a: &str, b: &str) -> Result<Ordering> {
        [a, b].into_iter().try_for_each(|text| self.check_cost(text))?;
        let order = self.open.locale.compare(a, b);
        Ok(if self.open.collation.is_deterministic { order.then(a.cmp(b)) } else { order })
    }

    fn check_cost(&self, text: &str) -> Result<()> {
        quota::checkpoint();
        match self.open.locale.is_too_costly(text) {
            true => {
                Err(Error::unsupported("ordering a text with so many combining marks in a row"))
            }
            false => Ok(()),
        }
    }

    /// Text that sorts by its bytes as `text` does here, among the keys of one statement. It ends
    /// with `text`, after a zero, unless the collation is not deterministic.
    pub fn key(&self, text: &str) -> Result<String> {
        let Open { collation, locale, .. } = &*self.open;
        if collation.sorts_by_bytes() {
            return Ok(text.to_owned());
        }
        self.check_cost(text)?;
        let mut key: String = locale.sort_key(text).into_iter().map(char::from).collect();
        if !locale.has_whole_keys() {
            self.break_tie(text, &mut key)?;
        }
        if collation.is_deterministic {
            key.extend(["\0", text]);
        }
        Ok(key)
    }

    fn break_tie(&self, text: &str, key: &mut String) -> Result<()> {
        let collation = &self.open.collation;
        let Trees { nodes, bytes } =
            &mut *self.ties.0.lock().unwrap_or_else(PoisonError::into_inner);
        let nodes = match nodes.get_mut(collation) {
            Some(nodes) => nodes,
            None => nodes.entry(collation.clone()).or_default(),
        };
        key.push('\0');
        while let Some(other) = nodes.get(key).filter(|other| ***other != *text) {
            key.push(if self.compare(text, other)?.is_lt() { 'l' } else { 'r' });
        }
        if !nodes.contains_key(key) {
            *bytes += key.len() + text.len() + 2 * size_of::<(String, Box<str>)>();
            if *bytes > TIES_BYTES_MAX {
                let name = &collation.name;
                return Err(Error::unsupported(format!(
                    "sorting so many different texts by collation \"{name}\""
                )));
            }
            nodes.insert(key.clone(), text.into());
        }
        key.push('m');
        Ok(())
    }

    /// `changed` must be empty.
    #[inline]
    pub fn change_case(&self, text: &str, case: Case, changed: &mut String) {
        let change = match case {
            Case::Lower if self.has_usual_ascii() && text.is_ascii() => str::make_ascii_lowercase,
            Case::Upper if self.has_usual_ascii() && text.is_ascii() => str::make_ascii_uppercase,
            _ => return *changed = self.open.locale.change_case(text, case),
        };
        changed.push_str(text);
        change(changed);
    }
}
