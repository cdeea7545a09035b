//! A serializable report beside serializable writers: PostgreSQL's example of receipts in batches.
//! Once a report has seen a batch closed, that batch's total must be final.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use testkit::Cluster;
use tokio_postgres::Client;

use crate::{answer, attempt, position, refusal};

const TABLES: &str = "CREATE TABLE control AS SELECT 1 AS batch;
    CREATE TABLE receipt AS SELECT 1 AS batch, 10 AS amount";
const SERIALIZABLE: &str = "SET default_transaction_isolation = serializable";
const RECEIVE: &str = "BEGIN; INSERT INTO receipt SELECT batch, 90 FROM control";
const CLOSE: &str = "UPDATE control SET batch = batch + 1";
/// The last closed batch, and its total.
const REPORT: &str = "SELECT batch - 1, (SELECT coalesce(sum(amount), 0) FROM receipt
    WHERE batch = control.batch - 1) FROM control";

async fn serializable(client: impl Future<Output = Client>) -> Client {
    let client = client.await;
    answer(&client, SERIALIZABLE).await;
    client
}

async fn report(reader: &Client, at: impl std::fmt::Display) -> Result<String, String> {
    let sql = format!("SET tidemark.max_wait = '60s'; SET tidemark.read_at = '{at}'; {REPORT}");
    attempt(reader, &sql).await.map_err(|(code, _)| code)
}

async fn assert_no_report_yet(reader: &Client) {
    let at_latest = "SET tidemark.read_at = latest; SET tidemark.max_wait = '300ms'";
    answer(reader, at_latest).await;
    // A busy machine may not even reach the latest position in that time.
    let code = async || Some(refusal(reader, REPORT).await).filter(|code| code != "57P03");
    assert_eq!(testkit::wait_for("a refusal", code).await, "40001");
}

async fn log_end(client: &Client) -> base::Lsn {
    position(client, "SELECT pg_current_wal_lsn()").await
}

#[tokio::test]
async fn a_report_waits_for_the_writers_that_could_come_before_it_and_no_others() {
    one_writer_at_a_time(Cluster::start_with(&["--postgres", "15"]).await).await;
}

#[tokio::test]
async fn a_report_waits_alike_on_postgresql_18() {
    one_writer_at_a_time(Cluster::start_with(&["--postgres", "18"]).await).await;
}

async fn one_writer_at_a_time(cluster: Cluster) {
    let teller = serializable(cluster.connect()).await;
    let manager = serializable(cluster.connect()).await;
    let reader = serializable(cluster.connect_olap()).await;
    answer(&manager, TABLES).await;

    answer(&teller, RECEIVE).await;
    assert_eq!(report(&reader, "latest").await.unwrap(), "0|0");
    let before_closing = answer(&manager, "SELECT now()").await;
    answer(&manager, CLOSE).await;
    let spoiled = log_end(&manager).await;
    assert_no_report_yet(&reader).await;
    cluster.psql("ALTER DATABASE postgres SET default_transaction_isolation = serializable").await;
    cluster.tidemark(&["verify"]).await;
    let (waited, _) = tokio::join!(report(&reader, "latest"), answer(&teller, "COMMIT"));
    assert_eq!(waited.unwrap(), "1|100");
    assert_eq!(report(&reader, spoiled).await.unwrap_err(), "40001");
    assert_eq!(report(&reader, before_closing).await.unwrap(), "0|0");

    let without_conflict = ("BEGIN; INSERT INTO receipt VALUES (-1, 0)", "COMMIT", "2|0");
    for (begin, end, expected) in [without_conflict, (RECEIVE, "ROLLBACK", "3|0")] {
        answer(&teller, begin).await;
        answer(&manager, CLOSE).await;
        let spanned = log_end(&manager).await;
        answer(&teller, end).await;
        assert_eq!(report(&reader, spanned).await.unwrap(), expected);
    }

    // A writer that begins late, with the snapshot of one that has ended.
    let exporter = serializable(cluster.connect()).await;
    let snapshot = answer(&exporter, "BEGIN; SELECT pg_export_snapshot()").await;
    answer(&manager, CLOSE).await;
    answer(&teller, &format!("BEGIN; SET TRANSACTION SNAPSHOT '{snapshot}'")).await;
    answer(&exporter, "COMMIT; BEGIN READ ONLY; TABLE control").await;
    assert_no_report_yet(&reader).await;
    answer(&teller, &format!("{RECEIVE}; COMMIT")).await;
    assert_eq!(report(&reader, "latest").await.unwrap(), "4|90");

    // With no writer left, nobody needs to be asked.
    for pageserver in cluster.status().await.nodes.iter().filter(|it| it.name.starts_with("page")) {
        cluster.pause(&pageserver.name).await;
    }
    assert_eq!(report(&reader, "available").await.unwrap(), "4|90");
}

