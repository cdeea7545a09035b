//! A safekeeper's side of the protocol.
//!
//! Whoever runs an acceptor gives it any number of events, carries out its effects in order, syncs
//! the log, calls [`Acceptor::synced`], and carries out the effects of that. So one sync and one
//! acknowledgement serve all the appends that arrived together.

use base::{LogEnd, Lsn, Term};
use bytes::Bytes;

use crate::rejoin::{Rejoin, Step};
use crate::rules::Rule;
use crate::{
    Ack, Address, Allegiance, Append, Effect, Fetch, Fetched, Gossip, Imprint, Lead, Mark,
    MemberId, Offer, Poll, Recall, Recovered, Reply, Report, Request, Saved, Standing, TermHistory,
    Time, Timing,
};

/// What has been heard from the leader of the followed term.
struct Session {
    address: Address,
    heard: Time,
    lease_from: Option<Time>,
    gap_at: Option<Time>,
    kept_from: Lsn,
    ack_is_due: bool,
}

pub struct Acceptor {
    timing: Timing,
    me: MemberId,
    run: u64,
    saved: Saved,
    known: Gossip,
    /// None while it is sure of its disk.
    rejoin: Option<Rejoin>,
    imprint: Option<Imprint>,
    damaged: bool,
    is_full: bool,
    /// Why it does not follow the latest leader.
    refusal: Option<String>,
    flushed: LogEnd,
    received: Lsn,
    /// It may be beyond this member's log.
    leader_commit: Lsn,
    session: Option<Session>,
    no_vote_until: Time,
    next_poll: Time,
    /// The peer to catch up from, and while it is being asked, when to give up on it.
    donor: MemberId,
    fetch_deadline: Option<Time>,
    effects: Vec<Effect>,
}

impl Acceptor {
    /// `run` must differ from that of each earlier start of this member, so draw it at random.
    pub fn new(timing: Timing, me: MemberId, run: u64, disk: Recovered, now: Time) -> Acceptor {
        let found = Imprint::of(&disk.saved, disk.flushed.end);
        let recall = match disk.imprint {
            _ if disk.saved.rejoining => Recall::Lost,
            Some(imprint) if imprint.has_outgrown(&disk.saved.known.roster) => Recall::Lost,
            Some(imprint) if imprint.vouches_for(found) => Recall::Sure,
            None if !Rule::RebootRaisesDoubt.holds() => Recall::Sure,
            _ => Recall::InDoubt,
        };
        // Leases are not on disk, so one may have been granted just before the crash. The extra
        // heartbeats let a leader that is alive claim this member before a rival can.
        let first_vote = now + timing.lease + timing.heartbeat() * 3;
        let mut acceptor = Acceptor {
            timing,
            me,
            run,
            known: disk.saved.known.clone(),
            saved: disk.saved,
            rejoin: (recall != Recall::Sure).then(|| Rejoin::new(me, recall)),
            imprint: disk.imprint,
            damaged: false,
            is_full: false,
            refusal: None,
            flushed: disk.flushed,
            received: disk.flushed.end,
            leader_commit: disk.commit,
            session: None,
            no_vote_until: if Rule::NoVoteJustAfterStart.holds() { first_vote } else { now },
            next_poll: now,
            donor: me,
            fetch_deadline: None,
            effects: Vec::new(),
        };
        if let Some(imprint) = disk.imprint.filter(|it| !it.vouches_for(found)) {
            acceptor.effects.push(Effect::Warn(format!(
                "this disk has been rolled back: this machine saw it at {imprint:?}, and it is at \
                 {found:?}; it is not relied on until it has caught up"
            )));
        }
        if recall == Recall::Lost && !acceptor.saved.rejoining {
            // Before the imprint that shows it is given up.
            acceptor.saved.rejoining = true;
            acceptor.save();
        }
        acceptor.remember();
        acceptor.try_next_donor();
        acceptor.learn(&Gossip { marks: disk.marks, ..Gossip::default() });
        acceptor
    }

