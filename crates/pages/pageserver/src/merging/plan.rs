//! Chooses what to merge, from the layers alone. So a new uploader carries on where the last one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use base::Lsn;
use pageclient::Stripe;
use rustc_hash::FxHashMap;

use super::write::first_retained;
use crate::layer::{Layer, LayerId, LayerKind, Stretch, StripeShare};
use crate::layer_map::LayerMap;
use crate::read::View;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// So many stretches of one tier make one of the next.
    pub width: usize,
    /// A stripe's share of this size is worth its entry in the manifest, and is not merged again.
    pub heavy_bytes: u64,
    /// Nor is a round whose file has this much for each stripe. Those few are soon imaged, and merging
    /// its small shares might fetch it whole, to save next to nothing.
    pub dense_bytes: u64,
    /// A merged layer is written anew once it has this much more than twice what is still needed of it.
    pub waste_bytes: u64,
    /// A layer of many stripes ends once it has this much, before compression.
    pub file_bytes: u64,
}

/// One layer to write: the changes of these stripes in (start, end].
#[derive(Debug)]
pub struct Step {
    pub stretch: Stretch,
    pub start: Lsn,
    pub end: Lsn,
    /// In order.
    pub stripes: Vec<Stripe>,
}

impl Policy {
    fn is_heavy(self, (layer, share): &(Arc<Layer>, StripeShare)) -> bool {
        let is_dense = layer.bytes / layer.stripes.len() as u64 >= self.dense_bytes;
        share.bytes >= self.heavy_bytes || layer.kind == LayerKind::Changes && is_dense
    }
}

/// All that is due, the lowest tier first and within it the oldest.
pub fn plan(view: &View, policy: Policy) -> Vec<Step> {
    let stretches = stretches(&view.layers, policy.width);
    let stretch_of = |layer: &Layer| stretches.partition_point(|it| it.end < layer.span.end);
    let retained = Vec::from_iter(view.layers.stripes().map(|(stripe, layers)| {
        let first = first_retained(view, stripe, layers);
        (stripe, layers.changes.iter().filter(move |(_, share)| share.newest >= first))
    }));
    let mut retained_bytes = FxHashMap::<LayerId, u64>::default();
    for (layer, share) in retained.iter().flat_map(|(_, shares)| shares.clone()) {
        *retained_bytes.entry(layer.id).or_default() += share.bytes;
    }
    let is_due = |layer: &Layer, stretch: Stretch| {
        let is_mostly_waste = || layer.bytes > 2 * retained_bytes[&layer.id] + policy.waste_bytes;
        layer
            .kind
            .merge()
            .is_none_or(|merge| merge.stretch.tier < stretch.tier || is_mostly_waste())
    };

    let mut by_span = BTreeMap::<_, Vec<_>>::new();
    for (stripe, shares) in retained {
        let shares = Vec::from_iter(shares.map(|it| (stretch_of(&it.0), policy.is_heavy(it), it)));
        let mut groups = shares.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)).peekable();
        let mut reached = Lsn::ZERO;
        while let Some(group) = groups.next() {
            let (number, is_heavy, (last, _)) = group[group.len() - 1];
            let Some(&stretch) = stretches.get(number) else { break };
            let before = std::mem::replace(&mut reached, last.span.end);
            let layers = group.iter().map(|(.., (layer, _))| layer);
            if is_heavy || !layers.clone().any(|layer| is_due(layer, stretch)) {
                continue;
            }
            // As much of the stretch as heavy shares leave, so that most stripes have the same span.
            let start = stretches[..number].last().map_or(before, |it| it.end.max(before));
            let start = layers.map(|layer| layer.span.start).fold(start, Lsn::min);
            let next = groups.peek().map(|next| next[0]).filter(|next| next.0 == number);
            let end = next.map_or(stretch.end, |(.., (heavy, _))| heavy.span.start.max(reached));
            let bytes: u64 = group.iter().map(|(.., (_, share))| share.bytes).sum();
            by_span.entry((stretch.tier, stretch, start, end)).or_default().push((stripe, bytes));
        }
    }
    let steps = by_span.into_iter().flat_map(|((_, stretch, start, end), stripes)| {
        files(stripes, policy).into_iter().map(move |stripes| Step { stretch, start, end, stripes })
    });
    steps.collect()
}

/// Those that have been begun or are due, in the order of the log.
fn stretches(layers: &LayerMap, width: usize) -> Vec<Stretch> {
    let mut begun = Vec::<Stretch>::new();
    let merges = layers.merged.iter().filter_map(|layer| layer.kind.merge());
    for stretch in BTreeSet::from_iter(merges.map(|merge| merge.stretch)) {
        while begun.pop_if(|earlier| earlier.tier < stretch.tier).is_some() {}
        begun.push(stretch);
    }
    let after = begun.last().map_or(Lsn::ZERO, |stretch| stretch.end);
    let rounds = layers.changes_between(after, Lsn::MAX).filter(|it| !layers.is_own(it.id));
    begun.extend(rounds.map(|round| Stretch { end: round.span.end, tier: 0 }));

    let mut stretches = Vec::new();
    for group in begun.chunk_by(|a, b| a.tier == b.tier).flat_map(|tier| tier.chunks(width)) {
        match group.get(width - 1) {
            Some(last) => stretches.push(Stretch { tier: last.tier + 1, ..*last }),
            None => stretches.extend(group.iter().filter(|stretch| stretch.tier > 0)),
        }
    }
    stretches
}

/// A stripe that will be heavy gets a file of its own, since it would keep others' changes from going.
fn files(mut stripes: Vec<(Stripe, u64)>, policy: Policy) -> Vec<Vec<Stripe>> {
    stripes.sort_unstable();
    let (mut files, mut open, mut open_bytes) = (Vec::new(), Vec::new(), 0);
    for (stripe, bytes) in stripes {
        if bytes >= policy.heavy_bytes {
            files.push(vec![stripe]);
            continue;
        }
        // Two groups of one stripe can have one span, where the layers of two uploaders overlap.
        if open.last() != Some(&stripe) {
            open.push(stripe);
        }
        open_bytes += bytes;
        if open_bytes >= policy.file_bytes {
            files.push(std::mem::take(&mut open));
            open_bytes = 0;
        }
    }
    files.extend(Some(open).filter(|open| !open.is_empty()));
    files
}
