//! Values from text, as PostgreSQL's input functions read them with `DateStyle` ISO, MDY.
//!
//! Whatever [`super::print`] writes is read back exactly. A rare spelling that PostgreSQL would
//! accept is refused as unsupported, never read another way.

mod array;
mod datetime;
mod interval;
mod numerals;
mod printed;
#[cfg(test)]
mod tests;

use std::num::IntErrorKind;

pub use numerals::plain_numeral;
use pgformat::Version;

pub(crate) use array::parse as parse_array;
pub(crate) use printed::parse as parse_printed_time;

use super::{Json, parse_float};
use crate::{Error, PgType, Result, SqlState, Value, Zone, is_space};

const NAME_BYTES_MAX: usize = 63;

/// The type's modifier is not applied, except that an interval's says what a bare number counts.
pub fn parse(text: &str, ty: &PgType, zone: &Zone) -> Result<Value> {
    let is_18 = zone.style.version >= Version::V18;
    let is_exact_number =
        matches!(ty, PgType::Int2 | PgType::Int4 | PgType::Int8 | PgType::Numeric(_));
    if is_exact_number
        && is_18
        && let Some(plain) = plain_numeral(text)?
    {
        return parse(&plain, ty, zone);
    }
    Ok(match ty {
        PgType::Bool => Value::Bool(boolean(text)?),
        PgType::Int2 => Value::Int2(integer(text, ty, |wide| wide.try_into().ok())?),
        PgType::Int4 => Value::Int4(integer(text, ty, |wide| wide.try_into().ok())?),
        PgType::Int8 => Value::Int8(integer(text, ty, Some)?),
        PgType::Oid if is_18 && numerals::has_radix_in_c(text) => {
            return Err(Error::unsupported("an oid with a leading zero"));
        }
        PgType::Oid => Value::Oid(integer(text, ty, |wide| {
            wide.try_into().or(i32::try_from(wide).map(i32::cast_unsigned)).ok()
        })?),
        PgType::Float4 => Value::Float4(parse_float(text, "real")?),
        PgType::Float8 => Value::Float8(parse_float(text, "double precision")?),
        PgType::Numeric(_) if is_18 && text.trim_matches(is_space).contains(is_space) => {
            return Err(Error::invalid_text("numeric", text));
        }
        PgType::Numeric(_) => Value::Numeric(text.parse()?),
        PgType::Text | PgType::Varchar(_) | PgType::Bpchar(_) | PgType::Unknown => {
            Value::Text(text.to_owned())
        }
        PgType::Name => Value::Text(text[..text.floor_char_boundary(NAME_BYTES_MAX)].to_owned()),
        PgType::Char => Value::Text(character(text)),
        PgType::Bytea => Value::Bytes(bytes(text)?),
        PgType::Date | PgType::Time(_) | PgType::TimeTz(_) => datetime::parse(text, ty, zone)?,
        PgType::Timestamp(_) | PgType::Timestamptz(_) => datetime::parse(text, ty, zone)?,
        PgType::Interval(modifier) => {
            Value::Interval(interval::parse(text, *modifier, &zone.style)?)
        }
        PgType::Uuid => Value::Uuid(uuid(text).ok_or_else(|| Error::invalid_text("uuid", text))?),
        PgType::Json => Json::validate(text).map(|()| Value::Text(text.to_owned()))?,
        PgType::Jsonb => Value::Text(text.parse::<Json>()?.to_string()),
        PgType::Enum(labels) => Value::Oid(labels.oid_of(text).ok_or_else(|| {
            SqlState::INVALID_TEXT.error(format!("invalid input value for enum {ty}: \"{text}\""))
        })?),
        PgType::Array(array) => {
            let read = parse_array(text, |element| parse(element, &array.element, zone));
            let fits = |it: &crate::Dimension| it.lower_bound.checked_add(it.length).is_some();
            // 18 has other limits for the bounds, and other errors.
            if is_18
                && text.trim_start_matches(is_space).starts_with('[')
                && !read.as_ref().is_ok_and(|it| it.dimensions.iter().all(fits))
            {
                return Err(Error::unsupported(format!("the array \"{text}\"")));
            }
            Value::Array(read?)
        }
        PgType::Printed(named) => Value::Text(named.input(text, zone)?),
        PgType::Record(_) | PgType::Opaque(_) => {
            return Err(Error::unsupported(format!("a literal of type {ty}")));
        }
    })
}

