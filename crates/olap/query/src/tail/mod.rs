//! What has happened to one table since a cut: the rows that were born and still live, and the
//! addresses at which a row has ended.
//!
//! A tail is a value. A clone shares all its rows, and is what a query reads while the original moves
//! on. Small pieces are merged as they come, so its shape depends on how much it holds, and not on how
//! many steps brought it there.

mod ended;
mod part;
mod space;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use itertools::Itertools;
use rows::{Batch, Changes, HeapAddress};

use ended::{ENTRY_BYTES, Ended};
pub use part::{Part, without_dead_bytes};
pub use space::Space;

#[derive(Clone, Default)]
pub struct Tail {
    /// The last step that sent the table whole. The cut's files of it no longer count.
    reset_at: Option<Lsn>,
    /// Oldest first, as are the parts.
    ended: Vec<Arc<Ended>>,
    parts: Vec<Part>,
    /// How many ended addresses the last attempt to condense them left.
    condensed_to: usize,
}

impl Tail {
    pub fn reset(step: Lsn) -> Tail {
        Tail { reset_at: Some(step), ..Tail::default() }
    }

    /// Takes in one piece of the step that ends at `step`.
    pub fn apply(
        &mut self,
        step: Lsn,
        ended: Vec<HeapAddress>,
        born: Batch,
        space: &Space,
    ) -> Result<()> {
        if !ended.is_empty() {
            self.end_rows(&ended, Some(step), space)?;
            self.add_ended(Ended::new(ended, step, space)?.into(), space)?;
        }
        if !born.is_empty() {
            self.add_part(Part::new(born, step, space)?, space)?;
        }
        Ok(())
    }

    /// Takes in one piece of what an open transaction's commit would do. A row that it adds and then
    /// takes back leaves no trace, since another's row may come to have that address.
    pub fn foresee(
        &mut self,
        doomed: Vec<HeapAddress>,
        changes: Option<Changes>,
        space: &Space,
    ) -> Result<()> {
        if !doomed.is_empty() {
            self.add_ended(Ended::new(doomed, Lsn::MAX, space)?.into(), space)?;
        }
        let Some(Changes { ended, born, .. }) = changes else { return Ok(()) };
        self.end_rows(&ended, Some(Lsn::MAX), space)?;
        if born.is_empty() {
            return Ok(());
        }
        let part = Part::new(born, Lsn::MAX, space)?;
        if space.is_too_tight_to_merge(part.value_bytes()) {
            self.parts.push(part);
            return Ok(());
        }
        let unmerged = [&self.parts[..], std::slice::from_ref(&part)].concat();
        // A merge needs room for a second copy. Lacking that is no reason to read them all again.
        self.add_part(part, space).or_else(|error| {
            self.parts = unmerged;
            if error.is::<crate::spill::Full>() { Ok(()) } else { Err(error) }
        })
    }

    /// Lets what was foreseen happen, in the step that ends at `step`. No value is copied.
    pub fn append(&mut self, foreseen: Tail, step: Lsn, space: &Space) -> Result<()> {
        for doomed in &foreseen.ended {
            self.end_rows(&doomed.addresses, Some(step), space)?;
            self.add_ended(doomed.in_step(step, space)?.into(), space)?;
        }
        for part in foreseen.parts.into_iter().map(|part| part.born_in(step)) {
            match space.is_too_tight_to_merge(part.value_bytes()) {
                true => self.parts.push(part),
                false => self.add_part(part, space)?,
            }
        }
        Ok(())
    }

    /// The same table on a newer cut. `bridge` leads from that cut to `step`, which is one of this
    /// tail's own steps.
    pub fn rebased(&self, mut bridge: Tail, step: Lsn, space: &Space) -> Result<Tail> {
        if self.is_reset_after(step) {
            return Ok(self.clone());
        }
        for ended in &self.ended {
            if let Some(later) = ended.after(step, space)? {
                bridge.end_rows(&later.addresses, None, space)?;
                bridge.add_ended(later, space)?;
            }
        }
        for part in &self.parts {
            if let Some(later) = part.born_after(step, space)? {
                bridge.add_part(later, space)?;
            }
        }
        Ok(bridge)
    }

