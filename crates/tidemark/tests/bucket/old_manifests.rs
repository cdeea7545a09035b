//! An earlier manifest that is put back counts only while all that it stands on is there.

use std::fs;
use std::path::{Path, PathBuf};

use testkit::{Cluster, wait_until};

use crate::manifests::{
    COUNT, GENERATION, MANIFEST, SECOND, add_row, assert_the_bucket_alone_has, change_bucket, start,
};
use crate::support::*;

#[tokio::test]
async fn a_restore_does_not_go_back_to_a_first_manifest_whose_log_has_expired() {
    let cluster = start().await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let (root, aside) = (bucket(&cluster), cluster.dir().join("aside"));
    fs::remove_file(root.join(MANIFEST)).unwrap();
    fs::rename(root.join("genesis"), &aside).unwrap();
    cluster.start_node("store-1").await;
    pageserver::restore::write_first_manifests(&cluster.config()).await.unwrap();
    fs::rename(&aside, root.join("genesis")).unwrap();

    // With a gap at the start of the log, and then with no log.
    let runs = Vec::from_iter(files(&root.join("log")).into_keys());
    for expired in [&runs[..runs.len() - 1], &runs[runs.len() - 1..]] {
        expired.iter().for_each(|run| fs::remove_file(run).unwrap());
        let before = files(&root);
        assert_fails(cluster.try_tidemark(&["restore"]).await, MANIFEST);
        assert_eq!(files(&root), before);
    }
}

#[tokio::test]
async fn a_restore_without_the_genesis_does_not_go_back_to_the_first_layers() {
    let cluster = Cluster::start().await;
    let root = bucket(&cluster);
    let archived = async || cluster.status_of("pageserver-1").await.archived;
    wait_until("the first layers", async || archived().await > Some(base::Lsn::ZERO)).await;
    let first = fs::read(root.join(MANIFEST)).unwrap();
    // A start that takes half a minute has gone past them.
    if files(&root.join("pages")).keys().any(|it| it.to_string_lossy().contains("/changes-")) {
        return;
    }
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    add_row(&cluster).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    fs::write(root.join(MANIFEST), first).unwrap();
    fs::remove_file(root.join("genesis")).unwrap();
    let runs = Vec::from_iter(files(&root.join("log")).into_keys());
    runs[..runs.len() - 1].iter().for_each(|run| fs::remove_file(run).unwrap());
    let before = files(&root);
    assert_fails(cluster.try_tidemark(&["restore"]).await, MANIFEST);
    assert_eq!(files(&root), before);
}

#[tokio::test]
async fn a_restore_does_not_go_back_to_an_old_manifest_whose_log_has_expired() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let root = bucket(&cluster);
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    let old = fs::read(root.join(MANIFEST)).unwrap();
    for _ in 0..2 {
        add_row(&cluster).await;
    }
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    let last = fs::read(root.join(MANIFEST)).unwrap();
    fs::write(root.join(MANIFEST), old).unwrap();
    let runs = Vec::from_iter(files(&root.join("log")).into_keys());
    runs[..runs.len() - 1].iter().for_each(|run| fs::remove_file(run).unwrap());
    assert_fails(cluster.try_tidemark(&["restore"]).await, MANIFEST);
    fs::write(root.join(MANIFEST), last).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "3");
}

/// Copies a backup over the bucket, and deletes nothing.
async fn put_back(backup: &Path, root: &Path) {
    testkit::run(tokio::process::Command::new("cp").arg("-a").arg(backup.join(".")).arg(root))
        .await;
}

/// The log is deleted by hand, as by a version that left no note of it.
#[tokio::test]
async fn a_restore_does_not_go_back_to_a_backup_that_has_its_old_log() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let (root, old) = (bucket(&cluster), cluster.dir().join("old"));
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    change_bucket(&cluster, async |it| copy_dir(it, &old).await).await;
    for _ in 0..3 {
        add_row(&cluster).await;
    }
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let runs = Vec::from_iter(files(&root.join("log")).into_keys());
    runs[..runs.len() - 1].iter().for_each(|run| fs::remove_file(run).unwrap());

    put_back(&old, &root).await;
    let before = files(&root);
    assert_fails(cluster.try_tidemark(&["restore"]).await, MANIFEST);
    assert_eq!(files(&root), before);
}

