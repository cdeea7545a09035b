//! A cluster on a store that is not ours, which may answer in any way that S3 is documented to.

use std::collections::HashSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::http::{Method, StatusCode};
use axum::response::IntoResponse;
use object_store::ObjectStoreExt;
use testkit::{Cluster, wait_until};

use crate::seaweed::{Seaweed, URL, done, writes};
use crate::support::*;

const COUNT: &str = "SELECT count(*) FROM t";

async fn stop_and_lose_nodes(cluster: &Cluster) {
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
}

#[tokio::test]
async fn a_cluster_is_made_only_where_it_would_be_safe() {
    let (mut cluster, store) = tokio::join!(Cluster::prepare(), Seaweed::start());
    store.introduce(&mut cluster);
    let options = ["--store", URL, "--replicas=1", "--primaries=1"];
    assert_fails(cluster.try_up(&options).await, "put-bucket-versioning --bucket lake");
    assert_eq!(store.keys().await, [""; 0]);

    store.set_versioning("Enabled").await;
    for prefix in ["données", "a~b", "a//b"] {
        assert_fails(cluster.try_up(&["--store", &format!("s3://lake/{prefix}")]).await, "prefix");
    }
    for header in ["If-None-Match", "If-Match"] {
        store.meddle(move |it| it.headers.contains_key(header).then(|| done("")));
        assert_fails(cluster.try_up(&options).await, &format!("conditional writes ({header})"));
    }

    // S3 asks for a conditional write to be sent again, if another request has that key.
    let mut met = HashSet::new();
    store.meddle(move |it| {
        let is_conditional = it.headers.keys().any(|name| name.as_str().ends_with("-match"));
        let is_first = writes(it, "") && is_conditional && met.insert(it.uri.clone());
        is_first.then(|| StatusCode::CONFLICT.into_response())
    });
    cluster.up(&options).await;
    cluster.checkpoint().await;

    let status = cluster.status().await;
    assert_eq!(status.store.endpoint.as_deref(), Some(store.endpoint()));
    let config = reqwest::Client::builder().no_proxy().build().unwrap();
    let config = config.get(format!("{}/v1/config", status.catalog_url.unwrap()));
    let config = config.bearer_auth(status.catalog_token).send().await.unwrap();
    let config: serde_json::Value = config.json().await.unwrap();
    assert_eq!(config["defaults"]["s3.endpoint"], store.endpoint());
}

#[tokio::test]
async fn a_store_that_has_begun_to_ignore_conditions_is_not_written_to() {
    let (store, cluster) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    let at = cluster.tidemark(&["checkpoint"]).await;
    cluster.down().await;
    let before = store.keys().await;
    store.meddle(|it| {
        (writes(it, "") && it.headers.contains_key("if-none-match")).then(|| done(""))
    });
    assert_fails(cluster.try_up(&[]).await, "conditional writes");

    let copy = cluster.prepare_another();
    let into = copy.dir().to_str().unwrap();
    let onto_itself = ["restore", "--to", &at, "--into", into, "--store", URL];
    assert_fails(cluster.try_tidemark(&onto_itself).await, "already holds a cluster");

    // As on a machine of its own.
    cluster.start_node("pageserver-1").await;
    let problem = async || cluster.status_of("pageserver-1").await.problem.unwrap_or_default();
    wait_until("a refusal", async || problem().await.contains("conditional writes")).await;
    assert_eq!(store.keys().await, before);
}

#[tokio::test]
async fn a_running_uploader_stops_once_the_store_ignores_conditions() {
    let (store, cluster) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    cluster.checkpoint().await;
    store.meddle(|it| writes(it, "conditions").then(|| done("")));
    cluster.psql("CREATE TABLE t (n int)").await;
    let position = cluster.position().await;
    let problem = async || cluster.status_of("pageserver-1").await.problem.unwrap_or_default();
    tokio::select! {
        () = wait_until("a refusal", async || problem().await.contains("conditional writes")) => {}
        Ok(_) = cluster.try_tidemark(&["checkpoint"]) => panic!("it has published"),
    }
    assert!(cluster.status_of("pageserver-1").await.archived < Some(position));
}

#[tokio::test]
async fn log_is_trimmed_only_once_it_has_been_read_from_the_bucket() {
    let (store, cluster) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    cluster.psql("CREATE TABLE t (n int)").await;
    cluster.checkpoint().await;
    let copies = Arc::new(AtomicUsize::new(0));
    let counted = copies.clone();
    store.meddle(move |it| {
        // Every other one does not even look as if it had failed.
        let bodies = ["<?xml?>", "<CopyObjectResult><ETag>0</ETag></CopyObjectResult>"];
        writes(it, "log/").then(|| done(bodies[counted.fetch_add(1, SeqCst) % 2]))
    });
    cluster.psql("INSERT INTO t VALUES (1)").await;
    let at = cluster.position().await;
    cluster.checkpoint().await;

    let may_trim = async || cluster.status_of("safekeeper-1").await.archived >= Some(at);
    let enough = copies.load(SeqCst) + 12;
    wait_until("it has been sent again and again", async || {
        assert!(!may_trim().await, "the safekeepers have the only copy");
        copies.load(SeqCst) > enough
    })
    .await;
    store.meddle(|_| None);
    wait_until("it is in the bucket", may_trim).await;
}

