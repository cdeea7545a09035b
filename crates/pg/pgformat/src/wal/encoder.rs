//! Writes records that continue a log, as PostgreSQL would have written them.

use base::{ClusterId, Lsn};

use super::*;

const SHORT_MAIN_DATA: u8 = 255;
const LONG_MAIN_DATA: u8 = 254;

pub struct Encoder {
    cluster: ClusterId,
    log: LogEnd,
}

impl Encoder {
    pub fn new(cluster: ClusterId, log: LogEnd) -> Encoder {
        Encoder { cluster, log }
    }

    pub fn log_end(&self) -> LogEnd {
        self.log
    }

    /// The log bytes of a record that changes nothing.
    pub fn noop(&mut self, payload: &[u8]) -> Vec<u8> {
        self.record(RM_XLOG, XLOG_NOOP, payload)
    }

    /// The no-op that is each term's first record.
    pub fn begin_term(&mut self, leader: &str, term: base::Term) -> Vec<u8> {
        self.noop(term_note(leader, term).as_bytes())
    }

    /// The log bytes, from the old end to the new one, of a record that refers to no page.
    pub fn record(&mut self, resource_manager: u8, info: u8, main_data: &[u8]) -> Vec<u8> {
        self.record_of(0, resource_manager, info, main_data)
    }

    /// The same, for a transaction's record.
    pub fn record_of(
        &mut self,
        xid: u32,
        resource_manager: u8,
        info: u8,
        main_data: &[u8],
    ) -> Vec<u8> {
        let record = self.assemble(xid, resource_manager, info, main_data);
        let mut out = Vec::with_capacity(record.len() + 64);
        let mut rest = record.as_slice();
        while !rest.is_empty() {
            let at = self.log.end + out.len() as u64;
            if at.0.is_multiple_of(LOG_PAGE_BYTES) {
                let continued = if rest.len() < record.len() { rest.len() as u32 } else { 0 };
                out.extend(page_header(self.cluster, at, continued));
            } else {
                let (piece, after) = rest.split_at(rest.len().min(bytes_left_in_page(at)));
                out.extend(piece);
                rest = after;
            }
        }
        let end = record_end(&record, self.log.end + out.len() as u64);
        out.resize(end.bytes_since(self.log.end) as usize, 0);
        self.log = LogEnd { end, last_record: next_record_start(self.log.end) };
        out
    }

    fn assemble(&self, xid: u32, resource_manager: u8, info: u8, main_data: &[u8]) -> Vec<u8> {
        let mut record = vec![0; RECORD_HEADER_BYTES];
        match u8::try_from(main_data.len()) {
            Ok(0) => {}
            Ok(length) => record.extend([SHORT_MAIN_DATA, length]),
            Err(_) => {
                record.push(LONG_MAIN_DATA);
                record.extend((main_data.len() as u32).to_le_bytes());
            }
        }
        record.extend(main_data);
        let length = record.len() as u32;
        record[..4].copy_from_slice(&length.to_le_bytes());
        record[4..8].copy_from_slice(&xid.to_le_bytes());
        record[8..16].copy_from_slice(&self.log.last_record.0.to_le_bytes());
        record[16..18].copy_from_slice(&[info, resource_manager]);
        let checksum = record_checksum(&record);
        record[CHECKSUM_OFFSET..RECORD_HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
        record
    }
}

/// The header of the log page at `page_start`, with `continued_bytes` of a record still to come.
pub fn page_header(cluster: ClusterId, page_start: Lsn, continued_bytes: u32) -> Vec<u8> {
    page_header_in(version_of(cluster), cluster, page_start, continued_bytes)
}

pub(super) fn page_header_in(
    version: Version,
    cluster: ClusterId,
    page_start: Lsn,
    continued_bytes: u32,
) -> Vec<u8> {
    let is_long = page_start == segment_start(page_start);
    let mut flags = PAGE_IMAGES_REMOVABLE;
    if is_long {
        flags |= PAGE_HAS_LONG_HEADER;
    }
    if continued_bytes > 0 {
        flags |= PAGE_CONTINUES_RECORD;
    }
    let mut header = Vec::with_capacity(40);
    header.extend(version.formats().page_magic.to_le_bytes());
    header.extend(flags.to_le_bytes());
    header.extend(TIMELINE.to_le_bytes());
    header.extend(page_start.0.to_le_bytes());
    header.extend(u64::from(continued_bytes).to_le_bytes());
    if is_long {
        header.extend(cluster.0.to_le_bytes());
        header.extend((SEGMENT_BYTES as u32).to_le_bytes());
        header.extend((LOG_PAGE_BYTES as u32).to_le_bytes());
    }
    header
}
