//! A join whose held side does not fit in memory.
//!
//! Both sides are split into files by a hash of their keys. Rows that match are then in files of the
//! same number, so a join of any kind is that of each pair of files in turn.

use std::sync::{Arc, Mutex, PoisonError};

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::keys::dealt;
use super::table::{Building, Table};
use super::{Join, Joined, evaluate, joined};
use crate::physical::spilling::Batches;
use crate::physical::spilling::room::{File, Room, fill, keeping, read};

/// Each has a buffer while it is written.
const PARTS: usize = 16;
/// A part that is still too large after so many splits has few keys, and is held as it is.
const SPLITS_MAX: u32 = 4;
const HELD: usize = 0;
const STREAMED: usize = 1;

#[derive(Clone)]
pub enum Held {
    Whole(Arc<Table>),
    Split(Arc<Parts>),
}

pub struct Parts {
    held: Vec<File>,
    /// Of each partition that has ended.
    streamed: Mutex<Vec<Vec<File>>>,
    partitions: usize,
}

#[derive(Clone)]
pub struct Joining {
    pub join: Arc<Join>,
    /// The held side's, and the streamed side's.
    pub schemas: [SchemaRef; 2],
    pub room: Room,
    /// How often its rows have been split so far.
    pub splits: u32,
}

impl Joining {
    /// For so many partitions of the other side.
    pub async fn hold(&self, mut input: Batches, partitions: usize) -> Result<Held> {
        let memory = self.room.reservation();
        let (mut batches, is_all) = fill(&mut input, &memory, Table::ROW_BYTES).await?;
        if !is_all && self.splits < SPLITS_MAX && !self.join.held_keys.is_empty() {
            let all = keeping(stream::iter(batches).map(Ok), memory).chain(input);
            let held = self.split(HELD, all.boxed()).await?;
            return Ok(Held::Split(Parts { held, streamed: Mutex::default(), partitions }.into()));
        } else if !is_all {
            batches.extend(input.try_collect::<Vec<_>>().await?);
        }
        let threads = self.room.context.session_config().target_partitions();
        // A part has only some of the keys.
        let sieves = if self.splits == 0 { &self.join.sieves[..] } else { &[] };
        if let (Some(bounds), 0) = (&self.join.bounds, self.splits) {
            bounds.fill(&batches);
        }
        let building = Building { join: &self.join, schema: &self.schemas[HELD], sieves, threads };
        building.table(batches, partitions, memory).await.map(Held::Whole)
    }

    /// Joins one partition of the streamed side.
    pub async fn stream(self, held: Held, input: Batches) -> Result<Joined> {
        let batch_rows = self.room.context.session_config().batch_size();
        let parts = match held {
            Held::Whole(table) => return Ok(joined(self.join, table, input, batch_rows)),
            Held::Split(parts) => parts,
        };
        let own = self.split(STREAMED, input).await?;
        // The last to arrive joins the rows of all. So none waits for another, and one table is held at a time.
        let mut streamed = parts.streamed.lock().unwrap_or_else(PoisonError::into_inner);
        streamed.push(own);
        Ok(match streamed.len() == parts.partitions {
            true => self.each_pair(parts.held.clone(), std::mem::take(&mut *streamed)),
            false => stream::empty().boxed(),
        })
    }

    async fn split(&self, side: usize, mut input: Batches) -> Result<Vec<File>> {
        let keys = [&self.join.held_keys, &self.join.streamed_keys][side];
        let files = self.room.files(self.schemas[side].clone());
        let mut parts = [const { None }; PARTS];
        while let Some(batch) = input.try_next().await? {
            for own in dealt(&batch, &evaluate(keys, &batch)?, PARTS, self.splits)? {
                let (number, rows) = own?;
                let file = match &mut parts[number] {
                    Some(file) => file,
                    none => none.insert(files.create_in_progress_file("a part of a join")?),
                };
                file.append_batch(&rows)?;
            }
        }
        parts.into_iter().map(|part| part.map_or(Ok(None), |mut file| file.finish())).collect()
    }

    fn each_pair(mut self, held: Vec<File>, mut streamed: Vec<Vec<File>>) -> Joined {
        let has_one_key = held.iter().flatten().count() <= 1;
        self.splits = if has_one_key { SPLITS_MAX } else { self.splits + 1 };
        let pair = move |(number, held): (usize, File)| {
            let streamed = streamed.iter_mut().map(|parts| parts[number].take()).collect();
            self.clone().pair(held, streamed).try_flatten_stream().boxed()
        };
        stream::iter(held).enumerate().flat_map(pair).boxed()
    }

    async fn pair(self, held: File, streamed: Vec<File>) -> Result<Joined> {
        let files = self.schemas.clone().map(|schema| self.room.files(schema));
        let held = self.hold(read(&files[HELD], held)?, 1).await?;
        let mut input: Batches = stream::empty().boxed();
        for file in streamed {
            input = input.chain(read(&files[STREAMED], file)?).boxed();
        }
        self.stream(held, input).await
    }
}
