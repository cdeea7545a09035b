//! Values as PostgreSQL prints them, in the session's zone and style.

use std::fmt::{Display, LowerExp, Write};

use super::print_time::{print_date, print_interval, print_time, print_timestamp};
use crate::{Array, Error, PgType, Result, Value, Zone, is_space};

/// Appends the text of a value that is not null.
pub fn print(value: &Value, ty: &PgType, zone: &Zone, out: &mut String) -> Result<()> {
    let style = &zone.style;
    match (value, ty) {
        (_, PgType::Opaque(_)) => return Err(Error::unsupported(format!("type {ty}"))),
        (Value::Text(held), PgType::Printed(named)) => named.output(held, zone, out)?,
        (Value::Bool(value), _) => out.push(if *value { 't' } else { 'f' }),
        (Value::Int4(days), PgType::Date) => print_date(*days, style.dates, out),
        (Value::Int8(micros), PgType::Time(_)) => print_time(micros.unsigned_abs(), out),
        (Value::Int8(micros), PgType::Timestamp(_)) => {
            print_timestamp(*micros, None, style.dates, out)
        }
        (Value::Int8(micros), PgType::Timestamptz(_)) => {
            print_timestamp(*micros, Some(zone), style.dates, out)
        }
        (Value::Oid(oid), PgType::Enum(labels)) => out.push_str(
            labels
                .label(*oid)
                .ok_or_else(|| Error::internal(format!("{ty} has no label {oid}")))?,
        ),
        (Value::Int2(number), _) => append(out, number),
        (Value::Int4(number), _) => append(out, number),
        (Value::Int8(number), _) => append(out, number),
        (Value::Oid(number), _) => append(out, number),
        (Value::Numeric(number), _) => append(out, number),
        (Value::Float4(number), _) => print_float(*number, 6, style.extra_float_digits, out),
        (Value::Float8(number), _) => print_float(*number, 15, style.extra_float_digits, out),
        (Value::Text(text), _) => out.push_str(text),
        (Value::Bytes(bytes), _) if style.escapes_bytes => print_escaped(bytes, out),
        (Value::Bytes(bytes), _) => {
            out.push_str("\\x");
            print_hex(bytes, out);
        }
        (Value::Uuid(bytes), _) => {
            for group in [0..4, 4..6, 6..8, 8..10, 10..16] {
                out.extend((group.start > 0).then_some('-'));
                print_hex(&bytes[group], out);
            }
        }
        (Value::Interval(interval), _) => match interval.infinity(style.version) {
            Some(is_past) => out.push_str(if is_past { "-infinity" } else { "infinity" }),
            None => print_interval(*interval, style.intervals, out),
        },
        (Value::TimeTz(time), _) => {
            print_time(time.micros.unsigned_abs(), out);
            Zone::print_offset(time.seconds_west.saturating_neg(), out);
        }
        (Value::Array(array), PgType::Array(ty)) => print_array(array, &ty.element, zone, out)?,
        (Value::Record(values), PgType::Record(fields)) => {
            out.push('(');
            for (index, (value, (_, ty))) in values.iter().zip(fields.iter()).enumerate() {
                out.extend((index > 0).then_some(','));
                if !value.is_null() {
                    print_quoted(&to_string(value, ty, zone)?, Quoting::Field, out);
                }
            }
            out.push(')');
        }
        _ => return Err(Error::internal(format!("{value:?} cannot be printed as {ty}"))),
    }
    Ok(())
}

pub fn to_string(value: &Value, ty: &PgType, zone: &Zone) -> Result<String> {
    let mut text = String::new();
    print(value, ty, zone, &mut text)?;
    Ok(text)
}

pub(super) fn append(out: &mut String, text: impl Display) {
    write!(out, "{text}").expect("writing to a string cannot fail");
}

pub fn print_hex(bytes: &[u8], out: &mut String) {
    let digit = |nibble: u8| char::from(b"0123456789abcdef"[usize::from(nibble)]);
    out.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
}

fn print_escaped(bytes: &[u8], out: &mut String) {
    for &byte in bytes {
        match byte {
            b'\\' => out.push_str("\\\\"),
            b' '..=b'~' => out.push(byte.into()),
            _ => append(out, format_args!("\\{byte:03o}")),
        }
    }
}

