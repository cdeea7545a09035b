//! Each node's HTTP endpoint: `/status` for the other nodes and the command, `/metrics` for Prometheus.
//!
//! Every request must carry the cluster's [`token`], but for one from this machine for `/metrics`.
//! A node's request also says whom it is meant for, and any other node refuses it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use axum::extract::Request;
pub use axum::http::Method;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use base::{ClusterId, Epoch, Lsn, Term};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::io::{AsyncRead, AsyncWrite};
use wire::lobby::Visitor;
use wire::{Secret, Tls};

use crate::access::Access;
use crate::config::{self, ClusterConfig, Member, NodeConfig};
use crate::layout::{Layout, Stray};
use crate::vitals::{self, Disk, Timeline, Vitals};
use crate::{http, waits};

const MEMBERS_PATH: &str = "/members/1";
const LAYOUT_PATH: &str = "/layout/1";

/// Where a gateway tells a primary, again and again, that it reaches it.
pub const GATEWAY_CALLS: &str = "/gateway-calls";

const MEANT_FOR: &str = "tidemark-meant-for";
const NODES_KEY: &str = "tidemark-key";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Up,
    CatchingUp,
    Leading,
    Waiting,
    #[default]
    Down,
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            State::Up => "up",
            State::CatchingUp => "catching up",
            State::Leading => "leading",
            State::Waiting => "waiting",
            State::Down => "down",
        })
    }
}

/// What a node says of itself. Each role fills in what it knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub state: State,
    pub term: Option<Term>,
    /// The greatest position that the node knows to be committed.
    pub commit: Option<Lsn>,
    /// How far a primary's PostgreSQL has written the log.
    pub written: Option<Lsn>,
    /// A safekeeper's log end on disk.
    pub flushed: Option<Lsn>,
    /// How much of the log a pageserver or a query node has applied.
    pub consumed: Option<Lsn>,
    /// How much of the log the node knows to be in the object store.
    pub archived: Option<Lsn>,
    /// From a pageserver, once it has looked: the furthest position of anything in the bucket.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bucket: Option<Lsn>,
    /// From a gateway: the furthest that any primary has told it that the log is committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub acknowledged: Option<Lsn>,
    /// From a gateway: the primaries that it knows of, each with the address that it has for it if that does not answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub primaries: Option<std::collections::BTreeMap<String, Option<String>>>,
    /// From a pageserver: the bucket is of another history than the log, and must not be added to.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_forked: bool,
    /// From a pageserver: the position at which it has compared the two, and found that.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fork_proven_at: Option<Lsn>,
    /// From a pageserver: so many of its layers wait for the bucket that bulk writers should wait too.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_backlog: bool,
    /// From a pageserver: the store has lately answered none of its requests.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_store_away: bool,
    /// From a pageserver: by how much the layers of its newest pages exceed its room on disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overflow_bytes: Option<u64>,
    /// From a pageserver: PostgreSQL's greatest `age(datfrozenxid)`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub xid_age: Option<u64>,
    /// From a pageserver: the size of the multixacts that vacuum has yet to freeze.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub multixact_bytes: Option<u64>,
    /// From a pageserver: it holds the stripes of one of so many shards.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shards: Option<u32>,
    /// From a pageserver of the first shard: a split into so many is being prepared.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub splitting_into: Option<u32>,
    /// From a pageserver of the first shard, once there has been a split.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub in_service: Option<crate::Shards>,
    /// From a pageserver of a new shard: the objects that it has yet to copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub objects_to_copy: Option<usize>,
    /// From a pageserver that is warming up: the layers that it has yet to fetch.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layers_to_fetch: Option<usize>,
    /// How far the newest cut that the node knows of has every table that can be written.
    pub columnar: Option<Lsn>,
    /// A primary's postmaster.
    pub postmaster_pid: Option<u32>,
    /// A leader's replication slots.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub slots: Vec<crate::slots::SlotStatus>,
    /// From a primary: [`crate::ClusterConfig::stream_settings`], as it was started with them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stream_settings: Option<BTreeMap<String, String>>,
    /// The version in which a primary asks for pages.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub page_protocol: Option<u64>,
    /// What is wrong, in one sentence.
    pub problem: Option<String>,
    /// Keys of the lake that the node has lately found missing or damaged, for their writers to mend.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_objects: Vec<String>,
    /// From a pageserver: the tables whose rows in the lake differ from its pages, for the publisher to write anew.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spoiled_tables: Vec<SpoiledTable>,
    /// From the publisher: a sentence for each table that the newest cut has at an earlier position.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub held_back: Vec<String>,
    /// As its own file has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub retention_ms: Option<u64>,
    /// From a primary: the pageservers' addresses for status, by name, as it has heard of them.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub pageservers: BTreeMap<String, String>,
    /// From a pageserver: a random number that tells its process from another with its name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub process: Option<u32>,
    /// From a safekeeper: its disk has no room for writers' log.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_full: bool,
    /// From a safekeeper: the nodes that call it, though they have been moved or removed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub strays: Vec<Stray>,
    /// From a safekeeper: where an earlier release calls from, though the layout's nodes have been upgraded.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub outdated_callers: Vec<std::net::IpAddr>,
    /// Those that have been longer than usual.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub waits: Vec<waits::Wait>,
    /// From a primary that has led of late.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commit_rate: Option<waits::CommitRate>,
    /// From the leader: who has last kept others waiting for a lock.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lock_holder: Option<waits::Holder>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub oldest_snapshot: Option<waits::OldestSnapshot>,
    pub disk: Option<Disk>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub access: Option<Access>,
    /// Its release deletes nothing that is lent to a branch, and can use a bucket that lends.
    #[serde(default)]
    pub knows_loans: bool,
    /// A safekeeper's, by which a lag in bytes can be told in seconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeline: Option<Timeline>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpoiledTable {
    pub database: u32,
    pub oid: u32,
    /// When the lake last had it written anew, so that one find has that done once.
    pub rewritten: SystemTime,
}

