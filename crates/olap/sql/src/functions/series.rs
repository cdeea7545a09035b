//! `generate_series`. A series is made whole before it is read, so its length is bounded.

use std::cmp::Ordering;

use types::{Array, Error, Interval, Numeric, Result, SqlState, Value, Zone};

use super::{Call, Table, datetime, functions};

const LENGTH_MAX: usize = 20_000_000;
/// Of the series of all rows of a batch together.
const BATCH_LENGTH_MAX: usize = 100_000_000;

pub fn register(table: &mut Table) {
    functions! { table, call;
        #[set] "generate_series"(from: Int4, to: Int4) -> Int4 =
            integers(call, [from, to, 1].map(i64::from), |n| Value::Int4(n as i32))?;
        #[set] "generate_series"(from: Int4, to: Int4, step: Int4) -> Int4 =
            integers(call, [from, to, step].map(i64::from), |n| Value::Int4(n as i32))?;
        #[set] "generate_series"(from: Int8, to: Int8) -> Int8 =
            integers(call, [from, to, 1], Value::Int8)?;
        #[set] "generate_series"(from: Int8, to: Int8, step: Int8) -> Int8 =
            integers(call, [from, to, step], Value::Int8)?;
        #[set] "generate_series"(from: Numeric, to: Numeric) -> Numeric =
            numerics(call, from, &to, &Numeric::ONE)?;
        #[set] "generate_series"(from: Numeric, to: Numeric, step: Numeric) -> Numeric =
            numerics(call, from, &to, &step)?;
        #[set] "generate_series"(from: Timestamp, to: Timestamp, step: Interval) -> Timestamp =
            moments(call, from, to, step, None)?;
        #[set] "generate_series"(from: Timestamptz, to: Timestamptz, step: Interval)
            -> Timestamptz = moments(call, from, to, step, Some(call.session.zone))?;
    }
}

/// Checks the number of values that a function makes for one row.
pub fn check_length(call: &Call, length: usize) -> Result<()> {
    match length > LENGTH_MAX || length * call.rows > BATCH_LENGTH_MAX {
        true => Err(Error::unsupported(format!("making {length} or more values for each row"))),
        false => Ok(()),
    }
}

/// How a value that has passed the end compares with it.
fn direction(step_against_zero: Ordering) -> Result<Ordering> {
    let zero = || SqlState::INVALID_PARAMETER_VALUE.error("step size cannot equal zero");
    Some(step_against_zero).filter(|order| order.is_ne()).ok_or_else(zero)
}

fn integers(call: &Call, [from, to, step]: [i64; 3], value: fn(i64) -> Value) -> Result<Array> {
    if from.cmp(&to) == direction(step.cmp(&0))? {
        return Ok(Array::default());
    }
    let length = ((to.abs_diff(from) / step.unsigned_abs()) as usize).saturating_add(1);
    check_length(call, length)?;
    let numbers = std::iter::successors(Some(from), |number| number.checked_add(step));
    Ok(Array::list(numbers.take(length).map(value).collect()))
}

fn numerics(call: &Call, mut next: Numeric, to: &Numeric, step: &Numeric) -> Result<Array> {
    if ![&next, to, step].iter().all(|number| number.is_finite()) {
        return Err(SqlState::INVALID_PARAMETER_VALUE.error("a series cannot have NaN or infinity"));
    }
    let (past, mut values) = (direction(step.compare(&Numeric::ZERO))?, vec![]);
    if next.compare(to) != past {
        let steps = (to.subtract(&next)?).divide(step)?.to_f64();
        check_length(call, steps as usize)?;
    }
    while next.compare(to) != past {
        let after = next.add(step)?;
        values.push(Value::Numeric(std::mem::replace(&mut next, after)));
    }
    Ok(Array::list(values))
}

pub fn moments(
    call: &Call,
    mut next: i64,
    to: i64,
    step: Interval,
    zone: Option<&Zone>,
) -> Result<Array> {
    if call.session.infinity(step).is_some() {
        return Err(SqlState::INVALID_PARAMETER_VALUE.error("step size cannot be infinite"));
    }
    let (past, mut values) = (direction(step.span().cmp(&0))?, vec![]);
    while next.cmp(&to) != past {
        values.push(Value::Int8(next));
        check_length(call, values.len())?;
        // PostgreSQL makes only as much of a series as is read, and may never come to such an end.
        let endless = |_| Error::unsupported("a series that runs out of the range of its type");
        next = datetime::add(next, step, zone).map_err(endless)?;
    }
    Ok(Array::list(values))
}
