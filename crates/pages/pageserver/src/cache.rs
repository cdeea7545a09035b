//! Local disk as a bounded cache of the bucket: fetching, and warming up.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use base::Lsn;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{OptionFuture, try_join_all};
use itertools::Itertools;
use pageclient::Error;
use pageclient::protocol::Refusal;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use crate::eviction;
use crate::layer::{Layer, LayerId, LayerKind, LayerReader, Scan, TablePart};
use crate::layer_map::LayerMap;
use crate::manifest::Published;
use crate::memory::Shares;
use crate::metrics::{Counted, METRICS};
use crate::peers::Peers;
use crate::read::View;
use crate::read_ahead::ReadAhead;
use crate::repair::{self, Fault};
use crate::shard::Shard;

/// An object is held in memory while it is fetched. From a slow store come only as many at a time as fit.
const FETCH_BYTES_MIN: u32 = 2 << 20;
const FETCHES_AHEAD_MAX: usize = 42;

/// Warming up, and fetching ahead, leave some fetches to reads. The first leaves some disk to new layers.
const WARM_PERCENT_OF_FETCHES: u32 = 66;
const WARM_PERCENT_OF_DISK: u64 = 90;
const BRANCH_WARM_BYTES: u64 = 64 << 20;

/// Checks have room of their own, so that no read waits for them.
const CHECK_PERCENT_OF_FETCHES: u32 = 50;

/// Each is on the disk for a moment, whole.
const REDUCED_AT_ONCE: usize = 2;

pub struct Fetches {
    room: Semaphore,
    /// A read holds a receiver while it waits for room. Warming up begins nothing meanwhile.
    reads_in_line: watch::Sender<()>,
    ahead: Semaphore,
    checks: Semaphore,
    /// Rebuilding leaves most cores to other work.
    cores: Semaphore,
    /// Warming up takes one of these first, so that few of its rebuilds are ahead of a read's.
    warming_cores: Semaphore,
    read_ahead: ReadAhead,
    /// One lost layer at a time has its log in memory.
    pub replays: tokio::sync::Mutex<()>,
    /// Reads that miss the same layer take turns, so that only the first fetches it.
    turns: Mutex<HashMap<LayerId, Weak<tokio::sync::Mutex<()>>>>,
}

