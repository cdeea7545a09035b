//! Numbers the groups of rows, and spares the hash table most of them.
//!
//! DataFusion's table alone decides which keys are equal. It costs 5 to 20 ns a row, so it is asked
//! once for all rows whose keys have the same bits: once ever for integers in a narrow range, and
//! otherwise once in each batch.

use std::ops::Range;

use datafusion::arrow::array::{Array, ArrayRef, UInt32Array, downcast_integer_array};
use datafusion::arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::arrow::compute::take_arrays;
use datafusion::arrow::datatypes::{ArrowNativeType, DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

/// The table for such a range stays in a core's own caches.
const SPAN_MAX: i128 = 256 << 10;
const SLOT_BITS: u32 = 12;
/// With fewer rows, a search for repeats costs more than it saves.
const ROWS_MIN: usize = 256;
/// After a batch with few repeats, so many are not searched for any.
const BATCHES_SKIPPED: u32 = 31;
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
            [key] if self.by_integer_key(&**key, keys, numbers)? => true,
            _ if self.batches_to_skip > 0 => {
                self.batches_to_skip -= 1;
                false
            }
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
        let ends = (values[0], values[0]);
        let (low, high) = values.iter().fold(ends, |(low, high), it| (low.min(*it), high.max(*it)));
        if !self.cover(low.into()..high.into() + 1) {
            return Ok(false);
        }
        let least = self.least;
        let place = |value: &T| ((*value).into() as i64).wrapping_sub(least) as usize;
        numbers.extend(values.iter().map(|value| self.by_integer[place(value)] as usize));
        let is_new = |row: &u32| numbers[*row as usize] == UNKNOWN as usize;
        let new = Vec::from_iter((0..values.len() as u32).filter(is_new));
        for (row, number) in new.iter().zip(self.ask(keys, &new)?) {
            numbers[*row as usize] = number;
            self.by_integer[place(&values[*row as usize])] = number as u32;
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
        let Some(columns) = keys.iter().map(bits_of).collect::<Option<Vec<_>>>() else {
            return Ok(false);
        };
        let (columns, rows) = (columns.iter().flatten(), keys[0].len());
        let mut hashes = vec![0; rows];
        columns.clone().for_each(|column| column.mix_into(&mut hashes));
        let mut slots = vec![0; 1 << SLOT_BITS];
        let first_in_slot = |(hash, row): (&u64, u32)| {
            let slot = &mut slots[(hash >> (u64::BITS - SLOT_BITS)) as usize];
            // Equal keys are often neighbours, so a new one takes the slot.
            let is_repeat = hashes[*slot as usize] == *hash;
            *slot = if is_repeat { *slot } else { row };
            *slot
        };
        // For each row, an earlier one that has the same bits, or else itself.
        let mut firsts = Vec::from_iter(hashes.iter().zip(0..).map(first_in_slot));
        columns.for_each(|column| column.check(&mut firsts));

        let asked = Vec::from_iter((0..rows as u32).filter(|row| firsts[*row as usize] == *row));
        if asked.len() > rows / 2 {
            self.batches_to_skip = BATCHES_SKIPPED;
            return Ok(false);
        }
        let mut found = vec![0; rows];
        for (row, number) in asked.iter().zip(self.ask(keys, &asked)?) {
            found[*row as usize] = number as u32;
        }
        numbers.extend(firsts.iter().map(|first| found[*first as usize] as usize));
        Ok(true)
    }

    fn ask(&mut self, keys: &[ArrayRef], rows: &[u32]) -> Result<Vec<usize>> {
        let mut numbers = vec![];
        if !rows.is_empty() {
            let keys = take_arrays(keys, &UInt32Array::from(rows.to_vec()), None)?;
            self.table.intern(&keys, &mut numbers)?;
        }
        Ok(numbers)
    }
}

/// Rows of one array that agree in these have the same value. Those that differ may have it too.
trait Bits {
    fn mix_into(&self, hashes: &mut [u64]);

    /// Parts each row from the one that it was taken to repeat, if they differ here.
    fn check(&self, firsts: &mut [u32]);
}

impl<T: ArrowNativeType + Into<u128>> Bits for ScalarBuffer<T> {
    fn mix_into(&self, hashes: &mut [u64]) {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        for (hash, bits) in hashes.iter_mut().zip(self.iter().map(|it| (*it).into())) {
            let folded = bits as u64 ^ ((bits >> 64) as u64).rotate_left(21);
            *hash = (hash.rotate_left(27) ^ folded).wrapping_mul(GOLDEN_RATIO);
        }
    }

    fn check(&self, firsts: &mut [u32]) {
        let all: &[T] = self;
        for ((first, own), row) in firsts.iter_mut().zip(all).zip(0..) {
            if all[*first as usize] != *own {
                *first = row;
            }
        }
    }
}

/// Those of its values, and of its nulls. A view holds a short text itself, and else where it is.
fn bits_of(array: &ArrayRef) -> Option<Vec<Box<dyn Bits>>> {
    fn words<T: ArrowNativeType + Into<u128>>(array: &ArrayRef) -> Box<dyn Bits> {
        let data = array.to_data();
        Box::new(ScalarBuffer::<T>::new(data.buffers()[0].clone(), data.offset(), data.len()))
    }
    fn flags(flags: &BooleanBuffer) -> Box<dyn Bits> {
        Box::new(ScalarBuffer::from_iter(flags.iter().map(u8::from)))
    }
    let values = match (array.data_type(), array.data_type().primitive_width()) {
        (DataType::Boolean, _) => {
            flags(datafusion::arrow::array::AsArray::as_boolean(array).values())
        }
        (DataType::Utf8View | DataType::BinaryView, _) | (_, Some(16)) => words::<u128>(array),
        (_, Some(8)) => words::<u64>(array),
        (_, Some(4)) => words::<u32>(array),
        (_, Some(2)) => words::<u16>(array),
        _ => return None,
    };
    let nulls = array.nulls().filter(|it| it.null_count() > 0).map(|it| flags(it.inner()));
    Some([values].into_iter().chain(nulls).collect())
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
