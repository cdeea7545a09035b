//! Dates, times and intervals, counted from PostgreSQL's epoch of 2000-01-01.

mod calendar;
mod interval;
mod zone;

pub use calendar::*;
pub use interval::Interval;
pub use zone::Zone;

use serde::{Deserialize, Serialize};

/// `time with time zone`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeTz {
    pub micros: i64,
    /// Positive to the west of Greenwich, as PostgreSQL stores it.
    pub seconds_west: i32,
}

impl TimeTz {
    /// Its form in Arrow and on the wire.
    pub fn to_bytes(self) -> [u8; 12] {
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&self.micros.to_be_bytes());
        bytes[8..].copy_from_slice(&self.seconds_west.to_be_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; 12]) -> TimeTz {
        let [micros @ .., a, b, c, d] = bytes;
        TimeTz {
            micros: i64::from_be_bytes(micros),
            seconds_west: i32::from_be_bytes([a, b, c, d]),
        }
    }
}
