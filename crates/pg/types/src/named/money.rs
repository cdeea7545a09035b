//! `money`, as it is written where `lc_monetary` is C or American English.

use std::fmt;
use std::str::FromStr;

use crate::{Error, Numeric, Result, Rounding};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Money {
    pub cents: i64,
}

impl Money {
    /// Whether that setting of `lc_monetary` gives a value the text and the amount that it has here.
    pub fn is_as_in(locale: &str) -> bool {
        ["C", "POSIX", "en_US"].contains(&locale.split('.').next().unwrap_or_default())
    }

    /// Rounds to cents.
    pub fn from_numeric(amount: &Numeric) -> Result<Money> {
        let cents = amount.multiply(&100.into())?.round(0, Rounding::HalfAwayFromZero)?;
        Ok(Money { cents: cents.to_integer("money")? })
    }

    pub fn to_numeric(self) -> Numeric {
        Numeric::from_decimal(self.cents.into(), 2)
    }
}

impl FromStr for Money {
    type Err = Error;

    fn from_str(text: &str) -> Result<Money> {
        let whole = super::trimmed(text);
        let (sign, rest) = whole.strip_prefix('-').map_or(("", whole), |rest| ("-", rest));
        let digits = rest.strip_prefix('$').unwrap_or(rest).replace(',', "");
        let is_plain = digits.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.');
        match format!("{sign}{digits}").parse() {
            Ok(amount) if is_plain => Money::from_numeric(&amount),
            _ => Err(Error::unsupported(format!("money written as \"{text}\""))),
        }
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let cents = self.cents.unsigned_abs();
        let mut digits = (cents / 100).to_string();
        for end in (1..digits.len()).rev().skip(2).step_by(3) {
            digits.insert(end, ',');
        }
        write!(f, "{}${digits}.{:02}", if self.cents < 0 { "-" } else { "" }, cents % 100)
    }
}
