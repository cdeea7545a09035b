//! The read-only part of Iceberg's REST catalog, over the newest cut that has been exported.
//!
//! A warehouse is a database and a namespace is a schema. The catalog hands out no credentials for
//! the bucket: whoever holds its token has only names and locations.

mod clock;
mod decimals;
mod pinned;
mod served;
mod table;

use std::path::Path as FilePath;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use base::Lsn;
use futures::future::BoxFuture;
use node::ClusterConfig;
use node::bucket::Address;
use node::lobby::Visitor;
use rows::Database;
use serde::Deserialize;
use serde_json::{Value, json};
use subtle::ConstantTimeEq;

use crate::cut::Cut;
use crate::iceberg::Warehouse;
use crate::reader::Lake;
use pinned::Pin;
pub use served::LEAD;
use served::ServedCuts;
use table::table;

const NAMESPACES: &str = "/v1/{prefix}/namespaces";
const NAMESPACE: &str = "/v1/{prefix}/namespaces/{namespace}";
const TABLES: &str = "/v1/{prefix}/namespaces/{namespace}/tables";
const TABLE: &str = "/v1/{prefix}/namespaces/{namespace}/tables/{table}";

const SCHEME: &[u8] = b"Bearer ";

const DEFAULT_WAREHOUSE: &str = "postgres";

/// pyiceberg's own is 3 s, and a slow store takes longer for every request.
const REQUEST_TIMEOUT_SECONDS: &str = "60";

/// Among a query node's routes for the cluster's own use. It answers, within [`LEAD`], once DuckDB
/// gets the cut that was the newest when it was asked.
pub const SETTLED_PATH: &str = "/catalog-settled";

/// What the catalog needs of the node that serves it.
pub trait Host: Send + Sync {
    /// Keeps the cut at a position for as long as another engine may take to read it.
    fn hold(&self, position: Lsn);

    /// Whether the cut at a position is known to be no longer kept.
    fn has_expired(&self, position: Lsn) -> BoxFuture<'_, bool>;

    /// Fails unless the cut is known to be of this cluster's history.
    fn vouch<'a>(&'a self, cut: &'a Cut) -> BoxFuture<'a, anyhow::Result<()>>;

    /// A position that has every commit that was acknowledged before the call.
    fn committed(&self) -> BoxFuture<'_, anyhow::Result<Lsn>>;

    /// Returns once other engines can read all up to a position.
    fn publish(&self, position: Lsn) -> BoxFuture<'_, anyhow::Result<()>>;
}

pub struct Routes {
    /// For other engines, which bear the catalog's token.
    pub catalog: Router,
    /// For the cluster's own programs. These check no token.
    pub admin: Router,
}

struct Catalog {
    lake: Arc<Lake>,
    served: Arc<ServedCuts>,
    host: Arc<dyn Host>,
    warehouse: Warehouse,
    retention: Duration,
    token: String,
    /// How to reach the bucket, for clients that have not been told otherwise.
    defaults: Value,
}

type Shared = State<Arc<Catalog>>;
type Answer = Result<Json<Value>, Refusal>;

