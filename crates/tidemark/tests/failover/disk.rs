//! A primary's disk can change or refuse anything, and that costs a failover at most.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use testkit::{Cluster, NodeStatus, run, try_connect, wait_until};
use tokio::process::Command;
use tokio_postgres::Client;
use tokio_postgres::error::SqlState;

fn data_directory(leader: &NodeStatus) -> PathBuf {
    fs::read_link(format!("/proc/{}/cwd", leader.pids[1])).unwrap()
}

/// Flips a bit in every 16 bytes of the file, or of all below the directory, whose path has `part`.
fn damage(path: &Path, part: &str) -> usize {
    if path.is_dir() {
        return path.read_dir().unwrap().map(|entry| damage(&entry.unwrap().path(), part)).sum();
    }
    let is_meant = path.to_string_lossy().contains(part);
    let Some(mut bytes) = is_meant.then(|| fs::read(path).ok()).flatten() else { return 0 };
    bytes.iter_mut().step_by(16).for_each(|byte| *byte ^= 1);
    File::options().write(true).open(path).unwrap().write_all_at(&bytes, 0).unwrap();
    bytes.len()
}

async fn answer(url: &str, query: &str) -> Option<String> {
    let messages = try_connect(url).await.ok()?.simple_query(query).await.ok()?;
    messages.iter().rev().find_map(|message| match message {
        tokio_postgres::SimpleQueryMessage::Row(row) => Some(row.get(0).unwrap_or("").to_owned()),
        _ => None,
    })
}

/// The fate of the rows of `t` is only in commit status, and of `shared` in multixacts. A boot reads
/// the newest page of each and a login the oldest, so theirs are pages in between.
const SCHEMA: &str = "
    CREATE TABLE t (n int) WITH (autovacuum_enabled = off);
    CREATE TABLE shared WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 100) AS n;
    CREATE TABLE late (n int);
    CREATE TABLE busy AS SELECT 1 AS n;
    CREATE PROCEDURE use_ids() LANGUAGE plpgsql AS $$ BEGIN
        FOR n IN 1..33000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP;
        FOR n IN 1..2100 LOOP
            PERFORM FROM busy FOR SHARE;
            BEGIN PERFORM FROM busy FOR UPDATE; EXCEPTION WHEN others THEN END;
            ROLLBACK;
        END LOOP;
    END $$;
    CALL use_ids();
    DO $$ BEGIN FOR n IN 1..2000 LOOP
        INSERT INTO t VALUES (n);
        IF n % 2 = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
    END LOOP; END $$;
    BEGIN; SELECT FROM shared FOR SHARE; SAVEPOINT s; UPDATE shared SET n = -n; COMMIT;
    CALL use_ids();
    BEGIN; INSERT INTO late VALUES (1); PREPARE TRANSACTION 'old';
    ALTER SYSTEM SET work_mem = '5MB'";

#[tokio::test]
async fn damage_to_any_file_that_is_read_again_ends_the_incarnation() {
    let cluster = Cluster::start().await;
    cluster.psql(SCHEMA).await;
    cluster.failover().await;
    let one = ("SELECT 1", "1");
    for (part, (query, expected)) in [
        ("pg_xact", ("SELECT sum(n) FROM t", "1001000")),
        ("pg_multixact/members", ("SELECT sum(n) FROM shared", "-5050")),
        ("pg_filenode.map", one),
        ("pg_internal.init", one),
        ("PG_VERSION", one),
        (
            "postgresql.auto.conf",
            ("SELECT setting FROM pg_file_settings WHERE name = 'work_mem'", "5MB"),
        ),
        ("pg_hba.conf", ("SELECT count(error) FROM pg_hba_file_rules", "0")),
    ] {
        let old = cluster.leader().await;
        // A login writes the cached catalog entries.
        cluster.psql("SELECT").await;
        assert!(damage(&data_directory(&old), part) > 0, "there is no {part}");
        assert_eq!(answer(&cluster.url_of(&old.name), query).await, None, "{part}");
        cluster.leader_after(&old).await;
        assert_eq!(cluster.psql(query).await, expected, "{part}");
    }

    // One prepared transaction is in a file that the boot wrote, and one in the local log.
    for (part, name) in [("pg_twophase", "old"), ("pg_wal/0", "new")] {
        let old = cluster.leader().await;
        if name == "new" {
            cluster.psql("BEGIN; INSERT INTO late VALUES (2); PREPARE TRANSACTION 'new'").await;
        }
        damage(&data_directory(&old), part);
        let commit = format!("COMMIT PREPARED '{name}'");
        assert!(cluster.connect().await.batch_execute(&commit).await.is_err());
        cluster.leader_after(&old).await;
        cluster.psql(&commit).await;
    }
    assert_eq!(cluster.psql("SELECT sum(n) FROM late").await, "3");
}

