//! The source at one moment, which any number of sessions can read while its writers carry on.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use tokio::process::Child;

use crate::Name;
use crate::server::{Server, as_json, ask, finish, literal};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

const VERSION: &str = "SELECT current_setting('server_version_num')::int AS number";

/// The relations whose planning could run a user's code, by all that their stored `trees` name. Dependencies
/// would not do: they leave out a column's type, and an operator's negator.
///
/// Any type but a base type or an enum can bring a domain's check with it. A column whose domain is over a
/// plain value cannot, unless something is cast to it.
fn unsafe_to_plan(trees: &str) -> String {
    format!(
        r"WITH users AS (SELECT oid FROM pg_roles WHERE NOT rolsuper AND rolname <> session_user)
        SELECT relation
        FROM ({trees}) stored (relation, tree) JOIN pg_class owned ON owned.oid = relation
        CROSS JOIN regexp_matches(tree, ':(\w+) (\d+)', 'g') field
        LEFT JOIN pg_proc p ON p.oid = field[2]::oid
        LEFT JOIN pg_operator o ON o.oid = field[2]::oid
        LEFT JOIN pg_operator negator ON negator.oid = o.oprnegate
        LEFT JOIN pg_type named ON named.oid = field[2]::oid AND named.oid >= 16384
        LEFT JOIN pg_type plain ON plain.oid = CASE WHEN field[1] = 'vartype' AND named.typtype = 'd'
                                                    THEN named.typbasetype ELSE named.oid END
        LEFT JOIN pg_type t ON t.oid = coalesce(nullif(plain.typelem, 0), plain.oid) AND t.typtype NOT IN ('b', 'e')
        WHERE field[1] !~ 'location|typmod' AND ARRAY[proowner, o.oprowner, negator.oprowner, t.typowner,
              CASE WHEN t.oid IS NOT NULL THEN relowner END] && array(TABLE users)"
    )
}

