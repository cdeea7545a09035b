//! The threads that pass messages on: how many there are, where they run, and which a session is at.
//!
//! Each has its own poller, sessions, backends and turns, so passing a message on never wakes another
//! thread. Beside a primary, each also has a core, which it keeps to while it is busy, and where its
//! backends join it (`placement.c` in the shim). A request and its reply then wake nothing on another.
//!
//! One core may be slower than the rest for a while, so a session that finds a queue moves to a shorter.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use node::NodeConfig;
use node::cores::{self, Claim, Division};
use tokio::runtime::{self, Handle};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::backend::Dialer;
use crate::distance::Distance;
use crate::metrics;
use crate::pool::Pool;

/// Chosen by measurement: journal 83.
const TURNS_PER_CORE: usize = 4;
const TURNS_MIN: usize = 32;
/// A small pool has fewer workers, since each turn serves only the sessions of its own.
const WORKER_TURNS_MIN: usize = 4;
/// Unbound, more workers pass on fewer messages at each waking, and wait longer for a core.
const CORES_PER_UNBOUND_WORKER: usize = 8;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// In one review. A worker with less to do is better off on whichever core is idle.
const BUSY_REQUESTS_MIN: usize = 40;
/// In one review. So many can only be short ones. The cores are claimed once all their workers could be brisk.
const BRISK_REQUESTS_MIN: usize = 200;
/// A claim outlasts a lull of so many reviews.
const CLAIM_REVIEWS: u32 = 15;
/// Transactions that arrive at that pace for this part of a review are a *rush*, which claims the cores until the next.
/// Otherwise every turn of every worker would begin in a backend of its own, and each must first be warmed. See journal 380.
const RUSH_SHARE: u32 = 10;

/// A session looks at so many other workers, and moves if one's queue is shorter by the margin.
const CHOICES: usize = 3;
const MARGIN: usize = 3;
/// Where requests are short, a queue is only the next batch or two. To leave it costs more than to wait: journal 340.
const BRISK_MARGIN: usize = 12;
/// While the cores are divided, a worker on one of the background's counts as having so many more in
/// its queue, once the transactions' own cores have not kept up for so many reviews. Until then it is
/// closed: a shorter burst is over before its backends are warm. See journal 170.
const GUEST_HANDICAP: usize = 32;
const SATURATED_REVIEWS: u32 = 5;
const CLOSED: usize = usize::MAX / 2;

thread_local! {
    static NUMBER: Cell<usize> = const { Cell::new(0) };
    static REQUESTS: Cell<usize> = const { Cell::new(0) };
    static CORE: Cell<Option<usize>> = const { Cell::new(None) };
    /// Where the task that has just been polled wants to go on.
    static BOUND_FOR: Cell<Option<usize>> = const { Cell::new(None) };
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

pub struct Worker {
    pub pool: Arc<Pool>,
    handle: Handle,
    core: Option<usize>,
    is_guest: bool,
    queue: QueueLength,
}

#[derive(Default)]
#[repr(align(128))]
struct QueueLength(AtomicUsize);

/// One request in a worker's queue.
pub struct Queued<'a>(&'a QueueLength);

