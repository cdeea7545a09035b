//! Numbered rows that are added at one end, forgotten at the other, and read anywhere between.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch};
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::SpillManager;
use futures::{StreamExt, TryStreamExt, stream};

use super::room::{File, Room, batch_bytes, read};
use super::{Batches, Expr, evaluate};

/// A reader holds one file at a time.
const FILE_BYTES: usize = 1 << 20;

pub struct Tape {
    /// The older rows. Each entry has the number of its first.
    spilled: VecDeque<(usize, File)>,
    held: VecDeque<Page>,
    spilled_end: usize,
    pub rows: usize,
    memory: MemoryReservation,
    files: SpillManager,
    copies: usize,
}

#[derive(Clone)]
pub struct Page {
    pub rows: Range<usize>,
    pub batch: RecordBatch,
    reserved_bytes: usize,
}

impl Tape {
    pub fn new(room: &Room, schema: SchemaRef) -> Tape {
        let (spilled, held) = Default::default();
        let (memory, files) = (room.reservation(), room.files(schema));
        Tape { spilled, held, spilled_end: 0, rows: 0, memory, files, copies: 1 }
    }

    /// It then keeps room for so many copies of its rows.
    pub fn reserving(self, copies: usize) -> Tape {
        Tape { copies, ..self }
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let rows = self.rows..self.rows + batch.num_rows();
        let reserved_bytes = self.copies * batch_bytes(&batch);
        if self.memory.try_grow(reserved_bytes).is_err() {
            self.spill()?;
            self.memory.grow(reserved_bytes);
        }
        self.rows = rows.end;
        self.held.push_back(Page { rows, batch, reserved_bytes });
        Ok(())
    }

    fn spill(&mut self) -> Result<()> {
        while let Some(first) = self.held.front().map(|page| page.rows.start) {
            quota::checkpoint();
            let (mut batches, mut bytes) = (vec![], 0);
            while let Some(page) = self.held.pop_front_if(|_| bytes < FILE_BYTES) {
                bytes += page.reserved_bytes;
                batches.push(page.batch);
            }
            let file = self.files.spill_record_batch_and_finish(&batches, "rows to read again")?;
            self.spilled.push_back((first, file));
            self.memory.shrink(bytes);
        }
        self.spilled_end = self.rows;
        Ok(())
    }

    pub fn forget_before(&mut self, row: usize) {
        let is_past = row >= self.spilled_end;
        let begun = self.spilled.partition_point(|(first, _)| *first <= row);
        self.spilled.drain(..if is_past { begun } else { begun.saturating_sub(1) });
        while let Some(page) = self.held.pop_front_if(|page| page.rows.end <= row) {
            self.memory.shrink(page.reserved_bytes);
        }
    }

    /// The rows of one of so many readers, which take the files and the pages in turn.
    pub fn share(&self, number: usize, of: usize) -> Batches {
        let spilled = self.spilled.iter().skip(number).step_by(of);
        let spilled = Vec::from_iter(spilled.map(|(_, file)| read(&self.files, file.clone())));
        let held = self.held.iter().skip(number).step_by(of);
        let held = Vec::from_iter(held.map(|page| Ok(page.batch.clone())));
        stream::iter(spilled).try_flatten().chain(stream::iter(held)).boxed()
    }

    /// It gives back each file and each page's memory as it goes.
    pub fn into_batches(self) -> Batches {
        let Tape { spilled, held, memory, files, .. } = self;
        let spilled = stream::iter(spilled).map(move |(_, file)| read(&files, file)).try_flatten();
        let held = stream::iter(held).map(move |page| {
            memory.shrink(page.reserved_bytes);
            Ok(page.batch)
        });
        spilled.chain(held).boxed()
    }

    /// The page that has `row`. `loaded` has the pages of the file that this reader last needed.
    pub async fn page(&self, row: usize, loaded: &mut Vec<Page>) -> Result<Page> {
        let missing = || internal_datafusion_err!("a window no longer has its row {row}");
        let has_row = |page: &&Page| page.rows.contains(&row);
        if row >= self.spilled_end {
            let place = self.held.partition_point(|page| page.rows.end <= row);
            return self.held.get(place).filter(has_row).cloned().ok_or_else(missing);
        }
        if !loaded.iter().any(|page| has_row(&page)) {
            let begun = self.spilled.partition_point(|(first, _)| *first <= row);
            let (mut first, file) = self.spilled[begun.checked_sub(1).ok_or_else(missing)?].clone();
            loaded.clear();
            let mut batches = read(&self.files, file)?;
            while let Some(batch) = batches.try_next().await? {
                let rows = first..first + batch.num_rows();
                first = rows.end;
                loaded.push(Page { rows, batch, reserved_bytes: 0 });
            }
        }
        loaded.iter().find(has_row).cloned().ok_or_else(missing)
    }
}

/// Some expressions, over one page at a time.
pub struct Cursor {
    exprs: Arc<[Expr]>,
    loaded: Vec<Page>,
    pub rows: Range<usize>,
    pub columns: Vec<ArrayRef>,
}

impl Cursor {
    pub fn new(exprs: &[Expr]) -> Cursor {
        Cursor { exprs: exprs.into(), loaded: vec![], rows: 0..0, columns: vec![] }
    }

    pub async fn seek(&mut self, tape: &Tape, row: usize) -> Result<()> {
        if !self.rows.contains(&row) {
            quota::checkpoint();
            let page = tape.page(row, &mut self.loaded).await?;
            (self.columns, self.rows) = (evaluate(&self.exprs, &page.batch)?, page.rows);
        }
        Ok(())
    }

    /// Takes from the start of `rows` those that are on one page.
    pub async fn take(
        &mut self,
        tape: &Tape,
        rows: &mut Range<usize>,
    ) -> Result<Option<Vec<ArrayRef>>> {
        if rows.start >= rows.end {
            return Ok(None);
        }
        self.seek(tape, rows.start).await?;
        let (skipped, count) =
            (rows.start - self.rows.start, rows.end.min(self.rows.end) - rows.start);
        rows.start += count;
        Ok(Some(self.columns.iter().map(|column| column.slice(skipped, count)).collect()))
    }
}
