//! Streams the difference between two positions, for this shard's stripes.
//!
//! Nothing is kept for a reader but caches. Large differences share a few cores, so that ingest, page
//! reads and the small steps of query nodes never wait behind them.

mod changed;
mod ledgers;
mod pages;
mod piece;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use feed::protocol::{CatalogUpdate, EncodedPiece, HEARTBEAT_INTERVAL, Opening, Question, Reply};
use node::ClusterConfig;
use pageclient::Stripe;
use pageclient::protocol::Refusal;
use rows::Snapshot;
use rows::catalog::CatalogCache;
use rows::diff::{Plan, Task};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use crate::ledger::Ledger;
use crate::memory::Shares;
use crate::metrics::{Counted, METRICS};
use crate::read::{ReadError, Reader};
use crate::replica::Replica;
use crate::shard::Shard;
use ledgers::Ledgers;
use pages::PageSource;
pub use piece::Decode;

/// How far one difference works ahead of its reader.
const TASKS_AHEAD_MAX: usize = 8;

/// A difference of more blocks than this waits for its turn on a core.
const SMALL_BLOCKS_MAX: u64 = 8192;

/// A reader that takes nothing for this long is dropped, to free its memory. It asks again.
const STALL_MAX: Duration = Duration::from_secs(30);

pub struct Feed {
    ledgers: Ledgers,
    catalogs: CatalogCache,
    pages: PageSource,
    large_tasks: Semaphore,
}

impl Feed {
    pub fn new(cluster: &ClusterConfig) -> Feed {
        Feed {
            ledgers: Ledgers::default(),
            catalogs: CatalogCache::default(),
            pages: PageSource::new(cluster),
            large_tasks: Semaphore::new(Shares::of(cluster).large_tasks),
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

    fn snapshot(&self, at: Lsn, shard: &Shard, reader: &mut Reader) -> Result<Snapshot, ReadError> {
        let ledger = self.ledger(at, reader)?;
        let read = |pages: &mut dyn rows::Pages| self.catalogs.catalog(at, &*ledger, pages);
        let catalog = self.with_pages(shard, reader, read)?.map_err(anyhow::Error::msg)?;
        Ok(Snapshot { position: at, ledger, catalog })
    }

    fn plan(
        &self,
        question: &Question,
        position: Lsn,
        shard: &Shard,
        reader: &mut Reader,
    ) -> Result<(Plan, Option<Reply>), ReadError> {
        let from = question.from.position();
        let before = from.map(|from| self.snapshot(from, shard, reader)).transpose()?;
        let after = self.snapshot(position, shard, reader)?;
        let plan = Plan::new(&question.from, before.as_ref(), &after, &question.scope, |files| {
            changed::blocks(shard, reader.view, files, from.unwrap_or(position), position)
        })?;
        let opening = (question.opening != Opening::None).then(|| {
            let known = before.as_ref().filter(|_| question.opening == Opening::CatalogChanges);
            let catalog = CatalogUpdate::new(&after.catalog, known.map(|known| &*known.catalog));
            Reply::Opening { outline: plan.outline().clone(), catalog }
        });
        Ok((plan, opening))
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
    let shard = &replica.shard;
    shard.until_applied(question.to.not_before).await;
    let _timer = METRICS.difference_seconds.start_timer();
    let (position, first) = (shard.applied().min(question.to.not_after), question.first);
    let planner = replica.clone();
    let plan =
        shard.read(move |shard, reader| planner.feed.plan(&question, position, shard, reader));
    let (plan, opening) = plan.await?;

    let is_large = plan.blocks() > SMALL_BLOCKS_MAX;
    let start = |task| AbortOnDropHandle::new(tokio::spawn(run(replica.clone(), task, is_large)));
    let mut tasks = plan.into_tasks(first, |page| shard.holds(Stripe::of(page)));
    let mut running = VecDeque::new();
    let mut failed_table = None;
    let mut reply = opening;
    loop {
        let room = TASKS_AHEAD_MAX.saturating_sub(running.len());
        let is_wanted = |task: &Task| Some(task.table()) != failed_table;
        running.extend(tasks.by_ref().filter(is_wanted).take(room).map(start));
        if let Some(reply) = reply {
            let _ = replies.send(reply).await;
        }
        let Some(oldest) = running.pop_front() else { return Ok(()) };
        let (piece, rest) =
            oldest.await.map_err(|error| Refusal::Unavailable(error.to_string()))??;
        rest.into_iter().for_each(|rest| running.push_front(start(rest)));
        if let Some(why) = piece.progress.failure() {
            let table = piece.progress.next.table;
            tracing::error!("table {table} cannot be read at {position}: {why}");
            METRICS.unreadable_tables.inc();
            failed_table = Some(table);
        }
        reply = Some(Reply::Piece(piece));
    }
}

async fn run(
    replica: Arc<Replica>,
    task: Task,
    is_large: bool,
) -> Result<(EncodedPiece, Option<Task>), Refusal> {
    let piece = piece::make(replica, task.clone(), is_large).await?;
    let rest = task.rest(&piece.progress);
    Ok((piece, rest))
}
