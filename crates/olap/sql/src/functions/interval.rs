//! Arithmetic on intervals.

use types::time::{MICROS_PER_DAY, MICROS_PER_MINUTE};
use types::{Error, Interval, Result};

use super::{Call, Table, functions};

pub fn register(table: &mut Table) {
    functions! { table, call;
        "+"(a: Interval, b: Interval) -> Interval = plus(call, a, b)?;
        "-"(a: Interval, b: Interval) -> Interval = minus(call, a, b)?;
        "-"(a: Interval) -> Interval = minus(call, Interval::default(), a)?;
        "*"(a: Interval, factor: Float8) -> Interval = multiply(call, a, factor)?;
        "*"(factor: Float8, a: Interval) -> Interval = multiply(call, a, factor)?;
        "/"(a: Interval, divisor: Float8) -> Interval = divide(call, a, divisor)?;
        "justify_hours"(a: Interval) -> Interval = if_finite(call, a, justify_hours)?;
        "justify_days"(a: Interval) -> Interval = if_finite(call, a, justify_days)?;
        "justify_interval"(a: Interval) -> Interval = if_finite(call, a, justify_interval)?;
        #[total] "isfinite"(a: Interval) -> Bool = call.session.infinity(a).is_none();
        "make_interval"(y: Int4, m: Int4, w: Int4, d: Int4, h: Int4, min: Int4, seconds: Float8)
            -> Interval = finite(call, make_interval(call, [y, m, w, d, h, min], seconds)?)?;
    }
}

/// For where an infinity has no meaning, and for a result that has reached one from finite values.
#[inline]
pub fn finite(call: &Call, interval: Interval) -> Result<Interval> {
    call.session.infinity(interval).map_or(Ok(interval), |_| Err(Interval::out_of_range()))
}

/// Infinities stay as they are.
pub fn if_finite(
    call: &Call,
    interval: Interval,
    change: impl FnOnce(Interval) -> Result<Interval>,
) -> Result<Interval> {
    call.session.infinity(interval).map_or_else(|| change(interval), |_| Ok(interval))
}

/// Whether a sum is an infinity, and then whether the negative one, given the same of its terms.
#[inline]
pub fn infinite_sum(a: Option<bool>, b: Option<bool>) -> Result<Option<bool>> {
    match a.zip(b) {
        Some((a, b)) if a != b => Err(Interval::out_of_range()),
        _ => Ok(a.or(b)),
    }
}

pub fn plus(call: &Call, a: Interval, b: Interval) -> Result<Interval> {
    match infinite_sum(call.session.infinity(a), call.session.infinity(b))? {
        Some(is_past) => Ok(Interval::infinite(is_past)),
        None => finite(call, a.plus(b)?),
    }
}

pub fn minus(call: &Call, a: Interval, b: Interval) -> Result<Interval> {
    match call.session.infinity(b) {
        Some(is_past) => plus(call, a, Interval::infinite(!is_past)),
        None => if_finite(call, a, |a| finite(call, a.minus(b)?)),
    }
}

pub fn multiply(call: &Call, interval: Interval, factor: f64) -> Result<Interval> {
    if call.session.infinity(interval).is_some() || factor.is_infinite() && call.session.is_18() {
        return infinite_as(interval.span().signum() as f64 * f64::INFINITY * factor);
    }
    finite(call, scale(interval, |part| part * factor)?)
}

pub fn divide(call: &Call, interval: Interval, divisor: f64) -> Result<Interval> {
    match call.session.infinity(interval) {
        _ if divisor == 0.0 => Err(Error::division_by_zero()),
        Some(_) => infinite_as(f64::from(interval.months) * f64::INFINITY / divisor),
        None => finite(call, scale(interval, |part| part / divisor)?),
    }
}

fn infinite_as(infinity: f64) -> Result<Interval> {
    if infinity.is_nan() {
        Err(Interval::out_of_range())
    } else {
        Ok(Interval::infinite(infinity < 0.0))
    }
}

/// Applies a type modifier.
pub fn constrain(call: &Call, interval: Interval, modifier: i32) -> Result<Interval> {
    if_finite(call, interval, |interval| {
        let half_step = 10i64.pow(6 - (modifier & 0xffff).min(6).cast_unsigned()) / 2;
        let rounded = interval.micros.checked_add(interval.micros.signum() * half_step);
        match rounded.is_none() && call.session.is_18() {
            true => Err(Interval::out_of_range()),
            false => Ok(interval.constrain(modifier)),
        }
    })
}

/// Fractions of months spill into days, and fractions of days into the time.
fn scale(interval: Interval, scale: impl Fn(f64) -> f64) -> Result<Interval> {
    let to_micro = |number: f64| (number * 1e6).round_ties_even() / 1e6;
    let (months, days) = (scale(interval.months.into()), scale(interval.days.into()));
    let spilled_days = to_micro(months.fract() * 30.0);
    let seconds = to_micro((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
    let carried_days = (seconds / 86_400.0).trunc();
    let micros = (scale(interval.micros as f64) + (seconds - carried_days * 86_400.0) * 1e6)
        .round_ties_even();
    if micros.is_nan() {
        return Err(Interval::out_of_range());
    }
    Interval::checked(
        months as i64,
        (days.trunc() + carried_days + spilled_days.trunc()) as i64,
        micros as i128,
    )
}

/// Makes days of every 24 hours.
fn justify_hours(interval: Interval) -> Result<Interval> {
    let (days, micros) = carry(interval.days.into(), interval.micros, MICROS_PER_DAY);
    Interval::checked(interval.months.into(), days, micros.into())
}

/// Makes months of every 30 days.
fn justify_days(interval: Interval) -> Result<Interval> {
    let (months, days) = carry(interval.months.into(), interval.days.into(), 30);
    Interval::checked(months, days, interval.micros.into())
}

fn justify_interval(interval: Interval) -> Result<Interval> {
    let (span, day) = (interval.span(), i128::from(MICROS_PER_DAY));
    Interval::checked((span / day / 30) as i64, (span / day % 30) as i64, span % day)
}

/// The same amount in as many large units as it fills, with both parts of one sign.
fn carry(large: i64, small: i64, ratio: i64) -> (i64, i64) {
    let total = i128::from(large) * i128::from(ratio) + i128::from(small);
    ((total / i128::from(ratio)) as i64, (total % i128::from(ratio)) as i64)
}

fn make_interval(call: &Call, parts: [i32; 6], seconds: f64) -> Result<Interval> {
    if !seconds.is_finite() {
        return Err(Interval::out_of_range());
    }
    let [years, months, weeks, days, hours, minutes] = parts.map(i64::from);
    if call.session.is_18() {
        Interval::checked(years * 12, weeks * 7, 0)?;
    }
    let clock = i128::from(hours * 60 + minutes) * i128::from(MICROS_PER_MINUTE);
    let seconds = i64::try_from((seconds * 1e6).round_ties_even() as i128).ok();
    // PostgreSQL 15 lets these wrap around.
    seconds
        .and_then(|micros| {
            Interval::checked(years * 12 + months, weeks * 7 + days, clock + i128::from(micros))
                .ok()
        })
        .ok_or_else(|| Error::unsupported("make_interval of more than an interval holds"))
}
