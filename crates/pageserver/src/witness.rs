//! The bucket as a witness of how far the log was committed. It is the one thing that does not go
//! back when the nodes are restored from a snapshot, so no election may adopt less.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::routing::post;
use base::{Epoch, Lsn};
use futures::future::join_all;
use node::ClusterConfig;
use node::admin::LOOK_AT_BUCKET;
use object_store::{Error, ObjectStore};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::archive::{self, Run};
use crate::health::{Concern, Health};
use crate::remote::Bucket;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// When all nodes start together, the election need not wait for a second look.
const LOOK_AGE_MAX: Duration = Duration::from_secs(3);

/// Looks now, and whenever a candidate asks.
pub fn start(cluster: ClusterConfig, bucket: Bucket, health: Arc<Health>) -> Router {
    let looked = Arc::new(Mutex::new(None::<Instant>));
    let refresh = move || async move {
        let mut looked = looked.lock_owned().await;
        if looked.is_none_or(|at| at.elapsed() > LOOK_AGE_MAX) {
            // A slow store's answer outlasts the request, and serves the next.
            let looking = tokio::spawn(async move {
                look(cluster, bucket, health).await;
                *looked = Some(Instant::now());
            });
            looking.await.expect("a look does not panic");
        }
    };
    tokio::spawn(refresh.clone()());
    Router::new().route(LOOK_AT_BUCKET, post(refresh))
}

/// Puts the bucket's position in the status, as soon as the store answers.
async fn look(cluster: ClusterConfig, bucket: Bucket, health: Arc<Health>) {
    let runs = async {
        loop {
            match archive::list(bucket.store()).await {
                Ok(runs) => return runs,
                Err(error) => {
                    health.report(Concern::Store, format!("the object store is failing: {error:#}"))
                }
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    // One that cannot be read is no witness, and is reported by whoever needs it.
    let manifests = join_all((0..cluster.shards).map(|shard| bucket.manifest(shard)));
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
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
