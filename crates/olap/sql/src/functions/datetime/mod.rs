//! Making dates, times and timestamps, arithmetic on them, and moving them between zones.

mod extract;
mod truncate;
mod unit;

use std::rc::Rc;

use types::time::*;
use types::{Error, PgType, Result, SqlState, Value};

use super::cast::{midnight, to_instant, to_local};
use super::memo::Memo;
use super::{Call, Declared, Function, Table, functions, interval};

pub use truncate::{micros_in, truncate};
pub use unit::Unit;

pub fn register(table: &mut Table) {
    extract::register(table);
    truncate::register(table);
    functions! { table, call;
        "+"(day: Date, days: Int4) -> Date = add_days(day, days.into())?;
        "+"(days: Int4, day: Date) -> Date = add_days(day, days.into())?;
        "-"(day: Date, days: Int4) -> Date = add_days(day, -i64::from(days))?;
        "-"(a: Date, b: Date) -> Int4 =
            finite(is_finite_date(a) && is_finite_date(b), a.wrapping_sub(b))?;
        "+"(day: Date, i: Interval) -> Timestamp = plus(call, midnight(day)?, i, None)?;
        "+"(i: Interval, day: Date) -> Timestamp = plus(call, midnight(day)?, i, None)?;
        "-"(day: Date, i: Interval) -> Timestamp = plus(call, midnight(day)?, back_checked(call, i)?, None)?;
        "+"(day: Date, time: Time) -> Timestamp = shift(midnight(day)?, time)?;
        "+"(time: Time, day: Date) -> Timestamp = shift(midnight(day)?, time)?;
        "+"(day: Date, time: TimeTz) -> Timestamptz = shift(midnight(day)?, in_utc(time))?;
        "+"(time: TimeTz, day: Date) -> Timestamptz = shift(midnight(day)?, in_utc(time))?;

        "+"(t: Timestamp, i: Interval) -> Timestamp = plus(call, t, i, None)?;
        "+"(i: Interval, t: Timestamp) -> Timestamp = plus(call, t, i, None)?;
        "-"(t: Timestamp, i: Interval) -> Timestamp = plus(call, t, back_checked(call, i)?, None)?;
        "-"(a: Timestamp, b: Timestamp) -> Interval = difference(call, a, b)?;
        "+"(t: Timestamptz, i: Interval) -> Timestamptz = plus(call, t, i, Some(call.session.zone))?;
        "+"(i: Interval, t: Timestamptz) -> Timestamptz = plus(call, t, i, Some(call.session.zone))?;
        "-"(t: Timestamptz, i: Interval) -> Timestamptz =
            plus(call, t, back_checked(call, i)?, Some(call.session.zone))?;
        "-"(a: Timestamptz, b: Timestamptz) -> Interval = difference(call, a, b)?;

        "+"(time: Time, i: Interval) -> Time = turn(time, interval::finite(call, i)?.micros);
        "+"(i: Interval, time: Time) -> Time = turn(time, interval::finite(call, i)?.micros);
        "-"(time: Time, i: Interval) -> Time = turn(time, back(interval::finite(call, i)?).micros);
        #[total] "-"(a: Time, b: Time) -> Interval = Interval { months: 0, days: 0, micros: a - b };
        "+"(time: TimeTz, i: Interval) -> TimeTz = turn_zoned(time, interval::finite(call, i)?);
        "+"(i: Interval, time: TimeTz) -> TimeTz = turn_zoned(time, interval::finite(call, i)?);
        "-"(time: TimeTz, i: Interval) -> TimeTz = turn_zoned(time, back(interval::finite(call, i)?));

        "age"(a: Timestamp, b: Timestamp) -> Interval = age(call, a, b, None)?;
        "age"(a: Timestamptz, b: Timestamptz) -> Interval = age(call, a, b, Some(call.session.zone))?;
        "age"(t: Timestamp) -> Interval = age(call, today(call), t, None)?;
        "age"(t: Timestamptz) -> Interval =
            age(call, call.session.zone.to_instant(today(call))?, t, Some(call.session.zone))?;
        #[total] "isfinite"(day: Date) -> Bool = is_finite_date(day);
        #[total] "isfinite"(t: Timestamp) -> Bool = is_finite_timestamp(t);
        #[total] "isfinite"(t: Timestamptz) -> Bool = is_finite_timestamp(t);

        "timezone"(zone: Text, t: Timestamptz) -> Timestamp =
            if_finite(t, || to_local(t, &*zone_named(call, zone)?))?;
        "timezone"(zone: Text, t: Timestamp) -> Timestamptz =
            if_finite(t, || to_instant(t, &*zone_named(call, zone)?))?;
        "timezone"(east: Interval, t: Timestamptz) -> Timestamp =
            if_finite(t, || shift(t, displacement(east)?))?;
        "timezone"(east: Interval, t: Timestamp) -> Timestamptz =
            if_finite(t, || shift(t, -displacement(east)?))?;

        "make_date"(year: Int4, month: Int4, day: Int4) -> Date = make_date(year, month, day)?;
        "make_time"(hour: Int4, minute: Int4, second: Float8) -> Time =
            make_time(hour, minute, second)?;
        "make_timestamp"(y: Int4, m: Int4, d: Int4, hour: Int4, minute: Int4, second: Float8)
            -> Timestamp = make_timestamp([y, m, d, hour, minute], second)?;
        "make_timestamptz"(y: Int4, m: Int4, d: Int4, hour: Int4, minute: Int4, second: Float8)
            -> Timestamptz = {
            let local = make_timestamp([y, m, d, hour, minute], second)?;
            call.session.zone.to_instant(local)?
        };
        "make_timestamptz"(y: Int4, m: Int4, d: Int4, h: Int4, min: Int4, s: Float8, zone: Text)
            -> Timestamptz = {
            let local = make_timestamp([y, m, d, h, min], s)?;
            if !zone.starts_with(char::is_alphabetic) {
                return Err(Error::unsupported("make_timestamptz with a numeric time zone"));
            }
            zone_named(call, zone)?.to_instant(local)?
        };
        "to_timestamp"(seconds: Float8) -> Timestamptz = from_unix(seconds)?;
        #[volatile] "clock_timestamp"() -> Timestamptz = {
            let elapsed = std::time::UNIX_EPOCH.elapsed().map_err(Error::internal)?;
            elapsed.as_micros() as i64 - UNIX_EPOCH_MICROS
        };
    }

    for moment in [PgType::TIMESTAMP, PgType::TIMESTAMPTZ] {
        let ends = [moment.clone(), PgType::INTERVAL];
        for (first, second) in ends.iter().flat_map(|a| ends.iter().map(move |b| (a, b))) {
            let parameters =
                [&moment, first, &moment, second].map(|ty| Declared::Exact(ty.clone()));
            let kernel = |call: &Call| call.each_row(|periods| overlaps(call, &periods));
            table.add(
                &["overlaps"],
                Function::new(parameters.to_vec(), Declared::Exact(PgType::Bool), kernel),
            );
        }
    }
}

