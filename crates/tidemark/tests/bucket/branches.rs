//! Branches. Those whose tests begin with `in_a_bucket` borrow by loans, and the others by links.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;

use axum::http::{Method, StatusCode};
use axum::response::IntoResponse;
use futures::TryStreamExt;
use node::Role;
use node::lending::Lender;
use object_store::ObjectStoreExt;
use testkit::{Cluster, patiently, run, try_connect, wait_until};
use tokio::process::Command;
use tokio::sync::Notify;

use crate::seaweed::Seaweed;
use crate::support::*;

const BRIEF: [&str; 6] = ["--retention", "1s", "--cut-interval", "300ms", "--lake-grace", "1s"];

const TABLES: &str = "
    CREATE TABLE wide AS SELECT n, md5(n::text) FROM generate_series(1, 20000) n;
    CREATE INDEX ON wide (n); CREATE TABLE t AS SELECT 1 AS n";

const SUMS: &str = "SELECT count(*), sum(n), max(md5), (SELECT sum(n) FROM t) FROM wide";

fn create(parent: &Cluster, name: &str, branch: &Cluster, more: &[&str]) -> Command {
    let mut command = parent.command(&["branch", "create", name]);
    command.arg("--into").arg(branch.dir()).arg(format!("--port={}", branch.port())).args(more);
    command
}

async fn make(parent: &Cluster, name: &str, branch: &Cluster, more: &[&str]) {
    patiently("the branch", run(&mut create(parent, name, branch, more))).await;
}

async fn list(parent: &Cluster) -> Vec<String> {
    let lines = parent.tidemark(&["branch", "list"]).await;
    lines.lines().map(|line| line.split(' ').next().unwrap().to_owned()).collect()
}

/// With images, deletion vectors, and a commit that no layer has.
async fn load(parent: &Cluster) {
    parent.psql(TABLES).await;
    parent.compact().await;
    parent.psql("UPDATE wide SET md5 = 'changed' WHERE n % 7 = 0").await;
    parent.checkpoint().await;
    parent.psql("INSERT INTO t VALUES (2)").await;
}

/// So that it has nothing but what its bucket gives.
async fn restart_on_empty_disks(cluster: &Cluster) {
    cluster.down().await;
    std::fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
}

async fn assert_whole(cluster: &Cluster, rows: &[String], sums: &str) {
    assert_eq!(checksums(cluster).await, rows);
    assert_eq!(cluster.olap(SUMS).await, sums);
    cluster.verify().await;
}

/// DuckDB and pyiceberg read each table's files from the store, and must find what the row store has.
async fn read_by_other_engines(cluster: &Cluster, store: &Seaweed) {
    cluster.checkpoint().await;
    // So both find the same snapshots, which do not expire.
    cluster.hold_transcoder();
    cluster.psql("CREATE TABLE too_late (); DROP TABLE too_late").await;
    cluster.held_transcoder().await;
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut python = Command::new(package.join("../../scripts/python"));
    python.arg("-B").arg(package.join("tests/exactness/outside.py"));
    python.arg(Cluster::binary()).arg(cluster.dir());
    run(python.envs(store.environment())).await;
    cluster.release_transcoder();
}

async fn parquet_in(store: &Seaweed) -> BTreeSet<String> {
    let names = store.client().list(None).map_ok(|it| it.location.to_string());
    let mut names: BTreeSet<_> = names.try_collect().await.unwrap();
    names.retain(|name| name.ends_with(".parquet"));
    names
}

async fn compact_until_left(parent: &Cluster, store: &Seaweed, lent: &BTreeSet<String>) {
    let is_swept = async || {
        parent.compact().await;
        let left = parquet_in(store).await;
        assert!(left.is_superset(lent), "{:?}", lent.difference(&left));
        left == *lent
    };
    wait_until("all that is not lent to be deleted", is_swept).await
}

