//! Finding a committed position that includes every acknowledged commit, without the leader.

use std::collections::BTreeMap;

use base::Lsn;

use crate::rules::Rule;
use crate::{Group, MemberId, Report, Tip};

/// Give it only reports that were asked for after the question arose.
pub struct LatestPosition {
    group: Group,
    tips: BTreeMap<MemberId, Tip>,
    committed: Tip,
}

impl LatestPosition {
    pub fn new(group: Group) -> LatestPosition {
        LatestPosition { group, tips: BTreeMap::new(), committed: Tip::default() }
    }

    /// The answer, once there is one. Until then, keep polling.
    pub fn add(&mut self, member: MemberId, report: &Report) -> Option<Lsn> {
        self.committed = self.committed.max(report.commit);
        // An election also asks the pageservers whether a disk was rolled back. A reader cannot
        // afford to, so it waits for a leader to vouch for a member that has restarted.
        let is_vouched_for =
            report.has_caught_up || !Rule::RestartedMemberCatchesUpForReaders.holds();
        // Later reports would move the goal for as long as the log grows.
        if report.remembers() && is_vouched_for && self.tips.len() < self.group.majority() {
            self.tips.entry(member).or_insert(report.tip());
        }
        // The greatest log of a majority holds all that was acknowledged, as in an election. Its
        // end may never be committed, but then a later term's first record will be.
        let goal = self.tips.values().max().filter(|_| self.tips.len() >= self.group.majority())?;
        (self.committed >= *goal).then_some(self.committed.end)
    }
}
