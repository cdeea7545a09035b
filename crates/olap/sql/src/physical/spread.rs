//! Hands the batches of one thread to many, each to whichever asks next.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PhysicalExpr, PlanProperties,
    execute_stream,
};
use futures::{StreamExt, TryFutureExt, stream};
use tokio::sync::Mutex;

use super::Operator;
use super::opaque::no_claims;
use super::parallel::Once;
use super::spilling::Batches;

#[derive(Debug)]
pub struct SpreadExec {
    input: Operator,
    rows: Once<Arc<Mutex<Batches>>>,
    properties: Arc<PlanProperties>,
}

impl SpreadExec {
    pub fn over(input: Operator, partitions: usize) -> Operator {
        let properties = PlanProperties::clone(&no_claims(&input))
            .with_partitioning(Partitioning::UnknownPartitioning(partitions));
        Arc::new(SpreadExec { input, rows: Once::default(), properties: properties.into() })
    }

    fn partitions(&self) -> usize {
        self.properties.partitioning.partition_count()
    }
}

impl DisplayAs for SpreadExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for SpreadExec {
    fn name(&self) -> &str {
        "SpreadExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(SpreadExec::over(children[0].clone(), self.partitions()))
    }

    fn reset_state(self: Arc<Self>) -> Result<Operator> {
        Ok(SpreadExec::over(self.input.clone(), self.partitions()))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = self.input.clone();
        let begin =
            async { Ok(Arc::new(Mutex::new(execute_stream(input, context)?.fuse().boxed()))) };
        let in_turn = |rows| {
            stream::unfold(rows, async |rows: Arc<Mutex<Batches>>| {
                let next = rows.lock().await.next().await?;
                // Or the task that the lock has just woken would wait for this thread.
                tokio::task::yield_now().await;
                Some((next, rows))
            })
        };
        let rows = self.rows.ticket(self.partitions(), begin)?;
        let own = rows.map_ok(in_turn).map_err(DataFusionError::Shared).try_flatten_stream();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), own)))
    }
}
