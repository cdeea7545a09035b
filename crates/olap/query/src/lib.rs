//! A query node: the analytic endpoint, and the Iceberg catalog.
//!
//! The follower keeps a snapshot, a cut plus its tail, moving along the log. A session chooses a
//! position for each statement, holds the snapshot for it, and streams what DataFusion computes. The
//! README beside this crate argues why `latest` is never stale, and why a tail is exact.

mod account;
mod catalog_host;
mod choice;
mod company;
mod engine;
mod follower;
#[doc(hidden)]
pub mod fuzz;
mod metrics;
mod neighbours;
mod positions;
mod proofs;
mod protocol;
mod reading;
mod rights;
mod row_store;
mod scan;
mod scatter;
mod serializable;
mod server;
mod session;
mod sessions;
mod snapshot;
mod source;
mod spill;
mod statistics;
mod tables;
mod tail;
mod task;
mod temporary;
mod vouched;

use std::sync::Arc;

use anyhow::{Context, Result};
use lake::{CacheLimits, Lake};
use node::{ClusterConfig, Member, NodeConfig};

use crate::catalog_host::CatalogHost;
use crate::engine::{Engine, Threads};
use crate::metrics::METRICS;
use crate::positions::Positions;
pub use crate::protocol::scram::is_verifier_of;
use crate::row_store::RowStore;
use crate::scan::Files;
use crate::server::Server;
use crate::tail::Space;

/// The threads that run SQL. They change nothing that sessions share, so a panic on one need end no
/// more than its statement.
pub const SQL_THREAD: &str = "sql";

/// For the dashboard, which adds up the nodes' statements and shows fewer.
const TABLES_LISTED: usize = 15;
const STATEMENTS_LISTED: usize = 100;

/// Runs the query role, until what `interruption` gives has completed. That is called once there is a lease to return.
pub async fn run<F: Future<Output = ()>>(
    config: NodeConfig,
    interruption: impl FnOnce() -> Result<F>,
) -> Result<()> {
    let (cluster, limits) = (&config.cluster, &config.cluster.query.within_memory());
    node::memory::limit(limits.memory_bytes)?;
    let listener = node::config::listen(&config.me()?.address).await?.into_std()?;
    let spill = config.dir.join("spill");
    let _ = std::fs::remove_dir_all(&spill);
    std::fs::create_dir_all(&spill)
        .with_context(|| format!("cannot create {}", spill.display()))?;

    let cache = CacheLimits { disk_bytes: limits.cache_bytes, memory_bytes: limits.index_bytes() };
    let store = node::bucket::open(&cluster.store)?;
    let lake = Lake::open(store, cluster.identity(), &config.dir.join("cache"), cache)?;
    let space = Space::new(spill.clone(), limits);
    space.register_metrics()?;
    let positions = Arc::new(Positions::new(cluster, lake.clone(), space, &config.dir));

    let files = Files::new(lake.clone(), positions.history.clone(), limits)?;
    let watched = positions.clone();
    let listed = positions.clone();
    let list_tables = async move || {
        axum::Json(
            listed.available().map(|it| it.start.largest_tables(TABLES_LISTED)).unwrap_or_default(),
        )
    };
    let statistics = Arc::<statistics::Statistics>::default();
    let costs = statistics.clone();
    let list_statements = async move || axum::Json(costs.costliest(STATEMENTS_LISTED));
    let statements = axum::Router::new().route("/statements", axum::routing::get(list_statements));
    let host = Arc::new(CatalogHost::new(cluster, positions.clone()));
    let threads = Threads::start()?;
    let routes =
        lake::rest::routes(lake, &config, catalog_token(cluster), host, threads.large.clone())?;
    let witness = positions.clone();
    let seen = move || witness.available().map(|it| it.position).unwrap_or_default();
    node::admin::serve_with_outsiders(
        &config,
        move || watched.status(),
        node::testimony::routes(cluster.epoch, seen)
            .route("/tables", axum::routing::get(list_tables))
            .merge(node::admin::only_for_nodes(cluster, statements)),
        routes,
    )
    .await?;
    let engine = Engine::new(limits, &spill, &threads)?;
    threads.large.spawn(scan::totals::keep_up(files.clone(), positions.clone()));
    let row_store = Arc::new(RowStore::new(cluster.clone(), spill));
    let server =
        Arc::new(Server::new(&config, positions.clone(), files, engine, row_store, statistics)?);
    let watch = async {
        loop {
            positions.probe().await;
            server.row_store.stop_idle_servers();
            METRICS.decoded_bytes.set(server.files.decoded.bytes() as i64);
            METRICS.totals_bytes.set(server.files.kept.bytes() as i64);
            METRICS.history_bytes.set(positions.history.bytes() as i64);
        }
    };

    let catch_up = async |deadline| Ok(positions.latest(deadline).await?.position);
    let serving = threads.sessions.spawn(server.clone().serve(listener));
    tokio::select! {
        outcome = serving => outcome,
        outcome = tokio::spawn(follower::follow(positions.clone())) => outcome,
        outcome = watch => outcome,
        never = server.peers.watch(&config) => match never {},
        () = positions.lease.keep_until(&config, catch_up, interruption()?) => Ok(Ok(())),
    }?
}

/// Where a query node serves Iceberg's REST catalog.
pub fn catalog_url(cluster: &ClusterConfig, member: &Member) -> String {
    node::http::url(&cluster.tls, &member.admin_address, lake::rest::PATH)
}

/// The same on every node, and no clue to the cluster's secret.
pub fn catalog_token(cluster: &ClusterConfig) -> String {
    cluster.secret.derive("the catalog's token").reveal().to_owned()
}
