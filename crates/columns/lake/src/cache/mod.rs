//! A bounded cache of extents on local disk. Every byte read from it has been checked.
//!
//! An extent is compared with its checksum when it arrives, or when it is first used after a
//! restart. That pass leaves a checksum of each block in memory, against which every later read is
//! checked. So nothing needs an fsync, and a damaged file only costs fetching it again.

mod parts;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryStreamExt};
use object_store::{GetOptions, ObjectStore};
use parking_lot::Mutex;
use prometheus::IntGauge;
use tokio::io::AsyncWriteExt;

use crate::bucket::{self, InFlight, Lost};
use crate::extent::{Blob, Extent};
use crate::metrics::METRICS;
use crate::reader::CacheLimits;

const BLOCK_BYTES: u64 = 16 << 10;
/// A longer extent goes straight to its file, since nothing could refuse the memory for it.
const WHOLE_BYTES_MAX: u64 = 4 << 20;

/// Borrowed room is only for files that were used so lately.
const LOAN: Duration = Duration::from_secs(120);

const LOST_REMEMBERED_MAX: usize = 64;

type Load = Shared<BoxFuture<'static, Result<Option<Bytes>, Arc<anyhow::Error>>>>;

pub struct Cache {
    store: Arc<dyn ObjectStore>,
    dir: PathBuf,
    bytes_max: u64,
    /// Another cache, whose room this one may use for as long as that does not.
    lender: Option<Arc<Cache>>,
    borrower: Mutex<Weak<Cache>>,
    bytes: IntGauge,
    in_flight: InFlight,
    files: Mutex<Files>,
    loads: Mutex<HashMap<Extent, Load>>,
    /// Where loads run, if not where they are asked for. The asker's threads may be held by other work.
    home: Option<tokio::runtime::Handle>,
    /// The latest is first.
    lost: Mutex<VecDeque<Lost>>,
    /// The last read that the store answered with an error.
    refused: Mutex<Option<(Extent, Instant)>>,
}

/// What is on disk, by file name, and in what order it was last used.
#[derive(Default)]
struct Files {
    by_name: HashMap<Arc<str>, CachedFile>,
    by_use: BTreeMap<u64, Arc<str>>,
    clock: u64,
    bytes: u64,
}

struct CachedFile {
    bytes: u64,
    used: u64,
    used_at: Instant,
    /// `None` for a file left by an earlier process, until it has been checked.
    block_checksums: Option<Arc<[u32]>>,
}

impl Cache {
    pub fn open(
        store: Arc<dyn ObjectStore>,
        dir: &Path,
        limits: CacheLimits,
    ) -> Result<Arc<Cache>> {
        Cache::open_as(store, dir, limits, METRICS.cache_bytes.clone(), None)
    }

    /// A second cache, which may also take the room that this one leaves unused.
    pub fn open_beside(
        self: &Arc<Self>,
        dir: &Path,
        limits: CacheLimits,
        bytes: IntGauge,
    ) -> Result<Arc<Cache>> {
        let second = Cache::open_as(self.store.clone(), dir, limits, bytes, Some(self.clone()))?;
        *self.borrower.lock() = Arc::downgrade(&second);
        Ok(second)
    }

    fn open_as(
        store: Arc<dyn ObjectStore>,
        dir: &Path,
        limits: CacheLimits,
        bytes: IntGauge,
        lender: Option<Arc<Cache>>,
    ) -> Result<Arc<Cache>> {
        let cache = Cache {
            store,
            dir: dir.to_owned(),
            bytes_max: limits.disk_bytes,
            lender,
            borrower: Mutex::default(),
            bytes,
            in_flight: InFlight::new(limits.memory_bytes),
            files: Mutex::default(),
            loads: Mutex::default(),
            home: tokio::runtime::Handle::try_current().ok(),
            lost: Mutex::default(),
            refused: Mutex::default(),
        };
        cache.take_stock().with_context(|| format!("cannot keep a cache in {}", dir.display()))?;
        Ok(Arc::new(cache))
    }

