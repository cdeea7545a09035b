//! Chooses the pieces of files and tail batches that a scan must read, and streams their rows.
//!
//! Planning needs only the cut, so it never waits for the store.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::metrics::{BaselineMetrics, Count, MetricBuilder};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lake::{AddressMap, Condition, DataFile, FileReader, ROW_GROUP_ROWS, Values};

use super::block::Block;
use super::filter::RowFilter;
use super::leaf::{Leaf, LeafExec, Pieces, Place};
use super::{Conditions, TableScan, Tally, batch_of};
use crate::engine::storage_failure;
use crate::tail::Part;

/// Pieces that a partition opens ahead, so that cold ones come from the store side by side.
pub const OPEN_AHEAD: usize = 16;

/// Of so few files, each node opens even those outside its share. Without their indexes it would never
/// learn that a scan reads only a little of them, and would go on scattering it.
const OPENED_BY_ALL_MAX: usize = 16;

/// Of the withheld values of one row, once they are decoded. That takes about a second, in which
/// the query cannot be stopped.
const ROW_BYTES_MAX: usize = 512 << 20;

#[derive(Clone)]
pub enum Piece {
    /// The row groups that begin among these rows.
    File(Arc<DataFile>, Range<usize>),
    Tail(Part),
}

impl Piece {
    /// Those that statistics do not rule out.
    pub fn all(table: &TableScan, conditions: &Conditions) -> (Vec<Piece>, Tally) {
        let (mut pieces, mut tally) = (Vec::new(), Tally::default());
        let mut wanted = table.data_files().filter(|it| it.statistics.may_meet(&conditions.files));
        let own = table.only.as_ref().filter(|_| wanted.nth(OPENED_BY_ALL_MAX).is_some());
        for file in table.data_files().filter(|file| own.is_none_or(|own| own.may_be_in(file))) {
            let ranges = rows_to_read(file, &conditions.files, table);
            if ranges.is_empty() {
                tally.files_pruned += 1;
                continue;
            }
            tally.files += 1;
            tally.file_rows += ranges.iter().map(Range::len).sum::<usize>();
            let file = Arc::new(file.clone());
            pieces.extend(ranges.into_iter().map(|rows| Piece::File(file.clone(), rows)));
        }
        for part in &table.tail {
            if part.statistics().may_meet(&conditions.tail) {
                tally.tail_rows += part.live_rows();
                pieces.push(Piece::Tail(part.clone()));
            } else {
                tally.tail_rows_pruned += part.live_rows();
            }
        }
        (pieces, tally)
    }

    pub fn rows(&self) -> usize {
        match self {
            Piece::File(_, rows) => rows.len(),
            Piece::Tail(part) => part.live_rows(),
        }
    }
}

pub struct Scanning {
    table: Arc<TableScan>,
    condition: Arc<Condition>,
    filters: Arc<[RowFilter]>,
    tally: Tally,
}

impl Scanning {
    pub fn plan(
        table: TableScan,
        conditions: Conditions,
        filters: Arc<[RowFilter]>,
        threads: usize,
    ) -> LeafExec<Scanning> {
        let (mut pieces, tally) = Piece::all(&table, &conditions);
        if table.sieves.iter().any(|(_, sieve)| sieve.is_descending()) {
            // Numbers and times tend to grow with the table.
            pieces.reverse();
        }
        table.tally.lock().add(tally);
        let (schema, work) =
            (table.arrow(), pieces.iter().map(|it| (it.clone(), it.rows())).collect());
        let (table, condition) = (Arc::new(table), Arc::new(conditions.files));
        LeafExec::new(Scanning { table, condition, filters, tally }, schema, work, threads)
    }
}

pub fn row_bytes_max(context: &TaskContext) -> usize {
    match context.memory_pool().memory_limit() {
        MemoryLimit::Finite(bytes) => ROW_BYTES_MAX.min(bytes / 4),
        _ => ROW_BYTES_MAX,
    }
}

/// Exactly the row groups that may meet the condition, if the file's index is at hand.
pub fn rows_to_read(
    file: &DataFile,
    condition: &Condition,
    table: &TableScan,
) -> Vec<Range<usize>> {
    if !file.statistics.may_meet(condition) {
        return Vec::new();
    }
    match (table.files_from.lake.index_in_memory(file), file.rows() as usize) {
        (Some(index), _) => {
            let own = candidates(&index.row_groups, &index.addresses, condition, table);
            own.map(|(_, rows)| rows).collect()
        }
        (None, rows) => {
            (0..rows).step_by(ROW_GROUP_ROWS).map(|at| at..rows.min(at + ROW_GROUP_ROWS)).collect()
        }
    }
}

