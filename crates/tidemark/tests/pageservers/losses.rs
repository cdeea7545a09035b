//! Objects that the bucket loses while somebody still has what they held.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use pageclient::PageClient;
use pgformat::wal::segment_name;
use testkit::{Cluster, wait_until};

use crate::last_copies::{fill_without_follower, lose_archived_log, trim_log};
use crate::replicas::wait_until_trimmed;
use crate::support::*;

pub const TABLE: &str =
    "CREATE TABLE t (id int PRIMARY KEY, v text) WITH (autovacuum_enabled = off);
                     INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 20000) n";
pub const SHORT_RETENTION: [&str; 6] =
    ["--retention", "2s", "--lake-grace", "1s", "--cut-interval", "500ms"];

pub async fn layers_in_bucket(cluster: &Cluster) -> Vec<PathBuf> {
    let pages = bucket_dir(cluster).await.join("pages");
    ["changes-", "images-", "snapshot-"]
        .iter()
        .flat_map(|it| files(&pages, it).into_keys())
        .collect()
}

pub async fn lake_objects(cluster: &Cluster, suffix: &str) -> Vec<PathBuf> {
    let all = files(&bucket_dir(cluster).await.join("lake"), "").into_keys();
    let found = Vec::from_iter(all.filter(|path| path.to_string_lossy().ends_with(suffix)));
    assert!(!found.is_empty(), "the lake has no *{suffix}");
    found
}

pub fn flip_a_bit(path: &PathBuf) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    fs::write(path, bytes).unwrap();
}

async fn wait_for_log(cluster: &Cluster, name: &str) {
    let position = cluster.position().await;
    let has_it = async || cluster.status_of(name).await.consumed >= Some(position);
    wait_until("the replica to have the log", has_it).await
}

async fn forget_all(cluster: &Cluster) {
    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    for name in REPLICAS {
        cluster.start_node(name).await;
    }
}

/// By the heap and by the index, from the bucket alone.
pub async fn assert_bucket_has_table(cluster: &Cluster) {
    forget_all(cluster).await;
    cluster.cold_failover().await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t WHERE v = md5(id::text)").await, "20000");
    let by_index = "SET enable_seqscan = off; SELECT count(*) FROM t WHERE id > 0";
    assert_eq!(cluster.psql(by_index).await, "20000");
}

pub async fn wait_until_nothing_is_lost(cluster: &Cluster, name: &str) {
    let is_well = async || cluster.status_of(name).await.problem.is_none();
    wait_until("the loss to be mended", is_well).await
}

#[tokio::test]
async fn layers_of_every_kind_are_put_back_though_nobody_reads_them() {
    let cluster = Cluster::start_with(&["--cut-interval", "100ms"]).await;
    cluster.psql(TABLE).await;
    cluster.compact().await;
    let layers = layers_in_bucket(&cluster).await;
    let whole = Vec::from_iter(layers.iter().map(|path| fs::read(path).unwrap()));
    let is_back =
        || layers.iter().zip(&whole).all(|(it, old)| fs::read(it).is_ok_and(|it| it == *old));

    layers.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("what is missing to be put back", async || is_back()).await;
    layers.iter().for_each(flip_a_bit);
    wait_until("what is damaged to be put back", async || is_back()).await;
    assert_bucket_has_table(&cluster).await;
}

#[tokio::test]
async fn a_loss_that_nobody_can_mend_is_named_and_fails_verify() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    cluster.psql(TABLE).await;
    cluster.checkpoint().await;
    let old = layers_in_bucket(&cluster).await;
    let old = old.iter().find(|path| path.to_string_lossy().contains("/changes-")).unwrap();
    trim_log(&cluster).await;
    cluster.compact().await;

    // Only old positions need it.
    cluster.wipe(REPLICAS[0]).await;
    fs::remove_file(old).unwrap();
    lose_archived_log(&cluster).await;
    cluster.start_node(REPLICAS[0]).await;
    let name = old.file_name().unwrap().to_str().unwrap();
    let error = cluster.try_tidemark(&["verify"]).await.expect_err("a layer is lost");
    assert!(error.contains(name), "{error}");
    let is_named = async || cluster.tidemark(&["status"]).await.contains(name);
    wait_until("the status to name the layer", is_named).await;
}

