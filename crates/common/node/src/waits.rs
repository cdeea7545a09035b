//! What a node has waited for of late, beside what is usual for it. `tidemark status` names causes by this.
//!
//! One thread samples figures that exist anyway, so no request does anything for it. See journal/369.

use std::collections::VecDeque;
use std::sync::{LazyLock, Once};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus::{GaugeVec, Histogram, IntCounter, register_gauge_vec};
use serde::{Deserialize, Serialize};

use crate::Status;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES_PER_FIGURE: u32 = 10;
const OF_LATE: Duration = Duration::from_secs(8);
const USUAL_OVER: Duration = Duration::from_secs(600);
/// Fewer say nothing.
const VALUES_MIN: usize = 5;

const DOUBLED_SECONDS_MIN: f64 = 0.002;
const FIVEFOLD_SECONDS_MIN: f64 = 0.1;
const LONG_SECONDS: f64 = 1.0;

/// With fewer, chance alone halves the rate.
const COMMITS_PER_SECOND_MIN: f64 = 20.0;

/// One that is listed earlier can bring about a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Core,
    Disk,
    Network,
    Safekeepers,
    Pages,
    Locks,
    Queue,
    /// Of a later release.
    #[serde(other)]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Level {
    Doubled = 1,
    Fivefold,
    /// Whatever is usual.
    Long,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub cause: Cause,
    pub level: Level,
    pub seconds: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CommitRate {
    pub per_second: f64,
    pub usual_per_second: f64,
}

impl CommitRate {
    /// Whether there is enough work to judge by.
    pub fn is_steady(self) -> bool {
        self.per_second >= 1.0 && self.usual_per_second >= COMMITS_PER_SECOND_MIN
    }

    pub fn has_halved(self) -> bool {
        self.is_steady() && self.per_second * 2.0 <= self.usual_per_second
    }
}

/// Who has a lock or a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Holder {
    /// As in `pg_stat_activity`.
    Session { pid: u32, is_idle: bool },
    /// As in `pg_prepared_xacts`.
    Prepared { transaction: u32 },
}

/// The snapshot or transaction that keeps the most dead rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OldestSnapshot {
    pub holder: Holder,
    /// How many have begun since.
    pub transactions: u64,
    /// For which it has been the oldest.
    pub seconds: f64,
}

type Values = VecDeque<(Instant, f64)>;

/// The samples of late, and what they came to in each earlier second.
#[derive(Default)]
struct Trend {
    samples: Values,
    figures: Values,
}

impl Trend {
    fn add(values: &mut Values, now: Instant, value: Option<f64>, kept_for: Duration) {
        while values.pop_front_if(|(at, _)| now - *at > kept_for).is_some() {}
        values.extend(value.map(|value| (now, value)));
    }

    fn quartile(values: &Values, number: usize) -> Option<f64> {
        let mut sorted = Vec::from_iter(values.iter().map(|(_, value)| *value));
        sorted.sort_by(f64::total_cmp);
        (sorted.len() >= VALUES_MIN).then(|| sorted[sorted.len() * number / 4])
    }

    /// The lower quartile is usual, so that trouble does not soon become the measure of itself.
    fn wait(&self, cause: Cause) -> Option<Wait> {
        let (seconds, usual) =
            (Trend::quartile(&self.samples, 3)?, Trend::quartile(&self.figures, 1));
        let has_grown =
            |times: f64, least| seconds >= least && usual.is_some_and(|it| seconds >= it * times);
        let levels = [
            (Level::Long, seconds >= LONG_SECONDS),
            (Level::Fivefold, has_grown(5.0, FIVEFOLD_SECONDS_MIN)),
            (Level::Doubled, has_grown(2.0, DOUBLED_SECONDS_MIN)),
        ];
        levels.into_iter().find(|it| it.1).map(|(level, _)| Wait { cause, level, seconds })
    }
}

type Measure = Box<dyn FnMut(Duration) -> Option<Duration> + Send>;

