//! The commands that work on a position in the log: `checkpoint` and `rows-at`.

use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use base::Lsn;
use node::{ClusterConfig, Member, Role, State};
use pageclient::PageClient;

use crate::cluster_dir::{ClusterDir, PASSABLE, ensure_dir};
use crate::{interruption, operator, output, progress, start_logging, status};

/// How long a checkpoint waits for nodes that are down: enough for a restart.
const OUTAGE_MAX: Duration = Duration::from_secs(15);

pub async fn checkpoint(dir: &ClusterDir, compact: bool) -> Result<()> {
    start_logging("error");
    let cluster = dir.load()?;
    let checkpoint = async |pages: &PageClient, position| {
        pages.checkpoint(position, compact).await?;
        if compact { reclaim(&cluster, pages).await } else { Ok(()) }
    };
    let position = until_stored(&cluster, checkpoint).await?;
    for table in status::ask_nodes(&cluster).await.iter().flat_map(|(_, it)| &it.held_back) {
        progress(format_args!("Note: {table}."));
    }
    output(position)
}

/// Gives a position that includes every commit so far, once the bucket has it.
pub async fn until_stored(
    cluster: &ClusterConfig,
    store: impl AsyncFnOnce(&PageClient, Lsn) -> Result<()>,
) -> Result<Lsn> {
    pageclient::require_same_release(cluster).await.context(
        "the pageservers are of another release; use that one's program, or stop them with \"tidemark down\" first",
    )?;
    let position = status::committed_position(cluster).await?;
    progress(format_args!("Waiting for the object store to hold all up to {position}."));
    let pages = PageClient::new(cluster);
    tokio::select! {
        outcome = store(&pages, position) => outcome.map(|()| position),
        error = lasting_outage(cluster, &[Role::Pageserver, Role::Store], OUTAGE_MAX, "a checkpoint") => Err(error),
    }
}

async fn reclaim(cluster: &ClusterConfig, pages: &PageClient) -> Result<()> {
    progress("Deleting what retention no longer needs.");
    // Retention goes by positions, and in an idle cluster the files that compaction has replaced are
    // at the newest one. Without this commit they would only stay until the next.
    let commit = async {
        let client = operator::connect(&operator::on_leader(cluster).await?, &cluster.tls).await?;
        client.batch_execute("SELECT pg_current_xact_id()").await?;
        logclient::committed_position(cluster).await
    };
    let position = match tokio::time::timeout(OUTAGE_MAX, commit).await {
        Ok(Ok(position)) => position,
        _ => {
            progress("No primary took a commit, so the replaced files stay until the next.");
            pages.applied().await?
        }
    };
    if let Some(held) = pages.reclaim(position).await? {
        progress(format_args!("A reader still holds {held}, and so all that is newer."));
    }
    Ok(())
}

/// Completes when `work` has long been impossible for want of one of `roles`. The page client would wait for ever.
pub async fn lasting_outage(
    cluster: &ClusterConfig,
    roles: &[Role],
    patience: Duration,
    work: &str,
) -> anyhow::Error {
    let (mut possible_at, mut explained_at) = (Instant::now(), Instant::now());
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let in_service = cluster.nodes().in_service();
        let nodes = in_service.ask(cluster, status::ANSWER_WITHIN).await;
        let mut awaited = nodes.iter().filter(|(member, _)| roles.contains(&member.role));
        if explained_at.elapsed() > patience
            && let Some((member, problem)) =
                awaited.find_map(|(it, status)| Some((it, status.problem.as_ref()?)))
        {
            progress(format_args!("{} says: {problem}.", member.name));
            explained_at = Instant::now();
        }
        let has_stand_in = |member: &Member| {
            let is_peer = |peer: &Member| (peer.role, peer.shard) == (member.role, member.shard);
            nodes.iter().any(|(peer, status)| is_peer(peer) && status.state != State::Down)
        };
        let mut needed = in_service.without_spares().iter().filter(|it| roles.contains(&it.role));
        match needed.find(|member| !has_stand_in(member)) {
            None => possible_at = Instant::now(),
            Some(member) if possible_at.elapsed() > patience => {
                return anyhow!(
                    "{} is down, and no other node can do its part of {work}",
                    member.name
                );
            }
            Some(_) => {}
        }
    }
}

pub async fn rows_at(dir: &ClusterDir, position: Lsn) -> Result<()> {
    start_logging("error");
    let cluster = dir.load()?;
    if let Some(oldest) = cluster.query.earliest_position.filter(|it| position < *it) {
        return Err(pageclient::Error::OutsideRetention { at: position, oldest }.into());
    }
    let mut interrupted = pin!(interruption()?);
    ensure_dir(&dir.scratch(), PASSABLE)?;
    // A primary deletes its files in the background, which would not outlast this process.
    let scratch = tempfile::tempdir_in(dir.scratch())?;
    let mut rows = tokio::select! {
        biased;
        () = &mut interrupted => return Ok(()),
        rows = postmaster::rows_at(&cluster, scratch.path(), position) => rows?,
        never = explain_wait(&cluster, position) => match never {},
    };
    tokio::select! {
        biased;
        () = &mut interrupted => {
            rows.stop().await;
            return Ok(());
        }
        url = crate::operator::admitted_at(&cluster, rows.url(), position) => output(url?)?,
    }
    progress(format_args!("Serving the rows at {position} until interrupted."));
    tokio::select! {
        biased;
        () = interrupted => {}
        outcome = rows.wait() => outcome?,
    }
    rows.stop().await;
    Ok(())
}

async fn explain_wait(cluster: &ClusterConfig, position: Lsn) -> Infallible {
    match status::committed_position(cluster).await {
        Ok(end) if end < position => {
            progress(format_args!(
                "Waiting for {position}: the log is committed only up to {end}."
            ));
        }
        Ok(_) => {}
        Err(error) => progress(format_args!("Waiting for {position}: {error:#}.")),
    }
    std::future::pending().await
}