#[tokio::test]
async fn a_branch_outlives_its_parents_tables() {
    let parent = Cluster::start_with(&[&BRIEF[..], &["--shards=2", "--replicas=1"]].concat()).await;
    load(&parent).await;
    let (rows, sums) = (checksums(&parent).await, parent.psql(SUMS).await);
    let branch = parent.prepare_another();
    make(&parent, "staging", &branch, &[]).await;
    assert_eq!(list(&parent).await, ["staging"]);

    parent.psql("DROP TABLE wide, t").await;
    parent.compact_until_expired().await;
    restart_on_empty_disks(&branch).await;
    assert_whole(&branch, &rows, &sums).await;

    let other = parent.prepare_another();
    assert_fails(testkit::try_run(&mut create(&parent, "staging", &other, &[])).await, "already");
    assert_fails(testkit::try_run(&mut create(&parent, "../x", &other, &[])).await, "letters");
    assert_fails(testkit::try_run(&mut create(&parent, "x", &branch, &[])).await, "not empty");
    parent.down().await;
    parent.tidemark(&["branch", "delete", "staging"]).await;
    assert!(!branch.dir().exists() && list(&parent).await.is_empty());
    assert_fails(parent.try_tidemark(&["branch", "delete", "staging"]).await, "no branch named");
}

#[tokio::test]
async fn a_branch_shares_the_files_and_has_nothing_that_was_meant_for_its_parent() {
    let options = ["--replicas=1", "--primaries=1", "--set", "wal_level=logical"];
    let parent = Cluster::start_with(&options).await;
    let setup = "
        CREATE ROLE \"the app\" LOGIN PASSWORD 'secret'; CREATE TABLE t AS SELECT 1 AS n;
        CREATE FOREIGN DATA WRAPPER wrapper; CREATE SERVER billing FOREIGN DATA WRAPPER wrapper;
        CREATE USER MAPPING FOR \"the app\" SERVER billing; CREATE USER MAPPING FOR PUBLIC SERVER billing;
        SELECT pg_create_logical_replication_slot('feed', 'pgoutput')";
    parent.psql(setup).await;
    parent.checkpoint().await;
    parent.psql("INSERT INTO t VALUES (2)").await;
    let time = parent.psql("SELECT clock_timestamp()").await;
    let state = "SELECT sum(n), (SELECT count(*) FROM pg_user_mapping),
        (SELECT count(*) FROM pg_replication_slots WHERE wal_status <> 'lost') FROM t";
    let admits = async |cluster: &Cluster, node: &str, login: &str| {
        let address = cluster.config().member(node).unwrap().address.clone();
        try_connect(&format!("postgresql://{login}@{address}/postgres")).await.is_ok()
    };
    let app = "the%20app:secret";
    let superuser = format!("postgres:{}", parent.config().postgres.password.reveal());

    let branch = parent.prepare_another();
    make(&parent, "closed", &branch, &["--at", &time]).await;
    assert_eq!(branch.psql(state).await, "3|0|0");
    let mut shared = files(&bucket(&branch));
    shared.retain(|path, _| path.metadata().is_ok_and(|it| it.nlink() == 2));
    for kind in ["/pages/", ".parquet"] {
        assert!(shared.keys().any(|it| it.to_string_lossy().contains(kind)), "{shared:?}");
    }
    for node in ["gateway-1", "query-1"] {
        assert!(admits(&parent, node, app).await && admits(&parent, node, &superuser).await);
        assert!(!admits(&branch, node, app).await && !admits(&branch, node, &superuser).await);
    }
    drop(branch);

    parent.psql("DELETE FROM t").await;
    let branch = parent.prepare_another();
    make(&parent, "open", &branch, &["--at", &time, "--keep-logins", "--keep-foreign-servers"])
        .await;
    assert_eq!(branch.psql(state).await, "3|2|0");
    assert!(admits(&branch, "gateway-1", app).await);
    assert!(!admits(&branch, "gateway-1", &superuser).await);
    assert_eq!(parent.psql(state).await, "|2|1");

    parent.tidemark(&["branch", "delete", "closed"]).await;
    parent.tidemark(&["branch", "detach", "open"]).await;
    assert!(list(&parent).await.is_empty());
    drop(parent);
    assert_eq!(branch.olap("SELECT sum(n) FROM t").await, "3");
}

