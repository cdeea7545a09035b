//! One column of one row group, read from its own bytes alone.
//!
//! Whoever keeps a [`ColumnChunk`] needs neither the file's footer nor the rest of its bytes, which
//! saves a request to the store and lets each range have its own checksum.

use std::ops::Range;
use std::slice;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::{ArrayRef, BooleanArray};
use arrow_buffer::BooleanBuffer;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ProjectionMask, arrow_reader::ArrowReaderMetadata};
use parquet::basic::Type as Physical;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, RowGroupMetaData,
};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{ColumnDescriptor, Type as ParquetType};
use rows::Column;
use serde::{Deserialize, Serialize};

use super::layout::{Layout, Place, compression};
use super::{FileIndex, Form, Forms, ROW_GROUP_ROWS};
use crate::cut::DataFile;
use crate::extent::Extent;
use crate::sealed::unseal;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnChunk {
    /// The values, their details, and the overflow field if it is not all null.
    pub extent: Extent,
    pub shape: Shape,
}

/// What it takes to decode a chunk's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Shape {
    pub rows: u32,
    value_bytes: u64,
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    detail_bytes: u64,
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub(super) form: Form,
}

/// A [`ColumnChunk`] of a file that is known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChunkPlace {
    range: Range<u64>,
    checksum: u32,
    pub shape: Shape,
}

/// For each row group of a data file, the chunk of each of its columns.
pub type Chunks = Arc<[Vec<ChunkPlace>]>;

impl ChunkPlace {
    /// `checksum` gives that of a range of the file.
    pub(super) fn all(
        row_groups: &[RowGroupMetaData],
        places: &[Place],
        checksum: impl Fn(Range<usize>) -> u32,
    ) -> Chunks {
        let chunk = |group: &RowGroupMetaData, place: &Place| {
            let (rows, size) =
                (group.num_rows() as u64, |field| group.column(field).byte_range().1);
            let nulls = |field| group.column(field).statistics()?.null_count_opt();
            let place = place.with_overflow(place.overflow.and_then(nulls) != Some(rows));
            let (start, value_bytes) = group.column(place.value).byte_range();
            let end = start + place.fields().map(size).sum::<u64>();
            let detail_bytes = place.details.map_or(0, size);
            let shape = Shape { rows: rows as u32, value_bytes, detail_bytes, form: place.form };
            ChunkPlace {
                range: start..end,
                checksum: checksum(start as usize..end as usize),
                shape,
            }
        };
        let of_group = |group| places.iter().map(|place| chunk(group, place)).collect();
        row_groups.iter().map(of_group).collect()
    }

    /// For bytes that were written by themselves, and lie at this offset in the file.
    pub(super) fn moved(&self, offset: u64) -> ChunkPlace {
        ChunkPlace { range: self.range.start + offset..self.range.end + offset, ..self.clone() }
    }

    pub(super) fn extent(&self, key: &Arc<str>) -> Extent {
        let Range { start, end } = self.range;
        let bytes = end.saturating_sub(start);
        Extent { key: key.clone(), offset: start, bytes, checksum: self.checksum }
    }
}

impl ColumnChunk {
    /// For each row group of a data file that has just been written, the chunk of each of its columns.
    pub fn all(file: &DataFile, contents: &[u8]) -> Result<Vec<Vec<Self>>> {
        let Range { start, end } = file.index.range();
        let index: FileIndex = unseal(&contents[start as usize..end as usize])?;
        let key = &file.contents.key;
        let chunk = |it: &ChunkPlace| ColumnChunk { extent: it.extent(key), shape: it.shape };
        Ok(index.chunks.iter().map(|group| group.iter().map(chunk).collect()).collect())
    }

    /// The values as they were given to the writer. `bytes` are the extent's.
    pub fn decode(&self, column: &Column, bytes: Bytes) -> Result<ArrayRef> {
        ChunkBytes { shape: self.shape, bytes }.decode(column)
    }
}

/// What a [`ColumnChunk`] refers to.
#[derive(Serialize, Deserialize)]
pub struct ChunkBytes {
    pub(super) shape: Shape,
    pub(super) bytes: Bytes,
}

impl ChunkBytes {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn decode(&self, column: &Column) -> Result<ArrayRef> {
        let rows = self.shape.rows as usize;
        self.decoder(column, rows)?.next(column, &BooleanBuffer::new_set(rows))
    }

