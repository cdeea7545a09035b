//! What PostgreSQL keeps outside its tables, and what it keeps in odd ways, outlives its primary.
//!
//! Every failover here deletes the old primary's directory.

use anyhow::Result;
use pgformat::state::Xid;
use testkit::oracle::Oracle;
use testkit::{Cluster, connect, postgres_program, psql, run, try_connect};
use tokio_postgres::error::SqlState;

const LAP: u64 = 1 << 32;

fn url_in(cluster: &Cluster, database: &str) -> String {
    format!("{}/{database}", cluster.url().strip_suffix("/postgres").expect("its documented end"))
}

async fn error_of(cluster: &Cluster, statements: &str) -> SqlState {
    let error = cluster.connect().await.batch_execute(statements).await.expect_err(statements);
    error.code().expect("an error from the server").clone()
}

async fn check_against_stock_recovery(cluster: &Cluster) -> Result<()> {
    let end = cluster.position().await;
    Oracle::of(cluster).await?.check_rows_at(cluster, end).await
}

#[tokio::test]
async fn prepared_transactions_keep_their_rows_and_locks() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "CREATE TABLE t (what text PRIMARY KEY);
             INSERT INTO t VALUES ('old');
             CREATE TABLE doomed AS SELECT 1 AS n;
             BEGIN; UPDATE t SET what = 'new'; SAVEPOINT a; INSERT INTO t VALUES ('inner');
                 SAVEPOINT b; INSERT INTO t VALUES ('undone'); ROLLBACK TO b;
                 PREPARE TRANSACTION 'rows';
             BEGIN; DROP TABLE doomed; CREATE TABLE born AS SELECT 2 AS n; PREPARE TRANSACTION 'ddl';
             BEGIN; INSERT INTO t VALUES ('never'); PREPARE TRANSACTION 'unwanted';",
        )
        .await;
    let rows = "SELECT string_agg(what, ' ' ORDER BY what) FROM t";
    let prepared = "SELECT string_agg(gid, ' ' ORDER BY gid) FROM pg_prepared_xacts";
    for _ in 0..2 {
        cluster.failover().await;
        assert_eq!(cluster.psql(prepared).await, "ddl rows unwanted");
        assert_eq!(cluster.psql(rows).await, "old");
        for blocked in ["SELECT FROM t FOR UPDATE NOWAIT", "BEGIN; LOCK doomed NOWAIT"] {
            assert_eq!(error_of(&cluster, blocked).await, SqlState::LOCK_NOT_AVAILABLE);
        }
    }
    let undecided = cluster.position().await;
    cluster
        .psql("COMMIT PREPARED 'rows'; COMMIT PREPARED 'ddl'; ROLLBACK PREPARED 'unwanted'")
        .await;

    cluster.failover().await;
    assert_eq!(cluster.psql(prepared).await, "");
    assert_eq!(cluster.psql(rows).await, "inner new");
    assert_eq!(cluster.psql("SELECT n, to_regclass('doomed') FROM born").await, "2|");
    assert_eq!(cluster.rows_at(undecided).await.psql(rows).await, "old");
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn open_transactions_vanish_and_their_ids_are_not_used_again() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t (what text)").await;
    let (other, open) = (cluster.connect().await, cluster.connect().await);
    other.batch_execute("BEGIN; INSERT INTO t VALUES ('first')").await?;
    let lost = "INSERT INTO t VALUES ('lost')";
    open.batch_execute(&format!("BEGIN; {}", format!("{lost}; SAVEPOINT s;").repeat(100))).await?;
    let newest = open.query_one(&format!("{lost} RETURNING xmin::text::int8"), &[]).await?;
    // Its id is the oldest, but its commit takes the others' records to the safekeepers.
    other.batch_execute("COMMIT").await?;

    cluster.failover().await;
    let next: i64 = cluster.psql("INSERT INTO t VALUES ('second') RETURNING xmin").await.parse()?;
    assert!(next > newest.get(0));
    assert_eq!(cluster.psql("SELECT what FROM t ORDER BY what").await, "first\nsecond");
    Ok(())
}

