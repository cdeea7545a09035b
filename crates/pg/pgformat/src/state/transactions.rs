//! Transaction ids, and what became of each transaction.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::records::prepared_subxids;
use super::slru::{Slru, widen};
use crate::control::Checkpoint;
use crate::directory::File;
use crate::relation::Oid;
use crate::{PAGE_BYTES, Version};

pub(crate) const STATUS_DIRECTORY: &str = "pg_xact";
pub(crate) const PREPARED_DIRECTORY: &str = "pg_twophase";

/// The ids below this have special meanings, on every lap.
const FIRST_NORMAL_XID: u32 = 3;

/// PostgreSQL gives out no id that is further than 2³¹ less three million from the oldest. Boots alone
/// must not use up that margin, since then the oldest rows would seem to be from the future.
const SKIPPED_AGE_MAX: u64 = (1 << 31) - 2_000_000;

const STATUSES_PER_BYTE: usize = 4;
const COMMITTED: u8 = 0b01;
const ABORTED: u8 = 0b10;

/// A transaction id that never wraps around: PostgreSQL's 32 bits, under the number of laps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Xid(pub u64);

impl Xid {
    /// The id as pages and records have it.
    pub fn narrow(self) -> u32 {
        self.0 as u32
    }

    pub fn next(self) -> Xid {
        Xid(self.0.saturating_add(1)).or_next_normal()
    }

    pub(crate) fn previous(self) -> Xid {
        Xid(self.0.saturating_sub(if self.narrow() > FIRST_NORMAL_XID {
            1
        } else {
            u64::from(self.narrow()) + 1
        }))
    }

    pub(super) fn or_next_normal(self) -> Xid {
        Xid(self.0 + u64::from(FIRST_NORMAL_XID.saturating_sub(self.narrow())))
    }
}

impl fmt::Display for Xid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum XidStatus {
    Ended(Outcome),
    /// Running, prepared, not yet begun, or lost with its primary: the log holds no end for it.
    Undecided,
    /// So old that vacuum has frozen or removed all that it wrote.
    Forgotten,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Transactions {
    pub next: Xid,
    pub oldest: Xid,
    pub oldest_database: Oid,
    /// No transaction before this can still end.
    pub abandoned_before: Xid,
    statuses: Slru<{ (PAGE_BYTES * STATUSES_PER_BYTE) as u32 }>,
    /// The body of each prepared transaction's record.
    pub prepared: BTreeMap<Xid, Bytes>,
}

impl Transactions {
    pub fn load(checkpoint: &Checkpoint, files: &BTreeMap<String, Bytes>) -> Transactions {
        let next = Xid(checkpoint.next_xid);
        let oldest = Xid(widen(checkpoint.oldest_xid, next.0));
        let mut statuses = Slru::default();
        statuses.load(STATUS_DIRECTORY, oldest.0..=next.0, files);
        let oldest_database = checkpoint.oldest_xid_database;
        let prepared = BTreeMap::new();
        Transactions { next, oldest, oldest_database, abandoned_before: next, statuses, prepared }
    }

    /// `None` for the special ids: invalid, bootstrap and frozen.
    pub fn widen(&self, narrow: u32) -> Option<Xid> {
        (narrow >= FIRST_NORMAL_XID).then(|| Xid(widen(narrow, self.next.0)))
    }

    pub fn status(&self, xid: Xid) -> XidStatus {
        if xid < self.oldest {
            return XidStatus::Forgotten;
        }
        let (page, index) = self.statuses.page(xid.0);
        match page[index / STATUSES_PER_BYTE] >> status_shift(index) & 0b11 {
            COMMITTED => XidStatus::Ended(Outcome::Committed),
            ABORTED => XidStatus::Ended(Outcome::Aborted),
            _ => XidStatus::Undecided,
        }
    }

    /// Whole pages are compared first, so millions of subtransactions that stay open cost microseconds.
    pub fn has_commit_since(&self, earlier: &Transactions, xids: RangeInclusive<Xid>) -> bool {
        let (mut first, last) = (xids.start().0, xids.end().0);
        if first < self.oldest.0 {
            return true;
        }
        let is_committed =
            |at: &Transactions, xid| at.status(Xid(xid)) == XidStatus::Ended(Outcome::Committed);
        while first <= last {
            let (page, index) = self.statuses.page(first);
            let end = (last + 1).min(first + (PAGE_BYTES * STATUSES_PER_BYTE - index) as u64);
            if (end == first + 1 || page != earlier.statuses.page(first).0)
                && (first..end).any(|xid| is_committed(self, xid) && !is_committed(earlier, xid))
            {
                return true;
            }
            first = end;
        }
        false
    }

