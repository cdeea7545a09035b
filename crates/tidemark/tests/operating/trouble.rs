//! What a role without grants can do costs it its statement or its session, and the runbook's ways
//! back in work as it words them.

use testkit::{Cluster, connect, try_connect, wait_until};
use tokio_postgres::Client;

async fn stranger(cluster: &Cluster) -> Client {
    let url = cluster.url();
    connect(&format!("postgresql://u:p@{}", url.split_once('@').unwrap().1)).await
}

/// The SQLSTATE of statements that must fail.
async fn failure(client: &Client, sql: &str) -> String {
    let error = testkit::patiently(sql, client.batch_execute(sql)).await.expect_err(sql);
    error.code().map_or("closed", |code| code.code()).to_owned()
}

async fn set_for_all(cluster: &Cluster, name: &str, megabytes: u64) {
    cluster.psql(&format!("ALTER SYSTEM SET {name} = {megabytes}; SELECT pg_reload_conf()")).await;
    let has_reloaded =
        format!("SELECT setting = '{megabytes}' FROM pg_settings WHERE name = '{name}'");
    wait_until("the reload", async || cluster.psql(&has_reloaded).await == "t").await;
}

const ROLE: &str = "CREATE ROLE u LOGIN PASSWORD 'p'; CREATE TABLE t (n int)";

#[tokio::test]
async fn a_role_cannot_use_up_the_disk_or_the_memory_or_stop_the_log() {
    let cluster = Cluster::start_with(&["--set", "tidemark.process_memory_limit=1GB"]).await;
    cluster.psql(ROLE).await;
    let (leader, user) = (cluster.leader().await, stranger(&cluster).await);
    assert_eq!(failure(&user, "SELECT pg_logical_emit_message(true, 'a', 'b')").await, "0A000");
    assert_eq!(failure(&user, "BEGIN; PREPARE TRANSACTION 'a'").await, "42501");
    let hoard = |megabytes| {
        format!(
            "SELECT array_agg(repeat('x', 1 << 20)), pg_sleep(600) FROM generate_series(1, {megabytes})"
        )
    };
    assert_eq!(failure(&user, &hoard(1500)).await, "53200");

    // Large users stop at twice the reserve, and small ones at the reserve.
    let disk = nix::sys::statvfs::statvfs(cluster.dir()).unwrap();
    let free_mb = (disk.blocks_available() * disk.fragment_size()) >> 20;
    set_for_all(&cluster, "tidemark.disk_reserve", free_mb * 7 / 10).await;
    let user = stranger(&cluster).await;
    let numbers = |count: u32| format!("SELECT generate_series(1, {count}) n");
    let sort = |count| {
        format!("SET work_mem = '64kB'; SELECT FROM ({} ORDER BY 1 DESC) _", numbers(count))
    };
    user.batch_execute(&sort(100_000)).await.unwrap();
    assert_eq!(failure(&user, &sort(5_000_000)).await, "53100");
    let table = format!("CREATE TEMPORARY TABLE scratch AS {}", numbers(5_000_000));
    assert_eq!(failure(&user, &table).await, "53100");

    set_for_all(&cluster, "tidemark.disk_reserve", free_mb * 10).await;
    let (user, listener) = (stranger(&cluster).await, stranger(&cluster).await);
    listener.batch_execute("LISTEN a").await.unwrap();
    listener.batch_execute("BEGIN").await.unwrap();
    for flood in [
        "SELECT pg_notify('a', repeat('x', 7000) || n) FROM generate_series(1, 100) n",
        "SELECT pg_export_snapshot()",
        "SELECT lo_from_bytea(0, repeat(md5(generate_series(1, 100000)::text), 10)::bytea)",
    ] {
        assert_eq!(failure(&user, flood).await, "53100", "{flood}");
    }
    cluster.psql("INSERT INTO t SELECT generate_series(1, 10000)").await;

    set_for_all(&cluster, "tidemark.disk_reserve", 0).await;
    set_for_all(&cluster, "tidemark.memory_reserve", 1 << 30).await;
    assert_eq!(failure(&user, &hoard(300)).await, "57P01");
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "10000");
    assert_eq!(cluster.leader().await.pids, leader.pids);
}

