//! What a bulk load costs the shards, the publisher and the store.

use testkit::{Cluster, Job, wait_until};

use crate::support::{metric, write_megabytes};

#[tokio::test]
async fn each_shard_is_sent_its_share_of_a_load_and_all_publish_it_side_by_side() {
    let cluster = Cluster::start_with(&["--shards=3", "--replicas=1", "--primaries=1"]).await;
    let load = |rows| {
        format!(
            "INSERT INTO cargo SELECT n, repeat(md5(n::text), 30) FROM generate_series({rows}) n"
        )
    };
    // Two rows in a page are enough to reach each shard.
    cluster.psql("CREATE TABLE cargo (id int, note text) WITH (fillfactor = 25)").await;
    cluster.psql(&load("1, 50000")).await;
    cluster.checkpoint().await;
    let parts = async || cluster.metric("pageserver-1", "tidemark_lake_written_parts_total").await;
    let before = parts().await;

    let more = "ALTER TABLE cargo SET (fillfactor = 100); DELETE FROM cargo WHERE id % 7 = 0";
    cluster.psql(&format!("{more}; {}; CREATE INDEX ON cargo (id)", load("50001, 200000"))).await;
    cluster.checkpoint().await;
    wait_until("parts to be counted", async || parts().await > before).await;
    cluster.verify().await;
    let sound = "SELECT count(*) FROM cargo WHERE note = repeat(md5(id::text), 30)";
    assert_eq!(cluster.olap(sound).await, (200_000 - 50_000 / 7).to_string());

    let mut omitted = 0.0;
    for name in ["safekeeper-1", "safekeeper-2", "safekeeper-3"] {
        omitted += cluster.metric(name, "tidemark_safekeeper_omitted_bytes_total").await;
    }
    assert!(omitted > 150e6, "only {omitted} bytes were left out");
}

#[tokio::test]
async fn a_long_statement_is_not_read_back_again_for_each_run_of_its_log() {
    let options = ["--replicas=1", "--primaries=1", "--pageserver-memory=2GB"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE anything ()").await;
    cluster.checkpoint().await;
    let sent =
        async || cluster.metric("store-1", r#"tidemark_store_bytes_total{direction="out"}"#).await;
    let (before, start) = (sent().await, cluster.position().await);

    // All of it waits for one round, and its 2 MB are more than zstd looks back. A message changes no page, so only the log is in the bucket.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let noise =
        "(SELECT string_agg(uuid_send(gen_random_uuid()), '') FROM generate_series(1, 131072))";
    let log = format!(
        "SELECT count(pg_logical_emit_message(true, 'noise', {noise})) FROM generate_series(1, 160)"
    );
    cluster.psql(&log).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.checkpoint().await;

    // Each run is read back once, before the safekeepers may drop it.
    let (read, logged) = (sent().await - before, cluster.position().await.bytes_since(start));
    assert!(read < 2.0 * logged as f64, "{read} bytes were read of {logged}");
}

#[tokio::test]
async fn a_slow_table_is_not_written_anew_because_no_publisher_held_its_position() {
    let options = ["--replicas=1", "--primaries=1", "--retention=1s", "--cut-interval=200ms"];
    let (cluster, name) = (Cluster::start_with(&options).await, "pageserver-1");
    cluster.psql("CREATE TABLE slow AS SELECT 1 AS n; CREATE TABLE quick (n int)").await;
    cluster.checkpoint().await;
    cluster.hold_tables(&["slow"]).await;
    cluster.psql("INSERT INTO slow VALUES (2)").await;
    let changed = cluster.position().await;
    // A snapshot after the change, and a cut after that, are what the oldest position could move to.
    write_megabytes(&cluster, 1).await;
    let is_archived = async || cluster.status_of(name).await.archived > Some(changed);
    wait_until("the change to be archived", is_archived).await;
    let cuts = async || {
        cluster.psql("INSERT INTO quick VALUES (1)").await;
        cluster.metric(name, "tidemark_lake_cuts_total").await
    };
    let before = cuts().await;
    wait_until("later cuts", async || cuts().await >= before + 3.0).await;

    // It would hold the last cut.
    cluster.kill("query-1").await;
    cluster.kill(name).await;
    cluster.hold_transcoder();
    cluster.start_node(name).await;
    let later = async || {
        cluster.psql("INSERT INTO quick VALUES (2)").await;
        cluster.wait_for_round(name, Job::Upload).await;
    };
    later().await;
    let is_free = async || metric(&cluster, name, "held_bytes").await == 0;
    wait_until("the last publisher's lease to end", is_free).await;
    later().await;
    assert!(metric(&cluster, name, "oldest_position").await < changed.0);

    cluster.release_transcoder();
    cluster.checkpoint().await;
    assert_eq!(cluster.metric(name, "tidemark_lake_rewritten_tables_total").await, 0.0);
    cluster.start_node("query-1").await;
    cluster.verify().await;
}
