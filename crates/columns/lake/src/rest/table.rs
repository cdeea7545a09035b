//! Loads a table: its snapshot in the cut that is served, or why other engines cannot have it.

use std::sync::Arc;

use anyhow::anyhow;
use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, header};
use base::Lsn;
use rows::{Database, TableId, TableKind};
use serde::Deserialize;
use serde_json::{Value, json};

use super::pinned::Pin;
use super::served::Served;
use super::{
    Answer, Catalog, Refusal, Shared, bad_request, database, decimals, not_found, unavailable,
};
use crate::cut::{Cut, Stamp};
use crate::data_file::Form;
use crate::iceberg::{Currency, History, Schema, with_stand_ins};
use crate::scales::Digits;

/// Marks a table that is older than the newest cut, with that cut's position.
const HELD_BACK: &str = "tidemark.held-back-from";

/// A time by which all that a snapshot has was committed.
const AS_OF: &str = "tidemark.as-of";

/// Python's dates begin here, and pyiceberg could not list a table's history if that began earlier.
const YEAR_ONE_MS: i64 = -62_135_596_800_000;

const LONG_HELD_BACK: &str = "some partition or heir has long been behind; read each of them";
const REDEFINED: &str = "it is still being written, and its last snapshot is from before it was \
    renamed, altered or rewritten; try again";
const LACKS_A_PART: &str = "it is still being written, and its last snapshot may lack its part of a \
    transaction that other tables show; try again";
const MISREAD: &str = "an older version wrote it, and other engines might misread it; it is being \
    checked or written anew, and `tidemark checkpoint` waits for that";
const NOT_AT_THE_PIN: &str = "it was still being written at this client's position; connect to the \
    catalog again";
const NOT_EXPORTED: &str = "its snapshot is still being written; try again";
const NO_STAND_IN: &str = "is not served under its name, and this engine could take another table's \
    column for it; add a text column to the table and VACUUM FULL it, or read it on the analytic endpoint";
const NO_FILE: &str = "no-file-has-this-schema-so-use-the-metadata-in-the-catalogs-answer";
const MISFIT: &str = "its partitions or heirs cannot be one Iceberg table; read each of them";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Client {
    DuckDb,
    PyIceberg,
    /// Iceberg's own library, which Spark uses.
    Java,
    Other,
}

impl Client {
    fn of(headers: &HeaderMap) -> Client {
        let value = |name: &str| headers.get(name).map_or(&[][..], |it| it.as_bytes());
        match value(header::USER_AGENT.as_str()) {
            agent if agent.starts_with(b"duckdb/") => Client::DuckDb,
            agent if agent.starts_with(b"PyIceberg/") => Client::PyIceberg,
            _ if value("x-client-version").starts_with(b"Apache Iceberg ") => Client::Java,
            _ => Client::Other,
        }
    }
}

/// A table as one cut has it.
struct Loaded {
    metadata: Value,
    location: String,
    /// The position of the cut that keeps its files.
    held: Lsn,
}

#[derive(Deserialize)]
pub(super) struct TableQuery {
    /// `all`, or `refs` for only those that a branch or a tag names.
    snapshots: Option<String>,
}

pub(super) async fn table(
    State(catalog): Shared,
    Path((prefix, schema, name)): Path<(String, String, String)>,
    Query(query): Query<TableQuery>,
    headers: HeaderMap,
) -> Answer {
    let ((prefix, pin), client) = (Pin::split(&prefix)?, Client::of(&headers));
    let (cuts, closed) = match pin {
        Some(pin) => (vec![pin.open(&catalog).await?], None),
        None => catalog.served.for_request(client == Client::DuckDb).await.map_err(unavailable)?,
    };
    let now = &cuts[0];
    let (database, found) = find(&now.cut, prefix, &schema, &name)?;
    if let Some(twin) = twin(database, found).filter(|_| client != Client::PyIceberg) {
        let why = format!(
            "{schema}.{name}: its name differs only in case from {}.{}, and other engines read one \
             for the other; rename either",
            twin.schema, twin.name
        );
        return Err(bad_request(why));
    }
    let Loaded { metadata, location, held } = load(&catalog, now, database, found, client).await?;
    if pin.is_some() && database.family(found).iter().any(|it| now.cut.is_held_back(it.id)) {
        return Err(bad_request(format!("{schema}.{name}: {NOT_AT_THE_PIN}")));
    }
    catalog.host.hold(held);

    let mut history = History::new(metadata, now.since);
    for then in cuts[1..].iter().filter(|_| client == Client::DuckDb) {
        let Ok((database, found)) = find(&then.cut, prefix, &schema, &name) else { break };
        // Loading it would read a still earlier cut, which may have expired.
        if database.family(found).iter().any(|member| then.cut.is_held_back(member.id)) {
            break;
        }
        let earlier = load(&catalog, then, database, found, client).await;
        let served = then.since..then.until.unwrap_or(then.since);
        if !earlier.is_ok_and(|earlier| history.add(&earlier.metadata, served)) {
            break;
        }
    }
    let mut metadata = match closed {
        Some(closed) => history.finish(&closed.spent, Some(closed.from)),
        None => history.finish(&[], None),
    };
    if query.snapshots.is_some_and(|which| which.eq_ignore_ascii_case("refs")) {
        metadata["snapshots"] = json!([metadata["snapshots"][0].take()]);
    }
    if client == Client::PyIceberg {
        metadata["snapshot-log"][0]["timestamp-ms"] = YEAR_ONE_MS.into();
    }
    Ok(Json(json!({"metadata-location": location, "metadata": metadata, "config": {}})))
}

