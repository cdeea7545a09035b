//! When a member has been away for so long that a spare should take its place.
//!
//! All that comes of it is a wish, as an operator's would be. So nothing rests on its being right.

use std::collections::BTreeMap;
use std::time::Duration;

use base::Lsn;

use crate::{Duty, MemberId, Report, Roster, Seat, Time, Wish};

/// Of a longer time between two looks nothing is known: the watcher may have been the one away.
const STEP_MAX: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub struct Absences {
    patience: Duration,
    /// How long each has been silent or stuck while a majority answered.
    away: BTreeMap<MemberId, Duration>,
    /// Where each one's log ended at the last look.
    ends: BTreeMap<MemberId, Lsn>,
    last_look: Option<Time>,
}

impl Absences {
    pub fn new(patience: Duration) -> Absences {
        Absences { patience, away: BTreeMap::new(), ends: BTreeMap::new(), last_look: None }
    }

    /// `reports` are from those who answer now.
    pub fn look(&mut self, now: Time, roster: &Roster, reports: &BTreeMap<MemberId, Report>) {
        let before = self.last_look.replace(now).unwrap_or(now);
        let step = Duration::from_micros(now.0.saturating_sub(before.0)).min(STEP_MAX);
        let is_silent = |member: &MemberId| !reports.contains_key(member);
        let ends = reports.iter().map(|(member, it)| (*member, it.flushed.end)).collect();
        let (before, ends) = (std::mem::replace(&mut self.ends, ends), &self.ends);
        let committed = reports.values().map(|it| it.commit.end).max();
        // One that answers and never catches up would keep every other spare out.
        let is_stuck = |member: &MemberId| {
            let end = ends.get(member).copied();
            roster.duty(*member) == Some(Duty::Joining)
                && end < committed
                && end == before.get(member).copied()
        };
        let is_away = |member: &MemberId| is_silent(member) || is_stuck(member);
        self.away.retain(|member, _| is_away(member) && roster.duty(*member).is_some());
        if roster.has_majority(|voter| !is_silent(&voter)) {
            for member in roster.members().filter(is_away) {
                *self.away.entry(member).or_default() += step;
            }
        }
    }

    /// One at a time, and none while another is being added, unless that is the one.
    pub fn overdue<'a>(&self, roster: &'a Roster) -> Option<&'a Seat> {
        let is_next = |seat: &&Seat| {
            roster.joiners().next().is_none() || roster.duty(seat.id) == Some(Duty::Joining)
        };
        let is_overdue = |seat: &&Seat| self.away.get(&seat.id) >= Some(&self.patience);
        roster.goal().filter(is_next).find(is_overdue)
    }

    /// Asks for the spare that answers, has never had any log, and is near the fewest of those who stay.
    pub fn wish(
        &self,
        roster: &Roster,
        reports: &BTreeMap<MemberId, Report>,
        spares: &[Seat],
        are_near: impl Fn(&Seat, &Seat) -> bool,
    ) -> Option<Wish> {
        let gone = self.overdue(roster)?;
        let mut seats = Vec::from_iter(roster.goal().filter(|seat| seat.id != gone.id).cloned());
        let is_fresh = |spare: &&Seat| {
            roster.duty(spare.id).is_none()
                && reports.get(&spare.id).is_some_and(|it| it.flushed.end == Lsn::ZERO)
                && reports.values().all(|it| it.known.marks.of(spare.id).flushed == Lsn::ZERO)
        };
        let neighbours = |spare: &&Seat| seats.iter().filter(|it| are_near(spare, it)).count();
        let spare = spares.iter().filter(is_fresh).min_by_key(neighbours)?;
        seats.push(spare.clone());
        Some(Wish { edition: roster.edition(), seats })
    }
}
