//! Keeps a deployment's latest [layout](node::layout), and knows who calls without a place in it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::{Duration, Instant};

use anyhow::Result;
use base::Epoch;
use node::layout::{Layout, LayoutNumber, Place, Stray};
use node::pinned::PinnedPath;
use node::{ClusterConfig, Role};
use parking_lot::Mutex;
use quorum::Request;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// It has the format's version.
const FILE_NAME: &str = "layout-1.json";

/// A node that runs calls twice a second.
const SILENCE_MAX: Duration = Duration::from_secs(5);

const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Callers {
    /// The name and address of each node that has said who it is, since this process began.
    named: Mutex<BTreeSet<(String, String)>>,
    pub strays: Recent<Stray>,
    /// The machines from which an earlier release has called, and has been refused.
    pub outdated: Recent<IpAddr>,
}

/// When each has last called.
pub struct Recent<T>(Mutex<BTreeMap<T, Instant>>);

impl Callers {
    pub fn note(&self, cluster: &ClusterConfig, caller: &Place) {
        self.named.lock().insert((caller.node.name.clone(), caller.node.address.clone()));
        cluster.latest_layout().rejects(caller).into_iter().for_each(|it| self.strays.note(it));
    }

    /// An earlier release does not say who it is. It is none of the layout's nodes, once all that might ask this have been upgraded.
    pub fn refuses_unnamed(
        &self,
        cluster: &ClusterConfig,
        from: IpAddr,
        request: &Request,
    ) -> bool {
        let might_ask: fn(Role) -> bool = match request {
            Request::Vote { .. } => |role| role == Role::Primary,
            Request::Poll(_) => |role| role != Role::Store,
            _ => return false,
        };
        let (layout, named) = (cluster.latest_layout(), self.named.lock());
        let mut nodes = layout.nodes().filter(|it| might_ask(it.role));
        let refuses = nodes.all(|it| named.contains(&(it.name.clone(), it.address.clone())));
        if refuses {
            self.outdated.note(from);
        }
        refuses
    }
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Recent(Mutex::default())
    }
}

impl<T: Clone + Ord> Recent<T> {
    fn note(&self, caller: T) {
        let mut callers = self.0.lock();
        callers.retain(|_, called| called.elapsed() < SILENCE_MAX);
        callers.insert(caller, Instant::now());
    }

    pub fn list(&self) -> Vec<T> {
        let callers = self.0.lock();
        let recent = callers.iter().filter(|(_, called)| called.elapsed() < SILENCE_MAX);
        recent.map(|(caller, _)| caller.clone()).collect()
    }
}

/// Comes before any caller is answered. One that is lost or damaged comes back from the other nodes.
pub fn recall(cluster: &ClusterConfig, dir: &PinnedPath) {
    let saved = std::fs::read(dir.join(FILE_NAME)).unwrap_or_default();
    if let Ok((epoch, layout)) = serde_json::from_slice::<(Epoch, Layout)>(&saved)
        && epoch == cluster.epoch
    {
        cluster.hear_of_layout(layout);
    }
}

/// Never completes. The file's own is saved too, in case an older file is installed.
pub async fn keep(cluster: ClusterConfig, dir: PinnedPath) -> Result<()> {
    let mut saved = LayoutNumber::default();
    loop {
        if cluster.latest_layout_number() == saved {
            cluster.until_layout_after(saved).await;
        }
        let (path, layout) = (dir.join(FILE_NAME), cluster.latest_layout());
        let bytes = serde_json::to_vec(&(cluster.epoch, &layout))?;
        match spawn_blocking(move || node::disk::replace_file(path.as_ref(), &bytes)).await? {
            Ok(()) => saved = layout.number,
            Err(error) => {
                tracing::warn!("cannot write {FILE_NAME} in {}: {error}", dir.display());
                sleep(RETRY_INTERVAL).await;
            }
        }
    }
}
