//! The ledger is everything at one position that is not a page. The journal is how it moves on.
//!
//! The journal has an entry for every record, most of them eight bytes long. So the ledger at any
//! position is a snapshot and the journal since, and knows exactly where the log ends there.

use std::ops::ControlFlow;
use std::sync::Arc;

use anyhow::{Result, ensure};
use base::{Fingerprint, Lsn, TailHash};
use pgformat::boot::BootState;
use pgformat::record::Record;
use pgformat::state::{ClusterState, Effect, StateChange, Timestamp};
use pgformat::wal::{self, LogEnd};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::Disk;
use crate::hindsight::{Marking, Setbacks};
use crate::layer::{Layer, LayerKind, Span};
use crate::relations::{RelationChange, Relations};

/// For 64 GB of log without a commit.
const LANDMARKS_MAX: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    pub log_end: LogEnd,
    pub last_commit: Timestamp,
    pub state: ClusterState,
    pub relations: Relations,
    /// Of the records since the last commit. A snapshot has it after the rest, unless it is of format 1.
    #[serde(skip)]
    pub tail: Option<TailHash>,
    /// What that was where the safekeepers' log may begin: in each segment, and at each boot, since a
    /// restore is followed by one. So their log can be compared when the journal has expired. The first
    /// is the commit's own.
    #[serde(skip)]
    pub landmarks: Vec<Landmark>,
    /// A snapshot has them next, from format 3 on.
    #[serde(skip)]
    pub setbacks: Setbacks,
    /// A snapshot has these two next, from format 4 on.
    #[serde(skip)]
    pub marking: Marking,
    /// No later commit was made by a primary that does not mark.
    #[serde(skip)]
    pub unmarked_until: Lsn,
    /// See [`Effect::Contested`]. A snapshot has it next, from format 5 on, and from format 6 on the state's slots after it.
    #[serde(skip)]
    pub is_contested: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Landmark {
    pub end: Lsn,
    pub tail: TailHash,
}

impl Landmark {
    pub fn is_commit(&self) -> bool {
        self.tail == TailHash::default()
    }
}

#[derive(Serialize, Deserialize)]
pub struct JournalEntry {
    /// From the end of the record before to the end of this one.
    pub log_bytes: u64,
    pub mark: Mark,
    pub state: Option<StateChange>,
    pub relations: Vec<RelationChange>,
}

/// What tells a record from another history's. Format 1 has only the first two.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Mark {
    Unknown,
    Commit(Timestamp),
    Checksum([u8; 4]),
    /// A commit that is stamped before an earlier one, because the clock was set back, or that is
    /// among the first since a boot. From format 3 on.
    CommitBehind(Timestamp),
}

impl Mark {
    pub fn of_commit(record: &Record) -> Option<Mark> {
        let time = Timestamp::of_commit(record)?;
        Some(if Timestamp::is_behind(record) {
            Mark::CommitBehind(time)
        } else {
            Mark::Commit(time)
        })
    }

    pub fn commit(self) -> Option<Timestamp> {
        if let Mark::Commit(time) | Mark::CommitBehind(time) = self { Some(time) } else { None }
    }
}

/// Where a ledger is to stop: at this position, or before the first commit after this time.
#[derive(Clone, Copy)]
pub struct Until {
    pub position: Lsn,
    pub time: Timestamp,
}

impl From<Lsn> for Until {
    fn from(position: Lsn) -> Until {
        Until { position, time: Timestamp::MAX }
    }
}

impl Until {
    pub fn excludes(self, record_end: Lsn, commit: Option<Timestamp>) -> bool {
        record_end > self.position || commit > Some(self.time)
    }
}

impl JournalEntry {
    pub fn append_to(&self, journal: &mut Vec<u8>) {
        postcard::to_io(self, journal).expect("journal entries are plain data");
    }
}

pub fn is_boot(state: Option<&StateChange>) -> bool {
    matches!(state.and_then(|it| it.effect.as_ref()), Some(Effect::ShutdownCheckpoint(_)))
}

/// Of a piece of the journal that begins at `start`, the records that end by `position`.
pub fn journal_up_to(start: Lsn, journal: &[u8], position: Lsn) -> Result<&[u8]> {
    let (mut end, mut rest) = (start, journal);
    while end < position && !rest.is_empty() {
        let entry: JournalEntry;
        (entry, rest) = postcard::take_from_bytes(rest)?;
        end = end + entry.log_bytes;
    }
    ensure!(end <= position, "no record ends at {position}");
    Ok(&journal[..journal.len() - rest.len()])
}

impl Ledger {
    pub fn position(&self) -> Lsn {
        self.log_end.end
    }

    /// Where the last commit ends, if that is known.
    pub fn last_commit_end(&self) -> Option<Lsn> {
        self.landmarks.first().filter(|it| it.is_commit()).map(|it| it.end)
    }