#[tokio::test]
async fn a_stop_is_not_clean_if_the_store_has_dropped_the_last_log() {
    let (store, cluster) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    cluster.checkpoint().await;
    cluster.hold_transcoder_of("pageserver-1", "write-allowed");
    cluster.psql("CREATE TABLE t (n int)").await;
    store.meddle(|it| writes(it, "log/").then(|| done("")));
    cluster.down_unsaved().await;
    assert!(!cluster.dir().join("stopped").exists());
}

#[tokio::test]
async fn a_restore_undeletes_what_it_needs() {
    let (store, cluster) = Seaweed::with_cluster(&[]).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 20000) AS n").await;
    cluster.compact().await;
    cluster.psql("DELETE FROM t WHERE n > 10000").await;
    cluster.checkpoint().await;
    // Only the log that `down` archives has this row, and no manifest says that it should be there.
    cluster.hold_transcoder_of("pageserver-1", "write-allowed");
    cluster.psql("INSERT INTO t VALUES (0)").await;
    stop_and_lose_nodes(&cluster).await;

    let (client, garbage) = (store.client(), "pages/0/staged/garbage".to_owned());
    client.put(&garbage.as_str().into(), "".into()).await.unwrap();
    let mut deleted = store.keys().await;
    deleted.retain(|key| key.contains('/') && !key.ends_with("/manifest") && key != "lake/head");
    for key in deleted.iter().chain(&deleted[..1]) {
        client.delete(&key.as_str().into()).await.unwrap();
    }
    let left = store.keys().await;
    let stopped = fs::read_to_string(cluster.dir().join("stopped")).unwrap();
    assert_eq!(cluster.tidemark(&["restore", "--dry-run"]).await, stopped);
    assert_eq!(store.keys().await, left);

    assert_eq!(cluster.tidemark(&["restore"]).await, stopped);
    let back = store.keys().await;
    assert!(!back.contains(&garbage));
    let mut tables = deleted.iter().filter(|key| key.starts_with("lake/tables/"));
    assert_eq!(tables.find(|key| !back.contains(key)), None);
    cluster.up(&[]).await;
    assert_eq!([cluster.psql(COUNT).await, cluster.olap(COUNT).await], ["10001"; 2]);
    cluster.verify().await;
}

/// SeaweedFS lists nothing that comes after a thousand deleted keys, and says that there is no more.
#[tokio::test]
async fn a_restore_finds_the_log_behind_the_markers_of_deleted_runs() {
    let (store, cluster) = Seaweed::with_cluster(&[]).await;
    cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
    cluster.checkpoint().await;
    cluster.hold_transcoder_of("pageserver-1", "write-allowed");
    cluster.psql("INSERT INTO t VALUES (2)").await;
    stop_and_lose_nodes(&cluster).await;

    let (client, keys) = (store.client(), store.keys().await);
    for batch in 0..51 {
        let runs = (0..20).map(|it| format!("log/{:016X}", 20 * batch + it).into());
        node::bucket::delete_all(&*client, runs.collect()).await.unwrap();
    }
    assert_eq!(HashSet::<_>::from_iter(store.keys().await), HashSet::from_iter(keys));
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "2");
}

#[tokio::test]
async fn a_cluster_without_versions_serves_and_deletes_nothing() {
    let options = ["--retention=1s", "--cut-interval=1s", "--lake-grace=1s"];
    let (store, cluster) = Seaweed::with_cluster(&options).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.down().await;
    store.set_versioning("Suspended").await;
    let deletions = Arc::new(AtomicUsize::new(0));
    let counted = deletions.clone();
    store.meddle(move |it| {
        counted.fetch_add([Method::DELETE, Method::POST].contains(&it.method).into(), SeqCst);
        None
    });
    cluster.up(&[]).await;
    let first_log = store.keys().await.into_iter().find(|key| key.starts_with("log/")).unwrap();
    for _ in 0..2 {
        cluster.psql("INSERT INTO t VALUES (1)").await;
        cluster.compact().await;
    }
    assert_eq!(cluster.olap(COUNT).await, "3");
    let problem = async || cluster.status_of("pageserver-1").await.problem;
    assert!(problem().await.unwrap().contains("put-bucket-versioning"));
    assert_eq!(deletions.load(SeqCst), 0);

    store.set_versioning("Enabled").await;
    wait_until("a sweep", async || !store.keys().await.contains(&first_log)).await;
    wait_until("all is well", async || problem().await.is_none()).await;
    stop_and_lose_nodes(&cluster).await;
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "3");
}
