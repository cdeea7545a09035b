//! Tells the safekeepers how much log they may drop. Shard 0's uploader does so for all shards.
//!
//! The position comes only from manifests, and this replica's moves only by a conditional write
//! that succeeded. A deposed uploader therefore cannot let anything be trimmed. The archived log is read
//! back first, since it is about to be the only copy.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use futures::future::join_all;
use logclient::protocol::{Call, LogCall, Room};
use logclient::{ArchiveReporter, Directory, Link, LogReader};
use node::Role;
use pgformat::wal::SEGMENT_BYTES;
use tokio::time::timeout;

use super::{POLL_INTERVAL, all_manifests, status_of};
use crate::retention::Place;
use crate::shard::Shard;
use crate::{repair, split};

/// A replica that is catching up holds back this much log at most. Without that, a slow store
/// could have the log after each manifest trimmed before the replica had loaded that manifest.
const HELD_BACK_BYTES_MAX: u64 = 4 << 30;

const ROOM_WAIT_MAX: Duration = Duration::from_secs(1);

pub async fn run(shard: &Arc<Shard>) -> Result<Infallible> {
    if shard.number != 0 {
        return std::future::pending().await;
    }
    let safekeepers = ArchiveReporter::new(&shard.config);
    let mut confirmed = first_unchecked(shard).await;
    loop {
        let manifests = all_manifests(shard).await?;
        let needed = split::log_needed_from(shard, &manifests).await;
        let published = manifests.iter().map(|it| it.position).fold(needed, Lsn::min);
        if confirmed < published {
            match repair::confirm_log(shard, confirmed..published).await {
                Ok(()) => confirmed = published,
                Err(error) => {
                    tracing::warn!("cannot check the archived log: {error:#}");
                    tokio::time::sleep(POLL_INTERVAL).await;
                    continue;
                }
            }
        }
        let cluster = &shard.config.cluster;
        let nodes = match manifests[0].planned() {
            Some(split) => cluster.nodes().after(&split.into),
            None => cluster.nodes().in_service(),
        };
        let pageservers = nodes.with_role(Role::Pageserver);
        let statuses = join_all(pageservers.iter().map(|member| status_of(shard, member))).await;
        let consumed = statuses.into_iter().flatten().map(|it| it.consumed.unwrap_or(Lsn::ZERO));
        let floor = Lsn(published.0.saturating_sub(HELD_BACK_BYTES_MAX));
        let free = shard.log_holds.free_before(Place::Safekeepers, published, cluster.epoch);
        let wished = consumed.fold(free, Lsn::min).max(floor);
        let is_too_much =
            published.bytes_since(wished) >= SEGMENT_BYTES && is_room_short(shard).await;
        safekeepers.report(if is_too_much { published } else { wished });
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Whoever is behind can go on from the bucket, so no log is kept for it at the cost of writers.
async fn is_room_short(shard: &Shard) -> bool {
    let ask = async |mut link: Link| {
        let call = Call::Log(LogCall::Room);
        timeout(ROOM_WAIT_MAX, link.call::<Room>(&call, ROOM_WAIT_MAX)).await.ok()?.ok()
    };
    let rooms = join_all(Directory::of(&shard.config.cluster).links().into_iter().map(ask)).await;
    rooms.into_iter().flatten().any(|room| room.slow_from <= shard.applied())
}

/// The safekeepers know how far earlier uploaders came. If all have forgotten that, it is where their
/// log begins, since nothing before it could be put back.
async fn first_unchecked(shard: &Shard) -> Lsn {
    let safekeepers = shard.config.cluster.nodes().with_role(Role::Safekeeper);
    let statuses = join_all(safekeepers.iter().map(|member| status_of(shard, member))).await;
    if let Some(told) = statuses.into_iter().flatten().filter_map(|it| it.archived).max() {
        return told;
    }
    let first = LogReader::new(&shard.config, Lsn::ZERO).next().await;
    first.map_or_else(|trimmed| trimmed.start, |chunk| chunk.start)
}
