//! The newest changes, in memory until there are enough for a layer.
//!
//! Changes lie in the order of the log, and each links to its page's one before, so adding one is
//! an append and a hash lookup.
//!
//! There is no lock, since a reader that lost its core while it held one would stop ingest. One thread appends, and
//! nothing that it has appended moves. A change's bytes are there before its link, and its link before the page's head
//! names it. Readers may find changes beyond their view's position, and pass over them. See journal 310.

use std::io;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::SystemTime;

use base::Lsn;
use pgformat::relation::PageId;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::layer::{Entry, EntryKind, Key, LayerWriter, Span};

/// After this many changes in a row a page is folded: its whole content takes the last one's place.
pub const CHAIN_LENGTH_MAX: u32 = 256;

/// The next table is told of chains at least this long. Shorter ones are left to stripe images.
const CHAIN_LENGTH_CARRIED_MIN: u32 = 8;

/// A read of the journal decompresses whole pieces.
const JOURNAL_PIECE_BYTES: usize = 64 << 10;

/// A page's entry among the heads, and its place in their table.
const HEAD_BYTES: usize = 48;

const NONE: u32 = u32::MAX;

pub struct MemTable {
    pub start: Lsn,
    began: SystemTime,
    heads: papaya::HashMap<PageId, Head, FxBuildHasher>,
    links: boxcar::Vec<Link>,
    runs: boxcar::Vec<Run>,
    folds: boxcar::Vec<Box<[u8]>>,
    /// The lengths that pages' chains had when this table began.
    carried: FxHashMap<PageId, u32>,
    memory_bytes: AtomicU64,
}

struct Head {
    link: AtomicU32,
    chain_length: AtomicU32,
}

struct Link {
    key: Key,
    run: u32,
    offset: u32,
    length: u32,
    older: u32,
    /// The page as it is after this change, once it has been folded.
    fold: AtomicU32,
    kind: EntryKind,
}

/// Whole records that were added together.
struct Run {
    end: Lsn,
    ended_by: SystemTime,
    /// Their changes, and then their journal.
    bytes: Box<[u8]>,
    journal_offset: usize,
}

/// The changes and the journal of whole records, gathered for [`MemTable::append`].
#[derive(Default)]
pub struct Records {
    /// Each with its length.
    changes: Vec<(Key, EntryKind, u32)>,
    bytes: Vec<u8>,
    pub journal: Vec<u8>,
}

/// The journal of the records in (start, end].
pub struct JournalPiece {
    pub start: Lsn,
    pub end: Lsn,
    pub bytes: Vec<u8>,
}

impl Records {
    pub fn add(&mut self, entry: Entry) {
        self.changes.push((entry.key, entry.kind, entry.bytes.len() as u32));
        self.bytes.extend(entry.bytes);
    }
}

impl MemTable {
    pub fn new(start: Lsn) -> MemTable {
        MemTable::with_room(start, 0)
    }

    fn with_room(start: Lsn, pages: usize) -> MemTable {
        // In the other mode, readers take part in growing it.
        let heads = papaya::HashMap::builder().resize_mode(papaya::ResizeMode::Blocking);
        let heads = heads.capacity(pages).hasher(FxBuildHasher).build();
        let (links, runs, folds, carried, memory_bytes) = Default::default();
        let began = SystemTime::now();
        MemTable { start, began, heads, links, runs, folds, carried, memory_bytes }
    }

    /// The table that goes on where this one ends.
    pub fn successor(&self) -> MemTable {
        let heads = self.heads.pin();
        let carried = (heads.iter().map(|(page, head)| (*page, head.chain_length.load(Relaxed))))
            .filter(|(_, length)| *length >= CHAIN_LENGTH_CARRIED_MIN)
            .collect();
        MemTable { carried, ..MemTable::with_room(self.span().end, heads.len()) }
    }

    pub fn span(&self) -> Span {
        let last = self.runs.count().checked_sub(1).map(|number| &self.runs[number]);
        let (end, ended_by) = last.map_or((self.start, self.began), |it| (it.end, it.ended_by));
        Span { start: self.start, end, ended_by }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes.load(Relaxed)
    }

