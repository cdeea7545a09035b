//! Text under a collation: its sort keys and its cases, from the library that PostgreSQL uses.
//!
//! A kernel gets its collation as a constant argument, which is null for the database's default.

use std::rc::Rc;

use datafusion::arrow::array::ArrayRef;
use locale::{CLocale, Case, IcuLocale, Locale};
use types::definitions::Provider;
use types::{Collation, ColumnBuilder, Error, PgType, Result, SqlState, Value};

use super::memo::Memo;
use super::{Call, Declared, Function, Kernel, Output, Table, form, kernel};
use crate::Session;
use crate::plan::{Collated, Op, Scalar};

/// The calls that do nothing if their collation sorts by bytes.
const WITH_KEY: &str = "with_sort_key";
const WITHOUT_KEY: &str = "without_sort_key";

pub fn register(table: &mut Table) {
    const TEXT: Declared = Declared::Exact(PgType::Text);
    let function = |expansion| Function::expanding(vec![TEXT], TEXT, expansion);
    table.add(&["lower"], function(|mut text, _| lower(text.remove(0))));
    table.add(
        &["upper"],
        function(|mut text, _| cased("upper", |call| change(call, Case::Upper), text.remove(0))),
    );
    table.add(
        &["initcap"],
        function(|mut text, _| cased("initcap", |call| change(call, Case::Title), text.remove(0))),
    );
}

pub struct Collator {
    collation: Collation,
    locale: Box<dyn Locale>,
}

impl Collator {
    /// From a kernel's argument.
    pub fn of(argument: &Value, session: &Session) -> Result<Rc<Collator>> {
        thread_local!(static OPEN: Memo<Collator, Collation> = const { Memo::new() });
        let collation = match argument {
            Value::Bytes(bytes) => postcard::from_bytes(bytes).map_err(Error::internal)?,
            _ => session.collation.clone(),
        };
        OPEN.with(|open| open.get("", collation.clone(), || Collator::open(collation)))
    }

    /// From the last argument of a call.
    pub fn of_call(call: &Call) -> Result<Rc<Collator>> {
        let last = call.arguments.last().filter(|constant| !constant.is_empty());
        let argument = last.map(|constant| Value::at(constant, 0, &PgType::Bytea)).transpose()?;
        Collator::of(&argument.unwrap_or(Value::Null), call.session)
    }

    /// Another version may sort otherwise than the primary's machine does.
    fn open(collation: Collation) -> Result<Collator> {
        let installed: Vec<Box<dyn Locale>> = match &collation.provider {
            Provider::Libc { collate, ctype } => {
                CLocale::open(collate, ctype).into_iter().map(|it| Box::new(it) as _).collect()
            }
            Provider::Icu { locale } => {
                IcuLocale::open(locale).map(|it| Box::new(it) as _).collect()
            }
        };
        let (name, version) = (&collation.name, collation.version.as_ref());
        let locale =
            installed.into_iter().find(|it| version.is_none_or(|own| *own == it.version()));
        let locale = locale.ok_or_else(|| {
            let version = version.map_or("any", String::as_str);
            Error::unsupported(format!(
                "collation \"{name}\", which this machine lacks in version {version},"
            ))
        })?;
        Ok(Collator { collation, locale })
    }

    /// Text that sorts by its bytes as `text` does here. It ends with `text`, after a zero, unless
    /// the collation is not deterministic.
    pub fn key(&self, text: &str) -> String {
        if self.collation.sorts_by_bytes() {
            return text.to_owned();
        }
        let mut key: String = self.locale.sort_key(text).into_iter().map(char::from).collect();
        if self.collation.is_deterministic {
            key.extend(["\0", text]);
        }
        key
    }

    pub fn change_case(&self, text: &str, case: Case) -> String {
        match case {
            Case::Lower if text.is_ascii() && has_usual_ascii(&self.collation) => {
                text.to_ascii_lowercase()
            }
            Case::Upper if text.is_ascii() && has_usual_ascii(&self.collation) => {
                text.to_ascii_uppercase()
            }
            _ => self.locale.change_case(text, case),
        }
    }
}