async fn beside(store: &Seaweed, parent: &Cluster, name: &str) -> Cluster {
    let mut branch = parent.prepare_another();
    store.introduce(&mut branch);
    make(parent, name, &branch, &[]).await;
    branch
}

#[tokio::test]
async fn in_a_bucket_what_is_lent_stays_until_the_branch_is_deleted() {
    let (store, parent) = Seaweed::with_cluster(&[&BRIEF[..], &["--query-nodes=0"]].concat()).await;
    load(&parent).await;
    let (rows, sums) = (checksums(&parent).await, parent.psql(SUMS).await);
    let branch = beside(&store, &parent, "staging").await;
    let lender = Lender::new(store.client(), parent.config().owner());
    let mut kept = lender.lent().await.unwrap().into_names();
    kept.retain(|name| name.ends_with(".parquet"));
    assert!(!kept.is_empty());
    // That is all that a release without loans reads of whose the bucket is.
    let deed = store.client().get(&"owner".into()).await.unwrap().bytes().await.unwrap();
    let deed: toml::Table = toml::from_slice(&deed).unwrap();
    assert_ne!(deed["mark"].as_integer(), Some(parent.config().owner().mark.0.cast_signed()));

    parent.psql("DROP TABLE wide, t").await;
    compact_until_left(&parent, &store, &kept).await;
    // Without its register, the parent deletes no data.
    let (client, register) = (store.client(), "loans/register".into());
    let saved = client.get(&register).await.unwrap().bytes().await.unwrap();
    client.delete(&register).await.unwrap();
    parent.compact().await;
    assert_eq!(parquet_in(&store).await, kept);
    client.put(&register, saved.into()).await.unwrap();

    // A restore takes back what only the branch needs.
    branch.down().await;
    for name in &kept {
        client.delete(&name.as_str().into()).await.unwrap();
    }
    restart_on_empty_disks(&parent).await;
    restart_on_empty_disks(&branch).await;
    assert_whole(&branch, &rows, &sums).await;
    read_by_other_engines(&branch, &store).await;

    branch.psql("DROP TABLE wide, t").await;
    branch.compact_until_expired().await;
    assert_eq!(parquet_in(&store).await, kept);
    branch.down().await;
    parent.tidemark(&["branch", "delete", "staging"]).await;
    compact_until_left(&parent, &store, &BTreeSet::new()).await;
    assert_eq!(store.client_at("main-branches").list(None).try_next().await.unwrap(), None);
}

#[tokio::test]
async fn in_a_bucket_a_branchs_branch_is_detached_and_outlives_both() {
    let (store, root) = Seaweed::with_cluster(&[&BRIEF[..], &["--query-nodes=0"]].concat()).await;
    load(&root).await;
    let middle = beside(&store, &root, "middle").await;
    root.down().await;
    middle.psql("DELETE FROM wide WHERE n % 5 = 0; INSERT INTO t VALUES (3)").await;
    middle.checkpoint().await;
    let (rows, sums) = (checksums(&middle).await, middle.psql(SUMS).await);
    let leaf = beside(&store, &middle, "leaf").await;
    assert_eq!((list(&root).await.len(), list(&middle).await), (1, vec!["leaf".to_owned()]));
    assert_fails(root.try_tidemark(&["branch", "delete", "middle"]).await, "branch named leaf");
    assert_fails(root.try_tidemark(&["branch", "detach", "middle"]).await, "branch named leaf");
    assert_fails(root.try_tidemark(&["branch", "delete", "leaf"]).await, "no branch named");
    assert_whole(&leaf, &rows, &sums).await;

    middle.tidemark(&["branch", "detach", "leaf"]).await;
    root.tidemark(&["branch", "delete", "middle"]).await;
    assert!(list(&root).await.is_empty());
    let all = store.keys().await.into_iter().map(Into::into).collect();
    node::bucket::delete_all(&*store.client(), all).await.unwrap();
    restart_on_empty_disks(&leaf).await;
    assert_whole(&leaf, &rows, &sums).await;
    read_by_other_engines(&leaf, &store).await;
}

