//! How long the job's own writers took to get over the loss of the primary.

use serde::Serialize;
use serde_json::Value;

/// The rate is full when this many seconds in a row each have this share of the rate before.
const STEADY_SECONDS: usize = 3;
const FULL_SHARE: f64 = 0.95;

const P99_LIMIT_MS: f64 = 25.0;

/// All are counted from the last commit before the longest time without one. The last two are to
/// the end of the first such second, and absent if there was none.
#[derive(Debug, PartialEq, Serialize)]
pub struct Failover {
    first_commit_seconds: f64,
    full_rate_seconds: Option<f64>,
    within_limit_seconds: Option<f64>,
}

impl Failover {
    pub fn of(report: &Value) -> Option<Failover> {
        let from = report["longest_silence"]["from_second"].as_f64()?;
        let silent = report["longest_silence"]["seconds"].as_f64()?;
        let writes = |second: &Value| {
            Some((second["writes"]["count"].as_f64()?, second["writes"]["p99_ms"].as_f64()?))
        };
        let seconds =
            report["by_second"].as_array()?.iter().map(writes).collect::<Option<Vec<_>>>()?;
        let before = seconds.get(..from as usize)?;
        let rate = before.iter().map(|(count, _)| count).sum::<f64>() / before.len() as f64;
        let steady_after = |p99_max_ms: f64| {
            let is_full =
                |&(count, p99_ms): &(f64, f64)| count >= rate * FULL_SHARE && p99_ms <= p99_max_ms;
            let mut later =
                seconds.windows(STEADY_SECONDS).enumerate().skip((from + silent) as usize);
            later
                .find(|(_, window)| window.iter().all(is_full))
                .map(|(at, _)| (at + 1) as f64 - from)
        };
        Some(Failover {
            first_commit_seconds: silent,
            full_rate_seconds: steady_after(f64::INFINITY),
            within_limit_seconds: steady_after(P99_LIMIT_MS),
        })
    }

    pub fn summary(&self) -> String {
        let after = |seconds: Option<f64>| {
            seconds.map_or("NEVER".to_owned(), |it| format!("after {it:.1} s"))
        };
        format!(
            "The first commit came {}, the full rate {}, and a p99 within {P99_LIMIT_MS} ms {}.",
            after(Some(self.first_commit_seconds)),
            after(self.full_rate_seconds),
            after(self.within_limit_seconds)
        )
    }
}

#[test]
fn one_good_second_is_not_the_full_rate() {
    let second = |count| serde_json::json!({"writes": {"count": count, "p99_ms": 100}});
    let report = serde_json::json!({
        "longest_silence": {"from_second": 2.5, "seconds": 2.0},
        "by_second": ([100, 100, 50, 0, 120, 30, 150, 150, 100, 100].map(second)),
    });
    let expected = Failover {
        first_commit_seconds: 2.0,
        full_rate_seconds: Some(4.5),
        within_limit_seconds: None,
    };
    assert_eq!(Failover::of(&report), Some(expected));
}
