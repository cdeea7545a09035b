//! A running cluster whose bucket turns out to be another history's, or an older copy of its own.

use std::fs;
use std::path::{Path, PathBuf};

use base::Lsn;
use logclient::LogReader;
use node::{NodeConfig, State};
use pageclient::PageClient;
use testkit::{Cluster, wait_until};

use crate::support::*;

pub const HISTORIES: &str = "SELECT string_agg(DISTINCT history, ' ') || count(*) FROM t";
pub const GENERATION: &str = "tidemark_pageserver_generation";
pub const HEAD: &str = "lake/head";
const MANIFEST: &str = "pages/0/manifest";
const OTHER_HISTORY: &str = "of another history";
const SAME_END: &str =
    "SELECT pg_switch_wal(), pg_logical_emit_message(false, '', ''), pg_switch_wal()";

pub fn insert(history: &str, rows: u32) -> String {
    format!("INSERT INTO t SELECT '{history}' FROM generate_series(1, {rows})")
}

/// The cluster runs on from before the 5,000 rows that the other bucket has.
pub async fn fork(options: &[&str], new_rows: u32) -> (Cluster, PathBuf) {
    let cluster = Cluster::start_with(options).await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    // It gets further in revisions than the second history will have.
    for _ in 0..10 {
        cluster.psql(&insert("old", 500)).await;
        cluster.checkpoint().await;
    }
    cluster.down().await;
    copy_dir(&bucket, &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;
    cluster.up(&[]).await;
    cluster.psql(&insert("new", new_rows)).await;
    (cluster, other)
}

pub async fn exchange_buckets(cluster: &Cluster, other: &Path) {
    let (bucket, aside) = (bucket(cluster), cluster.dir().join("aside"));
    cluster.stop_node("store-1").await;
    for (from, to) in [(&*bucket, &*aside), (other, &bucket), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
    cluster.start_node("store-1").await;
}

pub async fn says(cluster: &Cluster, name: &str, expected: &str) -> bool {
    cluster.status_of(name).await.problem.is_some_and(|it| it.contains(expected))
}

#[tokio::test]
async fn nothing_is_committed_beside_another_historys_bucket() {
    let (cluster, other) = fork(&["--replicas", "1", "--query-nodes", "0"], 20_000).await;
    exchange_buckets(&cluster, &other).await;
    let client = testkit::connect(&cluster.url()).await;
    let write = async || {
        client
            .batch_execute("UPDATE t SET history = 'new' WHERE ctid IN (SELECT min(ctid) FROM t)")
            .await
    };
    let refusal = testkit::wait_for("a refusal", async || write().await.err()).await;
    assert!(format!("{refusal:?}").contains(OTHER_HISTORY), "{refusal:?}");
    let prepare = format!("BEGIN; {}; PREPARE TRANSACTION 'x'", insert("new", 1));
    client.batch_execute(&prepare).await.unwrap_err();
    assert_eq!(cluster.psql(HISTORIES).await, "new20000");

    exchange_buckets(&cluster, &other).await;
    wait_until("a commit", async || write().await.is_ok()).await;
    cluster.checkpoint().await;
}

#[tokio::test]
async fn an_idle_uploader_leaves_another_history_with_fewer_revisions_as_it_is() {
    an_idle_uploader_leaves_another_history_as_it_is(15).await;
}

#[tokio::test]
async fn an_idle_uploader_leaves_another_history_with_more_revisions_as_it_is() {
    an_idle_uploader_leaves_another_history_as_it_is(1).await;
}

/// Both have the same generation, and this one has the longer log.
async fn an_idle_uploader_leaves_another_history_as_it_is(rounds: u32) {
    let options = ["--replicas=1", "--query-nodes=0", "--set", "autovacuum=off"];
    let (cluster, other) = fork(&options, 20_000).await;
    for _ in 0..rounds {
        cluster.psql(&insert("new", 1)).await;
        cluster.checkpoint().await;
    }
    let archived = cluster.status_of("pageserver-1").await.archived.unwrap();
    // So that its log ends where a record of this one does.
    files(&other.join("log")).into_keys().skip(1).for_each(|run| fs::remove_file(run).unwrap());
    let (root, [log, pages]) =
        (bucket(&cluster), ["log", "pages"].map(|it| files(&other.join(it))));
    exchange_buckets(&cluster, &other).await;

    let has_noticed =
        async || cluster.log("pageserver-1").contains("cannot upload: the bucket's manifest");
    let client = PageClient::new(&cluster.config());
    tokio::select! {
        _ = client.reclaim(archived) => {}
        () = wait_until("it has noticed", has_noticed) => {}
    }
    let gone = pages.keys().find(|it| !root.join(it.strip_prefix(&other).unwrap()).exists());
    // A round that had begun may still add what comes later.
    let later = root.join(format!("log/{:016X}", archived.0));
    let is_new = |it: &PathBuf| !log.contains_key(&other.join(it.strip_prefix(&root).unwrap()));
    let added = files(&root.join("log")).into_keys().find(|it| *it < later && is_new(it));
    assert_eq!((gone, added), (None, None));
}

/// Gives way to `meanwhile` just before the publisher replaces the head.
pub async fn interrupt_a_cut(cluster: &Cluster, meanwhile: impl Future) {
    cluster.checkpoint().await;
    cluster.hold_transcoder_of("pageserver-1", "uploaded");
    cluster.psql(&insert("new", 1)).await;
    cluster.held_transcoder().await;
    meanwhile.await;
    cluster.release_transcoder();
}

#[tokio::test]
async fn a_busy_publisher_leaves_another_historys_head_as_it_is() {
    let options = ["--replicas=1", "--query-nodes=0", "--cut-interval=1s"];
    let (cluster, other) = fork(&options, 20_000).await;
    let head = fs::read(other.join(HEAD)).unwrap();
    interrupt_a_cut(&cluster, exchange_buckets(&cluster, &other)).await;
    wait_until("its turn has ended", async || {
        cluster.metric("pageserver-1", GENERATION).await == 0.0
    })
    .await;
    assert!(fs::read(bucket(&cluster).join(HEAD)).unwrap() == head);

    exchange_buckets(&cluster, &other).await;
    cluster.checkpoint().await;
}

#[tokio::test]
async fn a_busy_publisher_replaces_an_earlier_head_of_its_own() {
    let options = ["--replicas=1", "--query-nodes=0", "--cut-interval=1s"];
    let cluster = Cluster::start_with(&options).await;
    let (path, earlier) = (bucket(&cluster).join(HEAD), cluster.dir().join("head"));
    cluster.checkpoint().await;
    fs::copy(&path, &earlier).unwrap();
    let head = fs::read(&earlier).unwrap();
    cluster.psql("CREATE TABLE t (history text)").await;
    interrupt_a_cut(&cluster, async { fs::rename(&earlier, &path).unwrap() }).await;
    cluster.checkpoint().await;
    assert!(fs::read(&path).unwrap() != head);
}

#[tokio::test]
async fn available_is_not_answered_from_another_historys_cut() {
    let (cluster, other) = fork(&["--replicas", "1"], 20_000).await;
    cluster.stop_node("query-1").await;
    exchange_buckets(&cluster, &other).await;
    cluster.start_node("query-1").await;
    wait_until("it has noticed", async || says(&cluster, "query-1", OTHER_HISTORY).await).await;
    let url = format!("{}?password={}", cluster.olap_url(), cluster.config().secret.reveal());
    let (olap, cut) = (testkit::connect(&url).await, cluster.status_of("query-1").await.consumed);
    for choice in ["available".to_owned(), cut.unwrap().to_string()] {
        olap.batch_execute(&format!("SET tidemark.read_at = '{choice}'")).await.unwrap();
        let refusal = olap.simple_query(HISTORIES).await.unwrap_err();
        assert!(format!("{refusal:?}").contains(OTHER_HISTORY), "{refusal:?}");
    }
}

#[tokio::test]
async fn an_emptied_pageserver_takes_no_other_history_that_is_ahead_of_the_log() {
    an_emptied_pageserver_takes_no_other_history(1).await;
}

#[tokio::test]
async fn an_emptied_pageserver_takes_no_other_history_that_the_log_has_passed() {
    an_emptied_pageserver_takes_no_other_history(20_000).await;
}

async fn an_emptied_pageserver_takes_no_other_history(rows: u32) {
    let (cluster, other) = fork(&["--replicas", "1", "--query-nodes", "0"], rows).await;
    let manifest = fs::read(other.join(MANIFEST)).unwrap();
    cluster.wipe("pageserver-1").await;
    exchange_buckets(&cluster, &other).await;
    // Nor does a restart make it trust what it has loaded.
    for _ in 0..2 {
        cluster.start_node("pageserver-1").await;
        wait_until("it has noticed", async || {
            assert_ne!(cluster.status_of("pageserver-1").await.state, State::Up);
            assert!(fs::read(bucket(&cluster).join(MANIFEST)).unwrap() == manifest);
            says(&cluster, "pageserver-1", OTHER_HISTORY).await
        })
        .await;
        cluster.stop_node("pageserver-1").await;
    }
    exchange_buckets(&cluster, &other).await;
    cluster.start_node("pageserver-1").await;
    cluster.wait_for_state("pageserver-1", State::Up).await;
    // A waiting primary does not forget how far the other bucket reached.
    cluster.down().await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(HISTORIES).await, format!("new{rows}"));
}

/// Gives a copy of the bucket from before the rows.
async fn go_on_from_a_copy(cluster: &Cluster, rows: &str) -> PathBuf {
    let older = cluster.dir().join("older");
    cluster.checkpoint().await;
    cluster.stop_node("store-1").await;
    copy_dir(&bucket(cluster), &older).await;
    cluster.start_node("store-1").await;
    cluster.psql(&format!("CREATE TABLE t AS {rows}")).await;
    cluster.checkpoint().await;
    older
}

#[tokio::test]
async fn a_clean_stop_does_not_take_an_older_copy_for_the_bucket() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--query-nodes", "0"]).await;
    let older = go_on_from_a_copy(&cluster, "SELECT 'new' AS history").await;
    // An uploader that had not noticed yet might fill the gap in the log.
    cluster.stop_node("pageserver-1").await;
    exchange_buckets(&cluster, &older).await;
    cluster.start_node("pageserver-1").await;
    wait_until("it has noticed", async || says(&cluster, "pageserver-1", "is older").await).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(HISTORIES).await, "new1");
}

