//! Images stripes: a table's as rows in the lake and a skeleton, all others as compressed pages.
//!
//! An image spares reads the change layers below it, and lets retention delete them. A table's image
//! also replaces the stripe's rows in the lake, which is how the lake is compacted.

mod choice;
mod losses;
mod pages;
mod stripe;
mod tables;
mod tidiness;

use std::sync::Arc;
use std::time::Duration;

use pageclient::protocol::Refusal;

#[cfg(test)]
pub use {choice::candidates, pages::batches, pages::write_images};

use crate::feed::Feed;
use crate::health::Concern;
use crate::ingest::Ingest;
use crate::layer::{Layer, Source, Span};
use crate::metrics::METRICS;
use crate::read::Reader;
use crate::shard::Shard;
use choice::{Candidate, Credit, Urgency};
use tables::{TableImager, tables_by_file};

/// With this many change layers that are not published, no image is to be expected from the bucket.
const BACKLOG_LAYERS: usize = 24;

const PASS_PAUSE: Duration = Duration::from_secs(1);
const IDLE_PASS_INTERVAL: Duration = Duration::from_secs(10);

pub struct Imager {
    shard: Arc<Shard>,
    /// Held during a pass, so that no two image the same stripe.
    credit: tokio::sync::Mutex<Credit>,
    tables: TableImager,
}

impl Imager {
    pub fn new(shard: Arc<Shard>, ingest: Arc<Ingest>, feed: Arc<Feed>) -> Imager {
        let credit = Credit::new(shard.layers().position()).into();
        Imager { tables: TableImager::new(shard.clone(), ingest, feed), shard, credit }
    }

    /// Tables wait for cuts and for the store, so they have a loop of their own.
    pub async fn run(&self, is_uploader: impl Fn() -> bool) {
        tokio::join!(self.image_pages(&is_uploader), self.tables.run(&is_uploader));
    }

    /// Images every stripe that has changed: a table's up to the newest cut.
    pub async fn image_all(&self) -> Result<(), Refusal> {
        self.tables.load_cut().await?;
        let (tables, pages) = tokio::join!(self.tables.image_all(), self.pass(Urgency::All));
        tables.and(pages)
    }

    async fn image_pages(&self, is_uploader: impl Fn() -> bool) {
        let shard = &self.shard;
        loop {
            let layers = shard.layers();
            let is_our_job = is_uploader() || layers.own_changes().count() > BACKLOG_LAYERS;
            if is_our_job && has_room(shard) {
                match self.pass(Urgency::usual(shard)).await {
                    Ok(()) => shard.health.clear(Concern::Imaging),
                    Err(why) => {
                        shard.health.report(Concern::Imaging, format!("cannot image: {why}"))
                    }
                }
            }
            tokio::time::sleep(PASS_PAUSE).await;
            let grown = shard.until_layers(|now| now.position() > layers.position());
            let _ = tokio::time::timeout(IDLE_PASS_INTERVAL, grown).await;
        }
    }

    async fn pass(&self, urgency: Urgency) -> Result<(), Refusal> {
        let mut credit = self.credit.lock().await;
        let _hold = self.shard.hold_for_imaging(self.shard.layers().position());
        let (view, cut) = (self.shard.view(), self.tables.known_cut());
        let Some(span) = view.layers.tip() else { return Ok(()) };
        let layers = view.layers.clone();
        let find = move |shard: &Shard| {
            choice::candidates(&view.layers, &view.lifetimes, |it| shard.holds(it))
        };
        let mut candidates = self.shard.blocking(find).await;

        // Reads of a table must not slow down for as long as cuts are stalled.
        let tables = cut.as_deref().map(tables_by_file);
        let is_table = |it: &Candidate| tables.as_ref().is_none_or(|all| all.has(it.stripe));
        candidates.retain(|it| !is_table(it) || it.depth > BACKLOG_LAYERS as u64);
        let (stopgaps, others) = candidates.into_iter().partition::<Vec<_>, _>(is_table);
        credit.earn(&layers, |stripe| tables.as_ref().is_none_or(|all| !all.has(stripe)));
        let others = choice::choose(others, urgency, &mut credit, usize::MAX);
        let stopgaps = match layers.own_changes().count() > BACKLOG_LAYERS {
            true => choice::choose(stopgaps, Urgency::None, &mut credit, usize::MAX),
            false => Vec::new(),
        };
        self.write(others, span, false).await.and(self.write(stopgaps, span, true).await)
    }

    async fn write(
        &self,
        chosen: Vec<Candidate>,
        span: Span,
        is_local: bool,
    ) -> Result<(), Refusal> {
        // A stripe that cannot be read must not keep the others from being imaged.
        let mut outcome = Ok(());
        for batch in pages::batches(chosen) {
            self.shard.until_layers(|layers| !self.shard.is_backlog_full(layers)).await;
            let write = move |shard: &Shard, reader: &mut Reader| {
                let mut layers: Vec<Layer> =
                    pages::write_images(&shard.disk, reader, &batch, span)?;
                layers.iter_mut().filter(|_| is_local).for_each(|it| it.source = Source::Local);
                shard.add_layers(layers)?;
                METRICS.imaged_stripes.inc_by(batch.len() as u64);
                Ok(())
            };
            outcome = outcome.and(self.shard.read(write).await);
        }
        outcome
    }
}

fn has_room(shard: &Shard) -> bool {
    shard.layers().own_bytes() < shard.config.cluster.pageserver.disk_bytes / 2
}
