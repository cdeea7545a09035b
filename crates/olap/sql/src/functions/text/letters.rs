//! Letters and their cases for regular expressions, as the C library has them in the locale C.UTF-8.
//!
//! It changes one character into one, and knows an older Unicode than Rust does. Characters on
//! which their versions may disagree are refused.

use std::ops::RangeInclusive;

use types::{Error, Result};

use crate::functions::kernel;
use crate::plan::Scalar;

/// Where Unicode has added pairs of cases since its version 14.
const RECENT_CASES: [RangeInclusive<char>; 4] = [
    '\u{1c89}'..='\u{1c8a}',
    '\u{a7cb}'..='\u{a7dc}',
    '\u{10d40}'..='\u{10d8f}',
    '\u{16ea0}'..='\u{16edf}',
];

/// Where every version of Unicode agrees on what is a letter: the common scripts and symbols.
pub const SETTLED: [RangeInclusive<char>; 13] = [
    '\0'..='\u{344}',
    '\u{370}'..='\u{52f}',
    '\u{5d0}'..='\u{5ea}',
    '\u{621}'..='\u{64a}',
    '\u{1e00}'..='\u{1fff}',
    '\u{2000}'..='\u{206f}',
    '\u{20a0}'..='\u{20cf}',
    '\u{2190}'..='\u{245f}',
    '\u{2500}'..='\u{27bf}',
    '\u{3000}'..='\u{30ff}',
    '\u{4e00}'..='\u{9fff}',
    '\u{ac00}'..='\u{d7a3}',
    '\u{1f300}'..='\u{1faff}',
];

fn unsettled(character: char) -> Error {
    Error::unsupported(format!("classifying the character U+{:04X}", u32::from(character)))
}

pub fn check_settled(character: char) -> Result<()> {
    let is_settled = SETTLED.iter().any(|range| range.contains(&character));
    if is_settled { Ok(()) } else { Err(unsettled(character)) }
}

fn checked_pair(from: char, to: char) -> Result<char> {
    let is_recent = |range: &RangeInclusive<char>| range.contains(&from) || range.contains(&to);
    if RECENT_CASES.iter().any(is_recent) { Err(unsettled(from)) } else { Ok(to) }
}

pub fn lower_case(character: char) -> Result<char> {
    checked_pair(character, character.to_lowercase().next().unwrap_or(character))
}

pub fn upper_case(character: char) -> Result<char> {
    let shifted = |by| char::from_u32(u32::from(character) + by);
    let mut full = character.to_uppercase();
    let single = match character {
        // Greek letters with an iota below, which in full are two capitals.
        '\u{1f80}'..='\u{1f87}' | '\u{1f90}'..='\u{1f97}' | '\u{1fa0}'..='\u{1fa7}' => shifted(8),
        '\u{1fb3}' | '\u{1fc3}' | '\u{1ff3}' => shifted(9),
        _ => full.next().filter(|_| full.len() == 0),
    };
    checked_pair(character, single.unwrap_or(character))
}

/// Guards an argument in a collation that is sure to agree with C.UTF-8 only on ASCII.
pub fn only_ascii(argument: Scalar) -> Scalar {
    if !argument.is_collatable() {
        return argument;
    }
    let kernel = kernel!(|call| (text: Text) match text.is_ascii() {
        true => text,
        false => return Err(Error::unsupported("a regular expression's cases and classes beyond ASCII in this collation")),
    });
    let ty = argument.ty.clone();
    Scalar::call("only_ascii", kernel, vec![argument], ty)
}
