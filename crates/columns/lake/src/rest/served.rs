//! The cuts that this node has served lately, and since when.
//!
//! A request does not say which statement it is for. But DuckDB reads each table as of the time at which
//! its transaction began, so it gets one cut if every answer names the same cut for that time.
//!
//! No answer can name the cut for all times to come, and DuckDB's clock may be ahead. So each is good for
//! the times up to [`LEAD`] after its request, and has a snapshot that fails for later ones. A new cut counts
//! only from the end of all the times for which an earlier one was named. That holds whatever DuckDB's clock
//! shows. A checkpoint waits for that end, so a transaction that begins after it gets its cut.
//!
//! After the clock was set back, a time that it has already shown may be an open transaction's, which has
//! an old cut, or a new one's, which must not get that. So such a time has no cut at all.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::Host;
use super::clock::{Clock, LEAD_MS, SAVED_AHEAD_MS};
use crate::cut::{Cut, Stamp};
use crate::reader::Lake;

/// A transaction can begin to read a table for so long after its cut was replaced, and for so many cuts.
const KEPT_FOR: Duration = Duration::from_secs(600);
const KEPT_MAX: usize = 64;

/// An undated cut counts from so long before it was found, for the transaction whose request found it.
const FIRST_REQUEST_WITHIN: Duration = Duration::from_secs(5);

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// DuckDB gets a new cut at most so long after it is published. A few milliseconds are for rounding.
pub const LEAD: Duration = Duration::from_millis(LEAD_MS + 10);

/// Unless the clock was set back, no time that has been given out is further ahead.
const AHEAD_MS_MAX: u64 = LEAD_MS + SAVED_AHEAD_MS;

#[derive(Clone)]
pub struct Served {
    pub newest: Arc<Cut>,
    /// That one, or the one that it names since it lacks some of Iceberg's files.
    pub cut: Arc<Cut>,
    pub since: Stamp,
    /// If this is before the next one's `since`, the node has missed cuts between them.
    pub until: Option<Stamp>,
    is_vouched: Arc<AtomicBool>,
}

pub struct ServedCuts {
    lake: Arc<Lake>,
    host: Arc<dyn Host>,
    state: Mutex<State>,
    /// When DuckDB last began to load a table.
    last_timed: parking_lot::Mutex<Instant>,
}

/// The times for which an answer to DuckDB has no cut.
pub struct Closed {
    /// These may come twice.
    pub spent: Vec<Range<Stamp>>,
    /// From here on a later cut may count.
    pub from: Stamp,
}

struct State {
    /// Newest first.
    cuts: VecDeque<Served>,
    /// When the last request came. An earlier process may have answered until this one started.
    asked: Stamp,
    /// DuckDB may have been told the cut of any time up to here.
    promised: Stamp,
    clock: Clock,
}

impl Served {
    pub async fn new(lake: &Lake, newest: Arc<Cut>, since: Stamp) -> Result<Served> {
        let cut = match &newest.export_lag {
            Some(lag) => lake.cut(&lag.served).await?,
            None => newest.clone(),
        };
        Ok(Served { newest, cut, since, until: None, is_vouched: Arc::default() })
    }
}

impl ServedCuts {
    pub fn start(lake: Arc<Lake>, host: Arc<dyn Host>, dir: &Path) -> Arc<ServedCuts> {
        let (clock, asked) = (Clock::open(dir), Stamp::ago(Duration::ZERO));
        // What an earlier process promised further ahead stays among the spent times.
        let ends = clock.spent.iter().map(|span| span.end);
        let promised = ends.filter(|end| end.0 <= asked.0 + AHEAD_MS_MAX).fold(asked, Stamp::max);
        let state = Mutex::new(State { cuts: VecDeque::new(), asked, promised, clock });
        let last_timed = Instant::now().into();
        let cuts = Arc::new(ServedCuts { lake, host, state, last_timed });
        tokio::spawn(follow(Arc::downgrade(&cuts)));
        cuts
    }

