//! Planned interruptions: `tidemark handover`, and `tidemark restart`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use base::Term;
use clap::Args;
use logclient::Census;
use logclient::protocol::member_id;
use nix::sys::signal::Signal;
use node::processes::Processes;
use node::service::STOP_WITHIN;
use node::{ClusterConfig, Member, Role, State, Status};
use tokio::time::{sleep, timeout};

use crate::cluster_dir::{ClusterDir, remove_file, write_private};
use crate::deploy::services;
use crate::nodes::{self, POLL_EVERY};
use crate::unlogged::{Bars, Unlogged};
use crate::{output, progress, status};

const HANDOVER_WITHIN: Duration = Duration::from_secs(60);

/// For a voter that is silent, or has yet to catch up.
const VOTERS_WITHIN: Duration = Duration::from_secs(30);

/// How long a node that was restarted may get no further in catching up.
const STALL_MAX: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct ClusterOptions {
    /// Any node's configuration file, for a cluster that `up` did not make
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
}

pub async fn handover(dir: &ClusterDir, options: ClusterOptions, unlogged: Unlogged) -> Result<()> {
    let cluster = dir.load_unless(options.config.as_deref())?;
    await_warm_successors(&cluster).await;
    let mut bars = unlogged.check(dir, &cluster, None).await?;
    output(hand_over(dir, &cluster, unlogged, &mut bars).await?)
}

/// A cold one would take many seconds to reach the leader's rate. This comes before any writer is held back.
async fn await_warm_successors(cluster: &ClusterConfig) {
    for (member, status) in ask_primaries(cluster).await {
        let tell = || progress(format_args!("Waiting for {} to fetch the hot pages.", member.name));
        if status.state == State::Waiting {
            primary::until_warm(cluster, member, tell).await;
        }
    }
}

pub async fn leader(cluster: &ClusterConfig) -> Result<&Member> {
    Ok(leader_among(&ask_primaries(cluster).await).context("no primary leads")?.0)
}

/// Gives the name of the new leader.
async fn hand_over(
    dir: &ClusterDir,
    cluster: &ClusterConfig,
    unlogged: Unlogged,
    bars: &mut Bars,
) -> Result<String> {
    // An earlier handover, whose command was interrupted, may still be under way.
    let deadline = Instant::now() + HANDOVER_WITHIN;
    let primaries = loop {
        let primaries = ask_primaries(cluster).await;
        let count = |state| primaries.iter().filter(|(_, it)| it.state == state).count();
        let is_settled = count(State::Leading) > 0 && count(State::Waiting) > 0;
        if is_settled || primaries.len() - count(State::Down) < 2 || Instant::now() > deadline {
            break primaries;
        }
        sleep(POLL_EVERY).await;
    };
    let (old, term) = leader_among(&primaries).context("no primary leads")?;
    ensure!(
        primaries.iter().any(|(_, status)| status.state == State::Waiting),
        "no other primary is waiting to take over from {}",
        old.name
    );
    let succeeded = async {
        let mut last_seen = Instant::now();
        loop {
            match leader_among(&ask_primaries(cluster).await) {
                Some((new, new_term)) if new_term > term => return (new, last_seen.elapsed()),
                Some(_) => last_seen = Instant::now(),
                None => {}
            }
            sleep(POLL_EVERY).await;
        }
    };
    let (has_bar, is_barless) = (bars.is_kept_by(&old.name), bars.is_barless(&old.name));
    // It is not asked, or it might give way after it has been let go on.
    if is_barless {
        bars.pause_if_empty(dir, &old.name)?;
    }
    let (new, gap) = tokio::select! {
        outcome = timeout(HANDOVER_WITHIN, succeeded) => outcome.context(
            "no other primary has taken over; that takes one which reaches the safekeepers, the \
             pageservers and a gateway, and pageservers that are not far behind",
        )?,
        never = primary::ask_for_handover(cluster, term, has_bar), if !is_barless => match never {},
        never = primary::consent_to_discard(cluster, old), if unlogged.discard_unlogged => match never {},
    };
    ensure!(new.name != old.name, "no other primary could boot, and {} leads again", old.name);
    progress(format_args!(
        "{} took over from {} in {:.2} s.",
        new.name,
        old.name,
        gap.as_secs_f64()
    ));
    Ok(new.name.clone())
}

