//! Gives the rows of a fragment for each share once: from that share's node, or else from this one.
//!
//! Another node's rows are held back until all of them have come. If they are late, the share is begun
//! here too, and whichever is ready first counts. So it need not be known whether that node is dead,
//! frozen, behind or busy. Its errors are never the answer: what fails there is tried here.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricBuilder, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PhysicalExpr, PlanProperties,
    execute_stream,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout_at};

use super::Operator;
use super::spilling::Batches;
use super::spilling::room::Room;
use super::spilling::tape::Tape;
use crate::error::external;
use crate::scatter::Gathering;
use crate::{Session, Share};

/// Another node may take twice as long as this one did, and at least this much longer.
const PATIENCE_MIN: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct GatherExec {
    of: Arc<Gathering>,
    session: Arc<Session>,
    own: Operator,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl GatherExec {
    pub fn over(
        own: Operator,
        of: Arc<Gathering>,
        schema: SchemaRef,
        session: Arc<Session>,
    ) -> Operator {
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(schema),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        ));
        Arc::new(GatherExec { of, session, own, properties, metrics: Default::default() })
    }

    async fn receive(self, share: Share, room: Room) -> Result<Tape> {
        let mut batches = self.of.helpers.ask(self.of.errand.clone(), share);
        let mut tape = Tape::new(&room, self.schema());
        while let Some(batch) = batches.try_next().await.map_err(external)? {
            tape.push(renamed(batch, self.schema())?)?;
        }
        Ok(tape)
    }

    /// Returns once it has its first rows, which for most fragments is when it has all.
    async fn compute(&self, share: &Share, context: Arc<TaskContext>) -> Result<Batches> {
        let planner = self.of.helpers.planner(context.session_config().target_partitions());
        let plan = self.of.fragment.plan(share, &self.session).map_err(external)?;
        let plan = plan.physical(planner).await.map_err(external)?;
        let mut batches = execute_stream(plan, context)?.fuse();
        let first = batches.try_next().await?;
        Ok(stream::iter(first.map(Ok)).chain(batches).boxed())
    }

    async fn settle(
        self,
        (share, asked): (Share, SpawnedTask<Result<Tape>>),
        due: Instant,
        context: Arc<TaskContext>,
    ) -> Result<Batches> {
        let count = |name| MetricBuilder::new(&self.metrics).counter(name, 0).add(1);
        let mut received = Box::pin(async { asked.await.ok()?.ok() });
        let computed = self.compute(&share, context).inspect_ok(|_| {
            count("shares_taken_back");
            self.of.helpers.note_taken_back();
        });
        let tape = match timeout_at(due, &mut received).await {
            Ok(Some(tape)) => tape,
            Ok(None) => return computed.await,
            Err(_) => tokio::select! {
                Some(tape) = received => tape,
                rows = computed => return rows,
            },
        };
        count("shares_received");
        Ok(tape.into_batches())
    }
}

/// It fails if their types differ.
fn renamed(batch: RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema, batch.columns().to_vec(), &options)?)
}

impl DisplayAs for GatherExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: nodes={}", self.name(), self.of.own.present.len())
    }
}

impl ExecutionPlan for GatherExec {
    fn name(&self) -> &str {
        "GatherExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.own]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        let (own, metrics) = (children[0].clone(), Default::default());
        Ok(Arc::new(GatherExec { own, metrics, ..GatherExec::clone(&self) }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let room = Room { context: context.clone(), partition: 0, metrics: self.metrics.clone() };
        let ask = |share: Share| {
            (share.clone(), SpawnedTask::spawn(self.clone().receive(share, room.clone())))
        };
        let (asked, began) = (Vec::from_iter(self.of.own.others().map(ask)), Instant::now());
        let own = execute_stream(self.own.clone(), context.clone())?;
        let (gather, schema, mut due) = (self.clone(), self.schema(), None);
        // One at a time, so that taking shares back needs no more memory than this node's own did.
        let others = stream::iter(asked).then(move |asked| {
            let due = due.get_or_insert(Instant::now() + began.elapsed().max(PATIENCE_MIN));
            gather.clone().settle(asked, *due, context.clone())
        });
        let all = own.chain(others.try_flatten()).map(move |it| renamed(it?, schema.clone()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), room.counting(all.boxed()))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
