//! When a transaction committed, by the primary's clock.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::{XLOG_CHECKPOINT_SHUTDOWN, records};
use crate::record::{Record, Rmgr};

/// Microseconds since 2000, as in a `timestamptz`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub i64);

const YEAR_2000_UNIX_MICROS: i64 = 946_684_800_000_000;

impl Timestamp {
    pub const MAX: Timestamp = Timestamp(i64::MAX);

    /// `None` unless the record is a commit.
    pub fn of_commit(record: &Record) -> Option<Timestamp> {
        records::commit_time(record).map(Timestamp)
    }

    /// Of `PREPARE TRANSACTION` and `ROLLBACK PREPARED`, which last although they commit nothing.
    pub fn of_two_phase(record: &Record) -> Option<Timestamp> {
        records::two_phase_time(record).map(Timestamp)
    }

    /// Whether the shim has marked this commit as stamped by a clock that was set back. Stored logs may
    /// have a replication origin for the mark, which nothing else here can have.
    pub fn is_behind(commit: &Record) -> bool {
        commit.checks_consistency || records::end_has_origin(commit)
    }

    /// Whether a primary begins here, so that later commits may be stamped by another clock.
    pub fn is_boot(record: &Record) -> bool {
        record.rmgr == Rmgr::Xlog && record.info == XLOG_CHECKPOINT_SHUTDOWN
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Timestamp {
        let unix_micros =
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
        Timestamp(i64::try_from(unix_micros).unwrap_or(i64::MAX) - YEAR_2000_UNIX_MICROS)
    }
}

impl From<Timestamp> for SystemTime {
    fn from(Timestamp(micros): Timestamp) -> SystemTime {
        let unix_micros = micros.saturating_add(YEAR_2000_UNIX_MICROS).max(0);
        SystemTime::UNIX_EPOCH + Duration::from_micros(unix_micros as u64)
    }
}
