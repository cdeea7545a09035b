//! A storm of faults drawn from a seed, and then calm, in which the cluster must recover.
//!
//! `TIDEMARK_SEED=n cargo test -p tidemark-quorum random` runs one seed and prints its story, and
//! `TIDEMARK_SEEDS=n` runs the first n in place of the usual number.

use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::packets::{Message, Node, Packet};
use super::primary::Primary;
use super::safekeeper::Disk;
use super::world::{Weather, World};
use super::{offset, whole_records};
use crate::{Absences, MemberId, Poll, Request};

pub const SEEDS: u64 = 10_000;
pub const CHANGING_SEEDS: u64 = 3_000;
pub const READING_SEEDS: u64 = 2_000;
pub const CALLING_SEEDS: u64 = 1_500;
const FORGETTING_SEEDS: u64 = 2_000;
pub const ROLLBACK_SEEDS: u64 = 3_000;
const REPLACING_SEEDS: u64 = 1_000;
const SPARES: usize = 3;
const STORM_STEPS: usize = 400;
const STEP: Duration = Duration::from_millis(30);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    CrashWhileWriting,
    CrashAll,
    Pause,
    Resign,
    /// Some members get heartbeats but no log, and each primary loses one member altogether.
    /// That leaves them with different tails.
    Starve,
    Partition,
    OneWayCut,
    Heal,
    ChangeWeather,
    Wipe,
    BackUp,
    RollBack,
    Trim,
}

const FAULTS: [Fault; 14] = {
    use Fault::*;
    [
        Crash,
        CrashWhileWriting,
        CrashAll,
        Pause,
        Resign,
        Starve,
        Partition,
        OneWayCut,
        Heal,
        ChangeWeather,
        Wipe,
        BackUp,
        RollBack,
        Trim,
    ]
};

struct Storm {
    world: World,
    backups: Vec<Option<Disk>>,
    changes_members: bool,
    /// If spares take the places of those who are away.
    absences: Option<Absences>,
    has_readers: bool,
    calls_rolls: bool,
    rolls_back_blindly: bool,
    /// The member may learn of it at any time, so no other disk is lost after that.
    has_written_off: bool,
}

pub fn run_seed(seed: u64, trace: bool) -> World {
    Storm::new(seed, 0, false, trace).run()
}

/// Besides, an operator keeps asking for other members, also in the middle of a change.
pub fn run_changing_seed(seed: u64, trace: bool) -> World {
    Storm::new(seed, SPARES, false, trace).run()
}

/// Besides, leaders are read from, while their clocks stand still and any others jump ahead.
pub fn run_reading_seed(seed: u64, trace: bool) -> World {
    Storm::new(seed, if seed % 4 < 2 { 0 } else { SPARES }, true, trace).run()
}

/// Besides, gateways call the roll for the last terms, beside bad clocks, changes of members, and disks that go back.
pub fn run_calling_seed(seed: u64, trace: bool) -> World {
    let storm = Storm::new(seed, if seed % 4 < 2 { 0 } else { SPARES }, true, trace);
    Storm { calls_rolls: true, rolls_back_blindly: seed.is_multiple_of(3), ..storm }.run()
}

/// Besides, a history keeps only one to three terms.
fn run_forgetting_seed(seed: u64, trace: bool) -> World {
    let mut storm = Storm::new(seed, if seed % 4 < 2 { 0 } else { SPARES }, false, trace);
    storm.world.limits.terms_kept = 1 + seed as usize % 3;
    storm.run()
}

/// Besides, machines reboot, and the disks of a minority go back whoever is there to tell.
pub fn run_rollback_seed(seed: u64, trace: bool) -> World {
    let spares = if seed % 8 < 6 { 0 } else { SPARES };
    Storm { rolls_back_blindly: true, ..Storm::new(seed, spares, seed.is_multiple_of(3), trace) }
        .run()
}

/// In place of an operator, spares replace members at the shortest absence, also beside disks that go back.
fn run_replacing_seed(seed: u64, trace: bool) -> World {
    let (absences, rolls_back_blindly) = (Some(Absences::new(STEP * 5)), seed % 4 < 2);
    let storm = Storm::new(seed, SPARES, false, trace);
    Storm { absences, rolls_back_blindly, changes_members: false, ..storm }.run()
}

