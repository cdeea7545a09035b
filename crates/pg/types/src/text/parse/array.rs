//! Array literals: `{{1,2},{3,NULL}}`, with bounds in front if some do not start at 1.

use super::Scanner;
use crate::{Array, Dimension, Error, Result, SqlState, Value, is_space};

const DIMENSIONS_MAX: usize = 6;

pub fn parse(text: &str, element: impl Fn(&str) -> Result<Value>) -> Result<Array> {
    let malformed = || SqlState::INVALID_TEXT.error(format!("malformed array literal: \"{text}\""));
    let mut scanner = Scanner(text);
    let declared = read_bounds(&mut scanner).ok_or_else(malformed)?;
    let mut reader = Reader { scanner, lengths: Vec::new(), texts: Vec::new(), is_ragged: false };
    let is_read = reader.read_braces(0).is_some();
    if reader.is_ragged {
        // What PostgreSQL makes of these depends on its version.
        return Err(Error::unsupported(format!("the uneven or deep array \"{text}\"")));
    }
    if !is_read || !reader.scanner.0.chars().all(is_space) {
        return Err(malformed());
    }

    let found = reader.lengths.iter().flatten().map(|&length| Dimension { length, lower_bound: 1 });
    let found: Vec<_> = found.filter(|_| !reader.texts.is_empty()).collect();
    let lengths = |dimensions: &[Dimension]| Vec::from_iter(dimensions.iter().map(|it| it.length));
    if !declared.is_empty() && lengths(&declared) != lengths(&found) {
        return Err(malformed());
    }
    let value = |text: &Option<String>| text.as_deref().map_or(Ok(Value::Null), &element);
    Ok(Array {
        dimensions: if declared.is_empty() { found } else { declared },
        elements: reader.texts.iter().map(value).collect::<Result<_>>()?,
    })
}

/// `[0:1][2]=`, or nothing.
fn read_bounds(scanner: &mut Scanner) -> Option<Vec<Dimension>> {
    let bound = |scanner: &mut Scanner| i32::try_from(scanner.sign() * scanner.number()?).ok();
    let mut dimensions = Vec::new();
    scanner.skip_spaces();
    while scanner.eat('[') {
        let first = bound(scanner)?;
        let (lower_bound, upper) =
            if scanner.eat(':') { (first, bound(scanner)?) } else { (1, first) };
        scanner.eat(']').then_some(())?;
        dimensions.push(Dimension {
            length: upper.checked_sub(lower_bound)?.checked_add(1)?,
            lower_bound,
        });
        scanner.skip_spaces();
    }
    (dimensions.is_empty() || scanner.eat('=')).then_some(dimensions)
}

struct Reader<'a> {
    scanner: Scanner<'a>,
    /// Of each depth, once a pair of braces there has been closed.
    lengths: Vec<Option<i32>>,
    texts: Vec<Option<String>>,
    is_ragged: bool,
}

impl Reader<'_> {
    fn read_braces(&mut self, depth: usize) -> Option<()> {
        self.scanner.skip_spaces();
        self.scanner.eat('{').then_some(())?;
        if depth == self.lengths.len() {
            self.require(self.texts.is_empty() && depth < DIMENSIONS_MAX)?;
            self.lengths.push(None);
        }
        self.scanner.skip_spaces();
        let is_nested = self.scanner.peek() == Some('{');
        let mut length = 0;
        while !self.scanner.eat('}') {
            (length == 0 || self.scanner.eat(',')).then_some(())?;
            if is_nested {
                self.read_braces(depth + 1)?;
            } else {
                self.require(depth + 1 == self.lengths.len())?;
                let text = self.read_element()?;
                self.texts.push(text);
            }
            length += 1;
            self.scanner.skip_spaces();
        }
        self.require(length > 0 || depth == 0)?;
        (*self.lengths[depth].get_or_insert(length) == length).then_some(())
    }

    fn require(&mut self, is_even: bool) -> Option<()> {
        self.is_ragged |= !is_even;
        is_even.then_some(())
    }

    /// The inner `None` is a null.
    fn read_element(&mut self) -> Option<Option<String>> {
        let scanner = &mut self.scanner;
        scanner.skip_spaces();
        let is_quoted = scanner.eat('"');
        // Bare spaces at the end do not count.
        let (mut text, mut kept, mut is_bare) = (String::new(), 0, !is_quoted);
        while is_quoted || !matches!(scanner.peek()?, ',' | '}') {
            match scanner.next()? {
                '"' if is_quoted => return Some(Some(text)),
                '"' | '{' if !is_quoted => return None,
                '\\' => {
                    text.push(scanner.next()?);
                    (kept, is_bare) = (text.len(), false);
                }
                character => {
                    text.push(character);
                    kept = if is_space(character) { kept } else { text.len() };
                }
            }
        }
        text.truncate(kept);
        (kept > 0)
            .then(|| Some(text).filter(|text| !(is_bare && text.eq_ignore_ascii_case("null"))))
    }
}
