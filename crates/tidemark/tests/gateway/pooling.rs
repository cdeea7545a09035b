//! Sharing backends: real drivers, growth, cancels, logins, and failover.

use futures::future::join_all;
use testkit::{Cluster, patiently, wait_until};
use tokio_postgres::{Client, NoTls};

use crate::{TIGHT, connect_many, gauge, sqlstate};

async fn start() -> Cluster {
    Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await
}

async fn wait_for_backends(cluster: &Cluster, event: &str, count: usize) {
    let waiting = format!("SELECT count(*) FROM pg_stat_activity WHERE wait_event = '{event}'");
    wait_until(event, async || cluster.psql(&waiting).await == count.to_string()).await;
}

fn url_as(cluster: &Cluster, user: &str, password: &str, database: &str) -> String {
    format!("postgresql://{user}:{password}@127.0.0.1:{}/{database}", cluster.port())
}

async fn refusal(url: &str) -> String {
    sqlstate(&testkit::try_connect(url).await.expect_err("a refusal")).to_owned()
}

#[tokio::test]
async fn pgbench_and_psycopg_work_as_they_do_directly() {
    let options = ["--own-backends", "0", "--pool-size", "4", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    testkit::run(&mut cluster.pgbench(&["--initialize", "--quiet"])).await;
    for mode in ["simple", "extended", "prepared"] {
        testkit::run(&mut cluster.pgbench(&["-n", "-c", "20", "-t", "10", "-M", mode])).await;
    }
    let books = "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts)
                 FROM pgbench_history";
    assert_eq!(cluster.psql(books).await, "600|t");

    let root = env!("CARGO_MANIFEST_DIR");
    let mut python = tokio::process::Command::new(format!("{root}/../../scripts/python"));
    testkit::run(python.arg(format!("{root}/tests/gateway/drivers.py")).arg(cluster.url())).await;
}

#[tokio::test]
async fn the_pool_grows_when_its_backends_are_blocked_and_is_gone_with_its_sessions() {
    const SESSIONS: usize = 12;
    let cluster = start().await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n; CREATE DATABASE spare").await;
    let (holder, clients) = (cluster.connect().await, connect_many(&cluster, SESSIONS).await);
    holder.batch_execute("BEGIN; LOCK t").await.unwrap();
    let updates = join_all(clients.iter().map(|it| it.batch_execute("UPDATE t SET n = n + 1")));
    let release = async {
        wait_for_backends(&cluster, "relation", SESSIONS).await;
        holder.batch_execute("COMMIT").await.unwrap();
    };
    let (updates, ()) = tokio::join!(updates, release);
    assert!(updates.iter().all(Result::is_ok));
    assert_eq!(cluster.psql("TABLE t").await, SESSIONS.to_string());
    wait_until("the pool to shrink", async || gauge(&cluster, "backends").await == 1).await;

    let password = cluster.config().postgres.password;
    let user = testkit::connect(&url_as(&cluster, "postgres", password.reveal(), "spare")).await;
    let in_use = holder.batch_execute("DROP DATABASE spare").await.unwrap_err();
    assert_eq!(sqlstate(&in_use), "55006");
    drop(user);
    wait_until("its session to end", async || gauge(&cluster, "backends").await == 1).await;
    cluster.psql("CREATE DATABASE copy TEMPLATE spare; DROP DATABASE spare").await;
}

#[tokio::test]
async fn a_cancel_reaches_its_own_statement_and_no_other() {
    let cluster = start().await;
    let (canceller, victim) = (cluster.connect().await, cluster.connect().await);
    let token = canceller.cancel_token();
    let cancel = async {
        wait_for_backends(&cluster, "PgSleep", 1).await;
        token.cancel_query(NoTls).await.unwrap();
    };
    let sleep = patiently("the cancel", canceller.batch_execute("SELECT pg_sleep(1000)"));
    assert_eq!(sqlstate(&tokio::join!(sleep, cancel).0.unwrap_err()), "57014");

    // Each cancel comes at about the moment when the backend passes to the victim.
    for millis in (0..60).map(|round| 15 + round % 15) {
        let nap = format!("SELECT pg_sleep({millis} / 1000.0)");
        let (_, cancelled, unharmed) = tokio::join!(
            canceller.batch_execute(&nap),
            token.cancel_query(NoTls),
            victim.batch_execute("SELECT pg_sleep(0.03)")
        );
        cancelled.unwrap();
        unharmed.unwrap();
    }
}

#[tokio::test]
async fn every_login_is_judged_by_postgresql_as_things_are_now() {
    let cluster = start().await;
    cluster.psql("CREATE USER ann PASSWORD 'old'; CREATE DATABASE shop").await;
    let url = |password| url_as(&cluster, "ann", password, "shop");
    let (first, second) =
        (testkit::connect(&url("old")).await, testkit::connect(&url("old")).await);
    assert_eq!(refusal(&url("guess")).await, "28P01");

    cluster.psql("ALTER USER ann PASSWORD 'new'").await;
    assert_eq!(refusal(&url("old")).await, "28P01");
    // Those who are in stay in, even if the pool has to grow for them.
    first.batch_execute("BEGIN").await.unwrap();
    second.batch_execute("SELECT 1").await.unwrap();
    first.batch_execute("COMMIT").await.unwrap();
    for (change, undo, expected) in [
        ("ALTER USER ann NOLOGIN", "ALTER USER ann LOGIN", "28000"),
        ("ALTER USER ann VALID UNTIL '2001-1-1'", "ALTER USER ann VALID UNTIL 'infinity'", "28P01"),
        (
            "REVOKE ALL ON DATABASE shop FROM PUBLIC",
            "GRANT ALL ON DATABASE shop TO PUBLIC",
            "42501",
        ),
    ] {
        cluster.psql(change).await;
        assert_eq!(refusal(&url("new")).await, expected, "{change}");
        second.batch_execute("SELECT 1").await.unwrap();
        cluster.psql(undo).await;
    }

    cluster.psql("CREATE USER bob PASSWORD 'bob' CONNECTION LIMIT 2").await;
    let bob = url_as(&cluster, "bob", "bob", "shop");
    let _two = (testkit::connect(&bob).await, testkit::connect(&bob).await);
    assert_eq!(refusal(&bob).await, "53300");

    // A new role of the same name is not the one that logged in.
    cluster.psql("DROP OWNED BY ann; DROP USER ann; CREATE USER ann SUPERUSER").await;
    cluster
        .psql(
            "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE datname = 'shop'",
        )
        .await;
    assert!(second.batch_execute("SELECT 1").await.is_err());
}

#[tokio::test]
async fn a_connection_limit_counts_the_sessions_that_were_pooled_before_it_was_set() {
    const POOLED: usize = 12;
    let cluster = start().await;
    let admin = testkit::connect(&cluster.url_of(&cluster.leader().await.name)).await;
    let password = cluster.config().postgres.password;
    let create = format!("CREATE USER ann PASSWORD '{}'", password.reveal());
    admin.batch_execute(&create).await.unwrap();
    let as_ann = |url: String| url.replacen("postgres:", "ann:", 1);
    let url = as_ann(cluster.url());
    let assert_refused = async |url: &str| {
        assert_eq!(sqlstate(&testkit::try_connect(url).await.unwrap_err()), "53300");
    };
    let mut pooled = join_all((0..POOLED).map(|_| testkit::connect(&url))).await;

    // There is room for one more, and the administrator is in the database too.
    for (what, limit) in [("DATABASE postgres", POOLED + 2), ("ROLE ann", POOLED + 1)] {
        admin.batch_execute(&format!("ALTER {what} CONNECTION LIMIT {limit}")).await.unwrap();
        let _last = testkit::wait_for("room", async || testkit::try_connect(&url).await.ok()).await;
        assert_refused(&url).await;
        assert_refused(&as_ann(cluster.url_of(&cluster.leader().await.name))).await;
        admin.batch_execute("ALTER DATABASE postgres CONNECTION LIMIT -1").await.unwrap();
    }

    admin.batch_execute(&format!("ALTER ROLE ann CONNECTION LIMIT {POOLED}")).await.unwrap();
    cluster.failover().await;
    assert_refused(&url).await;
    pooled.pop();
    testkit::wait_for("room", async || testkit::try_connect(&url).await.ok()).await;
    pooled[0].batch_execute("SELECT 1").await.unwrap();
}

#[tokio::test]
async fn a_session_between_transactions_survives_a_failover_and_one_inside_does_not() {
    let cluster = start().await;
    let (idle, busy) = (cluster.connect().await, cluster.connect().await);
    let setup = "CREATE TABLE t (id serial); INSERT INTO t DEFAULT VALUES; SET app.who = 'me'";
    idle.batch_execute(setup).await.unwrap();
    let show = "SELECT concat(current_setting('app.who'), lastval(), count(*)) FROM t";
    let statement = idle.prepare(show).await.unwrap();
    busy.batch_execute("BEGIN; INSERT INTO t DEFAULT VALUES").await.unwrap();

    cluster.failover().await;
    assert!(busy.batch_execute("COMMIT").await.is_err());
    assert_eq!(idle.query_one(&statement, &[]).await.unwrap().get::<_, &str>(0), "me11");
}

#[tokio::test]
async fn what_was_compiled_before_a_reload_does_not_serve_a_session_from_after_it() {
    let cluster = start().await;
    let (old, other) = (cluster.connect().await, cluster.connect().await);
    let create = "CREATE FUNCTION setting() RETURNS text IMMUTABLE RETURN current_setting('log_checkpoints');
        CREATE FUNCTION compiled() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN setting(); END'";
    other.batch_execute(create).await.unwrap();
    let ask =
        async |client: &Client, sql| client.query_one(sql, &[]).await.unwrap().get::<_, String>(0);
    assert_eq!(ask(&old, "SELECT compiled()").await, "off");
    old.batch_execute("ALTER SYSTEM SET log_checkpoints = on").await.unwrap();
    old.batch_execute("SELECT pg_reload_conf()").await.unwrap();
    wait_until("the reload", async || ask(&old, "SHOW log_checkpoints").await == "on").await;
    assert_eq!(ask(&cluster.connect().await, "SELECT compiled()").await, "on");
}

#[tokio::test]
async fn large_messages_pass_in_both_directions_at_once() {
    let cluster = start().await;
    let clients = connect_many(&cluster, 2).await;
    let large: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let echo = async |client: &Client| {
        let row = client.query_one("SELECT $1::bytea", &[&large]).await.unwrap();
        assert!(row.get::<_, &[u8]>(0) == large);
    };
    patiently("the echoes", join_all(clients.iter().cycle().take(8).map(echo))).await;
}
