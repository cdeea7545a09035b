//! Values that stay in PostgreSQL's own bytes, in the middle of a column of decoded ones.
//!
//! A value is *withheld* if decoding it would make far more than it stores, or if it is malformed.
//! Only types of variable length can be either, and their columns hold text or bytes. So a withheld
//! value is a text with a mark in front, which the tail, merging and digests carry like any other.
//! A query's scan decodes it, and only that query pays, or fails.

use arrow_array::Array;
use arrow_array::cast::AsArray;
use pgformat::toast::Datum;

use crate::text;

/// No decoded value begins with this: one that would is withheld.
pub(super) const MARK: &str = "\0tidemark withheld\0";

const PLAIN: &str = "\\stored ";
const COMPRESSED: &str = "\\compressed ";
const MISSING: &str = "\\default";

/// What stands for a value. It has no mark, and begins with a backslash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withheld<'a>(&'a str);

/// What a withheld value is decoded from.
pub enum Source {
    Plain(Vec<u8>),
    Compressed(Vec<u8>),
    /// The row is older than its column, whose missing value it has.
    Missing,
}

impl<'a> Withheld<'a> {
    /// `None` unless the text is one that [`Withheld::text`] gives.
    pub fn from_text(text: &'a str) -> Option<Withheld<'a>> {
        let is_one = text == MISSING || text.starts_with(PLAIN) || text.starts_with(COMPRESSED);
        is_one.then_some(Withheld(text))
    }

    pub fn text(self) -> &'a str {
        self.0
    }

    /// As a column holds it.
    pub fn marked(self) -> String {
        [MARK, self.0].concat()
    }

    pub fn is_missing_value(self) -> bool {
        self.0 == MISSING
    }

    pub fn source(self) -> crate::Result<Source> {
        Ok(match (self.0.strip_prefix(PLAIN), self.0.strip_prefix(COMPRESSED)) {
            (Some(digits), _) => Source::Plain(text::parse_hex(digits)?),
            (_, Some(digits)) => Source::Compressed(text::parse_hex(digits)?),
            _ => Source::Missing,
        })
    }

    /// The value in this row, if it is withheld.
    pub fn at(column: &'a dyn Array, row: usize) -> Option<Withheld<'a>> {
        let bytes = match column.as_string_view_opt() {
            Some(texts) => texts.value(row).as_bytes(),
            None => column.as_binary_view_opt()?.value(row),
        };
        let rest = bytes.strip_prefix(MARK.as_bytes()).filter(|_| column.is_valid(row))?;
        str::from_utf8(rest).ok().map(Withheld)
    }

    /// The rows whose values are withheld. A view has its value's first four bytes, so a column
    /// without any costs one pass over the views.
    pub fn rows(column: &dyn Array) -> Vec<usize> {
        let texts = column.as_string_view_opt().map(|it| it.views());
        let views = texts.or(column.as_binary_view_opt().map(|it| it.views()));
        let views = views.map_or(&[][..], |views| views);
        let prefix = u32::from_le_bytes(*MARK.as_bytes().first_chunk().expect("it is longer"));
        let may_be = |view: &u128| (view >> 32) as u32 == prefix;
        if !views.iter().fold(false, |any, view| any | may_be(view)) {
            return Vec::new();
        }
        let is_withheld =
            |row: &usize| may_be(&views[*row]) && Withheld::at(column, *row).is_some();
        (0..views.len()).filter(is_withheld).collect()
    }
}

/// What a column holds in place of this value. `None` is the column's missing value.
pub(super) fn marked(datum: Option<Datum>) -> String {
    let (kind, bytes) = match datum {
        Some(Datum::Plain(contents)) => (PLAIN, contents),
        Some(Datum::Compressed(stored)) => (COMPRESSED, stored),
        _ => (MISSING, &[][..]),
    };
    let mut out = String::with_capacity(MARK.len() + kind.len() + 2 * bytes.len());
    out.extend([MARK, kind]);
    text::print_hex(bytes, &mut out);
    out
}
