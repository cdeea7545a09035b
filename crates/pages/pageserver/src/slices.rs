//! Reads changes by range, for a cold page or a merge: the index of each layer, and then some blocks.
//!
//! This only saves bytes. If anything fails, the read fetches the layer whole, and that finds out why.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use pageclient::protocol::Refusal;
use pgformat::relation::PageId;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::sync::Semaphore;

use crate::cache;
use crate::layer::{Index, Layer, LayerId, LayerReader};
use crate::metrics::METRICS;
use crate::shard::Shard;

/// A whole layer takes one request, and a slice two in a row. So a read's layers are fetched whole
/// if they have no more than this together.
const WHOLE_BYTES_MAX: u64 = 2 << 20;

/// What a slice counts as. A layer is fetched whole once its slices have cost as much.
const SLICE_COST_BYTES: u64 = 64 << 10;

/// A slice is held in memory.
const SLICE_BYTES_MAX: u64 = 8 << 20;
const SLICES_BYTES_MAX: u64 = 16 << 20;
const INDEXES_BYTES_MAX: u64 = 32 << 20;
/// The caches make fewer and larger shards for fewer items, and an item must fit one.
const EXPECTED_ITEMS: usize = 128;
const FETCHES_MAX: usize = 256;

pub struct Slices {
    pages: Cache<(LayerId, PageId), Arc<LayerReader>, ByMemory>,
    indexes: Cache<LayerId, Arc<Sliced>, ByMemory>,
    fetches: Semaphore,
}

struct Sliced {
    index: Index,
    /// How many have been fetched by it, after the first.
    pages: AtomicU64,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<(LayerId, PageId), Arc<LayerReader>> for ByMemory {
    fn weight(&self, _: &(LayerId, PageId), reader: &Arc<LayerReader>) -> u64 {
        (2 * size_of::<LayerReader>() + reader.memory_bytes()) as u64
    }
}

impl Weighter<LayerId, Arc<Sliced>> for ByMemory {
    fn weight(&self, _: &LayerId, sliced: &Arc<Sliced>) -> u64 {
        (2 * size_of::<Sliced>() + sliced.index.memory_bytes()) as u64
    }
}

impl Slices {
    pub fn new() -> Slices {
        Slices {
            pages: Cache::with_weighter(EXPECTED_ITEMS, SLICES_BYTES_MAX, ByMemory),
            indexes: Cache::with_weighter(EXPECTED_ITEMS, INDEXES_BYTES_MAX, ByMemory),
            fetches: Semaphore::new(FETCHES_MAX),
        }
    }

    pub fn get(&self, layer: &Layer, page: PageId) -> Option<Arc<LayerReader>> {
        self.pages.get(&(layer.id, page))
    }
}

/// As [`cache::fetch_for_read`], for a read of one page.
pub async fn fetch_for_page(
    shard: &Arc<Shard>,
    page: PageId,
    layers: &[Arc<Layer>],
) -> Result<Vec<Arc<LayerReader>>, Refusal> {
    let (changes, images): (Vec<_>, Vec<_>) =
        layers.iter().cloned().partition(|it| it.kind.has_changes());
    // A scan would wait for the store at every page.
    let before = page.relation.page(page.block.wrapping_sub(1));
    let is_scan = changes.iter().any(|layer| shard.disk.slices.get(layer, before).is_some());
    if is_scan || changes.iter().map(|layer| layer.bytes).sum::<u64>() <= WHOLE_BYTES_MAX {
        return cache::fetch_for_read(shard, layers).await;
    }
    let fetch = |layer: Arc<Layer>| async move {
        let slices = &shard.disk.slices;
        let earlier = slices
            .indexes
            .get(&layer.id)
            .map_or(0, |it| 1 + it.pages.fetch_add(1, Ordering::Relaxed));
        if (earlier + 1) * SLICE_COST_BYTES < layer.bytes
            && let Some(slice) = fetch_slice(shard, &layer, page..=page).await
        {
            slices.pages.insert((layer.id, page), slice);
            return Ok(Vec::new());
        }
        cache::fetch_for_read(shard, &[layer]).await
    };
    let changes = try_join_all(changes.into_iter().map(fetch));
    let (changes, images) = tokio::try_join!(changes, cache::fetch_for_read(shard, &images))?;
    Ok([changes.concat(), images].concat())
}

/// A reader that is right for these pages alone.
pub async fn fetch_slice(
    shard: &Shard,
    layer: &Arc<Layer>,
    pages: RangeInclusive<PageId>,
) -> Option<Arc<LayerReader>> {
    let published = shard.layers().published(layer)?;
    let (slices, path) = (&shard.disk.slices, shard.bucket.layer_path(&published));
    let _room = slices.fetches.acquire().await;
    let get = |range| shard.bucket.get_range(&path, range);
    let fetch_index = async {
        let guess = Index::likely_start(layer);
        let tail = get(guess..layer.bytes).await?;
        let rest = get(Index::start(&tail)?..guess).await?;
        let index = Index::from_tail(layer, [rest, tail].concat())?;
        Some(Arc::new(Sliced { index, pages: AtomicU64::new(0) }))
    };
    let sliced =
        slices.indexes.get_or_insert_async(&layer.id, async { fetch_index.await.ok_or(()) });
    let sliced = sliced.await.ok()?;
    let range = sliced.index.range_of(&pages);
    if range.end.saturating_sub(range.start) > SLICE_BYTES_MAX {
        return None;
    }
    METRICS.slices.inc();
    sliced.index.slice(layer, &pages, get(range).await?.to_vec()).map(Arc::new)
}
