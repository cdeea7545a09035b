//! Conversions from and to the types that are held as their text.

use types::named::{Kind, Money, composite_fields, held_composite};
use types::{Array, Error, PgType, Result, SqlState, Value};

use super::aggregate::{field_of, record};
use super::cast::{array_of, convert};
use super::{Kernel, decimal, kernel};
use crate::plan::{Collated, Scalar};

/// `Err` gives the value back if there is no special way, and it can only go through its text.
pub fn change_type(value: Scalar, to: &PgType) -> Result<std::result::Result<Scalar, Scalar>> {
    use PgType::*;
    let is_text = |ty: &PgType| matches!(ty, Text | Varchar(_) | Bpchar(_));
    let total = |value, kernel: Kernel, ty| Scalar::total("cast", kernel, vec![value], ty);
    Ok(Ok(match (value.ty.kind(), to.kind()) {
        (Kind::CaseInsensitive, _) => convert(value.relabel(Text), &to.plain())?,
        (_, Kind::CaseInsensitive) if value.ty == Unknown => value.relabel(to.clone()),
        (_, Kind::CaseInsensitive) => convert(value, &Text)?.relabel(to.clone()),
        (Kind::Inet | Kind::Cidr, _) if is_text(to) => {
            total(value, kernel!(|call| (a: Inet) a.with_mask()), to.plain())
        }
        (Kind::Cidr, Kind::Inet) => {
            total(value, kernel!(|call| (a: Inet) a.to_string()), to.clone())
        }
        (Kind::Inet, Kind::Cidr) => {
            total(value, kernel!(|call| (a: Inet) a.first().with_mask()), to.clone())
        }
        (Kind::Money, _) if matches!(to, Numeric(_)) => {
            total(value, kernel!(|call| (a: Money) a.to_numeric()), decimal::shaped(19, 2))
        }
        (_, Kind::Money) if matches!(value.ty, Int4 | Int8 | Numeric(_)) => {
            let kernel = kernel!(|call| (a: Numeric) Money::from_numeric(&a)?.to_string());
            Scalar::call("cast", kernel, vec![convert(value, &PgType::NUMERIC)?], to.clone())
        }
        (_, Kind::Composite { has_domains: true, .. }) if matches!(value.ty, Record(_)) => {
            return Err(Error::unsupported(format!(
                "a cast to {to}, which has a field of a domain"
            )));
        }
        (_, Kind::Composite { fields, .. }) if matches!(value.ty, Record(_)) => {
            composite(value, fields, to)?
        }
        _ => return Ok(Err(value)),
    }))
}

fn composite(row: Scalar, fields: &[(String, PgType)], to: &PgType) -> Result<Scalar> {
    if !matches!(&row.ty, PgType::Record(own) if own.len() == fields.len()) {
        return Err(SqlState::CANNOT_COERCE.error(format!("cannot cast type record to {to}")));
    }
    if row.is_volatile() {
        return Err(Error::unsupported(format!("a cast of a volatile row to {to}")));
    }
    let field = |(place, (name, ty)): (usize, &(String, PgType))| {
        Ok((name.clone(), convert(field_of(row.clone(), place), ty)?))
    };
    let converted = record(fields.iter().enumerate().map(field).collect::<Result<_>>()?);
    let kernel = kernel!(|call| (row: Any) held_composite(row, &call.types[0])?);
    let held = Scalar::call("cast", kernel, vec![converted], to.clone());
    Ok(row.null_test().negated().only(held))
}

/// A record, or an array of records, as the composite type that has the same fields.
pub fn to_row_type(value: Scalar, ty: &PgType) -> Result<Scalar> {
    fn held(value: Value, record: &PgType) -> Result<Value> {
        Ok(match value {
            Value::Null => Value::Null,
            Value::Array(Array { dimensions, elements }) => {
                let elements = elements.into_iter().map(|element| held(element, record));
                Value::Array(Array { dimensions, elements: elements.collect::<Result<_>>()? })
            }
            row => Value::Text(held_composite(row, record)?),
        })
    }
    let ty = if value.ty.element().is_some() { array_of(ty)? } else { ty.clone() };
    let kernel = kernel!(|call| (value: Any) held(value, call.types[0].element().unwrap_or(&call.types[0]))?);
    Ok(Scalar::call("row_type", kernel, vec![value], ty))
}

/// A composite as a record. Any other value stays as it is.
pub fn to_record(value: Scalar) -> Scalar {
    let Kind::Composite { fields, is_collated, .. } = value.ty.kind().clone() else { return value };
    let kernel = kernel!(|call| (held: Text) match call.result {
        PgType::Record(fields) => Value::Record(composite_fields(held, fields)?),
        _ => Value::Null,
    });
    let record = Scalar::call("to_record", kernel, vec![value], PgType::Record(fields));
    if is_collated {
        record.collate(Collated::Lost { is_deterministic: false }, false)
    } else {
        record
    }
}
