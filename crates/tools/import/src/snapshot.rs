//! The source at one moment, which any number of sessions can read while its writers carry on.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use tokio::process::Child;

use crate::Name;
use crate::extensions::{self, ExtensionTable};
use crate::heirs::{self, Heir, Mould};
use crate::indexes::{self, Index};
use crate::sequences::{self, Sequence};
use crate::server::{Server, as_json, ask, close, finish, literal, run};
use crate::values::{self, EXACT_CAST, Part};

pub const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

pub const HOW_TO_PLAN: &str = "import as its owner, or as a superuser from a primary, and drop for now \
    its indexes and statistics that name another role's function";

/// Whether the relation `c` and its schema `n` can be changed only by roles that have the reader's rights anyway.
pub const IS_READERS: &str = "pg_has_role(relowner, session_user, 'MEMBER') AND pg_has_role(
    CASE WHEN pg_get_userbyid(nspowner) <> 'pg_database_owner' THEN nspowner
         ELSE (SELECT datdba FROM pg_database WHERE datname = current_database()) END, session_user, 'MEMBER')";

/// Whether the reader can make a temporary function for the owner of `c`, and no event trigger would run on that.
///
/// For the reader's own materialized view, a superuser's trigger may: it runs so at each refresh too.
const CAN_ACT_AS_OWNER: &str = "(
    SELECT NOT pg_is_in_recovery() AND pg_has_role(relowner, 'USAGE')
       AND (rolsuper OR has_database_privilege(relowner, current_database(), 'TEMP'))
       AND NOT EXISTS (
           SELECT FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid JOIN pg_roles author ON author.oid = proowner
           WHERE evtenabled <> 'D' AND NOT (reader.rolsuper AND evtenabled = 'O')
             AND NOT (relkind = 'm' AND pg_get_userbyid(relowner) = session_user AND session_user = current_user
                      AND NOT reader.rolsuper AND (author.rolsuper OR proowner = relowner)))
    FROM pg_roles reader WHERE rolname = current_user)";

pub const PASS_EVENT_TRIGGERS: &str = "
    SELECT WHERE CASE WHEN (SELECT rolsuper FROM pg_roles WHERE rolname = current_user)
                      THEN set_config('session_replication_role', 'replica', true) = '' END";

/// The relations whose planning could run the code of a user other than their owner, by all that their stored
/// `trees` name. Dependencies would not do: they leave out a column's type, and an operator's negator.
///
/// Any type but a base type or an enum can bring any domain's check with it. A column whose domain is over a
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
        WHERE field[1] !~ 'location|typmod' AND array_remove(array(TABLE users), relowner) && (
              ARRAY[proowner, o.oprowner, negator.oprowner, t.typowner] ||
              CASE WHEN t.oid IS NOT NULL THEN array(SELECT DISTINCT typowner FROM pg_type WHERE typtype = 'd') END)"
    )
}

/// The tables that hold rows of their own. An extension says itself which of its rows are dumped.
///
/// No row of a catalog is made into JSON, which would call a user's cast on a column's missing value.
fn tables_query(version: u32) -> String {
    let is_given = if version >= 120000 { "attgenerated = ''" } else { "true" };
    let is_stored = if version >= 120000 { "attgenerated <> 'v'" } else { "true" };
    let mut trees = "SELECT indrelid, concat(indexprs, indpred) FROM pg_index".to_owned();
    if version >= 140000 {
        trees += " UNION ALL SELECT stxrelid, concat(stxexprs) FROM pg_statistic_ext";
    }
    let unsafe_to_plan = unsafe_to_plan(&trees);
    let list = |cast, condition| {
        format!(
            "array_to_string(array(
                 SELECT quote_ident(attname) || {cast} FROM pg_attribute
                 WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped AND {condition} ORDER BY attnum), ', ')"
        )
    };
    let (columns, values) = (list("''", is_given), list(EXACT_CAST, is_given));
    let all_values = list(EXACT_CAST, is_stored);
    format!(
        "SELECT c.oid::bigint, format('%I.%I', nspname, relname) AS name,
           {columns} AS columns, {values} AS values, {all_values} AS all_values,
           relkind = 'm' AS is_view, relkind = 'm' AND {version} < 180000 AS needs_query, extensions_filter,
           c.oid NOT IN ({unsafe_to_plan}) AND ({IS_READERS} OR {CAN_ACT_AS_OWNER}) AS is_safe_to_plan,
           CASE WHEN NOT ({IS_READERS}) THEN quote_ident(pg_get_userbyid(relowner)) END AS planner,
           pg_table_size(c.oid) AS bytes,
           pg_relation_size(c.oid) / current_setting('block_size')::int AS pages
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    LEFT JOIN (SELECT objid, extcondition[array_position(extconfig, objid)] FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
               WHERE classid = 'pg_class'::regclass AND deptype = 'e') members (member, extensions_filter) ON member = c.oid
    WHERE relkind IN ('r', 'm') AND relispopulated AND relpersistence <> 't' AND c.oid >= 16384 AND nspname <> 'information_schema'
      AND (member IS NULL OR relkind = 'r' AND extensions_filter IS NOT NULL)
    ORDER BY bytes DESC"
    )
}