#[tokio::test]
async fn a_failover_ends_the_wait_for_an_open_writer_but_not_for_a_prepared_one() {
    let cluster = Cluster::start().await;
    let reader = serializable(cluster.connect_olap()).await;
    cluster.psql(TABLES).await;
    let teller = serializable(cluster.connect()).await;
    answer(&teller, &format!("{RECEIVE}; PREPARE TRANSACTION 'receipt'")).await;
    answer(&teller, CLOSE).await;
    cluster.failover().await;
    cluster.psql("CREATE TABLE another ()").await;
    assert_no_report_yet(&reader).await;
    cluster.psql("COMMIT PREPARED 'receipt'").await;
    assert_eq!(report(&reader, "latest").await.unwrap(), "1|100");

    let teller = serializable(cluster.connect()).await;
    answer(&teller, RECEIVE).await;
    answer(&serializable(cluster.connect()).await, CLOSE).await;
    cluster.checkpoint().await;
    for pageserver in cluster.status().await.nodes.iter().filter(|it| it.name.starts_with("page")) {
        cluster.kill(&pageserver.name).await;
        cluster.start_node(&pageserver.name).await;
    }
    cluster.psql("DROP TABLE another").await;
    assert_no_report_yet(&reader).await;
    cluster.failover().await;
    assert_eq!(report(&reader, "latest").await.unwrap(), "2|0");
}

#[tokio::test]
async fn reports_get_through_while_writers_overlap_and_all_are_final() {
    let cluster = Cluster::start().await;
    cluster.psql(TABLES).await;
    let is_over = AtomicBool::new(false);
    let repeat = async |sql: String| {
        let writer = serializable(cluster.connect()).await;
        while !is_over.load(Relaxed) {
            if let Err((code, _)) = attempt(&writer, &sql).await {
                assert_eq!(code, "40001");
                answer(&writer, "ROLLBACK").await;
            }
        }
    };
    let receive = format!("{RECEIVE}; SELECT pg_sleep(random() / 20); COMMIT");
    let mut writers = vec![receive; 4];
    writers.push(format!("BEGIN READ ONLY; SELECT pg_sleep(0.1); COMMIT; {CLOSE}"));
    let read = async {
        let reader = serializable(cluster.connect_olap()).await;
        let mut reports = std::collections::BTreeSet::new();
        while reports.len() < 20 {
            let seen = report(&reader, "latest").await.unwrap();
            let at = position(&reader, "SHOW tidemark.last_position").await;
            assert_eq!(report(&reader, at).await.unwrap(), seen);
            reports.insert(seen);
        }
        is_over.store(true, Relaxed);
        reports
    };
    let (reports, _) = tokio::join!(read, join_all(writers.into_iter().map(repeat)));
    let auditor = cluster.connect().await;
    for (batch, total) in reports.iter().filter_map(|it| it.split_once('|')) {
        let sum = format!("SELECT coalesce(sum(amount), 0) FROM receipt WHERE batch = {batch}");
        assert_eq!(answer(&auditor, &sum).await, total, "batch {batch}");
    }
}
