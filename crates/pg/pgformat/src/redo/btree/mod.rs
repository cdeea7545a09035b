//! What the B-tree's records mean for each page that they touch.

mod apply;
mod tuple;

use serde::{Deserialize, Serialize};

use super::{Problem, Result, Split};
use crate::record::Reader;

const INSERT_LEAF: u8 = 0x00;
const INSERT_UPPER: u8 = 0x10;
const INSERT_META: u8 = 0x20;
const SPLIT_L: u8 = 0x30;
const SPLIT_R: u8 = 0x40;
const INSERT_POST: u8 = 0x50;
const DEDUP: u8 = 0x60;
const DELETE: u8 = 0x70;
const UNLINK_PAGE: u8 = 0x80;
const UNLINK_PAGE_META: u8 = 0x90;
const NEWROOT: u8 = 0xA0;
const MARK_PAGE_HALFDEAD: u8 = 0xB0;
const VACUUM: u8 = 0xC0;
const REUSE_PAGE: u8 = 0xD0;
const META_CLEANUP: u8 = 0xE0;

/// Block 0 is the metapage, so as a sibling it means that there is none.
const NO_SIBLING: u32 = 0;

/// Byte slices are the record's own, in PostgreSQL's layout, and are read only when applied.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Change<'a> {
    Insert {
        slot: u16,
        #[serde(with = "serde_bytes")]
        tuple: &'a [u8],
    },
    /// The new heap address falls inside the posting list in the slot before.
    InsertIntoPosting {
        slot: u16,
        #[serde(with = "serde_bytes")]
        position_and_tuple: &'a [u8],
    },
    SplitLeft(#[serde(borrow)] SplitLeft<'a>),
    /// The right half of a split, or a new root.
    Build {
        links: Links,
        root: bool,
        /// As they lie on a page: the last slot's tuple first.
        #[serde(with = "serde_bytes")]
        tuples: &'a [u8],
    },
    /// The page's new right sibling got its downlink.
    FinishSplit,
    SetLeft(u32),
    SetRight(u32),
    Deduplicate {
        #[serde(with = "serde_bytes")]
        intervals: &'a [u8],
    },
    Remove {
        /// How many tuples go.
        removed: u16,
        /// How many posting lists lose some of their addresses.
        shortened: u16,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
    /// The child in this slot is being deleted, and its right sibling takes over its keys.
    RemoveDownlink {
        slot: u16,
    },
    /// An empty leaf that remembers the top of the branch that is being deleted with it.
    HalfDead {
        left: u32,
        right: u32,
        top_parent: u32,
    },
    /// A page out of the tree, to be reused once no scan older than `safe_xid` runs.
    Deleted {
        links: Links,
        safe_xid: u64,
    },
    Meta {
        #[serde(with = "serde_bytes")]
        metadata: &'a [u8],
    },
}

/// A page's place in the tree. Leaves are at level 0.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Links {
    left: u32,
    right: u32,
    level: u32,
}

/// The page that splits keeps its first tuples, and is rebuilt from them.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct SplitLeft<'a> {
    right: u32,
    /// The first slot that moves to the right.
    first_right_slot: u16,
    /// The slot before which the tuple that did not fit belongs.
    new_slot: u16,
    new_is_left: bool,
    /// Where the new address falls in the posting list before `new_slot`, or 0.
    posting_position: u16,
    /// The new tuple, if this half needs it, and then the high key.
    #[serde(with = "serde_bytes")]
    tuples: &'a [u8],
}

impl Change<'_> {
    pub fn initialises(&self) -> bool {
        matches!(
            self,
            Self::Build { .. } | Self::HalfDead { .. } | Self::Deleted { .. } | Self::Meta { .. }
        )
    }
}

