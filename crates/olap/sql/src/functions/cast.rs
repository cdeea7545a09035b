//! Conversions between types, and which of them happen without being asked for.

use std::fmt::Write;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, PrimitiveArray};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Int16Type, Int32Type, Int64Type,
};
use types::disk::Printer;
use types::named::Kind;
use types::time::*;
use types::{ArrayType, DECIMAL_NAN, Error, Numeric, PgType, Result, SqlState, Value, text};

use super::arithmetic::{checked_float, fits};
use super::{Call, Kernel, decimal, decimals, kernel, named_cast, short};
use crate::plan::{Op, Scalar, fold::fold};

/// The name of every conversion that keeps order and equality, and that a comparison may undo.
pub const WIDEN: &str = "widen";

pub fn same_type(a: &PgType, b: &PgType) -> bool {
    a.oid() == b.oid() && std::mem::discriminant(a) == std::mem::discriminant(b)
}

/// Whether a record of one type may stand where the other is expected. It is then read as that type, while
/// in PostgreSQL each keeps its own. They may differ in modifiers and domains.
pub fn is_read_alike(a: &PgType, b: &PgType) -> bool {
    use PgType::*;
    match (a, b) {
        (Record(a), Record(b)) => {
            a.len() == b.len()
                && a.iter().zip(b.iter()).all(|(a, b)| a.0 == b.0 && is_read_alike(&a.1, &b.1))
        }
        (Array(a), Array(b)) => is_read_alike(&a.element, &b.element),
        (Text | Varchar(_), Text | Varchar(_)) => true,
        _ => same_type(a, b),
    }
}

/// A number converts implicitly to any type of a higher rank.
fn number_rank(ty: &PgType) -> Option<usize> {
    use PgType::*;
    [Int2, Int4, Int8, PgType::NUMERIC, Float4, Float8]
        .iter()
        .position(|number| same_type(number, ty))
}

pub fn is_implicit(from: &PgType, to: &PgType) -> bool {
    use PgType::*;
    match (from, to) {
        (Unknown, _)
        | (Int2 | Int4 | Int8, Oid)
        | (Text | Varchar(_) | Bpchar(_), Text | Varchar(_) | Bpchar(_) | Name)
        | (Name | Char, Text)
        | (Date, Timestamp(_) | Timestamptz(_))
        | (Timestamp(_), Timestamptz(_))
        | (Time(_), Interval(_) | TimeTz(_)) => true,
        (Printed(_), Text | Varchar(_)) => *from.kind() == Kind::CaseInsensitive,
        _ if (from.kind(), to.kind()) == (&Kind::Cidr, &Kind::Inet) => true,
        (Enum(labels), Oid) => labels.oid == types::EnumType::REGCLASS,
        (Array(from), Array(to)) => is_implicit(&from.element, &to.element),
        _ => {
            same_type(from, to)
                || number_rank(from).zip(number_rank(to)).is_some_and(|(a, b)| a < b)
        }
    }
}

/// The cast to `to`. For plain `numeric` the result keeps whatever shape is known.
pub fn convert(value: Scalar, to: &PgType) -> Result<Scalar> {
    if value.ty == *to {
        return Ok(value);
    }
    if value.value() == Some(&Value::Null) && value.ty == PgType::Unknown {
        return Ok(Scalar::null(to.clone()));
    }
    if let (PgType::Array(from), PgType::Array(array)) = (&value.ty, to) {
        convert(Scalar::null(from.element.clone()), &array.element)?;
        return Ok(Scalar::call("cast", convert_elements, vec![value], to.clone()));
    }
    if matches!((&value.ty, to), (PgType::Record(_), PgType::Record(_)))
        && !is_read_alike(&value.ty, to)
    {
        return Err(Error::unsupported("mixing rows whose fields differ in name or type"));
    }
    let converted = if same_type(&value.ty, to) { value } else { change_type(value, to)? };
    if converted.ty.element().is_some() {
        convert(converted, to)
    } else {
        Ok(apply_modifier(converted, to))
    }
}

