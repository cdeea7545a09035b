//! Changes of members, and the failures in the middle of them, scripted by hand.

use std::time::Duration;

use super::LEASE;
use super::packets::{Message, Node};
use super::scenarios::*;
use super::world::World;
use crate::{Absences, Duty, MemberId, Reply, Standing};

pub const D: Node = Node::Safekeeper(MemberId(3));
pub const E: Node = Node::Safekeeper(MemberId(4));
pub const F: Node = Node::Safekeeper(MemberId(5));

impl World {
    /// P1 leads the first `founders` of six safekeepers.
    pub fn with_founders(founders: usize) -> World {
        let mut world = World::with_spares(founders, 6 - founders, 0);
        world.elect(P1);
        world.commit(P1);
        world.settle();
        world
    }

    fn duty(&mut self, node: Node) -> Option<Duty> {
        let member = self.safekeeper(node).id;
        self.roster().duty(member)
    }

    fn voters(&self) -> Vec<Node> {
        let mut voters: Vec<_> = self.roster().voters().map(Node::from).collect();
        voters.sort();
        voters
    }

    pub fn change_to(&mut self, members: &[Node]) {
        self.wish_for(members);
        self.run_until("the change is done", |world| {
            world.voters() == members && world.roster().is_settled()
        });
    }

    /// Begins a change that stands still until F, which it waits for, is left out of the wish.
    fn stall_on_f(&mut self, members: &[Node]) {
        self.crash(F);
        self.wish_for(&[members, &[F]].concat());
        self.run_for(LEASE);
    }

    /// Begins a change. The joiners catch up, but until the next `heal` no leader hears that.
    fn stall_before_first_step(&mut self, members: &[Node], joiners: &'static [Node]) {
        self.hide_readiness(joiners);
        self.wish_for(members);
        self.run_for(LEASE * 2);
        assert!(joiners.iter().all(|joiner| self.standing(*joiner) == Some(Standing::Voting)));
    }

    fn hide_readiness(&mut self, joiners: &'static [Node]) {
        self.lose(|packet| {
            let counts = matches!(packet.message, Message::Reply(Reply::Ack(ack)) if ack.counts);
            counts && joiners.contains(&packet.from)
        });
    }

    /// Nothing passes between these nodes and any other.
    pub fn isolate(&mut self, side: &'static [Node]) {
        self.lose(|packet| side.contains(&packet.from) != side.contains(&packet.to));
    }

    fn starve(&mut self, members: &'static [Node]) {
        self.lose(|packet| packet.carries_log() && members.contains(&packet.to));
    }
}

#[test]
fn dead_member_is_replaced_without_an_election() {
    let mut world = World::with_founders(3);
    world.crash(C);
    let acknowledged = world.commit(P1);
    world.change_to(&[A, B, D]);
    world.crash(A);
    world.commit(P1);
    assert!(world.has(D, acknowledged) && world.checker.terms_won() == 1);
}

#[test]
fn three_grow_to_five_and_shrink_to_one() {
    let mut world = World::with_founders(3);
    world.change_to(&[A, B, C, D, E]);
    [A, B].into_iter().for_each(|member| world.crash(member));
    world.commit(P1);
    world.change_to(&[E]);
    [C, D, P1].into_iter().for_each(|node| world.crash(node));
    world.elect(P2);
    world.commit(P2);
}

#[test]
fn next_leader_finishes_the_change() {
    let mut world = World::with_founders(3);
    world.wish_for(&[D, E, F]);
    world.run_until("one has joined", |world| world.voters().len() == 4);
    world.run_for(LEASE / 1000);
    world.crash(P1);
    world.elect(P2);
    world.settle();
    assert_eq!(world.voters(), [D, E, F]);
}

#[test]
fn joiner_that_never_comes_holds_up_nothing() {
    let mut world = World::with_founders(3);
    world.stall_on_f(&[A, B]);
    world.crash(A);
    world.commit(P1);
    assert_eq!(world.duty(C), Some(Duty::Leaving));
    world.change_to(&[A, B, C]);
}

#[test]
fn last_live_majority_is_not_removed() {
    let mut world = World::with_founders(3);
    world.crash(C);
    world.run_for(LEASE);
    world.wish_for(&[B, C]);
    world.run_for(LEASE * 3);
    world.commit(P1);
    assert_eq!(world.voters(), [A, B, C]);
}

#[test]
fn wiped_member_does_not_count_during_a_change() {
    let mut world = World::with_founders(3);
    world.stall_on_f(&[A, B, C, D]);
    world.cut(P1, &[A]);
    world.wipe(A);
    world.crash(B);
    let waiting = world.append(P1).unwrap();
    world.heal();
    world.run_for(LEASE * 3);
    assert!(!world.checker.is_committed(waiting));
    assert_eq!(world.standing(A), Some(Standing::Rejoining));
    world.start(B);
    world.start(F);
    world.settle();
}

/// A and B hear nothing of their removal, and are all that a candidate reaches.
#[test]
pub fn removed_members_miss_the_change() {
    let mut world = World::with_founders(3);
    world.stall_before_first_step(&[C, D, E], &[D, E]);
    world.heal();
    world.isolate(&[A, B, P2]);
    world.elect(P2);
    world.commit(P2);

    world.heal();
    world.settle();
    assert_eq!(world.voters(), [C, D, E]);
}

