//! Local disk as a bounded cache of the bucket: fetching, warming up, and eviction.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use base::Lsn;
use futures::StreamExt;
use futures::future::try_join_all;
use pageclient::Error;
use pageclient::protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::layer::{Layer, LayerId, LayerKind, LayerReader, TablePart};
use crate::layer_map::LayerMap;
use crate::manifest::Published;
use crate::memory::Shares;
use crate::metrics::{Counted, METRICS};
use crate::read_ahead::ReadAhead;
use crate::shard::Shard;

/// A layer is held in memory while it is fetched, and a table's pages while they are rebuilt.
const FETCH_BYTES_MIN: u32 = 16 << 20;

/// Warming up leaves some fetches to reads, and some disk to new layers.
const WARM_PERCENT_OF_FETCHES: u32 = 66;
const WARM_PERCENT_OF_DISK: u64 = 75;

/// A scan asks the same layers for page after page. If they do not all fit, each would evict the
/// next, and every page would wait for the store. So fetched layers that are still being read may
/// exceed the disk's bound, by this much.
const OVERDRAFT_BYTES: u64 = 1 << 30;
const STILL_READ_WITHIN: Duration = Duration::from_secs(15);

pub struct Fetches {
    room: Semaphore,
    /// Rebuilding leaves most cores to other work.
    cores: Semaphore,
    read_ahead: ReadAhead,
    /// Reads that miss the same layer take turns, so that only the first fetches it.
    turns: Mutex<HashMap<LayerId, Weak<tokio::sync::Mutex<()>>>>,
}

impl Fetches {
    pub fn new(shares: &Shares) -> Fetches {
        let (room, (read_ahead, turns)) =
            (Semaphore::new(shares.transfers as usize), Default::default());
        Fetches { room, cores: Semaphore::new(shares.large_tasks), read_ahead, turns }
    }

    fn turn(&self, id: LayerId) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(id, Arc::downgrade(&turn));
        turn
    }
}

/// Brings layers to local disk, where they stay for as long as the readers are held.
pub async fn fetch_for_read(
    shard: &Arc<Shard>,
    layers: &[Arc<Layer>],
) -> Result<Vec<Arc<LayerReader>>, Refusal> {
    let map = shard.layers();
    if layers.iter().any(|layer| map.is_own(layer.id) && !shard.disk.has(layer)) {
        shard.rebuild("a layer that is not in the bucket yet is missing");
        return Err(Refusal::Unavailable("it is rebuilding".into()));
    }
    if let [part] = Vec::from_iter(layers.iter().filter(|it| it.kind == LayerKind::Images))[..] {
        read_ahead(shard, part, &map);
    }
    // A layer that is in the map no more has been replaced since the read began.
    let published = layers.iter().filter_map(|layer| map.published(layer));
    let readers = try_join_all(published.map(|published| fetch(shard, published))).await?;
    Ok(readers.into_iter().flatten().collect())
}

fn read_ahead(shard: &Arc<Shard>, missed: &Layer, map: &LayerMap) {
    let ahead = shard.fetches.read_ahead.after(missed, map, shard.config.cluster.shards.max(1));
    for published in ahead.iter().filter_map(|layer| map.published(layer)) {
        let this = shard.clone();
        // If it fails, the scan finds out when it gets there.
        let fetch = async move { drop(fetch(&this, published).await) };
        shard.work.spawn(shard.closing.clone().run_until_cancelled_owned(fetch));
    }
}

/// Fetches the layers among `chosen` that the newest pages need, as far as they fit.
pub async fn warm_up(shard: &Arc<Shard>, map: &LayerMap, chosen: impl Fn(&Layer) -> bool) {
    let current = map.current(&shard.view().lifetimes);
    let budget = shard.config.cluster.pageserver.disk_bytes / 100 * WARM_PERCENT_OF_DISK;
    let (here, mut absent): (Vec<_>, Vec<_>) =
        map.layers().filter(|layer| current.contains(&layer.id)).partition(|it| shard.disk.has(it));
    absent.sort_by_key(|layer| std::cmp::Reverse(layer.span.end));

    let mut bytes: u64 = here.iter().map(|layer| layer.bytes).sum();
    absent.retain(|layer| {
        bytes += layer.bytes;
        bytes <= budget
    });
    absent.retain(|layer| chosen(layer));
    let count = |layer| Some((map.published(layer)?, Counted::new(&METRICS.warming_layers)));
    let wanted: Vec<_> = absent.into_iter().filter_map(count).collect();
    let room = &Semaphore::new(warming_bytes(shard) as usize);
    let warm = |(published, counted): (Published, Counted)| async move {
        let _counted = counted;
        let _room = room.acquire_many(weight(shard, &published.layer)).await;
        if let Err(refusal) = fetch(shard, published).await {
            tracing::warn!("cannot warm up: {refusal}");
        }
    };
    let fetches_max = (warming_bytes(shard) / FETCH_BYTES_MIN) as usize;
    futures::stream::iter(wanted).for_each_concurrent(fetches_max, warm).await;
}

