//! Whether a manifest was made from this replica's log. A position alone does not say: after a
//! rollback that nobody noticed, the log reaches the bucket's position again with other records.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::{Fingerprint, LogEnd, Lsn, OtherHistory, TailHash};
use itertools::Itertools;
use logclient::{Chunk, LogReader, Trimmed};
use node::NodeConfig;
use pageclient::Stripe;
use pgformat::record::Record;
use pgformat::state::Timestamp;
use pgformat::wal::{SEGMENT_BYTES, Scanner};
use tokio::time::{sleep, timeout};

use super::POLL_INTERVAL;
use crate::archive::{self, Compared, TaggedRun};
use crate::health::Concern;
use crate::layer::{Layer, LayerKind};
use crate::ledger::Landmark;
use crate::manifest::Manifest;
use crate::shard::Shard;

/// Of the log before a manifest that was loaded, about this much is read, unless it has no commit.
const COMPARED_BYTES: u64 = 256 << 20;

const ARCHIVE_WITHIN: Duration = Duration::from_secs(60);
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
    let (ours, theirs) = (last_changes(stand_in), last_changes(lost));
    if !lost.stripes.iter().any(|share| share.is_stub()) {
        return ours == theirs;
    }
    let by_relation = |last: Vec<(Stripe, Lsn)>| {
        last.into_iter().map(|(stripe, newest)| (stripe.relation, newest)).into_grouping_map().max()
    };
    by_relation(ours) == by_relation(theirs)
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
        match theirs {
            Some(theirs) => !theirs.agrees_with(fingerprint(shard, position).await?),
            None if manifest.origin.owner.is_none() => !has_our_log(shard, position).await?,
            None => false,
        }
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
pub async fn check_loaded(shard: &Arc<Shard>, manifest: &Manifest) -> Result<bool, OtherHistory> {
    let (position, cluster) = (manifest.position, &shard.config.cluster);
    if manifest.origin.fingerprint.is_none()
        && (manifest.origin.owner.is_some() || manifest.layers.is_empty())
    {
        return Ok(true);
    }
    let ends_before = async {
        while !logclient::committed_position(cluster).await.is_ok_and(|it| it < position) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let compared = async {
        loop {
            match compare(shard, manifest).await {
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

/// Whether the safekeepers' log leads to the manifest. `None` if they have trimmed it beyond that.
async fn compare(shard: &Arc<Shard>, manifest: &Manifest) -> Result<Option<bool>> {
    let position = manifest.position;
    let Some(theirs) = manifest.origin.fingerprint else {
        return has_our_log(shard, position).await.map(Some);
    };
    let ends = manifest.layers.iter().filter(|it| it.layer.kind == LayerKind::Changes);
    let far_back = |end: &Lsn| position.bytes_since(*end) > COMPARED_BYTES;
    let mut from = ends.map(|it| it.layer.span.end).filter(far_back).max().unwrap_or_default();
    let ledger = shard.read(move |shard, reader| shard.ledgers.at(position, reader)).await;
    let landmarks = match ledger {
        Ok(ledger) => ledger.landmarks.clone(),
        Err(_) if shard.health.losses.problem().is_some() => Vec::new(),
        Err(error) => return Err(error.into()),
    };
    // The histories may have parted anywhere after the last commit.
    if landmarks.first().is_some_and(|it| it.end.0 <= from.0 + SEGMENT_BYTES) {
        from = Lsn::ZERO;
    }
    while from < position {
        match leads_to(shard, from, theirs, &landmarks).await {
            Ok(is_same) => return Ok(Some(is_same)),
            Err(error) => from = error.downcast::<Trimmed>()?.start,
        }
    }
    Ok((from == position).then_some(true))
}

/// Of those beyond the manifest, with their tags.
#[derive(Default)]
pub struct ComparedRuns {
    /// The one that last showed that log to be ours.
    proof: Option<TaggedRun>,
    bare: Vec<TaggedRun>,
}

/// Compares the runs that the bucket has beyond a manifest with the safekeepers' log. Only the first
/// shard writes what two histories with equal manifests could differ in.
pub async fn check_log_beyond(shard: &Shard, published: Lsn) -> Result<()> {
    if shard.number != 0 {
        return Ok(());
    }
    let (bucket, epoch) = (&shard.bucket, shard.config.cluster.epoch);
    let listed =
        bucket.until_answered(|| archive::list_from(bucket.store(), epoch, published)).await;
    // One run with a commit of ours is proof enough, so a long round's are not all read back.
    let ComparedRuns { proof, bare } = &mut *bucket.compared_runs.lock().await;
    bare.retain(|(run, _)| run.range.start >= published);
    bucket.own_bare_runs.lock().retain(|run| run.range.start >= published);
    if proof.as_ref().is_some_and(|it| listed.contains(it)) {
        return Ok(());
    }
    for (run, tag) in listed {
        // A long statement has no commit for many runs, and each of them takes a look.
        let is_compared = tag.is_some() && bare.iter().any(|it| it.0 == run && it.1 == tag);
        if is_compared || bucket.own_bare_runs.lock().contains(&run) {
            continue;
        }
        let compare = async {
            // It was committed before it was archived, so only another history's log can be shorter.
            let end = logclient::committed_position(&shard.config.cluster);
            let end = timeout(POLL_INTERVAL, end).await.ok().and_then(Result::ok);
            let end = end.unwrap_or(Lsn::MAX);
            ensure!(run.range.end <= end, run.of_another_history());
            archive::compare(bucket.store(), &shard.config, &run, end).await
        };
        let compared = tokio::select! {
            compared = compare => compared,
            never = blame_silent_safekeepers(shard) => match never {},
        };
        match compared {
            Ok(Compared::Ours) => {
                *proof = Some((run, tag));
                break;
            }
            Ok(Compared::Bare) => bare.push((run, tag)),
            Ok(Compared::Unread) => {}
            Err(error) => {
                shard.health.report(Concern::Upload, format!("cannot upload: {error:#}"));
                return Err(error);
            }
        }
    }
    Ok(())
}

/// A write to the store waits for the comparison, and would else be taken for a request that has no answer.
async fn blame_silent_safekeepers(shard: &Shard) -> Infallible {
    loop {
        tokio::time::sleep(SAFEKEEPERS_WITHIN).await;
        if let Err(error) = logclient::committed_position(&shard.config.cluster).await {
            let problem = format!("uploads wait for the safekeepers: {error}");
            return shard.health.keep_reporting(Concern::Safekeepers, problem).await;
        }
    }
}

/// As [`check_log_beyond`], but a shard needs an uploader even when no safekeeper answers.
pub async fn check_log_to_claim(shard: &Shard, published: Lsn) -> Result<()> {
    match timeout(SAFEKEEPERS_WITHIN, check_log_beyond(shard, published)).await {
        Ok(Err(error)) if error.is::<OtherHistory>() => Err(error),
        _ => Ok(()),
    }
}

/// For a manifest of a release that wrote no owner and no fingerprint. A copy's bucket has the same genesis.
async fn has_our_log(shard: &Shard, end: Lsn) -> Result<bool> {
    let store = shard.bucket.store();
    let check = archive::check_history(
        &shard.bucket.store,
        &shard.config,
        archive::list(store).await?,
        end,
    );
    match timeout(ARCHIVE_WITHIN, check).await.context("the archived log could not be compared")? {
        Err(error) if error.is::<OtherHistory>() => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

/// Whether the log from `from` on gives the fingerprint. If no commit is in it, what came before is
/// taken from the loaded layers or, where those have expired, from a landmark.
async fn leads_to(
    shard: &Arc<Shard>,
    from: Lsn,
    theirs: Fingerprint,
    landmarks: &[Landmark],
) -> Result<bool> {
    let start = LogEnd { end: from, last_record: Lsn::ZERO };
    let mut scanner = Scanner::new(shard.config.cluster.id, start);
    let (mut log, oldest) = (LogReader::new(&shard.config, from), shard.layers().oldest());
    let landmark = landmarks.iter().find(|it| (from..oldest).contains(&it.end));
    let base = landmark.map_or(from.max(oldest), |it| it.end);
    let (mut commit, mut tail) = (None, TailHash::default());
    let log_end = 'log: loop {
        let chunk = next_chunk(&mut log).await?;
        let mut bytes = &chunk.bytes[..];
        while let Some(record) = scanner.next(&mut bytes).transpose() {
            let Ok(record) = record else { return Ok(false) };
            if record.is_commit() {
                commit = Timestamp::of_commit(&Record::parse(&record)?);
                tail = TailHash::default();
            } else if commit.is_some() || record.end > base {
                tail = tail.and(TailHash::of_record(record.end, record.checksum()));
            }
            if record.end >= theirs.log_end.end {
                break 'log record.log_end();
            }
        }
    };
    let ours = match (commit, landmark) {
        (Some(Timestamp(last_commit_micros)), _) => {
            Fingerprint { last_commit_micros, tail: Some(tail), ..theirs }
        }
        (None, _) if landmarks.iter().any(|it| it.is_commit() && it.end > from) => {
            return Ok(false);
        }
        (None, Some(before)) => Fingerprint { tail: Some(before.tail.and(tail)), ..theirs },
        (None, None) => match fingerprint(shard, base).await {
            Ok(before) => Fingerprint { tail: before.tail.map(|it| it.and(tail)), ..before },
            // A lost layer that only the past needs must not keep the shard down.
            Err(_) if shard.health.losses.problem().is_some() => theirs,
            Err(error) => return Err(error),
        },
    };
    Ok(theirs.agrees_with(Fingerprint { log_end, next_xid: theirs.next_xid, ..ours }))
}

/// The same with no layers to go by. Log that the safekeepers have trimmed counts as the same.
pub async fn may_lead_to(config: &NodeConfig, theirs: Fingerprint) -> Result<bool> {
    let mut from = Lsn::ZERO;
    'anew: while from < theirs.log_end.end {
        let start = LogEnd { end: from, last_record: Lsn::ZERO };
        let mut scanner = Scanner::new(config.cluster.id, start);
        let (mut log, mut ours) = (LogReader::new(config, from), theirs);
        loop {
            let chunk = match log.next().await {
                Ok(chunk) => chunk,
                Err(Trimmed { start, .. }) => {
                    from = start;
                    continue 'anew;
                }
            };
            let mut bytes = &chunk.bytes[..];
            while let Some(record) = scanner.next(&mut bytes)? {
                if record.is_commit()
                    && let Some(Timestamp(micros)) = Timestamp::of_commit(&Record::parse(&record)?)
                {
                    ours.last_commit_micros = micros;
                }
                if record.end >= theirs.log_end.end {
                    return Ok(theirs == Fingerprint { log_end: record.log_end(), ..ours });
                }
            }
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