#[tokio::test]
async fn a_role_adds_nothing_to_the_log_below_the_reserve() {
    let cluster = Cluster::start_with(&["--set=autovacuum_naptime=1"]).await;
    cluster.psql(&format!("{ROLE}; GRANT CREATE ON SCHEMA public TO u")).await;
    let leader = cluster.leader().await.name;
    let say = "CREATE FUNCTION say(n int) RETURNS int IMMUTABLE PARALLEL SAFE LANGUAGE plpgsql
        AS $$ BEGIN RAISE LOG '%', repeat('noise', n); RETURN n; END $$";
    let user = stranger(&cluster).await;
    user.batch_execute(&format!("{say}; SELECT say(500000)")).await.unwrap();
    let noise = || cluster.log(&leader).matches("noise").count();
    let before = noise();
    assert!(before >= 500_000, "a long message is cut although there is room");

    set_for_all(&cluster, "tidemark.disk_reserve", 1 << 30).await;
    let user = stranger(&cluster).await;
    let analyzed = &format!(
        "CREATE TABLE mine AS SELECT generate_series(1, 100) n; CREATE INDEX ON mine (say(n));
             {}; SELECT say(n) FROM mine",
        testkit::force_parallel_query()
    );
    user.batch_execute(analyzed).await.unwrap();
    let is_analyzed =
        "SELECT autoanalyze_count > 0 FROM pg_stat_user_tables WHERE relname = 'mine'";
    user.batch_execute("SELECT pg_stat_force_next_flush()").await.unwrap();
    wait_until("autovacuum", async || cluster.psql(is_analyzed).await == "t").await;
    let end = "SELECT pg_terminate_backend(pg_backend_pid()), 'noise'";
    assert_eq!(failure(&user, end).await, "57P01");
    assert_eq!(noise(), before);
}

/// A table of 64 × 150 locks or so.
const FEW_LOCKS: [&str; 2] = ["--set=max_connections=100", "--set=max_prepared_transactions=20"];

fn take_locks(kind: u32, count: u32) -> String {
    format!("SELECT count(pg_advisory_xact_lock({kind}, n)) FROM generate_series(1, {count}) n")
}

#[tokio::test]
async fn a_role_cannot_keep_the_lock_table_full() {
    let cluster = Cluster::start_with(&FEW_LOCKS).await;
    cluster.psql(ROLE).await;
    let fill = "DO $$ BEGIN
        BEGIN FOR n IN 1..1000000 LOOP PERFORM pg_advisory_lock(n); END LOOP; EXCEPTION WHEN others THEN END;
        PERFORM pg_sleep(600);
    END $$";
    assert_eq!(failure(&stranger(&cluster).await, fill).await, "57P01");
    wait_until("a login", async || try_connect(&cluster.url()).await.is_ok()).await;

    let user = stranger(&cluster).await;
    let prepare = |kind| format!("BEGIN; {}; PREPARE TRANSACTION '{kind}'", take_locks(kind, 2000));
    user.batch_execute(&format!("{}; {}", prepare(1), prepare(2))).await.unwrap();
    assert_eq!(failure(&user, &prepare(3)).await, "53200");
    cluster.failover().await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
}

#[tokio::test]
async fn a_role_that_spreads_its_locks_over_sessions_loses_those() {
    let cluster = Cluster::start_with(&FEW_LOCKS).await;
    cluster.psql(ROLE).await;
    let (bystander, mut sessions) = (cluster.connect().await, Vec::new());
    bystander.batch_execute(&format!("BEGIN; {}", take_locks(0, 1000))).await.unwrap();
    for kind in 1..=45 {
        let session = stranger(&cluster).await;
        // It may be ended already.
        let _ = session.batch_execute(&format!("BEGIN; {}", take_locks(kind, 220))).await;
        sessions.push(session);
    }
    let is_ended = async || sessions.iter().chain([&bystander]).any(Client::is_closed);
    wait_until("a session to be ended", is_ended).await;
    bystander.batch_execute("SELECT").await.unwrap();
    assert!(sessions.iter().filter(|session| !session.is_closed()).count() > 20);
}

