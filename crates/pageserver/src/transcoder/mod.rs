//! Turns the difference since the last cut into the next one, while this replica is the first
//! shard's uploader. Every replica follows the cuts, since its retention stops at one.
//!
//! The transcoder is one more client of the feed, on a thread of its own. Ingest never waits for it.

mod garbage;
mod hold;
mod pace;
mod survey;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ::feed::{Diff, FeedClient, ReadAt, Request};
use anyhow::Result;
use base::Lsn;
use lake::{Deposed, Lost, Mismatch, Publisher, Stamp, Warehouse};
use pageclient::protocol::Refusal;
use rows::{Cursor, Scope, TableId};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::health::Concern;
use crate::manifest::Generation;
use crate::remote::{Tenure, not_the_uploader};
use crate::shard::Shard;
pub use hold::{Hold, Step};
use pace::Pace;
use survey::{Survey, Surveyor};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(50);

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(500);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

pub struct Transcoder {
    shard: Arc<Shard>,
    tenure: watch::Receiver<Option<Tenure>>,
    /// The newest cut that this replica knows of.
    published: watch::Sender<Lsn>,
    /// A checkpoint waits for a cut at this position or later.
    wanted: watch::Sender<Lsn>,
    /// A checkpoint waits for a cut after this one, for images to enter.
    outdated: watch::Sender<Option<Stamp>>,
    surveyor: tokio::sync::Mutex<Surveyor>,
    survey: watch::Sender<Arc<Survey>>,
    /// Held from before a cut takes its images from the survey until it is published or given up.
    drafting: tokio::sync::Mutex<()>,
}

impl Transcoder {
    pub fn new(shard: Arc<Shard>, tenure: watch::Receiver<Option<Tenure>>) -> Arc<Self> {
        let (published, wanted, outdated, survey, drafting) = Default::default();
        let surveyor = Surveyor::default().into();
        Arc::new(Transcoder {
            shard,
            tenure,
            published,
            wanted,
            outdated,
            surveyor,
            survey,
            drafting,
        })
    }

    /// Whether a checkpoint at `position` has no cut to wait for here.
    pub fn has_published(&self, position: Lsn) -> bool {
        self.shard.number != 0 || *self.published.borrow() >= position
    }

    /// Returns once a cut includes `position`, which must have been applied. On any shard but the
    /// first it only waits.
    pub async fn checkpoint(&self, position: Lsn) -> Result<(), Refusal> {
        self.wanted.send_modify(|wanted| *wanted = position.max(*wanted));
        while *self.published.borrow() < position {
            self.news().await?;
        }
        Ok(())
    }

    /// Returns once the images in all shards' manifests have entered a cut, or never can.
    pub async fn enter_images(&self) -> Result<(), Refusal> {
        if self.shard.number != 0 {
            return Ok(());
        }
        let survey =
            async || self.survey().await.map_err(|it| Refusal::Unavailable(format!("{it:#}")));
        let first = survey().await?;
        let mut latest = first.clone();
        while latest.images.iter().any(|image| first.images.contains(image)) {
            self.outdated.send_modify(|outdated| *outdated = Some(latest.cut).max(*outdated));
            self.news().await?;
            latest = survey().await?;
        }
        Ok(())
    }

    /// Waits until the head has been read or written again.
    async fn news(&self) -> Result<(), Refusal> {
        let (mut published, mut tenure) = (self.published.subscribe(), self.tenure.clone());
        tokio::select! {
            _ = published.changed() => Ok(()),
            _ = tenure.wait_for(Option::is_none) => Err(not_the_uploader()),
            () = sleep(POLL_INTERVAL) => Ok(()),
        }
    }

    async fn survey(&self) -> Result<Arc<Survey>> {
        let mut surveyor = self.surveyor.lock().await;
        let survey = surveyor.survey(&self.shard).await?;
        self.survey.send_replace(survey.clone());
        Ok(survey)
    }

    /// Beside the cuts, so that none waits for the manifests or for an image's index.
    async fn keep_surveying(&self) {
        loop {
            if let Err(error) = self.survey().await {
                tracing::warn!("cannot look for new images: {error:#}");
            }
            sleep(POLL_INTERVAL.min(self.shard.config.cluster.pageserver.cut_interval)).await;
        }
    }

