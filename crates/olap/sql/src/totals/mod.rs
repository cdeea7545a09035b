//! Counts and exact sums by group, to which rows can be added and from which they can be taken back.
//!
//! Every state is an integer, nulls and NaNs being counted apart. So taking a row back leaves exactly
//! what there would be had it never been added.

mod groups;

use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Int64Array, RecordBatch, RecordBatchOptions,
    UInt32Array,
};
use datafusion::arrow::compute::{filter_record_batch, take_arrays};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int64Type, Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::physical_expr::PhysicalExpr;
use types::DECIMAL_NAN;

pub use groups::Groups;

use crate::Session;
use crate::functions::aggregate::Aggregator;
use crate::functions::folds::{AnyFold, DecimalSum};
use crate::plan::{Op, Scalar};

const BATCH_ROWS: usize = 8192;
/// One group in so many may be without rows.
const EMPTY_GROUPS_SHARE: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    Count,
    IntegerSum,
    DecimalSum,
}

impl Measure {
    /// `None` for an aggregate that cannot take rows back.
    pub fn of(aggregate: &Scalar) -> Option<Measure> {
        match aggregate.op {
            Op::Aggregate(Aggregator::Count) => Some(Measure::Count),
            Op::Aggregate(Aggregator::Sum) => Some(Measure::IntegerSum),
            Op::Aggregate(Aggregator::Fold(fold)) if fold == AnyFold::of::<DecimalSum>() => {
                Some(Measure::DecimalSum)
            }
            _ => None,
        }
    }
}

/// How one statement makes totals of a scan's rows.
#[derive(Debug)]
pub struct Recipe {
    /// The keys, and then the measures.
    pub schema: SchemaRef,
    /// For each of the scan's filters, whether it may differ from statement to statement.
    pub sliding: Vec<bool>,
    /// The last gives the keys, and then the measures' arguments.
    pub(crate) steps: Vec<Step>,
    pub(crate) measures: Vec<Measure>,
    /// That of the steps, and of nothing else.
    pub(crate) session: Arc<Session>,
}

#[derive(Debug)]
pub enum Step {
    Filter(Arc<dyn PhysicalExpr>),
    Project(Vec<Arc<dyn PhysicalExpr>>, SchemaRef),
}

impl Recipe {
    /// Whether any statement with the same signature would have made the same of all rows so far.
    pub fn is_repeatable(&self) -> bool {
        !self.session.was_consulted()
    }

    /// Each row as a total by itself, for rows that do not repeat their keys.
    pub fn ungrouped(&self, rows: RecordBatch) -> Result<Subtotals> {
        let batch = self.apply(rows)?;
        let (keys, arguments) = batch.columns().split_at(self.keys());
        let mut counters = Counters::new(self);
        let numbers = Vec::from_iter(0..batch.num_rows());
        counters.add(self, arguments, &numbers, numbers.len(), 1);
        Ok(Subtotals { keys: keys.to_vec(), counters })
    }

    fn keys(&self) -> usize {
        self.schema.fields().len() - self.measures.len()
    }

    fn apply(&self, rows: RecordBatch) -> Result<RecordBatch> {
        self.steps.iter().try_fold(rows, |batch, step| {
            let rows = batch.num_rows();
            let column = |expr: &Arc<dyn PhysicalExpr>| expr.evaluate(&batch)?.into_array(rows);
            match step {
                Step::Filter(test) => Ok(filter_record_batch(&batch, column(test)?.as_boolean())?),
                Step::Project(_, schema) if rows == 0 => Ok(RecordBatch::new_empty(schema.clone())),
                Step::Project(exprs, schema) => {
                    batch_of(schema, exprs.iter().map(column).collect::<Result<_>>()?, rows)
                }
            }
        })
    }
}

