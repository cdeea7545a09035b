//! Takes back the deletions that have reached a bucket which still needed the objects.
//!
//! Most of what a bucket with versions hides is garbage, and stays so. There are days of it, so only the
//! log's versions are all listed. Others are asked for by name, when something that is needed is missing.
//! A survey sees those as if they were there, and only a restore that has passed all its checks removes the
//! delete markers.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use lake::{CacheLimits, Lake};
use node::ClusterConfig;
use node::bucket::{History, Versions};
use node::lending::{self, Lender};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetResult, ObjectStore};
use parking_lot::Mutex;

use super::backup::Backup;
use super::hidden_log::HiddenLog;
use super::view::{Objects, View};
use super::{COPIES_MAX, Survey, TRANSFERS_MAX, contents};
use crate::archive;

const CACHE: CacheLimits = CacheLimits { disk_bytes: 64 << 20, memory_bytes: 64 << 20 };
const PAGES: &str = "pages";

pub(super) struct Undeleted {
    pub store: Arc<dyn ObjectStore>,
    versions: Versions,
    needed: Mutex<HashMap<Path, History>>,
}

#[async_trait::async_trait]
impl Objects for Undeleted {
    async fn get(&self, path: &Path, options: GetOptions) -> object_store::Result<GetResult> {
        if self.version_of(path).is_none() {
            match self.store.get_opts(path, options.clone()).await {
                Err(Error::NotFound { .. }) if self.look_up(path).await? => {}
                outcome => return outcome,
            }
        }
        self.store.get_opts(path, GetOptions { version: self.version_of(path), ..options }).await
    }

    async fn list(&self, directory: &Path) -> object_store::Result<Vec<(Path, u64)>> {
        let there = self.store.list(Some(directory)).map_ok(|it| (it.location, it.size));
        let mut all: HashMap<_, _> = there.try_collect().await?;
        let needed = self.needed.lock();
        let needed = needed.iter().filter(|(path, _)| path.prefix_matches(directory));
        all.extend(needed.map(|(path, history)| (path.clone(), history.versions[0].size)));
        Ok(all.into_iter().collect())
    }
}

/// Whether its name stands for one content. An earlier version of any other would give up what came later.
fn may_come_back(path: &Path) -> bool {
    // Nothing deletes the register of loans, so if it is hidden, its last version is the right one.
    let directories = [PAGES, archive::DIRECTORY, lake::DIRECTORY, lending::DIRECTORY];
    directories.iter().any(|it| path.prefix_matches(&(*it).into()))
        && path.filename() != Some("manifest")
        && path.as_ref() != lake::HEAD_KEY
}

impl Undeleted {
    fn new(cluster: &ClusterConfig) -> Result<Arc<Undeleted>> {
        let (store, versions) =
            (node::bucket::open(&cluster.store)?, Versions::of(&cluster.store)?);
        Ok(Arc::new(Undeleted { store, versions, needed: Mutex::default() }))
    }

    fn view(self: &Arc<Self>) -> Arc<dyn ObjectStore> {
        Arc::new(View(self.clone()))
    }

    fn version_of(&self, path: &Path) -> Option<String> {
        Some(self.needed.lock().get(path)?.versions[0].version_id.clone())
    }

    /// True if it is deleted, and can come back.
    fn need(&self, path: &Path, history: &History) -> bool {
        let is_hidden = history.deleted_at().is_some() && may_come_back(path);
        self.needed.lock().extend(is_hidden.then(|| (path.clone(), history.clone())));
        is_hidden
    }

    async fn look_up(&self, path: &Path) -> object_store::Result<bool> {
        if !may_come_back(path) {
            return Ok(false);
        }
        let histories = unless_denied(self.versions.histories(path.as_ref()).await)?;
        Ok(histories.get(path).is_some_and(|history| self.need(path, history)))
    }

    /// Looks up those that the directories lack.
    async fn need_all(
        self: &Arc<Self>,
        mut paths: HashSet<Path>,
        directories: &[&str],
    ) -> Result<()> {
        let listings = directories.iter().map(|it| self.store.list(Some(&(*it).into())));
        let mut there = stream::select_all(listings);
        while let Some(object) = there.try_next().await? {
            paths.remove(&object.location);
        }
        paths.retain(|path| self.version_of(path).is_none());
        let look_up = |path: Path| async move { self.look_up(&path).await.map(drop) };
        Ok(stream::iter(paths).map(Ok).try_for_each_concurrent(COPIES_MAX, look_up).await?)
    }

    pub fn count(&self) -> usize {
        self.needed.lock().len()
    }

    pub async fn bring_back(&self) -> Result<()> {
        let needed = self.needed.lock().clone();
        let undelete = |(path, history): (Path, History)| async move {
            let undeleted = self.versions.undelete(&path, &history).await;
            undeleted.with_context(|| format!("cannot undelete {path} (s3:DeleteObjectVersion)"))
        };
        stream::iter(needed).map(Ok).try_for_each_concurrent(TRANSFERS_MAX, undelete).await
    }
}

