//! The memory and the temporary files of one partition of an operator.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::spill_file::SpillFile;
use datafusion::physical_plan::SpillManager;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricBuilder, SpillMetrics};
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::Batches;

/// The name under which operators reserve what they are going to need, with no buffer counted twice.
pub const EXACT_CONSUMER: &str = "rows to join, sort or frame";

/// What an array takes besides its values.
const ARRAY_BYTES: usize = 128;

/// `None` has no rows. A file is deleted when it is dropped.
pub type File = Option<Arc<dyn SpillFile>>;

#[derive(Clone)]
pub struct Room {
    pub context: Arc<TaskContext>,
    pub partition: usize,
    pub metrics: ExecutionPlanMetricsSet,
}

impl Room {
    pub fn reservation(&self) -> MemoryReservation {
        let consumer = MemoryConsumer::new(EXACT_CONSUMER).with_can_spill(true);
        consumer.register(self.context.memory_pool())
    }

    pub fn files(&self, schema: SchemaRef) -> SpillManager {
        let metrics = SpillMetrics::new(&self.metrics, self.partition);
        SpillManager::new(self.context.runtime_env(), metrics, schema)
    }

    /// For `EXPLAIN ANALYZE`.
    pub fn counting(&self, output: Batches) -> Batches {
        let rows = MetricBuilder::new(&self.metrics).output_rows(self.partition);
        output.inspect_ok(move |batch| rows.add(batch.num_rows())).boxed()
    }
}

pub fn read(files: &SpillManager, file: File) -> Result<Batches> {
    let Some(file) = file else { return Ok(stream::empty().boxed()) };
    Ok(files.read_spill_as_stream_unbuffered(file, None)?.boxed())
}

/// Reads until memory is refused, and says whether the input ended first. It reserves enough to copy
/// the rows into one batch, and `row_bytes` more for each.
pub async fn fill(
    input: &mut Batches,
    memory: &MemoryReservation,
    row_bytes: usize,
) -> Result<(Vec<RecordBatch>, bool)> {
    /// Rows are numbered in 32 bits.
    const ROWS_MAX: usize = 1 << 31;
    let (mut batches, mut rows) = (vec![], 0);
    while let Some(batch) = input.try_next().await? {
        let bytes = 2 * batch_bytes(&batch) + batch.num_rows() * row_bytes;
        rows += batch.num_rows();
        batches.push(batch);
        if memory.try_grow(bytes).is_err() || rows > ROWS_MAX {
            return Ok((batches, false));
        }
    }
    Ok((batches, true))
}

/// Gives the memory back when the batches have ended.
pub fn keeping(
    batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
    memory: MemoryReservation,
) -> Batches {
    let end = stream::poll_fn(move |_| {
        memory.free();
        std::task::Poll::Ready(None)
    });
    batches.chain(end).boxed()
}

/// Of its own rows. Arrow's figure has the whole of each buffer that it shares.
pub fn batch_bytes(batch: &RecordBatch) -> usize {
    let column_bytes = |column: &ArrayRef| {
        let width = column.data_type().primitive_width().unwrap_or(size_of::<u128>());
        (column.len() * width + long_value_bytes(column)).min(column.get_buffer_memory_size())
    };
    batch.columns().iter().map(|column| ARRAY_BYTES + column_bytes(column)).sum()
}

/// Of the values that do not fit in their views, as if none were shared.
pub fn long_value_bytes(column: &ArrayRef) -> usize {
    match column.data_type() {
        DataType::Utf8View => column.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => column.as_binary_view().total_buffer_bytes_used(),
        _ => 0,
    }
}
