//! What the last steps and leaps did to each table, so that a total can follow them.
//!
//! An entry accounts for every row that differs between its two positions: it has the row's values,
//! or else it lists the row's block. Of a table for which it can do neither, it says nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use base::Lsn;
use datafusion::arrow::array::{UInt32Array, UInt64Array};
use datafusion::arrow::compute::take;
use feed::Diff;
use itertools::Itertools;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rows::{Batch, Changes, Column, ColumnNumbers, Cursor, HeapAddress, TableId};

use crate::tail::without_dead_bytes;

/// Also if no total needs them, for statements that read a little in the past.
const KEPT_FOR: Duration = Duration::from_secs(5);
/// So many of the largest entries would take all the room.
const ENTRIES_MIN: usize = 4;
/// What an entry, a table in it and a column of a batch each take besides.
const OVERHEAD_BYTES: usize = 256;

/// Which table some rows are, and when.
#[derive(Clone)]
pub struct Standing {
    pub table: TableId,
    pub position: Lsn,
    /// All that the table has there.
    pub columns: Arc<[Column]>,
    /// The position of the cut that has its files.
    pub cut: Lsn,
}

pub struct History {
    bytes_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By where they end, and then by a serial number.
    entries: BTreeMap<(Lsn, u64), Arc<Entry>>,
    serial: u64,
    bytes: usize,
    /// The entries up to here have given up their values for want of room.
    stripped_through: (Lsn, u64),
    watches: Vec<Weak<Watch>>,
    wanted: Arc<ColumnNumbers>,
    oldest_watched: Option<Lsn>,
}

/// While it is held, these columns' values are asked for, and the entries since the position are kept if they fit.
pub struct Watch {
    table: TableId,
    position: Lsn,
    columns: BTreeSet<i16>,
}

#[derive(Clone)]
struct Entry {
    from: Lsn,
    made: Instant,
    /// `None` for all.
    only: Option<BTreeSet<TableId>>,
    /// They were reset, or behind at either end.
    unknown: BTreeSet<TableId>,
    changed: BTreeMap<TableId, Delta>,
}

/// How a table differs at one position from another.
#[derive(Clone, Default)]
pub struct Delta {
    /// To be added, or with a sign of -1 taken back. Those in `blocks` do not count.
    pub rows: Vec<(i64, Batch)>,
    /// Anything may have happened in these.
    pub blocks: RoaringBitmap,
}

/// The entry of a difference that is being read.
pub struct Draft<'a> {
    history: &'a History,
    to: Lsn,
    wanted: Arc<ColumnNumbers>,
    bytes: usize,
    entry: Entry,
}

impl History {
    pub fn new(bytes_max: u64) -> History {
        History { bytes_max: bytes_max as usize, state: Mutex::default() }
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// See [`rows::Scope::ended_values`].
    pub fn wanted(&self) -> Arc<ColumnNumbers> {
        self.state.lock().wanted.clone()
    }

    /// Whether a difference from there can be of use.
    pub fn reaches(&self, position: Lsn) -> bool {
        let state = self.state.lock();
        let first = state.entries.values().next().map(|entry| entry.from);
        first.into_iter().chain(state.oldest_watched).any(|oldest| oldest <= position)
    }

    pub fn watch(&self, at: &Standing, columns: &BTreeSet<i16>) -> Arc<Watch> {
        quota::unowned(|| {
            let (table, position, columns) = (at.table, at.position, columns.clone());
            let (watch, mut state) =
                (Arc::new(Watch { table, position, columns }), self.state.lock());
            state.watches.push(Arc::downgrade(&watch));
            state.heed(&watch);
            watch
        })
    }

    /// Forgets what no total needs any more.
    pub fn tend(&self) {
        let state = &mut *self.state.lock();
        state.watches.retain(|watch| watch.strong_count() > 0);
        (state.wanted, state.oldest_watched) = Default::default();
        let watches = Vec::from_iter(state.watches.iter().filter_map(Weak::upgrade));
        watches.iter().for_each(|watch| state.heed(watch));
        state.trim(self.bytes_max);
    }

    pub fn begin(&self, diff: &Diff) -> Option<Draft<'_>> {
        let entry = Entry {
            from: diff.start().position().filter(|from| *from < diff.position)?,
            made: Instant::now(),
            only: diff.scope.only.clone(),
            unknown: diff.reset.iter().chain(diff.start().behind().keys()).copied().collect(),
            changed: BTreeMap::new(),
        };
        let wanted = diff.scope.ended_values.clone();
        Some(Draft { history: self, to: diff.position, wanted, bytes: 0, entry })
    }

    /// In either direction, with the values of these columns. `None` unless entries lead all the way.
    pub fn between(
        &self,
        from: &Standing,
        to: &Standing,
        columns: &BTreeSet<i16>,
    ) -> Option<Delta> {
        let path = quota::unowned(|| self.state.lock().path(from, to))?;
        let wanted = Vec::from_iter(to.columns.iter().filter(|it| columns.contains(&it.number)));
        let mut sum = Delta::default();
        for (direction, entry) in path {
            let Some(Delta { rows, blocks }) = entry.changed.get(&to.table) else { continue };
            sum.blocks |= blocks;
            for (sign, rows) in rows {
                match wanted.iter().all(|column| rows.columns.contains(column)) {
                    true => sum.rows.push((sign * direction, rows.clone())),
                    false => sum.list(addresses_of(rows)),
                }
            }
        }
        Some(sum)
    }
}

impl State {
    fn heed(&mut self, Watch { table, position, columns }: &Watch) {
        if self.wanted.get(table).is_none_or(|wanted| !wanted.is_superset(columns)) {
            Arc::make_mut(&mut self.wanted).entry(*table).or_default().extend(columns);
        }
        self.oldest_watched = Some(self.oldest_watched.map_or(*position, |it| it.min(*position)));
    }

