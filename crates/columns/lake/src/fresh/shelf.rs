//! The files that a node has made for other engines: on its disk, checked, and within a bound.
//!
//! A file is named by its contents, so a name never stands for other bytes, after a restart either. The
//! least recently used give way, and a reader that still wants one gets an error. Nothing can bring such a file back,
//! so those that were used lately may also take the room that the lake's own cache leaves unused.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::cache::Cache;
use crate::extent::Extent;
use crate::metrics::METRICS;
use crate::reader::{CacheLimits, Lake};

/// No two values that differ have the same.
pub type Fingerprint = u128;

pub fn fingerprint(value: &impl Serialize) -> Fingerprint {
    of_bytes(&postcard::to_stdvec(value).expect("writing into memory"))
}

fn of_bytes(bytes: &[u8]) -> Fingerprint {
    u128::from_le_bytes(*Sha256::digest(bytes).first_chunk().expect("it has 32 bytes"))
}

#[derive(Debug, thiserror::Error)]
#[error("this query node does not have that file, or not any more; load the table again")]
pub struct Gone;

pub struct Shelf(Arc<Cache>);

impl Shelf {
    pub fn open(lake: &Lake, dir: &Path, disk_bytes: u64) -> Result<Shelf> {
        let limits = CacheLimits { disk_bytes, memory_bytes: 0 };
        lake.cache.open_beside(dir, limits, METRICS.made_bytes.clone()).map(Shelf)
    }

    pub fn bytes_max(&self) -> u64 {
        self.0.bytes_max()
    }

    pub fn put(&self, contents: &[u8]) -> Result<Extent> {
        let extent = Extent::whole(format!("{:032x}", of_bytes(contents)), contents);
        if !self.renew(&extent) {
            self.0.insert(&extent, contents);
        }
        ensure!(self.renew(&extent), "the query node has no room on its disk for a snapshot");
        Ok(extent)
    }

    /// Says whether the file is still here. It is then the last to give way.
    pub fn renew(&self, extent: &Extent) -> bool {
        self.0.touch(extent)
    }

    pub async fn read(&self, extent: &Extent, range: Range<u64>) -> Result<Bytes, Gone> {
        self.0.read_local(extent, range).await.ok_or(Gone)
    }
}
