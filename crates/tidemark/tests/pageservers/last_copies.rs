//! A replica that has been away has the last copy of what the bucket has lost.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use pgformat::wal::segment_name;
use testkit::{Cluster, Job, run, wait_until};
use tokio::process::Command;

use crate::losses::{
    SHORT_RETENTION, TABLE, assert_bucket_has_table, end_of, flip_a_bit, lake_objects,
    layers_in_bucket, wait_until_nothing_is_lost,
};
use crate::replicas::wait_until_trimmed;
use crate::support::*;

/// Leaves both replicas down: the uploader with no directory, and the follower with `t` in layers of its
/// own. The log after those is trimmed. Gives the follower, and the change layers that it never adopted.
async fn leave_follower_behind(cluster: &Cluster) -> (&'static str, Vec<PathBuf>) {
    cluster.checkpoint().await;
    let (uploader, follower) = roles(cluster).await;
    let adopted = cluster.status_of(uploader).await.archived.unwrap();
    wait_for_manifest(cluster, follower, adopted).await;
    // So that the follower's layers stay its own.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(TABLE).await;
    let position = cluster.position().await;
    write_megabytes(cluster, 3).await;
    let changes = || files(&cluster.node_dir(follower).join("layers"), "changes-").into_keys();
    let is_later = |it: &PathBuf| end_of(it) > Some(format!("{:016X}", position.0));
    wait_until("layers of its own", async || changes().filter(is_later).count() > 1).await;
    cluster.kill(follower).await;
    let before = BTreeSet::from_iter(layers_in_bucket(cluster).await);
    cluster.tidemark(&["store-faults", "--clear"]).await;
    trim_log(cluster).await;
    cluster.wipe(uploader).await;
    let mut new = layers_in_bucket(cluster).await;
    new.retain(|it| !before.contains(it) && it.to_string_lossy().contains("/changes-"));
    (follower, new)
}

pub async fn trim_log(cluster: &Cluster) {
    let needed_segment = segment_name(cluster.position().await);
    for _ in 0..3 {
        cluster.psql("CREATE TABLE s (); DROP TABLE s; SELECT pg_switch_wal()").await;
    }
    write_megabytes(cluster, 1).await;
    cluster.checkpoint().await;
    wait_until_trimmed(cluster, &needed_segment).await;
}

async fn assert_follower_mends(cluster: &Cluster, follower: &str) {
    wait_until("a takeover", async || metric(cluster, follower, "generation").await > 0).await;
    cluster.checkpoint().await;
    wait_until_nothing_is_lost(cluster, follower).await;
    let aside = cluster.node_dir(follower).join("aside");
    wait_until("what was set aside to go", async || !aside.exists()).await;
    assert_bucket_has_table(cluster).await;
}

#[tokio::test]
async fn a_replica_whose_catalog_is_damaged_keeps_the_last_copy() {
    let cluster = Cluster::start_with(&["--memory-table", "1MB"]).await;
    let (follower, lost) = leave_follower_behind(&cluster).await;
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    flip_a_bit(&cluster.node_dir(follower).join("catalog"));
    cluster.start_node(follower).await;
    assert_follower_mends(&cluster, follower).await;
}

#[tokio::test]
async fn a_replica_from_before_a_restore_makes_the_last_copy_again() {
    let cluster = Cluster::start_with(&["--memory-table", "1MB"]).await;
    let (follower, lost) = leave_follower_behind(&cluster).await;
    cluster.tidemark(&["down", "--now"]).await;
    for number in 1..=3 {
        cluster.wipe(&format!("safekeeper-{number}")).await;
    }
    cluster.tidemark(&["restore"]).await;
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.up(&[]).await;
    // The other would make them again from the archived log.
    cluster.wipe(REPLICAS.into_iter().find(|it| *it != follower).unwrap()).await;
    assert_follower_mends(&cluster, follower).await;
}

pub async fn lose_archived_log(cluster: &Cluster) {
    let runs = files(&bucket_dir(cluster).await.join("log"), "");
    runs.keys().for_each(|path| fs::remove_file(path).unwrap());
}

