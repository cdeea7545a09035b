//! Large transactions are made ready while they run, and every position stays exact around them.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::{answer, attempt, query_metric};

/// Two rows fill a page, so a few thousand make a transaction large.
const TABLE: &str = "(id integer, n integer, pad text, far text) WITH (fillfactor = 10)";

fn insert(table: &str, first: u32, rows: u32) -> String {
    format!(
        "INSERT INTO {table} (id, n, pad) SELECT id, 0, repeat('x', 300) || id
         FROM generate_series({first}, {first} + {rows} - 1) id"
    )
}

fn digest(table: &str) -> String {
    format!(
        "SELECT count(*), sum(length(t::text)), sum(id::bigint * (n + 1)), sum(length(far)) FROM {table} t"
    )
}

async fn assert_exact(reader: &Client, observer: &Client, story: &str) {
    let sql = digest("t");
    assert_eq!(answer(reader, &sql).await, answer(observer, &sql).await, "after {story}");
}

#[tokio::test]
async fn a_large_commit_has_few_pages_read_again() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let (large, small, reader) =
        (cluster.connect().await, cluster.connect().await, cluster.connect_olap().await);
    answer(&small, &format!("CREATE TABLE t {TABLE}; {}", insert("t", 0, 10_000))).await;
    answer(&small, "ALTER TABLE t SET (autovacuum_enabled = off)").await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    answer(&large, &format!("BEGIN; UPDATE t SET n = 1; {}", insert("t", 10_000, 10_000))).await;
    answer(&small, &insert("t", 50_000, 1)).await;
    let is_ready = async || query_metric(&cluster, "foreseen_rows").await == 20_000.0;
    wait_until("its rows to be ready", is_ready).await;
    assert_exact(&reader, &small, "the changes").await;

    let compared =
        async || cluster.metric("pageserver-1", "tidemark_pageserver_compared_pages_total").await;
    let before = compared().await;
    answer(&large, "COMMIT").await;
    assert_eq!(answer(&reader, "SELECT count(*), sum(n) FROM t").await, "20001|10000");
    assert!(compared().await - before < 100.0);
    assert_exact(&reader, &small, "the commit").await;
}

