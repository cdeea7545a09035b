//! A column's way from its Arrow type to its Iceberg type, and back.
//!
//! A value that the type cannot hold becomes null. [`super::overflow`] checks what comes back, and
//! keeps the rest.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::StringViewBuilder;
use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Decimal128Type, Int32Type, Int64Type, Time64MicrosecondType,
    TimestampMicrosecondType,
};
use arrow_array::{Array, ArrayRef, BooleanArray, ListArray, UInt32Array};
use arrow_buffer::{NullBuffer, OffsetBuffer};
use arrow_cast::cast;
use arrow_schema::{DataType, Field, FieldRef, TimeUnit};
use types::named::{has_packed_part, held_value};
use types::time::{MICROS_PER_DAY, UNIX_EPOCH_DAYS, UNIX_EPOCH_MICROS};
use types::{ArrayType, ColumnBuilder, EnumType, PgType, Value, Zone, text};

use super::form::{Form, Parts};
use crate::iceberg::Type;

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
        Type::List(element) => DataType::List(element_field(arrow_type(element))),
    }
}

fn element_field(element: DataType) -> FieldRef {
    Arc::new(Field::new("element", element, true))
}

/// The values in their Iceberg type, with nulls in place of those that it cannot hold.
pub(super) fn store(values: &ArrayRef, ty: &PgType, form: Form, zone: &Zone) -> Result<Parts> {
    match (Type::of(ty, form), ty) {
        (Type::List(_), PgType::Array(array)) => store_lists(values, ty, array, form, zone),
        _ if let Some(parts) = form.split(values)? => Ok(parts),
        (kind, _) => Ok(Parts { own: store_plain(values, ty, kind, zone)?, details: None }),
    }
}

/// The values that [`store`] kept.
pub(super) fn restore(parts: &Parts, ty: &PgType, form: Form) -> Result<ArrayRef> {
    match (Type::of(ty, form), ty) {
        (Type::List(_), PgType::Array(array)) => restore_lists(parts, ty, array, form),
        _ if let Some(values) = form.join(parts)? => Ok(values),
        (kind, _) => restore_plain(&parts.own, ty, kind),
    }
}

fn store_plain(values: &ArrayRef, ty: &PgType, kind: Type, zone: &Zone) -> Result<ArrayRef> {
    let stored_type = arrow_type(&kind);
    Ok(match (&kind, ty) {
        (Type::Decimal { precision, .. }, _) => {
            // NaN is beyond every precision. Parquet would cut such a number short.
            let limit = 10u128.pow((*precision).into());
            let fits = |units: i128| (units.unsigned_abs() < limit).then_some(units);
            let units = values.as_primitive::<Decimal128Type>();
            Arc::new(units.unary_opt::<_, Decimal128Type>(fits).with_data_type(stored_type))
        }
        (Type::Date, _) => {
            let shift = |days: i32| days.checked_add(UNIX_EPOCH_DAYS).filter(|_| days != i32::MIN);
            Arc::new(values.as_primitive::<Int32Type>().unary_opt::<_, Date32Type>(shift))
        }
        (Type::Time, _) => {
            let within_day = |micros| (0..MICROS_PER_DAY).contains(&micros).then_some(micros);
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
        // Other engines must get PostgreSQL's text.
        (Type::String, PgType::Printed(_)) => {
            let is_packed = BooleanArray::from_unary(values.as_string_view(), has_packed_part);
            arrow_select::nullif::nullif(values, &is_packed)?
        }
        (Type::String, _) if ty.arrow() != stored_type => print(values, ty, zone)?,
        _ => cast(values, &stored_type)?,
    })
}

fn restore_plain(stored: &ArrayRef, ty: &PgType, kind: Type) -> Result<ArrayRef> {
    Ok(match (kind, ty) {
        (Type::Date, _) => {
            let days = stored.as_primitive::<Date32Type>();
            Arc::new(days.unary::<_, Int32Type>(|days| days.wrapping_sub(UNIX_EPOCH_DAYS)))
        }
        (Type::Timestamp | Type::Timestamptz, _) => {
            let micros = stored.as_primitive::<TimestampMicrosecondType>();
            Arc::new(micros.unary::<_, Int64Type>(|micros| micros.wrapping_sub(UNIX_EPOCH_MICROS)))
        }
        (_, PgType::Enum(labels)) => restore_labels(stored, labels)?,
        (Type::String, _) if ty.arrow() != DataType::Utf8View => parse(stored, ty)?,
        _ => cast(stored, &ty.arrow())?,
    })
}

/// Null for a value that has no text.
fn print(values: &ArrayRef, ty: &PgType, zone: &Zone) -> Result<ArrayRef> {
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(values.len()), String::new());
    for row in 0..values.len() {
        text.clear();
        match values.is_valid(row)
            && text::print(&Value::at(values, row, ty)?, ty, zone, &mut text).is_ok()
        {
            true => texts.try_append_value(&text)?,
            false => texts.append_null(),
        }
    }
    Ok(Arc::new(texts.finish()))
}

