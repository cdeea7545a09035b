//! The running states of the aggregates that DataFusion's own would get wrong.

use std::fmt::Debug;
use std::sync::Arc;

use datafusion::arrow::array::{Array as _, ArrayRef, AsArray, Decimal128Array};
use datafusion::arrow::datatypes::Decimal128Type;
use datafusion::logical_expr::AggregateUDF;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use types::{Array, DECIMAL_NAN, Error, Interval, Numeric, PgType, Result, Value};

use super::arithmetic::{add_floats, checked_float, fits};
use super::compare::float_key;
use super::short::{self, POWERS_OF_TEN};
use super::{Call, Form, form};
use crate::Session;

/// The state of one group. Rows whose first argument is null are skipped, and a group with no
/// other rows gives null.
pub trait Fold:
    Clone + Debug + Default + Serialize + DeserializeOwned + Send + Sync + 'static
{
    const NAME: &'static str;
    const DEPENDS_ON_ORDER: bool = false;
    const KEEPS_ROWS: bool = false;
    /// Whether folding its results for parts of the rows gives its result for all.
    const FOLDS_RESULTS: bool = false;

    /// Adds row `n` of the arguments to `states[groups[n]]`.
    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()>;
    fn merge(&mut self, later: Self) -> Result<()>;

    /// Takes out rows that were added, if it can do so exactly. It must keep some row.
    fn take_back(&mut self, _arguments: &[ArrayRef]) -> bool {
        false
    }

    fn finish(&self, ty: &PgType) -> Result<Value>;

    fn finish_all(states: &[Self], ty: &PgType) -> Result<ArrayRef> {
        let mut column = types::ColumnBuilder::new(ty, states.len());
        states.iter().try_for_each(|state| column.push(&state.finish(ty)?))?;
        Ok(column.finish())
    }
}

/// A [`Fold`] with its type erased.
#[derive(Clone, Copy, Debug)]
pub struct AnyFold {
    pub name: &'static str,
    pub depends_on_order: bool,
    pub keeps_rows: bool,
    pub phase: Phase,
    pub function: fn(Vec<PgType>, PgType, Phase, Arc<Session>) -> AggregateUDF,
}

/// A fold can be done in two steps, on different nodes. The states go from one to the other as `bytea`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Whole,
    ToStates,
    FromStates,
}

impl AnyFold {
    pub fn of<F: Fold>() -> AnyFold {
        AnyFold {
            name: F::NAME,
            depends_on_order: F::DEPENDS_ON_ORDER,
            keeps_rows: F::KEEPS_ROWS,
            phase: Phase::Whole,
            function: crate::lower::fold_function::<F>,
        }
    }
}

impl PartialEq for AnyFold {
    fn eq(&self, other: &AnyFold) -> bool {
        (self.name, self.phase) == (other.name, other.phase)
    }
}

#[inline]
fn each_row<F>(
    states: &mut [F],
    groups: &[usize],
    call: &Call,
    mut add: impl FnMut(&mut F, usize) -> Result<()>,
) -> Result<()> {
    match call.arguments[0].nulls() {
        None => {
            groups.iter().enumerate().try_for_each(|(row, group)| add(&mut states[*group], row))
        }
        Some(nulls) => nulls.valid_indices().try_for_each(|row| add(&mut states[groups[row]], row)),
    }
}

/// A sort allocates nothing while it runs, and one group can have all the rows of a table.
fn sort_until_stopped<T, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K) {
    const KEYS_PER_CHECKPOINT: usize = 4096;
    let mut keys = 0;
    items.sort_by_key(|item| {
        if keys % KEYS_PER_CHECKPOINT == 0 {
            quota::checkpoint();
        }
        keys += 1;
        key(item)
    });
}

