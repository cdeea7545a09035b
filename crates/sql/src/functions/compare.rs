//! PostgreSQL's equality and order, in terms of Arrow's.
//!
//! Every value has a *key* that Arrow compares, sorts and hashes as PostgreSQL does the value.
//! For the common types the key is the value itself, and so costs nothing.

use datafusion::arrow::array::ArrayRef;
use types::{Error, Numeric, PgType, Result, SqlState, Value};

use super::{Call, Declared, Function, Table, cast, decimal, decimals, form, kernel};
use crate::plan::{Comparison, Direction, Scalar, SortKey, sorts_by_bytes};

fn count_nulls(call: &Call, are_null: bool) -> Result<ArrayRef> {
    call.each_row(|all| {
        Ok(Value::Int4(all.iter().filter(|one| one.is_null() == are_null).count() as i32))
    })
}

pub fn register(table: &mut Table) {
    let counter = |kernel| {
        Function::new(vec![Declared::Any], Declared::Exact(PgType::Int4), kernel).variadic()
    };
    table.add(&["num_nulls"], counter(|call| count_nulls(call, true)));
    table.add(&["num_nonnulls"], counter(|call| count_nulls(call, false)));

    use PgType::*;
    let families: [&[PgType]; 15] = [
        &[Int2, Int4, Int8],
        &[Float4, Float8],
        &[Date, PgType::TIMESTAMP, PgType::TIMESTAMPTZ],
        &[Text, Name],
        &[PgType::NUMERIC],
        &[Bpchar(None)],
        &[Char],
        &[Bool],
        &[Oid],
        &[Bytea],
        &[Uuid],
        &[PgType::TIME],
        &[TimeTz(None)],
        &[PgType::INTERVAL],
        &[Jsonb],
    ];
    let pairs = families
        .iter()
        .flat_map(|family| family.iter().flat_map(|a| family.iter().map(move |b| [a, b])));
    let signatures = pairs.map(|pair| pair.map(|ty| Declared::Exact(ty.clone())).to_vec());
    for parameters in signatures.chain([vec![Declared::Constructed; 2]]) {
        let operator = |to| Function::expanding(parameters.clone(), Declared::Exact(Bool), to);
        table.add(&["="], operator(|operands, _| compare(Comparison::Equal, operands)));
        table.add(&["<>"], operator(|operands, _| compare(Comparison::NotEqual, operands)));
        table.add(&["<"], operator(|operands, _| compare(Comparison::Less, operands)));
        table.add(&["<="], operator(|operands, _| compare(Comparison::LessOrEqual, operands)));
        table.add(&[">"], operator(|operands, _| compare(Comparison::Greater, operands)));
        table.add(&[">="], operator(|operands, _| compare(Comparison::GreaterOrEqual, operands)));
    }
}

/// Compares two operands of one family of types.
pub fn compare(comparison: Comparison, operands: Vec<Scalar>) -> Result<Scalar> {
    let ordered = !matches!(comparison, Comparison::Equal | Comparison::NotEqual);
    check_collation(&operands, ordered)?;
    let (a, b) = (&operands[0].ty, &operands[1].ty);
    let common = match a {
        PgType::Numeric(_) => decimal::covering(a, b, 0),
        _ if cast::is_implicit(a, b) => b.plain(),
        _ => a.plain(),
    };
    let mut keys = vec![];
    for operand in operands {
        keys.push(key_of(match operand.ty {
            PgType::Numeric(_) => cast::reform(operand, &common),
            PgType::Date | PgType::Timestamp(_) => cast::widen_moment(operand, &common),
            PgType::Int2 | PgType::Int4 | PgType::Float4 => cast::convert(operand, &common)?,
            _ => operand,
        })?);
    }
    Ok(keys.remove(0).compare(comparison, keys.remove(0)))
}

fn check_collation(operands: &[Scalar], ordered: bool) -> Result<()> {
    let Some((name, _)) = Scalar::collation(operands) else { return Ok(()) };
    // Only a collation that a user has made can call different bytes equal.
    let is_predefined =
        name.ends_with("-x-icu") || name.to_lowercase().replace('-', "").ends_with(".utf8");
    if sorts_by_bytes(name) || is_predefined && !ordered {
        return Ok(());
    }
    Err(Error::unsupported(format!("comparing by collation \"{name}\"")))
}

/// For grouping.
pub fn equality_key(value: Scalar) -> Result<Scalar> {
    check_collation(std::slice::from_ref(&value), false)?;
    key_of(value)
}

