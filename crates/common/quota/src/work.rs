//! Work that can be stopped, and which of it a thread is doing.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crate::allocator::{self, Estimate, STEP_BYTES};
use crate::holder::Tag;
use crate::{Holder, process};

/// Stopped work gets so many of the allocator's steps to reach a checkpoint. Only then are its small
/// allocations refused, so that a short stretch of code, such as the first use of a static, runs whole.
const GRACE_STEPS: u32 = 8;

const EVICTION_POLL: Duration = Duration::from_millis(5);
const EVICTION_POLLS: u32 = 100;
const POLLS_PER_EVICTION: u32 = 20;

/// Why work was stopped. It is also what stopped work unwinds with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Nobody wants its result any more.
    Abandoned,
    TimedOut,
    OutOfMemory {
        held_bytes: usize,
        asked_bytes: usize,
        free_bytes: usize,
    },
    /// It held the most when a far smaller holder found no room.
    Evicted,
}

/// Such as a statement, on however many threads.
#[derive(Clone, Debug)]
pub struct Work(Arc<State>);

#[derive(Debug)]
struct State {
    holder: Arc<Holder>,
    stop: OnceLock<Stop>,
    /// Its holder's, when it began.
    evictions: u32,
    /// It may be in the middle of changing what others share.
    is_careful: bool,
}

/// How a thread is doing its work.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Manner {
    Own,
    /// See [`shared`].
    Shared,
    /// See [`foreign`].
    Foreign,
}

thread_local! {
    static CURRENT: RefCell<Option<Work>> = const { RefCell::new(None) };
    /// Whether `CURRENT` has work. Unlike that, it may be read while a thread starts and ends.
    static MANNER: Cell<Option<Manner>> = const { Cell::new(None) };
    static STEPS_SINCE_STOP: Cell<u32> = const { Cell::new(0) };
}

/// Puts back what the thread was doing, also when it unwinds.
struct Before(Option<Work>, Option<Manner>);

impl Before {
    fn switch(work: Option<Work>, manner: Option<Manner>) -> (Option<Work>, Option<Manner>) {
        allocator::charge_to(work.as_ref().map_or(Tag::NOBODY, |work| work.0.holder.tag));
        let manner_before = MANNER.take();
        let before = CURRENT.replace(work);
        MANNER.set(manner);
        (before, manner_before)
    }

    fn entering(work: Option<Work>, manner: Manner) -> Before {
        let manner = work.is_some().then_some(manner);
        let (work, manner) = Before::switch(work, manner);
        Before(work, manner)
    }
}

impl Drop for Before {
    fn drop(&mut self) {
        if self.1.is_none() {
            STEPS_SINCE_STOP.set(0);
        }
        Before::switch(self.0.take(), self.1);
    }
}

/// Charges a thread's CPU time since it began, also when it unwinds.
struct Stretch<'a>(&'a Holder, u64);

impl Drop for Stretch<'_> {
    fn drop(&mut self) {
        self.0.cpu_nanos.fetch_add(thread_nanos() - self.1, Ordering::Relaxed);
    }
}

#[expect(unsafe_code)]
fn thread_nanos() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    (time.tv_sec * 1_000_000_000 + time.tv_nsec).cast_unsigned()
}

impl Work {
    /// Work that changes only what is its own, but inside [`shared`].
    pub fn new(holder: Arc<Holder>) -> Work {
        Work::begin(holder, false)
    }

    /// Work that may change anything. It unwinds only at checkpoints and large allocations.
    pub fn careful(holder: Arc<Holder>) -> Work {
        Work::begin(holder, true)
    }

    fn begin(holder: Arc<Holder>, is_careful: bool) -> Work {
        Work(Arc::new(State {
            evictions: holder.tag.evictions(),
            holder,
            stop: OnceLock::new(),
            is_careful,
        }))
    }

    /// What this thread is doing.
    pub fn current() -> Option<Work> {
        MANNER.get().and_then(|_| CURRENT.with_borrow(Clone::clone))
    }

    /// The first reason stands.
    pub fn stop(&self, reason: Stop) {
        let _ = self.0.stop.set(reason);
    }

