//! `to_date` and `to_timestamp`, as lenient about spaces and separators as PostgreSQL is.

use types::time::*;
use types::{Error, Result, SqlState, is_space};

use super::template::{self, Field, Item};

/// What has been read. As in PostgreSQL, a zero is the same as nothing.
#[derive(Default)]
struct Fields {
    year: i64,
    is_bc: i64,
    month: i64,
    day: i64,
    day_of_year: i64,
    weekday: i64,
    iso_year: i64,
    iso_week: i64,
    iso_day: i64,
    /// Whether a field of each calendar has been read.
    is_iso: bool,
    is_gregorian: bool,
    hour: i64,
    is_pm: i64,
    has_twelve_hours: bool,
    minute: i64,
    second: i64,
    millis: i64,
    micros: i64,
    precision: Option<u8>,
    zone_sign: i64,
    zone_hour: i64,
    zone_minute: i64,
}

pub fn date(text: &str, template: &str) -> Result<i32> {
    checked_date(read(text, template)?.resolve()?.0)
}

pub fn moment(text: &str, template: &str, zone: &Zone) -> Result<i64> {
    let fields = read(text, template)?;
    let (day, time) = fields.resolve()?;
    let east = fields.zone_sign * (fields.zone_hour * 60 + fields.zone_minute) * MICROS_PER_MINUTE;
    let moment = match fields.zone_sign {
        0 => zone.to_instant(day.saturating_mul(MICROS_PER_DAY).saturating_add(time))?,
        _ => join_timestamp(day, time - east)?,
    };
    Ok(fields.precision.map_or(moment, |precision| round_micros(moment, precision)))
}

fn invalid(message: impl Into<String>) -> Error {
    SqlState::INVALID_DATETIME_FORMAT.error(message)
}

fn out_of_range() -> Error {
    SqlState::DATETIME_OVERFLOW.error("date/time field value out of range")
}

fn set(field: &mut i64, value: i64) -> Result<()> {
    match std::mem::replace(field, value) {
        before if before == 0 || before == value => Ok(()),
        _ => Err(invalid("conflicting values for a field in formatting string")),
    }
}

fn is_separator(character: char) -> bool {
    character.is_ascii_punctuation() || is_space(character)
}

fn read(text: &str, template: &str) -> Result<Fields> {
    let items = template::parse(template)?;
    let mut reader = Reader { text, rest: text, surplus: 0, is_fixed: false };
    let mut fields = Fields::default();
    for (at, item) in items.iter().enumerate() {
        if reader.rest.is_empty() {
            break;
        }
        match item {
            Item::Field(Field { keyword: "FX", .. }) => reader.is_fixed = true,
            Item::Field(field) => {
                reader.skip_spaces();
                let is_delimited =
                    field.is_filled || field.ordinal.is_some() || !is_numeric(items.get(at + 1));
                reader.field(field, is_delimited, &mut fields)?;
                reader.surplus = 0;
                reader.skip_spaces();
            }
            Item::Literal { character, is_quoted } => {
                if at == 0 {
                    reader.skip_spaces();
                }
                reader.literal(!is_quoted && is_separator(*character))?;
            }
        }
    }
    Ok(fields)
}

fn is_numeric(item: Option<&Item>) -> bool {
    match item {
        Some(Item::Literal { character, .. }) => character.is_ascii_digit(),
        Some(Item::Field(field)) => {
            let words = [
                "MONTH", "MON", "DAY", "DY", "AM", "PM", "AD", "BC", "FX", "TZH", "TZ", "OF", "RM",
            ];
            !words.contains(&field.keyword) && !field.keyword.ends_with('.')
        }
        None => false,
    }
}

struct Reader<'a> {
    text: &'a str,
    rest: &'a str,
    /// How many more characters have been skipped since the last field than the template has.
    surplus: i64,
    /// `FX`: nothing is skipped.
    is_fixed: bool,
}

