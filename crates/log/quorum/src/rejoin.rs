//! How a safekeeper that has lost its memory becomes a new member.

use std::collections::BTreeMap;

use base::{Lsn, Term};

use crate::{Append, Gossip, Incarnation, MemberId, Report};

#[derive(Debug)]
pub enum Rejoin {
    /// Learning from a majority which incarnations there have been.
    Surveying(Canvass),
    /// Waiting until a majority knows the new one, and learning what they have promised.
    Registering(Canvass),
    /// Following a leader, up to where its log ended once it knew the new incarnation.
    /// The canvass goes on, because the voters may change meanwhile.
    CatchingUp { canvass: Canvass, goal: Option<(Term, Lsn)> },
}

impl Rejoin {
    pub fn new() -> Rejoin {
        Rejoin::Surveying(Canvass::default())
    }

    pub fn note_append(&mut self, append: &Append, incarnation: Incarnation) {
        // An append from before the loss may still arrive, and its end would be too early.
        let is_fresh = append.lead.witnessed.incarnation == incarnation;
        if let Rejoin::CatchingUp { goal, .. } = self
            && is_fresh
            && goal.is_none_or(|(term, _)| term != append.lead.term)
        {
            *goal = Some((append.lead.term, append.end));
        }
    }

    pub fn has_caught_up(&self, known: &Gossip, followed: Term, flushed: Lsn) -> bool {
        let Rejoin::CatchingUp { canvass, goal: Some((term, end)) } = self else { return false };
        *term == followed && flushed >= *end && canvass.promised(known).is_some()
    }
}

/// Reports from peers that have their memory.
#[derive(Debug, Default)]
pub struct Canvass(BTreeMap<MemberId, Report>);

impl Canvass {
    pub fn add(&mut self, peer: MemberId, report: Report) {
        if report.remembers() {
            self.0.insert(peer, report);
        }
    }

    /// Once a majority has reported, the greatest term that they promised.
    pub fn promised(&self, known: &Gossip) -> Option<Term> {
        let report = |voter| {
            let counts = |it: &&Report| {
                known.has_roster_of(&it.known) && !known.has_forgotten(voter, &it.known)
            };
            self.0.get(&voter).filter(counts)
        };
        let promised = known.roster.voters().filter_map(report).map(|it| it.promised).max();
        promised.filter(|_| known.roster.has_majority(|voter| report(voter).is_some()))
    }
}
