//! Carries out the tasks of a [route](super::route), and adds up what they come to.

use std::sync::Arc;

use anyhow::{Context, Result};
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{concat, concat_batches};
use datafusion::physical_plan::metrics::Count;
use futures::StreamExt;
use itertools::{EitherOrBoth, Itertools};
use rows::Batch;
use sql::{Recipe, Subtotals, Totals};
use tokio::sync::mpsc::Sender;

use super::history::Delta;
use super::kept::Aggregate;
use super::route::{Among, Edges, Side, Stored, Task};
use crate::scan::block::Block;
use crate::scan::exec::{candidates, prefetch};
use crate::scan::leaf::Pieces;
use crate::scan::{BATCH_ROWS, Conditions, Selection, batch_of};

/// So many rows that nearly all have keys of their own show that totals save nothing.
pub const TELLING_ROWS: usize = 64 << 10;
/// So many of the history's batches are read as one, since each has a cost however few its rows.
const JOINED_BATCHES_MAX: usize = 256;

pub type Output = Sender<datafusion::common::Result<RecordBatch>>;

pub struct Totaller {
    pub recipe: Arc<Recipe>,
    pub totals: Totals,
    /// Totals that grow beyond this are sent on, if they may be.
    pub bytes_max: usize,
    pub row_bytes_max: usize,
    /// Only a scan has one. What takes rows back means nothing until it is whole.
    pub outlet: Option<Outlet>,
    pub rows_totalled: Count,
    /// The rows that have come into the span of time, or gone out of it.
    pub rows_crossed: usize,
}

pub struct Outlet {
    pub output: Output,
    pub aggregate: Option<Arc<Aggregate>>,
    /// After so many rows, their groups are counted.
    pub telling_rows: usize,
    pub is_used: bool,
}

/// Each with its place in its file, in their order.
type Blocks = Vec<(lake::Section, Block)>;

/// A task whose files are open.
enum Opened {
    Compare(EitherOrBoth<(Arc<Side>, Blocks)>),
    Edge(Arc<Edges>, Blocks),
    Follow(Arc<Side>, Arc<Delta>),
}

/// The blocks that may meet the conditions. With `fetches`, all that will be read of them is fetched too.
async fn blocks(
    side: &Side,
    stored: &Stored,
    wanted: &Conditions,
    fetches: bool,
) -> Result<Blocks> {
    let file = match stored {
        Stored::Tail(part) => return Ok(vec![(0.into(), Block::Tail(part.clone()))]),
        Stored::File(file) => {
            Arc::new(quota::shared(side.table.files_from.lake.open_file(file)).await?)
        }
    };
    let own = candidates(file.index(), 0..usize::MAX, &wanted.files, &side.table);
    let own = Vec::from_iter(own.flat_map(|(_, sections)| sections));
    if fetches {
        prefetch(&side.table, &[&*side.sliding, &*side.fixed].concat(), &file, &own).await;
    }
    Ok(own.into_iter().map(|section| (section, Block::Stored(file.clone(), section))).collect())
}

async fn open(task: Task) -> Result<Opened> {
    let of = async |(side, stored): Among, fetches| {
        blocks(&side, &stored, &side.wanted, fetches).await.map(|blocks| (side, blocks))
    };
    Ok(match task {
        Task::Compare(EitherOrBoth::Left(then)) => {
            Opened::Compare(EitherOrBoth::Left(of(then, true).await?))
        }
        Task::Compare(EitherOrBoth::Right(now)) => {
            Opened::Compare(EitherOrBoth::Right(of(now, true).await?))
        }
        Task::Compare(EitherOrBoth::Both(then, now)) => {
            Opened::Compare(EitherOrBoth::Both(of(then, false).await?, of(now, false).await?))
        }
        Task::Edge(edges, stored) => {
            let own = blocks(&edges.now, &stored, &edges.crossing, true).await?;
            Opened::Edge(edges, own)
        }
        Task::Follow(side, delta) => Opened::Follow(side, delta),
    })
}

impl Totaller {
    pub fn new(recipe: &Arc<Recipe>, bytes_max: usize, row_bytes_max: usize) -> Result<Totaller> {
        let (recipe, totals) = (recipe.clone(), Totals::new(recipe)?);
        let (outlet, rows_totalled, rows_crossed) = Default::default();
        Ok(Totaller {
            recipe,
            totals,
            bytes_max,
            row_bytes_max,
            outlet,
            rows_totalled,
            rows_crossed,
        })
    }

    pub async fn run(&mut self, tasks: Pieces<Task>) -> Result<()> {
        let mut opened = tasks.opened(open);
        while let Some(task) = opened.next().await {
            match task? {
                Opened::Compare(sides) => self.compare(sides).await?,
                Opened::Edge(edges, blocks) => self.cross(&edges, blocks).await?,
                Opened::Follow(side, delta) => self.follow(&side, &delta).await?,
            }
        }
        Ok(())
    }

