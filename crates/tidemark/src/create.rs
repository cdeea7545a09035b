//! Makes a new cluster, in a way that can be interrupted anywhere and started again.
//!
//! Formatting a safekeeper makes a voter that knows nothing, so it must never happen to a cluster
//! that has run. The cluster exists from the moment that `cluster.toml` does, and no node but the
//! store starts before then. Until then `creating/` marks all else in the directory as unfinished.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use base::{ClusterId, Mark, Owner};
use bytes::Bytes;
use node::bucket::{DIRECTORIES, GENESIS};
use node::{ClusterConfig, Role, Secret, processes};
use object_store::ObjectStoreExt;
use pageserver::restore::write_first_manifests;
use pgformat::genesis::Genesis;

use crate::cluster_dir::{ClusterDir, PRIVATE, ensure_dir, remove_dir, remove_file, write_private};
use crate::nodes::{self, Started};
use crate::options::{SUPERUSER, UpOptions};

const MARK_FILE: &str = "mark";
const COPY_FILE: &str = "copy";

/// The caller holds the lock, has found no `cluster.toml`, and removes `creating/` afterwards.
/// The local store is left running, in `started`.
pub async fn create(
    dir: &ClusterDir,
    options: &UpOptions,
    started: &mut Vec<Started>,
) -> Result<ClusterConfig> {
    ensure!(
        !dir.creating().join(COPY_FILE).exists(),
        "a restore into {} has not finished, or a branch there; run that command again, or empty the directory for a new cluster",
        dir.root().display()
    );
    begin(dir).await?;
    let (password, encoded) = make_or_reuse_genesis(dir, options)?;
    let genesis = Genesis::decode(&encoded)?;
    let cluster = options.new_cluster(dir, genesis.cluster_id(), password)?;
    for member in &cluster.members {
        nodes::await_free_ports(member).await?;
    }

    for store in cluster.with_role(Role::Store) {
        started.push(Started::spawn(dir, &cluster, store).await?);
    }
    for safekeeper in cluster.with_role(Role::Safekeeper) {
        nodes::ensure_node_dir(dir, safekeeper)?;
        let (start, bytes) = genesis.first_log();
        safekeeper::format(&dir.node_config(&cluster, &safekeeper.name), start, &bytes)
            .with_context(|| format!("cannot format {}", safekeeper.name))?;
    }
    for store in started {
        store.await_answer(&cluster).await?;
    }
    node::deed::claim(&cluster).await?;
    // No node starts before both are there, and a slow store takes seconds for each.
    tokio::try_join!(write_first_manifests(&cluster), write_genesis(&cluster, encoded))?;
    dir.save(&cluster)?;
    Ok(cluster)
}

/// Only reads. For a directory that has no `cluster.toml`.
pub fn check_vacancy(dir: &ClusterDir) -> Result<()> {
    node::postgres::require_beyond_reach(dir.root())?;
    node::postgres::require_unshared(dir.root())?;
    let is_vacant = match dir.creating().is_dir() {
        true => is_left_by_an_attempt(dir)?,
        false => dir.homes().iter().chain([&dir.bucket()]).all(|path| names_in(path).is_empty()),
    };
    ensure!(
        is_vacant,
        "{} holds data but no cluster.toml; put that file back, or use an empty directory",
        dir.root().display()
    );
    Ok(())
}

/// Another cluster's disks may have been mounted since. An attempt saves its mark first, and starts no node but the store.
fn is_left_by_an_attempt(dir: &ClusterDir) -> Result<bool> {
    let mark = saved_mark(dir)?;
    let id = saved_genesis(dir).ok().and_then(|it| Some(Genesis::decode(&it).ok()?.cluster_id()));
    let is_own = |name: &String| {
        [Role::Safekeeper, Role::Store].iter().any(|it| name.starts_with(&format!("{it}-")))
            && safekeeper::cluster_in(&dir.node_dir(name)).is_ok_and(|it| it.is_none() || it == id)
    };
    let is_bucket_own =
        mark.is_some() && node::deed::owner_in(&dir.bucket()).map(|it| it.mark) == mark;
    Ok(names_in(&dir.nodes()).iter().all(is_own)
        && (is_bucket_own || node::deed::is_vacant(&dir.bucket())))
}

/// But for what a new file system has.
pub fn names_in(directory: &Path) -> Vec<String> {
    let entries = directory.read_dir().into_iter().flatten().flatten();
    entries
        .map(|it| it.file_name().to_string_lossy().into())
        .filter(|it| it != "lost+found")
        .collect()
}

