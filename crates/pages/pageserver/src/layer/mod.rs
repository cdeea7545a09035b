//! Layers: the immutable files in which a pageserver keeps everything, on disk and in the bucket.
//!
//! All kinds share one container:
//!
//! ```text
//! blocks   entries sorted by page and position, compressed about 8 KB at a time
//! notes    what is not a page: pieces of the journal, or one ledger
//! index    the layer's id, and where each block and note is, with its checksum
//! trailer  where the index is, with its checksum
//! ```
//!
//! So every byte that is read has been checked against an index that names this very layer.

mod entry;
mod file;
pub mod fuzz;
mod merge;
mod outline;
pub mod packed;
mod reader;
mod slice;
mod table_part;
mod writer;

use std::fmt;
use std::str::FromStr;
use std::time::SystemTime;

use base::Lsn;
use bytes::Buf;
use pageclient::Stripe;
use pgformat::relation::BlockNumber;
use serde::{Deserialize, Serialize};

pub use entry::{Entry, EntryKind, Key};
pub use file::without_waiting;
pub use merge::{merge, merge_entries};
pub use outline::Outline;
pub use reader::{Cursor, Damage, LayerReader, Scan};
pub use table_part::TablePart;
pub use writer::LayerWriter;

pub const MERGED_PREFIX: &str = "merged-";

/// Random, so that no two files anywhere share a name.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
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
    /// Whole stripes, or one part of a stripe, as they were at `end`. A page that is left out is zeros.
    Images,
    /// The ledger at `end`.
    Snapshot,
    /// Every change in (start, end] to the stripes that it lists, as far as a retained position needs it.
    /// Its file may have later ones, which a restore has given up.
    Merged(Merge),
}

/// Where a merged layer stands in the [merging](crate::merging).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Merge {
    pub stretch: Stretch,
    /// Greater than that of each layer that it was made from.
    pub rewrites: u32,
}

/// A part of the log whose changes are merged together. It begins where the one before ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    pub end: Lsn,
    /// A round's layer has tier 0, and some stretches of one tier make one of the next.
    pub tier: u8,
}

impl LayerKind {
    pub const NAMES: [&str; 4] = ["changes", "images", "snapshot", "merged"];

    pub fn merge(self) -> Option<Merge> {
        if let LayerKind::Merged(merge) = self { Some(merge) } else { None }
    }

    pub fn rewrites(self) -> u32 {
        self.merge().map_or(0, |merge| merge.rewrites)
    }

    pub fn has_changes(self) -> bool {
        matches!(self, LayerKind::Changes | LayerKind::Merged(_))
    }

    pub fn name(self) -> &'static str {
        match self {
            LayerKind::Changes => "changes",
            LayerKind::Images => "images",
            LayerKind::Snapshot => "snapshot",
            LayerKind::Merged(_) => "merged",
        }
    }
}

/// The part of the log that a layer stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: Lsn,
    pub end: Lsn,
    /// A time by which `end` had been committed. It only paces images and snapshots. A merged layer
    /// has that of its oldest input.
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
    /// Of its file. One that is rebuilt may differ a little.
    pub bytes: u64,
    pub source: Source,
}

/// What a layer's local file is a copy of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// An object with the same bytes or, for images, with the same pages [`packed`].
    File { checksum: u32 },
    /// Objects of the lake, which are in the bucket before the layer exists.
    Table(Box<TablePart>),
    /// Nothing. It is an image that only makes reads here faster, and is never published.
    Local,
}

/// What a layer holds of one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StripeShare {
    pub stripe: Stripe,
    /// Before compression.
    pub bytes: u64,
    /// In an image, where this part of the stripe begins. Otherwise the first block that has an entry.
    pub blocks_start: BlockNumber,
    /// One past the last block that has an entry.
    pub blocks_end: BlockNumber,
    /// The position of the latest entry.
    pub newest: Lsn,
}

impl StripeShare {
    pub fn may_have(&self, block: BlockNumber) -> bool {
        (self.blocks_start..self.blocks_end).contains(&block)
    }

    /// In a round's layer, one stub stands for all of a relation's shares that have been merged. It has
    /// their last stripe and their newest position. No page is read by it.
    pub fn is_stub(&self) -> bool {
        self.bytes == 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Extent {
    offset: u64,
    bytes: u32,
    checksum: u32,
}

impl Extent {
    const TRAILER_BYTES: usize = 16;

    fn end(self) -> u64 {
        self.offset.saturating_add(self.bytes.into())
    }

    fn to_trailer(self) -> Vec<u8> {
        let Extent { offset, bytes, checksum } = self;
        [&offset.to_le_bytes()[..], &bytes.to_le_bytes(), &checksum.to_le_bytes()].concat()
    }

    fn from_trailer(trailer: [u8; Extent::TRAILER_BYTES]) -> Extent {
        let mut rest = &trailer[..];
        Extent { offset: rest.get_u64_le(), bytes: rest.get_u32_le(), checksum: rest.get_u32_le() }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    layer: LayerId,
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
        match self.kind {
            // A restore may move its end.
            LayerKind::Merged(_) => format!("{MERGED_PREFIX}{:016X}-{}", start.0, self.id),
            kind => format!("{}-{:016X}-{:016X}-{}", kind.name(), start.0, end.0, self.id),
        }
    }

    /// Where the layer with this [file name](Layer::file_name) ends, unless it is a merged one.
    pub fn end_in_name(name: &str) -> Option<Lsn> {
        u64::from_str_radix(name.split('-').nth(2)?, 16).ok().map(Lsn)
    }

    /// Whether each of its stripes has its last change where `made` has.
    pub fn ends_as(&self, made: &[StripeShare]) -> bool {
        self.stripes.iter().filter(|it| !it.is_stub()).all(|share| {
            let at = made.binary_search_by_key(&share.stripe, |it| it.stripe);
            at.is_ok_and(|at| made[at].newest == share.newest)
        })
    }

    pub fn is_intact(&self, file: &[u8]) -> bool {
        file.len() as u64 == self.bytes
            && self.source == Source::File { checksum: crc32c::crc32c(file) }
    }

    /// In a manifest after one whose oldest position is `oldest`. The lake's objects of an image from
    /// before that may have been deleted as a crashed upload's.
    pub fn may_be_published(&self, oldest: Lsn) -> bool {
        match self.source {
            Source::File { .. } => true,
            Source::Table(_) => self.span.end >= oldest,
            Source::Local => false,
        }
    }

    pub fn table_part(&self) -> Option<&TablePart> {
        if let Source::Table(part) = &self.source { Some(part) } else { None }
    }

    /// The objects of the lake that must stay for as long as this layer does. They may repeat.
    pub fn lake_keys(&self) -> impl Iterator<Item = &str> {
        self.table_part().into_iter().flat_map(TablePart::all_extents).map(|extent| &*extent.key)
    }
}

#[cfg(test)]
mod tests;
