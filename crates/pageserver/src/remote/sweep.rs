//! Deletes objects that no manifest will ever name again: replaced layers, the leavings of uploads
//! that were cut short, and log older than every shard's oldest position.
//!
//! Each manifest is its predecessor plus layers of its own generation. So an object of this
//! generation or an earlier one, which this uploader has neither in its manifest nor waiting to go
//! there, is garbage for good, and deleting it is safe however late the request arrives.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use object_store::path::Path;

use super::{Deposed, OtherShards};
use crate::archive;
use crate::manifest::{Generation, Manifest};
use crate::shard::Shard;

const INTERVAL_MIN: Duration = Duration::from_secs(5);
const INTERVAL_MAX: Duration = Duration::from_secs(60);

/// Garbage is left for one more sweep, by when the other replica has seen the newer manifest.
pub async fn run(shard: &Shard, generation: Generation) -> Result<Infallible> {
    let mut found_before = HashSet::new();
    loop {
        tokio::time::sleep(shard.config.cluster.retention.clamp(INTERVAL_MIN, INTERVAL_MAX)).await;
        let garbage = find_garbage(shard, generation).await?.into_iter();
        let (ripe, fresh): (Vec<_>, Vec<_>) = garbage.partition(|path| found_before.contains(path));
        delete(shard, generation, &ripe).await?;
        found_before = fresh.into_iter().collect();
    }
}

pub async fn now(shard: &Shard, generation: Generation) -> Result<()> {
    delete(shard, generation, &find_garbage(shard, generation).await?).await
}

async fn find_garbage(shard: &Shard, ours: Generation) -> Result<Vec<Path>> {
    let (objects, old_log) = tokio::join!(shard.bucket.list_layers(), find_old_log(shard));
    // Taken after the listing, so that it knows of every upload that the listing saw.
    let layers = shard.layers();
    let garbage = objects.into_iter().filter(|&(_, generation, id)| {
        let is_published = layers.generation(id) == Some(generation);
        let is_waiting = generation == ours && layers.is_own(id);
        generation <= ours && !is_published && !is_waiting
    });
    Ok(garbage.map(|(path, ..)| path).chain(old_log?).collect())
}

async fn find_old_log(shard: &Shard) -> Result<Vec<Path>> {
    if shard.number != 0 {
        return Ok(Vec::new());
    }
    let mut others = OtherShards::new(shard);
    let (oldest, runs) =
        tokio::join!(others.least(shard, Manifest::oldest), archive::list(shard.bucket.store()));
    let (oldest, runs) = (oldest?, runs?.into_iter());
    let is_old = |run: &archive::Run| run.range.is_empty() || run.range.end <= oldest;
    Ok(runs.filter(is_old).map(|run| run.path).collect())
}

/// Checks the generation even with nothing to delete, which is how an idle uploader learns that it
/// was deposed.
async fn delete(shard: &Shard, ours: Generation, garbage: &[Path]) -> Result<()> {
    if shard.bucket.manifest(shard.number).await?.manifest.generation != ours {
        return Err(Deposed.into());
    }
    if !garbage.is_empty() {
        shard.bucket.delete(garbage).await;
    }
    Ok(())
}
