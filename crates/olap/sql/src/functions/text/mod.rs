//! Functions of strings. Lengths and places count characters, from 1.

mod bytes;
pub mod letters;
mod template;

use std::ops::Range;

use types::{Array, Error, PgType, Result, SqlState, Value};

pub use template::quote_identifier;

use super::arithmetic::fits;
use super::{Call, Declared, Function, Table, cast, functions, kernel};
use crate::plan::Scalar;

/// The longest value that PostgreSQL can make.
const VALUE_BYTES_MAX: usize = (1 << 30) - 5;
/// The most that one function may make out of one batch of short arguments.
const BATCH_BYTES_MAX: usize = 1 << 31;

pub fn register(table: &mut Table) {
    bytes::register(table);
    template::register(table);
    functions! { table, call;
        #[total] "length" | "char_length" | "character_length"(text: Text) -> Int4 = length(text);
        #[total] "length" | "char_length" | "character_length"(text: Bpchar) -> Int4 =
            length(text.trim_end_matches(' '));
        #[total] "octet_length"(text: Text) -> Int4 = text.len() as i32;
        #[total] "octet_length"(text: Bpchar) -> Int4 = text.len() as i32;
        "bit_length"(text: Text) -> Int4 = fits((text.len() as i32).checked_mul(8), "integer")?;

        #[total] "||"(a: Text, b: Text) -> Text = [a, b].concat();
        #[total] "^@" | "starts_with"(text: Text, prefix: Text) -> Bool = text.starts_with(prefix);
        #[total] "strpos" | "position"(text: Text, sought: Text) -> Int4 =
            text.find(sought).map_or(0, |at| length(&text[..at]) + 1);
        #[total] "substr" | "substring"(text: Text, start: Int4) -> Text =
            characters(text, places(start, None)?);
        "substr" | "substring"(text: Text, start: Int4, count: Int4) -> Text =
            characters(text, places(start, Some(count))?);
        #[total] "left"(text: Text, count: Int4) -> Text = characters(text, 0..cut(text, count));
        #[total] "right"(text: Text, count: Int4) -> Text = right(call, text, count);
        "overlay"(text: Text, new: Text, start: Int4) -> Text =
            overlay(text, new, start, length(new))?;
        "overlay"(text: Text, new: Text, start: Int4, count: Int4) -> Text =
            overlay(text, new, start, count)?;

        #[total] "btrim"(text: Text) -> Text = text.trim_matches(' ');
        #[total] "ltrim"(text: Text) -> Text = text.trim_start_matches(' ');
        #[total] "rtrim"(text: Text) -> Text = text.trim_end_matches(' ');
        #[total] "btrim"(text: Text, set: Text) -> Text = text.trim_matches(|c| is_among(c, set));
        #[total] "ltrim"(text: Text, set: Text) -> Text =
            text.trim_start_matches(|c| is_among(c, set));
        #[total] "rtrim"(text: Text, set: Text) -> Text =
            text.trim_end_matches(|c| is_among(c, set));
        "lpad"(text: Text, width: Int4) -> Text = pad(call, text, width, " ", Side::Left)?;
        "rpad"(text: Text, width: Int4) -> Text = pad(call, text, width, " ", Side::Right)?;
        "lpad"(text: Text, width: Int4, fill: Text) -> Text =
            pad(call, text, width, fill, Side::Left)?;
        "rpad"(text: Text, width: Int4, fill: Text) -> Text =
            pad(call, text, width, fill, Side::Right)?;
        "repeat"(text: Text, times: Int4) -> Text = {
            check_size(call, text.len() * times.max(0) as usize)?;
            text.repeat(times.max(0) as usize)
        };

        #[total] "reverse"(text: Text) -> Text = text.chars().rev().collect::<String>();
        "replace"(text: Text, old: Text, new: Text) -> Text = replace(call, text, old, new)?;
        #[total] "translate"(text: Text, old: Text, new: Text) -> Text = translate(text, old, new);
        "split_part"(text: Text, separator: Text, field: Int4) -> Text =
            split_part(text, separator, field)?;
        #[total] "ascii"(text: Text) -> Int4 = text.chars().next().map_or(0, |c| c as i32);
        "chr"(code: Int4) -> Text = character(code)?.to_string();
        #[total] "to_hex"(number: Int4) -> Text = format!("{number:x}");
        #[total] "to_hex"(number: Int8) -> Text = format!("{number:x}");
    }

    const TEXT: Declared = Declared::Exact(PgType::Text);
    for parameters in [[TEXT, Declared::NonArray], [Declared::NonArray, TEXT]] {
        table.add(&["||"], Function::expanding(parameters.to_vec(), TEXT, concatenate_as_text));
    }
    for count in [2, 3] {
        let to_array = |call: &Call| call.each_row(|arguments| Ok(split(&arguments)));
        let function = |result| Function::new(vec![TEXT; count], result, to_array).total();
        table.add(&["string_to_array"], function(Declared::ArrayOf(&PgType::Text)));
        table.add(&["string_to_table"], function(TEXT).set());
    }
}

