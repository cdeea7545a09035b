//! Changes that would harm another history's bucket, or an older copy of this one: every deletion,
//! and every write under a name that the other may have too, which is the log and all of `epochs/`.
//!
//! The store may come up on such a bucket whenever it has failed to answer. So each attempt follows a
//! look at the manifest, and the client repeats none by itself. All fail as [`own_manifest`] does.
//!
//! The bucket may still be exchanged between the look and the request. So an object is first
//! [staged]. A deletion names an empty staged object as its witness, and the local store refuses it
//! in a bucket that lacks that, or whose manifest has been copied over since. S3 has no such condition, so
//! there nothing is deleted unless the bucket keeps versions, from which a restore takes back what it needs.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future};
use loans::{Lent, may_be_lent};
use node::bucket::{ONLY_IF_PRESENT, ONLY_IF_UNTOUCHED, Protection, retry};
use node::lending::Lender;
use object_store::path::Path;
use object_store::{Error, ObjectStore};
use parking_lot::Mutex;
use publisher::{Hold, Step};

use super::staged::{self, Staged};
use super::{POLL_INTERVAL, Stored, lineage, own_manifest, own_stored};
use crate::health::Concern;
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
    write(shard, path.clone(), bytes.clone(), ()).await?;
    let found = shard.bucket.get(path).await;
    ensure!(found == Some(bytes), "the store has taken {path}, and does not have it");
    Ok(())
}

async fn stage(shard: &Shard, bytes: Bytes) -> Result<Staged> {
    until_answered(shard, || async { Ok(Staged::put(&shard.bucket, bytes.clone()).await) }).await
}

/// `room` is dropped once the bytes are no longer held.
pub async fn write<R>(shard: &Shard, path: Path, bytes: Bytes, room: R) -> Result<()> {
    let staged = stage(shard, bytes).await?;
    drop(room);
    until_answered(shard, || async {
        staged.check(|| look(shard)).await?;
        hold(shard, Step::WriteAllowed).await;
        staged.copy_to(&path).await
    })
    .await
}

/// Two histories have the same manifest until one of them publishes, so this waits while the log
/// beyond it is another's. Ending the turn would only have the replica claim that bucket.
pub async fn look(shard: &Shard) -> Result<Stored> {
    loop {
        let published = shard.layers().catalog.manifest.position;
        let check = lineage::check_log_beyond(shard, published).map(Ok);
        match tokio::try_join!(own_stored(shard), check)? {
            (stored, Ok(())) => return Ok(stored),
            (_, Err(error)) => tracing::warn!("{error:#}"),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// No manifest names a staged object, so deleting one takes no note.
pub async fn sweep_staged(shard: &Shard) -> Result<()> {
    let paths = staged::abandoned(&shard.bucket).await;
    if paths.is_empty() { Ok(()) } else { delete(shard, &paths).await }
}

async fn hold(shard: &Shard, step: Step) {
    Hold::new(&shard.config.dir, &METRICS.transcoder_held).at(step).await
}

/// Those that no branch has borrowed, and that this cluster has not only borrowed itself.
async fn free_among(shard: &Shard, paths: &[Path]) -> Vec<Path> {
    let cluster = &shard.config.cluster;
    let mut paths = paths.to_vec();
    paths.retain(|path| !cluster.store.borrowed.is_only_lent(path));
    // A local store's branch has links of its own to the files.
    if cluster.store.local.is_some() || !paths.iter().any(|it| may_be_lent(it.as_ref())) {
        return paths;
    }
    let lender = Lender::new(shard.bucket.store.clone(), cluster.owner());
    let read = || async {
        match lender.lent().await {
            Ok(lent) => Ok(Ok(lent)),
            Err(error) => error.downcast::<Error>().map_or_else(|it| Ok(Err(it)), Err),
        }
    };
    let lent = shard.bucket.until_answered(read).await;
    match &lent {
        Ok(_) => shard.health.clear(Concern::Loans),
        Err(why) => shard.health.report(Concern::Loans, format!("no data is deleted: {why:#}")),
    }
    paths.retain(|path| Lent::frees(lent.as_ref().ok(), path.as_ref()));
    paths
}

/// For objects that have already been found unneeded: the loans must be read after that.
///
/// Does nothing in a bucket where a deletion has no protection.
pub async fn delete(shard: &Shard, paths: &[Path]) -> Result<()> {
    let (protection, paths) = tokio::join!(shard.bucket.protection(), free_among(shard, paths));
    let Some(protection) = protection.filter(|_| !paths.is_empty()) else { return Ok(()) };
    let left = &Mutex::new(HashSet::<_>::from_iter(paths.iter().cloned()));
    until_answered(shard, || async move {
        let witness = match protection {
            Protection::Witness => Some(stage(shard, Bytes::new()).await?),
            Protection::Versions => None,
        };
        match &witness {
            Some(witness) => witness.check(|| own_stored(shard)).await?,
            None => drop(own_manifest(shard).await?),
        }
        let store = &shard.bucket.without_retries;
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
