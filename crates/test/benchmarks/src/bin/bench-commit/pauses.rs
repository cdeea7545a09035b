//! Commit latency while one safekeeper keeps pausing, against calm runs before and after.
//!
//! The load is open loop, so a stall counts against every transaction that should have started in it.

use std::time::Duration;

use anyhow::Result;
use testkit::Cluster;
use tokio::time::{interval, sleep};

use crate::workload::Database;
use crate::{Options, median, start_cluster, verdict};

const CLIENTS: usize = 64;
const PAUSE: Duration = Duration::from_millis(800);
const PAUSE_EVERY: Duration = Duration::from_secs(3);
const GOAL_P99_RATIO: f64 = 1.5;
const GOAL_MAX_MS: f64 = 400.0;

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&[]).await;
    let url = cluster.url();
    let mut database = Database::create(options, &url, options.bookings).await?;
    let load = database.mix(CLIENTS, Some(options.rate()), options.run_time());

    let mut runs = Vec::new();
    for victim in [None, Some("safekeeper-1"), Some("safekeeper-2"), Some("safekeeper-3"), None] {
        cluster.checkpoint().await;
        eprintln!("Pausing {}.", victim.unwrap_or("nothing"));
        let outcome = tokio::select! {
            outcome = load.run(&url) => outcome?,
            () = keep_pausing(&cluster, victim.unwrap_or_default()), if victim.is_some() => unreachable!(),
        };
        if let Some(victim) = victim {
            cluster.resume(victim).await;
        }
        database.record(&outcome, 0);
        runs.push((victim, outcome));
    }
    database.audit(&url).await?;

    let calm: Vec<_> = runs
        .iter()
        .filter(|(victim, _)| victim.is_none())
        .map(|(_, calm)| calm.latency_ms(0.99))
        .collect();
    let title = format!("Paused 800 ms in 3 s, {}/s", options.rate());
    let goal = format!("goal: {GOAL_P99_RATIO} times, {GOAL_MAX_MS} ms");
    let mut table = vec![format!(
        "{title:<31}{:<8}{:<8}{:<14}{:<11}{goal}",
        "p50 ms", "p99 ms", "max ms", "p99 ratio"
    )];
    for (victim, outcome) in runs {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|quantile| outcome.latency_ms(quantile));
        let ratio = p99 / median(&calm);
        let against_calm = victim.map(|_| {
            format!("{ratio:<11.2}{}", verdict(ratio <= GOAL_P99_RATIO && max < GOAL_MAX_MS))
        });
        table.push(format!(
            "  {:<29}{p50:<8.2}{p99:<8.2}{max:<14.1}{}",
            victim.unwrap_or("calm"),
            against_calm.unwrap_or_default()
        ));
    }
    Ok(table)
}

async fn keep_pausing(cluster: &Cluster, name: &str) {
    let mut rounds = interval(PAUSE_EVERY);
    loop {
        rounds.tick().await;
        cluster.pause(name).await;
        sleep(PAUSE).await;
        cluster.resume(name).await;
    }
}
