//! Keeps a replica's directory within its bound. A layer goes only once the bucket has shown it whole.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io};

use base::Lsn;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use node::NodeConfig;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::disk::Residence;
use crate::layer::Layer;
use crate::metrics::METRICS;
use crate::repair::{self, CHECKS_MAX};
use crate::shard::Shard;

const TICK: Duration = Duration::from_millis(200);

/// A scan asks the same layers for page after page. If they do not all fit, each would evict the
/// next, and every page would wait for the store. So layers have at least this much beyond the
/// published ones' share, even under a bound that is too small for it, if the file system has room.
const OVERDRAFT_BYTES: u64 = 1 << 30;
const STILL_READ_WITHIN: Duration = Duration::from_secs(15);

/// For so long the store's answer about a layer counts.
const ANSWER_LASTS: Duration = Duration::from_secs(2);

/// The last used of the layers that are at most this part of the bound keep that part of it, so
/// that a large table cannot make the catalogs and the small tables wait for the store.
const SMALL_LAYER_PART: u64 = 32;
const SMALL_LAYERS_PART: u64 = 8;

#[derive(Default)]
pub struct Eviction {
    wanted: Notify,
    is_under_way: AtomicBool,
}

/// What layers may take of the disk just now.
struct Room {
    /// The rest is for new layers while the store is away, when nothing can be evicted.
    published: u64,
    usual: u64,
    most: u64,
}

impl Room {
    fn of(shard: &Shard) -> Room {
        let config = &shard.config.cluster.pageserver;
        let free =
            node::vitals::disk_of(&shard.config.dir).map_or(u64::MAX, |disk| disk.free_bytes);
        let on_offer = free.saturating_add(shard.disk.bytes()) / 2;
        let (published, usual) = (config.published_layer_bytes(), config.layer_bytes());
        let most = usual.max(on_offer.min(published + OVERDRAFT_BYTES));
        Room { published: published.min(on_offer), usual, most }
    }
}

/// Whether so many more bytes of layers would be too many.
pub fn is_full(shard: &Shard, more: u64) -> bool {
    let bytes = shard.disk.bytes() + more;
    bytes > shard.config.cluster.pageserver.layer_bytes() && bytes > Room::of(shard).most
}

/// Whether the disk is full of layers that cannot be evicted.
pub fn is_stuck(shard: &Shard) -> bool {
    !shard.eviction.is_under_way.load(Ordering::Relaxed) && is_full(shard, 0)
}

/// Fetches must not outrun the checks that make room for them.
pub async fn until_room(shard: &Shard) {
    while shard.eviction.is_under_way.load(Ordering::Relaxed) && is_full(shard, 0) {
        sleep(TICK / 10).await;
    }
}

pub fn wake(shard: &Shard) {
    shard.eviction.wanted.notify_one();
}

pub async fn run(shard: &Arc<Shard>) {
    let (mut checks, mut asked) = (FuturesUnordered::new(), HashSet::new());
    let mut answers: HashMap<_, (bool, Instant)> = HashMap::new();
    loop {
        answers.retain(|_, (_, at)| at.elapsed() < ANSWER_LASTS);
        let is_whole: HashMap<_, _> = answers.iter().map(|(id, it)| (*id, it.0)).collect();
        let evict = move |shard: &Shard| {
            let (mut unchecked, surplus) = (Vec::new(), surplus(shard));
            // Taken afterwards, so that it has every published layer among them.
            let layers = shard.layers();
            for layer in surplus {
                match (layers.published(&layer), is_whole.get(&layer.id)) {
                    (Some(published), None) => unchecked.push(published),
                    (Some(_), Some(false)) => {}
                    // No read here relies on a copy of a layer that the catalog does not name.
                    (None, _) | (_, Some(true)) => {
                        shard.disk.remove(&layer);
                        METRICS.evictions.inc();
                    }
                }
            }
            unchecked
        };
        for published in shard.blocking(evict).await {
            if asked.len() < CHECKS_MAX && asked.insert(published.layer.id) {
                checks.push(async move {
                    (published.layer.id, repair::confirm(shard, &published).await)
                });
            }
        }
        shard.eviction.is_under_way.store(!asked.is_empty(), Ordering::Relaxed);
        let mut answer = tokio::select! {
            Some(answer) = checks.next() => Some(answer),
            () = shard.eviction.wanted.notified() => None,
            // Layers that were in use may be free by then.
            () = sleep(TICK) => None,
        };
        while let Some((id, is_whole)) = answer {
            asked.remove(&id);
            answers.insert(id, (is_whole, Instant::now()));
            answer = checks.next().now_or_never().flatten();
        }
    }
}

