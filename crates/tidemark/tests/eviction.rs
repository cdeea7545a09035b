//! All of PostgreSQL on pages that keep being evicted and redone, through repeated failovers.

use testkit::Cluster;
use testkit::workload::Workload;

/// `make soak-eviction` asks for more.
const FAILOVERS: u32 = 5;
const ROUNDS_PER_TERM: u64 = 2;

/// Transaction ids, multixact ids and their members' offsets all start this close to wrapping.
const IDS_BEFORE_WRAPAROUND: u32 = 1500;
const MULTIXACTS_BEFORE_WRAPAROUND: u32 = 300;

#[tokio::test]
async fn everything_survives_eviction_and_failovers() {
    let first_xid = (u32::MAX - IDS_BEFORE_WRAPAROUND).to_string();
    let first_multixact = (u32::MAX - MULTIXACTS_BEFORE_WRAPAROUND).to_string();
    let cluster = Cluster::start_with(&[
        "--set=shared_buffers=1MB",
        "--set=autovacuum_naptime=1s",
        "--primary-cache=1MB",
        "--memory-table=8MB",
        &format!("--first-xid={first_xid}"),
        &format!("--first-multixact={first_multixact}"),
        &format!("--first-multixact-offset={first_multixact}"),
    ])
    .await;
    let failovers = std::env::var("TIDEMARK_FAILOVERS").map_or(FAILOVERS, |n| n.parse().unwrap());

    let mut workload = Workload::start(&cluster).await;
    let has_starved = testkit::until_starved(async {
        for _ in 0..failovers {
            tokio::join!(workload.wait_for_rounds(ROUNDS_PER_TERM), cluster.compact());
            cluster.failover().await;
        }
        workload.wait_for_rounds(ROUNDS_PER_TERM).await;
    })
    .await;
    workload.stop().await;
    if has_starved {
        cluster.compact().await;
    }
    // With an empty cache, every page that the checks read is one that a pageserver rebuilt from
    // Parquet and redid.
    cluster.rebuild_pageservers().await;
    cluster.cold_failover().await;
    workload.verify().await;
    assert_ids_wrapped_around(&cluster).await;
    assert_pages_are_evicted(&cluster).await;
    cluster.assert_no_image_was_refused();

    // The sessions take a lost connection for one of our failovers, so a crash would go unseen.
    for name in ["primary-1", "primary-2"] {
        let log = cluster.log(name);
        let signs = ["PANIC", "signal 11", "signal 6", "XX00", "not marked all-visible"];
        let trouble = log.lines().find(|line| signs.iter().any(|sign| line.contains(sign)));
        assert_eq!(trouble, None, "in the log of {name}");
    }
}

async fn assert_ids_wrapped_around(cluster: &Cluster) {
    let have_wrapped = "
        CHECKPOINT;
        SELECT next_xid LIKE '1:%', next_multixact_id::text::bigint < 2 ^ 31,
            next_multi_offset::text::bigint < 2 ^ 31
        FROM pg_control_checkpoint()";
    assert_eq!(cluster.psql(have_wrapped).await, "t|t|t");
}

/// If the cache held on to its pages, this test would show nothing.
async fn assert_pages_are_evicted(cluster: &Cluster) {
    let leader = cluster.leader().await.name;
    let fetched = async || cluster.metric(&leader, "tidemark_primary_fetched_pages_total").await;
    let scan = "SELECT count(*) FROM ballast";
    cluster.psql(scan).await;
    let before = fetched().await;
    cluster.psql(scan).await;
    assert!(fetched().await > before, "a table larger than the cache was not fetched again");
}

/// Stock PostgreSQL fails this after a crash: `wal_log` logs a BRIN index without its range map.
#[tokio::test]
async fn a_brin_index_in_a_copied_database_finds_every_row() {
    let cluster = Cluster::start().await;
    let copy = r"
        CREATE DATABASE source;
        \connect source
        CREATE TABLE t (id int, pad char(500)) WITH (fillfactor = 10, autovacuum_enabled = off);
        INSERT INTO t SELECT generate_series(1, 100), '';
        CREATE INDEX ranges ON t USING brin (id) WITH (pages_per_range = 1);
        \connect postgres
        CREATE DATABASE by_default TEMPLATE source;
        CREATE DATABASE by_request TEMPLATE source STRATEGY wal_log;";
    cluster.psql(copy).await;
    cluster.cold_failover().await;

    for database in ["by_default", "by_request"] {
        // Without the map, the updates pass the old summaries by. The growing map then moves
        // those summaries out of its way, and so points to them again.
        let search = format!(
            r"\connect {database}
            UPDATE t SET id = -id;
            INSERT INTO t SELECT generate_series(1001, 3000), '';
            SELECT FROM brin_summarize_range('ranges', 1500);
            SET enable_seqscan = off;
            SELECT count(*) FROM t WHERE id < 0;"
        );
        assert_eq!(cluster.psql(&search).await.trim(), "100", "in {database}");
    }
}
