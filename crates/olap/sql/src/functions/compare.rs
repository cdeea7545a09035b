//! PostgreSQL's equality and order, in terms of Arrow's.
//!
//! Every value has a *key* that Arrow compares, sorts and hashes as PostgreSQL does the value.
//! For the common types the key is the value itself, and so costs nothing.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewBuilder};
use datafusion::arrow::datatypes::DataType;
use types::named::{self, Kind};
use types::{Collation, Error, PgType, Result, SqlState, Value};

use super::sortable::{Order, invert, sortable};
use super::{
    Call, Declared, Function, Table, cast, collation, decimal, decimals, form, kernel, short,
};
use crate::plan::{Collated, Comparison, Direction, Op, Scalar, SortKey};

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
    let is_ordered = |kind: &Kind| !matches!(kind, Kind::Cidr | Kind::Other);
    let named = named::BUILTINS.iter().filter(|ty| is_ordered(&ty.kind));
    let signatures = signatures.chain(named.map(|ty| vec![Declared::Named(ty.oid); 2]));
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
    let collated = relevant_collation(&operands, ordered);
    let (a, b) = (&operands[0].ty, &operands[1].ty);
    let common = match a {
        PgType::Numeric(_) => decimal::covering(a, b, 0),
        _ if cast::is_implicit(a, b) => b.plain(),
        _ => a.plain(),
    };
    if ordered && common == PgType::NUMERIC {
        return Ok(Scalar::total("compare", short::compare, operands, PgType::Int8)
            .compare(comparison, Scalar::int8(0)));
    }
    let mut keys = vec![];
    for operand in operands {
        let operand = match operand.ty {
            PgType::Numeric(_) => cast::reform(operand, &common),
            PgType::Date | PgType::Timestamp(_) => cast::widen_moment(operand, &common),
            PgType::Int2 | PgType::Int4 | PgType::Float4 => cast::convert(operand, &common)?,
            _ => operand,
        };
        keys.push(key_of(operand, &collated)?);
    }
    Ok(keys.remove(0).compare(comparison, keys.remove(0)))
}

/// The operands' collation, or C if any would do.
fn relevant_collation(operands: &[Scalar], ordered: bool) -> Collated {
    let collated = Collated::of(operands);
    let by_bytes = !ordered && collated.is_deterministic() && collated != Collated::Conflict;
    if by_bytes { Collation::unversioned("C").into() } else { collated }
}

/// For grouping.
pub fn equality_key(value: Scalar) -> Result<Scalar> {
    let collated = relevant_collation(std::slice::from_ref(&value), false);
    if has_one_form(&value.ty)
        && collation::known(&collated)?.is_some_and(Collation::sorts_by_bytes)
    {
        return Ok(value);
    }
    if matches!(value.ty, PgType::Numeric(_)) {
        return Ok(Scalar::total("equality_key", short::trim_scale, vec![value], PgType::NUMERIC)
            .relabel(PgType::Bytea));
    }
    key_of(value, &collated)
}

/// Whether its equal values are held as the same bits.
fn has_one_form(ty: &PgType) -> bool {
    match (ty, ty.kind()) {
        (PgType::Array(array), _) => {
            array.element.decimal().is_none() && has_one_form(&array.element)
        }
        (PgType::Enum(_) | PgType::Bpchar(Some(_)), _) => true,
        (_, Kind::Inet | Kind::Cidr | Kind::MacAddress | Kind::Money) => true,
        _ => is_own_key(ty),
    }
}

/// For sorting.
pub fn order_key(value: Scalar) -> Result<Scalar> {
    let collated = Collated::of(std::slice::from_ref(&value));
    key_of(value, &collated)
}

/// Whether Arrow compares it as PostgreSQL does, if it is text then under the collation C.
pub fn is_own_key(ty: &PgType) -> bool {
    use PgType::*;
    ty.decimal().is_some()
        || matches!(ty, Bool | Int2 | Int4 | Int8 | Oid | Text | Varchar(_) | Name | Unknown)
        || matches!(ty, Bytea | Uuid | Date | Time(_) | Timestamp(_) | Timestamptz(_))
}

fn key_of(value: Scalar, collated: &Collated) -> Result<Scalar> {
    use PgType::*;
    check_comparable(&value.ty)?;
    let (kernel, ty): (super::Kernel, _) = match &value.ty {
        Text | Varchar(_) | Name | Unknown => return collation::with_key(value, collated),
        ty if is_own_key(ty) => return Ok(value),
        Float4 => (kernel!(|call| (n: Float4) float_key(n.into())), Int8),
        Float8 => (kernel!(|call| (n: Float8) float_key(n)), Int8),
        Interval(_) => (interval_keys, decimal::shaped(38, 0)),
        Bpchar(_) => return key_of(cast::convert(value, &Text)?, collated),
        ty if *ty.kind() == Kind::CaseInsensitive => {
            let text = value.relabel(Text).collate(Collated::Default, false);
            return key_of(collation::lower(text)?, collated);
        }
        _ => {
            let arguments = vec![value, collation::argument(collated)?];
            return Ok(Scalar::total("key", sortable_keys, arguments, Bytea));
        }
    };
    Ok(Scalar::total("key", kernel, vec![value], ty))
}

