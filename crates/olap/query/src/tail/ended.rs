//! A list of the addresses at which rows have ended.

use std::sync::Arc;

use base::Lsn;
use itertools::{EitherOrBoth, Itertools};
use rows::HeapAddress;

use super::is_of_a_size;
use super::space::Space;
use crate::account::Charge;
use crate::spill::Full;

/// Queries wait for a merge, so none may take long.
const MERGED_ADDRESSES_MAX: usize = 1 << 19;

pub const ENTRY_BYTES: usize = size_of::<HeapAddress>() + size_of::<Lsn>();

pub struct Ended {
    /// Ascending, each once.
    pub addresses: Arc<[HeapAddress]>,
    /// For each address, the last step in which a row there ended.
    steps: Vec<Lsn>,
    _charge: Charge,
}

impl Ended {
    pub fn new(addresses: Vec<HeapAddress>, step: Lsn, space: &Space) -> Result<Ended, Full> {
        Ended::of(addresses.into_iter().map(|address| (address, step)), space)
    }

    fn of(entries: impl Iterator<Item = (HeapAddress, Lsn)>, space: &Space) -> Result<Ended, Full> {
        let (addresses, steps): (Vec<_>, Vec<_>) = entries.unzip();
        let charge = space.charge_addresses(size_of_val(&*addresses) + size_of_val(&*steps))?;
        Ok(Ended { addresses: addresses.into(), steps, _charge: charge })
    }

    pub fn in_step(&self, step: Lsn, space: &Space) -> Result<Ended, Full> {
        Ended::of(self.addresses.iter().map(|address| (*address, step)), space)
    }

    /// It may overdraw the room, since it takes the place of lists that are larger.
    pub fn condensed(addresses: Vec<HeapAddress>, step: Lsn, space: &Space) -> Ended {
        let _charge = space.addresses.charge(addresses.len() * ENTRY_BYTES);
        Ended { steps: vec![step; addresses.len()], addresses: addresses.into(), _charge }
    }

    fn entries(&self) -> impl Iterator<Item = (HeapAddress, Lsn)> {
        self.addresses.iter().copied().zip(self.steps.iter().copied())
    }

    pub fn is_worth_merging(&self, newer: &Ended) -> bool {
        let (older, newer) = (self.steps.len(), newer.steps.len());
        is_of_a_size(older, newer) && older + newer <= MERGED_ADDRESSES_MAX
    }

    /// A hot row goes round a few addresses, and each is kept once.
    pub fn merged(&self, newer: &Ended, space: &Space) -> Result<Ended, Full> {
        let pairs = self.entries().merge_join_by(newer.entries(), |a, b| a.0.cmp(&b.0));
        Ended::of(pairs.map(|pair: EitherOrBoth<_>| pair.reduce(Ord::max)), space)
    }

    /// The addresses at which a row ended after `step`, if there are any.
    pub fn after(self: &Arc<Self>, step: Lsn, space: &Space) -> Result<Option<Arc<Ended>>, Full> {
        Ok(match self.steps.iter().filter(|ended| **ended > step).count() {
            0 => None,
            count if count == self.steps.len() => Some(self.clone()),
            _ => Some(Ended::of(self.entries().filter(|(_, ended)| *ended > step), space)?.into()),
        })
    }
}
