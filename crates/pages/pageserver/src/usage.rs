//! What the bucket holds, by kind, and how much of that the newest state needs.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::Result;
use base::Lsn;
use futures::TryStreamExt;
use itertools::Itertools;
use lake::{CacheLimits, Lake};
use node::ClusterConfig;
use object_store::ObjectMeta;
use pgformat::relation::{RelFile, RelFork};

use crate::layer::{Layer, LayerKind, MERGED_PREFIX};
use crate::layer_map::{Catalog, LayerMap};
use crate::remote::{Bucket, Stored};

const CACHE: CacheLimits = CacheLimits { disk_bytes: 256 << 20, memory_bytes: 256 << 20 };

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Parquet,
    DeletionVectors,
    Skeletons,
    /// Stripes that were imaged before their table was in a cut, or that cannot be imaged as rows.
    TablePages,
    Toast,
    /// With sequences and visibility maps.
    Indexes,
    Catalogs,
    Changes,
    Log,
    /// Iceberg's, the cuts, manifests, snapshots of commit status, and the genesis.
    Metadata,
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Bytes {
    pub newest: u64,
    /// Kept for older positions, or about to be deleted.
    pub history: u64,
}

pub struct Usage {
    pub kinds: BTreeMap<Kind, Bytes>,
    /// Changes from before the oldest position that no image has, in bytes before compression.
    pub unimaged: HashMap<RelFile, u64>,
}

#[derive(Default)]
struct Tally {
    /// The objects that have not been counted yet, with their sizes.
    objects: HashMap<String, u64>,
    counted: BTreeMap<Kind, Bytes>,
}

impl Tally {
    fn add(&mut self, kind: Kind, is_newest: bool, bytes: u64) {
        let counted = self.counted.entry(kind).or_default();
        *(if is_newest { &mut counted.newest } else { &mut counted.history }) += bytes;
    }

    fn count(&mut self, key: &str, kind: Kind, is_newest: bool) {
        if let Some(bytes) = self.objects.remove(key) {
            self.add(kind, is_newest, bytes);
        }
    }
}

/// `kind_of` says what a relation's pages count as, and gives `None` for one that is gone.
pub async fn measure(
    cluster: &ClusterConfig,
    kind_of: impl Fn(RelFork) -> Option<Kind>,
) -> Result<Usage> {
    let (store, cache) = (node::bucket::open(&cluster.store)?, tempfile::tempdir()?);
    let lake = Lake::open(store.clone(), cluster.identity(), cache.path(), CACHE)?;
    let shards = Bucket::all(&store, cluster);
    let sized = |object: ObjectMeta| (object.location.to_string(), object.size);
    let objects = async { Ok(store.list(None).map_ok(sized).try_collect().await?) };
    let (shards, cut, objects) =
        tokio::try_join!(shards, lake.cut_at_or_before(Lsn::MAX), objects)?;

    let map =
        |stored: Stored| LayerMap::new(Catalog { manifest: stored.manifest, own: Vec::new() });
    let shards = Vec::from_iter(shards.into_iter().map(|(bucket, it)| (bucket, map(it))));
    let mut tally = Tally { objects, ..Tally::default() };
    tally.objects.retain(|key, _| !key.starts_with("branches/"));
    for key in cut.files().flat_map(|file| file.keys()) {
        tally.count(key, kind_by_name(key), true);
    }
    for (bucket, layers) in &shards {
        count_newest_layers(&mut tally, bucket, layers, &kind_of);
    }
    for (key, bytes) in std::mem::take(&mut tally.objects) {
        let kind = kind_by_name(&key);
        tally.add(kind, kind == Kind::Metadata, bytes);
    }
    let unimaged = shards.iter().flat_map(|(_, layers)| unimaged(layers)).into_grouping_map().sum();
    Ok(Usage { kinds: tally.counted, unimaged })
}

/// A share's changes are taken to be spread evenly over its part of the log.
fn unimaged(layers: &LayerMap) -> impl Iterator<Item = (RelFile, u64)> {
    layers.stripes().flat_map(move |(stripe, own)| {
        let imaged = own.image(Lsn::ZERO, Lsn::MAX).map_or(Lsn::ZERO, |image| image.position());
        own.changes(Lsn::ZERO, Lsn::MAX).map(move |(layer, share)| {
            let old = share.newest.min(layers.oldest()).bytes_since(layer.span.start.max(imaged));
            let part = old as f64 / share.newest.bytes_since(layer.span.start).max(1) as f64;
            (stripe.relation.file, (share.bytes as f64 * part) as u64)
        })
    })
}

/// Images of pages are counted whole, the old ones too, since only their layers tell their kinds.
fn count_newest_layers(
    tally: &mut Tally,
    bucket: &Bucket,
    layers: &LayerMap,
    kind_of: impl Fn(RelFork) -> Option<Kind>,
) {
    let mut newest = HashSet::new();
    for (stripe, own) in layers.stripes().filter(|(it, _)| kind_of(it.relation).is_some()) {
        newest.extend(own.needed(Lsn::ZERO, Lsn::MAX).map(|layer| (layer.id, stripe)));
    }
    for published in &layers.catalog.manifest.layers {
        let (layer, path): (&Layer, _) = (&published.layer, bucket.layer_path(published));
        let mut shares =
            layer.stripes.iter().map(|it| (it, newest.contains(&(layer.id, it.stripe))));
        if layer.kind == LayerKind::Images
            && let Some(bytes) = tally.objects.remove(path.as_ref())
        {
            let whole: u64 = layer.stripes.iter().map(|share| share.bytes).sum();
            for (share, is_newest) in shares {
                let kind = kind_of(share.stripe.relation).unwrap_or(Kind::TablePages);
                let part = u128::from(bytes) * u128::from(share.bytes) / u128::from(whole.max(1));
                tally.add(kind, is_newest, part as u64);
            }
        } else if let Some((share, _)) = shares.find(|(_, is_newest)| *is_newest) {
            let is_toast = kind_of(share.stripe.relation) == Some(Kind::Toast);
            for key in layer.lake_keys().chain([path.as_ref()]) {
                let kind = kind_by_name(key);
                tally.count(
                    key,
                    if is_toast && kind == Kind::Skeletons { Kind::Toast } else { kind },
                    true,
                );
            }
        }
    }
}

fn kind_by_name(key: &str) -> Kind {
    let name = key.rsplit('/').next().unwrap_or(key);
    match name.rsplit('.').next() {
        Some("parquet") => Kind::Parquet,
        Some("puffin" | "vectors") => Kind::DeletionVectors,
        Some("skeleton") => Kind::Skeletons,
        _ if key.starts_with(crate::archive::DIRECTORY) => Kind::Log,
        _ if name.starts_with(LayerKind::Changes.name()) => Kind::Changes,
        _ if name.starts_with(MERGED_PREFIX) => Kind::Changes,
        _ if name.starts_with(LayerKind::Images.name()) => Kind::TablePages,
        _ => Kind::Metadata,
    }
}
