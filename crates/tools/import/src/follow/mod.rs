//! Keeps a copy up to date by logical replication, until the cutover.
//!
//! The copy has a row that says how far the source's WAL is applied. Each batch of changes moves it on in
//! the same transaction, and only from where the batch began. So no kill, and no second command, can make a
//! change count twice. The source is let forget only what that row covers.

mod additions;
mod ahead;
mod apply;
mod batch;
mod changed;
mod checker;
mod compare;
mod cutover;
mod follower;
mod messages;
mod progress;
mod proofs;
mod reader;
mod rights;
mod schema;
mod slot;
mod statements;
mod tables;
mod unfollowed;
mod visibility;

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use futures::future::LocalBoxFuture;
use tokio::time::{Instant, sleep};

use crate::draft::{Draft, Properties};
use crate::locks::{GiveWay, giving_way};
use crate::server::{Server, as_json, ask, close};
use crate::snapshot::Snapshot;
use crate::{Filled, Import, Name};
use checker::Checker;
use follower::Follower;
use progress::{Origin, Progress};
use proofs::Proof;
use schema::Schema;
use slot::{Slot, Taken};
use tables::Shape;

const VERSION_MIN: u32 = 150000;
const POLL_EVERY: Duration = Duration::from_millis(50);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Long enough for either side to restart or fail over.
const FAILING_MAX: Duration = Duration::from_secs(600);

const CUT_OVER: &str = "another command has cut over";

const NOT_FOLLOWED: &str = "
    SELECT format('The materialized view %s keeps the rows of the first copy, until the cutover.', oid::regclass) AS name
    FROM pg_class WHERE relkind = 'm'
    UNION ALL SELECT format('The table %s is an extension''s, and keeps the rows of the first copy until the cutover.', c.oid::regclass)
    FROM pg_extension JOIN pg_class c ON c.oid = ANY (extconfig) WHERE relkind = 'r'";

const OWN_OID: &str =
    "SELECT oid::text AS name FROM pg_database WHERE datname = current_database()";

const LOCK_HOLDERS: &str = "
    SELECT format('process %s of %I, %s', pid, usename, state) AS name FROM pg_stat_activity
    WHERE datname = current_database() AND xact_start < now() - interval '5s' AND usename IS NOT NULL
      AND application_name <> current_setting('application_name') AND pid IN (SELECT pid FROM pg_locks WHERE granted AND relation >= 16384)
    ORDER BY xact_start LIMIT 5";

/// What trying again does not mend.
#[derive(Debug, thiserror::Error)]
enum Stopped {
    #[error("the source's schema has changed: {0}")]
    Definitions(String),
    #[error(
        "the source's schema has changed: a table's columns, its identity, an enum's labels, or the publication"
    )]
    Shape,
    #[error("the source has no replication slot {0}, or has dropped the WAL that it needs")]
    NoSlot(String),
    #[error("the source's slot {0} is ahead of the copy, as it is after a restore")]
    SlotAhead(String),
    #[error(
        "the source has gone back to an earlier state, and lacks commits that the copy has; drop the copy and start anew"
    )]
    WentBack,
    #[error(
        "the copy refuses one of the source's changes. If the source's schema has changed and was put back, \
         or a superuser cannot mend the cause in the copy, drop the copy and start anew. {0}"
    )]
    Refused(String),
    #[error(
        "a row of {0} takes a gigabyte as text, and cannot be applied; shorten it, drop the copy and start anew"
    )]
    LongRow(String),
    #[error("the copy was dropped, and nobody has cut over")]
    Dropped,
}

#[derive(Clone)]
struct Sides {
    slot: Slot,
    cluster: Server,
    copy: Server,
    database: String,
}

impl Sides {
    async fn progress(&self) -> Result<Option<Progress>> {
        match Properties::of(&self.cluster, &self.database).await? {
            Some(_) => Progress::of(&self.copy).await,
            None => Ok(None),
        }
    }

    /// Runs `work` with these sides, but so that the source's transactions cannot deadlock with it.
    async fn giving_way<T>(&self, work: impl AsyncFnOnce(&Sides) -> Result<T>) -> Result<T> {
        let work = async |source| work(&self.through(source)).await;
        giving_way(&self.slot.source, GiveWay::WhileWaiting, work).await
    }

    fn through(&self, source: Server) -> Sides {
        Sides { slot: Slot { source, ..self.slot.clone() }, ..self.clone() }
    }

