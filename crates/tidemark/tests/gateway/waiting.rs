//! A request that waits in the gateway can be ended like one that waits in PostgreSQL, and holds up nobody else.

use futures::future::join_all;
use testkit::{Cluster, connect, patiently, wait_until};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::{TIGHT, gauge, log_in};

/// They get a turn every two seconds.
const BUSY: usize = 90;

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    admin.batch_execute("CREATE TABLE t (who text)").await.unwrap();
    (cluster, admin)
}

async fn count(admin: &Client, from: &str) -> usize {
    let row = admin.query_one(&format!("SELECT count(*) FROM {from}"), &[]).await.unwrap();
    row.get::<_, i64>(0) as usize
}

/// Returns when each has a turn or queues for one.
async fn keep_busy(cluster: &Cluster, admin: &Client, busy: &mut [Raw]) {
    let work =
        "Q DO $$BEGIN WHILE NOT EXISTS (TABLE t) LOOP PERFORM pg_sleep(0.0005); END LOOP; END$$";
    for session in &mut *busy {
        session.send(&encode(work)).await;
    }
    let have_all_asked = async || {
        let running = count(admin, "pg_stat_activity WHERE state = 'active' AND query LIKE 'DO%'");
        running.await + gauge(cluster, "queued_sessions").await >= BUSY
    };
    wait_until("all to ask", have_all_asked).await;
}

async fn log_in_many(cluster: &Cluster, count: usize) -> Vec<Raw> {
    join_all((0..count).map(|_| log_in(cluster, "gateway-1"))).await
}

async fn assert_error(session: &mut Raw, sqlstate: &str) {
    let said = session.until(b'Z', 1).await;
    assert!(said.iter().any(|it| it.starts_with('E') && it.contains(sqlstate)), "{said:?}");
}

#[tokio::test]
async fn a_signal_reaches_a_request_that_queues() {
    let (cluster, admin) = start().await;
    let mut sessions = log_in_many(&cluster, BUSY + 1).await;
    let (victim, busy) = sessions.split_first_mut().unwrap();
    let id = victim.process_id;
    let signal = async |verb| {
        let row = admin.query_one(&format!("SELECT pg_{verb}_backend({id})"), &[]).await;
        row.unwrap().get::<_, bool>(0)
    };
    wait_until("the gateway to be known", async || signal("cancel").await).await;
    victim.send(&["P _ SELECT 1", "S"].map(encode).concat()).await;
    victim.until(b'Z', 1).await;
    keep_busy(&cluster, &admin, busy).await;

    victim.send(&encode("Q INSERT INTO t VALUES ('cancelled')")).await;
    // One that overtakes the request is too early.
    let is_answered = async || signal("cancel").await && !victim.has_heard_nothing();
    wait_until("the cancel", is_answered).await;
    assert_error(victim, "57014").await;
    victim.send(&encode("Q INSERT INTO t VALUES ('terminated')")).await;
    assert!(signal("terminate").await);
    assert_error(victim, "57P01").await;
    assert_eq!(count(&admin, "t").await, 0);
}

