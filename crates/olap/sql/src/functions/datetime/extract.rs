//! `extract`, which gives a numeric, and `date_part`, which gives a float.

use datafusion::arrow::array::ArrayRef;
use types::time::*;
use types::{Error, Numeric, PgType, Result, Rounding, Value};

use super::unit::Unit;
use super::{in_utc, on_clocks};
use crate::functions::{Call, Declared, Function, Table, cast, decimal, form, functions, kernel};
use crate::functions::{Form, Kernel, short};
use crate::plan::Scalar;

macro_rules! extractors {
    ($table:ident, $call:ident, $unit:ident; $(($value:ident: $form:ident) $part:expr;)+) => {$(
        let parameters = vec![form::Text::DECLARED, form::$form::DECLARED];
        let result = Declared::Exact(PgType::NUMERIC);
        $table.add(&["extract"], Function::expanding(parameters, result, |arguments, _| {
            Ok(extract(arguments, |$call| {
                let all = $call.argument::<form::$form>(1);
                let quick = short_parts($call, |$unit, row| {
                    let $value = all.get(row)?;
                    let part = $part;
                    Ok(part)
                });
                let general = kernel!(|$call| ($unit: Text, $value: $form) {
                    let $unit = Unit::of_field($unit)?;
                    $part.map(Part::exact).transpose()?
                });
                quick.map_or_else(|| general($call), Ok)
            }))
        }));
    )+};
}

pub fn register(table: &mut Table) {
    extractors! { table, call, unit;
        (day: Date) of_date(unit, day)?;
        (t: Timestamp) of_moment(unit, t, None)?;
        (t: Timestamptz) of_moment(unit, t, Some(call.session.zone))?;
        (time: Time) Some(of_time(unit, time)?);
        (time: TimeTz) Some(of_zoned_time(unit, time)?);
        (i: Interval) of_interval(call, unit, i)?;
    }
    let parameters = vec![form::Text::DECLARED, form::Date::DECLARED];
    table.add(
        &["date_part"],
        Function::expanding(parameters, form::Float8::DECLARED, part_of_midnight),
    );
    functions! { table, call;
        "date_part"(unit: Text, t: Timestamp) -> Float8 =
            of_moment(Unit::of_field(unit)?, t, None)?.map(Part::float);
        "date_part"(unit: Text, t: Timestamptz) -> Float8 =
            of_moment(Unit::of_field(unit)?, t, Some(call.session.zone))?.map(Part::float);
        "date_part"(unit: Text, time: Time) -> Float8 =
            of_time(Unit::of_field(unit)?, time)?.float();
        "date_part"(unit: Text, time: TimeTz) -> Float8 =
            of_zoned_time(Unit::of_field(unit)?, time)?.float();
        "date_part"(unit: Text, i: Interval) -> Float8 =
            of_interval(call, Unit::of_field(unit)?, i)?.map(Part::float);
    }
}

/// The date is converted even in rows whose unit is null, unless that is a constant.
fn part_of_midnight(mut arguments: Vec<Scalar>, ty: &PgType) -> Result<Scalar> {
    if arguments[0].value() == Some(&Value::Null) {
        return Ok(Scalar::null(ty.clone()));
    }
    arguments[1] = cast::convert(arguments[1].clone(), &PgType::TIMESTAMP)?;
    let kernel = kernel!(|call| (unit: Text, t: Timestamp) {
        of_moment(Unit::of_field(unit)?, t, None)?.map(Part::float)
    });
    Ok(Scalar::call("date_part", kernel, arguments, ty.clone()))
}

/// A unit that is always a small whole number is held as `Decimal128`, which groups fast.
fn extract(arguments: Vec<Scalar>, kernel: Kernel) -> Scalar {
    let is_whole = |unit: Unit| match unit {
        Unit::Second | Unit::Millisecond => false,
        Unit::Hour | Unit::Day => !matches!(arguments[1].ty, PgType::Interval(_)),
        _ => !unit.is_unbounded(),
    };
    let ty = match arguments[0].value() {
        Some(Value::Text(name)) if Unit::of_field(name).is_ok_and(is_whole) => {
            decimal::shaped(10, 0)
        }
        _ => PgType::NUMERIC,
    };
    Scalar::call("extract", kernel, arguments, ty)
}

/// `None` unless there is one unit, and its field is a short number wherever there is a value.
#[inline(always)]
fn short_parts(
    call: &Call,
    of_row: impl Fn(Unit, usize) -> Result<Option<Part>>,
) -> Option<ArrayRef> {
    let unit = (call.arguments[0].len() == 1).then(|| call.argument::<form::Text>(0))?;
    let (unit, nulls) = (Unit::of_field(unit.get(0).ok()?).ok()?, call.nulls());
    let quick = |row| match &nulls {
        Some(nulls) if nulls.is_null(row) => None,
        _ => of_row(unit, row).ok()??.short(),
    };
    short::column(call, quick, |_| Err(Error::internal("a field is not short"))).ok()
}

