//! The few objects that are replaced, when they are lost, damaged or copied.

use std::fs;
use std::path::{Path, PathBuf};

use node::{Role, State};
use testkit::{Cluster, wait_until};

use crate::support::*;

const MANIFEST: &str = "pages/0/manifest";
const HEAD: &str = "lake/head";
const GENERATION: &str = "tidemark_pageserver_generation";
const COUNT: &str = "SELECT count(*) FROM t";

async fn start() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster
}

/// With the store stopped, so that no write comes between.
async fn change_bucket(cluster: &Cluster, change: impl AsyncFnOnce(&Path)) {
    cluster.stop_node("store-1").await;
    change(&bucket(cluster)).await;
    cluster.start_node("store-1").await;
}

fn damage(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[10] ^= 1;
    fs::write(path, bytes).unwrap();
}

async fn uploader(cluster: &Cluster) -> String {
    for name in names(cluster, Role::Pageserver) {
        if cluster.metric(&name, GENERATION).await > 0.0 {
            return name;
        }
    }
    panic!("nobody uploads")
}

async fn add_row(cluster: &Cluster) {
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.checkpoint().await;
}

async fn assert_the_bucket_alone_has(cluster: &Cluster, rows: &str) {
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, rows);
    assert_eq!(cluster.olap(COUNT).await, rows);
}

#[tokio::test]
async fn a_restore_does_not_take_a_lost_manifest_or_record_for_an_empty_one() {
    let cluster = start().await;
    assert_the_bucket_alone_has(&cluster, "1").await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let spare = bucket(&cluster).join("pages/0/spare");
    assert!(fs::remove_file(&spare).is_ok() || !spare.exists());
    for (lost, named) in [(MANIFEST, MANIFEST), ("pages", MANIFEST), ("epochs", "epochs/restores")]
    {
        let (path, aside) = (bucket(&cluster).join(lost), cluster.dir().join("aside"));
        fs::rename(&path, &aside).unwrap();
        let before = files(&bucket(&cluster));
        assert_fails(cluster.try_tidemark(&["restore"]).await, named);
        assert_fails(cluster.try_up(&[]).await, named);
        assert_eq!(files(&bucket(&cluster)), before);
        fs::rename(&aside, &path).unwrap();
    }
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "1");
}

/// Only the deed shows that this shard ever had one.
#[tokio::test]
async fn a_restore_does_not_take_a_shard_that_has_lost_all_for_a_new_one() {
    let cluster = Cluster::start_with(&["--shards=2", "--replicas=1", "--query-nodes=0"]).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    fs::remove_dir_all(bucket(&cluster).join("pages/1")).unwrap();
    assert_fails(cluster.try_tidemark(&["restore"]).await, SECOND);
}

#[tokio::test]
async fn a_lost_or_damaged_manifest_and_head_are_written_again() {
    let cluster = start().await;
    let lose = async |bucket: &Path| {
        fs::remove_dir_all(bucket.join("pages")).unwrap();
        fs::remove_file(bucket.join(HEAD)).unwrap();
    };
    change_bucket(&cluster, lose).await;
    add_row(&cluster).await;
    change_bucket(&cluster, async |it| {
        [MANIFEST, HEAD].iter().for_each(|key| damage(&it.join(key)))
    })
    .await;
    add_row(&cluster).await;
    assert_the_bucket_alone_has(&cluster, "3").await;
}

#[tokio::test]
async fn the_follower_writes_the_manifest_again_if_the_uploader_is_lost_with_it() {
    let cluster = start().await;
    let uploader = uploader(&cluster).await;
    let position = cluster.status_of(&uploader).await.archived;
    for name in names(&cluster, Role::Pageserver) {
        wait_until(&name, async || cluster.status_of(&name).await.archived >= position).await;
    }
    let lose = async |bucket: &Path| {
        cluster.wipe(&uploader).await;
        fs::remove_file(bucket.join(MANIFEST)).unwrap();
    };
    change_bucket(&cluster, lose).await;
    cluster.start_node(&uploader).await;
    add_row(&cluster).await;
    assert_the_bucket_alone_has(&cluster, "2").await;
}

#[tokio::test]
async fn uploads_go_on_when_the_store_has_been_moved() {
    let cluster = start().await;
    let move_it = async |bucket: &Path| {
        let copy = cluster.dir().join("copy");
        copy_dir(bucket, &copy).await;
        fs::rename(bucket, cluster.dir().join("old")).unwrap();
        fs::rename(copy, bucket).unwrap();
    };
    change_bucket(&cluster, move_it).await;
    add_row(&cluster).await;
}

