//! Some of a tail's rows, in the order of their addresses, with a mask of those that still live.

use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use datafusion::arrow::array::{ArrayRef, AsArray, BooleanBufferBuilder, UInt64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::interleave;
use datafusion::arrow::datatypes::DataType;
use itertools::Itertools;
use rows::{Batch, HeapAddress};

use super::is_of_a_size;
use super::space::{Charge, Space};
use crate::scan::TailBatch;

/// Queries wait for a merge, so none may take long.
const MERGED_ROWS_MAX: usize = 1 << 16;
const MERGED_BYTES_MAX: usize = 8 << 20;

#[derive(Clone)]
pub struct Part {
    rows: Arc<Rows>,
    /// `None` while all live. It is copied to be changed, since queries read the old one.
    live: Option<BooleanBuffer>,
    live_rows: usize,
}

struct Rows {
    batch: Batch,
    /// For each row, the step in which it was born.
    steps: UInt64Array,
    first_step: Lsn,
    last_step: Lsn,
    charge: Charge,
}

impl Part {
    pub fn new(batch: Batch, step: Lsn, space: &Space) -> Result<Part> {
        let steps = UInt64Array::from_value(step.0, batch.len());
        Part::of(batch, steps, space)
    }

    fn of(batch: Batch, steps: UInt64Array, space: &Space) -> Result<Part> {
        let (first, last) =
            steps.values().iter().copied().minmax().into_option().unwrap_or_default();
        let mut arrays = batch.values.columns().to_vec();
        arrays.extend([Arc::new(batch.addresses) as ArrayRef, Arc::new(steps)]);
        let (mut arrays, charge) = space.keep(arrays)?;
        let own = arrays.split_off(batch.columns.len());
        let batch = Batch::new(batch.columns, arrays, own[0].as_primitive().clone())?;
        let (live_rows, steps) = (batch.len(), own[1].as_primitive().clone());
        let rows = Rows { batch, steps, first_step: Lsn(first), last_step: Lsn(last), charge };
        Ok(Part { rows: rows.into(), live: None, live_rows })
    }

    pub fn live_rows(&self) -> usize {
        self.live_rows
    }

    pub fn batch(&self) -> TailBatch {
        TailBatch { batch: self.rows.batch.clone(), live: self.live.clone() }
    }

    /// Ends whichever of its rows have these ascending addresses.
    pub fn end_rows(&mut self, ended: &[HeapAddress], space: &Space) -> Result<()> {
        let own = self.rows.batch.addresses.values();
        let (Some(&first), Some(&last)) = (own.first(), own.last()) else { return Ok(()) };
        let ended = &ended[ended.partition_point(|address| address.to_bits() < first)..];
        let candidates = ended.iter().map(|address| address.to_bits()).take_while(|it| *it <= last);
        let found = candidates.filter_map(|address| own.binary_search(&address).ok());
        let rows: Vec<_> = found.filter(|row| self.is_live(*row)).collect();
        self.mask(&rows, space)
    }

    /// The live rows that were born after `step`, if there are any.
    pub fn born_after(&self, step: Lsn, space: &Space) -> Result<Option<Part>> {
        if self.rows.last_step <= step {
            return Ok(None);
        }
        let mut later = self.clone();
        if self.rows.first_step <= step {
            let earlier = self.live_indices().filter(|row| self.rows.steps.value(*row) <= step.0);
            later.mask(&earlier.collect_vec(), space)?;
        }
        Ok((later.live_rows > 0).then_some(later))
    }

    pub fn is_worth_merging(&self, newer: &Part) -> bool {
        let (own, other) = (&self.rows, &newer.rows);
        is_of_a_size(self.live_rows, newer.live_rows)
            && self.live_rows + newer.live_rows <= MERGED_ROWS_MAX
            && own.charge.bytes() + other.charge.bytes() <= MERGED_BYTES_MAX
            && own.batch.columns == other.batch.columns
    }

    /// The live rows of parts that have the same columns. No two live rows have one address.
    pub fn merged(parts: &[&Part], space: &Space) -> Result<Part> {
        let rows_of = |(index, part): (usize, &&Part)| {
            let addresses = &part.rows.batch.addresses;
            part.live_indices().map(|row| (addresses.value(row), (index, row))).collect_vec()
        };
        let (addresses, order): (Vec<_>, Vec<_>) =
            parts.iter().enumerate().map(rows_of).kmerge().unzip();
        let gather = |column: usize| {
            let arrays = parts.iter().map(|part| &**part.rows.batch.values.column(column));
            interleave(&arrays.collect_vec(), &order).map(without_dead_bytes)
        };
        let columns = parts[0].rows.batch.columns.clone();
        let arrays = (0..columns.len()).map(gather).try_collect()?;
        let steps = order.iter().map(|&(index, row)| parts[index].rows.steps.value(row));
        let steps = UInt64Array::from_iter_values(steps);
        Part::of(Batch::new(columns, arrays, addresses.into())?, steps, space)
    }

    fn is_live(&self, row: usize) -> bool {
        self.live.as_ref().is_none_or(|live| live.value(row))
    }

    fn live_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.batch.len()).filter(|row| self.is_live(*row))
    }

    /// Masks rows that are live, and lets go of the dead once they are the most.
    fn mask(&mut self, rows: &[usize], space: &Space) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let all = self.rows.batch.len();
        let mut live = BooleanBufferBuilder::new(all);
        match &self.live {
            Some(before) => live.append_buffer(before),
            None => live.append_n(all, true),
        }
        rows.iter().for_each(|row| live.set_bit(*row, false));
        self.live = Some(live.finish());
        self.live_rows -= rows.len();
        if (1..all.div_ceil(2)).contains(&self.live_rows) {
            *self = Part::merged(&[self], space)?;
        }
        Ok(())
    }
}

/// A selection of views still holds the buffers of all the values that it was selected from.
fn without_dead_bytes(array: ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        _ => array,
    }
}
