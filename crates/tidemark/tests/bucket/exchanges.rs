//! The bucket is exchanged while something is under way, or is exchanged back.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use nix::sys::signal::Signal;
use node::Role;
use testkit::{Cluster, wait_for, wait_until};

use crate::forks::{GENERATION, HEAD, HISTORIES};
use crate::forks::{exchange_buckets, fork, insert, interrupt_a_cut, says};
use crate::support::*;

const SMALL: [&str; 3] = ["--replicas=1", "--query-nodes=0", "--cut-interval=1s"];

/// The objects under `directory`, by their keys, with their sizes.
fn objects(root: &Path, directory: &str) -> BTreeMap<PathBuf, u64> {
    let found = files(&root.join(directory)).into_iter();
    found.map(|(path, size)| (path.strip_prefix(root).unwrap().to_owned(), size)).collect()
}

async fn until_its_turn_has_ended(cluster: &Cluster) {
    let has_ended = async || cluster.metric("pageserver-1", GENERATION).await == 0.0;
    wait_until("its turn has ended", has_ended).await
}

fn publisher(cluster: &Cluster) -> Option<node::processes::Process> {
    let command = |pid| fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    let mut processes = cluster.processes("pageserver-1").into_iter();
    processes.find(|it| command(it.pid).ends_with(b"publisher\0"))
}

#[tokio::test]
async fn a_sweep_that_has_begun_deletes_nothing_in_an_older_copy() {
    let cluster = Cluster::start_with(&[&SMALL[..], &["--retention=1s"]].concat()).await;
    let older = cluster.dir().join("older");
    cluster.hold_transcoder_of("pageserver-1", "garbage-found");
    cluster.psql("CREATE TABLE t (history text)").await;
    wait_until("garbage", async || {
        cluster.psql(&insert("new", 1)).await;
        cluster.checkpoint().await;
        cluster.metric("pageserver-1", "tidemark_pageserver_transcoder_held").await > 0.0
    })
    .await;
    cluster.stop_node("store-1").await;
    copy_dir(&bucket(&cluster), &older).await;
    cluster.start_node("store-1").await;
    cluster.psql(&insert("new", 1)).await;
    cluster.checkpoint().await;

    let before = objects(&older, "");
    exchange_buckets(&cluster, &older).await;
    cluster.release_transcoder();
    until_its_turn_has_ended(&cluster).await;
    let is_gone = |key: &&PathBuf| {
        node::bucket::DIRECTORIES.iter().any(|it| key.starts_with(it))
            && !bucket(&cluster).join(key).exists()
    };
    assert_eq!(before.keys().find(is_gone), None);
}

#[tokio::test]
async fn log_that_the_store_has_refused_is_not_put_in_the_next_bucket() {
    let (cluster, other) = fork(&SMALL, 20_000).await;
    let (log, aside) = (bucket(&cluster).join("log"), cluster.dir().join("log"));
    let before = objects(&other, "log");
    cluster.stop_node("store-1").await;
    fs::rename(&log, &aside).unwrap();
    fs::write(&log, "").unwrap();
    cluster.start_node("store-1").await;
    cluster.psql(&insert("new", 1)).await;
    let is_refused = async || says(&cluster, "pageserver-1", "the object store is failing").await;
    let hurry = async {
        let _ = cluster.try_tidemark(&["checkpoint"]).await;
        std::future::pending().await
    };
    tokio::select! {
        () = hurry => {}
        () = wait_until("a refusal", is_refused) => {}
    }
    exchange_buckets(&cluster, &other).await;
    until_its_turn_has_ended(&cluster).await;
    assert_eq!(objects(&bucket(&cluster), "log"), before);

    fs::remove_file(other.join("log")).unwrap();
    fs::rename(&aside, other.join("log")).unwrap();
    exchange_buckets(&cluster, &other).await;
    cluster.checkpoint().await;
}

/// Returns when a run of log is on its way, and the uploader has made sure of the bucket.
async fn hold_a_run(cluster: &Cluster) {
    cluster.checkpoint().await;
    cluster.hold_transcoder_of("pageserver-1", "write-allowed");
    cluster.psql(&insert("new", 1)).await;
    let hurry = async {
        let _ = cluster.try_tidemark(&["checkpoint"]).await;
        std::future::pending().await
    };
    let is_held =
        async || cluster.metric("pageserver-1", "tidemark_pageserver_transcoder_held").await > 0.0;
    tokio::select! {
        () = hurry => {}
        () = wait_until("a run is on its way", is_held) => {}
    }
}

