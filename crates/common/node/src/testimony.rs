//! What a node tells a primary of the log, and a pageserver of the bucket too. Elections and the refusal of writes
//! rest on it, so unlike the status it has no defaults: an answer that lacks a field is no answer.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::Method;
use axum::routing::get;
use axum::{Json, Router};
use base::{Epoch, Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::{ClusterConfig, Member, admin};

/// A GET is answered at once, and a POST when the bucket has been read anew.
pub const PATH: &str = "/testimony/1";
const COMMITS_PATH: &str = "/testimony/1/commits";

/// How far a gateway has seen each of the last terms commit. A later term hides no earlier one, which it may lack.
pub type Commits = BTreeMap<Term, Lsn>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub epoch: Epoch,
    pub shard: u32,
    /// Only of a pageserver, once it has found out how far its own disk has come.
    pub has_read_disk: bool,
    /// At some time since its start.
    pub has_read_bucket: bool,
    /// The log was committed up to here, by its own disk or by the bucket.
    pub seen: Lsn,
    /// It has read a committed record of this term.
    pub term: Term,
    /// Where that record ends. Only a pageserver says so, and none of an earlier version.
    pub consumed: Option<Lsn>,
    /// It has compared the bucket with the log, and found it to be of another history.
    pub has_found_fork: bool,
}

/// For a node that knows only how far it has `seen` the log committed.
pub fn routes(epoch: Epoch, seen: impl Fn() -> Lsn + Clone + Send + Sync + 'static) -> Router {
    let testify =
        move || std::future::ready(Json(Testimony { epoch, seen: seen(), ..Testimony::default() }));
    Router::new().route(PATH, get(testify))
}

pub fn commit_routes(epoch: Epoch, commits: fn() -> Commits) -> Router {
    let testify = move || std::future::ready(Json((epoch, Vec::from_iter(commits()))));
    Router::new().route(COMMITS_PATH, get(testify))
}

pub async fn commits_of(
    cluster: &ClusterConfig,
    gateway: &Member,
    wait: Duration,
) -> Result<Commits> {
    let request = admin::request(cluster, gateway, Method::GET, COMMITS_PATH).timeout(wait);
    let (epoch, commits): (Epoch, Vec<(Term, Lsn)>) =
        request.send().await?.error_for_status()?.json().await?;
    ensure!(epoch == cluster.epoch, "{} is of another epoch", gateway.name);
    Ok(Commits::from_iter(commits))
}

impl Testimony {
    pub async fn of(cluster: &ClusterConfig, witness: &Member, wait: Duration) -> Result<Self> {
        Testimony::ask(cluster, witness, Method::GET, wait).await
    }

    /// From a reading of the bucket that begins after this call.
    pub async fn with_bucket(
        cluster: &ClusterConfig,
        pageserver: &Member,
        wait: Duration,
    ) -> Result<Self> {
        Testimony::ask(cluster, pageserver, Method::POST, wait).await
    }

    async fn ask(
        cluster: &ClusterConfig,
        witness: &Member,
        method: Method,
        wait: Duration,
    ) -> Result<Self> {
        let request = admin::request(cluster, witness, method, PATH).timeout(wait);
        let testimony: Testimony = request.send().await?.error_for_status()?.json().await?;
        let is_meant = (testimony.epoch, testimony.shard) == (cluster.epoch, witness.shard);
        ensure!(is_meant, "{} is of another epoch or shard", witness.name);
        Ok(testimony)
    }
}
