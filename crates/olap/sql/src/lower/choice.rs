//! A `CASE` whose branches are quick and cannot fail. All are computed for all rows, and each row takes its own,
//! where DataFusion would copy out each branch's rows and merge the results.

use std::hint::select_unpredictable;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, PrimitiveArray, UInt16Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::{concat, interleave, nullif, take};
use datafusion::arrow::datatypes::{ArrowPrimitiveType, DataType};
use datafusion::arrow::downcast_primitive_array;
use datafusion::arrow::error::ArrowError;
use types::{Error, Result};

use crate::functions::Call;
use crate::plan::Scalar;
use crate::plan::common::is_quick;

/// With more, it pays to drop the rows that have been decided.
const ARGUMENTS_MAX: usize = 17;

pub fn suits(case: &Scalar) -> bool {
    let ty = case.ty.arrow();
    (ty.is_primitive() || matches!(ty, DataType::Utf8View | DataType::BinaryView))
        && (3..=ARGUMENTS_MAX).contains(&case.args.len())
        && case.args[1..].iter().all(is_quick)
}

/// Its arguments are pairs of a condition and a result, and then the default.
pub fn choose(call: &Call) -> Result<ArrayRef> {
    let (pairs, default) = call.arguments.as_chunks::<2>();
    let branches = pairs.iter().rev().map(|[test, result]| (holding(test, call.rows), result));
    let choice = Choice { rows: call.rows, default: &default[0], branches: branches.collect() };
    choice.made().map_err(Error::internal)
}

fn holding(test: &ArrayRef, rows: usize) -> BooleanBuffer {
    let holds = test.as_boolean().values();
    match test.nulls() {
        _ if test.len() != rows => everywhere(test.is_valid(0) && holds.value(0), rows),
        Some(known) => holds & known.inner(),
        None => holds.clone(),
    }
}

fn everywhere(bit: bool, rows: usize) -> BooleanBuffer {
    if bit { BooleanBuffer::new_set(rows) } else { BooleanBuffer::new_unset(rows) }
}

/// Each result has a value for each row, or one for all.
struct Choice<'a> {
    rows: usize,
    default: &'a ArrayRef,
    /// The last first, so that an earlier one overwrites it.
    branches: Vec<(BooleanBuffer, &'a ArrayRef)>,
}

impl Choice<'_> {
    fn results(&self) -> impl Iterator<Item = &ArrayRef> {
        [self.default].into_iter().chain(self.branches.iter().map(|(_, result)| *result))
    }

    fn made(&self) -> Result<ArrayRef, ArrowError> {
        if let [(holds, result)] = &self.branches[..]
            && result.len() == self.rows
            && self.default.null_count() == self.default.len()
        {
            return nullif(result, &BooleanArray::new(!holds, None));
        }
        let is_inline =
            |it: &ArrayRef| it.as_binary_view_opt().is_some_and(|it| it.data_buffers().is_empty());
        if self.results().all(is_inline) {
            let views = self.merged(self.results().map(|it| &it.as_binary_view().views()[..]));
            return Ok(Arc::new(BinaryViewArray::try_new(views.into(), vec![], self.nulls())?));
        }
        let default = &**self.default;
        downcast_primitive_array!(default => Ok(self.numbers(default)), _ => self.others())
    }

    fn numbers<T: ArrowPrimitiveType>(&self, like: &PrimitiveArray<T>) -> ArrayRef {
        let values = self.merged(self.results().map(|it| &it.as_primitive::<T>().values()[..]));
        let array = PrimitiveArray::<T>::new(values.into(), self.nulls());
        Arc::new(array.with_data_type(like.data_type().clone()))
    }

    fn others(&self) -> Result<ArrayRef, ArrowError> {
        let results = Vec::from_iter(self.results().map(|it| &**it));
        let numbers = Vec::from_iter(0..results.len() as u16);
        let chosen = self.merged(numbers.chunks(1));
        if results.iter().all(|it| it.len() == 1) {
            return take(&concat(&results)?, &UInt16Array::from(chosen), None);
        }
        let place = |(row, result): (usize, u16)| {
            (result.into(), row.min(results[usize::from(result)].len() - 1))
        };
        interleave(&results, &Vec::from_iter(chosen.into_iter().enumerate().map(place)))
    }

    /// `results` are in the order of [`Choice::results`].
    fn merged<'a, T: Copy + 'a>(&self, mut results: impl Iterator<Item = &'a [T]>) -> Vec<T> {
        let mut all = match results.next().unwrap_or_default() {
            [constant] => vec![*constant; self.rows],
            each => each.to_vec(),
        };
        for ((holds, _), result) in self.branches.iter().zip(results) {
            match result {
                [constant] => overwrite(&mut all, holds, |_| *constant),
                each => overwrite(&mut all, holds, |row| each[row]),
            }
        }
        all
    }

    fn nulls(&self) -> Option<NullBuffer> {
        self.results().find(|it| it.null_count() > 0)?;
        let known = |result: &ArrayRef| match result.nulls() {
            Some(nulls) if result.len() == self.rows => nulls.inner().clone(),
            _ => everywhere(result.null_count() == 0, self.rows),
        };
        let with = |later: BooleanBuffer, (holds, result): &(BooleanBuffer, &ArrayRef)| {
            &(holds & &known(result)) | &(&!holds & &later)
        };
        Some(self.branches.iter().fold(known(self.default), with).into())
    }
}

#[inline]
fn overwrite<T: Copy>(all: &mut [T], holds: &BooleanBuffer, value: impl Fn(usize) -> T) {
    if holds.count_set_bits() < all.len() / 2 {
        return holds.set_indices().for_each(|row| all[row] = value(row));
    }
    let words = holds.bit_chunks();
    for (first, (values, word)) in
        (0..).step_by(64).zip(all.chunks_mut(64).zip(words.iter_padded()))
    {
        for (at, own) in values.iter_mut().enumerate() {
            *own = select_unpredictable(word >> at & 1 != 0, value(first + at), *own);
        }
    }
}
