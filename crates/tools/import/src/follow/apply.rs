//! Applies the source's transactions in their order, many in each of the copy's, until something fails.

use std::cell::Cell;
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use futures::{Stream, TryStreamExt, stream};
use indicatif::HumanBytes;
use tokio::io::BufReader;
use tokio::process::Child;
use tokio::time::{Instant, sleep, timeout_at};

use super::messages::{Message, Messages};
use super::progress::{AS_REPLICA, Origin, Progress};
use super::statements::Script;
use super::{Sides, tables};
use crate::Name;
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

pub struct Follower<'a> {
    pub sides: &'a Sides,
    pub applied: Cell<Lsn>,
    pub worked_at: &'a Cell<Instant>,
    pub tell: &'a dyn Fn(&str),
}

impl Follower<'_> {
    pub async fn run(&self) -> Result<Infallible> {
        let Sides { slot, copy, .. } = self.sides;
        let reader = slot.stream(self.applied.get()).await?;
        let origin = Origin::of(copy).await?;
        self.sides.require_unchanged(&origin).await?;
        tokio::select! {
            failure = self.apply(reader, &origin.shape) => failure,
            failure = self.report() => failure,
            failure = self.watch(&origin) => failure,
        }
    }

    async fn apply(&self, reader: Child, shape: &str) -> Result<Infallible> {
        let Sides { slot, copy, .. } = self.sides;
        let describe = as_json(&tables::descriptions(&slot.name));
        let (mut source, tables) = ask(slot.source.psql(&[])?, &describe).await?;
        let (mut script, ask_shape) = (Script::new(tables), as_json(&tables::shape(&slot.name)));
        let mut session =
            send(copy.psql(&[])?, &format!("{AS_REPLICA} {AS_STORED} {BY_INDEX}\n")).await?;
        let mut messages = pin!(messages(reader));
        let mut length = BATCH_MIN;
        loop {
            let mut next = messages.try_next().await?;
            session = send(session, "BEGIN;\n").await?;
            let (deadline, mut changes) = (Instant::now() + length, 0);
            // Only between two of the source's transactions.
            let mut whole_to = Some(self.applied.get());
            let end = loop {
                match next.context("the source has stopped sending")? {
                    Message::Other => {}
                    Message::Begin => whole_to = None,
                    Message::Commit { end } => whole_to = Some(end),
                    Message::Change(change) => {
                        script.change(&change)?;
                        changes += 1;
                    }
                    Message::Truncate(tables) => {
                        script.truncate(&tables)?;
                        changes += 1;
                    }
                }
                if script.bytes >= STATEMENT_BYTES {
                    session = send(session, &script.take()).await?;
                }
                next = match whole_to {
                    None => messages.try_next().await?,
                    Some(end) if Instant::now() >= deadline => break end,
                    Some(end) => match timeout_at(deadline, messages.try_next()).await {
                        Ok(next) => next?,
                        Err(_) => break end,
                    },
                };
            };
            let step = Progress::step(self.applied.get(), end, changes);
            session = send(session, &format!("{}{step}\n", script.take())).await?;

            let asked_at = Instant::now();
            let now: Vec<Name>;
            (source, now) = ask(source, &ask_shape).await?;
            ensure!(now.iter().any(|it| it.name == shape), "a table of the source has changed");
            length = (asked_at.elapsed() * REST_FACTOR).clamp(BATCH_MIN, BATCH_MAX);

            let commit = format!("COMMIT; {}", as_json("SELECT 'done' AS name"));
            (session, _) = ask::<Name>(session, &commit).await.context("cannot change the copy")?;
            self.applied.set(end);
            self.worked_at.set(Instant::now());
        }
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
        let mut rest = REPORT_EVERY;
        loop {
            sleep(rest).await;
            let asked_at = Instant::now();
            self.sides.require_unchanged(origin).await?;
            rest = REPORT_EVERY + asked_at.elapsed() * REST_FACTOR;
        }
    }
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