/// The largest takes several tables in memory, and each needs the journal of the one before.
#[tokio::test]
async fn changes_that_no_replica_has_are_made_again_from_the_archived_log() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    fill_without_follower(&cluster, 3).await;
    write_megabytes(&cluster, 70).await;
    cluster.checkpoint().await;
    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    let lost = files(&bucket_dir(&cluster).await.join("pages"), "changes-");
    for (number, path) in lost.keys().enumerate() {
        if number % 2 == 0 { fs::remove_file(path).unwrap() } else { flip_a_bit(path) }
    }
    assert_bucket_has_table(&cluster).await;
    cluster.compact().await;
    let survey = async || cluster.try_tidemark(&["verify"]).await.is_ok();
    wait_until("every layer to be in the bucket", survey).await;
    assert_bucket_has_table(&cluster).await;
}

/// The runbook lets the pageservers' directories be emptied once `verify` has passed.
#[tokio::test]
async fn verify_fails_for_damage_that_no_read_meets_until_compacting_has_mended_it() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    cluster.psql(TABLE).await;
    cluster.compact().await;
    // No listing shows this, and in such a long interval no scrub comes by.
    let images = files(&bucket_dir(&cluster).await.join("pages"), "images-");
    images.keys().for_each(flip_a_bit);
    let error = cluster.try_tidemark(&["verify"]).await.expect_err("layers are damaged");
    assert!(error.contains("/images-") && error.contains("damaged"), "{error}");
    cluster.compact().await;
    cluster.verify().await;

    // No page needs the end of a data file.
    let cut_short = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap();
        fs::write(path, &bytes[..bytes.len() - 1]).unwrap()
    };
    lake_objects(&cluster, "-image.parquet").await.iter().for_each(cut_short);
    let error = cluster.try_tidemark(&["verify"]).await.expect_err("a data file is damaged");
    assert!(error.contains("-image.parquet") && error.contains("damaged"), "{error}");
    let is_mended = async || {
        cluster.compact().await;
        cluster.try_tidemark(&["verify"]).await.is_ok()
    };
    wait_until("a new image", is_mended).await;
    assert_bucket_has_table(&cluster).await;
}

