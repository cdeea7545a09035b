//! Numerics as decimal text, and as the digits in base 10,000 of the disk and the wire.

use std::fmt;
use std::str::FromStr;

use num_bigint::BigInt;
use num_integer::Integer;

use super::Numeric;
use super::arithmetic::{big_power_of_ten, overflow};
use crate::{Error, Result};

impl Numeric {
    /// The number whose first digit counts `10,000^weight`. Digits beyond `scale` are dropped.
    pub fn from_groups(
        negative: bool,
        weight: i16,
        scale: u16,
        groups: impl ExactSizeIterator<Item = u16>,
    ) -> Numeric {
        // Those beyond the scale would only be divided away.
        let within_scale = i64::from(weight) + 1 + i64::from(scale.div_ceil(4));
        let groups = groups.take(within_scale.max(0) as usize);
        let count = groups.len() as i64;
        let shift = (i64::from(weight) + 1 - count) * 4 + i64::from(scale);
        let sign = if negative { -1 } else { 1 };
        if count * 4 + shift.max(0) <= 36 && shift >= -36 {
            let units = groups.fold(0i128, |units, group| units * 10_000 + i128::from(group));
            let power = 10i128.pow(shift.unsigned_abs() as u32);
            let units = if shift >= 0 { units * power } else { units / power };
            return Numeric::Small { units: units * sign, scale };
        }
        quota::checkpoint();
        let units = groups.fold(BigInt::ZERO, |units, group| units * 10_000u32 + group) * sign;
        let power = big_power_of_ten(shift.unsigned_abs() as u32);
        Numeric::new(if shift >= 0 { units * power } else { units / power }, scale)
    }

    /// The weight and the digits of a finite number, with no zero at either end.
    pub fn to_groups(&self) -> (i16, Vec<u16>) {
        let (Some((units, scale)), Some(exponent)) = (self.parts(), self.exponent()) else {
            return (0, vec![]);
        };
        let leading_zeros = "0".repeat(3 - exponent.rem_euclid(4) as usize);
        let trailing_zeros =
            "0".repeat(usize::from(scale).next_multiple_of(4) - usize::from(scale));
        let digits = format!("{leading_zeros}{}{trailing_zeros}", units.magnitude());
        let group =
            |four: &[u8]| four.iter().fold(0, |sum, digit| sum * 10 + u16::from(digit - b'0'));
        let mut groups: Vec<u16> = digits.as_bytes().chunks(4).map(group).collect();
        while groups.last() == Some(&0) {
            groups.pop();
        }
        (exponent.div_euclid(4) as i16, groups)
    }

    /// Passes what [`Numeric::to_groups`] gives to `consume`, with no allocation for most numbers.
    #[inline]
    pub fn with_groups<T>(&self, consume: impl FnOnce(i16, &[u16]) -> T) -> T {
        if let Numeric::Small { units, scale } = *self
            && let Ok(magnitude @ 1..) = u64::try_from(units.unsigned_abs())
            && let Some(mut rest) =
                magnitude.checked_mul([1, 1000, 100, 10][usize::from(scale % 4)])
        {
            let mut groups = [0; 5];
            let mut first = groups.len();
            while rest > 0 {
                first -= 1;
                (groups[first], rest) = ((rest % 10_000) as u16, rest / 10_000);
            }
            let weight = (groups.len() - first) as i16 - 1 - scale.div_ceil(4).cast_signed();
            let zeros = groups.iter().rev().take_while(|&&group| group == 0).count();
            return consume(weight, &groups[first..groups.len() - zeros]);
        }
        let (weight, groups) = self.to_groups();
        consume(weight, &groups)
    }

    /// The cast from a float, which keeps `digits` significant digits.
    pub fn from_float(float: f64, digits: usize) -> Numeric {
        // Most floats were written with a few decimals, and are the nearest float to those.
        let units = (float * 1e4).round();
        if digits == f64::DIGITS as usize && units.abs() < 1e15 && units / 1e4 == float {
            return Numeric::Small { units: (units as i64).into(), scale: 4 }.trim_scale();
        }
        let precision = digits - 1;
        let parsed = format!("{float:.precision$e}").parse::<Numeric>();
        parsed.map_or(Numeric::NaN, |number| number.trim_scale())
    }