    fn take_stock(&self) -> io::Result<()> {
        fs::create_dir_all(&self.dir)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            let metadata = entry.metadata()?;
            found.push((metadata.modified()?, entry.file_name(), metadata.len()));
        }
        found.sort();
        for (_, name, bytes) in found {
            self.admit(name.to_string_lossy().into(), bytes, None);
        }
        Ok(())
    }

    pub fn bytes_max(&self) -> u64 {
        self.bytes_max
    }

    fn contains(&self, extent: &Extent) -> bool {
        self.files.lock().by_name.contains_key(&*file_name(extent))
    }

    /// Notes a use, and says whether the extent is here and checked.
    pub fn touch(&self, extent: &Extent) -> bool {
        self.files.lock().touch(&file_name(extent)).is_some()
    }

    /// Without asking the store. The range is within the extent.
    pub async fn read_local(self: &Arc<Self>, extent: &Extent, range: Range<u64>) -> Option<Bytes> {
        (self.touch(extent) || self.recover(extent).await).then_some(())?;
        self.read_kept(extent, &[range])?.pop()
    }

    /// Brings an extent here, if it is not.
    pub async fn fetch(self: &Arc<Self>, extent: &Extent) -> Result<()> {
        if !self.touch(extent) {
            self.load(extent).await?;
        }
        Ok(())
    }

    /// Reads from the bucket, and keeps nothing but the news if the bytes are lost.
    pub async fn fetch_past(&self, extent: &Extent) -> Result<Bytes> {
        let fetched = bucket::fetch(&*self.store, extent).await;
        if let Some(found) = fetched.as_ref().err().and_then(|it| it.downcast_ref::<Lost>()) {
            METRICS.lost_files.inc();
            let mut lost = self.lost.lock();
            lost.retain(|known| known.key != found.key);
            lost.push_front(found.clone());
            lost.truncate(LOST_REMEMBERED_MAX);
        } else if fetched.is_err() {
            *self.refused.lock() = Some((extent.clone(), Instant::now()));
        }
        fetched
    }

    pub fn refused_since(&self, since: Instant) -> Option<Extent> {
        self.refused.lock().clone().filter(|(_, at)| *at >= since).map(|(extent, _)| extent)
    }

    pub fn lost(&self) -> Vec<String> {
        self.lost.lock().iter().map(|lost| lost.key.to_string()).collect()
    }

    pub async fn read_blob(self: &Arc<Self>, blob: &Blob) -> Result<Bytes> {
        self.read(&blob.extent, blob.range.clone()).await
    }

    pub async fn read(self: &Arc<Self>, extent: &Extent, range: Range<u64>) -> Result<Bytes> {
        Ok(self.read_ranges(extent, &[range]).await?.remove(0))
    }

    /// The ranges count from the start of the extent.
    pub async fn read_ranges(
        self: &Arc<Self>,
        extent: &Extent,
        ranges: &[Range<u64>],
    ) -> Result<Vec<Bytes>> {
        let is_inside = |range: &Range<u64>| range.start <= range.end && range.end <= extent.bytes;
        ensure!(ranges.iter().all(is_inside), "{extent} is too short for {ranges:?}");
        if let Some(parts) = self.read_kept(extent, ranges) {
            return Ok(parts);
        }
        let contents = match self.load(extent).await? {
            Some(contents) => contents,
            None => match self.read_kept(extent, ranges) {
                Some(parts) => return Ok(parts),
                None => self.fetch_past(extent).await?,
            },
        };
        // Copies, so that a small part does not keep the whole in memory.
        let part = |range: &Range<u64>| &contents[range.start as usize..range.end as usize];
        Ok(ranges.iter().map(part).map(Bytes::copy_from_slice).collect())
    }

    fn read_kept(&self, extent: &Extent, ranges: &[Range<u64>]) -> Option<Vec<Bytes>> {
        let name = file_name(extent);
        let block_checksums = self.files.lock().touch(&name)?;
        // Local and mostly in the kernel's cache: not worth a hop to another thread.
        let read = File::open(self.dir.join(&name)).and_then(|file| {
            let read = |range| read_checked(&file, extent.bytes, &block_checksums, range);
            ranges.iter().map(read).collect()
        });
        read.inspect_err(|error| self.discard(&name, error)).ok()
    }

    /// Keeps bytes that this node has itself written to the bucket, or has just fetched. A full
    /// disk is no error: the bucket has them.
    pub fn insert(&self, extent: &Extent, contents: &[u8]) {
        let name = file_name(extent);
        let written = tempfile::NamedTempFile::new_in(&self.dir).and_then(|mut file| {
            file.write_all(contents)?;
            Ok(file.persist(self.dir.join(&name))?)
        });
        match written {
            Ok(_) => self.admit(name.into(), extent.bytes, Some(block_checksums(contents))),
            Err(error) => tracing::warn!("cannot cache {extent}: {error}"),
        }
    }

    /// Concurrent misses share one load, which goes on even if they all give up. It gives the contents
    /// if it has had them in memory.
    async fn load(self: &Arc<Self>, extent: &Extent) -> Result<Option<Bytes>> {
        let start = || {
            let (cache, extent) = (self.clone(), extent.clone());
            self.start(async move {
                let contents = cache.recover_or_fetch(&extent).await;
                cache.loads.lock().remove(&extent);
                contents
            })
        };
        let load = self.loads.lock().entry(extent.clone()).or_insert_with(start).clone();
        load.await.map_err(|error| match error.downcast_ref::<Lost>() {
            Some(lost) => lost.clone().into(),
            None => bucket::Unavailable(format!("{error:#}")).into(),
        })
    }

    fn start(&self, load: impl Future<Output = Result<Option<Bytes>>> + Send + 'static) -> Load {
        let task = self.home.clone().unwrap_or_else(tokio::runtime::Handle::current).spawn(load);
        async move { task.await? }.map(|loaded| loaded.map_err(Arc::new)).boxed().shared()
    }

    async fn recover_or_fetch(self: &Arc<Self>, extent: &Extent) -> Result<Option<Bytes>> {
        // Before it takes room from other loads.
        bucket::until_uploaded(&extent.key).await;
        let is_large = (WHOLE_BYTES_MAX..self.bytes_max / 4).contains(&extent.bytes);
        let mut room = self.in_flight.admit(extent.bytes.min(WHOLE_BYTES_MAX)).await;
        if self.recover(extent).await
            || is_large && self.download(extent).await.is_ok() && self.recover(extent).await
        {
            return Ok(None);
        }
        if is_large {
            let _ = fs::remove_file(self.dir.join(file_name(extent)));
        }
        // This way also tries again, and tells what is wrong.
        if extent.bytes > WHOLE_BYTES_MAX {
            drop(room);
            room = self.in_flight.admit(extent.bytes).await;
        }
        let contents = self.fetch_past(extent).await?;
        let (cache, extent) = (self.clone(), extent.clone());
        let keep = move || {
            cache.insert(&extent, &contents);
            drop(room);
            contents
        };
        Ok(Some(tokio::task::spawn_blocking(keep).await?))
    }

    /// Writes an extent to its file as it arrives, unchecked.
    async fn download(&self, extent: &Extent) -> Result<()> {
        METRICS.note_fetch(extent.bytes);
        let options = GetOptions { range: Some(extent.range().into()), ..GetOptions::default() };
        let mut pieces = self.store.get_opts(&(*extent.key).into(), options).await?.into_stream();
        let (file, path) = tempfile::NamedTempFile::new_in(&self.dir)?.into_parts();
        let mut file = tokio::fs::File::from_std(file);
        while let Some(piece) = pieces.try_next().await? {
            file.write_all(&piece).await?;
        }
        file.flush().await?;
        Ok(path.persist(self.dir.join(file_name(extent)))?)
    }

    /// Takes a file into use, if it is intact, that was downloaded or that an earlier process left.
    async fn recover(self: &Arc<Self>, extent: &Extent) -> bool {
        let (cache, extent) = (self.clone(), extent.clone());
        let check = move || {
            let name = file_name(&extent);
            let file = File::open(cache.dir.join(&name)).ok()?;
            let (mut block, mut checksum, mut blocks) = (vec![], 0, vec![]);
            for start in (0..extent.bytes).step_by(BLOCK_BYTES as usize) {
                block.resize(BLOCK_BYTES.min(extent.bytes - start) as usize, 0);
                file.read_exact_at(&mut block, start).ok()?;
                checksum = crc32c::crc32c_append(checksum, &block);
                blocks.push(crc32c::crc32c(&block));
            }
            (checksum == extent.checksum)
                .then(|| cache.admit(name.into(), extent.bytes, Some(blocks.into())))
        };
        matches!(tokio::task::spawn_blocking(check).await, Ok(Some(())))
    }

    fn admit(&self, name: Arc<str>, bytes: u64, block_checksums: Option<Arc<[u32]>>) {
        self.files.lock().insert(name, bytes, block_checksums);
        self.make_room();
        let borrower = self.borrower.lock().upgrade();
        borrower.iter().for_each(|borrower| borrower.make_room());
    }

    fn make_room(&self) {
        let unused = |it: &Cache| it.bytes_max.saturating_sub(it.files.lock().bytes);
        let (lent_bytes, mut evicted) = (self.lender.as_deref().map_or(0, unused), Vec::new());
        {
            let mut files = self.files.lock();
            while files.bytes > self.bytes_max
                && (files.bytes - self.bytes_max > lent_bytes || files.has_idle())
                && let Some((_, oldest)) = files.by_use.pop_first()
            {
                files.remove(&oldest);
                evicted.push(oldest);
            }
            self.bytes.set(files.bytes as i64);
        }
        for name in evicted {
            let _ = node::disk::remove(self.dir.join(&*name));
        }
    }

    fn discard(&self, name: &str, error: &io::Error) {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!("fetching the cached file {name} again: {error}");
            METRICS.cache_damaged.inc();
        }
        self.files.lock().remove(name);
        let _ = fs::remove_file(self.dir.join(name));
    }
}

