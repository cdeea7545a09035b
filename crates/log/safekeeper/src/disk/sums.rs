//! Checksums, in memory, of the log as it was written or scrubbed.
//!
//! A disk that loses a write brings back records that were cut, and their own checksums are right.

use std::collections::BTreeMap;

use base::Lsn;
use crc32c::{crc32c, crc32c_append};

/// No extent crosses a multiple of this, and so none a segment's end. A read may grow by as much on each side.
const BLOCK_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy)]
pub struct Extent {
    pub start: Lsn,
    pub end: Lsn,
    sum: u32,
}

impl Extent {
    /// `bytes` begin at `at`, and include this extent.
    pub fn is_right_in(&self, at: Lsn, bytes: &[u8]) -> bool {
        crc32c(&bytes[self.start.bytes_since(at) as usize..self.end.bytes_since(at) as usize])
            == self.sum
    }
}

/// By their ends.
#[derive(Default)]
pub struct Sums(BTreeMap<Lsn, Extent>);

impl Sums {
    pub fn overlapping(&self, from: Lsn, until: Lsn) -> impl Iterator<Item = Extent> {
        self.0.range(from + 1..).map(|(_, it)| *it).take_while(move |it| it.start < until)
    }

    /// What has a sum keeps it.
    pub fn note(&mut self, start: Lsn, bytes: &[u8]) {
        let (mut at, until) = (start, start + bytes.len() as u64);
        while at < until {
            let next = self.overlapping(at, until).next();
            if let Some(known) = next.filter(|it| it.start <= at) {
                at = known.end;
                continue;
            }
            let end = next
                .map_or(until, |it| it.start)
                .min(Lsn((at.0 + 1).next_multiple_of(BLOCK_BYTES)));
            let before = (!at.0.is_multiple_of(BLOCK_BYTES)).then(|| self.0.remove(&at)).flatten();
            let before = before.unwrap_or(Extent { start: at, end: at, sum: 0 });
            let piece = &bytes[at.bytes_since(start) as usize..end.bytes_since(start) as usize];
            self.0.insert(end, Extent { end, sum: crc32c_append(before.sum, piece), ..before });
            at = end;
        }
    }

    /// `bytes` are what the disk gives, and some are wrong. None is read again until it is replaced.
    pub fn condemn(&mut self, start: Lsn, bytes: &[u8]) {
        self.note(start, bytes);
        self.0
            .range_mut(start + 1..=start + bytes.len() as u64)
            .for_each(|(_, it)| it.sum = it.sum.wrapping_add(1));
    }

    /// For log that a peer has given. An extent that reaches further keeps its sum, as its rest may still be wrong.
    pub fn replace(&mut self, start: Lsn, bytes: &[u8]) {
        let until = start + bytes.len() as u64;
        for extent in Vec::from_iter(self.overlapping(start, until).filter(|it| it.end <= until)) {
            self.0.remove(&extent.end);
        }
        self.note(start, bytes);
    }

    /// An extent that `end` falls in is shortened, and is wrong until it is replaced.
    pub fn cut(&mut self, end: Lsn) {
        let first = self.0.split_off(&(end + 1)).into_values().next();
        self.0.extend(first.filter(|it| it.start < end).map(|it| (end, Extent { end, ..it })));
    }

    pub fn trim(&mut self, start: Lsn) {
        while self
            .0
            .first_entry()
            .filter(|it| it.get().start < start)
            .map(|it| it.remove())
            .is_some()
        {}
    }
}
