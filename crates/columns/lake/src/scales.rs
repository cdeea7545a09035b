//! Chooses the decimal that stands for a numeric with no precision.
//!
//! Iceberg gives a field one scale, in all of a table's files and so in all of a parent's partitions.
//! A decimal is kept for as long as the values fit it. If they would fit only another, the tables are
//! written anew. If they fit none, the scale is kept, and some values overflow.
//!
//! Other engines size a result by the whole digits that its operands' types claim, and round its fraction
//! to stay within 38 digits. So a decimal claims at most 18 unless its values need them, and the
//! catalog fits that to each engine.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow_array::Array;
use arrow_array::cast::AsArray;
use rows::{Catalog, TableId};
use serde::{Deserialize, Serialize};
use types::disk::Withheld;
use types::{Numeric, PgType, Value};

use crate::cut::{DataFile, Table};
use crate::data_file::{DECIMAL_DIGITS, DecimalType};

/// Where two sums meet, DuckDB rounds both to the smaller scale, and it rounds a quoted literal to its
/// column's. So even whole numbers get so many places, unless their whole digits leave no room.
pub(crate) const SCALE_MIN: u8 = 8;

/// A scale that replaces another is a multiple of this, so that a table is seldom written anew.
const SCALE_STEP: u8 = 4;

/// That of most quotients. Only digits other than zero get more.
const ORDINARY_SCALE_MAX: u8 = 20;

/// The most whole digits that fit beside a quotient's places.
const ORDINARY_WHOLE_MAX: u8 = DECIMAL_DIGITS - ORDINARY_SCALE_MAX;

/// A file holds a decimal of so many digits as a `long`.
const LONG_DIGITS: u8 = 18;

/// Those of any `int`. pyiceberg refuses a filter whose bound a file's decimal cannot hold.
const WHOLE_MIN: u8 = 10;

/// The whole digits of a decimal for numbers that have so many.
fn with_room(whole: u8, scale: u8) -> u8 {
    let choices = [LONG_DIGITS.saturating_sub(scale), ORDINARY_WHOLE_MAX];
    choices.into_iter().find(|it| *it >= whole.max(WHOLE_MIN)).unwrap_or(whole + 2)
}

/// The most that some numbers have. Those that no decimal holds, such as NaN, do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digits {
    pub(crate) whole: u8,
    /// Without zeros at the end.
    fraction: u8,
    /// With them.
    shown: u8,
}

impl Digits {
    /// Of a column of numerics that are not held as decimals, or of arrays of them.
    pub fn of(values: &dyn Array, ty: &PgType) -> Option<Digits> {
        let withheld = Withheld::rows(values);
        let rows = (0..values.len()).filter(|row| withheld.binary_search(row).is_err());
        let of_row = |row| match ty {
            PgType::Numeric(_) => {
                Digits::of_one(&Numeric::read(values.as_binary_view().value(row)))
            }
            _ => Digits::within(&Value::at(values, row, ty).ok()?),
        };
        rows.filter(|row| values.is_valid(*row)).map(of_row).fold(None, Digits::of_both)
    }

    fn within(value: &Value) -> Option<Digits> {
        match value {
            Value::Numeric(number) => Digits::of_one(number),
            Value::Array(it) => it.elements.iter().map(Digits::within).fold(None, Digits::of_both),
            _ => None,
        }
    }

    fn of_one(number: &Numeric) -> Option<Digits> {
        let whole = number.exponent().map_or(0, |exponent| (exponent + 1).max(0));
        let digits = Digits {
            whole: whole.try_into().ok()?,
            fraction: number.trim_scale().scale()?.try_into().ok()?,
            shown: number.scale()?.min(DECIMAL_DIGITS.into()) as u8,
        };
        digits.fit(digits.fraction).then_some(digits)
    }

    pub fn of_both(a: Option<Digits>, b: Option<Digits>) -> Option<Digits> {
        let Some((a, b)) = a.zip(b) else { return a.or(b) };
        let (whole, fraction) = (a.whole.max(b.whole), a.fraction.max(b.fraction));
        Some(Digits { whole, fraction, shown: a.shown.max(b.shown) })
    }