    async fn compare(&mut self, sides: EitherOrBoth<(Arc<Side>, Blocks)>) -> Result<()> {
        let (then, now) = sides.left_and_right();
        let [then, now] = [then, now].map(|side| {
            let own =
                side.into_iter().flat_map(|(side, blocks)| std::iter::repeat(side).zip(blocks));
            Vec::from_iter(own.map(|(side, (number, block))| (number, side, block)))
        });
        for pair in Vec::from_iter(then.into_iter().merge_join_by(now, |a, b| a.0.cmp(&b.0))) {
            let live =
                |(_, side, block): (_, Arc<Side>, Block)| (block.live(&side.table), side, block);
            let mut pair = pair.map_any(live, live);
            if let EitherOrBoth::Both((then, ..), (now, ..)) = &mut pair {
                (*then, *now) = (&*then & &!&*now, &*now & &!&*then);
            }
            let (then, now) = pair.left_and_right();
            for (sign, own) in [(-1, then), (1, now)] {
                let Some((rows, side, block)) = own else { continue };
                let rows = self.within(&side, &block, rows).await?;
                self.add(&side, block, rows, sign).await?;
            }
        }
        Ok(())
    }

    async fn cross(&mut self, Edges { then, now, .. }: &Edges, blocks: Blocks) -> Result<()> {
        for (_, block) in blocks {
            let live = block.live(&now.table);
            let were = self.within(then, &block, live.clone()).await?;
            let are = self.within(now, &block, live).await?;
            self.rows_crossed += self.add(now, block.clone(), &were & &!&are, -1).await?;
            self.rows_crossed += self.add(now, block, &are & &!&were, 1).await?;
        }
        Ok(())
    }

    async fn follow(&mut self, side: &Side, Delta { rows, blocks }: &Delta) -> Result<()> {
        let listed = (!blocks.is_empty()).then(|| Selection::Listed(blocks.clone().into()));
        for sign in [-1, 1] {
            let own = Vec::from_iter(rows.iter().filter(|it| it.0 == sign).map(|it| &it.1));
            let alike = own.chunk_by(|a, b| a.columns == b.columns);
            for some in Vec::from_iter(alike.flat_map(|all| all.chunks(JOINED_BATCHES_MAX))) {
                let batch = joined(some)?;
                let is_listed = listed.as_ref().map(|it| it.at(batch.addresses.values()));
                let block = Block::Changed(batch);
                let live = block.live(&side.table);
                let live = is_listed.map_or(live.clone(), |is_listed| &live & &!&is_listed);
                let rows = self.within(side, &block, live).await?;
                self.add(side, block, rows, sign).await?;
            }
        }
        Ok(())
    }

    /// Those of the rows that are in the side's span.
    async fn within(
        &mut self,
        side: &Side,
        block: &Block,
        rows: BooleanBuffer,
    ) -> Result<BooleanBuffer> {
        tokio::task::coop::consume_budget().await;
        block.narrow(rows, &side.table, &side.sliding, self.row_bytes_max).await
    }

    /// Says how many of them counted.
    async fn add(
        &mut self,
        side: &Side,
        block: Block,
        rows: BooleanBuffer,
        sign: i64,
    ) -> Result<usize> {
        let (Side { table, fixed, .. }, count) = (side, rows.count_set_bits());
        self.rows_totalled.add(count);
        if count >= BATCH_ROWS {
            tokio::task::yield_now().await;
        }
        let (rows, mut counted) = (block.narrow(rows, table, fixed, self.row_bytes_max).await?, 0);
        for values in block.read(rows, table, self.row_bytes_max).await? {
            let batch = batch_of(&table.arrow(), values?)?;
            let aggregate = self.outlet.as_ref().and_then(|outlet| outlet.aggregate.as_ref());
            if aggregate.is_some_and(|it| it.unfit.holds()) {
                self.send_early(self.recipe.ungrouped(batch)?).await?;
                continue;
            }
            counted += self.totals.add(batch, sign)?;
            if self.totals.bytes() > self.bytes_max || self.saves_nothing() {
                let totals = self.totals.take()?;
                self.send_early(totals).await?;
            }
        }
        Ok(counted)
    }

    fn saves_nothing(&self) -> bool {
        let (rows, groups) = (self.totals.rows_added(), self.totals.groups());
        self.outlet.as_ref().is_some_and(|it| rows >= it.telling_rows && groups > rows / 10 * 9)
    }

    pub async fn send_early(&mut self, totals: Subtotals) -> Result<()> {
        let outlet = self.outlet.as_mut().context("the changes to a total have too many groups")?;
        outlet.aggregate.iter().for_each(|aggregate| aggregate.unfit.begin());
        outlet.is_used = true;
        send(&outlet.output, &totals, &self.recipe).await
    }
}

pub async fn send(output: &Output, totals: &Subtotals, recipe: &Recipe) -> Result<()> {
    for batch in totals.batches(recipe)? {
        // The task is aborted once nobody reads.
        let _ = output.send(Ok(batch)).await;
    }
    Ok(())
}

/// They have the same columns.
fn joined(batches: &[&Batch]) -> Result<Batch> {
    let addresses = concat(&Vec::from_iter(batches.iter().map(|it| &it.addresses as _)))?;
    let values = concat_batches(&batches[0].values.schema(), batches.iter().map(|it| &it.values))?;
    Ok(Batch {
        columns: batches[0].columns.clone(),
        values,
        addresses: addresses.as_primitive().clone(),
    })
}