impl Status {
    /// The problem of a safekeeper that has no say in a commit.
    pub const NOT_A_MEMBER: &str = "it is not a member: it has been removed, or is yet to be added";
    /// How a leader's problem begins while the safekeepers are full.
    pub const NO_ROOM: &str = "writes are refused because the disks of";

    /// How far the node itself has come in the log.
    pub fn position(&self) -> Option<Lsn> {
        self.consumed.or(self.flushed).or(self.written).or(self.commit)
    }

    /// How far the node can witness that the log was committed, should the safekeepers forget.
    pub fn seen(&self) -> Option<Lsn> {
        self.consumed.max(self.bucket).max(self.acknowledged)
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.state, State::Up | State::Leading | State::Waiting)
    }
}

/// A status with its sender's name, so that a reused address is not taken for the node.
#[derive(Serialize, Deserialize)]
struct Answer {
    cluster: ClusterId,
    epoch: Epoch,
    name: String,
    /// Absent while a node of an earlier release runs.
    shard: Option<u32>,
    #[serde(flatten)]
    status: Status,
}

/// Starts answering in the background. Metrics are those of `prometheus`'s default registry.
pub async fn serve(
    config: &NodeConfig,
    status: impl Fn() -> Status + Clone + Send + Sync + 'static,
) -> Result<()> {
    serve_with(config, status, Router::new()).await
}

/// As [`serve`], with routes of the role's own.
pub async fn serve_with(
    config: &NodeConfig,
    status: impl Fn() -> Status + Clone + Send + Sync + 'static,
    routes: Router,
) -> Result<()> {
    serve_with_outsiders(config, status, routes, Router::new()).await
}

/// As [`serve_with`], and with routes for outsiders, which must authenticate their own requests.
pub async fn serve_with_outsiders(
    config: &NodeConfig,
    status: impl Fn() -> Status + Clone + Send + Sync + 'static,
    routes: Router,
    for_outsiders: Router,
) -> Result<()> {
    let listener = config::listen(&config.me()?.admin_address).await?;
    let (cluster, epoch, name) = (config.cluster.id, config.cluster.epoch, config.name.clone());
    let vitals = Vitals::start(config, status.clone());
    let retention_ms = Some(config.cluster.retention.as_millis().try_into().unwrap_or(u64::MAX));
    let is_primary = config.me()?.role == config::Role::Primary;
    let own = std::sync::Arc::new(config.cluster.clone());
    let status = move || {
        let pageservers = is_primary.then(|| own.nodes().with_role(config::Role::Pageserver));
        let pageservers = pageservers.into_iter().flatten().map(|it| (it.name, it.admin_address));
        let (pageservers, access) = (pageservers.collect(), Some(Access::of(&own)));
        vitals.added_to(Status { retention_ms, pageservers, access, knows_loans: true, ..status() })
    };
    let (measured, checked) = (status.clone(), status.clone());
    let shard = Some(config.me()?.shard);
    let answer =
        move || async move { Json(Answer { cluster, epoch, name, shard, status: status() }) };
    let routes =
        routes.route("/status", get(answer)).merge(crate::service::routes(&config.cluster));
    let members = config.cluster.members.clone();
    let routes = routes.route(MEMBERS_PATH, get(move || std::future::ready(Json(members))));
    let known = config.cluster.clone();
    let routes = routes.route(LAYOUT_PATH, get(async move || Json(known.latest_layout())));
    let routes = routes.route("/metrics", get(move || async move { metrics(&measured()) }));
    let for_outsiders =
        for_outsiders.route("/health", get(move || async move { health(&checked()) }));
    let (token, me) = (token(&config.cluster), addressee(&config.cluster, config.me()?));
    let guard = move |Extension(visitor), request, next| {
        guard(token.clone(), me.clone(), visitor, request, next)
    };
    let routes = routes.route_layer(middleware::from_fn(guard)).merge(for_outsiders);
    tokio::spawn(http::serve(
        listener,
        config.cluster.tls.clone(),
        TowerToHyperService::new(routes),
    ));
    Ok(())
}

