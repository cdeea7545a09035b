//! The bucket as a shard sees it. Every request is repeated until the store gives an answer.
//!
//! ```text
//! pages/<shard>/manifest
//! pages/<shard>/<generation>/<layer>
//! ```

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};

use crate::health::{Concern, Health};
use crate::layer::LayerId;
use crate::manifest::{Generation, Manifest, Published};
use crate::metrics::METRICS;
use crate::sealed::{seal, unseal};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    shard: u32,
    health: Arc<Health>,
}

/// A manifest as it was in the bucket. Before the first is written, it is an empty one.
#[derive(Clone, Default)]
pub struct Stored {
    pub manifest: Arc<Manifest>,
    version: Option<UpdateVersion>,
}

/// Someone else has written the manifest.
#[derive(Debug, thiserror::Error)]
#[error("another uploader has taken over")]
pub struct Deposed;

impl Bucket {
    pub fn new(store: Arc<dyn ObjectStore>, shard: u32, health: Arc<Health>) -> Bucket {
        Bucket { store, shard, health }
    }

    pub fn store(&self) -> &dyn ObjectStore {
        &*self.store
    }

    pub fn layer_path(&self, published: &Published) -> Path {
        let Published { generation, layer } = published;
        Path::from(format!("pages/{}/{}/{}", self.shard, generation.0, layer.file_name()))
    }

    /// Every object of this shard that is named like a layer, whether or not it is published.
    pub async fn list_layers(&self) -> Vec<(Path, Generation, LayerId)> {
        let parse = |path: Path| {
            let generation = Generation(path.parts().nth(2)?.as_ref().parse().ok()?);
            let id = path.filename()?.parse().ok()?;
            Some((path, generation, id))
        };
        self.list(&format!("pages/{}", self.shard)).await.into_iter().filter_map(parse).collect()
    }

    pub async fn list(&self, directory: &str) -> Vec<Path> {
        let directory = &Path::from(directory);
        self.insist(|| self.store.list(Some(directory)).map_ok(|it| it.location).try_collect())
            .await
    }

    pub async fn get(&self, path: &Path) -> Option<Bytes> {
        self.insist(|| async {
            match self.store.get(path).await {
                Err(Error::NotFound { .. }) => Ok(None),
                object => object?.bytes().await.map(Some),
            }
        })
        .await
    }

    /// A name is only ever given to one content, so writing twice does no harm.
    pub async fn put(&self, path: &Path, bytes: Bytes) {
        self.insist(|| self.store.put(path, bytes.clone().into())).await;
        METRICS.uploaded_bytes.inc_by(bytes.len() as u64);
    }

    pub async fn delete(&self, paths: &[Path]) {
        self.insist(|| async {
            let paths = futures::stream::iter(paths.to_vec()).map(Ok).boxed();
            let outcomes: Vec<_> = self.store.delete_stream(paths).collect().await;
            outcomes.into_iter().try_for_each(|outcome| match outcome {
                Ok(_) | Err(Error::NotFound { .. }) => Ok(()),
                Err(error) => Err(error),
            })
        })
        .await;
        METRICS.deleted_objects.inc_by(paths.len() as u64);
    }

    pub async fn manifest(&self, shard: u32) -> Result<Stored> {
        self.manifest_after(shard, &Stored::default()).await
    }

    /// The newest manifest, which is not transferred if it is still `known`.
    pub async fn manifest_after(&self, shard: u32, known: &Stored) -> Result<Stored> {
        let path = manifest_path(shard);
        let if_none_match = known.version.as_ref().and_then(|version| version.e_tag.clone());
        let options = GetOptions { if_none_match, ..GetOptions::default() };
        let request = || async {
            let object = match self.store.get_opts(&path, options.clone()).await {
                Err(Error::NotModified { .. } | Error::NotFound { .. }) => return Ok(None),
                object => object?,
            };
            let meta = object.meta.clone();
            let version = UpdateVersion { e_tag: meta.e_tag, version: meta.version };
            Ok(Some((version, object.bytes().await?)))
        };
        let Some((version, bytes)) = self.insist(request).await else { return Ok(known.clone()) };
        let manifest =
            unseal(&bytes).with_context(|| format!("cannot read {path} in the bucket"))?;
        Ok(Stored { manifest, version: Some(version) })
    }

    /// Writes the manifest if `previous` is still the newest. Fails with [`Deposed`] if it is not.
    pub async fn publish(&self, previous: &Stored, manifest: Manifest) -> Result<Stored> {
        let (path, bytes) = (manifest_path(self.shard), Bytes::from(seal(&manifest)));
        let mode = previous.version.clone().map_or(PutMode::Create, PutMode::Update);
        loop {
            match self.store.put_opts(&path, bytes.clone().into(), mode.clone().into()).await {
                Ok(put) => {
                    return Ok(Stored { manifest: manifest.into(), version: Some(put.into()) });
                }
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {}
                Err(error) => self.pause_after(&error).await,
            }
            // An error, even a failed condition, may follow a write of ours that succeeded.
            let found = self.manifest_after(self.shard, previous).await?;
            if *found.manifest == manifest {
                return Ok(found);
            } else if found.manifest != previous.manifest {
                return Err(Deposed.into());
            }
        }
    }

    async fn insist<T, F>(&self, request: impl Fn() -> F) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        loop {
            match request().await {
                Ok(answer) => {
                    self.health.clear(Concern::Store);
                    return answer;
                }
                Err(error) => self.pause_after(&error).await,
            }
        }
    }

    async fn pause_after(&self, error: &Error) {
        METRICS.store_errors.inc();
        self.health.report(Concern::Store, format!("the object store is failing: {error}"));
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}

pub fn manifest_path(shard: u32) -> Path {
    Path::from(format!("pages/{shard}/manifest"))
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_repeated_write_is_recognised_and_a_rivals_deposes() {
        let bucket = Bucket::new(Arc::new(InMemory::new()), 0, Arc::new(Health::new()));
        let mut previous = Stored::default();
        for revision in 1..=2 {
            let by =
                |name: &str| Manifest { revision, uploader: name.into(), ..Manifest::default() };
            bucket.publish(&previous, by("first")).await.unwrap();
            assert!(
                bucket.publish(&previous, by("second")).await.is_err_and(|it| it.is::<Deposed>())
            );
            // As when the store's answer to the first write was lost.
            previous = bucket.publish(&previous, by("first")).await.unwrap();
        }
    }
}
