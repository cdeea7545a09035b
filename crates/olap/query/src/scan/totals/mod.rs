//! Gives a table's totals in place of its rows, by the shortest route from one that is kept.
//!
//! The crate's README argues why a kept total is exact.

mod history;
mod kept;
mod route;
mod totaller;
mod upkeep;

use std::fmt;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Instant;

use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::metrics::{Count, MetricBuilder};
use datafusion::physical_plan::stream::RecordBatchReceiverStreamBuilder;
use datafusion::physical_plan::{ExecutionPlan, displayable};
use itertools::{Either, Itertools};
use parking_lot::Mutex;
use sql::{KeptTotals, Recipe, RouteToTotals, Totals};

use super::TableScan;
use super::exec::row_bytes_max;
use super::leaf::{Leaf, LeafExec, Pieces, Place};
use super::stopwatch::Stopwatch;
use crate::engine::storage_failure;
use crate::metrics::METRICS;
use history::Watch;
pub use history::{History, Standing};
use kept::{Aggregate, Line, Sums, Total};
pub use kept::{Kept, fresh_id};
use route::{Question, Route, Side, Task};
use totaller::{Outlet, Output, TELLING_ROWS, Totaller, send};
pub use upkeep::keep_up;

/// With fewer rows in its files, a table is scanned in about the time that planning takes.
const TOTALLED_ROWS_MIN: u64 = 32 << 10;
/// Of one set of totals that is being made. Each partition has one, and they share another.
const BYTES_MAX: usize = 32 << 20;
/// So many sets for each thread would take all the memory that is free.
const MEMORY_SHARES: usize = 8;
/// Many groups are no sign of too many before a partition has read one in so many of the scan's rows.
const TELLING_SHARE: usize = 64;

/// A table, with the aggregate that a statement asks of it.
pub struct TableTotals {
    table: TableScan,
    /// `None` if the table is too small to keep any.
    aggregate: Option<Arc<Aggregate>>,
}

/// The totals that a statement wants, and its way there.
struct Journey {
    question: Arc<Question>,
    goal: Arc<Side>,
    scan_rows: usize,
    /// With the route from there, if that is shorter than the scan.
    start: Option<(Arc<Total>, Route)>,
    /// `None` if the outcome is not to be kept.
    keeping: Option<(Arc<Aggregate>, Arc<Watch>)>,
}

impl TableTotals {
    /// See [`sql::Storage::kept_totals`].
    pub fn of(table: &TableScan, signature: String, statement: u64) -> Option<Arc<dyn KeptTotals>> {
        let aggregate = match table.stored_rows() {
            ..TOTALLED_ROWS_MIN => None,
            _ => Some(table.files_from.kept.aggregate(table, signature, statement)?),
        };
        Some(Arc::new(TableTotals {
            table: TableScan { sieves: vec![], ..table.clone() },
            aggregate,
        }))
    }
}

impl KeptTotals for TableTotals {
    fn is_worthwhile(&self) -> bool {
        self.aggregate.is_some()
    }

    fn route(
        &self,
        projection: &[usize],
        filters: &[Expr],
        recipe: Arc<Recipe>,
    ) -> Result<Arc<dyn RouteToTotals>> {
        let filters = filters.iter().cloned().zip_eq(&recipe.sliding);
        let (span, filters): (Vec<_>, _) = filters.partition_map(|(filter, slides)| match slides {
            true => Either::Left(filter),
            false => Either::Right(filter),
        });
        let question = Arc::new(Question { recipe, projection: projection.to_vec(), filters });
        let (goal, kept) =
            (Side::new(self.table.clone(), &question, span.into())?, &self.table.files_from.kept);
        let (scan_rows, mut start) = (Route::rows_of_scan(&goal), None);
        let mut shortest = scan_rows;
        for total in self.aggregate.iter().flat_map(|aggregate| kept.totals_of(aggregate)) {
            if let Some(route) =
                Route::from(&total, &question, &goal)?.filter(|it| it.rows() < shortest)
            {
                (shortest, start) = (route.rows(), Some((total, route)));
            }
        }
        let keeping = self.aggregate.clone().zip(self.table.standing.as_ref());
        let keeping =
            keeping.map(|(aggregate, at)| (aggregate, kept.history.watch(at, &goal.columns())));
        Ok(Arc::new(Journey { question, goal, scan_rows, start, keeping }))
    }
}

