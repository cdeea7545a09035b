//! Dates, times and intervals as PostgreSQL prints them, in each of its styles.

use super::print::append;
use super::{DateFormat, DateOrder, DateStyle, IntervalStyle};
use crate::time::*;

const WEEKDAYS_FROM_2000: [&str; 7] = ["Sat", "Sun", "Mon", "Tue", "Wed", "Thu", "Fri"];
const ZONE_NAME_BYTES_MAX: usize = 10;

/// A day with its year as it is written, and what belongs at the very end of the text.
fn written(days: i64) -> (CivilDate, &'static str) {
    match CivilDate::from_days(days) {
        date if date.year > 0 => (date, ""),
        date => (CivilDate { year: 1 - date.year, ..date }, " BC"),
    }
}

fn print_day(CivilDate { year, month, day }: CivilDate, style: DateStyle, out: &mut String) {
    let (first, second) = if style.order == DateOrder::Dmy { (day, month) } else { (month, day) };
    match style.format {
        DateFormat::Iso => append(out, format_args!("{year:04}-{month:02}-{day:02}")),
        DateFormat::Sql => append(out, format_args!("{first:02}/{second:02}/{year:04}")),
        DateFormat::Postgres => append(out, format_args!("{first:02}-{second:02}-{year:04}")),
        DateFormat::German => append(out, format_args!("{day:02}.{month:02}.{year:04}")),
    }
}

pub fn print_date(days: i32, style: DateStyle, out: &mut String) {
    if !is_finite_date(days) {
        return out.push_str(if days < 0 { "-infinity" } else { "infinity" });
    }
    let (date, era) = written(days.into());
    print_day(date, style, out);
    out.push_str(era);
}

pub fn print_time(micros: u64, out: &mut String) {
    print_clock(micros, 2, out);
}

fn print_clock(micros: u64, hour_digits: usize, out: &mut String) {
    let minutes = micros / MICROS_PER_MINUTE as u64;
    append(out, format_args!("{:0hour_digits$}:{:02}:", minutes / 60, minutes % 60));
    print_seconds(micros % MICROS_PER_MINUTE as u64, 2, out);
}

fn print_seconds(micros: u64, digits: usize, out: &mut String) {
    let (seconds, fraction) = (micros / 1_000_000, micros % 1_000_000);
    append(out, format_args!("{seconds:0digits$}"));
    if fraction != 0 {
        append(out, format_args!(".{fraction:06}"));
        out.truncate(out.trim_end_matches('0').len());
    }
}

pub fn print_timestamp(micros: i64, zone: Option<&Zone>, style: DateStyle, out: &mut String) {
    if !is_finite_timestamp(micros) {
        return out.push_str(if micros < 0 { "-infinity" } else { "infinity" });
    }
    let (days, time) = split_timestamp(zone.map_or(micros, |zone| zone.to_local(micros)));
    let (date, era) = written(days);
    if style.format == DateFormat::Postgres {
        let weekday = WEEKDAYS_FROM_2000[days.rem_euclid(7) as usize];
        let (month, day) = (&MONTH_NAMES[date.month as usize - 1][..3], date.day);
        match style.order {
            DateOrder::Dmy => append(out, format_args!("{weekday} {day:02} {month} ")),
            _ => append(out, format_args!("{weekday} {month} {day:02} ")),
        }
        print_time(time.unsigned_abs(), out);
        append(out, format_args!(" {:04}", date.year));
    } else {
        print_day(date, style, out);
        out.push(' ');
        print_time(time.unsigned_abs(), out);
    }
    match (zone, style.format) {
        (None, _) => {}
        (Some(zone), DateFormat::Iso) => Zone::print_offset(zone.offset_at(micros), out),
        (Some(zone), _) => {
            append(out, format_args!(" {:.ZONE_NAME_BYTES_MAX$}", zone.abbreviation_at(micros)))
        }
    }
    out.push_str(era);
}

pub fn print_interval(interval: Interval, style: IntervalStyle, out: &mut String) {
    match style {
        IntervalStyle::Postgres => print_brief(interval, out),
        IntervalStyle::PostgresVerbose => print_verbose(interval, out),
        IntervalStyle::SqlStandard => print_standard(interval, out),
        IntervalStyle::Iso8601 => print_iso(interval, out),
    }
}