/// With an exponent from `fixed_digits` on. Without `extra_digits`, it has the shortest digits that
/// read back as the same float.
fn print_float<F>(number: F, mut fixed_digits: i32, extra_digits: Option<i8>, out: &mut String)
where
    F: num_traits::Float + LowerExp + Into<f64> + std::str::FromStr,
{
    let wide: f64 = number.into();
    if !wide.is_finite() {
        let infinity = if wide > 0.0 { "Infinity" } else { "-Infinity" };
        return out.push_str(if wide.is_nan() { "NaN" } else { infinity });
    }
    let scientific = match extra_digits {
        None => super::float::shortest(number),
        Some(extra) => {
            fixed_digits = (fixed_digits + i32::from(extra)).max(1);
            format!("{wide:.*e}", fixed_digits as usize - 1)
        }
    };
    let (mantissa, exponent) = scientific.split_once('e').unwrap_or((&scientific, "0"));
    let mantissa = match mantissa.contains('.') {
        true => mantissa.trim_end_matches('0').trim_end_matches('.'),
        false => mantissa,
    };
    let exponent: i32 = exponent.parse().unwrap_or(0);
    if exponent < -4 || exponent >= fixed_digits {
        return append(out, format_args!("{mantissa}e{exponent:+03}"));
    }
    out.extend(mantissa.starts_with('-').then_some('-'));
    let digits = mantissa.replace(['-', '.'], "");
    match usize::try_from(exponent + 1) {
        Ok(0) | Err(_) => append(out, format_args!("0.{}{digits}", "0".repeat(!exponent as usize))),
        Ok(whole) if whole >= digits.len() => append(out, format_args!("{digits:0<whole$}")),
        Ok(whole) => append(out, format_args!("{}.{}", &digits[..whole], &digits[whole..])),
    }
}

fn print_array(array: &Array, element: &PgType, zone: &Zone, out: &mut String) -> Result<()> {
    if array.elements.is_empty() {
        out.push_str("{}");
        return Ok(());
    }
    if array.dimensions.iter().any(|dimension| dimension.lower_bound != 1) {
        for dimension in &array.dimensions {
            let lower = i64::from(dimension.lower_bound);
            append(out, format_args!("[{lower}:{}]", lower + i64::from(dimension.length) - 1));
        }
        out.push('=');
    }
    // How many elements a pair of braces holds, at each depth.
    let sizes = array.dimensions.iter().rev().scan(1usize, |size, dimension| {
        *size = size.saturating_mul(dimension.length.max(1) as usize);
        Some(*size)
    });
    let sizes: Vec<usize> = sizes.collect();
    let braces_at = |index: usize| sizes.iter().filter(|size| index.is_multiple_of(**size)).count();
    for (index, value) in array.elements.iter().enumerate() {
        out.extend((index > 0).then_some(','));
        out.extend(std::iter::repeat_n('{', braces_at(index)));
        match value {
            Value::Null => out.push_str("NULL"),
            _ => print_quoted(&to_string(value, element, zone)?, Quoting::Element, out),
        }
        out.extend(std::iter::repeat_n('}', braces_at(index + 1)));
    }
    Ok(())
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quoting {
    /// Of an array.
    Element,
    /// Of a record.
    Field,
    /// Of a range.
    Bound,
}

/// Appends a part of an array or record, in quotes if it needs them.
pub fn print_quoted(text: &str, quoting: Quoting, out: &mut String) {
    let special = match quoting {
        Quoting::Element => "{},\"\\",
        Quoting::Field => "(),\"\\",
        Quoting::Bound => "()[],\"\\",
    };
    let looks_null = quoting == Quoting::Element && text.eq_ignore_ascii_case("null");
    if !text.is_empty() && !looks_null && !text.contains(|c| special.contains(c) || is_space(c)) {
        return out.push_str(text);
    }
    out.push('"');
    for character in text.chars() {
        // A row inside a row doubles its quotes, so a small value can have a very long text.
        quota::checkpoint();
        if matches!(character, '"' | '\\') {
            out.push(if quoting == Quoting::Element { '\\' } else { character });
        }
        out.push(character);
    }
    out.push('"');
}
