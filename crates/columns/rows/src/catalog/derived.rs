//! Knows which objects were made from which rows, and how much each may take.
//!
//! An object is made again when a row is touched under its own oid, or under any that was looked up
//! for it. What it then is follows from the rows alone, and not from the steps that led there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use pgformat::relation::Oid;

use super::scan::Touched;
use crate::Error;

/// A few bytes in a catalog can stand for gigabytes: a constant such as `1e131071`, or the labels of
/// an enum in each of 1,600 columns. Any object may make this much of them.
const SMALL_BYTES_MAX: usize = 64 << 10;
/// One that needs more may have this much,
const LARGE_BYTES_MAX: usize = 4 << 20;
/// as long as its owner's large objects with lower oids have taken less than this.
const OWNER_BYTES_MAX: usize = 128 << 20;

/// How an object was made.
pub struct Trace {
    pub owner: Oid,
    pub reads: BTreeSet<Oid>,
    pub spent_bytes: usize,
    /// Some of it was left out for want of bytes.
    pub is_cut_short: bool,
}

#[derive(Clone, Default)]
pub struct Derived {
    /// Each object's owner, and what was looked up for it.
    sources: OrdMap<Oid, (Oid, Arc<[Oid]>)>,
    /// What was looked up, and for which object.
    readers: OrdSet<(Oid, Oid)>,
    /// By owner and oid, with what it took if it was let.
    large: OrdMap<(Oid, Oid), Option<usize>>,
}

type Make<'a, T> = dyn FnMut(Oid, usize) -> Result<(T, Trace), Error> + 'a;

impl Derived {
    /// `make` is given an oid and a number of bytes. All that it has made comes back.
    pub fn refresh<T>(
        &mut self,
        touched: &Touched,
        make: &mut Make<T>,
    ) -> Result<BTreeMap<Oid, T>, Error> {
        let readers = touched.iter().flat_map(|oid| self.readers_of(*oid));
        let stale: BTreeSet<_> = readers.chain(touched.iter().copied()).collect();
        let (mut made, mut owners) = (BTreeMap::new(), BTreeSet::new());
        for oid in stale {
            made.insert(oid, self.remake(oid, false, make, &mut owners)?);
        }
        for owner in owners {
            let large = self.large.clone();
            let mut total = 0;
            for (&(_, oid), taken) in large.range((owner, 0)..=(owner, Oid::MAX)) {
                let may_be_large = total < OWNER_BYTES_MAX;
                if may_be_large != taken.is_some() {
                    made.insert(oid, self.remake(oid, may_be_large, make, &mut BTreeSet::new())?);
                }
                total += self.large[&(owner, oid)].unwrap_or(0);
            }
        }
        Ok(made)
    }

    /// Adds to `owners` those whose large objects this changes.
    fn remake<T>(
        &mut self,
        oid: Oid,
        may_be_large: bool,
        make: &mut Make<T>,
        owners: &mut BTreeSet<Oid>,
    ) -> Result<T, Error> {
        let (mut object, Trace { owner, mut reads, is_cut_short, .. }) =
            make(oid, SMALL_BYTES_MAX)?;
        let mut taken = None;
        if is_cut_short && may_be_large {
            let trace;
            (object, trace) = make(oid, LARGE_BYTES_MAX)?;
            reads.extend(trace.reads);
            taken = Some(trace.spent_bytes);
        }
        reads.remove(&oid);

        let (old_owner, old_reads) = self.sources.remove(&oid).unwrap_or_default();
        owners.extend(self.large.remove(&(old_owner, oid)).map(|_| old_owner));
        if is_cut_short {
            self.large.insert((owner, oid), taken);
            owners.insert(owner);
        }
        for read in old_reads.iter().filter(|read| !reads.contains(read)) {
            self.readers.remove(&(*read, oid));
        }
        for read in reads.iter().filter(|read| old_reads.binary_search(read).is_err()) {
            self.readers.insert((*read, oid));
        }
        if is_cut_short || !reads.is_empty() {
            self.sources.insert(oid, (owner, reads.into_iter().collect()));
        }
        Ok(object)
    }

    pub fn is_read(&self, oid: Oid) -> bool {
        self.readers_of(oid).next().is_some()
    }

    pub fn reads_of(&self, oid: Oid) -> &[Oid] {
        self.sources.get(&oid).map_or(&[], |(_, reads)| reads)
    }

    fn readers_of(&self, oid: Oid) -> impl Iterator<Item = Oid> {
        self.readers.range((oid, 0)..=(oid, Oid::MAX)).map(|(_, reader)| *reader)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Each object's owner, its own bytes, and another whose bytes it needs as well.
    type World = BTreeMap<Oid, (Oid, usize, Oid)>;

    /// Says of each object whether it is whole.
    fn refresh(derived: &mut Derived, world: &World, touched: &Touched) -> BTreeMap<Oid, bool> {
        let mut make = |oid, bytes_max: usize| {
            let (owner, own, other) = world[&oid];
            let needed = own + world[&other].1;
            let (spent_bytes, is_cut_short) = (needed.min(bytes_max), needed > bytes_max);
            Ok((!is_cut_short, Trace { owner, reads: [other].into(), spent_bytes, is_cut_short }))
        };
        derived.refresh(touched, &mut make).unwrap()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        #[test]
        fn what_is_whole_does_not_depend_on_the_steps(
            changes in prop::collection::vec(
                (0..200u32, (1..3u32, prop_oneof![0..1000usize, 0..3usize << 20], 0..200u32)),
                0..600,
            ),
        ) {
            let mut world: World = (0..200).map(|oid| (oid, (1, 0, oid))).collect();
            let (all, mut derived) = (world.keys().copied().collect(), Derived::default());
            let mut is_whole = refresh(&mut derived, &world, &all);
            for step in changes.chunks(7) {
                world.extend(step.iter().copied());
                let touched = step.iter().map(|it| it.0).collect();
                is_whole.extend(refresh(&mut derived, &world, &touched));
                prop_assert_eq!(&is_whole, &refresh(&mut Derived::default(), &world, &all));
            }
            for owner in 1..3 {
                let own = derived.large.iter().filter(|(key, _)| key.0 == owner);
                let taken: usize = own.filter_map(|(_, taken)| *taken).sum();
                prop_assert!(taken < OWNER_BYTES_MAX + LARGE_BYTES_MAX);
            }
        }
    }
}
