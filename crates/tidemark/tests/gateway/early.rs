//! Replies that leave ahead of log which they do not show, and those that must not.

use futures::future::join_all;
use testkit::{Cluster, wait_until};

use crate::raw::{Raw, encode};
use crate::starving::Valve;
use crate::together::Pilot;
use crate::{TIGHT, gauge, log_in};

/// Each case has its own copy, with its number for the `#`.
const TABLES: &str = "
    CREATE TABLE t# (id int PRIMARY KEY, k int, v int) WITH (fillfactor = 50);
    CREATE INDEX ON t# (k);
    INSERT INTO t# SELECT n, n, n FROM generate_series(1, 20) n;
    CREATE TABLE child# (id int GENERATED ALWAYS AS IDENTITY, t int REFERENCES t#, v int);
    CREATE INDEX ON child# (t);
    CREATE VIEW seen# AS SELECT id, v FROM t#;
    CREATE FUNCTION v#() RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM t# WHERE id = 5); END'";

const BY_INDEX: &str = "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off";
const READ: &str = "SELECT v FROM t# WHERE id = 5";
const UPDATE: &str = "UPDATE t# SET v = -1 WHERE id = 5";
const DELETE: &str = "DELETE FROM t# WHERE id = 5";
const INSERT: &str = "INSERT INTO t# VALUES (50, 50, 50)";

/// A change of rows, and a statement whose answer it changes.
const SHOWN: &[(&str, &str)] = &[
    (UPDATE, READ),
    (UPDATE, "SELECT v FROM seen# WHERE id = 5"),
    (UPDATE, "SELECT sum(v) FROM t# WHERE id < 10"),
    (UPDATE, "SELECT v FROM t# WHERE id = 5 FOR UPDATE"),
    (UPDATE, "SELECT v FROM t# WHERE id = 6 AND EXISTS (SELECT FROM t# WHERE id = 5 AND v > 0)"),
    (UPDATE, "UPDATE t# SET k = 0 WHERE id = 5 AND v = 5"),
    (UPDATE, "INSERT INTO child# (t) SELECT id FROM t# WHERE id = 5 AND v = 5"),
    (UPDATE, "SELECT v#()"),
    (UPDATE, "SELECT sum(v) FROM t#"),
    (UPDATE, "SELECT ctid = '(0,5)' FROM t# WHERE id = 5"),
    ("UPDATE t# SET id = 50 WHERE id = 5", READ),
    ("UPDATE t# SET k = 50 WHERE id = 5", "SELECT id FROM t# WHERE k = 5"),
    ("UPDATE t# SET v = 0 WHERE id = 5; DELETE FROM t# WHERE id = 5", READ),
    ("SAVEPOINT s; UPDATE t# SET v = 0 WHERE id = 5", READ),
    ("SELECT FROM t# WHERE id = 5 FOR SHARE; SAVEPOINT s; DELETE FROM t# WHERE id = 5", READ),
    (DELETE, READ),
    (DELETE, "SELECT count(*) FROM t# WHERE id < 10"),
    (DELETE, "DELETE FROM t# WHERE id = 5"),
    (DELETE, "INSERT INTO t# VALUES (5, 5, 5)"),
    (DELETE, "INSERT INTO t# VALUES (5, 5, 5) ON CONFLICT DO NOTHING"),
    ("DELETE FROM t# WHERE id = 20", "SELECT max(id) FROM t#"),
    (INSERT, "SELECT max(id) FROM t#"),
    (INSERT, INSERT),
    (INSERT, "INSERT INTO t# VALUES (50, 50, 50) ON CONFLICT DO NOTHING"),
    (INSERT, "INSERT INTO child# (t) VALUES (50)"),
    ("INSERT INTO child# (t) VALUES (5)", DELETE),
];

/// After one of these, any reply may show it. So each is tried by itself.
const SHOWN_BY_ALL: &[(&str, &str)] = &[
    ("TRUNCATE t# CASCADE", READ),
    ("ALTER TABLE t# RENAME v TO w", "SELECT * FROM t# WHERE id = 6"),
    ("ALTER TABLE t# ADD w int DEFAULT 7", "SELECT * FROM t# WHERE id = 6"),
    ("UPDATE t# SET v = -1 WHERE id = 5; PREPARE TRANSACTION 'p'", READ),
    (
        "DO $$BEGIN FOR n IN 1..100 LOOP
            BEGIN UPDATE t# SET v = -n WHERE id = 5; EXCEPTION WHEN others THEN END;
        END LOOP; END$$",
        READ,
    ),
];

