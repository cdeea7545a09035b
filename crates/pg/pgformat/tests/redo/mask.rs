//! The bytes of a page that may rightly differ between us and an oracle.

use anyhow::Result;
use pgformat::PAGE_BYTES;
use pgformat::page::{self, HEADER_BYTES, LinePointer, LineState, Page, PageBytes};
use pgformat::record::Rmgr;
use pgformat::relation::Fork;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Oracle {
    /// The primary's page, just before it was stamped. It has hints that are never logged.
    Image,
    /// The page that PostgreSQL's own redo built.
    Recovery,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Layout {
    /// Only ever copied whole, so nothing may differ.
    #[default]
    Opaque,
    VisibilityMap,
    Heap,
    Btree,
    Sequence,
    Generic,
    Hash,
    Gin,
    Gist,
    SpGist,
    Brin,
}

impl Layout {
    pub fn of(rmgr: Rmgr, fork: Fork) -> Option<Layout> {
        Some(match rmgr {
            _ if fork == Fork::Visibility => Layout::VisibilityMap,
            Rmgr::Heap | Rmgr::Heap2 => Layout::Heap,
            Rmgr::Btree => Layout::Btree,
            Rmgr::Sequence => Layout::Sequence,
            Rmgr::Generic => Layout::Generic,
            Rmgr::Hash => Layout::Hash,
            Rmgr::Gin => Layout::Gin,
            Rmgr::Gist => Layout::Gist,
            Rmgr::SpGist => Layout::SpGist,
            Rmgr::Brin => Layout::Brin,
            _ => return None,
        })
    }

    pub fn is_native(self) -> bool {
        use Layout::{Btree, Generic, Heap, Sequence, VisibilityMap};
        matches!(self, VisibilityMap | Heap | Btree | Sequence | Generic)
    }

    pub fn mask(self, page: &mut PageBytes, block: u32, oracle: Oracle) -> Result<()> {
        if oracle == Oracle::Image {
            page[..8].fill(0); // The LSN.
        }
        if page::is_new(page) || matches!(self, Layout::Opaque | Layout::VisibilityMap) {
            return Ok(());
        }
        // Hints are compared only where both pages were redone and so have none.
        if oracle == Oracle::Image || !self.is_native() {
            self.mask_hints(page, block)?;
        }
        self.mask_unused(page)
    }

    /// What PostgreSQL's own check masks, except a GiST page's NSN and its follow-right flag:
    /// searches depend on those.
    fn mask_hints(self, page: &mut PageBytes, block: u32) -> Result<()> {
        if self != Layout::Gin {
            page[20..24].fill(0); // The prune xid. GIN keeps a deleted page's horizon there.
        }
        clear_bits(page, 10, 0x0007); // Has free lines, is full, is all visible.
        match self {
            Layout::Heap => mask_heap_hints(page, block)?,
            Layout::Btree => {
                if bits(page, PAGE_BYTES - 4) & 0x0005 == 0x0001 {
                    mask_dead_marks(page)?; // A leaf that is not deleted.
                }
                clear_bits(page, PAGE_BYTES - 4, 0x0060); // Ends a split, has garbage.
                clear_bits(page, PAGE_BYTES - 2, u16::MAX); // The vacuum's number.
            }
            Layout::Hash => {
                if bits(page, PAGE_BYTES - 4) & 0x0003 != 0 {
                    mask_dead_marks(page)?; // A bucket or an overflow page.
                }
                clear_bits(page, PAGE_BYTES - 4, 0x0080); // Has dead tuples.
            }
            Layout::Gist => {
                if bits(page, PAGE_BYTES - 4) & 0x0003 == 0x0001 {
                    mask_dead_marks(page)?; // A leaf that is not deleted.
                }
                clear_bits(page, PAGE_BYTES - 4, 0x0010); // Has garbage.
            }
            Layout::Gin if bits(page, PAGE_BYTES - 2) == 0x0004 => {
                // A deleted page of the pending list, which redo empties and the primary does not.
                Page::init(page, &[0, 0, 0, 0, 0, 0, 0x04, 0]);
            }
            Layout::Brin => clear_bits(page, PAGE_BYTES - 4, 0x0001), // Is being evacuated.
            _ => {}
        }
        Ok(())
    }

    /// Free space and padding hold whatever was there before.
    fn mask_unused(self, bytes: &mut PageBytes) -> Result<()> {
        let page = Page::new(*bytes)?;
        // BRIN's range map lies where other pages have their free space.
        if self != Layout::Brin || page.free_space().start > HEADER_BYTES {
            bytes[page.free_space()].fill(0);
        }
        if matches!(self, Layout::Heap | Layout::Sequence) {
            for item in (1..=page.slots()).filter_map(|slot| page.item_range(slot).ok()) {
                bytes[item.end..page::align(item.end)].fill(0);
            }
        }
        Ok(())
    }
}

fn mask_heap_hints(page: &mut PageBytes, block: u32) -> Result<()> {
    const XMIN_FROZEN: u16 = 0x0300;
    const SPECULATIVE_TOKEN: u16 = 0xFFFE;

    let mut page = Page::new(page)?;
    for slot in 1..=page.slots() {
        let Ok(tuple) = page.item_mut(slot) else { continue };
        // PostgreSQL masks all twelve flags about transactions. Only these five are not logged.
        clear_bits(tuple, 20, 0x0C20); // Xmax committed, xmax invalid, combined command id.
        if bits(tuple, 20) & XMIN_FROZEN != XMIN_FROZEN {
            clear_bits(tuple, 20, XMIN_FROZEN); // Each alone is a hint.
        }
        tuple[8..12].fill(0); // The command id.
        if bits(tuple, 16) == SPECULATIVE_TOKEN {
            let address = [(block >> 16) as u16, block as u16, slot].map(u16::to_le_bytes);
            tuple[12..18].copy_from_slice(address.as_flattened());
        }
    }
    Ok(())
}

/// Index scans mark the entries of dead rows without logging it.
fn mask_dead_marks(page: &mut PageBytes) -> Result<()> {
    let mut page = Page::new(page)?;
    for slot in 1..=page.slots() {
        let line = page.line(slot)?;
        if line.state == LineState::Dead {
            page.set_line(slot, LinePointer { state: LineState::Normal, ..line })?;
        }
    }
    Ok(())
}

fn bits(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes([bytes[at], bytes[at + 1]])
}

fn clear_bits(bytes: &mut [u8], at: usize, mask: u16) {
    let kept = bits(bytes, at) & !mask;
    bytes[at..at + 2].copy_from_slice(&kept.to_le_bytes());
}
