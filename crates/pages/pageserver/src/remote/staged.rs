//! A write that reaches only the bucket that was looked at, however often buckets are exchanged.
//!
//! The object is first put under a random name, by a request that is not repeated, so one bucket has it.
//! One listing then shows it beside the manifest that was looked at. The copy to its own name fails in any
//! other bucket.

use std::time::UNIX_EPOCH;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, ObjectMeta, ObjectStoreExt};

use super::{Bucket, Stored, manifest_path};
use crate::metrics::METRICS;

const LOOKS_MAX: usize = 16;

/// An object that nobody reads. It is deleted when this is dropped, or else by a sweep.
pub struct Staged {
    bucket: Bucket,
    pub(super) path: Path,
}

#[derive(Debug, thiserror::Error)]
#[error("what was sent to the store is not there; is this the right bucket?")]
pub struct Gone;

impl Staged {
    /// One attempt. One that fails may have reached another bucket, so each has a name of its own.
    pub async fn put(bucket: &Bucket, bytes: Bytes) -> object_store::Result<Staged> {
        let path = Path::from(format!("{}/{}", directory(bucket), new_name()));
        bucket.staged.lock().insert(path.clone());
        let (staged, length) = (Staged { bucket: bucket.clone(), path }, bytes.len());
        bucket.without_retries.put(&staged.path, bytes.into()).await?;
        METRICS.uploaded_bytes.inc_by(length as u64);
        Ok(staged)
    }

    /// Succeeds if it is in the bucket whose manifest `look` has accepted.
    pub async fn check<F>(&self, look: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<Stored>>,
    {
        // A round may end between any two requests.
        let (mut accepted, mut beside) = (Vec::new(), Vec::new());
        while !accepted.iter().any(|it| beside.contains(it)) {
            ensure!(accepted.len() < LOOKS_MAX, "the store lists another manifest than it gives");
            let (stored, listed) = tokio::join!(look(), self.list_from_manifest());
            accepted.push(stored?.tag().map(unquoted));
            ensure!(listed.iter().any(|it| it.location == self.path), Gone);
            let manifest = listed.iter().find(|it| it.location == manifest_path(self.bucket.shard));
            // Where a listing has no tags, it shows only that this bucket has the object.
            if manifest.is_some_and(|it| it.e_tag.is_none()) {
                break;
            }
            beside.push(manifest.and_then(|it| it.e_tag.as_deref()).map(unquoted));
        }
        Ok(())
    }

    /// Layers and lists sort before the manifest, and staged objects after it. It ends with this one.
    async fn list_from_manifest(&self) -> Vec<ObjectMeta> {
        let own = format!("pages/{}", self.bucket.shard);
        let (after, own) = (Path::from(format!("{own}/m")), Path::from(own));
        let list = || async {
            let mut listing = self.bucket.store().list_with_offset(Some(&own), &after);
            let mut listed = Vec::<ObjectMeta>::new();
            while listed.last().is_none_or(|it| it.location != self.path)
                && let Some(object) = listing.try_next().await?
            {
                listed.push(object);
            }
            Ok(listed)
        };
        self.bucket.until_answered(list).await
    }

    /// Comes after [`check`](Staged::check). The inner error is the store's.
    pub async fn copy_to(&self, path: &Path) -> Result<object_store::Result<()>> {
        match self.bucket.without_retries.copy(&self.path, path).await {
            Err(Error::NotFound { .. }) => Err(Gone.into()),
            copied => Ok(copied),
        }
    }

    /// For a command, which may end before a deletion in the background.
    pub async fn delete(self) {
        self.bucket.staged.lock().remove(&self.path);
        drop(self.bucket.without_retries.delete(&self.path).await);
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        let (bucket, path) = (self.bucket.clone(), self.path.clone());
        if self.bucket.staged.lock().remove(&path)
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
            && bucket.health.may_delete()
        {
            runtime.spawn(async move { bucket.without_retries.delete(&path).await });
        }
    }
}

/// Those that this process does not wait for.
pub async fn abandoned(bucket: &Bucket) -> Vec<Path> {
    let mut paths = bucket.list(&directory(bucket)).await;
    // What lies deeper is not this cluster's.
    paths.retain(|path| path.parts().count() == 4 && !bucket.staged.lock().contains(path));
    paths
}

/// The newest sorts first, so that a listing comes to it before the delete markers of all the others.
/// A wrong clock costs only time.
fn new_name() -> String {
    let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32;
    format!("{:016x}{:032x}", !seconds, rand::random::<u128>())
}

fn directory(bucket: &Bucket) -> String {
    format!("pages/{}/staged", bucket.shard)
}

/// Some stores quote a tag in a header, and not in a listing.
fn unquoted(tag: &str) -> String {
    tag.trim_matches('"').to_owned()
}
