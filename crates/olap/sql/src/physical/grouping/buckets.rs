//! The second phase of grouping: states are dealt to buckets by a hash of their keys, and each bucket is merged by itself.

use std::mem::take;
use std::sync::{Arc, Mutex};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::SpillManager;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::table::{Grouping, Table};
use crate::physical::join::keys::dealt;
use crate::physical::parallel::lock;
use crate::physical::spilling::Batches;
use crate::physical::spilling::room::{File, Room, batch_bytes, keeping, read};

const BUCKETS: usize = 64;
/// A bucket that is still too large after so many deals has few groups, and is held as it is.
const DEALS_MAX: u32 = 3;
/// States wait until there are so many, and twice their bucket's groups. Its table is then
/// brought into a core's cache once for all of them.
const WAITING_ROWS_MIN: usize = 16 << 10;
/// While no thread has had more groups, one merges them all.
const UNDEALT_ROWS_MAX: usize = 8192;

pub struct Buckets {
    of: Arc<Grouping>,
    room: Room,
    files: SpillManager,
    /// How often these states have been dealt before.
    deals: u32,
    all: Vec<(Mutex<Waiting>, Mutex<Merged>)>,
    undealt: Mutex<Vec<RecordBatch>>,
    memory: MemoryReservation,
}

#[derive(Default)]
struct Waiting {
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
}

/// What came before the waiting states, with the oldest in the files.
#[derive(Default)]
struct Merged {
    files: Vec<File>,
    table: Option<Table>,
    bytes: usize,
}

impl Buckets {
    pub fn new(of: Arc<Grouping>, room: Room, deals: u32) -> Buckets {
        let (files, memory) = (room.files(of.states.clone()), room.reservation());
        let all = (0..BUCKETS).map(|_| Default::default()).collect();
        Buckets { of, room, files, deals, all, undealt: Mutex::default(), memory }
    }

    /// For a thread's last states.
    pub fn add_last(&self, states: RecordBatch) -> Result<()> {
        if states.num_rows() > UNDEALT_ROWS_MAX.min(self.batch_rows()) {
            return self.add(&states);
        }
        lock(&self.undealt).map(|mut undealt| undealt.push(states))
    }

    pub fn add(&self, states: &RecordBatch) -> Result<()> {
        for own in dealt(states, &states.columns()[..self.of.keys.len()], BUCKETS, self.deals)? {
            let (number, own) = own?;
            let (waiting, merged) = &self.all[number];
            let bytes = batch_bytes(&own);
            if self.memory.try_grow(bytes).is_err() {
                self.spill()?;
                self.memory.grow(bytes);
            }
            let mut waiting = lock(waiting)?;
            (waiting.rows, waiting.bytes) = (waiting.rows + own.num_rows(), waiting.bytes + bytes);
            waiting.batches.push(own);
            if waiting.rows >= WAITING_ROWS_MIN
                && let Ok(mut merged) = merged.try_lock()
                && waiting.rows >= 2 * merged.table.as_ref().map_or(0, Table::groups)
            {
                let due = take(&mut *waiting);
                drop(waiting);
                let mut table = merged.table.take().map_or_else(|| Table::new(&self.of), Ok)?;
                due.batches.into_iter().try_for_each(|states| table.merge(&states))?;
                self.memory.shrink(due.bytes + merged.bytes);
                (merged.bytes, merged.table) = (table.bytes_needed(), Some(table));
                self.memory.grow(merged.bytes);
            }
        }
        Ok(())
    }

    /// All of them, since their texts share buffers.
    fn spill(&self) -> Result<()> {
        for (waiting, merged) in &self.all {
            quota::checkpoint();
            let mut merged = lock(merged)?;
            let waiting = take(&mut *lock(waiting)?);
            let states = merged.table.take().map(Table::into_states).transpose()?;
            let states = states.into_iter().flat_map(|it| in_slices(it, self.batch_rows()));
            let all = Vec::from_iter(states.chain(waiting.batches));
            if !all.is_empty() {
                merged.files.push(self.files.spill_record_batch_and_finish(&all, "groups")?);
            }
            self.memory.shrink(waiting.bytes + take(&mut merged.bytes));
        }
        Ok(())
    }

    /// Once all states are in. Each stream gives some groups' results, and does its work when it is first polled.
    pub fn finish(self: Arc<Self>) -> Result<Vec<Batches>> {
        let undealt = take(&mut *lock(&self.undealt)?);
        if self.memory.size() == 0 && !self.has_spilled()? {
            let waiting = Waiting { batches: undealt, ..Waiting::default() };
            return Ok(vec![self.results(waiting, Merged::default())]);
        }
        undealt.iter().try_for_each(|states| self.add(states))?;
        if self.has_spilled()? {
            self.spill()?;
        }
        let results = |(waiting, merged): &(Mutex<Waiting>, Mutex<Merged>)| {
            Ok(self.clone().results(take(&mut *lock(waiting)?), take(&mut *lock(merged)?)))
        };
        self.all.iter().map(results).collect()
    }

    fn has_spilled(&self) -> Result<bool> {
        self.all
            .iter()
            .try_fold(false, |any, (_, merged)| Ok(any || !lock(merged)?.files.is_empty()))
    }

    fn results(self: Arc<Self>, waiting: Waiting, merged: Merged) -> Batches {
        let merge = async move {
            let memory = self.memory.split(waiting.bytes + merged.bytes);
            let files = Vec::from_iter(merged.files.into_iter().map(|it| (self.files.clone(), it)));
            let spilled = stream::iter(files).map(|(files, file)| read(&files, file)).try_flatten();
            let mut input = spilled.chain(stream::iter(waiting.batches).map(Ok)).boxed();
            let mut table = merged.table.map_or_else(|| Table::new(&self.of), Ok)?;
            while let Some(states) = input.try_next().await? {
                let has_room = memory.try_resize(memory.size().max(table.bytes_needed())).is_ok();
                if !has_room && self.deals + 1 < DEALS_MAX && table.groups() > 1 {
                    let finer = Buckets::new(self.of.clone(), self.room.clone(), self.deals + 1);
                    [table.into_states()?, states].into_iter().try_for_each(|it| finer.add(&it))?;
                    memory.free();
                    while let Some(states) = input.try_next().await? {
                        finer.add(&states)?;
                    }
                    return Ok(stream::iter(Arc::new(finer).finish()?).flatten().boxed());
                }
                table.merge(&states)?;
                tokio::task::coop::consume_budget().await;
            }
            self.give(table, memory)
        };
        merge.try_flatten_stream().boxed()
    }

    /// The results of a table that has all of its groups' rows.
    pub fn give(&self, table: Table, memory: MemoryReservation) -> Result<Batches> {
        let slices = in_slices(table.into_results()?, self.batch_rows());
        Ok(keeping(stream::iter(slices.map(Ok)), memory))
    }

    pub fn batch_rows(&self) -> usize {
        self.room.context.session_config().batch_size()
    }
}

fn in_slices(batch: RecordBatch, rows: usize) -> impl Iterator<Item = RecordBatch> {
    let all = batch.num_rows();
    (0..all).step_by(rows).map(move |at| batch.slice(at, rows.min(all - at)))
}