    pub fn fingerprint(&self) -> Fingerprint {
        let (next_xid, last_commit_micros) = (self.state.next_xid().0, self.last_commit.0);
        Fingerprint { log_end: self.log_end, next_xid, last_commit_micros, tail: self.tail }
    }

    /// Moves on to the end of the next record.
    pub fn pass(&mut self, log_end: LogEnd, mark: Mark, state: Option<&StateChange>) {
        let is_landmark = is_boot(state) || wal::segment_start(log_end.end) > self.position();
        self.setbacks.pass(log_end.end, mark, is_boot(state), self.last_commit);
        self.marking.pass(mark, is_boot(state));
        if self.marking == Marking::Unproven && mark.commit().is_some() {
            self.unmarked_until = log_end.end;
        }
        match state.and_then(|change| change.effect.as_ref()) {
            Some(Effect::Contested) => self.is_contested = true,
            Some(Effect::Safe(positions)) => self.is_contested = *positions.end() != Lsn::MAX,
            Some(Effect::ShutdownCheckpoint(_)) => {
                self.is_contested |= self.state.prepared_count() > 0
            }
            _ => {}
        }
        self.log_end = log_end;
        self.last_commit = mark.commit().unwrap_or(self.last_commit);
        self.tail = match mark {
            Mark::Unknown => None,
            Mark::Commit(_) | Mark::CommitBehind(_) => Some(TailHash::default()),
            Mark::Checksum(sum) => {
                self.tail.map(|it| it.and(TailHash::of_record(log_end.end, sum)))
            }
        };
        let begins_again = !matches!(mark, Mark::Checksum(_));
        if begins_again {
            self.landmarks.clear();
        }
        if let Some(tail) = self.tail.filter(|_| is_landmark || begins_again) {
            self.landmarks.push(Landmark { end: log_end.end, tail });
            self.landmarks.drain(..self.landmarks.len().saturating_sub(LANDMARKS_MAX));
        }
    }

    /// Applies the records of a piece of the journal that begins at `start`, and breaks at `until`.
    /// Pieces may overlap, so records that were applied before are passed over.
    pub fn replay(
        &mut self,
        start: Lsn,
        mut journal: &[u8],
        until: Until,
    ) -> Result<ControlFlow<()>> {
        ensure!(
            start <= self.position(),
            "the journal from {} to {start} is missing",
            self.position()
        );
        let mut end = start;
        while !journal.is_empty() {
            let entry: JournalEntry;
            (entry, journal) = postcard::take_from_bytes(journal)?;
            let last_record = wal::next_record_start(end);
            end = end + entry.log_bytes;
            if end > self.position() {
                if until.excludes(end, entry.mark.commit()) {
                    return Ok(ControlFlow::Break(()));
                }
                entry.state.iter().for_each(|change| self.state.apply(change));
                entry.relations.iter().for_each(|change| self.relations.apply(change, end));
                self.pass(LogEnd { end, last_record }, entry.mark, entry.state.as_ref());
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let marks =
            (self.marking, Some(self.unmarked_until), self.is_contested, self.state.slots());
        Ok(postcard::to_stdvec(&(self, self.tail, &self.landmarks, &self.setbacks, marks))?)
    }

    pub fn decode(snapshot: &[u8]) -> Result<Ledger> {
        fn later_part<T: Default + DeserializeOwned>(rest: &[u8]) -> postcard::Result<(T, &[u8])> {
            if rest.is_empty() { Ok((T::default(), rest)) } else { postcard::take_from_bytes(rest) }
        }
        let (mut ledger, rest): (Ledger, _) = postcard::take_from_bytes(snapshot)?;
        let (tail, rest) = later_part(rest)?;
        let (landmarks, rest) = later_part(rest)?;
        let (setbacks, rest) = later_part(rest)?;
        let (marking, rest) = later_part(rest)?;
        let (unmarked_until, rest) = later_part::<Option<_>>(rest)?;
        let unmarked_until = unmarked_until.unwrap_or(ledger.position());
        // A release that did not keep this did not log which positions are safe either.
        let (is_contested, rest) = if rest.is_empty() { (true, rest) } else { later_part(rest)? };
        ledger.state.set_slots(later_part(rest)?.0);
        Ok(Ledger { tail, landmarks, setbacks, marking, unmarked_until, is_contested, ..ledger })
    }

    pub fn write_snapshot(&self, disk: &Disk, span: Span) -> Result<Arc<Layer>> {
        assert_eq!(self.position(), span.end, "a snapshot is of the end of a record");
        let mut writer = disk.create_layer()?;
        writer.add_whole(span.end, &self.encode()?)?;
        Ok(Arc::new(writer.finish(LayerKind::Snapshot, span)?))
    }

    pub fn into_boot_state(self) -> BootState {
        BootState { log_end: self.log_end, relations: self.relations.list(), state: self.state }
    }
}
