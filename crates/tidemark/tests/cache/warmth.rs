//! A new primary fetches the last one's hot pages unasked, and none of them replaces a newer one.

use std::os::unix::fs::PermissionsExt;

use futures::future::join_all;
use nix::sys::signal::Signal;
use testkit::{Cluster, run, wait_for, wait_until};
use tokio::process::Command;

const WARMERS: usize = 4;
const PAGES: f64 = 10_000.0;
/// With one row on each page.
const TABLE: &str = "CREATE TABLE t (id int, n int, padding char(500)) WITH (fillfactor = 10);
    INSERT INTO t SELECT generate_series(1, 10000), 0, ''";

/// Gives the waiting primary, once it knows of the table's pages.
async fn start() -> (Cluster, &'static str) {
    let settings = ["--set", "shared_buffers=256MB", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&[&settings[..], &["--query-nodes", "0"]].concat()).await;
    cluster.psql(TABLE).await;
    let name = if cluster.leader().await.name == "primary-1" { "primary-2" } else { "primary-1" };
    let knows = async || cluster.metric(name, "tidemark_primary_hot_pages").await >= PAGES;
    wait_until("the waiting primary to know the hot pages", knows).await;
    (cluster, name)
}

async fn wait_until_warm(cluster: &Cluster, name: &str) {
    let are_done = async || cluster.log(name).matches("has fetched its share").count() == WARMERS;
    wait_until("the pages to be fetched", are_done).await;
}

#[tokio::test]
async fn the_hot_pages_are_there_before_anyone_asks() {
    let (cluster, successor) = start().await;
    cluster.failover().await;
    wait_until_warm(&cluster, successor).await;
    assert_eq!(cluster.psql("SELECT count(*), sum(id) FROM t").await, "10000|50005000");
    let missed = cluster.reported_metric(successor, "tidemark_primary_fetched_pages_total").await;
    assert!(missed < Some(PAGES / 5.0), "{missed:?}");
}

#[tokio::test]
async fn pages_that_are_changed_or_cut_off_meanwhile_stay_so() {
    let (cluster, successor) = start().await;
    // The successor then writes each change to its cache at once, and reads it back from there.
    cluster.psql("ALTER SYSTEM SET shared_buffers = '1MB'").await;
    // And it does not start until this is read.
    let folder = tempfile::Builder::new().permissions(PermissionsExt::from_mode(0o755)).tempdir();
    let pipe = folder.as_ref().unwrap().path().join("pipe");
    run(Command::new("mkfifo").arg("--mode=666").arg(&pipe)).await;
    cluster.psql(&format!("ALTER SYSTEM SET external_pid_file = '{}'", pipe.display())).await;
    cluster.psql("DELETE FROM t WHERE id > 9000;\nVACUUM t").await;
    cluster.kill(&cluster.leader().await.name).await;
    let boots = async || cluster.status_of(successor).await.postmaster_pid.is_some();
    wait_until("the successor to boot", boots).await;

    // Each warmer is frozen after it has asked for pages, and before it has taken them.
    let pageservers = ["pageserver-1", "pageserver-2"];
    join_all(pageservers.map(|name| cluster.pause(name))).await;
    run(Command::new("cat").arg(&pipe)).await;
    let waiting_warmers = async || {
        let mut found = cluster.processes(successor);
        for (file, word) in [("cmdline", "tidemark warmer"), ("wchan", "poll")] {
            let read = |pid| std::fs::read_to_string(format!("/proc/{pid}/{file}"));
            found.retain(|it| read(it.pid).is_ok_and(|text| text.contains(word)));
        }
        (found.len() == WARMERS).then_some(found)
    };
    let warmers = wait_for("the warmers to wait for pages", waiting_warmers).await;
    warmers.iter().for_each(|it| it.signal(Signal::SIGSTOP));
    join_all(pageservers.map(|name| cluster.resume(name))).await;
    cluster.psql("UPDATE t SET n = 1; DELETE FROM t WHERE id > 8900;\nVACUUM t").await;

    warmers.iter().for_each(|it| it.signal(Signal::SIGCONT));
    wait_until_warm(&cluster, successor).await;
    cluster.psql("INSERT INTO t SELECT generate_series(8901, 10000), 1, ''").await;
    assert_eq!(cluster.psql("SELECT sum(n), sum(id) FROM t").await, "10000|50005000");
}
