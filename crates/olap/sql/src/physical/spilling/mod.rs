//! Sorts and windows, within whatever memory there is.
//!
//! DataFusion plans these operators, and its plan says what they need of their inputs. The last rule
//! then has our code run them.

mod merge;
mod order;
pub mod room;
mod sort;
pub mod tape;
pub mod window;

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::WindowAggExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::StreamExt;
use futures::stream::BoxStream;

use super::Operator;
pub use room::EXACT_CONSUMER;
use room::Room;

pub type Batches = BoxStream<'static, Result<RecordBatch>>;
type Expr = Arc<dyn PhysicalExpr>;

pub fn take_over(operator: Operator, _: &ConfigOptions) -> Result<Operator> {
    let is_ours = operator.is::<SortExec>()
        || operator.is::<SortPreservingMergeExec>()
        || operator.is::<WindowAggExec>();
    Ok(if is_ours { SpillingExec::of(operator) } else { operator })
}

fn evaluate(exprs: &[Expr], batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    exprs.iter().map(|expr| expr.evaluate(batch)?.into_array(batch.num_rows())).collect()
}

#[derive(Debug)]
struct SpillingExec {
    planned: Operator,
    metrics: ExecutionPlanMetricsSet,
}

impl SpillingExec {
    fn of(planned: Operator) -> Operator {
        Arc::new(SpillingExec { planned, metrics: Default::default() })
    }
}

impl DisplayAs for SpillingExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.planned.fmt_as(format, f)
    }
}

impl ExecutionPlan for SpillingExec {
    fn name(&self) -> &str {
        self.planned.name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.planned.properties()
    }

    fn children(&self) -> Vec<&Operator> {
        self.planned.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        replace_children_if_necessary(self.planned.clone(), children).map(SpillingExec::of)
    }

    fn reset_state(self: Arc<Self>) -> Result<Operator> {
        self.planned.clone().reset_state().map(SpillingExec::of)
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.planned.apply_expressions(visit)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        let mut all = self.metrics.clone_inner();
        self.planned.metrics()?.iter().for_each(|metric| all.push(metric.clone()));
        Some(all)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let room = Room { context, partition, metrics: self.metrics.clone() };
        let batches = room.counting(match &self.planned {
            it if let Some(sort) = it.downcast_ref() => sort::run(sort, room.clone())?,
            it if let Some(merge) = it.downcast_ref() => merge::run(merge, room.clone())?,
            it if let Some(window) = it.downcast_ref() => window::run(window, room.clone())?,
            other => return internal_err!("{} is not ours to run", other.name()),
        });
        // After each batch. If it were before, a long chain of these would use the budget up on the way to its scan.
        let batches = batches.then(|batch| async {
            tokio::task::coop::consume_budget().await;
            batch
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
