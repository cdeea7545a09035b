//! Says how far a command has come: in place on a terminal, and now and then in a log.

use std::fmt::Display;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use humantime::format_duration;

use crate::progress;

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Meter {
    began: Instant,
    shown: Instant,
}

impl Meter {
    pub fn start() -> Meter {
        Meter { began: Instant::now(), shown: Instant::now() }
    }

    /// With the time that is left at the pace so far.
    pub fn show_bytes(&mut self, done: u64, all: u64) {
        let seconds = self.began.elapsed().as_secs_f64() * (all - done) as f64 / done.max(1) as f64;
        let left = match seconds as u64 {
            ..60 => "under a minute".to_owned(),
            seconds => format!("about {}", format_duration(Duration::from_secs(seconds / 60 * 60))),
        };
        self.say(format_args!("{} of {}, with {left} to go", ByteSize(done), ByteSize(all)));
    }

    pub fn say(&mut self, how_far: impl Display) {
        if std::io::stderr().is_terminal() {
            progress(format_args!("{how_far}\x1b[K\x1b[F"));
        } else if self.shown.elapsed() > LINE_INTERVAL {
            progress(format_args!("{how_far}."));
            self.shown = Instant::now();
        }
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if std::io::stderr().is_terminal() {
            progress("\x1b[K\x1b[F");
        }
    }
}
