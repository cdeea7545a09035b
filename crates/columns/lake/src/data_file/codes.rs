//! A column chunk read straight into small codes, as a scan keeps it.
//!
//! Only for chunks of integers, times, short decimals, or texts that all fit their dictionary, in which no value
//! has overflowed or has a detail. Those are most of what is grouped by, filtered on and summed.

use std::sync::Arc;

use arrow_array::types::{
    ArrowPrimitiveType, Decimal128Type, Int16Type, Int32Type, Int64Type, UInt8Type, UInt16Type,
    UInt32Type,
};
use arrow_array::{ArrayRef, PrimitiveArray, StringViewArray};
use arrow_buffer::{ArrowNativeType, BooleanBufferBuilder, NullBuffer};
use arrow_schema::DataType;
use parquet::basic::Encoding;
use parquet::column::page::Page;
use rows::Column;
use types::disk::Withheld;
use types::time::{UNIX_EPOCH_DAYS, UNIX_EPOCH_MICROS};

use super::form::{Form, Parts};
use super::layout::TEXT_DICTIONARY_BYTES;
use super::pages::Input;
use super::{ChunkBytes, conversion};
use crate::iceberg::Type;

pub enum WholeColumn {
    Coded(Coded),
    /// In batches of the size that was asked for, but for the last.
    Plain(Vec<ArrayRef>),
    /// The same, of integers that codes would not make narrower.
    Wide(Vec<ArrayRef>),
}

pub struct Coded {
    /// Unsigned, with the column's nulls.
    pub codes: ArrayRef,
    pub greatest: u32,
    pub meaning: Meaning,
}

pub enum Meaning {
    AddedTo(i128, DataType),
    PlaceIn(ArrayRef),
}

/// The pages of a chunk that have yet to be read.
struct Pages<P> {
    rest: P,
    dictionary: Option<bytes::Bytes>,
    rows: usize,
}

impl ChunkBytes {
    /// `ends` are bounds of its values, if those are integers. `None` if it must be decoded in the plain way.
    pub(super) fn whole(
        &self,
        column: &Column,
        ends: Option<(i128, i128)>,
        batch_rows: usize,
    ) -> Option<WholeColumn> {
        let (kind, ty) = (Type::of(&column.pg_type, self.shape.form), column.pg_type.arrow());
        let (bytes, epoch) = match kind {
            Type::String => return texts(self.open(column)?, column, self.shape.form),
            _ if self.shape.form != Form::Plain => return None,
            Type::Int | Type::Decimal { precision: ..=9, .. } => (4, 0),
            Type::Date => (4, UNIX_EPOCH_DAYS.into()),
            Type::Long | Type::Time | Type::Decimal { precision: ..=18, .. } => (8, 0),
            Type::Timestamp | Type::Timestamptz => (8, UNIX_EPOCH_MICROS),
            _ => return None,
        };
        let (least, greatest) = ends?;
        let (span, own_bytes) = (greatest.checked_sub(least)?, ty.primitive_width()?);
        let zero = i64::try_from(least).ok()?.checked_add(epoch)?;
        let coded = |codes| {
            let meaning = Meaning::AddedTo(least, ty.clone());
            WholeColumn::Coded(Coded { codes, greatest: span as u32, meaning })
        };
        let pages = || Some(Integers { pages: self.open(column)?, bytes });
        let plain = |all: ArrayRef| {
            let batch = |at| all.slice(at, batch_rows.min(all.len() - at));
            WholeColumn::Wide((0..all.len()).step_by(batch_rows).map(batch).collect())
        };
        match (&ty, span) {
            (DataType::UInt32, _) => None,
            (DataType::Int16, _) => {
                pages()?.read::<Int16Type>(0, |it| it as _).map(|it| plain(it.0))
            }
            (_, ..=0xff) => pages()?.codes::<UInt8Type>(zero).map(coded),
            (_, ..=0xffff) => pages()?.codes::<UInt16Type>(zero).map(coded),
            (_, ..=0xffff_ffff) if own_bytes > 4 => pages()?.codes::<UInt32Type>(zero).map(coded),
            (DataType::Int32, _) => Some(plain(pages()?.read::<Int32Type>(epoch, |it| it as _)?.0)),
            (DataType::Int64, _) => Some(plain(pages()?.read::<Int64Type>(epoch, |it| it)?.0)),
            _ => {
                let units = pages()?.read::<Decimal128Type>(0, Into::into)?.0;
                let units = arrow_array::cast::as_primitive_array::<Decimal128Type>(&units).clone();
                Some(plain(Arc::new(units.with_data_type(ty.clone()))))
            }
        }
    }

    fn open(&self, column: &Column) -> Option<Pages<impl Iterator<Item = Option<Page>> + use<>>> {
        let mut rest = self.bare_pages(column)?.map(Result::ok).peekable();
        let dictionary = rest.next_if(|it| matches!(it, Some(Page::DictionaryPage { .. })));
        let dictionary = dictionary.flatten().map(|it| it.buffer().clone());
        Some(Pages { rest, dictionary, rows: self.shape.rows as usize })
    }
}

