//! Leading one term: a stream of log to each member, the commit position, and the lease.
//!
//! A leader queues nothing. Whoever runs it asks for a member's next request when that member's
//! connection can take one, so a slow member costs the others nothing.

use base::{LogEnd, Lsn, Term};
use bytes::Bytes;

use crate::backlog::Backlog;
use crate::pace::Pace;
use crate::rules::Rule;
use crate::{Ack, Append, Group, Lead, Marks, MemberId, Reply, Request, TermHistory, Time};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub append_bytes_max: usize,
    /// Sent to one member and not yet acknowledged by it.
    pub in_flight_bytes_max: u64,
    /// Committed log that is kept for members that lag. Beyond it they catch up from a peer.
    pub kept_bytes_max: u64,
    /// A member that lags gains at least this much on the others.
    pub catch_up_bytes_per_second_min: u64,
}

#[derive(Default)]
struct Follower {
    follows: bool,
    next: Lsn,
    next_heartbeat: Time,
    rewound: Time,
    pace: Pace,
    told_commit: Lsn,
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
    group: Group,
    limits: Limits,
    history: TermHistory,
    inherited: LogEnd,
    marks: Marks,
    backlog: Backlog,
    followers: Vec<Follower>,
    commit: Option<Lsn>,
    commit_moved: Time,
    lease_until: Time,
    majority_answered: Time,
    last_progress: Time,
    tenure: Tenure,
}

impl Leader {
    pub(crate) fn new(
        group: Group,
        limits: Limits,
        history: TermHistory,
        inherited: LogEnd,
        marks: Marks,
        now: Time,
    ) -> Leader {
        Leader {
            group,
            limits,
            history,
            inherited,
            marks,
            backlog: Backlog::new(inherited.end),
            followers: group.members().map(|_| Follower::default()).collect(),
            commit: None,
            commit_moved: now,
            lease_until: Time(0),
            majority_answered: now,
            last_progress: now,
            tenure: Tenure::Leading,
        }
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
        let follower = &mut self.followers[member.0];
        (follower.follows, follower.next_heartbeat) = (false, Time(0));
    }

    /// What to send to `member` now. Ask after each append and reply, and once in each heartbeat.
    pub fn next_request(&mut self, now: Time, member: MemberId) -> Option<Request> {
        // The only member that had the adopted log may have died. Another election adopts less.
        if self.commit.is_none() && now > self.last_progress + self.group.lease * 3 {
            self.resign();
        }
        let (term, commit) = (self.term(), self.commit.unwrap_or_default());
        let lead = Lead {
            term,
            sent: now,
            claims_lease: self.claims_lease(now),
            witnessed: self.marks.of(member),
        };
        let bytes_max = self.room(now, &self.followers[member.0]);
        let follower = &mut self.followers[member.0];
        if self.tenure != Tenure::Leading {
            let is_due = self.tenure == Tenure::Resigned
                && !std::mem::replace(&mut follower.told_resignation, true);
            return is_due.then_some(Request::Resign { term });
        }

        let bytes = self.backlog.read(follower.next, bytes_max);
        if bytes.is_empty() && now < follower.next_heartbeat {
            // While anything is uncommitted, another acknowledgement is coming: tell them then.
            let is_due = commit == self.backlog.end() && follower.told_commit < commit;
            return (is_due && follower.follows).then(|| {
                follower.told_commit = commit;
                Request::Commit { term, commit }
            });
        }
        follower.next_heartbeat = now + self.group.heartbeat();
        if !follower.follows {
            return Some(Request::Follow { lead, history: self.history.clone() });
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
            }
            Reply::Superseded(term) if term > self.term() => self.tenure = Tenure::Deposed,
            Reply::NotFollowing => self.followers[member.0].follows = false,
            Reply::Ack(_) | Reply::Superseded(_) | Reply::Report(_) | Reply::Voted { .. } => {}
        }
    }

    /// How much log may be sent to this member now.
    fn room(&self, now: Time, follower: &Follower) -> usize {
        let Limits { append_bytes_max, in_flight_bytes_max, .. } = self.limits;
        // If commits stand still, they may be waiting for this very member.
        let commits_flow = now < self.commit_moved + self.group.heartbeat();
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
        now < self.majority_answered + self.group.lease
    }

    fn note_ack(&mut self, now: Time, member: MemberId, ack: Ack) {
        let follower = &mut self.followers[member.0];
        if ack.heard < follower.heard || ack.mark < self.marks.of(member) {
            return;
        }
        self.marks.raise(member, ack.mark);
        if ack.received > follower.received {
            self.last_progress = now;
        }
        (follower.heard, follower.received) = (ack.heard, ack.received);
        if !follower.follows {
            (follower.follows, follower.next_heartbeat) = (true, now);
            (follower.next, follower.rewound) = (ack.received, now);
        } else if ack.gap_at.is_some_and(|sent| sent > follower.rewound) {
            (follower.next, follower.rewound) = (ack.received, now);
        }
        follower.next = follower.next.max(ack.received);
        let lease_from = match Rule::LeaseCountsFromAsking.holds() {
            true => ack.lease_from,
            false => Some(now),
        };
        let credit = Credit { flushed: ack.flushed, lease_from, answered: now };
        follower.credit = ack.counts.then_some(credit);
    }

    fn of_majority<T: Copy + Ord>(&self, value: fn(Credit) -> T) -> Option<T> {
        let credits = self.followers.iter().filter_map(|follower| follower.credit);
        self.group.reached_by_majority(credits.map(value))
    }

    fn advance_commit(&mut self, now: Time) {
        // A record of an earlier term can be on a majority and still be overwritten.
        let on_majority = self.of_majority(|credit| credit.flushed);
        let is_own = |end: &Lsn| *end > self.inherited.end || !Rule::OnlyOwnTermCommits.holds();
        if let Some(commit) = on_majority.filter(is_own).filter(|new| Some(*new) > self.commit) {
            let bytes = commit.bytes_since(self.commit.unwrap_or(self.inherited.end));
            self.followers.iter_mut().for_each(|it| it.pace.earn(self.limits, now, bytes));
            (self.commit, self.commit_moved) = (Some(commit), now);
        }

        let Some(commit) = self.commit else { return };
        let slowest = self.followers.iter().map(|follower| follower.received).min();
        let oldest_kept = Lsn(commit.0.saturating_sub(self.limits.kept_bytes_max));
        self.backlog.forget_before(slowest.unwrap_or(commit).clamp(oldest_kept, commit));
    }

    fn renew_lease(&mut self, now: Time) {
        if let Some(from) = self.of_majority(|credit| credit.lease_from).flatten() {
            self.lease_until = self.lease_until.max(from + self.group.usable_lease());
        }
        let was_claiming = self.claims_lease(now);
        let answered = self.of_majority(|credit| credit.answered).unwrap_or_default();
        self.majority_answered = self.majority_answered.max(answered);
        if !was_claiming && self.claims_lease(now) {
            self.followers.iter_mut().for_each(|follower| follower.next_heartbeat = now);
        }
    }
}