/// Years, months, days, hours and minutes, and the microseconds that are left.
fn fields(Interval { months, days, micros }: Interval) -> ([i64; 5], i64) {
    let (months, minutes) = (i64::from(months), micros / MICROS_PER_MINUTE);
    let counts = [months / 12, months % 12, days.into(), minutes / 60, minutes % 60];
    (counts, micros % MICROS_PER_MINUTE)
}

fn plural(count: i64) -> &'static str {
    if count == 1 { "" } else { "s" }
}

fn print_brief(interval: Interval, out: &mut String) {
    let (mut separator, mut plus) = ("", "");
    for (count, unit) in fields(interval).0.into_iter().zip(["year", "mon", "day"]) {
        if count != 0 {
            let sign = if count > 0 { plus } else { "" };
            append(out, format_args!("{separator}{sign}{count} {unit}{}", plural(count)));
            (separator, plus) = (" ", if count < 0 { "+" } else { "" });
        }
    }
    if interval.micros != 0 || separator.is_empty() {
        out.push_str(separator);
        out.push_str(if interval.micros < 0 { "-" } else { plus });
        print_time(interval.micros.unsigned_abs(), out);
    }
}

/// If the first field is negative, all are turned round and "ago" says so.
fn print_verbose(interval: Interval, out: &mut String) {
    let (counts, micros) = fields(interval);
    let Some(first) = counts.into_iter().chain([micros]).find(|count| *count != 0) else {
        return out.push_str("@ 0");
    };
    out.push('@');
    for (count, unit) in counts.into_iter().zip(["year", "mon", "day", "hour", "min"]) {
        let count = count * first.signum();
        if count != 0 {
            append(out, format_args!(" {count} {unit}{}", plural(count)));
        }
    }
    if micros != 0 {
        out.push_str(if micros * first.signum() < 0 { " -" } else { " " });
        print_seconds(micros.unsigned_abs(), 1, out);
        out.push_str(if micros.abs() == MICROS_PER_SECOND { " sec" } else { " secs" });
    }
    out.push_str(if first < 0 { " ago" } else { "" });
}

/// The standard has one sign, and either months or days. What does not fit gets three signs.
fn print_standard(Interval { months, days, micros }: Interval, out: &mut String) {
    let signs = [months.signum().into(), days.signum().into(), micros.signum()];
    let (months, days, micros) =
        (months.unsigned_abs(), days.unsigned_abs(), micros.unsigned_abs());
    let year_month = format_args!("{}-{}", months / 12, months % 12);
    if signs.contains(&-1) && signs.contains(&1) || months != 0 && (days != 0 || micros != 0) {
        let [first, second, third] = signs.map(|sign| if sign < 0 { '-' } else { '+' });
        append(out, format_args!("{first}{year_month} {second}{days} {third}"));
        return print_clock(micros, 1, out);
    }
    out.extend(signs.contains(&-1).then_some('-'));
    match (months, days, micros) {
        (0, 0, 0) => out.push('0'),
        (1.., _, _) => append(out, year_month),
        (_, 0, _) => print_clock(micros, 1, out),
        _ => {
            append(out, format_args!("{days} "));
            print_clock(micros, 1, out);
        }
    }
}

fn print_iso(interval: Interval, out: &mut String) {
    let (counts, micros) = fields(interval);
    let print_counts = |counts: &[i64], units: &str, out: &mut String| {
        let present = counts.iter().zip(units.chars()).filter(|(count, _)| **count != 0);
        present.for_each(|(count, unit)| append(out, format_args!("{count}{unit}")));
    };
    let is_zero = counts == [0; 5] && micros == 0;
    out.push('P');
    print_counts(&counts[..3], "YMD", out);
    out.extend((interval.micros != 0 || is_zero).then_some('T'));
    print_counts(&counts[3..], "HM", out);
    if micros != 0 || is_zero {
        out.extend((micros < 0).then_some('-'));
        print_seconds(micros.unsigned_abs(), 1, out);
        out.push('S');
    }
}
