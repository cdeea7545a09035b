//! The uploader's rounds. Each puts new layers and log in the bucket, then writes one manifest.
//!
//! A round takes all that has gathered since the last, and merges it first. So the slower the
//! store is, the larger the files.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::{Epoch, Lsn};
use futures::{StreamExt, TryStreamExt};
use pageclient::protocol::Refusal;
use pgformat::wal::segment_start;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, timeout};

use super::{Amendment, Checkpoint, POLL_INTERVAL, Stored, lineage};
use crate::health::Concern;
use crate::layer::{self, Layer, LayerId, LayerKind, Span};
use crate::layer_map::Catalog;
use crate::manifest::{Manifest, Published};
use crate::merging::Merger;
use crate::metrics::count_round;
use crate::shard::Shard;
use crate::{cache, eviction, read, repair, retention};

/// Between the starts of two rounds, unless a checkpoint waits or the retention is short.
const ROUND_INTERVAL: Duration = Duration::from_secs(10);

/// A long backlog is published in steps, so that a failure does not cost all of the work.
const ROUND_CHANGE_BYTES_MAX: u64 = 2 << 30;

/// Of what expiry would rely on, a round begins to read for so long and so much. The next carries on.
const ROUND_CHECK_TIME_MAX: Duration = Duration::from_secs(20);
const ROUND_CHECK_BYTES_MAX: u64 = 2 << 30;

/// One thread merges more slowly than a bulk load writes.
const MERGES_MAX: usize = 4;
/// Of the size that merging aims at.
const LARGE_LAYER_PART: u64 = 8;

const LAYER_UPLOADS_MAX: usize = 64;

/// A snapshot is due once the change layers since the last are this many times its size...
const CHANGE_BYTES_PER_SNAPSHOT_BYTE: u64 = 32;
/// ...and this often within the retention, because the oldest position moves from one to the next.
const SNAPSHOTS_PER_RETENTION: u32 = 16;

pub async fn run(
    shard: &Arc<Shard>,
    mut stored: Stored,
    mut requests: mpsc::Receiver<Checkpoint>,
    mut amendments: mpsc::Receiver<Amendment>,
    merger: &Merger,
) -> Result<Infallible> {
    let interval = ROUND_INTERVAL.min(shard.config.cluster.retention);
    shard.retention.take_over(stored.manifest.ages.clone(), stored.manifest.oldest());
    let mut next_round = Instant::now();
    let mut waiting: Vec<Checkpoint> = Vec::new();
    let mut confirmed = HashSet::new();
    loop {
        if let Ok(amendment) = amendments.try_recv() {
            stored = amend(shard, stored, amendment).await?;
        }
        waiting.extend(std::iter::from_fn(|| requests.try_recv().ok()));
        waiting.retain(|checkpoint| !checkpoint.done.is_closed());
        let with_snapshot = waiting.iter().any(|checkpoint| checkpoint.with_snapshot);
        if !waiting.is_empty() || Instant::now() >= next_round {
            next_round = Instant::now() + interval;
            stored = round(shard, stored, with_snapshot, &mut confirmed, merger).await?;
            shard.health.clear(Concern::Upload);
            count_round("upload");
        }
        for checkpoint in waiting.extract_if(.., |it| it.position <= stored.manifest.position) {
            let _ = checkpoint.done.send(());
        }
        let has_room = !shard.is_backlog_full(&shard.layers()) && !eviction::has_backlog(shard);
        if waiting.is_empty() && has_room {
            waiting.extend(timeout(POLL_INTERVAL, requests.recv()).await.ok().flatten());
        } else {
            next_round = Instant::now();
        }
    }
}

async fn amend(shard: &Arc<Shard>, previous: Stored, amendment: Amendment) -> Result<Stored> {
    let Amendment { edit, done } = amendment;
    let manifest = match edit(&previous.manifest) {
        Ok(edited) => Manifest { revision: previous.manifest.revision + 1, ..edited },
        Err(refusal) => {
            let _ = done.send(Err(refusal));
            return Ok(previous);
        }
    };
    let stored = shard.bucket.publish(&previous, manifest).await?;
    let manifest = stored.manifest.clone();
    shard.blocking(|shard| shard.change_layers(None, |it| it.manifest = manifest)).await?;
    let _ = done.send(Ok(()));
    Ok(stored)
}

