//! A queue for turns to run, and the threads that those who have one run on.
//!
//! A task cannot leave the pool of threads that it began in, and one that never yields keeps its thread.
//! So a pool is lent to one role at a time, and the kernel shares the cores among the pools.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::IntGauge;
use tokio::runtime::Handle;
use tokio::time::timeout;
use types::{Result, SqlState};

use super::turns::{Permits, Shares};
use crate::metrics::METRICS;

const WAITING_MAX: i64 = 1024;
/// Threads that take up no task for this long are held by work that does not yield.
const HELD_AFTER: Duration = Duration::from_secs(3);
const POOLS_OF_A_ROLE_MAX: usize = 4;
/// So many pools have a thread for each core. Further ones have a quarter of that.
const WHOLE_POOLS_MAX: usize = 8;

pub struct Lane {
    name: &'static str,
    niceness: i32,
    pools: Arc<Mutex<Vec<Pool>>>,
    /// Beyond this, roles share them.
    pools_max: usize,
    shares: Shares,
    waiting: IntGauge,
    running: IntGauge,
}

struct Pool {
    /// Each query that runs there has a clone.
    threads: Arc<Handle>,
    /// Whose those queries are.
    role: u32,
}

impl Pool {
    fn queries(&self) -> usize {
        Arc::strong_count(&self.threads) - 1
    }
}

pub struct Turn {
    _permits: Permits,
    _running: Counted,
}

struct Counted(IntGauge);

impl Lane {
    pub fn new(
        name: &'static str,
        threads: Handle,
        niceness: i32,
        share: usize,
        pools_max: usize,
    ) -> Lane {
        Lane {
            name,
            niceness,
            pools: Mutex::new(vec![Pool { threads: threads.into(), role: 0 }]).into(),
            pools_max,
            shares: Shares::new(share).with_own_turns(),
            waiting: METRICS.waiting.with_label_values(&[name]),
            running: METRICS.running.with_label_values(&[name]),
        }
    }

    /// Another queue, with turns of its own, for the same threads.
    pub fn beside(&self, name: &'static str, share: usize) -> Lane {
        let threads = Handle::clone(&self.pools.lock()[0].threads);
        let own = Lane::new(name, threads, self.niceness, share, self.pools_max);
        Lane { pools: self.pools.clone(), ..own }
    }

    /// For a query that has yet to begin.
    pub async fn admit(&self, role: u32, rows: usize) -> Result<Turn> {
        if self.waiting.get() >= WAITING_MAX && self.shares.is_used_up_by(role) {
            let message =
                format!("{WAITING_MAX} {} queries are waiting on this node already", self.name);
            return Err(SqlState::INSUFFICIENT_RESOURCES.error(message));
        }
        Ok(self.turn(role, rows).await)
    }

    pub async fn turn(&self, role: u32, rows: usize) -> Turn {
        let _waiting = Counted::new(&self.waiting);
        Turn { _permits: self.shares.take(role, rows).await, _running: Counted::new(&self.running) }
    }

    /// Threads that take up tasks, and are the role's for as long as this is kept. Those that are
    /// held are left to what holds them.
    pub async fn threads(&self, role: u32) -> Arc<Handle> {
        let mut held = Vec::new();
        loop {
            let Some((place, tried)) = self.lend(role, &held) else {
                held.clear();
                continue;
            };
            if timeout(HELD_AFTER, tried.spawn(async {})).await.is_ok() {
                return tried;
            }
            held.push(place);
        }
    }

    /// `None` only if the role may have no pool but those that are `held`.
    fn lend(&self, role: u32, held: &[usize]) -> Option<(usize, Arc<Handle>)> {
        let mut pools = self.pools.lock();
        let is_own = |pool: &Pool| pool.role == role && pool.queries() > 0;
        let untried = (0..pools.len()).filter(|place| !held.contains(place));
        let place = match untried.clone().rfind(|place| is_own(&pools[*place])) {
            Some(own) => own,
            None if pools.iter().filter(|it| is_own(it)).count() >= POOLS_OF_A_ROLE_MAX => {
                return None;
            }
            None => {
                let quietest = untried.min_by_key(|place| pools[*place].queries());
                let free = quietest.filter(|place| pools[*place].queries() == 0);
                free.or_else(|| self.add_pool(&mut pools)).or(quietest)?
            }
        };
        let pool = &mut pools[place];
        if pool.queries() == 0 {
            pool.role = role;
        }
        Some((place, pool.threads.clone()))
    }

    fn add_pool(&self, pools: &mut Vec<Pool>) -> Option<usize> {
        let cores = pools[0].threads.metrics().num_workers();
        let count = if pools.len() < WHOLE_POOLS_MAX { cores } else { (cores / 4).max(2) };
        let start = || super::start_threads(self.niceness, Some(count)).ok();
        let threads = (pools.len() < self.pools_max).then(start)??.into();
        pools.push(Pool { threads, role: 0 });
        Some(pools.len() - 1)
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
        let lane = Lane::new("test", Handle::current(), 0, 2, 1);
        let ask = async |role| (role, lane.admit(role, 0).await.unwrap());
        let running = [ask(1).await, ask(1).await, ask(3).await];
        let mut queue = FuturesUnordered::new();
        for role in std::iter::repeat_n(1, WAITING_MAX as usize - 1).chain([2]) {
            queue.push(tokio::task::unconstrained(ask(role)));
            assert!(queue.next().now_or_never().is_none());
        }
        assert!(
            lane.admit(1, 0).await.is_err_and(|it| it.code == SqlState::INSUFFICIENT_RESOURCES)
        );
        // Another role may still queue, with its share and no more.
        let mut share = [lane.admit(4, 0), lane.admit(4, 0)].map(Box::pin);
        assert!(share.iter_mut().all(|it| it.now_or_never().is_none()));
        assert!(
            lane.admit(4, 0).await.is_err_and(|it| it.code == SqlState::INSUFFICIENT_RESOURCES)
        );

        drop((share, running));
        let order: Vec<_> = queue.map(|(role, _turn)| role).collect().await;
        assert!(order[..3].contains(&2) && order.len() == WAITING_MAX as usize);
    }
}
