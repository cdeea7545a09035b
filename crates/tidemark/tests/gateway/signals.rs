//! Cancelling and terminating a pooled session by the process id that it was told.

use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::{TIGHT, sqlstate};

async fn log_in(cluster: &Cluster, user: &str) -> Raw {
    let config = cluster.config();
    let (address, password) = (&config.members[0].address, config.postgres.password.reveal());
    Raw::log_in(address, password, &["user", user, "database", "postgres"]).await.0
}

async fn signal(by: &Client, verb: &str, id: i32) -> Result<bool, tokio_postgres::Error> {
    Ok(by.query_one(&format!("SELECT pg_{verb}_backend({id})"), &[]).await?.get(0))
}

async fn begin_sleeping(cluster: &Cluster, session: &mut Raw) {
    session.send(&encode("Q SELECT pg_sleep(1000)")).await;
    wait_for_sleepers(cluster, "1").await;
}

async fn wait_for_sleepers(cluster: &Cluster, count: &str) {
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the sleepers", async || cluster.psql(sleepers).await == count).await;
}

#[track_caller]
fn assert_error(said: Vec<String>, sqlstate: &str) {
    assert!(said.iter().any(|it| it.starts_with('E') && it.contains(sqlstate)), "{said:?}");
}

#[tokio::test]
async fn a_signal_reaches_the_session_that_it_names_and_no_other() {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let password = cluster.config().postgres.password;
    let create = |name| format!("CREATE USER {name} PASSWORD '{}';", password.reveal());
    cluster.psql(&["ann", "bob"].map(create).concat()).await;
    let direct = testkit::connect(&cluster.url_of(&cluster.leader().await.name)).await;
    let as_user =
        async |name| testkit::connect(&cluster.url().replacen("postgres:", name, 1)).await;
    let (ann, bob) = (as_user("ann:").await, as_user("bob:").await);

    let mut session = log_in(&cluster, "ann").await;
    let (id, mighty) = (session.process_id, log_in(&cluster, "postgres").await);
    wait_until("the gateway to be known", async || signal(&ann, "cancel", id).await.unwrap()).await;
    for verb in ["cancel", "terminate"] {
        assert_eq!(sqlstate(&signal(&bob, verb, id).await.unwrap_err()), "42501");
    }
    cluster.psql("GRANT pg_signal_backend TO bob").await;
    assert_eq!(sqlstate(&signal(&bob, "terminate", mighty.process_id).await.unwrap_err()), "42501");
    begin_sleeping(&cluster, &mut session).await;
    assert!(signal(&bob, "cancel", id).await.unwrap());
    assert_error(session.until(b'Z', 1).await, "57014");

    let compiling = testkit::connect(&cluster.url_of(&cluster.leader().await.name)).await;
    compiling.batch_execute("SET jit = on; SET jit_above_cost = 0").await.unwrap();
    assert!(signal(&compiling, "cancel", id).await.unwrap());

    // Another session is in the backend that this one used last.
    ann.batch_execute("BEGIN").await.unwrap();
    assert!(signal(&direct, "terminate", id).await.unwrap());
    assert_error(session.until(b'Z', 1).await, "57P01");
    ann.batch_execute("COMMIT").await.unwrap();
    assert!(!signal(&direct, "terminate", id).await.unwrap());

    let mut session = log_in(&cluster, "ann").await;
    begin_sleeping(&cluster, &mut session).await;
    assert!(signal(&ann, "terminate", session.process_id).await.unwrap());
    assert_error(session.until(b'Z', 1).await, "57P01");
    wait_for_sleepers(&cluster, "0").await;

    for (verb, expected) in [("cancel", "57014"), ("terminate", "57P01")] {
        let mut session = log_in(&cluster, "ann").await;
        let own = format!("SELECT pg_{verb}_backend({}), pg_sleep(1000)", session.process_id);
        assert_error(session.query(&own).await, expected);
    }
}

#[tokio::test]
async fn terminating_a_roles_backends_ends_the_sessions_that_could_not_log_in_again() {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let url =
        |password| format!("postgresql://ann:{password}@127.0.0.1:{}/postgres", cluster.port());
    let terminate =
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'ann'";
    for change in ["PASSWORD 'new'", "VALID UNTIL '2001-1-1'", "NOLOGIN"] {
        cluster.psql("DROP USER IF EXISTS ann; CREATE USER ann PASSWORD 'old'").await;
        let thief = testkit::connect(&url("old")).await;
        cluster.psql(&format!("ALTER USER ann {change}")).await;
        thief.batch_execute("SELECT 1").await.unwrap();
        cluster.psql(terminate).await;
        // Its backend is not for those who came with the old password.
        let _owner = testkit::try_connect(&url("new")).await;
        let error = thief.batch_execute("SELECT 1").await.expect_err(change);
        assert_eq!(sqlstate(&error), "28000", "{change}");
    }
}

