//! Has a spare take the place of a safekeeper that stays away. The quorum's `absence.rs` decides.

use std::time::Duration;

use futures::future::join_all;
use node::{ClusterConfig, Role};
use quorum::{Absences, Gossip, Note, Seat};
use tokio::time::sleep;

use crate::protocol::{now, seat};
use crate::{Directory, Link, Messenger};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Every primary counts the time, so a failover does not begin it anew. Only the leader's view matters to commits, so only that asks.
pub async fn replace_absent(cluster: ClusterConfig, is_leading: impl Fn() -> bool) {
    let spares = cluster.spares.with_role(Role::Safekeeper).map(|it| seat(&it.name, &it.address));
    let spares = Vec::from_iter(spares);
    if spares.is_empty() {
        return;
    }
    let mut links = Vec::from_iter(spares.iter().map(|spare| Link::to(&cluster, spare)));
    let (directory, mut absences) =
        (Directory::of(&cluster), Absences::new(cluster.spares.replace_after));
    let messenger = Messenger::start(&directory);
    loop {
        sleep(LOOK_INTERVAL).await;
        let census = directory.census();
        absences.look(now(), &census.roster, &census.reports);
        if !is_leading() || absences.overdue(&census.roster).is_none() {
            continue;
        }
        let ask = async |link: &mut Link| {
            Some((link.seat().id, link.poll(0, Gossip::default()).await.ok()?))
        };
        let answers = join_all(links.iter_mut().map(ask)).await;
        // A spare that is silent has taken seconds.
        let mut census = directory.census();
        absences.look(now(), &census.roster, &census.reports);
        census.reports.extend(answers.into_iter().flatten());
        let are_near =
            |one: &Seat, other: &Seat| cluster.spares.share_a_zone(&one.name, &other.name);
        if let Some(wish) = absences.wish(&census.roster, &census.reports, &spares, are_near)
            && let (Some(gone), Some(spare)) = (absences.overdue(&census.roster), wish.seats.last())
        {
            let after = cluster.spares.replace_after;
            tracing::warn!(
                "{} has been away for {after:?}, so {} is to replace it",
                gone.name,
                spare.name
            );
            messenger.send(Note::Wish(wish));
        }
    }
}
