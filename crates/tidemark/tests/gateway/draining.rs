//! A planned stop lets the transactions that are under way end, and holds the others back.

use std::cell::Cell;
use std::process::Stdio;

use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::tls::TlsConfig;
use shim::pooling::DRAIN_PATH;
use testkit::{Cluster, NodeStatus, connect, patiently, try_connect, wait_for, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, Command};
use tokio_postgres::{Client, NoTls};

use crate::{connect_many, sqlstate};

const MIXED: &[&str] = &["--own-backends", "4", "--query-nodes", "0"];
const TABLE: &str = "CREATE TABLE t (writer int, n int)";
const WRITERS: usize = 12;
const UNMOVABLE: [&str; 6] = [
    "CREATE TEMP TABLE mine ()",
    "LISTEN news",
    "SELECT pg_backend_pid()",
    "SELECT pg_advisory_lock(1)",
    "DECLARE held CURSOR WITH HOLD FOR SELECT",
    "BEGIN; INSERT INTO t VALUES (0, 0)",
];

/// How many commits each writer has been told of.
#[derive(Default)]
struct Tally {
    commits: [Cell<i32>; WRITERS],
    is_over: Cell<bool>,
}

impl Tally {
    async fn wait_for_each(&self) {
        let before = self.commits.clone();
        let have_grown = async || self.commits.iter().zip(&before).all(|(now, then)| now > then);
        wait_until("each writer to commit", have_grown).await;
    }

    async fn keep_writing(&self, session: &Client, commits: &Cell<i32>) {
        let insert = "INSERT INTO t VALUES (current_setting('app.writer')::int, $1)";
        let insert = session.prepare(insert).await.unwrap();
        while !self.is_over.get() {
            session.batch_execute("BEGIN").await.unwrap();
            session.execute(&insert, &[&commits.get()]).await.unwrap();
            session.batch_execute("COMMIT").await.unwrap();
            commits.set(commits.get() + 1);
        }
    }

    async fn keep_logging_in(&self, cluster: &Cluster) {
        while !self.is_over.get() {
            try_connect(&cluster.url()).await.unwrap().batch_execute("SELECT").await.unwrap();
        }
    }

    async fn assert_is_the_table(&self, cluster: &Cluster) {
        let counts = "SELECT count(*), count(DISTINCT n) FROM t GROUP BY writer ORDER BY writer";
        let expected = self.commits.each_ref().map(|it| format!("{0}|{0}", it.get()));
        assert_eq!(cluster.psql(counts).await, expected.join("\n"));
    }
}

/// Returns once the leader drains. It then waits its full time, as for a gateway that stays busy.
async fn begin_slow_handover(cluster: &Cluster, leader: &NodeStatus) -> Child {
    let (config, term) = (cluster.config(), cluster.status_of(&leader.name).await.term.unwrap());
    let path = format!("{DRAIN_PATH}/{}/{}", config.epoch.0, term.0);
    let stream = node::admin::open_stream(&config, config.member(&leader.name).unwrap(), &path);
    let (mut stream, (sender, mut asked)) = (stream.await.unwrap(), tokio::sync::watch::channel(0));
    tokio::spawn(async move {
        while let Ok(question) = stream.read_u8().await {
            sender.send_replace(question);
            let _ = stream.write_u8(0).await.and(stream.flush().await);
        }
    });
    let mut command = cluster.command(&["handover"]);
    let command = command.stdout(Stdio::null()).stderr(Stdio::null()).kill_on_drop(true).spawn();
    patiently("the drain", asked.wait_for(|question| *question == 1)).await.unwrap();
    command.unwrap()
}

#[tokio::test]
async fn short_transactions_and_logins_see_no_error_and_keep_their_state() {
    let cluster = Cluster::start_with(MIXED).await;
    cluster.psql(TABLE).await;
    let (sessions, tally) = (connect_many(&cluster, WRITERS).await, &Tally::default());
    let writers = join_all(sessions.iter().enumerate().map(async |(writer, session)| {
        session.batch_execute(&format!("SET app.writer = {writer}")).await.unwrap();
        tally.keep_writing(session, &tally.commits[writer]).await;
    }));
    let stops = async {
        tally.wait_for_each().await;
        cluster.tidemark(&["handover"]).await;
        tally.wait_for_each().await;
        let leader = cluster.leader().await;
        kill(Pid::from_raw(leader.pids[0] as i32), Signal::SIGTERM).unwrap();
        cluster.leader_after(&leader).await;
        tally.wait_for_each().await;
        tally.is_over.set(true);
    };
    tokio::join!(writers, tally.keep_logging_in(&cluster), stops);
    tally.assert_is_the_table(&cluster).await;
}

#[tokio::test]
async fn what_cannot_move_ends_with_an_error_and_does_not_stop_the_handover() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    cluster.psql(TABLE).await;
    let sessions = connect_many(&cluster, UNMOVABLE.len()).await;
    for (session, statement) in sessions.iter().zip(UNMOVABLE) {
        session.batch_execute(statement).await.unwrap();
    }
    let moving = cluster.connect().await;
    moving.batch_execute("SET application_name = moving").await.unwrap();
    cluster.tidemark(&["handover"]).await;
    for (session, statement) in sessions.iter().zip(UNMOVABLE) {
        session.batch_execute("COMMIT").await.expect_err(statement);
    }
    assert!(moving.query("TABLE t", &[]).await.unwrap().is_empty());

    // It had a backend of its own, and can be thrown out though it has none now.
    let throw_out = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity \
                     WHERE application_name = 'moving'";
    wait_until("it is found", async || cluster.psql(throw_out).await == "t").await;
    wait_until("it has ended", async || moving.is_closed()).await;
}

