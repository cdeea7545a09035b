//! Finds out which of the lake's objects the bucket has lost, and which of its tables differ from the pages.
//!
//! A replica that has a stripe's pages never reads its image, so it would not notice. It asks the
//! other nodes what they have found, and reads its own images again, slowly and in turn.

use std::collections::HashSet;
use std::time::Duration;

use futures::future::join_all;
use node::admin::SpoiledTable;
use node::{Role, Status};

use crate::layer::LayerId;
use crate::shard::Shard;

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn reported(shard: &Shard) -> HashSet<String> {
    statuses(shard).await.flat_map(|status| status.lost_objects).collect()
}

pub async fn spoiled_tables(shard: &Shard) -> Vec<SpoiledTable> {
    statuses(shard).await.flat_map(|status| status.spoiled_tables).collect()
}

async fn statuses(shard: &Shard) -> impl Iterator<Item = Status> {
    let cluster = &shard.config.cluster;
    let nodes = cluster.nodes().in_service().all();
    let readers = nodes.iter().filter(|it| matches!(it.role, Role::Pageserver | Role::Query));
    let statuses = join_all(readers.map(|it| node::admin::status_of(cluster, it, STATUS_TIMEOUT)));
    statuses.await.into_iter().flatten()
}

/// Reads one part of an image in each interval between cuts. The lake remembers what is lost.
pub async fn scrub(shard: &Shard, is_uploader: impl Fn() -> bool) {
    // Ids are random, so every life of a replica begins somewhere else.
    let mut last = LayerId::generate();
    loop {
        tokio::time::sleep(shard.config.cluster.pageserver.cut_interval).await;
        let layers = shard.layers();
        let parts = layers.images.iter().filter_map(|it| Some((it.id, it.table_part()?)));
        let next = parts.min_by_key(|(id, _)| (*id <= last, *id)).filter(|_| is_uploader());
        if let Some((id, part)) = next {
            last = id;
            join_all(part.all_extents().map(|extent| shard.lake.fetch_uncached(extent))).await;
        }
    }
}
