//! Sorts as many rows at once as memory holds. If there are more, such runs are spilled and merged.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take};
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
    Ok(sort.all(input.boxed()).try_flatten_stream().boxed())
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

    async fn all(self, mut input: Batches) -> Result<Batches> {
        let (memory, mut runs) = (self.room.reservation(), vec![]);
        let files = self.room.files(self.schema.clone());
        loop {
            let (batches, is_last) = fill(&mut input, &memory, KEY_BYTES).await?;
            let sorted = self.sorted(batches)?;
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
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let all = concat_batches(&self.schema, &batches)?;
        drop(batches);
        let (rows, step) = (all.num_rows(), self.batch_rows());
        let keys = self.keys.iter().map(|key| key.evaluate_to_sort_column(&all));
        let order = UInt32Array::from(order::of(&keys.collect::<Result<Vec<_>>>()?, rows)?);
        Ok((0..rows).step_by(step).map(move |first| {
            quota::checkpoint();
            let order = order.slice(first, step.min(rows - first));
            let columns = all.columns().iter().map(|it| take(it, &order, None).map(compacted));
            let columns = columns.collect::<Result<_, _>>()?;
            let options = RecordBatchOptions::new().with_row_count(Some(order.len()));
            Ok(RecordBatch::try_new_with_options(all.schema(), columns, &options)?)
        }))
    }
}

/// Or each batch would keep the buffers of the whole run.
fn compacted(column: ArrayRef) -> ArrayRef {
    match column.data_type() {
        _ if long_value_bytes(&column) > COPIED_BYTES_MAX => column,
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        _ => column,
    }
}
