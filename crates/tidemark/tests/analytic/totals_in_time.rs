//! Kept totals while all kinds of things happen to their tables and to the cluster.

use std::cell::Cell;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use testkit::differential::generate::{Grammar, seeds};
use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::scatter::scattering;
use crate::totals::{counted, rows, sorted};
use crate::{ONE_POSITION, answer};

/// It is stored out of line.
const LONG_TEXT: &str = "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)";
/// A transaction of a thousand rows is then foreseen, and one of some thousands leaves its table behind.
const SHORT_STEPS: [&str; 2] = ["--step-blocks", "48"];

/// Whatever the grammar draws, these are asked too.
const QUERIES: [&str; 3] = [
    "SELECT g, count(*), sum(n), sum(amount) FROM fact WHERE at >= SINCE AND at < UNTIL GROUP BY 1",
    "SELECT length(s), count(*), sum(big) FROM fact GROUP BY 1",
    "SELECT k, count(flag), sum(n) FROM parted WHERE at > SINCE AND g <> 2 GROUP BY 1",
];

async fn metric(cluster: &Cluster, node: &str, name: &str, outcome: &str) -> f64 {
    let name = format!("tidemark_query_{name}_total{{outcome=\"{outcome}\"}}");
    cluster.reported_metric(node, &name).await.unwrap_or_default()
}

/// A change to some rows of one of the tables.
fn change(random: &mut StdRng) -> String {
    let table = ["fact", "parted"][random.random_range(0..2)];
    let (first, kind) = (random.random_range(0..80_000), random.random_range(0..12));
    let few = format!("id % 1009 = {}", first % 1009);
    let many = format!("id BETWEEN {first} AND {first} + 5000");
    match kind {
        0 | 1 => format!("INSERT INTO {table} {}", rows(first, 150)),
        2 => format!("DELETE FROM {table} WHERE {few}"),
        3 | 4 => format!("UPDATE {table} SET n = n + 1, k = k + 1, flag = NOT flag WHERE {few}"),
        5 => format!("UPDATE {table} SET at = at + interval '3 days', id = id + 9000 WHERE {few}"),
        6 => format!("UPDATE {table} SET amount = CASE WHEN amount = 'NaN' THEN 1 WHEN n = 3 THEN 'NaN'::numeric END, at = CASE WHEN n > 1 THEN at END WHERE {few}"),
        7 => format!("UPDATE {table} SET s = CASE WHEN length(s) > 99 THEN 'short' ELSE {LONG_TEXT} END WHERE id % 9001 = 5"),
        8 => format!("BEGIN; UPDATE {table} SET n = 0 WHERE {many}; SELECT pg_sleep(0.2); ROLLBACK"),
        9 => format!("UPDATE {table} SET n = n + 1 WHERE {many}"),
        10 => format!(
            "BEGIN; UPDATE {table} SET g = 5 - g WHERE {many}; SELECT pg_sleep(0.2); SAVEPOINT a; DELETE FROM {table} WHERE {few};
             UPDATE {table} SET n = 2 WHERE id % 2 = 0 AND {many}; SELECT pg_sleep(0.2); COMMIT"
        ),
        _ => format!("VACUUM {table}"),
    }
}

#[derive(Debug)]
enum Event {
    Sql(String),
    Compaction,
    Split,
    PageserversKilled,
    Failover,
    /// A cut passes the node meanwhile.
    NodePaused,
}

fn events() -> Vec<Event> {
    let statements = [
        "ALTER TABLE fact ADD added int DEFAULT 1; UPDATE fact SET n = 7 WHERE id % 500 = 0; ALTER TABLE fact DROP added".into(),
        "ALTER TABLE fact RENAME n TO x; ALTER TABLE fact RENAME k TO n; ALTER TABLE fact RENAME x TO k".into(),
        "ALTER TABLE fact ALTER n TYPE int USING n + 1; VACUUM FULL parted".into(),
        format!("BEGIN; TRUNCATE fact; INSERT INTO fact {}; COMMIT", rows(500, 70_000)),
        "ALTER TABLE parted DETACH PARTITION old; DELETE FROM old WHERE id % 50 = 0;
         ALTER TABLE parted ATTACH PARTITION old FOR VALUES FROM (0) TO (40000)".into(),
        format!("DROP TABLE old; CREATE TABLE old PARTITION OF parted FOR VALUES FROM (0) TO (40000); INSERT INTO old {}", rows(9, 39_000)),
    ];
    let faults = [
        Event::Compaction,
        Event::Split,
        Event::PageserversKilled,
        Event::Failover,
        Event::NodePaused,
    ];
    statements.into_iter().map(Event::Sql).chain(faults).collect()
}

