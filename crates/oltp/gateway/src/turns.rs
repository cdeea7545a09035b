//! Admission: how many sessions may give the primary work at once.
//!
//! A session takes a turn for each visit to a backend, in the order of asking. When the primary slows
//! down, turns last longer and fewer visits begin. Three things keep that from stopping everyone:
//!
//! - A visit whose backend sleeps *lends* its turn for the rest of that request, if there is [room](crate::sleepers).
//! - A visit that is *parked* gives its turn back. It waits for a lock that does not change hands, a
//!   timer, another server or its own client, and so its slowness says nothing about the primary's.
//! - A visit that works for long becomes *overdue*, and goes on without a turn. It may be a large
//!   statement, or the primary may be struggling. So the more are overdue, the later the next one is.
//!
//! What suits the cores is still too many for one row: each waiter makes it slower for all. So sessions
//! that have lately been in such a crowd take their turns from a much smaller set, which workers share.
//! That set grows while few of its visits meet a crowd after all. Until a new crowd has been sorted out, requests that look unlike it get by, and so do [latecomers](crate::latecomers).

use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use crate::latecomers::Latecomers;
use crate::metrics::{self, Counted};
use crate::shape::{Crowds, Shape};
use crate::sleepers::{Place, Sleepers, Sleeps};

/// A turn has so many shares while a request is at the backend. Between the statements of a
/// transaction it keeps one: the backend uses no core then, but it holds locks and a snapshot.
const SHARES: usize = 4;

const PATIENCE_MIN: Duration = Duration::from_millis(20);
const PATIENCE_MAX: Duration = Duration::from_secs(2);

const CROWD_TURNS: [usize; 2] = [7, 2];
/// The first set gains a share with each visit that meets no crowd, and loses so many with each that does.
const SHARES_LOST_IN_A_CROWD: usize = 7;
/// One transaction in a crowd counts for so many that were in none, since only some of a session's
/// transactions may want the row.
const CROWDING_VISITS: u8 = 16;
const PRESUMED_VISITS: u8 = 8;
/// After n such visits in a row, the next 2ⁿ are presumed to be like them.
const PRESUMING_AFTER: RangeInclusive<u32> = 3..=7;
/// A session that was never confirmed to be of a crowd waits no longer behind one, and then goes on without a turn.
const BYSTANDER_WAIT_MAX: Duration = Duration::from_secs(5);
/// How often one that waits looks for a way past a crowd.
const PASS_EVERY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Default)]
pub struct Crowding {
    /// For so many more, the session is expected to meet a crowd.
    visits: u8,
    /// Its last visit met one, as was expected.
    is_confirmed: bool,
    was_ever_confirmed: bool,
    sleeps: Sleeps,
}

impl Crowding {
    pub fn note(&mut self, was_contended: bool) {
        self.is_confirmed = was_contended && self.is_expected();
        self.was_ever_confirmed |= self.is_confirmed;
        let is_cleared = !self.was_ever_confirmed && self.visits <= PRESUMED_VISITS;
        let left = if is_cleared { 0 } else { self.visits.saturating_sub(1) };
        self.visits = if was_contended { CROWDING_VISITS } else { left };
    }

    pub fn was_just_met(self) -> bool {
        self.visits == CROWDING_VISITS
    }

    pub fn was_ever_confirmed(self) -> bool {
        self.was_ever_confirmed
    }

    pub fn is_expected(self) -> bool {
        self.visits > 0
    }
}

/// The turns of all the sessions that crowd at locks. They do not grow with the cores, since one row does not.
/// Nor are they lent, since waiting is what a crowd does.
pub struct CrowdTurns {
    for_all: Turns,
    /// So that a session which met a crowd by chance does not queue behind all of it.
    for_unconfirmed: Turns,
    latecomers: Latecomers,
}

