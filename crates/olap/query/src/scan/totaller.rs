//! Totals one partition's files and parts of the tail, starting from what is [kept](super::kept).

use std::sync::Arc;
use std::sync::atomic::Ordering;

use anyhow::Result;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::physical_plan::metrics::Count;
use itertools::Itertools;
use lake::{Condition, DataFile, FileReader};
use sql::{Recipe, Subtotals, Totals};
use tokio::sync::mpsc::Sender;

use super::block::Block;
use super::exec::{candidates, prefetch};
use super::filter::RowFilter;
use super::kept::Aggregate;
use super::{Files, TableScan, batch_of};
use crate::tail::Part;

/// The totals of a smaller file are not worth keeping.
pub const FILE_ROWS_MIN: usize = 4 << 10;
/// So many rows that nearly all have keys of their own show that totals save nothing.
const TELLING_ROWS: usize = 64 << 10;

/// What the partitions share.
pub struct Totalling {
    pub table: Arc<TableScan>,
    pub condition: Arc<Condition>,
    /// They choose the rows that go in, with the rows that have ended.
    pub sliding: Vec<RowFilter>,
    /// They are part of the aggregate's signature.
    pub fixed: Vec<RowFilter>,
    pub recipe: Arc<Recipe>,
    /// `None` if nothing is kept of this table.
    pub aggregate: Option<Arc<Aggregate>>,
}

impl Totalling {
    /// Unless its totals are kept, all that will be read of it is fetched too.
    pub async fn open(&self, file: &DataFile) -> Result<FileReader> {
        let Files { lake, kept, .. } = &*self.table.files_from;
        let file = quota::shared(lake.open_file(file)).await?;
        if self.aggregate.as_ref().and_then(|it| kept.of_file(it, file.key())).is_none() {
            let own = candidates(file.row_groups(), file.addresses(), &self.condition, &self.table);
            let wanted = Vec::from_iter(own.map(|it| it.0));
            prefetch(&self.table, &[&*self.sliding, &*self.fixed].concat(), &file, &wanted).await;
        }
        Ok(file)
    }
}

pub struct Totaller {
    pub of: Arc<Totalling>,
    pub output: Sender<datafusion::common::Result<RecordBatch>>,
    /// Totals that grow beyond this are sent on.
    pub bytes_max: usize,
    pub row_bytes_max: usize,
    pub rows_totalled: Count,
    pub files_kept: Count,
}

impl Totaller {
    pub async fn add_tail(&self, totals: &mut Totals, part: Part) -> Result<()> {
        let block = Block::Tail(part);
        let selected = self.select(&block).await?;
        self.add_rows(totals, block, selected).await.map(drop)
    }

    pub async fn add_file(&self, totals: &mut Totals, file: Arc<FileReader>) -> Result<()> {
        let mut selected = vec![];
        for (number, statistics) in file.row_groups().iter().enumerate() {
            selected.push(match statistics.may_meet(&self.of.condition) {
                true => self.select(&Block::RowGroup(file.clone(), number)).await?,
                false => BooleanBuffer::new_unset(statistics.rows as usize),
            });
        }
        let rows: usize = selected.iter().map(BooleanBuffer::count_set_bits).sum();
        let aggregate = self.of.aggregate.as_deref().filter(|it| !it.is_avoided());
        let Some(aggregate) = aggregate.filter(|_| rows >= FILE_ROWS_MIN) else {
            return self.bring(totals, &file, None, &selected).await.map(drop);
        };

        let kept = &self.of.table.files_from.kept;
        let with_changes = kept.of_file(aggregate, file.key()).map(|known| {
            let pairs = known.counted.iter().zip_eq(&selected);
            let changes: usize = pairs.map(|(then, now)| (then ^ now).count_set_bits()).sum();
            (known, changes)
        });
        let known = with_changes.filter(|(_, changes)| *changes < rows);
        let start = known.as_ref().map(|(it, _)| (&it.totals, &it.counted[..]));
        self.files_kept.add(known.is_some().into());
        // Making them anew costs a pass over their groups, so it waits until corrections have cost as much.
        if let Some((known, changes)) = &known
            && known.corrected_rows.fetch_add(*changes, Ordering::Relaxed) + changes
                <= known.totals.groups()
        {
            return self.bring(totals, &file, start, &selected).await.map(drop);
        }

        let mut own = Totals::new(&self.of.recipe)?;
        let is_whole = self.bring(&mut own, &file, start, &selected).await?;
        let own = own.take()?;
        totals.merge(&own)?;
        if rows >= TELLING_ROWS && own.groups() > rows / 10 * 9 || !self.of.recipe.is_repeatable() {
            aggregate.avoid();
        } else if is_whole {
            kept.keep(aggregate, file.key(), own, selected);
        }
        self.make_room(totals).await.map(drop)
    }

