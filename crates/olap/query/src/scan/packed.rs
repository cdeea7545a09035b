//! One column of a block, in as few bytes as can still be read as fast as memory is.
//!
//! Arrow takes 16 bytes for any decimal or text. Most columns have a narrow range or few values within
//! one row group, and so fit in codes of one to four bytes.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, PrimitiveArray, StringViewArray, UInt8Array, UInt32Array,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::{self, FilterPredicate, interleave, take};
use datafusion::arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Decimal128Type, Int32Type, Int64Type,
    UInt8Type, UInt16Type, UInt32Type,
};
use lake::Meaning;
use num_traits::AsPrimitive;
use types::disk::Withheld;

use super::BATCH_ROWS;

/// Testing each value that a column may have must be much less work than testing its rows.
const ROWS_FOR_EACH_TESTED_VALUE_MIN: usize = 8;

pub enum Packed {
    /// Of [`BATCH_ROWS`] each, but the last.
    Plain(Vec<ArrayRef>),
    Coded(Coded),
}

pub struct Coded(lake::Coded);

impl From<lake::Coded> for Coded {
    fn from(coded: lake::Coded) -> Coded {
        Coded(coded)
    }
}

macro_rules! with_codes {
    ($array:expr, $codes:ident => $code:expr) => {
        if let Some($codes) = $array.as_primitive_opt::<UInt8Type>() {
            $code
        } else if let Some($codes) = $array.as_primitive_opt::<UInt16Type>() {
            $code
        } else {
            let $codes = $array.as_primitive::<UInt32Type>();
            $code
        }
    };
}

impl Packed {
    pub fn of(batches: Vec<ArrayRef>) -> Packed {
        let coded = match batches.first().map(|first| first.data_type()) {
            Some(DataType::Int32) => by_offsets::<Int32Type>(&batches),
            Some(DataType::Int64) => by_offsets::<Int64Type>(&batches),
            Some(DataType::Decimal128(..)) => by_offsets::<Decimal128Type>(&batches),
            Some(DataType::Utf8View) => by_places(&batches),
            _ => None,
        };
        coded.map_or(Packed::Plain(batches), |it| Packed::Coded(Coded(it)))
    }

    pub fn bytes(&self) -> usize {
        match self {
            // Integers may be slices of one array.
            Packed::Plain(batches)
                if let Some(width) =
                    batches.first().and_then(|it| it.data_type().primitive_width()) =>
            {
                rows_of(batches) * (8 * width + 1) / 8
            }
            Packed::Plain(batches) => batches.iter().map(Array::get_array_memory_size).sum(),
            Packed::Coded(Coded(lake::Coded {
                codes, meaning: Meaning::PlaceIn(values), ..
            })) => codes.get_array_memory_size() + values.get_array_memory_size(),
            Packed::Coded(coded) => coded.0.codes.get_array_memory_size(),
        }
    }

    pub fn batch(&self, number: usize, selection: Option<&FilterPredicate>) -> Result<ArrayRef> {
        let select = |all: ArrayRef| selection.map_or(Ok(all.clone()), |it| it.filter(&all));
        match self {
            Packed::Plain(batches) => Ok(select(batches[number].clone())?),
            Packed::Coded(coded) => {
                let first = number * BATCH_ROWS;
                let codes = coded.0.codes.slice(first, BATCH_ROWS.min(coded.0.codes.len() - first));
                coded.decode(&select(codes)?)
            }
        }
    }

    pub fn gather(&self, rows: &UInt32Array) -> Result<ArrayRef> {
        match self {
            Packed::Plain(batches) => {
                let place = |row: &u32| (*row as usize / BATCH_ROWS, *row as usize % BATCH_ROWS);
                let places = Vec::from_iter(rows.values().iter().map(place));
                Ok(interleave(&Vec::from_iter(batches.iter().map(|it| &**it)), &places)?)
            }
            Packed::Coded(coded) => coded.decode(&take(&coded.0.codes, rows, None)?),
        }
    }

    /// Itself, if it has far fewer codes than these rows.
    pub fn with_few_values(&self, rows: usize) -> Option<&Coded> {
        let Packed::Coded(coded) = self else { return None };
        ((coded.0.greatest as usize) < rows / ROWS_FOR_EACH_TESTED_VALUE_MIN).then_some(coded)
    }
}

