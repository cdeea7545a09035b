//! The fields of a data file, in Arrow's terms and in Parquet's, and how each is encoded.

use std::sync::Arc;

use anyhow::Result;
use arrow_array::ArrayRef;
use arrow_schema::{Field as ArrowField, Schema, SchemaRef};
use parquet::basic::{
    Compression, Encoding, LogicalType, Repetition, TimeUnit, Type as Physical, ZstdLevel,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::{SchemaDescriptor, Type as ParquetType, TypePtr};
use rows::Column;

use super::form::{Form, Forms, Parts};
use super::{conversion, overflow};
use crate::iceberg::{ColumnFields, Field, Type};

/// A column chunk whose dictionary outgrows this goes on without one.
const NUMBER_DICTIONARY_BYTES: usize = 8 << 10;
pub const TEXT_DICTIONARY_BYTES: usize = 256 << 10;

/// The encoder takes a megabyte for each column before its first value.
const DELTA_COLUMNS_MAX: usize = 64;

pub const COMPRESSION_LEVEL: i32 = 1;

pub fn compression() -> Result<Compression> {
    Ok(Compression::ZSTD(ZstdLevel::try_new(COMPRESSION_LEVEL)?))
}

/// Each field is one column of Parquet, lists too, so one number names both.
pub struct Layout {
    fields: Vec<Field>,
    /// For each of the table's columns.
    pub places: Vec<Place>,
    pub arrow: SchemaRef,
}

/// A column's fields, which lie side by side in this order.
#[derive(Clone, Copy)]
pub struct Place {
    pub form: Form,
    pub value: usize,
    pub details: Option<usize>,
    pub overflow: Option<usize>,
}

impl Place {
    /// For rows of which it is known whether any has overflowed.
    pub fn with_overflow(self, has_overflowed: bool) -> Place {
        Place { overflow: self.overflow.filter(|_| has_overflowed), ..self }
    }

    pub fn fields(self) -> impl Iterator<Item = usize> {
        [self.value].into_iter().chain(self.details).chain(self.overflow)
    }

    /// The values as they were given to the writer, from what each field holds.
    pub fn restore(self, column: &Column, field: impl Fn(usize) -> ArrayRef) -> Result<ArrayRef> {
        let parts = Parts { own: field(self.value), details: self.details.map(&field) };
        overflow::restore(&parts, self.overflow.map(&field).as_ref(), column.stored(), self.form)
    }
}

impl Layout {
    /// The address comes last.
    pub fn new(columns: &[Column], forms: &Forms) -> Layout {
        let (by_column, address) = Field::of_file(columns, forms);
        let mut fields = Vec::new();
        let mut add = |field| {
            fields.push(field);
            fields.len() - 1
        };
        let place = |ColumnFields { form, value, details, overflow }| Place {
            form,
            value: add(value),
            details: details.map(&mut add),
            overflow: overflow.map(&mut add),
        };
        let places = by_column.into_iter().map(place).collect();
        fields.push(address);
        let arrow =
            |field: &Field| ArrowField::new(&field.name, conversion::arrow_type(&field.kind), true);
        let arrow = Arc::new(Schema::new(fields.iter().map(arrow).collect::<Vec<_>>()));
        Layout { fields, places, arrow }
    }

    pub fn parquet(&self) -> Result<(SchemaDescriptor, WriterProperties)> {
        let fields = self.fields.iter().map(|it| parquet_type(&it.name, it.id, &it.kind));
        let root = ParquetType::group_type_builder("table");
        let root = root.with_fields(fields.collect::<Result<_>>()?).build()?;
        let schema = SchemaDescriptor::new(Arc::new(root));

        let mut properties = WriterProperties::builder()
            .set_compression(compression()?)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_max_row_group_row_count(None)
            .set_dictionary_page_size_limit(TEXT_DICTIONARY_BYTES);
        let mut deltas = 0;
        for (number, column) in (1..).zip(schema.columns()) {
            let path = || column.path().clone();
            match column.physical_type() {
                Physical::INT32 | Physical::INT64 => {
                    properties = properties
                        .set_column_dictionary_page_size_limit(path(), NUMBER_DICTIONARY_BYTES);
                    deltas += 1;
                    let is_address = number == schema.num_columns();
                    if deltas <= DELTA_COLUMNS_MAX || is_address {
                        properties =
                            properties.set_column_encoding(path(), Encoding::DELTA_BINARY_PACKED);
                    }
                }
                _ => {}
            }
            // Other engines would skip rows by these bounds: those of floats pass over NaN, and Java
            // takes those of UUIDs for signed.
            if matches!(column.physical_type(), Physical::FLOAT | Physical::DOUBLE)
                || column.logical_type_ref() == Some(&LogicalType::Uuid)
            {
                properties =
                    properties.set_column_statistics_enabled(path(), EnabledStatistics::None);
            }
        }
        Ok((schema, properties.build()))
    }
}

/// As Iceberg's specification maps its types to Parquet.
fn parquet_type(name: &str, id: i32, kind: &Type) -> Result<TypePtr> {
    let of = |physical| ParquetType::primitive_type_builder(name, physical);
    let logical = |physical, logical| of(physical).with_logical_type(Some(logical));
    let timestamp = |utc| logical(Physical::INT64, LogicalType::timestamp(utc, TimeUnit::MICROS));
    let primitive = match kind {
        Type::Boolean => of(Physical::BOOLEAN),
        Type::Int => of(Physical::INT32),
        Type::Long => of(Physical::INT64),
        Type::Float => of(Physical::FLOAT),
        Type::Double => of(Physical::DOUBLE),
        Type::Decimal { precision, scale } => {
            let (precision, scale) = (i32::from(*precision), i32::from(*scale));
            let bits = 10u128.pow(precision as u32).ilog2() + 2;
            let builder = match precision {
                ..=9 => of(Physical::INT32),
                10..=18 => of(Physical::INT64),
                _ => of(Physical::FIXED_LEN_BYTE_ARRAY).with_length(bits.div_ceil(8) as i32),
            };
            let decimal = Some(LogicalType::decimal(scale, precision));
            builder.with_logical_type(decimal).with_precision(precision).with_scale(scale)
        }
        Type::Date => logical(Physical::INT32, LogicalType::Date),
        Type::Time => logical(Physical::INT64, LogicalType::time(false, TimeUnit::MICROS)),
        Type::Timestamp => timestamp(false),
        Type::Timestamptz => timestamp(true),
        Type::String => logical(Physical::BYTE_ARRAY, LogicalType::String),
        Type::Uuid => logical(Physical::FIXED_LEN_BYTE_ARRAY, LogicalType::Uuid).with_length(16),
        Type::Binary => of(Physical::BYTE_ARRAY),
        Type::List(element) => {
            let repeated = ParquetType::group_type_builder("list")
                .with_repetition(Repetition::REPEATED)
                .with_fields(vec![parquet_type("element", Field::element_id(id), element)?]);
            let list = ParquetType::group_type_builder(name)
                .with_repetition(Repetition::OPTIONAL)
                .with_logical_type(Some(LogicalType::List))
                .with_fields(vec![Arc::new(repeated.build()?)]);
            return Ok(Arc::new(list.with_id(Some(id)).build()?));
        }
    };
    Ok(Arc::new(primitive.with_repetition(Repetition::OPTIONAL).with_id(Some(id)).build()?))
}