/// The same number, held as `ty` holds it.
pub fn reform(value: Scalar, ty: &PgType) -> Scalar {
    match (value.ty.arrow(), ty.arrow()) {
        (from, to) if from == to => value.relabel(ty.clone()),
        (DataType::Decimal128(..), DataType::Decimal128(..)) => {
            Scalar::total(WIDEN, rescale, vec![value], ty.clone()).strict()
        }
        _ => Scalar::total("reform", short::reform, vec![value], ty.clone()),
    }
}

fn wider<Narrow, Wide>(call: &Call) -> Result<ArrayRef>
where
    Narrow: ArrowPrimitiveType<Native: Into<Wide::Native>>,
    Wide: ArrowPrimitiveType,
{
    let values: Vec<Wide::Native> = match &call.arguments[0].as_primitive::<Narrow>().values()[..] {
        [constant] => vec![(*constant).into(); call.rows],
        all => all.iter().map(|value| (*value).into()).collect(),
    };
    let wide = PrimitiveArray::<Wide>::new(values.into(), call.nulls());
    Ok(std::sync::Arc::new(wide.with_data_type(call.result.arrow())))
}

fn rescale(call: &Call) -> Result<ArrayRef> {
    let from = call.arguments[0].as_primitive::<Decimal128Type>();
    let scale = call.result.decimal().map_or(0, |(_, scale)| scale);
    let factor = 10i128.pow(scale.saturating_sub(from.scale() as u8).into());
    let units = from.values().iter().cycle().take(call.rows);
    Ok(decimals(
        call,
        units.map(|u| if *u == DECIMAL_NAN { *u } else { u.wrapping_mul(factor) }).collect(),
    ))
}

/// A date or timestamp as a later type of the family, for a comparison, which never overflows.
pub fn widen_moment(value: Scalar, to: &PgType) -> Scalar {
    match (&value.ty, to) {
        (PgType::Date, PgType::Timestamp(_) | PgType::Timestamptz(_)) => {
            let kernel = kernel!(|call| (days: Date) midnight(days).unwrap_or(i64::MAX - 1));
            widen_moment(Scalar::total(WIDEN, kernel, vec![value], PgType::TIMESTAMP), to)
        }
        (PgType::Timestamp(_), PgType::Timestamptz(_)) => {
            let kernel = kernel!(|call| (local: Timestamp) match checked_timestamp(local.into()) {
                Ok(_) => local - i64::from(call.session.zone.offset_of_local(local)) * MICROS_PER_SECOND,
                Err(_) => local,
            });
            Scalar::total("in_session_zone", kernel, vec![value], PgType::TIMESTAMPTZ)
        }
        _ => value,
    }
}

/// What has the same bits, or is the same integer in fewer.
pub fn unwidened(value: &Scalar) -> &Scalar {
    let is_integer = |it: &Scalar| matches!(it.ty, PgType::Int2 | PgType::Int4 | PgType::Int8);
    match (&value.op, &value.args[..]) {
        (Op::Relabel, [inner]) => unwidened(inner),
        (Op::Call(callee), [inner])
            if callee.name == WIDEN && is_integer(value) && is_integer(inner) =>
        {
            unwidened(inner)
        }
        _ => value,
    }
}

/// What the argument of the conversion `widened` must be for it to give `value`.
pub fn undo_widening(widened: &Scalar, value: &Value) -> Option<Value> {
    let (Op::Call(callee), [narrow]) = (&widened.op, &widened.args[..]) else { return None };
    let number = match value {
        _ if callee.name != WIDEN => return None,
        Value::Int4(integer) => Numeric::from(i64::from(*integer)),
        Value::Int8(integer) => Numeric::from(*integer),
        Value::Numeric(number) => number.clone(),
        _ => return None,
    };
    match &narrow.ty {
        PgType::Int2 => number.to_decimal(0)?.try_into().ok().map(Value::Int2),
        PgType::Int4 => number.to_decimal(0)?.try_into().ok().map(Value::Int4),
        PgType::Int8 => number.to_decimal(0)?.try_into().ok().map(Value::Int8),
        PgType::Date => {
            let (days, time) = split_timestamp(checked_timestamp(number.to_decimal(0)?).ok()?);
            (time == 0).then_some(Value::Int4(days as i32))
        }
        PgType::Numeric(Some(shape)) => number
            .constrain(*shape)
            .ok()
            .filter(|fit| fit.compare(&number).is_eq())
            .map(Value::Numeric),
        _ => None,
    }
}