    /// Those whose values are in the overflow field.
    pub(super) fn overflowed_rows(&self, column: &Column) -> Result<Vec<u32>> {
        const BATCH_ROWS: usize = 8192;
        let ChunkDecoder { batches, place } = self.decoder(column, BATCH_ROWS)?;
        let (mut rows, mut numbers) = (Vec::new(), 0..);
        let Some(field) = place.overflow else { return Ok(rows) };
        for batch in batches {
            let texts = batch?.column(field).clone();
            let numbered = (0..texts.len()).zip(&mut numbers);
            rows.extend(numbered.filter(|(at, _)| texts.is_valid(*at)).map(|(_, row)| row));
        }
        Ok(rows)
    }

    /// Those of its values. `None` if it has details or overflowed values too.
    pub(super) fn bare_pages(&self, column: &Column) -> Option<SerializedPageReader<Bytes>> {
        let Shape { rows, value_bytes, form, .. } = self.shape;
        let is_sound = form.is_known_for(column) && rows as usize <= ROW_GROUP_ROWS;
        if !is_sound || value_bytes != self.bytes.len() as u64 {
            return None;
        }
        // Pages are found and unpacked alike, whatever their field.
        let field = ParquetType::primitive_type_builder("", Physical::INT64).build().ok()?;
        let field = ColumnDescriptor::new(field.into(), 1, 0, "".into());
        let place = ColumnChunkMetaData::builder(field.into())
            .set_compression(compression().ok()?)
            .set_total_compressed_size(value_bytes.cast_signed());
        let bytes = Arc::new(self.bytes.clone());
        SerializedPageReader::new(bytes, &place.build().ok()?, rows as usize, None).ok()
    }

    pub(super) fn decoder(&self, column: &Column, batch_rows: usize) -> Result<ChunkDecoder> {
        let Shape { rows, value_bytes, detail_bytes, form } = self.shape;
        let (own_bytes, all_bytes) =
            (value_bytes.saturating_add(detail_bytes), self.bytes.len() as u64);
        let forms = Forms::from_iter([(column.number, form)]);
        let is_known = form.is_known_for(column);
        let is_sound = is_known && rows as usize <= ROW_GROUP_ROWS && own_bytes <= all_bytes;
        ensure!(is_sound, "it is not a column");
        let layout = Layout::new(slice::from_ref(column), &forms);
        let place = layout.places[0].with_overflow(own_bytes < all_bytes);

        // The footer of a file that would have this column alone.
        let (schema, properties) = layout.parquet()?;
        let schema = Arc::new(schema);
        let field = |index| {
            let range = match index {
                _ if index == place.value => 0..value_bytes,
                _ if Some(index) == place.details => value_bytes..own_bytes,
                _ => own_bytes..all_bytes,
            };
            ColumnChunkMetaData::builder(schema.column(index))
                .set_compression(properties.compression(schema.column(index).path()))
                .set_data_page_offset(range.start.cast_signed())
                .set_total_compressed_size((range.end - range.start).cast_signed())
                .build()
        };
        let fields = (0..schema.num_columns()).map(field).collect::<Result<_, _>>()?;
        let group = RowGroupMetaData::builder(schema.clone()).set_num_rows(rows.into());
        let group = group.set_column_metadata(fields).build()?;
        let file = FileMetaData::new(1, rows.into(), None, None, schema.clone(), None);
        let footer = Arc::new(ParquetMetaData::new(file, vec![group]));
        let options = ArrowReaderOptions::new().with_schema(layout.arrow);
        let footer = ArrowReaderMetadata::try_new(footer, options)?;

        let batches =
            ParquetRecordBatchReaderBuilder::new_with_metadata(self.bytes.clone(), footer)
                .with_projection(ProjectionMask::roots(&schema, place.fields()))
                .with_batch_size(batch_rows)
                .build()?;
        Ok(ChunkDecoder { batches, place })
    }
}

pub(super) struct ChunkDecoder {
    batches: ParquetRecordBatchReader,
    place: Place,
}

impl ChunkDecoder {
    /// Those of the next batch's values that are `wanted`.
    pub fn next(&mut self, column: &Column, wanted: &BooleanBuffer) -> Result<ArrayRef> {
        let mut stored = self.batches.next().context("a column has too few rows")??;
        ensure!(stored.num_rows() == wanted.len(), "a column has another number of rows");
        if wanted.count_set_bits() < wanted.len() {
            let wanted = BooleanArray::new(wanted.clone(), None);
            stored = arrow_select::filter::filter_record_batch(&stored, &wanted)?;
        }
        self.place.restore(column, |field| stored.column(field).clone())
    }
}
