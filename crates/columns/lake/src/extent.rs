//! How one record of the lake refers to bytes in the bucket.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Bytes of an object that never changes, usually all of them. They are fetched, checked and
/// cached as one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub key: Arc<str>,
    pub offset: u64,
    pub bytes: u64,
    pub checksum: u32,
}

impl Extent {
    pub fn whole(key: impl Into<Arc<str>>, contents: &[u8]) -> Extent {
        Extent::part(key, 0, contents)
    }

    pub fn part(key: impl Into<Arc<str>>, offset: u64, contents: &[u8]) -> Extent {
        let (bytes, checksum) = (contents.len() as u64, crc32c::crc32c(contents));
        Extent { key: key.into(), offset, bytes, checksum }
    }

    pub fn range(&self) -> Range<u64> {
        self.offset..self.offset + self.bytes
    }

    pub fn as_blob(&self) -> Blob {
        Blob { extent: self.clone(), range: 0..self.bytes }
    }

    pub fn matches(&self, contents: &[u8]) -> bool {
        contents.len() as u64 == self.bytes && crc32c::crc32c(contents) == self.checksum
    }
}

impl fmt::Display for Extent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(f)
    }
}

/// One of several small values that share an extent, so that one request fetches them all.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Blob {
    pub extent: Extent,
    /// Counted from the start of the extent.
    pub range: Range<u64>,
}