#[tokio::test]
async fn a_replica_that_has_only_some_of_a_lost_layer_comes_up_and_keeps_that_aside() {
    let cluster = Cluster::start_with(&["--memory-table", "1MB"]).await;
    let (follower, lost) = leave_follower_behind(&cluster).await;
    // It may have been killed before its catalog named the newest file. A start deletes such a
    // file, and gets no further without the store.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.start_node(follower).await;
    let is_stuck = async || cluster.log(follower).contains("rebuilding from the bucket");
    wait_until("it to miss the log", is_stuck).await;
    cluster.kill(follower).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    let dir = cluster.node_dir(follower);
    let own = files(&dir.join("layers"), "changes-").into_keys().max_by_key(|it| end_of(it));
    let own = own.unwrap();
    // It has a part of this one.
    let last = lost.iter().filter(|it| end_of(it) >= end_of(&own)).min_by_key(|it| end_of(it));
    let (last, object) = (last.unwrap(), fs::read(last.unwrap()).unwrap());
    let uploader = REPLICAS.into_iter().find(|it| *it != follower).unwrap();
    // A replica starts from the newest snapshot.
    cluster.start_node(uploader).await;
    cluster.compact().await;
    cluster.wipe(uploader).await;
    fs::remove_file(last).unwrap();
    lose_archived_log(&cluster).await;

    cluster.start_node(follower).await;
    cluster.wait_for_state(follower, node::State::Up).await;
    let is_rebuilt = async || metric(&cluster, follower, "rebuilds_total").await > 0;
    wait_until("a rebuild", is_rebuilt).await;
    let kept = dir.join("aside").join(own.file_name().unwrap());
    // If the two replicas cut the log alike, it had all, and has stood in for it.
    assert!(kept.exists() || end_of(last) == end_of(&own));
    fs::write(last, object).unwrap();
    wait_until("what was set aside to go", async || !dir.join("aside").exists()).await;
}

#[tokio::test]
async fn what_is_aside_outlasts_an_older_copy_of_the_bucket() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    let bucket = bucket_dir(&cluster).await;
    let [older, newer] = ["older", "newer"].map(|name| cluster.dir().join(name));
    cluster.checkpoint().await;
    cluster.stop_node("store-1").await;
    run(Command::new("cp").arg("--archive").arg(&bucket).arg(&older)).await;
    cluster.start_node("store-1").await;

    // The follower has a file that no catalog names, and so cannot stand in with it.
    let (uploader, follower, lost) = fill_without_follower(&cluster, 1).await;
    let (dir, lost) = (cluster.node_dir(follower), lost.first().unwrap());
    let mut name = lost.file_name().unwrap().to_str().unwrap().to_owned();
    name.replace_range(name.len() - 8.., "00000000");
    fs::copy(lost, dir.join("layers").join(&name)).unwrap();
    flip_a_bit(&dir.join("catalog"));
    trim_log(&cluster).await;
    cluster.compact().await;
    cluster.wipe(uploader).await;
    let object = fs::read(lost).unwrap();
    fs::remove_file(lost).unwrap();
    lose_archived_log(&cluster).await;
    cluster.start_node(follower).await;
    wait_until("a takeover", async || metric(&cluster, follower, "generation").await > 0).await;
    let kept = dir.join("aside").join(name);
    assert!(kept.exists());

    let exchange = async |out: &PathBuf, other: &PathBuf| {
        cluster.stop_node("store-1").await;
        fs::rename(&bucket, out).and_then(|()| fs::rename(other, &bucket)).unwrap();
        cluster.start_node("store-1").await;
    };
    cluster.stop_node(follower).await;
    exchange(&newer, &older).await;
    cluster.start_node(follower).await;
    let has_noticed = async || cluster.log(follower).contains("older");
    wait_until("the replica to notice", has_noticed).await;
    cluster.wait_for_round(follower, Job::Aside).await;
    assert!(kept.exists());

    exchange(&older, &newer).await;
    fs::write(lost, object).unwrap();
    wait_until("what was set aside to go", async || !kept.exists()).await;
}