#[tokio::test]
async fn whatever_large_transactions_do_each_position_is_exact() {
    let options = ["--cut-interval", "300ms", "--tail-memory", "2MB", "--shards", "2"];
    let cluster = Cluster::start_with(&options).await;
    let (small, reader) = (cluster.connect().await, cluster.connect_olap().await);
    let writers = [cluster.connect().await, cluster.connect().await];
    let seed =
        std::env::var("TIDEMARK_SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
    let rounds = std::env::var("TIDEMARK_SCALE").map_or(1, |it| it.parse().unwrap()) * 6;
    let (mut random, mut story) = (StdRng::seed_from_u64(seed), format!("TIDEMARK_SEED={seed}"));
    answer(&small, &format!("CREATE TABLE t {TABLE}")).await;

    for round in 0..rounds {
        // Each writer keeps to its own ids, so none waits for another.
        let fill = [0, 1, 2].map(|writer| insert("t", writer * 100_000, 3000)).join(";");
        answer(&small, &format!("TRUNCATE t; {fill}")).await;
        let count = random.random_range(1..=writers.len());
        for writer in &writers[..count] {
            answer(writer, "BEGIN; SAVEPOINT s; RELEASE s").await;
        }
        let (mut savepoints, mut next_id) = ([0; 2], 10_000);
        for _ in 0..8 {
            let (index, divisor) =
                (random.random_range(0..count), [1, 1, 2, 50].choose(&mut random).unwrap());
            let own = format!("id / 100000 = {index} AND id % {divisor} = 0");
            next_id += 3000;
            let statement = match random.random_range(0..12) {
                0..3 => insert("t", index as u32 * 100_000 + next_id, 3000),
                3..6 => format!("UPDATE t SET n = n + 1 WHERE {own}"),
                6 => format!("DELETE FROM t WHERE {own} AND n % 2 = 1"),
                7 => format!(
                    "UPDATE t SET far = (SELECT string_agg(md5(id::text || g), '') FROM generate_series(1, 200) g)
                     WHERE {own} AND id % 400 = 0"
                ),
                8 if savepoints[index] > 0 => "ROLLBACK TO s".into(),
                9 if count == 1 && round % 3 == 2 => format!(
                    "ALTER TABLE t ADD COLUMN c{round}_{next_id} integer DEFAULT 5; UPDATE t SET c{round}_{next_id} = id"
                ),
                _ => {
                    savepoints[index] += 1;
                    format!("SAVEPOINT s; UPDATE t SET n = n + 3 WHERE {own}")
                }
            };
            story += &format!(";\n{index}: {statement}");
            answer(&writers[index], &statement).await;
            if statement.starts_with("ALTER") {
                // Its lock keeps everyone else from the row store.
                answer(&small, "SELECT pg_current_xact_id()").await;
                answer(&reader, &digest("t")).await;
                break;
            }
            let beside = format!(
                "UPDATE t SET n = n + 1 WHERE id / 100000 = 2 AND id % 97 = {}; {}",
                random.random_range(0..97),
                insert("t", 200_000 + next_id, 3)
            );
            answer(&small, &beside).await;
            if random.random_bool(0.2) {
                answer(&small, "VACUUM t").await;
            }
            if random.random_bool(0.8) {
                assert_exact(&reader, &small, &story).await;
            }
        }
        for writer in &writers[..count] {
            let end = *["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"].choose(&mut random).unwrap();
            story += &format!(";\n{end}");
            answer(writer, end).await;
            if random.random_bool(0.5) {
                assert_exact(&reader, &small, &story).await;
            }
        }
        assert_exact(&reader, &small, &story).await;
        cluster.checkpoint().await;
        answer(&small, "UPDATE t SET n = n + 1 WHERE id % 31 = 0").await;
        assert_exact(&reader, &small, &story).await;
        story.truncate(story.find(';').unwrap());
    }
    cluster.compact().await;
    cluster.assert_no_image_was_refused();
    cluster.verify().await;
}

#[tokio::test]
async fn what_was_foreseen_gives_way_to_what_the_transaction_does_later() {
    let cluster = Cluster::start().await;
    let (large, small) = (cluster.connect().await, cluster.connect().await);
    let reader = cluster.connect_olap().await;
    answer(&small, &format!("CREATE TABLE t {TABLE}")).await;
    for (change, rows) in [
        ("SAVEPOINT s; DELETE FROM t WHERE id % 1000 = 0".to_owned(), 3000.0),
        (
            format!(
                "ALTER TABLE t ADD COLUMN added integer; {}; UPDATE t SET added = id",
                insert("t", 0, 1)
            ),
            3001.0,
        ),
    ] {
        answer(&small, "TRUNCATE t").await;
        answer(&large, &format!("BEGIN; {}; {change}", insert("t", 0, 3000))).await;
        answer(&small, "SELECT pg_current_xact_id()").await;
        let is_ready = async || query_metric(&cluster, "foreseen_rows").await == rows;
        wait_until("its rows to be ready", is_ready).await;
        answer(&large, "COMMIT").await;
        assert_exact(&reader, &small, &change).await;
    }
}

#[tokio::test]
async fn many_subtransactions_take_few_entries() {
    let cluster = Cluster::start().await;
    let (job, small, reader) =
        (cluster.connect().await, cluster.connect().await, cluster.connect_olap().await);
    answer(&small, &format!("CREATE TABLE t {TABLE}; ALTER TABLE t RESET (fillfactor)")).await;
    let rows = "DO $$ BEGIN FOR n IN 1..100000 LOOP
        BEGIN INSERT INTO t VALUES (n, 0); PERFORM 1 / (n % 7); EXCEPTION WHEN others THEN END; END LOOP; END $$";
    // The first id of each merged range is then not the only one whose commit counts.
    let (early, late) = (cluster.connect().await, cluster.connect().await);
    answer(&early, &format!("BEGIN; {}", insert("t", 0, 1))).await;
    answer(&late, &format!("BEGIN; {}", insert("t", 0, 1))).await;
    answer(&job, &format!("BEGIN; {rows}")).await;
    answer(&small, &insert("t", 0, 1)).await;
    assert_exact(&reader, &small, "the job").await;
    answer(&late, "COMMIT").await;
    assert_exact(&reader, &small, "a commit beside the job").await;
    answer(&early, "ROLLBACK").await;
    answer(&small, &insert("t", 0, 1)).await;
    assert_exact(&reader, &small, "the job").await;

    let request =
        feed::Request::new(Default::default(), feed::ReadAt::at_least(cluster.position().await));
    let mut diff = feed::FeedClient::new(&cluster.config()).diff(request).await.unwrap();
    while diff.next().await.unwrap().is_some() {}
    assert!((1..=1024).contains(&diff.into_cursor().unsettled_count()));
    cluster.checkpoint().await;

    answer(&job, "COMMIT").await;
    assert_exact(&reader, &small, "its commit").await;
    cluster.compact().await;
    cluster.assert_no_image_was_refused();
    assert_exact(&reader, &small, "a cut").await;
}

#[tokio::test]
async fn foreseen_rows_give_way_to_committed_ones() {
    let options = ["--tail-memory", "1MB", "--set", "max_prepared_transactions=2"];
    let cluster = Cluster::start_with(&options).await;
    let mut config = cluster.config();
    config.query.spill_bytes = 32 << 20;
    std::fs::write(cluster.dir().join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    cluster.stop_node("query-1").await;
    cluster.start_node("query-1").await;
    let create = |name| format!("CREATE TABLE {name} (id integer, n integer, pad text, far text)");
    cluster.psql(&["t", "lost", "other"].map(create).join(";")).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    cluster.psql("SELECT pg_current_xact_id()").await;
    cluster.held_transcoder().await;

    // Behind a prepared transaction, the log does not say that a later one was lost.
    cluster.psql(&format!("BEGIN; {}; PREPARE TRANSACTION 'p'", insert("t", 0, 25_000))).await;
    let lost = cluster.connect().await;
    answer(&lost, &format!("BEGIN; {}", insert("lost", 0, 25_000))).await;
    cluster.psql("SELECT pg_current_xact_id()").await;
    let is_ready = async || query_metric(&cluster, "foreseen_rows").await == 50_000.0;
    wait_until("their rows to be ready", is_ready).await;
    cluster.failover().await;

    let (writer, reader) = (cluster.connect().await, cluster.connect_olap().await);
    answer(&writer, &format!("BEGIN; TRUNCATE other; {}; COMMIT", insert("other", 0, 50_000)))
        .await;
    let count = "SELECT count(*) FROM other";
    let is_read = async || attempt(&reader, count).await.is_ok_and(|it| it == "50000");
    wait_until("room for the committed rows", is_read).await;

    answer(&writer, "DROP TABLE other").await;
    answer(&writer, "COMMIT PREPARED 'p'").await;
    let has_room = async || attempt(&reader, "SELECT count(*) FROM t").await.is_ok();
    wait_until("room for the prepared rows", has_room).await;
    assert_exact(&reader, &writer, "a commit that was foreseen no more").await;
    cluster.release_transcoder();
    cluster.checkpoint().await;
    assert_exact(&reader, &writer, "a cut").await;
}

#[tokio::test]
async fn rows_that_cannot_be_foreseen_raise_no_alarm() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let (large, small, reader) =
        (cluster.connect().await, cluster.connect().await, cluster.connect_olap().await);
    answer(&small, &format!("CREATE TABLE t {TABLE}")).await;
    assert_exact(&reader, &small, "its creation").await;
    // The subtransaction's row points to chunks that its parent wrote.
    let far = "INSERT INTO t SELECT -1, 0, '', string_agg(md5(n::text), '') FROM generate_series(1, 500) n";
    let change = format!("UPDATE t SET n = 1; {}", insert("t", 0, 3000));
    answer(&large, &format!("BEGIN; {far}; SAVEPOINT s; {change}")).await;
    for _ in 0..5 {
        answer(&small, "SELECT pg_current_xact_id()").await;
        assert_exact(&reader, &small, "the changes").await;
    }
    answer(&large, "COMMIT").await;
    assert_exact(&reader, &small, "the commit").await;
    assert!(!cluster.log("pageserver-1").contains("cannot be read"));
}

#[tokio::test]
async fn a_table_that_is_behind_is_foreseen_to_the_end_with_no_more_log() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    cluster.psql(&format!("CREATE TABLE t {TABLE}")).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    cluster.stop_node("query-1").await;
    let large = cluster.connect().await;
    answer(&large, &format!("BEGIN; {}", insert("t", 0, 30_000))).await;
    cluster.psql("SELECT pg_current_xact_id()").await;
    cluster.start_node("query-1").await;
    let is_ready = async || query_metric(&cluster, "foreseen_rows").await == 30_000.0;
    wait_until("its rows to be ready", is_ready).await;
    answer(&large, "COMMIT").await;
    assert_exact(&cluster.connect_olap().await, &large, "the commit").await;
}
