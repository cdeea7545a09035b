//! What it costs when pages are in the store alone.

use testkit::{Cluster, wait_until};

use crate::support::*;

#[tokio::test]
async fn a_difference_fetches_the_layers_of_its_pages_side_by_side() {
    const DISK_BYTES: u64 = 16_000_000;

    let disk = DISK_BYTES.to_string();
    let options = ["--replicas", "1", "--pageserver-disk", &disk, "--memory-table", "4MB"];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    let _library = cluster.prepare_sparse_table().await;
    // 16 stripes, each with 2 MB that do not compress.
    let fill = "INSERT INTO t SELECT n, CASE n % 2000 WHEN 0 THEN skip_to('t', n / 2000 * 8192) ELSE 0 END,
                    (SELECT string_agg(md5(i || ' ' || n), '') FROM generate_series(1, 32) i)
                FROM generate_series(0::bigint, 16 * 2000 - 1) n";
    cluster.psql(fill).await;
    cluster.compact().await;
    let is_evicted = async || metric(&cluster, name, "disk_bytes").await <= DISK_BYTES;
    wait_until("half of the images to be evicted", is_evicted).await;

    let update = |stripes: u32| {
        let ids = format!("SELECT n * 2000 FROM generate_series(0::bigint, {stripes} - 1) n");
        format!("SET enable_seqscan = off; UPDATE t SET v = v + 1 WHERE id = ANY (ARRAY({ids}))")
    };
    // This brings back whatever else a difference needs.
    cluster.psql(&update(1)).await;
    assert_eq!(cluster.olap("SELECT sum(v) FROM t").await, "1");

    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(&update(16)).await;
    let are_asked_for = async || metric(&cluster, name, "fetches_in_flight").await >= 6;
    wait_until("many layers to be on their way", are_asked_for).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    assert_eq!(cluster.olap("SELECT sum(v), count(*) FROM t").await, "17|32000");
}