impl Fetches {
    pub fn new(shares: &Shares) -> Fetches {
        let (room, (read_ahead, replays, turns)) =
            (Semaphore::new(shares.transfers as usize), Default::default());
        let checks = Semaphore::new(checking_bytes(shares) as usize);
        let (ahead, cores) =
            (Semaphore::new(warming_bytes(shares) as usize), Semaphore::new(shares.large_tasks));
        let (reads_in_line, warming_cores) =
            (watch::Sender::new(()), Semaphore::new(shares.large_tasks));
        Fetches {
            room,
            reads_in_line,
            ahead,
            checks,
            cores,
            warming_cores,
            read_ahead,
            replays,
            turns,
        }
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

/// As [`fetch_for_read`], for a read that has yet to miss them. If one fails, that read finds out.
pub async fn fetch_ahead(shard: &Arc<Shard>, layers: &[Arc<Layer>]) -> Vec<Arc<LayerReader>> {
    let map = shard.layers();
    let in_turn = |published: Published| async move {
        let _room = shard.fetches.ahead.acquire_many(weight(shard, &published.layer)).await;
        fetch(shard, published).await.ok().flatten()
    };
    let published = Vec::from_iter(layers.iter().filter_map(|layer| map.published(layer)));
    // Only so many queue up, or one task would keep all others waiting.
    let fetches = futures::stream::iter(published).map(in_turn).buffer_unordered(FETCHES_AHEAD_MAX);
    fetches.filter_map(std::future::ready).collect().await
}

fn read_ahead(shard: &Arc<Shard>, missed: &Layer, map: &LayerMap) {
    let ahead = shard.fetches.read_ahead.after(missed, map, shard.shards());
    for published in ahead.iter().filter_map(|layer| map.published(layer)) {
        let this = shard.clone();
        // If it fails, the scan finds out when it gets there.
        let fetch = async move { drop(fetch(&this, published).await) };
        shard.work.spawn(shard.closing.clone().run_until_cancelled_owned(fetch));
    }
}

/// The layers that the newest pages need and that are not here, as far as they fit.
pub fn cold_layers(shard: &Shard, map: &LayerMap) -> Vec<Published> {
    let current = map.current(&shard.view().lifetimes);
    let budget =
        shard.config.cluster.pageserver.published_layer_bytes() / 100 * WARM_PERCENT_OF_DISK;
    let (here, mut absent): (Vec<_>, Vec<_>) =
        map.layers().filter(|layer| current.contains(&layer.id)).partition(|it| shard.disk.has(it));
    absent.sort_by_key(|layer| std::cmp::Reverse(layer.span.end));

    let mut bytes: u64 = here.iter().map(|layer| layer.bytes).sum();
    absent.retain(|layer| {
        bytes += layer.bytes;
        bytes <= budget
    });
    absent.into_iter().filter_map(|layer| map.published(layer)).collect()
}

/// A branch mostly reads little of its parent's data, so it fetches all but the newest when a read misses it.
pub fn cold_at_start(shard: &Shard) -> Vec<Published> {
    let mut room = if shard.config.cluster.store.is_branch { BRANCH_WARM_BYTES } else { u64::MAX };
    let mut cold = cold_layers(shard, &shard.layers());
    cold.retain(|it| room.checked_sub(it.layer.bytes).inspect(|left| room = *left).is_some());
    cold
}

/// For an empty replica that is alone: the layers of the stripes that the manifest's last changes are to,
/// which are likely to be in use, as far as they come in one go. It need not wait for the ledger.
pub fn likely_in_use(shard: &Shard) -> Vec<Published> {
    let map = shard.layers();
    let stripes = map.changes.iter().rev().flat_map(|layer| &layer.stripes).map(|it| it.stripe);
    let stripes = stripes.chain(map.stripes().map(|(stripe, _)| stripe));
    let needed =
        stripes.filter_map(|it| map.stripe(it)).flat_map(|it| it.needed(Lsn::ZERO, Lsn::MAX));
    let (mut room, mut disk) =
        (warming_bytes(&shard.shares), shard.config.cluster.pageserver.published_layer_bytes() / 2);
    let fits = |layer: &&Arc<Layer>| {
        let left = room.checked_sub(weight(shard, layer)).zip(disk.checked_sub(layer.bytes));
        left.inspect(|left| (room, disk) = *left).is_some()
    };
    let absent = needed.unique_by(|layer| layer.id).filter(|layer| !shard.disk.has(layer));
    absent
        .take_while(fits)
        .take(FETCHES_AHEAD_MAX)
        .filter_map(|layer| map.published(layer))
        .collect()
}

/// What to fetch before `map` is adopted: its cold layers and, from a slow store, its new changes and small
/// layers even on a full disk. They must be read in any case, and the pages that are hot now will need them next.
pub fn heirs_to_keep(shard: &Shard, map: &LayerMap) -> Vec<Published> {
    let (known, mut heirs) = (shard.layers(), cold_layers(shard, map));
    let mut current = map.current(&shard.view().lifetimes);
    heirs.iter().for_each(|it| _ = current.remove(&it.layer.id));
    let (mut room, small) = (eviction::room_for_heirs(shard), eviction::small_layer_bytes(shard));
    for layer in
        map.snapshots.iter().chain(map.merged.iter().chain(&map.changes).rev()).chain(&map.images)
    {
        let is_new = !known.contains(layer.id) && !shard.disk.has(layer);
        let is_wanted = layer.kind != LayerKind::Images || layer.bytes <= small;
        if is_new && is_wanted && current.contains(&layer.id) && layer.bytes <= room {
            room -= layer.bytes;
            heirs.extend(map.published(layer));
        }
    }
    heirs
}

/// Checks new layers of `map` that there is no room for, and gives those that the bucket lacks. Of
/// changes from a slow store it keeps excerpts, since the own layers that have the same are about to go.
pub async fn check_heirs(
    shard: &Arc<Shard>,
    map: Arc<LayerMap>,
    layers: Vec<Published>,
) -> Vec<Published> {
    let is_slow = shard.health.is_store_slow();
    let (changes, others): (Vec<_>, _) =
        layers.into_iter().partition(|it| is_slow && it.layer.kind.has_changes());
    let map = &map;
    let reduce = |published: Published| async move {
        if fetch(shard, published.clone()).await.is_err() {
            return (!repair::confirm(shard, &published).await).then_some(published);
        }
        let view = View { layers: map.clone(), ..shard.view() };
        shard.blocking(move |shard| eviction::reduce(shard, &view, &published.layer)).await;
        None
    };
    let reduced = futures::stream::iter(changes).map(reduce).buffer_unordered(REDUCED_AT_ONCE);
    let reduced = reduced.filter_map(std::future::ready).collect::<Vec<_>>();
    let (changes, others) = tokio::join!(reduced, repair::unconfirmed(shard, others));
    [changes, others].concat()
}

/// `show` is told how many are left.
pub async fn warm_up(
    shard: &Arc<Shard>,
    layers: Vec<Published>,
    peers: Option<&Peers>,
    show: impl Fn(usize),
) {
    let mut left = layers.len();
    let count = |published| (published, Counted::new(&METRICS.warming_layers));
    let wanted: Vec<_> = layers.into_iter().map(count).collect();
    let room = &Semaphore::new(warming_bytes(&shard.shares) as usize);
    let warm = |(published, counted): (Published, Counted)| async move {
        let _counted = counted;
        if let Some(peers) = peers.filter(|it| !it.is_empty()) {
            let _room = room.acquire_many(weight_of(shard, object_bytes(&published.layer))).await;
            copy_from_peer(shard, &published.layer, peers).await;
        }
        let _room = room.acquire_many(weight(shard, &published.layer)).await;
        shard.fetches.reads_in_line.closed().await;
        if let Err(refusal) = fetch_for(shard, published, Purpose::Warmth).await {
            tracing::warn!("cannot warm up: {refusal}");
        }
    };
    let mut fetches = futures::stream::iter(wanted).map(warm).buffer_unordered(FETCHES_AHEAD_MAX);
    while fetches.next().await.is_some() {
        left -= 1;
        show(left);
    }
}

async fn copy_from_peer(shard: &Arc<Shard>, layer: &Arc<Layer>, peers: &Peers) {
    if shard.disk.has(layer) {
        return;
    }
    eviction::until_room(shard).await;
    let Some(file) = peers.file_of(shard, layer).await else { return };
    let turn = shard.fetches.turn(layer.id);
    let _turn = turn.lock().await;
    keep_peers_file(shard, layer.clone(), file).await
}

/// Unless it is damaged.
pub async fn keep_peers_file(shard: &Arc<Shard>, layer: Arc<Layer>, file: Bytes) {
    let keep = move |shard: &Shard| {
        let store_and_check = || {
            shard.disk.store_fetched(&layer, &file)?;
            let Some(mut scan) = shard.disk.reader(&layer)?.map(Scan::new) else { return Ok(()) };
            while scan.peek()?.is_some() {
                scan.advance();
            }
            METRICS.layers_from_peers.inc();
            anyhow::Ok(())
        };
        if !shard.disk.has(&layer)
            && let Err(error) = store_and_check()
        {
            tracing::warn!("cannot use a peer's layer: {error:#}");
            shard.disk.remove(&layer);
        }
    };
    shard.blocking(keep).await
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Read,
    Warmth,
}

async fn fetch(
    shard: &Arc<Shard>,
    published: Published,
) -> Result<Option<Arc<LayerReader>>, Refusal> {
    fetch_for(shard, published, Purpose::Read).await
}

async fn fetch_for(
    shard: &Arc<Shard>,
    published: Published,
    purpose: Purpose,
) -> Result<Option<Arc<LayerReader>>, Refusal> {
    let turn = shard.fetches.turn(published.layer.id);
    let _turn = turn.lock().await;
    let layer = published.layer.clone();
    if !shard.disk.has(&layer) {
        eviction::until_room(shard).await;
        let in_line = (purpose == Purpose::Read).then(|| shard.fetches.reads_in_line.subscribe());
        let room = shard.fetches.room.acquire_many(weight(shard, &layer)).await;
        drop(in_line);
        let counted = Counted::new(&METRICS.fetches_in_flight);
        let fetched = match layer.table_part() {
            Some(part) => rebuild(shard, &layer, part, purpose).await,
            None => download(shard, &published).await,
        };
        drop((room, counted));
        match fetched {
            Ok(stored) => stored.map_err(unstored)?,
            Err(fault) => do_without(shard, &published, fault).await?,
        }
        METRICS.fetches.inc();
    }
    // Should it be damaged, the read that follows finds out.
    let reader = shard.blocking(move |shard| shard.disk.reader(&layer).ok().flatten()).await;
    eviction::wake(shard);
    Ok(reader)
}

/// An object is in memory while it is checked, or put back.
pub async fn room_to_check<'a>(shard: &'a Shard, layer: &Layer) -> Option<SemaphorePermit<'a>> {
    let bytes = object_bytes(layer).min(checking_bytes(&shard.shares).into());
    shard.fetches.checks.acquire_many(bytes as u32).await.ok()
}

