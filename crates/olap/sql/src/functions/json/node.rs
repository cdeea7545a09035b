//! Walks the text of JSON that is known to be valid, without building anything.

use std::borrow::Cow;

use types::text::Json;
use types::{Value, is_space};

/// The text of one value, with no space around it.
#[derive(Clone, Copy)]
pub struct Node<'a>(&'a str);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Null,
    Boolean,
    Number,
    String,
    Array,
    Object,
}

impl Kind {
    pub fn name(self) -> &'static str {
        ["null", "boolean", "number", "string", "array", "object"][self as usize]
    }
}

/// A step of a path as an index into an array.
pub fn index_of(step: &str) -> Option<i32> {
    step.trim_start_matches(is_space).parse().ok()
}

impl<'a> Node<'a> {
    pub fn new(json: &'a str) -> Node<'a> {
        Node(json.trim_ascii())
    }

    pub fn kind(self) -> Kind {
        match self.0.as_bytes().first() {
            Some(b'{') => Kind::Object,
            Some(b'[') => Kind::Array,
            Some(b'"') => Kind::String,
            Some(b't' | b'f') => Kind::Boolean,
            Some(b'n') => Kind::Null,
            _ => Kind::Number,
        }
    }

    pub fn is_scalar(self) -> bool {
        !matches!(self.kind(), Kind::Array | Kind::Object)
    }

    pub fn json(self) -> &'a str {
        self.0
    }

    /// What `->>` gives.
    pub fn text(self) -> Option<Cow<'a, str>> {
        match self.kind() {
            Kind::Null => None,
            Kind::String if self.0.bytes().fold(false, |any, it| any | (it == b'\\')) => {
                match self.0.parse() {
                    Ok(Json::String(text)) => Some(text.into()),
                    _ => None,
                }
            }
            Kind::String => self.0.get(1..self.0.len() - 1).map(Cow::from),
            _ => Some(self.0.into()),
        }
    }

    /// The elements of an array, or the keys and values of an object.
    pub fn parts(self) -> impl Iterator<Item = (Option<Node<'a>>, Node<'a>)> {
        let kind = self.kind();
        let inside = self.0.get(1..).filter(|_| !self.is_scalar());
        let mut rest = inside.unwrap_or_default();
        std::iter::from_fn(move || {
            let key = if kind == Kind::Object { Some(take(&mut rest)?) } else { None };
            Some((key, take(&mut rest)?))
        })
    }

    fn members(self, name: &str) -> impl Iterator<Item = Node<'a>> {
        // An escape is longer than what it stands for.
        let is_named = move |key: Option<Node>| {
            let key = key.filter(|key| key.0.len() >= name.len() + "\"\"".len());
            key.and_then(Node::text).is_some_and(|key| key == name)
        };
        self.parts().filter(move |(key, _)| is_named(*key)).map(|(_, value)| value)
    }

    /// Of equal keys the last counts.
    pub fn member(self, name: &str) -> Option<Node<'a>> {
        self.members(name).last()
    }

    /// The same of a `jsonb`, which has no equal keys.
    pub fn only_member(self, name: &str) -> Option<Node<'a>> {
        self.members(name).next()
    }

    /// A negative index counts from the end.
    pub fn element(self, index: i32) -> Option<Node<'a>> {
        let place = match usize::try_from(index) {
            _ if self.kind() != Kind::Array => return None,
            Ok(place) => place,
            Err(_) => self.parts().count().checked_sub(index.unsigned_abs() as usize)?,
        };
        self.parts().nth(place).map(|(_, value)| value)
    }

    /// Of equal keys the last counts in which the rest of the path is found.
    pub fn at(self, path: &[Value]) -> Option<Node<'a>> {
        quota::checkpoint();
        match (path, self.kind()) {
            ([], _) => Some(self),
            ([Value::Text(step), rest @ ..], Kind::Array) => {
                self.element(index_of(step)?)?.at(rest)
            }
            ([Value::Text(step), rest @ ..], _) => {
                self.members(step).filter_map(|v| v.at(rest)).last()
            }
            _ => None,
        }
    }
}

/// Takes the text up to the next comma, colon or closing bracket of this level, and skips that.
fn take<'a>(rest: &mut &'a str) -> Option<Node<'a>> {
    let (bytes, mut depth, mut at) = (rest.as_bytes(), 0usize, 0);
    loop {
        match bytes.get(at)? {
            b'"' => loop {
                at += 1 + quote_or_escape(bytes.get(at + 1..)?)?;
                if bytes[at] == b'"' {
                    break;
                }
                at += 1;
            },
            b',' | b':' | b']' | b'}' if depth == 0 => break,
            b'[' | b'{' => depth += 1,
            b']' | b'}' => depth -= 1,
            _ => {}
        }
        at += 1;
    }
    let node = Node::new(&rest[..at]);
    *rest = &rest[at + 1..];
    (!node.0.is_empty()).then_some(node)
}

/// Most strings end before the library's search would have begun.
#[inline]
fn quote_or_escape(bytes: &[u8]) -> Option<usize> {
    const ONES: u128 = u128::MAX / 0xff;
    if let Some(word) = bytes.first_chunk().map(|it| u128::from_le_bytes(*it)) {
        // The lowest bit that is set is in the first byte that is zero.
        let zeros = |word: u128| word.wrapping_sub(ONES) & !word & (ONES << 7);
        let found =
            zeros(word ^ (ONES * u128::from(b'"'))) | zeros(word ^ (ONES * u128::from(b'\\')));
        if found != 0 {
            return Some(found.trailing_zeros() as usize / 8);
        }
    }
    memchr::memchr2(b'"', b'\\', bytes)
}
