//! Finding out, without the leader and without any disk, that no later term has been won.

use std::collections::BTreeMap;

use base::Term;
use serde::{Deserialize, Serialize};

use crate::rules::Rule;
use crate::{MemberId, Roster};

/// A member's answer to a roll call. It must be no older than anything else that the member has said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allegiance {
    pub(crate) promised: Term,
    pub(crate) roster: Roster,
}

/// The answers to one caller's numbered roll calls about one term.
pub struct RollCalls {
    term: Term,
    roster: Roster,
    /// The last call that each has answered with that roster.
    present: BTreeMap<MemberId, u64>,
    answered: u64,
}

impl RollCalls {
    pub fn new(term: Term) -> RollCalls {
        RollCalls { term, roster: Roster::default(), present: BTreeMap::new(), answered: 0 }
    }

    /// The call that a read waits for, if so many had begun when it came.
    pub fn first_after(begun: u64) -> u64 {
        begun + u64::from(Rule::RollCallBeginsAfterAsking.holds())
    }

    /// No later term had been won when the call with the returned number began, whatever any clock does.
    pub fn add(&mut self, member: MemberId, number: u64, answer: Allegiance) -> u64 {
        let Allegiance { promised, roster } = answer;
        let is_loyal = promised == self.term || !Rule::RollCallAsksForPromises.holds();
        if !is_loyal || roster.edition().term != self.term {
            return self.answered;
        }
        let is_stuck = !Rule::RollCallFollowsTheRoster.holds() && self.answered > 0;
        let edition = if is_stuck { self.roster.edition() } else { roster.edition() };
        if edition > self.roster.edition() {
            self.roster = roster;
            self.present.clear();
        }
        if edition == self.roster.edition() {
            let last = self.present.entry(member).or_default();
            *last = number.max(*last);
        }
        let by_majority = self.roster.reached_by_majority(|it| self.present.get(&it).copied());
        self.answered = self.answered.max(by_majority.unwrap_or(0));
        self.answered
    }
}
