//! Reads the live rows of a data file, a row group at a time, as today's columns.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::{ArrayRef, BooleanArray, RecordBatch};
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use bytes::{Buf, Bytes};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReader,
    ParquetRecordBatchReaderBuilder,
};
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::{ChunkReader, Length};
use roaring::RoaringBitmap;
use rows::{Column, HeapAddress};

use super::chunk::Shape;
use super::layout::{Layout, Place};
use super::{ChunkBytes, FileIndex};
use crate::cut::DataFile;
use crate::extent::{Blob, Extent};
use crate::reader::Lake;
use crate::statistics::Statistics;

pub struct FileReader {
    lake: Arc<Lake>,
    contents: Extent,
    index: Arc<FileIndex>,
    footer: Arc<Footer>,
    deleted: Arc<RoaringBitmap>,
}

struct Footer {
    metadata: ArrowReaderMetadata,
    places: Vec<Place>,
}

/// Some rows: an array for each wanted column, of which there may be none.
pub struct Values {
    pub rows: usize,
    pub arrays: Vec<ArrayRef>,
}

impl Lake {
    /// Waits for the store only if the file or its deletion vector is not in the cache.
    pub async fn open_file(self: &Arc<Self>, file: &DataFile) -> Result<FileReader> {
        let part = |range| Blob { extent: file.contents.clone(), range };
        let index = part(file.index.range());
        let (index, deleted) = tokio::try_join!(self.file_index(&index), self.deleted_rows(file))?;
        let parse = |tail: Bytes| {
            let metadata = ParquetMetaDataReader::new().parse_and_finish(&tail)?;
            let (bytes, Layout { places, arrow, .. }) =
                (metadata.memory_size(), Layout::new(&index.columns, &index.forms));
            let options = ArrowReaderOptions::new().with_schema(arrow);
            let metadata = ArrowReaderMetadata::try_new(Arc::new(metadata), options)?;
            Ok((Footer { metadata, places }, bytes))
        };
        let footer = self.parse(&part(file.index.range().end..file.contents.bytes), parse).await?;
        Ok(FileReader {
            lake: self.clone(),
            contents: file.contents.clone(),
            index,
            footer,
            deleted,
        })
    }
}

impl FileReader {
    pub fn key(&self) -> &Arc<str> {
        &self.contents.key
    }

    /// As they were when the file was written.
    pub fn columns(&self) -> &Arc<[Column]> {
        &self.index.columns
    }

    pub fn row_groups(&self) -> &[Statistics] {
        &self.index.row_groups
    }

    /// The rows of one row group that are not deleted, and whose addresses are in none of the
    /// ascending lists `ended`.
    pub async fn read(
        &self,
        row_group: usize,
        wanted: &Arc<[Column]>,
        ended: &[impl AsRef<[HeapAddress]>],
        batch_rows: usize,
    ) -> Result<LiveRows> {
        self.read_selected(row_group, wanted, self.live_rows(row_group, ended), batch_rows).await
    }

    /// Those of a row group's rows that are set in `live`.
    pub async fn read_selected(
        &self,
        row_group: usize,
        wanted: &Arc<[Column]>,
        live: BooleanBuffer,
        batch_rows: usize,
    ) -> Result<LiveRows> {
        let mut fields = Vec::new();
        let sources = wanted.iter().map(|column| self.source(column, row_group, &mut fields));
        let sources = sources.collect();
        fields.sort_unstable();
        fields.dedup();
        let is_empty = live.count_set_bits() == 0;
        let batches = match fields.is_empty() || is_empty {
            true => None,
            false => Some(self.decoder(row_group, &fields, batch_rows).await?),
        };
        Ok(LiveRows {
            key: self.contents.key.clone(),
            own: self.index.columns.clone(),
            wanted: wanted.clone(),
            next_row: if is_empty { live.len() } else { 0 },
            sources,
            fields,
            batches,
            batch_rows,
            live,
        })
    }

    /// Which rows [`FileReader::read`] gives.
    pub fn live_rows(
        &self,
        row_group: usize,
        ended: &[impl AsRef<[HeapAddress]>],
    ) -> BooleanBuffer {
        let rows @ Range { start, .. } = &self.rows_of(row_group);
        let mut live = BooleanBufferBuilder::new(rows.len());
        live.append_n(rows.len(), true);
        let mut clear = |row: u32| live.set_bit((row - *start) as usize, false);
        self.deleted.range(rows.clone()).for_each(&mut clear);
        for addresses in ended {
            self.index.addresses.find(rows.clone(), addresses.as_ref(), &mut clear);
        }
        live.finish()
    }

    /// Those of a row group's live rows that are in this stripe: the place and address of each.
    pub(crate) fn live_in_stripe(&self, row_group: usize, stripe: u32) -> Vec<(u32, u64)> {
        let (own, wanted) = (self.rows_of(row_group), self.index.addresses.rows_of(stripe));
        let rows =
            self.index.addresses.of_rows(wanted.start.max(own.start)..wanted.end.min(own.end));
        let live = rows.filter(|(row, _)| !self.deleted.contains(*row));
        live.map(|(row, address)| (row - own.start, address.to_bits())).collect()
    }

