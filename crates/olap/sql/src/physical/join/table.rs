//! The held side of a join, and the way from a code to its rows.

use std::sync::atomic::{AtomicBool, AtomicUsize};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::MemoryReservation;

use super::keys::{Coding, NO_CODE, mix};
use super::{Join, Lone, evaluate};
use crate::physical::spilling::room::batch_bytes;

/// With at most so many codes, each has a slot of its own.
const SLOTS_ALWAYS: u64 = 64 << 10;
const SLOTS_FOR_EACH_ROW_MAX: u64 = 8;

/// Rows are numbered from 1 here, and 0 ends a chain.
pub struct Table {
    pub rows: RecordBatch,
    pub keys: Vec<ArrayRef>,
    pub coding: Coding,
    /// The first row of each slot's chain.
    heads: Vec<u32>,
    pub next: Vec<u32>,
    /// Of each row. Empty if a chain has only one.
    pub codes: Vec<u64>,
    pub has_chains: bool,
    /// Empty if that does not matter.
    pub is_matched: Vec<AtomicBool>,
    /// The last to end gives the held rows that are due then.
    pub partitions_left: AtomicUsize,
    _memory: MemoryReservation,
}

impl Table {
    /// About the most that a row takes besides its values.
    pub const ROW_BYTES: usize = 32;

    pub fn of(
        join: &Join,
        schema: &SchemaRef,
        batches: Vec<RecordBatch>,
        partitions: usize,
        memory: MemoryReservation,
    ) -> Result<Table> {
        let rows = super::gather::in_one_batch(schema, &batches)?;
        let lengths = Vec::from_iter(batches.into_iter().map(|batch| batch.num_rows()));
        let count = rows.num_rows();
        if count >= u32::MAX as usize {
            return resources_err!("a join cannot hold {count} rows");
        }
        let keys = evaluate(&join.held_keys, &rows)?;
        let coding = Coding::of(&keys, &join.matches_nulls);
        let slots_max = SLOTS_ALWAYS + SLOTS_FOR_EACH_ROW_MAX * count as u64;
        let (slots, codes) = match coding {
            Coding::Exact { count, .. } if count <= slots_max => (count as usize + 1, 0),
            _ => ((2 * count).next_power_of_two().max(1024), count + 1),
        };
        memory.resize(batch_bytes(&rows) + 4 * (slots + count) + 8 * codes);
        let tracked = if join.lone_held == Lone::Never { 0 } else { count };
        let mut table = Table {
            rows,
            keys,
            coding,
            heads: vec![0; slots],
            next: vec![0; count + 1],
            codes: vec![0; codes],
            has_chains: false,
            is_matched: (0..tracked).map(|_| AtomicBool::new(false)).collect(),
            partitions_left: partitions.into(),
            _memory: memory,
        };
        // Backwards, so that chains are in the rows' order. The batches were cut to be little work.
        let mut end = count;
        for length in lengths.into_iter().rev() {
            end -= length;
            table.insert(end, length, &join.matches_nulls)?;
        }
        Ok(table)
    }

    fn insert(&mut self, first: usize, rows: usize, matches_nulls: &[bool]) -> Result<()> {
        quota::checkpoint();
        let keys = Vec::from_iter(self.keys.iter().map(|key| key.slice(first, rows)));
        let codes = self.coding.codes(&keys, matches_nulls, rows)?;
        for (at, code) in codes.into_iter().enumerate().rev().filter(|it| it.1 != NO_CODE) {
            let (row, slot) = (first + at + 1, self.slot(code));
            self.next[row] = std::mem::replace(&mut self.heads[slot], row as u32);
            self.has_chains |= self.next[row] != 0;
            if let Some(own) = self.codes.get_mut(row) {
                *own = code;
            }
        }
        Ok(())
    }

    #[inline]
    fn slot(&self, code: u64) -> usize {
        let last = self.heads.len() - 1;
        if self.codes.is_empty() { (code as usize).min(last) } else { mix(code) as usize & last }
    }

    /// All at once, so that the waits for memory overlap.
    pub fn chains(&self, codes: &[u64]) -> Vec<u32> {
        codes.iter().map(|code| self.heads[self.slot(*code)]).collect()
    }
}
