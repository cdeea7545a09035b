//! A table at one position, for DataFusion: a cut's files, less their deletion vectors, less the
//! rows that have ended since, plus the rows that were born since.
//!
//! DataFusion's own Parquet scan is not used, because no rewrite of a plan may be able to part a
//! file from its deleted rows.

mod condition;
mod exec;
mod tail;

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::{Result, Statistics};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use lake::{Condition, DataFile, Lake};
use rows::catalog::arrow_schema;
use rows::{Column, HeapAddress};

use exec::ScanExec;
pub use tail::TailBatch;

#[derive(Clone)]
pub struct TableScan {
    pub lake: Arc<Lake>,
    /// As they are at the position. Files and batches are converted to them.
    pub columns: Arc<[Column]>,
    /// `None` if the table is new, or has been reset, since the cut.
    pub files: Option<Arc<lake::Table>>,
    /// Ascending lists of the addresses that have ended since the cut. They mask the files alone,
    /// so one that only a newer row has had does no harm.
    pub ended: Vec<Arc<[HeapAddress]>>,
    pub tail: Vec<TailBatch>,
}

impl TableScan {
    fn data_files(&self) -> impl Iterator<Item = &DataFile> {
        self.files.iter().flat_map(|table| table.files())
    }

    /// What the files' statistics can tell of these filters.
    fn condition(&self, filters: &[Expr]) -> Condition {
        let has_statistics = |column: &&Column| {
            self.files.as_ref().is_some_and(|table| table.has_statistics_for(column))
        };
        let columns: Vec<_> = self.columns.iter().filter(has_statistics).collect();
        Condition::All(filters.iter().map(|filter| condition::of(filter, &columns)).collect())
    }
}

#[async_trait]
impl TableProvider for TableScan {
    fn schema(&self) -> SchemaRef {
        arrow_schema(&self.columns)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    fn statistics(&self) -> Option<Statistics> {
        let stored: u64 = self.data_files().map(DataFile::live_rows).sum();
        let born: usize = self.tail.iter().map(TailBatch::live_rows).sum();
        let ended: usize = self.ended.iter().map(|addresses| addresses.len()).sum();
        Some(estimate(&self.schema(), (stored as usize).saturating_sub(ended) + born))
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let columns = match projection {
            Some(wanted) => wanted.iter().map(|at| self.columns[*at].clone()).collect(),
            None => self.columns.clone(),
        };
        let (table, threads) =
            (TableScan { columns, ..self.clone() }, session.config().target_partitions());
        Ok(Arc::new(ScanExec::new(table, self.condition(filters), threads)))
    }
}

/// Never exact, or DataFusion would answer `count(*)` from it.
fn estimate(schema: &SchemaRef, rows: usize) -> Statistics {
    Statistics::new_unknown(schema).with_num_rows(Precision::Inexact(rows))
}

impl fmt::Debug for TableScan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} files and {} tail batches", self.data_files().count(), self.tail.len())
    }
}