pub fn zone_named(call: &Call, name: &str) -> Result<Rc<Zone>> {
    call.session.zone.check_abbreviation(name)?;
    thread_local!(static ZONES: Memo<Zone> = const { Memo::new() });
    ZONES.with(|zones| zones.get(name, (), || Zone::from_input(name)))
}

/// Infinities stay as they are.
#[inline]
fn if_finite(moment: i64, change: impl FnOnce() -> Result<i64>) -> Result<i64> {
    if is_finite_timestamp(moment) { change() } else { Ok(moment) }
}

fn finite<T>(are_finite: bool, difference: T) -> Result<T> {
    let infinite =
        || SqlState::DATETIME_OVERFLOW.error("cannot subtract infinite dates or timestamps");
    are_finite.then_some(difference).ok_or_else(infinite)
}

#[inline]
fn add_days(day: i32, days: i64) -> Result<i32> {
    if is_finite_date(day) { checked_date(i64::from(day) + days) } else { Ok(day) }
}

#[inline]
fn shift(moment: i64, micros: i64) -> Result<i64> {
    if_finite(moment, || checked_timestamp(i128::from(moment) + i128::from(micros)))
}

/// The day and the time of day, on the clocks of `zone` if there is one.
#[inline]
fn on_clocks(moment: i64, zone: Option<&Zone>) -> (i64, i64) {
    split_timestamp(zone.map_or(moment, |zone| zone.to_local(moment)))
}

