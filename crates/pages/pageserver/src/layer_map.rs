//! The layers that a replica reads from: a manifest's, and its own that go on from there.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use base::Lsn;
use lake::StoredFile;
use pageclient::Stripe;
use pgformat::relation::BlockNumber;
use rows::TableId;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::layer::{Layer, LayerId, LayerKind, Span, StripeShare};
use crate::manifest::{Generation, Manifest, Published};
use crate::relations::{Lifetimes, Origin};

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
            LayerKind::Images | LayerKind::Merged(_) => false,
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
    /// The rounds' layers. They answer what is asked by position: the journal, and which blocks changed.
    pub changes: Vec<Arc<Layer>>,
    pub merged: Vec<Arc<Layer>>,
    pub images: Vec<Arc<Layer>>,
    pub snapshots: Vec<Arc<Layer>>,
    /// Shared with the maps before, for as long as a stripe's layers stay the same.
    stripes: FxHashMap<Stripe, Arc<StripeLayers>>,
    /// Every layer, and for one that is published its generation.
    by_id: FxHashMap<LayerId, (Arc<Layer>, Option<Generation>)>,
}

#[derive(Clone, Default)]
pub struct StripeLayers {
    /// In the order of their ends.
    pub changes: Vec<(Arc<Layer>, StripeShare)>,
    /// Those whose span lies within that of a merged layer among `changes`. No read opens them.
    pub covered: Vec<(Arc<Layer>, StripeShare)>,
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
        self.parts.iter().find(|(_, share)| share.may_have(block)).map(|(layer, _)| layer)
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
    /// After layers have been added or taken away.
    fn arrange(&mut self) {
        self.images.sort_by_key(|(layer, _)| layer.span.end);
        self.changes.append(&mut self.covered);
        self.changes
            .sort_by_key(|(it, _)| (it.span.end, Reverse(it.span.start), it.kind.rewrites()));
        self.changes.reverse();
        let mut merged_from = Lsn::MAX;
        let is_covered = |(layer, _): &mut (Arc<Layer>, _)| {
            let is_covered = layer.span.start >= merged_from;
            if layer.kind.merge().is_some() {
                merged_from = merged_from.min(layer.span.start);
            }
            is_covered
        };
        self.covered = self.changes.extract_if(.., is_covered).collect();
        self.changes.reverse();
        self.changes.shrink_to_fit();
    }