pub fn midnight(days: i32) -> Result<i64> {
    match days {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => join_timestamp(days.into(), 0)
            .map_err(|_| SqlState::DATETIME_OVERFLOW.error("date out of range for timestamp")),
    }
}

pub fn to_instant(local: i64, zone: &Zone) -> Result<i64> {
    if is_finite_timestamp(local) { zone.to_instant(local) } else { Ok(local) }
}

pub fn to_local(instant: i64, zone: &Zone) -> Result<i64> {
    if is_finite_timestamp(instant) {
        checked_timestamp(zone.to_local(instant).into())
    } else {
        Ok(instant)
    }
}

/// The date of a moment, on the clocks of `zone` if there is one.
fn date_of(micros: i64, zone: Option<&Zone>) -> i32 {
    match micros {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => split_timestamp(zone.map_or(micros, |zone| zone.to_local(micros))).0 as i32,
    }
}

fn time_of(micros: i64, zone: Option<&Zone>) -> Option<i64> {
    is_finite_timestamp(micros)
        .then(|| split_timestamp(zone.map_or(micros, |z| z.to_local(micros))).1)
}

fn rounded<T: TryFrom<i128>>(float: f64, type_name: &str) -> Result<T> {
    fits(T::try_from(float.round_ties_even() as i128).ok().filter(|_| !float.is_nan()), type_name)
}

fn numeric_to_float(number: &Numeric) -> Result<f64> {
    match number.to_f64() {
        float if float.is_normal() || number.is_zero() => Ok(float),
        _ => text::parse_float(&number.to_string(), "double precision"),
    }
}

fn digits(call: &Call) -> Result<ArrayRef> {
    let numbers = call.argument::<super::form::Int8>(0);
    super::texts(call, |row, text| write!(text, "{}", numbers.get(row)?).map_err(Error::internal))
}

/// The longest prefix that a `name` holds.
pub fn clip_name(text: &str) -> &str {
    &text[..text.floor_char_boundary(63)]
}