const WITH_ROW_SECURITY: &str = "
    SELECT format('%I.%I', nspname, relname) AS name FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relrowsecurity AND c.oid >= 16384 AND relpersistence <> 't' AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e')";

/// Patterns for every table and sequence, but the tables whose rows an extension has dumped. A program's arguments
/// are limited, so each is the shortest beginning of a name that none of those shares.
const NOT_DUMPED: &str = r#"
    WITH dumped AS (
        SELECT c.oid, relnamespace, relname FROM pg_extension JOIN pg_class c ON c.oid = ANY (extconfig)
        WHERE relkind <> 'S' AND EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e'))
    SELECT DISTINCT format('"%s"."%s"%s', replace(nspname, '"', '""'), replace(coalesce(beginning, relname), '"', '""'),
                           CASE WHEN beginning IS NOT NULL THEN '*' END) AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
        SELECT left(relname, min(k)) FROM generate_series(0, length(relname)) k WHERE NOT EXISTS (
            SELECT FROM dumped d WHERE d.relnamespace = n.oid AND left(d.relname, k) = left(c.relname, k))) its (beginning)
    WHERE relkind IN ('r', 'm', 'S') AND nspname !~ '^(pg_|information_schema$)' AND c.oid NOT IN (SELECT oid FROM dumped)"#;

/// The tables whose file is no longer the one that the snapshot knows. An exported one is older than the locks.
const REWRITTEN: &str = "
    SELECT oid::regclass AS name FROM pg_class
    WHERE relkind = 'r' AND relpersistence <> 't' AND oid >= 16384 AND relfilenode <> pg_relation_filenode(oid)";

const FACTS: &str = "
    SELECT pg_export_snapshot() AS id, current_database() AS database,
           getdatabaseencoding() AS encoding";

#[derive(Clone, Deserialize)]
pub struct Table {
    pub oid: u32,
    /// Quoted where it must be, with its schema.
    pub name: String,
    /// Those that are stored as given, separated by commas.
    pub columns: String,
    /// The same, as a query must read them.
    pub values: String,
    /// With the generated ones that are stored.
    pub all_values: String,
    /// A materialized one, whose rows need not be those that its query would give now.
    pub is_view: bool,
    /// Before 18, `COPY` takes no view.
    pub needs_query: bool,
    /// Only of an extension's table: the end of a query for the rows that are its users', which is empty if all are.
    pub extensions_filter: Option<String>,
    /// The planner may call what an index or a statistics object names, as whoever runs the query.
    pub is_safe_to_plan: bool,
    /// Its owner, as whom a query must be planned if a user can add such a thing, or put another under its name.
    planner: Option<String>,
    pub bytes: u64,
    pub pages: u64,
}

impl Table {
    /// A statement for when it is locked. A view's refresh makes a new file, whose rows show in every snapshot.
    fn require_same_file(&self) -> String {
        format!(
            "SELECT FROM pg_class WHERE CASE WHEN oid = {0} AND relfilenode <> pg_relation_filenode({0})
                 THEN 'it was refreshed since the import began; try again' END::int > 0 AND oid = {0}",
            self.oid
        )
    }

    /// As `COPY` takes it.
    pub fn with_columns(&self) -> String {
        match &*self.columns {
            "" => self.name.clone(),
            columns => format!("{} ({columns})", self.name),
        }
    }
}

