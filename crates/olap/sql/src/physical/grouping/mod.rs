//! Every `GROUP BY` that has keys.
//!
//! Each thread first groups its own rows, in a table that is small enough to stay in a cache. A full table
//! goes to the [`buckets`] and is begun anew. If that has hardly made the rows fewer, the next ones go
//! there as they are. A lone thread keeps its table for as long as it has the memory.

mod buckets;
mod table;

use std::fmt;
use std::sync::{Arc, Mutex};

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::EquivalenceProperties;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, Partitioning,
    PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use super::Operator;
use super::parallel::{Once, for_each_thread, side_by_side};
use super::spilling::Batches;
use super::spilling::room::Room;
use crate::legend::{aggregate, defined, listed};
use buckets::Buckets;
use table::{Grouping, Table};

/// A table is full with the groups of so many batches, or when it needs these bytes.
const BATCHES_MAX: usize = 16;
const BYTES_MAX: usize = 64 << 20;
/// After a table of hardly fewer groups than rows, so many times those rows are not grouped.
const UNGROUPED_FOR_EACH_ROW: usize = 16;

/// Takes the place of the two phases that DataFusion plans.
pub fn replace(operator: Operator, config: &ConfigOptions) -> Result<Operator> {
    let first =
        operator.downcast_ref().and_then(|last: &AggregateExec| last.input().downcast_ref());
    let is_ours =
        |it: &&AggregateExec| *it.mode() == AggregateMode::Partial && !it.group_expr().is_empty();
    let Some(first) = first.filter(is_ours) else { return Ok(operator) };
    let aggregates = first.aggr_expr().iter().map(|it| Ok((it.clone(), it.state_fields()?.len())));
    let grouping = Grouping {
        keys: first.group_expr().input_exprs(),
        aggregates: aggregates.collect::<Result<_>>()?,
        states: first.schema(),
        results: operator.schema(),
    };
    Ok(GroupingExec::over(first.input(), grouping.into(), config.execution.target_partitions))
}

/// Gives the results itself if it is alone, and has needed no buckets.
async fn group(
    mut input: Batches,
    of: Arc<Grouping>,
    (buckets, room): (Arc<Buckets>, Room),
    is_alone: bool,
) -> Result<Option<Batches>> {
    let (mut table, memory) = (Table::new(&of)?, room.reservation());
    let (mut rows_not_to_group, mut has_all) = (0usize, is_alone);
    while let Some(rows) = input.try_next().await? {
        if rows_not_to_group > 0 {
            rows_not_to_group = rows_not_to_group.saturating_sub(rows.num_rows());
            buckets.add(&table.ungrouped(&rows)?)?;
            continue;
        }
        table.add(&rows)?;
        let bytes = table.bytes_needed();
        let is_full = table.groups() >= BATCHES_MAX * buckets.batch_rows() || bytes > BYTES_MAX;
        if is_full && !is_alone || memory.try_resize(bytes).is_err() {
            if table.groups() > table.rows - table.rows / 4 {
                rows_not_to_group = UNGROUPED_FOR_EACH_ROW * table.rows;
            }
            buckets.add(&std::mem::replace(&mut table, Table::new(&of)?).into_states()?)?;
            memory.free();
            has_all = false;
        }
    }
    if has_all {
        return buckets.give(table, memory).map(Some);
    } else if table.rows > 0 {
        buckets.add_last(table.into_states()?)?;
    }
    Ok(None)
}

#[derive(Debug)]
struct GroupingExec {
    grouping: Arc<Grouping>,
    input: Operator,
    threads: usize,
    /// The partitions take these in turn.
    results: Once<Arc<Mutex<Vec<Batches>>>>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl GroupingExec {
    fn over(input: &Operator, grouping: Arc<Grouping>, threads: usize) -> Operator {
        let is_split = input.output_partitioning().partition_count() > 1;
        let properties = Arc::new(PlanProperties::new(
            EquivalenceProperties::new(grouping.results.clone()),
            Partitioning::UnknownPartitioning(if is_split { threads } else { 1 }),
            EmissionType::Final,
            Boundedness::Bounded,
        ));
        let ((results, metrics), input) = (Default::default(), input.clone());
        Arc::new(GroupingExec { grouping, input, threads, results, properties, metrics })
    }
}

impl DisplayAs for GroupingExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let Grouping { keys, aggregates, results, .. } = &*self.grouping;
        let keys = keys.iter().zip(results.fields()).map(|(key, it)| defined(&**key, it.name()));
        let aggregates = aggregates.iter().map(|(it, _)| aggregate(it));
        write!(f, "{}: by=[{}], aggr=[{}]", self.name(), listed(keys), listed(aggregates))
    }
}

impl ExecutionPlan for GroupingExec {
    fn name(&self) -> &str {
        "HashAggregateExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(GroupingExec::over(&children[0], self.grouping.clone(), self.threads))
    }

    fn reset_state(self: Arc<Self>) -> Result<Operator> {
        Ok(GroupingExec::over(&self.input, self.grouping.clone(), self.threads))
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
        let (input, of, own_room) = (self.input.clone(), self.grouping.clone(), room.clone());
        let group_all = async move {
            let buckets = Arc::new(Buckets::new(of.clone(), own_room.clone(), 0));
            let (inputs, mut each) = (for_each_thread(input, &own_room.context), vec![]);
            let is_alone = inputs.len() == 1;
            for rows in inputs {
                each.push(group(rows, of.clone(), (buckets.clone(), own_room.clone()), is_alone));
            }
            let whole = side_by_side(each).await?.pop().flatten();
            Ok(Arc::new(Mutex::new(whole.map_or_else(|| buckets.finish(), |it| Ok(vec![it]))?)))
        };
        let results =
            self.results.ticket(self.properties.partitioning.partition_count(), group_all)?;
        let in_turn = |all: Arc<Mutex<Vec<Batches>>>| {
            stream::iter(std::iter::from_fn(move || all.lock().expect("popping cannot fail").pop()))
                .flatten()
        };
        let batches = results.map_ok(in_turn).map_err(DataFusionError::Shared).try_flatten_stream();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), room.counting(batches.boxed()))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