#[tokio::test]
async fn log_that_is_on_its_way_does_not_reach_the_next_bucket() {
    let (cluster, other) = fork(&SMALL, 20_000).await;
    let before = objects(&other, "log");
    hold_a_run(&cluster).await;
    exchange_buckets(&cluster, &other).await;
    cluster.release_transcoder();
    until_its_turn_has_ended(&cluster).await;
    assert_eq!(objects(&bucket(&cluster), "log"), before);

    exchange_buckets(&cluster, &other).await;
    cluster.checkpoint().await;
}

#[tokio::test]
async fn deletions_that_are_on_their_way_do_not_reach_an_older_copy() {
    let cluster = Cluster::start_with(&[&SMALL[..], &["--retention=1s"]].concat()).await;
    let (bucket, older) = (bucket(&cluster), cluster.dir().join("older"));
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.checkpoint().await;
    cluster.down().await;
    // More than one request takes.
    let garbage = Vec::from_iter((0..1100).map(|it| format!("pages/0/staged/{it}")));
    fs::create_dir_all(bucket.join("pages/0/staged")).unwrap();
    garbage.iter().for_each(|key| fs::write(bucket.join(key), "").unwrap());
    copy_dir(&bucket, &older).await;
    let left = || garbage.iter().filter(|key| bucket.join(key).exists()).count();
    cluster.hold_transcoder_of("pageserver-1", "deletion-allowed");
    cluster.up(&[]).await;
    let is_held =
        async || cluster.metric("pageserver-1", "tidemark_pageserver_transcoder_held").await > 0.0;
    wait_until("a deletion is on its way", is_held).await;

    exchange_buckets(&cluster, &older).await;
    cluster.release_transcoder();
    until_its_turn_has_ended(&cluster).await;
    assert_eq!(left(), garbage.len());

    exchange_buckets(&cluster, &older).await;
    wait_until("the right bucket is swept", async || left() == 0).await;
}

#[tokio::test]
async fn what_a_killed_uploader_had_staged_is_swept() {
    let cluster = Cluster::start_with(&[&SMALL[..], &["--retention=1s"]].concat()).await;
    cluster.psql("CREATE TABLE t (history text)").await;
    hold_a_run(&cluster).await;
    cluster.kill("pageserver-1").await;
    let left = objects(&bucket(&cluster), "pages/0/staged");
    assert!(!left.is_empty());
    cluster.release_transcoder();
    cluster.start_node("pageserver-1").await;
    let is_swept = async || left.keys().all(|key| !bucket(&cluster).join(key).exists());
    wait_until("it is swept", is_swept).await;
}

/// This history has more revisions, so the pageserver takes the other for an older copy.
async fn fork_and_get_ahead() -> (Cluster, PathBuf) {
    let (cluster, other) = fork(&SMALL, 20_000).await;
    for _ in 0..20 {
        cluster.psql(&insert("new", 1)).await;
        cluster.checkpoint().await;
    }
    (cluster, other)
}

#[tokio::test]
async fn new_safekeepers_are_not_listed_in_another_historys_bucket() {
    let (cluster, other) = fork_and_get_ahead().await;
    new_safekeepers_are_listed_only_in_the_right_bucket(cluster, other).await
}

/// As once it has been idle for as long as the retention.
#[tokio::test]
async fn another_history_is_known_with_no_log() {
    let (cluster, other) = fork_and_get_ahead().await;
    fs::remove_dir_all(other.join("log")).unwrap();
    new_safekeepers_are_listed_only_in_the_right_bucket(cluster, other).await
}

async fn new_safekeepers_are_listed_only_in_the_right_bucket(cluster: Cluster, other: PathBuf) {
    let list = bucket(&cluster).join(node::bucket::SAFEKEEPERS);
    let is_listed = async || fs::read_to_string(&list).unwrap().contains("safekeeper-4");
    let refusals = |name: &String| cluster.log(name).matches("cannot list the safekeepers").count();
    let primaries = names(&cluster, Role::Primary);
    exchange_buckets(&cluster, &other).await;
    let before = Vec::from_iter(primaries.iter().map(|name| (name, refusals(name))));
    cluster.tidemark(&["safekeepers", "replace", "safekeeper-3"]).await;
    let has_refused = |&(name, before): &(&String, usize)| refusals(name) > before;
    wait_until("the primaries have tried", async || {
        is_listed().await || before.iter().all(has_refused)
    })
    .await;
    assert!(!is_listed().await);

    exchange_buckets(&cluster, &other).await;
    wait_until("they are listed in the right bucket", is_listed).await;
}

