//! The writers' threads. A generator that waits for a core, or behind its own checks, measures itself.
//!
//! Each has its own poller and timer, so a transaction wakes no other thread of the load.

use std::future::pending;
use std::io;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// A write costs the load about an eighth of what it costs the database.
const CORES_PER_THREAD: usize = 8;
/// Writers that never pause have no schedule to keep, and must not be the limit.
const CORES_PER_THREAD_IN_CLOSED_LOOP: usize = 4;
/// A lighter load finds an idle core by itself.
const BOUND_RATE_MIN: u32 = 5000;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// They end when this is dropped.
pub struct Threads {
    pub handles: Vec<Handle>,
    _stop: DropGuard,
}

impl Threads {
    pub fn start(rate: u32) -> io::Result<Threads> {
        let cores_each = if rate == 0 { CORES_PER_THREAD_IN_CLOSED_LOOP } else { CORES_PER_THREAD };
        let count = std::thread::available_parallelism()?.get().div_ceil(cores_each);
        let cores = (rate >= BOUND_RATE_MIN).then(|| first_cores(count)).transpose()?;
        let stop = CancellationToken::new();
        let start = |_| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let (handle, stop) = (runtime.handle().clone(), stop.clone());
            std::thread::Builder::new().name("writers".into()).spawn(move || {
                // If this is refused, the report shows what it cost.
                cores.map(|cores| sched_setaffinity(THIS_THREAD, &cores));
                runtime.block_on(stop.run_until_cancelled(pending::<()>()))
            })?;
            Ok(handle)
        };
        let handles = (0..count).map(start).collect::<io::Result<_>>()?;
        Ok(Threads { handles, _stop: stop.drop_guard() })
    }
}

fn first_cores(count: usize) -> io::Result<CpuSet> {
    let (allowed, mut first) = (sched_getaffinity(THIS_THREAD)?, CpuSet::new());
    let cores = (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true));
    cores.take(count).try_for_each(|core| first.set(core))?;
    Ok(first)
}
