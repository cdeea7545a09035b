//! A backup that has taken a bucket's place.
//!
//! Its index stays there for good, and says what the place holds only until a cluster has added to it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result};
use base::Lsn;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use node::ClusterConfig;
use node::bucket::History;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore, ObjectStoreExt};
use serde::Deserialize;

use super::view::{Objects, View};
use super::{Restore, Restores, Survey, TRANSFERS_MAX, record};
use crate::archive::{self, Run};
use crate::manifest::Manifest;
use crate::remote::{Root, manifest_path};
use crate::sealed::{is_intact, unseal_manifest, unseal_restores};

/// What says which objects a backup holds.
pub const BACKUP_INDEX: &str = "backup.json";

#[derive(Deserialize)]
struct Index {
    cluster: ClusterConfig,
    position: Option<Lsn>,
    records: BTreeMap<String, String>,
    #[serde(default)]
    loose: HashSet<String>,
}

impl Index {
    /// With the time at which it was written. None if it is missing or damaged.
    async fn read(store: &dyn ObjectStore) -> Result<Option<(Index, SystemTime)>> {
        let read = async {
            let object = store.get(&BACKUP_INDEX.into()).await?;
            Ok((object.meta.last_modified, object.bytes().await?))
        };
        let (written, bytes) = match read.await {
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found.context("cannot read the bucket")?,
        };
        Ok(serde_json::from_slice(&bytes).ok().zip(Some(written.into())))
    }
}

/// The objects of a later backup that was interrupted.
pub(super) async fn leftovers(store: &dyn ObjectStore) -> Result<HashSet<String>> {
    Ok(Index::read(store).await?.map(|(index, _)| index.loose).unwrap_or_default())
}

#[derive(Clone)]
pub struct Backup {
    index: Arc<Index>,
    pub(super) written: SystemTime,
    /// The records whose plain copies are missing, damaged or an earlier backup's.
    unwritten: Vec<(Path, Bytes)>,
}

impl Backup {
    /// None unless the place has a complete backup, and no cluster has gone on from it there.
    pub async fn unused_in(store: &dyn ObjectStore) -> Result<Option<Backup>> {
        if Index::read(store).await?.is_none() {
            return Ok(None);
        }
        let first = manifest_path(0);
        let (runs, manifest, restores) = tokio::try_join!(
            archive::list_by(store, async { Ok(Restores::default()) }),
            record::get(store, first.as_ref()),
            record::get(store, record::KEY)
        )?;
        // Read last, since a backup that is under way names each object there before it writes it.
        let Some((index, written)) = Index::read(store).await? else { return Ok(None) };
        let restores = restores.and_then(|(bytes, _)| unseal_restores::<Vec<Restore>>(&bytes).ok());
        let manifest = manifest.and_then(|(bytes, _)| manifest_in(&bytes));
        let backup = Backup { index: index.into(), written, unwritten: Vec::new() };
        let Index { cluster, position, loose, .. } = &*backup.index;
        let is_unused = position.is_some()
            && restores.into_iter().flatten().all(|it| it.epoch <= cluster.epoch)
            && manifest.is_none_or(|it| Some(it.position) <= *position)
            && runs.iter().all(|it| !backup.lacks(it) || loose.contains(it.path.as_ref()));
        Ok(is_unused.then_some(backup))
    }

    pub(super) fn position(&self) -> Option<Lsn> {
        self.index.position
    }

    fn lacks(&self, run: &Run) -> bool {
        (run.epoch, Some(run.range.end)) > (self.index.cluster.epoch, self.index.position)
    }

    /// Whether it is this cluster's, and no deletion hides log that was archived since it was put there.
    pub(super) fn is_all_that_there_was(
        &self,
        cluster: &ClusterConfig,
        histories: &HashMap<Path, History>,
    ) -> bool {
        let is_later = |(path, history): (&Path, &History)| {
            history.deleted_at().is_some()
                && history.versions[0].last_modified > self.written
                && Run::parse(path, &Restores::default()).is_some_and(|run| self.lacks(&run))
        };
        self.index.cluster.owner() == cluster.owner() && !histories.iter().any(is_later)
    }

    /// The cluster may have been restored since the backup. That epoch's number is not used again.
    pub(super) async fn survey(
        &self,
        cluster: &ClusterConfig,
        store: Arc<dyn ObjectStore>,
    ) -> Result<Survey> {
        let (unwritten, records) = (self.unwritten_in(&*store).await?, InMemory::new());
        for (path, bytes) in &unwritten {
            records.put(path, bytes.clone().into()).await?;
        }
        let then = ClusterConfig { epoch: self.index.cluster.epoch, ..cluster.clone() };
        let view = Arc::new(View(Arc::new(WithRecords { store, records })));
        let mut survey = Survey::of(&then, view).await?;
        survey.cluster.epoch = survey.cluster.epoch.max(cluster.epoch);
        Ok(Survey { backup: Some(Backup { unwritten, ..self.clone() }), ..survey })
    }

    async fn unwritten_in(&self, store: &dyn ObjectStore) -> Result<Vec<(Path, Bytes)>> {
        let age = |bytes: &[u8]| manifest_in(bytes).map(|it| (it.epoch, it.revision));
        let compare = async |(key, digits): (&String, &String)| {
            let ours = hex::decode(digits).ok().filter(|it| is_intact(it));
            let Some(ours) = ours.map(Bytes::from) else { return anyhow::Ok(Vec::new()) };
            // A pageserver, or a restore that was cut short, may have claimed a manifest.
            let will_do = record::get(store, key).await?.is_some_and(|(plain, _)| {
                plain == ours || key.ends_with("/manifest") && age(&plain) >= age(&ours)
            });
            Ok(Vec::from_iter((!will_do).then_some((Path::parse(key)?, ours))))
        };
        let comparisons = Vec::from_iter(self.index.records.iter().map(compare));
        stream::iter(comparisons).buffered(TRANSFERS_MAX).try_concat().await
    }

    /// In the order of their names, so a manifest comes after its lists.
    pub(super) async fn write_records(&self, store: &dyn ObjectStore) -> Result<()> {
        for (path, bytes) in &self.unwritten {
            node::bucket::put_and_check(store, path, bytes.clone()).await?;
        }
        Ok(())
    }
}

fn manifest_in(sealed: &[u8]) -> Option<Manifest> {
    unseal_manifest::<(), Root>(sealed).ok().map(|((), root)| root.manifest)
}

pub(super) struct WithRecords {
    pub store: Arc<dyn ObjectStore>,
    pub records: InMemory,
}

#[async_trait::async_trait]
impl Objects for WithRecords {
    async fn get(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        match self.records.get_opts(path, options.clone()).await {
            Err(Error::NotFound { .. }) => self.store.get_opts(path, options).await,
            found => found,
        }
    }

    async fn list(&self, directory: &Path) -> object_store::Result<Vec<(Path, u64)>> {
        self.store.list(Some(directory)).map_ok(|it| (it.location, it.size)).try_collect().await
    }
}
