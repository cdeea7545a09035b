//! PostgreSQL's slotted page: a header, line pointers that grow up, items that grow down, and a
//! special area at the end.
//!
//! Items are placed exactly where PostgreSQL places them. Unlike PostgreSQL, these methods zero
//! the space that they free, so that equal histories give equal bytes and pages compress well.

use std::borrow::{Borrow, BorrowMut};
use std::ops::Range;

use base::Lsn;

use crate::PAGE_BYTES;

/// The size of a page's header.
pub const HEADER_BYTES: usize = 24;
/// The bytes of one page.
pub type PageBytes = [u8; PAGE_BYTES];

/// Header flag: some line pointer may be unused.
pub const HAS_FREE_LINES: u16 = 0x0001;
/// Header flag: every tuple is visible to everyone.
pub const ALL_VISIBLE: u16 = 0x0004;

// Offsets of the header's fields.
pub(crate) const CHECKSUM: usize = 8;
pub(crate) const FLAGS: usize = 10;
pub(crate) const LOWER: usize = 12;
pub(crate) const UPPER: usize = 14;
pub(crate) const SPECIAL: usize = 16;
pub(crate) const SIZE_AND_VERSION: usize = 18;
pub(crate) const PRUNE_XID: usize = 20;

pub(crate) const LAYOUT_VERSION: u16 = 4;
/// The size of a slot's entry at the front of the page.
pub const LINE_POINTER_BYTES: usize = 4;

/// Why a page cannot be read or changed as asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PageError {
    /// The page is all zeros, or damaged.
    #[error("the page has no valid header")]
    Header,
    /// The line pointer is missing, or does not lead to an item.
    #[error("the page has no item {0}")]
    NoItem(u16),
    /// The line pointer is taken, or would leave a gap.
    #[error("the page cannot take a new item {0}")]
    BadSlot(u16),
    /// The free space is too small.
    #[error("the page has no room for {0} more bytes")]
    Full(usize),
}

/// What a line pointer says of its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LineState {
    /// Free for a new item.
    Unused,
    /// Leads to an item.
    Normal,
    /// Leads to another line pointer, further along a chain of heap-only tuples.
    Redirect,
    /// Known dead. In an index the item is still there; in a heap it is gone.
    Dead,
}

/// A slot's entry in the array at the front of the page. Slots are numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinePointer {
    /// What the slot holds.
    pub state: LineState,
    /// Where the item begins or, for a redirect, the slot that it leads to.
    pub offset: u16,
    /// The item's length without padding; 0 if there is no item.
    pub length: u16,
}

impl LinePointer {
    /// A free slot.
    pub const UNUSED: Self = Self { state: LineState::Unused, offset: 0, length: 0 };
    /// A heap slot that indexes may still point to.
    pub const DEAD: Self = Self { state: LineState::Dead, offset: 0, length: 0 };

    /// A heap slot that leads to another.
    pub fn redirect(to: u16) -> Self {
        Self { state: LineState::Redirect, offset: to, length: 0 }
    }

    fn from_bits(bits: u32) -> Self {
        use LineState::{Dead, Normal, Redirect, Unused};
        Self {
            state: [Unused, Normal, Redirect, Dead][(bits >> 15 & 3) as usize],
            offset: (bits & 0x7FFF) as u16,
            length: (bits >> 17) as u16,
        }
    }

    pub(crate) fn to_bits(self) -> u32 {
        u32::from(self.offset & 0x7FFF) | (self.state as u32) << 15 | u32::from(self.length) << 17
    }
}

/// Rounds up to the alignment of items.
pub const fn align(bytes: usize) -> usize {
    bytes.next_multiple_of(8)
}

/// Whether the page was never initialised, as after a relation is extended.
pub fn is_new(page: &PageBytes) -> bool {
    get_u16(page, UPPER) == 0
}

/// The end of the last record that stamped the page.
pub fn lsn(page: &PageBytes) -> Lsn {
    Lsn(u64::from(get_u32(page, 0)) << 32 | u64::from(get_u32(page, 4)))
}

/// Stamps the page with the end of a record.
pub fn set_lsn(page: &mut PageBytes, lsn: Lsn) {
    put_lsn(page, 0, lsn);
}

/// A page whose header has been checked, over shared or exclusive bytes.
#[derive(Debug)]
pub struct Page<B>(B);

/// A page that can be changed.
pub type PageMut<'a> = Page<&'a mut PageBytes>;