impl CrowdTurns {
    pub fn new(pool_size: usize) -> CrowdTurns {
        let [mut for_all, for_unconfirmed] =
            CROWD_TURNS.map(|count| Turns::never_lent(count.min(pool_size)));
        for_all.gained_shares_max = (pool_size - for_all.count) * SHARES;
        CrowdTurns { for_all, for_unconfirmed, latecomers: Latecomers::default() }
    }

    /// Returns if there is a crowd, and a way past it for this request. If the request is unlike the crowd, it may be heading
    /// for the same lock all the same. So only one of a shape goes at a time, and only so many shapes.
    pub async fn get_by<'a>(
        &'a self,
        crowds: &Crowds,
        crowding: Crowding,
        shape: Shape,
        own: &'a Turns,
    ) -> Turn<'a> {
        let as_unlike = async {
            loop {
                sleep(PASS_EVERY).await;
                if crowds.is_bystander(shape) && own.claim_pass(shape) {
                    let mut turn = own.go_without();
                    turn.pass = Some(shape);
                    return turn;
                }
            }
        };
        let as_latecomer = async {
            sleep(PASS_EVERY).await;
            while !crowds.is_there_one() {
                sleep(PASS_EVERY).await;
            }
            self.latecomers.take().await
        };
        tokio::select! {
            biased;
            turn = as_unlike => turn,
            turn = as_latecomer, if !crowding.is_expected() => turn,
        }
    }

    /// One of these, or else one of the worker's `own`.
    pub async fn take_for<'a>(
        &'a self,
        crowding: &mut Crowding,
        shape: Shape,
        own: &'a Turns,
    ) -> Turn<'a> {
        if !crowding.is_expected() {
            let place = own.sleepers.reserve(crowding.sleeps, shape).await;
            if let Some(turn) = own.try_take() {
                return turn.with(place);
            }
            let turn = own.take().await;
            if !own.presume(crowding) {
                return turn.with(place);
            }
        }
        metrics::CROWD_VISITS.inc();
        tokio::select! {
            biased;
            turn = self.for_all.take() => turn,
            turn = self.for_unconfirmed.take(), if !crowding.is_confirmed => turn,
            () = async { sleep(BYSTANDER_WAIT_MAX).await }, if !crowding.was_ever_confirmed => own.go_without(),
        }
    }
}

pub struct Turns {
    count: usize,
    gained_shares_max: usize,
    free_shares: Semaphore,
    sleepers: Sleepers,
    books: Mutex<Books>,
}

#[derive(Default)]
struct Books {
    /// Shares that open transactions have taken beyond those that there are. They never queue,
    /// since those ahead of them in the queue could be about to wait for their locks.
    debt: usize,
    gained_shares: usize,
    travelling: usize,
    overdue: usize,
    crowded_in_a_row: u32,
    presumed: usize,
    /// Of the visits that are getting by a crowd.
    passing: FxHashSet<Shape>,
}

pub struct Turn<'a> {
    turns: &'a Turns,
    shares: usize,
    /// Among the sleepers.
    place: Option<Place<'a>>,
    has_slept: bool,
    is_overdue: bool,
    given_up: Option<Counted>,
    pass: Option<Shape>,
}

impl Turns {
    pub fn new(count: usize) -> Turns {
        let (free_shares, sleepers) = (Semaphore::new(count * SHARES), Sleepers::beside(count));
        Turns { count, gained_shares_max: 0, free_shares, sleepers, books: Mutex::default() }
    }

    pub fn never_lent(count: usize) -> Turns {
        Turns { sleepers: Sleepers::beside(0), ..Turns::new(count) }
    }

    /// How many visits can have a share at once.
    pub fn visits_max(&self) -> usize {
        self.count * SHARES
    }

    /// Adds so many turns for requests that are on [the wire](crate::distance), in place of the last number, which it returns.
    pub fn set_travelling(&self, count: usize) -> usize {
        let books = &mut *self.books.lock();
        let before = std::mem::replace(&mut books.travelling, count);
        self.withhold(books, count * SHARES, before * SHARES);
        before
    }