/// What is answered though a change of row 5 is not safe.
const UNAFFECTED: &[&str] = &[
    "SELECT v FROM t# WHERE id = 6",
    "SELECT v FROM t# WHERE id = 60",
    "SELECT max(id), now() - interval '1 day' < now() FROM t#",
    "SELECT a.v, b.v FROM t# a JOIN seen# b ON b.id = a.k + 1 WHERE a.id = 7",
    "SELECT v FROM t# WHERE id = 6 FOR UPDATE",
    "UPDATE t# SET v = v + 1 WHERE id = 6 RETURNING v",
    "DELETE FROM t# WHERE id = 6",
    "INSERT INTO child# (t) VALUES (6)",
    "INSERT INTO t# VALUES (6, 6, 6) ON CONFLICT (id) DO UPDATE SET v = 0",
];

/// A value that must not be given out again needs its own log.
const GIVEN_OUT: &[&str] = &[
    "INSERT INTO child# (t) VALUES (6) RETURNING id",
    "SELECT nextval('child#_id_seq')",
    "SELECT txid_current()",
    "SELECT xmax FROM t# WHERE id = 6",
];

struct Rig {
    valve: Valve,
    cluster: Cluster,
    owner: Raw,
    cases: usize,
}

/// A statement in an open transaction, and what it answered before the change.
struct Probe {
    session: Raw,
    sql: String,
    before: Vec<String>,
}

impl Rig {
    async fn start(options: &[&str]) -> Rig {
        let shape = ["--lease", "6s", "--primaries", "1", "--query-nodes", "0"];
        let settings = ["--set", "autovacuum=off", "--set", "max_prepared_transactions=2"];
        let cluster = Cluster::start_with(&[&shape[..], &settings, options].concat()).await;
        let valve = Valve::fit(&cluster).await;
        Rig { valve, owner: log_in(&cluster, "gateway-1").await, cluster, cases: 0 }
    }

    async fn session(&self) -> Raw {
        let mut session = log_in(&self.cluster, "gateway-1").await;
        session.query(BY_INDEX).await;
        session
    }

    /// Makes the tables, and gives what puts their names into a statement.
    async fn new_case(&mut self) -> impl Fn(&str) -> String + use<> {
        self.cases += 1;
        let number = self.cases.to_string();
        let named = move |sql: &str| sql.replace('#', &number);
        for sql in [TABLES, "VACUUM t#"] {
            assert_eq!(errors(&self.owner.query(&named(sql)).await), 0);
        }
        named
    }

    async fn probe(&self, sql: String) -> Probe {
        let mut session = self.session().await;
        session.query("BEGIN").await;
        let before = session.query(&sql).await;
        session.query("ROLLBACK; SELECT").await;
        session.query("BEGIN").await;
        Probe { session, sql, before }
    }

    /// A session with all but the commit of `change` done, and that commit.
    async fn prepare(&self, change: String) -> (Raw, Vec<u8>) {
        let mut session = self.session().await;
        assert_eq!(errors(&session.query(&format!("BEGIN; {change}")).await), 0, "{change}");
        let is_prepared = change.contains("PREPARE");
        (session, encode(if is_prepared { "Q COMMIT PREPARED 'p'" } else { "Q COMMIT" }))
    }

    /// All the log so far is on a majority. Gives a session that has done nothing.
    async fn shut_valve(&self) -> Raw {
        let mut bystander = self.session().await;
        bystander.query("CHECKPOINT").await;
        self.valve.set_shut(true);
        bystander
    }

    async fn wait_for_held(&self, count: usize) {
        let are_held = async || gauge(&self.cluster, "held_replies").await == count;
        wait_until(&format!("{count} replies to be held"), are_held).await
    }

