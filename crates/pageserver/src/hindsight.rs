//! A time names the position before the first commit that is stamped later. If the primary's clock
//! was set back after that commit, the time has come twice, and names no one position.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use base::Lsn;
use pgformat::state::Timestamp;

use crate::layer_map::LayerMap;
use crate::ledger::JournalEntry;

/// A commit is stamped just before it is logged, so neighbours may be out of order under a good clock.
const DISORDER_MAX: Duration = Duration::from_secs(1);

/// Watches the commits that follow the position that a time seems to name.
pub struct Hindsight {
    time: Timestamp,
    position: Lsn,
    latest: Timestamp,
    /// The end of the last commit that belongs to the time, though it follows a much later one.
    hidden: Option<Lsn>,
}

impl Hindsight {
    pub fn new(time: Timestamp, position: Lsn) -> Hindsight {
        Hindsight { time, position, latest: time, hidden: None }
    }

    pub fn see(&mut self, record_end: Lsn, commit: Option<Timestamp>) {
        let Some(commit) = commit.filter(|_| record_end > self.position) else { return };
        self.latest = self.latest.max(commit);
        if commit <= self.time && self.latest.0.abs_diff(commit.0) > DISORDER_MAX.as_micros() as u64
        {
            self.hidden = self.hidden.max(Some(record_end));
        }
    }

    /// A piece of the journal that begins at `start`.
    pub fn see_journal(&mut self, start: Lsn, mut journal: &[u8]) -> Result<()> {
        let mut end = start;
        while !journal.is_empty() {
            let entry: JournalEntry;
            (entry, journal) = postcard::take_from_bytes(journal)?;
            end = end + entry.log_bytes;
            self.see(end, entry.mark.commit());
        }
        Ok(())
    }

    /// How far such commits may be. The rest of the log, which may be a day's, is not read: it came
    /// after the time by the pageserver's own clock, which has not been set back since.
    pub fn horizon(&self, layers: &LayerMap) -> Lsn {
        let time = SystemTime::from(self.time) + DISORDER_MAX;
        let ends = layers.changes.iter().map(|layer| (layer.span.end, layer.span.ended_by));
        let (mut horizon, mut last) = (self.position, (Lsn::ZERO, SystemTime::UNIX_EPOCH));
        for next in ends.chain([(Lsn::MAX, SystemTime::now())]) {
            if last.0 <= self.position || last.1 <= time || last.1 > next.1 + DISORDER_MAX {
                horizon = next.0;
            }
            last = next;
        }
        horizon
    }

    pub fn verdict(&self) -> Result<(), pageclient::Error> {
        let Some(hidden) = self.hidden else { return Ok(()) };
        Err(pageclient::Error::Failed(format!(
            "the primary's clock was set back, so that time is both at {} and at {hidden}; give one \
             of these positions instead",
            self.position
        )))
    }
}
