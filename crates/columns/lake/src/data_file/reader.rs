//! Reads the live rows of a data file, a row group at a time, as today's columns.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::ArrayRef;
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder};
use bytes::Bytes;
use parquet::file::metadata::ParquetMetaDataReader;
use roaring::RoaringBitmap;
use rows::{Column, HeapAddress};

use super::chunk::{ChunkDecoder, ChunkPlace, Chunks};
use super::layout::Layout;
use super::{ChunkBytes, FileIndex, Section, WholeColumn};
use crate::cut::{DataFile, EndedRows};
use crate::extent::{Blob, Extent};
use crate::reader::Lake;
use crate::statistics::Statistics;

pub struct FileReader {
    lake: Arc<Lake>,
    contents: Extent,
    index: Arc<FileIndex>,
    chunks: Chunks,
    deleted: Arc<RoaringBitmap>,
    ended: Option<Arc<EndedRows>>,
}

/// Some rows: an array for each wanted column, of which there may be none.
pub struct Values {
    pub rows: usize,
    pub arrays: Vec<ArrayRef>,
}

impl Lake {
    /// Waits for the store only if the file's index or its deletion vector is not in the cache.
    pub async fn open_file(self: &Arc<Self>, file: &DataFile) -> Result<FileReader> {
        let (index, deleted) = tokio::try_join!(self.index_of(file), self.vector(file))?;
        let mut chunks = index.chunks.clone();
        if chunks.is_empty() {
            let parse = |footer: Bytes| {
                let footer = ParquetMetaDataReader::new().parse_and_finish(&footer)?;
                let places = Layout::new(&index.columns, &index.forms).places;
                let chunks = ChunkPlace::all(footer.row_groups(), &places, |_| 0);
                let bytes = chunks.len() * places.len() * size_of::<ChunkPlace>();
                Ok((chunks, bytes))
            };
            let range = file.index.range().end..file.contents.bytes;
            let footer = Blob { extent: file.contents.clone(), range };
            chunks = Chunks::clone(&*self.parse(&footer, parse).await?);
        }
        let (lake, contents) = (self.clone(), file.contents.clone());
        Ok(FileReader { lake, contents, index, chunks, deleted, ended: file.ended.clone() })
    }

    /// For a reader of all its columns, to whom one request is quicker than one for each row group.
    pub(crate) async fn open_whole_file(self: &Arc<Self>, file: &DataFile) -> Result<FileReader> {
        tokio::try_join!(self.cache.fetch(&file.contents), self.vector(file))?;
        self.open_file(file).await
    }
}

impl FileReader {
    pub fn key(&self) -> &Arc<str> {
        &self.contents.key
    }

    pub fn index(&self) -> &FileIndex {
        &self.index
    }

    /// As they were when the file was written.
    pub fn columns(&self) -> &Arc<[Column]> {
        &self.index.columns
    }

    pub fn addresses(&self) -> &crate::AddressMap {
        &self.index.addresses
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
        let live = self.live_rows(row_group, ended);
        self.read_selected(row_group.into(), wanted, live, batch_rows).await
    }

    /// Those of a section's rows that are set in `live`.
    pub async fn read_selected(
        &self,
        section: Section,
        wanted: &Arc<[Column]>,
        live: BooleanBuffer,
        batch_rows: usize,
    ) -> Result<LiveRows> {
        let is_empty = live.count_set_bits() == 0;
        let place = |wanted: &Column| self.place_of(wanted.number).filter(|_| !is_empty);
        let places = Vec::from_iter(wanted.iter().map(place));
        let present = Vec::from_iter(places.iter().flatten().copied());
        let mut chunks = self.chunks(section, &present).await?.into_iter();
        let mut source = |own: usize| {
            let chunk = chunks.next().context("a column is not read")?;
            anyhow::Ok((own, chunk.decoder(&self.columns()[own], batch_rows)?))
        };
        let sources = places.into_iter().map(|own| own.map(&mut source).transpose());
        Ok(LiveRows {
            key: self.contents.key.clone(),
            own: self.index.columns.clone(),
            wanted: wanted.clone(),
            next_row: if is_empty { live.len() } else { 0 },
            sources: sources.collect::<Result<_>>()?,
            batch_rows,
            live,
        })
    }

