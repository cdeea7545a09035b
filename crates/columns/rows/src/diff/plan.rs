//! Decides which tables are reset, and which blocks of the others can differ.
//!
//! But for one pass over the ledger's files, its cost follows what has changed, and not how many tables there are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pgformat::relation::{BlockNumber, Fork, PageId, RelFile};
use pgformat::state::{ClusterState, Outcome, Xid, XidStatus};
use roaring::RoaringBitmap;

use super::{Outline, Place, Scope, Task};
use crate::catalog::Storage;
use crate::conform::is_convertible;
use crate::cursor::Settled;
use crate::unsettled::{Foreseen, Prospect, Unsettled, Xids};
use crate::{Column, Cursor, Snapshot, Table, TableId};

/// 4 MB of pages.
const BLOCKS_PER_TASK_MAX: usize = 512;

/// For its reader, a foreseen commit of this many blocks is about as much work as one block sent.
const FULFILLED_BLOCKS_PER_BLOCK: u64 = 8;

/// The blocks of main forks that a record between two positions changed.
pub type ChangedBlocks = BTreeMap<RelFile, RoaringBitmap>;

pub struct Plan {
    pub outline: Outline,
    /// Those that have something to compare, in the order of their ids.
    pub tables: Vec<TablePlan>,
}

pub struct TablePlan {
    pub table: TableId,
    /// In blocks. It counts some that are other shards'.
    pub cost: u64,
    parts: Vec<(Arc<Comparison>, RoaringBitmap)>,
}

/// One table at two positions.
pub(super) struct Comparison {
    pub table: Arc<Table>,
    pub storage: Arc<Storage>,
    /// `None` for a reset.
    pub before: Option<Snapshot>,
    pub after: Snapshot,
    pub subject: Subject,
    /// See [`Scope::ended_values`].
    pub ended_columns: Option<Arc<[Column]>>,
}

pub(super) enum Subject {
    /// The visible rows, of which the reader has those at `before` as changed by these commits.
    Visible { fulfilled: Vec<Foresight> },
    /// What the commit of an open transaction would do. `assumed` has it committed at `after`.
    Foreseen { known: Foresight, assumed: Box<ClusterState> },
}

/// What a reader holds of a transaction that was open at `before`.
pub(super) struct Foresight {
    pub xid: Xid,
    pub blocks: RoaringBitmap,
    /// As at `before`, but with the transaction committed.
    pub assumed: Box<ClusterState>,
}

impl Plan {
    /// `before` is at the cursor's position. `changed_blocks` is told which files matter.
    pub fn new<E>(
        cursor: &Cursor,
        before: Option<&Snapshot>,
        after: &Snapshot,
        scope: &Scope,
        changed_blocks: impl FnOnce(&(dyn Fn(RelFile) -> bool + Sync)) -> Result<ChangedBlocks, E>,
    ) -> Result<Plan, E> {
        let is_in_scope = |id: &TableId| scope.only.as_ref().is_none_or(|it| it.contains(id));
        let is_wanted = |id: &TableId| is_in_scope(id) && !cursor.behind().contains_key(id);
        let stored = |id: &TableId| {
            let table = after.catalog.table(*id).filter(|_| is_wanted(id))?;
            Some((table, table.storage.as_ref()?))
        };
        let altered = match &scope.only {
            Some(only) => only.clone(),
            None => altered_tables(before, after),
        };
        let is_reset = |id: &TableId| {
            stored(id).is_some_and(|(it, _)| !before.is_some_and(|at| carries_on(it, at, after)))
        };
        let mut reset: BTreeSet<_> = altered.into_iter().filter(is_reset).collect();
        // Once the oids have wrapped around, a table in a new file can be equal in both catalogs.
        // Nothing else tells a reader of that, so it is told even of one that it has behind.
        let reused = before.into_iter().flat_map(|it| after.ledger.files_reused_since(it.position));
        let renewed = reused.filter_map(|file| Some(after.catalog.table_in(file)?.id));
        reset.extend(renewed.filter(is_in_scope));

        let owner = |file| {
            let table = after.catalog.table_in(file)?.id;
            (is_wanted(&table) && !reset.contains(&table)).then_some(table)
        };
        let mut changed = BTreeMap::new();
        if before.is_some() && scope.only.as_ref().is_none_or(|only| *only != reset) {
            let found = changed_blocks(&|file| owner(file).is_some())?.into_iter();
            changed.extend(found.filter_map(|(file, blocks)| Some((owner(file)?, blocks))));
        }

        let mut candidates: BTreeSet<_> = changed.keys().chain(&reset).copied().collect();
        candidates.extend(cursor.unsettled.keys());
        let (fulfilled, settled, tables) = Default::default();
        let outline = Outline { position: after.position, reset, fulfilled, settled };
        let mut plan = Plan { outline, tables };
        for id in candidates {
            let Some((table, storage)) = stored(&id) else { continue };
            let before = before.filter(|_| !plan.outline.reset.contains(&id));
            let ends = Ends { table, storage, before, after };
            let changed = changed.remove(&id).unwrap_or_default();
            plan.add(ends, changed, cursor.unsettled.get(&id), scope);
        }
        Ok(plan)
    }

