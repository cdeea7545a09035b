//! Brings rows with equal keys into the same partition, for a window's sort.
//!
//! It reads all of its input first, as that sort would, so no partition ever waits for another's reader.

use std::fmt;
use std::sync::{Arc, Mutex};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt};

use super::Operator;
use super::join::evaluate;
use super::join::keys::dealt;
use super::parallel::{Once, for_each_thread, lock, side_by_side};
use super::spilling::Batches;
use super::spilling::room::Room;
use super::spilling::tape::Tape;

/// The sort needs about so many times its rows' bytes, and gets them as it takes the rows.
const COPIES: usize = 3;

type Keys = Vec<Arc<dyn PhysicalExpr>>;
type Tapes = Arc<[Mutex<Option<Tape>>]>;

#[derive(Debug)]
pub struct DealExec {
    input: Operator,
    keys: Keys,
    tapes: Once<Tapes>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl DealExec {
    pub fn over(input: Operator, keys: Keys, partitions: usize) -> Operator {
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::Hash(keys.clone(), partitions),
            EmissionType::Final,
            Boundedness::Bounded,
        ));
        let (tapes, metrics) = Default::default();
        Arc::new(DealExec { input, keys, tapes, properties, metrics })
    }

    fn partitions(&self) -> usize {
        self.properties.partitioning.partition_count()
    }
}

async fn deal(mut input: Batches, keys: Keys, tapes: Tapes) -> Result<()> {
    while let Some(batch) = input.try_next().await? {
        for part in dealt(&batch, &evaluate(&keys, &batch)?, tapes.len(), 0)? {
            let (number, rows) = part?;
            lock(&tapes[number])?.iter_mut().try_for_each(|tape| tape.push(rows.clone()))?;
        }
    }
    Ok(())
}

impl DisplayAs for DealExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name(), self.properties.partitioning)
    }
}

impl ExecutionPlan for DealExec {
    fn name(&self) -> &str {
        "RepartitionExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(DealExec::over(children[0].clone(), self.keys.clone(), self.partitions()))
    }

    fn reset_state(self: Arc<Self>) -> Result<Operator> {
        Ok(DealExec::over(self.input.clone(), self.keys.clone(), self.partitions()))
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
        let room = Room { context, partition, metrics: self.metrics.clone() };
        let (input, keys, count) = (self.input.clone(), self.keys.clone(), self.partitions());
        let tapes = self.tapes.ticket(count, async move {
            let tape = |_| Mutex::new(Some(Tape::new(&room, input.schema()).reserving(COPIES)));
            let (tapes, mut each) = (Tapes::from_iter((0..count).map(tape)), vec![]);
            for rows in for_each_thread(input, &room.context) {
                each.push(deal(rows, keys.clone(), tapes.clone()));
            }
            side_by_side(each).await.map(|_| tapes)
        })?;
        let own = async move {
            let own = lock(&tapes.await.map_err(DataFusionError::Shared)?[partition])?.take();
            own.map(Tape::into_batches)
                .ok_or_else(|| internal_datafusion_err!("rows were read twice"))
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), own.try_flatten_stream().boxed())))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
