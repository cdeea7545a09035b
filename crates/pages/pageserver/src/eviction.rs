//! Keeps a replica's directory within its bound. A layer goes only once the bucket has shown it whole.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fs, io};

use base::Lsn;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use node::NodeConfig;
use node::config::PageserverConfig;
use parking_lot::Mutex;
use pgformat::catalog::FIRST_USER_OID;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::disk::Residence;
use crate::layer::{Layer, LayerKind};
use crate::layer_map::LayerMap;
use crate::metrics::METRICS;
use crate::read::View;
use crate::repair::{self, CHECKS_MAX};
use crate::shard::Shard;
use crate::{capacity, excerpt, superseded};

const TICK: Duration = Duration::from_millis(200);

/// A scan asks the same layers for page after page. If they do not all fit, each would evict the
/// next, and every page would wait for the store. So layers have at least this much beyond the
/// published ones' share, even under a bound that is too small for it, if the file system has room.
const OVERDRAFT_BYTES: u64 = 1 << 30;
const OVERDRAFT_PART_FOR_INGEST: u64 = 4;
/// Bulk writers are slowed once unpublished changes have this part of what would stop ingest. The rest
/// is for what they still write, and for a follower, which learns late of what is published.
const BACKLOG_PART_UNPACED: u64 = 4;
const STILL_READ_WITHIN: Duration = Duration::from_secs(15);

/// For so long the store's answer about a layer counts.
const ANSWER_LASTS: Duration = Duration::from_secs(2);

/// The last used of the small layers and excerpts keep this part of the bound, and of the overdraft
/// too if the store is slow. So a large table cannot make the catalogs and the small tables wait for it.
const RESERVED_PART: u64 = 8;
const SMALL_LAYERS_IN_RESERVE: u64 = 4;

#[derive(Default)]
pub struct Eviction {
    wanted: Notify,
    is_under_way: AtomicBool,
    /// The map that is being adopted. It decides only which excerpts are made and kept.
    next: Mutex<Weak<LayerMap>>,
}

impl Eviction {
    /// Fetching a manifest's new layers can take so long that the first are evicted before the map
    /// names them. They leave excerpts for as long as `next` is held.
    pub fn expect(&self, next: &Arc<LayerMap>) {
        *self.next.lock() = Arc::downgrade(next);
    }

    /// To be taken before the view, so that one of them has a map that is adopted meanwhile.
    fn next(&self) -> Option<Arc<LayerMap>> {
        self.next.lock().upgrade()
    }
}

/// What layers may take of the disk just now.
struct Room {
    /// The rest is for new layers while the store is away, when nothing can be evicted.
    published: u64,
    usual: u64,
    /// Layers that are still being read stay up to here. Ingest goes on in the rest while a slow
    /// store is asked about them.
    in_use: u64,
    most: u64,
    /// For small layers, within the bound and beyond it.
    reserve: u64,
    more_reserve: u64,
    /// A fetch then takes so long that it is worth an overdraft to avoid one.
    is_store_slow: bool,
}

impl Room {
    fn of(shard: &Shard) -> Room {
        let disk = node::vitals::disk_of(&shard.config.dir);
        let config = &shard.config.cluster.pageserver;
        let on_offer =
            |disk| capacity::on_offer_for(config.layer_bytes(), disk, shard.disk.bytes());
        Room::new(config, disk.map_or(u64::MAX / 2, on_offer), shard.health.is_store_slow())
    }

    fn new(config: &PageserverConfig, on_offer: u64, is_store_slow: bool) -> Room {
        let (published, usual) = (config.published_layer_bytes(), config.layer_bytes());
        let most = usual.max(on_offer.min(published + OVERDRAFT_BYTES));
        let if_slow = if is_store_slow { most - usual } else { 0 };
        // A large bound has no overdraft, and ingest would wait for each eviction.
        let for_ingest = if is_store_slow { (usual - published) / 2 } else { 0 };
        Room {
            published: published.min(on_offer),
            usual,
            in_use: most - for_ingest.max(if_slow / OVERDRAFT_PART_FOR_INGEST),
            most,
            reserve: published.min(config.directory_bytes() / RESERVED_PART),
            more_reserve: if_slow / RESERVED_PART,
            is_store_slow,
        }
    }

