//! Safekeepers that come back during a restore, or after one that was cut short, commit nothing that it gives up.

use std::fs;
use std::process::Stdio;

use node::{Role, State};
use testkit::{Cluster, patiently, wait_until};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::support::*;

const AWAY: [&str; 2] = ["safekeeper-1", "safekeeper-2"];

/// As on separate machines, with two safekeepers away. It returns once the restore has counted them.
async fn begin_restore(cluster: &Cluster) -> Child {
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    for name in AWAY {
        cluster.stop_node(name).await;
    }
    let file = cluster.config_file("gateway-1");
    let mut restore = cluster.command(&["restore", "--config", file.to_str().unwrap()]);
    let mut restore = restore.stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(restore.stderr.as_mut().unwrap()).lines();
    while !said.next_line().await.unwrap().expect("a census").contains("does not answer") {}
    restore
}

fn signal(process: &Child, signal: nix::sys::signal::Signal) {
    let pid = nix::unistd::Pid::from_raw(process.id().unwrap() as i32);
    nix::sys::signal::kill(pid, signal).unwrap();
}

async fn go_on(cluster: &Cluster, restore: Child) {
    let output = patiently("the restore", restore.wait_with_output()).await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let epoch = said.split('"').find(|it| it.starts_with("epoch = ")).expect(&said);
    cluster.tidemark(&["down", "--now"]).await;
    let file = cluster.dir().join("cluster.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("epoch = 0", epoch)).unwrap();
    for name in [names(cluster, Role::Store), names(cluster, Role::Safekeeper)].concat() {
        cluster.start_node(&name).await;
    }
    cluster.up(&[]).await;
}

#[tokio::test]
async fn commits_of_safekeepers_that_come_back_during_a_restore_are_kept() {
    let cluster = Cluster::start_with(&["--store-latency", "300ms"]).await;
    let restore = begin_restore(&cluster).await;
    signal(&restore, nix::sys::signal::SIGSTOP);
    for name in AWAY {
        cluster.start_node(name).await;
    }
    cluster.leader().await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    signal(&restore, nix::sys::signal::SIGCONT);

    go_on(&cluster, restore).await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "2");
}

#[tokio::test]
async fn safekeepers_that_come_back_after_an_interrupted_restore_do_not_vote() {
    let cluster = Cluster::start_with(&["--store-latency", "300ms"]).await;
    let mut restore = begin_restore(&cluster).await;
    let is_half_done = async || {
        let survey = pageserver::restore::Survey::take(&cluster.config()).await;
        survey.is_ok_and(|it| it.newest_epoch().0 > 0)
    };
    wait_until("a manifest of the new epoch", is_half_done).await;
    restore.kill().await.unwrap();
    // On a busy machine, it may have got further.
    cluster.stop_node("store-1").await;
    let _ = fs::remove_file(bucket(&cluster).join("epochs/restores"));
    cluster.start_node("store-1").await;

    for name in names(&cluster, Role::Safekeeper).iter().rev() {
        cluster.start_node(name).await;
        let config = node::NodeConfig::load(&cluster.config_file(name)).unwrap();
        let is_fenced =
            async || safekeeper::memory(&config).unwrap() == safekeeper::Memory::Rejoining;
        wait_until("the safekeeper to be fenced", is_fenced).await;
    }
    for name in names(&cluster, Role::Primary) {
        cluster.wait_for_state(&name, State::Down).await;
    }

    let file = cluster.config_file("gateway-1");
    let mut again = cluster.command(&["restore", "--config", file.to_str().unwrap()]);
    go_on(&cluster, again.stderr(Stdio::piped()).spawn().unwrap()).await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn a_restore_goes_on_only_once_the_silent_safekeepers_cannot_commit() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    cluster.checkpoint().await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.tidemark(&["down", "--now"]).await;
    cluster.start_node("store-1").await;
    let file = cluster.config_file("gateway-1");
    let restore = ["restore", "--config", file.to_str().unwrap()];

    // From another machine, nothing shows what has become of them.
    let afar = cluster.prepare_another();
    let from_afar = async |more: &[&str]| afar.try_tidemark(&[&restore, more].concat()).await;
    assert_fails(from_afar(&[]).await, "--destroyed safekeeper-1,safekeeper-2,safekeeper-3");
    assert_fails(from_afar(&["--destroyed=safekeeper-2"]).await, "safekeeper-1, safekeeper-3 may");
    assert_fails(from_afar(&["--destroyed=safekeeper-9"]).await, "no safekeeper named");
    from_afar(&["--dry-run", "--destroyed=safekeeper-1,safekeeper-2"]).await.unwrap();
    assert!(!bucket(&cluster).join("epochs").exists());

    // On their own machine, they give their log and are written off.
    let here = cluster.command(&restore).stderr(Stdio::piped()).spawn().unwrap();
    wait_until("the record", async || bucket(&cluster).join("epochs/restores").exists()).await;
    for name in names(&cluster, Role::Safekeeper) {
        let config = node::NodeConfig::load(&cluster.config_file(&name)).unwrap();
        assert_eq!(safekeeper::memory(&config).unwrap(), safekeeper::Memory::Rejoining, "{name}");
    }
    go_on(&cluster, here).await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "1");
}
