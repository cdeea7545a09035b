//! How long a primary's machine keeps it waiting: for a core, for its disk, and for the safekeepers.
//!
//! A leader and a primary that waits run the same probes, on threads that do nothing else, so their
//! figures can be compared. Nothing here touches a commit. See journal/368.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use logclient::{Directory, Link};
use parking_lot::Mutex;
use quorum::{Gossip, MemberId};
use serde::{Deserialize, Serialize};
use tokio::runtime::Builder;
use tokio::time::sleep;

/// Each of the last two such stretches is judged by itself, so that one pause is not slowness.
const STRETCH: Duration = Duration::from_secs(5);

/// So many times longer must a primary wait than another.
pub const SLOWER_BY: u32 = 5;

/// A probe that took this long is repeated at once, so a machine that is always slow loses all its time.
const SLOW_WAIT: Duration = Duration::from_millis(25);
/// A stretch still counts for seconds after its slowness has ended.
const WELL_AFTER: Duration = Duration::from_millis(500);
const CORE_INTERVAL: Duration = Duration::from_millis(25);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Few packets are lost even where that stops most commits, so one loss is followed by a closer look.
const POLLS_AFTER_LOSS: u32 = 100;

/// A primary that has no core is late for all else too, so that comes first.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lack {
    Core,
    Disk,
    /// Only the round trips in which TCP had to send again. A busy machine adds none.
    Packets,
    RoundTrips,
}

impl Lack {
    const ALL: [Lack; 4] = [Lack::Core, Lack::Disk, Lack::Packets, Lack::RoundTrips];

    /// Only slow round trips are so steady that a moment without one shows their end.
    fn is_over<'a>(self, mut paths: impl Iterator<Item = &'a Path>, now: Instant) -> bool {
        self == Lack::RoundTrips && !paths.any(|it| it.round_trips.was_just_slow(now))
    }

    pub fn describe(self) -> &'static str {
        match self {
            Lack::Core => "it waits for a core most of the time",
            Lack::Disk => "its disk is slow",
            Lack::Packets => "its packets to the safekeepers get lost",
            Lack::RoundTrips => "its round trips to the safekeepers are slow",
        }
    }
}

/// What one probe has found in one stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Delay {
    /// Of the stretch, in all.
    lost: Duration,
    mean: Duration,
}

/// For each [`Lack`], the two stretches, if the probe has run in both. The later is last.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Delays([Option<[Delay; 2]>; 4]);

impl Delays {
    /// What makes this primary far slower than `rival`, unless that one is as bad at something else.
    pub fn outpaced_by(&self, rival: &Delays) -> Option<Lack> {
        self.worse_than(rival).filter(|_| rival.worse_than(self).is_none())
    }

    fn worse_than(&self, other: &Delays) -> Option<Lack> {
        let is_worse = |lack: &Lack| {
            let (Some(own), Some(theirs)) = (self.0[*lack as usize], other.0[*lack as usize])
            else {
                return false;
            };
            let limit = theirs[0].mean.max(theirs[1].mean).saturating_mul(SLOWER_BY);
            own.iter().all(|it| it.lost >= STRETCH / 2 && it.mean >= limit)
        };
        Lack::ALL.into_iter().find(is_worse)
    }

    /// Beside a primary that never waits.
    pub fn are_long(&self) -> bool {
        let none = Delay { lost: Duration::ZERO, mean: Duration::ZERO };
        self.worse_than(&Delays([Some([none; 2]); 4])).is_some()
    }
}

/// When each of one probe's last waits began and ended.
#[derive(Default)]
pub struct Waits {
    over: VecDeque<(Instant, Instant)>,
    under_way: Option<Instant>,
}

impl Waits {
    pub fn begin(&mut self) {
        self.under_way = Some(Instant::now());
    }

    /// Says whether the probe should be repeated at once.
    pub fn end(&mut self) -> bool {
        let (now, began) = (Instant::now(), self.under_way.take());
        began.inspect(|began| self.add(*began, now)).is_some_and(|it| now - it >= SLOW_WAIT)
    }

