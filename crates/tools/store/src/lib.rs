//! The local object store: one bucket behind S3's protocol, standing in for a cloud's.

mod api;
mod bucket;
mod cooling;
mod faults;
mod home;
mod link;
mod listing;
mod reserve;
mod server;
mod uploads;

use anyhow::{Context, Result};
use node::config::StoreConfig;
use node::{NodeConfig, State, Status};

pub use faults::FaultChange;
pub use server::Server;

/// Runs the store role.
pub async fn run(config: NodeConfig) -> Result<()> {
    // Bound first: a second copy of this node must fail before it touches the directories.
    let listener = node::config::listen(&config.me()?.address).await?;
    let server = Server::open(&config.cluster.store, &config.dir)?;
    let faults = server.faults();
    let directory = node::deed::Directory::of(&config.cluster.store).map(std::sync::Arc::new);
    let status = move || {
        let refusal = directory.as_ref().and_then(|it| {
            Some(format!("it serves nothing from {}: {}", it.path().display(), it.check().err()?))
        });
        let stall = faults.borrow().stalled.then(|| "it was told to stall".to_owned());
        Status { state: State::Up, problem: refusal.or(stall), ..Status::default() }
    };
    node::admin::serve(&config, status).await?;
    Err(server.serve(listener).await)
}

/// Changes how a running local store misbehaves. Faults do not apply to this request.
pub async fn change_faults(store: &StoreConfig, change: &FaultChange) -> Result<()> {
    store.local.as_ref().context("faults can be set only on the local object store")?;
    let control = StoreConfig {
        bucket: faults::CONTROL_BUCKET.to_owned(),
        prefix: String::new(),
        ..store.clone()
    };
    change.send(&node::bucket::open(&control)?).await
}
