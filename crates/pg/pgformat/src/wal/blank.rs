//! Puts zeros in the place of what a reader does not need, so that the log compresses to what it does.
//!
//! Every record keeps its place, its length and its checksum. So the reader scans it as it would the
//! real log, and still checks all that is left by PostgreSQL's own sum. See journal 395.

use base::{ClusterId, Lsn};

use super::*;
use crate::record::Record;
use crate::redo::cargo;
use crate::relation::PageId;

/// Less would gain nothing.
const BLANK_BYTES_MIN: usize = 24;

/// CRC-32C's, reflected.
const POLYNOMIAL: u32 = 0x82F6_3B78;

/// `log` is whole records, and follows the one that ends at `start`. Gives it without the [`cargo`] of the pages that are not wanted.
pub fn blank(
    cluster: ClusterId,
    start: Lsn,
    log: &[u8],
    is_wanted: impl Fn(PageId) -> bool,
) -> Result<Vec<u8>, ScanError> {
    let mut scanner = Scanner::new(cluster, LogEnd { end: start, last_record: Lsn::ZERO });
    let (mut input, mut blanked, mut record) = (log, log.to_vec(), Vec::new());
    while let Some(raw) = scanner.next(&mut input)? {
        if !blank_record(&raw, &is_wanted, &mut record) {
            continue;
        }
        let (mut at, mut rest) = (raw.start, &record[..]);
        while !rest.is_empty() {
            at = next_record_start(at);
            let (piece, after) = rest.split_at(rest.len().min(bytes_left_in_page(at)));
            blanked[at.bytes_since(start) as usize..][..piece.len()].copy_from_slice(piece);
            (at, rest) = (at + piece.len() as u64, after);
        }
    }
    Ok(blanked)
}

/// Says whether anything goes. If so, `out` has the record without it.
pub fn blank_record(
    raw: &RawRecord<'_>,
    is_wanted: impl Fn(PageId) -> bool,
    out: &mut Vec<u8>,
) -> bool {
    // One that makes no sense is for its reader to refuse.
    let Ok(record) = Record::parse(raw) else { return false };
    let unwanted = record.blocks().iter().filter(|block| !is_wanted(block.page));
    let spans = unwanted.flat_map(|block| cargo(&record, block));
    out.clear();
    for span in spans.filter(|span| span.len() >= BLANK_BYTES_MIN) {
        if out.is_empty() {
            out.extend(raw.bytes);
        }
        let offset = span.as_ptr().addr() - raw.bytes.as_ptr().addr();
        let (zeros, last) = out[offset..][..span.len()].split_at_mut(span.len() - size_of::<u32>());
        zeros.fill(0);
        last.copy_from_slice(&stand_in(span));
    }
    !out.is_empty()
}

/// The four bytes that, at the end of zeros, add to a CRC what the span does.
///
/// A CRC is linear, so those are the bytes that take an empty register to where the span takes it.
fn stand_in(span: &[u8]) -> [u8; 4] {
    let register = !crc32c::crc32c_append(!0, span);
    let step_back = |it: u32, _| if it >> 31 == 1 { (it ^ POLYNOMIAL) << 1 | 1 } else { it << 1 };
    (0..u32::BITS).fold(register, step_back).to_le_bytes()
}
