//! The analytic endpoint against the row store and stock PostgreSQL, with a slow object store.

use std::collections::BTreeSet;

use base::Lsn;
use futures::{StreamExt, stream};
use node::State;
use rand::random_range;
use rand::seq::IndexedRandom;
use testkit::oracle::Oracle;
use testkit::{Cluster, wait_until};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error};

use crate::churn::{self, Churn};
use crate::contents::{Contents, Rows};
use crate::scale;

/// They mostly wait for the store.
const CHECKS_AT_ONCE: usize = 8;

const OPTIONS: [&str; 8] = [
    "--store-latency",
    "2s..5s",
    "--cut-interval",
    "200ms",
    "--shards",
    "2",
    "--memory-table",
    "8MB",
];

/// Tables that the schema changes make, move and drop.
const PASSING_TABLES: [&str; 7] = ["t0", "t1", "t2", "other.t0", "other.t1", "summary", "part_0"];

const VIEWS: &str = "
    SELECT relname::text FROM pg_class WHERE relkind = 'v' AND oid >= 16384 ORDER BY 1";

/// The positions worth a look in a stretch of random work.
struct History {
    seams: Vec<Lsn>,
    cuts: BTreeSet<Lsn>,
    inside_transactions: Vec<Lsn>,
}

/// Waits for a cut of all that is committed now.
async fn next_cut(cluster: &Cluster) -> Lsn {
    let now = cluster.position().await;
    cluster.wait_for_cut(now).await;
    cluster.status().await.columnar_lsn.unwrap_or(now)
}

/// Keeps comparing the newest position, which the query node answers from its tail.
async fn check_the_tip(cluster: &Cluster, checks: usize) {
    for _ in 0..checks {
        let client = cluster.connect_olap().await;
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ").await.unwrap();
        let position = client.query_one("SELECT tidemark_position()", &[]).await.unwrap();
        let position = position.get::<_, &str>(0).parse().unwrap();
        assert_same(&client, &cluster.rows_at(position).await.connect().await, position).await;
    }
}

async fn make_history(cluster: &Cluster, churn: Churn, restarts: &[&str]) -> History {
    let (mut seams, mut cuts) = (Vec::new(), BTreeSet::new());
    for round in 0..scale() {
        churn.wait_for_rounds(1).await;
        cuts.insert(tokio::join!(next_cut(cluster), check_the_tip(cluster, 5)).0);
        cluster.failover().await;
        let boot = cluster.psql("SELECT checkpoint_lsn FROM pg_control_checkpoint()").await;
        seams.push(boot.parse().unwrap());
        for name in restarts.iter().skip(round % 2) {
            cluster.kill(name).await;
            cluster.start_node(name).await;
        }
        churn.wait_for_rounds(1).await;
        // Until it has read a cut from the store, a query node refuses connections with 57P03.
        cluster.wait_for_state("query-1", State::Up).await;
        check_the_tip(cluster, 5).await;
    }
    History { seams, cuts, inside_transactions: churn.stop().await }
}

impl History {
    /// Four for each draw, and a few around each failover and cut.
    fn positions(&self, oracle: &Oracle, end: Lsn, draws: usize) -> Vec<Lsn> {
        let start = self.inside_transactions[0];
        let mut commits = oracle.commit_ends().unwrap();
        commits.retain(|commit| (start..=end).contains(commit));
        let mut positions = vec![end];
        for mark in self.seams.iter().chain(&self.cuts) {
            positions.extend([Lsn(mark.0 - 1), *mark, end.min(*mark + 500)]);
        }
        for _ in 0..draws {
            let commit = *commits.choose(&mut rand::rng()).unwrap();
            // One that a primary gave out just before it died may never have been reached.
            let inside = end.min(*self.inside_transactions.choose(&mut rand::rng()).unwrap());
            positions.extend([
                commit,
                Lsn(commit.0 - 1),
                inside,
                Lsn(random_range(start.0..end.0)),
            ]);
        }
        positions
    }
}

async fn assert_same(analytic: &Client, reference: &Client, at: Lsn) {
    let expected = Contents::of_database(reference).await;
    expected.read_again(analytic, at).await.assert_same_as(&expected, at);
}

