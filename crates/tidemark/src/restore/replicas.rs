//! What the pageservers in the cluster's directory can give to a restore.

use std::time::Duration;

use node::{ClusterConfig, Member, Role};
use pageclient::PageClient;
use pageserver::restore::ReplicaDir;
use tokio::time::{sleep, timeout};

use crate::cluster_dir::ClusterDir;
use crate::nodes::POLL_EVERY;
use crate::status;

/// One whose disk is full writes no more.
const FLUSH_WITHIN: Duration = Duration::from_secs(30);

fn open(dir: &ClusterDir, cluster: &ClusterConfig, member: &Member) -> Option<ReplicaDir> {
    ReplicaDir::open(cluster, member.shard, dir.node_dir(&member.name))
}

pub fn all(dir: &ClusterDir, cluster: &ClusterConfig) -> Vec<ReplicaDir> {
    cluster.with_role(Role::Pageserver).filter_map(|it| open(dir, cluster, it)).collect()
}

/// Those with a pageserver's directory left, from which it may put back what the bucket has lost.
pub fn shards_with_disks(dir: &ClusterDir, cluster: &ClusterConfig) -> Vec<u32> {
    let is_used =
        |it: &&Member| dir.node_dir(&it.name).read_dir().is_ok_and(|mut it| it.next().is_some());
    cluster.with_role(Role::Pageserver).filter(is_used).map(|it| it.shard).collect()
}

/// Has those that run write what they have only in memory. That is the first step of an upload.
pub async fn flush(dir: &ClusterDir, cluster: &ClusterConfig) {
    let flush = async |member: &Member| {
        let applied = status::ask(cluster, member).await?.consumed?;
        let mut alone = cluster.clone();
        alone
            .members
            .retain(|it| (it.role, it.shard) != (member.role, member.shard) || it == member);
        let pages = PageClient::new(&alone);
        let is_on_disk = async {
            while open(dir, cluster, member).is_some_and(|it| it.position() < applied) {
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
