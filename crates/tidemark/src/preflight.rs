//! Looks at the bucket before a command starts or replaces any node, or a node starts, and changes nothing in it.

use std::fs;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use node::deed::{Directory, NotOurs};
use node::{ClusterConfig, NodeConfig};
use object_store::{Error, ObjectStoreExt};

use crate::cluster_dir::ClusterDir;

/// A store that does not answer keeps no node from starting. Each makes sure for itself.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// In a node's directory: the formats that were read by the last version to find the bucket readable.
const CHECKED_FILE: &str = "lake-formats";

/// Fails if the bucket is known to be empty, another cluster's, or of a format that is not read.
pub async fn check(dir: &ClusterDir, cluster: &mut ClusterConfig) -> Result<()> {
    if let Some(head) = read_head(cluster).await? {
        check_format(&head)?;
    }
    // Once the mark is in the file, the secret can be changed.
    if cluster.mark.is_none() {
        cluster.mark = Some(cluster.owner().mark);
        dir.save(cluster)?;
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
        loop {
            match async { store.get(&lake::HEAD_KEY.into()).await?.bytes().await }.await {
                Ok(head) => break check_format(&head)?,
                // Nothing is noted, since another version may yet write the first head.
                Err(Error::NotFound { .. }) => return Ok(()),
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
        if is_used() {
            // Without it, the next start only looks again.
            let _ = fs::write(&note, &formats);
        }
        anyhow::Ok(())
    });
    if let Ok(outcome) = tokio::time::timeout(patience, &mut checking).await {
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
    match tokio::time::timeout(ANSWER_WITHIN, read).await {
        Ok(Err(Error::Generic { source, .. })) if source.is::<NotOurs>() => {
            let (bucket, prefix) = (&cluster.store.bucket, &cluster.store.prefix);
            anyhow::bail!("cannot use s3://{bucket}/{prefix}: {source}")
        }
        outcome => Ok(outcome.ok().and_then(Result::ok)),
    }
}