    /// A statement that waits for a laggard takes it to a position off its own way. So both ends go back until they meet.
    fn path(&self, from: &Standing, to: &Standing) -> Option<Vec<(i64, Arc<Entry>)>> {
        let (mut ends, mut path) = ([(from.position, -1), (to.position, 1)], Vec::new());
        while ends[0].0 != ends[1].0 {
            let (later, direction) = ends.iter_mut().max()?;
            let mut there = self.entries.range((*later, 0)..=(*later, u64::MAX)).map(|it| it.1);
            let entry = there.find(|entry| entry.accounts_for(to.table))?;
            path.push((*direction, entry.clone()));
            *later = entry.from;
        }
        (from.table == to.table && from.columns == to.columns).then_some(path)
    }

    fn put(&mut self, key: (Lsn, u64), entry: Entry) {
        self.bytes += entry.bytes();
        self.bytes -= self.entries.insert(key, entry.into()).map_or(0, |old| old.bytes());
    }

    fn trim(&mut self, bytes_max: usize) {
        use std::ops::Bound::{Excluded, Unbounded};
        while let Some((&(end, _), first)) = self.entries.first_key_value() {
            let is_needed = self.oldest_watched.is_some_and(|oldest| oldest < end);
            if self.bytes <= bytes_max && (is_needed || first.made.elapsed() < KEPT_FOR) {
                return;
            }
            let mut unstripped = self.entries.range((Excluded(self.stripped_through), Unbounded));
            match unstripped.next().filter(|_| is_needed) {
                Some((&key, entry)) => {
                    let mut entry = Entry::clone(entry);
                    entry.changed.values_mut().for_each(Delta::strip);
                    self.put(key, entry);
                    self.stripped_through = key;
                }
                None => self.bytes -= self.entries.pop_first().map_or(0, |it| it.1.bytes()),
            }
        }
    }
}

impl Entry {
    fn accounts_for(&self, table: TableId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&table))
            && !self.unknown.contains(&table)
    }

    fn bytes(&self) -> usize {
        let of_table = |Delta { rows, blocks }: &Delta| {
            OVERHEAD_BYTES
                + blocks.serialized_size()
                + rows.iter().map(|it| bytes_of(&it.1)).sum::<usize>()
        };
        let named = self.unknown.len() + self.only.as_ref().map_or(0, BTreeSet::len);
        OVERHEAD_BYTES
            + named * size_of::<TableId>()
            + self.changed.values().map(of_table).sum::<usize>()
    }
}

impl Delta {
    fn list(&mut self, addresses: impl Iterator<Item = HeapAddress>) {
        self.blocks.extend(addresses.map(|address| address.block).dedup());
    }

    fn strip(&mut self) {
        std::mem::take(&mut self.rows).iter().for_each(|(_, rows)| self.list(addresses_of(rows)));
    }
}

impl Draft<'_> {
    pub fn note(&mut self, Changes { table, ended, born }: &Changes, ended_values: Option<&Batch>) {
        match ended_values {
            Some(rows) => self.note_rows(*table, -1, rows),
            None => self.note_addresses(*table, ended.iter().copied()),
        }
        self.note_rows(*table, 1, born);
    }

    pub fn note_addresses(&mut self, table: TableId, addresses: impl Iterator<Item = HeapAddress>) {
        self.entry.changed.entry(table).or_default().list(addresses);
    }

    fn note_rows(&mut self, table: TableId, sign: i64, rows: &Batch) {
        let has_room = self.bytes < self.history.bytes_max / ENTRIES_MIN;
        let wanted = self.wanted.get(&table).filter(|_| has_room && !rows.is_empty());
        match wanted.and_then(|columns| copied(rows, columns)) {
            Some(rows) => {
                self.bytes += bytes_of(&rows);
                self.entry.changed.entry(table).or_default().rows.push((sign, rows));
            }
            None => self.note_addresses(table, addresses_of(rows)),
        }
    }

    /// With the cursor at the difference's end.
    pub fn finish(self, cursor: &Cursor) {
        let Draft { history, to, mut entry, .. } = self;
        entry.unknown.extend(cursor.behind().keys());
        entry.changed.retain(|table, _| !entry.unknown.contains(table));
        entry.made = Instant::now();
        quota::unowned(|| {
            let state = &mut *history.state.lock();
            state.serial += 1;
            state.put((to, state.serial), entry);
            state.trim(history.bytes_max);
        })
    }
}

fn addresses_of(rows: &Batch) -> impl Iterator<Item = HeapAddress> {
    rows.addresses.values().iter().copied().map(HeapAddress::from_bits)
}

fn bytes_of(rows: &Batch) -> usize {
    rows.bytes() + OVERHEAD_BYTES * (1 + rows.columns.len())
}

/// The arrays of a piece share one allocation, which any of them would keep whole.
fn copied(rows: &Batch, wanted: &BTreeSet<i16>) -> Option<Batch> {
    let all = UInt32Array::from_iter_values(0..rows.len() as u32);
    let own = rows.columns.iter().zip(rows.values.columns());
    let (columns, arrays): (Vec<_>, Vec<_>) =
        own.filter(|it| wanted.contains(&it.0.number)).unzip();
    let copy = |array| take(array, &all, None).map(without_dead_bytes).ok();
    let arrays = arrays.into_iter().map(|array| copy(array)).collect::<Option<_>>()?;
    let addresses = UInt64Array::from(rows.addresses.values().to_vec());
    Batch::new(columns.into_iter().cloned().collect(), arrays, addresses).ok()
}