/// The layers to remove: first those that serve only old positions, and among equals the one unused
/// for longest. What a restart needs stays, and so does what the bucket has lost.
fn surplus(shard: &Shard) -> Vec<Arc<Layer>> {
    let (view, room) = (shard.view(), Room::of(shard));
    let allowed = room.usual.min(room.published + view.layers.own_bytes());
    let Some(excess) = shard.disk.bytes().checked_sub(allowed) else { return Vec::new() };

    let mut residents = shard.disk.residents();
    let is_still_read = |it: &Residence| it.was_fetched && it.used.elapsed() < STILL_READ_WITHIN;
    let still_read: u64 =
        residents.iter().filter(|it| is_still_read(it)).map(|it| it.layer.bytes).sum();
    let overdraft = still_read.min(room.most - allowed);
    let (mut excess, mut overdrawn) = (excess.saturating_sub(overdraft), still_read - overdraft);

    let bound = shard.config.cluster.pageserver.disk_bytes;
    let mut reserve = room.published.min(bound / SMALL_LAYERS_PART);
    let current = view.layers.current(&view.lifetimes);
    let for_restart: HashSet<_> =
        view.layers.ledger_layers(Lsn::MAX).iter().map(|it| it.id).collect();
    residents.sort_by_key(|it| Reverse((current.contains(&it.layer.id), it.used)));
    residents.retain(|resident| {
        let Layer { id, bytes, .. } = *resident.layer;
        // One that is not in the map was either fetched, or is about to become an own layer.
        let is_in_bucket = resident.was_fetched || view.layers.generation(id).is_some();
        if !is_in_bucket || for_restart.contains(&id) || shard.health.losses.contains(id) {
            return false;
        }
        let is_reserved = bytes <= reserve.min(bound / SMALL_LAYER_PART);
        reserve -= if is_reserved { bytes } else { 0 };
        !is_reserved && !resident.is_in_use
    });
    let mut surplus = Vec::new();
    for resident in residents.into_iter().rev() {
        if excess == 0 {
            break;
        } else if is_still_read(&resident) {
            if overdrawn == 0 {
                continue;
            }
            overdrawn = overdrawn.saturating_sub(resident.layer.bytes);
        }
        excess = excess.saturating_sub(resident.layer.bytes);
        surplus.push(resident.layer);
    }
    surplus
}

pub fn is_for_want_of_space(error: &anyhow::Error) -> bool {
    let mut kinds = error.chain().filter_map(|it| it.downcast_ref().map(io::Error::kind));
    kinds.any(|kind| matches!(kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

/// Empties each cache of the lake's files that has more than this part of its share. A cache takes
/// a file that has gone for one that it never had.
pub fn empty_caches(config: &NodeConfig, above_percent: u64) {
    let shares = &config.cluster.pageserver;
    let caches = [
        (LAKE_CACHE, shares.lake_cache_bytes()),
        (publisher::CACHE, shares.publisher_cache_bytes()),
    ];
    for (dir, share) in caches {
        let files = fs::read_dir(config.dir.join(dir)).into_iter().flatten().flatten();
        let files = Vec::from_iter(files);
        let bytes: u64 = files.iter().filter_map(|it| it.metadata().ok()).map(|it| it.len()).sum();
        if bytes * 100 > share * above_percent {
            files.iter().for_each(|file| drop(fs::remove_file(file.path())));
        }
    }
}

pub const LAKE_CACHE: &str = "lake";
