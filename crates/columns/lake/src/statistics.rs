//! What is known of some rows without reading them, and the conditions that this can rule out.
//!
//! Bounds are taken from the columns as queries see them, before any value has overflowed. So an
//! infinity or a NaN is within them like any other value. Where a value is withheld there are none.

use std::cmp::Ordering;

use arrow_arith::aggregate;
use arrow_array::cast::AsArray;
use arrow_array::types::{Decimal128Type, Int16Type, Int32Type, Int64Type, UInt32Type};
use arrow_array::{Array, ArrowNumericType};
use arrow_schema::DataType;
use serde::{Deserialize, Serialize};
use types::PgType;
use types::disk::Withheld;

use crate::scales::Digits;

const TEXT_BOUND_BYTES: usize = 32;

/// Orders as the Arrow value that it stands for. A decimal is its number of units.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Bound {
    Integer(i128),
    Bytes(Box<[u8]>),
}

impl Bound {
    /// The least and the greatest value, if there is any and the type has bounds.
    pub fn of(values: &dyn Array, ty: &PgType) -> Option<(Bound, Bound)> {
        Bound::beginnings_of(values, ty, usize::MAX)
    }

    /// The same, with no more than so many bytes of a text.
    fn beginnings_of(values: &dyn Array, ty: &PgType, bytes_max: usize) -> Option<(Bound, Bound)> {
        fn integers<T: ArrowNumericType<Native: Into<i128>>>(
            values: &dyn Array,
        ) -> Option<(Bound, Bound)> {
            let values = values.as_primitive::<T>();
            let (least, greatest) = (aggregate::min(values)?, aggregate::max(values)?);
            Some((Bound::Integer(least.into()), Bound::Integer(greatest.into())))
        }
        let beginning = |it: &[u8]| Bound::Bytes(it[..it.len().min(bytes_max)].into());
        let bytes = |least: &[u8], greatest: &[u8]| Some((beginning(least), beginning(greatest)));
        match values.data_type() {
            DataType::Int16 => integers::<Int16Type>(values),
            DataType::Int32 => integers::<Int32Type>(values),
            DataType::Int64 => integers::<Int64Type>(values),
            DataType::UInt32 => integers::<UInt32Type>(values),
            DataType::Decimal128(..) => integers::<Decimal128Type>(values),
            DataType::Utf8View => {
                let values = values.as_string_view();
                let least = aggregate::min_string_view(values)?;
                bytes(least.as_bytes(), aggregate::max_string_view(values)?.as_bytes())
            }
            DataType::FixedSizeBinary(_) if *ty == PgType::Uuid => {
                let values = values.as_fixed_size_binary();
                let least = aggregate::min_fixed_size_binary(values)?;
                bytes(least, aggregate::max_fixed_size_binary(values)?)
            }
            _ => None,
        }
    }

    /// Cuts a long text short. `ending` must then keep it on its side of the whole.
    fn shortened(self, ending: impl Fn(char) -> Option<String>) -> Option<Bound> {
        let Bound::Bytes(bytes) = &self else { return Some(self) };
        if bytes.len() <= TEXT_BOUND_BYTES {
            return Some(self);
        }
        let mut text = bytes[..TEXT_BOUND_BYTES].utf8_chunks().next()?.valid().to_owned();
        let last = text.pop()?;
        Some(Bound::Bytes((text + &ending(last)?).into_bytes().into()))
    }
}

/// Of a file, or of one of its row groups. Deleted rows count.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub rows: u64,
    /// In the order of their numbers.
    pub columns: Vec<ColumnStatistics>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnStatistics {
    pub number: i16,
    pub nulls: u64,
    /// Values that are in the overflow field. They are not among the nulls.
    pub overflowed: u64,
    /// `None` if unknown, or if all values are null.
    pub lower: Option<Bound>,
    pub upper: Option<Bound>,
    /// Only of numerics whose scale is chosen by their values.
    #[serde(deserialize_with = "types::added::since::<7, _, _>")]
    pub(crate) digits: Option<Digits>,
}

impl ColumnStatistics {
    pub fn of(number: i16, values: &dyn Array, ty: &PgType, overflowed: u64) -> ColumnStatistics {
        // One byte more tells that a text must be shortened.
        let (lower, upper) = Bound::beginnings_of(values, ty, TEXT_BOUND_BYTES + 1)
            .filter(|_| Withheld::rows(values).is_empty())
            .unzip();
        let (lower, upper) = match ty {
            // They rule nothing out, and only tell this file from one that has bounds in its footer.
            PgType::Float4 | PgType::Float8 => {
                (Some(Bound::Integer(i128::MIN)), Some(Bound::Integer(i128::MAX)))
            }
            _ => (lower, upper),
        };
        let next = |last: char| (last..=char::MAX).nth(1).map(String::from);
        ColumnStatistics {
            number,
            nulls: values.null_count() as u64,
            overflowed,
            lower: lower.and_then(|bound| bound.shortened(|last| Some(last.into()))),
            upper: upper.and_then(|bound| bound.shortened(next)),
            digits: None,
        }
    }
}