pub async fn ask_primaries(cluster: &ClusterConfig) -> Vec<(&Member, Status)> {
    let ask = async |member| (member, status::ask(cluster, member).await.unwrap_or_default());
    futures::future::join_all(cluster.with_role(Role::Primary).map(ask)).await
}

/// Whether this is a leader that gets only pages from this release's pageservers.
pub fn leads_with_other_pages(status: &Status) -> bool {
    let ours = pageclient::protocol::PROTOCOL.version.into();
    status.state == State::Leading && status.page_protocol != Some(ours)
}

fn leader_among<'a>(primaries: &[(&'a Member, Status)]) -> Option<(&'a Member, Term)> {
    let leading = primaries.iter().filter(|(_, status)| status.state == State::Leading);
    leading.filter_map(|(member, status)| Some((*member, status.term?))).max_by_key(|it| it.1)
}

/// One node at a time, each with this program, so that it is also how a cluster is upgraded.
pub async fn restart(dir: &ClusterDir, unlogged: Unlogged) -> Result<()> {
    restart_those(dir, unlogged, |_| true).await?;
    progress("Restarted every node.");
    Ok(())
}

pub async fn restart_those(
    dir: &ClusterDir,
    unlogged: Unlogged,
    is_chosen: fn(&Member) -> bool,
) -> Result<()> {
    let mut cluster = dir.load()?;
    resume_restart(dir, &cluster, unlogged).await?;
    let is_deployed = dir.is_deployed();
    match is_deployed {
        // A store-1's directory is on its own machine.
        true => crate::preflight::check_readable(&cluster).await?,
        false => crate::preflight::check(dir, &mut cluster).await?,
    }
    unlogged.check(dir, &cluster, None).await?;
    let mut nodes = match is_deployed {
        true => services::that_run(&cluster).await?,
        false => status::ask_nodes(&cluster).await,
    };
    if let Some((member, _)) = nodes.iter().find(|(_, status)| status.state == State::Down) {
        bail!(is_down(&member.name));
    }
    for (member, _) in &nodes {
        await_caught_up(&cluster, member).await?;
    }
    // The leader is the last of the primaries, so one handover is enough.
    // If it cannot drain with new pageservers, it keeps an old replica of each shard until then.
    let is_upgrade = nodes.iter().any(|(_, status)| leads_with_other_pages(status));
    let running = Vec::from_iter(nodes.iter().map(|(member, _)| member.clone()));
    let is_kept = |member: &Member| {
        let is_replica = |it: &&Member| (it.role, it.shard) == (Role::Pageserver, member.shard);
        is_upgrade && running.iter().filter(is_replica).skip(1).last() == Some(member)
    };
    nodes.sort_by_key(|(member, status)| match is_kept(member) {
        true => (Role::Primary, true, true),
        false => (member.role, status.state == State::Leading, false),
    });
    if is_deployed && services::have_stale_gateway(&cluster).await? {
        nodes.sort_by_key(|(member, _)| member.role != Role::Gateway);
    }
    for (member, before) in nodes.into_iter().filter(|(member, _)| is_chosen(member)) {
        let member = &services::as_it_runs(&cluster, member).await?;
        if member.role == Role::Safekeeper {
            await_voters(&cluster).await?;
        }
        if before.state == State::Leading {
            await_warm_successors(&cluster).await;
        }
        if member.role == Role::Pageserver {
            // A leader of an earlier release may be unable to serve its rows without the old pageservers.
            unlogged.check(dir, &cluster, None).await?;
        }
        let mut bars = unlogged.check(dir, &cluster, Some(&member.name)).await?;
        if bars.is_barless(&member.name) {
            // An interruption may leave it paused.
            write_private(&dir.restarting_file(), member.name.as_bytes())?;
        }
        let primaries = ask_primaries(&cluster).await;
        if primaries.len() > 1
            && leader_among(&primaries).is_some_and(|it| it.0.name == member.name)
        {
            hand_over(dir, &cluster, unlogged, &mut bars).await?;
        } else if bars.is_barless(&member.name) {
            bars.pause_if_empty(dir, &member.name)?;
        }
        match is_deployed {
            true => services::restart(&cluster, member).await?,
            false => restart_node(dir, &member.name, true).await?,
        }
        await_caught_up(&cluster, member).await?;
    }
    Ok(())
}

