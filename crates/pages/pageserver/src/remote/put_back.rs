//! Writes a manifest that the bucket has lost again, from this replica's catalog.
//!
//! The replica cannot know that its manifest was the last. So it shows that nothing is lost if it
//! was not: all that it names is in the bucket, and the log after it is still on the safekeepers.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::Lsn;
use logclient::LogReader;
use object_store::path::Path;
use tokio::time::timeout;

use super::{STATUS_TIMEOUT, Stored, Swept, replicas};
use crate::manifest::{Generation, Manifest};
use crate::restore::{Restores, expiries};
use crate::shard::Shard;

/// Revisions and generations go on from so much further, past any that this replica has not seen.
const LEAP: u64 = 1 << 20;

const SAFEKEEPERS_WITHIN: Duration = Duration::from_secs(10);

pub async fn run(shard: &Arc<Shard>, vacancy: Stored) -> Result<()> {
    let (bucket, known) = (&shard.bucket, shard.layers().catalog.manifest.clone());
    let cluster = &shard.config.cluster;
    let restored = Restores::read(bucket.store()).await?.epoch();
    cluster.epoch.require("the bucket", restored.max(cluster.epoch))?;
    // Nothing would keep the log and the images that the shards which it does not count need.
    let counted = known.planned().map_or(known.shards_in(cluster), |split| split.into.count);
    ensure!(
        shard.number != 0 || counted >= cluster.shard_count(),
        "this directory is from before the split into {} shards",
        cluster.shard_count()
    );
    let committed = check_log(shard, &known).await?;
    let has_log = committed.is_some();
    // From an old disk, the next sweep would delete the layers that have taken the place of that log.
    let reach = known.position.max(committed.unwrap_or_default());
    if let Some((path, _)) = expiries(bucket.store()).await?.iter().find(|it| it.1 > reach) {
        bail!("this directory is older than {path}, and the log from {reach} has expired");
    }

    let (layers, lake) = tokio::join!(bucket.list_layers(), bucket.list(lake::DIRECTORY));
    let swept = Swept::list(bucket, shard.number).await;
    if let Some((path, ..)) = layers.iter().find(|(_, of, _)| *of > known.generation) {
        bail!("{path} is of a later uploader");
    }
    // The last uploader's manifest names nothing that was swept. What it lacks is a loss like any other.
    let is_last = known.uploader == shard.config.name;
    // Unless its disk is an old one.
    let may_lack = |key: &str, is_last: bool| {
        ensure!(is_last, "{key} is missing too");
        swept.check(&known).with_context(|| format!("{key} is missing too"))
    };
    let would_show_later = !layers.is_empty();
    // Otherwise nothing but another replica can say that it has taken over since.
    if !has_log && !would_show_later {
        for member in replicas(shard).filter(|member| member.name != shard.config.name) {
            // A spare may be of another shard, or of none.
            let answer = node::admin::shard_and_status_of(cluster, &member, STATUS_TIMEOUT).await;
            ensure!(
                answer.is_ok_and(|(of, it)| of != shard.number || it.archived <= Some(known.position)),
                "{} may have a later one; start it, with an empty directory if that is lost",
                member.name
            );
        }
    }
    let there: HashSet<Path> = layers.into_iter().map(|(path, ..)| path).chain(lake).collect();
    for key in known.layers.iter().flat_map(|it| it.layer.lake_keys()) {
        if !there.contains(&Path::from(key)) {
            may_lack(key, is_last && would_show_later)?;
        }
    }
    for published in known.layers.iter().filter(|it| it.layer.table_part().is_none()) {
        let (path, layer) = (bucket.layer_path(published), published.layer.clone());
        if !there.contains(&path) {
            match shard.blocking(move |shard| shard.disk.object(&layer)).await {
                Ok(object) => bucket.put(&path, object.into()).await,
                Err(_) => may_lack(path.as_ref(), is_last)?,
            }
        }
    }

    let manifest = Manifest {
        origin: known.origin.owned_by(cluster.owner()),
        uploader: shard.config.name.clone(),
        shards: known.shards_in(cluster),
        ..leap(&known)
    };
    bucket.publish(&vacancy, manifest).await?;
    tracing::warn!("wrote the manifest of shard {} again, at {}", shard.number, known.position);
    Ok(())
}

pub fn leap(known: &Manifest) -> Manifest {
    let (revision, generation) = (known.revision + LEAP, Generation(known.generation.0 + LEAP));
    Manifest { revision, generation, ..known.clone() }
}

/// How far the safekeepers' log is committed, unless they cannot be asked.
async fn check_log(shard: &Shard, known: &Manifest) -> Result<Option<Lsn>> {
    let start = known.position.max(shard.layers().oldest());
    let read = async {
        let committed = logclient::committed_position(&shard.config.cluster).await?;
        if committed > start {
            LogReader::new(&shard.config, start).next().await?;
        }
        anyhow::Ok(Some(committed))
    };
    match timeout(SAFEKEEPERS_WITHIN, read).await.context("they do not answer").flatten() {
        // A restore needs the manifest when there are no safekeepers, and its writer has the last.
        Err(error) if !error.is::<logclient::Trimmed>() && known.uploader == shard.config.name => {
            Ok(None)
        }
        outcome => outcome.with_context(|| format!("the safekeepers lack the log from {start}")),
    }
}