impl Storm {
    /// Even seeds begin with three members, and odd ones with five.
    fn new(seed: u64, spares: usize, has_readers: bool, trace: bool) -> Storm {
        let size = if seed.is_multiple_of(2) { 3 } else { 5 };
        let (world, backups) = (World::with_spares(size, spares, seed), vec![None; size + spares]);
        let changes_members = spares > 0;
        let mut storm = Storm {
            world,
            backups,
            changes_members,
            absences: None,
            has_readers,
            calls_rolls: false,
            rolls_back_blindly: false,
            has_written_off: false,
        };
        storm.world.trace = trace;
        for node in storm.world.nodes() {
            let rate_percent = storm.world.dice.random_range(96..=104);
            storm.world.set_clock_rate(node, rate_percent);
        }
        storm
    }

    fn run(mut self) -> World {
        self.rage();
        self.recover();
        self.world
    }

    fn rage(&mut self) {
        // Each seed has faults of its own, because with all of them at once little else happens.
        let dice = &mut self.world.dice;
        let mut faults = vec![Fault::Heal, Fault::ChangeWeather, Fault::Resign];
        faults.extend(FAULTS.iter().filter(|_| dice.random_bool(0.5)));
        let (fault_rate, revival_rate) =
            (dice.random_range(0.03..0.4), dice.random_range(0.02..0.3));
        self.inflict(Fault::ChangeWeather);
        for _ in 0..STORM_STEPS * if self.rolls_back_blindly { 2 } else { 1 } {
            for node in self.world.nodes() {
                if self.world.dice.random_bool(revival_rate) {
                    self.world.start(node);
                }
                while self.world.has_won(node) && self.world.dice.random_bool(0.3) {
                    self.world.append(node);
                }
            }
            if self.world.dice.random_bool(0.05) {
                self.world.ask_for_latest_position();
                let member = self.any_safekeeper();
                self.world.safekeeper(member).disk.sync_notes();
            }
            if self.changes_members && self.world.dice.random_bool(0.1) {
                let mut members: Vec<_> = self.world.machines().map(Node::from).collect();
                members.shuffle(&mut self.world.dice);
                members.truncate(self.world.dice.random_range(3..=5));
                self.world.wish_for(&members);
            }
            if let Some(absences) = &mut self.absences {
                self.world.replace_absent(absences, |_| true);
            }
            if self.has_readers {
                self.read_beside_bad_clocks();
            }
            if self.rolls_back_blindly {
                self.reboot_or_roll_back();
            }
            if self.world.dice.random_bool(fault_rate) {
                let fault = *faults.choose(&mut self.world.dice).unwrap();
                self.inflict(fault);
            }
            let step = STEP.mul_f64(self.world.dice.random_range(0.0..2.0));
            self.world.run_for(step);
        }
    }

    fn read_beside_bad_clocks(&mut self) {
        let (node, world) = (self.any_node(), &mut self.world);
        let duration = Duration::from_millis(world.dice.random_range(0..3000));
        match (node, world.dice.random_bool(0.1)) {
            (Node::Primary(_), true) => world.freeze(node, duration),
            (_, true) => world.advance_clock(node, duration),
            (_, false) => {}
        }
        if self.calls_rolls {
            return world.checker.last_terms(3).into_iter().for_each(|term| world.read_early(term));
        }
        for primary in (0..world.primaries.len()).map(Node::Primary) {
            if world.is_running(primary) {
                world.read(primary);
            }
        }
    }

