//! Deletes objects that nothing will ever name again. It finds them by listing the bucket, so it
//! needs no record of what to delete, and a crash leaves nothing that the next sweep would miss.
//!
//! What is found is garbage for good, and so it is safe to delete however late the request arrives,
//! as long as that is in the same bucket.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use loans::Standing;
use object_store::path::Path;
use publisher::{Hold, Step};
use tokio::time::{Instant, sleep};

use super::{Deposed, Swept, own};
use crate::manifest::Generation;
use crate::metrics::{METRICS, count_round};
use crate::shard::Shard;

const INTERVAL_MIN: Duration = Duration::from_secs(5);
const INTERVAL_MAX: Duration = Duration::from_secs(60);

/// Little becomes garbage unless the oldest position moves, which it does 16 times in a retention.
/// That little, such as a deposed uploader's last upload, waits this long.
const LISTING_INTERVAL_MAX: Duration = Duration::from_secs(6 * 3600);

/// A failure repeats no more than this.
const DELETED_AT_ONCE: usize = 10_000;

/// Sweeps at first, and then whenever `oldest` has moved.
pub async fn run<F: Future<Output = Result<Vec<Path>>>>(
    shard: &Shard,
    ours: Generation,
    find: impl Fn() -> F,
    oldest: impl Fn() -> Lsn,
) -> Result<Infallible> {
    let interval = shard.config.cluster.retention.clamp(INTERVAL_MIN, INTERVAL_MAX);
    let (mut listed, mut garbage): (Option<(Lsn, Instant)>, _) = (None, Vec::new());
    loop {
        // Garbage is left this long, by when the other replica has seen the newer manifest.
        sleep(interval).await;
        delete(shard, ours, &std::mem::take(&mut garbage)).await?;
        let oldest = oldest();
        if !shard.health.may_delete() {
            listed = None;
        } else if listed
            .is_none_or(|(then, at)| then != oldest || at.elapsed() > LISTING_INTERVAL_MAX)
        {
            METRICS.sweeps.inc();
            (garbage, listed) = (find().await?, Some((oldest, Instant::now())));
        }
        count_round("sweep");
    }
}

/// Replaced layers, and the leavings of uploads that were cut short. What those had staged is deleted at once.
pub async fn layers(shard: &Shard, ours: Generation) -> Result<Vec<Path>> {
    let (objects, lists, staged) = tokio::join!(
        shard.bucket.list_layers(),
        shard.bucket.unused_lists(),
        own::sweep_staged(shard)
    );
    staged?;
    // Taken after the listing, so that it knows of every upload that the listing saw.
    let layers = shard.layers();
    let garbage = objects.into_iter().filter(|&(_, generation, id)| {
        let is_published = layers.generation(id) == Some(generation);
        Standing { generation: generation.0, is_published, is_unpublished: layers.is_own(id) }
            .is_unneeded(ours.0)
    });
    Ok(garbage.map(|(path, ..)| path).chain(lists?).collect())
}

/// What was found is garbage only if this replica was still the uploader when it looked. That is
/// checked even with nothing to delete, which is how an idle uploader learns that it was deposed.
pub async fn delete(shard: &Shard, ours: Generation, garbage: &[Path]) -> Result<()> {
    let manifest = super::own_manifest(shard).await?;
    if manifest.generation != ours {
        return Err(Deposed.into());
    }
    if garbage.is_empty() || !shard.health.may_delete() {
        return Ok(());
    }
    let garbage = [garbage, &Swept::note(shard, shard.number, &manifest).await?].concat();
    let hold = Hold::new(&shard.config.dir, &METRICS.transcoder_held);
    for batch in garbage.chunks(DELETED_AT_ONCE) {
        hold.at(Step::GarbageFound).await;
        own::delete(shard, batch).await?;
        hold.at(Step::GarbageDeleted).await;
    }
    Ok(())
}
