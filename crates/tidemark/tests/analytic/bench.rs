//! `tidemark bench` passes when the answers are right, and fails when a row is dropped.

use serde_json::Value;
use testkit::{Cluster, patiently, try_run, wait_until};

const SMALL: &str =
    "bench --bookings 20000 --rate 300 --connections 8 --analysts 4 --query-rate 8 --json --time";

async fn bench(cluster: &Cluster, time_and_more: &str) -> Result<String, String> {
    cluster
        .try_tidemark(&SMALL.split(' ').chain(time_and_more.split(' ')).collect::<Vec<_>>())
        .await
}

#[tokio::test]
async fn the_job_runs_and_a_row_dropped_from_the_columnar_view_fails_it() {
    let cluster = Cluster::start_with(&crate::SLOW_STORE).await;
    let printed = bench(&cluster, "12s").await.unwrap();
    let report: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    let count = |pointer| report.pointer(pointer).and_then(Value::as_u64).unwrap();
    assert_eq!(count("/checks/errors/count"), 0, "{printed}");
    assert!(count("/checks/acknowledged_bookings") > 0 && count("/commit_to_answer/count") > 0);
    assert!(count("/checks/answers_compared") > 4, "no answer was sampled: {printed}");
    assert!(count("/roles/pageserver/memory_mb") > 0);
    assert_eq!(count("/lateness/count"), count("/writes/count") + count("/lookups/count"));
    assert!(report["stolen_cores"].is_f64());

    crate::verify::drop_a_row(&cluster, "postgres", "booking").await;
    bench(&cluster, "1s").await.expect_err("a row is missing");
}

#[tokio::test]
async fn an_acknowledged_booking_that_vanishes_fails_the_job() {
    let cluster = Cluster::start().await;
    bench(&cluster, "0s").await.unwrap();
    // Its sailing is put right, so that the audit and both views agree.
    let vanish = "
        WITH gone AS (DELETE FROM booking WHERE id = 20001 RETURNING sailing_id, teu, status)
        UPDATE sailing SET booked_teu = booked_teu - CASE status WHEN 'booked' THEN teu ELSE 0 END
        FROM gone WHERE id = sailing_id RETURNING id";
    let meddling = wait_until("a new booking", async || !cluster.psql(vanish).await.is_empty());
    let (outcome, ()) = tokio::join!(bench(&cluster, "10s"), meddling);
    let complaint = outcome.expect_err("a booking is missing");
    assert!(complaint.contains("1 acknowledged bookings are missing"), "{complaint}");
}

#[tokio::test]
async fn a_change_of_price_that_is_lost_fails_the_job() {
    let cluster = Cluster::start().await;
    bench(&cluster, "0s").await.unwrap();
    let lose = "CREATE TRIGGER lose BEFORE UPDATE ON price FOR EACH ROW EXECUTE FUNCTION lose()";
    let nothing =
        "CREATE FUNCTION lose() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN OLD; END'";
    cluster.psql(&format!("{nothing}; {lose}")).await;
    let complaint = bench(&cluster, "3s --only reprice").await.expect_err("no price has changed");
    assert!(complaint.contains("prices have changed 0 times"), "{complaint}");
}

#[tokio::test]
async fn a_job_whose_every_comparison_ends_in_an_error_fails() {
    let cluster = Cluster::start().await;
    let mut job = cluster.command(&Vec::from_iter(SMALL.split(' ').chain(["5s"])));
    // So it can start no row store.
    job.env("TIDEMARK_PG_BIN", cluster.dir());
    let complaint = patiently("bench", try_run(&mut job)).await.expect_err("nothing was checked");
    assert!(complaint.contains("no answer could be checked"), "{complaint}");
}

