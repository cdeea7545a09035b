//! The arithmetic and bitwise operators of integers, floats and numerics.

use num_traits::Float;
use types::{Error, PgType, Result, SqlState};

use super::{Declared, Function, Table, decimal, functions, short};

macro_rules! integer_operators {
    ($table:ident, $rust:ty, $result:ident, $name:literal: $(($left:ident, $right:ident)),+) => {
        $(functions! { $table, call;
            "+"(a: $left, b: $right) -> $result = fits(<$rust>::checked_add(a.into(), b.into()), $name)?;
            "-"(a: $left, b: $right) -> $result = fits(<$rust>::checked_sub(a.into(), b.into()), $name)?;
            "*"(a: $left, b: $right) -> $result = fits(<$rust>::checked_mul(a.into(), b.into()), $name)?;
            "/"(a: $left, b: $right) -> $result =
                fits(<$rust>::checked_div(a.into(), nonzero(b)?.into()), $name)?;
        })+
        functions! { $table, call;
            "%" | "mod"(a: $result, b: $result) -> $result = a.wrapping_rem(nonzero(b)?);
            "-"(a: $result) -> $result = fits(a.checked_neg(), $name)?;
            "@" | "abs"(a: $result) -> $result = fits(a.checked_abs(), $name)?;
            #[total] "+"(a: $result) -> $result = a;
            #[total] "~"(a: $result) -> $result = !a;
            #[total] "&"(a: $result, b: $result) -> $result = a & b;
            #[total] "|"(a: $result, b: $result) -> $result = a | b;
            #[total] "#"(a: $result, b: $result) -> $result = a ^ b;
        }
    };
}

macro_rules! float_operators {
    ($table:ident, $rust:ty, $result:ident: $(($left:ident, $right:ident)),+) => {
        $(functions! { $table, call;
            "+"(a: $left, b: $right) -> $result = add_floats::<$rust>(a.into(), b.into())?;
            "-"(a: $left, b: $right) -> $result = add_floats::<$rust>(a.into(), (-b).into())?;
            "*"(a: $left, b: $right) -> $result = multiply_floats::<$rust>(a.into(), b.into())?;
            "/"(a: $left, b: $right) -> $result = divide_floats::<$rust>(a.into(), b.into())?;
        })+
        functions! { $table, call;
            #[total] "+"(a: $result) -> $result = a;
            #[total] "-"(a: $result) -> $result = -a;
            #[total] "@" | "abs"(a: $result) -> $result = a.abs();
        }
    };
}

pub fn register(table: &mut Table) {
    integer_operators!(table, i16, Int2, "smallint": (Int2, Int2));
    integer_operators!(table, i32, Int4, "integer": (Int4, Int4), (Int2, Int4), (Int4, Int2));
    integer_operators!(table, i64, Int8, "bigint":
        (Int8, Int8), (Int2, Int8), (Int8, Int2), (Int4, Int8), (Int8, Int4));
    float_operators!(table, f32, Float4: (Float4, Float4));
    float_operators!(table, f64, Float8: (Float8, Float8), (Float4, Float8), (Float8, Float4));

    functions! { table, call;
        #[total] "<<"(a: Int2, by: Int4) -> Int2 = i32::from(a).wrapping_shl(by as u32) as i16;
        #[total] ">>"(a: Int2, by: Int4) -> Int2 = i32::from(a).wrapping_shr(by as u32) as i16;
        #[total] "<<"(a: Int4, by: Int4) -> Int4 = a.wrapping_shl(by as u32);
        #[total] ">>"(a: Int4, by: Int4) -> Int4 = a.wrapping_shr(by as u32);
        #[total] "<<"(a: Int8, by: Int4) -> Int8 = a.wrapping_shl(by as u32);
        #[total] ">>"(a: Int8, by: Int4) -> Int8 = a.wrapping_shr(by as u32);

        #[total] "+"(a: Numeric) -> Numeric = a;
    }

    const NUMERIC: Declared = Declared::Exact(PgType::NUMERIC);
    table.add(&["/"], Function::new(vec![NUMERIC; 2], NUMERIC, short::divide).strict());
    let operator = |expansion| Function::expanding(vec![NUMERIC; 2], NUMERIC, expansion);
    table.add(&["+"], operator(|operands, _| Ok(decimal::add(operands).strict())));
    table.add(&["-"], operator(|operands, _| Ok(decimal::subtract(operands).strict())));
    table.add(&["*"], operator(|operands, _| Ok(decimal::multiply(operands).strict())));
    table.add(&["%", "mod"], operator(|operands, _| Ok(decimal::remainder(operands).strict())));
    let unary = |expansion| Function::expanding(vec![NUMERIC], NUMERIC, expansion);
    table.add(&["-"], unary(|a, _| Ok(decimal::signed("-", short::negate, a))));
    table.add(&["@", "abs"], unary(|a, _| Ok(decimal::signed("abs", short::abs, a))));
}

#[inline]
pub fn fits<T>(result: Option<T>, type_name: &str) -> Result<T> {
    result.ok_or_else(|| Error::out_of_range(type_name))
}

#[inline]
fn nonzero<T: Default + PartialEq>(divisor: T) -> Result<T> {
    if divisor == T::default() { Err(Error::division_by_zero()) } else { Ok(divisor) }
}

/// Refuses a result that became infinite or zero only for lack of range.
#[inline]
pub fn checked_float<F: Float>(result: F, may_be_infinite: bool, may_be_zero: bool) -> Result<F> {
    if result.is_infinite() && !may_be_infinite {
        Err(SqlState::OUT_OF_RANGE.error("value out of range: overflow"))
    } else if result.is_zero() && !may_be_zero {
        Err(SqlState::OUT_OF_RANGE.error("value out of range: underflow"))
    } else {
        Ok(result)
    }
}

#[inline]
pub fn add_floats<F: Float>(a: F, b: F) -> Result<F> {
    checked_float(a + b, a.is_infinite() || b.is_infinite(), true)
}

#[inline]
pub fn multiply_floats<F: Float>(a: F, b: F) -> Result<F> {
    checked_float(a * b, a.is_infinite() || b.is_infinite(), a.is_zero() || b.is_zero())
}

#[inline]
pub fn divide_floats<F: Float>(a: F, b: F) -> Result<F> {
    if b.is_zero() && !a.is_nan() {
        return Err(Error::division_by_zero());
    }
    checked_float(a / b, a.is_infinite(), a.is_zero() || b.is_infinite())
}
