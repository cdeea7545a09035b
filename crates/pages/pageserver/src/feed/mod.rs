//! Streams the difference between two positions, for this shard's stripes.
//!
//! Nothing is kept for a reader but caches. Large differences share a few cores, so that ingest, page
//! reads and the small steps of query nodes never wait behind them.

pub mod changed;
mod ledgers;
mod pages;
mod patience;
mod piece;
mod shared;
mod work;

use std::sync::Arc;
use std::time::Duration;

use base::{Lsn, OtherHistory};
use feed::protocol::{HEARTBEAT_INTERVAL, Opening, Question, Reply};
use itertools::Either;
use pageclient::Stripe;
use pageclient::protocol::Refusal;
use rows::Snapshot;
use rows::catalog::{CatalogCache, CatalogUpdate};
use rows::diff::{Plan, TablePlan};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::chores;
use crate::ledger::Ledger;
use crate::memory::Shares;
use crate::metrics::{Counted, METRICS};
use crate::read::{ReadError, Reader};
use crate::replica::Replica;
use crate::shard::Shard;
pub use ledgers::Ledgers;
use pages::PageSource;
use patience::{Detours, Limits};
pub use piece::Decode;
use shared::Shared;
use work::{Job, Work};

/// A difference of more blocks than this waits for its turn on a core.
const SMALL_BLOCKS_MAX: u64 = 8192;
/// Likewise, if no statement waits for it.
const SMALL_YIELDING_BLOCKS_MAX: u64 = 256;

/// A reader that takes nothing for this long is dropped, to free its memory. It asks again.
const STALL_MAX: Duration = Duration::from_secs(30);

pub struct Feed {
    ledgers: Arc<Ledgers>,
    catalogs: CatalogCache,
    pages: PageSource,
    shared: Shared,
    detours: Detours,
    large_tasks: Semaphore,
    /// A chore takes one of these first.
    yielding_tasks: chores::Turns,
}

/// What an opening tells of where a difference ends.
type FarEnd = (CatalogUpdate, Arc<Ledger>);

impl Feed {
    pub fn new(shard: &Shard) -> Feed {
        let cluster = &shard.config.cluster;
        Feed {
            ledgers: shard.ledgers.clone(),
            catalogs: CatalogCache::default(),
            pages: PageSource::new(cluster),
            shared: Shared::new(Shares::of(cluster).cache / 2),
            detours: Detours::default(),
            large_tasks: Semaphore::new(Shares::of(cluster).large_tasks),
            yielding_tasks: chores::Turns::new(),
        }
    }

    pub fn ledger(&self, at: Lsn, reader: &Reader) -> Result<Arc<Ledger>, ReadError> {
        self.ledgers.at(at, reader)
    }

    /// Lends the pages of all shards. The inner error says why what was read makes no sense.
    pub fn with_pages<T>(
        &self,
        shard: &Shard,
        reader: &mut Reader,
        read: impl FnOnce(&mut dyn rows::Pages) -> Result<T, rows::Error>,
    ) -> Result<Result<T, String>, ReadError> {
        match read(&mut self.pages.open(shard, reader)) {
            Ok(answer) => Ok(Ok(answer)),
            Err(rows::Error::Unreadable(why)) => Ok(Err(why)),
            Err(rows::Error::Source(error)) => Err(pages::unwrap_error(error)),
        }
    }

    /// Reads the newest catalogs, so that the first difference that is asked for is as quick as any.
    pub async fn warm_up(self: &Arc<Self>, shard: &Arc<Shard>) -> Result<(), Refusal> {
        let feed = self.clone();
        shard
            .read(move |shard, reader| feed.snapshot(reader.view.applied, shard, reader).map(drop))
            .await
    }

    fn snapshot(&self, at: Lsn, shard: &Shard, reader: &mut Reader) -> Result<Snapshot, ReadError> {
        let ledger = self.ledger(at, reader)?;
        let read = |pages: &mut dyn rows::Pages| self.catalogs.catalog(at, &*ledger, pages);
        let catalog = self.with_pages(shard, reader, read)?.map_err(anyhow::Error::msg)?;
        Ok(Snapshot { position: at, ledger, catalog })
    }

    /// Also gives how many transactions began on the way.
    fn plan(
        &self,
        question: &Question,
        position: Lsn,
        shard: &Shard,
        reader: &mut Reader,
    ) -> Result<(Plan, u64, Option<FarEnd>), ReadError> {
        shard.require_part_of(question.shards, reader.view)?;
        let from = question.from.position();
        if let Some((position, theirs)) = from.zip(question.fingerprint)
            && !self.ledger(position, reader)?.fingerprint().agrees_with(theirs)
        {
            let other = OtherHistory { what: "the columnar view", position };
            return Err(pageclient::Error::Failed(other.to_string()).into());
        }
        let before = from.map(|from| self.snapshot(from, shard, reader)).transpose()?;
        let after = self.snapshot(position, shard, reader)?;
        let plan = Plan::new(&question.from, before.as_ref(), &after, &question.scope, |files| {
            changed::blocks(shard, reader.view, files, from.unwrap_or(position), position)
        })?;
        let next_xid = |at: &Snapshot| at.ledger.state().next_xid().0;
        let begun = before.as_ref().map_or(0, |it| next_xid(&after).saturating_sub(next_xid(it)));
        let known = match question.opening {
            Opening::None => return Ok((plan, begun, None)),
            Opening::WholeCatalog => Arc::default(),
            Opening::CatalogChanges => before.map(|before| before.catalog).unwrap_or_default(),
            Opening::NoCatalog => after.catalog.clone(),
        };
        let update = CatalogUpdate::new(&after.catalog, &known);
        Ok((plan, begun, Some((update, self.ledger(position, reader)?))))
    }
}

