//! Some of a table's rows, chosen by their addresses.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use datafusion::arrow::buffer::BooleanBuffer;
use lake::{AddressMap, DataFile};
use rows::HeapAddress;
use sql::Blocks;

use super::Stripes;
use crate::tail::Part;

#[derive(Clone)]
pub enum Selection {
    /// Other nodes read the rest.
    Stripes(Stripes),
    /// The query asks for no others.
    Blocks(Range<u32>),
    /// Each block has this chance, and the same luck in every file and in the tail.
    Sample(f64, RandomState),
}

impl Selection {
    pub fn of(blocks: Blocks) -> Selection {
        match blocks {
            Blocks::Within(range) => Selection::Blocks(range),
            Blocks::Drawn(chance) => Selection::Sample(chance, RandomState::new()),
        }
    }

    pub fn may_be_in(&self, file: &DataFile) -> bool {
        match self {
            Selection::Stripes(own) => own.may_be_in(file),
            Selection::Sample(..) => true,
            Selection::Blocks(blocks) => {
                file.first_address.block < blocks.end && blocks.start <= file.last_address.block
            }
        }
    }

    /// A file's addresses ascend.
    pub fn may_be_among(&self, addresses: &AddressMap, rows: &Range<usize>) -> bool {
        let block_of = |row| addresses.spans(row..row + 1, 1).map(|(block, _)| block);
        match self {
            Selection::Stripes(own) => own.are_among(addresses, rows),
            Selection::Sample(..) => true,
            Selection::Blocks(blocks) => {
                !rows.is_empty()
                    && block_of(rows.start).all(|first| first < blocks.end)
                    && block_of(rows.end - 1).all(|last| blocks.start <= last)
            }
        }
    }

    /// A bit for each of these rows of a file.
    pub fn among(&self, addresses: &AddressMap, rows: Range<usize>) -> BooleanBuffer {
        match self {
            Selection::Stripes(own) => own.among(addresses, rows),
            _ => {
                let bits = |(block, count)| std::iter::repeat_n(self.has_block(block), count);
                addresses.spans(rows, 1).flat_map(bits).collect()
            }
        }
    }

    /// Whether the query asks for it, whichever node reads it.
    fn has_block(&self, block: u32) -> bool {
        match self {
            Selection::Stripes(_) => true,
            Selection::Blocks(blocks) => blocks.contains(&block),
            Selection::Sample(chance, luck) => {
                (luck.hash_one(block) as f64) < chance * u64::MAX as f64
            }
        }
    }

    pub fn in_tail(&self, part: &Part) -> BooleanBuffer {
        match self {
            Selection::Stripes(own) => own.in_tail(part),
            _ => {
                let is_chosen = |bits: &u64| self.has_block(HeapAddress::from_bits(*bits).block);
                part.addresses().iter().map(is_chosen).collect()
            }
        }
    }
}
