//! Holds on the log alone, which keep no pages. Replication slots have them.
//!
//! They are read from the log itself, so they need no lease, and outlast every node.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use base::{Epoch, Lsn};
use parking_lot::Mutex;
use pgformat::state::Slots;

use crate::ledger::Ledger;

/// Long enough for a failover, and for the consumer to come back.
const MOVING_FOR: Duration = Duration::from_secs(30);

/// A slot that is further behind reads from the bucket until it has come this near.
const ON_SAFEKEEPERS_BYTES_MAX: u64 = 1 << 30;

/// Where a hold keeps the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// Every valid slot holds it here, for as long as it is valid.
    Bucket,
    /// For speed alone. Without it, a reader of a slow bucket would never reach the safekeepers' log.
    Safekeepers,
}

#[derive(Default)]
pub struct LogHolds(Mutex<State>);

#[derive(Default)]
struct State {
    /// A slot that is made later needs nothing before this.
    known_at: Lsn,
    slots: Arc<Slots>,
    /// What each slot's consumer has confirmed, and since when.
    confirmed: HashMap<String, (Lsn, Instant)>,
}

impl LogHolds {
    pub fn follow(&self, ledger: &Ledger, epoch: Epoch) {
        let (mut state, slots) = (self.0.lock(), ledger.state.slots());
        state.known_at = ledger.position();
        if Arc::ptr_eq(&state.slots, slots) {
            return;
        }
        let before = std::mem::take(&mut state.confirmed);
        for need in slots.needs(epoch) {
            let same = before.get(need.name).filter(|(confirmed, _)| *confirmed == need.confirmed);
            let since = same.map_or_else(Instant::now, |(_, since)| *since);
            state.confirmed.insert(need.name.to_owned(), (need.confirmed, since));
        }
        state.slots = slots.clone();
    }

    /// How much of the log before `wanted` may go from there.
    pub fn free_before(&self, place: Place, wanted: Lsn, epoch: Epoch) -> Lsn {
        let state = self.0.lock();
        let is_moving =
            |name| state.confirmed.get(name).is_some_and(|it| it.1.elapsed() < MOVING_FOR);
        let holds = state.slots.needs(epoch).filter(|need| {
            place == Place::Bucket
                || is_moving(need.name) && wanted.bytes_since(need.from) <= ON_SAFEKEEPERS_BYTES_MAX
        });
        let known_at = if place == Place::Bucket { state.known_at } else { Lsn::MAX };
        holds.map(|need| need.from).fold(wanted.min(known_at), Lsn::min)
    }
}
