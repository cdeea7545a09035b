//! A recursive `UNION` as a `UNION ALL` of two terms that drop the rows which either has given.
//!
//! DataFusion's own supposes that new rows are numbered in their order. Those whose hashes collide
//! are not, and it then loses others.
//!
//! A recursion that PostgreSQL would stop at a limit may be read whole here, as the held side of a
//! join is. Nothing tells whether it has an end of its own, so it is given a bound.

use std::fmt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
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

/// Ends the name of a recursion that is refused if it goes on too long.
pub const BOUNDED: &str = " (bounded)";

/// It must pass its rounds or its rows, and its time. Few trees are that deep or that large.
const ROUNDS_OVER_TABLES_MAX: usize = 1000;
/// More than the rows of two batches, which joins may save up before a limit sees any.
const ROUNDS_MAX: usize = 20_000;
/// One that surely has no end is the side of a join that is read bit by bit. It may still take a whole
/// batch of matches, however far apart they are.
const ENDLESS_ROUNDS_MAX: usize = 250_000;
const ROWS_MAX: usize = 10_000_000;
const TIME_MAX: Duration = Duration::from_secs(2);

pub fn complete(operator: Operator, _: &ConfigOptions) -> Result<Operator> {
    let Some(query) = operator.downcast_ref::<RecursiveQueryExec>() else { return Ok(operator) };
    let (mut first, mut step) = (query.static_term().clone(), query.recursive_term().clone());
    if query.is_distinct() {
        let seen = Arc::default();
        first = TermExec::over(first, Duty::Unseen { seen: Arc::clone(&seen), is_first: true });
        step = TermExec::over(step, Duty::Unseen { seen, is_first: false });
    }
    let name = query.name().to_owned();
    if name.ends_with(BOUNDED) {
        let is_table = |it: &Operator| Ok(it.children().is_empty() && !it.is::<WorkTableExec>());
        let may_end = query.is_distinct() || step.exists(|it| Ok(it.is::<FilterExec>()))?;
        let rounds_max = match (step.exists(is_table)?, may_end) {
            (true, _) => ROUNDS_OVER_TABLES_MAX,
            (false, true) => ROUNDS_MAX,
            (false, false) => ENDLESS_ROUNDS_MAX,
        };
        step = TermExec::over(step, Duty::Bound(Spent { rounds_max, ..Spent::default() }.into()));
    }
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

/// What a recursion's steps have taken, without the time of those who read their rows.
#[derive(Default)]
struct Spent {
    rounds_max: usize,
    rounds: AtomicUsize,
    rows: AtomicUsize,
    micros: AtomicU64,
}

impl Spent {
    fn add(&self, rounds: usize, rows: usize, time: Duration) -> Result<()> {
        let micros = self.micros.fetch_add(time.as_micros() as u64, Relaxed);
        let (rounds, rows) =
            (self.rounds.fetch_add(rounds, Relaxed), self.rows.fetch_add(rows, Relaxed));
        match (rounds > self.rounds_max || rows > ROWS_MAX)
            && Duration::from_micros(micros) > TIME_MAX
        {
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
    Bound(Arc<Spent>),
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
        let (seen, is_first) = match self.duty.clone() {
            Duty::Unseen { seen, is_first } => (seen, is_first),
            Duty::Bound(spent) => {
                spent.add(1, 0, Duration::ZERO)?;
                let mut asked_at = Some(Instant::now());
                let mut batches = self.input.execute(partition, context)?;
                let timed = stream::poll_fn(move |context| {
                    let since = *asked_at.get_or_insert_with(Instant::now);
                    let batch = ready!(batches.poll_next_unpin(context));
                    let rows = batch.iter().flatten().map(RecordBatch::num_rows).sum();
                    asked_at = None;
                    Poll::Ready(
                        spent
                            .add(0, rows, since.elapsed())
                            .map_or_else(|it| Some(Err(it)), |()| batch),
                    )
                });
                return Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), timed)));
            }
        };
        let lost = || internal_datafusion_err!("a recursion has no rows");
        if is_first {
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
