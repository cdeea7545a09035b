//! A value as text inside another, such that it is known to come back the same.

use crate::disk::{Form, Stored};
use crate::text::{self, Quoting, parse};
use crate::{Error, PgType, Result, Value, Version, Zone};
use arrow_schema::DataType;
use std::sync::LazyLock;

/// What follows this is a packed value in hexadecimal. PostgreSQL prints nothing with a zero byte.
const PACKED: &str = "\0";

static UTC: LazyLock<Zone> = LazyLock::new(|| quota::foreign(0, Zone::utc));

static UTC_WITH_INFINITIES: LazyLock<Zone> = LazyLock::new(|| {
    let mut zone = quota::foreign(0, Zone::utc);
    zone.style.version = Version::V18;
    zone
});

impl Stored {
    /// Prints its values as a session with no settings does.
    pub fn zone(&self) -> &'static Zone {
        if self.has_infinite_intervals() { &UTC_WITH_INFINITIES } else { &UTC }
    }

    /// Those in a range or a composite are in its held text, as they should be shown.
    fn has_infinite_intervals(&self) -> bool {
        match &self.form {
            Form::Array(element) => element.has_infinite_intervals(),
            form => *form == Form::IntervalOrInfinity,
        }
    }
}

/// Whether some part of a held text is not as PostgreSQL prints it.
pub fn has_packed_part(text: &str) -> bool {
    text.contains(PACKED)
}

/// Whether PostgreSQL's text would lose some of its bits. `NaN` reads back with no sign and no payload.
pub fn is_more_than_its_text(value: &Value) -> bool {
    match value {
        Value::Float4(it) => it.is_nan() && it.to_bits() != f32::NAN.to_bits(),
        Value::Float8(it) => it.is_nan() && it.to_bits() != f64::NAN.to_bits(),
        Value::Text(text) => has_packed_part(text),
        Value::Array(array) => array.elements.iter().any(is_more_than_its_text),
        _ => false,
    }
}

/// PostgreSQL's text of a value that is not null, if [`held_value`] reads that as the value. Some
/// texts stand for several, as `{}` does for every array without elements.
pub fn held_text(value: Value, stored: &Stored) -> String {
    let ty = &stored.ty;
    let reads_back = |text: &String| {
        !is_more_than_its_text(&value) && held_value(text, ty).is_ok_and(|back| back == value)
    };
    match value {
        Value::Text(text) if !text.starts_with(PACKED) => text,
        _ => text::to_string(&value, ty, stored.zone()).ok().filter(reads_back).unwrap_or_else(
            || {
                let mut text = PACKED.to_owned();
                text::print_hex(&value.pack(), &mut text);
                text
            },
        ),
    }
}

/// The held text of the composite that has a record's fields.
pub fn held_composite(record: Value, ty: &PgType) -> Result<String> {
    match (record, ty) {
        (Value::Record(values), PgType::Record(fields))
            if values.iter().any(is_more_than_its_text) =>
        {
            let mut out = String::new();
            for (value, (_, ty)) in values.into_iter().zip(fields.iter()) {
                out.push(if out.is_empty() { '(' } else { ',' });
                if !value.is_null() {
                    let part = held_text(value, &Stored::of(ty.clone()));
                    text::print_quoted(&part, Quoting::Field, &mut out);
                }
            }
            Ok(out + ")")
        }
        (record, _) => text::to_string(&record, ty, &UTC),
    }
}

/// A value of any type, from a text that we printed. Unlike a client's, that is not rounded, padded,
/// normalised or held to the range of the type's input.
pub fn held_value(text: &str, ty: &PgType) -> Result<Value> {
    use PgType::{Array, Date, Interval, Time, TimeTz, Timestamp, Timestamptz};
    match ty {
        _ if let Some(digits) = text.strip_prefix(PACKED) => {
            Value::unpack(&text::parse_hex(digits)?)
        }
        Array(array) => {
            Ok(Value::Array(text::parse_array(text, |one| held_value(one, &array.element))?))
        }
        Date | Time(_) | TimeTz(_) | Timestamp(_) | Timestamptz(_) => {
            text::parse_printed_time(text, ty)
                .ok_or_else(|| Error::internal(format!("\"{text}\" is not a printed {ty}")))
        }
        Interval(_) => parse(text, &PgType::INTERVAL, &UTC_WITH_INFINITIES),
        _ if ty.arrow() == DataType::Utf8View => Ok(Value::Text(text.to_owned())),
        _ => parse(text, ty, &UTC),
    }
}
