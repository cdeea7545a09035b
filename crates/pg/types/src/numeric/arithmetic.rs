//! Arithmetic with PostgreSQL's result scales: in 128 bits while that is exact, then in big integers.

use num_bigint::BigInt;
use num_integer::Integer;
use num_traits::{Pow, Signed, Zero};

use super::Numeric::{self, Big, Infinity, NaN, NegativeInfinity, Small};
use crate::{Error, NumericShape, Result, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    HalfAwayFromZero,
    TowardZero,
    Down,
    Up,
}

const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// A quotient has at least this many significant digits, so as to be no worse than a `float8`.
const QUOTIENT_DIGITS_MIN: i64 = 16;
const QUOTIENT_SCALE_MAX: i64 = 1000;

pub fn big_power_of_ten(exponent: u32) -> BigInt {
    match POWERS_OF_TEN.get(exponent as usize) {
        Some(power) => (*power).into(),
        None => BigInt::from(10).pow(exponent),
    }
}

#[inline]
fn product(a: i128, b: i128) -> Option<i128> {
    // Checked multiplication of 128 bits is slow, and that of 64-bit factors needs no check.
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}

#[inline]
fn shifted(units: i128, digits: usize) -> Option<i128> {
    if digits == 0 { Some(units) } else { product(units, *POWERS_OF_TEN.get(digits)?) }
}

/// The first digit's power of ten. In 128 bits that takes a division, which is slow.
#[inline]
fn log(units: i128) -> Option<u32> {
    let units = units.unsigned_abs();
    u64::try_from(units).map_or_else(|_| units.checked_ilog10(), u64::checked_ilog10)
}

/// Divides by a positive number.
#[inline]
fn divide<T: Integer + Signed + Clone>(dividend: &T, divisor: &T, rounding: Rounding) -> T {
    let (quotient, remainder) = dividend.div_rem(divisor);
    let away_from_zero = match rounding {
        Rounding::HalfAwayFromZero => remainder.abs() >= divisor.clone() - remainder.abs(),
        Rounding::TowardZero => false,
        Rounding::Down => remainder.is_negative(),
        Rounding::Up => remainder.is_positive(),
    };
    if away_from_zero { quotient + remainder.signum() } else { quotient }
}

pub(super) fn overflow() -> Error {
    SqlState::OUT_OF_RANGE.error("value overflows numeric format")
}

impl Numeric {
    /// Like [`Numeric::new`], but within PostgreSQL's limits.
    pub fn checked(units: BigInt, scale: u16) -> Result<Numeric> {
        let digits_max = Self::WHOLE_DIGITS_MAX as u32 + u32::from(scale);
        let may_be_too_long = units.bits() > u64::from(digits_max) * 3;
        if scale > Self::SCALE_MAX || may_be_too_long && units.abs() >= big_power_of_ten(digits_max)
        {
            return Err(overflow());
        }
        Ok(Numeric::new(units, scale))
    }

    #[inline]
    pub(super) fn aligned_small(&self, other: &Numeric) -> Option<(i128, i128, u16)> {
        let (Small { units: a, scale: a_scale }, Small { units: b, scale: b_scale }) =
            (self, other)
        else {
            return None;
        };
        let scale = *a_scale.max(b_scale);
        Some((
            shifted(*a, (scale - a_scale).into())?,
            shifted(*b, (scale - b_scale).into())?,
            scale,
        ))
    }

    pub(super) fn aligned_big(&self, other: &Numeric) -> Option<(BigInt, BigInt, u16)> {
        let ((a, a_scale), (b, b_scale)) = (self.parts()?, other.parts()?);
        let scale = a_scale.max(b_scale);
        let shift = |units: &BigInt, own: u16| units * big_power_of_ten((scale - own).into());
        Some((shift(&a, a_scale), shift(&b, b_scale), scale))
    }

    fn infinity(negative: bool) -> Numeric {
        if negative { NegativeInfinity } else { Infinity }
    }

    pub fn negate(&self) -> Numeric {
        match self {
            Small { units, scale } if *units != i128::MIN => Small { units: -units, scale: *scale },
            NaN => NaN,
            _ => match self.parts() {
                Some((units, scale)) => Numeric::new(-units.into_owned(), scale),
                None => Numeric::infinity(!self.is_negative()),
            },
        }
    }

    pub fn abs(&self) -> Numeric {
        if self.is_negative() { self.negate() } else { self.clone() }
    }

