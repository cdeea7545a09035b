//! Runs one difference's tasks side by side, and sends their pieces in order and in time.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use feed::protocol::{EncodedPiece, Reply};
use itertools::Itertools;
use pageclient::Error;
use pageclient::protocol::Refusal;
use prometheus::IntCounter;
use rows::TableId;
use rows::diff::{Place, Progress, Stop, TablePlan, Task};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::patience::Limits;
use crate::metrics::METRICS;
use crate::replica::Replica;

/// How far one difference works ahead of its reader.
const TASKS_AHEAD_MAX: usize = 8;

/// If fewer fill a piece, most of it is values that are stored out of line.
const BLOCKS_PER_PIECE_MIN: usize = 64;

pub enum Job {
    Compare(Task),
    /// Tells the reader that the table is left behind.
    Leave(TableId),
}

pub struct Work<'a> {
    pub replica: &'a Arc<Replica>,
    pub is_large: bool,
    pub can_wait: bool,
    /// Other query nodes are likely to ask for the same pieces.
    pub is_shared: bool,
    pub limits: Limits,
}

/// Tables are sent in the order of their ids. The cheapest are begun at once, so that they are done in
/// time even if the others use it all up.
pub fn to_begin_with(tables: &[TablePlan], too_large: &BTreeSet<TableId>) -> Vec<TableId> {
    let wanted = tables.iter().filter(|it| !too_large.contains(&it.table));
    let cheapest = wanted.map(|it| (it.cost, it.table)).k_smallest(TASKS_AHEAD_MAX);
    cheapest.map(|(_, table)| table).collect()
}

type Running = AbortOnDropHandle<Result<EncodedPiece, Refusal>>;

impl Work<'_> {
    /// `reply` goes first. Some jobs have been started. `sent` is how far the reader has got.
    pub async fn send(
        &mut self,
        mut reply: Option<Reply>,
        mut jobs: impl Iterator<Item = (Job, Option<Running>)>,
        mut sent: Place,
        replies: &mpsc::Sender<Reply>,
    ) -> Result<(), Refusal> {
        let mut running = VecDeque::new();
        loop {
            // A piece that stops a table reaches past all its other tasks.
            let is_wanted = move |job: &Job| match job {
                Job::Compare(task) => task.place_of_last() >= sent,
                Job::Leave(table) => Progress::late(*table).next > sent,
            };
            running.retain(|(job, _)| is_wanted(job));
            let room = TASKS_AHEAD_MAX.saturating_sub(running.len());
            for (job, begun) in jobs.by_ref().filter(|(job, _)| is_wanted(job)).take(room) {
                running.push_back(if begun.is_some() { (job, begun) } else { self.start(job) });
            }
            if let Some(reply) = reply {
                let _ = replies.send(reply).await;
            }
            let Some((job, work)) = running.pop_front() else { return Ok(()) };
            let piece = match job {
                Job::Compare(task) => match self.finish(task.table(), work).await? {
                    Some(piece) => {
                        if let Some(rest) = task.rest(&piece.progress) {
                            if task.blocks() - rest.blocks() < BLOCKS_PER_PIECE_MIN {
                                self.limits.note_unusual(task.table());
                            }
                            running.push_front(self.start(Job::Compare(rest)));
                        }
                        piece
                    }
                    None => self.leave(task.table(), &METRICS.late_tables),
                },
                Job::Leave(table) => self.leave(table, &METRICS.large_changes),
            };
            sent = piece.progress.next;
            // What is only foreseen can lack the chunks that another subtransaction wrote.
            if let (Some(Stop::Failed(why)), None) = (&piece.progress.stop, sent.foreseen) {
                tracing::error!("table {} cannot be read: {why}", sent.table);
                METRICS.unreadable_tables.inc();
            }
            reply = Some(Reply::Piece(piece));
        }
    }

    pub fn start(&self, job: Job) -> (Job, Option<Running>) {
        let task = match &job {
            Job::Compare(task) if self.limits.is_in_time(task.table()) => task,
            _ => return (job, None),
        };
        let (replica, key) = (self.replica.clone(), self.is_shared.then(|| task.key()));
        let piece = super::piece::make(replica.clone(), task.clone(), self.is_large);
        let work = async move { replica.feed.shared.piece(key, piece).await };
        let work = match self.is_large && self.can_wait {
            true => tokio::spawn(crate::chores::run(work)),
            false => tokio::spawn(work),
        };
        (job, Some(AbortOnDropHandle::new(work)))
    }

    /// `None` if the table is to be left behind.
    async fn finish(
        &self,
        table: TableId,
        work: Option<Running>,
    ) -> Result<Option<EncodedPiece>, Refusal> {
        let Some(work) = work else { return Ok(None) };
        let piece = async { work.await.map_err(|error| Refusal::Unavailable(error.to_string()))? };
        if !self.limits.has_deadline() {
            return piece.await.map(Some);
        }
        tokio::select! {
            biased;
            outcome = piece => match outcome {
                Err(expired @ Refusal::Error(Error::OutsideRetention { .. })) => Err(expired),
                // Pages that cannot be had are one table's trouble. Its own difference will say what it is.
                outcome => Ok(outcome.ok()),
            },
            () = self.limits.until_late(table, &self.replica.feed.detours) => Ok(None),
        }
    }

    fn leave(&self, table: TableId, count: &IntCounter) -> EncodedPiece {
        count.inc_by((!self.can_wait).into());
        EncodedPiece::without_rows(Progress::late(table))
    }
}
