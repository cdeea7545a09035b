//! What nodes remember of each safekeeper, so that one which has lost its memory is found out.

use base::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::{Group, MemberId};

/// How many times a safekeeper has lost its memory and joined as a new member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

/// How far a safekeeper's disk has come. On a disk that keeps what was synced, it never falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub incarnation: Incarnation,
    pub promised: Term,
    /// Zero until the safekeeper follows the promised term's leader, who may yet cut its log.
    pub flushed: Lsn,
}

/// The highest mark known of each member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(Vec<Mark>);

impl Marks {
    pub fn new(group: Group) -> Marks {
        Marks(vec![Mark::default(); group.size])
    }

    pub fn of(&self, member: MemberId) -> Mark {
        self.0.get(member.0).copied().unwrap_or_default()
    }

    pub(crate) fn raise(&mut self, member: MemberId, mark: Mark) {
        if let Some(known) = self.0.get_mut(member.0) {
            *known = mark.max(*known);
        }
    }

    pub(crate) fn merge(&mut self, other: &Marks) {
        for (known, mark) in self.0.iter_mut().zip(&other.0) {
            *known = (*mark).max(*known);
        }
    }

    pub(crate) fn has_incarnation_unknown_to(&self, other: &Marks) -> bool {
        self.0.iter().zip(&other.0).any(|(ours, theirs)| ours.incarnation > theirs.incarnation)
    }

    /// Whether `member` has lost its memory since it sent the marks `sent`.
    pub(crate) fn has_forgotten(&self, member: MemberId, sent: &Marks) -> bool {
        self.of(member).incarnation > sent.of(member).incarnation
    }
}
