//! How far back a shard stays readable.
//!
//! All deletion follows from one number, a manifest's oldest position. It moves to a snapshot that
//! is older than the retention, than every hold, and than the cut that a read from there starts at.
//!
//! No wall clock is read. Ages and leases count the time for which this replica has been seen to run,
//! so a clock that jumps, or a replica that was frozen, lets nothing go early.

mod ages;
mod layers;
mod log;

use std::collections::HashMap;
use std::time::{Duration, Instant};

use base::Lsn;
use pageclient::protocol::{Claims, HOLD_LEASE};
use parking_lot::Mutex;

use crate::metrics::METRICS;
pub use ages::Ages;
pub use layers::{needed_layers, oldest_position};
pub use log::{LogHolds, Place};

/// A longer time between two ticks was spent frozen.
const TICK_MAX: Duration = Duration::from_secs(1);

const HOLDERS_MAX: usize = 4096;

/// Stands for the holders that this replica has not heard from, or has no room for.
const UNKNOWN_HOLDERS: Claims = Claims { holder: 0, lasting: Lsn::MAX, passing: Lsn::ZERO };

pub struct Retention {
    state: Mutex<State>,
}

struct State {
    length: Duration,
    /// Until then the length is only that of this replica's file.
    is_length_set: bool,
    ticked: Instant,
    ages: Ages,
    /// With what is left of each one's lease.
    holders: HashMap<u64, (Claims, Duration)>,
    /// The oldest position that has been decided on. The manifest may not say so yet.
    oldest: Lsn,
}

/// What keeps the oldest position from moving on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limits {
    /// All up to here is older than the retention.
    pub expired: Lsn,
    pub lasting: Lsn,
    pub passing: Lsn,
}

impl Limits {
    pub fn held(self) -> Lsn {
        self.lasting.min(self.passing)
    }
}

impl Retention {
    pub fn new(length: Duration, oldest: Lsn) -> Retention {
        let holders = HashMap::from([(UNKNOWN_HOLDERS.holder, (UNKNOWN_HOLDERS, HOLD_LEASE))]);
        let state = State {
            length,
            is_length_set: false,
            ticked: Instant::now(),
            ages: Ages::default(),
            holders,
            oldest,
        };
        Retention { state: Mutex::new(state) }
    }

    pub fn set_length(&self, length: Duration) {
        let mut state = self.state.lock();
        (state.length, state.is_length_set) = (length, true);
    }

    /// Time passes only by this, which is called only while holders can reach the replica.
    pub fn tick(&self, applied: Lsn) {
        let mut state = self.state.lock();
        let passed = std::mem::replace(&mut state.ticked, Instant::now()).elapsed().min(TICK_MAX);
        state.pass(passed, applied);
        METRICS.holders.set(state.holders.len() as i64);
        let limits = state.limits();
        METRICS.held_bytes.set(limits.expired.bytes_since(limits.held()) as i64);
    }

    /// Gives the oldest position that can still be held.
    pub fn hold(&self, claims: Claims) -> Lsn {
        let mut state = self.state.lock();
        let fits = state.holders.len() < HOLDERS_MAX || state.holders.contains_key(&claims.holder);
        let claims = if fits { claims } else { UNKNOWN_HOLDERS };
        state.holders.insert(claims.holder, (claims, HOLD_LEASE));
        state.oldest
    }

    pub fn limits(&self) -> Limits {
        self.state.lock().limits()
    }

    /// Lets `choose` pick a new oldest position, at or before `cut`, unless a hold has come for
    /// something older. A hold that comes later is told of the choice.
    pub fn decide(&self, cut: Lsn, choose: impl FnOnce(Lsn) -> Lsn) -> Lsn {
        let mut state = self.state.lock();
        let is_free = state.limits().held() >= cut;
        let oldest = choose(if is_free { cut } else { Lsn::ZERO });
        state.oldest = state.oldest.max(oldest);
        oldest
    }

    pub fn ages(&self) -> Ages {
        self.state.lock().ages.clone()
    }

    /// Goes on from where the last uploader left off.
    pub fn take_over(&self, ages: Ages, oldest: Lsn) {
        let mut state = self.state.lock();
        (state.ages, state.oldest) = (ages, state.oldest.max(oldest));
    }
}

impl State {
    fn pass(&mut self, time: Duration, applied: Lsn) {
        self.ages.pass(time, applied, self.length);
        self.holders.retain(|_, (_, lease)| {
            *lease = lease.saturating_sub(time);
            !lease.is_zero()
        });
    }

    fn limits(&self) -> Limits {
        let least = |of: fn(&Claims) -> Lsn| {
            self.holders.values().map(|(claims, _)| of(claims)).fold(Lsn::MAX, Lsn::min)
        };
        let (lasting, passing) = (least(|it| it.lasting), least(|it| it.passing));
        let length = if self.is_length_set { self.length } else { Duration::MAX };
        Limits { expired: self.ages.older_than(length), lasting, passing }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: Duration = Duration::from_secs(60);

    fn query_at(position: u64) -> Claims {
        Claims { holder: 1, lasting: Lsn(position), passing: Lsn::MAX }
    }

    fn run_for(retention: &Retention, time: Duration) {
        retention.state.lock().pass(time, Lsn(100));
    }

    #[test]
    fn a_new_replica_lets_nothing_go_until_every_holder_has_had_time_to_call() {
        let retention = Retention::new(LENGTH, Lsn(1));
        assert_eq!(retention.decide(Lsn(50), |limit| limit), Lsn::ZERO);
        run_for(&retention, HOLD_LEASE);
        assert_eq!(retention.decide(Lsn(50), |limit| limit), Lsn(50));
    }

    #[test]
    fn a_hold_is_either_honoured_or_told_that_it_came_too_late() {
        let retention = Retention::new(LENGTH, Lsn(1));
        run_for(&retention, HOLD_LEASE);
        assert_eq!(retention.hold(query_at(40)), Lsn(1));
        assert_eq!(retention.decide(Lsn(50), |limit| limit), Lsn::ZERO);
        run_for(&retention, HOLD_LEASE);
        assert_eq!(retention.decide(Lsn(50), |limit| limit), Lsn(50));
        assert_eq!(retention.hold(query_at(40)), Lsn(50));
    }

    #[test]
    fn time_spent_frozen_ends_no_lease() {
        let retention = Retention::new(LENGTH, Lsn(1));
        run_for(&retention, HOLD_LEASE);
        retention.hold(query_at(40));
        retention.state.lock().ticked -= HOLD_LEASE * 2;
        retention.tick(Lsn(100));
        assert_eq!(retention.limits().held(), Lsn(40));
    }
}
