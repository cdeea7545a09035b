//! `numeric`: exact decimals of any length, with a display scale.

mod arithmetic;
mod digits;

use std::borrow::Cow;
use std::cmp::Ordering;

use num_bigint::{BigInt, Sign};
use num_traits::ToPrimitive;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use arithmetic::{Rounding, big_power_of_ten};

/// NaN in a `Decimal128` column. It equals itself and exceeds every number, as PostgreSQL's does.
pub const DECIMAL_NAN: i128 = i128::MAX;

/// A finite number is `units / 10^scale`, and prints `scale` digits after the point.
///
/// `==` tells 1.0 from 1.00; [`Numeric::compare`] is SQL's comparison.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Numeric {
    Small {
        units: i128,
        scale: u16,
    },
    /// Only for units that do not fit `Small`.
    Big {
        units: Box<BigInt>,
        scale: u16,
    },
    NaN,
    Infinity,
    NegativeInfinity,
}

const TAG_FINITE: u8 = 0;
const TAG_NAN: u8 = 1;
const TAG_INFINITY: u8 = 2;
const TAG_NEGATIVE_INFINITY: u8 = 3;
/// The length and the tag with which a view begins that holds units of 64 bits.
const INLINE_HEAD: u64 = (TAG_FINITE as u64) << 32 | 11;

impl Numeric {
    pub const ZERO: Numeric = Numeric::Small { units: 0, scale: 0 };
    pub const ONE: Numeric = Numeric::Small { units: 1, scale: 0 };
    pub const SCALE_MAX: u16 = 16_383;
    pub const WHOLE_DIGITS_MAX: i64 = 131_072;

    pub fn new(units: BigInt, scale: u16) -> Numeric {
        match units.to_i128() {
            Some(units) => Numeric::Small { units, scale },
            None => Numeric::Big { units: Box::new(units), scale },
        }
    }

    #[inline]
    pub fn from_decimal(units: i128, scale: u8) -> Numeric {
        if units == DECIMAL_NAN {
            Numeric::NaN
        } else {
            Numeric::Small { units, scale: scale.into() }
        }
    }

    /// Its units in a `Decimal128` column of this scale, if that loses no digit but zeros.
    #[inline]
    pub fn to_decimal(&self, scale: u8) -> Option<i128> {
        let units = match self {
            Numeric::NaN => return Some(DECIMAL_NAN),
            Numeric::Small { units, scale: own } if *own == u16::from(scale) => *units,
            _ => match self.round(scale.into(), Rounding::TowardZero).ok()? {
                ref same @ Numeric::Small { units, .. } if same.compare(self).is_eq() => units,
                _ => return None,
            },
        };
        (units.unsigned_abs() < 10u128.pow(38)).then_some(units)
    }

    /// Passes its form in a `BinaryView` column to `consume`: a tag, the scale, and the units in
    /// little-endian two's complement. Units of 64 bits fit inside the view itself.
    #[inline]
    pub fn write<T>(&self, consume: impl FnOnce(&[u8]) -> T) -> T {
        match self {
            Numeric::Small { units, scale } => {
                let mut bytes = [TAG_FINITE; 19];
                bytes[1..3].copy_from_slice(&scale.to_le_bytes());
                bytes[3..].copy_from_slice(&units.to_le_bytes());
                consume(if i64::try_from(*units).is_ok() { &bytes[..11] } else { &bytes })
            }
            Numeric::Big { units, scale } => consume(
                &[&[TAG_FINITE][..], &scale.to_le_bytes(), &units.to_signed_bytes_le()].concat(),
            ),
            Numeric::NaN => consume(&[TAG_NAN]),
            Numeric::Infinity => consume(&[TAG_INFINITY]),
            Numeric::NegativeInfinity => consume(&[TAG_NEGATIVE_INFINITY]),
        }
    }

    /// The view that holds what [`Numeric::write`] gives for these units and this scale.
    #[inline]
    pub fn view(units: i64, scale: u16) -> u128 {
        u128::from(units.cast_unsigned()) << 56 | u128::from(scale) << 40 | u128::from(INLINE_HEAD)
    }

    #[inline]
    pub fn from_view(view: u128) -> Option<(i64, u16)> {
        (view as u64 % (1 << 40) == INLINE_HEAD)
            .then_some(((view >> 56) as i64, (view >> 40) as u16))
    }

    #[inline]
    pub fn read(bytes: &[u8]) -> Numeric {
        match bytes {
            [TAG_FINITE, low, high, units @ ..] => {
                let scale = u16::from_le_bytes([*low, *high]);
                if let Ok(units) = units.try_into() {
                    Numeric::Small { units: i64::from_le_bytes(units).into(), scale }
                } else if let Ok(units) = units.try_into() {
                    Numeric::Small { units: i128::from_le_bytes(units), scale }
                } else {
                    Numeric::new(BigInt::from_signed_bytes_le(units), scale)
                }
            }
            [TAG_INFINITY] => Numeric::Infinity,
            [TAG_NEGATIVE_INFINITY] => Numeric::NegativeInfinity,
            _ => Numeric::NaN,
        }
    }

    /// The units and scale of a finite number.
    pub fn parts(&self) -> Option<(Cow<'_, BigInt>, u16)> {
        match self {
            Numeric::Small { units, scale } => Some((Cow::Owned((*units).into()), *scale)),
            Numeric::Big { units, scale } => Some((Cow::Borrowed(units), *scale)),
            _ => None,
        }
    }

    /// The display scale of a finite number.
    #[inline]
    pub fn scale(&self) -> Option<u16> {
        match self {
            Numeric::Small { scale, .. } | Numeric::Big { scale, .. } => Some(*scale),
            _ => None,
        }
    }

    pub fn is_finite(&self) -> bool {
        self.scale().is_some()
    }

    pub fn is_nan(&self) -> bool {
        matches!(self, Numeric::NaN)
    }

    pub fn is_zero(&self) -> bool {
        matches!(self, Numeric::Small { units: 0, .. })
    }

    pub fn is_negative(&self) -> bool {
        match self {
            Numeric::Small { units, .. } => *units < 0,
            Numeric::Big { units, .. } => units.sign() == Sign::Minus,
            other => *other == Numeric::NegativeInfinity,
        }
    }

    /// SQL's order, in which NaN is greatest and the display scale does not count.
    #[inline]
    pub fn compare(&self, other: &Numeric) -> Ordering {
        if let Some((a, b, _)) = self.aligned_small(other) {
            return a.cmp(&b);
        }
        let class = |number: &Numeric| match number {
            Numeric::NegativeInfinity => 0,
            Numeric::Small { .. } | Numeric::Big { .. } => 1,
            Numeric::Infinity => 2,
            Numeric::NaN => 3,
        };
        match self.aligned_big(other) {
            Some((a, b, _)) => a.cmp(&b),
            None => class(self).cmp(&class(other)),
        }
    }
}

impl From<i64> for Numeric {
    #[inline]
    fn from(integer: i64) -> Numeric {
        Numeric::Small { units: integer.into(), scale: 0 }
    }
}

impl Serialize for Numeric {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.write(|bytes| serializer.serialize_bytes(bytes))
    }
}

impl<'de> Deserialize<'de> for Numeric {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Numeric, D::Error> {
        Ok(Numeric::read(&Vec::deserialize(deserializer)?))
    }
}
