//! One node's view of the lake: the newest head that it has seen, and cuts and files from its cache.

use std::any::Any;
use std::path::Path;
use std::slice;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result};
use base::{Identity, Lsn};
use bytes::Bytes;
use object_store::ObjectStore;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rows::{HeapAddress, TableId};

use crate::bucket::{Lost, Request, Uploads};
use crate::cache::Cache;
use crate::cut::{Cut, DataFile, DeletionVector, Stamp};
use crate::data_file::FileIndex;
use crate::extent::{Blob, Extent};
use crate::head::{Entry, Head, StoredHead};
use crate::iceberg::puffin;
use crate::lost_metadata::LostMetadata;
use crate::metrics::METRICS;
use crate::sealed::unseal;

/// Roughly how much larger a record is in memory than compressed.
pub(crate) const EXPANSION: usize = 16;
const TYPICAL_PARSED_BYTES: u64 = 32 << 10;
const SHARED_LOAD_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(1);
const LOOKUP_WAIT_MAX: std::time::Duration = std::time::Duration::from_millis(500);
const DOUBT_POLL_INTERVAL: std::time::Duration = std::time::Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    pub disk_bytes: u64,
    /// For what is parsed from the files: listings, indexes and deletion vectors. Files on
    /// their way from the bucket take up to as much again.
    pub memory_bytes: u64,
}

pub struct Lake {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) identity: Identity,
    parsed: quick_cache::sync::Cache<Blob, Parsed, ByMemory>,
    /// The next cut that is read is made from it, by reading the sections that differ.
    pub(crate) last_cut: Mutex<Weak<Cut>>,
    head: Mutex<Option<StoredHead>>,
    /// A cut that is known to have been published.
    expected: Mutex<Option<Stamp>>,
    pub(crate) lost_metadata: Mutex<LostMetadata>,
    doubt: Mutex<Option<u64>>,
}

#[derive(Clone)]
struct Parsed {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

#[derive(Clone)]
struct ByMemory;

impl quick_cache::Weighter<Blob, Parsed> for ByMemory {
    fn weight(&self, blob: &Blob, parsed: &Parsed) -> u64 {
        (size_of::<Blob>() + blob.extent.key.len() + parsed.bytes) as u64
    }
}

impl Lake {
    /// Does not wait for the store. `cache_dir` is the lake's alone, and may hold an earlier cache.
    pub fn open(
        store: Arc<dyn ObjectStore>,
        identity: Identity,
        cache_dir: &Path,
        limits: CacheLimits,
    ) -> Result<Arc<Lake>> {
        let cache = Cache::open(store.clone(), cache_dir, limits)?;
        // Few shards, so that one large value is not too heavy for its own.
        let options = quick_cache::OptionsBuilder::new()
            .shards(4)
            .estimated_items_capacity((limits.memory_bytes / TYPICAL_PARSED_BYTES).max(1) as usize)
            .weight_capacity(limits.memory_bytes)
            .build()?;
        let parsed = quick_cache::sync::Cache::with_options(
            options,
            ByMemory,
            Default::default(),
            Default::default(),
        );
        Ok(Arc::new(Lake {
            store,
            cache,
            identity,
            parsed,
            last_cut: Mutex::default(),
            head: Mutex::default(),
            expected: Mutex::default(),
            lost_metadata: Mutex::default(),
            doubt: Mutex::default(),
        }))
    }

    /// Reads the head again, and gives the newest cut's position.
    pub async fn refresh(&self) -> Result<Option<Lsn>> {
        Ok(self.refreshed_head().await?.head.newest().map(|newest| newest.position))
    }

    /// Has the head read again before it is next used, unless it lists this cut.
    pub fn expect(&self, stamp: Stamp) {
        *self.expected.lock() = Some(stamp);
    }

    /// Of the newest cut in the head that was last read. See [`Cut::complete_through`].
    pub fn complete_through(&self) -> Option<Lsn> {
        Some(self.head.lock().as_ref()?.head.newest()?.complete_through)
    }

    pub(crate) async fn refreshed_head(&self) -> Result<StoredHead> {
        self.note_head(self.head_in_bucket().await?)
    }

