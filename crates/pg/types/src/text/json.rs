//! JSON as `jsonb` understands it: read from text, and printed in its one normal form.

use std::fmt::{self, Write};
use std::str::FromStr;

use crate::{Error, Numeric, Result, SqlState};

const DEPTH_MAX: usize = 500;

#[derive(Clone, Debug, PartialEq)]
pub enum Json {
    Null,
    Bool(bool),
    Number(Numeric),
    String(String),
    Array(Vec<Json>),
    /// As [`Json::object`] orders them.
    Object(Vec<(String, Json)>),
}

impl Json {
    /// Shorter keys come first, and of equal keys the last one counts.
    pub fn object(mut members: Vec<(String, Json)>) -> Json {
        members.reverse();
        members.sort_by(|(a, _), (b, _)| {
            quota::checkpoint();
            (a.len(), a).cmp(&(b.len(), b))
        });
        members.dedup_by(|(a, _), (b, _)| a == b);
        Json::Object(members)
    }

    /// Checks a value of type `json`, whose numbers and escapes need not mean anything.
    pub fn validate(text: &str) -> Result<()> {
        Reader { rest: text, is_syntax_only: true }.document().map(drop)
    }
}

impl FromStr for Json {
    type Err = Error;

    fn from_str(text: &str) -> Result<Json> {
        Reader { rest: text, is_syntax_only: false }.document()
    }
}

impl fmt::Display for Json {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let separator = |index| if index > 0 { ", " } else { "" };
        match self {
            Json::Null => f.write_str("null"),
            Json::Bool(value) => value.fmt(f),
            Json::Number(number) => number.fmt(f),
            Json::String(text) => Quoted(text).fmt(f),
            Json::Array(elements) => {
                f.write_char('[')?;
                for (index, element) in elements.iter().enumerate() {
                    write!(f, "{}{element}", separator(index))?;
                }
                f.write_char(']')
            }
            Json::Object(members) => {
                f.write_char('{')?;
                for (index, (key, value)) in members.iter().enumerate() {
                    write!(f, "{}{}: {value}", separator(index), Quoted(key))?;
                }
                f.write_char('}')
            }
        }
    }
}

/// Characters that have an escape of their own, and the letter after its backslash.
const ESCAPES: [(char, char); 7] = [
    ('"', '"'),
    ('\\', '\\'),
    ('\u{8}', 'b'),
    ('\u{c}', 'f'),
    ('\n', 'n'),
    ('\r', 'r'),
    ('\t', 't'),
];

struct Quoted<'a>(&'a str);

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_char('"')?;
        for character in self.0.chars() {
            match ESCAPES.iter().find(|(escaped, _)| *escaped == character) {
                Some((_, letter)) => write!(f, "\\{letter}")?,
                None if character < ' ' => write!(f, "\\u{:04x}", u32::from(character))?,
                None => f.write_char(character)?,
            }
        }
        f.write_char('"')
    }
}

struct Reader<'a> {
    rest: &'a str,
    is_syntax_only: bool,
}

fn invalid() -> Error {
    SqlState::INVALID_TEXT.error("invalid input syntax for type json")
}

impl Reader<'_> {
    fn document(mut self) -> Result<Json> {
        let value = self.value(0)?;
        self.skip_spaces();
        self.rest.is_empty().then_some(value).ok_or_else(invalid)
    }

    fn skip_spaces(&mut self) {
        self.rest = self.rest.trim_start_matches([' ', '\t', '\n', '\r']);
    }

    fn eat(&mut self, token: &str) -> bool {
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        self.skip_spaces();
        self.eat(token).then_some(()).ok_or_else(invalid)
    }

    fn value(&mut self, depth: usize) -> Result<Json> {
        if depth > DEPTH_MAX {
            return Err(Error::unsupported(format!("JSON more than {DEPTH_MAX} levels deep")));
        }
        let member = |reader: &mut Self| {
            let key = reader.string()?;
            reader.expect(":")?;
            Ok((key, reader.value(depth + 1)?))
        };
        self.skip_spaces();
        Ok(match self.rest.as_bytes().first() {
            Some(b'"') => Json::String(self.string()?),
            _ if self.eat("[") => Json::Array(self.list("]", |reader| reader.value(depth + 1))?),
            _ if self.eat("{") => Json::object(self.list("}", member)?),
            _ if self.eat("null") => Json::Null,
            _ if self.eat("true") => Json::Bool(true),
            _ if self.eat("false") => Json::Bool(false),
            _ => Json::Number(self.number()?),
        })
    }

    fn list<T>(&mut self, end: &str, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = Vec::new();
        loop {
            self.skip_spaces();
            if self.eat(end) {
                return Ok(items);
            }
            if !items.is_empty() {
                self.expect(",")?;
            }
            items.push(item(self)?);
        }
    }

    fn number(&mut self) -> Result<Numeric> {
        let start = self.rest;
        self.eat("-");
        if !self.eat("0") {
            self.digits()?;
        }
        if self.eat(".") {
            self.digits()?;
        }
        if self.eat("e") || self.eat("E") {
            let _ = self.eat("+") || self.eat("-");
            self.digits()?;
        }
        let text = &start[..start.len() - self.rest.len()];
        if self.is_syntax_only { Ok(Numeric::ZERO) } else { text.parse() }
    }

    fn digits(&mut self) -> Result<()> {
        let before = self.rest.len();
        self.rest = self.rest.trim_start_matches(|it: char| it.is_ascii_digit());
        (self.rest.len() < before).then_some(()).ok_or_else(invalid)
    }

    fn next(&mut self) -> Result<char> {
        let first = self.rest.chars().next().filter(|first| *first >= ' ').ok_or_else(invalid)?;
        self.rest = &self.rest[first.len_utf8()..];
        Ok(first)
    }

    fn string(&mut self) -> Result<String> {
        self.expect("\"")?;
        let mut text = String::new();
        loop {
            text.push(match self.next()? {
                '"' => return Ok(text),
                '\\' => match self.next()? {
                    'u' => self.unicode_escape()?,
                    '/' => '/',
                    letter => ESCAPES.iter().find(|it| it.1 == letter).ok_or_else(invalid)?.0,
                },
                character => character,
            });
        }
    }

    fn unicode_escape(&mut self) -> Result<char> {
        let mut units = vec![self.code_unit()?];
        if self.is_syntax_only {
            return Ok(char::REPLACEMENT_CHARACTER);
        }
        if (0xD800..0xDC00).contains(&units[0]) && self.eat("\\u") {
            units.push(self.code_unit()?);
        }
        match char::decode_utf16(units).next() {
            Some(Ok('\0')) => {
                Err(SqlState::UNTRANSLATABLE_CHARACTER.error("unsupported Unicode escape sequence"))
            }
            Some(Ok(character)) => Ok(character),
            _ => Err(invalid()),
        }
    }

    fn code_unit(&mut self) -> Result<u16> {
        (0..4).try_fold(0, |unit, _| {
            Ok(unit << 4 | self.next()?.to_digit(16).ok_or_else(invalid)? as u16)
        })
    }
}
