//! Text under a collation: the calls that compare it, make its sort keys and change its case.
//!
//! A kernel gets its collation as a constant argument, which is null for the database's default.

use datafusion::arrow::array::ArrayRef;
use locale::Case;
use types::{Collation, Error, PgType, Result, Value};

use super::collator::Collator;
use super::{Call, Declared, Function, Kernel, Table, form, kernel, texts};
use crate::Session;
use crate::plan::{Collated, Comparison, Op, Scalar};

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

/// `None` for the database's default.
pub fn known(collated: &Collated) -> Result<Option<&Collation>> {
    match collated {
        Collated::Default => Ok(None),
        Collated::By(collation) => Ok(Some(collation)),
        // PostgreSQL fails only if it comes to compare such values.
        Collated::Conflict => {
            Err(Error::unsupported("mixing two collations without a COLLATE clause"))
        }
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
    let kernel = |call: &Call| {
        let (collator, call) = (Collator::of_call(call)?, &call.without_last());
        kernel!(|call| (text: Text) collator.key(text)?)(call)
    };
    keyed(WITH_KEY, kernel, text, collated)
}

/// The text that a key of a deterministic collation was made from.
pub fn without_key(key: Scalar, collated: &Collated) -> Result<Scalar> {
    let kernel = |call: &Call| {
        let call = &call.without_last();
        kernel!(|call| (key: Text) key.rsplit_once('\0').map_or(key, |(_, text)| text))(call)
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

/// Makes a comparison of two keys one of their texts, which needs no memory of earlier rows.
pub fn compare_directly(scalar: &mut Scalar, session: &Session) {
    use Comparison::*;
    let is_key = |it: &Scalar| {
        matches!(&it.op, Op::Call(callee) if callee.name == WITH_KEY) && !is_needless(it, session)
    };
    if let (Op::Compare(Less | LessOrEqual | Greater | GreaterOrEqual), [a, b]) =
        (&scalar.op, &scalar.args[..])
        && is_key(a)
        && is_key(b)
    {
        let kernel = |call: &Call| {
            let (collator, call) = (Collator::of_call(call)?, &call.without_last());
            kernel!(|call| (a: Text, b: Text) collator.compare(a, b)? as i64)(call)
        };
        let arguments = [&a.args[..1], &b.args[..]].concat();
        scalar.args =
            vec![Scalar::total("collate", kernel, arguments, PgType::Int8), Scalar::int8(0)];
    }
}

pub fn lower(text: Scalar) -> Result<Scalar> {
    cased("lower", |call| change(call, Case::Lower), text)
}

fn cased(name: &'static str, kernel: Kernel, text: Scalar) -> Result<Scalar> {
    let collation = argument(&Collated::of(std::slice::from_ref(&text)))?;
    Ok(Scalar::total(name, kernel, vec![text, collation], PgType::Text))
}

fn change(call: &Call, case: Case) -> Result<ArrayRef> {
    let (collator, call) = (Collator::of_call(call)?, &call.without_last());
    let given = call.argument::<form::Text>(0);
    texts(call, |row, changed| given.get(row).map(|text| collator.change_case(text, case, changed)))
}
