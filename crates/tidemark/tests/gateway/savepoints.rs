//! One open transaction with over 64 subtransactions makes every session look up the writer of each newer row.

use testkit::Cluster;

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