    pub(crate) async fn head_in_bucket(&self) -> Result<StoredHead> {
        let _under_way = Request::begin(crate::head::KEY);
        let known = self.head.lock().clone().unwrap_or_default();
        known.refreshed(&*self.store).await
    }

    pub(crate) async fn replace_head(&self, known: &StoredHead, next: Head) -> Result<StoredHead> {
        self.note_head(known.replace(&*self.store, next, || self.vouched()).await)
    }

    /// Returns once the bucket has been found to be of the publisher's history.
    pub(crate) async fn vouched(&self) {
        *self.doubt.lock() = Some(rand::random());
        while self.doubt().is_some() {
            tokio::time::sleep(DOUBT_POLL_INTERVAL).await;
        }
    }

    /// For tests, in place of an uploader.
    pub async fn vouch_for_any_bucket(self: Arc<Self>) {
        loop {
            *self.doubt.lock() = None;
            tokio::time::sleep(DOUBT_POLL_INTERVAL).await;
        }
    }

    /// There while the publisher waits to hear that the bucket is of its own history. None comes twice.
    pub fn doubt(&self) -> Option<u64> {
        *self.doubt.lock()
    }

    /// The bucket has been found to be of the publisher's history since that doubt arose.
    pub fn vouch(&self, doubt: u64) {
        self.doubt.lock().take_if(|it| *it == doubt);
    }

    /// Answers may overtake each other, so the later of the two heads is kept, and given. Another
    /// history's may look later for ever, so it gives way to the next cut.
    pub(crate) fn note_head(&self, found: StoredHead) -> Result<StoredHead> {
        found.head.origin.check_owner("the lake", self.identity.owner)?;
        if found.exists() {
            self.identity.epoch.require("the lake", found.head.epoch)?;
        }
        let mut known = self.head.lock();
        let stamp = |it: &StoredHead| it.head.newest().map(|cut| cut.stamp);
        let is_later = |known: &StoredHead| {
            known.head.age() > found.head.age() && stamp(known) >= stamp(&found)
        };
        let later = known.take().filter(is_later).unwrap_or(found);
        Ok(known.insert(later).clone())
    }

    /// The newest cut at or before `position` in the head that was last read. Before the first cut
    /// comes one that is empty, at position 0.
    pub async fn cut_at_or_before(&self, position: Lsn) -> Result<Arc<Cut>> {
        match self.find(|entry| entry.position <= position).await? {
            Some(entry) => self.cut(&entry.extent).await,
            None => Ok(Arc::default()),
        }
    }

    /// The oldest cut at or after `position` in the head that was last read.
    pub async fn cut_at_or_after(&self, position: Lsn) -> Result<Option<Arc<Cut>>> {
        let head = self.known_head().await?;
        let first = |entries: &[Entry]| entries.iter().find(|it| it.position >= position).cloned();
        let earlier = head.pages.partition_point(|page| page.position < position);
        let mut found = None;
        for page in head.pages.iter().skip(earlier.saturating_sub(1)).take(2) {
            found = found.or(first(&self.record::<Vec<Entry>>(&page.extent.as_blob()).await?));
        }
        match found.or_else(|| first(&head.recent)) {
            Some(entry) => self.cut(&entry.extent).await.map(Some),
            None => Ok(None),
        }
    }

    /// The newest cut in the head that was last read, unless it is no newer than `known`.
    pub async fn cut_after(&self, known: Option<Stamp>) -> Result<Option<Arc<Cut>>> {
        match self.find(|_| true).await? {
            Some(entry) if Some(entry.stamp) > known => self.cut(&entry.extent).await.map(Some),
            _ => Ok(known.is_none().then(Arc::default)),
        }
    }

    /// The last one before that stamp.
    pub async fn cut_before(&self, stamp: Stamp) -> Result<Arc<Cut>> {
        let entry = self.find(|entry| entry.stamp < stamp).await?;
        self.cut(&entry.context("no earlier cut is retained")?.extent).await
    }

    /// One that the head lists. Only its age says whether its files are still there.
    pub(crate) async fn cut_stamped(&self, stamp: Stamp) -> Result<Arc<Cut>> {
        let entry = self.find(|entry| entry.stamp <= stamp).await?.filter(|it| it.stamp == stamp);
        self.cut(&entry.context("the cut is no longer retained")?.extent).await
    }

