//! Reads a catalog's columns by their names, from the first to the last.
//!
//! Users decide how long a value is, and a few bytes of it may be compressed from a gigabyte. So none
//! is unpacked here unless it says that it is short.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use super::columns::{self, Column};
use crate::Version;
use crate::heap::{Array, Attributes, Layout, Malformed, Tuple};
use crate::record::Reader;
use crate::relation::Oid;
use crate::toast::{Datum, Pointer};

const NAME_BYTES: usize = 64;
/// Of a locale's name, or a password's verifier.
const TEXT_BYTES_MAX: usize = 512;
/// An access control list of 87,000 items.
const ARRAY_BYTES_MAX: usize = 1 << 20;
const VARIABLE: Layout = Layout::new(-1, b'i');

/// An item of an access control list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// `None` for everyone.
    pub role: Option<Oid>,
    privileges: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Privilege {
    Select = 1 << 1,
    Execute = 1 << 7,
    Usage = 1 << 8,
    Temporary = 1 << 10,
    Connect = 1 << 11,
}

impl Grant {
    pub fn new(role: Option<Oid>, privilege: Privilege) -> Grant {
        Grant { role, privileges: privilege as u32 }
    }

    pub fn includes(self, privilege: Privilege) -> bool {
        self.privileges & privilege as u32 != 0
    }
}

/// A value as its row has it.
#[derive(PartialEq)]
pub enum Packed {
    Plain(Box<[u8]>),
    Compressed(Box<[u8]>),
    External(Box<Pointer>),
}

impl Packed {
    pub fn datum(&self) -> Datum<'_> {
        match self {
            Packed::Plain(contents) => Datum::Plain(contents),
            Packed::Compressed(stored) => Datum::Compressed(stored),
            Packed::External(pointer) => Datum::External(**pointer),
        }
    }

    pub fn plain_bytes(&self) -> usize {
        self.datum().plain_bytes()
    }

    /// Of the contents of a `text[]`.
    pub fn texts(contents: &[u8]) -> Result<Vec<String>, Malformed> {
        elements(contents, VARIABLE, |element| Ok(String::from_utf8_lossy(element).into_owned()))
    }

    /// Of the contents of an `anyarray` that has one.
    pub fn only_element(contents: &[u8], layout: Layout) -> Result<Option<Vec<u8>>, Malformed> {
        let element = Array::parse(contents)?.elements.read(layout)?;
        Ok(element.map(Datum::inline).transpose()?.map(Cow::into_owned))
    }
}

pub(super) struct TooLong;

/// `None` for a null.
type Short<T> = Result<Option<T>, TooLong>;

/// Gives the contents of a value that is out of line.
pub type Fetch<'a, E> = dyn FnMut(Pointer) -> Result<Vec<u8>, E> + 'a;

pub struct Row<'a, E> {
    pub(super) xmin: u32,
    pub(super) version: Version,
    /// Those that have not been read or passed over.
    columns: &'static [Column],
    attributes: Attributes<'a>,
    fetch: &'a mut Fetch<'a, E>,
}

