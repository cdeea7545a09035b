//! The read-only part of Iceberg's REST catalog, over the newest cut that has been exported.
//!
//! A warehouse is a database and a namespace is a schema. The catalog hands out no credentials for
//! the bucket: whoever holds its token has only names and locations.

use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use axum::extract::{Path, Query, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use base::Lsn;
use node::ClusterConfig;
use node::bucket::Address;
use node::lobby::Visitor;
use rows::{Database, TableId, TableKind};
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;

use crate::cut::{Cut, Stamp};
use crate::iceberg::Warehouse;
use crate::reader::Lake;

const NAMESPACES: &str = "/v1/{prefix}/namespaces";
const NAMESPACE: &str = "/v1/{prefix}/namespaces/{namespace}";
const TABLES: &str = "/v1/{prefix}/namespaces/{namespace}/tables";
const TABLE: &str = "/v1/{prefix}/namespaces/{namespace}/tables/{table}";

const DEFAULT_WAREHOUSE: &str = "postgres";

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
const MISREAD: &str = "an older version wrote it in a form that other engines misread; it is being \
    written anew, and `tidemark checkpoint` waits for that";
const NOT_EXPORTED: &str = "its snapshot is still being written; try again";
const MISFIT: &str = "its partitions or heirs cannot be one Iceberg table; read each of them";

struct Catalog {
    lake: Arc<Lake>,
    /// Keeps the cut at a position for as long as another engine may take to read it.
    hold: Box<dyn Fn(Lsn) + Send + Sync>,
    warehouse: Warehouse,
    retention: Duration,
    token: String,
    /// How to reach the bucket, for clients that have not been told otherwise.
    defaults: Value,
}

type Shared = State<Arc<Catalog>>;
type Answer = Result<Json<Value>, Refusal>;

pub fn router(
    lake: Arc<Lake>,
    &ClusterConfig { ref store, retention, .. }: &ClusterConfig,
    token: String,
    hold: impl Fn(Lsn) + Send + Sync + 'static,
) -> Router {
    let Address { endpoint, region, is_path_style } = Address::of(store);
    let mut defaults = json!({"s3.region": region});
    if let Some(endpoint) = endpoint {
        defaults["s3.endpoint"] = endpoint.into();
        defaults["s3.path-style-access"] = is_path_style.to_string().into();
    }
    let (hold, warehouse) = (Box::new(hold), Warehouse::new(store));
    let catalog = Arc::new(Catalog { lake, hold, warehouse, retention, token, defaults });
    let exists = |answer: Answer| answer.map(|_| StatusCode::NO_CONTENT);
    let routes = Router::new()
        .route("/v1/config", get(config))
        .route(NAMESPACES, get(namespaces))
        .route(
            NAMESPACE,
            get(namespace).head(async move |it, path| exists(namespace(it, path).await)),
        )
        .route(TABLES, get(tables))
        .route(
            TABLE,
            get(table).head(async move |it, path, headers| exists(table(it, path, headers).await)),
        )
        .fallback(async || not_found("NotFoundException", "this catalog has no such route".into()))
        .layer(middleware::from_fn_with_state(catalog.clone(), admit))
        .with_state(catalog);
    Router::new().fallback_service(routes).layer(middleware::map_request(plus_as_space))
}

/// Java's client sends a space in a path as `+`. Every client sends a `+` as `%2B`.
async fn plus_as_space(mut request: Request) -> Request {
    if let Ok(uri) = request.uri().to_string().replace('+', "%20").parse() {
        *request.uri_mut() = uri;
    }
    request
}

async fn admit(State(catalog): Shared, request: Request, next: Next) -> Result<Response, Refusal> {
    let given = request.headers().get(header::AUTHORIZATION).map(|value| value.as_bytes());
    let token = given.and_then(|value| value.strip_prefix(b"Bearer ")).unwrap_or_default();
    if !bool::from(token.ct_eq(catalog.token.as_bytes())) {
        let message = "send the catalog's token, which `tidemark status --json` shows".into();
        return Err(Refusal(StatusCode::UNAUTHORIZED, "NotAuthorizedException", message));
    }
    request.extensions().get::<Visitor>().inspect(|visitor| visitor.admit());
    if !matches!(*request.method(), Method::GET | Method::HEAD) {
        let message = "this catalog is read-only; write through PostgreSQL".into();
        return Err(Refusal(StatusCode::FORBIDDEN, "ForbiddenException", message));
    }
    Ok(next.run(request).await)
}

#[derive(Deserialize)]
struct ConfigQuery {
    warehouse: Option<String>,
}

async fn config(State(catalog): Shared, Query(query): Query<ConfigQuery>) -> Answer {
    let name = query.warehouse.filter(|name| !name.is_empty());
    let name = name.as_deref().unwrap_or(DEFAULT_WAREHOUSE);
    let cut = catalog.served_cut().await?;
    let database = cut.catalog.database(name).ok_or_else(|| no_such_warehouse(&cut, name))?;
    let gets = [NAMESPACES, NAMESPACE, TABLES, TABLE].map(|route| format!("GET {route}"));
    let heads = [NAMESPACE, TABLE].map(|route| format!("HEAD {route}"));
    let endpoints = [&gets[..], &heads].concat();
    let overrides = json!({"prefix": prefix_of(database)});
    Ok(Json(json!({"defaults": catalog.defaults, "overrides": overrides, "endpoints": endpoints})))
}

#[derive(Deserialize)]
struct NamespacesQuery {
    parent: Option<String>,
}

async fn namespaces(
    State(catalog): Shared,
    Path(prefix): Path<String>,
    Query(query): Query<NamespacesQuery>,
) -> Answer {
    let cut = catalog.served_cut().await?;
    let is_top = query.parent.is_none_or(|parent| parent.is_empty());
    let names = database(&cut, &prefix)?.schemas.values().map(|schema| &schema.name);
    let is_listed =
        |name: &&String| is_top && !name.starts_with("pg_") && *name != "information_schema";
    let names: Vec<_> = names.filter(is_listed).map(|name| [name]).collect();
    Ok(Json(json!({"namespaces": names})))
}

async fn namespace(State(catalog): Shared, Path((prefix, name)): Path<(String, String)>) -> Answer {
    database_with_schema(&*catalog.served_cut().await?, &prefix, &name)?;
    Ok(Json(json!({"namespace": [name], "properties": {}})))
}

async fn tables(State(catalog): Shared, Path((prefix, schema)): Path<(String, String)>) -> Answer {
    let cut = catalog.served_cut().await?;
    let all = database_with_schema(&cut, &prefix, &schema)?.tables.values();
    let has_rows = |table: &rows::Table| {
        let is_published = cut.snapshot(table).is_some() || cut.families.contains_key(&table.id);
        is_published && !table.columns.is_empty() && cut.cursor.failure(table.id).is_none()
    };
    let listed = all.filter(|table| table.schema == schema && has_rows(table));
    let identifiers = listed.map(|table| json!({"namespace": [schema], "name": table.name}));
    Ok(Json(json!({"identifiers": identifiers.collect::<Vec<_>>()})))
}

async fn table(
    State(catalog): Shared,
    Path((prefix, schema, name)): Path<(String, String, String)>,
    headers: HeaderMap,
) -> Answer {
    let (newest, cut) = catalog.newest_and_served().await?;
    let database = database(&cut, &prefix)?;
    let found = database.table(&schema, &name);
    // Whether or not the schema exists. Only after this error does Java's client take a name such as
    // `t.snapshots` for a metadata table.
    let missing = |why: &str| not_found("NoSuchTableException", format!("{schema}.{name}: {why}"));
    let found = found.ok_or_else(|| missing(&format!("no such table at {}", cut.position)))?;
    let is_pyiceberg = is_pyiceberg(&headers);
    if let Some(twin) = twin(database, found).filter(|_| !is_pyiceberg) {
        let why = format!(
            "{schema}.{name}: its name differs only in case from {}.{}, and other engines read one \
             for the other; rename either",
            twin.schema, twin.name
        );
        return Err(Refusal(StatusCode::BAD_REQUEST, "BadRequestException", why));
    }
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
    if members.iter().filter_map(|it| source.tables.get(&it.id)).any(|it| it.is_misread()) {
        return Err(unavailable(anyhow!("{schema}.{name}: {MISREAD}")));
    }
    let files = snapshot.files.as_ref();
    let files = files.ok_or_else(|| unavailable(anyhow!("{schema}.{name}: {NOT_EXPORTED}")))?;
    // The newest cut keeps the one that is served in its place.
    (catalog.hold)(if source.stamp == cut.stamp { newest.position } else { source.position });
    let position = source.snapshot_position(found.id).unwrap_or_default();
    let mut as_of = source.stamp;
    if is_held_back {
        // The name was looked up at the newest cut, and the rows are those of an earlier one.
        let then = catalog.lake.cut_at_or_before(position).await.map_err(unavailable)?;
        if then.position != position || identity(&then, found.id) != identity(&cut, found.id) {
            return Err(unavailable(anyhow!("{schema}.{name}: {REDEFINED}")));
        }
        as_of = then.stamp;
        if members.iter().any(|member| cut.lacks_what_is_shown(member.id, position)) {
            return Err(unavailable(anyhow!("{schema}.{name}: {LACKS_A_PART}")));
        }
    }
    let mut metadata =
        snapshot.metadata(&files.manifest_list, &groups, &catalog.warehouse, position);
    let mut mark = |name: &str, value: String| {
        metadata["snapshots"][0]["summary"][name] = value.clone().into();
        metadata["properties"][name] = value.into();
    };
    if is_held_back || newest.export_lag.is_some() {
        mark(HELD_BACK, newest.position.to_string());
        mark(AS_OF, humantime::format_rfc3339_millis(as_of.time()).to_string());
    }
    if is_pyiceberg {
        metadata["snapshot-log"][0]["timestamp-ms"] = YEAR_ONE_MS.into();
    }
    let location = catalog.warehouse.url(&files.metadata);
    Ok(Json(json!({"metadata-location": location, "metadata": metadata, "config": {}})))
}

fn is_pyiceberg(headers: &HeaderMap) -> bool {
    headers.get(header::USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"PyIceberg/"))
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

impl Catalog {
    async fn served_cut(&self) -> Result<Arc<Cut>, Refusal> {
        Ok(self.newest_and_served().await?.1)
    }

    /// Asks the store, so that whoever has waited for a checkpoint finds its cut here.
    async fn newest_and_served(&self) -> Result<(Arc<Cut>, Arc<Cut>), Refusal> {
        let find = async {
            let position = self.lake.refresh().await?.unwrap_or_default();
            let newest = self.lake.cut_at_or_before(position).await?;
            let served = match &newest.export_lag {
                Some(lag) => self.lake.cut(&lag.served).await?,
                None => newest.clone(),
            };
            Ok((newest, served))
        };
        find.await.map_err(unavailable)
    }
}

fn unavailable(error: anyhow::Error) -> Refusal {
    Refusal(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailableException", format!("{error:#}"))
}

fn database<'a>(cut: &'a Cut, prefix: &str) -> Result<&'a Database, Refusal> {
    let oid = prefix.split('-').next().and_then(|oid| oid.parse().ok());
    let found = oid.and_then(|oid| cut.catalog.databases.get(&oid));
    let found = found.ok_or_else(|| no_such_warehouse(cut, prefix))?;
    if prefix.contains('-') && prefix != prefix_of(found) {
        let why = format!("the database has been renamed to {}; attach it again", found.name);
        return Err(Refusal(StatusCode::BAD_REQUEST, "BadRequestException", why));
    }
    Ok(found)
}

/// Of all routes but the first. It needs no escaping, and is good only while the database keeps its
/// name: a client would otherwise go on reading it under one that another may have taken.
fn prefix_of(database: &Database) -> String {
    format!("{}-{:08x}", database.oid, crc32c::crc32c(database.name.as_bytes()))
}

fn database_with_schema<'a>(
    cut: &'a Cut,
    prefix: &str,
    name: &str,
) -> Result<&'a Database, Refusal> {
    let database = database(cut, prefix)?;
    let missing = || format!("there is no schema {name} at {}", cut.position);
    database.schema(name).ok_or_else(|| not_found("NoSuchNamespaceException", missing()))?;
    Ok(database)
}

/// A status, the name that the protocol has for the error, and a sentence.
struct Refusal(StatusCode, &'static str, String);

fn not_found(kind: &'static str, message: String) -> Refusal {
    Refusal(StatusCode::NOT_FOUND, kind, message)
}

fn no_such_warehouse(cut: &Cut, name: &str) -> Refusal {
    not_found(
        "NoSuchWarehouseException",
        format!("there is no database {name} at {}", cut.position),
    )
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Refusal(status, kind, message) = self;
        let error = json!({"message": message, "type": kind, "code": status.as_u16()});
        (status, Json(json!({"error": error}))).into_response()
    }
}
