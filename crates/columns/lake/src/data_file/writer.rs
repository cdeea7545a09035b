//! Writes one data file, in memory.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::{Array, ArrayRef, Int64Array, RecordBatch};
use base::Lsn;
use bytes::Bytes;
use parquet::file::metadata::KeyValue;
use rows::{Batch, Column, HeapAddress};

use super::chunk::{ChunkPlace, Chunks};
use super::layout::Layout;
use super::row_group::{File, RowGroupWriter};
use super::strays::Strays;
use super::{FileIndex, Forms, overflow};
use crate::addresses::AddressMap;
use crate::cut::{DataFile, StoredFile};
use crate::extent::Extent;
use crate::scales::Digits;
use crate::sealed::seal;
use crate::statistics::{ColumnStatistics, Statistics};

/// A row group is what statistics skip, and what one thread of a scan takes at a time.
pub const ROW_GROUP_ROWS: usize = 128 << 10;
const ROW_GROUP_BYTES: usize = 16 << 20;

/// Rows can share their bytes in memory, as those with a column's missing value do. In a file each
/// has its own, so a batch is written in parts of at most this, or of one row.
const PART_BYTES_MAX: usize = 32 << 20;

/// A row group whose values take more in memory, as a very wide table's do, goes without copies of its strays.
const HELD_BYTES_MAX: usize = 96 << 20;

pub struct FileWriter {
    parquet: File,
    /// Of the row group, once that has a row.
    encoder: Option<RowGroupWriter>,
    layout: Layout,
    index: FileIndex,
    row_group: Statistics,
    /// Of the row group's values before they are compressed, which is what a reader must hold.
    row_group_bytes: usize,
    /// The row group's batches, while its strays may yet be copied.
    held: Option<Held>,
    copies_strays: bool,
    /// A row group for each bundle so far. Its bytes follow the file's own row groups.
    bundles: Option<File>,
}

#[derive(Default)]
struct Held {
    values: Vec<RecordBatch>,
    fields: Vec<RecordBatch>,
    bytes: usize,
}

impl FileWriter {
    pub fn new(columns: Arc<[Column]>, forms: Forms) -> Result<FileWriter> {
        let layout = Layout::new(&columns, &forms);
        let (schema, properties) = layout.parquet()?;
        let parquet = File::new(Vec::new(), schema.root_schema_ptr(), properties.into())?;
        let (addresses, row_groups, positions, chunks, strays) = Default::default();
        let index = FileIndex {
            columns,
            addresses,
            row_groups,
            value_bytes: 0,
            positions,
            forms,
            chunks,
            strays,
            is_of_first_format: false,
        };
        Ok(FileWriter {
            parquet,
            encoder: None,
            layout,
            index,
            row_group: Statistics::default(),
            row_group_bytes: 0,
            held: None,
            copies_strays: true,
            bundles: None,
        })
    }

    /// For new rows, which a cut waits for. Their file is soon merged, or replaced by images.
    pub(crate) fn without_strays(self) -> FileWriter {
        FileWriter { copies_strays: false, ..self }
    }

    pub fn addresses(&self) -> &AddressMap {
        &self.index.addresses
    }

    pub fn bytes(&self) -> usize {
        self.parquet.bytes_written() + self.encoder.as_ref().map_or(0, RowGroupWriter::bytes)
    }

    /// The batch has the file's columns, and its addresses go on from the last one.
    pub fn write(&mut self, batch: &Batch) -> Result<()> {
        let mut first = 0;
        while first < batch.len() {
            let mut rows = (batch.len() - first).min(ROW_GROUP_ROWS - self.row_group.rows as usize);
            while rows > 1
                && value_bytes(batch.slice(first, rows).values.columns()) > PART_BYTES_MAX
            {
                rows /= 2;
            }
            self.add_to_row_group(&batch.slice(first, rows))?;
            first += rows;
        }
        Ok(())
    }

