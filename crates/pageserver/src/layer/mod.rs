//! Layers: the immutable files in which a pageserver keeps everything, on disk and in the bucket.
//!
//! All three kinds share one container:
//!
//! ```text
//! blocks   entries sorted by page and position, compressed about 8 KB at a time
//! notes    what is not a page: pieces of the journal, or one ledger
//! index    where each block and note is, with its checksum
//! ```
//!
//! The index's checksum is in the [`Layer`], which the manifest or the local catalog holds. So
//! every byte that is read has been checked against a file that names this very layer.

mod entry;
mod merge;
mod reader;
mod writer;

use std::fmt;
use std::str::FromStr;
use std::time::SystemTime;

use base::Lsn;
use pageclient::Stripe;
use pgformat::relation::BlockNumber;
use serde::{Deserialize, Serialize};

pub use entry::{Entry, EntryKind, Key};
pub use merge::merge;
pub use reader::{Cursor, Damage, LayerReader, Scan};
pub use writer::LayerWriter;

/// Random, so that no two files anywhere share a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LayerId(u128);

impl LayerId {
    pub fn generate() -> LayerId {
        LayerId(rand::random())
    }
}

impl fmt::Display for LayerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}

impl FromStr for LayerId {
    type Err = std::num::ParseIntError;

    /// Reads the id at the end of a layer's file name.
    fn from_str(name: &str) -> Result<LayerId, Self::Err> {
        u128::from_str_radix(name.rsplit('-').next().unwrap_or(name), 16).map(LayerId)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LayerKind {
    /// Every change to the shard's pages in (start, end], and the journal of those records.
    Changes,
    /// Whole stripes as they were at `end`. A page that is left out is zeros.
    Images,
    /// The ledger at `end`.
    Snapshot,
}

impl LayerKind {
    pub const ALL: [LayerKind; 3] = [LayerKind::Changes, LayerKind::Images, LayerKind::Snapshot];

    pub fn name(self) -> &'static str {
        match self {
            LayerKind::Changes => "changes",
            LayerKind::Images => "images",
            LayerKind::Snapshot => "snapshot",
        }
    }
}

/// The part of the log that a layer stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: Lsn,
    pub end: Lsn,
    /// A time by which `end` had been committed. Retention counts from it.
    pub ended_by: SystemTime,
}

impl Span {
    pub fn last_instant(self) -> Span {
        Span { start: self.end, ..self }
    }
}

/// What is known of a layer without opening it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layer {
    pub id: LayerId,
    pub kind: LayerKind,
    pub span: Span,
    pub stripes: Vec<StripeShare>,
    pub bytes: u64,
    /// Of the whole file.
    pub checksum: u32,
    pub index: Extent,
}

/// What a layer holds of one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeShare {
    pub stripe: Stripe,
    /// Before compression.
    pub bytes: u64,
    /// One past the last block that has an entry.
    pub blocks_end: BlockNumber,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    offset: u64,
    bytes: u32,
    checksum: u32,
}

#[derive(Default, Serialize, Deserialize)]
struct Index {
    /// Each block, with the key of its first entry.
    blocks: Vec<(Key, Extent)>,
    notes: Vec<Note>,
}

/// Where the journal of (start, end], or the ledger at `end`, is.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Note {
    pub start: Lsn,
    pub end: Lsn,
    extent: Extent,
}

impl Layer {
    pub fn file_name(&self) -> String {
        let Span { start, end, .. } = self.span;
        format!("{}-{:016X}-{:016X}-{}", self.kind.name(), start.0, end.0, self.id)
    }

    pub fn is_intact(&self, file: &[u8]) -> bool {
        file.len() as u64 == self.bytes && crc32c::crc32c(file) == self.checksum
    }
}

#[cfg(test)]
mod tests;
