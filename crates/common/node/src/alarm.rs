//! A timer that counts microseconds. Tokio's counts milliseconds, which is longer than a commit should take.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Instant;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Alarm {
    timer: AsyncFd<Timer>,
    set_for: Option<Instant>,
}

struct Timer(TimerFd);

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

impl Alarm {
    /// Must be called on the runtime that is to wait for it.
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Alarm> {
        let timer = Timer(TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?);
        // SAFETY: the timer owns its descriptor, which stays open and the same for as long as this does.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Alarm { timer, set_for: None })
    }

    pub async fn sleep_until(&mut self, due: Instant) -> io::Result<()> {
        while let left = due.saturating_duration_since(Instant::now())
            && !left.is_zero()
        {
            if self.set_for != Some(due) {
                let expiration = Expiration::OneShot(left.into());
                self.timer.get_ref().0.set(expiration, TimerSetTimeFlags::empty())?;
                self.set_for = Some(due);
            }
            // Each expiry is a new edge, so the counter behind the descriptor never needs reading.
            self.timer.readable().await?.clear_ready();
            self.set_for = None;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_never_ends_early_and_an_abandoned_wait_does_not_hold_up_the_next() {
        let mut alarm = Alarm::new().unwrap();
        for micros in (0..500).step_by(5) {
            let abandoned =
                Duration::from_micros(if micros % 2 == 0 { 50 } else { u32::MAX.into() });
            alarm.sleep_until(Instant::now() + abandoned).now_or_never();
            let due = Instant::now() + Duration::from_micros(micros);
            alarm.sleep_until(due).await.unwrap();
            assert!(Instant::now() >= due);
        }
    }
}