/// The tables that hold rows of their own. An extension says itself which of its rows are dumped.
///
/// No row of a catalog is made into JSON, which would call a user's cast on a column's missing value.
fn tables_query(version: u32) -> String {
    let is_given = if version >= 120000 { "attgenerated = ''" } else { "true" };
    let mut trees = "SELECT indrelid, concat(indexprs, indpred) FROM pg_index".to_owned();
    if version >= 140000 {
        trees += " UNION ALL SELECT stxrelid, concat(stxexprs) FROM pg_statistic_ext";
    }
    let unsafe_to_plan = unsafe_to_plan(&trees);
    format!(
        "SELECT c.oid::bigint, format('%I.%I', nspname, relname) AS name,
           format('\"%s\".\"%s\"', replace(nspname, '\"', '\"\"'), replace(relname, '\"', '\"\"')) AS pattern,
           array_to_string(array(
               SELECT quote_ident(attname) FROM pg_attribute
               WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND {is_given} ORDER BY attnum), ', ') AS columns,
           array_to_string(array(
               SELECT quote_ident(attname) FROM pg_attribute
               WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum), ', ') AS all_columns,
           relkind = 'm' AS is_view,
           c.oid NOT IN ({unsafe_to_plan}) AS is_safe_to_plan,
           pg_table_size(c.oid) AS bytes,
           pg_relation_size(c.oid) / current_setting('block_size')::int AS pages
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind IN ('r', 'm') AND relispopulated AND relpersistence <> 't' AND c.oid >= 16384 AND nspname <> 'information_schema'
      AND NOT EXISTS (SELECT FROM pg_depend
                      WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')
    ORDER BY bytes DESC"
    )
}

const WITH_ROW_SECURITY: &str = "
    SELECT format('%I.%I', nspname, relname) AS name FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relrowsecurity AND c.oid >= 16384 AND relpersistence <> 't' AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')";

const FACTS: &str = "
    SELECT pg_export_snapshot() AS id, current_database() AS database,
           getdatabaseencoding() AS encoding";

#[derive(Clone, Deserialize)]
pub struct Table {
    oid: u32,
    /// Quoted where it must be, with its schema.
    pub name: String,
    /// What `pg_dump` takes for that name and no other.
    pattern: String,
    /// Those that are stored as given, separated by commas.
    pub columns: String,
    /// With the generated ones.
    pub all_columns: String,
    /// A materialized one, whose rows need not be those that its query would give now.
    pub is_view: bool,
    /// The planner may call what an index or a statistics object names, as whoever runs the query.
    pub is_safe_to_plan: bool,
    pub bytes: u64,
    pub pages: u64,
}

#[derive(Deserialize)]
struct Facts {
    id: String,
    database: String,
    encoding: String,
}

#[derive(Deserialize)]
struct Version {
    number: u32,
}

pub struct Snapshot {
    pub server: Server,
    pub database: String,
    pub tables: Vec<Table>,
    pub with_row_security: Vec<Name>,
    pub scans_page_ranges: bool,
    /// Rows stay in it, since a conversion may merge characters.
    pub encoding: String,
    id: String,
    _holder: Child,
}

impl Snapshot {
    pub async fn take(mut server: Server) -> Result<Snapshot> {
        let version = server.query::<Version>(VERSION).await?.pop();
        let version = version.context("the source did not describe itself")?.number;
        let listing = tables_query(version);
        // A table that is truncated or rewritten after a snapshot looks empty to it. So the locks
        // come first, which takes knowing the tables before.
        let known: Vec<Table> = server.query(&listing).await?;
        let lock = |table: &Table| format!("LOCK ONLY {} IN ACCESS SHARE MODE;\n", table.name);
        let locks = String::from_iter(known.iter().filter(|table| !table.is_view).map(lock));
        let script = format!("{BEGIN};\n{locks}{}", as_json(FACTS));
        let (holder, mut facts) = ask::<Facts>(server.psql(&[])?, &script).await?;
        let facts = facts.pop().context("the source did not describe itself")?;
        let (holder, tables) = ask::<Table>(holder, &as_json(&listing)).await?;
        let (holder, with_row_security) = ask(holder, &as_json(WITH_ROW_SECURITY)).await?;
        let locked: std::collections::HashSet<_> = known.iter().map(|table| &table.name).collect();
        if let Some(new) = tables.iter().find(|table| !locked.contains(&table.name)) {
            anyhow::bail!("{} was created just as the import began; try again", new.name);
        }
        if let Some(view) = tables.iter().find(|table| table.is_view && !table.is_safe_to_plan) {
            anyhow::bail!(
                "reading {} would run a function that one of its indexes or statistics names; \
                 import as that function's owner, or drop them for now",
                view.name
            );
        }
        if facts.encoding == "SQL_ASCII" {
            server.encoding = "SQL_ASCII";
        }
        let Facts { id, database, encoding } = facts;
        Ok(Snapshot {
            server,
            database,
            tables,
            with_row_security,
            scans_page_ranges: version >= 140000,
            encoding,
            id,
            _holder: holder,
        })
    }

    /// A session that runs one statement about a table in the snapshot.
    ///
    /// It must not queue for the table: whoever is ahead of it waits for the snapshot's holder, which
    /// waits for it, in a circle that PostgreSQL cannot see.
    pub fn read(&self, table: &Table, statement: &str) -> Result<Child> {
        let mut enter =
            format!("SET TRANSACTION SNAPSHOT '{}'; SET lock_timeout = '1min';", self.id);
        if !table.is_view {
            enter += &format!("LOCK ONLY {} IN ACCESS SHARE MODE NOWAIT", table.name);
        }
        // Names are not read in the snapshot, and no lock keeps a schema's or a view's as it is.
        // This gives no row, or fails with those words.
        let (name, oid) = (literal(&table.name), table.oid);
        let check = format!(
            "SELECT WHERE CASE WHEN {name}::regclass::oid <> {oid}
                 THEN 'its name has passed to another since the import began; try again' END::int > 0"
        );
        self.server.psql(&[BEGIN, &enter, statement, &check])
    }

    /// The schema, sequences' values, large objects and extensions' rows.
    pub async fn dump_all_but_rows(&self, file: &Path) -> Result<()> {
        let mut dump = self.server.command("pg_dump");
        dump.args(["--format=custom", "--no-publications", "--no-subscriptions"]);
        dump.arg("--lock-wait-timeout=10s");
        dump.args(["--snapshot", &self.id, "--file"]).arg(file);
        dump.args(
            self.tables.iter().map(|table| format!("--exclude-table-data={}", table.pattern)),
        );
        let dump = dump.spawn().context("cannot run pg_dump")?;
        finish(dump).await.context("cannot read the source's schema").map(drop)
    }
}
