//! How relations are cut into stripes, and which shard holds each.
//!
//! Stored data depends on both, so neither can change without a new storage format.

use std::fmt;
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::relation::{BlockNumber, PageId, RelFork};

/// 64 MB of pages.
pub const STRIPE_BLOCKS: BlockNumber = 8192;

/// Consecutive blocks of one fork: the unit of sharding and of imaging.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stripe {
    pub relation: RelFork,
    pub number: u32,
}

impl Stripe {
    pub fn of(page: PageId) -> Stripe {
        Stripe { relation: page.relation, number: page.block / STRIPE_BLOCKS }
    }

    /// The stripes of a fork that has this many blocks.
    pub fn all(relation: RelFork, blocks: BlockNumber) -> impl Iterator<Item = Stripe> {
        (0..blocks.div_ceil(STRIPE_BLOCKS)).map(move |number| Stripe { relation, number })
    }

    pub fn first_block(self) -> BlockNumber {
        self.number.saturating_mul(STRIPE_BLOCKS)
    }

    /// All that it can have.
    pub fn pages(self) -> RangeInclusive<PageId> {
        let page = |offset| self.relation.page(self.first_block().saturating_add(offset));
        page(0)..=page(STRIPE_BLOCKS - 1)
    }

    /// The stripe's blocks, when its fork has `fork_blocks` in all.
    pub fn blocks(self, fork_blocks: BlockNumber) -> Range<BlockNumber> {
        let first = self.first_block();
        first..first.saturating_add(STRIPE_BLOCKS).min(fork_blocks).max(first)
    }

    /// A relation's stripes go round the shards. The database plays no part, so that a copied
    /// database finds each of its source's stripes on the same shard.
    pub fn shard(self, shards: u32) -> u32 {
        // PostgreSQL hands out file numbers in regular steps, which a plain remainder would follow.
        let first = self.relation.file.number.wrapping_mul(0x9E37_79B1) >> 16;
        first.wrapping_add(self.number) % shards.max(1)
    }
}

impl fmt::Display for Stripe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "stripe {} of {}", self.number, self.relation)
    }
}
