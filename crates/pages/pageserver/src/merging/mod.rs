//! Merges published changes by key, so that a stripe is in few layers however many rounds touch it.
//!
//! The README beside this module has the argument.

mod plan;
mod thin;
mod write;

use std::convert::Infallible;
use std::sync::Arc;

use futures::future::join_all;
use pageclient::protocol::Refusal;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

pub use plan::{Policy, Step, plan};
pub use thin::thinned;
pub use write::{write, write_again};

use crate::layer::LayerId;
use crate::layer_map::Catalog;
use crate::manifest::Manifest;
use crate::memory::until_room;
use crate::metrics::METRICS;
use crate::read::{ReadError, Reader};
use crate::repair;
use crate::shard::Shard;
use crate::slices::fetch_slice;
use write::Fetched;

const POLICY: Policy = Policy {
    width: 8,
    heavy_bytes: 2 << 20,
    dense_bytes: 512 << 10,
    waste_bytes: 64 << 10,
    file_bytes: 8 << 20,
};

/// Merged layers go to the bucket with the next round, which they must not hold up for long.
const UNPUBLISHED_BYTES_MAX: u64 = 256 << 20;
const UNPUBLISHED_PART_OF_DISK: u64 = 16;

/// Of one uploader's tenure. The next finds all that it needs in the manifest.
#[derive(Default)]
pub struct Merger {
    /// The merged layers that have been read back from the bucket, and whose inputs are still listed.
    read_back: Mutex<FxHashSet<LayerId>>,
}

impl Merger {
    pub async fn run(&self, shard: &Arc<Shard>) -> Infallible {
        tokio::select! {
            never = after_each_round(shard, || merge(shard)) => never,
            never = after_each_round(shard, || self.read_back(shard)) => never,
        }
    }

    async fn read_back(&self, shard: &Arc<Shard>) {
        let mut heirs = shard.blocking(|shard| thin::heirs(&shard.layers())).await;
        let mut whole = FxHashSet::from_iter(heirs.iter().map(|it| it.layer.id));
        heirs.retain(|it| !self.read_back.lock().contains(&it.layer.id));
        for lost in repair::unconfirmed(shard, heirs).await {
            whole.remove(&lost.layer.id);
        }
        *self.read_back.lock() = whole;
    }

    /// The manifest without what merged layers have taken over.
    pub async fn thin(&self, shard: &Arc<Shard>, manifest: &Arc<Manifest>) -> Arc<Manifest> {
        let (mut safe, manifest) = (self.read_back.lock().clone(), manifest.clone());
        safe.retain(|id| !shard.health.losses.contains(*id));
        if safe.is_empty() {
            return manifest;
        }
        let thin = move |shard: &Shard| {
            let view = shard.view();
            let layers = view.layers.with(Catalog { manifest, own: Vec::new() });
            Arc::new(thinned(&layers, &view.lifetimes, |id| safe.contains(&id)))
        };
        shard.blocking(thin).await
    }
}

async fn after_each_round<F: Future>(shard: &Shard, work: impl Fn() -> F) -> Infallible {
    loop {
        let revision = shard.layers().catalog.manifest.revision;
        work().await;
        shard.until_layers(|layers| layers.catalog.manifest.revision != revision).await;
    }
}

async fn merge(shard: &Arc<Shard>) {
    let disk_bytes = shard.config.cluster.pageserver.layer_bytes();
    let mut room = UNPUBLISHED_BYTES_MAX.min(disk_bytes / UNPUBLISHED_PART_OF_DISK);
    let own = shard.layers().catalog.own.clone();
    room = room
        .saturating_sub(own.iter().filter(|it| it.kind.merge().is_some()).map(|it| it.bytes).sum());
    for step in shard.blocking(|shard| plan(&shard.view(), POLICY)).await {
        // New changes come first, when the bucket can hardly take those.
        if room == 0 || crate::eviction::has_backlog(shard) {
            return;
        }
        // An input that is lost must not keep other stripes from being merged.
        match take(shard, step).await {
            Ok(bytes) => {
                METRICS.merged_bytes.inc_by(bytes);
                room = room.saturating_sub(bytes);
            }
            Err(why) => tracing::warn!("cannot merge layers by key: {why}"),
        }
    }
}

/// Gives the new layer's bytes. Inputs that are not here are read by range, so that they evict nothing.
async fn take(shard: &Arc<Shard>, step: Step) -> Result<u64, Refusal> {
    until_room(2 * POLICY.width * POLICY.heavy_bytes as usize).await?;
    let Some((first, last)) = step.stripes.first().zip(step.stripes.last()) else { return Ok(0) };
    let (pages, step) = (*first.pages().start()..=*last.pages().end(), Arc::new(step));
    let write_with = |fetched: Fetched| {
        let step = step.clone();
        move |shard: &Shard, reader: &mut Reader| {
            let layer = Arc::new(write(&shard.disk, reader.view, &step, &fetched)?);
            // Another replica may have put back a manifest that retains more than this has kept.
            let generation = reader.view.layers.catalog.manifest.generation;
            shard.change_layers([layer.clone()], |catalog| {
                if catalog.manifest.generation == generation {
                    catalog.add(layer.clone());
                }
            })?;
            Ok(layer.bytes)
        }
    };
    let from_disk = write_with(Fetched::default());
    let absent = match shard.blocking(|shard| shard.read_local(from_disk)).await {
        Ok(bytes) => return Ok(bytes),
        Err(ReadError::Absent(layers)) => layers,
        Err(_) => Vec::new(),
    };
    let slices =
        join_all(absent.iter().map(|layer| fetch_slice(shard, layer, pages.clone()))).await;
    let fetched = absent.iter().zip(slices).filter_map(|(layer, slice)| Some((layer.id, slice?)));
    shard.read(write_with(fetched.collect())).await
}