fn parse(texts: &ArrayRef, ty: &PgType) -> Result<ArrayRef> {
    let mut values = ColumnBuilder::new(ty, texts.len());
    for text in texts.as_string_view() {
        match text {
            Some(text) => values.push(&held_value(text, ty)?)?,
            None => values.push_null(),
        }
    }
    Ok(values.finish())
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
    form: Form,
    zone: &Zone,
) -> Result<Parts> {
    let mut elements = ColumnBuilder::new(&array.element, values.len());
    let fits = |element: &Value| match (element, array.element.decimal()) {
        (Value::Numeric(number), Some((_, scale))) => number.to_decimal(scale).is_some(),
        _ => true,
    };
    let mut lengths = Vec::with_capacity(values.len());
    for row in 0..values.len() {
        lengths.push(match Value::at(values, row, ty)? {
            Value::Array(list) if list.is_list() && list.elements.iter().all(fits) => {
                list.elements.iter().try_for_each(|element| elements.push(element))?;
                Some(list.elements.len())
            }
            _ => None,
        });
    }
    let elements = elements.finish();
    let stored = store(&elements, &array.element, form, zone)?;
    let offsets = OffsetBuffer::<i32>::from_lengths(lengths.iter().map(|it| it.unwrap_or(0)));
    let is_whole = |(length, ends): (&Option<usize>, &[i32])| {
        let is_held = |at: i32| stored.own.is_valid(at as usize) || elements.is_null(at as usize);
        length.is_some() && (ends[0]..ends[1]).all(is_held)
    };
    let nulls: NullBuffer = lengths.iter().zip(offsets.windows(2)).map(is_whole).collect();
    stored.map(|elements| {
        let (field, nulls) = (element_field(elements.data_type().clone()), Some(nulls.clone()));
        Ok(Arc::new(ListArray::try_new(field, offsets.clone(), elements.clone(), nulls)?))
    })
}

fn restore_lists(parts: &Parts, ty: &PgType, array: &ArrayType, form: Form) -> Result<ArrayRef> {
    // The lists may be a slice.
    let elements = parts.map(|lists| {
        let lists = lists.as_list::<i32>();
        let (first, last) = (lists.offsets()[0], lists.offsets()[lists.len()]);
        Ok(lists.values().slice(first as usize, (last - first) as usize))
    })?;
    let (lists, elements) = (parts.own.as_list::<i32>(), restore(&elements, &array.element, form)?);
    let first = lists.offsets()[0];
    let mut values = ColumnBuilder::new(ty, lists.len());
    for (row, ends) in lists.offsets().windows(2).enumerate() {
        if lists.is_null(row) {
            values.push_null();
            continue;
        }
        let list = (ends[0]..ends[1])
            .map(|at| Value::at(&elements, (at - first) as usize, &array.element));
        values.push(&Value::Array(types::Array::list(list.collect::<Result<_, _>>()?)))?;
    }
    Ok(values.finish())
}