    fn add(&mut self, began: Instant, ended: Instant) {
        while self.over.pop_front_if(|(_, old)| ended - *old > STRETCH * 2).is_some() {}
        self.over.push_back((began, ended));
    }

    fn was_just_slow(&self, now: Instant) -> bool {
        let mut all = self.over.iter().copied().chain(self.under_way.map(|began| (began, now)));
        all.any(|(began, ended)| now - ended < WELL_AFTER && ended - began >= SLOW_WAIT)
    }

    fn delays(&self, now: Instant) -> Option<[Delay; 2]> {
        let until = |end: Instant| {
            let start = end.checked_sub(STRETCH)?;
            let all = self.over.iter().copied().chain(self.under_way.map(|began| (began, now)));
            let (mut lost, mut total, mut count) = (Duration::ZERO, Duration::ZERO, 0);
            for (began, ended) in all.filter(|(began, ended)| *began < end && *ended > start) {
                lost += ended.min(end) - began.max(start);
                total += ended - began;
                count += 1;
            }
            Some(Delay { lost, mean: total.checked_div(count)? })
        };
        Some([until(now.checked_sub(STRETCH)?)?, until(now)?])
    }
}

#[derive(Default)]
struct Path {
    round_trips: Waits,
    resent: Waits,
}

#[derive(Clone)]
pub struct Pace {
    safekeepers: Directory,
    core: Arc<Mutex<Waits>>,
    /// Filled in by the probe in `fitness.rs`.
    pub disk: Arc<Mutex<Waits>>,
    paths: Arc<Mutex<BTreeMap<MemberId, Path>>>,
}

impl Pace {
    pub fn watch(safekeepers: Directory) -> std::io::Result<Pace> {
        let (core, disk, paths) = Default::default();
        let pace = Pace { safekeepers, core, disk, paths };
        let (runtime, this) = (Builder::new_current_thread().enable_all().build()?, pace.clone());
        let probes = async move {
            let polls = this.safekeepers.clone().with_each(|link| this.clone().probe_path(link));
            tokio::join!(polls, this.probe_core());
        };
        std::thread::Builder::new().name("pace".into()).spawn(move || runtime.block_on(probes))?;
        Ok(pace)
    }

    pub fn delays(&self) -> Delays {
        Delays(Lack::ALL.map(|lack| self.delays_by(lack)))
    }

    pub fn is_over(&self, lack: Lack) -> bool {
        let paths = self.paths.lock();
        lack.is_over(paths.values(), Instant::now())
    }

    /// In the last stretch.
    pub fn mean_wait(&self, lack: Lack) -> Option<Duration> {
        Some(self.delays_by(lack)?[1].mean)
    }

    fn delays_by(&self, lack: Lack) -> Option<[Delay; 2]> {
        let (now, roster) = (Instant::now(), self.safekeepers.census().roster);
        // A commit waits for the best majority.
        let of_majority = |waits: fn(&Path) -> &Waits| {
            let paths = self.paths.lock();
            let each = paths.iter().filter_map(|(id, path)| Some((*id, waits(path).delays(now)?)));
            let each = BTreeMap::from_iter(each);
            let of = |stretch: usize| {
                roster.reached_by_majority(|voter| Some(Reverse(each.get(&voter)?[stretch])))
            };
            Some([of(0)?.0, of(1)?.0])
        };
        match lack {
            Lack::Core => self.core.lock().delays(now),
            Lack::Disk => self.disk.lock().delays(now),
            Lack::Packets => of_majority(|path| &path.resent),
            Lack::RoundTrips => of_majority(|path| &path.round_trips),
        }
    }

    async fn probe_core(&self) {
        loop {
            let due = Instant::now() + CORE_INTERVAL;
            tokio::time::sleep_until(due.into()).await;
            self.core.lock().add(due, Instant::now().max(due));
        }
    }

