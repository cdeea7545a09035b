//! The node of a physical plan that gives a table's totals in place of its rows.

use std::fmt;
use std::sync::Arc;

use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Expr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::metrics::MetricBuilder;
use datafusion::physical_plan::stream::RecordBatchReceiverStreamBuilder;
use futures::StreamExt;
use itertools::{Either, Itertools};
use sql::{KeptTotals, Recipe, Totals};

use super::TableScan;
use super::exec::{Piece, Scanning, row_bytes_max};
use super::kept::Aggregate;
use super::leaf::{Leaf, LeafExec, Pieces, Place};
use super::totaller::{Totaller, Totalling};
use crate::engine::storage_failure;

/// Of one set of totals that is being made, of which a partition has two.
const BYTES_MAX: usize = 32 << 20;
/// So many sets for each thread would take all the memory that is free.
const MEMORY_SHARES: usize = 8;
/// Finding which of so many rows have changed costs what scanning one does.
const ROWS_COMPARED_FOR_ONE: usize = 64;

/// A table, with the aggregate that a statement asks of it.
#[derive(Debug)]
pub struct TableTotals {
    pub table: TableScan,
    /// `None` if the table is too small to keep any.
    pub aggregate: Option<Arc<Aggregate>>,
}

impl TableTotals {
    /// Whole files and parts of the tail, each with as many rows as would take as long to scan.
    fn work(&self, pieces: &[Piece]) -> Vec<(Piece, usize)> {
        let of_one_file = |a: &Piece, b: &Piece| matches!((a, b), (Piece::File(a, _), Piece::File(b, _)) if Arc::ptr_eq(a, b));
        let when_kept = |piece: &Piece| {
            let (Piece::File(file, _), Some(aggregate)) = (piece, &self.aggregate) else {
                return None;
            };
            let known = self.table.files_from.kept.of_file(aggregate, &file.contents.key)?;
            Some(known.totals.groups() + file.rows() as usize / ROWS_COMPARED_FOR_ONE)
        };
        let weighed = |all: &[Piece]| {
            (
                all[0].clone(),
                when_kept(&all[0]).unwrap_or_else(|| all.iter().map(Piece::rows).sum()),
            )
        };
        pieces.chunk_by(of_one_file).map(weighed).collect()
    }
}

impl KeptTotals for TableTotals {
    fn is_worthwhile(&self) -> bool {
        self.aggregate.is_some()
    }

    fn rows_to_read(&self, filters: &[Expr]) -> usize {
        let (pieces, _) = Piece::all(&self.table, &self.table.conditions(filters));
        self.work(&pieces).iter().map(|(_, rows)| rows).sum()
    }

    fn plan(
        &self,
        scan: &Arc<dyn ExecutionPlan>,
        recipe: Arc<Recipe>,
        threads: usize,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let scan = scan.downcast_ref::<LeafExec<Scanning>>().map(|it| &it.leaf);
        let scan = scan.ok_or_else(|| internal_datafusion_err!("totals are made of a scan"))?;
        let filters = scan.filters.iter().cloned().zip_eq(&recipe.sliding);
        let (sliding, fixed) = filters.partition_map(|(filter, slides)| match slides {
            true => Either::Left(filter),
            false => Either::Right(filter),
        });
        let (table, condition) = (scan.table.clone(), scan.condition.clone());
        let (schema, aggregate) = (recipe.schema.clone(), self.aggregate.clone());
        let totalling = Totalling { table, condition, sliding, fixed, recipe, aggregate }.into();
        let leaf = TotalsLeaf { totalling, shown: scan.to_string() };
        Ok(Arc::new(LeafExec::new(leaf, schema, self.work(&scan.pieces), threads)))
    }
}

/// A piece of a file stands for all of it.
struct TotalsLeaf {
    totalling: Arc<Totalling>,
    /// The scan that it stands for.
    shown: String,
}

async fn total(totaller: Totaller, pieces: Pieces) -> anyhow::Result<()> {
    let of = totaller.of.clone();
    let open = move |piece| {
        let of = of.clone();
        async move {
            anyhow::Ok(match piece {
                Piece::File(file, _) => Either::Left(of.open(&file).await?),
                Piece::Tail(part) => Either::Right(part),
            })
        }
    };
    let mut opened = pieces.opened(open);
    let mut totals = Totals::new(&totaller.of.recipe)?;
    while let Some(piece) = opened.next().await {
        match piece? {
            Either::Left(file) => totaller.add_file(&mut totals, file.into()).await?,
            Either::Right(part) => totaller.add_tail(&mut totals, part).await?,
        }
        tokio::task::coop::consume_budget().await;
    }
    totaller.send(totals.take()?).await
}

impl Leaf for TotalsLeaf {
    const NAME: &str = "TotalsExec";

    fn stream(
        &self,
        pieces: Pieces,
        Place { partition, metrics }: Place,
        context: &TaskContext,
    ) -> SendableRecordBatchStream {
        // They declare nothing, and cannot be told to spill.
        let threads = context.session_config().target_partitions();
        let bytes_max = quota::free_bytes(0) / MEMORY_SHARES / threads;
        let mut batches =
            RecordBatchReceiverStreamBuilder::new(self.totalling.recipe.schema.clone(), 1);
        let counter = |name| MetricBuilder::new(metrics).counter(name, partition);
        let totaller = Totaller {
            of: self.totalling.clone(),
            output: batches.tx(),
            bytes_max: bytes_max.min(BYTES_MAX),
            row_bytes_max: row_bytes_max(context),
            rows_totalled: counter("rows_totalled"),
            files_kept: counter("files_kept"),
        };
        let totalled = total(totaller, pieces);
        batches.spawn(async move {
            totalled.await.map_err(|error| error.downcast().unwrap_or_else(storage_failure))
        });
        batches.build()
    }
}

impl fmt::Display for TotalsLeaf {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "TotalsExec: of {}", self.shown)
    }
}
