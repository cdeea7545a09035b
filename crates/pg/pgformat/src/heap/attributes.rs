//! Values laid out one after another, as in a tuple, an array or a range.

use serde::{Deserialize, Serialize};

use super::Malformed;
use crate::record::Reader;
use crate::toast::Datum;

/// The length word of a value of variable length. Alignment inside the value counts from before it.
const LENGTH_WORD_BYTES: usize = 4;
const DIMENSIONS_MAX: u32 = 6;

/// How much room a type's values take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Layout {
    /// `None` if each value says how long it is.
    length: Option<u16>,
    alignment: u8,
}

impl Layout {
    /// From a `typlen` and a `typalign`.
    pub const fn new(length: i16, alignment: u8) -> Layout {
        Layout {
            length: if length > 0 { Some(length.cast_unsigned()) } else { None },
            alignment: match alignment {
                b's' => 2,
                b'i' => 4,
                b'd' => 8,
                _ => 1,
            },
        }
    }

    pub fn is_fixed(self) -> bool {
        self.length.is_some()
    }

    /// Whether this value, with its length word, must begin at an aligned offset. A null need not,
    /// nor a short value or a pointer, which begin with an odd byte.
    #[inline]
    pub fn aligns(self, stored: &[u8]) -> bool {
        stored.first().is_some_and(|first| self.is_fixed() || first & 1 == 0)
    }

    /// The first offset at or after this one where a value can begin.
    pub fn align(self, offset: usize) -> usize {
        let mask = usize::from(self.alignment).saturating_sub(1);
        (offset + mask) & !mask
    }
}

/// Reads values in order. The caller knows how many there are, and their layouts.
pub struct Attributes<'a> {
    /// A bit for each value that is not null. Empty if none is null.
    present: &'a [u8],
    bytes: &'a [u8],
    /// How far `bytes` begins after an aligned address.
    skew: usize,
    index: usize,
    offset: usize,
}

impl<'a> Attributes<'a> {
    pub(super) fn new(present: &'a [u8], bytes: &'a [u8]) -> Attributes<'a> {
        Attributes { present, bytes, skew: 0, index: 0, offset: 0 }
    }

    /// The values inside another, from `offset` on. `contents` is what follows its length word.
    pub fn within(contents: &'a [u8], offset: usize) -> Attributes<'a> {
        Attributes { skew: LENGTH_WORD_BYTES, offset, ..Attributes::new(&[], contents) }
    }

    /// `None` for a null.
    #[inline]
    pub fn read(&mut self, layout: Layout) -> Result<Option<Datum<'a>>, Malformed> {
        Ok(self.step(layout)?.map(|(_, datum)| datum))
    }

    /// The value as it lies there, with its length word and without padding. Empty for a null.
    pub fn read_stored(&mut self, layout: Layout) -> Result<&'a [u8], Malformed> {
        Ok(self.step(layout)?.map_or(&[], |(start, _)| &self.bytes[start..self.offset]))
    }

    /// Returns where the value begins too.
    #[inline]
    fn step(&mut self, layout: Layout) -> Result<Option<(usize, Datum<'a>)>, Malformed> {
        let index = self.index;
        self.index += 1;
        if self.present.get(index / 8).is_some_and(|bits| bits >> (index % 8) & 1 == 0) {
            return Ok(None);
        }
        // A short value of variable length is not aligned. Its first byte tells it from padding.
        let is_unaligned =
            layout.length.is_none() && self.bytes.get(self.offset).is_some_and(|&byte| byte != 0);
        if !is_unaligned {
            self.offset = layout.align(self.offset + self.skew) - self.skew;
        }
        let mut rest = Reader::new(self.bytes.get(self.offset..).unwrap_or_default());
        let datum = match layout.length {
            Some(length) => Datum::Plain(rest.take(length.into())?),
            None => Datum::read(&mut rest)?,
        };
        let start = std::mem::replace(&mut self.offset, self.bytes.len() - rest.remaining());
        Ok(Some((start.min(self.offset), datum)))
    }
}

/// An array as it is stored.
pub struct Array<'a> {
    /// None if it is empty.
    pub dimensions: Vec<Dimension>,
    pub count: usize,
    /// The last dimension varies fastest.
    pub elements: Attributes<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dimension {
    pub length: usize,
    pub lower_bound: i32,
}

impl<'a> Array<'a> {
    /// `contents` is what follows the length word.
    pub fn parse(contents: &'a [u8]) -> Result<Array<'a>, Malformed> {
        let impossible = Malformed("an array has impossible dimensions");
        let mut reader = Reader::new(contents);
        let (dimension_count, elements_offset) = (reader.u32()?, reader.u32()? as usize);
        let _element_type = reader.u32()?;
        if dimension_count > DIMENSIONS_MAX {
            return Err(impossible);
        }
        let mut lengths = Reader::new(reader.take(4 * dimension_count as usize)?);
        let dimension = |_| {
            let (length, lower_bound) = (lengths.u32()? as usize, reader.u32()?.cast_signed());
            Ok(Dimension { length, lower_bound })
        };
        let dimensions: Vec<_> =
            (0..dimension_count).map(dimension).collect::<Result<_, Malformed>>()?;
        let count = (dimensions.iter())
            .try_fold(usize::from(dimension_count > 0), |count, it| count.checked_mul(it.length))
            // Even a null takes a bit.
            .filter(|count| count / 8 <= contents.len())
            .ok_or(impossible)?;

        // The offset is stored only if there are nulls.
        let elements = match elements_offset.checked_sub(LENGTH_WORD_BYTES) {
            None => Attributes::within(contents, contents.len() - reader.remaining()),
            Some(offset) => {
                let present = reader.take(count.div_ceil(8))?;
                Attributes { present, ..Attributes::within(contents, offset) }
            }
        };
        Ok(Array { dimensions, count, elements })
    }
}