fn boolean(text: &str) -> Result<bool> {
    let word = text.trim_matches(is_space).to_ascii_lowercase();
    // Any prefix will do that tells the two apart.
    let is_one_of = |words: [&str; 4]| words.iter().any(|whole| whole.starts_with(&word));
    match (is_one_of(["true", "yes", "on", "1"]), is_one_of(["false", "no", "off", "0"])) {
        (is_true, is_false) if is_true != is_false => Ok(is_true),
        _ => Err(Error::invalid_text("boolean", text)),
    }
}

fn integer<T>(text: &str, ty: &PgType, narrow: impl Fn(i64) -> Option<T>) -> Result<T> {
    // Digits that overflow are noticed before whatever follows them.
    let trimmed = text.trim_matches(is_space);
    let sign = usize::from(trimmed.starts_with(['+', '-']));
    let (number, rest) =
        trimmed.split_at(sign + trimmed[sign..].bytes().take_while(u8::is_ascii_digit).count());
    let narrowed = match number.parse::<i64>().map_err(|why| *why.kind()) {
        Ok(wide) if rest.is_empty() || narrow(wide).is_none() => narrow(wide),
        Err(IntErrorKind::PosOverflow | IntErrorKind::NegOverflow) => None,
        _ => return Err(Error::invalid_text(&ty.to_string(), text)),
    };
    narrowed.ok_or_else(|| {
        SqlState::OUT_OF_RANGE.error(format!("value \"{text}\" is out of range for type {ty}"))
    })
}

/// The byte that a backslash and three octal digits stand for.
fn octal_escape(text: &[u8]) -> Option<u8> {
    let [b'\\', a @ b'0'..=b'7', b @ b'0'..=b'7', c @ b'0'..=b'7', ..] = *text else { return None };
    Some((a - b'0') << 6 | (b - b'0') << 3 | (c - b'0'))
}

fn character(text: &str) -> String {
    let escaped = octal_escape(text.as_bytes()).filter(|_| text.len() == 4);
    match escaped.or(text.bytes().next()) {
        None | Some(0) => String::new(),
        Some(byte) if byte.is_ascii() => char::from(byte).into(),
        Some(byte) => format!("\\{byte:03o}"),
    }
}

fn bytes(text: &str) -> Result<Vec<u8>> {
    if let Some(digits) = text.strip_prefix("\\x") {
        return hexadecimal(digits);
    }
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::with_capacity(text.len()));
    while let Some(&first) = rest.first() {
        let (byte, length) = match rest {
            [b'\\', b'\\', ..] => (first, 2),
            [b'\\', b'0'..=b'3', ..] if let Some(byte) = octal_escape(rest) => (byte, 4),
            [b'\\', ..] => {
                return Err(SqlState::INVALID_TEXT.error("invalid input syntax for type bytea"));
            }
            _ => (first, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
    Ok(bytes)
}

pub fn hexadecimal(text: &str) -> Result<Vec<u8>> {
    let wrong = |why: String| SqlState::INVALID_PARAMETER_VALUE.error(why);
    let digit = |character: Option<char>| match character {
        Some(it) => {
            it.to_digit(16).ok_or_else(|| wrong(format!("invalid hexadecimal digit: \"{it}\"")))
        }
        None => Err(wrong("invalid hexadecimal data: odd number of digits".into())),
    };
    let (mut characters, mut bytes) = (text.chars(), Vec::with_capacity(text.len() / 2));
    while let Some(high) = characters.find(|it| !matches!(it, ' ' | '\n' | '\t' | '\r')) {
        bytes.push((digit(Some(high))? << 4 | digit(characters.next())?) as u8);
    }
    Ok(bytes)
}

/// A hyphen may follow any group of four digits, and braces may surround the whole.
fn uuid(text: &str) -> Option<[u8; 16]> {
    let bare = text.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).unwrap_or(text);
    let is_whole =
        |part: &str| !part.is_empty() && part.len().is_multiple_of(4) && !part.contains(is_space);
    bare.split('-').all(is_whole).then_some(())?;
    hexadecimal(&bare.replace('-', "")).ok()?.try_into().ok()
}

/// The unread part of a text.
#[derive(Clone, Copy)]
struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    fn take_while(&mut self, is_taken: impl Fn(char) -> bool) -> &'a str {
        let taken;
        (taken, self.0) = self.0.split_at(self.0.find(|it| !is_taken(it)).unwrap_or(self.0.len()));
        taken
    }

    fn skip_spaces(&mut self) {
        self.take_while(is_space);
    }

    fn eat(&mut self, wanted: char) -> bool {
        self.0.strip_prefix(wanted).map(|rest| self.0 = rest).is_some()
    }

    fn peek(&self) -> Option<char> {
        self.0.chars().next()
    }

    fn next(&mut self) -> Option<char> {
        self.peek().inspect(|first| self.0 = &self.0[first.len_utf8()..])
    }

    fn digits(&mut self) -> Option<&'a str> {
        Some(self.take_while(|it| it.is_ascii_digit())).filter(|digits| !digits.is_empty())
    }

    /// One that is too large for any field is the greatest.
    fn number(&mut self) -> Option<i64> {
        Some(self.digits()?.parse().unwrap_or(i64::MAX))
    }

    fn letters(&mut self) -> &'a str {
        self.take_while(|it| it.is_ascii_alphabetic())
    }

    /// -1 or 1.
    fn sign(&mut self) -> i64 {
        if self.eat('-') {
            return -1;
        }
        self.eat('+');
        1
    }

    /// The value of a point and the digits after it.
    fn fraction(&mut self) -> Option<f64> {
        self.eat('.').then(|| format!("0.{}", self.digits().unwrap_or("0")).parse().unwrap_or(0.0))
    }

    /// Tries a reading, and takes nothing if it does not fit.
    fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let mut copy = *self;
        read(&mut copy).inspect(|_| *self = copy)
    }
}

