//! Streams of small numbers, and their packing into a section's *bones*.
//!
//! Like things go into one stream, as their distance from what was expected, so that most bytes
//! are zero and zstd leaves little of them.

use std::io::{Read, Write};

use pgformat::PAGE_BYTES;
use pgformat::heap::Malformed;
use pgformat::record::Reader;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SECTION_PAGES_MAX;

pub type Result<T> = std::result::Result<T, Malformed>;

pub const IMPOSSIBLE: Malformed = Malformed("it describes a page that cannot be");

/// Before compression. A byte for each of a section's cells and a copy of its pages fit twice.
const BONES_BYTES_MAX: u64 = 6 * (SECTION_PAGES_MAX * PAGE_BYTES) as u64;
const ZSTD_LEVEL: i32 = 6;
/// A stream this long pays for a table of codes of its own.
const OWN_BLOCK_BYTES_MIN: usize = 256;

/// One direction of a stream. A writer stores the value that it is given and returns it. A reader
/// ignores it, and returns what was stored. So one function can state a format for both.
pub trait Stream {
    fn number(&mut self, value: u64) -> Result<u64>;

    #[inline]
    fn small<T: Into<u64> + TryFrom<u64>>(&mut self, value: T) -> Result<T> {
        T::try_from(self.number(value.into())?).map_err(|_| IMPOSSIBLE)
    }

    /// Takes the less room the nearer the value is to the expected one, on either side.
    #[inline]
    fn near<T: Into<u64> + TryFrom<u64>>(&mut self, expected: T, value: T) -> Result<T> {
        let expected: u64 = expected.into();
        let distance = value.into().wrapping_sub(expected).cast_signed();
        let folded = self.number((distance << 1 ^ distance >> 63).cast_unsigned())?;
        let distance = folded >> 1 ^ (folded & 1).wrapping_neg();
        T::try_from(expected.wrapping_add(distance)).map_err(|_| IMPOSSIBLE)
    }

    /// Expects the value before it, which it then replaces.
    #[inline]
    fn after<T: Into<u64> + TryFrom<u64> + Copy>(&mut self, last: &mut T, value: T) -> Result<T> {
        *last = self.near(*last, value)?;
        Ok(*last)
    }

    /// One of a few choices.
    #[inline]
    fn choice<T: Copy + PartialEq>(&mut self, choices: &[T], value: T) -> Result<T> {
        let index = choices.iter().position(|choice| *choice == value).unwrap_or_default();
        choices.get(self.number(index as u64)? as usize).copied().ok_or(IMPOSSIBLE)
    }
}

impl Stream for Vec<u8> {
    #[inline]
    fn number(&mut self, value: u64) -> Result<u64> {
        let mut rest = value;
        while rest >= 0x80 {
            self.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        self.push(rest as u8);
        Ok(value)
    }
}

impl Stream for Reader<'_> {
    #[inline]
    fn number(&mut self, _: u64) -> Result<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.u8()?;
            value |= u64::from(byte & 0x7F) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(IMPOSSIBLE)
    }
}

pub fn write_bytes(stream: &mut Vec<u8>, bytes: &[u8]) -> Result<()> {
    stream.number(bytes.len() as u64)?;
    stream.extend_from_slice(bytes);
    Ok(())
}

pub fn read_bytes<'a>(stream: &mut Reader<'a>) -> Result<&'a [u8]> {
    let count = stream.number(0)?;
    Ok(stream.take(count as usize)?)
}

/// The streams of a section, in the order in which they will be taken.
#[derive(Default)]
pub struct BonesWriter(Vec<Vec<u8>>);

impl BonesWriter {
    pub fn add(&mut self, streams: impl IntoIterator<Item = Vec<u8>>) {
        self.0.extend(streams);
    }

    pub fn append(&mut self, others: BonesWriter) {
        self.add(others.0);
    }

    pub fn add_value(&mut self, value: &impl Serialize) {
        self.0.push(postcard::to_stdvec(value).expect("plain data can be encoded"));
    }

    pub fn pack(self) -> anyhow::Result<Vec<u8>> {
        let mut packed = zstd::Encoder::new(Vec::new(), ZSTD_LEVEL)?;
        for stream in &self.0 {
            let mut count = Vec::new();
            count.number(stream.len() as u64)?;
            packed.write_all(&count)?;
            packed.write_all(stream)?;
            if stream.len() >= OWN_BLOCK_BYTES_MIN {
                packed.flush()?;
            }
        }
        Ok(packed.finish()?)
    }
}

pub fn unpack(packed: &[u8]) -> Result<Vec<u8>> {
    let mut plain = Vec::new();
    zstd::Decoder::with_buffer(packed)
        .and_then(|decoder| decoder.take(BONES_BYTES_MAX).read_to_end(&mut plain))
        .map_err(|_| Malformed("it does not decompress"))?;
    Ok(plain)
}

/// Over what [`unpack`] gives.
pub struct BonesReader<'a>(Reader<'a>);

impl<'a> BonesReader<'a> {
    pub fn new(plain: &'a [u8]) -> BonesReader<'a> {
        BonesReader(Reader::new(plain))
    }

    pub fn take<const COUNT: usize>(&mut self) -> Result<[Reader<'a>; COUNT]> {
        let mut streams = [const { &[] as &[u8] }; COUNT];
        for stream in &mut streams {
            *stream = read_bytes(&mut self.0)?;
        }
        Ok(streams.map(Reader::new))
    }

    /// Skips all the streams before them.
    pub fn take_last<const COUNT: usize>(mut self) -> Result<[Reader<'a>; COUNT]> {
        let mut streams = Vec::new();
        while self.0.remaining() > 0 {
            streams.push(read_bytes(&mut self.0)?);
        }
        Ok(streams.last_chunk().ok_or(IMPOSSIBLE)?.map(Reader::new))
    }

    pub fn take_value<T: DeserializeOwned>(&mut self) -> Result<T> {
        postcard::from_bytes(read_bytes(&mut self.0)?).map_err(|_| IMPOSSIBLE)
    }
}