#[tokio::test]
async fn a_part_of_the_mix_says_so_and_a_wrong_answer_ends_a_search() {
    let cluster = Cluster::start().await;
    let additions = "SELECT (SELECT count(*) FROM pg_constraint WHERE contype = 'f'),
        (SELECT count(*) FROM pg_index WHERE indpred IS NOT NULL), count(DISTINCT xmin::text) FROM kestrel_statement";
    let printed = bench(&cluster, "2s --real-schema").await.unwrap();
    assert!(
        printed.contains("\"real_schema\":true") && printed.contains("not Kestrel's job"),
        "{printed}"
    );
    assert_eq!(cluster.psql(additions).await, "2|1|100");

    let printed = bench(&cluster, "2s --only lookup").await.unwrap();
    assert_eq!(cluster.psql(additions).await, "0|0|100");
    let report: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    assert!(report["writes"]["count"] == 0 && report["lookups"]["count"] != 0, "{printed}");
    assert!(report["only"][0] == "lookup" && printed.contains("not Kestrel's job"), "{printed}");

    cluster.psql("DELETE FROM booking WHERE id = 5").await;
    let complaint = bench(&cluster, "2s --search").await.expect_err("the audit fails");
    assert_eq!(complaint.matches(" a second for ").count(), 1, "the search went on: {complaint}");

    // Somebody else's table that cannot be published does not end it before that.
    let row = crate::isolation::UNREADABLE_ROW;
    cluster.psql(&format!("CREATE TABLE bad (amount numeric(5, 2)); INSERT INTO bad {row}")).await;
    let complaint = bench(&cluster, "2s --search").await.expect_err("the audit fails");
    let is_note = |line: &str| line.contains("Note: ") && line.contains("postgres.public.bad");
    let last = complaint.trim_end().lines().last().unwrap();
    assert!(complaint.lines().any(is_note) && !last.contains("public.bad"), "{complaint}");
}

#[tokio::test]
async fn a_load_outlasts_a_failover_and_an_interruption_and_is_frozen() {
    let cluster = Cluster::start_with(&["--primary-cache", "16MB"]).await;
    let load = ["bench", "--load-only", "--bookings", "600000"];
    let connection = cluster.connect().await;
    // A load waits at its last step for as long as this session lasts.
    let stall = "BEGIN; LOCK booking IN ACCESS SHARE MODE";
    let mut first = cluster.command(&load).kill_on_drop(true).spawn().unwrap();
    let has_begun = async || cluster.psql("SELECT to_regclass('booking') IS NOT NULL").await == "t";
    wait_until("the load has begun", has_begun).await;
    connection.batch_execute(stall).await.unwrap();
    let has_slices = async || cluster.psql("SELECT count(*) > 2 FROM kestrel_load").await == "t";
    wait_until("some slices are in", has_slices).await;
    first.kill().await.unwrap();

    let other_size = cluster.try_tidemark(&["bench", "--load-only"]).await.unwrap_err();
    assert!(other_size.contains("--bookings 600000 would finish"), "{other_size}");
    let fail_over = async {
        let loaders =
            "SELECT count(*) > 1 FROM pg_stat_activity WHERE application_name = 'tidemark bench'
                       AND backend_start > now() - interval '1s'";
        let stalled = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted";
        let is_at_work =
            async || cluster.psql(&format!("{loaders}; {stalled}")).await.contains('t');
        wait_until("the load goes on", is_at_work).await;
        cluster.failover().await
    };
    tokio::join!(cluster.tidemark(&load), fail_over);

    let whole = "SELECT count(*), count(DISTINCT id), min(id), max(id),
                        sum(teu) = (SELECT sum(booked_teu) FROM sailing),
                        min(amount) >= 500 AND max(amount) <= 20000 FROM booking";
    assert_eq!(cluster.psql(whole).await, "600000|600000|1|600000|t|t");
    assert_eq!(cluster.olap(whole).await, "600000|600000|1|600000|t|t");
    let made = "SELECT string_agg(indexdef, '; ' ORDER BY indexname) FROM pg_indexes
                WHERE schemaname = current_schema AND tablename = 'booking'";
    let schema = include_str!("../../../../bench/kestrel/schema.sql").replace(":bookings", "10");
    let by_hand = format!("CREATE SCHEMA by_hand; SET search_path = by_hand; {schema}; {made}");
    assert_eq!(cluster.psql(made).await, cluster.psql(&by_hand).await.replace("by_hand", "public"));
    cluster.psql("CREATE EXTENSION pg_visibility; CREATE EXTENSION amcheck").await;
    let sound = "SELECT count(bt_index_check(indexrelid, true)) FROM pg_index WHERE indrelid = 'booking'::regclass";
    assert_eq!(cluster.psql(sound).await, "3");
    let frozen = "SELECT all_frozen * 8192.0 / pg_relation_size('booking') > 0.9
                  FROM pg_visibility_map_summary('booking')";
    assert_eq!(cluster.psql(frozen).await, "t");
}
