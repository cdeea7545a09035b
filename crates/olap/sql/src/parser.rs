//! PostgreSQL's own parser, called only on text that it is known to survive.
//!
//! It is C, so it cannot be stopped, allocates where nobody counts, and recurses without a limit.
//! It is of PostgreSQL 18, and knows some spellings that 15 rejects.

use pg_query::protobuf::{RawStmt, ScanToken, Token};
use types::{Error, Result, SqlState, Version};

/// So many are parsed in well under a second.
const TOKENS_MAX: usize = 500_000;
/// The same for finding the tokens, before it is known which marks are inside strings.
const MARKS_MAX: usize = 2_000_000;
const DEPTH_MAX: usize = 1500;

/// What finding the tokens and parsing them need at most.
const BYTES_PER_BYTE: usize = 8;
const BYTES_PER_MARK: usize = 200;
/// A node of the tree is 600 bytes, and a list has room for four, even that of a name's parts.
const BYTES_PER_CONSTANT: usize = 1500;
const BYTES_PER_TOKEN: usize = 4000;

const NEAR: &str = " at or near \"";
const UNSCANNED: &str = "(not shown)";

pub fn parse(text: &str, version: Version) -> Result<Vec<RawStmt>> {
    let too_long = || {
        SqlState::PROGRAM_LIMIT_EXCEEDED
            .error("the statement is too long: pass long lists as parameters")
    };
    if marks_in(text) > MARKS_MAX {
        return Err(too_long());
    }
    let text_bytes = text.len() * BYTES_PER_BYTE;
    let tokens = scan(text)?;
    if tokens.len() > TOKENS_MAX {
        return Err(too_long());
    }
    if version < Version::V18 {
        check_numbers(text, &tokens)?;
        check_escapes(text, &tokens)?;
    }
    if depth(&tokens) > DEPTH_MAX {
        return Err(SqlState::STATEMENT_TOO_COMPLEX.error("the statement is nested too deeply"));
    }
    let parse = || pg_query::parse(text, pg_query::ParserOptions::DEFAULT);
    let tree_bytes = tokens.into_iter().map(|token| match token.token() {
        Token::Ascii41 | Token::Ascii44 | Token::Ascii93 => 0,
        Token::Iconst | Token::Fconst | Token::Sconst | Token::Param => BYTES_PER_CONSTANT,
        _ => BYTES_PER_TOKEN,
    });
    let parsed = quota::foreign(text_bytes + tree_bytes.sum::<usize>(), parse);
    Ok(parsed.map_err(|error| syntax_error(error, false))?.protobuf.stmts)
}

/// Of a statement that has been parsed: what follows a keyword's first use.
pub fn after(statement: &str, keyword: Token) -> Option<&str> {
    let found = tokens_of(statement).into_iter().find(|it| it.token() == keyword)?;
    statement.get(found.end as usize..)
}

/// The same for its numbers and strings, as they are written.
pub fn constants(statement: &str) -> std::collections::BTreeSet<&str> {
    let tokens = tokens_of(statement).into_iter();
    let all =
        tokens.filter(|it| matches!(it.token(), Token::Iconst | Token::Fconst | Token::Sconst));
    all.filter_map(|it| statement.get(it.start as usize..it.end as usize)).collect()
}

/// The first `bytes_max` of any text, with `$N` for each constant, no comments, and single spaces.
/// Only tokens are shown, so nothing is of a text that cannot be scanned.
pub fn without_constants(whole: &str, bytes_max: usize) -> String {
    use Token::*;
    let text = &whole[..whole.floor_char_boundary(bytes_max)];
    let tokens = scan(text).or_else(|error| {
        // The cut has fallen inside a string, a name or a comment, which the error quotes.
        let open = near(&error.message).filter(|_| text.len() < whole.len());
        scan(open.and_then(|(_, open)| text.strip_suffix(open)).ok_or(error.clone())?)
    });
    let Ok(mut tokens) = tokens else { return UNSCANNED.to_owned() };
    tokens.retain(|it| !matches!(it.token(), SqlComment | CComment));
    let written = |it: &ScanToken| text.get(it.start as usize..it.end as usize).unwrap_or_default();
    let parameters = tokens.iter().filter(|it| it.token() == Param);
    let mut number = parameters
        .filter_map(|it| written(it).get(1..)?.parse::<u32>().ok())
        .max()
        .map_or(0, u64::from);
    let (mut shape, mut end) = (String::new(), 0);
    for token in &tokens {
        if token.start > std::mem::replace(&mut end, token.end) && !shape.is_empty() {
            shape.push(' ');
        }
        if matches!(token.token(), Iconst | Fconst | Sconst | Usconst | Bconst | Xconst) {
            number += 1;
            shape += &format!("${number}");
        } else {
            shape += written(token);
        }
    }
    shape.trim_end_matches([';', ' ']).to_owned()
}