impl<B: Borrow<PageBytes>> Page<B> {
    /// Checks that the header's bounds are in order, which all other methods rely on and keep.
    pub fn new(bytes: B) -> Result<Self, PageError> {
        let page = Self(bytes);
        let bounds = [HEADER_BYTES, page.lower(), page.upper(), page.special_start(), PAGE_BYTES];
        bounds.is_sorted().then_some(page).ok_or(PageError::Header)
    }

    /// All of the page.
    pub fn bytes(&self) -> &PageBytes {
        self.0.borrow()
    }

    /// The header's flags.
    pub fn flags(&self) -> u16 {
        get_u16(self.bytes(), FLAGS)
    }

    /// The oldest transaction that may have left something to prune, or 0.
    pub fn prune_xid(&self) -> u32 {
        get_u32(self.bytes(), PRUNE_XID)
    }

    /// The gap between the line pointers and the items.
    pub fn free_space(&self) -> Range<usize> {
        self.lower()..self.upper()
    }

    /// The area that belongs to the access method.
    pub fn special(&self) -> &[u8] {
        &self.bytes()[self.special_start()..]
    }

    /// The number of line pointers, which is also the last slot.
    pub fn slots(&self) -> u16 {
        ((self.lower() - HEADER_BYTES) / LINE_POINTER_BYTES) as u16
    }

    /// A slot's line pointer.
    pub fn line(&self, slot: u16) -> Result<LinePointer, PageError> {
        Ok(LinePointer::from_bits(get_u32(self.bytes(), self.line_position(slot)?)))
    }

    /// A slot's item.
    pub fn item(&self, slot: u16) -> Result<&[u8], PageError> {
        Ok(&self.bytes()[self.item_range(slot)?])
    }

    /// Where a slot's item lies. Its padding too is inside the area of items.
    pub fn item_range(&self, slot: u16) -> Result<Range<usize>, PageError> {
        let line = self.line(slot)?;
        let (start, length) = (usize::from(line.offset), usize::from(line.length));
        if length == 0 || start < self.upper() || start + align(length) > self.special_start() {
            return Err(PageError::NoItem(slot));
        }
        Ok(start..start + length)
    }

    fn line_position(&self, slot: u16) -> Result<usize, PageError> {
        if slot == 0 || slot > self.slots() {
            return Err(PageError::NoItem(slot));
        }
        Ok(HEADER_BYTES + usize::from(slot - 1) * LINE_POINTER_BYTES)
    }

    fn lower(&self) -> usize {
        get_u16(self.bytes(), LOWER).into()
    }

    fn upper(&self) -> usize {
        get_u16(self.bytes(), UPPER).into()
    }

    fn special_start(&self) -> usize {
        get_u16(self.bytes(), SPECIAL).into()
    }
}

impl<'a> Page<&'a PageBytes> {
    /// All of the page, for as long as its bytes live.
    pub fn borrowed(&self) -> &'a PageBytes {
        self.0
    }
}

impl<B: BorrowMut<PageBytes>> Page<B> {
    /// Makes an empty page with this special area.
    ///
    /// # Panics
    /// If the special area does not fit in a page. Its size is a constant of each access method.
    pub fn init(mut bytes: B, special: &[u8]) -> Self {
        let page = bytes.borrow_mut();
        let special_start = PAGE_BYTES - align(special.len());
        page.fill(0);
        page[special_start..][..special.len()].copy_from_slice(special);
        put_u16(page, LOWER, HEADER_BYTES as u16);
        put_u16(page, UPPER, special_start as u16);
        put_u16(page, SPECIAL, special_start as u16);
        put_u16(page, SIZE_AND_VERSION, PAGE_BYTES as u16 | LAYOUT_VERSION);
        Self(bytes)
    }

    /// Sets or clears one of the header's flags.
    pub fn set_flag(&mut self, flag: u16, on: bool) {
        let flags = if on { self.flags() | flag } else { self.flags() & !flag };
        put_u16(self.bytes_mut(), FLAGS, flags);
    }

    /// Notes that there will be something to prune once `xid` is old enough.
    pub fn set_prunable(&mut self, xid: u32) {
        let oldest = self.prune_xid();
        if oldest == 0 || xid.wrapping_sub(oldest).cast_signed() < 0 {
            put_u32(self.bytes_mut(), PRUNE_XID, xid);
        }
    }

    /// The area that belongs to the access method.
    pub fn special_mut(&mut self) -> &mut [u8] {
        let start = self.special_start();
        &mut self.bytes_mut()[start..]
    }

