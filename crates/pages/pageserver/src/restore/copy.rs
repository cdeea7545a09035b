//! Fills another bucket with the database as it was at a position. The source is only read.
//!
//! The copy is the bucket of a cluster that lost its safekeepers just there, and is restored as one.
//! It has no cuts, since Iceberg's metadata names its bucket: the new cluster's first writes them.
//!
//! Merges and splits replace the source's objects meanwhile. A name stands for one content, so a copy
//! can go on from a later survey with all that it has, and so can the next attempt after an interruption.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::{Lsn, Owner};
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};
use node::ClusterConfig;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use super::contents::{self, Content, Contents, Lost};
use super::{COPIES_MAX, Survey, room_for};
use crate::archive;
use crate::manifest::Manifest;
use crate::remote::Stored;

pub struct Copier {
    /// With none, it only reads all that it would copy.
    to: Option<(Arc<dyn ObjectStore>, Owner)>,
    copied: HashSet<Path>,
    /// What an earlier attempt has written. It counts once it has been read back.
    left: HashSet<Path>,
}

/// The database at a position, as one survey has it.
pub struct Original<'a> {
    survey: &'a Survey,
    position: Lsn,
    manifests: Vec<Manifest>,
    pub(super) objects: Contents,
    /// Layers that stand in for log which the bucket lacks.
    shortened: Vec<(Path, Vec<u8>)>,
}

impl Original<'_> {
    pub fn needs(&self, path: &Path) -> bool {
        self.objects.contains_key(path)
    }
}

impl Survey {
    /// `position` is one that [`Survey::position_of`] gave.
    pub async fn at(&self, position: Lsn) -> Result<Original<'_>> {
        self.between(position, position).await
    }

    /// The same, with the pages at every position `from` an earlier one.
    pub(super) async fn between(&self, from: Lsn, position: Lsn) -> Result<Original<'_>> {
        let genesis = (self.genesis.end > Lsn::ZERO).then(|| Path::from(node::bucket::GENESIS));
        let mut objects = Contents::from_iter(genesis.map(|path| (path, Content::Genesis)));
        let (mut manifests, mut shortened) = (Vec::new(), Vec::new());
        for (number, (bucket, _)) in self.shards.iter().enumerate() {
            let mut manifest = self.manifest_at(number, from, position).await?;
            objects.extend(contents::of_layers(bucket, &manifest));
            if archive::covering(self.runs.clone(), &(manifest.position..position)).is_err() {
                shortened.extend(self.extend_by_layer(number, &mut manifest, position).await?);
            }
            manifests.push(manifest);
        }
        Ok(Original { survey: self, position, manifests, objects, shortened })
    }

    pub fn retains(&self, position: Lsn) -> bool {
        self.shards.iter().all(|(_, stored)| stored.manifest.oldest() <= position)
    }
}

impl Copier {
    pub async fn begin(cluster: Option<&ClusterConfig>) -> Result<Copier> {
        let (store, left) = OptionFuture::from(cluster.map(claim)).await.transpose()?.unzip();
        let (to, left) = (store.zip(cluster.map(ClusterConfig::owner)), left.unwrap_or_default());
        Ok(Copier { to, copied: HashSet::new(), left })
    }

    /// Those that it does not have yet. `lost` says whether to go on without one, and `report` is told
    /// how many bytes have been copied, and of how many.
    pub async fn copy_objects(
        &mut self,
        Original { survey, objects, .. }: &Original<'_>,
        mut lost: impl FnMut(Lost) -> Result<()>,
        mut report: impl FnMut(u64, u64),
    ) -> Result<()> {
        let Copier { to, copied, left } = self;
        if let Some((to, _)) = &*to {
            let useless = left.extract_if(|path| !objects.contains_key(path)).collect();
            let cleared = node::bucket::delete_all(&**to, useless).await;
            cleared.context("cannot clear away an earlier attempt")?;
        }
        let wanted = Vec::from_iter(objects.iter().filter(|(path, _)| !copied.contains(path)));
        let all = objects.values().map(Content::bytes).sum();
        let mut done = all - wanted.iter().map(|(_, content)| content.bytes()).sum::<u64>();
        let copy = async |(path, content): (&Path, &Content)| {
            let _room = room_for(content.bytes()).await;
            // What the source has lost since is refused, as by a dry run.
            if let Some((to, _)) = to.as_ref().filter(|_| left.contains(path))
                && survey.store.head(path).await.is_ok()
                && content.read(&**to, path).await.is_ok()
            {
                return Ok(path.clone());
            }
            let bytes = content.read(&*survey.store, path).await?;
            if let Some((to, _)) = &*to {
                node::bucket::put_and_check(&**to, path, bytes).await?;
            }
            anyhow::Ok(path.clone())
        };
        let (mut outcome, has_failed) = (Ok(()), std::cell::Cell::new(false));
        // Those under way are finished, so that the copy knows of every object that it has written.
        let wanted = wanted.into_iter().take_while(|_| !has_failed.get());
        let mut copies = stream::iter(wanted).map(copy).buffer_unordered(COPIES_MAX);
        while let Some(copy) = copies.next().await {
            match copy {
                Ok(path) => {
                    done += objects[&path].bytes();
                    copied.insert(path);
                }
                Err(error) => outcome = outcome.and(lost(error.downcast()?)),
            }
            has_failed.set(outcome.is_err());
            report(done, all);
        }
        outcome
    }

    /// Deletes what only earlier surveys named, and adds the log and the manifests.
    pub async fn finish(&mut self, original: Original<'_>) -> Result<()> {
        let Original { survey, position, manifests, objects, shortened } = original;
        let log_start = manifests.iter().map(|it| it.position).fold(position, Lsn::min);
        let log = log_start.max(survey.genesis.end)..position;
        archive::copy(&*survey.store, self.to.as_ref().map(|(to, _)| &**to), log).await?;
        let Some((to, owner)) = &self.to else { return Ok(()) };
        let replaced = self.copied.extract_if(|path| !objects.contains_key(path)).collect();
        node::bucket::delete_all(&**to, replaced).await?;
        for (path, object) in shortened {
            node::bucket::put_and_check(&**to, &path, object.into()).await?;
        }
        for ((bucket, _), mut manifest) in survey.shards.iter().zip(manifests) {
            manifest.origin = manifest.origin.owned_by(*owner);
            bucket.in_store(to.clone()).publish(&Stored::default(), manifest).await?;
        }
        Ok(())
    }
}

/// No node has run on the bucket yet, so whatever it holds is from an attempt that was cut short.
async fn claim(cluster: &ClusterConfig) -> Result<(Arc<dyn ObjectStore>, HashSet<Path>)> {
    node::deed::claim(cluster).await?;
    let store = node::bucket::open(&cluster.store)?;
    let listings = node::bucket::DIRECTORIES.map(|it| store.list(Some(&it.into())));
    let left = stream::select_all(listings).map_ok(|it| it.location).try_collect().await;
    Ok((store, left.context("cannot list what an earlier attempt has left")?))
}
