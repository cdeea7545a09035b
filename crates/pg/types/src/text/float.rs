//! The digits of floats, in both directions.

use std::fmt::LowerExp;
use std::str::FromStr;

use num_bigint::BigInt;
use num_traits::Float;

use crate::{Error, Numeric, Result, SqlState, is_space};

/// The shortest `d.ddde±x` that is nearer to `number` than to any other float.
///
/// Rust also accepts digits exactly halfway to a neighbour, if reading them rounds the right way.
/// PostgreSQL does not, and so prints 1e23 as `9.999999999999999e+22`.
pub(super) fn shortest<F>(number: F) -> String
where
    F: Float + LowerExp + FromStr,
{
    let reads_back = |text: &str| text.parse::<F>().is_ok_and(|read| read == number);
    let mut text = format!("{number:e}");
    let digits = text.bytes().take_while(|byte| *byte != b'e').filter(u8::is_ascii_digit).count();
    for precision in digits - 1..17 {
        // Of two candidates that are equally near, this one ends in an even digit.
        let nearest = format!("{number:.precision$e}");
        if reads_back(&nearest) {
            text = nearest;
        }
        if !is_halfway(&text, number) {
            break;
        }
    }
    text
}

fn is_halfway<F: Float>(text: &str, number: F) -> bool {
    let (mantissa, exponent, _) = number.integer_decode();
    // Short digits can only be halfway where floats are further apart than 1.
    let Ok(exponent @ 1..) = u32::try_from(exponent) else { return false };
    let Ok(written) = text.trim_start_matches('-').parse::<Numeric>() else { return false };
    let neighbours = [2 * mantissa - 1, 2 * mantissa + 1];
    let halfway = neighbours.map(|twice| Numeric::new(BigInt::from(twice) << (exponent - 1), 0));
    halfway.iter().any(|halfway| halfway.compare(&written).is_eq())
}

pub fn parse_float<F: Float + FromStr>(text: &str, type_name: &str) -> Result<F> {
    let trimmed = text.trim_matches(is_space);
    let Ok(number) = trimmed.parse::<F>() else {
        return Err(match trimmed.trim_start_matches(['+', '-']).get(..2) {
            Some("0x" | "0X") => Error::unsupported("a hexadecimal float"),
            _ => Error::invalid_text(type_name, text),
        });
    };
    let mut mantissa = trimmed.bytes().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    if (number.is_infinite() || number.is_zero()) && mantissa.any(|b| matches!(b, b'1'..=b'9')) {
        return Err(SqlState::OUT_OF_RANGE
            .error(format!("\"{text}\" is out of range for type {type_name}")));
    }
    Ok(number)
}