impl RouteToTotals for Journey {
    fn rows_to_read(&self) -> usize {
        let from_start =
            |(total, route): &(Arc<Total>, Route)| total.sums.by_group.groups() + route.rows();
        self.start.as_ref().map_or(self.scan_rows, from_start)
    }

    fn plan(self: Arc<Self>, scan: &dyn ExecutionPlan, threads: usize) -> Arc<dyn ExecutionPlan> {
        let Route(tasks) =
            self.start.as_ref().map_or_else(|| Route::scan(&self.goal), |(_, route)| route.clone());
        let shown = displayable(scan).one_line().to_string().trim_end().to_owned();
        let schema = self.question.recipe.schema.clone();
        Arc::new(LeafExec::new(TotalsLeaf { journey: self, shown }, schema, tasks, threads))
    }
}

impl Journey {
    fn kept(&self) -> &Kept {
        &self.goal.whole.files_from.kept
    }

    /// Keeps the totals that it has arrived at, as the next in the `line`.
    fn keep(&self, sums: &Arc<Sums>, line: Arc<Mutex<Line>>, made_from: Option<&Total>) {
        let Some(((aggregate, watch), at)) =
            self.keeping.clone().zip(self.goal.whole.standing.clone())
        else {
            return;
        };
        if !self.question.recipe.is_repeatable() {
            aggregate.unfit.begin();
            return made_from.into_iter().for_each(|total| self.kept().give_up(total, false));
        }
        if made_from.is_some_and(|total| !Arc::ptr_eq(&total.sums, sums)) {
            line.lock().unchecked_since.get_or_insert_with(Instant::now);
        }
        let total = Total {
            aggregate,
            question: self.question.clone(),
            span: self.goal.span.clone(),
            rows: self.goal.whole.clone(),
            at,
            sums: sums.clone(),
            scan_rows: self.scan_rows,
            made: Instant::now(),
            line,
            _watch: watch,
        };
        self.kept().keep(total, made_from);
    }
}

/// A total with these changes.
fn moved(total: &Total, mut changes: Totals) -> Result<Arc<Sums>> {
    if changes.rows_added() == 0 {
        return Ok(total.sums.clone());
    }
    changes.merge(&total.sums.by_group)?;
    Ok(Sums::new(changes.take()?.settled()?).into())
}

pub struct TotalsLeaf {
    journey: Arc<Journey>,
    /// The scan that it stands for.
    shown: String,
}

/// What the partitions that are done have come to. The last one takes it from there.
#[derive(Default)]
pub struct Pooled {
    partitions: usize,
    totals: Option<Totals>,
    rows_crossed: usize,
    /// A part was sent on early, or has failed.
    is_partial: bool,
}

/// One of a plan's.
struct Partition {
    journey: Arc<Journey>,
    output: Output,
    bytes_max: usize,
    row_bytes_max: usize,
    rows_totalled: Count,
    totals_moved: Count,
}

impl Partition {
    fn totaller(&self, is_scan: bool) -> anyhow::Result<Totaller> {
        let Journey { question, scan_rows, keeping, .. } = &*self.journey;
        let outlet = is_scan.then(|| Outlet {
            output: self.output.clone(),
            aggregate: keeping.as_ref().map(|it| it.0.clone()),
            telling_rows: TELLING_ROWS.max(scan_rows / TELLING_SHARE),
            is_used: false,
        });
        let plain = Totaller::new(&question.recipe, self.bytes_max, self.row_bytes_max)?;
        Ok(Totaller { outlet, rows_totalled: self.rows_totalled.clone(), ..plain })
    }

    async fn scan(
        &self,
        tasks: Pieces<Task>,
        pool: &Mutex<Pooled>,
        partitions: usize,
    ) -> anyhow::Result<()> {
        let (journey, mut own) = (&*self.journey, self.totaller(true)?);
        own.run(tasks).await?;
        let is_partial = own.outlet.is_some_and(|it| it.is_used) || journey.keeping.is_none();
        let (totals, is_whole) = {
            let pool = &mut *pool.lock();
            (pool.partitions, pool.is_partial) =
                (pool.partitions + 1, pool.is_partial || is_partial);
            let mut totals = own.totals;
            if let Some(earlier) = pool.totals.take() {
                totals = earlier.with(totals)?;
            }
            pool.is_partial |= totals.bytes() > BYTES_MAX;
            if !pool.is_partial && pool.partitions < partitions {
                pool.totals = Some(totals);
                return Ok(());
            }
            (totals.take()?, !pool.is_partial)
        };
        if !is_whole {
            journey.keeping.iter().for_each(|(aggregate, _)| aggregate.unfit.begin());
            return send(&self.output, &totals, &own.recipe).await;
        }
        METRICS.totals.with_label_values(&["scanned"]).inc();
        let sums = Arc::new(Sums::new(totals));
        journey.keep(&sums, Line::new(), None);
        send(&self.output, &sums.by_group, &own.recipe).await
    }