async fn cause(event: &Event, cluster: &Cluster, random: &mut StdRng) {
    match event {
        Event::Sql(script) => drop(cluster.psql(script).await),
        Event::Compaction => cluster.compact().await,
        Event::Split => drop(cluster.tidemark(&["reshard", "2"]).await),
        Event::Failover => drop(cluster.failover().await),
        Event::PageserversKilled => {
            for node in ["pageserver-1", "pageserver-2"] {
                cluster.kill(node).await;
                cluster.psql(&change(random)).await;
                cluster.start_node(node).await;
                cluster.wait_until_whole().await;
            }
        }
        Event::NodePaused => {
            cluster.pause("query-1").await;
            cluster.psql("UPDATE fact SET n = 1 WHERE id % 700 = 1; DELETE FROM parted WHERE id % 700 = 2").await;
            cluster.checkpoint().await;
            cluster.resume("query-1").await;
        }
    }
}

/// Its span of time differs a little from the last.
fn spanned(query: &str, random: &mut StdRng) -> String {
    let mut time = |days: u32| {
        format!(
            "timestamptz '2026-01-01' + interval '{} hours'",
            24 * days + random.random_range(0..48)
        )
    };
    query.replace("SINCE", &time(1)).replace("UNTIL", &time(14))
}

async fn assert_equals_scan(reader: &Client, sql: &str) {
    answer(reader, ONE_POSITION).await;
    let kept = sorted(reader, sql).await;
    answer(reader, "SET LOCAL tidemark.keep_totals = off").await;
    assert!(kept.is_ok() && kept == sorted(reader, sql).await, "a scan differs: {sql}");
    answer(reader, "COMMIT").await;
}

#[tokio::test]
async fn totals_equal_scans_and_the_row_store_whatever_happens() {
    for seed in seeds(1) {
        try_history(seed).await;
    }
}

async fn try_history(seed: u64) {
    let options = [&SHORT_STEPS[..], &["--query-nodes", "2", "--cut-interval", "1s"]].concat();
    let cluster = Cluster::start_engine_alone(&options).await;
    let tables = format!(
        "CREATE TABLE fact AS {0}; CREATE TABLE parted (LIKE fact) PARTITION BY RANGE (id);
         CREATE TABLE old PARTITION OF parted FOR VALUES FROM (0) TO (40000);
         CREATE TABLE new PARTITION OF parted DEFAULT; INSERT INTO parted {0};
         CREATE TABLE d AS SELECT n % 2500 k, n % 5 w, 'name ' || n % 7 AS name FROM generate_series(1, 2600) n; ANALYZE",
        rows(1, 80_000)
    );
    cluster.psql(&tables).await;
    cluster.checkpoint().await;
    let (alone, holding) = (cluster.connect_olap().await, cluster.connect_olap().await);
    let together = scattering(&cluster.url_of("query-2"), "fact", 2).await;
    for reader in [&alone, &holding] {
        answer(reader, "SET tidemark.max_wait = '2min'").await;
    }
    let (random, grammar) =
        (&mut StdRng::seed_from_u64(seed), Grammar::new(include_str!("totals.txt")));
    let drawn = Vec::from_iter((0..3).map(|_| grammar.draw("query", 9, random)));
    let queries = Vec::from_iter(QUERIES.into_iter().chain(drawn.iter().map(String::as_str)));
    let mut events = events();
    events.shuffle(random);

    let (mut held, mut from_kept) = (None::<(String, Vec<String>)>, [0; QUERIES.len()]);
    for event in &events {
        let (changes, is_writing) =
            (Vec::from_iter((0..8).map(|_| change(random))), Cell::new(true));
        let write = async {
            for change in &changes {
                cluster.psql(change).await;
            }
            is_writing.set(false);
        };
        let read = async {
            while is_writing.get() {
                let sql = spanned(queries[random.random_range(0..queries.len())], random);
                assert_equals_scan([&alone, &together][random.random_range(0..2)], &sql).await;
            }
        };
        tokio::join!(write, read);

        for is_after in [false, true] {
            if is_after {
                cause(event, &cluster, random).await;
            }
            let oracle = cluster.connect().await;
            for query in &queries {
                let sql = spanned(query, random);
                let all = tokio::join!(
                    sorted(&oracle, &sql),
                    sorted(&alone, &sql),
                    sorted(&together, &sql)
                );
                let when = format!("seed {seed}, {event:?} is over: {is_after}");
                assert!(all.0.is_ok() && all.0 == all.1 && all.0 == all.2, "{when}: {sql}");
            }
        }
        if let Some((sql, expected)) = held.take() {
            assert!(sorted(&holding, &sql).await == Ok(expected), "seed {seed}, held: {sql}");
            answer(&holding, "COMMIT").await;
        }
        for (query, count) in QUERIES.iter().zip(&mut from_kept) {
            *count +=
                usize::from(counted(&alone, &spanned(query, random), "totals_moved").await > 0.0);
        }
        let sql = spanned(queries[random.random_range(0..QUERIES.len())], random);
        answer(&holding, ONE_POSITION).await;
        held = Some((sql.clone(), sorted(&holding, &sql).await.unwrap()));
    }

    assert!(from_kept.iter().all(|it| *it >= 3), "few came from totals: {from_kept:?}");
    for node in ["query-1", "query-2"] {
        assert!(metric(&cluster, node, "totals", "moved").await >= events.len() as f64);
        // A statement that finds a total wrong scans, and so hides that.
        assert_eq!(
            metric(&cluster, node, "totals_rechecks", "different").await,
            0.0,
            "seed {seed}"
        );
    }
}