    /// Sends them, and fails if one is answered.
    async fn assert_held(&self, probes: &mut [Probe], held_before: usize) {
        for probe in &mut *probes {
            probe.session.send(&encode(&format!("Q {}", probe.sql))).await;
        }
        let count = held_before + probes.len();
        let are_held = async || {
            let held = gauge(&self.cluster, "held_replies").await;
            probes.iter_mut().for_each(Probe::assert_unanswered);
            held == count
        };
        wait_until("the probes to be held", are_held).await;
    }
}

impl Probe {
    fn assert_unanswered(&mut self) {
        assert!(self.session.has_heard_nothing(), "this was answered too early: {}", self.sql);
    }

    async fn assert_shows_change(mut self) {
        assert_ne!(self.session.until(b'Z', 1).await, self.before, "{}", self.sql);
    }
}

fn errors(said: &[String]) -> usize {
    said.iter().filter(|line| line.starts_with('E')).count()
}

#[tokio::test]
async fn a_reply_waits_for_the_commits_that_it_shows_and_for_no_other() {
    let mut rig = Rig::start(&["--own-backends", "500"]).await;
    let others = UNAFFECTED.iter().chain(GIVEN_OUT).map(|sql| (UPDATE, *sql));
    let cases = Vec::from_iter(SHOWN.iter().copied().chain(others));
    // Before any change is open, so that their pages become all-visible.
    let mut names = Vec::new();
    for _ in &cases {
        names.push(rig.new_case().await);
    }
    let both = || cases.iter().zip(&names);
    let mut shown = join_all(both().map(|((_, sql), named)| rig.probe(named(sql)))).await;
    let mut unaffected = shown.split_off(SHOWN.len());
    let mut given_out = unaffected.split_off(UNAFFECTED.len());
    let mut changes = join_all(both().map(|((change, _), named)| rig.prepare(named(change)))).await;
    let mut sweepers = join_all(SHOWN.iter().map(|_| rig.session())).await;

    let mut bystander = rig.shut_valve().await;
    for (session, commit) in &mut changes {
        session.send(commit).await;
    }
    rig.wait_for_held(changes.len()).await;
    // Without the horizon, these would leave no trace of what was deleted.
    for (session, named) in sweepers.iter_mut().zip(&names) {
        session.send(&encode(&named("Q VACUUM (TRUNCATE false) t#"))).await;
    }
    let held = changes.len() + sweepers.len();
    rig.wait_for_held(held).await;
    rig.assert_held(&mut shown, held).await;
    rig.assert_held(&mut given_out, held + shown.len()).await;

    let early_before = gauge(&rig.cluster, "early_replies_total").await;
    for Probe { session, sql, before } in &mut unaffected {
        assert_eq!(session.query(sql).await, *before, "{sql}");
    }
    assert_eq!(errors(&bystander.query("SELECT 1").await), 0);
    let early = gauge(&rig.cluster, "early_replies_total").await - early_before;
    assert_eq!(early, unaffected.len() + 1);
    shown.iter_mut().chain(&mut given_out).for_each(Probe::assert_unanswered);

    rig.valve.set_shut(false);
    join_all(shown.into_iter().map(Probe::assert_shows_change)).await;
}

#[tokio::test]
async fn every_reply_waits_for_a_changed_catalog_and_for_a_commit_whose_ids_are_unknown() {
    let mut rig = Rig::start(&["--own-backends", "500"]).await;
    for (change, sql) in SHOWN_BY_ALL {
        let named = rig.new_case().await;
        let mut probe = [rig.probe(named(sql)).await];
        let (mut changer, commit) = rig.prepare(named(change)).await;
        rig.shut_valve().await;
        changer.send(&commit).await;
        rig.wait_for_held(1).await;
        rig.assert_held(&mut probe, 1).await;
        rig.valve.await_heartbeats().await;
        probe[0].assert_unanswered();

        rig.valve.set_shut(false);
        join_all(probe.map(Probe::assert_shows_change)).await;
        changer.until(b'Z', 1).await;
    }
}

