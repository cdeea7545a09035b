//! A group's files, with what planning asks of them laid out flat.
//!
//! A large table has a hundred thousand files, and a file's own statistics are three pointers away. So the first
//! statement that needs a column's bounds copies them to one array, which lives as long as the group is unchanged.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::cut::{DataFile, Table};
use crate::statistics::Condition;

#[derive(Clone, Default)]
pub struct FileList {
    files: Arc<[DataFile]>,
    derived: Arc<Derived>,
}

#[derive(Default)]
struct Derived {
    /// All of them, and the live ones.
    rows: OnceLock<(u64, u64)>,
    outlines: Mutex<BTreeMap<i16, Arc<Outline>>>,
}

/// Where one column's values lie.
struct Outline {
    /// Of the files whose bounds are known.
    ends: Option<(i128, i128)>,
    /// It has all the ranges.
    hull: (i64, i64),
    /// Each with its file's place, in the order of the files.
    ranges: Vec<(i64, i64, u32)>,
}

impl From<Arc<[DataFile]>> for FileList {
    fn from(files: Arc<[DataFile]>) -> FileList {
        FileList { files, derived: Arc::default() }
    }
}

impl From<Vec<DataFile>> for FileList {
    fn from(files: Vec<DataFile>) -> FileList {
        Arc::<[_]>::from(files).into()
    }
}

impl Deref for FileList {
    type Target = [DataFile];

    fn deref(&self) -> &[DataFile] {
        &self.files
    }
}

impl FileList {
    fn rows(&self) -> (u64, u64) {
        let sum = |of: fn(&DataFile) -> u64| self.iter().map(of).sum();
        *self.derived.rows.get_or_init(|| (sum(DataFile::rows), sum(DataFile::live_rows)))
    }

    fn outline(&self, column: i16) -> Arc<Outline> {
        let make = || {
            let of_file = |(file, place): (&DataFile, u32)| {
                Vec::from_iter(file.statistics.ranges(column).map(|(low, high)| (low, high, place)))
            };
            let ranges = Vec::from_iter(self.iter().zip(0..).flat_map(of_file));
            let hull = ranges.iter().map(|it| (it.0, it.1)).fold((i64::MAX, i64::MIN), hull);
            let ends = self.iter().filter_map(|it| it.statistics.ends(column)).reduce(self::hull);
            Arc::new(Outline { ends, hull, ranges })
        };
        self.derived.outlines.lock().entry(column).or_insert_with(make).clone()
    }

    fn meeting<'a>(
        &'a self,
        condition: &'a Condition,
        wanted: &Wanted,
    ) -> impl Iterator<Item = &'a DataFile> + use<'a> {
        let places = self.places(wanted).unwrap_or_else(|| (0..self.len() as u32).collect());
        let near = places.into_iter().map(|place| &self[place as usize]);
        near.filter(|file| file.statistics.may_meet(condition))
    }

    /// The places of the files that have values in each column's ranges, and perhaps of more. `None` stands for all.
    fn places(&self, wanted: &Wanted) -> Option<Vec<u32>> {
        let of_column = |(column, wanted): &(i16, Vec<(i64, i64)>)| {
            let Outline { hull, ranges, .. } = &*self.outline(*column);
            let touches = |low, high| wanted.iter().any(|it| it.0 <= high && low <= it.1);
            if wanted.iter().any(|it| it.0 <= hull.0 && hull.1 <= it.1) && !ranges.is_empty() {
                return None;
            }
            let all = if touches(hull.0, hull.1) { &ranges[..] } else { &[] };
            let mut places =
                Vec::from_iter(all.iter().filter(|it| touches(it.0, it.1)).map(|it| it.2));
            places.dedup();
            Some(places)
        };
        wanted.iter().filter_map(of_column).min_by_key(Vec::len)
    }
}

fn hull<T: Ord>(a: (T, T), b: (T, T)) -> (T, T) {
    (a.0.min(b.0), a.1.max(b.1))
}

/// The columns that a condition confines, each with its ranges.
type Wanted = Vec<(i16, Vec<(i64, i64)>)>;

fn wanted(condition: &Condition) -> Wanted {
    condition.columns().into_iter().filter_map(|it| Some((it, condition.ranges(it)?))).collect()
}

impl Table {
    fn lists(&self) -> impl Iterator<Item = &FileList> {
        self.groups.iter().map(|group| &group.files)
    }

    pub fn file_count(&self) -> usize {
        self.lists().map(|it| it.len()).sum()
    }

    pub fn live_rows(&self) -> u64 {
        self.lists().map(|it| it.rows().1).sum()
    }

    /// A column's least and greatest value, among the files whose bounds are integers.
    pub fn ends(&self, column: i16) -> Option<(i128, i128)> {
        self.lists().filter_map(|it| it.outline(column).ends).reduce(hull)
    }

