//! The scan's node in a physical plan. It deals out shares of files and tail batches to partitions,
//! each of which streams its own.
//!
//! Planning needs only the cut, so it never waits for the store.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{
    BaselineMetrics, Count, ExecutionPlanMetricsSet, MetricBuilder, MetricsSet,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties, StatisticsArgs,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lake::{Condition, DataFile, FileReader, ROW_GROUP_ROWS, Values};
use rows::catalog::arrow_schema;
use types::SqlState;

use super::{TableScan, estimate};

/// Fewer rows than this are not worth another thread.
const PARTITION_ROWS_MIN: usize = 64 << 10;

/// Files that a partition opens ahead, so that cold ones come from the store side by side.
const OPEN_AHEAD: usize = 16;

#[derive(Clone)]
enum Share {
    /// The row groups that begin among these rows.
    File(Arc<DataFile>, Range<usize>),
    /// Rows of the tail batch with this index.
    Tail(usize, Range<usize>),
}

impl Share {
    fn rows(&self) -> usize {
        let (Share::File(_, rows) | Share::Tail(_, rows)) = self;
        rows.len()
    }
}

pub struct ScanExec {
    table: Arc<TableScan>,
    condition: Arc<Condition>,
    files: usize,
    partitions: Vec<Vec<Share>>,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl ScanExec {
    pub fn new(table: TableScan, condition: Condition, threads: usize) -> ScanExec {
        let (mut shares, mut files) = (Vec::new(), 0);
        for file in table.data_files().filter(|file| file.statistics.may_meet(&condition)) {
            let file = Arc::new(file.clone());
            let rows = split(0..file.rows() as usize, ROW_GROUP_ROWS);
            shares.extend(rows.map(|rows| Share::File(file.clone(), rows)));
            files += 1;
        }
        for (index, tail) in table.tail.iter().enumerate() {
            let rows = split(0..tail.batch.len(), ROW_GROUP_ROWS);
            shares.extend(rows.map(|rows| Share::Tail(index, rows)));
        }
        let partitions = deal(shares, threads);
        let properties = PlanProperties::new(
            EquivalenceProperties::new(arrow_schema(&table.columns)),
            Partitioning::UnknownPartitioning(partitions.len()),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        ScanExec {
            table: Arc::new(table),
            condition: Arc::new(condition),
            files,
            partitions,
            properties: Arc::new(properties),
            metrics: ExecutionPlanMetricsSet::new(),
        }
    }
}

fn split(rows: Range<usize>, step: usize) -> impl Iterator<Item = Range<usize>> + use<> {
    rows.clone().step_by(step).map(move |start| start..rows.end.min(start + step))
}

/// Each share goes to whoever has least. Neighbours, which a condition tends to select together,
/// so go to different partitions.
fn deal(shares: Vec<Share>, threads: usize) -> Vec<Vec<Share>> {
    let rows: usize = shares.iter().map(Share::rows).sum();
    let count = (rows / PARTITION_ROWS_MIN).min(threads).min(shares.len()).max(1);
    let mut partitions = vec![(0, Vec::new()); count];
    for share in shares {
        let least = partitions.iter_mut().min_by_key(|(rows, _)| *rows);
        let (rows, own) = least.expect("there is at least one");
        *rows += share.rows();
        own.push(share);
    }
    partitions.into_iter().map(|(_, shares)| shares).collect()
}

/// What one partition reads its shares with.
struct ShareReader {
    table: Arc<TableScan>,
    condition: Arc<Condition>,
    batch_rows: usize,
    row_groups_read: Count,
    row_groups_skipped: Count,
}

type ValuesStream = BoxStream<'static, anyhow::Result<Values>>;

impl ShareReader {
    async fn open(self: Arc<Self>, share: Share) -> anyhow::Result<ValuesStream> {
        Ok(match share {
            Share::File(file, rows) => {
                let file = Arc::new(self.table.lake.open_file(&file).await?);
                let row_groups = stream::iter(self.row_groups(&file, rows));
                row_groups.then(move |it| self.clone().read(file.clone(), it)).try_flatten().boxed()
            }
            Share::Tail(index, rows) => {
                let batches = stream::iter(split(rows, self.batch_rows));
                let table = self.table.clone();
                batches
                    .map(move |it| table.tail[index].read(it.start, it.len(), &table.columns))
                    .boxed()
            }
        })
    }

    fn row_groups(&self, file: &FileReader, rows: Range<usize>) -> Vec<usize> {
        let (mut chosen, mut start) = (Vec::new(), 0);
        for (number, statistics) in file.row_groups().iter().enumerate() {
            if rows.contains(&start) {
                match statistics.may_meet(&self.condition) {
                    true => chosen.push(number),
                    false => self.row_groups_skipped.add(1),
                }
            }
            start += statistics.rows as usize;
        }
        chosen
    }

    async fn read(
        self: Arc<Self>,
        file: Arc<FileReader>,
        row_group: usize,
    ) -> anyhow::Result<ValuesStream> {
        self.row_groups_read.add(1);
        let TableScan { columns, ended, .. } = &*self.table;
        Ok(stream::iter(file.read(row_group, columns, ended, self.batch_rows).await?).boxed())
    }
}

impl ExecutionPlan for ScanExec {
    fn name(&self) -> &str {
        "ScanExec"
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
        let counter = |name| MetricBuilder::new(&self.metrics).counter(name, partition);
        let reader = Arc::new(ShareReader {
            table: self.table.clone(),
            condition: self.condition.clone(),
            batch_rows: context.session_config().batch_size(),
            row_groups_read: counter("row_groups_read"),
            row_groups_skipped: counter("row_groups_skipped"),
        });
        let shares = stream::iter(self.partitions[partition].clone());
        let values =
            shares.map(move |it| reader.clone().open(it)).buffered(OPEN_AHEAD).try_flatten();

        let (schema, baseline) = (self.schema(), BaselineMetrics::new(&self.metrics, partition));
        let batch = move |values: anyhow::Result<Values>| {
            let Values { rows, arrays } = values.map_err(unreadable)?;
            baseline.record_output(rows);
            let options = RecordBatchOptions::new().with_row_count(Some(rows));
            Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), values.map(batch))))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        let is_asked = |number: &usize| args.partition().is_none_or(|asked| asked == *number);
        let shares =
            (0..self.partitions.len()).filter(is_asked).flat_map(|it| &self.partitions[it]);
        Ok(Arc::new(estimate(&self.schema(), shares.map(Share::rows).sum())))
    }
}

/// Usually the store is away, so the client should see an error that is worth a retry.
fn unreadable(error: anyhow::Error) -> DataFusionError {
    DataFusionError::External(SqlState::IO_ERROR.error(format!("{error:#}")).into())
}

impl DisplayAs for ScanExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let table = &self.table;
        let names: Vec<_> = table.columns.iter().map(|column| column.name.as_str()).collect();
        let tail_rows: usize = table.tail.iter().map(|tail| tail.batch.len()).sum();
        write!(f, "ScanExec: columns=[{}], ", names.join(", "))?;
        write!(f, "files={} of {}, tail_rows={tail_rows}", self.files, table.data_files().count())
    }
}

impl fmt::Debug for ScanExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}
