//! The archived log's only other copy is the safekeepers', until they are told to trim it.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use base::{Epoch, Lsn};
use futures::StreamExt;
use object_store::path::Path;
use parking_lot::Mutex;

use super::READ_ATTEMPTS;
use crate::archive::{self, Run};
use crate::health::Concern;
use crate::remote;
use crate::shard::Shard;

/// Succeeds if it has read the log in `range` whole from the bucket, or the safekeepers have none to
/// add to it. What it has had to put back counts only once the next call has read it.
pub async fn confirm_log(shard: &Arc<Shard>, range: Range<Lsn>) -> Result<()> {
    let (mut runs, mut gaps) = list(shard).await?;
    let mut has_filled = false;
    gaps.retain(|gap| gap.end > range.start);
    for gap in gaps {
        has_filled |= fill(shard, gap, None).await?;
    }
    runs.retain(|it| it.range.end > range.start && it.range.start < range.end);
    let check = |run: Run| async move { (!is_whole(shard, &run).await).then_some(run) };
    let checks = futures::stream::iter(runs).map(check).buffer_unordered(archive::DOWNLOADS_MAX);
    for run in checks.filter_map(std::future::ready).collect::<Vec<_>>().await {
        has_filled |= fill(shard, run.range.clone(), Some(&run)).await?;
    }
    ensure!(!has_filled, "some was lost, and has been sent again");
    Ok(())
}

/// Says how many objects it has listed.
pub async fn look_for_gaps(shard: &Arc<Shard>) -> Result<usize> {
    if shard.number != 0 {
        return Ok(0);
    }
    let (runs, gaps) = list(shard).await?;
    let mut is_whole = gaps.is_empty();
    for gap in gaps {
        is_whole |= fill(shard, gap, None).await? && list(shard).await?.1.is_empty();
    }
    if is_whole {
        shard.health.clear(Concern::LostLog);
    }
    Ok(runs.len())
}

/// The runs, and what they lack of the log that is retained.
async fn list(shard: &Shard) -> Result<(Vec<Run>, Vec<Range<Lsn>>)> {
    let published = shard.layers().catalog.manifest.position;
    let mut runs = archive::list(shard.bucket.store()).await?;
    // Taken after the listing, and from the bucket, so that no run that has expired is missed.
    let oldest = shard.bucket.manifest(shard.number).await?.manifest.oldest();
    let mut gaps = gaps(&mut runs, oldest..published, shard.config.cluster.epoch);
    if !gaps.is_empty() {
        let restores = crate::restore::Restores::read(shard.bucket.store()).await?;
        gaps.retain(|gap| !restores.did_without(gap));
    }
    Ok((runs, gaps))
}

/// What the runs lack of the `retained` log. It sorts them, and drops the empty ones.
pub(super) fn gaps(runs: &mut Vec<Run>, retained: Range<Lsn>, epoch: Epoch) -> Vec<Range<Lsn>> {
    let Range { start: mut reached, end: published } = retained;
    runs.retain(|run| !run.range.is_empty());
    runs.sort_by_key(|run| run.range.start);
    // A copy that `restore --to` made has no log from before its layers end.
    if epoch > Epoch(0) {
        reached = reached.max(runs.first().map_or(published, |run| run.range.start));
    }
    let mut gaps = Vec::new();
    for run in runs.iter().map(|run| run.range.clone()).chain([published..published]) {
        gaps.extend(Some(reached..run.start.min(published)).filter(|gap| !gap.is_empty()));
        reached = reached.max(run.end);
    }
    gaps
}

async fn is_whole(shard: &Arc<Shard>, run: &Run) -> bool {
    for _ in 0..READ_ATTEMPTS {
        let Some(object) = shard.bucket.get(&run.path).await else {
            return run.range.end <= shard.layers().oldest();
        };
        let run = run.clone();
        if shard.blocking(move |_| run.is_intact(&object)).await {
            return true;
        }
    }
    false
}

/// False if the safekeepers have trimmed it.
async fn fill(shard: &Shard, gap: Range<Lsn>, damaged: Option<&Run>) -> Result<bool> {
    // Another history's log may end before this one's.
    remote::own_manifest(shard).await?;
    let Range { start, end } = gap;
    let problem = format!(
        "the bucket has lost the log from {start} to {end}, under {}/; a restore may not reach there",
        archive::DIRECTORY
    );
    shard.health.report(Concern::LostLog, problem);
    let stale = &Mutex::new(damaged.map(|run| run.path.clone()));
    let put = |path: Path, bytes: Vec<u8>, room| async move {
        remote::own::write(shard, path.clone(), bytes.into(), room).await?;
        stale.lock().take_if(|stale| *stale == path);
        Ok(())
    };
    match archive::upload_with(&shard.config, gap, &[], |_| {}, put).await {
        Err(error) if error.is::<logclient::Trimmed>() => return Ok(false),
        outcome => outcome?,
    }
    // The new runs may end elsewhere, and a reader must not choose the damaged one.
    let stale = stale.lock().take();
    if let Some(stale) = stale {
        remote::own::delete(shard, &[stale]).await?;
    }
    Ok(true)
}
