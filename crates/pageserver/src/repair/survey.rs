//! Whether the bucket alone would do, as far as a listing shows. It takes no pageserver.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use futures::future::try_join_all;
use lake::{CacheLimits, Lake};
use node::ClusterConfig;
use object_store::path::Path;

use super::paths;
use crate::health::Health;
use crate::imaging::tables_by_file;
use crate::layer::Layer;
use crate::layer_map::{Catalog, LayerMap};
use crate::remote::Bucket;

const CACHE: CacheLimits = CacheLimits { disk_bytes: 64 << 20, memory_bytes: 64 << 20 };

/// An object that a manifest names and the bucket lacks. Of a table's images only the newest count,
/// since a lost one is not put back but replaced.
pub async fn missing_object(cluster: &ClusterConfig) -> Result<Option<Path>> {
    let (store, cache) = (node::bucket::open(&cluster.store)?, tempfile::tempdir()?);
    let lake = Lake::open(store.clone(), cluster.identity(), cache.path(), CACHE)?;
    let buckets =
        (0..cluster.shards).map(|it| Bucket::new(store.clone(), it, Arc::new(Health::new())));
    let buckets = Vec::from_iter(buckets);
    let Some(first) = buckets.first() else { return Ok(None) };
    let manifests =
        || try_join_all(buckets.iter().zip(0..).map(|(it, number)| it.manifest(number)));
    let (before, cut) = tokio::try_join!(manifests(), lake.cut_at_or_before(Lsn::MAX))?;
    let (layers, images) = tokio::join!(first.list("pages"), first.list(lake::DIRECTORY));
    let listed: HashSet<_> = layers.into_iter().chain(images).collect();

    // What is named both before and after the listing was to be there all through it.
    let tables = tables_by_file(&cut);
    for ((bucket, before), after) in buckets.iter().zip(before).zip(manifests().await?) {
        let after = LayerMap::new(Catalog { manifest: after.manifest, own: Vec::new() });
        let is_newest = |part: &Layer| {
            let stripes = part.stripes.iter().map(|it| it.stripe).filter(|it| tables.has(*it));
            let mut images = stripes.filter_map(|it| after.stripe(it)?.image(Lsn::ZERO, Lsn::MAX));
            images.any(|image| image.layers().any(|it| it.id == part.id))
        };
        let needed = before.manifest.layers.iter().filter(|it| {
            after.contains(it.layer.id) && (it.layer.table_part().is_none() || is_newest(&it.layer))
        });
        let missing = needed.flat_map(|it| paths(bucket, it)).find(|it| !listed.contains(it));
        if missing.is_some() {
            return Ok(missing);
        }
    }
    Ok(None)
}
