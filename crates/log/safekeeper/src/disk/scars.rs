//! Checksums, saved in `progress`, of the log that has been written over records that were cut.
//!
//! Only there can a lost write bring back records that pass every other check.

use base::{LogEnd, Lsn};
use crc32c::crc32c_append;
use serde::{Deserialize, Serialize};

/// Each takes a failover at which this member had more log than the winner.
const SCARS_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Scar {
    pub start: LogEnd,
    /// Where the records that were cut ended.
    dead_until: Lsn,
    /// The log up to here has this sum. It has no half of a record, which a start would cut off.
    pub end: Lsn,
    pub sum: u32,
}

#[derive(Serialize, Deserialize)]
pub enum SavedScars {
    Format1(Vec<Scar>),
}

#[derive(Default)]
pub struct Scars {
    /// In order. Only the last can grow.
    all: Vec<Scar>,
    /// The last one's end and sum with all that has been written.
    running: (Lsn, u32),
}

impl Scars {
    pub fn of(all: Vec<Scar>) -> Scars {
        Scars { running: all.last().map(|it| (it.end, it.sum)).unwrap_or_default(), all }
    }

    pub fn all(&self) -> Vec<Scar> {
        self.all.clone()
    }

    pub fn around(&self, position: Lsn) -> Option<Scar> {
        self.all.iter().find(|it| (it.start.end..it.dead_until).contains(&position)).copied()
    }

    /// Whether the next write changes a sum.
    pub fn is_growing(&self) -> bool {
        self.all.last().is_some_and(|it| it.end < it.dead_until)
    }

    /// `bytes` have been written at `start`, and the whole records end at `flushed`.
    pub fn note(&mut self, start: Lsn, bytes: &[u8], flushed: Lsn) {
        let Some(last) = self.all.last_mut().filter(|it| it.end < it.dead_until) else { return };
        let sum_before = self.running.1;
        let up_to =
            |end: Lsn| (end, crc32c_append(sum_before, &bytes[..end.bytes_since(start) as usize]));
        if flushed > start {
            (last.end, last.sum) = up_to(flushed.min(last.dead_until));
        }
        self.running = up_to(last.dead_until.min(start + bytes.len() as u64));
    }

    /// The log from `end` to `written` is cut. `sum_of_rest` is of what that leaves of the scar [around](Self::around) `end`.
    pub fn cut(&mut self, end: LogEnd, written: Lsn, sum_of_rest: u32) {
        let rest = self.around(end.end).filter(|it| it.start.end < end.end);
        let dead_until = self.all.iter().map(|it| it.dead_until).fold(written, Lsn::max);
        self.all.retain(|it| it.dead_until <= end.end);
        self.all.extend(rest.map(|it| Scar {
            dead_until: end.end,
            end: end.end,
            sum: sum_of_rest,
            ..it
        }));
        self.all.push(Scar { start: end, dead_until, end: end.end, sum: 0 });
        self.all.drain(..self.all.len().saturating_sub(SCARS_MAX));
        self.running = (end.end, 0);
    }

    pub fn trim(&mut self, start: Lsn) {
        self.all.retain(|it| it.start.end >= start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scar_sums_whole_records_as_far_as_the_dead_ones_reached() {
        let log = Vec::from_iter(0..=255);
        let at = |end| LogEnd { end: Lsn(end), last_record: Lsn::ZERO };
        let mut scars = Scars::default();
        let write = |scars: &mut Scars, from: usize, until: usize, flushed| {
            scars.note(Lsn(from as u64), &log[from..until], Lsn(flushed));
            let range = |it: &Scar| it.start.end.0 as usize..it.end.0 as usize;
            assert!(scars.all.iter().all(|it| it.sum == crc32c::crc32c(&log[range(it)])));
            Vec::from_iter(scars.all.iter().map(|it| (it.start.end.0, it.end.0)))
        };
        scars.cut(at(10), Lsn(100), 0);
        assert_eq!(write(&mut scars, 10, 30, 20), [(10, 20)]);
        assert_eq!(write(&mut scars, 30, 40, 20), [(10, 20)]);
        assert_eq!(write(&mut scars, 40, 60, 60), [(10, 60)]);
        scars.cut(at(20), Lsn(60), crc32c::crc32c(&log[10..20]));
        assert_eq!(write(&mut scars, 20, 110, 90), [(10, 20), (20, 90)]);
        assert_eq!(write(&mut scars, 110, 120, 120), [(10, 20), (20, 100)]);
        assert_eq!(write(&mut scars, 120, 130, 130), [(10, 20), (20, 100)]);
    }
}
