//! A query node that is behind or cut off honours no right whose withdrawal was acknowledged.

use futures::future::join_all;
use testkit::{Cluster, try_connect};

use crate::access::{log_in, session_of};
use crate::{ONE_POSITION, answer, attempt, refusal};

/// How many transactions wait for a query node to learn of what they have withdrawn.
const WAITING: &str = "SELECT count(*) FROM pg_stat_get_activity(NULL)
    WHERE wait_event = 'Extension' AND backend_type = 'client backend'";

#[tokio::test]
async fn a_node_that_is_behind_honours_nothing_that_may_have_been_withdrawn() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let grant = "ALTER ROLE ann PASSWORD 'x'; GRANT SELECT ON t TO ann";
    let withdraw = "ALTER ROLE ann PASSWORD 'y'; REVOKE SELECT ON t FROM ann";
    // The primary can write on only with pages that it has, so all is done once beforehand.
    answer(
        &admin,
        &format!("CREATE TABLE t AS SELECT 1; CREATE ROLE ann LOGIN; {withdraw}; {grant}"),
    )
    .await;
    let past = cluster.position().await;
    cluster.olap("SELECT").await;
    let ann = session_of(&cluster, "ann:x").await;
    let in_block = session_of(&cluster, "ann:x").await;
    answer(&in_block, &format!("{ONE_POSITION}; TABLE t; SET tidemark.max_wait = '200ms'")).await;
    answer(
        &ann,
        &format!("SET tidemark.read_at = '{past}'; TABLE t; SET tidemark.max_wait = '200ms'"),
    )
    .await;
    let watcher = cluster.connect().await;
    answer(&watcher, WAITING).await;
    cluster.pause("pageserver-1").await;
    cluster.pause("pageserver-2").await;
    // It commits at once, and is acknowledged when the node has it.
    let change = format!("{withdraw}; ALTER ROLE postgres PASSWORD 'another'");
    let change = tokio::spawn(async move { answer(&admin, &change).await });
    testkit::wait_until("the commit", async || answer(&watcher, WAITING).await == "1").await;

    assert_eq!(log_in(&cluster, "ann:x", "postgres").await.unwrap_err(), "57P03");
    assert_eq!(refusal(&in_block, "TABLE t").await, "57P03");
    assert_eq!(refusal(&ann, "TABLE t").await, "57P03");
    assert_eq!(refusal(&ann, "SET tidemark.read_at = 'latest'; TABLE t").await, "57P03");
    // The cluster's own superuser can get in, but not stay once the truth is known.
    let founder = cluster.connect_olap().await;
    cluster.resume("pageserver-1").await;
    assert_eq!(refusal(&founder, "TABLE t").await, "28000");
    assert_eq!(refusal(&ann, "SET tidemark.max_wait = '2min'; TABLE t").await, "42501");
    change.await.unwrap();
}

/// Runs the query node with another `roles_age_max`, until the result is dropped.
async fn restart_with_lease(cluster: &Cluster, length: &str) -> tokio::process::Child {
    let file = cluster.config_file("query-1");
    let config = std::fs::read_to_string(&file).unwrap();
    let age = config.lines().find(|line| line.starts_with("roles_age_max")).unwrap();
    cluster.stop_node("query-1").await;
    // So the primary finds that the old process, with its longer lease, is gone.
    cluster.psql("ALTER ROLE postgres LOGIN").await;
    std::fs::write(&file, config.replace(age, &format!("roles_age_max = {length:?}"))).unwrap();
    run_query_node(cluster, &file).await
}

async fn run_query_node(cluster: &Cluster, config: &std::path::Path) -> tokio::process::Child {
    let mut node = tokio::process::Command::new(Cluster::binary());
    node.args(["query", "--config"]).arg(config).stderr(std::process::Stdio::null());
    let node = node.kill_on_drop(true).spawn().unwrap();
    let is_up = async || try_connect(&cluster.url_of("query-1")).await.is_ok();
    testkit::wait_until("the query node", is_up).await;
    node
}

