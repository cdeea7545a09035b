//! Data files: Parquet that any Iceberg engine reads, with an index of ours before the footer.
//!
//! The index lies where Parquet's readers do not look. It shares the file's life, and the
//! publisher can fetch it without the rows. It says where each column chunk is, so a query fetches
//! only those that it reads, and never the footer.

mod batches;
mod chunk;
mod codes;
mod conversion;
mod form;
mod layout;
mod overflow;
mod pages;
mod reader;
mod row_group;
mod strays;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use base::Lsn;
use roaring::RoaringBitmap;
use rows::Column;
use serde::{Deserialize, Serialize};

use crate::addresses::AddressMap;
use crate::cut::LiveInStripe;
use crate::statistics::{ColumnStatistics, Statistics};
pub use chunk::{ChunkBytes, ColumnChunk};
use chunk::{ChunkPlace, Chunks};
pub use codes::{Coded, Meaning, WholeColumn};
pub use form::{DECIMAL_DIGITS, DecimalType, Form, Forms, MONEY_DECIMAL};
pub use reader::{FileReader, LiveRows, Values};
pub use strays::Section;
use strays::Strays;
pub use writer::{FileWriter, ROW_GROUP_ROWS, value_bytes};

#[derive(Serialize, Deserialize)]
pub struct FileIndex {
    /// As they were when the file was written.
    pub columns: Arc<[Column]>,
    pub addresses: AddressMap,
    pub row_groups: Vec<Statistics>,
    /// About what the rows take in memory.
    pub value_bytes: u64,
    /// Only in a merged file: for each row, the position at which it was read from the pages.
    pub positions: Vec<Lsn>,
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub forms: Forms,
    /// For each row group, those of each column. A file of a format before 7 has none here.
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub chunks: Chunks,
    /// By the numbers of the row groups that have any.
    #[serde(deserialize_with = "types::added::since::<16, _, _>")]
    strays: BTreeMap<usize, Strays>,
    #[serde(skip, default = "crate::first_format::is_being_read")]
    pub is_of_first_format: bool,
}

impl FileIndex {
    /// `latest` is the file's position.
    pub fn position_of(&self, row: u32, latest: Lsn) -> Lsn {
        self.positions.get(row as usize).copied().unwrap_or(latest)
    }

    pub fn live_by_stripe(&self, deleted: &RoaringBitmap, latest: Lsn) -> Arc<[LiveInStripe]> {
        let count = |(stripe, all): (u32, Range<u32>)| {
            // Counting a range reads up to 8 KB of the bitmap, and scattered rows are few in each stripe.
            let rows = match all.len() {
                ..=32 => all.clone().filter(|row| !deleted.contains(*row)).count() as u32,
                rows => rows as u32 - deleted.range_cardinality(all.clone()) as u32,
            };
            let merged = all.map_while(|row| Some((row, *self.positions.get(row as usize)?)));
            let oldest = merged.filter(|(row, _)| !deleted.contains(*row)).map(|it| it.1).min();
            (rows > 0).then_some(LiveInStripe { stripe, rows, oldest: oldest.unwrap_or(latest) })
        };
        self.addresses.stripes().filter_map(count).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        let statistics = self.row_groups.len() * size_of::<(ColumnStatistics, ChunkPlace)>();
        self.addresses.memory_bytes()
            + self.strays.values().map(Strays::memory_bytes).sum::<usize>()
            + size_of_val(&self.positions[..])
            + self.columns.len() * (size_of::<Column>() + statistics)
    }
}
