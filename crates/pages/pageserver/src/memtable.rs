//! The newest changes, in memory until there are enough for a layer.
//!
//! Changes lie in the order of the log, and each links to its page's one before, so adding one is
//! an append and a hash lookup.

use std::io;
use std::ops::ControlFlow;
use std::time::SystemTime;

use base::Lsn;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use pgformat::relation::PageId;
use rustc_hash::FxHashMap;

use crate::layer::{Entry, EntryKind, Key, LayerWriter, Span};

/// After this many changes in a row a page is folded: its whole content takes the last one's place.
pub const CHAIN_LENGTH_MAX: u32 = 256;

/// The next table is told of chains at least this long. Shorter ones are left to stripe images.
const CHAIN_LENGTH_CARRIED_MIN: u32 = 8;

/// A read of the journal decompresses whole pieces.
const JOURNAL_PIECE_BYTES: usize = 64 << 10;

pub struct MemTable {
    pub start: Lsn,
    contents: RwLock<Contents>,
}

pub struct Contents {
    span: Span,
    heads: FxHashMap<PageId, Head>,
    links: Vec<Link>,
    bytes: Vec<u8>,
    journal: Vec<JournalPiece>,
    runs: Vec<Run>,
    /// The lengths that pages' chains had when this table began.
    carried: FxHashMap<PageId, u32>,
}

#[derive(Clone, Copy)]
struct Head {
    link: u32,
    chain_length: u32,
}

struct Link {
    key: Key,
    offset: usize,
    length: u32,
    older: Option<u32>,
    kind: EntryKind,
}

/// Records that were added together: where they start in the log, and in their piece of the journal.
struct Run {
    start: Lsn,
    offset: usize,
}

/// The journal of the records in (start, end].
pub struct JournalPiece {
    pub start: Lsn,
    pub end: Lsn,
    pub bytes: Vec<u8>,
}

impl MemTable {
    pub fn new(start: Lsn) -> MemTable {
        let contents = Contents {
            span: Span { start, end: start, ended_by: SystemTime::now() },
            heads: FxHashMap::default(),
            links: Vec::new(),
            bytes: Vec::new(),
            journal: Vec::new(),
            runs: Vec::new(),
            carried: FxHashMap::default(),
        };
        MemTable { start, contents: RwLock::new(contents) }
    }

