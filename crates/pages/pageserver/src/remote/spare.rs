//! A second copy of a shard's manifest, `pages/<shard>/spare`, for a restore that finds the first lost.
//!
//! An earlier manifest and the archived log make the same pages as the last, while all that it names is
//! there. So the copy is written only when the manifest has let go of something.

use std::collections::HashSet;
use std::convert::Infallible;

use object_store::path::Path;
use tokio::time::sleep;

use super::{POLL_INTERVAL, RECORDS_INTERVAL, Stored, own};
use crate::shard::Shard;

pub fn path(shard: u32) -> Path {
    Path::from(format!("pages/{shard}/spare"))
}

/// No sweep waits for it, since a store that is full must still delete.
pub async fn keep(shard: &Shard) -> Infallible {
    let mut spare = Stored::default();
    loop {
        let last = shard.bucket.last_seen();
        // It is about to be adopted, or is another bucket's.
        if last.manifest != shard.layers().catalog.manifest {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        if !will_do(&spare, &last) {
            if let Err(error) = own::put(shard, &path(shard.number), last.sealed.clone()).await {
                tracing::warn!("cannot write the manifest's spare: {error:#}");
                sleep(RECORDS_INTERVAL).await;
                continue;
            }
            spare = last.clone();
        }
        shard.until_layers(|it| it.catalog.manifest.revision > last.manifest.revision).await;
    }
}

fn will_do(spare: &Stored, last: &Stored) -> bool {
    let named = HashSet::<_>::from_iter(last.manifest.layers.iter().map(|it| it.layer.id));
    spare.manifest.shards == last.manifest.shards
        && spare.manifest.oldest() == last.manifest.oldest()
        && spare.manifest.layers.iter().all(|it| named.contains(&it.layer.id))
        && spare.lists.iter().all(|list| last.lists.iter().any(|it| it.id == list.id))
}
