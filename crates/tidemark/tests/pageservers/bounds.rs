//! What keeps a pageserver bounded: short redo chains, eviction, and retention.

use std::collections::BTreeMap;

use pageclient::{Error, PageClient, ReadAt};
use pgformat::relation::RelFile;
use testkit::{Cluster, patiently, wait_until};

use crate::support::*;

#[tokio::test]
async fn a_hot_page_has_a_short_chain_at_every_position() {
    let cluster = Cluster::start_with(&["--memory-table", "1MB", "--replicas", "1"]).await;
    let name = REPLICAS[0];
    cluster.psql("CREATE TABLE hot AS SELECT 0 AS n").await;
    let (hot, first) = (main_fork(&cluster, "hot").await, cluster.position().await);
    let updates =
        "DO $$ BEGIN FOR i IN 1..30000 LOOP UPDATE hot SET n = i; COMMIT; END LOOP; END $$";
    cluster.psql(updates).await;
    let last = cluster.position().await;
    cluster.checkpoint().await;

    let long_chains = async || {
        let short = metric(&cluster, name, r#"chain_length_bucket{le="512"}"#).await;
        metric(&cluster, name, "chain_length_count").await - short
    };
    let client = client_of(&cluster, name);
    for step in 0..=100 {
        let at = first + last.bytes_since(first) * step / 100;
        patiently("a page", client.pages(hot, 0, 1, ReadAt::exactly(at))).await.unwrap();
    }
    assert_eq!(long_chains().await, 0);
    cluster.cold_failover().await;
    assert_eq!(cluster.psql("SELECT n FROM hot").await, "30000");
}

#[tokio::test]
async fn a_disk_smaller_than_the_data_evicts_and_fetches() {
    const DISK_BYTES: u64 = 40_000_000;

    let cluster = start(&["--pageserver-disk", &DISK_BYTES.to_string()]).await;
    let mut load = Load::start(&cluster).await;
    let early = cluster.position().await;
    let expected = Fingerprint::of(&cluster, REPLICAS[0], early).await;
    write_megabytes(&cluster, 100).await;
    load.wait_for_progress(&cluster).await;
    drop(load);
    cluster.checkpoint().await;

    cluster.cold_failover().await;
    audit(&cluster).await;
    assert_eq!(number(&cluster, "SELECT count(*) FROM filler").await, 100_000);
    for name in REPLICAS {
        expected.assert_served_by(&cluster, name, early).await;
        let on_disk =
            || files(&cluster.node_dir(name).join("layers"), "").into_values().sum::<u64>();
        wait_until("the disk to be within its bound", async || on_disk() <= DISK_BYTES).await;
        assert!(metric(&cluster, name, "fetches_total").await > 0);
    }
}

#[tokio::test]
async fn ingest_does_not_wait_for_a_store_that_is_only_slow() {
    let options = ["--pageserver-disk", "8MB", "--memory-table", "1MB"];
    let cluster = Cluster::start_with(&options).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["store-faults", "--latency", "1s"]).await;
    write_megabytes(&cluster, 30).await;
    let position = Some(cluster.position().await);
    for name in REPLICAS {
        let has_it = async || cluster.status_of(name).await.consumed >= position;
        wait_until("the replica to have the log", has_it).await;
        assert!(!cluster.log(name).contains("ingest is waiting"), "{}", cluster.log(name));
    }
}

