//! Finds the values that their text would not bring back.
//!
//! Rows travel as text, and are read back as text, which cannot show what the printing has dropped. So the
//! source itself prints each doubtful value, reads it again, and compares the two.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;

use crate::snapshot::{HOW_TO_PLAN, Snapshot, Table};

/// The cast, if any, that gives an attribute's `xml` as it is stored. Printing it drops a declaration and a newline.
///
/// No user can define these two casts, nor any from a domain.
pub const EXACT_CAST: &str = "coalesce((
    WITH RECURSIVE casts (type, suffix) AS (
        VALUES ('xml'::regtype::oid, '::text'), ('xml[]'::regtype::oid, '::text[]')
        UNION ALL SELECT t.oid, suffix FROM casts JOIN pg_type t ON typbasetype = type)
    SELECT jsonb_object_agg(type::text, suffix) FROM casts) ->> atttypid::text, '')";

/// Whether the type `t` is known to print less than it holds. A `seg` is rounded, and a `tsquery` loses parentheses.
pub const IS_LOSSY: &str = "typtype = 'b' AND typname IN ('xml', 'seg', 'tsquery')";

/// Common types of extensions that print all that they hold, and so are spared the scan.
const EXACT_TYPES: &str = "'citext', 'hstore', 'ltree', 'geometry', 'geography', 'vector', \
    'halfvec', 'sparsevec', 'raster', 'cube'";

/// For `FROM`: each type `t` within each column `name` of each `relation`, and the `expression` that gives its values.
pub fn parts(version: u32) -> String {
    let multirange = if version >= 140000 { "rngmultitypid" } else { "0::oid" };
    format!(
        "(WITH RECURSIVE parts (relation, name, is_cast, type, expression) AS (
            SELECT attrelid, attname, {EXACT_CAST} <> '', atttypid, quote_ident(attname) COLLATE \"C\"
            FROM pg_attribute JOIN pg_class c ON c.oid = attrelid JOIN pg_type t ON t.oid = atttypid
            WHERE relkind IN ('r', 'm') AND c.oid >= 16384 AND attnum > 0
              AND (typtype <> 'b' OR t.oid >= 16384 OR typelem <> 0 OR {IS_LOSSY})
            UNION ALL SELECT relation, name, is_cast, inner_type, inner_expression FROM parts JOIN pg_type t ON t.oid = type, LATERAL (
                SELECT typbasetype, expression WHERE typtype = 'd'
                UNION ALL SELECT typelem, format('unnest(%s)', expression) WHERE typtype = 'b' AND typelem <> 0 AND typlen = -1
                UNION ALL SELECT atttypid, format('(%s).%I', expression, attname)
                          FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
                UNION ALL SELECT rngtypid, format('unnest(%s)', expression) FROM pg_range WHERE {multirange} = type
                UNION ALL SELECT rngsubtype, format('%s(%s)', bound, expression)
                          FROM pg_range, (VALUES ('lower'), ('upper')) bounds (bound) WHERE rngtypid = type
            ) within (inner_type, inner_expression))
         TABLE parts) parts JOIN pg_type t ON t.oid = type"
    )
}

/// A query for each [`Part`].
pub fn listing(version: u32) -> String {
    format!(
        "SELECT relation::bigint AS table, format('%s.%I', relation::regclass, name) AS column, expression, is_cast,
                t.oid IN (
                    SELECT opcintype FROM pg_opclass JOIN pg_am method ON method.oid = opcmethod WHERE opcdefault AND amname = 'btree') AS has_order
         FROM {}
         WHERE {IS_LOSSY} OR typtype = 'b' AND t.oid >= 16384 AND typinput <> 'array_in'::regproc AND typname NOT IN ({EXACT_TYPES})
         ORDER BY 2",
        parts(version)
    )
}

/// Values of one doubtful type, within one column.
#[derive(Deserialize)]
pub struct Part {
    table: u32,
    /// With its table.
    column: String,
    expression: String,
    /// See [`EXACT_CAST`].
    is_cast: bool,
    /// Without one it has no `=`, so its bytes are compared.
    has_order: bool,
}

/// Fails if the source has a value that would be another in the copy.
pub async fn require_exact(source: &Snapshot, jobs: usize) -> Result<()> {
    let tables = source.tables.iter().chain(&source.extensions_tables);
    let table_of = |part: &Part| tables.clone().find(|table| table.oid == part.table);
    let parts = source.parts.iter().filter_map(|part| Some((part, table_of(part)?)));
    // `pg_dump` reads an extension's table, with no cast.
    let parts = parts.filter(|(part, table)| {
        !part.is_cast || !table.is_safe_to_plan || table.extensions_filter.is_some()
    });
    let check = async |(part, table): (&Part, &Table)| {
        let column = &part.column;
        ensure!(
            table.is_safe_to_plan,
            "the values of {column} may change unless a query reads them, which could run a user's function \
             with another's rights; {HOW_TO_PLAN}"
        );
        let changes = source.decide(table, "", &part.query(table)).await;
        let changes = changes.with_context(|| format!("cannot check the values of {column}"))?;
        Ok((changes != "false").then(|| column.clone()))
    };
    let changing: Vec<_> = stream::iter(parts).map(check).buffered(jobs).try_collect().await?;
    let changing = Vec::from_iter(BTreeSet::from_iter(changing.into_iter().flatten()));
    ensure!(
        changing.is_empty(),
        "the copy would have other values than the source in these columns: {}; PostgreSQL prints \
         them with a loss, so set them at the source to what it prints, or give them another type",
        changing.join(", ")
    );
    Ok(())
}

impl Part {
    /// Gives whether any would change.
    ///
    /// It names no type, since a user could put a domain under that name. `coalesce` takes a value out of its
    /// domain, whose check would run, and `jsonb_populate_record` calls the input function.
    fn query(&self, table: &Table) -> String {
        let equals = if self.has_order { "record_eq" } else { "record_image_eq" };
        let row = "ROW(coalesce(part, NULL))";
        format!(
            "SELECT EXISTS (SELECT FROM (SELECT {} FROM ONLY {} {}) parts (part) WHERE CASE WHEN part IS NOT NULL
                 THEN NOT {equals}({row}, jsonb_populate_record({row}, jsonb_build_object('f1', concat(part)))) END)::text",
            self.expression, table.name, table.extensions_filter.as_deref().unwrap_or_default()
        )
    }
}
