//! Loads a table as a snapshot that this node makes, and whose files it serves.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use base::Lsn;
use rows::{Table, TableKind};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio_util::task::AbortOnDropHandle;

use super::client::{Client, Reader};
use super::duckdb::{DuckDb, Hook};
use super::table::{Loaded, no_such_table};
use super::warehouse::Timing;
use super::{
    Catalog, Moment, REQUEST_TIMEOUT_SECONDS, Refusal, dates, forbidden, ticks, unavailable,
};
use crate::cut::Stamp;
use crate::extent::Extent;
use crate::fresh::{Draft, Fingerprint, Grant, Member, Object, Outline, Paths, fingerprint};
use crate::iceberg::{Currency, Snapshot, Warehouse};

/// The paths carry their own signatures, but clients want some key.
const ANY_KEY: &str = "unused";
const ANY_REGION: &str = "us-east-1";

struct Drafted {
    draft: Draft,
    /// As the reader gets it.
    schema: Value,
}

/// What DuckDB has been told of a table, before its transaction's position is known.
#[derive(Serialize, Deserialize)]
struct Told {
    client: Client,
    identity: Fingerprint,
    columns: Fingerprint,
    outline: Outline,
    schema: Fingerprint,
}

/// Of the table that a name stands for.
fn identity(table: &Table) -> Fingerprint {
    fingerprint(&(&table.schema, &table.name, table.access.created_by))
}

impl Drafted {
    /// With one snapshot, whose manifest list has that key.
    fn metadata(&self, table: &Table, paths: &Paths, list: &str, stamp: Stamp, at: Lsn) -> Value {
        let (groups, directory) = (self.draft.groups(), format!("table-{}", table.id.oid));
        let snapshot = Snapshot {
            table_uuid: fingerprint(&(table.id, table.access.created_by)),
            ..Snapshot::after(None, directory, self.draft.schema.clone(), &groups, stamp)
        };
        let mut metadata = snapshot.metadata(list, &groups, &paths.warehouse, at);
        metadata["schemas"][0] = self.schema.clone();
        metadata
    }
}

pub fn lists(table: &Table) -> bool {
    matches!(table.kind, TableKind::Table | TableKind::MaterializedView | TableKind::Partitioned)
}

pub async fn load(
    catalog: &Arc<Catalog>,
    moment: &Arc<dyn Moment>,
    timing: Timing,
    table: &Arc<Table>,
    reader: &Reader,
) -> Result<Loaded, Refusal> {
    let (own, moment, table, reader) =
        (catalog.clone(), moment.clone(), table.clone(), reader.clone());
    let work = async move {
        let (catalog, position) = (&own, moment.position());
        let (maker, paths) = (
            &catalog.maker,
            catalog.paths(Grant::new(reader.login, &table, own.path_lifetime), &reader),
        );
        let drafted = draft(catalog, &*moment, &table, &reader, None).await?;
        let (metadata, key) = match timing {
            Timing::Fixed(stamp) => {
                let list = maker.list(&drafted.draft, &paths, stamp, position).await;
                let list = paths.key(Object::Made(list.map_err(unavailable)?), "list.avro");
                let mut metadata = drafted.metadata(&table, &paths, &list, stamp, position);
                dates::count_from(stamp, &mut metadata, reader.client);
                let file = maker.shelf.put(metadata.to_string().as_bytes()).map_err(unavailable)?;
                dates::bar_time_travel(&mut metadata, reader.client);
                (metadata, paths.key(Object::Made(file), "v.metadata.json"))
            }
            Timing::ByClock { session } => {
                // Not at its `ATTACH`, where DuckDB may show only the status.
                let hook = reader.client.hook().ok_or_else(DuckDb::untested)?;
                let now = Stamp::ago(Duration::ZERO);
                let mut metadata = drafted.metadata(&table, &paths, "", now, position);
                let told = postcard::to_stdvec(&Told {
                    client: reader.client,
                    identity: identity(&table),
                    columns: fingerprint(&table.columns),
                    outline: drafted.draft.outline,
                    schema: fingerprint(&drafted.schema.to_string()),
                });
                let told = maker.shelf.put(&told.expect("writing into memory"));
                let timed = Object::Timed { session, told: told.map_err(unavailable)? };
                let files = paths.warehouse.url(&paths.key(timed, ""));
                dates::list_spans(&mut metadata, hook, &catalog.ticks.spans(session).await, &files);
                (metadata, format!("table-{}/{}.metadata.json", table.id.oid, super::cuts::NO_FILE))
            }
        };
        Ok(Loaded { metadata, location: paths.warehouse.url(&key), config: config(&reader) })
    };
    catalog.on_workers(work).await
}