#[tokio::test]
async fn ingest_does_not_wait_for_evictions_from_an_overdrawn_disk_on_a_slow_store() {
    let options = ["--replicas", "1", "--pageserver-disk", "64MB", "--memory-table", "1MB"];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    write_megabytes(&cluster, 1).await;
    cluster.checkpoint().await;

    // What is set aside counts as fetched layers do. This takes no room, and no manifest lets it go.
    cluster.stop_node(name).await;
    let aside = cluster.node_dir(name).join("aside");
    std::fs::create_dir(&aside).unwrap();
    let ballast = std::fs::File::create(aside.join(format!("seen-{}-0", u64::MAX))).unwrap();
    ballast.set_len(1200 << 20).unwrap();
    cluster.start_node(name).await;

    let waits = || cluster.log(name).matches("ingest is waiting").count();
    let has_waited = async || {
        let before = waits();
        write_megabytes(&cluster, 2).await;
        write_megabytes(&cluster, 2).await;
        write_megabytes(&cluster, 2).await;
        let position = Some(cluster.position().await);
        let has_it = async || cluster.status_of(name).await.consumed >= position;
        wait_until("the replica to have the log", has_it).await;
        waits() > before
    };
    wait_until("ingest to wait, since the store is quick", has_waited).await;
    cluster.tidemark(&["store-faults", "--latency", "600ms"]).await;
    wait_until("ingest to go on", async || !has_waited().await).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
}

#[tokio::test]
async fn a_small_table_needs_no_store_after_a_large_one_has_had_its_layers_evicted() {
    const DISK_BYTES: u64 = 64_000_000;

    let options = ["--replicas", "1", "--pageserver-disk", &DISK_BYTES.to_string()];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    cluster.checkpoint().await;
    cluster.psql("CREATE TABLE small AS SELECT generate_series(1, 1000) AS n").await;
    write_megabytes(&cluster, 60).await;
    let (small, at) = (main_fork(&cluster, "small").await, cluster.position().await);
    let client = client_of(&cluster, name);
    let read =
        async || patiently("the pages", client.pages(small, 0, 5, ReadAt::exactly(at))).await;
    let expected = read().await.unwrap();
    cluster.checkpoint().await;

    let changes = || files(&cluster.node_dir(name).join("layers"), "changes-").into_values();
    wait_until("the large layer to go", async || changes().all(|it| it < DISK_BYTES / 2)).await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    assert_eq!(read().await.unwrap(), expected);
    cluster.tidemark(&["store-faults", "--clear"]).await;
}

#[tokio::test]
async fn what_has_changed_in_the_catalogs_is_known_without_the_store() {
    const DISK_BYTES: u64 = 64_000_000;

    let options = ["--replicas", "1", "--pageserver-disk", &DISK_BYTES.to_string()];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    cluster.checkpoint().await;
    let start = cluster.position().await;
    cluster.psql("CREATE TABLE filler (value uuid[]) WITH (autovacuum_enabled = off)").await;
    write_megabytes(&cluster, 60).await;
    let filled = cluster.position().await;
    cluster.psql("CREATE TABLE last ()").await;
    let classes = main_fork(&cluster, "pg_class").await.file;
    let (filler, at) = (main_fork(&cluster, "filler").await.file, cluster.position().await);

    let client = client_of(&cluster, name);
    let changed = async |files: &[RelFile], after| {
        let blocks = patiently("the blocks", client.changed(files, after, at, u32::MAX)).await;
        BTreeMap::from_iter(blocks.unwrap())
    };
    let (both, of_classes) = ([classes, filler], changed(&[classes], start).await);
    let (of_both, since_filled) = (changed(&both, start).await, changed(&both, filled).await);
    assert_eq!((of_classes.len(), of_both.len(), since_filled.len()), (1, 2, 1));
    cluster.checkpoint().await;

    let changes = || files(&cluster.node_dir(name).join("layers"), "changes-").into_values();
    wait_until("the large layer to go", async || changes().all(|it| it < DISK_BYTES / 2)).await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    assert_eq!(changed(&[classes], start).await, of_classes);
    assert_eq!(changed(&both, filled).await, since_filled);
    // No excerpt has the large table.
    cluster.tidemark(&["store-faults", "--clear"]).await;
    assert_eq!(changed(&both, start).await, of_both);
}