fn batch_of(schema: &SchemaRef, columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

/// Totals that are being made.
pub struct Totals {
    recipe: Arc<Recipe>,
    /// `None` if there are no keys.
    groups: Option<Groups>,
    counters: Counters,
    numbers: Vec<usize>,
    rows_added: usize,
}

/// Totals that have been made.
pub struct Subtotals {
    keys: Vec<ArrayRef>,
    counters: Counters,
}

/// By group. Each of a measure's vectors may end early, where it would go on with zeros.
struct Counters {
    rows: Vec<i64>,
    measures: Vec<Sums>,
}

#[derive(Clone, Default)]
struct Sums {
    units: Vec<i128>,
    nulls: Vec<i64>,
    nans: Vec<i64>,
}

impl Totals {
    pub fn new(recipe: &Arc<Recipe>) -> Result<Totals> {
        let keys = &recipe.schema.fields()[..recipe.keys()];
        let groups = (!keys.is_empty()).then(|| Groups::new(Schema::new(keys).into()));
        let (groups, counters) = (groups.transpose()?, Counters::new(recipe));
        Ok(Totals { recipe: recipe.clone(), groups, counters, numbers: vec![], rows_added: 0 })
    }

    /// With a `sign` of -1, takes back rows that were added or merged in. Says how many passed the recipe's filters.
    pub fn add(&mut self, rows: RecordBatch, sign: i64) -> Result<usize> {
        let batch = self.recipe.apply(rows)?;
        let (keys, arguments) = batch.columns().split_at(self.recipe.keys());
        let groups = self.number(keys, batch.num_rows())?;
        self.counters.add(&self.recipe, arguments, &self.numbers, groups, sign);
        self.rows_added += batch.num_rows();
        Ok(batch.num_rows())
    }

    /// With either sign. Those of merged subtotals are not among them.
    pub fn rows_added(&self) -> usize {
        self.rows_added
    }

    /// The sum of two that have the same recipe.
    pub fn with(mut self, mut other: Totals) -> Result<Totals> {
        self.rows_added += other.rows_added;
        self.merge(&other.take()?)?;
        Ok(self)
    }

    pub fn merge(&mut self, other: &Subtotals) -> Result<()> {
        for start in (0..other.groups()).step_by(BATCH_ROWS) {
            quota::checkpoint();
            let rows = BATCH_ROWS.min(other.groups() - start);
            let keys = Vec::from_iter(other.keys.iter().map(|key| key.slice(start, rows)));
            let (groups, numbers) = (self.number(&keys, rows)?, &self.numbers);
            let (own, other) = (&mut self.counters, &other.counters);
            add_each(&mut own.rows, groups, numbers, other.rows.get(start..));
            for (own, other) in own.measures.iter_mut().zip(&other.measures) {
                add_each(&mut own.units, groups, numbers, other.units.get(start..));
                add_each(&mut own.nulls, groups, numbers, other.nulls.get(start..));
                add_each(&mut own.nans, groups, numbers, other.nans.get(start..));
            }
        }
        Ok(())
    }

    pub fn groups(&self) -> usize {
        self.counters.rows.len()
    }

    pub fn bytes(&self) -> usize {
        self.groups.as_ref().map_or(0, Groups::bytes) + self.counters.bytes()
    }

    /// Leaves it empty.
    pub fn take(&mut self) -> Result<Subtotals> {
        let Totals { groups, counters, .. } = std::mem::replace(self, Totals::new(&self.recipe)?);
        let groups = groups.filter(|it| it.count() > 0);
        Ok(Subtotals { keys: groups.map_or(Ok(vec![]), Groups::into_keys)?, counters })
    }

    /// Gives how many groups there are now.
    fn number(&mut self, keys: &[ArrayRef], rows: usize) -> Result<usize> {
        let Some(groups) = &mut self.groups else {
            self.numbers.resize(rows, 0);
            return Ok(1);
        };
        groups.number(keys, &mut self.numbers)?;
        Ok(groups.count())
    }
}

impl Subtotals {
    /// Those count too whose rows have all been taken back.
    pub fn groups(&self) -> usize {
        self.counters.rows.len()
    }

    pub fn bytes(&self) -> usize {
        self.keys.iter().map(|it| it.get_array_memory_size()).sum::<usize>() + self.counters.bytes()
    }

    /// Of all groups.
    pub fn rows(&self) -> i64 {
        self.counters.rows.iter().sum()
    }

    /// Whether all that was added has been taken back, and nothing else.
    pub fn is_nothing(&self) -> bool {
        (0..self.groups()).all(|group| self.counters.is_nothing(group))
    }

    /// Lets go of the groups that have no rows, once they are many. Fails if it cannot be the total of any rows.
    pub fn settled(self) -> Result<Subtotals> {
        let live = self.live_groups()?;
        if live.len() >= self.groups() - self.groups() / EMPTY_GROUPS_SHARE {
            return Ok(self);
        }
        let Counters { rows, measures } = &self.counters;
        let measure = |Sums { units, nulls, nans }: &Sums| Sums {
            units: pick(units, &live),
            nulls: pick(nulls, &live),
            nans: pick(nans, &live),
        };
        let counters =
            Counters { rows: pick(rows, &live), measures: measures.iter().map(measure).collect() };
        Ok(Subtotals { keys: take_arrays(&self.keys, &UInt32Array::from(live), None)?, counters })
    }

    fn live_groups(&self) -> Result<Vec<u32>> {
        let (rows, all) = (&self.counters.rows, 0..self.groups());
        if all.clone().any(|group| rows[group] <= 0 && !self.counters.is_nothing(group)) {
            return internal_err!("rows were taken back from a total that it did not have");
        }
        Ok(all.filter(|group| rows[*group] > 0).map(|group| group as u32).collect())
    }

    /// The groups that have rows, with each measure as SQL has it.
    pub fn batches(&self, recipe: &Recipe) -> Result<Vec<RecordBatch>> {
        let (rows, live) = (&self.counters.rows, self.live_groups()?);
        let batch = |groups: &[u32]| {
            let mut columns = take_arrays(&self.keys, &UInt32Array::from(groups.to_vec()), None)?;
            for (measure, sums) in recipe.measures.iter().zip(&self.counters.measures) {
                let ty = recipe.schema.field(columns.len()).data_type();
                columns.push(sums.results(*measure, ty, rows, groups));
            }
            batch_of(&recipe.schema, columns, groups.len())
        };
        live.chunks(BATCH_ROWS).map(batch).collect()
    }
}

impl Counters {
    fn new(recipe: &Recipe) -> Counters {
        Counters { rows: vec![], measures: vec![Sums::default(); recipe.measures.len()] }
    }

    fn add(
        &mut self,
        recipe: &Recipe,
        arguments: &[ArrayRef],
        numbers: &[usize],
        groups: usize,
        sign: i64,
    ) {
        self.rows.resize(groups, 0);
        numbers.iter().for_each(|group| self.rows[*group] += sign);
        for ((measure, sums), values) in
            recipe.measures.iter().zip(&mut self.measures).zip(arguments)
        {
            let nulls = values.nulls().filter(|nulls| nulls.null_count() > 0);
            if let Some(nulls) = nulls {
                sums.nulls.resize(groups, 0);
                (!nulls.inner()).set_indices().for_each(|row| sums.nulls[numbers[row]] += sign);
            }
            match measure {
                Measure::Count => {}
                Measure::IntegerSum => sums.add(
                    values.as_primitive::<Int64Type>().values(),
                    values,
                    numbers,
                    groups,
                    sign,
                ),
                Measure::DecimalSum => {
                    let units = values.as_primitive::<Decimal128Type>().values();
                    sums.add(units, values, numbers, groups, sign)
                }
            }
        }
    }

    fn is_nothing(&self, group: usize) -> bool {
        let is_zero = |it: &Sums| {
            (at(&it.units, group), at(&it.nulls, group), at(&it.nans, group)) == (0, 0, 0)
        };
        self.rows[group] == 0 && self.measures.iter().all(is_zero)
    }

    fn bytes(&self) -> usize {
        let of =
            |it: &Sums| 16 * it.units.capacity() + 8 * (it.nulls.capacity() + it.nans.capacity());
        8 * self.rows.capacity() + self.measures.iter().map(of).sum::<usize>()
    }
}

impl Sums {
    /// No table has the rows to overflow a sum: see [`DecimalSum::INPUT_DIGITS_MAX`].
    fn add<T: Copy + Into<i128>>(
        &mut self,
        values: &[T],
        array: &ArrayRef,
        numbers: &[usize],
        groups: usize,
        sign: i64,
    ) {
        let Sums { units, nans, .. } = self;
        units.resize(groups, 0);
        let mut add = |group: usize, value: i128| match value {
            DECIMAL_NAN => {
                nans.resize(groups, 0);
                nans[group] += sign
            }
            _ if sign > 0 => units[group] = units[group].wrapping_add(value),
            _ => units[group] = units[group].wrapping_sub(value),
        };
        match array.nulls().filter(|nulls| nulls.null_count() > 0) {
            None => numbers.iter().zip(values).for_each(|(group, it)| add(*group, (*it).into())),
            Some(nulls) => {
                nulls.valid_indices().for_each(|row| add(numbers[row], values[row].into()))
            }
        }
    }

    fn results(&self, measure: Measure, ty: &DataType, rows: &[i64], groups: &[u32]) -> ArrayRef {
        let groups = groups.iter().map(|group| *group as usize);
        let count = |group: usize| rows[group] - at(&self.nulls, group);
        let sum = |group: usize| match at(&self.nans, group) {
            _ if count(group) == 0 => None,
            0 => Some(at(&self.units, group)),
            _ => Some(DECIMAL_NAN),
        };
        match measure {
            Measure::Count => Arc::new(Int64Array::from_iter_values(groups.map(count))),
            Measure::IntegerSum => {
                Arc::new(Int64Array::from_iter(groups.map(|group| sum(group).map(|it| it as i64))))
            }
            Measure::DecimalSum => {
                Arc::new(Decimal128Array::from_iter(groups.map(sum)).with_data_type(ty.clone()))
            }
        }
    }
}

fn at<T: Copy + Default>(counts: &[T], group: usize) -> T {
    counts.get(group).copied().unwrap_or_default()
}

/// Those of the ascending `groups`.
fn pick<T: Copy>(counts: &[T], groups: &[u32]) -> Vec<T> {
    groups.iter().map_while(|group| counts.get(*group as usize).copied()).collect()
}

fn add_each<T>(totals: &mut Vec<T>, groups: usize, numbers: &[usize], more: Option<&[T]>)
where
    T: Copy + Default + std::ops::AddAssign,
{
    if let Some(more) = more.filter(|more| !more.is_empty()) {
        totals.resize(groups, T::default());
        numbers.iter().zip(more).for_each(|(group, more)| totals[*group] += *more);
    }
}
