//! The layers that a replica reads from: a manifest's, and its own that go on from there.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use base::Lsn;
use lake::StoredFile;
use pageclient::Stripe;
use pgformat::relation::BlockNumber;
use rows::TableId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::layer::{Layer, LayerId, LayerKind, Span, StripeShare};
use crate::manifest::{Generation, Manifest, Published};
use crate::relations::Lifetimes;

/// What a replica keeps on its disk to find its layers again.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub manifest: Arc<Manifest>,
    /// Made here and not published. The log to make them again is still on the safekeepers.
    pub own: Vec<Arc<Layer>>,
}

impl Catalog {
    /// Adds an own layer, unless the other replica's manifest has overtaken it while it was written.
    pub fn add(&mut self, layer: Arc<Layer>) {
        let is_overtaken = match layer.kind {
            LayerKind::Changes => layer.span.end <= self.manifest.position,
            LayerKind::Snapshot => layer.span.end < self.manifest.position,
            LayerKind::Images => false,
        };
        if !is_overtaken {
            self.own.push(layer);
        }
    }

    /// Puts a layer in place of the own layers that it was merged from, if they are all still here.
    pub fn replace(&mut self, inputs: &[Arc<Layer>], merged: Arc<Layer>) {
        if inputs.iter().all(|input| self.own.contains(input)) {
            self.own.retain(|own| !inputs.contains(own));
            self.own.push(merged);
        }
    }

    /// Takes a manifest in place of the own layers that it stands for.
    pub fn adopt(&mut self, manifest: Arc<Manifest>) {
        self.own.retain(|layer| layer.span.end > manifest.position);
        self.manifest = manifest;
    }
}

/// A catalog, indexed. It never changes: a new one takes its place. All lists are oldest first.
#[derive(Default)]
pub struct LayerMap {
    pub catalog: Catalog,
    pub changes: Vec<Arc<Layer>>,
    pub images: Vec<Arc<Layer>>,
    pub snapshots: Vec<Arc<Layer>>,
    stripes: FxHashMap<Stripe, StripeLayers>,
    /// Every layer, and for one that is published its generation.
    generations: HashMap<LayerId, Option<Generation>>,
}

#[derive(Default)]
pub struct StripeLayers {
    pub changes: Vec<(Arc<Layer>, StripeShare)>,
    pub images: Vec<(Arc<Layer>, StripeShare)>,
}

/// One image of a stripe. A large one is in several layers, so that a page costs only one of them.
#[derive(Clone, Copy)]
pub struct Image<'a> {
    /// In the order of their blocks, and at least one.
    pub parts: &'a [(Arc<Layer>, StripeShare)],
}

impl<'a> Image<'a> {
    pub fn position(self) -> Lsn {
        self.last_part().0.span.end
    }

    pub fn last_part(self) -> &'a (Arc<Layer>, StripeShare) {
        &self.parts[self.parts.len() - 1]
    }

    /// `None` if the block is known to be zeros.
    pub fn part_with(self, block: BlockNumber) -> Option<&'a Arc<Layer>> {
        let has_it = |share: &StripeShare| (share.blocks_start..share.blocks_end).contains(&block);
        self.parts.iter().find(|(_, share)| has_it(share)).map(|(layer, _)| layer)
    }

    pub fn layers(self) -> impl Iterator<Item = &'a Arc<Layer>> {
        self.parts.iter().map(|(layer, _)| layer)
    }

    pub fn keys(self) -> impl Iterator<Item = &'a str> {
        self.layers().flat_map(|layer| layer.lake_keys())
    }

    /// Its rows in the lake, with their table.
    pub fn data_files(self) -> impl Iterator<Item = (TableId, &'a StoredFile)> {
        let parts = self.layers().filter_map(|layer| layer.table_part());
        parts.filter_map(|part| Some((part.table, part.data_file.as_ref()?)))
    }
}

impl StripeLayers {
    /// The newest image in `since..=at`. Of two at one position, the one that was made later.
    pub fn image(&self, since: Lsn, at: Lsn) -> Option<Image<'_>> {
        let older = &self.images[..self.images.partition_point(|(layer, _)| layer.span.end <= at)];
        let first = older.iter().rposition(|(_, it)| it.blocks_start == it.stripe.first_block())?;
        Some(Image { parts: &older[first..] }).filter(|image| image.position() >= since)
    }

    /// The change layers that a read at `at` may need on top of [`StripeLayers::image`].
    pub fn changes(
        &self,
        since: Lsn,
        at: Lsn,
    ) -> impl DoubleEndedIterator<Item = &(Arc<Layer>, StripeShare)> {
        let first = self.image(since, at).map_or(since, |image| image.position() + 1);
        let newer =
            &self.changes[self.changes.partition_point(|(layer, _)| layer.span.end < first)..];
        newer.iter().filter(move |(layer, share)| layer.span.start < at && share.newest >= first)
    }

    /// Every layer that a read at `at` may need.
    pub fn needed(&self, since: Lsn, at: Lsn) -> impl Iterator<Item = &Arc<Layer>> {
        let image = self.image(since, at).into_iter().flat_map(Image::layers);
        image.chain(self.changes(since, at).map(|(layer, _)| layer))
    }
}

