//! Finds the NaNs whose binary form the engine does not know.
//!
//! Composites, ranges and geometric values are held as their text, which has neither the sign nor the payload of one.

use datafusion::arrow::array::ArrayRef;
use types::named::Kind;
use types::{Error, PgType, Result, Value};

pub fn may_hide_in(ty: &PgType) -> bool {
    ty.has_part(&|part| matches!(part, PgType::Printed(_)) && has_floats(part))
}

fn has_floats(ty: &PgType) -> bool {
    ty.has_part(&|part| match part.kind() {
        Kind::Simple(printer) => printer.is_geometric(),
        Kind::Multirange(bound) => has_floats(bound),
        _ => matches!(part, PgType::Float4 | PgType::Float8),
    })
}

/// Refuses values of such a type if one may have a NaN.
pub fn check(values: &ArrayRef, ty: &PgType) -> Result<()> {
    for row in 0..values.len() {
        if spells_nan(&Value::at(values, row, ty)?) {
            return Err(Error::unsupported(format!("the binary form of a NaN in {ty}")));
        }
    }
    Ok(())
}

fn spells_nan(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.contains("NaN"),
        Value::Array(array) => array.elements.iter().any(spells_nan),
        Value::Record(fields) => fields.iter().any(spells_nan),
        _ => false,
    }
}
