//! A new primary begins with the last one's hot pages, and they are the pageservers' to the byte.

use std::path::PathBuf;

use node::processes::Processes;
use testkit::workload::Workload;
use testkit::{Cluster, wait_until};

const PAGES: f64 = 10_000.0;
/// With one row on each page.
const TABLE: &str = "CREATE TABLE t (id int, n int, padding char(500)) WITH (fillfactor = 10);
    INSERT INTO t SELECT generate_series(1, 10000), 0, ''";

async fn start() -> Cluster {
    let settings = ["--set", "shared_buffers=256MB", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&[&settings[..], &["--query-nodes", "0"]].concat()).await;
    cluster.psql(TABLE).await;
    cluster
}

/// Gives the waiting primary.
async fn wait_until_held(cluster: &Cluster) -> &'static str {
    let name = if cluster.leader().await.name == "primary-1" { "primary-2" } else { "primary-1" };
    let holds = async || cluster.metric(name, "tidemark_primary_held_pages").await >= PAGES;
    wait_until("the waiting primary to hold the hot pages", holds).await;
    name
}

async fn assert_few_were_fetched(cluster: &Cluster, name: &str) {
    let fetched = cluster.reported_metric(name, "tidemark_primary_fetched_pages_total").await;
    assert!(fetched < Some(PAGES / 5.0), "{fetched:?}");
}

#[tokio::test]
async fn held_pages_follow_the_log() {
    let cluster = start().await;
    cluster.psql("CREATE EXTENSION pageinspect; CREATE INDEX i ON t (id, n);\nVACUUM t").await;
    let successor = wait_until_held(&cluster).await;
    cluster.psql("UPDATE t SET n = 1; DELETE FROM t WHERE id > 9000;\nVACUUM t").await;
    cluster.psql("INSERT INTO t SELECT generate_series(9001, 9500), 2, ''").await;
    cluster.psql("DELETE FROM t WHERE id % 100 = 0").await;

    // Reading them in this way sets no hints.
    let bytes = "
        SELECT name, fork, count(*), md5(string_agg(md5(get_raw_page(name, fork, block)), '' ORDER BY block))
        FROM (VALUES ('t', 'main'), ('t', 'vm'), ('i', 'main')) forks (name, fork),
            generate_series(0, pg_relation_size(name::regclass, fork) / 8192 - 1) block
        GROUP BY 1, 2 ORDER BY 1, 2";
    cluster.psql("ALTER SYSTEM SET shared_buffers = '1MB'").await;
    cluster.failover().await;
    let held = cluster.psql(bytes).await;
    assert_eq!(cluster.psql("SELECT count(*), sum(n) FROM t").await, "9405|9900");
    assert_few_were_fetched(&cluster, successor).await;

    // With so few buffers, the next one begins cold.
    let cold = cluster.failover().await.name;
    assert_eq!(cluster.psql(bytes).await, held);
    assert!(cluster.metric(&cold, "tidemark_primary_fetched_pages_total").await > PAGES * 0.9);
}

#[tokio::test]
async fn inherited_pages_that_are_changed_or_cut_off_stay_so() {
    let cluster = start().await;
    let successor = wait_until_held(&cluster).await;
    // The successor then writes each change to its cache at once, and reads it back from there.
    cluster.psql("ALTER SYSTEM SET shared_buffers = '1MB'").await;
    cluster.psql("DELETE FROM t WHERE id > 9000;\nVACUUM t").await;
    cluster.failover().await;
    cluster
        .psql("UPDATE t SET n = 1 WHERE id % 2 = 0; DELETE FROM t WHERE id > 8900;\nVACUUM t")
        .await;
    cluster.psql("INSERT INTO t SELECT generate_series(8901, 10000), 1, ''").await;
    let sums = "SELECT sum(n), sum(id) FROM t";
    assert_eq!(cluster.psql(sums).await, "5550|50005000");

    let supervisor = Processes::scan().started_with(&cluster.config_file(successor)).unwrap().pid;
    let open = std::fs::read_dir(format!("/proc/{supervisor}/fd")).unwrap().flatten();
    let is_it = |path: &PathBuf| format!("{:?}", path.read_link()).contains("held-pages");
    let file = open.map(|it| it.path()).find(is_it).unwrap();
    wait_until("their memory to be given back", async || file.metadata().unwrap().len() == 0).await;
    assert_eq!(cluster.psql(sums).await, "5550|50005000");
    assert_few_were_fetched(&cluster, successor).await;
}

#[tokio::test]
async fn a_database_that_takes_a_dropped_ones_number_gets_none_of_its_pages() {
    let cluster = start().await;
    let copy = "CREATE DATABASE copy TEMPLATE source OID 99999";
    cluster
        .psql("CREATE DATABASE source;\n\\connect source\nCREATE TABLE u AS SELECT 1 AS n")
        .await;
    cluster.psql(&format!("{copy};\n\\connect copy\nUPDATE u SET n = 2")).await;
    // A list that has this table has the copy's pages too, and they come first.
    cluster.psql(&TABLE.replace(" t ", " later ")).await;
    let successor = wait_until_held(&cluster).await;
    let holds =
        async || cluster.metric(successor, "tidemark_primary_held_pages").await >= 2.0 * PAGES;
    wait_until("the waiting primary to hold both tables", holds).await;
    cluster.psql(&format!("DROP DATABASE copy;\n{copy}")).await;
    cluster.failover().await;
    assert_eq!(cluster.psql("\\connect copy\nTABLE u").await, "1");
}

#[tokio::test]
async fn all_of_postgresql_goes_on_from_held_pages() {
    let cluster = start().await;
    let mut workload = Workload::start(&cluster).await;
    workload.wait_for_rounds(1).await;
    let successor = wait_until_held(&cluster).await;
    workload.wait_for_rounds(2).await;
    cluster.failover().await;
    assert!(cluster.log(successor).contains("begins with "));
    workload.wait_for_rounds(1).await;
    workload.stop().await;
    workload.verify().await;
}
