//! What the run has seen so far: latencies, errors, and wrong answers.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;

use crate::endpoint::Rows;
use crate::writers::Booking;

/// Errors and wrong answers beyond this many are only counted.
const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Write,
    Lookup,
    Query(&'static str),
    /// How long a query waited for its position, by the node's account.
    FreshnessWait,
    /// From a commit's acknowledgement to an answer that shows it.
    CommitToAnswer,
    /// From when a transaction was due and had a free connection, to its start. This part of its
    /// latency is the load's own fault.
    Lateness,
}

/// In microseconds.
#[derive(Default)]
pub struct Latencies(BTreeMap<Kind, Histogram<u64>>);

#[derive(Clone, Copy, Default, Serialize)]
pub struct Spread {
    pub count: u64,
    pub p50_ms: f64,
    pub p95_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl Latencies {
    fn of(&mut self, kind: Kind) -> &mut Histogram<u64> {
        self.0.entry(kind).or_insert_with(empty_histogram)
    }

    /// How many there are, and how many of them took longer.
    pub fn count_over(&self, kind: Kind, ms: f64) -> [u64; 2] {
        let over = |it: &Histogram<u64>| it.len() - it.count_between(0, (ms * 1e3) as u64);
        self.0.get(&kind).map_or([0; 2], |it| [it.len(), over(it)])
    }

    pub fn spread(&self, is_wanted: impl Fn(Kind) -> bool) -> Spread {
        let wanted = self.0.iter().filter(|(kind, _)| is_wanted(**kind));
        let all = wanted.fold(empty_histogram(), |all, (_, histogram)| all + histogram);
        let ms = |quantile| all.value_at_quantile(quantile) as f64 / 1e3;
        Spread {
            count: all.len(),
            p50_ms: ms(0.5),
            p95_ms: ms(0.95),
            p99_ms: ms(0.99),
            max_ms: ms(1.0),
        }
    }
}

fn empty_histogram() -> Histogram<u64> {
    Histogram::new(3).expect("three digits are within its range")
}

#[derive(Clone, Default, Serialize)]
pub struct Findings {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Findings {
    fn add(&mut self, finding: String) {
        self.count += 1;
        if self.examples.len() < EXAMPLES_MAX && !self.examples.contains(&finding) {
            self.examples.push(finding);
        }
    }
}

#[derive(Clone, Default, Serialize)]
pub struct Checks {
    pub acknowledged_bookings: u64,
    pub stale_reads: u64,
    pub audits: u64,
    pub answers_compared: u64,
    pub errors: Findings,
    pub wrong: Findings,
}

/// A time in which no write was acknowledged.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Silence {
    from_second: f64,
    pub seconds: f64,
}

pub struct Tally {
    start: Instant,
    /// The second of the last write, and the longest silence before it.
    silence: Mutex<(f64, Silence)>,
    recent: Mutex<Latencies>,
    all: Mutex<Latencies>,
    checks: Mutex<Checks>,
    /// Those that were acknowledged, and those whose outcome is unknown.
    bookings: Mutex<(Vec<Booking>, Vec<Booking>)>,
    /// Likewise.
    price_changes: Mutex<(i64, i64)>,
}

impl Tally {
    pub fn new(start: Instant) -> Tally {
        Tally {
            start,
            silence: Mutex::default(),
            recent: Mutex::default(),
            all: Mutex::default(),
            checks: Mutex::default(),
            bookings: Mutex::default(),
            price_changes: Mutex::default(),
        }
    }

    /// Ends the present silence at that time, and gives the longest that has not been taken.
    pub fn break_silence(&self, at: Instant) -> Silence {
        let second = (at - self.start).as_secs_f64();
        let (last, longest) = &mut *self.silence.lock();
        if second - *last > longest.seconds {
            *longest = Silence { from_second: *last, seconds: second - *last };
        }
        *last = last.max(second);
        *longest
    }

    /// The longest that has ended since the last call.
    pub fn take_silence(&self) -> Silence {
        std::mem::take(&mut self.silence.lock().1)
    }

    pub fn record(&self, kind: Kind, latency: Duration) {
        if kind == Kind::Write {
            self.break_silence(Instant::now());
        }
        let microseconds = latency.as_micros() as u64;
        self.recent.lock().of(kind).record(microseconds).expect("the histogram grows as needed");
    }

    /// What was recorded since the last call.
    pub fn take_recent(&self) -> Latencies {
        let recent = std::mem::take(&mut *self.recent.lock());
        let mut all = self.all.lock();
        for (kind, histogram) in &recent.0 {
            *all.of(*kind) += histogram;
        }
        recent
    }

    pub fn take_all(&self) -> Latencies {
        self.take_recent();
        std::mem::take(&mut self.all.lock())
    }

    pub fn booked(&self, booking: Booking, is_acknowledged: bool) {
        let (acknowledged, unknown) = &mut *self.bookings.lock();
        if is_acknowledged { acknowledged } else { unknown }.push(booking);
    }

    pub fn take_bookings(&self) -> (Vec<Booking>, Vec<Booking>) {
        let bookings = std::mem::take(&mut *self.bookings.lock());
        self.checks.lock().acknowledged_bookings += bookings.0.len() as u64;
        bookings
    }

    pub fn repriced(&self, is_acknowledged: bool) {
        let (acknowledged, unknown) = &mut *self.price_changes.lock();
        *if is_acknowledged { acknowledged } else { unknown } += 1;
    }

    pub fn price_changes(&self) -> (i64, i64) {
        *self.price_changes.lock()
    }

    pub fn error(&self, error: impl Display) {
        self.checks.lock().errors.add(format!("{error:#}"));
    }

    pub fn wrong(&self, what: String) {
        self.checks.lock().wrong.add(what);
    }

    pub fn stale_read(&self) {
        self.checks.lock().stale_reads += 1;
    }

    pub fn audited(&self, answer: &Rows) {
        self.checks.lock().audits += 1;
        if let Some(first) = answer.first() {
            self.wrong(format!(
                "the audit found {} sailings that do not add up, among them {first:?}",
                answer.len()
            ));
        }
    }

    pub fn compared(&self, what: &str, answer: &Rows, expected: &Rows) {
        self.checks.lock().answers_compared += 1;
        let differs = |&row: &usize| answer.get(row) != expected.get(row);
        if let Some(row) = (0..answer.len().max(expected.len())).find(differs) {
            self.wrong(format!(
                "{what}: the analytic endpoint has {:?} where the row store has {:?}",
                answer.get(row),
                expected.get(row)
            ));
        }
    }

    pub fn checks(&self) -> Checks {
        self.checks.lock().clone()
    }
}
