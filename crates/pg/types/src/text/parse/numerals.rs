//! The spellings of numbers that PostgreSQL 16 added: `1_000`, `0x10`, `0o17` and `0b101`.

use std::num::IntErrorKind;

use crate::{Error, Result, is_space};

/// The same number in decimal digits alone. `None` unless it is well spelled in one of those ways.
pub fn plain_numeral(text: &str) -> Result<Option<String>> {
    let text = text.trim_matches(is_space);
    let (sign, unsigned) = text.split_at(usize::from(text.starts_with(['+', '-'])));
    let radix = match unsigned.as_bytes() {
        [b'0', b'x' | b'X', ..] => 16,
        [b'0', b'o' | b'O', ..] => 8,
        [b'0', b'b' | b'B', ..] => 2,
        _ if unsigned.contains('_') => 10,
        _ => return Ok(None),
    };
    let is_digit = |it: char| it.is_digit(radix);
    let grouped = match radix {
        10 => unsigned,
        _ => unsigned[2..].strip_prefix('_').unwrap_or(&unsigned[2..]),
    };
    let is_between_digits = |(at, _)| {
        let (before, after) = grouped.split_at(at);
        before.ends_with(is_digit) && after[1..].starts_with(is_digit)
    };
    if !grouped.match_indices('_').all(is_between_digits) {
        return Ok(None);
    }
    let digits = grouped.replace('_', "");
    match u128::from_str_radix(&digits, radix) {
        _ if radix == 10 => Ok(Some(format!("{sign}{digits}"))),
        Ok(number) if digits.starts_with(is_digit) => Ok(Some(format!("{sign}{number}"))),
        Err(why) if *why.kind() == IntErrorKind::PosOverflow => {
            Err(Error::unsupported("a number of more than 128 bits that is not in decimal"))
        }
        _ => Ok(None),
    }
}

/// Whether C would read it as octal or hexadecimal.
pub fn has_radix_in_c(text: &str) -> bool {
    matches!(text.trim_matches(is_space).trim_start_matches(['+', '-']).as_bytes(), [b'0', _, ..])
}
