//! The node of a physical plan that reads a table. Each partition reads the pieces that it was dealt,
//! and then those that the others have not come to.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, future};

use super::TableScan;
use super::exec::OPEN_AHEAD;

/// Fewer rows than this are not worth another thread.
const PARTITION_ROWS_MIN: usize = 64 << 10;

/// What is made of the pieces. It is displayed as its line of `EXPLAIN`.
pub trait Leaf: fmt::Display + Send + Sync + 'static {
    const NAME: &str;
    type Piece: Clone + Send + Sync;
    /// What the partitions share while they run.
    type Shared: Default + Send + Sync;

    fn scanned(&self) -> &TableScan;

    fn stream(
        &self,
        pieces: Pieces<Self::Piece>,
        place: Place<Self::Shared>,
        context: &TaskContext,
    ) -> SendableRecordBatchStream;
}

/// Of one partition among its node's.
pub struct Place<'a, S> {
    pub partition: usize,
    pub partitions: usize,
    pub shared: &'a Arc<S>,
    pub metrics: &'a ExecutionPlanMetricsSet,
}

/// What one partition was dealt.
struct Hand<P> {
    /// Each with whether some partition has taken it.
    pieces: Vec<(P, AtomicBool)>,
    is_begun: AtomicBool,
}

impl<P> FromIterator<P> for Hand<P> {
    fn from_iter<I: IntoIterator<Item = P>>(pieces: I) -> Self {
        let pieces = pieces.into_iter().map(|piece| (piece, false.into())).collect();
        Hand { pieces, is_begun: false.into() }
    }
}

/// Those that one partition may take.
pub struct Pieces<P> {
    hands: Arc<[Hand<P>]>,
    own: usize,
}

impl<P: Clone + Send + Sync + 'static> Pieces<P> {
    /// For a reader that has them to itself.
    pub fn of(pieces: impl IntoIterator<Item = P>) -> Self {
        Pieces { hands: [Hand::from_iter(pieces)].into(), own: 0 }
    }

    /// It opens its own ahead, and takes each only when it comes to it. Then it takes the others', from their ends.
    pub fn opened<F: Future<Output: Send> + Send + 'static>(
        self,
        open: impl Fn(P) -> F + Clone + Send + 'static,
    ) -> BoxStream<'static, F::Output> {
        let Pieces { hands, own } = self;
        let (all, open_ahead, count) = (hands.clone(), open.clone(), hands.len());
        let ahead = stream::iter(0..hands[own].pieces.len())
            .map(move |at| open_ahead(all[own].pieces[at].0.clone()).map(move |it| (at, it)))
            .buffered(OPEN_AHEAD);
        let all = hands.clone();
        let take = move |hand: usize, at: usize| {
            let (piece, is_taken) = &all[hand].pieces[at];
            (!is_taken.swap(true, Relaxed)).then(|| piece.clone())
        };
        let take_own = take.clone();
        let first = ahead.filter_map(move |(at, it)| future::ready(take_own(own, at).map(|_| it)));
        let stolen = (1..count).map(move |step| (own + step) % count).flat_map(move |hand| {
            let take = take.clone();
            (0..hands[hand].pieces.len()).rev().filter_map(move |at| take(hand, at))
        });
        first.chain(stream::iter(stolen).then(open)).boxed()
    }
}

pub struct LeafExec<L: Leaf> {
    leaf: Arc<L>,
    partitions: Arc<[Hand<L::Piece>]>,
    shared: Arc<L::Shared>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl<L: Leaf> LeafExec<L> {
    /// Each piece comes with as many rows as would take as long to scan.
    pub fn new(leaf: L, schema: SchemaRef, pieces: Vec<(L::Piece, usize)>, threads: usize) -> Self {
        let partitions = deal(pieces, threads);
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        let (shared, metrics) = Default::default();
        LeafExec { leaf: leaf.into(), partitions, shared, properties, metrics }
    }

    pub fn scanned(&self) -> &TableScan {
        self.leaf.scanned()
    }
}

/// Each piece, of so many rows, goes to whoever has least. Neighbours, which a condition tends to select together,
/// so go to different partitions.
fn deal<P: Clone>(pieces: Vec<(P, usize)>, threads: usize) -> Arc<[Hand<P>]> {
    let rows: usize = pieces.iter().map(|(_, rows)| rows).sum();
    let count = (rows / PARTITION_ROWS_MIN).min(threads).min(pieces.len()).max(1);
    let mut partitions = vec![(0, Vec::new()); count];
    for (piece, more) in pieces {
        let least = partitions.iter_mut().min_by_key(|(rows, _)| *rows);
        let (rows, own) = least.expect("there is at least one");
        *rows += more;
        own.push(piece);
    }
    partitions.into_iter().map(|(_, pieces)| Hand::from_iter(pieces)).collect()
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

    fn reset_state(self: Arc<Self>) -> Result<Arc<dyn ExecutionPlan>> {
        let anew =
            |hand: &Hand<L::Piece>| hand.pieces.iter().map(|(piece, _)| piece.clone()).collect();
        Ok(Arc::new(LeafExec {
            leaf: self.leaf.clone(),
            partitions: self.partitions.iter().map(anew).collect(),
            shared: Arc::default(),
            properties: self.properties.clone(),
            metrics: self.metrics.clone(),
        }))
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
        let (partitions, shared) = (self.partitions.len(), &self.shared);
        let place = Place { partition, partitions, shared, metrics: &self.metrics };
        if self.partitions[partition].is_begun.swap(true, Relaxed) {
            return internal_err!("a scan was run twice");
        }
        let pieces = Pieces { hands: self.partitions.clone(), own: partition };
        Ok(self.leaf.stream(pieces, place, &context))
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
