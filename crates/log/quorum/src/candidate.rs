//! Winning a term, without disturbing a leader that is alive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use base::{Lsn, Term};

use crate::rejoin::TERMS_SKIPPED;
use crate::rules::Rule;
use crate::{
    Attendance, Gossip, Leader, Limits, Marks, MemberId, Poll, Recall, Reply, Report, Request,
    Standing, TermHistory, Time, Timing, Tip,
};

struct Ballot {
    term: Term,
    opened: Time,
    unasked: BTreeSet<MemberId>,
    /// One that abstains gives no history.
    votes: BTreeMap<MemberId, (Report, Option<TermHistory>)>,
}

/// Why a candidate opens no ballot, though a majority answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// No majority is beyond doubt, so these voters must be heard too.
    Unheard(Vec<MemberId>),
    /// All are heard, but most may have gone back together, and only the archive can tell.
    Unchecked(Inquiry),
    /// A witness has seen the log up to here, and none of the voters has it.
    MissingLog(Lsn),
    HeldBack,
}

/// A question for the archive. Its answer holds until another member comes into doubt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inquiry(Marks);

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
    /// The incarnations that were known when the archive was last asked.
    checked: Option<Marks>,
    is_held_back: bool,
    terms_skipped: u64,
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
            checked: None,
            is_held_back: false,
            terms_skipped: 0,
        }
    }

    /// A reader has consumed the log up to `end`, and a record of `term`. No less may be adopted.
    pub fn witness_consumed(&mut self, term: Term, end: Lsn) {
        self.consumed = Tip { term: self.consumed.term.max(term), end: self.consumed.end.max(end) };
    }

    /// The archive has been read since `inquiry` was given, and the candidate told how far it reaches.
    pub fn note_checked(&mut self, inquiry: Inquiry) {
        self.checked = Some(inquiry.0);
    }

    /// For one that could do nothing with a term just now.
    pub fn hold_back(&mut self, is_held_back: bool) {
        self.is_held_back = is_held_back;
    }

    /// For one whose voters may have forgotten a term. It must not get a second leader, whose log a
    /// member that recalls the first would take for its own.
    pub fn skip_terms(&mut self, skips: bool) {
        self.terms_skipped = if skips { TERMS_SKIPPED } else { 0 };
    }

    pub fn known(&self) -> &Gossip {
        &self.known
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
            Reply::Voted { report, history } => self.take_vote(now, member, report, Some(history)),
            Reply::Abstained(report) => self.take_vote(now, member, report, None),
            Reply::Ack(_) | Reply::Superseded(_) | Reply::NotFollowing | Reply::Note(_) => None,
        }
    }

    pub fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let Some(best) = self.best_of_willing(now) else {
            let awaited = self.heard(now).awaited();
            return (!awaited.is_empty()).then_some(Obstacle::Unheard(awaited));
        };
        if !self.may_adopt(best) {
            Some(Obstacle::MissingLog(self.consumed.end))
        } else if self.is_held_back {
            Some(Obstacle::HeldBack)
        } else if !self.is_checked(&self.attendance(|voter| self.willing(now, voter))) {
            Some(Obstacle::Unchecked(Inquiry(self.known.marks.clone())))
        } else {
            None
        }
    }

    /// The voters that have answered within a lease.
    pub fn heard(&self, now: Time) -> Attendance {
        self.attendance(|voter| self.fresh_report(now, voter))
    }

    fn fresh_report(&self, now: Time, voter: MemberId) -> Option<&Report> {
        self.reports.get(&voter).filter(|report| Time(report.token) + self.timing.lease > now)
    }

    /// The report of a voter that would vote, or abstain.
    fn willing(&self, now: Time, voter: MemberId) -> Option<&Report> {
        self.fresh_report(now, voter).filter(|report| {
            report.would_vote
                && self.ballot.as_ref().is_none_or(|ballot| Time(report.token) > ballot.opened)
        })
    }

    fn best_of_willing(&self, now: Time) -> Option<Tip> {
        let willing = |voter| self.willing(now, voter);
        let is_enough = suffices(&self.attendance(willing)) || !Rule::PollBeforeVote.holds();
        self.best_log(willing).filter(|_| is_enough)
    }

    fn best_log<'a>(&self, heard: impl Fn(MemberId) -> Option<&'a Report>) -> Option<Tip> {
        let reports = self.known.roster.voters().filter_map(heard);
        reports.filter(|report| report.standing == Standing::Voting).map(Report::tip).max()
    }

    fn attendance<'a>(&self, heard: impl Fn(MemberId) -> Option<&'a Report>) -> Attendance {
        let best = self.best_log(&heard);
        Attendance::of(&self.known, |voter| match heard(voter)? {
            // Its log cannot be adopted. What only it has may be what another has lost.
            report if report.standing == Standing::Damaged => {
                let is_spared = Some(report.tip()) <= best;
                (is_spared || !Rule::DamagedLogIsNotPassedOver.holds()).then_some(Recall::Lost)
            }
            report => Some(report.recall()),
        })
    }

    /// A member that comes into doubt takes a new incarnation before it votes.
    fn is_checked(&self, attendance: &Attendance) -> bool {
        let is_current = |checked| !self.known.marks.has_incarnation_unknown_to(checked);
        !attendance.rests_on_doubt()
            || self.checked.as_ref().is_some_and(is_current)
            || !Rule::DoubtfulElectionAsksArchive.holds()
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
                term: Term(highest.0.saturating_add(self.terms_skipped)).next(),
                opened: now,
                unasked: self.known.roster.voters().collect(),
                votes: BTreeMap::new(),
            });
        }
    }

    fn take_vote(
        &mut self,
        now: Time,
        member: MemberId,
        report: Report,
        history: Option<TermHistory>,
    ) -> Option<Leader> {
        self.known.merge(&report.known);
        let ballot = self.ballot.as_mut().filter(|it| it.term == report.promised)?;
        ballot.votes.insert(member, (report, history));
        self.count_votes(now)
    }

    fn count_votes(&mut self, now: Time) -> Option<Leader> {
        let (ballot, known) = (self.ballot.as_ref()?, &self.known);
        let vote = |voter| {
            let vote @ (report, _) = ballot.votes.get(&voter)?;
            // A member that has lost its memory since it voted will not keep the promise.
            let is_forgotten = known.has_forgotten(voter, &report.known)
                && Rule::ForgottenVotesAreDiscarded.holds();
            (known.has_roster_of(&report.known) && !is_forgotten).then_some(vote)
        };
        let attendance = self.attendance(|voter| vote(voter).map(|(report, _)| report));
        if !suffices(&attendance) || !self.is_checked(&attendance) {
            return None;
        }
        let votes = known.roster.voters().filter_map(vote);
        let votes = votes.filter_map(|(report, history)| Some((report, history.as_ref()?)));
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

fn suffices(attendance: &Attendance) -> bool {
    match Rule::DoubtfulElectionHearsAll.holds() {
        true => attendance.is_conclusive(),
        false => attendance.has_majority(),
    }
}