pub fn check_comparable(ty: &PgType) -> Result<()> {
    match ty {
        PgType::Array(array) => check_comparable(&array.element),
        PgType::Record(fields) => fields.iter().try_for_each(|(_, ty)| check_comparable(ty)),
        PgType::Json => Err(SqlState::UNDEFINED_FUNCTION
            .error("could not identify an equality operator for type json")),
        PgType::Printed(named) | PgType::Opaque(named) => match &named.kind {
            Kind::Composite { fields, is_collated: false, .. } => {
                check_comparable(&PgType::Record(fields.clone()))
            }
            Kind::CaseInsensitive => Ok(()),
            kind if named.is_builtin() && *kind != Kind::Other => Ok(()),
            _ => Err(Error::unsupported(format!("comparing values of type {ty}"))),
        },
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
    let (order, call) = (Order::of_call(call)?, &call.without_last());
    let (values, nulls, mut key) = (call.argument::<form::Any>(0), call.nulls(), vec![]);
    let mut out = BinaryViewBuilder::with_capacity(call.rows);
    for row in 0..call.rows {
        if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) {
            out.append_null();
            continue;
        }
        key.clear();
        order.write(&values.get(row)?, &call.types[0], &mut key)?;
        out.append_value(&key);
    }
    Ok(Arc::new(out.finish()))
}

/// For counting the distinct values of `ROW(...)`. It is not what [`equality_key`] gives for an equal record.
pub fn key_of_fields(fields: &[Scalar]) -> Option<Scalar> {
    let is_plain = |field: &Scalar| {
        is_own_key(&field.ty)
            && field.ty != PgType::Unknown
            && equality_key(field.clone()).is_ok_and(|key| key == *field)
    };
    (!fields.is_empty() && fields.iter().all(is_plain))
        .then(|| Scalar::total("key_of_fields", join_fields, fields.to_vec(), PgType::Bytea))
}

/// Each field is a flag for null, and then its bytes, after their length if that varies.
fn join_fields(call: &Call) -> Result<ArrayRef> {
    let fields = Vec::from_iter(call.arguments.iter().map(|it| (it, it.to_data())));
    let (mut out, mut key) = (BinaryViewBuilder::with_capacity(call.rows), vec![]);
    for row in 0..call.rows {
        quota::checkpoint();
        key.clear();
        for (field, data) in &fields {
            let row = if data.len() == call.rows { row } else { 0 };
            key.push(data.is_null(row).into());
            let bytes = match data.data_type() {
                _ if data.is_null(row) => continue,
                DataType::Boolean => &[field.as_boolean().value(row).into()],
                DataType::Utf8View => field.as_string_view().value(row).as_bytes(),
                DataType::BinaryView => field.as_binary_view().value(row),
                DataType::FixedSizeBinary(_) => field.as_fixed_size_binary().value(row),
                ty => {
                    let width = ty.primitive_width().ok_or_else(|| Error::internal(ty))?;
                    key.extend(&data.buffers()[0][(data.offset() + row) * width..][..width]);
                    continue;
                }
            };
            key.extend((bytes.len() as u32).to_le_bytes());
            key.extend(bytes);
        }
        out.try_append_value(&key).map_err(Error::internal)?;
    }
    Ok(Arc::new(out.finish()))
}

/// `GREATEST` or `LEAST` of values of one type.
pub fn extreme(mut values: Vec<Scalar>, greatest: bool) -> Result<Scalar> {
    /// Two small operands are computed twice, which is faster than going row by row.
    const REPEATED_PARTS_MAX: usize = 8;
    fn pick(call: &Call, wanted: std::cmp::Ordering) -> Result<ArrayRef> {
        let order = Order::of_call(call)?;
        call.without_last().each_row(|values| {
            let mut best: Option<(Vec<u8>, Value)> = None;
            for value in values.into_iter().filter(|value| !value.is_null()) {
                let key = order.key(&value, call.result)?;
                if best.as_ref().is_none_or(|(best, _)| key.cmp(best) == wanted) {
                    best = Some((key, value));
                }
            }
            Ok(best.map_or(Value::Null, |(_, value)| value))
        })
    }
    let ty = values[0].ty.clone();
    check_comparable(&ty)?;
    if let [a, b] = &values[..]
        && !a.is_collatable()
        && !values.iter().any(|value| value.has(|op| *op == Op::Unnest))
        && values.iter().all(|value| !value.is_volatile() && value.size() <= REPEATED_PARTS_MAX)
    {
        let comparison =
            if greatest { Comparison::GreaterOrEqual } else { Comparison::LessOrEqual };
        let first_wins =
            Scalar::or(vec![compare(comparison, values.clone())?, b.clone().null_test()]);
        return Ok(first_wins.choose(a.clone(), b.clone()));
    }
    values.push(collation::argument(&Collated::of(&values))?);
    Ok(match greatest {
        true => {
            Scalar::total("greatest", |call| pick(call, std::cmp::Ordering::Greater), values, ty)
        }
        false => Scalar::total("least", |call| pick(call, std::cmp::Ordering::Less), values, ty),
    })
}

/// One key of bytes, never null, that sorts as all of these do together.
pub fn combined_key(keys: &[SortKey]) -> Scalar {
    let with_direction =
        |SortKey { key, direction: Direction { descending, nulls_first }, .. }: &SortKey| {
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
    let part = |at: usize| {
        let flag = |after| call.argument::<form::Bool>(at + after);
        (call.argument::<form::Any>(at), &call.types[at], flag(1), flag(2))
    };
    let parts: Vec<_> = (0..call.types.len()).step_by(3).map(part).collect();
    let (mut out, mut bytes) = (BinaryViewBuilder::with_capacity(call.rows), vec![]);
    for row in 0..call.rows {
        bytes.clear();
        for (keys, ty, descending, nulls_first) in &parts {
            let key = keys.get(row)?;
            bytes.push((key.is_null() != nulls_first.get(row)?).into());
            let start = bytes.len();
            Order::default().write(&key, ty, &mut bytes)?;
            if descending.get(row)? {
                invert(&mut bytes[start..]);
            }
        }
        out.append_value(&bytes);
    }
    Ok(Arc::new(out.finish()))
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
