//! Iceberg snapshots that a query node makes for one position, from a cut's files and the tails since.
//!
//! Such a snapshot lists the cut's data files as they are, a file for each part of a tail, and for each file
//! a deletion vector that has the rows that have ended by the position. Nothing goes to the bucket. What is
//! made lies on the node's [`Shelf`], and readers get every file from the node, by [`Paths`].

mod draft;
mod listing;
mod paths;
mod rewriting;
mod shelf;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use arrow_buffer::BooleanBuffer;
use node::config::QueryConfig;
use rows::{Batch, HeapAddress};
use tokio::sync::Semaphore;

use crate::cut::{DataFile, Table};
use crate::iceberg::Manifest;
use crate::reader::Lake;
pub(crate) use draft::{Draft, Member, Outline};
pub(crate) use paths::{Grant, Login, Object, Paths, Signer};
pub(crate) use shelf::{Fingerprint, Gone, Shelf, fingerprint};

/// The shelf takes this share of the room for the lake's files, beside that room.
const SHELF_SHARE: u64 = 8;
const SHELF_BYTES_MIN: u64 = 64 << 20;

/// A file is in memory while it is written, with the rows that it is written from.
const MEMORY_BYTES_PER_WRITER: u64 = 512 << 20;
const WRITERS_MAX: u64 = 4;

/// So many of the files and manifests that were made are remembered, for later positions that have them too.
const REMEMBERED_MAX: usize = 4096;

/// The rows that a table itself has at some position.
#[derive(Default)]
pub struct OwnRows {
    /// `None` if the table is new, or has been reset, since the cut.
    pub files: Option<Arc<Table>>,
    /// Ascending lists of addresses. The files' rows there have ended.
    pub ended: Vec<Arc<[HeapAddress]>>,
    pub born: Vec<Arc<dyn Born>>,
}

/// Some rows that were born after the cut. Their values never change, and some may have ended.
pub trait Born: Send + Sync {
    /// No other rows have it in this process.
    fn serial(&self) -> u64;
    fn live(&self) -> BooleanBuffer;
    /// Those that some position had. A large transaction leaves here the rows that it took back, too.
    fn committed(&self) -> BooleanBuffer;
    fn value_bytes(&self) -> usize;
    /// All of them, live or not.
    fn read(&self) -> Result<Batch>;
}

pub(crate) struct Maker {
    lake: Arc<Lake>,
    pub shelf: Shelf,
    writers: Semaphore,
    files: quick_cache::sync::Cache<Fingerprint, DataFile>,
    manifests: quick_cache::sync::Cache<Fingerprint, (Manifest, crate::Extent)>,
}

impl Maker {
    /// `dir` is its own, and may hold what an earlier process has made.
    pub fn open(lake: Arc<Lake>, dir: &Path, limits: &QueryConfig) -> Result<Arc<Maker>> {
        let shelf_bytes = (limits.cache_bytes / SHELF_SHARE).max(SHELF_BYTES_MIN);
        let writers = (limits.memory_bytes / MEMORY_BYTES_PER_WRITER).clamp(1, WRITERS_MAX);
        Ok(Arc::new(Maker {
            shelf: Shelf::open(&lake, dir, shelf_bytes)?,
            lake,
            writers: Semaphore::new(writers as usize),
            files: quick_cache::sync::Cache::new(REMEMBERED_MAX),
            manifests: quick_cache::sync::Cache::new(REMEMBERED_MAX),
        }))
    }
}
