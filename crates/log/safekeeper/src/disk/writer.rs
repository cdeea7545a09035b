//! Appends to the log: checks each record, and writes a whole group with one sync.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use base::{LogEnd, Lsn};
use pgformat::wal::{SEGMENT_BYTES, ScanError, Scanner, segment_start};

use super::files::NamedFile;
use super::store::{Store, by_segment};
use crate::metrics::METRICS;

const BLOCK_BYTES: u64 = 4096;

pub struct Writer {
    store: Arc<Store>,
    scanner: Scanner,
    /// The end of the bytes on disk, and the bytes that follow them.
    written: Lsn,
    pending: Vec<u8>,
    /// Those that have been entered, from the one that was last written.
    segments: VecDeque<(Lsn, NamedFile)>,
}

impl Writer {
    /// Continues a log that has nothing after `end`.
    pub fn new(store: Arc<Store>, end: LogEnd) -> Writer {
        let scanner = Scanner::new(store.cluster, end);
        Writer { store, scanner, written: end.end, pending: Vec::new(), segments: VecDeque::new() }
    }

    /// Begins a log at `start`, and writes `preamble` in front of it.
    pub fn begin(store: Arc<Store>, start: LogEnd, preamble: &[u8]) -> Result<Writer> {
        let mut writer = Writer::new(store, start);
        (writer.written, writer.pending) = (segment_start(start.end), preamble.to_vec());
        writer.sync()?;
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

    pub fn sync(&mut self) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let (began, end) = (Instant::now(), self.received());
        self.reach(end)?;
        METRICS.written_bytes.inc_by(self.pending.len() as u64);
        // Zeros mark the end in a recycled segment, and spare the kernel reading the old block.
        if !end.0.is_multiple_of(SEGMENT_BYTES) {
            let zeros = BLOCK_BYTES - end.0 % BLOCK_BYTES;
            self.pending.resize(self.pending.len() + zeros as usize, 0);
        }
        for (at, piece) in by_segment(self.written, &self.pending) {
            self.segments.pop_front_if(|(segment, _)| *segment < segment_start(at));
            let (segment, file) = &self.segments[0];
            assert_eq!(*segment, segment_start(at));
            file.write_at(at.0 % SEGMENT_BYTES, piece)?;
            file.sync()?;
        }
        let bytes = &self.pending[..end.bytes_since(self.written) as usize];
        self.store.sums.lock().note(self.written, bytes);
        self.store.scars.lock().note(self.written, bytes, self.log_end().end);
        self.pending.clear();
        self.written = end;
        METRICS.sync_seconds.observe(began.elapsed().as_secs_f64());
        Ok(())
    }
}