impl Coded {
    /// That of each code, and then a null.
    pub fn values(&self) -> Result<ArrayRef> {
        self.decode(&UInt32Array::from_iter((0..=self.0.greatest).map(Some).chain([None])))
    }

    /// Those of the rows whose value passes. `passing` has a bit for each of [`Coded::values`].
    pub fn narrow(&self, selected: &BooleanBuffer, passing: &BooleanBuffer) -> BooleanBuffer {
        let passes = Vec::from_iter(passing);
        let test = |code: usize| passes.get(code).copied().unwrap_or_default();
        let passed = with_codes!(self.0.codes, codes => {
            sql::passing(codes.values(), selected, |code| test(code.as_()))
        });
        sql::with_nulls(passed, &self.0.codes, selected, test(self.0.greatest as usize + 1))
    }

    fn decode(&self, codes: &dyn Array) -> Result<ArrayRef> {
        let (least, ty) = match &self.0.meaning {
            Meaning::PlaceIn(values) => return Ok(take(values, codes, None)?),
            Meaning::AddedTo(least, ty) => (*least, ty),
        };
        Ok(with_codes!(codes, codes => match ty {
            DataType::Int32 => added::<_, Int32Type>(codes, least as i32, ty),
            DataType::Int64 => added::<_, Int64Type>(codes, least as i64, ty),
            _ => added::<_, Decimal128Type>(codes, least, ty),
        }))
    }
}

/// It wraps, since any code may lie under a null.
fn added<Code, T>(codes: &PrimitiveArray<Code>, least: T::Native, ty: &DataType) -> ArrayRef
where
    T: ArrowPrimitiveType,
    Code: ArrowPrimitiveType<Native: AsPrimitive<T::Native>>,
{
    Arc::new(codes.unary::<_, T>(|code| least.add_wrapping(code.as_())).with_data_type(ty.clone()))
}

fn by_offsets<T: ArrowPrimitiveType<Native: Into<i128>>>(
    batches: &[ArrayRef],
) -> Option<lake::Coded> {
    fn codes<T, Code>(batches: &[ArrayRef], least: i128) -> ArrayRef
    where
        T: ArrowPrimitiveType<Native: Into<i128>>,
        Code: ArrowPrimitiveType,
        i128: AsPrimitive<Code::Native>,
    {
        let mut codes: Vec<Code::Native> = Vec::with_capacity(rows_of(batches));
        for values in batches.iter().map(|batch| batch.as_primitive::<T>().values()) {
            codes.extend(values.iter().map(|it| i128::wrapping_sub((*it).into(), least).as_()));
        }
        Arc::new(PrimitiveArray::<Code>::new(codes.into(), nulls_of(batches)))
    }
    let all = batches.iter().map(|batch| batch.as_primitive::<T>());
    let least: i128 = all.clone().filter_map(compute::min).map(Into::into).min()?;
    let greatest: i128 = all.filter_map(compute::max).map(Into::into).max()?;
    let greatest = u32::try_from(greatest.checked_sub(least)?).ok()?;
    let codes = match greatest {
        ..=0xff => codes::<T, UInt8Type>(batches, least),
        0x100..=0xffff => codes::<T, UInt16Type>(batches, least),
        _ if size_of::<T::Native>() > size_of::<u32>() => codes::<T, UInt32Type>(batches, least),
        _ => return None,
    };
    Some(lake::Coded {
        codes,
        greatest,
        meaning: Meaning::AddedTo(least, batches[0].data_type().clone()),
    })
}