/// The number and the rows of each row group that may meet the condition, and has rows of the scan's share.
pub fn candidates(
    row_groups: &[lake::Statistics],
    addresses: &AddressMap,
    condition: &Condition,
    table: &TableScan,
) -> impl Iterator<Item = (usize, Range<usize>)> {
    let mut end = 0;
    row_groups.iter().enumerate().filter_map(move |(number, statistics)| {
        let rows = end..end + statistics.rows as usize;
        end = rows.end;
        let is_own = || table.only.iter().all(|own| own.may_be_among(addresses, &rows));
        (statistics.may_meet(condition) && is_own()).then_some((number, rows))
    })
}

/// A block reads its columns one after another, and each would wait for the store by itself.
pub async fn prefetch(
    table: &TableScan,
    filters: &[RowFilter],
    file: &FileReader,
    row_groups: &[usize],
) {
    let of_one = async |row_group: usize| {
        let filtered = filters.iter().flat_map(|filter| filter.columns.iter());
        let own = table.columns.iter().chain(filtered).filter_map(|it| file.place_of(it.number));
        let cold =
            Vec::from_iter(own.filter(|own| !table.files_from.decoded.has(file, row_group, *own)));
        file.prefetch(row_group, &cold).await;
    };
    quota::shared(join_all(row_groups.iter().copied().map(of_one))).await;
}

/// What one partition reads its pieces with.
struct PieceReader {
    table: Arc<TableScan>,
    condition: Arc<Condition>,
    filters: Arc<[RowFilter]>,
    row_groups_read: Count,
    row_bytes_max: usize,
}

impl PieceReader {
    async fn open(self: Arc<Self>, piece: Piece) -> anyhow::Result<Vec<Block>> {
        Ok(match piece {
            Piece::File(file, _) if !self.table.may_pass(&file.statistics) => vec![],
            Piece::File(file, piece) => {
                let file =
                    Arc::new(quota::shared(self.table.files_from.lake.open_file(&file)).await?);
                let own =
                    candidates(file.row_groups(), file.addresses(), &self.condition, &self.table);
                let own = own.filter(|(_, rows)| piece.contains(&rows.start));
                let own =
                    own.filter(|(number, _)| self.table.may_pass(&file.row_groups()[*number]));
                let own = Vec::from_iter(own.map(|(number, _)| number));
                prefetch(&self.table, &self.filters, &file, &own).await;
                own.into_iter().map(|number| Block::RowGroup(file.clone(), number)).collect()
            }
            Piece::Tail(part) => vec![Block::Tail(part)],
        })
    }

    async fn read(
        self: Arc<Self>,
        block: Block,
    ) -> anyhow::Result<BoxStream<'static, anyhow::Result<Values>>> {
        if let Block::RowGroup(file, number) = &block {
            // A sort's sieve may have become finer since it was opened.
            if !self.table.may_pass(&file.row_groups()[*number]) {
                return Ok(stream::empty().boxed());
            }
            self.row_groups_read.add(1);
        }
        // A block that gives no rows must still let the query be stopped, and others run.
        tokio::task::yield_now().await;
        let PieceReader { table, filters, row_bytes_max, .. } = &*self;
        let rows = block.sift(block.live(table), table).await?;
        let rows = block.narrow(rows, table, filters, *row_bytes_max).await?;
        Ok(stream::iter(block.read(rows, table, *row_bytes_max).await?).boxed())
    }
}

impl Leaf for Scanning {
    const NAME: &str = "ScanExec";
    type Piece = Piece;
    type Shared = ();

    fn stream(
        &self,
        pieces: Pieces<Piece>,
        Place { partition, metrics, .. }: Place<()>,
        context: &TaskContext,
    ) -> SendableRecordBatchStream {
        let counter = |name| MetricBuilder::new(metrics).counter(name, partition);
        let reader = Arc::new(PieceReader {
            table: self.table.clone(),
            condition: self.condition.clone(),
            filters: self.filters.clone(),
            row_groups_read: counter("row_groups_read"),
            row_bytes_max: row_bytes_max(context),
        });
        let opener = reader.clone();
        let opened = pieces.opened(move |it| opener.clone().open(it));
        let blocks = opened.map_ok(|blocks| stream::iter(blocks).map(anyhow::Ok)).try_flatten();
        let values = blocks.and_then(move |block| reader.clone().read(block)).try_flatten();

        let (schema, baseline) = (self.table.arrow(), BaselineMetrics::new(metrics, partition));
        let batch = move |values: anyhow::Result<Values>| {
            let values = values.map_err(storage_failure)?;
            baseline.record_output(values.rows);
            batch_of(&schema, values)
        };
        Box::pin(RecordBatchStreamAdapter::new(self.table.arrow(), values.map(batch)))
    }
}

impl fmt::Display for Scanning {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let table = &self.table;
        let names: Vec<_> = table.columns.iter().map(|column| column.name.as_str()).collect();
        let Tally { files, files_pruned, tail_rows, .. } = self.tally;
        write!(f, "ScanExec: columns=[{}], ", names.join(", "))?;
        self.filters.iter().try_for_each(|filter| write!(f, "filter={}, ", filter.test))?;
        write!(f, "files={files} of {}, tail_rows={tail_rows}", files + files_pruned)
    }
}
