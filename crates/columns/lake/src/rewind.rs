//! The lake's part in a restore. Cuts may be ahead of the log that the bucket has.

use std::ops::RangeInclusive;

use anyhow::{Result, ensure};
use base::{Identity, Lsn, Owner};
use object_store::ObjectStore;

use crate::bucket;
use crate::head::{Entry, Head, StoredHead};
use crate::sealed::unseal;

/// Begins an epoch of the lake, at the newest cut within `readable`, or with no cut if there is none.
/// `generation` must be greater than any publisher's so far.
pub async fn rewind(
    store: &dyn ObjectStore,
    Identity { owner, epoch }: Identity,
    generation: u64,
    readable: RangeInclusive<Lsn>,
) -> Result<()> {
    let mut stored = StoredHead::or_empty(StoredHead::default().refreshed(store).await)?;
    loop {
        stored.head.origin.check_owner("the lake", owner)?;
        let theirs = stored.head.epoch;
        ensure!(theirs <= epoch, "another restore has begun epoch {theirs} of the lake meanwhile");
        let head = rewound(store, &stored.head, &readable).await?;
        let next = Head { origin: head.origin.owned_by(owner), epoch, generation, ..head };
        stored = stored.replace(store, next.clone(), || async {}).await;
        if *stored.head == next {
            return Ok(());
        }
    }
}

/// Fails as [`rewind`] would, and writes nothing.
pub async fn check_rewind(
    store: &dyn ObjectStore,
    owner: Owner,
    readable: RangeInclusive<Lsn>,
) -> Result<()> {
    let stored = StoredHead::or_empty(StoredHead::default().refreshed(store).await)?;
    stored.head.origin.check_owner("the lake", owner)?;
    rewound(store, &stored.head, &readable).await.map(drop)
}

async fn rewound(
    store: &dyn ObjectStore,
    head: &Head,
    readable: &RangeInclusive<Lsn>,
) -> Result<Head> {
    let is_reached = |entry: &Entry| entry.position <= *readable.end();
    let mut head = head.clone();
    head.recent.retain(is_reached);
    head.pages.retain(is_reached);
    if head.recent.is_empty()
        && let Some(page) = head.pages.pop()
    {
        head.recent = unseal(&bucket::fetch(store, &page.extent).await?)?;
        head.recent.retain(is_reached);
    }
    let is_usable = head.newest().is_some_and(|newest| readable.contains(&newest.position));
    Ok(if is_usable { head } else { Head::default() })
}
