//! Copying where each sequence stands.
//!
//! Only a query reads that, and its planner runs what is named by the indexes of any table that has taken the
//! sequence's name. So the query is prepared, which plans nothing, and its locks then tell what it has bound.
//! PostgreSQL would bind the names anew after a change, so by then the query no longer parses.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::server::{Server, as_json, literal};
use crate::snapshot::require_same_table;

/// Each takes a lock, and a branch of the query.
const AT_ONCE: usize = 100;
/// A change to any schema makes the query fail.
const ATTEMPTS: u32 = 5;

/// An extension says itself which of its sequences are dumped. A standby has no value for one that is unlogged.
pub const LISTING: &str = "
    SELECT c.oid::bigint, format('%I.%I', nspname, relname) AS name
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'S' AND nspname !~ '^(pg_|information_schema$)' AND NOT EXISTS (
        SELECT FROM pg_depend JOIN pg_extension e ON e.oid = refobjid
        WHERE classid = 'pg_class'::regclass AND objid = c.oid AND deptype = 'e'
          AND c.oid <> ALL (coalesce(extconfig, '{}')))
      AND NOT (relpersistence = 'u' AND pg_is_in_recovery())
    ORDER BY c.oid";

#[derive(Deserialize)]
pub struct Sequence {
    oid: u32,
    name: String,
}

#[derive(Deserialize)]
struct Position {
    oid: u32,
    last_value: i64,
    is_called: bool,
}

/// Gives each one's name, and a statement that puts the copy's where the source's is now.
pub async fn read(source: &Server, sequences: &[Sequence]) -> Result<BTreeMap<String, String>> {
    let mut statements = BTreeMap::new();
    for some in sequences.chunks(AT_ONCE) {
        let query = positions_query(some);
        let mut answer = source.execute(&query).await;
        for _ in 1..ATTEMPTS {
            if answer.is_err() {
                answer = source.execute(&query).await;
            }
        }
        let answer = answer.context("cannot read the sequences, or their schemas keep changing")?;
        let positions: Vec<Position> = serde_json::from_slice(&answer)?;
        let positions: HashMap<_, _> = positions.iter().map(|it| (it.oid, it)).collect();
        for Sequence { oid, name } in some {
            let Position { last_value, is_called, .. } =
                positions.get(oid).with_context(|| format!("{name} has no value"))?;
            let set = format!(
                "SELECT WHERE setval({}, {last_value}, {is_called}) IS NULL;\n",
                literal(name)
            );
            statements.insert(name.clone(), set);
        }
    }
    Ok(statements)
}

fn positions_query(sequences: &[Sequence]) -> String {
    let select = |Sequence { name, .. }: &Sequence| {
        format!("SELECT tableoid::bigint AS oid, last_value, is_called FROM {name}")
    };
    let all = Vec::from_iter(sequences.iter().map(select)).join(" UNION ALL ");
    let oids = Vec::from_iter(sequences.iter().map(|it| it.oid.to_string())).join(",");
    let check = require_same_table(&format!(
        "('{{{oids}}}' = array(SELECT DISTINCT relation FROM pg_locks
                               WHERE pid = pg_backend_pid() AND relation >= 16384 ORDER BY 1))"
    ));
    let query = as_json(&format!("SELECT * FROM ({all}) each WHERE '{{NULL}}'::int[] IS NOT NULL"));
    format!(
        "BEGIN READ ONLY; SET lock_timeout = '10s'; PREPARE positions AS {query}
         {check}; SET array_nulls = off; EXECUTE positions; COMMIT"
    )
}
