//! Every join. One side is *held* in a table that all threads share, and the other is *streamed* past it.
//!
//! The streamed side starts only when the table is whole, so its scans find the join's [`Sieve`]s
//! filled. Without keys, all held rows are in one chain, which makes it a nested loop. A held side that does not
//! fit in memory is [`split`].

mod bounds;
mod gather;
pub(super) mod keys;
mod probe;
mod split;
mod table;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, Distribution, ExecutionPlan, ExecutionPlanProperties,
    InputDistributionRequirements, Partitioning, PhysicalExpr, PlanProperties,
};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};

use super::parallel::Once;
use super::spilling::Batches;
use super::spilling::room::Room;
use super::{Operator, Sieve};
pub use bounds::Bounds;
use probe::{Probe, lone_rows};
use split::{Held, Joining};
use table::Table;

type Expression = Arc<dyn PhysicalExpr>;

#[derive(Debug)]
pub struct Join {
    pub held_keys: Vec<Expression>,
    pub streamed_keys: Vec<Expression>,
    /// For each key, whether a null equals a null.
    pub matches_nulls: Vec<bool>,
    /// Each is filled from the key with this number.
    pub sieves: Vec<(usize, Arc<Sieve>)>,
    pub bounds: Option<Bounds>,
    pub filter: Option<PairFilter>,
    pub gives_pairs: bool,
    pub lone_held: Lone,
    pub lone_streamed: Lone,
    pub schema: SchemaRef,
    pub columns: Vec<Origin>,
}

/// What two rows must meet to match, besides having equal keys.
#[derive(Debug)]
pub struct PairFilter {
    pub schema: SchemaRef,
    pub columns: Vec<Origin>,
    pub condition: Expression,
}

/// When a row is given by itself, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lone {
    Never,
    Matched,
    Unmatched,
    Always,
}

#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Held(usize),
    Streamed(usize),
    /// Whether a lone row has a match.
    Mark,
}

type Joined = BoxStream<'static, Result<Option<RecordBatch>>>;

#[derive(Debug)]
pub struct JoinExec {
    join: Arc<Join>,
    held: Operator,
    streamed: Operator,
    table: Once<Held>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl JoinExec {
    pub fn over(join: Arc<Join>, inputs: &[Operator]) -> Operator {
        let (held, streamed) = (inputs[0].clone(), inputs[1].clone());
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(join.schema.clone()),
            Partitioning::UnknownPartitioning(streamed.output_partitioning().partition_count()),
            streamed.pipeline_behavior(),
            streamed.boundedness(),
        ));
        let (table, metrics) = Default::default();
        Arc::new(JoinExec { join, held, streamed, table, properties, metrics })
    }
}

pub(super) fn evaluate(keys: &[Expression], batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    keys.iter().map(|key| key.evaluate(batch)?.into_array(batch.num_rows())).collect()
}

fn joined(join: Arc<Join>, table: Arc<Table>, input: Batches, batch_rows: usize) -> Joined {
    let both = (join.clone(), table.clone());
    let probe = move |batch| Probe::new(both.0.clone(), both.1.clone(), batch, batch_rows);
    let matches = input.map(move |batch| probe(batch?).map(stream::iter)).try_flatten();
    let rest = async move {
        let is_last = table.partitions_left.fetch_sub(1, AcqRel) == 1;
        let count = if is_last { table.is_matched.len() } else { 0 };
        stream::iter((0..count).step_by(batch_rows).map(move |first| {
            let rows = batch_rows.min(count - first);
            let marks = table.is_matched[first..][..rows].iter().map(|mark| mark.load(Relaxed));
            lone_rows(&join, true, &table.rows.slice(first, rows), marks.collect())
        }))
    };
    matches.chain(rest.flatten_stream()).boxed()
}

impl DisplayAs for JoinExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let Join { held_keys, streamed_keys, lone_held, lone_streamed, filter, .. } = &*self.join;
        let keys = held_keys.iter().zip(streamed_keys).map(|(a, b)| format!("{a} = {b}"));
        write!(f, "JoinExec: on=[{}]", Vec::from_iter(keys).join(", "))?;
        filter.iter().try_for_each(|filter| write!(f, ", filter={}", filter.condition))?;
        let mut lone = [("held", lone_held), ("streamed", lone_streamed)].into_iter();
        lone.try_for_each(|(side, lone)| match lone {
            Lone::Never => Ok(()),
            _ => write!(f, ", {side}={lone:?}"),
        })
    }
}

impl ExecutionPlan for JoinExec {
    fn name(&self) -> &str {
        "JoinExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.held, &self.streamed]
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        use Distribution::*;
        InputDistributionRequirements::new(vec![SinglePartition, UnspecifiedDistribution])
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(JoinExec::over(self.join.clone(), &children))
    }

    fn reset_state(self: Arc<Self>) -> Result<Operator> {
        Ok(JoinExec::over(self.join.clone(), &[self.held.clone(), self.streamed.clone()]))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Expression) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let room = Room { context: context.clone(), partition, metrics: self.metrics.clone() };
        let schemas = [self.held.schema(), self.streamed.schema()];
        let joining = Joining { join: self.join.clone(), schemas, room: room.clone(), splits: 0 };
        let (count, streamed) =
            (self.properties.partitioning.partition_count(), self.streamed.clone());
        let (holder, held) = (joining.clone(), self.held.clone());
        let held = self.table.ticket(count, async move {
            let input = held.execute(0, holder.room.context.clone())?;
            holder.hold(input.boxed(), count).await
        })?;
        let start = async move {
            let held = match held.await {
                // As with an empty held side: if one side has no rows, the other's error does not count.
                Err(error) if matches!(joining.join.lone_held, Lone::Never | Lone::Matched) => {
                    let fail = move |batch: Result<RecordBatch>| match batch?.num_rows() {
                        0 => Ok(None),
                        _ => Err(DataFusionError::Shared(error.clone())),
                    };
                    return Ok(streamed.execute(partition, context)?.map(fail).boxed());
                }
                held => held.map_err(DataFusionError::Shared)?,
            };
            if matches!(&held, Held::Whole(table) if table.rows.num_rows() == 0)
                && matches!(joining.join.lone_streamed, Lone::Never | Lone::Matched)
            {
                return Ok(stream::empty().boxed());
            }
            joining.stream(held, streamed.execute(partition, context)?.boxed()).await
        };
        let batches = start.try_flatten_stream().try_filter_map(|batch| async {
            tokio::task::coop::consume_budget().await;
            Ok(batch)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), room.counting(batches.boxed()))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