impl<'a, E: From<Malformed>> Row<'a, E> {
    pub(super) fn new(
        version: Version,
        catalog: &str,
        tuple: Tuple<'a>,
        fetch: &'a mut Fetch<'a, E>,
    ) -> Row<'a, E> {
        let columns = columns::of(version, catalog);
        Row { xmin: tuple.xmin(), version, columns, attributes: tuple.attributes(), fetch }
    }

    /// Whether this version has such a column, among those still to come.
    pub(super) fn has(&self, column: &str) -> bool {
        self.columns.iter().any(|(name, _)| *name == column)
    }

    pub(super) fn oid(&mut self, column: &str) -> Result<Oid, E> {
        self.not_null(column).map(u32::from_le_bytes)
    }

    pub(super) fn int4(&mut self, column: &str) -> Result<i32, E> {
        self.not_null(column).map(i32::from_le_bytes)
    }

    pub(super) fn int2(&mut self, column: &str) -> Result<i16, E> {
        self.not_null(column).map(i16::from_le_bytes)
    }

    pub(super) fn float4(&mut self, column: &str) -> Result<f32, E> {
        self.not_null(column).map(f32::from_le_bytes)
    }

    pub(super) fn char(&mut self, column: &str) -> Result<u8, E> {
        self.not_null(column).map(u8::from_le_bytes)
    }

    pub(super) fn bool(&mut self, column: &str) -> Result<bool, E> {
        Ok(self.char(column)? != 0)
    }

    pub(super) fn timestamp(&mut self, column: &str) -> Result<Option<i64>, E> {
        Ok(self.fixed(column)?.map(i64::from_le_bytes))
    }

    pub(super) fn name(&mut self, column: &str) -> Result<String, E> {
        Ok(name(&self.not_null::<NAME_BYTES>(column)?))
    }

    pub(super) fn text(&mut self, column: &str) -> Result<Short<String>, E> {
        let contents = self.variable(column, TEXT_BYTES_MAX)?;
        Ok(contents.map(|it| it.map(|text| String::from_utf8_lossy(&text).into_owned())))
    }

    pub(super) fn packed(&mut self, column: &str) -> Result<Option<Packed>, E> {
        Ok(self.datum(column)?.map(pack))
    }

    pub(super) fn chars(&mut self, column: &str) -> Result<Vec<u8>, E> {
        let byte = |element: &[u8]| Ok(Reader::new(element).u8()?);
        Ok(self.array(column, Layout::new(1, b'c'), byte)?.unwrap_or_default())
    }

    pub(super) fn int2_vector(&mut self, column: &str) -> Result<Vec<i16>, E> {
        let int2 = |element: &[u8]| Ok(Reader::new(element).u16()?.cast_signed());
        Ok(self.array(column, Layout::new(2, b's'), int2)?.unwrap_or_default())
    }

    pub(super) fn oid_vector(&mut self, column: &str) -> Result<Vec<Oid>, E> {
        let oid = |element: &[u8]| Ok(Reader::new(element).u32()?);
        Ok(self.array(column, Layout::new(4, b'i'), oid)?.unwrap_or_default())
    }

    /// `None` if the object has the default privileges of its kind. A list that is too long grants nothing.
    pub(super) fn acl(&mut self, column: &str) -> Result<Option<Vec<Grant>>, E> {
        self.array(column, self.version.formats().acl_item, |element| {
            // Where the privileges have 64 bits, the upper half only says which may be granted on.
            let mut item = Reader::new(element);
            let (role, _grantor, privileges) = (item.u32()?, item.u32()?, item.u32()?);
            Ok(Grant { role: (role != 0).then_some(role), privileges })
        })
    }

    /// Passes over the columns before it. `None` for a null.
    fn datum(&mut self, column: &str) -> Result<Option<Datum<'a>>, Malformed> {
        while let Some((name, layout)) = self.columns.split_off_first() {
            let datum = self.attributes.read(*layout)?;
            if *name == column {
                return Ok(datum);
            }
        }
        Err(Malformed("a catalog lacks a column in this version of PostgreSQL"))
    }

    fn array<T>(
        &mut self,
        column: &str,
        layout: Layout,
        element: impl Fn(&[u8]) -> Result<T, Malformed>,
    ) -> Result<Option<Vec<T>>, E> {
        Ok(match self.variable(column, ARRAY_BYTES_MAX)? {
            Ok(contents) => contents.map(|it| elements(&it, layout, element)).transpose()?,
            Err(TooLong) => Some(Vec::new()),
        })
    }

    fn variable(&mut self, column: &str, bytes_max: usize) -> Result<Short<Cow<'a, [u8]>>, E> {
        Ok(match self.datum(column)? {
            None => Ok(None),
            Some(datum) if datum.plain_bytes() > bytes_max => Err(TooLong),
            Some(Datum::External(pointer)) => Ok(Some((self.fetch)(pointer)?.into())),
            Some(datum) => Ok(Some(datum.inline()?)),
        })
    }

    fn fixed<const BYTES: usize>(&mut self, column: &str) -> Result<Option<[u8; BYTES]>, E> {
        Ok(match self.datum(column)? {
            Some(Datum::Plain(bytes)) => bytes.try_into().ok(),
            _ => None,
        })
    }

    fn not_null<const BYTES: usize>(&mut self, column: &str) -> Result<[u8; BYTES], E> {
        Ok(self.fixed(column)?.ok_or(Malformed("a catalog has a null where none can be"))?)
    }
}

fn pack(datum: Datum) -> Packed {
    match datum {
        Datum::Plain(contents) => Packed::Plain(contents.into()),
        Datum::Compressed(stored) => Packed::Compressed(stored.into()),
        Datum::External(pointer) => Packed::External(pointer.into()),
    }
}

fn elements<T>(
    contents: &[u8],
    layout: Layout,
    element: impl Fn(&[u8]) -> Result<T, Malformed>,
) -> Result<Vec<T>, Malformed> {
    let mut array = Array::parse(contents)?;
    let mut elements = Vec::new();
    for _ in 0..array.count {
        if let Some(datum) = array.elements.read(layout)? {
            elements.push(element(&datum.inline()?)?);
        }
    }
    Ok(elements)
}

fn name(padded: &[u8]) -> String {
    String::from_utf8_lossy(padded.split(|&byte| byte == 0).next().unwrap_or_default()).into_owned()
}