    /// Puts a structure where the line pointers would be, as metapages do.
    pub fn set_contents(&mut self, contents: &[u8]) -> Result<(), PageError> {
        let end = HEADER_BYTES + contents.len();
        if end > self.upper() {
            return Err(PageError::Full(contents.len()));
        }
        self.bytes_mut()[HEADER_BYTES..end].copy_from_slice(contents);
        self.set_bounds(end, self.upper());
        Ok(())
    }

    /// Replaces a slot's line pointer. Space that it leaves is freed by [`Self::compact`].
    pub fn set_line(&mut self, slot: u16, line: LinePointer) -> Result<(), PageError> {
        let position = self.line_position(slot)?;
        put_u32(self.bytes_mut(), position, line.to_bits());
        Ok(())
    }

    /// A slot's item.
    pub fn item_mut(&mut self, slot: u16) -> Result<&mut [u8], PageError> {
        let range = self.item_range(slot)?;
        Ok(&mut self.bytes_mut()[range])
    }

    /// Adds an item after the last slot.
    pub fn push(&mut self, item: &[u8]) -> Result<(), PageError> {
        self.insert(self.slots() + 1, item)
    }

    /// Adds an item as an index does: later slots move up by one.
    pub fn insert(&mut self, slot: u16, item: &[u8]) -> Result<(), PageError> {
        if slot == 0 || slot > self.slots() + 1 {
            return Err(PageError::BadSlot(slot));
        }
        let line = self.allocate(item, LINE_POINTER_BYTES)?;
        let (position, lower) = (self.line_position(slot)?, self.lower());
        self.bytes_mut()
            .copy_within(position..lower - LINE_POINTER_BYTES, position + LINE_POINTER_BYTES);
        self.set_line(slot, line)
    }

    /// Adds an item as a heap does: in an unused slot, or just after the last.
    pub fn place(&mut self, slot: u16, item: &[u8]) -> Result<(), PageError> {
        match self.line(slot) {
            Err(_) => self.insert(slot, item),
            Ok(LinePointer { state: LineState::Unused, length: 0, .. }) => {
                let line = self.allocate(item, 0)?;
                self.set_line(slot, line)
            }
            Ok(_) => Err(PageError::BadSlot(slot)),
        }
    }

    /// Replaces an item by one of any length, which ends where the old one ended.
    pub fn replace(&mut self, slot: u16, item: &[u8]) -> Result<(), PageError> {
        let old = self.item_range(slot)?;
        let end = old.start + align(old.len());
        let (old_upper, room) = (self.upper(), self.free_space().len() + align(old.len()));
        if align(item.len()) > room {
            return Err(PageError::Full(item.len()));
        }
        let start = end - align(item.len());
        let upper = start - (old.start - old_upper);

        let bytes = self.bytes_mut();
        bytes.copy_within(old_upper..old.start, upper);
        bytes[old_upper.min(upper)..upper].fill(0);
        write_padded(bytes, start, item);
        self.set_bounds(self.lower(), upper);

        for other in 1..=self.slots() {
            let mut line = self.line(other)?;
            if line.length > 0 && usize::from(line.offset) <= old.start {
                line.offset = (usize::from(line.offset) + start).wrapping_sub(old.start) as u16;
                if other == slot {
                    line.length = item.len() as u16;
                }
                self.set_line(other, line)?;
            }
        }
        Ok(())
    }

    /// Removes an item as an index does: later slots move down by one.
    pub fn remove(&mut self, slot: u16) -> Result<(), PageError> {
        self.replace(slot, &[])?;
        self.remove_line(slot)
    }

    /// Removes items as an index does. The slots are in ascending order.
    pub fn remove_all(&mut self, slots: &[u16]) -> Result<(), PageError> {
        // The two ways leave the items in a different order, so we choose as PostgreSQL does.
        if slots.len() <= 2 {
            return slots.iter().rev().try_for_each(|&slot| self.remove(slot));
        }
        slots.iter().rev().try_for_each(|&slot| self.remove_line(slot))?;
        self.compact()
    }

