//! What retention no longer needs goes, and nothing else does, whoever dies or freezes when.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use base::Lsn;
use lake::{CacheLimits, Lake};
use nix::sys::signal::Signal;
use node::{Role, State};
use pageclient::PageClient;
use testkit::{Cluster, patiently, psql, wait_until};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use crate::support::*;

const SHORT: [&str; 4] = ["--retention", "1s", "--cut-interval", "300ms"];
const ROWS: u64 = 30_000;

async fn start(options: &[&str]) -> Cluster {
    Cluster::start_with(&[&SHORT, options].concat()).await
}

/// Every row has `n`, and bytes that do not compress.
fn create(table: &str, n: u64) -> String {
    format!(
        "CREATE TABLE {table} AS SELECT id, {n} AS n, gen_random_uuid() FROM generate_series(1, {ROWS}) id;"
    )
}

/// Leaves no file of the table that the present needs.
fn replace_rows(table: &str, n: u64) -> String {
    format!("UPDATE {table} SET n = {n}; VACUUM FULL {table};")
}

/// The `n` of all rows.
async fn read(client: &Client, table: &str) -> Result<u64, Error> {
    let query = format!("SELECT count(*), min(n), max(n) FROM {table}");
    for message in patiently(&query, client.simple_query(&query)).await? {
        if let SimpleQueryMessage::Row(row) = message {
            let [count, min, max] = [0, 1, 2].map(|at| row.get(at).unwrap().parse().unwrap());
            assert_eq!((count, min), (ROWS, max), "{table} is not as it was at any position");
            return Ok(min);
        }
    }
    panic!("{query} gave no row")
}

async fn begin(analyst: Client) -> Client {
    analyst
        .batch_execute(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET tidemark.max_wait = '1min'; SELECT 1",
        )
        .await
        .unwrap();
    analyst
}

/// With so short a retention, only a position that is held is sure to be there a moment later.
async fn position_of(transaction: &Client) -> Lsn {
    let row = transaction.query_one("SELECT tidemark_position()", &[]).await.unwrap();
    row.get::<_, &str>(0).parse().unwrap()
}

async fn table_dir(cluster: &Cluster, database: &str, table: &str) -> PathBuf {
    let name = format!(
        "SELECT oid || '/' || '{table}'::regclass::oid FROM pg_database WHERE datname = '{database}'"
    );
    bucket(cluster).join("lake/tables").join(psql(&url_of_database(cluster, database), &name).await)
}

/// The files that hold a table's rows at a position. Its directory may also have some that were replaced.
async fn files_at(cluster: &Cluster, table: &str, position: Lsn) -> Vec<PathBuf> {
    let (config, cache) = (cluster.config(), tempfile::tempdir().unwrap());
    let limits = CacheLimits { disk_bytes: 1 << 26, memory_bytes: 1 << 26 };
    let store = node::bucket::open(&config.store).unwrap();
    let lake = Lake::open(store, config.identity(), cache.path(), limits).unwrap();
    lake.refresh().await.unwrap();
    let cut = lake.cut_at_or_before(position).await.unwrap();
    let id = cut.catalog.database("postgres").unwrap().table("public", table).unwrap().id;
    let keys = cut.tables[&id].files().flat_map(|file| file.keys());
    let files = Vec::from_iter(keys.map(|key| bucket(cluster).join(key)));
    assert!(!files.is_empty());
    files
}

fn ending_in(dir: &Path, ending: &str) -> BTreeSet<PathBuf> {
    files(dir).into_keys().filter(|path| path.to_string_lossy().ends_with(ending)).collect()
}

/// So that what it reads next must come from the bucket.
fn empty_query_cache(cluster: &Cluster) {
    for file in files(&cluster.node_dir("query-1").join("cache")).into_keys() {
        let _ = fs::remove_file(file);
    }
}

/// After a compaction each of these tables is one image. What else a bucket has is what was
/// written in the last instant.
async fn assert_nothing_is_left_over(cluster: &Cluster, tables: &[&str]) {
    let (bucket, mut dirs) = (bucket(cluster), Vec::new());
    for table in tables {
        let dir = table_dir(cluster, "postgres", table).await;
        let mut kinds: Vec<_> =
            files(&dir).into_keys().map(|it| it.extension().unwrap().to_owned()).collect();
        kinds.sort();
        assert_eq!(kinds, ["avro", "avro", "json", "parquet", "skeleton"], "{:#?}", files(&dir));
        dirs.push(dir);
    }
    let mut others = files(&bucket.join("lake/tables"));
    others.retain(|path, _| !dirs.iter().any(|dir| path.starts_with(dir)));
    assert!(others.is_empty(), "{others:#?}");
    let mut recent = files(&bucket.join("pages"));
    recent.retain(|path, _| path.to_string_lossy().contains("changes"));
    recent.extend(files(&bucket.join("log")));
    assert!(recent.values().sum::<u64>() < 100_000, "{recent:#?}");
    let cuts = files(&bucket.join("lake/cuts"));
    assert!(cuts.len() <= tables.len() + 4, "{cuts:#?}");
}

