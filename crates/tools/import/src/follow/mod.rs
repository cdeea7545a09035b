//! Keeps a copy up to date by logical replication, until the cutover.
//!
//! The copy has a row that says how far the source's WAL is applied. Each batch of changes moves it on in
//! the same transaction, and only from where the batch began. So no kill, and no second command, can make a
//! change count twice. The source is let forget only what that row covers.

mod apply;
mod cutover;
mod messages;
mod progress;
mod schema;
mod slot;
mod statements;
mod tables;

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};

use crate::draft::{Draft, Properties};
use crate::server::Server;
use crate::snapshot::Snapshot;
use crate::{Filled, Import, Name};
use apply::Follower;
use progress::{Origin, Progress};
use schema::Schema;
use slot::{Slot, Taken};

const VERSION_MIN: u32 = 150000;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const LEADER_CHECK_EVERY: Duration = Duration::from_secs(10);
/// Long enough for either side to restart or fail over.
const FAILING_MAX: Duration = Duration::from_secs(600);

const NOT_FOLLOWED: &str = "
    SELECT format('The materialized view %s keeps the rows of the first copy, until you refresh it.', oid::regclass) AS name
    FROM pg_class WHERE relkind = 'm'
    UNION ALL SELECT format('The table %s is an extension''s, and keeps the rows of the first copy.', c.oid::regclass)
    FROM pg_extension JOIN pg_class c ON c.oid = ANY (extconfig) WHERE relkind = 'r'";

/// What trying again does not mend.
#[derive(Debug, thiserror::Error)]
enum Stopped {
    #[error("the source's schema has changed: {0}")]
    Definitions(String),
    #[error("the source's schema has changed: a table's columns, its identity, or the publication")]
    Shape,
    #[error("the source has no replication slot {0}, or has dropped the WAL that it needs")]
    NoSlot(String),
    #[error("the source's slot {0} is ahead of the copy, as it is after a restore")]
    SlotAhead(String),
}

struct Sides {
    slot: Slot,
    cluster: Server,
    copy: Server,
    database: String,
}

impl Sides {
    async fn progress(&self) -> Result<Option<Progress>> {
        match Properties::of(&self.cluster, &self.database, &self.database).await? {
            Some(_) => Progress::of(&self.copy).await,
            None => Ok(None),
        }
    }

    async fn require_unchanged(&self, origin: &Origin) -> Result<()> {
        origin.schema.require_unchanged(&self.slot.source).await?;
        ensure!(self.slot.shape().await? == origin.shape, Stopped::Shape);
        Ok(())
    }
}

impl Import<'_> {
    async fn sides(&self) -> Result<Sides> {
        let (source, version) = self.source()?.fitted(self.version).await?;
        ensure!(version >= VERSION_MIN, "only PostgreSQL 15 and later can be followed");
        let own_name = source.text("SELECT current_database() AS name").await?;
        let (cluster, database) = (self.cluster()?, self.database.map_or(own_name, str::to_owned));
        let slot = Slot::named(source, &cluster, &database).await?;
        Ok(Sides { slot, copy: cluster.database(&database), cluster, database })
    }

    /// Makes the first copy, unless an earlier command has.
    pub async fn begin_following(&self, interrupted: impl Future<Output = ()>) -> Result<()> {
        let sides = self.sides().await?;
        let slot = &sides.slot;
        if sides.progress().await?.is_some() {
            return Ok(());
        }
        ensure!(!slot.is_opened().await?, Taken);
        tables::require_followable(&slot.source).await?;
        for Name { name: news } in slot.source.query(NOT_FOLLOWED).await? {
            (self.tell)(&news);
        }
        let fill = async |draft: &Draft<'_>| self.fill_to_follow(&sides, draft).await;
        let outcome = self.make(&sides.cluster, fill, interrupted).await;
        if outcome.is_err() && matches!(sides.progress().await, Ok(None)) {
            // The next attempt removes what this cannot.
            let _ = slot.remove().await;
        }
        outcome.map(drop)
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
        let schema = Schema::of(&slot.source, snapshot).await?;
        let filled = self.fill(source, cluster, draft).await?;
        let origin = Origin { shape: opened.shape.clone(), schema };
        ensure!(slot.shape().await? == origin.shape, Stopped::Shape);
        origin.record(opened.start, &cluster.database(&draft.name)).await?;
        slot.keep(opened).await?;
        Ok(filled)
    }

    /// Ends once another command has cut over. `leader` gives the cluster's URL anew.
    pub async fn follow(&self, leader: impl AsyncFn() -> Result<String>) -> Result<()> {
        (self.tell)(
            "Following the source. The copy can be read, and is read-only until the cutover.",
        );
        self.follow_for(leader, FAILING_MAX, self.tell).await
    }

    async fn follow_for(
        &self,
        leader: impl AsyncFn() -> Result<String>,
        failing_max: Duration,
        tell: &dyn Fn(&str),
    ) -> Result<()> {
        let (worked_at, mut said) = (&Cell::new(Instant::now()), String::new());
        let seen = Cell::new(None);
        let attempt = async || {
            let url = leader().await?;
            let follow = async {
                let sides = &Import { cluster_url: &url, ..*self }.sides().await?;
                let progress = async || {
                    anyhow::Ok(Progress::of(&sides.copy).await?.filter(|it| !it.is_cut_over))
                };
                let Some(Progress { applied, .. }) = progress().await? else { return Ok(()) };
                // Another command may be doing the work.
                if seen.replace(Some(applied)) != Some(applied) {
                    worked_at.set(Instant::now());
                }
                let Err(error) =
                    Follower { sides, applied: applied.into(), worked_at, tell }.run().await;
                if let Ok(None) = progress().await { Ok(()) } else { Err(error) }
            };
            // A primary that is frozen closes no connection.
            let failover = async {
                loop {
                    sleep(LEADER_CHECK_EVERY).await;
                    ensure!(!leader().await.is_ok_and(|it| it != url), "the primary has changed");
                }
            };
            tokio::select! { outcome = follow => outcome, outcome = failover => outcome }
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

    /// Removes what following keeps at the source. Gives the name of the copy, which stays read-only.
    pub async fn abandon(&self) -> Result<String> {
        let Sides { slot, database, .. } = self.sides().await?;
        let published = format!(
            "SELECT pubname AS name FROM pg_publication WHERE pubname = '{0}'
                     UNION SELECT slot_name FROM pg_replication_slots
                     WHERE starts_with(slot_name, '{0}') AND database = current_database()",
            slot.name
        );
        let kept = slot.source.query::<Name>(&published).await?;
        ensure!(!kept.is_empty(), "the source keeps nothing for this cluster's {database}");
        slot.remove().await.map(|()| database)
    }
}
