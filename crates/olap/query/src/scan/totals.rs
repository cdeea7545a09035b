//! The node of a physical plan that gives a table's totals in place of its rows.

use std::fmt;
use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricBuilder, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchReceiverStreamBuilder;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, StatisticsArgs,
};
use futures::{StreamExt, stream};
use itertools::{Either, Itertools};
use sql::{KeptTotals, Recipe, Totals};

use super::exec::{OPEN_AHEAD, ScanExec, Share, deal, properties, row_bytes_max};
use super::kept::Aggregate;
use super::totaller::{Totaller, Totalling};
use super::{TableScan, estimate};
use crate::engine::storage_failure;

/// Of one set of totals that is being made, of which a partition has two.
const BYTES_MAX: usize = 32 << 20;
/// So many sets for each partition would take all of the query's memory.
const MEMORY_SHARES: usize = 8;
/// Finding which of so many rows have changed costs what scanning one does.
const ROWS_COMPARED_FOR_ONE: usize = 64;
/// What a join is told, as our planner guesses for any aggregate.
const ROWS_IN_A_GROUP: usize = 10;

/// A table, with the aggregate that a statement asks of it.
#[derive(Debug)]
pub struct TableTotals {
    pub table: TableScan,
    /// `None` if the table is too small to keep any.
    pub aggregate: Option<Arc<Aggregate>>,
}

impl TableTotals {
    /// Whole files and parts of the tail, each with as many rows as would take as long to scan.
    fn work(&self, shares: &[Share]) -> Vec<(Share, usize)> {
        let of_one_file = |a: &Share, b: &Share| matches!((a, b), (Share::File(a, _), Share::File(b, _)) if Arc::ptr_eq(a, b));
        let when_kept = |share: &Share| {
            let (Share::File(file, _), Some(aggregate)) = (share, &self.aggregate) else {
                return None;
            };
            let known = self.table.files_from.kept.of_file(aggregate, &file.contents.key)?;
            Some(known.totals.groups() + file.rows() as usize / ROWS_COMPARED_FOR_ONE)
        };
        let weighed = |all: &[Share]| {
            (
                all[0].clone(),
                when_kept(&all[0]).unwrap_or_else(|| all.iter().map(Share::rows).sum()),
            )
        };
        shares.chunk_by(of_one_file).map(weighed).collect()
    }
}

impl KeptTotals for TableTotals {
    fn is_worthwhile(&self) -> bool {
        self.aggregate.is_some()
    }

    fn rows_to_read(&self, filters: &[Expr]) -> usize {
        let (shares, _) = Share::all(&self.table, &self.table.conditions(filters));
        self.work(&shares).iter().map(|(_, rows)| rows).sum()
    }

    fn plan(
        &self,
        scan: &Arc<dyn ExecutionPlan>,
        recipe: Arc<Recipe>,
        threads: usize,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let scan = scan.downcast_ref::<ScanExec>();
        let scan = scan.ok_or_else(|| internal_datafusion_err!("totals are made of a scan"))?;
        let filters = scan.filters.iter().cloned().zip_eq(&recipe.sliding);
        let (sliding, fixed) = filters.partition_map(|(filter, slides)| match slides {
            true => Either::Left(filter),
            false => Either::Right(filter),
        });
        let partitions = deal(self.work(&scan.shares), threads);
        let (table, condition) = (scan.table.clone(), scan.condition.clone());
        let (schema, aggregate) = (recipe.schema.clone(), self.aggregate.clone());
        Ok(Arc::new(TotalsExec {
            properties: properties(schema, partitions.len()),
            totalling: Totalling { table, condition, sliding, fixed, recipe, aggregate }.into(),
            partitions,
            groups: scan.passing(scan.shares.iter().map(Share::rows).sum()) / ROWS_IN_A_GROUP + 1,
            shown: format!("{scan:?}"),
            metrics: ExecutionPlanMetricsSet::new(),
        }))
    }
}

struct TotalsExec {
    totalling: Arc<Totalling>,
    /// A share of a file stands for all of it.
    partitions: Vec<Vec<Share>>,
    groups: usize,
    /// The scan that it stands for.
    shown: String,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

async fn total(totaller: Totaller, shares: Vec<Share>) -> anyhow::Result<()> {
    let of = totaller.of.clone();
    let open = move |share| {
        let of = of.clone();
        async move {
            anyhow::Ok(match share {
                Share::File(file, _) => Either::Left(of.open(&file).await?),
                Share::Tail(part) => Either::Right(part),
            })
        }
    };
    let mut opened = stream::iter(shares).map(open).buffered(OPEN_AHEAD).boxed();
    let mut totals = Totals::new(&totaller.of.recipe)?;
    while let Some(share) = opened.next().await {
        match share? {
            Either::Left(file) => totaller.add_file(&mut totals, file.into()).await?,
            Either::Right(part) => totaller.add_tail(&mut totals, part).await?,
        }
        tokio::task::coop::consume_budget().await;
    }
    totaller.send(totals.take()?).await
}

impl ExecutionPlan for TotalsExec {
    fn name(&self) -> &str {
        "TotalsExec"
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
        let bytes_max = match context.memory_pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes / MEMORY_SHARES / self.partitions.len(),
            _ => BYTES_MAX,
        };
        let mut batches = RecordBatchReceiverStreamBuilder::new(self.schema(), 1);
        let counter = |name| MetricBuilder::new(&self.metrics).counter(name, partition);
        let totaller = Totaller {
            of: self.totalling.clone(),
            output: batches.tx(),
            bytes_max: bytes_max.min(BYTES_MAX),
            row_bytes_max: row_bytes_max(&context),
            rows_totalled: counter("rows_totalled"),
            files_kept: counter("files_kept"),
        };
        let totalled = total(totaller, self.partitions[partition].clone());
        batches.spawn(async move {
            totalled.await.map_err(|error| error.downcast().unwrap_or_else(storage_failure))
        });
        Ok(batches.build())
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        let parts = args.partition().map_or(1, |_| self.partitions.len());
        Ok(Arc::new(estimate(&self.schema(), self.groups.div_ceil(parts))))
    }
}

impl DisplayAs for TotalsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TotalsExec: of {}", self.shown)
    }
}

impl fmt::Debug for TotalsExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
