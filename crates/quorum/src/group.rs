//! The safekeepers as a group: who they are, what a majority is, and how long a lease lasts.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::rules::Rule;

/// A safekeeper's place in the group, from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemberId(pub usize);

/// A reading of one node's clock, in microseconds. Readings of different nodes are never compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration.as_micros() as u64))
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Group {
    pub size: usize,
    /// How long a safekeeper refuses to vote after it has heard from the leader.
    pub lease: Duration,
}

impl Group {
    pub fn members(self) -> impl Iterator<Item = MemberId> {
        (0..self.size).map(MemberId)
    }

    pub fn majority(self) -> usize {
        self.size / 2 + 1
    }

    /// How often a node with nothing to say says so.
    pub fn heartbeat(self) -> Duration {
        self.lease / 20
    }

    /// How much of a lease the leader uses, so that its clock may run 10% slower than a member's.
    pub(crate) fn usable_lease(self) -> Duration {
        if Rule::LeaseAllowsForDrift.holds() { self.lease * 9 / 10 } else { self.lease }
    }

    /// The greatest value that a majority has reached.
    pub(crate) fn reached_by_majority<T: Copy + Ord>(
        self,
        values: impl Iterator<Item = T> + Clone,
    ) -> Option<T> {
        let reached_by = |value: T| values.clone().filter(|other| *other >= value).count();
        values.clone().filter(|value| reached_by(*value) >= self.majority()).max()
    }
}