    /// Takes the records that end at `end`, and names the pages that are now due to be folded. Only one thread may.
    pub fn append(&self, records: &mut Records, end: Lsn, to_fold: &mut Vec<Key>) {
        let bytes: Box<[u8]> = [&records.bytes[..], &records.journal].concat().into();
        let mut added = size_of::<Run>() + bytes.len() + records.changes.len() * size_of::<Link>();
        let (ended_by, journal_offset) = (SystemTime::now(), records.bytes.len());
        let run = self.runs.push(Run { end, ended_by, bytes, journal_offset }) as u32;
        records.bytes.clear();
        records.journal.clear();

        let (heads, mut offset) = (self.heads.pin(), 0);
        for (key, kind, length) in records.changes.drain(..) {
            let head = heads.get(&key.page).unwrap_or_else(|| {
                added += HEAD_BYTES;
                let chain_length = self.carried.get(&key.page).copied().unwrap_or(0).into();
                heads.get_or_insert(key.page, Head { link: NONE.into(), chain_length })
            });
            let (older, fold) = (head.link.load(Relaxed), NONE.into());
            let link = self.links.push(Link { key, run, offset, length, older, fold, kind });
            head.link.store(link as u32, Release);
            offset += length;

            let mut chain_length = 0;
            if kind.needs_earlier_version() {
                chain_length = (head.chain_length.load(Relaxed) + 1) % CHAIN_LENGTH_MAX;
                to_fold.extend((chain_length == 0).then_some(key));
            }
            head.chain_length.store(chain_length, Relaxed);
        }
        self.memory_bytes.fetch_add(added as u64, Relaxed);
    }

    /// Puts the page as it is after the change at `key` in that change's place.
    pub fn fold(&self, key: Key, page: &[u8]) {
        if let Some(link) = self.chain_of(key.page).find(|link| link.key == key) {
            link.fold.store(self.folds.push(page.into()) as u32, Release);
            self.memory_bytes.fetch_add(page.len() as u64, Relaxed);
        }
    }

    /// A piece of the journal, from the run on that holds the record after `position`.
    pub fn journal_after(&self, position: Lsn) -> Option<JournalPiece> {
        let first = count_while(&self.runs, |run| run.end <= position);
        let start = first.checked_sub(1).map_or(self.start, |before| self.runs[before].end);
        let mut piece = JournalPiece { start, end: start, bytes: Vec::new() };
        for run in (first..).map_while(|number| self.runs.get(number)) {
            piece.end = run.end;
            piece.bytes.extend(&run.bytes[run.journal_offset..]);
            if piece.bytes.len() >= JOURNAL_PIECE_BYTES {
                break;
            }
        }
        (piece.end > position.max(start)).then_some(piece)
    }

    /// Visits the entries of `newest.page`, from `newest.lsn` back in time.
    pub fn walk_back(&self, newest: Key, visit: impl FnMut(Entry) -> ControlFlow<()>) {
        let chain = self.chain_of(newest.page).skip_while(|link| link.key.lsn > newest.lsn);
        let _ = chain.map(|link| self.entry(link)).try_for_each(visit);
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
        let [first, end] = [after, up_to].map(|at| count_while(&self.links, |it| it.key.lsn <= at));
        let counts = |link: &Link| self.entry(link).may_change_rows();
        if (first..end).len() > self.heads.len() {
            let has_changed = |head: &Head| {
                let chain = self.chain(head.link.load(Acquire));
                let since = chain.take_while(|link| link.key.lsn > after);
                since.filter(|link| link.key.lsn <= up_to).any(counts)
            };
            let heads = self.heads.pin();
            let changed = heads.iter().filter(|it| is_wanted(it.0) && has_changed(it.1));
            return changed.map(|(page, _)| *page).collect();
        }
        let mut pages = Vec::new();
        for link in (first..end).map(|number| &self.links[number]) {
            let page = link.key.page;
            if pages.last() != Some(&page) && is_wanted(&page) && counts(link) {
                pages.push(page);
            }
        }
        pages
    }

    pub fn write_to(&self, writer: &mut LayerWriter) -> io::Result<()> {
        let newest = |(page, head): (&PageId, &Head)| (*page, head.link.load(Acquire));
        let mut heads = Vec::from_iter(self.heads.pin().iter().map(newest));
        heads.sort_unstable();
        let mut newest_first = Vec::new();
        for (_, newest) in heads {
            newest_first.extend(self.chain(newest));
            for link in newest_first.drain(..).rev() {
                writer.add(self.entry(link))?;
            }
        }
        std::iter::successors(self.journal_after(self.start), |it| self.journal_after(it.end))
            .try_for_each(|piece| writer.add_note(piece.start, piece.end, &piece.bytes))
    }