    /// All of a section's values of one of its own columns, in batches unless there is a quicker way.
    pub async fn read_column(
        &self,
        section: Section,
        own: usize,
        batch_rows: usize,
    ) -> Result<WholeColumn> {
        let (chunk, column) = (self.chunks(section, &[own]).await?.remove(0), &self.columns()[own]);
        let ends = self.row_groups()[section.row_group].ends(column.number);
        if let Some(whole) = chunk.whole(column, ends, batch_rows) {
            return Ok(whole);
        }
        let decode = || {
            let (mut decoder, rows) =
                (chunk.decoder(column, batch_rows)?, self.index.rows_in(section));
            let all = (0..rows).step_by(batch_rows).map(|at| batch_rows.min(rows - at));
            all.map(|rows| decoder.next(column, &BooleanBuffer::new_set(rows)))
                .collect::<Result<_>>()
        };
        decode().map(WholeColumn::Plain).with_context(|| format!("cannot read {}", self.key()))
    }

    /// Among its own columns, unless the file is older than the column with this number.
    pub fn place_of(&self, column: i16) -> Option<usize> {
        self.index.columns.binary_search_by_key(&column, |own| own.number).ok()
    }

    /// Brings these of its own columns to the cache, with few requests and side by side. A failure
    /// is left for whoever reads them.
    pub async fn prefetch(&self, section: Section, columns: &[usize]) {
        if self.has_checksums() {
            self.lake.cache.fetch_parts(&self.contents, &self.extents(section, columns)).await;
        }
    }

    /// Without those of its chunks, a file is fetched and checked whole.
    fn has_checksums(&self) -> bool {
        !self.index.chunks.is_empty()
    }

    fn places(&self, section: Section) -> &[ChunkPlace] {
        self.index.bundle(section).map_or(&self.chunks[section.row_group], |it| &it.chunks)
    }

    fn extents(&self, section: Section, columns: &[usize]) -> Vec<Extent> {
        columns.iter().map(|own| self.places(section)[*own].extent(self.key())).collect()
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
        self.dead().flat_map(|it| it.range(rows.clone())).for_each(&mut clear);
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
        let live = rows.filter(|(row, _)| !self.dead().any(|it| it.contains(*row)));
        live.map(|(row, address)| (row - own.start, address.to_bits())).collect()
    }

    /// The rows whose value of a column is in its overflow field, deleted or not.
    pub(crate) async fn overflowed_rows(&self, column: i16) -> Result<RoaringBitmap> {
        let mut rows = RoaringBitmap::new();
        for (row_group, statistics) in self.row_groups().iter().enumerate() {
            let has_any = statistics.column(column).is_some_and(|it| it.overflowed > 0);
            let Some(own) = self.place_of(column).filter(|_| has_any) else { continue };
            let (chunk, first) =
                (self.chunks(row_group.into(), &[own]).await?, self.rows_of(row_group));
            let found = chunk[0].overflowed_rows(&self.columns()[own])?;
            rows.extend(found.into_iter().map(|row| first.start + row));
        }
        Ok(rows)
    }

    /// These of its own columns, not decoded.
    pub(crate) async fn chunks(
        &self,
        section: Section,
        columns: &[usize],
    ) -> Result<Vec<ChunkBytes>> {
        let (cache, extents) = (&self.lake.cache, self.extents(section, columns));
        let all = if self.has_checksums() || extents.is_empty() {
            cache.read_parts(&self.contents, &extents).await?
        } else {
            let ranges = Vec::from_iter(extents.iter().map(Extent::range));
            cache.read_ranges(&self.contents, &ranges).await?
        };
        let shapes = columns.iter().map(|own| self.places(section)[*own].shape);
        Ok(shapes.zip(all).map(|(shape, bytes)| ChunkBytes { shape, bytes }).collect())
    }

    fn dead(&self) -> impl Iterator<Item = &RoaringBitmap> {
        self.ended.iter().map(|ended| &ended.rows).chain([&*self.deleted])
    }

    pub fn rows_of(&self, row_group: usize) -> Range<u32> {
        let start = self.row_groups()[..row_group].iter().map(|it| it.rows as u32).sum();
        start..start + self.row_groups()[row_group].rows as u32
    }
}

/// Decodes as it is iterated, and needs no more I/O. A batch may be empty.
pub struct LiveRows {
    key: Arc<str>,
    own: Arc<[Column]>,
    wanted: Arc<[Column]>,
    /// For each wanted column that the file has, its place in `own` and its values.
    sources: Vec<Option<(usize, ChunkDecoder)>>,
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
        let array = |(source, wanted): (&mut Option<(usize, ChunkDecoder)>, &Column)| {
            let Some((own, decoder)) = source else {
                return Ok(rows::conform(None, wanted, rows)?);
            };
            let own = &self.own[*own];
            Ok(rows::conform(Some((own, &decoder.next(own, &live)?)), wanted, rows)?)
        };
        let arrays =
            self.sources.iter_mut().zip(&*self.wanted).map(array).collect::<Result<_>>()?;
        Ok(Values { rows, arrays })
    }
}
