//! PostgreSQL's binary form of values, as results and parameters travel in it.

mod printed;

use crate::text::Encoding;
use crate::time::{
    MICROS_PER_DAY, checked_date, checked_timestamp, is_finite_date, is_finite_timestamp,
};
use crate::{
    Array, Dimension, Error, Interval, Numeric, PgType, Result, SqlState, TimeTz, Value, Zone, text,
};

const JSONB_VERSION: u8 = 1;
const DIMENSIONS_MAX: i32 = 6;

const POSITIVE: u16 = 0;
const NEGATIVE: u16 = 0x4000;
const NAN: u16 = 0xc000;
const INFINITY: u16 = 0xd000;
const NEGATIVE_INFINITY: u16 = 0xf000;

/// Appends a value that is not null.
pub fn encode(value: &Value, ty: &PgType, encoding: Encoding, out: &mut Vec<u8>) -> Result<()> {
    match (value, ty) {
        (_, PgType::Opaque(_)) => return Err(no_binary_format(ty)),
        (Value::Text(text), PgType::Printed(ty)) => printed::encode(text, ty, encoding, out)?,
        (Value::Record(values), PgType::Printed(ty)) => printed::row(values, ty, encoding, out)?,
        (Value::Oid(_), PgType::Enum(labels)) if labels.oid != crate::EnumType::REGCLASS => {
            encoding.write(&text::to_string(value, ty, &Zone::utc())?, out)?
        }
        (Value::Text(text), PgType::Jsonb) => {
            out.push(JSONB_VERSION);
            encoding.write(text, out)?
        }
        (Value::Text(text), PgType::Char) => {
            let octal =
                text.strip_prefix('\\').and_then(|digits| u8::from_str_radix(digits, 8).ok());
            out.push(octal.or(text.bytes().next()).unwrap_or(0))
        }
        (Value::Bool(value), _) => out.push((*value).into()),
        (Value::Int2(number), _) => out.extend(number.to_be_bytes()),
        (Value::Int4(number), _) => out.extend(number.to_be_bytes()),
        (Value::Int8(number), _) => out.extend(number.to_be_bytes()),
        (Value::Oid(number), _) => out.extend(number.to_be_bytes()),
        (Value::Float4(number), _) => out.extend(number.to_be_bytes()),
        (Value::Float8(number), _) => out.extend(number.to_be_bytes()),
        (Value::Numeric(number), _) => encode_numeric(number, out),
        (Value::Text(text), _) => encoding.write(text, out)?,
        (Value::Bytes(bytes), _) => out.extend_from_slice(bytes),
        (Value::Uuid(bytes), _) => out.extend(bytes),
        (Value::Interval(interval), _) => out.extend(interval.to_bytes()),
        (Value::TimeTz(time), _) => out.extend(time.to_bytes()),
        (Value::Array(Array { dimensions, elements }), PgType::Array(ty)) => {
            let head = [
                dimensions.len() as i32,
                elements.iter().any(Value::is_null).into(),
                ty.domain.unwrap_or(ty.element.oid()).cast_signed(),
            ];
            let bounds =
                dimensions.iter().flat_map(|dimension| [dimension.length, dimension.lower_bound]);
            out.extend(head.into_iter().chain(bounds).flat_map(i32::to_be_bytes));
            elements
                .iter()
                .try_for_each(|element| encode_part(element, &ty.element, encoding, out))?;
        }
        (Value::Record(values), PgType::Record(fields)) => {
            out.extend((values.len() as i32).to_be_bytes());
            for (value, (_, ty)) in values.iter().zip(fields.iter()) {
                out.extend(ty.oid().to_be_bytes());
                encode_part(value, ty, encoding, out)?;
            }
        }
        _ => return Err(Error::internal(format!("{value:?} cannot be sent as {ty}"))),
    }
    Ok(())
}

