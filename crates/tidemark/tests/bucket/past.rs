//! The database as it was at a position or a time: to read, or as a new cluster.

use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use testkit::{Cluster, run, wait_until};
use tokio_postgres::Client;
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
async fn a_time_has_nothing_that_took_effect_later_without_a_commit() {
    let cluster = Cluster::start_with(&["--set", "max_prepared_transactions=2"]).await;
    let in_shop = |url: String| format!("{}/shop", url.strip_suffix("/postgres").unwrap());
    cluster.psql("CREATE DATABASE shop; CREATE SEQUENCE s; SELECT setval('s', 100)").await;
    testkit::psql(&in_shop(cluster.url()), "CREATE TABLE t AS SELECT 1 AS n").await;
    let unaltered: base::Lsn =
        cluster.psql("SELECT pg_current_wal_insert_lsn()").await.parse().unwrap();
    cluster.psql("ALTER SYSTEM SET work_mem = '5MB'").await;
    let altered = now(&cluster).await;
    cluster.psql("BEGIN; CREATE TABLE early (); PREPARE TRANSACTION 'early'").await;
    let time = now(&cluster).await;
    cluster.psql("BEGIN; SELECT setval('s', 1); PREPARE TRANSACTION 'late'").await;
    cluster.psql("ROLLBACK PREPARED 'early'; DROP DATABASE shop").await;
    cluster.checkpoint().await;

    let mut login: tokio_postgres::Config = in_shop(cluster.url_of("query-1")).parse().unwrap();
    login.options(format!("-c tidemark.read_at={}", time.replace(' ', "T")));
    let analyst = node::sql::connect(&login, &cluster.config().tls).await.unwrap();
    assert_eq!(analyst.query_one(ROWS, &[]).await.unwrap().get::<_, &str>(0), "1");

    let position = restore(&cluster, &altered, &cluster.prepare_another()).await.unwrap();
    assert!(position.parse::<base::Lsn>().unwrap() > unaltered);
    let copy = cluster.prepare_another();
    restore(&cluster, &time, &copy).await.unwrap();
    copy.up(&[]).await;
    assert_eq!(testkit::psql(&in_shop(copy.url()), ROWS).await, "1");
    let state =
        "SELECT nextval('s') > 100, current_setting('work_mem'), gid FROM pg_prepared_xacts";
    assert_eq!(copy.psql(state).await, "t|5MB|early");
}

#[tokio::test]
async fn a_copy_can_go_back_to_before_its_first_commit() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n; VACUUM t; CHECKPOINT").await;
    let position = cluster.tidemark(&["checkpoint"]).await;
    let (copy, again) = (cluster.prepare_another(), cluster.prepare_another());
    restore(&cluster, &position, &copy).await.unwrap();
    drop(cluster);
    copy.up(&[]).await;
    let time = now(&copy).await;
    copy.psql("DELETE FROM t").await;
    copy.checkpoint().await;
    restore(&copy, &time, &again).await.unwrap();
    again.up(&[]).await;
    assert_eq!(again.psql(ROWS).await, "1");
}

/// Starts the cluster anew under `clock_ahead.c`, and gives the name that it looks for.
async fn restart_with_clock(cluster: &Cluster, dir: &Path) -> PathBuf {
    restart_with_clock_as(cluster, dir, &[]).await
}

