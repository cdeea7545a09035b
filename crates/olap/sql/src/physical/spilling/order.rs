//! The order of rows by their keys. Ties keep the order that they had.
//!
//! Most keys vary in few bits. Those of a row are packed with its number into one integer, and the
//! integers are sorted. Only rows that tie in all the bits that fit are then compared by the rest.

use std::cmp::Ordering;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, make_comparator};
use datafusion::arrow::compute::{SortColumn, SortOptions};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Int16Type, Int32Type, Int64Type, UInt32Type,
};
use datafusion::common::Result;

/// Of a text or of bytes, after those that all values begin with.
const LEADING_BYTES: usize = 14;

pub fn of(keys: &[SortColumn], rows: usize) -> Result<Vec<u32>> {
    let number_bits = usize::BITS - rows.leading_zeros();
    let mut packed = Packed { words: vec![0; rows], free_bits: u128::BITS - number_bits.max(1) };
    let whole = keys.iter().take_while(|key| packed.add_key(key)).count();
    let numbered = packed.words.into_iter().zip(0..).map(|(word, row)| word << number_bits | row);
    let number = |word: u128| (word & ((1 << number_bits) - 1)) as u32;
    if whole == keys.len() && packed.free_bits >= u64::BITS {
        let mut words = Vec::from_iter(numbered.map(|word| word as u64));
        sort(&mut words);
        return Ok(words.iter().map(|word| number((*word).into())).collect());
    }
    let mut words = Vec::from_iter(numbered);
    sort(&mut words);
    let ties = |a: &u128, b: &u128| (a ^ b) >> number_bits == 0;
    if whole < keys.len() {
        let rest = comparator(&keys[whole..], &keys[whole..])?;
        let compare = |a: &u128, b: &u128| rest(number(*a) as usize, number(*b) as usize);
        words.chunk_by_mut(ties).for_each(|tied| tied.sort_by(compare));
    }
    Ok(words.iter().map(|word| number(*word)).collect())
}

/// Of a row of `a` and a row of `b`.
pub fn comparator(
    a: &[SortColumn],
    b: &[SortColumn],
) -> Result<impl Fn(usize, usize) -> Ordering + use<>> {
    let keys = a
        .iter()
        .zip(b)
        .map(|(a, b)| make_comparator(&a.values, &b.values, a.options.unwrap_or_default()));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    Ok(move |a, b| {
        // A value can be very long.
        quota::checkpoint();
        keys.iter().map(|key| key(a, b)).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    })
}

/// In steps that are short enough for the statement to be stopped between them.
fn sort<T: Ord>(items: &mut [T]) {
    const STEP_ITEMS: usize = 1 << 19;
    quota::checkpoint();
    if items.len() <= STEP_ITEMS {
        items.sort_unstable();
    } else if !items.is_sorted() {
        let (lower, _, upper) = items.select_nth_unstable(items.len() / 2);
        sort(lower);
        sort(upper);
    }
}

struct Packed {
    words: Vec<u128>,
    free_bits: u32,
}

impl Packed {
    /// Appends as much of a key as fits, and says whether that was all of it.
    fn add_key(&mut self, key: &SortColumn) -> bool {
        quota::checkpoint();
        let column: &ArrayRef = &key.values;
        macro_rules! integers {
            ($ty:ty) => {{
                let values = &column.as_primitive::<$ty>().values()[..];
                self.add(key, |row| (i128::from(values[row]) ^ i128::MIN).cast_unsigned())
            }};
        }
        match column.data_type() {
            DataType::Int16 => integers!(Int16Type),
            DataType::Int32 => integers!(Int32Type),
            DataType::Int64 => integers!(Int64Type),
            DataType::UInt32 => integers!(UInt32Type),
            DataType::Decimal128(..) => integers!(Decimal128Type),
            DataType::Boolean => {
                let values = column.as_boolean();
                self.add(key, |row| values.value(row).into())
            }
            DataType::FixedSizeBinary(_) => {
                let values = column.as_fixed_size_binary();
                self.add_bytes(key, |row| values.value(row))
            }
            DataType::BinaryView => {
                let values = column.as_binary_view();
                self.add_bytes(key, |row| values.value(row))
            }
            DataType::Utf8View => {
                let values = column.as_string_view();
                self.add_bytes(key, |row| values.value(row).as_bytes())
            }
            _ => false,
        }
    }