    pub fn standing(&self) -> Standing {
        match &self.rejoin {
            Some(rejoin) if rejoin.recall == Recall::Lost => Standing::Rejoining,
            Some(rejoin) if !rejoin.has_registered() => Standing::Starting,
            _ if self.damaged => Standing::Damaged,
            _ => Standing::Voting,
        }
    }

    pub fn recall(&self) -> Recall {
        self.rejoin.as_ref().map_or(Recall::Sure, |rejoin| rejoin.recall)
    }

    /// The peers that it has yet to hear only because it, or others, are in doubt.
    pub fn awaited(&self) -> Vec<MemberId> {
        self.rejoin.as_ref().map(|it| it.attendance(&self.known).awaited()).unwrap_or_default()
    }

    pub fn refusal(&self) -> Option<&str> {
        self.refusal.as_deref()
    }

    pub fn promised(&self) -> Term {
        self.saved.promised
    }

    /// For a roll call. One that is not sure may have voted for a later term than it knows of.
    pub fn allegiance(&self) -> Option<Allegiance> {
        let (promised, roster) = (self.saved.promised, self.known.roster.clone());
        (self.rejoin.is_none() || !Rule::RollCallHearsOnlyTheSure.holds())
            .then_some(Allegiance { promised, roster })
    }

    pub fn history(&self) -> &TermHistory {
        &self.saved.history
    }

    pub fn flushed(&self) -> LogEnd {
        self.flushed
    }

    /// How much of this member's log it knows to be committed.
    pub fn commit(&self) -> Lsn {
        self.leader_commit.min(self.flushed.end)
    }

    /// How far it has heard that the log is committed, whether or not it has that log.
    pub fn leader_commit(&self) -> Lsn {
        self.leader_commit
    }

    pub fn known(&self) -> &Gossip {
        &self.known
    }

