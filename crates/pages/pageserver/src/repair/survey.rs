//! Whether the bucket alone would do. It takes no pageserver.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use base::{Epoch, Lsn};
use futures::StreamExt;
use futures::future::try_join_all;
use lake::{CacheLimits, Cut, Extent, Lake};
use node::ClusterConfig;
use object_store::path::Path;
use tokio::sync::{Notify, Semaphore};
use tokio::task::spawn_blocking;

use super::aside::Leftover;
use super::{CHECKS_MAX, Fault, READ_ATTEMPTS, is_object_of, log};
use crate::archive::{self, Run};
use crate::cache::object_bytes;
use crate::disk::Disk;
use crate::imaging::tables_by_file;
use crate::layer::{Layer, LayerKind};
use crate::layer_map::{Catalog, LayerMap};
use crate::manifest::{Manifest, Published};
use crate::remote::{Bucket, Stored};
use crate::restore::{COPIES_MAX, room_for};

const CACHE: CacheLimits = CacheLimits { disk_bytes: 64 << 20, memory_bytes: 64 << 20 };

const IN_MEMORY_BYTES_MAX: u32 = 256 << 20;

/// What is wrong with an object that is lost.
pub enum BucketLoss {
    /// A pageserver may still have what it held.
    Pages(String),
    DamagedLog(String),
    /// The layers have what it held.
    MissingLog(Range<Lsn>),
}

/// How far [`lost_object`] has come.
#[derive(Default)]
pub struct Headway {
    pub objects: AtomicUsize,
    pub objects_read: AtomicUsize,
    /// Whenever the store has answered.
    pub heard: Notify,
}

impl Headway {
    /// Checks many at once. Gives those that fail, each with its fault.
    async fn check<T, E, F: Future<Output = Result<(), E>>>(
        &self,
        all: Vec<T>,
        bytes: impl Fn(&T) -> u64,
        check: impl Fn(T) -> F,
    ) -> Vec<(T, E)>
    where
        T: Clone,
    {
        self.objects.fetch_add(all.len(), Relaxed);
        let (bytes, check) = (&bytes, &check);
        let check = |it: T| async move {
            let _connection = CONNECTIONS.acquire().await;
            let _room = room_for(bytes(&it)).await;
            let fault = check(it.clone()).await.err();
            self.objects_read.fetch_add(1, Relaxed);
            self.heard.notify_one();
            Some((it, fault?))
        };
        let checks = futures::stream::iter(all).map(check).buffer_unordered(COPIES_MAX);
        checks.filter_map(std::future::ready).collect().await
    }
}

static CONNECTIONS: Semaphore = Semaphore::const_new(COPIES_MAX);

/// Reads every layer that a manifest names, the newest cut's files and the retained log. Of a table's
/// images only the newest count, since a lost one is replaced.
pub async fn lost_object(cluster: &ClusterConfig, headway: &Headway) -> Result<Option<BucketLoss>> {
    let (store, cache) = (node::bucket::open(&cluster.store)?, tempfile::tempdir()?);
    let lake = Lake::open(store.clone(), cluster.identity(), cache.path(), CACHE)?;
    let cut = lake.cut_at_or_before(Lsn::MAX).await?;
    let tables = tables_by_file(&cut);
    let needed = |stored: Stored| {
        let map = LayerMap::new(Catalog { manifest: stored.manifest, own: Vec::new() });
        let is_newest = |part: &Layer| {
            let stripes = part.stripes.iter().map(|it| it.stripe).filter(|it| tables.has(*it));
            let mut images = stripes.filter_map(|it| map.stripe(it)?.image(Lsn::ZERO, Lsn::MAX));
            images.any(|image| image.layers().any(|it| it.id == part.id))
        };
        let mut layers = map.catalog.manifest.layers.clone();
        layers.retain(|it| it.layer.table_part().is_none() || is_newest(&it.layer));
        layers
    };
    let (lake, needed) = (&lake, &needed);
    let shards = Bucket::all(&store, cluster).await?;
    let (first, published) = (shards[0].0.clone(), shards[0].1.manifest.position);
    let survey = |(number, (bucket, stored)): (u32, (Bucket, Stored))| async move {
        let bucket = &bucket;
        let check = |it: Published| async move { read_all_of(bucket, lake, &it).await };
        let faults = headway.check(needed(stored), |it| object_bytes(&it.layer), check).await;
        if faults.is_empty() {
            return anyhow::Ok(None);
        }
        // What is named both before and after was to be there all the while.
        let after = needed(bucket.manifest(number).await?);
        Ok(faults.into_iter().find(|(it, _)| after.contains(it)).map(|(_, fault)| fault.problem))
    };
    let (of_layers, of_cut, of_log) = tokio::try_join!(
        try_join_all((0..).zip(shards).map(survey)),
        lost_of_cut(lake, &cut, headway),
        lost_of_log(&first, published, cluster.epoch, headway)
    )?;
    let of_pages = of_layers.into_iter().flatten().next().or(of_cut);
    Ok(of_pages.map(BucketLoss::Pages).or(of_log))
}