impl Reader<'_> {
    fn skip(&mut self, which: impl Fn(char) -> bool) -> bool {
        self.rest.strip_prefix(which).map(|rest| self.rest = rest).is_some()
    }

    fn skip_spaces(&mut self) {
        while !self.is_fixed && self.skip(is_space) {
            self.surplus += 1;
        }
    }

    fn literal(&mut self, is_any_separator: bool) -> Result<()> {
        if self.rest.is_empty() && !is_any_separator {
            return Err(Error::unsupported("reading a date from spaces alone"));
        }
        match () {
            _ if self.is_fixed => drop(self.skip(|_| true)),
            _ if is_any_separator => self.surplus -= i64::from(!self.skip(is_separator)),
            _ if self.surplus > 0 => self.surplus -= 1,
            _ => drop(self.skip(|_| true)),
        }
        Ok(())
    }

    /// A number, and how many bytes it took. Unless something else follows, it has `width`.
    fn number(&mut self, width: usize, is_delimited: bool) -> Result<(i64, usize)> {
        let text = self.rest.trim_start_matches(is_space);
        let limit = if is_delimited { text.len() } else { width };
        let sign = usize::from(text.starts_with(['+', '-']));
        let digits = text.bytes().take(limit).skip(sign).take_while(u8::is_ascii_digit).count();
        if digits == 0 && text.len() < self.rest.len() && !is_delimited {
            return Err(Error::unsupported("reading a number from spaces"));
        }
        if digits == 0 || !is_delimited && sign + digits < width {
            return Err(invalid(format!("invalid value \"{text}\" for a field of a date")));
        }
        let (number, rest) = text.split_at(sign + digits);
        let taken = std::mem::replace(&mut self.rest, rest).len() - rest.len();
        Ok((number.parse::<i32>().map_err(|_| out_of_range())?.into(), taken))
    }

    /// Which of the names follows, counted from 1. Only their first `length` letters count.
    fn name(&mut self, names: &[&str], length: usize) -> Result<i64> {
        let found = names.iter().zip(1..).find_map(|(name, place)| {
            let (word, rest) = self.rest.split_at_checked(name.len().min(length))?;
            word.eq_ignore_ascii_case(&name[..word.len()]).then_some((place, rest))
        });
        let unknown = || invalid(format!("invalid value \"{}\" for a field of a date", self.rest));
        let (place, rest) = found.ok_or_else(unknown)?;
        self.rest = rest;
        Ok(place)
    }

    fn field(&mut self, field: &Field, is_delimited: bool, fields: &mut Fields) -> Result<()> {
        const WHOLE: usize = usize::MAX;
        let keyword = field.keyword;
        fields.has_twelve_hours |= matches!(keyword, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        fields.is_iso |= keyword.starts_with('I');
        fields.is_gregorian |=
            keyword.starts_with('Y') || matches!(keyword, "MONTH" | "MON" | "MM" | "DD" | "DDD");
        if fields.is_iso && fields.is_gregorian {
            return Err(invalid("invalid combination of date conventions"));
        }
        let (target, width) = match keyword {
            "IYYY" => (&mut fields.iso_year, 4),
            "IW" => (&mut fields.iso_week, 2),
            "ID" if fields.iso_day == 0 => (&mut fields.iso_day, 1),
            "MONTH" => return set(&mut fields.month, self.name(&MONTH_NAMES, WHOLE)?),
            "MON" => return set(&mut fields.month, self.name(&MONTH_NAMES, 3)?),
            "DAY" | "DY" if fields.weekday == 0 => {
                return set(
                    &mut fields.weekday,
                    self.name(&DAY_NAMES, if keyword == "DY" { 3 } else { WHOLE })?,
                );
            }
            "AM" | "PM" => return set(&mut fields.is_pm, self.name(&["AM", "PM"], WHOLE)? - 1),
            "A.M." | "P.M." => {
                return set(&mut fields.is_pm, self.name(&["A.M.", "P.M."], WHOLE)? - 1);
            }
            "AD" | "BC" => return set(&mut fields.is_bc, self.name(&["AD", "BC"], WHOLE)? - 1),
            "A.D." | "B.C." => {
                return set(&mut fields.is_bc, self.name(&["A.D.", "B.C."], WHOLE)? - 1);
            }
            "YYYY" | "YYY" | "YY" | "Y" => (&mut fields.year, keyword.len()),
            "MM" => (&mut fields.month, 2),
            "DD" => (&mut fields.day, 2),
            "DDD" => (&mut fields.day_of_year, 3),
            "HH" | "HH12" | "HH24" => (&mut fields.hour, 2),
            "MI" => (&mut fields.minute, 2),
            "SS" => (&mut fields.second, 2),
            "MS" => (&mut fields.millis, 3),
            "US" => (&mut fields.micros, 6),
            "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => (
                &mut fields.micros,
                usize::from(*fields.precision.insert(keyword.as_bytes()[2] - b'0')),
            ),
            "TZH" => {
                // A minus sign may have been taken for a separator.
                let before = &self.text[..self.text.len() - self.rest.len()];
                let is_west = self.rest.starts_with('-');
                let has_sign = self.skip(|next| matches!(next, '+' | '-' | ' '));
                let is_west =
                    if has_sign { is_west } else { self.surplus > 0 && before.ends_with('-') };
                fields.zone_sign = if is_west { -1 } else { 1 };
                return set(&mut fields.zone_hour, self.number(2, is_delimited)?.0);
            }
            "TZM" => {
                fields.zone_sign = if fields.zone_sign < 0 { -1 } else { 1 };
                return set(&mut fields.zone_minute, self.number(2, is_delimited)?.0);
            }
            _ => return Err(Error::unsupported(format!("reading the field \"{keyword}\""))),
        };
        let (value, taken) = self.number(width, is_delimited)?;
        set(target, value)?;
        match keyword {
            "YYY" | "YY" | "Y" if taken < 4 => *target = nearest_to_2020(value),
            "ID" if !(1..=7).contains(&value) => {
                return Err(Error::unsupported("a day of the week outside 1 to 7"));
            }
            "MS" => *target *= 10i64.pow(3u32.saturating_sub(taken as u32)),
            "US" | "FF1" | "FF2" | "FF3" | "FF4" | "FF5" | "FF6" => {
                *target *= 10i64.pow(6u32.saturating_sub(taken as u32))
            }
            _ => {}
        }
        for _ in 0..if field.ordinal.is_some() { 2 } else { 0 } {
            self.skip(|_| true);
        }
        Ok(())
    }
}

