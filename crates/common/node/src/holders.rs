//! Which query nodes may have a lease from the last leader. One that was removed or moved is not in the next one's file.
//!
//! Every primary saves the list. So does every safekeeper, since all primaries may lose their disks at once.
//! A majority of them saves a holder before its first grant, and a new leader asks a majority.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::http::{Method, StatusCode};
use axum::routing::get;
use axum::{Json, Router};
use parking_lot::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use crate::roles_lease::{self, Holder};
use crate::{ClusterConfig, Member, NodeConfig, Role};

const ASK_INTERVAL: Duration = Duration::from_millis(250);
const SAFEKEEPERS_ASK_INTERVAL: Duration = Duration::from_secs(1);
const SAFEKEEPER_WAIT_MAX: Duration = Duration::from_millis(500);
const SAVING_WAIT_MAX: Duration = Duration::from_millis(2500);

/// It has the format's version.
const FILE_NAME: &str = "lease-holders-1.json";

/// Gives what a safekeeper has saved. A [`Holder`] that is posted to it is on its disk by the answer.
const SAVED_PATH: &str = "/roles-lease/3/saved-holders";

/// As the last leader said, which may have been this primary.
pub struct Holders {
    known: Arc<Known>,
    _asking: JoinSet<()>,
}

struct Known {
    dir: Box<dyn AsRef<Path> + Send + Sync>,
    list: Mutex<Vec<Holder>>,
    /// When the last change was on its way at the latest. Locked while the file is written.
    changed_at: Mutex<Instant>,
}

impl Known {
    /// The list is always what the file has. A change that was `asked_at` before the last one is dropped, since it may lack that.
    async fn change(
        self: Arc<Self>,
        asked_at: Option<Instant>,
        change: impl FnOnce(&mut Vec<Holder>) + Send + 'static,
    ) -> Result<()> {
        let write = move || {
            let mut changed_at = self.changed_at.lock();
            if asked_at.is_some_and(|it| it <= *changed_at) {
                return Ok(());
            }
            let mut list = self.list.lock().clone();
            change(&mut list);
            if list != *self.list.lock() {
                save(&(*self.dir).as_ref().join(FILE_NAME), &list)
                    .inspect_err(|error| tracing::warn!("cannot write {FILE_NAME}: {error}"))?;
            }
            (*self.list.lock(), *changed_at) = (list, asked_at.unwrap_or_else(Instant::now));
            Ok(())
        };
        spawn_blocking(write).await?
    }
}

impl Holders {
    pub fn follow(config: &NodeConfig) -> Holders {
        Holders::follow_in(config, config.dir.clone())
    }

    pub fn follow_in(
        config: &NodeConfig,
        dir: impl AsRef<Path> + Send + Sync + 'static,
    ) -> Holders {
        let saved = fs::read(dir.as_ref().join(FILE_NAME)).unwrap_or_default();
        let list = Mutex::new(serde_json::from_slice(&saved).unwrap_or_default());
        let known =
            Arc::new(Known { dir: Box::new(dir), list, changed_at: Mutex::new(Instant::now()) });
        let interval = match config.me().map(|it| it.role) {
            Ok(Role::Primary) => ASK_INTERVAL,
            _ => SAFEKEEPERS_ASK_INTERVAL,
        };
        let mut asking = JoinSet::new();
        for primary in config.cluster.with_role(Role::Primary) {
            let (cluster, known, primary) =
                (config.cluster.clone(), known.clone(), primary.clone());
            asking.spawn(async move {
                loop {
                    let asked_at = Some(Instant::now());
                    if let Ok(holders) = roles_lease::holders(&cluster, &primary).await {
                        known.clone().change(asked_at, |list| *list = holders).await.ok();
                    }
                    sleep(interval).await;
                }
            });
        }
        Holders { known, _asking: asking }
    }

    /// For a safekeeper.
    pub fn routes(&self) -> Router {
        let (read, written) = (self.known.clone(), self.known.clone());
        let add = async move |Json(holder): Json<Holder>| {
            let add = move |list: &mut Vec<Holder>| {
                if !list.contains(&holder) {
                    list.push(holder);
                }
            };
            written.change(None, add).await.map_err(|_| StatusCode::INSUFFICIENT_STORAGE)
        };
        Router::new().route(SAVED_PATH, get(async move || Json(read.list.lock().clone())).post(add))
    }

    /// It may be old, or lost.
    pub fn list(&self) -> Vec<Holder> {
        self.known.list.lock().clone()
    }
}

/// One of a release that saves none has none.
pub async fn saved_by(cluster: &ClusterConfig, safekeeper: &Member) -> Result<Vec<Holder>> {
    let request = crate::admin::request(cluster, safekeeper, Method::GET, SAVED_PATH);
    match request.timeout(SAFEKEEPER_WAIT_MAX).send().await? {
        answer if answer.status() == StatusCode::NOT_FOUND => Ok(vec![]),
        answer => Ok(answer.error_for_status()?.json().await?),
    }
}

/// One of an earlier release cannot be told. It counts all the same, or leases would lapse during an upgrade.
pub async fn save_at(cluster: &ClusterConfig, safekeeper: &Member, holder: &Holder) -> Result<()> {
    let request = crate::admin::request(cluster, safekeeper, Method::POST, SAVED_PATH).json(holder);
    let answer = request.timeout(SAVING_WAIT_MAX).send().await?;
    if ![StatusCode::NOT_FOUND, StatusCode::METHOD_NOT_ALLOWED].contains(&answer.status()) {
        answer.error_for_status()?;
    }
    Ok(())
}

fn save(path: &Path, holders: &[Holder]) -> Result<()> {
    Ok(crate::disk::replace_file(path, &serde_json::to_vec(holders)?)?)
}
