//! Whole clusters for tests and benchmarks, driven through the real `tidemark` command.
//!
//! ```no_run
//! # async fn example() {
//! let cluster = testkit::Cluster::start().await;
//! cluster.psql("CREATE TABLE t AS SELECT 1 AS n").await;
//! cluster.failover().await;
//! assert_eq!(cluster.psql("SELECT n FROM t").await, "1");
//! # }
//! ```
//!
//! All that concerns a cluster panics on failure. A test that panics prints the end of every node's log, and
//! with `TIDEMARK_KEEP=1` leaves its directory behind. With `TIDEMARK_POOL_ALL=1` every session of
//! every cluster is pooled, where normally the first few are not.
//!
//! Neither gains speed. The first is off so that failures do not fill the disk: turn it on to debug one. The
//! second is off so that tests see the defaults: turn it on after changing the pool. See journal/51.

mod aged;
mod analytic;
mod cluster;
pub mod differential;
mod faults;
mod forgery;
pub mod manual;
pub mod oracle;
mod ports;
mod rounds;
mod sparse;
mod sql;
mod status;
pub mod still;
pub mod stock;
mod transcoder;
pub mod workload;

use std::fs::File;
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use tokio::process::Command;

pub use cluster::Cluster;
pub use faults::is_crash;
pub use ports::Ports;
pub use rounds::Job;
pub use sql::{RowsAt, connect, force_parallel_query, is_18, postgres_program, psql, try_connect};
pub use status::{NodeStatus, Status, StoreStatus};

/// How long a test waits for what must happen. It tells a hang from a busy machine, and no more.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Waits until `condition` holds.
pub async fn wait_until(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    wait_for(what, async || condition().await.then_some(())).await
}

/// Waits until `attempt` gives something.
pub async fn wait_for<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let keep_trying = async {
        loop {
            match attempt().await {
                Some(found) => return found,
                None => tokio::time::sleep(Duration::from_millis(25)).await,
            }
        }
    };
    patiently(what, keep_trying).await
}

/// Turns a hang into a failure. A wait that takes much of the patience is noted in the file `$TIDEMARK_LONG_WAITS`.
pub async fn patiently<T>(what: &str, future: impl Future<Output = T>) -> T {
    let began = Instant::now();
    let outcome = tokio::time::timeout(PATIENCE, future).await;
    if began.elapsed() > PATIENCE / 3
        && let Ok(path) = std::env::var("TIDEMARK_LONG_WAITS")
    {
        let test = std::env::var("NEXTEST_TEST_NAME").unwrap_or_default();
        let what = what.lines().next().unwrap_or_default();
        let line = format!("{}\t{test}\t{what:.100}\n", began.elapsed().as_secs());
        let file = File::options().append(true).open(path);
        file.and_then(|mut it| it.write_all(line.as_bytes())).expect("scripts/test made the file");
    }
    outcome.unwrap_or_else(|_| panic!("gave up after {PATIENCE:?} waiting for: {what}"))
}

/// The expected failure of a known issue: on a machine whose load exceeds its cores, a compaction or
/// the workload's upkeep outlasts the patience. That ends `load` early, and gives true.
pub async fn until_starved(load: impl Future<Output = ()>) -> bool {
    let load = futures::FutureExt::catch_unwind(std::panic::AssertUnwindSafe(load));
    let Err(panic) = load.await else { return false };
    let averages = std::fs::read_to_string("/proc/loadavg").expect("Linux has it");
    let average: f64 = averages.split(' ').next().and_then(|it| it.parse().ok()).expect("a number");
    let cores = std::thread::available_parallelism().expect("Linux knows them").get();
    let waits =
        ["a round of maintenance", "a round of indexes", r#"tidemark ["checkpoint", "--compact"]"#];
    let is_known =
        |text: &String| waits.iter().any(|it| text.ends_with(&format!("waiting for: {it}")));
    if average <= cores as f64 || !panic.downcast_ref().is_some_and(is_known) {
        std::panic::resume_unwind(panic);
    }
    true
}

/// Runs a program to its end, however long that takes. Gives its stdout, or on failure its stderr.
pub async fn try_run(command: &mut Command) -> Result<String, String> {
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output = output
        .unwrap_or_else(|error| panic!("cannot run {:?}: {error}", command.as_std().get_program()));
    let text = |bytes| String::from_utf8_lossy(bytes).trim_end().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

/// As [`try_run`], for a program that must succeed.
pub async fn run(command: &mut Command) -> String {
    try_run(command)
        .await
        .unwrap_or_else(|stderr| panic!("{:?} failed:\n{stderr}", command.as_std()))
}
