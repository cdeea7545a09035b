//! Passes over the stripes of tables, each at the position of the newest cut.
//!
//! At a cut's position the lake has just the rows that an image must have. So the two can be
//! compared, and a later cut can put the image in those rows' place without asking the pages.
//! A table that is being loaded may be slow in every cut, and is imaged at the earlier one that it has reached.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use futures::future::join_all;
use lake::{Cut, Stamp};
use pageclient::protocol::Refusal;
use pageclient::{Error, PageClient, Stripe};
use parking_lot::Mutex;
use pgformat::relation::{Fork, RelFile};
use rows::{Table, TableId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::choice::{self, Candidate, Credit, Urgency};
use super::stripe::{Job, Outcome};
use super::toast::Holders;
use super::{IDLE_PASS_INTERVAL, PASS_PAUSE, has_room, losses, tidiness};
use crate::feed::Feed;
use crate::health::Concern;
use crate::ingest::Ingest;
use crate::memory::until_room;
use crate::metrics::METRICS;
use crate::read::View;
use crate::remote::all_manifests;
use crate::shard::Shard;
use crate::transcoder::Transcoder;

/// On all shards together. They count towards the files by which cuts are paced.
const IMAGES_PER_CUT: usize = 6;

/// Stripes that have filled up come on top, as fast as the shard can image them. A pass takes so many
/// times what fits in memory, and then others have their turn. See journal 351.
const FILLED_LOADS_PER_PASS: usize = 4;

const IMAGES_AT_ONCE_MAX: u32 = 32;

/// A stripe that was kept as pages is not tried again sooner, unless someone asks.
const REFUSAL_PAUSE: Duration = Duration::from_secs(600);

/// A table that is still behind after being written so often changes too fast to be waited for.
const CATCH_UPS_MAX: usize = 10;

/// Which of a table's two relations a pass looks at.
#[derive(Clone, Copy, PartialEq)]
pub enum Relations {
    Heaps,
    Toast,
    Both,
}

/// The tables whose rows a cut has, by their own files and by those of their TOAST relations.
pub struct TablesByFile<'a>(HashMap<RelFile, &'a Arc<Table>>);

pub fn tables_by_file(cut: &Cut) -> TablesByFile<'_> {
    let tables = cut.tables.keys().filter(|id| cut.cursor.failure(**id).is_none());
    let tables = tables.filter_map(|id| cut.catalog.table(*id));
    let files = |table: &Table| table.file().into_iter().chain(table.toast_file());
    TablesByFile(tables.flat_map(|table| files(table).map(move |file| (file, table))).collect())
}

impl<'a> TablesByFile<'a> {
    pub fn get(&self, stripe: Stripe) -> Option<&'a Arc<Table>> {
        self.0.get(&stripe.relation.file).copied().filter(|_| stripe.relation.fork == Fork::Main)
    }

    pub fn is_toast(&self, stripe: Stripe) -> bool {
        self.get(stripe).is_some_and(|table| table.toast_file() == Some(stripe.relation.file))
    }

    pub fn has(&self, stripe: Stripe) -> bool {
        self.get(stripe).is_some()
    }
}

/// Whether it is held back, and catches up by itself.
fn is_slow(cut: &Cut, table: TableId) -> bool {
    cut.is_held_back(table) && cut.cursor.failure(table).is_none()
}

/// An `earlier` cut as it would have been, had it waited for the tables that `newest` has at its position. It has no others.
fn with_late_tables(earlier: &Cut, newest: &Cut) -> Cut {
    let is_late =
        |id| is_slow(newest, id) && newest.cursor.position_of(id) == Some(earlier.position);
    let mut cut = earlier.clone();
    cut.tables = newest.tables.clone();
    cut.tables.retain(|id, _| is_late(*id));
    cut.tables.keys().for_each(|id| cut.cursor.adopt(*id, &newest.cursor));
    cut
}

/// Takes out those that have filled up, and gives as many as there is room for, in their tables' order.
fn take_filled(candidates: &mut Vec<Candidate>, room: &mut usize) -> Vec<Candidate> {
    if *room == 0 {
        return Vec::new();
    }
    let mut filled = Vec::from_iter(candidates.extract_if(.., |it| it.has_filled_up()));
    filled.sort_by_key(|it| (!it.is_lost, it.stripe));
    filled.truncate(*room);
    *room -= filled.len();
    filled
}

