//! The rule for a disk that may have gone back: when a member is in doubt, and who must then be heard.

use base::{Lsn, Term};
use serde::{Deserialize, Serialize};

use crate::rules::Rule;
use crate::{Edition, Gossip, MemberId, Roster, Saved};

/// How much a member has of what it has promised and acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Recall {
    /// It is known to have lost some.
    Lost,
    /// Nothing shows that it has, or that it has not.
    InDoubt,
    Sure,
}

/// How far the disk had come when a member last answered anything.
///
/// It is kept in the machine's memory, where it outlives the process, and where it does not go back
/// with the disk. No part of it falls on an honest disk, but `flushed` when a leader cuts the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imprint {
    promised: Term,
    followed: Term,
    roster: Edition,
    incarnations: u64,
    flushed: Lsn,
}

impl Imprint {
    pub fn of(saved: &Saved, flushed: Lsn) -> Imprint {
        Imprint {
            promised: saved.promised,
            followed: saved.history.leader_term(),
            roster: saved.known.roster.edition(),
            incarnations: saved.known.marks.incarnations(),
            flushed,
        }
    }

    /// Whether the disk is from when there were so few voters that no other need know of their change.
    pub(crate) fn has_outgrown(self, roster: &Roster) -> bool {
        self.roster.number > roster.edition().number
            && roster.has_few_voters()
            && Rule::OutgrownRosterIsNotTrusted.holds()
    }

    /// The disk may be ahead, since it is written first.
    pub fn vouches_for(self, disk: Imprint) -> bool {
        let has_promises = disk.promised >= self.promised
            && disk.followed >= self.followed
            && disk.roster >= self.roster
            && disk.incarnations >= self.incarnations;
        (has_promises || !Rule::ImprintHoldsPromises.holds())
            && (disk.flushed >= self.flushed || !Rule::ImprintHoldsLog.holds())
    }
}

/// The voters that have answered some question, by what each recalls.
pub struct Attendance {
    majority: usize,
    sure: usize,
    in_doubt: usize,
    unheard: Vec<MemberId>,
    has_written_off: bool,
}

impl Attendance {
    /// `recall` is None for a voter that has not been heard.
    pub fn of(known: &Gossip, recall: impl Fn(MemberId) -> Option<Recall>) -> Attendance {
        let (majority, unheard) = (known.roster.majority(), Vec::new());
        let mut it = Attendance { majority, sure: 0, in_doubt: 0, unheard, has_written_off: false };
        for voter in known.roster.voters() {
            match recall(voter) {
                _ if known.marks.is_written_off(voter) => it.has_written_off = true,
                Some(Recall::Sure) => it.sure += 1,
                Some(Recall::InDoubt) => it.in_doubt += 1,
                Some(Recall::Lost) => {}
                None => it.unheard.push(voter),
            }
        }
        it
    }

    /// Whether one of them recalls whatever a majority has done, though a minority's disks went back.
    pub fn is_conclusive(&self) -> bool {
        self.is_beyond_doubt() || self.has_majority() && self.unheard.is_empty()
    }

    pub fn is_beyond_doubt(&self) -> bool {
        self.sure >= self.majority
    }

    /// If all that are in doubt are taken at their word.
    pub fn has_majority(&self) -> bool {
        self.sure + self.in_doubt >= self.majority
    }

    /// Whether it takes members in doubt to make a majority.
    pub fn rests_on_doubt(&self) -> bool {
        self.has_majority() && !self.is_beyond_doubt()
    }

    pub fn unheard(&self) -> &[MemberId] {
        &self.unheard
    }

    /// Those who are waited for only because others are in doubt.
    pub fn awaited(self) -> Vec<MemberId> {
        if self.rests_on_doubt() { self.unheard } else { Vec::new() }
    }

    /// Whether it takes an operator's word to make this conclusive.
    pub(crate) fn rests_on_write_off(&self) -> bool {
        self.has_written_off && !self.is_beyond_doubt()
    }
}
