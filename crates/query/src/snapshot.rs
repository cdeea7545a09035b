//! Every table at one position: a cut, and each table's tail since that cut.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use feed::{Diff, ReadAt, Request};
use lake::{Cut, DataFile};
use pageclient::Hold;
use rows::{Catalog, Cursor, Table, TableId};
use types::{Error, SqlState};

use crate::scan::TableScan;
use crate::tail::{Space, Tail};

/// It never changes. Whoever holds one keeps all the rows of its tails.
#[derive(Clone)]
pub struct Snapshot {
    pub position: Lsn,
    pub catalog: Arc<Catalog>,
    pub cut: Arc<Cut>,
    /// On the cut, for one that the node has published.
    pub hold: Option<Hold>,
    cursor: Cursor,
    /// Of the tables that have changed since the cut.
    tails: BTreeMap<TableId, Arc<Tail>>,
}

/// All but the tail is as of the cut.
#[derive(serde::Serialize)]
pub struct TableSize {
    name: String,
    rows: u64,
    bytes: u64,
    files: usize,
    deleted_rows: u64,
    tail_rows: usize,
}

impl Snapshot {
    pub fn of(cut: Arc<Cut>) -> Snapshot {
        let (position, catalog, cursor) = (cut.position, cut.catalog.clone(), cut.cursor.clone());
        Snapshot { position, catalog, cut, hold: None, cursor, tails: BTreeMap::new() }
    }

    /// Asks for a difference that [`Snapshot::advanced`] can take.
    pub fn request(&self, to: ReadAt) -> Request {
        Request::new(self.cursor.clone(), to)
    }

    /// If the difference is of some tables only, the result is good for those alone.
    pub async fn advanced(&self, mut diff: Diff, space: &Space) -> Result<Snapshot> {
        let (position, catalog, mut tails) =
            (diff.position, diff.catalog.clone(), self.tails.clone());
        tails.retain(|table, _| catalog.table(*table).is_some());
        tails.extend(diff.reset.iter().map(|table| (*table, Tail::reset(position).into())));
        while let Some(changes) = diff.next().await? {
            let tail = Arc::make_mut(tails.entry(changes.table).or_default());
            tail.apply(position, changes.ended, changes.born, space)?;
        }
        let (cut, cursor) = (self.cut.clone(), diff.into_cursor());
        Ok(Snapshot { position, catalog, cut, hold: None, cursor, tails })
    }

    /// The same tables on the newer cut of `bridge`, whose position is one of this snapshot's steps.
    /// `None` if a table that can be read here cannot be read there.
    pub fn rebased(&self, bridge: &Snapshot, space: &Space) -> Result<Option<Snapshot>> {
        if bridge.cursor.failures().keys().any(|it| !self.cursor.failures().contains_key(it)) {
            return Ok(None);
        }
        let tables: BTreeSet<_> = self.tails.keys().chain(bridge.tails.keys()).copied().collect();
        let mut tails = BTreeMap::new();
        for table in tables.into_iter().filter(|table| self.catalog.table(*table).is_some()) {
            let tail_of = |it: &Snapshot| it.tails.get(&table).cloned().unwrap_or_default();
            let start = Arc::unwrap_or_clone(tail_of(bridge));
            let tail = tail_of(self).rebased(start, bridge.position, space)?;
            tails.extend((!tail.is_empty()).then(|| (table, tail.into())));
        }
        Ok(Some(Snapshot { cut: bridge.cut.clone(), tails, ..self.clone() }))
    }

    /// The oldest position that must be retained to read `position` from here.
    pub fn needed_for(&self, position: Lsn) -> Lsn {
        if self.cut.position > Lsn::ZERO { self.cut.position } else { position }
    }

    pub fn tail_rows(&self) -> usize {
        self.tails.values().map(|tail| tail.rows()).sum()
    }

    /// The tables with the most rows, for an operator's eyes.
    pub fn largest_tables(&self, count: usize) -> Vec<TableSize> {
        let tables = self
            .catalog
            .databases
            .values()
            .flat_map(|database| database.tables.values().map(|table| (&database.name, table)));
        let size = |(database, table): (&String, &Arc<Table>)| {
            let (stored, tail) = (self.cut.tables.get(&table.id), self.tails.get(&table.id));
            let files = || stored.iter().flat_map(|stored| stored.files());
            (stored.is_some() || tail.is_some()).then(|| TableSize {
                name: format!("{database}.{}.{}", table.schema, table.name),
                rows: files().map(DataFile::live_rows).sum(),
                bytes: files().map(|file| file.contents.bytes).sum(),
                files: files().count(),
                deleted_rows: files().map(|file| file.rows() - file.live_rows()).sum(),
                tail_rows: tail.map_or(0, |tail| tail.rows()),
            })
        };
        let mut sizes: Vec<_> = tables.filter_map(size).collect();
        sizes.sort_by_key(|size| Reverse(size.rows + size.tail_rows as u64));
        sizes.truncate(count);
        sizes
    }

    /// Fills in where the table's own rows are.
    pub fn scan(&self, table: &Table, empty: TableScan) -> types::Result<TableScan> {
        let name = || format!("table \"{}\" at position {}", table.name, self.position);
        if let Some(why) = self.cursor.failures().get(&table.id) {
            return Err(SqlState::DATA_CORRUPTED.error(format!("cannot read {}: {why}", name())));
        }
        let tail = self.tails.get(&table.id).cloned().unwrap_or_default();
        if tail.is_reset() {
            return Ok(TableScan { tail: tail.parts(), ..empty });
        }
        let lost = || Error::internal(format!("{} is in neither the cut nor the tail", name()));
        let files = Some(self.cut.tables.get(&table.id).ok_or_else(lost)?.clone());
        Ok(TableScan { files, ended: tail.ended(), tail: tail.parts(), ..empty })
    }
}