async fn assert_the_bucket_is_whole(cluster: &Cluster) {
    let before = checksums(cluster).await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    assert_eq!(checksums(cluster).await, before);
    cluster.verify().await;
}

/// Autovacuum would write at times of its own choosing.
const QUIET: [&str; 2] = ["--set", "autovacuum=off"];

#[tokio::test]
async fn all_that_has_expired_is_deleted_by_itself_or_at_once_on_request() {
    let cluster = start(&[&QUIET[..], &["--shards", "2"]].concat()).await;
    cluster
        .psql(&[create("kept", 0), create("dropped", 0), "CREATE DATABASE gone".into()].concat())
        .await;
    psql(&url_of_database(&cluster, "gone"), &create("t", 0)).await;
    let dirs =
        [table_dir(&cluster, "postgres", "dropped").await, table_dir(&cluster, "gone", "t").await];
    cluster.checkpoint().await;
    let early = files(&bucket(&cluster).join("log"));
    assert!(dirs.iter().all(|dir| !files(dir).is_empty()));

    cluster.psql("DROP TABLE dropped; DROP DATABASE gone").await;
    wait_until("deletion that nobody asked for", async || {
        cluster.psql("UPDATE kept SET n = n + 1 WHERE id % 1000 = 0").await;
        dirs.iter().all(|dir| files(dir).is_empty()) && early.keys().all(|run| !run.exists())
    })
    .await;
    cluster.psql("UPDATE kept SET n = 7").await;
    cluster.compact().await;
    assert_nothing_is_left_over(&cluster, &["kept"]).await;
    assert_the_bucket_is_whole(&cluster).await;
}

#[tokio::test]
async fn readers_keep_their_positions_through_crashes_at_each_step_of_deletion() {
    let cluster = start(&QUIET).await;
    let steps = ["uploaded", "image-uploaded", "garbage-found", "garbage-deleted"];
    cluster.psql(&create("t", 0)).await;
    for (n, step) in (0..).step_by(2).zip(steps) {
        // What is deleted is older than the readers, and what they hold is garbage but for them.
        cluster.psql(&replace_rows("t", n + 1)).await;
        let transaction = begin(cluster.connect_olap().await).await;
        let position = position_of(&transaction).await;
        let rows = cluster.rows_at(position).await;
        cluster.checkpoint().await;
        let past = begin(cluster.connect_olap_at(position).await).await;
        let pageservers = names(&cluster, Role::Pageserver);
        pageservers.iter().for_each(|name| cluster.hold_transcoder_of(name, step));
        cluster.psql(&replace_rows("t", n + 2)).await;

        let crash = async {
            let victim = cluster.held_transcoder().await;
            // One that was about to delete is frozen instead, and goes on when it is long deposed.
            match step {
                "garbage-found" => cluster.pause(&victim).await,
                _ => cluster.kill(&victim).await,
            }
            cluster.release_transcoder();
            victim
        };
        let (victim, ()) = tokio::join!(crash, cluster.compact());
        match step {
            "garbage-found" => cluster.resume(&victim).await,
            _ => cluster.start_node(&victim).await,
        }
        cluster.wait_for_state(&victim, State::Up).await;
        empty_query_cache(&cluster);
        for reader in [&transaction, &past, &rows.connect().await] {
            assert_eq!(read(reader, "t").await.unwrap(), n + 1, "after a crash at {step}");
        }
    }
    wait_for_no_reader(&cluster).await;
    assert_nothing_is_left_over(&cluster, &["t"]).await;
    assert_the_bucket_is_whole(&cluster).await;
}

/// Compacts until no reader is in the way.
async fn wait_for_no_reader(cluster: &Cluster) {
    wait_until("all holds to end", async || {
        let output = cluster.command(&["checkpoint", "--compact"]).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        !String::from_utf8_lossy(&output.stderr).contains("still holds")
    })
    .await
}