fn unless_denied(
    listing: object_store::Result<HashMap<Path, History>>,
) -> object_store::Result<HashMap<Path, History>> {
    static SAID: std::sync::Once = std::sync::Once::new();
    let Err(error @ Error::PermissionDenied { .. }) = listing else { return listing };
    SAID.call_once(|| {
        tracing::error!("nothing can be undeleted without s3:ListBucketVersions: {error}")
    });
    Ok(HashMap::new())
}

impl Survey {
    /// Of the bucket as it will be when the objects that it needs have been undeleted, and when a
    /// backup that has taken its place has the manifests of its index.
    pub async fn take_with_deleted(cluster: &ClusterConfig) -> Result<Survey> {
        let survey = Survey::take_to_read(cluster).await?;
        if let Some(undeleted) = &survey.undeleted {
            let layers = survey.shards.iter().map(|(at, it)| contents::of_layers(at, &it.manifest));
            let mut named = HashSet::from_iter(layers.flat_map(|it| it.into_keys()));
            named.extend(survey.lent(undeleted).await.into_iter().map(Path::from));
            let found = undeleted.need_all(named, &[PAGES, lake::DIRECTORY]).await;
            found.context("cannot list the versions in the bucket")?;
        }
        Ok(survey)
    }

    /// Branches need these. A bucket that was emptied for a backup has hidden their loans too.
    async fn lent(&self, undeleted: &Arc<Undeleted>) -> loans::Names {
        let read = async |store| Lender::new(store, self.cluster.owner()).lent().await;
        let lent = match read(undeleted.store.clone()).await {
            Ok(lent) if !self.is_backup() => Ok(lent),
            _ => read(undeleted.view()).await,
        };
        let lent = lent.inspect_err(|it| tracing::error!("cannot tell what branches need: {it:#}"));
        lent.unwrap_or_default().into_names()
    }

    /// The same for one who only reads. A layer that is deleted is found once it is read.
    pub async fn take_to_read(cluster: &ClusterConfig) -> Result<Survey> {
        let mut undeleted = Undeleted::new(cluster)?;
        let has_versions = cluster.store.local.is_none();
        let seen_by = |it: &Arc<Undeleted>| if has_versions { it.view() } else { it.store.clone() };
        let log = format!("{}/", archive::DIRECTORY);
        let (histories, backup, mut first) = tokio::join!(
            undeleted.versions.histories(&log),
            Backup::unused_in(&*undeleted.store),
            Survey::with_spares(cluster, seen_by(&undeleted))
        );
        let histories =
            unless_denied(histories).context("cannot list the versions in the bucket")?;
        let backup = backup?.filter(|it| it.is_all_that_there_was(cluster, &histories));
        if let Some(backup) = &backup {
            // What the plain manifests have led to may be another history's.
            undeleted = Undeleted::new(cluster)?;
            first = backup.survey(cluster, seen_by(&undeleted)).await;
        }
        let mut survey = first?;
        let Undeleted { store, versions, .. } = &*undeleted;
        let log = HiddenLog { survey: &survey, store: &**store, versions, histories: &histories };
        let runs = log.own_runs().await.context("cannot tell which deleted log is needed")?;
        let listed = runs.iter().filter_map(|run| histories.get_key_value(&run.path));
        if listed.filter(|(path, history)| undeleted.need(path, history)).count() > 0 {
            survey = match &backup {
                Some(backup) => backup.survey(cluster, undeleted.view()).await?,
                None => Survey::with_spares(cluster, undeleted.view()).await?,
            };
        }
        Ok(Survey { undeleted: has_versions.then_some(undeleted), ..survey })
    }

    /// Cuts can be made again, so a lake that cannot be read stops nothing.
    pub(super) async fn need_cuts(&self) {
        if let Some(undeleted) = &self.undeleted
            && let Err(error) = self.need_kept(undeleted).await
        {
            tracing::warn!("cannot tell which of the lake's deleted files are needed: {error:#}");
        }
    }

    /// What a sweep of this bucket would have kept.
    async fn need_kept(&self, undeleted: &Arc<Undeleted>) -> Result<()> {
        let cache = tempfile::tempdir()?;
        let lake = Lake::open(self.store.clone(), self.cluster.identity(), cache.path(), CACHE)?;
        let (kept, furthest) = tokio::join!(lake.keep_from(self.oldest(), 0), self.furthest());
        let Some(kept) = kept? else { return Ok(()) };
        let directory = format!("{}/", lake::DIRECTORY);
        let is_wanted = |path: &Path| kept.is_recent(path.as_ref());
        let skip = |path: &Path| kept.next_recent(path.as_ref(), furthest);
        let recent = async {
            let histories = undeleted.versions.some_histories(&directory, is_wanted, skip).await;
            for (path, history) in unless_denied(histories)? {
                undeleted.need(&path, &history);
            }
            Ok(())
        };
        let older = kept.named().filter(|it| !kept.is_recent(it)).map(Path::from).collect();
        tokio::try_join!(recent, undeleted.need_all(older, &[lake::DIRECTORY])).map(drop)
    }
}