/// `dir` is the node's own.
pub fn routes(
    lake: Arc<Lake>,
    &ClusterConfig { ref store, retention, .. }: &ClusterConfig,
    token: String,
    host: Arc<dyn Host>,
    dir: &FilePath,
) -> Routes {
    let Address { endpoint, region, is_path_style } = Address::of(store);
    let mut defaults = json!({"s3.region": region, "s3.request-timeout": REQUEST_TIMEOUT_SECONDS});
    if let Some(endpoint) = endpoint {
        defaults["s3.endpoint"] = endpoint.into();
        defaults["s3.path-style-access"] = is_path_style.to_string().into();
    }
    let warehouse = Warehouse::new(store);
    let served = ServedCuts::start(lake.clone(), host.clone(), dir);
    let settle = async |State(served): State<Arc<ServedCuts>>| served.settle().await;
    let admin = Router::new().route(SETTLED_PATH, get(settle)).with_state(served.clone());
    let catalog = Arc::new(Catalog { lake, served, host, warehouse, retention, token, defaults });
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
            get(table).head(async move |it, path, query, headers| {
                exists(table(it, path, query, headers).await)
            }),
        )
        .fallback(async || not_found("NotFoundException", "this catalog has no such route".into()))
        .layer(middleware::from_fn_with_state(catalog.clone(), admit))
        .with_state(catalog);
    let catalog =
        Router::new().fallback_service(routes).layer(middleware::map_request(plus_as_space));
    Routes { catalog, admin }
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
    let parts = given.and_then(|value| value.split_at_checked(SCHEME.len()));
    let token = parts.filter(|it| it.0.eq_ignore_ascii_case(SCHEME)).map_or(&[][..], |it| it.1);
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
    // A database may have such a name itself.
    let known = async || catalog.lake.cut_at_or_before(Lsn::MAX).await.map_err(unavailable);
    let (name, pin) = match name.strip_suffix(pinned::SUFFIX) {
        Some(own) if known().await?.catalog.database(name).is_none() => {
            (own, Some(Pin::now(&catalog, own).await.map_err(unavailable)?))
        }
        _ => (name, None),
    };
    let cut = catalog.cut(pin).await?;
    let database = cut.catalog.database(name).ok_or_else(|| no_such_warehouse(&cut, name))?;
    let gets = [NAMESPACES, NAMESPACE, TABLES, TABLE].map(|route| format!("GET {route}"));
    let heads = [NAMESPACE, TABLE].map(|route| format!("HEAD {route}"));
    let endpoints = [&gets[..], &heads].concat();
    let pin = pin.map(|pin| pin.to_string()).unwrap_or_default();
    let overrides = json!({"prefix": prefix_of(database) + &pin});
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
    let (prefix, pin) = Pin::split(&prefix)?;
    let cut = catalog.cut(pin).await?;
    if let Some(parent) = query.parent.filter(|parent| !parent.is_empty()) {
        database_with_schema(&cut, prefix, &parent)?;
        return Ok(Json(json!({"namespaces": []})));
    }
    let names = database(&cut, prefix)?.schemas.values().map(|schema| &schema.name);
    let is_listed = |name: &&String| !name.starts_with("pg_") && *name != "information_schema";
    let names: Vec<_> = names.filter(is_listed).map(|name| [name]).collect();
    Ok(Json(json!({"namespaces": names})))
}

async fn namespace(State(catalog): Shared, Path((prefix, name)): Path<(String, String)>) -> Answer {
    let (prefix, pin) = Pin::split(&prefix)?;
    database_with_schema(&*catalog.cut(pin).await?, prefix, &name)?;
    Ok(Json(json!({"namespace": [name], "properties": {}})))
}

async fn tables(State(catalog): Shared, Path((prefix, schema)): Path<(String, String)>) -> Answer {
    let (prefix, pin) = Pin::split(&prefix)?;
    let cut = catalog.cut(pin).await?;
    let all = database_with_schema(&cut, prefix, &schema)?.tables.values();
    let has_rows = |table: &rows::Table| {
        let is_published = cut.snapshot(table).is_some() || cut.families.contains_key(&table.id);
        is_published && !table.columns.is_empty() && cut.cursor.failure(table.id).is_none()
    };
    let listed = all.filter(|table| table.schema == schema && has_rows(table));
    let identifiers = listed.map(|table| json!({"namespace": [schema], "name": table.name}));
    Ok(Json(json!({"identifiers": identifiers.collect::<Vec<_>>()})))
}

impl Catalog {
    async fn cut(&self, pin: Option<Pin>) -> Result<Arc<Cut>, Refusal> {
        Ok(match pin {
            Some(pin) => pin.open(self).await?.cut,
            None => self.served.for_request(false).await.map_err(unavailable)?.0[0].cut.clone(),
        })
    }
}

fn bad_request(message: String) -> Refusal {
    Refusal(StatusCode::BAD_REQUEST, "BadRequestException", message)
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
        return Err(bad_request(why));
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