#[tokio::test]
async fn the_lake_is_written_anew_if_its_head_or_its_cuts_are_lost() {
    let cluster = start().await;
    let losses: [fn(&Path); 2] = [
        |bucket| fs::remove_dir_all(bucket.join("lake/cuts")).unwrap(),
        |bucket| damage(&bucket.join(HEAD)),
    ];
    for lose in losses {
        cluster.down().await;
        lose(&bucket(&cluster));
        for name in [Role::Pageserver, Role::Query].iter().flat_map(|it| names(&cluster, *it)) {
            cluster.wipe(&name).await;
        }
        cluster.up(&[]).await;
        add_row(&cluster).await;
        cluster.verify().await;
    }
    assert_eq!(cluster.olap(COUNT).await, "3");
}

#[tokio::test]
async fn a_cut_that_is_lost_under_a_running_publisher_is_written_again() {
    let cluster = Cluster::start_with(&["--cut-interval", "1s"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    for has_copy in [true, false] {
        add_row(&cluster).await;
        let lose = async |bucket: &Path| {
            fs::remove_dir_all(bucket.join("lake/cuts")).unwrap();
            for name in names(&cluster, Role::Pageserver).iter().filter(|_| !has_copy) {
                let cache = files(&cluster.node_dir(name).join("publisher/cache"));
                cache.into_keys().for_each(|path| drop(fs::remove_file(path)));
            }
        };
        change_bucket(&cluster, lose).await;
        cluster.wipe("query-1").await;
        cluster.start_node("query-1").await;
        cluster.wait_for_state("query-1", State::Up).await;
        assert_eq!(cluster.olap(COUNT).await, cluster.psql(COUNT).await);
    }
}

#[tokio::test]
async fn a_manifest_that_is_lost_just_after_a_claim_is_written_again() {
    let cluster = Cluster::start_with(&["--shards", "2"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    let config = cluster.config();
    let replicas = Vec::from_iter(config.with_role(Role::Pageserver).filter(|it| it.shard == 1));
    for replica in &replicas {
        cluster.stop_node(&replica.name).await;
    }
    cluster.start_node(&replicas[0].name).await;
    let generation = async || cluster.metric(&replicas[0].name, GENERATION).await;
    wait_until("a claim", async || generation().await > 0.0).await;
    change_bucket(&cluster, async |it| fs::remove_file(it.join("pages/1/manifest")).unwrap()).await;
    add_row(&cluster).await;
    assert_the_bucket_alone_has(&cluster, "2").await;
}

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

const SECOND: &str = "pages/1/manifest";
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

#[tokio::test]
async fn a_restore_repeats_its_answer_until_the_cluster_has_run() {
    let cluster = start().await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let position = cluster.tidemark(&["restore"]).await;
    assert_eq!(cluster.tidemark(&["restore"]).await, position);
    cluster.up(&[]).await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.down().await;
    assert_fails(cluster.try_tidemark(&["restore"]).await, "nothing is lost");
}

#[tokio::test]
async fn a_lost_or_damaged_record_of_restores_is_written_again() {
    let cluster = start().await;
    assert_the_bucket_alone_has(&cluster, "1").await;
    let record = bucket(&cluster).join("epochs/restores");
    fs::remove_file(&record).unwrap();
    wait_until("the record", async || record.exists()).await;
    add_row(&cluster).await;
    assert_the_bucket_alone_has(&cluster, "2").await;

    cluster.down().await;
    damage(&record);
    cluster.up(&[]).await;
    add_row(&cluster).await;
    assert_the_bucket_alone_has(&cluster, "3").await;
}

/// A restore would refuse meanwhile.
#[tokio::test]
async fn a_store_that_does_not_take_the_record_of_restores_is_a_problem() {
    let cluster = start().await;
    assert_the_bucket_alone_has(&cluster, "1").await;
    let record = bucket(&cluster).join("epochs/restores");
    let is_placed = async || {
        let _ = fs::remove_file(&record);
        fs::create_dir(&record).is_ok()
    };
    wait_until("a directory in the record's place", is_placed).await;

    let problems = async || cluster.status().await.nodes.into_iter().filter_map(|it| it.problem);
    let is_told = async || problems().await.any(|it| it.contains("cannot write epochs/restores"));
    wait_until("the status to name the record", is_told).await;
    fs::remove_dir(&record).unwrap();
    wait_until("all to be well", async || record.exists() && problems().await.count() == 0).await;
}

#[tokio::test]
async fn an_earlier_uploader_does_not_put_its_manifest_in_place_of_a_later_one() {
    let cluster = start().await;
    let earlier = uploader(&cluster).await;
    cluster.stop_node(&earlier).await;
    // More than a segment, which the safekeepers trim.
    cluster
        .psql("CREATE TABLE wide AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)")
        .await;
    add_row(&cluster).await;
    cluster.down().await;
    fs::remove_dir_all(bucket(&cluster).join("pages")).unwrap();

    // With no safekeepers to ask, as after losing them.
    let later = names(&cluster, Role::Pageserver).into_iter().find(|it| *it != earlier).unwrap();
    for name in ["store-1", &earlier, &later] {
        cluster.start_node(name).await;
    }
    wait_until("the manifest", async || bucket(&cluster).join(MANIFEST).exists()).await;
    cluster.up(&[]).await;
    add_row(&cluster).await;
    assert_eq!(cluster.olap(COUNT).await, "3");
}

#[tokio::test]
async fn the_follower_writes_the_manifest_again_while_the_uploader_stays_away() {
    let cluster = start().await;
    let uploader = uploader(&cluster).await;
    let position = cluster.status_of(&uploader).await.archived;
    for name in names(&cluster, Role::Pageserver) {
        wait_until(&name, async || cluster.status_of(&name).await.archived >= position).await;
    }
    let lose = async |bucket: &Path| {
        for name in names(&cluster, Role::Pageserver) {
            cluster.stop_node(&name).await;
        }
        fs::remove_file(bucket.join(MANIFEST)).unwrap();
    };
    change_bucket(&cluster, lose).await;
    let follower = names(&cluster, Role::Pageserver).into_iter().find(|it| *it != uploader);
    cluster.start_node(&follower.unwrap()).await;
    wait_until("the manifest", async || bucket(&cluster).join(MANIFEST).exists()).await;
    add_row(&cluster).await;
    assert_the_bucket_alone_has(&cluster, "2").await;
}

#[tokio::test]
async fn an_earlier_uploader_that_is_alone_waits_for_the_later_one() {
    let cluster = start().await;
    let earlier = uploader(&cluster).await;
    cluster.stop_node(&earlier).await;
    add_row(&cluster).await;
    cluster.down().await;
    fs::remove_dir_all(bucket(&cluster).join("pages")).unwrap();

    for name in ["store-1", &earlier] {
        cluster.start_node(name).await;
    }
    let waits = || cluster.log(&earlier).contains("may have a later one");
    let manifest = bucket(&cluster).join(MANIFEST);
    wait_until("a verdict", async || waits() || manifest.exists()).await;
    assert!(!manifest.exists());
    cluster.up(&[]).await;
    assert_eq!(cluster.olap(COUNT).await, "2");
}

#[tokio::test]
async fn a_record_of_restores_that_is_written_again_gives_up_no_log() {
    let cluster = start().await;
    // Only the log that `down` archives has this row.
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let position = cluster.tidemark(&["restore"]).await;
    let record = bucket(&cluster).join("epochs/restores");
    let last_version = fs::read(&record).unwrap();
    fs::remove_file(&record).unwrap();

    for name in ["store-1", "pageserver-1"] {
        cluster.start_node(name).await;
    }
    let waits = || cluster.log("pageserver-1").contains("waits for this epoch's log");
    wait_until("a verdict", async || waits() || record.exists()).await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    if !record.exists() {
        assert_fails(cluster.try_tidemark(&["restore"]).await, "epochs/restores");
        fs::write(&record, last_version).unwrap();
    }
    assert_eq!(cluster.tidemark(&["restore"]).await, position);

    // With its safekeepers, the new epoch has that log too.
    damage(&record);
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "2");
}

#[tokio::test]
async fn a_restore_does_not_repeat_its_answer_for_disks_that_were_put_back() {
    let cluster = start().await;
    cluster.down().await;
    let (nodes, snapshot) = (cluster.dir().join("nodes"), cluster.dir().join("snapshot"));
    fs::remove_dir_all(&nodes).unwrap();
    let position = cluster.tidemark(&["restore"]).await;
    copy_dir(&nodes, &snapshot).await;
    let note = fs::read(cluster.dir().join("stopped")).unwrap();
    cluster.up(&[]).await;
    add_row(&cluster).await;
    cluster.down().await;

    copy_dir(&snapshot, &nodes).await;
    fs::write(cluster.dir().join("stopped"), note).unwrap();
    assert_ne!(cluster.tidemark(&["restore"]).await, position);
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "2");
}

#[tokio::test]
async fn a_restore_does_without_a_lost_or_damaged_genesis() {
    let (cluster, genesis) = (start().await, "genesis");
    damage(&bucket(&cluster).join(genesis));
    assert_the_bucket_alone_has(&cluster, "1").await;
    fs::remove_file(bucket(&cluster).join(genesis)).unwrap();
    cluster.psql("INSERT INTO t VALUES (1)").await;
    let position = cluster.position().await.to_string();
    cluster.checkpoint().await;

    let copy = cluster.prepare_another();
    let (into, port) = (copy.dir().to_str().unwrap(), copy.port().to_string());
    cluster.tidemark(&["restore", "--to", &position, "--into", into, "--port", &port]).await;
    cluster.down().await;
    copy.up(&[]).await;
    assert_eq!(copy.olap(COUNT).await, "2");
}
