//! Clocks, and how long a lease lasts.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::rules::Rule;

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
pub struct Timing {
    /// How long a safekeeper refuses to vote after it has heard from the leader.
    pub lease: Duration,
}

impl Timing {
    /// How often a node with nothing to say says so.
    pub fn heartbeat(self) -> Duration {
        self.lease / 20
    }

    /// How much of a lease the leader uses, so that its clock may run 10% slower than a member's.
    pub(crate) fn usable_lease(self) -> Duration {
        if Rule::LeaseAllowsForDrift.holds() { self.lease * 9 / 10 } else { self.lease }
    }
}