    /// Waits until the copy has all that the source has committed by now.
    async fn caught_up(&self) -> Result<Progress> {
        let mut progress = Progress::of(&self.copy).await?.context(CUT_OVER)?;
        let end = self.slot.mark().await?;
        ensure!(end >= progress.applied, Stopped::WentBack);
        let mut session = self.copy.psql(&[])?;
        while progress.applied < end && !progress.is_cut_over {
            sleep(POLL_EVERY).await;
            let mut now;
            (session, now) = ask(session, &as_json("TABLE tidemark_import.progress")).await?;
            progress = now.pop().context(CUT_OVER)?;
        }
        close(session).await;
        ensure!(!progress.is_cut_over, CUT_OVER);
        Ok(progress)
    }

    async fn naming_lock_holders(&self, error: anyhow::Error) -> anyhow::Error {
        let holders = self.copy.query::<Name>(LOCK_HOLDERS).await.unwrap_or_default();
        match Vec::from_iter(holders.into_iter().map(|it| it.name)).join("; ") {
            holders if holders.is_empty() => error,
            holders => error
                .context(format!("end the transactions that hold a lock in the copy ({holders})")),
        }
    }

    async fn require_unchanged(&self, origin: &Origin) -> Result<()> {
        origin.schema.require_unchanged(&self.slot.source).await?;
        ensure!(origin.shape.holds_in(&self.slot.shape().await?), Stopped::Shape);
        Ok(())
    }
}

