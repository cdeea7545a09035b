//! Runs the publisher while this replica is the first shard's uploader, and does for it all that
//! takes the shards' manifests. Every replica follows the cuts, since its retention stops at one.

mod garbage;
mod survey;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use lake::Stamp;
use pageclient::protocol::Refusal;
use parking_lot::Mutex;
use publisher::{Orders, Report};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::health::Concern;
use crate::manifest::Generation;
use crate::metrics::{Counted, METRICS};
use crate::remote::{Tenure, not_the_uploader, own};
use crate::shard::Shard;
use survey::{Survey, Surveyor};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub struct Transcoder {
    shard: Arc<Shard>,
    tenure: watch::Receiver<Option<Tenure>>,
    /// How far the newest cut that this replica knows of is complete.
    published: watch::Sender<Lsn>,
    orders: Mutex<Orders>,
    /// The publisher's last, while this replica runs one.
    report: watch::Sender<Report>,
    /// See [`Report::offer`].
    offer_in_use: watch::Sender<Option<u64>>,
    surveyor: tokio::sync::Mutex<Surveyor>,
    survey: watch::Sender<Arc<Survey>>,
}

impl Transcoder {
    pub fn new(shard: Arc<Shard>, tenure: watch::Receiver<Option<Tenure>>) -> Arc<Self> {
        let (published, orders, report, offer_in_use, surveyor, survey) = Default::default();
        Arc::new(Transcoder {
            shard,
            tenure,
            published,
            orders,
            report,
            offer_in_use,
            surveyor,
            survey,
        })
    }

    /// Returns once every table is published at `position`. Those that fail are tried once more, and
    /// the inner error names one that fails again. Any shard but the first has nothing to wait for.
    pub async fn publish_all(&self, position: Lsn) -> Result<Result<(), String>, Refusal> {
        if self.shard.number != 0 || self.failing_at(position, 0).await?.is_none() {
            return Ok(Ok(()));
        }
        let retries = self.order(|orders| {
            orders.retries += 1;
            orders.retries
        });
        Ok(self.failing_at(position, retries).await?.map_or(Ok(()), Err))
    }

    /// Waits for a cut in which each table has either reached `position` or failed.
    async fn failing_at(&self, position: Lsn, retries: u64) -> Result<Option<String>, Refusal> {
        self.order(|orders| orders.wanted = orders.wanted.max(position));
        let is_settled = |report: &Report| {
            report
                .published
                .is_some_and(|it| it.settled_through >= position && it.retries >= retries)
        };
        let (mut report, mut tenure) = (self.report.subscribe(), self.tenure.clone());
        tokio::select! {
            Ok(report) = report.wait_for(is_settled) => Ok(report.failing.first().cloned()),
            _ = tenure.wait_for(Option::is_none) => Err(not_the_uploader()),
        }
    }

    /// Returns once a cut includes `position`, which must have been applied. On any shard but the
    /// first it only waits.
    pub async fn checkpoint(&self, position: Lsn) -> Result<(), Refusal> {
        self.order(|orders| orders.wanted = orders.wanted.max(position));
        while *self.published.borrow() < position {
            self.news().await?;
        }
        Ok(())
    }

    /// Asks for a cut as soon as a table that is slow in `cut` can move, and waits a while for one.
    pub async fn hasten_slow_tables(&self, cut: Stamp) -> Result<(), Refusal> {
        self.order(|orders| orders.incomplete = orders.incomplete.max(Some(cut)));
        self.news().await
    }

    /// Returns once the images in all shards' manifests have entered a cut, or never can, and other
    /// engines have the rows of that cut.
    pub async fn enter_images(&self) -> Result<(), Refusal> {
        if self.shard.number != 0 {
            return Ok(());
        }
        let survey =
            async || self.survey().await.map_err(|it| Refusal::Unavailable(format!("{it:#}")));
        let first = survey().await?;
        let mut latest = first.clone();
        while latest.offer.images.iter().any(|image| first.offer.images.contains(image)) {
            self.order(|orders| orders.outdated = orders.outdated.max(Some(latest.offer.cut)));
            self.news().await?;
            latest = survey().await?;
        }
        let position = self.newest_cut();
        self.order(|orders| orders.wanted = orders.wanted.max(position));
        while self
            .report
            .borrow()
            .published
            .is_some_and(|it| it.exported_through < position.min(it.complete_through))
        {
            self.news().await?;
        }
        Ok(())
    }