/// Names are not read in the snapshot, and no lock keeps a schema's or a view's as it is.
/// This statement gives no row, or fails with those words.
pub fn require_same_table(is_same: &str) -> String {
    format!(
        "SELECT WHERE CASE WHEN NOT {is_same}
             THEN 'its name has passed to another since the import began; try again' END::int > 0"
    )
}

/// As in [`Snapshot::select`]. But the query has the owner's expressions, so it is also parsed as the owner.
pub async fn decide_as(
    owner: Option<&str>,
    server: &Server,
    enter: &str,
    settings: &str,
    query: &str,
) -> Result<String> {
    // A query can have a table's words, which are too many for an argument.
    let script = match owner {
        None => [BEGIN, enter, settings, query].join(";\n"),
        Some(owner) => {
            let define = format!(
                "SET check_function_bodies = off;
                 CREATE FUNCTION pg_temp.verdict() RETURNS text STABLE SECURITY DEFINER LANGUAGE sql AS {};
                 ALTER FUNCTION pg_temp.verdict() OWNER TO {owner}; SET TRANSACTION READ ONLY",
                literal(query)
            );
            let (begin, ask) =
                (BEGIN.replace("READ ONLY", "READ WRITE"), "SELECT pg_temp.verdict()");
            [&begin, enter, PASS_EVENT_TRIGGERS, &define, settings, ask].join(";\n")
        }
    };
    Ok(String::from_utf8_lossy(server.feed(&script).await?.trim_ascii()).into_owned())
}

#[derive(Deserialize)]
struct Facts {
    id: String,
    database: String,
    encoding: String,
}

pub struct Snapshot {
    pub server: Server,
    pub database: String,
    pub tables: Vec<Table>,
    /// They are not locked, and the dump has their rows.
    pub extensions_tables: Vec<Table>,
    pub sequences: Vec<Sequence>,
    pub indexes: Vec<Index>,
    pub parts: Vec<Part>,
    pub heirs: Vec<Heir>,
    pub with_row_security: Vec<Name>,
    pub scans_page_ranges: bool,
    /// Rows stay in it, since a conversion may merge characters.
    pub encoding: String,
    of_extensions: Vec<ExtensionTable>,
    moulds: Vec<Mould>,
    not_dumped: Vec<Name>,
    pub id: String,
    holder: Option<Child>,
}

impl Snapshot {
    /// As of now, or as of a snapshot that another session has `exported`.
    pub async fn take(
        server: Server,
        cluster: pgformat::Version,
        exported: Option<&str>,
    ) -> Result<Snapshot> {
        let (server, version) = server.fitted(cluster).await?;
        let mut it = Snapshot::begin(server, version, exported, &tables_query(version), "").await?;
        let holder = it.holder.take().expect("it has just begun");
        let (holder, sequences) = ask(holder, &as_json(sequences::LISTING)).await?;
        let (holder, indexes) = ask(holder, &as_json(&indexes::listing())).await?;
        let (holder, parts) = ask(holder, &as_json(&values::listing(version))).await?;
        let (holder, heirs) = ask(holder, &as_json(heirs::LISTING)).await?;
        let (holder, moulds) = ask(holder, &as_json(&heirs::moulds(version, cluster))).await?;
        let (holder, of_extensions) = ask(holder, &as_json(&extensions::listing())).await?;
        let (holder, not_dumped) = ask(holder, &as_json(NOT_DUMPED)).await?;
        let (holder, with_row_security) = ask(holder, &as_json(WITH_ROW_SECURITY)).await?;
        let holder = Some(holder);
        Ok(Snapshot {
            sequences,
            indexes,
            parts,
            heirs,
            with_row_security,
            of_extensions,
            moulds,
            not_dumped,
            holder,
            ..it
        })
    }

    /// As of now, but it locks and knows only those tables, and waits for no lock.
    pub async fn of_tables(
        server: Server,
        cluster: pgformat::Version,
        tables: &[u32],
    ) -> Result<Snapshot> {
        let (server, version) = server.fitted(cluster).await?;
        let tables = Vec::from_iter(tables.iter().map(u32::to_string)).join(",");
        let listing = format!(
            "SELECT * FROM ({}) it WHERE oid = ANY ('{{{tables}}}')",
            tables_query(version)
        );
        Snapshot::begin(server, version, None, &listing, "SET lock_timeout = '50ms';").await
    }