impl<P: Iterator<Item = Option<Page>>> Pages<P> {
    /// `other` appends so many values of a page that does not use the dictionary.
    fn read<T: ArrowPrimitiveType>(
        self,
        dictionary: &[T::Native],
        mut other: impl FnMut(Encoding, Input, usize, &mut Vec<T::Native>) -> Option<()>,
    ) -> Option<ArrayRef> {
        let (mut values, mut present) =
            (Vec::with_capacity(self.rows), BooleanBufferBuilder::new(self.rows));
        for page in self.rest {
            let Page::DataPage {
                buf, num_values, encoding, def_level_encoding: Encoding::RLE, ..
            } = page?
            else {
                return None;
            };
            let (mut input, first, rows) = (Input(&buf), present.len(), num_values as usize);
            (first + rows <= self.rows).then(|| input.presence(rows, &mut present))??;
            let count = arrow_buffer::bit_chunk_iterator::UnalignedBitChunk::new(
                present.as_slice(),
                first,
                rows,
            );
            match (count.count_ones(), encoding) {
                (0, _) => {}
                (count, Encoding::RLE_DICTIONARY) => {
                    input.places(count, dictionary, &mut values)?
                }
                (count, _) => other(encoding, input, count, &mut values)?,
            }
        }
        let nulls = Some(NullBuffer::new(present.finish())).filter(|it| it.len() == self.rows)?;
        if nulls.null_count() == 0 {
            return Some(Arc::new(PrimitiveArray::<T>::new(values.into(), None)));
        }
        let mut spaced = vec![T::Native::default(); self.rows];
        nulls.valid_indices().zip(values).for_each(|(row, value)| spaced[row] = value);
        Some(Arc::new(PrimitiveArray::<T>::new(spaced.into(), Some(nulls))))
    }
}

struct Integers<P> {
    pages: Pages<P>,
    /// Of each, in the file.
    bytes: usize,
}

impl<P: Iterator<Item = Option<Page>>> Integers<P> {
    /// `None` too if one does not fit, whatever the bounds have said.
    fn codes<T: ArrowPrimitiveType>(self, zero: i64) -> Option<ArrayRef> {
        let (codes, bits) = self.read::<T>(zero, |it| T::Native::usize_as(it as usize))?;
        (bits >> (8 * size_of::<T::Native>()) == 0).then_some(codes)
    }

    /// Each less `zero`. Also gives all the bits that any of those had.
    fn read<T: ArrowPrimitiveType>(
        self,
        zero: i64,
        narrow: impl Fn(i64) -> T::Native,
    ) -> Option<(ArrayRef, u64)> {
        let (Integers { pages, bytes }, mut bits) = (self, 0);
        let mut append = |stored: &[u64], all: &mut Vec<T::Native>| {
            let mut seen = 0;
            let mut convert = |number: i64| {
                seen |= number.wrapping_sub(zero).cast_unsigned();
                narrow(number.wrapping_sub(zero))
            };
            match bytes {
                4 => all.extend(stored.iter().map(|it| convert((*it as i32).into()))),
                _ => all.extend(stored.iter().map(|it| convert(it.cast_signed()))),
            }
            bits |= seen;
        };
        let plain = |all: &[u8]| -> Vec<u64> {
            match bytes {
                4 => all.as_chunks().0.iter().map(|it| u32::from_le_bytes(*it).into()).collect(),
                _ => all.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)).collect(),
            }
        };
        let mut dictionary = vec![];
        append(&plain(pages.dictionary.as_deref().unwrap_or_default()), &mut dictionary);
        let values =
            pages.read::<T>(&dictionary, |encoding, mut input, count, all| match encoding {
                Encoding::DELTA_BINARY_PACKED => input.deltas(count, |stored| append(stored, all)),
                Encoding::PLAIN => {
                    input.take(count * bytes).map(|stored| append(&plain(stored), all))
                }
                _ => None,
            })?;
        Some((values, bits))
    }
}

fn texts(
    pages: Pages<impl Iterator<Item = Option<Page>>>,
    column: &Column,
    form: Form,
) -> Option<WholeColumn> {
    // After a full one come pages that go without it.
    let dictionary = pages.dictionary.clone().filter(|it| it.len() < TEXT_DICTIONARY_BYTES)?;
    let (mut input, mut texts) = (Input(&dictionary), vec![]);
    while !input.0.is_empty() {
        texts.push(str::from_utf8(input.sized()?).ok()?);
    }
    let greatest = u16::try_from(texts.len().checked_sub(1)?).ok()?;
    let own = Parts { own: Arc::new(StringViewArray::from(texts).gc()), details: None };
    let values = conversion::restore(&own, &column.pg_type, form).ok();
    let values = values.filter(|it| Withheld::rows(it).is_empty())?;
    let codes = match u8::try_from(greatest) {
        Ok(greatest) => pages.read::<UInt8Type>(&Vec::from_iter(0..=greatest), |_, _, _, _| None),
        Err(_) => pages.read::<UInt16Type>(&Vec::from_iter(0..=greatest), |_, _, _, _| None),
    }?;
    Some(WholeColumn::Coded(Coded {
        codes,
        greatest: greatest.into(),
        meaning: Meaning::PlaceIn(values),
    }))
}