    async fn probe_path(self, mut link: Link) {
        let (member, mut close_polls) = (link.seat().id, 0u32);
        loop {
            let (began, resent_before) = (Instant::now(), link.resent_segments());
            let has_answered = link.poll(0, Gossip::default()).await.is_ok();
            let (ended, has_resent) = (Instant::now(), link.resent_segments() > resent_before);
            // A handshake takes several round trips.
            let counts = has_answered && resent_before.is_some();
            if counts {
                let mut paths = self.paths.lock();
                let path = paths.entry(member).or_default();
                path.round_trips.add(began, ended);
                path.resent.add(if has_resent { began } else { ended }, ended);
            }
            close_polls = if has_resent { POLLS_AFTER_LOSS } else { close_polls.saturating_sub(1) };
            if !counts {
                close_polls = 0;
            }
            if !counts || close_polls == 0 && ended - began < SLOW_WAIT {
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Twelve seconds of a probe that takes `wait_ms`, which is given the time so far. Gives their end.
    fn probe(wait_ms: impl Fn(u64) -> u64) -> (Waits, Instant) {
        let (start, mut waits, mut at_ms) = (Instant::now(), Waits::default(), 0);
        let at = |ms| start + Duration::from_millis(ms);
        while at_ms < 12_000 {
            let took = wait_ms(at_ms);
            waits.add(at(at_ms), at(at_ms + took));
            at_ms += took + if took < 25 { 100 } else { 0 };
        }
        (waits, at(at_ms))
    }

    fn delays(lack: Lack, wait_ms: impl Fn(u64) -> u64) -> Delays {
        let (waits, now) = probe(wait_ms);
        let none = Delay { lost: Duration::ZERO, mean: Duration::ZERO };
        let mut all = Delays([Some([none; 2]); 4]);
        all.0[lack as usize] = waits.delays(now);
        all
    }

    #[test]
    fn slow_round_trips_are_over_while_their_figures_still_count() {
        let slow_until = |end_ms| move |at| if at < end_ms { 50 } else { 1 };
        let is_over = |lack: Lack, end_ms| {
            let (round_trips, now) = probe(slow_until(end_ms));
            let paths = [Path::default(), Path { round_trips, ..Path::default() }];
            lack.is_over(paths.iter(), now)
        };
        let (trips, well) = (Lack::RoundTrips, delays(Lack::RoundTrips, |_| 1));
        assert_eq!(delays(trips, slow_until(10_500)).outpaced_by(&well), Some(trips));
        assert_eq!([10_500, 11_800, 12_000].map(|end| is_over(trips, end)), [true, false, false]);
        // These come in bursts.
        assert!(![Lack::Core, Lack::Disk, Lack::Packets].iter().any(|it| is_over(*it, 0)));
    }

    #[test]
    fn only_lasting_slowness_that_the_other_does_not_share_counts() {
        let (disk, well) = (Lack::Disk, delays(Lack::Disk, |_| 1));
        let stalling = delays(disk, |at| if at % 5000 < 1000 { 1 } else { 4000 });
        assert_eq!(stalling.outpaced_by(&well), Some(disk));
        assert_eq!(well.outpaced_by(&stalling), None);
        assert_eq!(stalling.outpaced_by(&stalling), None);
        assert_eq!(stalling.outpaced_by(&Delays::default()), None);
        assert_eq!(stalling.outpaced_by(&delays(Lack::Core, |_| 300)), None);

        assert_eq!(delays(disk, |_| 30).outpaced_by(&well), Some(disk));
        assert_eq!(delays(disk, |_| 30).outpaced_by(&delays(disk, |_| 20)), None);
        assert_eq!(delays(disk, |_| 20).outpaced_by(&well), None);
        let paused_once = delays(disk, |at| if (4000..4101).contains(&at) { 5000 } else { 1 });
        assert_eq!(paused_once.outpaced_by(&well), None);
    }
}
