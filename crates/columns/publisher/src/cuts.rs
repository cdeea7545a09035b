//! Decides when a cut is due, hands out its tables, and publishes it with those that are done.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use feed::{Diff, FeedClient, Known, ReadAt, Request};
use lake::{Cut, Deposed, Lake, Lane, LostMetadata, Publisher, StripeImage, Warehouse, Written};
use node::ClusterConfig;
use pageclient::Holder;
use rows::{Changes, Cursor, Lag, Patience, TableId};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::jobs::{Done, Jobs, Source};
use crate::messages::{Offer, Orders, Published, Report};
use crate::pace::Pace;
use crate::parent::SUSPECT_REST_MIN;
use crate::ties::{Inbox, Ties};
use crate::{Hold, Shares, Step, TICK, as_spoiled, spoiled_in};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(500);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(30);

/// For the difference that all tables share. A table that it leaves reads one of its own.
const SHARED_TIME_MAX: Duration = Duration::from_secs(2);

/// The rest of the tables of one cut have a lane of their own.
const TABLES_FIRST: usize = 128;

/// In the status, of each kind.
const TABLES_NAMED_MAX: usize = 100;

pub struct Surroundings {
    pub config: ClusterConfig,
    pub lake: Arc<Lake>,
    pub hold: Hold,
    pub threads: Handle,
    pub orders: watch::Receiver<Orders>,
    /// The last one whose images have been fetched.
    pub offer: watch::Receiver<Arc<Offer>>,
    pub report: watch::Sender<Report>,
    /// [`Orders::retries`], as far as they have been obeyed.
    pub retries: u64,
    pub inbox: watch::Sender<Inbox>,
}

pub struct Cuts {
    around: Surroundings,
    feed: FeedClient,
    pace: Pace,
    jobs: Jobs,
    ties: Ties,
    /// The newest cut's, with each table that has been written since where that has left it.
    cursor: Cursor,
    /// Since the newest cut, oldest first.
    written: Vec<Written>,
    /// The losses that the last export knew of.
    exported_without: LostMetadata,
    holder: Holder,
    /// Retention goes by the cuts' positions, and slow tables are read from earlier ones.
    _hold: Option<pageclient::Hold>,
}

impl Cuts {
    pub async fn publish_until_deposed(
        around: Surroundings,
        generation: u64,
        suspects: BTreeMap<TableId, Duration>,
    ) {
        let (mut pause, report) = (RETRY_PAUSE_MIN, around.report.clone());
        let goes_on_after = async |error: anyhow::Error, pause: &mut Duration| {
            if error.is::<Deposed>() {
                tracing::info!("{error}");
                return false;
            }
            report.send_modify(|it| it.problem = Some(format!("cannot publish a cut: {error:#}")));
            sleep(std::mem::replace(pause, RETRY_PAUSE_MAX.min(*pause * 2))).await;
            true
        };
        let mut publisher = loop {
            let warehouse = Warehouse::new(&around.config.store);
            match Publisher::claim(around.lake.clone(), warehouse, generation).await {
                Ok(publisher) => break publisher,
                Err(error) => {
                    if !goes_on_after(error, &mut pause).await {
                        return;
                    }
                }
            }
        };
        publisher.limit_uploads(Shares::of(&around.config).buffer_bytes);
        let mut cuts = Cuts::new(around, publisher.newest(), &suspects);
        loop {
            cuts.until_due(&mut publisher).await;
            let Err(error) = cuts.cut(&mut publisher).await else {
                pause = RETRY_PAUSE_MIN;
                continue;
            };
            // No cut would say that these are still at work.
            let newest = publisher.newest();
            cuts.jobs.retain(|_, _| false);
            (cuts.cursor, cuts.written) = (newest.cursor.clone(), Vec::new());
            if !goes_on_after(error, &mut pause).await {
                return;
            }
        }
    }

    fn new(around: Surroundings, newest: &Cut, suspects: &BTreeMap<TableId, Duration>) -> Cuts {
        let (feed, mut cursor) = (FeedClient::yielding(&around.config), newest.cursor.clone());
        hold_back_suspects(&mut cursor, suspects);
        let cuts = Cuts {
            pace: Pace::new(around.config.pageserver.cut_interval),
            jobs: Jobs::new(
                feed.clone(),
                around.lake.clone(),
                around.threads.clone(),
                around.hold.clone(),
                Shares::of(&around.config).streams,
                suspects,
            ),
            ties: Ties::new(around.inbox.clone(), newest.position),
            holder: Holder::start(&around.config),
            written: Vec::new(),
            exported_without: LostMetadata::default(),
            _hold: None,
            around,
            feed,
            cursor,
        };
        cuts.announce(newest, None);
        cuts
    }

