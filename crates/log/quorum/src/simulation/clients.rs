//! What clients, gateways and operators ask of the cluster.

use base::Term;

use super::packets::{Message, Node};
use super::primary::{Primary, Role};
use super::world::World;
use super::{Record, offset, seat};
use crate::{
    Absences, Allegiance, Gossip, LatestPosition, MemberId, Note, Poll, Report, Request, RollCalls,
    Wish,
};

/// A gateway, for as long as it follows one term.
pub struct Caller {
    calls: RollCalls,
    begun: u64,
    /// The roll call that each read waits for, and the newest term when it came.
    reads: Vec<(u64, Term)>,
}

impl World {
    pub fn append(&mut self, node: Node) -> Option<Record> {
        let Node::Primary(index) = node else { panic!("{node:?} is no primary") };
        let record = self.primaries[index].append(&mut self.checker)?;
        self.run_primary(index);
        Some(record)
    }

    pub fn read(&mut self, node: Node) {
        let Node::Primary(index) = node else { panic!("{node:?} is no primary") };
        let Primary { role, reads, .. } = &mut self.primaries[index];
        if let Role::Leader(leader) = role
            && leader.commit().is_some()
        {
            reads.push((leader.begin_round(), self.checker.newest_term()));
            self.run_primary(index);
        }
    }

    pub fn resign(&mut self, node: Node) {
        let Node::Primary(index) = node else { panic!("{node:?} is no primary") };
        if let Role::Leader(leader) = &mut self.primaries[index].role {
            leader.resign();
            self.run_primary(index);
        }
    }

    pub fn ask_for_latest_position(&mut self) {
        let must_include = self.checker.committed.len();
        self.question = Some((self.events_made, LatestPosition::default(), must_include));
    }

    /// An operator asks for these members, and each safekeeper passes it on.
    pub fn wish_for(&mut self, members: &[Node]) {
        let seats = members.iter().map(|member| seat(self.safekeeper(*member).id)).collect();
        self.pass_on(Wish { edition: self.roster().edition(), seats });
    }

    /// One look of a primary that has spares: every machine that is no member. It hears those that run and that `is_seen`.
    pub fn replace_absent(&mut self, absences: &mut Absences, is_seen: impl Fn(Node) -> bool) {
        let report = |member: MemberId| {
            let acceptor = self.safekeepers[member.0].acceptor.as_ref()?;
            Some((member, acceptor.report(self.time_of(member.into()), 0)))
        };
        let reports =
            self.machines().filter(|it| is_seen((*it).into())).filter_map(report).collect();
        let (roster, spares) = (self.roster(), Vec::from_iter(self.machines().map(seat)));
        absences.look(self.now, roster, &reports);
        if let Some(wish) = absences.wish(roster, &reports, &spares, |_, _| false) {
            self.pass_on(wish);
        }
    }

    fn pass_on(&mut self, wish: Wish) {
        let wish = Message::Request(Request::Note(Note::Wish(wish)));
        let wishes = self.machines().map(|member| (member.into(), wish.clone())).collect();
        self.send(Node::Analyst, wishes);
    }

    /// A read whose reply waits for a roll call alone. The leader of `term` need not even run any more.
    pub fn read_early(&mut self, term: Term) {
        let new = || Caller { calls: RollCalls::new(term), begun: 0, reads: Vec::new() };
        let caller = self.callers.entry(term).or_insert_with(new);
        caller.reads.push((RollCalls::first_after(caller.begun), self.checker.newest_term()));
        caller.begun += 1;
        let call = Message::RollCall(term, caller.begun);
        let calls = self.machines().map(|member| (member.into(), call.clone())).collect();
        self.send(Node::Analyst, calls);
    }

    pub(super) fn hear_present(
        &mut self,
        member: MemberId,
        term: Term,
        number: u64,
        answer: Allegiance,
    ) {
        let caller = self.callers.get_mut(&term).expect("it has called");
        let answered = caller.calls.add(member, number, answer);
        for (_, newest) in caller.reads.extract_if(.., |(call, _)| *call <= answered) {
            self.checker.answers_read(term, newest);
        }
    }

    pub(super) fn hear_report(&mut self, member: MemberId, report: Report) {
        if let Some((number, latest, must_include)) = &mut self.question
            && report.token == *number
            && let Some(answer) = latest.add(member, report)
        {
            let right = *must_include..=self.checker.committed.len();
            assert!(right.contains(&offset(answer)), "the latest position is wrong");
            self.question = None;
        }
    }

    pub(super) fn run_analyst(&mut self) {
        let Some((token, ..)) = self.question else { return };
        let poll = Message::Request(Request::Poll(Poll { token, known: Gossip::default() }));
        let polls = self.machines().map(|member| (member.into(), poll.clone())).collect();
        self.send(Node::Analyst, polls);
    }
}
