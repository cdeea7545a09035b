//! Window functions over sorted rows.
//!
//! Rows go on a [`Tape`], and a page is answered as soon as its frames have arrived. Neither edge of a
//! frame ever moves back, so the rows before every frame are forgotten. What lies between may spill.

mod frames;
mod places;
mod readers;
mod running;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::WindowAggExec;
use futures::{StreamExt, TryStreamExt, stream};

use super::tape::{Page, Tape};
use super::{Batches, Room};
use crate::lower::window_call;
use crate::plan::{Edge, Exclusion, Frame, WindowFunction};
use frames::Frames;
use places::{Place, Runs};
use readers::Reader;
pub use running::Total;

/// Its expressions are the function's arguments, then the keys of its frame, its partition and its order.
#[derive(Debug)]
pub struct Call {
    pub reading: Reading,
    pub frame: Frame,
    pub arguments: usize,
    pub partition_keys: usize,
    /// Peers agree in so many keys, the partition's among them.
    pub peer_keys: usize,
    pub result: DataType,
}

/// What is made of a row's frame.
#[derive(Debug)]
pub enum Reading {
    /// Only the row's place counts. `ntile` has a number of tiles.
    Rank(WindowFunction, usize),
    /// The argument, after so many rows.
    Nth(usize),
    Last,
    Running(Total),
    Aggregate(Arc<AggregateFunctionExpr>),
}

impl Call {
    fn is_same_for_peers(&self) -> bool {
        let Frame { counts_rows, edges, exclusion, .. } = self.frame;
        match self.reading {
            Reading::Rank(it, _) => {
                !matches!(it, WindowFunction::RowNumber | WindowFunction::Ntile)
            }
            _ => exclusion == Exclusion::Nothing && (!counts_rows || edges == [Edge::Unbounded; 2]),
        }
    }

    /// The first row that may not have arrived when the rows before `end` are answered, unless their
    /// partition has ended. `None` while that is not known.
    fn horizon(&self, end: usize, peers: &Runs) -> Option<usize> {
        use WindowFunction::{CumeDist, Ntile, PercentRank};
        let (frame, peers_have_ended) = (&self.frame, peers.last_start >= end);
        match (&self.reading, frame.edges) {
            (Reading::Rank(PercentRank | CumeDist | Ntile, _), _) => None,
            (Reading::Rank(..), _) => Some(end),
            _ if frame.exclusion != Exclusion::Nothing && !peers_have_ended => None,
            (_, [Edge::Key(_), _] | [_, Edge::Key(_) | Edge::Unbounded]) => None,
            (_, [start, Edge::Steps(last)]) => {
                let ahead = if let Edge::Steps(first) = start { first.max(last) } else { last };
                match frame.counts_rows {
                    true => Some(end + ahead.max(0) as usize),
                    false => (ahead <= 0 && peers_have_ended).then_some(end),
                }
            }
        }
    }
}

pub(super) fn run(planned: &WindowAggExec, room: Room) -> Result<Batches> {
    let input = planned.input().execute(room.partition, room.context.clone())?;
    let (mut runs, mut calls) = (BTreeMap::new(), vec![]);
    for expr in planned.window_expr() {
        let call =
            window_call(&**expr).ok_or_else(|| internal_datafusion_err!("not our window"))?;
        let exprs = expr.expressions();
        let (arguments, rest) = exprs.split_at(call.arguments);
        let (frame_keys, keys) = rest.split_at(call.frame.keys);
        for count in [call.partition_keys, call.peer_keys] {
            runs.entry(count).or_insert_with(|| Runs::new(&keys[..count]));
        }
        let (frames, reader) = (Frames::new(call.frame, frame_keys), Reader::new(arguments));
        calls.push((call, frames, reader));
    }
    let window = Window {
        tape: Tape::new(&room, input.schema()),
        input: Some(input.boxed()),
        schema: planned.schema(),
        loaded: vec![],
        answered: 0,
        runs,
        calls,
    };
    let next = |mut window: Window| async { Ok(window.next().await?.map(|batch| (batch, window))) };
    Ok(stream::try_unfold(window, next).boxed())
}

/// Repeats the value of each place for the peers that have none of their own.
fn for_all_peers(values: ArrayRef, places: &[Place], rows: &Range<usize>) -> Result<ArrayRef> {
    if places.len() == rows.len() {
        return Ok(values);
    }
    let mut picks = Vec::with_capacity(rows.len());
    for (number, place) in (0u32..).zip(places) {
        picks.resize(place.peers.end.min(rows.end) - rows.start, number);
    }
    Ok(take(&values, &UInt32Array::from(picks), None)?)
}

struct Window {
    /// Until it has ended.
    input: Option<Batches>,
    schema: SchemaRef,
    tape: Tape,
    loaded: Vec<Page>,
    answered: usize,
    /// By their number of keys.
    runs: BTreeMap<usize, Runs>,
    calls: Vec<(Arc<Call>, Frames, Reader)>,
}

impl Window {
    async fn next(&mut self) -> Result<Option<RecordBatch>> {
        while self.answered == self.tape.rows {
            if !self.read().await? {
                return Ok(None);
            }
        }
        let page = self.tape.page(self.answered, &mut self.loaded).await?;
        let rows = page.rows.clone();
        while !self.can_answer(rows.end) && self.read().await? {}

        self.runs.values_mut().for_each(|runs| runs.visit(rows.clone()));
        let (mut columns, mut needed) = (page.batch.columns().to_vec(), rows.end);
        for (call, frames, reader) in &mut self.calls {
            let (partitions, peers) =
                (&self.runs[&call.partition_keys], &self.runs[&call.peer_keys]);
            let peers_max = if call.is_same_for_peers() { 1 } else { usize::MAX };
            let places = Place::all(&rows, partitions, peers, peers_max);
            let values = if let Reading::Rank(function, tiles) = call.reading {
                reader.ranks(function, tiles, &places)
            } else {
                let bounds = frames.of(&places, &page, peers, &self.tape).await?;
                needed = needed.min(readers::first_needed(call, frames.last()));
                reader.read(call, &places, &bounds, &self.tape).await?
            };
            columns.push(for_all_peers(values, &places, &rows)?);
        }
        self.tape.forget_before(needed);
        self.runs.values_mut().for_each(|runs| runs.forget_before(needed));
        self.answered = rows.end;
        Ok(Some(RecordBatch::try_new(self.schema.clone(), columns)?))
    }

    fn can_answer(&self, end: usize) -> bool {
        self.calls.iter().all(|(call, ..)| {
            let horizon = call.horizon(end, &self.runs[&call.peer_keys]);
            self.runs[&call.partition_keys].last_start >= end
                || horizon.is_some_and(|horizon| horizon <= self.tape.rows)
        })
    }

    /// Whether there was another batch.
    async fn read(&mut self) -> Result<bool> {
        let Some(input) = &mut self.input else { return Ok(false) };
        match input.try_next().await? {
            Some(batch) if batch.num_rows() == 0 => {}
            Some(batch) => {
                self.runs.values_mut().try_for_each(|runs| runs.push(&batch))?;
                self.tape.push(batch)?;
            }
            None => self.input = None,
        }
        Ok(self.input.is_some())
    }
}
