//! The supervisor of a stateless PostgreSQL.
//!
//! A primary waits until it wins a term, then runs one *incarnation*: a PostgreSQL that is booted
//! from nothing at the log's end and thrown away when the term is over. Then it waits again.

mod drain;
mod fitness;
mod follower;
mod fork;
mod held;
mod herald;
mod hindrances;
mod holders;
mod incarnation;
mod leases;
mod metrics;
mod offload;
mod pace;
mod pump;
mod replicas;
mod room;
mod slowness;
mod sockets;
mod stored;
mod stream;
mod succession;
mod throttle;
mod unlogged;
mod upgrade;
mod warmth;

use anyhow::Result;
use logclient::{Directory, signpost};
use node::{ClusterConfig, NodeConfig, State, Status};
use tokio::runtime::{Builder, Handle};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use incarnation::Supervisor;
pub use succession::ask_for_handover;
pub use unlogged::{
    UNLOGGED_BAR_PATH, UNLOGGED_CONSENT_PATH, UNLOGGED_ROWS_PATH, consent_to_discard,
    has_unlogged_rows,
};
pub use warmth::until_warm;

/// For `check_bucket`, see [`signpost::write`].
pub async fn run<F: Future<Output = Result<()>> + Send + 'static>(
    config: NodeConfig,
    check_bucket: fn(ClusterConfig) -> F,
    archive: logclient::Archive,
) -> Result<()> {
    // Opened here, so that its work stays off the commit thread.
    let safekeepers = Directory::of(&config.cluster);
    tokio::spawn(signpost::keep_up_to_date(config.cluster.clone(), safekeepers, check_bucket));
    let (status, current) = watch::channel(Status { state: State::Waiting, ..Status::default() });
    let mut supervisor = Supervisor::new(config.clone(), commit_thread()?, status, archive)?;
    // So that the alerts' metrics are there without the stream.
    stream::export_slots(&[], base::Lsn::ZERO);
    let own = current.clone();
    tokio::spawn(logclient::replace_absent(config.cluster.clone(), move || {
        own.borrow().state == State::Leading
    }));
    let page_protocol = Some(pageclient::protocol::PROTOCOL.version.into());
    let stream_settings = config.cluster.stream_settings();
    let throttle = supervisor.throttle.clone();
    let status = move || {
        let stream_settings = Some(stream_settings.clone());
        let mut status = Status { page_protocol, stream_settings, ..current.borrow().clone() };
        if status.state == State::Waiting {
            status.problem = status.problem.or_else(|| throttle.waiters_complaint());
        }
        status
    };
    node::admin::serve_with(&config, status, supervisor.routes()).await?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (succession, unlogged) = (supervisor.succession.clone(), supervisor.unlogged.clone());
    let stopped = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        succession.stop(&unlogged).await;
    };
    tokio::select! {
        () = stopped => Ok(()),
        failed = async { loop { supervisor.lead_one_term().await?; } } => failed,
    }
}

/// All that a commit waits for runs on one thread, so that it never queues behind page reads, and
/// goes from the ring to the sockets and back to the gate without waking another.
fn commit_thread() -> Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name("commit".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}
