//! Multixacts: the sets of transactions that lock or update one row together.
//!
//! One array holds all members, and another the offset at which each multixact's members begin. They
//! end where the next one's begin.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::slru::{Slru, widen};
use crate::PAGE_BYTES;
use crate::control::Checkpoint;
use crate::directory::File;
use crate::relation::Oid;

pub(crate) const OFFSETS_DIRECTORY: &str = "pg_multixact/offsets";
pub(crate) const MEMBERS_DIRECTORY: &str = "pg_multixact/members";

/// Members are stored four at a time: four bytes of locks, then four transaction ids.
const GROUP_MEMBERS: usize = 4;
const GROUP_BYTES: usize = 20;

/// PostgreSQL does not count the laps of these counters. Ours begin at one, so none goes below zero.
const FIRST_LAP: u64 = 1 << 32;

/// Each offset is set by two records, so only a primary's death leaves some unset: one a backend.
const UNSET_OFFSETS_MAX: u64 = 1 << 18;

/// What a member has done to the row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RowLock {
    ForKeyShare = 0,
    ForShare = 1,
    ForNoKeyUpdate = 2,
    ForUpdate = 3,
    NoKeyUpdate = 4,
    Update = 5,
}

impl RowLock {
    pub(super) fn from_number(number: u32) -> Option<RowLock> {
        use RowLock::*;
        let all = [ForKeyShare, ForShare, ForNoKeyUpdate, ForUpdate, NoKeyUpdate, Update];
        all.get(number as usize).copied()
    }

    /// Whether the member updated or deleted the row, rather than only locking it.
    pub fn ends_the_version(self) -> bool {
        matches!(self, RowLock::NoKeyUpdate | RowLock::Update)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// As on a page: see [`super::ClusterState::widen`].
    pub xid: u32,
    pub lock: RowLock,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MultiXacts {
    pub next: u64,
    pub next_offset: u64,
    pub oldest: u64,
    pub oldest_database: Oid,
    /// No later than the first member of `oldest`.
    oldest_offset: u64,
    offsets: Slru<{ (PAGE_BYTES / 4) as u32 }>,
    members: Slru<{ (PAGE_BYTES / GROUP_BYTES * GROUP_MEMBERS) as u32 }>,
}

impl MultiXacts {
    pub fn load(checkpoint: &Checkpoint, files: &BTreeMap<String, Bytes>) -> MultiXacts {
        let next = FIRST_LAP + u64::from(checkpoint.next_multixact);
        let next_offset = FIRST_LAP + u64::from(checkpoint.next_multixact_offset);
        let mut loaded = MultiXacts {
            next,
            next_offset,
            oldest: widen(checkpoint.oldest_multixact, next),
            oldest_database: checkpoint.oldest_multixact_database,
            oldest_offset: next_offset,
            offsets: Slru::default(),
            members: Slru::default(),
        };
        loaded.offsets.load(OFFSETS_DIRECTORY, loaded.oldest..=next, files);
        let first_offset = (loaded.oldest..next).find_map(|id| loaded.offset(id));
        loaded.oldest_offset = first_offset.unwrap_or(next_offset);
        loaded.members.load(MEMBERS_DIRECTORY, loaded.oldest_offset..=next_offset, files);
        loaded
    }

    /// Records come in another order than their ids were given out, and some never come. So each
    /// marks both ends of its members, whether or not the server that wrote it did.
    pub fn create(&mut self, id: u32, offset: u32, members: &[Member]) {
        let (id, offset) = (widen(id, self.next), widen(offset, self.next_offset));
        let end = offset + members.len() as u64;
        self.set_offset(id, offset);
        self.set_offset(skip_zero(id + 1), skip_zero(end));
        for (place, member) in (offset..).zip(members) {
            let (page, index) = self.members.page_mut(place);
            let (lock_at, xid_at) = member_layout(index);
            page[lock_at] = member.lock as u8;
            page[xid_at..xid_at + 4].copy_from_slice(&member.xid.to_le_bytes());
        }
        self.advance((id + 1) as u32, end as u32);
    }

    pub fn advance(&mut self, next: u32, next_offset: u32) {
        self.next = self.next.max(widen(next, self.next));
        self.next_offset = self.next_offset.max(widen(next_offset, self.next_offset));
    }

    pub fn forget_before(&mut self, oldest: u32, database: Oid) {
        let oldest = widen(oldest, self.next);
        if oldest < self.oldest {
            return;
        }
        let candidates = self.oldest.max(oldest.saturating_sub(UNSET_OFFSETS_MAX))..=oldest;
        if let Some(offset) = candidates.rev().find_map(|id| self.offset(id)) {
            self.oldest_offset = offset;
        }
        (self.oldest, self.oldest_database) = (oldest, database);
        self.next = self.next.max(oldest);
        self.offsets.forget_before(self.oldest);
        self.members.forget_before(self.oldest_offset);
    }

    pub fn members(&self, id: u32) -> Option<Vec<Member>> {
        let id = Some(widen(id, self.next)).filter(|id| (self.oldest..self.next).contains(id))?;
        let places = self.offset(id)?..self.offset(skip_zero(id + 1))?;
        let member = |place| {
            let (page, index) = self.members.page(place);
            let (lock_at, xid_at) = member_layout(index);
            let lock = RowLock::from_number(page[lock_at].into())?;
            Some(Member { xid: u32_at(page, xid_at), lock }).filter(|member| member.xid != 0)
        };
        Some(places.filter_map(member).collect::<Vec<_>>()).filter(|members| !members.is_empty())
    }

    pub fn memory_bytes(&self) -> usize {
        self.offsets.memory_bytes() + self.members.memory_bytes()
    }

    pub fn file_bytes(&self) -> u64 {
        let members = self.next_offset.saturating_sub(self.oldest_offset);
        self.next.saturating_sub(self.oldest) * 4 + members * (GROUP_BYTES / GROUP_MEMBERS) as u64
    }

    pub fn files(&self) -> Vec<File> {
        let mut files = self.offsets.files(OFFSETS_DIRECTORY, self.oldest..=self.next);
        let last_offset = self.next_offset.max(self.oldest_offset);
        files.extend(self.members.files(MEMBERS_DIRECTORY, self.oldest_offset..=last_offset));
        files
    }

    fn offset(&self, id: u64) -> Option<u64> {
        let (page, index) = self.offsets.page(id);
        let narrow = Some(u32_at(page, index * 4)).filter(|&narrow| narrow != 0)?;
        // Unlike ids, the offsets in use may span nearly a whole lap, so count back from the newest.
        let newest = skip_zero(self.next_offset);
        newest.checked_sub((newest as u32).wrapping_sub(narrow).into())
    }

    fn set_offset(&mut self, id: u64, offset: u64) {
        let (page, index) = self.offsets.page_mut(id);
        page[index * 4..][..4].copy_from_slice(&(offset as u32).to_le_bytes());
    }
}

/// Zero means "none", both as an id and as an offset.
fn skip_zero(counter: u64) -> u64 {
    counter + u64::from(counter as u32 == 0)
}

/// Where in its page a member's lock and its transaction id are.
fn member_layout(index: usize) -> (usize, usize) {
    let (group, place) = (index / GROUP_MEMBERS * GROUP_BYTES, index % GROUP_MEMBERS);
    (group + place, group + GROUP_MEMBERS + place * 4)
}

fn u32_at(page: &[u8; PAGE_BYTES], at: usize) -> u32 {
    u32::from_le_bytes([page[at], page[at + 1], page[at + 2], page[at + 3]])
}
