//! `tidemark up --query-nodes` and `--read-replicas`: adds and removes those, while the other nodes run.

use anyhow::Result;
use node::{ClusterConfig, Member, NodeConfig, Role, processes, roster};

use crate::cluster_dir::{ClusterDir, remove_dir, remove_file, write_private};
use crate::options::free_addresses;
use crate::progress;

/// The caller holds the cluster's lock, and starts the new nodes.
///
/// A primary must know of every node that may hold a lease. So a node is stopped before it
/// leaves the others' files, and is in all of them before it starts.
pub async fn resize(
    dir: &ClusterDir,
    cluster: &mut ClusterConfig,
    role: Role,
    count: usize,
) -> Result<()> {
    let before = roster::with_role(cluster, role);
    if before.len() == count {
        return Ok(());
    }
    for Member { name, .. } in before.iter().skip(count) {
        processes::end(&dir.homes_of(name)).await?;
        remove_dir(&dir.node_dir(name))?;
        remove_file(&dir.config_file(name))?;
        cluster.members.retain(|member| member.name != *name);
    }
    for _ in before.len()..count {
        let mut names = (1..u32::MAX).map(|number| format!("{role}-{number}"));
        let name = names.find(|name| cluster.member(name).is_err()).unwrap_or_default();
        let (address, admin_address) = free_addresses(cluster)?;
        cluster.members.push(Member { name, role, address, admin_address, shard: 0 });
    }
    let files = cluster.members.iter().map(|member| dir.config_file(&member.name));
    for file in files.filter(|file| file.exists()) {
        let mut config = NodeConfig::load(&file)?;
        config.cluster.members.retain(|member| member.role != role);
        config.cluster.members.extend(cluster.with_role(role).cloned());
        write_private(&file, toml::to_string(&config)?.as_bytes())?;
    }
    dir.save(cluster)?;
    let nodes = if role == Role::Query { "query nodes" } else { "read replicas" };
    progress(format_args!("The number of {nodes} goes from {} to {count}.", before.len()));
    Ok(())
}
