//! Nodes that come back on old copies of their disks, beside a bucket that has gone on.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use node::{NodeConfig, State};
use testkit::{Cluster, wait_until};

use crate::support::*;

const ROWS: &str = "SELECT count(*) FROM t";

async fn start_nodes(cluster: &Cluster, names: &[&str]) {
    for name in names {
        cluster.start_node(name).await;
    }
}

const SAFEKEEPERS: [&str; 3] = ["safekeeper-1", "safekeeper-2", "safekeeper-3"];

fn imprint_of(cluster: &Cluster, safekeeper: &str) -> PathBuf {
    safekeeper::imprint_path(&NodeConfig::load(&cluster.config_file(safekeeper)).unwrap()).unwrap()
}

/// Takes what their machines remember of these safekeepers, which are stopped.
fn reboot(cluster: &Cluster, safekeepers: &[&str]) {
    for name in safekeepers {
        fs::remove_file(imprint_of(cluster, name)).unwrap();
    }
}

/// Fails as soon as a primary is elected instead.
async fn wait_for_refusal(cluster: &Cluster, expected: &str) {
    wait_until(expected, async || {
        assert!(
            !cluster.log("primary-1").rsplit("starts, version").next().unwrap().contains("won")
        );
        cluster.status_of("primary-1").await.problem.is_some_and(|it| it.contains(expected))
    })
    .await;
}

#[tokio::test]
async fn a_snapshot_of_all_nodes_is_refused_and_a_restore_keeps_what_the_bucket_has() {
    let cluster = Cluster::start().await;
    let (nodes, snapshot) = (cluster.dir().join("nodes"), cluster.dir().join("snapshot"));
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &snapshot).await;
    cluster.up(&[]).await;
    cluster.psql("INSERT INTO t SELECT generate_series(2, 1000)").await;
    cluster.down().await;
    copy_dir(&snapshot, &nodes).await;

    // While the store is away nobody can tell, so nobody is elected.
    let all_but_the_store =
        ["safekeeper-1", "safekeeper-2", "safekeeper-3", "pageserver-1", "primary-1"];
    start_nodes(&cluster, &all_but_the_store).await;
    wait_for_refusal(&cluster, "mend the store").await;
    cluster.start_node("store-1").await;
    wait_for_refusal(&cluster, "tidemark restore").await;
    cluster.down_unsaved().await;
    assert_fails(cluster.try_up(&[]).await, "run \"tidemark restore\"");

    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1000");
    cluster.verify().await;
}

#[tokio::test]
async fn the_safekeeper_that_has_what_an_old_disk_lacks_is_waited_for() {
    let cluster = Cluster::start().await;
    let (disk, old) = (cluster.node_dir("safekeeper-1"), cluster.dir().join("old"));
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.stop_node("safekeeper-2").await;
    cluster.stop_node("safekeeper-1").await;
    copy_dir(&disk, &old).await;
    cluster.start_node("safekeeper-1").await;
    // Only in a new term is it certain that the session below is not ended.
    cluster.failover().await;
    cluster.psql("INSERT INTO t SELECT generate_series(2, 1000)").await;
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    copy_dir(&old, &disk).await;

    start_nodes(&cluster, &["store-1", "safekeeper-1", "safekeeper-2", "primary-1"]).await;
    wait_for_refusal(&cluster, "waiting for safekeeper-3,").await;
    // Nor does a clean stop begin a term on what these two have.
    let term = cluster.status_of("safekeeper-1").await.term;
    cluster.down_unsaved().await;
    cluster.start_node("safekeeper-1").await;
    assert_eq!(cluster.status_of("safekeeper-1").await.term, term);

    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1000");
}

