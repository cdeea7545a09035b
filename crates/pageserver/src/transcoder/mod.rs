//! Turns the difference since the last cut into the next one, while this replica is the first
//! shard's uploader. Every replica follows the cuts, to hold its retention back to them.
//!
//! The transcoder is one more client of the feed, on a thread of its own. Ingest never waits for it.

mod hold;
mod pace;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ::feed::{Diff, FeedClient, ReadAt, Request};
use anyhow::Result;
use base::Lsn;
use lake::{CacheLimits, Deposed, Lake, Mismatch, Publisher, Stamp, Warehouse};
use pageclient::protocol::Refusal;
use rows::{Cursor, Scope, TableId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::health::Concern;
use crate::remote::{Tenure, not_the_uploader};
use crate::shard::Shard;
use hold::{Hold, Step};
use pace::Pace;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(50);

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(500);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

/// An image usually enters a cut within this many intervals of the cut that it was made at.
const IMAGE_TRANSIT_INTERVALS: u32 = 12;

/// For deletion vectors, files' indexes, and the files that compaction reads back.
const CACHE: CacheLimits = CacheLimits { disk_bytes: 2 << 30, memory_bytes: 256 << 20 };

pub struct Transcoder {
    shard: Arc<Shard>,
    lake: Arc<Lake>,
    tenure: watch::Receiver<Option<Tenure>>,
    /// The newest cut that this replica knows of.
    published: watch::Sender<Lsn>,
    /// A checkpoint waits for a cut at this position or later.
    wanted: watch::Sender<Lsn>,
}

impl Transcoder {
    pub fn new(shard: Arc<Shard>, tenure: watch::Receiver<Option<Tenure>>) -> Result<Arc<Self>> {
        // Until the cuts are known, any position may be one that they need.
        *shard.retention_hold.lock() = Lsn::ZERO;
        let store = node::bucket::open(&shard.config.cluster.store)?;
        let lake =
            Lake::open(store, shard.config.cluster.epoch, &shard.config.dir.join("lake"), CACHE)?;
        let (published, wanted) = Default::default();
        Ok(Arc::new(Transcoder { shard, lake, tenure, published, wanted }))
    }

    /// Whether a checkpoint at `position` has no cut to wait for here.
    pub fn has_published(&self, position: Lsn) -> bool {
        self.shard.number != 0 || *self.published.borrow() >= position
    }

    /// Returns once a cut includes `position`, which must have been applied.
    pub async fn checkpoint(&self, position: Lsn) -> Result<(), Refusal> {
        self.wanted.send_modify(|wanted| *wanted = position.max(*wanted));
        let (mut published, mut tenure) = (self.published.subscribe(), self.tenure.clone());
        while !self.has_published(position) {
            tokio::select! {
                _ = published.changed() => {}
                _ = tenure.wait_for(Option::is_none) => return Err(not_the_uploader()),
            }
        }
        Ok(())
    }

    pub async fn run(self: &Arc<Self>) {
        if self.shard.number == 0 {
            let (this, runtime) = (self.clone(), tokio::runtime::Handle::current());
            self.shard.work.spawn_blocking(move || {
                runtime.block_on(this.shard.closing.run_until_cancelled(this.publish_in_turn()))
            });
        }
        loop {
            if let Err(error) = self.follow().await {
                tracing::warn!("cannot follow the cuts: {error:#}");
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn follow(&self) -> Result<()> {
        self.lake.refresh().await?.into_iter().for_each(|newest| self.note_cut(newest));
        let needed = self.lake.oldest_needed(self.shard.config.cluster.retention).await?;
        *self.shard.retention_hold.lock() = needed;
        Ok(())
    }

    fn note_cut(&self, position: Lsn) {
        self.shard.health.update(|status| status.columnar = status.columnar.max(Some(position)));
        self.published.send_modify(|published| *published = position.max(*published));
    }

    async fn publish_in_turn(&self) {
        let mut tenure = self.tenure.clone();
        loop {
            let generation = tenure.borrow_and_update().as_ref().map(|it| it.generation.0);
            let publish = async {
                if let Some(generation) = generation {
                    self.publish_until_deposed(generation).await;
                }
                std::future::pending().await
            };
            tokio::select! {
                changed = tenure.changed() => if changed.is_err() { return },
                () = publish => {}
            }
            self.shard.health.clear(Concern::Transcoding);
        }
    }

    async fn publish_until_deposed(&self, generation: u64) {
        let mut turn = Turn {
            transcoder: self,
            feed: FeedClient::new(&self.shard.config.cluster),
            hold: Hold::new(&self.shard.config.dir),
            pace: Pace::new(self.shard.config.cluster.pageserver.cut_interval),
            suspect: BTreeSet::new(),
            retry_pause: RETRY_PAUSE_MIN,
        };
        loop {
            let Err(error) = turn.publish(generation).await;
            if error.is::<Deposed>() {
                return tracing::info!("{error}");
            }
            turn.suspect.extend(error.downcast_ref().map(|mismatch: &Mismatch| mismatch.table));
            let problem = format!("cannot publish a cut: {error:#}");
            self.shard.health.report(Concern::Transcoding, problem);
            sleep(turn.retry_pause).await;
            turn.retry_pause = (turn.retry_pause * 2).min(RETRY_PAUSE_MAX);
        }
    }
}

/// What lasts from cut to cut within one generation.
struct Turn<'a> {
    transcoder: &'a Transcoder,
    feed: FeedClient,
    hold: Hold,
    pace: Pace,
    /// Tables on which the lake and the pages have disagreed. The pages are right.
    suspect: BTreeSet<TableId>,
    retry_pause: Duration,
}

impl Turn<'_> {
    async fn publish(&mut self, generation: u64) -> Result<Infallible> {
        let Transcoder { shard, lake, wanted, .. } = self.transcoder;
        let warehouse = Warehouse::new(&shard.config.cluster.store);
        let mut publisher = Publisher::claim(lake.clone(), warehouse, generation).await?;
        loop {
            let newest = publisher.newest().position;
            let log_bytes = || shard.applied().bytes_since(newest);
            while !self.pace.is_due(Instant::now(), log_bytes(), *wanted.borrow() > newest) {
                sleep(TICK).await;
            }
            self.hold.at(Step::Start).await;
            self.cut(&mut publisher).await?;
            (self.suspect, self.retry_pause) = (BTreeSet::new(), RETRY_PAUSE_MIN);
            shard.health.clear(Concern::Transcoding);
        }
    }

    async fn cut(&mut self, publisher: &mut Publisher) -> Result<()> {
        let started = Instant::now();
        let mut diff = self.open_diff(publisher).await?;
        let mut draft = publisher.draft(diff.position, diff.catalog.clone(), diff.reset.clone())?;
        let interval = self.transcoder.shard.config.cluster.pageserver.cut_interval;
        draft.compact(Vec::new(), Stamp::ago(interval * IMAGE_TRANSIT_INTERVALS));
        while let Some(changes) = diff.next().await? {
            draft.apply(changes).await?;
        }
        self.hold.at(Step::Drafted).await;
        let uploaded = draft.finish(diff.into_cursor()).await?;
        self.hold.at(Step::Uploaded).await;
        self.pace.note_cut(started, uploaded.objects);
        publisher.publish(uploaded).await?;
        self.hold.at(Step::Published).await;
        self.transcoder.note_cut(publisher.newest().position);
        Ok(())
    }

    async fn open_diff(&self, publisher: &Publisher) -> Result<Diff> {
        let mut request = Request {
            from: publisher.newest().cursor.clone(),
            to: ReadAt::at_least(self.transcoder.shard.applied()),
            scope: Scope { only: None, reset: self.suspect.clone() },
        };
        let diff = match self.feed.diff(request.clone()).await {
            Err(error @ ::feed::Error::OutsideRetention { .. }) => {
                tracing::warn!("writing every table anew, because of the last cut: {error}");
                request.from = Cursor::default();
                self.feed.diff(request.clone()).await?
            }
            diff => diff?,
        };
        // Only now is the catalog known.
        let outdated = publisher.outdated_tables(&diff.catalog);
        if outdated.is_subset(&diff.reset) {
            return Ok(diff);
        }
        request.to = ReadAt::exactly(diff.position);
        request.scope.reset.extend(outdated);
        drop(diff);
        Ok(self.feed.diff(request).await?)
    }
}