#[tokio::test]
async fn a_restore_does_not_go_back_to_a_backup_when_all_later_log_has_expired() {
    let options = ["--replicas=1", "--retention=1s", "--cut-interval=1s", "--lake-grace=1s"];
    let cluster = Cluster::start_with(&options).await;
    let (root, old) = (bucket(&cluster), cluster.dir().join("old"));
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    change_bucket(&cluster, async |it| copy_dir(it, &old).await).await;
    add_row(&cluster).await;
    let runs = files(&root.join("log"));
    wait_until("the log has expired", async || {
        cluster.psql("INSERT INTO t VALUES (1)").await;
        cluster.tidemark(&["checkpoint", "--compact"]).await;
        runs.keys().all(|run| !run.exists())
    })
    .await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    // As after a quiet spell.
    files(&root.join("log")).into_keys().for_each(|run| fs::remove_file(run).unwrap());

    let last = fs::read(root.join(MANIFEST)).unwrap();
    put_back(&old, &root).await;
    assert_fails(cluster.try_tidemark(&["restore"]).await, MANIFEST);
    fs::write(root.join(MANIFEST), last).unwrap();
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql("SELECT count(*) > 2 FROM t").await, "t");
}

#[tokio::test]
async fn a_restore_takes_no_manifest_from_before_the_last_restore() {
    let cluster = Cluster::start_with(&["--shards", "2", "--replicas", "1"]).await;
    let (root, second) = (bucket(&cluster), "pages/1/manifest");
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    let old = fs::read(root.join(second)).unwrap();
    assert_the_bucket_alone_has(&cluster, "1").await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    fs::write(root.join(second), old).unwrap();
    assert_fails(cluster.try_tidemark(&["restore"]).await, second);
}

#[tokio::test]
async fn a_restore_takes_no_old_manifest_whose_layers_have_been_swept() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let root = bucket(&cluster);
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    let layers = files(&root.join("pages"));
    let old = fs::read(root.join(MANIFEST)).unwrap();
    for _ in 0..2 {
        add_row(&cluster).await;
    }
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    fs::write(root.join(MANIFEST), old).unwrap();
    let images = layers.into_keys().filter(|it| it.to_string_lossy().contains("/images-"));
    images.for_each(|image| fs::remove_file(image).unwrap());
    assert_fails(cluster.try_tidemark(&["restore"]).await, MANIFEST);
}

/// Only at a checkpoint does another shard's layer end where a run of log begins.
#[tokio::test]
async fn a_restore_takes_no_old_manifest_of_another_shard_whose_layers_have_been_swept() {
    let cluster = Cluster::start_with(&["--shards", "2", "--replicas", "1"]).await;
    let (root, second) = (bucket(&cluster), "pages/1/manifest");
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    let position = cluster.position().await;
    cluster.checkpoint().await;
    let (layers, old) = (files(&root.join("pages/1")), fs::read(root.join(second)).unwrap());
    add_row(&cluster).await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    fs::write(root.join(second), old).unwrap();
    fs::create_dir_all(root.join("epochs/expired")).unwrap();
    fs::write(root.join(format!("epochs/expired/{:016X}", position.0)), []).unwrap();
    let images = layers.into_keys().filter(|it| it.to_string_lossy().contains("/images-"));
    images.for_each(|image| fs::remove_file(image).unwrap());
    assert_fails(cluster.try_tidemark(&["restore"]).await, second);
}

