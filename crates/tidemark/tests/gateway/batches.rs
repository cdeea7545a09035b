//! Several sessions' requests go to a backend in one write, and each is as if it had gone alone.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use node::processes::Process;
use socket2::SockFilter;
use testkit::{Cluster, connect, patiently, wait_for, wait_until};
use tokio_postgres::Client;

use crate::raw::{Raw, encode};
use crate::together::{Pilot, encode_all, pause};
use crate::{TIGHT, backend_id, gauge, log_in};

const INSERTED: [&str; 2] = [r"C INSERT 0 1\x00", "Z I"];
const SLEEP: &str = "Q SELECT pg_sleep(1000)";
const SPIN: &str = "Q DO $$BEGIN LOOP END LOOP; END$$";

struct Scene {
    cluster: Cluster,
    pilot: Pilot,
    admin: Client,
    inserts: usize,
}

impl Scene {
    async fn start(options: &[&str]) -> Scene {
        let cluster =
            Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"], options].concat()).await;
        let admin = connect(&cluster.url_of(&cluster.leader().await.name)).await;
        admin.batch_execute("CREATE TABLE t (n int)").await.unwrap();
        Scene { pilot: Pilot::new(&cluster).await, cluster, admin, inserts: 0 }
    }

    async fn sessions<const N: usize>(&self) -> [Raw; N] {
        let all = join_all([(); N].map(|()| log_in(&self.cluster, "gateway-1"))).await;
        all.try_into().ok().unwrap()
    }

    /// Each has a number and a shape of its own, so none is kept from a batch because another was slow.
    fn insert(&mut self) -> String {
        self.inserts += 1;
        let word = String::from_iter(self.inserts.to_string().bytes().map(|it| (it + 49) as char));
        format!("Q INSERT /* {word} */ INTO t VALUES ({})", self.inserts)
    }

    /// Returns once they have been sent to a backend in one batch.
    async fn batch<const N: usize>(&mut self, sessions: &mut [Raw; N], requests: [&str; N]) {
        let before = gauge(&self.cluster, "batches_total").await;
        let send_all = async || {
            for (session, request) in sessions.iter_mut().zip(requests) {
                session.send(&encode_all(request)).await;
            }
        };
        self.pilot.lead(send_all).await;
        wait_until("a batch", async || gauge(&self.cluster, "batches_total").await > before).await;
    }

    /// The first and the last insert a row, and are answered whatever becomes of the one between them.
    async fn between_inserts(&mut self, request: &str) -> Raw {
        let (mut sessions, first, last) = (self.sessions().await, self.insert(), self.insert());
        self.batch(&mut sessions, [&first, request, &last]).await;
        self.pilot.await_own_reply().await;
        let [mut first, between, mut last] = sessions;
        assert_eq!(first.until(b'Z', 1).await, INSERTED, "before {request}");
        assert_eq!(last.until(b'Z', 1).await, INSERTED, "after {request}");
        between
    }

    async fn assert_each_inserted_once(&self) {
        let counts = self.cluster.psql("SELECT count(*), count(DISTINCT n) FROM t").await;
        assert_eq!(counts, format!("{0}|{0}", self.inserts));
    }

    /// The one that these sessions' next batch will get.
    async fn paused_backend(&self, session: &mut Raw) -> Process {
        let id = backend_id(&self.cluster, async |sql| session.query(sql).await).await;
        let backend = Process::read(id as u32).unwrap();
        pause(&backend).await;
        backend
    }

    async fn signal(&self, verb: &str, id: i32) -> bool {
        let row = self.admin.query_one(&format!("SELECT pg_{verb}_backend({id})"), &[]).await;
        row.unwrap().get(0)
    }
}

async fn assert_error(session: &mut Raw, sqlstate: &str) {
    let said = session.until(b'Z', 1).await;
    assert!(said.iter().any(|it| it.starts_with('E') && it.contains(sqlstate)), "{said:?}");
}

#[tokio::test]
async fn a_request_that_goes_on_holds_up_nobody_and_a_signal_reaches_only_it() {
    let mut scene = Scene::start(&[]).await;
    let address = scene.cluster.config().member("gateway-1").unwrap().address.clone();
    scene.admin.batch_execute("SELECT pg_advisory_lock(1)").await.unwrap();
    for request in [SPIN, SLEEP, "Q SELECT pg_advisory_xact_lock(1)"] {
        let mut session = scene.between_inserts(request).await;
        while session.has_heard_nothing() {
            session.cancel(&address).await;
        }
        assert_error(&mut session, "57014").await;
        assert_eq!(session.query("SELECT").await.last().unwrap(), "Z I");

        let mut session = scene.between_inserts(request).await;
        assert!(scene.signal("terminate", session.process_id).await);
        assert_error(&mut session, "57P01").await;
    }
    scene.assert_each_inserted_once().await;
}