    /// Deleted rows count, until their files are compacted.
    pub fn in_files<'a>(files: impl Iterator<Item = &'a DataFile>, column: i16) -> Option<Digits> {
        files.map(|file| file.statistics.column(column)?.digits).fold(None, Digits::of_both)
    }

    fn fit(self, scale: u8) -> bool {
        self.fraction <= scale && self.whole.saturating_add(scale) <= DECIMAL_DIGITS
    }
}

/// What a column's decimal is chosen by.
#[derive(Clone, Debug, Default)]
pub struct Evidence {
    /// Those that files have.
    decimals: BTreeSet<DecimalType>,
    digits: Option<Digits>,
}

impl Evidence {
    pub fn with(mut self, decimal: Option<DecimalType>, digits: Option<Digits>) -> Evidence {
        self.decimals.extend(decimal);
        Evidence { digits: Digits::of_both(self.digits, digits), ..self }
    }

    /// Once all files have this decimal, it is chosen again. So tables settle on one.
    pub fn decimal(&self) -> DecimalType {
        let scale = self.scale();
        let whole_max = DECIMAL_DIGITS.saturating_sub(scale);
        let needed = self.digits.map(|digits| digits.whole.min(whole_max));
        let roomy = |more| with_room(needed.unwrap_or(0) + more, scale).min(whole_max);
        let is_close = |whole: u8| {
            whole >= WHOLE_MIN.min(whole_max)
                && needed.is_none_or(|it| (it..=roomy(4)).contains(&whole))
        };
        let kept = self.decimals.iter().rfind(|it| it.scale == scale && is_close(it.whole));
        let whole = roomy(0);
        kept.copied().unwrap_or(DecimalType { scale, whole })
    }

    fn scale(&self) -> u8 {
        let room = DECIMAL_DIGITS.saturating_sub(self.digits.map_or(0, |it| it.whole));
        let least = SCALE_MIN.min(room);
        let scales = || self.decimals.iter().rev().map(|it| it.scale).filter(|it| *it >= least);
        let in_use = scales().next();
        let Some(digits) = self.digits else { return in_use.unwrap_or(SCALE_MIN) };
        let tight = digits.shown.min(ORDINARY_SCALE_MAX).max(digits.fraction);
        let roomy = if in_use.is_some() { tight.next_multiple_of(SCALE_STEP) } else { tight };
        let new = roomy.max(least).min(room);
        let fitting = scales().chain([new]).find(|it| digits.fit(*it));
        fitting.or(in_use).unwrap_or(digits.fraction.clamp(least, ORDINARY_SCALE_MAX))
    }
}

/// The evidence in all the tables of a cut.
pub struct Scales {
    catalog: Arc<Catalog>,
    /// For each table that is related to others by inheritance, the one that stands for them all.
    representatives: BTreeMap<TableId, TableId>,
    columns: BTreeMap<FamilyColumn, Evidence>,
}

/// A representative, and a column's number and name. Only if both agree can a parent serve it as one field.
type FamilyColumn = (TableId, i16, String);

impl Scales {
    pub fn new(catalog: &Arc<Catalog>, tables: &BTreeMap<TableId, Arc<Table>>) -> Scales {
        let (representatives, columns) = (representatives(catalog), BTreeMap::new());
        let mut scales = Scales { catalog: catalog.clone(), representatives, columns };
        for (id, table) in tables {
            for (column, decimal) in table.decimals() {
                let all = scales.columns.entry(scales.key(*id, column)).or_default();
                *all = std::mem::take(all).with(Some(decimal), table.digits.get(&column).copied());
            }
        }
        scales
    }

    /// A column that has been dropped is its table's alone.
    fn key(&self, id: TableId, number: i16) -> FamilyColumn {
        let columns = self.catalog.table(id).map_or(&[][..], |table| &table.columns);
        match columns.binary_search_by_key(&number, |column| column.number) {
            Ok(at) => {
                (*self.representatives.get(&id).unwrap_or(&id), number, columns[at].name.clone())
            }
            Err(_) => (id, number, String::new()),
        }
    }

    /// By column. `own` is the table as it was last written, which may have been since the cut.
    pub fn evidence(&self, id: TableId, own: Option<&Table>) -> BTreeMap<i16, Evidence> {
        let columns = self.catalog.table(id).into_iter().flat_map(|table| table.columns.iter());
        let shared = |number| Some((number, self.columns.get(&self.key(id, number))?.clone()));
        let mut all = BTreeMap::from_iter(columns.filter_map(|column| shared(column.number)));
        for (column, decimal) in own.iter().flat_map(|own| own.decimals()) {
            let digits = own.and_then(|own| own.digits.get(&column).copied());
            let evidence = all.remove(&column).unwrap_or_default();
            all.insert(column, evidence.with(Some(decimal), digits));
        }
        all
    }