/// A fold whose state is one value of its argument's type.
macro_rules! reduction {
    ($(#[$doc:meta])* $fold:ident($item:ty), $form:ident, $name:literal, ordered: $ordered:literal,
     |$a:ident, $b:ident| $combine:expr) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub struct $fold(Option<$item>);

        impl Fold for $fold {
            const NAME: &'static str = $name;
            const DEPENDS_ON_ORDER: bool = $ordered;

            fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
                let values = call.argument::<form::$form>(0);
                each_row(states, groups, call, |state, row| state.merge(Self(Some(values.get(row)?))))
            }

            #[inline]
            fn merge(&mut self, later: Self) -> Result<()> {
                self.0 = match (self.0.take(), later.0) {
                    (Some($a), Some($b)) => Some($combine),
                    (a, b) => a.or(b),
                };
                Ok(())
            }

            fn finish(&self, _: &PgType) -> Result<Value> {
                Ok(Clone::clone(&self.0).map_or(Value::Null, Value::$form))
            }
        }
    };
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IntervalSum {
    of_finite: Option<Interval>,
    /// If it has met an infinity, whether the negative one.
    infinity: Option<bool>,
    /// Finite values must then not add up to what stands for an infinity.
    knows_infinities: bool,
    /// A window merges some sums that it never needs, so merging must not fail.
    is_out_of_range: bool,
}

impl Fold for IntervalSum {
    const NAME: &'static str = "sum_interval";

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let (values, knows_infinities) = (call.argument::<form::Interval>(0), call.session.is_18());
        each_row(states, groups, call, |state, row| {
            let value = values.get(row)?;
            let infinity = call.session.infinity(value);
            let of_finite = infinity.is_none().then_some(value);
            state.merge(IntervalSum {
                of_finite,
                infinity,
                knows_infinities,
                is_out_of_range: false,
            })
        })
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        let infinity = super::interval::infinite_sum(self.infinity, later.infinity);
        let add = |more| self.of_finite.unwrap_or_default().plus(more);
        let (Ok(infinity), Ok(sum)) = (infinity, later.of_finite.map(add).transpose()) else {
            self.is_out_of_range = true;
            return Ok(());
        };
        let is_extreme = sum.is_some_and(|sum| sum == Interval::infinite(sum.months < 0));
        self.knows_infinities |= later.knows_infinities;
        self.is_out_of_range |= later.is_out_of_range || self.knows_infinities && is_extreme;
        (self.infinity, self.of_finite) = (infinity, sum.or(self.of_finite));
        Ok(())
    }

    fn finish(&self, _: &PgType) -> Result<Value> {
        if self.is_out_of_range {
            return Err(Interval::out_of_range());
        }
        let sum = self.infinity.map(Interval::infinite).or(self.of_finite);
        Ok(sum.map_or(Value::Null, Value::Interval))
    }
}

reduction!(Float4Sum(f32), Float4, "sum_float4", ordered: true, |a, b| add_floats(a, b)?);
reduction!(Float8Sum(f64), Float8, "sum_float8", ordered: true, |a, b| add_floats(a, b)?);
reduction!(FloatMin(f64), Float8, "min_float", ordered: true, |a, b| if float_key(a) < float_key(b) { a } else { b });
reduction!(FloatMax(f64), Float8, "max_float", ordered: true, |a, b| if float_key(a) > float_key(b) { a } else { b });
reduction!(NumericMin(Numeric), Numeric, "min_numeric", ordered: true, |a, b| if a.compare(&b).is_lt() { a } else { b });
reduction!(NumericMax(Numeric), Numeric, "max_numeric", ordered: true, |a, b| if a.compare(&b).is_gt() { a } else { b });
reduction!(MoneySum(i64), Int8, "sum_money", ordered: false, |a, b| fits(a.checked_add(b), "money")?);
reduction!(BitAnd(i64), Int8, "bit_and", ordered: false, |a, b| a & b);
reduction!(BitOr(i64), Int8, "bit_or", ordered: false, |a, b| a | b);
reduction!(BitXor(i64), Int8, "bit_xor", ordered: false, |a, b| a ^ b);

/// The sum of any numerics. It is added to in place for as long as 128 bits and its scale will do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NumericSum(Option<Numeric>);

impl Fold for NumericSum {
    const NAME: &'static str = "sum_numeric";

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        if let Some(sums) = short::sums(states.len(), groups, call) {
            return states.iter_mut().zip(sums).try_for_each(|(state, sum)| state.merge(Self(sum)));
        }
        let values = form::Numeric::open(&call.arguments[0], &call.types[0]);
        each_row(states, groups, call, |state, row| {
            if let Some(Numeric::Small { units: sum, scale }) = &mut state.0
                && let Some((units, own)) = values.small(row)
                && let Some(power) = POWERS_OF_TEN.get(usize::from(scale.wrapping_sub(own)))
                && (own == *scale || i64::try_from(units).is_ok())
                && let Some(greater) = sum.checked_add(units * i128::from(*power))
            {
                *sum = greater;
                return Ok(());
            }
            quota::checkpoint();
            state.merge(Self(Some(values.get(row))))
        })
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        self.0 = match (self.0.take(), later.0) {
            (Some(a), Some(b)) => Some(a.add(&b)?),
            (a, b) => a.or(b),
        };
        Ok(())
    }

    fn finish(&self, _: &PgType) -> Result<Value> {
        Ok(self.0.clone().map_or(Value::Null, Value::Numeric))
    }
}

