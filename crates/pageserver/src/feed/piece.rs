//! Makes a task's piece: this process compares pages and gathers tuples, and a worker decodes them.

use std::sync::Arc;

use bytes::Bytes;
use feed::protocol::EncodedPiece;
use node::worker::{Job, Never, Node};
use pageclient::protocol::Refusal;
use rows::diff::{Piece, Task};
use rows::{BatchBuilder, Portion, Tuples};
use serde::{Deserialize, Serialize};

use super::pages;
use crate::memory::until_room;
use crate::metrics::METRICS;
use crate::read::Reader;
use crate::replica::Replica;
use crate::shard::Shard;
use crate::workers;

/// Of stored rows, for one piece of a small difference and of a large one.
const SMALL_PORTION_BYTES: usize = 1 << 20;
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

#[derive(Default, Serialize, Deserialize)]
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
    let (shard, turns) = (&replica.shard, &replica.feed.large_tasks);
    let bytes = if is_large { LARGE_PORTION_BYTES } else { SMALL_PORTION_BYTES };
    let portion = Portion { bytes, rows: usize::MAX, row_bytes_max: shard.shares.row };
    let (mut piece, mut turn) = (None, None);
    if is_large {
        // A task that must wait for the bucket gives up its turn, or a slow store could take them all.
        let (own, compare) = (turns.acquire().await, comparison(&replica, &task, portion));
        until_room(COPIES * PIECE_BYTES_MAX).await?;
        piece = shard.blocking(|shard| shard.read_local(compare)).await.ok();
        turn = piece.is_some().then_some(own);
    }
    let mut piece = match piece {
        Some(piece) => piece,
        None => shard.read(comparison(&replica, &task, portion)).await?,
    };

    let quick = if is_large { None } else { decode_quickly(shard, &piece.born).await };
    let decoded = match quick {
        Some(decoded) => Ok(decoded),
        None => decode(shard, &piece.born).await?,
    };
    drop(turn);
    let Decoded { rows, born } = match decoded {
        Ok(decoded) => decoded,
        Err(why) => return Ok(EncodedPiece::new(task.failure(why), Vec::new(), Bytes::new())),
    };
    if rows < piece.born.len() {
        // The same rows are found again, and all else of the piece then ends where they do.
        drop(piece);
        piece = shard.read(comparison(&replica, &task, Portion { rows, ..portion })).await?;
    }
    let left = task.rest(&piece.progress).as_ref().map_or(0, Task::blocks);
    METRICS.compared_pages.inc_by((task.blocks() - left) as u64);
    Ok(EncodedPiece::new(piece.progress, piece.ended, born))
}

fn comparison(
    replica: &Arc<Replica>,
    task: &Task,
    portion: Portion,
) -> impl Fn(&Shard, &mut Reader) -> Result<Piece, crate::read::ReadError> + use<> {
    let (feed, task) = (replica.feed.clone(), task.clone());
    move |shard, reader| {
        task.run(&mut feed.pages.open(shard, reader), portion).map_err(pages::unwrap_error)
    }
}

/// All the rows, or `None` if they are not as small as they look.
async fn decode_quickly(shard: &Shard, tuples: &Tuples) -> Option<Decoded> {
    if tuples.is_empty() || tuples.bytes() > 2 * SMALL_PORTION_BYTES {
        return None;
    }
    let bytes = QUICK_BYTES + QUICK_GROWTH_MAX * tuples.bytes();
    let job = Decode { tuples: tuples.clone(), bytes, row_bytes_max: bytes };
    let decoded = shard.workers.quick.run(&job, (2 * COPIES * bytes) as u64).await;
    decoded.ok()?.ok().filter(|decoded| decoded.rows == tuples.len())
}

async fn decode(shard: &Shard, tuples: &Tuples) -> Result<Result<Decoded, String>, Refusal> {
    if tuples.is_empty() {
        return Ok(Ok(Decoded::default()));
    }
    let row_bytes_max = 2 * shard.shares.row;
    let job = Decode { tuples: tuples.clone(), bytes: PIECE_BYTES_MAX, row_bytes_max };
    let memory_bytes = COPIES * (PIECE_BYTES_MAX + tuples.bytes());
    workers::outcome(shard.workers.large.run(&job, memory_bytes as u64).await)
}
