//! Dates, times and timestamps: a date, a time of day, a zone and an era, each of them optional.

use super::{Clock, Scanner, unknown_spelling};
use crate::text::DateOrder;
use crate::time::{
    CivilDate, MICROS_PER_DAY, MICROS_PER_SECOND, MONTH_NAMES, UNIX_EPOCH_DAYS, UNIX_EPOCH_MICROS,
    checked_date, checked_timestamp,
};
use crate::{Error, PgType, Result, SqlState, TimeTz, Value, Zone, is_space};

const OFFSET_HOURS_MAX: i64 = 15;

#[derive(Default)]
struct Parts<'a> {
    date: Option<WrittenDate<'a>>,
    clock: Option<Clock>,
    is_afternoon: Option<bool>,
    zone: Option<WrittenZone<'a>>,
    is_before_christ: Option<bool>,
    /// A `T` is between its date and its clock.
    is_joined: bool,
}

struct WrittenDate<'a> {
    /// Its length matters: 99 is 1999, and 0099 is not.
    year: &'a str,
    month: i64,
    day: i64,
}

enum WrittenZone<'a> {
    Offset { sign: i64, hours: i64, minutes: i64, seconds: i64 },
    Named(&'a str),
}

pub fn parse(text: &str, ty: &PgType, session_zone: &Zone) -> Result<Value> {
    let trimmed = text.trim_matches(is_space);
    if let Some(value) = word(&trimmed.to_ascii_lowercase(), ty) {
        return value;
    }
    let parts = Parts::read(Scanner(trimmed), session_zone.style.dates.order)
        .ok_or_else(|| unknown_spelling(text, ty))?;
    let overflow = || {
        SqlState::DATETIME_OVERFLOW.error(format!("date/time field value out of range: \"{text}\""))
    };
    let micros = parts.clock.map(|clock| parts.micros(clock).ok_or_else(overflow)).transpose()?;
    let zone =
        parts.zone.as_ref().map(|written| written.resolve(text, ty, session_zone)).transpose()?;
    let zone = zone.as_ref().unwrap_or(session_zone);
    let days = parts.date.as_ref().map(|date| parts.days(date).ok_or_else(overflow)).transpose()?;

    let out_of_range =
        |what: &str| SqlState::DATETIME_OVERFLOW.error(format!("{what} out of range: \"{text}\""));
    let local =
        |days| i128::from(days) * i128::from(MICROS_PER_DAY) + i128::from(micros.unwrap_or(0));
    let timestamp = |micros| checked_timestamp(micros).map_err(|_| out_of_range("timestamp"));
    Ok(match (ty, days, micros) {
        (PgType::Time(_) | PgType::TimeTz(_), ..) if parts.is_joined => {
            return Err(unknown_spelling(text, ty));
        }
        (PgType::Date, Some(days), _) => {
            Value::Int4(checked_date(days).map_err(|_| out_of_range("date"))?)
        }
        (PgType::Timestamp(_), Some(days), _) => Value::Int8(timestamp(local(days))?),
        (PgType::Timestamptz(_), Some(days), _) => {
            let offset = offset_at(zone, local(days)).ok_or_else(|| out_of_range("timestamp"))?;
            Value::Int8(timestamp(
                local(days) - i128::from(offset) * i128::from(MICROS_PER_SECOND),
            )?)
        }
        (PgType::Time(_), days, Some(micros))
            if days.is_some() || parts.zone.is_none() || zone.fixed_offset().is_some() =>
        {
            Value::Int8(micros)
        }
        (PgType::TimeTz(_), days, Some(micros)) => {
            // Without a date PostgreSQL takes today's offset.
            let offset = zone.fixed_offset().or_else(|| offset_at(zone, local(days?)));
            let seconds_west = -offset.ok_or_else(|| unknown_spelling(text, ty))?;
            Value::TimeTz(TimeTz { micros, seconds_west })
        }
        _ => return Err(unknown_spelling(text, ty)),
    })
}

fn offset_at(zone: &Zone, local: i128) -> Option<i32> {
    let is_near_range = local.abs() < i128::from(i64::MAX - 2 * MICROS_PER_DAY);
    is_near_range.then(|| zone.offset_of_local(local as i64))
}

