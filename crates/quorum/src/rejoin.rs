//! How a safekeeper that has lost its memory becomes a new member.

use std::collections::BTreeMap;

use base::{Lsn, Term};

use crate::{Append, Group, Incarnation, Marks, MemberId, Report};

#[derive(Debug)]
pub enum Rejoin {
    /// Learning from a majority which incarnations there have been.
    Surveying(Canvass),
    /// Waiting until a majority knows the new one, and learning what they have promised.
    Registering(Canvass),
    /// Following a leader, up to where its log ended once it knew the new incarnation.
    CatchingUp { goal: Option<(Term, Lsn)> },
}

impl Rejoin {
    pub fn new() -> Rejoin {
        Rejoin::Surveying(Canvass::default())
    }

    pub fn note_append(&mut self, append: &Append, incarnation: Incarnation) {
        // An append from before the loss may still arrive, and its end would be too early.
        let is_fresh = append.lead.witnessed.incarnation == incarnation;
        if let Rejoin::CatchingUp { goal } = self
            && is_fresh
            && goal.is_none_or(|(term, _)| term != append.lead.term)
        {
            *goal = Some((append.lead.term, append.end));
        }
    }

    pub fn has_caught_up(&self, followed: Term, flushed: Lsn) -> bool {
        matches!(*self, Rejoin::CatchingUp { goal: Some((term, end)) } if term == followed && flushed >= end)
    }
}

/// Reports from peers that have their memory.
#[derive(Debug, Default)]
pub struct Canvass(BTreeMap<MemberId, Report>);

impl Canvass {
    /// Adds a report. Once a majority has reported, gives the greatest term that they promised.
    pub fn add(
        &mut self,
        group: Group,
        known: &Marks,
        peer: MemberId,
        report: Report,
    ) -> Option<Term> {
        if report.remembers() {
            self.0.insert(peer, report);
        }
        self.0.retain(|peer, report| !known.has_forgotten(*peer, &report.marks));
        let promised = self.0.values().map(|report| report.promised).max();
        promised.filter(|_| self.0.len() >= group.majority())
    }
}
