//! Rounding, divisors, buckets, and the functions of floats.
//!
//! Powers, logarithms and trigonometry of floats are the C library's, here as in PostgreSQL.

use std::cmp::Ordering;
use std::f64::consts::PI;

use num_bigint::BigInt;
use types::{Error, Numeric, PgType, Result, Rounding, SqlState, Value, big_power_of_ten};

use super::arithmetic::{checked_float, fits};
use super::{Call, Declared, Function, Kernel, Table, decimal, functions, short};
use crate::plan::Scalar;

const RADIANS_PER_DEGREE: f64 = PI / 180.0;
const FACTORIAL_MAX: i64 = 32_177;

macro_rules! roundings {
    ($table:ident; $($name:literal $(| $alias:literal)? ($($digits:ident)?) = $mode:ident;)+) => {$(
        let parameters = [PgType::NUMERIC, $(PgType::$digits)?].map(Declared::Exact).to_vec();
        let result = Declared::Exact(PgType::NUMERIC);
        $table.add(&[$name $(, $alias)?], Function::expanding(parameters, result, |arguments, _| {
            let kernel = |call: &Call| short::round(call, Rounding::$mode);
            Ok(rounded($name, kernel, arguments))
        }));
    )+};
}

pub fn register(table: &mut Table) {
    roundings! { table;
        "round"() = HalfAwayFromZero;
        "round"(Int4) = HalfAwayFromZero;
        "trunc"() = TowardZero;
        "trunc"(Int4) = TowardZero;
        "ceil" | "ceiling"() = Up;
        "floor"() = Down;
    }
    functions! { table, call;
        #[total] "sign"(n: Numeric) -> Numeric =
            if n.is_nan() { n } else { Numeric::from(n.compare(&Numeric::ZERO) as i64) };
        #[total] "scale"(n: Numeric) -> Int4 = n.scale().map(i32::from);
        #[total] "min_scale"(n: Numeric) -> Int4 = n.trim_scale().scale().map(i32::from);
        #[total] "trim_scale"(n: Numeric) -> Numeric = n.trim_scale();
        "div"(a: Numeric, b: Numeric) -> Numeric = a.divide_to_scale(&b, 0, Rounding::TowardZero)?;
        "gcd"(a: Int4, b: Int4) -> Int4 = fits(i32::try_from(gcd(a, b)).ok(), "integer")?;
        "gcd"(a: Int8, b: Int8) -> Int8 = fits(i64::try_from(gcd(a, b)).ok(), "bigint")?;
        "gcd"(a: Numeric, b: Numeric) -> Numeric = of_units(&a, &b, num_integer::gcd)?;
        "lcm"(a: Int4, b: Int4) -> Int4 = fits(i32::try_from(lcm(a, b)).ok(), "integer")?;
        "lcm"(a: Int8, b: Int8) -> Int8 = fits(i64::try_from(lcm(a, b)).ok(), "bigint")?;
        "lcm"(a: Numeric, b: Numeric) -> Numeric = of_units(&a, &b, num_integer::lcm)?;
        "factorial"(n: Int8) -> Numeric = match n {
            0..=FACTORIAL_MAX => Numeric::new((1..=n).product(), 0),
            _ => return Err(Error::out_of_range("factorial")),
        };
        "width_bucket"(n: Numeric, low: Numeric, high: Numeric, count: Int4) -> Int4 =
            numeric_bucket(call, &n, &low, &high, count)?;
        "width_bucket"(x: Float8, low: Float8, high: Float8, count: Int4) -> Int4 =
            float_bucket(call, x, low, high, count)?;

        #[total] "round"(x: Float8) -> Float8 = x.round_ties_even();
        #[total] "trunc"(x: Float8) -> Float8 = x.trunc();
        #[total] "ceil" | "ceiling"(x: Float8) -> Float8 = x.ceil();
        #[total] "floor"(x: Float8) -> Float8 = x.floor();
        #[total] "sign"(x: Float8) -> Float8 = f64::from(i8::from(x > 0.0) - i8::from(x < 0.0));
        "sqrt" | "|/"(x: Float8) -> Float8 =
            if x < 0.0 { return Err(root_of_negative()) } else { x.sqrt() };
        "cbrt" | "||/"(x: Float8) -> Float8 =
            locale::cube_root(x).ok_or_else(|| Error::unsupported("cbrt without the C library"))?;
        "power" | "pow" | "^"(x: Float8, y: Float8) -> Float8 = power(x, y)?;
        "exp"(x: Float8) -> Float8 = checked_float(x.exp(), x.is_infinite(), x.is_infinite())?;
        "ln"(x: Float8) -> Float8 = check_logarithm(x <= 0.0).map(|()| x.ln())?;
        "log" | "log10"(x: Float8) -> Float8 = check_logarithm(x <= 0.0).map(|()| x.log10())?;

        #[total] "pi"() -> Float8 = PI;
        "degrees"(x: Float8) -> Float8 =
            checked_float(x / RADIANS_PER_DEGREE, x.is_infinite(), x == 0.0)?;
        "radians"(x: Float8) -> Float8 = checked_float(x * RADIANS_PER_DEGREE, true, x == 0.0)?;
        "sin"(x: Float8) -> Float8 = in_domain(x, f64::sin)?;
        "cos"(x: Float8) -> Float8 = in_domain(x, f64::cos)?;
        "tan"(x: Float8) -> Float8 = in_domain(x, f64::tan)?;
        "cot"(x: Float8) -> Float8 = 1.0 / in_domain(x, f64::tan)?;
        "asin"(x: Float8) -> Float8 = in_domain(x, f64::asin)?;
        "acos"(x: Float8) -> Float8 = in_domain(x, f64::acos)?;
        #[total] "atan"(x: Float8) -> Float8 = x.atan();
        #[total] "atan2"(y: Float8, x: Float8) -> Float8 = y.atan2(x);
        #[total] "sinh"(x: Float8) -> Float8 = x.sinh();
        #[total] "cosh"(x: Float8) -> Float8 = x.cosh();
        #[total] "tanh"(x: Float8) -> Float8 = x.tanh();
        #[total] #[volatile] "random"() -> Float8 = rand::random::<f64>();
        #[total] #[volatile] "gen_random_uuid"() -> Uuid = uuid::Uuid::new_v4().into_bytes();
    }
}

