//! Roots, powers and logarithms of numerics.
//!
//! PostgreSQL chooses a scale that gives about 16 digits, works with 8 more, and rounds. We choose
//! the same scale and round the true value. The two can differ only if that lies almost halfway
//! between two results, and then we refuse.

use num_bigint::BigInt;
use num_traits::{FromPrimitive, Pow, Signed, ToPrimitive, Zero};
use types::Rounding::{HalfAwayFromZero, TowardZero};
use types::{Error, Numeric, Result, SqlState, big_power_of_ten};

use super::math::{check_logarithm, negative_power_of_zero, root_of_negative};
use super::{Call, Table, functions};

const SIGNIFICANT_DIGITS: i64 = 16;
const SCALE_MAX: i64 = 1000;
/// The digits that we work with, beyond those of the result.
const GUARD_DIGITS: i64 = 24;
/// So many digits beyond the result's are taken to be right in PostgreSQL.
const TRUSTED_DIGITS: u32 = 6;
const WORKING_DIGITS_MAX: i64 = 5000;
/// The least argument at which PostgreSQL's `exp` gives up.
const EXPONENT_LIMIT: f64 = 6000.0;
/// As PostgreSQL rounds it. The last digits decide the scale of results such as `100 ^ 0.5`.
#[expect(clippy::approx_constant)]
const LOG10_E: f64 = 0.434294481903252;

pub fn register(table: &mut Table) {
    functions! { table, call;
        "sqrt"(n: Numeric) -> Numeric = match n.is_negative() {
            true => return Err(root_of_negative()),
            false => square_root(&n, result_scale(2 * n.leading().0 + 1, &[&n]))?,
        };
        "exp"(n: Numeric) -> Numeric = exp(&n)?;
        "ln"(n: Numeric) -> Numeric = ln(&n)?;
        "log" | "log10"(n: Numeric) -> Numeric = log(&10.into(), &n)?;
        "log"(base: Numeric, n: Numeric) -> Numeric = log(&base, &n)?;
        "power" | "pow" | "^"(base: Numeric, n: Numeric) -> Numeric = power(call, &base, &n)?;
    }
}

/// The scale of a result whose first digit is expected at this power of ten.
fn result_scale(magnitude: i64, arguments: &[&Numeric]) -> u16 {
    let inherited = arguments.iter().filter_map(|number| number.scale()).max().unwrap_or(0);
    (SIGNIFICANT_DIGITS - magnitude).max(inherited.into()).min(SCALE_MAX) as u16
}

/// The root of a number that is not negative, correctly rounded.
pub fn square_root(number: &Numeric, scale: u16) -> Result<Numeric> {
    let Some((units, own_scale)) = number.parts() else { return Ok(number.clone()) };
    let working = (scale + 1).max(own_scale.div_ceil(2));
    let shifted = &*units * big_power_of_ten(u32::from(2 * working - own_scale));
    let root = u128::try_from(&shifted).map_or_else(|_| shifted.sqrt(), |it| it.isqrt().into());
    Numeric::new(root, working).round(scale.into(), HalfAwayFromZero)
}

/// Arithmetic on integers that stand for numbers with `scale` digits after the point.
struct Fixed {
    scale: u16,
    one: BigInt,
}

impl Fixed {
    fn with_digits(digits: i64) -> Result<Fixed> {
        if digits > WORKING_DIGITS_MAX {
            return Err(Error::unsupported("a power or logarithm of thousands of digits"));
        }
        let scale = (digits.max(0) + GUARD_DIGITS) as u16;
        Ok(Fixed { scale, one: big_power_of_ten(scale.into()) })
    }

    fn times(factor: &BigInt, number: &Numeric) -> BigInt {
        number.parts().map_or_else(BigInt::zero, |(units, scale)| {
            factor * &*units / big_power_of_ten(scale.into())
        })
    }

    /// Its error is relative to a large result, which needs as many more digits as it has.
    fn exp(&self, x: &BigInt) -> BigInt {
        let halvings = (x.bits() + 6).saturating_sub(self.one.bits());
        let small = x.abs() >> halvings;
        let (mut sum, mut term) = (self.one.clone(), small.clone());
        for count in 2u32.. {
            if term.is_zero() {
                break;
            }
            sum += &term;
            term = term * &small / &self.one / count;
        }
        let grown = (0..halvings).fold(sum, |root, _| &root * &root / &self.one);
        if x.is_negative() { &self.one * &self.one / grown } else { grown }
    }

