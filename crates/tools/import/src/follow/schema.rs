//! Notices any change of the source's definitions, which logical replication does not carry.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Stopped;
use crate::server::{Server, finish};

/// A script whose output changes with any definition, and perhaps without one. Unlike a dump, it locks no user's table.
///
/// `TRUNCATE` and `REFRESH` write rows of `pg_class` and `pg_depend` anew, so their versions tell nothing.
pub const SIGNS_OF_CHANGE: &str = r"
    SELECT format('SELECT count(*), sum(hashtext(concat(%s))) FROM %s', CASE relname
        WHEN 'pg_class' THEN 'ROW(oid, relname, relnamespace, relowner, relacl, reloptions, relrowsecurity, relforcerowsecurity,
                                  relpersistence, relam, relreplident, reloftype)'
        WHEN 'pg_depend' THEN 'ROW(objid, refobjid, refobjsubid)' WHEN 'pg_roles' THEN 'oid, rolname' ELSE 'xmin' END, oid::regclass)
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

impl Schema {
    pub async fn of(source: &Server, snapshot: Option<&str>) -> Result<Schema> {
        let mut dump = source.with_plain_money().command("pg_dump");
        dump.args(["--schema-only", "--no-publications", "--no-subscriptions", "--no-tablespaces"]);
        dump.arg("--lock-wait-timeout=10s").args(snapshot.map(|id| format!("--snapshot={id}")));
        let dump = finish(dump.spawn()?).await.context("cannot read the source's schema")?;
        let definition = |entry: &str| Definition {
            name: entry.split("; Schema: ").next().unwrap_or_default().replace("; Type:", ","),
            digest: hex::encode(Sha256::digest(entry)),
        };
        let dump = String::from_utf8_lossy(&dump);
        let entries = dump.rsplit_once("\n--\n-- PostgreSQL database dump complete");
        let (entries, _) = entries.context("the dump of the source's schema has no end")?;
        Ok(Schema(entries.split("\n--\n-- Name: ").skip(1).map(definition).collect()))
    }

    pub async fn require_unchanged(&self, source: &Server) -> Result<()> {
        let now = Schema::of(source, None).await?;
        let changed = BTreeSet::from_iter(now.0.symmetric_difference(&self.0).map(|it| &*it.name));
        match Vec::from_iter(changed.into_iter().take(5)).join("; ") {
            names if names.is_empty() => Ok(()),
            names => Err(Stopped::Definitions(names).into()),
        }
    }
}
