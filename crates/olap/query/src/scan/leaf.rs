//! The node of a physical plan that reads a table. Each partition streams the pieces that it was dealt.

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

use super::exec::Piece;

/// Fewer rows than this are not worth another thread.
const PARTITION_ROWS_MIN: usize = 64 << 10;

/// What is made of the pieces. It is displayed as its line of `EXPLAIN`.
pub trait Leaf: fmt::Display + Send + Sync + 'static {
    const NAME: &str;

    fn stream(
        &self,
        pieces: Vec<Piece>,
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
    partitions: Vec<Vec<Piece>>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl<L> LeafExec<L> {
    /// Each piece comes with as many rows as would take as long to scan.
    pub fn new(leaf: L, schema: SchemaRef, pieces: Vec<(Piece, usize)>, threads: usize) -> Self {
        let partitions = deal(pieces, threads);
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        LeafExec { leaf, partitions, properties, metrics: ExecutionPlanMetricsSet::new() }
    }
}

/// Each piece, of so many rows, goes to whoever has least. Neighbours, which a condition tends to select together,
/// so go to different partitions.
fn deal(pieces: Vec<(Piece, usize)>, threads: usize) -> Vec<Vec<Piece>> {
    let rows: usize = pieces.iter().map(|(_, rows)| rows).sum();
    let count = (rows / PARTITION_ROWS_MIN).min(threads).min(pieces.len()).max(1);
    let mut partitions = vec![(0, Vec::new()); count];
    for (piece, more) in pieces {
        let least = partitions.iter_mut().min_by_key(|(rows, _)| *rows);
        let (rows, own) = least.expect("there is at least one");
        *rows += more;
        own.push(piece);
    }
    partitions.into_iter().map(|(_, pieces)| pieces).collect()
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
