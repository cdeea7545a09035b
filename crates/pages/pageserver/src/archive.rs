//! The log in the bucket, under `log/`.
//!
//! An object is a run of whole records, compressed with zstd and named for its epoch and range. Runs
//! end where a manifest's position was, so the last, partial segment is there too. Two uploaders of
//! one epoch may write runs that overlap; they agree, because only committed log is archived. An
//! earlier epoch's runs count only up to where the restores since have left that history.

mod history;
mod tail;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::{Epoch, Lsn, OtherHistory};
use futures::{Stream, StreamExt, TryStreamExt};
use logclient::LogReader;
use node::NodeConfig;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use pgformat::wal::{SEGMENT_BYTES, segment_name, segment_start};
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::remote::{Root, manifest_path};
use crate::restore::Restores;
use crate::sealed::unseal_manifest;
pub(crate) use history::{Compared, compare};
pub use history::{check_history, upload};
pub use tail::tail;

pub(crate) const DIRECTORY: &str = "log";

/// Names the format.
const SUFFIX: &str = ".v1.zst";

/// Another history has a run with the same ends as one of this length only if it has the same records.
const LONG_RUN_BYTES: usize = 8 << 20;

const COMPRESSION_LEVEL: i32 = 1;

/// A run is held in memory while it is sent or read, so these bound the memory.
const UPLOADS_MAX: usize = 4;
pub(crate) const DOWNLOADS_MAX: usize = 8;

/// One reader has one request under way, and is slower than a load. Each stretch ends with a short run. See journal 396.
const READERS_MAX: usize = 3;
const RUNS_PER_STRETCH_MIN: u64 = 3;

/// With those that have been sent, and wait for their names.
const UNFINISHED_MAX: usize = 4 * UPLOADS_MAX;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub path: Path,
    pub epoch: Epoch,
    /// The part of it that is in the cluster's history. That may be none.
    pub range: Range<Lsn>,
}

pub(crate) type TaggedRun = (Run, Option<String>);

impl Run {
    pub(crate) fn new(epoch: Epoch, range: Range<Lsn>) -> Run {
        let name = format!("{:016X}-{:016X}-{epoch}{SUFFIX}", range.start.0, range.end.0);
        Run { path: Path::from(format!("{DIRECTORY}/{name}")), epoch, range }
    }

    pub(crate) fn parse(path: &Path, restores: &Restores) -> Option<Run> {
        let name = path.as_ref().strip_prefix(DIRECTORY)?.strip_prefix('/')?;
        let mut fields = name.strip_suffix(SUFFIX)?.split('-');
        let mut position = || u64::from_str_radix(fields.next()?, 16).ok().map(Lsn);
        let (start, end) = (position()?, position()?);
        let epoch = Epoch(fields.next()?.parse().ok()?);
        Some(Run { path: path.clone(), epoch, range: start..end.min(restores.end_of(epoch)) })
    }

    pub(crate) fn of_another_history(&self) -> OtherHistory {
        OtherHistory { what: "the bucket's log", position: self.range.end }
    }

    pub(crate) fn is_intact(&self, object: &[u8]) -> bool {
        let count = |mut log| std::io::copy(&mut log, &mut std::io::sink());
        let length = zstd::Decoder::new(object).and_then(count);
        length.is_ok_and(|length| length >= self.range.end.bytes_since(self.range.start))
    }

    pub(crate) async fn read(&self, store: &dyn ObjectStore) -> Result<Vec<u8>> {
        let Run { path, range, .. } = self;
        let compressed = async { store.get(path).await?.bytes().await }.await;
        let compressed = compressed.with_context(|| format!("cannot read {path} in the bucket"))?;
        let log = tokio::task::spawn_blocking(move || zstd::decode_all(&compressed[..])).await?;
        let mut log = log.with_context(|| format!("{path} in the bucket is damaged"))?;
        let length = range.end.bytes_since(range.start) as usize;
        ensure!(log.len() >= length, "{path} in the bucket is cut short");
        log.truncate(length);
        Ok(log)
    }
}

