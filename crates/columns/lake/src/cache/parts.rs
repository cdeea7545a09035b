//! Reads some parts of a data file, such as a few of its column chunks, and fetches little else.
//!
//! Each part is an extent, checked and cached by itself. Neighbours share a request.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use object_store::ObjectStoreExt;

use super::{Cache, WHOLE_BYTES_MAX};
use crate::bucket;
use crate::extent::Extent;
use crate::metrics::METRICS;

/// A second request would cost more than the rest of such a file.
const SMALL_FILE_BYTES: u64 = 256 << 10;

/// One request's bytes are in memory until they are all cached.
const SPAN_BYTES_MAX: u64 = 2 * WHOLE_BYTES_MAX;

/// What is fetched ahead of a read must still be there for it, beside what other threads fetch.
const READS_IN_CACHE_MIN: u64 = 64;

impl Cache {
    pub async fn read_parts(
        self: &Arc<Self>,
        whole: &Extent,
        parts: &[Extent],
    ) -> Result<Vec<Bytes>> {
        if !parts.is_empty() && self.is_read_whole(whole) {
            return self.read_ranges(whole, &Vec::from_iter(parts.iter().map(Extent::range))).await;
        }
        if parts.len() > 1 {
            self.fetch_parts(whole, parts).await;
        }
        try_join_all(parts.iter().map(|part| self.read(part, 0..part.bytes))).await
    }

    /// Brings here those that are not. Any that fails is left for its reader, who tries again and
    /// tells what is wrong.
    pub async fn fetch_parts(self: &Arc<Self>, whole: &Extent, parts: &[Extent]) {
        let bytes: u64 = parts.iter().map(|part| part.bytes).sum();
        if self.is_read_whole(whole) || bytes > self.bytes_max / READS_IN_CACHE_MIN {
            return;
        }
        {
            let mut loads = self.loads.lock();
            let missing = parts.iter().filter(|it| !loads.contains_key(it) && !self.contains(it));
            for span in spans(missing.cloned().collect()).into_iter().filter(|it| it.len() > 1) {
                let (cache, own) = (self.clone(), span.clone());
                let load = self.start(async move {
                    if let Err(error) = cache.fetch_span(own.clone()).await {
                        tracing::warn!("cannot fetch columns of {} together: {error:#}", own[0]);
                    }
                    own.iter().for_each(|part| _ = cache.loads.lock().remove(part));
                    Ok(None)
                });
                loads.extend(span.into_iter().map(|part| (part, load.clone())));
            }
        }
        join_all(parts.iter().map(|part| self.fetch(part))).await;
    }

    fn is_read_whole(&self, whole: &Extent) -> bool {
        whole.bytes <= SMALL_FILE_BYTES || self.contains(whole)
    }

    async fn fetch_span(self: &Arc<Self>, parts: Vec<Extent>) -> Result<()> {
        let (key, span @ Range { start, end }) = (&*parts[0].key, &range_of(&parts));
        bucket::until_uploaded(key).await;
        let room = self.in_flight.admit(end - start).await;
        METRICS.note_fetch(end - start);
        let all = self.store.get_range(&key.into(), span.clone()).await?;
        let (cache, start) = (self.clone(), *start);
        let keep = move || {
            for part in &parts {
                let own =
                    all.get((part.offset - start) as usize..(part.range().end - start) as usize);
                if let Some(contents) = own.filter(|it| part.matches(it)) {
                    cache.insert(part, contents);
                }
            }
            drop(room);
        };
        Ok(tokio::task::spawn_blocking(keep).await?)
    }
}

fn range_of(span: &[Extent]) -> Range<u64> {
    span[0].offset..span[span.len() - 1].range().end
}

/// The parts that each request fetches. What lies between them is at most half as much again.
fn spans(mut parts: Vec<Extent>) -> Vec<Vec<Extent>> {
    parts.sort_by_key(|part| part.offset);
    parts.dedup();
    let mut spare_bytes = parts.iter().map(|part| part.bytes).sum::<u64>() / 2;
    let mut spans = Vec::<Vec<Extent>>::new();
    for part in parts {
        let left_after = |span: &[Extent]| {
            let Range { start, end } = range_of(span);
            let left = spare_bytes.checked_sub(part.offset.checked_sub(end)?);
            left.filter(|_| part.range().end - start <= SPAN_BYTES_MAX)
        };
        match spans.last_mut().and_then(|span| Some((left_after(span)?, span))) {
            Some((left, span)) => {
                spare_bytes = left;
                span.push(part);
            }
            None => spans.push(vec![part]),
        }
    }
    spans
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;
    use crate::{CacheLimits, Lost};

    #[test]
    fn neighbours_share_a_request_and_distant_parts_do_not() {
        let part = |(offset, bytes)| Extent { key: "a".into(), offset, bytes, checksum: 0 };
        let parts = [(130, 70), (0, 100), (5000, 100), (5100, SPAN_BYTES_MAX)].map(part);
        let ranges = Vec::from_iter(spans(parts[..3].into()).iter().map(|it| range_of(it)));
        assert_eq!(ranges, [0..200, 5000..5100]);
        assert_eq!(spans(parts[2..].into()).len(), 2);
    }

    #[tokio::test]
    async fn each_part_of_a_shared_request_is_checked_and_kept_by_itself() {
        let (store, dir) = (Arc::new(InMemory::new()), tempfile::tempdir().unwrap());
        let mut contents = Vec::from_iter((0..2 * SMALL_FILE_BYTES).map(|n| (n % 251) as u8));
        let whole = Extent::whole("a", &contents);
        let parts = [0, 100, 210].map(|at| Extent::part("a", at as u64, &contents[at..at + 100]));
        contents[150] ^= 1;
        store.put(&"a".into(), contents.clone().into()).await.unwrap();
        let limits = CacheLimits { disk_bytes: 1 << 30, memory_bytes: 0 };
        let cache = Cache::open(store.clone(), dir.path(), limits).unwrap();
        assert!(cache.read_parts(&whole, &parts).await.unwrap_err().is::<Lost>());

        store.delete(&"a".into()).await.unwrap();
        let [first, _, last] = parts;
        let read = cache.read_parts(&whole, &[last, first]).await.unwrap();
        assert_eq!(read, [&contents[210..310], &contents[..100]]);
    }
}