    fn reboot_or_roll_back(&mut self) {
        let safekeeper = self.any_safekeeper();
        let Node::Safekeeper(member) = safekeeper else { unreachable!() };
        let (may_lose_disk, world) = (self.majority_remembers_without(member), &mut self.world);
        let draw = world.dice.random_range(0..600);
        if world.trace && draw < 25 {
            println!("{:>9} draw {draw} at {member:?}", world.now.0);
        }
        match draw {
            0 => world.machines().for_each(|member| world.cut_power(member.into())),
            1..3 => world.cut_power(safekeeper),
            3 if may_lose_disk && world.dice.random_bool(0.2) => {
                world.write_off(safekeeper);
                self.has_written_off = true;
            }
            4..7 if may_lose_disk && let Some(backup) = self.backups[member.0].clone() => {
                self.roll_back_blindly(safekeeper, backup);
            }
            7..25 if may_lose_disk && world.nodes().iter().any(|node| world.has_won(*node)) => {
                self.lose_last_writes(safekeeper);
            }
            25..50 => self.backups[member.0] = Some(world.safekeeper(safekeeper).disk.clone()),
            _ => {}
        }
    }

    /// By chance alone, a disk seldom loses just what few others have, or have heard of.
    fn lose_last_writes(&mut self, safekeeper: Node) {
        let world = &mut self.world;
        let backup = world.safekeeper(safekeeper).disk.clone();
        let mut laggards = Vec::from_iter(world.machines().map(Node::from));
        laggards.retain(|it| *it != safekeeper && world.dice.random());
        world.lose(move |packet| laggards.contains(&packet.to));
        (0..world.primaries.len()).for_each(|index| _ = world.append(Node::Primary(index)));
        // Now and then long enough for an election.
        let millis = *[20, 100, 300, 2000].choose(&mut world.dice).unwrap();
        world.run_for(Duration::from_millis(millis));
        let Node::Safekeeper(member) = safekeeper else { unreachable!() };
        if self.majority_remembers_without(member) {
            self.roll_back_blindly(safekeeper, backup);
        }
    }

    /// Those who could tell are often lost at the same moment, and some stay cut off.
    fn roll_back_blindly(&mut self, safekeeper: Node, backup: Disk) {
        let world = &mut self.world;
        world.heal();
        for node in world.nodes() {
            match world.dice.random_range(0..3) {
                0 => world.crash(node),
                1 if node != safekeeper => world.cut(node, &world.nodes()),
                _ => {}
            }
        }
        if world.dice.random() {
            world.cut_power(safekeeper);
        }
        world.swap_disk(safekeeper, backup);
    }

    fn recover(&mut self) {
        let world = &mut self.world;
        world.heal();
        world.weather = Weather::default();
        for node in world.nodes() {
            world.start(node);
        }
        world.safekeepers.iter_mut().for_each(|safekeeper| safekeeper.writes_left = None);
        let mut appended = Vec::new();
        world.run_until("a new record is committed", |world| {
            world.run_for(STEP);
            empty_a_stranded_member(world);
            for primary in (0..world.primaries.len()).map(Node::Primary) {
                appended.extend(world.append(primary));
            }
            appended.iter().any(|record| world.checker.is_committed(*record))
        });
        world.ask_for_latest_position();
        world.run_until("all members are level", |world| {
            empty_a_stranded_member(world);
            world.is_level() && world.has_answer()
        });
    }

    fn any_safekeeper(&mut self) -> Node {
        MemberId(self.world.dice.random_range(0..self.world.safekeepers.len())).into()
    }

    /// A leader as often as any other node, since that is where the trouble is.
    fn any_node(&mut self) -> Node {
        let nodes = self.world.nodes();
        let leader = nodes.iter().copied().find(|node| self.world.has_won(*node));
        let other = *nodes.choose(&mut self.world.dice).unwrap();
        leader.filter(|_| self.world.dice.random_bool(0.4)).unwrap_or(other)
    }