/// The same for the text that a syntax error quotes.
pub fn complaint_without_constants(message: &str, bytes_max: usize) -> String {
    match near(message) {
        Some((complaint, text)) => {
            format!("{complaint}{NEAR}{}\"", without_constants(text, bytes_max))
        }
        None => message[..message.floor_char_boundary(bytes_max)].to_owned(),
    }
}

fn near(message: &str) -> Option<(&str, &str)> {
    message.strip_suffix('"')?.split_once(NEAR)
}

/// Of a statement that has been parsed: what is inside its first brackets.
pub fn bracketed(statement: &str) -> Option<&str> {
    let (inside, mut depth) = (after(statement, Token::Ascii40)?, 1);
    let closing = tokens_of(inside).into_iter().find(|it| {
        depth += i32::from(it.token() == Token::Ascii40) - i32::from(it.token() == Token::Ascii41);
        depth == 0
    })?;
    inside.get(..closing.start as usize)
}

/// The same for what comes before a last `WITH DATA` or `WITH NO DATA`.
pub fn without_data_clause(statement: &str) -> &str {
    let mut tokens = tokens_of(statement);
    tokens.retain(|it| !matches!(it.token(), Token::SqlComment | Token::CComment));
    let mut take = |word| tokens.pop_if(|last| last.token() == word);
    let with = take(Token::DataP).and_then(|_| (take(Token::No), take(Token::With)).1);
    with.and_then(|it| statement.get(..it.start as usize)).unwrap_or(statement)
}

fn tokens_of(text: &str) -> Vec<ScanToken> {
    scan(text).unwrap_or_default()
}

fn scan(text: &str) -> Result<Vec<ScanToken>> {
    let bytes = text.len() * BYTES_PER_BYTE + marks_in(text) * BYTES_PER_MARK;
    let scanned = quota::foreign(bytes, || pg_query::scan(text));
    Ok(scanned.map_err(|error| syntax_error(error, true))?.tokens)
}

/// Between two tokens there is nearly always a space or a sign.
fn marks_in(text: &str) -> usize {
    text.bytes().filter(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric()).count()
}

fn syntax_error(error: pg_query::Error, is_scanning: bool) -> Error {
    let message = match error {
        pg_query::Error::Parse(message) | pg_query::Error::Scan(message) => message,
        other => other.to_string(),
    };
    // The library does not pass on the code.
    match &message[..] {
        "invalid Unicode escape" if is_scanning => SqlState::INVALID_ESCAPE_SEQUENCE.error(message),
        it if it.starts_with("invalid byte sequence") => SqlState::NOT_IN_REPERTOIRE.error(message),
        _ => SqlState::SYNTAX_ERROR.error(message),
    }
}

/// Rejects `1_000` and `0x10`.
fn check_numbers(text: &str, tokens: &[ScanToken]) -> Result<()> {
    let numbers = tokens.iter().filter(|it| matches!(it.token(), Token::Iconst | Token::Fconst));
    let mut numbers = numbers.filter_map(|it| text.get(it.start as usize..it.end as usize));
    match numbers.find(|it| it.contains(['_', 'x', 'X', 'o', 'O', 'b', 'B'])) {
        Some(number) => Err(SqlState::SYNTAX_ERROR
            .error(format!("trailing junk after numeric literal at or near \"{number}\""))),
        None => Ok(()),
    }
}