fn change_type(value: Scalar, to: &PgType) -> Result<Scalar> {
    use PgType::*;
    let widen =
        |value, kernel: Kernel, ty| Ok(Scalar::total(WIDEN, kernel, vec![value], ty).strict());
    let total = |value, kernel: Kernel| Ok(Scalar::total("cast", kernel, vec![value], to.plain()));
    let via = |value, ty: PgType| convert(convert(value, &ty)?, &to.plain());
    let value = match named_cast::change_type(value, to)? {
        Ok(converted) => return Ok(converted),
        Err(value) => value,
    };
    let kernel: Kernel = match (&value.ty, to) {
        (Opaque(_), _) | (_, Opaque(_) | Record(_)) => return Err(unsupported(&value.ty, to)),
        (Enum(_), Oid) if is_implicit(&value.ty, to) => return Ok(value.relabel(Oid)),
        (Int2, Int4) => return widen(value, wider::<Int16Type, Int32Type>, Int4),
        (Int2, Int8) => return widen(value, wider::<Int16Type, Int64Type>, Int8),
        (Int4, Int8) => return widen(value, wider::<Int32Type, Int64Type>, Int8),
        (Int2 | Int4 | Int8, Numeric(_)) => {
            let ty = match value.value() {
                Some(Value::Int4(n)) => decimal::type_of(&i64::from(*n).into()),
                _ => decimal::shaped([5, 10, 19][number_rank(&value.ty).unwrap_or(2)], 0),
            };
            return widen(convert(value, &Int8)?, wider::<Int64Type, Decimal128Type>, ty);
        }
        (Int2 | Int4, Float4 | Float8) => return via(value, Int8),
        (Int8, Float4) => return total(value, kernel!(|call| (n: Int8) n as f32)),
        (Int8, Float8) => return total(value, kernel!(|call| (n: Int8) n as f64)),
        (Float4, Float8) => return total(value, kernel!(|call| (n: Float4) f64::from(n))),
        (Int4, Int2) => return via(value, Int8),
        (Int8, Int2) => kernel!(|call| (n: Int8) fits(i16::try_from(n).ok(), "smallint")?),
        (Int8, Int4) => kernel!(|call| (n: Int8) fits(i32::try_from(n).ok(), "integer")?),
        (Float4, Int2 | Int4 | Int8) => return via(value, Float8),
        (Float8, Int2) => kernel!(|call| (n: Float8) rounded::<i16>(n, "smallint")?),
        (Float8, Int4) => kernel!(|call| (n: Float8) rounded::<i32>(n, "integer")?),
        (Float8, Int8) => kernel!(|call| (n: Float8) rounded::<i64>(n, "bigint")?),
        (Float8, Float4) => {
            kernel!(|call| (n: Float8) checked_float(n as f32, n.is_infinite(), n == 0.0)?)
        }
        (Float4, Numeric(_)) => kernel!(|call| (n: Float4) types::Numeric::from_float(n.into(), 6)),
        (Float8, Numeric(_)) => short::from_float,
        (Numeric(_), Int2) => kernel!(|call| (n: Numeric) n.to_integer::<i16>("smallint")?),
        (Numeric(_), Int4) => kernel!(|call| (n: Numeric) n.to_integer::<i32>("integer")?),
        (Numeric(_), Int8) => kernel!(|call| (n: Numeric) n.to_integer::<i64>("bigint")?),
        (Numeric(_), Float4) => {
            kernel!(|call| (n: Numeric) text::parse_float::<f32>(&n.to_string(), "real")?)
        }
        (Numeric(_), Float8) if value.ty.decimal().is_some() => {
            return total(value, short::to_float);
        }
        (Numeric(_), Float8) => kernel!(|call| (n: PlainNumeric) numeric_to_float(&n)?),
        (Int2, Oid) => return via(value, Int4),
        (Int4, Oid) => return total(value, kernel!(|call| (n: Int4) n.cast_unsigned())),
        (Int8, Oid) => kernel!(|call| (n: Int8) fits(u32::try_from(n).ok(), "OID")?),
        (Oid, Int4) => return total(value, kernel!(|call| (n: Oid) n.cast_signed())),
        (Oid, Int8) => return total(value, kernel!(|call| (n: Oid) i64::from(n))),
        (Int4, Bool) => return total(value, kernel!(|call| (n: Int4) n != 0)),
        (Bool, Int4) => return total(value, kernel!(|call| (b: Bool) i32::from(b))),

        (Date, Timestamp(_)) => kernel!(|call| (days: Date) midnight(days)?),
        (Date, Timestamptz(_)) => return via(value, PgType::TIMESTAMP),
        (Timestamp(_), Timestamptz(_)) => {
            kernel!(|call| (t: Timestamp) to_instant(t, call.session.zone)?)
        }
        (Timestamptz(_), Timestamp(_)) => {
            kernel!(|call| (t: Timestamptz) to_local(t, call.session.zone)?)
        }
        (Timestamp(_), Date) => {
            return total(value, kernel!(|call| (t: Timestamp) date_of(t, None)));
        }
        (Timestamptz(_), Date) => {
            return total(
                value,
                kernel!(|call| (t: Timestamptz) date_of(t, Some(call.session.zone))),
            );
        }
        (Timestamp(_), Time(_)) => kernel!(|call| (t: Timestamp) time_of(t, None)),
        (Timestamptz(_), Time(_)) => {
            kernel!(|call| (t: Timestamptz) time_of(t, Some(call.session.zone)))
        }
        (Timestamptz(_), TimeTz(_)) => kernel!(|call| (t: Timestamptz) {
            let seconds_west = -call.session.zone.offset_at(t);
            time_of(t, Some(call.session.zone)).map(|micros| types::TimeTz { micros, seconds_west })
        }),
        (Time(_), Interval(_)) => {
            kernel!(|call| (micros: Time) types::Interval { months: 0, days: 0, micros })
        }
        (Interval(_), Time(_)) => {
            kernel!(|call| (i: Interval) super::interval::finite(call, i)?.micros.rem_euclid(MICROS_PER_DAY))
        }
        (TimeTz(_), Time(_)) => kernel!(|call| (time: TimeTz) time.micros),

        (Bool, Text | Varchar(_) | Bpchar(_)) => {
            return total(value, kernel!(|call| (b: Bool) if b { "true" } else { "false" }));
        }
        (Int2 | Int4 | Int8, Text | Varchar(_)) => return total(convert(value, &Int8)?, digits),
        (Bpchar(_), Text | Varchar(_)) => {
            return total(value, kernel!(|call| (text: Text) text.trim_end_matches(' ')));
        }
        (Bpchar(_), Name) => {
            return total(
                value,
                kernel!(|call| (text: Text) clip_name(text).trim_end_matches(' ')),
            );
        }
        (Text | Varchar(_) | Unknown, Name) => {
            return total(value, kernel!(|call| (text: Text) clip_name(text)));
        }
        (
            Text | Varchar(_) | Name | Char | Unknown | Json | Jsonb,
            Text | Varchar(_) | Bpchar(_),
        )
        | (Jsonb, Json) => return Ok(value.relabel(to.plain())),
        // PostgreSQL gives the text as it was stored, and only what it prints as is held.
        (Printed(own), Text | Varchar(_) | Bpchar(_)) if own.kind == Kind::Simple(Printer::Xml) => {
            return Err(unsupported(&value.ty, to));
        }
        (_, Text | Varchar(_) | Bpchar(_)) => {
            kernel!(|call| (value: Any) text::to_string(&value, &call.types[0], call.session.zone)?)
        }
        (_, Name) => kernel!(|call| (value: Any) {
            clip_name(&text::to_string(&value, &call.types[0], call.session.zone)?).to_owned()
        }),
        (Text | Varchar(_) | Bpchar(_) | Name | Unknown, _) | (Json, Jsonb) => {
            // Only an interval's modifier says how to read it; any other is applied afterwards.
            let is_literal_interval = matches!((&value.ty, to), (Unknown, Interval(_)));
            let ty = if is_literal_interval { to.clone() } else { to.plain() };
            let kernel = kernel!(|call| (text: Text) parse(text, call)?);
            return Ok(Scalar::call("parse", kernel, vec![value], ty.clone()));
        }
        (Jsonb, Bool | Int2 | Int4 | Int8 | Numeric(_) | Float4 | Float8) => {
            let ty = if *to == Bool { Bool } else { PgType::NUMERIC };
            return convert(
                Scalar::call(
                    "cast",
                    kernel!(|call| (json: Jsonb) json_scalar(call, json)?),
                    vec![value],
                    ty,
                ),
                &to.plain(),
            );
        }
        (Printed(_), _) | (_, Printed(_)) | (Char, Int4) | (Int4, Char) | (Time(_), TimeTz(_)) => {
            return Err(unsupported(&value.ty, to));
        }
        (from, _) => {
            return Err(SqlState::CANNOT_COERCE.error(format!("cannot cast type {from} to {to}")));
        }
    };
    Ok(Scalar::call("cast", kernel, vec![value], to.plain()))
}

