//! One running backend for each core.
//!
//! Backends that share a core take it from each other in the middle of locks that all need, and push each
//! other out of its caches. So while a worker has a core to itself and many short requests, a visit begins only when the
//! last has answered, or has said that it sleeps. See journal 112.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

/// A request that runs for longer is not a short one, and is no longer waited for.
const WAIT_MAX: Duration = Duration::from_millis(2);

/// The shim ends a batch after about so many times as long.
const BATCH_WAITS_MAX: usize = 3;

#[derive(Default)]
pub struct Runner {
    /// Otherwise nobody waits: requests are long, or few, and the kernel finds them cores.
    is_brisk: AtomicBool,
    line: tokio::sync::Mutex<()>,
    running: Mutex<Running>,
    ended: Notify,
}

#[derive(Default)]
struct Running {
    count: usize,
    batches: usize,
    /// Runs of an earlier era are not counted.
    era: u64,
}

/// A request that is at work in its backend.
pub struct Run<'a> {
    runner: &'a Runner,
    era: u64,
    is_batch: bool,
}

impl Runner {
    pub fn set_brisk(&self, is_brisk: bool) {
        self.is_brisk.store(is_brisk, Relaxed);
    }

    pub fn is_brisk(&self) -> bool {
        self.is_brisk.load(Relaxed)
    }

    /// In the order of asking.
    pub async fn until_free(&self) {
        if !self.is_brisk() {
            return;
        }
        let _first = self.line.lock().await;
        let free = async || {
            while self.running.lock().count > 0 {
                self.ended.notified().await;
            }
        };
        let mut waits = 0;
        while timeout(WAIT_MAX, free()).await.is_err() {
            let running = &mut *self.running.lock();
            waits += 1;
            if running.batches == 0 || waits == BATCH_WAITS_MAX {
                *running = Running { era: running.era + 1, ..Running::default() };
            }
        }
    }

    /// It never waits, since an open transaction may have locks.
    pub fn run(&self) -> Run<'_> {
        let running = &mut *self.running.lock();
        running.count += 1;
        Run { runner: self, era: running.era, is_batch: false }
    }

    pub fn run_batch(&self) -> Run<'_> {
        let mut run = self.run();
        self.running.lock().batches += 1;
        run.is_batch = true;
        run
    }
}

impl Drop for Run<'_> {
    fn drop(&mut self) {
        let running = &mut *self.runner.running.lock();
        if running.era == self.era {
            running.count -= 1;
            running.batches -= usize::from(self.is_batch);
            self.runner.ended.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_short_request_is_waited_for_and_a_long_one_only_once() {
        let runner = Runner::default();
        let is_free = || runner.until_free().now_or_never().is_some();
        let long = runner.run();
        assert!(is_free(), "it is not brisk");
        runner.set_brisk(true);
        runner.until_free().await;
        assert_eq!(runner.running.lock().count, 0);

        let short = runner.run();
        drop(long);
        assert_eq!(runner.running.lock().count, 1);
        let mut next = Box::pin(tokio::task::unconstrained(async {
            runner.until_free().await;
            runner.running.lock().era
        }));
        let early = next.as_mut().now_or_never();
        drop(short);
        assert_eq!((early, next.await), (None, 1));
    }
}
