//! What keeps a primary's commits waiting, for the status.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use node::Status;
use node::waits::{self, Cause, Holder, OldestSnapshot};
use parking_lot::Mutex;
use shim::{Channel, Culprits};

use crate::metrics;
use crate::pace::{Lack, Pace};

/// Until then, the holder that has kept another waiting longest is named, and not the latest.
const HOLDER_KEPT_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Default)]
pub struct Hindrances(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    channel: Weak<Channel>,
    lock_holder: Option<(Holder, Duration, Instant)>,
    /// With its transaction id, and when that became the oldest.
    oldest: Option<(OldestSnapshot, u32, Instant)>,
}

impl Hindrances {
    pub fn follow(pace: &Pace) -> Hindrances {
        let hindrances = Hindrances::default();
        waits::follow_commits(metrics::COMMITS.clone());
        waits::follow_histogram(Cause::Safekeepers, metrics::COMMIT_SECONDS.clone());
        waits::follow_histogram(Cause::Pages, postmaster::FETCH_SECONDS.clone());
        for (cause, lack) in [(Cause::Disk, Lack::Disk), (Cause::Network, Lack::RoundTrips)] {
            let pace = pace.clone();
            waits::follow(cause, move |_| pace.mean_wait(lack));
        }
        let this = hindrances.clone();
        waits::follow(Cause::Locks, move |_| this.0.lock().look());
        hindrances
    }

    pub fn begin(&self, channel: &Arc<Channel>) {
        *self.0.lock() = Shared { channel: Arc::downgrade(channel), ..Shared::default() };
    }

    /// For the leader's.
    pub fn added_to(&self, status: Status) -> Status {
        let shared = self.0.lock();
        let lock_holder = shared.lock_holder.map(|(holder, ..)| holder);
        Status { lock_holder, oldest_snapshot: shared.oldest.map(|(it, ..)| it), ..status }
    }
}

impl Shared {
    fn look(&mut self) -> Option<Duration> {
        let Culprits { lock_wait, lock_holder, oldest_xid, later_xids, oldest_holder } =
            self.channel.upgrade().filter(|it| !it.is_fenced())?.culprits();
        let is_outdone = |(_, wait, at): (Holder, Duration, Instant)| {
            lock_wait >= wait || at.elapsed() > HOLDER_KEPT_FOR
        };
        if let Some(holder) = lock_holder.filter(|_| self.lock_holder.is_none_or(is_outdone)) {
            self.lock_holder = Some((holder, lock_wait, Instant::now()));
        }
        let since =
            self.oldest.filter(|it| it.1 == oldest_xid).map_or_else(Instant::now, |it| it.2);
        let (transactions, seconds) = (later_xids, since.elapsed().as_secs_f64());
        self.oldest = oldest_holder
            .map(|holder| (OldestSnapshot { holder, transactions, seconds }, oldest_xid, since));
        Some(lock_wait)
    }
}
