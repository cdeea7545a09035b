//! Checking that an index has the entries that those who write its table would have made.
//!
//! A function may be declared immutable and depend on a setting all the same. An index cannot be built under a
//! user's path, or under each role's settings. So its expressions are computed under those, and must give the same.
//! The shim holds each function to its word in a `COPY TO`, so a user gains nothing by choosing a path.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::draft::CONVENTIONS;
use crate::roles::SETTINGS;
use crate::server::{Server, literal};

/// With the conventions, all that change what an expression means. A name with a dot is an application's or an extension's.
const MEANINGS: &str = "search_path|lc_monetary|lc_numeric|lc_time|xmloption|array_nulls|\
    standard_conforming_strings|transform_null_equals|quote_all_identifiers|(?!\"?tidemark[.])[^ ]+[.][^ ]+";
/// Each takes a scan of the table.
const VARIANTS_MAX: usize = 16;
const AS_BUILT: &str = "RESET ALL; SET max_parallel_workers_per_gather = 0;";
const DEFAULT_PATH: &str = "SET search_path = \"$user\", public;";

/// A setting that sessions in the copy will begin with.
#[derive(Deserialize)]
pub struct Stored {
    role: Option<String>,
    /// The higher one counts.
    rank: u8,
    clause: String,
}

impl Stored {
    pub async fn in_database(server: &Server, oid: i64) -> Result<Vec<Stored>> {
        let query = format!(
            "SELECT rolname AS role, 2 * (setrole <> 0)::int + (setdatabase <> 0)::int AS rank, clause
             FROM ({SETTINGS}) setting LEFT JOIN pg_roles r ON r.oid = setrole
             WHERE setdatabase IN (0, '{oid}') AND rolcanlogin IS NOT false
               AND clause ~* '^SET \"?({CONVENTIONS}|{MEANINGS})\"? TO ' ORDER BY n"
        );
        server.query(&query).await
    }
}

#[derive(Deserialize)]
struct Index {
    oid: u32,
    name: String,
    /// The roles that have stored settings, and may write its table.
    writers: Vec<String>,
}

/// The indexes that call a function that is not compiled.
fn listing(roles: &str) -> String {
    format!(
        r"WITH roles AS MATERIALIZED (SELECT oid, rolname FROM pg_roles WHERE rolname = ANY (ARRAY[{roles}]::name[]))
        SELECT indexrelid::bigint AS oid, indexrelid::regclass::text AS name, array(
            SELECT rolname FROM roles r WHERE has_any_column_privilege(r.oid, indrelid, 'INSERT, UPDATE')
                OR has_any_column_privilege(r.oid, pg_partition_root(indrelid), 'INSERT, UPDATE') ORDER BY 1) AS writers
        FROM pg_index JOIN pg_class c ON c.oid = indrelid
        WHERE relkind <> 'p' AND relispopulated AND EXISTS (
            SELECT FROM regexp_matches(concat(indexprs, indpred), 'funcid (\d+)', 'g') called
            JOIN pg_proc p ON p.oid = called[1]::oid JOIN pg_language l ON l.oid = prolang
            WHERE p.oid >= 16384 AND lanname NOT IN ('c', 'internal'))"
    )
}

/// Of the entries that the index would have. Any path may be in force, so every name has its schema.
///
/// The shim holds no function in a worker, or in an estimate for a `WHERE`, or as it plans a scan that is not in a subquery.
async fn digest(target: &Server, index: &Index, settings: &str) -> Result<Vec<u8>> {
    let script = format!(
        "{AS_BUILT} {settings}
         SELECT pg_catalog.format(
             'COPY (SELECT pg_catalog.sum(pg_catalog.hashtextextended(pg_catalog.md5(entry), 0)) FROM (
                  SELECT CASE WHEN %s THEN pg_catalog.record_send(ROW(ctid, %s)) END FROM ONLY %s) entries (entry)) TO STDOUT',
             coalesce(pg_catalog.pg_get_expr(indpred, indrelid), 'true'),
             coalesce(pg_catalog.pg_get_expr(indexprs, indrelid), '0'), indrelid::pg_catalog.regclass)
         FROM pg_catalog.pg_index WHERE indexrelid OPERATOR(pg_catalog.=) '{}' \\gexec\n",
        index.oid
    );
    target.execute(&script).await
}

pub async fn check(
    target: &Server,
    mut stored: Vec<Stored>,
    jobs: usize,
    tell: &dyn Fn(&str),
) -> Result<()> {
    stored.sort_by_key(|setting| setting.rank);
    let (mut of_all, mut of_role) = (DEFAULT_PATH.to_owned(), BTreeMap::<_, String>::new());
    for Stored { role, clause, .. } in stored {
        *role.map_or(&mut of_all, |role| of_role.entry(role).or_default()) += &format!("{clause};");
    }
    let roles = Vec::from_iter(of_role.keys().map(|role| literal(role))).join(", ");
    let check = async |index: Index| {
        let name = &index.name;
        let writers =
            index.writers.iter().map(|role| (format!("the role {role}"), &*of_role[role]));
        let mut seen = HashSet::new();
        let variants = [("the database".to_owned(), "")].into_iter().chain(writers);
        let variants = Vec::from_iter(variants.filter(|(_, settings)| seen.insert(*settings)));
        let built = digest(target, &index, "").await.ok();
        let mut is_compared = built.is_some() && variants.len() <= VARIANTS_MAX;
        for (whose, settings) in variants.iter().take(VARIANTS_MAX).filter(|_| built.is_some()) {
            let found = digest(target, &index, &format!("{of_all}{settings}")).await.ok();
            is_compared &= found.is_some();
            // One that changes by itself, as with the time, is no better at the source.
            if found.is_some() && found != built && digest(target, &index, "").await.ok() == built {
                bail!(
                    "the index {name} would give wrong rows, since a function that it calls depends on the \
                     path or the settings of {whose}; give that function its own by ALTER FUNCTION ... SET, \
                     or drop the index for now"
                );
            }
        }
        if !is_compared {
            tell(&format!(
                "Whether the index {name} depends on a stored setting cannot be checked."
            ));
        }
        Ok(())
    };
    let indexes = target.query::<Index>(&listing(&roles)).await?;
    stream::iter(indexes).map(check).buffer_unordered(jobs).try_collect().await
}