pub fn token(cluster: &ClusterConfig) -> Secret {
    cluster.secret.derive("the token for status and metrics")
}

fn nodes_key(cluster: &ClusterConfig) -> Secret {
    cluster.secret.derive("the nodes' key for requests")
}

/// For routes that the token must not open, since Prometheus has that.
pub fn only_for_nodes(cluster: &ClusterConfig, routes: Router) -> Router {
    let key = nodes_key(cluster);
    routes.route_layer(middleware::from_fn(move |request: Request, next: Next| {
        let given = request.headers().get(NODES_KEY).map(|it| it.as_bytes()).unwrap_or_default();
        let is_node: bool = given.ct_eq(key.reveal().as_bytes()).into();
        async move {
            if is_node { next.run(request).await } else { StatusCode::FORBIDDEN.into_response() }
        }
    }))
}

pub fn bears(headers: &header::HeaderMap, token: &Secret) -> bool {
    let given = headers.get(header::AUTHORIZATION).map(|value| value.as_bytes());
    let given = given.and_then(|value| value.strip_prefix(b"Bearer ")).unwrap_or_default();
    given.ct_eq(token.reveal().as_bytes()).into()
}

fn addressee(cluster: &ClusterConfig, member: &Member) -> String {
    match member.role {
        // The store outlasts a restore.
        config::Role::Store => member.as_server().to_string(),
        _ => format!("{} in epoch {}", member.as_server(), cluster.epoch.0),
    }
}

async fn guard(
    token: Secret,
    me: String,
    visitor: Visitor,
    request: Request,
    next: Next,
) -> Response {
    if bears(request.headers(), &token) {
        visitor.admit();
    } else if request.uri().path() != "/metrics" || !visitor.is_local() {
        let advice = "send admin_token of `tidemark status --json` as a bearer token\n";
        return (StatusCode::UNAUTHORIZED, advice).into_response();
    }
    if request.headers().get(MEANT_FOR).is_some_and(|meant| *meant != me) {
        return (StatusCode::MISDIRECTED_REQUEST, format!("this is {me}\n")).into_response();
    }
    next.run(request).await
}

/// A request that only that member answers.
pub fn request(
    cluster: &ClusterConfig,
    member: &Member,
    method: Method,
    path: &str,
) -> reqwest::RequestBuilder {
    request_at(cluster, member, method, path)
        .header(MEANT_FOR, addressee(cluster, member))
        .header(NODES_KEY, nodes_key(cluster).reveal())
}

/// A request to whoever listens at a member's address, with the token and, where it is due, TLS.
fn request_at(
    cluster: &ClusterConfig,
    member: &Member,
    method: Method,
    path: &str,
) -> reqwest::RequestBuilder {
    // Kept for its connections. Only tests talk to more than one cluster.
    static CLIENT: Mutex<Option<(Tls, reqwest::Client)>> = Mutex::new(None);
    let mut kept = CLIENT.lock().expect("a panic ends the process");
    kept.take_if(|(tls, _)| *tls != cluster.tls);
    let (_, client) = kept.get_or_insert_with(|| {
        (cluster.tls.clone(), http::client(&cluster.tls).build().expect("it needs no resources"))
    });
    let url = http::url(&cluster.tls, &member.admin_address, path);
    client.request(method, url).bearer_auth(token(cluster).reveal())
}

/// Asks a member for a stream of bytes, on a connection of its own that the caller's runtime polls.
pub async fn open_stream(
    cluster: &ClusterConfig,
    member: &Member,
    path: &str,
) -> Result<impl AsyncRead + AsyncWrite + Unpin + use<>> {
    let url = http::url(&cluster.tls, &member.admin_address, path);
    let request = http::client(&cluster.tls).build()?.get(url).bearer_auth(token(cluster).reveal());
    let request = request.header(MEANT_FOR, addressee(cluster, member));
    Ok(request.headers(upgrade_headers()).send().await?.error_for_status()?.upgrade().await?)
}