fn by_places(batches: &[ArrayRef]) -> Option<lake::Coded> {
    const TEXT_BYTES_MAX: usize = 256;
    const SLOT_BITS: u32 = 9;
    let (mut texts, mut places) = (vec![""], HashMap::from([("", 0)]));
    let mut codes: Vec<u8> = Vec::with_capacity(rows_of(batches));
    for batch in batches.iter().map(|batch| batch.as_string_view()) {
        // Within one batch, equal views are equal texts. That of all zeros is the empty one.
        let mut seen = [(0, 0); 1 << SLOT_BITS];
        for (row, view) in batch.views().iter().enumerate() {
            let folded = *view as u64 ^ ((view >> 64) as u64).rotate_left(21);
            let slot = folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SLOT_BITS);
            let (known, code) = &mut seen[slot as usize];
            if *known != *view && batch.is_valid(row) {
                let text = Some(batch.value(row)).filter(|text| text.len() <= TEXT_BYTES_MAX)?;
                let place = *places.entry(text).or_insert_with(|| {
                    texts.push(text);
                    texts.len() - 1
                });
                (*known, *code) = (*view, u8::try_from(place).ok()?);
            }
            codes.push(*code);
        }
    }
    let (greatest, values) = (texts.len() as u32 - 1, StringViewArray::from(texts).gc());
    let codes = Arc::new(UInt8Array::new(codes.into(), nulls_of(batches)));
    let is_whole = Withheld::rows(&values).is_empty();
    is_whole.then(|| lake::Coded { codes, greatest, meaning: Meaning::PlaceIn(Arc::new(values)) })
}

fn rows_of(batches: &[ArrayRef]) -> usize {
    batches.iter().map(Array::len).sum()
}

fn nulls_of(batches: &[ArrayRef]) -> Option<NullBuffer> {
    let mut all = datafusion::arrow::array::NullBufferBuilder::new(rows_of(batches));
    for batch in batches {
        match batch.nulls() {
            Some(nulls) => all.append_buffer(nulls),
            None => all.append_n_non_nulls(batch.len()),
        }
    }
    all.finish()
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{BooleanArray, Decimal128Array, Int32Array, Int64Array, Scalar};
    use datafusion::arrow::compute::kernels::cmp::not_distinct;
    use datafusion::arrow::compute::{FilterBuilder, filter};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const ROWS: usize = BATCH_ROWS + 300;

    fn column(seed: usize, random: &mut StdRng) -> ArrayRef {
        let span = [0, 254, 255, 256, 0xffff, 0x1_0000, 0xffff_ffff, 1 << 32][seed / 4 % 8];
        let least = [0, -7, i32::MIN.into(), i64::MIN, i64::MAX - span][random.random_range(0..5)];
        let nulls = [0.0, 0.0, 0.3, 1.0][random.random_range(0..4)];
        let numbers = (0..ROWS).map(|row| {
            let number = least + [0, span, random.random_range(0..=span)][row.min(2)];
            (!random.random_bool(nulls)).then_some(number)
        });
        match seed % 4 {
            0 => Arc::new(Int32Array::from_iter(numbers.map(|it| Some(it? as i32)))),
            1 => Arc::new(Int64Array::from_iter(numbers)),
            2 => {
                let units = Decimal128Array::from_iter(numbers.map(|it| it.map(i128::from)));
                Arc::new(units.with_data_type(DataType::Decimal128(30, 2)))
            }
            _ => Arc::new(StringViewArray::from_iter(numbers.map(|it| Some(it?.to_string())))),
        }
    }

    #[test]
    fn a_packed_column_gives_its_values_back_in_every_way() {
        let mut tested_by_codes = 0;
        for seed in 0..320 {
            let random = &mut StdRng::seed_from_u64(seed as u64);
            let all = column(seed, random);
            let batches = vec![all.slice(0, BATCH_ROWS), all.slice(BATCH_ROWS, 300)];
            let packed = Packed::of(batches.clone());
            let selected = BooleanBuffer::collect_bool(ROWS, |_| random.random_bool(0.6));
            let mask = BooleanArray::new(selected.clone(), None);

            assert_eq!(&packed.batch(0, None).unwrap(), &batches[0], "seed {seed}");
            let last = FilterBuilder::new(&mask.slice(BATCH_ROWS, 300)).build();
            assert_eq!(&packed.batch(1, Some(&last)).unwrap(), &last.filter(&batches[1]).unwrap());
            let rows = UInt32Array::from_iter_values(selected.set_indices_u32());
            assert_eq!(&packed.gather(&rows).unwrap(), &filter(&all, &mask).unwrap());

            let Some(coded) = packed.with_few_values(ROWS) else { continue };
            let sought = Scalar::new(all.slice(1, 1));
            let test = |values: &ArrayRef| not_distinct(values, &sought).unwrap().values().clone();
            let found = coded.narrow(&selected, &test(&coded.values().unwrap()));
            assert_eq!(found, &selected & &test(&all), "seed {seed}");
            tested_by_codes += 1;
        }
        assert!(tested_by_codes > 50);
    }
}
