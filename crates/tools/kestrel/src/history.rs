//! The bookings that `schema.sql` makes up, in slices, as binary `COPY` data.
//!
//! The server would spend ten times as long on making a row as on storing it. See journal 350.

use std::ops::RangeInclusive;

use bytes::{BufMut, Bytes};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::schedule::draw_sailing;

pub const COPY: &str = "COPY booking (id, sailing_id, customer_id, equipment, teu, amount, reference, \
                        created_at) FROM STDIN (FORMAT binary)";
const COLUMNS: i16 = 8;

/// Small, so that the table stays in nearly the order of its history.
const SLICE_ROWS: i64 = 50_000;

const SAILINGS: usize = 50_000;
const HISTORY_MICROS: f64 = 180.0 * 86_400e6;

/// A slice has the same rows however often it is made, so a load can go on where it has stopped.
#[derive(Clone, Copy)]
pub struct History {
    pub bookings: i64,
    /// When the last booking was made, in PostgreSQL's microseconds since 2000. It is also the seed.
    pub end: i64,
}

/// The TEU that are booked on each sailing, from the first.
pub struct Sold(pub Vec<i64>);

impl Default for Sold {
    fn default() -> Sold {
        Sold(vec![0; SAILINGS])
    }
}

impl History {
    pub fn slices(self) -> i64 {
        (self.bookings - 1) / SLICE_ROWS + 1
    }

    fn ids(self, slice: i64) -> RangeInclusive<i64> {
        slice * SLICE_ROWS + 1..=self.bookings.min((slice + 1) * SLICE_ROWS)
    }

    /// Also adds its rows to `sold`.
    pub fn slice(self, slice: i64, sold: &mut Sold) -> Bytes {
        let mut rng = SmallRng::seed_from_u64(self.end.wrapping_add(slice) as u64);
        let mut out = Vec::from(b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0");
        for id in self.ids(slice) {
            let (sailing, teu) = (draw_sailing(&mut rng), rng.random_range(1..=4i16));
            sold.0[sailing as usize - 1] += i64::from(teu);
            let age = HISTORY_MICROS * (1.0 - id as f64 / self.bookings as f64);
            out.put_i16(COLUMNS);
            put(&mut out, id.to_be_bytes());
            put(&mut out, sailing.to_be_bytes());
            put(&mut out, rng.random_range(1..=100_000i32).to_be_bytes());
            put(&mut out, (1 + (id % 4) as i16).to_be_bytes());
            put(&mut out, teu.to_be_bytes());
            put(&mut out, numeric(rng.random_range(50_000..=2_000_000)));
            put(&mut out, *uuid::Builder::from_random_bytes(rng.random()).as_uuid().as_bytes());
            put(&mut out, (self.end - age as i64).to_be_bytes());
        }
        out.put_i16(-1);
        out.into()
    }
}

fn put<const N: usize>(out: &mut Vec<u8>, value: [u8; N]) {
    out.put_i32(N as i32);
    out.put_slice(&value);
}

/// The number of digits, the first one's weight, the sign, the scale, and digits in base 10,000. The server drops zeros at the ends.
fn numeric(cents: u32) -> [u8; 14] {
    let words = [3, 1, 0, 2, cents / 1_000_000, cents / 100 % 10_000, cents % 100 * 100];
    std::array::from_fn(|byte| (words[byte / 2] as u16).to_be_bytes()[byte % 2])
}
