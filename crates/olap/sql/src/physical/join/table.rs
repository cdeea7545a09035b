//! The held side of a join, and the way from a code to its rows.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;

use super::gather::in_one_array;
use super::keys::{Coding, NO_CODE, mix};
use super::{Join, Lone, evaluate};
use crate::Sieve;
use crate::physical::parallel::side_by_side;
use crate::physical::spilling::room::batch_bytes;

/// Fewer are not worth another thread.
const ROWS_FOR_EACH_THREAD_MIN: usize = 32 << 10;
/// With at most so many codes, each has a slot of its own.
const SLOTS_ALWAYS: u64 = 64 << 10;
const SLOTS_FOR_EACH_ROW_MAX: u64 = 8;

/// Rows are numbered from 1 here, and 0 ends a chain.
pub struct Table {
    pub rows: RecordBatch,
    pub keys: Vec<ArrayRef>,
    pub coding: Coding,
    /// The first row of each slot's chain.
    heads: Vec<AtomicU32>,
    pub next: Vec<AtomicU32>,
    /// Of each row. Empty if a chain has only one.
    pub codes: Vec<AtomicU64>,
    pub has_chains: AtomicBool,
    /// Empty if that does not matter.
    pub is_matched: Vec<AtomicBool>,
    /// The last to end gives the held rows that are due then.
    pub partitions_left: AtomicUsize,
    _memory: MemoryReservation,
}

pub struct Building<'a> {
    pub join: &'a Arc<Join>,
    pub schema: &'a SchemaRef,
    /// Each is filled from the key with this number.
    pub sieves: &'a [(usize, Arc<Sieve>)],
    pub threads: usize,
}

type Step<T> = Box<dyn FnOnce() -> Result<T> + Send>;

async fn run<T: Send + 'static>(steps: Vec<Step<T>>, threads: usize) -> Result<Vec<T>> {
    async fn as_task<T>(step: Step<T>) -> Result<T> {
        step()
    }
    if threads == 1 {
        return steps.into_iter().map(|step| step()).collect();
    }
    let tasks = Vec::from_iter(steps.into_iter().map(as_task));
    side_by_side(tasks).await
}

impl Building<'_> {
    /// For so many partitions of the other side.
    pub async fn table(
        self,
        batches: Vec<RecordBatch>,
        partitions: usize,
        memory: MemoryReservation,
    ) -> Result<Arc<Table>> {
        // The batches were cut to be little work.
        let mut count = 0;
        let spans = Vec::from_iter(batches.iter().map(|batch| {
            count += batch.num_rows();
            count - batch.num_rows()..count
        }));
        if count >= u32::MAX as usize {
            return resources_err!("a join cannot hold {count} rows");
        }
        let threads = (count / ROWS_FOR_EACH_THREAD_MIN).clamp(1, self.threads);

        let mut columns: Vec<Step<ArrayRef>> = vec![];
        for (place, field) in self.schema.fields().iter().enumerate() {
            let parts = Vec::from_iter(batches.iter().map(|batch| batch.column(place).clone()));
            let ty = field.data_type().clone();
            columns.push(Box::new(move || in_one_array(&ty, &parts)));
        }
        drop(batches);
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        let columns = run(columns, threads).await?;
        let rows = RecordBatch::try_new_with_options(self.schema.clone(), columns, &options)?;
        let table = Arc::new(Table::unlinked(self.join, rows, partitions, memory)?);

        let mut steps: Vec<Step<()>> = vec![];
        for (key, sieve) in self.sieves.iter().cloned() {
            let (keys, matches_nulls) = (table.keys[key].clone(), self.join.matches_nulls[key]);
            steps.push(Box::new(move || sieve.fill(&keys, matches_nulls)));
        }
        for own in spans.chunks(spans.len().div_ceil(threads).max(1)) {
            let (table, join, own) = (table.clone(), self.join.clone(), own.to_vec());
            // Backwards, so that one thread's chains are in the rows' order.
            let link = move |rows| table.link(rows, &join.matches_nulls, threads == 1);
            steps.push(Box::new(move || own.into_iter().rev().try_for_each(link)));
        }
        run(steps, threads).await?;
        Ok(table)
    }
}

/// Their pages are first touched by whichever thread writes to them.
fn zeros<Plain: Clone + Default, Atomic: From<Plain>>(count: usize) -> Vec<Atomic> {
    vec![Plain::default(); count].into_iter().map(Atomic::from).collect()
}

impl Table {
    /// About the most that a row takes besides its values.
    pub const ROW_BYTES: usize = 32;

    fn unlinked(
        join: &Join,
        rows: RecordBatch,
        partitions: usize,
        memory: MemoryReservation,
    ) -> Result<Table> {
        let (keys, count) = (evaluate(&join.held_keys, &rows)?, rows.num_rows());
        let coding = Coding::of(&keys, &join.matches_nulls);
        let slots_max = SLOTS_ALWAYS + SLOTS_FOR_EACH_ROW_MAX * count as u64;
        let (slots, codes) = match coding {
            Coding::Exact { count, .. } if count <= slots_max => (count as usize + 1, 0),
            _ => ((2 * count).next_power_of_two().max(1024), count + 1),
        };
        memory.resize(batch_bytes(&rows) + 4 * (slots + count) + 8 * codes);
        let tracked = if join.lone_held == Lone::Never { 0 } else { count };
        Ok(Table {
            rows,
            keys,
            coding,
            heads: zeros::<u32, _>(slots),
            next: zeros::<u32, _>(count + 1),
            codes: zeros::<u64, _>(codes),
            has_chains: false.into(),
            is_matched: zeros::<bool, _>(tracked),
            partitions_left: partitions.into(),
            _memory: memory,
        })
    }

    /// Puts these rows at the heads of their chains.
    fn link(&self, rows: Range<usize>, matches_nulls: &[bool], is_alone: bool) -> Result<()> {
        quota::checkpoint();
        let keys = Vec::from_iter(self.keys.iter().map(|key| key.slice(rows.start, rows.len())));
        let codes = self.coding.codes(&keys, matches_nulls, rows.len())?;
        let mut has_chains = false;
        for (at, code) in codes.into_iter().enumerate().rev().filter(|it| it.1 != NO_CODE) {
            let (row, head) = (rows.start + at + 1, &self.heads[self.slot(code)]);
            let next = if is_alone { head.load(Relaxed) } else { head.swap(row as u32, Relaxed) };
            if is_alone {
                head.store(row as u32, Relaxed);
            }
            self.next[row].store(next, Relaxed);
            has_chains |= next != 0;
            if let Some(own) = self.codes.get(row) {
                own.store(code, Relaxed);
            }
        }
        self.has_chains.fetch_or(has_chains, Relaxed);
        Ok(())
    }

    #[inline]
    fn slot(&self, code: u64) -> usize {
        let last = self.heads.len() - 1;
        if self.codes.is_empty() { (code as usize).min(last) } else { mix(code) as usize & last }
    }

    /// All at once, so that the waits for memory overlap.
    pub fn chains(&self, codes: &[u64]) -> Vec<u32> {
        codes.iter().map(|code| self.heads[self.slot(*code)].load(Relaxed)).collect()
    }
}
