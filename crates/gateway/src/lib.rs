//! One address for applications, which follows failover.
//!
//! The gateway adds no safety and needs none: it only passes on what a primary sent, and a primary
//! sends nothing that is unsafe. A wrong idea of who leads costs time, never a right answer.

mod leader;
mod metrics;
mod protocol;
mod session;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::resource::{Resource, getrlimit};
use node::{NodeConfig, State, Status};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{self, Handle};
use tokio::sync::Semaphore;

const SESSIONS_MAX: u64 = 50_000;
/// Connections beyond the sessions: those still to say what they want, and those being refused.
const NEWCOMERS_MAX: u64 = 128;
/// Every application server reconnects at once after a failover. The kernel may cap this.
const LISTEN_BACKLOG: u32 = 16_384;
/// More workers pass on fewer messages at each waking, and wait longer for a busy machine's cores.
const CORES_PER_WORKER: usize = 8;

/// Runs the gateway role. `pages` are served beside its status, to whomever they admit.
pub async fn run(config: NodeConfig, pages: axum::Router) -> Result<()> {
    let address = &config.me()?.address;
    let listener = listen(address).await.with_context(|| format!("cannot listen on {address}"))?;
    let workers = start_workers().context("cannot start the gateway's threads")?;
    let leader = leader::follow(config.cluster.clone());

    let known = leader.clone();
    let status = move || {
        let term = known.borrow().as_ref().map(|leader| leader.term);
        let problem = term.is_none().then(|| "no primary leads".to_owned());
        Status { state: State::Up, term, problem, ..Status::default() }
    };
    node::admin::serve_with_outsiders(&config, status, axum::Router::new(), pages).await?;

    // A session takes two descriptors.
    let (files_max, _) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let sessions_max = (files_max.saturating_sub(3 * NEWCOMERS_MAX) / 2).clamp(1, SESSIONS_MAX);
    metrics::SESSIONS_MAX.set(sessions_max as i64);
    let sessions = Arc::new(Semaphore::new(sessions_max as usize));
    let connections = Arc::new(Semaphore::new((sessions_max + NEWCOMERS_MAX) as usize));

    for worker in workers.iter().cycle() {
        let slot = connections.clone().acquire_owned().await?;
        match listener.accept().await.and_then(|(client, _)| client.into_std()) {
            Ok(client) => {
                let session = session::serve(client, leader.clone(), sessions.clone());
                worker.spawn(async move {
                    if let Err(error) = session.await {
                        tracing::debug!("a connection ended early: {error}");
                    }
                    drop(slot);
                });
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    Ok(())
}

async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Each worker is one thread with its own poller, so passing a message on never wakes another.
fn start_workers() -> io::Result<Vec<Handle>> {
    let count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_WORKER);
    let start = |_| {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("relay".to_owned());
        thread.spawn(move || runtime.block_on(std::future::pending::<()>()))?;
        Ok(handle)
    };
    (0..count).map(start).collect()
}
