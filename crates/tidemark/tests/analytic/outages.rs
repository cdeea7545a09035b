//! When something is down or behind, `latest` answers from the tail or fails in time. It is never stale.

use std::time::{Duration, Instant};

use testkit::{Cluster, wait_until};
use tokio_postgres::Client;

use crate::{ONE_POSITION, SLOW_STORE, answer, attempt, position, query_metric};

const TOTALS: &str = "SELECT count(*), sum(id), sum(n), sum(length(note)), max(note) FROM t";

async fn cluster_with_table(options: &[&str]) -> (Cluster, Client) {
    let cluster = Cluster::start_with(&[&SLOW_STORE, options].concat()).await;
    let writer = cluster.connect().await;
    answer(
        &writer,
        "CREATE TABLE t (id integer, n integer, note text); INSERT INTO t VALUES (0, 0, '')",
    )
    .await;
    (cluster, writer)
}

/// Gives the message. The bound only tells a timeout that works from one that does not.
async fn fails_in_time(reader: &Client) -> String {
    answer(reader, "SET tidemark.max_wait = '1s'").await;
    let began = Instant::now();
    let (code, message) = attempt(reader, TOTALS).await.unwrap_err();
    assert_eq!(code, "57P03", "{message}");
    assert!((Duration::from_secs(1)..Duration::from_secs(5)).contains(&began.elapsed()));
    message
}

#[tokio::test]
async fn latest_answers_from_the_tail_while_no_file_is_written() {
    let (cluster, writer) = cluster_with_table(&["--tail-memory", "2MB"]).await;
    answer(&writer, "INSERT INTO t SELECT id, 0, md5(id::text) FROM generate_series(1, 50000) id")
        .await;
    cluster.wait_for_cut(cluster.position().await).await;
    let reader = cluster.connect_olap().await;
    let held = cluster.connect_olap().await;

    // Only a query node that has fetched the cut can do without the store.
    cluster.hold_transcoder();
    answer(&writer, "UPDATE t SET n = 1 WHERE id = 0").await;
    cluster.held_transcoder().await;
    let published = cluster.status().await.columnar_lsn;
    wait_until("the cut", async || cluster.status_of("query-1").await.columnar == published).await;
    answer(&reader, TOTALS).await;
    cluster.tidemark(&["store-faults", "--stall"]).await;

    let mut held_totals = None;
    for round in 1..=10 {
        let changes = format!(
            "INSERT INTO t SELECT id, 0, md5(id::text) FROM generate_series({round} * 100000, {round} * 100000 + 30000) id;
             UPDATE t SET n = n + 1 WHERE id % 20 = {round};
             DELETE FROM t WHERE id % 101 = {round}"
        );
        answer(&writer, &changes).await;
        assert_eq!(answer(&reader, TOTALS).await, answer(&writer, TOTALS).await);
        if round == 5 {
            held_totals = Some(answer(&held, &format!("{ONE_POSITION}; {TOTALS}")).await);
        }
    }
    assert_eq!(cluster.status().await.columnar_lsn, published);
    assert!(query_metric(&cluster, "tail_rows").await > 0.0);
    assert!(query_metric(&cluster, "tail_disk_bytes").await > 10e6);
    assert!(query_metric(&cluster, "tail_memory_bytes").await < 3e6);

    // A cut takes the tail away, but not from a transaction that reads it.
    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.release_transcoder();
    wait_until("an empty tail", async || query_metric(&cluster, "tail_rows").await == 0.0).await;
    assert_eq!(answer(&reader, TOTALS).await, answer(&writer, TOTALS).await);
    assert_eq!(Some(answer(&held, &format!("{TOTALS}; COMMIT")).await), held_totals);
    wait_until("its files to go", async || query_metric(&cluster, "tail_disk_bytes").await == 0.0)
        .await;
}

#[tokio::test]
async fn without_a_quorum_latest_fails_in_time_and_available_answers() {
    let (cluster, writer) = cluster_with_table(&[]).await;
    let (reader, totals) = (cluster.connect_olap().await, answer(&writer, TOTALS).await);
    let before = position(&reader, "SELECT tidemark_position()").await;
    cluster.kill("safekeeper-1").await;
    cluster.pause("safekeeper-2").await;

    let message = fails_in_time(&reader).await;
    assert!(message.contains("majority") && message.contains(" s behind"), "{message}");
    let newcomer = cluster.connect_olap().await;
    answer(&newcomer, "SET tidemark.read_at = 'available'").await;
    assert_eq!(answer(&newcomer, TOTALS).await, totals);
    assert!(position(&newcomer, "SHOW tidemark.last_position").await >= before);
    wait_until("a complaint", async || cluster.status_of("query-1").await.problem.is_some()).await;

    // A member that has lost its disk does not make a majority.
    cluster.wipe("safekeeper-1").await;
    cluster.start_node("safekeeper-1").await;
    fails_in_time(&reader).await;

    cluster.resume("safekeeper-2").await;
    assert_eq!(cluster.olap(TOTALS).await, totals);
}

#[tokio::test]
async fn without_a_feed_latest_says_how_far_behind_it_is() {
    let (cluster, writer) = cluster_with_table(&[]).await;
    let reader = cluster.connect_olap().await;
    // The primary can write on only with pages that it has.
    let insert = "INSERT INTO t VALUES (1, 1, 'x')";
    answer(&writer, insert).await;
    answer(&writer, "SELECT pg_current_wal_lsn()").await;
    let before = answer(&reader, TOTALS).await;
    cluster.pause("pageserver-1").await;
    cluster.pause("pageserver-2").await;
    answer(&writer, insert).await;
    let committed = position(&writer, "SELECT pg_current_wal_lsn()").await;

    let message = fails_in_time(&reader).await;
    assert!(message.contains("bytes of log behind"), "{message}");
    answer(&reader, "SET tidemark.read_at = 'available'").await;
    assert_eq!(answer(&reader, TOTALS).await, before);
    assert!(position(&reader, "SELECT tidemark_position()").await < committed);

    cluster.resume("pageserver-2").await;
    assert_eq!(cluster.olap(TOTALS).await, "3|2|2|2|x");
}

#[tokio::test]
async fn a_node_that_comes_back_catches_up_before_it_answers() {
    let (cluster, writer) = cluster_with_table(&["--query-nodes", "2"]).await;
    let insert = "INSERT INTO t SELECT id, 1, '' FROM generate_series(1, 1000) id";
    answer(&writer, insert).await;
    cluster.wait_for_cut(cluster.position().await).await;
    let first_answer = async || {
        let reader = async || testkit::try_connect(&cluster.olap_url()).await.ok();
        let reader = testkit::wait_for("a session", reader).await;
        let answered = async || match attempt(&reader, TOTALS).await {
            Err((code, _)) if code == "57P03" => None,
            outcome => Some(outcome.unwrap()),
        };
        testkit::wait_for("an answer", answered).await
    };

    cluster.pause("query-1").await;
    answer(&writer, insert).await;
    cluster.resume("query-1").await;
    assert_eq!(first_answer().await, answer(&writer, TOTALS).await);

    for is_wiped in [false, true] {
        cluster.kill("query-1").await;
        if is_wiped {
            cluster.wipe("query-1").await;
        }
        answer(&writer, insert).await;
        assert_eq!(cluster.status().await.olap_url, Some(cluster.url_of("query-2")));
        cluster.start_node("query-1").await;
        assert_eq!(first_answer().await, answer(&writer, TOTALS).await);
    }
}
