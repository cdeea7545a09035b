//! Arithmetic on intervals.

use types::time::{MICROS_PER_DAY, MICROS_PER_MINUTE};
use types::{Error, Interval, Result};

use super::{Call, Table, functions};

pub fn register(table: &mut Table) {
    functions! { table, call;
        "+"(a: Interval, b: Interval) -> Interval = a.plus(b)?;
        "-"(a: Interval, b: Interval) -> Interval = a.minus(b)?;
        "-"(a: Interval) -> Interval = a.negate()?;
        "*"(a: Interval, factor: Float8) -> Interval = times(call, a, factor)?;
        "*"(factor: Float8, a: Interval) -> Interval = times(call, a, factor)?;
        "/"(a: Interval, divisor: Float8) -> Interval = divide(a, divisor)?;
        "justify_hours"(a: Interval) -> Interval = justify_hours(a)?;
        "justify_days"(a: Interval) -> Interval = justify_days(a)?;
        "justify_interval"(a: Interval) -> Interval = justify_interval(a)?;
        #[total] "isfinite"(_any: Interval) -> Bool = true;
        "make_interval"(y: Int4, m: Int4, w: Int4, d: Int4, h: Int4, min: Int4, seconds: Float8)
            -> Interval = make_interval([y, m, w, d, h, min], seconds)?;
    }
}

fn times(call: &Call, interval: Interval, factor: f64) -> Result<Interval> {
    if factor.is_infinite() && interval.span() != 0 && call.session.is_18() {
        return Err(Error::unsupported("an infinite interval"));
    }
    multiply(interval, factor)
}

pub fn multiply(interval: Interval, factor: f64) -> Result<Interval> {
    scale(interval, |part| part * factor)
}

pub fn divide(interval: Interval, divisor: f64) -> Result<Interval> {
    if divisor == 0.0 {
        Err(Error::division_by_zero())
    } else {
        scale(interval, |part| part / divisor)
    }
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

fn make_interval(parts: [i32; 6], seconds: f64) -> Result<Interval> {
    if !seconds.is_finite() {
        return Err(Interval::out_of_range());
    }
    let [years, months, weeks, days, hours, minutes] = parts.map(i64::from);
    let clock = i128::from(hours * 60 + minutes) * i128::from(MICROS_PER_MINUTE);
    let seconds = i64::try_from((seconds * 1e6).round_ties_even() as i128).ok();
    // PostgreSQL lets these wrap around.
    seconds
        .and_then(|micros| {
            Interval::checked(years * 12 + months, weeks * 7 + days, clock + i128::from(micros))
                .ok()
        })
        .ok_or_else(|| Error::unsupported("make_interval of more than an interval holds"))
}