/// Runs a shell's command in the leader's data directory.
async fn in_directory(leader: &NodeStatus, command: &str) {
    run(Command::new("sh").args(["-ec", command]).current_dir(data_directory(leader))).await;
}

#[tokio::test]
async fn a_file_that_is_short_missing_or_zeroed_is_not_believed() {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off", "--query-nodes", "0"]).await;
    let burn =
        "DO $$ BEGIN FOR n IN 1..33000 LOOP PERFORM txid_current(); ROLLBACK; END LOOP; END $$";
    let setup = format!(
        "CREATE TABLE t (n int); {burn}; INSERT INTO t SELECT generate_series(1, 10000); {burn};
         ALTER SYSTEM SET work_mem = '5MB'; SELECT pg_relation_filepath('t')"
    );
    let table = cluster.psql(&setup).await;
    let rows = ("SELECT count(*) FROM t WHERE n > 0", "10000");
    let setting = ("SHOW work_mem", "5MB");
    let write = &["INSERT INTO t SELECT generate_series(-9999, 0)", "CHECKPOINT", "VACUUM t"][..];
    // Whatever else the disk may hold about a file goes with it.
    let zero = "for it in pg_xact/0000 $(find . -name $(stat -c %i pg_xact/0000)); do shred -xzn0 $it; done";
    for (fault, statements, (query, expected)) in [
        (&*format!("truncate -s 8192 {table}"), write, rows),
        (&format!("rm {table}"), write, rows),
        ("rm pg_xact/0000", write, rows),
        (zero, write, rows),
        ("rm postgresql.auto.conf", &["ALTER SYSTEM SET geqo = off"], setting),
    ] {
        let old = cluster.failover().await;
        let session = cluster.connect().await;
        session.batch_execute("SELECT pg_relation_size('t'); TABLE t LIMIT 0").await.unwrap();
        in_directory(&old, fault).await;
        let mut has_survived = true;
        for statement in statements {
            has_survived &= session.batch_execute(statement).await.is_ok();
        }
        if has_survived {
            cluster.failover().await;
        } else {
            cluster.leader_after(&old).await;
        }
        assert_eq!(cluster.psql(query).await, expected, "{fault}");
    }
}

#[tokio::test]
async fn a_template_that_has_lost_files_is_not_copied() {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off", "--query-nodes", "0"]).await;
    let setup = r"
        CREATE DATABASE source OID 50000;
        \connect source
        CREATE TABLE t AS SELECT generate_series(1, 1000) n; SELECT pg_relation_filepath('t')";
    let table = cluster.psql(setup).await;
    for lost in [&*table, "base/50000"] {
        let old = cluster.leader().await;
        cluster.psql("CHECKPOINT; SELECT pg_database_size('source')").await;
        in_directory(&old, &format!("rm -r {lost}")).await;
        let copy = "CREATE DATABASE copy TEMPLATE source";
        cluster.connect().await.batch_execute(copy).await.expect_err(lost);
        cluster.leader_after(&old).await;
        let sum = format!("{copy};\n\\connect copy\nSELECT sum(n) FROM t");
        assert_eq!(cluster.psql(&sum).await, "500500");
        cluster.psql("DROP DATABASE copy").await;
    }
}

#[tokio::test]
async fn stray_files_are_not_believed_and_unlogged_rows_need_no_trace() {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off", "--query-nodes", "0"]).await;
    let leader = cluster.leader().await;
    in_directory(&leader, "echo stray >base/1/99999; touch base/1/99999_init").await;
    cluster.psql("CREATE DATABASE copy").await;
    cluster.tidemark(&["handover"]).await;
    for (setup, fault) in [
        ("CREATE UNLOGGED SEQUENCE s; SELECT nextval('s')", "chmod 200 base/5/*_init"),
        ("DROP SEQUENCE s; CREATE UNLOGGED TABLE u AS SELECT 1", "rm base/5/*_init"),
    ] {
        cluster.psql(&format!("{setup}; CHECKPOINT")).await;
        in_directory(&cluster.leader().await, fault).await;
        let refusal = cluster.try_tidemark(&["handover"]).await.expect_err(fault);
        assert!(refusal.to_string().contains("unlogged tables have rows"), "{refusal}");
    }
}

