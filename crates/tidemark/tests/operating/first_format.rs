//! A cluster of the first format opens whole. `first_format/make` had that release make it, with
//! values of every type whose pages are only in images.

use std::collections::BTreeSet;
use std::fs;

use base::Lsn;
use testkit::{Cluster, run, wait_until};
use tokio::process::Command;

use crate::released::{read, unpack};

const ARCHIVE: &str = "first_format/cluster.tar.xz";
const FIRST_PORT: u16 = 7400;
const COUNT: &str = "SELECT count(*) FROM numbers";

fn past(cluster: &Cluster) -> Lsn {
    read(cluster, "past").parse().unwrap()
}

async fn assert_whole(cluster: &Cluster, digests: &str) {
    assert_eq!(cluster.psql(include_str!("first_format/digests.sql")).await, digests);
    cluster.verify().await;
    cluster.assert_no_image_was_refused();
}

async fn objects_of_lake(cluster: &Cluster) -> BTreeSet<String> {
    let mut find = Command::new("find");
    find.arg(cluster.dir().join("bucket/lake")).args(["-type", "f", "!", "-name", "head"]);
    run(&mut find).await.lines().map(String::from).collect()
}

#[tokio::test]
async fn it_is_migrated_once_in_spite_of_a_crash_and_nothing_of_its_lake_is_left() {
    let cluster = unpack(ARCHIVE, FIRST_PORT).await;
    let (digests, old) = (read(&cluster, "digests"), objects_of_lake(&cluster).await);
    cluster.tidemark(&["restore"]).await;
    for name in ["pageserver-1", "pageserver-2"] {
        fs::create_dir_all(cluster.node_dir(name)).unwrap();
        cluster.hold_transcoder_of(name, "uploaded");
    }
    cluster.up(&[]).await;
    cluster.held_transcoder().await;
    assert_eq!(cluster.olap(COUNT).await, "8000");
    cluster.tidemark(&["down", "--now"]).await;
    cluster.release_transcoder();

    cluster.up(&[]).await;
    cluster.checkpoint().await;
    assert_whole(&cluster, &digests).await;
    cluster.verify_at(past(&cluster)).await;
    assert_eq!(cluster.olap_at(past(&cluster), COUNT).await, "9000");
    assert_eq!(cluster.snapshot_summary("numbers").await.unwrap()["total-records"], "8000");

    // A table that is written anew gets other files.
    let data = async || {
        let mut all = objects_of_lake(&cluster).await;
        all.retain(|it| it.ends_with(".parquet") && !it.contains("-image"));
        all
    };
    let migrated = data().await;
    cluster.down().await;
    cluster.up(&["--retention", "10s", "--lake-grace", "1s"]).await;
    cluster.checkpoint().await;
    assert!(data().await.is_subset(&migrated), "it was migrated again");

    wait_until("the old lake to be deleted", async || {
        cluster.compact().await;
        !old.iter().any(|object| fs::exists(object).unwrap())
    })
    .await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.tidemark(&["restore"]).await;
    cluster.up(&[]).await;
    assert_whole(&cluster, &digests).await;
}

#[tokio::test]
async fn its_backup_opens_whole() {
    let (cluster, backup) = (unpack(ARCHIVE, FIRST_PORT).await, tempfile::tempdir().unwrap());
    let (copy, backup) = (cluster.prepare_another(), backup.path().to_str().unwrap());
    let (into, port) = (copy.dir().to_str().unwrap(), copy.port().to_string());
    cluster.tidemark(&["backup", backup, "--bucket-only"]).await;
    cluster.tidemark(&["restore", "--from", backup, "--into", into, "--port", &port]).await;
    copy.up(&[]).await;
    copy.checkpoint().await;
    assert_whole(&copy, &read(&cluster, "digests")).await;
}