/// What images are made from, and compared with.
#[derive(Clone)]
struct Basis {
    cut: Arc<Cut>,
    lost: Arc<HashSet<String>>,
    holders: Arc<Holders>,
}

/// What a pass has done.
struct Passed {
    cut: Arc<Cut>,
    /// Without the stripes that had filled up.
    imaged: usize,
    /// It has left some of those.
    has_more: bool,
}

pub struct TableImager {
    shard: Arc<Shard>,
    ingest: Arc<Ingest>,
    feed: Arc<Feed>,
    replicas: PageClient,
    /// Held during a pass, so that no two image the same stripe.
    credit: tokio::sync::Mutex<Credit>,
    room: Semaphore,
    cut: Mutex<Option<Arc<Cut>>>,
    /// The stripes that were kept as pages: when, and why.
    refused: Mutex<BTreeMap<Stripe, (Instant, String)>>,
}

impl TableImager {
    pub fn new(shard: Arc<Shard>, ingest: Arc<Ingest>, feed: Arc<Feed>) -> TableImager {
        TableImager {
            replicas: PageClient::new(&shard.config.cluster),
            credit: Credit::new(shard.layers().position()).into(),
            room: Semaphore::new(shard.shares.imaged_pages as usize),
            cut: Mutex::default(),
            refused: Mutex::default(),
            shard,
            ingest,
            feed,
        }
    }

    /// `None` until the bucket has answered.
    pub fn known_cut(&self) -> Option<Arc<Cut>> {
        self.cut.lock().clone()
    }

    pub async fn run(&self, is_uploader: impl Fn() -> bool) {
        let scrub = losses::scrub(&self.shard, &is_uploader);
        tokio::join!(self.follow_cuts(), self.pass_after_each_cut(&is_uploader), scrub);
    }

    /// A pass leaves out the tables that are slow in its cut, so each gets another once it has caught up.
    pub async fn image_all(
        &self,
        relations: Relations,
        transcoder: &Transcoder,
    ) -> Result<(), Refusal> {
        let mut cut = self.pass(relations, Urgency::All, usize::MAX).await?.cut;
        // Each with the positions at which it has been seen.
        let mut left_out = BTreeMap::<TableId, BTreeSet<Option<Lsn>>>::new();
        let slow = cut.tables.keys().filter(|id| is_slow(&cut, **id));
        left_out.extend(slow.map(|id| (*id, BTreeSet::new())));
        while !left_out.is_empty() {
            for (&id, positions) in &mut left_out {
                positions.insert(cut.cursor.position_of(id));
                if positions.len() > CATCH_UPS_MAX {
                    let name = cut.catalog.name_of(id);
                    let problem = format!(
                        "{name} cannot be imaged, because it changes too fast for any cut to have \
                         all of it; try again when it is written less"
                    );
                    return Err(Error::Failed(problem).into());
                }
            }
            transcoder.hasten_slow_tables(cut.stamp).await?;
            self.load_cut().await?;
            cut = self.known_cut().unwrap_or_default();
            if left_out.keys().any(|id| !is_slow(&cut, *id)) {
                cut = self.pass(relations, Urgency::All, usize::MAX).await?.cut;
                left_out.retain(|id, _| is_slow(&cut, *id));
            }
        }
        self.alarm().map_or(Ok(()), |alarm| Err(Error::Failed(alarm).into()))
    }

    async fn follow_cuts(&self) {
        loop {
            if let Err(why) = self.load_cut().await {
                tracing::warn!("cannot read the newest cut: {why}");
            }
            sleep(self.pause()).await;
        }
    }

    fn pause(&self) -> Duration {
        PASS_PAUSE.min(self.shard.config.cluster.pageserver.cut_interval)
    }

    pub async fn load_cut(&self) -> Result<(), Refusal> {
        let newer = self.shard.lake.cut_after(self.known_cut().map(|cut| cut.stamp)).await;
        let newer = newer.map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
        let (mut known, stamp) =
            (self.cut.lock(), |cut: &Option<Arc<Cut>>| cut.as_ref().map(|it| it.stamp));
        if stamp(&newer) > stamp(&known) {
            *known = newer;
        }
        Ok(())
    }

