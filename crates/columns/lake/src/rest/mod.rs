//! The read-only part of Iceberg's REST catalog, over the newest cut that has been exported.
//!
//! A warehouse is a database and a namespace is a schema. The catalog hands out no credentials for
//! the bucket: whoever holds its token has only names and locations.

mod clock;
mod decimals;
mod served;
mod table;

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, Request, State};
use axum::http::{Method, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use base::Lsn;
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
use served::ServedCuts;
pub use served::Vouch;
use table::table;

const NAMESPACES: &str = "/v1/{prefix}/namespaces";
const NAMESPACE: &str = "/v1/{prefix}/namespaces/{namespace}";
const TABLES: &str = "/v1/{prefix}/namespaces/{namespace}/tables";
const TABLE: &str = "/v1/{prefix}/namespaces/{namespace}/tables/{table}";

const DEFAULT_WAREHOUSE: &str = "postgres";

struct Catalog {
    lake: Arc<Lake>,
    served: Arc<ServedCuts>,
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
    vouch: Vouch,
) -> Router {
    let Address { endpoint, region, is_path_style } = Address::of(store);
    let mut defaults = json!({"s3.region": region});
    if let Some(endpoint) = endpoint {
        defaults["s3.endpoint"] = endpoint.into();
        defaults["s3.path-style-access"] = is_path_style.to_string().into();
    }
    let (hold, warehouse) = (Box::new(hold), Warehouse::new(store));
    let served = ServedCuts::start(lake.clone(), vouch);
    let catalog = Arc::new(Catalog { lake, served, hold, warehouse, retention, token, defaults });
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

impl Catalog {
    async fn served_cut(&self) -> Result<Arc<Cut>, Refusal> {
        Ok(self.served.for_request().await.map_err(unavailable)?.0[0].cut.clone())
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
