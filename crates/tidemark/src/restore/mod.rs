//! `tidemark restore`, and what `up` does when most safekeepers' disks are gone.
//!
//! `docs/restore.md` says when to use it, and why two histories never mix.

pub mod clean_stop;
mod copy;
pub mod epoch;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::Lsn;
use clap::Args;
use futures::future::{join_all, try_join_all};
use node::{ClusterConfig, Member, NodeConfig, Role, State, Status, processes};
use pageserver::archive;
use pageserver::restore::{Restore, Survey};
use safekeeper::Memory;

use crate::cluster_dir::ClusterDir;
use crate::nodes::{self, Started};
use crate::{output, progress, start_logging, status};

/// For all that a surviving safekeeper has beyond the bucket.
const SALVAGE_WITHIN: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct RestoreOptions {
    /// Only say which position can be reached
    #[arg(long)]
    dry_run: bool,
    /// Restore a cluster on other machines, given any of its nodes' configuration
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    copy: copy::CopyOptions,
}

pub async fn restore(dir: &ClusterDir, options: RestoreOptions) -> Result<()> {
    start_logging("error");
    let elsewhere = options.config.map(|file| NodeConfig::load(&file)).transpose()?;
    let position = match (elsewhere.map(|node| node.cluster), options.copy.to) {
        (source, Some(target)) => {
            copy::run(dir, source, target, options.copy, options.dry_run).await?
        }
        (Some(cluster), None) => restore_elsewhere(&cluster, options.dry_run).await?,
        (None, None) => {
            let mut started = Vec::new();
            let outcome = restore_here(dir, options.dry_run, &mut started).await;
            nodes::abandon(dir, &mut started).await?;
            outcome?
        }
    };
    output(position)
}

async fn restore_elsewhere(cluster: &ClusterConfig, dry_run: bool) -> Result<Lsn> {
    let survey = Survey::take(cluster).await?;
    let reach = reach_with_survivors(&survey).await?;
    if dry_run {
        return Ok(reach);
    }
    let Restore { epoch, position, .. } = salvage(survey, reach).await?.restore().await?;
    progress(format_args!(
        "Restored to {position}. Set \"epoch = {epoch}\" under [cluster] in every node's \
         configuration, and start them all. Nodes without it stop."
    ));
    Ok(position)
}

async fn restore_here(dir: &ClusterDir, dry_run: bool, started: &mut Vec<Started>) -> Result<Lsn> {
    let mut cluster = dir.load()?;
    let _lock = dir.lock().await?;
    let survivors = survivors(dir, &cluster);
    ensure!(
        !is_majority(&cluster, survivors.len()),
        "most safekeepers still have their disks, so nothing is lost; \"tidemark up\" resumes the cluster"
    );
    if !dry_run {
        processes::end(&dir.homes()).await?;
    }
    let helpers = cluster.with_role(Role::Store).chain(survivors);
    nodes::start_missing(dir, &cluster, helpers, started).await?;
    for node in started.iter_mut() {
        match node.await_answer(&cluster).await {
            Err(error) if node.member.role == Role::Safekeeper => {
                progress(format_args!("{error:#}."))
            }
            outcome => outcome?,
        }
    }
    let survey = Survey::take(&cluster).await?;
    let reach = reach_with_survivors(&survey).await?;
    if dry_run {
        return Ok(reach);
    }
    let position = begin_epoch(dir, &mut cluster, salvage(survey, reach).await?).await?;
    progress(format_args!("Restored to {position}. \"tidemark up\" starts the cluster."));
    Ok(position)
}

/// For `up`, which holds the lock. It restores only what is known to lose nothing.
pub async fn restore_if_lost(
    dir: &ClusterDir,
    cluster: &mut ClusterConfig,
    started: &mut Vec<Started>,
) -> Result<()> {
    if is_majority(cluster, survivors(dir, cluster).len()) {
        return Ok(());
    }
    let refusal = |why: &str| {
        format!(
            "most safekeepers have lost their disks and {why}, so the bucket may lack the last \
             commits; bring the disks back, or run \"tidemark restore\", which says how far it reaches"
        )
    };
    let stopped_at = clean_stop::position(dir)?;
    let stopped_at = stopped_at.with_context(|| refusal("the cluster was not stopped cleanly"))?;
    progress(format_args!("Restoring from the bucket, to where it stopped, {stopped_at}."));
    processes::end(&dir.homes()).await?;
    start_store(dir, cluster, started).await?;
    let survey = Survey::take(cluster).await?;
    if survey.reach != stopped_at {
        bail!(refusal(&format!("the bucket ends at {}, not {stopped_at}", survey.reach)));
    }
    begin_epoch(dir, cluster, survey).await.map(drop)
}

