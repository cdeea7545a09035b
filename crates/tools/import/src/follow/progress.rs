//! What following keeps in the copy: how far it has come, and triggers that keep writers out.

use anyhow::Result;
use base::Lsn;
use serde::Deserialize;

use super::schema::Schema;
use crate::Name;
use crate::server::{Server, literal};

/// Triggers and foreign keys have done their work at the source.
pub const AS_REPLICA: &str = "SET session_replication_role = replica; SET synchronous_commit = on; SET client_min_messages = error;";

/// Nor may a user put another thing under a table's name, for its owner to run.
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
    SELECT format('CREATE TRIGGER tidemark_import BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %s
                   EXECUTE FUNCTION tidemark_import.refuse_rows()', oid::regclass)
    FROM pg_class WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND oid >= 16384 \gexec"#;

#[derive(Deserialize)]
pub struct Progress {
    /// The end of the source's last transaction that the copy has.
    pub applied: Lsn,
    /// How many it has applied since the first copy.
    pub changes: u64,
    /// Writers are let in, so nothing more may be applied.
    pub is_cut_over: bool,
}

/// The source, as it was first copied.
#[derive(Deserialize)]
pub struct Origin {
    /// See [`super::tables::shape`].
    pub shape: String,
    pub schema: Schema,
}

impl Origin {
    pub async fn of(copy: &Server) -> Result<Origin> {
        copy.one("TABLE tidemark_import.origin").await
    }

    pub async fn record(&self, start: Lsn, draft: &Server) -> Result<()> {
        let create = format!(
            "{AS_REPLICA} CREATE SCHEMA tidemark_import;
             CREATE TABLE tidemark_import.origin (shape text, schema json);
             INSERT INTO tidemark_import.origin VALUES ({}, {});
             CREATE TABLE tidemark_import.progress (applied text NOT NULL, changes bigint, is_cut_over bool);
             INSERT INTO tidemark_import.progress VALUES ('{start}', 0, false); {KEEP_WRITERS_OUT}",
            literal(&self.shape),
            literal(&serde_json::to_string(&self.schema)?)
        );
        draft.execute(&create).await.map(drop)
    }
}

impl Progress {
    /// Only a superuser's table counts.
    pub async fn of(copy: &Server) -> Result<Option<Progress>> {
        let exists = "SELECT relname AS name FROM pg_class c JOIN pg_roles r ON r.oid = relowner
                      WHERE c.oid = to_regclass('tidemark_import.progress') AND rolsuper";
        match copy.query::<Name>(exists).await?.is_empty() {
            true => Ok(None),
            false => copy.one("TABLE tidemark_import.progress").await,
        }
    }

    /// A statement that fails unless the copy still stands at `from`.
    pub fn step(from: Lsn, to: Lsn, changes: u64) -> String {
        format!(
            "UPDATE tidemark_import.progress SET changes = changes + {changes},
                 applied = CASE WHEN applied = '{from}' AND NOT is_cut_over THEN '{to}' END;"
        )
    }

    /// Lets writers in, unless a change has been applied since this was read.
    pub async fn cut_over(&self, copy: &Server) -> Result<()> {
        let script = format!(
            "{AS_REPLICA} SET lock_timeout = '10s'; BEGIN;
             DROP FUNCTION tidemark_import.refuse_rows, tidemark_import.refuse_definitions CASCADE;
             UPDATE tidemark_import.progress SET is_cut_over = true, applied = CASE WHEN changes = {} THEN applied END;
             COMMIT",
            self.changes
        );
        copy.execute(&script).await.map(drop)
    }

    pub async fn remove(copy: &Server) -> Result<()> {
        copy.execute(&format!("{AS_REPLICA} DROP SCHEMA tidemark_import CASCADE")).await.map(drop)
    }
}
