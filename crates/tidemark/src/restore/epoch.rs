//! A node's side of a restore: stopping if it belongs to a history that was given up, and for a
//! safekeeper, becoming a founder of the new one.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use base::{Epoch, Term};
use futures::StreamExt;
use logclient::protocol::configured_seats;
use logclient::signpost;
use node::{ClusterConfig, NodeConfig, Role};
use pageserver::archive;
use pageserver::restore::{Restore, Restores};
use quorum::Seat;
use safekeeper::Memory;
use tokio::time::sleep;

use super::{ask_safekeepers, fence};

pub(super) const WATCH_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Completes if the bucket has been restored behind this node's back. Nothing of the new epoch
/// listens to such a node, but its peers from the old one would go on taking commits with it.
///
/// A primary stops as soon as a restore has begun. The others may yet be asked for their log.
pub async fn until_superseded(cluster: &ClusterConfig, role: Role) -> anyhow::Error {
    let Ok(store) = node::bucket::open(&cluster.store) else { return std::future::pending().await };
    loop {
        let must_stop = async {
            role == Role::Primary && fence::is_closed(&*store, cluster).await.unwrap_or(false)
        };
        let (restores, must_stop) = tokio::join!(Restores::read(&*store), must_stop);
        if let Ok(restores) = restores
            && let Err(other) = cluster.epoch.require("the bucket", restores.epoch())
            && other.theirs > other.ours
        {
            return other.into();
        }
        if must_stop {
            return anyhow!(
                "a restore has begun to end epoch {}; if it was interrupted, run \"tidemark restore\" again",
                cluster.epoch
            );
        }
        sleep(WATCH_INTERVAL).await;
    }
}

/// Gets a safekeeper's directory ready, the first time that it starts in a restored cluster.
pub async fn enter(config: &NodeConfig) -> Result<()> {
    let cluster = &config.cluster;
    if cluster.epoch == Epoch::default() {
        return Ok(());
    }
    if safekeeper::epoch(config)? > Some(cluster.epoch) {
        // Otherwise the file is the old one, and the safekeeper refuses to start.
        if !has_replaced_the_disks_history(config).await? {
            return Ok(());
        }
        safekeeper::set_aside_old_epoch(config)?;
    }
    if safekeeper::memory(config)? != Memory::None {
        return Ok(());
    }
    let store = node::bucket::open(&cluster.store)?;
    let restores = loop {
        // The others do not need a founder any more, so rejoining does not wait for the store.
        let restores = tokio::select! {
            biased;
            () = until_elected(cluster) => return safekeeper::set_aside_old_epoch(config),
            restores = Restores::read(&*store) => restores,
        };
        match restores {
            Ok(restores) => break restores,
            Err(error) => tracing::warn!("{error:#}"),
        }
        sleep(RETRY_PAUSE).await;
    };
    cluster.epoch.require("the bucket", restores.epoch())?;
    found(config, restores.last().context("the bucket has not been restored")?).await
}

/// For a disk whose epoch is greater than the file's, as after a restore from a backup by a clock that
/// was behind. An old file beside an older copy of the bucket looks alike, but its epoch has had its
/// founders, and has no safekeeper running.
async fn has_replaced_the_disks_history(config: &NodeConfig) -> Result<bool> {
    let (cluster, store) = (&config.cluster, node::bucket::open(&config.cluster.store)?);
    let restores = Restores::read(&*store).await?;
    let Some(last) = restores.last().filter(|it| it.epoch == cluster.epoch) else {
        return Ok(false);
    };
    Ok(last.awaits_founder(&*store, &config.name).await? || has_elected(cluster).await)
}

async fn has_elected(cluster: &ClusterConfig) -> bool {
    ask_safekeepers(cluster).await.iter().any(|peer| peer.term > Some(Term(0)))
}

pub async fn until_elected(cluster: &ClusterConfig) {
    while !has_elected(cluster).await {
        sleep(RETRY_PAUSE).await;
    }
}

/// Makes a safekeeper a founder if it has not been one. Otherwise it will rejoin, as if wiped.
pub async fn found(config: &NodeConfig, restore: &Restore) -> Result<()> {
    safekeeper::set_aside_old_epoch(config)?;
    let store = node::bucket::open(&config.cluster.store)?;
    let are_founders = |seats: &[Seat]| seats.iter().map(|it| &it.name).eq(&restore.founders);
    let mut founders = configured_seats(&config.cluster);
    if !are_founders(&founders) {
        // A change of members leaves each node with the file that it had.
        let listed = signpost::roster(&config.cluster).await?;
        founders = listed.seats().iter().map(|(seat, _)| seat.clone()).collect();
    }
    // A later restore counts an empty directory as one that cannot vote.
    let is_admitted = async {
        Ok(are_founders(&founders)
            && restore.admit_founder(&*store, &config.name).await?
            && !fence::is_closed(&*store, &config.cluster).await?)
    };
    let (true, runs) = tokio::try_join!(is_admitted, archive::list(&*store))? else {
        return Ok(());
    };
    let (config, restore) = (config.clone(), restore.clone());
    let runtime = tokio::runtime::Handle::current();
    let format = move || {
        let log = archive::read_among(&*store, runs, restore.log_start.end..restore.position);
        let mut log = Box::pin(log?);
        let pieces = std::iter::from_fn(|| runtime.block_on(log.next()));
        safekeeper::found(&config, founders, restore.log_start, pieces)
    };
    tokio::task::spawn_blocking(format).await?
}