#[tokio::test]
async fn a_frozen_reader_does_not_hold_for_ever_and_is_told_so() {
    let cluster = start(&["--primary-cache", "4MB"]).await;
    cluster.psql(&create("t", 1)).await;
    let published: Lsn = cluster.tidemark(&["checkpoint"]).await.parse().unwrap();
    let has_cut = async || cluster.status_of("query-1").await.columnar >= Some(published);
    wait_until("the query node to read the table from files", has_cut).await;
    let transaction = begin(cluster.connect_olap().await).await;
    let position = position_of(&transaction).await;
    let rows = cluster.rows_at(position).await;
    let row_store = rows.connect().await;
    let held = ending_in(&table_dir(&cluster, "postgres", "t").await, ".parquet");
    cluster.psql(&replace_rows("t", 2)).await;
    cluster.compact().await;
    assert!(held.iter().any(|file| file.exists()));
    assert!(files_at(&cluster, "t", position).await.iter().all(|file| file.exists()));

    rows.signal(Signal::SIGSTOP);
    cluster.pause("query-1").await;
    wait_for_no_reader(&cluster).await;
    assert!(held.iter().all(|file| !file.exists()));
    empty_query_cache(&cluster);
    rows.signal(Signal::SIGCONT);
    cluster.resume("query-1").await;

    let error = read(&transaction, "t").await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::SNAPSHOT_TOO_OLD), "{error:?}");
    let error = read(&row_store, "t").await.unwrap_err();
    assert!(format!("{error:?}").contains("is no longer retained"), "{error:?}");
    assert_fails(
        cluster.try_tidemark(&["rows-at", &position.to_string()]).await,
        "no longer retained",
    );
    // Their holds are still there, and keep nothing.
    cluster.psql(&replace_rows("t", 3)).await;
    wait_for_no_reader(&cluster).await;
    assert_eq!(read(&begin(cluster.connect_olap().await).await, "t").await.unwrap(), 3);
}

#[tokio::test]
async fn another_engine_has_time_to_read_the_table_that_it_loaded() {
    let cluster = start(&["--lake-grace", "1h"]).await;
    cluster.psql(&[create("loaded", 1), create("dropped", 1)].concat()).await;
    let dropped = table_dir(&cluster, "postgres", "dropped").await;
    cluster.checkpoint().await;
    cluster.psql("DROP TABLE dropped").await;
    // This leaves a snapshot between the drop and the cut that is loaded, and deletes nothing.
    let pages = PageClient::new(&cluster.config());
    pages.checkpoint(cluster.position().await, true).await.unwrap();
    cluster.checkpoint().await;

    let (status, dir) = (cluster.status().await, table_dir(&cluster, "postgres", "loaded").await);
    let database = dir.parent().unwrap().file_name().unwrap().display();
    let url =
        format!("{}/v1/{database}/namespaces/public/tables/loaded", status.catalog_url.unwrap());
    let request = reqwest::Client::builder().no_proxy().build().unwrap().get(url);
    let answer = request.bearer_auth(status.catalog_token).send().await.unwrap();
    let table: serde_json::Value = answer.json().await.unwrap();
    let (_, metadata) = table["metadata-location"].as_str().unwrap().split_once("/lake/").unwrap();
    let held = files_at(&cluster, "loaded", Lsn::MAX).await;

    cluster.psql(&replace_rows("loaded", 2)).await;
    let replaced = cluster.position().await;
    let is_held = async || {
        cluster.psql("SELECT pg_current_xact_id()").await;
        let metric = async |name| {
            cluster.metric("pageserver-1", &format!("tidemark_pageserver_{name}")).await as u64
        };
        files(&dropped).is_empty()
            && metric("oldest_position").await + metric("held_bytes").await > replaced.0
    };
    wait_until("all else to expire", is_held).await;
    assert!(held.iter().all(|file| file.exists()));
    assert!(bucket(&cluster).join("lake").join(metadata).exists());
}

#[tokio::test]
async fn new_nodes_catch_up_though_objects_expire_faster_than_the_store_gives_them() {
    let cluster = start(&[]).await;
    cluster.psql(&create("t", 0)).await;
    cluster.compact().await;
    cluster.wipe("pageserver-2").await;
    cluster.wipe("query-1").await;
    cluster.tidemark(&["store-faults", "--latency", "1s..2s"]).await;
    cluster.start_node("pageserver-2").await;
    cluster.start_node("query-1").await;
    let mut n = 0;
    wait_until("both to be up", async || {
        n += 1;
        cluster.psql(&format!("UPDATE t SET n = {n}")).await;
        cluster.status_of("pageserver-2").await.state == State::Up
            && cluster.status_of("query-1").await.state == State::Up
    })
    .await;
    assert_eq!(cluster.metric("pageserver-2", "tidemark_pageserver_rebuilds_total").await, 1.0);
    assert_eq!(read(&begin(cluster.connect_olap().await).await, "t").await.unwrap(), n);
    cluster.kill("pageserver-1").await;
    cluster.cold_failover().await;
    assert_eq!(read(&cluster.connect().await, "t").await.unwrap(), n);
}
