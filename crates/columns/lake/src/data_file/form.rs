//! How a file holds a column whose plain Iceberg type other engines would compare wrongly.
//!
//! They get a value that compares as PostgreSQL's does. What that leaves out, a numeric's display
//! scale or a `char(n)`'s padding, is its *detail*, in a field that only Tidemark reads.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::builder::StringViewBuilder;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Int32Type};
use arrow_array::{Array, ArrayRef, Decimal128Array, Int32Array, StringViewArray};
use rows::Column;
use serde::{Deserialize, Serialize};
use types::disk::Printer;
use types::named::{Kind, Money};
use types::{ColumnBuilder, Numeric, PgType, Rounding};

use crate::iceberg::Type;

/// The most that a decimal has.
pub const DECIMAL_DIGITS: u8 = PgType::DECIMAL_DIGITS_MAX as u8;

/// The precision and scale that hold any `money`.
pub const MONEY_DECIMAL: (u8, u8) = (19, 2);

/// The greatest length that PostgreSQL pads to.
const PADDING_MAX: usize = 10 << 20;

/// The decimal that stands for a numeric, as its digits after and before the point.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DecimalType {
    pub scale: u8,
    pub whole: u8,
}

impl DecimalType {
    pub fn precision_and_scale(self) -> (u8, u8) {
        (self.whole.saturating_add(self.scale).clamp(1, DECIMAL_DIGITS), self.scale)
    }
}

/// An array has its elements' form. Files of formats before 7 have every column plain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Form {
    #[default]
    Plain,
    /// A `uuid`, with no bounds in Parquet's footer. Java compares those as signed numbers.
    Unordered,
    /// The text of a value that does not compare as its text does, such as a `jsonb` or an enum's.
    /// Its field does not go by the column's name.
    Spelled,
    /// A `char(n)` without its padding.
    Trimmed,
    /// A `money` as a decimal.
    Cents,
    /// What formats 7 to 10 have for [`Form::Decimal`]. It claims all 38 digits, so other engines round.
    WidestDecimal { scale: u8 },
    /// A numeric whose declared shape, if it has one, is not a decimal's.
    Decimal(DecimalType),
    /// What PostgreSQL has on disk, for a type that we cannot print. Its field does not go by the
    /// column's name.
    Bytes,
}

impl Form {
    /// The form in which a column is written. `decimal` is asked only if the form has one.
    pub fn of(column: &Column, decimal: impl FnOnce() -> DecimalType) -> Form {
        let ty = column.pg_type.element().unwrap_or(&column.pg_type);
        let is_loosely_collated = column.collation.as_ref().is_some_and(|it| !it.is_deterministic);
        match (ty, ty.kind()) {
            (PgType::Opaque(_) | PgType::Record(_), _) => Form::Bytes,
            _ if is_loosely_collated => Form::Spelled,
            (PgType::Uuid, _) => Form::Unordered,
            (PgType::Bpchar(_), _) => Form::Trimmed,
            (_, Kind::Money) => Form::Cents,
            (_, Kind::Bits(_) | Kind::Simple(Printer::Bits | Printer::Text | Printer::Xml)) => {
                Form::Plain
            }
            (PgType::Numeric(_), _) if ty.decimal().is_none() => Form::Decimal(decimal()),
            (PgType::Text | PgType::Varchar(_) | PgType::Name | PgType::Char | PgType::Json, _) => {
                Form::Plain
            }
            // Whatever else has become text.
            _ if matches!(Type::of(ty, Form::Plain), Type::String | Type::List(_)) => Form::Spelled,
            _ => Form::Plain,
        }
    }

    /// Whether some version writes the column so.
    pub(super) fn is_known_for(self, column: &Column) -> bool {
        match (self, Form::of(column, || self.decimal().unwrap_or_default())) {
            (Form::Plain, _)
            | (Form::WidestDecimal { .. }, Form::Decimal(_))
            | (Form::Spelled, Form::Bytes) => true,
            (_, today) => self == today,
        }
    }

    /// If it is chosen by the column's values.
    pub fn decimal(self) -> Option<DecimalType> {
        match self {
            Form::WidestDecimal { scale } => {
                Some(DecimalType { scale, whole: DECIMAL_DIGITS.saturating_sub(scale) })
            }
            Form::Decimal(decimal) => Some(decimal),
            _ => None,
        }
    }

    /// The one that files of both can be read by. Readers widen a decimal, if the scale is the same.
    pub fn common(self, other: Form) -> Option<Form> {
        match (self, other) {
            (Form::Decimal(a), Form::Decimal(b)) if a.scale == b.scale => {
                Some(Form::Decimal(a.max(b)))
            }
            _ => (self == other).then_some(self),
        }
    }

    pub fn widens_to(self, other: Form) -> bool {
        self.common(other) == Some(other)
    }

    pub fn has_details(self) -> bool {
        self == Form::Trimmed || self.decimal().is_some()
    }