/// For sorting.
pub fn order_key(value: Scalar) -> Result<Scalar> {
    check_collation(std::slice::from_ref(&value), true)?;
    key_of(value)
}

pub fn is_own_key(ty: &PgType) -> bool {
    use PgType::*;
    ty.decimal().is_some()
        || matches!(ty, Bool | Int2 | Int4 | Int8 | Oid | Text | Varchar(_) | Name | Unknown)
        || matches!(ty, Bytea | Uuid | Date | Time(_) | Timestamp(_) | Timestamptz(_))
}

fn key_of(value: Scalar) -> Result<Scalar> {
    check_comparable(&value.ty)?;
    let (kernel, ty): (super::Kernel, _) = match &value.ty {
        ty if is_own_key(ty) => return Ok(value),
        PgType::Float4 => (kernel!(|call| (n: Float4) float_key(n.into())), PgType::Int8),
        PgType::Float8 => (kernel!(|call| (n: Float8) float_key(n)), PgType::Int8),
        PgType::Bpchar(_) => {
            (kernel!(|call| (text: Text) text.trim_end_matches(' ')), PgType::Text)
        }
        PgType::Interval(_) => (interval_keys, decimal::shaped(38, 0)),
        _ => (sortable_keys, PgType::Bytea),
    };
    Ok(Scalar::total("key", kernel, vec![value], ty))
}

pub fn check_comparable(ty: &PgType) -> Result<()> {
    match ty {
        PgType::Array(array) => check_comparable(&array.element),
        PgType::Record(fields) => fields.iter().try_for_each(|(_, ty)| check_comparable(ty)),
        PgType::Json => Err(SqlState::UNDEFINED_FUNCTION
            .error("could not identify an equality operator for type json")),
        PgType::Printed(_) | PgType::Opaque(_) => {
            Err(Error::unsupported(format!("comparing values of type {ty}")))
        }
        _ => Ok(()),
    }
}

/// Both zeros have one key, and all NaNs have the greatest.
#[inline]
pub fn float_key(number: f64) -> i64 {
    let magnitude = number.abs().to_bits().cast_signed();
    match number {
        _ if number.is_nan() => i64::MAX,
        _ if number < 0.0 => -magnitude,
        _ => magnitude,
    }
}

fn interval_keys(call: &Call) -> Result<ArrayRef> {
    let intervals = call.argument::<form::Interval>(0);
    Ok(decimals(
        call,
        (0..call.rows).map(|row| Ok(intervals.get(row)?.span())).collect::<Result<_>>()?,
    ))
}

fn sortable_keys(call: &Call) -> Result<ArrayRef> {
    call.each_row(|values| {
        Ok(if values[0].is_null() {
            Value::Null
        } else {
            Value::Bytes(sortable(&values[0], &call.types[0])?)
        })
    })
}

/// Bytes whose order is the values' order, nulls last.
pub fn sortable(value: &Value, ty: &PgType) -> Result<Vec<u8>> {
    let mut bytes = vec![];
    write_sortable(value, ty, &mut bytes)?;
    Ok(bytes)
}

const END: u8 = 0;
const PRESENT: u8 = 1;
const NULL: u8 = 2;

