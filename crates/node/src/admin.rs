//! Each node's HTTP endpoint: `/status` for the other nodes and the command, `/metrics` for Prometheus.

use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::routing::get;
use axum::{Json, Router};
use base::{ClusterId, Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::config::{self, ClusterConfig, Member, NodeConfig};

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

/// What a node says of itself. Each role fills in what it knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    pub state: State,
    pub term: Option<Term>,
    /// The greatest position that the node knows to be committed.
    pub commit: Option<Lsn>,
    /// A safekeeper's log end on disk.
    pub flushed: Option<Lsn>,
    /// How much of the log a pageserver or a query node has applied.
    pub consumed: Option<Lsn>,
    /// How much of the log the node knows to be in the object store.
    pub archived: Option<Lsn>,
    /// The position of the newest cut that the node knows of.
    pub columnar: Option<Lsn>,
    /// A primary's postmaster.
    pub postmaster_pid: Option<u32>,
    /// What is wrong, in one sentence.
    pub problem: Option<String>,
}

/// A status with its sender's name, so that a reused address is not taken for the node.
#[derive(Serialize, Deserialize)]
struct Answer {
    cluster: ClusterId,
    name: String,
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
    let listener = config::listen(&config.me()?.admin_address).await?;
    let (cluster, name) = (config.cluster.id, config.name.clone());
    let answer = move || async move { Json(Answer { cluster, name, status: status() }) };
    let routes = routes.route("/status", get(answer)).route("/metrics", get(metrics));
    tokio::spawn(axum::serve(listener, routes).into_future());
    Ok(())
}

async fn metrics() -> String {
    prometheus::TextEncoder::new().encode_to_string(&prometheus::gather()).unwrap_or_default()
}

/// Asks a member for its status.
pub async fn status_of(
    cluster: &ClusterConfig,
    member: &Member,
    timeout: Duration,
) -> Result<Status> {
    static CLIENT: LazyLock<reqwest::Client> = LazyLock::new(|| {
        reqwest::Client::builder().no_proxy().build().expect("a plain HTTP client can be built")
    });
    let request = CLIENT.get(format!("http://{}/status", member.admin_address)).timeout(timeout);
    let answer: Answer = async { request.send().await?.json().await }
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
    Ok(answer.status)
}
