//! Sorts as many rows at once as memory holds. If there are more, such runs are spilled and merged.

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, Scalar, UInt32Array,
};
use datafusion::arrow::compute::kernels::cmp;
use datafusion::arrow::compute::{
    SortColumn, concat_batches, filter_record_batch, is_null, or_kleene, take,
};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::sorts::sort::SortExec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::merge::merged;
use super::room::{File, Room, fill, keeping, long_value_bytes, read};
use super::{Batches, order};

/// A row's packed key and its number.
const KEY_BYTES: usize = size_of::<u128>() + size_of::<u32>();
/// Of the runs that are merged at once.
const MERGED_MIN: usize = 4;
const MERGED_MAX: usize = 64;
/// More in one column of a batch may be one long value many times, so they are not copied.
const COPIED_BYTES_MAX: usize = 8 << 20;

pub fn run(planned: &SortExec, room: Room) -> Result<Batches> {
    let input = planned.input().execute(room.partition, room.context.clone())?;
    let sort = Sort { schema: input.schema(), keys: planned.expr().clone(), room };
    Ok(match planned.fetch() {
        Some(rows) => sort.first(input.boxed(), rows).try_flatten_stream().boxed(),
        None => sort.all(input.boxed()).try_flatten_stream().boxed(),
    })
}

#[derive(Clone)]
pub struct Sort {
    pub schema: SchemaRef,
    pub keys: LexOrdering,
    pub room: Room,
}

impl Sort {
    fn batch_rows(&self) -> usize {
        self.room.context.session_config().batch_size()
    }

    /// Keeps at most twice the wanted rows, and then sorts them and drops the rest.
    async fn first(self, mut input: Batches, wanted: usize) -> Result<Batches> {
        let (mut kept, mut rows, mut last) = (vec![], 0, None);
        while let Some(mut batch) = input.try_next().await? {
            if let Some(last) = &last {
                batch = self.not_after(last, batch)?;
            }
            rows += batch.num_rows().min(wanted);
            if batch.num_rows() > wanted {
                kept.extend(self.sorted(vec![batch], wanted)?.collect::<Result<Vec<_>>>()?);
            } else if batch.num_rows() > 0 {
                kept.push(map_columns(&batch, batch.num_rows(), |it| Ok(it.clone()))?);
            }
            if rows >= 2 * wanted {
                kept = self.sorted(kept, wanted)?.collect::<Result<_>>()?;
                last = kept.last().map(|batch| batch.slice(batch.num_rows() - 1, 1));
                rows = wanted;
            }
        }
        Ok(stream::iter(self.sorted(kept, wanted)?).boxed())
    }

    /// Drops the rows that their first key alone puts after `row`.
    fn not_after(&self, row: &RecordBatch, batch: RecordBatch) -> Result<RecordBatch> {
        let key = self.keys.first();
        let bound = key.evaluate_to_sort_column(row)?.values;
        let values = key.evaluate_to_sort_column(&batch)?.values;
        let compare = if key.options.descending { cmp::gt_eq } else { cmp::lt_eq };
        let passes = match (bound.is_null(0), key.options.nulls_first) {
            (true, false) => return Ok(batch),
            (true, true) => is_null(&values)?,
            (false, false) => compare(&values, &Scalar::new(bound))?,
            (false, true) => {
                or_kleene(&compare(&values, &Scalar::new(bound))?, &is_null(&values)?)?
            }
        };
        Ok(filter_record_batch(&batch, &passes)?)
    }

    async fn all(self, mut input: Batches) -> Result<Batches> {
        let (memory, mut runs, mut merged_max) = (self.room.reservation(), vec![], MERGED_MIN);
        loop {
            let (batches, is_last) = fill(&mut input, &memory, KEY_BYTES).await?;
            // A merge holds a batch of each run, so it gets as many as there was room for here.
            let rows: usize = batches.iter().map(RecordBatch::num_rows).sum();
            merged_max = (rows / self.batch_rows()).clamp(merged_max, MERGED_MAX);
            let sorted = stream::iter(self.sorted(batches, usize::MAX)?);
            if is_last && runs.is_empty() {
                return Ok(keeping(sorted, memory));
            }
            runs.push(self.spill(sorted.boxed()).await?);
            memory.free();
            if is_last {
                break;
            }
        }
        while runs.len() > merged_max {
            let mut shorter = std::mem::take(&mut runs);
            while !shorter.is_empty() {
                let some = Vec::from_iter(shorter.drain(..merged_max.min(shorter.len())));
                runs.push(self.spill(self.merge(some)?).await?);
            }
        }
        self.merge(runs)
    }

    async fn spill(&self, mut sorted: Batches) -> Result<File> {
        let mut file =
            self.room.files(self.schema.clone()).create_in_progress_file("a sorted run")?;
        while let Some(batch) = sorted.try_next().await? {
            file.append_batch(&batch)?;
        }
        file.finish()
    }

    fn merge(&self, runs: Vec<File>) -> Result<Batches> {
        let files = self.room.files(self.schema.clone());
        let streams = runs.into_iter().map(|run| read(&files, run)).collect::<Result<_>>()?;
        Ok(merged(self.clone(), streams, usize::MAX))
    }

    pub fn keys_of(&self, batch: &RecordBatch) -> Result<Vec<SortColumn>> {
        self.keys.iter().map(|key| key.evaluate_to_sort_column(batch)).collect()
    }

    pub fn sorted(
        &self,
        batches: Vec<RecordBatch>,
        rows_max: usize,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let all = concat_batches(&self.schema, &batches)?;
        drop(batches);
        let (rows, step) = (all.num_rows(), self.batch_rows());
        let order = UInt32Array::from(order::of(&self.keys_of(&all)?, rows)?);
        let rows = rows.min(rows_max);
        Ok((0..rows).step_by(step).map(move |first| {
            quota::checkpoint();
            let order = order.slice(first, step.min(rows - first));
            map_columns(&all, order.len(), |it| Ok(take(it, &order, None)?))
        }))
    }
}

fn map_columns(
    batch: &RecordBatch,
    rows: usize,
    change: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<RecordBatch> {
    let columns = batch.columns().iter().map(|it| change(it).map(compacted));
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(
        batch.schema(),
        columns.collect::<Result<_>>()?,
        &options,
    )?)
}

/// Or a few rows would keep the buffers of all that they were taken from.
fn compacted(column: ArrayRef) -> ArrayRef {
    match column.data_type() {
        _ if long_value_bytes(&column) > COPIED_BYTES_MAX => column,
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        _ => column,
    }
}