    /// `None` if the form leaves values as their type has them. One that it cannot hold becomes null.
    pub(super) fn split(self, values: &ArrayRef) -> Result<Option<Parts>> {
        let (own, details): (ArrayRef, Option<Int32Array>) = match self {
            Form::Plain | Form::Unordered | Form::Spelled | Form::Bytes => return Ok(None),
            Form::Trimmed => {
                let texts = values.as_string_view();
                let trimmed = || texts.iter().map(|it| Some((it?, it?.trim_end_matches(' '))));
                let padding =
                    trimmed().map(|it| it.map(|(all, own)| (all.len() - own.len()) as i32));
                let own: StringViewArray = trimmed().map(|it| Some(it?.1)).collect();
                (Arc::new(own), Some(padding.collect()))
            }
            Form::Cents => {
                let cents = |text: Option<&str>| Some(text?.parse::<Money>().ok()?.cents.into());
                let own: Decimal128Array = values.as_string_view().iter().map(cents).collect();
                (decimals(own, MONEY_DECIMAL)?, None)
            }
            Form::WidestDecimal { .. } | Form::Decimal(_) => {
                let (precision, scale) = self.decimal().unwrap_or_default().precision_and_scale();
                let limit = 10u128.pow(precision.into());
                let split = |bytes: Option<&[u8]>| {
                    let number = Numeric::read(bytes?);
                    let units = number.to_decimal(scale).filter(|it| it.unsigned_abs() < limit);
                    Some((units?, i32::from(number.scale()?)))
                };
                let (units, shown): (Vec<_>, Vec<_>) =
                    values.as_binary_view().iter().map(|it| split(it).unzip()).unzip();
                (decimals(units.into(), (precision, scale))?, Some(shown.into()))
            }
        };
        Ok(Some(Parts { own, details: details.map(|it| Arc::new(it) as _) }))
    }

    /// The values that [`Form::split`] kept.
    pub(super) fn join(self, parts: &Parts) -> Result<Option<ArrayRef>> {
        let Parts { own, details } = parts;
        let details = || {
            let details = details.as_ref().and_then(|it| it.as_primitive_opt::<Int32Type>());
            details.filter(|it| it.len() == own.len()).context("a column lacks its details")
        };
        let units = || own.as_primitive::<Decimal128Type>();
        Ok(Some(match self {
            Form::Plain | Form::Unordered | Form::Spelled | Form::Bytes => return Ok(None),
            Form::Trimmed => padded(own.as_string_view(), details()?.values())?,
            Form::Cents => {
                let text = |cents: i128| Money { cents: cents as i64 }.to_string();
                Arc::new(StringViewArray::from_iter(units().iter().map(|it| it.map(text))))
            }
            Form::WidestDecimal { scale } | Form::Decimal(DecimalType { scale, .. }) => {
                let mut numbers = ColumnBuilder::new(&PgType::NUMERIC, own.len());
                for (units, &shown) in units().iter().zip(details()?.values()) {
                    match units.map(|units| Numeric::Small { units, scale: scale.into() }) {
                        None => numbers.push_null(),
                        Some(number) if shown == i32::from(scale) => {
                            numbers.push_numeric(&number)?
                        }
                        Some(it) => {
                            numbers.push_numeric(&it.round(shown, Rounding::TowardZero)?)?
                        }
                    }
                }
                numbers.finish()
            }
        }))
    }
}

/// Some values of a column, in their Iceberg type.
pub(super) struct Parts {
    pub own: ArrayRef,
    /// If the form has any: a number for each value, or a list of them for each list.
    pub details: Option<ArrayRef>,
}

impl Parts {
    pub fn map(&self, change: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<Parts> {
        let details = self.details.as_ref().map(&change).transpose()?;
        Ok(Parts { own: change(&self.own)?, details })
    }
}

fn decimals(units: Decimal128Array, (precision, scale): (u8, u8)) -> Result<ArrayRef> {
    Ok(Arc::new(units.with_precision_and_scale(precision, scale.cast_signed())?))
}

fn padded(texts: &StringViewArray, spaces: &[i32]) -> Result<ArrayRef> {
    let (mut all, mut padded) = (StringViewBuilder::with_capacity(texts.len()), String::new());
    for (text, &spaces) in texts.iter().zip(spaces) {
        let Some(text) = text else {
            all.append_null();
            continue;
        };
        ensure!(spaces as usize <= PADDING_MAX, "a text cannot have {spaces} spaces of padding");
        text.clone_into(&mut padded);
        padded.extend(std::iter::repeat_n(' ', spaces as usize));
        all.try_append_value(&padded)?;
    }
    Ok(Arc::new(all.finish()))
}

/// Those of a table's columns, by number. All the files of one snapshot agree on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forms(BTreeMap<i16, Form>);

impl Forms {
    pub fn new(columns: &[Column], decimal: impl Fn(&Column) -> DecimalType) -> Forms {
        columns.iter().map(|it| (it.number, Form::of(it, || decimal(it)))).collect()
    }

    pub(crate) fn of(&self, column: i16) -> Form {
        self.0.get(&column).copied().unwrap_or_default()
    }

    /// Each column that has one, with its decimal.
    pub(crate) fn decimals(&self) -> impl Iterator<Item = (i16, DecimalType)> {
        self.0.iter().filter_map(|(column, form)| Some((*column, form.decimal()?)))
    }

    /// Whether this version would write the column so, with some decimal.
    pub(crate) fn suit(&self, column: &Column) -> bool {
        let form = self.of(column.number);
        form == Form::of(column, || form.decimal().unwrap_or_default())
    }
}

impl FromIterator<(i16, Form)> for Forms {
    fn from_iter<I: IntoIterator<Item = (i16, Form)>>(forms: I) -> Forms {
        Forms(forms.into_iter().filter(|(_, form)| *form != Form::Plain).collect())
    }
}