/// Rounding to a constant number of digits keeps a number in `Decimal128`.
fn rounded(name: &'static str, kernel: Kernel, mut arguments: Vec<Scalar>) -> Scalar {
    arguments.resize(2, Scalar::constant(Value::Int4(0), PgType::Int4));
    let ty = match (decimal::digits(&arguments[0].ty), arguments[1].value()) {
        (Some((whole, _)), Some(&Value::Int4(scale @ 0..38))) => {
            decimal::shaped(whole + 1 + scale as u16, scale as u16)
        }
        (Some((whole, _)), Some(Value::Int4(-38..0))) => decimal::shaped(whole + 1, 0),
        _ => PgType::NUMERIC,
    };
    let call = if ty.decimal().is_some() { Scalar::total } else { Scalar::call };
    call(name, kernel, arguments, ty)
}

fn gcd<T: Into<i128>>(a: T, b: T) -> i128 {
    num_integer::gcd(a.into(), b.into())
}

fn lcm<T: Into<i128>>(a: T, b: T) -> i128 {
    num_integer::lcm(a.into(), b.into())
}

/// Applies a function of integers to the units of two numbers at the greater of their scales.
fn of_units(a: &Numeric, b: &Numeric, function: fn(BigInt, BigInt) -> BigInt) -> Result<Numeric> {
    let (Some((a, a_scale)), Some((b, b_scale))) = (a.parts(), b.parts()) else {
        return Ok(Numeric::NaN);
    };
    let scale = a_scale.max(b_scale);
    let aligned = |units: &BigInt, own: u16| units * big_power_of_ten((scale - own).into());
    Numeric::checked(function(aligned(&a, a_scale), aligned(&b, b_scale)), scale)
}

