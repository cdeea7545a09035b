//! The rules that complete DataFusion's physical plan.
//!
//! Its own rules move and drop sorts, limits and whole inputs for what it believes about order,
//! constants, uniqueness and statistics, and many of those beliefs are false. So only the rules
//! that are named here run, and none of them lets a belief decide an answer.

mod deal;
mod gather;
mod grouping;
pub mod join;
mod leading;
mod limits;
mod opaque;
mod parallel;
mod recursion;
mod requirements;
mod sieve;
pub mod spilling;
mod spread;

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::config::ConfigOptions;
use datafusion::execution::SessionStateBuilder;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::sanity_checker::SanityCheckPlan;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::prelude::SessionConfig;

pub use gather::GatherExec;
pub use leading::LeadingExec;
pub use opaque::OpaqueExec;
pub use recursion::recursion_name;
pub use sieve::{Sieve, passing, with_nulls};
pub use spilling::EXACT_CONSUMER;
pub use spread::SpreadExec;

pub type Operator = Arc<dyn ExecutionPlan>;

/// A planner with the settings and the rules that our plans rely on.
pub fn planner(mut config: SessionConfig) -> SessionStateBuilder {
    let options = config.options_mut();
    // These filters let a scan skip rows that a limit would drop; the gain is not measured. They are off since
    // our scans make no use of them. Turn them on once the scans take them. See journal/21.
    options.optimizer.enable_dynamic_filter_pushdown = false;
    options.optimizer.enable_join_dynamic_filter_pushdown = false;
    options.optimizer.enable_topk_dynamic_filter_pushdown = false;
    options.optimizer.enable_aggregate_dynamic_filter_pushdown = false;
    options.execution.skip_physical_aggregate_schema_check = true;
    SessionStateBuilder::new().with_config(config).with_physical_optimizer_rules(vec![
        Arc::new(FromTheLeaves("Recursion", recursion::complete)),
        Arc::new(FromTheLeaves("Limits", limits::stop_early)),
        Arc::new(FromTheLeaves("Grouping", grouping::replace)),
        Arc::new(FromTheLeaves("Requirements", requirements::meet)),
        Arc::new(EnsureCooperative::new()),
        Arc::new(SanityCheckPlan::new()),
        Arc::new(FromTheLeaves("Spilling", spilling::take_over)),
    ])
}

/// A rule that replaces each operator once, after its inputs.
#[derive(Debug)]
struct FromTheLeaves(&'static str, fn(Operator, &ConfigOptions) -> Result<Operator>);

impl PhysicalOptimizerRule for FromTheLeaves {
    fn optimize(&self, plan: Operator, config: &ConfigOptions) -> Result<Operator> {
        plan.transform_up(|operator| self.1(operator, config).map(Transformed::yes)).data()
    }

    fn name(&self) -> &str {
        self.0
    }

    fn schema_check(&self) -> bool {
        true
    }
}
