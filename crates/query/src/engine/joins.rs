//! Lets a query be stopped in the middle of a join.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;

use super::pace::PaceExec;

/// DataFusion gives up a thread only after reading so many batches from a table. A join can make
/// rows without end from a few, and would neither be cancelled nor let another query run.
#[derive(Debug)]
pub struct YieldAfterJoins;

impl PhysicalOptimizerRule for YieldAfterJoins {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let wrap = |mut node: Arc<dyn ExecutionPlan>| {
            if let ("NestedLoopJoinExec", &[whole, streamed]) = (node.name(), &node.children()[..])
            {
                let inputs = vec![whole.clone(), Arc::new(PaceExec(streamed.clone())) as _];
                node = replace_children_if_necessary(node, inputs)?;
            }
            Ok(match node.name().contains("Join") {
                true => Transformed::yes(Arc::new(CooperativeExec::new(node)) as _),
                false => Transformed::no(node),
            })
        };
        plan.transform_up(wrap).data()
    }

    fn name(&self) -> &str {
        "YieldAfterJoins"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
