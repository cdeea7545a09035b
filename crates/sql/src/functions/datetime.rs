//! Arithmetic on dates and timestamps.

use types::time::*;
use types::{Error, Result};

use super::{Table, cast, functions};

pub fn register(table: &mut Table) {
    functions! { table, call;
        "+"(t: Timestamptz, i: Interval) -> Timestamptz = add(t, i, &call.session.zone)?;
        "-"(t: Timestamptz, i: Interval) -> Timestamptz = add(t, i.negate()?, &call.session.zone)?;
        "+"(t: Timestamp, i: Interval) -> Timestamp = add(t, i, &Zone::utc())?;
        "-"(t: Timestamp, i: Interval) -> Timestamp = add(t, i.negate()?, &Zone::utc())?;
        "+"(d: Date, i: Interval) -> Timestamp = add(cast::midnight(d)?, i, &Zone::utc())?;
        "-"(d: Date, i: Interval) -> Timestamp = add(cast::midnight(d)?, i.negate()?, &Zone::utc())?;
        "date_trunc"(unit: Text, t: Timestamptz) -> Timestamptz = truncate(unit, t, &call.session.zone)?;
        "date_trunc"(unit: Text, t: Timestamp) -> Timestamp = truncate(unit, t, &Zone::utc())?;
    }
}

fn add(mut instant: i64, interval: Interval, zone: &Zone) -> Result<i64> {
    if !is_finite_timestamp(instant) {
        return Ok(instant);
    }
    for (months, days) in
        [(interval.months, 0), (0, interval.days)].into_iter().filter(|step| *step != (0, 0))
    {
        let (day, time) = split_timestamp(zone.to_local(instant));
        let day = CivilDate::from_days(day).add_months(months.into()).days() + i64::from(days);
        instant = zone.to_instant(join_timestamp(day, time)?)?;
    }
    checked_timestamp(i128::from(instant) + i128::from(interval.micros))
}

fn truncate(unit: &str, instant: i64, zone: &Zone) -> Result<i64> {
    if !is_finite_timestamp(instant) {
        return Ok(instant);
    }
    let (day, _) = split_timestamp(zone.to_local(instant));
    let first = match unit {
        "day" => day,
        "week" => week_start(day),
        "month" => CivilDate { day: 1, ..CivilDate::from_days(day) }.days(),
        _ => return Err(Error::unsupported(format!("date_trunc to \"{unit}\""))),
    };
    zone.to_instant(join_timestamp(first, 0)?)
}
