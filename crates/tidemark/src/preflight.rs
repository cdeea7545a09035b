//! Looks at the bucket before a command starts or replaces any node, or a node starts.

use std::fs;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use node::bucket::retry::persist;
use node::bucket::{IgnoresConditions, Versions, try_conditions};
use node::config::StoreConfig;
use node::deed::{Directory, NotOurs};
use node::{ClusterConfig, NodeConfig};
use object_store::{Error, ObjectStoreExt};
use tokio::time::timeout;

use crate::cluster_dir::ClusterDir;
use crate::progress;

/// A store that does not answer keeps no node from starting. Each makes sure for itself.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// In a node's directory: the formats that were read by the last version to find the bucket readable.
const CHECKED_FILE: &str = "lake-formats";

/// Fails if the bucket is known to be empty, another cluster's, of a format that is not read, or in
/// a store that ignores conditions.
pub async fn check(dir: &ClusterDir, cluster: &mut ClusterConfig) -> Result<()> {
    if let (Some(head), ()) = tokio::try_join!(read_head(cluster), check_outside(&cluster.store))? {
        check_format(&head)?;
    }
    // Once the mark is in the file, the secret can be changed.
    if cluster.mark.is_none() {
        cluster.mark = Some(cluster.owner().mark);
        dir.save(cluster)?;
    }
    Ok(())
}

/// Fails if the bucket is known to be of a format that is not read.
pub async fn check_readable(cluster: &ClusterConfig) -> Result<()> {
    read_head(cluster).await.ok().flatten().map_or(Ok(()), |head| check_format(&head))
}

async fn check_outside(config: &StoreConfig) -> Result<()> {
    if config.local.is_some() {
        return Ok(());
    }
    let (store, versions) = (node::bucket::open(config)?, Versions::of(config)?);
    let (conditions, protection) = tokio::join!(
        timeout(ANSWER_WITHIN, try_conditions(&*store)),
        timeout(ANSWER_WITHIN, versions.protection())
    );
    match (conditions, protection) {
        (Ok(Err(error)), _) if error.is::<IgnoresConditions>() => return Err(error),
        (Ok(Ok(())), Ok(Ok(Err(why)))) => progress(format_args!("Nothing will be deleted: {why}.")),
        _ => {}
    }
    Ok(())
}

fn check_format(head: &[u8]) -> Result<()> {
    lake::check_format(head).context(
        "this version cannot run the cluster; go on with the one that made it, or move the data \
         to a new cluster with \"tidemark import\"",
    )
}

/// Runs `node` unless the bucket is of a format that is not read, so that an upgrade node by node
/// ends at the first, with its directory as the old version left it.
///
/// It waits for the store only if there is something in the directory, and this version has not
/// looked before. If the answer comes later and is bad, the node ends then.
pub async fn guard(config: &NodeConfig, node: impl Future<Output = Result<()>>) -> Result<()> {
    let store = &config.cluster.store;
    if let Some(directory) = Directory::of(store).filter(|it| it.path().is_dir()) {
        check_format(&fs::read(directory.path().join(lake::HEAD_KEY)).unwrap_or_default())?;
        return node.await;
    }
    let (note, formats) = (config.dir.join(CHECKED_FILE), format!("{:?}\n", lake::HEAD_FORMATS));
    if fs::read_to_string(&note).is_ok_and(|noted| noted == formats) {
        return node.await;
    }
    // An empty directory means a new node, and must stay empty until its role has seen that.
    let is_used = || config.dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    let patience = if is_used() { ANSWER_WITHIN } else { Duration::ZERO };
    let mut checking = pin!(async {
        let store = node::bucket::open(store)?;
        let key = lake::HEAD_KEY.into();
        let head = persist(|| node::bucket::get(&*store, &key), |_| {}).await;
        // Nothing is noted, since another version may yet write the first head.
        let Some(head) = head else { return Ok(()) };
        check_format(&head)?;
        if is_used() {
            // Without it, the next start only looks again.
            let _ = fs::write(&note, &formats);
        }
        anyhow::Ok(())
    });
    if let Ok(outcome) = timeout(patience, &mut checking).await {
        outcome?;
        return node.await;
    }
    tokio::select! {
        Err(error) = checking => Err(error),
        outcome = node => outcome,
    }
}

async fn read_head(cluster: &ClusterConfig) -> Result<Option<Bytes>> {
    if let Some(directory) = Directory::of(&cluster.store) {
        directory.check().with_context(|| format!("cannot use {}", directory.path().display()))?;
        return Ok(fs::read(directory.path().join(lake::HEAD_KEY)).ok().map(Bytes::from));
    }
    let store = node::bucket::open(&cluster.store)?;
    let read = async { store.get(&lake::HEAD_KEY.into()).await?.bytes().await };
    match timeout(ANSWER_WITHIN, read).await {
        Ok(Err(Error::Generic { source, .. })) if source.is::<NotOurs>() => {
            let (bucket, prefix) = (&cluster.store.bucket, &cluster.store.prefix);
            anyhow::bail!("cannot use s3://{bucket}/{prefix}: {source}")
        }
        outcome => Ok(outcome.ok().and_then(Result::ok)),
    }
}