fn nearest_to_2020(year: i64) -> i64 {
    match year {
        70..100 => year + 1900,
        ..520 => year + 2000,
        _ => year + 1000,
    }
}

impl Fields {
    /// The day and the time of day.
    fn resolve(&self) -> Result<(i64, i64)> {
        let hour = match self.hour {
            hour if !self.has_twelve_hours => hour,
            hour @ 1..=12 => hour % 12 + 12 * self.is_pm,
            hour => {
                return Err(invalid(format!("hour \"{hour}\" is invalid for the 12-hour clock")));
            }
        };
        let (day, micros) = (self.day()?, self.millis * 1000 + self.micros);
        let limits =
            [(hour, 24), (self.minute, 60), (self.second, 60), (micros, MICROS_PER_SECOND)];
        if limits.iter().any(|(value, limit)| !(0..*limit).contains(value)) {
            return Err(out_of_range());
        }
        if !(0..16).contains(&self.zone_hour) || !(0..60).contains(&self.zone_minute) {
            return Err(
                SqlState::INVALID_ZONE_DISPLACEMENT.error("time zone displacement out of range")
            );
        }
        Ok((day, ((hour * 60 + self.minute) * 60 + self.second) * MICROS_PER_SECOND + micros))
    }

    fn day_of_iso_week(&self) -> Result<i64> {
        let is_plain = (1..10_000).contains(&self.iso_year) && (1..=53).contains(&self.iso_week);
        if !is_plain || self.is_bc != 0 || self.weekday != 0 {
            return Err(Error::unsupported(
                "an ISO date that is not a year, a week, and perhaps a day's number",
            ));
        }
        let first_week = week_start(CivilDate { year: self.iso_year, month: 1, day: 4 }.days());
        Ok(first_week + (self.iso_week - 1) * 7 + (self.iso_day - 1).max(0))
    }

    fn day(&self) -> Result<i64> {
        if self.is_iso {
            return self.day_of_iso_week();
        }
        let year = if self.is_bc == 1 { -self.year } else { self.year };
        let or_first = |value| if value == 0 { 1 } else { value };
        let date = CivilDate {
            year: year + i64::from(year < 0),
            month: or_first(self.month),
            day: or_first(self.day),
        };
        match self.day_of_year {
            // Without a year, PostgreSQL lets a day run over into the next month.
            0 if date.is_valid()
                || year == 0
                    && (CivilDate { month: 1, ..date }).is_valid()
                    && (1..=12).contains(&date.month) =>
            {
                Ok(date.days())
            }
            0 => Err(out_of_range()),
            nth @ 1.. if year > 0 && self.month == 0 && self.day == 0 => {
                let day = date.days() + nth - 1;
                if CivilDate::from_days(day).year == year { Ok(day) } else { Err(out_of_range()) }
            }
            _ => Err(Error::unsupported("a day of the year with anything but a year")),
        }
    }
}
