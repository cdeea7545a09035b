//! Has a majority of the safekeepers save a lease's holder, and learns from a majority what earlier leaders had them save.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, ready};
use futures::stream::FuturesUnordered;
use logclient::Directory;
use logclient::protocol::member_id;
use node::holders::{save_at, saved_by};
use node::roles_lease::Holder;
use node::{ClusterConfig, Member, Role};
use tokio::time::sleep;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once a majority has it on disk, or with false once that cannot be.
pub async fn save(cluster: &ClusterConfig, holder: &Holder) -> bool {
    let tell = |safekeeper: &Member| {
        let (cluster, safekeeper, holder) = (cluster.clone(), safekeeper.clone(), holder.clone());
        // It goes on after the majority has answered.
        tokio::spawn(async move {
            save_at(&cluster, &safekeeper, &holder).await.ok().map(|()| safekeeper.name)
        })
    };
    let told = FuturesUnordered::from_iter(safekeepers(cluster).iter().map(tell));
    let mut answers = told.filter_map(|it| ready(it.ok().flatten()));
    let mut saved = BTreeSet::new();
    while !is_majority(cluster, &saved) {
        let Some(name) = answers.next().await else { return false };
        saved.insert(name);
    }
    true
}

/// Adds to this primary's own list. A name may come more than once.
pub async fn recall(cluster: ClusterConfig, mut list: Vec<Holder>) -> Vec<Holder> {
    let mut heard = BTreeSet::new();
    loop {
        let ask = async |it: &Member| Some((it.name.clone(), saved_by(&cluster, it).await.ok()?));
        let answers = join_all(safekeepers(&cluster).iter().map(ask)).await;
        for (name, saved) in answers.into_iter().flatten() {
            if heard.insert(name) {
                list.extend(saved);
            }
        }
        if is_majority(&cluster, &heard) {
            return list;
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Without the spares that have not become members.
fn safekeepers(cluster: &ClusterConfig) -> Vec<Member> {
    let (roster, nodes) = (Directory::of(cluster).census().roster, cluster.nodes());
    let mut safekeepers = nodes.with_role(Role::Safekeeper);
    safekeepers.retain(|it| !nodes.spares().has(it) || roster.duty(member_id(&it.name)).is_some());
    safekeepers
}

/// Of the members as they are now. One that has lost its disk has lost its list too.
///
/// Only a layout has the addresses to ask at. A member that it lacks counts, or no lease could be granted until a restart.
fn is_majority(cluster: &ClusterConfig, names: &BTreeSet<String>) -> bool {
    let census = Directory::of(cluster).census();
    census.roster.has_majority(|voter| {
        let is_voter = |name: &String| member_id(name) == voter;
        let is_listed = safekeepers(cluster).iter().any(|it| is_voter(&it.name));
        let remembers = census.reports.get(&voter).is_none_or(|it| it.remembers());
        !is_listed || remembers && names.iter().any(is_voter)
    })
}