    /// Whether room for addresses is getting short, and its ended ones take much and have grown.
    pub fn is_worth_condensing(&self, space: &Space) -> bool {
        let (account, count) = (&space.addresses, self.ended_count());
        account.bytes() > account.bytes_max / 4
            && (count * ENTRY_BYTES) as u64 > account.bytes_max / 32
            && count > self.condensed_to + self.condensed_to / 4
    }

    /// The addresses that may mask a row of the cut. Ascending, each once.
    pub fn masking(&self) -> Vec<HeapAddress> {
        let lists = self.ended.iter().filter(|_| !self.is_reset());
        lists.map(|ended| ended.addresses.iter().copied()).kmerge().dedup().collect()
    }

    /// Keeps only the `needed` ended addresses: those of [`Tail::masking`] at which the cut has a live row.
    /// The others are of rows that were born after the cut, and only a bridge to a step in between needs
    /// them. Says whether it did, which it does if that frees half. No such bridge may then be crossed.
    pub fn condense(&mut self, needed: Vec<HeapAddress>, step: Lsn, space: &Space) -> bool {
        let is_worth_it = needed.len() <= self.ended_count() / 2;
        if is_worth_it {
            let ended = Ended::condensed(needed, step, space);
            self.ended = Vec::from_iter((!ended.addresses.is_empty()).then(|| ended.into()));
        }
        self.condensed_to = self.ended_count();
        is_worth_it
    }

    fn ended_count(&self) -> usize {
        self.ended.iter().map(|ended| ended.addresses.len()).sum()
    }

    pub fn is_reset(&self) -> bool {
        self.reset_at.is_some()
    }

    pub fn is_reset_after(&self, step: Lsn) -> bool {
        self.reset_at > Some(step)
    }

    pub fn is_empty(&self) -> bool {
        !self.is_reset() && self.ended.is_empty() && self.parts.is_empty()
    }

    pub fn rows(&self) -> usize {
        self.parts.iter().map(Part::live_rows).sum()
    }

    /// Ascending lists, which may overlap.
    pub fn ended(&self) -> Vec<Arc<[HeapAddress]>> {
        self.ended.iter().map(|ended| ended.addresses.clone()).collect()
    }

    /// Every address at which it adds or ends a row.
    pub fn addresses(&self) -> impl Iterator<Item = HeapAddress> {
        let born = self.parts.iter().flat_map(Part::addresses).copied().map(HeapAddress::from_bits);
        born.chain(self.ended.iter().flat_map(|ended| ended.addresses.iter().copied()))
    }

    pub fn parts(&self) -> Vec<Part> {
        self.parts.clone()
    }

    fn end_rows(
        &mut self,
        addresses: &[HeapAddress],
        step: Option<Lsn>,
        space: &Space,
    ) -> Result<()> {
        for part in &mut self.parts {
            part.end_rows(addresses, step, space)?;
        }
        self.parts.retain(|part| part.live_rows() > 0);
        Ok(())
    }

    fn add_ended(&mut self, mut newer: Arc<Ended>, space: &Space) -> Result<()> {
        while let Some(older) = self.ended.pop_if(|older| older.is_worth_merging(&newer)) {
            newer = older.merged(&newer, space)?.into();
        }
        self.ended.push(newer);
        Ok(())
    }

    fn add_part(&mut self, mut newer: Part, space: &Space) -> Result<()> {
        while let Some(older) = self.parts.pop_if(|older| older.is_worth_merging(&newer)) {
            newer = Part::merged(&[&older, &newer], space)?;
        }
        self.parts.push(newer);
        Ok(())
    }
}

/// A piece is merged into the one before it once it is this near to it in size. Sizes then fall
/// geometrically, so there are few pieces, and each row is copied a logarithmic number of times.
fn is_of_a_size(older: usize, newer: usize) -> bool {
    older <= 2 * newer
}
