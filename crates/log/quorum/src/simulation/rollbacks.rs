//! Disks that go back while no node that could tell is there, and machines that reboot, scripted by hand.

use base::Term;

use super::packets::Node;
use super::primary::Role;
use super::safekeeper::Disk;
use super::scenarios::*;
use super::world::World;
use super::{LEASE, Record};
use crate::{MemberId, Obstacle, Standing};

impl World {
    /// A and C acknowledge a record while B is away, and then all stop. Gives A's disk from before.
    fn after_a_commit_without_b() -> (World, Disk, Record) {
        let mut world = World::led_by_p1();
        let backup = world.safekeeper(A).disk.clone();
        world.crash(B);
        // Or C would remember how far A has come.
        world.cut(A, &[C]);
        let acknowledged = world.commit(P1);
        [P1, A, C].into_iter().for_each(|node| world.crash(node));
        world.heal();
        (world, backup, acknowledged)
    }

    fn assert_waits_for_c(&mut self, acknowledged: Record) {
        self.assert_cannot_win(P2);
        self.ask_for_latest_position();
        self.run_for(LEASE);
        assert!(!self.has_answer());
        assert_eq!(self.obstacle(P2), Some(Obstacle::Unheard(vec![MemberId(2)])));

        self.heal();
        self.start(C);
        self.settle();
        assert!(self.has(A, acknowledged) && self.has(B, acknowledged));
        self.run_until("the analyst has an answer", |world| world.has_answer());
    }

    fn obstacle(&self, node: Node) -> Option<Obstacle> {
        let Node::Primary(index) = node else { panic!("{node:?} is no primary") };
        let Role::Candidate(candidate) = &self.primaries[index].role else { return None };
        candidate.obstacle(self.time_of(node))
    }

    fn reboot(&mut self, members: &[Node]) {
        members.iter().for_each(|member| self.cut_power(*member));
        members.iter().for_each(|member| self.start(*member));
    }

    /// A and C elect P2 behind the backs of P1 and B. Then P2 and C stop, and A forgets its vote.
    pub fn beside_a_deposed_leader() -> World {
        let mut world = World::led_by_p1();
        let backup = world.safekeeper(A).disk.clone();
        world.cut(P1, &[A, C]);
        world.cut(B, &[A, C, P2]);
        world.lose(|packet| packet.from == P2 && asks_to_follow(packet));
        world.elect(P2);
        world.crash(P2);
        world.crash(C);
        world.swap_disk(A, backup);
        world.heal();
        world
    }

    fn assert_p1_commits_nothing(&mut self) {
        let stale = self.append(P1).expect("it thinks that it leads");
        self.read(P1);
        self.run_for(LEASE * 3);
        assert!(!self.checker.is_committed(stale));
        self.start(C);
        self.run_until("another term is won", |world| world.checker.terms_won() == 3);
        self.settle();
    }
}

#[test]
pub fn old_disk_beside_a_laggard_after_a_reboot() {
    let (mut world, backup, acknowledged) = World::after_a_commit_without_b();
    world.cut_power(A);
    world.swap_disk(A, backup);
    world.start(B);
    world.assert_waits_for_c(acknowledged);
}

/// The second start must not take the disk for the one that the first left.
#[test]
pub fn last_write_is_lost_with_no_reboot() {
    let (mut world, backup, acknowledged) = World::after_a_commit_without_b();
    world.swap_disk(A, backup);
    world.run_for(LEASE / 10);
    world.restart(A);
    world.start(B);
    world.assert_waits_for_c(acknowledged);
}

#[test]
fn old_disk_beside_a_laggard_that_was_only_cut_off() {
    let mut world = World::led_by_p1();
    let backup = world.safekeeper(A).disk.clone();
    world.cut(B, &[A, C, P1]);
    let acknowledged = world.commit(P1);
    world.crash(P1);
    world.crash(C);
    world.swap_disk(A, backup);
    world.heal();
    world.assert_waits_for_c(acknowledged);
}

/// All three are up and hear each other, but C's vote is late.
#[test]
pub fn old_disk_votes_before_the_member_that_has_the_commit() {
    let (mut world, backup, acknowledged) = World::after_a_commit_without_b();
    world.swap_disk(A, backup);
    world.start(B);
    world.start(C);
    world.cut(C, &[P2, Node::Analyst]);
    world.run_for(LEASE);
    assert_eq!(world.standing(A), Some(Standing::Voting));
    world.assert_waits_for_c(acknowledged);
}

#[test]
pub fn old_disk_beside_a_damaged_one() {
    let (mut world, backup, acknowledged) = World::after_a_commit_without_b();
    world.swap_disk(A, backup);
    world.start(B);
    world.start(C);
    let set_damaged =
        |world: &mut World, is| world.safekeeper(C).acceptor.as_mut().unwrap().set_damaged(is);
    set_damaged(&mut world, true);
    world.assert_cannot_win(P2);
    set_damaged(&mut world, false);
    world.settle();
    assert!(world.has(A, acknowledged));
}