impl Files {
    fn insert(&mut self, name: Arc<str>, bytes: u64, block_checksums: Option<Arc<[u32]>>) {
        self.remove(&name);
        self.clock += 1;
        self.bytes += occupied(bytes);
        self.by_use.insert(self.clock, name.clone());
        let (used, used_at) = (self.clock, Instant::now());
        self.by_name.insert(name, CachedFile { bytes, used, used_at, block_checksums });
    }

    fn has_idle(&self) -> bool {
        let oldest = self.by_use.values().next().and_then(|name| self.by_name.get(name));
        oldest.is_some_and(|file| file.used_at.elapsed() > LOAN)
    }

    fn remove(&mut self, name: &str) {
        if let Some(file) = self.by_name.remove(name) {
            self.by_use.remove(&file.used);
            self.bytes -= occupied(file.bytes);
        }
    }

    /// Notes a use, and gives the file's checksums if it is here and checked.
    fn touch(&mut self, name: &str) -> Option<Arc<[u32]>> {
        let file = self.by_name.get_mut(name)?;
        let name = self.by_use.remove(&file.used)?;
        self.clock += 1;
        (file.used, file.used_at) = (self.clock, Instant::now());
        self.by_use.insert(file.used, name);
        file.block_checksums.clone()
    }
}

