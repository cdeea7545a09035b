//! The proleptic Gregorian calendar, over a range wider than date libraries cover.

use crate::{Error, Result};

pub const MICROS_PER_SECOND: i64 = 1_000_000;
pub const MICROS_PER_MINUTE: i64 = 60 * MICROS_PER_SECOND;
pub const MICROS_PER_HOUR: i64 = 60 * MICROS_PER_MINUTE;
pub const MICROS_PER_DAY: i64 = 24 * MICROS_PER_HOUR;

/// From 1970-01-01 to 2000-01-01.
pub const UNIX_EPOCH_DAYS: i32 = 10_957;
pub const UNIX_EPOCH_MICROS: i64 = UNIX_EPOCH_DAYS as i64 * MICROS_PER_DAY;
/// The Julian day number of 2000-01-01.
pub const JULIAN_EPOCH_DAYS: i64 = 2_451_545;
pub const DAYS_PER_400_YEARS: i64 = 146_097;

/// From 4714-11-24 BC to 5874897-12-31.
const DATES: std::ops::Range<i64> = -JULIAN_EPOCH_DAYS..2_145_031_949;
/// From 4714-11-24 BC to the end of 294276.
const TIMESTAMPS: std::ops::Range<i64> =
    -JULIAN_EPOCH_DAYS * MICROS_PER_DAY..106_751_983 * MICROS_PER_DAY;

pub const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const DAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];

/// A day by its name. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CivilDate {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

impl CivilDate {
    // Both conversions count years from March, so that a leap day is a year's last.
    const DAYS_BEFORE_MARCH_2000: i64 = 60;

    #[inline]
    pub fn from_days(days: i64) -> CivilDate {
        let days = days - Self::DAYS_BEFORE_MARCH_2000;
        let (era, day) = (days.div_euclid(DAYS_PER_400_YEARS), days.rem_euclid(DAYS_PER_400_YEARS));
        let year = (day - day / 1460 + day / 36_524 - day / 146_096) / 365;
        let day = day - (365 * year + year / 4 - year / 100);
        let month = (5 * day + 2) / 153;
        CivilDate {
            year: 2000 + era * 400 + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day: day - (153 * month + 2) / 5 + 1,
        }
    }

    #[inline]
    pub fn days(self) -> i64 {
        let year = self.year - 2000 - i64::from(self.month <= 2);
        let (era, year) = (year.div_euclid(400), year.rem_euclid(400));
        let day = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        let days = era * DAYS_PER_400_YEARS + 365 * year + year / 4 - year / 100 + day;
        days + Self::DAYS_BEFORE_MARCH_2000
    }

    pub fn days_in_month(self) -> i64 {
        match self.month {
            2 if self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0) => 29,
            2 => 28,
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    pub fn is_valid(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.days_in_month()).contains(&self.day)
    }

    /// The same day so many months later, or that month's last if it is shorter.
    pub fn add_months(self, months: i64) -> CivilDate {
        let month = self.year * 12 + self.month - 1 + months;
        let moved =
            CivilDate { year: month.div_euclid(12), month: month.rem_euclid(12) + 1, ..self };
        CivilDate { day: self.day.min(moved.days_in_month()), ..moved }
    }

    /// From 1.
    pub fn day_of_year(self) -> i64 {
        self.days() - CivilDate { month: 1, day: 1, ..self }.days() + 1
    }
}

/// 0 for Sunday.
#[inline]
pub fn day_of_week(days: i64) -> i64 {
    (days + 6).rem_euclid(7)
}

/// The Monday on or before a day.
#[inline]
pub fn week_start(days: i64) -> i64 {
    days - (days + 5).rem_euclid(7)
}

/// The year and week of ISO 8601, which are those of the week's Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = CivilDate::from_days(week_start(days) + 3);
    (thursday.year, (thursday.day_of_year() - 1) / 7 + 1)
}

/// A timestamp's day, and the microseconds since its midnight.
#[inline]
pub fn split_timestamp(micros: i64) -> (i64, i64) {
    (micros.div_euclid(MICROS_PER_DAY), micros.rem_euclid(MICROS_PER_DAY))
}

#[inline]
pub fn join_timestamp(days: i64, micros: i64) -> Result<i64> {
    checked_timestamp(i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(micros))
}

#[inline]
pub fn checked_timestamp(micros: i128) -> Result<i64> {
    let micros = i64::try_from(micros).ok().filter(|micros| TIMESTAMPS.contains(micros));
    micros.ok_or_else(|| Error::datetime_out_of_range("timestamp"))
}

#[inline]
pub fn checked_date(days: i64) -> Result<i32> {
    if DATES.contains(&days) { Ok(days as i32) } else { Err(Error::datetime_out_of_range("date")) }
}

#[inline]
pub fn is_finite_date(days: i32) -> bool {
    days != i32::MIN && days != i32::MAX
}

#[inline]
pub fn is_finite_timestamp(micros: i64) -> bool {
    micros != i64::MIN && micros != i64::MAX
}

/// Rounds half away from zero to `precision` digits of a second.
pub fn round_micros(micros: i64, precision: u8) -> i64 {
    let step = 10i64.pow(6 - u32::from(precision.min(6)));
    micros.saturating_add(micros.signum() * (step / 2)) / step * step
}