#[tokio::test]
async fn blocks_that_were_only_vacuumed_are_not_compared() {
    let cluster = Cluster::start_with(&["--replicas=1", "--set=autovacuum=off"]).await;
    let fill = "CREATE TABLE t AS SELECT generate_series(1, 50000) AS n; CREATE INDEX ON t (n)";
    cluster.psql(fill).await;
    cluster.psql("DELETE FROM t WHERE n % 10 = 0").await;
    let (table, before) = (main_fork(&cluster, "t").await.file, cluster.position().await);
    cluster.psql("DELETE FROM t WHERE n = 1").await;
    cluster.psql("VACUUM FREEZE t").await;
    let (client, after) = (client_of(&cluster, REPLICAS[0]), cluster.position().await);

    for source in ["the memory table", "a layer"] {
        let changed = patiently(source, client.changed(&[table], before, after, u32::MAX)).await;
        assert_eq!(changed.unwrap(), [(table, vec![0])], "from {source}");
        assert_eq!(cluster.olap("SELECT count(*), min(n) FROM t").await, "44999|2");
        cluster.checkpoint().await;
    }
}

#[tokio::test]
async fn the_status_warns_while_the_pages_do_not_fit() {
    let options = ["--replicas=1", "--query-nodes=0", "--pageserver-disk=32MB"];
    let cluster = Cluster::start_with(&options).await;
    let warns = async || cluster.tidemark(&["status"]).await.contains("exceed its room on disk");
    write_megabytes(&cluster, 25).await;
    cluster.checkpoint().await;
    wait_until("the status to warn", warns).await;
    cluster.psql("DROP TABLE filler").await;
    cluster.compact().await;
    wait_until("the warning to end", async || !warns().await).await;
}

#[tokio::test]
async fn the_caches_of_the_lakes_files_count_towards_the_bound() {
    const DISK_BYTES: u64 = 32_000_000;

    let options = ["--pageserver-disk", &DISK_BYTES.to_string(), "--memory-table", "4MB"];
    let cluster = Cluster::start_with(&options).await;
    for _ in 0..4 {
        cluster.psql("SET client_min_messages = error; DROP TABLE IF EXISTS filler").await;
        write_megabytes(&cluster, 10).await;
        cluster.compact().await;
    }
    for name in REPLICAS {
        let on_disk = || files(&cluster.node_dir(name), "").into_values().sum::<u64>();
        wait_until("the directory to be within its bound", async || on_disk() <= DISK_BYTES).await;
    }
}

#[tokio::test]
async fn retention_clears_what_no_readable_position_needs() {
    let cluster = start(&["--retention", "2s"]).await;
    let pages = PageClient::new(&cluster.config());
    write_megabytes(&cluster, 50).await;
    let (filler, expiring) = (main_fork(&cluster, "filler").await, cluster.position().await);
    cluster.checkpoint().await;

    // The copy must outlive its source's layers. The paused replica still has them in its manifest.
    let (_, follower) = roles(&cluster).await;
    cluster.pause(follower).await;
    let in_database =
        |name: &str| cluster.url().rsplit_once('/').unwrap().0.to_owned() + "/" + name;
    cluster.psql("CREATE DATABASE source").await;
    testkit::psql(&in_database("source"), "CREATE TABLE t AS SELECT generate_series(1, 10000) n")
        .await;
    let script = "CREATE DATABASE copy TEMPLATE source STRATEGY FILE_COPY;
                  DROP DATABASE source; DROP TABLE filler; SELECT pg_switch_wal(); CREATE TABLE last ()";
    cluster.psql(script).await;

    let bucket = bucket_dir(&cluster).await;
    let bytes = |dir: &str, prefix| files(&bucket.join(dir), prefix).into_values().sum::<u64>();
    let is_clear = async || {
        cluster.tidemark(&["checkpoint", "--compact"]).await;
        bytes("pages", "changes") + bytes("log", "") < 2 << 20
            && bytes("pages", "images") < 30 << 20
    };
    wait_until("the bucket to be cleared", is_clear).await;
    let expired = pages.pages(filler, 0, 1, ReadAt::exactly(expiring)).await;
    assert!(matches!(expired, Err(Error::OutsideRetention { .. })), "{expired:?}");
    let dropped = pages.pages(filler, 0, 1, ReadAt::at_least(expiring)).await;
    assert!(matches!(dropped, Err(Error::NoSuchRelation { .. })), "{dropped:?}");

    cluster.resume(follower).await;
    for name in REPLICAS {
        cluster.wait_for_state(name, node::State::Up).await;
        cluster.kill(name).await;
        cluster.cold_failover().await;
        audit(&cluster).await;
        assert_eq!(testkit::psql(&in_database("copy"), "SELECT sum(n) FROM t").await, "50005000");
        cluster.start_node(name).await;
    }
}

