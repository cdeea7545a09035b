//! Finds the definitions that mean something else once they are printed and read again.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde::Deserialize;

use crate::Name;
use crate::server::{Server, literal};
use crate::values::IS_LOSSY;

/// The catalogs, and their columns that hold a parsed expression. Older versions lack some.
const STORES: &str = "
    SELECT attrelid::regclass AS catalog, attname AS column FROM pg_attribute
    WHERE atttypid = 'pg_node_tree'::regtype AND attrelid < 10000 AND attname <> 'prqual'";

/// Each definition that can hold a query or a constant, as it is printed.
const TEXTS: &str = "
    SELECT tableoid, oid, pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, concat(pg_get_function_arguments(oid), ' ', pg_get_function_sqlbody(oid)) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) FROM pg_policy
    UNION ALL SELECT tableoid, oid, pg_get_expr(adbin, adrelid) FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'";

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
    /// A tree prints each byte as a `char`, whose sign depends on the machine.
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
            r"SELECT pg_describe_object(class, object, 0) AS name,
                     md5(array(SELECT byte & 255 FROM unnest(string_to_array(found[2], ' ')::int[]) byte)::text) AS digest
              FROM ({trees}) trees (class, object, tree),
                   regexp_matches(tree, ':consttype (\d+) [^}}]*:constvalue \d+ \[ ([-\d ]*) \]', 'g') found
              WHERE object >= 16384 AND found[1]::oid IN (SELECT oid FROM pg_type WHERE {IS_LOSSY})"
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

/// A list of aliases, and a row's constant, go by the places of the columns, which these tables have changed.
pub async fn require_none_by_place(reordered: &[String], copy: &Server) -> Result<()> {
    if reordered.is_empty() {
        return Ok(());
    }
    let query = format!(
        r#"SELECT format('%s uses %s', pg_describe_object(class, object, 0), heir) AS name
           FROM ({TEXTS} OFFSET 0) texts (class, object, text), unnest(ARRAY[{}]) heir, regexp_replace(heir, '\W', '\\\&', 'g') pattern
           WHERE text ~ (pattern || ' (\w+|("[^"]*")+)\(') OR text ~ ('\x27::' || pattern || '(?!\w)')"#,
        Vec::from_iter(reordered.iter().map(|it| literal(it))).join(", ")
    );
    let users = Vec::from_iter(copy.query::<Name>(&query).await?.into_iter().map(|it| it.name));
    ensure!(
        users.is_empty(),
        "these go by the places of columns that come in another order, so drop them for now: {}",
        users.join("; ")
    );
    Ok(())
}
