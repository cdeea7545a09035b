//! Follows the head, and hands on each new cut once its files are on local disk.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;

use crate::cut::{Cut, DataFile, Stamp};
use crate::extent::Extent;
use crate::reader::Lake;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const PREFETCHES_MAX: usize = 128;

/// A file that is lost for good must fail the queries that need it, not hold back every later cut.
const PREFETCH_ATTEMPTS: usize = 3;

/// Of a larger table, a node that starts fetches no column until a query asks for it.
const SMALL_TABLE_BYTES: u64 = 8 << 20;

type Newest = watch::Sender<Option<Arc<Cut>>>;

impl Lake {
    /// The newest cut that can be read without waiting for the store, as far as the cache has room.
    /// It is `None` until the head has been read. The first cut is given at once, since there is no other
    /// to read meanwhile, and only its indexes, deletion vectors and small tables are fetched.
    pub fn follow(self: &Arc<Self>) -> watch::Receiver<Option<Arc<Cut>>> {
        let (lake, newest) = (self.clone(), Newest::default());
        let receiver = newest.subscribe();
        tokio::spawn(async move {
            while !newest.is_closed() {
                if let Err(error) = lake.advance(&newest).await {
                    tracing::warn!("cannot follow the cuts: {error:#}");
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        });
        receiver
    }

    async fn advance(&self, newest: &Newest) -> Result<()> {
        let head = self.refreshed_head().await?.head;
        let (published, stamp) =
            head.newest().map(|entry| (entry.position, entry.stamp)).unwrap_or_default();
        let current = newest.borrow().clone();
        if current.as_ref().is_some_and(|current| current.stamp >= stamp) {
            return Ok(());
        }
        let cut = self.cut_at_or_before(published).await?;
        if current.is_none() {
            newest.send_replace(Some(cut.clone()));
        }
        let wanted = self.worth_fetching(&cut, current.as_deref());
        for _ in 0..PREFETCH_ATTEMPTS {
            match self.prefetch(&wanted).await {
                Ok(()) => break,
                Err(error) => tracing::warn!("cannot fetch the cut at {published}: {error:#}"),
            }
        }
        if current.is_some() {
            newest.send_replace(Some(cut));
        }
        Ok(())
    }

    /// What `cut` has added since `previous`, newest first, up to half of the cache. Queries that
    /// still read the previous cut need the other half.
    fn worth_fetching(&self, cut: &Cut, previous: Option<&Cut>) -> Vec<Extent> {
        // A vector may be written long after the snapshot that it is for, so its stamp does not tell.
        let known: HashSet<_> = previous.into_iter().flat_map(vectors).collect();
        let vectors = vectors(cut).filter(|it| !known.contains(it)).map(|it| (cut.stamp, it));
        let previous = previous.map(Cut::settled_stamp);
        let files = cut.tables.values().flat_map(|table| {
            let bytes = || table.files().map(|file| file.contents.bytes).sum::<u64>();
            let part: fn(&DataFile) -> &Extent = match previous {
                None if bytes() > SMALL_TABLE_BYTES => |file| &file.index,
                _ => |file| &file.contents,
            };
            table.files().map(move |file| (file.added, part(file)))
        });
        let is_new = |(added, _): &(Stamp, _)| Some(*added) > previous;
        let mut new: Vec<_> = vectors.chain(files).filter(is_new).collect();
        new.sort_by_key(|(added, _)| Reverse(*added));

        let (mut seen, mut bytes) = (HashSet::new(), 0);
        let distinct = new.into_iter().map(|(_, extent)| extent).filter(|it| seen.insert(*it));
        let fits = |extent: &&Extent| {
            bytes += extent.bytes;
            bytes <= self.cache.bytes_max() / 2
        };
        distinct.take_while(fits).cloned().collect()
    }

    async fn prefetch(&self, extents: &[Extent]) -> Result<()> {
        let fetch = |extent| self.cache.fetch(extent);
        futures::stream::iter(extents).map(Ok).try_for_each_concurrent(PREFETCHES_MAX, fetch).await
    }
}

fn vectors(cut: &Cut) -> impl Iterator<Item = &Extent> {
    cut.files().filter_map(|file| Some(&file.deleted.as_ref()?.blob.extent))
}