#[tokio::test]
async fn a_shard_that_starts_late_is_waited_for() {
    let cluster = Cluster::start_with(&["--shards", "2", "--replicas", "1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.tidemark(&["down", "--now"]).await;
    reboot(&cluster, &SAFEKEEPERS);

    start_nodes(&cluster, &SAFEKEEPERS).await;
    start_nodes(&cluster, &["store-1", "primary-1"]).await;
    wait_for_refusal(&cluster, "until a pageserver of shard 0 answers").await;
    cluster.start_node("pageserver-1").await;
    wait_for_refusal(&cluster, "until a pageserver of shard 1 answers").await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
}

#[tokio::test]
async fn a_failover_does_not_wait_for_a_shard_that_no_boot_needs() {
    let cluster = Cluster::start_with(&["--shards", "2", "--replicas", "1"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.wait_until_whole().await;
    let leader = cluster.leader().await;
    let other = if leader.name == "primary-1" { "primary-2" } else { "primary-1" };
    for name in [other, "pageserver-2", &leader.name] {
        cluster.stop_node(name).await;
    }
    let terms = || cluster.log(other).matches("won term").count();
    let before = terms();
    cluster.start_node(other).await;
    wait_until("a term is won", async || terms() > before).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
}

/// As one that was cut off from all the others, while they went on.
#[tokio::test]
async fn a_pageserver_that_read_the_bucket_long_ago_reads_it_again() {
    let cluster = Cluster::start().await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, new_log] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    cluster.down().await;
    copy_dir(&bucket.join("log"), &new_log).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;

    start_nodes(&cluster, &["store-1", "pageserver-1"]).await;
    let has_looked = async || cluster.status_of("pageserver-1").await.bucket.is_some();
    wait_until("it has read the bucket", has_looked).await;
    cluster.stop_node("store-1").await;
    copy_dir(&new_log, &bucket.join("log")).await;
    start_nodes(&cluster, &SAFEKEEPERS).await;
    cluster.start_node("primary-1").await;
    wait_for_refusal(&cluster, "mend the store").await;
    // Longer than the pageserver is given to look. That nothing happens can only be shown by waiting.
    tokio::time::sleep(Duration::from_secs(5)).await;
    cluster.start_node("store-1").await;
    wait_for_refusal(&cluster, "a disk has been rolled back").await;
}

#[tokio::test]
async fn restarted_safekeepers_elect_without_the_store_if_every_pageserver_has_read_it() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    for name in ["pageserver-1", "pageserver-2"] {
        let has_looked = async || cluster.status_of(name).await.bucket.is_some();
        wait_until("it has read the bucket", has_looked).await;
    }
    let again = ["safekeeper-1", "safekeeper-2", "primary-1"];
    let away = ["store-1", "primary-2", "safekeeper-3", "query-1"];
    for name in away.iter().chain(&again) {
        cluster.stop_node(name).await;
    }
    start_nodes(&cluster, &again).await;
    cluster.wait_for_state("primary-1", State::Leading).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
}

#[tokio::test]
async fn so_do_safekeepers_that_have_rebooted() {
    let cluster = Cluster::start_with(&["--primaries", "1", "--query-nodes", "0"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    for name in ["pageserver-1", "pageserver-2"] {
        let has_looked = async || cluster.status_of(name).await.bucket.is_some();
        wait_until("it has read the bucket", has_looked).await;
    }
    for name in ["store-1", "primary-1"].iter().chain(&SAFEKEEPERS) {
        cluster.stop_node(name).await;
    }
    reboot(&cluster, &SAFEKEEPERS);
    start_nodes(&cluster, &SAFEKEEPERS).await;
    cluster.start_node("primary-1").await;
    cluster.wait_for_state("primary-1", State::Leading).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
}

/// After a reboot, only the bucket says that it is no longer the only one.
#[tokio::test]
async fn a_disk_from_when_there_was_one_safekeeper_elects_nobody() {
    let options = ["--safekeepers", "1", "--primaries", "1", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    let (disk, old) = (cluster.node_dir("safekeeper-1"), cluster.dir().join("old"));
    let primary = testkit::connect(&cluster.leader().await.url.unwrap()).await;
    primary.batch_execute("CREATE TABLE t AS SELECT 1 AS n").await.unwrap();
    primary.batch_execute("BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    for name in ["pageserver-1", "pageserver-2"] {
        cluster.stop_node(name).await;
    }
    copy_dir(&disk, &old).await;
    cluster.tidemark(&["safekeepers", "resize", "3"]).await;
    primary.batch_execute("COMMIT").await.unwrap();
    cluster.tidemark(&["down", "--now"]).await;
    copy_dir(&old, &disk).await;
    reboot(&cluster, &["safekeeper-1"]);

    start_nodes(&cluster, &["store-1", "safekeeper-1", "pageserver-1", "primary-1"]).await;
    wait_for_refusal(&cluster, "are from before that").await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "2");
}

#[tokio::test]
async fn a_store_that_is_slower_than_the_request_to_look_is_still_heard() {
    let cluster = Cluster::start().await;
    let again = ["safekeeper-1", "safekeeper-2", "safekeeper-3", "primary-1"];
    for name in ["primary-2", "pageserver-2"].iter().chain(&again) {
        cluster.stop_node(name).await;
    }
    reboot(&cluster, &SAFEKEEPERS);
    cluster.tidemark(&["store-faults", "--latency", "4100ms..4200ms"]).await;
    let terms = || cluster.log("primary-1").matches("won term").count();
    let before = terms();
    start_nodes(&cluster, &again).await;
    wait_until("a term is won", async || terms() > before).await;
    cluster.tidemark(&["down", "--now"]).await;
}

#[tokio::test]
async fn a_restore_over_old_disks_can_be_run_again_after_it_has_rewound_the_cuts() {
    let cluster = Cluster::start().await;
    let behind = ["nodes", "bucket/log", "bucket/pages"].map(|it| cluster.dir().join(it));
    let copy_of = |home: &Path| cluster.dir().join(home.file_name().unwrap()).with_extension("old");
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.down().await;
    for home in &behind {
        copy_dir(home, &copy_of(home)).await;
    }
    cluster.up(&[]).await;
    cluster.psql("INSERT INTO t SELECT generate_series(2, 1000)").await;
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    for home in &behind {
        copy_dir(&copy_of(home), home).await;
    }

    // As if it had been cut short before its record in the bucket, and then just after it.
    let file = cluster.dir().join("cluster.toml");
    let configuration = fs::read(&file).unwrap();
    for is_recorded in [false, true] {
        cluster.tidemark(&["restore"]).await;
        if !is_recorded {
            fs::remove_dir_all(bucket(&cluster).join("epochs")).unwrap();
        }
        fs::write(&file, &configuration).unwrap();
        fs::remove_file(cluster.dir().join("stopped")).unwrap();
        copy_dir(&copy_of(&behind[0]), &behind[0]).await;
    }
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
    cluster.verify().await;
}

#[tokio::test]
async fn a_failover_does_not_wait_for_the_store_though_no_pageserver_has_read_it() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.wait_until_whole().await;
    cluster.stop_node("store-1").await;
    for name in ["pageserver-1", "pageserver-2"] {
        cluster.stop_node(name).await;
        cluster.start_node(name).await;
        cluster.wait_for_state(name, State::Up).await;
    }
    cluster.failover().await;
    assert_eq!(cluster.psql(ROWS).await, "1");
}

/// As when machines come back with their memory, so that no election asks the bucket.
#[tokio::test]
async fn a_bucket_of_another_history_is_never_adopted() {
    const HISTORIES: &str = "SELECT string_agg(DISTINCT history, ' ') || count(*) FROM t";
    let insert = |history| format!("INSERT INTO t SELECT '{history}' FROM generate_series(1, 500)");
    let cluster = Cluster::start().await;
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(&cluster));
    let [old_nodes, old_bucket, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    cluster.psql("CREATE TABLE t (history text)").await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;

    // It gets further in revisions and generations than the second history will have.
    for _ in 0..2 {
        cluster.up(&[]).await;
        for _ in 0..2 {
            cluster.psql(&insert("old")).await;
            cluster.checkpoint().await;
        }
        cluster.down().await;
    }
    copy_dir(&bucket, &other).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;

    cluster.up(&[]).await;
    cluster.stop_node("store-1").await;
    for _ in 0..10 {
        cluster.psql(&insert("new")).await;
    }
    for name in ["pageserver-1", "pageserver-2", "query-1"] {
        cluster.stop_node(name).await;
    }
    copy_dir(&other, &bucket).await;
    let written =
        || (files(&bucket.join("log")), fs::read(bucket.join("pages/0/manifest")).unwrap());
    let before = written();
    start_nodes(&cluster, &["store-1", "pageserver-1", "pageserver-2", "query-1"]).await;

    for name in ["pageserver-1", "pageserver-2", "query-1"] {
        let says_so = |problem: String| problem.contains("of another history");
        let has_noticed = async || cluster.status_of(name).await.problem.is_some_and(says_so);
        wait_until(&format!("{name} to notice"), has_noticed).await;
    }
    cluster.failover().await;
    assert_eq!(cluster.psql(HISTORIES).await, "new5000");
    // A node that has not been current since its start takes only the cluster's secret.
    let url = cluster.olap_url();
    let olap = match testkit::try_connect(&url).await {
        Ok(olap) => olap,
        Err(refusal) => {
            assert!(format!("{refusal:?}").contains("on a node that is behind"), "{refusal:?}");
            testkit::connect(&format!("{url}?password={}", cluster.config().secret.reveal())).await
        }
    };
    olap.batch_execute("SET tidemark.max_wait = '1s'").await.unwrap();
    assert!(olap.simple_query(HISTORIES).await.is_err());
    cluster.down_unsaved().await;
    assert!(written() == before, "the other history's bucket has been added to");
}

#[tokio::test]
async fn a_query_node_is_a_witness_when_all_else_has_gone_back() {
    is_the_only_witness("query-1", false).await;
}

#[tokio::test]
async fn a_gateway_is_a_witness_when_all_else_has_gone_back() {
    is_the_only_witness("gateway-1", false).await;
}

#[tokio::test]
async fn a_query_node_is_a_witness_against_two_safekeepers_that_are_sure() {
    is_the_only_witness("query-1", true).await;
}

#[tokio::test]
async fn a_gateway_is_a_witness_against_two_safekeepers_that_are_sure() {
    is_the_only_witness("gateway-1", true).await;
}

/// If the machines go back `with_memory`, only two safekeepers are started.
async fn is_the_only_witness(witness: &str, with_memory: bool) {
    let cluster = Cluster::start().await;
    let others = cluster.config().members.into_iter().filter(|it| it.name != witness);
    let others = Vec::from_iter(others.map(|it| it.name));
    let homes = others.iter().map(|name| cluster.node_dir(name)).chain([bucket(&cluster)]);
    let homes = Vec::from_iter(homes.map(|home| (home.with_extension("old"), home)));
    cluster.down().await;
    for (copy, home) in &homes {
        copy_dir(home, copy).await;
    }
    let memory =
        SAFEKEEPERS.map(|it| imprint_of(&cluster, it)).map(|it| (fs::read(&it).unwrap(), it));
    cluster.up(&[]).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    assert_eq!(cluster.olap(ROWS).await, "1000");
    let read = cluster.status_of("query-1").await.consumed;
    wait_until("it has heard", async || cluster.status_of(witness).await.seen() >= read).await;
    for name in &others {
        cluster.stop_node(name).await;
    }
    for (copy, home) in &homes {
        copy_dir(copy, home).await;
    }

    for (imprint, path) in memory.iter().filter(|_| with_memory) {
        fs::write(path, imprint).unwrap();
    }
    start_nodes(&cluster, &SAFEKEEPERS[..if with_memory { 2 } else { 3 }]).await;
    start_nodes(&cluster, &["store-1", "pageserver-1", "primary-1"]).await;
    wait_for_refusal(&cluster, "a disk has been rolled back").await;
}

#[tokio::test]
async fn a_slow_witness_is_waited_for_after_most_safekeepers_have_rebooted() {
    slow_witness_is_waited_for(&SAFEKEEPERS[..2]).await;
}

#[tokio::test]
async fn a_slow_witness_is_waited_for_after_most_safekeepers_have_restarted() {
    slow_witness_is_waited_for(&[]).await;
}

async fn slow_witness_is_waited_for(rebooted: &[&str]) {
    let cluster = Cluster::start_with(&["--primaries", "1"]).await;
    for name in ["primary-1", "safekeeper-1", "safekeeper-2"] {
        cluster.stop_node(name).await;
    }
    reboot(&cluster, rebooted);
    cluster.pause("gateway-1").await;
    let terms = || cluster.log("primary-1").matches("won term").count();
    let before = terms();
    cluster.start_node("primary-1").await;
    let began = std::time::Instant::now();
    start_nodes(&cluster, &SAFEKEEPERS[..2]).await;
    wait_until("a term is won without it", async || terms() > before).await;
    assert!(began.elapsed() > Duration::from_secs(4));
    cluster.resume("gateway-1").await;
}

#[tokio::test]
async fn a_gateway_knows_of_a_commit_before_its_client_does() {
    let cluster = Cluster::start_with(&["--own-backends", "0", "--query-nodes", "0"]).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    let (config, client) = (cluster.config(), testkit::connect(&cluster.url()).await);
    let gateway = config.member("gateway-1").unwrap();
    for _ in 0..50 {
        let insert = "INSERT INTO t VALUES (1) RETURNING pg_current_wal_insert_lsn()::text";
        let before_commit = client.query_one(insert, &[]).await.unwrap().get::<_, String>(0);
        let status = node::admin::status_of(&config, gateway, Duration::from_secs(100)).await;
        assert!(status.unwrap().seen() > Some(before_commit.parse().unwrap()));
    }
}

/// A snapshot of a running machine has an imprint that fits its disk.
#[tokio::test]
async fn a_gateway_is_a_witness_when_one_machine_has_gone_back_with_its_memory() {
    let cluster = Cluster::start_with(&["--primaries", "1", "--query-nodes", "0"]).await;
    let (disk, old) = (cluster.node_dir("safekeeper-1"), cluster.dir().join("old"));
    let client = testkit::connect(&cluster.url()).await;
    client.batch_execute("CREATE TABLE t AS SELECT 1 AS n").await.unwrap();
    client.batch_execute("BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    for name in ["pageserver-1", "pageserver-2", "safekeeper-2"] {
        cluster.stop_node(name).await;
    }
    let memory = fs::read(imprint_of(&cluster, "safekeeper-1")).unwrap();
    copy_dir(&disk, &old).await;
    client.batch_execute("COMMIT").await.unwrap();
    let commit = cluster.status_of("safekeeper-3").await.flushed;
    wait_until("it has heard", async || cluster.status_of("gateway-1").await.seen() >= commit)
        .await;
    for name in ["primary-1", "safekeeper-1", "safekeeper-3"] {
        cluster.stop_node(name).await;
    }
    copy_dir(&old, &disk).await;
    fs::write(imprint_of(&cluster, "safekeeper-1"), memory).unwrap();

    start_nodes(&cluster, &["safekeeper-1", "safekeeper-2", "pageserver-1", "primary-1"]).await;
    wait_for_refusal(&cluster, "a disk has been rolled back").await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "2");
}

/// safekeeper-1 and safekeeper-3 acknowledge a second row, which nobody else hears of, and all crash.
/// safekeeper-1 is then put back to before that row, if `rolls_back`.
async fn crash_after_a_commit_that_only_two_have(rolls_back: bool) -> Cluster {
    let cluster = Cluster::start_with(&["--primaries", "1", "--query-nodes", "0"]).await;
    let (disk, old) = (cluster.node_dir("safekeeper-1"), cluster.dir().join("old"));
    let primary = testkit::connect(&cluster.leader().await.url.unwrap()).await;
    primary.batch_execute("CREATE TABLE t AS SELECT 1 AS n").await.unwrap();
    primary.batch_execute("BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    for name in ["gateway-1", "pageserver-1", "pageserver-2", "safekeeper-2"] {
        cluster.stop_node(name).await;
    }
    copy_dir(&disk, &old).await;
    primary.batch_execute("COMMIT").await.unwrap();
    cluster.tidemark(&["down", "--now"]).await;
    if rolls_back {
        copy_dir(&old, &disk).await;
    }
    cluster
}

const ALL_BUT_SAFEKEEPER_3: [&str; 6] =
    ["store-1", "safekeeper-1", "safekeeper-2", "pageserver-1", "gateway-1", "primary-1"];

#[tokio::test]
async fn a_rollback_that_no_node_has_seen_loses_nothing() {
    let cluster = crash_after_a_commit_that_only_two_have(true).await;
    start_nodes(&cluster, &ALL_BUT_SAFEKEEPER_3).await;
    wait_for_refusal(&cluster, "waiting for safekeeper-3,").await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "2");
}

#[tokio::test]
async fn after_reboots_an_operator_goes_on_without_a_safekeeper() {
    let cluster = crash_after_a_commit_that_only_two_have(false).await;
    reboot(&cluster, &SAFEKEEPERS);
    start_nodes(&cluster, &ALL_BUT_SAFEKEEPER_3).await;
    wait_for_refusal(&cluster, "go-on-without safekeeper-3").await;
    let go_on_without =
        async |name| cluster.try_tidemark(&["safekeepers", "go-on-without", name]).await;
    assert_fails(go_on_without("safekeeper-2").await, "answers, so nobody waits for it");
    assert_fails(go_on_without("safekeeper-9").await, "no voter is named");
    let mut dry_run =
        cluster.command(&["safekeepers", "go-on-without", "safekeeper-3", "--dry-run"]);
    let said = String::from_utf8(dry_run.output().await.unwrap().stderr).unwrap();
    assert!(said.contains("that only safekeeper-3 still has are lost"), "{said}");
    assert!(cluster.status_of("safekeeper-1").await.problem.is_some());

    go_on_without("safekeeper-3").await.unwrap();
    cluster.wait_for_state("primary-1", State::Leading).await;
    assert_eq!(cluster.psql(ROWS).await, "2");
    assert_fails(go_on_without("safekeeper-3").await, "beyond doubt");

    // It returns as a new member, and then counts.
    cluster.up(&[]).await;
    cluster.wait_until_whole().await;
    cluster.stop_node("safekeeper-1").await;
    cluster.psql("INSERT INTO t VALUES (3)").await;
    assert_eq!(cluster.psql(ROWS).await, "3");
}

/// No primary runs. The log that the disks lack has reached the bucket just after the pageserver looked.
async fn old_disks_beside_an_old_look(cluster: &Cluster) {
    let (nodes, bucket) = (cluster.dir().join("nodes"), bucket(cluster));
    let [old_nodes, old_bucket, new_log] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&nodes, &old_nodes).await;
    copy_dir(&bucket, &old_bucket).await;
    cluster.up(&[]).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    cluster.down().await;
    copy_dir(&bucket.join("log"), &new_log).await;
    copy_dir(&old_nodes, &nodes).await;
    copy_dir(&old_bucket, &bucket).await;
    start_nodes(
        cluster,
        &["store-1", "safekeeper-1", "safekeeper-2", "safekeeper-3", "pageserver-1"],
    )
    .await;
    let has_looked = async || cluster.status_of("pageserver-1").await.bucket.is_some();
    wait_until("it has read the bucket", has_looked).await;
    for run in files(&new_log).into_keys() {
        fs::rename(&run, bucket.join("log").join(run.file_name().unwrap())).unwrap();
    }
}

#[tokio::test]
async fn no_look_at_the_bucket_counts_that_began_before_the_election_needed_it() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--query-nodes", "0"]).await;
    old_disks_beside_an_old_look(&cluster).await;
    cluster.start_node("primary-1").await;
    wait_for_refusal(&cluster, "a disk has been rolled back").await;
}

#[tokio::test]
async fn a_clean_stop_wins_no_term_on_an_old_look_at_the_bucket() {
    let cluster = Cluster::start_with(&["--replicas", "1", "--query-nodes", "0"]).await;
    old_disks_beside_an_old_look(&cluster).await;
    let before = files(&bucket(&cluster).join("log"));
    cluster.down_unsaved().await;
    assert_eq!(files(&bucket(&cluster).join("log")), before);
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1000");
}
