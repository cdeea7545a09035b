//! Notices when the wall clock is set, and remembers the times that it may show twice.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::cut::Stamp;

/// The two clocks may differ by so much between readings, though neither was set.
const SLACK_MS: u64 = 10;

const SPANS_MAX: usize = 64;

pub struct Clock {
    last: Reading,
    /// It has not been set since it showed this.
    steady_since: Stamp,
    /// What it showed before that.
    shown: Vec<Range<Stamp>>,
    /// All that it had shown when it was last set back.
    pub spent: Vec<Range<Stamp>>,
}

/// The wall clock, between two readings of a clock that nobody sets.
struct Reading {
    before: Instant,
    wall: Stamp,
    after: Instant,
}

impl Reading {
    fn now() -> Reading {
        Reading { before: Instant::now(), wall: Stamp::ago(Duration::ZERO), after: Instant::now() }
    }
}

impl Clock {
    pub fn new() -> Clock {
        let last = Reading::now();
        // A transaction that began before this process did was given an error.
        Clock { steady_since: last.wall, last, shown: vec![], spent: vec![] }
    }

    /// Whether it was set back since the last call.
    pub fn was_set_back(&mut self) -> bool {
        let (now, last) = (Reading::now(), &self.last);
        let [least_ms, most_ms] =
            [now.before - last.after, now.after - last.before].map(|it| it.as_millis() as u64);
        let latest = Stamp(last.wall.0 + most_ms + SLACK_MS);
        let is_back = now.wall.0 + SLACK_MS < last.wall.0 + least_ms;
        if is_back || now.wall > latest {
            self.shown.push(self.steady_since..latest);
            self.steady_since = Stamp(now.wall.0.saturating_sub(most_ms + SLACK_MS));
        }
        if self.shown.len() > SPANS_MAX {
            // The two that lie earliest become one, since those are the least likely to come again.
            self.shown.sort_by_key(|span| span.start);
            let first = self.shown.remove(0);
            self.shown[0] = first.start..first.end.max(self.shown[0].end);
        }
        if is_back {
            self.spent.clone_from(&self.shown);
        }
        self.last = now;
        is_back
    }
}
