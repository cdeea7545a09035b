//! How a pageserver's one limit on memory is shared out.
//!
//! | Of 32 parts | |
//! |---|---|
//! | 8 | the publisher |
//! | 11 | [workers](crate::workers), which the kernel holds to their shares |
//! | 13 | this process |
//!
//! What ingest and page reads need has fixed bounds, which together fit in this process's part. Work
//! that can wait has the rest, and starts only while the kernel's own count leaves room for it.

use std::time::Duration;

use node::ClusterConfig;
use pageclient::protocol::Refusal;
use pageclient::{PAGE_BYTES, STRIPE_BLOCKS};
use tokio::time::{Instant, sleep};

use crate::metrics::METRICS;

/// Work that waits may itself hold what it waits for, so it gives up, and is asked for again.
const ROOM_WAIT_MAX: Duration = Duration::from_secs(2);
const ROOM_POLL: Duration = Duration::from_millis(10);

/// Each share grows with the limit, as far as more would be of use.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    pub quick_workers: u64,
    pub large_workers: u64,
    pub imaging_workers: u64,
    /// Of each of the four memory tables.
    pub memory_table: u64,
    /// Layers on their way from the bucket, and again those on their way there.
    pub transfers: u32,
    /// Change layers are merged up to this, and a layer is held whole while it is transferred.
    pub layer: u64,
    /// Of each of the few runs of log that are being archived.
    pub archived_run: u64,
    /// Of each cache: layers' indexes, recent pages, shared steps, and what is parsed of the lake's files.
    pub cache: u64,
    /// Of layers' [outlines](crate::layer::Outline). They cover about 1,300 times as much of pages.
    pub outlines: u64,
    /// The pages of the stripes that are being imaged.
    pub imaged_pages: u32,
    /// An image's data file ends once it has this much.
    pub image_file: usize,
    /// What one row may store. It may decode to twice that.
    pub row: usize,
    /// How many tasks may each handle a large row, or rebuild a part of an image, at once.
    pub large_tasks: usize,
    own: u64,
}

impl Shares {
    pub fn of(cluster: &ClusterConfig) -> Shares {
        let config = &cluster.pageserver;
        let part = |parts: u64| config.memory_bytes / 32 * parts;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Shares {
            quick_workers: part(1),
            large_workers: part(4),
            imaging_workers: part(6),
            memory_table: config.memory_table_bytes.min(part(1) / 2),
            transfers: part(2).min(1536 << 20) as u32,
            layer: part(1).min(128 << 20),
            archived_run: (part(1) / 4).min(128 << 20),
            cache: (part(1) / 2).min(256 << 20),
            outlines: part(1),
            imaged_pages: part(1).min(1 << 30) as u32,
            image_file: (part(1) / 2).min(128 << 20) as usize,
            row: part(1).min(1 << 30) as usize,
            large_tasks: cores.div_ceil(4).min((config.memory_bytes >> 30).max(1) as usize),
            own: part(13),
        }
    }

    /// How many full stripes may be imaged side by side.
    pub fn stripes_at_once(&self) -> usize {
        (self.imaged_pages as usize / (STRIPE_BLOCKS as usize * PAGE_BYTES)).max(1)
    }

    /// Holds this process to its part.
    pub fn enforce(&self) -> anyhow::Result<()> {
        node::memory::limit(self.own)
    }
}

/// For work that can wait, and is about to take this much.
pub async fn until_room(bytes: usize) -> Result<(), Refusal> {
    let deadline = Instant::now() + ROOM_WAIT_MAX;
    while node::memory::free_bytes(bytes) < bytes {
        if Instant::now() > deadline {
            METRICS.memory_refusals.inc();
            let problem = "it is short of memory; if that lasts, raise --pageserver-memory";
            return Err(Refusal::Unavailable(problem.into()));
        }
        sleep(ROOM_POLL).await;
    }
    Ok(())
}
