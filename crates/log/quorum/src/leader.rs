//! Leading one term: a stream of log to each member, the commit position, and the lease.
//!
//! A leader queues nothing. Whoever runs it asks for a member's next request when that member's
//! connection can take one, so a slow member costs the others nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{LogEnd, Lsn, Term};
use bytes::Bytes;

use crate::backlog::Backlog;
use crate::pace::Pace;
use crate::rules::Rule;
use crate::{
    Ack, Append, Edition, Gossip, Lead, MemberId, Note, Reply, Request, Roster, TermHistory, Time,
    Timing,
};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub append_bytes_max: usize,
    /// Sent to one member and not yet acknowledged by it.
    pub in_flight_bytes_max: u64,
    /// Committed log that is kept for members that lag. Beyond it they catch up from a peer.
    pub kept_bytes_max: u64,
    /// A member that lags gains at least this much on the others.
    pub catch_up_bytes_per_second_min: u64,
    /// In the term history. A member that has missed so many must be emptied.
    pub terms_kept: usize,
}

#[derive(Default)]
struct Follower {
    follows: bool,
    next: Lsn,
    next_heartbeat: Time,
    rewound: Time,
    pace: Pace,
    told_commit: Lsn,
    told_roster: Edition,
    told_resignation: bool,
    /// From its latest acknowledgement.
    heard: Time,
    received: Lsn,
    /// None unless it counts.
    credit: Option<Credit>,
}

#[derive(Clone, Copy)]
struct Credit {
    flushed: Lsn,
    lease_from: Option<Time>,
    answered: Time,
}

#[derive(Clone, Copy, PartialEq)]
enum Tenure {
    Leading,
    Deposed,
    Resigned,
}

pub struct Leader {
    timing: Timing,
    limits: Limits,
    history: TermHistory,
    inherited: LogEnd,
    known: Gossip,
    roster_issued: Time,
    /// The roster that the archive lists. None if there is no archive.
    listed: Option<Roster>,
    backlog: Backlog,
    followers: BTreeMap<MemberId, Follower>,
    commit: Option<Lsn>,
    commit_moved: Time,
    lease_until: Time,
    /// What messages give as the time of their sending. It grows with each round, if the clock does not.
    stamp: Time,
    last_round: Time,
    answered_round: Time,
    majority_answered: Time,
    last_progress: Time,
    tenure: Tenure,
}

impl Leader {
    pub(crate) fn new(
        timing: Timing,
        limits: Limits,
        history: TermHistory,
        inherited: LogEnd,
        known: Gossip,
        now: Time,
    ) -> Leader {
        let roster = known.roster.reissued(history.leader_term());
        let mut leader = Leader {
            timing,
            limits,
            history,
            inherited,
            known,
            roster_issued: now,
            listed: None,
            backlog: Backlog::new(inherited.end),
            followers: BTreeMap::new(),
            commit: None,
            commit_moved: now,
            lease_until: Time(0),
            stamp: now,
            last_round: Time(0),
            answered_round: Time(0),
            majority_answered: now,
            last_progress: now,
            tenure: Tenure::Leading,
        };
        leader.issue(now, roster);
        leader
    }

    pub fn known(&self) -> &Gossip {
        &self.known
    }

    pub fn note_listed(&mut self, roster: Roster) {
        self.listed = Some(roster);
    }

    /// Whether a joiner must not vote yet. If one of so few voters went back to before it joined, only the archive could tell of it.
    pub fn awaits_listing(&self) -> bool {
        let roster = &self.known.roster;
        let lacks_a_joiner = |listed: &Roster| {
            listed.edition().number < roster.edition().number
                || roster.joiners().any(|it| listed.duty(it).is_none())
        };
        roster.has_few_voters()
            && roster.joiners().next().is_some()
            && self.listed.as_ref().is_some_and(lacks_a_joiner)
    }

    pub fn term(&self) -> Term {
        self.history.leader_term()
    }

    pub fn history(&self) -> &TermHistory {
        &self.history
    }

    /// The end of the log that was adopted. It is committed only by appending to it.
    pub fn inherited(&self) -> LogEnd {
        self.inherited
    }

    pub fn end(&self) -> Lsn {
        self.backlog.end()
    }

    /// None until a record of this term is on a majority.
    pub fn commit(&self) -> Option<Lsn> {
        self.commit
    }

    /// Until then no later term can be won.
    pub fn lease_until(&self) -> Time {
        self.lease_until
    }

    /// Sends heartbeats. If [`Leader::answered_round`] reaches the result, no later term had been won
    /// before this call, whatever any clock does.
    pub fn begin_round(&mut self) -> Time {
        if !Rule::RoundBeginsAfterAsking.holds() {
            return self.answered_round;
        }
        self.stamp = self.stamp + Duration::from_micros(1);
        self.last_round = self.stamp;
        for follower in self.followers.values_mut().filter(|follower| follower.follows) {
            follower.next_heartbeat = Time(0);
        }
        self.last_round
    }