    async fn until_due(&mut self, publisher: &mut Publisher) {
        let newest = &*publisher.newest().clone();
        let mut outdated = newest.outdated_tables();
        outdated.extend(newest.unproven_tables());
        outdated.retain(|table| !newest.is_held_back(*table));
        loop {
            let (orders, offer) =
                (self.around.orders.borrow().clone(), self.around.offer.borrow().clone());
            self.around.report.send_modify(|report| report.offer = Some(offer.serial));
            self.jobs.review();
            self.tend_export(publisher, &orders);
            self.around.retries = self.around.retries.max(orders.retries);
            let published = self.around.report.borrow().published;
            let is_retry_awaited = published.is_some_and(|cut| cut.retries < orders.retries);
            // Each time, since a cut that fails brings the failures back.
            if is_retry_awaited {
                self.forget_failures();
            }
            // Images and tables that were held back are news too, though they need no log.
            let has_images = offer.cut == newest.stamp && !offer.images.is_empty();
            let is_worth_trying = |(table, lag): (&TableId, &Lag)| {
                self.jobs.may_start(*table) && lag.failure.is_none()
            };
            let spoiled = orders.spoiled.iter().filter_map(|it| spoiled_in(newest, it));
            let has_outdated =
                outdated.iter().copied().chain(spoiled).any(|it| self.jobs.may_start(it));
            let has_tables = has_outdated
                || publisher.has_new_export()
                || self.jobs.is_any_done()
                || self.cursor.behind().iter().any(is_worth_trying);
            // One that fails is tried now and then, in case the cause was not in the log.
            let is_retry_due = self.pace.has_long_rested(Instant::now())
                && self.cursor.behind().keys().any(|table| self.jobs.may_start(*table));
            let lacks_metadata = !newest.tables_that_lack(&orders.lost_metadata).is_empty();
            let other_news =
                has_images || has_tables || lacks_metadata || is_retry_due || is_retry_awaited;
            let news = orders.applied.bytes_since(newest.position).max(other_news.into());
            let is_mending = |table: &TableId| self.jobs.may_mend(*table);
            let mends_a_loss = has_images && orders.mends_a_loss
                || lacks_metadata
                || has_outdated
                || self.cursor.behind().keys().any(is_mending);
            let is_awaited = orders.wanted > newest.position
                || mends_a_loss && self.pace.may_mend(Instant::now())
                || orders.wanted > settled_through(newest) && has_tables
                || orders.incomplete >= Some(newest.stamp) && has_tables
                || is_retry_awaited
                || orders.outdated >= Some(newest.stamp);
            if self.pace.is_due(Instant::now(), news, is_awaited) {
                return self.around.hold.at(Step::Start).await;
            }
            sleep(TICK).await;
        }
    }

    fn tend_export(&mut self, publisher: &mut Publisher, orders: &Orders) {
        if let Err(error) = publisher.review_export() {
            tracing::warn!("cannot write Iceberg's files yet: {error:#}");
        }
        let (newest, now) = (publisher.newest(), Instant::now());
        let is_awaited = orders.wanted.min(newest.complete_through) > newest.exported_through()
            && orders.wanted <= newest.position
            || !orders.lost_metadata.is_subset(&self.exported_without);
        if publisher.export_cost().is_some_and(|it| self.pace.is_export_due(now, it, is_awaited)) {
            self.exported_without = orders.lost_metadata.clone();
            publisher.do_without(orders.lost_metadata.clone());
            let hold = self.around.hold.clone();
            publisher
                .begin_export(&self.around.threads, async move { hold.at(Step::Export).await });
            self.pace.note_export(now);
        }
    }

    /// What was wrong may have been mended, so each table is only slow until it fails again.
    fn forget_failures(&mut self) {
        self.jobs.end_rests();
        // A try that is under way may be for a position before the mending.
        self.jobs.retain(|table, _| self.cursor.failure(table).is_none());
        for table in Vec::from_iter(self.cursor.behind().keys().copied()) {
            self.cursor.hold_back(table, None);
        }
    }