/// Long after their removal, they are all that a candidate and an analyst reach.
#[test]
fn removed_members_return() {
    let mut world = World::with_founders(3);
    world.crash(A);
    world.change_to(&[D, E, F]);
    world.commit(P1);
    world.isolate(&[A, B, C, P2, Node::Analyst]);
    world.start(A);
    world.wipe(B);
    world.ask_for_latest_position();
    world.assert_cannot_win(P2);
    assert!(!world.has_answer());
}

#[test]
pub fn joiners_lack_the_last_commit() {
    let mut world = World::with_founders(3);
    world.stall_before_first_step(&[C, D, E], &[D, E]);
    world.starve(&[C, D, E]);
    let acknowledged = world.commit(P1);
    world.heal();
    world.starve(&[C, D, E]);
    world.run_for(LEASE);
    world.crash(P1);
    world.isolate(&[A, B]);
    world.assert_cannot_win(P2);

    world.heal();
    world.settle();
    assert!(world.has(E, acknowledged));
}

/// The analyst hears from D and E while they lag, and of their promotion from C, which still does.
#[test]
pub fn reports_from_before_a_change() {
    let mut world = World::with_founders(3);
    world.stall_before_first_step(&[C, D, E], &[D, E]);
    world.starve(&[C, D, E]);
    world.commit(P1);
    world.cut(Node::Analyst, &[A, B, C]);
    world.ask_for_latest_position();
    world.run_for(LEASE / 10);

    world.heal();
    world.starve(&[C]);
    world.isolate(&[Node::Analyst]);
    world.run_until("the change is done", |world| world.voters() == [C, D, E]);
    world.run_for(LEASE / 10);
    world.heal();
    world.starve(&[C]);
    world.cut(Node::Analyst, &[A, B, D, E]);
    world.run_for(LEASE);
    assert!(!world.has_answer());
}

/// Raft's bug of 2015: one leader adds E and the next adds F, and their majorities do not overlap.
#[test]
pub fn two_leaders_leave_different_steps() {
    let mut world = World::with_founders(4);
    world.stall_before_first_step(&[A, B, C, D, E, F], &[E, F]);
    world.heal();
    world.isolate(&[P1, E]);
    world.run_for(LEASE / 5);
    assert_eq!(world.voters(), [A, B, C, D, E]);
    world.crash(P1);

    world.hide_readiness(&[F]);
    world.elect(P2);
    world.commit(P2);
    world.run_for(LEASE / 5);
    world.heal();
    world.isolate(&[P2, C, D, F]);
    world.isolate(&[E]);
    world.run_for(LEASE / 5);
    let acknowledged = world.commit(P2);
    world.crash(P2);

    world.heal();
    world.isolate(&[C, D, F]);
    world.assert_cannot_win(P3);
    world.heal();
    world.settle();
    assert!(world.has(E, acknowledged));
}

/// Looks as a primary does, with a patience of five leases, until `length` has passed.
fn watch_for_absences(world: &mut World, length: Duration, is_seen: impl Fn(Node) -> bool) {
    let (mut absences, end) = (Absences::new(LEASE * 5), world.now + length);
    while world.now < end {
        world.run_for(LEASE / 4);
        world.replace_absent(&mut absences, &is_seen);
    }
}

#[test]
fn spare_replaces_a_member_that_stays_away_and_then_outlasts_a_reboot() {
    let mut world = World::with_founders(3);
    world.crash(C);
    let acknowledged = world.commit(P1);
    watch_for_absences(&mut world, LEASE * 4, |_| true);
    assert!(world.voters() == [A, B, C] && world.roster().is_settled());
    world.crash(D);
    watch_for_absences(&mut world, LEASE * 20, |_| true);
    assert_eq!(world.voters(), [A, B, E]);
    world.cut_power(A);
    world.start(A);
    world.commit(P1);
    assert!(world.has(E, acknowledged));
}

#[test]
fn spare_that_answers_and_gets_no_log_gives_way_to_the_next() {
    let mut world = World::with_founders(3);
    world.crash(C);
    let acknowledged = world.commit(P1);
    world.starve(&[D]);
    world.lose(|packet| packet.to == D && matches!(packet.message, Message::Fetched(_)));
    watch_for_absences(&mut world, LEASE * 30, |_| true);
    assert_eq!(world.voters(), [A, B, E]);
    assert!(world.has(E, acknowledged));
}

#[test]
fn watcher_that_is_cut_off_itself_replaces_nobody() {
    let mut world = World::with_founders(3);
    watch_for_absences(&mut world, LEASE * 20, |node| ![B, C].contains(&node));
    assert!(world.voters() == [A, B, C] && world.roster().is_settled());
}

/// A and C acknowledge a commit that B lacks. C is lost for good, and A's disk goes back.
#[test]
fn spare_does_not_vouch_for_a_disk_that_has_gone_back() {
    let mut world = World::with_founders(3);
    let backup = world.safekeeper(A).disk.clone();
    world.cut(B, &world.nodes());
    let acknowledged = world.commit(P1);
    [C, P1].into_iter().for_each(|node| world.crash(node));
    world.cut_power(A);
    world.swap_disk(A, backup);
    world.heal();
    world.start(P2);
    watch_for_absences(&mut world, LEASE * 20, |_| true);
    assert!(!world.has_won(P2) && world.duty(D).is_none());
    world.start(C);
    world.elect(P2);
    world.commit(P2);
    world.settle();
    assert!(world.has(B, acknowledged));
}
