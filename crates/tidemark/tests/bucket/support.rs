//! Looking at a whole database, and at the bucket's files.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use node::Role;
use testkit::{Cluster, patiently, psql, run, wait_until};
use tokio::process::Command;

const DATABASES: &str = "SELECT datname FROM pg_database WHERE datallowconn ORDER BY 1";

const CHECKSUMS: &str = r"
    SELECT format($$SELECT %L, count(*), md5(string_agg(concat(ctid, xmin, whole.*), '' ORDER BY ctid))
                    FROM ONLY %s whole$$, oid::regclass, oid::regclass)
    FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'm') AND relpersistence = 'p' AND relispopulated
    ORDER BY oid \gexec";

pub fn url_of_database(cluster: &Cluster, name: &str) -> String {
    format!("{}/{name}", cluster.url().rsplit_once('/').unwrap().0)
}

/// A line for each table of each database, which covers every row's values and heap address.
pub async fn checksums(cluster: &Cluster) -> Vec<String> {
    let mut lines = Vec::new();
    for database in cluster.psql(DATABASES).await.lines() {
        let tables = psql(&url_of_database(cluster, database), CHECKSUMS).await;
        lines.extend(tables.lines().map(|line| format!("{database}.{line}")));
    }
    lines
}

pub fn names(cluster: &Cluster, role: Role) -> Vec<String> {
    cluster.config().with_role(role).map(|member| member.name.clone()).collect()
}

/// Until the safekeeper knows all that is committed now.
pub async fn wait_until_known(cluster: &Cluster, safekeeper: &str) {
    let committed = Some(cluster.position().await);
    let knows = async || cluster.status_of(safekeeper).await.commit >= committed;
    wait_until("the commit to be known", knows).await;
}

pub fn bucket(cluster: &Cluster) -> PathBuf {
    cluster.dir().join("bucket")
}

/// The files under `dir`, and their sizes.
pub fn files(dir: &Path) -> BTreeMap<PathBuf, u64> {
    let mut found = BTreeMap::new();
    for entry in std::fs::read_dir(dir).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => found.extend(files(&entry.path())),
            Ok(metadata) => drop(found.insert(entry.path(), metadata.len())),
            Err(_) => {}
        }
    }
    found
}

/// Replaces `to` with a copy of `from`.
pub async fn copy_dir(from: &Path, to: &Path) {
    let _ = std::fs::remove_dir_all(to);
    run(Command::new("cp").arg("--archive").arg(from).arg(to)).await;
}

#[track_caller]
pub fn assert_fails<T: std::fmt::Debug>(outcome: Result<T, String>, expected: &str) {
    let complaint = outcome.expect_err(expected);
    assert!(complaint.contains(expected), "{complaint}");
}

/// Restores by a node's `file`, and gives the line that the files then need.
pub async fn restore_by(cluster: &Cluster, file: &Path) -> String {
    let mut restore = cluster.command(&["restore", "--config", file.to_str().unwrap()]);
    let output = patiently("the restore", restore.kill_on_drop(true).output()).await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    said.split('"').find(|it| it.starts_with("epoch = ")).expect(&said).to_owned()
}
