//! Takes back the deletions that have reached a bucket which still needed the objects.
//!
//! Most of what a bucket with versions hides is garbage, and stays so. A survey sees the rest as if it
//! were there, and only a restore that has passed all its checks removes the delete markers.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use base::Lsn;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use lake::{CacheLimits, Lake};
use node::ClusterConfig;
use node::bucket::{Deleted, Versions};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore};
use parking_lot::Mutex;

use super::view::{Objects, View};
use super::{Survey, TRANSFERS_MAX, contents};
use crate::archive::{self, Run};
use crate::remote::manifest_path;

const CACHE: CacheLimits = CacheLimits { disk_bytes: 64 << 20, memory_bytes: 64 << 20 };

pub(super) struct Undeleted {
    store: Arc<dyn ObjectStore>,
    versions: Versions,
    /// Only those whose names stand for one content.
    deleted: HashMap<Path, Deleted>,
    needed: Mutex<HashSet<Path>>,
}

#[async_trait::async_trait]
impl Objects for Undeleted {
    async fn get(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        let version = self.deleted.get(path).map(|it| it.version.clone());
        self.need(path);
        self.store.get_opts(path, GetOptions { version, ..options }).await
    }

    async fn list(&self, directory: &Path) -> object_store::Result<Vec<(Path, u64)>> {
        let there = self.store.list(Some(directory)).map_ok(|it| (it.location, it.size));
        let mut all: HashMap<_, _> = there.try_collect().await?;
        let needed = self.needed.lock();
        let needed = needed.iter().filter(|path| path.prefix_matches(directory));
        all.extend(needed.map(|path| (path.clone(), self.deleted[path].size)));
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
    /// Of the bucket as it will be when the objects that it needs have been undeleted.
    pub async fn take_with_deleted(cluster: &ClusterConfig) -> Result<Survey> {
        let (store, versions) =
            (node::bucket::open(&cluster.store)?, Versions::of(&cluster.store)?);
        let directories = ["pages", archive::DIRECTORY, lake::DIRECTORY];
        let listings = match try_join_all(directories.map(|it| versions.deleted(it))).await {
            Err(error @ Error::PermissionDenied { .. }) => {
                tracing::error!("nothing can be undeleted without s3:ListBucketVersions: {error}");
                Vec::new()
            }
            listings => listings.context("cannot list the versions in the bucket")?,
        };
        let mut deleted = HashMap::from_iter(listings.into_iter().flatten());
        // An earlier version of one of these would give up what came later.
        deleted.retain(|path: &Path, _| {
            path.filename() != Some("manifest") && path.as_ref() != lake::HEAD_KEY
        });
        if deleted.is_empty() {
            return Survey::of(cluster, store).await;
        }
        let undeleted = Arc::new(Undeleted { store, versions, deleted, needed: Mutex::default() });
        let view = Arc::new(View(undeleted.clone()));
        let first = Survey::of(cluster, view.clone()).await?;
        for (bucket, stored) in &first.shards {
            contents::of_layers(bucket, &stored.manifest).keys().for_each(|it| undeleted.need(it));
        }
        first.need_log(&undeleted).await.context("cannot list the versions in the bucket")?;
        // Cuts can be made again, so a lake that cannot be read stops nothing.
        if let Err(error) = first.need_cuts(&undeleted).await {
            tracing::warn!("cannot tell which of the lake's deleted files are needed: {error:#}");
        }
        Ok(Survey { undeleted: Some(undeleted), ..Survey::of(cluster, view).await? })
    }

    /// The deleted runs that fill a gap in the retained log, or lead on from its end.
    async fn need_log(&self, undeleted: &Arc<Undeleted>) -> Result<()> {
        let deleted = undeleted.deleted.keys().filter_map(|it| Run::parse(it, &self.restores));
        let mut runs = Vec::from_iter(deleted.chain(self.runs.iter().cloned()));
        let (mut reached, published) = (self.oldest(), self.shards[0].1.manifest.position);
        runs.retain(|run| run.range.end > reached.max(run.range.start));
        // What was gone when the manifest was put there has been given up on purpose, as for a backup.
        let is_since = undeleted.versions.is_since(&manifest_path(0)).await?;
        runs.retain(|run| {
            run.range.end <= published || undeleted.deleted.get(&run.path).is_none_or(&is_since)
        });
        let mut last: Option<Run> = None;
        loop {
            let has_next = |run: &&Run| run.range.contains(&reached);
            let rank = |run: &&Run| (!undeleted.deleted.contains_key(&run.path), run.range.end);
            let Some(next) = runs.iter().filter(has_next).max_by_key(rank).cloned() else {
                let starts = runs.iter().map(|run| run.range.start);
                match starts.filter(|start| (reached + 1..=published).contains(start)).min() {
                    Some(start) => reached = start,
                    None => return Ok(()),
                }
                continue;
            };
            if undeleted.deleted.contains_key(&next.path) {
                if let Some(last) = &last
                    && !agree(undeleted, last, &next).await
                {
                    undeleted.needed.lock().remove(&next.path);
                    runs.retain(|run| *run != next);
                    continue;
                }
                undeleted.need(&next.path);
            }
            (reached, last) = (next.range.end, Some(next));
        }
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

/// A bucket that was taken back to a backup hides the runs of the history that it left.
async fn agree(undeleted: &Arc<Undeleted>, earlier: &Run, later: &Run) -> bool {
    let start = earlier.range.start.max(later.range.start);
    if start >= earlier.range.end {
        return true;
    }
    let view = View(undeleted.clone());
    let from = |run: &Run, at: Lsn| at.bytes_since(run.range.start) as usize;
    tokio::try_join!(earlier.read(&view), later.read(&view)).is_ok_and(|(one, other)| {
        other[from(later, start)..].starts_with(&one[from(earlier, start)..])
    })
}
