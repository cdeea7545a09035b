//! What safety rests on cannot be changed, and what could not survive a failover is not accepted.

use testkit::{Cluster, try_connect, wait_until};
use tokio_postgres::error::SqlState;

#[tokio::test]
async fn pinned_settings_cannot_be_changed_by_any_route() {
    let cluster = Cluster::start().await;
    let client = cluster.connect().await;
    let attempts = [
        ("wal_consistency_checking", "heap"),
        ("wal_compression", "zstd"),
        ("wal_level", "minimal"),
        ("allow_in_place_tablespaces", "on"),
        ("restart_after_crash", "on"),
        ("shared_preload_libraries", "auto_explain"),
    ];
    for (name, value) in attempts {
        let show = format!("SHOW {name}");
        let before = cluster.psql(&show).await;
        for route in [
            format!("SET {name} = '{value}'"),
            format!("SELECT set_config('{name}', '{value}', false)"),
            format!("UPDATE pg_settings SET setting = '{value}' WHERE name = '{name}'"),
            format!("ALTER ROLE CURRENT_USER SET {name} = '{value}'"),
            format!("ALTER DATABASE postgres SET {name} = '{value}'"),
            format!("ALTER SYSTEM SET {name} = '{value}'"),
            format!("CREATE FUNCTION f() RETURNS int SET {name} = '{value}' RETURN 1"),
        ] {
            let error = client.batch_execute(&route).await.expect_err(&route);
            assert_eq!(error.code(), Some(&SqlState::CANT_CHANGE_RUNTIME_PARAM), "{route}");
        }
        let with_option = format!("{}?options=-c%20{name}%3D{value}", cluster.url());
        let error = try_connect(&with_option).await.expect_err("a connection option");
        assert_eq!(error.code(), Some(&SqlState::CANT_CHANGE_RUNTIME_PARAM), "{name}");

        let behind_the_commands = format!(
            "DELETE FROM pg_db_role_setting; INSERT INTO pg_db_role_setting VALUES (0, 0, '{{{name}={value}}}')"
        );
        client.batch_execute(&behind_the_commands).await.unwrap();
        assert_eq!(cluster.psql(&show).await, before);
    }
}

#[tokio::test]
async fn what_cannot_be_made_safe_is_refused() {
    let cluster = Cluster::start().await;
    cluster
        .psql(
            "CREATE TABLE t (n int); CREATE EXTENSION file_fdw; CREATE SERVER files FOREIGN DATA WRAPPER file_fdw;
             CREATE FOREIGN TABLE runs (n int) SERVER files OPTIONS (program 'echo 1')",
        )
        .await;
    let client = cluster.connect().await;
    for statement in [
        "CREATE TABLESPACE elsewhere LOCATION '/tmp'",
        "COPY t TO PROGRAM 'cat'",
        "COPY t FROM PROGRAM 'echo 1'",
        "COPY t TO '/tmp/leak'",
        "DO $$ BEGIN COPY t TO '/tmp/leak'; END $$",
        "SELECT * FROM runs",
        "SELECT lo_export(1, '/tmp/leak')",
        "SELECT pg_create_physical_replication_slot('s')",
        "SELECT pg_create_logical_replication_slot('s', 'test_decoding')",
        "SELECT pg_replication_origin_create('o')",
        "SELECT pg_backup_start('b')",
        "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)",
        "CREATE EXTENSION adminpack",
        "BEGIN; LOCK pg_largeobject; PREPARE TRANSACTION 'table'",
        "BEGIN; REINDEX INDEX pg_largeobject_loid_pn_index; PREPARE TRANSACTION 'index'",
    ] {
        let error = client.batch_execute(statement).await.expect_err(statement);
        assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED), "{statement}: {error:?}");
    }
    let mut receiver = testkit::postgres_program("pg_basebackup");
    receiver.args(["--pgdata=-", "--format=tar", "--wal-method=none", "--dbname", &cluster.url()]);
    testkit::try_run(&mut receiver).await.expect_err("a replication connection");
}

