//! A clean stop: `down` puts the last of the log in the bucket, and notes where it ends.
//!
//! PostgreSQL goes on logging after a `checkpoint`, so only `down` can know that the bucket has it
//! all. The note is withdrawn before any safekeeper or primary starts again: most safekeepers may be elsewhere.

use std::io::ErrorKind;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use logclient::{Census, Directory, Trimmed, Witnesses};
use node::{ClusterConfig, NodeConfig, Role, Status, processes};
use pageserver::restore::{Survey, published};

use super::voters::{self, Disks};
use super::{archive_log, as_client, check_history, list_log};
use crate::cluster_dir::{ClusterDir, remove_file, write_private};
use crate::status;

/// Enough for an election and for ten requests in a row to a slow store.
const ARCHIVE_WITHIN: Duration = Duration::from_secs(90);

/// Ends the primaries, and archives all that is committed. Gives the end of the log.
pub async fn archive_last_log(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<Lsn> {
    let primaries = cluster.with_role(Role::Primary).flat_map(|it| dir.homes_of(&it.name));
    processes::end(&Vec::from_iter(primaries)).await?;
    // In this order, so that the safekeepers should have all that the others have seen.
    let statuses = status::ask_all(cluster).await;
    let nodes = || cluster.members.iter().zip(&statuses);
    let mut stores = nodes().filter(|(member, _)| member.role == Role::Store);
    let is_store_up = stores.all(|(_, status)| status.state != node::State::Down);
    let mut disks = Disks::read(dir, cluster);
    if is_store_up && !disks.may_have_majority(dir, cluster) {
        disks.add_listed(cluster).await;
    }
    let census = Census::take(cluster, disks.roster).await;
    let directory = Directory::of(cluster);
    directory.learn(&census.roster);
    ensure!(voters::can_commit(&census), "most safekeepers are not up");
    let awaited = census.attendance().awaited();
    ensure!(awaited.is_empty(), "{}", logclient::waiting_for(&census.roster, &awaited));
    ensure!(!statuses.iter().any(|it| it.is_forked), "the bucket is of another history");
    ensure!(is_store_up, "the store is down");
    // The other shards' manifests say nothing of the log.
    let witnesses = nodes().filter(|(member, _)| member.shard == 0);
    let archived = witnesses.filter_map(|(_, status)| status.archived).max();

    let is_vouched_for = census.attendance().is_beyond_doubt();
    let seen = statuses.iter().filter_map(Status::seen).max().unwrap_or_default();
    let runs = list_log(cluster).await?;
    let settle = async |seen: Lsn| {
        ensure!(!voters::lack(&census, seen), "the safekeepers lack the log up to {seen}");
        // Only a leader can settle what becomes of the records that the primary had under way.
        let leader = logclient::campaign_with(&as_client(cluster), Witnesses::Asked(seen)).await?;
        let end = leader.inherited().end;
        check_history(cluster, runs, end).await.map(|()| (leader, end))
    };
    let archive = async {
        let Some(start) = archived.filter(|archived| is_vouched_for && *archived > Lsn::ZERO)
        else {
            let survey = Survey::take(cluster).await?;
            let (_leader, end) = settle(seen.max(survey.furthest().await)).await?;
            return archive_the_rest(cluster, survey.reach..end, end).await.map(|()| end);
        };
        // The store may have come up on an older copy of the bucket than the pageservers know.
        let (reach, (_leader, end)) = tokio::try_join!(published(cluster), settle(seen))?;
        // That gap comes first. If it cannot be filled, nothing has shown whose bucket this is.
        if reach < start {
            let older = || format!("the bucket is an older copy, which ends at {reach}");
            archive_the_rest(cluster, reach..start, end).await.with_context(older)?;
        }
        archive_the_rest(cluster, start..end, end).await.map(|()| end)
    };
    let archived = tokio::time::timeout(ARCHIVE_WITHIN, archive).await;
    archived.ok().with_context(|| format!("that took more than {ARCHIVE_WITHIN:?}"))?
}

/// A pageserver is still uploading, and the safekeepers trim what it has.
async fn archive_the_rest(cluster: &ClusterConfig, mut rest: Range<Lsn>, end: Lsn) -> Result<()> {
    while let Err(error) = archive_log(cluster, rest.clone(), end).await {
        ensure!(error.is::<Trimmed>(), error);
        let reach = Survey::take(cluster).await?.reach.min(rest.end);
        ensure!(reach > rest.start, error);
        rest.start = reach;
    }
    Ok(())
}

/// No safekeeper may be running.
pub fn note(dir: &ClusterDir, position: Lsn) -> Result<()> {
    write_private(&dir.stopped_file(), position.to_string().as_bytes())
}

pub fn withdraw(dir: &ClusterDir) -> Result<()> {
    remove_file(&dir.stopped_file())
}

/// For a node of a cluster on this machine, which may have been started by hand.
pub fn withdraw_for(config: &NodeConfig) -> Result<()> {
    let Some(root) = config.dir.ancestors().nth(2) else { return Ok(()) };
    let dir = ClusterDir::at(root)?;
    let is_noted = dir.node_dir(&config.name) == config.dir && dir.stopped_file().exists();
    if is_noted { withdraw(&dir) } else { Ok(()) }
}

/// The note knows only of this directory. The cluster may have gone on from another, as on a new machine.
pub async fn require_still_at(cluster: &ClusterConfig, end: Lsn) -> Result<()> {
    let (survey, nodes) = tokio::join!(Survey::take(cluster), status::ask_nodes(cluster));
    // One that is started in this directory withdraws the note.
    let is_running = nodes.iter().any(|(member, it)| {
        matches!(member.role, Role::Safekeeper | Role::Primary) && it.state != node::State::Down
    });
    let survey = survey?;
    ensure!(
        !is_running && survey.cluster.epoch <= cluster.epoch && survey.reach <= end,
        "the cluster was stopped here at {end}, and has since gone on elsewhere; run this there, or \
         give --config a running node's configuration"
    );
    Ok(())
}

/// Where the log ends, if the cluster was stopped cleanly and has not run since.
pub fn position(dir: &ClusterDir) -> Result<Option<Lsn>> {
    let path = dir.stopped_file();
    match std::fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => Ok(text.with_context(|| format!("cannot read {}", path.display()))?.parse().ok()),
    }
}
