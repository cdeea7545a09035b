//! The few objects that are replaced, when they are lost, damaged or copied.

use std::fs;
use std::path::Path;

use node::{Role, State};
use testkit::{Cluster, wait_until};

use crate::support::*;

pub const MANIFEST: &str = "pages/0/manifest";
pub const SECOND: &str = "pages/1/manifest";
const HEAD: &str = "lake/head";
pub const GENERATION: &str = "tidemark_pageserver_generation";
pub const COUNT: &str = "SELECT count(*) FROM t";

pub async fn start() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster
}

/// With the store stopped, so that no write comes between.
pub async fn change_bucket(cluster: &Cluster, change: impl AsyncFnOnce(&Path)) {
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

pub async fn add_row(cluster: &Cluster) {
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.checkpoint().await;
}

pub async fn assert_the_bucket_alone_has(cluster: &Cluster, rows: &str) {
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
