//! Counts, and sums and extremes of integers and decimals, which rows enter and leave one by one.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int16Array, Int32Array, Int64Array,
};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int16Type, Int32Type, Int64Type};
use datafusion::common::Result;
use types::DECIMAL_NAN;

use crate::physical::spilling::tape::{Cursor, Tape};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Total {
    Count,
    /// Of values that are too short to overflow it.
    Sum,
    Min,
    Max,
}

#[derive(Default)]
pub struct Running {
    rows: Range<usize>,
    values: i64,
    nans: i64,
    sum: i128,
    /// The rows and values that no later one has beaten, with the extreme first.
    candidates: VecDeque<(usize, i128)>,
}

impl Running {
    /// The cursors are for the rows that enter, and for those that leave.
    pub async fn over(
        &mut self,
        frames: &[Range<usize>],
        (total, only_grows, result): (Total, bool, &DataType),
        cursors: &mut [Cursor; 2],
        tape: &Tape,
    ) -> Result<ArrayRef> {
        let mut all = Vec::with_capacity(frames.len());
        while let Err((cursor, row)) = self.at_hand(frames, (total, only_grows), cursors, &mut all)
        {
            cursors[cursor].seek(tape, row).await?;
        }
        let all = all.into_iter();
        Ok(match result {
            DataType::Int16 => Arc::new(Int16Array::from_iter(all.map(|it| Some(it? as i16)))),
            DataType::Int32 => Arc::new(Int32Array::from_iter(all.map(|it| Some(it? as i32)))),
            DataType::Int64 => Arc::new(Int64Array::from_iter(all.map(|it| Some(it? as i64)))),
            decimal => Arc::new(Decimal128Array::from_iter(all).with_data_type(decimal.clone())),
        })
    }

    /// Goes on until a cursor must move, and then says which and to what row.
    fn at_hand(
        &mut self,
        frames: &[Range<usize>],
        (total, only_grows): (Total, bool),
        cursors: &[Cursor; 2],
        results: &mut Vec<Option<i128>>,
    ) -> Result<(), (usize, usize)> {
        let values = cursors.each_ref().map(values_of);
        let value = |cursor: usize, row: usize| values[cursor](row).ok_or((cursor, row));
        for frame in &frames[results.len()..] {
            if frame.start >= self.rows.end {
                (self.rows, self.values, self.nans, self.sum) = (frame.start..frame.start, 0, 0, 0);
                self.candidates.clear();
            }
            while self.rows.end < frame.end {
                if let Some(value) = value(0, self.rows.end)? {
                    self.enter(value, total, only_grows);
                }
                self.rows.end += 1;
            }
            while self.rows.start < frame.start {
                let leaving = self.rows.start;
                if let Some(value) = value(1, leaving)? {
                    self.add(value, -1);
                    self.candidates.pop_front_if(|(row, _)| *row == leaving);
                }
                self.rows.start += 1;
            }
            results.push(match total {
                Total::Count => Some(self.values.into()),
                Total::Sum if self.nans > 0 => Some(DECIMAL_NAN),
                Total::Sum => (self.values > 0).then_some(self.sum),
                Total::Min | Total::Max => self.candidates.front().map(|(_, value)| *value),
            });
        }
        Ok(())
    }

    #[inline]
    fn enter(&mut self, value: i128, total: Total, only_grows: bool) {
        self.add(value, 1);
        if matches!(total, Total::Min | Total::Max) {
            let is_beaten = |earlier: i128| {
                if total == Total::Min { earlier >= value } else { earlier <= value }
            };
            while self.candidates.pop_back_if(|(_, earlier)| is_beaten(*earlier)).is_some() {}
            if !only_grows || self.candidates.is_empty() {
                self.candidates.push_back((self.rows.end, value));
            }
        }
    }

    #[inline]
    fn add(&mut self, value: i128, sign: i64) {
        self.values += sign;
        match value {
            DECIMAL_NAN => self.nans += sign,
            _ => self.sum = self.sum.wrapping_add(value.wrapping_mul(sign.into())),
        }
    }
}

/// `None` for a row that the cursor does not have. Values of other types are only counted, and give 0.
fn values_of(cursor: &Cursor) -> impl Fn(usize) -> Option<Option<i128>> {
    let column = cursor.columns.first();
    let nulls = column.and_then(|it| it.nulls());
    let decimals = column.and_then(|it| it.as_primitive_opt::<Decimal128Type>());
    let longs = column.and_then(|it| it.as_primitive_opt::<Int64Type>());
    let integers = column.and_then(|it| it.as_primitive_opt::<Int32Type>());
    let shorts = column.and_then(|it| it.as_primitive_opt::<Int16Type>());
    move |row| {
        let at = cursor.rows.contains(&row).then(|| row - cursor.rows.start)?;
        let value = match (decimals, longs, integers, shorts) {
            (Some(all), ..) => all.value(at),
            (_, Some(all), ..) => all.value(at).into(),
            (.., Some(all), _) => all.value(at).into(),
            (.., Some(all)) => all.value(at).into(),
            _ => 0,
        };
        Some(nulls.is_none_or(|nulls| nulls.is_valid(at)).then_some(value))
    }
}
