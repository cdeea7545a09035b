//! The read-only part of Iceberg's REST catalog.
//!
//! A warehouse is a database and a namespace is a schema. A table is served as a [cut](cuts) has it in the
//! bucket, or as a snapshot that the node [makes](made). The catalog never hands out the bucket's keys.

mod client;
mod clock;
mod cuts;
mod dates;
mod decimals;
mod duckdb;
mod files;
mod host;
mod login;
mod made;
mod table;
mod ticks;
mod warehouse;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::StatusCode;
use axum::middleware;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use node::NodeConfig;
use node::bucket::Address;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use types::SqlState;

use crate::extent::Extent;
use crate::fresh::{Fingerprint, Maker, Signer};
use crate::iceberg::Warehouse;
use crate::reader::Lake;
use client::Reader;
pub use host::{Host, Moment, Rights};
use table::table;
use ticks::Ticks;
use warehouse::{Opened, Source};

/// Below a query node's address for status.
pub const PATH: &str = "/catalog";

const NAMESPACES: &str = "/v1/{prefix}/namespaces";
const NAMESPACE: &str = "/v1/{prefix}/namespaces/{namespace}";
const TABLES: &str = "/v1/{prefix}/namespaces/{namespace}/tables";
const TABLE: &str = "/v1/{prefix}/namespaces/{namespace}/tables/{table}";

const DEFAULT_WAREHOUSE: &str = "postgres";

/// pyiceberg's own is 3 s, and a slow store takes longer for every request.
const REQUEST_TIMEOUT_SECONDS: &str = "60";

/// Time for a client to load its tables, however short the retention is.
const PIN_LIFETIME_MIN: Duration = Duration::from_secs(10);

const LOGIN_BYTES_MAX: usize = 16 << 10;

/// So many tables' files are gathered at a time.
const DRAFTS_AT_ONCE: usize = 16;
const TIMED_FILES_MAX: usize = 16 << 10;

struct Catalog {
    lake: Arc<Lake>,
    host: Arc<dyn Host>,
    warehouse: Warehouse,
    retention: Duration,
    token: String,
    /// How to reach the bucket, for clients that have not been told otherwise.
    defaults: Value,

    maker: Arc<Maker>,
    workers: Handle,
    turns: Semaphore,
    ticks: Ticks,
    timed_files: quick_cache::sync::Cache<Fingerprint, Extent>,
    /// Where the signed paths begin, at the node's address.
    files_path: String,
    path_lifetime: Duration,
    /// Of a position that a client has been given.
    pin_lifetime: Duration,
    paths: Signer,
    pins: Signer,
    tokens: Signer,
}

type Shared = State<Arc<Catalog>>;
type Answer = Result<Json<Value>, Refusal>;

/// They check their own requests. Snapshots are made on the threads of the `workers`.
pub fn routes(
    lake: Arc<Lake>,
    node: &NodeConfig,
    token: String,
    host: Arc<dyn Host>,
    workers: Handle,
) -> anyhow::Result<Router> {
    let (cluster, store) = (&node.cluster, &node.cluster.store);
    let Address { endpoint, region, is_path_style } = Address::of(store);
    let mut defaults = json!({"s3.region": region, "s3.request-timeout": REQUEST_TIMEOUT_SECONDS});
    if let Some(endpoint) = endpoint {
        defaults["s3.endpoint"] = endpoint.into();
        defaults["s3.path-style-access"] = is_path_style.to_string().into();
    }
    let path_lifetime = cluster.retention.max(cluster.query.lake_grace);
    let catalog = Arc::new(Catalog {
        maker: Maker::open(lake.clone(), &node.dir.join("made"), &cluster.query)?,
        lake,
        host,
        warehouse: Warehouse::new(store),
        retention: cluster.retention,
        token,
        defaults,
        workers,
        turns: Semaphore::new(DRAFTS_AT_ONCE),
        ticks: Ticks::open(node),
        timed_files: quick_cache::sync::Cache::new(TIMED_FILES_MAX),
        files_path: format!("/{}/from-a-query-node", store.bucket),
        path_lifetime,
        pin_lifetime: path_lifetime.max(PIN_LIFETIME_MIN),
        paths: Signer::new(cluster, "the catalog's paths of version 2"),
        pins: Signer::new(cluster, "the catalog's positions of version 1"),
        tokens: Signer::new(cluster, "the catalog's logins of version 1"),
    });
    let exists = |answer: Answer| answer.map(|_| StatusCode::NO_CONTENT);
    let routes = Router::new()
        .route("/v1/config", get(config))
        .route(NAMESPACES, get(namespaces))
        .route(
            NAMESPACE,
            get(namespace)
                .head(async move |it, path, reader| exists(namespace(it, path, reader).await)),
        )
        .route(TABLES, get(tables))
        .route(
            TABLE,
            get(table).head(async move |it, path, query, reader| {
                exists(table(it, path, query, reader).await)
            }),
        )
        .fallback(async || not_found("NotFoundException", "this catalog has no such route".into()))
        .layer(middleware::from_fn_with_state(catalog.clone(), login::admit))
        .route("/v1/oauth/tokens", post(login::token).layer(DefaultBodyLimit::max(LOGIN_BYTES_MAX)))
        .with_state(catalog.clone());
    let routes =
        Router::new().fallback_service(routes).layer(middleware::map_request(plus_as_space));
    let files = format!("{}/{{signed}}/{{name}}", catalog.files_path);
    Ok(Router::new().route(&files, get(files::file)).with_state(catalog).nest(PATH, routes))
}

