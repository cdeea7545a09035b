//! Follows the committed log from whichever safekeeper delivers it.
//!
//! The reader asks the safekeeper that last delivered. If that one is silent for a moment it asks
//! all the others too, and takes the first answer. Committed log is the same everywhere, so it does
//! not matter why one was silent: dead, paused, cut off from the primary, or merely idle.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use base::{Lsn, Term};
use bytes::{Bytes, BytesMut};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use node::NodeConfig;
use quorum::Seat;
use rand::seq::SliceRandom;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::protocol::{ANSWER_TIMEOUT, Call, Committed, LogCall};
use crate::share::{Share, unpack};
use crate::{Directory, Link};

const ASK_OTHERS_AFTER: Duration = Duration::from_millis(20);

/// A long answer on a slow link is no silence, and asking the others for it too would only slow the links further.
const BULK_PATIENCE: u32 = 4;
const BULK_PATIENCE_MAX: Duration = Duration::from_millis(200);

/// This often all are asked at once, or one that is always a little sooner than that would never be left.
const RACE_INTERVAL: Duration = Duration::from_secs(1);

/// At the end of a busy log, a call for every commit would cost more than the commits do.
const TIP_READ_INTERVAL: Duration = Duration::from_micros(500);

/// How long the other safekeepers have to deliver what one has trimmed.
const TRIMMED_AFTER: Duration = Duration::from_millis(200);

/// The report is repeated, because a safekeeper that restarts forgets it.
const ARCHIVE_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// After a shorter chunk a reader is level with small transactions, whose records have nothing to leave out.
const BULK_CHUNK_BYTES: usize = 64 << 10;

const READ_AHEAD_CHUNKS_MAX: usize = 2;

/// The longest record, its page headers, and the records before it in the same answer.
const CHUNK_BYTES_MAX: usize = (1 << 30) + (64 << 20);

/// Whole, committed records.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub start: Lsn,
    pub bytes: Bytes,
    /// The term that wrote the last record.
    pub term: Term,
    /// How far the log was committed when this was read.
    pub commit: Lsn,
}

impl Chunk {
    pub fn end(&self) -> Lsn {
        self.start + self.bytes.len() as u64
    }
}

#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the safekeepers' log begins at {start}; the log from {wanted} is in the object store")]
pub struct Trimmed {
    pub wanted: Lsn,
    pub start: Lsn,
}

/// It reads ahead in the background until it is dropped.
pub struct LogReader {
    chunks: mpsc::Receiver<Result<Chunk, Trimmed>>,
    reporter: ArchiveReporter,
    _task: JoinSet<()>,
}

impl LogReader {
    /// `from` is the end of a record, or the start of the log.
    pub fn new(config: &NodeConfig, from: Lsn) -> LogReader {
        LogReader::start(config, from, None)
    }

    /// Its records may lack what they do to any page that is not in the share.
    pub fn of_share(config: &NodeConfig, from: Lsn, share: Share) -> LogReader {
        LogReader::start(config, from, Some(share).filter(|it| it.shards > 1))
    }

    fn start(config: &NodeConfig, from: Lsn, share: Option<Share>) -> LogReader {
        let (sender, chunks) = mpsc::channel(READ_AHEAD_CHUNKS_MAX);
        let mut sources = Sources {
            directory: Directory::of(&config.cluster),
            seats: Vec::new(),
            idle: Vec::new(),
            asked: FuturesUnordered::new(),
            position: from,
            share,
            is_bulk: false,
            took: Duration::ZERO,
            raced_at: Instant::now(),
        };
        sources.follow_directory();
        let mut task = JoinSet::new();
        task.spawn(async move {
            loop {
                let next = sources.next().await;
                let is_at_tip = next.as_ref().is_ok_and(|chunk| chunk.end() >= chunk.commit);
                if sender.send(next).await.is_err() {
                    break;
                } else if is_at_tip {
                    sleep(TIP_READ_INTERVAL).await;
                }
            }
        });
        LogReader { chunks, reporter: ArchiveReporter::new(config), _task: task }
    }

    /// The next chunk, however long that takes. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Result<Chunk, Trimmed> {
        self.chunks.recv().await.expect("the task lives as long as the reader")
    }

    /// See [`ArchiveReporter::report`].
    pub fn report_archived(&self, position: Lsn) {
        self.reporter.report(position);
    }
}

enum Answer {
    Chunk(Chunk),
    Trimmed(Trimmed),
    Nothing,
}

struct Sources {
    directory: Directory,
    /// Those that have a link, idle or asked.
    seats: Vec<Seat>,
    /// The last of these is the one to ask first.
    idle: Vec<Link>,
    asked: FuturesUnordered<BoxFuture<'static, (Link, Answer)>>,
    position: Lsn,
    share: Option<Share>,
    is_bulk: bool,
    /// How long the last chunk took to come.
    took: Duration,
    raced_at: Instant,
}

