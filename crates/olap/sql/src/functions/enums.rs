//! The labels of an enum.

use datafusion::arrow::array::ArrayRef;
use types::{Array, EnumType, Error, PgType, Result, Value};

use super::Declared::{AnyArray, Enum};
use super::{Call, Function, Table};

pub fn register(table: &mut Table) {
    let first = |call: &Call| with_labels(call, |all| all.first().cloned());
    let last = |call: &Call| with_labels(call, |all| all.last().cloned());
    let all = |call: &Call| with_labels(call, |all| Some(Value::Array(Array::list(all.to_vec()))));
    table.add(&["enum_first"], Function::new(vec![Enum], Enum, first).alike());
    table.add(&["enum_last"], Function::new(vec![Enum], Enum, last).alike());
    table.add(&["enum_range"], Function::new(vec![Enum], AnyArray, all).alike());
    table.add(&["enum_range"], Function::new(vec![Enum, Enum], AnyArray, between).alike());
}

fn labels(call: &Call) -> Result<Vec<Value>> {
    match &call.types[0] {
        PgType::Enum(ty) if ty.oid != EnumType::REGCLASS && !ty.labels.is_empty() => {
            Ok(ty.labels.iter().map(|(oid, _)| Value::Oid(*oid)).collect())
        }
        ty => Err(Error::unsupported(format!("listing the values of {ty}"))),
    }
}

fn with_labels(call: &Call, pick: fn(&[Value]) -> Option<Value>) -> Result<ArrayRef> {
    let picked = pick(&labels(call)?).unwrap_or(Value::Null);
    call.each_row(|_| Ok(picked.clone()))
}

/// A null bound is open. If the upper one comes before the lower, there are none.
fn between(call: &Call) -> Result<ArrayRef> {
    let all = labels(call)?;
    call.each_row(|bounds| {
        let [from, to] = [0, 1].map(|side| all.iter().position(|label| *label == bounds[side]));
        let some = all.get(from.unwrap_or(0)..=to.unwrap_or(all.len() - 1));
        Ok(Value::Array(Array::list(some.unwrap_or_default().to_vec())))
    })
}