    #[inline]
    pub fn add(&self, other: &Numeric) -> Result<Numeric> {
        if let Some((a, b, scale)) = self.aligned_small(other)
            && let Some(units) = a.checked_add(b)
        {
            return Ok(Small { units, scale });
        }
        self.add_slowly(other)
    }

    fn add_slowly(&self, other: &Numeric) -> Result<Numeric> {
        match self.aligned_big(other) {
            Some((a, b, scale)) => Numeric::checked(a + b, scale),
            None if self.is_finite() => Ok(other.clone()),
            None if other.is_finite() || self == other => Ok(self.clone()),
            None => Ok(NaN),
        }
    }

    #[inline]
    pub fn subtract(&self, other: &Numeric) -> Result<Numeric> {
        self.add(&other.negate())
    }

    #[inline]
    pub fn multiply(&self, other: &Numeric) -> Result<Numeric> {
        if let (Small { units: a, scale: a_scale }, Small { units: b, scale: b_scale }) =
            (self, other)
            && let Some(units) = product(*a, *b)
            && let Some(scale) = a_scale.checked_add(*b_scale).filter(|s| *s <= Self::SCALE_MAX)
        {
            return Ok(Small { units, scale });
        }
        self.multiply_slowly(other)
    }

    fn multiply_slowly(&self, other: &Numeric) -> Result<Numeric> {
        let (Some((a, a_scale)), Some((b, b_scale))) = (self.parts(), other.parts()) else {
            let undefined = [self, other].iter().any(|number| number.is_nan() || number.is_zero());
            let negative = self.is_negative() != other.is_negative();
            return Ok(if undefined { NaN } else { Numeric::infinity(negative) });
        };
        let scale = u32::from(a_scale) + u32::from(b_scale);
        let excess = scale.saturating_sub(Self::SCALE_MAX.into());
        let units = divide(&(&*a * &*b), &big_power_of_ten(excess), Rounding::HalfAwayFromZero);
        Numeric::checked(units, (scale - excess) as u16)
    }

    /// The `/` operator.
    pub fn divide(&self, divisor: &Numeric) -> Result<Numeric> {
        self.divide_to_scale(divisor, self.quotient_scale(divisor), Rounding::HalfAwayFromZero)
    }

    /// The scale that `/` gives, from an estimate of the quotient's size in base 10,000.
    pub fn quotient_scale(&self, divisor: &Numeric) -> u16 {
        let ((a_weight, a_digit), (b_weight, b_digit)) = (self.leading(), divisor.leading());
        let weight = a_weight - b_weight - i64::from(a_digit <= b_digit);
        let inherited = self.scale().max(divisor.scale()).unwrap_or(0);
        (QUOTIENT_DIGITS_MIN - weight * 4).max(inherited.into()).min(QUOTIENT_SCALE_MAX) as u16
    }

    pub fn divide_to_scale(&self, by: &Numeric, scale: u16, rounding: Rounding) -> Result<Numeric> {
        if by.is_zero() && !self.is_nan() {
            return Err(Error::division_by_zero());
        }
        let (Some(a_scale), Some(b_scale)) = (self.scale(), by.scale()) else {
            return Ok(match (self, by) {
                (NaN, _) | (_, NaN) => NaN,
                _ if self.is_finite() => Numeric::ZERO,
                _ if by.is_finite() => Numeric::infinity(self.is_negative() != by.is_negative()),
                _ => NaN,
            });
        };
        let shift = i32::from(scale) + i32::from(b_scale) - i32::from(a_scale);
        let (a_shift, b_shift) = (shift.max(0).unsigned_abs(), shift.min(0).unsigned_abs());
        if let (Small { units: a, .. }, Small { units: b, .. }) = (self, by)
            && let Some(a) = shifted(*a, a_shift as usize).and_then(|a| product(a, b.signum()))
            && let Some(b) = shifted(*b, b_shift as usize).and_then(i128::checked_abs)
        {
            return Ok(Small { units: divide(&a, &b, rounding), scale });
        }
        let units =
            |number: &Numeric| number.parts().map_or_else(BigInt::zero, |p| p.0.into_owned());
        let a = units(self) * big_power_of_ten(a_shift);
        let b = units(by) * big_power_of_ten(b_shift);
        Numeric::checked(divide(&(a * b.signum()), &b.abs(), rounding), scale)
    }

