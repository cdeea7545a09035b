//! The keys that a join holds, for the scans beneath its other side to drop rows by. Or the keys that can
//! still be among a sort's first rows.
//!
//! A sieve may let a row through that has no match, and nobody waits for one, so no answer depends on it.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::datatypes::Decimal128Type;
use datafusion::common::Result;

use super::join::keys::{hashes, range_of, with_integers};
use crate::plan::Direction;

/// A bitmap of a wider range of integers would be too sparse to stay in a cache.
const BITS_ALWAYS: i128 = 8 << 20;
const BITS_FOR_EACH_KEY_MAX: i128 = 1024;
const BITS_MAX: i128 = 1 << 28;
/// With two bits set for each key, about one in sixty others passes.
const HASHED_KEYS_IN_A_WORD: usize = 4;
const HASHED_KEYS_MAX: usize = 1 << 20;
/// After so many rows, a sieve that lets most of them through is no longer tried.
const TRIAL_ROWS: usize = 16 << 10;
const PASSING_SHARE_MAX: f64 = 0.75;

#[derive(Debug, Default)]
pub struct Sieve {
    keys: OnceLock<Keys>,
    /// Of a join that holds one row. It spares only whole files and row groups.
    ends: OnceLock<(i64, i64)>,
    /// Of a sort.
    direction: Direction,
    /// The greatest [rank](Sieve::rank) that passes.
    last: Mutex<Option<i128>>,
    tried: AtomicUsize,
    passed: AtomicUsize,
}

#[derive(Debug)]
struct Keys {
    /// Of integers.
    range: Option<RangeInclusive<i64>>,
    /// Otherwise `bits` has one for each integer of the range, and one more that is clear.
    is_hashed: bool,
    bits: Vec<u64>,
    passes_nulls: bool,
}

impl Sieve {
    /// For integers or decimals.
    pub(crate) fn for_first_rows(direction: Direction) -> Sieve {
        Sieve { direction, ..Sieve::default() }
    }

    /// Whether the greatest values are wanted.
    pub fn is_descending(&self) -> bool {
        self.direction.descending
    }

    /// The least is sorted first. It is its own inverse.
    pub(super) fn rank(&self, value: i128) -> i128 {
        if self.direction.descending { !value } else { value }
    }

    pub(super) fn tighten(&self, rank: i128) {
        if let Ok(mut last) = self.last.lock() {
            *last = Some(last.map_or(rank, |last| last.min(rank)));
        }
    }

    pub(super) fn confine(&self, ends: (i64, i64)) {
        self.ends.get_or_init(|| ends);
    }

    fn last(&self) -> Option<i128> {
        *self.last.lock().ok()?
    }

    pub(super) fn fill(&self, keys: &ArrayRef, matches_nulls: bool) -> Result<()> {
        let (range, passes_nulls) = (range_of(keys), matches_nulls && keys.null_count() > 0);
        let span = range.as_ref().map(|it| i128::from(*it.end()) - i128::from(*it.start()) + 1);
        let span_max = (BITS_FOR_EACH_KEY_MAX * keys.len() as i128).clamp(BITS_ALWAYS, BITS_MAX);
        let (is_hashed, words) = match span {
            Some(span) if span <= span_max => (false, span as usize / 64 + 1),
            _ if keys.len() > HASHED_KEYS_MAX => return Ok(()),
            _ => (true, (keys.len() / HASHED_KEYS_IN_A_WORD + 1).next_power_of_two()),
        };
        let mut all = Keys { range, is_hashed, bits: vec![0; words], passes_nulls };
        let least = all.least();
        let mut add = |(row, code): (usize, u64)| {
            let (word, mask) = if is_hashed { hashed(code, words) } else { direct(code, words) };
            all.bits[word] |= if keys.nulls().is_some_and(|it| it.is_null(row)) { 0 } else { mask };
        };
        with_integers!(
            keys,
            values => values.iter().map(|it| code(*it, least)).enumerate().for_each(&mut add),
            _ => hashes([keys])?.into_iter().enumerate().for_each(add)
        );
        self.keys.get_or_init(|| all);
        Ok(())
    }

    /// Values outside this do not pass. Also says whether nulls may.
    pub fn range(&self) -> Option<(RangeInclusive<i128>, bool)> {
        if let Some(last) = self.last() {
            let ends = [i128::MIN, last].map(|rank| self.rank(rank));
            return Some((ends[0].min(ends[1])..=ends[0].max(ends[1]), self.direction.nulls_first));
        }
        if let Some((low, high)) = self.ends.get() {
            return Some(((*low).into()..=(*high).into(), false));
        }
        let Keys { range, passes_nulls, .. } = self.keys.get()?;
        range.as_ref().map(|it| ((*it.start()).into()..=(*it.end()).into(), *passes_nulls))
    }

