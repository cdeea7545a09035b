//! Finding a committed position that includes every acknowledged commit, without the leader.

use std::collections::BTreeMap;

use base::{Lsn, Term};

use crate::rules::Rule;
use crate::{Gossip, MemberId, Report, Tip};

/// Give it only reports that were asked for after the question arose.
#[derive(Default)]
pub struct LatestPosition {
    known: Gossip,
    reports: BTreeMap<MemberId, Report>,
    /// Set once: later reports would move it for as long as the log grows.
    goal: Option<Tip>,
    committed: Tip,
}

impl LatestPosition {
    /// The answer, once there is one. Until then, keep polling.
    pub fn add(&mut self, member: MemberId, report: Report) -> Option<Lsn> {
        self.committed = self.committed.max(report.commit);
        self.known.merge(&report.known);
        // Members that are in doubt would all have to be heard, and the archive too. That is left to an election.
        let is_sure = report.is_sure || !Rule::DoubtfulMemberIsNotRead.holds();
        // A log that ends in a forgotten term would rank below shorter ones.
        if report.remembers() && is_sure && report.last_term > Term(0) {
            self.reports.insert(member, report);
        }
        self.goal = self.goal.or_else(|| self.greatest_log_of_majority());
        // That end may never be committed, but then a later term's first record will be.
        (self.committed >= self.goal?).then_some(self.committed.end)
    }

    /// No commit that was acknowledged before the question ends later. It is known sooner than the answer, and may never be committed.
    pub fn bound(&self) -> Option<Lsn> {
        Some(self.goal?.max(self.committed).end)
    }

    /// It holds all that was acknowledged, as in an election.
    fn greatest_log_of_majority(&self) -> Option<Tip> {
        let report =
            |voter| self.reports.get(&voter).filter(|it| self.known.has_roster_of(&it.known));
        let roster = &self.known.roster;
        let greatest = roster.voters().filter_map(report).map(Report::tip).max();
        greatest.filter(|_| roster.has_majority(|voter| report(voter).is_some()))
    }
}