#[tokio::test]
async fn an_applications_many_sessions_are_not_blamed_for_one_that_takes_the_rest() {
    let cluster = Cluster::start_with(&FEW_LOCKS).await;
    cluster.psql(ROLE).await;
    let mut sessions = Vec::new();
    for kind in 1..=80 {
        let session = cluster.connect().await;
        session.batch_execute(&format!("BEGIN; {}", take_locks(kind, 70))).await.unwrap();
        sessions.push(session);
    }
    let hog = stranger(&cluster).await;
    // It may be ended already.
    let _ = hog.batch_execute(&format!("BEGIN; {}", take_locks(0, 4500))).await;
    let is_ended = async || sessions.iter().chain([&hog]).any(Client::is_closed);
    wait_until("a session to be ended", is_ended).await;
    for session in &sessions {
        session.batch_execute("SELECT").await.unwrap();
    }
}

#[tokio::test]
async fn the_runbook_leads_back_from_a_full_lock_table() {
    let cluster = Cluster::start().await;
    let prepare =
        |kind| format!("BEGIN; {}; PREPARE TRANSACTION '{kind}';", take_locks(kind, 20000));
    cluster.psql(&[prepare(1), prepare(2)].concat()).await;
    cluster.down().await;
    // By these settings there is room for neither the transactions nor their locks.
    cluster.up(&["--set=max_connections=100", "--set=max_prepared_transactions=0"]).await;

    cluster.tidemark(&["handover"]).await;
    let runbook = include_str!("../../../../docs/runbook.md");
    let section = runbook.split_once("## The lock table is full").unwrap().1;
    let script = section.split("```").nth(1).unwrap().strip_prefix("sql").unwrap();
    cluster.psql(script).await;
    assert_eq!(
        cluster.psql("SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'").await,
        "0"
    );
}

#[tokio::test]
async fn a_reset_to_the_same_password_ends_no_pooled_session() {
    let cluster = Cluster::start_with(&["--own-backends", "0", "--query-nodes", "0"]).await;
    let session = cluster.connect().await;
    session.batch_execute("SELECT 1").await.unwrap();
    cluster.tidemark(&["reset-password"]).await;
    cluster.tidemark(&["handover"]).await;
    session.batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn a_reset_sets_no_password_that_would_not_log_in() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    let (file, own) = (cluster.dir().join("edited.toml"), cluster.config().postgres.password);
    let config = std::fs::read_to_string(cluster.config_file("gateway-1")).unwrap();
    let reset = async |password| {
        std::fs::write(&file, config.replace(own.reveal(), password)).unwrap();
        cluster.try_tidemark(&["reset-password", "--config", file.to_str().unwrap()]).await
    };
    for password in ["", "\u{ad}", "a\u{1d2c}", "a\u{340}", "a\u{2135}"] {
        assert!(reset(password).await.expect_err(password).contains("choose another"));
        cluster.psql("SELECT 1").await;
    }
    reset("\u{e4}").await.unwrap();
    testkit::psql(&cluster.url().replace(own.reveal(), "%C3%A4"), "SELECT 1").await;
}

#[tokio::test]
async fn a_reset_keeps_no_verifier_that_is_too_long_for_the_analytic_endpoint() {
    let cluster = Cluster::start().await;
    let padded = "replace(rolpassword, '$4096:', '$' || repeat('0', 1500) || '4096:')";
    cluster.psql(&format!("UPDATE pg_authid SET rolpassword = {padded} WHERE oid = 10")).await;
    cluster.tidemark(&["reset-password"]).await;
    cluster.olap("SELECT 1").await;
}

#[tokio::test]
async fn the_runbook_leads_back_from_a_lost_password() {
    let cluster = Cluster::start().await;
    for accident in [
        "ALTER ROLE postgres PASSWORD 'forgotten'",
        "ALTER ROLE postgres PASSWORD NULL VALID UNTIL '2001-01-01'; ALTER ROLE postgres SET default_transaction_read_only = on",
        "SET default_transaction_read_only = off; CREATE ROLE other SUPERUSER LOGIN; ALTER ROLE postgres NOLOGIN",
    ] {
        cluster.psql(accident).await;
        assert!(try_connect(&cluster.url()).await.is_err());
        cluster.tidemark(&["reset-password"]).await;
        assert_eq!(cluster.psql("SELECT current_user").await, "postgres");
    }
    // The name that the command logs in under opens nothing by itself.
    let pretender = format!("{}?application_name=tidemark%20operator", cluster.url());
    assert_eq!(try_connect(&pretender).await.unwrap_err().code().unwrap().code(), "28P01");
}
