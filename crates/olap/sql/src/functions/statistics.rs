//! Variances, regressions, percentiles and the mode.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, BooleanArray};
use types::{Array, Numeric, PgType, Result, Rounding, SqlState, Value};

use super::aggregate::{Aggregator, Definition, Input, aggregate, generic};
use super::folds::Moments;
use super::{Call, Declared, Kernel, Table, cast, decimal, form, interval, kernel, transcendental};
use crate::plan::{Collated, Comparison, Direction, Op, Scalar};

/// These take `WITHIN GROUP`, whose expression is then their last argument.
pub const ORDERED_SET: [&str; 3] = ["percentile_cont", "percentile_disc", "mode"];

pub const HYPOTHETICAL: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

/// One of [`HYPOTHETICAL`], from keys that say where each row and the hypothetical one come.
pub fn hypothetical(name: &str, row: Scalar, own: Scalar) -> Scalar {
    let comparison = if name == "cume_dist" { Comparison::LessOrEqual } else { Comparison::Less };
    let earlier = Input::default().narrowed(row.clone().compare(comparison, own));
    let count = match name {
        "dense_rank" => earlier.native(Aggregator::CountDistinct, row, PgType::Int8),
        _ => earlier.count_rows(),
    };
    let share: Kernel = match name {
        "percent_rank" => kernel!(|call| (count: Int8, all: Int8) count as f64 / all.max(1) as f64),
        "cume_dist" => {
            kernel!(|call| (count: Int8, all: Int8) (count + 1) as f64 / (all + 1) as f64)
        }
        _ => {
            return Scalar::total(
                "rank",
                kernel!(|call| (count: Int8) count + 1),
                vec![count],
                PgType::Int8,
            );
        }
    };
    let name = if name == "cume_dist" { "cume_dist" } else { "percent_rank" };
    Scalar::total(name, share, vec![count, Input::default().count_rows()], PgType::Float8)
}

/// Aggregates of floats, each a formula over their [`Moments`].
macro_rules! formula {
    ($name:literal, |$m:ident| $value:expr) => {
        |input, _| {
            of_floats(input, $name, kernel!(|call| (array: AnyArray) {
                let $m = Moments::from_array(&array);
                $value
            }))
        }
    };
}

macro_rules! spread {
    ($name:literal, sample: $sample:literal, root: $root:literal) => {
        |input, ty| {
            if *ty == PgType::Float8 {
                let definition: Definition = formula!($name, |m| {
                    let freedom = m.count - f64::from(u8::from($sample));
                    (freedom > 0.0).then(|| if $root { (m.xx / freedom).sqrt() } else { m.xx / freedom })
                });
                return definition(input, ty);
            }
            exact_spread(input, $name, kernel!(|call| (count: Int8, sum: Numeric, squares: Numeric) {
                variance(count, &sum, &squares, $sample, $root)?
            }))
        }
    };
}

