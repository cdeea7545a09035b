//! Which images go from the disk before it is full: those that only a read of the past would open.
//!
//! A busy stripe is imaged every few minutes, so within an hour they are most of what a replica has written.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;

use crate::disk::Residence;
use crate::layer::{Layer, LayerKind};
use crate::shard::Shard;

pub const LOOK_EVERY: Duration = Duration::from_secs(5);

/// The last used of them keep this part of the directory's bound, and at least so much.
const PART_OF_BOUND: u64 = 16;
const KEPT_BYTES_MIN: u64 = 1 << 30;

const UNUSED_FOR: Duration = Duration::from_secs(30);

/// Each is first read from the bucket, which adoption and trimming need too.
const BYTES_AT_ONCE_MAX: u64 = 192 << 20;

pub fn surplus(shard: &Shard) -> Vec<Arc<Layer>> {
    let bound = shard.config.cluster.pageserver.directory_bytes();
    let kept_bytes = KEPT_BYTES_MIN.max(bound / PART_OF_BOUND);
    // What the bucket has lost may have to be made again from them.
    let has_losses = shard.health.losses.problem().is_some();
    if shard.disk.bytes() <= kept_bytes || has_losses || shard.health.is_store_away() {
        return Vec::new();
    }
    let view = shard.view();
    let held = shard.retention.limits().held();
    let needed = [held, Lsn::MAX].map(|at| view.layers.needed_at(&view.lifetimes, at));
    let mut residents = shard.disk.residents();
    residents.retain(|Residence { layer, .. }| {
        layer.kind == LayerKind::Images
            && layer.span.end < held
            && view.layers.generation(layer.id).is_some()
            && needed.iter().all(|it| !it.contains(&layer.id))
    });
    beyond(kept_bytes, residents)
}

fn beyond(kept_bytes: u64, mut residents: Vec<Residence>) -> Vec<Arc<Layer>> {
    residents.sort_by_key(|it| Reverse(it.used));
    let (mut newer_bytes, mut taken_bytes) = (0, 0);
    residents.retain(|it| {
        newer_bytes += it.layer.bytes;
        newer_bytes > kept_bytes && !it.is_in_use && it.used.elapsed() > UNUSED_FOR
    });
    let has_turn = |it: &Arc<Layer>| {
        taken_bytes += it.bytes;
        taken_bytes - it.bytes < BYTES_AT_ONCE_MAX
    };
    residents.into_iter().rev().map(|it| it.layer).take_while(has_turn).collect()
}

#[cfg(test)]
mod tests {
    use std::time::{Instant, SystemTime};

    use super::*;
    use crate::layer::{LayerId, Source, Span};

    #[test]
    fn the_longest_unused_go_first_and_none_that_is_read_or_fits() {
        let resident = |megabytes: u64, unused_seconds, is_in_use| Residence {
            layer: Arc::new(Layer {
                id: LayerId::generate(),
                kind: LayerKind::Images,
                span: Span { start: Lsn(1), end: Lsn(1), ended_by: SystemTime::UNIX_EPOCH },
                stripes: Vec::new(),
                bytes: megabytes << 20,
                source: Source::File { checksum: 0 },
            }),
            used: Instant::now() - Duration::from_secs(unused_seconds),
            was_fetched: false,
            was_read: false,
            is_in_use,
            excerpt_of: None,
        };
        let surplus = |kept_megabytes: u64| {
            let all =
                [(1, 0, false), (2, 40, false), (3, 41, true), (4, 42, false), (5, 43, false)];
            let all = Vec::from_iter(all.map(|(size, age, is_read)| resident(size, age, is_read)));
            Vec::from_iter(beyond(kept_megabytes << 20, all).iter().map(|it| it.bytes >> 20))
        };
        assert_eq!([surplus(15), surplus(10), surplus(0)], [vec![], vec![5], vec![5, 4, 2]]);
        assert_eq!(beyond(0, Vec::from_iter((0..9).map(|_| resident(100, 40, false)))).len(), 2);
    }
}