fn concatenate_as_text(operands: Vec<Scalar>, ty: &PgType) -> Result<Scalar> {
    let operands = operands.into_iter().map(|operand| cast::convert(operand, ty));
    let kernel = kernel!(|call| (a: Text, b: Text) [a, b].concat());
    Ok(Scalar::total("||", kernel, operands.collect::<Result<_>>()?, ty.clone()))
}

/// Checks the length of a result before it is made.
pub fn check_size(call: &Call, bytes: usize) -> Result<()> {
    if bytes > VALUE_BYTES_MAX {
        Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error("requested length too large"))
    } else if bytes * call.rows > BATCH_BYTES_MAX {
        Err(Error::unsupported(format!("making a value of {bytes} bytes in each of many rows")))
    } else {
        Ok(())
    }
}

pub fn text_or_null(value: &Value) -> Option<&str> {
    match value {
        Value::Text(text) => Some(text),
        _ => None,
    }
}

pub fn text_array<'a>(items: impl IntoIterator<Item = &'a str>) -> Array {
    Array::list(items.into_iter().map(|item| Value::Text(item.to_owned())).collect())
}

#[inline]
pub fn length(text: &str) -> i32 {
    text.chars().count() as i32
}

/// The byte at which a text continues after so many characters.
#[inline]
pub fn offset(text: &str, characters: usize) -> usize {
    let bytes = characters.min(text.len());
    if text.as_bytes()[..bytes].is_ascii() {
        return bytes;
    }
    text.char_indices().nth(characters).map_or(text.len(), |(at, _)| at)
}

#[inline]
fn characters(text: &str, places: Range<usize>) -> &str {
    let rest = &text[offset(text, places.start)..];
    &rest[..offset(rest, places.len())]
}

/// What `substring` selects, counted from 0.
#[inline]
fn places(start: i32, count: Option<i32>) -> Result<Range<usize>> {
    let first = i64::from(start) - 1;
    match count {
        Some(..0) => Err(negative_length()),
        Some(count) => Ok(first.max(0) as usize..(first + i64::from(count)).max(0) as usize),
        None => Ok(first.max(0) as usize..usize::MAX),
    }
}

fn negative_length() -> Error {
    SqlState::SUBSTRING_ERROR.error("negative substring length not allowed")
}

/// A number of characters, which if negative is how many to leave out.
fn cut(text: &str, count: i32) -> usize {
    (if count < 0 { (length(text) + count).max(0) } else { count }) as usize
}

