//! The names of the units that `extract` and `date_trunc` take.

use types::{Error, PgType, Result, SqlState};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Zone,
    ZoneHour,
    ZoneMinute,
    // Only `extract` knows the rest.
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Julian,
    Epoch,
}

/// PostgreSQL compares only so many bytes of a name.
const SIGNIFICANT_BYTES: usize = 10;

impl Unit {
    /// A unit of `date_trunc`.
    #[inline]
    pub fn of_length(name: &str) -> Result<Unit> {
        use Unit::*;
        Ok(match name.get(..SIGNIFICANT_BYTES).unwrap_or(name) {
            "microsecon" | "us" | "usec" | "usecs" | "usecond" | "useconds" => Microsecond,
            "millisecon" | "ms" | "msec" | "msecs" | "msecond" | "mseconds" => Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Hour,
            "day" | "days" | "d" => Day,
            "week" | "weeks" | "w" => Week,
            "month" | "months" | "mon" | "mons" => Month,
            "quarter" | "qtr" => Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Year,
            "decade" | "decades" | "dec" | "decs" => Decade,
            "century" | "centuries" | "c" | "cent" => Century,
            "millennium" | "millennia" | "mil" | "mils" => Millennium,
            "timezone" => Zone,
            "timezone_h" => ZoneHour,
            "timezone_m" => ZoneMinute,
            _ => return Unit::in_lower_case(name, Unit::of_length),
        })
    }

    /// A unit of `extract`.
    #[inline]
    pub fn of_field(name: &str) -> Result<Unit> {
        use Unit::*;
        match name {
            "dow" => Ok(DayOfWeek),
            "isodow" => Ok(IsoDayOfWeek),
            "doy" => Ok(DayOfYear),
            "isoyear" => Ok(IsoYear),
            "julian" | "j" | "jd" => Ok(Julian),
            "epoch" => Ok(Epoch),
            "mm" => Ok(Minute),
            "now" | "today" | "tomorrow" | "yesterday" | "infinity" | "-infinity" | "allballs" => {
                Err(Error::unsupported(format!("unit \"{name}\"")))
            }
            _ => Unit::of_length(name).or_else(|_| Unit::in_lower_case(name, Unit::of_field)),
        }
    }

    #[cold]
    fn in_lower_case(name: &str, find: fn(&str) -> Result<Unit>) -> Result<Unit> {
        match name.to_ascii_lowercase() {
            lower if lower != name => find(&lower),
            _ => {
                Err(SqlState::INVALID_PARAMETER_VALUE
                    .error(format!("unit \"{name}\" not recognized")))
            }
        }
    }

    /// Whether it goes on growing with time, and so is infinite at the infinities.
    pub fn is_unbounded(self) -> bool {
        use Unit::*;
        matches!(self, Year | Decade | Century | Millennium | IsoYear | Julian | Epoch)
    }

    pub fn not_of(self, ty: &PgType) -> Error {
        SqlState::FEATURE_NOT_SUPPORTED.error(format!("unit {self:?} not supported for type {ty}"))
    }
}
