//! Winning a term, without disturbing a leader that is alive.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Lsn, Term};

use crate::rules::Rule;
use crate::{
    Group, Leader, Limits, Marks, MemberId, Poll, Reply, Report, Request, TermHistory, Time, Tip,
};

struct Ballot {
    term: Term,
    opened: Time,
    unasked: Vec<MemberId>,
    votes: BTreeMap<MemberId, (Report, TermHistory)>,
}

/// It polls for ever, and opens a ballot whenever a majority would vote. So a ballot that is split
/// or lost needs no timeout: its voters become willing again.
///
/// It must never be given a reply that was meant for another candidate.
pub struct Candidate {
    group: Group,
    limits: Limits,
    patience: Duration,
    marks: Marks,
    reports: BTreeMap<MemberId, Report>,
    next_poll: Vec<Time>,
    willing_since: Option<Time>,
    ballot: Option<Ballot>,
    /// The most that any reader is known to have consumed.
    consumed: Tip,
}

impl Candidate {
    /// `luck`, from 0 to 1, keeps rivals from asking at the same moment. Draw it at random.
    pub fn new(group: Group, limits: Limits, luck: f64) -> Candidate {
        Candidate {
            group,
            limits,
            // When a majority comes back, a leader that is alive gets this long to claim it first.
            patience: group.heartbeat().mul_f64(0.5 + luck),
            marks: Marks::new(group),
            reports: BTreeMap::new(),
            next_poll: vec![Time(0); group.size],
            willing_since: None,
            ballot: None,
            consumed: Tip::default(),
        }
    }

    /// A reader has consumed the log up to `end`, and a record of `term`. No less may be adopted.
    pub fn witness_consumed(&mut self, term: Term, end: Lsn) {
        self.consumed = Tip { term: self.consumed.term.max(term), end: self.consumed.end.max(end) };
    }

    /// What to send to `member` now. Ask several times in each heartbeat, and after each reply.
    pub fn next_request(&mut self, now: Time, member: MemberId) -> Option<Request> {
        self.consider_ballot(now);
        if let Some(ballot) = &mut self.ballot
            && ballot.unasked.contains(&member)
        {
            ballot.unasked.retain(|unasked| *unasked != member);
            return Some(Request::Vote { term: ballot.term, marks: self.marks.clone() });
        }
        (now >= self.next_poll[member.0]).then(|| {
            self.next_poll[member.0] = now + self.group.heartbeat();
            Request::Poll(Poll { token: now.0, marks: self.marks.clone() })
        })
    }

    /// Gives the leader of the new term if this reply wins it. The candidate is then done.
    pub fn reply(&mut self, now: Time, member: MemberId, reply: Reply) -> Option<Leader> {
        match reply {
            Reply::Report(report) => {
                self.marks.merge(&report.marks);
                if self.reports.get(&member).is_none_or(|known| known.token <= report.token) {
                    self.reports.insert(member, report);
                }
                None
            }
            Reply::Voted { report, history } => {
                self.marks.merge(&report.marks);
                let ballot = self.ballot.as_mut().filter(|it| it.term == report.promised)?;
                ballot.votes.insert(member, (report, history));
                self.count_votes(now)
            }
            Reply::Ack(_) | Reply::Superseded(_) | Reply::NotFollowing => None,
        }
    }

    /// What a reader has consumed, if a majority would vote but none of them has it.
    pub fn missing_log(&self, now: Time) -> Option<Tip> {
        self.best_of_willing(now).filter(|best| !self.may_adopt(*best)).map(|_| self.consumed)
    }

    fn best_of_willing(&self, now: Time) -> Option<Tip> {
        let willing = self.reports.values().filter(|report| {
            let asked = Time(report.token);
            let is_fresh = asked + self.group.lease > now
                && self.ballot.as_ref().is_none_or(|ballot| asked > ballot.opened);
            is_fresh && report.would_vote
        });
        let needed = if Rule::PollBeforeVote.holds() { self.group.majority() } else { 1 };
        willing.clone().map(Report::tip).max().filter(|_| willing.count() >= needed)
    }

    fn may_adopt(&self, log: Tip) -> bool {
        log.term >= self.consumed.term && log.end >= self.consumed.end
            || !Rule::ConsumedLogIsAdopted.holds()
    }

    fn consider_ballot(&mut self, now: Time) {
        if !self.best_of_willing(now).is_some_and(|best| self.may_adopt(best)) {
            self.willing_since = None;
        } else if now >= *self.willing_since.get_or_insert(now) + self.patience {
            let promised = self.reports.values().map(|report| report.promised);
            let highest = promised.chain(self.ballot.as_ref().map(|ballot| ballot.term)).max();
            self.ballot = Some(Ballot {
                term: highest.unwrap_or_default().next(),
                opened: now,
                unasked: self.group.members().collect(),
                votes: BTreeMap::new(),
            });
        }
    }

    fn count_votes(&mut self, now: Time) -> Option<Leader> {
        // A member that has lost its memory since it voted will not keep the promise.
        if Rule::ForgottenVotesAreDiscarded.holds() {
            let votes = &mut self.ballot.as_mut()?.votes;
            votes.retain(|member, (report, _)| !self.marks.has_forgotten(*member, &report.marks));
        }
        let ballot = self.ballot.as_ref().filter(|it| it.votes.len() >= self.group.majority())?;
        let (best, history) = ballot.votes.values().max_by_key(|(report, _)| {
            (Rule::TermOutranksLength.holds().then_some(report.last_term), report.flushed.end)
        })?;
        self.may_adopt(best.tip()).then(|| {
            let history = history.continued(ballot.term, best.flushed);
            Leader::new(self.group, self.limits, history, best.flushed, self.marks.clone(), now)
        })
    }
}
