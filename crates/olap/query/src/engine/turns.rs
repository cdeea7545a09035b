//! Turns to run: shared among roles, and within one role given to short queries first.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

/// A query queues as if it had come this much later for each row that it reads. That is about ten
/// times what the row takes, so it lets shorter ones pass for a while, but never for ever.
const HANDICAP_PER_ROW: Duration = Duration::from_nanos(250);
const HANDICAP_MAX: Duration = Duration::from_secs(30);

/// Beyond the usual turns, one role at most gets its own in this time.
const OWN_TURN_INTERVAL: Duration = Duration::from_secs(1);

/// Turns, of which no role gets all.
pub struct Shares {
    share: usize,
    turns: Arc<Semaphore>,
    /// Only for a role that has no other place, so that a few roles cannot keep everyone waiting.
    spare: Arc<Semaphore>,
    /// The queue of the roles that wait for a turn of their own, if there are such.
    overflow: Option<tokio::sync::Mutex<()>>,
    /// A role has only its share in the queue for `turns`. So however many queries it sends, another
    /// role's waits for one round of them at most.
    by_role: Mutex<HashMap<u32, Weak<Mutex<Share>>>>,
}

/// One role's.
struct Share {
    free: usize,
    /// By when they are due, and then in their order.
    waiting: BTreeMap<(Instant, u64), oneshot::Sender<Place>>,
    arrivals: u64,
    own_turn: Arc<Semaphore>,
}

/// One of a role's share. Dropping it passes it on.
pub struct Place(Option<Arc<Mutex<Share>>>);

pub type Permits = (Place, OwnedSemaphorePermit);

impl Shares {
    /// Each role may have `share` turns, and there are a quarter more.
    pub fn new(share: usize) -> Shares {
        let turns = Arc::new(Semaphore::new(share + share.div_ceil(4)));
        Shares {
            share,
            turns,
            spare: Semaphore::new(0).into(),
            overflow: None,
            by_role: Mutex::default(),
        }
    }

    pub fn with_spare(self, turns: usize) -> Shares {
        Shares { spare: Semaphore::new(turns).into(), ..self }
    }

    /// Each role also has one that no others can take, however many they are.
    pub fn with_own_turns(self) -> Shares {
        Shares { overflow: Some(Default::default()), ..self }
    }

    /// For a query that reads so many rows.
    pub async fn take(&self, role: u32, rows: usize) -> Permits {
        let (share, (give, given)) = (self.of(role), oneshot::channel());
        let handicap = HANDICAP_PER_ROW.saturating_mul(rows.try_into().unwrap_or(u32::MAX));
        let free = {
            let Share { free, waiting, arrivals, .. } = &mut *share.lock();
            *arrivals += 1;
            waiting.retain(|_, waiter| !waiter.is_closed());
            waiting.insert((Instant::now() + handicap.min(HANDICAP_MAX), *arrivals), give);
            free.checked_sub(1).map(|left| *free = left)
        };
        drop(free.map(|()| Place(Some(share.clone()))));
        let place = given.await.expect("the share outlives those that wait for it");
        let is_only = share.lock().free + 1 == self.share;
        let own = async {
            let (queue, own) = (self.overflow.as_ref()?, share.lock().own_turn.clone());
            let (turn, _first) = (own.acquire_owned().await, queue.lock().await);
            tokio::time::sleep(OWN_TURN_INTERVAL).await;
            Some(turn)
        };
        let turn = tokio::select! {
            biased;
            turn = self.turns.clone().acquire_owned() => turn,
            turn = self.spare.clone().acquire_owned(), if is_only => turn,
            Some(turn) = own => turn,
        };
        (place, turn.expect("it is never closed"))
    }

    pub fn is_used_up_by(&self, role: u32) -> bool {
        self.of(role).lock().free == 0
    }

    fn of(&self, role: u32) -> Arc<Mutex<Share>> {
        let mut by_role = self.by_role.lock();
        by_role.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Share {
                free: self.share,
                waiting: BTreeMap::new(),
                arrivals: 0,
                own_turn: Semaphore::new(1).into(),
            };
            let share = Arc::new(Mutex::new(share));
            by_role.retain(|_, share| share.strong_count() > 0);
            by_role.insert(role, Arc::downgrade(&share));
            share
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let Some(share) = self.0.take() else { return };
        let Share { free, waiting, .. } = &mut *share.lock();
        while let Some((_, next)) = waiting.pop_first() {
            match next.send(Place(Some(share.clone()))) {
                Ok(()) => return,
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
        *free += 1;
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn no_number_of_roles_keeps_another_from_a_turn() {
        let (shares, mut held) = (Shares::new(4).with_own_turns(), vec![]);
        for role in [1, 1, 1, 1, 2, 2, 3] {
            held.push(
                tokio::time::timeout(30 * OWN_TURN_INTERVAL, shares.take(role, 0)).await.unwrap(),
            );
        }
        assert!(tokio::time::timeout(2 * OWN_TURN_INTERVAL, shares.take(3, 0)).await.is_err());
    }

    #[tokio::test]
    async fn a_short_query_passes_a_longer_one_until_that_has_waited_long_enough() {
        let shares = Shares::new(1);
        let ask = async |rows| (rows, shares.take(1, rows).await);
        let (running, mut queue) = (ask(0).await, FuturesUnordered::new());
        let mut abandoned = Box::pin(ask(0));
        assert!((&mut abandoned).now_or_never().is_none());
        for rows in [usize::MAX, 1000, 10] {
            queue.push(ask(rows));
            assert!(queue.next().now_or_never().is_none());
            tokio::time::sleep(1000 * HANDICAP_PER_ROW).await;
        }
        drop((abandoned, running));
        let order: Vec<_> = queue.map(|(rows, _turn)| rows).collect().await;
        assert_eq!(order, [1000, 10, usize::MAX]);
        assert!(!shares.is_used_up_by(1));
    }
}
