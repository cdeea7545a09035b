//! The bucket as a shard sees it. Every request is repeated until the store gives an answer.
//!
//! ```text
//! pages/<shard>/manifest
//! pages/<shard>/spare
//! pages/<shard>/lists/<revision>-<random>
//! pages/<shard>/list-spares/<revision>-<random>
//! pages/<shard>/staged/<age><random>
//! pages/<shard>/<generation>/<layer>
//! ```

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use node::ClusterConfig;
use node::bucket::{Protection, Versions, retry, try_conditions};
use node::config::StoreConfig;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use parking_lot::Mutex;

use super::lineage::ComparedRuns;
use super::lists::{List, ListId, Root};
use crate::archive::Run;
use crate::health::Health;
use crate::layer::LayerId;
use crate::manifest::{Generation, Manifest, Published};
use crate::metrics::METRICS;
use crate::sealed::{is_intact, seal, seal_manifest, unseal, unseal_manifest};

/// Bytes may be damaged on the way, and a list may be deleted just after its manifest was replaced.
const READ_ATTEMPTS: usize = 3;

const LIST_REQUESTS_MAX: usize = 32;

/// A manifest and its spare share their lists, so each is there twice. Earlier releases know only the first.
const LISTS: &str = "lists";
const LIST_SPARES: &str = "list-spares";
const LIST_COPIES: [&str; 2] = [LISTS, LIST_SPARES];

#[derive(Clone)]
pub struct Bucket {
    pub(crate) store: Arc<dyn ObjectStore>,
    /// See [`super::own`].
    pub(super) without_retries: Arc<dyn ObjectStore>,
    /// None if the store is the local one.
    outside: Option<Arc<Versions>>,
    /// Those of [`super::staged::Staged`] that are still to be copied.
    pub(super) staged: Arc<Mutex<HashSet<Path>>>,
    pub(super) compared_runs: Arc<tokio::sync::Mutex<ComparedRuns>>,
    /// The long ones without a commit that this process has written beyond the manifest.
    pub(super) own_bare_runs: Arc<Mutex<Vec<Run>>>,
    pub(super) shard: u32,
    pub(super) health: Arc<Health>,
    /// Each shard's manifest as it was last seen. Only what differs from it is transferred.
    known: Arc<Mutex<HashMap<u32, Stored>>>,
}

/// A manifest as it was in the bucket. An empty one without a version stands for none.
#[derive(Clone, Default)]
pub struct Stored {
    pub manifest: Arc<Manifest>,
    version: Option<UpdateVersion>,
    pub(super) lists: Arc<[List]>,
    /// The object itself, without its lists.
    pub(super) sealed: Bytes,
}

impl Stored {
    pub(super) fn tag(&self) -> Option<&str> {
        self.version.as_ref()?.e_tag.as_deref()
    }

    /// As they are stored, so that the release which wrote them can read them.
    pub fn objects(&self, shard: u32) -> Vec<(Path, Bytes)> {
        let lists =
            self.lists.iter().map(|it| (list_path(shard, LISTS, it.id), seal(&it.layers).into()));
        let root = match self.version {
            Some(_) => self.sealed.clone(),
            None => seal_manifest(&Root::new(&self.manifest, &[]).0).into(),
        };
        lists.chain([(manifest_path(shard), root)]).collect()
    }
}

/// It may be gone when the object is read again.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {path} in the bucket: {problem}")]
pub struct Unreadable {
    pub path: Path,
    pub problem: String,
    /// If it is a manifest that is missing or damaged: what may be published over.
    pub vacancy: Option<Vacancy>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Vacancy(Option<UpdateVersion>);

impl Unreadable {
    pub fn vacancy_of(error: &anyhow::Error) -> Option<Vacancy> {
        error.downcast_ref::<Unreadable>()?.vacancy.clone()
    }
}

impl From<Vacancy> for Stored {
    fn from(Vacancy(version): Vacancy) -> Stored {
        Stored { version, ..Stored::default() }
    }
}

/// Someone else has written the manifest.
#[derive(Debug, thiserror::Error)]
#[error("another uploader has taken over")]
pub struct Deposed;

enum Found {
    Same,
    Other(UpdateVersion, Bytes),
    Nothing,
}

impl Bucket {
    pub fn new(store: Arc<dyn ObjectStore>, shard: u32, health: Arc<Health>) -> Bucket {
        let (staged, compared_runs, own_bare_runs, known) = Default::default();
        Bucket {
            without_retries: store.clone(),
            store,
            outside: None,
            staged,
            compared_runs,
            own_bare_runs,
            shard,
            health,
            known,
        }
    }

