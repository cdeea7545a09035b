//! No value takes a pageserver down or past its limit on memory, and no worker's death reaches it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use nix::sys::signal::Signal;
use node::processes::{Process, Processes, status_bytes};
use testkit::{Cluster, wait_until};
use tokio_postgres::error::SqlState;

use crate::support::*;

const MEMORY_BYTES: u64 = 2_000_000_000;

async fn start_small() -> Cluster {
    Cluster::start_with(&["--pageserver-memory", &MEMORY_BYTES.to_string()]).await
}

/// The node's own process, and its workers.
fn processes(cluster: &Cluster, name: &str) -> (Process, Vec<Process>) {
    let (mut all, is_worker) = (cluster.processes(name), |process: &Process| {
        let line = std::fs::read_to_string(format!("/proc/{}/cmdline", process.pid));
        line.is_ok_and(|line| line.split('\0').nth(1) == Some(node::worker::SUBCOMMAND))
    });
    let node = Processes::scan().started_with(&cluster.config_file(name)).expect("it runs").clone();
    all.retain(is_worker);
    (node, all)
}

/// The most that the kernel has counted for either pageserver with all its processes, which share
/// the program's pages.
struct Peak(Arc<AtomicU64>);

impl Peak {
    fn watch(cluster: &Cluster) -> Peak {
        let (peak, homes) = (Arc::default(), REPLICAS.map(|name| [cluster.config_file(name)]));
        let watched: std::sync::Weak<AtomicU64> = Arc::downgrade(&peak);
        std::thread::spawn(move || {
            while let Some(peak) = watched.upgrade() {
                let all = Processes::scan();
                for processes in homes.iter().map(|home| all.belonging_to(home)) {
                    let sizes =
                        |name| processes.iter().filter_map(move |it| status_bytes(it.pid, name));
                    let bytes = sizes("RssAnon").sum::<u64>() + sizes("RssFile").max().unwrap_or(0);
                    peak.fetch_max(bytes, Relaxed);
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        });
        Peak(peak)
    }

    fn assert_within_limit(&self, stage: &str) {
        let bytes = self.0.swap(0, Relaxed);
        println!("{stage}: at most {} MB", bytes >> 20);
        assert!((1..MEMORY_BYTES).contains(&bytes), "{bytes} bytes after {stage}");
    }
}

async fn refusal(cluster: &Cluster, query: &str) -> (SqlState, String) {
    let error = cluster.connect_olap().await.simple_query(query).await.expect_err(query);
    let error = error.as_db_error().expect("the session goes on");
    (error.code().clone(), error.message().to_owned())
}

async fn assert_same(cluster: &Cluster, query: &str) {
    assert_eq!(cluster.olap(query).await, cluster.psql(query).await, "{query}");
}

async fn assert_only_the_values_cost(cluster: &Cluster) {
    let too_large = ["numbers", "nulls", "documents", "quotes"]
        .map(|it| (it, SqlState::PROGRAM_LIMIT_EXCEEDED));
    let malformed = ["broken", "zeros"].map(|it| (it, SqlState::DATA_CORRUPTED));
    for (table, code) in too_large.into_iter().chain(malformed) {
        assert_same(cluster, &format!("SELECT count(*), sum(n) FROM {table}")).await;
        assert_same(cluster, &format!("SELECT v FROM {table} WHERE n = 2")).await;
        assert_eq!(refusal(cluster, &format!("SELECT v FROM {table}")).await.0, code, "{table}");
    }
    for query in [
        "SELECT n, length(v) FROM texts ORDER BY n",
        "SELECT n FROM texts WHERE v > 'x'",
        "SELECT count(*), sum(n) FROM many",
        "SELECT v FROM many WHERE n = 77",
        "SELECT v FROM lookalikes ORDER BY n",
        "SELECT count(*), sum(n), count(terms) FROM aging",
        "SELECT n, md5(terms) FROM aging WHERE n = 7",
    ] {
        assert_same(cluster, query).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn hostile_values_loads_and_images_stay_within_the_limit() {
    let cluster = start_small().await;
    let (peak, nodes) = (Peak::watch(&cluster), REPLICAS.map(|name| processes(&cluster, name).0));
    // The eighth file makes a merge, which gives every row the default.
    cluster.psql("CREATE TABLE aging (n int)").await;
    for _ in 0..8 {
        cluster.psql("INSERT INTO aging SELECT generate_series(1, 4500)").await;
        cluster.checkpoint().await;
    }
    cluster.psql("ALTER TABLE aging ADD terms text DEFAULT repeat('x', 500000)").await;
    cluster.psql(include_str!("hostile.sql")).await;
    assert_only_the_values_cost(&cluster).await;
    cluster.checkpoint().await;
    peak.assert_within_limit("hostile values");

    let scale: u32 = std::env::var("TIDEMARK_SCALE").map_or(1, |it| it.parse().expect("a number"));
    let load = &format!("
        CREATE TABLE narrow AS SELECT n, md5(n::text) AS word FROM generate_series(1, 1000000 * {scale}) n;
        CREATE TABLE wide (n int, v text); ALTER TABLE wide ALTER v SET STORAGE EXTERNAL;
        INSERT INTO wide SELECT n, repeat(md5(n::text), 3000) FROM generate_series(1, 800 * {scale}) n;
        -- These are decoded like any other, and one page stands for gigabytes.
        CREATE TABLE long (v text COMPRESSION lz4);
        INSERT INTO long SELECT v FROM repeat('x', 20000000) v, generate_series(1, 12 * {scale})");
    cluster.psql(load).await;
    assert_same(&cluster, "SELECT count(*), max(word), (SELECT max(md5(v)) FROM wide) FROM narrow")
        .await;
    assert_same(&cluster, "SELECT count(*), max(length(v)) FROM long").await;
    cluster.checkpoint().await;
    peak.assert_within_limit("bulk loads");

    cluster.compact().await;
    peak.assert_within_limit("imaging");
    assert!(nodes.iter().all(Process::is_alive));

    for name in REPLICAS.into_iter().chain(["query-1"]) {
        cluster.wipe(name).await;
        cluster.start_node(name).await;
    }
    cluster.wait_until_whole().await;
    cluster.cold_failover().await;
    assert_only_the_values_cost(&cluster).await;
    peak.assert_within_limit("rebuilding");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_ends_its_worker_costs_only_its_table() {
    let cluster = start_small().await;
    let (peak, nodes) = (Peak::watch(&cluster), REPLICAS.map(|name| processes(&cluster, name).0));
    // Each value is within its own bound, and the row within its, but no worker has room for it.
    let setup = "
        CREATE TABLE other AS SELECT 1 AS n;
        CREATE TABLE heavy (a text, b text, c text, d text, e text);
        INSERT INTO heavy SELECT v, v, v, v, left(v, 990000) FROM repeat('x', 31000000) v";
    cluster.psql(setup).await;
    let (_, why) = refusal(&cluster, "SELECT count(*) FROM heavy").await;
    assert!(why.contains("that a worker can have"), "{why}");
    assert!(REPLICAS.iter().any(|name| cluster.log(name).contains("memory allocation of")));

    cluster.psql("INSERT INTO other VALUES (2)").await;
    assert_eq!(cluster.olap("SELECT sum(n) FROM other").await, "3");
    let why = cluster.try_tidemark(&["checkpoint"]).await.unwrap_err();
    assert!(why.contains("postgres.public.heavy is"), "{why}");
    assert_eq!(cluster.snapshot_summary("other").await.unwrap()["total-records"], "2");
    cluster.psql("TRUNCATE heavy; INSERT INTO heavy VALUES ('a')").await;
    assert_eq!(cluster.olap("SELECT a FROM heavy").await, "a");
    assert!(nodes.iter().all(Process::is_alive));
    peak.assert_within_limit("a runaway");
}

#[tokio::test(flavor = "multi_thread")]
async fn workers_that_are_killed_cost_no_table_and_end_with_their_node() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let (name, client) = (REPLICAS[0], cluster.connect().await);
    let node = processes(&cluster, name).0;
    cluster.psql("CREATE TABLE t (n int, word text)").await;
    let deaths = async || cluster.metric(name, "tidemark_worker_deaths_total").await;
    let kill_them_at_work = async || {
        let insert = "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 20000) n";
        client.batch_execute(insert).await.unwrap();
        processes(&cluster, name).1.iter().for_each(|worker| worker.signal(Signal::SIGKILL));
        deaths().await >= 20.0
    };
    wait_until("twenty jobs to lose their workers", kill_them_at_work).await;
    assert_same(&cluster, "SELECT count(*), max(word) FROM t").await;
    cluster.compact().await;
    cluster.verify().await;
    assert_eq!(metric(&cluster, name, "unreadable_tables_total").await, 0);

    let workers = processes(&cluster, name).1;
    assert!(node.is_alive() && !workers.is_empty());
    node.signal(Signal::SIGKILL);
    wait_until("the workers to end", async || !workers.iter().any(Process::is_alive)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn small_steps_do_not_wait_for_the_workers_of_large_ones() {
    let options = ["--replicas", "1", "--pageserver-memory", &MEMORY_BYTES.to_string()];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    cluster.psql("CREATE TABLE other (n int); CREATE TABLE swelling (v text)").await;
    let is_background = |worker: &Process| {
        let niceness = |pid| {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            stat.rsplit_once(") ")?.1.split(' ').nth(16)?.parse::<i32>().ok()
        };
        niceness(worker.pid) > niceness(std::process::id())
    };
    let signal = |signal| {
        let workers = processes(&cluster, name).1.into_iter().filter(is_background);
        workers.for_each(|worker| worker.signal(signal))
    };
    let swell = "INSERT INTO swelling SELECT v FROM repeat('x', 5000000) v, generate_series(1, 10)";
    let jobs = async || cluster.metric(name, r#"tidemark_worker_jobs{pool="large"}"#).await;
    // A job that is given up takes its worker with it, so those that follow are frozen too.
    let is_stuck = async || {
        if jobs().await == 0.0 {
            cluster.psql(swell).await;
        }
        signal(Signal::SIGSTOP);
        processes(&cluster, name).1.iter().any(|it| it.is_paused) && jobs().await > 0.0
    };
    for n in 1..=10 {
        wait_until("a large job to be stuck", is_stuck).await;
        cluster.psql(&format!("INSERT INTO other VALUES ({n})")).await;
        assert_eq!(cluster.olap("SELECT max(n) FROM other").await, n.to_string());
    }
    signal(Signal::SIGCONT);
    assert_same(&cluster, "SELECT count(*) FROM swelling").await;
}
