//! A window function's values for one page after another.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    ArrayRef, Float64Array, Int32Array, Int64Array, UInt32Array, new_null_array,
};
use datafusion::arrow::compute::{interleave, take};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

use super::frames::pieces;
use super::places::Place;
use super::running::Running;
use super::{Call, Reading};
use crate::physical::spilling::Expr;
use crate::physical::spilling::tape::{Cursor, Tape};
use crate::plan::{Edge, Exclusion, WindowFunction};

pub struct Reader {
    /// At the rows that enter the frame, and at those that leave it.
    cursors: [Cursor; 2],
    dense_rank: i64,
    running: Running,
    /// The rows that are in `moving`.
    held: Range<usize>,
    /// With its value.
    moving: Option<(Box<dyn Accumulator>, ScalarValue)>,
}

/// Whether rows leave its frames only when a partition ends.
fn only_grows(call: &Call) -> bool {
    call.frame.edges[0] == Edge::Unbounded && call.frame.exclusion == Exclusion::Nothing
}

/// The first row that is read for any frame after this one.
pub fn first_needed(call: &Call, frame: Range<usize>) -> usize {
    let picks = matches!(call.reading, Reading::Nth(_) | Reading::Last);
    if only_grows(call) && !picks { frame.end } else { frame.start.min(frame.end) }
}

impl Reader {
    pub fn new(arguments: &[Expr]) -> Reader {
        let cursors = [Cursor::new(arguments), Cursor::new(arguments)];
        Reader { cursors, dense_rank: 0, held: 0..0, running: Running::default(), moving: None }
    }

