//! Pages for differences: this shard's own, and the other shards' catalog and TOAST pages.

use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use bytes::Bytes;
use itertools::Itertools;
use node::ClusterConfig;
use pageclient::{PageClient, ReadAt, Stripe};
use pgformat::redo::ApplyError;
use pgformat::relation::{PageId, RelFile};
use quick_cache::sync::Cache;
use rows::diff::ChangedBlocks;
use rows::{Error, TableId};
use tokio::runtime::Handle;

use super::changed;
use super::patience::Detours;
use crate::layer::Layer;
use crate::memory::Shares;
use crate::metrics::METRICS;
use crate::read::{Page, ReadError, Reader};
use crate::shard::Shard;

/// Reading another shard's pages in order doubles the request, up to this.
const READ_AHEAD_MAX: u32 = 64;

/// The thread is then given back, and the reader asks again.
const OTHER_SHARD_WAIT_MAX: Duration = Duration::from_secs(10);

pub struct PageSource {
    /// Pages that changed lately, each with a position. They tend to change again, and then only the
    /// records since are redone.
    recent: Cache<PageId, Arc<(Lsn, Page)>>,
    other_shards: PageClient,
    runtime: Handle,
}

impl PageSource {
    pub fn new(cluster: &ClusterConfig) -> PageSource {
        PageSource {
            recent: Cache::new(Shares::of(cluster).cache as usize / size_of::<Page>()),
            other_shards: PageClient::new(cluster),
            runtime: Handle::current(),
        }
    }

    /// For a thread that may block.
    pub fn open<'a, 'v>(&'a self, shard: &'a Shard, reader: &'a mut Reader<'v>) -> Pages<'a, 'v> {
        METRICS.recent_pages.set(self.recent.len() as i64);
        Pages { source: self, shard, reader, run: None, detours: None }
    }
}

pub struct Pages<'a, 'v> {
    source: &'a PageSource,
    shard: &'a Shard,
    reader: &'a mut Reader<'v>,
    /// What another shard sent last.
    run: Option<Run>,
    /// Where to say that this table waits for another shard.
    pub detours: Option<(&'a Detours, TableId)>,
}

struct Run {
    first: PageId,
    at: Lsn,
    pages: Vec<Bytes>,
}

impl rows::Pages for Pages<'_, '_> {
    fn read(&mut self, page: PageId, at: Lsn, out: &mut Page) -> Result<(), Error> {
        if !self.shard.holds(Stripe::of(page)) {
            return self.fetch(page, at, out).map_err(wrap_error);
        }
        self.read_own(page, at, out).map_err(wrap_error)
    }

    fn advance(
        &mut self,
        page: PageId,
        earlier: Lsn,
        at: Lsn,
        out: &mut Page,
    ) -> Result<(), Error> {
        self.reader.advance_page(page, earlier, at, out).map_err(wrap_error)?;
        if self.source.recent.peek(&page).is_none_or(|recent| recent.0 < at) {
            self.source.recent.insert(page, Arc::new((at, *out)));
        }
        Ok(())
    }

    fn changed(
        &mut self,
        files: &[RelFile],
        after: Lsn,
        up_to: Lsn,
    ) -> Result<Option<ChangedBlocks>, Error> {
        match self.changed_on_all_shards(files, after, up_to) {
            Err(ReadError::Refused(pageclient::Error::OutsideRetention { .. })) => Ok(None),
            outcome => outcome.map(Some).map_err(wrap_error),
        }
    }
}

impl Pages<'_, '_> {
    /// The layers that these reads lack. They are tried, since only that tells which a page needs.
    pub fn absent_for(&mut self, reads: impl Iterator<Item = (PageId, Lsn)>) -> Vec<Arc<Layer>> {
        let mut unused = [0; size_of::<Page>()];
        let absent = reads.flat_map(|(page, at)| match self.read_own(page, at, &mut unused) {
            Err(ReadError::Absent(layers)) => layers,
            _ => Vec::new(),
        });
        absent.unique_by(|layer| layer.id).collect()
    }

    fn read_own(&mut self, page: PageId, at: Lsn, out: &mut Page) -> Result<(), ReadError> {
        match self.source.recent.get(&page).filter(|recent| recent.0 <= at) {
            Some(recent) => {
                *out = recent.1;
                self.reader.advance_page(page, recent.0, at, out)
            }
            None => self.reader.page(page, at, out).map(drop),
        }
    }

    fn changed_on_all_shards(
        &self,
        files: &[RelFile],
        after: Lsn,
        up_to: Lsn,
    ) -> Result<ChangedBlocks, ReadError> {
        let shards = self.shard.config.cluster.shard_count();
        let mut changed = changed::blocks_of(self.shard, self.reader, files, after, up_to)?;
        let others = self.source.other_shards.changed(files, after, up_to, self.shard.number);
        for (file, blocks) in self.wait_for(others).ok_or(ReadError::OtherShardSilent)?? {
            changed.entry(file).or_default().extend(blocks);
        }
        // This view must have all that the others were not asked for.
        if shards != self.shard.config.cluster.shard_count() {
            return Err(ReadError::GivenUp);
        } else if self.shard.number < shards {
            self.shard.require_part_of(shards, self.reader.view)?;
        }
        Ok(changed)
    }

    fn wait_for<T>(&self, answer: impl Future<Output = T>) -> Option<T> {
        let _detour = self.detours.map(|(detours, table)| detours.begin(table));
        let in_time = async { tokio::time::timeout(OTHER_SHARD_WAIT_MAX, answer).await };
        self.source.runtime.block_on(self.shard.closing.run_until_cancelled(in_time))?.ok()
    }

    fn fetch(&mut self, page: PageId, at: Lsn, out: &mut Page) -> Result<(), ReadError> {
        let run =
            self.run.as_ref().filter(|run| (run.first.relation, run.at) == (page.relation, at));
        let mut count = 1;
        if let Some(run) = run
            && let Some(index) = page.block.checked_sub(run.first.block)
        {
            if let Some(bytes) = run.pages.get(index as usize) {
                out.copy_from_slice(bytes);
                return Ok(());
            }
            if index as usize == run.pages.len() {
                count = READ_AHEAD_MAX.min(2 * index);
            }
        }
        let end = Stripe::of(page).blocks(page.block.saturating_add(count)).end;
        let client = &self.source.other_shards;
        let pages = client.pages(page.relation, page.block, end - page.block, ReadAt::exactly(at));
        let pages = self.wait_for(pages).ok_or(ReadError::OtherShardSilent)??;
        out.copy_from_slice(pages.first().ok_or(ReadError::OtherShardSilent)?);
        self.run = Some(Run { first: page, at, pages });
        Ok(())
    }
}

/// A lost file, or a change that cannot be redone, is the fault of one table. All else may pass.
fn wrap_error(error: ReadError) -> Error {
    match error {
        ReadError::Failed(error) if error.is::<ApplyError>() => {
            Error::Unreadable(format!("{error:#}"))
        }
        ReadError::Refused(lost @ pageclient::Error::NoSuchRelation { .. }) => {
            Error::Unreadable(lost.to_string())
        }
        error => Error::Source(error.into()),
    }
}

pub fn unwrap_error(error: anyhow::Error) -> ReadError {
    error.downcast().unwrap_or_else(ReadError::Failed)
}
