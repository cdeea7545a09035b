//! Sorts as many rows at once as memory holds. If there are more, such runs are spilled and merged.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, Scalar, UInt32Array};
use datafusion::arrow::compute::kernels::cmp;
use datafusion::arrow::compute::{concat_batches, filter_record_batch, is_null, or_kleene, take};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::streaming_merge::{SortedSpillFile, StreamingMergeBuilder};
use futures::{StreamExt, TryFutureExt, stream};

use super::room::{Room, batch_bytes, fill, keeping, long_value_bytes};
use super::{Batches, order};

/// A row's packed key and its number.
const KEY_BYTES: usize = size_of::<u128>() + size_of::<u32>();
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

struct Sort {
    schema: SchemaRef,
    keys: LexOrdering,
    room: Room,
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
            (false, true) => or_kleene(&compare(&values, &Scalar::new(bound))?, &is_null(&values)?)?,
        };
        Ok(filter_record_batch(&batch, &passes)?)
    }

    async fn all(self, mut input: Batches) -> Result<Batches> {
        let (memory, mut runs) = (self.room.reservation(), vec![]);
        let files = self.room.files(self.schema.clone());
        loop {
            let (batches, is_last) = fill(&mut input, &memory, KEY_BYTES).await?;
            let sorted = self.sorted(batches, usize::MAX)?;
            if is_last && runs.is_empty() {
                return Ok(keeping(stream::iter(sorted), memory));
            }
            let mut file = files.create_in_progress_file("a sorted run")?;
            let mut max_record_batch_memory = 0;
            for batch in sorted {
                let batch = batch?;
                max_record_batch_memory = batch_bytes(&batch).max(max_record_batch_memory);
                file.append_batch(&batch)?;
            }
            runs.extend(
                file.finish()?.map(|file| SortedSpillFile { file, max_record_batch_memory }),
            );
            memory.free();
            if is_last {
                break;
            }
        }
        let merging = MemoryConsumer::new("a merge").register(self.room.context.memory_pool());
        let merge = StreamingMergeBuilder::new()
            .with_sorted_spill_files(runs)
            .with_spill_manager(files)
            .with_schema(self.schema.clone())
            .with_expressions(&self.keys)
            .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
            .with_batch_size(self.batch_rows())
            .with_reservation(merging);
        Ok(merge.build()?.boxed())
    }

    fn sorted(
        &self,
        batches: Vec<RecordBatch>,
        rows_max: usize,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let all = concat_batches(&self.schema, &batches)?;
        drop(batches);
        let (rows, step) = (all.num_rows(), self.batch_rows());
        let keys = self.keys.iter().map(|key| key.evaluate_to_sort_column(&all));
        let order = UInt32Array::from(order::of(&keys.collect::<Result<Vec<_>>>()?, rows)?);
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
    Ok(RecordBatch::try_new_with_options(batch.schema(), columns.collect::<Result<_>>()?, &options)?)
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