    fn add(
        &mut self,
        ends: Ends,
        mut blocks: RoaringBitmap,
        unsettled: Option<&Unsettled>,
        scope: &Scope,
    ) {
        let (id, after) = (ends.table.id, ends.after);
        // A table whose file is lost must fail when its first block is read, and not seem empty.
        let size = |at: &Snapshot| at.ledger.blocks(ends.storage.file).unwrap_or(1);
        match ends.before {
            None => blocks.insert_range(0..size(after)),
            Some(before) => blocks.insert_range(size(after)..size(before)),
        };

        let (mut fulfilled, mut foreseen) = (Vec::new(), Vec::new());
        if let Some((before, unsettled)) = ends.before.zip(unsettled) {
            // Rows that were sent ahead were read with the columns of that time.
            let is_unaltered = before.catalog.table(id).is_some_and(|old| {
                old.columns == ends.table.columns && old.storage == ends.table.storage
            });
            let (old, new) = (before.ledger.state(), after.ledger.state());
            let foresees = scope.foresees.filter(|_| is_unaltered);
            let settlement = settle(unsettled, old, new, foresees.is_some());
            blocks |= settlement.blocks;
            fulfilled = settlement.fulfilled;
            self.outline.fulfilled.extend(fulfilled.iter().map(|it| (id, it.xid)));
            self.outline.settled.insert(id, settlement.settled);

            let prospects = foresees.into_iter().flat_map(|it| unsettled.worth_foreseeing(it));
            for prospect in prospects.filter(|prospect| new.is_open(prospect.xid)) {
                let (Prospect { xid, known, backlog }, mut wanted) = (prospect, blocks.clone());
                // What it wrote before it was found to be large is sent a part at a time.
                wanted.extend(backlog.iter().take(foresees.unwrap_or(0) as usize));
                let known =
                    Foresight { xid, blocks: known, assumed: old.assuming_commit_of(xid).into() };
                foreseen.push((known, wanted));
            }
        }

        let fulfilled_blocks: u64 = fulfilled.iter().map(|it| it.blocks.len()).sum();
        let visible = ends.compare(Subject::Visible { fulfilled }, scope.ended_columns(ends.table));
        let mut parts = vec![(visible, blocks)];
        parts.extend(foreseen.into_iter().map(|(known, blocks)| {
            let assumed = after.ledger.state().assuming_commit_of(known.xid).into();
            (ends.compare(Subject::Foreseen { known, assumed }, None), blocks)
        }));
        let compared: u64 = parts.iter().map(|(_, blocks)| blocks.len()).sum();
        let cost = compared + fulfilled_blocks / FULFILLED_BLOCKS_PER_BLOCK;
        self.tables.extend((cost > 0).then_some(TablePlan { table: id, cost, parts }));
    }

    /// The fewest tables without which the rest cost no more than this.
    pub fn tables_beyond(&self, cost_max: u64) -> BTreeSet<TableId> {
        let mut by_cost: Vec<_> = self.tables.iter().map(|it| (it.cost, it.table)).collect();
        by_cost.sort_unstable();
        let mut total = 0;
        let fits = |(cost, _): &(u64, TableId)| {
            total += cost;
            total <= cost_max
        };
        by_cost.into_iter().skip_while(fits).map(|(_, table)| table).collect()
    }
}