    /// No read from `oldest` on needs a change from before this position, given the images that `count`.
    /// `origin` is the stripe's at `oldest`.
    pub fn first_retained(
        &self,
        origin: Option<Origin>,
        oldest: Lsn,
        counts: impl Fn(&Layer) -> bool,
    ) -> Lsn {
        let Some(Origin { since, .. }) = origin else { return oldest + 1 };
        let mut images = self.images.iter().map(|(layer, _)| layer);
        let image = images.rfind(|it| (since..=oldest).contains(&it.span.end) && counts(it));
        image.map_or(since, |image| image.span.end + 1)
    }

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
        LayerMap::default().with(catalog)
    }

    /// The map of another catalog. It visits only the stripes of the layers in which the two differ.
    pub fn with(&self, catalog: Catalog) -> LayerMap {
        let published = catalog.manifest.layers.iter().map(|it| (&it.layer, Some(it.generation)));
        let mut layers: Vec<_> = published.chain(catalog.own.iter().map(|it| (it, None))).collect();
        layers.sort_by_key(|(layer, _)| layer.span.end);

        let mut map = LayerMap { stripes: self.stripes.clone(), ..LayerMap::default() };
        map.by_id.reserve(layers.len());
        let mut added = Vec::new();
        for (layer, generation) in layers {
            map.by_id.insert(layer.id, (layer.clone(), generation));
            match layer.kind {
                LayerKind::Changes => map.changes.push(layer.clone()),
                LayerKind::Merged(_) => map.merged.push(layer.clone()),
                LayerKind::Images => map.images.push(layer.clone()),
                LayerKind::Snapshot => map.snapshots.push(layer.clone()),
            }
            added.extend(Some(layer).filter(|it| !self.has_just(it)));
        }
        let removed = Vec::from_iter(self.layers().filter(|it| !map.has_just(it)));
        if catalog.manifest.shards != self.catalog.manifest.shards {
            map.stripes.retain(|stripe, _| !catalog.manifest.has_given_up(*stripe));
        }
        map.exchange(&removed, &added, &catalog.manifest);
        LayerMap { catalog, ..map }
    }

    /// A layer keeps its id when it is [thinned](crate::merging::thinned).
    fn has_just(&self, layer: &Arc<Layer>) -> bool {
        self.by_id.get(&layer.id).is_some_and(|(known, _)| known == layer)
    }

    fn exchange(&mut self, removed: &[&Arc<Layer>], added: &[&Arc<Layer>], manifest: &Manifest) {
        let gone = FxHashSet::from_iter(removed.iter().map(|layer| layer.id));
        let shares = removed.iter().flat_map(|layer| &layer.stripes);
        let mut touched = FxHashSet::from_iter(shares.map(|share| share.stripe));
        for stripe in &touched {
            let layers = Arc::make_mut(self.stripes.entry(*stripe).or_default());
            for list in [&mut layers.changes, &mut layers.covered, &mut layers.images] {
                list.retain(|(layer, _)| !gone.contains(&layer.id));
            }
        }
        for &layer in added {
            let is_image = layer.kind == LayerKind::Images;
            let held = layer.stripes.iter().filter(|it| !manifest.has_given_up(it.stripe));
            for share in held.filter(|it| is_image || !it.is_stub()) {
                let layers = Arc::make_mut(self.stripes.entry(share.stripe).or_default());
                let list = if is_image { &mut layers.images } else { &mut layers.changes };
                list.push((layer.clone(), *share));
                touched.insert(share.stripe);
            }
        }
        for stripe in touched {
            let layers = Arc::make_mut(self.stripes.entry(stripe).or_default());
            layers.arrange();
            if layers.changes.is_empty() && layers.images.is_empty() {
                self.stripes.remove(&stripe);
            }
        }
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
        self.snapshots.iter().chain(&self.images).chain(&self.merged).chain(&self.changes)
    }

    pub fn contains(&self, id: LayerId) -> bool {
        self.by_id.contains_key(&id)
    }

    /// `None` unless the layer is published.
    pub fn generation(&self, id: LayerId) -> Option<Generation> {
        self.by_id.get(&id)?.1
    }

    pub fn published(&self, layer: &Arc<Layer>) -> Option<Published> {
        Some(Published { generation: self.generation(layer.id)?, layer: layer.clone() })
    }

    pub fn is_own(&self, id: LayerId) -> bool {
        self.by_id.get(&id).is_some_and(|(_, generation)| generation.is_none())
    }

    pub fn own_changes(&self) -> impl Iterator<Item = &Arc<Layer>> {
        self.changes.iter().filter(|layer| self.is_own(layer.id))
    }

    pub fn own_bytes(&self) -> u64 {
        self.catalog.own.iter().map(|layer| layer.bytes).sum()
    }

    pub fn stripe(&self, stripe: Stripe) -> Option<&StripeLayers> {
        self.stripes.get(&stripe).map(Arc::as_ref)
    }

    pub fn stripes(&self) -> impl Iterator<Item = (Stripe, &StripeLayers)> {
        self.stripes.iter().map(|(stripe, layers)| (*stripe, &**layers))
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
        self.needed_at(lifetimes, Lsn::MAX)
    }

    pub fn needed_at(&self, lifetimes: &Lifetimes, at: Lsn) -> HashSet<LayerId> {
        let live = self.stripes().filter_map(|(stripe, layers)| {
            Some(layers.needed(lifetimes.stripe_origin(stripe, at)?.since, at))
        });
        live.flatten().chain(&self.ledger_layers(at)).map(|layer| layer.id).collect()
    }
}
