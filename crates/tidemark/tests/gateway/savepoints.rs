//! One open transaction with over 64 subtransactions makes every session look up the writer of each newer row.

use serde_json::Value;
use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::moving::ask;

/// Each of 100 rows is written by a subtransaction, and on another page of `pg_subtrans` than the last.
const WRITE: &str = "DO $$BEGIN FOR page IN 1..100 LOOP
    FOR id IN 1..2048 LOOP BEGIN INSERT INTO filler VALUES (id); EXCEPTION WHEN others THEN END; END LOOP;
    BEGIN INSERT INTO t VALUES (1); EXCEPTION WHEN others THEN END;
    COMMIT;
END LOOP; END$$";

#[tokio::test]
async fn those_lookups_are_right_and_read_no_file() {
    // With few shared buffers, 18 would by itself have as small a cache as 15.
    let options = ["--query-nodes", "0", "--set", "autovacuum=off", "--set", "shared_buffers=32MB"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE t (n int); CREATE TABLE filler (n int)").await;
    let (open, reader) = (cluster.connect().await, cluster.connect().await);
    let savepoints = "SAVEPOINT s; INSERT INTO t VALUES (1000); RELEASE s;".repeat(100);
    open.batch_execute(&format!("BEGIN; {savepoints}")).await.unwrap();
    reader.batch_execute(WRITE).await.unwrap();

    // Only the open transaction's parents can tell this snapshot that those rows are too new.
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await.unwrap();
    open.batch_execute("COMMIT").await.unwrap();
    for _ in 0..3 {
        assert_eq!(ask(&reader, "SELECT sum(n) FROM t").await, "100");
    }
    reader.batch_execute("SELECT pg_stat_force_next_flush(); COMMIT").await.unwrap();
    let lookups = "SELECT format('%s %s', blks_hit > 600, blks_read) FROM pg_stat_slru WHERE name ~* '^subtrans'";
    assert_eq!(ask(&reader, lookups).await, "t 0");
    assert_eq!(ask(&reader, "SELECT sum(n) FROM t").await, "100100");
}

/// Only these plans, so that each query below meets the shim's shortcuts.
const BY_INDEX: &str =
    "SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_hashjoin = off;
    SET enable_mergejoin = off; SET enable_material = off; SET enable_memoize = off";

/// Row 1 gets 6,000 versions, each from another transaction or subtransaction. Some of them fail.
const CHURN: &str = "DO $$BEGIN FOR round IN 1..3000 LOOP
    UPDATE t SET n = n + 1 WHERE id = 1; COMMIT;
    BEGIN
        PERFORM FROM t WHERE id = 1 FOR KEY SHARE;
        BEGIN UPDATE t SET n = n + 1 WHERE id = 1; ASSERT round % 500 <> 7; EXCEPTION WHEN assert_failure THEN END;
    EXCEPTION WHEN others THEN RAISE; END;
    COMMIT;
END LOOP; END$$";

/// Returns the session that is open, which has added 1 to each of the rows from 101 on, and another.
async fn beside_an_old_transaction(cluster: &Cluster) -> (Client, Client) {
    let tables = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(1, 200), 0;
        CREATE TABLE pairs (a int, b int, UNIQUE (a, b)); INSERT INTO pairs VALUES (1, 1), (1, 2), (2, NULL), (2, NULL);
        CREATE TABLE twins AS SELECT 1 AS a, generate_series(1, 2) AS b;
        CREATE TABLE late (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
        CREATE TABLE times (at timestamp PRIMARY KEY); INSERT INTO times VALUES ('2026-03-08 02:30'), ('2026-03-08 03:30')";
    cluster.psql(tables).await;
    let (open, other) = (cluster.connect().await, cluster.connect().await);
    let update = |id| format!("SAVEPOINT s; UPDATE t SET n = 1 WHERE id = {id}; RELEASE s;");
    let updates = String::from_iter((101..=200).map(update));
    open.batch_execute(BY_INDEX).await.unwrap();
    open.batch_execute(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; {updates}")).await.unwrap();
    other.batch_execute(BY_INDEX).await.unwrap();
    other.batch_execute(CHURN).await.unwrap();
    let is_noticed =
        async || plan_of(&other, "SELECT n FROM t WHERE id = 1").await.contains("Backward");
    wait_until("the old transaction to be noticed", is_noticed).await;
    (open, other)
}

async fn plan_of(client: &Client, query: &str) -> String {
    ask(client, &format!("EXPLAIN (ANALYZE, BUFFERS, FORMAT JSON) {query}")).await
}

#[tokio::test]
async fn a_lookup_by_key_passes_over_old_versions_and_misses_no_row() {
    let cluster = Cluster::start_with(&["--query-nodes", "0", "--set", "autovacuum=off"]).await;
    let (open, other) = beside_an_old_transaction(&cluster).await;
    let pages_for = async |query| {
        let plan: Value = serde_json::from_str(&plan_of(&other, query).await).unwrap();
        plan[0]["Plan"]["Shared Hit Blocks"].as_u64().unwrap()
    };
    assert!(pages_for("SELECT n FROM t WHERE id <= 1").await > 20);
    assert!(pages_for("SELECT n FROM t WHERE id = 1").await < 6);
    assert!(pages_for("SELECT id FROM t WHERE id = 1::bigint").await < 6);
    assert_eq!(ask(&open, "SELECT n FROM t WHERE id = 1").await, "0");

    other.batch_execute("SET TimeZone = 'America/New_York'").await.unwrap();
    for (query, answer) in [
        ("SELECT n FROM t WHERE id = 1", "5994"),
        ("SELECT count(*) FROM t WHERE id = 1 AND n = 5", "0"),
        (
            "SELECT sum(n) FROM unnest('{1,2,1,999,1}'::int[]) id, LATERAL (SELECT n FROM t WHERE t.id = id.id OFFSET 0) x",
            "17982",
        ),
        ("SELECT sum((SELECT id FROM t WHERE id = g)) FROM generate_series(1, 300) g", "20100"),
        ("SELECT count(*) FROM t WHERE id IN (1, 2, 3)", "3"),
        ("SELECT count(*) FROM pairs WHERE a = 1", "2"),
        ("SELECT count(*) FROM pairs WHERE a = 1 AND b > 0", "2"),
        ("SELECT count(*) FROM pairs WHERE a = 2 AND b IS NULL", "2"),
        ("SELECT count(*) FROM times WHERE at = '2026-03-08 03:30'::timestamptz", "2"),
    ] {
        assert_eq!(ask(&other, query).await, answer, "{query}");
    }

    let scroll = "BEGIN; DECLARE c SCROLL CURSOR FOR SELECT n FROM t WHERE id = 1; MOVE ALL c";
    other.batch_execute(scroll).await.unwrap();
    assert_eq!(ask(&other, "FETCH PRIOR c").await, "5994");
    other.batch_execute("INSERT INTO late VALUES (1), (1)").await.unwrap();
    assert_eq!(ask(&other, "SELECT count(*) FROM late WHERE id = 1").await, "2");
    other.batch_execute("ROLLBACK").await.unwrap();

    // The rule's action has the snapshot of an insert that has waited for the key to be deleted.
    let rule = "CREATE TABLE seen (n bigint); CREATE VIEW v AS TABLE t;
        CREATE RULE r AS ON INSERT TO v DO INSTEAD (
            INSERT INTO t VALUES (NEW.id, 0); INSERT INTO seen SELECT count(*) FROM t WHERE id = 3)";
    other.batch_execute(rule).await.unwrap();
    let deleter = cluster.connect().await;
    deleter.batch_execute("BEGIN; DELETE FROM t WHERE id = 3").await.unwrap();
    let committing = async {
        let waits =
            async || cluster.psql("SELECT count(*) FROM pg_locks WHERE NOT granted").await == "1";
        wait_until("the insert to wait", waits).await;
        deleter.batch_execute("COMMIT").await.unwrap();
    };
    tokio::join!(other.batch_execute("INSERT INTO v VALUES (3, 0)"), committing).0.unwrap();
    assert_eq!(ask(&other, "TABLE seen").await, "2");

    // A snapshot from before sees both of these keys twice.
    let reader = cluster.connect().await;
    reader.batch_execute(BY_INDEX).await.unwrap();
    reader.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await.unwrap();
    other.batch_execute("DELETE FROM t WHERE id = 2; DELETE FROM twins WHERE b = 2").await.unwrap();
    other.batch_execute("CREATE UNIQUE INDEX ON twins (a)").await.unwrap();
    let by_new_index = "SELECT count(*) FROM twins WHERE a = 1";
    assert_eq!(ask(&reader, by_new_index).await, "2", "{}", plan_of(&reader, by_new_index).await);
    open.batch_execute("INSERT INTO t VALUES (2, 7)").await.unwrap();
    assert_eq!(ask(&open, "SELECT count(*) FROM t WHERE id = 2").await, "2");
}

#[tokio::test]
async fn an_index_scan_needs_no_parents_and_sees_none_of_the_open_transactions_rows() {
    const SUMS: &str = "SELECT format('%s %s', sum(n) FILTER (WHERE id = 1), sum(n) FILTER (WHERE id > 1)) FROM t WHERE id > 0";
    let cluster = Cluster::start_with(&["--query-nodes", "0", "--set", "autovacuum=off"]).await;
    let (open, other) = beside_an_old_transaction(&cluster).await;
    let lookups = async || {
        other.batch_execute("SELECT pg_stat_force_next_flush()").await.unwrap();
        let count = "SELECT blks_hit + blks_read FROM pg_stat_slru WHERE name ~* '^subtrans'";
        ask(&other, count).await.parse::<u64>().unwrap()
    };
    let before = lookups().await;
    assert_eq!(ask(&other, SUMS).await, "5994 0");
    let needed = lookups().await - before;
    assert!(needed < 3000, "{needed} lookups for 6,000 versions");

    // A younger one, whose subtransaction's id is before those that have committed since.
    let young = cluster.connect().await;
    young
        .batch_execute("BEGIN; SAVEPOINT s; UPDATE t SET n = 1000 WHERE id = 2; RELEASE s")
        .await
        .unwrap();
    cluster.psql("UPDATE t SET n = n + 1 WHERE id = 1").await;
    other.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT").await.unwrap();
    for (session, sum) in [(&young, "1000"), (&open, "1100")] {
        session.batch_execute("COMMIT").await.unwrap();
        assert_eq!(ask(&other, SUMS).await, "5995 0");
        // This one leaves hints that they have committed.
        assert_eq!(cluster.psql(SUMS).await, format!("5995 {sum}"));
        assert_eq!(ask(&other, SUMS).await, "5995 0");
    }
}
