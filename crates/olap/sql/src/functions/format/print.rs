//! `to_char` of timestamps and intervals.

use std::fmt::Write;

use types::time::*;
use types::{Error, Result};

use super::ordinal_suffix;
use super::template::{self, Case, Field, Item};

const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

enum Shown {
    /// `width` counts a minus sign too.
    Number {
        value: i64,
        width: usize,
    },
    /// A number that keeps its zeros in fill mode.
    Digits(String),
    /// In the case of its keyword.
    Name {
        name: &'static str,
        width: usize,
    },
    Text(String),
}

fn number(value: i64, digits: usize) -> Shown {
    Shown::Number { value, width: digits + usize::from(value < 0) }
}

fn name(name: &'static str, width: usize) -> Shown {
    Shown::Name { name, width }
}

pub fn moment(moment: i64, zone: Option<&Zone>, template: &str) -> Result<Option<String>> {
    if !is_finite_timestamp(moment) {
        return Ok(None);
    }
    let (day, time) = split_timestamp(zone.map_or(moment, |zone| zone.to_local(moment)));
    let date = CivilDate::from_days(day);
    fill(template, |field| {
        let shown = of_date(field.keyword, date, day).or_else(|| of_clock(field.keyword, time));
        Ok(shown.unwrap_or_else(|| of_zone(field, moment, zone)))
    })
}

pub fn interval(interval: Interval, template: &str) -> Result<Option<String>> {
    let (years, months) = (i64::from(interval.months / 12), i64::from(interval.months % 12));
    fill(template, |field| match field.keyword {
        "MM" => Ok(number(months, 2)),
        "DD" => Ok(Shown::Number { value: interval.days.into(), width: 2 }),
        "DDD" if interval.months == 0 => {
            Ok(Shown::Number { value: interval.days.into(), width: 3 })
        }
        "YYYY" => Ok(number(years, 4)),
        "YY" if years >= 0 => Ok(number(years % 100, 2)),
        keyword => of_clock(keyword, interval.micros)
            .ok_or_else(|| Error::unsupported(format!("\"{keyword}\" in to_char of an interval"))),
    })
}

fn fill(template: &str, show: impl Fn(&Field) -> Result<Shown>) -> Result<Option<String>> {
    let mut out = String::with_capacity(2 * template.len());
    for item in template::parse(template)?.iter() {
        match item {
            Item::Literal { character, .. } => out.push(*character),
            Item::Field(Field { keyword: "FX", .. }) => {}
            Item::Field(field) => append(field, show(field)?, &mut out),
        }
    }
    Ok(Some(out).filter(|_| !template.is_empty()))
}

fn append(field: &Field, shown: Shown, out: &mut String) {
    let (start, is_number) = (out.len(), matches!(shown, Shown::Number { .. } | Shown::Digits(_)));
    let padded = |width, is_bare| if is_bare { 0 } else { width };
    // Writing to a string cannot fail.
    let _ = match shown {
        Shown::Number { value, width } => {
            write!(out, "{value:00$}", padded(width, field.is_filled))
        }
        Shown::Name { name, width } => {
            let is_bare = field.is_filled || field.is_translated && field.keyword != "RM";
            let written = write!(out, "{name:<0$}", padded(width, is_bare));
            match field.case {
                Case::Upper => out[start..].make_ascii_uppercase(),
                Case::Lower => out[start..].make_ascii_lowercase(),
                Case::Capitalised => {}
            }
            written
        }
        Shown::Digits(text) | Shown::Text(text) => out.write_str(&text),
    };
    if let Some(case) = field.ordinal.filter(|_| is_number) {
        out.push_str(&ordinal_suffix(&out[start..], case == Case::Upper));
    }
}