async fn start_store(
    dir: &ClusterDir,
    cluster: &ClusterConfig,
    started: &mut Vec<Started>,
) -> Result<()> {
    nodes::start_missing(dir, cluster, cluster.with_role(Role::Store), started).await?;
    for store in started {
        store.await_answer(cluster).await?;
    }
    Ok(())
}

async fn begin_epoch(dir: &ClusterDir, cluster: &mut ClusterConfig, survey: Survey) -> Result<Lsn> {
    let restore = survey.restore().await?;
    cluster.epoch = restore.epoch;
    dir.save(cluster)?;
    // Should the disks be lost again before they are used, `up` can do all this once more.
    clean_stop::note(dir, restore.position)?;
    let found = async |member: &Member| {
        processes::end(&dir.homes_of(&member.name)).await?;
        nodes::ensure_node_dir(dir, member)?;
        epoch::found(&dir.node_config(cluster, &member.name), &restore).await
    };
    try_join_all(cluster.with_role(Role::Safekeeper).map(found)).await?;
    Ok(restore.position)
}

/// The safekeepers whose disks are not known to be lost. A damaged one is left to say so itself.
fn survivors<'a>(dir: &ClusterDir, cluster: &'a ClusterConfig) -> Vec<&'a Member> {
    let remembers = |member: &&Member| {
        let memory = safekeeper::memory(&dir.node_config(cluster, &member.name));
        !matches!(memory, Ok(Memory::None | Memory::Rejoining))
    };
    cluster.with_role(Role::Safekeeper).filter(remembers).collect()
}

/// A safekeeper that is left may have committed log that the bucket lacks.
async fn reach_with_survivors(survey: &Survey) -> Result<Lsn> {
    let statuses = ask_safekeepers(&survey.cluster).await;
    ensure!(
        !can_commit(&survey.cluster, &statuses),
        "most safekeepers are up, so nothing is lost and there is nothing to restore"
    );
    let reach = statuses.iter().filter_map(|status| status.commit).fold(survey.reach, Lsn::max);
    progress(format_args!("The bucket holds the database up to {}.", survey.reach));
    if reach > survey.reach {
        progress(format_args!("A safekeeper that is left has more, up to {reach}."));
    }
    progress(format_args!("A restore reaches {reach}, and gives up whatever was committed later."));
    Ok(reach)
}

/// Brings the bucket's log up to `reach`.
async fn salvage(survey: Survey, reach: Lsn) -> Result<Survey> {
    if reach == survey.reach {
        return Ok(survey);
    }
    let cluster = &survey.cluster;
    let upload = archive_log(cluster, survey.reach..reach);
    let uploaded = tokio::time::timeout(SALVAGE_WITHIN, upload).await;
    uploaded.unwrap_or_else(|elapsed| Err(elapsed.into())).context(
        "cannot save the log of the safekeeper that is left; to do without it, take its disk away",
    )?;
    Survey::take(cluster).await
}

async fn archive_log(cluster: &ClusterConfig, range: std::ops::Range<Lsn>) -> Result<()> {
    archive::upload(&*node::bucket::open(&cluster.store)?, &as_client(cluster), range).await
}

/// This command, as the safekeepers' clients want to be told of it.
fn as_client(cluster: &ClusterConfig) -> NodeConfig {
    NodeConfig { name: "tidemark".to_owned(), dir: PathBuf::new(), cluster: cluster.clone() }
}

/// Those that answer.
async fn ask_safekeepers(cluster: &ClusterConfig) -> Vec<Status> {
    let ask = |member| status::ask(cluster, member);
    join_all(cluster.with_role(Role::Safekeeper).map(ask)).await.into_iter().flatten().collect()
}

fn can_commit(cluster: &ClusterConfig, safekeepers: &[Status]) -> bool {
    is_majority(cluster, safekeepers.iter().filter(|status| status.state == State::Up).count())
}

fn is_majority(cluster: &ClusterConfig, safekeepers: usize) -> bool {
    safekeepers > cluster.with_role(Role::Safekeeper).count() / 2
}
