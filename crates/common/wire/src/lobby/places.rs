//! Who is in a lobby, whose turn it is, and who is thrown out. It has no clock and does no I/O.
//!
//! A thousand logins side by side would each take too long, and be thrown out just before their end. So only a few
//! have a *turn* at a time, and nobody is thrown out while others queue for one. Strangers who keep their turns look
//! like slow clients, except that none of them is ever admitted. So when nobody is, the turns multiply until all have one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Notify;

const TURNS_MIN: usize = 32;
const TURNS_FACTOR: usize = 8;
/// A login is quick if it takes at most this part of the patience.
const QUICK_PART: u32 = 3;

/// If a crowd has got all its turns at once, as during a stall, these few still finish. That tells it from a flood.
const SPARED_MAX: usize = 16;
const SPARED_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Signals {
    pub has_turn: Notify,
    pub thrown_out: Notify,
}

struct Place {
    /// When its turn began, or else when it entered.
    since: Instant,
    is_spared: bool,
    has_stepped_aside: bool,
    signals: Arc<Signals>,
}

pub struct Places {
    count_max: usize,
    stay_min: Duration,
    /// How long a queue waits for somebody to be admitted. Without it there are no turns, and all begin at once.
    patience: Option<Duration>,
    /// By the order of their arrival, which is also that of their turns.
    taken: BTreeMap<u64, Place>,
    arrivals: u64,
    /// The turns before this one are given up on, and keep nobody waiting.
    first_counted: u64,
    first_queued: u64,
    turns_max: usize,
    progress_at: Option<Instant>,
}

pub struct Entry {
    pub number: u64,
    pub has_thrown_out: bool,
}

impl Places {
    pub fn new(count_max: usize, stay_min: Duration, patience: Option<Duration>) -> Places {
        Places {
            count_max,
            stay_min,
            patience,
            taken: BTreeMap::new(),
            arrivals: 0,
            first_counted: 0,
            first_queued: 0,
            turns_max: TURNS_MIN,
            progress_at: None,
        }
    }

    pub fn count(&self) -> usize {
        self.taken.len()
    }

    pub fn enter(&mut self, signals: &Arc<Signals>, now: Instant) -> Option<Entry> {
        let (is_full, mut is_spared) = (self.count() >= self.count_max, false);
        if is_full {
            let oldest = self.to_throw_out(now)?;
            self.taken.remove(&oldest)?.signals.thrown_out.notify_one();
            is_spared = self.patience.is_some()
                && self.taken.values().filter(|it| it.is_spared).count() < SPARED_MAX;
        }
        let number = self.arrivals;
        self.arrivals += 1;
        self.taken.insert(
            number,
            Place { since: now, is_spared, has_stepped_aside: false, signals: signals.clone() },
        );
        self.give_turns(now);
        Some(Entry { number, has_thrown_out: is_full })
    }

    fn to_throw_out(&self, now: Instant) -> Option<u64> {
        let may_go = |it: &Place| !it.is_spared || now - it.since >= SPARED_FOR;
        let (number, oldest) = self.taken.iter().find(|(_, it)| may_go(it))?;
        (self.head_of_queue().is_none() && now - oldest.since >= self.stay_min).then_some(*number)
    }

    pub fn step_aside(&mut self, number: u64, now: Instant) {
        self.taken.entry(number).and_modify(|place| place.has_stepped_aside = true);
        self.give_turns(now);
    }

    pub fn leave(&mut self, number: u64, is_admitted: bool, now: Instant) {
        let Some(place) = self.taken.remove(&number) else { return };
        let had_turn = number < self.first_queued && !place.has_stepped_aside;
        let Some(patience) = self.patience.filter(|_| had_turn) else { return };
        let (took, quick) = (now - place.since, patience / QUICK_PART);
        // A quick login shows that there is time for more. A stranger who leaves just in time must not keep the turns few.
        if is_admitted == (took <= quick)
            && self.head_of_queue().is_some()
            && self.turns_max < self.count_max / 2
        {
            self.turns_max += 1;
        }
        if is_admitted {
            self.progress_at = self.progress_at.max(Some(now));
            if took > patience && place.is_spared {
                // The others that have begun will take as long.
                (self.turns_max, self.progress_at) = (TURNS_MIN, Some(now + took.min(SPARED_FOR)));
            } else if took > patience {
                self.turns_max /= 2;
            } else if took <= quick {
                // Those whom it has overtaken do not wait for this node.
                let first_recent = self.counted().find(|(_, it)| now - it.since <= quick);
                self.first_counted = first_recent.map_or(self.first_queued, |(number, _)| *number);
            }
            // In a flood they stay many.
            if self.count() < self.count_max / 2 {
                self.turns_max = self.turns_max.min(2 * self.counted().count());
            }
            self.turns_max = self.turns_max.max(TURNS_MIN);
        }
        self.give_turns(now);
    }

    /// Must be called now and then while anybody queues.
    pub fn give_turns(&mut self, now: Instant) {
        while let Some((number, queued_at)) = self.head_of_queue()
            && self.patience.is_none_or(|it| self.make_turn_free(queued_at, it, now))
        {
            self.first_queued = number + 1;
            self.taken.entry(number).and_modify(|place| {
                place.since = now;
                place.signals.has_turn.notify_one();
            });
        }
    }

