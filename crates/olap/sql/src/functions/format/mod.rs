//! `to_char`, `to_date`, `to_number` and `to_timestamp`, in the locale C.

mod number;
mod print;
mod read;
mod read_number;
mod template;

use super::{Table, functions};
use number::{exact, float};

pub fn register(table: &mut Table) {
    functions! { table, call;
        "to_char"(t: Timestamp, template: Text) -> Text = print::moment(t, None, template)?;
        "to_char"(t: Timestamptz, template: Text) -> Text =
            print::moment(t, Some(call.session.zone), template)?;
        "to_char"(i: Interval, template: Text) -> Text = match call.session.infinity(i) {
            Some(_) => None,
            None => print::interval(i, template)?,
        };
        "to_char"(n: Int4, template: Text) -> Text = exact(&i64::from(n).into(), template)?;
        "to_char"(n: Int8, template: Text) -> Text = exact(&n.into(), template)?;
        "to_char"(n: Numeric, template: Text) -> Text = exact(&n, template)?;
        "to_char"(x: Float4, template: Text) -> Text = float(x.into(), f32::DIGITS, template)?;
        "to_char"(x: Float8, template: Text) -> Text = float(x, f64::DIGITS, template)?;
        "to_number"(text: Text, template: Text) -> Numeric = read_number::number(text, template)?;
        "to_date"(text: Text, template: Text) -> Date = read::date(text, template)?;
        "to_timestamp"(text: Text, template: Text) -> Timestamptz =
            read::moment(text, template, call.session.zone)?;
    }
}

/// Takes from a template what is not a keyword: a text in quotes, or else one character.
fn take_literal(rest: &mut &str) -> String {
    let mut characters = rest.chars();
    let mut literal = String::new();
    match characters.next() {
        Some('"') => {
            while let Some(next) = characters.next().filter(|next| *next != '"') {
                literal.push(if next == '\\' { characters.next().unwrap_or(next) } else { next });
            }
        }
        Some('\\') if rest.starts_with("\\\"") => literal.extend(characters.next()),
        other => literal.extend(other),
    }
    *rest = characters.as_str();
    literal
}

/// Whether a template goes on with a keyword, in capitals or in lower case, which is then taken.
fn take_keyword(rest: &mut &str, keyword: &str) -> bool {
    let after =
        rest.strip_prefix(keyword).or_else(|| rest.strip_prefix(&keyword.to_ascii_lowercase()));
    after.map(|after| *rest = after).is_some()
}

/// What follows a number's digits to make it an ordinal.
fn ordinal_suffix(digits: &str, in_capitals: bool) -> String {
    let suffix = match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    };
    if in_capitals { suffix.to_ascii_uppercase() } else { suffix.to_owned() }
}