async fn lost_of_log(
    bucket: &Bucket,
    published: Lsn,
    epoch: Epoch,
    headway: &Headway,
) -> Result<Option<BucketLoss>> {
    let mut runs = archive::list_aloud(bucket.store(), || headway.heard.notify_one()).await?;
    runs.retain(|run| !run.range.is_empty() && run.range.start < published);
    let check = |run: Run| async move {
        let path = run.path.clone();
        read_whole(bucket, path, move |object| run.is_intact(object)).await
    };
    let bytes = |run: &Run| run.range.end.bytes_since(run.range.start);
    let faults = headway.check(runs.clone(), bytes, check).await;
    // Taken last, since log expires meanwhile.
    let oldest = bucket.manifest(0).await?.manifest.oldest();
    let damaged = faults.into_iter().find(|(run, _)| run.range.end > oldest);
    let restores = crate::restore::Restores::read(bucket.store()).await?;
    let gaps = log::gaps(&mut runs, oldest..published, epoch);
    let gap = gaps.into_iter().find(|gap| !restores.did_without(gap));
    let damaged = damaged.map(|(_, fault)| BucketLoss::DamagedLog(fault.problem));
    Ok(damaged.or(gap.map(BucketLoss::MissingLog)))
}

async fn lost_of_cut(lake: &Lake, cut: &Cut, headway: &Headway) -> Result<Option<String>> {
    let check = |extent: Extent| async move { lake.fetch_uncached(&extent).await.map(drop) };
    let lost = headway.check(Vec::from_iter(beside_images(cut)), |it| it.bytes, check).await;
    let heard = &|| headway.heard.notify_one();
    let lost_metadata = lake.read_metadata(lake.served_metadata(cut).await?, heard).await;
    if lost.is_empty() && lost_metadata.is_empty() {
        return Ok(None);
    }
    lake.refresh().await?;
    let newest = lake.cut_at_or_before(Lsn::MAX).await?;
    let after = beside_images(&newest);
    let of_rows = lost.into_iter().find(|(it, _)| after.contains(it)).map(|it| it.1.to_string());
    let served = lake.served_metadata(&newest).await?;
    let of_metadata = served.intersection(&lost_metadata).next();
    Ok(
        of_rows
            .or(of_metadata
                .map(|key| format!("{key} in the bucket is missing, damaged or unreadable"))),
    )
}

/// What a reader of the cut's rows needs, and no layer names.
fn beside_images(cut: &Cut) -> HashSet<Extent> {
    let loose = cut.files().filter(|file| !file.is_image).map(|file| &file.contents);
    let vectors = cut.files().filter_map(|file| Some(&file.deleted.as_ref()?.blob.extent));
    loose.chain(vectors).cloned().collect()
}

/// The layers that a rebuild would take in place of what the old directory has, and the bucket has lost.
pub async fn lost_heirs(
    bucket: &Bucket,
    shard: u32,
    lake: &Lake,
    disk: &Disk,
    old: &LayerMap,
    leftovers: &[Leftover],
    manifest: &Manifest,
) -> Vec<(Published, Fault)> {
    let reach = old.tip().map(|tip| tip.end).or(leftovers.iter().map(|it| it.end).max());
    let expired = old.oldest() + 1..=manifest.oldest();
    let is_heir = |it: &Layer| {
        let is_in_reach = Some(it.span.start) <= reach && old.generation(it.id).is_none();
        // The bucket no longer has what lay beneath it, and the stripe may not have changed.
        let stands_alone = || {
            it.kind == LayerKind::Images
                && expired.contains(&it.span.end)
                && leftovers.iter().any(|file| file.may_hold_some_of(it))
        };
        !disk.has_file(it) && (is_in_reach || stands_alone())
    };
    let heirs = Vec::from_iter(manifest.layers.iter().filter(|it| is_heir(&it.layer)).cloned());
    let room = &Semaphore::new(IN_MEMORY_BYTES_MAX as usize);
    let check = |it: Published| async move {
        let bytes = object_bytes(&it.layer).min(IN_MEMORY_BYTES_MAX.into());
        let _room = room.acquire_many(bytes as u32).await;
        let fault = read_all_of(bucket, lake, &it).await.err()?;
        Some((it, fault))
    };
    let checks = futures::stream::iter(heirs).map(check).buffer_unordered(CHECKS_MAX);
    let mut lost: Vec<_> = checks.filter_map(std::future::ready).collect().await;
    // It is no loss if it has expired meanwhile.
    if !lost.is_empty()
        && let Ok(latest) = bucket.manifest(shard).await
    {
        lost.retain(|(published, _)| latest.manifest.names(published));
    }
    lost
}

/// Also what only analysts need of a table's image.
pub async fn read_all_of(bucket: &Bucket, lake: &Lake, published: &Published) -> Result<(), Fault> {
    if let Some(part) = published.layer.table_part() {
        try_join_all(part.all_extents().map(|extent| lake.fetch_uncached(extent))).await?;
        return Ok(());
    }
    let layer = published.layer.clone();
    read_whole(bucket, bucket.layer_path(published), move |it| is_object_of(&layer, it)).await
}

async fn read_whole(
    bucket: &Bucket,
    path: Path,
    is_whole: impl Fn(&[u8]) -> bool + Clone + Send + 'static,
) -> Result<(), Fault> {
    for _ in 0..READ_ATTEMPTS {
        let bytes = bucket.get(&path).await.ok_or_else(|| Fault::missing(&path))?;
        let is_whole = is_whole.clone();
        if spawn_blocking(move || is_whole(&bytes)).await.is_ok_and(|it| it) {
            return Ok(());
        }
    }
    Err(Fault::damaged(path))
}
