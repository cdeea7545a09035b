//! The source at one moment, which any number of sessions can read while its writers carry on.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::Child;

use crate::server::{Server, as_json, finish};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

/// The tables that hold rows of their own. An extension says itself which of its rows are dumped.
const TABLES: &str = "
    SELECT format('%I.%I', nspname, relname) AS name,
           format('\"%s\".\"%s\"', replace(nspname, '\"', '\"\"'), replace(relname, '\"', '\"\"')) AS pattern,
           array_to_string(array(
               SELECT quote_ident(attname) FROM pg_attribute a
               WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped
                 AND coalesce(to_jsonb(a) ->> 'attgenerated', '') = '' ORDER BY attnum), ', ') AS columns,
           pg_table_size(c.oid) AS bytes,
           pg_relation_size(c.oid) / current_setting('block_size')::int AS pages
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND nspname <> 'information_schema'
      AND NOT EXISTS (SELECT FROM pg_depend
                      WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
    ORDER BY bytes DESC";

const FACTS: &str = "
    SELECT pg_export_snapshot() AS id, current_database() AS database,
           getdatabaseencoding() = 'SQL_ASCII' AS has_no_encoding,
           current_setting('server_version_num')::int >= 140000 AS scans_page_ranges";

#[derive(Deserialize)]
pub struct Table {
    /// Quoted where it must be, with its schema.
    pub name: String,
    /// What `pg_dump` takes for that name and no other.
    pattern: String,
    /// Those that are stored as given, separated by commas.
    pub columns: String,
    pub bytes: u64,
    pub pages: u64,
}

#[derive(Deserialize)]
struct Facts {
    id: String,
    database: String,
    has_no_encoding: bool,
    scans_page_ranges: bool,
}

pub struct Snapshot {
    pub server: Server,
    pub database: String,
    pub tables: Vec<Table>,
    pub scans_page_ranges: bool,
    id: String,
    _holder: Child,
}

impl Snapshot {
    pub async fn take(mut server: Server) -> Result<Snapshot> {
        // A table that is truncated or rewritten after a snapshot looks empty to it. So the locks
        // come first, which takes knowing the tables before.
        let known: Vec<Table> = server.query(TABLES).await?;
        let lock = |table: &Table| format!("LOCK ONLY {} IN ACCESS SHARE MODE;\n", table.name);
        let script =
            format!("{BEGIN};\n{}{}", String::from_iter(known.iter().map(lock)), as_json(FACTS));
        let (holder, mut facts) = ask::<Facts>(server.psql(&[])?, &script).await?;
        let facts = facts.pop().context("the source did not describe itself")?;
        let (holder, tables) = ask::<Table>(holder, &as_json(TABLES)).await?;
        let locked: std::collections::HashSet<_> = known.iter().map(|table| &table.name).collect();
        if let Some(new) = tables.iter().find(|table| !locked.contains(&table.name)) {
            anyhow::bail!("{} was created just as the import began; try again", new.name);
        }
        if facts.has_no_encoding {
            server.encoding = "SQL_ASCII";
        }
        let Facts { id, database, scans_page_ranges, .. } = facts;
        Ok(Snapshot { server, database, tables, scans_page_ranges, id, _holder: holder })
    }

    /// A session that runs one statement in the snapshot.
    pub fn read(&self, statement: &str) -> Result<Child> {
        self.server.psql(&[BEGIN, &format!("SET TRANSACTION SNAPSHOT '{}'", self.id), statement])
    }

    /// The schema, sequences' values, large objects and extensions' rows.
    pub async fn dump_all_but_rows(&self, file: &Path) -> Result<()> {
        let mut dump = self.server.command("pg_dump");
        dump.args(["--format=custom", "--no-publications", "--no-subscriptions"]);
        dump.args(["--snapshot", &self.id, "--file"]).arg(file);
        dump.args(
            self.tables.iter().map(|table| format!("--exclude-table-data={}", table.pattern)),
        );
        let dump = dump.spawn().context("cannot run pg_dump")?;
        finish(dump).await.context("cannot read the source's schema").map(drop)
    }

    /// Lets the source vacuum, and change its tables, again.
    pub fn release(self) -> Vec<Table> {
        self.tables
    }
}

/// Runs a script that gives one line of JSON, in a session that stays open.
async fn ask<Row: DeserializeOwned>(mut psql: Child, script: &str) -> Result<(Child, Vec<Row>)> {
    let mut line = String::new();
    if psql.stdin.as_mut().expect("it is a pipe").write_all(script.as_bytes()).await.is_ok() {
        BufReader::new(psql.stdout.as_mut().expect("it is a pipe")).read_line(&mut line).await?;
    }
    if line.is_empty() {
        finish(psql).await.context("the source failed")?;
        anyhow::bail!("the source gave no answer");
    }
    Ok((psql, serde_json::from_str(&line)?))
}
