//! Changes that would harm another history's bucket, or an older copy of this one: every deletion,
//! and every write under a name that the other may have too, which is the log and all of `epochs/`.
//!
//! The store may come up on such a bucket whenever it has failed to answer. So each attempt follows a
//! look at the manifest, and the client repeats none by itself. All fail as [`own_manifest`] does.
//!
//! The bucket may still be exchanged between the look and the request. So an object is first [`stage`]d
//! under a random name. After the look it is copied to its own name, which fails in a bucket that did
//! not get it. A deletion names an empty staged object as its witness, and the local store refuses it
//! in a bucket that lacks that, or whose manifest has been copied over since. S3 has no such condition, so
//! there nothing is deleted unless the bucket keeps versions, from which a restore takes back what it needs.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, future};
use node::bucket::{ONLY_IF_PRESENT, ONLY_IF_UNTOUCHED, Protection, retry};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use publisher::{Hold, Step};

use super::own_manifest;
use crate::metrics::METRICS;
use crate::shard::Shard;

/// S3's limit, at which the client begins another request. Each must name the witness.
const KEYS_IN_A_REQUEST: usize = 1000;

/// For one request, at once.
pub async fn store(shard: &Shard) -> Result<&dyn ObjectStore> {
    own_manifest(shard).await.map(|_| &*shard.bucket.without_retries)
}

/// For a note that a deletion will rely on, so the store's word that it has it is not enough.
pub async fn put(shard: &Shard, path: &Path, bytes: Bytes) -> Result<()> {
    stage(shard, bytes.clone()).await?.copy_to(path).await?;
    let found = shard.bucket.get(path).await;
    ensure!(found == Some(bytes), "the store has taken {path}, and does not have it");
    Ok(())
}

/// An object under a random name, which nobody reads. It is deleted when this is dropped, or else by a sweep.
pub struct Staged<'a> {
    shard: &'a Shard,
    path: Path,
}

pub async fn stage(shard: &Shard, bytes: Bytes) -> Result<Staged<'_>> {
    // An attempt that failed may have reached another bucket, so each has a name of its own.
    let staged = until_answered(shard, || async {
        let staged = Staged::new(shard);
        let written = shard.bucket.without_retries.put(&staged.path, bytes.clone().into()).await;
        Ok(written.map(|_| staged))
    })
    .await?;
    METRICS.uploaded_bytes.inc_by(bytes.len() as u64);
    Ok(staged)
}

impl Staged<'_> {
    fn new(shard: &Shard) -> Staged<'_> {
        let path = Path::from(format!("{}/{:032x}", staging(shard), rand::random::<u128>()));
        shard.bucket.staged.lock().insert(path.clone());
        Staged { shard, path }
    }

    pub async fn copy_to(self, path: &Path) -> Result<()> {
        let shard = self.shard;
        let is_copied = until_answered(shard, || async {
            let store = store(shard).await?;
            hold(shard, Step::WriteAllowed).await;
            Ok(match store.copy(&self.path, path).await {
                Err(Error::NotFound { .. }) => Ok(false),
                copied => copied.map(|()| true),
            })
        })
        .await?;
        ensure!(is_copied, "what was sent for {path} is not there; is this the right bucket?");
        Ok(())
    }
}

impl Drop for Staged<'_> {
    fn drop(&mut self) {
        let (bucket, path) = (self.shard.bucket.clone(), self.path.clone());
        bucket.staged.lock().remove(&path);
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && self.shard.health.may_delete()
        {
            runtime.spawn(async move { bucket.without_retries.delete(&path).await });
        }
    }
}

/// Deletes those that this uploader does not wait for. No manifest names one, so that takes no note.
pub async fn sweep_staged(shard: &Shard) -> Result<()> {
    let mut paths = shard.bucket.list(&staging(shard)).await;
    // What lies deeper is not this cluster's.
    paths.retain(|path| path.parts().count() == 4 && !shard.bucket.staged.lock().contains(path));
    if paths.is_empty() { Ok(()) } else { delete(shard, &paths).await }
}

fn staging(shard: &Shard) -> String {
    format!("pages/{}/staged", shard.number)
}

async fn hold(shard: &Shard, step: Step) {
    Hold::new(&shard.config.dir, &METRICS.transcoder_held).at(step).await
}

/// Does nothing in a bucket where a deletion has no protection.
pub async fn delete(shard: &Shard, paths: &[Path]) -> Result<()> {
    let Some(protection) = shard.bucket.protection().await else { return Ok(()) };
    let left = &Mutex::new(HashSet::<_>::from_iter(paths.iter().cloned()));
    until_answered(shard, || async move {
        let witness = match protection {
            Protection::Witness => Some(stage(shard, Bytes::new()).await?),
            Protection::Versions => None,
        };
        let store = store(shard).await?;
        hold(shard, Step::DeletionAllowed).await;
        let manifest = super::bucket::manifest_path(shard.number);
        let conditions = witness.iter().flat_map(|it| {
            [format!("{}{ONLY_IF_PRESENT}", it.path), format!("{manifest}{ONLY_IF_UNTOUCHED}")]
        });
        let conditions = Vec::from_iter(conditions.map(Path::from));
        let paths = Vec::from_iter(left.lock().iter().cloned());
        let requests = paths.chunks(KEYS_IN_A_REQUEST - conditions.len());
        let keys = requests.flat_map(|paths| conditions.iter().chain(paths));
        let paths = Vec::from_iter(keys.cloned().map(Ok));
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
        Ok(failure)
    })
    .await?;
    METRICS.deleted_objects.inc_by(paths.len() as u64);
    Ok(())
}

/// Repeats an attempt for as long as it is the store that fails it.
async fn until_answered<T, F: Future<Output = Result<object_store::Result<T>>>>(
    shard: &Shard,
    attempt: impl Fn() -> F,
) -> Result<T> {
    let attempt =
        || async { attempt().await.map_or_else(|error| Ok(Err(error)), |answer| answer.map(Ok)) };
    shard.health.until_answered(retry::REPEATS, attempt).await
}
