//! Rounds of updates that touch every stripe of a table, whose change layers are merged by key.

use std::collections::BTreeMap;
use std::path::PathBuf;

use base::Lsn;
use pageclient::{PageClient, ReadAt, STRIPE_BLOCKS};
use testkit::{Cluster, patiently, wait_until};

use crate::support::*;

const STRIPES: usize = 300;
const SUM: &str = "SET enable_seqscan = off; SELECT sum(v) FROM t WHERE id >= 0";

/// With one row in each stripe.
async fn sparse_cluster(options: &[&str]) -> Cluster {
    let cluster = Cluster::start_with(options).await;
    let _library = cluster.prepare_sparse_table().await;
    let fill = format!(
        "ALTER TABLE t ALTER pad SET STORAGE PLAIN;
         INSERT INTO t SELECT n, skip_to('t', n * 8192 + 9) FROM generate_series(0::bigint, {STRIPES} - 1) n"
    );
    cluster.psql(&fill).await;
    cluster
}

/// Gives the position after each.
async fn rounds(cluster: &Cluster, count: usize, pad: &str) -> Vec<Lsn> {
    let update =
        format!("SET enable_seqscan = off; UPDATE t SET v = v + 1, pad = {pad} WHERE id >= 0");
    let mut positions = Vec::new();
    for _ in 0..count {
        cluster.psql(&update).await;
        positions.push(cluster.position().await);
        cluster.checkpoint().await;
    }
    positions
}

async fn merged_layers(cluster: &Cluster) -> Vec<PathBuf> {
    let pages = bucket_dir(cluster).await.join("pages");
    let are_there = async || {
        cluster.checkpoint().await;
        !files(&pages, "merged-").is_empty()
    };
    wait_until("layers to be merged", are_there).await;
    files(&pages, "merged-").into_keys().collect()
}

#[tokio::test]
async fn merged_layers_keep_every_position_through_a_takeover_and_the_loss_of_all_disks() {
    let cluster = sparse_cluster(&[]).await;
    let mut positions = rounds(&cluster, 9, "''").await;
    let (uploader, _) = roles(&cluster).await;
    cluster.kill(uploader).await;
    positions.extend(rounds(&cluster, 9, "''").await);
    merged_layers(&cluster).await;
    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    for name in REPLICAS {
        cluster.start_node(name).await;
    }
    cluster.cold_failover().await;

    assert_eq!(number(&cluster, SUM).await as usize, STRIPES * positions.len());
    let (pages, table) = (PageClient::new(&cluster.config()), main_fork(&cluster, "t").await.file);
    for (round, pair) in (2..).zip(positions.windows(2)) {
        let past = format!("SET tidemark.read_at = '{}'; SELECT sum(v) FROM t", pair[1]);
        assert_eq!(cluster.olap(&past).await, (STRIPES * round).to_string());
        let changed =
            patiently("the blocks", pages.changed(&[table], pair[0], pair[1], u32::MAX)).await;
        assert_eq!(BTreeMap::from_iter(changed.unwrap())[&table].len(), STRIPES);
    }
}

#[tokio::test]
async fn a_restore_into_the_middle_of_a_merged_layer_leaves_out_the_rest() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    cluster
        .psql("CREATE TABLE t AS SELECT n AS id, 0 AS v, '' AS pad FROM generate_series(1, 100) n")
        .await;
    let positions = rounds(&cluster, 9, "''").await;
    merged_layers(&cluster).await;
    rounds(&cluster, 2, "''").await;
    let backup = cluster.dir().join("backup");
    cluster.tidemark(&["backup", backup.to_str().unwrap()]).await;

    let copy = cluster.prepare_another();
    let (from, to, port) =
        (backup.to_str().unwrap(), positions[2].to_string(), copy.port().to_string());
    copy.tidemark(&["restore", "--from", from, "--to", &to, "--port", &port]).await;
    assert!(!files(copy.dir(), "merged-").is_empty());
    copy.up(&[]).await;
    assert_eq!(number(&copy, SUM).await, 300);
    // The new history uses the positions that were left out, and is merged in its turn.
    rounds(&copy, 9, "'other'").await;
    copy.cold_failover().await;
    assert_eq!(number(&copy, SUM).await, 1200);
}