    /// Returns once a cut does without the files of Iceberg's metadata that cannot be read whole.
    pub async fn mend_metadata(&self) -> Result<(), Refusal> {
        if self.shard.number != 0 {
            return Ok(());
        }
        let lake = &self.shard.lake;
        let newest = async || {
            let served =
                async { lake.served_metadata(&*lake.cut_at_or_before(Lsn::MAX).await?).await };
            served.await.map_err(|error| Refusal::Unavailable(format!("{error:#}")))
        };
        let mut served = newest().await?;
        let lost = lake.read_metadata(served.clone(), || ()).await;
        while !served.is_disjoint(&lost) {
            lake.note_lost_metadata(served, |key| lost.contains(key));
            self.news().await?;
            served = newest().await?;
        }
        Ok(())
    }

    fn order<T>(&self, change: impl FnOnce(&mut Orders) -> T) -> T {
        change(&mut self.orders.lock())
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

    /// Cuts can be a minute apart, and analysts cannot read a table whose cut has a lost file.
    async fn keep_urging(&self) {
        loop {
            let offer = self.survey.borrow().offer.clone();
            let mends_a_loss = survey::mends_a_loss(&self.shard, &offer).await;
            self.order(|orders| orders.mends_a_loss = mends_a_loss);
            let spoiled = crate::imaging::losses::spoiled_tables(&self.shard).await;
            self.order(|orders| orders.spoiled = spoiled);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// The head does not say of which history it is, and the manifest and the log do.
    async fn keep_vouching(&self) {
        let (mut report, mut vouched) = (self.report.subscribe(), None);
        loop {
            let is_new = |report: &Report| report.doubt.is_some() && report.doubt != vouched;
            let Ok(doubt) = report.wait_for(is_new).await.map(|it| it.doubt) else { return };
            if own::look(&self.shard).await.is_ok() {
                vouched = doubt;
                self.order(|orders| orders.vouched = doubt);
            } else {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    pub async fn run(&self) {
        tokio::join!(self.follow_cuts(), self.publish_in_turn());
    }

    async fn follow_cuts(&self) {
        loop {
            let refresh =
                || async { self.shard.lake.refresh().await.context("cannot follow the cuts") };
            self.shard.health.persevere(POLL_INTERVAL, refresh).await;
            self.shard.lake.complete_through().into_iter().for_each(|it| self.note_cut(it));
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
        if self.shard.number != 0 {
            return;
        }
        let mut tenure = self.tenure.clone();
        loop {
            let generation = tenure.borrow_and_update().as_ref().map(|it| it.generation);
            let publish = async {
                if let Some(generation) = generation {
                    // Since an earlier turn, another publisher may have deleted the images in it.
                    self.survey.send_replace(Arc::default());
                    tokio::select! {
                        () = self.publish_until_deposed(generation) => {}
                        () = self.keep_sweeping(generation) => {}
                        () = self.keep_surveying() => {}
                        () = self.keep_urging() => {}
                        () = self.keep_vouching() => {}
                    }
                    self.hear(Report::default());
                }
                std::future::pending().await
            };
            tokio::select! {
                changed = tenure.changed() => if changed.is_err() { return },
                () = publish => {}
            }
            self.hear(Report::default());
        }
    }

    async fn publish_until_deposed(&self, generation: Generation) {
        let orders = || {
            let (applied, offer) = (self.shard.applied(), self.survey.borrow().offer.clone());
            let commits = self.shard.writers.lock().take_news(applied);
            let lost_metadata = self.shard.lake.lost_metadata();
            Orders { applied, offer, commits, lost_metadata, ..self.orders.lock().clone() }
        };
        let (mut held, mut last) = (None, None);
        let hear = |report: Report| {
            if report.is_held != held.is_some() {
                held = report.is_held.then(|| Counted::new(&METRICS.transcoder_held));
            }
            if let Some(cut) = report.published.filter(|cut| last.replace(*cut) != Some(*cut)) {
                cut.took.iter().for_each(|took| {
                    lake::metrics::METRICS.cut_seconds.observe(took.as_secs_f64())
                });
                self.shard.lake.expect(cut.stamp);
                self.note_cut(cut.complete_through);
            }
            self.hear(report)
        };
        publisher::supervise(&self.shard.config, generation.0, orders, hear).await
    }

    fn hear(&self, report: Report) {
        let Report { offer, slow, failing, problem, lost_objects, .. } = report.clone();
        let health = &self.shard.health;
        self.offer_in_use.send_replace(offer);
        for (why, tables) in [("slow", &slow), ("failing", &failing)] {
            let gauge = lake::metrics::METRICS.held_back_tables.with_label_values(&[why]);
            gauge.set(tables.len() as i64);
        }
        match problem.or(failing.first().cloned()) {
            Some(problem) => health.report(Concern::Transcoding, problem),
            None => health.clear(Concern::Transcoding),
        }
        health.update(|status| {
            (status.held_back, status.lost_objects) = ([failing, slow].concat(), lost_objects)
        });
        self.report.send_replace(report);
    }
}
