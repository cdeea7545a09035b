//! `date_trunc` and `date_bin`.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::compute;
use datafusion::arrow::datatypes::Int64Type;
use types::time::*;
use types::{Error, PgType, Result, SqlState};

use super::unit::Unit;
use super::{from_clocks, if_finite, on_clocks, shift, zone_named};
use crate::functions::{Call, Declared, Function, Kernel, Table, functions, interval, kernel};

pub fn register(table: &mut Table) {
    let kernels: [(PgType, Kernel); 2] = [
        (PgType::TIMESTAMP, |call| truncate_all(call, None)),
        (PgType::TIMESTAMPTZ, |call| truncate_all(call, Some(call.session.zone))),
    ];
    for (ty, kernel) in kernels {
        let parameters = [PgType::Text, ty.clone()].map(Declared::Exact).into();
        table.add(&["date_trunc"], Function::new(parameters, Declared::Exact(ty), kernel).strict());
    }
    functions! { table, call;
        "date_trunc"(unit: Text, t: Timestamptz, zone: Text) -> Timestamptz = match call.session.is_18() {
            true => truncate_any(call, unit, t, Some(&*zone_named(call, zone)?))?,
            false => if_finite(t, || truncate(Unit::of_length(unit)?, t, Some(&*zone_named(call, zone)?)))?,
        };
        "date_trunc"(unit: Text, i: Interval) -> Interval = {
            let truncated = truncate_interval(Unit::of_length(unit)?, i)?;
            interval::if_finite(call, i, |_| Ok(truncated))?
        };
        "date_bin"(stride: Interval, t: Timestamp, origin: Timestamp) -> Timestamp =
            if_finite(t, || bin(interval::finite(call, stride)?, t, origin))?;
        "date_bin"(stride: Interval, t: Timestamptz, origin: Timestamptz) -> Timestamptz =
            if_finite(t, || bin(interval::finite(call, stride)?, t, origin))?;
    }
}

/// An infinity stays as it is, but 18 checks the unit all the same.
#[inline]
fn truncate_any(call: &Call, unit: &str, moment: i64, zone: Option<&Zone>) -> Result<i64> {
    if !is_finite_timestamp(moment) && call.session.is_18() {
        truncate(Unit::of_length(unit)?, 0, None)?;
    }
    if_finite(moment, || truncate(Unit::of_length(unit)?, moment, zone))
}

/// The length of a unit that is shorter than a day.
#[inline]
pub fn micros_in(unit: Unit) -> Option<i64> {
    match unit {
        Unit::Microsecond => Some(1),
        Unit::Millisecond => Some(1000),
        Unit::Second => Some(MICROS_PER_SECOND),
        Unit::Minute => Some(MICROS_PER_MINUTE),
        Unit::Hour => Some(MICROS_PER_HOUR),
        _ => None,
    }
}

/// The unit is nearly always a constant, and neighbouring rows are often of one day.
fn truncate_all(call: &Call, zone: Option<&Zone>) -> Result<ArrayRef> {
    let (units, moments) = (call.arguments[0].as_string_view(), &call.arguments[1]);
    let is_constant = units.len() == 1 && units.is_valid(0) && moments.len() == call.rows;
    let Some(unit) = is_constant.then(|| Unit::of_length(units.value(0)).ok()).flatten() else {
        let each = kernel!(|call| (unit: Text, t: Int8) truncate_any(call, unit, t, zone)?);
        return each(call);
    };
    if micros_in(unit).is_none()
        && let Some(all) = by_days(moments.as_primitive(), zone, |it| truncate(unit, it, zone).ok())
    {
        return Ok(Arc::new(all));
    }
    let last = std::cell::Cell::new(None);
    let of_finite = |moment| match (micros_in(unit), on_clocks(moment, zone).0, last.get()) {
        (Some(_), ..) => truncate(unit, moment, zone),
        (_, day, Some((last_day, start))) if day == last_day => Ok(start),
        (_, day, _) => truncate(unit, moment, zone).inspect(|start| last.set(Some((day, *start)))),
    };
    let of_any = |moment| match is_finite_timestamp(moment) {
        true => of_finite(moment),
        false => truncate_any(call, units.value(0), moment, zone),
    };
    Ok(Arc::new(moments.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(of_any)?))
}

