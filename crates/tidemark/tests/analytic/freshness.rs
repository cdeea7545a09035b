//! `latest` includes every commit that was acknowledged before the query began.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use testkit::{Cluster, wait_until};
use tokio::task::JoinSet;
use tokio_postgres::Client;

use crate::{SLOW_STORE, answer, query_metric};

const PROBERS: i32 = 32;
const LOADERS: usize = 8;

#[derive(Default)]
struct Progress {
    probes: AtomicU64,
    is_over: AtomicBool,
}

/// Runs a write until it is acknowledged, through failovers.
async fn commit(url: &str, connection: &mut Option<Client>, sql: &str) {
    loop {
        match connection {
            Some(client) if client.batch_execute(sql).await.is_ok() => return,
            _ => *connection = testkit::try_connect(url).await.ok(),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// Commits, and at once reads that on the other endpoint: by either protocol, in a block or not.
async fn probe(id: i32, url: String, reader: Client, progress: Arc<Progress>) {
    let (mut writer, read) = (None, format!("SELECT n FROM probe WHERE id = {id}"));
    let prepared = reader.prepare(&read).await.unwrap();
    for n in (1i64..).take_while(|_| !progress.is_over.load(Relaxed)) {
        commit(&url, &mut writer, &format!("UPDATE probe SET n = {n} WHERE id = {id}")).await;
        let seen = match n % 3 {
            0 => reader.query_one(&prepared, &[]).await.unwrap().get::<_, i64>(0).to_string(),
            1 => answer(&reader, &read).await,
            _ => answer(&reader, &format!("BEGIN; {read}; COMMIT")).await,
        };
        assert_eq!(seen, n.to_string(), "prober {id} was given a stale answer");
        progress.probes.fetch_add(1, Relaxed);
    }
}

/// Every transaction keeps the sum of the balances at zero.
async fn load(url: String, progress: Arc<Progress>) {
    let mut writer = None;
    while !progress.is_over.load(Relaxed) {
        let (from, to) = (rand::random_range(1..=500), rand::random_range(501..=1000));
        let transfer = format!(
            "UPDATE account SET balance = balance - 1 WHERE id = {from};
             UPDATE account SET balance = balance + 1 WHERE id = {to};
             INSERT INTO transfer VALUES ({from}, {to})"
        );
        commit(&url, &mut writer, &transfer).await;
    }
}

async fn audit(reader: Client, progress: Arc<Progress>) {
    let sql =
        "SELECT count(*), sum(balance), sum(abs(balance)) - 2 * (SELECT count(*) FROM transfer)
               FROM account";
    while !progress.is_over.load(Relaxed) {
        assert_eq!(answer(&reader, sql).await, "1000|0|0");
    }
}

/// `make test-freshness` raises the number.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_commit_is_seen_at_once_under_load_and_faults() {
    let wanted: u64 = std::env::var("TIDEMARK_PROBES").map_or(6_000, |it| it.parse().unwrap());
    let cluster = Cluster::start_with(&SLOW_STORE).await;
    let schema = format!(
        "CREATE TABLE probe AS SELECT id, 0::bigint AS n FROM generate_series(1, {PROBERS}) id;
         CREATE TABLE account AS SELECT id, 0 AS balance FROM generate_series(1, 1000) id;
         ALTER TABLE probe ADD PRIMARY KEY (id);
         ALTER TABLE account ADD PRIMARY KEY (id);
         CREATE TABLE transfer (source integer, target integer);"
    );
    cluster.psql(&schema).await;

    let (progress, mut tasks) = (Arc::new(Progress::default()), JoinSet::new());
    for id in 1..=PROBERS {
        tasks.spawn(probe(id, cluster.url(), cluster.connect_olap().await, progress.clone()));
    }
    for _ in 0..LOADERS {
        tasks.spawn(load(cluster.url(), progress.clone()));
    }
    tasks.spawn(audit(cluster.connect_olap().await, progress.clone()));

    let probe_on = async || {
        let goal = progress.probes.load(Relaxed) + wanted.div_ceil(8);
        while let done = progress.probes.load(Relaxed)
            && done < goal
        {
            wait_until("another probe", async || progress.probes.load(Relaxed) > done).await;
        }
    };
    let faults = async {
        probe_on().await;
        for safekeeper in ["safekeeper-1", "safekeeper-2", "safekeeper-3"] {
            cluster.pause(safekeeper).await;
            probe_on().await;
            cluster.resume(safekeeper).await;
        }
        cluster.failover().await;
        probe_on().await;
        cluster.pause("pageserver-1").await;
        probe_on().await;
        cluster.resume("pageserver-1").await;
        cluster.pause("safekeeper-2").await;
        cluster.failover().await;
        probe_on().await;
        cluster.resume("safekeeper-2").await;
        let under_load = cluster.position().await;
        cluster.wait_for_cut(under_load).await;
        probe_on().await;
    };
    tokio::select! {
        () = faults => progress.is_over.store(true, Relaxed),
        ended = tasks.join_next() => panic!("a client failed: {ended:?}"),
    }
    testkit::patiently("the clients to end", tasks.join_all()).await;

    let wait = query_metric(&cluster, "freshness_wait_seconds_sum").await
        / query_metric(&cluster, "freshness_wait_seconds_count").await;
    let probes = progress.probes.load(Relaxed);
    println!("{probes} probes, none stale; the mean wait was {:.1} ms", wait * 1000.0);
    assert!(probes >= wanted);
    cluster.verify().await;
}

#[tokio::test]
async fn what_was_created_a_moment_ago_is_there() {
    let cluster = Cluster::start_with(&SLOW_STORE).await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    for n in 0..30 {
        answer(&writer, &format!("CREATE TABLE t{n} AS SELECT {n} AS a")).await;
        assert_eq!(
            reader.query_one(&format!("TABLE t{n}"), &[]).await.unwrap().get::<_, i32>(0),
            n
        );
        answer(&writer, &format!("ALTER TABLE t{n} ADD b text DEFAULT 'new'")).await;
        assert_eq!(answer(&reader, &format!("TABLE t{n}")).await, format!("{n}|new"));
        answer(&writer, &format!("DROP TABLE t{n}")).await;
        assert_eq!(crate::refusal(&reader, &format!("TABLE t{n}")).await, "42P01");
    }
    answer(&writer, "CREATE DATABASE other").await;
    let other = cluster.connect_olap_to("other").await;
    assert_eq!(answer(&other, "SELECT current_database()").await, "other");
}
