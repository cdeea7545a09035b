//! One version of one page, and how it lies in a block.

use base::Lsn;
use bytes::{Buf, BufMut};
use pgformat::relation::{Fork, PageId, RelFile};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub page: PageId,
    pub lsn: Lsn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryKind {
    /// A change for redo to apply to the version before.
    Modify = 0,
    /// A change from which redo makes the page anew.
    Replace = 1,
    /// The page itself.
    Page = 2,
}

impl EntryKind {
    pub fn needs_earlier_version(self) -> bool {
        self == EntryKind::Modify
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub key: Key,
    pub kind: EntryKind,
    pub bytes: &'a [u8],
}

/// Fields have a fixed width, which is quick to read; compression takes out what repeats.
const HEADER_BYTES: usize = 26;

impl<'a> Entry<'a> {
    /// If not, the page's visible rows are as they were just before.
    pub fn may_change_rows(&self) -> bool {
        self.kind != EntryKind::Modify || !pgformat::redo::only_tidies(self.bytes)
    }

    pub(super) fn encoded_bytes(&self) -> usize {
        HEADER_BYTES + self.bytes.len()
    }

    pub(super) fn encode(&self, block: &mut Vec<u8>) {
        let Key { page, lsn } = self.key;
        block.put_u32_le(page.relation.file.database);
        block.put_u32_le(page.relation.file.number);
        block.put_u8(page.relation.fork as u8);
        block.put_u32(page.block);
        block.put_u64(lsn.0);
        block.put_u8(self.kind as u8);
        block.put_u32_le(self.bytes.len() as u32);
        block.put_slice(self.bytes);
    }

    /// The entry at the start of `block`.
    pub(super) fn decode(block: &'a [u8]) -> Option<Entry<'a>> {
        let (mut header, rest) = block.split_at_checked(HEADER_BYTES)?;
        let file = RelFile { database: header.get_u32_le(), number: header.get_u32_le() };
        let page = file.fork(Fork::from_number(header.get_u8())?).page(header.get_u32());
        let key = Key { page, lsn: Lsn(header.get_u64()) };
        let kinds = [EntryKind::Modify, EntryKind::Replace, EntryKind::Page];
        let kind = *kinds.get(usize::from(header.get_u8()))?;
        Some(Entry { key, kind, bytes: rest.get(..header.get_u32_le() as usize)? })
    }
}
