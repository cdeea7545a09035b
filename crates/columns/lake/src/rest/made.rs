//! Loads a table as a snapshot that this node makes, and whose files it serves.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use rows::{Table, TableKind};
use serde_json::{Value, json};
use tokio_util::task::AbortOnDropHandle;

use super::client::{Client, Reader};
use super::table::{Loaded, no_such_table};
use super::warehouse::Timing;
use super::{Catalog, Moment, REQUEST_TIMEOUT_SECONDS, Refusal, forbidden, ticks, unavailable};
use crate::cut::Stamp;
use crate::extent::Extent;
use crate::fresh::{Draft, Fingerprint, Grant, Member, Object, Paths, fingerprint};
use crate::iceberg::{Currency, Snapshot, Warehouse};

/// The paths carry their own signatures, but clients want some key.
const ANY_KEY: &str = "unused";
const ANY_REGION: &str = "us-east-1";

struct Drafted {
    draft: Draft,
    /// As the reader gets it.
    schema: Value,
    /// Of all that the reader goes by.
    shape: Fingerprint,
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
        let (catalog, grant) = (&own, Grant::new(reader.login, &table, own.path_lifetime));
        let paths = catalog.paths(grant, &reader);
        let Drafted { draft, schema, shape } = draft(catalog, &*moment, &table, &reader).await?;
        let describe = |list: &str, stamp| {
            let rows = draft.groups().into_iter().flat_map(|it| it.files.iter());
            let snapshot = Snapshot {
                table_uuid: fingerprint(&(table.id, table.access.created_by)),
                directory: format!("table-{}", table.id.oid),
                stamp,
                schema: draft.schema.clone(),
                first_row_id: 0,
                next_row_id: rows.map(|it| it.first_row_id + it.rows()).max().unwrap_or(0),
                files: None,
            };
            let mut metadata =
                snapshot.metadata(list, &draft.groups(), &paths.warehouse, moment.position());
            metadata["schemas"][0] = schema.clone();
            metadata
        };
        let (metadata, key) = match timing {
            Timing::Fixed(stamp) => {
                let list = catalog
                    .maker
                    .list(&draft, &paths, stamp, moment.position())
                    .await
                    .map_err(unavailable)?;
                let mut metadata = describe(&paths.key(Object::Made(list), "list.avro"), stamp);
                reader.client.date(&mut metadata, stamp);
                let file = catalog.maker.shelf.put(metadata.to_string().as_bytes());
                (metadata, paths.key(Object::Made(file.map_err(unavailable)?), "v.metadata.json"))
            }
            Timing::ByClock { session } => {
                let mut metadata = describe("", Stamp::ago(Duration::ZERO));
                let lists = paths.warehouse.url(&paths.key(Object::Timed { session, shape }, ""));
                ticks::list_in(&mut metadata, &catalog.ticks.spans(session).await, &lists);
                (metadata, format!("table-{}/{}.metadata.json", table.id.oid, super::cuts::NO_FILE))
            }
        };
        Ok(Loaded { metadata, location: paths.warehouse.url(&key), config: config(&reader) })
    };
    catalog.on_workers(work).await
}

/// The manifest list that DuckDB has chosen for a transaction that began within `span`.
pub async fn timed_list(
    catalog: &Arc<Catalog>,
    grant: Grant,
    (session, span): (u64, Range<Stamp>),
    shape: Fingerprint,
    reader: Reader,
) -> Result<Extent, Refusal> {
    let reader = Reader { client: Client::DuckDb, login: grant.login, ..reader };
    let stamp = span.start;
    let position = catalog.ticks.bind(session, span, &*catalog.host).await?;
    // Its length is asked for first, and then its bytes.
    let (key, own) =
        (fingerprint(&(position, stamp, grant, shape, &reader.origin)), catalog.clone());
    let work = async move {
        let moment = own.host.open(Some(position)).await?;
        let table = moment.catalog().table(grant.table).ok_or_else(ticks::begin_again)?;
        let drafted = draft(&own, &*moment, table, &reader).await?;
        if drafted.shape != shape {
            return Err(ticks::begin_again());
        }
        own.maker
            .list(&drafted.draft, &own.paths(grant, &reader), stamp, moment.position())
            .await
            .map_err(unavailable)
    };
    catalog.timed_lists.remove_if(&key, |list| !catalog.maker.shelf.renew(list));
    catalog.timed_lists.get_or_insert_async(&key, catalog.on_workers(work)).await
}

async fn draft(
    catalog: &Catalog,
    moment: &dyn Moment,
    table: &Arc<Table>,
    reader: &Reader,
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
    let draft = catalog.maker.draft(table, members, currency).await;
    let draft = draft.map_err(|why| unavailable(why.context(format!("{schema}.{name}"))))?;
    let (groups, digits) = (draft.groups(), |column| draft.digits(column));
    let others = database.tables.values().filter(|it| lists(it));
    let served =
        reader.client.schema(draft.schema.clone(), table, &groups, digits, others, currency)?;
    let shape = fingerprint(&(schema, name, table.access.created_by, served.to_string()));
    Ok(Drafted { draft, schema: served, shape })
}

/// DuckDB reads `http` paths, and keeps to its own secret for others. The rest read only S3's, and are told
/// that this node is the store. With the bucket's own name, one that does not listen finds nothing there.
fn config(reader: &Reader) -> serde_json::Map<String, Value> {
    if reader.client == Client::DuckDb {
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
            Client::DuckDb => format!("{}{}", reader.origin, self.files_path),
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