impl Sources {
    async fn next(&mut self) -> Result<Chunk, Trimmed> {
        let patience = if self.is_bulk { self.took * BULK_PATIENCE } else { Duration::ZERO };
        let began = Instant::now();
        let mut ask_others_at = began + patience.clamp(ASK_OTHERS_AFTER, BULK_PATIENCE_MAX);
        let mut trimmed: Option<(Trimmed, Instant)> = None;
        self.ask_one();
        if self.raced_at.elapsed() > RACE_INTERVAL {
            self.raced_at = Instant::now();
            while self.ask_one() {}
        }
        loop {
            let (link, answer) = tokio::select! {
                biased;
                Some(answered) = self.asked.next() => answered,
                () = sleep_until(ask_others_at) => {
                    if let Some((error, _)) = trimmed.filter(|(_, at)| *at <= Instant::now()) {
                        return Err(error);
                    }
                    self.follow_directory();
                    while self.ask_one() {}
                    ask_others_at = Instant::now() + ASK_OTHERS_AFTER;
                    continue;
                }
            };
            match answer {
                // The answer to an earlier call may still reach past the position.
                Answer::Chunk(mut chunk) if chunk.end() > self.position => {
                    chunk.bytes =
                        chunk.bytes.slice(self.position.bytes_since(chunk.start) as usize..);
                    chunk.start = self.position;
                    self.position = chunk.end();
                    self.is_bulk = chunk.bytes.len() >= BULK_CHUNK_BYTES;
                    self.took = began.elapsed();
                    self.idle.push(link);
                    return Ok(chunk);
                }
                Answer::Trimmed(error) if error.wanted == self.position => {
                    trimmed.get_or_insert((error, Instant::now() + TRIMMED_AFTER));
                }
                Answer::Nothing => self.is_bulk = false,
                Answer::Chunk(_) | Answer::Trimmed(_) => {}
            }
            self.idle.insert(0, link);
        }
    }

    fn follow_directory(&mut self) {
        let mut links = self.directory.links();
        for gone in self.idle.extract_if(.., |old| links.iter().all(|it| it.seat() != old.seat())) {
            self.seats.retain(|seat| seat != gone.seat());
        }
        links.retain(|link| !self.seats.contains(link.seat()));
        links.shuffle(&mut rand::rng());
        self.seats.extend(links.iter().map(|link| link.seat().clone()));
        self.idle.extend(links);
    }

    fn ask_one(&mut self) -> bool {
        let Some(mut link) = self.idle.pop() else { return false };
        let (from, share) = (self.position, self.share.filter(|_| self.is_bulk));
        let asking = async move {
            let answer = read(&mut link, from, share).await.unwrap_or(Answer::Nothing);
            (link, answer)
        };
        self.asked.push(asking.boxed());
        true
    }
}

async fn read(link: &mut Link, from: Lsn, share: Option<Share>) -> Result<Answer> {
    let mut earlier_pieces = BytesMut::new();
    let call = share.map_or(LogCall::Read { from }, |share| LogCall::ReadShare { from, share });
    let mut answer = link.call(&Call::Log(call), ANSWER_TIMEOUT).await?;
    loop {
        match answer {
            Committed::Nothing => return Ok(Answer::Nothing),
            Committed::Trimmed { start } => {
                return Ok(Answer::Trimmed(Trimmed { wanted: from, start }));
            }
            Committed::Share { packed, term, commit } => {
                let bytes = unpack(&packed).map_err(|error| link.failed(error))?;
                return Ok(Answer::Chunk(Chunk { start: from, bytes, term, commit }));
            }
            Committed::Log { bytes, more: true, .. } => earlier_pieces.extend_from_slice(&bytes),
            Committed::Log { mut bytes, more: false, term, commit } => {
                if !earlier_pieces.is_empty() {
                    earlier_pieces.extend_from_slice(&bytes);
                    bytes = earlier_pieces.freeze();
                }
                return Ok(Answer::Chunk(Chunk { start: from, bytes, term, commit }));
            }
        }
        if earlier_pieces.len() > CHUNK_BYTES_MAX {
            return Err(link.failed(anyhow::anyhow!("its answer is longer than any record")));
        }
        answer = link.next_answer(ANSWER_TIMEOUT).await?;
    }
}

/// Tells the safekeepers, in the background, how much of the log is in the object store.
#[derive(Clone)]
pub struct ArchiveReporter {
    archived: watch::Sender<Lsn>,
    _task: Arc<JoinSet<()>>,
}

impl ArchiveReporter {
    pub fn new(config: &NodeConfig) -> ArchiveReporter {
        let archived = watch::Sender::default();
        let (news, mut task) = (archived.subscribe(), JoinSet::new());
        task.spawn(
            Directory::of(&config.cluster)
                .with_each(move |link| keep_reporting(link, news.clone())),
        );
        ArchiveReporter { archived, _task: Arc::new(task) }
    }

    /// Lets the safekeepers drop the log before `position`.
    pub fn report(&self, position: Lsn) {
        self.archived.send_modify(|archived| *archived = position.max(*archived));
    }
}

async fn keep_reporting(mut link: Link, mut archived: watch::Receiver<Lsn>) {
    while !matches!(timeout(ARCHIVE_REPORT_INTERVAL, archived.changed()).await, Ok(Err(_))) {
        let position = *archived.borrow_and_update();
        if position > Lsn::ZERO {
            let call = Call::Log(LogCall::Archived(position));
            link.call::<()>(&call, ARCHIVE_REPORT_INTERVAL).await.ok();
        }
    }
}
