//! Variances, regressions, percentiles and the mode.

use types::{Array, Numeric, PgType, Result, Rounding, SqlState, Value};

use super::aggregate::{Aggregator, Definition, Input, aggregate, generic};
use super::folds::{Moments, SortedFloats};
use super::{
    Call, Declared, Kernel, Table, cast, decimal, interval, kernel, sortable, transcendental,
};
use crate::plan::{Comparison, Scalar};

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
                        kernel!(|call| (fraction: Any, sorted: AnyArray) {
                            each_fraction(fraction, &sorted, |part, all| interpolate(call, part, all))?
                        }),
                    )
                }),
            );
        }
        table.add(&["percentile_disc"], generic(&[fraction, Declared::Element], Declared::Element, |input, ty| {
            percentile(input, ty, "percentile_disc", kernel!(|call| (fraction: Any, sorted: AnyArray) {
                each_fraction(fraction, &sorted, |fraction, sorted| {
                    Ok(sorted[((fraction * sorted.len() as f64).ceil() as usize).max(1) - 1].clone())
                })?
            }))
        }));
    }
    table.add(
        &["mode"],
        generic(&[Declared::Element], Declared::Element, |input, ty| {
            let kernel = kernel!(|call| (sorted: AnyArray) mode(sorted.elements, call.result)?);
            Ok(Scalar::call("mode", kernel, vec![sorted_values(input)?], ty.clone()))
        }),
    );
}

pub fn of_floats(input: &Input, name: &'static str, formula: Kernel) -> Result<Scalar> {
    let floats = input.arguments.iter().map(|value| cast::convert(value.clone(), &PgType::Float8));
    let floats = floats.collect::<Result<Vec<_>>>()?;
    let ty = cast::internal_array(&PgType::Float8);
    let moments = match floats.get(1) {
        Some(second) => input.skipping_nulls(second)?.fold::<Moments>(floats, ty),
        None => input.fold::<Moments>(floats, ty),
    };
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

fn sorted_values(input: &Input) -> Result<Scalar> {
    let value = &input.arguments[input.arguments.len() - 1];
    if value.ty == PgType::Float8 && !input.order[0].direction.descending {
        return Ok(input.fold::<SortedFloats>(vec![value.clone()], cast::internal_array(&value.ty)));
    }
    Ok(input.skipping_nulls(value)?.collect(value.clone()))
}

fn percentile(input: &Input, ty: &PgType, name: &'static str, kernel: Kernel) -> Result<Scalar> {
    let fraction = input.arguments[0].clone();
    let ty = if fraction.ty.element().is_some() { cast::array_of(ty)? } else { ty.clone() };
    // A fraction is checked even if there are no values.
    let sorted = sorted_values(input)?;
    let none = Scalar::constant(Value::Array(Array::default()), sorted.ty.clone());
    Ok(Scalar::call(name, kernel, vec![fraction, sorted.or_else(none)], ty))
}

fn each_fraction(
    fraction: Value,
    sorted: &Array,
    pick: impl Fn(f64, &[Value]) -> Result<Value> + Copy,
) -> Result<Value> {
    match fraction {
        Value::Float8(fraction) if (0.0..=1.0).contains(&fraction) => {
            if sorted.elements.is_empty() {
                Ok(Value::Null)
            } else {
                pick(fraction, &sorted.elements)
            }
        }
        Value::Float8(fraction) => Err(SqlState::OUT_OF_RANGE
            .error(format!("percentile value {fraction} is not between 0 and 1"))),
        Value::Array(Array { dimensions, elements }) if !sorted.elements.is_empty() => {
            let elements =
                elements.into_iter().map(|fraction| each_fraction(fraction, sorted, pick));
            Ok(Value::Array(Array { dimensions, elements: elements.collect::<Result<_>>()? }))
        }
        _ => Ok(Value::Null),
    }
}

fn interpolate(call: &Call, fraction: f64, sorted: &[Value]) -> Result<Value> {
    let place = fraction * (sorted.len() - 1) as f64;
    let part = place - place.floor();
    Ok(match (&sorted[place.floor() as usize], &sorted[place.ceil() as usize]) {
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

/// The first of the longest runs.
fn mode(sorted: Vec<Value>, ty: &PgType) -> Result<Value> {
    let keyed = sorted.into_iter().map(|value| Ok((sortable::sortable(&value, ty)?, value)));
    let keyed = keyed.collect::<Result<Vec<_>>>()?;
    let longest = keyed.chunk_by(|a, b| a.0 == b.0).rev().max_by_key(|run| run.len());
    Ok(longest.map_or(Value::Null, |run| run[0].1.clone()))
}
