//! The retention is the longest that any node's file has. This replica's own file may be an old one: it may have
//! missed an installation, or have come back to life on a machine that it was moved or removed from.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use node::{Member, Role};
use tokio::time::sleep;

use crate::shard::Shard;

/// Well within the lease for which a new replica lets nothing go.
const INTERVAL: Duration = Duration::from_secs(5);

/// A node that falls silent counts with its last answer.
pub async fn follow_longest(shard: &Shard) {
    let (cluster, mut heard) = (&shard.config.cluster, HashMap::new());
    let ask = async |member: &Member| {
        let status = node::admin::status_of(cluster, member, INTERVAL).await.ok()?;
        Some((member.name.clone(), Duration::from_millis(status.retention_ms?)))
    };
    loop {
        let nodes = cluster.members.iter().filter(|it| it.role != Role::Store);
        heard.extend(join_all(nodes.map(ask)).await.into_iter().flatten());
        shard.retention.set_length(heard.values().copied().fold(cluster.retention, Duration::max));
        sleep(INTERVAL).await;
    }
}
