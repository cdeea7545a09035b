//! Numbers the groups of rows, and spares the hash table most of them.
//!
//! DataFusion's table alone decides which keys are equal. It costs 5 to 20 ns a row, so it is asked
//! once for all rows whose keys have the same bits: once ever for integers in a narrow range, and
//! otherwise once in each batch.

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, UInt32Array, downcast_integer_array};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{ArrowNativeType, SchemaRef};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use crate::repeats::{BATCHES_SKIPPED, ROWS_MIN, Repeats};

/// The table for such a range stays in a core's own caches.
const SPAN_MAX: i128 = 256 << 10;
const UNKNOWN: u32 = u32::MAX;

pub struct Groups {
    table: Box<dyn GroupValues>,
    /// For each integer from `least` on, its group.
    by_integer: Vec<u32>,
    least: i64,
    batches_to_skip: u32,
}

impl Groups {
    /// There must be a key.
    pub fn new(keys: SchemaRef) -> Result<Groups> {
        let table = new_group_values(keys, &GroupOrdering::None)?;
        Ok(Groups { table, by_integer: vec![], least: 0, batches_to_skip: 0 })
    }

    pub fn count(&self) -> usize {
        self.table.len()
    }

    pub fn bytes(&self) -> usize {
        self.table.size() + size_of_val(&*self.by_integer)
    }

    /// The keys of all groups, by number.
    pub fn into_keys(mut self) -> Result<Vec<ArrayRef>> {
        self.table.emit(EmitTo::All)
    }