/// Counting whole blocks bounds the number of files too.
fn occupied(bytes: u64) -> u64 {
    bytes.max(1).next_multiple_of(BLOCK_BYTES)
}

fn file_name(extent: &Extent) -> String {
    format!("{}.{}.{:08x}", extent.key.replace('/', "_"), extent.offset, extent.checksum)
}

fn block_checksums(contents: &[u8]) -> Arc<[u32]> {
    contents.chunks(BLOCK_BYTES as usize).map(crc32c::crc32c).collect()
}

fn read_checked(
    file: &File,
    file_bytes: u64,
    block_checksums: &[u32],
    range: &Range<u64>,
) -> io::Result<Bytes> {
    let first_block = range.start / BLOCK_BYTES;
    let start = first_block * BLOCK_BYTES;
    let end = range.end.next_multiple_of(BLOCK_BYTES).min(file_bytes);
    let mut blocks = vec![0; (end - start) as usize];
    file.read_exact_at(&mut blocks, start)?;
    let expected = &block_checksums[first_block as usize..];
    let found = blocks.chunks(BLOCK_BYTES as usize).map(crc32c::crc32c);
    if found.zip(expected).any(|(found, expected)| found != *expected) {
        return Err(io::Error::other("its checksum is wrong"));
    }
    Ok(Bytes::from(blocks).slice((range.start - start) as usize..(range.end - start) as usize))
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;
    use object_store::memory::InMemory;

    use super::*;

    fn of(disk_bytes: u64) -> CacheLimits {
        CacheLimits { disk_bytes, memory_bytes: 0 }
    }

    async fn stored(store: &InMemory, key: &str) -> (Extent, Vec<u8>) {
        let contents: Vec<u8> = (0..3 * BLOCK_BYTES + 100).map(|_| rand::random()).collect();
        store.put(&key.into(), contents.clone().into()).await.unwrap();
        (Extent::whole(key, &contents), contents)
    }

    fn flip_a_bit(path: PathBuf) {
        let mut contents = fs::read(&path).unwrap();
        contents[20_000] ^= 1;
        fs::write(path, contents).unwrap();
    }

    #[tokio::test]
    async fn a_cached_extent_needs_no_store_even_after_a_restart() {
        let (store, dir) = (Arc::new(InMemory::new()), tempfile::tempdir().unwrap());
        let (extent, contents) = stored(&store, "a/b").await;
        let cache = Cache::open(store.clone(), dir.path(), of(1 << 20)).unwrap();
        cache.fetch(&extent).await.unwrap();
        store.delete(&"a/b".into()).await.unwrap();
        for cache in [cache, Cache::open(store, dir.path(), of(1 << 20)).unwrap()] {
            for range in [0..0, 5..20_000, 40_000..contents.len(), contents.len()..contents.len()] {
                let read = cache.read(&extent, range.start as u64..range.end as u64).await;
                assert_eq!(read.unwrap(), contents[range]);
            }
        }
    }

    #[tokio::test]
    async fn damage_on_disk_is_repaired_and_damage_in_the_bucket_is_named() {
        let (store, dir) = (Arc::new(InMemory::new()), tempfile::tempdir().unwrap());
        let (extent, contents) = stored(&store, "a/b").await;
        let cache = Cache::open(store.clone(), dir.path(), of(1 << 20)).unwrap();
        cache.fetch(&extent).await.unwrap();
        flip_a_bit(dir.path().join(file_name(&extent)));
        assert_eq!(cache.read(&extent, 19_000..21_000).await.unwrap(), contents[19_000..21_000]);

        flip_a_bit(dir.path().join(file_name(&extent)));
        stored(&store, "a/b").await;
        let restarted = Cache::open(store, dir.path(), of(1 << 20)).unwrap();
        let error = restarted.read(&extent, 0..1).await.unwrap_err().to_string();
        assert!(error.contains("a/b in the bucket is damaged"), "{error}");
    }

    #[tokio::test]
    async fn the_least_recently_used_extent_makes_room() {
        let (store, dir) = (Arc::new(InMemory::new()), tempfile::tempdir().unwrap());
        let cache = Cache::open(store.clone(), dir.path(), of(8 * BLOCK_BYTES)).unwrap();
        let (a, b) = (stored(&store, "a").await.0, stored(&store, "b").await.0);
        let (c, contents) = stored(&store, "c").await;
        for extent in [&a, &b, &a, &c] {
            cache.read(extent, 0..1).await.unwrap();
        }
        assert_eq!([&a, &b, &c].map(|extent| cache.contains(extent)), [true, false, true]);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 2);

        let too_small = Cache::open(store, dir.path(), of(1)).unwrap();
        assert_eq!(too_small.read(&c, 3..9).await.unwrap(), contents[3..9]);
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[tokio::test]
    async fn a_second_cache_borrows_unused_room_until_that_is_needed() {
        let (store, dirs) =
            (Arc::new(InMemory::new()), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let first = Cache::open(store.clone(), dirs[0].path(), of(8 * BLOCK_BYTES)).unwrap();
        let gauge = IntGauge::new("bytes", "of the second").unwrap();
        let second = first.open_beside(dirs[1].path(), of(4 * BLOCK_BYTES), gauge).unwrap();
        let mut all = vec![];
        for key in ["a", "b", "c", "d"] {
            second.fetch(all.push_mut(stored(&store, key).await.0)).await.unwrap();
        }
        let kept = || Vec::from_iter(all.iter().map(|extent| second.contains(extent)));
        assert_eq!(kept(), [false, true, true, true]);
        first.fetch(&all[0]).await.unwrap();
        assert_eq!(kept(), [false, false, true, true]);
        assert_eq!(dirs.map(|dir| fs::read_dir(dir.path()).unwrap().count()), [1, 2]);
    }

    #[tokio::test]
    async fn a_long_extent_is_never_whole_in_memory_and_is_checked_all_the_same() {
        let (store, dir) = (Arc::new(InMemory::new()), tempfile::tempdir().unwrap());
        let contents: Vec<u8> = (0..WHOLE_BYTES_MAX + 5).map(|n| (n % 251) as u8).collect();
        let extent = Extent {
            key: "long".into(),
            offset: 0,
            bytes: contents.len() as u64,
            checksum: crc32c::crc32c(&contents),
        };
        store.put(&"long".into(), contents.clone().into()).await.unwrap();
        let cache = Cache::open(store, dir.path(), of(1 << 30)).unwrap();
        assert_eq!(cache.load(&extent).await.unwrap(), None);
        assert_eq!(cache.read(&extent, 7..extent.bytes).await.unwrap(), contents[7..]);
        let damaged = Extent { checksum: !extent.checksum, ..extent };
        assert!(cache.read(&damaged, 0..1).await.unwrap_err().is::<Lost>());
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 1);
    }
}
