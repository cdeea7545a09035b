//! Functions that PostgreSQL has gained since 15.

use types::time::UNIX_EPOCH_MICROS;

use super::aggregate::generic;
use super::datetime::{back_checked, plus, zone_named};
use super::{Declared, Table, functions, series};

/// From 1582-10-15, when the clock of a UUID of version 1 began.
const GREGORIAN_TO_UNIX_MICROS: i64 = 12_219_292_800_000_000;

pub fn register(table: &mut Table) {
    table.add(
        &["any_value"],
        generic(&[Declared::Element], Declared::Element, |input, ty| {
            let first = input.skipping_nulls(&input.value())?.first(input.value());
            super::cast::convert(first, &ty.plain())
        }),
    );
    functions! { table, call;
        "date_add"(t: Timestamptz, i: Interval) -> Timestamptz =
            plus(call, t, i, Some(call.session.zone))?;
        "date_add"(t: Timestamptz, i: Interval, zone: Text) -> Timestamptz =
            plus(call, t, i, Some(&*zone_named(call, zone)?))?;
        "date_subtract"(t: Timestamptz, i: Interval) -> Timestamptz =
            plus(call, t, back_checked(call, i)?, Some(call.session.zone))?;
        "date_subtract"(t: Timestamptz, i: Interval, zone: Text) -> Timestamptz = {
            let zone = zone_named(call, zone)?;
            plus(call, t, back_checked(call, i)?, Some(&zone))?
        };
        #[set] "generate_series"(from: Timestamptz, to: Timestamptz, step: Interval, zone: Text)
            -> Timestamptz = series::moments(call, from, to, step, Some(&*zone_named(call, zone)?))?;
        #[total] "to_bin"(number: Int4) -> Text = format!("{number:b}");
        #[total] "to_bin"(number: Int8) -> Text = format!("{number:b}");
        #[total] "to_oct"(number: Int4) -> Text = format!("{number:o}");
        #[total] "to_oct"(number: Int8) -> Text = format!("{number:o}");
        #[total] "uuid_extract_version"(id: Uuid) -> Int2 = version_of(id);
        #[total] "uuid_extract_timestamp"(id: Uuid) -> Timestamptz = time_of(id);
    }
}

/// Only the standard's own variant has one.
fn version_of(id: [u8; 16]) -> Option<i16> {
    (id[8] >> 6 == 0b10).then_some(i16::from(id[6] >> 4))
}

fn time_of(id: [u8; 16]) -> Option<i64> {
    let bits = |first: u32, count: u32| (u128::from_be_bytes(id) << first >> (128 - count)) as i64;
    let unix_micros = match version_of(id)? {
        1 => {
            (bits(52, 12) << 48 | bits(32, 16) << 32 | bits(0, 32)) / 10 - GREGORIAN_TO_UNIX_MICROS
        }
        7 => bits(0, 48) * 1000,
        _ => return None,
    };
    Some(unix_micros - UNIX_EPOCH_MICROS)
}