/// A length, which is -1 for null, and then the value.
fn encode_part(value: &Value, ty: &PgType, encoding: Encoding, out: &mut Vec<u8>) -> Result<()> {
    out.extend((-1i32).to_be_bytes());
    if !value.is_null() {
        let start = out.len();
        encode(value, ty, encoding, out)?;
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
    Ok(())
}

fn encode_numeric(number: &Numeric, out: &mut Vec<u8>) {
    // PostgreSQL happens to send 32 as the scale of an infinity.
    let (sign, scale) = match number {
        Numeric::NaN => (NAN, 0),
        Numeric::Infinity => (INFINITY, 32),
        Numeric::NegativeInfinity => (NEGATIVE_INFINITY, 32),
        _ => (if number.is_negative() { NEGATIVE } else { POSITIVE }, number.scale().unwrap_or(0)),
    };
    let (weight, groups) = number.to_groups();
    let head = [groups.len() as u16, weight.cast_unsigned(), sign, scale];
    out.extend(head.into_iter().chain(groups).flat_map(u16::to_be_bytes));
}

pub fn decode(bytes: &[u8], ty: &PgType, encoding: Encoding) -> Result<Value> {
    use PgType as T;
    let time = |micros: i64| {
        (0..=MICROS_PER_DAY)
            .contains(&micros)
            .then_some(())
            .ok_or_else(|| Error::datetime_out_of_range("time"))
    };
    Ok(match ty {
        T::Bool => Value::Bool(whole::<1>(bytes)? != [0]),
        T::Int2 => Value::Int2(i16::from_be_bytes(whole(bytes)?)),
        T::Int4 => Value::Int4(i32::from_be_bytes(whole(bytes)?)),
        T::Int8 => Value::Int8(i64::from_be_bytes(whole(bytes)?)),
        T::Oid => Value::Oid(u32::from_be_bytes(whole(bytes)?)),
        T::Float4 => Value::Float4(f32::from_be_bytes(whole(bytes)?)),
        T::Float8 => Value::Float8(f64::from_be_bytes(whole(bytes)?)),
        T::Numeric(_) => Value::Numeric(decode_numeric(bytes)?),
        T::Bytea => Value::Bytes(bytes.to_vec()),
        T::Uuid => Value::Uuid(whole(bytes)?),
        T::Interval(_) => Value::Interval(Interval::from_bytes(whole(bytes)?)),
        T::Date => match i32::from_be_bytes(whole(bytes)?) {
            days if is_finite_date(days) => Value::Int4(checked_date(days.into())?),
            infinite => Value::Int4(infinite),
        },
        T::Timestamp(_) | T::Timestamptz(_) => match i64::from_be_bytes(whole(bytes)?) {
            micros if is_finite_timestamp(micros) => Value::Int8(checked_timestamp(micros.into())?),
            infinite => Value::Int8(infinite),
        },
        T::Time(_) => {
            let micros = i64::from_be_bytes(whole(bytes)?);
            time(micros).map(|()| Value::Int8(micros))?
        }
        T::TimeTz(_) => match TimeTz::from_bytes(whole(bytes)?) {
            value if value.seconds_west.unsigned_abs() < 16 * 3600 => {
                time(value.micros).map(|()| Value::TimeTz(value))?
            }
            _ => return Err(malformed()),
        },
        T::Jsonb => text::parse(
            &encoding.read(bytes.strip_prefix(&[JSONB_VERSION]).ok_or_else(malformed)?)?,
            ty,
            &Zone::utc(),
        )?,
        T::Text
        | T::Varchar(_)
        | T::Bpchar(_)
        | T::Name
        | T::Char
        | T::Json
        | T::Enum(_)
        | T::Unknown => text::parse(&encoding.read(bytes)?, ty, &Zone::utc())?,
        T::Array(array) => Value::Array(decode_array(bytes, &array.element, encoding)?),
        T::Record(_) | T::Printed(_) | T::Opaque(_) => {
            return Err(no_binary_format(ty));
        }
    })
}

fn no_binary_format(ty: impl std::fmt::Display) -> Error {
    Error::unsupported(format!("the binary format of type {ty}"))
}

fn malformed() -> Error {
    SqlState::INVALID_BINARY.error("incorrect binary data format")
}

fn whole<const LENGTH: usize>(bytes: &[u8]) -> Result<[u8; LENGTH]> {
    bytes.try_into().map_err(|_| malformed())
}

fn decode_numeric(bytes: &[u8]) -> Result<Numeric> {
    let (words, []) = bytes.as_chunks() else { return Err(malformed()) };
    let words: Vec<u16> = words.iter().copied().map(u16::from_be_bytes).collect();
    match words[..] {
        [_, _, NAN, _] => Ok(Numeric::NaN),
        [_, _, INFINITY, _] => Ok(Numeric::Infinity),
        [_, _, NEGATIVE_INFINITY, _] => Ok(Numeric::NegativeInfinity),
        [
            count,
            weight,
            sign @ (POSITIVE | NEGATIVE),
            scale @ ..=Numeric::SCALE_MAX,
            ref groups @ ..,
        ] if groups.len() == usize::from(count) && groups.iter().all(|group| *group < 10_000) => {
            Ok(Numeric::from_groups(
                sign == NEGATIVE,
                weight.cast_signed(),
                scale,
                groups.iter().copied(),
            ))
        }
        _ => Err(malformed()),
    }
}

fn decode_array(mut bytes: &[u8], element: &PgType, encoding: Encoding) -> Result<Array> {
    let word = |bytes: &mut &[u8]| {
        bytes.split_off(..4).ok_or_else(malformed).and_then(whole).map(i32::from_be_bytes)
    };
    let (depth, _has_nulls, oid) = (word(&mut bytes)?, word(&mut bytes)?, word(&mut bytes)?);
    if oid.cast_unsigned() != element.oid() {
        return Err(
            SqlState::DATATYPE_MISMATCH.error(format!("binary data is not an array of {element}"))
        );
    }
    let mut array = Array::default();
    let mut count = i32::from(depth > 0);
    for _ in 0..depth.min(DIMENSIONS_MAX) {
        let (length, lower_bound) = (word(&mut bytes)?, word(&mut bytes)?);
        let fits = length >= 0 && lower_bound.checked_add(length).is_some();
        count = count.checked_mul(length).filter(|_| fits).ok_or_else(malformed)?;
        array.dimensions.push(Dimension { length, lower_bound });
    }
    for _ in 0..count {
        array.elements.push(match usize::try_from(word(&mut bytes)?) {
            Ok(length) => {
                decode(bytes.split_off(..length).ok_or_else(malformed)?, element, encoding)?
            }
            Err(_) => Value::Null,
        });
    }
    if !bytes.is_empty() || !(0..=DIMENSIONS_MAX).contains(&depth) {
        return Err(malformed());
    }
    Ok(if count == 0 { Array::default() } else { array })
}
