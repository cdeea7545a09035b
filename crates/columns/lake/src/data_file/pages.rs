//! The encodings of Parquet's pages that our writer gives to integers and to texts with a dictionary.
//!
//! The library makes each value whole, and a scan would then narrow it again. Here each goes straight to
//! the caller's form. `None` is for whatever is not understood, which is then left to the library.

use arrow_buffer::BooleanBufferBuilder;

/// Packed values come in multiples of this, but for the last of a run.
const BLOCK: usize = 32;
/// A value then lies within the eight bytes from its first one on.
const WIDTH_MAX: usize = 56;

type Block = [u64; BLOCK];

/// The rest of a page.
pub struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn take(&mut self, bytes: usize) -> Option<&'a [u8]> {
        self.0.split_off(..bytes)
    }

    /// Bytes that follow their number.
    pub fn sized(&mut self) -> Option<&'a [u8]> {
        let bytes = u32::from_le_bytes(self.take(size_of::<u32>())?.try_into().ok()?);
        self.take(bytes as usize)
    }

    fn unsigned(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    fn count(&mut self) -> Option<usize> {
        u32::try_from(self.unsigned()?).ok().map(|it| it as usize)
    }

    fn signed(&mut self) -> Option<i64> {
        self.unsigned().map(|it| (it >> 1).cast_signed() ^ -(it & 1).cast_signed())
    }

    /// Takes `count` values, which fill whole bytes. The rest of the block is anything.
    #[inline]
    fn unpack(&mut self, width: usize, count: usize, block: &mut Block) -> Option<()> {
        let unpack = UNPACKERS.get(width)?;
        if unpack(self.0, block).is_none() {
            let mut padded = [0; BLOCK / 8 * WIDTH_MAX + size_of::<u64>()];
            padded.get_mut(..self.0.len())?.copy_from_slice(self.0);
            unpack(&padded, block)?;
        }
        self.take(count * width / 8).map(drop)
    }

    /// Appends whether each of so many rows has a value.
    pub fn presence(&mut self, rows: usize, all: &mut BooleanBufferBuilder) -> Option<()> {
        let (mut levels, end) = (Input(self.sized()?), all.len() + rows);
        while let left @ 1.. = end - all.len() {
            let head = levels.count()?;
            match head & 1 {
                0 => all.append_n((head / 2).min(left), levels.take(1)? != [0]),
                _ => all.append_packed_range(0..(head / 2 * 8).min(left), levels.take(head / 2)?),
            }
        }
        Some(())
    }

    /// Appends so many values, each of which the page gives as its place in the dictionary.
    pub fn places<T: Copy>(
        &mut self,
        count: usize,
        dictionary: &[T],
        all: &mut Vec<T>,
    ) -> Option<()> {
        let (end, mut block) = (all.len() + count, Block::default());
        let width = usize::from(self.take(1)?[0]);
        while all.len() < end {
            let head = self.count()?;
            if head & 1 == 0 {
                let bytes = self.take(width.div_ceil(8))?.iter().rev();
                let place = bytes.fold(0, |place, byte| place << 8 | usize::from(*byte));
                all.resize(end.min(all.len() + head / 2), *dictionary.get(place)?);
                continue;
            }
            let (mut left, last) = (head / 2 * 8, dictionary.len().checked_sub(1)?);
            while left > 0 && all.len() < end {
                let count = left.min(BLOCK);
                self.unpack(width, count, &mut block)?;
                let own = &block[..count.min(end - all.len())];
                all.extend(own.iter().map(|place| dictionary[last.min(*place as usize)]));
                left -= count;
            }
        }
        Some(())
    }

    /// Gives so many integers, a few at a time. Of 32-bit ones, only the low bits are right.
    pub fn deltas(&mut self, count: usize, mut take: impl FnMut(&[u64])) -> Option<()> {
        let (values_in_set, parts_in_set, total) = (self.count()?, self.count()?, self.count()?);
        let values_in_part = values_in_set.checked_div(parts_in_set)?;
        if total != count || values_in_part == 0 || values_in_part % BLOCK != 0 {
            return None;
        }
        let (mut last, mut block) = (self.signed()?.cast_unsigned(), Block::default());
        take(&[last][..count.min(1)]);
        let mut left = count.saturating_sub(1);
        while left > 0 {
            let least = self.signed()?.cast_unsigned();
            for width in self.take(parts_in_set)? {
                for _ in 0..values_in_part.min(left).div_ceil(BLOCK) {
                    self.unpack((*width).into(), BLOCK, &mut block)?;
                    for value in &mut block {
                        last = last.wrapping_add(value.wrapping_add(least));
                        *value = last;
                    }
                    take(&block[..left.min(BLOCK)]);
                    left = left.saturating_sub(BLOCK);
                }
            }
        }
        Some(())
    }
}

/// `None` if the bytes end too soon to be read a word at a time.
fn unpack<const WIDTH: usize>(bytes: &[u8], block: &mut Block) -> Option<()> {
    // Eight values fill whole bytes, so each has the same shift in every round.
    let bytes = bytes.get(..BLOCK / 8 * WIDTH + size_of::<u64>())?;
    for (round, values) in block.as_chunks_mut::<8>().0.iter_mut().enumerate() {
        for (place, value) in values.iter_mut().enumerate() {
            let word =
                u64::from_le_bytes(*bytes[round * WIDTH + place * WIDTH / 8..].first_chunk()?);
            *value = word >> (place * WIDTH % 8) & ((1 << WIDTH) - 1);
        }
    }
    Some(())
}

type Unpacker = fn(&[u8], &mut Block) -> Option<()>;

macro_rules! unpackers {
    ($($width:literal)+) => { [$(unpack::<$width>),+] };
}

const UNPACKERS: [Unpacker; WIDTH_MAX + 1] = unpackers!(
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28
    29 30 31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50 51 52 53 54 55 56
);
