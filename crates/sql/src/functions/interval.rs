//! Arithmetic on intervals.

use types::{Error, Interval, Result};

use super::{Table, functions};

pub fn register(table: &mut Table) {
    functions! { table, call;
        "+"(a: Interval, b: Interval) -> Interval = a.plus(b)?;
        "-"(a: Interval, b: Interval) -> Interval = a.minus(b)?;
        "-"(a: Interval) -> Interval = a.negate()?;
        "*"(a: Interval, factor: Float8) -> Interval = multiply(a, factor)?;
        "*"(factor: Float8, a: Interval) -> Interval = multiply(a, factor)?;
        "/"(a: Interval, divisor: Float8) -> Interval = divide(a, divisor)?;
    }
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
