//! The writers' threads. A generator that waits for a core, or behind its own checks, measures itself.
//!
//! Each has its own poller and timer, so a transaction wakes no other thread of the load.

use std::future::pending;
use std::io;

use node::cores;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

const NAME: &str = "writers";
/// A write costs the load about an eighth of what it costs the database.
const CORES_PER_THREAD: usize = 8;
/// Writers that never pause have no schedule to keep, and must not be the limit.
const CORES_PER_THREAD_IN_CLOSED_LOOP: usize = 4;
/// A lighter load finds an idle core by itself.
const BOUND_RATE_MIN: u32 = 5000;

/// They end when this is dropped. Until then the load's other threads, and the row stores
/// that they start for its checks, keep to the next cores, which a cluster gives to its own background work.
pub struct Threads {
    pub handles: Vec<Handle>,
    allowed: Vec<usize>,
    _stop: DropGuard,
}

impl Threads {
    pub fn start(rate: u32) -> io::Result<Threads> {
        let cores_each = if rate == 0 { CORES_PER_THREAD_IN_CLOSED_LOOP } else { CORES_PER_THREAD };
        let count = std::thread::available_parallelism()?.get().div_ceil(cores_each);
        let (allowed, stop) = (cores::allowed(), CancellationToken::new());
        let is_bound = rate >= BOUND_RATE_MIN && allowed.len() >= CORES_PER_THREAD;
        // One more would be bound to a core of the cluster's background, and wait behind its scans.
        let count = if is_bound { count.min(allowed.len() / CORES_PER_THREAD) } else { count };
        let start = |number: usize| {
            let own = if is_bound { &allowed[number..=number] } else { &allowed };
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stop, own) = (runtime.handle().clone(), stop.clone(), own.to_vec());
            std::thread::Builder::new().name(NAME.into()).spawn(move || {
                cores::bind_this_thread(&own);
                runtime.block_on(stop.run_until_cancelled(pending::<()>()))
            })?;
            Ok(handle)
        };
        if is_bound {
            cores::bind_threads_except(NAME, &allowed[count..3 * count]);
        }
        let handles = (0..count).map(start).collect::<io::Result<_>>()?;
        Ok(Threads { handles, allowed, _stop: stop.drop_guard() })
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        cores::bind_threads_except(NAME, &self.allowed);
    }
}