/// The sum of a `Decimal128` column that is short enough never to overflow in practice.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DecimalSum(Option<i128>);

impl DecimalSum {
    /// It then takes 10^12 rows of the greatest value to pass 38 digits.
    pub const INPUT_DIGITS_MAX: u8 = 26;
    /// Its type has so many more than its input's, and no more, so that a sum of sums is short too.
    pub const CARRIED_DIGITS: u8 = 14;
}

/// Two such cannot overflow, and neither is NaN.
#[inline]
fn is_short(units: i128) -> bool {
    matches!(units >> 120, -1 | 0)
}

/// One batch's sum for each of a few groups, and whether that has rows, unless it has a null, or a value too long to add up in 64 bits.
fn narrow_sums(
    count: usize,
    groups: &[usize],
    units: &[i128],
    call: &Call,
) -> Option<Vec<(i64, bool)>> {
    const VALUE_BITS: u32 = 47;
    const ROWS_FOR_EACH_GROUP_MIN: usize = 16;
    let fits =
        count * ROWS_FOR_EACH_GROUP_MIN <= groups.len() && groups.len() < 1 << (63 - VALUE_BITS);
    let mut sums =
        (fits && call.arguments[0].null_count() == 0).then(|| vec![(0i64, false); count])?;
    let mut bits = 0;
    let mut narrow = |units: &i128| {
        bits |= units.wrapping_add(1 << VALUE_BITS).cast_unsigned();
        *units as i64
    };
    match &mut sums[..] {
        [only] => *only = (units.iter().map(narrow).fold(0, i64::wrapping_add), true),
        _ => groups.iter().zip(units).for_each(|(group, units)| {
            let sum = &mut sums[*group];
            *sum = (sum.0.wrapping_add(narrow(units)), true);
        }),
    }
    (bits >> (VALUE_BITS + 1) == 0).then_some(sums)
}

impl Fold for DecimalSum {
    const NAME: &'static str = "sum_decimal";
    const FOLDS_RESULTS: bool = true;

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let units = call.arguments[0].as_primitive::<Decimal128Type>().values();
        if let Some(sums) = narrow_sums(states.len(), groups, units, call) {
            let mut own = states.iter_mut().zip(sums).filter(|(_, (_, has_rows))| *has_rows);
            return own.try_for_each(|(state, (sum, _))| state.merge(Self(Some(sum.into()))));
        }
        each_row(states, groups, call, |state, row| match &mut state.0 {
            Some(sum) if is_short(*sum) & is_short(units[row]) => {
                *sum += units[row];
                Ok(())
            }
            _ => state.merge(Self(Some(units[row]))),
        })
    }

    fn finish_all(states: &[Self], ty: &PgType) -> Result<ArrayRef> {
        let beyond = 10u128.pow(ty.decimal().map_or(38, |(digits, _)| digits.into()));
        let is_too_long = |sum: i128| sum != DECIMAL_NAN && sum.unsigned_abs() >= beyond;
        if states.iter().any(|state| state.0.is_some_and(is_too_long)) {
            return Err(Error::unsupported("a sum this long"));
        }
        let sums = Decimal128Array::from_iter(states.iter().map(|state| state.0));
        Ok(Arc::new(sums.with_data_type(ty.arrow())))
    }

    #[inline]
    fn merge(&mut self, later: Self) -> Result<()> {
        self.0 = match (self.0, later.0) {
            (Some(DECIMAL_NAN), _) | (_, Some(DECIMAL_NAN)) => Some(DECIMAL_NAN),
            (Some(a), Some(b)) => {
                Some(a.checked_add(b).ok_or_else(|| Error::unsupported("a sum this long"))?)
            }
            (a, b) => a.or(b),
        };
        Ok(())
    }

    fn take_back(&mut self, arguments: &[ArrayRef]) -> bool {
        let Some(sum) = self.0.as_mut().filter(|sum| **sum != DECIMAL_NAN) else { return false };
        *sum -= arguments[0].as_primitive::<Decimal128Type>().iter().flatten().sum::<i128>();
        true
    }

    fn finish(&self, ty: &PgType) -> Result<Value> {
        let scale = ty.decimal().map_or(0, |(_, scale)| scale);
        Ok(self.0.map_or(Value::Null, |units| Value::Numeric(Numeric::from_decimal(units, scale))))
    }
}