async fn check_position(cluster: &Cluster, at: Lsn) {
    let (analytic, row_store) = tokio::join!(cluster.connect_olap_at(at), cluster.rows_at(at));
    let reference = row_store.connect().await;
    assert_same(&analytic, &reference, at).await;
    for name in PASSING_TABLES {
        let query = format!("SELECT count(*) FROM {name}");
        if let Err(error) = reference.simple_query(&query).await {
            let found = analytic.simple_query(&query).await;
            let found = found.err().unwrap_or_else(|| panic!("{name} is there at {at}"));
            let is_missing = |it: &Error| it.code() == Some(&SqlState::UNDEFINED_TABLE);
            assert_eq!(is_missing(&found), is_missing(&error), "{name} at {at}: {found:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_writes_read_the_same_at_random_positions() {
    let cluster = Cluster::start_engine_alone(&OPTIONS).await;
    let churn = Churn::start(&cluster, churn::ROWS, 6).await;
    let history = make_history(&cluster, churn, &[]).await;
    let end = cluster.position().await;
    let oracle = Oracle::of(&cluster).await.unwrap();

    let positions = history.positions(&oracle, end, 25 * scale());
    println!("comparing {} positions up to {end}", positions.len());
    let check = async |(index, &at): (usize, &Lsn)| {
        check_position(&cluster, at).await;
        if index % 15 == 0 {
            let stock = oracle.recover_to(at).await.unwrap();
            let reference = stock.connect("postgres").await.unwrap();
            assert_same(&cluster.connect_olap_at(at).await, &reference, at).await;
        }
    };
    stream::iter(positions.iter().enumerate()).for_each_concurrent(CHECKS_AT_ONCE, check).await;
}

/// With so few blocks to a step, tables are left behind and transactions foreseen all the time.
#[tokio::test(flavor = "multi_thread")]
async fn tables_that_keep_falling_behind_read_the_same() {
    let options = ["--step-blocks", "4", "--cut-interval", "300ms", "--shards", "2"];
    let cluster = Cluster::start_engine_alone(&options).await;
    let churn = Churn::start(&cluster, churn::ROWS, 6).await;
    check_the_tip(&cluster, 30 * scale()).await;
    churn.stop().await;
    cluster.compact().await;
    cluster.assert_no_image_was_refused();
    cluster.verify().await;
}

/// Each change is too much for a step, so most partitions are left behind. The first is too large for a shared leap too.
#[tokio::test(flavor = "multi_thread")]
async fn partitions_that_leap_together_read_the_same() {
    let options = ["--step-blocks", "32", "--cut-interval", "1s", "--shards", "2"];
    let cluster = Cluster::start_engine_alone(&options).await;
    let (writer, slow) = (cluster.connect().await, cluster.connect().await);
    let setup = "CREATE TABLE scan (day int, n int, note text) PARTITION BY LIST (day);
        DO $$ BEGIN FOR day IN 0..59 LOOP
            EXECUTE format('CREATE TABLE scan_%s PARTITION OF scan FOR VALUES IN (%1$s)', day);
        END LOOP; END $$";
    writer.batch_execute(setup).await.unwrap();
    let changes = [
        "INSERT INTO scan SELECT n % 60, n FROM generate_series(1, 300) n
            UNION ALL SELECT 0, n FROM generate_series(1, 9000) n",
        "UPDATE scan SET day = (day + 7) % 60, note = md5(n::text) WHERE n BETWEEN 1 AND 100",
        "BEGIN; DELETE FROM scan WHERE n > 0 AND n % 7 = 0; SAVEPOINT kept; UPDATE scan SET note = 'lost' WHERE n > 0;
            ROLLBACK TO kept; COMMIT",
    ];
    let write = async {
        for round in 0.. {
            let open = "BEGIN; INSERT INTO scan SELECT n, -n FROM generate_series(0, 59) n";
            slow.batch_execute(open).await.unwrap();
            for change in changes {
                writer.batch_execute(change).await.unwrap();
            }
            slow.batch_execute(if round % 3 == 0 { "ROLLBACK" } else { "COMMIT" }).await.unwrap();
            let emptied = format!("TRUNCATE scan_0, scan_{}", 1 + round % 59);
            writer.batch_execute(&emptied).await.unwrap();
        }
    };
    let check = async {
        let shared = async || cluster.metric("query-1", "tidemark_query_shared_leaps_total").await;
        wait_until("shared leaps", async || shared().await > 0.0).await;
        check_the_tip(&cluster, 8 * scale()).await;
    };
    tokio::select! {
        () = write => {}
        () = check => {}
    }
    drop((writer, slow));
    cluster.checkpoint().await;
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_schema_changes_read_the_same_at_random_positions() {
    let cluster = Cluster::start_engine_alone(&OPTIONS).await;
    let churn = Churn::start(&cluster, churn::SCHEMAS, 3).await;
    let history = make_history(&cluster, churn, &["pageserver-1", "query-1"]).await;
    let end = cluster.position().await;
    let oracle = Oracle::of(&cluster).await.unwrap();

    let check = async |(index, at): (usize, Lsn)| {
        check_position(&cluster, at).await;
        if index % 4 == 0 {
            cluster.verify_at(at).await;
        }
    };
    let positions = history.positions(&oracle, end, 8 * scale()).into_iter().enumerate();
    stream::iter(positions).for_each_concurrent(CHECKS_AT_ONCE, check).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_schema_change_shows_at_exactly_its_commit() {
    let cluster = Cluster::start_engine_alone(&["--set", "autovacuum=off"]).await;
    let start = cluster.position().await;
    // So each change meets rows in files and rows in the tail.
    for part in include_str!("changes.sql").split("\n\n") {
        cluster.psql(part).await;
        cluster.checkpoint().await;
    }
    let commits = Oracle::of(&cluster).await.unwrap().commit_ends().unwrap();
    let commits = commits.into_iter().filter(|commit| *commit > start);
    let positions = stream::iter(commits.flat_map(|commit| [Lsn(commit.0 - 1), commit]));
    positions.for_each_concurrent(CHECKS_AT_ONCE, |at| check_position(&cluster, at)).await;
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_value_survives_the_tail_and_the_files() {
    let cluster = Cluster::start_engine_alone(&["--cut-interval", "200ms"]).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(include_str!("values.sql")).await;
    check_position(&cluster, cluster.position().await).await;

    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.checkpoint().await;
    cluster.wipe("query-1").await;
    cluster.start_node("query-1").await;
    cluster.psql("UPDATE long SET n = n + 1").await;
    check_position(&cluster, cluster.position().await).await;
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_gives_postgresqls_rows_or_is_refused() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql(include_str!("views.sql")).await;
    let (analytic, reference) = (cluster.connect_olap().await, cluster.connect().await);
    let mut refused = Vec::new();
    for view in cluster.psql(VIEWS).await.lines() {
        let query = format!("SELECT * FROM {view}");
        match Rows::query(&analytic, &query).await {
            Ok(found) => {
                assert_eq!(found, Rows::query(&reference, &query).await.unwrap(), "{view}")
            }
            Err(error) => {
                assert_eq!(
                    error.code().map(|code| code.code()),
                    Some("0A000"),
                    "{view}: {error:?}"
                );
                println!("{view}: {}", error.as_db_error().unwrap().message());
                refused.push(view.to_owned());
            }
        }
    }
    refused.retain(|view| !view.starts_with("refused") && !view.starts_with("rare"));
    assert_eq!(refused, [""; 0]);
}

#[tokio::test]
async fn a_scale_that_is_raised_in_the_catalog_adds_no_digit() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql("CREATE TABLE t (n numeric(4, 1)); INSERT INTO t VALUES (123.4)").await;
    assert_eq!(cluster.olap("TABLE t").await, "123.4");
    let raise = "UPDATE pg_attribute SET atttypmod = (6 << 16) + 2 + 4 WHERE attrelid = 't'::regclass AND attnum = 1";
    cluster.psql(raise).await;
    let answer = cluster.connect_olap().await.query_one("SELECT n::text FROM t", &[]).await;
    assert_eq!(answer.unwrap_err().code().map(|it| it.code()), Some("XX001"));
}
