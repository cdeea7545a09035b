//! What the other nodes' files say. This replica's own may be an old one: it may have missed an installation,
//! or have come back to life on a machine that it was moved or removed from.
//!
//! The retention is the longest that any has. A primary's file must say where the pageservers are now, so
//! nothing expires until a primary has answered, and their word decides between two processes with one name
//! where no [numbered layout](node::layout) does.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use node::{Member, Role, Status};
use tokio::time::{sleep, timeout};

use crate::health::Concern;
use crate::shard::Shard;

/// Well within the lease for which a new replica lets nothing go.
const INTERVAL: Duration = Duration::from_secs(5);
const CLAIM_DELAY_MAX: Duration = Duration::from_secs(1);

/// A node that falls silent counts with its last retention.
pub async fn follow(shard: &Shard) {
    let (cluster, mut heard) = (&shard.config.cluster, HashMap::new());
    loop {
        let mut nodes = cluster.nodes().all();
        nodes.retain(|it| it.role != Role::Store);
        let statuses = join_all(nodes.iter().map(|member| status_of(shard, member))).await;
        let mut addresses = Vec::new();
        for (member, status) in nodes.iter().zip(statuses) {
            let Some(mut status) = status else { continue };
            heard.insert(
                member.name.clone(),
                Duration::from_millis(status.retention_ms.unwrap_or(0)),
            );
            addresses.extend(status.pageservers.remove(&shard.config.name));
        }
        if nodes.iter().any(|it| it.role == Role::Primary && heard.contains_key(&it.name)) {
            let longest = heard.values().copied().fold(cluster.retention, Duration::max);
            shard.retention.set_length(longest);
        }
        let moved = moved_to(shard, addresses).await.map(|it| format!("it has been moved to {it}"));
        match cluster.as_stray().map(|it| it.to_string()).or(moved) {
            Some(why) => shard
                .health
                .report(Concern::Moved, format!("{why}, and uploads no more; stop this process")),
            None => shard.health.clear(Concern::Moved),
        }
        sleep(INTERVAL).await;
    }
}

/// For a replica that is about to claim the uploads, which may be sooner than [`follow`] has heard anything.
/// If no safekeeper or primary answers it may, since uploads must go on without one.
pub async fn has_moved(shard: &Shard) -> bool {
    let address_at = async |primary| {
        let status = timeout(CLAIM_DELAY_MAX, status_of(shard, primary)).await.ok()?;
        status?.pageservers.remove(&shard.config.name)
    };
    let cluster = &shard.config.cluster;
    timeout(CLAIM_DELAY_MAX, cluster.until_place_is_known()).await.ok();
    cluster.as_stray().is_some() || shard.health.has(Concern::Moved) || {
        let primaries = cluster.nodes().with_role(Role::Primary);
        let addresses = join_all(primaries.iter().map(address_at)).await;
        moved_to(shard, addresses.into_iter().flatten().collect()).await.is_some()
    }
}

/// One of the primaries' addresses for this replica, if they lead to another process and none to this one.
async fn moved_to(shard: &Shard, addresses: Vec<String>) -> Option<String> {
    let (me, mut found) = (shard.config.me().ok()?, None);
    if addresses.contains(&me.admin_address) {
        return None;
    }
    for admin_address in addresses {
        let namesake = Member { admin_address, ..me.clone() };
        match status_of(shard, &namesake).await {
            Some(status) if status.process == shard.health.status().process => return None,
            Some(_) => found = Some(namesake.admin_address),
            None => {}
        }
    }
    found
}

async fn status_of(shard: &Shard, member: &Member) -> Option<Status> {
    node::admin::status_of(&shard.config.cluster, member, INTERVAL).await.ok()
}
