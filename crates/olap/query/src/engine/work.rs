//! A statement's work, on whichever threads: charged to its session, and stopped once nobody waits for it.

use std::any::Any;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use datafusion::common::runtime::JoinSetTracer;
use futures::FutureExt;
use futures::future::BoxFuture;
use quota::{Holder, Stop, Work};
use tokio::time::{Instant, sleep, timeout};
use types::{Error, Result, SqlState};

use super::trial::Trial;

const UNWINDING_TIME_MAX: Duration = Duration::from_secs(1);
const UNWINDING_POLL: Duration = Duration::from_millis(2);
const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// Stops the work when it is dropped, as it is by a timeout, a cancel or a client that leaves.
pub struct Awaited(pub Work);

impl Awaited {
    /// Fails if the work has run out of memory, but only once it has given that back, so that the
    /// client's next statement does not fail for the same bytes.
    pub async fn check(&self) -> Result<()> {
        let Some(error) = out_of_memory(&self.0) else {
            // While it is awaited, only a panic in one of its tasks stops it otherwise.
            return self.0.stopped().map_or(Ok(()), |_| Err(fault()));
        };
        let deadline = Instant::now() + UNWINDING_TIME_MAX;
        while self.0.is_shared() && Instant::now() < deadline {
            sleep(UNWINDING_POLL).await;
        }
        Err(error)
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.stop(Stop::Abandoned);
    }
}

/// For what can take long and never yields. On a session's thread it would hold up other sessions,
/// and could not be timed out.
pub async fn apart<T: Send + 'static>(
    holder: &Arc<Holder>,
    part: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let awaited = Awaited(Work::new(holder.clone()));
    let work = awaited.0.clone();
    let outcome = tokio::task::spawn_blocking(move || {
        let outcome = std::panic::catch_unwind(AssertUnwindSafe(|| work.run(part)));
        sql::release_thread();
        outcome.ok()
    });
    let outcome = outcome.await.ok().flatten().unwrap_or_else(|| Err(fault()));
    outcome.map_err(|error| out_of_memory(&awaited.0).unwrap_or(error))
}

/// For what a session does on its own thread. It is an error if it unwinds.
pub async fn in_place<T>(work: Work, part: impl Future<Output = T>) -> Result<T> {
    let outcome = AssertUnwindSafe(work.clone().drive(part)).catch_unwind().await;
    outcome.map_err(|_| match work.stopped() {
        Some(Stop::Abandoned) => canceled("user request"),
        Some(Stop::TimedOut) => canceled("statement timeout"),
        _ => out_of_memory(&work).unwrap_or_else(fault),
    })
}

/// For a query's first task, which unwinds once the work is stopped though nothing wakes it. A task
/// that unwinds leaves those asleep that wait for what it was computing, such as a join's held side.
pub async fn watched<T>(work: Work, part: impl Future<Output = T>) -> T {
    let mut part = pin!(work.drive(part));
    loop {
        if let Ok(outcome) = timeout(WATCH_INTERVAL, &mut part).await {
            return outcome;
        }
    }
}

/// The same can follow from a panic, so that stops the rest of the work too.
async fn all_or_none<T>(work: Work, task: impl Future<Output = T>) -> T {
    let outcome = AssertUnwindSafe(work.clone().drive(task)).catch_unwind().await;
    outcome.unwrap_or_else(|reason| {
        work.stop(Stop::Abandoned);
        resume_unwind(reason)
    })
}

pub fn canceled(cause: &str) -> Error {
    SqlState::QUERY_CANCELED.error(format!("canceling statement due to {cause}"))
}

/// If that is why the work was stopped. Whatever else it then failed with only followed from this.
fn out_of_memory(work: &Work) -> Option<Error> {
    let (held_bytes, asked_bytes, free_bytes) = match work.stopped()? {
Stop::OutOfMemory { held_bytes, asked_bytes, free_bytes } => (held_bytes, asked_bytes, free_bytes),
Stop::Evicted => return Some(SqlState::OUT_OF_MEMORY.error("out of memory: this session held the most of the node's --query-memory when that ran out")),
Stop::Abandoned | Stop::TimedOut => return None,
};
    let [held, asked, free] = [held_bytes, asked_bytes, free_bytes].map(|it| ByteSize(it as u64));
    Some(SqlState::OUT_OF_MEMORY.error(format!(
        "out of memory: this session holds {held} and asked for {asked} more, which passes its share \
         when {free} of the node's --query-memory is free"
    )))
}

pub fn fault() -> Error {
    Error::internal("the statement ran into a fault of this node")
}

/// Makes each task that DataFusion starts a part of the work that started it.
pub struct Inheritance;

type Erased = Box<dyn Any + Send>;

impl JoinSetTracer for Inheritance {
    fn trace_future(&self, task: BoxFuture<'static, Erased>) -> BoxFuture<'static, Erased> {
        let task = match Work::current() {
            Some(work) => all_or_none(work, task).boxed(),
            None => task,
        };
        match Trial::current() {
            Some(trial) => trial.follow(task).boxed(),
            None => task,
        }
    }

    fn trace_block(
        &self,
        task: Box<dyn FnOnce() -> Erased + Send>,
    ) -> Box<dyn FnOnce() -> Erased + Send> {
        match Work::current() {
            Some(work) => Box::new(move || work.run(task)),
            None => task,
        }
    }
}
