//! `tidemark up`: starts the nodes that are not running, and waits for the cluster to answer.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use logclient::Census;
use logclient::protocol::member_id;
use nix::sys::signal::Signal;
use node::postgres::Postgres;
use node::processes::Processes;
use node::{ClusterConfig, Member, Role, State, Status, Tls};
use quorum::Roster;
use tokio::time::{sleep, timeout};

use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir, remove_dir, remove_file};
use crate::nodes::{self, POLL_EVERY, Started};
use crate::options::UpOptions;
use crate::restore::voters;
use crate::unlogged::Unlogged;
use crate::{access, create, interruption, maintenance, output, progress, restore, status};

/// How long the cluster may go without answering while no pageserver gets any further.
const STALL_MAX: Duration = Duration::from_secs(60);
/// Each boot that fails uses up a term, and adds to the log, which must not pass for progress.
const FAILED_BOOTS_MAX: usize = 5;
/// Once the cluster answers, how long to wait for the nodes that it can do without.
const SETTLE_MAX: Duration = Duration::from_secs(10);

pub async fn up(dir: &ClusterDir, options: &UpOptions) -> Result<()> {
    let began = Instant::now();
    let mut interrupted = pin!(interruption()?);
    let mut started = Vec::new();
    let outcome = tokio::select! {
        biased;
        () = &mut interrupted => Err(anyhow!("interrupted before the cluster was up")),
        outcome = bring_up(dir, options, &mut started) => outcome,
    };
    let url = match outcome {
        Ok(url) => url,
        Err(error) => {
            nodes::abandon(dir, &mut started).await?;
            return Err(error);
        }
    };
    progress(format_args!("The cluster is up, after {:.1} s.", began.elapsed().as_secs_f64()));
    output(url)?;
    if options.detach {
        return Ok(());
    }
    progress("Interrupt this command to stop it.");
    let told_to_stop = async {
        interrupted.await;
        let again = interruption()?;
        let bars = Unlogged::default().check_stop(dir, None).await;
        if bars.is_err() {
            progress(
                "Unlogged tables or sequences hold data. Interrupt again to discard it and stop.",
            );
            again.await;
        }
        anyhow::Ok(bars)
    };
    tokio::select! {
        told = told_to_stop => nodes::down(dir, false).await.and(told.map(drop)),
        () = watch(dir, started) => Ok(()),
    }
}

/// Returns the URL for applications.
async fn bring_up(
    dir: &ClusterDir,
    options: &UpOptions,
    started: &mut Vec<Started>,
) -> Result<String> {
    let postgres = match dir.load_if_created()? {
        Some(cluster) => Postgres::of(cluster.id)?,
        None => options.postgres()?,
    };
    options.check_settings(&postgres)?;
    ensure_dir(dir.root(), PASSABLE)?;
    let lock = dir.lock().await?;
    dir.require_finished()?;
    let mut former_settings = Default::default();
    let mut cluster = match dir.load_if_created()? {
        Some(mut cluster) => {
            progress(format_args!("Resuming the cluster in {}.", dir.root().display()));
            crate::preflight::check(dir, &mut cluster).await?;
            former_settings = cluster.stream_settings();
            adjust(dir, options, &mut cluster)?;
            cluster
        }
        None => {
            ensure!(!options.must_exist, "the cluster has been deleted meanwhile");
            progress(format_args!("Creating a cluster in {}.", dir.root().display()));
            create::create(dir, options, started).await?
        }
    };
    remove_dir(&dir.creating())?;
    for (role, count) in
        [(Role::Query, options.query_nodes), (Role::ReadReplica, options.read_replicas)]
    {
        if let Some(count) = count {
            crate::readers::resize(dir, &mut cluster, role, count as usize).await?;
        }
    }

    // A command that is interrupted while it stops the nodes leaves them paused.
    Processes::scan()
        .belonging_to(&[dir.configs()])
        .iter()
        .for_each(|it| it.signal(Signal::SIGCONT));
    let told = access::tell_nodes(dir, &cluster)?;
    restore::restore_if_lost(dir, &mut cluster, started).await?;
    nodes::start_missing(dir, &cluster, cluster.members.iter(), started).await?;
    drop(lock);

    let url = await_endpoints(&cluster, started).await?;
    access::until_taken(&cluster, &told).await?;
    if has_stale_primary(&cluster, &former_settings).await {
        progress("Restarting the primaries, one at a time.");
        maintenance::restart_those(dir, Unlogged::default(), |it| it.role == Role::Primary)
            .await
            .context("the settings are saved, and take effect when this command or \"tidemark restart\" has passed")?;
    }
    // A full disk must not stop the cluster. Without the note, a restore only asks more.
    drop(restore::home::note(dir, cluster.epoch));
    if dir.new_password_file().exists() {
        match crate::password::replace(&cluster).await {
            // Ending that transaction takes a cluster that runs.
            Err(error) if crate::password::is_locked(&error) => progress(
                "The superuser keeps its old password, since a prepared transaction holds its row. \
                 End that, and run \"tidemark up\" again.",
            ),
            // The other roles' passwords work all the same.
            Err(error) => progress(format_args!(
                "The superuser keeps its old password, and the next \"tidemark up\" tries again: {error:#}."
            )),
            Ok(()) => remove_file(&dir.new_password_file())?,
        }
    }
    Ok(url)
}

