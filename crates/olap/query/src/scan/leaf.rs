//! The node of a physical plan that reads a table. Each partition streams the shares that it was dealt.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};

use super::exec::Share;

/// Fewer rows than this are not worth another thread.
const PARTITION_ROWS_MIN: usize = 64 << 10;

/// What is made of the shares. It is displayed as its line of `EXPLAIN`.
pub trait Leaf: fmt::Display + Send + Sync + 'static {
    const NAME: &str;

    fn stream(
        &self,
        shares: Vec<Share>,
        place: Place,
        context: &TaskContext,
    ) -> SendableRecordBatchStream;
}

/// Of one partition among its node's.
pub struct Place<'a> {
    pub partition: usize,
    pub partitions: usize,
    pub metrics: &'a ExecutionPlanMetricsSet,
}

pub struct LeafExec<L> {
    pub leaf: L,
    partitions: Vec<Vec<Share>>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl<L> LeafExec<L> {
    /// Each share comes with as many rows as would take as long to scan.
    pub fn new(leaf: L, schema: SchemaRef, shares: Vec<(Share, usize)>, threads: usize) -> Self {
        let partitions = deal(shares, threads);
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        LeafExec { leaf, partitions, properties, metrics: ExecutionPlanMetricsSet::new() }
    }
}

/// Each share, of so many rows, goes to whoever has least. Neighbours, which a condition tends to select together,
/// so go to different partitions.
fn deal(shares: Vec<(Share, usize)>, threads: usize) -> Vec<Vec<Share>> {
    let rows: usize = shares.iter().map(|(_, rows)| rows).sum();
    let count = (rows / PARTITION_ROWS_MIN).min(threads).min(shares.len()).max(1);
    let mut partitions = vec![(0, Vec::new()); count];
    for (share, more) in shares {
        let least = partitions.iter_mut().min_by_key(|(rows, _)| *rows);
        let (rows, own) = least.expect("there is at least one");
        *rows += more;
        own.push(share);
    }
    partitions.into_iter().map(|(_, shares)| shares).collect()
}

impl<L: Leaf> ExecutionPlan for LeafExec<L> {
    fn name(&self) -> &str {
        L::NAME
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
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
        let place = Place { partition, partitions: self.partitions.len(), metrics: &self.metrics };
        Ok(self.leaf.stream(self.partitions[partition].clone(), place, &context))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}

impl<L: Leaf> DisplayAs for LeafExec<L> {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        self.leaf.fmt(f)
    }
}

impl<L: Leaf> fmt::Debug for LeafExec<L> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.leaf.fmt(f)
    }
}