/// The first value that is not null.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct First(Option<Value>);

impl Fold for First {
    const NAME: &'static str = "first";
    const DEPENDS_ON_ORDER: bool = true;

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let values = call.argument::<form::Any>(0);
        each_row(states, groups, call, |state, row| match state.0 {
            Some(_) => Ok(()),
            None => state.merge(Self(Some(values.get(row)?))),
        })
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        self.0 = self.0.take().or(later.0);
        Ok(())
    }

    fn finish(&self, _: &PgType) -> Result<Value> {
        Ok(self.0.clone().unwrap_or(Value::Null))
    }
}

/// Of pairs of a key of bytes and a value, the value with the least key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Least(Option<(Vec<u8>, Value)>);

impl Fold for Least {
    const NAME: &'static str = "least";
    const DEPENDS_ON_ORDER: bool = true;

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let (keys, values) = (call.argument::<form::Bytea>(0), call.argument::<form::Any>(1));
        each_row(states, groups, call, |state, row| match (&state.0, keys.get(row)?) {
            (Some((least, _)), key) if &least[..] < key => Ok(()),
            (_, key) => state.merge(Self(Some((key.to_vec(), values.get(row)?)))),
        })
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        self.0 = later.0.into_iter().chain(self.0.take()).min_by(|a, b| a.0.cmp(&b.0));
        Ok(())
    }

    fn finish(&self, _: &PgType) -> Result<Value> {
        Ok(self.0.as_ref().map_or(Value::Null, |(_, value)| value.clone()))
    }
}

/// Of pairs of a key of bytes and a value, an array of the values in the keys' order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Collect(Vec<(Vec<u8>, Value)>);

impl Fold for Collect {
    const NAME: &'static str = "collect";
    const DEPENDS_ON_ORDER: bool = true;
    const KEEPS_ROWS: bool = true;

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let (keys, values) = (call.argument::<form::Bytea>(0), call.argument::<form::Any>(1));
        each_row(states, groups, call, |state, row| {
            state.0.push((keys.get(row)?.to_vec(), values.get(row)?));
            Ok(())
        })
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        self.0.extend(later.0);
        Ok(())
    }

    fn finish(&self, _: &PgType) -> Result<Value> {
        let mut pairs: Vec<_> = self.0.iter().collect();
        sort_until_stopped(&mut pairs, |(key, _)| key);
        let values = pairs.into_iter().map(|(_, value)| value.clone()).collect();
        Ok(if self.0.is_empty() { Value::Null } else { Value::Array(Array::list(values)) })
    }
}

/// Like [`Collect`], but the array has only its first element.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CollectFirst(Option<(Vec<u8>, Value)>);

impl Fold for CollectFirst {
    const NAME: &'static str = "collect_first";
    const DEPENDS_ON_ORDER: bool = true;

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let (keys, values) = (call.argument::<form::Bytea>(0), call.argument::<form::Any>(1));
        each_row(states, groups, call, |state, row| {
            let key = keys.get(row)?;
            if state.0.as_ref().is_none_or(|(least, _)| key < &least[..]) {
                state.0 = Some((key.to_vec(), values.get(row)?));
            }
            Ok(())
        })
    }

    fn merge(&mut self, later: Self) -> Result<()> {
        self.0 = self.0.take().into_iter().chain(later.0).min_by(|a, b| a.0.cmp(&b.0));
        Ok(())
    }

    fn finish(&self, ty: &PgType) -> Result<Value> {
        Collect(self.0.iter().cloned().collect()).finish(ty)
    }
}

/// Sums and sums of squared deviations of pairs of floats, by Youngs and Cramer's method.
/// It finishes as an array of its fields.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Moments {
    pub count: f64,
    pub x: f64,
    pub y: f64,
    pub xx: f64,
    pub yy: f64,
    pub xy: f64,
}

impl Moments {
    pub fn from_array(array: &Array) -> Moments {
        let [count, x, y, xx, yy, xy] = std::array::from_fn(|at| match array.elements.get(at) {
            Some(Value::Float8(number)) => *number,
            _ => f64::NAN,
        });
        Moments { count, x, y, xx, yy, xy }
    }