    /// Those that statistics do not rule out, oldest first.
    pub fn files_for<'a>(&'a self, condition: &'a Condition) -> impl Iterator<Item = &'a DataFile> {
        let wanted = wanted(condition);
        self.lists().flat_map(move |list| list.meeting(condition, &wanted))
    }

    /// At most how many those are, and about how many rows they have. It does not look at any of them.
    pub fn estimate_for(&self, condition: &Condition) -> (usize, u64) {
        let wanted = wanted(condition);
        let of_list = |list: &FileList| {
            let files = list.places(&wanted).map_or(list.len(), |it| it.len());
            (files, list.rows().0 * files as u64 / list.len().max(1) as u64)
        };
        self.lists().map(of_list).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Ordering;

    use arrow_array::{ArrayRef, Int64Array, UInt64Array};
    use rand::prelude::*;
    use rows::{Batch, Column};
    use types::PgType;

    use super::*;
    use crate::{Bound, ColumnStatistics, FileWriter, Forms, Statistics, Test};

    fn any_file() -> DataFile {
        let columns: Arc<[Column]> = [Column::new(1, "n", PgType::Int8)].into();
        let mut writer = FileWriter::new(columns.clone(), Forms::default()).unwrap();
        let values: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        writer
            .write(&Batch::new(columns, vec![values], UInt64Array::from(vec![1])).unwrap())
            .unwrap();
        writer.finish("file".into(), Default::default()).unwrap().0
    }

    fn condition(random: &mut StdRng, depth: u32) -> Condition {
        let (kind, count) = (random.random_range(0..4), random.random_range(0..12) >> depth);
        let mut parts = || (0..count).map(|_| condition(random, depth + 1)).collect();
        let test = match kind {
            0 => return Condition::All(parts()),
            1 => return Condition::Any(parts()),
            _ if random.random_bool(0.1) => {
                [Test::IsNull, Test::IsNotNull].choose(random).unwrap().clone()
            }
            _ => {
                let order =
                    *[Ordering::Less, Ordering::Equal, Ordering::Greater].choose(random).unwrap();
                let value = [random.random_range(-5..105), i128::MAX, i64::MIN.into()];
                Test::Is(
                    order,
                    Bound::Integer(value[random.random_range(0..20usize).saturating_sub(17)]),
                )
            }
        };
        Condition::Column(random.random_range(1..=3), test)
    }

    fn holds(condition: &Condition, row: &[Option<i64>; 3]) -> bool {
        match condition {
            Condition::All(parts) => parts.iter().all(|it| holds(it, row)),
            Condition::Any(parts) => parts.iter().any(|it| holds(it, row)),
            Condition::Column(number, test) => match (row[*number as usize - 1], test) {
                (own, Test::IsNull) => own.is_none(),
                (own, Test::IsNotNull) => own.is_some(),
                (own, Test::Is(order, it)) => {
                    own.is_some_and(|own| Bound::Integer(own.into()).cmp(it) == *order)
                }
            },
        }
    }

    #[test]
    fn every_file_with_a_wanted_row_is_found_and_no_file_that_statistics_rule_out() {
        let (template, random) = (any_file(), &mut StdRng::seed_from_u64(1));
        let mut file = |_| {
            let (mut whole, mut all) = (Statistics::default(), vec![]);
            for _ in 0..random.random_range(1..4) {
                let (nulls, rows) =
                    (*[0.0, 0.3, 1.0].choose(random).unwrap(), random.random_range(1..12));
                let mut value =
                    |_| (!random.random_bool(nulls)).then(|| random.random_range(0..100));
                let rows = Vec::from_iter((0..rows).map(|_| [0; 3].map(&mut value)));
                let values = |number: i16| {
                    Int64Array::from_iter(rows.iter().map(|it| it[number as usize - 1]))
                };
                // The third column is newer than the file.
                let columns =
                    [1, 2].map(|it| ColumnStatistics::of(it, &values(it), &PgType::Int8, 0));
                let mut own = Statistics::new(rows.len() as u64, columns.into());
                if random.random_bool(0.7) {
                    own.set_clusters(1, values(1).iter().flatten().map(|it| (it, it)).collect());
                }
                whole.merge(&own);
                all.extend(rows);
            }
            (DataFile { statistics: whole.into(), ..template.clone() }, all)
        };
        let (files, rows): (Vec<_>, Vec<_>) = (0..60).map(&mut file).unzip();
        let list = FileList::from(files);
        for _ in 0..3000 {
            let condition = condition(random, 0);
            let found = Vec::from_iter(list.meeting(&condition, &wanted(&condition)));
            for (file, rows) in list.iter().zip(&rows) {
                let is_found = found.iter().any(|it| std::ptr::eq(*it, file));
                assert!(is_found || !rows.iter().any(|it| holds(&condition, it)), "{condition:?}");
                assert!(!is_found || file.statistics.may_meet(&condition), "{condition:?}");
            }
        }
    }
}
