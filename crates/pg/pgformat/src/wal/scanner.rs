//! Finds whole records in log bytes that arrive in pieces of any size, and checks every byte.

use base::{ClusterId, Lsn};

use super::encoder::page_header_in;
use super::*;

/// PostgreSQL cannot read a longer record back.
const RECORD_BYTES_MAX: usize = 1 << 30;

/// A buffer that one huge record has grown is not kept.
const IDLE_BUFFER_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the log is not valid after {last_good}: {problem}")]
pub struct ScanError {
    /// The end of the last good record.
    pub last_good: Lsn,
    pub problem: &'static str,
}

/// After an error a scanner is of no further use.
pub struct Scanner {
    version: Version,
    cluster: ClusterId,
    whole: LogEnd,
    /// The position of the next byte to be fed.
    fed: Lsn,
    page_header: Vec<u8>,
    record: Vec<u8>,
    step: Step,
}

enum Step {
    BetweenRecords,
    InRecord,
    InPadding { end: Lsn },
}

impl Scanner {
    /// Scans from `from.end`. A `from.last_record` of zero means that it is not known.
    pub fn new(cluster: ClusterId, from: LogEnd) -> Scanner {
        Scanner::of_stock(version_of(cluster), cluster, from)
    }

    /// For the log of a cluster that Tidemark has not made, whose id does not tell its version.
    pub fn of_stock(version: Version, cluster: ClusterId, from: LogEnd) -> Scanner {
        let (page_header, record) = (Vec::new(), Vec::new());
        Scanner {
            version,
            cluster,
            whole: from,
            fed: from.end,
            page_header,
            record,
            step: Step::BetweenRecords,
        }
    }

    /// The end of the last record that was returned.
    pub fn log_end(&self) -> LogEnd {
        self.whole
    }

    /// The position of the next byte that the scanner expects.
    pub fn fed(&self) -> Lsn {
        self.fed
    }

    /// Consumes `input` up to the end of the next record. `None` means that all of it was consumed.
    pub fn next(&mut self, input: &mut &[u8]) -> Result<Option<RawRecord<'_>>, ScanError> {
        loop {
            match self.step {
                Step::InPadding { end } if end == self.fed => break,
                _ if input.is_empty() => return Ok(None),
                Step::BetweenRecords => {
                    self.record.clear();
                    self.record.shrink_to(IDLE_BUFFER_BYTES_MAX);
                    self.step = Step::InRecord;
                }
                Step::InRecord => match self.page_header_bytes_left() {
                    0 => self.feed_record(input)?,
                    left => self.feed_page_header(input, left)?,
                },
                Step::InPadding { end } => {
                    let padding = self.take(input, end.bytes_since(self.fed) as usize);
                    self.require(padding.iter().all(|&byte| byte == 0), "padding is not zero")?;
                }
            }
        }
        let record = RawRecord {
            version: self.version,
            start: next_record_start(self.whole.end),
            end: self.fed,
            bytes: &self.record,
        };
        self.whole = record.log_end();
        self.step = Step::BetweenRecords;
        Ok(Some(record))
    }

    /// Consumes all of `input`, and returns the end of the last whole record so far.
    pub fn skim(&mut self, mut input: &[u8]) -> Result<LogEnd, ScanError> {
        while self.next(&mut input)?.is_some() {}
        Ok(self.whole)
    }

    fn page_header_bytes_left(&self) -> usize {
        page_header_bytes(self.fed).saturating_sub((self.fed.0 % LOG_PAGE_BYTES) as usize)
    }

    fn feed_page_header(&mut self, input: &mut &[u8], left: usize) -> Result<(), ScanError> {
        let piece = self.take(input, left);
        self.page_header.extend(piece);
        if piece.len() < left {
            return Ok(());
        }
        let page_start = Lsn(self.fed.0 - self.fed.0 % LOG_PAGE_BYTES);
        let continued = self.record_length().map_or(0, |length| length - self.record.len());
        let expected = page_header_in(self.version, self.cluster, page_start, continued as u32);
        // PostgreSQL leaves this flag off during a base backup. It says nothing about the framing.
        if let Some(flags) = self.page_header.get_mut(2) {
            *flags |= PAGE_IMAGES_REMOVABLE as u8;
        }
        self.require(self.page_header == expected, "a page header is wrong")?;
        self.page_header.clear();
        Ok(())
    }

    fn feed_record(&mut self, input: &mut &[u8]) -> Result<(), ScanError> {
        // Records are aligned, so a page boundary never splits the length field.
        let wanted = self.record_length().unwrap_or(4) - self.record.len();
        let piece = self.take(input, wanted.min(bytes_left_in_page(self.fed)));
        self.record.extend(piece);
        let Some(length) = self.record_length() else { return Ok(()) };
        self.require(
            (RECORD_HEADER_BYTES..=RECORD_BYTES_MAX).contains(&length),
            "a record's length is impossible",
        )?;
        if self.record.len() == length {
            let checksum = record_checksum(&self.record).to_le_bytes();
            self.require(
                self.record[CHECKSUM_OFFSET..RECORD_HEADER_BYTES] == checksum,
                "a record's checksum is wrong",
            )?;
            let previous = self.whole.last_record;
            let follows = previous == Lsn::ZERO || self.record[8..16] == previous.0.to_le_bytes();
            self.require(follows, "a record does not follow the one before it")?;
            self.step = Step::InPadding { end: record_end(&self.record, self.fed) };
        }
        Ok(())
    }

    fn record_length(&self) -> Option<usize> {
        self.record.first_chunk().map(|length| u32::from_le_bytes(*length) as usize)
    }

    fn take<'i>(&mut self, input: &mut &'i [u8], at_most: usize) -> &'i [u8] {
        let (piece, rest) = input.split_at(at_most.min(input.len()));
        *input = rest;
        self.fed = self.fed + piece.len() as u64;
        piece
    }

    fn require(&self, holds: bool, problem: &'static str) -> Result<(), ScanError> {
        if holds { Ok(()) } else { Err(ScanError { last_good: self.whole.end, problem }) }
    }
}
