//! Serves a cut's own Iceberg files, which lie in the bucket: the newest cut's, or a pinned one's.

use std::sync::Arc;

use anyhow::anyhow;
use base::Lsn;
use rows::{Database, TableId, TableKind};
use serde_json::Value;

use super::client::Client;
use super::table::{Loaded, no_such_table};
use super::{Catalog, Refusal, bad_request, dates, expired, unavailable};
use crate::cut::{Cut, Group, Stamp};
use crate::iceberg::{Currency, Schema};
use crate::scales::Digits;

/// Marks a table that is older than the newest cut, with that cut's position.
const HELD_BACK: &str = "tidemark.held-back-from";

/// A time by which all that a snapshot has was committed.
const AS_OF: &str = "tidemark.as-of";

const LONG_HELD_BACK: &str = "some partition or heir has long been behind; read each of them";
const REDEFINED: &str = "it is still being written, and its last snapshot is from before it was \
    renamed, altered or rewritten; try again";
const LACKS_A_PART: &str = "it is still being written, and its last snapshot may lack its part of a \
    transaction that other tables show; try again";
pub const MISREAD: &str = "an older version wrote it, and other engines might misread it; it is being \
    checked or written anew, and `tidemark checkpoint` waits for that";
const NOT_AT_THE_PIN: &str = "it was still being written at this client's position; connect to the \
    catalog again";
const NOT_EXPORTED: &str = "its snapshot is still being written; try again";
pub const NO_FILE: &str = "no-file-has-this-schema-so-use-the-metadata-in-the-catalogs-answer";
const MISFIT: &str = "its partitions or heirs cannot be one Iceberg table; read each of them";

pub struct Served {
    pub newest: Arc<Cut>,
    /// That one, or the one that it names since it lacks some of Iceberg's files.
    pub cut: Arc<Cut>,
    is_pinned: bool,
}

impl Served {
    /// Asks the store, so that whoever has waited for a checkpoint finds its cut.
    pub async fn newest(catalog: &Catalog) -> Result<Served, Refusal> {
        catalog.lake.refresh().await.map_err(unavailable)?;
        let newest = catalog.lake.cut_at_or_before(Lsn::MAX).await.map_err(unavailable)?;
        Served::of(catalog, newest, false).await
    }

    /// The cut with that very stamp, or an error.
    pub async fn pinned(catalog: &Catalog, stamp: Stamp) -> Result<Served, Refusal> {
        let Catalog { lake, host, retention, pin_lifetime, .. } = catalog;
        let listed = async || {
            let entry = lake.find(|entry| entry.stamp <= stamp).await.map_err(unavailable)?;
            Ok::<_, Refusal>(entry.filter(|entry| entry.stamp == stamp))
        };
        let mut entry = listed().await?;
        if entry.is_none() {
            // Another node may have given it out.
            lake.refresh().await.map_err(unavailable)?;
            entry = listed().await?;
        }
        let entry = entry.ok_or_else(expired)?;
        // A client can have got it for as long as it was the newest. Holding it any longer would stop retention.
        let long_ago = Stamp::ago(*pin_lifetime);
        if stamp < long_ago {
            let newest_then = lake.find(|it| it.stamp <= long_ago).await.map_err(unavailable)?;
            newest_then.filter(|it| it.stamp == stamp).ok_or_else(expired)?;
        }
        host.hold(entry.position);
        // The head lists a cut until the next one after it has expired.
        if stamp < Stamp::ago(*retention / 2) && host.has_expired(entry.position).await {
            return Err(expired());
        }
        Served::of(catalog, lake.cut(&entry.extent).await.map_err(unavailable)?, true).await
    }

    async fn of(catalog: &Catalog, newest: Arc<Cut>, is_pinned: bool) -> Result<Served, Refusal> {
        catalog.host.vouch(&newest).await.map_err(unavailable)?;
        let cut = match &newest.export_lag {
            Some(lag) => catalog.lake.cut(&lag.served).await.map_err(unavailable)?,
            None => newest.clone(),
        };
        Ok(Served { newest, cut, is_pinned })
    }

    pub fn lists(&self, table: &rows::Table) -> bool {
        let cut = &self.cut;
        (cut.snapshot(table).is_some() || cut.families.contains_key(&table.id))
            && cut.cursor.failure(table.id).is_none()
    }
}

pub async fn load(
    catalog: &Catalog,
    Served { newest, cut, is_pinned }: &Served,
    database: &Database,
    found: &Arc<rows::Table>,
    client: Client,
) -> Result<Loaded, Refusal> {
    let (schema, name) = (&found.schema, &found.name);
    let missing = |why: &str| no_such_table(schema, name, why);
    let members = database.family(found);
    if let Some(why) = members.iter().find_map(|member| cut.cursor.failure(member.id)) {
        return Err(missing(&format!("it cannot be published at present: {why}")));
    }
    let is_held_back = members.iter().any(|member| cut.is_held_back(member.id));
    if is_held_back && *is_pinned {
        return Err(bad_request(format!("{schema}.{name}: {NOT_AT_THE_PIN}")));
    }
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
        || client.is_duckdb() && members.iter().any(|it| source.awaits_more_places(it.id))
    {
        return Err(unavailable(anyhow!("{schema}.{name}: {MISREAD}")));
    }
    if groups.iter().any(|group| group.has_outdated_manifest() && has_coeval_vector(group)) {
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
    let digits = |column| {
        let written = members.iter().filter_map(|it| source.tables.get(&it.id));
        written.map(|it| it.digits.get(&column).copied()).fold(None, Digits::of_both)
    };
    let mut metadata =
        snapshot.metadata(&files.manifest_list, &groups, &catalog.warehouse, position);
    let published = database.tables.values().filter(|it| cut.is_published(it.id));
    metadata["schemas"][0] =
        client.schema(snapshot.schema, found, &groups, digits, published, currency)?;
    let mut mark = |name: &str, value: String| {
        metadata["snapshots"][0]["summary"][name] = value.clone().into();
        metadata["properties"][name] = value.into();
    };
    if is_held_back || newest.export_lag.is_some() {
        mark(HELD_BACK, newest.position.to_string());
        mark(AS_OF, humantime::format_rfc3339_millis(as_of.time()).to_string());
    }
    let location = catalog.warehouse.url(&location(stored, &files.metadata, &metadata));
    catalog.host.hold(held);
    dates::count_from(cut.stamp, &mut metadata, client);
    dates::bar_time_travel(&mut metadata, client);
    Ok(Loaded { metadata, location, config: Default::default() })
}

/// Some readers apply no vector that has its file's sequence number.
fn has_coeval_vector(group: &Group) -> bool {
    group.files.iter().any(|file| file.deleted.as_ref().is_some_and(|it| it.added <= file.added))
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

/// What a table is asked for by, and all that can change its rows though none is written.
fn identity(cut: &Cut, id: TableId) -> Option<impl PartialEq> {
    let (database, table) = (cut.catalog.databases.get(&id.database)?, cut.catalog.table(id)?);
    let members = database.family(table).into_iter().map(|it| (it.id, it.file(), &it.columns));
    Some(([&database.name, &table.schema, &table.name], Vec::from_iter(members)))
}