pub fn root_of_negative() -> Error {
    SqlState::INVALID_POWER_ARGUMENT.error("cannot take a root of a negative number")
}

pub fn negative_power_of_zero() -> Error {
    SqlState::INVALID_POWER_ARGUMENT.error("zero raised to a negative power is undefined")
}

pub fn check_logarithm(is_not_positive: bool) -> Result<()> {
    let message = "cannot take logarithm of zero or of a negative number";
    if is_not_positive { Err(SqlState::INVALID_LOGARITHM_ARGUMENT.error(message)) } else { Ok(()) }
}

fn power(x: f64, y: f64) -> Result<f64> {
    if x == 0.0 && y < 0.0 {
        return Err(negative_power_of_zero());
    }
    if x < 0.0 && y.floor() < y {
        return Err(root_of_negative());
    }
    let has_infinity = x.is_infinite() || y.is_infinite();
    checked_float(x.powf(y), has_infinity, has_infinity || x == 0.0)
}

fn in_domain(x: f64, function: fn(f64) -> f64) -> Result<f64> {
    match function(x) {
        result if result.is_nan() && !x.is_nan() => {
            Err(SqlState::OUT_OF_RANGE.error("input is out of range"))
        }
        result => Ok(result),
    }
}

/// The bucket of a value that lies outside the bounds, given how it compares with each, and how
/// they compare. Bounds may descend.
fn outer_bucket(orders: Option<[Ordering; 3]>, count: i32) -> Result<Option<i32>> {
    match orders {
        Some([with_low, with_high, bounds]) if count > 0 && bounds.is_ne() => match () {
            _ if with_low == bounds => Ok(Some(0)),
            _ if with_high != bounds => fits(count.checked_add(1), "integer").map(Some),
            _ => Ok(None),
        },
        _ => Err(SqlState::INVALID_WIDTH_BUCKET_ARGUMENT.error(
            "width_bucket needs a number, two different finite bounds and a positive count",
        )),
    }
}

fn float_bucket(call: &Call, x: f64, low: f64, high: f64, count: i32) -> Result<i32> {
    let orders = || Some([x.partial_cmp(&low)?, x.partial_cmp(&high)?, low.partial_cmp(&high)?]);
    if let Some(bucket) =
        outer_bucket(orders().filter(|_| low.is_finite() && high.is_finite()), count)?
    {
        return Ok(bucket);
    }
    if call.session.is_18() {
        let share = match (high - low).is_finite() {
            true => (x - low) / (high - low),
            false => (x / 2.0 - low / 2.0) / (high / 2.0 - low / 2.0),
        };
        return Ok(((f64::from(count) * share) as i32).min(count - 1) + 1);
    }
    match f64::from(count) * (x - low) / (high - low) + 1.0 {
        bucket if bucket < 2f64.powi(31) => Ok(bucket as i32),
        _ => Err(Error::unsupported("width_bucket of floats that overflow")),
    }
}

fn numeric_bucket(
    call: &Call,
    n: &Numeric,
    low: &Numeric,
    high: &Numeric,
    count: i32,
) -> Result<i32> {
    let are_numbers = !n.is_nan() && low.is_finite() && high.is_finite();
    let orders = are_numbers.then(|| [n.compare(low), n.compare(high), low.compare(high)]);
    if let Some(bucket) = outer_bucket(orders, count)? {
        return Ok(bucket);
    }
    let (share, width) =
        (n.subtract(low)?.multiply(&i64::from(count).into())?, high.subtract(low)?);
    let before = match call.session.is_18() {
        true => share.divide_to_scale(&width, 0, Rounding::TowardZero)?,
        false => share.divide(&width)?,
    };
    before.round(0, Rounding::Down)?.add(&Numeric::ONE)?.to_integer("integer")
}
