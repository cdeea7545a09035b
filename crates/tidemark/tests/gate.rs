//! With two of three safekeepers frozen, no commit is acknowledged or seen, by any route.
//!
//! Each case runs twice. Straight to the primary, a reply waits in its backend. Through a gateway that
//! pools every session, it waits in the gateway.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use testkit::{Cluster, connect, patiently, try_connect, wait_until};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client, NoTls};

/// Promised to clients, so it is a limit and not a guess at the machine's speed.
const ERROR_WITHIN: Duration = Duration::from_secs(10);

const SCHEMA: &str = "
    CREATE TABLE t (n int);
    CREATE SEQUENCE s;
    CREATE PROCEDURE commit_and_tell() LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO t VALUES (1); COMMIT; RAISE NOTICE 'committed'; END $$;
    CREATE PROCEDURE await_row() LANGUAGE plpgsql AS
        $$ BEGIN WHILE NOT EXISTS (SELECT FROM t) LOOP PERFORM pg_sleep(0.001); END LOOP; END $$;";

const INSERT: &str = "INSERT INTO t VALUES (1)";
const ROWS: &str = "SELECT count(*) FROM t";

#[derive(Clone, Copy)]
enum Route {
    Direct,
    Pooled,
}

macro_rules! by_both_routes {
    ($($case:ident,)*) => {$(
        mod $case {
            use super::{Route, Scene};

            #[tokio::test]
            async fn direct() {
                super::$case(Scene::new(Route::Direct).await).await
            }

            #[tokio::test]
            async fn pooled() {
                super::$case(Scene::new(Route::Pooled).await).await
            }
        }
    )*};
}

by_both_routes! {
    a_commit_is_held_and_its_client_told_that_the_outcome_is_unknown,
    a_cancel_opens_no_hole,
    a_terminate_opens_no_hole,
    asynchronous_commit_opens_no_hole,
    a_procedure_that_commits_opens_no_hole,
    a_prepared_transaction_is_neither_acknowledged_nor_listed,
    committing_a_prepared_transaction_opens_no_hole,
    a_sequence_value_is_not_given_out_on_another_transactions_unsent_record,
    a_notification_is_not_delivered,
    killing_the_postmaster_opens_no_hole,
    dblink_is_gated_too,
    a_held_commit_is_acknowledged_when_the_majority_is_back_in_time,
    a_frozen_supervisor_gives_errors_and_no_hang,
    an_error_does_not_quote_a_sequence_value_that_no_majority_has,
}

/// Connections that were made before the majority was lost.
struct Scene {
    cluster: Cluster,
    url: String,
    writer: Client,
    watcher: Client,
    meddler: Client,
    postmaster: Pid,
}

impl Scene {
    async fn new(route: Route) -> Scene {
        let cluster = match route {
            Route::Direct => Cluster::start().await,
            Route::Pooled => {
                Cluster::start_with(&["--own-backends", "0", "--query-nodes", "0"]).await
            }
        };
        cluster.psql(SCHEMA).await;
        let leader = cluster.leader().await;
        let url = match route {
            Route::Direct => cluster.url_of(&leader.name),
            Route::Pooled => cluster.url(),
        };
        let (writer, watcher, meddler) =
            (connect(&url).await, connect(&url).await, connect(&url).await);
        let postmaster = cluster.status_of(&leader.name).await.postmaster_pid.unwrap();
        let postmaster = Pid::from_raw(postmaster as i32);
        Scene { cluster, url, writer, watcher, meddler, postmaster }
    }

    async fn lose_majority(&self) {
        self.cluster.pause("safekeeper-1").await;
        self.cluster.pause("safekeeper-3").await;
    }