#[tokio::test]
async fn a_replica_that_cannot_catch_up_stands_in_for_the_changes_that_it_has() {
    let cluster = Cluster::start_with(&["--memory-table", "1MB"]).await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    wait_for_manifest(&cluster, follower, cluster.status_of(uploader).await.archived.unwrap())
        .await;
    let before = BTreeSet::from_iter(layers_in_bucket(&cluster).await);
    cluster.pause(follower).await;
    cluster.psql(TABLE).await;
    cluster.checkpoint().await;
    let mut lost = layers_in_bucket(&cluster).await;
    lost.retain(|it| !before.contains(it) && it.to_string_lossy().contains("/changes-"));

    // The follower cuts layers of its own, and hears of no manifest.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.resume(follower).await;
    write_megabytes(&cluster, 3).await;
    let changes = || files(&cluster.node_dir(follower).join("layers"), "changes-").into_keys();
    let end = lost.iter().map(|it| end_of(it)).max().unwrap();
    // The catalog may not name the newest yet.
    let later = || changes().filter(|it| end_of(it) > end).count();
    wait_until("layers of its own", async || later() > 1).await;
    cluster.kill(follower).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    trim_log(&cluster).await;
    cluster.wipe(uploader).await;
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    lose_archived_log(&cluster).await;

    cluster.start_node(follower).await;
    wait_until("a takeover", async || metric(&cluster, follower, "generation").await > 0).await;
    assert_bucket_has_table(&cluster).await;
}

/// The follower has `t` as changes. It is down while those are imaged, and expire.
#[tokio::test]
async fn a_replica_that_was_down_for_longer_than_the_retention_makes_unchanged_images_again() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    cluster.psql(TABLE).await;
    cluster.psql("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(20001, 40000) n").await;
    let wide = "CREATE INDEX wide ON t (v) INCLUDE (id) WITH (fillfactor = 10)";
    cluster.psql(wide).await;
    cluster.psql("CREATE TABLE changed WITH (autovacuum_enabled = off) AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    wait_for_manifest(&cluster, follower, cluster.status_of(uploader).await.archived.unwrap())
        .await;
    cluster.kill(follower).await;
    cluster.psql("UPDATE changed SET n = 2").await;
    let dir = cluster.node_dir(follower);
    let away = dir.with_extension("away");
    fs::rename(&dir, &away).unwrap();
    cluster.down().await;
    cluster.up(&SHORT_RETENTION).await;
    trim_log(&cluster).await;
    cluster.compact_until_expired().await;

    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    fs::rename(&away, &dir).unwrap();
    let mut lost = lake_objects(&cluster, "-image.parquet").await;
    // The first parts of the wide index share their layers with no other stripe.
    let images = files(&bucket_dir(&cluster).await.join("pages"), "images-");
    lost.extend(images.into_iter().max_by_key(|(_, bytes)| *bytes).map(|(path, _)| path));
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.start_node(follower).await;
    cluster.wait_for_state(follower, node::State::Up).await;
    // A read fails only once every replica has refused it.
    cluster.start_node(uploader).await;
    cluster.cold_failover().await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t WHERE v = md5(id::text)").await, "40000");
    let by_index = "SET enable_seqscan = off; SELECT count(*) FROM t WHERE v > ''";
    assert_eq!(cluster.psql(by_index).await, "40000");
    let changed = cluster.connect().await.simple_query("SELECT n FROM changed").await;
    assert!(changed.is_err(), "old pages stand in for a table that has changed");
}

/// Kills the follower, and fills `t` in so many rounds. Gives the uploader, the follower, and the change
/// layers that it has missed, oldest first.
pub async fn fill_without_follower(
    cluster: &Cluster,
    rounds: usize,
) -> (&'static str, &'static str, Vec<PathBuf>) {
    cluster.checkpoint().await;
    let (uploader, follower) = roles(cluster).await;
    let adopted = cluster.status_of(uploader).await.archived.unwrap();
    wait_for_manifest(cluster, follower, adopted).await;
    cluster.kill(follower).await;
    let (client, pages) = (cluster.connect().await, client_of(cluster, uploader));
    client.batch_execute(&format!("{TABLE} WHERE false")).await.unwrap();
    for round in 0..rounds {
        let rows = "SELECT n, md5(n::text) FROM generate_series(1, 20000) n";
        let insert = format!("INSERT INTO t {rows} WHERE n % {rounds} = {round}");
        client.batch_execute(&insert).await.unwrap();
        pages.checkpoint(cluster.position().await, false).await.unwrap();
    }
    let changes = files(&bucket_dir(cluster).await.join("pages"), "changes-").into_keys();
    let missed = changes.filter(|it| end_of(it) > Some(format!("{:016X}", adopted.0)));
    (uploader, follower, missed.collect())
}

/// Only the first lost layer begins within its reach. The archive takes it past the others, and no further.
#[tokio::test]
async fn a_replica_that_cannot_catch_up_stands_in_for_the_changes_that_it_made_on_the_way() {
    stranded_follower_mends(3, 0).await
}

