//! Finds PostgreSQL's own functions and views that were changed at the source. No dump has them.
//!
//! Releases differ in these, and a minor update leaves them as they were. So only those that were written after `initdb` are compared.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Deserialize;

use crate::members::{BODY, NAME};
use crate::server::Server;

/// `initdb` makes its last type after all functions and views. Freezing keeps a row's `xmin`.
/// Release notes have had administrators replace the views that are left out.
pub const IS_RENEWED: &str = "
    written::text::bigint > (SELECT xmin::text::bigint FROM pg_type WHERE oid < 16384 ORDER BY oid DESC LIMIT 1)
    AND word NOT IN ('pg_stats_ext', 'pg_stats_ext_exprs', 'pg_user_mappings')";

/// Of those that meet the `condition`. What only the planner goes by, such as a cost, is no part of a definition.
pub fn listing(condition: &str) -> String {
    format!(
        "SELECT {NAME} AS name, current_setting('server_version_num')::int / 10000 AS major,
                proacl IS NOT NULL AND lanname IN ('internal', 'c', 'sql') AND NOT prosecdef AND proconfig IS NULL AS may_be_as_made,
                (lanname = 'internal' OR lanname IN ('c', 'sql') AND (proleakproof OR procost NOT IN (1, 100)))
                    AND NOT prosecdef AND proconfig IS NULL AND p.oid IS NOT NULL AS may_be_tuned,
                md5(CASE WHEN p.oid IS NULL THEN pg_get_viewdef(object)
                         ELSE concat_ws(' ', lanname, {BODY}, prosecdef, proconfig, proisstrict, provolatile, pg_get_expr(proargdefaults, 0)) END) AS definition
         FROM (SELECT tableoid, oid, proname, xmin FROM pg_proc WHERE oid < 16384
               UNION ALL SELECT c.tableoid, c.oid, relname, r.xmin FROM pg_class c JOIN pg_rewrite r ON ev_class = c.oid AND rulename = '_RETURN'
               WHERE relkind = 'v' AND relnamespace IN (to_regnamespace('pg_catalog'), to_regnamespace('information_schema'))
                 AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e'))
         ) objects (class, object, word, written)
         LEFT JOIN pg_proc p ON (p.tableoid, p.oid) = (class, object) LEFT JOIN pg_language l ON l.oid = prolang,
         pg_identify_object(class, object, 0) named WHERE {condition}"
    )
}

#[derive(Deserialize)]
pub struct Builtin {
    name: String,
    major: u32,
    /// A grant writes a function's row anew too, so only the same major version can tell more.
    may_be_as_made: bool,
    /// So does a cost or `LEAKPROOF`.
    may_be_tuned: bool,
    definition: String,
}

/// The names of those that the copy lacks, or has otherwise.
pub async fn changed(renewed: &[Builtin], copy: &Server) -> Result<Vec<String>> {
    if renewed.is_empty() {
        return Ok(Vec::new());
    }
    let kept = copy.query::<Builtin>(&listing("true")).await?;
    let major = kept.first().map(|it| it.major);
    let kept = BTreeMap::from_iter(kept.iter().map(|it| (&it.name, it)));
    let is_changed = |it: &&Builtin| match kept.get(&it.name) {
        _ if it.may_be_tuned && major != Some(it.major) => false,
        Some(twin) if twin.major == it.major || !it.may_be_as_made => {
            twin.definition != it.definition
        }
        _ => !it.may_be_as_made,
    };
    Ok(renewed.iter().filter(is_changed).map(|it| it.name.clone()).collect())
}