#[tokio::test]
async fn a_temporary_table_that_is_cut_short_does_not_lose_rows() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    let (leader, client) = (cluster.leader().await, cluster.connect().await);
    let setup =
        "SET temp_buffers = '800kB'; CREATE TEMP TABLE staged AS SELECT generate_series(1, 200000)";
    client.batch_execute(setup).await.unwrap();
    in_directory(&leader, "truncate -s 8192 base/5/t[0-9]*").await;
    let error = client.batch_execute("CREATE TABLE kept AS TABLE staged").await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::IO_ERROR), "{error:?}");
}

/// Gives the statement that writes a free-space map's file, and one that reads it.
async fn restless_writer(cluster: &Cluster, dir: &Path, changes_meanwhile: bool) -> [String; 2] {
    fs::set_permissions(dir, PermissionsExt::from_mode(0o755)).unwrap();
    let library = dir.join("restless.so");
    let mut compiler = Command::from(node::postgres::Postgres::find().unwrap().compiler());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/failover/restless_writer.c");
    let options = ["-shared", "-fPIC", "-pthread", source, "-o"];
    run(compiler.args(options).arg(&library)).await;
    let function = "write_restlessly(text, bool) RETURNS int LANGUAGE c";
    cluster.psql(&format!("CREATE FUNCTION {function} AS '{}'", library.display())).await;
    let path = "'base/5/999999_fsm'";
    [
        format!("SELECT write_restlessly({path}, {changes_meanwhile})"),
        format!(
            "SELECT count(pg_read_binary_file({path}, 0, n, true)) FROM generate_series(1, 99) n"
        ),
    ]
}

#[tokio::test]
async fn a_page_that_changes_while_it_is_written_is_not_taken_for_damage() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let [write, _] = restless_writer(&cluster, dir.path(), true).await;
    assert_eq!(cluster.psql(&write).await, "0");
}

#[tokio::test]
async fn a_file_that_is_read_while_it_is_written_is_not_taken_for_damage() {
    let (cluster, dir) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let [write, read] = restless_writer(&cluster, dir.path(), false).await;
    let reader = cluster.connect().await;
    let reading = async {
        loop {
            reader.batch_execute(&read).await.unwrap();
        }
    };
    tokio::select! {
        failures = cluster.psql(&write) => assert_eq!(failures, "0"),
        () = reading => {}
    }
    reader.batch_execute(&read).await.unwrap();
}

#[tokio::test]
async fn parallel_queries_share_no_memory_through_the_disk() {
    let limit = "tidemark.process_memory_limit=128MB";
    let cluster =
        Cluster::start_with(&["--set", "min_dynamic_shared_memory=0", "--set", limit]).await;
    let (leader, client) = (cluster.leader().await, cluster.connect().await);
    let setup = "
        CREATE TABLE t AS SELECT generate_series(1, 100000) AS n, repeat('x', 1500) AS pad; ANALYZE t;
        CREATE FUNCTION passes(int) RETURNS bool LANGUAGE plpgsql PARALLEL SAFE COST 1 AS
            $$ BEGIN PERFORM pg_advisory_xact_lock_shared(1) WHERE $1 = 1; RETURN true; END $$;
        SET parallel_setup_cost = 0; SET work_mem = '1GB'; SET enable_mergejoin = off; SET jit = off";
    client.batch_execute(setup).await.unwrap();
    let holder = cluster.connect().await;
    holder.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    let join = "SELECT count(*) FROM t a JOIN t b USING (n) WHERE passes((a.n + b.n) / 2)";
    let damaging = async {
        let waits = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted";
        wait_until("the table is hashed", async || cluster.psql(waits).await == "1").await;
        assert!(damage(&data_directory(&leader), "pg_dynshmem") > 1 << 20);
        drop(holder);
    };
    let (row, ()) = tokio::join!(client.query_one(join, &[]), damaging);
    assert_eq!(row.unwrap().get::<_, i64>(0), 100_000);

    let large = "SELECT count(*) FROM t a JOIN t b USING (n) WHERE a.pad >= b.pad";
    let error = client.batch_execute(large).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{error:?}");
    // Each of these takes over half of the limit, so all is given back.
    for _ in 0..3 {
        client.batch_execute(&format!("{large} AND n <= 45000")).await.unwrap();
    }
}

