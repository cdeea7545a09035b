//! When the next cut is due, and the next export beside the cuts.
//!
//! Both are spaced by the objects that they write, so a backlog makes the next one larger, never sooner.

use std::time::Duration;

use tokio::time::Instant;

/// With the default interval of 10 s, 72 a minute, and in no minute more than one cut above that.
const OBJECTS_PER_INTERVAL: u32 = 12;

/// Readers hold what is newer than the cut in memory, so even hundreds of busy tables get a cut.
const INTERVALS_MAX: u32 = 6;

/// With this much new log, a cut of few files does not wait for the interval to end.
const LOG_BYTES_URGENT: u64 = 128 << 20;

/// Log beyond this rate, twice that of Kestrel's peak, earns one more object for each share. A bulk load's
/// files are large, and its stripes cannot be imaged until a cut has them. See journal 351.
const BULK_BYTES_PER_SECOND: u64 = 32 << 20;
const BULK_BYTES_PER_OBJECT: u64 = 16 << 20;

/// A table cannot be read until a cut has replaced its lost file. This is for one that fails to.
const MENDING_INTERVAL: Duration = Duration::from_secs(3);

/// With the default interval, 20 a second.
const VECTORS_PER_INTERVAL: u32 = 200;

pub struct Pace {
    interval: Duration,
    /// When the last cut began, and how many objects it wrote.
    last: Option<(Instant, u32)>,
    /// When the last export began, or a cut that needed none.
    last_export: Option<Instant>,
}

impl Pace {
    pub fn new(interval: Duration) -> Pace {
        Pace { interval, last: None, last_export: None }
    }

    pub fn note_cut(&mut self, started: Instant, objects: u32) {
        self.last = Some((started, objects));
    }

    pub fn note_export(&mut self, started: Instant) {
        self.last_export = Some(started);
    }

    pub fn is_export_due(&self, now: Instant, vectors: usize, is_awaited: bool) -> bool {
        let rest =
            self.interval * (vectors as u32).max(VECTORS_PER_INTERVAL) / VECTORS_PER_INTERVAL;
        let rest = if is_awaited { rest.min(MENDING_INTERVAL) } else { rest };
        self.last_export.is_none_or(|started| now >= started + rest)
    }

    pub fn has_long_rested(&self, now: Instant) -> bool {
        self.last.is_none_or(|(started, _)| now >= started + self.interval * INTERVALS_MAX)
    }

    pub fn may_mend(&self, now: Instant) -> bool {
        self.last.is_none_or(|(started, _)| now >= started + MENDING_INTERVAL)
    }

    pub fn is_due(&self, now: Instant, new_log_bytes: u64, is_awaited: bool) -> bool {
        let Some((started, objects)) = self.last.filter(|_| !is_awaited) else {
            return new_log_bytes > 0;
        };
        let least = if new_log_bytes >= LOG_BYTES_URGENT { 0 } else { OBJECTS_PER_INTERVAL };
        let usual_bytes = BULK_BYTES_PER_SECOND * ((now - started).as_secs() + 1);
        let earned = new_log_bytes.saturating_sub(usual_bytes) / BULK_BYTES_PER_OBJECT;
        let objects = u64::from(objects).saturating_sub(earned) as u32;
        let objects = objects.clamp(least, OBJECTS_PER_INTERVAL * INTERVALS_MAX);
        new_log_bytes > 0 && now >= started + self.interval * objects / OBJECTS_PER_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which cuts begin, over ten minutes in which nobody asks for a checkpoint.
    fn cuts(log_bytes_per_second: u64, objects_per_cut: u32) -> Vec<u64> {
        let (start, mut pace) = (Instant::now(), Pace::new(Duration::from_secs(10)));
        let (mut cuts, mut log_bytes) = (Vec::new(), 0);
        for second in 0..600 {
            let now = start + Duration::from_secs(second);
            log_bytes += log_bytes_per_second;
            if pace.is_due(now, log_bytes, false) {
                pace.note_cut(now, objects_per_cut);
                cuts.push(second);
                log_bytes = 0;
            }
        }
        cuts
    }

    #[test]
    fn a_load_earns_cuts_but_not_tiny_files() {
        assert!(cuts(200 << 20, 60).len() >= 100);
        for (objects, rate) in [(28, 1 << 30), (60, 200 << 20), (500, 50 << 20)] {
            let earned = 600 * rate / BULK_BYTES_PER_OBJECT;
            let allowed = (1000 + earned).max(10 * u64::from(objects));
            assert!(cuts(rate, objects).len() as u64 * u64::from(objects) <= allowed);
        }
    }

    #[test]
    fn no_rate_of_transactions_makes_a_hundred_objects_in_any_minute() {
        for (objects, rate) in (1..=28).flat_map(|it| [(it, 100), (it, 16 << 20), (it, 32 << 20)]) {
            let cuts = cuts(rate, objects);
            for (first, start) in cuts.iter().enumerate() {
                let count = cuts[first..].partition_point(|second| *second <= start + 60);
                assert!(count as u32 * objects < 100, "{objects} objects a cut, {rate} B/s");
            }
        }
    }

    #[test]
    fn only_an_idle_cluster_goes_without_cuts() {
        assert_eq!(cuts(0, 1).len(), 0);
        assert_eq!(cuts(100, 5).len(), 60);
        assert_eq!(cuts(100, 5000).len(), 10);
    }
}
