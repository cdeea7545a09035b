//! Time, the network, and the nodes on it. All that is left to chance comes from one seed.

use std::collections::BTreeMap;
use std::time::Duration;

use base::{Lsn, Term};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::checker::Checker;
use super::clients::Caller;
use super::packets::{Message, Node, Packet, Socket};
use super::primary::{Primary, Role};
use super::safekeeper::{Disk, Safekeeper};
use super::{LEASE, LIMITS, PRIMARIES, Record, TIMING, offset, seat};
use crate::{
    Candidate, Gossip, LatestPosition, Limits, MemberId, Poll, Recall, Reply, Request, Roster,
    Standing, Time, Tip,
};

const TICK: Duration = Duration::from_millis(25);

/// In simulated time, so it does not depend on the machine.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Debug)]
enum Event {
    Arrive(Box<Packet>),
    Sync(MemberId),
    Tick(Node),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The share of packets that take up to several leases.
    pub straggling: f64,
    pub jitter_micros: u64,
    pub sync_micros: u64,
}

#[derive(Clone, Copy)]
struct Clock {
    boot: u64,
    rate_percent: u64,
    missed: u64,
    stands_until: Time,
}

type Filter = Box<dyn Fn(&Packet) -> bool>;

pub struct World {
    pub dice: SmallRng,
    pub weather: Weather,
    pub limits: Limits,
    pub checker: Checker,
    pub safekeepers: Vec<Safekeeper>,
    pub primaries: Vec<Primary>,
    /// What a candidate is told when it asks the archive.
    pub consumed: Tip,
    pub now: Time,
    pub trace: bool,
    events: BTreeMap<(Time, u64), Event>,
    pub(super) events_made: u64,
    clocks: BTreeMap<Node, Clock>,
    paused_until: BTreeMap<Node, Time>,
    is_syncing: Vec<bool>,
    lose: Vec<Filter>,
    hold: Vec<Filter>,
    held: Vec<Packet>,
    /// The analyst's question: its number, the answer so far, and what it must include.
    pub(super) question: Option<(u64, LatestPosition, usize)>,
    pub(super) callers: BTreeMap<Term, Caller>,
}

impl World {
    /// A new cluster in calm weather, with its safekeepers running and no primary.
    pub fn new(size: usize, seed: u64) -> World {
        World::with_spares(size, 0, seed)
    }

    /// Spares run on empty disks, and are not members.
    pub fn with_spares(founders: usize, spares: usize, seed: u64) -> World {
        let size = founders + spares;
        let founders = Roster::of_founders((0..founders).map(MemberId).map(seat));
        let primary = |_| Primary {
            campaign: 0,
            role: Role::Down,
            counted_by: founders.clone(),
            reads: Vec::new(),
        };
        let mut world = World {
            dice: SmallRng::seed_from_u64(seed),
            weather: Weather::default(),
            limits: LIMITS,
            checker: Checker::new(),
            safekeepers: (0..size).map(|id| Safekeeper::new(&founders, MemberId(id))).collect(),
            primaries: (0..PRIMARIES).map(primary).collect(),
            consumed: Tip::default(),
            now: Time(0),
            trace: false,
            events: BTreeMap::new(),
            events_made: 0,
            clocks: BTreeMap::new(),
            paused_until: BTreeMap::new(),
            is_syncing: vec![false; size],
            lose: Vec::new(),
            hold: Vec::new(),
            held: Vec::new(),
            question: None,
            callers: BTreeMap::new(),
        };
        for node in world.nodes() {
            world.set_clock_rate(node, 100);
            let phase = world.dice.random_range(0..TICK.as_micros() as u64);
            world.schedule(phase, Event::Tick(node));
        }
        world.machines().for_each(|member| world.start(member.into()));
        world
    }