    async fn cut(&mut self, publisher: &mut Publisher) -> Result<()> {
        let (started, newest) = (Instant::now(), publisher.newest().clone());
        self.take_ended_jobs();
        let mut diff = self.open_diff(&newest).await?;
        let (target, reset, offer) =
            (diff.target(), diff.reset.clone(), self.around.offer.borrow().clone());
        let mut changes =
            gather(&mut diff, Shares::of(&self.around.config).buffer_bytes as usize).await?;
        let start = std::mem::replace(&mut self.cursor, diff.into_cursor());
        self.ties.advance(&newest.cursor, target.position).await;
        if target.catalog.databases != newest.catalog.databases {
            self.ties.note_redefinition(target.position);
        }
        let ties = self.ties.among(&target.catalog);
        let altered = target.catalog.changed_tables(&newest.catalog);
        let replaced = reset.iter().filter(|table| newest.tables.contains_key(table));
        self.ties.note_replaced(replaced, target.position);
        let tied = self.ties.waiting(&ties, &start, &altered).into_iter();
        self.jobs.rounds.note_families(&target.catalog, tied.clone());
        self.jobs.retain(|table, _| self.cursor.behind().contains_key(&table));
        self.jobs.review();

        publisher.do_without(self.around.orders.borrow().lost_metadata.clone());
        let mut draft = publisher.draft(target.position, target.catalog.clone())?;
        let mut images = BTreeMap::<_, Vec<StripeImage>>::new();
        offer.images.iter().for_each(|it| images.entry(it.table).or_default().push(it.clone()));
        let bases = BTreeMap::from_iter(self.written.iter().map(|it| (it.id, it.table.clone())));
        let ending = |table| match self.cursor.behind().contains_key(&table) {
            true => usize::MAX,
            false => changes.get(&table).into_iter().flatten().map(|it| it.ended.len()).sum(),
        };
        draft.defer_export_if_dear(&bases, ending);
        let mut tables: BTreeSet<_> = draft.untidy_tables();
        tables.extend(changes.keys().chain(&reset).chain(images.keys()).chain(bases.keys()));
        let spoiled = self.around.orders.borrow().spoiled.clone();
        tables.extend(spoiled.iter().filter_map(|it| spoiled_in(&newest, it)));
        // A tied table stays with its round even if its rows have come out the same.
        tables.extend(self.cursor.behind().keys().chain(tied.flatten()));
        tables.retain(|id| target.catalog.table(*id).is_some_and(|table| table.file().is_some()));
        // The tables that were written last are the busy ones, which a crowd must not hold up.
        let mut tables = Vec::from_iter(tables);
        tables.sort_by_key(|table| Reverse(newest.tables.get(table).map(|it| it.stamp())));
        for (rank, table) in tables.into_iter().enumerate() {
            let (cursor, changes) = (self.cursor.of(table), changes.remove(&table));
            let base = bases.get(&table).or(newest.tables.get(&table)).cloned();
            let (source, lane) = if self.cursor.behind().contains_key(&table) {
                (Source::Stream(cursor), Lane::Large)
            } else {
                // Until it is written, the lake has it as it was.
                self.cursor.leave(table, &start, None);
                let (is_reset, changes) = (reset.contains(&table), changes.unwrap_or_default());
                match !is_reset && base.as_ref().is_some_and(|it| it.is_unproven) {
                    // Proving it reads all its pages, so it takes a turn.
                    true => (Source::Stream(self.cursor.of(table)), Lane::Large),
                    false => (Source::AtHand { is_reset, changes, cursor }, Lane::Small),
                }
            };
            if self.jobs.may_start(table) {
                let lane = if rank < TABLES_FIRST { lane } else { Lane::Many };
                let is_spoiled = base.iter().any(|it| spoiled.contains(&as_spoiled(table, it)));
                // With no base it is a new table to Iceberg, and so the earlier cuts' is disowned.
                let (base, source) = match is_spoiled {
                    true => (None, Source::Stream(Cursor::default())),
                    false => (base, source),
                };
                let writer =
                    draft.writer(table, base, images.remove(&table).unwrap_or_default(), lane)?;
                self.jobs.start(table, writer, source, lane, &target);
            }
        }
        self.jobs.wait(started).await;
        self.take_ended_jobs();
        self.hold_what_is_needed();
        draft.set_shown(self.ties.shown(&ties, &self.cursor, &target.catalog));

        self.around.hold.at(Step::Drafted).await;
        let (unfinished, expired) = (self.jobs.unfinished(), self.around.orders.borrow().expired);
        let uploaded =
            draft.finish(self.cursor.clone(), &mut self.written, unfinished, expired).await?;
        self.around.hold.at(Step::Uploaded).await;
        if !offer.images.is_empty() {
            self.around.hold.at(Step::ImageEntering).await;
        }
        self.pace.note_cut(started, uploaded.objects);
        publisher.publish(uploaded).await?;
        self.written.clear();
        if publisher.newest().export_age().is_zero() {
            self.pace.note_export(started);
        }
        self.around.hold.at(Step::Published).await;
        self.announce(publisher.newest(), Some(started.elapsed()));
        Ok(())
    }