    fn make_turn_free(&mut self, queued_at: Instant, patience: Duration, now: Instant) -> bool {
        if self.counted().count() < self.turns_max {
            return true;
        }
        let since = self.counted().next().map_or(queued_at, |(_, it)| it.since.min(queued_at));
        if now < self.progress_at.map_or(since, |it| it.max(since)) + patience {
            return false;
        }
        (self.first_counted, self.progress_at) = (self.first_queued, Some(now));
        self.turns_max = self.count_max.min(self.turns_max * TURNS_FACTOR);
        true
    }

    fn counted(&self) -> impl Iterator<Item = (&u64, &Place)> {
        self.taken
            .range(self.first_counted..self.first_queued)
            .filter(|(_, it)| !it.has_stepped_aside)
    }

    fn head_of_queue(&self) -> Option<(u64, Instant)> {
        self.taken.range(self.first_queued..).next().map(|(number, it)| (*number, it.since))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PLACES: usize = 1024;
    const TICK: Duration = Duration::from_millis(10);
    const SECOND: Duration = Duration::from_secs(1);

    #[derive(Clone, Copy, PartialEq)]
    enum Client {
        /// Comes again if it is thrown out.
        Honest,
        Silent,
        /// Comes again as soon as it has left.
        LeavesAfter(Duration),
    }

    /// The honest clients that have turns share the machine equally.
    struct World {
        places: Places,
        now: Instant,
        outside: VecDeque<Client>,
        /// With the part of its login that is done.
        inside: BTreeMap<u64, (Client, f64)>,
        admitted: usize,
        thrown_out: usize,
    }

    impl World {
        fn of(clients: &[(Client, usize)]) -> World {
            World {
                places: Places::new(PLACES, SECOND, Some(3 * SECOND)),
                now: Instant::now(),
                outside: clients.iter().flat_map(|(it, count)| vec![*it; *count]).collect(),
                inside: BTreeMap::new(),
                admitted: 0,
                thrown_out: 0,
            }
        }

        fn run(&mut self, seconds: u32, logins_per_second: f64) {
            for _ in 0..seconds * 100 {
                self.now += TICK;
                self.places.give_turns(self.now);
                while !self.outside.is_empty()
                    && let Some(entry) = self.places.enter(&Arc::default(), self.now)
                {
                    self.inside.insert(entry.number, (self.outside.pop_front().unwrap(), 0.0));
                }
                assert!(self.places.count() <= PLACES);
                self.work(logins_per_second * TICK.as_secs_f64());
            }
        }

        fn work(&mut self, logins: f64) {
            let begun =
                Vec::from_iter(self.inside.range(..self.places.first_queued).map(|it| *it.0));
            let honest = begun.iter().filter(|it| self.inside[it].0 == Client::Honest).count();
            for number in begun {
                let (client, done) = self.inside.get_mut(&number).unwrap();
                *done += logins / honest as f64;
                let stay = self.places.taken.get(&number).map(|it| self.now - it.since);
                let is_admitted = *client == Client::Honest && *done >= 1.0 && stay.is_some();
                let leaves = matches!(*client, Client::LeavesAfter(it) if stay >= Some(it));
                if !is_admitted && !leaves && stay.is_some() {
                    continue;
                }
                if !is_admitted && *client != Client::Silent {
                    self.outside.push_back(*client);
                }
                self.admitted += usize::from(is_admitted);
                self.thrown_out += usize::from(stay.is_none());
                self.inside.remove(&number);
                self.places.leave(number, is_admitted, self.now);
            }
        }
    }

    #[test]
    fn a_crowd_of_ten_times_the_places_gets_in_as_fast_as_it_can_be_served() {
        for rate in [20, 100, 1000] {
            let mut world = World::of(&[(Client::Honest, 10 * PLACES)]);
            world.run(11 * PLACES as u32 / rate + 1, rate.into());
            assert_eq!((world.admitted, world.thrown_out), (10 * PLACES, 0), "at {rate} a second");
        }
    }

    #[test]
    fn a_crowd_gets_in_after_a_stall_has_given_all_of_it_turns() {
        let mut world = World::of(&[(Client::Honest, 3000)]);
        world.run(20, 0.0);
        assert!(world.thrown_out > PLACES);
        world.run(60, 100.0);
        assert_eq!(world.admitted, 3000);
    }

    #[test]
    fn whoever_steps_aside_gives_its_turn_to_the_next() {
        let mut world = World::of(&[(Client::Silent, TURNS_MIN), (Client::Honest, 1)]);
        world.run(1, 1000.0);
        assert_eq!(world.admitted, 0);
        world.places.step_aside(0, world.now);
        world.run(1, 1000.0);
        assert_eq!((world.admitted, world.places.count()), (1, TURNS_MIN));
    }

    #[test]
    fn a_flood_turns_over_by_the_stay_while_clients_get_in() {
        let mut world = World::of(&[(Client::Silent, 999), (Client::Honest, 1)].repeat(20));
        world.run(28, 1000.0);
        assert_eq!(world.admitted, 20);
    }

    #[test]
    fn strangers_who_leave_in_time_and_come_again_keep_nobody_out() {
        for stay in [SECOND * 9 / 10, SECOND * 29 / 10] {
            let mut world = World::of(&[(Client::LeavesAfter(stay), 1000), (Client::Honest, 1)]);
            world.run(8, 1000.0);
            assert_eq!(world.admitted, 1);
        }
    }
}
