//! Hands an operator its rows a few at a time, so that it can be stopped.
//!
//! An operator goes through a batch without a checkpoint, and often without allocating. The rows of
//! one can share a long value, so a batch that is small in memory may still be hours of work.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, TryStreamExt, stream};

/// Of the values in a slice, as if none were shared.
const SLICE_BYTES: usize = 32 << 20;

#[derive(Debug)]
pub struct PaceExec {
    pub input: Arc<dyn ExecutionPlan>,
}

pub fn has_long_values(schema: &Schema) -> bool {
    schema
        .fields()
        .iter()
        .any(|it| matches!(it.data_type(), DataType::Utf8View | DataType::BinaryView))
}

fn value_bytes(column: &ArrayRef) -> usize {
    let (buffers, views) = match column.data_type() {
        DataType::Utf8View => {
            (column.as_string_view().data_buffers(), column.as_string_view().views())
        }
        DataType::BinaryView => {
            (column.as_binary_view().data_buffers(), column.as_binary_view().views())
        }
        _ => return 0,
    };
    // A view begins with its value's length.
    if buffers.is_empty() { 0 } else { views.iter().map(|view| *view as u32 as usize).sum() }
}

impl DisplayAs for PaceExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for PaceExec {
    fn name(&self) -> &str {
        "PaceExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.input]
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(PaceExec { input: children[0].clone() }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let slices = move |batch: RecordBatch| {
            let (rows, bytes) =
                (batch.num_rows(), batch.columns().iter().map(value_bytes).sum::<usize>());
            let step = (rows / (bytes / SLICE_BYTES + 1)).max(1);
            let yields = step < rows;
            let slice = move |at| batch.slice(at, step.min(rows - at));
            stream::iter((0..rows).step_by(step).map(slice)).then(move |slice| async move {
                if yields {
                    tokio::task::yield_now().await;
                }
                Result::Ok(slice)
            })
        };
        let paced = self.input.execute(partition, context)?.map_ok(slices).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), paced)))
    }
}
