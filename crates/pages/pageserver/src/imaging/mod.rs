//! Images stripes: a table's as rows in the lake and a skeleton, all others as compressed pages.
//!
//! An image spares reads the change layers below it, and lets retention delete them. A table's image
//! also replaces the stripe's rows in the lake, which is how the lake is compacted.

mod choice;
mod jobs;
pub mod losses;
mod pages;
mod stripe;
mod tables;
mod tidiness;
mod toast;

use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use futures::{StreamExt, stream};
use pageclient::protocol::Refusal;

pub use jobs::all as jobs;
pub use pages::read_stripe;
#[cfg(test)]
pub use {choice::candidates, pages::batches, pages::write_images};

use crate::eviction;
use crate::feed::Feed;
use crate::health::Concern;
use crate::ingest::Ingest;
use crate::layer::{Layer, Source, Span};
use crate::memory::until_room;
use crate::metrics::METRICS;
use crate::read::Reader;
use crate::shard::Shard;
use crate::transcoder::Transcoder;
use choice::{Candidate, Credit, Urgency};
pub use tables::tables_by_file;
use tables::{Relations, TableImager};

/// With this many change layers that are not published, no image is to be expected from the bucket.
const BACKLOG_LAYERS: usize = 24;

/// With this many since the last cut, about ten minutes of them, none is to be expected soon.
const UNCUT_LAYERS_MAX: usize = 64;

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
        let credit = Credit::thrifty(shard.layers().position()).into();
        Imager { tables: TableImager::new(shard.clone(), ingest, feed), shard, credit }
    }

    /// Tables wait for cuts and for the store, so they have a loop of their own.
    pub async fn run(&self, is_uploader: impl Fn() -> bool) {
        tokio::join!(self.image_pages(&is_uploader), self.tables.run(&is_uploader));
    }

    /// Images every stripe that has changed: a table's up to the newest cut.
    pub async fn image_all(&self, transcoder: &Transcoder) -> Result<(), Refusal> {
        self.tables.load_cut().await?;
        let tables = self.tables.image_all(Relations::Heaps, transcoder);
        let (tables, pages) = tokio::join!(tables, self.pass(Urgency::All));
        tables.and(pages)
    }

    /// Images every stripe of a TOAST relation that has changed, or whose table's images have.
    pub async fn image_all_toast(&self, transcoder: &Transcoder) -> Result<(), Refusal> {
        // The cut with the tables' new images may have the position of one that is known here.
        let head = self.shard.lake.refresh().await;
        head.map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
        self.tables.load_cut().await?;
        self.tables.image_all(Relations::Toast, transcoder).await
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
            let found = choice::candidates(&view.layers, &view.lifetimes, |it| shard.holds(it));
            let neighbours = || choice::neighbours(&found, &view.layers, &view.lifetimes);
            let neighbours = if urgency == Urgency::All { neighbours() } else { Vec::new() };
            (found, neighbours)
        };
        let (mut candidates, mut neighbours) = self.shard.blocking(find).await;
        choice::leave_inherited(&mut candidates, &self.shard, urgency);
        choice::forgive_small_debts(&mut candidates);

        let tables = cut.as_deref().map(tables_by_file);
        let is_table = |stripe| tables.as_ref().is_none_or(|all| all.has(stripe));
        // Until a copy has images nothing expires, and it may be dropped before its turn as rows comes.
        let is_pressing = |it: &Candidate| it.is_copy && urgency != Urgency::All;
        let (mut stopgaps, others): (Vec<_>, _) =
            candidates.into_iter().partition(|it| is_table(it.stripe) && !is_pressing(it));

        // Reads of a table must not get ever slower while it cannot be imaged as rows.
        let is_store_stalled = layers.own_changes().count() > BACKLOG_LAYERS;
        let uncut =
            cut.as_ref().map_or(0, |it| layers.changes_between(it.position, Lsn::MAX).count());
        let is_stalled = is_store_stalled || uncut > UNCUT_LAYERS_MAX;
        let is_stuck = |stripe| {
            let table = tables.as_ref().and_then(|all| all.get(stripe));
            is_stalled || cut.as_ref().zip(table).is_some_and(|(cut, it)| cut.is_held_back(it.id))
        };
        stopgaps.retain(|it| is_stuck(it.stripe) && it.depth > BACKLOG_LAYERS as u64);

        credit.earn(&layers, |stripe| is_stuck(stripe) || !is_table(stripe));
        let stopgaps = choice::choose(stopgaps, Urgency::None, &mut credit, usize::MAX);
        let others = choice::choose(others, urgency, &mut credit, usize::MAX);
        // They get layers of their own, which the next compaction is likely to leave alone.
        neighbours.retain(|it| !is_table(it.stripe));
        self.write(others, span, false)
            .await
            .and(self.write(neighbours, span, false).await)
            .and(self.write(stopgaps, span, is_store_stalled).await)
    }

    async fn write(
        &self,
        chosen: Vec<Candidate>,
        span: Span,
        is_local: bool,
    ) -> Result<(), Refusal> {
        let write = |batch: Vec<Candidate>| async move {
            self.shard
                .until_layers(|layers| !eviction::is_backlog_too_large(&self.shard, layers))
                .await;
            until_room(2 * batch.iter().map(Candidate::cost_bytes).sum::<u64>() as usize).await?;
            let write = move |shard: &Shard, reader: &mut Reader| {
                let mut layers: Vec<Layer> =
                    pages::write_images(&shard.disk, reader, &batch, span)?;
                layers.iter_mut().filter(|_| is_local).for_each(|it| it.source = Source::Local);
                shard.add_layers(layers)?;
                METRICS.imaged_stripes.inc_by(batch.len() as u64);
                Ok(())
            };
            self.shard.read(write).await
        };
        // Tables may be imaged meanwhile.
        let at_once = self.shard.shares.stripes_at_once().div_ceil(2);
        let outcomes = stream::iter(pages::batches(chosen)).map(write).buffer_unordered(at_once);
        // A stripe that cannot be read must not keep the others from being imaged.
        outcomes.collect::<Vec<_>>().await.into_iter().collect()
    }
}

fn has_room(shard: &Shard) -> bool {
    let bound = shard.config.cluster.pageserver.directory_bytes();
    shard.layers().own_bytes() < bound.max(eviction::backlog_bytes_max(shard)) / 2
}
