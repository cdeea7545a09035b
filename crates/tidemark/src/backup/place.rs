//! Where a backup is kept: a directory, or a prefix in a bucket.

use std::collections::HashMap;
use std::fmt;
use std::fs::File;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use node::bucket::DIRECTORIES;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectStore, PutMode};

use crate::cluster_dir::{PRIVATE, ensure_dir, write_private};
use crate::options::BucketUrl;

#[derive(Clone)]
pub enum Place {
    Directory(PathBuf),
    Bucket(BucketUrl),
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Place> {
        ensure!(!text.is_empty(), "it must be a directory or s3://BUCKET/PREFIX");
        Ok(if text.contains("://") || text.to_ascii_lowercase().starts_with("s3:") {
            Place::Bucket(text.parse()?)
        } else {
            Place::Directory(text.into())
        })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Directory(path) => path.display().fmt(f),
            Place::Bucket(url) => url.fmt(f),
        }
    }
}

impl Place {
    pub fn open(&self) -> Result<Arc<dyn ObjectStore>> {
        match self {
            Place::Bucket(url) => node::bucket::open_unguarded(&url.clone().into()),
            Place::Directory(path) => {
                ensure!(path.is_dir(), "there is no backup in {self}");
                Ok(Arc::new(LocalFileSystem::new_with_prefix(path)?.with_automatic_cleanup(true)))
            }
        }
    }
}

/// A place that is being written to.
pub struct Destination {
    place: Place,
    pub store: Arc<dyn ObjectStore>,
    /// A bucket has a conditional write instead.
    lock: Option<File>,
}

impl Destination {
    pub fn open(place: &Place) -> Result<Destination> {
        let lock = |path: &PathBuf| {
            ensure_dir(path, PRIVATE)?;
            let directory = File::open(path)?;
            directory.try_lock().with_context(|| rival(place))?;
            anyhow::Ok(directory)
        };
        let lock = if let Place::Directory(path) = place { Some(lock(path)?) } else { None };
        Ok(Destination { place: place.clone(), store: place.open()?, lock })
    }

    pub async fn is_being_read(&self) -> Result<bool> {
        super::readers::are_at_work(&self.place, &*self.store).await
    }

    /// Whether no other backup can be writing here.
    pub fn is_locked(&self) -> bool {
        self.lock.is_some()
    }

    /// Whether that is the name of a file that [`Destination::put`] had not finished.
    pub fn is_unfinished(&self, path: &Path) -> bool {
        let random = path.filename().and_then(|name| name.strip_prefix(".tmp"));
        let mut parts = path.parts();
        let is_ours = parts.next().is_some_and(|it| DIRECTORIES.contains(&it.as_ref()));
        self.is_locked()
            && (is_ours || parts.next().is_none())
            && random
                .is_some_and(|it| it.len() == 6 && it.bytes().all(|it| it.is_ascii_alphanumeric()))
    }

    /// With their sizes.
    pub async fn objects(&self) -> Result<HashMap<Path, u64>> {
        let listed = self.store.list(None).map_ok(|it| (it.location, it.size)).try_collect().await;
        listed.with_context(|| format!("cannot list {}", self.place))
    }

    /// Returns once the object would outlast a loss of power.
    pub async fn put(&self, path: &Path, bytes: Bytes) -> Result<()> {
        let Place::Directory(root) = &self.place else {
            return node::bucket::put_and_check(&*self.store, path, bytes).await;
        };
        let (mut file, path) = (root.clone(), path.clone());
        let write = move || {
            for part in path.parts() {
                ensure_dir(&file, PRIVATE)?;
                file.push(part.as_ref());
            }
            write_private(&file, &bytes)
        };
        tokio::task::spawn_blocking(write).await?
    }

    /// Fails unless the object is still as `mode` says. Gives the condition for the next replacement.
    pub async fn replace(&self, path: &Path, bytes: Vec<u8>, mode: PutMode) -> Result<PutMode> {
        if let Place::Directory(_) = self.place {
            return self.put(path, bytes.into()).await.map(|()| mode);
        }
        pageserver::restore::put_if(&*self.store, path.as_ref(), bytes.clone(), mode).await?;
        let found = pageserver::restore::get_versioned(&*self.store, path.as_ref()).await?;
        let (_, version) = found.filter(|it| it.0 == bytes).with_context(|| rival(&self.place))?;
        Ok(PutMode::Update(version))
    }
}

fn rival(place: &Place) -> String {
    format!("another backup to {place} is under way")
}
