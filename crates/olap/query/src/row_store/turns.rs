//! Turns in the row store. Each is a process, so there is no turn for every role. One that is kept waiting takes another's.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::engine::{Permits, Shares};

/// For the roles that have no other query.
const SPARE_TURNS: usize = 4;
/// A role that has no turn waits so long before it has a query ended, which has run for as long at least.
const PATIENCE: Duration = Duration::from_secs(20);

pub struct Turns {
    shares: Shares,
    stays: Mutex<Vec<Weak<Stay>>>,
    last_eviction: Mutex<Option<Instant>>,
}

/// It lasts for as long as its backend.
pub struct Stay {
    role: u32,
    since: Instant,
    eviction: CancellationToken,
    _permits: Permits,
}

impl Turns {
    pub fn new(share: usize) -> Turns {
        Turns {
            shares: Shares::new(share).with_spare(SPARE_TURNS),
            stays: Mutex::default(),
            last_eviction: Mutex::default(),
        }
    }

    pub fn is_used_up_by(&self, role: u32) -> bool {
        self.shares.is_used_up_by(role)
    }

    /// The query must end once `eviction` is cancelled.
    pub async fn take(&self, role: u32, eviction: CancellationToken) -> Arc<Stay> {
        let mut turn = std::pin::pin!(self.shares.take(role, 0));
        let _permits = loop {
            match tokio::time::timeout(PATIENCE, &mut turn).await {
                Ok(permits) => break permits,
                Err(_) => self.make_room_for(role),
            }
        };
        let stay = Arc::new(Stay { role, since: Instant::now(), eviction, _permits });
        let mut stays = self.stays.lock();
        stays.retain(|it| it.strong_count() > 0);
        stays.push(Arc::downgrade(&stay));
        stay
    }

    /// Ends the oldest query of the role that has the most.
    fn make_room_for(&self, role: u32) {
        let stays = Vec::from_iter(self.stays.lock().iter().filter_map(Weak::upgrade));
        let count = |role| stays.iter().filter(|it| it.role == role).count();
        // While turns change hands, the queue moves by itself.
        if count(role) > 0 || stays.iter().any(|it| it.since.elapsed() < PATIENCE) {
            return;
        }
        // Many may be waiting, and the last one that was ended may not have gone yet.
        let mut last = self.last_eviction.lock();
        if last.is_some_and(|it| it.elapsed() < PATIENCE / 2) {
            return;
        }
        *last = Some(Instant::now());
        let running = stays.iter().filter(|it| !it.eviction.is_cancelled());
        if let Some(victim) = running.max_by_key(|it| (count(it.role), it.since.elapsed())) {
            victim.eviction.cancel();
        }
    }
}
