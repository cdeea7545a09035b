//! The database as it was at a position or a time: to read, or as a new cluster.

use std::os::unix::fs::PermissionsExt;

use testkit::{Cluster, run, wait_until};
use tokio_postgres::error::SqlState;

use crate::support::*;

const ROWS: &str = "SELECT string_agg(n::text, ' ' ORDER BY n) FROM t";

async fn now(cluster: &Cluster) -> String {
    cluster.psql("SELECT clock_timestamp()").await
}

async fn rows_at_time(cluster: &Cluster, settings: &str, time: &str) -> String {
    let wait = "SET tidemark.max_wait = '1min'";
    cluster.olap(&format!("{wait}; {settings}; SET tidemark.read_at = '{time}'; {ROWS}")).await
}

async fn refusal_at(cluster: &Cluster, time: &str) -> Option<SqlState> {
    let script = format!("SET tidemark.max_wait = '1min'; SET tidemark.read_at = '{time}'");
    let analyst = cluster.connect_olap().await;
    analyst.batch_execute(&script).await.unwrap();
    analyst.batch_execute(ROWS).await.err().and_then(|error| error.code().cloned())
}

#[tokio::test]
async fn a_time_is_read_as_the_last_instant_before_the_next_commit() {
    let cluster = Cluster::start_with(&["--set", "max_prepared_transactions=1"]).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    // It is the time of a commit that counts, and not that of its writes.
    cluster.psql("BEGIN; INSERT INTO t VALUES (4); PREPARE TRANSACTION 'late'").await;
    let mut times = Vec::new();
    for n in 1..=3 {
        cluster.psql(&format!("INSERT INTO t VALUES ({n})")).await;
        times.push(now(&cluster).await);
        // The answer is then in an earlier snapshot's layers, a later one's, and memory.
        if n < 3 {
            cluster.compact().await;
        }
    }
    cluster.psql("COMMIT PREPARED 'late'").await;
    times.push(now(&cluster).await);
    for (time, rows) in times.iter().zip(["1", "1 2", "1 2 3", "1 2 3 4"]) {
        assert_eq!(rows_at_time(&cluster, "", time).await, rows);
    }
    let local = format!("SELECT timestamptz '{}' AT TIME ZONE 'Asia/Tokyo'", times[1]);
    let local = cluster.psql(&local).await;
    assert_eq!(rows_at_time(&cluster, "SET TIME ZONE 'Asia/Tokyo'", &local).await, "1 2");
    assert_eq!(refusal_at(&cluster, "2001-01-01").await, Some(SqlState::SNAPSHOT_TOO_OLD));
    assert_eq!(refusal_at(&cluster, "2999-01-01").await, Some(SqlState::CANNOT_CONNECT_NOW));
}

#[tokio::test]
async fn a_time_expires_with_its_position() {
    let cluster = Cluster::start_with(&["--retention", "1s", "--cut-interval", "300ms"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let early = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (2)").await;
    wait_until("the time to expire", async || {
        cluster.compact().await;
        refusal_at(&cluster, &early).await == Some(SqlState::SNAPSHOT_TOO_OLD)
    })
    .await;
    assert_eq!(rows_at_time(&cluster, "", &now(&cluster).await).await, "1 2");
}

async fn restore(source: &Cluster, to: &str, copy: &Cluster) -> Result<String, String> {
    let (into, port) = (copy.dir().to_str().unwrap(), copy.port().to_string());
    source.try_tidemark(&["restore", "--to", to, "--into", into, "--port", &port]).await
}

#[tokio::test]
async fn a_time_that_came_twice_is_refused_with_both_positions() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    std::fs::set_permissions(dir.path(), PermissionsExt::from_mode(0o755)).unwrap();
    let (library, ahead) = (dir.path().join("clock.so"), dir.path().join("ahead"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/bucket/clock_ahead.c");
    let names = [format!("-DAHEAD={ahead:?}"), format!("-DLIBRARY={library:?}")];
    let mut cc = tokio::process::Command::new("cc");
    run(cc.args(["-shared", "-fPIC", source]).args(names).arg("-o").arg(&library)).await;
    cluster.down().await;
    run(cluster.command(&["up", "--detach"]).env("LD_PRELOAD", &library)).await;

    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let before = now(&cluster).await;
    std::fs::write(&ahead, "").unwrap();
    cluster.psql("INSERT INTO t VALUES (2)").await;
    std::fs::remove_file(&ahead).unwrap();
    cluster.psql("INSERT INTO t VALUES (3)").await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;

    // The commits are in memory, and then in layers.
    for _ in 0..2 {
        assert_eq!(rows_at_time(&cluster, "", &before).await, "1");
        let analyst = cluster.connect_olap().await;
        let asked =
            analyst.simple_query(&format!("SET tidemark.read_at = '{twice}'; {ROWS}")).await;
        let error = asked.expect_err("it names two positions");
        let message = error.as_db_error().unwrap().message();
        let positions = message.split([' ', ';']).filter(|it| it.parse::<base::Lsn>().is_ok());
        let [early, late] = Vec::from_iter(positions)[..] else { panic!("{message}") };
        assert_eq!(rows_at_time(&cluster, "", early).await, "1");
        assert_eq!(rows_at_time(&cluster, "", late).await, "1 2 3");
        cluster.checkpoint().await;
    }
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

#[tokio::test]
async fn a_new_cluster_is_made_from_a_position_or_a_time_and_the_old_one_goes_on() {
    let source = Cluster::start_with(&["--shards", "2"]).await;
    let table = "CREATE TABLE wide AS SELECT n, md5(n::text) FROM generate_series(1, 50000) n;
                 CREATE INDEX ON wide (n); CREATE TABLE t AS SELECT 1 AS n";
    source.psql(table).await;
    source.compact().await;
    source.psql("UPDATE wide SET md5 = 'changed' WHERE n % 7 = 0").await;
    let open = source.connect().await;
    open.batch_execute("BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    let (expected, position) = (checksums(&source).await, source.position().await);
    open.batch_execute("COMMIT").await.unwrap();
    source.psql("DROP TABLE wide").await;
    source.compact().await;

    let copy = source.prepare_another();
    assert_fails(restore(&source, "FF/0", &copy).await, "does not reach");
    assert_fails(restore(&source, "0/1", &copy).await, "no longer retained");
    assert_fails(restore(&source, "2999-01-01", &copy).await, "does not reach");
    assert_fails(restore(&source, &position.to_string(), &source).await, "already");
    restore(&source, &position.to_string(), &copy).await.unwrap();
    copy.up(&[]).await;
    assert_eq!(checksums(&copy).await, expected);
    copy.psql("INSERT INTO t VALUES (-1); DELETE FROM wide WHERE n % 5 = 0").await;
    copy.compact().await;
    copy.verify().await;
    assert_eq!((copy.olap(ROWS).await, source.psql(ROWS).await), ("-1 1".into(), "1 2".into()));
    drop(copy);

    // This time is in the log that `down` archives, beyond every layer.
    source.psql("INSERT INTO t VALUES (3)").await;
    let time = now(&source).await;
    source.psql("TRUNCATE t").await;
    source.down().await;
    let copy = source.prepare_another();
    restore(&source, &time, &copy).await.unwrap();
    copy.up(&[]).await;
    assert_eq!(copy.psql(ROWS).await, "1 2 3");
}
