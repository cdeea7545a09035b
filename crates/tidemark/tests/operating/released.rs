//! What each release stored opens whole. `released/make` had it make a cluster, and kept what it answered.
//! Their retention is a century and they have no certificates, so the date does not matter.

use std::fs;

use base::Lsn;
use testkit::{Cluster, psql, run};
use tokio::process::Command;

const ROWS: &str = include_str!("released/rows.sql");
/// Safekeepers ask after their former peers, so nothing else in the tests has these ports.
const FIRST_PORT: u16 = 9300;

/// `archive` is a path below this directory. Its cluster's file has `DIR` for its place.
pub async fn unpack(archive: &str, first_port: u16) -> Cluster {
    let archive = format!("{}/tests/operating/{archive}", env!("CARGO_MANIFEST_DIR"));
    let cluster = Cluster::prepare().await;
    run(Command::new("tar").args(["--no-same-owner", "-xJf", &archive]).current_dir(cluster.dir()))
        .await;
    let mut file = read(&cluster, "cluster.toml").replace("DIR", cluster.dir().to_str().unwrap());
    for (old, new) in (first_port..first_port + 100).zip(cluster.port()..) {
        file = file.replace(&format!(":{old}\""), &format!(":{new}\""));
    }
    fs::write(cluster.dir().join("cluster.toml"), file).unwrap();
    cluster
}

pub fn read(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.dir().join(name)).unwrap().trim().to_owned()
}

/// The recorded positions in order, each with its rows.
fn past(cluster: &Cluster) -> Vec<(Lsn, String)> {
    let files = fs::read_dir(cluster.dir().join("past")).unwrap();
    let mut past = Vec::from_iter(files.map(|file| {
        let name = file.unwrap().file_name().into_string().unwrap();
        (name.replace('-', "/").parse().unwrap(), read(cluster, &format!("past/{name}")))
    }));
    past.sort();
    past
}

fn by_the_engine() -> String {
    format!("SET tidemark.fallback = off; {ROWS}")
}

async fn assert_has(cluster: &Cluster, rows: &str) {
    assert_eq!(cluster.psql(ROWS).await, rows);
    assert_eq!(cluster.olap(&by_the_engine()).await, rows);
}

async fn assert_has_every_position(cluster: &Cluster) {
    let past = past(cluster);
    let [(first, at_first), _, _] = &past[..] else { panic!("three positions") };
    cluster.checkpoint().await;
    assert_has(cluster, &read(cluster, "latest")).await;
    for (position, rows) in &past {
        assert_eq!(&cluster.olap_at(*position, &by_the_engine()).await, rows, "at {position}");
    }
    assert_eq!(&cluster.rows_at(*first).await.psql(ROWS).await, at_first);
}

/// Gives the cluster, stopped.
async fn opens_whole(release: &str) -> Cluster {
    let cluster = unpack(&format!("released/{release}.tar.xz"), FIRST_PORT).await;
    cluster.up(&[]).await;
    assert_has_every_position(&cluster).await;
    let as_ann = format!("postgresql://ann:secret@{}", cluster.url().split_once('@').unwrap().1);
    let rights =
        "SELECT has_table_privilege('ledger', 'SELECT'), has_table_privilege('long', 'SELECT')";
    assert_eq!(psql(&as_ann, rights).await, "t|f");

    // The pageservers' own files have answered for the bucket's so far.
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_has_every_position(&cluster).await;

    cluster.compact().await;
    assert_has(&cluster, &read(&cluster, "latest")).await;
    cluster.assert_no_image_was_refused();
    cluster.tidemark(&["down", "--now"]).await;
    cluster
}

async fn backup_opens_whole(cluster: &Cluster) {
    let (copy, backup) = (cluster.prepare_another(), cluster.dir().join("backup"));
    let (into, port) = (copy.dir().to_str().unwrap(), copy.port().to_string());
    let restore = ["restore", "--from", backup.to_str().unwrap(), "--into", into, "--port", &port];
    // It reads what every position needs.
    cluster.tidemark(&[&restore[..], &["--dry-run"]].concat()).await;
    cluster.tidemark(&restore).await;
    copy.up(&[]).await;
    copy.checkpoint().await;
    assert_has(&copy, &past(cluster).pop().unwrap().1).await;
}

#[tokio::test]
async fn a_cluster_of_a6a0212_opens_whole() {
    opens_whole("a6a0212").await;
}

#[tokio::test]
async fn a_cluster_of_7f11d97_opens_whole() {
    opens_whole("7f11d97").await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_of_2422e60_open_whole() {
    backup_opens_whole(&opens_whole("2422e60").await).await;
}

#[tokio::test]
async fn a_cluster_and_a_backup_of_e56d42f9_open_whole() {
    backup_opens_whole(&opens_whole("e56d42f9").await).await;
}
