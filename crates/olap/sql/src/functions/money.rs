//! The arithmetic of `money`.

use types::named::{MONEY, Money};
use types::{Error, PgType, Result};

use super::aggregate::generic;
use super::arithmetic::fits;
use super::folds::MoneySum;
use super::{Declared, Table, functions, kernel};
use crate::plan::Scalar;

macro_rules! scaling {
    ($table:ident, $times:ident, $over:ident: $($factor:ident),+) => {$(
        functions! { $table, call;
            "*"(a: Money, by: $factor) -> Money = $times(a, by.into())?;
            "*"(by: $factor, a: Money) -> Money = $times(a, by.into())?;
            "/"(a: Money, by: $factor) -> Money = $over(a, by.into())?;
        }
    )+};
}

pub fn register(table: &mut Table) {
    scaling!(table, times_integer, over_integer: Int2, Int4, Int8);
    scaling!(table, times_float, over_float: Float4, Float8);
    functions! { table, call;
        "+"(a: Money, b: Money) -> Money = checked(a.cents.checked_add(b.cents))?;
        "-"(a: Money, b: Money) -> Money = checked(a.cents.checked_sub(b.cents))?;
        "/"(a: Money, b: Money) -> Float8 =
            if b.cents == 0 { return Err(Error::division_by_zero()) } else { a.cents as f64 / b.cents as f64 };
    }
    const OWN: Declared = Declared::Named(MONEY);
    table.add(
        &["sum"],
        generic(&[OWN], OWN, |input, ty| {
            let (to_cents, from_cents) = (
                kernel!(|call| (a: Money) a.cents),
                kernel!(|call| (cents: Int8) Money { cents }.to_string()),
            );
            let cents = Scalar::total("cents", to_cents, input.arguments.clone(), PgType::Int8);
            let sum = input.fold::<MoneySum>(vec![cents], PgType::Int8);
            Ok(Scalar::total("money", from_cents, vec![sum], ty.clone()))
        }),
    );
}

fn checked(cents: Option<i64>) -> Result<String> {
    Ok(Money { cents: fits(cents, "money")? }.to_string())
}

fn times_integer(a: Money, by: i64) -> Result<String> {
    checked(a.cents.checked_mul(by))
}

fn over_integer(a: Money, by: i64) -> Result<String> {
    if by == 0 { Err(Error::division_by_zero()) } else { checked(a.cents.checked_div(by)) }
}

fn rounded(cents: f64) -> Result<String> {
    checked(i64::try_from(cents.round_ties_even() as i128).ok().filter(|_| !cents.is_nan()))
}

fn times_float(a: Money, by: f64) -> Result<String> {
    rounded(super::arithmetic::multiply_floats(a.cents as f64, by)?)
}

fn over_float(a: Money, by: f64) -> Result<String> {
    rounded(super::arithmetic::divide_floats(a.cents as f64, by)?)
}
