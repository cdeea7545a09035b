//! Numeric expressions that stay in `Decimal128`.
//!
//! Sums and products have a display scale that follows from their operands' scales, and a length
//! that their operands' lengths bound. While that bound is 38 digits they need no checks. Beyond
//! it they are tried in 64 bits, since values are seldom as long as their types allow.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BinaryViewArray};
use datafusion::arrow::datatypes::Decimal128Type;
use types::{DECIMAL_NAN, Numeric, NumericShape, PgType, Result};

use super::{Call, Form, Kernel, decimals, form, kernel};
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
        PgType::Numeric(None) => {
            let kernel = |call: &Call| {
                checked(
                    call,
                    |a, b| at_one_scale(a, b, i64::checked_add),
                    kernel!(|call| (a: Numeric, b: Numeric) a.add(&b)?),
                )
            };
            Scalar::call("+", kernel, operands, PgType::NUMERIC)
        }
        ty => Scalar::total("+", |call| aligned(call, i128::wrapping_add), operands, ty),
    }
}

pub fn subtract(operands: Vec<Scalar>) -> Scalar {
    match covering(&operands[0].ty, &operands[1].ty, 1) {
        PgType::Numeric(None) => {
            let kernel = |call: &Call| {
                checked(
                    call,
                    |a, b| at_one_scale(a, b, i64::checked_sub),
                    kernel!(|call| (a: Numeric, b: Numeric) a.subtract(&b)?),
                )
            };
            Scalar::call("-", kernel, operands, PgType::NUMERIC)
        }
        ty => Scalar::total("-", |call| aligned(call, i128::wrapping_sub), operands, ty),
    }
}

pub fn multiply(operands: Vec<Scalar>) -> Scalar {
    let both = digits(&operands[0].ty).zip(digits(&operands[1].ty));
    match both.map_or(PgType::NUMERIC, |(a, b)| shaped(a.0 + a.1 + b.0 + b.1, a.1 + b.1)) {
        PgType::Numeric(None) => {
            let kernel = |call: &Call| {
                checked(
                    call,
                    short_product,
                    kernel!(|call| (a: Numeric, b: Numeric) a.multiply(&b)?),
                )
            };
            Scalar::call("*", kernel, operands, PgType::NUMERIC)
        }
        ty => Scalar::total("*", |call| combine(call, i128::wrapping_mul), operands, ty),
    }
}

/// A change of sign, which keeps the digits.
pub fn signed(name: &'static str, kernel: Kernel, operand: Vec<Scalar>) -> Scalar {
    let ty = covering(&operand[0].ty, &operand[0].ty, 0);
    Scalar::total(name, kernel, operand, ty)
}

/// Units and a scale.
type Short = (i64, u16);

/// By `operation`, unless that fails for some row or a value is long. The batch then goes to `exact`.
fn checked(
    call: &Call,
    operation: impl Fn(Short, Short) -> Option<Short>,
    exact: Kernel,
) -> Result<ArrayRef> {
    let [a, b] = [0, 1].map(|at| {
        let values = form::Numeric::open(&call.arguments[at], &call.types[at]);
        let row_mask = if call.arguments[at].len() == call.rows { usize::MAX } else { 0 };
        move |row: usize| {
            values.small(row & row_mask).and_then(|it| Some((it.0.try_into().ok()?, it.1)))
        }
    });
    let (nulls, mut views) = (call.nulls(), Vec::with_capacity(call.rows));
    for row in 0..call.rows {
        views.push(match a(row).zip(b(row)).and_then(|(a, b)| operation(a, b)) {
            Some((units, scale)) => Numeric::view(units, scale),
            None if nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)) => 0,
            None => return exact(call),
        });
    }
    Ok(Arc::new(BinaryViewArray::new(views.into(), vec![], nulls)))
}

#[inline]
fn at_one_scale(a: Short, b: Short, operation: impl Fn(i64, i64) -> Option<i64>) -> Option<Short> {
    let scale = a.1.max(b.1);
    let shifted = |(units, own): Short| units.checked_mul(10i64.checked_pow((scale - own).into())?);
    Some((operation(shifted(a)?, shifted(b)?)?, scale))
}

#[inline]
fn short_product(a: Short, b: Short) -> Option<Short> {
    a.0.checked_mul(b.0).zip(a.1.checked_add(b.1).filter(|scale| *scale <= Numeric::SCALE_MAX))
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
