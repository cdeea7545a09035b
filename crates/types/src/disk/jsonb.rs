//! Prints a stored `jsonb`.
//!
//! A container is a header, an entry for each child, and the children's bytes. An object's keys all
//! come before its values. Documents nest many thousands deep, so this keeps its own stack.

use pgformat::heap::Malformed;
use pgformat::record::Reader;
use pgformat::toast::Datum;

use super::{Result, check_length, numeric, utf8};

/// Of a header, the count. Of an entry, the child's length or the offset of its end.
const NUMBER: u32 = 0x0FFF_FFFF;
const IS_SCALAR: u32 = 1 << 28;
const IS_OBJECT: u32 = 1 << 29;
const HAS_END_OFFSET: u32 = 1 << 31;

const MISPLACED: Malformed = Malformed("a part of a jsonb lies outside it");

pub fn print(bytes: &[u8]) -> Result<String> {
    let mut out = String::with_capacity(bytes.len());
    let mut open = vec![Container::open(bytes, &mut out)?];
    while let Some(container) = open.last_mut() {
        if container.values.entries.is_empty() {
            out.push_str(container.closing);
            open.pop();
            continue;
        }
        out.push_str(std::mem::replace(&mut container.separator, ", "));
        if let Some(Child::String(key)) = container.keys.next()? {
            print_string(utf8(key)?, &mut out);
            out.push_str(": ");
        }
        match container.values.next()?.ok_or(MISPLACED)? {
            Child::String(text) => print_string(utf8(text)?, &mut out),
            Child::Word(word) => out.push_str(word),
            Child::Container(bytes) => open.push(Container::open(bytes, &mut out)?),
            Child::Number(bytes) => {
                let contents = Datum::read(&mut Reader::new(bytes))?.inline()?;
                out.push_str(&numeric(&contents)?.to_string());
            }
        }
        check_length(&out)?;
    }
    Ok(out)
}

struct Container<'a> {
    keys: Children<'a>,
    values: Children<'a>,
    separator: &'static str,
    closing: &'static str,
}

impl<'a> Container<'a> {
    fn open(bytes: &'a [u8], out: &mut String) -> Result<Container<'a>> {
        let mut reader = Reader::new(bytes);
        let header = reader.u32()?;
        let entries_bytes = (header & NUMBER) as usize * 4;
        let (opening, closing) = match (header & IS_OBJECT, header & IS_SCALAR) {
            (0, 0) => ("[", "]"),
            (0, _) => ("", ""),
            _ => ("{", "}"),
        };
        out.push_str(opening);
        let key_entries = reader.take(if header & IS_OBJECT == 0 { 0 } else { entries_bytes })?;
        let value_entries = reader.take(entries_bytes)?;
        let keys = Children { entries: Reader::new(key_entries), bytes: reader.rest(), offset: 0 };
        let mut values = keys.clone();
        while values.next()?.is_some() {}
        values.entries = Reader::new(value_entries);
        Ok(Container { keys, values, separator: "", closing })
    }
}

#[derive(Clone)]
struct Children<'a> {
    entries: Reader<'a>,
    bytes: &'a [u8],
    offset: usize,
}

enum Child<'a> {
    String(&'a [u8]),
    Number(&'a [u8]),
    Word(&'static str),
    Container(&'a [u8]),
}

impl<'a> Children<'a> {
    fn next(&mut self) -> Result<Option<Child<'a>>> {
        let Ok(entry) = self.entries.u32() else { return Ok(None) };
        let (start, number) = (self.offset, (entry & NUMBER) as usize);
        self.offset = if entry & HAS_END_OFFSET == 0 { start + number } else { number };
        let from = |start| self.bytes.get(start..self.offset).ok_or(MISPLACED);
        Ok(Some(match entry >> 28 & 7 {
            0 => Child::String(from(start)?),
            1 => Child::Number(from(start.next_multiple_of(4))?),
            2 => Child::Word("false"),
            3 => Child::Word("true"),
            4 => Child::Word("null"),
            _ => Child::Container(from(start.next_multiple_of(4))?),
        }))
    }
}

fn print_string(text: &str, out: &mut String) {
    out.push('"');
    for character in text.chars() {
        match character {
            '"' | '\\' => out.extend(['\\', character]),
            '\u{8}' => out.push_str("\\b"),
            '\u{c}' => out.push_str("\\f"),
            '\n' => out.push_str("\\n"),
            '\r' => out.push_str("\\r"),
            '\t' => out.push_str("\\t"),
            ..' ' => out.push_str(&format!("\\u{:04x}", u32::from(character))),
            _ => out.push(character),
        }
    }
    out.push('"');
}
