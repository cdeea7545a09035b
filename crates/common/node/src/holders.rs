//! Which query nodes may have a lease from the last leader. One that was removed or moved is not in the next one's file.
//!
//! Every primary saves the list. So does every safekeeper, since all primaries may lose their disks at once.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::http::Method;
use axum::routing::get;
use axum::{Json, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::roles_lease::{self, Holder};
use crate::{ClusterConfig, Member, NodeConfig, Role};

const ASK_INTERVAL: Duration = Duration::from_millis(250);
const SAFEKEEPERS_ASK_INTERVAL: Duration = Duration::from_secs(1);
const SAFEKEEPER_WAIT_MAX: Duration = Duration::from_millis(500);

/// It has the format's version.
const FILE_NAME: &str = "lease-holders-1.json";

/// Gives what a safekeeper has saved.
const SAVED_PATH: &str = "/roles-lease/3/saved-holders";

/// As the last leader said, which may have been this primary.
pub struct Holders {
    known: Arc<Mutex<Vec<Holder>>>,
    _asking: JoinSet<()>,
}

impl Holders {
    pub fn follow(config: &NodeConfig) -> Holders {
        let saved = fs::read(config.dir.join(FILE_NAME)).unwrap_or_default();
        let saved: Vec<Holder> = serde_json::from_slice(&saved).unwrap_or_default();
        let known = Arc::new(Mutex::new(saved));
        let interval = match config.me().map(|it| it.role) {
            Ok(Role::Primary) => ASK_INTERVAL,
            _ => SAFEKEEPERS_ASK_INTERVAL,
        };
        let mut asking = JoinSet::new();
        for primary in config.cluster.with_role(Role::Primary) {
            let (config, known, primary) = (config.clone(), known.clone(), primary.clone());
            asking.spawn(async move {
                loop {
                    if let Ok(holders) = roles_lease::holders(&config.cluster, &primary).await
                        && std::mem::replace(&mut *known.lock(), holders.clone()) != holders
                    {
                        let path = config.dir.join(FILE_NAME);
                        spawn_blocking(move || save(path, &holders));
                    }
                    sleep(interval).await;
                }
            });
        }
        Holders { known, _asking: asking }
    }

    /// For a safekeeper.
    pub fn routes(&self) -> Router {
        let known = self.known.clone();
        Router::new().route(SAVED_PATH, get(async move || Json(known.lock().clone())))
    }

    /// For a new leader, whose own list may be old or lost. A name may come more than once.
    pub fn list(&self, cluster: ClusterConfig) -> impl Future<Output = Vec<Holder>> + use<> {
        let mut list = self.known.lock().clone();
        async move {
            let asked = cluster.with_role(Role::Safekeeper).map(|it| saved_by(&cluster, it));
            list.extend(join_all(asked).await.into_iter().flatten().flatten());
            list
        }
    }
}

async fn saved_by(cluster: &ClusterConfig, safekeeper: &Member) -> Result<Vec<Holder>> {
    let request = crate::admin::request(cluster, safekeeper, Method::GET, SAVED_PATH);
    Ok(request.timeout(SAFEKEEPER_WAIT_MAX).send().await?.error_for_status()?.json().await?)
}

fn save(path: PathBuf, holders: &[Holder]) {
    let (new, text) =
        (path.with_extension("new"), serde_json::to_vec(holders).expect("it is plain data"));
    if let Err(error) = fs::write(&new, text).and_then(|()| fs::rename(&new, &path)) {
        tracing::warn!("cannot write {}: {error}", path.display());
    }
}
