//! The highest rate that keeps every limit of the job.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use crate::{Job, Report};

/// Trials end when a rate that held is this near to one that did not.
const PRECISION: f64 = 0.05;

/// Below this there is no rate to speak of.
const RATE_MIN: u32 = 50;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Length {
    Trial,
    Full,
}

#[derive(Default, Serialize)]
pub struct Search {
    /// None if no rate kept the limits for the job's whole time, or if an answer was wrong.
    highest_rate: Option<u32>,
    runs: Vec<Outcome>,
    /// The run at the highest rate, if there is one.
    last_run: Option<Report>,
}

#[derive(Serialize)]
struct Outcome {
    rate: u32,
    seconds: f64,
    bookings: i64,
    p99_ms: f64,
    missed: Vec<String>,
}

/// Starts from the job's rate. `run` waits for any arrears, and runs a job.
pub async fn search(
    job: &Job,
    trial_time: Duration,
    run: impl AsyncFn(&Job) -> Result<Report>,
    progress: impl Fn(&str),
) -> Result<Search> {
    anyhow::ensure!(job.rate >= RATE_MIN, "a search starts from a --rate of {RATE_MIN} or more");
    // In a shorter run the backlog cannot pass its limit, even if nothing is answered.
    anyhow::ensure!(trial_time.min(job.time).as_secs() >= 2, "a search needs runs of 2 s or more");
    let mut search = Search::default();
    let found = highest_rate(job.rate, async |rate, length| {
        let time = if length == Length::Full { job.time } else { trial_time.min(job.time) };
        let reload = job.reload && search.runs.is_empty();
        let report = run(&Job { rate, time, reload, ..job.clone() }).await?;
        let mut missed = report.missed.clone();
        missed.extend(report.first_wrong_answer().map(|_| "an answer was wrong".to_owned()));
        let holds = missed.is_empty();
        let (bookings, p99_ms) = (report.bookings, report.counted().p99_ms);
        let outcome = Outcome { rate, seconds: time.as_secs_f64(), bookings, p99_ms, missed };
        progress(&format!("{outcome}\n"));
        search.runs.push(outcome);
        let wrong = search.last_run.insert(report).first_wrong_answer();
        wrong.map_or(Ok(holds), |wrong| anyhow::bail!("{wrong}"))
    })
    .await;
    if search.first_wrong_answer().is_none() {
        search.highest_rate = found?;
    }
    Ok(search)
}

/// Doubles or halves until the limit lies between two trials, bisects, and then steps down, ever
/// further, until a full run holds too.
async fn highest_rate(
    first: u32,
    mut holds: impl AsyncFnMut(u32, Length) -> Result<bool>,
) -> Result<Option<u32>> {
    let (mut held, mut failed, mut rate) = (None, None, first);
    loop {
        if rate < RATE_MIN {
            return Ok(None);
        }
        *if holds(rate, Length::Trial).await? { &mut held } else { &mut failed } = Some(rate);
        rate = match (held, failed) {
            (Some(low), Some(high)) if f64::from(high - low) <= f64::from(low) * PRECISION => {
                rate = low;
                break;
            }
            (Some(low), Some(high)) => u32::midpoint(low, high),
            (Some(_), None) => rate.saturating_mul(2),
            (None, _) => rate / 2,
        };
    }
    let mut step = PRECISION;
    while rate >= RATE_MIN {
        if holds(rate, Length::Full).await? {
            return Ok(Some(rate));
        }
        rate = (f64::from(rate) * (1.0 - step)).round() as u32;
        step = (step * 2.0).min(0.5);
    }
    Ok(None)
}

impl Search {
    /// It ends the search.
    pub fn first_wrong_answer(&self) -> Option<&str> {
        self.last_run.as_ref()?.first_wrong_answer()
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Outcome { rate, seconds, p99_ms, missed, .. } = self;
        let verdict = if missed.is_empty() { "held".to_owned() } else { missed.join("; ") };
        write!(f, "{rate:>7} a second for {seconds:>4} s, p99 {p99_ms:>7.1} ms: {verdict}")
    }
}

impl fmt::Display for Search {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.last_run.iter().try_for_each(|report| writeln!(f, "{report}\n"))?;
        self.runs.iter().try_for_each(|outcome| writeln!(f, "{outcome}"))?;
        let part = self.last_run.as_ref().map(Report::part).unwrap_or_default();
        match self.highest_rate {
            Some(rate) => {
                write!(f, "\nThe highest rate that kept every limit is {rate} a second{part}.")
            }
            None => write!(f, "\nNo rate was found that keeps every limit{part}."),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On a system that holds up to one rate in trials, and up to another for the whole time.
    async fn search(trial_max: u32, full_max: u32) -> (Option<u32>, Vec<(u32, Length)>) {
        let mut runs = Vec::new();
        let found = highest_rate(40_000, async |rate, length| {
            runs.push((rate, length));
            Ok(rate <= if length == Length::Full { full_max } else { trial_max })
        });
        (found.await.unwrap(), runs)
    }

    #[tokio::test]
    async fn it_comes_within_its_precision_from_either_side_and_confirms_once() {
        for limit in [100, 15_300, 39_999, 40_000, 40_001, 170_000] {
            let (found, runs) = search(limit, limit).await;
            let found = found.unwrap();
            assert!(found <= limit && f64::from(found) * (1.0 + PRECISION) >= f64::from(limit));
            let full = Vec::from_iter(runs.iter().filter(|run| run.1 == Length::Full));
            assert_eq!(full, [&(found, Length::Full)]);
            assert!(runs.len() <= 16, "{runs:?}");
        }
    }

    #[tokio::test]
    async fn it_steps_down_until_a_full_run_holds() {
        let (found, runs) = search(40_000, 35_000).await;
        assert_eq!(found, Some(34_200));
        assert!(runs.ends_with(&[40_000, 38_000, 34_200].map(|rate| (rate, Length::Full))));
    }

    #[tokio::test]
    async fn it_ends_where_nothing_holds() {
        assert_eq!(search(0, 0).await.0, None);
        assert_eq!(search(40_000, 0).await.0, None);
    }

    #[tokio::test]
    async fn a_run_that_goes_wrong_ends_it() {
        let found = highest_rate(40_000, async |rate, _| {
            anyhow::ensure!(rate != 20_000, "a booking is missing");
            Ok(rate < 15_000)
        });
        assert!(found.await.is_err());
    }
}