    fn add_bytes<'a>(&mut self, key: &SortColumn, value: impl Fn(usize) -> &'a [u8]) -> bool {
        let (mut common, mut longest) = (None::<&[u8]>, 0);
        for bytes in valid_rows(&key.values).map(&value) {
            let known = common.unwrap_or(&bytes[..bytes.len().min(u8::MAX.into())]);
            common = Some(&known[..known.iter().zip(bytes).take_while(|(a, b)| a == b).count()]);
            longest = longest.max(bytes.len());
        }
        let skipped = common.map_or(0, <[u8]>::len);
        let width = (longest - skipped).min(LEADING_BYTES);
        // Padded with zeros, and then its length, which tells padding from zeros of its own.
        let code = |row| {
            let (bytes, mut padded) = (&value(row)[skipped..], [0; 16]);
            let length = bytes.len().min(width);
            padded[16 - width..][..length].copy_from_slice(&bytes[..length]);
            u128::from_be_bytes(padded) << 4 | length as u128
        };
        self.add(key, code) && skipped + width == longest
    }

    /// `code` keeps the ascending order of the values that are not null.
    fn add(&mut self, key: &SortColumn, code: impl Fn(usize) -> u128) -> bool {
        let SortOptions { descending, nulls_first } = key.options.unwrap_or_default();
        let nulls = key.values.nulls().filter(|nulls| nulls.null_count() > 0);
        if let Some(nulls) = nulls {
            let place = |row| (nulls.is_valid(row) == nulls_first).into();
            if !self.append(1, place) {
                return false;
            }
        }
        let extend = |(least, most): (u128, u128), code| (least.min(code), most.max(code));
        let (least, most) = valid_rows(&key.values).map(&code).fold((u128::MAX, 0), extend);
        self.append(u128::BITS - most.saturating_sub(least).leading_zeros(), |row| match nulls {
            Some(nulls) if nulls.is_null(row) => 0,
            _ if descending => most - code(row),
            _ => code(row) - least,
        })
    }

    fn append(&mut self, bits: u32, code: impl Fn(usize) -> u128) -> bool {
        let kept = bits.min(self.free_bits);
        if kept > 0 {
            for (row, word) in self.words.iter_mut().enumerate() {
                *word = *word << kept | code(row) >> (bits - kept);
            }
        }
        self.free_bits -= kept;
        kept == bits
    }
}

fn valid_rows(column: &ArrayRef) -> impl Iterator<Item = usize> {
    let nulls = column.nulls();
    (0..column.len()).filter(move |row| nulls.is_none_or(|nulls| nulls.is_valid(*row)))
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};
    use std::sync::Arc;

    use datafusion::arrow::array::Int32Array;
    use quota::{Holder, Stop, Work};

    use super::*;

    #[test]
    fn no_step_of_a_sort_goes_on_for_a_statement_that_has_ended() {
        fn is_stopped<T>(step: impl FnOnce() -> T) -> bool {
            let work = Work::new(Holder::new().unwrap());
            let late = || {
                work.stop(Stop::TimedOut);
                step()
            };
            catch_unwind(AssertUnwindSafe(|| work.run(late))).is_err()
        }
        let keys = [SortColumn { values: Arc::new(Int32Array::from(vec![2, 1])), options: None }];
        let compare = comparator(&keys, &keys).unwrap();
        assert!(is_stopped(|| of(&keys, 2)));
        assert!(is_stopped(|| sort(&mut [2, 1])));
        assert!(is_stopped(|| compare(0, 1)));
    }
}
