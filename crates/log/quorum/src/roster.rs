//! Who the members are, what a majority is, and the steps by which both change.

use std::fmt;
use std::sync::Arc;

use base::Term;
use serde::{Deserialize, Serialize};

use crate::rules::Rule;

/// Stands for a safekeeper's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberId(pub usize);

/// A safekeeper, and where to find it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub id: MemberId,
    pub name: String,
    pub address: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    /// It is sent the log, and counts for nothing yet.
    Joining,
    Voting,
    /// It votes until the others can do without it.
    Leaving,
}

/// Identifies a roster. The greater is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// The term whose leader issued it.
    pub term: Term,
    /// 1 for the founders, and one more for each change.
    pub number: u64,
}

/// Asks the leader for other members. It applies to one edition, so that a late copy does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wish {
    pub edition: Edition,
    pub seats: Vec<Seat>,
}

/// The default is that of a node which has heard of none. It has no voters, and so no majority.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    edition: Edition,
    seats: Arc<[(Seat, Duty)]>,
}

impl Roster {
    pub fn of_founders(seats: impl IntoIterator<Item = Seat>) -> Roster {
        let seats = seats.into_iter().map(|seat| (seat, Duty::Voting)).collect();
        Roster { edition: Edition { term: Term(0), number: 1 }, seats }
    }

    pub fn edition(&self) -> Edition {
        self.edition
    }

    pub fn has_ever_changed(&self) -> bool {
        self.edition.number > 1
    }

    pub fn seats(&self) -> &[(Seat, Duty)] {
        &self.seats
    }

    pub fn seat(&self, member: MemberId) -> Option<&Seat> {
        self.seats.iter().map(|(seat, _)| seat).find(|seat| seat.id == member)
    }

    /// The same members, each at the first address that `places` has for it, if any.
    pub fn relocated<'a>(&self, places: impl Iterator<Item = &'a Seat> + Clone) -> Roster {
        let place =
            |seat: &Seat| places.clone().find(|it| it.id == seat.id).unwrap_or(seat).clone();
        let seats = self.seats.iter().map(|(seat, duty)| (place(seat), *duty)).collect();
        Roster { edition: self.edition, seats }
    }

    pub fn duty(&self, member: MemberId) -> Option<Duty> {
        self.seats.iter().find(|(seat, _)| seat.id == member).map(|(_, duty)| *duty)
    }

    pub fn names_of(&self, members: &[MemberId]) -> Vec<&str> {
        let seats = self.seats.iter().filter(|(seat, _)| members.contains(&seat.id));
        seats.map(|(seat, _)| &*seat.name).collect()
    }

    pub fn members(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.seats.iter().map(|(seat, _)| seat.id)
    }

    pub fn voters(&self) -> impl Iterator<Item = MemberId> + Clone {
        self.seats.iter().filter(|(_, duty)| *duty != Duty::Joining).map(|(seat, _)| seat.id)
    }

    pub fn joiners(&self) -> impl Iterator<Item = MemberId> {
        self.seats.iter().filter(|(_, duty)| *duty == Duty::Joining).map(|(seat, _)| seat.id)
    }

    /// Of three or more, some other voter knows of each change, whichever disk goes back.
    pub fn has_few_voters(&self) -> bool {
        self.voters().count() <= 2
    }

    /// Those who will be the members once the change that is under way is done.
    pub fn goal(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|(_, duty)| *duty != Duty::Leaving).map(|(seat, _)| seat)
    }

    pub fn is_settled(&self) -> bool {
        self.seats.iter().all(|(_, duty)| *duty == Duty::Voting)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    pub fn has_majority(&self, counts: impl Fn(MemberId) -> bool) -> bool {
        self.voters().filter(|voter| counts(*voter)).count() >= self.majority()
    }

    /// The greatest value that a majority has reached.
    pub fn reached_by_majority<T: Copy + Ord>(
        &self,
        value: impl Fn(MemberId) -> Option<T>,
    ) -> Option<T> {
        let is_reached = |goal: &T| self.has_majority(|voter| value(voter) >= Some(*goal));
        self.voters().filter_map(&value).filter(is_reached).max()
    }

    /// A new leader's copy, which outranks any step that an earlier leader left unfinished.
    pub(crate) fn reissued(&self, term: Term) -> Roster {
        let term = if Rule::NewLeaderReissuesRoster.holds() { term } else { self.edition.term };
        Roster { edition: Edition { term, ..self.edition }, seats: self.seats.clone() }
    }

    /// The same voters with another goal, if the wish is for this edition and changes anything.
    pub(crate) fn granting(&self, wish: &Wish) -> Option<Roster> {
        let is_wanted = |member| wish.seats.iter().any(|seat| seat.id == member);
        let mut seats: Vec<_> = self.seats.to_vec();
        seats.retain(|(_, duty)| *duty != Duty::Joining);
        for (seat, duty) in &mut seats {
            *duty = if is_wanted(seat.id) { Duty::Voting } else { Duty::Leaving };
        }
        for wanted in &wish.seats {
            if seats.iter().all(|(seat, _)| seat.id != wanted.id) {
                seats.push((wanted.clone(), Duty::Joining));
            }
        }
        let applies = wish.edition == self.edition && !wish.seats.is_empty();
        (applies && *seats != *self.seats).then(|| self.followed_by(seats))
    }

    /// One voter more or fewer, so that any majority of the two rosters overlaps.
    ///
    /// All who join do so before any leaves, and no step is taken that would stop commits.
    pub(crate) fn next_step(&self, is_ready: impl Fn(MemberId) -> bool) -> Option<Roster> {
        let with = |wanted| {
            let seats = self.seats.iter().filter(move |(_, duty)| *duty == wanted);
            seats.map(|(seat, _)| seat.id)
        };
        let mut seats = self.seats.to_vec();
        if with(Duty::Joining).next().is_some() {
            let joiner = with(Duty::Joining).find(|member| is_ready(*member))?;
            seats.iter_mut().find(|(seat, _)| seat.id == joiner)?.1 = Duty::Voting;
        } else {
            let leaver = with(Duty::Leaving).min_by_key(|member| is_ready(*member))?;
            seats.retain(|(seat, _)| seat.id != leaver);
        }
        Some(self.followed_by(seats)).filter(|next| next.has_majority(is_ready))
    }

    fn followed_by(&self, seats: Vec<(Seat, Duty)>) -> Roster {
        let edition = Edition { number: self.edition.number.saturating_add(1), ..self.edition };
        Roster { edition, seats: seats.into() }
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |(Seat { name, .. }, duty): &(Seat, Duty)| match duty {
            Duty::Joining => format!("{name} (joining)"),
            Duty::Voting => name.clone(),
            Duty::Leaving => format!("{name} (leaving)"),
        };
        f.write_str(&self.seats.iter().map(describe).collect::<Vec<_>>().join(", "))
    }
}
