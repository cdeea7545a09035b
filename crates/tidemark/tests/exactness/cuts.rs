//! Every cut holds exactly the rows of the row store, whatever befalls its publisher and the store.

use std::sync::Arc;

use base::Lsn;
use feed::{FeedClient, ReadAt, Request};
use lake::{Cut, DataFile};
use rand::seq::IndexedRandom;
use testkit::{Cluster, patiently, wait_for, wait_until};

use crate::churn::{self, Churn};
use crate::published::{Published, table_objects};
use crate::scale;

const REPLICAS: [&str; 2] = ["pageserver-1", "pageserver-2"];

async fn start(options: &[&str]) -> (Cluster, Published) {
    let cluster = Cluster::start_with(&[&["--cut-interval", "100ms"], options].concat()).await;
    let published = Published::open(&cluster);
    (cluster, published)
}

/// The newest cut, which has every earlier one's mistakes unless a table was reset, and some others.
async fn check_some(cluster: &Cluster, published: &Published, others: usize) {
    cluster.checkpoint().await;
    let cuts = published.cuts_after(Lsn::ZERO).await;
    let sample = cuts.choose_multiple(&mut rand::rng(), others * scale()).chain(cuts.first());
    published.assert_same_as_row_store(cluster, &sample.cloned().collect::<Vec<_>>()).await;
}

async fn wait_for_two_more_cuts(cluster: &Cluster) {
    for _ in 0..2 {
        cluster.wait_for_cut(cluster.position().await).await;
    }
}

fn files<'a>(cut: &'a Cut, table: &str) -> Vec<&'a DataFile> {
    let id = cut.catalog.database("postgres").unwrap().table("public", table).unwrap().id;
    cut.tables[&id].files().collect()
}