    /// The share of rows that it has let through so far. `None` if it is not worth trying.
    pub fn passing_share(&self) -> Option<f64> {
        if self.last().is_some() {
            return Some(0.0);
        }
        let tried = self.tried.load(Relaxed);
        let share = self.passed.load(Relaxed) as f64 / tried.max(1) as f64;
        self.keys.get().and((tried < TRIAL_ROWS || share <= PASSING_SHARE_MAX).then_some(share))
    }

    /// Those of the selected rows that may have a match. Integers may be of any width.
    pub fn narrow(&self, values: &ArrayRef, selected: &BooleanBuffer) -> Result<BooleanBuffer> {
        if let Some(last) = self.last() {
            let passing = with_integers!(
                values,
                all => passing(all, selected, |it| self.rank(it.into()) <= last),
                _ => passing(decimals(values), selected, |it| self.rank(it) <= last)
            );
            return Ok(with_nulls(passing, values, selected, self.direction.nulls_first));
        }
        let Some(keys) = self.keys.get() else { return Ok(selected.clone()) };
        let (bits, least) = (&keys.bits[..], keys.least());
        let has = |(word, mask): (usize, u64)| bits[word] & mask == mask;
        let passing = with_integers!(
            values,
            all => match keys.is_hashed {
                true => passing(all, selected, |it| has(hashed(code(it, least), bits.len()))),
                false => passing(all, selected, |it| has(direct(code(it, least), bits.len()))),
            },
            _ => passing(&hashes([values])?, selected, |it| has(hashed(it, bits.len())))
        );
        let passing = with_nulls(passing, values, selected, keys.passes_nulls);
        self.tried.fetch_add(selected.count_set_bits(), Relaxed);
        self.passed.fetch_add(passing.count_set_bits(), Relaxed);
        Ok(passing)
    }
}

/// Corrects what was found for the values that lie under nulls.
pub fn with_nulls(
    passing: BooleanBuffer,
    values: &ArrayRef,
    selected: &BooleanBuffer,
    passes_nulls: bool,
) -> BooleanBuffer {
    match values.nulls() {
        Some(known) if passes_nulls => &passing | &(selected & &!known.inner()),
        Some(known) => &passing & known.inner(),
        None => passing,
    }
}

pub fn decimals(values: &ArrayRef) -> &[i128] {
    values.as_primitive::<Decimal128Type>().values()
}

impl Keys {
    fn least(&self) -> i64 {
        self.range.as_ref().map_or(0, |range| *range.start())
    }
}

#[inline]
fn code(value: impl Into<i64>, least: i64) -> u64 {
    value.into().wrapping_sub(least).cast_unsigned()
}

#[inline]
fn direct(code: u64, words: usize) -> (usize, u64) {
    let bit = (code as usize).min(words * 64 - 1);
    (bit / 64, 1 << (bit % 64))
}

#[inline]
fn hashed(code: u64, words: usize) -> (usize, u64) {
    let mixed = super::join::keys::mix(code);
    (mixed as usize & (words - 1), 1 << (mixed >> 58) | 1 << (mixed >> 52 & 63))
}

/// Those of the selected rows whose values pass.
#[inline]
pub fn passing<T: Copy>(
    values: &[T],
    selected: &BooleanBuffer,
    test: impl Fn(T) -> bool,
) -> BooleanBuffer {
    /// Of 64 rows. With more, it is faster to test them all.
    const PICKED_MAX: u32 = 40;
    let of_word = |(values, mut selected): (&[T], u64)| {
        let mut passed = 0;
        if let (Ok(all), true) = (<&[T; 64]>::try_from(values), selected.count_ones() > PICKED_MAX)
        {
            (0..64).for_each(|at| passed |= u64::from(test(all[at])) << at);
            return passed & selected;
        }
        while selected != 0 {
            let at = selected.trailing_zeros();
            passed |= u64::from(test(values[at as usize])) << at;
            selected &= selected - 1;
        }
        passed
    };
    let words = selected.bit_chunks();
    let words = Vec::from_iter(values.chunks(64).zip(words.iter_padded()).map(of_word));
    BooleanBuffer::new(words.into(), 0, values.len())
}