#[tokio::test]
async fn a_layer_that_is_damaged_in_the_bucket_is_not_evicted() {
    let options = ["--pageserver-disk", "32MB", "--memory-table", "4MB", "--cut-interval", "1h"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql(TABLE).await;
    cluster.compact().await;
    // No listing shows this, and in such a long interval no scrub comes by.
    let layers = layers_in_bucket(&cluster).await;
    let is_image = |path: &&PathBuf| path.to_string_lossy().contains("/images-");
    let largest = layers.iter().filter(is_image).max_by_key(|it| it.metadata().unwrap().len());
    let largest = largest.unwrap();
    let whole = fs::read(largest).unwrap();
    flip_a_bit(largest);

    write_megabytes(&cluster, 40).await;
    cluster.checkpoint().await;
    let is_back = async || fs::read(largest).is_ok_and(|bytes| bytes == whole);
    wait_until("the layer to be put back", is_back).await;
    assert_bucket_has_table(&cluster).await;
}

/// The uploader publishes changes, images of both kinds and a snapshot. All are lost, and so is its disk.
#[tokio::test]
async fn a_replica_that_takes_over_replaces_all_that_it_never_fetched() {
    let cluster = Cluster::start_with(&["--cut-interval", "500ms"]).await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    cluster.psql(TABLE).await;
    wait_for_log(&cluster, follower).await;
    cluster.pause(follower).await;
    cluster.compact().await;
    cluster.wipe(uploader).await;

    let kept = files(&cluster.node_dir(follower).join("layers"), "").into_keys();
    let kept = BTreeSet::from_iter(kept.map(|path| path.file_name().unwrap().to_owned()));
    let mut lost = layers_in_bucket(&cluster).await;
    // The genesis is left alone. A replica that was started at the same time may have its own.
    let genesis = lost.iter().filter_map(|it| end_of(it)).min();
    lost.retain(|path| !kept.contains(path.file_name().unwrap()) && end_of(path) > genesis);
    lost.extend(lake_objects(&cluster, "-image.parquet").await);
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    // The follower's layers then go on beyond the manifest's.
    cluster.resume(follower).await;
    cluster.psql("CREATE TABLE later AS SELECT 1 AS n").await;

    wait_until("a takeover", async || metric(&cluster, follower, "generation").await > 0).await;
    cluster.compact().await;
    wait_until_nothing_is_lost(&cluster, follower).await;
    cluster.checkpoint().await;
    assert_bucket_has_table(&cluster).await;
    cluster.verify().await;
}

/// Its sweep would delete what only the last manifest names.
#[tokio::test]
async fn a_manifest_from_before_a_sweep_is_not_claimed_with_stand_ins() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    cluster.psql(TABLE).await;
    wait_for_log(&cluster, follower).await;
    cluster.pause(follower).await;
    let before = BTreeSet::from_iter(layers_in_bucket(&cluster).await);
    cluster.psql("CREATE TABLE later AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.wipe(uploader).await;

    let (root, notes) = (bucket_dir(&cluster).await, "epochs/swept/0/");
    cluster.stop_node("store-1").await;
    let mut lost = layers_in_bucket(&cluster).await;
    lost.retain(|it| !before.contains(it) && it.to_string_lossy().contains("/changes-"));
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    fs::create_dir_all(root.join(notes)).unwrap();
    fs::write(root.join(notes).join("0-1000"), []).unwrap();
    let manifest = || fs::read(root.join("pages/0/manifest")).unwrap();
    let old = manifest();
    cluster.start_node("store-1").await;
    cluster.resume(follower).await;

    wait_until("a verdict", async || cluster.log(follower).contains(notes)).await;
    assert!(manifest() == old, "it has been claimed");
}

/// As above, but the follower is down for so long that it would rebuild from the bucket.
#[tokio::test]
async fn a_replica_whose_log_was_trimmed_keeps_the_last_copy() {
    last_copy_outlasts_a_rebuild(|_| {}).await
}

#[tokio::test]
async fn a_replica_that_misses_a_layer_of_its_own_makes_the_last_copy_again() {
    let remove_newest = |layers: Vec<PathBuf>| {
        fs::remove_file(layers.iter().max_by_key(|it| end_of(it)).unwrap()).unwrap()
    };
    last_copy_outlasts_a_rebuild(remove_newest).await
}

/// `harm` is given the follower's change layers while it is down.
async fn last_copy_outlasts_a_rebuild(harm: impl FnOnce(Vec<PathBuf>)) {
    let cluster = Cluster::start_with(&["--memory-table", "1MB"]).await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    wait_for_manifest(&cluster, follower, cluster.status_of(uploader).await.archived.unwrap())
        .await;
    // So that the follower's layers stay its own.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(TABLE).await;
    wait_for_log(&cluster, follower).await;
    let changes = || files(&cluster.node_dir(follower).join("layers"), "changes-").into_keys();
    let adopted = cluster.status_of(follower).await.archived.unwrap();
    let is_own = |it: &PathBuf| end_of(it) > Some(format!("{:016X}", adopted.0));
    wait_until("layers of its own", async || changes().filter(is_own).count() > 1).await;
    cluster.kill(follower).await;
    let before = BTreeSet::from_iter(layers_in_bucket(&cluster).await);
    cluster.tidemark(&["store-faults", "--clear"]).await;

    let needed_segment = segment_name(cluster.position().await);
    for _ in 0..3 {
        cluster.psql("CREATE TABLE s (); DROP TABLE s; SELECT pg_switch_wal()").await;
    }
    write_megabytes(&cluster, 1).await;
    cluster.checkpoint().await;
    wait_until_trimmed(&cluster, &needed_segment).await;
    cluster.wipe(uploader).await;
    let mut lost = layers_in_bucket(&cluster).await;
    lost.retain(|it| !before.contains(it) && it.to_string_lossy().contains("/changes-"));
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    harm(changes().collect());

    cluster.start_node(follower).await;
    wait_until("a takeover", async || metric(&cluster, follower, "generation").await > 0).await;
    cluster.checkpoint().await;
    wait_until_nothing_is_lost(&cluster, follower).await;
    assert_bucket_has_table(&cluster).await;
    cluster.verify().await;
}

pub fn end_of(layer: &std::path::Path) -> Option<String> {
    Some(layer.file_name()?.to_str()?.split('-').nth(2)?.to_owned())
}

#[tokio::test]
async fn a_lost_image_is_made_again_from_the_layers_beneath_it_before_they_expire() {
    let cluster = Cluster::start_with(&["--cut-interval", "500ms"]).await;
    cluster.psql(TABLE).await;
    cluster.compact().await;
    let imaged = cluster.position().await;
    let mut images = layers_in_bucket(&cluster).await;
    let genesis = images.iter().filter_map(|it| end_of(it)).min();
    // Snapshots too, which no replica can start without.
    images.retain(|it| !it.to_string_lossy().contains("/changes-") && end_of(it) > genesis);
    images.extend(lake_objects(&cluster, "-image.parquet").await);
    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    images.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.tidemark(&["down", "--now"]).await;

    cluster.up(&SHORT_RETENTION).await;
    let has_expired = async || {
        cluster.compact().await;
        let (uploader, _) = roles(&cluster).await;
        metric(&cluster, uploader, "oldest_position").await > imaged.0
    };
    wait_until("the changes to expire", has_expired).await;
    assert_bucket_has_table(&cluster).await;
}

#[tokio::test]
async fn nothing_expires_in_favour_of_a_damaged_image() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--cut-interval", "1h"]).await;
    let name = REPLICAS[0];
    cluster.psql(TABLE).await;
    cluster.compact().await;
    // No listing shows this, no read meets it, and in such a long interval no scrub comes by.
    let mut images = layers_in_bucket(&cluster).await;
    let genesis = images.iter().filter_map(|it| end_of(it)).min();
    images.retain(|it| it.to_string_lossy().contains("/images-") && end_of(it) > genesis);
    let imaged = cluster.position().await;
    cluster.down().await;
    images.iter().for_each(flip_a_bit);

    cluster.up(&SHORT_RETENTION[..4]).await;
    let has_expired = async || {
        cluster.compact().await;
        metric(&cluster, name, "oldest_position").await > imaged.0
    };
    wait_until("the changes to expire", has_expired).await;
    cluster.wipe(name).await;
    cluster.start_node(name).await;
    cluster.cold_failover().await;
    let by_index = "SET enable_seqscan = off; SELECT count(*) FROM t WHERE id > 0";
    assert_eq!(cluster.psql(by_index).await, "20000");
}

