//! A table at one position, for DataFusion: a cut's files, less their deletion vectors, less the
//! rows that have ended since, plus the rows that were born since.
//!
//! DataFusion's own Parquet scan is not used, because no rewrite of a plan may be able to part a
//! file from its deleted rows.

mod block;
mod condition;
mod decoded;
mod exec;
mod filter;
mod leaf;
mod packed;
mod selection;
mod stopwatch;
mod stripes;
pub mod totals;
mod withheld;

use std::cmp::Ordering::{Equal, Greater, Less};
use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlan;
use lake::{Bound, Condition, DataFile, Lake, Test, Values};
use node::config::QueryConfig;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use rows::catalog::arrow_schema;
use rows::{Column, HeapAddress};
use sql::Sieve;

use crate::tail::Part;
use decoded::Decoded;
use exec::{Piece, Scanning};
use filter::RowFilter;
use leaf::LeafExec;
pub use selection::Selection;
pub use stripes::Stripes;
use totals::{History, Kept, Standing, TotalsLeaf};

const BATCH_ROWS: usize = 8192;
/// The rows of more files than this are only estimated, until a scan is to read them.
const FILES_COUNTED_MAX: usize = 256;

/// Where the node's scans get the lake's rows from.
pub struct Files {
    lake: Arc<Lake>,
    pub decoded: Decoded,
    pub kept: Kept,
}

impl Files {
    pub fn new(
        lake: Arc<Lake>,
        history: Arc<History>,
        limits: &QueryConfig,
    ) -> anyhow::Result<Arc<Files>> {
        let (decoded, kept) =
            (Decoded::new(limits.decoded_bytes)?, Kept::new(history, limits.totals_bytes())?);
        Ok(Arc::new(Files { lake, decoded, kept }))
    }
}

/// An entry that is used only once soon makes room, so one large scan does not empty it.
fn cache<K, V, W>(bytes_max: u64, typical_bytes: u64, weighter: W) -> anyhow::Result<Cache<K, V, W>>
where
    K: Eq + std::hash::Hash,
    V: Clone,
    W: quick_cache::Weighter<K, V> + Clone,
{
    // Few shards, so that one large entry is not too heavy for its own.
    let options = quick_cache::OptionsBuilder::new()
        .shards(8)
        .estimated_items_capacity((bytes_max / typical_bytes).max(1) as usize)
        .weight_capacity(bytes_max)
        .build()?;
    Ok(Cache::with_options(options, weighter, Default::default(), Default::default()))
}

/// What the scans of a plan are going to read, and what statistics have spared them.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub files: usize,
    pub files_pruned: usize,
    pub file_rows: usize,
    pub tail_rows: usize,
    pub tail_rows_pruned: usize,
}

impl Tally {
    fn rows(&self) -> usize {
        self.file_rows + self.tail_rows
    }

    fn add(&mut self, more: Tally) {
        self.files += more.files;
        self.files_pruned += more.files_pruned;
        self.file_rows += more.file_rows;
        self.tail_rows += more.tail_rows;
        self.tail_rows_pruned += more.tail_rows_pruned;
    }
}

/// Something that statistics can rule out, for files and for the tail.
#[derive(Clone)]
pub struct Conditions {
    files: Condition,
    tail: Condition,
}

#[derive(Clone)]
pub struct TableScan {
    pub name: Arc<str>,
    pub files_from: Arc<Files>,
    /// Of the whole plan.
    pub tally: Arc<Mutex<Tally>>,
    /// As they are at the position. Files and batches are converted to them.
    pub columns: Arc<[Column]>,
    /// `None` if the table is new, or has been reset, since the cut.
    pub files: Option<Arc<lake::Table>>,
    /// Ascending lists of the addresses that have ended since the cut. They mask the files alone,
    /// so one that only a newer row has had does no harm.
    pub ended: Vec<Arc<[HeapAddress]>>,
    pub tail: Vec<Part>,
    /// Each with the one column that it tests.
    pub sieves: Vec<(Arc<[Column]>, Arc<Sieve>)>,
    pub only: Option<Selection>,
    /// `None` unless they are all the rows of a table.
    pub standing: Option<Standing>,
}

impl TableScan {
    /// A scan of these columns that has no rows.
    pub fn empty(
        name: Arc<str>,
        files_from: Arc<Files>,
        tally: Arc<Mutex<Tally>>,
        columns: Arc<[Column]>,
    ) -> TableScan {
        let (files, ended, tail, sieves, only, standing) = Default::default();
        TableScan { name, files_from, tally, columns, files, ended, tail, sieves, only, standing }
    }

    /// About so many.
    pub fn rows(&self) -> usize {
        let stored = self.stored_rows();
        let born: usize = self.tail.iter().map(Part::live_rows).sum();
        let ended: usize = self.ended.iter().map(|addresses| addresses.len()).sum();
        (stored as usize).saturating_sub(ended) + born
    }

    /// The live rows of the cut's files.
    fn stored_rows(&self) -> u64 {
        self.files.as_ref().map_or(0, |it| it.live_rows())
    }

