//! How a safekeeper on a machine of its own becomes one of a new cluster's first voters.
//!
//! An empty directory otherwise means a wiped member. So a founder takes a ticket in the bucket that
//! is given out once, and no configuration or installer, however often it is run, makes a second.
//!
//! One that came late has rejoined and left its ticket, and may take it after losing its disk. That is
//! harmless: a majority knows it by a later incarnation, so the founder counts as a disk rolled back.

use std::time::{Duration, Instant};

use anyhow::Result;
use base::Epoch;
use node::{NodeConfig, Role};
use object_store::{Error, ObjectStore, ObjectStoreExt};
use pgformat::genesis::Genesis;
use safekeeper::Memory;

use crate::restore::epoch::until_elected;

const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// Formats the safekeeper's directory if it is a founder that has never been one.
pub async fn enter(config: &NodeConfig) -> Result<()> {
    let cluster = &config.cluster;
    let safekeepers = cluster.with_role(Role::Safekeeper).map(|member| &member.name);
    let is_founder = cluster.epoch == Epoch::default() && safekeepers.eq(&cluster.founders);
    if !is_founder || safekeeper::memory(config)? != Memory::None {
        return Ok(());
    }
    tracing::info!("the directory is empty: waiting for \"tidemark deploy found\", or for a peer");
    let store = node::bucket::open(&cluster.store)?;
    let genesis = tokio::select! {
        biased;
        () = until_elected(cluster) => return Ok(()),
        genesis = await_genesis(&*store) => genesis,
    };
    if pageserver::restore::take_founders_ticket(&*store, cluster.epoch, &config.name).await? {
        let (start, bytes) = genesis.first_log();
        safekeeper::format(config, start, &bytes)?;
    }
    Ok(())
}

/// A new pageserver of a deployment may have been started before there is a database. Once that has
/// run, the genesis may be lost.
pub async fn await_database(config: &NodeConfig) -> Result<()> {
    let is_new = config.dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
    let cluster = &config.cluster;
    if is_new && !cluster.founders.is_empty() && cluster.epoch == Epoch::default() {
        let store = node::bucket::open(&cluster.store)?;
        tokio::select! {
            () = until_elected(cluster) => {}
            _ = await_genesis(&*store) => {}
        }
    }
    Ok(())
}

async fn await_genesis(store: &dyn ObjectStore) -> Genesis {
    let mut reported: Option<Instant> = None;
    loop {
        let read = async { store.get(&node::bucket::GENESIS.into()).await?.bytes().await };
        let read = read.await.map_err(anyhow::Error::from);
        match read.and_then(|encoded| Ok(Genesis::decode(&encoded)?)) {
            Ok(genesis) => return genesis,
            Err(error) if matches!(error.downcast_ref(), Some(Error::NotFound { .. })) => {}
            Err(_) if reported.is_some_and(|at| at.elapsed() < REPORT_INTERVAL) => {}
            Err(error) => {
                tracing::warn!("waiting for this cluster's database to be in the bucket: {error}");
                reported = Some(Instant::now());
            }
        }
        node::bucket::retry::pause().await;
    }
}