#[test]
pub fn vote_is_lost_with_no_reboot() {
    World::beside_a_deposed_leader().assert_p1_commits_nothing();
}

#[test]
pub fn deposed_leader_meets_an_old_disk() {
    let mut world = World::beside_a_deposed_leader();
    world.reboot(&[A]);
    world.assert_p1_commits_nothing();
}

/// A snapshot of a running machine has an imprint that fits its disk. Only a peer can tell.
#[test]
pub fn machine_goes_back_with_its_memory() {
    let mut world = World::led_by_p1();
    let (disk, imprint) = (world.safekeeper(A).disk.clone(), world.safekeeper(A).imprint);
    world.cut(P1, &[B]);
    let acknowledged = world.commit(P1);
    world.run_for(LEASE / 5);
    [P1, A, C].into_iter().for_each(|node| world.crash(node));
    world.safekeeper(A).imprint = imprint;
    world.swap_disk(A, disk);
    world.assert_cannot_win(P2);

    world.start(C);
    world.settle();
    assert!(world.has(A, acknowledged));
}

#[test]
pub fn all_disks_go_back() {
    let mut world = World::led_by_p1();
    let backups = [A, B, C].map(|member| (member, world.safekeeper(member).disk.clone()));
    world.commit(P1);
    let leader = world.primaries[0].leader().unwrap();
    world.consumed = leader.history().tip(leader.commit().unwrap());
    [P1, A, B, C].into_iter().for_each(|node| world.crash(node));
    world.run_for(LEASE);
    backups.into_iter().for_each(|(member, disk)| world.swap_disk(member, disk));
    world.assert_cannot_win(P2);
    assert_eq!(world.obstacle(P2), Some(Obstacle::MissingLog(world.consumed.end)));
}

#[test]
fn processes_that_were_killed_need_only_a_majority() {
    let mut world = World::led_by_p1();
    [P1, A, B, C].into_iter().for_each(|node| world.crash(node));
    world.start(A);
    world.start(B);
    world.elect(P2);
    world.commit(P2);
}

#[test]
fn one_reboot_after_another_needs_no_election() {
    let mut world = World::led_by_p1();
    for member in [A, B, C] {
        world.reboot(&[member]);
        world.commit(P1);
        world.settle();
    }
    world.crash(A);
    world.commit(P1);
    assert_eq!(world.checker.terms_won(), 1);
}

#[test]
fn every_machine_reboots_and_one_has_an_empty_disk() {
    let mut world = World::led_by_p1();
    let acknowledged = world.commit(P1);
    world.crash(P1);
    world.reboot(&[A, B, C]);
    world.wipe(C);
    world.elect(P2);
    world.settle();
    assert!(world.has(C, acknowledged));
}

#[test]
fn the_only_member_reboots() {
    let mut world = World::new(1, 0);
    world.elect(P1);
    world.commit(P1);
    world.crash(P1);
    world.reboot(&[A]);
    world.elect(P2);
    world.commit(P2);
}

#[test]
fn operator_goes_on_without_a_member() {
    let (mut world, _, acknowledged) = World::after_a_commit_without_b();
    world.reboot(&[A, B]);
    world.assert_cannot_win(P2);
    world.write_off(C);
    world.elect(P2);
    world.commit(P2);
    assert!(world.has(B, acknowledged));

    world.start(C);
    world.run_until("it knows", |world| world.standing(C) == Some(Standing::Rejoining));
    world.settle();
    world.crash(A);
    world.commit(P2);
}

#[test]
pub fn member_that_is_written_off_knows_a_later_term() {
    let mut world = World::beside_a_deposed_leader();
    world.crash(P1);
    world.write_off(C);
    world.elect(P3);
    world.commit(P3);
    assert!(world.promised(A) > Some(Term(2)));
    world.start(C);
    world.settle();
}

/// By the roster on its old disk, A alone is every voter.
#[test]
pub fn disk_from_before_the_cluster_grew() {
    let mut world = World::with_spares(1, 2, 0);
    world.elect(P1);
    world.commit(P1);
    let backup = world.safekeeper(A).disk.clone();
    world.wish_for(&[A, B, C]);
    world.run_until("they vote", |world| world.roster().voters().count() == 3);
    let acknowledged = world.commit(P1);
    world.settle();
    [P1, B, C].into_iter().for_each(|node| world.crash(node));
    world.run_for(LEASE);
    world.swap_disk(A, backup);
    world.run_for(LEASE / 10);
    world.restart(A);
    world.assert_cannot_win(P2);

    world.start(B);
    world.start(C);
    world.settle();
    assert!(world.has(A, acknowledged));
}
