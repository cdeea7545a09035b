//! Decides which tables are reset, and which blocks of the others can differ.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pgformat::relation::{BlockNumber, Fork, PageId, RelFile};
use pgformat::state::{ClusterState, Outcome, Xid, XidStatus};
use roaring::RoaringBitmap;

use super::{Outline, Place, Scope, Task};
use crate::catalog::Storage;
use crate::conform::is_convertible;
use crate::{Cursor, Snapshot, Table, TableId};

/// 4 MB of pages.
const BLOCKS_PER_TASK_MAX: usize = 512;

/// The blocks of main forks that a record between two positions changed.
pub type ChangedBlocks = BTreeMap<RelFile, RoaringBitmap>;

pub struct Plan {
    outline: Outline,
    tables: Vec<(Arc<Comparison>, RoaringBitmap)>,
}

/// One table at two positions.
pub(super) struct Comparison {
    pub table: Arc<Table>,
    pub storage: Arc<Storage>,
    /// `None` for a reset.
    pub before: Option<Snapshot>,
    pub after: Snapshot,
}

impl Plan {
    /// `before` is at the cursor's position. `changed_blocks` is asked about the files that need it.
    pub fn new<E>(
        cursor: &Cursor,
        before: Option<&Snapshot>,
        after: &Snapshot,
        scope: &Scope,
        changed_blocks: impl FnOnce(&BTreeSet<RelFile>) -> Result<ChangedBlocks, E>,
    ) -> Result<Plan, E> {
        let mut reset = BTreeSet::new();
        let mut comparisons = Vec::new();
        for (table, storage) in after.catalog.stored_tables() {
            if scope.only.as_ref().is_some_and(|only| !only.contains(&table.id)) {
                continue;
            }
            let has_failed = cursor.failures().contains_key(&table.id);
            let before = before.filter(|before| {
                !scope.reset.contains(&table.id) && carries_on(table, has_failed, before, after)
            });
            if before.is_none() {
                reset.insert(table.id);
            } else if has_failed {
                continue;
            }
            let (table, storage) = (table.clone(), storage.clone());
            comparisons.push((table, storage, before));
        }

        let continued = comparisons.iter().filter(|(_, _, before)| before.is_some());
        let files: BTreeSet<_> = continued.map(|(_, storage, _)| storage.file).collect();
        let mut changed = if files.is_empty() { BTreeMap::new() } else { changed_blocks(&files)? };
        let (settled, mut committed) = settle(cursor, after.ledger.state());

        let mut tables = Vec::new();
        for (table, storage, before) in comparisons {
            // A table whose file is lost must fail when its first block is read, and not seem empty.
            let size = |at: &Snapshot| at.ledger.blocks(storage.file).unwrap_or(1);
            let mut blocks = RoaringBitmap::new();
            match before {
                None => drop(blocks.insert_range(0..size(after))),
                Some(before) => {
                    blocks |= changed.remove(&storage.file).unwrap_or_default();
                    blocks |= committed.remove(&table.id).unwrap_or_default();
                    blocks.insert_range(size(after)..size(before));
                }
            }
            if !blocks.is_empty() {
                let (before, after) = (before.cloned(), after.clone());
                tables.push((Arc::new(Comparison { table, storage, before, after }), blocks));
            }
        }
        let gone = gone(cursor, after);
        Ok(Plan { outline: Outline { position: after.position, reset, gone, settled }, tables })
    }

    pub fn outline(&self) -> &Outline {
        &self.outline
    }

    /// How many blocks are to be compared, on all shards together at most.
    pub fn blocks(&self) -> u64 {
        self.tables.iter().map(|(_, blocks)| blocks.len()).sum()
    }

    /// The work from `first` on, in order, for the pages that `is_own` accepts.
    pub fn into_tasks(
        self,
        first: Place,
        is_own: impl Fn(PageId) -> bool + Copy,
    ) -> impl Iterator<Item = Task> {
        let tables = self.tables.into_iter().filter(move |(it, _)| it.table.id >= first.table);
        tables.flat_map(move |(comparison, mut blocks)| {
            let is_resumed = comparison.table.id == first.table;
            let first = if is_resumed { first.address } else { Default::default() };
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

/// Whether what a reader has of the table at `before` is of use at `after`. One that has failed is
/// tried again when its columns or its file change.
fn carries_on(table: &Arc<Table>, has_failed: bool, before: &Snapshot, after: &Snapshot) -> bool {
    let Some(old) = before.catalog.table(table.id) else { return false };
    let created = |at: &Snapshot| at.ledger.state().catalog_version(table.id.database).created;
    if created(before) != created(after) {
        return false;
    }
    if Arc::ptr_eq(old, table) {
        return true;
    }
    let converts = |new: &crate::Column| {
        let old = old.columns.iter().find(|old| old.number == new.number);
        old.is_none_or(|old| is_convertible(old, new))
    };
    old.file() == table.file()
        && if has_failed {
            old.columns == table.columns
        } else {
            table.columns.iter().all(converts)
        }
}

/// The cursor's transactions that have ended, and the blocks of those that may have committed.
fn settle(
    cursor: &Cursor,
    state: &ClusterState,
) -> (BTreeSet<Xid>, BTreeMap<TableId, RoaringBitmap>) {
    let mut settled = BTreeSet::new();
    let mut committed = BTreeMap::<_, RoaringBitmap>::new();
    for (&(xid, table), blocks) in &cursor.unsettled.0 {
        match state.status(xid) {
            XidStatus::Undecided if !state.is_abandoned(xid) => continue,
            XidStatus::Undecided | XidStatus::Ended(Outcome::Aborted) => {}
            XidStatus::Ended(Outcome::Committed) | XidStatus::Forgotten => {
                *committed.entry(table).or_default() |= blocks
            }
        }
        settled.insert(xid);
    }
    (settled, committed)
}

fn gone(cursor: &Cursor, after: &Snapshot) -> BTreeSet<TableId> {
    let unsettled = cursor.unsettled.0.keys().map(|(_, table)| table);
    let is_gone = |id: &TableId| after.catalog.table(*id).is_none_or(|it| it.file().is_none());
    cursor.failures().keys().chain(unsettled).copied().filter(is_gone).collect()
}
