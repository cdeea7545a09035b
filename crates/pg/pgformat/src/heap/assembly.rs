//! Heap pages and tuples as plain fields, and the putting of them together again.

use base::Lsn;

use super::{
    ATTRIBUTE_COUNT, COLUMNS_OFFSET, COMMAND, FIXED_BYTES, HAS_NULLS, HeapAddress, INFOMASK,
    INFOMASK2, Layout, Malformed, NEXT_VERSION, Tuple, XMAX, XMIN,
};
use crate::PAGE_BYTES;
use crate::page::{self, LinePointer, Page, PageBytes, get_u16, get_u32, put_u16, put_u32};

/// Zeroes what PostgreSQL never reads on a heap page: all that lies between the line pointers and
/// the end, and in no item. A page that is malformed is left alone.
pub fn clear_free_space(bytes: &mut PageBytes) {
    let Ok(page) = Page::new(*bytes) else { return };
    let has_item = |&slot: &u16| page.line(slot).is_ok_and(|line| line.length > 0);
    let items = (1..=page.slots()).filter(has_item).map(|slot| page.item_range(slot));
    let Ok(items) = items.collect::<Result<Vec<_>, _>>() else { return };
    bytes[page.free_space().start..PAGE_BYTES - page.special().len()].fill(0);
    for item in items {
        bytes[item.clone()].copy_from_slice(&page.bytes()[item]);
    }
}

/// The fields of a heap page's header that do not follow from its line pointers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PageHeader {
    pub lsn: Lsn,
    pub checksum: u16,
    pub flags: u16,
    pub prune_xid: u32,
    /// Where the area of items begins.
    pub upper: u16,
}

impl PageHeader {
    pub fn of(page: &PageBytes) -> PageHeader {
        PageHeader {
            lsn: page::lsn(page),
            checksum: get_u16(page, page::CHECKSUM),
            flags: get_u16(page, page::FLAGS),
            prune_xid: get_u32(page, page::PRUNE_XID),
            upper: get_u16(page, page::UPPER),
        }
    }

    /// Writes a heap page's header and line pointers, and leaves its items alone.
    pub fn write(&self, lines: &[LinePointer], page: &mut PageBytes) -> Result<(), Malformed> {
        let lower = page::HEADER_BYTES + lines.len() * page::LINE_POINTER_BYTES;
        if ![lower, self.upper.into(), PAGE_BYTES].is_sorted() {
            return Err(Malformed("a page's line pointers run into its items"));
        }
        page::set_lsn(page, self.lsn);
        put_u16(page, page::CHECKSUM, self.checksum);
        put_u16(page, page::FLAGS, self.flags);
        put_u16(page, page::LOWER, lower as u16);
        put_u16(page, page::UPPER, self.upper);
        put_u16(page, page::SPECIAL, PAGE_BYTES as u16);
        put_u16(page, page::SIZE_AND_VERSION, PAGE_BYTES as u16 | page::LAYOUT_VERSION);
        put_u32(page, page::PRUNE_XID, self.prune_xid);
        for (place, line) in page[page::HEADER_BYTES..].as_chunks_mut().0.iter_mut().zip(lines) {
            *place = line.to_bits().to_le_bytes();
        }
        Ok(())
    }
}

/// What comes before a tuple's null bitmap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TupleHeader {
    pub xmin: u32,
    pub xmax: u32,
    pub command: u32,
    /// The tuple's own address, until it is updated.
    pub next_version: HeapAddress,
    pub infomask2: u16,
    pub infomask: u16,
    pub columns_offset: u8,
}

impl TupleHeader {
    /// Appends the header. The rest of the tuple must follow.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut bytes = [0; FIXED_BYTES];
        put_u32(&mut bytes, XMIN, self.xmin);
        put_u32(&mut bytes, XMAX, self.xmax);
        put_u32(&mut bytes, COMMAND, self.command);
        let HeapAddress { block, slot } = self.next_version;
        page::put_address(&mut bytes, NEXT_VERSION, block, slot);
        put_u16(&mut bytes, INFOMASK2, self.infomask2);
        put_u16(&mut bytes, INFOMASK, self.infomask);
        bytes[COLUMNS_OFFSET] = self.columns_offset;
        out.extend_from_slice(&bytes);
    }

    /// Makes `out` the whole tuple, from attributes as [`super::Attributes::read_stored`] gives
    /// them. Those past the header's count are ignored.
    #[inline]
    pub fn form<'a>(
        &self,
        attributes: impl Iterator<Item = (Layout, &'a [u8])>,
        out: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let count = usize::from(self.infomask2 & ATTRIBUTE_COUNT);
        let bitmap_bytes = if self.infomask & HAS_NULLS == 0 { 0 } else { count.div_ceil(8) };
        if usize::from(self.columns_offset) < FIXED_BYTES + bitmap_bytes {
            return Err(Malformed("a tuple's columns begin inside its header"));
        }
        out.clear();
        self.write(out);
        out.resize(self.columns_offset.into(), 0);
        for (index, (layout, stored)) in attributes.take(count).enumerate() {
            if bitmap_bytes > 0 && !stored.is_empty() {
                out[FIXED_BYTES + index / 8] |= 1 << (index % 8);
            }
            if layout.aligns(stored) {
                out.resize(layout.align(out.len()), 0);
            }
            out.extend_from_slice(stored);
        }
        Ok(())
    }
}

impl<'a> Tuple<'a> {
    pub fn header(self) -> TupleHeader {
        let half = |index: usize| get_u16(self.0, NEXT_VERSION + 2 * index);
        let block = u32::from(half(0)) << 16 | u32::from(half(1));
        TupleHeader {
            xmin: self.xmin(),
            xmax: self.xmax(),
            command: get_u32(self.0, COMMAND),
            next_version: HeapAddress { block, slot: half(2) },
            infomask2: get_u16(self.0, INFOMASK2),
            infomask: self.infomask(),
            columns_offset: self.0[COLUMNS_OFFSET],
        }
    }

    pub fn bytes(self) -> &'a [u8] {
        self.0
    }

    /// All that follows [`Tuple::header`].
    pub fn body(self) -> &'a [u8] {
        &self.0[FIXED_BYTES..]
    }
}