    /// Or now and then, if there is no new cut because nothing changes.
    async fn pass_after_each_cut(&self, is_uploader: impl Fn() -> bool) {
        let shard = &self.shard;
        let (mut last_cut, mut last_pass, mut left) = (Stamp::default(), Instant::now(), 0);
        let mut has_more = false;
        loop {
            let goes_on = std::mem::take(&mut has_more);
            if !goes_on {
                sleep(self.pause()).await;
            }
            let newest = self.known_cut().map(|cut| cut.stamp).unwrap_or_default();
            let is_new = newest > last_cut;
            let is_idle = last_pass.elapsed() >= IDLE_PASS_INTERVAL;
            if !is_uploader() || !has_room(shard) || !(is_new || is_idle || goes_on) {
                continue;
            }
            let most = (IMAGES_PER_CUT / shard.shards() as usize).max(1);
            // An image that replaces no rows brings no cut about.
            left = if is_new { most } else { left.max(is_idle.into()) };
            (last_cut, last_pass) = (newest, Instant::now());
            match self.pass(Relations::Both, Urgency::usual(shard), left).await {
                Ok(passed) => {
                    (left, has_more) = (left.saturating_sub(passed.imaged), passed.has_more);
                    shard.health.clear(Concern::ImagingTables);
                }
                Err(why) => {
                    left = 0;
                    shard.health.report(Concern::ImagingTables, format!("cannot image: {why}"))
                }
            }
        }
    }

    async fn pass(
        &self,
        relations: Relations,
        urgency: Urgency,
        most: usize,
    ) -> Result<Passed, Refusal> {
        let shard = &self.shard;
        let mut credit = self.credit.lock().await;
        let lost = Arc::new(losses::reported(shard).await);
        let cut = self.known_cut().unwrap_or_default();
        let _hold = shard.hold_for_imaging(cut.position);
        let Some(view) = self.view_with(cut.position) else {
            let problem = format!("the newest cut, at {}, is not readable here", cut.position);
            return match urgency {
                Urgency::All => Err(Refusal::Unavailable(problem)),
                _ => Ok(Passed { cut, imaged: 0, has_more: false }),
            };
        };
        shard
            .health
            .update(|it| it.spoiled_tables.retain(|it| publisher::spoiled_in(&cut, it).is_some()));
        let tables = tables_by_file(&cut);
        credit.earn(&view.layers, |stripe| tables.has(stripe));
        self.refused.lock().retain(|stripe, _| tables.has(*stripe));

        let has_toast = view.layers.stripes().any(|(stripe, _)| tables.is_toast(stripe));
        let holders = match has_toast && relations != Relations::Heaps {
            true => Arc::new(self.holders(&cut, &lost).await?),
            false => Arc::default(),
        };
        let basis = Basis { cut: cut.clone(), lost, holders };
        let mut candidates = self.candidates(view, &basis, urgency).await;
        let left_out = |it| if tables.is_toast(it) { Relations::Heaps } else { Relations::Toast };
        candidates.retain(|it| relations != left_out(it.stripe));

        let mut room = match urgency {
            Urgency::All => 0,
            _ => FILLED_LOADS_PER_PASS * shard.shares.stripes_at_once(),
        };
        let mut chosen = take_filled(&mut candidates, &mut room);
        choice::forgive_small_debts(&mut candidates);
        let usual = choice::choose(candidates, urgency, &mut credit, most);
        let imaged = usual.len();
        chosen.splice(..0, usual);
        self.image_each(&chosen, &basis).await?;

        let slow = cut.tables.keys().filter(|id| is_slow(&cut, **id));
        for position in BTreeSet::from_iter(slow.filter_map(|id| cut.cursor.position_of(*id))) {
            if room > 0 {
                self.image_slow_tables(position, &basis, &mut room).await?;
            }
        }
        Ok(Passed { cut: cut.clone(), imaged, has_more: urgency != Urgency::All && room == 0 })
    }

    /// The filled stripes of those that are at `position` in the newest cut.
    async fn image_slow_tables(
        &self,
        position: Lsn,
        newest: &Basis,
        room: &mut usize,
    ) -> Result<(), Refusal> {
        let _hold = self.shard.hold_for_imaging(position);
        let Some(view) = self.view_with(position) else { return Ok(()) };
        let earlier = self.shard.lake.cut_at_or_before(position).await;
        let earlier = earlier.map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
        if earlier.position != position {
            return Ok(());
        }
        let basis = Basis { cut: with_late_tables(&earlier, &newest.cut).into(), ..newest.clone() };
        let mut candidates = self.candidates(view, &basis, Urgency::None).await;
        self.image_each(&take_filled(&mut candidates, room), &basis).await
    }

