//! Who uploads, what a checkpoint leaves in the bucket, and a store that is slow, failing or stalled.

use std::path::PathBuf;

use base::Lsn;
use node::State;
use pgformat::wal::{LogEnd, Scanner, segment_name};
use testkit::{Cluster, Job, wait_until};

use crate::support::*;

#[tokio::test]
async fn the_follower_takes_over_and_the_deposed_uploader_changes_nothing() {
    let cluster = start(&[]).await;
    let (old, new) = roles(&cluster).await;
    let mut load = Load::start(&cluster).await;
    let bucket = bucket_dir(&cluster).await;
    slow_down_store(&cluster).await;

    // It is frozen with objects in the bucket that it is about to publish.
    let runs_before = files(&bucket.join("log"), "").len();
    write_megabytes(&cluster, 8).await;
    wait_until("an upload", async || files(&bucket.join("log"), "").len() > runs_before).await;
    cluster.pause(old).await;
    wait_until("a takeover", async || metric(&cluster, new, "generation").await > 0).await;
    let generation = metric(&cluster, new, "generation").await;
    write_megabytes(&cluster, 8).await;
    let at = cluster.position().await;
    cluster.checkpoint().await;
    let expected = Fingerprint::of(&cluster, new, at).await;

    cluster.resume(old).await;
    assert_eq!(roles(&cluster).await, (new, old));
    cluster.tidemark(&["store-faults", "--clear"]).await;
    wait_for_manifest(&cluster, old, at).await;
    assert_eq!(metric(&cluster, new, "generation").await, generation);
    expected.assert_served_by(&cluster, old, at).await;

    // What it left behind is deleted, and the bucket is whole.
    load.wait_for_progress(&cluster).await;
    drop(load);
    cluster.tidemark(&["checkpoint", "--compact"]).await;
    let published = files(&bucket.join("pages"), "changes").len() as u64;
    assert_eq!(published, metric(&cluster, new, r#"layers{kind="changes"}"#).await);
    cluster.wipe(old).await;
    cluster.start_node(old).await;
    expected.assert_served_by(&cluster, old, at).await;
}

#[tokio::test]
async fn after_a_checkpoint_the_bucket_alone_holds_everything() {
    let cluster = start(&[]).await;
    cluster.tidemark(&["store-faults", "--latency", "2s..5s", "--errors", "10%"]).await;
    let load = Load::start(&cluster).await;
    let at: Lsn = cluster.tidemark(&["checkpoint"]).await.parse().unwrap();
    let expected = Fingerprint::of(&cluster, REPLICAS[0], at).await;
    drop(load);
    for member in cluster.config().members.iter().filter(|it| it.role != node::Role::Store) {
        cluster.wipe(&member.name).await;
    }
    cluster.tidemark(&["store-faults", "--clear"]).await;
    assert!(archived_log_end(&cluster).await.end >= at);

    // With no safekeeper it cannot catch up, so it does not answer until it has been restarted.
    cluster.start_node(REPLICAS[1]).await;
    wait_until("a rebuild", async || cluster.status_of(REPLICAS[1]).await.consumed >= Some(at))
        .await;
    assert_eq!(cluster.status_of(REPLICAS[1]).await.state, State::CatchingUp);
    cluster.kill(REPLICAS[1]).await;
    cluster.start_node(REPLICAS[1]).await;
    expected.assert_served_by(&cluster, REPLICAS[1], at).await;
}

#[tokio::test]
async fn rounds_publish_and_sweep_without_being_asked() {
    let cluster = start(&["--retention", "10s"]).await;
    let (uploader, _) = roles(&cluster).await;
    let sweeps = metric(&cluster, uploader, "sweeps_total").await;
    let oldest = metric(&cluster, uploader, "oldest_position").await;
    cluster.checkpoint().await;
    cluster.psql("CREATE TABLE later ()").await;
    let at = cluster.position().await;
    // It cannot apply so much before the first of it is in a layer.
    write_megabytes(&cluster, 24).await;
    let end = cluster.position().await;
    let has_applied = async || cluster.status_of(uploader).await.consumed >= Some(end);
    wait_until("the uploader to apply it", has_applied).await;
    cluster.wait_for_round(uploader, Job::Upload).await;
    assert!(cluster.status_of(uploader).await.archived >= Some(at));

    let has_moved = async || metric(&cluster, uploader, "oldest_position").await > oldest;
    wait_until("the oldest position to move", has_moved).await;
    cluster.wait_for_round(uploader, Job::Sweep).await;
    assert!(metric(&cluster, uploader, "sweeps_total").await > sweeps);
}

/// Checks every record of the archive, from the cluster's first.
async fn archived_log_end(cluster: &Cluster) -> LogEnd {
    let (config, dir) = (cluster.config(), tempfile::tempdir().unwrap());
    let store = node::bucket::open(&config.store).unwrap();
    let range = pageserver::archive::restore_segments(&store, dir.path()).await.unwrap();
    let mut scanner = Scanner::new(config.id, LogEnd { end: range.start, last_record: Lsn::ZERO });
    while scanner.fed() < range.end {
        let mut segment = std::fs::read(dir.path().join(segment_name(scanner.fed()))).unwrap();
        segment.truncate(range.end.bytes_since(scanner.fed()) as usize);
        scanner.skim(&segment).unwrap();
    }
    scanner.log_end()
}

#[tokio::test]
async fn a_stalled_store_holds_up_nothing_but_uploads_and_trimming() {
    let cluster = start(&[]).await;
    cluster.checkpoint().await;
    let bucket = bucket_dir(&cluster).await;
    let layers_before = files(&bucket.join("pages"), "changes").len();
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let unpublished_segment = segment_name(cluster.position().await);

    let load = Load::start(&cluster).await;
    write_megabytes(&cluster, 60).await;
    drop(load);
    for name in REPLICAS {
        cluster.kill(name).await;
    }
    for name in REPLICAS {
        cluster.start_node(name).await;
        cluster.wait_for_state(name, State::Up).await;
    }
    cluster.cold_failover().await;
    audit(&cluster).await;
    assert_eq!(number(&cluster, "SELECT count(*) FROM filler").await, 60_000);
    assert!(cluster.node_dir("safekeeper-1").join("wal").join(unpublished_segment).exists());

    // The backlog is a dozen layers, and becomes one. The checkpoint itself may add another.
    let layers = || files(&cluster.node_dir(REPLICAS[0]), "changes").len();
    // On a slow machine a round began during the load, and merged the first few.
    let has_grown = async || {
        layers() >= layers_before + 12 || {
            write_megabytes(&cluster, 1).await;
            false
        }
    };
    testkit::wait_until("the backlog to be written", has_grown).await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    let at: Lsn = cluster.tidemark(&["checkpoint", "--compact"]).await.parse().unwrap();
    let span = |path: &PathBuf| {
        let mut parts = path.file_name().unwrap().to_str().unwrap().split('-').skip(1);
        [(); 2].map(|()| Lsn(u64::from_str_radix(parts.next().unwrap(), 16).unwrap()))
    };
    let mut spans = Vec::from_iter(files(&bucket.join("pages"), "changes").keys().map(span));
    spans.sort();
    assert!(spans.is_sorted_by(|[_, end], [next, _]| end <= next), "{spans:?}");
    // Later log makes layers of its own, for as long as compacting takes.
    spans.retain(|[start, _]| *start < at);
    assert!(spans.len() <= layers_before + 3, "{layers_before} have become {spans:?}");
}

/// As under a policy for one prefix. Layers and log still go up, so no request of a pageserver's own fails.
#[tokio::test]
async fn a_store_that_takes_no_files_of_the_lake_is_a_problem() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--cut-interval", "500ms"]).await;
    cluster.checkpoint().await;
    let obstacle = bucket_dir(&cluster).await.join("lake/tables");
    std::fs::write(&obstacle, "").unwrap();
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;

    let problem = async || cluster.status_of(REPLICAS[0]).await.problem;
    let is_told = async || problem().await.is_some_and(|it| it.contains("lake/tables/"));
    wait_until("the status to name the file", is_told).await;
    std::fs::remove_file(obstacle).unwrap();
    wait_until("all to be well", async || problem().await.is_none()).await;
}

/// As under a policy that forbids reading it, the answer comes at once.
#[tokio::test]
async fn a_head_that_cannot_be_read_is_a_problem() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--cut-interval", "500ms"]).await;
    cluster.checkpoint().await;
    // Or the next cut would write it again.
    cluster.hold_transcoder();
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.held_transcoder().await;
    std::fs::remove_file(bucket_dir(&cluster).await.join("lake/head")).unwrap();

    let problem = async || cluster.status_of(REPLICAS[0]).await.problem;
    let is_told = async || problem().await.is_some_and(|it| it.contains("lake/head"));
    wait_until("the status to name the head", is_told).await;
    cluster.release_transcoder();
    wait_until("all to be well", async || problem().await.is_none()).await;
}

/// Nothing that has expired is deleted meanwhile.
#[tokio::test]
async fn a_store_that_takes_no_note_of_expiry_is_a_problem() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--retention", "2s"]).await;
    let obstacle = bucket_dir(&cluster).await.join("epochs/expired");
    let is_placed = async || {
        let _ = std::fs::remove_dir_all(&obstacle);
        std::fs::write(&obstacle, "").is_ok()
    };
    wait_until("a file in the directory's place", is_placed).await;

    let problem = async || cluster.status_of(REPLICAS[0]).await.problem;
    let keep_compacting = async {
        loop {
            cluster.psql("SELECT pg_current_xact_id()").await;
            let _ = cluster.try_tidemark(&["checkpoint", "--compact"]).await;
        }
    };
    let is_told =
        async || problem().await.is_some_and(|it| it.contains("store") || it.contains("epochs/"));
    tokio::select! {
        () = wait_until("the status to tell", is_told) => {}
        () = keep_compacting => {}
    }
    std::fs::remove_file(&obstacle).unwrap();
    wait_until("all to be well", async || problem().await.is_none()).await;
}