    pub fn end(&mut self, xid: Xid, outcome: Outcome) {
        let status = match outcome {
            Outcome::Committed => COMMITTED,
            Outcome::Aborted => ABORTED,
        };
        let (page, index) = self.statuses.page_mut(xid.0);
        let (byte, shift) = (&mut page[index / STATUSES_PER_BYTE], status_shift(index));
        *byte = *byte & !(0b11 << shift) | status << shift;
        self.prepared.remove(&xid);
    }

    /// A new primary carries on only the prepared transactions, and their later subtransactions.
    pub fn abandon_running(&mut self) {
        self.abandoned_before = self.prepared.keys().next().copied().unwrap_or(self.next);
    }

    /// Those that [`Transactions::abandon_running`] would leave open though nobody carries them on, oldest first.
    pub fn lost_behind_prepared(&self) -> impl Iterator<Item = Xid> {
        let subxids = self.prepared.values().flat_map(|body| prepared_subxids(body));
        let subxids = subxids.filter_map(|narrow| self.widen(u32::from_le_bytes(*narrow)));
        let carried: BTreeSet<_> = subxids.chain(self.prepared.keys().copied()).collect();
        let first = *self.prepared.keys().next().unwrap_or(&self.next);
        self.undecided_from(first).filter(move |xid| !carried.contains(xid))
    }

    pub fn undecided_from(&self, Xid(first): Xid) -> impl Iterator<Item = Xid> {
        const PER_PAGE: u64 = (PAGE_BYTES * STATUSES_PER_BYTE) as u64;
        let undecided_in = move |page: u64| {
            let bytes = (page * PER_PAGE..)
                .step_by(STATUSES_PER_BYTE)
                .zip(self.statuses.page(page * PER_PAGE).0);
            let with_undecided = bytes.filter(|&(_, byte)| (byte | byte >> 1) & 0x55 != 0x55);
            with_undecided.flat_map(|(start, _)| start..start + STATUSES_PER_BYTE as u64)
        };
        (first / PER_PAGE..=self.next.0 / PER_PAGE)
            .flat_map(undecided_in)
            .filter(move |xid| (first..self.next.0).contains(xid))
            .map(Xid)
            .filter(|&xid| xid == xid.or_next_normal() && self.status(xid) == XidStatus::Undecided)
    }

    /// Returns the page that has been entered, if any.
    pub fn skip(&mut self, count: u16) -> Option<u32> {
        const PER_PAGE: u64 = (PAGE_BYTES * STATUSES_PER_BYTE) as u64;
        assert!(u64::from(count) < PER_PAGE);
        let first = self.next;
        if first.0 > self.oldest.0 + SKIPPED_AGE_MAX {
            return None;
        }
        self.next = Xid(first.0 + u64::from(count)).or_next_normal();
        let page_start = Xid(self.next.0 - self.next.0 % PER_PAGE).or_next_normal();
        (first..self.next).contains(&page_start).then(|| page_start.narrow() / PER_PAGE as u32)
    }

    pub fn forget_before(&mut self, oldest: u32, database: Oid) {
        if let Some(oldest) = self.widen(oldest).filter(|oldest| *oldest >= self.oldest) {
            (self.oldest, self.oldest_database) = (oldest, database);
            self.statuses.forget_before(oldest.0);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.statuses.memory_bytes() + self.prepared.values().map(Bytes::len).sum::<usize>()
    }

    pub fn status_files(&self) -> Vec<File> {
        self.statuses.files(STATUS_DIRECTORY, self.oldest.0..=self.next.0)
    }

    pub fn prepared_files(&self, version: Version) -> impl Iterator<Item = File> {
        self.prepared.iter().map(move |(xid, body)| {
            let path = match version.formats().names_prepared_with_epoch {
                true => format!("{PREPARED_DIRECTORY}/{:016X}", xid.0),
                false => format!("{PREPARED_DIRECTORY}/{:08X}", xid.narrow()),
            };
            File::new(path, [body, &crc32c::crc32c(body).to_le_bytes()[..]].concat())
        })
    }
}

fn status_shift(index: usize) -> usize {
    index % STATUSES_PER_BYTE * 2
}