    async fn begin(
        mut server: Server,
        version: u32,
        exported: Option<&str>,
        listing: &str,
        settings: &str,
    ) -> Result<Snapshot> {
        // A table that is truncated or rewritten after a snapshot looks empty to it. So the locks
        // come first, which takes knowing the tables before.
        let is_users = |table: &Table| table.extensions_filter.is_none();
        let (holder, known) =
            ask(server.psql(&[])?, &format!("{settings}{}", as_json(listing))).await?;
        let known = Vec::from_iter(known.into_iter().filter(is_users));
        let lock = |table: &Table| format!("LOCK ONLY {} IN ACCESS SHARE MODE;\n", table.name);
        let locks = String::from_iter(known.iter().filter(|table| !table.is_view).map(lock));
        let enter = exported
            .map(|id| format!("SET TRANSACTION SNAPSHOT {};", literal(id)))
            .unwrap_or_default();
        let script = format!("{BEGIN};\n{locks}{enter}{}", as_json(FACTS));
        let (holder, mut facts) = ask::<Facts>(holder, &script).await?;
        let facts = facts.pop().context("the source did not describe itself")?;
        let (holder, tables) = ask::<Table>(holder, &as_json(listing)).await?;
        let (tables, extensions_tables): (Vec<_>, _) = tables.into_iter().partition(is_users);
        let (holder, rewritten) = ask(holder, &as_json(REWRITTEN)).await?;
        let is_copied = |it: &&Name| tables.iter().any(|table| table.name == it.name);
        if let Some(Name { name }) = rewritten.iter().find(is_copied) {
            anyhow::bail!("{name} was truncated or rewritten just as the import began; try again");
        }
        let locked: std::collections::HashSet<_> = known.iter().map(|table| &table.name).collect();
        if let Some(new) = tables.iter().find(|table| !locked.contains(&table.name)) {
            anyhow::bail!("{} was created just as the import began; try again", new.name);
        }
        if let Some(view) = tables.iter().find(|table| table.needs_query && !table.is_safe_to_plan)
        {
            anyhow::bail!(
                "reading {} could run a user's function with another's rights; {HOW_TO_PLAN}",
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
            extensions_tables,
            sequences: vec![],
            indexes: vec![],
            parts: vec![],
            heirs: vec![],
            with_row_security: vec![],
            scans_page_ranges: version >= 140000,
            encoding,
            of_extensions: vec![],
            moulds: vec![],
            not_dumped: vec![],
            id,
            holder: Some(holder),
        })
    }

    pub async fn close(self) {
        if let Some(holder) = self.holder {
            close(holder).await;
        }
    }

    /// A session that reads in the snapshot, and stays open.
    pub async fn session(&self) -> Result<Child> {
        run(self.server.psql(&[])?, &format!("{BEGIN}; SET TRANSACTION SNAPSHOT '{}';", self.id))
            .await
    }

    /// A session that gives all of a table's rows in the snapshot. It plans nothing, and so runs nobody's code.
    pub fn read(&self, table: &Table) -> Result<Child> {
        self.copy(table, &table.with_columns())
    }