/// Whether a request has failed because the node is of a release without that route.
pub fn lacks_route(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(reqwest::Error::status) == Some(StatusCode::NOT_FOUND)
}

/// The members in the file that a node was started with.
pub async fn members_known_to(
    cluster: &ClusterConfig,
    node: &Member,
    wait: Duration,
) -> Result<Vec<Member>> {
    let request = request(cluster, node, Default::default(), MEMBERS_PATH).timeout(wait);
    Ok(request.send().await?.error_for_status()?.json().await?)
}

/// The latest that a node has heard of. A spare pageserver answers whichever shard it has.
pub async fn layout_known_to(
    cluster: &ClusterConfig,
    node: &Member,
    wait: Duration,
) -> Result<Layout> {
    let request = request_at(cluster, node, Method::GET, LAYOUT_PATH).timeout(wait);
    Ok(request.send().await?.error_for_status()?.json().await?)
}

/// The answer to [`open_stream`], and the stream that there will be once it has been sent.
pub fn accept_stream(
    request: Request,
) -> (Response, impl Future<Output = Result<impl AsyncRead + AsyncWrite + Unpin>>) {
    let upgrade = hyper::upgrade::on(request);
    let answer = (StatusCode::SWITCHING_PROTOCOLS, upgrade_headers()).into_response();
    (answer, async { Ok(TokioIo::new(upgrade.await?)) })
}

fn upgrade_headers() -> header::HeaderMap {
    let headers = [(header::CONNECTION, "upgrade"), (header::UPGRADE, "tidemark")];
    headers
        .map(|(name, value)| (name, header::HeaderValue::from_static(value)))
        .into_iter()
        .collect()
}

/// For load balancers and supervisors, which need no token. A node is well if it serves with no problem.
fn health(status: &Status) -> (StatusCode, &'static str) {
    match (status.is_serving(), &status.problem) {
        (true, None) => (StatusCode::OK, "well\n"),
        (true, Some(_)) => (StatusCode::SERVICE_UNAVAILABLE, "troubled\n"),
        (false, _) => (StatusCode::SERVICE_UNAVAILABLE, "catching up\n"),
    }
}

fn metrics(status: &Status) -> String {
    vitals::export(status);
    waits::export(status);
    status.access.iter().for_each(Access::export);
    prometheus::TextEncoder::new().encode_to_string(&prometheus::gather()).unwrap_or_default()
}

/// Only after an answer, since a request alone may have come through a partition that is one-way.
pub async fn call_as_gateway(cluster: &ClusterConfig, primary: &Member, timeout: Duration) {
    if status_of(cluster, primary, timeout).await.is_ok() {
        request(cluster, primary, Method::POST, GATEWAY_CALLS).timeout(timeout).send().await.ok();
    }
}

/// Whether another node of this cluster answers at a member's address.
pub async fn is_displaced(cluster: &ClusterConfig, member: &Member, wait: Duration) -> bool {
    let answer = request(cluster, member, Method::GET, "/status").timeout(wait).send().await;
    answer.is_ok_and(|it| it.status() == StatusCode::MISDIRECTED_REQUEST)
}

/// Asks a member for its status.
pub async fn status_of(
    cluster: &ClusterConfig,
    member: &Member,
    timeout: Duration,
) -> Result<Status> {
    let (shard, status) = shard_and_status_of(cluster, member, timeout).await?;
    anyhow::ensure!(shard == member.shard, "{} is not of shard {}", member.name, member.shard);
    Ok(status)
}

/// For a spare, which may have taken any shard.
pub async fn shard_and_status_of(
    cluster: &ClusterConfig,
    member: &Member,
    timeout: Duration,
) -> Result<(u32, Status)> {
    let request = request_at(cluster, member, Method::GET, "/status").timeout(timeout);
    let answer: Answer = async { request.send().await?.error_for_status()?.json().await }
        .await
        .with_context(|| format!("{} does not answer at {}", member.name, member.admin_address))?;
    anyhow::ensure!(
        answer.cluster == cluster.id && answer.name == member.name,
        "{} is {} of cluster {}, not {}",
        member.admin_address,
        answer.name,
        answer.cluster,
        member.name
    );
    // The store outlasts a restore.
    if member.role != config::Role::Store {
        cluster.epoch.require("the node that answers", answer.epoch)?;
    }
    Ok((answer.shard.unwrap_or(member.shard), answer.status))
}