    /// Gives the group of each row in `numbers`.
    pub fn number(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<()> {
        numbers.clear();
        let is_done = match keys {
            _ if keys[0].len() < ROWS_MIN => false,
            _ if self.batches_to_skip > 0 => {
                self.batches_to_skip -= 1;
                false
            }
            [key] if self.by_integer_key(&**key, keys, numbers)? => true,
            _ => self.by_repeats(keys, numbers)?,
        };
        if is_done { Ok(()) } else { self.table.intern(keys, numbers) }
    }

    fn by_integer_key(
        &mut self,
        key: &dyn Array,
        keys: &[ArrayRef],
        numbers: &mut Vec<usize>,
    ) -> Result<bool> {
        Ok(key.null_count() == 0
            && downcast_integer_array!(
                key => self.by_integers(key.values(), keys, numbers)?,
                _ => false
            ))
    }

    fn by_integers<T: ArrowNativeType + Ord + Into<i128>>(
        &mut self,
        values: &[T],
        keys: &[ArrayRef],
        numbers: &mut Vec<usize>,
    ) -> Result<bool> {
        let look_up = |own: &Groups, numbers: &mut Vec<usize>| {
            let (known, least, mut greatest) = (&own.by_integer[..], own.least, 0);
            numbers.clear();
            numbers.extend(values.iter().map(|value| {
                let place = ((*value).into() as i64).wrapping_sub(least) as usize;
                let number = known.get(place).copied().unwrap_or(UNKNOWN);
                greatest = greatest.max(number);
                number as usize
            }));
            greatest != UNKNOWN
        };
        if !self.by_integer.is_empty() && look_up(self, numbers) {
            return Ok(true);
        }
        numbers.resize(values.len(), UNKNOWN as usize);
        let is_new = |row: &u32| numbers[*row as usize] == UNKNOWN as usize;
        let new = Vec::from_iter((0..values.len() as u32).filter(is_new));
        let ends = new.iter().map(|row| values[*row as usize].into());
        let (low, high) =
            ends.fold((i128::MAX, i128::MIN), |(low, high), it| (low.min(it), high.max(it)));
        if !self.cover(low..high + 1) {
            numbers.clear();
            return Ok(false);
        }
        for (row, number) in new.iter().zip(self.ask(keys, new.clone().into())?) {
            numbers[*row as usize] = number;
            let place = (values[*row as usize].into() as i64).wrapping_sub(self.least) as usize;
            self.by_integer[place] = number as u32;
        }
        Ok(true)
    }

    /// Makes `by_integer` reach over these too, with room to spare, unless they are too far apart.
    fn cover(&mut self, wanted: Range<i128>) -> bool {
        let had = i128::from(self.least)..i128::from(self.least) + self.by_integer.len() as i128;
        if had.start <= wanted.start && wanted.end <= had.end {
            return true;
        }
        let both = match had.is_empty() {
            true => wanted,
            false => had.start.min(wanted.start)..had.end.max(wanted.end),
        };
        let span = both.end - both.start;
        let Some(least) = i64::try_from(both.start - span / 8).ok().filter(|_| span <= SPAN_MAX)
        else {
            return false;
        };
        let known =
            std::mem::replace(&mut self.by_integer, vec![UNKNOWN; (span + span / 4) as usize]);
        if !known.is_empty() {
            self.by_integer[(self.least - least) as usize..][..known.len()].copy_from_slice(&known);
        }
        self.least = least;
        true
    }

    fn by_repeats(&mut self, keys: &[ArrayRef], numbers: &mut Vec<usize>) -> Result<bool> {
        let Some(Repeats { firsts, kinds }) = Repeats::of(keys, keys[0].len() / 2) else {
            self.batches_to_skip = BATCHES_SKIPPED;
            return Ok(false);
        };
        let found = self.ask(keys, firsts)?;
        numbers.extend(kinds.iter().map(|kind| found[usize::from(*kind)]));
        Ok(true)
    }

    fn ask(&mut self, keys: &[ArrayRef], rows: UInt32Array) -> Result<Vec<usize>> {
        let mut numbers = vec![];
        self.table.intern(&take_arrays(keys, &rows, None)?, &mut numbers)?;
        Ok(numbers)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{BooleanArray, Int64Array, RecordBatch, StringViewArray};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn column(kind: u32, random: &mut StdRng) -> ArrayRef {
        let start = [0, -3000, 70_000, i64::MIN, i64::MAX - 9000][random.random_range(0..5)];
        let (span, nulls) = ([2, 50, 9000][random.random_range(0..3)], random.random_bool(0.3));
        let numbers = (0..3000)
            .map(|_| Some(start + random.random_range(0..span)).filter(|it| !nulls || it % 5 != 0));
        let array: ArrayRef = match kind {
            0 => Arc::new(Int64Array::from_iter(numbers)),
            1 => Arc::new(BooleanArray::from_iter(numbers.map(|it| it.map(|it| it % 2 == 0)))),
            _ => {
                Arc::new(StringViewArray::from_iter(numbers.map(|it| it.map(|it| it.to_string()))))
            }
        };
        array.slice(7, 2900)
    }

    #[test]
    fn each_row_gets_the_one_group_that_has_its_keys() {
        for seed in 0..100 {
            let random = &mut StdRng::seed_from_u64(seed);
            let kinds = Vec::from_iter((0..=seed % 3).map(|_| random.random_range(0..3)));
            let mut batch = |_| Vec::from_iter(kinds.iter().map(|kind| column(*kind, random)));
            let batches = Vec::from_iter((0..6).map(&mut batch));
            let named = batches[0].iter().map(|array| ("", array.clone(), true));
            let schema = RecordBatch::try_from_iter_with_nullable(named).unwrap().schema();
            let [mut groups, mut plain] = [(); 2].map(|()| Groups::new(schema.clone()).unwrap());
            let mut number = |keys: &Vec<ArrayRef>| {
                let mut numbers = vec![];
                plain.table.intern(keys, &mut numbers).unwrap();
                groups.number(keys, &mut numbers).unwrap();
                UInt32Array::from_iter_values(numbers.into_iter().map(|it| it as u32))
            };
            let numbers = Vec::from_iter(batches.iter().map(&mut number));
            assert_eq!(groups.count(), plain.count(), "seed {seed}");
            let keys = groups.into_keys().unwrap();
            for (batch, numbers) in batches.iter().zip(numbers) {
                assert!(take_arrays(&keys, &numbers, None).unwrap() == *batch, "seed {seed}");
            }
        }
    }
}