pub fn register(table: &mut Table) {
    use PgType::*;
    let spreads: [(&[&str], Definition); 4] = [
        (&["variance", "var_samp"], spread!("var_samp", sample: true, root: false)),
        (&["var_pop"], spread!("var_pop", sample: false, root: false)),
        (&["stddev", "stddev_samp"], spread!("stddev_samp", sample: true, root: true)),
        (&["stddev_pop"], spread!("stddev_pop", sample: false, root: true)),
    ];
    for (names, definition) in spreads {
        for exact in [Int2, Int4, Int8, PgType::NUMERIC] {
            table.add(names, aggregate(&[exact], &PgType::NUMERIC, definition));
        }
        for float in [Float4, Float8] {
            table.add(names, aggregate(&[float], &Float8, definition));
        }
    }

    let regressions: [(&str, Definition); 11] = [
        (
            "corr",
            formula!("corr", |m| (m.xx != 0.0 && m.yy != 0.0).then(|| m.xy / (m.xx * m.yy).sqrt())),
        ),
        ("covar_pop", formula!("covar_pop", |m| m.xy / m.count)),
        ("covar_samp", formula!("covar_samp", |m| (m.count > 1.0).then(|| m.xy / (m.count - 1.0)))),
        ("regr_avgx", formula!("regr_avgx", |m| m.x / m.count)),
        ("regr_avgy", formula!("regr_avgy", |m| m.y / m.count)),
        ("regr_sxx", formula!("regr_sxx", |m| m.xx)),
        ("regr_syy", formula!("regr_syy", |m| m.yy)),
        ("regr_sxy", formula!("regr_sxy", |m| m.xy)),
        ("regr_slope", formula!("regr_slope", |m| (m.xx != 0.0).then(|| m.xy / m.xx))),
        (
            "regr_intercept",
            formula!("regr_intercept", |m| (m.xx != 0.0)
                .then(|| (m.y - m.x * m.xy / m.xx) / m.count)),
        ),
        (
            "regr_r2",
            formula!("regr_r2", |m| (m.xx != 0.0).then(|| if m.yy == 0.0 {
                1.0
            } else {
                m.xy * m.xy / (m.xx * m.yy)
            })),
        ),
    ];
    for (name, definition) in regressions {
        table.add(&[name], aggregate(&[Float8, Float8], &Float8, definition));
    }
    table.add(
        &["regr_count"],
        aggregate(&[Float8, Float8], &Int8, |input, _| {
            Ok(input.skipping_nulls(&input.arguments[1])?.count(input.arguments[0].clone()))
        }),
    );

    for fraction in [Declared::Exact(Float8), Declared::ArrayOf(&Float8)] {
        for ty in [Float8, PgType::INTERVAL].map(Declared::Exact) {
            table.add(
                &["percentile_cont"],
                generic(&[fraction.clone(), ty.clone()], ty, |input, ty| {
                    percentile(
                        input,
                        ty,
                        "percentile_cont",
                        kernel!(|call| (fraction: Any, count: Int8, kept: AnyArray) {
                            Sorted::new(&fraction, count, kept).at(fraction, |part, all| interpolate(call, part, all))?
                        }),
                    )
                }),
            );
        }
        table.add(
            &["percentile_disc"],
            generic(&[fraction, Declared::Element], Declared::Element, |input, ty| {
                percentile(
                    input,
                    ty,
                    "percentile_disc",
                    kernel!(|call| (fraction: Any, count: Int8, kept: AnyArray) {
                        Sorted::new(&fraction, count, kept).at(fraction, |fraction, sorted| {
                            Ok(sorted.get(Places::of(fraction, sorted.count).discrete).clone())
                        })?
                    }),
                )
            }),
        );
    }
    table.add(
        &["mode"],
        generic(&[Declared::Element], Declared::Element, |input, ty| {
            let held = input.arguments[0].ty.clone();
            cast::convert(ordered_set(input, Aggregator::Mode, None, held), ty)
        }),
    );
}

pub fn of_floats(input: &Input, name: &'static str, formula: Kernel) -> Result<Scalar> {
    let floats = input.arguments.iter().map(|value| cast::convert(value.clone(), &PgType::Float8));
    let floats = floats.collect::<Result<Vec<_>>>()?;
    let ty = cast::internal_array(&PgType::Float8);
    let moments = input.fold::<Moments>(floats, ty);
    Ok(Scalar::total(name, formula, vec![moments], PgType::Float8))
}

fn exact_spread(input: &Input, name: &'static str, finish: Kernel) -> Result<Scalar> {
    let value = cast::convert(input.arguments[0].clone(), &PgType::NUMERIC)?;
    if value.is_volatile() {
        return Err(types::Error::unsupported(format!("a volatile argument of {name}")));
    }
    let value = match value.ty.decimal() {
        Some(_) => value,
        None => Scalar::call(
            "squarable",
            kernel!(|call| (n: Numeric) squarable(n)?),
            vec![value],
            PgType::NUMERIC,
        ),
    };
    let squares = input.sum(decimal::multiply(vec![value.clone(), value.clone()]))?;
    Ok(Scalar::call(
        name,
        finish,
        vec![input.count(value.clone()), input.sum(value)?, squares],
        PgType::NUMERIC,
    ))
}

