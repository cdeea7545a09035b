//! Notices when the wall clock is set, and remembers the times that it may show twice, across restarts too.

use std::io::{ErrorKind, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::cut::Stamp;

/// The two clocks may differ by so much between readings, though neither was set.
const SLACK_MS: u64 = 10;

const SPANS_MAX: usize = 64;

/// An answer to DuckDB is good for the transactions that began up to so long after its request.
pub const LEAD_MS: u64 = 1000;

/// The file covers so much more than it must, so that few requests wait for the disk.
const SAVED_AHEAD_MS: u64 = 500;

/// In the node's directory. It has the times for which DuckDB may have been given a position.
const FILE: &str = "catalog-times.v1.json";

pub struct Clock {
    last: Reading,
    /// It has not been set since it showed this.
    steady_since: Stamp,
    /// What it showed before that.
    shown: Vec<Range<Stamp>>,
    /// All that it had shown when it was last set back, or when this process started.
    pub spent: Vec<Range<Stamp>>,
    file: PathBuf,
    /// The file covers all that was shown, and the times from `steady_since` to here.
    saved_until: Stamp,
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
    pub fn open(dir: &Path) -> Clock {
        let (last, file) = (Reading::now(), dir.join(FILE));
        let saved = std::fs::read(&file).and_then(|json| Ok(serde_json::from_slice(&json)?));
        let shown: Vec<_> = saved.unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!("cannot read {}: {error}", file.display());
            }
            // A process with another disk may have answered until now.
            Vec::from([last.wall..Stamp(last.wall.0 + LEAD_MS)])
        });
        let (spent, saved_until) = (shown.clone(), Stamp::default());
        let mut clock = Clock { steady_since: last.wall, last, shown, spent, file, saved_until };
        clock.bound_spans();
        clock
    }

    /// Returns once a later process would know that the times before `until` have been given out.
    pub async fn save(&mut self, until: Stamp) -> Result<()> {
        if until <= self.saved_until {
            return Ok(());
        }
        let (until, file) = (Stamp(until.0 + SAVED_AHEAD_MS), self.file.clone());
        let steady = self.steady_since..until;
        let json = serde_json::to_vec(&Vec::from_iter(self.shown.iter().chain([&steady])))?;
        let written = tokio::task::spawn_blocking(move || replace(&file, &json)).await?;
        written.with_context(|| format!("the query node cannot write {}", self.file.display()))?;
        self.saved_until = until;
        Ok(())
    }

    /// Whether it was set back since the last call.
    pub fn was_set_back(&mut self) -> bool {
        let (now, last) = (Reading::now(), &self.last);
        let [least_ms, most_ms] =
            [now.before - last.after, now.after - last.before].map(|it| it.as_millis() as u64);
        let latest = Stamp(last.wall.0 + most_ms + SLACK_MS);
        let is_back = now.wall.0 + SLACK_MS < last.wall.0 + least_ms;
        if is_back || now.wall > latest {
            self.shown.push(self.steady_since..Stamp(latest.0 + LEAD_MS));
            self.saved_until = Stamp::default();
            self.steady_since = Stamp(now.wall.0.saturating_sub(most_ms + SLACK_MS));
        }
        self.bound_spans();
        if is_back {
            self.spent.clone_from(&self.shown);
        }
        self.last = now;
        is_back
    }

    fn bound_spans(&mut self) {
        while self.shown.len() > SPANS_MAX {
            // The two that lie earliest become one, since those are the least likely to come again.
            self.shown.sort_by_key(|span| span.start);
            let first = self.shown.remove(0);
            self.shown[0] = first.start..first.end.max(self.shown[0].end);
        }
    }
}

fn replace(file: &Path, contents: &[u8]) -> Result<()> {
    let dir = file.parent().context("it is in no directory")?;
    let mut new = tempfile::NamedTempFile::new_in(dir)?;
    new.write_all(contents)?;
    new.as_file().sync_all()?;
    new.persist(file)?;
    Ok(std::fs::File::open(dir)?.sync_all()?)
}
