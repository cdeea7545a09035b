//! Arithmetic on numerics whose units fit 128 bits, as nearly all do. They stay in registers, where a [`Numeric`] and
//! its `Result` go through memory at each step. Any other row takes the general way.

use std::sync::Arc;

use datafusion::arrow::array::builder::make_view;
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, Float64Array, Int64Array,
};
use types::{Error, Numeric, Result, Rounding};

use super::kernel::{Numerics, values};
use super::{Call, decimals, form, kernel};

const INLINE_BYTES_MAX: usize = 12;
const FLOAT_DIGITS: usize = f64::DIGITS as usize;

/// Units and a scale.
pub type Short = (i128, u16);

pub const POWERS_OF_TEN: [u64; 20] = {
    let (mut powers, mut exponent) = ([1; 20], 1);
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// An argument's value in each row, if that is short.
struct Shorts<'a> {
    values: Numerics<'a>,
    row_mask: usize,
}

impl<'a> Shorts<'a> {
    fn of(call: &Call<'a>, at: usize) -> Shorts<'a> {
        let row_mask = if call.arguments[at].len() == call.rows { usize::MAX } else { 0 };
        Shorts { values: Numerics::new(&call.arguments[at]), row_mask }
    }

    #[inline(always)]
    fn get(&self, row: usize) -> Option<Short> {
        self.values.small(row & self.row_mask)
    }

    fn whole(&self, row: usize) -> Numeric {
        quota::checkpoint();
        self.values.get(row & self.row_mask)
    }
}

/// A column in the form of the result's type. `general` is asked for the rows that `quick` declines.
#[inline(always)]
pub fn column(
    call: &Call,
    quick: impl Fn(usize) -> Option<Short>,
    mut general: impl FnMut(usize) -> Result<Numeric>,
) -> Result<ArrayRef> {
    /// A view says where its value is in 31 bits.
    const BUFFER_BYTES_MAX: usize = 1 << 20;
    if let Some((_, scale)) = call.result.decimal() {
        let misfit = || Error::internal("a number is not of its declared shape");
        let (_, units) = values(call, |row| match quick(row) {
            Some((units, own)) if own == u16::from(scale) => Ok(units),
            _ => general(row)?.to_decimal(scale).ok_or_else(misfit),
        })?;
        return Ok(decimals(call, units));
    }
    let (mut full, mut last) = (vec![], vec![]);
    let mut view_of = |bytes: &[u8]| {
        if last.len() > BUFFER_BYTES_MAX {
            full.push(std::mem::take(&mut last).into());
        }
        let view = make_view(bytes, full.len() as u32, last.len() as u32);
        last.extend_from_slice(if bytes.len() > INLINE_BYTES_MAX { bytes } else { &[] });
        view
    };
    let (nulls, mut views) = (call.nulls(), vec![0; call.rows]);
    for (row, view) in views.iter_mut().enumerate() {
        *view = match quick(row) {
            Some((units, scale)) if let Ok(units) = units.try_into() => Numeric::view(units, scale),
            _ if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => 0,
            Some((units, scale)) => Numeric::Small { units, scale }.write(&mut view_of),
            None => general(row)?.write(&mut view_of),
        };
    }
    full.extend((!last.is_empty()).then(|| last.into()));
    Ok(Arc::new(BinaryViewArray::try_new(views.into(), full, nulls).map_err(Error::internal)?))
}

/// The same numbers, in the form of the result's type.
pub fn reform(call: &Call) -> Result<ArrayRef> {
    let all = Shorts::of(call, 0);
    column(call, |row| all.get(row), |row| Ok(all.whole(row)))
}

/// Equal numbers then have the same bits.
pub fn trim_scale(call: &Call) -> Result<ArrayRef> {
    let all = Shorts::of(call, 0);
    let quick = |row| all.get(row).and_then(narrow).map(trimmed);
    column(call, quick, |row| Ok(all.whole(row).trim_scale()))
}

#[inline(always)]
fn trimmed((mut units, mut scale): (i64, u16)) -> Short {
    while scale > 0 && units % 10 == 0 {
        (units, scale) = (units / 10, scale - 1);
    }
    (units.into(), scale)
}

#[inline(always)]
fn binary(
    call: &Call,
    quick: impl Fn(Short, Short) -> Option<Short>,
    general: fn(&Numeric, &Numeric) -> Result<Numeric>,
) -> Result<ArrayRef> {
    let [a, b] = [0, 1].map(|at| Shorts::of(call, at));
    column(call, |row| quick(a.get(row)?, b.get(row)?), |row| general(&a.whole(row), &b.whole(row)))
}

pub fn add(call: &Call) -> Result<ArrayRef> {
    binary(call, |a, b| aligned(a, b).map(|(a, b, scale)| (a + b, scale)), Numeric::add)
}

pub fn subtract(call: &Call) -> Result<ArrayRef> {
    binary(call, |a, b| aligned(a, b).map(|(a, b, scale)| (a - b, scale)), Numeric::subtract)
}

pub fn multiply(call: &Call) -> Result<ArrayRef> {
    let product = |a, b| {
        let (a, b) = (narrow(a)?, narrow(b)?);
        let scale = a.1.checked_add(b.1).filter(|scale| *scale <= Numeric::SCALE_MAX)?;
        Some((i128::from(a.0) * i128::from(b.0), scale))
    };
    binary(call, product, Numeric::multiply)
}

pub fn divide(call: &Call) -> Result<ArrayRef> {
    binary(call, |a, b| quotient(narrow(a)?, narrow(b)?), Numeric::divide)
}

pub fn remainder(call: &Call) -> Result<ArrayRef> {
    let rest = |a, b| {
        let (a, b, scale) = aligned(a, b)?;
        Some((i64::try_from(a).ok()?.checked_rem(b.try_into().ok()?)?.into(), scale))
    };
    binary(call, rest, Numeric::remainder)
}

#[inline(always)]
fn signed(
    call: &Call,
    quick: impl Fn(i128) -> Option<i128>,
    general: fn(&Numeric) -> Numeric,
) -> Result<ArrayRef> {
    let all = Shorts::of(call, 0);
    let quick = |row| all.get(row).and_then(|(units, scale)| Some((quick(units)?, scale)));
    column(call, quick, |row| Ok(general(&all.whole(row))))
}

pub fn negate(call: &Call) -> Result<ArrayRef> {
    signed(call, i128::checked_neg, Numeric::negate)
}

pub fn abs(call: &Call) -> Result<ArrayRef> {
    signed(call, i128::checked_abs, Numeric::abs)
}

/// Gives -1, 0 or 1.
pub fn compare(call: &Call) -> Result<ArrayRef> {
    let [a, b] = [0, 1].map(|at| Shorts::of(call, at));
    let order = |row| match a.get(row).zip(b.get(row)).and_then(|(a, b)| aligned(a, b)) {
        Some((a, b, _)) => i64::from(a > b) - i64::from(a < b),
        None => a.whole(row).compare(&b.whole(row)) as i64,
    };
    let (nulls, orders) = values(call, |row| Ok(order(row)))?;
    Ok(Arc::new(Int64Array::new(orders.into(), nulls)))
}

#[inline(always)]
pub fn round(call: &Call, rounding: Rounding) -> Result<ArrayRef> {
    let (all, to) = (Shorts::of(call, 0), call.argument::<form::Int4>(1));
    let quick = |row| rounded(all.get(row)?, to.get(row).ok()?, rounding);
    column(call, quick, |row| all.whole(row).round(to.get(row)?, rounding))
}

#[inline(always)]
fn narrow((units, scale): Short) -> Option<(i64, u16)> {
    Some((units.try_into().ok()?, scale))
}

/// Both at the greater scale, with room for their sum.
#[inline(always)]
fn aligned(a: Short, b: Short) -> Option<(i128, i128, u16)> {
    const UNITS_BITS: u32 = 66;
    let scale = a.1.max(b.1);
    let shifted = |(units, own): Short| {
        let power = POWERS_OF_TEN[..=18].get(usize::from(scale - own))?;
        matches!(units >> UNITS_BITS, -1 | 0).then(|| units * i128::from(*power))
    };
    Some((shifted(a)?, shifted(b)?, scale))
}

/// What [`Numeric::round`] gives.
#[inline(always)]
fn rounded((units, scale): Short, to: i32, rounding: Rounding) -> Option<Short> {
    let magnitude =
        u64::try_from(units.unsigned_abs()).ok().filter(|_| (-18..=18).contains(&to))?;
    let power = POWERS_OF_TEN.get((i32::from(scale) - to) as usize)?;
    let rest = magnitude % power;
    let is_raised = match rounding {
        Rounding::HalfAwayFromZero => rest >= power - rest,
        Rounding::TowardZero => false,
        Rounding::Down => rest > 0 && units < 0,
        Rounding::Up => rest > 0 && units > 0,
    };
    let kept = i128::from(magnitude / power) + i128::from(is_raised);
    let kept = kept * i128::from(POWERS_OF_TEN[(-to).max(0) as usize]);
    Some((if units < 0 { -kept } else { kept }, to.max(0) as u16))
}

/// One batch's sum for each of a few groups, of those that have rows. `None` unless all are short and of like scales.
pub fn sums(count: usize, groups: &[usize], call: &Call) -> Option<Vec<Option<Numeric>>> {
    const ROWS_FOR_EACH_GROUP_MIN: usize = 16;
    const SCALES_APART_MAX: u16 = 12;
    let views = call.arguments[0].as_binary_view_opt().filter(|it| it.null_count() == 0)?.views();
    let fits = count * ROWS_FOR_EACH_GROUP_MIN <= groups.len() && groups.len() <= 1 << 16;
    let (mut low, mut high) = fits.then_some((u16::MAX, 0))?;
    for view in views {
        let (_, scale) = Numeric::from_view(*view)?;
        (low, high) = (low.min(scale), high.max(scale));
    }
    let mut sums =
        (high.checked_sub(low)? <= SCALES_APART_MAX).then(|| vec![(0i128, -1); count])?;
    for (group, view) in groups.iter().zip(views) {
        let ((units, scale), sum) = (Numeric::from_view(*view)?, &mut sums[*group]);
        let power = POWERS_OF_TEN[usize::from(high - scale)] as i64;
        *sum = (sum.0 + i128::from(units) * i128::from(power), sum.1.max(i32::from(scale)));
    }
    let at_own_scale = |(units, scale): (i128, i32)| {
        let scale = u16::try_from(scale).ok()?;
        Some(Numeric::Small {
            units: units / i128::from(POWERS_OF_TEN[usize::from(high - scale)]),
            scale,
        })
    };
    Some(sums.into_iter().map(at_own_scale).collect())
}

/// [`Numeric::leading`] of a number other than zero.
#[inline(always)]
fn leading(units: u64, scale: u16) -> (i32, u64) {
    let weight = (units.ilog10() as i32 - i32::from(scale)) >> 2;
    let below = weight * 4 + i32::from(scale);
    (weight, units * POWERS_OF_TEN[(-below).max(0) as usize] / POWERS_OF_TEN[below.max(0) as usize])
}

/// What [`Numeric::divide`] gives, with no division by more than 64 bits.
#[inline(always)]
fn quotient((a, a_scale): (i64, u16), (b, b_scale): (i64, u16)) -> Option<Short> {
    const SCALE_MAX: u16 = 100;
    let (dividend, divisor) = (a.unsigned_abs(), b.unsigned_abs());
    if divisor == 0 || a_scale.max(b_scale) > SCALE_MAX {
        return None;
    }
    let (a_weight, a_digit) = if a == 0 { (0, 0) } else { leading(dividend, a_scale) };
    let (b_weight, b_digit) = leading(divisor, b_scale);
    let weight = a_weight - b_weight - i32::from(a_digit <= b_digit);
    let scale = (16 - weight * 4).max(a_scale.max(b_scale).into()) as u16;
    let shift = usize::from(scale + b_scale - a_scale);
    let first = shift.min(POWERS_OF_TEN.len() - 1);
    let shifted = u128::from(dividend.checked_mul(*POWERS_OF_TEN.get(shift - first)?)?)
        * u128::from(POWERS_OF_TEN[first]);
    let units = i128::try_from((shifted + u128::from(divisor / 2)) / u128::from(divisor)).ok()?;
    Some((if (a < 0) != (b < 0) { -units } else { units }, scale))
}

/// Of a `Decimal128`, which no float is too short for.
pub fn to_float(call: &Call) -> Result<ArrayRef> {
    const EXACT_BITS: u32 = 52;
    if let Numerics::Decimal { units, scale } = Numerics::new(&call.arguments[0])
        && let Some(power) =
            POWERS_OF_TEN.get(usize::from(scale)).filter(|_| units.len() == call.rows)
    {
        // Both operands are exact, so the one division rounds correctly.
        let (power, mut bits) = (*power as f64, 0);
        let floats = Vec::from_iter(units.iter().map(|units| {
            bits |= units.wrapping_add(1 << EXACT_BITS).cast_unsigned();
            *units as i64 as f64 / power
        }));
        if bits >> (EXACT_BITS + 1) == 0 {
            return Ok(Arc::new(Float64Array::new(floats.into(), call.nulls())));
        }
    }
    kernel!(|call| (n: PlainNumeric) n.to_f64())(call)
}

/// The cast from a `float8`.
pub fn from_float(call: &Call) -> Result<ArrayRef> {
    let all = call.argument::<form::Float8>(0);
    let general = |row| Ok(Numeric::from_float(all.get(row)?, FLOAT_DIGITS));
    column(call, |row| significant(all.get(row).ok()?), general)
}

/// What [`Numeric::from_float`] gives, without printing. A float is an integer over a power of two, so this is exact.
#[inline(always)]
fn significant(float: f64) -> Option<Short> {
    const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
    let bits = (1e-4..1e14).contains(&float.abs()).then(|| float.abs().to_bits())?;
    let exponent = (bits >> FRACTION_BITS) as i32 - (f64::MAX_EXP - 1);
    let whole = bits % (1 << FRACTION_BITS) + (1 << FRACTION_BITS);
    let shift = FRACTION_BITS as i32 - exponent;
    let at_scale = |scale: usize| u128::from(whole) * u128::from(POWERS_OF_TEN[scale]);
    // 1233 / 4096 is the logarithm of 2, so this scale is right or one too great.
    let mut scale = (FLOAT_DIGITS as i32 - 1 - ((exponent * 1233) >> 12)) as usize;
    scale -= usize::from(at_scale(scale) >> shift >= POWERS_OF_TEN[FLOAT_DIGITS].into());
    let (exact, half) = (at_scale(scale), 1 << (shift - 1));
    // A tie goes to the even one.
    let units = ((exact + half - 1 + (exact >> shift) % 2) >> shift) as i64;
    Some(trimmed((if float < 0.0 { -units } else { units }, scale as u16)))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use types::Rounding::{Down, HalfAwayFromZero, TowardZero, Up};

    use super::*;

    #[test]
    fn a_float_has_the_digits_that_it_is_printed_with() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut answered = 0;
        for turn in 0..300_000 {
            let near = match turn % 4 {
                0 => 10f64.powf(random.random_range(-5.0..15.0)),
                1 => 10f64.powi(random.random_range(-5..16)),
                2 => 2f64.powi(random.random_range(-15..49)),
                // Many of these are ties.
                _ => {
                    random.random_range(1..1i64 << 48) as f64 / 2f64.powi(random.random_range(0..9))
                }
            };
            let bits = near.to_bits().wrapping_add_signed(random.random_range(-9..=9) / 2);
            let float = f64::from_bits(bits) * [1.0, -1.0][random.random_range(0..2)];
            let Some((units, scale)) = significant(float) else { continue };
            let printed = Numeric::from_float(float, FLOAT_DIGITS);
            assert_eq!(Numeric::Small { units, scale }.to_string(), printed.to_string(), "{float}");
            answered += 1;
        }
        assert!(answered > 200_000, "{answered}");
    }

