//! What is known of some rows without reading them, and the conditions that this can rule out.
//!
//! Bounds are taken from the columns as queries see them, before any value has overflowed. So an
//! infinity or a NaN is within them like any other value. Where a value is withheld there are none.

use std::cmp::{Ordering, Reverse};
use std::collections::BTreeSet;
use std::slice;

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
/// For each column. A cut lists them with the file.
const CLUSTERS_MAX: usize = 8;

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
    /// For a column that has [strays](crate::Section), a few ranges that have all its values. In the order of the columns.
    #[serde(deserialize_with = "types::added::since::<16, _, _>")]
    pub(crate) clusters: Vec<Span>,
}

/// A range of one column's integers, with both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub column: i16,
    pub low: i64,
    pub high: i64,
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
    pub fn new(rows: u64, columns: Vec<ColumnStatistics>) -> Statistics {
        Statistics { rows, columns, clusters: vec![] }
    }

    pub fn column(&self, number: i16) -> Option<&ColumnStatistics> {
        self.columns.binary_search_by_key(&number, |it| it.number).ok().map(|at| &self.columns[at])
    }

    /// A column's bounds, if they are integers.
    pub fn ends(&self, column: i16) -> Option<(i128, i128)> {
        match self.column(column).map(|it| (&it.lower, &it.upper))? {
            (Some(Bound::Integer(low)), Some(Bound::Integer(high))) => Some((*low, *high)),
            _ => None,
        }
    }

    /// Ranges that have all of a column's values, each [`clamped`]. There is none if all are null.
    pub(crate) fn ranges(&self, column: i16) -> impl Iterator<Item = (i64, i64)> {
        let own = self.clusters.iter().filter(move |it| it.column == column);
        let is_null = self.column(column).is_some_and(|it| it.nulls == self.rows);
        let whole = (!is_null && own.clone().next().is_none()).then(|| {
            let (low, high) = self.ends(column).unwrap_or((i128::MIN, i128::MAX));
            (clamped(low), clamped(high))
        });
        own.map(|it| (it.low, it.high)).chain(whole)
    }

    /// `ranges` have all the column's values.
    pub(crate) fn set_clusters(&mut self, column: i16, ranges: Vec<(i64, i64)>) {
        self.clusters.retain(|it| it.column != column);
        let own = covering(ranges, CLUSTERS_MAX).into_iter();
        self.clusters.extend(own.map(|(low, high)| Span { column, low, high }));
        self.clusters.sort_by_key(|it| it.column);
    }

    /// Adds more rows with the same columns.
    pub(crate) fn merge(&mut self, more: &Statistics) {
        if self.rows == 0 {
            return *self = more.clone();
        }
        let clustered = self.clusters.iter().chain(&more.clusters).map(|it| it.column);
        for column in BTreeSet::from_iter(clustered) {
            self.set_clusters(column, self.ranges(column).chain(more.ranges(column)).collect());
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
        let may_meet = |span| self.may_meet_within(condition, slice::from_ref(span));
        self.may_meet_within(condition, &[])
            && self
                .clusters
                .chunk_by(|a, b| a.column == b.column)
                .all(|own| own.iter().any(may_meet))
    }

    /// The same for those of the rows whose values are null or lie within the spans.
    pub(crate) fn may_meet_within(&self, condition: &Condition, spans: &[Span]) -> bool {
        match condition {
            Condition::All(parts) => parts.iter().all(|part| self.may_meet_within(part, spans)),
            Condition::Any(parts) => parts.iter().any(|part| self.may_meet_within(part, spans)),
            Condition::Column(number, test) => self.column(*number).is_none_or(|column| {
                let own = spans.iter().find(|it| it.column == *number);
                let own = own.map(|it| [it.low, it.high].map(|end| Bound::Integer(end.into())));
                let ends = match &own {
                    Some([low, high]) => (Some(low), Some(high)),
                    None => (column.lower.as_ref(), column.upper.as_ref()),
                };
                test.may_pass(ends, column.nulls, self.rows)
            }),
        }
    }
}

/// The nearest that fits. That keeps the order, but makes some numbers equal.
fn clamped(number: i128) -> i64 {
    number.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

/// At most so many ranges, apart and in order, that have all these. They leave out the widest gaps.
fn covering(mut ranges: Vec<(i64, i64)>, count_max: usize) -> Vec<(i64, i64)> {
    ranges.sort_unstable();
    let Some(&(low, mut high)) = ranges.first() else { return ranges };
    let mut gaps = vec![];
    for (next_low, next_high) in ranges {
        gaps.extend((next_low > high).then_some([high, next_low]));
        high = high.max(next_high);
    }
    if gaps.len() >= count_max {
        gaps.select_nth_unstable_by_key(count_max - 1, |[low, high]| Reverse(low.abs_diff(*high)));
        gaps.truncate(count_max - 1);
        gaps.sort_unstable();
    }
    let ends = [&[low], gaps.as_flattened(), &[high]].concat();
    ends.as_chunks().0.iter().map(|[low, high]| (*low, *high)).collect()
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

    /// Those that it tests.
    pub(crate) fn columns(&self) -> BTreeSet<i16> {
        match self {
            Condition::All(parts) | Condition::Any(parts) => {
                parts.iter().flat_map(Condition::columns).collect()
            }
            Condition::Column(number, _) => [*number].into(),
        }
    }

    /// A few ranges in which each row that meets it has its [`clamped`] value of the column. `None` if
    /// that may be anything, or null.
    pub(crate) fn ranges(&self, column: i16) -> Option<Vec<(i64, i64)>> {
        let both = |ours: Vec<(i64, i64)>, theirs: Vec<(i64, i64)>| {
            let pairs =
                ours.iter().flat_map(|a| theirs.iter().map(|b| (a.0.max(b.0), a.1.min(b.1))));
            covering(pairs.filter(|(low, high)| low <= high).collect(), CLUSTERS_MAX)
        };
        match self {
            Condition::All(parts) => parts.iter().filter_map(|it| it.ranges(column)).reduce(both),
            Condition::Any(parts) => {
                let all = parts.iter().map(|it| it.ranges(column)).collect::<Option<Vec<_>>>()?;
                Some(covering(all.concat(), CLUSTERS_MAX))
            }
            Condition::Column(number, Test::Is(order, Bound::Integer(it))) if *number == column => {
                let low = if order.is_lt() { i64::MIN } else { clamped(*it) };
                Some(vec![(low, if order.is_gt() { i64::MAX } else { clamped(*it) })])
            }
            Condition::Column(..) => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Test {
    IsNull,
    IsNotNull,
    /// The column's value compares so with this one, which has the column's type.
    Is(Ordering, Bound),
}

impl Test {
    fn may_pass(&self, ends: (Option<&Bound>, Option<&Bound>), nulls: u64, rows: u64) -> bool {
        let (lower, upper) = ends;
        match self {
            Test::IsNull => nulls > 0,
            _ if nulls == rows => false,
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
        Statistics::new(values.len() as u64, columns)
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