#[tokio::test]
async fn a_node_that_is_cut_off_honours_nothing_whose_withdrawal_was_acknowledged() {
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let withdraw = "REVOKE SELECT ON t FROM ann; ALTER ROLE postgres PASSWORD 'another'";
    let password = cluster.config().postgres.password.reveal().to_owned();
    // The primary can write on only with pages that it has, so all is done once beforehand.
    let setup = format!(
        "CREATE TABLE t AS SELECT 1; CREATE ROLE ann LOGIN PASSWORD 'x'; {withdraw};
         GRANT SELECT ON t TO ann; ALTER ROLE postgres PASSWORD '{password}'"
    );
    answer(&admin, &setup).await;
    let _node = restart_with_lease(&cluster, "5s").await;
    let ann = session_of(&cluster, "ann:x").await;
    answer(&ann, "TABLE t; SET tidemark.read_at = 'available'; SET tidemark.max_wait = '1s'").await;
    cluster.pause("pageserver-1").await;
    cluster.pause("pageserver-2").await;
    answer(&admin, withdraw).await;

    assert_eq!(refusal(&ann, "TABLE t").await, "57P03");
    let founder = log_in(&cluster, &format!("postgres:{password}"), "postgres").await;
    assert_eq!(founder.unwrap_err(), "57P03");
    cluster.resume("pageserver-1").await;
    let verdict = async || Some(refusal(&ann, "TABLE t").await).filter(|code| code != "57P03");
    assert_eq!(testkit::wait_for("a verdict", verdict).await, "42501");
}

#[tokio::test]
async fn available_answers_if_the_majority_is_lost_long_after_the_primaries() {
    let cluster = Cluster::start().await;
    let setup =
        "CREATE TABLE t AS SELECT 1; CREATE ROLE ann LOGIN PASSWORD 'x'; GRANT SELECT ON t TO ann";
    cluster.psql(setup).await;
    let _node = restart_with_lease(&cluster, "8s").await;
    let ann = session_of(&cluster, "ann:x").await;
    answer(&ann, "TABLE t; SET tidemark.read_at = 'available'; SET tidemark.max_wait = '1s'").await;
    // The node cannot be current without a primary that was paused in the middle of a commit.
    testkit::wait_until("an answer", async || {
        let nodes = ["primary-1", "primary-2", "safekeeper-1", "safekeeper-2"];
        cluster.wait_until_whole().await;
        join_all(nodes[..2].iter().map(|node| cluster.pause(node))).await;
        // Any lease that a primary has granted is over by then.
        tokio::time::sleep(std::time::Duration::from_secs(8)).await;
        join_all(nodes[2..].iter().map(|node| cluster.pause(node))).await;
        let outcome = attempt(&ann, "TABLE t").await;
        join_all(nodes.map(|node| cluster.resume(node))).await;
        outcome.is_ok()
    })
    .await;
}

#[tokio::test]
async fn a_node_that_the_primaries_do_not_know_takes_no_lease_of_its_own() {
    let cluster = Cluster::start().await;
    let setup =
        "CREATE TABLE t AS SELECT 1; CREATE ROLE ann LOGIN PASSWORD 'x'; GRANT SELECT ON t TO ann";
    cluster.psql(setup).await;
    let file = cluster.config_file("query-1");
    let renamed = std::fs::read_to_string(&file).unwrap().replace("\"query-1\"", "\"query-9\"");
    let file = cluster.dir().join("query-9.toml");
    std::fs::write(&file, renamed).unwrap();
    cluster.stop_node("query-1").await;
    let _node = run_query_node(&cluster, &file).await;
    let ann = session_of(&cluster, "ann:x").await;
    answer(&ann, "TABLE t; SET tidemark.read_at = 'available'; SET tidemark.max_wait = '1s'").await;

    join_all(["primary-1", "primary-2"].map(|node| cluster.pause(node))).await;
    // Time enough to take one. On a slower machine this only shows less.
    tokio::time::sleep(std::time::Duration::from_secs(8)).await;
    join_all(["safekeeper-1", "safekeeper-2"].map(|node| cluster.pause(node))).await;
    assert_eq!(refusal(&ann, "TABLE t").await, "57P03");
}

#[tokio::test]
async fn withdrawals_wait_again_once_a_silent_node_may_have_taken_its_own_lease() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE ROLE ann; CREATE ROLE bo").await;
    let other = if cluster.leader().await.name == "primary-1" { "primary-2" } else { "primary-1" };
    cluster.stop_node(other).await;
    let _node = restart_with_lease(&cluster, "1s").await;
    cluster.pause("query-1").await;
    let (early, withdraw) = (cluster.connect().await, "ALTER ROLE ann NOLOGIN");
    answer(&early, withdraw).await;

    // It is made while the node has no lease, and reaches a majority after the node could take one.
    let majority = ["safekeeper-1", "safekeeper-2"];
    join_all(majority.map(|node| cluster.pause(node))).await;
    let early = tokio::spawn(async move { early.batch_execute(withdraw).await });
    tokio::time::sleep(cluster.config().lease + node::roles_lease::LAPSE * 5 / 4).await;
    join_all(majority.map(|node| cluster.resume(node))).await;

    let (late, watcher) = (cluster.connect().await, cluster.connect().await);
    let late = tokio::spawn(async move { answer(&late, "ALTER ROLE bo NOLOGIN").await });
    testkit::wait_until("each to wait or end", async || {
        let waiting: usize = answer(&watcher, WAITING).await.parse().unwrap();
        waiting + usize::from(early.is_finished()) + usize::from(late.is_finished()) == 2
    })
    .await;
    assert!(!late.is_finished());
    // It fails if the lapse was so long that it ended the term.
    assert!(!early.is_finished() || early.await.unwrap().is_err());
    cluster.kill("query-1").await;
    late.await.unwrap();
}

