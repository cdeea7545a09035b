//! How a manifest is stored, so that writing and following it cost what has changed.
//!
//! The object that is replaced, the *root*, has the newest layers itself. The others are in *lists*
//! that never change, and the root says which of each list's layers are still there. A small shard has
//! no lists, and so no more requests than one.

use std::collections::HashSet;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::manifest::{Manifest, Published};

/// Weights count stripes, each some 30 bytes of a list.
const LAYER_WEIGHT: usize = 10;
const ROOT_WEIGHT_MAX: usize = 8 << 10;
const LIST_WEIGHT_MAX: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub struct Root {
    /// Less the layers that are in lists, which come before its own.
    pub manifest: Manifest,
    pub lists: Vec<(ListId, Vec<bool>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListId {
    /// Of the first manifest that names it. If that one does not, no other will.
    pub revision: u64,
    pub random: u64,
}

#[derive(Clone)]
pub struct List {
    pub id: ListId,
    pub layers: Arc<[Published]>,
}

/// A list in the making. It has no name if it must be written.
struct Draft {
    stored: Option<List>,
    live: Vec<Published>,
}

impl Root {
    /// Also gives its lists. Those that are not among `previous` must be written first.
    pub fn new(manifest: &Manifest, previous: &[List]) -> (Root, Vec<List>) {
        let mut unlisted = FxHashMap::from_iter(manifest.layers.iter().map(|it| (it.layer.id, it)));
        let mut drafts = Vec::new();
        for list in previous {
            // A layer that has been thinned is written anew.
            let live = list.layers.iter().filter(|it| {
                unlisted.get(&it.layer.id) == Some(it) && unlisted.remove(&it.layer.id).is_some()
            });
            let live: Vec<_> = live.cloned().collect();
            let is_mostly_live = 2 * weight(&live) >= weight(&list.layers);
            push(&mut drafts, Draft { stored: is_mostly_live.then(|| list.clone()), live });
        }
        let mut own = manifest.clone();
        own.layers.retain(|it| unlisted.contains_key(&it.layer.id));
        if weight(&own.layers) > ROOT_WEIGHT_MAX {
            for live in std::mem::take(&mut own.layers).chunks(LIST_WEIGHT_MAX / LAYER_WEIGHT / 2) {
                push(&mut drafts, Draft { stored: None, live: live.to_vec() });
            }
        }

        let name = |Draft { stored, live }| {
            let ids: HashSet<_> = live.iter().map(|it| it.layer.id).collect();
            let id = ListId { revision: manifest.revision, random: rand::random() };
            let list = stored.unwrap_or_else(|| List { id, layers: live.into() });
            ((list.id, list.layers.iter().map(|it| ids.contains(&it.layer.id)).collect()), list)
        };
        let (named, lists) = drafts.into_iter().map(name).unzip();
        (Root { manifest: own, lists: named }, lists)
    }

    /// `lists` are those that it names, in order.
    pub fn into_manifest(self, lists: &[List]) -> Manifest {
        let marks = self.lists.iter().map(|(_, is_live)| is_live);
        let listed =
            lists.iter().zip(marks).flat_map(|(list, is_live)| list.layers.iter().zip(is_live));
        let live = listed.filter(|(_, is_live)| **is_live).map(|(layer, _)| layer.clone());
        let layers = live.chain(self.manifest.layers.iter().cloned()).collect();
        Manifest { layers, ..self.manifest }
    }
}

/// A list that must be written takes along a neighbour that is not much larger. So there are few
/// lists, and a layer is written again only as often as the list that it is in doubles or halves.
fn push(drafts: &mut Vec<Draft>, mut next: Draft) {
    let should_merge = |last: &Draft, next: &Draft| {
        let takes =
            |a: &Draft, b: &Draft| a.stored.is_none() && 2 * weight(&a.live) > weight(&b.live);
        (takes(last, next) || takes(next, last))
            && weight(&last.live) + weight(&next.live) <= LIST_WEIGHT_MAX
    };
    while let Some(last) = drafts.pop_if(|last| should_merge(last, &next)) {
        next = Draft { stored: None, live: [last.live, next.live].concat() };
    }
    drafts.extend(Some(next).filter(|next| !next.live.is_empty()));
}

fn weight(layers: &[Published]) -> usize {
    layers.iter().map(|it| LAYER_WEIGHT + it.layer.stripes.len()).sum()
}

#[cfg(test)]
pub mod tests {
    use std::time::{Instant, SystemTime};

    use base::Lsn;
    use pageclient::Stripe;
    use pgformat::relation::{Fork, RelFile};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::layer::{Layer, LayerId, LayerKind, Source, Span, StripeShare};
    use crate::layer_map::{Catalog, LayerMap};
    use crate::sealed::seal;

    pub fn layer(kind: LayerKind, round: u64, stripes: u32, random: &mut StdRng) -> Published {
        let relation = RelFile { database: 5, number: 16384 }.fork(Fork::Main);
        let end = Lsn(round << 27);
        let share = |number| StripeShare {
            stripe: Stripe { relation, number },
            bytes: random.random_range(0..1 << 20),
            blocks_start: 0,
            blocks_end: random.random(),
            newest: end + random.random_range(0..1 << 27),
        };
        let stripes = (0..stripes).map(share).collect();
        let span = Span { start: end, end, ended_by: SystemTime::now() };
        let source = Source::File { checksum: random.random() };
        let layer = Layer { id: LayerId::generate(), kind, span, stripes, bytes: 1 << 24, source };
        Published { generation: Default::default(), layer: layer.into() }
    }

    /// Each round adds changes to 500 stripes, and images one stripe again, in four parts.
    /// `make bench-manifest` runs it for an eighth of 12 TB and a day's retention.
    #[test]
    fn a_round_writes_little_more_than_it_changes() {
        let size = |name, usual| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
        let (images, retained) =
            (size("TIDEMARK_IMAGES", 8000), size("TIDEMARK_RETAINED_ROUNDS", 160));
        let random = &mut StdRng::seed_from_u64(1);
        let layers = (0..images).map(|_| layer(LayerKind::Images, 0, 1, random)).collect();
        let mut manifest = Manifest { layers, ..Manifest::default() };
        let mut current = Vec::from_iter(manifest.layers.iter().map(|it| it.layer.id));
        manifest
            .layers
            .extend((1..=retained).map(|round| layer(LayerKind::Changes, round, 500, random)));
        let (mut lists, mut replaced) = (Root::new(&manifest, &[]).1, HashSet::new());
        let (mut written, mut lists_max) = (0, 0);
        let rounds = (retained / 16).max(320);
        for round in retained + 1..=retained + rounds {
            manifest.revision = round;
            manifest.layers.push(layer(LayerKind::Changes, round, 500, random));
            for _ in 0..4 {
                let new = layer(LayerKind::Images, round, 1, random);
                let old = &mut current[random.random_range(0..images as usize)];
                replaced.insert(std::mem::replace(old, new.layer.id));
                manifest.layers.push(new);
            }
            if round % (retained / 16) == 0 {
                let oldest = Lsn(round.saturating_sub(retained) << 27);
                manifest.layers.retain(|it| match it.layer.kind {
                    LayerKind::Changes => it.layer.span.end > oldest,
                    _ => !replaced.remove(&it.layer.id),
                });
            }
            let root;
            (root, lists) = Root::new(&manifest, &lists);
            let new = lists.iter().filter(|list| list.id.revision == round);
            written += seal(&root).len() + new.map(|list| seal(&list.layers).len()).sum::<usize>();
            lists_max = lists_max.max(lists.len());
            let ids =
                |manifest: &Manifest| Vec::from_iter(manifest.layers.iter().map(|it| it.layer.id));
            assert!(ids(&root.into_manifest(&lists)) == ids(&manifest));
        }
        let (each_round, whole) = (written / rounds as usize, seal(&manifest).len());
        println!(
            "{each_round} bytes a round, of a manifest of {whole} in at most {lists_max} lists"
        );
        let began = Instant::now();
        LayerMap::new(Catalog { manifest: manifest.into(), own: Vec::new() });
        println!("{:?} to index it", began.elapsed());
        assert!(each_round < 200_000 && whole > 1_000_000 && lists_max < 100);
    }
}
