//! Values of variable length: short, compressed, or kept in chunks in the table's TOAST relation.

mod index;
mod lz4;
mod pglz;

use std::borrow::Cow;

pub use index::{IndexSearch, Progress, posting_list};

use crate::heap::{Layout, Malformed, Tuple};
use crate::record::Reader;
use crate::relation::Oid;

/// The first byte of a pointer, and the tag of the only kind that is ever stored.
const POINTER: [u8; 2] = [0x01, 18];
const LENGTH_WORD_BYTES: usize = 4;
/// A size leaves its two highest bits to the method of compression.
const SIZE_BITS: u32 = 30;
const SIZE_MASK: u32 = (1 << SIZE_BITS) - 1;
/// With its length, which takes one byte.
const SHORT_BYTES_MAX: usize = 127;
/// In a length word.
const IS_COMPRESSED: u32 = 2;
/// No method makes a value smaller by more than this factor.
const COMPRESSION_RATIO_MAX: usize = 256;

/// All chunks of a value but the last have this many bytes.
pub const CHUNK_BYTES: usize = 1996;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    Pglz = 0,
    Lz4 = 1,
}

impl Compression {
    fn of_size_word(word: u32) -> Result<Compression, Malformed> {
        let method = [Compression::Pglz, Compression::Lz4].get((word >> SIZE_BITS) as usize);
        method.copied().ok_or(Malformed("a value is compressed by an unknown method"))
    }

    /// How the contents of a [`Datum::Compressed`] were made.
    pub fn of(stored: &[u8]) -> Result<Compression, Malformed> {
        Compression::of_size_word(Reader::new(stored).u32()?)
    }

    /// What PostgreSQL would store for these contents, in a tuple or in chunks.
    pub fn compress(self, contents: &[u8]) -> Vec<u8> {
        let mut stored =
            (contents.len() as u32 | (self as u32) << SIZE_BITS).to_le_bytes().to_vec();
        match self {
            Compression::Pglz => pglz::compress(contents, &mut stored),
            Compression::Lz4 => lz4::compress(contents, &mut stored),
        }
        stored
    }
}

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
        Ok(if u32::from(first) & IS_COMPRESSED == 0 {
            Datum::Plain(contents)
        } else {
            Datum::Compressed(contents)
        })
    }

    /// Appends the value as a tuple usually has it: with one byte for its length, if that is enough.
    #[inline]
    pub fn write(self, out: &mut Vec<u8>) {
        match self {
            Datum::Plain(contents) if contents.len() < SHORT_BYTES_MAX => {
                out.push(((contents.len() + 1) << 1 | 1) as u8);
                out.extend_from_slice(contents);
            }
            _ => self.write_long(out),
        }
    }

    /// Appends the value with a whole length word, as arrays and columns of plain storage have it.
    pub fn write_long(self, out: &mut Vec<u8>) {
        let (contents, flags) = match self {
            Datum::Plain(contents) => (contents, 0),
            Datum::Compressed(stored) => (stored, IS_COMPRESSED),
            Datum::External(pointer) => return pointer.write(out),
        };
        out.extend((((contents.len() + LENGTH_WORD_BYTES) as u32) << 2 | flags).to_le_bytes());
        out.extend_from_slice(contents);
    }

    /// How long it says that its contents are.
    #[inline]
    pub fn plain_bytes(self) -> usize {
        match self {
            Datum::Plain(contents) => contents.len(),
            Datum::Compressed(stored) => {
                Reader::new(stored).u32().map_or(0, |header| (header & SIZE_MASK) as usize)
            }
            Datum::External(pointer) => pointer.plain_bytes,
        }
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pointer {
    pub value: Oid,
    /// Of all its chunks together.
    pub stored_bytes: usize,
    pub plain_bytes: usize,
    pub compression: Option<Compression>,
    /// The TOAST relation.
    pub relation: Oid,
}

impl Pointer {
    fn read(reader: &mut Reader) -> Result<Pointer, Malformed> {
        if reader.array()? != POINTER {
            return Err(Malformed("a value points into a server's memory"));
        }
        let plain_bytes = (reader.u32()? as usize).saturating_sub(LENGTH_WORD_BYTES);
        let (size_word, value, relation) = (reader.u32()?, reader.u32()?, reader.u32()?);
        let stored_bytes = (size_word & SIZE_MASK) as usize;
        let compression =
            (stored_bytes < plain_bytes).then(|| Compression::of_size_word(size_word));
        let compression = compression.transpose()?;
        Ok(Pointer { value, stored_bytes, plain_bytes, compression, relation })
    }

    fn write(self, out: &mut Vec<u8>) {
        let method = self.compression.map_or(0, |method| method as u32);
        let size_word = self.stored_bytes as u32 | method << SIZE_BITS;
        let whole_bytes = (self.plain_bytes + LENGTH_WORD_BYTES) as u32;
        out.extend(POINTER);
        out.extend(
            [whole_bytes, size_word, self.value, self.relation].map(u32::to_le_bytes).concat(),
        );
    }

    /// The value, given its chunks joined in order.
    pub fn datum(self, chunks: &[u8]) -> Result<Datum<'_>, Malformed> {
        if chunks.len() != self.stored_bytes {
            return Err(Malformed("a value lacks some of its chunks"));
        }
        Ok(if self.compression.is_some() {
            Datum::Compressed(chunks)
        } else {
            Datum::Plain(chunks)
        })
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
    /// Of the value's oid, the number and the bytes.
    pub const LAYOUTS: [Layout; 3] =
        [Layout::new(4, b'i'), Layout::new(4, b'i'), Layout::new(-1, b'i')];

    pub fn of(tuple: Tuple<'a>) -> Result<Chunk<'a>, Malformed> {
        let mut attributes = tuple.attributes();
        let mut field = |index: usize| match attributes.read(Self::LAYOUTS[index])? {
            Some(Datum::Plain(bytes)) => Ok(Reader::new(bytes)),
            _ => Err(Malformed("a chunk is null, compressed or out of line")),
        };
        Ok(Chunk { value: field(0)?.u32()?, number: field(1)?.u32()?, bytes: field(2)?.rest() })
    }
}

fn decompress(stored: &[u8]) -> Result<Vec<u8>, Malformed> {
    let mut reader = Reader::new(stored);
    let header = reader.u32()?;
    let (compressed, plain_bytes) = (reader.rest(), (header & SIZE_MASK) as usize);
    let plain = match Compression::of_size_word(header)? {
        _ if plain_bytes / COMPRESSION_RATIO_MAX > compressed.len() => None,
        Compression::Pglz => pglz::decompress(compressed, plain_bytes),
        Compression::Lz4 => lz4_flex::decompress(compressed, plain_bytes).ok(),
    };
    plain.filter(|it| it.len() == plain_bytes).ok_or(Malformed("a value does not decompress"))
}

/// How many bytes two slices begin with alike.
#[inline]
fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let mut alike = 0;
    for (a, b) in a.as_chunks().0.iter().zip(b.as_chunks().0) {
        let difference = u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b);
        if difference != 0 {
            return alike + difference.trailing_zeros() as usize / 8;
        }
        alike += size_of::<u64>();
    }
    alike + a[alike..].iter().zip(&b[alike..]).take_while(|(a, b)| a == b).count()
}