    fn inflict(&mut self, fault: Fault) {
        let (node, safekeeper) = (self.any_node(), self.any_safekeeper());
        let Node::Safekeeper(member) = safekeeper else { unreachable!() };
        let may_lose_disk = self.majority_remembers_without(member);
        let world = &mut self.world;
        if world.trace {
            println!("{:>9} {fault:?} at {node:?} or {member:?}", world.now.0);
        }
        match fault {
            Fault::Crash => world.crash(node),
            Fault::CrashWhileWriting => {
                world.safekeeper(safekeeper).writes_left = Some(world.dice.random_range(0..4));
            }
            Fault::CrashAll => world.nodes().into_iter().for_each(|node| world.crash(node)),
            Fault::Pause => {
                let duration = Duration::from_millis(world.dice.random_range(0..2500));
                world.pause(node, duration);
            }
            Fault::Resign => {
                (0..world.primaries.len()).for_each(|index| world.resign(Node::Primary(index)));
            }
            Fault::Starve => {
                world.heal();
                let mut starved = world.nodes();
                starved.retain(|_| world.dice.random_bool(0.6));
                let deaf = (0..world.primaries.len())
                    .map(|_| world.dice.random_range(0..world.safekeepers.len()));
                let deaf: Vec<_> = deaf.map(|member| Node::from(MemberId(member))).collect();
                world.lose(move |packet| match packet.from {
                    Node::Primary(index) if packet.to == deaf[index] => true,
                    _ => packet.carries_log() && starved.contains(&packet.to),
                });
            }
            Fault::Partition => {
                world.heal();
                let mut side = world.nodes();
                side.retain(|_| world.dice.random_bool(0.5));
                world.lose(move |packet| side.contains(&packet.from) != side.contains(&packet.to));
            }
            Fault::OneWayCut => {
                let ends =
                    if world.dice.random() { (node, safekeeper) } else { (safekeeper, node) };
                world.lose(move |packet| (packet.from, packet.to) == ends);
            }
            Fault::Heal => world.heal(),
            Fault::ChangeWeather => {
                let dice = &mut world.dice;
                world.weather = Weather {
                    loss: *[0.0, 0.0, 0.02, 0.3].choose(dice).unwrap(),
                    duplication: *[0.0, 0.1].choose(dice).unwrap(),
                    straggling: *[0.0, 0.02, 0.2].choose(dice).unwrap(),
                    jitter_micros: *[500, 20_000, 200_000].choose(dice).unwrap(),
                    sync_micros: *[200, 10_000, 100_000].choose(dice).unwrap(),
                };
            }
            Fault::Wipe if may_lose_disk => world.wipe(safekeeper),
            Fault::BackUp => {
                self.backups[member.0] = Some(world.safekeeper(safekeeper).disk.clone())
            }
            Fault::RollBack if may_lose_disk => self.roll_back_before_a_witness(member),
            Fault::Trim => {
                let Some(acceptor) = &world.safekeepers[member.0].acceptor else { return };
                let archived = acceptor.history().tip(acceptor.commit());
                world.consumed = world.consumed.max(archived);
                world.safekeeper(safekeeper).disk.trim(whole_records(offset(archived.end)));
            }
            Fault::Wipe | Fault::RollBack => {}
        }
    }

    /// Nothing is promised if a majority loses its disks.
    fn majority_remembers_without(&self, member: MemberId) -> bool {
        if self.has_written_off {
            return false;
        }
        let safekeepers = &self.world.safekeepers;
        let remembers = |other: MemberId| {
            let it = &safekeepers[other.0];
            other != member && !it.disk.saved.rejoining && !it.has_gone_back
        };
        if !self.changes_members {
            return self.world.roster().has_majority(remembers);
        }
        // Any three may soon be the voters.
        safekeepers.iter().all(|it| it.id == member || !it.has_lost_a_disk || remembers(it.id))
    }

    /// A rollback that a peer tells the member of. [`Storm::reboot_or_roll_back`] has the others.
    fn roll_back_before_a_witness(&mut self, member: MemberId) {
        let Some(backup) = &self.backups[member.0] else { return };
        let testimony = self.world.safekeepers.iter().find_map(|peer| {
            let known = peer.acceptor.as_ref()?.known();
            let is_witness = peer.id != member && known.marks.of(member) > backup.mark_at_most();
            is_witness.then(|| Packet {
                from: peer.id.into(),
                to: member.into(),
                campaign: 0,
                message: Message::Request(Request::Poll(Poll { token: 0, known: known.clone() })),
            })
        });
        if let Some(testimony) = testimony {
            self.world.swap_disk(member.into(), backup.clone());
            self.world.deliver(testimony);
        }
    }
}

