//! Vacuum does not wait for each page, and all goes on while it is a billion transactions behind.

use testkit::{Cluster, wait_until};

#[tokio::test]
async fn a_billion_transactions_behind_raises_the_alarm_and_loses_nothing() {
    // The ids wrap around on the way.
    let options = ["--replicas=1", "--first-xid=3700000000", "--set=autovacuum_naptime=1s"];
    let cluster = Cluster::start_with(&options).await;
    let _library = cluster.prepare_aging().await;
    let old_rows = "CREATE TABLE t (n int); INSERT INTO t VALUES (1000), (2000);
        BEGIN; INSERT INTO t VALUES (-1); DELETE FROM t WHERE n = 1000; ROLLBACK;
        BEGIN; UPDATE t SET n = 3000 WHERE n = 2000; PREPARE TRANSACTION 'holds vacuum back'";
    cluster.psql(old_rows).await;
    let young = cluster.position().await;
    for n in 1..=4 {
        cluster.psql("SELECT skip_xids(251000000)").await;
        cluster.psql(&format!("INSERT INTO t VALUES ({n})")).await;
    }
    let is_alarmed = async || {
        let said = cluster.try_tidemark(&["status"]).await.unwrap_or_else(|said| said);
        said.contains("million transactions behind")
    };
    let sums = async || {
        let sum = "SELECT sum(n) FROM t";
        [cluster.psql(sum).await, cluster.olap(sum).await]
    };
    wait_until("the alarm", is_alarmed).await;
    assert_eq!(sums().await, ["3010"; 2]);

    cluster.checkpoint().await;
    cluster.cold_failover().await;
    assert_eq!(sums().await, ["3010"; 2]);
    let old = cluster.position().await;

    cluster.psql("COMMIT PREPARED 'holds vacuum back'").await;
    wait_until("autovacuum to catch up", async || !is_alarmed().await).await;
    assert_eq!(sums().await, ["4010"; 2]);
    cluster.verify_at(young).await;
    cluster.verify_at(old).await;
    cluster.verify().await;
}

#[tokio::test]
async fn a_vacuum_asks_ahead_for_the_scattered_pages_that_it_needs() {
    let options = ["--query-nodes=0", "--set=autovacuum=off", "--set=shared_buffers=32MB"];
    let cluster = Cluster::start_with(&options).await;
    let table = "CREATE TABLE t WITH (fillfactor = 10) AS
            SELECT n, repeat('x', 500) AS pad FROM generate_series(0, 3999) n;
        CREATE TABLE small AS SELECT 1;
        VACUUM FREEZE t;
        UPDATE t SET n = n WHERE n % 100 = 50";
    cluster.psql(table).await;
    cluster.cold_failover().await;
    let (vacuum, reader) = (cluster.connect().await, cluster.connect().await);
    vacuum.batch_execute("VACUUM FREEZE small").await.unwrap();
    let pin = "BEGIN; SET enable_seqscan = off;
        DECLARE c CURSOR FOR SELECT n FROM t WHERE ctid >= '(150,0)' AND ctid < '(151,0)'; FETCH c";
    reader.batch_execute(pin).await.unwrap();

    let leader = cluster.leader().await.name;
    let fetched = async || cluster.metric(&leader, "tidemark_primary_fetched_pages_total").await;
    let before = fetched().await;
    // It has read one page and the map when it meets the pinned one. The next 15 fit in its socket.
    let hold_up = async {
        wait_until("pages from beyond the pinned one", async || fetched().await > before + 10.0)
            .await;
        reader.batch_execute("COMMIT").await
    };
    tokio::try_join!(vacuum.batch_execute("VACUUM FREEZE t"), hold_up).unwrap();
    assert_eq!(cluster.psql("SELECT sum(n) FROM t").await, "7998000");
}
