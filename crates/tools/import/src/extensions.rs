//! Keeping the names of extensions' tables while `pg_dump` reads their rows.
//!
//! It reads them by name, and by a query if the extension has a condition for them. The planner would run what
//! is named by the indexes of any table that had taken the name.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::Name;
use crate::server::{Server, as_json, ask, literal};
use crate::snapshot::{IS_READERS, require_same_table};

/// Only a superuser can lock a schema's row, and so keep its name.
pub fn listing() -> String {
    format!(
        "SELECT c.oid::bigint, format('%I.%I', nspname, relname) AS name, n.oid::bigint AS schema,
                n.xmin::text AS schema_version, relfilenode::bigint AS file,
                can_lock AND NOT ({IS_READERS}) AS locks_schema,
                condition = '' OR {IS_READERS} OR can_lock AND pg_has_role(relowner, session_user, 'MEMBER') AS is_safe
         FROM pg_extension, unnest(extconfig, extcondition) dumped (relation, condition)
         JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace,
              (SELECT rolsuper AND NOT pg_is_in_recovery() FROM pg_roles WHERE rolname = current_user) reader (can_lock)
         WHERE relkind = 'r'"
    )
}

#[derive(Deserialize)]
pub struct ExtensionTable {
    oid: u32,
    name: String,
    schema: u32,
    /// A name that passes and comes back leaves another.
    schema_version: String,
    /// A table that is truncated or rewritten gets another, which looks empty to the snapshot.
    file: u32,
    locks_schema: bool,
    is_safe: bool,
}

pub async fn keeping_names(
    source: &Server,
    tables: &[ExtensionTable],
    dump: impl Future<Output = Result<()>>,
) -> Result<()> {
    if tables.is_empty() {
        return dump.await;
    }
    let mut locks = "BEGIN ISOLATION LEVEL READ COMMITTED; SET lock_timeout = '10s';".to_owned();
    let mut checks = String::new();
    for ExtensionTable { oid, name, schema, schema_version, file, locks_schema, is_safe } in tables
    {
        ensure!(
            is_safe,
            "reading the extension's table {name} could run a user's function with another's rights; \
             import as the role that owns it or its schema, or as a superuser from a primary if it is a superuser's"
        );
        if *locks_schema {
            locks += &format!(
                "SELECT FROM (SELECT FROM pg_namespace WHERE oid = {schema} FOR SHARE) it OFFSET 1;"
            );
        }
        locks += &format!("LOCK ONLY {name} IN ACCESS SHARE MODE;");
        checks += &require_same_table(&format!(
            "EXISTS (SELECT FROM pg_class WHERE oid = {}::regclass AND oid = {oid} AND relnamespace = {schema})",
            literal(name)
        ));
        let changed = format!("{name} or its schema has changed since the import began; try again");
        checks += &format!(
            ";\nSELECT WHERE CASE WHEN NOT EXISTS (
                 SELECT FROM pg_class c, pg_namespace n WHERE c.oid = {oid} AND relfilenode = '{file}'
                 AND n.oid = {schema} AND ({locks_schema} OR n.xmin = '{schema_version}')) THEN {} END::int > 0;\n",
            literal(&changed)
        );
    }
    checks += &as_json("SELECT 'kept' AS name");
    let what = "cannot read an extension's table";
    let (keeper, _) = ask::<Name>(source.psql(&[])?, &(locks + &checks)).await.context(what)?;
    dump.await?;
    ask::<Name>(keeper, &checks).await.context(what).map(drop)
}