/// As it must keep the images that an earlier attempt has made again.
#[tokio::test]
async fn a_replica_that_goes_on_from_its_old_catalog_keeps_what_it_has_fetched() {
    stranded_follower_mends(1, 1).await
}

/// All that the follower has missed is lost. It has the last few, and the archive has the log of the others.
async fn stranded_follower_mends(archived: usize, fetched: usize) {
    let cluster = Cluster::start().await;
    let (uploader, follower, lost) = fill_without_follower(&cluster, archived + fetched).await;
    trim_log(&cluster).await;
    cluster.wipe(uploader).await;
    let (archived, fetched) = lost.split_at(lost.len() - fetched);
    for layer in fetched {
        let copy = cluster.node_dir(follower).join("layers").join(layer.file_name().unwrap());
        fs::copy(layer, copy).unwrap();
    }
    // So that it begins with a rebuild, and not by deleting what its catalog does not name.
    flip_a_bit(&cluster.node_dir(follower).join("catalog"));
    let log = bucket_dir(&cluster).await.join("log");
    let gap = log.join(end_of(archived.last().unwrap()).unwrap());
    let later_runs = files(&log, "").into_keys().filter(|run| *run > gap);
    later_runs.chain(lost).for_each(|path| fs::remove_file(path).unwrap());

    cluster.start_node(follower).await;
    wait_until("a takeover", async || metric(&cluster, follower, "generation").await > 0).await;
    let survey = async || cluster.try_tidemark(&["verify"]).await.is_ok();
    wait_until("every layer to be in the bucket", survey).await;
    assert_bucket_has_table(&cluster).await;
}

/// No catalog names a stand-in until the last is uploaded, and a full disk keeps none for so long.
#[tokio::test]
async fn a_replica_with_a_full_disk_stands_in_for_many_layers() {
    let options = ["--pageserver-disk", "2MB", "--cut-interval", "1h"];
    let cluster = Cluster::start_with(&options).await;
    let (uploader, follower, lost) = fill_without_follower(&cluster, 60).await;
    cluster.wipe(uploader).await;
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());

    cluster.tidemark(&["store-faults", "--latency", "300ms"]).await;
    cluster.start_node(follower).await;
    wait_until("a takeover", async || metric(&cluster, follower, "generation").await > 0).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    assert_bucket_has_table(&cluster).await;
}

/// The uploader lacks them too, and publishes more often than all the stand-ins can be uploaded.
#[tokio::test]
async fn a_replica_stands_in_for_many_layers_beside_a_busy_uploader() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h", "--memory-table", "1MB"]).await;
    let (uploader, follower, lost) = fill_without_follower(&cluster, 40).await;
    // A replica starts from the newest snapshot.
    cluster.compact().await;
    // The follower alone keeps those changes, in layers of its own, so the uploader cannot make them again.
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.start_node(follower).await;
    let own = cluster.node_dir(follower).join("layers");
    let has_written_them = async || {
        cluster.psql("CREATE TABLE s AS SELECT generate_series(1, 20000); DROP TABLE s").await;
        let later = files(&own, "changes-").into_keys();
        later.filter(|it| end_of(it) > end_of(lost.last().unwrap())).count() > 1
    };
    wait_until("the follower to write its layers", has_written_them).await;
    cluster.kill(follower).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    trim_log(&cluster).await;
    cluster.wipe(uploader).await;
    lost.iter().for_each(|path| fs::remove_file(path).unwrap());
    let (log, aside) = (bucket_dir(&cluster).await.join("log"), cluster.dir().join("log"));
    fs::rename(&log, &aside).unwrap();
    cluster.start_node(uploader).await;
    wait_until("an uploader", async || metric(&cluster, uploader, "generation").await > 0).await;

    cluster.tidemark(&["store-faults", "--latency", "300ms"]).await;
    cluster.start_node(follower).await;
    let keep_publishing = async {
        loop {
            cluster.psql("SELECT pg_current_xact_id()").await;
            let _ = client_of(&cluster, uploader).checkpoint(cluster.position().await, false).await;
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
    };
    let are_replaced = async || has_every_layer(&cluster).await;
    tokio::select! {
        () = wait_until("a manifest with stand-ins", are_replaced) => {}
        () = keep_publishing => {}
    }
    cluster.tidemark(&["store-faults", "--clear"]).await;
    for run in files(&aside, "").into_keys() {
        fs::rename(&run, log.join(run.file_name().unwrap())).unwrap();
    }
    cluster.verify().await;
    assert_bucket_has_table(&cluster).await;
}
