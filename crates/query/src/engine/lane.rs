//! A queue for turns to run, and the threads that those who have one run on.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use prometheus::IntGauge;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use types::{Result, SqlState};

use crate::metrics::METRICS;

const WAITING_MAX: i64 = 1024;

pub struct Lane {
    name: &'static str,
    pub threads: Handle,
    width: usize,
    turns: Arc<Semaphore>,
    /// A role has only as many in the queue for `turns` as there are turns. So however many queries
    /// it sends, another role's waits for one round of them at most.
    by_role: Mutex<HashMap<u32, Weak<Semaphore>>>,
    waiting: IntGauge,
    running: IntGauge,
}

pub struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
    _running: Counted,
}

struct Counted(IntGauge);

impl Lane {
    pub fn new(name: &'static str, threads: Handle, width: usize) -> Lane {
        Lane {
            name,
            threads,
            width,
            turns: Arc::new(Semaphore::new(width)),
            by_role: Mutex::default(),
            waiting: METRICS.waiting.with_label_values(&[name]),
            running: METRICS.running.with_label_values(&[name]),
        }
    }

    /// For a query that has yet to begin.
    pub async fn admit(&self, role: u32) -> Result<Turn> {
        if self.waiting.get() >= WAITING_MAX {
            let message =
                format!("{WAITING_MAX} {} queries are waiting on this node already", self.name);
            return Err(SqlState::INSUFFICIENT_RESOURCES.error(message));
        }
        Ok(self.turn(role).await)
    }

    pub async fn turn(&self, role: u32) -> Turn {
        let _waiting = Counted::new(&self.waiting);
        let permit =
            async |of: Arc<Semaphore>| of.acquire_owned().await.expect("it is never closed");
        let permits = [permit(self.share_of(role)).await, permit(self.turns.clone()).await];
        Turn { _permits: permits, _running: Counted::new(&self.running) }
    }

    fn share_of(&self, role: u32) -> Arc<Semaphore> {
        let mut by_role = self.by_role.lock();
        by_role.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.width));
            by_role.retain(|_, share| share.strong_count() > 0);
            by_role.insert(role, Arc::downgrade(&share));
            share
        })
    }
}

impl Counted {
    fn new(gauge: &IntGauge) -> Counted {
        gauge.inc();
        Counted(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_role_delays_another_by_one_round_and_is_bounded() {
        let lane = Lane::new("test", Handle::current(), 2);
        let ask = async |role| (role, lane.admit(role).await.unwrap());
        let running = [ask(1).await, ask(1).await];
        let mut queue = FuturesUnordered::new();
        for role in std::iter::repeat_n(1, WAITING_MAX as usize - 1).chain([2]) {
            queue.push(tokio::task::unconstrained(ask(role)));
            assert!(queue.next().now_or_never().is_none());
        }
        assert!(lane.admit(3).await.is_err_and(|it| it.code == SqlState::INSUFFICIENT_RESOURCES));

        drop(running);
        let order: Vec<_> = queue.map(|(role, _turn)| role).collect().await;
        assert!(order[..3].contains(&2) && order.len() == WAITING_MAX as usize);
    }
}
