//! `LIKE`, `SIMILAR TO`, and the operators and functions of regular expressions.

mod like;
mod matcher;
mod similar;
mod syntax;

use std::ops::Range;
use std::rc::Rc;

use types::{Array, Error, PgType, Result, SqlState, Value};

use super::memo::Memo;
use super::text::{check_size, length, offset, text_array};
use super::{Call, Declared, Function, Table, functions, kernel};
use crate::plan::Scalar;
use matcher::Regex;
use syntax::Options;

macro_rules! operators {
    ($table:ident, $($subject:ident),+) => {$(
        functions! { $table, call;
            #[collated] "~"(text: $subject, pattern: Text) -> Bool = test(text, pattern, "")?;
            #[collated] "~*"(text: $subject, pattern: Text) -> Bool = test(text, pattern, "i")?;
            #[collated] "!~"(text: $subject, pattern: Text) -> Bool = !test(text, pattern, "")?;
            #[collated] "!~*"(text: $subject, pattern: Text) -> Bool = !test(text, pattern, "i")?;
        }
    )+};
}

pub fn register(table: &mut Table) {
    like::register(table);
    const TEXT: Declared = Declared::Exact(PgType::Text);
    table.add(
        &["substring"],
        Function::expanding(vec![TEXT; 3], TEXT, substring_similar).collated(),
    );
    operators!(table, Text, Bpchar, Name);
    functions! { table, call;
        "similar_to_escape"(pattern: Text) -> Text = similar::to_regex(pattern, "\\")?;
        "similar_to_escape"(pattern: Text, escape: Text) -> Text =
            similar::to_regex(pattern, escape)?;
        #[collated] "substring"(text: Text, pattern: Text) -> Text = substring(text, pattern)?;
        #[collated] "regexp_like"(text: Text, pattern: Text) -> Bool = test(text, pattern, "")?;
        #[collated] "regexp_like"(text: Text, pattern: Text, flags: Text) -> Bool =
            test(text, pattern, flags)?;
        #[collated] "regexp_count"(text: Text, pattern: Text) -> Int4 =
            matches_from(text, pattern, 1, "")?.len() as i32;
        #[collated] "regexp_count"(text: Text, pattern: Text, start: Int4) -> Int4 =
            matches_from(text, pattern, start, "")?.len() as i32;
        #[collated] "regexp_count"(text: Text, pattern: Text, start: Int4, flags: Text) -> Int4 =
            matches_from(text, pattern, start, flags)?.len() as i32;
        #[collated] "regexp_instr"(text: Text, pattern: Text) -> Int4 = place(text, pattern, 1, 1)?;
        #[collated] "regexp_instr"(text: Text, pattern: Text, start: Int4) -> Int4 =
            place(text, pattern, start, 1)?;
        #[collated] "regexp_instr"(text: Text, pattern: Text, start: Int4, n: Int4) -> Int4 =
            place(text, pattern, start, n)?;
        #[collated] "regexp_substr"(text: Text, pattern: Text) -> Text =
            nth(text, pattern, 1, 1, "")?.map(|span| &text[span]);
        #[collated] "regexp_substr"(text: Text, pattern: Text, start: Int4) -> Text =
            nth(text, pattern, start, 1, "")?.map(|span| &text[span]);
        #[collated] "regexp_substr"(text: Text, pattern: Text, start: Int4, n: Int4) -> Text =
            nth(text, pattern, start, n, "")?.map(|span| &text[span]);
        #[collated] "regexp_substr"(text: Text, pattern: Text, start: Int4, n: Int4, flags: Text)
            -> Text = nth(text, pattern, start, n, flags)?.map(|span| &text[span]);

        #[collated] "regexp_match"(text: Text, pattern: Text) -> TextArray =
            groups_of_each(text, &*compile(pattern, "")?, 1)?.pop();
        #[collated] "regexp_match"(text: Text, pattern: Text, flags: Text) -> TextArray =
            groups_of_each(text, &*compile(pattern, flags)?, 1)?.pop();
        #[collated] #[set] "regexp_matches"(text: Text, pattern: Text) -> TextArray =
            Array::list(groups_of_each(text, &*compile(pattern, "")?, 1)?);
        #[collated] #[set] "regexp_matches"(text: Text, pattern: Text, flags: Text) -> TextArray = {
            let (regex, limit) = compile_global(pattern, flags)?;
            Array::list(groups_of_each(text, &regex, limit)?)
        };
        #[collated] "regexp_replace"(text: Text, pattern: Text, new: Text) -> Text =
            replace(call, [text, pattern, new], 1, None, "")?;
        #[collated] "regexp_replace"(text: Text, pattern: Text, new: Text, flags: Text) -> Text =
            replace(call, [text, pattern, new], 1, None, flags)?;
        #[collated] "regexp_replace"(text: Text, pattern: Text, new: Text, start: Int4) -> Text =
            replace(call, [text, pattern, new], start, None, "")?;
        #[collated] "regexp_replace"(text: Text, pattern: Text, new: Text, start: Int4, n: Int4)
            -> Text = replace(call, [text, pattern, new], start, Some(n), "")?;
        #[collated]
        "regexp_replace"(text: Text, pattern: Text, new: Text, start: Int4, n: Int4, flags: Text)
            -> Text = replace(call, [text, pattern, new], start, Some(n), flags)?;
        #[collated] "regexp_split_to_array"(text: Text, pattern: Text) -> TextArray =
            split(text, pattern, "")?;
        #[collated] "regexp_split_to_array"(text: Text, pattern: Text, flags: Text) -> TextArray =
            split(text, pattern, flags)?;
        #[collated] #[set] "regexp_split_to_table"(text: Text, pattern: Text) -> Text =
            split(text, pattern, "")?;
        #[collated] #[set] "regexp_split_to_table"(text: Text, pattern: Text, flags: Text) -> Text =
            split(text, pattern, flags)?;
    }
}

