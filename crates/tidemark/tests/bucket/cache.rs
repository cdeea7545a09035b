//! A pageserver's disk is a cache of the bucket's Parquet, however small or empty.

use node::State;
use testkit::{Cluster, wait_until};

use crate::support::*;

const REPLICAS: [&str; 2] = ["pageserver-1", "pageserver-2"];

async fn metric(cluster: &Cluster, name: &str, metric: &str) -> u64 {
    cluster.metric(name, &format!("tidemark_pageserver_{metric}")).await as u64
}

#[tokio::test]
async fn a_disk_a_third_of_the_table_evicts_pages_and_rebuilds_them_again_and_again() {
    const DISK_BYTES: u64 = 45_000_000;

    let (name, disk) = (REPLICAS[0], DISK_BYTES.to_string());
    let small = ["--replicas", "1", "--memory-table", "4MB", "--pageserver-disk", &disk];
    let cluster = Cluster::start_with(&small).await;
    let table = "CREATE TABLE t AS SELECT n, (SELECT array_agg(gen_random_uuid()) FROM generate_series(n, n + 63))
                 FROM generate_series(1, 130000) n";
    cluster.psql(table).await;
    cluster.compact().await;
    let expected = checksums(&cluster).await;
    let on_disk = || files(&cluster.node_dir(name).join("layers")).into_values().sum::<u64>();
    for _ in 0..2 {
        wait_until("the disk to be within its bound", async || on_disk() <= DISK_BYTES).await;
        let before = metric(&cluster, name, "rebuilt_pages_total").await;
        cluster.cold_failover().await;
        assert_eq!(checksums(&cluster).await, expected);
        let rebuilt_bytes = (metric(&cluster, name, "rebuilt_pages_total").await - before) * 8192;
        assert!(rebuilt_bytes > DISK_BYTES, "{rebuilt_bytes}");
    }
}

#[tokio::test]
async fn a_new_replica_warms_up_unasked_and_serves_before_that_if_it_is_alone() {
    let cluster = Cluster::start().await;
    let tables = r"SELECT format('CREATE TABLE t%s AS SELECT %1$s AS n', n) FROM generate_series(1, 200) n \gexec";
    cluster.psql(tables).await;
    cluster.compact().await;
    let expected = checksums(&cluster).await;
    let [name, other] = REPLICAS;
    cluster.kill(other).await;
    cluster.wipe(name).await;

    cluster.tidemark(&["store-faults", "--latency", "1s"]).await;
    cluster.start_node(name).await;
    wait_until("warming up to begin", async || cluster.status_of(name).await.consumed.is_some())
        .await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.wait_for_state(name, State::Up).await;

    cluster.tidemark(&["store-faults", "--clear"]).await;
    let is_warm = async || {
        metric(&cluster, name, "rebuilt_pages_total").await >= 200
            && metric(&cluster, name, "warming_layers").await == 0
    };
    wait_until("warming up to end", is_warm).await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.cold_failover().await;
    assert_eq!(checksums(&cluster).await, expected);
}
