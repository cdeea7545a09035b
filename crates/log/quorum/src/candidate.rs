//! Winning a term, without disturbing a leader that is alive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Lsn, Term};

use crate::rules::Rule;
use crate::{
    Gossip, Leader, Limits, MemberId, Poll, Reply, Report, Request, TermHistory, Time, Timing, Tip,
};

struct Ballot {
    term: Term,
    opened: Time,
    unasked: BTreeSet<MemberId>,
    votes: BTreeMap<MemberId, (Report, TermHistory)>,
}

/// Which witnesses of the log have told how far they saw it, besides the safekeepers themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Heard {
    /// No ballot is opened. A term that began on an old disk would outrank the log that it lacks.
    Nobody,
    /// Enough if a leader has vouched for a majority of the voters since they started.
    Reader,
    /// That cannot have been rolled back with the nodes.
    ReaderAndArchive,
}

/// Why a candidate opens no ballot, though a majority would vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Obstacle {
    NoReader,
    NoArchive,
    /// A witness has seen the log up to here, and none of the voters has it.
    MissingLog(Lsn),
}

/// It polls for ever, and opens a ballot whenever a majority would vote. So a ballot that is split
/// or lost needs no timeout: its voters become willing again.
///
/// It begins with no roster, so ask it about any safekeeper that may know one.
/// It must never be given a reply that was meant for another candidate.
pub struct Candidate {
    timing: Timing,
    limits: Limits,
    patience: Duration,
    known: Gossip,
    reports: BTreeMap<MemberId, Report>,
    next_poll: BTreeMap<MemberId, Time>,
    willing_since: Option<Time>,
    ballot: Option<Ballot>,
    /// The most that any reader is known to have consumed.
    consumed: Tip,
    heard: Heard,
}

impl Candidate {
    /// `luck`, from 0 to 1, keeps rivals from asking at the same moment. Draw it at random.
    pub fn new(timing: Timing, limits: Limits, luck: f64) -> Candidate {
        Candidate {
            timing,
            limits,
            // When a majority comes back, a leader that is alive gets this long to claim it first.
            patience: timing.heartbeat().mul_f64(0.5 + luck),
            known: Gossip::default(),
            reports: BTreeMap::new(),
            next_poll: BTreeMap::new(),
            willing_since: None,
            ballot: None,
            consumed: Tip::default(),
            heard: Heard::ReaderAndArchive,
        }
    }

    /// A reader has consumed the log up to `end`, and a record of `term`. No less may be adopted.
    pub fn witness_consumed(&mut self, term: Term, end: Lsn) {
        self.consumed = Tip { term: self.consumed.term.max(term), end: self.consumed.end.max(end) };
    }

    /// Until this is called, it waits for no witness.
    pub fn set_heard(&mut self, heard: Heard) {
        self.heard = heard;
    }

    /// What to send to `member` now. Ask several times in each heartbeat, and after each reply.
    pub fn next_request(&mut self, now: Time, member: MemberId) -> Option<Request> {
        self.consider_ballot(now);
        if let Some(ballot) = &mut self.ballot
            && ballot.unasked.remove(&member)
        {
            return Some(Request::Vote { term: ballot.term, known: self.known.clone() });
        }
        let next_poll = self.next_poll.entry(member).or_default();
        (now >= *next_poll).then(|| {
            *next_poll = now + self.timing.heartbeat();
            Request::Poll(Poll { token: now.0, known: self.known.clone() })
        })
    }

    /// Gives the leader of the new term if this reply wins it. The candidate is then done.
    pub fn reply(&mut self, now: Time, member: MemberId, reply: Reply) -> Option<Leader> {
        match reply {
            Reply::Report(report) => {
                self.known.merge(&report.known);
                if self.reports.get(&member).is_none_or(|known| known.token <= report.token) {
                    self.reports.insert(member, report);
                }
                None
            }
            Reply::Voted { report, history } => {
                self.known.merge(&report.known);
                let ballot = self.ballot.as_mut().filter(|it| it.term == report.promised)?;
                ballot.votes.insert(member, (report, history));
                self.count_votes(now)
            }
            Reply::Ack(_) | Reply::Superseded(_) | Reply::NotFollowing | Reply::Note(_) => None,
        }
    }

    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let best = self.best_of_willing(now)?;
        let vouched_for = self.willing(now).filter(|report| report.has_caught_up).count();
        match self.heard {
            _ if !self.may_adopt(best) => Some(Obstacle::MissingLog(self.consumed.end)),
            Heard::Nobody => Some(Obstacle::NoReader),
            Heard::Reader if vouched_for < self.known.roster.majority() => {
                Some(Obstacle::NoArchive)
            }
            Heard::Reader | Heard::ReaderAndArchive => None,
        }
    }

    fn willing(&self, now: Time) -> impl Iterator<Item = &Report> + Clone {
        let reports = self.known.roster.voters().filter_map(|voter| self.reports.get(&voter));
        reports.filter(move |report| {
            let asked = Time(report.token);
            let is_fresh = asked + self.timing.lease > now
                && self.ballot.as_ref().is_none_or(|ballot| asked > ballot.opened);
            is_fresh && report.would_vote
        })
    }

    fn best_of_willing(&self, now: Time) -> Option<Tip> {
        let (roster, willing) = (&self.known.roster, self.willing(now));
        let needed = if Rule::PollBeforeVote.holds() { roster.majority() } else { 1 };
        willing.clone().map(Report::tip).max().filter(|_| willing.count() >= needed)
    }

    fn may_adopt(&self, log: Tip) -> bool {
        log.term >= self.consumed.term && log.end >= self.consumed.end
            || !Rule::ConsumedLogIsAdopted.holds()
    }

    fn consider_ballot(&mut self, now: Time) {
        if self.best_of_willing(now).is_none() || self.obstacle(now).is_some() {
            self.willing_since = None;
        } else if now >= *self.willing_since.get_or_insert(now) + self.patience {
            let promised = self.reports.values().map(|report| report.promised);
            let highest = promised.chain(self.ballot.as_ref().map(|ballot| ballot.term));
            let highest = highest.fold(self.known.roster.edition().term, Term::max);
            self.ballot = Some(Ballot {
                term: highest.next(),
                opened: now,
                unasked: self.known.roster.voters().collect(),
                votes: BTreeMap::new(),
            });
        }
    }

    fn count_votes(&mut self, now: Time) -> Option<Leader> {
        let (ballot, known) = (self.ballot.as_ref()?, &self.known);
        let votes = known.roster.voters().filter_map(|voter| {
            let vote @ (report, _) = ballot.votes.get(&voter)?;
            // A member that has lost its memory since it voted will not keep the promise.
            let is_forgotten = known.has_forgotten(voter, &report.known)
                && Rule::ForgottenVotesAreDiscarded.holds();
            (known.has_roster_of(&report.known) && !is_forgotten).then_some(vote)
        });
        if votes.clone().count() < known.roster.majority() {
            return None;
        }
        let (best, history) = votes.max_by_key(|(report, _)| {
            (Rule::TermOutranksLength.holds().then_some(report.last_term), report.flushed.end)
        })?;
        self.may_adopt(best.tip()).then(|| {
            let history = history.continued(ballot.term, best.flushed);
            let history = history.shortened(self.limits.terms_kept, best.commit.end);
            Leader::new(self.timing, self.limits, history, best.flushed, known.clone(), now)
        })
    }
}
