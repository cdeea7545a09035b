//! Reads the archive to its end, for a slot that is behind the safekeepers' log.

use std::sync::Arc;

use anyhow::{Result, anyhow};
use base::Lsn;
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use node::ClusterConfig;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use super::{Run, list_from, unbroken_runs};

/// The longest run, with the longest record at its end.
const RUN_BYTES_MAX: u64 = 1280 << 20;

/// A busy cluster's runs are long and a quiet one's many, and each takes seconds to come.
const AHEAD_KILOBYTES_MAX: u32 = 256 << 10;
const AHEAD_RUNS_MAX: usize = 32;

/// This epoch's log from `start` on, as far as it has no gap. An error says that some is lost.
/// While the store fails, it just ends early.
pub fn tail(cluster: ClusterConfig, start: Lsn) -> BoxStream<'static, Result<Vec<u8>>> {
    let pieces = async move {
        let store = node::bucket::open(&cluster.store)?;
        let earliest = Lsn(start.0.saturating_sub(RUN_BYTES_MAX));
        let listed = list_from(&*store, cluster.epoch, earliest).await?;
        let mut runs = unbroken_runs(listed.into_iter().map(|(run, _)| run).collect(), start);
        runs.retain(|run| run.range.end > start);
        if runs.is_empty() {
            return Err(anyhow!("the log from {start} is missing from the bucket"));
        }
        let room = Arc::new(Semaphore::new(AHEAD_KILOBYTES_MAX as usize));
        let make_room = move |run: Run| {
            let kilobytes = run.range.end.bytes_since(run.range.start) >> 10;
            let room = room.clone().acquire_many_owned(AHEAD_KILOBYTES_MAX.min(kilobytes as u32));
            async move { (run, room.await) }
        };
        // On tasks, so that they go on while the reader is busy with a piece.
        let download = move |(run, room): (Run, _)| {
            let store = store.clone();
            let download = async move { (run.read(&*store).await, run.range, room) };
            AbortOnDropHandle::new(tokio::spawn(download))
        };
        let downloads = stream::iter(runs).then(make_room).map(download).buffered(AHEAD_RUNS_MAX);
        let mut at = start;
        Ok(downloads.map(move |downloaded| {
            let (log, range, _room) = downloaded?;
            let mut log = log?;
            log.drain(..std::mem::replace(&mut at, range.end).bytes_since(range.start) as usize);
            Ok(log)
        }))
    };
    let pieces = pieces.try_flatten_stream().into_stream();
    pieces.take_while(|piece| std::future::ready(!piece.as_ref().is_err_and(may_pass))).boxed()
}

fn may_pass(error: &anyhow::Error) -> bool {
    let may_pass =
        error.downcast_ref().is_some_and(|it| !matches!(it, object_store::Error::NotFound { .. }));
    if may_pass {
        tracing::warn!("a reader of the log waits for the object store: {error:#}");
    }
    may_pass
}