    /// One that gives the rows of a query on a table that is safe to plan.
    ///
    /// A function could undo `SET ROLE`, but cannot leave one that is `SECURITY DEFINER`. It can change
    /// settings, so no statement follows, and nothing is ever committed. The view keeps the query to that
    /// table, and needs none of the owner's privileges.
    pub fn select(&self, table: &Table, query: &str) -> Result<Child> {
        let Some(owner) = &table.planner else {
            return self.copy(table, &format!("({query})"));
        };
        let define = format!(
            "CREATE TEMP VIEW piece AS {query}; GRANT SELECT ON pg_temp.piece TO {owner};
             CREATE FUNCTION pg_temp.piece() RETURNS SETOF pg_temp.piece STABLE SECURITY DEFINER
                 LANGUAGE sql AS 'TABLE pg_temp.piece';
             ALTER FUNCTION pg_temp.piece() OWNER TO {owner}; SET TRANSACTION READ ONLY"
        );
        let check = require_same_table(&format!(
            "EXISTS (SELECT FROM pg_depend JOIN pg_rewrite r ON (r.tableoid, r.oid) = (classid, objid)
                     WHERE ev_class = 'pg_temp.piece'::regclass
                       AND refclassid = 'pg_class'::regclass AND refobjid = {})",
            table.oid
        ));
        // In `FROM`, the function would store all its rows first.
        let copy =
            self.copy_out("(SELECT (answer).* FROM (SELECT pg_temp.piece() AS answer) answers)");
        let (begin, enter) = (BEGIN.replace("READ ONLY", "READ WRITE"), self.enter(table));
        self.server.psql(&[
            &begin,
            &enter,
            PASS_EVENT_TRIGGERS,
            &define,
            &check,
            &table.require_same_file(),
            &copy,
        ])
    }

    /// The one text that a query on a table that is safe to plan gives, under these settings.
    pub async fn decide(&self, table: &Table, settings: &str, query: &str) -> Result<String> {
        self.decide_keeping(&[], table, settings, query).await
    }

    /// The `schemas` keep their names meanwhile, since their rows are locked.
    /// This fails if one has changed since the snapshot, or unless a superuser acts as the table's owner.
    pub async fn decide_keeping(
        &self,
        schemas: &[u32],
        table: &Table,
        settings: &str,
        query: &str,
    ) -> Result<String> {
        let keep = |oid| {
            format!(
                "; SELECT FROM (SELECT FROM pg_namespace WHERE oid = {oid} FOR SHARE NOWAIT) it OFFSET 1"
            )
        };
        let enter = self.enter(table) + &String::from_iter(schemas.iter().map(keep));
        decide_as(table.planner.as_deref(), &self.server, &enter, settings, query).await
    }

    fn copy(&self, table: &Table, what: &str) -> Result<Child> {
        let (name, oid) = (literal(&table.name), table.oid);
        // The locks tell what was opened, even if the name has come back since.
        let check = require_same_table(&format!(
            "({name}::regclass::oid = {oid} AND '{{{oid}}}' = array(
                 SELECT DISTINCT relation FROM pg_locks JOIN pg_class c ON c.oid = relation
                 WHERE pid = pg_backend_pid() AND relkind IN ('r', 'm')
                   AND relname = (SELECT relname FROM pg_class WHERE oid = {oid})))"
        ));
        self.server.psql(&[
            BEGIN,
            &self.enter(table),
            &self.copy_out(what),
            &check,
            &table.require_same_file(),
        ])
    }

    fn copy_out(&self, what: &str) -> String {
        format!("COPY {what} TO STDOUT ENCODING '{}'", self.encoding)
    }

    /// A reader must not queue for the table: whoever is ahead of it waits for the snapshot's holder, which
    /// waits for it, in a circle that PostgreSQL cannot see.
    fn enter(&self, table: &Table) -> String {
        let mut enter =
            format!("SET TRANSACTION SNAPSHOT '{}'; SET lock_timeout = '1min';", self.id);
        if !table.is_view {
            enter += &format!("LOCK ONLY {} IN ACCESS SHARE MODE NOWAIT", table.name);
        }
        enter
    }

    /// The schema, large objects and extensions' rows.
    pub async fn dump_all_but_rows(&self, file: &Path) -> Result<()> {
        let mut dump = self.server.with_plain_money().command("pg_dump");
        // Only a directory's statements can be changed, but it takes a file for each large object.
        let format = if self.moulds.is_empty() { "custom" } else { "directory" };
        dump.args(["--format", format, "--no-publications", "--no-subscriptions"]);
        dump.arg("--lock-wait-timeout=10s");
        dump.args(["--snapshot", &self.id, "--file"]).arg(file);
        dump.args(self.not_dumped.iter().map(|it| format!("--exclude-table-data={}", it.name)));
        let dump = async {
            let dump = dump.spawn().context("cannot run pg_dump")?;
            finish(dump).await.context("cannot read the source's schema")?;
            if self.moulds.is_empty() { Ok(()) } else { heirs::add_moulds(&self.moulds, file) }
        };
        extensions::keeping_names(&self.server, &self.of_extensions, dump).await
    }
}
