//! A recursive `UNION` as a `UNION ALL` of two terms that drop the rows which either has given.
//!
//! DataFusion's own supposes that new rows are numbered in their order. Those whose hashes collide
//! are not, and it then loses others.
//!
//! A recursion that PostgreSQL would stop at a limit may be read whole here, as the held side of a
//! join is. Nothing tells whether it has an end of its own, so it is given a bound. That counts from the
//! last time that it found something new in its tables, which it cannot do for ever.

use std::fmt;
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::work_table::WorkTableExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, Distribution, ExecutionPlan, InputDistributionRequirements,
    PhysicalExpr, PlanProperties,
};
use futures::{StreamExt, stream};

use super::Operator;
use super::opaque::no_claims;
use crate::error::external;

const BOUNDED: &str = " bounded";

/// It must pass its rounds or its rows, and its time.
const ROUNDS_OVER_TABLES_MAX: usize = 1000;
/// More than the rows of two batches, which joins may save up before a limit sees any.
const ROUNDS_MAX: usize = 20_000;
/// One that surely has no end is the side of a join that is read bit by bit. It may still take a whole
/// batch of matches, however far apart they are.
const ENDLESS_ROUNDS_MAX: usize = 250_000;
const ROWS_MAX: usize = 10_000_000;
const TIME_MAX: Duration = Duration::from_secs(2);

/// DataFusion passes on only a recursion's name. So that says whether it has a bound, and then the
/// places of the columns that can have only so many values.
pub fn recursion_name(name: &str, finite: Option<Vec<usize>>) -> String {
    let name = name.split_once(BOUNDED).map_or(name, |(own, _)| own);
    let Some(places) = finite else { return name.to_owned() };
    places.iter().fold(name.to_owned() + BOUNDED, |name, place| format!("{name} {place}"))
}

pub fn complete(operator: Operator, _: &ConfigOptions) -> Result<Operator> {
    let Some(query) = operator.downcast_ref::<RecursiveQueryExec>() else { return Ok(operator) };
    let (mut first, mut step) = (query.static_term().clone(), query.recursive_term().clone());
    if query.is_distinct() {
        let seen = Arc::default();
        first = TermExec::over(first, Duty::Unseen { seen: Arc::clone(&seen), is_first: true });
        step = TermExec::over(step, Duty::Unseen { seen, is_first: false });
    }
    let name = query.name().to_owned();
    if let Some((_, places)) = name.split_once(BOUNDED) {
        let finite = places.split(' ').filter_map(|place| place.parse().ok()).collect();
        let is_table = |it: &Operator| Ok(it.children().is_empty() && !it.is::<WorkTableExec>());
        let may_end = query.is_distinct() || step.exists(|it| Ok(it.is::<FilterExec>()))?;
        let rounds_max = match (step.exists(is_table)?, may_end) {
            (true, _) => ROUNDS_OVER_TABLES_MAX,
            (false, true) => ROUNDS_MAX,
            (false, false) => ENDLESS_ROUNDS_MAX,
        };
        let spent = Spent { rounds_max, finite, ..Spent::default() };
        step = TermExec::over(step, Duty::Bound(Mutex::new(spent).into()));
    }
    Ok(Arc::new(RecursiveQueryExec::try_new(name, operator.schema(), first, step, false)?))
}

struct Seen {
    rows: Box<dyn GroupValues>,
    memory: MemoryReservation,
}

impl Seen {
    fn new(schema: SchemaRef, context: &TaskContext) -> Result<Seen> {
        let memory = MemoryConsumer::new("rows of a recursion").register(context.memory_pool());
        Ok(Seen { rows: new_group_values(schema, &GroupOrdering::None)?, memory })
    }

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

/// What a recursion's steps have taken, without the time of those who read their rows.
#[derive(Default)]
struct Spent {
    rounds_max: usize,
    /// The places of the columns that can have only so many values.
    finite: Vec<usize>,
    /// Those values, from when it first passed its bound.
    seen: Option<Seen>,
    rounds: usize,
    rows: usize,
    time: Duration,
}

impl Spent {
    fn is_beyond_bound(&self) -> bool {
        (self.rounds > self.rounds_max || self.rows > ROWS_MAX) && self.time > TIME_MAX
    }

    fn add(&mut self, batch: &RecordBatch, context: &TaskContext) -> Result<()> {
        self.rows += batch.num_rows();
        let values = batch.project(&self.finite)?;
        if self.seen.is_none() && !self.finite.is_empty() && self.is_beyond_bound() {
            self.seen = Some(Seen::new(values.schema(), context)?);
        }
        if let Some(seen) = &mut self.seen
            && seen.add(&values)?.num_rows() > 0
        {
            (self.rounds, self.rows) = (0, 0);
        }
        match batch.num_rows() > 0 && self.is_beyond_bound() {
            true => Err(external(types::Error::unsupported(
                "a recursion that has not ended after so many rounds or rows, and that perhaps only a LIMIT \
                 or a subquery ends (give its step a condition that ends it, or its reader an ORDER BY),",
            ))),
            false => Ok(()),
        }
    }
}

#[derive(Clone)]
enum Duty {
    Unseen {
        seen: Arc<Mutex<Option<Seen>>>,
        /// The first term starts afresh, since a recursion inside another is run in each round.
        is_first: bool,
    },
    Bound(Arc<Mutex<Spent>>),
}

struct TermExec {
    input: Operator,
    properties: Arc<PlanProperties>,
    duty: Duty,
}

impl TermExec {
    fn over(input: Operator, duty: Duty) -> Operator {
        Arc::new(TermExec { properties: no_claims(&input), input, duty })
    }
}

impl DisplayAs for TermExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl fmt::Debug for TermExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for TermExec {
    fn name(&self) -> &str {
        match self.duty {
            Duty::Unseen { .. } => "UnseenExec",
            Duty::Bound(_) => "BoundedExec",
        }
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Operator> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Operator>) -> Result<Operator> {
        Ok(TermExec::over(children[0].clone(), self.duty.clone()))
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
        let lost = || internal_datafusion_err!("a recursion has no rows");
        let (seen, is_first) = match self.duty.clone() {
            Duty::Unseen { seen, is_first } => (seen, is_first),
            Duty::Bound(spent) => {
                spent.lock().map_err(|_| lost())?.rounds += 1;
                let mut asked_at = Some(Instant::now());
                let mut batches = self.input.execute(partition, context.clone())?;
                let timed = stream::poll_fn(move |task| {
                    let since = *asked_at.get_or_insert_with(Instant::now);
                    let batch = ready!(batches.poll_next_unpin(task)).transpose()?;
                    let mut spent = spent.lock().map_err(|_| lost())?;
                    asked_at = None;
                    spent.time += since.elapsed();
                    Poll::Ready(batch.map(|batch| spent.add(&batch, &context).map(|()| batch)))
                });
                return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), timed)));
            }
        };
        if is_first {
            *seen.lock().map_err(|_| lost())? = Some(Seen::new(self.schema(), &context)?);
        }
        let unseen = move |batch: Result<RecordBatch>| {
            seen.lock().map_err(|_| lost())?.as_mut().ok_or_else(lost)?.add(&batch?)
        };
        let batches = self.input.execute(partition, context)?.map(unseen);
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
