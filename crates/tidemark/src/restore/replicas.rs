//! What the pageservers can give to a restore.

use std::time::Duration;

use base::Lsn;
use node::{ClusterConfig, Member, Role};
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
    for member in cluster.with_role(Role::Pageserver) {
        let start = survey.published(member.shard);
        match status::ask(cluster, member).await {
            None => {
                progress(format_args!("{} is silent, so its layers are not used.", member.name))
            }
            Some(status) if status.consumed <= Some(reach.max(start)) => {}
            Some(_) => match ReplicaDir::fetch(cluster, member, start).await {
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
    let flush = async |member: &Member| {
        let applied = status::ask(cluster, member).await?.consumed?;
        let mut alone = cluster.clone();
        alone
            .members
            .retain(|it| (it.role, it.shard) != (member.role, member.shard) || it == member);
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
    futures::future::join_all(cluster.with_role(Role::Pageserver).map(flush)).await;
}
