//! Takes out of a manifest the shares that merged layers have taken over. No object changes.

use std::sync::Arc;

use pageclient::Stripe;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::layer::{Layer, LayerId, LayerKind, StripeShare};
use crate::layer_map::{LayerMap, StripeLayers};
use crate::manifest::{Manifest, Published};
use crate::relations::Lifetimes;

/// The published layers that cover others.
pub fn heirs(layers: &LayerMap) -> Vec<Published> {
    let heirs =
        layers.stripes().flat_map(|(_, own)| successions(own)).map(|(_, heir)| (heir.id, heir));
    FxHashMap::from_iter(heirs).into_values().filter_map(|heir| layers.published(heir)).collect()
}

/// Each covered layer, with one that covers it.
fn successions(layers: &StripeLayers) -> impl Iterator<Item = (&Arc<Layer>, &Arc<Layer>)> {
    layers.covered.iter().filter_map(|(old, _)| {
        let earlier = layers.changes.partition_point(|(it, _)| it.span.end < old.span.end);
        let mut later = layers.changes[earlier..].iter().map(|(layer, _)| layer);
        Some((old, later.find(|it| it.kind.merge().is_some() && it.span.start <= old.span.start)?))
    })
}

/// A layer's entry is written anew only once that halves it, so all its versions cost twice the first.
/// One that is left with no share is for retention to let go.
pub fn thinned(
    layers: &LayerMap,
    lifetimes: &Lifetimes,
    is_safe: impl Fn(LayerId) -> bool,
) -> Manifest {
    let mut taken = FxHashMap::<LayerId, FxHashSet<Stripe>>::default();
    for (stripe, own) in layers.stripes() {
        for (old, _) in successions(own).filter(|(_, heir)| is_safe(heir.id)) {
            taken.entry(old.id).or_default().insert(stripe);
        }
    }
    let oldest = layers.oldest();
    let is_retained = |share: &StripeShare| {
        let origin = lifetimes.stripe_origin(share.stripe, oldest);
        let own = layers.stripe(share.stripe);
        own.is_some_and(|own| share.newest >= own.first_retained(origin, oldest, |_| true))
    };
    let thin = |layer: &Layer| {
        let taken = taken.get(&layer.id)?;
        let stays =
            |it: &&StripeShare| !it.is_stub() && !taken.contains(&it.stripe) && is_retained(it);
        let (mut stripes, gone): (Vec<StripeShare>, Vec<_>) = layer.stripes.iter().partition(stays);
        if stripes.len() > gone.iter().filter(|it| !it.is_stub()).count() {
            return None;
        }
        if layer.kind == LayerKind::Changes {
            stripes.extend(gone.chunk_by(|a, b| a.stripe.relation == b.stripe.relation).map(stub));
            stripes.sort_by_key(|share| share.stripe);
        }
        Some(Arc::new(Layer { stripes, source: layer.source.clone(), ..*layer }))
    };

    // They go to the end, where they will be when the manifest is read from its lists.
    let (mut manifest, mut changed) = (Manifest::clone(&layers.catalog.manifest), Vec::new());
    manifest.layers.retain(|published| {
        let Some(layer) = thin(&published.layer) else { return true };
        changed.push(Published { layer, ..*published });
        false
    });
    manifest.layers.extend(changed);
    manifest
}

fn stub(shares: &[StripeShare]) -> StripeShare {
    let newest = shares.iter().map(|share| share.newest).max().unwrap_or_default();
    StripeShare { bytes: 0, newest, ..shares[shares.len() - 1] }
}
