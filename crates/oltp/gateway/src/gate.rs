//! How far one term's log is on a majority, and the replies that wait to hear of it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use anyhow::Result;
use base::{Lsn, Term};
use logclient::RollCalls;
use node::{ClusterConfig, Member};
use parking_lot::Mutex;
use shim::pooling::{GATE_COMMIT, GATE_PATH, GATE_REPEAT_MS, GATE_SHUT, GATE_VERSION_2};
use tokio::io::{AsyncReadExt, BufReader};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::backend::first_of_tries;
use crate::metrics::{self, Counted};
use crate::{leader, workers};

const SILENCE_MAX: Duration = Duration::from_millis(10 * GATE_REPEAT_MS);
/// After this, the replies that are held are given up.
const DEAFNESS_MAX: Duration = Duration::from_secs(7);
const RETRY_EVERY: Duration = Duration::from_millis(20);
/// Workers wait in lanes of their own, so that one does not wait for a lock that another holds.
const LANES: usize = 32;
/// A roll call costs as much CPU as a third of a write. So the more replies are held, the more share one. See journal 389.
const SPACING_PER_HELD_REPLY: Duration = Duration::from_micros(5);
const SPACING_MAX: Duration = Duration::from_millis(1);

/// It hears of no term but its own. Positions of two terms cannot be compared: the later one may
/// have put other records there.
#[derive(Default)]
pub struct Gate {
    open_to: AtomicU64,
    /// The last roll call that a majority has answered.
    called: AtomicU64,
    is_shut: AtomicBool,
    has_been_shut: CancellationToken,
    pub roll_calls: RollCalls,
    lanes: [Lane; LANES],
}

#[derive(Default)]
#[repr(align(64))]
struct Lane(Mutex<Vec<(Need, Waker)>>);

/// The positions that a backend has marked some bytes with. The `early` one is enough together with a roll call.
#[derive(Clone, Copy, Default)]
pub struct Positions {
    pub full: Lsn,
    pub early: Lsn,
}

impl Positions {
    pub fn add(&mut self, other: Positions) {
        *self = Positions { full: self.full.max(other.full), early: self.early.max(other.early) };
    }
}

/// What a reply waits for: the full position, or the early one and that roll call.
#[derive(Clone, Copy)]
pub struct Need {
    positions: Positions,
    roll_call: u64,
}

impl Need {
    fn is_met(&self, open_to: Lsn, called: u64) -> bool {
        self.positions.full <= open_to
            || self.positions.early <= open_to && self.roll_call <= called
    }

    fn covers(&self, other: &Need) -> bool {
        other.is_met(self.positions.full, 0) && other.is_met(self.positions.early, self.roll_call)
    }
}

/// The gate will never open so far. What waited for that may or may not have been committed.
pub struct Shut;

impl Gate {
    pub fn open(&self, position: Lsn) {
        self.open_to.fetch_max(position.0, SeqCst);
        self.wake();
    }

    fn note_called(&self, roll_call: u64) {
        if self.called.fetch_max(roll_call, SeqCst) < roll_call {
            self.wake();
        }
    }

    /// For the reply to a request that had come when so many roll calls had begun. None if nothing is needed.
    pub fn need(&self, positions: Positions, calls_begun: u64) -> Option<Need> {
        let has_use = positions.early < positions.full && self.open_to() < positions.full;
        let roll_call = if has_use { self.roll_calls.want_after(calls_begun) } else { u64::MAX };
        let early = if has_use { positions.early } else { positions.full };
        let positions = Positions { early, ..positions };
        (positions.full > Lsn::ZERO).then_some(Need { positions, roll_call })
    }

    fn open_to(&self) -> Lsn {
        Lsn(self.open_to.load(SeqCst))
    }

    pub fn shut(&self) {
        self.is_shut.store(true, SeqCst);
        self.wake();
        self.has_been_shut.cancel();
    }

    pub fn is_shut(&self) -> bool {
        self.is_shut.load(SeqCst)
    }

    fn wake(&self) {
        let open_to = if self.is_shut() { Lsn(u64::MAX) } else { self.open_to() };
        let (called, mut due) = (self.called.load(SeqCst), Vec::new());
        for Lane(waiting) in &self.lanes {
            due.extend(waiting.lock().extract_if(.., |(need, _)| need.is_met(open_to, called)));
            due.drain(..).for_each(|(_, waker)| waker.wake());
        }
    }

