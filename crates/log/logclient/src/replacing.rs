//! Has a spare take the place of a safekeeper that stays away. The quorum's `absence.rs` decides.

use std::time::Duration;

use futures::future::join_all;
use node::{ClusterConfig, Role};
use quorum::{Absences, Gossip, MemberId, Note, Report, Seat};
use tokio::time::sleep;

use crate::protocol::{ANSWER_TIMEOUT, Call, LogCall, Room, now, seat};
use crate::{Directory, Link, Messenger};

const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Every primary counts the time, so a failover does not begin it anew. Only the leader's view matters to commits, so only that asks.
pub async fn replace_absent(cluster: ClusterConfig, is_leading: impl Fn() -> bool) {
    let spares_now = || cluster.nodes().spares().clone();
    while spares_now().with_role(Role::Safekeeper).next().is_none() {
        cluster.until_layout_after(cluster.latest_layout_number()).await;
    }
    let after = spares_now().replace_after;
    let (directory, mut absences) = (Directory::of(&cluster), Absences::new(after));
    let messenger = Messenger::start(&directory);
    loop {
        sleep(LOOK_INTERVAL).await;
        let census = directory.census();
        absences.look(now(), &census.roster, &census.reports);
        if !is_leading() || absences.overdue(&census.roster).is_none() {
            continue;
        }
        let layout = spares_now();
        let spares = layout.with_role(Role::Safekeeper).map(|it| seat(&it.name, &it.address));
        let spares = Vec::from_iter(spares);
        let answers = join_all(spares.iter().map(|spare| report_if_fit(&cluster, spare))).await;
        // A spare that is silent has taken seconds.
        let mut census = directory.census();
        absences.look(now(), &census.roster, &census.reports);
        census.reports.extend(answers.into_iter().flatten());
        let are_near = |one: &Seat, other: &Seat| layout.share_a_zone(&one.name, &other.name);
        if let Some(wish) = absences.wish(&census.roster, &census.reports, &spares, are_near)
            && let (Some(gone), Some(spare)) = (absences.overdue(&census.roster), wish.seats.last())
        {
            tracing::warn!(
                "{} has been away for {after:?}, so {} is to replace it",
                gone.name,
                spare.name
            );
            messenger.send(Note::Wish(wish));
        }
    }
}

/// A spare whose disk is full could never finish joining.
async fn report_if_fit(cluster: &ClusterConfig, spare: &Seat) -> Option<(MemberId, Report)> {
    let report = Link::to(cluster, spare).poll(0, Gossip::default()).await.ok()?;
    let room: Room =
        Link::to(cluster, spare).call(&Call::Log(LogCall::Room), ANSWER_TIMEOUT).await.ok()?;
    (room.refuse_from > report.flushed.end).then_some((spare.id, report))
}
