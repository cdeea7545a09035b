//! `interval`: months, days and microseconds, which do not convert into each other exactly.

use serde::{Deserialize, Serialize};

use super::{MICROS_PER_DAY, MICROS_PER_HOUR, MICROS_PER_MINUTE, round_micros};
use crate::{Error, Result, Version};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// The bits of a type modifier's upper half that name its fields.
    pub const MONTH: i32 = 1 << 1;
    pub const YEAR: i32 = 1 << 2;
    pub const DAY: i32 = 1 << 3;
    pub const HOUR: i32 = 1 << 10;
    pub const MINUTE: i32 = 1 << 11;
    pub const SECOND: i32 = 1 << 12;
    pub const ALL_FIELDS: i32 = 0x7fff;
    /// The lower half of a modifier that sets no precision.
    pub const FULL_PRECISION: i32 = 0xffff;

    /// Its form in Arrow and on the wire.
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        let mut bytes = [0; 16];
        bytes[..8].copy_from_slice(&self.micros.to_be_bytes());
        bytes[8..12].copy_from_slice(&self.days.to_be_bytes());
        bytes[12..].copy_from_slice(&self.months.to_be_bytes());
        bytes
    }

    #[inline]
    pub fn from_bytes(bytes: [u8; 16]) -> Interval {
        let bits = i128::from_be_bytes(bytes);
        Interval { micros: (bits >> 64) as i64, days: (bits >> 32) as i32, months: bits as i32 }
    }

    /// The least or the greatest interval.
    pub fn infinite(is_past: bool) -> Interval {
        match is_past {
            true => Interval { months: i32::MIN, days: i32::MIN, micros: i64::MIN },
            false => Interval { months: i32::MAX, days: i32::MAX, micros: i64::MAX },
        }
    }

    /// If that version takes it for an infinity, whether for the negative one. The arithmetic here does not.
    #[inline]
    pub fn infinity(self, version: Version) -> Option<bool> {
        let is_past = self.months < 0;
        (self == Interval::infinite(is_past) && version.formats().has_infinite_intervals)
            .then_some(is_past)
    }

    /// What intervals are compared by: microseconds, with 30 days to a month.
    #[inline]
    pub fn span(self) -> i128 {
        let days = i128::from(self.months) * 30 + i128::from(self.days);
        days * i128::from(MICROS_PER_DAY) + i128::from(self.micros)
    }

    pub fn out_of_range() -> Error {
        Error::datetime_out_of_range("interval")
    }

    /// An interval from parts that may be too large.
    pub fn checked(months: i64, days: i64, micros: i128) -> Result<Interval> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval { months, days, micros }),
            _ => Err(Interval::out_of_range()),
        }
    }

    pub fn plus(self, other: Interval) -> Result<Interval> {
        self.add_multiple(other, 1)
    }

    pub fn minus(self, other: Interval) -> Result<Interval> {
        self.add_multiple(other, -1)
    }

    pub fn negate(self) -> Result<Interval> {
        Interval::default().minus(self)
    }

    fn add_multiple(self, other: Interval, factor: i64) -> Result<Interval> {
        Interval::checked(
            i64::from(self.months) + factor * i64::from(other.months),
            i64::from(self.days) + factor * i64::from(other.days),
            i128::from(self.micros) + i128::from(factor) * i128::from(other.micros),
        )
    }

    /// The finest field that a type modifier allows.
    pub fn finest_field(modifier: Option<i32>) -> i32 {
        let fields = modifier.map_or(Self::ALL_FIELDS, |modifier| modifier >> 16);
        let finest_first = [Self::SECOND, Self::MINUTE, Self::HOUR, Self::DAY, Self::MONTH];
        finest_first.into_iter().find(|field| fields & field != 0).unwrap_or(Self::YEAR)
    }

    /// Drops what is finer than a type modifier allows.
    pub fn constrain(self, modifier: i32) -> Interval {
        let whole = |step: i64| Interval { micros: self.micros / step * step, ..self };
        match Self::finest_field(Some(modifier)) {
            Self::YEAR => Interval { months: self.months / 12 * 12, days: 0, micros: 0 },
            Self::MONTH => Interval { days: 0, micros: 0, ..self },
            Self::DAY => Interval { micros: 0, ..self },
            Self::HOUR => whole(MICROS_PER_HOUR),
            Self::MINUTE => whole(MICROS_PER_MINUTE),
            _ => Interval {
                micros: round_micros(self.micros, (modifier & 0xffff).min(6) as u8),
                ..self
            },
        }
    }
}
