//! The log in the bucket, under `log/`.
//!
//! An object is a run of log bytes, compressed with zstd and named for its range. Runs end where a
//! manifest's position was, so the last, partial segment is there too. Two uploaders may write runs
//! that overlap; they agree, because only committed log is archived.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use pgformat::wal::{SEGMENT_BYTES, segment_name, segment_start};
use tokio::io::{AsyncSeekExt, AsyncWriteExt};

use crate::manifest::Manifest;
use crate::remote::manifest_path;
use crate::sealed::unseal;

pub(crate) const DIRECTORY: &str = "log";

/// Names the format.
const SUFFIX: &str = ".v1.zst";

const COMPRESSION_LEVEL: i32 = 1;
const DOWNLOADS_MAX: usize = 8;

pub(crate) fn path(run: &Range<Lsn>) -> Path {
    Path::from(format!("{DIRECTORY}/{:016X}-{:016X}{SUFFIX}", run.start.0, run.end.0))
}

pub(crate) fn parse_path(path: &Path) -> Option<Range<Lsn>> {
    let (start, end) = path.filename()?.strip_suffix(SUFFIX)?.split_once('-')?;
    let position = |digits| u64::from_str_radix(digits, 16).ok().map(Lsn);
    Some(position(start)?..position(end)?)
}

pub(crate) fn compress(log: &[u8]) -> std::io::Result<Vec<u8>> {
    let mut compressor = zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?;
    compressor.include_checksum(true)?;
    compressor.compress(log)
}

/// The runs that hold the archived log, in order and without a gap.
pub async fn runs(store: &dyn ObjectStore) -> Result<Vec<Range<Lsn>>> {
    let manifest = store.get(&manifest_path(0)).await.context("no log has been archived")?;
    let manifest: Manifest =
        unseal(&manifest.bytes().await?).context("cannot read the manifest")?;
    let objects: Vec<_> = store.list(Some(&DIRECTORY.into())).try_collect().await?;
    let all = objects.iter().filter_map(|object| parse_path(&object.location));
    Ok(unbroken_runs(all.collect(), manifest.position))
}

/// Those that join up with `published`. A deletion that was cut short leaves stray runs before
/// them, and an upload that was cut short leaves some after.
fn unbroken_runs(mut all: Vec<Range<Lsn>>, published: Lsn) -> Vec<Range<Lsn>> {
    all.sort_by_key(|run| (run.start, std::cmp::Reverse(run.end)));
    let mut runs: Vec<Range<Lsn>> = Vec::new();
    for run in all {
        match runs.last() {
            Some(last) if run.end <= last.end => {}
            Some(last) if run.start <= last.end => runs.push(run),
            _ if run.start < published => runs = vec![run],
            _ => break,
        }
    }
    if runs.last().is_some_and(|last| published <= last.end) { runs } else { Vec::new() }
}

/// The log bytes of one run.
pub async fn read_run(store: &dyn ObjectStore, run: &Range<Lsn>) -> Result<Vec<u8>> {
    let path = path(run);
    let compressed = store.get(&path).await?.bytes().await?;
    let log = tokio::task::spawn_blocking(move || zstd::decode_all(&compressed[..])).await?;
    let log = log.with_context(|| format!("{path} in the bucket is damaged"))?;
    ensure!(log.len() as u64 == run.end.bytes_since(run.start), "{path} has the wrong length");
    Ok(log)
}

/// Writes the archive into `dir` as PostgreSQL's segment files, the last one padded with zeros,
/// and returns the range of log that they hold.
pub async fn restore_segments(
    store: &dyn ObjectStore,
    dir: &std::path::Path,
) -> Result<Range<Lsn>> {
    let runs = runs(store).await?;
    let (first, last) =
        runs.first().zip(runs.last()).context("the published log is not in the bucket")?;
    let restored = Lsn(first.start.0.next_multiple_of(SEGMENT_BYTES))..last.end;
    tokio::fs::create_dir_all(dir).await?;

    let downloads: Vec<_> =
        runs.iter().map(|run| async move { (run, read_run(store, run).await) }).collect();
    let mut downloads = futures::stream::iter(downloads).buffered(DOWNLOADS_MAX);
    while let Some((run, log)) = downloads.next().await {
        let log = log?;
        let mut at = run.start.max(restored.start);
        while at < run.end {
            let end = run.end.min(segment_start(at) + SEGMENT_BYTES);
            let bytes =
                &log[at.bytes_since(run.start) as usize..end.bytes_since(run.start) as usize];
            write_into_segment(dir, at, bytes).await?;
            at = end;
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
    fn stray_and_overlapping_runs_are_left_out() {
        let runs = |ends: &[(u64, u64)]| {
            ends.iter().map(|&(start, end)| Lsn(start)..Lsn(end)).collect::<Vec<_>>()
        };
        let all = runs(&[(0, 1), (3, 5), (3, 6), (4, 5), (5, 8), (8, 9), (10, 12)]);
        assert_eq!(unbroken_runs(all.clone(), Lsn(8)), runs(&[(3, 6), (5, 8), (8, 9)]));
        assert_eq!(unbroken_runs(all, Lsn(13)), []);
    }
}
