//! Appends to the log: checks each record, and writes a whole group with one sync.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use base::{LogEnd, Lsn};
use pgformat::wal::{SEGMENT_BYTES, ScanError, Scanner, segment_start};

use super::files::NamedFile;
use super::room::unless_lacking;
use super::seals::{self, Claim};
use super::segments::{BLOCK_BYTES, filler};
use super::store::{Store, by_segment};
use crate::metrics::METRICS;

/// A record's length. Zeros there end the log for stock tools.
const END_MARK_BYTES: usize = 4;

pub struct Writer {
    store: Arc<Store>,
    scanner: Scanner,
    /// The end of the bytes on disk, and the bytes that follow them.
    written: Lsn,
    pending: Vec<u8>,
    /// The end of the whole records on disk.
    flushed: LogEnd,
    /// Those that have been entered, from the one that was last written.
    segments: VecDeque<(Lsn, NamedFile)>,
}

impl Writer {
    /// Continues a log that has nothing after `end`.
    pub fn new(store: Arc<Store>, end: LogEnd) -> Writer {
        let scanner = Scanner::new(store.cluster, end);
        let (pending, segments) = Default::default();
        Writer { store, scanner, written: end.end, pending, flushed: end, segments }
    }

    /// Begins a log at `start`, and writes `preamble` in front of it.
    pub fn begin(store: Arc<Store>, start: LogEnd, preamble: &[u8]) -> Result<Writer> {
        let mut writer = Writer::new(store, start);
        (writer.written, writer.pending) = (segment_start(start.end), preamble.to_vec());
        writer.sync(None)?;
        Ok(writer)
    }

    /// The end of the last whole record that was appended.
    pub fn log_end(&self) -> LogEnd {
        self.scanner.log_end()
    }

    pub fn received(&self) -> Lsn {
        self.written + self.pending.len() as u64
    }

    pub fn pending_bytes(&self) -> usize {
        self.pending.len()
    }

    /// After an error, the log must be cut back to [`Writer::log_end`].
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), ScanError> {
        self.pending.extend_from_slice(bytes);
        self.scanner.skim(bytes).map(drop)
    }

    /// Opens the segments for the log before `end`. If that fails, nothing has been written.
    pub fn reach(&mut self, end: Lsn) -> Result<()> {
        loop {
            let last = self.segments.back();
            let next = last.map_or(segment_start(self.written), |(it, _)| *it + SEGMENT_BYTES);
            if next >= end {
                return Ok(());
            }
            self.segments.push_back((next, self.store.enter_segment(next)?));
        }
    }

    /// What a seal would say of the pending bytes.
    pub fn claim(&self, series: u64, commit: Lsn) -> Claim {
        Claim { series, before: self.flushed, after: self.log_end(), commit }
    }

    /// Gives the segment in which it has sealed `claim`, if it could.
    pub fn sync(&mut self, claim: Option<Claim>) -> Result<Option<Lsn>> {
        if self.pending.is_empty() {
            return Ok(None);
        }
        let (began, end) = (Instant::now(), self.received());
        self.reach(end)?;
        self.segments.pop_front_if(|(segment, _)| *segment < segment_start(self.written));
        let (first, mut sealed_in) = (&self.segments[0].1, None);
        let trailer = claim.and_then(|it| seals::trailer(it, first, self.written, &self.pending));
        METRICS.written_bytes.inc_by(self.pending.len() as u64);
        // This ends the log in a recycled segment, and leaves the next write something to replace.
        if !end.0.is_multiple_of(SEGMENT_BYTES) {
            let rest = (BLOCK_BYTES - end.0 % BLOCK_BYTES) as usize;
            self.pending.resize(self.pending.len() + rest.min(END_MARK_BYTES), 0);
            self.pending.extend(filler(rest.saturating_sub(END_MARK_BYTES)));
        }
        for (at, piece) in by_segment(self.written, &self.pending) {
            self.segments.pop_front_if(|(segment, _)| *segment < segment_start(at));
            let (segment, file) = &self.segments[0];
            assert_eq!(*segment, segment_start(at));
            file.write_at(at.0 % SEGMENT_BYTES, piece)?;
            if let Some(trailer) = &trailer {
                // A segment's first seal may need blocks, which a full disk does not give.
                sealed_in =
                    unless_lacking(file.write_at(SEGMENT_BYTES, trailer))?.map(|()| *segment);
            }
            file.sync()?;
        }
        let bytes = &self.pending[..end.bytes_since(self.written) as usize];
        self.store.sums.lock().note(self.written, bytes);
        self.store.scars.lock().note(self.written, bytes, self.log_end().end);
        self.pending.clear();
        self.store.note_growth(self.flushed, self.log_end());
        (self.written, self.flushed) = (end, self.log_end());
        METRICS.sync_seconds.observe(began.elapsed().as_secs_f64());
        Ok(sealed_in)
    }
}
