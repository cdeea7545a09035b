//! Finds the NaNs whose binary form the engine does not know.
//!
//! Composites, ranges and geometric values are held as their text, in which an earlier release kept neither the sign nor
//! the payload of one. Its files do not say so, and a plain `NaN` may be from one of them.

use datafusion::arrow::array::ArrayRef;
use types::named::Kind;
use types::{PgType, Value};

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

/// Whether some value of such a type may have one.
pub fn are_among(values: &ArrayRef, ty: &PgType) -> bool {
    (0..values.len()).any(|row| Value::at(values, row, ty).is_ok_and(|it| spells_nan(&it)))
}

fn spells_nan(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.contains("NaN"),
        Value::Array(array) => array.elements.iter().any(spells_nan),
        Value::Record(fields) => fields.iter().any(spells_nan),
        _ => false,
    }
}