    /// Loses the majority. Then `write` must fail, and `evidence` must count nothing until it fails
    /// too, while `meddling` goes on. Afterwards writes must work again.
    async fn nothing_gets_out(
        &self,
        write: &str,
        evidence: &str,
        meddling: impl Future<Output = ()>,
    ) -> Option<SqlState> {
        self.lose_majority().await;
        let started = Instant::now();
        let watching = async {
            while let Ok(row) = self.watcher.query_one(evidence, &[]).await {
                assert_eq!(row.get::<_, i64>(0), 0, "another connection has seen {write}");
            }
        };
        let all = async { tokio::join!(self.writer.batch_execute(write), watching, meddling) };
        let (written, (), ()) = patiently("the clients to get errors", all).await;
        let error = written.expect_err("a commit was acknowledged without a majority");
        assert!(started.elapsed() < ERROR_WITHIN, "the error took {:?}", started.elapsed());

        self.cluster.resume("safekeeper-1").await;
        self.cluster.resume("safekeeper-3").await;
        let can_write = async || match try_connect(&self.cluster.url()).await {
            Ok(client) => client.batch_execute("INSERT INTO t VALUES (2)").await.is_ok(),
            Err(_) => false,
        };
        wait_until("writes to resume", can_write).await;
        error.code().cloned()
    }

    /// Signals the writer once its commit is visible inside PostgreSQL, and its reply is held.
    async fn signal_opens_no_hole(&self, function: &str) {
        // From here on, a pooled session stays in this backend.
        let pid: i32 = self.writer.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
        let signalling = async {
            let signal = format!("CALL await_row(); SELECT {function}({pid})");
            let outcome = self.meddler.batch_execute(&signal).await;
            outcome.expect_err("a reply that follows the commit got out");
        };
        self.nothing_gets_out(INSERT, ROWS, signalling).await;
    }
}

async fn a_commit_is_held_and_its_client_told_that_the_outcome_is_unknown(scene: Scene) {
    let state = scene.nothing_gets_out(INSERT, ROWS, async {}).await;
    assert_eq!(state, Some(SqlState::TRANSACTION_RESOLUTION_UNKNOWN));
}

#[tokio::test]
async fn a_backend_that_must_quit_at_the_gate_says_that_the_outcome_is_unknown() {
    let scene = Scene::new(Route::Direct).await;
    let pid: i32 = scene.writer.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let leader = scene.cluster.leader().await.name;
    // A backend calls itself idle just before it sends its reply, and takes no lock in between.
    let tell = format!(
        "SET log_min_duration_statement = 0; CALL await_row(); DO $$ BEGIN
            WHILE (SELECT state <> 'idle' FROM pg_stat_get_activity({pid})) LOOP
                PERFORM pg_stat_clear_snapshot();
            END LOOP;
        END $$"
    );
    let quitting = async {
        // At the gate it sleeps on a futex, as it may have done for a lock before its commit.
        let is_held = async || {
            let has_committed = scene.cluster.log(&leader).contains("ms  statement: SET");
            let place = std::fs::read_to_string(format!("/proc/{pid}/wchan"));
            place.map_or(true, |place| has_committed && place.contains("futex"))
        };
        let quit = async {
            wait_until("the reply to be held", is_held).await;
            let _ = kill(Pid::from_raw(pid), Signal::SIGQUIT);
        };
        let (told, ()) = tokio::join!(scene.meddler.batch_execute(&tell), quit);
        told.expect_err("a reply that follows the commit got out");
    };
    let state = scene.nothing_gets_out(INSERT, ROWS, quitting).await;
    assert_eq!(state, Some(SqlState::TRANSACTION_RESOLUTION_UNKNOWN));
}

async fn a_cancel_opens_no_hole(scene: Scene) {
    scene.signal_opens_no_hole("pg_cancel_backend").await;
}

async fn a_terminate_opens_no_hole(scene: Scene) {
    scene.signal_opens_no_hole("pg_terminate_backend").await;
}

async fn asynchronous_commit_opens_no_hole(scene: Scene) {
    scene.writer.batch_execute("SET synchronous_commit = off").await.unwrap();
    scene.nothing_gets_out(INSERT, ROWS, async {}).await;
}

async fn a_procedure_that_commits_opens_no_hole(scene: Scene) {
    scene.writer.batch_execute("SET synchronous_commit = off").await.unwrap();
    scene.nothing_gets_out("CALL commit_and_tell()", ROWS, async {}).await;
}

async fn a_prepared_transaction_is_neither_acknowledged_nor_listed(scene: Scene) {
    let prepare = "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'held'";
    scene.nothing_gets_out(prepare, "SELECT count(*) FROM pg_prepared_xacts", async {}).await;
}

async fn committing_a_prepared_transaction_opens_no_hole(scene: Scene) {
    scene
        .writer
        .batch_execute("BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'held'")
        .await
        .unwrap();
    scene.nothing_gets_out("COMMIT PREPARED 'held'", ROWS, async {}).await;
}