#[tokio::test]
async fn whatever_a_request_does_the_others_run_once_and_get_their_own_answers() {
    let mut scene = Scene::start(&[]).await;
    assert_error(&mut scene.between_inserts("Q SELECT 1 / 0").await, "22012").await;
    let ends_itself = "Q SELECT pg_terminate_backend(pg_backend_pid())";
    assert_error(&mut scene.between_inserts(ends_itself).await, "57P01").await;

    // The last would fail under this setting, and be rolled back with this transaction.
    let mut session = scene.between_inserts("Q SET default_transaction_read_only = on").await;
    session.until(b'Z', 1).await;
    session.send(&encode("Q INSERT INTO t VALUES (0)")).await;
    assert_error(&mut session, "25006").await;
    let mut session = scene.between_inserts("Q BEGIN; INSERT INTO t VALUES (0)").await;
    assert_eq!(session.until(b'Z', 1).await.last().unwrap(), "Z T");
    session.query("ROLLBACK").await;
    let mut session = scene.between_inserts("Q CREATE TEMP TABLE t (n int)").await;
    session.until(b'Z', 1).await;
    assert_eq!(session.query("INSERT INTO t VALUES (0)").await, INSERTED);

    let mut session = scene.between_inserts("Q COPY t FROM STDIN").await;
    session.until(b'G', 1).await;
    session.send(&encode_all("d 0 | f enough")).await;
    assert_error(&mut session, "57014").await;
    // After an error, PostgreSQL passes over all that comes before a Sync.
    let mut session = scene.between_inserts("P _ nonsense | Q SELECT").await;
    session.send(&encode("S")).await;
    assert_error(&mut session, "42601").await;

    // Its client reads nothing until the others have been answered.
    for rows in [20, 40, 50_000] {
        let long = format!(
            "Q SELECT /* {} */ repeat('x', 1000) FROM generate_series(1, {rows})",
            "x".repeat(rows % 7)
        );
        assert_eq!(scene.between_inserts(&long).await.until(b'Z', 1).await.len(), rows + 3);
    }
    scene.assert_each_inserted_once().await;
}

/// What the gateway leaves out of a session's luggage depends on what the backend has been sent.
#[tokio::test]
async fn a_request_that_was_returned_has_left_nothing_in_the_backend() {
    let mut scene = Scene::start(&[]).await;
    let mut sessions = scene.sessions().await;
    let [holder, _, returned] = &mut sessions;
    holder.query("BEGIN").await;
    returned.query("SET application_name = mine").await;
    returned.query("PREPARE s AS SELECT current_setting('application_name')").await;
    // Its backend is used next, and has never met that session.
    holder.query("COMMIT").await;
    scene.batch(&mut sessions, ["Q BEGIN READ ONLY", "Q SELECT", "B s | E | S"]).await;
    let [holder, _, returned] = &mut sessions;
    assert!(returned.until(b'Z', 1).await[1].ends_with("mine"));
    holder.until(b'Z', 1).await;
    holder.query("COMMIT").await;
    assert!(returned.query("EXECUTE s").await[1].ends_with("mine"));
}

#[tokio::test]
async fn signals_that_come_before_a_request_has_begun_reach_only_it() {
    let mut scene = Scene::start(&[]).await;
    let address = scene.cluster.config().member("gateway-1").unwrap().address.clone();
    let mut sessions = scene.sessions().await;
    let (backend, first, last) =
        (scene.paused_backend(&mut sessions[0]).await, scene.insert(), scene.insert());
    scene.batch(&mut sessions, [&first, SLEEP, SPIN, &last]).await;
    let [first, cancelled, terminated, last] = &mut sessions;
    let resume = async {
        // Only so that the signals usually come first. The answers must be the same if they do not.
        tokio::time::sleep(Duration::from_millis(200)).await;
        backend.signal(Signal::SIGCONT);
    };
    tokio::join!(
        cancelled.cancel(&address),
        scene.signal("terminate", terminated.process_id),
        resume
    );
    assert_error(cancelled, "57014").await;
    assert_error(terminated, "57P01").await;
    for session in [first, last] {
        assert_eq!(session.until(b'Z', 1).await, INSERTED);
    }
    scene.assert_each_inserted_once().await;
}

