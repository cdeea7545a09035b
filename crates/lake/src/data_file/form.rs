//! A column's way from its form in memory to its Iceberg type, and back, with nothing lost.
//!
//! A value that the Iceberg type cannot hold is null there, and PostgreSQL's text of it is in the
//! column's overflow field: a numeric NaN, an infinite date, 24:00:00, an array that is not a list.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result};
use arrow_array::builder::StringViewBuilder;
use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Decimal128Type, Int32Type, Int64Type, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use arrow_array::{Array, ArrayRef, BooleanArray, ListArray, UInt32Array, new_null_array};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_cast::cast;
use arrow_schema::{DataType, Field, FieldRef, TimeUnit};
use types::time::{MICROS_PER_DAY, UNIX_EPOCH_DAYS, UNIX_EPOCH_MICROS};
use types::{ArrayType, ColumnBuilder, DECIMAL_NAN, EnumType, PgType, Value, Zone, text};

use crate::iceberg::Type;

static UTC: LazyLock<Zone> = LazyLock::new(Zone::utc);

/// What Parquet's writer is given for an Iceberg type, and what its reader gives back.
pub fn arrow_type(kind: &Type) -> DataType {
    match kind {
        Type::Boolean => DataType::Boolean,
        Type::Int => DataType::Int32,
        Type::Long => DataType::Int64,
        Type::Float => DataType::Float32,
        Type::Double => DataType::Float64,
        Type::Decimal { precision, scale } => DataType::Decimal128(*precision, scale.cast_signed()),
        Type::Date => DataType::Date32,
        Type::Time => DataType::Time64(TimeUnit::Microsecond),
        Type::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        Type::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        Type::String => DataType::Utf8View,
        Type::Uuid => DataType::FixedSizeBinary(16),
        Type::Binary => DataType::BinaryView,
        Type::List(element) => DataType::List(element_field(element)),
    }
}

fn element_field(element: &Type) -> FieldRef {
    Arc::new(Field::new("element", arrow_type(element), true))
}

/// The values in their Iceberg type, with nulls in place of those that it cannot hold.
pub fn store(values: &ArrayRef, ty: &PgType) -> Result<ArrayRef> {
    let kind = Type::of(ty);
    let stored_type = arrow_type(&kind);
    Ok(match (&kind, ty) {
        (Type::Decimal { .. }, _) => {
            let units = values.as_primitive::<Decimal128Type>();
            let finite =
                units.unary_opt::<_, Decimal128Type>(|it| (it != DECIMAL_NAN).then_some(it));
            Arc::new(finite.with_data_type(stored_type))
        }
        (Type::Date, _) => {
            let shift = |days: i32| days.checked_add(UNIX_EPOCH_DAYS).filter(|_| days != i32::MIN);
            Arc::new(values.as_primitive::<Int32Type>().unary_opt::<_, Date32Type>(shift))
        }
        (Type::Time, _) => {
            let within_day = |micros| (micros < MICROS_PER_DAY).then_some(micros);
            let micros = values.as_primitive::<Int64Type>();
            Arc::new(micros.unary_opt::<_, Time64MicrosecondType>(within_day))
        }
        (Type::Timestamp | Type::Timestamptz, _) => {
            // Other engines take the greatest number for infinity.
            let shift = |micros: i64| {
                let unix = micros.checked_add(UNIX_EPOCH_MICROS);
                unix.filter(|unix| micros != i64::MIN && *unix != i64::MAX)
            };
            let micros = values.as_primitive::<Int64Type>();
            let shifted = micros.unary_opt::<_, TimestampMicrosecondType>(shift);
            Arc::new(shifted.with_data_type(stored_type))
        }
        (Type::List(element), PgType::Array(array)) => store_lists(values, ty, array, element)?,
        (Type::String, _) if ty.arrow() != stored_type => print(values, ty, |_| true)?,
        _ => cast(values, &stored_type)?,
    })
}

/// The text of the values that [`store`] left out.
pub fn overflow(values: &ArrayRef, stored: &ArrayRef, ty: &PgType) -> Result<ArrayRef> {
    if stored.null_count() == values.null_count() {
        return Ok(new_null_array(&DataType::Utf8View, values.len()));
    }
    print(values, ty, |row| stored.is_null(row))
}