#[tokio::test]
async fn a_cancel_passes_over_what_a_driver_puts_before_the_statement() {
    let (cluster, admin) = start().await;
    let address = cluster.config().member("gateway-1").unwrap().address.clone();
    let write = "Q INSERT INTO other SELECT FROM pg_sleep(1000)";
    let short = "Q INSERT INTO other DEFAULT VALUES";
    // Each with the number of the request that must fail, and how many there are.
    let pipelines = [
        (&["Q BEGIN", write][..], 1, 2),
        (&["Q /* driver */ BEGIN", "Q SAVEPOINT s", write], 2, 3),
        (&["P _ START TRANSACTION", "B _", "E", "S", write], 1, 2),
        (&["Q SET app.tenant = 1", write], 1, 2),
        (&["Q SELECT set_config('app.tenant', '1', false); BEGIN", write], 1, 2),
        (&["Q BEGIN", write, "C s", "S"], 1, 3),
        (&["Q BEGIN", write, "Q COMMIT"], 1, 3),
        (&[write, "Q SELECT 1"], 0, 2),
        (&["Q BEGIN", "Q TABLE locked"], 1, 2),
        (&["P _ TABLE locked", "B _", "E", "S"], 0, 1),
        (&["Q SELECT set_config('app.tenant', '1', false)", write], 1, 2),
        (&["Q SELECT 1; BEGIN", write], 1, 2),
        (&["Q SELECT 1; COMMIT; BEGIN", write], 1, 2),
        (&["Q SET app.tenant = 1; INSERT INTO other DEFAULT VALUES", write], 1, 2),
        (&[short, short], 0, 2),
        (&["P _ SELECT 1", "B _", "E", "S", short], 0, 2),
        (&["Q BEGIN", short, "Q COMMIT", short], 1, 4),
    ];
    admin.batch_execute("CREATE TABLE other (); CREATE TABLE locked ()").await.unwrap();
    let holder = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    holder.batch_execute("BEGIN; LOCK locked").await.unwrap();
    let mut sessions = log_in_many(&cluster, BUSY + pipelines.len()).await;
    let (victims, busy) = sessions.split_at_mut(pipelines.len());
    keep_busy(&cluster, &admin, busy).await;

    for (victim, (pipeline, failing, requests)) in victims.iter_mut().zip(pipelines) {
        victim.send(&Vec::from_iter(pipeline.iter().flat_map(|it| encode(it)))).await;
        // One that overtakes the requests is too early.
        while victim.has_heard_nothing() {
            victim.cancel(&address).await;
            let answer = wait_until("an answer", async || !victim.has_heard_nothing());
            tokio::time::timeout(testkit::PATIENCE / 4, answer).await.ok();
        }
        for request in 0..requests {
            let said = victim.until(b'Z', 1).await;
            let has_failed = said.iter().any(|it| it.contains("57014"));
            assert_eq!(has_failed, request == failing, "{pipeline:?}: {said:?}");
        }
    }
}

