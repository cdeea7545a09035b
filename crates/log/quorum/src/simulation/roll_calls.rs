//! Gateways that call the roll for a term which may be over, scripted by hand.

use base::Term;

use super::LEASE;
use super::changes::{D, E, F};
use super::packets::{Message, Node};
use super::scenarios::*;
use super::world::World;

const GATEWAY: Node = Node::Analyst;

impl World {
    /// Whether a read of the first term is let out.
    fn reads_early(&mut self) -> bool {
        let before = self.checker.reads_answered;
        self.read_early(Term(1));
        self.run_for(LEASE / 1000);
        self.checker.reads_answered > before
    }
}

#[test]
fn roll_call_waits_for_no_disk_and_no_leader() {
    let mut world = World::led_by_p1();
    world.weather.sync_micros = LEASE.as_micros() as u64;
    world.append(P1);
    [P1, C].into_iter().for_each(|node| world.crash(node));
    assert!(world.reads_early());
    world.crash(B);
    assert!(!world.reads_early());
}

#[test]
fn roll_calls_go_on_with_other_members() {
    let mut world = World::with_founders(3);
    assert!(world.reads_early());
    world.change_to(&[D, E, F]);
    world.settle();
    [A, B, C].into_iter().for_each(|node| world.crash(node));
    assert!(world.reads_early());
}

#[test]
pub fn answers_to_an_earlier_call_come_late() {
    let mut world = World::led_by_p1();
    world.hold(|packet| matches!(packet.message, Message::Present(..)));
    assert!(!world.reads_early());
    world.crash(P1);
    world.elect(P2);
    assert!(!world.reads_early());
    world.release();
    world.run_for(LEASE / 1000);
    assert_eq!(world.checker.reads_answered, 1);
}

/// They still have the first term's roster.
#[test]
pub fn voters_have_not_heard_from_the_winner() {
    let mut world = World::led_by_p1();
    world.crash(P1);
    world.lose(asks_to_follow);
    world.elect(P2);
    assert!(!world.reads_early());
}

/// They have promised nothing since, and are all that the gateway reaches.
#[test]
pub fn removed_members_answer_the_call() {
    let mut world = World::with_founders(3);
    assert!(world.reads_early());
    world.change_to(&[D, E, F]);
    world.settle();
    world.isolate(&[A, B, C, GATEWAY]);
    world.crash(P1);
    world.elect(P2);
    assert!(!world.reads_early());
}

#[test]
pub fn old_disk_answers_the_call() {
    let mut world = World::beside_a_deposed_leader();
    assert!(!world.reads_early());
}