#[derive(Default)]
struct Followed {
    waits: Vec<(Cause, Measure, Trend)>,
    /// Its samples are the counter's readings.
    commits: Option<(IntCounter, Trend)>,
    found: (Vec<Wait>, Option<CommitRate>),
}

static FOLLOWED: LazyLock<Mutex<Followed>> = LazyLock::new(Mutex::default);

/// `measure` is given the time since its last call, and gives nothing while there is no such work.
pub fn follow(cause: Cause, measure: impl FnMut(Duration) -> Option<Duration> + Send + 'static) {
    FOLLOWED.lock().waits.push((cause, Box::new(measure), Trend::default()));
}

/// By the mean of what is added to a histogram of seconds.
pub fn follow_histogram(cause: Cause, seconds: Histogram) {
    let mut before = (0.0, 0);
    follow(cause, move |_| {
        let now = (seconds.get_sample_sum(), seconds.get_sample_count());
        let (sum, count) = std::mem::replace(&mut before, now);
        Duration::try_from_secs_f64((now.0 - sum) / (now.1 - count) as f64).ok()
    });
}

/// By how many stand in a queue, and how many have joined it in all.
pub fn follow_queue(length: prometheus::IntGauge, joined: IntCounter) {
    let (mut before, mut unbroken) = (0, Duration::ZERO);
    follow(Cause::Queue, move |elapsed| {
        let (length, joined) = (length.get().max(0), joined.get());
        let newcomers = joined - std::mem::replace(&mut before, joined);
        unbroken = if length > 0 { unbroken + elapsed } else { Duration::ZERO };
        // Little's law.
        let mean =
            Duration::try_from_secs_f64(elapsed.as_secs_f64() * length as f64 / newcomers as f64);
        Some(mean.map_or(unbroken, |mean| mean.min(unbroken)))
    });
}

pub fn follow_commits(counter: IntCounter) {
    FOLLOWED.lock().commits = Some((counter, Trend::default()));
}

/// Every node follows how late this thread wakes.
pub(crate) fn start() {
    static STARTED: Once = Once::new();
    let sample = || {
        let mut last = Instant::now();
        for number in (0..SAMPLES_PER_FIGURE).cycle() {
            std::thread::sleep(SAMPLE_INTERVAL);
            let now = Instant::now();
            FOLLOWED.lock().sample(now, now - std::mem::replace(&mut last, now), number == 0);
        }
    };
    STARTED.call_once(|| {
        follow(Cause::Core, |elapsed| Some(elapsed.saturating_sub(SAMPLE_INTERVAL)));
        if let Err(error) = std::thread::Builder::new().name("waits".into()).spawn(sample) {
            tracing::warn!("the status will not name what this node waits for: {error}");
        }
    });
}

impl Followed {
    fn sample(&mut self, now: Instant, elapsed: Duration, is_figure_due: bool) {
        for (_, measure, trend) in &mut self.waits {
            let seconds = measure(elapsed).map(|it| it.as_secs_f64());
            Trend::add(&mut trend.samples, now, seconds, OF_LATE);
            if is_figure_due {
                Trend::add(&mut trend.figures, now, Trend::quartile(&trend.samples, 3), USUAL_OVER);
            }
        }
        if !is_figure_due {
            return;
        }
        let waits = self.waits.iter().filter_map(|(cause, _, trend)| trend.wait(*cause)).collect();
        let rate = self.commits.as_mut().and_then(|(counter, Trend { samples, figures })| {
            let count = counter.get() as f64;
            let (since, before) = samples.front().copied().unwrap_or((now, count));
            Trend::add(samples, now, Some(count), OF_LATE / 2);
            let per_second = (count - before) / (now - since).max(SAMPLE_INTERVAL).as_secs_f64();
            Trend::add(figures, now, (per_second > 0.0).then_some(per_second), USUAL_OVER);
            Some(CommitRate { per_second, usual_per_second: Trend::quartile(figures, 3)? })
        });
        self.found = (waits, rate);
    }
}