#[tokio::test]
async fn only_withdrawals_wait_for_a_silent_node_and_they_do_after_a_failover_too() {
    let cluster = Cluster::start().await;
    let setup = "CREATE ROLE ann; CREATE ROLE bo; CREATE ROLE cy; CREATE ROLE di; CREATE ROLE ed;
        CREATE TABLE a (); CREATE TABLE b (); CREATE TABLE c (); CREATE TABLE d ();
        CREATE VIEW v AS SELECT; CREATE VIEW w AS SELECT; CREATE VIEW x AS SELECT;
        CREATE TABLE e (n int); GRANT SELECT (n) ON e TO ann; CREATE ROLE gil; CREATE ROLE hal;
        CREATE TABLE f (n int) PARTITION BY LIST (n); CREATE TABLE g PARTITION OF f DEFAULT;
        CREATE FUNCTION may() RETURNS bool RETURN true; CREATE FUNCTION can() RETURNS bool RETURN true;
        CREATE TABLE h (); CREATE POLICY own ON h USING (can())";
    cluster.psql(setup).await;
    cluster.psql("CREATE DATABASE spare").await;
    cluster.psql("BEGIN; REVOKE ALL ON d FROM ann; PREPARE TRANSACTION 'p'").await;
    cluster.pause("query-1").await;
    cluster.tidemark(&["handover"]).await;
    let admin = cluster.connect().await;
    let withdrawals = [
        "REVOKE ALL ON a FROM ann",
        "DO $$ BEGIN EXECUTE 'REVOKE bo FROM ann'; COMMIT; END $$",
        "ALTER ROLE cy PASSWORD 'y'",
        "ALTER TABLE b OWNER TO bo",
        "ALTER TABLE c ENABLE ROW LEVEL SECURITY",
        "ALTER VIEW v SET (security_invoker)",
        "CREATE OR REPLACE VIEW w WITH (security_invoker) AS SELECT",
        "UPDATE pg_authid SET rolcanlogin = false WHERE rolname = 'di'",
        "DROP ROLE ed",
        "GRANT gil TO hal",
        "CREATE OR REPLACE VIEW x AS SELECT WHERE false",
        "CREATE OR REPLACE FUNCTION may() RETURNS bool RETURN false",
        "DROP FUNCTION can CASCADE",
        "DROP TABLE e",
        "ALTER TABLE f DETACH PARTITION g",
        "COMMIT PREPARED 'p'",
        "ALTER ROLE ann SET timezone = 'Asia/Tokyo'",
        "ALTER DATABASE postgres SET timezone = 'Asia/Tokyo'",
        "ALTER SYSTEM SET timezone = 'Asia/Tokyo'",
    ];
    let mut waiting = Vec::new();
    for sql in withdrawals {
        let session = cluster.connect().await;
        waiting.push(tokio::spawn(async move { answer(&session, sql).await }));
    }
    let all_wait = async |waiting: &[tokio::task::JoinHandle<String>]| {
        assert!(!waiting.iter().any(|it| it.is_finished()));
        answer(&admin, WAITING).await == waiting.len().to_string()
    };
    testkit::wait_until("all to wait", async || all_wait(&waiting).await).await;
    // They hold no locks meanwhile.
    answer(&admin, "CREATE ROLE flo; GRANT SELECT ON a TO flo; DROP TABLE b, c").await;
    answer(&admin, "BEGIN; REVOKE ALL ON a FROM flo; ROLLBACK; INSERT INTO a DEFAULT VALUES").await;
    // It waits as they do only once each of them has closed its files.
    let session = cluster.connect().await;
    waiting.push(tokio::spawn(async move { answer(&session, "DROP DATABASE spare").await }));
    let spares = "SELECT count(*) FROM pg_database WHERE datname = 'spare'";
    testkit::wait_until("its commit", async || answer(&admin, spares).await == "0").await;
    testkit::wait_until("it to wait too", async || all_wait(&waiting).await).await;

    // Nobody waits for a node that is surely gone.
    cluster.kill("query-1").await;
    futures::future::try_join_all(waiting).await.unwrap();
}

