//! Transactions and records larger than any buffer, and a log that stock tools read.

use base::Lsn;
use pgformat::wal::segment_name;
use testkit::{Cluster, postgres_program, run, wait_until};

/// `make test-huge` raises this to several gigabytes.
fn transaction_megabytes() -> u64 {
    std::env::var("TIDEMARK_TRANSACTION_MB").map_or(400, |text| text.parse().expect("a number"))
}

fn peak_memory_megabytes(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

#[tokio::test]
async fn a_huge_transaction_commits_in_bounded_memory_with_a_safekeeper_down() {
    let cluster = Cluster::start_with(&["--primary-cache", "64MiB"]).await;
    cluster.kill("safekeeper-2").await;
    let rows = transaction_megabytes() << 10;
    let before = cluster.position().await;
    let fill = format!(
        "CREATE TABLE big AS SELECT n, repeat(md5(n::text), 32) AS padding FROM generate_series(1, {rows}) n"
    );
    cluster.connect().await.batch_execute(&fill).await.unwrap();
    let after = cluster.position().await;
    assert!(after.bytes_since(before) >> 20 >= transaction_megabytes());
    let peak = peak_memory_megabytes(cluster.leader().await.pids[0]);
    assert!(peak < 256, "the supervisor used {peak} MB");

    cluster.start_node("safekeeper-2").await;
    wait_until("safekeeper-2 to catch up", async || {
        cluster.status_of("safekeeper-2").await.flushed >= Some(after)
    })
    .await;
    cluster.kill("safekeeper-1").await;
    cluster.failover().await;
    let intact = "SELECT count(*) FROM big WHERE padding = repeat(md5(n::text), 32)";
    assert_eq!(
        cluster.connect().await.query_one(intact, &[]).await.unwrap().get::<_, i64>(0),
        rows as i64
    );
}

#[tokio::test]
async fn pg_waldump_reads_every_safekeeper_across_failovers_switches_and_a_huge_record() {
    let cluster = Cluster::start().await;
    // So that nothing is trimmed.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let start = cluster.position().await;
    cluster.psql("CREATE TABLE t (n int); SELECT pg_switch_wal(); INSERT INTO t VALUES (1)").await;
    cluster.failover().await;
    cluster.psql("SELECT pg_logical_emit_message(true, 'huge', repeat('x', 100 << 20))").await;
    cluster.failover().await;
    let end: Lsn = cluster
        .psql("INSERT INTO t VALUES (2); SELECT pg_current_wal_lsn()")
        .await
        .parse()
        .unwrap();

    let mut dumps = Vec::new();
    for name in ["safekeeper-1", "safekeeper-2", "safekeeper-3"] {
        wait_until("the whole log", async || cluster.status_of(name).await.flushed >= Some(end))
            .await;
        let segments = cluster.node_dir(name).join("wal");
        assert!(segments.join(segment_name(start)).exists());
        let mut dump = postgres_program("pg_waldump");
        dump.args([format!("--start={start}"), format!("--end={end}"), "--stats=record".into()]);
        dumps.push(run(dump.arg("--path").arg(segments)).await);
    }
    for kind in
        ["XLOG/SWITCH", "XLOG/CHECKPOINT_SHUTDOWN", "LogicalMessage/MESSAGE", "Transaction/COMMIT"]
    {
        assert!(dumps[0].contains(kind), "{kind} is not in {}", dumps[0]);
    }
    assert!(dumps.iter().all(|dump| *dump == dumps[0]));
}
