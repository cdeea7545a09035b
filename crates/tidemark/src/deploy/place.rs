//! A deployment's node runs only where the latest [layout](node::layout) has a place for it.
//!
//! The safekeepers refuse a stray whatever it does. This is its own side: it ends, and after its service has
//! started it again it opens no port, and goes on calling the safekeepers so that `status` names it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use node::layout::Place;
use node::{NodeConfig, Role};
use tokio::time::{sleep, timeout};

/// A node starts without the safekeepers too, so that it can say what it lacks.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Begins to follow the layouts, and returns once the node may start.
pub async fn take(config: &NodeConfig, file: &Path) -> Result<()> {
    let (cluster, role) = (&config.cluster, config.me()?.role);
    if !cluster.is_deployed() || role == Role::Store {
        return Ok(());
    }
    let text = std::fs::read(file).ok();
    Place::take(config)?;
    tokio::spawn(logclient::layouts::follow(cluster.clone()));
    if !role.admits_clients() {
        return Ok(());
    }
    timeout(ANSWER_WITHIN, cluster.until_place_is_known()).await.ok();
    if let Some(stray) = cluster.as_stray() {
        tracing::error!("{stray}, so it admits nobody; disable its service on this machine");
    }
    while cluster.as_stray().is_some() {
        ensure!(std::fs::read(file).ok() == text, "{} has changed; start it again", file.display());
        sleep(LOOK_INTERVAL).await;
    }
    Ok(())
}

/// Completes if the node must end.
pub async fn until_lost(config: &NodeConfig) -> anyhow::Error {
    match Place::own().filter(|it| it.node.role.admits_clients()) {
        Some(place) => anyhow!("{}, so it stops", config.cluster.until_rejected(place).await),
        None => std::future::pending().await,
    }
}
