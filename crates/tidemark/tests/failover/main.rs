//! A primary holds nothing that matters, and a replaced one can do no harm.

mod copies;
mod disk;
mod extremes;
mod safekeepers;
mod succession;

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::State;
use node::postgres::Postgres;
use testkit::{Cluster, connect, patiently, try_connect, try_run, wait_until};

const WRITERS: usize = 16;

/// Each transaction writes its number into two tables, a statement at a time.
#[derive(Default)]
struct Load {
    next: AtomicI64,
    acknowledged: Mutex<BTreeSet<i64>>,
    is_over: AtomicBool,
}

impl Load {
    async fn write(&self, url: &str) {
        while !self.is_over.load(SeqCst) {
            let Ok(client) = try_connect(url).await else { continue };
            while !self.is_over.load(SeqCst) {
                let n = self.next.fetch_add(1, SeqCst);
                let first =
                    client.batch_execute(&format!("BEGIN; INSERT INTO debit VALUES ({n})")).await;
                if first.is_err()
                    || client
                        .batch_execute(&format!("INSERT INTO credit VALUES ({n}); COMMIT"))
                        .await
                        .is_err()
                {
                    break;
                }
                self.acknowledged.lock().unwrap().insert(n);
            }
        }
    }

    /// Commits go on, and the analytic endpoint sees the last of them at once.
    async fn wait_for_fresh_read(&self, cluster: &Cluster) {
        self.wait_for_more_commits().await;
        let analyst = cluster.connect_olap().await;
        let last = *self.acknowledged.lock().unwrap().last().unwrap();
        let rows = analyst.query(&format!("SELECT n FROM credit WHERE n = {last}"), &[]).await;
        assert_eq!(rows.unwrap().len(), 1, "a read was stale");
    }

    async fn wait_for_more_commits(&self) {
        let count = || self.acknowledged.lock().unwrap().len();
        let goal = count() + 2000;
        wait_until("more commits", async || count() >= goal).await;
    }
}

/// Runs `faults` under load, and checks that every acknowledged commit is there, and none by half.
async fn survives(options: &[&str], faults: impl AsyncFnOnce(&Cluster, &Load)) {
    let cluster = Cluster::start_with(options).await;
    cluster.psql("CREATE TABLE debit (n bigint PRIMARY KEY); CREATE TABLE credit (LIKE debit INCLUDING ALL)").await;
    let (load, url) = (Load::default(), cluster.url());
    let script = async {
        load.wait_for_more_commits().await;
        faults(&cluster, &load).await;
        load.wait_for_more_commits().await;
        load.is_over.store(true, SeqCst);
    };
    tokio::join!(script, join_all((0..WRITERS).map(|_| load.write(&url))));

    let numbers = async |table| -> BTreeSet<i64> {
        cluster
            .psql(&format!("SELECT n FROM {table}"))
            .await
            .lines()
            .map(|n| n.parse().unwrap())
            .collect()
    };
    let (debits, credits) = (numbers("debit").await, numbers("credit").await);
    assert_eq!(debits.symmetric_difference(&credits).next(), None, "a transaction is half there");
    assert_eq!(
        load.acknowledged.lock().unwrap().difference(&debits).next(),
        None,
        "a commit is lost"
    );
}

#[tokio::test]
async fn no_commit_is_lost_with_the_primary_and_its_directory() {
    survives(&["--store-latency", "2s..5s"], async |cluster, load| {
        for _ in 0..4 {
            cluster.failover().await;
            load.wait_for_more_commits().await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_crashed_backend_or_a_lost_postmaster_ends_the_incarnation() {
    survives(&[], async |cluster, load| {
        for (victim, signal) in [
            ("backend", Signal::SIGKILL),
            ("postmaster", Signal::SIGKILL),
            ("postmaster", Signal::SIGSTOP),
        ] {
            let old = cluster.leader().await;
            let pid = match victim {
                "postmaster" => cluster.status_of(&old.name).await.postmaster_pid.unwrap() as i32,
                _ => cluster
                    .psql("SELECT min(pid) FROM pg_stat_activity WHERE query ~ '^(BEGIN|INSERT)'")
                    .await
                    .parse()
                    .unwrap(),
            };
            kill(Pid::from_raw(pid), signal).unwrap();
            cluster.leader_after(&old).await;
            load.wait_for_more_commits().await;
        }
    })
    .await;
}

#[tokio::test]
async fn no_commit_is_lost_when_everything_is_killed_at_once() {
    survives(&[], async |cluster, _| {
        let names: Vec<_> =
            cluster.config().members.into_iter().map(|member| member.name).collect();
        join_all(names.iter().map(|name| cluster.kill(name))).await;
        cluster.up(&[]).await;
    })
    .await;
}

#[tokio::test]
async fn a_frozen_primary_that_wakes_up_answers_nothing() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 'old' AS value").await;
    let old = cluster.leader().await;
    let url = cluster.url_of(&old.name);
    let (reader, writer) = (connect(&url).await, connect(&url).await);
    reader.batch_execute("SELECT value FROM t").await.unwrap();
    let supervisor = cluster
        .processes(&old.name)
        .into_iter()
        .find(|process| process.pid == old.pids[0])
        .unwrap();

    cluster.pause(&old.name).await;
    cluster.leader_after(&old).await;
    cluster.psql("UPDATE t SET value = 'new'").await;

    // The supervisor wakes last, so that it is the shim alone that must stay silent.
    for process in
        cluster.processes(&old.name).iter().filter(|process| process.pid != supervisor.pid)
    {
        process.signal(Signal::SIGCONT);
    }
    let both = async {
        tokio::join!(
            reader.batch_execute("SELECT value FROM t"),
            writer.batch_execute("INSERT INTO t VALUES ('stale')")
        )
    };
    let (read, written) = patiently("the old primary's clients to get errors", both).await;
    read.expect_err("a stale read was answered");
    written.expect_err("a stale write was acknowledged");

    cluster.resume(&old.name).await;
    cluster.wait_for_state(&old.name, State::Waiting).await;
    assert_eq!(cluster.failover().await.name, old.name);
    assert_eq!(cluster.psql("SELECT value FROM t").await, "new");
}

#[tokio::test]
async fn placeholders_are_never_taken_for_data() {
    let cluster = Cluster::start().await;
    let path = cluster
        .psql("CREATE TABLE t AS SELECT 1; CHECKPOINT; SELECT pg_relation_filepath('t')")
        .await;
    let client = cluster.connect().await;
    client.batch_execute(&format!("SELECT pg_read_binary_file('{path}')")).await.unwrap_err();
    client.batch_execute(&format!("SELECT lo_import('./{path}')")).await.unwrap_err();

    let leader = cluster.leader().await.name;
    cluster.kill(&leader).await;
    let mut entries = cluster.node_dir(&leader).read_dir().unwrap().map(|it| it.unwrap().path());
    let left_behind = entries.find(|it| it.is_dir()).unwrap();
    let reachable = tempfile::tempdir().unwrap();
    let data = reachable.path().join("data");
    std::fs::rename(left_behind, &data).unwrap();
    let postgres = Postgres::find().unwrap();
    postgres.hand_over(reachable.path()).unwrap();
    let mut stock = tokio::process::Command::from(postgres.server_command("postgres"));
    let refusal = patiently("a refusal", try_run(stock.arg("-D").arg(&data))).await.unwrap_err();
    assert!(refusal.contains("tidemark-placeholders"), "{refusal}");
}
