//! Says how far a copy has come: in place on a terminal, and now and then in a log.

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
        if std::io::stderr().is_terminal() {
            progress(format_args!("{done} of {all} objects\x1b[F"));
        } else if self.shown.elapsed() > LINE_INTERVAL {
            progress(format_args!("{done} of {all} objects."));
            self.shown = Instant::now();
        }
    }
}