    /// For a replica, which may become the uploader.
    pub fn open(config: &StoreConfig, shard: u32, health: Arc<Health>) -> Result<Bucket> {
        let without_retries = node::bucket::open_without_retries(config)?;
        let outside = config.local.is_none().then(|| Versions::of(config).map(Arc::new));
        let bucket = Bucket::new(node::bucket::open(config)?, shard, health);
        Ok(Bucket { without_retries, outside: outside.transpose()?, ..bucket })
    }

    /// Asks the store. With none, nothing may be deleted, and the status says so.
    pub async fn protection(&self) -> Option<Protection> {
        let Some(versions) = &self.outside else { return Some(Protection::Witness) };
        let protection = self.until_answered(|| versions.protection()).await;
        self.health.note_protection(protection.as_ref().err());
        protection.ok()
    }

    /// Fails if the store would not keep two uploaders apart.
    pub async fn check_conditions(&self) -> Result<()> {
        let attempt = || async {
            match try_conditions(&*self.store).await {
                Ok(()) => Ok(Ok(())),
                Err(error) => error.downcast::<Error>().map_or_else(|it| Ok(Err(it)), Err),
            }
        };
        if self.outside.is_some() { self.until_answered(attempt).await } else { Ok(()) }
    }

    /// The same shard in another bucket.
    pub fn in_store(&self, store: Arc<dyn ObjectStore>) -> Bucket {
        Bucket::new(store, self.shard, self.health.clone())
    }

    /// Another shard in the same bucket.
    pub fn of_shard(&self, shard: u32) -> Bucket {
        Bucket::new(self.store.clone(), shard, self.health.clone())
    }

    /// Each shard that is in service, with its newest manifest. For commands.
    pub async fn all(
        store: &Arc<dyn ObjectStore>,
        cluster: &ClusterConfig,
    ) -> Result<Vec<(Bucket, Stored)>> {
        let read = |shard| async move {
            let bucket = Bucket::new(store.clone(), shard, Arc::new(Health::new()));
            bucket.manifest(shard).await.map(|stored| (bucket, stored))
        };
        crate::split::read_all(cluster, read, |(_, stored)| &stored.manifest).await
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
            // What lies deeper is not this cluster's.
            let id = path.filename().filter(|_| path.parts().count() == 4)?.parse().ok()?;
            Some((path, generation, id))
        };
        self.list(&format!("pages/{}", self.shard)).await.into_iter().filter_map(parse).collect()
    }

    /// The lists that neither the newest manifest nor any later one names, and their spares.
    pub async fn unused_lists(&self) -> Result<Vec<Path>> {
        let (stored, listings) = tokio::join!(self.manifest(self.shard), self.list_lists());
        let Stored { manifest, lists, .. } = stored?;
        let unused = LIST_COPIES.into_iter().zip(listings).flat_map(|(copy, mut paths)| {
            let first_unwritten =
                list_path(self.shard, copy, ListId { revision: manifest.revision + 1, random: 0 });
            paths.retain(|path| {
                *path < first_unwritten
                    && path.parts().count() == first_unwritten.parts().count()
                    && lists.iter().all(|list| list_path(self.shard, copy, list.id) != *path)
            });
            paths
        });
        Ok(unused.collect())
    }

    /// Writes again those of the manifest's lists and their spares that are missing, and one of the others
    /// if it is damaged. A reader that knows a list never asks for it, so nobody else would notice.
    pub async fn put_back_lists(&self) {
        let lists = self.known.lock().get(&self.shard).map(|it| it.lists.clone());
        let Some(lists) = lists.filter(|lists| !lists.is_empty()) else { return };
        let listed = self.list_lists().await.concat();
        let chosen = rand::random_range(0..lists.len());
        for (number, List { id, layers }) in lists.iter().enumerate() {
            for path in LIST_COPIES.map(|copy| list_path(self.shard, copy, *id)) {
                if number != chosen && listed.contains(&path) {
                    continue;
                }
                let bytes = self.get(&path).await;
                if let Err(error) = parse::<Vec<Published>>(path.clone(), bytes, unseal) {
                    // If it has just become garbage, the next sweep finds it again.
                    tracing::warn!("{error}; writing it again");
                    self.put(&path, seal(layers).into()).await;
                }
            }
        }
    }

    /// In the order of [`LIST_COPIES`].
    async fn list_lists(&self) -> Vec<Vec<Path>> {
        let directories = LIST_COPIES.map(|copy| format!("pages/{}/{copy}", self.shard));
        join_all(directories.iter().map(|it| self.list(it))).await
    }

    pub async fn list(&self, directory: &str) -> Vec<Path> {
        let directory = &Path::from(directory);
        self.until_answered(|| {
            self.store.list(Some(directory)).map_ok(|it| it.location).try_collect()
        })
        .await
    }

    pub async fn get(&self, path: &Path) -> Option<Bytes> {
        let request = lake::Request::begin(path.as_ref());
        self.until_answered(|| request.read(node::bucket::get(&*self.store, path))).await
    }

