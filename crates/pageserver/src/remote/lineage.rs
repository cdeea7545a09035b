//! Whether a manifest was made from this replica's log. A position alone does not say: after a
//! rollback that nobody noticed, the log reaches the bucket's position again with other records.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::{Fingerprint, LogEnd, Lsn, OtherHistory};
use bytes::Bytes;
use futures::future::join_all;
use logclient::{Chunk, LogReader, Trimmed};
use node::{NodeConfig, State, Status};
use pgformat::record::Record;
use pgformat::state::Timestamp;
use pgformat::wal::Scanner;
use tokio::time::{sleep, timeout};

use super::{POLL_INTERVAL, replicas, status_of};
use crate::archive;
use crate::health::Concern;
use crate::layer::{Layer, LayerKind};
use crate::manifest::Manifest;
use crate::shard::Shard;

/// Of the log before a manifest that nobody vouches for, about this much is read at most.
const COMPARED_BYTES: u64 = 256 << 20;

const SAFEKEEPERS_WITHIN: Duration = Duration::from_secs(10);

/// The position must have been applied.
pub async fn fingerprint(shard: &Arc<Shard>, at: Lsn) -> Result<Fingerprint> {
    Ok(shard.read(move |shard, reader| Ok(shard.ledgers.at(at, reader)?.fingerprint())).await?)
}

/// For when the manifest's fingerprint is out of reach. In another history the stripes' last changes
/// would be at other positions.
pub fn has_the_changes_of(stand_in: &Layer, lost: &Layer) -> bool {
    let last_changes = |layer: &Layer| {
        let since = stand_in.span.start.max(lost.span.start);
        let shares = layer.stripes.iter().filter(|it| it.newest > since);
        Vec::from_iter(shares.map(|it| (it.stripe, it.newest)))
    };
    last_changes(stand_in) == last_changes(lost)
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
        theirs.is_some()
            && (theirs != Some(fingerprint(shard, position).await?)
                || !is_vouched_for(shard, position).await
                    && compare(shard, manifest, adopted.position).await? == Some(false))
    } else {
        // It was committed before it was read, so only a log that was rolled back can lack it.
        let committed = logclient::committed_position(&shard.config.cluster);
        match timeout(POLL_INTERVAL, committed).await {
            Ok(Ok(committed)) if committed < position => true,
            _ => return Ok(false),
        }
    };
    announce(shard, position, is_other)?;
    Ok(true)
}

