//! Whether the archived log is the safekeepers', and how a command adds to it only then.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backon::Retryable;
use base::{ClusterId, LogEnd, Lsn, OtherHistory};
use bytes::Bytes;
use futures::future::try_join_all;
use logclient::{LogReader, Trimmed};
use node::NodeConfig;
use node::bucket::retry;
use object_store::ObjectStore;
use object_store::path::Path;
use pgformat::wal::Scanner;

use super::{DOWNLOADS_MAX, Run, TaggedRun, list, list_from, upload_with};
use crate::health::Health;
use crate::manifest::Manifest;
use crate::remote::staged::{Gone, Staged};
use crate::remote::{Bucket, lineage};
use crate::restore::first_manifest;
use crate::witness;

const WRITE_ATTEMPTS: usize = 3;

/// Of the runs that tell a bucket's history, no further one is read after so much.
const COMPARED_BYTES: u64 = 16 << 20;
const COMPARED_FROM_RUN_WITHIN: Duration = Duration::from_secs(2);

/// Copies committed log from the safekeepers, for a command. The range begins and ends where records do.
/// Only a bucket gets it whose log reaches the range, and is the safekeepers' as far as `end`.
pub async fn upload(config: &NodeConfig, range: Range<Lsn>, end: Lsn) -> Result<()> {
    let bucket = &Bucket::open(&config.cluster.store, 0, Arc::new(Health::new()))?;
    let (store, start) = (bucket.store(), range.start);
    // Each run has its own look, so what has been compared, or was written here, is not read again.
    let compared = &tokio::sync::Mutex::new(None::<(Arc<Manifest>, Vec<TaggedRun>)>);
    let written = &parking_lot::Mutex::new(Vec::<Path>::new());
    let look = || async move {
        let stored = bucket.manifest(0).await?;
        let published = stored.manifest.position;
        // A day's runs take many requests to list, and those beyond the manifest nearly always do.
        let last = list_from(store, config.cluster.epoch, published).await?;
        let mut runs = Vec::from_iter(last.iter().map(|(run, _)| run.clone()));
        if witness::end_of(&runs).max(published) < start {
            runs = list(store).await?;
        }
        let reach = witness::end_of(&runs).max(published);
        ensure!(
            reach >= start || reach == Lsn::ZERO,
            "the bucket is an older copy, which ends at {reach}"
        );
        let mut compared = compared.lock().await;
        if let Some((manifest, known)) = &*compared
            && *manifest == stored.manifest
            && last.iter().all(|it| known.contains(it) || written.lock().contains(&it.0.path))
        {
            return Ok(stored);
        }
        runs.retain(|run| !written.lock().contains(&run.path));
        match runs.is_empty() {
            true => check_manifest(config, &stored.manifest, end).await?,
            false => check_history(&bucket.store, config, runs, end).await?,
        }
        *compared = Some((stored.manifest.clone(), last));
        Ok(stored)
    };
    let put = |path: Path, bytes: Vec<u8>, room| async move {
        let (bytes, _room) = (Bytes::from(bytes), room);
        let attempt = || async {
            let staged = Staged::put(bucket, bytes.clone()).await?;
            let copied = async {
                staged.check(look).await?;
                written.lock().push(path.clone());
                anyhow::Ok(staged.copy_to(&path).await??)
            };
            let copied = copied.await;
            let (found, ()) = tokio::join!(node::bucket::get(store, &path), staged.delete());
            copied?;
            ensure!(found?.as_ref() == Some(&bytes), Gone);
            anyhow::Ok(())
        };
        let mut losses = 0;
        let may_pass = |error: &anyhow::Error| {
            // An uploader sweeps what others have staged.
            losses += usize::from(error.is::<Gone>());
            error.is::<object_store::Error>() || error.is::<Gone>() && losses < WRITE_ATTEMPTS
        };
        let written = attempt.retry(retry::pauses()).when(may_pass).await;
        written.with_context(|| format!("cannot write {path} in the bucket"))
    };
    upload_with(config, range, &[], |_| {}, put).await
}