    /// The nearest `f64`, which may be infinite or zero where the number is not.
    pub fn to_f64(&self) -> f64 {
        match self {
            // Both operands are exact, so the one division rounds correctly.
            Numeric::Small { units, scale } if units.unsigned_abs() < 1 << 53 && *scale <= 18 => {
                *units as i64 as f64 / 10i64.pow((*scale).into()) as f64
            }
            // The quotient by a power of five has over 53 bits, and its last says whether any were lost. The rest is a power of two.
            Numeric::Small { units, scale: scale @ ..=27 } if *units != 0 => {
                let (shift, fives) =
                    (units.unsigned_abs().leading_zeros(), 5u64.pow((*scale).into()));
                let (quotient, rest) = (units.unsigned_abs() << shift).div_rem(&fives.into());
                let power = f64::from_bits(u64::from(1023 - shift - u32::from(*scale)) << 52);
                (quotient | u128::from(rest != 0)) as f64 * power * units.signum() as f64
            }
            _ => self.to_string().parse().unwrap_or(f64::NAN),
        }
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (digits, scale) = match self {
            Numeric::Small { units, scale: 0 } => return write!(f, "{units}"),
            Numeric::Small { units, scale } => (units.unsigned_abs().to_string(), *scale),
            Numeric::Big { units, scale } => (units.magnitude().to_string(), *scale),
            Numeric::NaN => return f.write_str("NaN"),
            Numeric::Infinity => return f.write_str("Infinity"),
            Numeric::NegativeInfinity => return f.write_str("-Infinity"),
        };
        let scale = usize::from(scale);
        let sign = if self.is_negative() { "-" } else { "" };
        match digits.split_at(digits.len().saturating_sub(scale)) {
            (whole, "") => write!(f, "{sign}{whole}"),
            ("", fraction) => write!(f, "{sign}0.{fraction:0>scale$}"),
            (whole, fraction) => write!(f, "{sign}{whole}.{fraction}"),
        }
    }
}

impl FromStr for Numeric {
    type Err = Error;

    fn from_str(text: &str) -> Result<Numeric> {
        let invalid = || Error::invalid_text("numeric", text);
        let lower = text.trim_matches(crate::is_space).to_ascii_lowercase();
        match lower.as_str() {
            "nan" => return Ok(Numeric::NaN),
            "infinity" | "+infinity" | "inf" | "+inf" => return Ok(Numeric::Infinity),
            "-infinity" | "-inf" => return Ok(Numeric::NegativeInfinity),
            _ => {}
        }
        let (mantissa, exponent) = lower.split_once('e').unwrap_or((&lower, "0"));
        let exponent = exponent.trim_start_matches(crate::is_space).parse::<i64>();
        let exponent = exponent.map_err(|error| match error.kind() {
            std::num::IntErrorKind::PosOverflow | std::num::IntErrorKind::NegOverflow => overflow(),
            _ => invalid(),
        })?;
        let unsigned = mantissa.strip_prefix(['+', '-']).unwrap_or(mantissa);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        let digits = [whole, fraction].concat();
        if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let significant = digits.trim_start_matches('0').len() as i64;
        let scale = (fraction.len() as i64).saturating_sub(exponent);
        let too_large =
            significant > 0 && significant.saturating_sub(scale) > Self::WHOLE_DIGITS_MAX;
        if too_large || scale > Self::SCALE_MAX.into() || exponent >= i64::from(i32::MAX / 2) {
            return Err(overflow());
        }
        let mut units = match digits.parse::<i128>() {
            Ok(units) => BigInt::from(units),
            Err(_) => digits.parse().map_err(|_| invalid())?,
        };
        if scale < 0 && significant > 0 {
            units *= big_power_of_ten(-scale as u32);
        }
        Ok(Numeric::new(
            if mantissa.starts_with('-') { -units } else { units },
            scale.max(0) as u16,
        ))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn a_float_is_the_nearest_to_the_digits(bits: i128, shift in 0..127, scale in 0..30u16, near in -1..=1i128) {
            // The second lies halfway between two floats, or just beside that.
            let halfway = (bits >> 74 | 1).checked_mul(5i128.pow(scale.into())).map(|it| it + near);
            for units in [bits >> shift].into_iter().chain(halfway) {
                let number = Numeric::Small { units, scale };
                prop_assert_eq!(number.to_f64(), number.to_string().parse::<f64>().unwrap());
            }
        }
    }
}
