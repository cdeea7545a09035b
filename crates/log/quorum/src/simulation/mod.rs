//! Runs the real acceptor, candidate and leader on a simulated network, disks and clocks.
//!
//! `world` moves the `packets`, `safekeeper`, `primary` and `clients` stand in for the processes, and `checker`
//! watches. `random` draws faults from a seed, `scenarios`, `changes`, `rollbacks` and `roll_calls` script them, and `mutations` shows that
//! the two together notice when a rule is missing.

mod changes;
mod checker;
mod clients;
mod mutations;
mod packets;
mod primary;
mod random;
mod roll_calls;
mod rollbacks;
mod safekeeper;
mod scenarios;
mod world;

use std::time::Duration;

use base::{LogEnd, Lsn};

use crate::{Limits, MemberId, Seat, Timing};

const PRIMARIES: usize = 3;
const LEASE: Duration = Duration::from_secs(1);
const TIMING: Timing = Timing { lease: LEASE };

/// A record is a number that no other record has.
type Record = [u8; 8];
const RECORD_BYTES: usize = size_of::<Record>();
const FIRST_RECORD: Record = *b"genesis!";

/// So small that appends end inside records, and that a member soon needs a peer to catch up.
const LIMITS: Limits = Limits {
    append_bytes_max: 12,
    in_flight_bytes_max: 60,
    kept_bytes_max: 40,
    catch_up_bytes_per_second_min: 100,
    terms_kept: usize::MAX,
};

/// The end of the last whole record in so many bytes.
fn whole_records(bytes: usize) -> LogEnd {
    let end = (bytes - bytes % RECORD_BYTES) as u64;
    LogEnd { end: Lsn(end), last_record: Lsn(end.saturating_sub(RECORD_BYTES as u64)) }
}

fn seat(id: MemberId) -> Seat {
    Seat { id, name: String::new(), address: String::new() }
}

fn offset(position: Lsn) -> usize {
    position.0 as usize
}
