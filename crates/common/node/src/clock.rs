//! The clock that leases are measured on.

use std::ops::Add;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// Time since this machine booted.
///
/// Unlike the wall clock it cannot be set, and unlike `Instant` it runs while the machine is
/// suspended. All processes of a machine share it, so the shim can check a deadline by itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct BootTime(pub Duration);

impl BootTime {
    pub fn now() -> BootTime {
        BootTime(clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has a boot clock").into())
    }

    /// How long after `earlier` this is, or zero if it is not after it.
    pub fn since(self, earlier: BootTime) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for BootTime {
    type Output = BootTime;

    fn add(self, duration: Duration) -> BootTime {
        BootTime(self.0 + duration)
    }
}
