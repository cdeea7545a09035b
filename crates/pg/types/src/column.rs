//! Values into Arrow columns and out of them, one at a time.

use arrow_array::builder::{
    BinaryViewBuilder, BooleanBuilder, Decimal128Builder, FixedSizeBinaryBuilder, Float32Builder,
    Float64Builder, Int16Builder, Int32Builder, Int64Builder, StringViewBuilder, UInt32Builder,
};
use arrow_array::cast::AsArray;
use arrow_array::types::{
    Decimal128Type, Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, UInt32Type,
};
use arrow_array::{Array, ArrayRef};
use arrow_schema::DataType;
use std::sync::Arc;

use crate::{Error, Interval, Numeric, PgType, Result, TimeTz, Value};

/// Builds a column of one type. A hot loop may match on it and append directly.
pub enum ColumnBuilder {
    Bool(BooleanBuilder),
    Int2(Int16Builder),
    Int4(Int32Builder),
    Int8(Int64Builder),
    Oid(UInt32Builder),
    Float4(Float32Builder),
    Float8(Float64Builder),
    Decimal { values: Decimal128Builder, scale: u8 },
    Text(StringViewBuilder),
    Bytes(BinaryViewBuilder),
    Fixed(FixedSizeBinaryBuilder),
}

/// Runs the same code on whichever Arrow builder is inside.
macro_rules! on_builder {
    ($column:expr, $builder:ident => $code:expr) => {
        match $column {
            ColumnBuilder::Bool($builder) => $code,
            ColumnBuilder::Int2($builder) => $code,
            ColumnBuilder::Int4($builder) => $code,
            ColumnBuilder::Int8($builder) => $code,
            ColumnBuilder::Oid($builder) => $code,
            ColumnBuilder::Float4($builder) => $code,
            ColumnBuilder::Float8($builder) => $code,
            ColumnBuilder::Decimal { values: $builder, .. } => $code,
            ColumnBuilder::Text($builder) => $code,
            ColumnBuilder::Bytes($builder) => $code,
            ColumnBuilder::Fixed($builder) => $code,
        }
    };
}

impl ColumnBuilder {
    pub fn new(ty: &PgType, rows: usize) -> ColumnBuilder {
        match ty.arrow() {
            DataType::Boolean => Self::Bool(BooleanBuilder::with_capacity(rows)),
            DataType::Int16 => Self::Int2(Int16Builder::with_capacity(rows)),
            DataType::Int32 => Self::Int4(Int32Builder::with_capacity(rows)),
            DataType::Int64 => Self::Int8(Int64Builder::with_capacity(rows)),
            DataType::UInt32 => Self::Oid(UInt32Builder::with_capacity(rows)),
            DataType::Float32 => Self::Float4(Float32Builder::with_capacity(rows)),
            DataType::Float64 => Self::Float8(Float64Builder::with_capacity(rows)),
            decimal @ DataType::Decimal128(_, scale) => Self::Decimal {
                values: Decimal128Builder::with_capacity(rows).with_data_type(decimal),
                scale: scale.cast_unsigned(),
            },
            DataType::Utf8View => Self::Text(StringViewBuilder::with_capacity(rows)),
            DataType::FixedSizeBinary(width) => {
                Self::Fixed(FixedSizeBinaryBuilder::with_capacity(rows, width))
            }
            _ => Self::Bytes(BinaryViewBuilder::with_capacity(rows)),
        }
    }