pub async fn converse(
    serving: watch::Receiver<Option<Arc<Replica>>>,
    mut sender: wire::Sender,
    mut receiver: wire::Receiver,
) -> Result<(), wire::Error> {
    loop {
        let question = match receiver.receive().await {
            Err(wire::Error::Closed) => return Ok(()),
            question => question?,
        };
        let (replies, mut to_send) = mpsc::channel(1);
        let _work = AbortOnDropHandle::new(tokio::spawn(answer(
            serving.borrow().clone(),
            question,
            replies,
        )));
        let mut is_over = false;
        while !is_over {
            let reply = tokio::select! {
                biased;
                Some(reply) = to_send.recv() => reply,
                // A reader says nothing meanwhile, so this is the end of the connection.
                _ = receiver.receive::<Question>() => return Ok(()),
                () = tokio::time::sleep(HEARTBEAT_INTERVAL) => Reply::Heartbeat,
            };
            is_over = matches!(reply, Reply::End | Reply::Refused(_));
            let sent = tokio::time::timeout(STALL_MAX, sender.send(&reply)).await;
            sent.map_err(std::io::Error::from)??;
        }
    }
}

async fn answer(replica: Option<Arc<Replica>>, question: Question, replies: mpsc::Sender<Reply>) {
    let _in_flight = Counted::new(&METRICS.differences_in_flight);
    let outcome = match &replica {
        Some(it) => it.shard.closing.run_until_cancelled(stream(it, question, &replies)).await,
        None => None,
    };
    let outcome = outcome.unwrap_or_else(|| Err(Refusal::Unavailable("it is catching up".into())));
    let _ = replies.send(outcome.map_or_else(Reply::Refused, |()| Reply::End)).await;
}

async fn stream(
    replica: &Arc<Replica>,
    question: Question,
    replies: &mpsc::Sender<Reply>,
) -> Result<(), Refusal> {
    let (shard, shards) = (&replica.shard, question.shards);
    if let Some(more) = shard.config.cluster.heard_beyond(shards) {
        let _ = replies.send(Reply::Shards(more)).await;
    }
    shard.until_applied(question.to.not_before).await;
    let _timer = METRICS.difference_seconds.start_timer();
    let (newest, first) = (shard.applied().min(question.to.not_after), question.first);
    let (position, age) = match question.from.position().filter(|_| question.is_step) {
        Some(from) => replica.feed.shared.next_step(from, question.to.not_before..=newest),
        None => (newest, Duration::ZERO),
    };
    let (planner, scope, can_wait) = (replica.clone(), question.scope.clone(), question.can_wait);
    let plan =
        shard.read(move |shard, reader| planner.feed.plan(&question, position, shard, reader));
    let (mut plan, transactions, catalog) =
        if can_wait { chores::run(chores::with_own_turn(plan)).await } else { plan.await }?;

    plan.tables.retain(|it| it.table >= first.table);
    let transactions = if can_wait { 0 } else { transactions };
    let limits = scope.patience.map(|it| Limits::new(&plan, it, transactions)).unwrap_or_default();
    let too_large = limits.too_large.clone();
    let wanted = plan.tables.iter().filter(|it| !too_large.contains(&it.table));
    let small = if can_wait { SMALL_YIELDING_BLOCKS_MAX } else { SMALL_BLOCKS_MAX };
    let is_large = wanted.map(|it| it.cost).sum::<u64>() > small.max(limits.ordinary_blocks);
    let is_first = work::to_begin_with(&plan.tables, &too_large);
    let jobs_of = |table: TablePlan| match too_large.contains(&table.table) {
        true => Either::Left(std::iter::once(Job::Leave(table.table))),
        false => {
            let tasks =
                table.into_tasks(first, move |page| Stripe::of(page).shard(shards) == shard.number);
            Either::Right(tasks.map(Job::Compare))
        }
    };
    let mut work =
        Work { replica, is_large, can_wait, is_shared: scope.foresees.is_some(), limits };
    let begin = |table: TablePlan| {
        let is_early = work.limits.has_deadline() && is_first.contains(&table.table);
        let mut jobs = jobs_of(table);
        let early = jobs.by_ref().take(is_early.into()).next().map(|job| work.start(job));
        early.into_iter().chain(jobs.map(|job| (job, None)))
    };
    let jobs = Vec::from_iter(plan.tables.into_iter().map(begin)).into_iter().flatten();
    let opening = catalog.map(|(catalog, ledger)| Reply::Opening {
        outline: plan.outline,
        catalog,
        fingerprint: ledger.fingerprint(),
        is_known_safe: !ledger.is_contested,
        catalog_changes: rows::Ledger::state(&*ledger).catalog_changes(),
        age,
    });
    work.send(opening, jobs, first, replies).await
}
