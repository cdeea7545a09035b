//! Finds the NaNs whose binary form the engine does not know.
//!
//! Composites, ranges and geometric values are held as their text, which has neither the sign nor the payload of one.

use datafusion::arrow::array::ArrayRef;
use types::named::{Kind, Range, composite_fields};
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

/// Whether a value of such a type has one.
pub fn is_at(values: &ArrayRef, row: usize, ty: &PgType) -> bool {
    Value::at(values, row, ty).is_ok_and(|it| has_nan(&it, ty, false))
}

/// A value `is_held` if it was read from another's text.
fn has_nan(value: &Value, ty: &PgType, is_held: bool) -> bool {
    let among = |values: &[Value], fields: &[(String, PgType)], is_held| {
        values.iter().zip(fields).any(|(it, (_, ty))| has_nan(it, ty, is_held))
    };
    let bounds =
        |range: &Range, ty| range.0.iter().flatten().any(|it| has_nan(&it.value, ty, true));
    match (value, ty, ty.kind()) {
        (Value::Float4(number), ..) => is_held && number.is_nan(),
        (Value::Float8(number), ..) => is_held && number.is_nan(),
        (Value::Array(all), PgType::Array(own), _) => {
            all.elements.iter().any(|it| has_nan(it, &own.element, is_held))
        }
        (Value::Record(values), PgType::Record(fields), _) => among(values, fields, is_held),
        (Value::Record(values), _, Kind::Composite { fields, .. }) => {
            among(values, fields, is_held)
        }
        (Value::Text(text), _, kind) if text.contains("NaN") => match kind {
            Kind::Simple(printer) => printer.is_geometric(),
            Kind::Composite { fields, .. } => {
                composite_fields(text, fields).is_ok_and(|all| among(&all, fields, true))
            }
            Kind::Range(ty) => Range::held(text, ty).is_ok_and(|it| bounds(&it, ty)),
            Kind::Multirange(ty) => {
                Range::all_held(text, ty).is_ok_and(|all| all.iter().any(|it| bounds(it, ty)))
            }
            _ => false,
        },
        _ => false,
    }
}
