//! Keeps the columns of row groups that are read again and again, so that they are decoded once.
//!
//! A file never changes, so nothing here goes stale. The columns have all of a row group's rows, in
//! the type that they were written with: what has been deleted or altered since is each query's affair.

use std::sync::Arc;

use anyhow::Result;
use lake::{FileReader, ROW_GROUP_ROWS, Section, WholeColumn};
use quick_cache::sync::Cache;
use quota::Cached;

use super::BATCH_ROWS;
use super::packed::Packed;
use crate::metrics::METRICS;

/// A file, a section of it, and one of the file's columns.
type Key = (Arc<str>, Section, usize);

pub struct Decoded(Cache<Key, Kept, ByMemory>);

type Kept = (Arc<Packed>, Arc<Cached>);

#[derive(Clone)]
struct ByMemory;

impl quick_cache::Weighter<Key, Kept> for ByMemory {
    fn weight(&self, (file, ..): &Key, (column, _): &Kept) -> u64 {
        (size_of::<Key>() + file.len() + column.bytes()) as u64
    }
}

impl Decoded {
    pub fn new(bytes_max: u64) -> Result<Decoded> {
        Ok(Decoded(super::cache(bytes_max, ROW_GROUP_ROWS as u64, ByMemory)?))
    }

    pub fn bytes(&self) -> u64 {
        self.0.weight()
    }

    pub fn has(&self, file: &FileReader, section: Section, own: usize) -> bool {
        self.0.contains_key(&(file.key().clone(), section, own))
    }

    pub async fn column(
        &self,
        file: &FileReader,
        section: Section,
        own: usize,
    ) -> Result<Arc<Packed>> {
        let keep = async {
            METRICS.columns_decoded.inc();
            let column = match file.read_column(section, own, BATCH_ROWS).await? {
                WholeColumn::Coded(coded) => Packed::Coded(coded.into()),
                WholeColumn::Wide(batches) => Packed::Plain(batches),
                WholeColumn::Plain(batches) => Packed::of(batches),
            };
            let cached = Cached::new(column.bytes());
            Ok((Arc::new(column), Arc::new(cached)))
        };
        Ok(quota::shared(lake::get_or_load(&self.0, &(file.key().clone(), section, own), keep))
            .await?
            .0)
    }
}
