//! Queries side by side: their turns, their memory, what they spill, and stopping them.

use std::os::unix::fs::FileExt;

use testkit::{Cluster, patiently, wait_until};
use tokio::task::JoinSet;

use crate::{answer, attempt, query_metric, refusal};

/// Flips a bit in each kilobyte of every file that the node has spilled, as a bad disk might.
fn damage_spills(cluster: &Cluster) {
    let entries = std::fs::read_dir(cluster.node_dir("query-1").join("spill")).unwrap().flatten();
    let open = |entry: std::fs::DirEntry| {
        std::fs::File::options().read(true).write(true).open(entry.path())
    };
    for file in entries.flat_map(open) {
        for offset in (500..file.metadata().unwrap().len()).step_by(1024) {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
        }
    }
}

#[tokio::test]
async fn damaged_spills_fail_a_query_and_are_made_again() {
    let cluster = Cluster::start_with(&["--tail-memory", "1MB", "--query-memory", "256MB"]).await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    cluster.checkpoint().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    answer(
        &writer,
        "CREATE TABLE t AS SELECT n, md5(n::text) AS note FROM generate_series(1, 200000) n",
    )
    .await;
    let totals = "SELECT sum(n), min(note), sum(ascii(note)) FROM t";
    let expected = answer(&writer, totals).await;
    assert_eq!(answer(&reader, totals).await, expected);

    damage_spills(&cluster);
    assert_eq!(refusal(&reader, totals).await, "58030");
    let is_mended = async || match attempt(&reader, totals).await {
        Ok(found) => (assert_eq!(found, expected), true).1,
        Err((code, _)) => (assert_eq!(code, "58030"), false).1,
    };
    wait_until("the tail to be fetched again", is_mended).await;

    let sorted = "SELECT md5(n::text) FROM generate_series(1, 3000000) n ORDER BY 1";
    answer(&reader, &format!("BEGIN; DECLARE c CURSOR FOR {sorted}; MOVE ALL c; CLOSE c")).await;
    answer(&reader, &format!("DECLARE c CURSOR FOR {sorted}; FETCH c")).await;
    assert!(query_metric(&cluster, "spill_bytes").await > 10e6);
    damage_spills(&cluster);
    assert_eq!(refusal(&reader, "MOVE ALL c").await, "58030");
}

#[tokio::test]
async fn endless_scans_and_idle_cursors_keep_no_small_query_waiting() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 100000) AS n").await;
    cluster.checkpoint().await;
    let (admin, cores) =
        (cluster.connect_olap().await, std::thread::available_parallelism().unwrap().get());

    // More of them than either lane has turns.
    let declare = |n| format!("DECLARE c{n} CURSOR FOR TABLE t; MOVE c{n};");
    let cursors: String = (0..4 * cores + 17).map(declare).collect();
    let idle = cluster.connect_olap().await;
    answer(&idle, &format!("BEGIN; {cursors}")).await;
    // It reads enough rows to count as large, and then makes a great many more.
    let many = vec!["TABLE t"; 50].join(" UNION ALL ");
    let endless = format!(
        "SELECT max(a.n + b.n) AS endless FROM t a, (SELECT n FROM ({many}) _ ORDER BY 1 OFFSET 1) b"
    );
    let (mut scans, count) = (JoinSet::new(), cores / 2 + 6);
    for _ in 0..count {
        let (client, endless) = (cluster.connect_olap().await, endless.clone());
        scans.spawn(async move { client.simple_query(&endless).await.unwrap_err() });
    }
    let theirs =
        "FROM pg_stat_activity WHERE query LIKE '%AS endless%' AND pid <> pg_backend_pid()";
    let listed = format!(
        "SELECT count(*), bool_or(wait_event = 'Queue') {theirs} AND wait_event IS DISTINCT FROM 'Position'"
    );
    wait_until("all to run or queue", async || {
        answer(&admin, &listed).await == format!("{count}|t")
    })
    .await;

    let explained = answer(&admin, "EXPLAIN ANALYZE SELECT sum(n) FROM t WHERE n > 5").await;
    for line in ["Position: ", "Wait: ", "Queued: ", "Files: ", "Tail Rows: "] {
        assert!(explained.contains(line), "{explained}");
    }
    assert!(query_metric(&cluster, "running").await > 0.0);
    answer(&admin, &format!("SELECT pg_cancel_backend(pid) {theirs}")).await;
    for error in patiently("the scans to stop", scans.join_all()).await {
        assert_eq!(error.code().unwrap().code(), "57014");
    }
    assert_eq!(answer(&idle, "MOVE 99998 c0; FETCH ALL c0").await, "100000");
    answer(&admin, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle in transaction'").await;
    wait_until("the session to end", async || idle.is_closed()).await;
    for metric in ["running", "waiting", "memory_bytes"] {
        wait_until(metric, async || query_metric(&cluster, metric).await == 0.0).await;
    }
}

