//! Every transaction of a run, and the figures that follow from them.

use std::ops::Range;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const RECOVERY_STEP: Duration = Duration::from_millis(100);

/// Its times are from the start of the run.
pub struct Transaction {
    pub due: Duration,
    pub end: Duration,
    pub is_counted: bool,
    pub error: Option<String>,
}

/// In the order in which they were due.
pub struct Record(Vec<Transaction>);

impl Record {
    pub fn new(mut transactions: Vec<Transaction>) -> Record {
        transactions.sort_by_key(|transaction| transaction.due);
        Record(transactions)
    }

    /// Of those that succeeded at that time.
    pub fn rate(&self, during: Range<Duration>) -> f64 {
        let ended = self.0.iter().filter(|it| it.error.is_none() && during.contains(&it.end));
        ended.count() as f64 / (during.end - during.start).as_secs_f64()
    }

    /// Of those that were due at that time. One that failed took for ever, and so did none at all.
    pub fn p99_ms(&self, during: Range<Duration>) -> f64 {
        let first_from = |time| self.0.partition_point(|transaction| transaction.due < time);
        let latency_ms = |it: &Transaction| match it.error {
            None => (it.end - it.due).as_secs_f64() * 1e3,
            Some(_) => f64::INFINITY,
        };
        let due = &self.0[first_from(during.start)..first_from(during.end)];
        let mut latencies_ms = Vec::from_iter(due.iter().map(latency_ms));
        latencies_ms.sort_by(f64::total_cmp);
        latencies_ms.get(due.len() * 99 / 100).copied().unwrap_or(f64::INFINITY)
    }

    /// How far into that time the first whole second begins whose p99 is within the limit.
    pub fn recovery(&self, during: Range<Duration>, limit_ms: f64) -> Option<Duration> {
        let starts = (0..).map(|step| during.start + RECOVERY_STEP * step);
        let mut starts = starts.take_while(|&start| start + SECOND <= during.end);
        Some(starts.find(|&start| self.p99_ms(start..start + SECOND) <= limit_ms)? - during.start)
    }

    /// Nothing, if none failed.
    pub fn failures(&self) -> String {
        let mut errors = self.0.iter().filter_map(|transaction| transaction.error.as_ref());
        let Some(first) = errors.next() else { return String::new() };
        format!("\n    {} FAILED, the first with: {first}", errors.count() + 1)
    }
}

#[test]
fn latency_has_recovered_once_a_whole_second_is_quick() {
    let ms = Duration::from_millis;
    let is_slow = |due_ms| due_ms < 2500 || (3000..3200).contains(&due_ms);
    let transaction = |due_ms| Transaction {
        due: ms(due_ms),
        end: ms(due_ms + if is_slow(due_ms) { 500 } else { 5 }),
        is_counted: false,
        error: None,
    };
    let record = Record::new((0..6000).rev().map(transaction).collect());
    assert_eq!(record.recovery(ms(1000)..ms(6000), 25.0), Some(ms(2200)));
    assert_eq!(record.recovery(ms(1000)..ms(4000), 25.0), None);
    assert_eq!(record.recovery(ms(6000)..ms(9000), 25.0), None, "nothing was even begun");
    assert_eq!(record.rate(ms(4000)..ms(6000)), 1000.0);
}
