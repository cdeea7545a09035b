//! Tables at one position: a cut, and each table's tail since that cut.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::Lsn;
use feed::{Diff, News, Request, Target};
use lake::{Cut, DataFile};
use rows::{Catalog, Cursor, Patience, Table, TableId, Xid};
use types::{Error, SqlState};

use crate::positions::Positions;
use crate::scan::TableScan;
use crate::scan::totals::{History, Standing};
use crate::spill::Full;
use crate::tail::{Space, Tail};

/// Beyond this many, the oldest two become one. That only makes a bridge longer.
const LEAPS_MAX: usize = 256;

/// It never changes. Whoever holds one keeps all the rows of its tails.
///
/// It has no rows of the tables that its cursor has behind. One that was made for some tables is
/// good for those alone.
#[derive(Clone)]
pub struct Snapshot {
    pub position: Lsn,
    pub catalog: Arc<Catalog>,
    pub cut: Arc<Cut>,
    pub cursor: Cursor,
    /// Of the tables that are not just as the cut has them.
    changed: BTreeMap<TableId, Arc<Changed>>,
}

#[derive(Clone, Default)]
struct Changed {
    /// The cut that the tail is since, while that is an older one than the snapshot's.
    older_cut: Option<Arc<Cut>>,
    tail: Tail,
    /// What the commits of large open transactions would add to the tail.
    foreseen: BTreeMap<Xid, Tail>,
    /// Where it moved by itself, and so has no steps but the two ends.
    leaps: Vec<Range<Lsn>>,
}