/// For a manifest that was loaded with no ledger to compare it with. The safekeepers trim only what
/// is archived, so they have their own log from before the two could have parted.
///
/// False if they no longer have it even from the manifest's position.
pub async fn check_loaded(shard: &Shard, manifest: &Manifest) -> Result<bool, OtherHistory> {
    let (position, cluster) = (manifest.position, &shard.config.cluster);
    if manifest.origin.fingerprint.is_none() {
        return Ok(true);
    }
    let ends_before = async {
        while !logclient::committed_position(cluster).await.is_ok_and(|it| it < position) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let compared = async {
        loop {
            match compare(shard, manifest, Lsn::ZERO).await {
                Ok(is_same) => return is_same,
                Err(error) => tracing::warn!("cannot compare the manifest with the log: {error:#}"),
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    let is_same = tokio::select! {
        is_same = compared => is_same,
        () = ends_before => Some(false),
    };
    is_same.map_or(Ok(false), |is_same| announce(shard, position, !is_same).map(|()| true))
}

/// Whether another replica has written or adopted a manifest that reaches so far.
async fn is_vouched_for(shard: &Shard, position: Lsn) -> bool {
    let others = replicas(shard).filter(|member| member.name != shard.config.name);
    let statuses = join_all(others.map(|member| status_of(shard, member))).await;
    let vouches =
        |it: Status| it.state == State::Up && !it.is_forked && it.archived >= Some(position);
    statuses.into_iter().flatten().any(vouches)
}

/// Whether the safekeepers' log leads to the manifest. It is known to be the same up to `from`.
/// `None` if they have trimmed it beyond the manifest.
async fn compare(shard: &Shard, manifest: &Manifest, from: Lsn) -> Result<Option<bool>> {
    let position = manifest.position;
    let Some(theirs) = manifest.origin.fingerprint else { return Ok(Some(true)) };
    let ends = manifest.layers.iter().filter(|it| it.layer.kind == LayerKind::Changes);
    let far_back = |end: &Lsn| position.bytes_since(*end) > COMPARED_BYTES;
    let mut from = ends.map(|it| it.layer.span.end).filter(far_back).fold(from, Lsn::max);
    while from < position {
        let is_same = async {
            let Some(tail) = after_last_commit(shard, from, theirs).await? else {
                return Ok(false);
            };
            anyhow::Ok(
                is_vouched_for(shard, position).await || is_archived(shard, tail..position).await?,
            )
        };
        match is_same.await {
            Ok(is_same) => return Ok(Some(is_same)),
            Err(error) => from = error.downcast::<Trimmed>()?.start,
        }
    }
    Ok((from == position).then_some(true))
}

/// `None` unless the log from `from` on has the fingerprint's last record, and its last commit if any.
async fn after_last_commit(shard: &Shard, from: Lsn, theirs: Fingerprint) -> Result<Option<Lsn>> {
    let start = LogEnd { end: from, last_record: Lsn::ZERO };
    let (mut scanner, mut commit) = (Scanner::new(shard.config.cluster.id, start), None);
    let (mut log, mut tail) = (LogReader::new(&shard.config, from), from);
    loop {
        let chunk = next_chunk(&mut log).await?;
        let mut bytes = &chunk.bytes[..];
        while let Some(record) = scanner.next(&mut bytes).transpose() {
            let Ok(record) = record else { return Ok(None) };
            if record.is_commit() {
                (commit, tail) = (Timestamp::of_commit(&Record::parse(&record)?), record.end);
            }
            if record.end >= theirs.log_end.end {
                let is_same = record.log_end() == theirs.log_end
                    && commit.is_none_or(|it| it.0 == theirs.last_commit_micros);
                return Ok(is_same.then_some(tail));
            }
        }
    }
}

/// A fingerprint says little of what follows the last commit, so that is compared with the archived
/// log, as far as the bucket has it whole.
async fn is_archived(shard: &Shard, Range { start, end }: Range<Lsn>) -> Result<bool> {
    if start == end {
        return Ok(true);
    }
    let runs = archive::unbroken_runs(archive::list(shard.bucket.store()).await?, start);
    let (mut log, mut at, mut ours) = (LogReader::new(&shard.config, start), start, Bytes::new());
    for run in runs.iter().filter(|run| run.range.end > start && run.range.start < end) {
        let Ok(archived) = run.read(shard.bucket.store()).await else { break };
        let offset = |position: Lsn| position.bytes_since(run.range.start) as usize;
        let mut theirs = &archived[offset(at)..offset(end.min(run.range.end))];
        while !theirs.is_empty() {
            if ours.is_empty() {
                ours = next_chunk(&mut log).await?.bytes;
            }
            let piece = ours.split_to(ours.len().min(theirs.len()));
            let Some(rest) = theirs.strip_prefix(&piece[..]) else { return Ok(false) };
            (theirs, at) = (rest, at + piece.len() as u64);
        }
    }
    Ok(true)
}

async fn next_chunk(log: &mut LogReader) -> Result<Chunk> {
    Ok(timeout(SAFEKEEPERS_WITHIN, log.next()).await.context("no safekeeper gives the log")??)
}

/// Whether a replica could go on from there, as far as the safekeepers say. The log must be longer.
pub async fn is_log_kept_from(config: &NodeConfig, position: Lsn) -> bool {
    next_chunk(&mut LogReader::new(config, position)).await.is_ok()
}

fn announce(shard: &Shard, position: Lsn, is_other: bool) -> Result<(), OtherHistory> {
    // One that is too old to compare may be no more than that.
    let proven_at = (is_other && position >= shard.layers().oldest()).then_some(position);
    shard.health.update(|status| (status.is_forked, status.fork_proven_at) = (is_other, proven_at));
    if is_other {
        let other = OtherHistory { what: "the bucket's manifest", position };
        shard.health.report(Concern::History, other.to_string());
        return Err(other);
    }
    shard.health.clear(Concern::History);
    Ok(())
}
