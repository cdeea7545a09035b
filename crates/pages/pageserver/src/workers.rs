//! The processes in which rows become columns, so that no value can take down the serving of pages.
//!
//! This process only copies what is stored: pages, tuples, TOAST chunks, and bytes of Parquet.

use std::time::Duration;

use node::worker::{Failure, Kind, Limits, Pool};
use pageclient::protocol::Refusal;

use crate::memory::Shares;
use crate::{feed, imaging};

/// No job makes more than a few gigabytes, which takes seconds.
const CPU_TIME_MAX: Duration = Duration::from_secs(120);
const QUICK_CPU_TIME_MAX: Duration = Duration::from_secs(2);
const QUICK_WORKERS: usize = 4;

/// Each has a queue of its own.
pub struct Workers {
    /// For query nodes' steps. A job that turns out not to be small leaves at once.
    pub quick: Pool,
    /// For the pieces of large differences.
    pub large: Pool,
    /// These may wait for the bucket.
    pub imaging: Pool,
}

impl Workers {
    pub fn new(shares: &Shares) -> Workers {
        let background = |workers, memory_bytes| Limits {
            workers,
            memory_bytes,
            cpu_time: CPU_TIME_MAX,
            is_background: true,
        };
        let quick = Limits {
            workers: QUICK_WORKERS,
            memory_bytes: shares.quick_workers,
            cpu_time: QUICK_CPU_TIME_MAX,
            is_background: false,
        };
        Workers {
            quick: Pool::new("quick", quick),
            large: Pool::new("large", background(shares.large_tasks, shares.large_workers)),
            imaging: Pool::new(
                "imaging",
                background(2 * shares.large_tasks + 2, shares.imaging_workers),
            ),
        }
    }
}

/// The jobs that a pageserver gives its workers.
pub fn jobs() -> impl Iterator<Item = Kind> {
    [Kind::of::<feed::Decode>()].into_iter().chain(imaging::jobs())
}

/// The inner error says why the table cannot be read. After the outer, asking again may help.
pub fn outcome<T>(
    of_job: Result<Result<T, String>, Failure>,
) -> Result<Result<T, String>, Refusal> {
    match of_job {
        Ok(outcome) => Ok(outcome),
        Err(Failure::Job(why)) => Ok(Err(format!("its rows cannot be decoded: {why}"))),
        Err(Failure::Worker(why)) => Err(Refusal::Unavailable(why)),
    }
}
