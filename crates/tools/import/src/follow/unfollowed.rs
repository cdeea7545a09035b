//! What logical replication does not send: sequences, and the rows of materialized views and of extensions' tables.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::progress::{AS_REPLICA, WHILE_READ_ONLY};
use crate::rows::{self, Key};
use crate::server::Server;
use crate::snapshot::{HOW_TO_PLAN, Snapshot, Table};
use crate::{Name, sequences};

const POPULATED_VIEWS: &str = "
    SELECT format('%I.%I', nspname, relname) AS name FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'm' AND relispopulated";

/// The digest of each, by its name. No slot shows a later write to one, so they are read again.
#[derive(Deserialize, Serialize)]
pub struct Digests {
    key: Key,
    all: BTreeSet<(String, u64)>,
}

impl Digests {
    pub fn add_sequences(&mut self, statements: &BTreeMap<String, String>) {
        self.all.extend(
            statements.iter().map(|(name, it)| (name.clone(), self.key.hash(it.as_bytes()))),
        );
    }

    /// Fails with the name of one that the source has written since.
    pub async fn require_unchanged(&self, source: &Snapshot, jobs: usize) -> Result<()> {
        let read = rows::read(source, tables(source).cloned().collect(), self.key, jobs).await?;
        let mut now = Digests { key: self.key, all: read.digests().collect() };
        now.add_sequences(&sequences::read(&source.server, &source.sequences).await?);
        match now.all.symmetric_difference(&self.all).next() {
            Some((name, _)) => anyhow::bail!(
                "the source's {name} was written after the cutover had read it, and the copy lacks that"
            ),
            None => Ok(()),
        }
    }
}

fn tables(source: &Snapshot) -> impl Iterator<Item = &Table> {
    source.tables.iter().filter(|it| it.is_view).chain(&source.extensions_tables)
}

/// Replaces the rows that differ from the source's, and reads them back.
pub async fn copy_again(
    source: &Snapshot,
    copy: &Server,
    jobs: usize,
    tell: &dyn Fn(&str),
) -> Result<Digests> {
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

    let key = Key::random();
    let read = rows::read(source, tables(source).cloned().collect(), key, jobs).await?;
    let digests = Digests { key, all: read.digests().collect() };
    let read = read.only(|it| !it.is_view || is_populated(&it.name));
    let equal = read.equal(copy, jobs).await?;
    let stale = Vec::from_iter(tables(source).filter(|it| !equal.contains(&&*it.name)).cloned());
    for Table { name, .. } in &stale {
        tell(&format!("Copying {name} again, since it has changed."));
    }
    rows::copy(source, stale, copy, Some(&guard), jobs).await?.check(copy, jobs).await?;
    Ok(digests)
}
