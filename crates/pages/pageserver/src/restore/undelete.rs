//! Takes back the deletions that have reached a bucket which still needed the objects.
//!
//! Most of what a bucket with versions hides is garbage, and stays so. A survey sees the rest as if it
//! were there, and only a restore that has passed all its checks removes the delete markers.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lake::{CacheLimits, Lake};
use node::ClusterConfig;
use node::bucket::{History, Versions};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore};
use parking_lot::Mutex;

use super::backup::Backup;
use super::hidden_log::HiddenLog;
use super::view::{Objects, View};
use super::{Survey, TRANSFERS_MAX, contents};
use crate::archive;

const CACHE: CacheLimits = CacheLimits { disk_bytes: 64 << 20, memory_bytes: 64 << 20 };

pub(super) struct Undeleted {
    store: Arc<dyn ObjectStore>,
    versions: Versions,
    /// Only those whose names stand for one content.
    deleted: HashMap<Path, History>,
    needed: Mutex<HashSet<Path>>,
}

#[async_trait::async_trait]
impl Objects for Undeleted {
    async fn get(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        let version = self.deleted.get(path).map(|it| it.versions[0].version_id.clone());
        self.need(path);
        self.store.get_opts(path, GetOptions { version, ..options }).await
    }

    async fn list(&self, directory: &Path) -> object_store::Result<Vec<(Path, u64)>> {
        let there = self.store.list(Some(directory)).map_ok(|it| (it.location, it.size));
        let mut all: HashMap<_, _> = there.try_collect().await?;
        let needed = self.needed.lock();
        let needed = needed.iter().filter(|path| path.prefix_matches(directory));
        all.extend(needed.map(|path| (path.clone(), self.deleted[path].versions[0].size)));
        Ok(all.into_iter().collect())
    }
}

impl Undeleted {
    fn need(&self, path: &Path) {
        if self.deleted.contains_key(path) {
            self.needed.lock().insert(path.clone());
        }
    }

    pub fn count(&self) -> usize {
        self.needed.lock().len()
    }

    pub async fn bring_back(&self) -> Result<()> {
        let needed = self.needed.lock().clone();
        let undelete = |path: Path| async move {
            let undeleted = self.versions.undelete(&path, &self.deleted[&path]).await;
            undeleted.with_context(|| format!("cannot undelete {path} (s3:DeleteObjectVersion)"))
        };
        stream::iter(needed).map(Ok).try_for_each_concurrent(TRANSFERS_MAX, undelete).await
    }
}

impl Survey {
    /// Of the bucket as it will be when the objects that it needs have been undeleted, and when a
    /// backup that has taken its place has the manifests of its index.
    pub async fn take_with_deleted(cluster: &ClusterConfig) -> Result<Survey> {
        let (store, versions) =
            (node::bucket::open(&cluster.store)?, Versions::of(&cluster.store)?);
        let list = async |directory| versions.histories(&format!("{directory}/")).await;
        let listings = try_join_all(["pages", archive::DIRECTORY, lake::DIRECTORY].map(list));
        let (listings, backup, plain) = tokio::join!(
            listings,
            Backup::unused_in(&*store),
            Survey::with_spares(cluster, store.clone())
        );
        let listings = match listings {
            Err(error @ Error::PermissionDenied { .. }) => {
                tracing::error!("nothing can be undeleted without s3:ListBucketVersions: {error}");
                Vec::new()
            }
            listings => listings.context("cannot list the versions in the bucket")?,
        };
        let histories = HashMap::from_iter(listings.into_iter().flatten());
        let backup = backup?.filter(|it| it.is_all_that_there_was(cluster, &histories));
        let mut deleted = histories.clone();
        // An earlier version of one of these would give up what came later.
        deleted.retain(|path, history| {
            history.deleted_at().is_some()
                && path.filename() != Some("manifest")
                && path.as_ref() != lake::HEAD_KEY
        });
        let survey = async |store| match &backup {
            Some(backup) => backup.survey(cluster, store).await,
            None => Survey::with_spares(cluster, store).await,
        };
        if deleted.is_empty() {
            return if backup.is_some() { survey(store).await } else { plain };
        }
        let undeleted = Arc::new(Undeleted { store, versions, deleted, needed: Mutex::default() });
        let view = Arc::new(View(undeleted.clone()));
        let first = survey(view.clone()).await?;
        for (bucket, stored) in &first.shards {
            contents::of_layers(bucket, &stored.manifest).keys().for_each(|it| undeleted.need(it));
        }
        let Undeleted { store, versions, .. } = &*undeleted;
        let log = HiddenLog { survey: &first, store: &**store, versions, histories: &histories };
        let runs = log.own_runs().await.context("cannot tell which deleted log is needed")?;
        runs.iter().for_each(|run| undeleted.need(&run.path));
        // Cuts can be made again, so a lake that cannot be read stops nothing.
        if let Err(error) = first.need_cuts(&undeleted).await {
            tracing::warn!("cannot tell which of the lake's deleted files are needed: {error:#}");
        }
        Ok(Survey { undeleted: Some(undeleted), ..survey(view).await? })
    }

    /// What a sweep of this bucket would have kept.
    async fn need_cuts(&self, undeleted: &Undeleted) -> Result<()> {
        let cache = tempfile::tempdir()?;
        let lake = Lake::open(self.store.clone(), self.cluster.identity(), cache.path(), CACHE)?;
        let Some(kept) = lake.keep_from(self.oldest(), 0).await? else { return Ok(()) };
        let directory = Path::from(lake::DIRECTORY);
        let paths = undeleted.deleted.keys().filter(|it| it.prefix_matches(&directory));
        paths.filter(|it| kept.includes(it.as_ref())).for_each(|it| undeleted.need(it));
        Ok(())
    }
}
