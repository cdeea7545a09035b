//! What following keeps at the source: a publication and a replication slot of one name, and a reader's slot.
//!
//! `pg_recvlogical` would confirm whatever it has printed, applied or not. The source would forget that, and might
//! take it for a synchronous standby's word. So it confirms nothing, and reads a copy of the slot, which is soon
//! dropped for a newer one. The slot itself moves only as far as the copy has committed.

use anyhow::{Context, Result, ensure};
use base::{Lsn, Mark};
use serde::Deserialize;
use tokio::process::Child;

use super::Stopped;
use super::tables::{self, Shape};
use crate::Name;
use crate::server::{Server, first_line, literal};
use crate::snapshot::PASS_EVENT_TRIGGERS;

const EVENT_TRIGGERS: &str = "SELECT concat(string_agg(evtname, ', ')) AS name FROM pg_event_trigger WHERE evtenabled <> 'D'";

/// With a timeout the source asks for answers, each of which confirms, and cuts off a reader that waits for the copy.
/// TCP notices a machine that is gone.
const NEVER_ASKED: &str = "-c wal_sender_timeout=0 -c tcp_keepalives_idle=30 -c tcp_keepalives_interval=10 -c tcp_keepalives_count=3";

#[derive(Clone)]
pub struct Slot {
    pub source: Server,
    pub name: String,
}

/// A slot that ends with this process, so that a copy which fails holds back none of the source's WAL.
pub struct Opened {
    pub start: Lsn,
    pub snapshot: String,
    /// From before the snapshot, so that no change of a table can fall between the two.
    pub shape: Shape,
    _session: Child,
}

/// A program that prints the transactions which commit after `start`.
pub struct Started {
    pub program: Child,
    pub start: Lsn,
    pub slot: String,
}

#[derive(Debug, thiserror::Error)]
#[error("another command is following the source")]
pub struct Taken;

#[derive(Deserialize)]
struct Position {
    position: Lsn,
}

impl Slot {
    /// Each cluster's `database` has a name of its own, which a later attempt finds again.
    /// A move that an earlier release began keeps its name, which lacks the mark.
    pub async fn named(
        source: Server,
        cluster: &Server,
        Mark(mark): Mark,
        database: &str,
    ) -> Result<Slot> {
        let unmarked = format!(
            "SELECT 'tidemark_' || md5(system_identifier::text || {}) AS name FROM pg_control_system()",
            literal(database)
        );
        let name = format!(
            "SELECT coalesce(min(pubname), 'tidemark_' || md5('{0} {mark}')) AS name FROM pg_publication WHERE pubname = '{0}'",
            cluster.text(&unmarked).await?
        );
        Ok(Slot { name: source.text(&name).await?, source })
    }

    pub async fn open(&self) -> Result<Opened> {
        let Slot { source, name } = self;
        self.remove().await?;
        let tables = source.text(&tables::to_publish()).await?;
        // The cutover must be able to drop it.
        self.define(&format!("CREATE PUBLICATION {name} {tables}; SAVEPOINT made; DROP PUBLICATION {name}; ROLLBACK TO made")).await?;
        let shape = self.shape().await?;
        let session = source.with_parameter("replication", "database").psql(&[])?;
        let create = format!(
            "CREATE_REPLICATION_SLOT new_{name} TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT;\n"
        );
        let (_session, line) =
            first_line(session, &create).await.context("cannot make a replication slot")?;
        let [_, start, snapshot, _] = Vec::from_iter(line.split('|'))[..] else {
            anyhow::bail!("the source describes its new slot as {line}");
        };
        Ok(Opened { start: start.parse()?, snapshot: snapshot.to_owned(), shape, _session })
    }

    /// Whether another command is making the first copy.
    pub async fn is_opened(&self) -> Result<bool> {
        Ok(self.position(&format!("slot_name = 'new_{}'", self.name)).await?.is_some())
    }

    pub async fn keep(&self, _opened: Opened) -> Result<()> {
        let keep =
            format!("SELECT pg_copy_logical_replication_slot('new_{0}', '{0}', false)", self.name);
        self.source.execute(&keep).await.map(drop)
    }

    pub async fn shape(&self) -> Result<Shape> {
        self.source.one(&Shape::default().query(&self.name)).await
    }

    pub async fn publish(&self, table: &str) -> Result<()> {
        self.define(&format!(
            "SET lock_timeout = '10s'; ALTER PUBLICATION {} ADD TABLE ONLY {table}",
            self.name
        ))
        .await
    }

    /// Commits a transaction that changes nothing, and is sent all the same. Gives a position within it.
    /// Whoever has applied that far has all that was committed before, even with `synchronous_commit` off.
    pub async fn mark(&self) -> Result<Lsn> {
        let mark = "SELECT pg_logical_emit_message(true, 'tidemark', ''::text) AS position,
                           set_config('synchronous_commit', 'local', true)";
        Ok(self.source.one::<Position>(mark).await?.position)
    }

