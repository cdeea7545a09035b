//! Going on from the bucket when the nodes' disks are gone, without ever mixing two histories.

use std::fs;

use base::Lsn;
use node::{NodeConfig, Role};
use testkit::workload::Workload;
use testkit::{Cluster, patiently, psql, run, try_run, wait_until};
use tokio::process::Command;

use crate::support::*;

const KESTREL: &str = "bench --bookings 20000 --rate 300 --connections 8 --analysts 1 --time 3s";

/// Rows of the history that is given up, and of the one that replaces it, differ only in a letter.
/// So they come to lie at the same addresses, at about the same positions.
fn insert(history: &str, rows: u32) -> String {
    format!("INSERT INTO t SELECT '{history}', n FROM generate_series(1, {rows}) n;")
}

const CREATE: &str = "CREATE TABLE t (history text, n int); CREATE INDEX ON t (n);";
const HISTORIES: &str = "SELECT history, count(*) FROM t GROUP BY 1 ORDER BY 1";

async fn assert_histories(cluster: &Cluster, expected: &str) {
    assert_eq!(cluster.psql(HISTORIES).await, expected);
    assert_eq!(
        cluster.olap(&format!("SET tidemark.max_wait = '1min'; {HISTORIES}")).await,
        expected
    );
}

async fn crash(cluster: &Cluster) {
    cluster.tidemark(&["down", "--now"]).await;
}

async fn wipe_safekeepers(cluster: &Cluster) {
    for name in names(cluster, Role::Safekeeper) {
        cluster.wipe(&name).await;
    }
}

async fn restore(cluster: &Cluster, options: &[&str]) -> Lsn {
    cluster.tidemark(&[&["restore"], options].concat()).await.parse().expect("a position")
}