#[tokio::test]
async fn a_lost_transaction_whose_id_a_client_saw_is_never_called_committed() -> Result<()> {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off"]).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    for way in
        ["SELECT txid_current()", "INSERT INTO scratch VALUES (1) RETURNING xmin::text::int8"]
    {
        let open = cluster.connect().await;
        open.batch_execute("CREATE TEMPORARY TABLE scratch (n int)").await?;
        open.batch_execute("BEGIN").await?;
        let id: i64 = open.query_one(way, &[]).await?.get(0);
        cluster.failover().await;
        cluster.psql(&"INSERT INTO t VALUES (1);".repeat(5)).await;
        assert_eq!(cluster.psql(&format!("SELECT txid_status({id})")).await, "aborted", "{way}");
    }
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn no_transaction_id_that_anyone_saw_is_given_out_again() -> Result<()> {
    // The first boot skips into a new lap, and so into a new page of commit status.
    let first = format!("--first-xid={}", LAP - 100);
    let cluster = Cluster::start_with(&["--set", "autovacuum=off", &first]).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    for subtransactions in [0, 1, 1000] {
        let open = cluster.connect().await;
        open.batch_execute("CREATE TEMPORARY TABLE scratch (n int)").await?;
        open.batch_execute("BEGIN; INSERT INTO scratch VALUES (0)").await?;
        for _ in 0..subtransactions {
            open.batch_execute("SAVEPOINT s; INSERT INTO scratch VALUES (1); RELEASE s").await?;
        }
        let newest = match subtransactions {
            0 => cluster.psql("SELECT max(backend_xid::text::int8) FROM pg_stat_activity").await,
            _ => {
                open.query_one("SELECT max(xmin::text::int8)::text FROM scratch", &[]).await?.get(0)
            }
        };
        let seen = format!("(txid_snapshot_xmax(txid_current_snapshot()) >> 32 << 32) + {newest}");
        cluster.failover().await;
        let is_later = format!("INSERT INTO t VALUES (1) RETURNING txid_current() > {seen}");
        assert_eq!(cluster.psql(&is_later).await, "t", "{subtransactions}");
        assert_eq!(cluster.psql(&format!("SELECT txid_status({seen})")).await, "aborted");
    }
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn stock_recovery_follows_a_boot_that_skips_into_a_new_page_of_commit_status() -> Result<()> {
    let cluster = Cluster::start_with(&[&format!("--first-xid={}", 2 * 32768 - 100)]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1").await;
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn storage_that_a_failover_cut_off_is_dropped_and_no_other() -> Result<()> {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off"]).await;
    cluster.psql("CREATE TABLE kept AS SELECT 1 AS n; CREATE UNLOGGED TABLE cart (t text)").await;
    cluster.psql("CREATE DATABASE other").await;
    cluster.psql("VACUUM FULL pg_class, pg_database").await;
    cluster.psql("BEGIN; CREATE TABLE late AS SELECT 2 AS n; PREPARE TRANSACTION 'late'").await;
    let open = cluster.connect().await;
    open.batch_execute("BEGIN; CREATE TABLE lost AS SELECT 3; TRUNCATE kept").await?;
    let files =
        "SELECT format('{%s,%s}', pg_relation_filepath('lost'), pg_relation_filepath('kept'))";
    let files: String = open.query_one(files, &[]).await?.get(0);
    // This leaves the same behind as a CREATE DATABASE that is cut off after its copy.
    cluster.psql("CREATE DATABASE lost OID 99999").await;
    cluster.psql("DELETE FROM pg_database WHERE datname = 'lost'").await;
    let left = format!(
        "SELECT count(pg_stat_file(f, true)) FROM unnest('{files}'::text[] || text 'base/99999') f"
    );

    cluster.failover().await;
    cluster.psql("VACUUM").await;
    assert_eq!(cluster.psql(&left).await, "3", "they may be the prepared transaction's");
    cluster.psql("COMMIT PREPARED 'late'").await;
    cluster.psql("ALTER SYSTEM SET autovacuum = on").await;
    cluster.psql("ALTER SYSTEM SET autovacuum_naptime = 1").await;
    cluster.psql("SELECT pg_reload_conf()").await;
    let is_gone = async || {
        cluster.psql("CHECKPOINT").await;
        cluster.psql(&left).await == "0"
    };
    testkit::wait_until("autovacuum drops them", is_gone).await;

    cluster.failover().await;
    assert_eq!(cluster.psql(&left).await, "0");
    cluster.psql("VACUUM").await;
    let rows = "SELECT kept.n, late.n, (SELECT count(*) FROM cart) FROM kept, late";
    assert_eq!(cluster.psql(rows).await, "1|2|0");
    assert_eq!(psql(&url_in(&cluster, "other"), "SELECT 1").await, "1");
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn no_storage_is_dropped_for_a_change_that_is_undone() -> Result<()> {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off"]).await;
    cluster.psql("CREATE DATABASE other").await;
    cluster.failover().await;
    // In a pipeline the two share a transaction, which is no block. PostgreSQL refuses the second.
    let script = cluster.dir().join("pipeline.sql");
    let delete = "DELETE FROM pg_database WHERE datname = 'other'";
    std::fs::write(&script, format!("\\startpipeline\n{delete};\nVACUUM;\n\\endpipeline\n"))?;
    let mut pgbench = postgres_program("pgbench");
    pgbench.args(["-n", "-t1", "-Mextended", "-f"]).arg(&script).arg(url_in(&cluster, "postgres"));
    let refusal = String::from_utf8(pgbench.output().await?.stderr)?;
    assert!(refusal.contains("VACUUM cannot"), "{refusal}");
    assert_eq!(psql(&url_in(&cluster, "other"), "SELECT 1").await, "1");
    Ok(())
}

#[tokio::test]
async fn a_prepared_transaction_keeps_no_lost_one_open() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t (n int)").await;
    let (prepared, open) = (cluster.connect().await, cluster.connect().await);
    let write = "INSERT INTO t VALUES (1) RETURNING xmin::text::int8";
    let mut ids = Vec::new();
    for step in ["BEGIN", "SAVEPOINT s"] {
        for client in [&prepared, &open] {
            client.batch_execute(step).await?;
            ids.push(Xid(client.query_one(write, &[]).await?.get::<_, i64>(0) as u64));
        }
    }
    prepared.batch_execute("PREPARE TRANSACTION 'p'").await?;
    cluster.failover().await;

    let pages = pageclient::PageClient::new(&cluster.config());
    let state = pages.boot_state(cluster.position().await).await?.state;
    assert_eq!(Vec::from_iter(ids.iter().map(|&id| state.is_open(id))), [true, false, true, false]);
    check_against_stock_recovery(&cluster).await?;
    cluster.psql("COMMIT PREPARED 'p'").await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "2");
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn foreign_keys_hold_through_multixacts() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "CREATE TABLE parents (id int PRIMARY KEY, version text);
             CREATE TABLE children (parent int REFERENCES parents);
             INSERT INTO parents VALUES (1, 'old'), (2, 'old');
             BEGIN; INSERT INTO children VALUES (1), (2); PREPARE TRANSACTION 'holds the keys';
             UPDATE parents SET version = 'new' WHERE id = 1;",
        )
        .await;
    let open = cluster.connect().await;
    open.batch_execute("BEGIN; UPDATE parents SET version = 'lost' WHERE id = 2").await?;
    // Any commit takes the open transaction's records to the safekeepers.
    cluster.psql("CREATE TABLE unrelated ()").await;
    let members =
        "SELECT mode FROM parents, pg_get_multixact_members(xmax) WHERE id = 2 ORDER BY 1";
    assert_eq!(cluster.psql(members).await, "keysh\nnokeyupd");

    cluster.failover().await;
    assert_eq!(cluster.psql("SELECT * FROM parents ORDER BY id").await, "1|new\n2|old");
    for id in [1, 2] {
        let take = format!("SELECT FROM parents WHERE id = {id} FOR UPDATE NOWAIT");
        assert_eq!(error_of(&cluster, &take).await, SqlState::LOCK_NOT_AVAILABLE);
    }
    cluster.psql("UPDATE parents SET version = 'newer'; COMMIT PREPARED 'holds the keys'").await;

    cluster.failover().await;
    assert_eq!(cluster.psql("SELECT * FROM parents ORDER BY id").await, "1|newer\n2|newer");
    assert_eq!(error_of(&cluster, "DELETE FROM parents").await, SqlState::FOREIGN_KEY_VIOLATION);
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn sequences_and_object_ids_never_repeat_a_committed_value() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE SEQUENCE s; CREATE SEQUENCE moved; SELECT setval('moved', 5000)").await;
    let (mut last_value, mut last_oid) = (0, 0);
    for _ in 0..3 {
        // No row keeps the id from being used again.
        let oid: u32 = cluster.psql("BEGIN; SELECT lo_create(0); ROLLBACK").await.parse()?;
        let value: i64 = cluster.psql("SELECT nextval('s')").await.parse()?;
        assert!(
            value > last_value && oid > last_oid,
            "{value} and {oid} after {last_value} and {last_oid}"
        );

        // Values are logged 32 ahead, so the committed one rests on a record of the open transaction.
        let (open, other) = (cluster.connect().await, cluster.connect().await);
        open.batch_execute("BEGIN; SELECT nextval('s') FROM generate_series(1, 100)").await?;
        (last_value, last_oid) = (other.query_one("SELECT nextval('s')", &[]).await?.get(0), oid);
        cluster.failover().await;
    }
    assert!(cluster.psql("SELECT nextval('s')").await.parse::<i64>()? > last_value);
    assert_eq!(cluster.psql("SELECT nextval('moved')").await, "5001");
    Ok(())
}

#[tokio::test]
async fn sequences_never_repeat_a_value_that_a_client_saw() -> Result<()> {
    let cluster = Cluster::start_with(&["--set", "wal_writer_delay=10s"]).await;
    cluster
        .psql("CREATE SEQUENCE s; CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY)")
        .await;
    for draw in [
        "SELECT max(nextval('s')) FROM generate_series(1, 100)",
        "WITH new AS (INSERT INTO t SELECT FROM generate_series(1, 100) RETURNING id) SELECT max(id) FROM new",
    ] {
        let open = cluster.connect().await;
        open.batch_execute("BEGIN").await?;
        let seen: i64 = open.query_one(draw, &[]).await?.get(0);
        cluster.failover().await;
        let first_afterwards: i64 = cluster.psql(&draw.replace("max(", "min(")).await.parse()?;
        assert!(first_afterwards > seen, "{first_afterwards} was drawn after {seen}");
    }

    // One message, so the transaction is over before the reply with its value is sent.
    let draw = r"BEGIN \; INSERT INTO t DEFAULT VALUES RETURNING id \; ROLLBACK";
    let mut seen = 0;
    for _ in 0..3 {
        cluster.failover().await;
        let next: i64 = cluster.psql(draw).await.parse()?;
        assert!(next > seen, "{next} was drawn after {seen}");
        seen = next;
    }
    Ok(())
}

#[tokio::test]
async fn a_last_value_that_a_client_saw_is_not_drawn_again() -> Result<()> {
    let cluster = Cluster::start_with(&["--set", "wal_writer_delay=10s"]).await;
    cluster.psql("CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY)").await;
    let insert = "INSERT INTO t SELECT FROM generate_series(1, 40)";
    for look in ["SELECT last_value FROM t_id_seq", "SELECT last_value FROM pg_sequences"] {
        let (writer, reader) = (cluster.connect().await, cluster.connect().await);
        let (leader, prepared) = (cluster.leader().await, reader.prepare(look).await?);
        writer.batch_execute(insert).await?;
        reader.query_one(&prepared, &[]).await?;
        writer.batch_execute("BEGIN").await?;
        writer.batch_execute(insert).await?;
        let seen: i64 = reader.query_one(&prepared, &[]).await?.get(0);
        // At once, since any flush of the log would save the value.
        for pid in &leader.pids {
            let _ = nix::sys::signal::kill(
                nix::unistd::Pid::from_raw(pid.cast_signed()),
                nix::sys::signal::SIGKILL,
            );
        }
        cluster.leader_after(&leader).await;
        cluster.start_node(&leader.name).await;
        let next: i64 = cluster.psql("SELECT nextval('t_id_seq')").await.parse()?;
        assert!(next > seen, "{next} was drawn after {look} gave {seen}");
    }
    Ok(())
}

#[tokio::test]
async fn a_sequence_that_got_a_new_file_does_not_repeat_a_value() -> Result<()> {
    let cluster = Cluster::start().await;
    let draw = "INSERT INTO t SELECT FROM generate_series(1, 10)";
    let start = "ALTER SEQUENCE t_id_seq START 5";
    let changes = [
        ("UNLOGGED", "ALTER TABLE t SET LOGGED".to_owned()),
        ("", "ALTER SEQUENCE t_id_seq SET UNLOGGED; ALTER SEQUENCE t_id_seq SET LOGGED".to_owned()),
        ("", "ALTER TABLE t ALTER id SET START 5".to_owned()),
        ("", format!("BEGIN; {start}; {draw}; SAVEPOINT s; {start}; ROLLBACK TO s; COMMIT")),
        ("", format!("BEGIN; {start}; {draw}; PREPARE TRANSACTION 'p'; COMMIT PREPARED 'p'")),
    ];
    for (number, (kind, change)) in changes.iter().enumerate() {
        let script = format!(
            "CREATE SCHEMA s{number}; SET search_path = s{number};
             CREATE {kind} TABLE t (id bigint GENERATED ALWAYS AS IDENTITY);
             INSERT INTO t SELECT FROM generate_series(1, 100); {change}; {draw}"
        );
        cluster.psql(&script).await;
    }
    cluster.failover().await;
    for (number, (_, change)) in changes.iter().enumerate() {
        let is_new = format!("SELECT nextval('s{number}.t_id_seq') > max(id) FROM s{number}.t");
        assert_eq!(cluster.psql(&is_new).await, "t", "{change}");
    }
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn databases_are_copied_and_dropped() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE DATABASE model").await;
    let model = "CREATE TABLE t (n int PRIMARY KEY);
                 INSERT INTO t SELECT generate_series(1, 10000);
                 CREATE UNLOGGED TABLE scratch AS SELECT 1 AS n;
                 VACUUM t;
                 VACUUM FULL pg_class";
    psql(&url_in(&cluster, "model"), model).await;

    // Now the primary holds none of the pages that it is to copy.
    cluster.cold_failover().await;
    let strategies = ["file_copy", "wal_log"];
    for name in strategies {
        cluster.psql(&format!("CREATE DATABASE {name} TEMPLATE model STRATEGY {name}")).await;
        let change = "DELETE FROM t WHERE n > 100; INSERT INTO scratch VALUES (2); TABLE scratch";
        assert_eq!(psql(&url_in(&cluster, name), change).await, "2");
    }
    psql(&url_in(&cluster, "model"), "UPDATE t SET n = -n").await;
    let oid = cluster.psql("SELECT oid FROM pg_database WHERE datname = 'model'").await;
    let before_the_drop = cluster.position().await;
    cluster.psql("DROP DATABASE model").await;

    cluster.cold_failover().await;
    for name in strategies {
        let sums = "SELECT sum(n) FROM t; SELECT count(*) FROM scratch";
        assert_eq!(psql(&url_in(&cluster, name), sums).await, "5050\n0");
    }
    assert!(try_connect(&url_in(&cluster, "model")).await.is_err());
    // PostgreSQL refuses an id whose directory is still there.
    cluster.psql(&format!("CREATE DATABASE model OID = {oid} STRATEGY file_copy")).await;

    cluster.cold_failover().await;
    assert_eq!(psql(&url_in(&cluster, "model"), "SELECT to_regclass('t') IS NULL").await, "t");
    Oracle::of(&cluster).await?.check_rows_at(&cluster, before_the_drop).await?;
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn mapped_catalogs_are_found_after_they_were_rewritten() -> Result<()> {
    let cluster = Cluster::start().await;
    let files = "SELECT pg_relation_filenode('pg_class'), pg_relation_filenode('pg_database'),
                        pg_relation_filenode('pg_proc_oid_index')";
    for rewrite in ["VACUUM FULL pg_class, pg_database; REINDEX TABLE pg_proc", "VACUUM FULL"] {
        let before = cluster.psql(files).await;
        let after = cluster.psql(&format!("{rewrite}; {files}")).await;
        assert!(before.split('|').zip(after.split('|')).all(|(before, after)| before != after));
        cluster.cold_failover().await;
        assert_eq!(cluster.psql(files).await, after);
    }
    let mut amcheck = postgres_program("pg_amcheck");
    run(amcheck.args(["--install-missing", "--heapallindexed"]).arg(cluster.url())).await;
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn unlogged_and_temporary_tables_start_afresh_as_after_a_crash() {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "CREATE UNLOGGED TABLE u (id serial PRIMARY KEY, tags int[], span int4range, body text);
             CREATE INDEX ON u USING hash (id);
             CREATE INDEX ON u USING brin (id);
             CREATE INDEX ON u USING gin (tags);
             CREATE INDEX ON u USING gist (span);
             CREATE INDEX ON u USING spgist (span);
             CREATE UNLOGGED TABLE promoted AS SELECT generate_series(1, 1000) AS n;
             ALTER TABLE promoted SET LOGGED;
             CREATE TABLE demoted AS SELECT generate_series(1, 1000) AS n;
             ALTER TABLE demoted SET UNLOGGED;",
        )
        .await;
    let fill = "INSERT INTO u (tags, span, body)
                SELECT ARRAY[n], int4range(n, n + 2), repeat(md5(n::text), n)
                FROM generate_series(1, 2000) n;
                CREATE TEMPORARY TABLE temporary AS TABLE u;
                SET enable_seqscan = off;
                SELECT count(*), min(id) FROM u;
                SELECT id FROM u WHERE tags @> '{7}' UNION ALL SELECT id FROM u WHERE span @> 1;";
    for _ in 0..2 {
        assert_eq!(cluster.psql(fill).await, "2000|1\n7\n1");
        cluster.psql("CHECKPOINT").await;
        cluster.failover().await;
    }
    let counts =
        "SELECT count(*) FROM u; SELECT count(*) FROM demoted; SELECT count(*) FROM promoted";
    assert_eq!(cluster.psql(counts).await, "0\n0\n1000");
}

#[tokio::test]
async fn settings_and_roles_are_kept() -> Result<()> {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "ALTER SYSTEM SET work_mem = '7MB';
             ALTER SYSTEM SET max_locks_per_transaction = 100;
             ALTER SYSTEM SET temp_buffers = '9MB';
             ALTER SYSTEM RESET temp_buffers;
             CREATE ROLE clerk LOGIN PASSWORD 'first';
             ALTER ROLE clerk PASSWORD 'second';
             ALTER ROLE clerk SET statement_timeout = '1h';
             ALTER DATABASE postgres SET lock_timeout = '2h';
             CREATE TABLE open AS SELECT 1 AS n; CREATE TABLE closed ();
             GRANT SELECT ON open TO clerk;",
        )
        .await;
    let as_clerk = |password| format!("{}?user=clerk&password={password}", cluster.url());
    let settings = "SHOW work_mem; SHOW max_locks_per_transaction; SHOW temp_buffers;
                    SHOW statement_timeout; SHOW lock_timeout; TABLE open";
    for _ in 0..2 {
        cluster.failover().await;
        assert_eq!(psql(&as_clerk("second"), settings).await, "7MB\n100\n8MB\n1h\n2h\n1");
    }
    assert!(try_connect(&as_clerk("first")).await.is_err());
    let refusal =
        connect(&as_clerk("second")).await.batch_execute("TABLE closed").await.unwrap_err();
    assert_eq!(refusal.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));

    cluster.psql("ALTER SYSTEM RESET ALL").await;
    cluster.failover().await;
    assert_eq!(cluster.psql("SHOW work_mem").await, "4MB");
    check_against_stock_recovery(&cluster).await
}

#[tokio::test]
async fn a_dump_is_the_same_after_a_failover_and_restores() {
    async fn dump(url: &str) -> String {
        let script = run(postgres_program("pg_dump").arg(url)).await;
        // Newer versions wrap the script in a random key.
        let lines = script.lines().filter(|line| !line.contains("restrict "));
        lines.collect::<Vec<_>>().join("\n")
    }
    let cluster = Cluster::start().await;
    run(&mut cluster.pgbench(&["--initialize", "--foreign-keys", "--partitions=3"])).await;
    cluster
        .psql(
            "CREATE EXTENSION hstore;
             CREATE TYPE mood AS ENUM ('calm', 'rough');
             CREATE TABLE voyages (id serial, sea mood, cargo hstore, journal text);
             INSERT INTO voyages (sea, cargo, journal)
                 SELECT 'rough', 'tea=>1', string_agg(md5(n::text), '') FROM generate_series(1, 9999) n;
             SELECT setval('voyages_id_seq', 77), lo_from_bytea(0, 'a large object');
             CREATE VIEW calm AS SELECT * FROM voyages WHERE sea = 'calm';",
        )
        .await;
    let (before, position) = (dump(&cluster.url()).await, cluster.position().await);
    assert!(before.contains("COPY public.voyages"));

    cluster.cold_failover().await;
    assert!(dump(&cluster.url()).await == before, "the new primary's dump differs");
    cluster.psql("CREATE DATABASE restored; TRUNCATE voyages").await;
    psql(&url_in(&cluster, "restored"), &before).await;

    cluster.cold_failover().await;
    assert!(dump(&url_in(&cluster, "restored")).await == before, "the restored dump differs");
    assert!(dump(&cluster.rows_at(position).await.url).await == before, "the old dump differs");
}

#[tokio::test]
async fn transaction_ids_and_multixacts_wrap_around() -> Result<()> {
    // Each round takes 2,000 transaction ids, 1,000 multixacts and 2,000 members, so each counter
    // wraps under a different primary.
    let cluster = Cluster::start_with(&[
        &format!("--first-xid={}", LAP - 3000),
        &format!("--first-multixact={}", LAP - 2500),
        &format!("--first-multixact-offset={}", LAP - 7000),
    ])
    .await;
    cluster
        .psql(
            "ALTER DATABASE template0 ALLOW_CONNECTIONS true;
             CREATE TABLE t (id int PRIMARY KEY, n int) WITH (autovacuum_enabled = off);
             INSERT INTO t SELECT generate_series(0, 1000), 0;
             CREATE PROCEDURE churn() LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..1000 LOOP
                 PERFORM FROM t WHERE id = i FOR SHARE;
                 BEGIN UPDATE t SET n = n + 1 WHERE id = i; EXCEPTION WHEN OTHERS THEN END;
                 IF i % 10 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
             END LOOP; END $$;
             BEGIN; UPDATE t SET n = 1 WHERE id = 0; PREPARE TRANSACTION 'of the old lap';",
        )
        .await;
    let mut positions = Vec::new();
    for round in 1..=4 {
        cluster.psql("CALL churn()").await;
        positions.push(cluster.position().await);
        cluster.failover().await;
        assert_eq!(cluster.psql("SELECT sum(n) FROM t").await, (900 * round).to_string());
    }
    let wrapped = format!(
        "SELECT txid_current() > {LAP}, next_multixact_id::text::int8 < 9999,
                next_multi_offset::text::int8 < 9999 FROM pg_control_checkpoint()"
    );
    assert_eq!(cluster.psql(&wrapped).await, "t|t|t");

    cluster.psql("COMMIT PREPARED 'of the old lap'").await;
    for database in ["template0", "template1", "postgres"] {
        psql(&url_in(&cluster, database), "VACUUM FREEZE").await;
    }
    cluster.psql("CALL churn()").await;
    positions.push(cluster.position().await);
    cluster.failover().await;
    assert_eq!(cluster.psql("SELECT sum(n) FROM t").await, "4501");
    for directory in ["pg_xact", "pg_multixact/offsets", "pg_multixact/members"] {
        assert_eq!(cluster.psql(&format!("SELECT pg_ls_dir('{directory}')")).await, "0000");
    }

    // The positions of the old lap are still readable, though the newest state has forgotten it.
    let oracle = Oracle::of(&cluster).await?;
    for at in positions {
        oracle.check_rows_at(&cluster, at).await?;
    }
    Ok(())
}

#[tokio::test]
async fn an_identity_value_that_was_seen_is_not_drawn_again_though_its_row_wrote_no_log() {
    let cluster = Cluster::start().await;
    // The first draw logs 33 values, so the 34th makes the next record.
    cluster
        .psql(
            "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, is_kept bool) PARTITION BY LIST (is_kept);
             CREATE TABLE kept PARTITION OF t FOR VALUES IN (true); CREATE UNLOGGED TABLE scratch PARTITION OF t DEFAULT;
             INSERT INTO t (is_kept) SELECT n % 2 = 0 FROM generate_series(1, 33) n",
        )
        .await;
    let (first, second) = (connect(&cluster.url()).await, connect(&cluster.url()).await);
    second.batch_execute("BEGIN").await.unwrap();
    let draw = second.prepare("INSERT INTO t (is_kept) VALUES (false) RETURNING id").await.unwrap();
    first.batch_execute("BEGIN").await.unwrap();
    first.batch_execute("INSERT INTO t (is_kept) VALUES (true)").await.unwrap();
    let seen: i32 = second.query_one(&draw, &[]).await.unwrap().get(0);
    cluster.failover().await;
    let next = cluster.psql("INSERT INTO t (is_kept) VALUES (true) RETURNING id").await;
    assert!(next.parse::<i32>().unwrap() > seen, "{next} follows {seen}");
}
