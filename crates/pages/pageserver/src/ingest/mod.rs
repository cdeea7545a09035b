//! From the committed log to change layers, in three threads that each may be one step behind:
//!
//! ```text
//! apply ──▶ fold ──▶ flush
//! ```
//!
//! *Apply* files each record's changes in the memory table, and only then shows its position to
//! readers. *Fold* keeps the redo chains of hot pages short. *Flush* writes full tables as layers.
//! None of them waits for the bucket, unless unpublished layers have filled the disk.

mod apply;
mod flush;
mod fold;
mod replay;
mod writers;

use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::time::Duration;

use anyhow::{Result, ensure};
use base::Lsn;
use futures::TryStreamExt;
use logclient::share::Share;
use logclient::{Chunk, LogReader};
use parking_lot::Mutex;

use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::layer_map::LayerMap;
use crate::ledger::Ledger;
use crate::metrics::METRICS;
use crate::shard::Shard;
use crate::{archive, remote};
pub use replay::Replay;
pub use writers::Writers;

const FREEZING_INTERVAL: Duration = Duration::from_secs(1);
const CHUNKS_QUEUED_MAX: usize = 4;
const FOLD_BATCHES_QUEUED_MAX: usize = 4096;

/// Each read of the log wakes three threads. On a busy machine it is not worth that for each group of commits.
const SMALL_CHUNK_BYTES: usize = 256 << 10;
const BUSY_READ_PAUSE: Duration = Duration::from_millis(3);

/// Besides the one that is being filled.
const FULL_TABLES_MAX: usize = 2;

/// A table that does not fill is flushed after this long, or a quarter of the retention.
const TABLE_AGE_MAX: Duration = Duration::from_secs(30);
const TABLE_AGE_MIN: Duration = Duration::from_secs(1);

/// Bytes may be damaged on the way.
const ARCHIVE_ATTEMPTS: usize = 3;
const ARCHIVE_PAUSE: Duration = Duration::from_millis(500);

enum Input {
    Log(Chunk),
    Flush,
}

/// The threads end when this is dropped or the shard closes.
pub struct Ingest {
    shard: Arc<Shard>,
    inputs: mpsc::Sender<Input>,
    ledger: Arc<Mutex<Ledger>>,
}

impl Ingest {
    /// Goes on from the ledger's position. The future ends only if a layer cannot be written.
    pub fn start(
        shard: &Arc<Shard>,
        ledger: Ledger,
    ) -> (Ingest, impl Future<Output = Result<()>> + use<>) {
        shard.advance(ledger.position(), &ledger.relations.lifetimes);
        shard
            .health
            .update(|status| (status.consumed, status.term) = (Some(ledger.position()), None));
        *shard.writers.lock() = Writers::new(ledger.position(), ledger.state.next_xid());
        let ledger = Arc::new(Mutex::new(ledger));
        let (inputs, to_apply) = mpsc::channel(CHUNKS_QUEUED_MAX);
        let (fold_jobs, to_fold) = sync_channel(FOLD_BATCHES_QUEUED_MAX);
        let (flush_jobs, to_flush) = sync_channel(FULL_TABLES_MAX);
        let (take_room, free_room) = sync_channel(FULL_TABLES_MAX);

        let applier = apply::Applier::new(shard.clone(), ledger.clone(), fold_jobs, take_room);
        shard.work.spawn_blocking(move || applier.run(to_apply));
        let folded = shard.clone();
        shard.work.spawn_blocking(move || fold::run(&folded, to_fold, flush_jobs));
        let flushed = shard.clone();
        let flusher = shard.work.spawn_blocking(move || flush::run(&flushed, to_flush, free_room));

        let failure = async {
            flusher.await??;
            std::future::pending().await
        };
        (Ingest { shard: shard.clone(), inputs, ledger }, failure)
    }

    /// Feeds the log to the threads. Ends only if the safekeepers no longer have what is needed.
    /// A replica that may have the last copy of something then reads the archive instead.
    ///
    /// It is a task of its own, since the caller's also signs uploads and checks what it fetches, a layer at a time.
    pub async fn follow_log(self: &Arc<Self>, has_last_copy: bool) {
        let this = self.clone();
        let task = self.shard.work.spawn(async move { this.feed_log(has_last_copy).await });
        if let Err(error) = AbortOnDropHandle::new(task).await {
            // Unless it has panicked, the runtime is shutting down.
            error.try_into_panic().map(std::panic::resume_unwind).ok();
            std::future::pending().await
        }
    }

    async fn feed_log(&self, has_last_copy: bool) {
        // In one life a replica only gives stripes up, so this has all that it will ever hold.
        let share = Share { shard: self.shard.number, shards: self.shard.shards() };
        let mut log = LogReader::of_share(&self.shard.config, self.shard.applied(), share);
        loop {
            match log.next().await {
                Ok(chunk) => {
                    METRICS.lag_bytes.set(chunk.commit.bytes_since(self.shard.applied()) as i64);
                    self.shard
                        .health
                        .update(|status| status.commit = status.commit.max(Some(chunk.commit)));
                    let is_small = chunk.bytes.len() < SMALL_CHUNK_BYTES;
                    self.feed(chunk).await;
                    if is_small && node::cores::are_divided() {
                        sleep(BUSY_READ_PAUSE).await;
                    }
                }
                Err(trimmed) if has_last_copy => match self.insist_on_archive(trimmed.wanted).await
                {
                    Some(end) => log = LogReader::of_share(&self.shard.config, end, share),
                    None => return self.shard.stranded.cancel(),
                },
                Err(trimmed) => return self.shard.rebuild(&trimmed.to_string()),
            }
        }
    }