fn checking_bytes(shares: &Shares) -> u32 {
    shares.transfers / 100 * CHECK_PERCENT_OF_FETCHES
}

fn warming_bytes(shares: &Shares) -> u32 {
    shares.transfers / 100 * WARM_PERCENT_OF_FETCHES
}

/// A table's pages are in memory only while they have a core.
fn weight(shard: &Shard, layer: &Layer) -> u32 {
    let of_part = |part: &TablePart| part.extents.iter().map(|it| it.bytes).sum();
    weight_of(shard, layer.table_part().map_or(layer.bytes, of_part))
}

fn weight_of(shard: &Shard, bytes: u64) -> u32 {
    bytes.clamp(FETCH_BYTES_MIN.into(), warming_bytes(&shard.shares).into()) as u32
}

pub fn object_bytes(layer: &Layer) -> u64 {
    let extents = layer.table_part().into_iter().flat_map(|part| &part.extents);
    layer.bytes.max(extents.map(|it| it.bytes).sum())
}

/// The outer error is the bucket's, and the inner one this replica's.
type Fetched = Result<anyhow::Result<()>, Fault>;

async fn rebuild(
    shard: &Arc<Shard>,
    layer: &Arc<Layer>,
    part: &TablePart,
    purpose: Purpose,
) -> Fetched {
    let fetches = part.extents.iter().map(|extent| shard.lake.fetch_uncached(extent));
    let bytes = try_join_all(fetches).await?;
    let _turn = OptionFuture::from(
        (purpose == Purpose::Warmth).then(|| shard.fetches.warming_cores.acquire()),
    )
    .await;
    let (_core, layer, part) = (shard.fetches.cores.acquire().await, layer.clone(), part.clone());
    let keep = move |shard: &Shard| {
        let pages = part.rebuild(&bytes)?;
        METRICS.rebuilt_pages.inc_by(pages.len() as u64);
        Ok(shard.disk.store_rebuilt(&layer, [&pages[..]])?)
    };
    Ok(shard.blocking(keep).await)
}