    async fn open_diff(&mut self, newest: &Cut) -> Result<Diff> {
        let to = ReadAt::at_least(self.around.orders.borrow().applied.max(newest.position));
        let blocks = 2 * self.around.config.query.step_blocks;
        let mut request = Request::new(self.cursor.clone(), to);
        (request.scope.patience, request.known) = (
            Some(Patience { blocks, time: SHARED_TIME_MAX }),
            Known::AtStart(newest.catalog.clone()),
        );
        match self.feed.diff(request.clone()).await {
            Err(error @ feed::Error::OutsideRetention { .. }) => {
                tracing::warn!("writing every table anew, because of the last cut: {error}");
                self.jobs.retain(|_, _| false);
                (self.cursor, request.from) = Default::default();
                Ok(self.feed.diff(request).await?)
            }
            diff => Ok(diff?),
        }
    }

    fn take_ended_jobs(&mut self) {
        for (table, outcome) in self.jobs.take_ended() {
            match outcome {
                Ok(Done { written, cursor }) => {
                    self.cursor.adopt(table, &cursor);
                    self.written.push(written);
                }
                Err(failure) => self.cursor.hold_back(table, failure),
            }
        }
    }

    fn hold_what_is_needed(&mut self) {
        let slow = self.cursor.behind().values().filter(|lag| lag.failure.is_none());
        let oldest = slow.filter_map(|lag| lag.position).chain(self.jobs.oldest_target()).min();
        self._hold = oldest.map(|position| self.holder.passing(position));
    }

    fn announce(&self, cut: &Cut, took: Option<Duration>) {
        let unreadable = cut.catalog.databases.values().filter_map(|database| {
            let (name, why) = (&database.name, database.defect()?);
            Some(format!("database {name} is not published: its catalogs cannot be read: {why}"))
        });
        let (mut slow, mut failing) =
            (Vec::new(), Vec::from_iter(unreadable.take(TABLES_NAMED_MAX)));
        for (&table, Lag { position, failure }) in cut.cursor.behind() {
            let name = cut.catalog.name_of(table);
            let state = match position {
                Some(position) => format!("{name} is published only as of {position}"),
                None => format!("{name} is not published"),
            };
            match failure {
                None if slow.len() < TABLES_NAMED_MAX => slow.push(format!("{state}: it is being written, and catches up by itself")),
                Some(why) if failing.len() < TABLES_NAMED_MAX => failing.push(format!(
                    "{state}: {why}; it is tried again by itself, so delete or mend the rows that are \
                     meant, or else VACUUM FULL it"
                )),
                _ => {}
            }
        }
        let &Cut { stamp, position, complete_through, .. } = cut;
        self.around.report.send_modify(|report| {
            let (settled_through, retries) = (settled_through(cut), self.around.retries);
            let published = Published {
                stamp,
                position,
                complete_through,
                exported_through: cut.exported_through(),
                settled_through,
                retries,
                took,
            };
            report.published = Some(published).filter(|_| position > Lsn::ZERO);
            report.held_back = Arc::new(cut.cursor.behind().keys().copied().collect());
            (report.slow, report.failing, report.problem) = (slow, failing, None);
        });
    }
}

/// See [`Published::settled_through`].
fn settled_through(cut: &Cut) -> Lsn {
    let slow = cut.cursor.behind().values().filter(|lag| lag.failure.is_none());
    slow.map(|lag| lag.position.unwrap_or_default()).fold(cut.exported_through(), Lsn::min)
}

fn hold_back_suspects(cursor: &mut Cursor, suspects: &BTreeMap<TableId, Duration>) {
    for (&table, &rest) in suspects {
        // One death may have any cause, so a checkpoint waits for the second try.
        let is_known = rest > SUSPECT_REST_MIN || cursor.failure(table).is_some();
        let failure = is_known.then(|| "the publisher died while it was writing it".into());
        cursor.hold_back(table, failure);
    }
}

/// Reads all of the difference into memory. A table for which there is no room is left behind.
async fn gather(diff: &mut Diff, bytes_max: usize) -> Result<BTreeMap<TableId, Vec<Changes>>> {
    let bytes_of = |it: &Changes| it.born.bytes() + size_of_val(&*it.ended);
    let (mut all, mut bytes) = (BTreeMap::<_, Vec<_>>::new(), 0);
    while let Some(changes) = diff.next().await? {
        let table = changes.table;
        bytes += bytes_of(&changes);
        all.entry(table).or_default().push(changes);
        if bytes > bytes_max {
            bytes -= all.remove(&table).iter().flatten().map(bytes_of).sum::<usize>();
            diff.leave(table, None);
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_death_makes_a_table_slow_and_a_second_makes_it_fail() {
        let [once, twice] = [1, 2].map(|oid| TableId { database: 5, oid });
        let mut cursor = Cursor::default();
        let suspects = [(once, SUSPECT_REST_MIN), (twice, 3 * SUSPECT_REST_MIN)].into();
        hold_back_suspects(&mut cursor, &suspects);
        assert!(cursor.behind()[&once].failure.is_none() && cursor.failure(twice).is_some());
    }
}
