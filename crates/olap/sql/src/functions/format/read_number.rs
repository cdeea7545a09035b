//! `to_number`.
//!
//! Each digit of the template takes one character of the text, whatever that is, and keeps it if it fits.

use types::{Error, Numeric, Result, SqlState};

use super::take_keyword;

const KEYWORDS: [&str; 9] = ["9", "0", ".", "D", ",", "G", "L", "FM", "S"];

pub fn number(text: &str, template: &str) -> Result<Option<Numeric>> {
    let refusal =
        || Error::unsupported(format!("this text or template \"{template}\" of to_number"));
    let (mut keywords, mut rest) = (vec![], template);
    while !rest.is_empty() {
        let keyword = KEYWORDS.into_iter().find(|keyword| take_keyword(&mut rest, keyword));
        keywords.push(keyword.ok_or_else(refusal)?);
    }
    let count = |all: &[&str], kinds: &[&str]| all.iter().filter(|it| kinds.contains(it)).count();
    let is_odd = count(&keywords, &[".", "D"]) > 1 || count(&keywords, &["S"]) > 1;
    if is_odd || !text.is_ascii() || template.to_uppercase().contains("SG") {
        return Err(refusal());
    }
    let point = keywords.iter().position(|it| matches!(*it, "." | "D"));
    let (whole, fraction) = keywords.split_at(point.unwrap_or(keywords.len()));
    let mut reading = Reading {
        rest: text.as_bytes(),
        fraction_digits: point.map(|_| count(fraction, &["9", "0"])),
        has_sign: keywords.contains(&"S"),
        ..Reading::default()
    };
    for keyword in &keywords {
        let is_taken = match (*keyword, reading.rest.first()) {
            (_, None) | ("FM" | "S", _) => false,
            ("," | "G", next) => next == Some(&b',') && !keywords.contains(&"FM"),
            ("L", Some(next)) => !b"0123456789.,+-".contains(next),
            (slot, _) => {
                reading.slot(matches!(slot, "9" | "0"));
                true
            }
        };
        reading.rest = reading.rest.get(is_taken.into()..).unwrap_or_default();
    }
    let read = reading.read.trim_end_matches('.');
    let whole_digits = read.split('.').next().unwrap_or_default().trim_start_matches('0').len();
    match format!("{}{read}", reading.sign.unwrap_or('+')).parse() {
        _ if template.is_empty() => Ok(None),
        Ok(_) if whole_digits > count(whole, &["9", "0"]) => {
            Err(SqlState::OUT_OF_RANGE.error("numeric field overflow"))
        }
        number => number.map(Some),
    }
}

#[derive(Default)]
struct Reading<'a> {
    rest: &'a [u8],
    /// `None` if the template has no point.
    fraction_digits: Option<usize>,
    /// The template has `S`, so a sign may follow the digits.
    has_sign: bool,
    sign: Option<char>,
    /// The digits and the point so far.
    read: String,
}

impl Reading<'_> {
    /// Stops at the last character that the slot takes.
    fn slot(&mut self, is_digit: bool) {
        self.rest = self.rest.strip_prefix(b" ").unwrap_or(self.rest);
        let has_digits = |read: &str| !read.trim_matches('.').is_empty();
        if let [sign @ (b'+' | b'-'), after @ ..] = self.rest
            && is_digit
            && self.sign.is_none()
            && !has_digits(&self.read)
        {
            (self.sign, self.rest) = (Some(char::from(*sign)), after);
        }
        let fraction = self.read.split_once('.').map(|(_, digits)| digits.len());
        match self.rest.first() {
            Some(digit @ b'0'..=b'9') if fraction.is_none() || fraction < self.fraction_digits => {
                self.read.push(char::from(*digit))
            }
            Some(b'.') if fraction.is_none() && self.fraction_digits.is_some() => {
                self.read.push('.')
            }
            _ => return,
        }
        if let [_, sign @ (b'+' | b'-'), ..] = self.rest
            && self.has_sign
            && self.sign.is_none()
            && has_digits(&self.read)
        {
            (self.sign, self.rest) = (Some(char::from(*sign)), &self.rest[1..]);
        }
    }
}
