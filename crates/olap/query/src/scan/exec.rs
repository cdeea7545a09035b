//! Chooses the pieces of files and tail batches that a scan must read, and streams their rows.
//!
//! Planning needs only the cut, so it never waits for the store.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::metrics::{Count, MetricBuilder};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lake::{Condition, DataFile, FileIndex, FileReader, ROW_GROUP_ROWS, Section, Values};

use super::block::Block;
use super::filter::RowFilter;
use super::leaf::{Leaf, LeafExec, Pieces, Place};
use super::stopwatch::Stopwatch;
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
    /// The row groups that begin among these rows, and how many rows must be read of them.
    File(Arc<DataFile>, Range<usize>, usize),
    Tail(Part),
}

impl Piece {
    /// Those that statistics do not rule out.
    pub fn all(table: &TableScan, conditions: &Conditions) -> (Vec<Piece>, Tally) {
        let (mut pieces, mut tally) = (Vec::new(), Tally::default());
        let wanted = Vec::from_iter(table.files_for(&conditions.files));
        let own = table.only.as_ref().filter(|_| wanted.len() > OPENED_BY_ALL_MAX);
        tally.files_pruned = table.file_count() - wanted.len();
        for file in wanted.into_iter().filter(|file| own.is_none_or(|own| own.may_be_in(file))) {
            let ranges = rows_to_read(file, &conditions.files, table);
            if ranges.is_empty() {
                tally.files_pruned += 1;
                continue;
            }
            tally.files += 1;
            tally.file_rows += ranges.iter().map(|(_, read)| read).sum::<usize>();
            let file = Arc::new(file.clone());
            pieces.extend(
                ranges.into_iter().map(|(rows, read)| Piece::File(file.clone(), rows, read)),
            );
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
            Piece::File(.., read) => *read,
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
        wants_rows: bool,
        threads: usize,
    ) -> LeafExec<Scanning> {
        let (mut pieces, tally) = match wants_rows {
            true => Piece::all(&table, &conditions),
            false => (vec![], table.tally(&conditions)),
        };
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

/// The rows of each row group that may meet the condition, if the file's index is at hand, and how many of them
/// must be read.
pub fn rows_to_read(
    file: &DataFile,
    condition: &Condition,
    table: &TableScan,
) -> Vec<(Range<usize>, usize)> {
    let Some(index) = table.files_from.lake.index_in_memory(file) else {
        let rows = file.rows() as usize;
        let all = (0..rows).step_by(ROW_GROUP_ROWS).map(|at| at..rows.min(at + ROW_GROUP_ROWS));
        return all.map(|rows| (rows.clone(), rows.len())).collect();
    };
    let read = |sections: Vec<Section>| sections.into_iter().map(|it| index.rows_in(it)).sum();
    candidates(&index, 0..usize::MAX, condition, table).map(|(rows, it)| (rows, read(it))).collect()
}

/// Each row group that begins `among` these rows, may meet the condition, and has rows of the scan's share:
/// its rows, and what to read of it.
pub fn candidates(
    index: &FileIndex,
    among: Range<usize>,
    condition: &Condition,
    table: &TableScan,
) -> impl Iterator<Item = (Range<usize>, Vec<Section>)> {
    let mut end = 0;
    index.row_groups.iter().enumerate().filter_map(move |(number, statistics)| {
        let rows = end..end + statistics.rows as usize;
        end = rows.end;
        let sections =
            among.contains(&rows.start).then(|| index.sections(number.into(), condition))?;
        let is_own = || table.only.iter().all(|own| own.may_be_among(&index.addresses, &rows));
        (!sections.is_empty() && is_own()).then_some((rows, sections))
    })
}

/// A block reads its columns one after another, and each would wait for the store by itself.
pub async fn prefetch(
    table: &TableScan,
    filters: &[RowFilter],
    file: &FileReader,
    sections: &[Section],
) {
    let of_one = async |section: Section| {
        let filtered = filters.iter().flat_map(|filter| filter.columns.iter());
        let own = table.columns.iter().chain(filtered).filter_map(|it| file.place_of(it.number));
        let cold =
            Vec::from_iter(own.filter(|own| !table.files_from.decoded.has(file, section, *own)));
        file.prefetch(section, &cold).await;
    };
    quota::shared(join_all(sections.iter().copied().map(of_one))).await;
}

/// What one partition reads its pieces with.
struct PieceReader {
    table: Arc<TableScan>,
    condition: Arc<Condition>,
    filters: Arc<[RowFilter]>,
    row_groups_read: Count,
    strays_read: Count,
    row_bytes_max: usize,
}

impl PieceReader {
    /// With what the sieves rule out by now.
    fn wanted(&self) -> Cow<'_, Condition> {
        match self.table.sieves.is_empty() {
            true => Cow::Borrowed(&self.condition),
            false => {
                Cow::Owned(Condition::All(vec![self.table.sifting(), (*self.condition).clone()]))
            }
        }
    }

    async fn open(self: Arc<Self>, piece: Piece) -> anyhow::Result<Vec<Block>> {
        Ok(match piece {
            Piece::File(file, ..) if !file.statistics.may_meet(&self.table.sifting()) => vec![],
            Piece::File(file, piece, _) => {
                let file =
                    Arc::new(quota::shared(self.table.files_from.lake.open_file(&file)).await?);
                let own = Vec::from_iter(
                    candidates(file.index(), piece, &self.wanted(), &self.table)
                        .flat_map(|it| it.1),
                );
                prefetch(&self.table, &self.filters, &file, &own).await;
                own.into_iter().map(|section| Block::Stored(file.clone(), section)).collect()
            }
            Piece::Tail(part) => vec![Block::Tail(part)],
        })
    }

    /// A sort's sieve may have become finer since the block was opened.
    fn still_wanted(&self, block: Block) -> Vec<Block> {
        match block {
            Block::Stored(file, section) if !self.table.sieves.is_empty() => {
                let own = file.index().sections(section, &self.wanted());
                own.into_iter().map(|section| Block::Stored(file.clone(), section)).collect()
            }
            _ => vec![block],
        }
    }

    async fn read(
        self: Arc<Self>,
        block: Block,
    ) -> anyhow::Result<BoxStream<'static, anyhow::Result<Values>>> {
        match &block {
            Block::Stored(_, Section { bundle: None, .. }) => self.row_groups_read.add(1),
            Block::Stored(file, bundle) => self.strays_read.add(file.index().rows_in(*bundle)),
            _ => {}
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

    fn scanned(&self) -> &TableScan {
        &self.table
    }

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
            strays_read: counter("strays_read"),
            row_bytes_max: row_bytes_max(context),
        });
        let (opener, chooser) = (reader.clone(), reader.clone());
        let opened = pieces.opened(move |it| opener.clone().open(it));
        let each = |blocks: Vec<Block>| stream::iter(blocks).map(anyhow::Ok);
        let blocks = opened.map_ok(each).try_flatten();
        let blocks = blocks.map_ok(move |it| each(chooser.still_wanted(it))).try_flatten();
        let values = blocks.and_then(move |block| reader.clone().read(block)).try_flatten();
        let (mut values, mut watch) = (values.boxed(), Stopwatch::new(metrics, partition));
        let values = stream::poll_fn(move |task| watch.time(|| values.poll_next_unpin(task)));

        let (schema, rows) =
            (self.table.arrow(), MetricBuilder::new(metrics).output_rows(partition));
        let batch = move |values: anyhow::Result<Values>| {
            let values = values.map_err(storage_failure)?;
            rows.add(values.rows);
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
        write!(f, "ScanExec: table={}, columns=[{}], ", table.name, names.join(", "))?;
        self.filters.iter().try_for_each(|filter| write!(f, "filter={filter}, "))?;
        write!(f, "files={files} of {}, tail_rows={tail_rows}", files + files_pruned)
    }
}