    fn chain_of(&self, page: PageId) -> impl Iterator<Item = &Link> {
        self.chain(self.heads.pin().get(&page).map_or(NONE, |head| head.link.load(Acquire)))
    }

    fn chain(&self, newest: u32) -> impl Iterator<Item = &Link> {
        let link = |number: u32| (number != NONE).then(|| &self.links[number as usize]);
        std::iter::successors(link(newest), move |it| link(it.older))
    }

    fn entry(&self, link: &Link) -> Entry<'_> {
        let Link { key, run, offset, length, kind, .. } = *link;
        match link.fold.load(Acquire) {
            NONE => {
                let bytes = &self.runs[run as usize].bytes[offset as usize..][..length as usize];
                Entry { key, kind, bytes }
            }
            fold => Entry { key, kind: EntryKind::Page, bytes: &self.folds[fold as usize] },
        }
    }
}

/// As a slice's `partition_point`.
fn count_while<T>(all: &boxcar::Vec<T>, holds: impl Fn(&T) -> bool) -> usize {
    let (mut low, mut high) = (0, all.count());
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = match all.get(middle).is_some_and(&holds) {
            true => (middle + 1, high),
            false => (low, middle),
        };
    }
    low
}

#[cfg(test)]
mod tests {
    use pgformat::relation::{Fork, RelFile};

    use super::*;

    const PAGES: u64 = 1009;

    /// The record that ends at each position changes one page, and has the position as its change and as its journal.
    fn key(position: u64) -> Key {
        let relation = RelFile { database: 1, number: 2 }.fork(Fork::Main);
        Key { page: relation.page((position % PAGES) as u32), lsn: Lsn(position) }
    }

    fn append(table: &MemTable, positions: std::ops::RangeInclusive<u64>) {
        let (mut records, end) = (Records::default(), Lsn(*positions.end()));
        for position in positions {
            let bytes = &position.to_le_bytes();
            records.add(Entry { key: key(position), kind: EntryKind::Replace, bytes });
            records.journal.extend(bytes);
        }
        table.append(&mut records, end, &mut Vec::new());
    }

    #[test]
    fn a_reader_that_stands_still_holds_up_nothing() {
        let table = MemTable::new(Lsn(0));
        append(&table, 1..=1);
        table.walk_back(key(1), |entry| {
            append(&table, 2..=10 * PAGES);
            table.fold(key(1), b"page");
            assert_eq!(entry.bytes, 1u64.to_le_bytes());
            ControlFlow::Continue(())
        });
        assert_eq!(table.span().end, Lsn(10 * PAGES));
    }

    #[test]
    fn readers_find_all_that_they_were_shown_while_the_table_grows() {
        const END: u64 = 70_000;
        let (table, shown) = (MemTable::new(Lsn(0)), AtomicU64::new(0));
        let check = |at: u64| {
            let mut found = Vec::new();
            table.walk_back(key(at), |entry| {
                found.push(u64::from_le_bytes(entry.bytes.try_into().unwrap()));
                ControlFlow::Continue(())
            });
            assert!(found.into_iter().eq((1..=at).rev().step_by(PAGES as usize)));
            for after in [at - 5, at.saturating_sub(2 * PAGES)] {
                let mut changed = table.changed_pages(Lsn(after), Lsn(at), |_| true);
                changed.sort();
                changed.dedup();
                assert_eq!(changed.len() as u64, PAGES.min(at - after));
                let piece = table.journal_after(Lsn(after)).unwrap();
                assert!(piece.start <= Lsn(after) && piece.end >= Lsn(at));
                let written = (piece.start.0 + 1..=piece.end.0).flat_map(u64::to_le_bytes);
                assert!(written.eq(piece.bytes));
            }
        };
        let read = || {
            let positions = std::iter::repeat_with(|| shown.load(Acquire)).filter(|at| *at > 0);
            positions.inspect(|at| check(*at)).find(|at| *at == END)
        };
        std::thread::scope(|scope| {
            scope.spawn(read);
            scope.spawn(read);
            for end in (7..=END).step_by(7) {
                append(&table, end - 6..=end);
                shown.store(end, Release);
            }
        });
        assert!(table.journal_after(Lsn(END)).is_none());
    }
}