    /// Whether some other thread or task still has a part in it.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn stopped(&self) -> Option<Stop> {
        let is_evicted = self.0.holder.tag.evictions() != self.0.evictions;
        self.0.stop.get().copied().or(is_evicted.then_some(Stop::Evicted))
    }

    /// Unwinds with a [`Stop`] if the work is stopped meanwhile, or has been.
    pub fn run<T>(&self, part: impl FnOnce() -> T) -> T {
        let _stretch = MANNER.get().is_none().then(|| Stretch(&self.0.holder, thread_nanos()));
        let _before = Before::entering(Some(self.clone()), Manner::Own);
        checkpoint();
        part()
    }

    /// The same for each poll of a future.
    pub async fn drive<T>(self, part: impl Future<Output = T>) -> T {
        let mut part = pin!(part);
        poll_fn(|context| self.run(|| part.as_mut().poll(context))).await
    }

    /// How much is free, if its holder may not take so much more.
    fn shortage(&self, asked_bytes: usize) -> Option<usize> {
        let (holder, needed) = (&self.0.holder, self.0.holder.needs_free(asked_bytes));
        let free_bytes = process::free_bytes(needed);
        (free_bytes < needed
            && !process::has_margin_for(holder.bytes().saturating_add(asked_bytes)))
        .then_some(free_bytes)
    }

    /// Stops the work unless its holder may take so much more.
    fn check_room(&self, asked_bytes: usize) {
        if let Some(free_bytes) = self.shortage(asked_bytes) {
            self.stop(Stop::OutOfMemory {
                held_bytes: self.0.holder.bytes(),
                asked_bytes,
                free_bytes,
            });
        }
    }

    /// A share is judged when it grows, so a few that came early can leave almost nothing. A modest
    /// holder that then finds no room has the largest give way, and waits for that.
    fn make_room(&self, asked_bytes: usize) {
        let wanted = self.0.holder.bytes().saturating_add(asked_bytes);
        for poll in 0..EVICTION_POLLS {
            let is_short = process::is_modest(wanted)
                && self.stopped().is_none()
                && self.shortage(asked_bytes).is_some();
            if !is_short || poll % POLLS_PER_EVICTION == 0 && !Tag::evict_largest(2 * wanted) {
                return;
            }
            std::thread::sleep(EVICTION_POLL);
        }
    }
}

/// Unwinds if this thread's work has been stopped. A loop that may run long without allocating must
/// call it.
#[inline]
pub fn checkpoint() {
    if MANNER.get().is_some_and(|manner| manner != Manner::Foreign)
        && let Some(reason) = CURRENT.with_borrow(|work| work.as_ref()?.stopped())
        && !std::thread::panicking()
    {
        unwind(reason)
    }
}

#[cold]
fn unwind(reason: Stop) -> ! {
    // Or the allocation of the box could be refused.
    let _before = Before::entering(None, Manner::Own);
    resume_unwind(Box::new(reason))
}

/// For a part of some work that changes what others share, such as a cache. Only its large
/// allocations are refused.
pub async fn shared<T>(part: impl Future<Output = T>) -> T {
    let mut part = pin!(part);
    poll_fn(|context| {
        let _before = Before::entering(Work::current(), Manner::Shared);
        part.as_mut().poll(context)
    })
    .await
}

/// For a short change to what all share, within bounds of its own. It is neither charged nor stopped.
pub fn unowned<T>(part: impl FnOnce() -> T) -> T {
    let _before = Before::entering(None, Manner::Own);
    part()
}

/// Memory that this thread's work has allocated and put in a cache. It is not charged while it is
/// there, and is again if the work keeps it after the cache has let it go.
pub struct Cached(Tag, isize);

impl Cached {
    pub fn new(bytes: usize) -> Cached {
        let tag = Work::current().map_or(Tag::NOBODY, |work| work.0.holder.tag);
        tag.charge(-bytes.cast_signed());
        Cached(tag, bytes.cast_signed())
    }
}

impl Drop for Cached {
    fn drop(&mut self) {
        self.0.charge(self.1)
    }
}

/// For a call into C that needs at most so much memory. It is made only if there is room for that,
/// and then runs to its end.
pub fn foreign<T>(bytes: usize, call: impl FnOnce() -> T) -> T {
    let Some(work) = Work::current().filter(|_| bytes >= STEP_BYTES) else {
        let _before = Before::entering(Work::current(), Manner::Foreign);
        return call();
    };
    work.make_room(bytes);
    let estimate = Estimate::charge_if(bytes, || {
        work.check_room(bytes);
        work.stopped().is_none()
    });
    checkpoint();
    let _scope = (estimate, Before::entering(Some(work), Manner::Foreign));
    call()
}

pub(crate) enum Review {
    Allow,
    Refuse,
}

/// Before [`review`], and under no lock of the allocator's.
pub(crate) fn make_room(bytes: usize) {
    if matches!(MANNER.get(), Some(Manner::Own | Manner::Shared)) {
        CURRENT.with_borrow(|work| work.iter().for_each(|work| work.make_room(bytes)))
    }
}

/// At each of the allocator's steps, before an allocation of this size.
pub(crate) fn review(bytes: usize) -> Review {
    let Some(manner @ (Manner::Own | Manner::Shared)) = MANNER.get() else { return Review::Allow };
    CURRENT.with_borrow(|work| {
        let Some(work) = work else { return Review::Allow };
        if work.stopped().is_none() {
            work.check_room(bytes);
        }
        if work.stopped().is_none() || !crate::UNWINDS_FROM_ALLOCATIONS || std::thread::panicking()
        {
            return Review::Allow;
        }
        STEPS_SINCE_STOP.set(STEPS_SINCE_STOP.get().saturating_add(1));
        let is_overdue =
            manner == Manner::Own && !work.0.is_careful && STEPS_SINCE_STOP.get() > GRACE_STEPS;
        if is_overdue || bytes >= STEP_BYTES { Review::Refuse } else { Review::Allow }
    })
}
