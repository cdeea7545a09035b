//! The log on disk as all threads share it: checked reads, repair and trimming.

use std::cmp::{max_by_key, min_by_key};
use std::io;

use anyhow::Result;
use base::{ClusterId, LogEnd, Lsn, Term};
use bytes::Bytes;
use logclient::protocol::Room;
use node::NodeConfig;
use node::pinned::PinnedPath;
use parking_lot::Mutex;
use pgformat::wal::{SEGMENT_BYTES, Scanner, segment_start};
use quorum::{MemberId, Recall, Roster, Standing, TermHistory};
use tokio::sync::watch;

use super::aside::Aside;
use super::files::{self, NamedFile};
use super::room::{self, unless_lacking};
use super::scars::{Scar, Scars};
use super::segments::Segments;
use super::sums::Sums;

/// How much log is handled at a time by all that reads it.
pub const BATCH_BYTES: u64 = 1 << 20;

/// The state of the log as of the last sync.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub start: LogEnd,
    pub flushed: LogEnd,
    pub commit: Lsn,
    /// Nothing beyond this is given to another node. A record is known to be of this history only by
    /// following on from those before it, which a caller that begins in the middle cannot check.
    pub checked: Lsn,
    pub history: TermHistory,
    pub promised: Term,
    pub standing: Standing,
    pub recall: Recall,
    /// The peers that it waits for because of a doubt.
    pub awaited: Vec<MemberId>,
    /// Why it does not follow the latest leader.
    pub refusal: Option<String>,
    pub roster: Roster,
    pub is_behind: bool,
    /// It takes no log, for lack of room.
    pub is_full: bool,
    /// At its start it was the only voter, so no other has cut its log.
    pub was_alone: bool,
    /// Raised before any log is cut or trimmed. A read is good only if it is the same afterwards.
    pub generation: u64,
}