/// Computes what depends only on a moment's day once for each day. `None` unless the moments lie within a few
/// weeks, in which the clocks do not change.
fn by_days(
    moments: &Int64Array,
    zone: Option<&Zone>,
    of_moment: impl Fn(i64) -> Option<i64>,
) -> Option<Int64Array> {
    const ROWS_FOR_EACH_DAY_MIN: usize = 128;
    let ends = |(low, high): (i64, i64), it: &i64| (low.min(*it), high.max(*it));
    let (first, last) = match moments.null_count() {
        0 => moments.values().iter().fold((i64::MAX, i64::MIN), ends),
        _ => compute::min(moments).zip(compute::max(moments))?,
    };
    let has_room = |it: i64| it.unsigned_abs() < 1 << 61;
    let midnight = (has_room(first) && has_room(last)).then(|| first - on_clocks(first, zone).1)?;
    let days = Some((last - midnight) / MICROS_PER_DAY + 1)
        .filter(|days| *days as usize <= moments.len() / ROWS_FOR_EACH_DAY_MIN)?;
    let offset = zone.map(|zone| zone.offset_at(first)).map(|it| (it, it));
    let of_day = |day: i64| {
        let moment = first.max(midnight + day * MICROS_PER_DAY);
        (zone.map(|zone| zone.offsets_around(moment)) == offset).then(|| of_moment(moment))?
    };
    Some(match &(0..days).map(of_day).collect::<Option<Vec<_>>>()?[..] {
        [only] => moments.unary(|_| *only),
        // Any value may lie under a null.
        all => moments.unary(|moment| {
            let day =
                moment.wrapping_sub(midnight).cast_unsigned() / MICROS_PER_DAY.cast_unsigned();
            all.get(day as usize).copied().unwrap_or_default()
        }),
    })
}

#[inline]
pub fn truncate(unit: Unit, moment: i64, zone: Option<&Zone>) -> Result<i64> {
    let (day, time) = on_clocks(moment, zone);
    // Within a day the offset is kept, even if the clocks changed meanwhile.
    if let Some(length) = micros_in(unit) {
        return shift(moment, -(time % length));
    }
    let first = match unit {
        Unit::Day => day,
        Unit::Week => week_start(day),
        _ => {
            let CivilDate { year, month, .. } = CivilDate::from_days(day);
            let (year, month) = match unit {
                Unit::Month => (year, month),
                Unit::Quarter => (year, month - (month - 1) % 3),
                Unit::Year => (year, 1),
                Unit::Decade => (year - year.rem_euclid(10), 1),
                Unit::Century => (year - (year - 1).rem_euclid(100), 1),
                Unit::Millennium => (year - (year - 1).rem_euclid(1000), 1),
                _ => return Err(unit.not_of(&PgType::TIMESTAMP)),
            };
            CivilDate { year, month, day: 1 }.days()
        }
    };
    from_clocks(first, 0, zone)
}

fn truncate_interval(unit: Unit, interval: Interval) -> Result<Interval> {
    if let Some(length) = micros_in(unit) {
        return Ok(Interval { micros: interval.micros / length * length, ..interval });
    }
    let months = match unit {
        Unit::Day => return Ok(Interval { micros: 0, ..interval }),
        Unit::Month => 1,
        Unit::Quarter => 3,
        Unit::Year => 12,
        Unit::Decade => 120,
        Unit::Century => 1200,
        Unit::Millennium => 12_000,
        _ => return Err(unit.not_of(&PgType::INTERVAL)),
    };
    Ok(Interval { months: interval.months / months * months, days: 0, micros: 0 })
}

fn bin(stride: Interval, moment: i64, origin: i64) -> Result<i64> {
    if !is_finite_timestamp(origin) {
        return Err(Error::datetime_out_of_range("origin"));
    }
    if stride.months != 0 {
        let message = "timestamps cannot be binned into intervals containing months or years";
        return Err(SqlState::FEATURE_NOT_SUPPORTED.error(message));
    }
    let days = i64::from(stride.days).checked_mul(MICROS_PER_DAY);
    match days.and_then(|days| days.checked_add(stride.micros)).zip(moment.checked_sub(origin)) {
        Some((stride @ 1.., elapsed)) => shift(moment, -elapsed.rem_euclid(stride)),
        Some(_) => Err(SqlState::DATETIME_OVERFLOW.error("stride must be greater than zero")),
        None => Err(Interval::out_of_range()),
    }
}
