//! How old positions are, on a clock that runs only while the shard has an uploader.

use std::collections::VecDeque;
use std::time::Duration;

use base::Lsn;
use serde::{Deserialize, Serialize};

const MARKS_PER_RETENTION: u32 = 64;

/// It passes from one uploader to the next in the manifest. Time that is lost on the way only makes
/// positions seem younger.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ages {
    now: Duration,
    /// Each position had been committed by that time. Oldest first.
    marks: VecDeque<(Duration, Lsn)>,
}

impl Ages {
    pub fn pass(&mut self, time: Duration, committed: Lsn, retention: Duration) {
        self.now += time;
        let is_due = |&(time, position): &(Duration, Lsn)| {
            position < committed && self.now - time >= retention / MARKS_PER_RETENTION
        };
        if self.marks.back().is_none_or(is_due) {
            self.marks.push_back((self.now, committed));
        }
        let expired = self.older_than(retention);
        self.marks.retain(|(_, position)| *position >= expired);
    }

    /// The newest position that is known to be at least this old.
    pub fn older_than(&self, age: Duration) -> Lsn {
        let old = self.marks.iter().rfind(|(time, _)| self.now - *time >= age);
        old.map_or(Lsn::ZERO, |(_, position)| *position)
    }

    /// After a restore, the positions beyond its own will be used again.
    pub fn forget_after(&mut self, position: Lsn) {
        self.marks.iter_mut().for_each(|(_, marked)| *marked = position.min(*marked));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_expires_after_the_retention_and_little_later() {
        let (mut ages, retention) = (Ages::default(), Duration::from_secs(6400));
        for second in 1..=20_000 {
            ages.pass(Duration::from_secs(1), Lsn(second), retention);
            let age = second - ages.older_than(retention).0;
            assert!(second <= 6400 || (6400..6500).contains(&age), "{age} s at {second}");
            assert!(ages.marks.len() <= 66);
        }
    }
}
