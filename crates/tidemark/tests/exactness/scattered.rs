//! Updates that take rows from many files cost a cut no object for each, and other engines stay right.

use base::Lsn;
use futures::TryStreamExt;
use lake::{CacheLimits, Lake};
use object_store::ObjectStoreExt;
use tempfile::TempPath;
use testkit::{Cluster, wait_until};

use crate::outside::{OFTEN, ask};

const STRIPES: u32 = 100;
const ROWS_IN_A_STRIPE: u32 = 40;

/// The primary cannot scan a sparse table, so it goes by the index.
const TOTALS: &str = "SELECT count(*), sum(v), sum(id * v) FROM t WHERE id >= 0";

/// Each stripe of `t` is a file. `t` is also the one heir of `parent`.
async fn start() -> (Cluster, TempPath) {
    let options = [&OFTEN[..], &["--replicas", "1"]].concat();
    let cluster = Cluster::start_engine_alone(&options).await;
    let library = cluster.prepare_sparse_table().await;
    let load = format!(
        "ALTER DATABASE postgres SET enable_seqscan = off;
         CREATE TABLE parent (LIKE t); ALTER TABLE t INHERIT parent;
         CREATE TABLE rounds (n int);
         INSERT INTO t SELECT n, CASE n % {ROWS_IN_A_STRIPE}
             WHEN 0 THEN skip_to('t', n / {ROWS_IN_A_STRIPE} * 8192 + 1) ELSE 0 END
         FROM generate_series(0::bigint, {STRIPES} * {ROWS_IN_A_STRIPE} - 1) n"
    );
    cluster.psql(&load).await;
    cluster.compact().await;
    (cluster, library)
}

/// Updates one row of each stripe, and counts that in `rounds` in the same transaction.
async fn scatter(cluster: &Cluster, round: u32) {
    let update = format!(
        "UPDATE t SET v = v + 1 WHERE id = ANY (ARRAY(
             SELECT n * {ROWS_IN_A_STRIPE} + {round} FROM generate_series(0::bigint, {STRIPES} - 1) n));
         INSERT INTO rounds VALUES ({round})"
    );
    cluster.psql(&update).await;
    cluster.wait_for_cut(cluster.position().await).await;
}

async fn served_at(cluster: &Cluster, table: &str) -> Lsn {
    let summary = cluster.snapshot_summary(table).await.unwrap();
    summary["tidemark.lsn"].as_str().unwrap().parse().unwrap()
}

/// Deletes what a sweep would if only the newest cut were retained. Images are the pageserver's concern.
async fn sweep(cluster: &Cluster) {
    let (config, cache) = (cluster.config(), tempfile::tempdir().unwrap());
    let store = node::bucket::open(&config.store).unwrap();
    let limits = CacheLimits { disk_bytes: 1 << 26, memory_bytes: 1 << 26 };
    let lake = Lake::open(store.clone(), config.identity(), cache.path(), limits).unwrap();
    let newest = lake.refresh().await.unwrap().unwrap();
    let kept = lake.keep_from(newest, 0).await.unwrap().unwrap();
    let objects: Vec<_> = store.list(Some(&lake::DIRECTORY.into())).try_collect().await.unwrap();
    for path in objects.iter().map(|object| &object.location) {
        if !kept.includes(path.as_ref()) && !path.as_ref().contains("-image") {
            store.delete(path).await.unwrap();
        }
    }
}

/// By now only the cut that is served needs that object. The publisher writes it again.
async fn lose_the_export(cluster: &Cluster) {
    let cuts = cluster.status().await.store.dir.unwrap().join("lake/cuts");
    let mut paths = std::fs::read_dir(cuts).unwrap().map(|entry| entry.unwrap().path());
    let export = paths.find(|path| path.extension().is_some_and(|it| it == "export")).unwrap();
    std::fs::remove_file(&export).unwrap();
    wait_until("the export to be put back", async || export.exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cuts_do_not_wait_for_deletion_vectors() {
    let (cluster, _library) = start().await;
    let metric = async |name: &str| {
        let name = format!("tidemark_{name}");
        cluster.reported_metric("pageserver-1", &name).await.unwrap_or_default()
    };
    let vectors = async || metric(r#"lake_files_written_total{kind="puffin"}"#).await;
    scatter(&cluster, 0).await;
    cluster.checkpoint().await;
    ask(&cluster, &[TOTALS]).await;

    cluster.hold_transcoder_of("pageserver-1", "export");
    let before = vectors().await;
    for round in 1..20 {
        scatter(&cluster, round).await;
    }
    assert_eq!(vectors().await, before);
    cluster.wipe("query-1").await;
    cluster.start_node("query-1").await;
    cluster.wait_until_whole().await;
    assert_eq!(cluster.olap(TOTALS).await, cluster.psql(TOTALS).await);

    // Other engines get all tables as they were, and still can once those cuts have been swept.
    sweep(&cluster).await;
    lose_the_export(&cluster).await;
    let summary = cluster.snapshot_summary("rounds").await.unwrap();
    assert!(summary["total-records"] == "1" && summary["tidemark.as-of"].is_string(), "{summary}");
    assert_eq!(served_at(&cluster, "t").await, served_at(&cluster, "rounds").await);
    let untouched = format!("{TOTALS} AND id % {ROWS_IN_A_STRIPE} NOT BETWEEN 1 AND 19");
    ask(&cluster, &[&untouched]).await;

    // They catch up unasked.
    scatter(&cluster, 20).await;
    scatter(&cluster, 21).await;
    cluster.release_transcoder();
    let is_level = async || {
        sweep(&cluster).await;
        cluster.snapshot_summary("t").await.unwrap()["tidemark.held-back-from"].is_null()
    };
    wait_until("other engines to get the newest cut", is_level).await;
    ask(
        &cluster,
        &[TOTALS, &TOTALS.replace("FROM t", "FROM parent"), "SELECT count(*) FROM rounds"],
    )
    .await;
    assert_eq!(cluster.olap(TOTALS).await, cluster.psql(TOTALS).await);
    assert_eq!(metric("lake_mismatches_total").await, 0.0);
}