#[tokio::test]
async fn after_a_clean_stop_the_bucket_alone_brings_back_the_same_database() {
    let cluster = Cluster::start_with(&["--shards", "2"]).await;
    cluster.tidemark(&Vec::from_iter(KESTREL.split(' '))).await;
    for (database, script) in [
        ("awkward_values", include_str!("../exactness/values.sql")),
        ("schema_changes", include_str!("../exactness/changes.sql")),
    ] {
        cluster.psql(&format!("CREATE DATABASE {database}")).await;
        psql(&url_of_database(&cluster, database), script).await;
    }
    let mut workload = Workload::start(&cluster).await;
    workload.stop().await;
    cluster.compact().await;
    // Some pages are then an image and changes, and the last changes are in the log alone.
    cluster.psql("UPDATE booking SET teu = teu WHERE id % 100 = 0").await;
    cluster.checkpoint().await;
    cluster.psql("UPDATE booking SET teu = teu WHERE id % 100 = 1").await;
    let (before, stopped_at) = (checksums(&cluster).await, cluster.position().await);
    cluster.tidemark(&["store-faults", "--latency", "2s..5s"]).await;
    cluster.tidemark(&["down", "--discard-unlogged"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    cluster.up(&["--store-latency", "2s..5s"]).await;
    assert_eq!(checksums(&cluster).await, before);
    assert!(cluster.metric("pageserver-1", "tidemark_pageserver_rebuilt_pages_total").await > 0.0);
    workload.verify().await;
    cluster.tidemark(&["store-faults", "--clear"]).await;
    tokio::join!(cluster.verify(), cluster.verify_at(stopped_at));
}

#[tokio::test]
async fn what_is_ahead_of_the_archived_log_is_given_up_and_old_disks_do_not_bring_it_back() {
    let cluster = Cluster::start_with(&["--shards", "2"]).await;
    cluster.psql(&format!("{CREATE} {}", insert("both", 1000))).await;
    let kept: Lsn = cluster.tidemark(&["checkpoint"]).await.parse().unwrap();
    // Putting these back later makes the bucket one in which shard 0's uploads fell behind.
    let aside = tempfile::tempdir().unwrap();
    let lagging = [("pages/0", aside.path().join("pages")), ("log", aside.path().join("log"))];
    crash(&cluster).await;
    for (directory, copy) in &lagging {
        copy_dir(&bucket(&cluster).join(directory), copy).await;
    }
    cluster.up(&[]).await;
    cluster.psql(&insert("old", 200_000)).await;
    cluster.compact().await;
    assert_histories(&cluster, "both|1000\nold|200000").await;
    let given_up = cluster.position().await;
    crash(&cluster).await;
    for (directory, copy) in &lagging {
        copy_dir(copy, &bucket(&cluster).join(directory)).await;
    }
    let (old_nodes, old_configs) = (aside.path().join("nodes"), aside.path().join("config"));
    copy_dir(&cluster.dir().join("nodes"), &old_nodes).await;
    copy_dir(&cluster.dir().join("config"), &old_configs).await;
    assert_fails(cluster.try_tidemark(&["restore"]).await, "nothing is lost");
    wipe_safekeepers(&cluster).await;

    assert_fails(cluster.try_up(&[]).await, "run \"tidemark restore\"");
    let reach = restore(&cluster, &["--dry-run"]).await;
    assert!(kept <= reach && reach < given_up, "{reach}");
    assert_fails(cluster.try_up(&[]).await, "run \"tidemark restore\"");
    assert_eq!(restore(&cluster, &[]).await, reach);
    cluster.up(&[]).await;
    assert_histories(&cluster, "both|1000").await;
    cluster.psql(&insert("new", 300_000)).await;
    assert!(cluster.position().await > given_up);

    let refusal = format!("is of epoch {}", cluster.config().epoch);
    // Each comes back with its old disk: first with its old configuration too, then with the new.
    for name in ["safekeeper-1", "pageserver-1", "pageserver-3", "primary-1", "query-1"] {
        cluster.wipe(name).await;
        copy_dir(&old_nodes.join(name), &cluster.node_dir(name)).await;
        let mut old = Command::new(Cluster::binary());
        old.args([name.split_once('-').unwrap().0, "--config"]);
        old.arg(old_configs.join(format!("{name}.toml")));
        assert_fails(patiently("an old node to stop", try_run(&mut old)).await, &refusal);
        cluster.start_node(name).await;
        cluster.wait_until_whole().await;
    }
    assert!(cluster.node_dir("safekeeper-1").join("epoch-0/wal").is_dir());
    for name in ["safekeeper-2", "pageserver-2", "pageserver-4"] {
        cluster.kill(name).await;
    }
    cluster.failover().await;
    assert_histories(&cluster, "both|1000\nnew|300000").await;
    cluster.checkpoint().await;
    cluster.verify().await;

    // The archive is now of two epochs, and the first's uploader gets one more run in, too late.
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let stray = format!("log/{:016X}-{:016X}-0.v1.zst", reach.0, u64::MAX / 2);
    fs::write(bucket(&cluster).join(stray), "the old history").unwrap();
    cluster.up(&[]).await;
    assert_histories(&cluster, "both|1000\nnew|300000").await;
}

#[tokio::test]
async fn the_log_of_a_safekeeper_that_is_left_is_saved() {
    let cluster = Cluster::start().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(&format!("{CREATE} {}", insert("both", 1000))).await;
    let committed = cluster.position().await;
    let knows = async || cluster.status_of("safekeeper-3").await.commit >= Some(committed);
    wait_until("the commit to be known", knows).await;
    crash(&cluster).await;
    cluster.wipe("safekeeper-1").await;
    cluster.wipe("safekeeper-2").await;

    assert_fails(cluster.try_up(&[]).await, "was not stopped cleanly");
    assert!(restore(&cluster, &[]).await >= committed);
    cluster.up(&[]).await;
    assert_histories(&cluster, "both|1000").await;
}

#[tokio::test]
async fn so_is_the_log_that_a_safekeeper_has_set_aside() {
    let cluster = Cluster::start().await;
    cluster.psql(&format!("{CREATE} {}", insert("archived", 10))).await;
    cluster.checkpoint().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(&insert("both", 1000)).await;
    let committed = cluster.position().await;
    wait_until_known(&cluster, "safekeeper-3").await;
    crash(&cluster).await;
    for name in ["safekeeper-1", "safekeeper-2", "pageserver-1", "pageserver-2"] {
        cluster.wipe(name).await;
    }
    fs::remove_file(cluster.node_dir("safekeeper-3").join("progress")).unwrap();

    assert!(restore(&cluster, &["--dry-run"]).await >= committed);
    assert!(cluster.node_dir("safekeeper-3").join("unproven").exists());
    assert!(restore(&cluster, &[]).await >= committed);
    cluster.up(&[]).await;
    assert_histories(&cluster, "archived|10\nboth|1000").await;
}

#[tokio::test]
async fn a_clean_stop_vouches_for_nothing_once_the_cluster_has_run_again() {
    let cluster = Cluster::start().await;
    cluster.down().await;
    cluster.up(&[]).await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql(CREATE).await;
    wipe_safekeepers(&cluster).await;
    cluster.down_unsaved().await;
    assert_fails(cluster.try_up(&[]).await, "was not stopped cleanly");
}

#[tokio::test]
async fn a_restore_can_be_killed_at_each_step() {
    let cluster = Cluster::start_with(&["--store-latency", "200ms"]).await;
    cluster.psql(&format!("{CREATE} {}", insert("both", 1000))).await;
    cluster.checkpoint().await;
    crash(&cluster).await;
    wipe_safekeepers(&cluster).await;
    for (step, is_second_write) in [
        ("bucket/pages/0/manifest", false),
        ("bucket/lake/head", false),
        ("bucket/epochs/restores", false),
        ("bucket/epochs/restores", true),
        ("cluster.toml", false),
    ] {
        let contents = || fs::read(cluster.dir().join(step)).ok();
        let before = contents();
        let mut restore = cluster.command(&["restore"]).spawn().unwrap();
        wait_until(step, async || contents() != before).await;
        if is_second_write {
            // A busy machine may have missed the first.
            let first = contents();
            wait_until(step, async || contents() != first || restore.try_wait().unwrap().is_some())
                .await;
        }
        if restore.id().is_some() {
            restore.kill().await.unwrap();
        }
        wipe_safekeepers(&cluster).await;
    }
    restore(&cluster, &[]).await;
    cluster.up(&[]).await;
    assert_histories(&cluster, "both|1000").await;
}

/// As on separate machines: the command touches only the bucket, and the old nodes are still running.
#[tokio::test]
async fn safekeepers_found_a_restored_cluster_by_themselves_and_only_once() {
    let cluster = Cluster::start().await;
    cluster.psql(&format!("{CREATE} {}", insert("both", 1000))).await;
    cluster.checkpoint().await;
    let config = cluster.config_file("gateway-1");
    let elsewhere = ["restore", "--config", config.to_str().unwrap()];
    assert_fails(cluster.try_tidemark(&elsewhere).await, "nothing is lost");
    wipe_safekeepers(&cluster).await;
    cluster.tidemark(&["store-faults", "--errors", "10%"]).await;
    let epoch = restore_by(&cluster, &config).await;
    let nodes: Vec<_> =
        cluster.config().members.into_iter().filter(|it| it.role != Role::Store).collect();
    let have_stopped = async || nodes.iter().all(|node| cluster.processes(&node.name).is_empty());
    wait_until("the old nodes to stop", have_stopped).await;

    cluster.tidemark(&["store-faults", "--clear"]).await;
    let cluster_file = cluster.dir().join("cluster.toml");
    run(Command::new("sed").args(["-i", &format!("s/^epoch = 0/{epoch}/")]).arg(cluster_file))
        .await;
    for node in &nodes {
        cluster.start_node(&node.name).await;
    }
    cluster.wait_until_whole().await;
    cluster.psql(&insert("new", 10)).await;
    assert_histories(&cluster, "both|1000\nnew|10").await;

    // Founding again would be forgetting, in silence, what has been committed since.
    wipe_safekeepers(&cluster).await;
    for name in names(&cluster, Role::Safekeeper) {
        cluster.start_node(&name).await;
        let config = NodeConfig::load(&cluster.config_file(&name)).unwrap();
        assert_eq!(safekeeper::memory(&config).unwrap(), safekeeper::Memory::Rejoining);
    }
}

/// A day has 8,640 runs. Listing these takes longer than `down` waits for a store that is silent.
#[tokio::test]
async fn a_clean_stop_waits_for_a_long_log_to_be_listed() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    cluster.hold_transcoder_of("pageserver-1", "garbage-found");
    cluster.checkpoint().await;
    for start in 1..=15_000 {
        let name = format!("log/{start:016X}-{:016X}-0.v1.zst", start + 1);
        std::fs::write(bucket(&cluster).join(name), "").unwrap();
    }
    cluster.tidemark(&["store-faults", "--latency", "2s"]).await;
    cluster.down().await;
    assert!(cluster.dir().join("stopped").exists());
}
