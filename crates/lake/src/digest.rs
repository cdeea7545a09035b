//! Tells whether two sets of data files have the same rows of a stripe, holding neither in memory.

use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;

use anyhow::Result;
use arrow_array::ArrayRef;
use arrow_row::{RowConverter, SortField};
use rows::{Batch, Column};

use crate::cut::DataFile;
use crate::reader::Lake;

/// Of every address and value, whatever their order. It is never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub rows: u64,
    sum: u64,
}

impl Digest {
    fn add(&mut self, batch: &Batch) -> Result<()> {
        let mut arrays = batch.values.columns().to_vec();
        arrays.push(Arc::new(batch.addresses.clone()) as ArrayRef);
        let fields = arrays.iter().map(|array| SortField::new(array.data_type().clone()));
        for row in &RowConverter::new(fields.collect())?.convert_columns(&arrays)? {
            let mut hasher = DefaultHasher::new();
            hasher.write(row.data());
            (self.rows, self.sum) = (self.rows + 1, self.sum.wrapping_add(hasher.finish()));
        }
        Ok(())
    }
}

impl Lake {
    /// Of the files' live rows in one stripe, as a query would read them. It decodes on this thread.
    pub async fn digest(
        self: &Arc<Self>,
        files: &[DataFile],
        stripe: u32,
        columns: &Arc<[Column]>,
    ) -> Result<Digest> {
        let mut digest = Digest::default();
        self.read_batches(files, Some(stripe), columns, |batch, _| digest.add(&batch)).await?;
        Ok(digest)
    }
}