    /// Corrects a float's guess by the series of the logarithm near 1.
    fn ln(&self, number: &Numeric) -> BigInt {
        let guess = BigInt::from_f64(rough_ln(number) * 1e15).unwrap_or_default();
        let guess = guess * &self.one / big_power_of_ten(15);
        let (grown, square) = (self.exp(&guess.abs()), &self.one * &self.one);
        let near_one = match guess.is_negative() {
            true => Fixed::times(&grown, number),
            false => Fixed::times(&square, number) / grown,
        };
        let ratio = (&near_one - &self.one) * &self.one / (near_one + &self.one);
        let powers = std::iter::successors(Some(ratio.clone()), |power| {
            Some(power * &ratio * &ratio / &square)
        });
        let terms = powers.take_while(|power| !power.is_zero()).zip((1u32..).step_by(2));
        guess + terms.map(|(power, exponent)| power / exponent).sum::<BigInt>() * 2
    }

    fn round(&self, units: BigInt, scale: u16) -> Result<Numeric> {
        let step = big_power_of_ten((self.scale - scale).into());
        let from_halfway: BigInt = units.abs() % &step - &step / 2;
        if from_halfway.abs() * big_power_of_ten(TRUSTED_DIGITS) < step {
            let what = "a numeric power or logarithm whose last digit is in doubt (try float8)";
            return Err(Error::unsupported(what));
        }
        Numeric::new(units, self.scale).round(scale.into(), HalfAwayFromZero)
    }
}

/// For any positive number, however large or small.
fn rough_ln(number: &Numeric) -> f64 {
    let Some((units, scale)) = number.parts() else { return f64::NAN };
    let dropped = units.bits().saturating_sub(64);
    let leading = (&*units >> dropped).to_f64().unwrap_or(f64::NAN);
    leading.ln() + dropped as f64 * std::f64::consts::LN_2
        - f64::from(scale) * std::f64::consts::LN_10
}

/// PostgreSQL's estimate of the power of ten at which a positive number's logarithm begins.
fn ln_magnitude(number: &Numeric) -> Result<i64> {
    let from_one = number.subtract(&Numeric::ONE)?;
    if from_one.abs().compare(&Numeric::Small { units: 1, scale: 1 }).is_le() {
        return Ok(from_one.exponent().unwrap_or(0));
    }
    let two_groups = number.round(4 * (1 - number.leading().0) as i32, TowardZero)?;
    Ok(rough_ln(&two_groups).abs().log10() as i64)
}

fn overflow() -> Error {
    SqlState::OUT_OF_RANGE.error("value overflows numeric format")
}

fn zero(scale: u16) -> Numeric {
    Numeric::Small { units: 0, scale }
}

fn exp(number: &Numeric) -> Result<Numeric> {
    let rough = number.to_f64();
    let magnitude = (rough * LOG10_E).clamp(-2000.0, 2000.0) as i64;
    let scale = result_scale(magnitude, &[number]);
    match number {
        Numeric::NegativeInfinity => Ok(Numeric::ZERO),
        Numeric::NaN | Numeric::Infinity => Ok(number.clone()),
        _ if rough >= EXPONENT_LIMIT => Err(overflow()),
        _ if rough <= -EXPONENT_LIMIT => Ok(zero(scale)),
        _ => {
            let fixed = Fixed::with_digits(i64::from(scale) + (rough * LOG10_E).max(0.0) as i64)?;
            fixed.round(fixed.exp(&Fixed::times(&fixed.one, number)), scale)
        }
    }
}

fn ln(number: &Numeric) -> Result<Numeric> {
    check_logarithm(number.is_negative() || number.is_zero())?;
    if !number.is_finite() {
        return Ok(number.clone());
    }
    let scale = result_scale(ln_magnitude(number)?, &[number]);
    let fixed = Fixed::with_digits(scale.into())?;
    fixed.round(fixed.ln(number), scale)
}

fn log(base: &Numeric, number: &Numeric) -> Result<Numeric> {
    if base.is_nan() || number.is_nan() {
        return Ok(Numeric::NaN);
    }
    check_logarithm([base, number].iter().any(|n| n.is_negative() || n.is_zero()))?;
    match (base.is_finite(), number.is_finite()) {
        (false, false) => return Ok(Numeric::NaN),
        (false, true) => return Ok(Numeric::ZERO),
        (true, false) => return Ok(Numeric::Infinity),
        _ if base.compare(&Numeric::ONE).is_eq() => return Err(Error::division_by_zero()),
        _ => {}
    }
    let divisor_magnitude = ln_magnitude(base)?;
    let scale = result_scale(ln_magnitude(number)? - divisor_magnitude, &[base, number]);
    let fixed = Fixed::with_digits(i64::from(scale) + 2 * divisor_magnitude.abs())?;
    fixed.round(fixed.ln(number) * &fixed.one / fixed.ln(base), scale)
}