/// Java's client sends a space in a path as `+`. Every client sends a `+` as `%2B`.
async fn plus_as_space(mut request: Request) -> Request {
    if let Ok(uri) = request.uri().to_string().replace('+', "%20").parse() {
        *request.uri_mut() = uri;
    }
    request
}

#[derive(Deserialize)]
struct ConfigQuery {
    warehouse: Option<String>,
}

async fn config(
    State(catalog): Shared,
    Query(query): Query<ConfigQuery>,
    reader: Reader,
) -> Answer {
    let name = query.warehouse.filter(|name| !name.is_empty());
    let prefix = catalog.connect(name.as_deref().unwrap_or(DEFAULT_WAREHOUSE), &reader).await?;
    let gets = [NAMESPACES, NAMESPACE, TABLES, TABLE].map(|route| format!("GET {route}"));
    let heads = [NAMESPACE, TABLE].map(|route| format!("HEAD {route}"));
    let (endpoints, overrides) = ([&gets[..], &heads].concat(), json!({"prefix": prefix}));
    Ok(Json(json!({"defaults": catalog.defaults, "overrides": overrides, "endpoints": endpoints})))
}

#[derive(Deserialize)]
struct NamespacesQuery {
    parent: Option<String>,
}

impl Opened {
    fn require_schema(&self, name: &str) -> Result<(), Refusal> {
        let missing = || format!("there is no schema {name} at {}", self.position());
        let schema = self.database.schema(name);
        schema.map(drop).ok_or_else(|| not_found("NoSuchNamespaceException", missing()))
    }

    fn lists(&self, table: &Arc<rows::Table>) -> bool {
        let Opened { database, source, .. } = self;
        let has_rows = match source {
            Source::Bucket(served) => served.lists(table),
            Source::Node(..) => database.family(table).iter().all(|member| made::lists(member)),
        };
        has_rows
            && !table.columns.is_empty()
            && self
                .rights
                .as_ref()
                .is_none_or(|it| it.check(table, &database.family(table)).is_ok())
    }
}

async fn namespaces(
    State(catalog): Shared,
    Path(prefix): Path<String>,
    Query(query): Query<NamespacesQuery>,
    reader: Reader,
) -> Answer {
    let shown = catalog.open(&prefix, &reader).await?;
    if let Some(parent) = query.parent.filter(|parent| !parent.is_empty()) {
        shown.require_schema(&parent)?;
        return Ok(Json(json!({"namespaces": []})));
    }
    let schemas = shown.database.schemas.values();
    let usable = schemas.filter(|schema| shown.rights.as_ref().is_none_or(|it| it.may_use(schema)));
    let is_listed = |name: &&String| !name.starts_with("pg_") && *name != "information_schema";
    let names = Vec::from_iter(usable.map(|it| &it.name).filter(is_listed).map(|name| [name]));
    Ok(Json(json!({"namespaces": names})))
}

async fn namespace(
    State(catalog): Shared,
    Path((prefix, name)): Path<(String, String)>,
    reader: Reader,
) -> Answer {
    catalog.open(&prefix, &reader).await?.require_schema(&name)?;
    Ok(Json(json!({"namespace": [name], "properties": {}})))
}

async fn tables(
    State(catalog): Shared,
    Path((prefix, schema)): Path<(String, String)>,
    reader: Reader,
) -> Answer {
    let shown = catalog.open(&prefix, &reader).await?;
    shown.require_schema(&schema)?;
    let all = shown.database.tables.values();
    let listed = all.filter(|table| table.schema == schema && shown.lists(table));
    let identifiers = listed.map(|table| json!({"namespace": [schema], "name": table.name}));
    Ok(Json(json!({"identifiers": identifiers.collect::<Vec<_>>()})))
}

/// A status, the name that the protocol has for the error, and a sentence.
struct Refusal(StatusCode, &'static str, String);

fn not_found(kind: &'static str, message: String) -> Refusal {
    Refusal(StatusCode::NOT_FOUND, kind, message)
}

fn bad_request(message: String) -> Refusal {
    Refusal(StatusCode::BAD_REQUEST, "BadRequestException", message)
}

fn unavailable(error: anyhow::Error) -> Refusal {
    Refusal(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailableException", format!("{error:#}"))
}

fn forbidden(message: String) -> Refusal {
    Refusal(StatusCode::FORBIDDEN, "ForbiddenException", message)
}

fn expired() -> Refusal {
    let why = "the position that this client got for its warehouse has expired; connect to the catalog again";
    bad_request(why.into())
}

impl From<types::Error> for Refusal {
    fn from(error: types::Error) -> Refusal {
        match error.code {
            SqlState::SNAPSHOT_TOO_OLD => expired(),
            _ => unavailable(anyhow::anyhow!(error.message)),
        }
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Refusal(status, kind, message) = self;
        let error = json!({"message": message, "type": kind, "code": status.as_u16()});
        (status, Json(json!({"error": error}))).into_response()
    }
}