    /// Whether the leader has dropped log that this member has yet to get.
    pub fn is_behind(&self) -> bool {
        self.session.as_ref().is_some_and(|session| self.received < session.kept_from)
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    /// Says whether part of the log cannot be read. Nobody should adopt it until it is repaired.
    pub fn set_damaged(&mut self, damaged: bool) {
        self.damaged = damaged;
    }

    /// Says whether the disk has room for more log. Without, it takes none and asks for none, and does all else.
    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    pub fn request(&mut self, now: Time, from: Address, request: Request) {
        match request {
            Request::Poll(poll) => {
                self.learn(&poll.known);
                self.reply(from, Reply::Report(self.report(now, poll.token)));
            }
            Request::Vote { term, known } => {
                self.learn(&known);
                self.vote(now, from, term);
            }
            Request::Follow { lead, history, known } => {
                self.learn(&known);
                if self.admits(from, lead) {
                    self.follow(history);
                    self.hear_leader(now, from, lead);
                }
            }
            Request::Append(append) => {
                if self.admits(from, append.lead) && self.hear_leader(now, from, append.lead) {
                    self.append(append);
                }
            }
            Request::Commit { term, commit } if term == self.followed() => {
                self.leader_commit = self.leader_commit.max(commit);
            }
            // The leases of earlier terms had ended before this one was won.
            Request::Resign { term } if term == self.saved.promised => self.no_vote_until = now,
            Request::Note(note) => {
                if let Some(session) = &self.session {
                    self.reply(session.address, Reply::Note(note));
                }
            }
            Request::Commit { .. } | Request::Resign { .. } => {}
        }
    }

    /// A peer's answer to an [`Effect::Poll`].
    pub fn polled(&mut self, peer: MemberId, report: Report) {
        self.learn(&report.known);
        if let Some(rejoin) = self.rejoin.as_mut().filter(|_| report.token == self.run) {
            rejoin.note_report(peer, report, self.saved.incarnation);
            self.advance_canvass();
        }
    }

    /// A peer's answer to an [`Effect::Fetch`].
    pub fn fetched(&mut self, now: Time, peer: MemberId, fetched: Fetched) {
        if fetched.term != self.followed() {
            return;
        }
        match fetched.offer {
            Offer::Log { start, bytes, more } => {
                self.extend_log(start, bytes);
                self.donor = peer;
                self.fetch_deadline = more.then(|| now + self.timing.heartbeat() * 4);
            }
            Offer::Trimmed { start, preamble } if start.end > self.flushed.end => {
                self.effects.push(Effect::Restart { start, preamble });
                (self.flushed, self.received) = (start, start.end);
                self.leader_commit = self.leader_commit.max(start.end);
                self.fetch_deadline = None;
            }
            // Soon, but not at once, or two members that both lack it would ask in a tight loop.
            Offer::Nothing if peer == self.donor => self.fetch_deadline = Some(now),
            Offer::Nothing | Offer::Trimmed { .. } => {}
        }
    }

    /// The log is on disk: whole records up to `flushed`, and bytes up to `received`.
    ///
    /// This is also the acceptor's tick, so call it at least once in each heartbeat.
    pub fn synced(&mut self, now: Time, flushed: LogEnd, received: Lsn) {
        let has_grown = flushed != self.flushed;
        (self.flushed, self.received) = (flushed, received);
        self.note_own_mark();
        self.advance_canvass();
        self.finish_rejoining();
        self.remember();
        self.acknowledge(has_grown);
        self.catch_up(now);
        if now >= self.next_poll {
            self.next_poll = now + self.timing.heartbeat();
            self.effects.push(Effect::Poll(Poll { token: self.run, known: self.known.clone() }));
        }
    }

    fn followed(&self) -> Term {
        self.saved.history.leader_term()
    }

    /// None while this member has no incarnation of its own.
    fn own_mark(&self) -> Option<Mark> {
        let Saved { incarnation, promised, .. } = self.saved;
        let roster = self.saved.known.roster.edition();
        match self.rejoin.as_ref().map(|rejoin| (rejoin.recall, rejoin.step)) {
            Some((Recall::Lost, Step::Surveying)) => None,
            Some((_, Step::Registering)) => Some(Mark { incarnation, ..Mark::default() }),
            _ if promised > self.followed() => {
                Some(Mark { incarnation, promised, flushed: Lsn(0), roster })
            }
            _ => Some(Mark { incarnation, promised, flushed: self.flushed.end, roster }),
        }
    }

    fn note_own_mark(&mut self) {
        if let Some(mark) = self.own_mark() {
            self.known.marks.raise(self.me, mark);
        }
    }

    fn learn(&mut self, gossip: &Gossip) {
        self.known.merge(gossip);
        self.face_witness(gossip.marks.of(self.me));
        if self.known.must_replace(&self.saved.known) {
            self.save();
        }
    }

    fn face_witness(&mut self, witnessed: Mark) {
        if let Some(own) = self.own_mark()
            && witnessed > own
            && Rule::WitnessesAreBelieved.holds()
        {
            self.effects.push(Effect::Warn(format!(
                "this disk has been rolled back: it was seen at {witnessed:?} and is at {own:?}; \
                 it will not vote or count until it has caught up"
            )));
            self.known.marks.raise(self.me, witnessed);
            self.rejoin = Some(Rejoin::new(self.me, Recall::Lost));
            self.remember();
            self.session = None;
            self.saved.rejoining = true;
            self.save();
        }
    }

    fn advance_canvass(&mut self) {
        let Some(rejoin) = &mut self.rejoin else { return };
        match rejoin.step {
            Step::Surveying if rejoin.promised(&self.known).is_some() => {
                self.saved.incarnation = self.known.marks.of(self.me).incarnation.next();
                rejoin.begin_registering();
            }
            Step::Registering => {
                let Some(term) = rejoin.first_promise(&self.known, self.saved.promised) else {
                    return;
                };
                if Rule::RejoinerLearnsPromises.holds() {
                    self.saved.promised = term;
                }
                rejoin.step = Step::CatchingUp { goal: None };
            }
            Step::Surveying | Step::CatchingUp { .. } => return,
        }
        self.save();
    }

    fn finish_rejoining(&mut self) {
        let (followed, flushed) = (self.followed(), self.flushed.end);
        let done = self.rejoin.take_if(|it| it.has_caught_up(&self.known, followed, flushed));
        if done.is_some() && std::mem::take(&mut self.saved.rejoining) {
            self.save();
        }
    }

    /// Comes after each write and before what is said of it, and before a cut.
    fn remember(&mut self) {
        let is_sure = self.rejoin.is_none() || !Rule::DoubtOutlivesRestart.holds();
        let imprint = is_sure.then(|| Imprint::of(&self.saved, self.flushed.end));
        if std::mem::replace(&mut self.imprint, imprint) != imprint {
            self.effects.push(Effect::Remember(imprint));
        }
    }

    /// One that cannot vote still promises, so that an election which hears all may go on without its log.
    fn would_vote(&self, now: Time) -> bool {
        self.standing() != Standing::Starting && now >= self.no_vote_until
    }

    pub(crate) fn report(&self, now: Time, token: u64) -> Report {
        Report {
            token,
            standing: self.standing(),
            would_vote: self.would_vote(now),
            is_sure: self.rejoin.is_none(),
            promised: self.saved.promised,
            flushed: self.flushed,
            last_term: self.history().tip(self.flushed.end).term,
            commit: self.history().tip(self.commit()),
            known: self.known.clone(),
        }
    }

    fn vote(&mut self, now: Time, candidate: Address, term: Term) {
        let is_new = term > self.saved.promised
            || term == self.saved.promised && !Rule::OneVoteForEachTerm.holds();
        if !is_new || !self.would_vote(now) {
            return;
        }
        self.promise(term);
        if Rule::VoteIsSavedFirst.holds() {
            self.save();
        }
        // Time for the winner to show up, so that a rival does not start another election at once.
        self.no_vote_until = now + self.timing.lease / 4;
        let (report, history) = (self.report(now, 0), self.history().clone());
        match report.standing {
            Standing::Voting => self.reply(candidate, Reply::Voted { report, history }),
            _ => self.reply(candidate, Reply::Abstained(report)),
        }
    }

    fn promise(&mut self, term: Term) {
        self.saved.promised = term;
        self.session = None;
    }

    /// Whether to listen to this leader. If not, it is told why.
    fn admits(&mut self, leader: Address, lead: Lead) -> bool {
        self.face_witness(lead.witnessed);
        if !self.counts() && self.rejoin.as_ref().is_some_and(|it| !it.has_registered()) {
            self.reply(leader, Reply::NotFollowing);
            return false;
        }
        if lead.term < self.saved.promised && Rule::OldTermsAreRefused.holds() {
            self.reply(leader, Reply::Superseded(self.saved.promised));
            return false;
        }
        true
    }

    fn refuse(&mut self, why: String) {
        self.effects.push(Effect::Warn(self.refusal.insert(why).clone()));
    }

    fn follow(&mut self, history: TermHistory) {
        let term = history.leader_term();
        if term <= self.followed() {
            return;
        }
        let Some(shared) = self.history().shared_with(&history, self.flushed) else {
            return self.refuse(format!(
                "the leader of term {term} is not followed, since it has forgotten term {} and all \
                 before: if the other safekeepers are well, empty this one's directory",
                self.followed()
            ));
        };
        if shared.end < self.commit() {
            return self.refuse(format!(
                "the leader of term {term} lacks the committed log from {} to {}, and is not \
                 followed: most disks were rolled back, or an operator went on without this one; \
                 to give that log up, empty this safekeeper's directory",
                shared.end,
                self.commit()
            ));
        }
        self.refusal = None;
        // The promise is saved before the cut, so that the mark never falls. The cut is made before
        // the history is saved, so that a crash never leaves old records under a new term's name.
        if term > self.saved.promised {
            self.promise(term);
            self.save();
        }
        if Rule::DivergentLogIsCut.holds() {
            (self.flushed, self.received) = (shared, shared.end);
            self.remember();
            self.effects.push(Effect::Truncate(shared));
        }
        self.saved.history = history;
        self.fetch_deadline = None;
        self.save();
    }

    /// Notes a message of the leader's, and says whether that is the one being followed, and its
    /// roster has been saved.
    fn hear_leader(&mut self, now: Time, address: Address, lead: Lead) -> bool {
        if lead.term != self.followed() || lead.roster > self.known.roster.edition() {
            self.reply(address, Reply::NotFollowing);
            return false;
        }
        let session = self.session.get_or_insert(Session {
            address,
            heard: lead.sent,
            lease_from: None,
            gap_at: None,
            kept_from: Lsn::ZERO,
            ack_is_due: true,
        });
        if lead.sent >= session.heard {
            (session.address, session.heard) = (address, lead.sent);
        }
        session.ack_is_due = true;
        if lead.claims_lease {
            session.lease_from = session.lease_from.max(Some(lead.sent));
            if Rule::NoVoteDuringLease.holds() {
                self.no_vote_until = now + self.timing.lease;
            }
        }
        true
    }

    fn append(&mut self, append: Append) {
        self.leader_commit = self.leader_commit.max(append.commit);
        if let Some(rejoin) = &mut self.rejoin {
            rejoin.note_append(&append, self.saved.incarnation);
        }
        if let Some(session) = &mut self.session {
            session.kept_from = session.kept_from.max(append.kept_from);
            // While the leader hears of no gap, it sends nothing again.
            if append.start > self.received && !self.is_full {
                session.gap_at = session.gap_at.max(Some(append.lead.sent));
            }
        }
        self.extend_log(append.start, append.bytes);
        if !Rule::OnlySyncedLogIsAcknowledged.holds() {
            self.flushed.end = self.received.min(append.end);
            self.acknowledge(true);
        }
    }

    /// Takes the part of `bytes` that continues the log, if any does.
    fn extend_log(&mut self, start: Lsn, bytes: Bytes) {
        let end = start + bytes.len() as u64;
        if start <= self.received && self.received < end && !self.is_full {
            let bytes = bytes.slice(self.received.bytes_since(start) as usize..);
            self.effects.push(Effect::Append { start: self.received, bytes });
            self.received = end;
        }
    }

    fn counts(&self) -> bool {
        match self.recall() {
            Recall::Sure => !self.damaged,
            Recall::InDoubt => !Rule::DoubtfulMemberIsNotCounted.holds(),
            Recall::Lost => false,
        }
    }

    fn acknowledge(&mut self, has_news: bool) {
        let (counts, mark) = (self.counts(), self.known.marks.of(self.me));
        if let Some(session) = &mut self.session
            && (std::mem::take(&mut session.ack_is_due) || has_news)
        {
            let Session { address, heard, lease_from, gap_at, .. } = *session;
            let (received, flushed) = (self.received, self.flushed.end);
            let term = self.followed();
            let ack = Ack { term, heard, lease_from, gap_at, received, flushed, counts, mark };
            self.reply(address, Reply::Ack(ack));
        }
    }

    fn catch_up(&mut self, now: Time) {
        if self.is_full
            || !self.is_behind()
            || self.fetch_deadline.is_some_and(|deadline| now <= deadline)
        {
            return;
        }
        if self.fetch_deadline.is_some() || self.donor == self.me {
            self.try_next_donor();
        }
        self.fetch_deadline = Some(now + self.timing.heartbeat() * 4);
        let fetch = Fetch { from: self.flushed, history: self.history().clone() };
        self.effects.push(Effect::Fetch(self.donor, fetch));
    }

    fn try_next_donor(&mut self) {
        let peers = self.known.roster.members().filter(|peer| *peer != self.me);
        let next = peers.min_by_key(|peer| (*peer <= self.donor, *peer));
        self.donor = next.unwrap_or(self.me);
    }

    fn save(&mut self) {
        self.saved.known.roster = self.known.roster.clone();
        self.note_own_mark();
        self.saved.known.marks = self.known.marks.clone();
        self.effects.push(Effect::Save(self.saved.clone()));
        self.remember();
    }

    fn reply(&mut self, to: Address, reply: Reply) {
        self.effects.push(Effect::Reply(to, reply));
    }
}
