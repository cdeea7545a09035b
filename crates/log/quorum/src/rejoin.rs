//! How a safekeeper that has lost its memory, or may have, becomes a new member.

use std::collections::BTreeMap;

use base::{Lsn, Term};

use crate::rules::Rule;
use crate::{Append, Attendance, Gossip, Incarnation, MemberId, Recall, Report};

/// More than a member that is not heard can have taken part in, unknown to the others.
pub(crate) const TERMS_SKIPPED: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Learning from the others which incarnations there have been.
    Surveying,
    /// Waiting until they know the new one, and learning what they have promised.
    Registering,
    /// Following a leader, up to where its log ended once it knew the new incarnation.
    /// The canvass goes on, because the voters may change meanwhile.
    CatchingUp { goal: Option<(Term, Lsn)> },
}

#[derive(Debug)]
pub struct Rejoin {
    me: MemberId,
    /// Lost, or in doubt.
    pub recall: Recall,
    pub step: Step,
    canvass: BTreeMap<MemberId, Report>,
}

impl Rejoin {
    pub fn new(me: MemberId, recall: Recall) -> Rejoin {
        Rejoin { me, recall, step: Step::Surveying, canvass: BTreeMap::new() }
    }

    pub fn begin_registering(&mut self) {
        self.step = Step::Registering;
        self.canvass.clear();
    }

    pub fn has_registered(&self) -> bool {
        matches!(self.step, Step::CatchingUp { .. })
    }

    pub fn note_report(&mut self, peer: MemberId, report: Report, incarnation: Incarnation) {
        let knows_me = report.known.marks.of(self.me).incarnation == incarnation;
        if knows_me || self.step == Step::Surveying {
            self.canvass.insert(peer, report);
        }
    }

    pub fn note_append(&mut self, append: &Append, incarnation: Incarnation) {
        // An append from before the loss may still arrive, and its end would be too early.
        let is_fresh = append.lead.witnessed.incarnation == incarnation;
        if let Step::CatchingUp { goal } = &mut self.step
            && is_fresh
            && goal.is_none_or(|(term, _)| term != append.lead.term)
        {
            *goal = Some((append.lead.term, append.end));
        }
    }

    pub fn has_caught_up(&self, known: &Gossip, followed: Term, flushed: Lsn) -> bool {
        let Step::CatchingUp { goal } = self.step else { return false };
        let rule = match self.recall {
            Recall::Lost => Rule::RejoinerCatchesUp,
            _ => Rule::DoubtfulMemberCatchesUp,
        };
        let has_log = goal.is_some_and(|(term, end)| term == followed && flushed >= end);
        has_log && self.promised(known).is_some() || !rule.holds()
    }

    pub fn attendance(&self, known: &Gossip) -> Attendance {
        Attendance::of(known, |voter| match voter == self.me {
            true => Some(self.recall),
            false => self.report_of(voter, known).map(Report::recall),
        })
    }

    /// Once enough have reported, a term that is at least any which this member may have helped to win.
    pub fn promised(&self, known: &Gossip) -> Option<Term> {
        let attendance = self.attendance(known);
        let is_enough = match Rule::DoubtfulCanvassHearsAll.holds() {
            true => attendance.is_conclusive(),
            false => attendance.has_majority(),
        };
        let reports = known.roster.voters().filter_map(|voter| self.report_of(voter, known));
        is_enough.then(|| reports.map(|it| it.promised).max().unwrap_or_default())
    }

    /// What to promise on registering. A term that only a member which is written off recalls must
    /// not get a second leader, whose log that member would take for its own.
    pub fn first_promise(&self, known: &Gossip, own: Term) -> Option<Term> {
        let promised = self.promised(known)?.max(own);
        let skips = self.attendance(known).rests_on_write_off() && Rule::WriteOffSkipsTerms.holds();
        Some(Term(promised.0.saturating_add(if skips { TERMS_SKIPPED } else { 0 })))
    }

    fn report_of(&self, voter: MemberId, known: &Gossip) -> Option<&Report> {
        let counts =
            |it: &&Report| known.has_roster_of(&it.known) && !known.has_forgotten(voter, &it.known);
        self.canvass.get(&voter).filter(counts)
    }
}