impl TablePlan {
    /// The work from `first` on, in order, for the pages that `is_own` accepts.
    pub fn into_tasks(
        self,
        first: Place,
        is_own: impl Fn(PageId) -> bool + Copy,
    ) -> impl Iterator<Item = Task> {
        self.parts.into_iter().flat_map(move |(comparison, mut blocks)| {
            let start = comparison.place(Default::default());
            if (start.table, start.foreseen) < (first.table, first.foreseen) {
                blocks.clear();
            }
            let first = start.max(first).address;
            blocks.remove_range(..first.block);
            let relation = comparison.storage.file.fork(Fork::Main);
            let mut blocks = blocks.into_iter().filter(move |&block| is_own(relation.page(block)));
            std::iter::from_fn(move || {
                let blocks: Vec<BlockNumber> = blocks.by_ref().take(BLOCKS_PER_TASK_MAX).collect();
                (!blocks.is_empty()).then(|| Task { comparison: comparison.clone(), blocks, first })
            })
        })
    }
}

#[derive(Clone, Copy)]
struct Ends<'a> {
    table: &'a Arc<Table>,
    storage: &'a Arc<Storage>,
    before: Option<&'a Snapshot>,
    after: &'a Snapshot,
}

impl Ends<'_> {
    fn compare(self, subject: Subject, ended_columns: Option<Arc<[Column]>>) -> Arc<Comparison> {
        let (table, storage) = (self.table.clone(), self.storage.clone());
        let (before, after) = (self.before.cloned(), self.after.clone());
        Arc::new(Comparison { table, storage, before, after, subject, ended_columns })
    }
}

/// All the tables that may not carry on.
fn altered_tables(before: Option<&Snapshot>, after: &Snapshot) -> BTreeSet<TableId> {
    let altered = after.catalog.databases.values().flat_map(|database| {
        let before = before.filter(|before| is_same_database(database.oid, before, after));
        database.tables_since(before.and_then(|it| it.catalog.databases.get(&database.oid)))
    });
    altered.map(|table| table.id).collect()
}

/// `CREATE DATABASE … OID` can bring back the same tables in the same files, with other rows.
fn is_same_database(oid: u32, before: &Snapshot, after: &Snapshot) -> bool {
    let created = |at: &Snapshot| at.ledger.state().catalog_version(oid).created;
    created(before) == created(after)
}

/// Whether what a reader has of the table at `before` is of use at `after`.
fn carries_on(table: &Arc<Table>, before: &Snapshot, after: &Snapshot) -> bool {
    let Some(old) = before.catalog.table(table.id) else { return false };
    let converts = |new: &crate::Column| {
        let old = old.columns.iter().find(|old| old.number == new.number);
        old.is_none_or(|old| is_convertible(old, new))
    };
    is_same_database(table.id.database, before, after)
        && (Arc::ptr_eq(old, table)
            || old.file() == table.file() && table.columns.iter().all(converts))
}

#[derive(Default)]
struct Settlement {
    settled: Settled,
    fulfilled: Vec<Foresight>,
    /// Those that commits may have changed in a way that the reader does not know.
    blocks: RoaringBitmap,
}

fn settle(
    unsettled: &Unsettled,
    before: &ClusterState,
    after: &ClusterState,
    trusts_foresight: bool,
) -> Settlement {
    let mut settlement = Settlement::default();
    for (&xid, foreseen) in &unsettled.foreseen {
        if !after.is_open(xid) || !trusts_foresight {
            settlement.settled.foreseen.insert(xid);
        }
        if let Foreseen::Blocks(blocks) = foreseen
            && trusts_foresight
            && after.status(xid) == XidStatus::Ended(Outcome::Committed)
        {
            let (blocks, assumed) = (blocks.clone(), before.assuming_commit_of(xid).into());
            settlement.fulfilled.push(Foresight { xid, blocks, assumed });
        }
    }
    for (&xids, blocks) in &unsettled.blocks {
        // The blocks are then read, which notes anew whatever they still wait for.
        if after.has_commit_since(before, xids.first..=xids.last) {
            let (own, others): (Vec<_>, Vec<_>) =
                settlement.fulfilled.iter().partition(|it| Xids::one(it.xid) == xids);
            // Two subtransactions were each foreseen without the other, which may end its rows.
            let mut known = own.first().map(|it| it.blocks.clone()).unwrap_or_default();
            others.iter().for_each(|other| known -= &other.blocks);
            settlement.blocks |= blocks - known;
        } else if xids.is_any_open(after) {
            continue;
        }
        settlement.settled.xids.push(xids);
    }
    settlement
}
