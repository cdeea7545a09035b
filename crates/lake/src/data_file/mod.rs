//! Data files: Parquet that any Iceberg engine reads, with an index of ours before the footer.
//!
//! The index lies where Parquet's readers do not look. It shares the file's life, and the
//! publisher can fetch it without the rows.

mod batches;
mod chunk;
mod form;
mod layout;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::sync::Arc;

use rows::Column;
use serde::{Deserialize, Serialize};

use crate::addresses::AddressMap;
use crate::statistics::{ColumnStatistics, Statistics};
pub use chunk::ColumnChunk;
pub use reader::{FileReader, LiveRows, Values};
pub use writer::{FileWriter, ROW_GROUP_ROWS};

#[derive(Serialize, Deserialize)]
pub struct FileIndex {
    /// As they were when the file was written.
    pub columns: Arc<[Column]>,
    pub addresses: AddressMap,
    pub row_groups: Vec<Statistics>,
    /// About what the rows take in memory.
    pub value_bytes: u64,
}

impl FileIndex {
    pub fn memory_bytes(&self) -> usize {
        let statistics = self.row_groups.len() * size_of::<ColumnStatistics>();
        self.addresses.memory_bytes() + self.columns.len() * (size_of::<Column>() + statistics)
    }
}
