//! Exports a published cut beside later ones, when that takes too many objects for a cut to wait.
//!
//! The result is a twin of that cut, with the same rows and all of Iceberg's files. The head does not
//! list it. Later cuts name it for the catalog, and take over its deletion vectors.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::Result;
use futures::FutureExt;
use rows::TableId;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;

use super::{Draft, Output, Publisher, iceberg};
use crate::bucket::{InFlight, Lost};
use crate::cut::{Cut, DataFile, EndedRows, ExportLag, Group, Stamp, Table};
use crate::cut_object;
use crate::extent::Extent;

/// Any busy table has about so many small files, however few its rows.
const VECTORS_OF_ANY_TABLE: usize = 16;
/// A cut waits for no more vectors than those and these.
const VECTORS_IN_A_CUT_MAX: usize = 64;

pub struct Running {
    /// The object of the cut that it exports.
    source: Extent,
    task: AbortOnDropHandle<Result<Export>>,
}

impl Publisher {
    /// How many deletion vectors an export of the newest cut would write. `None` if none should begin.
    pub fn export_cost(&self) -> Option<usize> {
        let may_begin =
            self.newest.export_lag.is_some() && self.exporting.is_none() && !self.has_new_export();
        may_begin.then(|| self.newest.files().filter(|file| file.ended.is_some()).count())
    }

    /// Exports the newest cut on those threads, once `go` has completed.
    pub fn begin_export(&mut self, threads: &Handle, go: impl Future + Send + 'static) {
        let Some(source) = self.head.head.newest().map(|it| it.extent.clone()) else { return };
        let cut = self.newest.clone();
        // A lane of its own, and the narrowest.
        let output = self.output(cut.position, cut.stamp.successor(), InFlight::new(0));
        let task = threads.spawn(async move {
            go.await;
            Export::write(cut, Output { packs_vectors: true, ..output }).await
        });
        self.exporting = Some(Running { source, task: AbortOnDropHandle::new(task) });
    }

    /// Takes the outcome of the export, if it has ended.
    pub fn review_export(&mut self) -> Result<()> {
        let poll = |it: &mut Running| tokio::task::unconstrained(&mut it.task).now_or_never();
        if let Some(outcome) = self.exporting.as_mut().and_then(poll) {
            self.exporting = None;
            self.export = Some(outcome??);
        }
        Ok(())
    }

    /// Whether an export waits for the cut that will name it.
    pub fn has_new_export(&self) -> bool {
        let served = self.newest.export_lag.as_ref().map(|lag| &lag.served);
        self.export.as_ref().is_some_and(|export| Some(&export.extent) != served)
    }

    /// For the next cut, if that lacks some of Iceberg's files.
    pub(super) fn export_lag(&self) -> Option<ExportLag> {
        let next = self.exporting.as_ref().map(|running| running.source.clone());
        let (served, cut) = match (&self.export, &self.newest.export_lag) {
            (Some(export), _) => (&export.extent, &export.twin),
            (None, Some(lag)) => return Some(ExportLag { next, ..lag.clone() }),
            (None, None) => (&self.head.head.newest()?.extent, &self.newest),
        };
        let Cut { stamp, complete_through, .. } = **cut;
        Some(ExportLag { served: served.clone(), stamp, complete_through, next })
    }
}

impl Draft<'_> {
    /// Has the writers leave out Iceberg's files, if those could be too many. `written` has the tables
    /// that are newer than the last cut's, and `ending` bounds the rows that a table is about to lose.
    pub fn defer_export_if_dear(
        &mut self,
        written: &BTreeMap<TableId, Arc<Table>>,
        ending: impl Fn(TableId) -> usize,
    ) {
        let cost = |(&id, table): (&TableId, &Arc<Table>)| {
            let table = written.get(&id).unwrap_or(table);
            let exported = self.publisher.export.as_ref().and_then(|it| it.stamp_of(id));
            let owed = table.files().filter(|it| it.ended.as_ref().map(|it| it.last) > exported);
            let vectors = owed.count().saturating_add(ending(id)).min(table.files().count());
            vectors.saturating_sub(VECTORS_OF_ANY_TABLE)
        };
        let Cut { tables, cursor, .. } = &*self.publisher.newest;
        let is_served =
            |id: TableId| cursor.failure(id).is_none() && self.catalog.table(id).is_some();
        let cost: usize = tables.iter().filter(|it| is_served(*it.0)).map(cost).sum();
        self.defers_export = cost > VECTORS_IN_A_CUT_MAX;
    }
}