/// A difference's outcome, and the tables that this node could not take. They are left behind.
pub struct Advanced {
    pub snapshot: Snapshot,
    pub refused: BTreeMap<TableId, anyhow::Error>,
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
        Snapshot { position, catalog, cut, cursor, changed: BTreeMap::new() }
    }

    /// One table of a cut, wherever the cut has it.
    pub fn of_one(cut: Arc<Cut>, table: TableId) -> Snapshot {
        let (catalog, cursor) = (cut.catalog.clone(), cut.cursor.of(table));
        let position = cursor.position().unwrap_or_default();
        Snapshot { position, catalog, cut, cursor, changed: BTreeMap::new() }
    }

    pub fn target(&self) -> Target {
        Target { position: self.position, catalog: self.catalog.clone() }
    }

    pub fn is_behind(&self, table: TableId) -> bool {
        self.cursor.behind().contains_key(&table)
    }

    /// One table that is not behind.
    pub fn alone(&self, table: TableId) -> Snapshot {
        let (cut, changed) = (self.cut_of(table).clone(), self.changed.get(&table));
        let changed =
            changed.map(|it| (table, Changed { older_cut: None, ..(**it).clone() }.into()));
        let (catalog, cursor) = (self.catalog.clone(), self.cursor.of(table));
        Snapshot {
            position: self.position,
            catalog,
            cut,
            cursor,
            changed: changed.into_iter().collect(),
        }
    }

    /// Takes in a table that has come to this position by itself.
    pub fn adopt(&mut self, table: TableId, alone: &Snapshot) {
        assert_eq!(alone.position, self.position, "table {table} is at another position");
        self.cursor.adopt(table, &alone.cursor);
        self.keep(table, alone);
    }

    /// Takes the table's rows from `other`, on whichever cut they are there.
    fn keep(&mut self, table: TableId, other: &Snapshot) {
        let mut changed =
            other.changed.get(&table).map(|it| Changed::clone(it)).unwrap_or_default();
        let cut = other.cut_of(table);
        changed.older_cut = (cut.stamp != self.cut.stamp).then(|| cut.clone());
        self.set(table, changed);
    }

    fn set(&mut self, table: TableId, changed: Changed) {
        let Changed { older_cut, tail, foreseen, leaps } = &changed;
        match older_cut.is_none() && tail.is_empty() && foreseen.is_empty() && leaps.is_empty() {
            true => self.changed.remove(&table),
            false => self.changed.insert(table, changed.into()),
        };
    }

    fn tail(&self, table: TableId) -> Option<&Tail> {
        self.changed.get(&table).map(|changed| &changed.tail)
    }

    pub fn cut_of(&self, table: TableId) -> &Arc<Cut> {
        self.changed.get(&table).and_then(|it| it.older_cut.as_ref()).unwrap_or(&self.cut)
    }

    /// Whether a scan would read files that are [unproven](lake::Table::is_unproven).
    pub fn is_unproven(&self, table: TableId) -> bool {
        self.cut_of(table).tables.get(&table).is_some_and(|files| files.is_unproven)
            && !self.tail(table).is_some_and(Tail::is_reset)
    }

    /// The tables whose tails are since an older cut.
    pub fn on_older_cuts(&self) -> impl Iterator<Item = TableId> {
        self.changed.iter().filter(|(_, it)| it.older_cut.is_some()).map(|(table, _)| *table)
    }

    /// The position of the oldest cut that it reads from. `None` before the first cut.
    pub fn oldest_cut(&self) -> Option<Lsn> {
        let older = self.changed.values().filter_map(|changed| changed.older_cut.as_ref());
        older.chain([&self.cut]).map(|cut| cut.position).filter(|it| *it > Lsn::ZERO).min()
    }

    /// Moves some tables, none of them behind, to a later position. With no `patience`, none is left behind for its size.
    pub async fn leap(
        &self,
        tables: BTreeSet<TableId>,
        to: &Target,
        foresees: Option<u64>,
        patience: Option<Patience>,
        Positions { feed, space, history, .. }: &Positions,
    ) -> Result<Snapshot> {
        let mut request = Request::only(tables.clone(), self.cursor.clone(), to);
        (request.scope.foresees, request.scope.patience) = (foresees, patience);
        let history = Some(&**history).filter(|it| it.reaches(self.position));
        request.scope.ended_values = history.map(History::wanted).unwrap_or_default();
        let diff = feed.diff_or_whole(request).await?;
        let Advanced { mut snapshot, mut refused } =
            self.advanced(diff, &space.for_leaps(), history).await?;
        refused.pop_first().map_or(Ok(()), |(_, error)| Err(error))?;
        for table in tables {
            let leaps = &mut Arc::make_mut(snapshot.changed.entry(table).or_default()).leaps;
            leaps.push(self.position..to.position);
            if leaps.len() > LEAPS_MAX {
                leaps[0].start = leaps.remove(0).start;
            }
        }
        Ok(snapshot)
    }

    /// The difference is added to the `history`, if one is given.
    pub async fn advanced(
        &self,
        mut diff: Diff,
        space: &Space,
        history: Option<&History>,
    ) -> Result<Advanced> {
        let mut entry = history.and_then(|history| history.begin(&diff));
        let (position, catalog, mut all) =
            (diff.position, diff.catalog.clone(), self.changed.clone());
        if !Arc::ptr_eq(&catalog, &self.catalog) {
            all.retain(|table, _| catalog.table(*table).is_some());
        }
        let reset = Arc::new(Changed { tail: Tail::reset(position), ..Changed::default() });
        all.extend(diff.reset.iter().map(|table| (*table, reset.clone())));

        let mut refused = BTreeMap::new();
        let mut refuse = |diff: &mut Diff, table, error: anyhow::Error| {
            if error.is::<Full>() {
                space.shortage.notify_one();
            }
            diff.leave(table, Some(format!("{error:#}")));
            refused.insert(table, error);
        };
        let mut fulfilled = std::mem::take(&mut diff.fulfilled);
        loop {
            let news = diff.news().await?;
            // Not sooner, since a table that is left behind is not worth the time.
            let next = news.as_ref().map(News::table);
            for (table, xid) in fulfilled.extract_if(.., |it| next.is_none_or(|next| it.0 <= next))
            {
                if !diff.is_behind(table) {
                    let Changed { tail, foreseen, .. } =
                        Arc::make_mut(all.entry(table).or_default());
                    let rows = foreseen.remove(&xid).context("foreseen rows are missing");
                    if let (Some(entry), Ok(rows)) = (&mut entry, &rows) {
                        entry.note_addresses(table, rows.addresses());
                    }
                    let appended = rows.and_then(|rows| tail.append(rows, position, space));
                    appended.unwrap_or_else(|error| refuse(&mut diff, table, error));
                }
            }
            let Some(news) = news else { break };
            let Changed { tail, foreseen, .. } =
                Arc::make_mut(all.entry(news.table()).or_default());
            match news {
                News::Committed(it, ended_values) => {
                    entry.iter_mut().for_each(|entry| entry.note(&it, ended_values.as_ref()));
                    let applied = tail.apply(position, it.ended, it.born, space);
                    applied.unwrap_or_else(|error| refuse(&mut diff, it.table, error));
                }
                News::Foreseen { table, xid, doomed, changes } => {
                    let tail = foreseen.entry(xid).or_default();
                    if let Err(error) = tail.foresee(doomed, changes, &space.for_leaps()) {
                        tracing::warn!("{table} is read again when {xid} commits: {error:#}");
                        diff.stop_foreseeing(table, xid);
                    }
                }
            }
        }

        let cursor = diff.into_cursor();
        entry.into_iter().for_each(|entry| entry.finish(&cursor));
        all.retain(|table, changed| {
            if changed.foreseen.keys().any(|xid| !cursor.foresees(*table, *xid)) {
                Arc::make_mut(changed).foreseen.retain(|xid, _| cursor.foresees(*table, *xid));
            }
            !cursor.behind().contains_key(table)
        });
        let snapshot = Snapshot { position, catalog, cut: self.cut.clone(), cursor, changed: all };
        Ok(Advanced { snapshot, refused })
    }

    /// The tables whose tails should be [condensed](Snapshot::condensed).
    pub fn bloated(&self, space: &Space) -> impl Iterator<Item = TableId> {
        let bloated = self.changed.iter().filter(|(_, it)| it.tail.is_worth_condensing(space));
        bloated.map(|(table, _)| *table)
    }

    /// The same rows, with a tail that takes about as little as if the table had leapt here from its cut.
    pub async fn condensed(&self, table: TableId, lake: &lake::Lake, space: &Space) -> Snapshot {
        let (mut condensed, cut) = (self.clone(), self.cut_of(table));
        let Changed { tail, leaps, .. } =
            Arc::make_mut(condensed.changed.entry(table).or_default());
        let needed = lake.possibly_live(cut, table, tail.masking()).await;
        if tail.condense(needed, self.position, space) {
            *leaps = [cut.cursor.position_of(table).unwrap_or_default()..self.position].into();
        }
        condensed
    }

    /// Has the steps pass a table over from here on, and gives it [alone](Snapshot::alone).
    pub fn leave(&mut self, table: TableId) -> Snapshot {
        let alone = self.alone(table);
        self.cursor.hold_back(table, None);
        self.changed.remove(&table);
        alone
    }

    /// The same without any foreseen rows, if it has some. They are read when they are committed.
    pub fn without_foresight(&self) -> Option<Snapshot> {
        let mut rest = None;
        for (&table, changed) in self.changed.iter().filter(|(_, it)| !it.foreseen.is_empty()) {
            let rest = rest.get_or_insert_with(|| self.clone());
            changed.foreseen.keys().for_each(|xid| rest.cursor.stop_foreseeing(table, *xid));
            rest.set(table, Changed { foreseen: BTreeMap::new(), ..Changed::clone(changed) });
        }
        rest
    }

    /// The first position from `step` on at which the table's tail was exact. `step` is one of the
    /// node's steps.
    pub fn step_of(&self, table: TableId, step: Lsn) -> Lsn {
        let mut leaps = self.changed.get(&table).into_iter().flat_map(|it| &it.leaps);
        leaps.find(|leap| leap.start < step && step < leap.end).map_or(step, |leap| leap.end)
    }

    /// The same tables on the newer cut of `bridge`, whose position is one of this snapshot's steps.
    /// Those that cannot cross there stay on the cut that they have.
    pub fn rebased(&self, bridge: &Snapshot, space: &Space) -> Snapshot {
        let mut rebased = Snapshot { cut: bridge.cut.clone(), ..self.clone() };
        let tables = self.changed.keys().chain(bridge.changed.keys());
        for table in BTreeSet::from_iter(tables.chain(bridge.cursor.behind().keys()).copied()) {
            if self.catalog.table(table).is_some() && !self.is_behind(table) {
                match self.crossed(table, bridge, space) {
                    Some(changed) => rebased.set(table, changed),
                    None => rebased.keep(table, self),
                }
            }
        }
        rebased
    }

    /// Moves one table to the cut of `bridge`, if it can.
    pub fn cross(&mut self, table: TableId, bridge: &Snapshot, space: &Space) -> bool {
        let Some(mut changed) = self.crossed(table, bridge, space) else { return false };
        // Its bridge may pass over steps that a later cut's will still be offered.
        let start = bridge.cut.cursor.position_of(table).unwrap_or_default();
        changed.leaps.splice(..0, (start < bridge.position).then_some(start..bridge.position));
        changed.older_cut = (bridge.cut.stamp != self.cut.stamp).then(|| bridge.cut.clone());
        self.set(table, changed);
        true
    }

    fn crossed(&self, table: TableId, bridge: &Snapshot, space: &Space) -> Option<Changed> {
        let step = bridge.position;
        let mut own = self.changed.get(&table).map(|it| Changed::clone(it)).unwrap_or_default();
        if !own.tail.is_reset_after(step) {
            let since = self.cut_of(table).cursor.position_of(table);
            if bridge.is_behind(table) || self.step_of(table, step) != step || since > Some(step) {
                return None;
            }
            let start = bridge.tail(table).cloned().unwrap_or_default();
            let warn = |error: &_| tracing::warn!("{table} cannot move to a newer cut: {error:#}");
            own.tail = own.tail.rebased(start, step, space).inspect_err(warn).ok()?;
        }
        own.leaps.retain(|leap| leap.end > step);
        Some(Changed { older_cut: None, ..own })
    }

    pub fn tail_rows(&self) -> usize {
        self.changed.values().map(|changed| changed.tail.rows()).sum()
    }

    /// Those that open transactions would add.
    pub fn foreseen_rows(&self) -> usize {
        self.changed.values().flat_map(|changed| changed.foreseen.values()).map(Tail::rows).sum()
    }

    /// The tables with the most rows, for an operator's eyes.
    pub fn largest_tables(&self, count: usize) -> Vec<TableSize> {
        let size = |table: &Arc<Table>| {
            let (stored, tail) = (self.cut_of(table.id).tables.get(&table.id), self.tail(table.id));
            let files = || stored.iter().flat_map(|stored| stored.files());
            (stored.is_some() || tail.is_some()).then(|| TableSize {
                name: self.catalog.name_of(table.id),
                rows: files().map(DataFile::live_rows).sum(),
                bytes: files().map(|file| file.contents.bytes).sum(),
                files: files().count(),
                deleted_rows: files().map(|file| file.rows() - file.live_rows()).sum(),
                tail_rows: tail.map_or(0, |tail| tail.rows()),
            })
        };
        let mut sizes: Vec<_> = self.catalog.tables_with_rows().filter_map(size).collect();
        sizes.sort_by_key(|size| Reverse(size.rows + size.tail_rows as u64));
        sizes.truncate(count);
        sizes
    }

    fn standing(&self, table: &Table) -> Standing {
        let (columns, cut) = (table.columns.clone(), self.cut_of(table.id).position);
        Standing { table: table.id, position: self.position, columns, cut }
    }

    /// Fills in where the table's own rows are.
    pub fn scan(&self, table: &Table, empty: TableScan) -> types::Result<TableScan> {
        let (files, tail) = self.own_rows(table)?;
        let ended = files.as_ref().map(|_| tail.ended()).unwrap_or_default();
        Ok(TableScan {
            files,
            ended,
            tail: tail.parts(),
            standing: Some(self.standing(table)),
            ..empty
        })
    }

    /// The cut's files of the table, unless it has been reset since, and its tail.
    pub fn own_rows(&self, table: &Table) -> types::Result<(Option<Arc<lake::Table>>, Tail)> {
        let name = || format!("table \"{}\" at position {}", table.name, self.position);
        if let Some(why) = self.cursor.failure(table.id) {
            return Err(SqlState::DATA_CORRUPTED.error(format!("cannot read {}: {why}", name())));
        }
        assert!(!self.is_behind(table.id), "{} is read before it is there", name());
        let tail = self.tail(table.id).cloned().unwrap_or_default();
        if tail.is_reset() {
            return Ok((None, tail));
        }
        let lost = || Error::internal(format!("{} is in neither the cut nor the tail", name()));
        Ok((Some(self.cut_of(table.id).tables.get(&table.id).ok_or_else(lost)?.clone()), tail))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its rows of that leap are all marked with the leap's end, so the bridge would double some.
    #[test]
    fn a_table_crosses_no_bridge_that_ends_inside_one_of_its_leaps() {
        let (table, space) = (TableId::default(), Space::new("".into(), &Default::default()));
        let at = |position| Snapshot { position: Lsn(position), ..Snapshot::of(Arc::default()) };
        let mut leapt = at(40);
        leapt.set(table, Changed { leaps: [Lsn(10)..Lsn(30)].into(), ..Changed::default() });
        let crosses = |step| leapt.clone().cross(table, &at(step), &space);
        assert_eq!([10, 20, 30].map(crosses), [true, false, true]);
        assert_eq!(leapt.step_of(table, Lsn(20)), Lsn(30));

        // Nor one that ends inside the bridge that has taken that leap's place.
        assert!(leapt.cross(table, &at(30), &space));
        assert!(!leapt.cross(table, &at(20), &space));
    }
}
