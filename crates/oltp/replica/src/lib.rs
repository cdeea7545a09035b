//! The supervisor of a read replica: a stock hot standby with no copy of the data. README.md has the argument.
//!
//! It runs one PostgreSQL after another. Each boots from nothing at the end of the committed log.

mod boot;
mod feedback;
mod following;
mod metrics;

use std::time::Duration;

use anyhow::Result;
use base::Lsn;
use logclient::{Archive, CommitRounds};
use node::postgres::Postgres;
use node::{NodeConfig, State, Status};
use pageclient::Holder;
use postmaster::Directory;
use tokio::runtime::{Builder, Handle};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

const PAUSE_AFTER_FAILED_BOOT: Duration = Duration::from_millis(500);

/// What outlasts a PostgreSQL.
struct Replica {
    config: NodeConfig,
    archive: Archive,
    holder: Holder,
    rounds: CommitRounds,
    /// All that a read waits for runs there, so that it never queues behind page reads.
    log_thread: Handle,
    status: watch::Sender<Status>,
    stop: CancellationToken,
}

pub async fn run(
    config: NodeConfig,
    archive: Archive,
    interruption: impl Future<Output = ()>,
) -> Result<()> {
    let cluster = &config.cluster;
    postmaster::settings::check(&cluster.postgres.settings)?;
    shim::check_imports(&Postgres::of(cluster.id)?)?;
    Directory::discard_leftovers(&config.dir);
    metrics::register();

    let (status, current) = watch::channel(starting(None));
    let witness = current.clone();
    let seen = move || witness.borrow().consumed.unwrap_or(Lsn::ZERO);
    let routes = node::testimony::routes(cluster.epoch, seen);
    node::admin::serve_with(&config, move || current.borrow().clone(), routes).await?;

    // Opened here, so that its work stays off the log's thread.
    let _safekeepers = logclient::Directory::of(cluster);
    let log_thread = log_thread()?;
    let (rounds, holder) = (CommitRounds::start(cluster), Holder::start(cluster));
    let stop = CancellationToken::new();
    let replica = Replica { config, archive, holder, rounds, log_thread, status, stop };
    let stopping = async {
        interruption.await;
        replica.stop.cancel();
        // One that serves has a lease to return first.
        replica.status.subscribe().wait_for(|it| it.state != State::Up).await.ok();
    };
    tokio::select! {
        () = replica.keep_running() => Ok(()),
        () = stopping => Ok(()),
    }
}

impl Replica {
    async fn keep_running(&self) {
        let mut is_wary = false;
        loop {
            let problem = match self.boot(is_wary).await {
                Ok(incarnation) => {
                    is_wary = false;
                    format!("its PostgreSQL starts again: {:#}", self.follow(incarnation).await)
                }
                Err(error) => {
                    is_wary = !is_wary && error.is::<postmaster::StartError>();
                    tokio::time::sleep(PAUSE_AFTER_FAILED_BOOT).await;
                    format!("could not boot: {error:#}")
                }
            };
            if self.stop.is_cancelled() {
                return;
            }
            tracing::warn!("{problem}");
            self.status.send_replace(starting(Some(problem)));
        }
    }
}

/// The leader takes this for proof that no lease on rights is in use.
fn starting(problem: Option<String>) -> Status {
    Status { state: State::CatchingUp, problem, ..Status::default() }
}

fn log_thread() -> Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name("log".into()).spawn(run)?;
    Ok(handle)
}
