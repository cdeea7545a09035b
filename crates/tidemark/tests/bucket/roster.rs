//! `up`, `down` and `restore` count the roster's voters, whatever a configuration file says.

use std::fs;

use node::{Member, NodeConfig, Role, Secret};
use testkit::Cluster;

use crate::support::*;

const ROWS: &str = "SELECT count(*) FROM t";

#[tokio::test]
async fn a_newcomer_that_never_joined_does_not_make_two_of_three_a_minority() {
    let cluster = Cluster::start().await;
    cluster.wipe("safekeeper-2").await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    // The first thing that `safekeepers replace` does.
    let mut config = cluster.config();
    let [address, admin_address] = [60, 61].map(|n| format!("127.0.0.1:{}", cluster.port() + n));
    config.members.push(Member::safekeeper("safekeeper-4", &address, &admin_address));
    fs::write(cluster.dir().join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    cluster.tidemark(&["down", "--now"]).await;

    assert_fails(cluster.try_tidemark(&["restore"]).await, "nothing is lost");
    // It is never whole, since the newcomer is no member.
    cluster.try_up(&[]).await.unwrap();
    assert_eq!(cluster.psql(ROWS).await, "1");
    cluster.wipe("safekeeper-2").await;
    cluster.wipe("safekeeper-4").await;
    cluster.down().await;
    assert!(cluster.dir().join("stopped").exists(), "the stop was not a clean one");
}

#[tokio::test]
async fn files_from_before_two_replacements_give_up_nothing() {
    let cluster = Cluster::start().await;
    let (cluster_file, node_file) =
        (cluster.dir().join("cluster.toml"), cluster.dir().join("old.toml"));
    let kept = fs::read(&cluster_file).unwrap();
    fs::copy(cluster.config_file("query-1"), &node_file).unwrap();
    for name in ["safekeeper-2", "safekeeper-3"] {
        cluster.tidemark(&["safekeepers", "replace", name]).await;
    }
    cluster.stop_node("safekeeper-1").await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;

    // None of the safekeepers that this file names is running.
    let elsewhere = ["restore", "--config", node_file.to_str().unwrap()];
    assert_fails(cluster.try_tidemark(&elsewhere).await, "nothing is lost");

    cluster.tidemark(&["down", "--now"]).await;
    fs::write(&cluster_file, &kept).unwrap();
    assert_fails(cluster.try_tidemark(&["restore"]).await, "nothing is lost");
    fs::write(&cluster_file, &kept).unwrap();
    fs::remove_dir_all(cluster.dir().join("config")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
    assert_eq!(cluster.config().epoch.0, 0);
}

/// As on separate machines, where a replacement leaves the nodes with different files.
#[tokio::test]
async fn a_restore_by_an_older_file_is_founded_by_safekeepers_with_newer_ones() {
    let cluster = Cluster::start().await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    let file = |age: &str| cluster.dir().join(format!("{age}.toml"));
    fs::copy(cluster.config_file("query-1"), file("oldest")).unwrap();
    for (name, age) in [("safekeeper-2", "older"), ("safekeeper-3", "newest")] {
        cluster.tidemark(&["safekeepers", "replace", name]).await;
        // A node's file is written as it starts.
        cluster.stop_node("query-1").await;
        cluster.start_node("query-1").await;
        fs::copy(cluster.config_file("query-1"), file(age)).unwrap();
    }
    cluster.checkpoint().await;
    cluster.tidemark(&["down", "--now"]).await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.start_node("store-1").await;

    let (oldest, mut epochs) = (file("oldest"), Vec::new());
    for age in ["newest", "older"] {
        let refused =
            cluster.try_tidemark(&["restore", "--config", oldest.to_str().unwrap()]).await;
        assert_fails(refused, "before most safekeepers were replaced");
        epochs.push(restore_by(&cluster, &file(age)).await);
    }
    assert_ne!(epochs[0], epochs[1]);
    let cluster_file = cluster.dir().join("cluster.toml");
    let edited = fs::read_to_string(&cluster_file)
        .unwrap()
        .replace("\nepoch = 0", &format!("\n{}", epochs[1]));
    fs::write(cluster_file, edited).unwrap();
    let others = [Role::Pageserver, Role::Primary, Role::Gateway, Role::Query];
    let others = others.into_iter().flat_map(|role| names(&cluster, role));
    for name in ["safekeeper-1", "safekeeper-4"].map(String::from).into_iter().chain(others) {
        cluster.start_node(&name).await;
    }
    cluster.leader().await;
    cluster.psql("INSERT INTO t VALUES (2)").await;
    assert_eq!(cluster.olap("SELECT sum(n) FROM t").await, "3");
}

#[tokio::test]
async fn no_command_makes_a_roster_of_two() {
    let cluster = Cluster::prepare().await;
    assert_fails(cluster.try_up(&["--safekeepers", "2"]).await, "two safekeepers");
    cluster.up(&[]).await;
    for change in [["resize", "2"], ["remove", "safekeeper-3"]] {
        let command = [&["safekeepers"], &change[..]].concat();
        assert_fails(cluster.try_tidemark(&command).await, "two safekeepers");
    }
}

#[tokio::test]
async fn a_file_from_before_a_restore_gives_up_nothing() {
    let cluster = Cluster::start().await;
    let file = cluster.dir().join("cluster.toml");
    let kept = fs::read(&file).unwrap();
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    let first = cluster.config().epoch;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    wait_until_known(&cluster, "safekeeper-3").await;
    cluster.tidemark(&["down", "--now"]).await;
    for name in ["safekeeper-1", "safekeeper-2"] {
        cluster.wipe(name).await;
    }
    fs::write(&file, &kept).unwrap();

    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(ROWS).await, "1");
    let second = cluster.config().epoch;
    assert!(first.0 > 0 && second > first);

    cluster.tidemark(&["down", "--now"]).await;
    fs::write(&file, &kept).unwrap();
    cluster.up(&[]).await;
    assert_eq!((cluster.psql(ROWS).await.as_str(), cluster.config().epoch), ("1", second));
}

#[tokio::test]
async fn safekeepers_that_refuse_a_files_secret_are_not_taken_for_gone() {
    let cluster = Cluster::start().await;
    let mut old = NodeConfig::load(&cluster.config_file("gateway-1")).unwrap();
    old.cluster.secret = Secret::generate();
    let file = cluster.dir().join("old.toml");
    fs::write(&file, toml::to_string(&old).unwrap()).unwrap();
    let elsewhere = ["restore", "--config", file.to_str().unwrap()];

    assert_fails(cluster.try_tidemark(&elsewhere).await, "secret");
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    // Nor is the only one that is left.
    for name in ["safekeeper-1", "safekeeper-2"] {
        cluster.wipe(name).await;
    }
    assert_fails(cluster.try_tidemark(&elsewhere).await, "safekeeper-3 may be up");
}
