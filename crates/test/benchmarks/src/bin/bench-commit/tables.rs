//! What small things cost beside 10 tables and beside 20,000, with and without temporary tables coming and going.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use testkit::{Cluster, connect};
use tokio::time::{MissedTickBehavior, interval};

use crate::{Options, start_cluster};

const PAGESERVER: &str = "pageserver-1";
const CHANGED_TABLES: usize = 10;
const TABLES_PER_COMMIT: usize = 10;
const TEMPORARY_INTERVAL: Duration = Duration::from_millis(10);
const CUTS: usize = 10;

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&["--replicas", "1"]).await;
    let mut report = vec!["Beside many tables, in ms (p50 / p99 unless it says otherwise):".into()];
    let mut made = 0;
    for tables in [CHANGED_TABLES, options.tables] {
        let primary = connect(&cluster.url()).await;
        for first in (made..tables).step_by(TABLES_PER_COMMIT) {
            let create = |n| format!("CREATE TABLE t{n} (k int, at timestamptz, amount float8);");
            let creates: String = (first..first + TABLES_PER_COMMIT).map(create).collect();
            primary.batch_execute(&creates).await?;
        }
        made = tables;
        cluster.checkpoint().await;

        report.push(format!("  {tables} tables"));
        report.extend(small_things(&cluster, options).await?);
        report.push(format!("  {tables} tables, and a temporary one every {TEMPORARY_INTERVAL:?}"));
        tokio::select! {
            lines = small_things(&cluster, options) => report.extend(lines?),
            failure = make_temporary_tables(&cluster) => failure?,
        }
    }
    Ok(report)
}

async fn make_temporary_tables(cluster: &Cluster) -> Result<()> {
    let (primary, mut ticks) = (connect(&cluster.url()).await, interval(TEMPORARY_INTERVAL));
    loop {
        ticks.tick().await;
        primary.batch_execute("CREATE TEMPORARY TABLE scratch (k int) ON COMMIT DROP").await?;
    }
}

async fn small_things(cluster: &Cluster, options: &Options) -> Result<Vec<String>> {
    let (primary, analyst) = (connect(&cluster.url()).await, connect(&cluster.olap_url()).await);
    let mut lines = Vec::new();
    for (what, change, query) in [
        ("a small query", "", "SELECT # FROM (SELECT count(*) FROM t1) AS counted"),
        ("latest after a row", "INSERT INTO t0 VALUES (#)", "SELECT k FROM t0 WHERE k = #"),
        ("latest after DDL", "DROP TABLE IF EXISTS new; CREATE TABLE new AS SELECT #", "TABLE new"),
    ] {
        let (mut times, mut ticks) = (Vec::new(), interval(Duration::from_millis(23)));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (steps, end) = (Mean::of(cluster, STEP).await, Instant::now() + options.run_time());
        while Instant::now() < end {
            ticks.tick().await;
            let mark = rand::random_range(0..i32::MAX);
            let [change, query] = [change, query].map(|sql| sql.replace('#', &mark.to_string()));
            primary.batch_execute(&change).await?;
            let started = Instant::now();
            let found: i32 = analyst.query_typed(&query, &[]).await?[0].get(0);
            times.push(started.elapsed().as_secs_f64() * 1000.0);
            ensure!(found == mark, "{query} gave {found}, not {mark}");
        }
        times.sort_by(f64::total_cmp);
        let [p50, p99] = [50, 99].map(|percent| times[(times.len() - 1) * percent / 100]);
        let step = steps.ms_since(cluster).await;
        lines.push(format!("    {what}: {p50:.1} / {p99:.1}; the mean step took {step:.2}"));
    }

    let cuts = Mean::of(cluster, CUT).await;
    for _ in 0..CUTS {
        let insert = |n| format!("INSERT INTO t{n} VALUES (-1);");
        primary.batch_execute(&String::from_iter((0..CHANGED_TABLES).map(insert))).await?;
        cluster.checkpoint().await;
    }
    let cut = cuts.ms_since(cluster).await;
    lines.push(format!("    the mean cut of {CHANGED_TABLES} changed tables: {cut:.1}"));
    Ok(lines)
}

const STEP: &str = "tidemark_pageserver_difference_seconds";
const CUT: &str = "tidemark_lake_cut_seconds";

/// Of one of the pageserver's histograms.
struct Mean {
    metric: &'static str,
    sum: f64,
    count: f64,
}

impl Mean {
    async fn of(cluster: &Cluster, metric: &'static str) -> Mean {
        let sum = cluster.metric(PAGESERVER, &format!("{metric}_sum")).await;
        Mean { metric, sum, count: cluster.metric(PAGESERVER, &format!("{metric}_count")).await }
    }

    async fn ms_since(self, cluster: &Cluster) -> f64 {
        let now = Mean::of(cluster, self.metric).await;
        1000.0 * (now.sum - self.sum) / (now.count - self.count)
    }
}