fn power(call: &Call, base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    let is_whole = exponent.trim_scale().scale().is_none_or(|scale| scale == 0);
    if exponent.is_nan() && base.is_negative() {
        return Ok(Numeric::NaN);
    }
    if base.is_zero() && exponent.is_negative() {
        return Err(negative_power_of_zero());
    }
    if base.is_negative() && !is_whole {
        return Err(root_of_negative());
    }
    let is_odd = exponent.is_finite() && !exponent.remainder(&2.into())?.is_zero();
    let size = match exponent.to_integer::<i32>("integer") {
        _ if !base.is_finite() || !exponent.is_finite() => limit_of_power(&base.abs(), exponent),
        Ok(whole) if is_whole => {
            let scale = match call.session.is_18() {
                true => {
                    result_scale((rough_log10(base) * f64::from(whole)) as i64, &[base, exponent])
                }
                false => result_scale(0, &[base]),
            };
            whole_power(&base.abs(), whole, scale)?
        }
        _ if base.is_zero() => zero(SIGNIFICANT_DIGITS as u16),
        _ => fractional_power(&base.abs(), exponent)?,
    };
    Ok(if base.is_negative() && is_odd { size.negate() } else { size })
}

fn limit_of_power(base: &Numeric, exponent: &Numeric) -> Numeric {
    match base.compare(&Numeric::ONE) {
        order if order.is_eq() || exponent.is_zero() => Numeric::ONE,
        _ if base.is_nan() || exponent.is_nan() => Numeric::NaN,
        order if order.is_gt() != exponent.is_negative() => Numeric::Infinity,
        _ => Numeric::ZERO,
    }
}

/// Just as 18 estimates it, from the first four groups of four digits, since its last bit may decide a scale.
fn rough_log10(number: &Numeric) -> f64 {
    let Some((units, scale)) = number.parts().filter(|_| !number.is_zero()) else { return 0.0 };
    let fraction_digits = usize::from(scale).next_multiple_of(4);
    let digits = format!("{}{}", units.abs(), "0".repeat(fraction_digits - usize::from(scale)));
    let mut groups = Vec::from_iter(digits.as_bytes().rchunks(4).rev().map(|group| {
        group.iter().fold(0.0, |value, digit| value * 10.0 + f64::from(digit - b'0'))
    }));
    let count = groups.len();
    groups
        .truncate(groups.iter().rposition(|group| *group != 0.0).map_or(1, |last| last + 1).min(4));
    let leading = groups.iter().fold(0.0, |value, group| value * 10_000.0 + group);
    leading.log10() + (4.0 * (count - groups.len()) as f64 - fraction_digits as f64)
}

fn whole_power(base: &Numeric, exponent: i32, scale: u16) -> Result<Numeric> {
    let exact_scale = u64::from(base.scale().unwrap_or(0)) * u64::from(exponent.unsigned_abs());
    let magnitude = rough_ln(base) * LOG10_E * f64::from(exponent);
    match (exponent, base.parts()) {
        (-1, _) => Numeric::ONE.divide_to_scale(base, scale, HalfAwayFromZero),
        // PostgreSQL's digits are enough to keep all of these, so even a tie is in no doubt.
        (0.., Some((units, _)))
            if exponent <= 1
                || exact_scale <= u64::from(scale) + 4 && magnitude < WORKING_DIGITS_MAX as f64 =>
        {
            let units = Pow::pow(&*units, exponent.unsigned_abs());
            Numeric::new(units, exact_scale as u16).round(scale.into(), HalfAwayFromZero)
        }
        _ if magnitude + 2.0 < -f64::from(scale) => Ok(zero(scale)),
        _ => raise(base, &i64::from(exponent).into(), magnitude, scale),
    }
}

fn fractional_power(base: &Numeric, exponent: &Numeric) -> Result<Numeric> {
    // The scale follows from a first try with 8 digits.
    let trial_scale = (8 - ln_magnitude(base)?).max(0);
    let fixed = Fixed::with_digits(trial_scale)?;
    let trial = fixed.round(fixed.ln(base), trial_scale as u16)?.multiply(exponent)?;
    match trial.round(trial_scale as i32, HalfAwayFromZero)?.to_f64() {
        ln if ln >= EXPONENT_LIMIT => Err(overflow()),
        ln if ln <= -EXPONENT_LIMIT => Ok(zero(SCALE_MAX as u16)),
        ln => raise(
            base,
            exponent,
            ln * LOG10_E,
            result_scale((ln * LOG10_E) as i64, &[base, exponent]),
        ),
    }
}

fn raise(base: &Numeric, exponent: &Numeric, magnitude: f64, scale: u16) -> Result<Numeric> {
    let exponent_digits = exponent.exponent().unwrap_or(0).max(0);
    let fixed = Fixed::with_digits(i64::from(scale) + magnitude.max(0.0) as i64 + exponent_digits)?;
    fixed.round(fixed.exp(&Fixed::times(&fixed.ln(base), exponent)), scale)
}