impl Worker {
    pub fn enqueue(&self) -> Queued<'_> {
        self.queue.0.fetch_add(1, Relaxed);
        Queued(&self.queue)
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

pub struct Workers {
    pub all: Vec<Worker>,
    pub turns: usize,
    /// An operator's number is kept to.
    are_turns_chosen: bool,
    pub distance: Distance,
    requests: AtomicUsize,
    /// Zero unless the cores are divided.
    guest_handicap: AtomicUsize,
    /// Counted only while the cores could be divided and are not. `arrived` is told of each `rush_size`.
    arrivals: AtomicUsize,
    rush_size: Option<usize>,
    arrived: Notify,
    rush: Notify,
}

type Task = Pin<Box<dyn Future<Output = Option<()>> + Send>>;

impl Workers {
    pub fn start(config: &NodeConfig, dialer: &Arc<Dialer>) -> io::Result<Arc<Workers>> {
        let cores = std::thread::available_parallelism()?.get();
        let chosen = config.cluster.gateway.pool_size.map(|size| size.get().into());
        let turns = chosen.unwrap_or((cores * TURNS_PER_CORE).max(TURNS_MIN));
        let division = Division::of(config);
        let mut places = match &division {
            Some(it) => it.transactions.iter().chain(&it.background).copied().map(Some).collect(),
            None => vec![None; cores.div_ceil(CORES_PER_UNBOUND_WORKER)],
        };
        places.truncate(turns.div_ceil(WORKER_TURNS_MIN));
        let turns_each = turns.div_ceil(places.len());
        let start = |core: Option<usize>| {
            let is_guest = |it: &Division| core.is_some_and(|core| it.background.contains(&core));
            Ok(Worker {
                pool: Arc::new(Pool::new(dialer.clone(), turns_each)),
                handle: start_thread("relay")?,
                core,
                is_guest: division.as_ref().is_some_and(is_guest),
                queue: QueueLength::default(),
            })
        };
        let workers = Arc::new(Workers {
            turns: turns_each * places.len(),
            are_turns_chosen: chosen.is_some(),
            distance: Distance::default(),
            all: places.into_iter().map(start).collect::<io::Result<_>>()?,
            requests: AtomicUsize::new(0),
            guest_handicap: AtomicUsize::new(0),
            arrivals: AtomicUsize::new(0),
            rush_size: division.as_ref().map(|it| requests_to_claim(it) / RUSH_SHARE as usize),
            arrived: Notify::new(),
            rush: Notify::new(),
        });
        for (number, worker) in workers.all.iter().enumerate() {
            worker.handle.spawn(workers.clone().keep_placed(number));
            worker.handle.spawn(worker.pool.clone().keep_tidy());
        }
        if let Some(division) = division {
            tokio::spawn(workers.clone().claim_while_busy(division));
        }
        Ok(workers)
    }

    /// Runs `task` at that worker, until it [goes to](go_to) another.
    pub fn spawn(self: Arc<Self>, number: usize, task: Task) {
        let (handle, mut task) = (self.all[number].handle.clone(), Some(task));
        handle.spawn(poll_fn(move |context| {
            let outcome = task.as_mut().expect("it has not left").as_mut().poll(context).map(drop);
            let Some(other) = BOUND_FOR.take() else { return outcome };
            self.clone().spawn(other, task.take().expect("it has not left"));
            Poll::Ready(())
        }));
    }

    /// A transaction is about to queue.
    pub fn note_arrival(&self) {
        if let Some(size) = self.rush_size
            && self.guest_handicap.load(Relaxed) == 0
            && self.arrivals.fetch_add(1, Relaxed) + 1 == size
        {
            self.arrived.notify_one();
        }
    }

    /// A worker where a request would begin clearly sooner than at this one.
    pub fn better_than_this(&self) -> Option<usize> {
        let handicap = self.guest_handicap.load(Relaxed);
        let length = |number: &usize| {
            let worker = &self.all[*number];
            worker.queue.0.load(Relaxed) + if worker.is_guest { handicap } else { 0 }
        };
        let margin = if self.all[number()].pool.runner.is_brisk() { BRISK_MARGIN } else { MARGIN };
        let wanted = length(&number()).checked_sub(margin).filter(|_| core().is_some())?;
        let others = [(); CHOICES].map(|()| rand::random_range(0..self.all.len()));
        others.into_iter().min_by_key(length).filter(|it| *it != number() && length(it) <= wanted)
    }

    fn count_the_wire(&self, pool: &Pool, requests: usize, time: Duration) {
        if !self.are_turns_chosen {
            let count = self.distance.travelling_turns(self.turns / self.all.len(), requests, time);
            metrics::TRAVELLING_TURNS.add(count as i64 - pool.turns.set_travelling(count) as i64);
        }
    }

