//! A window function's values for one page after another.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int32Array, Int64Array, UInt32Array,
    new_null_array,
};
use datafusion::arrow::compute::{interleave, take};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use types::DECIMAL_NAN;

use super::frames::pieces;
use super::places::Place;
use super::{Call, Reading};
use crate::physical::spilling::Expr;
use crate::physical::spilling::tape::{Cursor, Tape};
use crate::plan::{Edge, Exclusion, WindowFunction};

pub struct Reader {
    /// At the rows that enter the frame, and at those that leave it.
    cursors: [Cursor; 2],
    dense_rank: i64,
    /// The rows that are in `total` or `moving`.
    held: Range<usize>,
    total: Total,
    /// With its value.
    moving: Option<(Box<dyn Accumulator>, ScalarValue)>,
}

#[derive(Clone, Copy, Default)]
struct Total {
    units: i128,
    values: i64,
    nans: i64,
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
        Reader { cursors, dense_rank: 0, held: 0..0, total: Total::default(), moving: None }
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
            Reading::Count | Reading::Sum => self.totals(call, frames, tape).await,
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

    async fn totals(
        &mut self,
        call: &Call,
        frames: &[Range<usize>],
        tape: &Tape,
    ) -> Result<ArrayRef> {
        let mut totals = Vec::with_capacity(frames.len());
        while let Some((cursor, row)) = self.totals_at_hand(&frames[totals.len()..], &mut totals) {
            self.cursors[cursor].seek(tape, row).await?;
        }
        let sum = |it: &Total| {
            (it.values > 0).then_some(if it.nans > 0 { DECIMAL_NAN } else { it.units })
        };
        let totals = totals.iter();
        Ok(match (&call.reading, &call.result) {
            (Reading::Count, _) => {
                Arc::new(Int64Array::from_iter_values(totals.map(|it| it.values)))
            }
            (_, DataType::Int64) => {
                Arc::new(Int64Array::from_iter(totals.map(|it| Some(sum(it)? as i64))))
            }
            (_, ty) => {
                Arc::new(Decimal128Array::from_iter(totals.map(sum)).with_data_type(ty.clone()))
            }
        })
    }

    /// Goes on until a cursor must move, and says which and to what row.
    fn totals_at_hand(
        &mut self,
        frames: &[Range<usize>],
        totals: &mut Vec<Total>,
    ) -> Option<(usize, usize)> {
        let [entering, leaving] = self.cursors.each_ref().map(adder);
        for frame in frames {
            if frame.start >= self.held.end {
                (self.held, self.total) = (frame.start..frame.start, Total::default());
            }
            while self.held.end < frame.end {
                if !entering(&mut self.total, self.held.end, 1) {
                    return Some((0, self.held.end));
                }
                self.held.end += 1;
            }
            while self.held.start < frame.start {
                if !leaving(&mut self.total, self.held.start, -1) {
                    return Some((1, self.held.start));
                }
                self.held.start += 1;
            }
            totals.push(self.total);
        }
        None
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

/// Adds a row to a total or takes it out, and says whether the cursor had it. A count ignores the units.
fn adder(cursor: &Cursor) -> impl Fn(&mut Total, usize, i64) -> bool {
    let column = cursor.columns.first();
    let nulls = column.and_then(|it| it.nulls());
    let integers = column.and_then(|it| it.as_primitive_opt::<Int64Type>());
    let decimals = column.and_then(|it| it.as_primitive_opt::<Decimal128Type>());
    move |total, row, sign| {
        if !cursor.rows.contains(&row) {
            return false;
        }
        let at = row - cursor.rows.start;
        if nulls.is_none_or(|nulls| nulls.is_valid(at)) {
            total.values += sign;
            match decimals.map(|it| it.value(at)).or(integers.map(|it| it.value(at).into())) {
                Some(DECIMAL_NAN) => total.nans += sign,
                Some(units) => {
                    total.units = total.units.wrapping_add(units.wrapping_mul(sign.into()))
                }
                None => {}
            }
        }
        true
    }
}

/// The rows that are left over go to the first tiles, one to each.
fn tile(Place { row, partition, .. }: &Place, tiles: usize) -> i32 {
    let (before, small, left_over) =
        (row - partition.start, partition.len() / tiles, partition.len() % tiles);
    let is_in_large = before < left_over * (small + 1);
    1 + if is_in_large { before / (small + 1) } else { (before - left_over) / small } as i32
}
