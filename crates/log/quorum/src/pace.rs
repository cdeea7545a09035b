//! How fast a member is sent log that is committed already.
//!
//! No commit waits for such a member, but it may share a disk or a link with one that commits do
//! wait for. At full speed, its catching up after a pause would show in their latency.

use crate::{Limits, Time};

/// It is sent this many bytes for each that is committed, so it gains whatever the load.
const SPEED_UP: u64 = 3;

#[derive(Default)]
pub struct Pace {
    allowed_bytes: u64,
    as_of: Time,
}

impl Pace {
    /// More of the log has been committed.
    pub fn earn(&mut self, limits: Limits, now: Time, committed_bytes: u64) {
        let micros = now.0.saturating_sub(std::mem::replace(&mut self.as_of, now).0);
        let for_time = micros.saturating_mul(limits.catch_up_bytes_per_second_min) / 1_000_000;
        let earned = committed_bytes.saturating_mul(SPEED_UP).saturating_add(for_time);
        self.allowed_bytes = self.allowed_bytes.saturating_add(earned);
        // Enough for what has just been committed, but never a burst that was saved up.
        self.allowed_bytes = self.allowed_bytes.min(earned.max(limits.append_bytes_max as u64));
    }

    pub fn allowed_bytes(&self) -> usize {
        self.allowed_bytes as usize
    }

    pub fn spend(&mut self, bytes: usize) {
        self.allowed_bytes = self.allowed_bytes.saturating_sub(bytes as u64);
    }
}
