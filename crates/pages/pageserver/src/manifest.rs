//! The manifest: what the bucket holds of one shard, and who may add to it.

use std::sync::Arc;

use base::{Epoch, Lsn, Origin};
use node::ClusterConfig;
use serde::{Deserialize, Serialize};

use crate::layer::{Layer, LayerKind, Merge, Stretch};
use crate::retention::Ages;
use crate::split::Split;

/// One replica's turn as its shard's uploader. A greater generation fences every lesser one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

/// Its layers alone answer any read from its first snapshot to `position`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The last that the shard has had a part in.
    #[serde(with = "crate::split::as_json")]
    pub split: Option<Split>,
    pub origin: Origin,
    pub epoch: Epoch,
    /// Counts the writes, so that no two have the same bytes and so the same entity tag.
    pub revision: u64,
    pub generation: Generation,
    pub uploader: String,
    /// It has the stripes that are its shard's among so many.
    pub shards: u32,
    /// For shard 0, the archived log reaches this far too.
    pub position: Lsn,
    pub ages: Ages,
    /// Empty until the first uploader has published the cluster's genesis.
    pub layers: Vec<Published>,
}

impl Manifest {
    /// In whatever epoch.
    pub fn check_cluster(&self, cluster: &ClusterConfig) -> anyhow::Result<()> {
        self.origin.check_owner("the bucket's manifest", cluster.owner())?;
        let configured = cluster.shards;
        anyhow::ensure!(
            self.shards.is_multiple_of(configured) || configured.is_multiple_of(self.shards),
            "the bucket holds {} shards, and the configuration says {configured}",
            self.shards
        );
        Ok(())
    }

    /// In a bucket that was made without manifests, the first uploader writes its configuration's.
    pub fn shards_in(&self, cluster: &ClusterConfig) -> u32 {
        if self.shards == 0 { cluster.shards } else { self.shards }
    }

    /// Whether it stands on that object, with however many of its stripes.
    pub fn names(&self, published: &Published) -> bool {
        let name = |it: &Published| (it.layer.id, it.generation);
        self.layers.iter().any(|it| name(it) == name(published))
    }

    /// Makes it as if the shard had stopped at the last round that ends by `limit`.
    pub fn rewind(&mut self, limit: Lsn) {
        let layers = self.layers.iter().map(|published| &published.layer);
        let ends = layers.filter(|it| matches!(it.kind, LayerKind::Changes | LayerKind::Snapshot));
        let end = ends.map(|it| it.span.end).filter(|end| *end <= limit).max().unwrap_or_default();
        for Published { layer, .. } in &mut self.layers {
            // Its inputs may be gone. The file stays as it is, and is read only up to the new end.
            if let Some(merge) = layer.kind.merge().filter(|it| it.stretch.end > end)
                && layer.span.start < end
            {
                let layer = Arc::make_mut(layer);
                layer.kind =
                    LayerKind::Merged(Merge { stretch: Stretch { end, ..merge.stretch }, ..merge });
                layer.span.end = layer.span.end.min(end);
                layer.stripes.iter_mut().for_each(|share| share.newest = share.newest.min(end));
            }
        }
        self.layers.retain(|published| published.layer.span.end <= end);
        self.position = end;
    }

    /// The oldest readable position.
    pub fn oldest(&self) -> Lsn {
        let snapshots = self.layers.iter().filter(|it| it.layer.kind == LayerKind::Snapshot);
        snapshots.map(|it| it.layer.span.end).min().unwrap_or(Lsn::ZERO)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// Of the uploader that put it in the bucket. It is part of the object's name.
    pub generation: Generation,
    pub layer: Arc<Layer>,
}