impl LayerMap {
    pub fn new(catalog: Catalog) -> LayerMap {
        let published = catalog.manifest.layers.iter().map(|it| (&it.layer, Some(it.generation)));
        let mut layers: Vec<_> = published.chain(catalog.own.iter().map(|it| (it, None))).collect();
        layers.sort_by_key(|(layer, _)| layer.span.end);

        let mut map = LayerMap::default();
        for (layer, generation) in layers {
            map.generations.insert(layer.id, generation);
            match layer.kind {
                LayerKind::Changes => map.changes.push(layer.clone()),
                LayerKind::Images => map.images.push(layer.clone()),
                LayerKind::Snapshot => map.snapshots.push(layer.clone()),
            }
            for share in &layer.stripes {
                let stripe = map.stripes.entry(share.stripe).or_default();
                let is_image = layer.kind == LayerKind::Images;
                let list = if is_image { &mut stripe.images } else { &mut stripe.changes };
                list.push((layer.clone(), *share));
            }
        }
        LayerMap { catalog, ..map }
    }

    /// The oldest readable position.
    pub fn oldest(&self) -> Lsn {
        self.snapshots.first().map_or(Lsn::ZERO, |snapshot| snapshot.span.end)
    }

    /// The last instant that layers reach. `None` only before there is any layer.
    pub fn tip(&self) -> Option<Span> {
        let newest = self.snapshots.last().into_iter().chain(self.changes.last());
        newest.map(|layer| layer.span.last_instant()).max_by_key(|span| span.end)
    }

    pub fn position(&self) -> Lsn {
        self.tip().map_or(Lsn::ZERO, |tip| tip.end)
    }

    pub fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.snapshots.iter().chain(&self.images).chain(&self.changes)
    }

    pub fn contains(&self, id: LayerId) -> bool {
        self.generations.contains_key(&id)
    }

    /// `None` unless the layer is published.
    pub fn generation(&self, id: LayerId) -> Option<Generation> {
        *self.generations.get(&id)?
    }

    pub fn published(&self, layer: &Arc<Layer>) -> Option<Published> {
        Some(Published { generation: self.generation(layer.id)?, layer: layer.clone() })
    }

    pub fn is_own(&self, id: LayerId) -> bool {
        self.generations.get(&id) == Some(&None)
    }

    pub fn own_changes(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.changes.iter().filter(|layer| self.is_own(layer.id))
    }

    pub fn own_bytes(&self) -> u64 {
        self.catalog.own.iter().map(|layer| layer.bytes).sum()
    }

    pub fn stripe(&self, stripe: Stripe) -> Option<&StripeLayers> {
        self.stripes.get(&stripe)
    }

    pub fn stripes(&self) -> impl Iterator<Item = (Stripe, &StripeLayers)> {
        self.stripes.iter().map(|(stripe, layers)| (*stripe, layers))
    }

    /// The snapshot that the ledger at `at` starts from, then the layers whose journals follow it.
    pub fn ledger_layers(&self, at: Lsn) -> Vec<Arc<Layer>> {
        let Some(snapshot) = self.snapshots.iter().rfind(|layer| layer.span.end <= at) else {
            return Vec::new();
        };
        std::iter::once(snapshot)
            .chain(self.changes_between(snapshot.span.end, at))
            .cloned()
            .collect()
    }

    /// The change layers that hold some of (after, up_to].
    pub fn changes_between(
        &self,
        after: Lsn,
        up_to: Lsn,
    ) -> impl Iterator<Item = &Arc<Layer>> + Clone {
        let newer = &self.changes[self.changes.partition_point(|layer| layer.span.end <= after)..];
        newer.iter().filter(move |layer| after.max(layer.span.start) < up_to)
    }

    /// The layers that a restart, or a read of the newest pages, may need. The rest serve only old
    /// positions.
    pub fn current(&self, lifetimes: &Lifetimes) -> HashSet<LayerId> {
        let live = self.stripes().filter_map(|(stripe, layers)| {
            Some(layers.needed(lifetimes.stripe_origin(stripe, Lsn::MAX)?.since, Lsn::MAX))
        });
        live.flatten().chain(&self.ledger_layers(Lsn::MAX)).map(|layer| layer.id).collect()
    }
}