    fn small_layer_bytes(&self) -> u64 {
        (self.reserve + self.more_reserve) / SMALL_LAYERS_IN_RESERVE
    }
}

/// Whether so many more bytes of layers would be too many.
pub fn is_full(shard: &Shard, more: u64) -> bool {
    let bytes = shard.disk.bytes() + more;
    bytes > shard.config.cluster.pageserver.layer_bytes() && bytes > Room::of(shard).most
}

/// Whether unpublished layers must stop ingest. Those that only wait for a slow store may use the
/// overdraft, or each upload would hold up `latest` for every table.
pub fn is_backlog_too_large(shard: &Shard, layers: &LayerMap) -> bool {
    shard.is_backlog_full(layers) && layers.own_bytes() > backlog_bytes_max(shard)
}

/// Whether bulk writers should be slowed, so that ingest need not stop for all tables.
pub fn has_backlog(shard: &Shard) -> bool {
    let bytes: u64 = shard.layers().own_changes().map(|layer| layer.bytes).sum();
    bytes > backlog_bytes_max(shard) / BACKLOG_PART_UNPACED
}

/// Whether ingest must wait for evictions. Each takes a slow store seconds, and a scan fetches another
/// layer at once, so under a bound that is overdrawn anyway only the fetches wait for them.
pub fn is_full_for_ingest(shard: &Shard) -> bool {
    let room = Room::of(shard);
    let is_overdrawn = room.is_store_slow && room.most > room.usual;
    is_full(shard, 0) && (!is_overdrawn || shard.health.is_store_away())
}

pub fn backlog_bytes_max(shard: &Shard) -> u64 {
    match shard.health.is_store_away() {
        true => shard.config.cluster.pageserver.layer_bytes(),
        false => Room::of(shard).most,
    }
}

/// Whether the disk is full of layers that cannot be evicted.
pub fn is_stuck(shard: &Shard) -> bool {
    !shard.eviction.is_under_way.load(Ordering::Relaxed) && is_full(shard, 0)
}

/// So much may be fetched in place of own layers, and as much is left for those that come meanwhile.
pub fn room_for_heirs(shard: &Shard) -> u64 {
    let room = Room::of(shard);
    if room.is_store_slow { room.most.saturating_sub(shard.disk.bytes()) / 2 } else { 0 }
}

pub fn published_bytes_max(shard: &Shard) -> u64 {
    Room::of(shard).published
}