async fn fetch(
    shard: &Arc<Shard>,
    published: Published,
) -> Result<Option<Arc<LayerReader>>, Refusal> {
    let turn = shard.fetches.turn(published.layer.id);
    let _turn = turn.lock().await;
    let _room = shard.fetches.room.acquire_many(weight(shard, &published.layer)).await;
    let layer = published.layer.clone();
    if !shard.disk.has(&layer) {
        match layer.table_part() {
            Some(part) => rebuild(shard, &published, part).await?,
            None => download(shard, &published).await?,
        }
        METRICS.fetches.inc();
    }
    let open = move |shard: &Shard| {
        // Should it be damaged, the read that follows finds out.
        let reader = shard.disk.reader(&layer).ok().flatten();
        evict(shard);
        reader
    };
    Ok(shard.blocking(open).await)
}

fn warming_bytes(shard: &Shard) -> u32 {
    shard.shares.transfers / 100 * WARM_PERCENT_OF_FETCHES
}

fn weight(shard: &Shard, layer: &Layer) -> u32 {
    let extents = layer.table_part().into_iter().flat_map(|part| &part.extents);
    layer
        .bytes
        .max(extents.map(|it| it.bytes).sum())
        .clamp(FETCH_BYTES_MIN.into(), warming_bytes(shard).into()) as u32
}

async fn rebuild(
    shard: &Arc<Shard>,
    published: &Published,
    part: &TablePart,
) -> Result<(), Refusal> {
    let fetches = part.extents.iter().map(|extent| shard.lake.fetch_uncached(extent));
    let bytes = match try_join_all(fetches).await {
        Ok(bytes) => bytes,
        Err(lost) => return Err(gone(shard, published, lost.to_string()).await),
    };
    let (_core, layer, part) =
        (shard.fetches.cores.acquire().await, published.layer.clone(), part.clone());
    let keep = move |shard: &Shard| {
        let pages = part.rebuild(&bytes)?;
        METRICS.rebuilt_pages.inc_by(pages.len() as u64);
        anyhow::Ok(shard.disk.store_rebuilt(&layer, &pages)?)
    };
    shard.blocking(keep).await.map_err(|error| Error::Failed(format!("{error:#}")).into())
}

async fn download(shard: &Arc<Shard>, published: &Published) -> Result<(), Refusal> {
    let (path, layer) = (shard.bucket.layer_path(published), published.layer.clone());
    let Some(bytes) = shard.bucket.get(&path).await else {
        return Err(gone(shard, published, format!("{path} is missing from the bucket")).await);
    };
    let keep = move |shard: &Shard| {
        if layer.kind == LayerKind::Images {
            let stored = shard.disk.store_unpacked(&layer, &bytes);
            return stored.map_err(|error| match error.is::<std::io::Error>() {
                true => error,
                false => error.context(format!("{path} in the bucket is damaged")),
            });
        }
        anyhow::ensure!(layer.is_intact(&bytes), "{path} in the bucket is damaged");
        Ok(shard.disk.store_fetched(&layer, &bytes)?)
    };
    shard.blocking(keep).await.map_err(|error| Error::Failed(format!("{error:#}")).into())
}

/// It is no loss if the newest manifest does without the layer.
async fn gone(shard: &Shard, published: &Published, problem: String) -> Refusal {
    match shard.bucket.manifest(shard.number).await {
        Ok(latest) if !latest.manifest.layers.contains(published) => Refusal::Unavailable(format!(
            "{problem}: it was replaced, and a newer manifest is on its way"
        )),
        _ => Error::Failed(problem).into(),
    }
}

/// Removes published layers until the disk is within its bound: first those that serve only old
/// positions, and among equals the one unused for longest. What a restart needs stays.
pub fn evict(shard: &Shard) {
    let mut residents = shard.disk.residents();
    let bytes: u64 = residents.iter().map(|resident| resident.layer.bytes).sum();
    let mut excess = bytes.saturating_sub(shard.config.cluster.pageserver.disk_bytes);
    if excess == 0 {
        return;
    }
    let view = shard.view();
    let current = view.layers.current(&view.lifetimes);
    let for_restart: HashSet<_> =
        view.layers.ledger_layers(Lsn::MAX).iter().map(|it| it.id).collect();
    residents.retain(|resident| {
        let id = resident.layer.id;
        // One that is not in the map was either fetched, or is about to become an own layer.
        let is_in_bucket = resident.was_fetched || view.layers.generation(id).is_some();
        is_in_bucket && !resident.is_in_use && !for_restart.contains(&id)
    });
    residents.sort_by_key(|resident| (current.contains(&resident.layer.id), resident.used));
    for resident in residents {
        if excess == 0 {
            break;
        }
        let is_still_read = resident.was_fetched && resident.used.elapsed() < STILL_READ_WITHIN;
        if is_still_read && excess <= OVERDRAFT_BYTES {
            continue;
        }
        shard.disk.remove(&resident.layer);
        METRICS.evictions.inc();
        excess = excess.saturating_sub(resident.layer.bytes);
    }
}
