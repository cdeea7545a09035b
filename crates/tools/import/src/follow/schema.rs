//! Notices any change of the source's definitions, which logical replication does not carry.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use tokio::process::Command;

use super::Stopped;
use super::additions::Column;
use crate::server::{Server, finish};
use crate::snapshot::Snapshot;

/// A script whose output changes with any definition, and perhaps without one. Unlike a dump, it locks no user's table.
///
/// `TRUNCATE` and `REFRESH` write rows of `pg_class` and `pg_depend` anew, so their versions tell nothing.
/// The rows that temporary tables have are left out.
pub const SIGNS_OF_CHANGE: &str = r"
    SELECT format('SELECT count(*), sum(hashtext(concat(%s))) FROM %s WHERE %s', CASE relname
        WHEN 'pg_class' THEN 'ROW(oid, relname, relnamespace, relowner, relacl, reloptions, relrowsecurity, relforcerowsecurity,
                                  relpersistence, relam, relreplident, reloftype)'
        WHEN 'pg_depend' THEN 'ROW(objid, refobjid, refobjsubid)' WHEN 'pg_roles' THEN 'oid, rolname' ELSE 'xmin' END, oid::regclass, (
        SELECT coalesce(string_agg(attname || $$ NOT IN (
            WITH schemas AS (SELECT oid FROM pg_namespace WHERE nspname ~ '^pg_(toast_)?temp_')
            TABLE schemas UNION ALL SELECT oid FROM pg_class WHERE relnamespace IN (TABLE schemas)
            UNION ALL SELECT oid FROM pg_type WHERE typnamespace IN (TABLE schemas))$$, ' AND ' ORDER BY attnum), 'true')
        FROM pg_attribute WHERE attrelid = pg_class.oid AND (attname IN ('attrelid', 'adrelid', 'indrelid', 'seqrelid', 'conrelid', 'objid', 'refobjid')
            OR attname = 'oid' AND relname IN ('pg_class', 'pg_type', 'pg_namespace'))))
    FROM pg_class WHERE relnamespace = 'pg_catalog'::regnamespace AND (relkind = 'r' AND NOT relisshared OR relname = 'pg_roles')
      AND relname !~ '^pg_(statistic(_ext_data)?|largeobject)$' AND has_table_privilege(oid, 'SELECT') ORDER BY oid \gexec";

/// The name and digest of each entry of a dump. Its text may hold passwords.
#[derive(Deserialize, Serialize)]
pub struct Schema(BTreeSet<Definition>);

#[derive(Deserialize, Serialize, PartialEq, Eq, PartialOrd, Ord)]
struct Definition {
    name: String,
    digest: String,
}

fn dump(source: &Server, snapshot: Option<&str>) -> Command {
    let mut dump = source.with_plain_money().command("pg_dump");
    dump.args(["--schema-only", "--no-publications", "--no-subscriptions", "--no-tablespaces"]);
    dump.arg("--lock-wait-timeout=10s").args(snapshot.map(|id| format!("--snapshot={id}")));
    dump
}

impl Schema {
    pub async fn of(source: &Server, snapshot: Option<&str>) -> Result<Schema> {
        let dump = finish(dump(source, snapshot).spawn()?).await;
        Schema::parse(&dump.context("cannot read the source's schema")?, &[])
    }

    /// As it would be `without` those columns, if they are no more than their definitions say.
    fn parse(dump: &[u8], without: &[Column]) -> Result<Schema> {
        let definition = |entry: &str| {
            let name = entry.split("; Schema: ").next().unwrap_or_default().replace("; Type:", ",");
            let mut entry = entry.to_owned();
            for column in without.iter().filter(|it| name == format!("{}, TABLE", it.table)) {
                for (before, after) in [(",\n    ", ",\n"), (",\n    ", "\n)")] {
                    entry =
                        entry.replacen(&format!("{before}{}{after}", column.definition), after, 1);
                }
            }
            Definition { name, digest: hex::encode(Sha256::digest(entry)) }
        };
        let dump = String::from_utf8_lossy(dump);
        let entries = dump.rsplit_once("\n--\n-- PostgreSQL database dump complete");
        let (entries, _) = entries.context("the dump of the source's schema has no end")?;
        Ok(Schema(entries.split("\n--\n-- Name: ").skip(1).map(definition).collect()))
    }

    pub async fn require_unchanged(&self, source: &Server) -> Result<()> {
        self.require_same(&Schema::of(source, None).await?)
    }

    pub fn require_same(&self, now: &Schema) -> Result<()> {
        let changed = BTreeSet::from_iter(now.0.symmetric_difference(&self.0).map(|it| &*it.name));
        match Vec::from_iter(changed.into_iter().take(5)).join("; ") {
            names if names.is_empty() => Ok(()),
            names => Err(Stopped::Definitions(names).into()),
        }
    }
}

/// A dump whose entries can be chosen. A script could not be split safely, since a user's text can look like an entry.
pub struct Archive {
    source: Server,
    folder: TempDir,
    /// As `pg_restore` lists it: each line is a number, a semicolon and an entry.
    contents: String,
}

impl Archive {
    /// Of the tables with those patterns, or with none, of all.
    pub async fn of(source: &Snapshot, patterns: &[&str]) -> Result<Archive> {
        let folder =
            tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()?;
        let file = folder.path().join("dump");
        let mut dump = dump(&source.server, Some(&source.id));
        dump.args(["--format=custom", "--file"]).arg(&file);
        dump.args(patterns.iter().map(|it| format!("--table={it}")));
        finish(dump.spawn()?).await.context("cannot read the source's schema")?;
        let list = source.server.offline("pg_restore").arg("--list").arg(file).spawn()?;
        let contents = String::from_utf8_lossy(&finish(list).await?).into_owned();
        Ok(Archive { source: source.server.clone(), folder, contents })
    }

    fn lines(&self) -> impl Iterator<Item = (&str, &str)> {
        self.contents.lines().filter_map(|it| it.split_once("; ")).filter(|it| !it.0.is_empty())
    }

    pub fn entries(&self) -> impl Iterator<Item = &str> {
        self.lines().map(|(_, entry)| entry)
    }

    async fn restore(&self, is_chosen: impl Fn(&str) -> bool) -> Result<Vec<u8>> {
        let chosen = self.lines().filter(|(_, entry)| is_chosen(entry));
        let list = self.folder.path().join("list");
        std::fs::write(&list, String::from_iter(chosen.map(|(number, _)| format!("{number}\n"))))?;
        let mut restore = self.source.offline("pg_restore");
        restore.args(["--no-tablespaces", "--file=-", "--use-list"]).arg(list);
        finish(restore.arg(self.folder.path().join("dump")).spawn()?).await
    }

    pub async fn schema(
        &self,
        is_chosen: impl Fn(&str) -> bool,
        without: &[Column],
    ) -> Result<Schema> {
        Schema::parse(&self.restore(is_chosen).await?, without)
    }

    /// It prints nothing, and keeps the session's limit on waiting for a lock.
    pub async fn script(&self, is_chosen: impl Fn(&str) -> bool) -> Result<String> {
        let script = String::from_utf8(self.restore(is_chosen).await?)?;
        Ok(format!("\\o /dev/null\n{}\n\\o\n", script.replacen("SET lock_timeout = 0;", "", 1)))
    }
}