pub fn small_layer_bytes(shard: &Shard) -> u64 {
    Room::of(shard).small_layer_bytes()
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
    let (mut needless, mut looked_at) = (Vec::new(), Instant::now());
    loop {
        if looked_at.elapsed() > superseded::LOOK_EVERY && asked.is_empty() {
            (needless, looked_at) = (shard.blocking(superseded::surplus).await, Instant::now());
        }
        needless.retain(|it| shard.disk.has(it) && !shard.health.losses.contains(it.id));
        let needless = needless.clone();
        answers.retain(|_, (_, at)| at.elapsed() < ANSWER_LASTS);
        let is_whole: HashMap<_, _> = answers.iter().map(|(id, it)| (*id, it.0)).collect();
        let make_room = move |shard: &Shard| {
            let has_backlog = has_backlog(shard);
            shard.health.update(|status| status.has_backlog = has_backlog);
            let (mut unchecked, surplus) = (Vec::new(), surplus(shard));
            // Taken afterwards, so that it has every published layer among them.
            let layers = shard.layers();
            for layer in surplus.into_iter().chain(needless) {
                match (layers.published(&layer), is_whole.get(&layer.id)) {
                    (Some(published), None) => unchecked.push(published),
                    (Some(_), Some(false)) => {}
                    // No read here relies on a copy of a layer that the catalog does not name.
                    (None, _) | (_, Some(true)) => {
                        let next = shard.eviction.next().filter(|it| it.contains(layer.id));
                        let mut view = shard.view();
                        if let Some(next) = next.filter(|_| !view.layers.contains(layer.id)) {
                            view.layers = next;
                        }
                        reduce(shard, &view, &layer);
                        METRICS.evictions.inc();
                    }
                }
            }
            unchecked
        };
        for published in shard.blocking(make_room).await {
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

/// Removes a layer but for an excerpt. If that cannot be written, reads fetch the layer.
pub fn reduce(shard: &Shard, view: &View, layer: &Arc<Layer>) {
    let excerpt = excerpt::write(&shard.disk, view, layer, small_layer_bytes(shard));
    match excerpt.inspect_err(|it| tracing::warn!("cannot keep a part of a layer: {it}")) {
        Ok(Some(excerpt)) => shard.disk.reduce(layer, excerpt.into()),
        // Eviction and adoption may both reduce it, and the later must leave the other's excerpt.
        _ if !shard.disk.has(layer) => {}
        _ => shard.disk.remove(layer),
    }
}

/// The layers to remove: first those that serve only old positions, and among equals the one unused
/// for longest. What a restart needs stays, and so does what the bucket has lost.
fn surplus(shard: &Shard) -> Vec<Arc<Layer>> {
    let (next, view, room) = (shard.eviction.next(), shard.view(), Room::of(shard));
    let limit = if room.is_store_slow { room.in_use } else { room.usual };
    let allowed = limit.min(room.published + view.layers.own_bytes());
    let Some(excess) = shard.disk.bytes().checked_sub(allowed) else { return Vec::new() };

    let mut residents = shard.disk.residents();
    let current = view.layers.current(&view.lifetimes);
    // Its whole layers still go first, since only they can go without an answer from the store.
    let coming = next.map(|next| next.current(&view.lifetimes)).unwrap_or_default();
    let is_current = |it: &Residence| match it.excerpt_of {
        Some(whole) => current.contains(&whole) || coming.contains(&whole),
        None => current.contains(&it.layer.id),
    };
    // Changes are of no use without the images beneath them, and an excerpt has only what is small.
    residents.sort_by_cached_key(|it| {
        let is_image = it.layer.kind == LayerKind::Images;
        Reverse((
            is_current(it),
            has_catalogs(&it.layer),
            is_image,
            it.excerpt_of.is_some(),
            it.used,
        ))
    });
    let for_restart: HashSet<_> =
        view.layers.ledger_layers(Lsn::MAX).iter().map(|it| it.id).collect();
    let is_still_read = |it: &Residence| {
        let is_used = it.was_fetched || it.was_read && room.is_store_slow;
        is_used && it.used.elapsed() < STILL_READ_WITHIN
    };
    let (mut reserved, mut still_read) = (0, 0);
    residents.retain(|resident| {
        let Layer { id, bytes, .. } = *resident.layer;
        // One that is not in the map was either fetched, or is about to become an own layer.
        let is_in_bucket = resident.was_fetched || view.layers.generation(id).is_some();
        let must_stay = for_restart.contains(&id) || shard.health.losses.contains(id);
        let is_reserved = is_in_bucket
            && !must_stay
            && reserved + bytes <= room.reserve + room.more_reserve
            && (bytes <= room.small_layer_bytes() || has_catalogs(&resident.layer));
        if is_reserved {
            reserved += bytes;
        } else if is_in_bucket && is_still_read(resident) {
            still_read += bytes;
        }
        is_in_bucket && !must_stay && !is_reserved && !resident.is_in_use
    });
    let wanted = still_read + reserved.saturating_sub(room.reserve);
    let overdraft = wanted.min(room.in_use - allowed);
    let (mut excess, mut overdrawn) = (excess.saturating_sub(overdraft), wanted - overdraft);

    residents.sort_by_key(|it| (is_current(it), it.used));
    let mut surplus = Vec::new();
    for resident in residents {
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

/// Every step of `latest` may need them.
fn has_catalogs(layer: &Layer) -> bool {
    layer.kind == LayerKind::Images
        && layer.stripes.iter().any(|it| it.stripe.relation.file.number < FIRST_USER_OID)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_slow_store_eviction_begins_well_before_ingest_must_wait() {
        for disk_bytes in [64 << 20, 5 << 30, 8 << 30, 1 << 40].map(Some) {
            let config = PageserverConfig { disk_bytes, ..PageserverConfig::default() };
            let room = Room::new(&config, u64::MAX, true);
            assert!(room.most - room.in_use >= 3 * config.memory_table_bytes, "{disk_bytes:?}");
        }
    }
}