/// In the Turkic languages the capital of `i` is not `I`.
pub fn has_usual_ascii(collation: &Collation) -> bool {
    let (Provider::Libc { ctype: name, .. } | Provider::Icu { locale: name }) = &collation.provider;
    !["tr", "az", "crh", "ku", "tt"].iter().any(|language| name.starts_with(language))
}

/// `None` for the database's default.
pub fn known(collated: &Collated) -> Result<Option<&Collation>> {
    match collated {
        Collated::Default => Ok(None),
        Collated::By(collation) => Ok(Some(collation)),
        Collated::Conflict => Err(SqlState::INDETERMINATE_COLLATION
            .error("could not determine which collation to use: apply a COLLATE clause")),
        Collated::Lost { .. } => Err(Error::unsupported("the collation of a field of a row")),
    }
}

/// The argument that tells a kernel its collation.
pub fn argument(collated: &Collated) -> Result<Scalar> {
    let packed = known(collated)?.map(postcard::to_stdvec).transpose().map_err(Error::internal)?;
    Ok(Scalar::constant(packed.map_or(Value::Null, Value::Bytes), PgType::Bytea))
}

/// See [`Collator::key`].
pub fn with_key(text: Scalar, collated: &Collated) -> Result<Scalar> {
    let kernel = |call: &Call| each_text(call, Collator::key);
    keyed(WITH_KEY, kernel, text, collated)
}

/// The text that a key of a deterministic collation was made from.
pub fn without_key(key: Scalar, collated: &Collated) -> Result<Scalar> {
    let kernel = |call: &Call| {
        let call = &Call { arguments: &call.arguments[..1], ..*call };
        kernel!(|call| (key: Text) key.split_once('\0').map_or(key, |(_, text)| text))(call)
    };
    keyed(WITHOUT_KEY, kernel, key, collated)
}

fn keyed(name: &'static str, kernel: Kernel, text: Scalar, collated: &Collated) -> Result<Scalar> {
    if known(collated)?.is_some_and(Collation::sorts_by_bytes) {
        return Ok(text);
    }
    let ty = text.ty.clone();
    Ok(Scalar::total(name, kernel, vec![text, argument(collated)?], ty))
}

/// Whether a call only gives back its first argument, since the database's default sorts by bytes.
pub fn is_needless(scalar: &Scalar, session: &Session) -> bool {
    matches!(&scalar.op, Op::Call(callee) if [WITH_KEY, WITHOUT_KEY].contains(&callee.name))
        && scalar.args[1].value() == Some(&Value::Null)
        && session.collation.sorts_by_bytes()
}

pub fn lower(text: Scalar) -> Result<Scalar> {
    cased("lower", |call| change(call, Case::Lower), text)
}

fn cased(name: &'static str, kernel: Kernel, text: Scalar) -> Result<Scalar> {
    let collation = argument(&Collated::of(std::slice::from_ref(&text)))?;
    Ok(Scalar::total(name, kernel, vec![text, collation], PgType::Text))
}

fn change(call: &Call, case: Case) -> Result<ArrayRef> {
    each_text(call, |collator, text| collator.change_case(text, case))
}

fn each_text(call: &Call, body: impl Fn(&Collator, &str) -> String) -> Result<ArrayRef> {
    let (collator, texts) = (Collator::of_call(call)?, call.argument::<form::Text>(0));
    let nulls = Call { arguments: &call.arguments[..1], ..*call }.nulls();
    let mut out = ColumnBuilder::new(call.result, call.rows);
    for row in 0..call.rows {
        let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let text = is_valid.then(|| texts.get(row)).transpose()?;
        text.map(|text| body(&collator, text)).push_to(&mut out)?;
    }
    Ok(out.finish())
}
