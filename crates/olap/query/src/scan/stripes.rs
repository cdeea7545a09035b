//! The rows of a table that are in one node's share.
//!
//! They go by their addresses. At one position those are the same on every node, whichever rows its
//! cut has in which files, and whichever are in its tail.

use std::ops::Range;

use datafusion::arrow::array::BooleanBufferBuilder;
use datafusion::arrow::buffer::BooleanBuffer;
use lake::{AddressMap, DataFile};
use pageclient::STRIPE_BLOCKS;
use rows::{HeapAddress, TableId};

#[derive(Clone)]
pub struct Stripes {
    pub share: sql::Share,
    /// Added to each stripe's number, or all small partitions would be the first node's.
    offset: u64,
    blocks: u32,
}

impl Stripes {
    pub fn new(share: &sql::Share, table: TableId) -> Stripes {
        Stripes {
            offset: crc32c::crc32c(&table.oid.to_le_bytes()).into(),
            blocks: if share.is_by_page { 1 } else { STRIPE_BLOCKS },
            share: share.clone(),
        }
    }

    pub fn may_be_in(&self, file: &DataFile) -> bool {
        (self.stripe(file.first_address)..=self.stripe(file.last_address)).any(|it| self.has(it))
    }

    pub fn are_among(&self, addresses: &AddressMap, rows: &Range<usize>) -> bool {
        addresses.spans(rows.clone(), self.blocks).any(|(stripe, _)| self.has(stripe))
    }

    /// A bit for each of these rows of a file.
    pub fn among(&self, addresses: &AddressMap, rows: Range<usize>) -> BooleanBuffer {
        self.mask(addresses.spans(rows, self.blocks))
    }

    pub fn at(&self, addresses: &[u64]) -> BooleanBuffer {
        let stripe = |address: &u64| self.stripe(HeapAddress::from_bits(*address));
        let spans = addresses.chunk_by(|a, b| stripe(a) == stripe(b));
        self.mask(spans.map(|span| (stripe(&span[0]), span.len())))
    }

    pub fn has_block(&self, block: u32) -> bool {
        self.has(block / self.blocks)
    }

    fn mask(&self, spans: impl Iterator<Item = (u32, usize)>) -> BooleanBuffer {
        let mut mask = BooleanBufferBuilder::new(0);
        spans.for_each(|(stripe, rows)| mask.append_n(rows, self.has(stripe)));
        mask.finish()
    }

    fn stripe(&self, address: HeapAddress) -> u32 {
        address.block / self.blocks
    }

    fn has(&self, stripe: u32) -> bool {
        self.share.has(self.offset + u64::from(stripe))
    }
}