fn right<'a>(call: &Call, text: &'a str, count: i32) -> &'a str {
    // These releases let the negation wrap around.
    let wraps = |release: &String| ("180000"..="180006").contains(&release.as_str());
    if count == i32::MIN
        && call.session.whole().settings.get("server_version_num").is_some_and(wraps)
    {
        return text;
    }
    let skipped = if count < 0 { count.saturating_neg() } else { length(text) - count };
    &text[offset(text, skipped.max(0) as usize)..]
}

/// The places that `overlay` keeps before and after the new part.
fn around(start: i32, count: i32) -> Result<[Range<usize>; 2]> {
    if start <= 0 {
        return Err(negative_length());
    }
    Ok([places(1, Some(start - 1))?, places(fits(start.checked_add(count), "integer")?, None)?])
}

fn overlay(text: &str, new: &str, start: i32, count: i32) -> Result<String> {
    let [before, after] = around(start, count)?.map(|places| characters(text, places));
    Ok([before, new, after].concat())
}

enum Side {
    Left,
    Right,
}

fn pad(call: &Call, text: &str, width: i32, fill: &str, side: Side) -> Result<String> {
    let width = width.max(0) as usize;
    let kept = characters(text, 0..width);
    if !fill.is_empty() {
        check_size(call, width * char::MAX.len_utf8())?;
    }
    let padding = fill.chars().cycle().take(width - kept.chars().count());
    Ok(match side {
        Side::Left => padding.chain(kept.chars()).collect(),
        Side::Right => kept.chars().chain(padding).collect(),
    })
}

fn replace(call: &Call, text: &str, old: &str, new: &str) -> Result<String> {
    if old.is_empty() {
        return Ok(text.to_owned());
    }
    if new.len() > old.len() {
        check_size(call, text.matches(old).count() * (new.len() - old.len()))?;
    }
    Ok(text.replace(old, new))
}

fn translate(text: &str, old: &str, new: &str) -> String {
    let translated =
        |c| match old.chars().inspect(|_| quota::checkpoint()).position(|listed| listed == c) {
            Some(place) => new.chars().nth(place),
            None => Some(c),
        };
    text.chars().filter_map(translated).collect()
}

fn split_part<'a>(text: &'a str, separator: &str, field: i32) -> Result<&'a str> {
    let skipped = match field {
        0 => return Err(SqlState::INVALID_PARAMETER_VALUE.error("field position must not be zero")),
        _ if separator.is_empty() => return Ok(if matches!(field, 1 | -1) { text } else { "" }),
        1.. => Some(field as usize - 1),
        // Separators may overlap, so they are always found from the left.
        _ => text.split(separator).count().checked_sub(field.unsigned_abs() as usize),
    };
    Ok(skipped.and_then(|skipped| text.split(separator).nth(skipped)).unwrap_or(""))
}

fn character(code: i32) -> Result<char> {
    match u32::try_from(code).map(char::from_u32) {
        Err(_) => Err(SqlState::INVALID_PARAMETER_VALUE.error("character number must be positive")),
        Ok(Some('\0') | None) => Err(SqlState::PROGRAM_LIMIT_EXCEEDED
            .error(format!("requested character not valid for encoding: {code}"))),
        Ok(Some(character)) => Ok(character),
    }
}

/// `string_to_array`, of a text, a separator, and perhaps the text that stands for null.
fn split(arguments: &[Value]) -> Value {
    let [text, separator, null] = [0, 1, 2].map(|at| arguments.get(at).and_then(text_or_null));
    let fields: Vec<&str> = match (text, separator) {
        (None, _) => return Value::Null,
        (Some(""), _) => vec![],
        (Some(text), None) => text.split_inclusive(|_| true).collect(),
        (Some(text), Some("")) => vec![text],
        (Some(text), Some(separator)) => text.split(separator).collect(),
    };
    let value =
        |field: &str| if Some(field) == null { Value::Null } else { Value::Text(field.into()) };
    Value::Array(Array::list(fields.into_iter().map(value).collect()))
}

fn is_among(character: char, set: &str) -> bool {
    quota::checkpoint();
    set.contains(character)
}