    /// See [`sql::Storage::range`].
    pub fn range(&self, column: usize) -> Option<(i128, i128)> {
        let number = self.columns[column].number;
        let stored = self.files.iter().filter_map(|it| it.ends(number));
        let ends = stored.chain(self.tail.iter().filter_map(|it| it.statistics().ends(number)));
        ends.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
    }

    pub fn rows_to_read(&self, filters: &[Expr]) -> usize {
        self.tally(&self.conditions(filters)).rows()
    }

    /// Without a pass over very many files.
    fn tally(&self, conditions: &Conditions) -> Tally {
        self.rough_tally(conditions).unwrap_or_else(|| Piece::all(self, conditions).1)
    }

    /// `None` if so few files may meet the conditions that they can be looked at.
    fn rough_tally(&self, conditions: &Conditions) -> Option<Tally> {
        let stored = self.files.as_ref().filter(|it| it.file_count() > FILES_COUNTED_MAX)?;
        let (files, rows) = stored.estimate_for(&conditions.files);
        let in_tail = Piece::all(&TableScan { files: None, ..self.clone() }, conditions).1;
        let nodes = self.nodes();
        let (files_pruned, file_rows) = (stored.file_count() - files, rows as usize / nodes);
        (files > FILES_COUNTED_MAX).then_some(Tally { files, files_pruned, file_rows, ..in_tail })
    }

    /// Among how many its rows are shared.
    pub fn nodes(&self) -> usize {
        match &self.only {
            Some(Selection::Stripes(own)) => own.share.present.len(),
            _ => 1,
        }
    }

    /// What the files' rows meet that pass the sieves as they are by now.
    fn sifting(&self) -> Condition {
        let of_sieve = |(column, sieve): &(Arc<[Column]>, Arc<Sieve>)| {
            let is_known = self.files.iter().any(|it| it.has_statistics_for(&column[0]));
            let (range, passes_nulls) = sieve.range().filter(|_| is_known)?;
            let is = |test| Condition::Column(column[0].number, test);
            let reaches = |order, end: &i128| {
                Condition::Any(
                    [order, Equal].map(|it| is(Test::Is(it, Bound::Integer(*end)))).into(),
                )
            };
            let within =
                Condition::All(vec![reaches(Greater, range.start()), reaches(Less, range.end())]);
            Some(Condition::Any(
                [within].into_iter().chain(passes_nulls.then(|| is(Test::IsNull))).collect(),
            ))
        };
        Condition::All(self.sieves.iter().filter_map(of_sieve).collect())
    }

    fn arrow(&self) -> SchemaRef {
        arrow_schema(&self.columns)
    }

    fn file_count(&self) -> usize {
        self.files.as_ref().map_or(0, |it| it.file_count())
    }

    /// Those that statistics do not rule out.
    fn files_for<'a>(&'a self, condition: &'a Condition) -> impl Iterator<Item = &'a DataFile> {
        self.files.iter().flat_map(|table| table.files_for(condition))
    }

    /// What statistics can tell of these filters. Bounds from before a column changed its type tell
    /// nothing.
    fn conditions(&self, filters: &[Expr]) -> Conditions {
        let names: Vec<_> = filters.iter().flat_map(Expr::column_refs).collect();
        let condition = |has_statistics: &dyn Fn(&Column) -> bool| {
            let named =
                self.columns.iter().filter(|it| names.iter().any(|name| name.name == it.name));
            let columns: Vec<_> = named.filter(|column| has_statistics(column)).collect();
            Condition::All(filters.iter().map(|filter| condition::of(filter, &columns)).collect())
        };
        let in_files = |column: &Column| self.files.iter().any(|it| it.has_statistics_for(column));
        let in_tail = |column: &Column| {
            let mut own = self.tail.iter().flat_map(|part| part.columns().iter());
            own.all(|own| own.number != column.number || own.pg_type == column.pg_type)
        };
        Conditions { files: condition(&in_files), tail: condition(&in_tail) }
    }
}

#[async_trait]
impl TableProvider for TableScan {
    fn schema(&self) -> SchemaRef {
        self.arrow()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Exact; filters.len()])
    }

    async fn scan(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let columns = match projection {
            Some(wanted) => wanted.iter().map(|at| self.columns[*at].clone()).collect(),
            None => self.columns.clone(),
        };
        let own = filters.iter().map(|it| RowFilter::new(it, self));
        let own = own.collect::<Result<_>>()?;
        let (table, threads) =
            (TableScan { columns, ..self.clone() }, session.config().target_partitions());
        let (conditions, wants_rows) = (self.conditions(filters), limit != Some(0));
        Ok(Arc::new(Scanning::plan(table, conditions, own, wants_rows, threads)))
    }
}

/// The one that an operator reads, if it is a scan or stands for one.
pub fn table_of(plan: &dyn ExecutionPlan) -> Option<String> {
    let scanned = plan.downcast_ref::<LeafExec<Scanning>>().map(LeafExec::scanned);
    let totalled = plan.downcast_ref::<LeafExec<TotalsLeaf>>().map(LeafExec::scanned);
    scanned.or(totalled).map(|table| table.name.to_string())
}

fn batch_of(schema: &SchemaRef, Values { rows, arrays }: Values) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
}

impl fmt::Debug for TableScan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} files and {} tail batches", self.file_count(), self.tail.len())
    }
}