/// The manifest list, or the metadata file, that DuckDB has chosen for a transaction that began within `span`.
pub async fn timed(
    catalog: &Arc<Catalog>,
    grant: Grant,
    (session, span): (u64, Range<Stamp>),
    told: Extent,
    reader: Reader,
) -> Result<Extent, Refusal> {
    let stamp = span.start;
    let position = catalog.ticks.bind(session, span, &*catalog.host, catalog.pin_lifetime).await?;
    // Its length is asked for first, and then its bytes.
    let (key, own) =
        (fingerprint(&(position, stamp, grant, &told, &reader.origin)), catalog.clone());
    let work = async move {
        let (maker, moment) = (&own.maker, own.host.open(Some(position)).await?);
        let told = maker.shelf.read(&told, 0..told.bytes).await.ok();
        let told: Told =
            told.and_then(|it| postcard::from_bytes(&it).ok()).ok_or_else(ticks::begin_again)?;
        let table = moment.catalog().table(grant.table);
        let table =
            table.filter(|it| identity(it) == told.identity).ok_or_else(ticks::begin_again)?;
        // A metadata file has a schema of its own. A list is read by the one that was sent.
        let is_list = told.client.hook() != Some(Hook::MetadataLog);
        if is_list && fingerprint(&table.columns) != told.columns {
            return Err(ticks::begin_again());
        }
        let reader = Reader { client: told.client, login: grant.login, ..reader };
        let drafted =
            draft(&own, &*moment, table, &reader, is_list.then_some(&told.outline)).await?;
        if is_list && fingerprint(&drafted.schema.to_string()) != told.schema {
            return Err(ticks::begin_again());
        }
        let paths = own.paths(grant.for_columns_of(table), &reader);
        let list =
            maker.list(&drafted.draft, &paths, stamp, position).await.map_err(unavailable)?;
        if is_list {
            return Ok(list);
        }
        let list = paths.key(Object::Made(list), "list.avro");
        let mut metadata = drafted.metadata(table, &paths, &list, stamp, position);
        dates::bar_time_travel(&mut metadata, reader.client);
        maker.shelf.put(metadata.to_string().as_bytes()).map_err(unavailable)
    };
    catalog.timed_files.remove_if(&key, |file| !catalog.maker.shelf.renew(file));
    catalog.timed_files.get_or_insert_async(&key, catalog.on_workers(work)).await
}

async fn draft(
    catalog: &Catalog,
    moment: &dyn Moment,
    table: &Arc<Table>,
    reader: &Reader,
    wanted: Option<&Outline>,
) -> Result<Drafted, Refusal> {
    let (schema, name, then) = (&table.schema, &table.name, moment.catalog());
    let database = &then.databases[&table.id.database];
    let (rights, family) = (catalog.rights(reader, then, database).await?, database.family(table));
    if let Some(rights) = &rights {
        rights.check(table, &family).map_err(|why| forbidden(why.message))?;
    }
    for member in &family {
        match &member.kind {
            TableKind::View(_) => {
                return Err(no_such_table(schema, name, "a view has no rows of its own"));
            }
            TableKind::Unavailable(why) => return Err(no_such_table(schema, name, why)),
            _ => {}
        }
    }
    let with_rows = family.into_iter().filter(|it| it.kind != TableKind::Partitioned);
    let with_rows = Vec::from_iter(with_rows.cloned());
    let all = moment.rows(&with_rows).await?;
    let members = with_rows.into_iter().zip(all).map(|(table, rows)| {
        let may_show_more = rights.as_ref().is_none_or(|it| it.owns(&table));
        Member { table, rows, may_show_more }
    });
    let (members, currency) = (Vec::from_iter(members), Currency::of(then, table.id));

    let _turn = catalog.turns.acquire().await.map_err(|closed| unavailable(closed.into()))?;
    let draft = catalog.maker.draft(table, members, currency, wanted).await;
    let draft = draft.map_err(|why| unavailable(why.context(format!("{schema}.{name}"))))?;
    let (groups, digits) = (draft.groups(), |column| draft.outline.digits.get(&column).copied());
    let others = database.tables.values().filter(|it| lists(it));
    let served =
        reader.client.schema(draft.schema.clone(), table, &groups, digits, others, currency)?;
    Ok(Drafted { draft, schema: served })
}

/// DuckDB reads `http` paths, and keeps to its own secret for others. The rest read only S3's, and are told
/// that this node is the store. With the bucket's own name, one that does not listen finds nothing there.
fn config(reader: &Reader) -> serde_json::Map<String, Value> {
    if reader.client.is_duckdb() {
        return Default::default();
    }
    let settings = [
        ("s3.endpoint", &*reader.origin),
        ("s3.path-style-access", "true"),
        ("s3.force-virtual-addressing", "false"),
        ("s3.access-key-id", ANY_KEY),
        ("s3.secret-access-key", ANY_KEY),
        ("s3.region", ANY_REGION),
        ("client.region", ANY_REGION),
        ("s3.request-timeout", REQUEST_TIMEOUT_SECONDS),
    ];
    settings.into_iter().map(|(name, value)| (name.to_owned(), json!(value))).collect()
}

impl Catalog {
    fn paths(&self, grant: Grant, reader: &Reader) -> Paths {
        let root = match reader.client {
            Client::DuckDb(_) => format!("{}{}", reader.origin, self.files_path),
            _ => format!("s3:/{}", self.files_path),
        };
        Paths { signer: self.paths.clone(), grant, warehouse: Warehouse::at(root) }
    }

    /// On threads that nothing else waits for.
    async fn on_workers<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, Refusal>> + Send + 'static,
    ) -> Result<T, Refusal> {
        let outcome = AbortOnDropHandle::new(self.workers.spawn(work)).await;
        outcome.map_err(|_| {
            unavailable(anyhow!("making the snapshot has failed; see the node's log"))
        })?
    }
}