#[tokio::test]
async fn a_stored_setting_that_postgresql_cannot_start_with_does_not_keep_the_cluster_down() {
    let cluster = Cluster::start().await;
    cluster.psql("ALTER SYSTEM SET max_worker_processes = 0").await;
    let leader = cluster.failover().await;
    assert!(cluster.status_of(&leader.name).await.problem.unwrap().contains("ALTER SYSTEM"));
    cluster.psql("ALTER SYSTEM RESET max_worker_processes").await;
    let leader = cluster.failover().await;
    assert_eq!(cluster.status_of(&leader.name).await.problem, None);
}

#[tokio::test]
async fn only_the_stored_settings_that_keep_everybody_out_are_left_out_and_none_is_erased() {
    let cluster = Cluster::start().await;
    // 18 works with the fewest files that it can be given.
    let (fatal, value) =
        if testkit::is_18() { ("max_worker_processes", 0) } else { ("max_files_per_process", 64) };
    let script = &format!(
        r"
        ALTER SYSTEM SET default_transaction_isolation = serializable;
        ALTER SYSTEM SET {fatal} = {value};
        ALTER SYSTEM SET session_preload_libraries = misspelt;
        CREATE DATABASE old ENCODING LATIN1 LOCALE 'C' TEMPLATE template0;
        \connect old
        ALTER SYSTEM SET log_line_prefix = E'Z\xfcrich ';"
    );
    cluster.psql(script).await;
    let left_out_after_failover = async || {
        let leader = cluster.failover().await;
        assert_eq!(cluster.psql("SHOW default_transaction_isolation").await, "serializable");
        cluster.status_of(&leader.name).await.problem.unwrap_or_default()
    };
    let problem = left_out_after_failover().await;
    assert!(problem.contains(&format!(": {fatal}, session_preload_libraries,")), "{problem}");

    cluster.psql(&format!("ALTER SYSTEM RESET {fatal}")).await;
    let problem = left_out_after_failover().await;
    assert!(problem.contains(": session_preload_libraries,"), "{problem}");

    cluster.down().await;
    cluster.up(&["--set", "tidemark.ignore_stored_settings=on"]).await;
    assert_eq!(cluster.psql("SHOW default_transaction_isolation").await, "read committed");
    cluster.psql("ALTER SYSTEM RESET session_preload_libraries").await;
    cluster.down().await;
    cluster.up(&["--set", "tidemark.ignore_stored_settings=off"]).await;
    assert_eq!(cluster.psql("SHOW default_transaction_isolation").await, "serializable");
}

#[tokio::test]
async fn a_stored_timeout_that_leaves_no_time_for_a_first_request_is_left_out() {
    let cluster = Cluster::start().await;
    for (stored, in_force) in [("1h", "1h"), ("1ms", "0")] {
        cluster.psql(&format!("ALTER SYSTEM SET idle_session_timeout = '{stored}'")).await;
        let problem = cluster.status_of(&cluster.failover().await.name).await.problem;
        assert_eq!(problem.is_some_and(|it| it.contains("idle_session_timeout")), in_force == "0");
        assert_eq!(cluster.psql("SHOW idle_session_timeout").await, in_force);
    }
}

#[tokio::test]
async fn a_start_that_fails_for_another_reason_costs_no_stored_setting() {
    let cluster = Cluster::start().await;
    cluster.psql("ALTER SYSTEM SET default_transaction_isolation = serializable").await;
    let (old, config) = (cluster.leader().await, cluster.config());
    let other = config.with_role(node::Role::Primary).find(|it| it.name != old.name).unwrap();
    let squatter = std::net::TcpListener::bind(&other.address).unwrap();
    cluster.kill(&old.name).await;
    wait_until("a boot fails", async || cluster.log(&other.name).contains("refused to start"))
        .await;
    drop(squatter);
    cluster.leader_after(&old).await;
    assert_eq!(cluster.psql("SHOW default_transaction_isolation").await, "serializable");
}