#[inline]
fn from_clocks(day: i64, time: i64, zone: Option<&Zone>) -> Result<i64> {
    let Some(zone) = zone else { return join_timestamp(day, time) };
    zone.to_instant(day.saturating_mul(MICROS_PER_DAY).saturating_add(time))
}

#[inline]
fn infinity(moment: i64) -> Option<bool> {
    (!is_finite_timestamp(moment)).then_some(moment < 0)
}

#[inline]
pub fn plus(call: &Call, moment: i64, length: Interval, zone: Option<&Zone>) -> Result<i64> {
    let sum = interval::infinite_sum(infinity(moment), call.session.infinity(length));
    match sum.map_err(|_| Error::datetime_out_of_range("timestamp"))? {
        Some(is_past) => Ok(if is_past { i64::MIN } else { i64::MAX }),
        None => add(moment, length, zone),
    }
}

/// Months and days move the clocks' date, each in a step of its own; the rest is elapsed time.
#[inline]
pub fn add(mut moment: i64, interval: Interval, zone: Option<&Zone>) -> Result<i64> {
    if_finite(moment, || {
        if interval.months != 0 {
            let (day, time) = on_clocks(moment, zone);
            let day = CivilDate::from_days(day).add_months(interval.months.into()).days();
            moment = from_clocks(day, time, zone)?;
        }
        if interval.days != 0 {
            let (day, time) = on_clocks(moment, zone);
            moment = from_clocks(day + i64::from(interval.days), time, zone)?;
        }
        shift(moment, interval.micros)
    })
}

/// The negation that subtraction uses, which PostgreSQL does not check.
#[inline]
fn back(Interval { months, days, micros }: Interval) -> Interval {
    Interval {
        months: months.wrapping_neg(),
        days: days.wrapping_neg(),
        micros: micros.wrapping_neg(),
    }
}

/// 15 lets it wrap around.
pub fn back_checked(call: &Call, interval: Interval) -> Result<Interval> {
    if call.session.is_18() {
        interval::minus(call, Interval::default(), interval)
    } else {
        Ok(back(interval))
    }
}

/// `None` if both are finite, and on 15.
fn infinite_difference(call: &Call, a: i64, b: i64) -> Result<Option<Interval>> {
    let [a, b] = [a, b].map(|moment| infinity(moment).filter(|_| call.session.is_18()));
    Ok(interval::infinite_sum(a, b.map(|is_past| !is_past))?.map(Interval::infinite))
}

fn difference(call: &Call, a: i64, b: i64) -> Result<Interval> {
    if let Some(infinite) = infinite_difference(call, a, b)? {
        return Ok(infinite);
    }
    if call.session.is_18() {
        a.checked_sub(b).ok_or_else(Interval::out_of_range)?;
    }
    let micros = finite(is_finite_timestamp(a) && is_finite_timestamp(b), a.wrapping_sub(b))?;
    Ok(Interval {
        months: 0,
        days: (micros / MICROS_PER_DAY) as i32,
        micros: micros % MICROS_PER_DAY,
    })
}

fn turn(time: i64, micros: i64) -> i64 {
    time.wrapping_add(micros).rem_euclid(MICROS_PER_DAY)
}

fn turn_zoned(time: TimeTz, interval: Interval) -> TimeTz {
    TimeTz { micros: turn(time.micros, interval.micros), ..time }
}

fn in_utc(time: TimeTz) -> i64 {
    time.micros + i64::from(time.seconds_west) * MICROS_PER_SECOND
}

fn displacement(east: Interval) -> Result<i64> {
    if east.months != 0 || east.days != 0 {
        let message = "interval time zone must not include months or days";
        return Err(SqlState::INVALID_PARAMETER_VALUE.error(message));
    }
    let seconds = i32::try_from(east.micros / MICROS_PER_SECOND);
    Ok(i64::from(seconds.map_err(|_| Error::unsupported("so large a time zone"))?)
        * MICROS_PER_SECOND)
}

