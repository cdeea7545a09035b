//! Makes a task's piece: this process compares pages and gathers tuples, and a worker decodes them.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use feed::protocol::EncodedPiece;
use futures::future::OptionFuture;
use node::worker::{Job, Never, Node};
use pageclient::protocol::Refusal;
use rows::diff::{Piece, Task};
use rows::{BatchBuilder, Portion, TableId, Tuples};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::pages;
use crate::memory::until_room;
use crate::metrics::METRICS;
use crate::read::{ReadError, Reader};
use crate::replica::Replica;
use crate::shard::Shard;
use crate::{cache, chores, workers};

/// Of stored rows, for one piece of a small difference and of a large one.
const SMALL_PORTION: Portion = Portion { bytes: 1 << 20, rows: usize::MAX, row_bytes_max: 1 << 20 };
const LARGE_PORTION_BYTES: usize = 8 << 20;

/// A piece ends with the row that takes its decoded values past this.
const PIECE_BYTES_MAX: usize = 16 << 20;

/// A quick job may make this, and so much more for each stored byte. That takes milliseconds.
const QUICK_BYTES: usize = 1 << 20;
const QUICK_GROWTH_MAX: usize = 4;

/// What is made exists a few times over: in builders that grow by doubling, as Arrow's stream, and
/// as the report.
const COPIES: usize = 5;

/// Decodes the first of some rows.
#[derive(Serialize, Deserialize)]
pub struct Decode {
    tuples: Tuples,
    /// It ends with the row that takes it past this.
    bytes: usize,
    row_bytes_max: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Decoded {
    rows: usize,
    /// As [`feed::born`] encodes them.
    born: Bytes,
}

impl Job for Decode {
    const NAME: &str = "decode";
    type Output = Result<Decoded, String>;
    type Question = Never;
    type Answer = ();