/// Returns the URL for applications.
pub async fn await_endpoints(cluster: &ClusterConfig, started: &mut [Started]) -> Result<String> {
    let url = status::oltp_url(cluster)?;
    let all_answer = async {
        await_answer(&url, &cluster.tls).await;
        let urls = cluster.with_role(Role::Query).map(|node| cluster.postgres.url(&node.address));
        let answers: FuturesUnordered<_> =
            urls.map(async |url| await_answer(&url, &cluster.tls).await).collect();
        let _ = answers.into_future().await;
        if let Some(url) = status::replica_url(cluster) {
            await_answer(&url, &cluster.tls).await;
        }
    };
    tokio::select! {
        () = all_answer => {}
        error = await_failure(cluster, started) => return Err(error),
    }
    let _ = timeout(SETTLE_MAX, settle(cluster, started)).await;
    Ok(url)
}

pub async fn await_leader(cluster: &ClusterConfig, started: &mut [Started]) -> Result<()> {
    let leads = async {
        while maintenance::leader(cluster).await.is_err() {
            sleep(POLL_EVERY).await;
        }
    };
    tokio::select! {
        () = leads => Ok(()),
        error = await_failure(cluster, started) => Err(error),
    }
}

/// Whether one runs with other settings of the change stream. One that does not say is taken to have the `former`.
async fn has_stale_primary(cluster: &ClusterConfig, former: &BTreeMap<String, String>) -> bool {
    let primaries = maintenance::ask_primaries(cluster).await;
    primaries
        .iter()
        .any(|(_, it)| *it.stream_settings.as_ref().unwrap_or(former) != cluster.stream_settings())
}

/// Only the change stream's settings, the certificate and the rules can change under load.
fn adjust(dir: &ClusterDir, options: &UpOptions, cluster: &mut ClusterConfig) -> Result<()> {
    let but_for_stream = |cluster: &ClusterConfig| {
        let mut rest = cluster.clone();
        rest.postgres.settings.retain(|name, _| !postmaster::stream::is_setting(name));
        access::set(&mut rest, None, Default::default())?;
        anyhow::Ok(toml::to_string(&rest)?)
    };
    let (before, rest_before) = (toml::to_string(cluster)?, but_for_stream(cluster)?);
    let tls = cluster.tls.clone();
    options.adjust(cluster)?;
    cluster.tls.check_may_follow(&tls)?;
    if toml::to_string(cluster)? == before {
        return Ok(());
    }
    let is_running = !Processes::scan().belonging_to(&dir.homes()).is_empty();
    ensure!(
        !is_running || but_for_stream(cluster)? == rest_before,
        "the cluster is running with other options; run \"tidemark down\" first"
    );
    dir.save(cluster)
}