    #[test]
    fn short_results_have_the_digits_of_the_general_ones() {
        let random = &mut StdRng::seed_from_u64(1);
        let mut number = || {
            let round =
                POWERS_OF_TEN[random.random_range(0..19)] as i64 + random.random_range(-1..=1);
            let any = random.random::<i64>() >> random.random_range(0..64);
            (
                [round, any, any, i64::MIN][random.random_range(0..31) / 10],
                random.random_range(0..24),
            )
        };
        let whole = |(units, scale)| Numeric::Small { units, scale };
        let mut answered = 0;
        for _ in 0..300_000 {
            let (a, b) = (number(), number());
            let Some(short) = quotient(a, b) else { continue };
            let [a, b] = [a, b].map(|(units, scale)| (units.into(), scale));
            assert_eq!(whole(short), whole(a).divide(&whole(b)).unwrap(), "{a:?} / {b:?}");
            answered += 1;
            let to = answered % 45 - 20;
            let rounding = [HalfAwayFromZero, TowardZero, Down, Up][answered as usize % 4];
            for number in [a, short] {
                if let Some(own) = rounded(number, to, rounding) {
                    assert_eq!(whole(own), whole(number).round(to, rounding).unwrap());
                }
                if let Some((x, y, scale)) = aligned(number, b) {
                    assert_eq!(whole((x - y, scale)), whole(number).subtract(&whole(b)).unwrap());
                }
            }
        }
        assert!(answered > 200_000, "{answered}");
    }
}
