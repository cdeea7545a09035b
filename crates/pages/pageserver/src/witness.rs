//! The bucket as a witness of how far the log was committed. It is the one thing that does not go
//! back when the nodes are restored from a snapshot, so no election may adopt less.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::Uri;
use axum::routing::post;
use base::{Epoch, Lsn};
use futures::future::join_all;
use node::ClusterConfig;
use node::admin::LOOK_AT_BUCKET;
use object_store::{Error, ObjectStore};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::archive::{self, Run};
use crate::health::{Concern, Health};
use crate::remote::Bucket;

const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// For a candidate of an earlier version, which does not say.
const LOOK_AGE_MAX: Duration = Duration::from_secs(3);

/// Looks now, and whenever a candidate asks.
pub fn start(cluster: ClusterConfig, bucket: Bucket, health: Arc<Health>) -> Router {
    // When the last look began, and when the last one that is done did.
    let (last, done) = (Arc::new(Mutex::new(None)), watch::Sender::new(None::<Instant>));
    let refresh = move |age_max: Duration| async move {
        let (began, mut looked) = (Instant::now(), done.subscribe());
        let will_do = |look: Instant| look + age_max >= began;
        // A slow store's answer outlasts the request, and serves the next.
        let looking = async move {
            look(cluster, bucket, health).await;
            done.send_modify(|done| *done = Some(began).max(*done));
        };
        {
            let mut last = last.lock();
            last.take_if(|(look, _)| !will_do(*look));
            last.get_or_insert_with(|| (began, AbortOnDropHandle::new(tokio::spawn(looking))));
        }
        looked.wait_for(|look| look.is_some_and(will_do)).await.ok();
    };
    tokio::spawn(refresh.clone()(LOOK_AGE_MAX));
    let answer = move |uri: Uri| {
        let age_max = uri.query().and_then(|millis| millis.parse::<u32>().ok());
        refresh(age_max.map_or(LOOK_AGE_MAX, |millis| Duration::from_millis(millis.into())))
    };
    Router::new().route(LOOK_AT_BUCKET, post(answer))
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
