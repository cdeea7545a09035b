//! The first phase of a parallel `GROUP BY`, in a table that is small enough to stay in a cache.
//!
//! A full table is sent on to the second phase and begun anew, so a group may come many times. If that
//! has hardly made the rows fewer, the next ones are sent on as they are.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::config::ConfigOptions;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::Operator;
use super::join::evaluate;
use super::opaque::no_claims;
use crate::totals::Groups;

/// A table is full with the groups of so many batches, or these bytes.
const BATCHES_MAX: usize = 16;
const BYTES_MAX: usize = 32 << 20;
/// After a table of hardly fewer groups than rows, so many times those rows are not grouped.
const UNGROUPED_FOR_EACH_ROW: usize = 16;

pub fn replace(operator: Operator, _: &ConfigOptions) -> Result<Operator> {
    let is_ours = |it: &&AggregateExec| {
        *it.mode() == AggregateMode::Partial
            && !it.group_expr().is_empty()
            && it.aggr_expr().iter().all(|aggregate| aggregate.groups_accumulator_supported())
    };
    let Some(partial) = operator.downcast_ref().filter(is_ours) else { return Ok(operator) };
    let (keys, aggregates) = (partial.group_expr().input_exprs(), partial.aggr_expr().to_vec());
    Ok(Arc::new(GroupingExec {
        grouping: Arc::new(Grouping { keys, aggregates, schema: operator.schema() }),
        input: partial.input().clone(),
        properties: no_claims(&operator),
        metrics: ExecutionPlanMetricsSet::new(),
    }))
}

#[derive(Debug)]
struct Grouping {
    keys: Vec<Arc<dyn PhysicalExpr>>,
    aggregates: Vec<Arc<AggregateFunctionExpr>>,
    /// The keys, and then the aggregates' states.
    schema: SchemaRef,
}

struct Table {
    groups: Groups,
    states: Vec<Box<dyn GroupsAccumulator>>,
    rows: usize,
}

impl Grouping {
    fn table(&self) -> Result<Table> {
        let keys = self.schema.project(&Vec::from_iter(0..self.keys.len()))?;
        let states = self.aggregates.iter().map(|it| it.create_groups_accumulator());
        Ok(Table {
            groups: Groups::new(keys.into())?,
            states: states.collect::<Result<_>>()?,
            rows: 0,
        })
    }
}

/// One partition's work.
struct Grouper {
    of: Arc<Grouping>,
    table: Table,
    groups_max: usize,
    rows_not_to_group: usize,
    memory: MemoryReservation,
}

impl Grouper {
    fn add(&mut self, batch: &RecordBatch) -> Result<Option<RecordBatch>> {
        let (Table { groups, states, rows }, of) = (&mut self.table, &self.of);
        let mut columns = evaluate(&of.keys, batch)?;
        let arguments = of.aggregates.iter().map(|it| evaluate(&it.expressions(), batch));
        if self.rows_not_to_group > 0 {
            self.rows_not_to_group = self.rows_not_to_group.saturating_sub(batch.num_rows());
            for (state, arguments) in states.iter().zip(arguments) {
                columns.extend(state.convert_to_state(&arguments?, None)?);
            }
            return self.batch(columns);
        }
        let mut numbers = vec![];
        groups.number(&columns, &mut numbers)?;
        for (state, arguments) in states.iter_mut().zip(arguments) {
            state.update_batch(&arguments?, &numbers, None, groups.count())?;
        }
        *rows += batch.num_rows();
        let bytes = groups.bytes() + states.iter().map(|state| state.size()).sum::<usize>();
        let is_full = groups.count() >= self.groups_max || bytes > BYTES_MAX;
        if is_full || self.memory.try_resize(bytes).is_err() { self.empty() } else { Ok(None) }
    }

    fn empty(&mut self) -> Result<Option<RecordBatch>> {
        if self.table.rows == 0 {
            return Ok(None);
        }
        let Table { groups, states, rows } = std::mem::replace(&mut self.table, self.of.table()?);
        self.memory.free();
        if groups.count() > rows - rows / 4 {
            self.rows_not_to_group = UNGROUPED_FOR_EACH_ROW * rows;
        }
        let mut columns = groups.into_keys()?;
        for mut state in states {
            columns.extend(state.state(EmitTo::All)?);
        }
        self.batch(columns)
    }

    fn batch(&self, columns: Vec<ArrayRef>) -> Result<Option<RecordBatch>> {
        Ok(Some(RecordBatch::try_new(self.of.schema.clone(), columns)?))
    }
}

#[derive(Clone, Debug)]
struct GroupingExec {
    grouping: Arc<Grouping>,
    input: Operator,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl DisplayAs for GroupingExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let keys = Vec::from_iter(self.grouping.keys.iter().map(ToString::to_string));
        write!(f, "{}: by=[{}]", self.name(), keys.join(", "))
    }
}

impl ExecutionPlan for GroupingExec {
    fn name(&self) -> &str {
        "PartialAggregateExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        let (input, metrics) = (children[0].clone(), ExecutionPlanMetricsSet::new());
        Ok(Arc::new(GroupingExec { input, metrics, ..GroupingExec::clone(&self) }))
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
        let batch_rows = context.session_config().batch_size();
        let mut grouper = Grouper {
            of: self.grouping.clone(),
            table: self.grouping.table()?,
            groups_max: BATCHES_MAX * batch_rows,
            rows_not_to_group: 0,
            memory: MemoryConsumer::new(self.name())
                .with_can_spill(true)
                .register(context.memory_pool()),
        };
        let baseline = BaselineMetrics::new(&self.metrics, partition);
        let group = move |batch: Option<Result<RecordBatch>>| {
            let _timer = baseline.elapsed_compute().timer();
            let groups = match batch {
                Some(batch) => grouper.add(&batch?)?,
                None => grouper.empty()?,
            };
            let rows = groups.as_ref().map_or(0, RecordBatch::num_rows);
            baseline.record_output(rows);
            let slice = move |at| Some(Ok(groups.as_ref()?.slice(at, batch_rows.min(rows - at))));
            Result::<_>::Ok(stream::iter((0..rows).step_by(batch_rows).filter_map(slice)))
        };
        let input = self.input.execute(partition, context)?.map(Some).chain(stream::iter([None]));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), input.map(group).try_flatten())))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
