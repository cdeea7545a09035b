//! Finds a value's chunks in a TOAST relation's index: a btree on (value, chunk number).
//!
//! The pages are all of one position, but that may lie between the records of a split or of a page's
//! deletion. A search that lands too far left is right anyway, because it goes on to the right until
//! it sees a greater value.

use crate::heap::{HeapAddress, Malformed};
use crate::page::{HEADER_BYTES, Page, PageBytes};
use crate::record::Reader;
use crate::relation::{BlockNumber, Oid};

const META_BLOCK: BlockNumber = 0;
const META_MAGIC: u32 = 0x0005_3162;

// In a page's flags.
const LEAF: u16 = 1 << 0;
const DELETED: u16 = 1 << 2;
const HALF_DEAD: u16 = 1 << 4;

/// In an entry's size: the address is not one of a heap tuple.
const ADDRESS_REUSED: u16 = 0x2000;
/// In a reused address's slot: the entry has a list of addresses, and the rest of the slot counts them.
const POSTING_LIST: u16 = 0x2000;
const POSTING_COUNT: u16 = 0x0FFF;

/// Far more than the entries of the largest value fill, so only a cycle leads past it.
const PAGES_MAX: u32 = 1 << 20;

/// A search that asks its caller for one page after another.
pub struct IndexSearch {
    value: Oid,
    block: BlockNumber,
    pages_seen: u32,
    found: Vec<HeapAddress>,
}

pub enum Progress {
    Searching(IndexSearch),
    /// In the order of the chunks. Entries that vacuum has not yet removed are among them.
    Found(Vec<HeapAddress>),
}

impl IndexSearch {
    pub fn new(value: Oid) -> IndexSearch {
        IndexSearch { value, block: META_BLOCK, pages_seen: 0, found: Vec::new() }
    }

    /// The page that [`IndexSearch::step`] must be given.
    pub fn block(&self) -> BlockNumber {
        self.block
    }

    pub fn step(mut self, page: &PageBytes) -> Result<Progress, Malformed> {
        self.pages_seen += 1;
        if self.pages_seen > PAGES_MAX {
            return Err(Malformed("an index has a cycle"));
        }
        self.block = if self.block == META_BLOCK { root(page)? } else { self.visit(page)? };
        let is_done = self.block == META_BLOCK;
        Ok(if is_done { Progress::Found(self.found) } else { Progress::Searching(self) })
    }

    /// Returns the next block to visit. As on the pages, the metapage's stands for none.
    fn visit(&mut self, page: &PageBytes) -> Result<BlockNumber, Malformed> {
        let page = Page::new(page)?;
        let mut special = Reader::new(page.special());
        let (_left, right, _level) = (special.u32()?, special.u32()?, special.u32()?);
        let flags = special.u16()?;
        if flags & (DELETED | HALF_DEAD) != 0 {
            return Ok(right);
        }
        // All pages but the last of a level begin with an upper bound of their keys.
        let upper_bound = (right != META_BLOCK).then(|| key(page.item(1)?)).transpose()?;
        if upper_bound.is_some_and(|bound| bound < self.value) {
            return Ok(right);
        }
        let first = 1 + u16::from(upper_bound.is_some());

        if flags & LEAF == 0 {
            // An inner page's first entry has no key.
            let slot = self.first_not_below(&page, first + 1)? - 1;
            return Ok(address(&mut Reader::new(page.item(slot)?))?.block);
        }
        for slot in self.first_not_below(&page, first)?..=page.slots() {
            if key(page.item(slot)?)? != self.value {
                return Ok(META_BLOCK);
            }
            self.add_addresses(page.item(slot)?)?;
        }
        Ok(if upper_bound == Some(self.value) { right } else { META_BLOCK })
    }

    fn first_not_below(&self, page: &Page<&PageBytes>, first: u16) -> Result<u16, Malformed> {
        let (mut low, mut high) = (first, page.slots() + 1);
        while low < high {
            let middle = low.midpoint(high);
            if key(page.item(middle)?)? < self.value { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }

    fn add_addresses(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let own = address(&mut Reader::new(entry))?;
        let Some(start) = posting_list(entry) else {
            self.found.push(own);
            return Ok(());
        };
        let mut list = Reader::new(&entry[start..]);
        for _ in 0..own.slot & POSTING_COUNT {
            self.found.push(address(&mut list)?);
        }
        Ok(())
    }
}

/// Where in a btree's entry the list of addresses begins, if it has one.
pub fn posting_list(entry: &[u8]) -> Option<usize> {
    let mut header = Reader::new(entry);
    let own = address(&mut header).ok()?;
    let has_list = header.u16().ok()? & ADDRESS_REUSED != 0 && own.slot & POSTING_LIST != 0;
    Some(own.block as usize).filter(|&start| has_list && start < entry.len())
}

fn root(metapage: &PageBytes) -> Result<BlockNumber, Malformed> {
    let mut meta = Reader::new(&metapage[HEADER_BYTES..]);
    let (magic, _version, root) = (meta.u32()?, meta.u32()?, meta.u32()?);
    if magic == META_MAGIC { Ok(root) } else { Err(Malformed("an index has no metapage")) }
}

fn key(entry: &[u8]) -> Result<Oid, Malformed> {
    let mut entry = Reader::new(entry);
    entry.skip(8)?; // The address and the size.
    Ok(entry.u32()?)
}

fn address(reader: &mut Reader) -> Result<HeapAddress, Malformed> {
    let (high, low) = (u32::from(reader.u16()?), u32::from(reader.u16()?));
    Ok(HeapAddress { block: high << 16 | low, slot: reader.u16()? })
}