    /// Whether the table must be written anew with another decimal.
    pub fn would_change(&self, id: TableId, table: &Table) -> bool {
        let chosen = |column| self.columns[&self.key(id, column)].decimal();
        table.decimals().any(|(column, decimal)| chosen(column) != decimal)
    }
}

/// A table may have several parents, so families overlap.
fn representatives(catalog: &Catalog) -> BTreeMap<TableId, TableId> {
    let mut relatives = BTreeMap::<_, Vec<_>>::new();
    for parent in catalog.all_tables() {
        for child in parent.children.iter().map(|&oid| TableId { oid, ..parent.id }) {
            relatives.entry(parent.id).or_default().push(child);
            relatives.entry(child).or_default().push(parent.id);
        }
    }
    let mut representatives = BTreeMap::new();
    while let Some((first, mut reached)) = relatives.pop_first() {
        representatives.insert(first, first);
        while let Some(table) = reached.pop() {
            representatives.insert(table, first);
            reached.extend(relatives.remove(&table).unwrap_or_default());
        }
    }
    representatives
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn evidence(scales: &[u8], numbers: &[Numeric]) -> Evidence {
        let digits = numbers.iter().map(Digits::of_one).fold(None, Digits::of_both);
        let decimal = |&scale| DecimalType { scale, whole: WHOLE_MIN.min(DECIMAL_DIGITS - scale) };
        Evidence { decimals: scales.iter().map(decimal).collect(), digits }
    }

    #[test]
    fn a_scale_has_eight_places_or_more_and_changes_only_to_hold_all_values() {
        for (scales, numbers, expected) in [
            (&[][..], "900.00 12000.00 NaN 1e50", 8),
            (&[], "1.0000000000000000000000000000000000000000", 20),
            (&[], "7", 8),
            (&[2], "1.500 7", 8),
            (&[4], "NaN", 8),
            (&[8], "1.5000000000 7", 8),
            (&[8], "1.000000005", 12),
            (&[2, 10], "1.5", 10),
            (&[20], "1e30 0.5", 7),
            (&[0], "1e37", 0),
            (&[12], "1e30 0.000000000001", 12),
        ] {
            let parsed = Vec::from_iter(numbers.split(' ').map(|it| it.parse().unwrap()));
            assert_eq!(evidence(scales, &parsed).scale(), expected, "{scales:?} {numbers}");
        }
    }

    #[test]
    fn whole_digits_follow_the_values_up_and_down_and_seldom_change() {
        for (in_use, number, expected) in [
            (None, "9.99", 10),
            (None, "100", 10),
            (None, "0.000000001", 18),
            (None, "1e37", 38),
            (Some(4), "9999", 10),
            (Some(17), "100000000000000000.5", 18),
            (Some(18), "1000000.5", 18),
            (Some(24), "1e19", 24),
            (Some(30), "10", 10),
        ] {
            let found = evidence(&[], &[number.parse().unwrap()]);
            let in_use = in_use.map(|whole| DecimalType { scale: found.scale(), whole });
            let chosen = found.clone().with(in_use, None).decimal();
            assert_eq!(chosen.whole, expected, "{in_use:?} {number}");
            assert_eq!(found.with(Some(chosen), None).decimal(), chosen);
        }
    }

    proptest! {
        #[test]
        fn numbers_that_fit_some_scale_fit_the_chosen_one_and_it_stays(
            scales in prop::collection::vec(0..=DECIMAL_DIGITS, 0..3),
            numbers in prop::collection::vec("-?[0-9]{1,30}(\\.[0-9]{0,24}0{0,20})?", 1..4),
        ) {
            let numbers = Vec::from_iter(numbers.iter().map(|it| it.parse::<Numeric>().unwrap()));
            let all_fit = |scale| numbers.iter().all(|it| it.to_decimal(scale).is_some());
            let chosen = evidence(&scales, &numbers).scale();
            prop_assert_eq!(all_fit(chosen), (0..=DECIMAL_DIGITS).any(all_fit));
            prop_assert_eq!(evidence(&[chosen], &numbers).scale(), chosen);
        }
    }
}