/// Copies whole records from one bucket to another, where they are of the first epoch. With no
/// other, it only reads them.
pub(crate) async fn copy(
    from: &dyn ObjectStore,
    to: Option<&dyn ObjectStore>,
    range: Range<Lsn>,
) -> Result<()> {
    let mut start = range.start;
    let put = |log: Vec<u8>| {
        let run = Run::new(Epoch::default(), start..start + log.len() as u64);
        start = run.range.end;
        async move {
            let Some(to) = to else { return Ok(()) };
            let object = tokio::task::spawn_blocking(move || compress(&log)).await??;
            node::bucket::put_and_check(to, &run.path, object.into()).await
        }
    };
    read(from, range).await?.try_for_each_concurrent(DOWNLOADS_MAX, put).await
}

/// `put` is given the run's room in memory too, and drops it when it no longer holds the bytes.
/// Before that, `note_bare` is told of a long run that has no commit.
/// `seams` are ends of records, in order, from which further readers may begin.
pub(crate) async fn upload_with<F: Future<Output = Result<()>>>(
    config: &NodeConfig,
    range: Range<Lsn>,
    seams: &[Lsn],
    note_bare: impl Fn(&Run),
    put: impl Fn(Path, Vec<u8>, OwnedSemaphorePermit) -> F,
) -> Result<()> {
    let run_bytes_max = crate::memory::Shares::of(&config.cluster).archived_run;
    let memory = &Arc::new(Semaphore::new(UPLOADS_MAX));
    let next_run = |(mut reader, Range { start, end: last }): (LogReader, Range<Lsn>)| async move {
        let room = memory.clone().acquire_owned().await?;
        let mut log = Vec::new();
        let left = last.bytes_since(start);
        while (log.len() as u64) < left.min(run_bytes_max) {
            log.extend(&reader.next().await?.bytes[..]);
        }
        log.truncate(left as usize);
        let run = Run::new(config.cluster.epoch, start..start + log.len() as u64);
        let end = run.range.end;
        anyhow::Ok((start < end).then_some(((run, log, room), (reader, end..last))))
    };
    let (put, note_bare, cluster) = (&put, &note_bare, config.cluster.id);
    let upload = |(run, log, room): (Run, Vec<u8>, OwnedSemaphorePermit)| async move {
        let start = run.range.start;
        let is_bare = move |log: &[u8]| {
            log.len() >= LONG_RUN_BYTES && !history::has_commit(cluster, start, log)
        };
        let (is_bare, compressed) =
            crate::chores::block(move || (is_bare(&log), compress(&log))).await?;
        if is_bare {
            note_bare(&run);
        }
        put(run.path, compressed?, room).await
    };
    let upload_all = |stretch: Range<Lsn>| {
        let reader = LogReader::new(config, stretch.start);
        let runs = futures::stream::try_unfold((reader, stretch), next_run);
        runs.try_for_each_concurrent(UNFINISHED_MAX, upload)
    };
    let stretches = stretches(range, seams, RUNS_PER_STRETCH_MIN * run_bytes_max);
    futures::stream::iter(stretches).map(Ok).try_for_each_concurrent(READERS_MAX, upload_all).await
}

/// Cuts the range at those seams that leave nothing shorter than `bytes_min`.
fn stretches(range: Range<Lsn>, seams: &[Lsn], bytes_min: u64) -> Vec<Range<Lsn>> {
    let (mut all, mut start) = (Vec::new(), range.start);
    for &seam in seams {
        if start + bytes_min <= seam && seam + bytes_min <= range.end {
            all.push(std::mem::replace(&mut start, seam)..seam);
        }
    }
    all.push(start..range.end);
    all
}

fn compress(log: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    compressor.compress(log)
}

/// Every run in the bucket, in no order.
pub async fn list(store: &dyn ObjectStore) -> Result<Vec<Run>> {
    list_by(store, Restores::read(store)).await
}

