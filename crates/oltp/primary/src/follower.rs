//! A waiting primary's thread that fetches the leader's hot pages, and keeps them current from the log.
//! It also makes memory ready for them in shared buffers.
//!
//! It reads no log while it fetches, so a page is always asked for at the very position of the others.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base::LogEnd;
use futures::{StreamExt, stream};
use logclient::LogReader;
use node::NodeConfig;
use pageclient::{PageClient, ReadAt};
use pgformat::PAGE_BYTES;
use pgformat::boot::BootState;
use pgformat::relation::{BlockNumber, PageId, RelFork};
use shim::{HotPages, Inheritance, ReadyMemory};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::held::HeldPages;
use crate::metrics;

/// After a small read. Reading for each group of commits would cost more than redoing them.
const READ_PAUSE: Duration = Duration::from_millis(10);
const SMALL_READ_BYTES: usize = 256 << 10;

/// About what PostgreSQL's shared memory holds besides its buffers. A small database is given less.
const OTHER_SHARED_PAGES: usize = (576 << 20) / PAGE_BYTES;

const BATCH_PAGES: usize = 512;
const HUGE_PAGES_PER_BATCH: usize = 4;
/// Hot pages are scattered, so most requests are for one, and pageservers may be milliseconds away.
const REQUESTS_IN_FLIGHT: usize = 64;
/// Pages that take longer are coming from the object store, and are asked for again with the next list.
const BATCH_TIME_MAX: Duration = Duration::from_millis(500);
/// While transactions keep the machine busy, fetching rests for so many times as long as it took.
const BUSY_REST_FACTOR: u32 = 3;
const IDLE_REST: Duration = Duration::from_millis(100);

/// After an election. A follower that is further behind is not waited for.
const CATCH_UP_TIME_MAX: Duration = Duration::from_secs(2);
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(10);
/// Unmapping gigabytes would hold up the fork that starts PostgreSQL.
const UNMAP_AFTER: Duration = Duration::from_secs(20);

/// The thread ends when this is dropped.
pub struct Follower {
    pages_max: usize,
    wanted: watch::Sender<Arc<HotPages>>,
    elected: oneshot::Sender<Boot>,
}

struct Boot {
    log_end: LogEnd,
    sizes: Vec<(RelFork, BlockNumber)>,
    heir: oneshot::Sender<Inheritance>,
}

struct Following {
    held: HeldPages,
    log: LogReader,
    is_behind: bool,
}

impl Follower {
    pub fn start(config: &NodeConfig, pages: PageClient, memory: ReadyMemory) -> Result<Follower> {
        // The memory that is made ready for shared buffers takes the other half.
        let bytes_max = postmaster::settings::shared_buffers_bytes_max()? / 2;
        let pages_max = bytes_max.min(config.cluster.postgres.cache_bytes) as usize / PAGE_BYTES;
        let ((wanted, lists), (elected, boot)) =
            (watch::channel(Arc::default()), oneshot::channel());
        let thread =
            Thread { config: config.clone(), pages, pages_max, memory, lists, following: None };
        let runtime = Handle::current();
        let run = move || runtime.block_on(thread.run(boot));
        std::thread::Builder::new().name(node::cores::FOLLOWER_THREAD.into()).spawn(run)?;
        node::cores::place_newcomers();
        Ok(Follower { pages_max, wanted, elected })
    }

    /// Gives how many of them it has room for.
    pub fn want(&self, pages: HotPages) -> usize {
        let count = listed_max(self.pages_max).min(pages.count() as usize);
        self.wanted.send_replace(pages.into());
        count
    }

    /// The pages as they are in `state`, where the log must end until this returns.
    pub async fn finish(self, state: &BootState) -> Option<Inheritance> {
        let (heir, inheritance) = oneshot::channel();
        let boot = Boot { log_end: state.log_end, sizes: state.relations.clone(), heir };
        self.elected.send(boot).ok()?;
        timeout(CATCH_UP_TIME_MAX, inheritance).await.ok()?.ok()
    }
}

/// The rest is for pages that are newer than the list.
fn listed_max(pages_max: usize) -> usize {
    pages_max - pages_max / 16
}

struct Thread {
    config: NodeConfig,
    pages: PageClient,
    pages_max: usize,
    memory: ReadyMemory,
    lists: watch::Receiver<Arc<HotPages>>,
    following: Option<Following>,
}

