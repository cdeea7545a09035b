//! Numeric expressions that stay in `Decimal128`.
//!
//! Sums and products have a display scale that follows from their operands' scales, and a length
//! that their operands' lengths bound. While that bound is 38 digits they need no checks. Beyond
//! it they are tried as [`short`] ones, since values are seldom as long as their types allow.

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::Decimal128Type;
use types::{DECIMAL_NAN, Numeric, NumericShape, PgType, Result};

use super::{Call, Kernel, decimals, short};
use crate::plan::Scalar;

/// The type of an expression whose values all have this scale and at most this many digits.
pub fn shaped(precision: u16, scale: u16) -> PgType {
    let shape = NumericShape { precision: precision.max(1), scale: scale as i16, declared: false };
    Some(PgType::Numeric(Some(shape)))
        .filter(|ty| ty.decimal().is_some())
        .unwrap_or(PgType::NUMERIC)
}

/// The narrowest type that holds a constant.
pub fn type_of(number: &Numeric) -> PgType {
    let Numeric::Small { units, scale } = number else { return PgType::NUMERIC };
    let digits = units.unsigned_abs().checked_ilog10().map_or(1, |log| log as u16 + 1);
    shaped(digits.max(*scale), *scale)
}

/// The digits before and after the point, of a type that is held as `Decimal128`.
pub fn digits(ty: &PgType) -> Option<(u16, u16)> {
    ty.decimal().map(|(precision, scale)| ((precision - scale).into(), scale.into()))
}

/// A type that holds the values of both, with `carry` more digits, at the greater scale.
pub fn covering(a: &PgType, b: &PgType, carry: u16) -> PgType {
    digits(a).zip(digits(b)).map_or(PgType::NUMERIC, |(a, b)| {
        let scale = a.1.max(b.1);
        shaped(a.0.max(b.0) + carry + scale, scale)
    })
}

pub fn add(operands: Vec<Scalar>) -> Scalar {
    match covering(&operands[0].ty, &operands[1].ty, 1) {
        PgType::Numeric(None) => Scalar::call("+", short::add, operands, PgType::NUMERIC),
        ty => Scalar::total("+", |call| aligned(call, i128::wrapping_add), operands, ty),
    }
}

pub fn subtract(operands: Vec<Scalar>) -> Scalar {
    match covering(&operands[0].ty, &operands[1].ty, 1) {
        PgType::Numeric(None) => Scalar::call("-", short::subtract, operands, PgType::NUMERIC),
        ty => Scalar::total("-", |call| aligned(call, i128::wrapping_sub), operands, ty),
    }
}

pub fn multiply(operands: Vec<Scalar>) -> Scalar {
    let both = digits(&operands[0].ty).zip(digits(&operands[1].ty));
    match both.map_or(PgType::NUMERIC, |(a, b)| shaped(a.0 + a.1 + b.0 + b.1, a.1 + b.1)) {
        PgType::Numeric(None) => Scalar::call("*", short::multiply, operands, PgType::NUMERIC),
        ty => Scalar::total("*", |call| combine(call, i128::wrapping_mul), operands, ty),
    }
}

pub fn remainder(operands: Vec<Scalar>) -> Scalar {
    let ty = covering(&operands[0].ty, &operands[1].ty, 0);
    Scalar::call("%", short::remainder, operands, ty)
}

/// A change of sign, which keeps the digits.
pub fn signed(name: &'static str, kernel: Kernel, operand: Vec<Scalar>) -> Scalar {
    let ty = covering(&operand[0].ty, &operand[0].ty, 0);
    Scalar::total(name, kernel, operand, ty)
}

fn aligned(call: &Call, operation: impl Fn(i128, i128) -> i128) -> Result<ArrayRef> {
    let scale = |ty: &PgType| u32::from(digits(ty).map_or(0, |(_, scale)| scale));
    let [a_factor, b_factor] =
        [0, 1].map(|i| 10i128.pow(scale(call.result) - scale(&call.types[i])));
    if (a_factor, b_factor) == (1, 1) {
        return combine(call, operation);
    }
    combine(call, |a, b| operation(a.wrapping_mul(a_factor), b.wrapping_mul(b_factor)))
}

/// The operation may wrap, because it also sees whatever lies under a null.
fn combine(call: &Call, operation: impl Fn(i128, i128) -> i128) -> Result<ArrayRef> {
    let apply =
        |a, b| if a == DECIMAL_NAN || b == DECIMAL_NAN { DECIMAL_NAN } else { operation(a, b) };
    let [a, b] = [0, 1].map(|i| &call.arguments[i].as_primitive::<Decimal128Type>().values()[..]);
    let units = match (a, b) {
        ([a], [b]) => vec![apply(*a, *b); call.rows],
        ([a], b) => b.iter().map(|b| apply(*a, *b)).collect(),
        (a, [b]) => a.iter().map(|a| apply(*a, *b)).collect(),
        (a, b) => a.iter().zip(b).map(|(a, b)| apply(*a, *b)).collect(),
    };
    Ok(decimals(call, units))
}