    /// The route has rows that the statement does not ask for, and files that it does not hold. So a
    /// failure there is not the statement's, and the scan has the last word.
    async fn go_from(
        &self,
        start: &Total,
        tasks: Pieces<Task>,
        pool: &Mutex<Pooled>,
        partitions: usize,
    ) -> anyhow::Result<()> {
        let (journey, mut own) = (&*self.journey, self.totaller(false)?);
        let outcome = own.run(tasks).await;
        let (changes, rows_crossed) = {
            let pool = &mut *pool.lock();
            (pool.partitions, pool.rows_crossed) =
                (pool.partitions + 1, pool.rows_crossed + own.rows_crossed);
            pool.is_partial |= outcome.is_err();
            let earlier = pool.totals.take().filter(|_| !pool.is_partial);
            let totals = match earlier {
                Some(earlier) => earlier.with(own.totals)?,
                None => own.totals,
            };
            pool.is_partial |= totals.bytes() > BYTES_MAX;
            if pool.partitions < partitions {
                pool.totals = Some(totals);
                return Ok(());
            }
            ((!pool.is_partial).then_some(totals), pool.rows_crossed)
        };
        let Some(sums) = changes
            .and_then(|changes| moved(start, changes).inspect_err(upkeep::report_wrong).ok())
        else {
            journey.kept().disown(start);
            let tasks = Pieces::of(Route::scan(&journey.goal).0.into_iter().map(|(task, _)| task));
            return self.scan(tasks, &Mutex::default(), 1).await;
        };
        METRICS.totals.with_label_values(&["moved"]).inc();
        self.totals_moved.add(1);
        // The total is then left for whoever asks for its own span.
        let line = if rows_crossed > sums.rows.max(start.sums.rows) / 2 {
            start.aggregate.jumpy.begin();
            Line::new()
        } else {
            let line = &mut *start.line.lock();
            (line.uses, line.used_at, line.upkeep_rows) = (line.uses + 1, Instant::now(), 0);
            start.line.clone()
        };
        journey.keep(&sums, line, Some(start));
        send(&self.output, &sums.by_group, &own.recipe).await
    }
}

impl Leaf for TotalsLeaf {
    const NAME: &str = "TotalsExec";
    type Piece = Task;
    type Shared = Mutex<Pooled>;

    fn scanned(&self) -> &TableScan {
        &self.journey.goal.whole
    }

    fn stream(
        &self,
        tasks: Pieces<Task>,
        Place { partition, partitions, shared, metrics }: Place<Self::Shared>,
        context: &TaskContext,
    ) -> SendableRecordBatchStream {
        // They declare nothing, and cannot be told to spill.
        let threads = context.session_config().target_partitions();
        let bytes_max = quota::free_bytes(0) / MEMORY_SHARES / threads;
        let mut batches =
            RecordBatchReceiverStreamBuilder::new(self.journey.question.recipe.schema.clone(), 1);
        let counter = |name| MetricBuilder::new(metrics).counter(name, partition);
        let own = Partition {
            journey: self.journey.clone(),
            output: batches.tx(),
            bytes_max: bytes_max.min(BYTES_MAX),
            row_bytes_max: row_bytes_max(context),
            rows_totalled: counter("rows_totalled"),
            totals_moved: counter("totals_moved"),
        };
        let (pool, mut watch) = (shared.clone(), Stopwatch::new(metrics, partition));
        let mut work = Box::pin(async move {
            let outcome = match &own.journey.start {
                Some((start, _)) => own.go_from(start, tasks, &pool, partitions).await,
                None => own.scan(tasks, &pool, partitions).await,
            };
            outcome.map_err(|error| error.downcast().unwrap_or_else(storage_failure))
        });
        batches.spawn(poll_fn(move |task| watch.time(|| work.as_mut().poll(task))));
        batches.build()
    }
}

impl fmt::Display for TotalsLeaf {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TotalsExec: of {}", self.shown)
    }
}

impl fmt::Debug for TableTotals {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "totals of {:?}", self.table)
    }
}

impl fmt::Debug for Journey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a route of {} rows", self.rows_to_read())
    }
}
