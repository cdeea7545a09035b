//! Makes one number, the *code*, of all the keys of a row. Rows with equal keys have equal codes.

use std::ops::RangeInclusive;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, RecordBatchOptions, UInt32Array};
use datafusion::arrow::compute::take_arrays;
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};

/// Of a row that can match none.
pub const NO_CODE: u64 = u64::MAX;

/// Runs the same code on an array's integers, whatever their width.
macro_rules! with_integers {
    ($array:expr, $values:ident => $code:expr, _ => $otherwise:expr) => {{
        use datafusion::arrow::array::AsArray;
        use datafusion::arrow::datatypes::{Int16Type, Int32Type, Int64Type};
        if let Some($values) = $array.as_primitive_opt::<Int64Type>().map(|it| &it.values()[..]) {
            $code
        } else if let Some($values) =
            $array.as_primitive_opt::<Int32Type>().map(|it| &it.values()[..])
        {
            $code
        } else if let Some($values) =
            $array.as_primitive_opt::<Int16Type>().map(|it| &it.values()[..])
        {
            $code
        } else {
            $otherwise
        }
    }};
}
pub(crate) use with_integers;

/// One that has all the values, if they are integers.
pub fn range_of(array: &ArrayRef) -> Option<RangeInclusive<i64>> {
    fn ends(values: impl Iterator<Item = impl Into<i64>>) -> RangeInclusive<i64> {
        let widen = |(low, high): (i64, i64), it: i64| (low.min(it), high.max(it));
        let (low, high) = values.map(Into::into).fold((i64::MAX, i64::MIN), widen);
        if low <= high { low..=high } else { 0..=0 }
    }
    with_integers!(
        array,
        values => Some(match array.nulls() {
            Some(known) => ends(known.valid_indices().map(|row| values[row])),
            None => ends(values.iter().copied()),
        }),
        _ => None
    )
}

pub fn hashes<'a>(keys: impl IntoIterator<Item = &'a ArrayRef>) -> Result<Vec<u64>> {
    let mut keys = keys.into_iter().peekable();
    let mut hashes = vec![0; keys.peek().map_or(0, |key| key.len())];
    create_hashes(keys, &RandomState::default(), &mut hashes)?;
    Ok(hashes)
}

/// Spreads codes that are near each other over all bits.
#[inline]
pub fn mix(code: u64) -> u64 {
    let product = u128::from(code) * 0x9E37_79B9_7F4A_7C15;
    let folded = (product >> 64) as u64 ^ product as u64;
    folded ^ folded >> 32
}

/// Cuts a batch into so many parts by its keys, and gives those that have rows, each with its number.
/// A part can be dealt again in a later round, which goes by other bits. A join's slots go by the lowest.
pub fn dealt(
    batch: &RecordBatch,
    keys: &[ArrayRef],
    parts: usize,
    round: u32,
) -> Result<impl Iterator<Item = Result<(usize, RecordBatch)>> + use<>> {
    let expected = (batch.num_rows() + batch.num_rows() / 8) / parts;
    let mut all = Vec::from_iter((0..parts).map(|_| Vec::with_capacity(expected)));
    let used_bits = round * parts.ilog2();
    for (row, hash) in (0..).zip(hashes(keys)?) {
        all[((u128::from(mix(hash) << used_bits) * parts as u128) >> u64::BITS) as usize].push(row);
    }
    let (all, batch) = (all.into_iter().enumerate().filter(|it| !it.1.is_empty()), batch.clone());
    Ok(all.map(move |(number, rows)| {
        quota::checkpoint();
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let columns = take_arrays(batch.columns(), &UInt32Array::from(rows), None)?;
        Ok((number, RecordBatch::try_new_with_options(batch.schema(), columns, &options)?))
    }))
}

pub enum Coding {
    /// The keys are the digits of the code, each with its least value and its base. So only equal
    /// keys have equal codes, and there are `count` of them.
    Exact {
        digits: Vec<(i64, u64)>,
        count: u64,
    },
    Hashed,
}

impl Coding {
    pub fn of(held: &[ArrayRef], matches_nulls: &[bool]) -> Coding {
        let exact = || {
            let (mut digits, mut count) = (vec![], 1u64);
            for (key, matches_nulls) in held.iter().zip(matches_nulls) {
                let range = range_of(key).filter(|_| !matches_nulls || key.null_count() == 0)?;
                let base = range.end().abs_diff(*range.start()).checked_add(1)?;
                count = count.checked_mul(base)?;
                digits.push((*range.start(), base));
            }
            Some(Coding::Exact { digits, count })
        };
        exact().unwrap_or(Coding::Hashed)
    }

    pub fn codes(
        &self,
        keys: &[ArrayRef],
        matches_nulls: &[bool],
        rows: usize,
    ) -> Result<Vec<u64>> {
        let mut codes = match self {
            Coding::Hashed => hashes(keys)?.into_iter().map(|hash| hash.min(NO_CODE - 1)).collect(),
            Coding::Exact { digits, .. } => {
                let mut codes = vec![0; rows];
                for (key, digit) in keys.iter().zip(digits) {
                    with_integers!(
                        key,
                        values => append_digit(&mut codes, values, *digit),
                        _ => unreachable!("both sides of a key have one type")
                    );
                }
                codes
            }
        };
        for (key, matches_nulls) in keys.iter().zip(matches_nulls) {
            if let Some(known) = key.nulls()
                && !(*matches_nulls && matches!(self, Coding::Hashed))
            {
                (!known.inner()).set_indices().for_each(|row| codes[row] = NO_CODE);
            }
        }
        Ok(codes)
    }
}

fn append_digit<T: Copy + Into<i64>>(codes: &mut [u64], values: &[T], (least, base): (i64, u64)) {
    for (code, value) in codes.iter_mut().zip(values) {
        let digit = (*value).into().wrapping_sub(least).cast_unsigned();
        let is_within = (digit < base) & (*code != NO_CODE);
        *code = if is_within { code.wrapping_mul(base).wrapping_add(digit) } else { NO_CODE };
    }
}