#[tokio::test]
async fn a_backend_that_dies_without_a_word_fails_its_whole_batch() {
    let mut scene = Scene::start(&[]).await;
    let (mut sessions, leader) = (scene.sessions().await, scene.cluster.leader().await);
    let backend = scene.paused_backend(&mut sessions[0]).await;
    scene.batch(&mut sessions, ["Q INSERT INTO t VALUES (0)"; 4]).await;
    backend.signal(Signal::SIGKILL);
    for session in &mut sessions {
        assert_error(session, "08006").await;
        assert!(session.receive().await.is_none());
    }
    scene.cluster.leader_after(&leader).await;
    scene.assert_each_inserted_once().await;
}

#[tokio::test]
async fn every_reply_waits_for_what_it_could_have_seen() {
    let mut scene = Scene::start(&["--lease", "6s"]).await;
    let mut sessions = scene.sessions().await;
    let (write, read) = (scene.insert(), "Q SELECT count(*) FROM t");
    for session in &mut sessions {
        session.query("PREPARE warm AS INSERT INTO t VALUES (0); TABLE t").await;
    }
    join_all(["safekeeper-2", "safekeeper-3"].map(|it| scene.cluster.pause(it))).await;
    scene.batch(&mut sessions, [read, &write, read]).await;
    // The pilot's is the fourth.
    wait_until("all to be held", async || gauge(&scene.cluster, "held_replies").await == 4).await;
    assert!(sessions.iter_mut().all(Raw::has_heard_nothing));

    scene.cluster.resume("safekeeper-2").await;
    for session in &mut sessions {
        assert_eq!(session.until(b'Z', 1).await.last().unwrap(), "Z I");
    }
    scene.assert_each_inserted_once().await;
}

#[tokio::test]
async fn a_client_that_vanishes_in_a_batch_loses_its_locks() {
    let mut scene = Scene::start(&[]).await;
    let (mut sessions, first, last) = (scene.sessions().await, scene.insert(), scene.insert());
    let backend = scene.paused_backend(&mut sessions[0]).await;
    scene.batch(&mut sessions, [&first, "Q BEGIN; SELECT pg_advisory_xact_lock(1)", &last]).await;
    let [first, vanishing, last] = &mut sessions;
    let drop_all = SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0);
    vanishing.socket().attach_filter(&[drop_all]).unwrap();
    backend.signal(Signal::SIGCONT);
    for session in [first, last] {
        assert_eq!(session.until(b'Z', 1).await, INSERTED);
    }
    let is_taken = "SELECT FROM pg_locks WHERE locktype = 'advisory'";
    wait_for("its lock", async || scene.admin.query_opt(is_taken, &[]).await.unwrap()).await;
    patiently("the lock", scene.admin.batch_execute("SELECT pg_advisory_lock(1)")).await.unwrap();
}

/// Each writer has a name, a statement and a `lastval` of its own, and one of two roles.
#[tokio::test]
async fn writers_in_batches_go_on_through_a_handover_and_a_restart() {
    const WRITERS: usize = 24;
    let cluster = &Cluster::start_with(&[&TIGHT[..], &["--query-nodes", "0"]].concat()).await;
    cluster.psql("CREATE TABLE t (id serial, who text, n int); CREATE ROLE other; GRANT ALL ON t, t_id_seq TO other").await;
    let (sessions, is_over) = (crate::connect_many(cluster, WRITERS).await, &Cell::new(false));
    let writers = join_all(sessions.iter().enumerate().map(async |(writer, session)| {
        let role = ["postgres", "other"][writer % 2];
        session.batch_execute(&format!("SET application_name = w{writer}; SET ROLE {role}")).await.unwrap();
        let insert = format!(
            "INSERT INTO t (who, n) VALUES (concat(current_setting('application_name'), current_user, {writer}), $1) RETURNING who, id"
        );
        let insert = session.prepare(&insert).await.unwrap();
        let lastval = session.prepare("SELECT lastval()::int").await.unwrap();
        let mut count = 0i32;
        while !is_over.get() {
            let row = session.query_one(&insert, &[&count]).await.unwrap();
            assert_eq!(row.get::<_, &str>(0), format!("w{writer}{role}{writer}"));
            let last = session.query_one(&lastval, &[]).await.unwrap();
            assert_eq!(last.get::<_, i32>(0), row.get::<_, i32>(1));
            count += 1;
        }
        count
    }));
    let await_batches = async || {
        let before = gauge(cluster, "batches_total").await;
        wait_until("batches", async || gauge(cluster, "batches_total").await > before + 20).await;
    };
    let stops = async {
        for command in ["handover", "restart"] {
            await_batches().await;
            cluster.tidemark(&[command]).await;
        }
        await_batches().await;
        is_over.set(true);
    };
    let told: i32 = tokio::join!(writers, stops).0.iter().sum();
    let counts = cluster.psql("SELECT count(*), count(DISTINCT (who, n)) FROM t").await;
    assert_eq!(counts, format!("{told}|{told}"));
}