/// For a copy, whose place an empty cluster must not take. What an earlier attempt has copied from `source` stays.
pub async fn begin_copy(dir: &ClusterDir, source: Option<ClusterId>) -> Result<()> {
    let owner = source.zip(saved_mark(dir)?).map(|(cluster, mark)| Owner { cluster, mark });
    let keeps_bucket = owner.is_some() && owner == node::deed::owner_in(&dir.bucket());
    if keeps_bucket {
        clear_nodes(dir).await?
    } else {
        begin(dir).await?
    }
    write_private(&dir.creating().join(COPY_FILE), b"")
}

/// Marks the directory as unfinished, and clears away what an earlier attempt left.
async fn begin(dir: &ClusterDir) -> Result<()> {
    clear_nodes(dir).await?;
    DIRECTORIES.iter().try_for_each(|name| remove_dir(&dir.bucket().join(name)))?;
    [GENESIS, node::deed::KEY].iter().try_for_each(|name| remove_file(&dir.bucket().join(name)))
}

async fn clear_nodes(dir: &ClusterDir) -> Result<()> {
    check_vacancy(dir)?;
    ensure_dir(&dir.creating(), PRIVATE)?;
    processes::end(&dir.homes()).await?;
    // Either directory may be a link to another disk, or its mount point.
    names_in(&dir.nodes()).iter().try_for_each(|name| remove_dir(&dir.node_dir(name)))
}

/// An earlier attempt may have taken a bucket that is not ours to empty. With the same genesis and
/// mark, this attempt knows that bucket for its own.
pub fn make_or_reuse_genesis(dir: &ClusterDir, options: &UpOptions) -> Result<(Secret, Bytes)> {
    let (password_file, genesis_file) =
        (dir.creating().join("password"), dir.creating().join("genesis"));
    if genesis_file.exists() {
        return Ok((Secret::new(fs::read_to_string(password_file)?), saved_genesis(dir)?));
    }
    let password = Secret::generate();
    let genesis = Bytes::from(
        node::genesis::create(SUPERUSER, password.reveal(), &options.init_options())?.encode(),
    );
    write_private(&password_file, password.reveal().as_bytes())?;
    write_private(&genesis_file, &genesis)?;
    Ok((password, genesis))
}

/// The same for every attempt, as the genesis is.
pub fn make_or_reuse_mark(dir: &ClusterDir) -> Result<Mark> {
    if let Some(mark) = saved_mark(dir)? {
        return Ok(mark);
    }
    let mark = node::config::mark_from(&Secret::generate());
    write_private(&dir.creating().join(MARK_FILE), mark.0.to_string().as_bytes())?;
    Ok(mark)
}

/// For a branch, whose mark must be in no register but its parent's.
pub fn forget_mark(dir: &ClusterDir) -> Result<()> {
    remove_file(&dir.creating().join(MARK_FILE))
}

/// For a branch that is being deleted. Its directory is then as one that was never finished.
pub fn mark_unfinished(dir: &ClusterDir, mark: Mark) -> Result<()> {
    ensure_dir(&dir.creating(), PRIVATE)?;
    write_private(&dir.creating().join(COPY_FILE), b"")?;
    write_private(&dir.creating().join(MARK_FILE), mark.0.to_string().as_bytes())
}

pub fn saved_mark(dir: &ClusterDir) -> Result<Option<Mark>> {
    let file = dir.creating().join(MARK_FILE);
    Ok(if file.exists() { Some(Mark(fs::read_to_string(file)?.parse()?)) } else { None })
}

pub fn saved_genesis(dir: &ClusterDir) -> Result<Bytes> {
    Ok(fs::read(dir.creating().join("genesis"))?.into())
}

/// For a deployment. The genesis comes last, since its nodes begin when they see it.
pub async fn claim_bucket(cluster: &ClusterConfig, genesis: Bytes) -> Result<()> {
    node::deed::claim(cluster).await?;
    // An earlier attempt may have got to its end, and the cluster have run since.
    if node::bucket::open(&cluster.store)?.head(&GENESIS.into()).await.is_err() {
        write_first_manifests(cluster).await?;
    }
    write_genesis(cluster, genesis).await
}

async fn write_genesis(cluster: &ClusterConfig, genesis: Bytes) -> Result<()> {
    let bucket = node::bucket::open(&cluster.store)?;
    let written = bucket.put(&GENESIS.into(), genesis.into()).await;
    written
        .map(drop)
        .with_context(|| format!("cannot write to the bucket {}", cluster.store.bucket))
}