/// A field, before it is rounded in the way that PostgreSQL has for each.
enum Part {
    Whole(i64),
    Infinite {
        is_past: bool,
    },
    Seconds {
        micros: i64,
    },
    Milliseconds {
        micros: i64,
    },
    /// Seconds since 1970, or since midnight.
    Epoch {
        micros: i128,
    },
    ZonedEpoch(TimeTz),
    Length(Interval),
    Julian {
        day: i64,
        time: i64,
    },
}

impl Part {
    /// Its units and scale, unless it is infinite or takes a division.
    #[inline(always)]
    fn short(&self) -> Option<short::Short> {
        Some(match *self {
            Part::Whole(number) => (number.into(), 0),
            Part::Seconds { micros } => (micros.into(), 6),
            Part::Milliseconds { micros } => (micros.into(), 3),
            Part::Epoch { micros } if micros < i64::MAX.into() => (micros, 6),
            Part::ZonedEpoch(time) => (in_utc(time).into(), 6),
            Part::Length(interval) => {
                // A year has 365.25 days here, and not 12 times 30.
                let extra = i128::from(interval.months / 12) * i128::from(MICROS_PER_DAY * 21 / 4);
                (interval.span() + extra, 6)
            }
            Part::Infinite { .. } | Part::Epoch { .. } | Part::Julian { .. } => return None,
        })
    }

    #[inline]
    fn exact(self) -> Result<Numeric> {
        Ok(match (self.short(), self) {
            (Some((units, scale)), _) => Numeric::Small { units, scale },
            // Past 64 bits PostgreSQL divides, and so loses digits.
            (_, Part::Epoch { micros }) => Numeric::Small { units: micros, scale: 0 }
                .divide(&MICROS_PER_SECOND.into())?
                .round(6, Rounding::HalfAwayFromZero)?,
            (_, Part::Julian { day, time }) => {
                Numeric::from(time).divide(&MICROS_PER_DAY.into())?.add(&day.into())?
            }
            (_, Part::Infinite { is_past: true }) => Numeric::NegativeInfinity,
            _ => Numeric::Infinity,
        })
    }

    #[inline]
    fn float(self) -> f64 {
        let in_units = |micros: i64, per_second: f64| {
            let (seconds, rest) = (micros / MICROS_PER_SECOND, micros % MICROS_PER_SECOND);
            seconds as f64 * per_second + rest as f64 / (1e6 / per_second)
        };
        match self {
            Part::Whole(number) => number as f64,
            Part::Infinite { is_past: true } => f64::NEG_INFINITY,
            Part::Infinite { is_past: false } => f64::INFINITY,
            Part::Seconds { micros } => in_units(micros, 1.0),
            Part::Milliseconds { micros } => in_units(micros, 1000.0),
            Part::Epoch { micros } if micros < i64::MAX.into() => micros as i64 as f64 / 1e6,
            Part::Epoch { micros } => {
                ((micros - i128::from(UNIX_EPOCH_MICROS)) as f64 + UNIX_EPOCH_MICROS as f64) / 1e6
            }
            Part::ZonedEpoch(time) => time.micros as f64 / 1e6 + f64::from(time.seconds_west),
            Part::Length(Interval { months, days, micros }) => {
                let parts = [(months / 12, 365.25), (months % 12, 30.0), (days, 1.0)];
                let seconds = parts.map(|(count, days)| days * 86_400.0 * f64::from(count));
                seconds.iter().fold(micros as f64 / 1e6, |sum, part| sum + part)
            }
            Part::Julian { day, time } => day as f64 + in_units(time, 1.0) / 86_400.0,
        }
    }
}

#[inline]
fn of_clock(unit: Unit, micros: i64) -> Option<Part> {
    Some(match unit {
        Unit::Microsecond => Part::Whole(micros % MICROS_PER_MINUTE),
        Unit::Millisecond => Part::Milliseconds { micros: micros % MICROS_PER_MINUTE },
        Unit::Second => Part::Seconds { micros: micros % MICROS_PER_MINUTE },
        Unit::Minute => Part::Whole(micros / MICROS_PER_MINUTE % 60),
        Unit::Hour => Part::Whole(micros / MICROS_PER_HOUR),
        _ => return None,
    })
}

