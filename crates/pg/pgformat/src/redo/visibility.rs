//! The visibility map: two bits for each heap page.
//!
//! Only setting bits is logged against the map's page. Clearing them is implied by a flag in a
//! heap record, or by a truncation. A missed clear makes index-only scans return deleted rows.

use serde::{Deserialize, Serialize};

use super::{Problem, Result, Split};
use crate::PAGE_BYTES;
use crate::page::{self, HEADER_BYTES, Page, PageBytes};
use crate::record::{BlockRef, Reader};
use crate::relation::{Fork, PageId, RelFile};

pub(super) const ALL_FROZEN: u8 = 0b10;
pub(super) const BOTH_BITS: u8 = 0b11;

const ENTRIES_PER_BYTE: usize = 4;
const ENTRIES_PER_PAGE: u32 = ((PAGE_BYTES - HEADER_BYTES) * ENTRIES_PER_BYTE) as u32;

/// In a truncation's flags: the map is among the forks that are cut.
const TRUNCATE_MAP: u32 = 0x0002;

/// Heap blocks are given by their numbers in the relation, not in the map's page.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Change {
    Set {
        heap_block: u32,
        bits: u8,
    },
    Clear {
        heap_block: u32,
        bits: u8,
    },
    /// An update cleared the bits of two heap pages that share a page of the map.
    ClearTwo {
        heap_blocks: [u32; 2],
    },
    /// The heap was cut here. Without this, pages added later would inherit the old bits.
    ClearFrom {
        heap_block: u32,
    },
}

/// The most blocks that the map keeps when its heap is truncated to `heap_blocks`.
pub fn visibility_map_blocks(heap_blocks: u32) -> u32 {
    heap_blocks.div_ceil(ENTRIES_PER_PAGE)
}

/// Emits the setting of a heap page's bits in `map`, a page that the record names.
pub(super) fn set<'a>(
    split: &mut Split<'_, 'a>,
    map: &BlockRef<'a>,
    heap: PageId,
    bits: u8,
) -> Result {
    if map.page != map_page(heap.relation.file, heap.block) || bits & !BOTH_BITS != 0 {
        return Err(Problem::UnexpectedBlock(map.id));
    }
    split.change(map, Change::Set { heap_block: heap.block, bits })
}

/// Emits the clearing of a heap page's bits.
pub(super) fn clear(split: &mut Split<'_, '_>, heap: PageId, bits: u8) -> Result {
    let change = Change::Clear { heap_block: heap.block, bits };
    imply(split, map_page(heap.relation.file, heap.block), change)
}

/// PostgreSQL 18 may also name the map's page, for the sake of full-page images. The flags still say it all.
fn imply(split: &mut Split<'_, '_>, map: PageId, change: Change) -> Result {
    if let Some(named) = split.record.blocks().iter().find(|block| block.page == map) {
        split.leave(named);
    }
    split.emit(map, &change.into())
}

/// Emits the clearing of all bits of two pages of one heap, as one change for each map page.
pub(super) fn clear_two(split: &mut Split<'_, '_>, heap: [PageId; 2]) -> Result {
    let [first, second] = heap.map(|page| map_page(page.relation.file, page.block));
    if first == second {
        imply(split, first, Change::ClearTwo { heap_blocks: heap.map(|page| page.block) })
    } else {
        heap.into_iter().try_for_each(|page| clear(split, page, BOTH_BITS))
    }
}

pub(super) fn split_truncate(split: &mut Split<'_, '_>) -> Result {
    let mut main = Reader::new(split.record.main_data);
    let (heap_block, file, flags) = (main.u32()?, main.rel_file()?, main.u32()?);
    // On a boundary the map loses only whole pages, which is a matter of its size.
    if flags & TRUNCATE_MAP == 0 || heap_block.is_multiple_of(ENTRIES_PER_PAGE) {
        return Ok(());
    }
    split.emit(map_page(file, heap_block), &Change::ClearFrom { heap_block }.into())
}

impl Change {
    pub fn is_implied(&self) -> bool {
        !matches!(self, Self::Set { .. })
    }

    pub fn apply(&self, page: &mut PageBytes) {
        match *self {
            Self::Set { heap_block, bits } => {
                // The map is extended and its pages are initialised without any record.
                if page::is_new(page) {
                    Page::init(&mut *page, &[]);
                }
                let (byte, shift) = entry(heap_block);
                page[byte] |= bits << shift;
            }
            Self::Clear { heap_block, bits } => clear_bits(page, heap_block, bits),
            Self::ClearTwo { heap_blocks } => {
                for heap_block in heap_blocks {
                    clear_bits(page, heap_block, BOTH_BITS);
                }
            }
            Self::ClearFrom { heap_block } => {
                let (byte, shift) = entry(heap_block);
                page[byte] &= (1 << shift) - 1;
                page[byte + 1..].fill(0);
            }
        }
    }
}

fn clear_bits(page: &mut PageBytes, heap_block: u32, bits: u8) {
    let (byte, shift) = entry(heap_block);
    page[byte] &= !(bits << shift);
}

fn map_page(file: RelFile, heap_block: u32) -> PageId {
    file.fork(Fork::Visibility).page(heap_block / ENTRIES_PER_PAGE)
}

/// The byte of the map's page that holds a heap page's bits, and their place in it.
fn entry(heap_block: u32) -> (usize, usize) {
    let entry = (heap_block % ENTRIES_PER_PAGE) as usize;
    (HEADER_BYTES + entry / ENTRIES_PER_BYTE, entry % ENTRIES_PER_BYTE * 2)
}
