//! Looks at the bucket before a command starts or replaces any node, and changes nothing in it.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use node::ClusterConfig;
use node::deed::{Directory, NotOurs};
use object_store::{Error, ObjectStoreExt};

use crate::cluster_dir::ClusterDir;

/// A store that does not answer keeps no node from starting. Each makes sure for itself.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// Fails if the bucket is known to be empty, another cluster's, or of a format that is not read.
pub async fn check(dir: &ClusterDir, cluster: &mut ClusterConfig) -> Result<()> {
    if let Some(head) = read_head(cluster).await? {
        lake::check_format(&head).context(
            "this version cannot run the cluster; go on with the one that made it, or move the data \
             to a new cluster with \"tidemark import\"",
        )?;
    }
    // Once the mark is in the file, the secret can be changed.
    if cluster.mark.is_none() {
        cluster.mark = Some(cluster.owner().mark);
        dir.save(cluster)?;
    }
    Ok(())
}

async fn read_head(cluster: &ClusterConfig) -> Result<Option<Bytes>> {
    if let Some(directory) = Directory::of(&cluster.store) {
        directory.check().with_context(|| format!("cannot use {}", directory.path().display()))?;
        return Ok(std::fs::read(directory.path().join(lake::HEAD_KEY)).ok().map(Bytes::from));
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