/// PostgreSQL's sums of squares may pass the bounds of `numeric`. Ours must be exact within them.
fn squarable(number: Numeric) -> Result<Numeric> {
    /// Leaves room for a sum of squares times a count.
    const EXPONENT_MAX: i64 = 65_000;
    let is_long = matches!(number, Numeric::Big { .. }) && number.exponent() > Some(EXPONENT_MAX);
    if is_long || number.scale() > Some(Numeric::SCALE_MAX / 2) {
        return Err(types::Error::unsupported("the variance of numbers with so many digits"));
    }
    Ok(number)
}

fn variance(
    count: i64,
    sum: &Numeric,
    squares: &Numeric,
    sample: bool,
    root: bool,
) -> Result<Option<Numeric>> {
    let freedom = count - i64::from(sample);
    if freedom <= 0 || !sum.is_finite() {
        return Ok((freedom > 0).then_some(Numeric::NaN));
    }
    let numerator = squares.multiply(&count.into())?.subtract(&sum.multiply(sum)?)?;
    if numerator.is_zero() {
        return Ok(Some(Numeric::ZERO));
    }
    let denominator = Numeric::from(count).multiply(&freedom.into())?;
    let scale = numerator.quotient_scale(&denominator);
    let variance = numerator.divide_to_scale(&denominator, scale, Rounding::HalfAwayFromZero)?;
    Ok(Some(if root { transcendental::square_root(&variance, scale)? } else { variance }))
}

/// Nulls come last, where they take no value's place.
fn ordered_set(
    input: &Input,
    aggregator: fn(Direction) -> Aggregator,
    fraction: Option<Scalar>,
    ty: PgType,
) -> Scalar {
    let (value, sort) = (&input.arguments[input.arguments.len() - 1], &input.order[0]);
    // The result takes its collation from the value alone.
    let key = sort.key.clone().collate(Collated::Default, false);
    let own = [value.clone(), key].map(|it| input.masked(it));
    let direction = Direction { nulls_first: false, ..sort.direction };
    aggregator(direction).of(own.into_iter().chain(fraction).collect(), ty)
}

fn percentile(input: &Input, ty: &PgType, name: &'static str, kernel: Kernel) -> Result<Scalar> {
    let (fraction, value) = (input.arguments[0].clone(), &input.arguments[1]);
    let ty = if fraction.ty.element().is_some() { cast::array_of(ty)? } else { ty.clone() };
    let array = cast::internal_array(&value.ty);
    let comes_later = |op: &Op| matches!(op, Op::Column(_) | Op::Subquery(_));
    let kept = match fraction.is_volatile() || fraction.has(comes_later) {
        true => input.skipping_nulls(value)?.collect(value.clone()),
        false => ordered_set(input, Aggregator::Percentiles, Some(fraction.clone()), array.clone()),
    };
    // A fraction is checked even if there are no values.
    let kept = kept.or_else(Scalar::constant(Value::Array(Array::default()), array));
    Ok(Scalar::call(name, kernel, vec![fraction, input.count(value.clone()), kept], ty))
}

/// Where a fraction falls among sorted values.
struct Places {
    discrete: usize,
    continuous: f64,
}

impl Places {
    fn of(fraction: f64, count: usize) -> Places {
        let discrete = ((fraction * count as f64).ceil() as usize).saturating_sub(1);
        Places { discrete, continuous: fraction * count.saturating_sub(1) as f64 }
    }

