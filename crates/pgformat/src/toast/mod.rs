//! Values of variable length: short, compressed, or kept in chunks in the table's TOAST relation.

mod index;
mod pglz;

use std::borrow::Cow;

pub use index::{IndexSearch, Progress};

use crate::heap::{Layout, Malformed, Tuple};
use crate::record::Reader;
use crate::relation::Oid;

/// The first byte of a pointer, and the tag of the only kind that is ever stored.
const POINTER: [u8; 2] = [0x01, 18];
const LENGTH_WORD_BYTES: usize = 4;
/// A size leaves its two highest bits to the method of compression.
const SIZE_BITS: u32 = 30;
const SIZE_MASK: u32 = (1 << SIZE_BITS) - 1;

/// An attribute that is not null. No variant includes a length word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datum<'a> {
    Plain(&'a [u8]),
    Compressed(&'a [u8]),
    External(Pointer),
}

impl<'a> Datum<'a> {
    /// Reads a value that says how long it is.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Datum<'a>, Malformed> {
        let first = reader.clone().u8()?;
        if first == POINTER[0] {
            return Pointer::read(reader).map(Datum::External);
        }
        if first & 1 == 1 {
            return Ok(Datum::Plain(&reader.take(usize::from(first >> 1))?[1..]));
        }
        let length = ((reader.u32()? >> 2) as usize).checked_sub(LENGTH_WORD_BYTES);
        let contents = reader.take(length.ok_or(Malformed("a value has an impossible length"))?)?;
        Ok(if first & 2 == 0 { Datum::Plain(contents) } else { Datum::Compressed(contents) })
    }

    /// The contents of a value in a place where PostgreSQL puts no pointers.
    pub fn inline(self) -> Result<Cow<'a, [u8]>, Malformed> {
        match self {
            Datum::Plain(contents) => Ok(Cow::Borrowed(contents)),
            Datum::Compressed(stored) => decompress(stored).map(Cow::Owned),
            Datum::External(_) => Err(Malformed("a value is out of line where none can be")),
        }
    }
}

/// Leads to a value in the table's TOAST relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pointer {
    pub value: Oid,
    /// Of all its chunks together.
    pub stored_bytes: usize,
    plain_bytes: usize,
}

impl Pointer {
    fn read(reader: &mut Reader) -> Result<Pointer, Malformed> {
        if reader.array()? != POINTER {
            return Err(Malformed("a value points into a server's memory"));
        }
        let plain_bytes = (reader.u32()? as usize).saturating_sub(LENGTH_WORD_BYTES);
        let stored_bytes = (reader.u32()? & SIZE_MASK) as usize;
        let (value, _relation) = (reader.u32()?, reader.u32()?);
        Ok(Pointer { value, stored_bytes, plain_bytes })
    }

    /// The value's contents, given its chunks joined in order.
    pub fn contents(self, chunks: Vec<u8>) -> Result<Vec<u8>, Malformed> {
        if chunks.len() != self.stored_bytes {
            return Err(Malformed("a value lacks some of its chunks"));
        }
        if self.stored_bytes < self.plain_bytes { decompress(&chunks) } else { Ok(chunks) }
    }
}

/// A row of a TOAST relation.
pub struct Chunk<'a> {
    pub value: Oid,
    /// From 0.
    pub number: u32,
    pub bytes: &'a [u8],
}

impl<'a> Chunk<'a> {
    pub fn of(tuple: Tuple<'a>) -> Result<Chunk<'a>, Malformed> {
        let mut attributes = tuple.attributes();
        let mut field = |length| match attributes.read(Layout::new(length, b'i'))? {
            Some(Datum::Plain(bytes)) => Ok(Reader::new(bytes)),
            _ => Err(Malformed("a chunk is null, compressed or out of line")),
        };
        Ok(Chunk { value: field(4)?.u32()?, number: field(4)?.u32()?, bytes: field(-1)?.rest() })
    }
}

fn decompress(stored: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut reader = Reader::new(stored);
    let header = reader.u32()?;
    let (compressed, plain_bytes) = (reader.rest(), (header & SIZE_MASK) as usize);
    let plain = match header >> SIZE_BITS {
        0 => pglz::decompress(compressed, plain_bytes),
        1 => lz4_flex::decompress(compressed, plain_bytes).ok(),
        _ => return Err(Malformed("a value is compressed by an unknown method")),
    };
    plain.filter(|it| it.len() == plain_bytes).ok_or(Malformed("a value does not decompress"))
}