    /// Newest first, and never empty. Asks the store, so that whoever has waited for a checkpoint
    /// finds its cut here. A client that `is_timed` chooses among them by its clock.
    pub async fn for_request(&self, is_timed: bool) -> Result<(Vec<Served>, Option<Closed>)> {
        let came = Stamp::ago(Duration::ZERO);
        if is_timed {
            *self.last_timed.lock() = Instant::now();
        }
        self.lake.refresh().await?;
        let mut state = self.state.lock().await;
        state.advance(self).await?;
        state.asked = state.asked.max(came);
        let mut closed = None;
        if is_timed {
            let from = Stamp(came.0 + LEAD_MS);
            state.clock.save(from).await?;
            state.promised = state.promised.max(from);
            closed = Some(Closed { spent: state.clock.spent.clone(), from });
        }
        let mut cuts = Vec::from_iter(state.cuts.iter().cloned());
        drop(state);
        if !cuts[0].is_vouched.load(Ordering::Relaxed) {
            self.host.vouch(&cuts[0].newest).await?;
            cuts[0].is_vouched.store(true, Ordering::Relaxed);
        }
        cuts.retain(|served| served.is_vouched.load(Ordering::Relaxed));
        Ok((cuts, closed))
    }

    /// Once this returns, DuckDB's new transactions get no cut that was replaced before the call.
    pub async fn settle(&self) {
        let last = *self.last_timed.lock();
        tokio::time::sleep_until(last + LEAD).await;
    }
}

/// A transaction may begin long before its first request, so cuts are noted while the catalog is in use.
async fn follow(cuts: Weak<ServedCuts>) {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let Some(cuts) = cuts.upgrade() else { return };
        let mut state = cuts.state.lock().await;
        state.forget_the_future();
        let is_in_use = !state.cuts.is_empty() && state.asked >= Stamp::ago(KEPT_FOR);
        // After an error the next request tries again, and reports it.
        if !is_in_use || state.advance(&cuts).await.is_err() {
            state.cuts.clear();
        }
    }
}

impl State {
    /// After the clock was set back, later cuts would all count from a time that has not come. So it begins again,
    /// as a new process does.
    fn forget_the_future(&mut self) {
        let is_set_back = self.clock.was_set_back();
        let now = Stamp::ago(Duration::ZERO);
        // Each cut counts from at least 1 ms after the one before.
        let is_ahead = |last: &Served| last.since.0 > now.0 + AHEAD_MS_MAX + KEPT_MAX as u64;
        if is_set_back || self.asked > now || self.cuts.front().is_some_and(is_ahead) {
            self.cuts.clear();
            self.asked = now;
        }
        // The clock has the rest among its spent times.
        self.promised = self.promised.min(Stamp(now.0 + AHEAD_MS_MAX));
    }

    /// To the head that was last read.
    async fn advance(&mut self, ServedCuts { lake, host, .. }: &ServedCuts) -> Result<()> {
        self.forget_the_future();
        let entry = lake.find(|_| true).await?;
        let stamp = entry.as_ref().map_or(Stamp::default(), |entry| entry.stamp);
        if self.cuts.front().is_some_and(|last| last.newest.stamp == stamp) {
            return Ok(());
        }
        let newest = match entry {
            Some(entry) => lake.cut(&entry.extent).await?,
            None => Arc::default(),
        };
        let taken = self.cuts.front().map_or(self.asked, |last| last.since.max(self.asked));
        let free = Stamp(taken.max(self.promised).0 + 1);
        // The stamp is of the publisher's clock. If that is ahead, we cannot tell when the cut came.
        let is_dated = stamp <= Stamp::ago(Duration::ZERO);
        let since = if is_dated { stamp } else { Stamp::ago(FIRST_REQUEST_WITHIN) }.max(free);
        let served = Served::new(lake, newest, since).await?;
        // A transaction may begin at this cut, and send its first request at the next.
        let (host, Served { newest, is_vouched, .. }) = (host.clone(), served.clone());
        tokio::spawn(async move {
            is_vouched.fetch_or(host.vouch(&newest).await.is_ok(), Ordering::Relaxed)
        });
        if let Some(last) = self.cuts.front_mut() {
            let before = lake.find(|entry| entry.stamp < stamp).await.ok().flatten();
            let is_next = before.is_some_and(|before| before.stamp == last.newest.stamp);
            last.until = Some(if is_next && is_dated { since } else { free });
        }
        self.cuts.retain(|earlier| earlier.until >= Some(Stamp::ago(KEPT_FOR)));
        self.cuts.push_front(served);
        self.cuts.truncate(KEPT_MAX);
        Ok(())
    }
}