    /// `None` on any failure, which is not repeated: an object that is too short would fail for ever.
    pub async fn get_range(&self, path: &Path, range: Range<u64>) -> Option<Bytes> {
        if range.is_empty() {
            return Some(Bytes::new());
        }
        let _under_way = self.health.begin_request();
        self.store.get_range(path, range).await.ok()
    }

    /// For a random name. It is only ever given to one content, so writing it twice, or in another
    /// history's bucket, does no harm.
    pub async fn put(&self, path: &Path, bytes: Bytes) {
        self.until_answered(|| self.store.put(path, bytes.clone().into())).await;
        METRICS.uploaded_bytes.inc_by(bytes.len() as u64);
    }

    /// Within the store. False if there is no such object.
    pub async fn copy(&self, from: &Path, to: &Path) -> bool {
        let request = || async {
            match self.store.copy(from, to).await {
                Err(Error::NotFound { .. }) => Ok(false),
                copied => copied.map(|()| true),
            }
        };
        self.until_answered(request).await
    }

    /// For a shard that is not in service yet. One that is missing is empty.
    pub async fn manifest_if_any(&self, shard: u32) -> Result<Stored> {
        match self.read_manifest(shard, &mut Vec::new()).await {
            Ok(stored) => Ok(stored),
            Err(Unreadable { vacancy: Some(Vacancy(None)), .. }) => Ok(Stored::default()),
            Err(_) => self.manifest(shard).await,
        }
    }

    /// The newest manifest of any shard. Fails only with [`Unreadable`].
    pub async fn manifest(&self, shard: u32) -> Result<Stored> {
        let mut damaged = Vec::new();
        for _ in 1..READ_ATTEMPTS {
            match self.read_manifest(shard, &mut damaged).await {
                Ok(stored) => return Ok(stored),
                Err(error) => tracing::warn!("{error}"),
            }
        }
        Ok(self.read_manifest(shard, &mut damaged).await?)
    }

    /// `damaged` gathers the answers that were. Damage on the way is not the same each time.
    async fn read_manifest(
        &self,
        shard: u32,
        damaged: &mut Vec<Bytes>,
    ) -> Result<Stored, Unreadable> {
        let (path, known) = (manifest_path(shard), self.known.lock().get(&shard).cloned());
        let known = known.unwrap_or_default();
        let if_none_match = known.version.as_ref().and_then(|version| version.e_tag.clone());
        let options = GetOptions { if_none_match, ..GetOptions::default() };
        let request = || async {
            let object = match self.store.get_opts(&path, options.clone()).await {
                Err(Error::NotModified { .. }) => return Ok(Found::Same),
                Err(Error::NotFound { .. }) => return Ok(Found::Nothing),
                object => object?,
            };
            let meta = object.meta.clone();
            let version = UpdateVersion { e_tag: meta.e_tag, version: meta.version };
            Ok(Found::Other(version, object.bytes().await?))
        };
        let lost = |how: &str, version| Unreadable {
            path: path.clone(),
            problem: format!(
                "it is {how}; a pageserver of the shard that has its directory writes it again, or \
                 else put its last version back"
            ),
            vacancy: Some(Vacancy(version)),
        };
        let (version, bytes) = match self.until_answered(request).await {
            Found::Same => return Ok(known),
            Found::Other(version, bytes) if is_intact(&bytes) => (version, bytes),
            Found::Other(version, bytes) => {
                let is_certain = *damaged == vec![bytes.clone(); READ_ATTEMPTS - 1];
                damaged.push(bytes);
                let lost = lost("damaged", Some(version));
                return Err(Unreadable { vacancy: lost.vacancy.filter(|_| is_certain), ..lost });
            }
            Found::Nothing if known.version.is_none() && self.never_had_manifest(shard).await => {
                return Ok(known);
            }
            Found::Nothing => return Err(lost("missing", None)),
        };
        let ((), root): (_, Root) = parse(path, Some(bytes.clone()), unseal_manifest)?;
        let known = &known.lists;
        let read_list = |id: ListId| async move {
            if let Some(list) = known.iter().find(|list| list.id == id) {
                return Ok(list.clone());
            }
            let path = list_path(shard, LISTS, id);
            let mut bytes = self.get(&path).await;
            if !bytes.as_deref().is_some_and(is_intact) {
                let spare = self.get(&list_path(shard, LIST_SPARES, id)).await;
                bytes = spare.filter(|it| is_intact(it)).or(bytes);
            }
            let list = parse(path, bytes.clone(), unseal).map(|layers| List { id, layers });
            list.map_err(|error| (error, bytes.unwrap_or_default()))
        };
        let reads = Vec::from_iter(root.lists.iter().map(|(id, _)| read_list(*id)));
        let lists = futures::stream::iter(reads).buffered(LIST_REQUESTS_MAX).try_collect().await;
        // A manifest that stays without one of its lists is as good as damaged.
        let lists: Vec<_> = lists.map_err(|(error, list): (Unreadable, Bytes)| {
            let answers = Bytes::from([&bytes[..], &list].concat());
            let is_certain =
                !is_intact(&list) && *damaged == vec![answers.clone(); READ_ATTEMPTS - 1];
            damaged.push(answers);
            Unreadable { vacancy: is_certain.then(|| Vacancy(Some(version.clone()))), ..error }
        })?;
        Ok(self.remember(shard, root.into_manifest(&lists), version, lists, bytes))
    }

