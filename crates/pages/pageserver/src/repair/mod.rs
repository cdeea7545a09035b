//! Gives up no copy on the word of a manifest. Finds what the bucket has lost, and puts it back.
//!
//! Eviction, adoption and retention each ask [`confirm`] about the layers that they would rely on.
//! The README beside this module has the argument.

pub mod aside;
mod audit;
mod log;
mod relatives;
mod remake;
mod survey;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use object_store::path::Path;
use parking_lot::Mutex;

pub use audit::{look_for_losses, run, until_makeshifts, vital_loss};
pub use log::confirm_log;
pub use remake::{remake, remake_unchanged, stand_in};
pub use survey::{BucketLoss, Headway, lost_heirs, lost_object, read_all_of};

use crate::cache;
use crate::layer::{Layer, LayerId, LayerKind, packed};
use crate::manifest::Published;
use crate::remote::Bucket;
use crate::shard::Shard;

/// Bytes may be damaged on the way, so one wrong checksum does not condemn an object.
pub const READ_ATTEMPTS: usize = 3;

pub const CHECKS_MAX: usize = 64;

/// A loss is looked at again after a quarter of its age, within these bounds.
const RECHECK_PAUSE_MIN: Duration = Duration::from_secs(1);
const RECHECK_PAUSE_MAX: Duration = Duration::from_secs(60);

/// The layers that the newest manifest names and the bucket was found to lack.
#[derive(Default)]
pub struct Losses {
    own: Mutex<HashMap<LayerId, Loss>>,
    /// Other shards', of which this replica has kept the files since a split.
    of_relatives: Mutex<Vec<Fault>>,
}

struct Loss {
    published: Published,
    fault: Fault,
    found: Instant,
    due: Instant,
    /// A table's image is never put back, but a newer one takes its place.
    is_replaced: bool,
}

/// What is wrong with an object of the bucket.
#[derive(Clone)]
pub struct Fault {
    key: String,
    pub problem: String,
}

impl Fault {
    pub fn missing(key: impl ToString) -> Fault {
        let key = key.to_string();
        Fault { problem: format!("{key} is missing from the bucket"), key }
    }

    pub fn damaged(key: impl ToString) -> Fault {
        let key = key.to_string();
        Fault { problem: format!("{key} in the bucket is damaged"), key }
    }
}

impl From<lake::Lost> for Fault {
    fn from(lost: lake::Lost) -> Fault {
        Fault { problem: lost.to_string(), key: lost.key.to_string() }
    }
}

impl Losses {
    pub fn contains(&self, id: LayerId) -> bool {
        self.own.lock().contains_key(&id)
    }

    pub fn keys(&self) -> Vec<String> {
        let mut keys = Vec::from_iter(self.own.lock().values().map(|loss| loss.fault.key.clone()));
        keys.extend(self.of_relatives.lock().iter().map(|fault| fault.key.clone()));
        keys
    }

    pub fn set_of_relatives(&self, faults: Vec<Fault>) {
        *self.of_relatives.lock() = faults;
    }

    pub fn problem(&self) -> Option<String> {
        let losses = self.own.lock();
        let first = losses.values().filter(|it| !it.is_replaced).min_by_key(|it| it.found)?;
        Some(format!("{}; keep the pageservers' directories", first.fault.problem))
    }

    fn add(&self, published: &Published, fault: Fault) {
        let now = Instant::now();
        self.own.lock().entry(published.layer.id).or_insert_with(|| {
            tracing::error!("{}", fault.problem);
            Loss { published: published.clone(), fault, found: now, due: now, is_replaced: false }
        });
    }

    fn remove(&self, id: LayerId) {
        self.own.lock().remove(&id);
    }

    fn take_due(&self) -> Vec<Published> {
        let (mut losses, now) = (self.own.lock(), Instant::now());
        let postpone = |loss: &mut Loss| {
            loss.due = now + (loss.found.elapsed() / 4).clamp(RECHECK_PAUSE_MIN, RECHECK_PAUSE_MAX);
            loss.published.clone()
        };
        losses.values_mut().filter(|loss| loss.due <= now).map(postpone).collect()
    }
}

/// Whether the bucket has the layer now, whole. Waits for as long as the store does not answer.
pub async fn confirm(shard: &Arc<Shard>, published: &Published) -> bool {
    let Err(fault) = read_back(shard, published).await else {
        shard.health.losses.remove(published.layer.id);
        return true;
    };
    note(shard, published, fault).await;
    false
}

/// Those of the layers that the bucket does not have.
pub async fn unconfirmed(shard: &Arc<Shard>, layers: Vec<Published>) -> Vec<Published> {
    let check = |it: Published| async move { (!confirm(shard, &it).await).then_some(it) };
    let checks = futures::stream::iter(layers).map(check).buffer_unordered(CHECKS_MAX);
    checks.filter_map(std::future::ready).collect().await
}

/// Says whether it is a loss. It is none if the newest manifest does without the layer.
pub async fn note(shard: &Shard, published: &Published, fault: Fault) -> bool {
    let latest = shard.bucket.manifest(shard.number).await;
    if latest.is_ok_and(|latest| !latest.manifest.names(published)) {
        shard.health.losses.remove(published.layer.id);
        return false;
    }
    shard.health.losses.add(published, fault);
    true
}

async fn read_back(shard: &Arc<Shard>, published: &Published) -> Result<(), Fault> {
    let _room = cache::room_to_check(shard, &published.layer).await;
    let Some(part) = published.layer.table_part() else {
        return read_object(shard, published).await.map(drop);
    };
    try_join_all(part.extents.iter().map(|extent| shard.lake.fetch_uncached(extent))).await?;
    Ok(())
}

/// The checked object of a layer that has one of its own.
pub async fn read_object(shard: &Arc<Shard>, published: &Published) -> Result<Bytes, Fault> {
    read_object_in(shard, &shard.bucket, published).await
}

async fn read_object_in(
    shard: &Arc<Shard>,
    bucket: &Bucket,
    published: &Published,
) -> Result<Bytes, Fault> {
    let path = bucket.layer_path(published);
    for _ in 0..READ_ATTEMPTS {
        let bytes = bucket.get(&path).await.ok_or_else(|| Fault::missing(&path))?;
        let (layer, object) = (published.layer.clone(), bytes.clone());
        if shard.blocking(move |_| is_object_of(&layer, &object)).await {
            return Ok(bytes);
        }
    }
    Err(Fault::damaged(path))
}

/// The objects that a layer is fetched from.
pub fn paths(bucket: &Bucket, published: &Published) -> Vec<Path> {
    match published.layer.table_part() {
        Some(part) => part.extents.iter().map(|extent| Path::from(&*extent.key)).collect(),
        None => vec![bucket.layer_path(published)],
    }
}

pub fn is_object_of(layer: &Layer, object: &[u8]) -> bool {
    match layer.kind {
        LayerKind::Images => packed::is_intact(layer, object),
        LayerKind::Changes | LayerKind::Merged(_) | LayerKind::Snapshot => layer.is_intact(object),
    }
}

/// Writes a layer's object from the file that is here.
pub async fn upload(shard: &Arc<Shard>, published: &Published) -> anyhow::Result<()> {
    let layer = published.layer.clone();
    let read = shard.blocking(move |shard| shard.disk.object(&layer));
    let bytes = read
        .await
        .inspect_err(|error| error.downcast_ref().into_iter().for_each(|it| shard.discard(it)))?;
    shard.bucket.put(&shard.bucket.layer_path(published), bytes.into()).await;
    Ok(())
}
