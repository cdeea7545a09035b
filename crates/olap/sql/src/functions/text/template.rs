//! Text made of values of any type: `concat`, `format` and the quoting functions.

use datafusion::arrow::array::ArrayRef;
use pg_query::protobuf::KeywordKind;
use types::{Error, PgType, Result, SqlState, Value, text};

use super::check_size;
use crate::functions::{Call, Declared, Function, Table, cast, functions};
use crate::plan::Scalar;
use crate::session::Circumstances;

const TEXT: Declared = Declared::Exact(PgType::Text);

pub fn register(table: &mut Table) {
    functions! { table, call;
        #[total] "quote_ident"(name: Text) -> Text = quote_identifier(call.session, name);
        #[total] "quote_literal"(text: Text) -> Text = quote_literal(Some(text));
    }
    let quote_nullable = |call: &Call| printed(call, |all| Ok(Some(quote_literal(all[0]))));
    table.add(&["quote_nullable"], Function::new(vec![TEXT], TEXT, quote_nullable));
    let of_any = |expansion| Function::expanding(vec![Declared::Any], TEXT, expansion);
    table.add(
        &["quote_literal"],
        of_any(|values, _| {
            quoted(
                values,
                |call| printed(call, |all| Ok(all[0].is_some().then(|| quote_literal(all[0])))),
                "quote_literal",
            )
        }),
    );
    table.add(
        &["quote_nullable"],
        of_any(|values, _| {
            quoted(
                values,
                |call| printed(call, |all| Ok(Some(quote_literal(all[0])))),
                "quote_nullable",
            )
        }),
    );

    let variadic = |parameters, kernel| Function::new(parameters, TEXT, kernel).variadic();
    table.add(&["concat"], variadic(vec![Declared::Any], concat));
    table.add(&["concat_ws"], variadic(vec![TEXT, Declared::Any], concat_with_separator));
    table.add(&["format"], variadic(vec![TEXT, Declared::Any], format));
    table.add(&["format"], Function::new(vec![TEXT], TEXT, format));
}

fn quoted(
    mut values: Vec<Scalar>,
    kernel: crate::functions::Kernel,
    name: &'static str,
) -> Result<Scalar> {
    let text = cast::convert(values.remove(0), &PgType::Text)?;
    Ok(Scalar::total(name, kernel, vec![text], PgType::Text))
}

/// Runs a function of the arguments as they print.
fn printed(
    call: &Call,
    body: impl Fn(&[Option<&str>]) -> Result<Option<String>>,
) -> Result<ArrayRef> {
    call.each_row(|values| {
        let texts = values.into_iter().zip(call.types).map(|(value, ty)| match value {
            Value::Null => Ok(None),
            value => text::to_string(&value, ty, call.session.zone).map(Some),
        });
        let texts = texts.collect::<Result<Vec<_>>>()?;
        let result = body(&texts.iter().map(Option::as_deref).collect::<Vec<_>>())?;
        Ok(result.map_or(Value::Null, Value::Text))
    })
}

fn concat(call: &Call) -> Result<ArrayRef> {
    printed(call, |texts| Ok(Some(texts.iter().flatten().copied().collect())))
}

fn concat_with_separator(call: &Call) -> Result<ArrayRef> {
    printed(call, |texts| {
        let present: Vec<&str> = texts[1..].iter().flatten().copied().collect();
        Ok(texts[0].map(|separator| present.join(separator)))
    })
}

pub fn quote_identifier(session: Circumstances, name: &str) -> String {
    let is_plain = name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'));
    if is_plain && !is_keyword(session, name) {
        name.to_owned()
    } else {
        format!("\"{}\"", name.replace('"', "\"\""))
    }
}

fn is_keyword(session: Circumstances, word: &str) -> bool {
    // The parser is that of 18, which reserves these too.
    if !session.is_18()
        && (word.starts_with("json") || matches!(word, "merge_action" | "system_user"))
    {
        return false;
    }
    let kind = pg_query::scan(word).ok().and_then(|scan| Some(scan.tokens.first()?.keyword_kind()));
    !matches!(kind, None | Some(KeywordKind::NoKeyword | KeywordKind::UnreservedKeyword))
}

fn quote_literal(text: Option<&str>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', "\\\\"))
}

fn format(call: &Call) -> Result<ArrayRef> {
    printed(call, |texts| {
        let fill = |rest| Template { call, rest, arguments: texts, next: 1 }.fill();
        texts[0].map(fill).transpose()
    })
}

struct Template<'a> {
    call: &'a Call<'a>,
    rest: &'a str,
    /// The first is the template itself.
    arguments: &'a [Option<&'a str>],
    next: usize,
}

fn invalid(message: &str) -> Error {
    SqlState::INVALID_PARAMETER_VALUE.error(message)
}

impl Template<'_> {
    fn fill(mut self) -> Result<String> {
        let mut out = String::new();
        while let Some((plain, rest)) = self.rest.split_once('%') {
            out.push_str(plain);
            self.rest = rest;
            if self.eat('%') { out.push('%') } else { out.push_str(&self.field()?) }
        }
        Ok(out + self.rest)
    }

    /// `[position$][-][width]type`
    fn field(&mut self) -> Result<String> {
        let (mut position, mut flush_left) = (None, false);
        let width = match self.number()? {
            Some(number) if !self.eat('$') => number,
            Some(0) => return Err(invalid("arguments of format() are numbered from 1")),
            number => {
                position = number;
                while self.eat('-') {
                    flush_left = true;
                }
                if self.rest.starts_with('*') {
                    return Err(Error::unsupported("a width that is an argument of format()"));
                }
                self.number()?.unwrap_or(0)
            }
        };
        let kind = ['s', 'I', 'L'].into_iter().find(|kind| self.eat(*kind));
        let kind = kind.ok_or_else(|| invalid("unrecognized format() type specifier"))?;
        let position = position.unwrap_or(self.next);
        self.next = position + 1;
        let argument = self.arguments.get(position);
        let text = match (kind, *argument.ok_or_else(|| invalid("too few arguments for format()"))?)
        {
            ('s', text) => text.unwrap_or("").to_owned(),
            ('L', text) => quote_literal(text),
            (_, Some(name)) => quote_identifier(self.call.session, name),
            (_, None) => {
                let message = "null values cannot be formatted as an SQL identifier";
                return Err(SqlState::NULL_NOT_ALLOWED.error(message));
            }
        };
        check_size(self.call, width)?;
        let padding = " ".repeat(width.saturating_sub(text.chars().count()));
        Ok(if flush_left { text + &padding } else { padding + &text })
    }

    fn eat(&mut self, symbol: char) -> bool {
        self.rest.strip_prefix(symbol).map(|rest| self.rest = rest).is_some()
    }

    fn number(&mut self) -> Result<Option<usize>> {
        let count = self.rest.bytes().take_while(u8::is_ascii_digit).count();
        let (digits, rest) = self.rest.split_at(count);
        self.rest = rest;
        let number = (count > 0).then(|| digits.parse::<i32>().map(|number| number as usize));
        number.transpose().map_err(|_| SqlState::OUT_OF_RANGE.error("number is out of range"))
    }
}
