//! Kept totals, against the row store while the rows change.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use testkit::Cluster;
use testkit::differential::generate::{Grammar, seeds};
use tokio_postgres::Client;

use crate::access::session_of;
use crate::{answer, attempt, refusal};

/// So many rows with ids from there on. Their times follow their ids.
pub fn rows(from: u32, count: u32) -> String {
    format!(
        "SELECT id, nullif(abs(hashint4(id)) % 3000, 0) k, (1 + id % 4)::smallint g,
                (ARRAY['booked', 'booked', 'cancelled', 'a text that is too long for a view', NULL])[1 + id % 5] s,
                nullif(id % 10, 9) n, hashint4(id) * 4000000000 big,
                nullif(id % 9973 / 100.0, 0)::numeric(12, 2) amount,
                timestamptz '2026-01-01 00:00+00' + id * interval '20 seconds' AS at, nullif(id % 3, 2) = 0 flag
         FROM generate_series({from}, {from} + {count} - 1) id"
    )
}

/// Each is made to both tables.
fn changes() -> Vec<String> {
    let scattered = "UPDATE _ SET s = 'cancelled', n = n + 1, amount = 'NaN' WHERE id % 50021 = 1;
        UPDATE _ SET s = 'cancelled', k = k + 1 WHERE id % 311 = 0; DELETE FROM _ WHERE id % 997 = 0 OR id = 77";
    vec![
        scattered.to_owned(),
        format!("INSERT INTO _ {}; DELETE FROM _ WHERE k = 7 OR id < 30000", rows(700_000, 9000)),
        "UPDATE _ SET amount = NULL WHERE amount = 'NaN' OR k = 8; VACUUM _".to_owned(),
        "DELETE FROM _ WHERE g = 3 AND id > 100000".to_owned(),
    ]
}

/// In order. An error is only its SQLSTATE.
pub async fn sorted(client: &Client, sql: &str) -> Result<Vec<String>, String> {
    let rows = attempt(client, sql).await.map_err(|(code, _)| code)?;
    let mut rows = Vec::from_iter(rows.split('\n').map(str::to_owned));
    rows.sort();
    Ok(rows)
}

/// The sum of a counter of `EXPLAIN ANALYZE`, whose figures are exact below a thousand.
pub async fn counted(client: &Client, sql: &str, counter: &str) -> f64 {
    let plan = answer(client, &format!("EXPLAIN ANALYZE {sql}")).await;
    let figure = |rest: &str| {
        let mut words = rest.split([',', ']']).next().unwrap().split(' ');
        words.next().unwrap().parse::<f64>().unwrap() * words.next().map_or(1.0, |_| 1000.0)
    };
    plan.split(&format!("{counter}=")).skip(1).map(figure).sum()
}

#[tokio::test]
async fn generated_aggregates_stay_exact_under_updates_and_deletes() {
    let cluster = Cluster::start_engine_alone(&[]).await;
    let (fact, parted) = (rows(1, 540_000), rows(1, 100_000));
    let tables = format!(
        "CREATE TABLE fact AS {fact}; CREATE TABLE parted (LIKE fact) PARTITION BY RANGE (id);
         CREATE TABLE old PARTITION OF parted FOR VALUES FROM (0) TO (95000);
         CREATE TABLE new PARTITION OF parted DEFAULT; INSERT INTO parted {parted};
         CREATE TABLE d AS SELECT n % 2500 k, n % 5 w, 'name ' || n % 7 AS name FROM generate_series(1, 2600) n; ANALYZE"
    );
    cluster.psql(&tables).await;
    cluster.checkpoint().await;
    let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&reader, "SET tidemark.max_wait = '2min'").await;
    let grammar = Grammar::new(include_str!("totals.txt"));
    let draw = |seed| grammar.draw("query", 9, &mut StdRng::seed_from_u64(seed));
    let queries = Vec::from_iter(seeds(24).map(draw));
    let (random, mut past, mut from_kept) = (&mut StdRng::seed_from_u64(1), vec![], 0);

    for (round, change) in ["SELECT".to_owned()].into_iter().chain(changes()).enumerate() {
        for table in ["fact", "parted"] {
            cluster.psql(&change.replace(" _", &format!(" {table}"))).await;
        }
        match round {
            2 => cluster.checkpoint().await,
            4 => cluster.compact().await,
            _ => {}
        }
        let position = cluster.position().await;
        for query in &queries {
            let mut time = |days| {
                format!(
                    "timestamptz '2026-01-01' + interval '{} hours'",
                    24 * days + random.random_range(0..240)
                )
            };
            let sql = query.replace("SINCE", &time(3)).replace("UNTIL", &time(90));
            let twice = async { [sorted(&reader, &sql).await, sorted(&reader, &sql).await] };
            let (expected, ours) = tokio::join!(sorted(&oracle, &sql), twice);
            assert!(expected.is_ok(), "{sql}: {expected:?}");
            assert!(ours.iter().all(|it| *it == expected), "round {round}: {sql}");
            from_kept += usize::from(counted(&reader, &sql, "totals_moved").await > 0.0);
            past.extend((round < 2).then_some((position, sql, expected)));
        }
    }
    assert!(from_kept > 2 * queries.len(), "only {from_kept} answers came from kept totals");
    for (position, sql, expected) in past {
        answer(&reader, &format!("SET tidemark.read_at = '{position}'")).await;
        assert!(sorted(&reader, &sql).await == expected, "at {position}: {sql}");
    }
}