/// The first shard is stopped before its layers expire, and so holds the log back.
#[tokio::test]
async fn a_manifest_from_before_a_sweep_is_neither_claimed_nor_restored() {
    let options = ["--shards=2", "--replicas=1", "--retention=5s", "--lake-grace=1s"];
    let cluster = Cluster::start_with(&options).await;
    let (root, second) = (bucket(&cluster), "pages/1/manifest");
    let (pages, [backup, last]) =
        (root.join("pages/1"), ["1", "2"].map(|it| cluster.dir().join(it)));
    let manifest = |dir: &Path| fs::read(dir.join("manifest")).unwrap();
    let position = cluster.position().await;
    let has_snapshot = |is_later: bool| {
        files(&pages).keys().any(|layer| {
            let end = layer.to_str().unwrap().split_once("/snapshot-").map(|it| &it.1[17..33]);
            end.is_some_and(|end| (u64::from_str_radix(end, 16).unwrap() > position.0) == is_later)
        })
    };
    let hold = cluster.rows_at(position).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    wait_until("a later snapshot", async || {
        add_row(&cluster).await;
        has_snapshot(true)
    })
    .await;
    add_row(&cluster).await;
    let rows = cluster.psql(COUNT).await;
    change_bucket(&cluster, async |_| copy_dir(&pages, &backup).await).await;
    cluster.stop_node("pageserver-1").await;
    drop(hold);
    wait_until("a sweep", async || !has_snapshot(false)).await;

    cluster.wipe("pageserver-2").await;
    change_bucket(&cluster, async |_| {
        copy_dir(&pages, &last).await;
        put_back(&backup, &pages).await;
    })
    .await;
    cluster.start_node("pageserver-2").await;
    wait_until("it has noticed", async || {
        assert!(manifest(&pages) == manifest(&backup), "it has been claimed");
        cluster.status_of("pageserver-2").await.problem.is_some_and(|it| it.contains(second))
    })
    .await;

    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    copy_dir(&last, &pages).await;
    fs::write(root.join(second), manifest(&backup)).unwrap();
    assert_fails(cluster.try_tidemark(&["restore"]).await, second);
    fs::write(root.join(second), manifest(&last)).unwrap();
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, rows);
}

const NOTES: &str = "epochs/swept/1/";

/// As if the second shard had gone much further, and swept.
async fn note_a_later_sweep(cluster: &Cluster) {
    change_bucket(cluster, async |root| {
        fs::create_dir_all(root.join(NOTES)).unwrap();
        fs::write(root.join(NOTES).join("0-1000"), []).unwrap();
    })
    .await;
}

async fn names_the_note(cluster: &Cluster, name: &str) -> bool {
    cluster.status_of(name).await.problem.is_some_and(|it| it.contains(NOTES))
}

/// As one that was cut off while the uploader went on, and then finds a backup.
#[tokio::test]
async fn a_follower_claims_no_manifest_from_before_a_sweep_that_it_has_missed() {
    let cluster = Cluster::start_with(&["--shards=2", "--query-nodes=0"]).await;
    cluster.checkpoint().await;
    let [mut leader, mut follower] = ["pageserver-3", "pageserver-4"];
    if cluster.metric(follower, GENERATION).await > 0.0 {
        (leader, follower) = (follower, leader);
    }
    note_a_later_sweep(&cluster).await;
    cluster.stop_node(leader).await;
    wait_until("it has noticed", async || {
        assert_eq!(cluster.metric(follower, GENERATION).await, 0.0, "it has been claimed");
        names_the_note(&cluster, follower).await
    })
    .await;
}

/// Its pageserver's disk is an old one too, so it takes itself for the last uploader.
#[tokio::test]
async fn a_lost_manifest_is_not_written_again_from_one_whose_layers_have_been_swept() {
    let cluster = Cluster::start_with(&["--shards=2", "--replicas=1", "--query-nodes=0"]).await;
    let root = bucket(&cluster);
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster.stop_node("pageserver-2").await;
    note_a_later_sweep(&cluster).await;
    let pages = files(&root.join("pages/1"));
    let is_first = |it: &&PathBuf| it.to_str().unwrap().contains("/images-");
    let swept = pages.keys().find(is_first).unwrap();
    let on_disk = files(&cluster.dir().join("nodes/pageserver-2"));
    let copies = on_disk.keys().filter(|it| it.file_name() == swept.file_name());
    change_bucket(&cluster, async |_| {
        copies.chain([swept]).for_each(|it| fs::remove_file(it).unwrap());
        fs::remove_file(root.join(SECOND)).unwrap();
    })
    .await;
    cluster.start_node("pageserver-2").await;
    let log = cluster.dir().join("logs/pageserver-2.log");
    wait_until("it has noticed", async || {
        assert!(!root.join(SECOND).exists(), "it has been written");
        fs::read_to_string(&log).unwrap().contains(NOTES)
    })
    .await;
}

