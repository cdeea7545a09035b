//! A table with partitions or heirs, for other engines: one snapshot over its members' manifests.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use rows::{Cursor, Database, TableId, TableKind};

use super::Output;
use super::table::{directory, write_snapshot};
use crate::cut::{Cut, Family, Table};
use crate::iceberg::Schema;

/// `None` if some member's rows are unknown, or its files do not fit the parent's columns.
pub async fn write(
    database: &Database,
    parent: &Arc<rows::Table>,
    tables: &BTreeMap<TableId, Arc<Table>>,
    cursor: &Cursor,
    base: &Cut,
    output: &mut Output,
) -> Result<Option<Family>> {
    let family = database.family(parent).into_iter();
    let ids: Vec<_> =
        family.filter(|it| it.kind != TableKind::Partitioned).map(|it| it.id).collect();
    let before = base.families.get(&parent.id);
    if ids.iter().any(|id| cursor.behind().contains_key(id)) {
        let whole_at = |before: &Family| before.whole_at.or(Some(base.stamp));
        return Ok(before.map(|before| Family { whole_at: whole_at(before), ..before.clone() }));
    }
    let Some(members) =
        ids.iter().map(|id| tables.get(id).map(Arc::as_ref)).collect::<Option<Vec<_>>>()
    else {
        return Ok(None);
    };
    let previous = before.map(|it| &it.snapshot).or(tables.get(&parent.id).map(|it| &it.snapshot));
    let Some(schema) = Schema::of_family(&parent.columns, &members, previous.map(|it| &it.schema))
    else {
        return Ok(None);
    };
    let is_same = |before: &&Family| {
        before.members == ids
            && before.snapshot.schema.fields == schema.fields
            && before.whole_at.is_none()
            && members.iter().all(|member| member.snapshot.stamp <= before.snapshot.stamp)
    };
    if let Some(before) = before.filter(is_same) {
        return Ok(Some(before.clone()));
    }
    let row_ids = members.iter().map(|member| member.snapshot.next_row_id).sum();
    let row_ids = previous.map_or(row_ids, |previous| previous.next_row_id.max(row_ids));
    let groups: Vec<_> = members.iter().flat_map(|member| &member.groups).collect();
    let directory = directory(parent.id);
    let snapshot = write_snapshot(directory, previous, schema, row_ids, &groups, output).await?;
    Ok(Some(Family { members: ids, snapshot, whole_at: None }))
}
