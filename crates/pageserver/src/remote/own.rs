//! Changes that would harm another history's bucket, or an older copy of this one: every deletion,
//! and every write under a name that the other may have too, which is the log and all of `epochs/`.
//!
//! The store may come up on such a bucket whenever it has failed to answer. So each attempt follows a
//! look at the manifest, and the client repeats none by itself. All fail as [`own_manifest`] does.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, future};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::own_manifest;
use crate::metrics::METRICS;
use crate::shard::Shard;

/// So many failures are no problem for the status, as when the client repeats a request.
const QUIET_ATTEMPTS: u32 = 10;
const QUIET_PAUSE: Duration = Duration::from_millis(50);

/// For one request, at once.
pub async fn store(shard: &Shard) -> Result<&dyn ObjectStore> {
    own_manifest(shard).await.map(|_| &*shard.bucket.without_retries)
}

pub async fn put(shard: &Shard, path: &Path, bytes: Bytes) -> Result<()> {
    let bytes = &bytes;
    insist(shard, |store| async move { store.put(path, bytes.clone().into()).await.map(drop) })
        .await?;
    METRICS.uploaded_bytes.inc_by(bytes.len() as u64);
    Ok(())
}

pub async fn delete(shard: &Shard, paths: &[Path]) -> Result<()> {
    let left = &Mutex::new(HashSet::<_>::from_iter(paths.iter().cloned()));
    insist(shard, |store| async move {
        let paths = Vec::from_iter(left.lock().iter().cloned().map(Ok));
        let mut failure = Ok(());
        let note = |outcome| {
            match outcome {
                Ok(path) => drop(left.lock().remove(&path)),
                Err(Error::NotFound { .. }) => {}
                Err(error) => failure = Err(error),
            }
            future::ready(())
        };
        store.delete_stream(futures::stream::iter(paths).boxed()).for_each(note).await;
        failure
    })
    .await?;
    METRICS.deleted_objects.inc_by(paths.len() as u64);
    Ok(())
}

async fn insist<'a, F: Future<Output = object_store::Result<()>>>(
    shard: &'a Shard,
    request: impl Fn(&'a dyn ObjectStore) -> F,
) -> Result<()> {
    let (under_way, mut failures) = (shard.health.begin_request(), 0);
    while let Err(error) = request(store(shard).await?).await {
        failures += 1;
        match failures < QUIET_ATTEMPTS {
            true => sleep(QUIET_PAUSE * failures).await,
            false => shard.bucket.pause_after(&under_way, &error).await,
        }
    }
    shard.health.note_answer(&under_way);
    Ok(())
}