fn word(word: &str, ty: &PgType) -> Option<Result<Value>> {
    let (days, micros) = match (word, ty) {
        ("now" | "today" | "tomorrow" | "yesterday", _) => {
            return Some(Err(Error::unsupported(format!("the literal '{word}'"))));
        }
        ("allballs", PgType::Time(_)) => return Some(Ok(Value::Int8(0))),
        ("allballs", PgType::TimeTz(_)) => {
            return Some(Ok(Value::TimeTz(TimeTz { micros: 0, seconds_west: 0 })));
        }
        (_, PgType::Time(_) | PgType::TimeTz(_)) => return None,
        ("infinity", _) => (i32::MAX, i64::MAX),
        ("-infinity", _) => (i32::MIN, i64::MIN),
        ("epoch", _) => (-UNIX_EPOCH_DAYS, -UNIX_EPOCH_MICROS),
        _ => return None,
    };
    Some(Ok(if *ty == PgType::Date { Value::Int4(days) } else { Value::Int8(micros) }))
}

impl<'a> Parts<'a> {
    fn read(mut scanner: Scanner<'a>, order: DateOrder) -> Option<Parts<'a>> {
        let mut parts =
            Parts { date: scanner.attempt(|it| WrittenDate::read(it, order)), ..Parts::default() };
        let is_apart = !scanner.take_while(is_space).is_empty();
        parts.is_joined =
            parts.date.is_some() && !is_apart && (scanner.eat('T') || scanner.eat('t'));
        if parts.date.is_none() || is_apart || parts.is_joined {
            parts.clock = scanner.attempt(|scanner| Clock::read(scanner, false));
            (parts.clock.is_some() || is_apart).then_some(())?;
        } else if !scanner.0.is_empty() {
            return None;
        }
        loop {
            scanner.skip_spaces();
            let is_repeated = match scanner.peek() {
                None => return Some(parts),
                Some('+' | '-') => {
                    parts.zone.replace(WrittenZone::read_offset(&mut scanner)?).is_some()
                }
                Some(first) if first.is_ascii_alphabetic() => {
                    // A plus may follow these directly. Any other sign is part of a zone's name.
                    let is_mark =
                        |it: &str| ["am", "pm", "ad", "bc"].contains(&&*it.to_ascii_lowercase());
                    let mark = scanner.attempt(|it| {
                        Some(it.letters()).filter(|word| is_mark(word) && it.0.starts_with('+'))
                    });
                    parts
                        .add_word(mark.unwrap_or_else(|| scanner.take_while(|it| !is_space(it))))?
                }
                Some(_) => return None,
            };
            (!is_repeated).then_some(())?;
        }
    }

    /// Says whether that part was there already.
    fn add_word(&mut self, word: &'a str) -> Option<bool> {
        Some(match word.to_ascii_lowercase().as_str() {
            half @ ("am" | "pm") => {
                self.clock.map(|_| self.is_afternoon.replace(half == "pm"))?.is_some()
            }
            era @ ("ad" | "bc") => self.is_before_christ.replace(era == "bc").is_some(),
            other if begins_with_keyword(other) => return None,
            _ => self.zone.replace(WrittenZone::Named(word)).is_some(),
        })
    }

    fn micros(&self, mut clock: Clock) -> Option<i64> {
        if let Some(is_afternoon) = self.is_afternoon {
            (clock.hours <= 12).then_some(())?;
            clock.hours = clock.hours % 12 + 12 * i64::from(is_afternoon);
        }
        i64::try_from(clock.total_micros()?).ok().filter(|micros| *micros <= MICROS_PER_DAY)
    }

    fn days(&self, date: &WrittenDate) -> Option<i64> {
        let written = i64::from(date.year.parse::<i32>().ok()?);
        let year = match written {
            1.. if self.is_before_christ == Some(true) => 1 - written,
            _ if self.is_before_christ == Some(true) => return None,
            ..70 if date.year.len() <= 2 => written + 2000,
            _ if date.year.len() <= 2 => written + 1900,
            0 => return None,
            _ => written,
        };
        let date = CivilDate { year, month: date.month, day: date.day };
        date.is_valid().then(|| date.days())
    }
}

/// Before a plus or a digit, PostgreSQL takes its own words for what they mean, and others for a zone.
fn begins_with_keyword(word: &str) -> bool {
    const KEYWORDS: &str = "ad allballs am at bc d dow doy dst epoch h infinity isodow isoyear j jd
        julian m mm now on pm s t today tomorrow y yesterday sun mon tue tues wed weds thu thur
        thurs fri sat sunday monday tuesday wednesday thursday friday saturday sept";
    let mut scanner = Scanner(word);
    let letters = scanner.letters();
    let is_month =
        |month: &&str| [*month, &month[..3]].iter().any(|it| it.eq_ignore_ascii_case(letters));
    scanner.0.starts_with(|it: char| it == '+' || it.is_ascii_digit())
        && (KEYWORDS.split_ascii_whitespace().any(|it| it == letters)
            || MONTH_NAMES.iter().any(is_month))
}

impl<'a> WrittenDate<'a> {
    fn read(scanner: &mut Scanner<'a>, order: DateOrder) -> Option<WrittenDate<'a>> {
        scanner
            .attempt(|it| Self::read_numbers(it, order))
            .or_else(|| Self::read_with_month_name(scanner))
    }

    /// `1999-01-08`, `1/8/1999` or `19990108`.
    fn read_numbers(scanner: &mut Scanner<'a>, order: DateOrder) -> Option<WrittenDate<'a>> {
        let first = scanner.digits()?;
        let Some(separator) = ['-', '/', '.'].into_iter().find(|it| scanner.eat(*it)) else {
            (first.len() == 8 && !scanner.0.starts_with([':', '.'])).then_some(())?;
            return WrittenDate::new(&first[..4], &first[4..6], &first[6..]);
        };
        let second = scanner.digits()?;
        let third = scanner.eat(separator).then(|| scanner.digits())??;
        match (first.len(), order) {
            (..=2, DateOrder::Mdy) => WrittenDate::new(third, first, second),
            (..=2, DateOrder::Dmy) => WrittenDate::new(third, second, first),
            _ => WrittenDate::new(first, second, third),
        }
    }

    /// `January 8, 1999`, `8 Jan 1999` or `1999-Jan-08`.
    fn read_with_month_name(scanner: &mut Scanner<'a>) -> Option<WrittenDate<'a>> {
        let is_separator = |it| matches!(it, ',' | '-') || is_space(it);
        let before = scanner.digits();
        let mut separators = scanner.take_while(is_separator).to_owned();
        let name = scanner.letters();
        let is_named = |month: &&str| {
            name.eq_ignore_ascii_case(month) || name.eq_ignore_ascii_case(&month[..3])
        };
        let month = MONTH_NAMES.iter().position(is_named)? as i64 + 1;
        let mut next = || {
            let separator = scanner.take_while(is_separator);
            separators.push_str(separator);
            scanner.digits().filter(|_| !separator.is_empty())
        };
        let (first, last) = (before.or_else(&mut next)?, next()?);
        // A hyphen among spaces is the sign of a zone.
        (separators == "--" || !separators.contains('-')).then_some(())?;
        let (year, day) =
            if first.len() > 2 && before.is_some() { (first, last) } else { (last, first) };
        (year.len() == 4 && day.len() <= 2).then_some(())?;
        Some(WrittenDate { year, month, day: day.parse().ok()? })
    }

    fn new(year: &'a str, month: &str, day: &str) -> Option<WrittenDate<'a>> {
        (month.len() <= 2 && day.len() <= 2).then_some(())?;
        Some(WrittenDate { year, month: month.parse().ok()?, day: day.parse().ok()? })
    }
}

impl WrittenZone<'_> {
    /// `+05`, `+0530`, `+05:30` or `+05:53:28`.
    fn read_offset(scanner: &mut Scanner) -> Option<Self> {
        let sign = scanner.sign();
        let first = scanner.digits()?;
        let hours: i64 = first.parse().ok()?;
        let mut next = || if scanner.eat(':') { scanner.number().map(Some) } else { Some(None) };
        let (hours, minutes, seconds) = match (next()?, next()?) {
            (None, _) if first.len() > 2 => (hours / 100, hours % 100, 0),
            (minutes, seconds) => (hours, minutes.unwrap_or(0), seconds.unwrap_or(0)),
        };
        Some(WrittenZone::Offset { sign, hours, minutes, seconds })
    }

    fn resolve(&self, text: &str, ty: &PgType, session: &Zone) -> Result<Zone> {
        if let WrittenZone::Named(name) = self {
            session.check_abbreviation(name)?;
        }
        match *self {
            WrittenZone::Offset {
                sign,
                hours: hours @ ..=OFFSET_HOURS_MAX,
                minutes: minutes @ ..60,
                seconds: seconds @ ..60,
            } => Ok(Zone::fixed((sign * (hours * 3600 + minutes * 60 + seconds)) as i32)),
            WrittenZone::Offset { .. } => Err(SqlState::INVALID_ZONE_DISPLACEMENT
                .error(format!("time zone displacement out of range: \"{text}\""))),
            WrittenZone::Named(name) => Zone::from_input(name).map_err(|error| match error.code {
                SqlState::FEATURE_NOT_SUPPORTED => error,
                _ if name.contains('/') => error,
                // It may be a weekday, or another of the words that PostgreSQL passes over.
                _ => unknown_spelling(text, ty),
            }),
        }
    }
}
