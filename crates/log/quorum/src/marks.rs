//! What nodes remember of each safekeeper, so that one which has lost its memory is found out.

use std::collections::BTreeMap;

use base::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::rules::Rule;
use crate::{Edition, MemberId, Roster};

/// As a promise, it stands for all that a member may have promised.
const WRITTEN_OFF: Term = Term(u64::MAX);

/// How many times a safekeeper has lost its memory, or may have, and joined as a new member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

impl Incarnation {
    pub(crate) fn next(self) -> Incarnation {
        Incarnation(self.0.saturating_add(1))
    }
}

/// How far a safekeeper's disk has come. On a disk that keeps what was synced, it never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub incarnation: Incarnation,
    pub promised: Term,
    /// Zero until the safekeeper follows the promised term's leader, who may yet cut its log.
    pub flushed: Lsn,
    pub roster: Edition,
}

/// The highest mark known of each safekeeper. That of a removed one is kept, in case it returns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<MemberId, Mark>);

impl Marks {
    pub fn of(&self, member: MemberId) -> Mark {
        self.0.get(&member).copied().unwrap_or_default()
    }

    pub(crate) fn raise(&mut self, member: MemberId, mark: Mark) {
        let known = self.0.entry(member).or_default();
        *known = mark.max(*known);
    }

    /// An operator's word that `member` has lost its memory. It is above every mark that the member can have
    /// reached by itself, so the member rejoins if it ever returns.
    pub fn write_off(&mut self, member: MemberId) {
        let incarnation = self.of(member).incarnation.next();
        if !self.is_written_off(member) {
            self.raise(member, Mark { incarnation, promised: WRITTEN_OFF, ..Mark::default() });
        }
    }

    pub fn is_written_off(&self, member: MemberId) -> bool {
        self.of(member).promised == WRITTEN_OFF
    }

    /// Without those of removed members that `saved` has too. Merged with that, it is whole again.
    pub fn beyond(&self, saved: &Gossip) -> Marks {
        let is_seated = |member| saved.roster.duty(member).is_some();
        let mut marks = self.0.clone();
        marks.retain(|member, mark| is_seated(*member) || *mark > saved.marks.of(*member));
        Marks(marks)
    }

    /// It grows whenever any member's does.
    pub(crate) fn incarnations(&self) -> u64 {
        self.0.values().fold(0, |sum, mark| sum.saturating_add(mark.incarnation.0))
    }

    pub(crate) fn has_incarnation_unknown_to(&self, other: &Marks) -> bool {
        self.0.iter().any(|(member, mark)| mark.incarnation > other.of(*member).incarnation)
    }
}

/// What every node passes on. A roster never travels without marks, so new members inherit what
/// the old ones knew of each other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gossip {
    pub roster: Roster,
    pub marks: Marks,
}

impl Gossip {
    pub fn merge(&mut self, other: &Gossip) {
        other.marks.0.iter().for_each(|(member, mark)| self.marks.raise(*member, *mark));
        if other.roster.edition() > self.roster.edition() {
            self.roster = other.roster.clone();
        }
    }

    /// Whether this holds anything that must be on disk before it is repeated, and `saved` lacks.
    pub(crate) fn must_replace(&self, saved: &Gossip) -> bool {
        self.roster.edition() > saved.roster.edition()
            || self.marks.has_incarnation_unknown_to(&saved.marks)
    }

    /// Whether `sent` came from a member that had this very roster. Only those make a majority.
    pub fn has_roster_of(&self, sent: &Gossip) -> bool {
        sent.roster.edition() == self.roster.edition() || !Rule::OneRosterIsCounted.holds()
    }

    /// Whether `member` has lost its memory since it sent `sent`.
    pub(crate) fn has_forgotten(&self, member: MemberId, sent: &Gossip) -> bool {
        self.marks.of(member).incarnation > sent.marks.of(member).incarnation
    }
}