impl View {
    /// How far readers may read. They follow the leader's history, so one that does not gives them nothing.
    pub fn readable(&self) -> Lsn {
        if self.refusal.is_some() { Lsn::ZERO } else { self.commit.min(self.checked) }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("{0}")]
    Invalid(&'static str),
    /// The record is whole, and the disk has lost the cut that removed it.
    #[error("a record of another history lies in term {0}")]
    Foreign(Term),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Whole records whose checksums are right.
pub struct Records {
    pub bytes: Bytes,
    pub end: LogEnd,
}

pub struct Store {
    pub(super) cluster: ClusterId,
    pub(super) segments: Segments,
    pub(super) sums: Mutex<Sums>,
    pub(super) scars: Mutex<Scars>,
    /// The end of a record near the start of each segment that this run has entered, in order.
    entrances: Mutex<Vec<LogEnd>>,
    pub aside: Aside,
    dir: PinnedPath,
    view: watch::Sender<View>,
    /// Held while segments are created, cut, patched or retired.
    layout: Mutex<()>,
    /// The segment that the writer will need next. Its lock is never held while waiting for disk.
    prepared: Mutex<Option<(Lsn, NamedFile)>>,
    /// The segment that the writer is in.
    pub(super) writing: watch::Sender<Lsn>,
}

impl Store {
    pub(super) fn open(config: &NodeConfig, dir: &PinnedPath) -> Result<Store> {
        let start = files::load(&dir.join("start"))?.unwrap_or_default();
        let segments = Segments::at(config.cluster.id, dir);
        segments.create_directories()?;
        Ok(Store {
            cluster: config.cluster.id,
            segments,
            sums: Mutex::default(),
            scars: Mutex::default(),
            entrances: Mutex::default(),
            aside: Aside::open(dir),
            dir: dir.clone(),
            view: watch::Sender::new(View {
                start,
                flushed: start,
                commit: start.end,
                checked: start.end,
                history: TermHistory::default(),
                promised: Term(0),
                standing: Standing::Starting,
                recall: Recall::InDoubt,
                awaited: Vec::new(),
                refusal: None,
                roster: Roster::default(),
                is_behind: false,
                is_full: false,
                was_alone: false,
                generation: 0,
            }),
            layout: Mutex::new(()),
            prepared: Mutex::new(None),
            writing: watch::Sender::default(),
        })
    }

    pub fn view(&self) -> View {
        self.view.borrow().clone()
    }

    pub fn views(&self) -> watch::Receiver<View> {
        self.view.subscribe()
    }

    /// Changes the view. Readers are woken only if there is more committed log for them.
    pub fn publish(&self, change: impl FnOnce(&mut View)) {
        self.view.send_if_modified(|view| {
            let before = view.readable();
            change(view);
            view.readable() != before
        });
    }

    /// The records that follow `from`, up to the first that ends at or after `enough`.
    ///
    /// It stops early at `until` or before damage, and fails only if not one record is whole.
    pub fn read(&self, from: LogEnd, enough: Lsn, until: Lsn) -> Result<Records, Unreadable> {
        let (mut end, mut bytes) = (from, Vec::new());
        let scanned = self.scan(&mut end, &mut bytes, enough.min(until), until);
        if end.end == from.end {
            scanned?;
        }
        bytes.truncate(end.end.bytes_since(from.end) as usize);
        Ok(Records { bytes: bytes.into(), end })
    }

    fn scan(
        &self,
        good: &mut LogEnd,
        bytes: &mut Vec<u8>,
        enough: Lsn,
        until: Lsn,
    ) -> Result<(), Unreadable> {
        const STEP_BYTES: u64 = 128 << 10;
        let mut scanner = Scanner::new(self.cluster, *good);
        let View { history, was_alone, .. } = self.view();
        let mut terms = history.terms_from(good.end).peekable();
        let mut term = history.tip(good.end).term;
        while scanner.fed() < until {
            let (at, known) = (scanner.fed(), bytes.len());
            let step_end = (at + STEP_BYTES).min(segment_start(at) + SEGMENT_BYTES).min(until);
            let is_as_written = self.read_as_written(at, step_end, bytes)?;
            let mut input = &bytes[known..];
            while let Some(record) =
                scanner.next(&mut input).map_err(|error| Unreadable::Invalid(error.problem))?
            {
                match terms.next_if(|(_, from)| from.end < record.end) {
                    Some((next, from)) if from.end == good.end && record.begins_term(next) => {
                        term = next
                    }
                    Some((next, _)) => return Err(Unreadable::Foreign(next)),
                    // The disk has lost the history that had this term.
                    None if record.begins_some_term()
                        && !record.begins_term(term)
                        && term > Term(0)
                        && !was_alone =>
                    {
                        return Err(Unreadable::Foreign(term));
                    }
                    None => {}
                }
                *good = record.log_end();
                if record.end >= enough {
                    return Ok(());
                }
            }
            if !is_as_written {
                return Err(Unreadable::Invalid("the disk gives other bytes than were written"));
            }
        }
        Err(Unreadable::Invalid("a record runs past the end of the log"))
    }

    /// Adds this part of one segment to `bytes`. If some of it has changed, it stops before that and gives false.
    fn read_as_written(&self, from: Lsn, until: Lsn, bytes: &mut Vec<u8>) -> io::Result<bool> {
        let extents = Vec::from_iter(self.sums.lock().overlapping(from, until));
        let start = extents.first().map_or(from, |it| it.start.min(from));
        let end = extents.last().map_or(until, |it| it.end.max(until));
        let mut wider = vec![0; end.bytes_since(start) as usize];
        self.segments.read(start, &mut wider)?;
        let changed = extents.iter().find(|it| !it.is_right_in(start, &wider));
        let good = changed.map_or(until, |it| it.start.max(from));
        bytes.extend(&wider[from.bytes_since(start) as usize..good.bytes_since(start) as usize]);
        Ok(changed.is_none())
    }

    /// As [`Store::read`], for one who has come from the log's start in `generation`. Later reads must give the same.
    pub fn scrub(
        &self,
        generation: u64,
        from: LogEnd,
        enough: Lsn,
        until: Lsn,
    ) -> Result<LogEnd, Unreadable> {
        let records = self.read(from, enough, until)?;
        let mut sums = self.sums.lock();
        if self.view.borrow().generation == generation {
            sums.note(from.end, &records.bytes);
        }
        Ok(records.end)
    }

    /// The log that is there, up to the first part that has changed.
    fn read_range(&self, mut from: Lsn, until: Lsn) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while let next = until.min(segment_start(from) + SEGMENT_BYTES)
            && from < until
            && self.read_as_written(from, next, &mut bytes)?
        {
            from = next;
        }
        Ok(bytes)
    }

    /// At a start. One whose sum is wrong is damage, whatever its records say.
    pub(super) fn take_scars(&self, saved: Vec<Scar>) -> io::Result<()> {
        let mut scars = Scars::of(saved);
        scars.trim(self.view().start.end);
        for Scar { start, end, sum, .. } in scars.all() {
            let bytes = self.read_range(start.end, end)?;
            if crc32c::crc32c(&bytes) != sum && !bytes.is_empty() {
                self.sums.lock().condemn(start.end, &bytes);
            }
        }
        *self.scars.lock() = scars;
        Ok(())
    }

    /// Comes before the log from `end` to `written` is cut.
    pub(super) fn add_scar(&self, end: LogEnd, written: Lsn) -> io::Result<()> {
        let rest = self.read_range(self.before_scar(end).end, end.end)?;
        self.scars.lock().cut(end, written, crc32c::crc32c(&rest));
        Ok(())
    }

    /// The start of the scar that `position` is in, or else that itself. A scar can be checked only whole.
    pub fn before_scar(&self, position: LogEnd) -> LogEnd {
        self.scars.lock().around(position.end).map_or(position, |scar| scar.start)
    }

    /// Reads each term's and scar's first record and the log's last, where the segments would disagree with the other files.
    pub fn check_landmarks(&self) -> Result<(), Unreadable> {
        let View { start, flushed, history, .. } = self.view();
        let last = LogEnd { end: flushed.last_record, last_record: Lsn::ZERO };
        let scars = self.scars.lock().all().into_iter().map(|it| it.start);
        (history.terms_from(start.end).map(|(_, from)| from).chain([last]).chain(scars))
            .filter(|from| (start.end..flushed.end).contains(&from.end))
            .try_for_each(|from| self.read(from, from.end, flushed.end).map(drop))
    }

    /// What lies before `start` in its segment. With it, `pg_waldump` reads the whole file.
    pub fn preamble(&self, start: Lsn) -> io::Result<Bytes> {
        let mut bytes = vec![0; (start.0 % SEGMENT_BYTES) as usize];
        self.segments.read(segment_start(start), &mut bytes)?;
        Ok(bytes.into())
    }

    /// Durably writes log over itself, unless the log has been cut or trimmed since `view`.
    pub fn rewrite(&self, view: &View, start: Lsn, bytes: &[u8]) -> Result<()> {
        let _layout = self.layout.lock();
        if self.view.borrow().generation == view.generation {
            for (at, piece) in by_segment(start, bytes) {
                let file = self.segments.install(at)?;
                file.write_at(at.0 % SEGMENT_BYTES, piece)?;
                file.sync()?;
            }
            self.sums.lock().replace(start, bytes);
        }
        Ok(())
    }

    pub(super) fn note_growth(&self, before: LogEnd, after: LogEnd) {
        if segment_start(before.end) < segment_start(after.end) {
            self.entrances.lock().push(after);
        }
    }

    /// The last place before `position` that is known to be a record's end without reading the log.
    pub fn entrance_before(&self, position: Lsn) -> Option<LogEnd> {
        self.entrances.lock().iter().rfind(|it| it.end < position).copied()
    }

    /// Drops the log before `start`, which is committed and archived.
    pub fn trim(&self, start: LogEnd) -> Result<()> {
        let _layout = self.layout.lock();
        if start.end > self.view.borrow().start.end {
            self.segments.with_room(|| files::replace(&self.dir, "start", &start))?;
            self.publish(|view| {
                (view.start, view.commit) = (start, view.commit.max(start.end));
                view.flushed = max_by_key(view.flushed, start, |it| it.end);
                view.generation += 1;
            });
            self.sums.lock().trim(start.end);
            self.scars.lock().trim(start.end);
            self.entrances.lock().retain(|it| it.end >= start.end);
            self.segments.retire_before(start.end)?;
        }
        Ok(())
    }

    /// Makes the log end at `end`. Bytes may have been written up to `written`.
    pub(super) fn cut(&self, end: LogEnd, written: Lsn) -> Result<()> {
        let _layout = self.layout.lock();
        self.publish(|view| {
            view.flushed = min_by_key(view.flushed, end, |it| it.end);
            view.generation += 1;
        });
        self.prepared.lock().take();
        self.entrances.lock().retain(|it| it.end <= end.end);
        let split =
            self.sums.lock().overlapping(end.end, end.end).next().map_or(end.end, |it| it.start);
        let mut kept = Vec::new();
        self.read_as_written(split, end.end, &mut kept)?;
        {
            let mut sums = self.sums.lock();
            sums.cut(end.end);
            sums.replace(split, &kept);
        }
        self.segments.erase(end.end, written)
    }

    /// Lets `exchange` move the directory of segments away, or another into its place. A cut must follow.
    pub(super) fn exchange_log(&self, exchange: impl FnOnce(&Aside) -> Result<()>) -> Result<()> {
        let _layout = self.layout.lock();
        self.prepared.lock().take();
        exchange(&self.aside)?;
        self.segments.create_directories()
    }

    /// The writer's segment for `position`.
    pub(super) fn enter_segment(&self, position: Lsn) -> Result<NamedFile> {
        let segment = segment_start(position);
        let prepared = self.prepared.lock().take_if(|(prepared, _)| *prepared == segment);
        let file = match prepared {
            Some((_, file)) => file,
            None => {
                crate::metrics::METRICS.unprepared_segments.inc();
                let _layout = self.layout.lock();
                self.segments.install(segment)?
            }
        };
        self.writing.send_replace(segment);
        Ok(file)
    }

    /// Changes whenever the writer enters a segment.
    pub fn segment_switches(&self) -> watch::Receiver<Lsn> {
        self.writing.subscribe()
    }

    /// Gets the segment after the writer's ready, so that entering it costs nothing.
    pub fn prepare_next_segment(&self) -> Result<()> {
        self.segments.stock()?;
        let layout = self.layout.lock();
        let next = *self.writing.borrow() + SEGMENT_BYTES;
        let file = unless_lacking(self.segments.install(next))?;
        *self.prepared.lock() = file.map(|file| (next, file));
        drop(layout);
        // Only speed depends on it.
        self.segments.bring_into_cache(next).ok();
        Ok(())
    }

    pub fn stock_reserve(&self) -> Result<()> {
        self.segments.stock_reserve()
    }

    /// Whether the segment that holds `position` is there, or could be made.
    pub fn makes_room_at(&self, position: Lsn) -> Result<bool> {
        let _layout = self.layout.lock();
        Ok(unless_lacking(self.segments.install(position))?.is_some())
    }

    pub fn room(&self) -> Result<Room> {
        let (disk, View { start, flushed, .. }) = (self.segments.disk()?, self.view());
        Ok(room::of(disk, start.end, self.segments.allotted(flushed.end)?))
    }
}

/// Splits log bytes where segments end, and gives each piece with its position.
pub(super) fn by_segment(mut at: Lsn, mut bytes: &[u8]) -> impl Iterator<Item = (Lsn, &[u8])> {
    std::iter::from_fn(move || {
        let room = (SEGMENT_BYTES - at.0 % SEGMENT_BYTES) as usize;
        let piece = bytes.split_off(..room.min(bytes.len())).filter(|piece| !piece.is_empty())?;
        let start = at;
        at = at + piece.len() as u64;
        Some((start, piece))
    })
}