/// Text as the result's type, with the words for moments that only a session can give a meaning.
fn parse(text: &str, call: &Call) -> Result<Value> {
    let (zone, now) = (call.session.zone, || call.session.whole().transaction_start);
    let day = |later: i64| (split_timestamp(zone.to_local(now())).0 + later) * MICROS_PER_DAY;
    let is = |word: &str| text.trim().eq_ignore_ascii_case(word);
    let local = match call.result {
        PgType::Timestamptz(_) if is("now") => return Ok(Value::Int8(now())),
        PgType::Date | PgType::Timestamp(_) if is("now") => zone.to_local(now()),
        PgType::Date | PgType::Timestamp(_) | PgType::Timestamptz(_)
            if let Some(place) = ["yesterday", "today", "tomorrow"].into_iter().position(is) =>
        {
            day(place as i64 - 1)
        }
        _ => return text::parse(text, call.result, zone),
    };
    Ok(match call.result {
        PgType::Date => Value::Int4(date_of(local, None)),
        PgType::Timestamp(_) => Value::Int8(local),
        _ => Value::Int8(zone.to_instant(local)?),
    })
}

fn unsupported(from: &PgType, to: &PgType) -> Error {
    Error::unsupported(format!("a cast from {from} to {to}"))
}

fn json_scalar(call: &Call, json: &str) -> Result<Value> {
    let ty = call.result;
    let value = match ty {
        _ if json == "null" && call.session.is_18() => Some(Value::Null),
        PgType::Bool => json.parse().ok().map(Value::Bool),
        _ => json.parse().ok().map(Value::Numeric),
    };
    value.ok_or_else(|| {
        SqlState::INVALID_PARAMETER_VALUE
            .error(format!("cannot cast this jsonb value to type {ty}"))
    })
}