#[tokio::test]
async fn nothing_that_dies_during_a_drain_leaves_the_cluster_paused() {
    let cluster = Cluster::start_with(MIXED).await;
    cluster.psql(TABLE).await;
    for victim in ["command", "gateway", "successor", "leader"] {
        let leader = cluster.leader().await;
        let node = match victim {
            "gateway" => Some("gateway-1"),
            "successor" => ["primary-1", "primary-2"].into_iter().find(|it| *it != leader.name),
            "leader" => Some(&leader.name[..]),
            _ => None,
        };
        let mut command = begin_slow_handover(&cluster, &leader).await;
        match node {
            Some(name) => cluster.kill(name).await,
            None => command.kill().await.unwrap(),
        }
        if victim == "gateway" {
            cluster.start_node("gateway-1").await;
        }
        let commit = async {
            connect(&cluster.url()).await.batch_execute("INSERT INTO t VALUES (0, 0)").await
        };
        patiently(&format!("a commit without the {victim}"), commit).await.expect(victim);
        if let Some(name) = node {
            if victim != "gateway" {
                cluster.start_node(name).await;
            }
            patiently("the handover", command.wait()).await.unwrap();
        }
    }
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "4");
}

async fn connect_encrypted(cluster: &Cluster) -> Client {
    let tls = TlsConfig { on_loopback: true, ..cluster.config().tls.config().unwrap().clone() };
    node::sql::connect(&cluster.url().parse().unwrap(), &Some(tls).try_into().unwrap())
        .await
        .unwrap()
}

#[tokio::test]
async fn sessions_go_on_through_restarts_with_their_state() {
    let cluster = Cluster::start_with(MIXED).await;
    cluster.psql(TABLE).await;
    let (cluster, tally) = (&cluster, &Tally::default());
    let (idle, idle_encrypted) = (cluster.connect().await, connect_encrypted(cluster).await);
    idle.batch_execute("SET application_name = idle").await.unwrap();
    let writers = join_all(tally.commits.iter().enumerate().map(async |(writer, commits)| {
        let session = match writer % 2 {
            0 => cluster.connect().await,
            _ => connect_encrypted(cluster).await,
        };
        session.batch_execute(&format!("SET app.writer = {writer}")).await.unwrap();
        tally.keep_writing(&session, commits).await;
    }));
    let restarts = async {
        for _ in 0..2 {
            tally.wait_for_each().await;
            cluster.tidemark(&["restart"]).await;
        }
        tally.wait_for_each().await;
        tally.is_over.set(true);
    };
    tokio::join!(writers, tally.keep_logging_in(cluster), restarts);
    tally.assert_is_the_table(cluster).await;

    let cancel = async {
        let sleeps = "SELECT wait_event FROM pg_stat_activity WHERE application_name = 'idle'";
        wait_until("it sleeps", async || cluster.psql(sleeps).await == "PgSleep").await;
        idle.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (slept, ()) = tokio::join!(idle.batch_execute("SELECT pg_sleep(1000)"), cancel);
    assert_eq!(sqlstate(&slept.unwrap_err()), "57014");

    idle_encrypted.batch_execute("SELECT").await.unwrap();
    assert_eq!(cluster.processes("gateway-1").len(), 2);
    drop(idle_encrypted);
    wait_until("the first process to end", async || cluster.processes("gateway-1").len() == 1)
        .await;
}

#[tokio::test]
async fn what_cannot_go_to_a_new_gateway_ends_with_an_error() {
    let cluster = Cluster::start_with(MIXED).await;
    cluster.psql(TABLE).await;
    // This one keeps the old process alive.
    let moving = connect_encrypted(&cluster).await;
    let sessions = connect_many(&cluster, UNMOVABLE.len()).await;
    for (session, statement) in sessions.iter().zip(UNMOVABLE) {
        session.batch_execute(statement).await.unwrap();
    }
    let mut heir = Command::new(Cluster::binary());
    heir.args(["gateway", "--config"]).arg(cluster.config_file("gateway-1")).arg("--take-over");
    let _heir = heir.stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    for (session, statement) in sessions.iter().zip(UNMOVABLE) {
        wait_until(statement, async || session.is_closed()).await;
    }
    let is_all_undone = "BEGIN; LOCK t; SELECT pg_advisory_lock(1); COMMIT";
    patiently("their locks", moving.batch_execute(is_all_undone)).await.unwrap();
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn a_gateway_that_is_told_to_stop_ends_sessions_between_transactions() {
    let cluster = Cluster::start_with(MIXED).await;
    cluster.psql(TABLE).await;
    let (url, tally) = (&cluster.url(), &Tally::default());
    let writers = join_all(tally.commits.iter().enumerate().map(async |(writer, commits)| {
        let (mut session, mut has_reconnected) = (connect(url).await, false);
        while !tally.is_over.get() {
            if let Err(error) = session.batch_execute("BEGIN").await {
                assert!(error.code().is_none() || sqlstate(&error) == "57P01", "{error:?}");
                assert!(!std::mem::replace(&mut has_reconnected, true), "{error:?}");
                session = wait_for("the gateway", async || try_connect(url).await.ok()).await;
                continue;
            }
            let rest = format!("INSERT INTO t VALUES ({writer}, {}); COMMIT", commits.get());
            session.batch_execute(&rest).await.unwrap();
            commits.set(commits.get() + 1);
        }
    }));
    let restart = async {
        tally.wait_for_each().await;
        cluster.processes("gateway-1")[0].signal(Signal::SIGTERM);
        wait_until("it ends", async || cluster.processes("gateway-1").is_empty()).await;
        cluster.start_node("gateway-1").await;
        tally.wait_for_each().await;
        tally.is_over.set(true);
    };
    tokio::join!(writers, restart);
    tally.assert_is_the_table(&cluster).await;
}