    /// If it can be read at the position, which must be held.
    fn view_with(&self, position: Lsn) -> Option<View> {
        Some(self.shard.view()).filter(|it| (it.layers.oldest()..=it.applied).contains(&position))
    }

    async fn candidates(&self, view: View, basis: &Basis, urgency: Urgency) -> Vec<Candidate> {
        let Basis { cut, lost, holders } = basis.clone();
        let find = move |shard: &Shard| {
            tidiness::candidates(&view, &cut, &lost, &holders, |it| shard.holds(it))
        };
        let mut candidates = self.shard.blocking(find).await;
        let (cut, tables) = (&basis.cut, tables_by_file(&basis.cut));
        // An image is compared with the cut's rows, and those of such a table are of another position.
        candidates.retain(|it| tables.get(it.stripe).is_some_and(|it| !cut.is_held_back(it.id)));
        let is_resting = |it: &Candidate| {
            self.refused.lock().get(&it.stripe).is_some_and(|it| it.0.elapsed() < REFUSAL_PAUSE)
        };
        candidates.retain(|it| urgency == Urgency::All || !is_resting(it));
        choice::leave_inherited(&mut candidates, &self.shard, urgency);
        candidates
    }

    async fn image_each(&self, chosen: &[Candidate], basis: &Basis) -> Result<(), Refusal> {
        // An image is published with the layers that reach its position. Were those still to be
        // written, it could fill the disk that they wait for.
        if !chosen.is_empty() {
            self.ingest.flush(basis.cut.position).await;
        }
        let tables = tables_by_file(&basis.cut);
        let images =
            chosen.iter().filter_map(|it| Some(self.image(it, tables.get(it.stripe)?, basis)));
        let outcomes = join_all(images).await;
        match self.alarm() {
            Some(alarm) => self.shard.health.report(Concern::RefusedImage, alarm),
            None => self.shard.health.clear(Concern::RefusedImage),
        }
        outcomes.into_iter().collect()
    }

    async fn holders(&self, cut: &Cut, lost: &HashSet<String>) -> Result<Holders, Refusal> {
        let manifests = all_manifests(&self.shard).await;
        let manifests = manifests.map_err(|error| Refusal::Unavailable(format!("{error:#}")))?;
        Ok(Holders::new(cut, &manifests, lost))
    }

    async fn image(
        &self,
        candidate: &Candidate,
        table: &Arc<Table>,
        Basis { cut, lost, holders }: &Basis,
    ) -> Result<(), Refusal> {
        let (shard, stripe) = (&self.shard, candidate.stripe);
        let room = shard.shares.imaged_pages;
        let weight = (candidate.cost_bytes() as u32).clamp(room / IMAGES_AT_ONCE_MAX, room);
        let _room = self.room.acquire_many(weight).await;
        shard.until_layers(|layers| !shard.is_backlog_full(layers)).await;
        // The pages, and a copy of them or the image on its way between the processes.
        until_room(3 * weight as usize).await?;
        let job = Job {
            shard: shard.clone(),
            feed: self.feed.clone(),
            replicas: self.replicas.clone(),
            cut: cut.clone(),
            table: table.clone(),
            lost: lost.clone(),
            holders: holders.clone(),
            stripe,
        };
        match job.run().await? {
            Outcome::Rows => drop(self.refused.lock().remove(&stripe)),
            Outcome::Pages(why) => {
                let (schema, name, at) = (&table.schema, &table.name, cut.position);
                let why = format!(
                    "the image of {schema}.{name}, {stripe}, at {at} was not published: {why}"
                );
                tracing::error!("{why}");
                self.refused.lock().insert(stripe, (Instant::now(), why));
            }
        }
        METRICS.imaged_stripes.inc();
        Ok(())
    }

    fn alarm(&self) -> Option<String> {
        let refused = self.refused.lock();
        METRICS.refused_images.set(refused.len() as i64);
        refused.values().next().map(|(_, why)| why.clone())
    }
}