    #[inline]
    fn add(&mut self, y: f64, x: f64) -> Result<()> {
        let before = *self;
        (self.count, self.x, self.y) = (self.count + 1.0, self.x + x, self.y + y);
        let (dx, dy) = (x * self.count - self.x, y * self.count - self.y);
        let (x_finite, y_finite) =
            (before.x.is_finite() && x.is_finite(), before.y.is_finite() && y.is_finite());
        let scale = 1.0 / (self.count * before.count);
        let step = |sum: f64, a: f64, b: f64, finite: bool| match finite {
            true if before.count == 0.0 => Ok(0.0),
            true => checked_float(sum + a * b * scale, false, true),
            false => Ok(f64::NAN),
        };
        checked_float(self.x, !x_finite, true)?;
        checked_float(self.y, !y_finite, true)?;
        self.xx = step(self.xx, dx, dx, x_finite)?;
        self.yy = step(self.yy, dy, dy, y_finite)?;
        self.xy = step(self.xy, dx, dy, x_finite && y_finite)?;
        Ok(())
    }

    /// With one variable PostgreSQL divides, where with two it multiplies by the inverse.
    #[inline]
    fn add_single(&mut self, x: f64) -> Result<()> {
        let (count, finite) = (self.count, self.x.is_finite() && x.is_finite());
        (self.count, self.x) = (count + 1.0, checked_float(self.x + x, !finite, true)?);
        let deviation = x * self.count - self.x;
        if !finite {
            self.xx = f64::NAN;
        } else if count > 0.0 {
            self.xx =
                checked_float(self.xx + deviation * deviation / (self.count * count), false, true)?;
        }
        Ok(())
    }
}

impl Fold for Moments {
    const NAME: &'static str = "moments";
    const DEPENDS_ON_ORDER: bool = true;

    fn update(states: &mut [Self], groups: &[usize], call: &Call) -> Result<()> {
        let columns: Vec<&[f64]> =
            call.arguments.iter().map(|a| form::Float8::open(a, &PgType::Float8)).collect();
        let seconds = call.arguments.get(1).and_then(|it| it.nulls());
        match columns[..] {
            [y, x] => each_row(states, groups, call, |state, row| {
                match seconds.is_none_or(|it| it.is_valid(row)) {
                    true => state.add(y[row], x[row]),
                    false => Ok(()),
                }
            }),
            _ => each_row(states, groups, call, |state, row| state.add_single(columns[0][row])),
        }
    }

    fn merge(&mut self, b: Self) -> Result<()> {
        let a = *self;
        if a.count == 0.0 || b.count == 0.0 {
            *self = if a.count == 0.0 { b } else { a };
            return Ok(());
        }
        let count = a.count + b.count;
        let (dx, dy) = (a.x / a.count - b.x / b.count, a.y / a.count - b.y / b.count);
        let combine = |first: f64, second: f64, p: f64, q: f64| {
            checked_float(first + second + a.count * b.count * p * q / count, false, true)
        };
        let (xx, yy, xy) = (
            combine(a.xx, b.xx, dx, dx)?,
            combine(a.yy, b.yy, dy, dy)?,
            combine(a.xy, b.xy, dx, dy)?,
        );
        *self = Moments { count, x: add_floats(a.x, b.x)?, y: add_floats(a.y, b.y)?, xx, yy, xy };
        Ok(())
    }

    fn finish(&self, _: &PgType) -> Result<Value> {
        let fields = [self.count, self.x, self.y, self.xx, self.yy, self.xy].map(Value::Float8);
        Ok(if self.count == 0.0 { Value::Null } else { Value::Array(Array::list(fields.to_vec())) })
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use quota::{Holder, Stop, Work};

    use super::*;

    #[test]
    fn a_fold_does_not_sort_its_rows_for_a_statement_that_has_ended() {
        fn is_stopped(fold: impl Fold) -> bool {
            let work = Work::new(Holder::new().unwrap());
            let finish = || {
                work.stop(Stop::TimedOut);
                fold.finish(&PgType::Float8)
            };
            catch_unwind(AssertUnwindSafe(|| work.run(finish))).is_err()
        }
        assert!(is_stopped(Collect([2, 1].map(|key| (vec![key], Value::Null)).into())));
    }
}