/// For those that have no manifest of their own by which to know the bucket. Fails if the last of its
/// `runs` before `end` differ from the safekeepers' log, as far as those still have it.
pub async fn check_history(
    store: &Arc<dyn ObjectStore>,
    config: &NodeConfig,
    mut runs: Vec<Run>,
    end: Lsn,
) -> Result<()> {
    runs.retain(|run| run.range.start < run.range.end.min(end));
    if runs.is_empty() {
        return check_manifest(config, &*first_manifest(store.clone()).await?, end).await;
    }
    runs.sort_by_key(|run| std::cmp::Reverse(run.range.end));
    let mut bytes = 0;
    let fits = |run: &&Run| {
        let fits = bytes < COMPARED_BYTES;
        bytes += run.range.end.bytes_since(run.range.start);
        fits
    };
    let last = Vec::from_iter(runs.iter().take(DOWNLOADS_MAX).take_while(fits));
    let proofs = try_join_all(last.iter().map(|run| compare(&**store, config, run, end))).await?;
    if proofs.contains(&Compared::Ours) {
        return Ok(());
    }
    let manifest = first_manifest(store.clone()).await?;
    for run in runs[last.len()..].iter().filter(|run| run.range.end > manifest.position) {
        if compare(&**store, config, run, end).await? == Compared::Ours {
            return Ok(());
        }
    }
    // An uploader may have published beyond `end` by now.
    if manifest.position <= end { check_manifest(config, &manifest, end).await } else { Ok(()) }
}

#[derive(PartialEq)]
pub(crate) enum Compared {
    /// It is damaged, or has expired.
    Unread,
    /// It has no commit, so it may be of any history that has the same records.
    Bare,
    Ours,
}

/// Fails if the run differs from the safekeepers' log before `end`.
pub(crate) async fn compare(
    store: &dyn ObjectStore,
    config: &NodeConfig,
    run: &Run,
    end: Lsn,
) -> Result<Compared> {
    let theirs = match run.read(store).await {
        Ok(log) => log,
        Err(error) => match error.downcast_ref() {
            None | Some(object_store::Error::NotFound { .. }) => return Ok(Compared::Unread),
            Some(_) => return Err(error),
        },
    };
    let range = run.range.start..run.range.end.min(end);
    // Nobody answers a read from the middle of a record, where another history's run may begin.
    let from_the_start = async {
        tokio::time::sleep(COMPARED_FROM_RUN_WITHIN).await;
        is_on_safekeepers(config, Lsn::ZERO, &range, &theirs).await
    };
    let is_same = tokio::select! {
        is_same = is_on_safekeepers(config, range.start, &range, &theirs) => is_same,
        is_same = from_the_start => is_same,
    };
    ensure!(is_same, run.of_another_history());
    let compared = &theirs[..range.end.bytes_since(range.start) as usize];
    Ok(if has_commit(config.cluster.id, range.start, compared) {
        Compared::Ours
    } else {
        Compared::Bare
    })
}

/// Two histories can write the same records at the same positions, but for the stamps of commits.
pub(super) fn has_commit(cluster: ClusterId, start: Lsn, mut log: &[u8]) -> bool {
    let mut scanner = Scanner::new(cluster, LogEnd { end: start, last_record: Lsn::ZERO });
    while let Ok(Some(record)) = scanner.next(&mut log) {
        if record.is_commit() {
            return true;
        }
    }
    false
}

/// All the log of an idle cluster expires.
async fn check_manifest(config: &NodeConfig, manifest: &Manifest, end: Lsn) -> Result<()> {
    let Some(theirs) = manifest.origin.fingerprint else { return Ok(()) };
    let other = OtherHistory { what: "the bucket's manifest", position: manifest.position };
    ensure!(manifest.position <= end && lineage::may_lead_to(config, theirs).await?, other);
    Ok(())
}

/// Whether they have the same bytes in `range`, or have trimmed them. Their log is read from `at` on.
async fn is_on_safekeepers(
    config: &NodeConfig,
    mut at: Lsn,
    range: &Range<Lsn>,
    log: &[u8],
) -> bool {
    let mut reader = LogReader::new(config, at);
    while at < range.end {
        match reader.next().await {
            Ok(chunk) => {
                let ours =
                    &chunk.bytes[..chunk.bytes.len().min(range.end.bytes_since(at) as usize)];
                let ours = ours.get(range.start.bytes_since(at) as usize..).unwrap_or_default();
                if !log[at.bytes_since(range.start) as usize..].starts_with(ours) {
                    return false;
                }
                at = chunk.end();
            }
            Err(Trimmed { start, .. }) => (at, reader) = (start, LogReader::new(config, start)),
        }
    }
    true
}