    /// The position of the cut that [`Lake::cut_at_or_before`] would give.
    pub async fn position_at_or_before(&self, position: Lsn) -> Result<Lsn> {
        let entry = self.find(|entry| entry.position <= position).await?;
        Ok(entry.map_or(Lsn::ZERO, |entry| entry.position))
    }

    /// The last cut that is early enough. It takes at most one page of history.
    pub(crate) async fn find(&self, is_early: impl Fn(&Entry) -> bool) -> Result<Option<Entry>> {
        let last =
            |entries: &[Entry]| entries[..entries.partition_point(&is_early)].last().cloned();
        let head = self.known_head().await?;
        let (None, Some(page)) = (last(&head.recent), last(&head.pages)) else {
            return Ok(last(&head.recent));
        };
        Ok(last(&self.record::<Vec<Entry>>(&page.extent.as_blob()).await?))
    }

    async fn known_head(&self) -> Result<Arc<crate::head::Head>> {
        let (known, expected) = (self.head.lock().clone(), *self.expected.lock());
        Ok(match known.filter(|it| it.head.newest().map(|cut| cut.stamp) >= expected) {
            Some(known) => known.head,
            None => self.refreshed_head().await?.head,
        })
    }

    /// For bytes that the caller keeps in another form. Tries until the store gives an answer.
    pub async fn fetch_uncached(&self, extent: &Extent) -> Result<Bytes, Lost> {
        let request = Request::begin(&extent.key);
        loop {
            match request
                .read(self.cache.fetch_past(extent))
                .await
                .map_err(|error| error.downcast())
            {
                Ok(contents) => return Ok(contents),
                Err(Ok(lost)) => return Err(lost),
                Err(Err(error)) => tracing::warn!("{error:#}"),
            }
            node::bucket::retry::pause().await;
        }
    }

    /// What the store last refused to give, unless that was before `since`.
    pub fn refused_since(&self, since: std::time::Instant) -> Option<Extent> {
        self.cache.refused_since(since)
    }

    /// The objects that this node lately found lost. Some may not be needed any more.
    pub fn lost(&self) -> Vec<String> {
        self.cache.lost()
    }

    /// Those of them that are a table's, each with its table.
    pub fn lost_of_tables(&self) -> Vec<(TableId, String)> {
        let of_table = |key: String| {
            let mut parts = key.strip_prefix("lake/tables/")?.split('/').map(str::parse);
            Some((TableId { database: parts.next()?.ok()?, oid: parts.next()?.ok()? }, key))
        };
        self.lost().into_iter().filter_map(of_table).collect()
    }

    /// Caches a data file that this node has written.
    pub fn keep(&self, file: &DataFile, contents: &[u8]) {
        let index = file.index.range();
        self.cache.insert(&file.index, &contents[index.start as usize..index.end as usize]);
        self.cache.insert(&file.contents, contents);
    }

    /// For objects that are no cut's own.
    pub fn uploads(&self) -> Uploads {
        Uploads::new(self.store.clone())
    }

    pub(crate) async fn deleted_rows(&self, file: &DataFile) -> Result<Arc<RoaringBitmap>> {
        let vector = self.vector(file).await?;
        Ok(match &file.ended {
            Some(ended) => Arc::new(&*vector | &ended.rows),
            None => vector,
        })
    }

    pub(crate) async fn vector(&self, file: &DataFile) -> Result<Arc<RoaringBitmap>> {
        self.rows_of(file.deleted.as_ref()).await
    }

    pub(crate) async fn rows_of(
        &self,
        vector: Option<&DeletionVector>,
    ) -> Result<Arc<RoaringBitmap>> {
        let Some(vector) = vector else { return Ok(Arc::default()) };
        let parse = |blob: Bytes| Ok((puffin::read_vector(&blob)?, blob.len()));
        match (self.parse(&vector.blob, parse).await, &vector.apart) {
            (Err(error), Some(copy)) if error.is::<crate::Lost>() => self.parse(copy, parse).await,
            (outcome, _) => outcome,
        }
    }