/// A copy has far more tables than are imaged as rows in its life, and some copy always lives.
#[tokio::test]
async fn copies_that_come_and_go_do_not_stop_retention() {
    const LIVING: u32 = 3;

    let options =
        ["--replicas", "1", "--retention", "12s", "--lake-grace", "1s", "--cut-interval", "200ms"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE DATABASE fixture").await;
    let tables =
        r"SELECT format('CREATE TABLE t%s AS SELECT 1', n) FROM generate_series(1, 40) n \gexec";
    let server = cluster.url().rsplit_once('/').unwrap().0.to_owned();
    testkit::psql(&format!("{server}/fixture"), tables).await;
    let mut made = 0;
    let mut turn_over = async || {
        made += 1;
        let script = format!(
            "SET client_min_messages = error;
             CREATE DATABASE copy{} TEMPLATE fixture STRATEGY FILE_COPY; DROP DATABASE IF EXISTS copy{made}",
            made + LIVING
        );
        cluster.psql(&script).await;
        // No checkpoint: a copy that is in a layer before it is in a cut is not known to have tables.
        let made_at = Some(cluster.position().await);
        let is_cut = async || cluster.status_of(REPLICAS[0]).await.columnar >= made_at;
        wait_until("a cut with the copy", is_cut).await;
    };
    for _ in 0..LIVING {
        turn_over().await;
    }
    let position = cluster.position().await;
    let has_expired = async || {
        turn_over().await;
        metric(&cluster, REPLICAS[0], "oldest_position").await > position.0
    };
    wait_until("a position to expire", has_expired).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn while_ingest_lags_a_bulk_writer_waits_and_no_other() {
    let options = ["--replicas", "1", "--pageserver-disk", "16MB", "--memory-table", "1MB"];
    let cluster = Cluster::start_with(&options).await;
    let (bulk, small) = (cluster.connect().await, cluster.connect().await);
    let create = "CREATE TABLE t (n integer, noise text) WITH (autovacuum_enabled = off)";
    small.batch_execute(create).await.unwrap();
    cluster.checkpoint().await;
    let leader = cluster.leader().await.name;
    let paced = async || cluster.metric(&leader, "tidemark_primary_paced_seconds_total").await;

    let long_and_small = "BEGIN; INSERT INTO t VALUES (0); SELECT count(md5(n::text)) FROM generate_series(1, 500000) n; COMMIT";
    let load =
        "INSERT INTO t SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, 50000) n";
    // The catalogs' pages that these need are fetched while the store still answers.
    small.batch_execute(long_and_small).await.unwrap();
    bulk.batch_execute(load).await.unwrap();

    // Ingest stops once the layers that cannot be uploaded have filled the disk.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let is_paced = async || {
        bulk.batch_execute(load).await.unwrap();
        paced().await > 0.5
    };
    wait_until("the load to be slowed", is_paced).await;

    small.batch_execute(long_and_small).await.unwrap();
    let before = paced().await;
    small.batch_execute(long_and_small).await.unwrap();
    assert_eq!(paced().await, before);
    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.verify().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_writer_waits_for_lag_also_without_a_backlog() {
    let options = ["--replicas", "1", "--memory-table", "1MB"];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    let (bulk, leader) = (cluster.connect().await, cluster.leader().await.name);
    let create = "CREATE TABLE t (n integer, noise text) WITH (autovacuum_enabled = off)";
    let load =
        "INSERT INTO t SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, 50000) n";
    for statement in [create, load] {
        bulk.batch_execute(statement).await.unwrap();
    }
    cluster.checkpoint().await;

    // Ingest stops since no layer can be written, so none waits for the bucket.
    let nodes = cluster.status().await.nodes;
    let pid = format!("--pid={}", nodes.iter().find(|node| node.name == name).unwrap().pids[0]);
    testkit::run(tokio::process::Command::new("prlimit").args([&pid, "--fsize=5000:"])).await;
    let paced = async || cluster.metric(&leader, "tidemark_primary_paced_seconds_total").await;
    let before = paced().await;
    let is_paced = async || {
        bulk.batch_execute(load).await.unwrap();
        paced().await > before + 0.5
    };
    wait_until("the load to be slowed", is_paced).await;
    assert!(!cluster.status_of(name).await.has_backlog);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_build_gives_way_only_to_a_crowd_of_small_commits() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let (bulk, crowd) = (cluster.connect().await, cluster.connect().await);
    let leader = cluster.leader().await.name;
    let paced = async || cluster.metric(&leader, "tidemark_primary_paced_seconds_total").await;
    // It logs next to nothing, so no lag can slow it.
    let create = "CREATE TEMP TABLE t AS SELECT md5(n::text) FROM generate_series(1, 300000) n";
    let build = "CREATE INDEX i ON t (md5); DROP INDEX i";
    for statement in [create, build] {
        bulk.batch_execute(statement).await.unwrap();
    }
    assert_eq!(paced().await, 0.0);

    let commits = "DO 'BEGIN LOOP PERFORM pg_current_xact_id(); COMMIT; END LOOP; END'";
    let is_paced = async || {
        bulk.batch_execute(build).await.unwrap();
        paced().await > 0.0
    };
    tokio::select! {
        ended = crowd.batch_execute(commits) => panic!("{ended:?}"),
        () = wait_until("the build to give way", is_paced) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_writer_waits_for_the_bucket_before_ingest_must() {
    let options = ["--replicas", "1", "--pageserver-disk", "64MB", "--memory-table", "1MB"];
    let (cluster, name) = (Cluster::start_with(&options).await, REPLICAS[0]);
    let (writer, leader) = (cluster.connect().await, cluster.leader().await.name);
    // It writes in bulk, but far less than the pageserver may lag by.
    let is_paced = async || {
        let position = Some(cluster.position().await);
        let has_it = async || cluster.status_of(name).await.consumed >= position;
        wait_until("the replica to have the log", has_it).await;
        let paced = async || cluster.metric(&leader, "tidemark_primary_paced_seconds_total").await;
        let before = paced().await;
        let load =
            "SELECT pg_logical_emit_message(true, '', repeat('x', 300000)), count(md5(n::text))
                    FROM generate_series(1, 500000) n;
                    SELECT count(md5(n::text)) FROM generate_series(1, 500000) n";
        writer.batch_execute(load).await.unwrap();
        paced().await > before
    };
    write_megabytes(&cluster, 1).await;
    is_paced().await;
    cluster.checkpoint().await;

    cluster.tidemark(&["store-faults", "--stall"]).await;
    write_megabytes(&cluster, 18).await;
    // The first may count what the load has waited for.
    for _ in 0..3 {
        wait_until("the writer to be slowed", is_paced).await;
    }
    assert!(!cluster.log(name).contains("ingest is waiting"), "{}", cluster.log(name));

    cluster.tidemark(&["store-faults", "--clear"]).await;
    wait_until("the writer to be let go", async || !is_paced().await).await;
}
