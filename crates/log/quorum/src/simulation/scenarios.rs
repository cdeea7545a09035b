//! Failures scripted by hand. The checker watches each of them too.

use base::Term;

use super::packets::{Message, Node, Packet};
use super::world::World;
use super::{LEASE, LIMITS, RECORD_BYTES, Record};
use crate::{MemberId, Reply, Request, Standing};

pub const A: Node = Node::Safekeeper(MemberId(0));
pub const B: Node = Node::Safekeeper(MemberId(1));
pub const C: Node = Node::Safekeeper(MemberId(2));
pub const P1: Node = Node::Primary(0);
pub const P2: Node = Node::Primary(1);
pub const P3: Node = Node::Primary(2);

impl World {
    /// Three safekeepers, level with each other, that P1 leads.
    pub fn led_by_p1() -> World {
        let mut world = World::new(3, 0);
        world.elect(P1);
        world.commit(P1);
        world.settle();
        world
    }

    pub fn elect(&mut self, primary: Node) {
        self.start(primary);
        self.run_until("it is elected", |world| world.has_won(primary));
    }

    pub fn commit(&mut self, primary: Node) -> Record {
        let record = self.append(primary).expect("it leads");
        self.run_until("the record is committed", |world| world.checker.is_committed(record));
        record
    }

    /// Appends a record that only `member` can be reached with.
    pub fn append_to(&mut self, primary: Node, member: Node) -> Record {
        let record = self.append(primary).expect("it leads");
        self.run_until("the member has the record", |world| world.has(member, record));
        self.run_for(LEASE / 100);
        record
    }

    pub fn settle(&mut self) {
        self.run_until("all members are level", |world| world.is_level());
    }

    pub fn assert_cannot_win(&mut self, primary: Node) {
        self.start(primary);
        self.run_for(LEASE * 5);
        assert!(!self.has_won(primary), "{primary:?} has won");
    }
}

pub fn asks_for_vote(packet: &Packet) -> bool {
    matches!(packet.message, Message::Request(Request::Vote { .. }))
}

pub fn asks_to_follow(packet: &Packet) -> bool {
    matches!(packet.message, Message::Request(Request::Follow { .. }))
}

pub fn acknowledges(packet: &Packet) -> bool {
    matches!(packet.message, Message::Reply(Reply::Ack(_)))
}

/// From the Raft paper: a record of an old term is on a majority, and is still overwritten.
#[test]
pub fn figure_8() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[B, C]);
    let old = world.append_to(P1, A);
    world.crash(P1);

    // Term 2 does not know of it, and writes in the same place, to C alone.
    world.cut(P2, &[A]);
    world.lose(|packet| packet.from == P2 && packet.to == B && packet.carries_log());
    world.elect(P2);
    let rival = world.append_to(P2, C);
    world.crash(P2);

    // Term 3 adopts the old record and spreads it to B, but none of its own records arrive.
    world.cut(P3, &[C]);
    world.lose(|packet| packet.from == P3 && packet.carries_log());
    world.elect(P3);
    world.run_until("the old record is on a majority", |world| world.has(B, old));
    world.run_for(LEASE / 2);
    world.crash(P3);

    // Term 4 hears from C, whose last record is the newest.
    world.heal();
    world.cut(P1, &[A]);
    world.elect(P1);
    world.heal();
    world.settle();
    assert!(world.checker.is_committed(rival));
    assert!([A, B, C].iter().all(|member| !world.has(*member, old)));
}

#[test]
pub fn stale_primary_returns() {
    let mut world = World::led_by_p1();
    let acknowledged = world.commit(P1);
    world.cut(P1, &[B, C]);
    let stranded = world.append_to(P1, A);
    world.pause(P1, LEASE * 3);

    world.cut(P2, &[A]);
    world.elect(P2);
    let newer = world.commit(P2);

    world.heal();
    let stale = world.append(P1).expect("it thinks that it leads");
    world.run_until("it learns otherwise", |world| !world.has_won(P1));
    world.settle();
    assert!(world.has_won(P2));
    assert!(world.has(A, acknowledged) && world.has(A, newer));
    assert!(!world.has(A, stranded) && !world.checker.is_committed(stale));
}

#[test]
pub fn stale_primary_writes_between_the_vote_and_the_new_leader() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[A, B, C]);
    world.lose(asks_to_follow);
    world.elect(P2);
    world.crash(P2);

    world.heal();
    let stale = world.append(P1).expect("it thinks that it leads");
    world.run_until("it learns otherwise", |world| !world.has_won(P1));
    assert!(!world.checker.is_committed(stale));
}

#[test]
pub fn longer_log_of_an_older_term() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[B, C]);
    (0..5).for_each(|_| _ = world.append_to(P1, A));
    world.crash(P1);
    world.cut(P2, &[A]);
    world.elect(P2);
    let acknowledged = world.commit(P2);
    world.crash(P2);

    world.cut(P3, &[C]);
    world.elect(P3);
    world.commit(P3);
    assert!(world.has(A, acknowledged));
}

