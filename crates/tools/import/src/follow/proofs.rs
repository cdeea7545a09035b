//! What the copy remembers of earlier comparisons.
//!
//! A table's *proof* says: each of its rows was shown equal to the source's, but those whose keys are in `changed`.
//! It holds while the table's two *seals* are the same. A seal is a digest of all that can change a row and leave no
//! key there: the table's file and columns, its types' labels and fields, and in the copy, anyone else's statements.
//!
//! Those are counted by a trigger, the *witness*, which fires in every session. A parent's counts for its heirs.
//! So does getting a parent that has none.
//! Dropping it, or turning it off for a moment, changes the seal too.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;

use super::progress::{AS_REPLICA, KEEP_PRIVATE, WHILE_READ_ONLY, WIDEN_ORIGIN};
use super::tables::{USERS_TABLES, with_parents};
use crate::server::{Server, literal};

/// Each function that applies changes sets it to its table's name.
pub const APPLYING: &str = "tidemark_import.applying";

/// History before `batch` is gone from `changed`, also where there is no seal.
const CREATE: &str = "
    CREATE SCHEMA IF NOT EXISTS tidemark_import;
    CREATE TABLE tidemark_import.proofs (relation text PRIMARY KEY, batch bigint, rows bigint, sources_seal text, seal text);
    CREATE TABLE tidemark_import.changed (relation text, batch bigint, growth bigint, count bigint, keys text);
    ALTER TABLE tidemark_import.changed ALTER keys SET STORAGE external;
    CREATE TABLE tidemark_import.witnessed (relation oid);
    CREATE FUNCTION tidemark_import.witness() RETURNS trigger SECURITY DEFINER SET search_path = pg_catalog, pg_temp LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO tidemark_import.witnessed VALUES (TG_RELID); RETURN NULL; END $$;
    CREATE FUNCTION tidemark_import.witness_parents() RETURNS event_trigger SECURITY DEFINER SET search_path = pg_catalog, pg_temp LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO tidemark_import.witnessed SELECT inhrelid FROM pg_inherits JOIN pg_class p ON p.oid = inhparent
                 WHERE relkind IN ('r', 'p', 'f') AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = p.oid AND tgname = 'tidemark_import_witness'); END $$;
    CREATE EVENT TRIGGER tidemark_import_witness ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION tidemark_import.witness_parents();
    ALTER EVENT TRIGGER tidemark_import_witness ENABLE ALWAYS;";

/// A script that gives each table a witness, unless it has one.
pub fn add_witnesses() -> String {
    format!(
        r"SELECT format('CREATE TRIGGER tidemark_import_witness BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s
                         WHEN (current_setting(''{APPLYING}'', true) IS DISTINCT FROM %1$L) EXECUTE FUNCTION tidemark_import.witness();
                         ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER tidemark_import_witness', format('%I.%I', nspname, relname))
          FROM pg_namespace n, {} AND n.oid = relnamespace AND nspname <> 'tidemark_import'
          AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'tidemark_import_witness') \gexec
        ",
        with_parents()
    )
}

/// A query for the `name` and `seal` of each table. One that can hold a `regrole` or the like has none, since such
/// a value goes by a name outside it.
fn seals(witnesses: &str) -> String {
    format!(
        "WITH RECURSIVE within (whole, part) AS (
             SELECT oid, unnest(ARRAY[typelem, typbasetype]) FROM pg_type
             UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE attnum > 0 AND reltype <> 0
             UNION ALL SELECT unnest(ARRAY[rngtypid, rngmultitypid]), rngsubtype FROM pg_range),
         naming (oid) AS (
             SELECT oid FROM pg_type WHERE oid < 16384 AND typname ~ '^(reg|aclitem)'
             UNION SELECT whole FROM within JOIN naming ON part = naming.oid),
         types (digest) AS (
             SELECT md5(concat(string_agg(it, ' ' ORDER BY it))) FROM (
                 SELECT concat(e.oid, ':', e.xmin) FROM pg_enum e JOIN pg_type t ON t.oid = enumtypid
                 WHERE NOT pg_is_other_temp_schema(typnamespace)
                 UNION ALL SELECT concat(attrelid, ':', attnum, ':', a.xmin)
                 FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = reltype
                 WHERE c.oid >= 16384 AND attnum > 0 AND relpersistence <> 't' AND (
                     t.oid IN (SELECT atttypid FROM pg_attribute UNION SELECT typbasetype FROM pg_type UNION SELECT rngsubtype FROM pg_range)
                     OR typarray IN (SELECT atttypid FROM pg_attribute UNION SELECT typbasetype FROM pg_type))) parts (it))
         SELECT c.oid::bigint, format('%I.%I', nspname, relname) AS name, md5(concat_ws(' ', c.oid, relfilenode, (
                    SELECT concat(array_agg(xmin ORDER BY attnum), CASE WHEN max(atttypid) >= 16384 THEN (TABLE types) END)
                    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0)) || {witnesses}
                    || CASE WHEN c.reltype NOT IN (TABLE naming) THEN '' END) AS seal
         FROM pg_namespace n, {USERS_TABLES} AND n.oid = relnamespace AND nspname <> 'tidemark_import'"
    )
}