    /// A column of these values.
    pub fn collect<'a>(
        ty: &PgType,
        values: impl IntoIterator<Item = &'a Value>,
    ) -> Result<ArrayRef> {
        let values = values.into_iter();
        let mut column = ColumnBuilder::new(ty, values.size_hint().0);
        for value in values {
            column.push(value)?;
        }
        Ok(column.finish())
    }

    pub fn push_null(&mut self) {
        on_builder!(self, builder => builder.append_null())
    }

    /// Fails if the value is not of the column's type.
    pub fn push(&mut self, value: &Value) -> Result<()> {
        let fixed = |builder: &mut FixedSizeBinaryBuilder, bytes: &[u8]| {
            builder.append_value(bytes).map_err(Error::internal)
        };
        match (self, value) {
            (column, Value::Null) => column.push_null(),
            (column, Value::Numeric(number)) => column.push_numeric(number)?,
            (Self::Bool(builder), Value::Bool(value)) => builder.append_value(*value),
            (Self::Int2(builder), Value::Int2(value)) => builder.append_value(*value),
            (Self::Int4(builder), Value::Int4(value)) => builder.append_value(*value),
            (Self::Int8(builder), Value::Int8(value)) => builder.append_value(*value),
            (Self::Oid(builder), Value::Oid(value)) => builder.append_value(*value),
            (Self::Float4(builder), Value::Float4(value)) => builder.append_value(*value),
            (Self::Float8(builder), Value::Float8(value)) => builder.append_value(*value),
            (Self::Text(builder), Value::Text(text)) => builder.append_value(text),
            (Self::Bytes(builder), Value::Bytes(bytes)) => builder.append_value(bytes),
            (Self::Bytes(builder), Value::Array(_) | Value::Record(_)) => {
                builder.append_value(value.pack())
            }
            (Self::Fixed(builder), Value::Uuid(bytes)) => fixed(builder, bytes)?,
            (Self::Fixed(builder), Value::Interval(value)) => fixed(builder, &value.to_bytes())?,
            (Self::Fixed(builder), Value::TimeTz(value)) => fixed(builder, &value.to_bytes())?,
            _ => return Err(misfit(value)),
        }
        Ok(())
    }

    #[inline]
    pub fn push_numeric(&mut self, number: &Numeric) -> Result<()> {
        match self {
            Self::Decimal { values, scale } => {
                values.append_value(number.to_decimal(*scale).ok_or_else(|| misfit(number))?)
            }
            Self::Bytes(builder) => number.write(|bytes| builder.append_value(bytes)),
            _ => return Err(misfit(number)),
        }
        Ok(())
    }

    pub fn finish(&mut self) -> ArrayRef {
        on_builder!(self, builder => Arc::new(builder.finish()))
    }
}

fn misfit(value: &dyn std::fmt::Debug) -> Error {
    Error::internal(format!("{value:?} is not of its column's type"))
}

impl Value {
    /// The value in one row of a column of type `ty`.
    pub fn at(column: &dyn Array, row: usize, ty: &PgType) -> Result<Value> {
        if column.is_null(row) {
            return Ok(Value::Null);
        }
        Ok(match (column.data_type(), ty) {
            (DataType::Boolean, _) => Value::Bool(column.as_boolean().value(row)),
            (DataType::Int16, _) => Value::Int2(column.as_primitive::<Int16Type>().value(row)),
            (DataType::Int32, _) => Value::Int4(column.as_primitive::<Int32Type>().value(row)),
            (DataType::Int64, _) => Value::Int8(column.as_primitive::<Int64Type>().value(row)),
            (DataType::UInt32, _) => Value::Oid(column.as_primitive::<UInt32Type>().value(row)),
            (DataType::Float32, _) => {
                Value::Float4(column.as_primitive::<Float32Type>().value(row))
            }
            (DataType::Float64, _) => {
                Value::Float8(column.as_primitive::<Float64Type>().value(row))
            }
            (DataType::Decimal128(_, scale), _) => {
                let units = column.as_primitive::<Decimal128Type>().value(row);
                Value::Numeric(Numeric::from_decimal(units, scale.cast_unsigned()))
            }
            (DataType::Utf8View, _) => Value::Text(column.as_string_view().value(row).to_owned()),
            (DataType::BinaryView, _) => {
                let bytes = column.as_binary_view().value(row);
                match ty {
                    PgType::Numeric(_) => Value::Numeric(Numeric::read(bytes)),
                    PgType::Array(_) | PgType::Record(_) => Value::unpack(bytes)?,
                    _ => Value::Bytes(bytes.to_vec()),
                }
            }
            (DataType::FixedSizeBinary(16), PgType::Uuid) => Value::Uuid(fixed_at(column, row)),
            (DataType::FixedSizeBinary(16), _) => {
                Value::Interval(Interval::from_bytes(fixed_at(column, row)))
            }
            (DataType::FixedSizeBinary(12), _) => {
                Value::TimeTz(TimeTz::from_bytes(fixed_at(column, row)))
            }
            (other, _) => return Err(Error::internal(format!("{other} does not hold {ty}"))),
        })
    }
}

fn fixed_at<const WIDTH: usize>(column: &dyn Array, row: usize) -> [u8; WIDTH] {
    column.as_fixed_size_binary().value(row).try_into().expect("the caller matched on the width")
}
