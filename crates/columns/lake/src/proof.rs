//! Compares a table of an earlier release's cut with its pages.
//!
//! Releases before format 11 could publish another shard's rows, or a dropped table's, and nothing in
//! a cut tells such a table from a sound one. Nor does one cut speak for another, since the wrong rows
//! may have been truncated away in between. So each is compared before it is relied on.

use std::sync::Arc;

use anyhow::Result;
use base::Lsn;
use feed::{FeedClient, ReadAt, Request, Target};
use futures::TryStreamExt;
use rows::{Column, Cursor, TableId};
use serde::Deserializer;
use tokio::sync::Mutex;

use crate::bucket::Lost;
use crate::cut::Table;
use crate::digest::Digest;
use crate::reader::Lake;

/// Of sections and of roots alike.
const FIRST_TRUSTED_FORMAT: u16 = 11;

/// For `deserialize_with`, beside `skip_serializing`.
pub fn is_of_untrusted_format<'de, D: Deserializer<'de>>(_: D) -> Result<bool, D::Error> {
    Ok(types::added::format() < FIRST_TRUSTED_FORMAT)
}

/// For `deserialize_with`. Later formats store it, since a section is written anew for any of its tables.
pub fn is_unproven<'de, D: Deserializer<'de>>(stored: D) -> Result<bool, D::Error> {
    Ok(types::added::since::<14, bool, _>(stored)? || types::added::format() < FIRST_TRUSTED_FORMAT)
}

pub struct Prover {
    lake: Arc<Lake>,
    feed: FeedClient,
    /// Tables are mostly compared at one position, and its catalog is fetched once for all.
    last: Mutex<Option<Target>>,
}

impl Prover {
    pub fn new(lake: Arc<Lake>, feed: FeedClient) -> Prover {
        Prover { lake, feed, last: Mutex::default() }
    }

    /// Whether the files have just the rows that the pages have at `position`. It reads all of both,
    /// and keeps neither. It is false too if either can never be read.
    pub async fn is_sound(&self, id: TableId, files: &Table, position: Lsn) -> Result<bool> {
        let is_for_good = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(Lost::is_certain)
                || error.is::<rows::Unconvertible>()
                || matches!(error.downcast_ref(), Some(feed::Error::OutsideRetention { .. }))
        };
        match self.compare(id, files, position).await {
            Err(error) if is_for_good(&error) => {
                tracing::warn!("an earlier release's rows of {id} are not used: {error:#}");
                Ok(false)
            }
            outcome => outcome,
        }
    }

    async fn compare(&self, id: TableId, files: &Table, position: Lsn) -> Result<bool> {
        let at = self.target(position).await?;
        let Some(table) = at.catalog.table(id) else { return Ok(false) };
        let (on_pages, in_files) = tokio::try_join!(
            self.digest_of_pages(id, &at, &table.columns),
            self.digest_of_files(files, &table.columns)
        )?;
        let is_sound = on_pages == Some(in_files);
        if let Some(on_pages) = on_pages.filter(|_| !is_sound) {
            tracing::warn!(
                "an earlier release published {} rows of {} at {position} that differ from the \
                 {} on its pages, so they are not used",
                in_files.rows,
                at.catalog.name_of(id),
                on_pages.rows
            );
        }
        Ok(is_sound)
    }

    /// With the catalog as this release reads it, which an earlier one's cut does not have.
    async fn target(&self, position: Lsn) -> Result<Target> {
        let mut last = self.last.lock().await;
        if let Some(target) = last.as_ref().filter(|it| it.position == position) {
            return Ok(target.clone());
        }
        let (_, catalog) = self.feed.catalog(ReadAt::exactly(position)).await?;
        Ok(last.insert(Target { position, catalog }).clone())
    }

    /// `None` if some row cannot be read.
    async fn digest_of_pages(
        &self,
        id: TableId,
        at: &Target,
        columns: &[Column],
    ) -> Result<Option<Digest>> {
        let mut diff = self.feed.diff(Request::only([id].into(), Cursor::default(), at)).await?;
        let mut sum = Digest::default();
        while let Some(changes) = diff.next().await? {
            sum = sum + Digest::of(&changes.born, columns)?;
        }
        Ok((!diff.is_behind(id)).then_some(sum))
    }

    async fn digest_of_files(&self, files: &Table, columns: &[Column]) -> Result<Digest> {
        let mut sum = Digest::default();
        for (stripe, files) in files.files_by_stripe(|_| true) {
            let all =
                self.lake.clone().rows_of_stripe(files.into_iter().cloned().collect(), stripe);
            let mut all = std::pin::pin!(all);
            while let Some(rows) = all.try_next().await? {
                sum = sum + rows.digest(columns)?;
                tokio::task::yield_now().await;
            }
        }
        Ok(sum)
    }
}
