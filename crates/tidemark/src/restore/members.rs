//! The nodes that a cluster on this machine goes on with. Its file may be from before a split, and
//! lacks the safekeepers that were moved elsewhere.

use anyhow::Result;
use logclient::protocol::member_id;
use node::{ClusterConfig, Member, Role};
use quorum::Roster;

use crate::cluster_dir::ClusterDir;
use crate::options;

/// Adds those that it lacks for the bucket's `shards`, and for as many safekeepers as `roster` has.
pub fn complete(
    dir: &ClusterDir,
    cluster: &mut ClusterConfig,
    shards: u32,
    roster: &Roster,
) -> Result<()> {
    let replicas = options::replicas_in(cluster);
    for index in cluster.with_role(Role::Pageserver).count() as u32..shards * replicas {
        add(cluster, Role::Pageserver, index + 1, index / replicas)?;
    }
    let mut number = 0;
    while cluster.with_role(Role::Safekeeper).count() < roster.goal().count().max(1) {
        number += 1;
        let name = format!("safekeeper-{number}");
        let is_used = cluster.member(&name).is_ok()
            || roster.seat(member_id(&name)).is_some()
            || dir.log_file(&name).exists();
        if !is_used {
            add(cluster, Role::Safekeeper, number, 0)?;
        }
    }
    Ok(())
}

fn add(cluster: &mut ClusterConfig, role: Role, number: u32, shard: u32) -> Result<()> {
    let (address, admin_address) = options::free_addresses(cluster)?;
    let name = format!("{role}-{number}");
    cluster.members.push(Member { name, role, address, admin_address, shard });
    Ok(())
}
