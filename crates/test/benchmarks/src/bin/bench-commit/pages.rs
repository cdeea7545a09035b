//! How fast one pageserver ingests Kestrel's log, and how long a page on its disk takes to arrive.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use node::State;
use pageclient::{PageClient, ReadAt};
use pgformat::relation::{Fork, PageId};
use rand::seq::IndexedRandom;
use testkit::{Cluster, wait_for, wait_until};

use crate::workload::Database;
use crate::{Options, cores, start_cluster, verdict};

const MEASURED: &str = "pageserver-1";
const OTHER: &str = "pageserver-2";

/// Three times Kestrel's peak.
const INGEST_GOAL_TPS: f64 = 120_000.0;
const READ_GOAL_MS: f64 = 1.0;
const MOVE_GOAL_MS: f64 = 1000.0;

/// Enough for many layers, so that writing them is part of the measurement.
const BACKLOG_BYTES: u64 = 600 << 20;
const READS: usize = 20_000;

pub async fn measure(options: &Options) -> Result<Vec<String>> {
    let cluster = start_cluster(&[]).await;
    let mut database = Database::create(options, &cluster.url(), options.bookings).await?;
    cluster.checkpoint().await;
    let mut table = vec![format!("One pageserver, {} bookings:", options.bookings)];
    table.push(ingest(options, &cluster, &mut database).await?);

    cluster.start_node(OTHER).await;
    cluster.wait_for_state(OTHER, State::Up).await;
    cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;
    cluster.cold_failover().await;
    table.push(percentiles("a page into PostgreSQL, idle", reads_by_postgres(&cluster).await?));

    let (client, pages) = (PageClient::new(&cluster.config()), kestrels_pages(&cluster).await?);
    let (url, load) =
        (cluster.url(), database.mix(cores(), Some(options.rate()), options.run_time()));
    let reads = reads_by_client(&client, &pages, options.run_time());
    let (outcome, reads) = tokio::try_join!(load.run(&url), reads)?;
    database.record(&outcome, 0);
    let what = format!("a page to a client, at {:.0} tps", outcome.writes_per_second);
    table.push(percentiles(&what, reads));

    // Whichever replica the client prefers, one of the two pauses makes it move.
    let mut slowest_ms: f64 = 0.0;
    for name in [MEASURED, OTHER] {
        cluster.pause(name).await;
        let reads = reads_by_client(&client, &pages, Duration::from_secs(1)).await?;
        slowest_ms = reads.into_iter().fold(slowest_ms, f64::max);
        cluster.resume(name).await;
    }
    table.push(format!(
        "  slowest read with each replica paused in turn: {slowest_ms:.0} ms; under {MOVE_GOAL_MS} ms: {}",
        verdict(slowest_ms < MOVE_GOAL_MS)
    ));
    database.audit(&url).await?;
    Ok(table)
}

/// The uploader is stopped while the mix runs, and timed while it catches up alone. Meanwhile the
/// store is stalled, so that the log stays on the safekeepers.
async fn ingest(options: &Options, cluster: &Cluster, database: &mut Database) -> Result<String> {
    ensure!(cluster.metric(MEASURED, "tidemark_pageserver_generation").await > 0.0);
    cluster.stop_node(MEASURED).await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let (start, mut writes) = (cluster.position().await, 0);
    while cluster.position().await.bytes_since(start) < BACKLOG_BYTES {
        eprintln!("Running the mix for its log.");
        let load = database.mix(4 * cores(), None, options.run_time());
        let outcome = load.run(&cluster.url()).await?;
        database.record(&outcome, 0);
        let counts = load.scripts.iter().zip(outcome.acknowledged);
        writes += counts.filter(|(script, _)| script.writes).map(|(_, count)| count).sum::<u64>();
    }
    let end = cluster.position().await;
    let bytes_per_write = end.bytes_since(start) as f64 / writes as f64;
    cluster.stop_node(OTHER).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;

    cluster.start_node(MEASURED).await;
    let consumed = async || cluster.status_of(MEASURED).await.consumed;
    let (from, started) = (wait_for("ingest to begin", consumed).await, Instant::now());
    wait_until("the backlog to be ingested", async || consumed().await >= Some(end)).await;
    let bytes_per_second = end.bytes_since(from) as f64 / started.elapsed().as_secs_f64();
    let tps = bytes_per_second / bytes_per_write;
    Ok(format!(
        "  ingest: {:.0} MB/s, which at {bytes_per_write:.0} bytes a write is {tps:.0} tps; at least {INGEST_GOAL_TPS} tps: {}",
        bytes_per_second / 1e6,
        verdict(tps >= INGEST_GOAL_TPS)
    ))
}

/// On a primary that has just booted, so has none of the pages. Each is read once, and timed inside
/// the backend.
async fn reads_by_postgres(cluster: &Cluster) -> Result<Vec<f64>> {
    let script = format!(
        "CREATE EXTENSION pg_prewarm;
         CREATE FUNCTION read_ms(relation oid, block bigint) RETURNS float8 LANGUAGE plpgsql AS $$
             DECLARE started timestamptz := clock_timestamp();
                     blocks bigint := pg_prewarm(relation, 'read', 'main', block, block);
             BEGIN RETURN extract(epoch FROM clock_timestamp() - started) * 1000; END $$;
         SELECT read_ms(oid, block) FROM (
             SELECT oid, block FROM pg_class, generate_series(0, pg_relation_size(oid) / 8192 - 1) block
             WHERE relnamespace = 'public'::regnamespace ORDER BY random() LIMIT {READS}) AS pages"
    );
    let served = async || {
        let requests = "tidemark_pageserver_read_seconds_count";
        cluster.metric(MEASURED, requests).await + cluster.metric(OTHER, requests).await
    };
    let before = served().await;
    let times: Vec<f64> =
        cluster.psql(&script).await.lines().map(str::parse).collect::<Result<_, _>>()?;
    let requests = served().await - before;
    ensure!(
        requests > 0.9 * times.len() as f64,
        "{} reads made only {requests} requests",
        times.len()
    );
    Ok(times)
}

async fn kestrels_pages(cluster: &Cluster) -> Result<Vec<PageId>> {
    const FIRST_USER_OID: u32 = 16384;
    let state = PageClient::new(&cluster.config()).boot_state(cluster.position().await).await?;
    let mut forks = state.relations;
    forks.retain(|(fork, _)| fork.file.number >= FIRST_USER_OID && fork.fork == Fork::Main);
    Ok(forks
        .into_iter()
        .flat_map(|(fork, blocks)| (0..blocks).map(move |it| fork.page(it)))
        .collect())
}

async fn reads_by_client(
    client: &PageClient,
    pages: &[PageId],
    time: Duration,
) -> Result<Vec<f64>> {
    let (end, mut times) = (Instant::now() + time, Vec::new());
    while Instant::now() < end {
        let page = *pages.choose(&mut rand::rng()).context("there are no pages")?;
        let started = Instant::now();
        client.pages(page.relation, page.block, 1, ReadAt::at_least(Default::default())).await?;
        times.push(started.elapsed().as_secs_f64() * 1000.0);
    }
    Ok(times)
}

fn percentiles(what: &str, mut times_ms: Vec<f64>) -> String {
    times_ms.sort_by(f64::total_cmp);
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| times_ms[(times_ms.len() - 1) * percent / 100]);
    format!(
        "  {what}: p50 {p50:.2} ms, p99 {p99:.2} ms, max {max:.1} ms; p99 under {READ_GOAL_MS} ms: {}",
        verdict(p99 < READ_GOAL_MS)
    )
}