/// As its warning tells the operator to: if the others are well.
fn empty_a_stranded_member(world: &mut World) {
    let Some(leader) =
        world.primaries.iter().filter_map(Primary::leader).max_by_key(|it| it.term())
    else {
        return;
    };
    let saved = |member: MemberId| &world.safekeepers[member.0].disk.saved;
    let stranded = world.machines().find(|&member| {
        saved(member).history.leader_term() < leader.term()
            && saved(member).history.shared_with(leader.history(), leader.inherited()).is_none()
            && world.roster().has_majority(|other| other != member && !saved(other).rejoining)
    });
    if let Some(member) = stranded {
        assert!(world.limits.terms_kept < usize::MAX, "whole histories can always be compared");
        world.wipe(member.into());
    }
}

fn number_from_environment(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().expect("it is a number"))
}

#[test]
fn every_seed_keeps_one_history_and_recovers() {
    run_seeds(SEEDS, run_seed);
}

#[test]
fn every_seed_keeps_one_history_while_the_members_change() {
    let changes = run_seeds(CHANGING_SEEDS, run_changing_seed);
    assert!(changes > 5, "the storms leave nothing to check");
}

#[test]
fn no_seed_answers_a_stale_read_whatever_the_clocks_do() {
    run_seeds(READING_SEEDS, run_reading_seed);
    let reads: u64 = (0..20).map(|seed| run_reading_seed(seed, false).checker.reads_answered).sum();
    assert!(reads > 200, "the storms leave nothing to check");
}

#[test]
fn no_roll_call_lets_a_stale_read_out() {
    run_seeds(CALLING_SEEDS, run_calling_seed);
    let reads: u64 = (0..20).map(|seed| run_calling_seed(seed, false).checker.reads_answered).sum();
    assert!(reads > 200, "the storms leave nothing to check");
}

#[test]
fn every_seed_keeps_one_history_while_old_terms_are_forgotten() {
    run_seeds(FORGETTING_SEEDS, run_forgetting_seed);
}

#[test]
fn every_seed_keeps_one_history_while_disks_go_back_and_machines_reboot() {
    run_seeds(ROLLBACK_SEEDS, run_rollback_seed);
}

#[test]
fn every_seed_keeps_one_history_while_spares_replace_members() {
    let changes = run_seeds(REPLACING_SEEDS, run_replacing_seed);
    assert!(changes > 1, "the storms leave nothing to check");
}

/// Gives the mean number of rosters in a storm.
fn run_seeds(usual_count: u64, run_seed: fn(u64, bool) -> World) -> u64 {
    if let Some(seed) = number_from_environment("TIDEMARK_SEED") {
        return run_seed(seed, true).roster().edition().number;
    }
    let seeds = number_from_environment("TIDEMARK_SEEDS").unwrap_or(usual_count);
    let [next, terms, bytes, rosters] = [const { AtomicU64::new(0) }; 4];
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds
        {
            let Ok(world) = catch_unwind(|| run_seed(seed, false)) else {
                next.store(seeds, Ordering::Relaxed);
                panic!("run it again with TIDEMARK_SEED={seed}");
            };
            rosters.fetch_add(world.roster().edition().number, Ordering::Relaxed);
            terms.fetch_add(world.checker.terms_won() as u64, Ordering::Relaxed);
            bytes.fetch_add(world.checker.committed.len() as u64, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(work);
        }
    });
    let (terms, records) = (terms.into_inner(), bytes.into_inner() / super::RECORD_BYTES as u64);
    let rosters = rosters.into_inner();
    println!("{seeds} seeds, {terms} terms won, {rosters} rosters, {records} records committed");
    assert!(terms > 2 * seeds && records > 20 * seeds, "the storms leave nothing to check");
    rosters / seeds
}

#[test]
fn a_seed_always_tells_the_same_story() {
    for seed in 0..20 {
        let [first, second] = [(); 2].map(|()| run_seed(seed, false));
        assert_eq!((first.now, first.checker.committed), (second.now, second.checker.committed));
    }
}
