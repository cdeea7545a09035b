//! The nodes that the file of a restore lacks. One of them may be the last to have a commit.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use logclient::protocol::{member_id, seat};
use logclient::{Link, signpost};
use node::admin::{lacks_route, layout_known_to};
use node::layout::Layout;
use node::{ClusterConfig, Member, Role};
use quorum::Gossip;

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
    choose_among_namesakes(cluster, &layouts).await?;
    // A safekeeper that only earlier layouts have is no voter at large, unless the roster says so or it was a spare.
    silent.retain(|node| layouts.iter().all(|it| !it.spares.has(node)));
    layouts.retain(|it| it.number >= cluster.layout);
    silent.retain(|it| it.role == Role::Safekeeper);
    silent.retain(|node| layouts.iter().flat_map(Layout::nodes).all(|it| it.name != node.name));
    for Member { name, .. } in &silent {
        progress(format_args!("{name} has left the layout, and does not answer."));
    }
    cluster.spares.members.retain(|it| !silent.contains(it));
    Ok(!cluster.layout.is_first() && layouts.iter().all(|it| it.number == cluster.layout))
}

/// A safekeeper is asked at one address, and the bucket's roster says which. One that it lacks may have
/// joined unseen, so of its addresses the one with most log is taken. A spare's silence may hide some.
async fn choose_among_namesakes(cluster: &mut ClusterConfig, layouts: &[Layout]) -> Result<()> {
    let listed = signpost::roster(cluster).await?;
    // A link goes to the file's address, if that has one.
    let unplaced = ClusterConfig { members: Vec::new(), ..cluster.clone() };
    let members = cluster.members.iter_mut().map(|it| (it, false));
    for (node, is_spare) in members.chain(cluster.spares.members.iter_mut().map(|it| (it, true))) {
        if node.role != Role::Safekeeper || listed.seat(member_id(&node.name)).is_some() {
            continue;
        }
        let mut places = vec![node.clone()];
        for other in layouts.iter().flat_map(Layout::nodes) {
            if other.name == node.name && !places.contains(other) {
                places.push(other.clone());
            }
        }
        if places.len() == 1 {
            continue;
        }
        let weigh = async |it: &Member| {
            let mut link = Link::to(&unplaced, &seat(&it.name, &it.address));
            let end = link.poll(0, Gossip::default()).await.ok().map(|it| it.flushed.end);
            (end.unwrap_or_default(), is_spare && end.is_none())
        };
        let weights = join_all(places.iter().map(weigh)).await;
        // Of equals, the file's is taken.
        if let Some((best, _)) = places.into_iter().zip(weights).rev().max_by_key(|it| it.1) {
            *node = best;
        }
    }
    Ok(())
}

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
