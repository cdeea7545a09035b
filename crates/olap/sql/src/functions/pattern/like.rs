//! `LIKE` and `ILIKE`.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Scalar as Constant};
use datafusion::arrow::compute;
use memchr::memmem::Finder;
use types::{Error, PgType, Result, Value};

use super::escape_character;
use crate::functions::{Call, Declared, Function, Table, collation, functions, kernel};
use crate::plan::{Collated, Scalar};

/// Arrow makes a regular expression of some patterns, and limits its size.
const ARROW_PATTERN_BYTES_MAX: usize = 200;

pub fn register(table: &mut Table) {
    for subject in [PgType::Text, PgType::Bpchar(None), PgType::Name] {
        let parameters = [subject, PgType::Text].map(Declared::Exact).to_vec();
        let operator =
            |to| Function::expanding(parameters.clone(), Declared::Exact(PgType::Bool), to);
        table.add(&["~~"], operator(|operands, _| Ok(like(is_simple(&operands[1]), operands))));
        table.add(
            &["!~~"],
            operator(|operands, _| Ok(like(is_simple(&operands[1]), operands).negated())),
        );
        table.add(&["~~*"], operator(|operands, _| ilike(operands)));
        table.add(&["!~~*"], operator(|operands, _| Ok(ilike(operands)?.negated())));
    }
    functions! { table, call;
        "~~"(bytes: Bytea, pattern: Bytea) -> Bool = matches(&latin1(bytes), &latin1(pattern))?;
        "!~~"(bytes: Bytea, pattern: Bytea) -> Bool = !matches(&latin1(bytes), &latin1(pattern))?;
        "like_escape"(pattern: Text, escape: Text) -> Text = with_backslash(pattern, escape)?;
    }
}

/// Whether it is a constant that Arrow can match, and that cannot be malformed.
fn is_simple(pattern: &Scalar) -> bool {
    matches!(pattern.value(), Some(Value::Text(it)) if !it.contains('\\') && it.len() <= ARROW_PATTERN_BYTES_MAX)
}

fn like(is_simple: bool, operands: Vec<Scalar>) -> Scalar {
    if is_simple {
        return Scalar::total("like", like_constant, operands, PgType::Bool);
    }
    let kernel = kernel!(|call| (text: Text, pattern: Text) matches(text, pattern)?);
    Scalar::call("like", kernel, operands, PgType::Bool)
}

fn like_constant(call: &Call) -> Result<ArrayRef> {
    let [texts, pattern] = [0, 1].map(|at| &call.arguments[at]);
    if texts.len() != call.rows || pattern.is_empty() {
        return kernel!(|call| (text: Text, pattern: Text) matches(text, pattern)?)(call);
    }
    let inside =
        pattern.as_string_view().value(0).strip_prefix('%').and_then(|it| it.strip_suffix('%'));
    if let Some(words) = inside.filter(|it| it.contains('%') && !it.contains('_')) {
        let words = Vec::from_iter(words.split('%').map(Finder::new));
        let has_them_in_turn = |text: &str| {
            quota::checkpoint();
            let after = |at, word: &Finder| {
                Some(at + word.find(&text.as_bytes()[at..])? + word.needle().len())
            };
            words.iter().try_fold(0, after).is_some()
        };
        return Ok(Arc::new(BooleanArray::from_unary(texts.as_string_view(), has_them_in_turn)));
    }
    Ok(Arc::new(
        compute::like(texts, &Constant::new(pattern.slice(0, 1))).map_err(Error::internal)?,
    ))
}

fn ilike(operands: Vec<Scalar>) -> Result<Scalar> {
    let (is_simple, collated) = (is_simple(&operands[1]), Collated::of(&operands));
    let lowered =
        operands.into_iter().map(|it| collation::lower(it.collate(collated.clone(), false)));
    Ok(like(is_simple, lowered.collect::<Result<_>>()?))
}

fn latin1(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// On a mismatch only the last `%` need take one more character: the earlier ones cannot help.
fn matches(text: &str, pattern: &str) -> Result<bool> {
    if pattern.bytes().rev().take_while(|byte| *byte == b'\\').count() % 2 == 1 {
        // PostgreSQL fails only if its search gets that far.
        return Err(Error::unsupported("a LIKE pattern that ends with its escape character"));
    }
    let (mut text, mut pattern, mut retry) = (text.chars(), pattern.chars(), None);
    loop {
        let agrees = match pattern.next() {
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some('\\') => text.next() == pattern.next(),
            None if text.as_str().is_empty() => return Ok(true),
            wanted => text.next() == wanted,
        };
        if !agrees {
            quota::checkpoint();
            let Some((from, after)) = &mut retry else { return Ok(false) };
            if from.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (from.clone(), after.clone());
        }
    }
}

/// The same pattern with the backslash as its escape character.
fn with_backslash(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut out) = (escape_character(escape)?, String::new());
    let mut characters = pattern.chars();
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => {
                out.extend(std::iter::once('\\').chain(characters.next()))
            }
            '\\' => out.push_str("\\\\"),
            _ => out.push(character),
        }
    }
    Ok(out)
}
