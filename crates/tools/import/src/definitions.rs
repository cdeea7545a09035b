//! Finds the definitions that mean something else once they are printed and read again.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::server::Server;
use crate::values::IS_LOSSY;

/// The catalogs, and their columns that hold a parsed expression. Older versions lack some.
const STORES: &str = "
    SELECT attrelid::regclass AS catalog, attname AS column FROM pg_attribute
    WHERE atttypid = 'pg_node_tree'::regtype AND attrelid < 10000 AND attname <> 'prqual'";

/// For `WITH RECURSIVE`: the types that can hold a lossy one, and a pattern for the OIDs within their values, which differ in the copy.
/// So do the four bytes before that of a row's type.
const HOLDERS: &str = "
    within (whole, part) AS (
        SELECT oid, unnest(ARRAY[typelem, typbasetype]) FROM pg_type
        UNION ALL SELECT reltype, atttypid FROM pg_attribute JOIN pg_class c ON c.oid = attrelid WHERE reltype >= 16384 AND attnum > 0
        UNION ALL SELECT unnest(ARRAY[rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid]), rngsubtype FROM pg_range r),
    holders (oid) AS (TABLE lossy UNION SELECT whole FROM within JOIN holders ON part = holders.oid),
    oids (pattern) AS (
        SELECT string_agg(concat_ws(',', before, n & 255, n >> 8 & 255, n >> 16 & 255, n >> 24), '|') FROM (
            SELECT oid, '[0-9]+(,[0-9]+){3}' AS before FROM holders
            UNION SELECT oid, NULL FROM pg_enum WHERE enumtypid IN (SELECT part FROM within WHERE whole IN (TABLE holders))
        ) named, int8(named.oid) n WHERE n >= 16384)";

#[derive(Deserialize)]
struct Store {
    catalog: String,
    column: String,
}

#[derive(Deserialize)]
struct Constant {
    /// The definition that has it.
    name: String,
    digest: String,
}

/// Those of the types that print less than they hold.
pub struct Constants(Vec<Constant>);

impl Constants {
    /// A tree prints each byte as a `char`, whose sign depends on the machine. No dump has what is temporary.
    pub async fn of(server: &Server) -> Result<Constants> {
        let select = |Store { catalog, column }| {
            format!(
                "SELECT {}, {column}::text FROM {catalog}",
                match &*catalog {
                    "pg_index" => "'pg_class'::regclass::oid, indexrelid",
                    "pg_partitioned_table" => "'pg_class'::regclass::oid, partrelid",
                    _ => "tableoid, oid",
                }
            )
        };
        let trees =
            Vec::from_iter(server.query(STORES).await?.into_iter().map(select)).join(" UNION ALL ");
        let query = format!(
            r"WITH RECURSIVE lossy AS (SELECT oid FROM pg_type WHERE {IS_LOSSY}), {HOLDERS}
              SELECT concat(pg_describe_object(class, object, 0)) AS name,
                     md5(CASE WHEN found[1]::oid IN (TABLE lossy) THEN bytes
                              ELSE regexp_replace(bytes, concat('\m(', (TABLE oids), ')\M'), '', 'g') END) AS digest
              FROM ({trees}) trees (class, object, tree),
                   regexp_matches(tree, ':consttype (\d+) [^}}]*:constvalue \d+ \[ ([-\d ]*) \]', 'g') found,
                   LATERAL (SELECT array(SELECT byte & 255 FROM unnest(string_to_array(found[2], ' ')::int[]) byte)::text) its (bytes)
              WHERE object >= 16384 AND CASE WHEN found[1]::oid IN (TABLE holders)
                  THEN (pg_identify_object_as_address(class, object, 0)).object_names[1] !~ '^pg_temp' END"
        );
        server.query(&query).await.map(Constants)
    }

    pub async fn require_in(&self, copy: &Server) -> Result<()> {
        let kept =
            BTreeSet::from_iter(Constants::of(copy).await?.0.into_iter().map(|it| it.digest));
        let changed = self.0.iter().filter(|it| !kept.contains(&it.digest));
        let changed = Vec::from_iter(BTreeSet::from_iter(changed.map(|it| &*it.name)));
        ensure!(
            changed.is_empty(),
            "the copy would have other constants than the source in: {}; PostgreSQL prints an xml, seg or \
             tsquery with a loss, so write each as a cast from text",
            changed.join(", ")
        );
        Ok(())
    }
}