    pub async fn run(self: &Arc<Self>) {
        if self.shard.number == 0 {
            let (this, runtime) = (self.clone(), tokio::runtime::Handle::current());
            self.shard.work.spawn_blocking(move || {
                runtime.block_on(this.shard.closing.run_until_cancelled(this.publish_in_turn()))
            });
        }
        loop {
            match self.shard.lake.refresh().await {
                Ok(newest) => newest.into_iter().for_each(|newest| self.note_cut(newest)),
                Err(error) => tracing::warn!("cannot follow the cuts: {error:#}"),
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    pub fn newest_cut(&self) -> Lsn {
        *self.published.borrow()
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
                    // Since an earlier turn, another publisher may have deleted the images in it.
                    self.survey.send_replace(Arc::default());
                    tokio::select! {
                        () = self.publish_until_deposed(generation) => {}
                        () = self.keep_sweeping(Generation(generation)) => {}
                        () = self.keep_surveying() => {}
                    }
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
            lost: None,
            retry_pause: RETRY_PAUSE_MIN,
        };
        loop {
            let Err(error) = turn.publish(generation).await;
            if error.is::<Deposed>() {
                return tracing::info!("{error}");
            }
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
    /// Tables on which the lake and the pages have disagreed, or whose files are lost. The pages
    /// are right.
    suspect: BTreeSet<TableId>,
    /// The object for want of which the last attempt failed.
    lost: Option<Arc<str>>,
    retry_pause: Duration,
}

impl Turn<'_> {
    async fn publish(&mut self, generation: u64) -> Result<Infallible> {
        let Transcoder { shard, wanted, outdated, survey, .. } = self.transcoder;
        let warehouse = Warehouse::new(&shard.config.cluster.store);
        let mut publisher = Publisher::claim(shard.lake.clone(), warehouse, generation).await?;
        loop {
            let (position, stamp) = (publisher.newest().position, publisher.newest().stamp);
            // Images are news too, though they need no log.
            let has_images = || survey.borrow().has_images_for(stamp);
            let news = || shard.applied().bytes_since(position).max(has_images().into());
            let is_awaited = || *wanted.borrow() > position || *outdated.borrow() >= Some(stamp);
            while !self.pace.is_due(Instant::now(), news(), is_awaited()) {
                sleep(TICK).await;
            }
            self.hold.at(Step::Start).await;
            self.cut(&mut publisher).await.inspect_err(|error| self.blame(error, &publisher))?;
            (self.suspect, self.lost, self.retry_pause) = (BTreeSet::new(), None, RETRY_PAUSE_MIN);
            shard.health.clear(Concern::Transcoding);
        }
    }

    /// Has the next cut write a table anew, if that gets round the error. That is dear, so an object
    /// must be found lost twice.
    fn blame(&mut self, error: &anyhow::Error, publisher: &Publisher) {
        self.suspect.extend(error.downcast_ref().map(|mismatch: &Mismatch| mismatch.table));
        if let Some(Lost { key, .. }) = error.downcast_ref()
            && self.lost.replace(key.clone()).as_ref() == Some(key)
        {
            self.suspect.extend(publisher.tables_using(key));
        }
    }

    async fn cut(&mut self, publisher: &mut Publisher) -> Result<()> {
        let started = Instant::now();
        let mut diff = self.open_diff(publisher).await?;
        let mut draft = publisher.draft(diff.position, diff.catalog.clone(), diff.reset.clone())?;
        let _drafting = self.transcoder.drafting.lock().await;
        let images = self.transcoder.survey.borrow().images.clone();
        let is_entering = !images.is_empty();
        draft.offer(images);
        while let Some(changes) = diff.next().await? {
            draft.apply(changes).await?;
        }
        self.hold.at(Step::Drafted).await;
        let uploaded = draft.finish(diff.into_cursor()).await?;
        self.hold.at(Step::Uploaded).await;
        if is_entering {
            self.hold.at(Step::ImageEntering).await;
        }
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