/// Rounds, cuts or pads a value that already has the type.
fn apply_modifier(value: Scalar, to: &PgType) -> Scalar {
    let kernel: Kernel = match to {
        PgType::Numeric(None) => {
            let ty = decimal::digits(&value.ty)
                .map_or(PgType::NUMERIC, |(whole, scale)| decimal::shaped(whole + scale, scale));
            return value.relabel(ty);
        }
        PgType::Numeric(_) => kernel!(|call| (number: Numeric) match call.result {
            PgType::Numeric(Some(shape)) => number.constrain(*shape)?,
            _ => number,
        }),
        PgType::Varchar(Some(_)) | PgType::Bpchar(Some(_)) => {
            kernel!(|call| (text: Text) match call.result {
                PgType::Bpchar(Some(length)) => text.chars().chain(std::iter::repeat(' ')).take(*length as usize).collect(),
                PgType::Varchar(Some(length)) => text.chars().take(*length as usize).collect(),
                _ => text.to_owned(),
            })
        }
        PgType::Time(Some(_)) | PgType::Timestamp(Some(_)) | PgType::Timestamptz(Some(_)) => {
            kernel!(|call| (t: Timestamp) if is_finite_timestamp(t) { round_micros(t, call.result.modifier() as u8) } else { t })
        }
        PgType::TimeTz(Some(_)) => kernel!(|call| (time: TimeTz) {
            types::TimeTz { micros: round_micros(time.micros, call.result.modifier() as u8), ..time }
        }),
        PgType::Interval(Some(_)) => {
            kernel!(|call| (i: Interval) super::interval::constrain(call, i, call.result.modifier())?)
        }
        _ if matches!(to.kind(), Kind::Bits(_)) => kernel!(|call| (bits: Text) {
            let padding = std::iter::repeat('0').take_while(|_| call.result.oid() == types::named::BIT);
            bits.chars().chain(padding).take(call.result.modifier() as usize).collect::<String>()
        }),
        _ => return value.relabel(to.clone()),
    };
    Scalar::call("constrain", kernel, vec![value], to.clone())
}

fn convert_elements(call: &Call) -> Result<ArrayRef> {
    let (PgType::Array(from), PgType::Array(to)) = (&call.types[0], call.result) else {
        return Err(Error::internal("only arrays have elements"));
    };
    call.each_row(|mut values| {
        if let Value::Array(array) = &mut values[0] {
            for element in &mut array.elements {
                let mut cast =
                    convert(Scalar::constant(element.clone(), from.element.clone()), &to.element)?;
                fold(&mut cast, call.session.whole())?;
                *element = cast.value().cloned().unwrap_or(Value::Null);
            }
        }
        Ok(values.remove(0))
    })
}

/// The type of an array of `element` that never reaches a client, and so needs no oid.
pub fn internal_array(element: &PgType) -> PgType {
    PgType::Array(Arc::new(ArrayType { oid: 0, element: element.clone(), domain: None }))
}

pub fn array_of(element: &PgType) -> Result<PgType> {
    element.plain().array().ok_or_else(|| Error::unsupported(format!("an array of {element}")))
}
