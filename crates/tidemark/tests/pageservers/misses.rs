//! What one page costs a pageserver that has it on its disk.

use futures::future::try_join_all;
use pageclient::{PageClient, ReadAt};
use testkit::{Cluster, patiently, wait_until};

use crate::support::*;

const BLOCKS: u32 = 3000;

#[tokio::test]
async fn an_old_page_is_read_only_from_the_layers_that_have_it() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    cluster
        .psql(&format!(
            "CREATE TABLE t (id int, v int, pad text) WITH (fillfactor = 10, autovacuum_enabled = off);
             INSERT INTO t SELECT n, 0, repeat('x', 700) FROM generate_series(1, {BLOCKS}) n"
        ))
        .await;
    cluster.tidemark(&["checkpoint", "--compact"]).await;
    // Each round's layer reaches from the first page to the last, and has few of those between.
    for round in 1..=5 {
        let rows = format!("id IN (1, {BLOCKS}) OR id % 50 = {round}");
        cluster.psql(&format!("UPDATE t SET v = v + 1 WHERE {rows}")).await;
        cluster.checkpoint().await;
    }
    let (table, at) = (main_fork(&cluster, "t").await, ReadAt::exactly(cluster.position().await));
    let (client, name) = (PageClient::new(&cluster.config()), REPLICAS[0]);
    let expected = patiently("the table", client.pages(table, 0, BLOCKS, at)).await.unwrap();
    // Then no layer is open, as most of a large shard's are not.
    cluster.kill(name).await;
    cluster.start_node(name).await;

    let blocks = || (0..BLOCKS).step_by(7);
    let takes_few_reads = async || {
        let before = metric(&cluster, name, "layer_reads_total").await;
        let alone = try_join_all(blocks().map(|block| client.pages(table, block, 1, at)));
        for (block, page) in blocks().zip(patiently("single pages", alone).await.unwrap()) {
            assert!(page[0] == expected[block as usize], "block {block} differs");
        }
        let reads = metric(&cluster, name, "layer_reads_total").await - before;
        reads as f64 <= 1.3 * blocks().count() as f64
    };
    cluster.wait_until_whole().await;
    wait_until("a page to take about one read", takes_few_reads).await;
}