/// Refuses `E'\v'`, which is a `v` to 15 and a vertical tab to the parser.
fn check_escapes(text: &str, tokens: &[ScanToken]) -> Result<()> {
    let strings = tokens.iter().filter(|it| it.token() == Token::Sconst);
    let strings = strings.filter_map(|it| text.get(it.start as usize..it.end as usize));
    let has_escape = |string: &str| string.split(r"\\").any(|part| part.contains(r"\v"));
    match strings.filter(|it| it.starts_with(['e', 'E'])).any(has_escape) {
        true => Err(Error::unsupported(r"the escape \v in a string")),
        false => Ok(()),
    }
}

/// What is between two brackets: a list of items, which the parser does not nest.
#[derive(Default)]
struct Level {
    is_case: bool,
    /// Set operations and joins, each of which nests all that came before it.
    chained: usize,
    deepest_item: usize,
    /// Of the item that is being read.
    operators: usize,
    deepest_bracket: usize,
    /// `BETWEEN`s that wait for their `AND`, which then ends no item.
    betweens: usize,
}

impl Level {
    fn end_item(&mut self) {
        self.deepest_item = self.depth() - self.chained;
        (self.operators, self.deepest_bracket, self.betweens) = (0, 0, 0);
    }

    fn depth(&self) -> usize {
        self.chained + self.deepest_item.max(self.operators + self.deepest_bracket)
    }
}

/// The parse tree is no deeper than a small multiple of this.
fn depth(tokens: &[ScanToken]) -> usize {
    use Token as T;
    let (mut level, mut outer) = (Level::default(), vec![]);
    let close = |level: &mut Level, outer: &mut Vec<Level>| {
        let inside = std::mem::replace(level, outer.pop().unwrap_or_default());
        level.deepest_bracket = level.deepest_bracket.max(inside.depth() + 1);
        inside.is_case
    };
    let mut is_name = false;
    for token in
        tokens.iter().map(ScanToken::token).filter(|it| !matches!(it, T::SqlComment | T::CComment))
    {
        match token {
            _ if is_name && token != T::Ascii40 => {}
            T::Ascii40 | T::Ascii91 | T::Case => outer.push(std::mem::replace(
                &mut level,
                Level { is_case: token == T::Case, ..Level::default() },
            )),
            // `CASE` and `END` can name a result column too, and then match nothing.
            T::Ascii41 | T::Ascii93 => while close(&mut level, &mut outer) {},
            T::EndP if level.is_case => _ = close(&mut level, &mut outer),
            T::Between => {
                (level.operators, level.betweens) = (level.operators + 1, level.betweens + 1)
            }
            T::And if level.betweens > 0 => level.betweens -= 1,
            T::Ascii44 | T::And | T::Or | T::When => level.end_item(),
            T::Ascii59 => level = Level { deepest_item: level.depth(), ..Level::default() },
            T::Union | T::Intersect | T::Except | T::Join => {
                level.end_item();
                level.chained += 1;
            }
            T::Ident | T::Iconst | T::Fconst | T::Sconst | T::Param | T::Ascii46 => {}
            _ => level.operators += 1,
        }
        is_name = token == T::Ascii46;
    }
    outer.iter().chain([&level]).map(|level| level.depth() + 1).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cut_shows_a_constant() {
        let text = r#"SELECT "a b", 'zz''zz', E'z\'z', $q$zz$q$, U&'zz', 777.77 /* zz /* zz */ zz */ FROM t -- zz"#;
        for bytes_max in 0..=text.len() {
            let shown = without_constants(text, bytes_max);
            assert!(!shown.contains(['z', '7']), "{shown}");
        }
        assert_eq!(without_constants(text, 21), r#"SELECT "a b","#);
        assert_eq!(without_constants(text, 1000), r#"SELECT "a b", $1, $2, $3, $4, $5 FROM t"#);
    }

    #[test]
    fn a_text_that_cannot_be_scanned_is_not_shown() {
        let text = "CREATE ROLE r PASSWORD 'it's zz";
        assert_eq!(without_constants(&format!("{text}'"), 1000), UNSCANNED);
        let error = parse("CREATE ROLE r PASSWORD 'zz", Version::V18).unwrap_err();
        let shown = complaint_without_constants(&error.message, 1000);
        assert_eq!(shown, r#"unterminated quoted string at or near "(not shown)""#);
    }
}
