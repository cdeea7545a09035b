//! Ends following. Writers are let in as soon as the copy is whole, and every row is then compared as of that moment.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use backon::{ExponentialBuilder, Retryable};

use super::progress::{Origin, Progress};
use super::{Sides, tables};
use crate::server::{as_json, ask};
use crate::snapshot::{self, Snapshot};
use crate::{Import, Imported, Name, indexes, roles, rows, sequences, values};

const POLL_EVERY: Duration = Duration::from_millis(50);
/// The source's writers are waiting.
const FAILING_MAX: Duration = Duration::from_secs(30);
const STILL_WRITTEN: &str = "the source is still being written; stop its writers first";

/// The transactions that have written and not ended, prepared ones too.
const WRITERS: &str = "
    SELECT virtualtransaction AS name FROM pg_locks
    WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IN (SELECT prrelid FROM pg_publication_rel)
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    INTERSECT SELECT virtualtransaction FROM pg_locks WHERE locktype = 'transactionid'";

impl Import<'_> {
    /// For when the source's writers have stopped. It applies what is left, unless another command is following.
    ///
    /// Gives nothing if it only cleared up after an earlier cutover.
    pub async fn cut_over(
        &self,
        leader: impl AsyncFn() -> Result<String>,
    ) -> Result<Option<Imported>> {
        let sides = self.sides().await?;
        let progress = sides.progress().await?.context("that database follows no source")?;
        let imported = match progress.is_cut_over {
            true => None,
            false => {
                let (source, progress) = tokio::select! {
                    drained = self.drain(&sides) => drained?,
                    ended = self.follow_for(leader, FAILING_MAX, &|_| {}) => {
                        ended?;
                        anyhow::bail!("another command has cut over")
                    }
                };
                Some(self.open_and_compare(&sides, source, progress).await?)
            }
        };
        sides.slot.remove().await?;
        Progress::remove(&sides.copy).await?;
        Ok(imported)
    }

    /// Gives the source at a moment when the copy had all of it.
    async fn drain(&self, sides: &Sides) -> Result<(Snapshot, Progress)> {
        let Sides { slot, cluster, copy, .. } = sides;
        (self.tell)("Applying the source's last changes.");
        let before = sides.caught_up().await?;
        // One that is in the WAL, and not yet in snapshots, still has its locks.
        ensure!(slot.source.query::<Name>(WRITERS).await?.is_empty(), STILL_WRITTEN);
        let origin = Origin::of(copy).await?;
        let (source, (), ()) = tokio::try_join!(
            Snapshot::take(slot.source.clone(), self.version, None),
            sides.require_unchanged(&origin),
            tables::require_followable(&slot.source)
        )?;
        let set_sequences = async {
            copy.execute(&sequences::read(&source.server, &source.sequences).await?).await
        };
        tokio::try_join!(set_sequences, roles::copy(&source.server, cluster, &|_| {}))?;
        let after = sides.caught_up().await?;
        ensure!(after.changes == before.changes, STILL_WRITTEN);
        Ok((source, after))
    }

    async fn open_and_compare(
        &self,
        sides: &Sides,
        source: Snapshot,
        progress: Progress,
    ) -> Result<Imported> {
        let Sides { slot, copy, database, .. } = sides;
        let export = as_json("SELECT pg_export_snapshot() AS name");
        let (_holder, exported) =
            ask::<Name>(copy.psql(&[])?, &format!("{}; {export}", snapshot::BEGIN)).await?;
        let exported = &exported.first().context("the copy gave no snapshot")?.name;
        progress.cut_over(copy).await.context("cannot let writers in; try again")?;
        (self.tell)(&format!(
            "Writers may now use {database}. Comparing every row with the source's, as of this moment."
        ));

        let followed = Vec::from_iter(source.tables.iter().filter(|it| !it.is_view).cloned());
        let tables = followed.len();
        let compare = async {
            let read = rows::read(&source, followed, self.jobs).await?;
            let rows = read.check(copy, Some(exported), self.jobs).await?;
            // The first copy has vouched only for the rows that there were then.
            values::require_exact(&source, self.jobs).await?;
            indexes::compare(&source, copy, self.jobs, self.tell).await?;
            // A command that follows may have the slot for a moment yet.
            let is_written = || slot.has_changes_after(progress.applied);
            ensure!(
                !is_written.retry(ExponentialBuilder::new()).await?,
                "the source was written after the cutover, and the copy lacks that"
            );
            Ok(rows)
        };
        let rows = compare.await.with_context(|| {
            format!(
                "{database} takes writes, but is not shown to equal its source; \
                 the source keeps the slot {} until you run this command again",
                slot.name
            )
        })?;
        Ok(Imported { database: database.clone(), tables, rows })
    }
}

impl Sides {
    /// Waits until the copy has all that the source has committed by now.
    async fn caught_up(&self) -> Result<Progress> {
        let end = self.slot.mark().await?;
        loop {
            let progress =
                Progress::of(&self.copy).await?.context("another command has cut over")?;
            if progress.applied >= end {
                return Ok(progress);
            }
            tokio::time::sleep(POLL_EVERY).await;
        }
    }
}