    /// Adds the file's `selected` rows, by way of the totals of some rows if those are given. False if
    /// some of the totals were sent on meanwhile.
    async fn bring(
        &self,
        totals: &mut Totals,
        file: &Arc<FileReader>,
        start: Option<(&Subtotals, &[BooleanBuffer])>,
        selected: &[BooleanBuffer],
    ) -> Result<bool> {
        let block = |number| Block::RowGroup(file.clone(), number);
        let mut added = selected.to_vec();
        // Nothing may be sent on before all of this is done, or rows would be taken from another total.
        if let Some((known, counted)) = start {
            totals.merge(known)?;
            for (number, (then, now)) in counted.iter().zip_eq(selected).enumerate() {
                added[number] = now & &!then;
                for batch in self.read(block(number), then & &!now).await? {
                    totals.add(batch?, -1)?;
                }
            }
        }
        let mut is_whole = self.make_room(totals).await?;
        for (number, rows) in added.into_iter().enumerate() {
            is_whole &= self.add_rows(totals, block(number), rows).await?;
        }
        Ok(is_whole)
    }

    /// False if some of the totals were sent on meanwhile.
    async fn add_rows(
        &self,
        totals: &mut Totals,
        block: Block,
        rows: BooleanBuffer,
    ) -> Result<bool> {
        let mut is_whole = true;
        for batch in self.read(block, rows).await? {
            if self.of.aggregate.as_ref().is_some_and(|it| it.is_avoided()) {
                self.send(self.of.recipe.ungrouped(batch?)?).await?;
                is_whole = false;
            } else {
                totals.add(batch?, 1)?;
                is_whole &= self.make_room(totals).await?;
            }
        }
        Ok(is_whole)
    }

    /// True if there was room.
    async fn make_room(&self, totals: &mut Totals) -> Result<bool> {
        let has_room = totals.bytes() <= self.bytes_max;
        if !has_room {
            self.of.aggregate.iter().for_each(|aggregate| aggregate.avoid());
            self.send(totals.take()?).await?;
        }
        Ok(has_room)
    }

    pub async fn send(&self, totals: Subtotals) -> Result<()> {
        for batch in totals.batches(&self.of.recipe)? {
            // The task is aborted once nobody reads.
            let _ = self.output.send(Ok(batch)).await;
        }
        Ok(())
    }

    async fn select(&self, block: &Block) -> Result<BooleanBuffer> {
        let Totalling { table, sliding, .. } = &*self.of;
        block.narrow(block.live(table), table, sliding, self.row_bytes_max).await
    }

    async fn read(
        &self,
        block: Block,
        rows: BooleanBuffer,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + use<>> {
        let (Totalling { table, fixed, .. }, count) = (&*self.of, rows.count_set_bits());
        self.rows_totalled.add(count);
        if count >= FILE_ROWS_MIN {
            tokio::task::yield_now().await;
        }
        let rows = block.narrow(rows, table, fixed, self.row_bytes_max).await?;
        let (values, schema) = (block.read(rows, table, self.row_bytes_max).await?, table.arrow());
        Ok(values.map(move |values| Ok(batch_of(&schema, values?)?)))
    }
}