pub(crate) fn added_to(status: Status) -> Status {
    let (waits, commit_rate) = FOLLOWED.lock().found.clone();
    Status { waits, commit_rate, ..status }
}

/// For the alerts, which combine these as `monitor` does.
pub(crate) fn export(status: &Status) {
    static GAUGES: LazyLock<[GaugeVec; 3]> = LazyLock::new(|| {
        [
            (
                "tidemark_wait_level",
                "1 if waits have doubled, 2 if they have grown fivefold, 3 if they last a second",
                "cause",
            ),
            ("tidemark_commits_per_second", "Now, and as is usual in the last ten minutes", "when"),
            (
                "tidemark_oldest_snapshot",
                "The age of the leader's oldest snapshot or prepared transaction",
                "unit",
            ),
        ]
        .map(|(name, help, label)| {
            register_gauge_vec!(name, help, &[label]).expect("the names are unique")
        })
    });
    let [levels, commits, snapshot] = &*GAUGES;
    for (cause, ..) in &FOLLOWED.lock().waits {
        let level =
            status.waits.iter().find(|it| it.cause == *cause).map_or(0, |it| it.level as u8);
        levels.with_label_values(&[format!("{cause:?}").to_lowercase()]).set(level.into());
    }
    let (rate, oldest) = (status.commit_rate, status.oldest_snapshot);
    let prepared = oldest.filter(|it| matches!(it.holder, Holder::Prepared { .. }));
    for (gauge, label, value) in [
        (commits, "now", rate.map(|it| it.per_second)),
        (commits, "usual", rate.map(|it| it.usual_per_second)),
        (snapshot, "transactions", oldest.map(|it| it.transactions as f64)),
        (snapshot, "seconds", oldest.map(|it| it.seconds)),
        (snapshot, "prepared_seconds", prepared.map(|it| it.seconds)),
    ] {
        gauge.with_label_values(&[label]).set(value.unwrap_or(0.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After stretches of so many seconds, with such waits in milliseconds and so many commits a second.
    fn found(stretches: &[(u32, u64, u64)]) -> (Option<Level>, bool) {
        let (wait, counter) =
            (std::sync::Arc::new(Mutex::new(0)), IntCounter::new("c", "c").unwrap());
        let measured = wait.clone();
        let measure: Measure = Box::new(move |_| Some(Duration::from_millis(*measured.lock())));
        let mut followed = Followed {
            waits: vec![(Cause::Locks, measure, Trend::default())],
            commits: Some((counter.clone(), Trend::default())),
            ..Followed::default()
        };
        let mut now = Instant::now();
        for (seconds, wait_ms, commits) in stretches {
            *wait.lock() = *wait_ms;
            for number in 1..=seconds * SAMPLES_PER_FIGURE {
                now += SAMPLE_INTERVAL;
                counter.inc_by(commits / 10);
                followed.sample(now, SAMPLE_INTERVAL, number % SAMPLES_PER_FIGURE == 0);
            }
        }
        let (waits, rate) = followed.found;
        (waits.first().map(|it| it.level), rate.is_some_and(CommitRate::has_halved))
    }

    #[test]
    fn a_wait_is_told_within_seconds_and_for_minutes_but_not_once_it_is_over() {
        let well = (200, 20, 1000);
        assert_eq!(found(&[well]), (None, false));
        assert_eq!(found(&[(200, 300, 1000)]), (None, false));
        assert_eq!(found(&[well, (1, 5000, 0), (1, 20, 1000)]), (None, false));
        assert_eq!(found(&[well, (6, 45, 400)]), (Some(Level::Doubled), true));
        assert_eq!(found(&[well, (3, 110, 1000)]), (Some(Level::Fivefold), false));
        assert_eq!(found(&[well, (300, 110, 400)]), (Some(Level::Fivefold), true));
        assert_eq!(found(&[(900, 2000, 0)]), (Some(Level::Long), false));
        assert_eq!(found(&[well, (30, 2000, 10), (8, 20, 1000)]), (None, false));
    }
}
