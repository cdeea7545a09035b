//! A time names the position before the first commit that is stamped later. If the primary's clock
//! was set back after that commit, the time has come twice, and names no one position.
//!
//! Commits also overtake each other under a good clock. One that does so was under way at the time, and
//! is rightly left out. The others are told from it by the shim's mark, or by a boot that lies between.
//! An earlier version's log has no marks, so there each such commit is taken for a step of the clock.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use base::Lsn;
use pgformat::state::Timestamp;
use serde::{Deserialize, Serialize};

use crate::layer_map::LayerMap;
use crate::ledger::{JournalEntry, Mark, is_boot};

/// More than this is taken for a step of the clock even with no mark.
const DISORDER_MAX: Duration = Duration::from_secs(1);

const SETBACKS_MAX: usize = 1024;

/// Whether the primary that wrote the log here marks steps of its clock. One that does marks its first commit.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Marking {
    #[default]
    Unproven,
    Proven,
}

impl Marking {
    pub fn pass(&mut self, mark: Mark, is_boot: bool) {
        if is_boot {
            *self = Marking::Unproven;
        } else if matches!(mark, Mark::CommitBehind(_)) {
            *self = Marking::Proven;
        }
    }

    /// No commit before one that is stamped by then is stamped after `time`, but for a large or a marked step.
    pub fn safely_before(self, time: Timestamp) -> Timestamp {
        match self {
            Marking::Proven => time,
            Marking::Unproven => Timestamp(time.0.saturating_sub(DISORDER_MAX.as_micros() as i64)),
        }
    }
}

/// Where the stamps have gone back, so that it is known however much log lies between.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Setbacks {
    /// The stamp and the end of each commit that was the first to go back. Both ascend.
    commits: Vec<(Timestamp, Lsn)>,
    clock: Clock,
    /// The stamp that each step went back from, and the end of the commit that made it.
    peaks: Vec<(Timestamp, Lsn)>,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Clock {
    #[default]
    Steady,
    /// There has been no commit since a boot, but those that are marked only for being the first.
    New,
    /// The last commit was marked.
    Behind,
}

impl Setbacks {
    pub fn pass(&mut self, record_end: Lsn, mark: Mark, is_boot: bool, last_commit: Timestamp) {
        let (first, clock) = match mark {
            Mark::CommitBehind(stamp) if self.clock == Clock::New && stamp >= last_commit => {
                (None, Clock::New)
            }
            Mark::CommitBehind(stamp) => {
                let is_known = self.clock == Clock::Behind
                    && self.commits.last().is_some_and(|(known, _)| *known <= stamp);
                ((!is_known).then_some(stamp), Clock::Behind)
            }
            Mark::Commit(stamp) => {
                ((self.clock == Clock::New && stamp < last_commit).then_some(stamp), Clock::Steady)
            }
            _ => (None, if is_boot { Clock::New } else { self.clock }),
        };
        self.clock = clock;
        let Some(stamp) = first else { return };
        self.peaks.push((last_commit, record_end));
        self.peaks.drain(..self.peaks.len().saturating_sub(SETBACKS_MAX));
        self.commits.retain(|(earlier, _)| *earlier < stamp);
        self.commits.push((stamp, record_end));
        // The oldest two become one, which refuses the times between them too.
        if self.commits.len() > SETBACKS_MAX {
            let (oldest, _) = self.commits.remove(0);
            self.commits[0].0 = oldest;
        }
    }

    /// The last place after `position` from which `time` came again.
    pub fn repeating(&self, time: Timestamp, position: Lsn) -> Option<Lsn> {
        let last = self.commits.iter().rfind(|(stamp, _)| *stamp <= time);
        last.map(|(_, end)| *end).filter(|end| *end > position)
    }

    /// The first step after `position` before which `time` had already passed, or else a place before that.
    pub fn undoing(&self, time: Timestamp, position: Lsn) -> Option<Lsn> {
        // It may be one of those that there was no room for.
        if self.peaks.len() == SETBACKS_MAX && self.peaks[0].1 > position {
            return Some(position);
        }
        let first = self.peaks.iter().find(|(stamp, end)| *stamp > time && *end > position);
        first.map(|(_, end)| *end)
    }

    /// Whether the next commit is among the first of its primary.
    pub fn is_clock_new(&self) -> bool {
        self.clock == Clock::New
    }
}

/// Watches the commits that follow the position that a time seems to name.
pub struct Hindsight {
    time: Timestamp,
    pub position: Lsn,
    latest: Timestamp,
    marking: Marking,
    /// A boot or a marked commit has been seen, or the log may lack marks. So no commit from there on is known
    /// to have merely been overtaken.
    pub is_other_clock: bool,
    /// The end of the last commit that belongs to the time, though it was made after a later one.
    pub hidden: Option<Lsn>,
}

impl Hindsight {
    pub fn new(time: Timestamp, position: Lsn, marking: Marking) -> Hindsight {
        let is_other_clock = marking == Marking::Unproven;
        Hindsight { time, position, latest: time, marking, is_other_clock, hidden: None }
    }

    /// Whether a small step that has no mark could still bring the time back.
    pub fn is_near(&self) -> bool {
        self.marking.safely_before(self.latest) < self.time
    }

    pub fn see(&mut self, record_end: Lsn, mark: Mark, is_boot: bool) {
        if record_end <= self.position {
            return;
        }
        self.is_other_clock |= is_boot || matches!(mark, Mark::CommitBehind(_));
        let Some(commit) = mark.commit() else { return };
        self.latest = self.latest.max(commit);
        let is_far_back = self.latest.0.abs_diff(commit.0) > DISORDER_MAX.as_micros() as u64;
        if commit <= self.time && (self.is_other_clock || is_far_back) {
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
            self.see(end, entry.mark, is_boot(entry.state.as_ref()));
        }
        Ok(())
    }

    /// How far such commits are looked for beside [`Setbacks`]. The rest of the log, which may be a day's,
    /// is not read: it came after the time by the pageserver's own clock, which has not been set back since.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_marks_of_a_primarys_first_commits_are_no_steps_unless_they_go_back() {
        let mut setbacks = Setbacks::default();
        setbacks.pass(Lsn(1), Mark::Unknown, true, Timestamp(10));
        for (end, last, stamp) in [(2, 10, 20), (3, 20, 30)] {
            setbacks.pass(Lsn(end), Mark::CommitBehind(Timestamp(stamp)), false, Timestamp(last));
        }
        assert!(setbacks.commits.is_empty() && setbacks.peaks.is_empty());
        setbacks.pass(Lsn(4), Mark::CommitBehind(Timestamp(25)), false, Timestamp(30));
        assert_eq!(setbacks.repeating(Timestamp(27), Lsn(2)), Some(Lsn(4)));
    }
}
