//! Applies the source's transactions in their order, many in each of the copy's, until something fails.
//!
//! Three stages run side by side: one gathers a batch, one reads ahead for the batch before it, and one applies the
//! batch before that. Only one session writes, since two transactions could not become visible at the same instant.

use std::cell::Cell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::mem::take;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base::Lsn;
use serde::Deserialize;
use tokio::process::Child;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::{Instant, sleep, timeout_at};

use super::Sides;
use super::additions::Additions;
use super::ahead::Readers;
use super::batch::Batch;
use super::messages::Message;
use super::progress::{AS_REPLICA, Progress};
use super::reader::{Reader, Relay};
use super::statements::BY_INDEX;
use super::tables::{self, Shape, Table};
use super::visibility::Visibility;
use crate::server::{AS_STORED, as_json, ask, literal, printing, run, send};

const BATCH_MIN: Duration = Duration::from_millis(100);
const BATCH_MAX: Duration = Duration::from_secs(1);
/// A batch lasts this many times as long as the question to the source that it takes.
const BATCH_FACTOR: u32 = 4;
const BUSY_STEP: Duration = Duration::from_millis(10);
/// No more of a batch is held in memory.
const PART_BYTES: usize = 4 << 20;
const VISIBLE_WITHIN: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(2);
const CLOCK_LEAD_MAX_S: u32 = 10;

/// See [`error_code`].
const WITH_CODES: &str = "\\set VERBOSITY verbose\n";

/// Of a batch. Only its last has an `end`.
struct Part {
    statements: String,
    lookups: Vec<String>,
    xids: Vec<u32>,
    /// The additions are made after its statements.
    then_adds: bool,
    end: Option<End>,
}

struct End {
    position: Lsn,
    changes: u64,
    /// By the source's clock.
    first_commit_s: f64,
}

/// The source, after a part was read from it.
#[derive(Deserialize)]
struct Now {
    #[serde(flatten)]
    shape: Shape,
    snapshot: Visibility,
    time_s: f64,
    #[serde(skip, default = "Instant::now")]
    asked_at: Instant,
}

pub struct Applier<'a> {
    pub sides: &'a Sides,
    /// With the `additions`, which the first batch makes.
    pub shape: &'a Shape,
    pub additions: Option<&'a Additions>,
    pub relay: &'a Relay<'a>,
    pub jobs: usize,
    pub is_in_order: bool,
    /// Is told of each commit: how far the copy has come, and how long the oldest of those transactions has waited.
    pub committed: &'a dyn Fn(Lsn, Duration),
}

