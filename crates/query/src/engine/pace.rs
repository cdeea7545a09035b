//! Hands a nested loop its rows a few at a time, so that it can be stopped.
//!
//! Such a join compares each batch with the whole of its other side before it gives up the thread,
//! and if few pairs match it has no output to be interrupted at.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::record_batch::RecordBatch;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, TryStreamExt, stream};

const ROWS_AT_A_TIME: usize = 256;

#[derive(Debug)]
pub struct PaceExec(pub Arc<dyn ExecutionPlan>);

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
        self.0.properties()
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        vec![&self.0]
    }

    fn with_new_children(
        self: Arc<Self>,
        children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Arc::new(PaceExec(children[0].clone())))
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
        let slices = |batch: RecordBatch| {
            let rows = batch.num_rows();
            let slice = move |at| batch.slice(at, ROWS_AT_A_TIME.min(rows - at));
            stream::iter((0..rows).step_by(ROWS_AT_A_TIME).map(slice)).then(|slice| async {
                tokio::task::yield_now().await;
                Result::Ok(slice)
            })
        };
        let paced = self.0.execute(partition, context)?.map_ok(slices).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), paced)))
    }
}
