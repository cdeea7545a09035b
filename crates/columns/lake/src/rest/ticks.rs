//! Gives each transaction of DuckDB's one position, which has every commit from before it began.
//!
//! No request says which transaction it is for. But DuckDB reads the snapshot that a table had at the time at which
//! its transaction began. So the table's history [lists](super::dates) one for each short *span* of time, whose file does
//! not exist yet. When one is first fetched, the node waits for as long as the span is, and *binds* the span to the
//! latest position. All the tables of a transaction then find that span, and so that position.
//!
//! The wait makes it fresh: the first transaction began within the span, so by then the span is over on the client's
//! clock, whatever that shows. Spans belong to one `ATTACH`, a *session*, since another client has another clock.
//!
//! A span that may have been bound to a position that the node no longer knows is *closed*, and its snapshot fails.
//! So is one that the clock may show again, since it has been set back.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use base::Lsn;
use node::NodeConfig;
use tokio::sync::{Mutex, OnceCell};

use super::clock::{Clock, LEAD_MS};
use super::{Host, Refusal, bad_request, unavailable};
use crate::cut::Stamp;

/// A transaction may have begun so long ago, by DuckDB's clock.
pub const TRANSACTION_MS_MAX: u64 = 600_000;

/// Up to each age, the length of a span, in milliseconds. Each length divides the next.
const LENGTHS: [(u64, u64); 3] = [(20_000, 50), (120_000, 2_000), (u64::MAX, 10_000)];

/// Beyond these, the least recently used is forgotten.
const SESSIONS_MAX: usize = 4096;
const BOUND_MAX: usize = 256;
const CLOSED_MAX: usize = 64;

pub struct Ticks {
    state: Mutex<State>,
    /// Stands for the node's name, and is the upper half of each session that began here.
    node: u32,
}

struct State {
    clock: Clock,
    sessions: HashMap<u64, Session>,
    /// A session that is not among those may have had spans bound up to here.
    forgotten_until: Stamp,
}

struct Session {
    used: Instant,
    /// No two overlap. The most recently used is last.
    bound: Vec<(Range<Stamp>, Arc<Binding>)>,
    /// These count only where no span is bound.
    closed: Vec<(Range<Stamp>, Meaning)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Meaning {
    Open,
    Forgotten,
    Spent,
    Ahead,
}

/// It has its position once the wait is over, and since when.
type Binding = OnceCell<(Lsn, Instant)>;

fn now() -> Stamp {
    Stamp::ago(Duration::ZERO)
}

pub fn begin_again() -> Refusal {
    let why =
        "this transaction's position is forgotten, or the table was another there; begin again";
    Refusal(StatusCode::CONFLICT, "CommitFailedException", why.into())
}

impl Ticks {
    pub fn open(NodeConfig { dir, name, .. }: &NodeConfig) -> Ticks {
        let (clock, sessions) = (Clock::open(dir), HashMap::new());
        let state = Mutex::new(State { clock, sessions, forgotten_until: now() });
        Ticks { state, node: crc32c::crc32c(name.as_bytes()) }
    }

    pub async fn begin_session(&self) -> u64 {
        let mut state = self.state.lock().await;
        let mut ids =
            std::iter::repeat_with(|| self.common_session() | u64::from(rand::random::<u32>()));
        let session = ids.find(|id| !state.sessions.contains_key(id)).unwrap_or_default();
        state.session(session).closed.clear();
        session
    }

    /// Of the clients whose prefix names none.
    pub fn common_session(&self) -> u64 {
        u64::from(self.node) << u32::BITS
    }

    /// Two nodes would bind a span to two positions.
    pub fn check_own(&self, session: u64) -> Result<(), Refusal> {
        let why = "this client has attached the database on another query node; attach it again";
        (session >> u32::BITS == u64::from(self.node))
            .then_some(())
            .ok_or_else(|| bad_request(why.into()))
    }

    /// Each lasts until the next begins.
    pub async fn spans(&self, session: u64) -> Vec<(Stamp, Meaning)> {
        self.state.lock().await.session(session).spans(now())
    }

