//! Tells whether two sets of data files have the same rows of a stripe, holding neither in memory.
//!
//! Finding a stripe's rows decodes no value, so the digest itself can be left to another process.

use std::hash::{DefaultHasher, Hasher};
use std::ops::{Add, Range};
use std::sync::Arc;

use anyhow::Result;
use arrow_array::{ArrayRef, UInt32Array};
use arrow_row::{RowConverter, SortField};
use arrow_select::take::take;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rows::{Batch, Column};
use serde::{Deserialize, Serialize};

use crate::cut::DataFile;
use crate::data_file::{ChunkBytes, FileReader};
use crate::reader::Lake;

const OPENS_AT_ONCE: usize = 64;

/// Rows that share bytes in memory each get a copy to be hashed, so not many are taken at a time.
const BATCH_ROWS: usize = 4096;

/// Of every address and value, whatever their order. It is never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    sum: u64,
}

impl Add for Digest {
    type Output = Digest;

    fn add(self, other: Digest) -> Digest {
        Digest { rows: self.rows + other.rows, sum: self.sum.wrapping_add(other.sum) }
    }
}

/// Some rows of one row group, still as Parquet.
#[derive(Serialize, Deserialize)]
pub struct StoredRows {
    /// As they were when the file was written.
    columns: Arc<[Column]>,
    chunks: Vec<ChunkBytes>,
    /// Each one's place in the row group, and its address.
    rows: Vec<(u32, u64)>,
}

impl StoredRows {
    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(ChunkBytes::len).sum()
    }

    /// Of the rows as they read with these columns.
    pub fn digest(&self, columns: &[Column]) -> Result<Digest> {
        let mut hashers = Hashers::of(self.rows.iter().map(|row| row.1));
        for wanted in columns {
            let own = self.columns.iter().zip(&self.chunks).find(|it| it.0.number == wanted.number);
            let own = own.map(|(own, chunk)| anyhow::Ok((own, chunk.decode(own)?))).transpose()?;
            hashers.add_column(wanted, |rows| {
                let places = UInt32Array::from_iter_values(self.rows[rows].iter().map(|row| row.0));
                let take = |(own, all): &(_, ArrayRef)| Ok((*own, take(all, &places, None)?));
                own.as_ref().map(take).transpose()
            })?;
        }
        Ok(hashers.finish())
    }
}

impl Digest {
    /// Of rows that come from the pages, as they read with these columns.
    pub(crate) fn of(batch: &Batch, columns: &[Column]) -> Result<Digest> {
        let mut hashers = Hashers::of(batch.addresses.values().iter().copied());
        for wanted in columns {
            let mut all = batch.columns.iter().zip(batch.values.columns());
            let own = all.find(|it| it.0.number == wanted.number);
            hashers.add_column(wanted, |rows| {
                Ok(own.map(|(own, all)| (own, all.slice(rows.start, rows.len()))))
            })?;
        }
        Ok(hashers.finish())
    }
}

/// One for each row.
struct Hashers(Vec<DefaultHasher>);

impl Hashers {
    fn of(addresses: impl Iterator<Item = u64>) -> Hashers {
        let begin = |address| {
            let mut hasher = DefaultHasher::new();
            hasher.write_u64(address);
            hasher
        };
        Hashers(addresses.map(begin).collect())
    }

    /// `own` gives some of the rows' values as they are kept, if they have the column.
    fn add_column<'a>(
        &mut self,
        wanted: &Column,
        own: impl Fn(Range<usize>) -> Result<Option<(&'a Column, ArrayRef)>>,
    ) -> Result<()> {
        let converter = RowConverter::new(vec![SortField::new(wanted.pg_type.arrow())])?;
        for (first, hashers) in (0..).step_by(BATCH_ROWS).zip(self.0.chunks_mut(BATCH_ROWS)) {
            let own = own(first..first + hashers.len())?;
            let own = own.as_ref().map(|(column, values)| (*column, values));
            let values =
                converter.convert_columns(&[rows::conform(own, wanted, hashers.len())?])?;
            hashers.iter_mut().zip(&values).for_each(|(hasher, it)| hasher.write(it.data()));
        }
        Ok(())
    }

    fn finish(self) -> Digest {
        let sum = self.0.iter().map(Hasher::finish).fold(0, u64::wrapping_add);
        Digest { rows: self.0.len() as u64, sum }
    }
}

impl Lake {
    /// The files' live rows in one stripe, a row group at a time.
    pub fn rows_of_stripe(
        self: Arc<Self>,
        files: Vec<DataFile>,
        stripe: u32,
    ) -> impl Stream<Item = Result<StoredRows>> + Send {
        let open = move |file: DataFile| {
            let lake = self.clone();
            async move { lake.open_whole_file(&file).await.map(Arc::new) }
        };
        let row_groups = |file: Arc<FileReader>| {
            stream::iter(0..file.row_groups().len()).map(move |it| anyhow::Ok((file.clone(), it)))
        };
        let read = move |(file, row_group): (Arc<FileReader>, usize)| async move {
            let rows = file.live_in_stripe(row_group, stripe);
            if rows.is_empty() {
                return Ok(None);
            }
            let chunks =
                file.chunks(row_group.into(), &Vec::from_iter(0..file.columns().len())).await?;
            Ok(Some(StoredRows { columns: file.columns().clone(), chunks, rows }))
        };
        let opened = stream::iter(files).map(open).buffer_unordered(OPENS_AT_ONCE);
        opened.map_ok(row_groups).try_flatten().try_filter_map(read)
    }
}