    /// Packs the items against the special area, in the order of their slots.
    pub fn compact(&mut self) -> Result<(), PageError> {
        let old = Page(*self.bytes());
        let (lower, special_start) = (self.lower(), self.special_start());
        self.bytes_mut()[lower..special_start].fill(0);
        // Most items lie just below the one before already, and are copied together.
        let (mut upper, mut run) = (special_start, 0..0);
        let copy = |page: &mut Self, run: Range<usize>, to: usize| {
            page.bytes_mut()[to..][..run.len()].copy_from_slice(&old.bytes()[run]);
        };
        for slot in 1..=old.slots() {
            let line = old.line(slot)?;
            if line.length == 0 {
                continue;
            }
            let (start, length) = (usize::from(line.offset), old.item(slot)?.len());
            if align(length) > upper - lower {
                return Err(PageError::Full(length));
            }
            if start + align(length) != run.start
                || old.bytes()[start + length..run.start].iter().any(|padding| *padding != 0)
            {
                copy(self, run, upper);
                run = start..start + length;
            }
            (run.start, upper) = (start, upper - align(length));
            self.set_line(slot, LinePointer { offset: upper as u16, ..line })?;
        }
        copy(self, run, upper);
        self.set_bounds(lower, upper);
        Ok(())
    }

    /// Drops the unused slots at the end, but keeps at least `slots_min`.
    pub fn trim_unused(&mut self, slots_min: u16) -> Result<(), PageError> {
        let is_unused =
            |page: &Self, slot| page.line(slot).is_ok_and(|line| line.state == LineState::Unused);
        while self.slots() > slots_min && is_unused(self, self.slots()) {
            self.remove_line(self.slots())?;
        }
        self.set_flag(HAS_FREE_LINES, (1..=self.slots()).any(|slot| is_unused(self, slot)));
        Ok(())
    }

    /// Adds unused slots until there are at least `slots`.
    pub fn pad_with_unused(&mut self, slots: u16) -> Result<(), PageError> {
        while self.slots() < slots {
            self.allocate(&[], LINE_POINTER_BYTES)?;
            self.set_line(self.slots(), LinePointer::UNUSED)?;
        }
        Ok(())
    }

    /// Copies an item into the free space and lengthens the line pointers by `line_bytes`.
    fn allocate(&mut self, item: &[u8], line_bytes: usize) -> Result<LinePointer, PageError> {
        if align(item.len()) + line_bytes > self.free_space().len() {
            return Err(PageError::Full(item.len()));
        }
        let upper = self.upper() - align(item.len());
        write_padded(self.bytes_mut(), upper, item);
        self.set_bounds(self.lower() + line_bytes, upper);
        Ok(LinePointer {
            state: LineState::Normal,
            offset: upper as u16,
            length: item.len() as u16,
        })
    }

    fn remove_line(&mut self, slot: u16) -> Result<(), PageError> {
        let (position, lower) = (self.line_position(slot)?, self.lower());
        let bytes = self.bytes_mut();
        bytes.copy_within(position + LINE_POINTER_BYTES..lower, position);
        bytes[lower - LINE_POINTER_BYTES..lower].fill(0);
        self.set_bounds(lower - LINE_POINTER_BYTES, self.upper());
        Ok(())
    }

    fn set_bounds(&mut self, lower: usize, upper: usize) {
        put_u16(self.bytes_mut(), LOWER, lower as u16);
        put_u16(self.bytes_mut(), UPPER, upper as u16);
    }

    fn bytes_mut(&mut self) -> &mut PageBytes {
        self.0.borrow_mut()
    }
}

fn write_padded(page: &mut PageBytes, start: usize, item: &[u8]) {
    let (body, padding) = page[start..start + align(item.len())].split_at_mut(item.len());
    body.copy_from_slice(item);
    padding.fill(0);
}

// Fields at fixed offsets. Callers have checked the structure's length.

pub(crate) fn get_u16(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes([bytes[at], bytes[at + 1]])
}

pub(crate) fn get_u32(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]])
}

pub(crate) fn put_u16(bytes: &mut [u8], at: usize, value: u16) {
    bytes[at..at + 2].copy_from_slice(&value.to_le_bytes());
}

pub(crate) fn put_u32(bytes: &mut [u8], at: usize, value: u32) {
    bytes[at..at + 4].copy_from_slice(&value.to_le_bytes());
}

/// Pages hold a position as two halves, the high one first.
pub(crate) fn put_lsn(bytes: &mut [u8], at: usize, lsn: Lsn) {
    put_u32(bytes, at, (lsn.0 >> 32) as u32);
    put_u32(bytes, at + 4, lsn.0 as u32);
}

/// An item's address holds its block as two halves, the high one first, and then its slot.
pub(crate) fn put_address(bytes: &mut [u8], at: usize, block: u32, slot: u16) {
    put_u16(bytes, at, (block >> 16) as u16);
    put_u16(bytes, at + 2, block as u16);
    put_u16(bytes, at + 4, slot);
}