    fn verdict(&self, need: Need) -> Poll<Result<(), Shut>> {
        match (self.is_shut(), need.is_met(self.open_to(), self.called.load(SeqCst))) {
            (_, true) => Poll::Ready(Ok(())),
            (true, false) => Poll::Ready(Err(Shut)),
            (false, false) => Poll::Pending,
        }
    }

    /// Until the gate is shut. While no majority answers, each reply waits for its full position.
    pub async fn call_rolls(self: Arc<Self>, cluster: ClusterConfig, term: Term) {
        let spacing =
            || (SPACING_PER_HELD_REPLY * metrics::HELD_REPLIES.get() as u32).min(SPACING_MAX);
        let gate = self.clone();
        let calling = self.roll_calls.run(&cluster, term, spacing, move |it| gate.note_called(it));
        if let Some(Err(error)) = self.has_been_shut.run_until_cancelled(calling).await {
            tracing::warn!("no reply will be early in term {term}: {error:#}");
        }
    }

    /// Listens to the primary until the gate is shut. While it cannot, replies are held.
    pub async fn follow(self: Arc<Self>, cluster: ClusterConfig, primary: Member, term: Term) {
        let path = format!("{GATE_PATH}/{}/{}?{GATE_VERSION_2}", cluster.epoch.0, term.0);
        let mut heard_at = Instant::now();
        while !self.is_shut() {
            let Err(error) = self.listen(&cluster, &primary, term, &path, &mut heard_at).await;
            if heard_at.elapsed() > DEAFNESS_MAX && !self.is_shut() {
                tracing::warn!("{} does not say what is committed: {error:#}", primary.name);
                self.shut();
            }
            sleep(RETRY_EVERY).await;
        }
    }

    async fn listen(
        &self,
        cluster: &ClusterConfig,
        primary: &Member,
        term: Term,
        path: &str,
        heard_at: &mut Instant,
    ) -> Result<Infallible> {
        let opening = first_of_tries(|| node::admin::open_stream(cluster, primary, path));
        let mut positions = BufReader::new(timeout(DEAFNESS_MAX, opening).await??);
        while !self.is_shut() {
            match timeout(SILENCE_MAX, positions.read_u64()).await?? {
                GATE_SHUT => self.shut(),
                commit @ GATE_COMMIT.. => leader::note_commit(term, Lsn(commit - GATE_COMMIT)),
                position => self.open(Lsn(position)),
            }
            *heard_at = Instant::now();
        }
        anyhow::bail!("the term is over")
    }
}

/// A place in the stream of bytes to a client, past which nothing goes until a gate is open so far.
pub struct Mark {
    pub offset: u64,
    /// Whether the bytes before it end with a whole message.
    pub is_between_messages: bool,
    pub gate: Arc<Gate>,
    pub need: Need,
}

/// The marks of one stream, in order. Only one task may poll them.
#[derive(Default)]
pub struct Marks {
    queue: VecDeque<Mark>,
    is_first_watched: bool,
    holding: Option<Counted>,
}

impl Marks {
    pub fn add(&mut self, mark: Mark) {
        let is_covered =
            |last: &Mark| Arc::ptr_eq(&last.gate, &mark.gate) && last.need.covers(&mark.need);
        if !self.queue.back().is_some_and(is_covered) {
            self.queue.push_back(mark);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// The first mark that cannot be passed, and whether it ever can. The task is woken when that changes.
    pub fn first_barrier(&mut self, context: &Context) -> Option<(&Mark, Option<Shut>)> {
        loop {
            let Some(Mark { gate, need, .. }) = self.queue.front() else {
                self.holding = None;
                return None;
            };
            match gate.verdict(*need) {
                Poll::Ready(Ok(())) => {
                    if gate.open_to() < need.positions.full {
                        metrics::EARLY_REPLIES.inc();
                    }
                    self.queue.pop_front();
                    self.is_first_watched = false;
                }
                Poll::Ready(Err(shut)) => return Some((&self.queue[0], Some(shut))),
                Poll::Pending if self.is_first_watched => return Some((&self.queue[0], None)),
                Poll::Pending => {
                    let Lane(waiting) = &gate.lanes[workers::number() % LANES];
                    let mut waiting = waiting.lock();
                    // Under the lock, since the gate moves first and looks at its lanes afterwards.
                    if gate.verdict(*need).is_pending() {
                        waiting.push((*need, context.waker().clone()));
                        self.is_first_watched = true;
                        self.holding.get_or_insert_with(|| Counted::new(&metrics::HELD_REPLIES));
                    }
                }
            }
        }
    }
}