    pub fn is_one_free(&self) -> bool {
        self.free_shares.available_permits() >= SHARES
    }

    /// Succeeds only if nobody queues, and then nobody is left to presume anything of.
    fn try_take(&self) -> Option<Turn<'_>> {
        self.free_shares.try_acquire_many(SHARES as u32).ok()?.forget();
        self.books.lock().presumed = 0;
        Some(self.turn(SHARES))
    }

    pub async fn take(&self) -> Turn<'_> {
        self.free_shares.acquire_many(SHARES as u32).await.expect("it is never closed").forget();
        self.turn(SHARES)
    }

    /// For a request that cannot wait any longer. It is parked from the start.
    pub fn go_without(&self) -> Turn<'_> {
        let mut turn = self.turn(0);
        turn.park();
        turn
    }

    /// For a request that is at a backend already. Those who queue wait until it has been paid for.
    pub fn take_on_credit(&self) -> Turn<'_> {
        let mut turn = self.turn(0);
        turn.keep(SHARES);
        turn
    }

    fn claim_pass(&self, shape: Shape) -> bool {
        let passing = &mut self.books.lock().passing;
        passing.len() <= self.count && passing.insert(shape)
    }

    fn turn(&self, shares: usize) -> Turn<'_> {
        let (place, has_slept, is_overdue, given_up, pass) = Default::default();
        Turn { turns: self, shares, place, has_slept, is_overdue, given_up, pass }
    }

    /// Changes a count of shares that are out of reach from `before` to `after`.
    fn withhold(&self, books: &mut Books, before: usize, after: usize) {
        if after > before {
            books.debt += after - before - self.free_shares.forget_permits(after - before);
        } else if after < before {
            let repaid = (before - after).min(books.debt);
            books.debt -= repaid;
            self.free_shares.add_permits(before - after - repaid);
        }
    }

    /// When visit after visit has met a crowd, those who queue are taken to be heading for it too. Otherwise
    /// each of thousands of sessions would have to find that out, at the crowd's pace.
    fn presume(&self, crowding: &mut Crowding) -> bool {
        let presumed = &mut self.books.lock().presumed;
        if *presumed > 0 {
            (*presumed, crowding.visits) = (*presumed - 1, PRESUMED_VISITS);
        }
        crowding.is_expected()
    }

    /// A short transaction's time grows in proportion to the number that run, and this grows with
    /// the square. So a slow primary cannot talk the pool into sending it ever more.
    fn patience(&self) -> Duration {
        let pressure = 1.0 + 3.0 * self.books.lock().overdue as f64 / self.count as f64;
        PATIENCE_MIN.mul_f64(pressure * pressure).min(PATIENCE_MAX)
    }
}

