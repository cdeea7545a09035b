//! The threads that pass messages on: how many there are, and where they run.
//!
//! Each has its own poller, sessions, backends and turns, so passing a message on never wakes another
//! thread. Beside a primary, each also has a core, which it keeps to while it is busy, and where its
//! backends join it (`placement.c` in the shim). A request and its reply then wake nothing on another.

use std::cell::Cell;
use std::io;
use std::time::Duration;

use nix::libc;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use node::{NodeConfig, Role};
use tokio::runtime::{self, Handle};

/// Chosen by measurement: journal 83.
const TURNS_PER_CORE: usize = 4;
const TURNS_MIN: usize = 32;
/// A small pool has fewer workers, since each turn serves only the sessions of its own.
const WORKER_TURNS_MIN: usize = 4;
/// Unbound, more workers pass on fewer messages at each waking, and wait longer for a core.
const CORES_PER_UNBOUND_WORKER: usize = 8;
/// With fewer, there are none to spare for the commit path, and little to gain.
const BINDING_CORES_MIN: usize = 8;

/// A worker with less to do than this is better off on whichever core is idle.
const BUSY_REQUESTS_MIN: u32 = 40;
/// A worker is pressed if one request in so many had to queue, and for so many reviews afterwards.
const PRESSED_ONE_IN: u32 = 8;
const PRESSED_REVIEWS: u32 = 5;
const REVIEW_EVERY: Duration = Duration::from_millis(200);

const THIS_THREAD: Pid = Pid::from_raw(0);

thread_local! {
    static NUMBER: Cell<usize> = const { Cell::new(0) };
    static REQUESTS: Cell<u32> = const { Cell::new(0) };
    static QUEUED: Cell<u32> = const { Cell::new(0) };
    static CORE: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Of the worker that calls this.
pub fn number() -> usize {
    NUMBER.get()
}

pub fn core() -> Option<usize> {
    CORE.get()
}

pub fn note_request() {
    REQUESTS.set(REQUESTS.get().saturating_add(1));
}

pub fn note_queued() {
    QUEUED.set(QUEUED.get().saturating_add(1));
}

pub struct Workers {
    pub handles: Vec<Handle>,
    pub turns_each: usize,
}

impl Workers {
    pub fn start(config: &NodeConfig) -> io::Result<Workers> {
        let cores = std::thread::available_parallelism()?.get();
        let chosen = config.cluster.gateway.pool_size.map(|size| size.get().into());
        let turns = chosen.unwrap_or((cores * TURNS_PER_CORE).max(TURNS_MIN));
        let allowed = allowed_cores();
        // Under a quota of time, all containers are allowed the same cores, and would choose the same.
        let binds =
            is_beside_a_primary(config) && allowed.len() == cores && cores >= BINDING_CORES_MIN;
        let mut places = match binds {
            // Some are left for the commit path: the first, which tend to have the interrupts too.
            true => Vec::from_iter(allowed.into_iter().skip((cores * 3).div_ceil(16)).map(Some)),
            false => vec![None; cores.div_ceil(CORES_PER_UNBOUND_WORKER)],
        };
        places.truncate(turns.div_ceil(WORKER_TURNS_MIN));
        let start = |(number, core)| start_thread("relay", keep_placed(number, core));
        Ok(Workers {
            turns_each: turns.div_ceil(places.len()),
            handles: places.into_iter().enumerate().map(start).collect::<io::Result<_>>()?,
        })
    }
}

/// A thread with a poller of its own.
pub fn start_thread(
    name: &str,
    work: impl Future<Output = ()> + Send + 'static,
) -> io::Result<Handle> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name.to_owned()).spawn(move || {
        runtime.block_on(async {
            work.await;
            std::future::pending::<()>().await
        })
    })?;
    Ok(handle)
}

async fn keep_placed(number: usize, core: Option<usize>) {
    NUMBER.set(number);
    CORE.set(core);
    let (Some(core), Ok(anywhere)) = (core, sched_getaffinity(THIS_THREAD)) else { return };
    let (mut own, mut pressed_reviews, mut was) = (CpuSet::new(), 0u32, (false, false));
    own.set(core).expect("it came from such a set");
    loop {
        tokio::time::sleep(REVIEW_EVERY).await;
        let (requests, queued) = (REQUESTS.take(), QUEUED.take());
        let is_busy = requests >= BUSY_REQUESTS_MIN;
        pressed_reviews = match queued > requests / PRESSED_ONE_IN {
            true => PRESSED_REVIEWS,
            false => pressed_reviews.saturating_sub(1),
        };
        let is_patient = is_busy && pressed_reviews > 0;
        if std::mem::replace(&mut was, (is_busy, is_patient)) != (is_busy, is_patient) {
            // It is for speed alone, so whatever is refused is done without.
            sched_setaffinity(THIS_THREAD, if is_busy { &own } else { &anywhere }).ok();
            set_patient(is_patient);
        }
    }
}

/// A patient thread that wakes lets the one on its core finish. Ours would otherwise interrupt a
/// backend in the middle of a lock that all others need. But it then waits for an analyst's scan too,
/// for milliseconds, which is worth it only while sessions queue anyway.
#[expect(unsafe_code)]
fn set_patient(is_patient: bool) {
    let policy = if is_patient { libc::SCHED_BATCH } else { libc::SCHED_OTHER };
    // SAFETY: the call only reads the parameter, which outlives it.
    unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
}

fn allowed_cores() -> Vec<usize> {
    let allowed = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)).collect()
}

fn is_beside_a_primary(config: &NodeConfig) -> bool {
    let host = |address: &str| address.rsplit_once(':').map(|(host, _)| host.to_owned());
    let own = config.me().ok().and_then(|me| host(&me.admin_address));
    let mut primaries = config.cluster.with_role(Role::Primary);
    primaries.any(|it| node::tls::is_loopback(&it.address) || host(&it.address) == own)
}