/// The values that were given to [`store`].
pub fn restore(stored: &ArrayRef, overflow: Option<&ArrayRef>, ty: &PgType) -> Result<ArrayRef> {
    let values: ArrayRef = match (Type::of(ty), ty) {
        (Type::Date, _) => {
            let days = stored.as_primitive::<Date32Type>();
            Arc::new(days.unary::<_, Int32Type>(|days| days.wrapping_sub(UNIX_EPOCH_DAYS)))
        }
        (Type::Timestamp | Type::Timestamptz, _) => {
            let micros = stored.as_primitive::<TimestampMicrosecondType>();
            Arc::new(micros.unary::<_, Int64Type>(|micros| micros.wrapping_sub(UNIX_EPOCH_MICROS)))
        }
        (Type::List(_), PgType::Array(array)) => restore_lists(stored.as_list(), ty, array)?,
        (_, PgType::Enum(labels)) => restore_labels(stored, labels)?,
        (Type::String, _) if ty.arrow() != DataType::Utf8View => parse(stored, ty)?,
        _ => cast(stored, &ty.arrow())?,
    };
    let Some(overflow) = overflow.filter(|texts| texts.null_count() < texts.len()) else {
        return Ok(values);
    };
    let is_overflowed: BooleanArray = arrow_arith::boolean::is_not_null(overflow)?;
    Ok(arrow_select::zip::zip(&is_overflowed, &parse(overflow, ty)?, &values)?)
}

fn print(values: &ArrayRef, ty: &PgType, is_wanted: impl Fn(usize) -> bool) -> Result<ArrayRef> {
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
    for row in 0..values.len() {
        if values.is_null(row) || !is_wanted(row) {
            texts.append_null();
            continue;
        }
        text.clear();
        text::print(&Value::at(values, row, ty)?, ty, &UTC, &mut text)?;
        texts.try_append_value(&text)?;
    }
    Ok(Arc::new(texts.finish()))
}

fn parse(texts: &ArrayRef, ty: &PgType) -> Result<ArrayRef> {
    let (mut values, parsed_as) = (ColumnBuilder::new(ty, texts.len()), as_printed(ty));
    for text in texts.as_string_view() {
        match text {
            Some(text) => values.push(&text::parse(text, &parsed_as, &UTC)?)?,
            None => values.push_null(),
        }
    }
    Ok(values.finish())
}

/// The type whose input leaves a printed value as it is: nothing rounded, padded or normalised.
fn as_printed(ty: &PgType) -> PgType {
    match ty {
        PgType::Array(array) => {
            PgType::Array(Arc::new(ArrayType { element: as_printed(&array.element), ..**array }))
        }
        _ if ty.arrow() == DataType::Utf8View => PgType::Text,
        _ => ty.plain(),
    }
}

fn restore_labels(stored: &ArrayRef, ty: &EnumType) -> Result<ArrayRef> {
    let oids: HashMap<_, _> = ty.labels.iter().map(|(oid, label)| (&label[..], *oid)).collect();
    let oid = |label| {
        oids.get(label).copied().with_context(|| format!("{} has no label {label}", ty.name))
    };
    let oids = stored.as_string_view().iter().map(|label| label.map(oid).transpose());
    Ok(Arc::new(oids.collect::<Result<UInt32Array>>()?))
}

fn store_lists(
    values: &ArrayRef,
    ty: &PgType,
    array: &ArrayType,
    element_kind: &Type,
) -> Result<ArrayRef> {
    let mut elements = ColumnBuilder::new(&array.element, values.len());
    let mut lengths = Vec::with_capacity(values.len());
    for row in 0..values.len() {
        lengths.push(match Value::at(values, row, ty)? {
            Value::Array(list) if list.is_list() => {
                list.elements.iter().try_for_each(|element| elements.push(element))?;
                Some(list.elements.len())
            }
            _ => None,
        });
    }
    let elements = elements.finish();
    let stored = store(&elements, &array.element)?;
    let offsets = OffsetBuffer::<i32>::from_lengths(lengths.iter().map(|it| it.unwrap_or(0)));
    let is_whole = |(length, ends): (&Option<usize>, &[i32])| {
        let is_held = |at: i32| stored.is_valid(at as usize) || elements.is_null(at as usize);
        length.is_some() && (ends[0]..ends[1]).all(is_held)
    };
    let nulls: NullBuffer = lengths.iter().zip(offsets.windows(2)).map(is_whole).collect();
    Ok(Arc::new(ListArray::try_new(element_field(element_kind), offsets, stored, Some(nulls))?))
}

fn restore_lists(lists: &ListArray, ty: &PgType, array: &ArrayType) -> Result<ArrayRef> {
    let elements = restore(lists.values(), None, &array.element)?;
    let mut values = ColumnBuilder::new(ty, lists.len());
    for (row, ends) in lists.offsets().windows(2).enumerate() {
        if lists.is_null(row) {
            values.push_null();
            continue;
        }
        let list = (ends[0]..ends[1]).map(|at| Value::at(&elements, at as usize, &array.element));
        values.push(&Value::Array(types::Array::list(list.collect::<Result<_, _>>()?)))?;
    }
    Ok(values.finish())
}
