//! What following keeps in the copy: how far it has come, and triggers that keep writers out.

use anyhow::Result;
use base::Lsn;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::proofs;
use super::rights::Baseline;
use super::schema::Schema;
use super::tables::Shape;
use super::unfollowed::Digests;
use crate::server::{Server, literal};
use crate::{Imported, Name};

/// Triggers and foreign keys have done their work at the source.
pub const AS_REPLICA: &str = "SET session_replication_role = replica; SET synchronous_commit = on; SET client_min_messages = error; \
    SET lock_timeout = '10s'; SET default_transaction_isolation = 'read committed';";

/// Fails once writers have been let in, and keeps them out until its transaction ends.
pub const WHILE_READ_ONLY: &str = "
    SELECT FROM (SELECT is_cut_over FROM tidemark_import.progress OFFSET 0 FOR KEY SHARE) it
    WHERE CASE WHEN is_cut_over THEN 'another command has cut over' END::int > 0;";

/// Nor may a user put another thing under a table's name, for its owner to run.
/// The shim knows the event trigger's name, and guards sequences and large objects while it exists.
const KEEP_WRITERS_OUT: &str = r#"
    CREATE FUNCTION tidemark_import.refuse_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        RAISE read_only_sql_transaction USING MESSAGE = 'this database follows another, and is read-only until "tidemark cutover"';
    END $$;
    CREATE FUNCTION tidemark_import.refuse_definitions() RETURNS event_trigger SET search_path = pg_catalog, pg_temp LANGUAGE plpgsql AS $$ BEGIN
        IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) THEN
            RAISE read_only_sql_transaction USING MESSAGE = 'this database follows another, and is read-only until "tidemark cutover"';
        END IF;
    END $$;
    CREATE EVENT TRIGGER tidemark_import ON ddl_command_start EXECUTE FUNCTION tidemark_import.refuse_definitions();
"#;

/// Each that has no such trigger yet, but for the one that any session's witness writes.
pub const GUARD_TABLES: &str = r"
    SELECT format('CREATE TRIGGER tidemark_import BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                   EXECUTE FUNCTION tidemark_import.refuse_rows()', oid::regclass)
    FROM pg_class c WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384 AND oid <> 'tidemark_import.witnessed'::regclass
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'tidemark_import') \gexec";

/// The columns that an earlier release did not have.
pub const WIDEN_ORIGIN: &str =
    "ALTER TABLE tidemark_import.origin ADD IF NOT EXISTS labels text DEFAULT '',
    ADD indexes text DEFAULT '', ADD layout text DEFAULT '', ADD vouched text;";

/// The source's default privileges apply to what is made here. No grant stays, whoever has it.
pub const KEEP_PRIVATE: &str = r"
    SELECT DISTINCT format('REVOKE ALL ON %s FROM %s CASCADE', what, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')) FROM (
        SELECT 'SCHEMA ' || nspname, oid, nspowner, nspacl FROM pg_namespace
        UNION ALL SELECT 'TABLE ' || oid::regclass, relnamespace, relowner, relacl FROM pg_class
    ) objects (what, schema, owner, acl), aclexplode(acl) WHERE schema = 'tidemark_import'::regnamespace AND grantee <> owner \gexec
";

#[derive(Deserialize)]
pub struct Progress {
    /// The end of the source's last transaction that the copy has.
    pub applied: Lsn,
    /// How many it has applied since the first copy.
    pub changes: u64,
    /// Writers are let in, so nothing more may be applied.
    pub is_cut_over: bool,
}

/// The source's definitions, as the copy has them.
#[derive(Deserialize)]
pub struct Origin {
    #[serde(flatten)]
    pub shape: Shape,
    pub schema: Schema,
    /// A copy that an earlier release made has none.
    pub rights: Option<Baseline>,
    /// See [`crate::omissions::Omissions::require_none`].
    pub vouched: Option<String>,
}

/// What a cutover leaves as it lets writers in, for a command that must finish its work.
#[derive(Deserialize)]
pub struct Comparison {
    #[serde(flatten)]
    pub imported: Imported,
    pub unfollowed: Digests,
    /// The source was then seen to have no later commit, so its slot may go.
    pub is_final: bool,
}