fn of_clock(keyword: &str, micros: i64) -> Option<Shown> {
    let hour = micros / MICROS_PER_HOUR;
    let fraction = |digits: usize| {
        Shown::Digits(format!(
            "{:0digits$}",
            micros % MICROS_PER_SECOND / 10i64.pow(6 - digits as u32)
        ))
    };
    Some(match keyword {
        "HH24" => number(hour, 2),
        "HH" | "HH12" => Shown::Number {
            value: if hour % 12 == 0 { 12 } else { hour % 12 },
            width: 2 + usize::from(hour < 0),
        },
        "MI" => number(micros / MICROS_PER_MINUTE % 60, 2),
        "SS" => number(micros / MICROS_PER_SECOND % 60, 2),
        "SSSS" | "SSSSS" => number(micros / MICROS_PER_SECOND, 0),
        "MS" => fraction(3),
        "US" => fraction(6),
        "AM" | "PM" => name(if hour % 24 < 12 { "AM" } else { "PM" }, 0),
        "A.M." | "P.M." => name(if hour % 24 < 12 { "A.M." } else { "P.M." }, 0),
        _ => fraction(keyword.strip_prefix("FF")?.parse().ok()?),
    })
}

fn of_date(keyword: &str, date: CivilDate, day: i64) -> Option<Shown> {
    let of_era = |year: i64| if year > 0 { year } else { 1 - year };
    let year = |year: i64| match keyword.len() {
        4 => number(of_era(year), 4),
        digits => number(of_era(year) % 10i64.pow(digits as u32), digits),
    };
    let (month, weekday) = (date.month as usize - 1, day_of_week(day) as usize);
    let iso_weekday = day - week_start(day) + 1;
    Some(match keyword {
        "YYYY" | "YYY" | "YY" | "Y" => year(date.year),
        "MM" => number(date.month, 2),
        "DD" => number(date.day, 2),
        "MONTH" => name(MONTH_NAMES[month], 9),
        "MON" => name(&MONTH_NAMES[month][..3], 0),
        "RM" => name(ROMAN_MONTHS[month], 4),
        "DAY" => name(DAY_NAMES[weekday], 9),
        "DY" => name(&DAY_NAMES[weekday][..3], 0),
        "D" => number(weekday as i64 + 1, 0),
        "DDD" => number(date.day_of_year(), 3),
        "W" => number((date.day + 6) / 7, 0),
        "WW" => number((date.day_of_year() + 6) / 7, 2),
        "Q" => number((date.month + 2) / 3, 0),
        "IYYY" | "IYY" | "IY" | "I" => year(iso_week(day).0),
        "IW" => number(iso_week(day).1, 2),
        "ID" => number(iso_weekday, 0),
        "IDDD" => number((iso_week(day).1 - 1) * 7 + iso_weekday, 3),
        "Y,YYY" => {
            Shown::Digits(format!("{},{:03}", of_era(date.year) / 1000, of_era(date.year) % 1000))
        }
        "CC" => number(if date.year > 0 { (date.year + 99) / 100 } else { date.year / 100 - 1 }, 2),
        "J" => number(day + JULIAN_EPOCH_DAYS, 0),
        "AD" | "BC" => name(if date.year > 0 { "AD" } else { "BC" }, 0),
        "A.D." | "B.C." => name(if date.year > 0 { "A.D." } else { "B.C." }, 0),
        _ => return None,
    })
}

fn of_zone(field: &Field, moment: i64, zone: Option<&Zone>) -> Shown {
    let east = zone.map_or(0, |zone| zone.offset_at(moment));
    let (sign, hours, minutes) =
        (if east < 0 { '-' } else { '+' }, east.abs() / 3600, east.abs() / 60 % 60);
    let width = if field.is_filled { 0 } else { 2 };
    let abbreviation = || zone.map(|zone| zone.abbreviation_at(moment)).unwrap_or_default();
    Shown::Text(match field.keyword {
        "TZH" => format!("{sign}{hours:02}"),
        "TZM" => format!("{minutes:02}"),
        "OF" if east % 3600 == 0 => format!("{sign}{hours:0width$}"),
        "OF" => format!("{sign}{hours:0width$}:{minutes:02}"),
        _ if field.case == Case::Lower => abbreviation().to_ascii_lowercase(),
        _ => abbreviation(),
    })
}