    /// It starts no later than `applied`. There must be no other reader, but on the slot that it is to run `beside`.
    pub async fn stream(&self, applied: Lsn, beside: &str) -> Result<Started> {
        let Slot { source, name } = self;
        // The reader of a command that was killed ends when it next has something to print.
        ensure!(self.mark().await? >= applied, Stopped::WentBack);
        let readers = format!("starts_with(slot_name, '{name}_') AND slot_name <> '{beside}'");
        ensure!(self.position(&format!("{readers} AND active")).await?.is_none(), Taken);
        let kept = self.position(&format!("slot_name = '{name}' AND wal_status <> 'lost'")).await?;
        kept.ok_or_else(|| Stopped::NoSlot(name.clone()))?;
        self.drop_slots(&format!("{readers} AND NOT active")).await?;
        let copy = format!(
            "SELECT slot_name AS name FROM pg_copy_logical_replication_slot('{name}', '{name}_' || left(md5(random()::text), 16))"
        );
        let reader = source.text(&copy).await?;
        let start = self.position(&format!("slot_name = '{reader}'")).await?.ok_or(Taken)?;
        ensure!(start <= applied, Stopped::SlotAhead(name.clone()));

        let mut stream =
            source.with_plain_values().with_options(NEVER_ASKED).command("pg_recvlogical");
        stream.env("PGCLIENTENCODING", source.text("SELECT getdatabaseencoding() AS name").await?);
        stream.args(["--start", "--no-loop", "--status-interval=0", "--file=-", "--slot", &reader]);
        stream.args(["--option=proto_version=1", "--option=messages=true"]);
        stream.arg(format!("--option=publication_names={name}"));
        Ok(Started {
            program: stream.spawn().context("cannot run pg_recvlogical")?,
            start,
            slot: reader,
        })
    }

    pub async fn drop_readers_slot(&self, name: &str) -> Result<()> {
        self.drop_slots(&format!("slot_name = '{name}'")).await
    }

    /// Lets the source forget what is `applied`.
    pub async fn advance(&self, applied: Lsn) -> Result<()> {
        let advance = format!(
            "SELECT pg_replication_slot_advance(slot_name, '{applied}') FROM {}",
            slots(&format!("slot_name = '{}' AND confirmed_flush_lsn < '{applied}'", self.name))
        );
        self.source.execute(&advance).await.map(drop)
    }

    pub async fn has_changes_after(&self, applied: Lsn) -> Result<bool> {
        self.mark().await?;
        self.advance(applied).await?;
        let peek = format!(
            "SELECT lsn AS name FROM pg_logical_slot_peek_binary_changes(
                 '{0}', NULL, 1, 'proto_version', '1', 'publication_names', '{0}') LIMIT 1",
            self.name
        );
        Ok(!self.source.query::<Name>(&peek).await?.is_empty())
    }

    /// The slot goes first, so that no new reader can follow.
    pub async fn remove(&self) -> Result<()> {
        let name = &self.name;
        self.drop_slots(&format!("slot_name = '{name}'")).await?;
        self.drop_slots(&format!("starts_with(slot_name, '{name}_')")).await?;
        self.define(&format!("DROP PUBLICATION IF EXISTS {name}")).await
    }

    /// A superuser passes the source's event triggers. For another role they run under its usual path.
    async fn define(&self, script: &str) -> Result<()> {
        let Err(error) = self
            .source
            .execute(&format!("BEGIN; {PASS_EVENT_TRIGGERS}; RESET search_path; {script}; COMMIT"))
            .await
        else {
            return Ok(());
        };
        let triggers = self.source.text(EVENT_TRIGGERS).await.unwrap_or_default();
        Err(match &*triggers {
            "" => error,
            _ => error.context(format!("cannot make or drop a publication, which the source's event triggers must allow ({triggers})")),
        })
    }

    async fn position(&self, which: &str) -> Result<Option<Lsn>> {
        let query = format!(
            "SELECT coalesce(confirmed_flush_lsn, '0/0') AS position FROM {}",
            slots(which)
        );
        Ok(self.source.query::<Position>(&query).await?.pop().map(|it| it.position))
    }

    async fn drop_slots(&self, which: &str) -> Result<()> {
        let script = format!(
            "SELECT pg_terminate_backend(active_pid, 10000) FROM {0};
             SELECT pg_drop_replication_slot(slot_name) FROM {0}",
            slots(which)
        );
        self.source.execute(&script).await.map(drop)
    }
}

fn slots(which: &str) -> String {
    format!("pg_replication_slots WHERE database = current_database() AND {which}")
}
