//! Shards that were one before a split have layers in common, so each may have what the other has lost.

use std::sync::Arc;

use super::read_object_in;
use crate::cache;
use crate::layer::Layer;
use crate::peers::Peers;
use crate::remote::all_manifests;
use crate::shard::Shard;

/// Writes the local file of a layer from another shard's object, or from its pageservers' files.
pub async fn borrow(shard: &Arc<Shard>, layer: &Arc<Layer>) -> bool {
    if shard.layers().catalog.manifest.split.is_none() {
        return false;
    }
    for (number, manifest) in (0..).zip(all_manifests(shard).await.unwrap_or_default()) {
        if number != shard.number
            && let Some(copy) = manifest.layers.iter().find(|it| it.layer.id == layer.id)
            && let Ok(object) = read_object_in(shard, &shard.bucket.of_shard(number), copy).await
        {
            return cache::keep_object(shard, layer.clone(), object).await.is_ok();
        }
    }
    for relative in Peers::of_other_shards(shard) {
        if let Some(file) = relative.file_of(shard, layer).await {
            cache::keep_peers_file(shard, layer.clone(), file).await;
        }
        if shard.disk.has(layer) {
            return true;
        }
    }
    false
}