fn find<'a>(
    cut: &'a Cut,
    prefix: &str,
    schema: &str,
    name: &str,
) -> Result<(&'a Database, &'a Arc<rows::Table>), Refusal> {
    let database = database(cut, prefix)?;
    let why = || no_such_table(schema, name, &format!("no such table at {}", cut.position));
    Ok((database, database.table(schema, name).ok_or_else(why)?))
}

/// Whether or not the schema exists. Only after this error does Java's client take a name such as
/// `t.snapshots` for a metadata table.
fn no_such_table(schema: &str, name: &str, why: &str) -> Refusal {
    not_found("NoSuchTableException", format!("{schema}.{name}: {why}"))
}

async fn load(
    catalog: &Catalog,
    Served { newest, cut, .. }: &Served,
    database: &Database,
    found: &Arc<rows::Table>,
    client: Client,
) -> Result<Loaded, Refusal> {
    let (schema, name) = (&found.schema, &found.name);
    let missing = |why: &str| no_such_table(schema, name, why);
    if found.columns.is_empty() {
        return Err(missing("it has no columns, and other engines cannot read such a table"));
    }
    let members = database.family(found);
    if let Some(why) = members.iter().find_map(|member| cut.cursor.failure(member.id)) {
        return Err(missing(&format!("it cannot be published at present: {why}")));
    }
    let is_held_back = members.iter().any(|member| cut.is_held_back(member.id));
    // A family's members are not at one position in every cut.
    let source = match cut.families.get(&found.id).and_then(|family| family.whole_at) {
        Some(stamp) if stamp == cut.stamp => cut.clone(),
        // The other half is for the hold to take effect.
        Some(stamp) if stamp < Stamp::ago(catalog.retention / 2) => {
            return Err(unavailable(anyhow!("{schema}.{name}: {LONG_HELD_BACK}")));
        }
        Some(stamp) => catalog.lake.cut_stamped(stamp).await.map_err(unavailable)?,
        None => cut.clone(),
    };
    let snapshot = source.catalog.table(found.id).and_then(|table| source.snapshot(table));
    let (snapshot, groups) = snapshot.ok_or_else(|| match &found.kind {
        TableKind::View(_) => missing("a view has no rows of its own"),
        TableKind::Unavailable(why) => missing(why),
        _ if is_held_back => missing("its first snapshot is still being written"),
        _ => missing(MISFIT),
    })?;
    if members.iter().filter_map(|it| source.tables.get(&it.id)).any(|it| it.is_misread())
        || client == Client::DuckDb && members.iter().any(|it| source.awaits_more_places(it.id))
    {
        return Err(unavailable(anyhow!("{schema}.{name}: {MISREAD}")));
    }
    let files = snapshot.files.as_ref();
    let files = files.ok_or_else(|| unavailable(anyhow!("{schema}.{name}: {NOT_EXPORTED}")))?;
    // The newest cut keeps the one that is served in its place.
    let held = if source.stamp == cut.stamp { newest.position } else { source.position };
    let position = source.snapshot_position(found.id).unwrap_or_default();
    let mut as_of = source.stamp;
    if is_held_back {
        // The name was looked up at the newest cut, and the rows are those of an earlier one.
        let then = catalog.lake.cut_at_or_before(position).await.map_err(unavailable)?;
        if then.position != position || identity(&then, found.id) != identity(cut, found.id) {
            return Err(unavailable(anyhow!("{schema}.{name}: {REDEFINED}")));
        }
        as_of = then.stamp;
        if members.iter().any(|member| cut.lacks_what_is_shown(member.id, position)) {
            return Err(unavailable(anyhow!("{schema}.{name}: {LACKS_A_PART}")));
        }
    }
    let (stored, mut snapshot) = (&snapshot.schema, snapshot.clone());
    let currency = Currency::of(&cut.catalog, found.id);
    // The file has the same names, unless the table has not been written since the currency changed.
    snapshot.schema.name_money(&found.columns, currency);
    // These never read the file in place of the answer.
    let is_fitted = matches!(client, Client::DuckDb | Client::Java);
    for (column, field) in found.columns.iter().zip(&mut snapshot.schema.fields) {
        if is_fitted && Form::of(column, Default::default).decimal().is_some() {
            let written = members.iter().filter_map(|it| source.tables.get(&it.id));
            let digits = written.map(|it| it.digits.get(&column.number).copied());
            let digits = digits.fold(None, Digits::of_both);
            field.kind = decimals::fitted(&field.kind, digits, client);
        }
    }
    let mut metadata =
        snapshot.metadata(&files.manifest_list, &groups, &catalog.warehouse, position);
    // Only these are known to fail on a stand-in. pyiceberg needs none, since it has no subqueries.
    if is_fitted {
        let refuse = |column| {
            let why = format!("{schema}.{name}: column {column} {NO_STAND_IN}");
            bad_request(why)
        };
        let keeps_name = |column: &rows::Column| match Form::of(column, Default::default) {
            Form::Spelled | Form::Bytes => false,
            Form::Cents => currency == Currency::Dollars,
            _ => true,
        };
        let published = database.tables.values().filter(|it| cut.is_published(it.id));
        // DuckDB takes a table's name for its whole row.
        let names = published.flat_map(|table| {
            let columns = table.columns.iter().filter(|it| keeps_name(it));
            columns.map(|it| it.name.as_str()).chain([table.name.as_str()])
        });
        metadata["schemas"][0] =
            with_stand_ins(&snapshot.schema, found, &groups, names, client == Client::DuckDb)
                .map_err(refuse)?;
    }
    let mut mark = |name: &str, value: String| {
        metadata["snapshots"][0]["summary"][name] = value.clone().into();
        metadata["properties"][name] = value.into();
    };
    if is_held_back || newest.export_lag.is_some() {
        mark(HELD_BACK, newest.position.to_string());
        mark(AS_OF, humantime::format_rfc3339_millis(as_of.time()).to_string());
    }
    let location = catalog.warehouse.url(&location(stored, &files.metadata, &metadata));
    Ok(Loaded { metadata, location, held })
}