fn today(call: &Call) -> i64 {
    on_clocks(call.session.whole().transaction_start, Some(call.session.zone)).0 * MICROS_PER_DAY
}

/// The difference field by field. A month that is borrowed is as long as the earlier moment's.
fn age(call: &Call, a: i64, b: i64, zone: Option<&Zone>) -> Result<Interval> {
    if let Some(infinite) = infinite_difference(call, a, b)? {
        return Ok(infinite);
    }
    if !is_finite_timestamp(a) || !is_finite_timestamp(b) {
        return Err(Error::unsupported("the age of an infinite timestamp"));
    }
    if a < b {
        return age(call, b, a, zone)?.negate();
    }
    let [(later, later_time), (earlier, earlier_time)] = [a, b].map(|moment| {
        let (day, time) = on_clocks(moment, zone);
        (CivilDate::from_days(day), time)
    });
    let mut months = (later.year - earlier.year) * 12 + later.month - earlier.month;
    let mut days = later.day - earlier.day - i64::from(later_time < earlier_time);
    while days < 0 {
        (months, days) = (months - 1, days + earlier.days_in_month());
    }
    Interval::checked(months, days, turn(later_time, -earlier_time).into())
}

fn field_out_of_range() -> Error {
    SqlState::DATETIME_OVERFLOW.error("date/time field value out of range")
}

/// A negative year is one before Christ.
fn make_date(year: i32, month: i32, day: i32) -> Result<i32> {
    let date = CivilDate {
        year: i64::from(year) + i64::from(year < 0),
        month: month.into(),
        day: day.into(),
    };
    if year != 0 && date.is_valid() { checked_date(date.days()) } else { Err(field_out_of_range()) }
}

fn make_time(hour: i32, minute: i32, second: f64) -> Result<i64> {
    let micros = (second * 1e6).round_ties_even();
    if !(0..=24).contains(&hour) || !(0..60).contains(&minute) || !(0.0..=60e6).contains(&micros) {
        return Err(field_out_of_range());
    }
    let time = i64::from(hour * 60 + minute) * MICROS_PER_MINUTE + micros as i64;
    if time <= MICROS_PER_DAY { Ok(time) } else { Err(field_out_of_range()) }
}

fn make_timestamp([year, month, day, hour, minute]: [i32; 5], second: f64) -> Result<i64> {
    join_timestamp(make_date(year, month, day)?.into(), make_time(hour, minute, second)?)
}

fn from_unix(seconds: f64) -> Result<i64> {
    let micros = ((seconds - f64::from(UNIX_EPOCH_DAYS) * 86_400.0) * 1e6).round_ties_even();
    match seconds {
        f64::INFINITY => Ok(i64::MAX),
        f64::NEG_INFINITY => Ok(i64::MIN),
        _ if seconds.is_nan() => Err(SqlState::DATETIME_OVERFLOW.error("timestamp cannot be NaN")),
        _ => checked_timestamp(micros as i128),
    }
}

/// Whether two periods overlap, or null if that depends on an end that is null.
fn overlaps(call: &Call, periods: &[Value]) -> Result<Value> {
    let zone = matches!(call.types[0], PgType::Timestamptz(_)).then_some(call.session.zone);
    let period = |ends: &[Value]| {
        Ok(match *ends {
            [Value::Int8(start), Value::Interval(length)] => {
                let end = plus(call, start, length, zone)?;
                Some((start.min(end), Some(start.max(end))))
            }
            [Value::Int8(a), Value::Int8(b)] => Some((a.min(b), Some(a.max(b)))),
            [Value::Int8(only), _] | [_, Value::Int8(only)] => Some((only, None)),
            _ => None,
        })
    };
    let (Some(a), Some(b)) = (period(&periods[..2])?, period(&periods[2..])?) else {
        return Ok(Value::Null);
    };
    let ((first_start, first_end), (second_start, second_end)) = (a.min(b), a.max(b));
    Ok(match (first_end, second_end) {
        (Some(end), _) if first_start < second_start && second_start < end => Value::Bool(true),
        (Some(_), Some(_)) => Value::Bool(first_start == second_start),
        _ => Value::Null,
    })
}
