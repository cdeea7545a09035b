//! DataFusion, as this node runs it: within bounds, and always ready to stop.

use std::path::Path;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::execution::runtime_env::RuntimeEnvBuilder;
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::prelude::SessionConfig;
use node::config::QueryConfig;

use crate::pace::PaceExec;

pub fn engine(limits: &QueryConfig, spill: &Path) -> Result<SessionState> {
    let runtime = RuntimeEnvBuilder::new()
        .with_memory_limit(limits.memory_bytes as usize, 1.0)
        .with_temp_file_path(spill)
        .with_max_temp_directory_size(limits.spill_bytes)
        .build_arc()?;
    let state = SessionStateBuilder::new()
        .with_config(sql::configure(SessionConfig::new()))
        .with_runtime_env(runtime)
        .with_physical_optimizer_rule(Arc::new(YieldAfterJoins));
    Ok(state.build())
}

/// DataFusion gives up a thread only after reading so many batches from a table. A join can make
/// rows without end from a few, and would neither be cancelled nor let another query run.
#[derive(Debug)]
struct YieldAfterJoins;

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