/// Clients may read the file that an answer names in its place, and Java's ignores a new answer that names the
/// same file. So a file is named only if it has the answer's names for its fields. Otherwise the location is one
/// that does not exist, whose name says why, and which changes with the file and with the names.
fn location(stored: &Schema, key: &str, metadata: &Value) -> String {
    let names = |schema: &Value| {
        let fields = schema["fields"].as_array().into_iter().flatten();
        Value::from_iter(fields.map(|field| field["name"].clone())).to_string()
    };
    let served = names(&metadata["schemas"][0]);
    if served == names(&stored.to_json()) {
        return key.to_owned();
    }
    let stem = key.strip_suffix(".metadata.json").unwrap_or(key);
    format!("{stem}-{:08x}-{NO_FILE}.metadata.json", crc32c::crc32c(served.as_bytes()))
}

/// DuckDB and Spark keep the tables that they have loaded by their names, without regard to case.
fn twin<'a>(database: &'a Database, table: &rows::Table) -> Option<&'a Arc<rows::Table>> {
    let (schema, name) = (table.schema.to_lowercase(), table.name.to_lowercase());
    let mut others = database.tables.values().filter(|other| other.id != table.id);
    others.find(|other| other.name.to_lowercase() == name && other.schema.to_lowercase() == schema)
}

/// What a table is asked for by, and all that can change its rows though none is written.
fn identity(cut: &Cut, id: TableId) -> Option<impl PartialEq> {
    let (database, table) = (cut.catalog.databases.get(&id.database)?, cut.catalog.table(id)?);
    let members = database.family(table).into_iter().map(|it| (it.id, it.file(), &it.columns));
    Some(([&database.name, &table.schema, &table.name], Vec::from_iter(members)))
}
