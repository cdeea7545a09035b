//! Lets a query be stopped in the middle of a join, or of a batch that is much work.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;

use super::pace::{PaceExec, has_long_values};

/// A nested loop compares each batch with the whole of its other side before it gives up the thread,
/// and if few pairs match it has no output to be interrupted at.
const LOOP_ROWS_MAX: usize = 256;
/// The operators that hash or compare whole values.
const READING_VALUES: [&str; 6] = ["Aggregate", "Filter", "Join", "Repartition", "Sort", "Window"];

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
            let is_loop = node.name() == "NestedLoopJoinExec";
            let reads_values = READING_VALUES.iter().any(|name| node.name().contains(name));
            let pace = |(place, input): (usize, &Arc<dyn ExecutionPlan>)| match place {
                1 if is_loop => {
                    Arc::new(PaceExec { input: input.clone(), rows_max: LOOP_ROWS_MAX }) as _
                }
                _ if reads_values && has_long_values(&input.schema()) => {
                    Arc::new(PaceExec { input: input.clone(), rows_max: usize::MAX }) as _
                }
                _ => input.clone(),
            };
            let inputs = node.children().into_iter().enumerate().map(pace).collect();
            node = replace_children_if_necessary(node, inputs)?;
            Ok(match node.name().contains("Join") {
                true => Transformed::yes(Arc::new(CooperativeExec::new(node)) as _),
                false => Transformed::yes(node),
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
