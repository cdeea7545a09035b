//! Turns: no crowd keeps a short statement out, and a queue that moves does not make the pool grow.

use std::cell::Cell;

use futures::future::join_all;
use testkit::{Cluster, connect, patiently, wait_until};
use tokio::process::Command;
use tokio_postgres::Client;

use crate::raw::encode;
use crate::{TIGHT, connect_many, gauge, log_in};

/// With one turn. If each of them had it until the gateway's patience ran out, the last would be refused.
const CROWD: usize = 40;

/// While a crowd is in `statement`, which lasts until the end of a transaction that has locked `t`,
/// a short statement gets through, and so does that transaction.
async fn a_crowd_keeps_nobody_out(statement: &str) {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    cluster.psql("CREATE TABLE t (); CREATE TABLE done ()").await;
    let leader = cluster.leader().await.name;
    // The crowd must not starve this cluster's other nodes, or those of other tests.
    let postmaster = cluster.status_of(&leader).await.postmaster_pid.unwrap().to_string();
    testkit::run(Command::new("renice").args(["-n", "19", "-p", &postmaster])).await;
    let observer = connect(&cluster.url_of(&leader)).await;
    let (holder, passer) = (cluster.connect().await, cluster.connect().await);
    let crowd = connect_many(&cluster, CROWD).await;
    holder.batch_execute("BEGIN; LOCK t").await.unwrap();

    let crowding = join_all(crowd.iter().map(|client| client.batch_execute(statement)));
    let passing = async {
        let running = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = $1";
        let have_all_asked = async || {
            let running: i64 = observer.query_one(running, &[&statement]).await.unwrap().get(0);
            running as usize + gauge(&cluster, "queued_sessions").await >= CROWD
        };
        wait_until("the crowd to ask", have_all_asked).await;
        passer.batch_execute("SELECT 1").await.expect("a short statement was kept out");
        let end = holder.batch_execute("INSERT INTO done DEFAULT VALUES; COMMIT").await;
        end.expect("the lock's holder was kept out");
    };
    let (outcomes, ()) = patiently("everyone", async { tokio::join!(crowding, passing) }).await;
    outcomes.into_iter().for_each(Result::unwrap);
}

#[tokio::test]
async fn those_who_wait_for_a_lock_keep_nobody_out() {
    a_crowd_keeps_nobody_out("TABLE t").await
}

#[tokio::test]
async fn sleepers_keep_nobody_out() {
    let sleep =
        "DO $$ BEGIN WHILE NOT EXISTS (TABLE done) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$";
    a_crowd_keeps_nobody_out(sleep).await
}

#[tokio::test]
async fn long_computations_keep_nobody_out() {
    a_crowd_keeps_nobody_out("DO $$ BEGIN WHILE NOT EXISTS (TABLE done) LOOP END LOOP; END $$")
        .await
}

/// Drivers that read through a cursor stop after a Flush, where the backend says no ReadyForQuery.
#[tokio::test]
async fn clients_that_pause_after_a_flush_keep_nobody_out() {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let passer = cluster.connect().await;
    let mut crowd = join_all((0..CROWD).map(|_| log_in(&cluster, "gateway-1"))).await;
    for session in &mut crowd {
        let first_row = ["P _ SELECT generate_series(1, 2)", "B _", "E 1", "H"];
        session.send(&first_row.map(encode).concat()).await;
    }
    crowd[0].until(b's', 1).await;
    patiently("a turn", passer.batch_execute("SELECT 1"))
        .await
        .expect("a short statement was kept out");
    for session in &mut crowd {
        // On 18 a simple query joins the pipeline's transaction, which only a Sync ends.
        if testkit::is_18() {
            assert_eq!(session.query("SELECT 1").await.last().unwrap(), "Z T");
            session.send(&encode("S")).await;
            assert_eq!(session.until(b'Z', 1).await, ["Z I"]);
        }
        assert_eq!(session.query("SELECT 1").await.last().unwrap(), "Z I");
    }
}

