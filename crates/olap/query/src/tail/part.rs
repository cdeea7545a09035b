//! Some of a tail's rows, in the order of their addresses, with a mask of those that still live.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use base::Lsn;
use datafusion::arrow::array::{ArrayRef, AsArray, BooleanBufferBuilder, UInt64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::interleave;
use datafusion::arrow::datatypes::{DataType, UInt64Type};
use itertools::Itertools;
use lake::{ColumnStatistics, Statistics};
use rows::{Batch, Column, HeapAddress};

use super::is_of_a_size;
use super::space::{Kept, Space};
use crate::account::Charge;

/// Queries wait for a merge, so none may take long.
const MERGED_ROWS_MAX: usize = 1 << 16;
const MERGED_BYTES_MAX: usize = 8 << 20;

#[derive(Clone)]
pub struct Part {
    rows: Arc<Rows>,
    /// `None` while all live. It is copied to be changed, since queries read the old one.
    live: Option<BooleanBuffer>,
    live_rows: usize,
    /// Overrides the rows' own steps, which were not known when they were foreseen.
    born_in: Option<Lsn>,
    /// All but the foreseen rows that ended in the step of their birth. `None` stands for all.
    committed: Option<BooleanBuffer>,
}

struct Rows {
    serial: u64,
    columns: Arc<[Column]>,
    /// An array for each column, and one more: for each row, the step in which it was born.
    values: Kept,
    statistics: Statistics,
    /// Every step looks for its ended rows here, so these are never spilled.
    addresses: Box<[u64]>,
    _addresses_charge: Charge,
    first_step: Lsn,
    last_step: Lsn,
}

impl Part {
    pub fn new(batch: Batch, step: Lsn, space: &Space) -> Result<Part> {
        let mut arrays = batch.values.columns().to_vec();
        arrays.push(Arc::new(UInt64Array::from_value(step.0, batch.len())));
        Part::of(batch.columns, arrays, batch.addresses.values().to_vec(), space)
    }

    fn of(
        columns: Arc<[Column]>,
        arrays: Vec<ArrayRef>,
        addresses: Vec<u64>,
        space: &Space,
    ) -> Result<Part> {
        let steps = arrays[columns.len()].as_primitive::<UInt64Type>().values();
        let (first, last) = steps.iter().copied().minmax().into_option().unwrap_or_default();
        let known = |(column, values): (&Column, &ArrayRef)| {
            ColumnStatistics::of(column.number, values, &column.pg_type, 0)
        };
        let (live_rows, known) =
            (addresses.len(), columns.iter().zip(&arrays).map(known).collect());
        static SERIALS: AtomicU64 = AtomicU64::new(0);
        let rows = Rows {
            serial: SERIALS.fetch_add(1, Relaxed),
            columns,
            values: space.keep(arrays)?,
            statistics: Statistics::new(live_rows as u64, known),
            _addresses_charge: space.charge_addresses(size_of_val(&*addresses))?,
            addresses: addresses.into(),
            first_step: Lsn(first),
            last_step: Lsn(last),
        };
        Ok(Part { rows: rows.into(), live: None, live_rows, born_in: None, committed: None })
    }

    pub fn born_in(self, step: Lsn) -> Part {
        Part { born_in: Some(step), ..self }
    }

    /// The same for parts that have the same rows, whichever of them live, for as long as they are held.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.rows).addr()
    }

    pub fn live_rows(&self) -> usize {
        self.live_rows
    }

    pub fn live(&self) -> BooleanBuffer {
        self.live.clone().unwrap_or_else(|| BooleanBuffer::new_set(self.addresses().len()))
    }

    /// As they were when the rows were read.
    pub fn columns(&self) -> &Arc<[Column]> {
        &self.rows.columns
    }

    /// One of its columns, dead rows included. They count in the statistics too.
    pub fn array(&self, column: usize) -> Result<ArrayRef> {
        match self.born_in.filter(|_| column == self.columns().len()) {
            Some(step) => Ok(Arc::new(UInt64Array::from_value(step.0, self.addresses().len()))),
            None => self.rows.values.array(column),
        }
    }

    pub fn statistics(&self) -> &Statistics {
        &self.rows.statistics
    }

    pub fn addresses(&self) -> &[u64] {
        &self.rows.addresses
    }

    /// Ends whichever of its rows have these ascending addresses, in that step if it may have seen their birth.
    pub fn end_rows(
        &mut self,
        ended: &[HeapAddress],
        step: Option<Lsn>,
        space: &Space,
    ) -> Result<()> {
        let own = self.addresses();
        let (Some(&first), Some(&last)) = (own.first(), own.last()) else { return Ok(()) };
        let ended = &ended[ended.partition_point(|address| address.to_bits() < first)..];
        let candidates = ended.iter().map(|address| address.to_bits()).take_while(|it| *it <= last);
        let found = candidates.filter_map(|address| own.binary_search(&address).ok());
        let rows: Vec<_> = found.filter(|row| self.is_live(*row)).collect();
        if let Some(step) = step
            && !rows.is_empty()
            && self.born_in.unwrap_or(self.rows.last_step) == step
        {
            let steps = self.array(self.columns().len())?;
            let steps = steps.as_primitive::<UInt64Type>();
            let never = rows.iter().copied().filter(|row| steps.value(*row) == step.0);
            self.committed = Some(self.without(&self.committed, never));
        }
        self.mask(&rows, space)
    }

    fn without(
        &self,
        mask: &Option<BooleanBuffer>,
        rows: impl Iterator<Item = usize>,
    ) -> BooleanBuffer {
        let all = self.addresses().len();
        let mut rest = BooleanBufferBuilder::new(all);
        match mask {
            Some(before) => rest.append_buffer(before),
            None => rest.append_n(all, true),
        }
        rows.for_each(|row| rest.set_bit(row, false));
        rest.finish()
    }

    /// The live rows that were born after `step`, if there are any.
    pub fn born_after(&self, step: Lsn, space: &Space) -> Result<Option<Part>> {
        if self.born_in.unwrap_or(self.rows.last_step) <= step {
            return Ok(None);
        }
        let mut later = self.clone();
        if self.born_in.unwrap_or(self.rows.first_step) <= step {
            let steps = self.array(self.columns().len())?;
            let steps = steps.as_primitive::<UInt64Type>();
            let earlier = self.live_indices().filter(|row| steps.value(*row) <= step.0);
            later.mask(&earlier.collect_vec(), space)?;
        }
        Ok((later.live_rows > 0).then_some(later))
    }

    pub fn value_bytes(&self) -> usize {
        self.rows.values.bytes
    }

    pub fn is_worth_merging(&self, newer: &Part) -> bool {
        let (own, other) = (&self.rows, &newer.rows);
        is_of_a_size(self.live_rows, newer.live_rows)
            && self.live_rows + newer.live_rows <= MERGED_ROWS_MAX
            && own.values.bytes + other.values.bytes <= MERGED_BYTES_MAX
            && own.columns == other.columns
    }

    /// The live rows of parts that have the same columns. No two live rows have one address.
    pub fn merged(parts: &[&Part], space: &Space) -> Result<Part> {
        let rows_of = |(index, part): (usize, &&Part)| {
            part.live_indices().map(|row| (part.addresses()[row], (index, row))).collect_vec()
        };
        let (addresses, order): (Vec<_>, Vec<_>) =
            parts.iter().enumerate().map(rows_of).kmerge().unzip();
        let gather = |column: usize| {
            let arrays: Vec<_> = parts.iter().map(|part| part.array(column)).try_collect()?;
            let arrays = arrays.iter().map(|array| &**array).collect_vec();
            anyhow::Ok(without_dead_bytes(interleave(&arrays, &order)?))
        };
        let columns = parts[0].columns().clone();
        let arrays = (0..=columns.len()).map(gather).try_collect()?;
        Part::of(columns, arrays, addresses, space)
    }

    fn is_live(&self, row: usize) -> bool {
        self.live.as_ref().is_none_or(|live| live.value(row))
    }

    fn live_indices(&self) -> impl Iterator<Item = usize> {
        (0..self.addresses().len()).filter(|row| self.is_live(*row))
    }

    /// Masks rows that are live, and lets go of the dead once they are the most.
    fn mask(&mut self, rows: &[usize], space: &Space) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let all = self.addresses().len();
        self.live = Some(self.without(&self.live, rows.iter().copied()));
        self.live_rows -= rows.len();
        if (1..all.div_ceil(2)).contains(&self.live_rows) {
            *self = Part::merged(&[self], space)?;
        }
        Ok(())
    }
}

impl lake::Born for Part {
    fn serial(&self) -> u64 {
        self.rows.serial
    }

    fn live(&self) -> BooleanBuffer {
        Part::live(self)
    }

    fn committed(&self) -> BooleanBuffer {
        self.committed.clone().unwrap_or_else(|| BooleanBuffer::new_set(self.addresses().len()))
    }

    fn value_bytes(&self) -> usize {
        Part::value_bytes(self)
    }

    fn read(&self) -> Result<Batch> {
        let arrays = (0..self.columns().len()).map(|column| self.array(column)).try_collect()?;
        Ok(Batch::new(self.columns().clone(), arrays, self.addresses().to_vec().into())?)
    }
}

/// A selection of views still holds the buffers of all the values that it was selected from.
pub fn without_dead_bytes(array: ArrayRef) -> ArrayRef {
    match array.data_type() {
        DataType::Utf8View => Arc::new(array.as_string_view().gc()),
        DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
        _ => array,
    }
}
