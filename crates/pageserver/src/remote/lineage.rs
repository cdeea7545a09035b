//! Whether a manifest was made from this replica's log. A position alone does not say: after a
//! rollback that nobody noticed, the log reaches the bucket's position again with other records.

use std::sync::Arc;

use anyhow::Result;
use base::{Fingerprint, Lsn, OtherHistory};
use tokio::time::timeout;

use super::POLL_INTERVAL;
use crate::health::Concern;
use crate::manifest::Manifest;
use crate::shard::Shard;

/// The position must have been applied.
pub async fn fingerprint(shard: &Arc<Shard>, at: Lsn) -> Result<Fingerprint> {
    Ok(shard.read(move |shard, reader| Ok(shard.ledgers.at(at, reader)?.fingerprint())).await?)
}

/// Fails with [`OtherHistory`] if it was not. False if ingest has not come far enough to tell.
pub async fn is_ours(shard: &Arc<Shard>, manifest: &Manifest) -> Result<bool> {
    let (position, adopted) = (manifest.position, shard.layers().catalog.manifest.clone());
    let theirs = manifest.origin.fingerprint;
    let is_known = position == adopted.position && theirs == adopted.origin.fingerprint;
    let is_other = if is_known {
        false
    } else if position < shard.layers().oldest() {
        theirs.is_some()
    } else if timeout(POLL_INTERVAL, shard.until_applied(position)).await.is_ok() {
        // One that an earlier version wrote, or that a restore has cut back, has none.
        theirs.is_some() && theirs != Some(fingerprint(shard, position).await?)
    } else {
        // It was committed before it was read, so only a log that was rolled back can lack it.
        let committed = logclient::committed_position(&shard.config.cluster);
        match timeout(POLL_INTERVAL, committed).await {
            Ok(Ok(committed)) if committed < position => true,
            _ => return Ok(false),
        }
    };
    shard.health.update(|status| status.is_forked = is_other);
    if is_other {
        let other = OtherHistory { what: "the bucket's manifest", position };
        shard.health.report(Concern::History, other.to_string());
        return Err(other.into());
    }
    shard.health.clear(Concern::History);
    Ok(true)
}