pub fn is_down(name: &str) -> String {
    format!("{name} is down, and a restart of the others could stop the cluster; start it first")
}

/// By the roster, since a voter may be a spare or in no file, and may have gone since the last look.
async fn await_voters(cluster: &ClusterConfig) -> Result<()> {
    let deadline = Instant::now() + VOTERS_WITHIN;
    loop {
        let census = Census::take(cluster, Default::default()).await;
        let mut voters = census.roster.voters().filter_map(|it| census.roster.seat(it));
        match voters.find(|it| census.status_of(it).state != State::Up) {
            None => return Ok(()),
            Some(voter) => ensure!(Instant::now() < deadline, is_down(&voter.name)),
        }
        sleep(POLL_EVERY).await;
    }
}

async fn restart_node(dir: &ClusterDir, name: &str, answers: bool) -> Result<()> {
    write_private(&dir.restarting_file(), name.as_bytes())?;
    if !(answers && nodes::renew_gateway(dir, name).await?) {
        ask_to_stop(dir, name).await;
        nodes::end(dir, name).await?;
        progress(format_args!("Stopped {name}."));
        nodes::start(dir, name).await?;
    }
    remove_file(&dir.restarting_file())
}

/// A gateway, or a primary that leads, first lets the transactions that are under way end.
async fn ask_to_stop(dir: &ClusterDir, name: &str) {
    let processes = Processes::scan();
    let Some(node) = processes.started_with(&dir.config_file(name)) else { return };
    node.signal(Signal::SIGTERM);
    let deadline = Instant::now() + STOP_WITHIN;
    while node.is_alive() && !node.is_paused && Instant::now() < deadline {
        sleep(POLL_EVERY).await;
    }
}

/// A `restart` that was interrupted may have left one node ended, paused or half started.
async fn resume_restart(
    dir: &ClusterDir,
    cluster: &ClusterConfig,
    unlogged: Unlogged,
) -> Result<()> {
    let Ok(name) = std::fs::read_to_string(dir.restarting_file()) else { return Ok(()) };
    let nodes = cluster.members.iter().zip(status::ask_all(cluster).await);
    let down = nodes.filter(|(_, status)| status.state == State::Down);
    if down.map(|(member, _)| &member.name).eq([&name]) {
        let _bars = unlogged.check(dir, cluster, Some(&name)).await?;
        restart_node(dir, &name, false).await?;
    }
    Ok(())
}

/// Waits until the node could stand in for its peers, with all that is committed now.
async fn await_caught_up(cluster: &ClusterConfig, member: &Member) -> Result<()> {
    let goal = match member.role {
        Role::Safekeeper | Role::Pageserver => Some(status::committed_position(cluster).await?),
        _ => None,
    };
    let (mut furthest, mut moved_at) = (None, Instant::now());
    loop {
        let status = status::ask(cluster, member).await.unwrap_or_default();
        // A pageserver that waits for a split follows no log.
        let is_there = status.position() >= goal || status.state == State::Waiting;
        if !matches!(status.state, State::Down | State::CatchingUp) && is_there {
            return Ok(());
        }
        if status.position() > furthest {
            (furthest, moved_at) = (status.position(), Instant::now());
        } else if is_without_seat(cluster, member).await {
            return Ok(());
        }
        ensure!(
            moved_at.elapsed() < STALL_MAX,
            "{} does not catch up, so no more nodes are restarted",
            member.name
        );
        sleep(POLL_EVERY).await;
    }
}

/// A change of safekeepers whose command was interrupted leaves one in the file that is sent no log.
async fn is_without_seat(cluster: &ClusterConfig, member: &Member) -> bool {
    if member.role != Role::Safekeeper {
        return false;
    }
    let census = Census::take(cluster, Default::default()).await;
    census.is_confirmed() && census.roster.duty(member_id(&member.name)).is_none()
}