async fn round(
    shard: &Arc<Shard>,
    previous: Stored,
    with_snapshot: bool,
    confirmed: &mut HashSet<LayerId>,
    merger: &Merger,
) -> Result<Stored> {
    let tip = merge_backlog(shard).await?;
    if is_snapshot_due(shard, tip, with_snapshot) {
        snapshot(shard, tip).await?;
    }
    let cut = oldest_cut_needed(shard, tip.end).await;
    let layers = shard.layers();
    let mut settled = layers.catalog.own.clone();
    settled.retain(|layer| layer.span.end <= tip.end);
    let oldest = previous.manifest.oldest();
    let new: Vec<_> = settled.iter().filter(|it| it.may_be_published(oldest)).cloned().collect();
    let thinned = merger.thin(shard, &previous.manifest).await;
    let mut manifest = next_manifest(shard, &thinned, &new, tip.end, cut, confirmed).await;
    if settled.is_empty() && manifest.layers == previous.manifest.layers {
        return Ok(previous);
    }

    let is_new_file = |layer: &Layer| layers.is_own(layer.id) && layer.table_part().is_none();
    let new_layers = manifest.layers.iter().filter(|it| is_new_file(&it.layer)).cloned().collect();
    let log_start = match previous.manifest.layers.is_empty() {
        // A restored safekeeper has nothing before the genesis's position.
        true if manifest.epoch > Epoch(0) => layers.oldest(),
        true => segment_start(layers.oldest()),
        false => previous.manifest.position,
    };
    tokio::try_join!(
        upload_layers(shard, new_layers),
        upload_log(shard, log_start..tip.end),
        shard.bucket.check_conditions()
    )?;
    manifest.origin.fingerprint = Some(lineage::fingerprint(shard, tip.end).await?);
    let stored = shard.bucket.publish(&previous, manifest).await?;

    let manifest = stored.manifest.clone();
    let adopt = move |catalog: &mut Catalog| {
        catalog.own.retain(|own| settled.iter().all(|layer| layer.id != own.id));
        catalog.manifest = manifest;
    };
    shard.blocking(|shard| shard.change_layers(None, adopt)).await?;
    Ok(stored)
}

/// Merges the change layers of this round, and returns the instant that the round reaches.
async fn merge_backlog(shard: &Arc<Shard>) -> Result<Span> {
    let layers = shard.layers();
    let mut tip = layers.tip().context("there are no layers")?;
    let mut groups: Vec<Vec<Arc<Layer>>> = Vec::new();
    let mut round_bytes = 0;
    for layer in layers.own_changes() {
        match groups.last_mut() {
            Some(group) if bytes_of(group) + layer.bytes <= shard.shares.layer => {
                group.push(layer.clone())
            }
            _ => groups.push(vec![layer.clone()]),
        }
        round_bytes += layer.bytes;
        if round_bytes >= ROUND_CHANGE_BYTES_MAX {
            tip = layer.span.last_instant();
            break;
        }
    }
    // After a load that would take minutes, in which nothing is published or trimmed, only to make large files larger.
    let is_behind = round_bytes > MERGES_MAX as u64 * shard.shares.layer;
    let is_large =
        |group: &[_]| bytes_of(group) * LARGE_LAYER_PART > group.len() as u64 * shard.shares.layer;
    groups.retain(|group| group.len() > 1 && !(is_behind && is_large(group)));
    let at_once = groups.len().clamp(1, MERGES_MAX);
    let merge = |group: Vec<Arc<Layer>>| async move {
        // For a moment it takes the room twice, and publishing is what makes room.
        if !eviction::is_full(shard, at_once as u64 * bytes_of(&group)) {
            match shard.read(move |shard, _| merge(shard, &group)).await {
                Err(Refusal::Unavailable(why)) => tracing::warn!("cannot merge layers: {why}"),
                outcome => outcome?,
            }
        }
        anyhow::Ok(())
    };
    // None is given up halfway, or it would change the layers under the next round.
    let outcomes = futures::stream::iter(groups).map(merge).buffer_unordered(at_once);
    outcomes.collect::<Vec<_>>().await.into_iter().collect::<Result<()>>().map(|()| tip)
}

