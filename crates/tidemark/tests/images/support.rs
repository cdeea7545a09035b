//! Looking at the bucket's tables, and making pageservers forget their pages.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use base::Lsn;
use lake::{CacheLimits, Cut, DataFile, Lake};
use node::Role;
use testkit::Cluster;

pub const OFTEN: [&str; 2] = ["--cut-interval", "100ms"];

/// `rows` rows of about a kilobyte that does not compress.
pub fn noise(table: &str, rows: u32) -> String {
    format!(
        "CREATE TABLE {table} (id int PRIMARY KEY, version int, noise bytea) WITH (autovacuum_enabled = off);
         INSERT INTO {table}
         SELECT n, 0, (SELECT string_agg(uuid_send(gen_random_uuid()), '') FROM generate_series(n, n + 59))
         FROM generate_series(1, {rows}) n;"
    )
}

/// Covers every value of a table made by [`noise`], on either endpoint.
pub fn summary(table: &str) -> String {
    format!(
        "SELECT count(*), sum(id), sum(version), md5(string_agg(md5(noise), '' ORDER BY id)) FROM {table}"
    )
}

pub fn pageservers(cluster: &Cluster) -> Vec<String> {
    cluster.config().with_role(Role::Pageserver).map(|member| member.name.clone()).collect()
}

/// Over all pageservers, since their last starts.
pub async fn total(cluster: &Cluster, metric: &str) -> u64 {
    let mut total = 0.0;
    for name in pageservers(cluster) {
        total += cluster.metric(&name, &format!("tidemark_{metric}")).await;
    }
    total as u64
}

/// Afterwards these nodes have only the bucket and the log to go by.
pub async fn forget(cluster: &Cluster, names: &[String]) {
    for name in names {
        cluster.wipe(name).await;
    }
    for name in names {
        cluster.start_node(name).await;
    }
    cluster.wait_until_whole().await;
}

pub fn open_lake(cluster: &Cluster) -> (Arc<Lake>, tempfile::TempDir) {
    let (config, cache) = (cluster.config(), tempfile::tempdir().unwrap());
    let limits = CacheLimits { disk_bytes: 1 << 26, memory_bytes: 1 << 26 };
    let lake = Lake::open(
        node::bucket::open(&config.store).unwrap(),
        config.identity(),
        cache.path(),
        limits,
    );
    (lake.unwrap(), cache)
}

pub async fn newest_cut(cluster: &Cluster) -> Arc<Cut> {
    let (lake, _cache) = open_lake(cluster);
    lake.cut_at_or_before(Lsn::MAX).await.unwrap()
}

pub async fn files(cluster: &Cluster, table: &str) -> Vec<DataFile> {
    let cut = newest_cut(cluster).await;
    let id = cut.catalog.database("postgres").unwrap().table("public", table).unwrap().id;
    cut.tables[&id].files().cloned().collect()
}

/// Fails unless the table's rows are all in images, and those have no others.
pub async fn assert_is_tidy(cluster: &Cluster, table: &str) {
    for file in files(cluster, table).await {
        assert!(file.is_image && file.deleted.is_none(), "{table} has {}", file.contents);
    }
}

pub async fn bucket(cluster: &Cluster) -> PathBuf {
    cluster.status().await.store.dir.expect("the local store")
}

/// Every file under `dir`, with its size.
pub fn walk(dir: &Path) -> Vec<(PathBuf, u64)> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    let expand = |entry: std::fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => walk(&entry.path()),
        metadata => Vec::from_iter(metadata.map(|it| (entry.path(), it.len()))),
    };
    entries.flat_map(expand).collect()
}

pub async fn object(cluster: &Cluster, key: &str) -> PathBuf {
    let mut all = walk(&bucket(cluster).await).into_iter().map(|(path, _)| path);
    all.find(|path| path.ends_with(key)).unwrap_or_else(|| panic!("the bucket has no {key}"))
}