pub struct Export {
    source: Arc<Cut>,
    twin: Arc<Cut>,
    /// The twin's object.
    extent: Extent,
    /// In the names of its objects.
    pub stamp: Stamp,
}

impl Export {
    async fn write(source: Arc<Cut>, mut output: Output) -> Result<Export> {
        let (mut twin, mut touched) = (Cut::clone(&source), BTreeSet::new());
        for (&id, table) in source.tables.iter().filter(|it| source.cursor.failure(*it.0).is_none())
        {
            if !output.lacks_export(table) {
                continue;
            }
            let position = source.cursor.position_of(id).unwrap_or_default();
            match iceberg::export(Table::clone(table), position, &mut output).await {
                Ok(table) => _ = twin.tables.insert(id, table.into()),
                // A cut mends that, and the other tables need not wait for it.
                Err(error) if error.is::<Lost>() => tracing::warn!("cannot export {id}: {error}"),
                Err(error) => return Err(error),
            }
            touched.insert(id);
        }
        for (&id, family) in twin.families.iter_mut().filter(|it| it.1.is_whole_in(&source)) {
            let members =
                Vec::from_iter(family.members.iter().filter_map(|it| twin.tables.get(it)));
            let is_owed = family.members.iter().any(|it| touched.contains(it))
                || output.is_any_lost(family.snapshot.keys());
            if is_owed && members.iter().all(|member| member.is_exported()) {
                let groups = Vec::from_iter(members.iter().flat_map(|member| &member.groups));
                let position = source.snapshot_position(id).unwrap_or_default();
                iceberg::write_snapshot(&mut family.snapshot, &groups, position, &mut output)
                    .await?;
                touched.insert(id);
            }
        }
        let object = cut_object::write(Cut { export_lag: None, ..twin }, &source, &touched);
        let extent = output.upload_and_keep("lake/cuts", "export", object).await;
        output.uploads.finish().await?;
        Ok(Export { twin: output.lake.cut(&extent).await?, source, extent, stamp: output.stamp })
    }

    /// Of the table as it was exported. Rows that had ended by then are in its vectors.
    fn stamp_of(&self, id: TableId) -> Option<Stamp> {
        self.source.tables.get(&id).map(|table| table.stamp())
    }

    /// A later state of the table, with what it can use of this. `None` if that is nothing.
    pub fn adopted_by(&self, id: TableId, own: &Table) -> Option<Arc<Table>> {
        let (before, after) = (self.source.tables.get(&id)?, self.twin.tables.get(&id)?);
        if own.stamp() == after.stamp() {
            let adopted = || Table { is_unproven: own.is_unproven, ..Table::clone(after) }.into();
            return (own.snapshot.files != after.snapshot.files).then(adopted);
        }
        if own.is_exported() {
            return None;
        }
        let renewed =
            before.files().zip(after.files()).filter(|(old, new)| old.deleted != new.deleted);
        let renewed: HashMap<_, _> = renewed.map(|pair| (pair.0.identity(), pair)).collect();
        // A file's deleted rows only grow, so the longer of two of its vectors includes the other.
        let rows = |file: &DataFile| file.deleted.as_ref().map(|vector| vector.rows);
        let better = |file: &DataFile| {
            let (old, new) = *renewed.get(&file.identity())?;
            (file.deleted == old.deleted || rows(file) < rows(new)).then_some((old, new))
        };
        let adopt = |file: &DataFile| {
            let Some((old, new)) = better(file) else { return file.clone() };
            let covered = old.ended.clone().unwrap_or_default();
            let rest = file
                .ended
                .as_ref()
                .map(|it| EndedRows { rows: &it.rows - &covered.rows, last: it.last });
            let ended = rest.filter(|it| !it.rows.is_empty()).map(Arc::new);
            DataFile { deleted: new.deleted.clone(), ended, ..file.clone() }
        };
        let mut adopted = None;
        for (at, group) in own.groups.iter().enumerate() {
            if group.files.iter().any(|file| better(file).is_some()) {
                let new = Group::new(group.files.iter().map(adopt).collect());
                adopted.get_or_insert_with(|| own.clone()).groups[at] =
                    Group { data_manifest: group.data_manifest.clone(), ..new };
            }
        }
        adopted.map(Arc::new)
    }
}