    pub fn answered_round(&self) -> Time {
        self.answered_round
    }

    /// Whether this term is over. It commits nothing more, and its lease is not renewed.
    pub fn is_deposed(&self) -> bool {
        self.tenure != Tenure::Leading
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.end().bytes_since(self.backlog.start())
    }

    /// Continues the log with bytes that end where a record ends.
    pub fn append(&mut self, bytes: Bytes) {
        if !self.is_deposed() {
            self.backlog.push(bytes);
        }
    }

    /// Gives up the lease. Nothing may rely on it any more.
    pub fn resign(&mut self) {
        self.tenure = Tenure::Resigned;
        self.lease_until = Time(0);
    }

    /// What was sent to `member` may be lost, and it may have restarted.
    pub fn reconnected(&mut self, member: MemberId) {
        if let Some(follower) = self.followers.get_mut(&member) {
            (follower.follows, follower.next_heartbeat) = (false, Time(0));
        }
    }

    /// What to send to `member` now. Ask after each append and reply, and once in each heartbeat.
    pub fn next_request(&mut self, now: Time, member: MemberId) -> Option<Request> {
        // The only member that had the adopted log may have died. Another election adopts less.
        if self.commit.is_none() && now > self.last_progress + self.timing.lease * 3 {
            self.resign();
        }
        let (term, commit) = (self.term(), self.commit.unwrap_or_default());
        self.stamp = self.stamp.max(now);
        let lead = Lead {
            term,
            sent: self.stamp,
            claims_lease: self.claims_lease(now),
            witnessed: self.known.marks.of(member),
            roster: self.known.roster.edition(),
        };
        let bytes_max = self.room(now, self.followers.get(&member)?);
        let follower = self.followers.get_mut(&member)?;
        if self.tenure != Tenure::Leading {
            let is_due = self.tenure == Tenure::Resigned
                && !std::mem::replace(&mut follower.told_resignation, true);
            return is_due.then_some(Request::Resign { term });
        }

        let lacks_roster = follower.told_roster < lead.roster;
        let bytes = self.backlog.read(follower.next, bytes_max);
        if bytes.is_empty() && !lacks_roster && now < follower.next_heartbeat {
            // While anything is uncommitted, another acknowledgement is coming: tell them then.
            let is_due = commit == self.backlog.end() && follower.told_commit < commit;
            return (is_due && follower.follows).then(|| {
                follower.told_commit = commit;
                Request::Commit { term, commit }
            });
        }
        follower.next_heartbeat = now + self.timing.heartbeat();
        if !follower.follows || lacks_roster {
            follower.told_roster = lead.roster;
            let (history, known) = (self.history.clone(), self.known.clone());
            return Some(Request::Follow { lead, history, known });
        }
        let start = follower.next;
        follower.pace.spend(bytes.len());
        (follower.next, follower.told_commit) = (start + bytes.len() as u64, commit);
        let (kept_from, end) = (self.backlog.start(), self.backlog.end());
        Some(Request::Append(Append { lead, start, bytes, commit, kept_from, end }))
    }

    pub fn reply(&mut self, now: Time, member: MemberId, reply: Reply) {
        match reply {
            _ if self.is_deposed() => {}
            Reply::Ack(ack) if ack.term == self.term() => {
                self.note_ack(now, member, ack);
                self.advance_commit(now);
                self.renew_lease(now);
                self.advance_roster(now);
            }
            Reply::Note(Note::Wish(wish)) => {
                if let Some(roster) = self.known.roster.granting(&wish) {
                    self.issue(now, roster);
                }
            }
            Reply::Superseded(term) if term > self.term() => self.tenure = Tenure::Deposed,
            Reply::NotFollowing => {
                self.followers.entry(member).and_modify(|follower| follower.follows = false);
            }
            Reply::Note(_)
            | Reply::Ack(_)
            | Reply::Superseded(_)
            | Reply::Report(_)
            | Reply::Voted { .. }
            | Reply::Abstained(_) => {}
        }
    }

    /// How much log may be sent to this member now.
    fn room(&self, now: Time, follower: &Follower) -> usize {
        let Limits { append_bytes_max, in_flight_bytes_max, .. } = self.limits;
        // If commits stand still, they may be waiting for this very member.
        let commits_flow = now < self.commit_moved + self.timing.heartbeat();
        let is_passed = |position: Lsn| commits_flow && Some(position) < self.commit;
        // What is in flight to a paused member hits its disk all at once when it wakes.
        let window = in_flight_bytes_max / if is_passed(follower.received) { 4 } else { 1 };
        if !follower.follows || follower.next.bytes_since(follower.received) >= window {
            0
        } else if is_passed(follower.next) {
            append_bytes_max.min(follower.pace.allowed_bytes())
        } else {
            append_bytes_max
        }
    }

