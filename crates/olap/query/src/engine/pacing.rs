//! Lets a query be stopped in the middle of a batch that is much work.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;

use super::pace::{PaceExec, has_long_values};

/// The operators that hash or compare whole values.
const READING_VALUES: [&str; 6] = ["Aggregate", "Filter", "Join", "Repartition", "Sort", "Window"];

#[derive(Debug)]
pub struct PaceLongValues;

impl PhysicalOptimizerRule for PaceLongValues {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let wrap = |node: Arc<dyn ExecutionPlan>| {
            let reads_values = READING_VALUES.iter().any(|name| node.name().contains(name));
            let pace = |input: &Arc<dyn ExecutionPlan>| match reads_values
                && has_long_values(&input.schema())
            {
                true => Arc::new(PaceExec { input: input.clone() }) as _,
                false => input.clone(),
            };
            let inputs = node.children().into_iter().map(pace).collect();
            replace_children_if_necessary(node, inputs).map(Transformed::yes)
        };
        plan.transform_up(wrap).data()
    }

    fn name(&self) -> &str {
        "PaceLongValues"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