impl Import<'_> {
    async fn sides(&self) -> Result<Sides> {
        let (source, version) = self.source()?.fitted(self.version).await?;
        ensure!(version >= VERSION_MIN, "only PostgreSQL 15 and later can be followed");
        let own_name = source.text("SELECT current_database() AS name").await?;
        let (cluster, database) = (self.cluster()?, self.database.map_or(own_name, str::to_owned));
        let slot = Slot::named(source, &cluster, self.mark, &database).await?;
        Ok(Sides { slot, copy: cluster.database(&database), cluster, database })
    }

    /// Makes the first copy, unless an earlier command has.
    pub(crate) async fn begin_following(&self, interrupted: LocalBoxFuture<'_, ()>) -> Result<()> {
        let sides = self.sides().await?;
        let slot = &sides.slot;
        if sides.progress().await?.is_some() {
            return proofs::upgrade(&sides.copy).await;
        }
        ensure!(!slot.is_opened().await?, Taken);
        sides.giving_way(async |it| tables::require_followable(&it.slot.source).await).await?;
        for Name { name: news } in slot.source.query(NOT_FOLLOWED).await? {
            (self.tell)(&news);
        }
        let fill = async |draft: &Draft<'_>| {
            sides.giving_way(async |it| self.fill_to_follow(it, draft).await).await
        };
        let outcome = self.make(&sides.cluster, fill, interrupted).await;
        if outcome.is_err() {
            // The next attempt removes what this cannot.
            let _ = self.remove_unused_slot().await;
        }
        outcome.map(drop)
    }

    async fn remove_unused_slot(&self) -> Result<()> {
        let sides = Import { cluster_url: &(self.leader)().await?, ..*self }.sides().await?;
        match sides.progress().await? {
            Some(_) => Ok(()),
            None => sides.slot.remove().await,
        }
    }

    async fn fill_to_follow(&self, sides: &Sides, draft: &Draft<'_>) -> Result<Filled> {
        let Sides { slot, cluster, .. } = sides;
        (self.tell)("Making a replication slot, which waits for the source's open transactions.");
        let opened = slot.open().await?;
        let snapshot = Some(&*opened.snapshot);
        let source = Snapshot::take(slot.source.clone(), self.version, snapshot).await?;
        let published = slot.source.query::<Name>(&tables::descriptions(&slot.name)).await?;
        let tables = source.tables.iter().filter(|table| !table.is_view);
        ensure!(tables.count() == published.len(), Stopped::Shape);
        // An index that the copy gets must not seem new, nor one that it lacks known.
        let (_, mut shape) =
            ask(source.session().await?, &as_json(&Shape::default().query(&slot.name))).await?;
        let shape: Shape = shape.pop().context("the source did not describe itself")?;
        ensure!(opened.shape.holds_in(&shape), Stopped::Shape);
        let shape = Shape { indexes: shape.indexes, layout: shape.layout, ..opened.shape.clone() };
        let schema = Schema::of(&slot.source, snapshot).await?;
        let rights = rights::of_source(sides, self.version).await?;
        let (_, sources_seals) =
            ask(source.session().await?, &as_json(&proofs::sources_seals())).await?;
        let (mut seals, copy) = (Vec::new(), cluster.database(&draft.name));
        let seal = async || proofs::begin(&copy).await.map(|it| seals = it);
        let filled = self.fill(source, &rights.inherited, cluster, draft, seal).await?;
        // Reading the rows back was the first comparison.
        let (sources_seals, seals) = (proofs::by_name(sources_seals), proofs::by_name(seals));
        let proof = |(name, rows): (&String, &u64)| {
            let (sources_seal, seal) = (sources_seals.get(name)?.clone(), seals.get(name)?.clone());
            let proof = Proof { rows: rows.cast_signed(), sources_seal, seal };
            Some(proofs::record(name, 0, Some(&proof)))
        };
        let proofs = String::from_iter(filled.rows.iter().filter_map(proof));
        let rights = Some(rights.baseline(&copy, self.tell).await?);
        let origin = Origin { shape, schema, rights, vouched: Some(filled.vouched.clone()) };
        // What the source has gained meanwhile is added as it is followed.
        let former = slot.source.one(&origin.shape.query(&slot.name)).await?;
        ensure!(origin.shape.holds_in(&former), Stopped::Shape);
        origin.record(opened.start, &proofs, &copy).await?;
        slot.keep(opened).await?;
        Ok(filled)
    }

    /// Ends once another command has cut over.
    pub(crate) async fn follow(&self) -> Result<()> {
        (self.tell)(
            "Following the source. The copy can be read, and is read-only until the cutover.",
        );
        let checker = Checker::new(self.version, self.jobs, self.tell);
        self.follow_for(FAILING_MAX, Some(&checker), self.tell).await
    }

    async fn follow_for(
        &self,
        failing_max: Duration,
        checker: Option<&Checker<'_>>,
        tell: &dyn Fn(&str),
    ) -> Result<()> {
        let (worked_at, mut said) = (&Cell::new(Instant::now()), String::new());
        let (seen, copys_oid) = (Cell::new(None), OnceCell::new());
        let (version, jobs, is_in_order) = (self.version, self.jobs, &Cell::new(false));
        let attempt = async || {
            let import = Import { cluster_url: &(self.leader)().await?, ..*self };
            let follow = async {
                let sides = &import.sides().await?;
                let progress = async || {
                    let progress = Progress::of(&sides.copy).await?;
                    // A cutover leaves no trace in the end, but it leaves the same database.
                    let oid = sides.copy.text(OWN_OID).await?;
                    ensure!(*copys_oid.get_or_init(|| oid.clone()) == oid, Stopped::Dropped);
                    Ok(progress.filter(|it| !it.is_cut_over))
                };
                let Some(Progress { applied, .. }) = progress().await? else { return Ok(()) };
                // Another command may be doing the work.
                if seen.replace(Some(applied)) != Some(applied) {
                    worked_at.set(Instant::now());
                }
                let applied = applied.into();
                let follower = Follower {
                    sides,
                    applied,
                    version,
                    jobs,
                    checker,
                    worked_at,
                    is_in_order,
                    tell,
                };
                let Err(error) = follower.run().boxed_local().await;
                if let Ok(None) = progress().await { Ok(()) } else { Err(error) }
            };
            import.while_leading(follow).await
        };
        while let Err(error) = attempt().await {
            if error.is::<Stopped>() || worked_at.get().elapsed() > failing_max {
                anyhow::bail!(
                    "{error:#}. The copy stays as it is. The source keeps its WAL until you follow it \
                     again, or run \"tidemark import --abandon\"."
                );
            }
            let news = format!("Trying again: {error:#}");
            if news != std::mem::replace(&mut said, news.clone()) {
                tell(&news);
            }
            sleep(RETRY_AFTER).await;
        }
        Ok(())
    }

    /// Removes what following keeps at the source. Gives the name of the copy, if that stays read-only.
    pub(crate) async fn abandon(&self) -> Result<Option<String>> {
        let sides = self.sides().await?;
        let Sides { slot, database, copy, .. } = &sides;
        let published = format!(
            "SELECT pubname AS name FROM pg_publication WHERE pubname = '{0}'
                     UNION SELECT slot_name FROM pg_replication_slots
                     WHERE starts_with(slot_name, '{0}') AND database = current_database()",
            slot.name
        );
        let kept = slot.source.query::<Name>(&published).await?;
        ensure!(
            !kept.is_empty(),
            "the source keeps nothing for this cluster's {database}; one that it was restored from has its own slots"
        );
        slot.remove().await?;
        match sides.progress().await? {
            Some(Progress { is_cut_over: true, .. }) => Progress::remove(copy).await.map(|()| None),
            _ => Ok(Some(database.clone())),
        }
    }
}