    /// A leader that hears from no majority must not keep the members that hear it from voting.
    fn claims_lease(&self, now: Time) -> bool {
        now < self.majority_answered + self.timing.lease
    }

    fn note_ack(&mut self, now: Time, member: MemberId, ack: Ack) {
        let Some(follower) = self.followers.get_mut(&member) else { return };
        if ack.heard < follower.heard || ack.mark < self.known.marks.of(member) {
            return;
        }
        self.known.marks.raise(member, ack.mark);
        if ack.received > follower.received {
            self.last_progress = now;
        }
        (follower.heard, follower.received) = (ack.heard, ack.received);
        if !follower.follows {
            (follower.follows, follower.next_heartbeat) = (true, now);
            (follower.next, follower.rewound) = (ack.received, now.max(self.stamp));
        } else if ack.gap_at.is_some_and(|sent| sent > follower.rewound) {
            (follower.next, follower.rewound) = (ack.received, now.max(self.stamp));
        }
        follower.next = follower.next.max(ack.received);
        let lease_from = match Rule::LeaseCountsFromAsking.holds() {
            true => ack.lease_from,
            false => Some(now),
        };
        let credit = Credit { flushed: ack.flushed, lease_from, answered: now };
        follower.credit = ack.counts.then_some(credit);
    }

    fn of_majority<T: Copy + Ord>(&self, value: impl Fn(Credit) -> T) -> Option<T> {
        self.known.roster.reached_by_majority(|voter| self.credit(voter).map(&value))
    }

    fn credit(&self, member: MemberId) -> Option<Credit> {
        self.followers.get(&member)?.credit
    }

    fn advance_commit(&mut self, now: Time) {
        // A record of an earlier term can be on a majority and still be overwritten.
        let on_majority = self.of_majority(|credit| credit.flushed);
        let is_own = |end: &Lsn| *end > self.inherited.end || !Rule::OnlyOwnTermCommits.holds();
        if let Some(commit) = on_majority.filter(is_own).filter(|new| Some(*new) > self.commit) {
            let bytes = commit.bytes_since(self.commit.unwrap_or(self.inherited.end));
            self.followers.values_mut().for_each(|it| it.pace.earn(self.limits, now, bytes));
            (self.commit, self.commit_moved) = (Some(commit), now);
        }

        let Some(commit) = self.commit else { return };
        let slowest = self.followers.values().map(|follower| follower.received).min();
        let oldest_kept = Lsn(commit.0.saturating_sub(self.limits.kept_bytes_max));
        self.backlog.forget_before(slowest.unwrap_or(commit).clamp(oldest_kept, commit));
    }

    /// When the latest claim that a majority has granted was sent.
    fn leased_from(&self) -> Option<Time> {
        self.of_majority(|credit| credit.lease_from).flatten()
    }

    fn renew_lease(&mut self, now: Time) {
        if let Some(from) = self.leased_from() {
            self.lease_until = self.lease_until.max(from + self.timing.usable_lease());
            self.answered_round = self.answered_round.max(from.min(self.last_round));
        }
        let was_claiming = self.claims_lease(now);
        let answered = self.of_majority(|credit| credit.answered).unwrap_or_default();
        self.majority_answered = self.majority_answered.max(answered);
        if !was_claiming && self.claims_lease(now) {
            self.followers.values_mut().for_each(|follower| follower.next_heartbeat = now);
        }
    }

    /// Takes the next step of a change of members, once nothing rests on an earlier roster.
    fn advance_roster(&mut self, now: Time) {
        let roster = &self.known.roster;
        let Some(commit) = self.commit.filter(|_| !roster.is_settled()) else { return };
        // A member grants a lease only if it has saved the roster that the claim names.
        let is_saved = self.leased_from() > Some(self.roster_issued)
            || !Rule::RosterIsSavedBeforeNextStep.holds();
        let carries_log = self.of_majority(|credit| credit.flushed) >= Some(commit)
            || !Rule::LogIsCarriedBeforeNextStep.holds();
        // Close enough that commits may wait for it.
        let is_ready = |member| {
            self.credit(member).is_some_and(|credit| {
                now < credit.answered + self.timing.lease / 4
                    && commit.bytes_since(credit.flushed) <= self.limits.in_flight_bytes_max / 4
            })
        };
        if is_saved
            && carries_log
            && !self.awaits_listing()
            && let Some(next) = roster.next_step(is_ready)
        {
            self.issue(now, next);
        }
    }

    /// The roster counts from this moment, before any member has it.
    fn issue(&mut self, now: Time, roster: Roster) {
        self.followers.retain(|member, _| roster.duty(*member).is_some());
        for member in roster.members() {
            self.followers.entry(member).or_default();
        }
        (self.known.roster, self.roster_issued) = (roster, now.max(self.stamp));
    }
}
