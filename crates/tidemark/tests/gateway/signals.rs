//! Cancelling and terminating a pooled session by the process id that it was told.

use std::collections::BTreeSet;

use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::{TIGHT, backend_id, sqlstate};

/// So that some sessions have left no trace in any backend.
const MORE_THAN_IDLE_BACKENDS: usize = 8;

async fn log_in(cluster: &Cluster, user: &str) -> Raw {
    let config = cluster.config();
    let (address, password) = (&config.members[0].address, config.postgres.password.reveal());
    Raw::log_in(address, password, &["user", user, "database", "postgres"]).await.0
}

pub async fn signal(by: &Client, verb: &str, id: i32) -> Result<bool, tokio_postgres::Error> {
    Ok(by.query_one(&format!("SELECT pg_{verb}_backend({id})"), &[]).await?.get(0))
}

pub async fn begin_sleeping(cluster: &Cluster, session: &mut Raw) {
    session.send(&encode("Q SELECT pg_sleep(1000)")).await;
    wait_for_sleepers(cluster, "1").await;
}

async fn wait_for_sleepers(cluster: &Cluster, count: &str) {
    let sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the sleepers", async || cluster.psql(sleepers).await == count).await;
}

#[track_caller]
pub fn assert_error(said: Vec<String>, sqlstate: &str) {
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
    // As in PostgreSQL, a session can still be found for a moment after its last words.
    wait_until("the session to be gone", async || !signal(&direct, "terminate", id).await.unwrap())
        .await;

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
    let address = format!("127.0.0.1:{}", cluster.port());
    let url = |password| format!("postgresql://ann:{password}@{address}/postgres");
    let terminate =
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'ann'";
    for change in ["PASSWORD 'new'", "VALID UNTIL '2001-1-1'", "NOLOGIN"] {
        cluster.psql("DROP USER IF EXISTS ann; CREATE USER ann PASSWORD 'old'").await;
        let mut thieves = Vec::new();
        for _ in 0..MORE_THAN_IDLE_BACKENDS {
            thieves.push(
                Raw::log_in(&address, "old", &["user", "ann", "database", "postgres"]).await.0,
            );
        }
        cluster.psql(&format!("ALTER USER ann {change}")).await;
        assert_eq!(thieves[0].query("SELECT 1").await.last().unwrap(), "Z I");
        cluster.psql(terminate).await;
        // Its backend is not for those who came with the old password.
        let _owner = testkit::try_connect(&url("new")).await;
        for mut thief in thieves {
            assert_error(thief.query("SELECT 1").await, "57P01");
        }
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

pub async fn ids(admin: &Client, sql: &str) -> Vec<i32> {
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
    let real = backend_id(&cluster, async |sql| job.query(sql).await).await;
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
}

#[tokio::test]
async fn after_a_new_password_an_id_still_names_one_session_and_none_can_dodge_a_round() {
    let (cluster, admin) = start_with_ann().await;
    let mut sessions = Vec::new();
    for _ in 0..MORE_THAN_IDLE_BACKENDS {
        sessions.push(log_in(&cluster, "ann").await);
    }
    let all = Vec::from_iter(BTreeSet::from_iter(sessions.iter().map(|it| it.process_id)));
    wait_until("the gateway to be known", async || signal(&admin, "cancel", all[0]).await.unwrap())
        .await;
    admin.batch_execute("ALTER USER ann PASSWORD 'new'").await.unwrap();
    let hers = "SELECT pid FROM pg_stat_activity
        WHERE usename = 'ann' AND datname = 'postgres' AND backend_type = 'client backend'";
    assert_eq!(ids(&admin, &format!("{hers} AND pid >= 1 << 30 ORDER BY pid")).await, all);
    admin.batch_execute("CREATE ROLE bob; SET ROLE bob").await.unwrap();
    assert!(ids(&admin, hers).await.is_empty(), "a stranger is shown more than PostgreSQL shows");
    admin.batch_execute("RESET ROLE").await.unwrap();

    let (mut job, shop) = (sessions.pop().unwrap(), &mut sessions[0]);
    job.query("BEGIN").await;
    let listed = ids(&admin, OPEN).await[0];
    job.query("COMMIT").await;
    shop.query("BEGIN").await;
    assert!(signal(&admin, "terminate", listed).await.unwrap());
    assert_error(job.until(b'Z', 1).await, "57P01");
    assert_eq!(shop.query("COMMIT").await, ["C COMMIT\\x00", "Z I"]);

    // Between the listing and the signals, one that was in no backend takes the place of one that was.
    shop.query("BEGIN").await;
    let round = ids(&admin, hers).await;
    shop.query("COMMIT").await;
    sessions[1].query("BEGIN").await;
    for id in round {
        signal(&admin, "terminate", id).await.unwrap();
    }
    for mut session in sessions {
        assert_error(session.query("SELECT 1").await, "57P01");
    }
    wait_until("her backends to end", async || ids(&admin, hers).await.is_empty()).await;
}

#[tokio::test]
async fn the_progress_of_an_index_names_the_session_that_it_waits_for() {
    let (cluster, admin) = start_with_ann().await;
    let (mut holder, mut builder) =
        (log_in(&cluster, "ann").await, log_in(&cluster, "postgres").await);
    admin.batch_execute("ALTER TABLE t ADD n int").await.unwrap();
    holder.query("BEGIN; INSERT INTO t VALUES (1)").await;
    builder.send(&encode("Q CREATE INDEX CONCURRENTLY ON t (n)")).await;
    let both = "SELECT unnest(ARRAY[pid, current_locker_pid::int])
        FROM pg_stat_progress_create_index WHERE current_locker_pid <> 0";
    wait_until("the wait", async || !ids(&admin, both).await.is_empty()).await;
    assert_eq!(ids(&admin, both).await, [builder.process_id, holder.process_id]);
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

#[tokio::test]
async fn a_pooled_session_has_one_id_to_itself_to_its_listeners_and_while_it_is_idle() {
    let (cluster, admin) = start_with_ann().await;
    let mut sessions = Vec::new();
    for _ in 0..MORE_THAN_IDLE_BACKENDS {
        sessions.push(log_in(&cluster, "ann").await);
    }
    let all = Vec::from_iter(BTreeSet::from_iter(sessions.iter().map(|it| it.process_id)));
    let hers =
        "SELECT pid FROM pg_stat_activity WHERE usename = 'ann' AND pid >= 1 << 30 ORDER BY 1";
    wait_until("all to be listed", async || ids(&admin, hers).await == all).await;
    sessions[1].query("SET application_name = mine").await;
    let admin = testkit::connect(&cluster.url_of(&cluster.failover().await.name)).await;
    wait_until("the next primary to list them", async || ids(&admin, hers).await == all).await;
    let mine = "SELECT pid FROM pg_stat_activity
        WHERE application_name = 'mine' AND state = 'idle' AND state_change < clock_timestamp()";
    assert_eq!(ids(&admin, mine).await, [sessions[1].process_id]);

    let mut listener = crate::log_in(&cluster, &cluster.leader().await.name).await;
    listener.query("LISTEN news").await;
    let longest = "x".repeat(7999);
    let notices = [
        ("NOTIFY news".to_owned(), ""),
        ("NOTIFY news, 'twice'; SELECT pg_notify('news', 'twice')".to_owned(), "twice"),
        ("SELECT pg_notify('news', NULL)".to_owned(), ""),
        (format!("NOTIFY news, '{longest}'"), &longest),
    ];
    // It hears of them only when the senders have made room for one another.
    listener.query("BEGIN").await;
    for (session, (sql, _)) in sessions.iter_mut().zip(&notices) {
        session.query(sql).await;
    }
    listener.send(&encode("Q COMMIT")).await;
    for (session, (_, payload)) in sessions.iter().zip(&notices) {
        let heard = loop {
            if let (b'A', body) = listener.receive().await.unwrap() {
                break body;
            }
        };
        let text = format!("news\0{payload}\0");
        assert_eq!(heard, [&session.process_id.to_be_bytes(), text.as_bytes()].concat());
    }

    let session = &mut sessions[0];
    for own in [
        "pid FROM pg_stat_activity WHERE state = 'active'",
        "pid FROM pg_locks WHERE relation = 'pg_locks'::regclass",
        "pg_backend_pid()",
    ] {
        let said = session.query(&format!("SELECT '#' || {own}")).await;
        let id = format!("#{}", session.process_id);
        assert!(said.iter().any(|it| it.ends_with(&id)), "{own}: {said:?}");
    }
    let round = "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
        WHERE usename = 'ann' AND pid <> pg_backend_pid()";
    assert_eq!(session.query(round).await.last().unwrap(), "Z I");
    assert_eq!(ids(&admin, hers).await, [session.process_id]);
    for other in &mut sessions[1..] {
        assert_error(other.query("SELECT 1").await, "57P01");
    }
}

#[tokio::test]
async fn a_terminated_session_is_in_no_view_once_it_has_been_waited_for() {
    let (cluster, admin) = start_with_ann().await;
    // Its gateway does not read on, and so does not see the backend end.
    let mut stalled = log_in(&cluster, "ann").await;
    stalled.query("SELECT pg_backend_pid()").await;
    stalled.send(&encode("Q SELECT repeat('x', 1000) FROM generate_series(1, 1000000)")).await;
    let writes = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'ClientWrite'";
    wait_until("it to stall", async || ids(&admin, writes).await == [stalled.process_id]).await;
    let id = stalled.process_id;
    admin.batch_execute(&format!("SELECT pg_terminate_backend({id}, 60000)")).await.unwrap();
    let own = format!("SELECT pid FROM pg_stat_activity WHERE pid = {id}");
    assert!(ids(&admin, &own).await.is_empty());
}

#[tokio::test]
async fn an_idle_sessions_row_has_its_last_statement_for_those_who_may_see_it() {
    let (cluster, admin) = start_with_ann().await;
    let mut sessions = Vec::new();
    for _ in 0..MORE_THAN_IDLE_BACKENDS {
        sessions.push(log_in(&cluster, "ann").await);
    }
    let rows = "SELECT pid || query FROM pg_stat_activity WHERE usename = 'ann' AND pid >= 1 << 30";
    let read = async || {
        let rows = admin.query(rows, &[]).await.unwrap();
        BTreeSet::from_iter(rows.iter().map(|row| row.get::<_, String>(0)))
    };
    // They leave their ids in many backends, and then go on in few.
    for sql in ["BEGIN", "COMMIT", "SELECT"] {
        for session in &mut sessions {
            session.query(&format!("{sql} -- {}", session.process_id)).await;
        }
    }
    let last = sessions.iter().map(|it| format!("{0}SELECT -- {0}", it.process_id)).collect();
    wait_until("the last statements", async || read().await == last).await;

    admin.batch_execute("CREATE ROLE bob; SET ROLE bob").await.unwrap();
    let hidden = sessions.iter().map(|it| format!("{}<insufficient privilege>", it.process_id));
    assert_eq!(read().await, hidden.collect());
}

#[tokio::test]
async fn a_pooled_session_has_one_login_time_and_always_an_address() {
    let (cluster, admin) = start_with_ann().await;
    let mut sessions = Vec::new();
    for _ in 0..MORE_THAN_IDLE_BACKENDS {
        sessions.push(log_in(&cluster, "ann").await);
    }
    let rows = "SELECT pid, concat_ws(' ', backend_start, client_addr, client_port > 0, ssl)
        FROM pg_stat_activity JOIN pg_stat_ssl USING (pid)
        WHERE usename = 'ann' AND pid >= 1 << 30 ORDER BY backend_start";
    let read = async || -> Vec<(i32, String)> {
        admin.query(rows, &[]).await.unwrap().iter().map(|it| (it.get(0), it.get(1))).collect()
    };
    let ids = Vec::from_iter(sessions.iter().map(|it| it.process_id));
    let read_all = async || Some(read().await).filter(|it| it.iter().map(|it| &it.0).eq(&ids));
    let at_first = testkit::wait_for("all, in the order of their logins", read_all).await;
    for sql in ["BEGIN", "COMMIT", "SELECT"] {
        for session in sessions.iter_mut().rev() {
            session.query(sql).await;
        }
        wait_until("the same rows", async || read().await == at_first).await;
    }
}
