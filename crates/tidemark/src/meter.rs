//! Says how far a command has come: in place on a terminal, and now and then in a log.

use std::fmt::Display;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use crate::progress;

const LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Meter {
    shown: Instant,
}

impl Meter {
    pub fn start() -> Meter {
        Meter { shown: Instant::now() }
    }

    pub fn show(&mut self, done: usize, all: usize) {
        self.say(format_args!("{done} of {all} objects"));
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
