//! Answers the request for a table.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use rows::Database;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::client::{Client, Reader};
use super::warehouse::Source;
use super::{Answer, Refusal, Shared, bad_request, cuts, made, not_found};

pub struct Loaded {
    pub metadata: Value,
    pub location: String,
    /// What the client needs to know to read its files.
    pub config: Map<String, Value>,
}

#[derive(Deserialize)]
pub struct TableQuery {
    /// `all`, or `refs` for only those that a branch or a tag names.
    snapshots: Option<String>,
}

pub async fn table(
    State(catalog): Shared,
    Path((prefix, schema, name)): Path<(String, String, String)>,
    Query(query): Query<TableQuery>,
    reader: Reader,
) -> Answer {
    let opened = catalog.open(&prefix, &reader).await?;
    let why = || no_such_table(&schema, &name, &format!("no such table at {}", opened.position()));
    let found = opened.database.table(&schema, &name).ok_or_else(why)?;
    if found.columns.is_empty() {
        let why = "it has no columns, and other engines cannot read such a table";
        return Err(no_such_table(&schema, &name, why));
    }
    if let Some(twin) = twin(&opened.database, found).filter(|_| reader.client != Client::PyIceberg)
    {
        let why = format!(
            "{schema}.{name}: its name differs only in case from {}.{}, and other engines read one \
             for the other; rename either",
            twin.schema, twin.name
        );
        return Err(bad_request(why));
    }
    let Loaded { mut metadata, location, config } = match &opened.source {
        Source::Bucket(served) => {
            cuts::load(&catalog, served, &opened.database, found, reader.client).await?
        }
        Source::Node(moment, timing) => {
            made::load(&catalog, moment, *timing, found, &reader).await?
        }
    };
    if query.snapshots.is_some_and(|which| which.eq_ignore_ascii_case("refs")) {
        metadata["snapshots"] = json!([metadata["snapshots"][0].take()]);
    }
    Ok(Json(json!({"metadata-location": location, "metadata": metadata, "config": config})))
}

/// Whether or not the schema exists. Only after this error does Java's client take a name such as
/// `t.snapshots` for a metadata table.
pub fn no_such_table(schema: &str, name: &str, why: &str) -> Refusal {
    not_found("NoSuchTableException", format!("{schema}.{name}: {why}"))
}

/// DuckDB and Spark keep the tables that they have loaded by their names, without regard to case.
fn twin<'a>(database: &'a Database, table: &rows::Table) -> Option<&'a Arc<rows::Table>> {
    let (schema, name) = (table.schema.to_lowercase(), table.name.to_lowercase());
    let mut others = database.tables.values().filter(|other| other.id != table.id);
    others.find(|other| other.name.to_lowercase() == name && other.schema.to_lowercase() == schema)
}
