//! The rows that logical replication does not send: those of materialized views, and of extensions' tables.

use anyhow::{Result, ensure};

use super::progress::{AS_REPLICA, WHILE_READ_ONLY};
use crate::server::Server;
use crate::snapshot::{HOW_TO_PLAN, Snapshot, Table};
use crate::{Name, rows};

const POPULATED_VIEWS: &str = "
    SELECT format('%I.%I', nspname, relname) AS name FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'm' AND relispopulated";

/// Replaces those that differ from the source's, and reads them back.
pub async fn copy_again(
    source: &Snapshot,
    copy: &Server,
    jobs: usize,
    tell: &dyn Fn(&str),
) -> Result<()> {
    let copy = &copy.clone().with_encoding_of(&source.server);
    let guard = format!("{AS_REPLICA} {WHILE_READ_ONLY}");
    let populated = copy.query::<Name>(POPULATED_VIEWS).await?;
    let is_populated = |name: &str| populated.iter().any(|it| it.name == name);
    let emptied = source.server.query::<Name>(&format!("{POPULATED_VIEWS} IS FALSE")).await?;
    for Name { name } in emptied.iter().filter(|it| is_populated(&it.name)) {
        copy.execute(&format!(
            "BEGIN; {guard} REFRESH MATERIALIZED VIEW {name} WITH NO DATA; COMMIT"
        ))
        .await?;
    }
    for Table { name, is_safe_to_plan, extensions_filter, columns, values, .. } in
        &source.extensions_tables
    {
        ensure!(
            *is_safe_to_plan || extensions_filter.as_deref() == Some("") && columns == values,
            "reading {name} could run a user's function with another's rights; {HOW_TO_PLAN}"
        );
    }

    let all = source.tables.iter().filter(|it| it.is_view).chain(&source.extensions_tables);
    let readable = all.clone().filter(|it| !it.is_view || is_populated(&it.name));
    let read = rows::read(source, readable.cloned().collect(), jobs).await?;
    let equal = read.equal(copy, jobs).await?;
    let stale = Vec::from_iter(all.filter(|it| !equal.contains(&it.destination())).cloned());
    for Table { name, .. } in &stale {
        tell(&format!("Copying {name} again, since it has changed."));
    }
    rows::copy(source, stale, copy, Some(&guard), jobs).await?.check(copy, jobs).await.map(drop)
}