#[tokio::test]
async fn no_replica_goes_back_to_an_older_copy_whose_log_has_been_trimmed() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    let rows = "SELECT 'new' AS history, repeat('x', 1000) FROM generate_series(1, 40000)";
    let start = cluster.position().await;
    let older = go_on_from_a_copy(&cluster, rows).await;
    let (mut emptied, mut kept) = ("pageserver-1", "pageserver-2");
    if cluster.metric(kept, GENERATION).await > 0.0 {
        (emptied, kept) = (kept, emptied);
    }
    let archived = cluster.status_of(emptied).await.archived;
    let config = NodeConfig::load(&cluster.config_file(kept)).unwrap();
    wait_until("the log is trimmed", async || {
        let first = LogReader::new(&config, Lsn::ZERO).next().await;
        first.is_err_and(|it| it.start > start + (1 << 20))
            && cluster.status_of(kept).await.archived >= archived
    })
    .await;

    cluster.wipe(emptied).await;
    exchange_buckets(&cluster, &older).await;
    let rebuilds = || cluster.log(emptied).matches("rebuilding from the bucket").count();
    let before = rebuilds();
    cluster.start_node(emptied).await;
    wait_until("it has tried often", async || rebuilds() > before + 10).await;
    assert!(cluster.status_of(kept).await.archived >= archived);
    cluster.psql(&insert("new", 1)).await;
    cluster.failover().await;
    assert_eq!(cluster.psql(HISTORIES).await, "new40001");

    exchange_buckets(&cluster, &older).await;
    cluster.wait_for_state(emptied, State::Up).await;
    cluster.checkpoint().await;
}

