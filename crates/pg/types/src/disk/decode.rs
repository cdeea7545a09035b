//! Builds a column from stored values.

use std::borrow::Cow;

use arrow_array::ArrayRef;
use arrow_array::builder::GenericByteViewBuilder;
use arrow_array::types::ByteViewType;
use pgformat::heap::Malformed;
use pgformat::toast::Datum;

use super::budget::{Budget, Meter};
use super::withheld::{self, MARK};
use super::{Result, Stored, contents, fixed, numeric, utf8};
use crate::{ColumnBuilder, Numeric, PgType, Value};

const MISFIT: Malformed = Malformed("a value does not fit its column's type");

/// What a value takes in its column at most, besides the bytes of a long one.
const CELL_BYTES: usize = 16;

/// Arrow would give a value of this length a buffer to itself anyway.
const OWN_BUFFER_BYTES_MIN: usize = 2 << 20;

/// Every method takes what it makes out of a budget. If that runs out it fails with
/// [`super::TOO_LARGE`], and after any error the column is as it was.
pub struct Decoder<'a> {
    stored: &'a Stored,
    column: ColumnBuilder,
}

impl<'a> Decoder<'a> {
    pub fn new(stored: &'a Stored) -> Decoder<'a> {
        Decoder { stored, column: ColumnBuilder::new(&stored.ty, 0) }
    }

    /// Takes a value that is not out of line, or `None` for a null. It may be withheld.
    #[inline]
    pub fn push(&mut self, datum: Option<Datum>, budget: &mut Budget) -> Result<()> {
        budget.spend(CELL_BYTES)?;
        match datum {
            Some(datum @ (Datum::Plain(stored) | Datum::Compressed(stored))) => {
                self.decode_or_withhold(datum, Some(stored.len()), budget)
            }
            Some(Datum::External(_)) => Err(Malformed("a value has not been fetched")),
            None => {
                self.column.push_null();
                Ok(())
            }
        }
    }

    /// Takes the column's missing value, for a row that stores none of it. It may be withheld.
    pub fn push_missing(&mut self, contents: Option<&[u8]>, budget: &mut Budget) -> Result<()> {
        let Some(contents) = contents else { return self.push(None, budget) };
        budget.spend(CELL_BYTES)?;
        self.decode_or_withhold(Datum::Plain(contents), None, budget)
    }

    /// Takes a value that someone has asked for, whatever it becomes.
    pub fn push_whole(&mut self, datum: Datum, budget: &mut Budget) -> Result<()> {
        self.decode(datum, true, &mut Meter::new(Budget::new(usize::MAX), budget))
    }

    /// Takes what [`super::Withheld::marked`] gave.
    pub fn push_withheld(&mut self, marked: &str) -> Result<()> {
        match &mut self.column {
            ColumnBuilder::Text(column) => column.append_value(marked),
            ColumnBuilder::Bytes(column) => column.append_value(marked),
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    /// Takes a value that has been decoded before.
    pub fn push_value(&mut self, value: &Value) -> crate::Result<()> {
        self.column.push(value)
    }

    pub fn finish(mut self) -> ArrayRef {
        self.column.finish()
    }

    #[inline]
    fn decode_or_withhold(
        &mut self,
        datum: Datum,
        stored_bytes: Option<usize>,
        budget: &mut Budget,
    ) -> Result<()> {
        let mut meter = Meter::new(Budget::of_value(stored_bytes.unwrap_or(0)), budget);
        let Err(why) = self.decode(datum, false, &mut meter) else { return Ok(()) };
        let has_room = matches!(self.column, ColumnBuilder::Text(_) | ColumnBuilder::Bytes(_));
        if meter.is_job_over || !has_room {
            return Err(why);
        }
        budget.spend(MARK.len() + 2 * stored_bytes.unwrap_or(0))?;
        self.push_withheld(&withheld::marked(stored_bytes.map(|_| datum)))
    }

    #[inline]
    fn decode(&mut self, datum: Datum, may_have_mark: bool, meter: &mut Meter) -> Result<()> {
        use PgType::{Bpchar, Bytea, Json, Opaque, Text, Varchar};
        let contents = contents(datum, meter)?;
        let bytes = &*contents;
        // The common types go straight in, and long values are not copied on the way.
        match (&mut self.column, &self.stored.ty) {
            (ColumnBuilder::Int2(column), _) => {
                column.append_value(i16::from_le_bytes(fixed(bytes)?))
            }
            (ColumnBuilder::Int4(column), _) => {
                column.append_value(i32::from_le_bytes(fixed(bytes)?))
            }
            (ColumnBuilder::Int8(column), _) => {
                column.append_value(i64::from_le_bytes(fixed(bytes)?))
            }
            (ColumnBuilder::Text(column), Text | Varchar(_) | Bpchar(_) | Json) => {
                let text = utf8(bytes)?;
                if is_kept_whole(&contents) {
                    adopt(column, contents)?
                } else {
                    column.append_value(text)
                }
            }
            (ColumnBuilder::Bytes(column), Bytea | Opaque(_)) => {
                // Nothing else can begin with the mark: no text has a zero byte.
                if !may_have_mark && bytes.starts_with(MARK.as_bytes()) {
                    return Err(Malformed("a value looks like one that is withheld"));
                }
                if is_kept_whole(&contents) {
                    adopt(column, contents)?
                } else {
                    column.append_value(bytes)
                }
            }
            (ColumnBuilder::Decimal { values, scale }, ty) => {
                let precision = ty.decimal().ok_or(MISFIT)?.0;
                values.append_value(decimal(numeric(bytes, meter)?, precision, *scale)?)
            }
            (column, _) => column.push(&self.stored.read(bytes, meter)?).map_err(|_| MISFIT)?,
        }
        Ok(())
    }
}

fn is_kept_whole(contents: &[u8]) -> bool {
    contents.len() >= OWN_BUFFER_BYTES_MIN
}

/// What a value was decompressed into becomes a buffer of the column.
fn adopt<T: ByteViewType>(
    column: &mut GenericByteViewBuilder<T>,
    contents: Cow<[u8]>,
) -> Result<()> {
    let length = contents.len() as u32;
    let block = column.append_block(contents.into_owned().into());
    column.try_append_view(block, 0, length).map_err(|_| MISFIT)
}

/// PostgreSQL takes a function's word for the modifier of the rows that it returns, so a column can
/// hold a number of another scale or precision than its own. A decimal would change that number.
#[inline]
fn decimal(number: Numeric, precision: u8, scale: u8) -> Result<i128> {
    let fits = |units: &i128| units.unsigned_abs() < 10u128.pow(precision.into());
    let units = match number.to_decimal(scale) {
        nan if number.is_nan() => nan,
        units => units.filter(|units| fits(units) && number.scale() == Some(scale.into())),
    };
    units.ok_or(Malformed("a numeric does not have its column's precision and scale"))
}