/// The epoch's runs that begin at `start` or later.
pub(crate) async fn list_from(
    store: &dyn ObjectStore,
    epoch: Epoch,
    start: Lsn,
) -> object_store::Result<Vec<TaggedRun>> {
    let after = Path::from(format!("{DIRECTORY}/{:016X}", start.0));
    let objects: Vec<_> =
        store.list_with_offset(Some(&DIRECTORY.into()), &after).try_collect().await?;
    let parse = |it: ObjectMeta| Some((Run::parse(&it.location, &Restores::default())?, it.e_tag));
    Ok(objects.into_iter().filter_map(parse).filter(|(run, _)| run.epoch == epoch).collect())
}

/// A day's runs take many requests to list, so each has `patience` to itself.
pub async fn list_unless_silent(store: &dyn ObjectStore, patience: Duration) -> Result<Vec<Run>> {
    let silent = || format!("the store has not answered for {patience:?}");
    let objects = async {
        let (mut listing, mut objects) = (store.list(Some(&DIRECTORY.into())), Vec::new());
        while let Some(it) = timeout(patience, listing.try_next()).await.with_context(silent)?? {
            objects.push(it);
        }
        Ok(objects)
    };
    let restores = async { timeout(patience, Restores::read(store)).await.with_context(silent)? };
    runs_among(objects, restores).await
}

/// `heard` is called for each object, as a sign that the store answers.
pub(crate) async fn list_aloud(store: &dyn ObjectStore, heard: impl Fn()) -> Result<Vec<Run>> {
    let listing = store.list(Some(&DIRECTORY.into())).inspect_ok(|_| heard());
    runs_among(async { Ok(listing.try_collect().await?) }, Restores::read(store)).await
}

pub(crate) async fn list_by(
    store: &dyn ObjectStore,
    restores: impl Future<Output = Result<Restores>>,
) -> Result<Vec<Run>> {
    let directory = DIRECTORY.into();
    let objects = async { Ok(store.list(Some(&directory)).try_collect::<Vec<_>>().await?) };
    runs_among(objects, restores).await
}

async fn runs_among(
    objects: impl Future<Output = Result<Vec<ObjectMeta>>>,
    restores: impl Future<Output = Result<Restores>>,
) -> Result<Vec<Run>> {
    let (mut objects, restores) = tokio::try_join!(objects, restores)?;
    // What lies deeper is not this cluster's.
    objects.retain(|object| object.location.parts().count() == 2);
    for path in objects.iter().map(|object| &object.location) {
        let format = path.filename().and_then(|name| name.split('.').nth(1));
        let format = format.and_then(|it| it.strip_prefix('v')?.parse::<u32>().ok());
        if let Some(format) = format.filter(|_| !path.as_ref().ends_with(SUFFIX)) {
            bail!(
                "cannot use {path} in the bucket: its format is {format}, and this version reads *{SUFFIX}"
            );
        }
    }
    Ok(objects.iter().filter_map(|object| Run::parse(&object.location, &restores)).collect())
}

/// Those that join up with `published`, in order. A deletion that was cut short leaves stray runs
/// before them, and an upload that was cut short leaves some after.
pub(crate) fn unbroken_runs(mut all: Vec<Run>, published: Lsn) -> Vec<Run> {
    all.retain(|run| !run.range.is_empty());
    all.sort_by_key(|run| (run.range.start, std::cmp::Reverse(run.range.end)));
    let mut runs: Vec<Run> = Vec::new();
    for run in all {
        match runs.last().map(|last| last.range.end) {
            Some(end) if run.range.end <= end => {}
            Some(end) if run.range.start <= end => runs.push(run),
            _ if run.range.start <= published => runs = vec![run],
            _ => break,
        }
    }
    if runs.last().is_some_and(|last| published <= last.range.end) { runs } else { Vec::new() }
}

/// Of `all`, the runs that hold `range` without a gap.
pub(crate) fn covering(all: Vec<Run>, range: &Range<Lsn>) -> Result<Vec<Run>> {
    let mut runs = unbroken_runs(all, range.start);
    runs.retain(|run| run.range.end.min(range.end) > run.range.start.max(range.start));
    let reached = runs.last().map_or(range.start, |last| last.range.end);
    ensure!(reached >= range.end, "the log from {reached} is missing from the bucket");
    Ok(runs)
}