/// Every session takes one lock again and again. It changes hands every few milliseconds, but each
/// waits much longer than that for it.
async fn a_moving_queue_does_not_grow_the_pool(take_lock: &str) {
    const SESSIONS: usize = 200;
    const ROUNDS: usize = 8;
    let options = ["--own-backends", "0", "--pool-size", "16", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE hot AS SELECT 0 AS n").await;
    let clients = connect_many(&cluster, SESSIONS).await;

    let transaction = format!("{take_lock}; SELECT pg_sleep(0.003)");
    let work = async |client: &Client| {
        for _ in 0..ROUNDS {
            client.batch_execute(&transaction).await.unwrap();
        }
    };
    patiently("the queue to pass", join_all(clients.iter().map(work))).await;
    // Those that have fallen idle are kept for longer than the queue takes to drain.
    let backends = gauge(&cluster, "backends").await;
    assert!(backends <= SESSIONS / 2, "{backends} backends for {SESSIONS} sessions");
}

#[tokio::test]
async fn a_hot_row_does_not_grow_the_pool() {
    a_moving_queue_does_not_grow_the_pool("UPDATE hot SET n = n + 1").await
}

/// Unlike a row's, its waiters sleep until it is theirs.
#[tokio::test]
async fn nor_does_a_hot_advisory_lock() {
    a_moving_queue_does_not_grow_the_pool("SELECT pg_advisory_xact_lock(1)").await
}

/// As over a slow link. A backend that the session has not had to move into hears nothing of that.
#[tokio::test]
async fn clients_that_pause_at_the_start_of_a_request_keep_nobody_out() {
    let options = ["--own-backends", "100", "--pool-size", "1", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    let request = encode("Q SELECT 1");
    let (header, rest) = request.split_at(5);
    let mut crowd = join_all((0..2 * CROWD).map(|_| log_in(&cluster, "gateway-1"))).await;
    let passer = cluster.connect().await;
    for session in &mut crowd {
        session.send(header).await;
    }
    patiently("a turn", passer.batch_execute("SELECT 1")).await.unwrap();
    for session in &mut crowd {
        session.send(rest).await;
        assert_eq!(session.until(b'Z', 1).await.last().unwrap(), "Z I");
    }
}

/// Its role may no longer log in, so it waits for the one backend that the role has left.
#[tokio::test]
async fn a_session_that_can_open_no_backend_keeps_nobody_out() {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let leader = cluster.leader().await.name;
    let (passer, observer) = (cluster.connect().await, connect(&cluster.url_of(&leader)).await);
    observer.batch_execute("CREATE ROLE r LOGIN PASSWORD 'secret'").await.unwrap();
    let url = format!("postgresql://r:secret@127.0.0.1:{}/postgres", cluster.port());
    let (holder, waiter) = (connect(&url).await, connect(&url).await);
    holder.batch_execute("BEGIN").await.unwrap();
    // By the session's id, the session itself would be ended.
    let idle =
        crate::backend_id(&cluster, async |sql| waiter.batch_execute(sql).await.unwrap()).await;
    let bar = format!("ALTER ROLE r NOLOGIN; SELECT pg_terminate_backend({idle}, 60000)");
    observer.batch_execute(&bar).await.unwrap();

    let passing = async {
        let is_refused = async || cluster.log(&leader).contains("is not permitted to log in");
        wait_until("a backend to be refused", is_refused).await;
        passer.batch_execute("SELECT 1").await.unwrap();
        holder.batch_execute("COMMIT").await.unwrap();
    };
    let both = async { tokio::join!(waiter.batch_execute("SELECT 1"), passing) };
    let (outcome, ()) = patiently("everyone", both).await;
    outcome.expect("another role got no turn until the waiter was thrown out");
}

/// A session that queued with the crowd would do one statement while each of the crowd does one.
#[tokio::test]
async fn a_crowd_at_a_slow_row_holds_up_nobody_who_wants_another() {
    const SESSIONS: usize = 200;
    const STATEMENTS: usize = 20;
    let options = ["--own-backends", "0", "--pool-size", "4", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE hot AS SELECT 0 AS n; CREATE TABLE cold AS TABLE hot").await;
    let (crowd, passer) = (connect_many(&cluster, SESSIONS).await, cluster.connect().await);
    let (rounds, has_passed) = (vec![Cell::new(0); SESSIONS], Cell::new(false));
    let mean_rounds = || rounds.iter().map(Cell::get).sum::<usize>() / SESSIONS;

    let crowding = join_all(crowd.iter().zip(&rounds).map(async |(client, rounds)| {
        while !has_passed.get() {
            client.batch_execute("UPDATE hot SET n = n + 1; SELECT pg_sleep(0.005)").await.unwrap();
            rounds.set(rounds.get() + 1);
        }
    }));
    let passing = async {
        let have_all_been = async || rounds.iter().all(|it| it.get() > 0);
        wait_until("all to have had the row", have_all_been).await;
        let before = mean_rounds();
        for done in 0..STATEMENTS {
            let lapped = mean_rounds() - before;
            assert!(lapped < STATEMENTS / 4, "{done} statements in {lapped} rounds of the crowd");
            passer.batch_execute("UPDATE cold SET n = n + 1").await.unwrap();
        }
        has_passed.set(true);
    };
    patiently("everyone", async { tokio::join!(crowding, passing) }).await;
}

/// Logins go to the two workers in turn, so every other session is at the same one.
#[tokio::test]
async fn sessions_leave_a_long_queue_with_their_state_and_their_encryption() {
    let options =
        ["--own-backends", "0", "--pool-size", "8", "--query-nodes", "0", "--tls-on-loopback"];
    let cluster = Cluster::start_with(&options).await;
    let mut sessions = Vec::new();
    for number in 0..CROWD {
        let mut session = log_in(&cluster, "gateway-1").await;
        session.query(&format!("SET my.number = {number}; PREPARE own AS SELECT {number}")).await;
        let ask = "SHOW my.number; EXECUTE own; SELECT count(*) FROM generate_series(1, 10000)";
        let answer = session.query(ask).await;
        sessions.push((session, ask, answer));
    }
    // A small machine's workers have no cores of their own, and keep their sessions.
    let config = node::NodeConfig::load(&cluster.config_file("gateway-1")).unwrap();
    let changes_min = if node::cores::Division::of(&config).is_some() { 3 } else { 0 };
    let have_moved = async || {
        let busy = sessions.iter_mut().step_by(2).map(async |(session, ask, answer)| {
            for _ in 0..5 {
                assert_eq!(session.query(ask).await, *answer);
            }
        });
        join_all(busy).await;
        gauge(&cluster, "worker_changes_total").await >= changes_min
    };
    wait_until("sessions to change workers", have_moved).await;
}
