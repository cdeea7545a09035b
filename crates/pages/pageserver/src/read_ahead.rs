//! Notices scans of relations that are not on local disk.
//!
//! An image is fetched in small parts, so that one page is cheap. A scan would then wait for the
//! store at every part. So a miss just where the last fetch ended asks for more parts each time.

use std::collections::VecDeque;
use std::sync::Arc;

use base::Lsn;
use pageclient::Stripe;
use parking_lot::Mutex;

use crate::layer::{Layer, LayerId};
use crate::layer_map::LayerMap;

const SCANS_MAX: usize = 64;
const GROWTH: usize = 4;
const PARTS_MAX: usize = 32;

/// For each likely scan, the part that it would miss next, and how many were last fetched for it.
#[derive(Default)]
pub struct ReadAhead(Mutex<VecDeque<(LayerId, usize)>>);

impl ReadAhead {
    /// The parts to fetch beside one that a read has missed.
    pub fn after(&self, missed: &Layer, layers: &LayerMap, shards: u32) -> Vec<Arc<Layer>> {
        let mut scans = self.0.lock();
        let scan = scans.iter().position(|(next, _)| *next == missed.id);
        let count =
            scan.and_then(|it| scans.remove(it)).map_or(1, |it| it.1 * GROWTH).min(PARTS_MAX);
        let mut following = following(missed, layers, shards);
        let ahead = following.by_ref().take(count - 1).cloned().collect();
        if let Some(next) = following.next() {
            scans.retain(|(known, _)| *known != next.id);
            scans.push_front((next.id, count));
            scans.truncate(SCANS_MAX);
        }
        ahead
    }
}

/// On this shard. A scan that needs an old image most likely reads at that image's position.
fn following<'a>(
    part: &'a Layer,
    layers: &'a LayerMap,
    shards: u32,
) -> impl Iterator<Item = &'a Arc<Layer>> {
    let image = move |stripe, at| layers.stripe(stripe)?.image(Lsn::ZERO, at);
    let first = part.stripes.first().map(|share| share.stripe).filter(|_| part.stripes.len() == 1);
    let newest = first.and_then(|stripe| image(stripe, Lsn::MAX)).map(|image| image.position());
    let at = if newest == Some(part.span.end) { Lsn::MAX } else { part.span.end };
    let next = move |it: &Stripe| Some(Stripe { number: it.number.checked_add(shards)?, ..*it });
    let own = first
        .and_then(|stripe| image(stripe, at))
        .filter(|it| it.layers().any(|it| it.id == part.id));
    let later = std::iter::successors(own.and(first), next).map_while(move |it| image(it, at));
    later.flat_map(|image| image.layers()).skip_while(|layer| layer.id != part.id).skip(1)
}
