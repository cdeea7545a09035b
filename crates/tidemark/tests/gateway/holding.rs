//! Replies that wait in the gateway for a majority of the safekeepers. `gate.rs` has the ways in which
//! one might get out early.

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use testkit::{Cluster, connect, patiently, wait_for, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::{TIGHT, connect_many, gauge, log_in, restart_gateway_with, sqlstate};

/// Backends make replies only while it lasts. It is also how long safekeepers take to start.
const LEASE: [&str; 2] = ["--lease", "6s"];
const SAFEKEEPERS: [&str; 3] = ["safekeeper-1", "safekeeper-2", "safekeeper-3"];
const INSERT: &str = "Q INSERT INTO t VALUES (0)";

async fn start(options: &[&str]) -> Cluster {
    let all = [&TIGHT[..], &LEASE, &["--query-nodes", "0"], options].concat();
    let cluster = Cluster::start_with(&all).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    cluster
}

async fn freeze(cluster: &Cluster, safekeepers: &[&str]) {
    join_all(safekeepers.iter().map(|name| cluster.pause(name))).await;
}

async fn wait_for_held(cluster: &Cluster, count: usize) {
    let are_held = async || gauge(cluster, "held_replies").await == count;
    wait_until(&format!("{count} replies to be held"), are_held).await
}

#[tokio::test]
async fn backends_are_free_while_replies_are_held() {
    const SESSIONS: usize = 20;
    let cluster = start(&[]).await;
    let mut sessions = join_all((0..SESSIONS).map(|_| log_in(&cluster, "gateway-1"))).await;
    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    for (before, session) in sessions.iter_mut().enumerate() {
        session.send(&encode(INSERT)).await;
        wait_for_held(&cluster, before + 1).await;
    }
    assert!(gauge(&cluster, "backends").await < SESSIONS / 2);
    assert!(sessions.iter_mut().all(Raw::has_heard_nothing));

    cluster.resume(SAFEKEEPERS[1]).await;
    for session in &mut sessions {
        assert_eq!(session.until(b'Z', 1).await, [r"C INSERT 0 1\x00", "Z I"]);
    }
    wait_for_held(&cluster, 0).await;
}

#[tokio::test]
async fn a_session_is_not_idle_while_its_reply_is_held() {
    let cluster = start(&[]).await;
    let (leader, mut session) = (cluster.leader().await.name, log_in(&cluster, "gateway-1").await);
    session.query("SET idle_in_transaction_session_timeout = 100").await;
    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    session.send(&encode("Q BEGIN; INSERT INTO t VALUES (0); COMMIT; BEGIN; TABLE t")).await;
    // Ten times the timeout.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!cluster.log(&leader).contains("due to idle-in-transaction timeout"));

    cluster.resume(SAFEKEEPERS[1]).await;
    assert_eq!(session.until(b'Z', 1).await.last().unwrap(), "Z T");
    assert!(session.until(b'E', 1).await[0].contains("25P03"));
}

/// The primary cannot tell this from a pause that its clock has missed, in which another was elected.
async fn read_within_the_lease(options: &[&str]) {
    let cluster =
        start(&[&["--primaries", "1", "--set", "autovacuum=off"], options].concat()).await;
    let mut sessions = join_all(["primary-1", "gateway-1"].map(|it| log_in(&cluster, it))).await;
    for session in &mut sessions {
        session.query("INSERT INTO t VALUES (0)").await;
    }
    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    let read = "Q DO $$ BEGIN RAISE LOG 'there are % rows', (SELECT count(*) FROM t); END $$";
    for (before, session) in sessions.iter_mut().enumerate() {
        session.send(&encode(read)).await;
        let count = || cluster.log("primary-1").matches("there are 2 rows").count();
        wait_until("the read to be done", async || count() > before).await;
    }
    wait_for_held(&cluster, 1).await;
    assert!(sessions.iter_mut().all(Raw::has_heard_nothing));

    cluster.resume(SAFEKEEPERS[1]).await;
    for session in &mut sessions {
        assert_eq!(session.until(b'Z', 1).await, [r"C DO\x00", "Z I"]);
    }
}

#[tokio::test]
async fn a_lease_alone_lets_no_read_out() {
    tokio::join!(read_within_the_lease(&[]), read_within_the_lease(&["--tls-on-loopback"]));
}

/// A commit reaches no safekeeper, and the next term puts other records at its position and far beyond.
async fn lose_a_held_commit(options: &[&str], is_gateway_frozen: bool) {
    let cluster = start(options).await;
    let (old, idle) = (cluster.leader().await, cluster.connect().await);
    let (mut writer, mut reader) =
        (log_in(&cluster, "gateway-1").await, log_in(&cluster, "gateway-1").await);
    freeze(&cluster, &SAFEKEEPERS).await;
    writer.send(&encode(INSERT)).await;
    wait_for_held(&cluster, 1).await;
    reader.send(&encode("Q TABLE t")).await;
    wait_for_held(&cluster, 2).await;
    // It must not be carried out in the next term, on top of a commit that is not there.
    writer.send(&encode("Q INSERT INTO t VALUES (-1)")).await;
    let written = cluster.status_of(&old.name).await.written.unwrap();

    if is_gateway_frozen {
        cluster.pause("gateway-1").await;
    }
    cluster.kill(&old.name).await;
    join_all(SAFEKEEPERS.map(|name| cluster.kill(name))).await;
    for name in SAFEKEEPERS.into_iter().chain([old.name.as_str()]) {
        cluster.start_node(name).await;
    }
    let successor =
        async || cluster.status().await.leader().filter(|it| it.term > old.term).cloned();
    let new = wait_for("the next term", successor).await;
    let direct = connect(&cluster.url_of(&new.name)).await;
    while cluster.status_of(&new.name).await.commit <= Some(written + 100_000) {
        direct.batch_execute("INSERT INTO t SELECT generate_series(1, 2000)").await.unwrap();
    }
    cluster.resume("gateway-1").await;

    for mut session in [writer, reader] {
        let said = session.until(b'Z', 1).await;
        let is_doubt =
            |it: &str| it.starts_with("E ") && (it.contains("C08007") || it.contains("C08006"));
        assert!(matches!(&said[..], [only] if is_doubt(only)), "{said:?}");
    }
    cluster.leader_after(&old).await;
    assert_eq!(count(&idle, "SELECT count(*) FROM t WHERE n <= 0").await, 0);
    wait_for_held(&cluster, 0).await;
}

async fn count(client: &Client, sql: &str) -> i64 {
    client.query_one(sql, &[]).await.unwrap().get(0)
}

#[tokio::test]
async fn a_held_reply_ends_with_its_term_though_the_next_passes_its_position() {
    lose_a_held_commit(&[], false).await
}

#[tokio::test]
async fn a_gateway_that_was_frozen_across_a_failover_lets_no_lost_reply_go() {
    lose_a_held_commit(&[], true).await
}

#[tokio::test]
async fn nor_does_it_when_the_same_primary_has_been_elected_again() {
    lose_a_held_commit(&["--primaries", "1"], true).await
}

/// Each long answer has 64 MB.
const ROWS: usize = 8000;
const ROW_BYTES: usize = 8000;
const GROWTH_BYTES_MAX: usize = 16 << 20;
const PIPELINED: usize = 200;

/// It reports to the log, since no reply can get out.
const AWAIT_STANDSTILL: &str = "Q DO $$ DECLARE looks int = 0; BEGIN
    WHILE looks < 20 LOOP
        PERFORM pg_sleep(0.01), pg_stat_clear_snapshot();
        SELECT CASE WHEN bool_and(wait_event IS NOT DISTINCT FROM 'ClientWrite' OR state = 'idle')
                    THEN looks + 1 ELSE 0 END
        INTO looks FROM pg_stat_activity WHERE query LIKE '%lpad' || '(%';
    END LOOP;
END $$";

fn peak_memory_bytes(pid: u32) -> usize {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() << 10
}

async fn expect_rows(session: &mut Raw, kind: u8, around: impl Fn(&str) -> Vec<u8>) {
    session.receive().await.expect("a description");
    for row in 1..=ROWS {
        let number = row.to_string();
        let value = ".".repeat(ROW_BYTES - number.len()) + &number;
        assert!(session.receive().await == Some((kind, around(&value))), "row {row} differs");
    }
    let end = session.until(b'Z', 1).await;
    assert!(end.last().is_some_and(|it| it == "Z I") && !end.concat().contains("ERROR"), "{end:?}");
}

async fn hold_much(options: &[&str]) {
    let cluster = start(&[&["--primaries", "1"], options].concat()).await;
    let mut observer = log_in(&cluster, "primary-1").await;
    // Of all that it could say, only this line waits for no majority.
    observer.query("SET log_min_duration_statement = 0").await;
    let session = || log_in(&cluster, "gateway-1");
    let (mut pipeline, mut copy, mut select) = tokio::join!(session(), session(), session());
    let gateway = cluster.status().await.node("gateway-1").pids[0];
    let memory_before = peak_memory_bytes(gateway);

    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    let insert = |n| {
        [&format!("P _ INSERT INTO t VALUES ({n}) RETURNING n::text"), "B _", "E", "S"].map(encode)
    };
    pipeline.send(&(0..PIPELINED).flat_map(insert).flatten().collect::<Vec<_>>()).await;
    wait_for_held(&cluster, 1).await;
    let rows = format!("SELECT lpad(generate_series(1, {ROWS})::text, {ROW_BYTES}, '.')");
    copy.send(&encode(&format!("Q COPY ({rows}) TO STDOUT"))).await;
    select.send(&encode(&format!("Q {rows}"))).await;
    wait_for_held(&cluster, 3).await;
    observer.send(&encode(AWAIT_STANDSTILL)).await;
    let stand_still = async || cluster.log("primary-1").contains("ms  statement: DO");
    wait_until("the backends to be kept waiting", stand_still).await;
    assert!([&mut pipeline, &mut copy, &mut select].into_iter().all(Raw::has_heard_nothing));

    cluster.resume(SAFEKEEPERS[1]).await;
    let data_row =
        |value: &str| [&[0, 1][..], &(value.len() as u32).to_be_bytes(), value.as_bytes()].concat();
    for n in 0..PIPELINED {
        let row = format!("D {}", data_row(&n.to_string()).escape_ascii());
        assert_eq!(pipeline.until(b'Z', 1).await, ["1 ", "2 ", &row, r"C INSERT 0 1\x00", "Z I"]);
    }
    expect_rows(&mut copy, b'd', |value| format!("{value}\n").into_bytes()).await;
    expect_rows(&mut select, b'D', data_row).await;
    let growth_bytes = peak_memory_bytes(gateway).saturating_sub(memory_before);
    assert!(growth_bytes < GROWTH_BYTES_MAX, "the gateway has grown by {growth_bytes} bytes");
}

#[tokio::test]
async fn a_pipeline_a_copy_and_a_long_result_wait_in_little_memory_and_arrive_whole() {
    hold_much(&[]).await
}

#[tokio::test]
async fn so_they_do_when_everything_is_encrypted() {
    hold_much(&["--tls-on-loopback"]).await
}

#[tokio::test]
async fn without_a_majority_those_who_queue_for_a_turn_get_their_error_in_time_too() {
    /// Promised to clients, so it is a limit and not a guess at the machine's speed.
    const ERROR_WITHIN: Duration = Duration::from_secs(10);
    let cluster = Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    let (leader, clients) = (cluster.leader().await.name, connect_many(&cluster, 20).await);
    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    let has_no_lease = async || cluster.status_of(&leader).await.problem.is_some();
    wait_until("the lease to end", has_no_lease).await;

    let started = Instant::now();
    let queries = join_all(clients.iter().map(|client| client.batch_execute("SELECT 1")));
    for outcome in patiently("the errors", queries).await {
        let error = outcome.unwrap_err();
        assert!(
            error.is_closed() || ["08006", "08007", "57P03"].contains(&sqlstate(&error)),
            "{error:?}"
        );
    }
    assert!(started.elapsed() < ERROR_WITHIN, "the last error took {:?}", started.elapsed());
}

/// Passes on all requests to a primary's own endpoint, but for those for its stream of positions.
async fn refuse_streams(listener: TcpListener, to: String) {
    while let Ok((mut asker, _)) = listener.accept().await {
        let to = to.clone();
        tokio::spawn(async move {
            let mut primary = TcpStream::connect(to).await?;
            let ((mut requests, mut back), (mut answers, mut forth)) =
                (asker.split(), primary.split());
            let asking = async {
                let mut request = Vec::new();
                while requests.read_buf(&mut request).await? > 0
                    && !request.starts_with(b"GET /gate/")
                {
                    forth.write_all(&std::mem::take(&mut request)).await?;
                }
                std::io::Result::Ok(0)
            };
            tokio::select! {
                end = asking => end,
                end = tokio::io::copy(&mut answers, &mut back) => end,
            }
        });
    }
}

#[tokio::test]
async fn a_gateway_that_is_told_no_positions_gives_errors_and_no_hang() {
    // With the delay, no commit is on a majority by the time that its reply is made.
    let options = ["--primaries", "1", "--query-nodes", "0", "--ack-delay", "100ms"];
    let cluster = Cluster::start_with(&[&TIGHT[..], &options].concat()).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let _gateway = restart_gateway_with(&cluster, |primary| {
        let proxy = listener.local_addr().unwrap().to_string();
        tokio::spawn(refuse_streams(
            listener,
            std::mem::replace(&mut primary.admin_address, proxy),
        ));
    })
    .await;

    let answer = async || match testkit::try_connect(&cluster.url()).await {
        Ok(client) => Some(client.batch_execute("CREATE TABLE t ()").await),
        Err(refusal) => refusal.code().is_some().then_some(Err(refusal)),
    };
    wait_for("an error", answer).await.unwrap_err();
}

#[tokio::test]
async fn a_reply_that_waits_in_its_backend_after_a_flush_is_said_to_be_in_doubt() {
    let cluster = start(&[]).await;
    let mut session = log_in(&cluster, &cluster.leader().await.name).await;
    session.send(&["P _ INSERT INTO t VALUES (0)", "H"].map(encode).concat()).await;
    session.until(b'1', 1).await;
    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    session.send(&["B _", "E", "S"].map(encode).concat()).await;
    let said = session.until(b'E', 1).await;
    assert!(matches!(&said[..], [error] if error.contains("08007")), "{said:?}");
}

/// It leaves PostgreSQL's buffer in several pieces, which end in the middle of messages.
#[tokio::test]
async fn a_reply_that_waits_in_its_backend_after_a_long_one_is_said_to_be_in_doubt() {
    let cluster = start(&[]).await;
    let mut session = log_in(&cluster, &cluster.leader().await.name).await;
    let long = "P _ SELECT repeat('x', n % 7) FROM generate_series(1, 20000) n
                UNION ALL SELECT repeat('x', 20000)";
    session.send(&[long, "B _", "E", "H"].map(encode).concat()).await;
    session.until(b'C', 1).await;
    freeze(&cluster, &SAFEKEEPERS[1..]).await;
    session.send(&["P _ INSERT INTO t VALUES (0)", "B _", "E", "S"].map(encode).concat()).await;
    let said = session.until(b'E', 1).await;
    assert!(matches!(&said[..], [error] if error.contains("08007")), "{said:?}");
}

/// A backend that often says that it is parked is told to quit in the middle of a frame.
#[tokio::test]
async fn a_handover_ends_no_session_with_a_broken_frame() {
    const NAPS: &str = "DO $$ BEGIN LOOP PERFORM pg_sleep(0.002); END LOOP; END $$";
    const NAPPING: &str = "SELECT count(*) >= 60 FROM pg_stat_activity WHERE query LIKE 'DO %'";
    let cluster = Cluster::start_with(&["--own-backends", "0", "--query-nodes", "0"]).await;
    for _ in 0..10 {
        let url = cluster.url();
        let sessions = join_all((0..60).map(|_| connect(&url))).await;
        let naps = join_all(sessions.iter().map(|session| session.batch_execute(NAPS)));
        let hand_over = async {
            wait_until("all nap", async || cluster.psql(NAPPING).await == "t").await;
            cluster.tidemark(&["handover"]).await;
        };
        for error in tokio::join!(naps, hand_over).0.into_iter().map(Result::unwrap_err) {
            assert!(error.code().is_none_or(|code| code.code() != "08P01"), "{error:?}");
        }
    }
}
