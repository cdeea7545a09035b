//! The last minutes of rate, commit latency and freshness, from the nodes' Prometheus metrics.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use base::Term;
use node::Role;
use serde::Serialize;

use crate::Survey;

const POINTS_MAX: usize = 180;

const COMMITS: &str = "tidemark_primary_commits_total";
const QUERIES: &str = "tidemark_query_queries_total";
const COMMIT_SECONDS: &str = "tidemark_primary_commit_seconds";
const WAIT_SECONDS: &str = "tidemark_query_freshness_wait_seconds";
const STATEMENT_SECONDS: &str = "tidemark_query_statement_seconds";

#[derive(Serialize)]
pub struct Point {
    term: Option<Term>,
    commits_per_second: f64,
    queries_per_second: f64,
    commit_seconds_p50: Option<f64>,
    commit_seconds_p99: Option<f64>,
    wait_seconds_p50: Option<f64>,
    wait_seconds_p99: Option<f64>,
    statement_seconds_p50: Option<f64>,
    statement_seconds_p99: Option<f64>,
    /// Of the query node that is furthest behind.
    tail_lag_seconds: Option<f64>,
}

/// By a series' name, with its labels.
type Counts = BTreeMap<String, f64>;

#[derive(Default)]
pub struct Plots {
    points: VecDeque<Point>,
    last_added: Option<Instant>,
    by_node: BTreeMap<String, Counts>,
}

impl Plots {
    pub fn points(&self) -> &VecDeque<Point> {
        &self.points
    }

    /// `metrics` has the name and the `/metrics` of each node that answered.
    pub fn add<'a>(&mut self, survey: &Survey, metrics: impl Iterator<Item = (&'a str, String)>) {
        let now = metrics.map(|(name, text)| (name.to_owned(), parse(&text))).collect();
        let before = std::mem::replace(&mut self.by_node, now);
        let Some(last) = self.last_added.replace(Instant::now()) else { return };
        let mut growth = Counts::new();
        for (name, counts) in &self.by_node {
            let Some(before) = before.get(name) else { continue };
            for (series, count) in counts {
                // A count that has fallen is of a node that has restarted.
                let before = before.get(series).filter(|before| *before <= count).unwrap_or(&0.0);
                *growth.entry(series.clone()).or_default() += count - before;
            }
        }
        let rate = |series| growth.get(series).unwrap_or(&0.0) / last.elapsed().as_secs_f64();
        let queries = survey.nodes.iter().filter(|node| node.role == Role::Query);
        if self.points.len() == POINTS_MAX {
            self.points.pop_front();
        }
        self.points.push_back(Point {
            term: survey.term,
            commits_per_second: rate(COMMITS),
            queries_per_second: rate(QUERIES),
            commit_seconds_p50: quantile(&growth, COMMIT_SECONDS, 0.5),
            commit_seconds_p99: quantile(&growth, COMMIT_SECONDS, 0.99),
            wait_seconds_p50: quantile(&growth, WAIT_SECONDS, 0.5),
            wait_seconds_p99: quantile(&growth, WAIT_SECONDS, 0.99),
            statement_seconds_p50: quantile(&growth, STATEMENT_SECONDS, 0.5),
            statement_seconds_p99: quantile(&growth, STATEMENT_SECONDS, 0.99),
            tail_lag_seconds: queries.filter_map(|it| Some(it.lag?.seconds)).reduce(f64::max),
        });
    }
}

fn parse(metrics: &str) -> Counts {
    let is_plotted = |line: &&str| {
        [COMMITS, QUERIES, COMMIT_SECONDS, WAIT_SECONDS, STATEMENT_SECONDS]
            .iter()
            .any(|name| line.starts_with(name))
    };
    let samples = metrics.lines().filter(is_plotted).filter_map(|line| line.rsplit_once(' '));
    samples.filter_map(|(series, count)| Some((series.to_owned(), count.parse().ok()?))).collect()
}

/// As Prometheus does it: a straight line through the bucket that the rank falls in.
fn quantile(counts: &Counts, histogram: &str, share: f64) -> Option<f64> {
    let bucket = |(series, count): (&String, &f64)| {
        let bound = series.strip_prefix(histogram)?.strip_prefix("_bucket{le=\"")?;
        Some((bound.strip_suffix("\"}")?.parse::<f64>().ok()?, *count))
    };
    let mut buckets: Vec<_> = counts.iter().filter_map(bucket).collect();
    buckets.sort_by(|left, right| left.0.total_cmp(&right.0));
    let rank = share * buckets.last().filter(|(_, all)| *all > 0.0)?.1;
    let index = buckets.iter().position(|(_, count)| *count >= rank)?;
    let (low, below) = index.checked_sub(1).map_or((0.0, 0.0), |before| buckets[before]);
    let (high, count) = buckets[index];
    Some(if high.is_finite() { low + (high - low) * (rank - below) / (count - below) } else { low })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_lies_within_its_bucket() {
        let buckets = [("0.5", 0), ("2", 50), ("10", 99), ("+Inf", 100)];
        let line = |(bound, count)| format!("{COMMIT_SECONDS}_bucket{{le=\"{bound}\"}} {count}\n");
        let counts = parse(&String::from_iter(buckets.map(line)));
        assert_eq!(quantile(&counts, COMMIT_SECONDS, 0.25), Some(1.25));
        assert_eq!(quantile(&counts, COMMIT_SECONDS, 1.0), Some(10.0));
        assert_eq!(quantile(&counts, WAIT_SECONDS, 0.5), None);
    }
}