fn merge(shard: &Shard, group: &[Arc<Layer>]) -> Result<(), read::ReadError> {
    let is_contiguous = group.windows(2).all(|pair| pair[0].span.end == pair[1].span.start);
    assert!(is_contiguous, "own change layers follow one another");
    let open = |layer| read::open(&shard.disk, layer, group.iter());
    let inputs: Vec<_> = group.iter().map(open).collect::<Result<_, _>>()?;
    let mut writer = shard.disk.create_layer()?;
    layer::merge::<read::ReadError>(&inputs, &mut writer)?;
    let span = Span { start: group[0].span.start, ..group[group.len() - 1].span };
    let merged = Arc::new(writer.finish(LayerKind::Changes, span)?);
    Ok(shard.change_layers(Some(merged.clone()), |catalog| catalog.replace(group, merged))?)
}

fn is_snapshot_due(shard: &Shard, tip: Span, with_snapshot: bool) -> bool {
    let layers = shard.layers().ledger_layers(tip.end);
    let Some((snapshot, journals)) = layers.split_first() else { return false };
    // One from the future was made under a wrong clock.
    let age = snapshot.span.ended_by.elapsed().unwrap_or(Duration::MAX);
    snapshot.span.end < tip.end
        && (with_snapshot
            || bytes_of(journals) >= snapshot.bytes * CHANGE_BYTES_PER_SNAPSHOT_BYTE
            || age >= shard.config.cluster.retention / SNAPSHOTS_PER_RETENTION)
}

async fn snapshot(shard: &Arc<Shard>, tip: Span) -> Result<()> {
    let write = move |shard: &Shard, reader: &mut read::Reader| {
        let mut ledger = reader.ledger(tip.end)?;
        ledger.relations.lifetimes.forget_before(reader.view.layers.oldest());
        Ok(shard.add_layer(ledger.write_snapshot(&shard.disk, tip)?)?)
    };
    Ok(shard.read(write).await?)
}

/// The position of the cut that the oldest reads start from. A restore may have to go back to the
/// end of the archived log, so that counts as a read too.
async fn oldest_cut_needed(shard: &Shard, tip: Lsn) -> Lsn {
    let (limits, layers) = (shard.retention.limits(), shard.layers());
    let wanted = limits.expired.min(limits.held()).min(tip);
    if layers.snapshots.get(1).is_none_or(|next| next.span.end > wanted) {
        return Lsn::ZERO;
    }
    let find = async {
        let archived = if shard.number == 0 { tip } else { super::archived(shard).await? };
        // The publisher holds these too, but only while it runs, and each would have to be written anew.
        let newest = shard.lake.cut_at_or_before(Lsn::MAX).await?;
        let slow = newest.cursor.behind().values().filter(|lag| lag.failure.is_none());
        let wanted = slow.filter_map(|lag| lag.position).fold(wanted.min(archived), Lsn::min);
        shard.lake.position_at_or_before(wanted).await
    };
    find.await.inspect_err(|error| tracing::warn!("nothing expires: {error:#}")).unwrap_or_default()
}

/// The previous manifest with the new layers, less what no read from `cut` on needs.
async fn next_manifest(
    shard: &Arc<Shard>,
    previous: &Arc<Manifest>,
    new: &[Arc<Layer>],
    position: Lsn,
    cut: Lsn,
    confirmed: &mut HashSet<LayerId>,
) -> Manifest {
    let all = shard.layers().with(Catalog { manifest: previous.clone(), own: new.to_vec() });
    let lifetimes = shard.view().lifetimes;
    let choose = |limit: Lsn| {
        let limit = limit.min(shard.held_for_imaging());
        retention::oldest_position(&all, &lifetimes, limit, |stripe| shard.holds(stripe))
    };
    let wanted = choose(cut);
    let mut needed = retention::needed_layers(&all, &lifetimes, wanted);
    // These take the place of the layers that would go. Own files are put just before the manifest.
    let heirs = all.layers().filter(|it| {
        needed.contains(&it.id)
            && all.oldest() < it.span.end
            && it.span.end <= wanted
            && !(all.is_own(it.id) && it.table_part().is_none())
    });
    let generation = |layer: &Layer| all.generation(layer.id).unwrap_or(previous.generation);
    let heirs = heirs.map(|it| Published { generation: generation(it), layer: it.clone() });
    let is_safe = are_in_bucket(shard, heirs.collect(), confirmed).await;
    let oldest = shard.retention.decide(cut, |limit| match is_safe && choose(limit) == wanted {
        true => wanted,
        false => all.oldest(),
    });
    if oldest != wanted {
        needed = retention::needed_layers(&all, &lifetimes, oldest);
    }

    let generation = previous.generation;
    let added = new.iter().map(|layer| Published { generation, layer: layer.clone() });
    let layers = previous.layers.iter().cloned().chain(added);
    Manifest {
        split: previous.split.clone(),
        origin: previous.origin,
        epoch: previous.epoch,
        revision: previous.revision + 1,
        generation,
        uploader: previous.uploader.clone(),
        shards: previous.shards,
        position,
        ages: shard.retention.ages(),
        layers: layers.filter(|it| needed.contains(&it.layer.id)).collect(),
    }
}

