//! One node's view of the lake: the newest head that it has seen, and cuts and files from its cache.

use std::any::Any;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use base::{Epoch, Lsn};
use bytes::Bytes;
use futures::future::try_join_all;
use object_store::ObjectStore;
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use crate::bucket::{Lost, RETRY_PAUSE, Uploads};
use crate::cache::Cache;
use crate::cut::{Cut, CutObject, DataFile, Group, Listing, Stamp, Table};
use crate::data_file::FileIndex;
use crate::extent::{Blob, Extent};
use crate::head::{Entry, StoredHead};
use crate::iceberg::puffin;
use crate::metrics::METRICS;
use crate::sealed::unseal;

/// Roughly how much larger a record is in memory than compressed.
const EXPANSION: usize = 16;
const TYPICAL_PARSED_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    pub disk_bytes: u64,
    /// For what is parsed from the files: listings, footers, indexes and deletion vectors. Files on
    /// their way from the bucket take up to as much again.
    pub memory_bytes: u64,
}

pub struct Lake {
    pub(crate) store: Arc<dyn ObjectStore>,
    pub(crate) cache: Arc<Cache>,
    epoch: Epoch,
    parsed: quick_cache::sync::Cache<Blob, Parsed, ByMemory>,
    head: Mutex<Option<StoredHead>>,
    /// Earlier cuts have been given up for deletion here, and need not be listed any more.
    pub(crate) expired_before: Mutex<Lsn>,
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
        epoch: Epoch,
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
        let (head, expired_before) = Default::default();
        Ok(Arc::new(Lake { store, cache, epoch, parsed, head, expired_before }))
    }

    /// Reads the head again, and gives the newest cut's position.
    pub async fn refresh(&self) -> Result<Option<Lsn>> {
        Ok(self.refreshed_head().await?.head.newest().map(|newest| newest.position))
    }

    pub(crate) async fn refreshed_head(&self) -> Result<StoredHead> {
        let known = self.head.lock().clone().unwrap_or_default();
        self.note_head(known.refreshed(&*self.store).await?)
    }

    /// Answers may overtake each other, so the later of the two heads is kept, and given.
    pub(crate) fn note_head(&self, found: StoredHead) -> Result<StoredHead> {
        self.epoch.require("the lake", found.head.epoch)?;
        let age = |it: &StoredHead| (it.head.generation, it.head.newest().map(|cut| cut.stamp));
        let mut known = self.head.lock();
        let later = known.take().filter(|known| age(known) > age(&found)).unwrap_or(found);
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

    /// The newest cut in the head that was last read, unless it is no newer than `known`.
    pub async fn cut_after(&self, known: Option<Stamp>) -> Result<Option<Arc<Cut>>> {
        match self.find(|_| true).await? {
            Some(entry) if Some(entry.stamp) > known => self.cut(&entry.extent).await.map(Some),
            _ => Ok(known.is_none().then(Arc::default)),
        }
    }

    /// The position of the cut that [`Lake::cut_at_or_before`] would give.
    pub async fn position_at_or_before(&self, position: Lsn) -> Result<Lsn> {
        let entry = self.find(|entry| entry.position <= position).await?;
        Ok(entry.map_or(Lsn::ZERO, |entry| entry.position))
    }

    /// The last cut that is early enough. It takes at most one page of history.
    async fn find(&self, is_early: impl Fn(&Entry) -> bool) -> Result<Option<Entry>> {
        let last =
            |entries: &[Entry]| entries[..entries.partition_point(&is_early)].last().cloned();
        let known = self.head.lock().clone();
        let head = match known {
            Some(known) => known.head,
            None => self.refreshed_head().await?.head,
        };
        let (None, Some(page)) = (last(&head.recent), last(&head.pages)) else {
            return Ok(last(&head.recent));
        };
        Ok(last(&self.record::<Vec<Entry>>(&page.extent.as_blob()).await?))
    }

    pub(crate) async fn cut(&self, extent: &Extent) -> Result<Arc<Cut>> {
        let parse = |object: Bytes| Ok((CutObject::parse(&object)?, object.len() * EXPANSION));
        let mut cut = Cut::clone(&*self.parse(&extent.as_blob(), parse).await?);
        let groups = cut.tables.values_mut().flat_map(|table| {
            let Table { groups, .. } = Arc::make_mut(table);
            groups
        });
        let loads: Vec<_> = groups.map(|group| self.load_listing(group, extent)).collect();
        try_join_all(loads).await?;
        Ok(Arc::new(cut))
    }

    async fn load_listing(&self, group: &mut Group, cut: &Extent) -> Result<()> {
        let blob = match &group.listing {
            Listing::InThisCut(range) => Blob { extent: cut.clone(), range: range.clone() },
            Listing::At(blob) => blob.clone(),
        };
        group.files = Arc::unwrap_or_clone(self.record::<Arc<[DataFile]>>(&blob).await?);
        group.listing = Listing::At(blob);
        Ok(())
    }

    /// For bytes that the caller keeps in another form. Tries until the store gives an answer.
    pub async fn fetch_uncached(&self, extent: &Extent) -> Result<Bytes, Lost> {
        loop {
            match self.cache.fetch_past(extent).await.map_err(|error| error.downcast()) {
                Ok(contents) => return Ok(contents),
                Err(Ok(lost)) => return Err(lost),
                Err(Err(error)) => tracing::warn!("{error:#}"),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// The objects that this node lately found lost. Some may not be needed any more.
    pub fn lost(&self) -> Vec<String> {
        self.cache.lost()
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
        let Some(vector) = &file.deleted else { return Ok(Arc::default()) };
        self.parse(&vector.blob, |blob| Ok((puffin::read_vector(&blob)?, blob.len()))).await
    }

    pub(crate) async fn file_index(&self, blob: &Blob) -> Result<Arc<FileIndex>> {
        let parse = |sealed: Bytes| {
            let index: FileIndex = unseal(&sealed)?;
            let bytes = index.memory_bytes();
            Ok((index, bytes))
        };
        self.parse(blob, parse).await
    }

    /// A file's index, if that takes no reading.
    pub fn index_in_memory(&self, file: &DataFile) -> Option<Arc<FileIndex>> {
        let blob = Blob { extent: file.contents.clone(), range: file.index.range() };
        self.parsed.get(&blob)?.value.downcast().ok()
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
            let (value, bytes) =
                parse(contents).with_context(|| format!("cannot use {}", blob.extent))?;
            METRICS.memory_bytes.set(self.parsed.weight() as i64);
            anyhow::Ok(Parsed { value: Arc::new(value), bytes })
        };
        let value = self.parsed.get_or_insert_async(blob, load).await?.value.downcast().ok();
        value.with_context(|| format!("{} is referred to as two different things", blob.extent))
    }
}
