//! A recursive `UNION` as a `UNION ALL` of two terms that drop the rows which either has given.
//!
//! DataFusion's own supposes that new rows are numbered in their order. Those whose hashes collide
//! are not, and it then loses others.

use std::fmt;
use std::sync::{Arc, Mutex};

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, Distribution, ExecutionPlan, InputDistributionRequirements,
    PhysicalExpr, PlanProperties,
};
use futures::StreamExt;

use super::Operator;
use super::opaque::no_claims;

pub fn remove_duplicates(operator: Operator, _: &ConfigOptions) -> Result<Operator> {
    let query = operator.downcast_ref::<RecursiveQueryExec>();
    let Some(query) = query.filter(|query| query.is_distinct()) else { return Ok(operator) };
    let seen = Arc::default();
    let first = UnseenExec::over(query.static_term().clone(), Arc::clone(&seen), true);
    let step = UnseenExec::over(query.recursive_term().clone(), seen, false);
    let name = query.name().to_owned();
    Ok(Arc::new(RecursiveQueryExec::try_new(name, operator.schema(), first, step, false)?))
}

struct Seen {
    rows: Box<dyn GroupValues>,
    memory: MemoryReservation,
}

impl Seen {
    /// Those of its rows that are new, each once.
    fn add(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (known, mut numbers) = (self.rows.len(), vec![]);
        self.rows.intern(batch.columns(), &mut numbers)?;
        self.memory.try_resize(self.rows.size())?;
        let mut unsent = vec![true; self.rows.len() - known];
        let is_new = |number: usize| number >= known && std::mem::take(&mut unsent[number - known]);
        let new = BooleanArray::from(numbers.into_iter().map(is_new).collect::<Vec<_>>());
        Ok(filter_record_batch(batch, &new)?)
    }
}

struct UnseenExec {
    input: Operator,
    properties: Arc<PlanProperties>,
    seen: Arc<Mutex<Option<Seen>>>,
    /// The first term starts afresh, since a recursion inside another is run in each round.
    is_first: bool,
}

impl UnseenExec {
    fn over(input: Operator, seen: Arc<Mutex<Option<Seen>>>, is_first: bool) -> Operator {
        Arc::new(UnseenExec { properties: no_claims(&input), input, seen, is_first })
    }
}

impl DisplayAs for UnseenExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for UnseenExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for UnseenExec {
    fn name(&self) -> &str {
        "UnseenExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(UnseenExec::over(children[0].clone(), self.seen.clone(), self.is_first))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        InputDistributionRequirements::new(vec![Distribution::SinglePartition])
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (seen, lost) =
            (self.seen.clone(), || internal_datafusion_err!("a recursion has no rows"));
        if self.is_first {
            let memory = MemoryConsumer::new("rows of a recursion").register(context.memory_pool());
            let rows = new_group_values(self.schema(), &GroupOrdering::None)?;
            *seen.lock().map_err(|_| lost())? = Some(Seen { rows, memory });
        }
        let unseen = move |batch: Result<RecordBatch>| {
            seen.lock().map_err(|_| lost())?.as_mut().ok_or_else(lost)?.add(&batch?)
        };
        let batches = self.input.execute(partition, context)?.map(unseen);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
