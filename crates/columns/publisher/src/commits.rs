//! Which files were written by the same transactions, as the pageserver tells its publisher.

use std::collections::{BTreeMap, BTreeSet};

use base::Lsn;
use pgformat::relation::RelFile;
use serde::{Deserialize, Serialize};

/// The commits between two positions that changed more than the rows of one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Commits {
    pub first: Lsn,
    pub last: Lsn,
    pub together: Groups<RelFile>,
    /// Those whose transaction also changed the catalogs.
    pub with_catalogs: BTreeSet<RelFile>,
}

impl Commits {
    pub fn at(position: Lsn) -> Commits {
        let (together, with_catalogs) = Default::default();
        Commits { first: position, last: position, together, with_catalogs }
    }

    pub fn file_count(&self) -> usize {
        self.together.0.len() + self.with_catalogs.len()
    }

    pub(crate) fn append(&mut self, later: Commits) {
        self.last = later.last;
        later.together.0.into_iter().for_each(|(file, other)| self.together.join(file, other));
        self.with_catalogs.extend(later.with_catalogs);
    }
}

/// What a pageserver has seen since it last told any publisher.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CommitNews {
    /// No commit up to here is still to be told.
    pub through: Lsn,
    /// Commits up to here were told before, perhaps to another publisher.
    pub told_through: Lsn,
    /// Commits up to here may never be told.
    pub unknown_through: Lsn,
    pub commits: Option<Commits>,
}

/// Disjoint sets. Each member but the least of its set points to a lesser one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Groups<T: Ord>(BTreeMap<T, T>);

impl<T: Ord> Default for Groups<T> {
    fn default() -> Self {
        Groups(BTreeMap::new())
    }
}

impl<T: Ord + Copy> Groups<T> {
    pub fn join(&mut self, one: T, other: T) {
        let least = self.least(one).min(self.least(other));
        for start in [one, other] {
            let mut next = Some(start);
            while let Some(member) = next.filter(|member| *member != least) {
                next = self.0.insert(member, least);
            }
        }
    }

    pub fn join_all(&mut self, members: &BTreeSet<T>) {
        members.iter().zip(members.iter().skip(1)).for_each(|(one, other)| self.join(*one, *other));
    }

    /// Of the set that it is in, or else itself.
    pub fn least(&self, member: T) -> T {
        std::iter::successors(Some(member), |it| self.0.get(it).copied()).last().unwrap_or(member)
    }

    /// Those of two or more.
    pub fn sets(&self) -> impl Iterator<Item = Vec<T>> + use<T> {
        let mut sets = BTreeMap::new();
        for &member in self.0.keys() {
            let least = self.least(member);
            sets.entry(least).or_insert_with(|| vec![least]).push(member);
        }
        sets.into_values()
    }
}
