//! A query node that has nothing fetches the columns that are read, and little else.

use testkit::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn two_columns_of_a_cold_table_cost_about_their_own_bytes() {
    const ROWS: f64 = 300_000.0;
    let cluster = Cluster::start_engine_alone(&["--query-cache", "1GB"]).await;
    assert_eq!(cluster.config().query.cache_bytes, 1_000_000_000);
    let noise = "md5(random()::text)::uuid";
    let setup = format!(
        "CREATE TABLE t AS SELECT (random() * 65535)::int AS a, {noise} AS x, {noise} AS y,
             (random() * 65535)::int AS b, {noise} AS z FROM generate_series(1, {ROWS})"
    );
    cluster.psql(&setup).await;
    cluster.compact().await;
    cluster.psql("DELETE FROM t WHERE a < 100").await;
    cluster.checkpoint().await;
    cluster.wipe("query-1").await;
    cluster.start_node("query-1").await;
    let fetched = async || cluster.metric("query-1", "tidemark_lake_fetched_bytes_total").await;

    let two = "SELECT sum(a) FROM t WHERE b > 9";
    assert_eq!(cluster.olap(two).await, cluster.psql(two).await);
    // Each has 16 random bits.
    let (bytes, own_bytes) = (fetched().await, ROWS * 4.0);
    assert!((own_bytes..2.0 * own_bytes).contains(&bytes), "{bytes}");

    let all = "SELECT sum(a + b), max(x::text), max(y::text), max(z::text) FROM t";
    assert_eq!(cluster.olap(all).await, cluster.psql(all).await);
    assert!(fetched().await < 1.2 * ROWS * 52.0, "nothing is fetched twice");
}
