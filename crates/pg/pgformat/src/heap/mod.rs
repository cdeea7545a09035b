//! A table's pages: where each version of a row is, whether it is visible, and its attributes.

mod assembly;
mod attributes;
mod visibility;

use std::fmt;

use serde::{Deserialize, Serialize};

pub use assembly::{PageHeader, TupleHeader, clear_free_space};
pub use attributes::{Array, Attributes, Dimension, Layout};
pub use visibility::Visibility;

pub(crate) use visibility::is_only_locked;

use crate::page::{self, LineState, Page, PageBytes, PageError, get_u16, get_u32};
use crate::record::Truncated;
use crate::relation::BlockNumber;

// Offsets of the fields of a tuple's header. The null bitmap follows them.
pub(crate) const XMIN: usize = 0;
pub(crate) const XMAX: usize = 4;
pub(crate) const COMMAND: usize = 8;
pub(crate) const NEXT_VERSION: usize = 12;
pub(crate) const INFOMASK2: usize = 18;
pub(crate) const INFOMASK: usize = 20;
pub(crate) const COLUMNS_OFFSET: usize = 22;
pub(crate) const FIXED_BYTES: usize = 23;

// In the infomask.
const HAS_NULLS: u16 = 0x0001;
const HAS_POINTERS: u16 = 0x0004;
/// In the second infomask.
const ATTRIBUTE_COUNT: u16 = 0x07FF;

/// Bytes that PostgreSQL would not have written.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(pub &'static str);

impl From<Truncated> for Malformed {
    fn from(_: Truncated) -> Malformed {
        Malformed("a value ends too early")
    }
}

impl From<PageError> for Malformed {
    fn from(error: PageError) -> Malformed {
        Malformed(match error {
            PageError::Header => "the page has no valid header",
            _ => "a line pointer leads to no item",
        })
    }
}

/// Where a version of a row is in its relation's file: PostgreSQL's `ctid`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct HeapAddress {
    pub block: BlockNumber,
    /// From 1.
    pub slot: u16,
}

impl HeapAddress {
    /// As one number below 2^48 that sorts in the same order.
    pub fn to_bits(self) -> u64 {
        u64::from(self.block) << 16 | u64::from(self.slot)
    }

    pub fn from_bits(bits: u64) -> HeapAddress {
        HeapAddress { block: (bits >> 16) as BlockNumber, slot: bits as u16 }
    }
}

impl fmt::Display for HeapAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "({},{})", self.block, self.slot)
    }
}

/// A page of a table. One that was never initialised has no slots.
pub struct HeapPage<'a>(Option<Page<&'a PageBytes>>);

impl<'a> HeapPage<'a> {
    pub fn new(bytes: &'a PageBytes) -> Result<HeapPage<'a>, Malformed> {
        Ok(HeapPage(if page::is_new(bytes) { None } else { Some(Page::new(bytes)?) }))
    }

    /// The last slot.
    pub fn slots(&self) -> u16 {
        self.0.as_ref().map_or(0, Page::slots)
    }

    /// `None` if the slot is past the last, unused, dead or only a redirect.
    pub fn tuple(&self, slot: u16) -> Result<Option<Tuple<'a>>, Malformed> {
        match &self.0 {
            Some(page) if page.line(slot).is_ok_and(|line| line.state == LineState::Normal) => {
                Tuple::new(&page.borrowed()[page.item_range(slot)?]).map(Some)
            }
            _ => Ok(None),
        }
    }
}

/// One version of a row, with a header that has been checked.
#[derive(Clone, Copy)]
pub struct Tuple<'a>(&'a [u8]);

impl<'a> Tuple<'a> {
    pub fn new(bytes: &'a [u8]) -> Result<Tuple<'a>, Malformed> {
        let short = Malformed("a tuple is shorter than its header");
        let columns_offset = usize::from(*bytes.get(COLUMNS_OFFSET).ok_or(short.clone())?);
        let tuple = Tuple(bytes);
        let header_bytes = FIXED_BYTES + tuple.null_bitmap_bytes();
        (header_bytes..=bytes.len()).contains(&columns_offset).then_some(tuple).ok_or(short)
    }

    /// Columns that were added to the table later are not among them.
    pub fn attribute_count(self) -> usize {
        (get_u16(self.0, INFOMASK2) & ATTRIBUTE_COUNT).into()
    }

    /// Whether some value of it is out of line.
    pub fn has_pointers(self) -> bool {
        self.infomask() & HAS_POINTERS != 0
    }

    pub fn attributes(self) -> Attributes<'a> {
        Attributes::new(self.null_bitmap(), self.columns())
    }

    /// Whether two tuples that were seen in one slot at different times are the same version.
    ///
    /// A slot is used again only by a later transaction, and freezing keeps xmin. But after a lap
    /// of the ids a later transaction can have the same xmin, so the contents are compared too.
    pub fn is_same_version_as(self, other: Tuple) -> bool {
        self.xmin() == other.xmin()
            && self.attribute_count() == other.attribute_count()
            && self.null_bitmap() == other.null_bitmap()
            && self.columns() == other.columns()
    }

    fn null_bitmap(self) -> &'a [u8] {
        &self.0[FIXED_BYTES..][..self.null_bitmap_bytes()]
    }

    fn null_bitmap_bytes(self) -> usize {
        if self.infomask() & HAS_NULLS == 0 { 0 } else { self.attribute_count().div_ceil(8) }
    }

    fn columns(self) -> &'a [u8] {
        &self.0[self.0[COLUMNS_OFFSET].into()..]
    }

    pub(crate) fn xmin(self) -> u32 {
        get_u32(self.0, XMIN)
    }

    fn xmax(self) -> u32 {
        get_u32(self.0, XMAX)
    }

    fn infomask(self) -> u16 {
        get_u16(self.0, INFOMASK)
    }
}