#[tokio::test]
async fn a_clean_stop_adds_nothing_to_another_historys_log() {
    let (cluster, other) = fork_and_get_ahead().await;
    let before = objects(&other, "log");
    cluster.psql(&insert("new", 1)).await;
    exchange_buckets(&cluster, &other).await;
    until_its_turn_has_ended(&cluster).await;
    cluster.down_unsaved().await;
    assert_eq!(objects(&bucket(&cluster), "log"), before);
}

#[tokio::test]
async fn a_restore_adds_nothing_to_another_historys_log() {
    let (cluster, other) = fork(&SMALL, 20_000).await;
    let before = objects(&other, "log");
    let end = Some(cluster.position().await);
    let has_all = async || cluster.status_of("safekeeper-1").await.commit >= end;
    wait_until("the one that will be left has all", has_all).await;
    for name in [names(&cluster, Role::Pageserver), names(&cluster, Role::Primary)].concat() {
        cluster.wipe(&name).await;
    }
    for name in ["safekeeper-2", "safekeeper-3"] {
        cluster.wipe(name).await;
    }
    exchange_buckets(&cluster, &other).await;
    let restored = cluster.try_tidemark(&["restore"]).await;
    assert_eq!(objects(&bucket(&cluster), "log"), before);
    assert_fails(restored, "of another history");

    exchange_buckets(&cluster, &other).await;
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(HISTORIES).await, "new20000");
}

#[tokio::test]
async fn a_publisher_that_starts_leaves_another_historys_head_as_it_is() {
    let (cluster, other) = fork(&SMALL, 20_000).await;
    cluster.checkpoint().await;
    let head = fs::read(other.join(HEAD)).unwrap();
    let publisher = wait_for("a publisher", async || publisher(&cluster)).await;
    publisher.signal(Signal::SIGSTOP);
    exchange_buckets(&cluster, &other).await;
    publisher.signal(Signal::SIGKILL);
    until_its_turn_has_ended(&cluster).await;
    assert!(fs::read(bucket(&cluster).join(HEAD)).unwrap() == head);

    exchange_buckets(&cluster, &other).await;
    cluster.checkpoint().await;
}

#[tokio::test]
async fn a_busy_publisher_gives_no_head_to_another_history_that_has_lost_its_own() {
    let (cluster, other) = fork(&SMALL, 20_000).await;
    fs::remove_file(other.join(HEAD)).unwrap();
    interrupt_a_cut(&cluster, exchange_buckets(&cluster, &other)).await;
    until_its_turn_has_ended(&cluster).await;
    assert!(!bucket(&cluster).join(HEAD).exists());
}

/// The other history has had more uploaders, so its head looks like a later one.
#[tokio::test]
async fn cuts_go_on_once_the_right_bucket_is_back() {
    let cluster =
        Cluster::start_with(&["--replicas=1", "--cut-interval=1s", "--retention=1s"]).await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    for _ in 0..4 {
        cluster.stop_node("pageserver-1").await;
        cluster.start_node("pageserver-1").await;
        cluster.wait_until_whole().await;
        cluster.psql(&insert("old", 500)).await;
        cluster.checkpoint().await;
    }
    cluster.down().await;
    copy_dir(&bucket, &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;
    cluster.up(&[]).await;
    cluster.psql(&insert("new", 20_000)).await;
    cluster.checkpoint().await;

    exchange_buckets(&cluster, &other).await;
    until_its_turn_has_ended(&cluster).await;
    exchange_buckets(&cluster, &other).await;
    wait_until("a turn", async || cluster.metric("pageserver-1", GENERATION).await > 0.0).await;
    let client = testkit::connect(&cluster.url()).await;
    wait_until("a commit", async || client.batch_execute(&insert("new", 1)).await.is_ok()).await;
    let position = cluster.position().await;
    cluster.checkpoint().await;
    wait_until("the query node has the cut", async || {
        cluster.status_of("query-1").await.columnar >= Some(position)
    })
    .await;
    cluster.compact().await;
    cluster.verify().await;
    assert_eq!(cluster.olap(HISTORIES).await, "new20001");
}