#[tokio::test]
async fn so_does_a_signal_by_the_process_id_of_a_backend_that_the_session_keeps() {
    let options = ["--own-backends", "1", "--pool-size", "1", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
    admin.batch_execute("CREATE TABLE t (who text)").await.unwrap();
    wait_until("no session", async || gauge(&cluster, "sessions").await == 0).await;
    let (own, mut pinned) =
        (log_in(&cluster, "gateway-1").await, log_in(&cluster, "gateway-1").await);
    let said = pinned.query("SELECT '#' || pg_backend_pid()").await;
    pinned.process_id = said[1].split_once('#').unwrap().1.parse().unwrap();
    let mut busy = log_in_many(&cluster, BUSY).await;
    keep_busy(&cluster, &admin, &mut busy).await;

    for mut victim in [own, pinned] {
        let id = victim.process_id;
        let signal = async |verb| {
            let row = admin.query_one(&format!("SELECT pg_{verb}_backend({id})"), &[]).await;
            row.unwrap().get::<_, bool>(0)
        };
        victim.send(&encode("Q INSERT INTO t VALUES ('cancelled')")).await;
        let is_answered = async || signal("cancel").await && !victim.has_heard_nothing();
        wait_until("the cancel", is_answered).await;
        assert_error(&mut victim, "57014").await;
        victim.send(&encode("Q INSERT INTO t VALUES ('terminated')")).await;
        assert!(signal("terminate").await);
        assert_error(&mut victim, "57P01").await;
        assert!(gauge(&cluster, "queued_sessions").await > 1, "it has waited for its turn");
    }
    assert_eq!(count(&admin, "t").await, 0);
}

/// A driver waits for this answer, though it has other sessions in transactions that hold locks.
#[tokio::test]
async fn a_request_that_only_prepares_does_not_queue_behind_those_that_work() {
    let (cluster, admin) = start().await;
    let mut sessions = log_in_many(&cluster, BUSY + 1).await;
    let (driver, busy) = sessions.split_first_mut().unwrap();
    keep_busy(&cluster, &admin, busy).await;

    let long = format!("P long SELECT '{}'", "x".repeat(10_000));
    for request in [&["P s BEGIN", "S"][..], &[&long, "D long", "S"], &["C s", "S"]] {
        driver.send(&Vec::from_iter(request.iter().flat_map(|it| encode(it)))).await;
        assert_eq!(driver.until(b'Z', 1).await.last().unwrap(), "Z I");
        assert!(gauge(&cluster, "queued_sessions").await > 1, "it has waited for its turn");
    }
}

/// Those who queue are not yet known to be of the crowd, and all that can be told is that they are alike.
#[tokio::test]
async fn beside_a_crowd_at_a_row_a_request_gets_by_a_queue_that_it_is_unlike() {
    let (cluster, admin) = start().await;
    admin.batch_execute("CREATE TABLE hot AS SELECT 0 AS n").await.unwrap();
    let mut sessions = log_in_many(&cluster, BUSY + 1).await;
    let (passer, busy) = sessions.split_first_mut().unwrap();
    let direct = cluster.url_of(&cluster.leader().await.name);
    let crowd = [connect(&direct).await, connect(&direct).await, cluster.connect().await];

    let crowding = join_all(crowd.iter().map(async |client| {
        loop {
            client.batch_execute("UPDATE hot SET n = n + 1; SELECT pg_sleep(0.1)").await.unwrap();
        }
    }));
    let passing = async {
        wait_until("a crowd", async || gauge(&cluster, "crowd_visits_total").await > 0).await;
        keep_busy(&cluster, &admin, busy).await;
        for sql in ["SELECT 1", "BEGIN"] {
            passer.query(sql).await;
            let queued = gauge(&cluster, "queued_sessions").await;
            assert!(queued > BUSY / 10, "only {queued} were overtaken");
        }
    };
    tokio::select! {
        _ = crowding => unreachable!(),
        () = passing => {}
    }
}

#[tokio::test]
async fn a_request_queues_no_longer_than_its_sessions_timeouts() {
    let (cluster, admin) = start().await;
    let mut sessions = log_in_many(&cluster, BUSY + 2).await;
    let [hasty, wakeful, busy @ ..] = &mut sessions[..] else { unreachable!() };
    wakeful.query("SET idle_session_timeout = '20s'").await;
    hasty.query("SET statement_timeout = '200ms'").await;
    keep_busy(&cluster, &admin, busy).await;

    wakeful.send(&encode("Q SELECT 1")).await;
    hasty.send(&encode("Q SELECT pg_sleep(1000)")).await;
    assert_error(hasty, "57014").await;
    assert!(gauge(&cluster, "queued_sessions").await > 1, "it has waited for its turn");
    assert_eq!(wakeful.until(b'Z', 1).await.last().unwrap(), "Z I");
}

#[tokio::test]
async fn a_request_is_dropped_if_its_client_gives_up_while_it_queues() {
    let (cluster, admin) = start().await;
    let mut sessions = log_in_many(&cluster, BUSY + 2).await;
    let (mut leaver, mut clock) = (sessions.pop().unwrap(), sessions.pop().unwrap());
    clock.query("SET statement_timeout = '1s'").await;
    keep_busy(&cluster, &admin, &mut sessions).await;

    leaver.send(&encode("Q INSERT INTO t VALUES ('gone')")).await;
    // By the gateway's own clock, it has then waited for a while.
    clock.query("SELECT 1").await;
    let before = gauge(&cluster, "sessions").await;
    drop(leaver);
    wait_until("its session to end", async || gauge(&cluster, "sessions").await < before).await;
    assert_eq!(count(&admin, "t").await, 0);
}

#[tokio::test]
async fn a_lock_that_holds_up_logins_to_one_database_keeps_nobody_out_of_another() {
    const TENANTS: usize = 12;
    let (cluster, admin) = start().await;
    admin.batch_execute("CREATE DATABASE tenant").await.unwrap();
    let in_tenant =
        |url: String| url.replace("/postgres", "/tenant").replacen("/tenant", "/postgres", 1);
    let url = in_tenant(cluster.url());
    let tenants = join_all((0..TENANTS).map(|_| connect(&url))).await;
    let passer = cluster.connect().await;
    let holder = connect(&in_tenant(cluster.url_of(&cluster.leader().await.name))).await;
    holder.batch_execute("BEGIN; REINDEX TABLE pg_class").await.unwrap();

    let waiting =
        join_all(tenants.iter().map(|it| it.batch_execute("SELECT count(*) FROM pg_class")));
    let passing = async {
        let is_stuck = async || {
            count(
                &admin,
                "pg_locks WHERE NOT granted AND pid NOT IN (SELECT pid FROM pg_stat_activity WHERE state IS DISTINCT FROM 'starting')",
            )
            .await
                > 0
        };
        wait_until("a login to wait", is_stuck).await;
        patiently("a turn", passer.batch_execute("SELECT 1")).await.unwrap();
        holder.batch_execute("COMMIT").await.unwrap();
    };
    let (outcomes, ()) = tokio::join!(waiting, passing);
    outcomes
        .into_iter()
        .for_each(|it| it.expect("another database got no turn until it was thrown out"));
}
