//! Applies the source's transactions in their order, many in each of the copy's, until something fails.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use futures::{Stream, TryStreamExt, stream};
use indicatif::HumanBytes;
use serde::Deserialize;
use tokio::io::BufReader;
use tokio::process::Child;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::messages::{Message, Messages};
use super::progress::{AS_REPLICA, Origin, Progress};
use super::schema::SIGNS_OF_CHANGE;
use super::slot::Reader;
use super::statements::Script;
use super::tables::{self, Shape};
use super::{Sides, Stopped};
use crate::Name;
use crate::locks::{GiveWay, giving_way};
use crate::server::{AS_STORED, as_json, ask, finish, send};

const BATCH_MIN: Duration = Duration::from_millis(100);
const BATCH_MAX: Duration = Duration::from_secs(1);
const STATEMENT_BYTES: usize = 256 << 10;
const REPORT_EVERY: Duration = Duration::from_secs(10);
/// A look at the source's definitions is followed by a rest of this many times its length.
const REST_FACTOR: u32 = 10;
/// A table that was empty when it was planned would be scanned for each change, however it grew.
const BY_INDEX: &str =
    "SET enable_seqscan = off; SET jit = off; SET plan_cache_mode = force_generic_plan;";

/// See [`error_code`].
const WITH_CODES: &str = "\\set VERBOSITY verbose\n";
/// The classes of errors that come from a change itself: a value, a constraint, a name or right, a limit, a `RAISE`.
const REFUSALS: [&str; 5] = ["22", "23", "42", "54", "P0"];
const LOCK_NOT_AVAILABLE: &str = "55P03";
/// The source keeps its WAL from where a reader has started.
const READER_LIFE: Duration = Duration::from_secs(30);
const HORIZON: &str =
    "SELECT pg_current_wal_insert_lsn() AS position, extract(epoch FROM clock_timestamp()) AS time";
const CLOCK_LEAD_MAX_S: u32 = 10;

/// A moment of the source's. A batch has only what was committed before one, and begins after it.
/// So a check finds no row that was made later than `now()`.
#[derive(Deserialize)]
struct Horizon {
    position: Lsn,
    time: f64,
}

pub struct Follower<'a> {
    pub sides: &'a Sides,
    pub applied: Cell<Lsn>,
    pub worked_at: &'a Cell<Instant>,
    pub tell: &'a dyn Fn(&str),
}

