//! One column of one row group, read from its own bytes alone.
//!
//! Whoever keeps a [`ColumnChunk`] needs neither the file's footer nor the rest of its bytes, which
//! saves a request to the store and lets each range have its own checksum.

use std::slice;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::ArrayRef;
use bytes::Bytes;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, ParquetRecordBatchReaderBuilder};
use parquet::arrow::{ProjectionMask, arrow_reader::ArrowReaderMetadata};
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use rows::Column;
use serde::{Deserialize, Serialize};

use super::layout::{Layout, Place};
use super::{ROW_GROUP_ROWS, overflow};
use crate::extent::Extent;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnChunk {
    /// The values, and after them the overflow field if it is not all null.
    pub extent: Extent,
    pub rows: u32,
    value_bytes: u64,
}

impl ColumnChunk {
    /// For each row group of a data file, the chunk of each of its columns.
    pub fn all(key: &Arc<str>, contents: &Bytes, columns: &[Column]) -> Result<Vec<Vec<Self>>> {
        let metadata = ParquetMetaDataReader::new().parse_and_finish(contents)?;
        let places = Layout::new(columns).places;
        let chunk = |group: &RowGroupMetaData, place: &Place| {
            let rows = group.num_rows() as u64;
            let (start, value_bytes) = group.column(place.value).byte_range();
            let overflow = place.overflow.map(|field| group.column(field)).filter(|overflow| {
                overflow.statistics().and_then(|it| it.null_count_opt()) != Some(rows)
            });
            let bytes = value_bytes + overflow.map_or(0, |overflow| overflow.byte_range().1);
            let extent =
                Extent::part(key.clone(), start, &contents[start as usize..][..bytes as usize]);
            ColumnChunk { extent, rows: rows as u32, value_bytes }
        };
        let of_group = |group| places.iter().map(|place| chunk(group, place)).collect();
        Ok(metadata.row_groups().iter().map(of_group).collect())
    }

    /// The values as they were given to the writer. `bytes` are the extent's.
    pub fn decode(&self, column: &Column, bytes: Bytes) -> Result<ArrayRef> {
        ChunkBytes { rows: self.rows, value_bytes: self.value_bytes, bytes }.decode(column)
    }
}

/// What a [`ColumnChunk`] refers to.
#[derive(Serialize, Deserialize)]
pub struct ChunkBytes {
    pub(super) rows: u32,
    pub(super) value_bytes: u64,
    pub(super) bytes: Bytes,
}

impl ChunkBytes {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn decode(&self, column: &Column) -> Result<ArrayRef> {
        let (rows, all_bytes) = (self.rows as usize, self.bytes.len() as u64);
        ensure!(rows <= ROW_GROUP_ROWS && self.value_bytes <= all_bytes, "it is not a column");
        let layout = Layout::new(slice::from_ref(column));
        let Place { value, overflow } = layout.places[0];
        let overflow = overflow.filter(|_| self.value_bytes < all_bytes);

        // The footer of a file that would have this column alone.
        let (schema, properties) = layout.parquet()?;
        let schema = Arc::new(schema);
        let field = |index| {
            let range =
                if index == value { 0..self.value_bytes } else { self.value_bytes..all_bytes };
            ColumnChunkMetaData::builder(schema.column(index))
                .set_compression(properties.compression(schema.column(index).path()))
                .set_data_page_offset(range.start.cast_signed())
                .set_total_compressed_size((range.end - range.start).cast_signed())
                .build()
        };
        let fields = (0..schema.num_columns()).map(field).collect::<Result<_, _>>()?;
        let group = RowGroupMetaData::builder(schema.clone()).set_num_rows(self.rows.into());
        let group = group.set_column_metadata(fields).build()?;
        let file = FileMetaData::new(1, self.rows.into(), None, None, schema.clone(), None);
        let footer = Arc::new(ParquetMetaData::new(file, vec![group]));
        let options = ArrowReaderOptions::new().with_schema(layout.arrow);
        let footer = ArrowReaderMetadata::try_new(footer, options)?;

        let mut batches =
            ParquetRecordBatchReaderBuilder::new_with_metadata(self.bytes.clone(), footer)
                .with_projection(ProjectionMask::roots(
                    &schema,
                    [value].into_iter().chain(overflow),
                ))
                .with_batch_size(rows)
                .build()?;
        let stored = batches.next().context("a column has no rows")??;
        ensure!(stored.num_rows() == rows, "a column has too few rows");
        overflow::restore(stored.column(0), stored.columns().get(1), column.stored())
    }
}
