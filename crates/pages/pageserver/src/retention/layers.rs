//! Moves the oldest readable position, and says which layers are still needed from there on.

use base::Lsn;
use pageclient::Stripe;
use rustc_hash::FxHashSet;

use crate::layer::LayerId;
use crate::layer_map::{Image, LayerMap};
use crate::relations::Lifetimes;

/// The newest snapshot that is not past `limit`, and at which no copied
/// stripe still reads through to its source's past.
pub fn oldest_position(
    layers: &LayerMap,
    lifetimes: &Lifetimes,
    limit: Lsn,
    holds: impl Fn(Stripe) -> bool,
) -> Lsn {
    let stands_alone = |at: &Lsn| {
        lifetimes.copied_stripes(*at).into_iter().all(|(stripe, since, _)| {
            !holds(stripe) || layers.stripe(stripe).is_some_and(|it| it.image(since, *at).is_some())
        })
    };
    let newer = layers.snapshots.iter().skip(1).rev();
    let old_enough = newer.filter(|it| it.span.end <= limit);
    old_enough.map(|snapshot| snapshot.span.end).find(stands_alone).unwrap_or(layers.oldest())
}

/// All that a read from `oldest` on may need, and the inputs of merges that the manifest still lists.
pub fn needed_layers(layers: &LayerMap, lifetimes: &Lifetimes, oldest: Lsn) -> FxHashSet<LayerId> {
    let newer = layers.layers().filter(|it| it.span.end > oldest && it.kind.merge().is_none());
    let snapshot = layers.snapshots.iter().rfind(|snapshot| snapshot.span.end <= oldest);
    let of_stripes = layers.stripes().flat_map(|(stripe, own)| {
        let origin = lifetimes.stripe_origin(stripe, oldest);
        let image = origin.and_then(|origin| own.image(origin.since, oldest));
        let first = own.first_retained(origin, oldest, |_| true);
        let changes = own.changes.iter().chain(&own.covered).filter(move |it| it.1.newest >= first);
        changes.map(|(layer, _)| layer).chain(image.into_iter().flat_map(Image::layers))
    });
    newer.chain(snapshot).chain(of_stripes).map(|layer| layer.id).collect()
}