#[tokio::test]
async fn the_row_store_at_a_position_is_read_only() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let rows = cluster.rows_at(cluster.position().await).await;
    let client = rows.connect().await;
    for statement in [
        "DELETE FROM t",
        "BEGIN READ WRITE",
        "SELECT pg_promote()",
        "ALTER SYSTEM SET work_mem = 64",
    ] {
        client.batch_execute(statement).await.expect_err(statement);
    }
    assert_eq!(rows.psql("SELECT n FROM t").await, "1");
}

#[tokio::test]
async fn a_rewrite_never_loses_a_row_whose_update_was_rolled_back() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n; CREATE INDEX by_n ON t (n)").await;
    let (migration, admin) = (cluster.connect().await, cluster.connect().await);
    let is_refused = |outcome: Result<(), tokio_postgres::Error>| {
        outcome.is_err_and(|error| error.code() == Some(&SqlState::LOCK_NOT_AVAILABLE))
    };

    // An open transaction alone is in nobody's way.
    migration.batch_execute("BEGIN; ALTER TABLE t ADD b int").await.unwrap();
    admin.batch_execute("VACUUM FULL pg_class, pg_attribute").await.unwrap();
    migration.batch_execute("SAVEPOINT s; ALTER TABLE t ADD c int; ROLLBACK TO s").await.unwrap();
    for rewrite in ["VACUUM FULL pg_class", "CLUSTER pg_class USING pg_class_oid_index"] {
        assert!(is_refused(admin.batch_execute(rewrite).await), "{rewrite}");
    }
    migration.batch_execute("PREPARE TRANSACTION 'p'").await.unwrap();
    assert!(is_refused(admin.batch_execute("VACUUM FULL pg_class").await));
    cluster.psql("COMMIT PREPARED 'p'; VACUUM FULL pg_class").await;

    let own = "BEGIN; INSERT INTO t VALUES (2); SAVEPOINT s; UPDATE t SET n = 3 WHERE n = 2;
               ROLLBACK TO s; CLUSTER t USING by_n";
    assert!(is_refused(migration.batch_execute(own).await));
    migration.batch_execute("ROLLBACK TO s; COMMIT").await.unwrap();
    assert_eq!(cluster.psql("CLUSTER t USING by_n; SELECT sum(n) FROM t").await, "3");

    // The rewrite has begun, and waits for the catalog's TOAST table, when the rollback comes.
    let grant = |what| format!("ALTER DEFAULT PRIVILEGES GRANT {what} ON TABLES TO PUBLIC");
    cluster.psql(&grant("SELECT")).await;
    migration.batch_execute(&format!("BEGIN; {}", grant("INSERT"))).await.unwrap();
    let toast = "SELECT reltoastrelid::regclass FROM pg_class WHERE relname = 'pg_default_acl'";
    let blocker = cluster.connect().await;
    blocker.batch_execute(&format!("BEGIN; TABLE {}", cluster.psql(toast).await)).await.unwrap();
    let roll_back = async {
        let waits =
            "SELECT count(*) FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'";
        wait_until("the rewrite waits", async || cluster.psql(waits).await == "1").await;
        migration.batch_execute("ROLLBACK").await.unwrap();
        blocker.batch_execute("ROLLBACK").await.unwrap();
    };
    let (outcome, ()) = tokio::join!(admin.batch_execute("VACUUM FULL pg_default_acl"), roll_back);
    assert!(is_refused(outcome));
    assert_eq!(cluster.psql("VACUUM FULL; SELECT count(*) FROM pg_default_acl").await, "1");
}

