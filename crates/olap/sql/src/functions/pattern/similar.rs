//! Turns a pattern of `SIMILAR TO` into the regular expression that PostgreSQL makes of it.

use types::{Error, Result, SqlState};

/// What stands for each of the two escaped quotes around the part that `substring` returns.
const SEPARATORS: [&str; 2] = ["){1,1}?(", "){1,1}(?:"];

pub fn to_regex(pattern: &str, escape: &str) -> Result<String> {
    let escape = super::escape_character(escape)?;
    let (mut out, mut separators) = ("^(?:".to_owned(), SEPARATORS.iter());
    // A `]` closes a bracket expression only after that has a member.
    let (mut open_brackets, mut bracket_start) = (0, 0);
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') if open_brackets == 0 => {
                    out.push_str(separators.next().ok_or_else(|| {
                        SqlState(*b"2200C").error("more than two escape-double-quote separators")
                    })?)
                }
                Some(escaped) => out.extend(['\\', escaped]),
                None => {}
            },
            '\\' => out.push_str("\\\\"),
            '[' => {
                out.push('[');
                bracket_start = if open_brackets == 0 { out.len() } else { bracket_start };
                open_brackets += 1;
            }
            _ if open_brackets > 0 => {
                let has_member = !matches!(&out[bracket_start..], "" | "^");
                open_brackets -= usize::from(character == ']' && has_member);
                out.push(character);
            }
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', character]),
            _ => out.push(character),
        }
    }
    if escape.is_some_and(|escape| !escape.is_ascii()) {
        return Err(Error::unsupported("an escape character of SIMILAR TO that is not ASCII"));
    }
    Ok(out + ")$")
}