    /// A cluster is created with its manifests, unless its bucket was made without a deed. There,
    /// a manifest comes before all else of its shard, and the first shard's before the log and the lake.
    async fn never_had_manifest(&self, shard: u32) -> bool {
        if self.get(&node::deed::KEY.into()).await.is_some() {
            return false;
        }
        let own = format!("pages/{shard}");
        let shared =
            [crate::archive::DIRECTORY, lake::DIRECTORY].into_iter().filter(|_| shard == 0);
        for directory in shared.chain([&*own]) {
            if !self.list(directory).await.is_empty() {
                return false;
            }
        }
        true
    }

    fn remember(
        &self,
        shard: u32,
        manifest: Manifest,
        version: UpdateVersion,
        lists: Vec<List>,
        sealed: Bytes,
    ) -> Stored {
        let stored = Stored {
            manifest: manifest.into(),
            version: Some(version),
            lists: lists.into(),
            sealed,
        };
        self.known.lock().insert(shard, stored.clone());
        stored
    }

    /// Writes the manifest if `previous` is still the newest. Fails with [`Deposed`] if it is not.
    pub async fn publish(&self, previous: &Stored, manifest: Manifest) -> Result<Stored> {
        let (root, lists) = Root::new(&manifest, &previous.lists);
        let new = lists.iter().filter(|list| list.id.revision == manifest.revision).cloned();
        let write_list = |List { id, layers }| async move {
            let bytes = Bytes::from(seal(&layers));
            let paths = LIST_COPIES.map(|copy| list_path(self.shard, copy, id));
            join_all(paths.iter().map(|path| self.put(path, bytes.clone()))).await;
        };
        futures::stream::iter(Vec::from_iter(new))
            .for_each_concurrent(LIST_REQUESTS_MAX, write_list)
            .await;

        let (path, bytes) = (manifest_path(self.shard), Bytes::from(seal_manifest(&root)));
        let under_way = self.health.begin_request();
        let mode = previous.version.clone().map_or(PutMode::Create, PutMode::Update);
        loop {
            match self.store.put_opts(&path, bytes.clone().into(), mode.clone().into()).await {
                Ok(put) => {
                    return Ok(self.remember(self.shard, manifest, put.into(), lists, bytes));
                }
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => {}
                Err(error) => self.health.note_failure(&under_way, &error),
            }
            // An error, even a failed condition, may follow a write of ours that succeeded.
            let found = match self.manifest(self.shard).await {
                Err(error) => match Unreadable::vacancy_of(&error) {
                    Some(vacancy) if *previous.manifest == Manifest::default() => vacancy.into(),
                    _ => return Err(error),
                },
                Ok(found) => found,
            };
            if *found.manifest == manifest {
                return Ok(found);
            }
            // The same bytes under another version are a copy, in a bucket that may lack the
            // objects that were uploaded for this manifest. The next turn uploads them again.
            if found.manifest != previous.manifest || found.tag() != previous.tag() {
                return Err(Deposed.into());
            }
            retry::pause().await;
        }
    }

    pub(super) fn last_seen(&self) -> Stored {
        self.known.lock().get(&self.shard).cloned().unwrap_or_default()
    }

    pub(super) async fn until_answered<T, F>(&self, request: impl Fn() -> F) -> T
    where
        F: Future<Output = object_store::Result<T>>,
    {
        // The client has repeated it already.
        self.health.until_answered(0, request).await
    }
}

pub fn manifest_path(shard: u32) -> Path {
    Path::from(format!("pages/{shard}/manifest"))
}

/// They sort by revision.
fn list_path(shard: u32, copy: &str, ListId { revision, random }: ListId) -> Path {
    Path::from(format!("pages/{shard}/{copy}/{revision:016X}-{random:016X}"))
}

fn parse<T>(
    path: Path,
    bytes: Option<Bytes>,
    unseal: fn(&[u8]) -> Result<T>,
) -> Result<T, Unreadable> {
    let value = bytes.map_or_else(|| Err(anyhow::anyhow!("it is missing")), |bytes| unseal(&bytes));
    value.map_err(|error| Unreadable { path, problem: format!("{error:#}"), vacancy: None })
}

#[cfg(test)]
mod tests;
