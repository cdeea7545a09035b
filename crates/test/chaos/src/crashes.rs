//! A failover would hide a crash of PostgreSQL, and a restart that of a node. So their logs are read.

use std::collections::HashMap;

use anyhow::{Context, Result, bail};
use testkit::is_crash;

use crate::faults::Machines;
use crate::history::Recorder;

#[derive(Default)]
pub struct Crashes {
    logs: HashMap<String, Log>,
}

/// How far one node's has been judged.
#[derive(Default)]
struct Log {
    lines: usize,
    aborts_due: usize,
}

impl Crashes {
    /// Judges what has been logged since the last look.
    pub fn look(&mut self, machines: &Machines, recorder: &Recorder) {
        let filled = std::mem::take(&mut *machines.filled.lock());
        let outcome = machines.config.members.iter().try_for_each(|member| {
            let (name, text) = (&member.name, machines.cluster.log(&member.name));
            let log = self.logs.entry(name.clone()).or_default();
            log.judge(&text, filled.contains(name)).context(name.clone())
        });
        recorder.inspect("no process crashes by itself", outcome);
    }
}

impl Log {
    /// PostgreSQL's own answer to a disk that has no space for its log is to panic and abort.
    fn judge(&mut self, text: &str, lacked_space: bool) -> Result<()> {
        let whole_lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        for line in whole_lines.skip(self.lines) {
            self.lines += 1;
            if lacked_space && line.contains("PANIC:") && line.contains("No space left on device") {
                self.aborts_due += 1;
            } else if self.aborts_due > 0 && line.contains(": Aborted") {
                self.aborts_due -= 1;
            } else if is_crash(line) {
                bail!("{}", line.trim_end());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_excused_only_where_and_when_space_was_lacking() {
        let panic = "PANIC:  could not write: No space left on device\nby signal 6: Aborted\n";
        let mut log = Log::default();
        assert!(log.judge(panic, true).is_ok() && log.judge(panic, false).is_ok());
        assert!(log.judge(&panic.repeat(2), false).is_err());
        assert!(Log::default().judge("PANIC:  stuck spinlock\n", true).is_err());
    }
}