#[tokio::test]
async fn a_table_is_scanned_once_for_a_total_which_is_advanced_and_rechecked_unasked() {
    let cluster = Cluster::start_engine_alone(&SHORT_STEPS).await;
    cluster.psql(&format!("CREATE TABLE t AS {}", rows(1, 200_000))).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&reader, "SET tidemark.max_wait = '2min'").await;
    let is_in_files = async || answer(&reader, "EXPLAIN TABLE t").await.contains("tail_rows=0");
    wait_until("the node to have the cut", is_in_files).await;
    let count = async |name, outcome| metric(&cluster, "query-1", name, outcome).await;
    let sql = "SELECT length(s), count(*), sum(n) FROM t GROUP BY 1";
    let assert_moved = async |after: &str| {
        assert_eq!(sorted(&reader, sql).await, sorted(&oracle, sql).await, "{after}");
        assert_eq!(count("totals", "scanned").await, 1.0, "{after}");
        assert_eq!(counted(&reader, sql, "totals_moved").await, 1.0, "{after}");
    };
    answer(&reader, sql).await;
    assert_moved("the second time").await;

    for change in [
        "UPDATE t SET n = 1 WHERE id % 20000 = 0".to_owned(),
        format!("UPDATE t SET s = {LONG_TEXT} WHERE id % 20000 = 1"),
        "UPDATE t SET n = 2 WHERE id % 20000 = 1".to_owned(),
        format!("INSERT INTO t {}", rows(300_000, 20_000)),
        "DELETE FROM t WHERE id % 40 = 7".to_owned(),
    ] {
        answer(&oracle, &change).await;
        assert_moved(&change).await;
    }

    answer(&oracle, "BEGIN; UPDATE t SET n = 3 WHERE id < 9000").await;
    let is_foreseen = async || crate::query_metric(&cluster, "foreseen_rows").await > 0.0;
    wait_until("the transaction to be foreseen", is_foreseen).await;
    answer(&oracle, "COMMIT").await;
    assert_moved("a foreseen transaction").await;

    let advanced = count("totals", "advanced").await;
    answer(&oracle, "UPDATE t SET n = 4 WHERE id % 20000 = 2").await;
    let has_advanced = async || count("totals", "advanced").await > advanced;
    wait_until("the total to advance", has_advanced).await;
    let is_forgotten = async || crate::query_metric(&cluster, "history_bytes").await < 20e3;
    wait_until("the changes to be forgotten", is_forgotten).await;
    assert_moved("a pause").await;

    wait_until("a recheck", async || count("totals_rechecks", "equal").await > 0.0).await;
    assert_eq!(count("totals_rechecks", "different").await, 0.0);
}

/// The row is in neither answer, but a total passes it on the way from one to the other.
#[tokio::test]
async fn a_row_that_came_and_went_fails_no_statement() {
    let (_cluster, oracle, reader) = crate::totals::cluster_with_facts().await;
    let sql = "SELECT sum(100 / g) FROM t";
    let expected = answer(&oracle, sql).await;
    for change in
        ["SELECT", "SELECT", "INSERT INTO t (id, g) VALUES (0, 0)", "DELETE FROM t WHERE id = 0"]
    {
        answer(&oracle, change).await;
        answer(&reader, if change == "SELECT" { sql } else { "SELECT min(g) FROM t" }).await;
    }
    assert_eq!(answer(&reader, sql).await, expected);
    answer(&oracle, "INSERT INTO t (id, g) VALUES (0, 0)").await;
    assert_eq!(sorted(&reader, sql).await, Err("22012".into()));
}