async fn start_with_ann() -> (Cluster, Client) {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let admin = testkit::connect(&cluster.url_of(&cluster.leader().await.name)).await;
    let password = cluster.config().postgres.password;
    let create = format!("CREATE TABLE t (); CREATE USER ann PASSWORD '{}'", password.reveal());
    admin.batch_execute(&format!("{create}; GRANT ALL ON t TO ann")).await.unwrap();
    (cluster, admin)
}

async fn ids(admin: &Client, sql: &str) -> Vec<i32> {
    admin.query(sql, &[]).await.unwrap().iter().map(|row| row.get(0)).collect()
}

const OPEN: &str = "SELECT pid FROM pg_stat_activity WHERE state = 'idle in transaction'";

#[tokio::test]
async fn a_listed_id_does_not_reach_the_next_session_in_that_backend() {
    let (cluster, admin) = start_with_ann().await;
    let (mut job, mut shop) = (log_in(&cluster, "ann").await, log_in(&cluster, "ann").await);
    let list = async || ids(&admin, OPEN).await[0];

    job.query("BEGIN").await;
    let listed = list().await;
    // A session sees itself under its backend's own id.
    let own = job.query("SELECT '#' || pid FROM pg_stat_activity WHERE query ~ 'itself'").await;
    let real = own[1].split_once('#').unwrap().1.parse().unwrap();
    job.query("COMMIT").await;
    begin_sleeping(&cluster, &mut shop).await;
    ids(&admin, OPEN).await;
    wait_until("the gateway to be known", async || signal(&admin, "cancel", listed).await.unwrap())
        .await;
    for verb in ["cancel", "terminate"] {
        assert!(!signal(&admin, verb, real).await.unwrap());
    }
    assert!(signal(&admin, "terminate", listed).await.unwrap());
    assert!(shop.has_heard_nothing());
    assert_error(job.until(b'Z', 1).await, "57P01");
    let sleeper =
        ids(&admin, "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'").await;
    assert!(signal(&admin, "cancel", sleeper[0]).await.unwrap());
    assert_error(shop.until(b'Z', 1).await, "57014");

    // A user who is being thrown out cannot dodge.
    let mut other = log_in(&cluster, "ann").await;
    admin.batch_execute("ALTER USER ann PASSWORD 'new'").await.unwrap();
    shop.query("BEGIN").await;
    let listed = list().await;
    shop.query("COMMIT").await;
    other.query("BEGIN").await;
    assert!(signal(&admin, "terminate", listed).await.unwrap());
    assert_error(other.until(b'Z', 1).await, "57P01");
}

#[tokio::test]
async fn every_view_names_a_pooled_session_once_and_as_its_driver_does() {
    let (cluster, admin) = start_with_ann().await;
    let (mut holder, mut waiter) = (log_in(&cluster, "ann").await, log_in(&cluster, "ann").await);
    let (holding, waiting) = (holder.process_id, waiter.process_id);
    holder.query("BEGIN; LOCK t").await;
    waiter.send(&encode("Q TABLE t")).await;
    let waiters = "SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE NOT granted";
    wait_until("the wait", async || !ids(&admin, waiters).await.is_empty()).await;
    assert_eq!(ids(&admin, waiters).await, [waiting]);
    for sql in [
        OPEN,
        &format!("SELECT unnest(pg_blocking_pids({waiting}))"),
        &format!("SELECT pid FROM pg_stat_get_activity({holding})"),
        "SELECT pid FROM pg_locks WHERE relation = 't'::regclass AND granted",
        "SELECT pg_stat_get_backend_pid(it) FROM pg_stat_get_backend_idset() it
         WHERE pg_stat_get_backend_activity(it) LIKE 'BEGIN%'",
    ] {
        assert_eq!(ids(&admin, sql).await, [holding], "{sql}");
    }

    // A transaction's copy of the view keeps its names, though the holder goes to the other backend.
    admin.batch_execute("BEGIN; TABLE pg_stat_activity").await.unwrap();
    holder.query("COMMIT").await;
    waiter.until(b'Z', 1).await;
    holder.query("SELECT 1").await;
    assert_eq!(ids(&admin, OPEN).await, [holding]);
    admin.batch_execute("COMMIT").await.unwrap();
    let hers = "SELECT pid FROM pg_stat_activity WHERE usename = 'ann'";
    assert_eq!(ids(&admin, &format!("{hers} AND pid = {holding}")).await, [holding]);

    // Terminating what is listed leaves nothing, also of a statement whose client has gone.
    let mut leaver = log_in(&cluster, "ann").await;
    begin_sleeping(&cluster, &mut leaver).await;
    drop(leaver);
    for id in ids(&admin, hers).await {
        signal(&admin, "terminate", id).await.unwrap();
    }
    wait_until("her backends to end", async || ids(&admin, hers).await.is_empty()).await;
}