    /// The table that goes on where this one ends. It has room for as much, so that readers do not
    /// wait while it grows.
    pub fn successor(&self) -> MemTable {
        let old = self.read();
        let mut table = MemTable::new(old.span.end);
        let new = table.contents.get_mut();
        new.heads.reserve(old.heads.len());
        new.links.reserve(old.links.len());
        new.bytes.reserve(old.bytes.len());
        new.carried = (old.heads.iter().map(|(page, head)| (*page, head.chain_length)))
            .filter(|(_, length)| *length >= CHAIN_LENGTH_CARRIED_MIN)
            .collect();
        table
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Contents> {
        self.contents.read()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, Contents> {
        self.contents.write()
    }
}

impl Contents {
    pub fn span(&self) -> Span {
        self.span
    }

    pub fn memory_bytes(&self) -> u64 {
        let journal = self.journal.len() * JOURNAL_PIECE_BYTES + size_of_val(&self.runs[..]);
        let heads = self.heads.len() * size_of::<(PageId, Head)>();
        (self.bytes.len() + size_of_val(&self.links[..]) + heads + journal) as u64
    }

    /// Adds a page's newest change, and says whether the page is now due to be folded.
    pub fn add(&mut self, entry: Entry) -> bool {
        let link = self.links.len() as u32;
        let mut older = None;
        let head = (self.heads.entry(entry.key.page))
            .and_modify(|head| older = Some(std::mem::replace(&mut head.link, link)))
            .or_insert_with(|| {
                let chain_length = self.carried.get(&entry.key.page).copied().unwrap_or(0);
                Head { link, chain_length }
            });
        let extends_chain = entry.kind.needs_earlier_version();
        head.chain_length =
            if extends_chain { (head.chain_length + 1) % CHAIN_LENGTH_MAX } else { 0 };
        let is_due = extends_chain && head.chain_length == 0;

        let (offset, length) = (self.bytes.len(), entry.bytes.len() as u32);
        self.links.push(Link { key: entry.key, offset, length, older, kind: entry.kind });
        self.bytes.extend(entry.bytes);
        is_due
    }

    /// Puts the page as it is after the change at `key` in that change's place.
    pub fn fold(&mut self, key: Key, page: &[u8]) {
        let newest = self.heads.get(&key.page).map(|head| head.link);
        let found = self.chain(newest).find(|&at| self.links[at].key == key);
        if let Some(number) = found {
            let link = &mut self.links[number];
            (link.kind, link.offset) = (EntryKind::Page, self.bytes.len());
            link.length = page.len() as u32;
            self.bytes.extend(page);
        }
    }

    /// Ends a run of whole records, whose changes have been added, with their journal.
    pub fn advance(&mut self, end: Lsn, journal: &[u8]) {
        match self.journal.last_mut() {
            Some(piece) if piece.bytes.len() < JOURNAL_PIECE_BYTES => {
                self.runs.push(Run { start: piece.end, offset: piece.bytes.len() });
                piece.end = end;
                piece.bytes.extend(journal);
            }
            _ => {
                self.journal.push(JournalPiece { start: self.span.end, end, bytes: journal.into() })
            }
        }
        (self.span.end, self.span.ended_by) = (end, SystemTime::now());
    }

    /// A copy of the piece of the journal that holds the record after `position`, from that record's run on.
    pub fn journal_after(&self, position: Lsn) -> Option<JournalPiece> {
        let piece = self.journal.get(self.journal.partition_point(|it| it.end <= position))?;
        let begun = &self.runs[..self.runs.partition_point(|run| run.start <= position)];
        let run = begun.last().filter(|run| run.start > piece.start);
        let (start, offset) = run.map_or((piece.start, 0), |run| (run.start, run.offset));
        Some(JournalPiece { start, end: piece.end, bytes: piece.bytes[offset..].into() })
    }

    /// Visits the entries of `newest.page`, from `newest.lsn` back in time.
    pub fn walk_back(&self, newest: Key, visit: impl FnMut(Entry) -> ControlFlow<()>) {
        let chain = self.chain(self.heads.get(&newest.page).map(|head| head.link));
        let _ = (chain.skip_while(|&number| self.links[number].key > newest))
            .map(|number| self.entry(number))
            .try_for_each(visit);
    }

    /// The wanted pages on which a record in (after, up_to] may have changed a row. Some come more than once.
    ///
    /// Each of a thousand partitions may ask this of the same million records. So it goes by the pages, if those are fewer.
    pub fn changed_pages(
        &self,
        after: Lsn,
        up_to: Lsn,
        is_wanted: impl Fn(&PageId) -> bool,
    ) -> Vec<PageId> {
        let [first, end] =
            [after, up_to].map(|at| self.links.partition_point(|it| it.key.lsn <= at));
        let counts = |number: &usize| self.entry(*number).may_change_rows();
        if (first..end).len() > self.heads.len() {
            let has_changed = |head: &Head| {
                let chain = self.chain(Some(head.link)).take_while(|number| *number >= first);
                chain.filter(|number| *number < end).any(|number| counts(&number))
            };
            let changed = self.heads.iter().filter(|it| is_wanted(it.0) && has_changed(it.1));
            return changed.map(|(page, _)| *page).collect();
        }
        let mut pages = Vec::new();
        for number in first..end {
            let page = self.links[number].key.page;
            if pages.last() != Some(&page) && is_wanted(&page) && counts(&number) {
                pages.push(page);
            }
        }
        pages
    }

    pub fn write_to(&self, writer: &mut LayerWriter) -> io::Result<()> {
        let mut heads: Vec<_> = self.heads.iter().map(|(page, head)| (*page, head.link)).collect();
        heads.sort_unstable();
        let mut newest_first = Vec::new();
        for (_, newest) in heads {
            newest_first.extend(self.chain(Some(newest)));
            for number in newest_first.drain(..).rev() {
                writer.add(self.entry(number))?;
            }
        }
        self.journal
            .iter()
            .try_for_each(|piece| writer.add_note(piece.start, piece.end, &piece.bytes))
    }

    fn chain(&self, newest: Option<u32>) -> impl Iterator<Item = usize> + use<'_> {
        std::iter::successors(newest, |&number| self.links[number as usize].older)
            .map(|number| number as usize)
    }

    fn entry(&self, number: usize) -> Entry<'_> {
        let Link { key, offset, length, kind, .. } = self.links[number];
        Entry { key, kind, bytes: &self.bytes[offset..][..length as usize] }
    }
}