#[tokio::test]
async fn archived_log_is_put_back_from_the_safekeepers() {
    let cluster = Cluster::start().await;
    cluster.checkpoint().await;
    let log = bucket_dir(&cluster).await.join("log");
    let before = files(&log, "");
    cluster.psql("CREATE TABLE t ()").await;
    cluster.checkpoint().await;
    let lost = files(&log, "").into_keys().find(|path| !before.contains_key(path)).unwrap();
    fs::remove_file(&lost).unwrap();
    wait_until("the log to be put back", async || lost.exists()).await;
}

/// Read one by one, these runs would take over three minutes.
#[tokio::test]
async fn trimming_does_not_wait_for_old_log_to_be_read_again_after_a_takeover() {
    let cluster = Cluster::start().await;
    let log = bucket_dir(&cluster).await.join("log");
    cluster.psql("CREATE TABLE t ()").await;
    while files(&log, "").len() < 100 {
        cluster.psql("INSERT INTO t DEFAULT VALUES").await;
        let at = cluster.position().await;
        PageClient::new(&cluster.config()).checkpoint(at, false).await.unwrap();
    }
    let may_trim_all = async || {
        let position = cluster.position().await;
        cluster.checkpoint().await;
        let is_told = async || cluster.status_of("safekeeper-1").await.archived >= Some(position);
        wait_until("the safekeepers to be told", is_told).await
    };
    may_trim_all().await;
    cluster.kill(roles(&cluster).await.0).await;
    cluster.tidemark(&["store-faults", "--latency", "2s..2s"]).await;
    cluster.psql("INSERT INTO t DEFAULT VALUES").await;
    may_trim_all().await;
}

#[tokio::test]
async fn compacting_fails_with_the_name_of_a_lost_toast_skeleton() {
    let cluster = Cluster::start_with(&SHORT_RETENTION).await;
    let table = "CREATE TABLE t (id int, v text); ALTER TABLE t ALTER v SET STORAGE external;
                 INSERT INTO t SELECT n, repeat(md5(n::text), 200) FROM generate_series(1, 500) n;
                 VACUUM t";
    cluster.psql(table).await;
    cluster.compact_until_expired().await;
    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    for skeleton in lake_objects(&cluster, ".skeleton").await {
        let data = skeleton.to_string_lossy().replace("/skeletons/", "/data/");
        if !PathBuf::from(data).with_extension("parquet").exists() {
            fs::remove_file(skeleton).unwrap();
        }
    }
    forget_all(&cluster).await;
    let fails = async || cluster.try_tidemark(&["checkpoint", "--compact"]).await.err();
    let error = testkit::wait_for("compacting to fail", fails).await;
    assert!(error.contains(".skeleton"), "{error}");
}