/// No value's bytes are a prefix of another's, so they can be strung together or inverted.
fn write_sortable(value: &Value, ty: &PgType, out: &mut Vec<u8>) -> Result<()> {
    out.push(if value.is_null() { NULL } else { PRESENT });
    match (value, ty) {
        (Value::Null, _) => {}
        (Value::Bool(value), _) => out.push((*value).into()),
        (Value::Int2(number), _) => write_integer((*number).into(), out),
        (Value::Int4(number), _) => write_integer((*number).into(), out),
        (Value::Int8(number), _) => write_integer(*number, out),
        (Value::Oid(oid), PgType::Enum(labels)) => {
            write_integer(labels.rank(*oid).unwrap_or(0) as i64, out)
        }
        (Value::Oid(oid), _) => write_integer((*oid).into(), out),
        (Value::Float4(number), _) => write_integer(float_key((*number).into()), out),
        (Value::Float8(number), _) => write_integer(float_key(*number), out),
        (Value::Numeric(number), _) => write_numeric(number, out),
        (Value::Text(text), PgType::Bpchar(_)) => {
            write_bytes(text.trim_end_matches(' ').as_bytes(), out)
        }
        // A byte beyond ASCII is held as an escape of four characters.
        (Value::Text(text), PgType::Char) => {
            write_bytes(&[&[text.len() as u8], text.as_bytes()].concat(), out)
        }
        (Value::Text(json), PgType::Jsonb) => super::json::write_sortable(json, out)?,
        (Value::Text(text), _) => write_bytes(text.as_bytes(), out),
        (Value::Bytes(bytes), _) => write_bytes(bytes, out),
        (Value::Uuid(bytes), _) => out.extend(bytes),
        (Value::Interval(interval), _) => out.extend((interval.span() ^ i128::MIN).to_be_bytes()),
        (Value::TimeTz(time), _) => {
            write_integer(
                time.micros.saturating_add(i64::from(time.seconds_west) * 1_000_000),
                out,
            );
            write_integer(time.seconds_west.into(), out);
        }
        (Value::Array(array), PgType::Array(ty)) => {
            array
                .elements
                .iter()
                .try_for_each(|element| write_sortable(element, &ty.element, out))?;
            out.extend([END, array.dimensions.len() as u8]);
            array
                .dimensions
                .iter()
                .for_each(|dimension| write_integer(dimension.length.into(), out));
            array
                .dimensions
                .iter()
                .for_each(|dimension| write_integer(dimension.lower_bound.into(), out));
        }
        (Value::Record(values), PgType::Record(fields)) => values
            .iter()
            .zip(fields.iter())
            .try_for_each(|(value, (_, ty))| write_sortable(value, ty, out))?,
        _ => return Err(Error::internal(format!("{value:?} is not of type {ty}"))),
    }
    Ok(())
}

fn write_integer(number: i64, out: &mut Vec<u8>) {
    out.extend((number ^ i64::MIN).to_be_bytes());
}

pub fn write_bytes(bytes: &[u8], out: &mut Vec<u8>) {
    for byte in bytes {
        out.push(*byte);
        out.extend((*byte == END).then_some(PRESENT));
    }
    out.extend([END, END]);
}

pub fn write_numeric(number: &Numeric, out: &mut Vec<u8>) {
    out.push(match number {
        Numeric::NegativeInfinity => 0,
        Numeric::Infinity => 4,
        Numeric::NaN => 5,
        _ => (number.compare(&Numeric::ZERO) as i8 + 2) as u8,
    });
    let (Some(exponent), Some((units, _))) = (number.exponent(), number.parts()) else { return };
    let start = out.len();
    out.extend((exponent as i32 ^ i32::MIN).to_be_bytes());
    out.extend(units.magnitude().to_string().trim_end_matches('0').bytes());
    out.push(END);
    if number.is_negative() {
        invert(&mut out[start..]);
    }
}

fn invert(bytes: &mut [u8]) {
    bytes.iter_mut().for_each(|byte| *byte = !*byte);
}

/// One key of bytes, never null, that sorts as all of these do together.
pub fn combined_key(keys: &[SortKey]) -> Scalar {
    let with_direction =
        |SortKey { key, direction: Direction { descending, nulls_first } }: &SortKey| {
            [key.clone(), Scalar::bool(*descending), Scalar::bool(*nulls_first)]
        };
    Scalar::total(
        "order",
        combine_keys,
        keys.iter().flat_map(with_direction).collect(),
        PgType::Bytea,
    )
}

fn combine_keys(call: &Call) -> Result<ArrayRef> {
    call.each_row(|values| {
        let mut bytes = vec![];
        for (key, ty) in values.chunks(3).zip(call.types.iter().step_by(3)) {
            let [descending, nulls_first] = [1, 2].map(|at| key[at] == Value::Bool(true));
            bytes.push((key[0].is_null() != nulls_first).into());
            let start = bytes.len();
            write_sortable(&key[0], ty, &mut bytes)?;
            if descending {
                invert(&mut bytes[start..]);
            }
        }
        Ok(Value::Bytes(bytes))
    })
}

/// A comparison of two keys that are constants.
pub fn constants(comparison: Comparison, a: &Value, b: &Value, ty: &PgType) -> Result<Value> {
    let order = sortable(a, ty)?.cmp(&sortable(b, ty)?);
    Ok(Value::Bool(match comparison {
        Comparison::NotDistinct => order.is_eq(),
        _ if a.is_null() || b.is_null() => return Ok(Value::Null),
        Comparison::Equal => order.is_eq(),
        Comparison::NotEqual => order.is_ne(),
        Comparison::Less => order.is_lt(),
        Comparison::LessOrEqual => order.is_le(),
        Comparison::Greater => order.is_gt(),
        Comparison::GreaterOrEqual => order.is_ge(),
    }))
}
