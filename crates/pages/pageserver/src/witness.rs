//! The bucket as a witness of how far the log was committed. It is the one thing that does not go
//! back when the nodes are restored from a snapshot, so no election may adopt less.

use std::sync::Arc;

use axum::routing::get;
use axum::{Json, Router};
use base::{Epoch, Lsn};
use futures::FutureExt;
use node::ClusterConfig;
use node::bucket::retry;
use node::testimony::{self, Testimony};
use object_store::{Error, ObjectStore};

use crate::archive::{self, Run};
use crate::health::{Concern, Health};
use crate::remote::Bucket;
use crate::split;

/// Reads the bucket now, and whenever a candidate asks.
pub fn start(cluster: ClusterConfig, shard: u32, bucket: Bucket, health: Arc<Health>) -> Router {
    let (epoch, told) = (cluster.epoch, health.clone());
    let testify = move || {
        let status = told.status();
        std::future::ready(Json(Testimony {
            epoch,
            shard,
            has_read_disk: status.consumed.is_some(),
            has_read_bucket: status.bucket.is_some(),
            seen: status.seen().unwrap_or_default(),
            term: status.term.unwrap_or_default(),
            consumed: status.consumed,
            has_found_fork: status.fork_proven_at.is_some(),
        }))
    };
    let look = move || look(cluster.clone(), bucket.clone(), health.clone());
    tokio::spawn(look());
    let at_once = get(testify.clone());
    let after_a_look = async move || {
        look().await;
        testify().await
    };
    Router::new().route(testimony::PATH, at_once.post(after_a_look))
}

/// Puts the bucket's position in the status, as soon as the store answers.
async fn look(cluster: ClusterConfig, bucket: Bucket, health: Arc<Health>) {
    let failed = |error: &anyhow::Error| {
        health.report(Concern::Store, format!("the object store is failing: {error:#}"))
    };
    let runs = retry::persist(|| archive::list(bucket.store()), failed);
    // One that cannot be read is no witness, and is reported by whoever needs it.
    let read = |shard| bucket.manifest(shard).map(|stored| Ok(stored.unwrap_or_default()));
    let manifests = split::read_all(&cluster, read, |stored| &stored.manifest);
    let (runs, manifests, cut) =
        tokio::join!(runs, manifests, newest_cut(bucket.store(), cluster.epoch));
    let manifests = manifests.into_iter().flatten().filter(|it| it.manifest.epoch == cluster.epoch);
    let furthest = manifests.map(|it| it.manifest.position).fold(end_of(&runs).max(cut), Lsn::max);
    health.update(|status| status.bucket = Some(furthest));
}

pub fn end_of(runs: &[Run]) -> Lsn {
    runs.iter().map(|run| run.range.end).max().unwrap_or_default()
}

/// Zero if there is none that can be read.
pub async fn newest_cut(store: &dyn ObjectStore, epoch: Epoch) -> Lsn {
    let is_passing = |error: &Error| !matches!(error, Error::NotFound { .. });
    loop {
        match lake::newest_position(store, epoch).await {
            Err(error) if error.downcast_ref().is_some_and(is_passing) => {
                tracing::warn!("{error:#}")
            }
            found => return found.unwrap_or_default(),
        }
        retry::pause().await;
    }
}
