//! What a pageserver tells a primary of the log and the bucket. Elections and the refusal of writes
//! rest on it, so unlike the status it has no defaults: an answer that lacks a field is no answer.

use std::time::Duration;

use anyhow::{Result, ensure};
use base::{Epoch, Lsn, Term};
use node::admin::Method;
use node::{ClusterConfig, Member};
use serde::{Deserialize, Serialize};

/// A GET is answered at once, and a POST when the bucket has been read anew.
pub const PATH: &str = "/testimony/1";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub epoch: Epoch,
    pub shard: u32,
    /// False while it has yet to find out how far its own disk has come.
    pub has_read_disk: bool,
    /// At some time since its start.
    pub has_read_bucket: bool,
    /// The log was committed up to here, by its own disk or by the bucket.
    pub seen: Lsn,
    /// It has read a committed record of this term.
    pub term: Term,
    /// It has compared the bucket with the log, and found it to be of another history.
    pub has_found_fork: bool,
}

impl Testimony {
    pub async fn of(cluster: &ClusterConfig, pageserver: &Member, wait: Duration) -> Result<Self> {
        Testimony::ask(cluster, pageserver, Method::GET, wait).await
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
        pageserver: &Member,
        method: Method,
        wait: Duration,
    ) -> Result<Self> {
        let request = node::admin::request(cluster, pageserver, method, PATH).timeout(wait);
        let testimony: Testimony = request.send().await?.error_for_status()?.json().await?;
        let is_meant = (testimony.epoch, testimony.shard) == (cluster.epoch, pageserver.shard);
        ensure!(is_meant, "{} is of another epoch or shard", pageserver.name);
        Ok(testimony)
    }
}
