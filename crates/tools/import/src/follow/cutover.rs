//! Ends following. Writers are let in only once the copy has been found equal to the source.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use backon::{ExponentialBuilder, Retryable};
use base::Lsn;
use tokio::process::Child;
use tokio::time::{Instant, timeout};

use super::compare::{self, Verdict};
use super::progress::{AS_REPLICA, Comparison, Origin, Progress, WHILE_READ_ONLY};
use super::schema::SIGNS_OF_CHANGE;
use super::unfollowed::{self, Digests};
use super::{Sides, checker, proofs, rights, tables};
use crate::definitions::Constants;
use crate::omissions::Omissions;
use crate::server::{close, run};
use crate::snapshot::Snapshot;
use crate::{Import, Imported, Name, heirs, indexes, sequences, twin, undumped, values};

/// The source's writers are waiting.
const FAILING_MAX: Duration = Duration::from_secs(30);
/// The last look is part of what a comparison does, so it gets as long as that took, and this.
const LOCKED_MIN: Duration = Duration::from_secs(20);
const STILL_WRITTEN: &str = "the source is still being written; stop its writers first";

/// The transactions that have written and not ended, prepared ones too.
const WRITERS: &str = "
    SELECT virtualtransaction AS name FROM pg_locks
    WHERE mode IN ('RowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
      AND relation IN (SELECT oid FROM pg_class WHERE relkind IN ('r', 'm') AND relpersistence <> 't' AND oid >= 16384)
      AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
    INTERSECT SELECT virtualtransaction FROM pg_locks WHERE locktype = 'transactionid'";

/// A copy that was found equal to its source.
struct Compared {
    origin: Origin,
    /// From before anything was compared.
    signs: Vec<u8>,
    applied: Lsn,
    unfollowed: Digests,
    /// Statements that let writers in, and take every lock of the copy that this needs.
    opening: String,
    /// No rollback undoes `setval`, so these follow all that can fail.
    sequences: String,
}

impl Import<'_> {
    /// For when the source's writers have stopped. It applies what is left, unless another command is following.
    pub(crate) async fn cut_over(&self) -> Result<Imported> {
        self.while_leading(async {
            let sides = self.sides().await?;
            let progress = sides
                .progress()
                .await?
                .context("that database follows no source; if it did, its cutover is complete")?;
            if !progress.is_cut_over {
                let (_alone, ()) =
                    tokio::try_join!(checker::hold_off(&sides.copy), proofs::upgrade(&sides.copy))?;
                if !self.compare_and_open(&sides).await? {
                    (self.tell)(
                        "The source's catalogs have changed meanwhile, so it is compared again.",
                    );
                    ensure!(self.compare_and_open(&sides).await?, STILL_WRITTEN);
                }
            }
            self.release_source(&sides).await
        })
        .await
    }

    /// Gives whether it has let writers in.
    async fn compare_and_open(&self, sides: &Sides) -> Result<bool> {
        let began = Instant::now();
        let compared = tokio::select! {
            compared = sides.giving_way(async |it| self.compare(it).await) => compared?,
            ended = self.follow_for(FAILING_MAX, None, &|_| {}) => return Err(match ended {
                Ok(()) => anyhow!("another command has cut over"),
                Err(error) => sides.naming_lock_holders(error).await,
            }),
        };
        match self.open(sides, &compared, LOCKED_MIN + began.elapsed()).await {
            Err(error) => {
                Err(sides.naming_lock_holders(error).await.context("cannot let writers in"))
            }
            opened => opened,
        }
    }

    /// Fails unless the copy equals the source, and no table of that was written meanwhile.
    async fn compare(&self, sides: &Sides) -> Result<Compared> {
        let Sides { slot, copy, database, .. } = sides;
        (self.tell)("Applying the source's last changes.");
        twin::discard_abandoned(&slot.source, self.tell).await;
        let before = sides.at_rest().await?;
        let signs = slot.source.execute(SIGNS_OF_CHANGE).await?;
        let stored = Origin::of(copy).await?;
        let origin = &stored;
        // What is quickly seen must not keep the writers waiting for the rows' comparison.
        // It takes no guard, with which a command that is suspended would hold up another.
        let check_rights = async {
            let session = run(copy.psql(&[])?, &format!("{AS_REPLICA} BEGIN;")).await?;
            run(self.change_rights(sides, origin, session).await?.0, "ROLLBACK;").await.map(drop)
        };
        let (source, ..) = tokio::try_join!(
            Snapshot::take(slot.source.clone(), self.version, None),
            sides.require_unchanged(origin),
            tables::require_followable(&slot.source),
            check_rights
        )?;
        let sequences = sequences::read(&source.server, &source.sequences).await?;
        (self.tell)("Comparing every row with the source's.");
        let (imported, seal) = match self.compare_rows(source, sides, origin, before.changes).await
        {
            Ok(outcome) => outcome,
            Err(error) => {
                ensure!(sides.at_rest().await?.changes == before.changes, STILL_WRITTEN);
                return Err(error.context(format!(
                    "{database} stays read-only, so let the writers use the source"
                )));
            }
        };
        // The slot shows no change of these, so they come last.
        let source = Snapshot::take(slot.source.clone(), self.version, None).await?;
        let mut unfollowed = unfollowed::copy_again(&source, copy, self.jobs, self.tell).await?;
        undumped::copy(&slot.source, copy, &format!("{AS_REPLICA} {WHILE_READ_ONLY}")).await?;
        unfollowed.add_sequences(&sequences);
        drop(source);
        let after = sides.at_rest().await?;
        ensure!(after.changes == before.changes, STILL_WRITTEN);
        Ok(Compared {
            opening: after.cut_over(&imported, &unfollowed, &seal)?,
            sequences: String::from_iter(sequences.into_values()),
            origin: stored,
            signs,
            applied: after.applied,
            unfollowed,
        })
    }

    /// Of all that no slot shows.
    async fn require_unwritten(
        &self,
        sides: &Sides,
        origin: &Origin,
        unfollowed: &Digests,
    ) -> Result<()> {
        let look = async |sides: &Sides| {
            let source = &sides.slot.source;
            let rows = async {
                let source = Snapshot::take(source.clone(), self.version, None).await?;
                unfollowed.require_unchanged(&source, self.jobs).await
            };
            tokio::try_join!(
                rows,
                sides.require_unchanged(origin),
                tables::require_followable(source)
            )
        };
        sides.giving_way(look).await.map(drop)
    }

    /// Also gives the seal of the copy that was compared. The source must have no more than those `changes`.
    async fn compare_rows(
        &self,
        source: Snapshot,
        sides: &Sides,
        origin: &Origin,
        changes: u64,
    ) -> Result<(Imported, String)> {
        let Sides { copy, database, .. } = sides;
        let definitions = async {
            heirs::require_same_columns(&source.heirs, copy).await?;
            Constants::of(&source.server).await?.require_in(copy).await?;
            Omissions::of(&source)
                .await?
                .require_none(copy, origin.vouched.as_deref(), self.tell)
                .await
        };
        let rows = async {
            let comparison = compare::Comparison::begin(sides, &source, changes, self.jobs).await?;
            if let Some(tables) = checker::large(comparison.unproven()) {
                (self.tell)(&format!(
                    "No earlier comparison holds for {tables}, so all of that is read."
                ));
            }
            let mut imported = Imported { database: database.clone(), tables: 0, rows: 0 };
            for (_, verdict, _) in comparison.run().await? {
                imported.tables += 1;
                match verdict {
                    Verdict::Equal(rows, _) => imported.rows += rows.unsigned_abs(),
                    Verdict::Differs(how) => anyhow::bail!(how),
                    Verdict::Unsettled => anyhow::bail!(STILL_WRITTEN),
                }
            }
            Ok((imported, comparison.seal))
        };
        let (_, outcome) = tokio::try_join!(definitions, rows)?;
        // The first copy has vouched only for the rows that there were then.
        values::require_exact(&source, self.jobs).await?;
        indexes::compare(&source, copy, self.jobs, self.tell)
            .await?
            .require_steady(copy, self.jobs)
            .await?;
        Ok(outcome)
    }

    /// Brings the roles up to date in the open transaction of that `session`.
    async fn change_rights(
        &self,
        sides: &Sides,
        origin: &Origin,
        session: Child,
    ) -> Result<(Child, Vec<String>)> {
        let rights = rights::of_source(sides, self.version).await?;
        rights.inherited.require_known(&sides.cluster, &sides.database).await?;
        rights.apply(origin.rights.as_ref(), session).await
    }

    /// Changes the roles and lets writers in, in one transaction. Gives whether it has.
    ///
    /// The last look at the source comes when that has its locks, so that nothing is waited for after it. The quickest checks end it.
    async fn open(&self, sides: &Sides, compared: &Compared, look_max: Duration) -> Result<bool> {
        let Sides { slot, copy, database, .. } = sides;
        let Compared { origin, signs, applied, unfollowed, opening, sequences } = compared;
        let begin = format!("{AS_REPLICA} BEGIN; {WHILE_READ_ONLY} {opening}");
        let session = run(copy.psql(&[])?, &begin).await?;
        let look = async {
            self.require_unwritten(sides, origin, unfollowed).await?;
            let changed = self.change_rights(sides, origin, session).await?;
            let seen = tokio::try_join!(
                slot.source.execute(SIGNS_OF_CHANGE),
                slot.shape(),
                sides.require_no_writers(),
                sides.has_changes_after(*applied)
            )?;
            anyhow::Ok((changed, seen))
        };
        let ((session, news), (signs_now, shape, (), has_changes)) =
            timeout(look_max, Box::pin(look)).await.context(
                "the last look at the source does not end; a transaction there may hold a lock",
            )??;
        ensure!(!has_changes && origin.shape.holds_in(&shape), STILL_WRITTEN);
        if signs_now != *signs {
            close(run(session, "ROLLBACK;").await?).await;
            return Ok(false);
        }
        run(session, &format!("{sequences} COMMIT;")).await?;
        news.iter().for_each(|it| (self.tell)(it));
        (self.tell)(&format!("Writers may now use {database}."));
        Ok(true)
    }

    /// The slot is the only witness of a writer that was left at the source, so it stays if there was one.
    async fn release_source(&self, sides: &Sides) -> Result<Imported> {
        let Sides { slot, copy, database, .. } = sides;
        let check = async {
            let progress = Progress::of(copy).await?.context("another command has cut over")?;
            let comparison = Comparison::of(copy)
                .await?
                .context("an earlier release let writers in before it compared")?;
            if !comparison.is_final {
                ensure!(
                    !sides.has_changes_after(progress.applied).await?,
                    "the source was written after the cutover, and the copy lacks that"
                );
                self.require_unwritten(sides, &Origin::of(copy).await?, &comparison.unfollowed)
                    .await?;
                Comparison::make_final(copy).await?;
            }
            Ok(comparison.imported)
        };
        let imported = check.await.with_context(|| {
            format!(
                "{database} takes writes, but is not shown to equal its source, \
                 which keeps the slot {} until you run \"tidemark import --abandon\"",
                slot.name
            )
        })?;
        // A command that follows may be replacing its reader's slot.
        (|| slot.remove()).retry(ExponentialBuilder::new()).await?;
        Progress::remove(copy).await?;
        Ok(imported)
    }
}

impl Sides {
    /// Waits until the copy has all that the source has committed by now. Fails if more is on its way.
    async fn at_rest(&self) -> Result<Progress> {
        let progress = self.caught_up().await?;
        self.require_no_writers().await?;
        Ok(progress)
    }

    /// One that is in the WAL, and not yet in snapshots, still has its locks.
    async fn require_no_writers(&self) -> Result<()> {
        ensure!(self.slot.source.query::<Name>(WRITERS).await?.is_empty(), STILL_WRITTEN);
        Ok(())
    }

    /// A command that follows may have the slot for a moment.
    async fn has_changes_after(&self, applied: Lsn) -> Result<bool> {
        (|| self.slot.has_changes_after(applied)).retry(ExponentialBuilder::new()).await
    }
}
