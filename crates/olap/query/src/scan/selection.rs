//! Some of a table's rows, chosen by their addresses.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::buffer::BooleanBuffer;
use lake::{AddressMap, DataFile};
use roaring::RoaringBitmap;
use rows::HeapAddress;
use sql::Blocks;

use super::Stripes;

#[derive(Clone)]
pub enum Selection {
    /// Other nodes read the rest.
    Stripes(Stripes),
    /// The query asks for no others.
    Blocks(Range<u32>),
    /// Each block has this chance, and the same luck in every file and in the tail.
    Sample(f64, RandomState),
    /// A total has yet to learn what became of these.
    Listed(Arc<RoaringBitmap>),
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
            Selection::Listed(blocks) => {
                blocks.range(file.first_address.block..=file.last_address.block).next().is_some()
            }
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
            Selection::Listed(blocks) => {
                addresses.spans(rows.clone(), 1).any(|(block, _)| blocks.contains(block))
            }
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
            Selection::Listed(blocks) => blocks.contains(block),
            Selection::Sample(chance, luck) => {
                (luck.hash_one(block) as f64) < chance * u64::MAX as f64
            }
        }
    }

    /// A bit for each.
    pub fn at(&self, addresses: &[u64]) -> BooleanBuffer {
        match self {
            Selection::Stripes(own) => own.at(addresses),
            _ => {
                let is_chosen = |bits: &u64| self.has_block(HeapAddress::from_bits(*bits).block);
                addresses.iter().map(is_chosen).collect()
            }
        }
    }
}