impl Follower<'_> {
    pub async fn run(&self) -> Result<Infallible> {
        let Sides { slot, copy, .. } = self.sides;
        let origin = Origin::of(copy).await?;
        if !origin.shape.holds_in(&slot.shape().await?) {
            self.look_at_schema(&origin).await?;
            anyhow::bail!(Stopped::Shape);
        }
        let apply = async {
            loop {
                let Reader { program, start, slot: name } = slot.stream(self.applied.get()).await?;
                self.apply(program, start, &origin.shape).await?;
                slot.drop_readers_slot(&name).await?;
            }
        };
        let Err(error): Result<Infallible> = tokio::select! {
            failure = apply => failure,
            failure = self.report() => failure,
            failure = self.watch(&origin) => failure,
        };
        let complaint = error.root_cause().to_string();
        match error_code(&complaint) {
            Some(LOCK_NOT_AVAILABLE) => Err(self.sides.naming_lock_holders(error).await),
            Some(code) if REFUSALS.contains(&&code[..2]) => {
                let progress = Progress::of(copy).await?.filter(|it| !it.is_cut_over);
                let is_alone = progress.is_some_and(|it| it.applied == self.applied.get());
                ensure!(is_alone, "another command has changed the copy");
                self.look_at_schema(&origin).await?;
                Err(Stopped::Refused(complaint).into())
            }
            _ => Err(error),
        }
    }

    /// Ends well when it is time for a new reader.
    async fn apply(&self, reader: Child, start: Lsn, shape: &Shape) -> Result<()> {
        let Sides { slot, copy, .. } = self.sides;
        let began = Instant::now();
        let describe = as_json(&tables::descriptions(&slot.name));
        let (mut source, tables) = ask(slot.source.psql(&[])?, &describe).await?;
        let (mut script, ask_shape) = (Script::new(tables), as_json(&tables::shape(&slot.name)));
        let settings = format!("{WITH_CODES}{AS_REPLICA} {AS_STORED} {BY_INDEX}\n");
        let mut session = send(copy.psql(&[])?, &settings).await?;
        let mut messages = Box::pin(messages(reader));
        pass_over(&mut messages, start, self.applied.get()).await?;
        let mut next = messages.try_next().await?;
        let renew_at = Instant::now() + READER_LIFE.max(began.elapsed() * REST_FACTOR);
        let (mut length, mut deadline, mut horizon) = (BATCH_MIN, began, start);
        while Instant::now() < renew_at {
            let commit = loop {
                match next.context("the source has stopped sending")? {
                    Message::Begin { commit } => break commit,
                    Message::Other => next = messages.try_next().await?,
                    _ => anyhow::bail!("the source sent a change outside a transaction"),
                }
            };
            if commit >= horizon {
                sleep_until(deadline).await;
                let mut now: Vec<Horizon>;
                (source, now) = ask(source, &as_json(HORIZON)).await?;
                let Horizon { position, time } =
                    now.pop().context("the source gave no position")?;
                let await_clock = format!(
                    "SELECT FROM (SELECT {time} - extract(epoch FROM clock_timestamp())) its (lead)
                     WHERE CASE WHEN lead BETWEEN 0 AND {CLOCK_LEAD_MAX_S} THEN pg_sleep(lead) IS NULL END;\n"
                );
                (session, horizon) = (send(session, &await_clock).await?, position);
            }
            session = send(session, "BEGIN;\n").await?;
            deadline = Instant::now() + length;
            // It ends only between two of the source's transactions.
            let (mut whole_to, mut changes) = (None, 0);
            let end = loop {
                next = match whole_to {
                    None => messages.try_next().await?,
                    Some(_) => {
                        let in_time = timeout_at(deadline, messages.try_next()).await;
                        in_time.unwrap_or(Ok(Some(Message::Other)))?
                    }
                };
                match (next.as_ref().context("the source has stopped sending")?, whole_to) {
                    (_, Some(end)) if Instant::now() >= deadline => break end,
                    (Message::Begin { commit }, Some(end)) if *commit >= horizon => break end,
                    (Message::Other, _) => {}
                    (Message::Begin { .. }, _) => whole_to = None,
                    (Message::Commit { end }, _) => whole_to = Some(*end),
                    (Message::Change(change), _) => {
                        script.change(change)?;
                        changes += 1;
                    }
                    (Message::Truncate(tables), _) => {
                        script.truncate(tables)?;
                        changes += 1;
                    }
                }
                if script.bytes >= STATEMENT_BYTES {
                    session = send(session, &script.take()).await?;
                }
            };
            let step = Progress::step(self.applied.get(), end, changes);
            session = send(session, &format!("{}{step}\n", script.take())).await?;

            let asked_at = Instant::now();
            let now: Vec<Shape>;
            (source, now) = ask(source, &ask_shape).await?;
            ensure!(now.iter().any(|it| shape.holds_in(it)), "a table of the source has changed");
            length = (asked_at.elapsed() * REST_FACTOR).clamp(BATCH_MIN, BATCH_MAX);

            let commit = format!("COMMIT; {}", as_json("SELECT 'done' AS name"));
            (session, _) = ask::<Name>(session, &commit).await.context("cannot change the copy")?;
            self.applied.set(end);
            self.worked_at.set(Instant::now());
        }
        Ok(())
    }

    /// The marks also move the slot past the WAL of the source's other databases, when this one is idle.
    async fn report(&self) -> Result<Infallible> {
        loop {
            sleep(REPORT_EVERY).await;
            let (end, applied) = (self.sides.slot.mark().await?, self.applied.get());
            let lag = HumanBytes(end.0.saturating_sub(applied.0));
            (self.tell)(&format!("Following the source at {applied}, {lag} of its WAL behind."));
            self.sides.slot.advance(applied).await?;
        }
    }

    /// So that the cutover, with the writers stopped, is not the first to notice a new index or function.
    async fn watch(&self, origin: &Origin) -> Result<Infallible> {
        let mut cleared = None;
        loop {
            let asked_at = Instant::now();
            let signs = self.sides.slot.source.execute(SIGNS_OF_CHANGE).await.ok();
            if (signs.is_none() || signs != cleared) && self.look_at_schema(origin).await? {
                cleared = signs;
            }
            sleep(REPORT_EVERY + asked_at.elapsed() * REST_FACTOR).await;
        }
    }

    /// Fails only if it sees a change. Gives whether it could look: the source's locks may keep it from that.
    async fn look_at_schema(&self, origin: &Origin) -> Result<bool> {
        let look = async |source| origin.schema.require_unchanged(&source).await;
        match giving_way(&self.sides.slot.source, GiveWay::ToAnyWaiter, look).await {
            Err(error) if error.is::<Stopped>() => Err(error),
            outcome => Ok(outcome.is_ok()),
        }
    }
}

/// Reads up to the last transaction that the copy has. A source that was put back to an earlier state has none that ends there.
async fn pass_over(
    messages: &mut (impl Stream<Item = Result<Message>> + Unpin),
    mut position: Lsn,
    applied: Lsn,
) -> Result<()> {
    while position < applied {
        if let Message::Commit { end } =
            messages.try_next().await?.context("the source has stopped sending")?
        {
            position = end;
        }
    }
    ensure!(position == applied, Stopped::WentBack);
    Ok(())
}

/// The SQLSTATE in a complaint of the applying session, which alone prints it: `ERROR:  23505: duplicate key`.
fn error_code(complaint: &str) -> Option<&str> {
    let (code, _) = complaint.split_once(":  ")?.1.split_once(": ")?;
    Some(code).filter(|it| it.len() == 5 && it.is_ascii())
}

/// A stream keeps a message that is half read when a wait for it is given up.
fn messages(mut reader: Child) -> impl Stream<Item = Result<Message>> {
    let output = reader.stdout.take().expect("it is a pipe");
    let messages = Messages(BufReader::with_capacity(STATEMENT_BYTES, output));
    stream::try_unfold((messages, reader), async |(mut messages, reader)| {
        match messages.next().await {
            Ok(message) => Ok(Some((message, (messages, reader)))),
            Err(error) if error.is::<std::io::Error>() => {
                finish(reader).await.context("cannot read the source's changes").map(|_| None)
            }
            Err(error) => Err(error),
        }
    })
}