impl<'a> Turn<'a> {
    fn with(mut self, place: Option<Place<'a>>) -> Turn<'a> {
        self.place = place;
        self
    }

    /// The backend begins or ceases to wait for the session's next request.
    pub fn set_working(&mut self, is_working: bool) {
        if self.given_up.is_none() {
            self.keep(if is_working { SHARES } else { 1 });
        }
    }

    /// The backend sleeps. It will not say when it wakes, so this lasts until it has answered.
    pub fn lend(&mut self) {
        self.has_slept = true;
        if self.given_up.is_none() && self.place.is_none() {
            self.place = self.turns.sleepers.find_place();
        }
        if self.place.is_some() {
            self.keep(0);
        }
    }

    pub fn note_outcome(&self, crowding: &mut Crowding, shape: Shape) {
        let turns = self.turns;
        turns.sleepers.note(&mut crowding.sleeps, shape, self.has_slept);
        let books = &mut *turns.books.lock();
        let gained = match crowding.was_just_met() {
            true => books.gained_shares.saturating_sub(SHARES_LOST_IN_A_CROWD),
            false => turns.gained_shares_max.min(books.gained_shares + 1),
        };
        let gained_before = std::mem::replace(&mut books.gained_shares, gained);
        turns.withhold(books, gained, gained_before);

        let in_a_row = if crowding.was_just_met() { books.crowded_in_a_row + 1 } else { 0 };
        books.crowded_in_a_row = in_a_row.min(*PRESUMING_AFTER.end() - 1);
        books.presumed = if PRESUMING_AFTER.contains(&in_a_row) { 1 << in_a_row } else { 0 };
    }

    /// For the rest of the visit.
    pub fn park(&mut self) {
        self.give_up(false);
    }

    /// Queues for the turn that it has given back.
    pub async fn take_again(&mut self) {
        *self = self.turns.take().await;
    }

    pub fn is_parked(&self) -> bool {
        self.given_up.is_some() && !self.is_overdue
    }

    pub fn note_age(&mut self, age: Duration) {
        if self.given_up.is_none() && age >= self.turns.patience() {
            self.give_up(true);
        }
    }

    fn give_up(&mut self, is_overdue: bool) {
        self.given_up.get_or_insert_with(|| Counted::new(&metrics::LONG_VISITS));
        self.set_overdue(is_overdue);
        self.keep(0);
        self.place = None;
    }

    fn set_overdue(&mut self, is_overdue: bool) {
        if std::mem::replace(&mut self.is_overdue, is_overdue) != is_overdue {
            let overdue = &mut self.turns.books.lock().overdue;
            *overdue = if is_overdue { *overdue + 1 } else { *overdue - 1 };
        }
    }

    fn keep(&mut self, shares: usize) {
        let before = std::mem::replace(&mut self.shares, shares);
        self.turns.withhold(&mut self.turns.books.lock(), before, shares);
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.set_overdue(false);
        self.keep(0);
        if let Some(shape) = self.pass {
            self.turns.books.lock().passing.remove(&shape);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn take_all(turns: &Turns) -> Vec<Turn<'_>> {
        std::iter::from_fn(|| turns.try_take()).collect()
    }

    #[test]
    fn open_transactions_go_first_and_new_ones_wait_until_they_have_paid() {
        let turns = Turns::new(2);
        let mut open = Vec::new();
        while let Some(mut turn) = turns.try_take() {
            turn.set_working(false);
            open.push(turn);
        }
        assert!(open.len() > 2 && open.len() <= turns.visits_max());
        open.iter_mut().for_each(|turn| turn.set_working(true));
        while open.len() >= 2 {
            assert!(turns.try_take().is_none());
            open.pop();
        }
        assert_eq!(take_all(&turns).len(), 1);
        drop(open);
        assert_eq!(take_all(&turns).len(), 2);
    }

    #[test]
    fn travelling_turns_that_are_withdrawn_are_not_given_out_again() {
        let turns = Turns::new(2);
        turns.set_travelling(3);
        let taken = take_all(&turns);
        assert_eq!((taken.len(), turns.set_travelling(1)), (5, 3));
        drop(taken);
        assert_eq!(take_all(&turns).len(), 3);
    }

    #[test]
    fn a_primary_that_slows_to_a_crawl_is_not_sent_every_session() {
        let (turns, per_second) = (Turns::new(64), 1000);
        let mut running = Vec::new();
        for _ in 0..100 {
            running.extend(take_all(&turns));
            let age = Duration::from_secs(running.len() as u64) / per_second;
            running.iter_mut().for_each(|turn| turn.note_age(age));
        }
        assert!(running.len() <= 2 * 64, "{}", running.len());
    }

    #[test]
    fn only_a_run_of_crowded_visits_is_held_against_those_who_follow() {
        let turns = Turns::new(1);
        let presumed_after = |outcomes: &[bool]| {
            for &was_contended in outcomes {
                let mut crowding = Crowding::default();
                crowding.note(was_contended);
                take_all(&turns)[0].note_outcome(&mut crowding, Shape::default());
            }
            (0..1000).filter(|_| turns.presume(&mut Crowding::default())).count()
        };
        assert_eq!(presumed_after(&[true, true, false, true, true]), 0);
        assert_eq!(presumed_after(&[true]), 8);
        assert_eq!(presumed_after(&[true; 100]), 128);
        assert_eq!(presumed_after(&[true, false]), 0);
    }

    #[test]
    fn a_session_that_met_a_crowd_by_chance_does_not_queue_behind_it() {
        let (crowd, own) = (CrowdTurns::new(100), Turns::new(1));
        let _all = take_all(&crowd.for_all);
        let mut crowding = Crowding::default();
        let mut gets_a_turn_after = |was_contended| {
            crowding.note(was_contended);
            crowd.take_for(&mut crowding, Shape::default(), &own).now_or_never().is_some()
        };
        assert_eq!([true, true, false].map(&mut gets_a_turn_after), [true, false, true]);
    }

    #[tokio::test]
    async fn a_session_that_has_never_met_a_crowd_does_not_wait_for_all_of_one() {
        let (crowd, own) = (CrowdTurns::new(100), Turns::new(1));
        let _all = (take_all(&crowd.for_all), take_all(&crowd.for_unconfirmed));
        let mut crowding = Crowding::default();
        own.books.lock().presumed = 1;
        assert!(own.presume(&mut crowding));
        let turn = crowd.take_for(&mut crowding, Shape::default(), &own);
        assert!(tokio::time::timeout(20 * BYSTANDER_WAIT_MAX, turn).await.is_ok());
        crowding.note(false);
        assert!(!crowding.is_expected());
    }

    #[test]
    fn sleepers_lend_within_a_bound_and_leave_the_turns_to_others() {
        let (crowd, own, shape) = (CrowdTurns::new(2), Turns::new(2), Shape::default());
        let take = |mut session| crowd.take_for(&mut session, shape, &own).now_or_never();
        let asleep = |session| {
            let mut turn = take(session)?;
            turn.lend();
            Some(turn)
        };
        let (newcomer, mut sleeper) = (Crowding::default(), Crowding::default());
        asleep(sleeper).unwrap().note_outcome(&mut sleeper, shape);

        let mut expected = Vec::from_iter(std::iter::from_fn(|| asleep(sleeper)));
        assert_eq!((expected.len(), take_all(&own).len()), (6, 2));
        let unexpected = Vec::from_iter(std::iter::from_fn(|| asleep(newcomer)));
        assert_eq!((unexpected.len(), take_all(&own).len()), (4, 0));
        drop(unexpected);

        expected[0].set_working(true);
        assert_eq!(take_all(&own).len(), 1);
        expected[0].note_age(PATIENCE_MAX);
        assert!(take(sleeper).is_some(), "a long sleeper has kept its place");
    }

    #[test]
    fn the_crowds_turns_grow_only_while_few_meet_a_crowd() {
        let crowd = CrowdTurns::new(100);
        let turns_if_crowded_every = |period: usize| {
            for visit in 1..=2000 {
                let mut crowding = Crowding::default();
                crowding.note(visit % period == 0);
                crowd.for_all.try_take().unwrap().note_outcome(&mut crowding, Shape::default());
            }
            take_all(&crowd.for_all).len()
        };
        assert_eq!([4, 25, usize::MAX, 4].map(turns_if_crowded_every), [7, 98, 100, 7]);
    }

    #[test]
    fn parked_visits_neither_use_up_turns_nor_try_the_patience() {
        let turns = Turns::new(4);
        let mut parked = Vec::new();
        while parked.len() < 2000 {
            let mut turn = turns.try_take().expect("a turn");
            turn.note_age(PATIENCE_MIN);
            turn.park();
            parked.push(turn);
        }
        assert_eq!((take_all(&turns).len(), turns.patience()), (4, PATIENCE_MIN));
    }
}