impl Applier<'_> {
    pub async fn run(&self, reader: Reader) -> Result<Infallible> {
        let Sides { slot, copy, .. } = self.sides;
        let tables = match self.additions {
            Some(additions) => additions.tables.clone(),
            None => slot.source.query::<Table>(&tables::descriptions(&slot.name)).await?,
        };
        let tables = HashMap::from_iter(tables.into_iter().map(|it| (it.oid, it)));
        let settings = format!("{AS_REPLICA} {AS_STORED}");
        let readers = Readers::start(copy, &settings, self.jobs).await?;
        let session =
            send(copy.psql(&[])?, &format!("{WITH_CODES}{settings} {BY_INDEX}\n")).await?;
        let (from, length) = (self.relay.read.get(), &Cell::new(BATCH_MIN));
        let ((gathered, to_prepare), (prepared, to_apply)) = (channel(1), channel(1));
        tokio::select! {
            failure = self.gather(reader, &tables, length, gathered) => failure,
            failure = self.prepare(to_prepare, readers, length, prepared) => failure,
            failure = self.apply(to_apply, session, from) => failure,
        }
    }

    async fn gather(
        &self,
        mut reader: Reader,
        tables: &HashMap<u32, Table>,
        length: &Cell<Duration>,
        parts: Sender<Part>,
    ) -> Result<Infallible> {
        let mut batch = Batch::new(self.is_in_order, self.jobs);
        let pass_on = async |batch: &mut Batch<'_>, xids, then_adds, end: Option<End>| {
            let (statements, lookups) = batch.take(end.is_some())?;
            let part = Part { statements, lookups, xids, then_adds, end };
            parts.send(part).await.ok().context("nothing applies")
        };
        let (mut deadline, mut additions) = (Instant::now(), self.additions);
        loop {
            let (mut xids, mut changes, mut first_commit_s) = (Vec::new(), 0, None);
            // A batch ends only between two of the source's transactions.
            let (mut whole_to, mut is_within, mut is_full) = (None, false, additions.is_some());
            // The changes of new partitions that their snapshot does not show.
            let (mut later, mut xid) = (Vec::new(), 0);
            let position = loop {
                let message = match whole_to
                    .filter(|end| !is_within && additions.is_none_or(|it| *end >= it.until))
                {
                    None => reader.next().await?,
                    Some(end) if is_full => break end,
                    Some(end) => {
                        // While the next stage is busy the batch grows, and more of its changes undo each other.
                        if Instant::now() >= deadline {
                            if parts.capacity() > 0 {
                                break end;
                            }
                            deadline += BUSY_STEP;
                        }
                        match timeout_at(deadline, reader.next()).await {
                            Ok(message) => message?,
                            Err(_) => continue,
                        }
                    }
                };
                match message {
                    Message::Other => {}
                    Message::Begin { xid: its, commit_s } => {
                        first_commit_s.get_or_insert(commit_s);
                        xid = its;
                        xids.push(xid);
                        is_within = true;
                    }
                    _ if !is_within => bail!("the source sent a change outside a transaction"),
                    Message::Commit { end } => {
                        self.relay.read.set(end);
                        (whole_to, is_within) = (Some(end), false);
                    }
                    Message::Writes(writes) => {
                        changes += 1;
                        for write in writes {
                            match additions.filter(|it| it.partitions.contains(&write.table())) {
                                Some(it) if it.snapshot.shows(xid) => {}
                                Some(_) => later.push(write),
                                None => batch.add(tables, write)?,
                            }
                        }
                    }
                }
                if batch.bytes >= PART_BYTES {
                    pass_on(&mut batch, take(&mut xids), false, None).await?;
                    is_full = true;
                }
            };
            if additions.take().is_some() {
                pass_on(&mut batch, take(&mut xids), true, None).await?;
                later.into_iter().try_for_each(|write| batch.add(tables, write))?;
                changes += 1;
            }
            let end = End { position, changes, first_commit_s: first_commit_s.unwrap_or_default() };
            pass_on(&mut batch, xids, false, Some(end)).await?;
            reader = self.relay.renewed(reader).await?;
            deadline = Instant::now() + length.get();
        }
    }

    async fn prepare(
        &self,
        mut parts: Receiver<Part>,
        mut readers: Readers,
        length: &Cell<Duration>,
        prepared: Sender<(Part, Now)>,
    ) -> Result<Infallible> {
        let slot = &self.sides.slot;
        let question = as_json(&format!(
            "SELECT *, pg_current_snapshot()::text AS snapshot, extract(epoch FROM clock_timestamp()) AS time_s FROM ({}) it",
            Shape::default().query(&slot.name)
        ));
        let mut source =
            send(slot.source.psql(&[])?, &format!("PREPARE now AS {question}")).await?;
        loop {
            let mut part = parts.recv().await.context("nothing gathers")?;
            let now;
            (readers, (source, now)) = tokio::try_join!(
                readers.run(take(&mut part.lookups)),
                ask_once_visible(source, &part.xids, length)
            )?;
            ensure!(self.shape.is_still(&now.shape), "the source's definitions have changed");
            prepared.send((part, now)).await.ok().context("nothing applies")?;
        }
    }

    async fn apply(
        &self,
        mut parts: Receiver<(Part, Now)>,
        mut session: Child,
        mut applied: Lsn,
    ) -> Result<Infallible> {
        let (mut has_begun, mut layout) = (false, self.shape.layout.clone());
        let mut columns = self.additions.map(|it| &*it.columns);
        loop {
            let (part, now) = parts.recv().await.context("nothing prepares")?;
            if !has_begun {
                // So a check finds no row that was made later than `now()`. A batch of several parts ends with
                // the transaction that was being read then.
                let begin = format!(
                    "SELECT FROM (SELECT {} - extract(epoch FROM clock_timestamp())) its (lead)
                     WHERE CASE WHEN lead BETWEEN 0 AND {CLOCK_LEAD_MAX_S} THEN pg_sleep(lead) IS NULL END; BEGIN;\n",
                    now.time_s
                );
                session = send(session, &(begin + columns.take().unwrap_or_default())).await?;
            }
            session = send(session, &part.statements).await?;
            if let Some(additions) = self.additions.filter(|_| part.then_adds) {
                let settings =
                    format!("{} {AS_STORED} SET client_min_messages = error;", printing());
                session = send(additions.make(session).await?, &settings).await?;
            }
            has_begun = part.end.is_none();
            if let Some(End { position, changes, first_commit_s }) = part.end {
                let mut commit = Progress::step(applied, position, changes);
                if layout != now.shape.layout {
                    layout = now.shape.layout;
                    commit += &format!(
                        "UPDATE tidemark_import.origin SET layout = {};",
                        literal(&layout)
                    );
                }
                commit += "COMMIT;";
                session = run(session, &commit).await.context("cannot change the copy")?;
                applied = position;
                let before = Duration::try_from_secs_f64(now.time_s - first_commit_s);
                (self.committed)(applied, before.unwrap_or_default() + now.asked_at.elapsed());
            }
        }
    }
}

/// A transaction is sent before it shows in snapshots, and so before a change of a table that it has made.
/// A comparison relies on this too: what the copy has, every later snapshot of the source has.
async fn ask_once_visible(
    mut source: Child,
    xids: &[u32],
    length: &Cell<Duration>,
) -> Result<(Child, Now)> {
    let began = Instant::now();
    while began.elapsed() < VISIBLE_WITHIN {
        let (asked_at, mut answer): (_, Vec<Now>);
        asked_at = Instant::now();
        (source, answer) = ask(source, "EXECUTE now;\n").await?;
        length.set((asked_at.elapsed() * BATCH_FACTOR).clamp(BATCH_MIN, BATCH_MAX));
        let now = answer.pop().context("the source did not describe itself")?;
        if xids.iter().all(|xid| now.snapshot.shows(*xid)) {
            return Ok((source, now));
        }
        sleep(POLL_EVERY.max(began.elapsed() / BATCH_FACTOR)).await;
    }
    bail!("a commit of the source's has not ended, as when it waits for a synchronous standby")
}

/// The SQLSTATE in a complaint of the applying session, which alone prints it: `ERROR:  23505: duplicate key`.
pub fn error_code(complaint: &str) -> Option<&str> {
    let (code, _) = complaint.split_once(":  ")?.1.split_once(": ")?;
    Some(code).filter(|it| it.len() == 5 && it.is_ascii())
}
