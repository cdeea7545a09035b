//! `tidemark safekeepers go-on-without`: ends the wait for members that are away while others are in doubt.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use logclient::protocol::member_id;
use logclient::{Census, Directory, Link};
use node::ClusterConfig;
use quorum::{Attendance, MemberId, Recall, Report, Seat, Standing};
use tokio::time::timeout;

use super::FIND_WITHIN;
use crate::{output, progress};

pub async fn run(
    cluster: &ClusterConfig,
    directory: &Directory,
    names: &[String],
    dry_run: bool,
) -> Result<()> {
    let found = timeout(FIND_WITHIN, directory.census_when(|it| it.has_heard_all(|_| false))).await;
    let census = Census::take(cluster, found.context("no safekeeper answers")?.roster).await;
    let (mut known, list) = (census.known(), names.join(" and "));
    let mut members = BTreeSet::new();
    for name in names {
        let member = member_id(name);
        ensure!(census.roster.duty(member).is_some(), "no voter is named {name}");
        let can_vote = |it: &Report| it.standing != Standing::Damaged;
        ensure!(
            !census.reports.get(&member).is_some_and(can_vote),
            "{name} answers, so nobody waits for it"
        );
        members.insert(member);
    }
    let rest = |voter| census.reports.get(&voter).filter(|_| !members.contains(&voter));
    let attendance = Attendance::of(&known, |voter| rest(voter).map(Report::recall));
    ensure!(
        !attendance.is_beyond_doubt(),
        "most safekeepers are beyond doubt, so nobody waits for {list}"
    );
    ensure!(
        attendance.has_majority(),
        "the other safekeepers that have their disks are no majority; start more, or run \"tidemark restore\""
    );
    let others =
        Vec::from_iter(attendance.awaited().into_iter().filter(|it| !members.contains(it)));
    ensure!(
        others.is_empty(),
        "{} must be started or named too",
        census.roster.names_of(&others).join(" and ")
    );

    let in_doubt = |voter: &MemberId| rest(*voter).is_some_and(|it| it.recall() == Recall::InDoubt);
    let in_doubt = Vec::from_iter(census.roster.voters().filter(in_doubt));
    let kept = census.roster.voters().filter_map(rest).filter(|it| it.recall() != Recall::Lost);
    let reach = kept.map(Report::tip).max().unwrap_or_default().end;
    progress(format_args!(
        "The other safekeepers have the log up to {reach}. Nothing vouches for the disk of {}.\n\
         After a mere reboot or loss of power, nothing is lost. If a disk was put back from a copy, or has \
         lost writes, the commits after {reach} that only {list} still has are lost for good.",
        census.roster.names_of(&in_doubt).join(" or ")
    ));
    if !dry_run {
        members.iter().for_each(|member| known.marks.write_off(*member));
        // Each saves it before it answers, and passes it on.
        let tell = async |seat: &Seat| Link::to(cluster, seat).poll(0, known.clone()).await;
        let seats = census.roster.seats().iter().filter(|(seat, _)| rest(seat.id).is_some());
        let answers = join_all(seats.map(|(seat, _)| tell(seat))).await;
        answers.into_iter().collect::<Result<Vec<_>>>().context("run this command again")?;
        progress(format_args!(
            "Going on without {list}. One that returns joins as a new member; replace one that will not."
        ));
    }
    output(reach)
}