#[tokio::test]
async fn alter_system_works_when_wraparound_has_stopped_all_writes() {
    let cluster = Cluster::start_with(&["--set", "autovacuum=off"]).await;
    let (admin, holder) = (cluster.connect().await, cluster.connect().await);
    answer(&admin, "CREATE DATABASE old").await;
    let age = "UPDATE pg_database SET datfrozenxid = (txid_current() + 2148000000)::text::xid
        WHERE datname = 'old'";
    answer(&admin, age).await;
    // The lock keeps autovacuum out, and any vacuum of a whole database sets the limit anew.
    answer(&holder, "BEGIN; ALTER DATABASE old RENAME TO older").await;
    answer(&admin, "VACUUM FREEZE").await;
    assert_eq!(refusal(&admin, "SELECT txid_current()").await, "54000");

    answer(&admin, "ALTER SYSTEM SET timezone = 'Asia/Tokyo'").await;
    answer(&admin, "SELECT pg_reload_conf()").await;
    assert_eq!(cluster.olap("SHOW timezone").await, "Asia/Tokyo");
}

#[tokio::test]
async fn a_node_that_is_long_behind_takes_only_the_secret_for_the_superusers_password() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let _node = restart_with_lease(&cluster, "1s").await;
    let before = testkit::wait_for("a session", async || {
        let session = try_connect(&cluster.url_of("query-1")).await.ok()?;
        attempt(&session, "TABLE t").await.ok().map(|_| session)
    })
    .await;
    cluster.pause("safekeeper-1").await;
    cluster.pause("safekeeper-2").await;

    let config = cluster.config();
    let [password, secret] =
        [&config.postgres.password, &config.secret].map(|it| format!("postgres:{}", it.reveal()));
    let is_refused =
        async || log_in(&cluster, &password, "postgres").await.is_err_and(|code| code == "57P03");
    testkit::wait_until("the password to be too old", is_refused).await;
    let read = "SET tidemark.read_at = 'available'; TABLE t";
    assert_eq!(refusal(&before, read).await, "57P03");
    assert_eq!(answer(&session_of(&cluster, &secret).await, read).await, "1");
    cluster.resume("safekeeper-1").await;
    assert_eq!(answer(&session_of(&cluster, &password).await, "TABLE t").await, "1");
}

#[tokio::test]
async fn a_session_that_began_with_no_lease_is_refused_once_its_stored_settings_prove_old() {
    const DAY: &str = "SELECT timestamptz '2020-01-01 20:00+00'::date";
    let cluster = Cluster::start().await;
    let admin = cluster.connect().await;
    let change = |zone| format!("ALTER DATABASE postgres SET timezone = '{zone}'");
    answer(&admin, "CREATE DATABASE other").await;
    // The primary can write on only with pages that it has, so all is done once beforehand.
    answer(&admin, &format!("{}; {}", change("Asia/Tokyo"), change("UTC"))).await;
    let _node = restart_with_lease(&cluster, "1s").await;
    let config = cluster.config();
    let [password, secret] =
        [&config.postgres.password, &config.secret].map(|it| format!("postgres:{}", it.reveal()));
    let is_current =
        async || log_in(&cluster, "nobody:x", "postgres").await.unwrap_err() != "57P03";
    testkit::wait_until("the node to be current", is_current).await;
    cluster.pause("pageserver-1").await;
    cluster.pause("pageserver-2").await;
    answer(&admin, &change("Asia/Tokyo")).await;

    let (changed, unchanged) =
        (session_of(&cluster, &secret).await, log_in(&cluster, &secret, "other").await.unwrap());
    // That is the day at the position which it reads.
    answer(&changed, "SET tidemark.read_at = 'available'").await;
    assert_eq!(answer(&changed, DAY).await, "2020-01-01");
    cluster.resume("pageserver-1").await;
    cluster.resume("pageserver-2").await;
    for choice in ["latest", "available"] {
        answer(&changed, &format!("SET tidemark.read_at = '{choice}'")).await;
        assert_eq!(refusal(&changed, DAY).await, "55000");
    }
    assert_eq!(answer(&session_of(&cluster, &password).await, DAY).await, "2020-01-02");

    // A session whose settings have proved right keeps them, as any other does.
    let day = answer(&unchanged, DAY).await;
    answer(&admin, "ALTER DATABASE other SET timezone = 'Pacific/Auckland'").await;
    assert_eq!(answer(&unchanged, DAY).await, day);
}