/// The log in `range`, piece after piece.
pub async fn read(
    store: &dyn ObjectStore,
    range: Range<Lsn>,
) -> Result<impl Stream<Item = Result<Vec<u8>>>> {
    let all = if range.is_empty() { Vec::new() } else { list(store).await? };
    read_among(store, all, range)
}

/// Likewise, for a caller that has [listed](list) the runs.
pub fn read_among(
    store: &dyn ObjectStore,
    all: Vec<Run>,
    range: Range<Lsn>,
) -> Result<impl Stream<Item = Result<Vec<u8>>>> {
    let runs = if range.is_empty() { Vec::new() } else { covering(all, &range)? };
    let download = move |run: Run| async move { anyhow::Ok((run.read(store).await?, run.range)) };
    let mut at = range.start;
    let next_piece = move |(mut log, run): (Vec<u8>, Range<Lsn>)| {
        log.truncate(range.end.bytes_since(run.start) as usize);
        log.drain(..at.bytes_since(run.start) as usize);
        at = at + log.len() as u64;
        log
    };
    Ok(futures::stream::iter(runs).map(download).buffered(DOWNLOADS_MAX).map_ok(next_piece))
}

/// Writes the archive into `dir` as PostgreSQL's segment files, the last one padded with zeros,
/// and returns the range of log that they hold.
pub async fn restore_segments(
    store: &dyn ObjectStore,
    dir: &std::path::Path,
) -> Result<Range<Lsn>> {
    let manifest = store.get(&manifest_path(0)).await.context("no log has been archived")?;
    let ((), Root { manifest, .. }) =
        unseal_manifest(&manifest.bytes().await?).context("cannot read the manifest")?;
    let runs = unbroken_runs(list(store).await?, manifest.position);
    let (first, last) =
        runs.first().zip(runs.last()).context("the published log is not in the bucket")?;
    let restored = Lsn(first.range.start.0.next_multiple_of(SEGMENT_BYTES))..last.range.end;
    tokio::fs::create_dir_all(dir).await?;

    let (mut pieces, mut at) = (Box::pin(read(store, restored.clone()).await?), restored.start);
    while let Some(piece) = pieces.try_next().await? {
        let mut rest = &piece[..];
        while !rest.is_empty() {
            let room = (segment_start(at) + SEGMENT_BYTES).bytes_since(at) as usize;
            let (bytes, after) = rest.split_at(room.min(rest.len()));
            write_into_segment(dir, at, bytes).await?;
            (at, rest) = (at + bytes.len() as u64, after);
        }
    }
    Ok(restored)
}

async fn write_into_segment(dir: &std::path::Path, at: Lsn, bytes: &[u8]) -> std::io::Result<()> {
    let path = dir.join(segment_name(at));
    let mut file =
        tokio::fs::File::options().create(true).truncate(false).write(true).open(path).await?;
    file.set_len(SEGMENT_BYTES).await?;
    file.seek(std::io::SeekFrom::Start(at.bytes_since(segment_start(at)))).await?;
    file.write_all(bytes).await?;
    file.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_cover_the_range_and_none_is_short() {
        let ends = |seams: &[u64]| {
            let all =
                stretches(Lsn(100)..Lsn(200), &Vec::from_iter(seams.iter().map(|it| Lsn(*it))), 20);
            Vec::from_iter(all.iter().map(|it| (it.start.0, it.end.0)))
        };
        assert_eq!(ends(&[]), [(100, 200)]);
        assert_eq!(ends(&[50, 110, 120, 130, 170, 190, 300]), [(100, 120), (120, 170), (170, 200)]);
    }

    #[test]
    fn stray_and_overlapping_runs_are_left_out() {
        let runs = |ends: &[(u64, u64)]| {
            let run = |&(start, end)| Run::new(Epoch(0), Lsn(start)..Lsn(end));
            ends.iter().map(run).collect::<Vec<_>>()
        };
        let all = runs(&[(0, 1), (3, 5), (3, 6), (4, 5), (5, 8), (8, 9), (10, 12)]);
        assert_eq!(unbroken_runs(all.clone(), Lsn(8)), runs(&[(3, 6), (5, 8), (8, 9)]));
        assert_eq!(unbroken_runs(all, Lsn(13)), []);
    }
}