impl Statistics {
    pub fn column(&self, number: i16) -> Option<&ColumnStatistics> {
        self.columns.binary_search_by_key(&number, |it| it.number).ok().map(|at| &self.columns[at])
    }

    /// Adds more rows with the same columns.
    pub(crate) fn merge(&mut self, more: &Statistics) {
        if self.rows == 0 {
            return *self = more.clone();
        }
        for (ours, theirs) in self.columns.iter_mut().zip(&more.columns) {
            if ours.nulls == self.rows {
                (ours.lower, ours.upper) = (theirs.lower.clone(), theirs.upper.clone());
            } else if theirs.nulls < more.rows {
                ours.lower = ours.lower.take().zip(theirs.lower.clone()).map(|(a, b)| a.min(b));
                ours.upper = ours.upper.take().zip(theirs.upper.clone()).map(|(a, b)| a.max(b));
            }
            ours.digits = Digits::of_both(ours.digits, theirs.digits);
            ours.nulls += theirs.nulls;
            ours.overflowed += theirs.overflowed;
        }
        self.rows += more.rows;
    }

    /// False only if none of the rows meets the condition.
    pub fn may_meet(&self, condition: &Condition) -> bool {
        match condition {
            Condition::All(parts) => parts.iter().all(|part| self.may_meet(part)),
            Condition::Any(parts) => parts.iter().any(|part| self.may_meet(part)),
            Condition::Column(number, test) => {
                self.column(*number).is_none_or(|column| test.may_pass(column, self.rows))
            }
        }
    }
}

/// Something that every wanted row meets.
#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    All(Vec<Condition>),
    Any(Vec<Condition>),
    /// On the column with this number.
    Column(i16, Test),
}

impl Condition {
    pub const ALWAYS: Condition = Condition::All(Vec::new());
}

#[derive(Clone, Debug, PartialEq)]
pub enum Test {
    IsNull,
    IsNotNull,
    /// The column's value compares so with this one, which has the column's type.
    Is(Ordering, Bound),
}

impl Test {
    fn may_pass(&self, column: &ColumnStatistics, rows: u64) -> bool {
        let (lower, upper) = (column.lower.as_ref(), column.upper.as_ref());
        match self {
            Test::IsNull => column.nulls > 0,
            _ if column.nulls == rows => false,
            Test::IsNotNull => true,
            Test::Is(Ordering::Less, value) => lower.is_none_or(|lower| lower < value),
            Test::Is(Ordering::Greater, value) => upper.is_none_or(|upper| upper > value),
            Test::Is(Ordering::Equal, value) => {
                lower.is_none_or(|lower| lower <= value) && upper.is_none_or(|upper| upper >= value)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow_array::{Int64Array, StringViewArray};
    use proptest::prelude::*;

    use super::*;

    fn statistics(values: &dyn Array, ty: &PgType) -> Statistics {
        let columns = vec![ColumnStatistics::of(1, values, ty, 0)];
        Statistics { rows: values.len() as u64, columns }
    }

    #[test]
    fn an_infinity_is_within_the_bounds() {
        let later = Condition::Column(1, Test::Is(Ordering::Greater, Bound::Integer(9)));
        let finite = Int64Array::from(vec![Some(3), None, Some(9)]);
        let mut known = statistics(&finite, &PgType::TIMESTAMP);
        assert!(!known.may_meet(&later));
        known.merge(&statistics(&Int64Array::from(vec![i64::MAX]), &PgType::TIMESTAMP));
        assert!(known.may_meet(&later));
    }

    fn text() -> impl Strategy<Value = String> {
        "(a{29}|\u{10ffff}{8})?[ab\u{7f}é\u{d7ff}\u{10ffff}]{0,4}"
    }

    proptest! {
        #[test]
        fn no_matching_row_is_ruled_out(
            parts in prop::collection::vec(prop::collection::vec(prop::option::of(text()), 1..3), 1..4),
            wanted in text(),
        ) {
            let mut known = Statistics::default();
            for part in &parts {
                known.merge(&statistics(&StringViewArray::from(part.clone()), &PgType::Text));
            }
            for value in parts.iter().flatten() {
                let test = |other: &String| match value {
                    None => Test::IsNull,
                    Some(value) => Test::Is(value.cmp(other), Bound::Bytes(other.as_bytes().into())),
                };
                for other in value.iter().chain([&wanted]) {
                    prop_assert!(known.may_meet(&Condition::Column(1, test(other))));
                }
            }
        }
    }
}