/// C needs log from a peer, and the first that it asks has other records in that place.
#[test]
pub fn peer_with_a_divergent_tail() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[B, C]);
    (0..20).for_each(|_| _ = world.append_to(P1, A));
    world.crash(P1);
    world.cut(P2, &[A]);
    world.lose(|packet| packet.from == P2 && packet.to == C && packet.carries_log());
    world.elect(P2);
    let adopted = world.append_to(P2, B);
    world.crash(P2);

    world.cut(P3, &[A]);
    world.elect(P3);
    world.commit(P3);
    assert!(world.has(C, adopted));
}

/// P1 wins with A and B. P2 has C's vote for the same term, and its request reaches B late.
fn split_ballots(meanwhile: impl FnOnce(&mut World)) {
    let mut world = World::new(3, 0);
    world.cut(B, &[A, C]);
    world.cut(P1, &[C]);
    world.cut(P2, &[A]);
    world.cut(A, &[C]);
    world.hold(|packet| packet.from == P2 && packet.to == B && asks_for_vote(packet));
    world.start(P2);
    world.run_until("C has voted", |world| world.promised(C) == Some(Term(1)));
    world.lose(|packet| packet.from == P2);
    world.lose(asks_to_follow);
    world.elect(P1);
    world.crash(P1);

    meanwhile(&mut world);
    world.run_for(LEASE * 2);
    world.release();
    world.run_for(LEASE);
    assert!(!world.has_won(P2));
}

#[test]
pub fn two_candidates_for_one_term() {
    split_ballots(|_| {});
}

#[test]
pub fn voter_restarts_between_two_candidates() {
    split_ballots(|world| world.restart(B));
}

#[test]
pub fn cut_off_candidate() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[C]);
    world.cut(P2, &[A, B]);
    world.assert_cannot_win(P2);
    world.heal();
    world.assert_cannot_win(P2);
    assert!(world.has_won(P1) && world.checker.terms_won() == 1, "the leader was disturbed");
    world.commit(P1);
}

/// P1's lease rests on A and B. C is willing to vote, and B forgets its part.
#[test]
pub fn member_restarts_during_a_lease() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[C]);
    world.assert_cannot_win(P2);
    world.cut(P1, &[B]);
    world.restart(B);
    world.elect(P2);
}

#[test]
pub fn acknowledgements_arrive_late() {
    let mut world = World::led_by_p1();
    world.hold(|packet| packet.to == P1 && acknowledges(packet));
    world.run_for(LEASE / 10);
    world.lose(|packet| packet.from == P1);
    world.elect(P2);
    world.release();
    world.commit(P2);
}

#[test]
pub fn leader_with_a_slow_clock() {
    let mut world = World::new(3, 0);
    world.set_clock_rate(P1, 95);
    [A, B, C].into_iter().for_each(|member| world.set_clock_rate(member, 105));
    world.elect(P1);
    world.start(P2);
    world.commit(P1);
    world.cut(P1, &[A, B, C]);
    world.elect(P2);
}

/// Its heartbeats arrive, but it can commit nothing, so it must let another take over.
#[test]
pub fn leader_that_cannot_hear() {
    let mut world = World::led_by_p1();
    world.lose(|packet| packet.to == P1);
    world.elect(P2);
    world.commit(P2);
}

#[test]
pub fn leader_resigns() {
    let mut world = World::led_by_p1();
    let lease_ends = world.now + LEASE / 2;
    world.resign(P1);
    world.crash(P1);
    world.elect(P2);
    world.commit(P2);
    assert!(world.now < lease_ends);
}

#[test]
pub fn only_holder_of_the_adopted_log_dies() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[B, C]);
    world.append_to(P1, A);
    world.crash(P1);
    world.cut(P2, &[C]);
    world.elect(P2);
    world.crash(A);
    world.heal();
    world.run_until("another term is won", |world| world.checker.terms_won() == 3);
    world.commit(P2);
}

#[test]
pub fn member_down_for_minutes() {
    let mut world = World::led_by_p1();
    world.crash(C);
    for _ in 0..300 {
        world.commit(P1);
        world.run_for(LEASE);
        let kept = world.primaries[0].leader().unwrap().backlog_bytes();
        assert!(kept <= LIMITS.kept_bytes_max + RECORD_BYTES as u64);
    }
    world.start(C);
    world.settle();
}

#[test]
pub fn two_crash_and_one_returns() {
    let mut world = World::led_by_p1();
    world.start(P2);
    world.crash(B);
    world.crash(C);
    let waiting = world.append(P1).unwrap();
    world.run_for(LEASE * 5);
    assert!(!world.checker.is_committed(waiting));
    world.start(B);
    world.run_until("writes resume", |world| world.checker.is_committed(waiting));
    assert!(world.has_won(P1), "there was a needless failover");
}

#[test]
pub fn wiped_member_and_a_laggard() {
    let mut world = World::led_by_p1();
    world.crash(B);
    let acknowledged = world.commit(P1);
    world.crash(P1);
    world.crash(C);
    world.wipe(A);
    world.start(B);
    world.ask_for_latest_position();
    world.assert_cannot_win(P2);
    assert!(!world.has_answer());

    world.start(C);
    world.settle();
    assert!(world.has(A, acknowledged));
    world.run_until("the analyst has an answer", |world| world.has_answer());
}

