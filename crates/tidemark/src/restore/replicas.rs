//! What the pageservers can give to a restore.

use std::time::Duration;

use base::Lsn;
use node::spares::NO_SHARD;
use node::{ClusterConfig, Member, Role, State, Status};
use pageclient::PageClient;
use pageserver::restore::{ReplicaDir, Survey};
use tokio::time::{sleep, timeout};

use crate::cluster_dir::ClusterDir;
use crate::nodes::POLL_EVERY;
use crate::{progress, status};

/// One whose disk is full writes no more.
const FLUSH_WITHIN: Duration = Duration::from_secs(30);

pub fn here(dir: &ClusterDir, cluster: &ClusterConfig) -> Vec<ReplicaDir> {
    let open = |it: &Member| ReplicaDir::open(cluster, it.shard, dir.node_dir(&it.name));
    cluster.with_role(Role::Pageserver).filter_map(open).collect()
}

/// Copies from those that answer, and have more than `reach`.
pub async fn elsewhere(survey: &Survey, reach: Lsn) -> Vec<ReplicaDir> {
    let (cluster, mut found) = (&survey.cluster, Vec::new());
    flush(cluster).await;
    let pageservers = pageservers(cluster).await;
    for (member, status) in &pageservers {
        let start = survey.published(member.shard);
        let has_namesake = pageservers.iter().any(|(it, _)| it.name == member.name && it != member);
        let place = if has_namesake { format!(" at {}", member.address) } else { String::new() };
        match status.state {
            State::Down => progress(format_args!(
                "{}{place} is silent, so its layers are not used.",
                member.name
            )),
            _ if status.consumed <= Some(reach.max(start)) => {}
            _ => match ReplicaDir::fetch(cluster, member, start).await {
                Ok(replica) => found.push(replica),
                Err(error) => {
                    progress(format_args!("The layers of {} are not used: {error:#}.", member.name))
                }
            },
        }
    }
    found
}

/// Has those that run write what they have only in memory. That is the first step of an upload.
pub async fn flush(cluster: &ClusterConfig) {
    let pageservers = pageservers(cluster).await;
    let flush = async |(member, status): &(Member, Status)| {
        let applied = status.consumed?;
        let is_asked = |it: &Member| it == member || ![member.shard, NO_SHARD].contains(&it.shard);
        let members = pageservers.iter().map(|it| it.0.clone()).filter(is_asked).collect();
        let alone = ClusterConfig { members, spares: Default::default(), ..cluster.clone() };
        let pages = PageClient::new(&alone);
        let is_on_disk = async {
            let catalog = || ReplicaDir::fetch(cluster, member, Lsn::MAX);
            while catalog().await.is_ok_and(|it| it.position() < applied) {
                sleep(5 * POLL_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = is_on_disk => Some(()),
            _ = timeout(FLUSH_WITHIN, pages.upload(applied)) => None,
        }
    };
    futures::future::join_all(pageservers.iter().map(flush)).await;
}

async fn pageservers(cluster: &ClusterConfig) -> Vec<(Member, Status)> {
    let mut nodes = status::ask_nodes(cluster).await;
    nodes.retain(|(it, _)| it.role == Role::Pageserver);
    nodes
}