    async fn keep_placed(self: Arc<Self>, number: usize) {
        let Worker { pool, core, is_guest, .. } = &self.all[number];
        NUMBER.set(number);
        CORE.set(*core);
        let (anywhere, mut was_busy, mut reviewed_at) = (cores::allowed(), false, Instant::now());
        loop {
            let requests = tokio::select! {
                () = sleep(REVIEW_EVERY) => {
                    let (requests, now) = (REQUESTS.take(), Instant::now());
                    self.requests.fetch_add(requests, Relaxed);
                    self.count_the_wire(pool, requests, now - std::mem::replace(&mut reviewed_at, now));
                    requests
                }
                () = self.rush.notified(), if !is_guest => BRISK_REQUESTS_MIN,
            };
            let Some(own) = core.map(|core| [core]) else { continue };
            // On a core that others use too, all the queue would wait while the one backend does.
            let is_divided = self.guest_handicap.load(Relaxed) > 0;
            // And a backend on another machine would be waited for a whole round trip at a time.
            let is_near = !self.distance.is_far();
            pool.runner.set_brisk(requests >= BRISK_REQUESTS_MIN && is_divided && is_near);
            let is_busy = requests >= BUSY_REQUESTS_MIN;
            if std::mem::replace(&mut was_busy, is_busy) != is_busy {
                cores::bind_this_thread(if is_busy { &own } else { &anywhere });
            }
        }
    }

    async fn claim_while_busy(self: Arc<Self>, division: Division) {
        let enough = requests_to_claim(&division);
        let (mut claim, mut calm_reviews, mut saturated_reviews) = (None, 0u32, 0u32);
        loop {
            tokio::select! {
                () = sleep(REVIEW_EVERY) => {}
                () = self.claim_in_a_rush(&division, &mut claim), if claim.is_none() => {
                    // By then each worker has counted a whole review.
                    sleep(REVIEW_EVERY * 3 / 2).await;
                    calm_reviews = CLAIM_REVIEWS;
                }
            }
            let requests = self.requests.swap(0, Relaxed);
            calm_reviews = if requests < enough / 2 { calm_reviews.saturating_add(1) } else { 0 };
            if requests >= enough && claim.is_none() {
                claim = division.claim();
            } else if calm_reviews >= CLAIM_REVIEWS {
                claim = None;
            }
            let queued: usize = self.all.iter().map(|it| it.queue.0.load(Relaxed)).sum();
            let is_saturated = queued >= GUEST_HANDICAP / 2 * division.transactions.len();
            saturated_reviews = if is_saturated { saturated_reviews.saturating_add(1) } else { 0 };
            let handicap =
                if saturated_reviews >= SATURATED_REVIEWS { GUEST_HANDICAP } else { CLOSED };
            self.guest_handicap.store(if claim.is_some() { handicap } else { 0 }, Relaxed);
            metrics::CORES_DIVIDED.set(claim.is_some().into());
        }
    }

    async fn claim_in_a_rush(&self, division: &Division, claim: &mut Option<Claim>) {
        while claim.is_none() {
            self.arrivals.store(0, Relaxed);
            let began = Instant::now();
            self.arrived.notified().await;
            let is_whole = Some(self.arrivals.load(Relaxed)) >= self.rush_size;
            if is_whole && began.elapsed() <= REVIEW_EVERY / RUSH_SHARE {
                *claim = division.claim();
            }
        }
        self.guest_handicap.store(CLOSED, Relaxed);
        self.rush.notify_waiters();
    }
}

fn requests_to_claim(division: &Division) -> usize {
    BRISK_REQUESTS_MIN * division.transactions.len()
}

/// Returns on that worker's thread. Nothing else of the task may be under way.
pub async fn go_to(number: usize) {
    let mut wish = Some(number);
    poll_fn(|_| {
        let Some(number) = wish.take() else { return Poll::Ready(()) };
        BOUND_FOR.set(Some(number));
        Poll::Pending
    })
    .await
}

/// A thread with a poller of its own.
pub fn start_thread(name: &str) -> io::Result<Handle> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let serve = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name.to_owned()).spawn(serve)?;
    Ok(handle)
}