    /// All that a percentile may read for one fraction or an array of them, in order.
    fn read(fractions: &Value, count: usize) -> Vec<usize> {
        let mut all = match fractions {
            Value::Array(array) => {
                array.elements.iter().flat_map(|it| Places::read(it, count)).collect()
            }
            Value::Float8(fraction) => {
                let Places { discrete, continuous } = Places::of(*fraction, count);
                vec![discrete, continuous.floor() as usize, continuous.ceil() as usize]
            }
            _ => vec![],
        };
        all.retain(|place| *place < count);
        all.sort_unstable();
        all.dedup();
        all
    }
}

/// Whether a percentile of constant fractions may read the value with this number, from 1.
pub fn is_at_fraction(fractions: Scalar, number: Scalar, count: Scalar) -> Scalar {
    let less = kernel!(|call| (number: Int8) number - 1);
    let before = Scalar::total("before", less, vec![number.clone()], PgType::Int8);
    has_fraction(fractions, [before, number], count)
}

/// The same of any value whose number is over the first of these, and at most the second.
pub fn has_fraction(fractions: Scalar, [before, last]: [Scalar; 2], count: Scalar) -> Scalar {
    fn kernel(call: &Call) -> Result<ArrayRef> {
        let [befores, lasts, counts] = [1, 2, 3].map(|at| call.argument::<form::Int8>(at));
        let (mut count, mut places, mut marks) = (0, vec![], vec![false; call.rows]);
        for (row, mark) in marks.iter_mut().enumerate() {
            if count != counts.get(row)? {
                count = counts.get(row)?;
                places = Places::read(&call.argument::<form::Any>(0).get(row)?, count as usize);
            }
            let own = befores.get(row)? as usize..lasts.get(row)? as usize;
            let next = places.get(places.partition_point(|place| *place < own.start));
            *mark = next.is_some_and(|place| own.contains(place));
        }
        Ok(Arc::new(BooleanArray::from(marks)))
    }
    Scalar::total("has_fraction", kernel, vec![fractions, before, last, count], PgType::Bool)
}

/// A group's values in order: all of them, or only those at `places`.
struct Sorted {
    count: usize,
    places: Vec<usize>,
    kept: Vec<Value>,
}

impl Sorted {
    fn new(fractions: &Value, count: i64, kept: Array) -> Sorted {
        let count = count as usize;
        Sorted { count, places: Places::read(fractions, count), kept: kept.elements }
    }

    fn get(&self, place: usize) -> &Value {
        let has_all = self.kept.len() == self.count;
        &self.kept[if has_all { place } else { self.places.partition_point(|it| *it < place) }]
    }

    fn at(
        &self,
        fraction: Value,
        pick: impl Fn(f64, &Sorted) -> Result<Value> + Copy,
    ) -> Result<Value> {
        match fraction {
            Value::Float8(fraction) if !(0.0..=1.0).contains(&fraction) => {
                Err(SqlState::OUT_OF_RANGE
                    .error(format!("percentile value {fraction} is not between 0 and 1")))
            }
            Value::Float8(fraction) if self.count > 0 => pick(fraction, self),
            Value::Array(Array { dimensions, elements }) if self.count > 0 => {
                let elements = elements.into_iter().map(|fraction| self.at(fraction, pick));
                Ok(Value::Array(Array { dimensions, elements: elements.collect::<Result<_>>()? }))
            }
            _ => Ok(Value::Null),
        }
    }
}

fn interpolate(call: &Call, fraction: f64, sorted: &Sorted) -> Result<Value> {
    let place = Places::of(fraction, sorted.count).continuous;
    let part = place - place.floor();
    Ok(match (sorted.get(place.floor() as usize), sorted.get(place.ceil() as usize)) {
        (Value::Float8(low), Value::Float8(high)) if part > 0.0 => {
            Value::Float8(low + part * (high - low))
        }
        (Value::Interval(low), Value::Interval(high)) if part > 0.0 => {
            let step = interval::multiply(call, interval::minus(call, *high, *low)?, part)?;
            Value::Interval(interval::plus(call, step, *low)?)
        }
        (low, _) => low.clone(),
    })
}
