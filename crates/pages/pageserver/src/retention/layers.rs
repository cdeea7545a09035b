//! Moves the oldest readable position, and says which layers are still needed from there on.

use std::collections::HashSet;

use base::Lsn;
use pageclient::Stripe;

use crate::layer::LayerId;
use crate::layer_map::LayerMap;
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

/// All that is newer than `oldest`, and all that a read at `oldest` may need.
pub fn needed_layers(layers: &LayerMap, lifetimes: &Lifetimes, oldest: Lsn) -> HashSet<LayerId> {
    let newer = layers.layers().filter(|layer| layer.span.end > oldest);
    let snapshot = layers.snapshots.iter().rfind(|snapshot| snapshot.span.end <= oldest);
    let beneath = layers.stripes().filter_map(|(stripe, stripe_layers)| {
        Some(stripe_layers.needed(lifetimes.stripe_origin(stripe, oldest)?.since, oldest))
    });
    newer.chain(snapshot).chain(beneath.flatten()).map(|layer| layer.id).collect()
}