/// `12:34`, or `12:34:56.789`. Two parts with a fraction are minutes and seconds.
#[derive(Clone, Copy, Default)]
struct Clock {
    hours: i64,
    minutes: i64,
    seconds: i64,
    micros: i64,
}

impl Clock {
    fn read(scanner: &mut Scanner, ends_with_seconds: bool) -> Option<Clock> {
        let first = scanner.number()?;
        let second = scanner.eat(':').then(|| scanner.number())??;
        let third = if scanner.eat(':') { Some(scanner.number()?) } else { None };
        let fraction = scanner.fraction();
        let micros = (fraction.unwrap_or(0.0) * 1e6).round_ties_even() as i64;
        Some(match third {
            Some(seconds) => Clock { hours: first, minutes: second, seconds, micros },
            None if fraction.is_some() || ends_with_seconds => {
                Clock { hours: 0, minutes: first, seconds: second, micros }
            }
            None => Clock { hours: first, minutes: second, seconds: 0, micros },
        })
    }

    /// `None` if a part is out of range. A leap second is not.
    fn total_micros(self) -> Option<i128> {
        let Clock { hours, minutes, seconds, micros } = self;
        (minutes < 60 && seconds <= 60).then(|| {
            (i128::from(hours) * 3600 + i128::from(minutes * 60 + seconds)) * 1_000_000
                + i128::from(micros)
        })
    }
}

/// For a date, time or interval in a spelling that is not read here. Letters and spaces can be none.
fn unknown_spelling(text: &str, ty: &PgType) -> Error {
    // These may come with a zone, or with one another.
    let words = ["now", "today", "tomorrow", "yesterday", "epoch", "infinity", "allballs"];
    let has_word =
        text.split(is_space).any(|it| words.iter().any(|word| word.eq_ignore_ascii_case(it)));
    if has_word && !matches!(ty, PgType::Interval(_)) && text.trim().contains(is_space)
        || text.contains(|it: char| !it.is_alphabetic() && !is_space(it))
    {
        return Error::unsupported(format!("the spelling \"{text}\" for type {ty}"));
    }
    invalid_datetime(text, ty)
}

fn invalid_datetime(text: &str, ty: &PgType) -> Error {
    let name = match ty {
        PgType::Time(_) => "time".into(),
        PgType::Timestamp(_) => "timestamp".into(),
        _ => ty.to_string(),
    };
    SqlState::INVALID_DATETIME_FORMAT
        .error(format!("invalid input syntax for type {name}: \"{text}\""))
}