impl Thread {
    async fn run(mut self, boot: oneshot::Receiver<Boot>) {
        let boot = tokio::select! {
            biased;
            boot = boot => boot,
            never = self.keep_following() => match never {},
        };
        metrics::HELD_PAGES.set(0);
        let (Ok(Boot { log_end, sizes, mut heir }), Some(following)) = (boot, self.following)
        else {
            return;
        };
        let began = Instant::now();
        let held = tokio::select! {
            held = following.up_to(log_end) => held,
            () = heir.closed() => Err(anyhow::anyhow!("they are too far behind")),
        };
        match held.map(|held| held.places.bequeath(&sizes)) {
            Ok((pages, _mapping)) => {
                tracing::info!("begins with {} pages, after {:?}", pages.count(), began.elapsed());
                drop(heir.send(pages));
                std::thread::sleep(UNMAP_AFTER);
            }
            Err(error) => tracing::warn!("begins without the last leader's pages: {error:#}"),
        }
    }

    async fn keep_following(&mut self) -> Infallible {
        loop {
            let Err(error) = self.follow_afresh().await;
            self.following = None;
            metrics::HELD_PAGES.set(0);
            tracing::warn!("has let go of the leader's pages: {error:#}");
            sleep(PAUSE_AFTER_ERROR).await;
        }
    }

    async fn follow_afresh(&mut self) -> Result<Infallible> {
        self.lists.wait_for(|list| list.count() > 0).await?;
        self.lists.mark_changed();
        let position = self.pages.applied().await?;
        let following = self.following.insert(Following {
            held: HeldPages::new(self.config.cluster.id, position, self.pages_max)?,
            log: LogReader::new(&self.config, position),
            is_behind: false,
        });
        let mut missing = Vec::new().into_iter();
        loop {
            if self.lists.has_changed()? {
                let list = self.lists.borrow_and_update().clone();
                let listed = list.pages().take(listed_max(self.pages_max));
                missing = following.held.places.missing(listed).into_iter();
            }
            let room = if following.is_behind { 0 } else { following.held.places.free_count() };
            let batch = Vec::from_iter(missing.by_ref().take(BATCH_PAGES.min(room)));
            let began = Instant::now();
            timeout(BATCH_TIME_MAX, following.fetch(&self.pages, &batch)).await.ok();
            let count = following.held.places.count();
            metrics::HELD_PAGES.set(count as i64);
            let ready_pages = self.pages_max.min(count + OTHER_SHARED_PAGES.min(2 * count));
            for _ in 0..HUGE_PAGES_PER_BATCH {
                if self.memory.bytes()? < (ready_pages * PAGE_BYTES) as u64 {
                    self.memory.grow().context("cannot make memory ready")?;
                }
            }

            let rest_factor = if node::cores::are_divided() { BUSY_REST_FACTOR } else { 1 };
            let rest = if batch.is_empty() { IDLE_REST } else { began.elapsed() * rest_factor };
            let rested_at = Instant::now() + rest;
            while Instant::now() < rested_at {
                if timeout_at(rested_at, following.read()).await.unwrap_or(Ok(false))? {
                    sleep(READ_PAUSE).await;
                }
            }
        }
    }
}

impl Following {
    /// Says whether there was little to read. It may be cancelled.
    async fn read(&mut self) -> Result<bool> {
        let chunk = self.log.next().await?;
        self.held.follow(&chunk.bytes).context("the log cannot be followed")?;
        self.is_behind = chunk.commit > chunk.end();
        Ok(!self.is_behind && chunk.bytes.len() < SMALL_READ_BYTES)
    }

    /// A request may fail, since its relation may have been dropped.
    async fn fetch(&mut self, client: &PageClient, pages: &[PageId]) {
        let at = ReadAt::exactly(self.held.log_end().end);
        let runs =
            pages.chunk_by(|last, next| *next == last.relation.page(last.block.wrapping_add(1)));
        let answers = stream::iter(runs).map(async |run| {
            (run, client.pages(run[0].relation, run[0].block, run.len() as u32, at).await)
        });
        let mut answers = answers.buffer_unordered(REQUESTS_IN_FLIGHT);
        while let Some((run, answer)) = answers.next().await {
            for (page, contents) in run.iter().zip(answer.unwrap_or_default()) {
                self.held.places.add(*page, contents.first_chunk().expect("it is a whole page"));
            }
        }
    }

    async fn up_to(mut self, end: LogEnd) -> Result<HeldPages> {
        while self.held.log_end().end < end.end {
            self.read().await?;
        }
        let reached = self.held.log_end();
        ensure!(reached == end, "their log ends at {reached:?}, not {end:?}");
        Ok(self.held)
    }
}
