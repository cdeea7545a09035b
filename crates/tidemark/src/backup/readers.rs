//! Keeps a backup from deleting what a restore from the same place still reads.
//!
//! A directory has a lock for that. In a bucket the reader renews a lease, whose age is taken by the
//! store's clock. Either comes before the index is read, and a backup looks after it has replaced that.

use std::collections::HashSet;
use std::fs::File;
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use node::Secret;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use super::{Place, index};
use crate::progress;

const LEASES: &str = "readers";
const RENEW_EVERY: Duration = Duration::from_secs(60);
const LEASE: Duration = Duration::from_secs(15 * 60);

/// A directory that every complete backup has, since the writer locks the one above.
fn lock_of(place: &Place) -> Result<Option<File>> {
    let Place::Directory(path) = place else { return Ok(None) };
    let pages = path.join("pages");
    Ok(pages.is_dir().then(|| File::open(pages)).transpose()?)
}

/// A bucket is written to only if it `is_leased`.
pub async fn keep_during<T>(
    place: &Place,
    is_leased: bool,
    read: impl Future<Output = Result<T>>,
) -> Result<T> {
    let lock = lock_of(place)?;
    lock.iter().try_for_each(File::lock_shared)?;
    if !is_leased || matches!(place, Place::Directory(_)) {
        return read.await;
    }
    let (store, name) = (place.open()?, node::config::mark_from(&Secret::generate()).0);
    let lease = Path::from(format!("{LEASES}/{name}.lease"));
    if let Err(error) = store.put(&lease, "a restore reads this backup\n".into()).await {
        progress(format_args!("A backup to {place} may delete the position meanwhile: {error}."));
        return read.await;
    }
    let mut read = std::pin::pin!(read);
    let renew = async || {
        tokio::time::sleep(RENEW_EVERY).await;
        store.put(&lease, "a restore still reads this backup\n".into()).await
    };
    let outcome = loop {
        tokio::select! {
            outcome = &mut read => break outcome,
            _ = renew() => {}
        }
    };
    // Otherwise it lapses.
    drop(store.delete(&lease).await);
    outcome
}

/// A restore that begins later reads the index as it is now.
pub async fn are_at_work(place: &Place, store: &dyn ObjectStore) -> Result<bool> {
    if let Place::Directory(_) = place {
        return Ok(lock_of(place)?.is_some_and(|lock| lock.try_lock().is_err()));
    }
    let mut leases: Vec<_> = store.list(Some(&LEASES.into())).try_collect().await?;
    leases.retain(|it| it.location.extension() == Some("lease"));
    if leases.is_empty() {
        return Ok(false);
    }
    let now = store.head(&index::KEY.into()).await?.last_modified;
    let lapsed = leases.extract_if(.., |it| it.last_modified + LEASE < now);
    node::bucket::delete_all(store, HashSet::from_iter(lapsed.map(|it| it.location))).await?;
    Ok(!leases.is_empty())
}