#[tokio::test]
async fn a_message_that_is_too_long_for_the_log_fails_alone() {
    let cluster = Cluster::start().await;
    let client = cluster.connect().await;
    let long = "repeat(repeat('x', 1024), 129 << 10)";
    for content in [long, &format!("convert_to({long}, 'UTF8')")] {
        let emit = format!("SELECT pg_logical_emit_message(false, {long}, {content})");
        let error = client.batch_execute(&emit).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED));
    }
    let alias = "CREATE FUNCTION alias(bool, text, text) RETURNS pg_lsn STRICT
                 LANGUAGE internal AS 'pg_logical_emit_message_text'";
    client.batch_execute(alias).await.unwrap();
    client.batch_execute("SET jit = on; SET jit_above_cost = 0").await.unwrap();
    for name in ["pg_logical_emit_message", "alias"] {
        let compiled = format!("SELECT {name}(false, {long}, {long})");
        let error = client.batch_execute(&compiled).await.expect_err(name);
        assert_eq!(error.code(), Some(&SqlState::PROGRAM_LIMIT_EXCEEDED));
    }
    client.batch_execute("SELECT pg_logical_emit_message(true, 'a', 'b')").await.unwrap();
}

#[tokio::test]
async fn prepared_statements_cannot_execute_each_other_in_a_circle_or_a_chain() {
    let cluster = Cluster::start().await;
    for url in [cluster.url(), cluster.url_of(&cluster.leader().await.name)] {
        let client = testkit::connect(&url).await;
        // The driver describes what it prepares, and numbers the names through the whole process.
        client.batch_execute("PREPARE q AS SELECT 1").await.unwrap();
        let link = client.prepare("EXECUTE q").await.unwrap();
        assert_eq!(client.query_one(&link, &[]).await.unwrap().get::<_, i32>(0), 1);
        let find = "SELECT name FROM pg_prepared_statements WHERE statement = 'EXECUTE q'";
        let name: String = client.query_one(find, &[]).await.unwrap().get(0);
        for way in ["", "EXPLAIN ANALYZE", "CREATE TABLE t AS"] {
            let error = client.prepare(&format!("{way} EXECUTE {name}")).await.unwrap_err();
            assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED), "{way}");
        }
        let error = client.prepare("EXECUTE itself").await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::INVALID_SQL_STATEMENT_NAME));
    }
}

#[tokio::test]
async fn savepoints_up_to_the_memory_limit_end_in_an_error_and_little_log() {
    let cluster = Cluster::start_with(&["--set", "tidemark.process_memory_limit=128MB"]).await;
    let leader = cluster.leader().await;
    let run_out_of_memory = async || {
        let (client, before) = (cluster.connect().await, cluster.log(&leader.name).len());
        let savepoints = "SAVEPOINT s;".repeat(100);
        let mut outcome = client.batch_execute("BEGIN").await;
        while outcome.is_ok() {
            outcome = client.batch_execute(&savepoints).await;
        }
        assert_eq!(outcome.unwrap_err().code(), Some(&SqlState::OUT_OF_MEMORY));
        cluster.log(&leader.name).len() - before
    };
    assert!(run_out_of_memory().await < 1 << 20);

    cluster
        .psql("ALTER SYSTEM SET tidemark.disk_reserve = '1000TB'; SELECT pg_reload_conf()")
        .await;
    wait_until("nothing is logged", async || run_out_of_memory().await < 10_000).await;
    assert_eq!(cluster.leader().await.name, leader.name);
}

#[tokio::test]
async fn a_cluster_comes_up_though_an_endpoint_refuses_the_superusers_query() {
    let cluster = Cluster::start().await;
    let elsewhere = format!("{}?dbname=template1", cluster.url());
    for statement in [
        "ALTER SYSTEM SET transform_null_equals = on",
        "ALTER DATABASE postgres ALLOW_CONNECTIONS false",
    ] {
        testkit::psql(&elsewhere, statement).await;
        cluster.down().await;
        cluster.tidemark(&["up", "--detach"]).await;
    }
}
