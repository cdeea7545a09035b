//! The nodes that the file of a restore lacks. One of them may be the last to have a commit.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use logclient::signpost;
use node::admin::{lacks_route, layout_known_to};
use node::layout::Layout;
use node::{ClusterConfig, Member, Role};

use crate::progress;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Adds all that the bucket knows of, or any node that can be found. They become spares, which a restore
/// asks and does not go on with. Says whether the file is known to be of the latest layout.
pub async fn add_to(cluster: &mut ClusterConfig) -> Result<bool> {
    let mut layouts = vec![cluster.layout_in_file()];
    layouts.extend(signpost::layout(cluster).await?);
    let (mut asked, mut silent) = (Vec::new(), Vec::new());
    loop {
        layouts.iter().flat_map(Layout::nodes).for_each(|node| add(cluster, node));
        let known = cluster.layout_in_file();
        let unasked = Vec::from_iter(known.nodes().filter(|it| !asked.contains(*it)).cloned());
        if unasked.is_empty() {
            break;
        }
        let ask = |node| layout_known_to(cluster, node, ANSWER_WITHIN);
        for (node, answer) in unasked.iter().zip(join_all(unasked.iter().map(ask)).await) {
            match answer {
                Ok(layout) => layouts.push(layout),
                Err(error) if lacks_route(&error) => {}
                Err(_) => silent.push(node.clone()),
            }
        }
        asked.extend(unasked);
    }
    // A safekeeper that only earlier layouts have is no voter at large, unless the roster says so.
    layouts.retain(|it| it.number >= cluster.layout);
    silent.retain(|it| it.role == Role::Safekeeper);
    silent.retain(|node| layouts.iter().flat_map(Layout::nodes).all(|it| it.name != node.name));
    for Member { name, .. } in &silent {
        progress(format_args!("{name} has left the layout, and does not answer."));
    }
    cluster.spares.members.retain(|it| !silent.contains(it));
    Ok(!cluster.layout.is_first() && layouts.iter().all(|it| it.number == cluster.layout))
}

/// The bucket's list says where a safekeeper is that has had two addresses.
fn add(cluster: &mut ClusterConfig, node: &Member) {
    let is_same = |it: &Member| {
        it.name == node.name && (it.address == node.address || it.role == Role::Safekeeper)
    };
    if node.role != Role::Store
        && !cluster.members.iter().chain(&cluster.spares.members).any(is_same)
    {
        cluster.spares.members.push(node.clone());
    }
}
