//! When a deployment's [layout](node::layout) gets a new number.

use anyhow::Result;
use futures::future::join_all;
use node::ClusterConfig;
use node::layout::{Layout, LayoutNumber};

use crate::cluster_dir::ClusterDir;
use crate::status;

/// It stays, so that the files do, unless the nodes change or this directory is an old copy.
pub async fn of_next(last: &ClusterConfig, next: &ClusterConfig) -> LayoutNumber {
    let running = known_to_nodes(last).await.into_iter().map(|it| it.number);
    let latest = running.fold(last.layout, Ord::max);
    let is_same = (&last.members, &last.spares.members) == (&next.members, &next.spares.members);
    if is_same && latest == last.layout { latest } else { latest.next() }
}

/// An earlier release may have moved nodes, and numbered nothing. Files that were edited by hand are left alone.
pub async fn number_first(dir: &ClusterDir) -> Result<()> {
    let mut cluster = dir.load()?;
    let ours = cluster.layout_in_file();
    if !ours.number.is_first() || known_to_nodes(&cluster).await.iter().any(|it| *it != ours) {
        return Ok(());
    }
    cluster.layout = ours.number.next();
    dir.save(&cluster)?;
    logclient::layouts::announce(&cluster).await
}

async fn known_to_nodes(cluster: &ClusterConfig) -> Vec<Layout> {
    let layout = cluster.layout_in_file();
    let ask = |node| node::admin::layout_known_to(cluster, node, status::ANSWER_WITHIN);
    join_all(layout.nodes().map(ask)).await.into_iter().flatten().collect()
}
