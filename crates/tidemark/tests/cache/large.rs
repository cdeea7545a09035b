//! What a primary does for a table of terabytes does not follow its size.

use std::os::unix::fs::MetadataExt;

use testkit::{Cluster, connect, wait_until};

const OPTIONS: &[&str] = &["--query-nodes", "0", "--replicas", "1", "--primary-cache", "256MB"];

/// In hundredths of a second.
fn cpu_ticks(pid: i32) -> u64 {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    let fields = stat.rsplit_once(") ").unwrap().1.split(' ');
    fields.skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

#[tokio::test]
async fn dropping_a_table_forgets_its_pages_alone_and_does_not_look_for_each() {
    let cluster = Cluster::start_with(OPTIONS).await;
    let (_library, leader) = (cluster.prepare_sparse_table().await, cluster.leader().await.name);
    let client = connect(&cluster.url_of(&leader)).await;
    // The pages of unlogged tables stay until they are forgotten, and exist nowhere else.
    let script = "CREATE UNLOGGED TABLE kept AS SELECT generate_series(1, 1000) AS n;
                  CREATE UNLOGGED TABLE huge (n int);
                  SELECT skip_to('huge', n * 32768) FROM generate_series(1::bigint, 4096) n";
    client.batch_execute(script).await.unwrap();
    let pinned_pages =
        async || cluster.metric(&leader, "tidemark_primary_cache_pinned_bytes").await / 8192.0;
    wait_until("its pages to be pinned", async || pinned_pages().await >= 4096.0).await;

    let pid = client.query_one("SELECT pg_backend_pid()", &[]).await.unwrap().get(0);
    let before = cpu_ticks(pid);
    client.batch_execute("DROP TABLE huge").await.unwrap();
    // A look-up for each of its 134 million blocks takes many times this.
    let ticks = cpu_ticks(pid) - before;
    assert!(ticks < 200, "it took {ticks} ticks of CPU time");
    wait_until("its pages to be forgotten", async || pinned_pages().await < 200.0).await;
    assert_eq!(cluster.psql("SELECT sum(n) FROM kept").await, "500500");
}

#[tokio::test]
async fn a_block_that_comes_back_after_a_large_truncation_is_another_page() {
    let cluster = Cluster::start_with(&[OPTIONS, &["--set", "shared_buffers=1MB"]].concat()).await;
    let _library = cluster.prepare_sparse_table().await;
    // A table of the same transaction is truncated in place. The filler pushes its row out to the cache.
    let fill = "BEGIN; CREATE TABLE again (n int);
                  INSERT INTO again SELECT skip_to('again', 200000);
                  CREATE TABLE filler AS SELECT generate_series(1, 200000) AS n";
    let truncate = "TRUNCATE again; INSERT INTO again SELECT skip_to('again', 200001)";
    let count = "SELECT count(*) FROM again WHERE ctid = '(200000,1)'";
    let client = cluster.connect().await;
    for (change, rows) in [(fill, 1_i64), (truncate, 0)] {
        client.batch_execute(change).await.unwrap();
        // PostgreSQL itself writes each block that it adds. One that was skipped is fetched, so the
        // pageserver must know of the truncation too.
        let end =
            cluster.psql("SELECT FROM pg_current_xact_id(); SELECT pg_current_wal_lsn()").await;
        let end = Some(end.trim().parse().unwrap());
        let has_it = async || cluster.status_of("pageserver-1").await.consumed >= end;
        wait_until("the pageserver to have the change", has_it).await;
        assert_eq!(client.query_one(count, &[]).await.unwrap().get::<_, i64>(0), rows);
    }
}

#[tokio::test]
async fn a_free_space_map_begins_as_a_hole_of_the_right_size() {
    // The map of 4.5 TB has two segments.
    const LAST_BLOCK: u64 = 600_000_000;

    let cluster = Cluster::start_with(OPTIONS).await;
    let _library = cluster.prepare_sparse_table().await;
    cluster.psql(&format!("INSERT INTO t SELECT 0, skip_to('t', {LAST_BLOCK})")).await;
    let leader = cluster.cold_failover().await.name;
    let fill = "INSERT INTO t SELECT n, 0, repeat('x', 1500) FROM generate_series(1, 8) n";
    cluster.psql(&format!("{fill}; CHECKPOINT")).await;

    // A page of the map covers 4,069 of the level below it.
    let leaves = LAST_BLOCK / 4069 + 1;
    let pages = cluster.psql("SELECT pg_relation_size('t', 'fsm') / 8192").await;
    assert_eq!(pages, (leaves + leaves.div_ceil(4069) + 1).to_string());
    let data = cluster
        .node_dir(&leader)
        .read_dir()
        .unwrap()
        .map(|it| it.unwrap().path())
        .find(|it| it.is_dir())
        .unwrap();
    let path = cluster.psql("SELECT pg_relation_filepath('t')").await;
    let taken = |end| data.join(format!("{path}_fsm{end}")).metadata().unwrap().blocks() * 512;
    assert!(taken("") + taken(".1") < 1 << 20, "{} and {} bytes", taken(""), taken(".1"));

    // The room that the first page had left is recorded.
    cluster.psql("CREATE EXTENSION pg_freespacemap").await;
    assert_eq!(cluster.psql(&format!("SELECT pg_freespace('t', {LAST_BLOCK}) > 0")).await, "t");
}
