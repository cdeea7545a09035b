//! Pages come back from Parquet and skeletons, on any number of shards and from a slow store.

use pageclient::{PageClient, ReadAt};
use pgformat::relation::{Fork, RelFile};
use testkit::workload::Workload;
use testkit::{Cluster, psql, wait_until};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn all_of_postgresql_comes_back_with_its_heap_addresses() {
    let cluster = Cluster::start_with(&[OFTEN, ["--shards", "2"]].concat()).await;
    let mut workload = Workload::start(&cluster).await;
    testkit::until_starved(async {
        for _ in 0..3 {
            workload.wait_for_rounds(1).await;
            cluster.compact().await;
        }
    })
    .await;
    workload.stop().await;

    // Rows that were uncommitted or dead when they were imaged, and a column that is gone.
    let setup = "ALTER TABLE big ADD gone text; UPDATE big SET gone = 'x' WHERE id % 1000 = 0;
                 ALTER TABLE big DROP gone";
    cluster.psql(&format!("{} {setup}", noise("big", 70_000))).await;
    let open = cluster.connect().await;
    let change = "BEGIN; UPDATE big SET version = 1 WHERE id % 999 = 0; CHECKPOINT";
    open.batch_execute(change).await.unwrap();
    let imaged = cluster.position().await;
    cluster.compact().await;
    assert_is_tidy(&cluster, "big").await;
    assert_eq!(files(&cluster, "big").await.len(), 2, "a file for each stripe");
    let addressed = "SELECT md5(string_agg(concat(ctid, xmin, big.*), '' ORDER BY ctid)) FROM big";
    let before = cluster.psql(addressed).await;
    open.batch_execute("COMMIT").await.unwrap();
    let after = cluster.psql(addressed).await;

    forget(&cluster, &pageservers(&cluster)).await;
    cluster.cold_failover().await;
    assert!(total(&cluster, "pageserver_rebuilt_pages_total").await >= 10_000);
    assert_eq!(cluster.psql(addressed).await, after);
    assert_eq!(psql(&cluster.rows_at(imaged).await.url, addressed).await, before);
    workload.verify().await;

    // The commit touched no page, and is imaged all the same.
    cluster.compact().await;
    assert_is_tidy(&cluster, "big").await;
    cluster.verify().await;
    cluster.assert_no_image_was_refused();
}

#[tokio::test(flavor = "multi_thread")]
async fn cold_reads_share_the_fetch_of_one_part() {
    // Too small to warm up with any part of the table or its index.
    let cluster =
        Cluster::start_with(&["--pageserver-disk", "16MB", "--memory-table", "4MB"]).await;
    cluster.psql(&format!("{} CREATE INDEX wide ON t (noise)", noise("t", 50_000))).await;
    cluster.compact().await;
    let at = cluster.position().await;
    let number = async |query: &str| cluster.psql(query).await.parse::<u32>().unwrap();
    let database = number("SELECT oid FROM pg_database WHERE datname = 'postgres'").await;
    let fork_of = async |name: &str| {
        let number = number(&format!("SELECT pg_relation_filenode('{name}')")).await;
        RelFile { database, number }.fork(Fork::Main)
    };
    let (table, index) = (fork_of("t").await, fork_of("wide").await);

    // Anybody's fetch is counted, and the catalogs are cold too. So no other node reads, and no cut begins.
    for name in ["query-1", "primary-1", "primary-2", "pageserver-1", "pageserver-2"] {
        cluster.wipe(name).await;
    }
    std::fs::create_dir(cluster.node_dir("pageserver-1")).unwrap();
    cluster.hold_transcoder_of("pageserver-1", "");
    cluster.start_node("pageserver-1").await;
    cluster.wait_for_state("pageserver-1", node::State::Up).await;
    wait_until("the warm-up", async || {
        cluster.metric("pageserver-1", "tidemark_pageserver_warming_layers").await == 0.0
    })
    .await;
    cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;

    let mut config = cluster.config();
    config.members.retain(|member| member.name != "pageserver-2");
    let client = PageClient::new(&config);
    let count = async |what: &str| {
        cluster.metric("pageserver-1", &format!("tidemark_pageserver_{what}_total")).await as u64
    };
    for (name, fork, rebuilt_pages) in [("t", table, 2048), ("wide", index, 0)] {
        let before = (count("fetches").await, count("rebuilt_pages").await);
        for _cold_then_warm in 0..2 {
            let reads = (2100..2132).map(|block| client.pages(fork, block, 1, ReadAt::exactly(at)));
            futures::future::try_join_all(reads).await.unwrap();
        }
        assert_eq!(count("fetches").await - before.0, 1, "for {name}");
        assert_eq!(count("rebuilt_pages").await - before.1, rebuilt_pages, "for {name}");
    }

    // A miss at the start of the next part looks like a scan, and brings the rest of the table.
    client.pages(table, 4096, 1, ReadAt::exactly(at)).await.unwrap();
    wait_until("the read-ahead", async || count("rebuilt_pages").await > 2 * 2048).await;
}
