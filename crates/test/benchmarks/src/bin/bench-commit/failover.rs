//! The time from killing a loaded primary, and deleting its directory, to the next commit through
//! the gateway. The store takes 2 to 5 s a request, and the database has two sizes.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use testkit::Cluster;

use crate::pgbench::RAMP;
use crate::workload::Database;
use crate::{Options, spread, start_cluster, verdict};

const CLIENTS: usize = 32;
const GOAL_SECONDS: f64 = 3.0;
const PROBE: &str =
    "UPDATE price SET revision = revision + 1 WHERE sailing_id = 50000 AND equipment = 1";

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let title = "Failover, store at 2 to 5 s";
    let mut table =
        vec![format!("{title:<29}{:<41}goal: {GOAL_SECONDS} s", "seconds from kill to commit")];
    for bookings in [options.bookings / 10, options.bookings * 5 / 2] {
        let cluster = start_cluster(&[]).await;
        let url = cluster.url();
        let mut database = Database::create(options, &url, bookings).await?;
        let size = cluster.psql("SELECT pg_size_pretty(pg_database_size('postgres'))").await;
        cluster.checkpoint().await;
        cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;

        let mut seconds = Vec::new();
        for _ in 0..options.runs {
            let load = database.mix(CLIENTS, Some(options.rate()), Duration::from_secs(60));
            let (broken, outage) = tokio::join!(load.run_until_broken(&url), time_outage(&cluster));
            let (outcome, ending) = broken?;
            ensure!(ending.is_err(), "pgbench did not notice that its primary was killed");
            database.record(&outcome, CLIENTS);
            eprintln!("{size}: the next commit came after {outage:.2?}.");
            seconds.push(outage.as_secs_f64());
        }
        database.audit(&url).await?;
        let met = seconds.iter().all(|seconds| *seconds <= GOAL_SECONDS);
        table.push(format!("  {size:<27}{:<41}{}", spread(&seconds, 2), verdict(met)));
    }
    Ok(table)
}

async fn time_outage(cluster: &Cluster) -> Duration {
    tokio::time::sleep(2 * RAMP).await;
    let (old, url) = (cluster.leader().await.name, cluster.url());
    let killed = Instant::now();
    cluster.kill(&old).await;

    // On a task of its own, so that the time to delete the directory is not counted.
    let probe = tokio::spawn(async move {
        let commit = async || testkit::try_connect(&url).await?.batch_execute(PROBE).await;
        while commit().await.is_err() && killed.elapsed() < testkit::PATIENCE {}
        killed.elapsed()
    });
    cluster.wipe(&old).await;
    let outage = probe.await.expect("the probe does not panic");
    cluster.start_node(&old).await;
    outage
}
