//! Prints a stored `jsonb`, and stores a printed one.
//!
//! A container is a header, an entry for each child, and the children's bytes. An object's keys all
//! come before its values. Documents nest many thousands deep, so printing keeps its own stack.

use pgformat::heap::Malformed;
use pgformat::record::Reader;
use pgformat::toast::Datum;

use super::{Meter, Result, encode, numeric, utf8};
use crate::text::Json;

/// Of a header, the count. Of an entry, the child's length or the offset of its end.
const NUMBER: u32 = 0x0FFF_FFFF;
const IS_SCALAR: u32 = 1 << 28;
const IS_OBJECT: u32 = 1 << 29;
const IS_ARRAY: u32 = 1 << 30;
const HAS_END_OFFSET: u32 = 1 << 31;
/// One entry in so many has the offset of its end.
const END_OFFSET_STRIDE: usize = 32;

// The kinds of entry.
const KIND_SHIFT: u32 = 28;
const STRING: u32 = 0;
const NUMERIC: u32 = 1;
const FALSE: u32 = 2;
const TRUE: u32 = 3;
const NULL: u32 = 4;
const CONTAINER: u32 = 5;

/// About what is printed around a child, or for one that is a word.
const PUNCTUATION_BYTES: usize = 8;

const MISPLACED: Malformed = Malformed("a part of a jsonb lies outside it");

pub fn print(bytes: &[u8], meter: &mut Meter) -> Result<String> {
    let mut out = String::with_capacity(bytes.len());
    let mut open = vec![Container::open(bytes, &mut out)?];
    while let Some(container) = open.last_mut() {
        if container.values.entries.is_empty() {
            out.push_str(container.closing);
            open.pop();
            continue;
        }
        // Entries can overlap only in a malformed document, but then without limit.
        meter.hold(PUNCTUATION_BYTES)?;
        out.push_str(std::mem::replace(&mut container.separator, ", "));
        if let Some(Child::String(key)) = container.keys.next()? {
            print_string(utf8(key)?, meter, &mut out)?;
            out.push_str(": ");
        }
        match container.values.next()?.ok_or(MISPLACED)? {
            Child::String(text) => print_string(utf8(text)?, meter, &mut out)?,
            Child::Word(word) => out.push_str(word),
            Child::Container(bytes) => open.push(Container::open(bytes, &mut out)?),
            Child::Number(bytes) => {
                let contents = super::contents(Datum::read(&mut Reader::new(bytes))?, meter)?;
                out.push_str(&numeric(&contents, meter)?.to_string());
            }
        }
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
        Ok(Some(match entry >> KIND_SHIFT & 7 {
            STRING => Child::String(from(start)?),
            NUMERIC => Child::Number(from(start.next_multiple_of(4))?),
            FALSE => Child::Word("false"),
            TRUE => Child::Word("true"),
            NULL => Child::Word("null"),
            _ => Child::Container(from(start.next_multiple_of(4))?),
        }))
    }
}

fn print_string(text: &str, meter: &mut Meter, out: &mut String) -> Result<()> {
    let escapes = text.bytes().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count();
    meter.hold(text.len())?;
    meter.spend(escapes * "u0000".len())?;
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
    Ok(())
}

/// `out` must be empty, because what is inside a document is aligned from its start.
pub fn store(text: &str, out: &mut Vec<u8>) -> Option<()> {
    match &text.parse().ok()? {
        nested @ (Json::Array(_) | Json::Object(_)) => store_child(nested, out),
        scalar => store_container(IS_ARRAY | IS_SCALAR | 1, [], [scalar], out),
    };
    Some(())
}

/// Returns the kind of its entry.
fn store_child(child: &Json, out: &mut Vec<u8>) -> u32 {
    match child {
        Json::Null => NULL,
        Json::Bool(false) => FALSE,
        Json::Bool(true) => TRUE,
        Json::String(text) => {
            out.extend_from_slice(text.as_bytes());
            STRING
        }
        Json::Number(number) => {
            let mut contents = Vec::new();
            encode::numeric(number, &mut contents);
            out.resize(out.len().next_multiple_of(4), 0);
            Datum::Plain(&contents).write_long(out);
            NUMERIC
        }
        Json::Array(elements) => {
            store_container(IS_ARRAY | elements.len() as u32, [], elements, out)
        }
        Json::Object(members) => {
            let (keys, values) = (members.iter().map(|it| &*it.0), members.iter().map(|it| &it.1));
            store_container(IS_OBJECT | members.len() as u32, keys, values, out)
        }
    }
}

fn store_container<'a>(
    header: u32,
    keys: impl IntoIterator<Item = &'a str>,
    values: impl IntoIterator<Item = &'a Json>,
    out: &mut Vec<u8>,
) -> u32 {
    out.resize(out.len().next_multiple_of(4), 0);
    out.extend(header.to_le_bytes());
    let entries = out.len();
    let children =
        entries + (header & NUMBER) as usize * if header & IS_OBJECT == 0 { 4 } else { 8 };
    out.resize(children, 0);

    let (mut index, mut start) = (0, children);
    let mut end_child = |kind: u32, out: &mut Vec<u8>| {
        let number = match index % END_OFFSET_STRIDE {
            0 => (out.len() - children) as u32 | HAS_END_OFFSET,
            _ => (out.len() - start) as u32,
        };
        out[entries + 4 * index..][..4]
            .copy_from_slice(&(kind << KIND_SHIFT | number).to_le_bytes());
        (index, start) = (index + 1, out.len());
    };
    for key in keys {
        out.extend_from_slice(key.as_bytes());
        end_child(STRING, out);
    }
    for value in values {
        end_child(store_child(value, out), out);
    }
    CONTAINER
}
