//! Objects whose every read the store answers with an error, as for a bad sector.

use std::fs;
use std::path::Path;

use testkit::Cluster;

use crate::support::*;

#[tokio::test]
async fn compaction_ends_and_names_an_unreadable_layer() {
    compaction_ends_and_names_one_of("pages", "changes").await;
}

#[tokio::test]
async fn compaction_ends_and_names_an_unreadable_data_file() {
    compaction_ends_and_names_one_of("lake/tables", ".parquet").await;
}

/// Only the publisher has read it before.
#[tokio::test]
async fn compaction_ends_and_names_an_unreadable_deletion_vector() {
    let cluster = compacted().await;
    cluster.psql("DELETE FROM t WHERE n = 1").await;
    cluster.checkpoint().await;
    compaction_ends_and_names(&cluster, "lake/tables", ".puffin").await;
}

async fn compaction_ends_and_names_one_of(directory: &str, kind: &str) {
    compaction_ends_and_names(&compacted().await, directory, kind).await
}

async fn compacted() -> Cluster {
    let options = ["--replicas=1", "--query-nodes=0", "--set", "autovacuum=off"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").await;
    cluster.compact().await;
    cluster
}

async fn compaction_ends_and_names(cluster: &Cluster, directory: &str, kind: &str) {
    let mut paths = Vec::from_iter(files(&bucket(cluster).join(directory)).into_keys());
    let name = |path: &Path| path.file_name().unwrap().to_str().unwrap().to_owned();
    let (link, aside) = (cluster.dir().join("link"), |path: &Path| cluster.dir().join(name(path)));
    // One that is garbage may have been deleted since.
    paths.retain(|path| name(path).contains(kind) && fs::copy(path, aside(path)).is_ok());
    for path in &paths {
        std::os::unix::fs::symlink(name(path), &link).unwrap();
        fs::rename(&link, path).unwrap();
    }
    let error = cluster.try_tidemark(&["checkpoint", "--compact"]).await.unwrap_err();
    let is_named =
        |path: &Path| error.contains(&format!("{} in the bucket cannot be read", name(path)));
    assert!(paths.iter().any(|path| is_named(path)), "{error}");

    paths.iter().for_each(|path| fs::rename(aside(path), path).unwrap());
    cluster.compact().await;
}