    /// Those of the ascending `addresses` at which the cut has a live row of the table. It hardly waits
    /// for the store: a file that cannot be read at once may have any between its first and its last.
    pub async fn possibly_live(
        &self,
        cut: &Cut,
        table: TableId,
        addresses: Vec<HeapAddress>,
    ) -> Vec<HeapAddress> {
        let deadline = tokio::time::Instant::now() + LOOKUP_WAIT_MAX;
        let mut is_live = vec![false; addresses.len()];
        let files = cut.tables.get(&table).into_iter().flat_map(|table| table.files());
        for file in files.filter(|file| file.may_have_any(&addresses)) {
            let open = async { tokio::try_join!(self.index_of(file), self.deleted_rows(file)) };
            if let Ok(Ok((index, deleted))) = tokio::time::timeout_at(deadline, open).await {
                let note = |row, place: usize| is_live[place] |= !deleted.contains(row);
                index.addresses.find_with_places(0..u32::MAX, &addresses, note);
            } else {
                let first = addresses.partition_point(|it| *it < file.first_address);
                is_live[first..addresses.partition_point(|it| *it <= file.last_address)].fill(true);
            }
        }
        addresses.into_iter().zip(is_live).filter(|it| it.1).map(|it| it.0).collect()
    }

    pub(crate) async fn file_index(&self, blob: &Blob) -> Result<Arc<FileIndex>> {
        self.parse(blob, parse_index).await
    }

    /// The same, but from the whole file if that is here.
    pub(crate) async fn index_of(&self, file: &DataFile) -> Result<Arc<FileIndex>> {
        let load = async {
            let parts = self.cache.read_parts(&file.contents, slice::from_ref(&file.index)).await;
            parse_index(parts?.remove(0)).with_context(|| format!("cannot use {}", file.index))
        };
        self.remember(&file.index.as_blob(), load).await
    }

    /// A file's index, if that takes no reading.
    pub fn index_in_memory(&self, file: &DataFile) -> Option<Arc<FileIndex>> {
        self.parsed.get(&file.index.as_blob())?.value.downcast().ok()
    }

    pub(crate) async fn record<T>(&self, blob: &Blob) -> Result<Arc<T>>
    where
        T: serde::de::DeserializeOwned + Send + Sync + 'static,
    {
        self.parse(blob, |sealed| Ok((unseal(&sealed)?, sealed.len() * EXPANSION))).await
    }

    /// `parse` gives the value and its size in memory.
    pub(crate) async fn parse<T: Send + Sync + 'static>(
        &self,
        blob: &Blob,
        parse: impl FnOnce(Bytes) -> Result<(T, usize)>,
    ) -> Result<Arc<T>> {
        let load = async {
            let contents = self.cache.read_blob(blob).await?;
            parse(contents).with_context(|| format!("cannot use {}", blob.extent))
        };
        self.remember(blob, load).await
    }

    pub(crate) async fn remember<T: Send + Sync + 'static>(
        &self,
        blob: &Blob,
        load: impl Future<Output = Result<(T, usize)>>,
    ) -> Result<Arc<T>> {
        let load = async {
            let (value, bytes) = load.await?;
            METRICS.memory_bytes.set(self.parsed.weight() as i64);
            anyhow::Ok(Parsed { value: Arc::new(value), bytes })
        };
        let value = get_or_load(&self.parsed, blob, load).await?.value.downcast().ok();
        value.with_context(|| format!("{} is referred to as two different things", blob.extent))
    }
}

fn parse_index(sealed: Bytes) -> Result<(FileIndex, usize)> {
    let index: FileIndex = unseal(&sealed)?;
    let bytes = index.memory_bytes();
    Ok((index, bytes))
}

/// Concurrent misses share one load, but not for long: it stands still if its caller's threads are held.
pub async fn get_or_load<K, V, W>(
    cache: &quick_cache::sync::Cache<K, V, W>,
    key: &K,
    load: impl Future<Output = Result<V>>,
) -> Result<V>
where
    K: Eq + std::hash::Hash + Clone,
    V: Clone,
    W: quick_cache::Weighter<K, V> + Clone,
{
    match tokio::time::timeout(SHARED_LOAD_WAIT_MAX, cache.get_value_or_guard_async(key)).await {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(place)) => load.await.inspect(|value| _ = place.insert(value.clone())),
        Err(_) => load.await.inspect(|value| cache.insert(key.clone(), value.clone())),
    }
}