/// An unlisted function's value can stay in a plan. This one is built in: after a user's, the next session would go to another backend.
#[tokio::test]
async fn sessions_that_share_a_backend_wait_each_for_its_own_and_for_what_it_has_cached() {
    let mut rig = Rig::start(
        &[&TIGHT[..], &["--set", "enable_seqscan=off", "--set", "enable_bitmapscan=off"]].concat(),
    )
    .await;
    let named = rig.new_case().await;
    let mut sessions = join_all([(); 4].map(|()| log_in(&rig.cluster, "gateway-1"))).await;
    let [writer, other_row, same_row, planner] = &mut sessions[..] else { unreachable!() };
    let (read, other) = (named(&format!("Q {READ}")), named("Q SELECT v FROM t# WHERE id = 6"));
    let mut pilot = Pilot::new(&rig.cluster).await;
    let mut meet =
        async |first: &str, writer: &mut Raw, other_row: &mut Raw, same_row: &mut Raw| {
            let send = async || {
                writer.send(&encode(first)).await;
                other_row.send(&encode(&other)).await;
                same_row.send(&encode(&read)).await;
            };
            pilot.lead(send).await;
            pilot.await_own_reply().await;
        };
    let batched = async || gauge(&rig.cluster, "batched_requests_total").await;
    let update = named("Q UPDATE t# SET v = v + 1 WHERE id = 5");
    // Requests that have lately been slow go by themselves.
    let warm_up = async || {
        let before = batched().await;
        meet(&update, writer, other_row, same_row).await;
        join_all([&mut *writer, other_row, same_row].map(|it| it.until(b'Z', 1))).await;
        batched().await >= before + 2
    };
    wait_until("requests to meet in a batch", warm_up).await;

    writer.query("CHECKPOINT").await;
    rig.valve.set_shut(true);
    meet(&update, writer, other_row, same_row).await;
    assert!(other_row.until(b'Z', 1).await[1].ends_with('6'));
    rig.wait_for_held(2).await;
    other_row.query(&other[2..]).await;
    assert!(same_row.has_heard_nothing(), "a read in a batch was answered too early");

    for (held, session, sql) in
        [(3, &mut *planner, "Q SELECT pg_is_in_recovery()".into()), (4, other_row, other)]
    {
        session.send(&encode(&sql)).await;
        let is_over = async || {
            gauge(&rig.cluster, "held_replies").await == held || !session.has_heard_nothing()
        };
        wait_until("the reply", is_over).await;
    }
    rig.valve.await_heartbeats().await;
    assert!(other_row.has_heard_nothing(), "what the function left in the backend was forgotten");
    rig.valve.set_shut(false);
    assert!(other_row.until(b'Z', 1).await[1].ends_with('6'));
}

/// The primary cannot tell this from a pause that its clock has missed, in which another was elected.
#[tokio::test]
async fn an_early_reply_waits_for_a_majority_s_roll_call() {
    let mut rig = Rig::start(&[]).await;
    let named = rig.new_case().await;
    let mut probe = [rig.probe(named(READ)).await];
    let (mut changer, commit) = rig.prepare(named(INSERT)).await;
    let mut bystander = rig.shut_valve().await;
    changer.send(&commit).await;
    rig.wait_for_held(1).await;
    rig.cluster.pause("safekeeper-2").await;
    bystander.query("SELECT 1").await;

    rig.cluster.pause("safekeeper-3").await;
    rig.assert_held(&mut probe, 1).await;
    rig.valve.await_heartbeats().await;
    probe[0].assert_unanswered();
    rig.cluster.resume("safekeeper-2").await;
    assert_eq!(probe[0].session.until(b'Z', 1).await, probe[0].before);
    assert!(changer.has_heard_nothing());
    rig.cluster.resume("safekeeper-3").await;
}

#[tokio::test]
async fn vacuum_removes_what_was_deleted_a_moment_ago() {
    let cluster = Cluster::start_with(&["--query-nodes", "0", "--set", "autovacuum=off"]).await;
    let mut session = log_in(&cluster, "gateway-1").await;
    session.query("CREATE TABLE t (n int)").await;
    for _ in 0..20 {
        session.query("INSERT INTO t VALUES (1); DELETE FROM t").await;
        session.query("VACUUM t").await;
        let size = session.query("SELECT 'size ' || pg_relation_size('t')").await;
        assert!(size[1].ends_with("size 0"), "{size:?}");
    }
}