/// It has every file, and no safekeeper says that the log has gone on. Its sweep would delete the later layers.
#[tokio::test]
async fn a_lost_manifest_is_not_written_again_from_one_whose_log_has_expired() {
    let options = ["--replicas=1", "--retention=1s", "--cut-interval=1s", "--lake-grace=1s"];
    let (cluster, name) = (Cluster::start_with(&options).await, "pageserver-1");
    let (root, [old, last]) = (bucket(&cluster), ["1", "2"].map(|it| cluster.dir().join(it)));
    cluster.checkpoint().await;
    // A restart would begin another generation, which shows the disk to be old.
    cluster.pause(name).await;
    copy_dir(&cluster.node_dir(name), &old).await;
    cluster.resume(name).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    let runs = files(&root.join("log"));
    wait_until("the log has expired", async || {
        cluster.psql("UPDATE t SET n = n + 1").await;
        cluster.tidemark(&["checkpoint", "--compact"]).await;
        runs.keys().all(|run| !run.exists())
    })
    .await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    fs::create_dir(cluster.dir().join("nodes")).unwrap();
    copy_dir(&old, &cluster.node_dir(name)).await;
    fs::rename(root.join(MANIFEST), &last).unwrap();

    for name in ["store-1", name] {
        cluster.start_node(name).await;
    }
    wait_until("it has noticed", async || {
        assert!(!root.join(MANIFEST).exists(), "it has been written");
        cluster.log(name).contains("cannot be written from here")
    })
    .await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::rename(&last, root.join(MANIFEST)).unwrap();
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "1");
}

/// What only the last manifest names would seem to be garbage.
#[tokio::test]
async fn the_lake_is_not_swept_on_the_word_of_another_shards_old_manifest() {
    let options = ["--shards=2", "--replicas=1", "--query-nodes=0", "--retention=5s"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster.stop_node("pageserver-1").await;
    note_a_later_sweep(&cluster).await;
    let unnamed = bucket(&cluster).join("lake/0000000000000000-unnamed.parquet");
    change_bucket(&cluster, async |_| fs::write(&unnamed, []).unwrap()).await;
    cluster.start_node("pageserver-1").await;
    let log = cluster.dir().join("logs/pageserver-1.log");
    wait_until("it has noticed", async || {
        assert!(unnamed.exists(), "it has been swept");
        fs::read_to_string(&log).unwrap().contains(NOTES)
    })
    .await;
}

#[tokio::test]
async fn a_round_that_was_cut_short_is_restored_though_all_earlier_log_has_expired() {
    let cluster = Cluster::start_with(&["--replicas", "1"]).await;
    let root = bucket(&cluster);
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    let (last, runs) = (fs::read(root.join(MANIFEST)).unwrap(), files(&root.join("log")));
    add_row(&cluster).await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    // Its layers are there, and of its log only the end.
    fs::write(root.join(MANIFEST), last).unwrap();
    for (number, run) in files(&root.join("log")).into_keys().rev().enumerate() {
        assert!(number > 0 || !runs.contains_key(&run));
        let name = run.file_name().unwrap().to_str().unwrap();
        let start = u64::from_str_radix(&name[..16], 16).unwrap() + 8;
        match number {
            0 => fs::rename(&run, run.with_file_name(format!("{start:016X}{}", &name[16..]))),
            _ => fs::remove_file(&run),
        }
        .unwrap();
    }
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "1");
}