/// The rows that these end would take more than all of it, and no cut comes meanwhile.
#[tokio::test]
async fn updates_in_a_row_do_not_use_up_the_room_for_changed_rows() {
    let cluster =
        Cluster::start_with(&["--query-memory", "200MB", "--cut-interval", "200ms"]).await;
    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let create = "CREATE TABLE t WITH (autovacuum_enabled = off) AS
                  SELECT n, 0 AS v FROM generate_series(1, 50000) n";
    answer(&writer, create).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    answer(&reader, "SET tidemark.max_wait = '100s'").await;
    let (sum, mut positions) = ("SELECT sum(v) FROM t", Vec::new());
    for updates in 1..=20 {
        answer(&writer, "UPDATE t SET v = v + 1").await;
        positions.push(cluster.position().await);
        assert_eq!(answer(&reader, sum).await, (updates * 50000).to_string());
    }
    // Nor would there be room to keep all of these for the next statements.
    for (position, updates) in positions.iter().zip(1..) {
        answer(&reader, &format!("SET tidemark.read_at = '{position}'")).await;
        assert_eq!(answer(&reader, sum).await, (updates * 50000).to_string());
    }

    answer(&reader, "RESET tidemark.read_at").await;
    cluster.release_transcoder();
    cluster.checkpoint().await;
    let has_moved = async || {
        answer(&writer, "SELECT pg_current_xact_id()").await;
        assert_eq!(answer(&reader, sum).await, "1000000");
        query_metric(&cluster, "tail_rows").await == 0.0
    };
    wait_until("the table to move to the new cut", has_moved).await;
}

/// A heap of that many rows could neither spill nor be cancelled.
#[tokio::test]
async fn a_deep_page_is_sorted_in_batches() {
    let cluster = Cluster::start_with(&["--query-memory", "256MB"]).await;
    let page = "SELECT n FROM generate_series(1, 4000000) n ORDER BY -n";
    assert_eq!(cluster.olap(&format!("{page} OFFSET 3999990 LIMIT 2")).await, "10\n9");
    for (rows, has_heap) in [("OFFSET 100 LIMIT 2", true), ("LIMIT 1000000", false)] {
        let plan = cluster.olap(&format!("EXPLAIN {page} {rows}")).await;
        assert_eq!(plan.contains("TopK"), has_heap, "{plan}");
    }
}

/// The rows that each of these must look back on take about all of the node's memory.
#[tokio::test]
async fn joins_windows_distinct_counts_and_percentiles_spill() {
    let cluster = Cluster::start_with(&["--query-memory", "256MB"]).await;
    let rows = "(SELECT n, lpad(n::text, 160, '0') s FROM generate_series(1, 1500000) n)";
    for (sql, expected) in [
        (
            "SELECT count(*), max(a.s)::int FROM @ a LEFT JOIN @ b ON a.s = b.s AND b.n > 5",
            "1500000|1500000",
        ),
        (
            "SELECT max(s)::int, min(t) FROM (SELECT s, sum(n) OVER () t FROM @ a) b",
            "1500000|1125000750000",
        ),
        (
            "SELECT min(s)::int FROM (SELECT s, ntile(3) OVER (ORDER BY -n) t FROM @ a) b WHERE t = 1",
            "1000001",
        ),
        (
            "WITH w AS (SELECT * FROM @ a OFFSET 1) SELECT min(s)::int FROM (TABLE w UNION ALL TABLE w) b",
            "2",
        ),
        ("SELECT count(DISTINCT s) FROM @ a", "1500000"),
        ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY s)::int FROM @ a", "750000"),
    ] {
        assert_eq!(cluster.olap(&sql.replace('@', rows)).await, expected, "{sql}");
    }
}