/// `confirmed` carries on a check that one round was too short for.
async fn are_in_bucket(
    shard: &Arc<Shard>,
    mut layers: Vec<Published>,
    confirmed: &mut HashSet<LayerId>,
) -> bool {
    if layers.iter().any(|it| shard.health.losses.contains(it.layer.id)) {
        confirmed.clear();
        return false;
    }
    layers.retain(|it| !confirmed.contains(&it.layer.id));
    let sized = layers.into_iter().map(|it| (cache::object_bytes(&it.layer), it));
    let check =
        |it: Published| async move { repair::confirm(shard, &it).await.then_some(it.layer.id) };
    let (answers, is_all) = check_some(sized.collect(), check).await;
    let is_whole = answers.iter().all(Option::is_some);
    confirmed.extend(answers.into_iter().flatten());
    if is_all || !is_whole {
        confirmed.clear();
    }
    is_all && is_whole
}

/// One round's checks, and whether those were all. None is given up, or a layer that takes longer
/// than a round would stop expiry for good.
async fn check_some<T, F: Future>(
    sized: Vec<(u64, T)>,
    check: impl Fn(T) -> F,
) -> (Vec<F::Output>, bool) {
    let (count, began, mut begun_bytes) = (sized.len(), Instant::now(), 0);
    let in_turn = sized.into_iter().map_while(move |(bytes, it)| {
        let fits = began.elapsed() < ROUND_CHECK_TIME_MAX && begun_bytes < ROUND_CHECK_BYTES_MAX;
        begun_bytes += bytes;
        fits.then(|| check(it))
    });
    let answers: Vec<_> =
        futures::stream::iter(in_turn).buffer_unordered(repair::CHECKS_MAX).collect().await;
    let is_all = answers.len() == count;
    (answers, is_all)
}

async fn upload_layers(shard: &Arc<Shard>, layers: Vec<Published>) -> Result<()> {
    // An object is held in memory while it is sent.
    let bytes_max = shard.shares.transfers;
    let room = &Semaphore::new(bytes_max as usize);
    let upload = |published: Published| async move {
        let _room = room.acquire_many(published.layer.bytes.min(bytes_max.into()) as u32).await;
        repair::upload(shard, &published).await
    };
    futures::stream::iter(layers).map(Ok).try_for_each_concurrent(LAYER_UPLOADS_MAX, upload).await
}

/// Shard 0 archives the log. It reads it afresh, so that it does not matter who ingested it.
async fn upload_log(shard: &Arc<Shard>, range: Range<Lsn>) -> Result<()> {
    if shard.number != 0 || range.is_empty() {
        return Ok(());
    }
    super::archive_log(shard, range).await
}

fn bytes_of(layers: &[Arc<Layer>]) -> u64 {
    layers.iter().map(|layer| layer.bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_round_ends_the_checks_that_it_has_begun_however_slow_they_are() {
        let slowly = |()| tokio::time::sleep(ROUND_CHECK_TIME_MAX + Duration::from_secs(1));
        let check = |bytes, count| check_some(vec![(bytes, ()); count], slowly);
        let (few, many, large) = tokio::join!(check(1, 3), check(1, 1000), check(4 << 30, 3));
        assert_eq!(few, (vec![(); 3], true));
        assert_eq!(many, (vec![(); repair::CHECKS_MAX], false));
        assert_eq!(large, (vec![()], false));
    }
}