    fn run(mut self, _: &mut Node<Self>) -> Self::Output {
        let (columns, layouts) = (self.tuples.columns.clone(), self.tuples.layouts.clone());
        let mut batch = BatchBuilder::new(&columns, &layouts, self.row_bytes_max);
        while batch.bytes() <= self.bytes && !self.tuples.is_empty() {
            self.tuples.pop_with(|row| batch.push(row)).map_err(|why| why.to_string())?;
        }
        drop(self.tuples);
        let batch = batch.finish();
        let born = feed::born::encode(&batch).map_err(|why| why.to_string())?;
        Ok(Decoded { rows: batch.len(), born })
    }
}

pub async fn make(
    replica: Arc<Replica>,
    task: Task,
    is_large: bool,
) -> Result<EncodedPiece, Refusal> {
    let quick = if is_large { None } else { make_quickly(&replica, &task).await? };
    let (piece, born) = match quick {
        Some(made) => made,
        None => match make_in_turn(&replica, &task).await? {
            Ok(made) => made,
            Err(why) => return Ok(EncodedPiece::without_rows(task.failure(why))),
        },
    };
    let left = task.rest(&piece.progress).as_ref().map_or(0, Task::blocks);
    METRICS.compared_pages.inc_by((task.blocks() - left) as u64);
    // The reader finds them in its files, if there are many or anything is wrong with them.
    let ended_values = match piece.ended_values.filter(|_| !is_large) {
        Some(tuples) => decode_quickly(&replica, tuples).await.unwrap_or_default(),
        None => Bytes::new(),
    };
    Ok(EncodedPiece::new(piece.progress, piece.ended, born, ended_values))
}

/// `None` if the rows are not as small as they look, or anything is wrong with them.
async fn make_quickly(replica: &Replica, task: &Task) -> Result<Option<(Piece, Bytes)>, Refusal> {
    let piece = compare_fetching(replica, task, SMALL_PORTION).await?;
    if piece.born.is_empty() {
        return Ok(piece.progress.stop.is_none().then(|| (piece, Bytes::new())));
    }
    Ok(decode_quickly(replica, piece.born.clone()).await.map(|born| (piece, born)))
}

/// All of them or none.
async fn decode_quickly(replica: &Replica, tuples: Tuples) -> Option<Bytes> {
    let bytes = QUICK_BYTES + QUICK_GROWTH_MAX * tuples.bytes();
    let job = Decode { tuples, bytes, row_bytes_max: bytes };
    match replica.shard.workers.quick.run(&job, (2 * COPIES * bytes) as u64).await {
        Ok(Ok(Decoded { rows, born })) if rows == job.tuples.len() => Some(born),
        _ => None,
    }
}

/// The inner error says why the table cannot be read.
async fn make_in_turn(
    replica: &Replica,
    task: &Task,
) -> Result<Result<(Piece, Bytes), String>, Refusal> {
    let (shard, feed) = (&replica.shard, &replica.feed);
    let portion =
        Portion { bytes: LARGE_PORTION_BYTES, rows: usize::MAX, row_bytes_max: shard.shares.row };
    let _detour = awaited(task).map(|table| feed.detours.begin(table));
    let take_turn = async || {
        let first = OptionFuture::from(chores::is_chore().then(|| feed.yielding_tasks.take()));
        (first.await, feed.large_tasks.acquire().await)
    };
    let (mut turn, compare) = (take_turn().await, comparison(replica, task, portion));
    until_room(2 * shard.shares.row).await?;
    let piece = match chores::with_own_turn(shard.blocking(|it| it.read_local(compare))).await {
        Ok(piece) => piece,
        Err(_) => {
            // A task that must wait for the bucket gives up its turn, or a slow store could take them all.
            drop(turn);
            let piece = compare_fetching(replica, task, portion).await?;
            turn = take_turn().await;
            piece
        }
    };
    if piece.born.is_empty() {
        return Ok(Ok((piece, Bytes::new())));
    }

    let longest = piece.born.longest_value_bytes().min(shard.shares.row);
    let expected = PIECE_BYTES_MAX + piece.born.bytes() + longest;
    let job = Decode {
        tuples: piece.born.clone(),
        bytes: PIECE_BYTES_MAX,
        row_bytes_max: 2 * shard.shares.row,
    };
    let decoded = shard.workers.large.run(&job, (COPIES * expected) as u64).await;
    drop(turn);
    Ok(match workers::outcome(decoded)? {
        Ok(Decoded { rows, born }) if rows == piece.born.len() => Ok((piece, born)),
        Ok(Decoded { rows, born }) => {
            // The same rows are found again, and all else of the piece then ends where they do.
            drop((piece, job));
            Ok((shard.read(comparison(replica, task, Portion { rows, ..portion })).await?, born))
        }
        Err(why) => Err(why),
    })
}

/// A comparison stops at the first page that is not here. From then on the layers of all its pages are
/// fetched beside it, or it would wait for the store once for each.
async fn compare_fetching(
    replica: &Replica,
    task: &Task,
    portion: Portion,
) -> Result<Piece, Refusal> {
    let (shard, missed) = (&replica.shard, Arc::new(Notify::new()));
    let (compare, miss) = (comparison(replica, task, portion), missed.clone());
    let compare = move |shard: &Shard, reader: &mut Reader| {
        let outcome = compare(shard, reader);
        if matches!(outcome, Err(ReadError::Absent(_))) {
            miss.notify_one();
        }
        outcome
    };
    let fetch_ahead = async {
        missed.notified().await;
        let _detour = awaited(task).map(|table| replica.feed.detours.begin(table));
        let (feed, task) = (replica.feed.clone(), task.clone());
        let find = move |shard: &Shard, reader: &mut Reader| {
            feed.pages.open(shard, reader).absent_for(task.reads())
        };
        let absent = shard.blocking(|shard| shard.read_local(find)).await;
        let _held = cache::fetch_ahead(shard, &absent).await;
        std::future::pending::<Infallible>().await
    };
    tokio::select! {
        piece = shard.read(compare) => piece,
        never = fetch_ahead => match never {},
    }
}

fn comparison(
    replica: &Replica,
    task: &Task,
    portion: Portion,
) -> impl Fn(&Shard, &mut Reader) -> Result<Piece, ReadError> + use<> {
    let (feed, table, task) = (replica.feed.clone(), awaited(task), task.clone());
    move |shard, reader| {
        let mut pages = feed.pages.open(shard, reader);
        pages.detours = table.map(|table| (&feed.detours, table));
        task.run(&mut pages, portion).map_err(pages::unwrap_error)
    }
}

/// Its table, unless no step waits for the task.
fn awaited(task: &Task) -> Option<TableId> {
    (!chores::is_chore()).then(|| task.table())
}
