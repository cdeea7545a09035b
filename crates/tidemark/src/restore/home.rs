//! Whether this directory is where the cluster has been running.
//!
//! Only there does an empty directory show that a safekeeper's disk is lost. With a copy of
//! `cluster.toml`, or of the whole directory, the old machine may only be out of reach.

use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use anyhow::Result;
use base::Epoch;
use node::ClusterConfig;
use pageserver::restore::Survey;

use super::clean_stop;
use crate::cluster_dir::{ClusterDir, write_private};

/// What a copy of the directory does not share, even at the same path.
fn identity(dir: &ClusterDir) -> Result<String> {
    let root = dir.root().metadata()?;
    let born = root.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
    Ok(format!("{}-{}", root.ino(), born.unwrap_or_default().as_nanos()))
}

pub fn note(dir: &ClusterDir, epoch: Epoch) -> Result<()> {
    write_private(&dir.home_file(), format!("{} {epoch}", identity(dir)?).as_bytes())
}

/// Where there is no note, a clean stop of nodes that ran from this path shows as much.
pub fn adopt(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<()> {
    let has_run = dir.started_configs().any(|node| node.dir == dir.node_dir(&node.name));
    match !dir.home_file().exists() && has_run && clean_stop::position(dir)?.is_some() {
        true => note(dir, cluster.epoch),
        false => Ok(()),
    }
}

/// The epoch in which the cluster last ran in this very directory.
fn last_epoch(dir: &ClusterDir) -> Result<Option<Epoch>> {
    let noted = std::fs::read_to_string(dir.home_file()).unwrap_or_default();
    let epoch = noted.strip_prefix(&format!("{} ", identity(dir)?));
    Ok(epoch.and_then(|it| it.parse().ok()).map(Epoch))
}

/// A local store's bucket is in the directory, so that is its home.
pub async fn is_here(dir: &ClusterDir, survey: &Survey) -> Result<bool> {
    if survey.cluster.store.local.is_some() {
        return Ok(true);
    }
    Ok(match last_epoch(dir)? {
        // A later epoch may have been founded on another machine.
        Some(epoch) => epoch >= survey.cluster.epoch || !survey.is_founded().await?,
        None => false,
    })
}