/// The character of an `ESCAPE` clause, if it has one.
fn escape_character(escape: &str) -> Result<Option<char>> {
    match escape.chars().nth(1) {
        None => Ok(escape.chars().next()),
        Some(_) => Err(SqlState::INVALID_ESCAPE_SEQUENCE.error("invalid escape string")),
    }
}

fn invalid_parameter(message: impl Into<String>) -> Error {
    SqlState::INVALID_PARAMETER_VALUE.error(message)
}

thread_local!(static COMPILED: Memo<Regex, Options> = const { Memo::new() });

/// Automata grow as they search, so they may be large, and one that was stopped may be half changed.
pub fn forget_compiled() {
    COMPILED.with(Memo::clear)
}

fn compile(pattern: &str, flags: &str) -> Result<Rc<Regex>> {
    let options = Options::default().with(flags)?;
    COMPILED.with(|compiled| compiled.get(pattern, options, || Regex::new(pattern, options)))
}

/// Also takes the flag `g`, and tells how many matches are wanted.
fn compile_global(pattern: &str, flags: &str) -> Result<(Rc<Regex>, usize)> {
    let limit = if flags.contains('g') { usize::MAX } else { 1 };
    Ok((compile(pattern, &flags.replace('g', ""))?, limit))
}

fn test(text: &str, pattern: &str, flags: &str) -> Result<bool> {
    compile(pattern, flags)?.is_match(text)
}

fn substring<'a>(text: &'a str, pattern: &str) -> Result<Option<&'a str>> {
    let regex = compile(pattern, "")?;
    let Some(span) = regex.matches(text, 0, 1)?.pop() else { return Ok(None) };
    let groups = regex.groups(text, span)?;
    Ok(*groups.get(1).unwrap_or(&groups[0]))
}

/// The pattern is converted even in rows whose text is null, unless that is a constant.
fn substring_similar(mut arguments: Vec<Scalar>, ty: &PgType) -> Result<Scalar> {
    let text = arguments.remove(0);
    if text.value() == Some(&Value::Null) {
        return Ok(text);
    }
    let convert = kernel!(|call| (pattern: Text, escape: Text) similar::to_regex(pattern, escape)?);
    let regex = Scalar::call("similar_to_escape", convert, arguments, ty.clone());
    let kernel = kernel!(|call| (text: Text, regex: Text) substring(text, regex)?);
    Ok(Scalar::call("substring", kernel, vec![text, regex], ty.clone()))
}