#[tokio::test]
async fn histories_that_have_not_committed_since_they_parted_are_told_apart() {
    let options = ["--replicas", "1", "--query-nodes", "0", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&options).await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    let prepare = |history| format!("BEGIN; {}; PREPARE TRANSACTION 'x'", insert(history, 1));
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    cluster.psql(&prepare("old")).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    // Each claim is one more revision.
    for _ in 0..2 {
        cluster.start_node("store-1").await;
        cluster.start_node("pageserver-1").await;
        let generation = async || cluster.metric("pageserver-1", GENERATION).await;
        wait_until("a claim", async || generation().await > 0.0).await;
        cluster.tidemark(&["down", "--now"]).await;
    }
    copy_dir(&bucket, &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;

    cluster.up(&[]).await;
    cluster.psql(&prepare("new")).await;
    exchange_buckets(&cluster, &other).await;
    let has_noticed = async || says(&cluster, "pageserver-1", OTHER_HISTORY).await;
    wait_until("it has noticed", has_noticed).await;
    cluster.wipe("pageserver-1").await;
    cluster.start_node("pageserver-1").await;
    wait_until("it has noticed with no ledger too", has_noticed).await;
}

/// Only the second shard has published the other history, so no archived log tells the two apart.
#[tokio::test]
async fn a_shard_that_was_ahead_of_the_archive_is_told_apart_without_a_commit() {
    let options = ["--shards=2", "--replicas=1", "--query-nodes=0", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&options).await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    let prepare = |history| format!("BEGIN; {}; PREPARE TRANSACTION 'x'", insert(history, 1));
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    cluster.psql(&prepare("old")).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    copy_dir(&bucket.join("pages/1"), &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;

    cluster.up(&[]).await;
    cluster.stop_node("store-1").await;
    cluster.psql(&prepare("new")).await;
    cluster.stop_node("pageserver-2").await;
    copy_dir(&other, &bucket.join("pages/1")).await;
    cluster.start_node("store-1").await;
    cluster.start_node("pageserver-2").await;
    // On a slow machine this history has got further in revisions, which is as good a reason.
    let has_noticed = async || says(&cluster, "pageserver-2", OTHER_HISTORY).await;
    let is_older = async || says(&cluster, "pageserver-2", "is older").await;
    wait_until("it has noticed", async || has_noticed().await || is_older().await).await;
    cluster.wipe("pageserver-2").await;
    cluster.start_node("pageserver-2").await;
    wait_until("it has noticed with no ledger too", has_noticed).await;
}

#[tokio::test]
async fn an_emptied_pageserver_takes_its_own_history_though_the_last_commit_is_trimmed() {
    let options = ["--replicas", "1", "--query-nodes", "0", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE t (history text)").await;
    let committed = cluster.position().await;
    let switches = format!("{}; SELECT pg_switch_wal();", insert("new", 1)).repeat(4);
    cluster.psql(&format!("BEGIN; {switches} {}; PREPARE TRANSACTION 'x'", insert("new", 1))).await;
    cluster.checkpoint().await;
    let config = NodeConfig::load(&cluster.config_file("pageserver-1")).unwrap();
    wait_until("the commit is trimmed", async || {
        LogReader::new(&config, Lsn::ZERO).next().await.is_err_and(|it| it.start > committed)
    })
    .await;

    cluster.wipe("pageserver-1").await;
    cluster.start_node("pageserver-1").await;
    cluster.wait_for_state("pageserver-1", State::Up).await;
    cluster.psql("COMMIT PREPARED 'x'").await;
    assert_eq!(cluster.psql(HISTORIES).await, "new5");
}

#[derive(PartialEq)]
enum Parting {
    AfterTrim,
    /// The safekeepers' log then begins in the middle of a segment.
    AfterRestore,
    /// Only the other history has it.
    AtCommit,
}

#[tokio::test]
async fn an_emptied_pageserver_tells_histories_apart_beyond_the_retention() {
    part_beyond_the_retention(Parting::AfterTrim).await;
}

#[tokio::test]
async fn an_emptied_pageserver_tells_histories_apart_that_parted_just_after_a_restore() {
    part_beyond_the_retention(Parting::AfterRestore).await;
}

#[tokio::test]
async fn an_emptied_pageserver_tells_histories_apart_by_a_commit_that_has_expired() {
    part_beyond_the_retention(Parting::AtCommit).await;
}

/// The journal from where the two parted has expired, and the safekeepers have no commit.
async fn part_beyond_the_retention(parting: Parting) {
    let short = ["--retention=1s", "--cut-interval=1s", "--lake-grace=1s"];
    let options = ["--replicas=1", "--query-nodes=0", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&[&options[..], &short].concat()).await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    let prepare = |history| format!("BEGIN; {}; PREPARE TRANSACTION 'x'", insert(history, 1));
    let write = async |history, commits| {
        if parting != Parting::AtCommit {
            return drop(cluster.psql(&prepare(history)).await);
        }
        cluster.psql("SELECT pg_switch_wal()").await;
        cluster.psql(&if commits { insert(history, 1) } else { prepare(history) }).await;
        let room = "4096 - (pg_current_wal_insert_lsn() - '0/0') % 8192";
        let pad = format!("SELECT pg_logical_emit_message(false, '', repeat('x', ({room})::int))");
        cluster.psql(&pad).await;
    };
    cluster.psql("CREATE TABLE t (history text)").await;
    let committed = cluster.position().await;
    let switches = format!("{}; SELECT pg_switch_wal();", insert("not", 1)).repeat(4);
    cluster.psql(&format!("BEGIN; {switches} ROLLBACK")).await;
    cluster.checkpoint().await;
    let config = NodeConfig::load(&cluster.config_file("pageserver-1")).unwrap();
    wait_until("the commit is trimmed", async || {
        LogReader::new(&config, Lsn::ZERO).next().await.is_err_and(|it| it.start > committed)
    })
    .await;
    if parting == Parting::AfterRestore {
        cluster.psql(&format!("BEGIN; {}; ROLLBACK", insert("not", 1))).await;
        cluster.down().await;
        fs::remove_dir_all(&nodes).unwrap();
        cluster.up(&[]).await;
    }
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    write("old", true).await;
    // A compaction would commit.
    let expire = async || {
        let position = cluster.position().await.0 as f64;
        wait_until("expiry", async || {
            cluster.checkpoint().await;
            cluster.metric("pageserver-1", "tidemark_pageserver_oldest_position").await >= position
        })
        .await
    };
    let mut ends = 0;
    wait_until("an end that the primary has added nothing to", async || {
        ends += 1;
        cluster.psql(SAME_END).await;
        expire().await;
        cluster.position().await.0.is_multiple_of(16 << 20)
    })
    .await;
    cluster.wipe("pageserver-1").await;
    cluster.start_node("pageserver-1").await;
    cluster.wait_for_state("pageserver-1", State::Up).await;
    cluster.tidemark(&["down", "--now"]).await;
    copy_dir(&bucket, &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;

    cluster.up(&[]).await;
    write("new", false).await;
    for _ in 0..ends {
        cluster.psql(SAME_END).await;
    }
    assert_an_emptied_pageserver_refuses(&cluster, &other).await;
}

#[tokio::test]
async fn an_emptied_pageserver_tells_histories_apart_that_parted_far_back() {
    let options = ["--replicas=1", "--query-nodes=0", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&options).await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    let prepare = |history| format!("BEGIN; {}; PREPARE TRANSACTION 'x'", insert(history, 1));
    // Each but the first adds a segment, and so they pass the 256 MB.
    let ends = 19;
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    cluster.psql(&prepare("old")).await;
    cluster.psql(SAME_END).await;
    cluster.checkpoint().await;
    cluster.psql(&format!("{SAME_END};").repeat(ends - 1)).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    copy_dir(&bucket, &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;

    cluster.up(&[]).await;
    cluster.psql(&prepare("new")).await;
    // So that nothing is trimmed.
    cluster.stop_node("store-1").await;
    cluster.psql(&format!("{SAME_END};").repeat(ends)).await;
    assert_an_emptied_pageserver_refuses(&cluster, &other).await;
}

async fn assert_an_emptied_pageserver_refuses(cluster: &Cluster, other: &Path) {
    cluster.wipe("pageserver-1").await;
    exchange_buckets(cluster, other).await;
    cluster.start_node("pageserver-1").await;
    wait_until("it has noticed", async || {
        assert_ne!(cluster.status_of("pageserver-1").await.state, State::Up);
        says(cluster, "pageserver-1", OTHER_HISTORY).await
    })
    .await;
}