/// Kills the command at its first write, then at its second, and so on, until it ends or has done `enough`.
async fn kill_at_each_write(
    store: &Seaweed,
    mut command: Command,
    enough: impl Fn() -> bool,
) -> isize {
    for kills in 0.. {
        let (reached, mut left) = (Arc::new(Notify::new()), kills);
        let notify = reached.clone();
        store.meddle(move |it| {
            let is_write = ![Method::GET, Method::HEAD].contains(&it.method);
            left -= isize::from(is_write);
            (is_write && left < 0).then(|| {
                notify.notify_one();
                StatusCode::SERVICE_UNAVAILABLE.into_response()
            })
        });
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        let end = async {
            tokio::select! {
                () = reached.notified() => None,
                status = child.wait() => Some(status.unwrap()),
            }
        };
        let status = patiently("a write", end).await;
        drop(child.kill().await);
        store.meddle(|_| None);
        assert!(status.is_none_or(|it| it.success()));
        if status.is_some() || enough() {
            return kills;
        }
    }
    unreachable!()
}

#[tokio::test]
async fn in_a_bucket_create_and_delete_may_be_killed_at_each_write() {
    let (store, parent) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    load(&parent).await;
    let (rows, sums) = (checksums(&parent).await, parent.psql(SUMS).await);
    parent.down().await;
    let (before, mut branch) = (store.keys().await, parent.prepare_another());
    store.introduce(&mut branch);

    let exists = || branch.dir().join("cluster.toml").exists();
    assert!(kill_at_each_write(&store, create(&parent, "b", &branch, &[]), exists).await > 8);
    assert!(parent.tidemark(&["branch", "list"]).await.contains("unfinished"));
    make(&parent, "b", &branch, &[]).await;
    assert_whole(&branch, &rows, &sums).await;

    // Otherwise its nodes' writes would count.
    branch.tidemark(&["down", "--now"]).await;
    kill_at_each_write(&store, parent.command(&["branch", "delete", "b"]), || !exists()).await;
    assert_fails(branch.try_up(&[]).await, "has not finished");
    let is_unlisted = || !branch.dir().exists();
    kill_at_each_write(&store, parent.command(&["branch", "delete", "b"]), is_unlisted).await;
    for name in list(&parent).await {
        parent.tidemark(&["branch", "delete", &name]).await;
    }
    assert!(list(&parent).await.is_empty());
    assert_eq!(store.client_at("main-branches").list(None).try_next().await.unwrap(), None);
    let mut after = store.keys().await;
    after.retain(|key| !key.starts_with("loans/"));
    assert_eq!(after, before);
}

#[tokio::test]
async fn in_a_bucket_a_sweep_that_is_under_way_takes_nothing_from_a_new_branch() {
    let (store, parent) = Seaweed::with_cluster(&[&BRIEF[..], &["--query-nodes=0"]].concat()).await;
    load(&parent).await;
    let [pageserver] = &names(&parent, Role::Pageserver)[..] else { panic!("there is one") };
    // It has looked for loans, and found none.
    parent.hold_transcoder_of(pageserver, "deletion-allowed");
    let is_held = async || {
        parent.psql("INSERT INTO t VALUES (4)").await;
        parent.checkpoint().await;
        parent.metric(pageserver, "tidemark_pageserver_transcoder_held").await > 0.0
    };
    wait_until("a deletion", is_held).await;
    let (rows, sums) = (checksums(&parent).await, parent.psql(SUMS).await);
    let branch = beside(&store, &parent, "b").await;
    parent.release_transcoder();
    parent.psql("DROP TABLE wide, t").await;
    parent.compact_until_expired().await;
    drop(parent);

    let (backup, copy) = (tempfile::tempdir().unwrap(), branch.prepare_another());
    let (backup, into) = (backup.path().to_str().unwrap(), copy.dir().to_str().unwrap());
    branch.tidemark(&["backup", backup]).await;
    branch.tidemark(&["restore", "--from", backup, "--into", into, "--dry-run"]).await;
    branch.tidemark(&["reshard", "2"]).await;
    restart_on_empty_disks(&branch).await;
    assert_whole(&branch, &rows, &sums).await;
}
