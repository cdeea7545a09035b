//! What a split makes of the manifests. There is no I/O here.

use std::sync::Arc;

use base::Lsn;
use node::Shards;
use pageclient::Stripe;
use serde::{Deserialize, Serialize};

use crate::layer::LayerKind;
use crate::manifest::{Generation, Manifest, Published};

/// Each attempt at making a shard has so many generations to itself. So an uploader of one that was
/// given up sweeps nothing of the next, and a copy that was interrupted finds its objects again.
const GENERATIONS_PER_ATTEMPT: u64 = 1_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// Tells the new shards' manifests from those of an attempt that was given up.
    pub id: u64,
    /// How many shards there were.
    pub from: u32,
    pub into: Shards,
    /// The first shard's position when it was planned. No more log than that had been let go.
    pub since: Lsn,
    /// The one whose manifest this is in.
    pub shard: u32,
}

impl Manifest {
    /// Its layers may still list such a stripe, but they lack some of its changes.
    pub fn has_given_up(&self, stripe: Stripe) -> bool {
        self.split.as_ref().is_some_and(|split| stripe.shard(self.shards) != split.shard)
    }

    /// Only the first shard's has one.
    pub fn planned(&self) -> Option<&Split> {
        self.split.as_ref().filter(|split| split.into.count > self.shards)
    }

    /// The shards that it proves to be in service. A new shard's own manifest does not prove that of it.
    pub fn in_service(&self) -> Option<Shards> {
        let split = self.split.as_ref()?;
        let count = if split.shard < split.from { self.shards } else { split.from };
        Some(Shards { count, ..split.into.clone() })
    }

    /// Whether it is a new shard's, of the split that the first shard's manifest has planned.
    pub fn is_planned_by(&self, first: &Manifest) -> bool {
        let ids = self.split.as_ref().zip(first.planned()).map(|(own, plan)| own.id == plan.id);
        ids == Some(true) && self.epoch == first.epoch
    }

    /// The first shard's, with a split planned. One into the count of now gives up the plan.
    pub fn with_plan(&self, into: Shards, id: u64) -> Result<Manifest, String> {
        let planned = self.planned().map(|split| split.into.count);
        into.check_after(self.shards, planned)?;
        let split = match self.planned() {
            None if into.count == self.shards => return Ok(self.clone()),
            // A new pageserver may have moved.
            Some(split) if into.count == split.into.count => Split { into, ..split.clone() },
            _ => Split { id, from: self.shards, into, since: self.position, shard: 0 },
        };
        Ok(Manifest { split: Some(split), ..self.clone() })
    }

    pub fn give_up_plan(&mut self) {
        if let Some(split) = &mut self.split {
            split.into.count = split.into.count.min(self.shards);
        }
    }

    /// With just the stripes that are `shard`'s after the split. No object changes.
    pub fn narrowed(&self, split: &Split, shard: u32) -> Manifest {
        let shards = split.into.count;
        assert!(shards.is_multiple_of(self.shards), "a shard's stripes all come from one parent");
        let holds = |stripe: Stripe| stripe.shard(shards) == shard;
        let (mut layers, mut thinned) = (Vec::new(), Vec::new());
        for published in &self.layers {
            let kind = published.layer.kind;
            let mut shares = published.layer.stripes.clone();
            // A stub stands for all stripes of its relation.
            shares.retain(|it| holds(it.stripe) || kind == LayerKind::Changes && it.is_stub());
            match kind {
                _ if shares.len() == published.layer.stripes.len() => {
                    layers.push(published.clone())
                }
                LayerKind::Images | LayerKind::Merged(_) if shares.is_empty() => {}
                // One that is made again must have all the pages that its name stands for.
                LayerKind::Images => layers.push(published.clone()),
                _ => {
                    let mut published = published.clone();
                    Arc::make_mut(&mut published.layer).stripes = shares;
                    thinned.push(published);
                }
            }
        }
        // They go to the end, where they will be when the manifest is read from its lists.
        layers.extend(thinned);
        Manifest { split: Some(Split { shard, ..split.clone() }), shards, layers, ..self.clone() }
    }

    /// A new shard's first, made from its parent's. It takes the place of `stale`, which may be empty.
    ///
    /// `None` while the log that follows the parent's may have been let go, and once it lacks the stripes.
    pub fn for_child(&self, split: &Split, shard: u32, stale: &Manifest) -> Option<Manifest> {
        let has_stripes = self.shards > 0 && split.from.is_multiple_of(self.shards);
        if !has_stripes || self.layers.is_empty() || self.position < split.since {
            return None;
        }
        let attempt = stale.generation.0 / GENERATIONS_PER_ATTEMPT + u64::from(stale.revision > 0);
        let generation = Generation(attempt * GENERATIONS_PER_ATTEMPT);
        let Manifest { layers, .. } = &self.narrowed(split, shard);
        Some(Manifest {
            split: Some(Split { shard, ..split.clone() }),
            revision: stale.revision + 1,
            generation,
            shards: split.into.count,
            layers: layers.iter().map(|it| Published { generation, ..it.clone() }).collect(),
            ..self.clone()
        })
    }
}

/// A manifest's own fields are known by position, and those of its split by name.
pub mod as_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    use super::Split;

    pub fn serialize<S: Serializer>(split: &Option<Split>, to: S) -> Result<S::Ok, S::Error> {
        let text = split.as_ref().map(serde_json::to_string).transpose();
        text.map_err(ser::Error::custom)?.serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Split>, D::Error> {
        let text = Option::<String>::deserialize(from)?;
        text.as_deref().map(serde_json::from_str).transpose().map_err(de::Error::custom)
    }
}