/// A and B have elected P2. A, wiped, must not help P1 and C to commit behind its back.
#[test]
pub fn wiped_member_has_voted_for_a_leader() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[A, B]);
    world.cut(P2, &[C]);
    world.lose(|packet| packet.from == P2 && asks_to_follow(packet));
    world.elect(P2);
    world.crash(P2);
    world.wipe(A);

    world.heal();
    world.cut(P1, &[B]);
    let stale = world.append(P1).expect("it thinks that it leads");
    world.run_until("it learns otherwise", |world| !world.has_won(P1));
    assert!(!world.checker.is_committed(stale));
}

/// P2 holds a vote that A has forgotten, and then gets B's.
#[test]
pub fn wiped_member_has_voted_for_a_candidate() {
    let mut world = World::led_by_p1();
    world.cut(P1, &[A, B]);
    world.cut(P2, &[C]);
    world.hold(|packet| packet.from == P2 && packet.to == B && asks_for_vote(packet));
    world.start(P2);
    world.run_until("A has voted", |world| world.promised(A) == Some(Term(2)));
    world.run_for(LEASE / 100);

    world.heal();
    world.lose(|packet| packet.from == P2);
    world.cut(P1, &[B]);
    world.wipe(A);
    world.run_until("A has rejoined", |world| world.standing(A) == Some(Standing::Voting));
    world.commit(P1);

    world.release();
    world.run_for(LEASE);
    assert!(!world.has_won(P2));
}

#[test]
pub fn rollback_seen_by_a_peer() {
    let mut world = World::led_by_p1();
    let backup = world.safekeeper(A).disk.clone();
    world.cut(P1, &[B]);
    let acknowledged = world.commit(P1);
    world.run_for(LEASE / 5);
    world.crash(P1);
    world.crash(C);
    world.swap_disk(A, backup);
    world.assert_cannot_win(P2);

    world.start(C);
    world.settle();
    assert!(world.has(A, acknowledged));
}

/// B is down while A and C acknowledge. A returns with an old disk, along with B.
#[test]
pub fn rollback_seen_by_a_pageserver() {
    let mut world = World::led_by_p1();
    let backup = world.safekeeper(A).disk.clone();
    world.crash(B);
    let acknowledged = world.commit(P1);
    let leader = world.primaries[0].leader().unwrap();
    world.consumed = leader.history().tip(leader.commit().unwrap());
    world.crash(P1);
    world.crash(C);
    world.swap_disk(A, backup);
    world.start(B);
    world.ask_for_latest_position();
    world.assert_cannot_win(P2);
    assert!(!world.has_answer());

    world.start(C);
    world.settle();
    assert!(world.has(A, acknowledged));
    world.run_until("the analyst has an answer", |world| world.has_answer());
}

/// It wakes with most of its lease left, and to answers that were given before it froze.
#[test]
pub fn leader_whose_clock_stood_still() {
    let mut world = World::led_by_p1();
    world.read(P1);
    world.run_for(LEASE / 1000);
    assert_eq!(world.checker.reads_answered, 1, "a read waits for more than a round trip");

    world.hold(|packet| packet.to == P1);
    world.read(P1);
    world.run_for(LEASE / 10);
    world.freeze(P1, LEASE * 5);
    world.elect(P2);
    world.commit(P2);
    world.run_until("it wakes", |world| world.is_running(P1));
    assert!(world.has_won(P1));
    world.read(P1);
    world.release();
    world.run_until("it learns otherwise", |world| !world.has_won(P1));
    assert_eq!(world.checker.reads_answered, 2);
}

/// A holds a record that was never committed, in a place for which the others know no term any more.
#[test]
pub fn member_misses_more_terms_than_are_kept() {
    let mut world = World::led_by_p1();
    world.limits.terms_kept = 3;
    world.cut(P1, &[B, C]);
    world.append_to(P1, A);
    world.crash(A);
    world.heal();
    for _ in 0..20 {
        world.crash(P1);
        world.elect(P1);
        world.commit(P1);
    }
    assert_eq!(world.safekeeper(B).disk.saved.history.len(), 3);

    world.start(A);
    world.run_for(LEASE * 3);
    let acknowledged = world.commit(P1);
    assert_eq!(world.safekeeper(A).disk.saved.history.leader_term(), Term(1));
    world.wipe(A);
    world.settle();
    assert!(world.has(A, acknowledged));
}

/// None of them commits, so the majority must still be able to follow the next.
#[test]
pub fn many_terms_reach_one_member() {
    let mut world = World::led_by_p1();
    world.limits.terms_kept = 2;
    world.crash(C);
    world.lose(|packet| packet.to == B && asks_to_follow(packet));
    for _ in 0..5 {
        world.crash(P1);
        world.elect(P1);
        world.append_to(P1, A);
    }
    world.heal();
    world.commit(P1);
}
