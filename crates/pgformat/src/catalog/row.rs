//! Reads a catalog's columns one after another, by their types.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

use crate::heap::{Array, Attributes, Layout, Malformed, Tuple};
use crate::record::Reader;
use crate::relation::Oid;
use crate::toast::{Datum, Pointer};

const NAME_BYTES: usize = 64;
const VARIABLE: Layout = Layout::new(-1, b'i');
const ACL_ITEM: Layout = Layout::new(12, b'i');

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
    Usage = 1 << 8,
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

/// Gives the contents of a value that is out of line.
type Fetch<'a, E> = dyn FnMut(Pointer) -> Result<Vec<u8>, E> + 'a;

pub struct Row<'a, E> {
    pub(super) xmin: u32,
    attributes: Attributes<'a>,
    fetch: &'a mut Fetch<'a, E>,
}

impl<'a, E: From<Malformed>> Row<'a, E> {
    pub fn new(tuple: Tuple<'a>, fetch: &'a mut Fetch<'a, E>) -> Row<'a, E> {
        Row { xmin: tuple.xmin(), attributes: tuple.attributes(), fetch }
    }

    pub(super) fn oid(&mut self) -> Result<Oid, E> {
        self.not_null(b'i').map(u32::from_le_bytes)
    }

    pub(super) fn int4(&mut self) -> Result<i32, E> {
        self.not_null(b'i').map(i32::from_le_bytes)
    }

    pub(super) fn int2(&mut self) -> Result<i16, E> {
        self.not_null(b's').map(i16::from_le_bytes)
    }

    pub(super) fn float4(&mut self) -> Result<f32, E> {
        self.not_null(b'i').map(f32::from_le_bytes)
    }

    pub(super) fn char(&mut self) -> Result<u8, E> {
        self.not_null(b'c').map(u8::from_le_bytes)
    }

    pub(super) fn bool(&mut self) -> Result<bool, E> {
        Ok(self.char()? != 0)
    }

    pub(super) fn timestamp(&mut self) -> Result<Option<i64>, E> {
        Ok(self.fixed(b'd')?.map(i64::from_le_bytes))
    }

    pub(super) fn name(&mut self) -> Result<String, E> {
        Ok(name(&self.not_null::<NAME_BYTES>(b'c')?))
    }

    pub(super) fn text(&mut self) -> Result<Option<String>, E> {
        Ok(self.variable(VARIABLE)?.map(|text| String::from_utf8_lossy(&text).into_owned()))
    }

    pub(super) fn texts(&mut self) -> Result<Vec<String>, E> {
        let text = |element: &[u8]| Ok(String::from_utf8_lossy(element).into_owned());
        Ok(self.array(VARIABLE, text)?.unwrap_or_default())
    }

    pub(super) fn int2_vector(&mut self) -> Result<Vec<i16>, E> {
        let int2 = |element: &[u8]| Ok(Reader::new(element).u16()?.cast_signed());
        Ok(self.array(Layout::new(2, b's'), int2)?.unwrap_or_default())
    }

    pub(super) fn oid_vector(&mut self) -> Result<Vec<Oid>, E> {
        let oid = |element: &[u8]| Ok(Reader::new(element).u32()?);
        Ok(self.array(Layout::new(4, b'i'), oid)?.unwrap_or_default())
    }

    /// `None` if the object has the default privileges of its kind.
    pub(super) fn acl(&mut self) -> Result<Option<Vec<Grant>>, E> {
        self.array(ACL_ITEM, |element| {
            let mut item = Reader::new(element);
            let (role, _grantor, privileges) = (item.u32()?, item.u32()?, item.u32()?);
            Ok(Grant { role: (role != 0).then_some(role), privileges })
        })
    }

    /// The element of an `anyarray` that has one.
    pub(super) fn only_element(&mut self, layout: Layout) -> Result<Option<Vec<u8>>, E> {
        let Some(array) = self.variable(Layout::new(-1, b'd'))? else { return Ok(None) };
        let element = Array::parse(&array)?.elements.read(layout)?;
        Ok(element.map(Datum::inline).transpose()?.map(Cow::into_owned))
    }

    /// Passes over columns: `c`, `s` and `i` for those of 1, 2 and 4 bytes, `v` for a variable one.
    pub(super) fn after(&mut self, columns: &str) -> Result<&mut Self, E> {
        for kind in columns.bytes() {
            self.attributes.read(match kind {
                b'c' => Layout::new(1, kind),
                b's' => Layout::new(2, kind),
                b'i' => Layout::new(4, kind),
                _ => VARIABLE,
            })?;
        }
        Ok(self)
    }

    fn array<T>(
        &mut self,
        layout: Layout,
        element: impl Fn(&[u8]) -> Result<T, Malformed>,
    ) -> Result<Option<Vec<T>>, E> {
        let Some(contents) = self.variable(VARIABLE)? else { return Ok(None) };
        let mut array = Array::parse(&contents)?;
        let mut elements = Vec::new();
        for _ in 0..array.count {
            if let Some(datum) = array.elements.read(layout)? {
                elements.push(element(&datum.inline()?)?);
            }
        }
        Ok(Some(elements))
    }

    fn variable(&mut self, layout: Layout) -> Result<Option<Cow<'a, [u8]>>, E> {
        Ok(match self.attributes.read(layout)? {
            None => None,
            Some(Datum::External(pointer)) => Some((self.fetch)(pointer)?.into()),
            Some(datum) => Some(datum.inline()?),
        })
    }

    fn fixed<const BYTES: usize>(&mut self, alignment: u8) -> Result<Option<[u8; BYTES]>, E> {
        Ok(match self.attributes.read(Layout::new(BYTES as i16, alignment))? {
            Some(Datum::Plain(bytes)) => bytes.try_into().ok(),
            _ => None,
        })
    }

    fn not_null<const BYTES: usize>(&mut self, alignment: u8) -> Result<[u8; BYTES], E> {
        Ok(self.fixed(alignment)?.ok_or(Malformed("a catalog has a null where none can be"))?)
    }
}

fn name(padded: &[u8]) -> String {
    String::from_utf8_lossy(padded.split(|&byte| byte == 0).next().unwrap_or_default()).into_owned()
}