async fn download(shard: &Arc<Shard>, published: &Published) -> Fetched {
    let bytes = repair::read_object(shard, published).await?;
    Ok(keep_object(shard, published.layer.clone(), bytes).await)
}

pub async fn keep_object(
    shard: &Arc<Shard>,
    layer: Arc<Layer>,
    bytes: Bytes,
) -> anyhow::Result<()> {
    let keep = move |shard: &Shard| match layer.kind {
        LayerKind::Images => shard.disk.store_unpacked(&layer, &bytes),
        _ => Ok(shard.disk.store_fetched(&layer, &bytes)?),
    };
    shard.blocking(keep).await
}

async fn do_without(
    shard: &Arc<Shard>,
    published: &Published,
    fault: Fault,
) -> Result<(), Refusal> {
    let problem = fault.problem.clone();
    if !repair::note(shard, published, fault).await {
        return Err(Refusal::Unavailable(format!(
            "{problem}: it was replaced, and a newer manifest is on its way"
        )));
    }
    match repair::remake(shard, &published.layer).await? {
        true => Ok(()),
        false => Err(Error::Failed(problem).into()),
    }
}

/// A full disk passes, so then the client asks again.
pub fn unstored(error: anyhow::Error) -> Refusal {
    match eviction::is_for_want_of_space(&error) {
        true => Refusal::Unavailable(format!("its disk is full: {error:#}")),
        false => Error::Failed(format!("{error:#}")).into(),
    }
}