#[tokio::test]
async fn a_damaged_temporary_file_fails_only_its_statement() {
    let cluster = Cluster::start().await;
    let leader = cluster.leader().await;
    let session = async |setup: &str| -> Client {
        let client = cluster.connect().await;
        client.batch_execute("SET work_mem = '64kB'; SET temp_buffers = '800kB'").await.unwrap();
        client.batch_execute(setup).await.unwrap();
        client
    };
    let numbers = "SELECT generate_series(1, 200000) AS n ORDER BY 1 DESC";
    let cursor = format!("BEGIN; DECLARE c SCROLL CURSOR FOR {numbers}; MOVE 1000 IN c");
    let table = format!("CREATE TEMPORARY TABLE scratch AS {numbers}");
    for (setup, part, query) in
        [(cursor, "pgsql_tmp", "FETCH ALL c"), (table, "5/t", "TABLE scratch")]
    {
        let client = session(&setup).await;
        assert!(damage(&data_directory(&leader).join("base"), part) > 0);
        let error = client.simple_query(query).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::IO_ERROR), "{error:?}");
    }
    assert!(!cluster.log(&leader.name).contains("must end"));
}

#[tokio::test]
async fn a_primary_that_cannot_write_gives_way() {
    crate::survives(&[], async |cluster, _| {
        let old = cluster.leader().await;
        // Every segment of commit status is opened afresh, and this one is now always full.
        let segment = data_directory(&old).join("pg_xact/0000");
        fs::remove_file(&segment).unwrap();
        std::os::unix::fs::symlink("/dev/full", segment).unwrap();
        wait_until("the incarnation ends", async || {
            answer(&cluster.url(), "CHECKPOINT").await;
            cluster.log(&old.name).contains("its disk cannot be written")
        })
        .await;
        cluster.leader_after(&old).await;
    })
    .await;
}

#[tokio::test]
async fn space_that_was_free_before_a_failover_is_used_again() {
    let cluster = Cluster::start().await;
    let fill = "INSERT INTO queue SELECT generate_series(1, 50000)";
    let empty = "DELETE FROM queue WHERE n > 0; VACUUM queue";
    let create = "CREATE TABLE queue (n int) WITH (autovacuum_enabled = off)";
    let size = "SELECT pg_relation_size('queue')";
    // The last row keeps the table from being truncated.
    let before = cluster
        .psql(&format!("{create}; {fill}; INSERT INTO queue VALUES (0); {empty}; {size}"))
        .await;
    cluster.failover().await;
    assert_eq!(cluster.psql(&format!("VACUUM queue; {fill}; {size}")).await, before);
}

#[tokio::test]
async fn a_boot_makes_no_file_for_a_relation_and_nobody_can_tell() {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off"]).await;
    let setup = r"
        CREATE DATABASE source; CREATE DATABASE measured; CREATE DATABASE dropped OID 50000;
        CREATE TABLE sized (n int); INSERT INTO sized SELECT generate_series(1, 10000); CREATE TABLE gone AS TABLE sized;
        SELECT pg_relation_filepath('sized'), pg_relation_filepath('gone'), pg_relation_size('sized');
        \connect source
        CREATE TABLE t AS SELECT generate_series(1, 1000) n; CREATE UNLOGGED TABLE u (n int PRIMARY KEY);";
    let before = cluster.psql(setup).await;
    let [sized, gone, size] = before.split('|').collect::<Vec<_>>()[..] else { panic!("{before}") };
    let directory = data_directory(&cluster.failover().await);
    assert!(!directory.join(sized).exists());

    assert_eq!(cluster.psql("SELECT pg_relation_size('sized')").await, size);
    let is_gone =
        format!("DROP TABLE gone; CHECKPOINT; SELECT pg_stat_file('{gone}', true) IS NULL");
    assert_eq!(cluster.psql(&is_gone).await, "t");
    assert_eq!(cluster.psql("SELECT pg_database_size('measured') > 5e6").await, "t");
    let copy = r"
        DROP DATABASE dropped; CREATE DATABASE copy TEMPLATE source OID 50000;
        \connect copy
        INSERT INTO u TABLE t; SELECT sum(n) FROM u";
    assert_eq!(cluster.psql(copy).await, "500500");
}

#[tokio::test]
async fn a_boot_state_of_many_frames_arrives_whole() {
    let cluster = Cluster::start().await;
    // Each row gets a multixact of its own, which is all that says that it was updated.
    let script = "
        CREATE TABLE t (n int PRIMARY KEY, v int) WITH (autovacuum_enabled = off);
        INSERT INTO t SELECT generate_series(1, 30000), 0;
        DO $$ BEGIN FOR i IN 1..30000 LOOP
            PERFORM FROM t WHERE n = i FOR SHARE;
            BEGIN UPDATE t SET v = 1 WHERE n = i; EXCEPTION WHEN others THEN END;
            COMMIT;
        END LOOP; END $$";
    cluster.psql(script).await;
    let leader = cluster.failover().await;
    assert!(fs::metadata(data_directory(&leader).join("pg_multixact/members/0001")).is_ok());
    assert_eq!(cluster.psql("SELECT count(*), sum(v) FROM t").await, "30000|30000");
}
