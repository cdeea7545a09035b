//! The framing of the log: segments, pages, and where records begin and end.
//!
//! What a record means is not known here.

mod blank;
mod encoder;
mod scanner;

use base::{ClusterId, Lsn};

use crate::Version;
use crate::record::Rmgr;

pub use base::LogEnd;
pub use blank::{blank, blank_record};
pub use encoder::{Encoder, page_header};
pub use scanner::{ScanError, Scanner};

pub const SEGMENT_BYTES: u64 = 16 << 20;
pub const LOG_PAGE_BYTES: u64 = 8192;
pub const RECORD_HEADER_BYTES: usize = 24;

/// Terms fence old primaries, so the log never leaves PostgreSQL's first timeline.
pub const TIMELINE: u32 = 1;

const PAGE_CONTINUES_RECORD: u16 = 0x0001;
const PAGE_HAS_LONG_HEADER: u16 = 0x0002;
const PAGE_IMAGES_REMOVABLE: u16 = 0x0004;
const CHECKSUM_OFFSET: usize = 20;

const RM_XLOG: u8 = 0;
const XLOG_NOOP: u8 = 0x20;
const XLOG_SWITCH: u8 = 0x40;

/// A whole record whose checksum is right.
#[derive(Clone, Copy, Debug)]
pub struct RawRecord<'a> {
    pub version: Version,
    pub start: Lsn,
    /// The record's position: past its padding, and for a segment switch the end of the segment.
    pub end: Lsn,
    /// The record from its header on, without page headers or padding.
    pub bytes: &'a [u8],
}

impl RawRecord<'_> {
    /// Whether it commits a transaction, going by its header alone.
    pub fn is_commit(&self) -> bool {
        let Some(&[info, rmgr]) = self.bytes.get(16..18) else { return false };
        rmgr == Rmgr::Transaction as u8
            && matches!(
                Rmgr::Transaction.operation_name(self.version, info),
                Some("COMMIT" | "COMMIT_PREPARED")
            )
    }

    /// Whether it is what [`Encoder::begin_term`] makes for this term.
    pub fn begins_term(&self, term: base::Term) -> bool {
        self.begins_some_term() && self.bytes.ends_with(term_note("", term).as_bytes())
    }

    /// The one no-op with users' text ends in a newline.
    pub fn begins_some_term(&self) -> bool {
        let number_at =
            || self.bytes.iter().rposition(|it| !it.is_ascii_digit()).map_or(0, |at| at + 1);
        self.bytes.get(16..18) == Some(&[XLOG_NOOP, RM_XLOG])
            && self.bytes[..number_at()].ends_with(LEADS_TERM.as_bytes())
    }

    /// As its header has it.
    pub fn checksum(&self) -> [u8; 4] {
        let header = self.bytes.get(..RECORD_HEADER_BYTES);
        header.and_then(<[u8]>::last_chunk).copied().unwrap_or_default()
    }

    pub fn log_end(&self) -> LogEnd {
        LogEnd { end: self.end, last_record: self.start }
    }
}

/// Safekeepers hold their stored logs against this text, so it cannot change.
const LEADS_TERM: &str = " leads term ";

fn term_note(leader: &str, term: base::Term) -> String {
    format!("{leader}{LEADS_TERM}{term}")
}

/// The start of the segment that holds the byte at `lsn`.
pub fn segment_start(lsn: Lsn) -> Lsn {
    Lsn(lsn.0 - lsn.0 % SEGMENT_BYTES)
}

/// PostgreSQL's name for the segment that holds the byte at `lsn`.
pub fn segment_name(lsn: Lsn) -> String {
    format!("{TIMELINE:08X}{:08X}{:08X}", lsn.0 >> 32, u64::from(lsn.0 as u32) / SEGMENT_BYTES)
}

/// The start of the segment with this name.
pub fn parse_segment_name(name: &str) -> Option<Lsn> {
    let field = |at: usize| u32::from_str_radix(name.get(at..at + 8)?, 16).ok().map(u64::from);
    let start = Lsn(field(8)? << 32 | (field(16)? * SEGMENT_BYTES));
    (segment_name(start) == name).then_some(start)
}

/// The size of the header of the page that holds the byte at `lsn`.
pub fn page_header_bytes(lsn: Lsn) -> usize {
    if lsn.0 % SEGMENT_BYTES < LOG_PAGE_BYTES { 40 } else { 24 }
}

/// Where a record starts if the one before it ends at `end`.
pub fn next_record_start(end: Lsn) -> Lsn {
    if end.0.is_multiple_of(LOG_PAGE_BYTES) { end + page_header_bytes(end) as u64 } else { end }
}

/// A node refuses to start for a cluster of an unknown version. Were one to get here, no page of its log would be accepted.
fn version_of(cluster: ClusterId) -> Version {
    Version::of(cluster).unwrap_or_default()
}

fn bytes_left_in_page(lsn: Lsn) -> usize {
    (LOG_PAGE_BYTES - lsn.0 % LOG_PAGE_BYTES) as usize
}

fn record_checksum(record: &[u8]) -> u32 {
    crc32c::crc32c_append(
        crc32c::crc32c(&record[RECORD_HEADER_BYTES..]),
        &record[..CHECKSUM_OFFSET],
    )
}

/// The position of a record whose last byte is just before `past_bytes`.
fn record_end(record: &[u8], past_bytes: Lsn) -> Lsn {
    let (info, resource_manager) = (record[16], record[17]);
    let is_switch = resource_manager == RM_XLOG && info & 0xF0 == XLOG_SWITCH;
    Lsn(past_bytes.0.next_multiple_of(if is_switch { SEGMENT_BYTES } else { 8 }))
}

#[cfg(test)]
mod tests;