    pub fn machines(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.safekeepers.len()).map(MemberId)
    }

    pub fn nodes(&self) -> Vec<Node> {
        let primaries = (0..PRIMARIES).map(Node::Primary);
        self.machines().map(Node::from).chain(primaries).chain([Node::Analyst]).collect()
    }

    // Faults.

    /// Only before anything has happened.
    pub fn set_clock_rate(&mut self, node: Node, rate_percent: u64) {
        let boot = self.clocks.get(&node).map_or(self.dice.random_range(1..1 << 40), |it| it.boot);
        self.clocks.insert(node, Clock { boot, rate_percent, missed: 0, stands_until: Time(0) });
    }

    pub fn start(&mut self, node: Node) {
        let now = self.time_of(node);
        match node {
            Node::Safekeeper(member) if self.safekeepers[member.0].acceptor.is_none() => {
                self.safekeepers[member.0].start(self.dice.random(), now);
            }
            Node::Primary(index) if matches!(self.primaries[index].role, Role::Down) => {
                let candidate = Candidate::new(TIMING, self.limits, self.dice.random());
                self.primaries[index].role = Role::Candidate(Box::new(candidate));
            }
            _ => {}
        }
    }

    /// The process ends. A safekeeper even loses what it has not synced, but its machine keeps the imprint.
    pub fn crash(&mut self, node: Node) {
        match node {
            Node::Safekeeper(member) => {
                let lucky_bytes = self.dice.random_range(0..=self.weather.sync_micros.min(24));
                self.safekeepers[member.0].acceptor = None;
                self.safekeepers[member.0].disk.lose_power(lucky_bytes as usize);
            }
            Node::Primary(index) => {
                self.primaries[index].role = Role::Down;
                self.primaries[index].campaign += 1;
                self.primaries[index].reads.clear();
            }
            Node::Analyst => self.question = None,
        }
    }

    pub fn restart(&mut self, node: Node) {
        self.crash(node);
        self.start(node);
    }

    /// A safekeeper's machine goes down with its memory.
    pub fn cut_power(&mut self, node: Node) {
        self.crash(node);
        self.safekeeper(node).imprint = None;
    }

    /// Restarts a safekeeper on another disk.
    pub fn swap_disk(&mut self, node: Node, disk: Disk) {
        self.crash(node);
        let safekeeper = self.safekeeper(node);
        (safekeeper.disk, safekeeper.has_lost_a_disk, safekeeper.has_gone_back) =
            (disk, true, true);
        self.start(node);
    }

    /// An operator goes on without `member`, and tells the safekeepers that can be reached.
    pub fn write_off(&mut self, member: Node) {
        let mut known = Gossip::default();
        self.safekeepers.iter().flat_map(|it| &it.acceptor).for_each(|it| known.merge(it.known()));
        known.marks.write_off(self.safekeeper(member).id);
        let poll = Message::Request(Request::Poll(Poll { token: u64::MAX, known }));
        let polls = self.machines().map(|member| (member.into(), poll.clone())).collect();
        self.send(Node::Analyst, polls);
    }

    pub fn wipe(&mut self, node: Node) {
        self.swap_disk(node, Disk::empty());
    }

    pub fn pause(&mut self, node: Node, duration: Duration) {
        self.paused_until.insert(node, self.now + duration);
    }

    /// A pause that the node's clock does not show.
    pub fn freeze(&mut self, node: Node, duration: Duration) {
        self.checker.trusts_clocks = false;
        let clock = self.clocks.get_mut(&node).unwrap();
        if clock.stands_until <= self.now {
            clock.missed += duration.as_micros() as u64;
            clock.stands_until = self.now + duration;
            self.pause(node, duration);
        }
    }

    pub fn advance_clock(&mut self, node: Node, duration: Duration) {
        self.checker.trusts_clocks = false;
        self.clocks.get_mut(&node).unwrap().boot += duration.as_micros() as u64;
    }

    pub fn is_running(&self, node: Node) -> bool {
        self.paused_until.get(&node).is_none_or(|until| *until <= self.now)
    }

    pub fn lose(&mut self, filter: impl Fn(&Packet) -> bool + 'static) {
        self.lose.push(Box::new(filter));
    }

    /// Keeps these packets back until [`World::release`].
    pub fn hold(&mut self, filter: impl Fn(&Packet) -> bool + 'static) {
        self.hold.push(Box::new(filter));
    }

    pub fn release(&mut self) {
        self.hold.clear();
        for packet in std::mem::take(&mut self.held) {
            self.schedule(0, Event::Arrive(Box::new(packet)));
        }
    }

    /// Nothing passes between `node` and `others`, either way.
    pub fn cut(&mut self, node: Node, others: &[Node]) {
        let others = others.to_vec();
        self.lose(move |Packet { from, to, .. }| {
            *from == node && others.contains(to) || *to == node && others.contains(from)
        });
    }

    pub fn heal(&mut self) {
        self.lose.clear();
    }

    // Looking and waiting.

    /// The newest that any node has.
    pub fn roster(&self) -> &Roster {
        let leaders = self.primaries.iter().filter_map(|it| Some(&it.leader()?.known().roster));
        let saved = self.safekeepers.iter().map(|it| &it.disk.saved.known.roster);
        leaders.chain(saved).max_by_key(|roster| roster.edition()).expect("there are safekeepers")
    }

    pub fn safekeeper(&mut self, node: Node) -> &mut Safekeeper {
        let Node::Safekeeper(member) = node else { panic!("{node:?} is no safekeeper") };
        &mut self.safekeepers[member.0]
    }

    pub fn standing(&mut self, node: Node) -> Option<Standing> {
        self.safekeeper(node).acceptor.as_ref().map(|acceptor| acceptor.standing())
    }

    pub fn promised(&mut self, node: Node) -> Option<Term> {
        self.safekeeper(node).acceptor.as_ref().map(|acceptor| acceptor.promised())
    }

    pub fn has(&mut self, node: Node, record: Record) -> bool {
        self.safekeeper(node).disk.log.as_chunks().0.contains(&record)
    }

    pub fn has_won(&self, node: Node) -> bool {
        let Node::Primary(index) = node else { return false };
        self.primaries[index].leader().is_some_and(|leader| !leader.is_deposed())
    }

    pub fn has_answer(&self) -> bool {
        self.question.is_none()
    }

    /// Whether every member votes, and has just the committed log.
    pub fn is_level(&self) -> bool {
        let committed = self.checker.committed.len();
        let mut members = self.roster().members().map(|member| &self.safekeepers[member.0]);
        self.roster().is_settled()
            && members.all(|Safekeeper { acceptor, disk, .. }| {
                acceptor.as_ref().is_some_and(|acceptor| {
                    (acceptor.standing(), acceptor.recall()) == (Standing::Voting, Recall::Sure)
                        && [offset(acceptor.commit()), disk.log.len()] == [committed; 2]
                })
            })
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.events.first_key_value().is_some_and(|((time, _), _)| *time <= end) {
            self.step();
        }
        self.now = end;
    }

    pub fn run_until(&mut self, what: &str, mut condition: impl FnMut(&mut World) -> bool) {
        let deadline = self.now + PATIENCE;
        while !condition(self) {
            assert!(self.now < deadline, "it never happened that {what}");
            self.step();
        }
    }

    // The machinery.

    pub fn time_of(&self, node: Node) -> Time {
        let Clock { boot, rate_percent, missed, stands_until } = self.clocks[&node];
        Time(boot + (self.now.max(stands_until).0 - missed) * rate_percent / 100)
    }

    fn true_time(&self, node: Node, time: Time) -> Time {
        let Clock { boot, rate_percent, .. } = self.clocks[&node];
        Time(time.0.saturating_sub(boot) * 100 / rate_percent)
    }

    fn schedule(&mut self, after_micros: u64, event: Event) {
        self.events_made += 1;
        self.events.insert((Time(self.now.0 + after_micros), self.events_made), event);
    }

    pub(super) fn send(&mut self, from: Node, messages: Vec<(Socket, Message)>) {
        for (Socket(to, mut campaign), message) in messages {
            if let Node::Primary(index) = from {
                campaign = self.primaries[index].campaign;
            }
            let packet = Packet { from, to, campaign, message };
            if self.hold.iter().any(|filter| filter(&packet)) {
                self.held.push(packet);
            } else if !self.lose.iter().any(|filter| filter(&packet))
                && !self.dice.random_bool(self.weather.loss)
            {
                if self.dice.random_bool(self.weather.duplication) {
                    self.launch(packet.clone());
                }
                self.launch(packet);
            }
        }
    }

    fn launch(&mut self, packet: Packet) {
        let straggles = self.dice.random_bool(self.weather.straggling);
        let spread =
            if straggles { 4 * LEASE.as_micros() as u64 } else { self.weather.jitter_micros };
        let delay = 100 + self.dice.random_range(0..=spread);
        self.schedule(delay, Event::Arrive(Box::new(packet)));
    }

    fn step(&mut self) {
        let ((time, _), event) = self.events.pop_first().expect("ticks never end");
        self.now = time;
        let node = match &event {
            Event::Arrive(packet) => packet.to,
            Event::Sync(member) => Node::from(*member),
            Event::Tick(node) => *node,
        };
        if let Some(until) = self.paused_until.get(&node).filter(|until| **until > time) {
            return self.schedule(until.0 - time.0, event);
        }
        match event {
            Event::Arrive(packet) => self.deliver(*packet),
            Event::Sync(member) => {
                self.is_syncing[member.0] = false;
                let now = self.time_of(node);
                self.safekeepers[member.0].sync(now, &self.checker);
                let outbox = std::mem::take(&mut self.safekeepers[member.0].outbox);
                self.send(node, outbox);
            }
            Event::Tick(node) => {
                self.schedule(TICK.as_micros() as u64, event);
                match node {
                    Node::Safekeeper(member) => self.begin_sync(member),
                    Node::Primary(index) => {
                        let now = self.time_of(node);
                        self.primaries[index].ask_archive(now, self.consumed);
                        self.run_primary(index);
                    }
                    Node::Analyst => self.run_analyst(),
                }
            }
        }
    }

    pub fn deliver(&mut self, packet: Packet) {
        if self.trace {
            println!("{:>9} {packet:?}", self.now.0);
        }
        let Packet { from, to, campaign, message } = packet;
        let now = self.time_of(to);
        match (from, to, message) {
            // It waits for no sync, and begins none.
            (_, Node::Safekeeper(member), Message::RollCall(term, number)) => {
                let Some(acceptor) = &self.safekeepers[member.0].acceptor else { return };
                let answer = Message::Present(term, number, acceptor.allegiance());
                self.send(to, vec![(Socket(from, campaign), answer)]);
            }
            (_, Node::Safekeeper(member), message) => {
                self.safekeepers[member.0].receive(
                    now,
                    Socket(from, campaign),
                    message,
                    &self.checker,
                );
                let outbox = std::mem::take(&mut self.safekeepers[member.0].outbox);
                self.send(to, outbox);
                self.begin_sync(member);
            }
            (_, Node::Primary(index), _) if campaign != self.primaries[index].campaign => {}
            (Node::Safekeeper(member), Node::Primary(index), Message::Reply(reply)) => {
                if let Some(leader) = self.primaries[index].receive(now, member, reply) {
                    self.checker.elected(self.now, leader);
                    self.primaries[index].append(&mut self.checker);
                }
                self.run_primary(index);
            }
            (Node::Safekeeper(member), Node::Analyst, Message::Reply(Reply::Report(report))) => {
                self.hear_report(member, report);
            }
            (Node::Safekeeper(member), Node::Analyst, Message::Present(term, number, answer)) => {
                answer.into_iter().for_each(|it| self.hear_present(member, term, number, it));
            }
            other => unreachable!("{other:?}"),
        }
    }

    fn begin_sync(&mut self, member: MemberId) {
        if !std::mem::replace(&mut self.is_syncing[member.0], true) {
            let duration = 100 + self.dice.random_range(0..=self.weather.sync_micros);
            self.schedule(duration, Event::Sync(member));
        }
    }

    pub(super) fn run_primary(&mut self, index: usize) {
        let node = Node::Primary(index);
        let now = self.time_of(node);
        let requests = self.primaries[index].requests(now, self.safekeepers.len());
        self.send(node, requests);
        let Primary { role: Role::Leader(leader), reads, .. } = &mut self.primaries[index] else {
            return;
        };
        for (_, newest) in reads.extract_if(.., |(round, _)| *round <= leader.answered_round()) {
            self.checker.answers_read(leader.term(), newest);
        }
        let Some(leader) = self.primaries[index].leader() else { return };
        let lease_until = self.true_time(node, leader.lease_until());
        self.checker.relies_on_lease(self.now, leader.term(), lease_until);
        if let Some(log) = self.checker.commits(leader.term(), leader.commit().unwrap_or(Lsn(0))) {
            let may_have_had = |it: &Safekeeper| it.disk.has_synced(log) || it.has_lost_a_disk;
            let roster = &self.primaries[index].counted_by;
            let is_durable = roster.has_majority(|voter| may_have_had(&self.safekeepers[voter.0]));
            assert!(is_durable, "a commit is not on a majority's disks");
        }
        if leader.is_deposed() {
            self.restart(node);
        }
    }
}