async fn random_changes(grammar: &'static str, sessions: usize) {
    let (cluster, published) = start(&["--shards", "2"]).await;
    // So that there is something to rebuild, whatever becomes of the grammar's tables.
    cluster.psql("CREATE TABLE untouched AS SELECT 1 AS n").await;
    // Some of these errors come after the write has taken effect.
    cluster.tidemark(&["store-faults", "--errors", "20%"]).await;
    let churn = Churn::start(&cluster, grammar, sessions).await;
    for _ in 0..3 * scale() {
        // Rows and schemas change between an image's position and the cut that it enters.
        tokio::join!(churn.wait_for_rounds(1), cluster.compact());
        wait_for_two_more_cuts(&cluster).await;
    }
    churn.stop().await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    // The row store, with which the cuts are compared, is then rebuilt from the images.
    cluster.rebuild_pageservers().await;
    check_some(&cluster, &published, 8).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_writes_with_a_failing_store() {
    random_changes(churn::ROWS, 8).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_schema_changes_with_a_failing_store() {
    random_changes(churn::SCHEMAS, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_publisher_is_killed_at_each_step() {
    let (cluster, published) = start(&["--store-latency", "20ms..100ms"]).await;
    let churn = Churn::start(&cluster, churn::ROWS, 4).await;
    let mut checked: Vec<Arc<Cut>> = Vec::new();
    for (step, loses_disk) in
        [("", false), ("drafted", true), ("uploaded", false), ("published", true)]
    {
        wait_for_two_more_cuts(&cluster).await;
        REPLICAS.iter().for_each(|name| cluster.hold_transcoder_of(name, step));
        let publisher = cluster.held_transcoder().await;
        let before = published.newest().await;
        cluster.kill(&publisher).await;
        cluster.release_transcoder();
        if loses_disk {
            cluster.wipe(&publisher).await;
            wait_for_two_more_cuts(&cluster).await;
        }
        cluster.start_node(&publisher).await;
        cluster.wait_until_whole().await;
        wait_for_two_more_cuts(&cluster).await;
        let after = published.cuts_after(before.position).await;
        checked.extend([before, after.last().unwrap().clone()]);
    }
    churn.stop().await;
    published.assert_same_as_row_store(&cluster, &checked).await;
    check_some(&cluster, &published, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_publisher_wakes_up_with_a_cut_in_hand() {
    let (cluster, published) = start(&[]).await;
    let churn = Churn::start(&cluster, churn::ROWS, 4).await;
    wait_for_two_more_cuts(&cluster).await;
    REPLICAS.iter().for_each(|name| cluster.hold_transcoder_of(name, "uploaded"));
    let deposed = cluster.held_transcoder().await;
    let cuts_by_deposed = async || cluster.metric(&deposed, "tidemark_lake_cuts_total").await;
    let (before, count_before) = (published.newest().await, cuts_by_deposed().await);
    cluster.pause(&deposed).await;

    // Its successor has claimed the head and published nothing, so only the claim can stop it.
    let successor = cluster.held_transcoder().await;
    cluster.hold_transcoder_of(&deposed, "");
    cluster.resume(&deposed).await;
    let generation = async || cluster.metric(&deposed, "tidemark_pageserver_generation").await;
    wait_until("the first to learn that it is deposed", async || generation().await == 0.0).await;
    assert_ne!(successor, deposed);
    assert_eq!(published.newest().await.position, before.position);
    assert_eq!(cuts_by_deposed().await, count_before);

    cluster.release_transcoder();
    wait_for_two_more_cuts(&cluster).await;
    churn.stop().await;
    let after = published.cuts_after(before.position).await;
    published.assert_same_as_row_store(&cluster, &[before, after.last().unwrap().clone()]).await;
    check_some(&cluster, &published, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_lands_as_one_file_and_holds_retention_back() {
    let (cluster, published) = start(&["--retention", "1s", "--memory-table", "1MB"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n, gen_random_uuid() AS id").await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    cluster.psql("INSERT INTO t VALUES (0)").await;
    let publisher = cluster.held_transcoder().await;
    let before = published.newest().await;

    let insert = "INSERT INTO t SELECT n, gen_random_uuid() FROM generate_series(1, 20000) n";
    let expired = (cluster.position().await, std::time::Instant::now());
    let has_outlived_retention = async || {
        cluster.psql(insert).await;
        let position = cluster.position().await;
        let is_archived = async || cluster.status_of(&publisher).await.archived >= Some(expired.0);
        position > expired.0 && expired.1.elapsed().as_secs() >= 5 && is_archived().await
    };
    wait_until("the uploader to have gone on for longer than retention", has_outlived_retention)
        .await;
    let request = Request::new(before.cursor.clone(), ReadAt::exactly(before.position + 1));
    FeedClient::new(&cluster.config()).diff(request).await.expect("the cut is still retained");

    cluster.hold_transcoder_of(&publisher, "published");
    let after =
        wait_for("the backlog's cut", async || published.cuts_after(before.position).await.pop())
            .await;
    assert_eq!(files(&after, "t").len(), files(&before, "t").len() + 1);
    published.assert_same_as_row_store(&cluster, &[after]).await;

    cluster.release_transcoder();
    let has_let_go = async || {
        cluster.tidemark(&["checkpoint", "--compact"]).await;
        cluster.psql("INSERT INTO t VALUES (0)").await;
        let oldest = cluster.metric(&publisher, "tidemark_pageserver_oldest_position").await;
        oldest > before.position.0 as f64
    };
    wait_until("retention to move on", has_let_go).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_store_stops_neither_commits_nor_warm_reads() {
    let (cluster, published) = start(&[]).await;
    let mut followed = published.lake.follow();
    patiently("a first cut", followed.wait_for(Option::is_some)).await.unwrap();
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    cluster.checkpoint().await;
    cluster.psql("UPDATE t SET n = -n WHERE n % 3 = 0").await;
    let position = cluster.position().await;
    let has_it = |cut: &Option<Arc<Cut>>| cut.as_ref().is_some_and(|cut| cut.position >= position);
    let cut = patiently("the cut", followed.wait_for(has_it)).await.unwrap().clone().unwrap();

    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql("DELETE FROM t WHERE n % 5 = 0; INSERT INTO t VALUES (0)").await;
    patiently("a warm read", published.assert_same_as_row_store(&cluster, &[cut])).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;
    cluster.wait_for_cut(cluster.position().await).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    check_some(&cluster, &published, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_changed_tables_get_new_files_and_hot_ones_stay_small() {
    let (cluster, published) = start(&[]).await;
    let setup = "CREATE TABLE still AS SELECT 1 AS n;
                 CREATE TABLE hot AS SELECT n, 0 AS count FROM generate_series(1, 1000) n";
    cluster.psql(setup).await;
    cluster.checkpoint().await;
    let objects = table_objects(&cluster).await;
    cluster
        .psql("CREATE INDEX ON hot (n); VACUUM FREEZE; BEGIN; DELETE FROM still; ROLLBACK")
        .await;
    cluster.checkpoint().await;
    assert_eq!(table_objects(&cluster).await, objects);

    // Each round leaves a file with one live row behind.
    let (client, mut most_files) = (cluster.connect().await, 0);
    for round in 0..50 {
        let update = format!("UPDATE hot SET count = count + 1 WHERE n > {round};");
        client.batch_execute(&update.repeat(3)).await.unwrap();
        cluster.wait_for_cut(cluster.position().await).await;
        let cut = published.newest().await;
        assert!(files(&cut, "hot").iter().all(|file| file.rows() <= 1000));
        most_files = most_files.max(files(&cut, "hot").len());
    }
    assert!(most_files < 40, "{most_files} files");
    check_some(&cluster, &published, 2).await;
}
