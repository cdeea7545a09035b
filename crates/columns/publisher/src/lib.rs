//! The publisher: a process that writes each table's changes to the lake, and publishes the cuts.
//!
//! The first shard's uploader starts one with [`supervise`], and tells it when there is news. It is
//! one more reader of the feed, so whatever becomes of it, ingest and page reads go on. The README
//! beside this crate says how one table is kept from holding back the others.

mod blame;
mod child;
mod commits;
mod crew;
mod cuts;
mod hold;
mod jobs;
mod messages;
mod pace;
mod parent;
mod rounds;
mod spoiled;
mod streams;
mod ties;

use std::time::Duration;

pub use child::{THREAD, run};
pub use commits::{CommitNews, Commits};
pub use hold::{Hold, Step};
pub use messages::{Offer, Orders, Report};
pub use parent::{COMMAND, supervise};
pub use spoiled::{as_spoiled, spoiled_in};

const TICK: Duration = Duration::from_millis(50);

/// How the publisher's memory is shared out. What is left is for the tables' own work.
#[derive(Clone, Copy)]
struct Shares {
    /// Tables that read differences of their own at one time. Each has a file and some pieces in memory.
    streams: usize,
    /// For each of these: the rows that all tables share a difference for, each lane's uploads, and
    /// what is parsed of the lake's files.
    buffer_bytes: u64,
}

impl Shares {
    fn of(cluster: &node::ClusterConfig) -> Shares {
        let bytes = cluster.pageserver.publisher_bytes();
        Shares {
            streams: (bytes >> 29).clamp(2, 8) as usize,
            buffer_bytes: (bytes / 16).min(256 << 20),
        }
    }
}

/// Where it keeps the lake's files, in its pageserver's directory.
pub const CACHE: &str = "publisher/cache";