    /// The rows whose value of a column is in its overflow field, deleted or not.
    pub(crate) async fn overflowed_rows(&self, column: i16) -> Result<RoaringBitmap> {
        const BATCH_ROWS: usize = 8192;
        let own = self.index.columns.iter().position(|own| own.number == column);
        let (field, mut rows) =
            (own.and_then(|own| self.footer.places[own].overflow), RoaringBitmap::new());
        for (row_group, statistics) in self.row_groups().iter().enumerate() {
            let has_any = statistics.column(column).is_some_and(|it| it.overflowed > 0);
            let Some(field) = field.filter(|_| has_any) else { continue };
            let mut numbers = self.rows_of(row_group);
            for batch in self.decoder(row_group, &[field], BATCH_ROWS).await? {
                let texts = batch?.column(0).clone();
                let numbered = (0..texts.len()).zip(&mut numbers);
                rows.extend(numbered.filter(|(at, _)| texts.is_valid(*at)).map(|(_, row)| row));
            }
        }
        Ok(rows)
    }

    /// Each column of a row group, not decoded.
    pub(crate) async fn chunks(&self, row_group: usize) -> Result<Vec<ChunkBytes>> {
        let group = self.footer.metadata.metadata().row_group(row_group);
        let (shapes, ranges): (Vec<_>, Vec<_>) =
            self.footer.places.iter().map(|place| Shape::of(group, *place)).unzip();
        let all = self.lake.cache.read_ranges(&self.contents, &ranges).await?;
        Ok(shapes.into_iter().zip(all).map(|(shape, bytes)| ChunkBytes { shape, bytes }).collect())
    }

    fn rows_of(&self, row_group: usize) -> Range<u32> {
        let start = self.row_groups()[..row_group].iter().map(|it| it.rows as u32).sum();
        start..start + self.row_groups()[row_group].rows as u32
    }

    /// Where the file has a column, if it is not older than the column. Notes the fields to read.
    fn source(&self, wanted: &Column, row_group: usize, fields: &mut Vec<usize>) -> Option<Source> {
        let own = self.index.columns.iter().position(|own| own.number == wanted.number)?;
        let statistics = self.row_groups()[row_group].column(wanted.number)?;
        let place = self.footer.places[own].with_overflow(statistics.overflowed > 0);
        fields.extend(place.fields());
        Some(Source { own, place })
    }

    async fn decoder(
        &self,
        row_group: usize,
        fields: &[usize],
        batch_rows: usize,
    ) -> Result<ParquetRecordBatchReader> {
        let metadata = &self.footer.metadata;
        let range = |field: &usize| {
            let (start, bytes) =
                metadata.metadata().row_group(row_group).column(*field).byte_range();
            start..start + bytes
        };
        let ranges: Vec<_> = fields.iter().map(range).collect();
        let chunks = self.lake.cache.read_ranges(&self.contents, &ranges).await?;
        let chunks = Chunks(ranges.into_iter().zip(chunks).collect());
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(chunks, metadata.clone())
            .with_projection(ProjectionMask::roots(metadata.parquet_schema(), fields.to_vec()))
            .with_row_groups(vec![row_group])
            .with_batch_size(batch_rows);
        Ok(builder.build()?)
    }
}

struct Source {
    /// Among the file's own columns.
    own: usize,
    place: Place,
}

/// Decodes as it is iterated, and needs no more I/O. A batch may be empty.
pub struct LiveRows {
    key: Arc<str>,
    own: Arc<[Column]>,
    wanted: Arc<[Column]>,
    sources: Vec<Option<Source>>,
    /// Those that `batches` has, in order.
    fields: Vec<usize>,
    batches: Option<ParquetRecordBatchReader>,
    batch_rows: usize,
    live: BooleanBuffer,
    next_row: usize,
}

impl Iterator for LiveRows {
    type Item = Result<Values>;

    fn next(&mut self) -> Option<Result<Values>> {
        let rows = self.batch_rows.min(self.live.len() - self.next_row);
        let live = self.live.slice(self.next_row, rows);
        self.next_row += rows;
        (rows > 0).then(|| self.decode(live).with_context(|| format!("cannot read {}", self.key)))
    }
}

impl LiveRows {
    fn decode(&mut self, live: BooleanBuffer) -> Result<Values> {
        let rows = live.count_set_bits();
        let mut stored = RecordBatch::new_empty(Arc::new(arrow_schema::Schema::empty()));
        if let Some(batches) = &mut self.batches {
            stored = batches.next().context("it has too few rows")??;
            ensure!(
                stored.num_rows() == live.len(),
                "it has another number of rows than its index"
            );
            let live = BooleanArray::new(live, None);
            stored = arrow_select::filter::filter_record_batch(&stored, &live)?;
        }
        let field = |field| stored.column(self.fields.partition_point(|it| *it < field)).clone();
        let array = |(source, wanted): (&Option<Source>, &Column)| {
            let Some(Source { own, place }) = source else {
                return Ok(rows::conform(None, wanted, rows)?);
            };
            let own = &self.own[*own];
            let values = place.restore(own, field)?;
            Ok(rows::conform(Some((own, &values)), wanted, rows)?)
        };
        let arrays = self.sources.iter().zip(&*self.wanted).map(array).collect::<Result<_>>()?;
        Ok(Values { rows, arrays })
    }
}

/// The column chunks that are being read, each with its place in the file.
struct Chunks(Vec<(Range<u64>, Bytes)>);

impl Chunks {
    fn from(&self, start: u64) -> parquet::errors::Result<Bytes> {
        let chunk = self.0.get(self.0.partition_point(|(range, _)| range.end <= start));
        let rest = chunk.and_then(|(range, bytes)| {
            Some(bytes.slice(start.checked_sub(range.start)? as usize..))
        });
        rest.ok_or_else(|| ParquetError::EOF(format!("no column chunk has byte {start}")))
    }
}

impl Length for Chunks {
    fn len(&self) -> u64 {
        self.0.last().map_or(0, |(range, _)| range.end)
    }
}

impl ChunkReader for Chunks {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(self.from(start)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        self.from(start)?.get_bytes(0, length)
    }
}