    pub fn ranks(&mut self, function: WindowFunction, tiles: usize, places: &[Place]) -> ArrayRef {
        let numbers = |number: &mut dyn FnMut(&Place) -> i64| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values(places.iter().map(number)))
        };
        let shares = |share: fn(&Place) -> (usize, usize)| -> ArrayRef {
            let shares =
                places.iter().map(share).map(|(part, all)| part as f64 / all.max(1) as f64);
            Arc::new(Float64Array::from_iter_values(shares))
        };
        match function {
            WindowFunction::Rank => {
                numbers(&mut |it| (it.peers.start - it.partition.start + 1) as i64)
            }
            WindowFunction::DenseRank => numbers(&mut |it| {
                self.dense_rank *= i64::from(it.row != it.partition.start);
                self.dense_rank += i64::from(it.row == it.peers.start);
                self.dense_rank
            }),
            WindowFunction::PercentRank => {
                shares(|it| (it.peers.start - it.partition.start, it.partition.len() - 1))
            }
            WindowFunction::CumeDist => {
                shares(|it| (it.peers.end - it.partition.start, it.partition.len()))
            }
            WindowFunction::Ntile => {
                Arc::new(Int32Array::from_iter_values(places.iter().map(|it| tile(it, tiles))))
            }
            _ => numbers(&mut |it| (it.row - it.partition.start + 1) as i64),
        }
    }

    pub async fn read(
        &mut self,
        call: &Call,
        places: &[Place],
        frames: &[Range<usize>],
        tape: &Tape,
    ) -> Result<ArrayRef> {
        match &call.reading {
            Reading::Running(total) => {
                let wanted = (*total, only_grows(call), &call.result);
                self.running.over(frames, wanted, &mut self.cursors, tape).await
            }
            Reading::Aggregate(function) => {
                self.aggregates(call, function, places, frames, tape).await
            }
            _ => self.picked(call, places, frames, tape).await,
        }
    }

    async fn picked(
        &mut self,
        call: &Call,
        places: &[Place],
        frames: &[Range<usize>],
        tape: &Tape,
    ) -> Result<ArrayRef> {
        let (mut pages, mut picks) = (vec![new_null_array(&call.result, 1)], vec![]);
        let cursor = &mut self.cursors[0];
        for (place, frame) in places.iter().zip(frames) {
            let Some(row) = pick(call, place, frame) else {
                picks.push((0, 0));
                continue;
            };
            if pages.len() == 1 || !cursor.rows.contains(&row) {
                cursor.seek(tape, row).await?;
                pages.push(cursor.columns[0].clone());
            }
            picks.push((pages.len() - 1, row - cursor.rows.start));
        }
        Ok(interleave(&Vec::from_iter(pages.iter().map(AsRef::as_ref)), &picks)?)
    }

    async fn aggregates(
        &mut self,
        call: &Call,
        function: &AggregateFunctionExpr,
        places: &[Place],
        frames: &[Range<usize>],
        tape: &Tape,
    ) -> Result<ArrayRef> {
        let (mut values, mut picks, mut last) = (vec![], vec![], vec![]);
        for (place, frame) in places.iter().zip(frames) {
            let own = || pieces(call.frame.exclusion, place, frame);
            if values.is_empty() || !own().eq(last.iter().cloned()) {
                quota::checkpoint();
                last = own().collect();
                values.push(match &last[..] {
                    [only] => self.move_to(only, function, only_grows(call), tape).await?,
                    several => self.aggregate_anew(several, function, tape).await?,
                });
            }
            picks.push(values.len() as u32 - 1);
        }
        Ok(take(&ScalarValue::iter_to_array(values)?, &UInt32Array::from(picks), None)?)
    }

    async fn aggregate_anew(
        &mut self,
        pieces: &[Range<usize>],
        function: &AggregateFunctionExpr,
        tape: &Tape,
    ) -> Result<ScalarValue> {
        self.moving = None;
        let mut state = function.create_accumulator()?;
        for piece in pieces {
            let mut rows = piece.clone();
            while let Some(columns) = self.cursors[0].take(tape, &mut rows).await? {
                state.update_batch(&columns)?;
            }
        }
        state.evaluate()
    }

    /// A frame that overlaps the last one is reached by moving that.
    async fn move_to(
        &mut self,
        frame: &Range<usize>,
        function: &AggregateFunctionExpr,
        only_grows: bool,
        tape: &Tape,
    ) -> Result<ScalarValue> {
        let held = std::mem::replace(&mut self.held, frame.clone());
        let (mut state, held) = match self.moving.take() {
            Some(same) if held == *frame => return Ok(self.moving.insert(same).1.clone()),
            Some((state, _)) if held.contains(&frame.start) && held.end <= frame.end => {
                (state, held)
            }
            _ if only_grows => (function.create_accumulator()?, frame.start..frame.start),
            _ => (function.create_sliding_accumulator()?, frame.start..frame.start),
        };
        let (mut entering, mut leaving) = (held.end..frame.end, held.start..frame.start);
        while let Some(columns) = self.cursors[0].take(tape, &mut entering).await? {
            state.update_batch(&columns)?;
        }
        while let Some(columns) = self.cursors[1].take(tape, &mut leaving).await? {
            state.retract_batch(&columns)?;
        }
        let value = state.evaluate()?;
        Ok(self.moving.insert((state, value)).1.clone())
    }
}

fn pick(call: &Call, place: &Place, frame: &Range<usize>) -> Option<usize> {
    let mut pieces = pieces(call.frame.exclusion, place, frame);
    let Reading::Nth(mut skipped) = call.reading else { return Some(pieces.next_back()?.end - 1) };
    pieces.find_map(|piece| {
        let row = piece.clone().nth(skipped);
        skipped = skipped.saturating_sub(piece.len());
        row
    })
}

/// The rows that are left over go to the first tiles, one to each.
fn tile(Place { row, partition, .. }: &Place, tiles: usize) -> i32 {
    let (before, small, left_over) =
        (row - partition.start, partition.len() / tiles, partition.len() % tiles);
    let is_in_large = before < left_over * (small + 1);
    1 + if is_in_large { before / (small + 1) } else { (before - left_over) / small } as i32
}