pub(super) fn split(split: &mut Split<'_, '_>) -> Result {
    let operation = split.record.info;
    // It only tells a standby to cancel queries.
    if operation == REUSE_PAGE {
        return Ok(());
    }
    let block = split.block(0)?;
    let mut main = Reader::new(split.record.main_data);
    match operation {
        INSERT_LEAF | INSERT_UPPER | INSERT_META => {
            split.change(block, Change::Insert { slot: main.u16()?, tuple: block.data })?;
            if operation != INSERT_LEAF {
                split.change(split.block(1)?, Change::FinishSplit)?;
            }
            if operation == INSERT_META {
                split_meta(split, 2)?;
            }
            Ok(())
        }
        INSERT_POST => {
            let (slot, position_and_tuple) = (main.u16()?, block.data);
            split.change(block, Change::InsertIntoPosting { slot, position_and_tuple })
        }
        SPLIT_L | SPLIT_R => split_page_split(split, main, operation == SPLIT_L),
        NEWROOT => {
            let (_root, level) = (main.u32()?, main.u32()?);
            let links = Links { left: NO_SIBLING, right: NO_SIBLING, level };
            split.change(block, Change::Build { links, root: true, tuples: block.data })?;
            if level > 0 {
                split.change(split.block(1)?, Change::FinishSplit)?;
            }
            split_meta(split, 2)
        }
        DEDUP => split.change(block, Change::Deduplicate { intervals: block.data }),
        DELETE | VACUUM => {
            if operation == DELETE {
                let _latest_removed_xid = main.u32()?;
            }
            let (removed, shortened) = (main.u16()?, main.u16()?);
            split.change(block, Change::Remove { removed, shortened, data: block.data })
        }
        MARK_PAGE_HALFDEAD => {
            let (slot, _padding, _leaf) = (main.u16()?, main.u16()?, main.u32()?);
            split.change(block, read_half_dead(&mut main)?)?;
            split.change(split.block(1)?, Change::RemoveDownlink { slot })
        }
        UNLINK_PAGE => split_unlink(split, main),
        UNLINK_PAGE_META => {
            split_unlink(split, main)?;
            split_meta(split, 4)
        }
        META_CLEANUP => split_meta(split, 0),
        _ => Err(Problem::UnknownOperation),
    }
}

/// The blocks are the two halves, the old right sibling, and the child whose split caused this.
fn split_page_split(split: &mut Split<'_, '_>, mut main: Reader<'_>, new_is_left: bool) -> Result {
    let (left, right, sibling) = (split.block(0)?, split.block(1)?, split.record.block(2));
    let level = main.u32()?;
    let left_half = SplitLeft {
        right: right.page.block,
        first_right_slot: main.u16()?,
        new_slot: main.u16()?,
        new_is_left,
        posting_position: main.u16()?,
        tuples: left.data,
    };
    split.change(left, Change::SplitLeft(left_half))?;

    let sibling_block = sibling.map_or(NO_SIBLING, |sibling| sibling.page.block);
    let links = Links { left: left.page.block, right: sibling_block, level };
    split.change(right, Change::Build { links, root: false, tuples: right.data })?;
    if let Some(sibling) = sibling {
        split.change(sibling, Change::SetLeft(right.page.block))?;
    }
    if level > 0 {
        split.change(split.block(3)?, Change::FinishSplit)?;
    }
    Ok(())
}

/// The blocks are the page, its two siblings, and the half-dead leaf below it if it is no leaf.
fn split_unlink(split: &mut Split<'_, '_>, mut main: Reader<'_>) -> Result {
    let links = Links { left: main.u32()?, right: main.u32()?, level: main.u32()? };
    let (_padding, safe_xid) = (main.u32()?, main.u64()?);
    split.change(split.block(0)?, Change::Deleted { links, safe_xid })?;
    if links.left != NO_SIBLING {
        split.change(split.block(1)?, Change::SetRight(links.right))?;
    }
    split.change(split.block(2)?, Change::SetLeft(links.left))?;
    if let Some(leaf) = split.record.block(3) {
        split.change(leaf, read_half_dead(&mut main)?)?;
    }
    Ok(())
}

fn split_meta(split: &mut Split<'_, '_>, id: u8) -> Result {
    let block = split.block(id)?;
    split.change(block, Change::Meta { metadata: block.data })
}

fn read_half_dead(main: &mut Reader<'_>) -> Result<Change<'static>> {
    Ok(Change::HalfDead { left: main.u32()?, right: main.u32()?, top_parent: main.u32()? })
}