fn positive(number: i32) -> Result<usize> {
    let invalid = || invalid_parameter(format!("invalid value for a parameter: {number}"));
    (number > 0).then_some(number as usize).ok_or_else(invalid)
}

fn matches_from(text: &str, pattern: &str, start: i32, flags: &str) -> Result<Vec<Range<usize>>> {
    let (skipped, regex) = (positive(start)? - 1, compile(pattern, flags)?);
    regex.matches(text, search_start(text, skipped), usize::MAX)
}

/// The byte after so many characters. Past the end not even an empty match is found.
fn search_start(text: &str, skipped: usize) -> usize {
    if skipped > 0 && skipped > length(text) as usize { usize::MAX } else { offset(text, skipped) }
}

fn nth(text: &str, pattern: &str, start: i32, n: i32, flags: &str) -> Result<Option<Range<usize>>> {
    let earlier = positive(n)? - 1;
    Ok(matches_from(text, pattern, start, flags)?.into_iter().nth(earlier))
}

fn place(text: &str, pattern: &str, start: i32, n: i32) -> Result<i32> {
    Ok(nth(text, pattern, start, n, "")?.map_or(0, |span| length(&text[..span.start]) + 1))
}

/// For each match, an array of its groups, or of all of it if the pattern has none.
fn groups_of_each(text: &str, regex: &Regex, limit: usize) -> Result<Vec<Value>> {
    let array = |span| {
        let groups = regex.groups(text, span)?;
        let shown = groups.iter().skip((groups.len() > 1).into());
        let texts = shown.map(|group| group.map_or(Value::Null, |text| Value::Text(text.into())));
        Ok(Value::Array(Array::list(texts.collect())))
    };
    regex.matches(text, 0, limit)?.into_iter().map(array).collect()
}

/// Replaces the `n`th match, or all if that is 0. Without it the flags decide.
fn replace(
    call: &Call,
    [text, pattern, new]: [&str; 3],
    start: i32,
    n: Option<i32>,
    flags: &str,
) -> Result<String> {
    let skipped = positive(start)? - 1;
    let n = n.map(|n| if n == 0 { Ok(0) } else { positive(n) }).transpose()?;
    let (regex, limit) = compile_global(pattern, flags)?;
    let (passed, limit) = match n {
        None => (0, limit),
        Some(0) => (0, usize::MAX),
        Some(n) => (n - 1, n),
    };
    let (mut out, mut copied) = (String::with_capacity(text.len()), 0);
    for span in regex.matches(text, search_start(text, skipped), limit)?.into_iter().skip(passed) {
        quota::checkpoint();
        out.push_str(&text[copied..span.start]);
        copied = span.end;
        let (mut rest, mut groups) = (new, vec![]);
        while let Some((plain, escaped)) = rest.split_once('\\') {
            let (piece, length) = match escaped.bytes().next() {
                Some(digit @ b'1'..=b'9') => {
                    if groups.is_empty() {
                        groups = regex.groups(text, span.clone())?;
                    }
                    (groups.get(usize::from(digit - b'0')).copied().flatten().unwrap_or(""), 1)
                }
                Some(b'&') => (&text[span.clone()], 1),
                next => ("\\", usize::from(next == Some(b'\\'))),
            };
            out.extend([plain, piece]);
            check_size(call, out.len().saturating_sub(text.len()))?;
            rest = &escaped[length..];
        }
        out.push_str(rest);
        check_size(call, out.len().saturating_sub(text.len()))?;
    }
    Ok(out + &text[copied..])
}

/// An empty match does not split at either end, nor right after another match.
fn split(text: &str, pattern: &str, flags: &str) -> Result<Array> {
    let (mut fields, mut start, mut last_end) = (vec![], 0, 0);
    for span in compile(pattern, flags)?.matches(text, 0, usize::MAX)? {
        if span.start < text.len() && span.end > last_end {
            fields.push(&text[start..span.start]);
            start = span.end;
        }
        last_end = span.end;
    }
    Ok(text_array(fields.into_iter().chain([&text[start..]])))
}
