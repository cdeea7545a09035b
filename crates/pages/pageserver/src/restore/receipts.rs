//! What the bucket remembers of backups, in `epochs/backups`.
//!
//! A backup may replace an earlier one only if the cluster's history goes on from it. Epochs and
//! positions do not show that, since a cluster that has gone back uses them again, and the log expires.
//! So each backup leaves a receipt in the bucket. A bucket that goes back loses the later receipts with
//! the later log, and a restore strikes out those whose log it gives up.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use base::Lsn;
use bytes::Bytes;
use node::ClusterConfig;
use object_store::path::Path;
use object_store::{ObjectStore, PutMode};
use serde::{Deserialize, Serialize};

use super::record::{get, put};
use crate::{archive, witness};

const KEY: &str = "epochs/backups";
const EXPORT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    id: u64,
    /// Where the backup ends.
    position: Lsn,
}

/// Oldest first. In a backup, the last is its own.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    backups: Vec<Receipt>,
    /// The Unix time at which a backup was last completed. It is only for the alert.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    completed_at: Option<u64>,
}

impl Receipts {
    /// A damaged record counts as empty, which proves nothing.
    pub async fn read(store: &dyn ObjectStore) -> Result<(Receipts, PutMode)> {
        Ok(match get(store, KEY).await? {
            None => (Receipts::default(), PutMode::Create),
            Some((bytes, version)) => {
                (serde_json::from_slice(&bytes).unwrap_or_default(), PutMode::Update(version))
            }
        })
    }

    pub async fn add(store: &dyn ObjectStore, position: Lsn) -> Result<Receipts> {
        let receipt = Receipt { id: rand::random(), position };
        Receipts::change(store, |all| all.backups.push(receipt)).await
    }

    pub async fn note_completion(store: &dyn ObjectStore) -> Result<()> {
        let now = UNIX_EPOCH.elapsed()?.as_secs();
        Receipts::change(store, |all| all.completed_at = Some(now)).await.map(drop)
    }

    /// Keeps that time in this process's metrics.
    pub async fn export_time(store: Arc<dyn ObjectStore>) {
        let help = "The Unix time at which a backup was last completed, or 0";
        let gauge = prometheus::register_int_gauge!("tidemark_last_backup_seconds", help);
        let gauge = gauge.expect("the name is unique");
        loop {
            if let Ok((Receipts { completed_at: Some(time), .. }, _)) =
                Receipts::read(&*store).await
            {
                gauge.set(time.cast_signed());
            }
            tokio::time::sleep(EXPORT_INTERVAL).await;
        }
    }

    pub async fn strike_out_after(store: &dyn ObjectStore, position: Lsn) -> Result<()> {
        Receipts::change(store, |all| all.backups.retain(|it| it.position <= position))
            .await
            .map(drop)
    }

    /// A bucket that has gone back may have kept its receipts. They must go before its log gets that far again.
    pub async fn strike_out_unreached(cluster: &ClusterConfig) -> Result<()> {
        let store = node::bucket::open(&cluster.store)?;
        let (Receipts { backups: mut unreached, .. }, _) = Receipts::read(&*store).await?;
        if !unreached.is_empty() {
            let published = super::published(cluster).await?;
            unreached.retain(|it| it.position > published);
        }
        if !unreached.is_empty() {
            let archived = witness::end_of(&archive::list(&*store).await?);
            unreached.retain(|it| it.position > archived);
            Receipts::change(&*store, |all| all.backups.retain(|it| !unreached.contains(it)))
                .await?;
        }
        Ok(())
    }

    async fn change(store: &dyn ObjectStore, edit: impl Fn(&mut Receipts)) -> Result<Receipts> {
        loop {
            let (found, mode) = Receipts::read(store).await?;
            let mut next = found.clone();
            edit(&mut next);
            if next == found || put(store, KEY, next.object().1.into(), mode).await? {
                return Ok(next);
            }
        }
    }

    pub fn has_that_of(&self, backup: &Receipts) -> bool {
        backup.backups.last().is_some_and(|its_own| self.backups.contains(its_own))
    }

    pub fn object(&self) -> (Path, Bytes) {
        (KEY.into(), serde_json::to_vec(self).expect("it is plain data").into())
    }
}