impl Comparison {
    pub async fn of(copy: &Server) -> Result<Option<Comparison>> {
        row_of("comparison", copy).await
    }

    pub async fn make_final(copy: &Server) -> Result<()> {
        let update = format!("{AS_REPLICA} UPDATE tidemark_import.comparison SET is_final = true");
        copy.execute(&update).await.map(drop)
    }
}

/// Only a superuser's table counts.
async fn row_of<Row: DeserializeOwned>(table: &str, copy: &Server) -> Result<Option<Row>> {
    let exists = format!(
        "SELECT relname AS name FROM pg_class c JOIN pg_roles r ON r.oid = relowner
         WHERE c.oid = to_regclass('tidemark_import.{table}') AND rolsuper"
    );
    match copy.query::<Name>(&exists).await?.is_empty() {
        true => Ok(None),
        false => copy.one(&format!("TABLE tidemark_import.{table}")).await,
    }
}

impl Origin {
    pub async fn of(copy: &Server) -> Result<Origin> {
        copy.one("TABLE tidemark_import.origin").await
    }

    pub async fn record(&self, start: Lsn, proofs: &str, draft: &Server) -> Result<()> {
        let create = format!(
            "{AS_REPLICA} {proofs}
             CREATE TABLE tidemark_import.origin (shape text, labels text, schema json, rights json);
             {WIDEN_ORIGIN} INSERT INTO tidemark_import.origin (rights, vouched) VALUES ({}, {}); {}
             CREATE TABLE tidemark_import.progress (applied text NOT NULL, changes bigint, is_cut_over bool);
             INSERT INTO tidemark_import.progress VALUES ('{start}', 0, false); {KEEP_PRIVATE} {KEEP_WRITERS_OUT} {GUARD_TABLES}",
            literal(&serde_json::to_string(&self.rights)?),
            literal(self.vouched.as_deref().unwrap_or_default()),
            self.update()?
        );
        draft.execute(&create).await.map(drop)
    }

    /// A statement that stores its shape and schema.
    pub fn update(&self) -> Result<String> {
        let Shape { tables, labels, indexes, layout } = &self.shape;
        let values = [tables, labels, indexes, layout, &serde_json::to_string(&self.schema)?];
        Ok(format!(
            "UPDATE tidemark_import.origin SET (shape, labels, indexes, layout, schema) = ({});\n",
            values.map(|it| literal(it)).join(", ")
        ))
    }
}

impl Progress {
    pub async fn of(copy: &Server) -> Result<Option<Progress>> {
        row_of("progress", copy).await
    }

    /// A statement that fails unless the copy still stands at `from`.
    pub fn step(from: Lsn, to: Lsn, changes: u64) -> String {
        format!(
            "UPDATE tidemark_import.progress SET changes = changes + {changes},
                 applied = CASE WHEN applied = '{from}' AND NOT is_cut_over THEN '{to}' END;"
        )
    }

    /// Statements that let writers in. They fail if that is done, or anything has changed since this was read and the copy had that `seal`.
    pub fn cut_over(
        &self,
        Imported { database, tables, rows }: &Imported,
        unfollowed: &Digests,
        seal: &str,
    ) -> Result<String> {
        Ok(format!(
            "DROP FUNCTION tidemark_import.refuse_rows, tidemark_import.refuse_definitions CASCADE; {}
             SELECT FROM (SELECT changes FROM tidemark_import.progress OFFSET 0 FOR UPDATE) it
             WHERE CASE WHEN changes <> {} THEN 'the source is still being written' END::int > 0;
             UPDATE tidemark_import.progress SET is_cut_over = true;
             CREATE TABLE tidemark_import.comparison (database text, tables bigint, rows bigint, unfollowed json, is_final bool);
             INSERT INTO tidemark_import.comparison VALUES ({}, {tables}, {rows}, {}, false); {KEEP_PRIVATE}",
            proofs::end(seal),
            self.changes,
            literal(database),
            literal(&serde_json::to_string(unfollowed)?)
        ))
    }

    pub async fn remove(copy: &Server) -> Result<()> {
        copy.execute(&format!("{AS_REPLICA} DROP SCHEMA tidemark_import CASCADE")).await.map(drop)
    }
}