    fn add_to_row_group(&mut self, batch: &Batch) -> Result<()> {
        // Such a row is a row group by itself.
        let is_long = batch.len() == 1
            && batch.values.columns().iter().map(|it| long_value_bytes(it)).sum::<usize>()
                >= ROW_GROUP_BYTES;
        if is_long {
            self.end_row_group()?;
        }
        for address in batch.addresses.values().iter().copied().map(HeapAddress::from_bits) {
            ensure!(self.addresses().last() < Some(address), "{address} is out of heap order");
            self.index.addresses.push(address);
        }

        let (mut arrays, mut columns) = (Vec::new(), Vec::new());
        let places = self.index.columns.iter().zip(&self.layout.places);
        for ((column, place), values) in places.zip(batch.values.columns()) {
            let (parts, overflow) = overflow::store(values, column.stored(), place.form)
                .with_context(|| format!("cannot store column {}", column.name))?;
            let overflowed = (parts.own.null_count() - values.null_count()) as u64;
            ensure!(overflowed == 0 || place.overflow.is_some(), "{} would change", column.name);
            let digits = place.form.decimal().and_then(|_| Digits::of(values, &column.pg_type));
            let known = ColumnStatistics::of(column.number, values, &column.pg_type, overflowed);
            columns.push(ColumnStatistics { digits, ..known });
            let overflow = place.overflow.map(|_| overflow);
            arrays.extend([parts.own].into_iter().chain(parts.details).chain(overflow));
            self.row_group_bytes += long_value_bytes(values);
        }
        let batch_bytes = value_bytes(batch.values.columns());
        self.index.value_bytes += batch_bytes as u64;
        let addresses: Int64Array = batch.addresses.unary(u64::cast_signed);
        arrays.push(Arc::new(addresses));
        let encoder = match self.encoder.take() {
            Some(encoder) => encoder,
            None => {
                self.held = self.copies_strays.then(Held::default);
                RowGroupWriter::new(&self.parquet, self.layout.arrow.clone(), is_long)?
            }
        };
        let encoder = self.encoder.insert(encoder);
        let fields = RecordBatch::try_new(self.layout.arrow.clone(), arrays)?;
        encoder.write(fields.columns())?;
        self.held.take_if(|held| held.bytes + batch_bytes > HELD_BYTES_MAX);
        if let Some(held) = &mut self.held {
            held.values.push(batch.values.clone());
            held.fields.push(fields);
            held.bytes += batch_bytes;
        }

        self.row_group.merge(&Statistics::new(batch.len() as u64, columns));
        let bytes = self.row_group_bytes.max(encoder.bytes());
        if self.row_group.rows >= ROW_GROUP_ROWS as u64 || bytes >= ROW_GROUP_BYTES {
            self.end_row_group()?;
        }
        Ok(())
    }

    /// How many row groups have ended.
    pub fn row_groups(&self) -> usize {
        self.index.row_groups.len()
    }

    pub fn end_row_group(&mut self) -> Result<()> {
        if let Some(encoder) = self.encoder.take() {
            encoder.finish(&mut self.parquet)?;
            self.held.take().map_or(Ok(()), |held| self.copy_strays(&held))?;
            self.index.row_groups.push(std::mem::take(&mut self.row_group));
            self.row_group_bytes = 0;
        }
        Ok(())
    }

    fn copy_strays(&mut self, held: &Held) -> Result<()> {
        let Some(strays) = Strays::find(&self.index.columns, &held.values, &mut self.row_group)
        else {
            return Ok(());
        };
        let (schema, properties) = (self.parquet.schema_descr(), self.parquet.properties());
        let file = match self.bundles.take() {
            Some(file) => file,
            None => File::new(Vec::new(), schema.root_schema_ptr(), properties.clone())?,
        };
        let file = self.bundles.insert(file);
        for bundle in &strays.bundles {
            let mut encoder = RowGroupWriter::new(file, self.layout.arrow.clone(), false)?;
            encoder.write(&bundle.copies(&held.fields)?)?;
            encoder.finish(file)?;
        }
        self.index.strays.insert(self.index.row_groups.len(), strays);
        Ok(())
    }

    /// Makes it a merged file: there is a position for each of its rows.
    pub(crate) fn set_positions(&mut self, positions: Vec<Lsn>) {
        self.index.positions = positions;
    }

    /// `position` is where the rows are visible.
    pub fn finish(mut self, key: String, position: Lsn) -> Result<(DataFile, Bytes)> {
        self.end_row_group()?;
        self.index.chunks = chunks_of(&mut self.parquet, &self.layout)?;
        if let Some(mut file) = self.bundles {
            let (chunks, offset) =
                (chunks_of(&mut file, &self.layout)?, self.parquet.bytes_written());
            let bundles = self.index.strays.values_mut().flat_map(|it| &mut it.bundles);
            for (bundle, own) in bundles.zip(&*chunks) {
                bundle.chunks = own.iter().map(|it| it.moved(offset as u64)).collect();
            }
            self.parquet.write_all(file.inner())?;
        }
        let sealed = seal(&self.index);
        let index = Extent::part(key, self.parquet.bytes_written() as u64, &sealed);
        self.parquet.write_all(&sealed)?;
        let place = format!("{:?}", index.range());
        self.parquet.append_key_value_metadata(KeyValue::new("tidemark.index".into(), place));
        let contents = Bytes::from(self.parquet.into_inner()?);
        let (whole, rows) =
            (Extent::whole(index.key.clone(), &contents), self.index.addresses.rows());
        let stored = StoredFile { contents: whole, index, rows: rows.into() };
        Ok((DataFile::new(stored, &self.index, position)?, contents))
    }
}

fn chunks_of(file: &mut File, layout: &Layout) -> Result<Chunks> {
    file.flush()?;
    let checksum = |range| crc32c::crc32c(&file.inner()[range]);
    Ok(ChunkPlace::all(file.flushed_row_groups(), &layout.places, checksum))
}

/// What these columns take in memory once they are read from a file.
pub fn value_bytes(arrays: &[ArrayRef]) -> usize {
    let width =
        |values: &ArrayRef| values.data_type().primitive_width().unwrap_or(size_of::<u128>());
    arrays.iter().map(|values| long_value_bytes(values) + width(values) * values.len()).sum()
}

fn long_value_bytes(values: &dyn Array) -> usize {
    use arrow_array::cast::AsArray;
    let text = values.as_string_view_opt().map(|texts| texts.total_buffer_bytes_used());
    text.or(values.as_binary_view_opt().map(|it| it.total_buffer_bytes_used())).unwrap_or(0)
}