async fn await_answer(url: &str, tls: &Tls) {
    let query =
        async || node::sql::connect(&url.parse()?, tls).await?.batch_execute("SELECT").await;
    while let Err(error) = query().await {
        // A verdict on the login or the query, such as on a password that its owner has changed or
        // on a stored setting, is an answer too. These say that the endpoint cannot serve yet.
        let not_yet = ["08", "57P", "58000", "58030", "XX"];
        if error.code().is_some_and(|code| !not_yet.iter().any(|it| code.code().starts_with(it))) {
            return;
        }
        sleep(POLL_EVERY).await;
    }
}

/// Completes when there is no more hope of an answer.
async fn await_failure(cluster: &ClusterConfig, started: &mut [Started]) -> anyhow::Error {
    let mut lost = Vec::new();
    let mut terms = BTreeSet::new();
    let (mut furthest, mut moved_at) = (Vec::new(), Instant::now());
    loop {
        sleep(10 * POLL_EVERY).await;
        for node in started.iter_mut() {
            if let Err(error) = node.check()
                && !lost.contains(&node.member.name)
            {
                lost.push(node.member.name.clone());
                if !can_do_without(cluster, &lost, &node.member).await {
                    return error;
                }
            }
        }

        let statuses = status::ask_all(cluster).await;
        if let Some(error) = find_rollback(cluster, &statuses).await {
            return error;
        }
        let positions: Vec<_> = statuses.iter().map(|status| status.consumed).collect();
        if positions > furthest {
            (furthest, moved_at) = (positions, Instant::now());
        }
        terms.extend(statuses.iter().filter_map(|status| status.term).max());
        if moved_at.elapsed() > STALL_MAX || terms.len() > FAILED_BOOTS_MAX {
            let complaints = cluster.members.iter().zip(statuses).filter_map(|(member, status)| {
                let problem = status
                    .problem
                    .or((status.state == State::Down).then(|| "it is down".to_owned()))?;
                Some(format!("; {}: {problem}", member.name))
            });
            return anyhow!("the cluster does not come up{}", complaints.collect::<String>());
        }
    }
}

/// There is no point in waiting if every member has answered, and lacks what a witness has seen.
async fn find_rollback(cluster: &ClusterConfig, statuses: &[Status]) -> Option<anyhow::Error> {
    let seen = statuses.iter().filter_map(Status::seen).max()?;
    statuses.iter().filter_map(|status| status.flushed).max().filter(|flushed| *flushed < seen)?;
    let census = Census::take(cluster, Roster::default()).await;
    (census.has_heard_all(|_| true) && voters::lack(&census, seen))
        .then(|| anyhow!("{}", logclient::rollback_found(seen)))
}

/// Whether enough nodes are left for the job that `member` had.
async fn can_do_without(cluster: &ClusterConfig, lost: &[String], member: &Member) -> bool {
    let mut peers = cluster.with_role(member.role).filter(|peer| peer.shard == member.shard);
    let is_any_left = peers.any(|peer| !lost.contains(&peer.name));
    if member.role != Role::Safekeeper {
        return is_any_left;
    }
    let Census { roster, .. } = Census::take(cluster, Roster::default()).await;
    match roster.seats() {
        [] => is_any_left,
        _ => roster.has_majority(|voter| lost.iter().all(|name| member_id(name) != voter)),
    }
}

/// Waits for each node to catch up, and reports those that stop instead.
async fn settle(cluster: &ClusterConfig, started: &mut [Started]) {
    for node in started {
        while status::ask(cluster, &node.member)
            .await
            .is_none_or(|status| status.state == State::CatchingUp)
        {
            if let Err(error) = node.check() {
                progress(format_args!("{error:#}."));
                break;
            }
            sleep(POLL_EVERY).await;
        }
    }
}

/// Reports nodes as they end, and completes when the whole cluster has.
async fn watch(dir: &ClusterDir, mut started: Vec<Started>) {
    while !started.is_empty() || !Processes::scan().belonging_to(&dir.homes()).is_empty() {
        sleep(25 * POLL_EVERY).await;
        started.retain_mut(|node| {
            node.check().inspect_err(|error| progress(format_args!("{error:#}."))).is_ok()
        });
    }
}