pub async fn cluster_with_facts() -> (Cluster, Client, Client) {
    let cluster = Cluster::start_engine_alone(&[]).await;
    cluster.psql(&format!("CREATE TABLE t AS {}", rows(1, 70_000))).await;
    cluster.checkpoint().await;
    let (oracle, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let is_in_files = async || answer(&reader, "EXPLAIN TABLE t").await.contains("tail_rows=0");
    testkit::wait_until("the node to have the cut", is_in_files).await;
    (cluster, oracle, reader)
}

#[tokio::test]
async fn a_repeated_aggregate_reads_only_what_has_changed() {
    let (cluster, oracle, reader) = cluster_with_facts().await;
    cluster.hold_transcoder();
    let since = |minute| {
        format!("SELECT g, sum(amount) FROM t WHERE at > '2026-01-01 00:{minute}+00' GROUP BY 1")
    };
    let totalled = async |minute| counted(&reader, &since(minute), "rows_totalled").await;
    assert_eq!(totalled(0).await, 0.0, "what is asked once is not kept");
    assert!(totalled(0).await > 69_000.0);
    assert_eq!(totalled(0).await, 0.0);
    assert_eq!(totalled(10).await, 30.0);
    testkit::wait_until("a statement to total just the 70 ended and 70 born rows", async || {
        answer(&oracle, "UPDATE t SET amount = 1 WHERE id % 1000 = 0").await;
        let rows = totalled(10).await;
        // The node may have come to these rows first, in either span.
        assert!([0.0, 30.0, 140.0, 170.0].contains(&rows), "{rows}");
        rows == 140.0
    })
    .await;
    assert_eq!(counted(&reader, &since(10), "totals_moved").await, 1.0);
    assert_eq!(sorted(&reader, &since(5)).await, sorted(&oracle, &since(5)).await);

    let is_totalled = async |sql: &str| {
        answer(&reader, &format!("{sql}; {sql}; EXPLAIN {sql}")).await.contains("TotalsExec")
    };
    assert!(!is_totalled("SELECT count(*) FROM t GROUP BY id HAVING count(*) > 1").await);
    answer(&reader, "SET tidemark.keep_totals = off").await;
    assert!(!is_totalled(&since(0)).await);
}

#[tokio::test]
async fn totals_are_shared_only_by_statements_that_would_make_the_same() {
    let (cluster, oracle, reader) = cluster_with_facts().await;
    let by_day = "SELECT at::date, count(*) FROM t GROUP BY 1";
    let as_text = "SELECT date_trunc('day', at)::text, count(*) FROM t GROUP BY 1";
    let by_setting = "SELECT current_setting('my.k' || g % 1), count(*) FROM t GROUP BY 1";
    let of_added = "SELECT g, sum(added), sum(n) FROM t GROUP BY 1";
    let by_label = "SELECT mood::text, count(*) FROM t GROUP BY 1";
    let columns = "CREATE TYPE mood AS ENUM ('sad'); ALTER TABLE t ADD mood mood DEFAULT 'sad', ADD added int DEFAULT 1";
    answer(&oracle, columns).await;
    for (setting, change) in [
        ("SET my.k0 = 'a'", ""),
        ("SET timezone = 'Asia/Kathmandu'", "ALTER TABLE t DROP added, ADD added int DEFAULT 2"),
        ("SET datestyle = 'German'", "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'"),
        ("SET my.k0 = 'b'", "ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME k TO n"),
    ] {
        answer(&oracle, &format!("{setting}; {change}")).await;
        answer(&reader, setting).await;
        for sql in [by_day, as_text, by_setting, of_added, by_label] {
            let expected = sorted(&oracle, sql).await.unwrap();
            for _ in 0..3 {
                assert_eq!(sorted(&reader, sql).await.unwrap(), expected, "{setting}; {sql}");
            }
        }
    }

    cluster.psql("CREATE ROLE ann LOGIN PASSWORD 'x'; GRANT SELECT (g) ON t TO ann").await;
    assert_eq!(refusal(&session_of(&cluster, "ann:x").await, of_added).await, "42501");
}