    /// Says how far it came. `None` if the store answers, and has no log that goes on from `start`.
    async fn insist_on_archive(&self, start: Lsn) -> Option<Lsn> {
        let (mut reached, mut refusals) = (start, 0);
        while refusals < ARCHIVE_ATTEMPTS {
            let outcome = self.follow_archive(&mut reached).await;
            let Some(error) = outcome.err().filter(|_| reached == start) else {
                return Some(reached);
            };
            tracing::warn!("cannot follow the archived log: {error:#}");
            let may_pass = match error.downcast_ref() {
                Some(object_store::Error::NotFound { .. }) => false,
                Some(_) => true,
                None => error.is::<remote::Unreadable>(),
            };
            refusals += usize::from(!may_pass);
            sleep(ARCHIVE_PAUSE).await;
        }
        self.shard.until_applied(start).await;
        None
    }

    /// As far as the archive has no gap.
    async fn follow_archive(&self, start: &mut Lsn) -> Result<()> {
        let (store, published) = (self.shard.bucket.store(), remote::archived(&self.shard).await?);
        let runs = archive::unbroken_runs(archive::list(store).await?, *start);
        let end = runs.last().map_or(*start, |last| last.range.end).min(published);
        ensure!(*start < end, "the log from {start} is trimmed, and not in the bucket");
        let mut pieces = Box::pin(archive::read(store, *start..end).await?);
        while let Some(bytes) = pieces.try_next().await? {
            let chunk =
                Chunk { start: *start, bytes: bytes.into(), term: Default::default(), commit: end };
            *start = chunk.end();
            self.feed(chunk).await;
        }
        Ok(())
    }

    async fn feed(&self, chunk: Chunk) {
        if self.inputs.send(Input::Log(chunk)).await.is_err() {
            // Ingest has stopped and said why. What was applied is still served.
            std::future::pending().await
        }
    }

    /// Flushes now and then, so that a quiet database reaches the bucket too. While earlier layers
    /// wait to be published it does not, so a backlog makes layers larger rather than more.
    pub async fn flush_by_age(&self) {
        let age = (self.shard.config.cluster.retention / 4).clamp(TABLE_AGE_MIN, TABLE_AGE_MAX);
        loop {
            let flushed = until_no_flush(self.shard.watch_layers(), || sleep(age)).await;
            self.shard.until_layers(|layers| layers.own_changes().next().is_none()).await;
            if self.shard.layers().position() == flushed {
                self.flush(self.shard.applied()).await;
            }
        }
    }

    /// Returns once layers reach `position`.
    pub async fn flush(&self, position: Lsn) {
        self.shard.until_applied(position).await;
        if self.shard.layers().position() < position {
            let _ = self.inputs.send(Input::Flush).await;
            self.shard.until_layers(|layers| layers.position() >= position).await;
        }
    }

    /// Says in the status and the metrics how much vacuum has yet to freeze.
    pub async fn watch_freezing(&self) {
        loop {
            let ledger = self.ledger.clone();
            let unfrozen = move |_: &Shard| {
                let state = &ledger.lock().state;
                (state.xid_age(), state.multixact_bytes())
            };
            let (age, bytes) = self.shard.blocking(unfrozen).await;
            METRICS.xid_age.set(age.cast_signed());
            METRICS.multixact_bytes.set(bytes.cast_signed());
            let health = &self.shard.health;
            health.update(|it| (it.xid_age, it.multixact_bytes) = (Some(age), Some(bytes)));
            sleep(FREEZING_INTERVAL).await;
        }
    }

    /// The ledger at the applied position. Blocks while a batch of records is applied.
    pub fn newest_ledger(&self) -> Ledger {
        self.ledger.lock().clone()
    }
}

/// Gives the layers' position once it has stood for a whole wait. Each flush begins the wait anew.
async fn until_no_flush<F: Future>(
    mut layers: watch::Receiver<Arc<LayerMap>>,
    wait: impl Fn() -> F,
) -> Lsn {
    loop {
        let flushed = layers.borrow().position();
        tokio::select! {
            biased;
            Ok(_) = layers.wait_for(|layers| layers.position() != flushed) => {}
            _ = wait() => return flushed,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::Poll;

    use super::*;
    use crate::layer::LayerKind;
    use crate::layer_map::Catalog;
    use crate::remote::test_layer;

    #[tokio::test]
    async fn the_time_to_the_next_flush_counts_from_the_last_one() {
        let (seconds, layers) = (watch::Sender::new(0), watch::Sender::default());
        let wait = || {
            let (mut seconds, end) = (seconds.subscribe(), *seconds.borrow() + 30);
            async move { drop(seconds.wait_for(|now| *now >= end).await) }
        };
        let mut due = pin!(until_no_flush(layers.subscribe(), wait));
        assert!(futures::poll!(&mut due).is_pending());

        seconds.send_replace(1);
        let random = &mut rand::SeedableRng::seed_from_u64(1);
        let layer = test_layer(LayerKind::Changes, 1, 0, random).layer;
        let catalog = Catalog { own: vec![layer.clone()], ..Catalog::default() };
        layers.send_replace(LayerMap::new(catalog).into());
        assert!(futures::poll!(&mut due).is_pending());
        seconds.send_replace(30);
        assert!(futures::poll!(&mut due).is_pending());
        seconds.send_replace(31);
        assert_eq!(futures::poll!(&mut due), Poll::Ready(layer.span.end));
    }
}