pub fn sources_seals() -> String {
    seals("''")
}

/// A table that lacks a witness has no seal.
pub fn copys_seals() -> String {
    seals(
        "(WITH RECURSIVE line (oid) AS (SELECT c.oid UNION SELECT inhparent FROM pg_inherits JOIN line ON inhrelid = line.oid)
          SELECT CASE WHEN count(*) = count(t.oid) THEN string_agg(concat_ws(':', t.oid, t.xmin, f.xmin, (
                     SELECT count(*) FROM tidemark_import.witnessed WHERE relation = line.oid)), ' ' ORDER BY line.oid) END
          FROM line LEFT JOIN (pg_trigger t JOIN pg_proc f ON f.oid = tgfoid AND proname = 'witness')
               ON tgrelid = line.oid AND tgname = 'tidemark_import_witness' AND tgenabled = 'A')
         || (SELECT xmin::text FROM pg_event_trigger WHERE evtname = 'tidemark_import_witness' AND evtenabled = 'A')",
    )
}

/// A query for one digest of all the copy's seals.
pub fn seal_of_all() -> String {
    format!(
        "SELECT md5(concat(string_agg(concat(oid, name, seal), ' ' ORDER BY oid))) AS name FROM ({}) each",
        copys_seals()
    )
}

/// Statements that end the witnesses' work. They fail unless the seals are as they were. The tables must be locked.
pub fn end(seal_of_all_before: &str) -> String {
    format!(
        "SELECT FROM ({}) now WHERE CASE WHEN name <> {} THEN 'the copy was changed while it was compared' END::int > 0;
         DROP FUNCTION IF EXISTS tidemark_import.witness, tidemark_import.witness_parents CASCADE;",
        seal_of_all(),
        literal(seal_of_all_before)
    )
}

#[derive(Deserialize)]
pub struct Sealed {
    pub oid: u32,
    pub name: String,
    pub seal: Option<String>,
}

pub fn by_name(seals: Vec<Sealed>) -> BTreeMap<String, String> {
    seals.into_iter().filter_map(|it| Some((it.name, it.seal?))).collect()
}

/// Begins to witness in a draft, and gives its seals.
pub async fn begin(draft: &Server) -> Result<Vec<Sealed>> {
    draft.execute(&format!("{AS_REPLICA} BEGIN; {CREATE} {} COMMIT", add_witnesses())).await?;
    draft.query(&copys_seals()).await
}

/// A copy that an earlier release made has no proofs, and may not be private.
pub async fn upgrade(copy: &Server) -> Result<()> {
    let script = format!(
        "{AS_REPLICA} BEGIN; SELECT to_regclass('tidemark_import.proofs') IS NULL AND NOT is_cut_over AS is_old
         FROM tidemark_import.progress \\gset\n\\if :is_old\n{WHILE_READ_ONLY} {CREATE} {WIDEN_ORIGIN} {}\n\\endif\n{KEEP_PRIVATE} COMMIT",
        add_witnesses()
    );
    copy.execute(&script).await.map(drop)
}

pub struct Proof {
    pub rows: i64,
    pub sources_seal: String,
    pub seal: String,
}

/// Statements that record the outcome of a comparison, which covers the batches before that one.
///
/// A command that was suspended must not put an earlier proof in the place of one whose history is gone.
pub fn record(table: &str, batch: u64, proof: Option<&Proof>) -> String {
    let proof = proof.map_or("NULL, NULL, NULL".to_owned(), |it| {
        format!("{}, {}, {}", it.rows, literal(&it.sources_seal), literal(&it.seal))
    });
    let table = literal(table);
    format!(
        "INSERT INTO tidemark_import.proofs AS old VALUES ({table}, {batch}, {proof}) ON CONFLICT (relation)
         DO UPDATE SET (batch, rows, sources_seal, seal) = ROW({batch}, {proof}) WHERE old.batch <= {batch};
         DELETE FROM tidemark_import.changed WHERE relation = {table} AND batch < {batch};\n"
    )
}