#[tokio::test]
async fn a_merged_layer_that_is_lost_everywhere_is_made_again_from_its_rounds() {
    let cluster = sparse_cluster(&["--replicas=1", "--query-nodes=0"]).await;
    rounds(&cluster, 9, "''").await;
    let merged = merged_layers(&cluster).await;
    rounds(&cluster, 2, "''").await;
    cluster.wipe(REPLICAS[0]).await;
    merged.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    cluster.start_node(REPLICAS[0]).await;
    cluster.cold_failover().await;
    assert_eq!(number(&cluster, SUM).await as usize, STRIPES * 11);
    wait_until("they are put back", async || merged.iter().all(|path| path.exists())).await;

    // With its rounds too, which come from the log with other bytes. A hot page's folds see to that.
    let heat = "SET enable_seqscan = off; DO $$ BEGIN FOR i IN 1..600 LOOP
                    UPDATE t SET v = v WHERE id = 0; COMMIT; END LOOP; END $$";
    let pages = bucket_dir(&cluster).await.join("pages");
    let (earlier, mut count) = (files(&pages, ""), 11);
    let later = |kind| {
        Vec::from_iter(files(&pages, kind).into_keys().filter(|it| !earlier.contains_key(it)))
    };
    cluster.psql(heat).await;
    while later("merged-").is_empty() {
        count += rounds(&cluster, 1, "''").await.len();
    }
    count += rounds(&cluster, 2, "''").await.len();
    cluster.wipe(REPLICAS[0]).await;
    let lost = [later("merged-"), later("changes-")].concat();
    lost.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    cluster.start_node(REPLICAS[0]).await;
    cluster.cold_failover().await;
    assert_eq!(number(&cluster, SUM).await as usize, STRIPES * count);
    wait_until("stand-ins", async || has_every_layer(&cluster).await).await;
}

#[tokio::test]
async fn a_cold_page_fetches_little_of_its_change_layers() {
    let cluster = sparse_cluster(&["--replicas=1", "--query-nodes=0"]).await;
    let noise =
        "(SELECT string_agg(md5(i || ' ' || id || ' ' || v), '') FROM generate_series(1, 120) i)";
    let at = ReadAt::exactly(*rounds(&cluster, 12, noise).await.last().unwrap());
    let (pages, table) = (PageClient::new(&cluster.config()), main_fork(&cluster, "t").await);
    let read =
        async || patiently("a page", pages.pages(table, 150 * STRIPE_BLOCKS + 9, 1, at)).await;
    let expected = read().await.unwrap();

    cluster.down().await;
    cluster.wipe(REPLICAS[0]).await;
    cluster.up(&["--pageserver-disk", "1MB"]).await;
    let is_warm = async || metric(&cluster, REPLICAS[0], "warming_layers").await == 0;
    wait_until("warming to end", is_warm).await;
    let sent =
        async || cluster.metric("store-1", r#"tidemark_store_bytes_total{direction="out"}"#).await;
    let before = sent().await;
    assert_eq!(read().await.unwrap(), expected);
    let bytes = sent().await - before;
    assert!(bytes < 4e6, "{bytes} bytes for one page");
}

#[tokio::test]
async fn slight_changes_to_a_large_table_are_not_imaged_for_their_age_and_usage_shows_them() {
    let options = ["--replicas=1", "--query-nodes=0", "--retention=1s", "--cut-interval=1s"];
    let cluster = Cluster::start_with(&options).await;
    let _library = cluster.prepare_sparse_table().await;
    let fill = "INSERT INTO t SELECT n, skip_to('t', n * 8192 + 8191) FROM generate_series(0::bigint, 16) n;
                CREATE TABLE small (n int)";
    cluster.psql(fill).await;
    cluster.compact().await;
    let images = async || metric(&cluster, REPLICAS[0], "table_images_total").await;
    let before = images().await;

    // A lock changes the page, and no row.
    cluster.psql("SET enable_seqscan = off; SELECT FROM t WHERE id >= 0 FOR UPDATE").await;
    cluster.checkpoint().await;
    cluster.psql("INSERT INTO small VALUES (1)").await;
    wait_until("the younger change to be imaged", async || images().await > before).await;
    let is_shown = async || {
        cluster.psql("SELECT pg_current_xact_id()").await;
        cluster.checkpoint().await;
        cluster.tidemark(&["usage"]).await.contains("postgres.public.t has")
    };
    wait_until("usage to show the older", is_shown).await;
    assert_eq!(images().await, before + 1);
}
