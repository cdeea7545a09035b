//! The source's transactions in their order, from one reader after another.
//!
//! The source keeps its WAL from where a reader has started, so none reads for long. The next must first decode
//! some seconds of WAL again, and does that while the last still reads.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::Lsn;
use futures::stream::LocalBoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::BufReader;
use tokio::process::Child;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep, timeout};

use super::Stopped;
use super::messages::{Message, Messages};
use super::slot::{Slot, Started};

const READER_LIFE: Duration = Duration::from_secs(30);
/// A reader lives at least this many times as long as it took to start.
const LIFE_FACTOR: u32 = 5;
const BUFFER_BYTES: usize = 256 << 10;

pub struct Reader {
    messages: LocalBoxStream<'static, Result<Message>>,
    /// The end of the last transaction that it has given.
    position: Lsn,
    slot: String,
}

impl Reader {
    async fn start(slot: &Slot, applied: Lsn, beside: &str) -> Result<Reader> {
        let Started { program, start, slot } = slot.stream(applied, beside).await?;
        Ok(Reader { messages: messages(program), position: start, slot })
    }

    /// A message that is half read is kept when the wait for it is given up.
    pub async fn next(&mut self) -> Result<Message> {
        let message = self.messages.try_next().await?.context("the source has stopped sending")?;
        if let Message::Commit { end } = message {
            self.position = end;
        }
        Ok(message)
    }

    /// Passes over what is `read` already. A source that was put back to an earlier state has no transaction that ends there.
    async fn catch_up(&mut self, read: &Cell<Lsn>) -> Result<()> {
        while self.position < read.get() {
            self.next().await?;
        }
        ensure!(self.position == read.get(), Stopped::WentBack);
        Ok(())
    }
}

/// Lets one reader take over from another.
pub struct Relay<'a> {
    slot: &'a Slot,
    applied: &'a Cell<Lsn>,
    /// The end of the last transaction that was taken from a reader.
    pub read: Cell<Lsn>,
    current: Cell<String>,
    /// It holds an error if the source has no room for one more slot.
    successor: Cell<Option<Result<Reader>>>,
    taken_over: Notify,
    advancing: Mutex<()>,
}

impl<'a> Relay<'a> {
    pub fn new(slot: &'a Slot, applied: &'a Cell<Lsn>) -> Relay<'a> {
        Relay {
            slot,
            applied,
            read: applied.clone(),
            current: Cell::default(),
            successor: Cell::default(),
            taken_over: Notify::new(),
            advancing: Mutex::default(),
        }
    }

    pub async fn first(&self) -> Result<Reader> {
        let mut reader = Reader::start(self.slot, self.read.get(), "").await?;
        reader.catch_up(&self.read).await?;
        self.current.set(reader.slot.clone());
        Ok(reader)
    }

    /// Between two transactions: gives the reader to go on with.
    pub async fn renewed(&self, reader: Reader) -> Result<Reader> {
        let Some(successor) = self.successor.take() else { return Ok(reader) };
        let Reader { slot: last, .. } = { reader };
        let mut reader = match successor {
            Ok(successor) => successor,
            Err(_) => {
                self.slot.drop_readers_slot(&last).await?;
                Reader::start(self.slot, self.read.get(), "").await?
            }
        };
        reader.catch_up(&self.read).await?;
        self.current.set(reader.slot.clone());
        self.taken_over.notify_one();
        Ok(reader)
    }

    /// Lets the source forget what is applied.
    pub async fn advance(&self) -> Result<()> {
        let _alone = self.advancing.lock().await;
        self.slot.advance(self.applied.get()).await
    }

    pub async fn prepare_successors(&self) -> Result<Infallible> {
        let mut life = READER_LIFE;
        loop {
            sleep(life).await;
            let (began, last) = (Instant::now(), self.current.take());
            self.advance().await?;
            let start = async {
                let mut reader = Reader::start(self.slot, self.read.get(), &last).await?;
                // If the source's decoder is what holds the copy back, a second never catches up with the first.
                timeout(life, reader.catch_up(&self.read)).await.unwrap_or(Ok(()))?;
                Ok(reader)
            };
            self.successor.set(Some(start.await));
            life = READER_LIFE.max(began.elapsed() * LIFE_FACTOR);
            self.taken_over.notified().await;
            self.slot.drop_readers_slot(&last).await?;
        }
    }
}

fn messages(mut program: Child) -> LocalBoxStream<'static, Result<Message>> {
    let output = program.stdout.take().expect("it is a pipe");
    let messages = Messages(BufReader::with_capacity(BUFFER_BYTES, output));
    let next = async |(mut messages, program): (Messages<_>, Child)| match messages.next().await {
        Ok(message) => Ok(Some((message, (messages, program)))),
        Err(error) if error.is::<std::io::Error>() => {
            let ended = crate::server::finish(program).await;
            ended.context("cannot read the source's changes").map(|_| None)
        }
        Err(error) => Err(error),
    };
    stream::try_unfold((messages, program), next).boxed_local()
}