#[inline]
fn of_calendar(unit: Unit, day: i64) -> Option<Part> {
    let date = || CivilDate::from_days(day);
    // There is no year 0, nor a century or a millennium 0.
    let ordinal = |year: i64, years: i64| {
        if year > 0 { (year - 1) / years + 1 } else { year / years - 1 }
    };
    Some(Part::Whole(match unit {
        Unit::Day => date().day,
        Unit::Month => date().month,
        Unit::Quarter => (date().month + 2) / 3,
        Unit::Year => ordinal(date().year, 1),
        Unit::Decade => date().year.div_euclid(10),
        Unit::Century => ordinal(date().year, 100),
        Unit::Millennium => ordinal(date().year, 1000),
        Unit::Week => iso_week(day).1,
        Unit::IsoYear => ordinal(iso_week(day).0, 1),
        Unit::DayOfWeek => day_of_week(day),
        Unit::IsoDayOfWeek => day - week_start(day) + 1,
        Unit::DayOfYear => date().day_of_year(),
        _ => return None,
    }))
}

fn of_offset(unit: Unit, seconds_east: i32) -> Option<Part> {
    Some(Part::Whole(i64::from(match unit {
        Unit::Zone => seconds_east,
        Unit::ZoneHour => seconds_east / 3600,
        Unit::ZoneMinute => seconds_east / 60 % 60,
        _ => return None,
    })))
}

#[inline]
fn of_date(unit: Unit, day: i32) -> Result<Option<Part>> {
    let part = match unit {
        Unit::Julian => Part::Whole(i64::from(day) + JULIAN_EPOCH_DAYS),
        Unit::Epoch => Part::Whole((i64::from(day) + i64::from(UNIX_EPOCH_DAYS)) * 86_400),
        _ => of_calendar(unit, day.into()).ok_or_else(|| unit.not_of(&PgType::Date))?,
    };
    Ok(if is_finite_date(day) { Some(part) } else { of_infinity(unit, day < 0) })
}

fn of_infinity(unit: Unit, is_past: bool) -> Option<Part> {
    unit.is_unbounded().then_some(Part::Infinite { is_past })
}

#[inline(always)]
fn of_moment(unit: Unit, moment: i64, zone: Option<&Zone>) -> Result<Option<Part>> {
    if !is_finite_timestamp(moment) {
        return Ok(of_infinity(unit, moment < 0));
    }
    let (day, time) = on_clocks(moment, zone);
    let part = match unit {
        Unit::Epoch => {
            Some(Part::Epoch { micros: i128::from(moment) + i128::from(UNIX_EPOCH_MICROS) })
        }
        Unit::Julian => Some(Part::Julian { day: day + JULIAN_EPOCH_DAYS, time }),
        _ => of_calendar(unit, day)
            .or_else(|| of_clock(unit, time))
            .or_else(|| of_offset(unit, zone?.offset_at(moment))),
    };
    part.map(Some).ok_or_else(|| unit.not_of(&PgType::TIMESTAMP))
}

fn of_time(unit: Unit, micros: i64) -> Result<Part> {
    match unit {
        Unit::Epoch => Ok(Part::Epoch { micros: micros.into() }),
        _ => of_clock(unit, micros).ok_or_else(|| unit.not_of(&PgType::TIME)),
    }
}

fn of_zoned_time(unit: Unit, time: TimeTz) -> Result<Part> {
    match unit {
        Unit::Epoch => Ok(Part::ZonedEpoch(time)),
        _ => of_offset(unit, -time.seconds_west).map_or_else(|| of_time(unit, time.micros), Ok),
    }
}

#[inline]
fn of_interval(call: &Call, unit: Unit, interval: Interval) -> Result<Option<Part>> {
    let part = of_finite_interval(call, unit, interval)?;
    Ok(match (call.session.infinity(interval), unit) {
        (Some(is_past), Unit::Hour | Unit::Day) => Some(Part::Infinite { is_past }),
        (Some(is_past), _) => of_infinity(unit, is_past),
        (None, _) => Some(part),
    })
}

fn of_finite_interval(call: &Call, unit: Unit, interval: Interval) -> Result<Part> {
    Ok(Part::Whole(i64::from(match unit {
        Unit::Week if call.session.is_18() => interval.days / 7,
        Unit::Day => interval.days,
        Unit::Month => interval.months % 12,
        Unit::Quarter if interval.months < 0 && call.session.is_18() => {
            interval.months % 12 / 3 - 1
        }
        Unit::Quarter => interval.months % 12 / 3 + 1,
        Unit::Year => interval.months / 12,
        Unit::Decade => interval.months / 120,
        Unit::Century => interval.months / 1200,
        Unit::Millennium => interval.months / 12_000,
        Unit::Epoch => return Ok(Part::Length(interval)),
        _ => return of_clock(unit, interval.micros).ok_or_else(|| unit.not_of(&PgType::INTERVAL)),
    })))
}