    /// The `%` operator.
    pub fn remainder(&self, divisor: &Numeric) -> Result<Numeric> {
        if divisor.is_zero() && !self.is_nan() {
            return Err(Error::division_by_zero());
        }
        if let Some((a, b, scale)) = self.aligned_small(divisor) {
            return Ok(Small { units: a.wrapping_rem(b), scale });
        }
        Ok(match self.aligned_big(divisor) {
            Some((a, b, scale)) => Numeric::new(a % b, scale),
            None if self.is_finite() && !divisor.is_nan() => self.clone(),
            None => NaN,
        })
    }

    /// Rounds to `scale` digits after the point, or before it if `scale` is negative.
    pub fn round(&self, scale: i32, rounding: Rounding) -> Result<Numeric> {
        let scale = scale.clamp(-(Self::WHOLE_DIGITS_MAX as i32) - 1, Self::SCALE_MAX.into());
        let Some(own_scale) = self.scale().map(i32::from) else { return Ok(self.clone()) };
        let shown = scale.max(0);
        let dropped = (own_scale - scale).max(0).unsigned_abs();
        let appended = (shown - scale.min(own_scale)).unsigned_abs();
        if let Small { units, .. } = self
            && let Some(divisor) = POWERS_OF_TEN.get(dropped as usize)
            && let Some(units) = shifted(divide(units, divisor, rounding), appended as usize)
        {
            return Ok(Small { units, scale: shown as u16 });
        }
        let Some((units, _)) = self.parts() else { return Ok(self.clone()) };
        let kept = divide(&*units, &big_power_of_ten(dropped), rounding);
        Numeric::checked(kept * big_power_of_ten(appended), shown as u16)
    }

    /// The cast to `numeric(precision, scale)`.
    pub fn constrain(&self, shape: NumericShape) -> Result<Numeric> {
        let rounded = self.round(shape.scale.into(), Rounding::HalfAwayFromZero)?;
        let whole_digits = i64::from(shape.precision) - i64::from(shape.scale);
        let fits = match rounded.exponent() {
            Some(exponent) => exponent < whole_digits,
            None => rounded.is_nan() || rounded.is_zero(),
        };
        if fits { Ok(rounded) } else { Err(SqlState::OUT_OF_RANGE.error("numeric field overflow")) }
    }

    /// The same number with no zeros at the end of its fraction.
    pub fn trim_scale(&self) -> Numeric {
        match self {
            &Small { mut units, mut scale } => {
                while scale > 0 && units % 10 == 0 {
                    (units, scale) = (units / 10, scale - 1);
                }
                Small { units, scale }
            }
            Big { units, scale } => {
                let zeros = units.to_string().bytes().rev().take_while(|b| *b == b'0').count();
                let zeros = zeros.min((*scale).into()) as u16;
                Numeric::new(&**units / big_power_of_ten(zeros.into()), scale - zeros)
            }
            _ => self.clone(),
        }
    }

    /// The power of ten of the first digit of a finite number other than zero.
    #[inline]
    pub fn exponent(&self) -> Option<i64> {
        let (digits_after_first, scale) = match self {
            Small { units, scale } => (log(*units)?.into(), scale),
            Big { units, scale } => (units.magnitude().to_string().len() as i64 - 1, scale),
            _ => return None,
        };
        Some(digits_after_first - i64::from(*scale))
    }

    /// The weight and value of the first digit in base 10,000. Both are 0 if there is none.
    #[inline]
    pub fn leading(&self) -> (i64, u32) {
        let Some(exponent) = self.exponent() else { return (0, 0) };
        let weight = exponent.div_euclid(4);
        let below = weight * 4 + i64::from(self.scale().unwrap_or(0));
        let digit = match self {
            Small { units, .. } if below >= 0 => {
                (units / POWERS_OF_TEN[below as usize]).unsigned_abs() as u32
            }
            Small { units, .. } => (units * POWERS_OF_TEN[-below as usize]).unsigned_abs() as u32,
            Big { units, .. } => {
                u32::try_from(units.abs() / big_power_of_ten(below as u32)).unwrap_or(0)
            }
            _ => 0,
        };
        (weight, digit)
    }

    /// The cast to an integer type, which is named in the error.
    pub fn to_integer<T: TryFrom<i128>>(&self, type_name: &str) -> Result<T> {
        let special = |name| {
            SqlState::FEATURE_NOT_SUPPORTED.error(format!("cannot convert {name} to {type_name}"))
        };
        match self.round(0, Rounding::HalfAwayFromZero)? {
            Small { units, .. } => T::try_from(units).map_err(|_| Error::out_of_range(type_name)),
            Big { .. } => Err(Error::out_of_range(type_name)),
            NaN => Err(special("NaN")),
            Infinity | NegativeInfinity => Err(special("infinity")),
        }
    }
}
