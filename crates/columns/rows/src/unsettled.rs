//! The blocks of one table whose visible rows the commit of an open transaction would change.

use std::collections::BTreeMap;

use pgformat::relation::BlockNumber;
use pgformat::state::{ClusterState, Xid};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// A batch job can have millions of subtransactions. Beyond this many entries, neighbours are merged.
const ENTRIES_MAX: usize = 1024;

/// Beyond this many, those are merged that wait for the same few blocks. A job may write thousands of tables.
const ENTRIES_APART_MAX: usize = 64;
const SHARED_BLOCKS_MAX: u64 = 4;

/// Any commit in a merged entry has all its blocks read again, so it may have this many, or else
/// one in [`MERGED_SHARE`] of the table's unsettled blocks.
const MERGED_BLOCKS: u64 = 512;
const MERGED_SHARE: u64 = 32;

/// In one table. Each has the table's changed blocks compared once more.
const FORESEEN_MAX: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Unsettled {
    pub(crate) blocks: BTreeMap<Xids, RoaringBitmap>,
    /// Large transactions whose rows the reader holds ahead of their commits.
    pub(crate) foreseen: BTreeMap<Xid, Foreseen>,
}

/// One transaction, or a range in which there are some that the blocks wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Xids {
    pub(crate) first: Xid,
    pub(crate) last: Xid,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Foreseen {
    /// The reader knows all that the commit would do to these blocks.
    Blocks(RoaringBitmap),
    /// Its rows could not be read or kept. They are read after the commit, as any others are.
    Never,
}

/// A large transaction's blocks: those that are foreseen, and those that are still to be.
pub struct Prospect {
    pub xid: Xid,
    pub known: RoaringBitmap,
    pub backlog: RoaringBitmap,
}

impl Xids {
    pub fn one(xid: Xid) -> Xids {
        Xids { first: xid, last: xid }
    }

    pub fn is_any_open(self, state: &ClusterState) -> bool {
        // Of a job's subtransactions, those that were rolled back may be at either end.
        state.is_open(self.last) || (self.first.0..self.last.0).any(|xid| state.is_open(Xid(xid)))
    }
}

impl Unsettled {
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.foreseen.is_empty()
    }

    pub fn add(&mut self, xid: Xid, block: BlockNumber) {
        self.blocks.entry(Xids::one(xid)).or_default().insert(block);
    }

    /// All the transactions that are being foreseen, and others that have written so many blocks.
    pub fn worth_foreseeing(&self, blocks_min: u64) -> Vec<Prospect> {
        let none = RoaringBitmap::new();
        let prospect = |xid, known: &RoaringBitmap| {
            let written = self.blocks.get(&Xids::one(xid)).unwrap_or(&none);
            Prospect { xid, known: known.clone(), backlog: written - known }
        };
        let begun = self.foreseen.iter().filter_map(|(xid, foreseen)| match foreseen {
            Foreseen::Blocks(known) => Some(prospect(*xid, known)),
            Foreseen::Never => None,
        });
        let mut prospects = Vec::from_iter(begun);
        let is_new = |(xids, blocks): &(&Xids, &RoaringBitmap)| {
            xids.first == xids.last
                && blocks.len() >= blocks_min
                && !self.foreseen.contains_key(&xids.first)
        };
        let new =
            self.blocks.iter().filter(is_new).take(FORESEEN_MAX.saturating_sub(prospects.len()));
        prospects.extend(new.map(|(xids, _)| prospect(xids.first, &none)));
        prospects.sort_by_key(|prospect| prospect.xid);
        prospects
    }

    pub fn extend(&mut self, more: Unsettled) {
        for (xids, blocks) in more.blocks {
            *self.blocks.entry(xids).or_default() |= blocks;
        }
        for (xid, more) in more.foreseen {
            let known = self.foreseen.entry(xid).or_insert(Foreseen::Blocks(RoaringBitmap::new()));
            match (known, more) {
                (Foreseen::Blocks(known), Foreseen::Blocks(more)) => *known |= more,
                (known, _) => *known = Foreseen::Never,
            }
        }
        self.bound();
    }

    /// Trades exactness for size. That only ever has more blocks read than need be.
    pub fn bound(&mut self) {
        if self.blocks.len() > ENTRIES_MAX {
            self.merge_neighbours();
        } else if self.blocks.len() > ENTRIES_APART_MAX {
            self.merge_where(|own, next| own.len() <= SHARED_BLOCKS_MAX && next.is_subset(own));
        }
        // As runs, the blocks of a load of any size take a few bytes.
        let foreseen = self.foreseen.values_mut().filter_map(|foreseen| match foreseen {
            Foreseen::Blocks(blocks) => Some(blocks),
            Foreseen::Never => None,
        });
        self.blocks.values_mut().chain(foreseen).for_each(|blocks| _ = blocks.optimize());
    }

    pub(crate) fn merge_neighbours(&mut self) {
        let total: u64 = self.blocks.values().map(RoaringBitmap::len).sum();
        let blocks_max = MERGED_BLOCKS.max(total / MERGED_SHARE);
        self.merge_where(|own, next| own.len() + next.len() <= blocks_max);
    }

    fn merge_where(&mut self, fit: impl Fn(&RoaringBitmap, &RoaringBitmap) -> bool) {
        let mut merged: Vec<(Xids, RoaringBitmap)> = Vec::new();
        let is_apart = |xids: &Xids| self.foreseen.contains_key(&xids.first);
        for (xids, blocks) in std::mem::take(&mut self.blocks) {
            match merged.last_mut() {
                Some((earlier, own))
                    if fit(own, &blocks) && !is_apart(earlier) && !is_apart(&xids) =>
                {
                    earlier.last = earlier.last.max(xids.last);
                    *own |= blocks;
                }
                _ => merged.push((xids, blocks)),
            }
        }
        for (xids, blocks) in merged {
            *self.blocks.entry(xids).or_default() |= blocks;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        #[test]
        fn it_stays_small_and_forgets_no_block(
            pairs in prop::collection::vec((3..20_000u64, 0..50_000u32), 0..20_000),
        ) {
            let mut unsettled = Unsettled::default();
            for piece in pairs.chunks(700) {
                let mut more = Unsettled::default();
                piece.iter().for_each(|&(xid, block)| more.add(Xid(xid), block));
                unsettled.extend(more);
                prop_assert!(unsettled.blocks.len() <= ENTRIES_MAX);
            }
            for (xid, block) in pairs {
                let mut entries = unsettled.blocks.iter();
                let has_it = |(xids, blocks): (&Xids, &RoaringBitmap)| {
                    (xids.first.0..=xids.last.0).contains(&xid) && blocks.contains(block)
                };
                prop_assert!(entries.any(has_it));
            }
        }
    }

    #[test]
    fn a_large_transaction_is_not_merged_with_small_ones() {
        let mut unsettled = Unsettled::default();
        (0..100_000).for_each(|block| unsettled.add(Xid(1000), block));
        (3..3000).for_each(|xid| unsettled.add(Xid(xid), 7));
        unsettled.bound();
        assert!(unsettled.blocks.len() < 10);
        assert_eq!(unsettled.blocks[&Xids::one(Xid(1000))].len(), 100_000);
    }
}
