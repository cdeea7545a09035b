//! When things are due. Arrivals do not wait for answers, so a stall shows in the latencies.

use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep_until};

/// A Poisson process that any number of connections take their work from.
pub struct Schedule {
    per_second: f64,
    end: Instant,
    next: Mutex<(Instant, SmallRng)>,
}

impl Schedule {
    /// At a rate of 0 the next arrival is always due at once.
    pub fn new(per_second: f64, during: Range<Instant>, rng: SmallRng) -> Schedule {
        Schedule { per_second, end: during.end, next: Mutex::new((during.start, rng)) }
    }

    /// Waits for the next arrival, and gives the time that it was due.
    pub async fn next(&self) -> Option<Instant> {
        let now = Instant::now();
        if now >= self.end || self.per_second <= 0.0 {
            return (now < self.end).then_some(now);
        }
        let due = {
            let (due, rng) = &mut *self.next.lock();
            *due += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / self.per_second);
            Some(*due).filter(|due| *due < self.end)?
        };
        // The timer would round even a time that has passed up to its next tick.
        if due > now {
            sleep_until(due).await;
        }
        Some(due)
    }

    /// How far behind its arrivals the load was at the end.
    pub fn backlog(&self) -> Duration {
        if self.per_second > 0.0 {
            self.end.saturating_duration_since(self.next.lock().0)
        } else {
            Duration::ZERO
        }
    }
}

/// The busiest of the 50,000 sailings gets 0.6% of the traffic, and the busiest hundred 23%.
pub fn draw_sailing(rng: &mut SmallRng) -> i32 {
    (20.0 * 2501f64.powf(f64::from(rng.random_range(0..1_000_000)) / 1e6) - 19.499999).round()
        as i32
}

pub fn draw_weighted<'a, T>(
    choices: &'a [T],
    weight: impl Fn(&T) -> u32,
    rng: &mut SmallRng,
) -> &'a T {
    choices.choose_weighted(rng, weight).expect("the weights are not all zero")
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn sailings_are_as_uneven_as_specified() {
        let mut rng = SmallRng::seed_from_u64(1);
        let drawn: Vec<_> = (0..1_000_000).map(|_| draw_sailing(&mut rng)).collect();
        let per_mille =
            |up_to| (drawn.iter().filter(|&&sailing| sailing <= up_to).count() + 500) / 1000;
        assert_eq!(
            [per_mille(0), per_mille(1), per_mille(100), per_mille(50_000)],
            [0, 6, 229, 1000]
        );
    }
}