async fn a_sequence_value_is_not_given_out_on_another_transactions_unsent_record(scene: Scene) {
    let log_it_and_linger = "SELECT pg_sleep(0.2); SELECT nextval('s'), pg_sleep(60)";
    let take_the_next =
        "DO $$ BEGIN WHILE pg_sequence_last_value('s') IS NULL LOOP END LOOP; END $$;
                         SELECT nextval('s')";
    let lingering = async { drop(scene.meddler.batch_execute(log_it_and_linger).await) };
    scene.nothing_gets_out(take_the_next, ROWS, lingering).await;
}

async fn a_notification_is_not_delivered(scene: Scene) {
    let (listener, mut connection) = tokio_postgres::connect(&scene.url, NoTls).await.unwrap();
    let heard = tokio::spawn(async move {
        let mut messages = stream::poll_fn(|context| connection.poll_message(context));
        while let Some(Ok(message)) = messages.next().await {
            assert!(!matches!(message, AsyncMessage::Notification(_)), "a notification got out");
        }
    });
    listener.batch_execute("LISTEN news").await.unwrap();
    scene.nothing_gets_out("NOTIFY news", ROWS, async { heard.await.unwrap() }).await;
}

async fn killing_the_postmaster_opens_no_hole(scene: Scene) {
    let leader = scene.cluster.leader().await.name;
    let killing = async {
        let is_held = async || {
            scene.cluster.metric(&leader, "tidemark_primary_uncommitted_bytes").await > 0.0
        };
        wait_until("the commit to reach the gate", is_held).await;
        kill(scene.postmaster, Signal::SIGKILL).unwrap();
    };
    scene.nothing_gets_out(INSERT, ROWS, killing).await;
}

async fn dblink_is_gated_too(scene: Scene) {
    let outside = scene.cluster.prepare_another();
    outside.up(&[]).await;
    outside.psql("CREATE TABLE leaked (n int)").await;
    let link = format!("CREATE EXTENSION dblink; SELECT dblink_connect('{}')", outside.url());
    scene.meddler.batch_execute(&link).await.unwrap();
    let leaking = async {
        let leak = "CALL await_row(); SELECT dblink_exec('INSERT INTO leaked VALUES (1)')";
        scene.meddler.batch_execute(leak).await.unwrap_err();
    };
    scene.nothing_gets_out(INSERT, ROWS, leaking).await;
    assert_eq!(outside.psql("SELECT count(*) FROM leaked").await, "0");
}

async fn a_held_commit_is_acknowledged_when_the_majority_is_back_in_time(scene: Scene) {
    let leader = scene.cluster.leader().await.name;
    scene.lose_majority().await;
    let healing = async {
        let is_held = async || {
            scene.cluster.metric(&leader, "tidemark_primary_uncommitted_bytes").await > 0.0
        };
        wait_until("the commit to reach the gate", is_held).await;
        scene.cluster.resume("safekeeper-1").await;
    };
    let (written, ()) = tokio::join!(scene.writer.batch_execute(INSERT), healing);
    written.unwrap();
}

async fn a_frozen_supervisor_gives_errors_and_no_hang(scene: Scene) {
    let supervisor = Pid::from_raw(scene.cluster.leader().await.pids[0] as i32);
    kill(supervisor, Signal::SIGSTOP).unwrap();
    let started = Instant::now();
    patiently("an error", scene.writer.batch_execute(INSERT)).await.unwrap_err();
    assert!(started.elapsed() < ERROR_WITHIN, "the error took {:?}", started.elapsed());
}

async fn an_error_does_not_quote_a_sequence_value_that_no_majority_has(scene: Scene) {
    let identity = "CREATE TABLE refusing (id int GENERATED ALWAYS AS IDENTITY CHECK (id < 0))";
    scene.cluster.psql(identity).await;
    scene.lose_majority().await;
    let outcomes = tokio::join!(
        scene.writer.batch_execute("SELECT ('#' || nextval('s'))::int"),
        scene.meddler.batch_execute("INSERT INTO refusing DEFAULT VALUES"),
    );
    for outcome in [outcomes.0, outcomes.1] {
        let error = outcome.unwrap_err();
        assert!(error.code().is_none_or(|code| code.code().starts_with("08")), "{error:?}");
    }
}
