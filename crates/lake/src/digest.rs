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
        // A column at a time, since rows that share bytes in memory each get a copy here.
        let mut hashers = vec![DefaultHasher::new(); batch.len()];
        let addresses: ArrayRef = Arc::new(batch.addresses.clone());
        for array in batch.values.columns().iter().chain([&addresses]) {
            let converter = RowConverter::new(vec![SortField::new(array.data_type().clone())])?;
            let values = converter.convert_columns(std::slice::from_ref(array))?;
            hashers.iter_mut().zip(&values).for_each(|(hasher, value)| hasher.write(value.data()));
        }
        self.rows += batch.len() as u64;
        self.sum = hashers.iter().map(Hasher::finish).fold(self.sum, u64::wrapping_add);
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