async fn restart_with_clock_as(cluster: &Cluster, dir: &Path, options: &[&str]) -> PathBuf {
    std::fs::set_permissions(dir, PermissionsExt::from_mode(0o755)).unwrap();
    let (library, ahead) = (dir.join("clock.so"), dir.join("ahead"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/bucket/clock_ahead.c");
    let names = [format!("-DAHEAD={ahead:?}"), format!("-DLIBRARY={library:?}")];
    let mut cc = tokio::process::Command::new("cc");
    run(cc.args(["-shared", "-fPIC", source]).args(names).args(options).arg("-o").arg(&library))
        .await;
    cluster.down().await;
    run(cluster.command(&["up", "--detach"]).env("LD_PRELOAD", &library)).await;
    ahead
}

/// The rows at the two positions that a time is refused with.
async fn rows_at_both(cluster: &Cluster, twice: &str) -> [String; 2] {
    let analyst = cluster.connect_olap().await;
    analyst.batch_execute("SET tidemark.max_wait = '1min'").await.unwrap();
    let asked = analyst.simple_query(&format!("SET tidemark.read_at = '{twice}'; {ROWS}")).await;
    let error = asked.expect_err("it names two positions");
    let message = error.as_db_error().unwrap().message();
    let positions = message.split([' ', ';']).filter(|it| it.parse::<base::Lsn>().is_ok());
    let [early, late] = Vec::from_iter(positions)[..] else { panic!("{message}") };
    [rows_at_time(cluster, "", early).await, rows_at_time(cluster, "", late).await]
}

#[tokio::test]
async fn a_time_that_came_twice_is_refused_with_both_positions() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let ahead = restart_with_clock(&cluster, dir.path()).await;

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
        assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
        cluster.checkpoint().await;
    }
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

/// Runs a statement while PostgreSQL's clock stands at `time`.
async fn run_at(session: &Client, clock: &Path, time: &str, statement: &str) {
    let micros = format!("SELECT (extract(epoch FROM timestamptz '{time}') * 1e6)::int8");
    let micros: i64 = session.query_one(&micros, &[]).await.unwrap().get(0);
    std::os::unix::fs::symlink(micros.to_string(), clock).unwrap();
    session.batch_execute(statement).await.unwrap();
    std::fs::remove_file(clock).unwrap();
}

#[tokio::test]
async fn a_time_is_refused_however_small_the_step_that_brought_it_back() {
    let cluster = Cluster::start_with(&["--set", "max_prepared_transactions=1"]).await;
    let dir = tempfile::tempdir().unwrap();
    let clock = restart_with_clock(&cluster, dir.path()).await;
    let session = cluster.connect().await;
    cluster.psql("CREATE TABLE t (n int)").await;
    cluster.psql("BEGIN; INSERT INTO t VALUES (3); PREPARE TRANSACTION 'late'").await;
    // Each has written all that it will before the commit that hides it.
    session.batch_execute("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let mut times = vec![];
    for (hiding, commit) in [(0, "COMMIT"), (2, "COMMIT PREPARED 'late'")] {
        let twice = now(&cluster).await;
        cluster.psql(&format!("INSERT INTO t VALUES ({hiding})")).await;
        run_at(&session, &clock, &twice, commit).await;
        times.push((twice, now(&cluster).await));
    }
    cluster.psql("INSERT INTO t VALUES (4)").await;

    for _ in 0..2 {
        for ((twice, once), rows) in times.iter().zip([["", "0 1"], ["0 1", "0 1 2 3"]]) {
            assert_eq!(rows_at_both(&cluster, twice).await, rows);
            assert_eq!(rows_at_time(&cluster, "", once).await, rows[1]);
        }
        cluster.checkpoint().await;
    }
    assert_fails(restore(&cluster, &times[0].0, &cluster.prepare_another()).await, "set back");
}

/// Three instants in a row.
async fn instants_from(cluster: &Cluster, first: &str) -> [String; 3] {
    let times = format!("SELECT concat_ws('|', {first}, {first} + '1 us', {first} + '2 us')");
    let times = Vec::from_iter(cluster.psql(&times).await.split('|').map(str::to_owned));
    times.try_into().unwrap()
}

#[tokio::test]
async fn a_small_step_in_an_earlier_versions_log_is_refused() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock_as(&cluster, dir.path(), &["-DUNMARKED"]).await;
    let session = cluster.connect().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let [before, twice, after] = instants_from(&cluster, "now()").await;
    run_at(&session, &clock, &after, "INSERT INTO t VALUES (2)").await;
    run_at(&session, &clock, &twice, "INSERT INTO t VALUES (3)").await;
    let once = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;

    // The commits are in memory, in the archived log, and after the upgrade in layers.
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
    cluster.down().await;
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
    cluster.up(&[]).await;
    cluster.psql("INSERT INTO t VALUES (5)").await;
    cluster.compact().await;
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
    assert_eq!(rows_at_time(&cluster, "", &before).await, "1");
    assert_eq!(rows_at_time(&cluster, "", &once).await, "1 2 3");
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

/// With snapshots between the time's two comings, which the pageserver's clock puts elsewhere.
async fn check_unmarked_step_across_snapshots(time: &str) {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock_as(&cluster, dir.path(), &["-DUNMARKED"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let stand_at = async |time: &str| {
        let micros = format!("SELECT (extract(epoch FROM timestamptz '{time}') * 1e6)::int8");
        let next = clock.with_extension("next");
        std::os::unix::fs::symlink(cluster.psql(&micros).await, &next).unwrap();
        std::fs::rename(next, &clock).unwrap();
    };
    let [_, twice, after] = instants_from(&cluster, time).await;
    cluster.psql("SELECT pg_sleep(1.5)").await;
    for (time, n) in [(&after, 2), (&after, 3), (&twice, 4)] {
        stand_at(time).await;
        cluster.psql(&format!("INSERT INTO t VALUES ({n})")).await;
        cluster.compact().await;
    }
    std::fs::remove_file(&clock).unwrap();
    cluster.psql(&format!("INSERT INTO t SELECT 5 FROM pg_sleep_until('{after}')")).await;
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3 4"]);
}

#[tokio::test]
async fn a_small_step_in_an_earlier_versions_log_is_found_in_later_layers() {
    check_unmarked_step_across_snapshots("now()").await;
}

#[tokio::test]
async fn a_small_step_in_an_earlier_versions_log_is_found_before_the_snapshot() {
    check_unmarked_step_across_snapshots("now() + '15 s'").await;
}

#[tokio::test]
async fn a_large_step_in_an_earlier_versions_log_is_found_in_later_layers() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock_as(&cluster, dir.path(), &["-DUNMARKED"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t SELECT 2 FROM pg_sleep(3)").await;
    cluster.compact().await;
    run_at(&cluster.connect().await, &clock, &twice, "INSERT INTO t VALUES (3)").await;
    let once = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;

    // The step is in memory, and after the upgrade in a layer.
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
    cluster.down().await;
    cluster.up(&[]).await;
    cluster.compact().await;
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
    assert_eq!(rows_at_time(&cluster, "", &once).await, "1 2 3");
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
    restore(&cluster, &once, &cluster.prepare_another()).await.unwrap();
}

#[tokio::test]
async fn a_large_step_in_an_earlier_versions_log_is_found_before_the_snapshot() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let ahead = restart_with_clock_as(&cluster, dir.path(), &["-DUNMARKED"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let once = now(&cluster).await;
    std::fs::write(&ahead, "").unwrap();
    cluster.psql("INSERT INTO t VALUES (2)").await;
    std::fs::remove_file(&ahead).unwrap();
    cluster.psql("INSERT INTO t VALUES (3)").await;
    cluster.down().await;

    // The time is after the upgrade, but the earlier primary had already passed it.
    cluster.up(&[]).await;
    cluster.compact().await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
    assert_eq!(rows_at_time(&cluster, "", &once).await, "1");
    cluster.compact().await;
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

#[tokio::test]
async fn a_commit_that_was_only_overtaken_is_left_out_of_a_time() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock_as(&cluster, dir.path(), &["-DOVERTAKING"]).await;
    let session = cluster.connect().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    // So it takes a snapshot to tell that this log would have marked a step.
    cluster.compact().await;
    let [_, time, after] = instants_from(&cluster, "now()").await;
    run_at(&session, &clock, &after, "INSERT INTO t VALUES (2)").await;
    run_at(&session, &clock, &time, "INSERT INTO t VALUES (3)").await;
    assert_eq!(rows_at_time(&cluster, "", &time).await, "1");
    cluster.down().await;
    restore(&cluster, &time, &cluster.prepare_another()).await.unwrap();
}

#[tokio::test]
async fn a_time_that_comes_again_under_the_next_primary_is_refused() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let (before, twice) = (now(&cluster).await, now(&cluster).await);
    // By the pageserver's clock, the time is long past when this layer ends.
    cluster.psql("INSERT INTO t SELECT 2 FROM pg_sleep(1.5)").await;
    cluster.compact().await;
    let clock = restart_with_clock(&cluster, dir.path()).await;
    run_at(&cluster.connect().await, &clock, &twice, "INSERT INTO t VALUES (3)").await;
    let after = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;

    for _ in 0..2 {
        assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
        assert_eq!(rows_at_time(&cluster, "", &before).await, "1");
        assert_eq!(rows_at_time(&cluster, "", &after).await, "1 2 3");
        cluster.compact().await;
    }
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

#[tokio::test]
async fn a_time_is_refused_also_if_a_snapshot_lies_between_its_two_comings() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let ahead = restart_with_clock(&cluster, dir.path()).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    std::fs::write(&ahead, "").unwrap();
    cluster.psql("INSERT INTO t VALUES (2)").await;
    std::fs::remove_file(&ahead).unwrap();
    cluster.psql("INSERT INTO t VALUES (3)").await;
    cluster.compact().await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;

    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
    cluster.checkpoint().await;
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

#[tokio::test]
async fn a_time_is_refused_however_many_steps_have_followed_the_one_that_brought_it_back() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock(&cluster, dir.path()).await;
    let session = cluster.connect().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    run_at(&session, &clock, "2100-01-01", "INSERT INTO t VALUES (2)").await;
    let commit = "SELECT pg_current_xact_id()";
    for fraction in (1000..2100).rev() {
        run_at(&session, &clock, &format!("2001-01-01 00:00:00.{fraction}"), commit).await;
    }
    cluster.psql("INSERT INTO t VALUES (3)").await;
    cluster.compact().await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (4)").await;
    assert_eq!(rows_at_both(&cluster, &twice).await, ["1", "1 2 3"]);
}

#[tokio::test]
async fn a_time_that_comes_again_only_in_the_archived_log_is_not_restored() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock(&cluster, dir.path()).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (2)").await;
    cluster.compact().await;
    run_at(&cluster.connect().await, &clock, &twice, "INSERT INTO t VALUES (3)").await;
    cluster.down().await;
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
}

/// Overwrites the objects whose names have `part`, and end after `position`.
fn damage_beyond(cluster: &Cluster, part: &str, position: base::Lsn) {
    let is_beyond = |path: &PathBuf| {
        let fields = path.file_name().unwrap().to_str().unwrap().split('-');
        let mut positions =
            fields.filter(|it| it.len() == 16).map(|it| u64::from_str_radix(it, 16));
        positions.nth(1).is_some_and(|end| end.is_ok_and(|end| end > position.0))
    };
    let all = files(&bucket(cluster)).into_keys();
    for path in all.filter(|it| it.to_str().unwrap().contains(part)).filter(is_beyond) {
        std::fs::write(path, "damaged").unwrap();
    }
}

#[tokio::test]
async fn a_time_is_restored_although_later_objects_are_damaged() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let clock = restart_with_clock(&cluster, dir.path()).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let once = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (2)").await;
    let twice = now(&cluster).await;
    cluster.psql("INSERT INTO t VALUES (3)").await;
    cluster.compact().await;
    let intact = cluster.position().await;
    run_at(&cluster.connect().await, &clock, &twice, "INSERT INTO t VALUES (4)").await;
    cluster.compact().await;
    cluster.down().await;

    // The archived log tells what the layers would have.
    damage_beyond(&cluster, "/snapshot-", intact);
    assert_fails(restore(&cluster, &twice, &cluster.prepare_another()).await, "set back");
    restore(&cluster, &once, &cluster.prepare_another()).await.unwrap();

    damage_beyond(&cluster, "/log/", intact);
    let copy = cluster.prepare_another();
    let refusal = restore(&cluster, &once, &copy).await.unwrap_err();
    let position = refusal.split([' ', ',']).find(|it| it.parse::<base::Lsn>().is_ok());
    restore(&cluster, position.expect(&refusal), &copy).await.unwrap();
    copy.up(&[]).await;
    assert_eq!(copy.psql(ROWS).await, "1");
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

#[tokio::test]
async fn a_copy_keeps_the_options_for_tls_and_for_the_gateway() {
    let cluster = Cluster::start_with(&["--tls-on-loopback", "--own-backends", "5"]).await;
    let (position, copy) = (cluster.tidemark(&["checkpoint"]).await, cluster.prepare_another());
    restore(&cluster, &position, &copy).await.unwrap();
    copy.up(&[]).await;
    assert_eq!(copy.config().gateway.own_backends, 5);
    let mut plain = testkit::postgres_program("psql");
    let plain = plain.args([&copy.url(), "-c", "SELECT"]).env("PGSSLMODE", "disable");
    assert_fails(testkit::try_run(plain).await, "only encrypted connections");
}
