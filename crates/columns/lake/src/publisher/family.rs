//! A table with partitions or heirs, for other engines: one snapshot over its members' manifests.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use rows::{Catalog, Cursor, TableId, TableKind};

use super::Output;
use super::iceberg::write_snapshot;
use super::table::directory;
use crate::cut::{Cut, Family, Table};
use crate::iceberg::{Currency, Schema, Snapshot};

/// What a cut in the making has, for its families to be written from.
pub struct Families<'a> {
    pub catalog: &'a Catalog,
    pub tables: &'a BTreeMap<TableId, Arc<Table>>,
    pub cursor: &'a Cursor,
    pub base: &'a Cut,
    /// The cuts at the positions of members that are held back.
    pub earlier: BTreeMap<Lsn, Option<Arc<Cut>>>,
    /// Some family is older than its members, and will catch up.
    pub is_any_behind: bool,
}

/// Those that have rows of their own.
fn members(catalog: &Catalog, parent: TableId) -> Option<(&Arc<rows::Table>, Vec<TableId>)> {
    let parent = catalog.table(parent)?;
    let family = catalog.databases[&parent.id.database].family(parent).into_iter();
    Some((parent, family.filter(|it| it.kind != TableKind::Partitioned).map(|it| it.id).collect()))
}

impl Families<'_> {
    /// `None` if some member's rows are unknown, or its files do not fit the parent's columns.
    pub async fn write(&mut self, id: TableId, output: &mut Output) -> Result<Option<Family>> {
        let Families { catalog, cursor, base, .. } = *self;
        let Some((parent, ids)) = members(catalog, id) else { return Ok(None) };
        let currency = Currency::of(catalog, id);
        if !ids.iter().any(|id| cursor.behind().contains_key(id)) {
            return write(parent, ids, currency, self.tables, base, output).await;
        }
        if let Some((parent, ids)) = self.when_whole(id, &ids, output).await {
            let (family, whole_at) = (
                write(&parent, ids, currency, self.tables, base, output).await?,
                Some(output.stamp),
            );
            return Ok(family.map(|family| Family { whole_at, ..family }));
        }
        let has_rows = |id| catalog.table(id).is_some_and(|it| it.file().is_some());
        self.is_any_behind |= ids.iter().all(|&id| has_rows(id) && cursor.failure(id).is_none());
        let whole_at = |before: &Family| before.whole_at.or(Some(base.stamp));
        let before = base.families.get(&id);
        Ok(before.map(|before| Family { whole_at: whole_at(before), ..before.clone() }))
    }

    /// The family as it was at its oldest member's position, if no member has changed since.
    async fn when_whole(
        &mut self,
        parent: TableId,
        ids: &[TableId],
        output: &Output,
    ) -> Option<(Arc<rows::Table>, Vec<TableId>)> {
        let position = ids.iter().filter_map(|id| self.cursor.position_of(*id)).min()?;
        if let Entry::Vacant(entry) = self.earlier.entry(position) {
            let cut = output.lake.cut_at_or_before(position).await.ok();
            entry.insert(cut.filter(|cut| cut.position == position));
        }
        let then = self.earlier[&position].as_ref()?;
        let (parent, ids) = members(&then.catalog, parent)?;
        // A member that was held back may have leapt over the position, and over rows that came and went.
        let has_stopped_there = |id: TableId, table: &Table| {
            [&then.cursor, self.cursor].iter().any(|it| it.position_of(id) == Some(position))
                || table.stamp() == then.stamp
        };
        let is_as_then = |id: &TableId| {
            let table = self.tables.get(id);
            table.is_some_and(|it| it.stamp() <= then.stamp && has_stopped_there(*id, it))
        };
        let oldest = ids.iter().map(|id| self.cursor.position_of(*id)).min().flatten();
        let is_whole = oldest == Some(position) && ids.iter().all(is_as_then);
        is_whole.then(|| (parent.clone(), ids))
    }
}

async fn write(
    parent: &rows::Table,
    ids: Vec<TableId>,
    currency: Currency,
    tables: &BTreeMap<TableId, Arc<Table>>,
    base: &Cut,
    output: &mut Output,
) -> Result<Option<Family>> {
    let before = base.families.get(&parent.id);
    let Some(members) =
        ids.iter().map(|id| tables.get(id).map(Arc::as_ref)).collect::<Option<Vec<_>>>()
    else {
        return Ok(None);
    };
    let previous = before.map(|it| &it.snapshot).or(tables.get(&parent.id).map(|it| &it.snapshot));
    let Some(schema) =
        Schema::of_family(&parent.columns, &members, currency, previous.map(|it| &it.schema))
    else {
        return Ok(None);
    };
    let state = |table: &Arc<Table>| (table.stamp(), table.snapshot.files.clone());
    let is_unchanged = |id| tables.get(id).map(state) == base.tables.get(id).map(state);
    let is_exported = members.iter().all(|member| member.is_exported());
    let is_same = |before: &&Family| {
        before.members == ids
            && before.snapshot.schema.fields == schema.fields
            && before.is_whole_in(base)
            && before.snapshot.files.is_some() == is_exported
            && ids.iter().all(is_unchanged)
            && !output.is_any_lost(before.snapshot.keys())
    };
    if let Some(before) = before.filter(is_same) {
        return Ok(Some(Family { whole_at: None, ..before.clone() }));
    }
    let groups: Vec<_> = members.iter().flat_map(|member| &member.groups).collect();
    let mut snapshot =
        Snapshot::after(previous, directory(parent.id), schema, &groups, output.stamp);
    if is_exported {
        write_snapshot(&mut snapshot, &groups, output.position, output).await?;
    }
    Ok(Some(Family { members: ids, snapshot, whole_at: None }))
}