    pub async fn bind(
        &self,
        session: u64,
        span: Range<Stamp>,
        host: &dyn Host,
        lifetime: Duration,
    ) -> Result<Lsn, Refusal> {
        self.check_own(session)?;
        let (span, binding) = self.state.lock().await.session(session).bind(span, now())?;
        let choose = async {
            let wait = tokio::time::sleep(Duration::from_millis(span.end.0 - span.start.0));
            let save = async { self.state.lock().await.clock.save(span.end).await };
            tokio::join!(wait, save).1.map_err(unavailable)?;
            let moment = host.open(None).await?;
            moment.keep();
            Ok::<_, Refusal>((moment.position(), Instant::now()))
        };
        let (position, since) = *binding.get_or_try_init(|| choose).await?;
        (since.elapsed() <= lifetime).then_some(position).ok_or_else(begin_again)
    }
}

impl State {
    fn session(&mut self, id: u64) -> &mut Session {
        if self.clock.was_set_back() {
            for session in self.sessions.values_mut() {
                let bound = std::mem::take(&mut session.bound);
                bound.into_iter().for_each(|(span, _)| session.close(span, Meaning::Spent));
            }
            // The clock has the rest among its spent times.
            self.forgotten_until = self.forgotten_until.min(now());
        }
        if self.sessions.len() >= SESSIONS_MAX
            && let Some((&idle, _)) = self.sessions.iter().min_by_key(|(_, it)| it.used)
            && let Some(Session { bound, closed, .. }) = self.sessions.remove(&idle)
        {
            let forgotten =
                closed.iter().filter(|it| it.1 == Meaning::Forgotten).map(|it| it.0.end);
            let ends = bound.iter().map(|it| it.0.end).chain(forgotten);
            self.forgotten_until = ends.fold(self.forgotten_until, Stamp::max);
        }
        let session = self.sessions.entry(id).or_insert_with(|| {
            let spent = self.clock.spent.iter().map(|span| (span.clone(), Meaning::Spent));
            let forgotten = (Stamp(0)..self.forgotten_until, Meaning::Forgotten);
            let closed = [forgotten].into_iter().chain(spent).collect();
            Session { used: Instant::now(), bound: Vec::new(), closed }
        });
        session.used = Instant::now();
        session
    }
}

fn overlap(one: &Range<Stamp>, other: &Range<Stamp>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Session {
    fn spans(&self, now: Stamp) -> Vec<(Stamp, Meaning)> {
        let length =
            |at: u64| LENGTHS.iter().find(|it| now.0.saturating_sub(at) <= it.0).map(|it| it.1);
        let next = |at: &u64| Some((at + 1).next_multiple_of(length(*at)?));
        let on_grid = |at: u64| next(&at).unwrap_or(at);
        let (first, ahead) =
            (on_grid(now.0.saturating_sub(TRANSACTION_MS_MAX)), on_grid(now.0 + LEAD_MS));
        let grid =
            std::iter::successors(Some(first), next).take_while(|at| *at <= ahead).map(Stamp);
        let known = self.bound.iter().map(|it| &it.0).chain(self.closed.iter().map(|it| &it.0));
        let mut starts = Vec::from_iter(known.flat_map(|span| [span.start, span.end]).chain(grid));
        starts.retain(|start| start.0 <= ahead);
        starts.sort_unstable();
        starts.dedup();

        let mut spans = Vec::<(Stamp, Meaning)>::new();
        for start in starts {
            let meaning = match self.bound.iter().find(|it| it.0.contains(&start)) {
                _ if start.0 == ahead => Meaning::Ahead,
                Some((span, _)) if span.start < start => continue,
                Some(_) => Meaning::Open,
                None if start.0 < first => Meaning::Forgotten,
                None => self
                    .closed
                    .iter()
                    .find(|it| it.0.contains(&start))
                    .map_or(Meaning::Open, |it| it.1),
            };
            if meaning == Meaning::Open || spans.last().is_none_or(|last| last.1 != meaning) {
                spans.push((start, meaning));
            }
        }
        spans
    }

    /// Gives the bound span that has all of this one.
    fn bind(
        &mut self,
        span: Range<Stamp>,
        now: Stamp,
    ) -> Result<(Range<Stamp>, Arc<Binding>), Refusal> {
        let (finest, longest) = (LENGTHS[0].1, LENGTHS[LENGTHS.len() - 1].1);
        let entry = match self.bound.iter().position(|it| overlap(&it.0, &span)) {
            Some(at)
                if self.bound[at].0.start <= span.start && span.end <= self.bound[at].0.end =>
            {
                self.bound.remove(at)
            }
            None if !span.is_empty()
                && span.end.0 - span.start.0 <= longest
                && span.end.0 <= now.0 + LEAD_MS + finest
                && !self.closed.iter().any(|it| overlap(&it.0, &span)) =>
            {
                (span, Arc::default())
            }
            // Its transaction may have found another position, by another table's log.
            _ => return Err(begin_again()),
        };
        if self.bound.len() >= BOUND_MAX {
            let (oldest, _) = self.bound.remove(0);
            self.close(oldest, Meaning::Forgotten);
        }
        self.bound.push(entry.clone());
        Ok(entry)
    }

    fn close(&mut self, span: Range<Stamp>, why: Meaning) {
        self.closed.push((span, why));
        while self.closed.len() > CLOSED_MAX {
            // The two that lie earliest become one, since those are the least likely to be wanted.
            self.closed.sort_by_key(|it| it.0.start);
            let (first, _) = self.closed.remove(0);
            self.closed[0].0 = first.start..first.end.max(self.closed[0].0.end);
        }
    }
}

/// The one that a file's name stands for.
pub fn span_named(name: &str) -> Option<Range<Stamp>> {
    let mut times = name.split('-').map(|it| it.parse().ok().map(Stamp));
    Some(times.next()??..times.next()??)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn span_of(spans: &[(Stamp, Meaning)], time: Stamp) -> Option<Range<Stamp>> {
        let at = spans.partition_point(|it| it.0 <= time).checked_sub(1)?;
        (spans[at].1 == Meaning::Open).then(|| spans[at].0..spans[at + 1].0)
    }

    proptest! {
        /// Transactions load tables, and fetch their lists at any later time.
        #[test]
        fn a_transaction_finds_one_binding_or_fails(
            began in prop::collection::vec(0..40_000u64, 300),
            steps in prop::collection::vec((0..300usize, any::<bool>(), 0..200u64), 1..1500),
        ) {
            let mut session = Session { used: Instant::now(), bound: vec![], closed: vec![] };
            let (mut now, mut loaded, mut found) = (Stamp(10_030_000), HashMap::new(), HashMap::new());
            for (transaction, is_load, pause) in steps {
                now.0 += pause;
                if is_load {
                    let time = Stamp(10_000_000 + began[transaction]);
                    let span = span_of(&session.spans(now), time);
                    prop_assert!(span.is_some() || !session.closed.is_empty() || time > now);
                    loaded.insert(transaction, span);
                } else if let Some(Some(span)) = loaded.get(&transaction)
                    && let Ok((_, binding)) = session.bind(span.clone(), now)
                {
                    prop_assert!(Arc::ptr_eq(found.entry(transaction).or_insert(binding.clone()), &binding));
                }
            }
        }
    }
}
