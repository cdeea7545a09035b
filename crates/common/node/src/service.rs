//! How a command on another machine restarts a node: it has the node end, and the node's service starts it again.

use std::time::Duration;

use anyhow::Result;
use axum::http::Method;
use axum::routing::get;
use axum::{Json, Router};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::admin::{only_for_nodes, request};
use crate::{ClusterConfig, Member};

const PATH: &str = "/process/1";
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// For the answer to leave.
const STOP_AFTER: Duration = Duration::from_millis(100);
/// Longer than a drain. A primary whose unlogged rows are to be discarded does not end by itself.
pub const STOP_WITHIN: Duration = Duration::from_secs(5);

/// Tells this process from the next with its name.
#[derive(Clone, Copy, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Process(u64);

impl Process {
    pub fn own() -> Process {
        static OWN: std::sync::LazyLock<u64> = std::sync::LazyLock::new(rand::random);
        Process(*OWN)
    }

    pub async fn of(cluster: &ClusterConfig, member: &Member) -> Result<Process> {
        let request = request(cluster, member, Method::GET, PATH).timeout(ANSWER_WITHIN);
        Ok(request.send().await?.error_for_status()?.json().await?)
    }

    /// A later process takes no notice, so this can be repeated.
    pub async fn ask_to_end(self, cluster: &ClusterConfig, member: &Member) -> Result<()> {
        let request = request(cluster, member, Method::DELETE, PATH).timeout(ANSWER_WITHIN);
        request.json(&self).send().await?.error_for_status()?;
        Ok(())
    }
}

/// Nothing would start a node of `tidemark up` again, so only a deployment's has them.
pub(crate) fn routes(cluster: &ClusterConfig) -> Router {
    let end = async |Json(meant): Json<Process>| {
        if meant == Process::own() {
            tracing::info!("ending for a restart");
            // The runtime's threads may be gone by the second signal.
            std::thread::spawn(|| {
                for (after, signal) in
                    [(STOP_AFTER, Signal::SIGTERM), (STOP_WITHIN, Signal::SIGKILL)]
                {
                    std::thread::sleep(after);
                    let _ = kill(Pid::this(), signal);
                }
            });
        }
    };
    match cluster.is_deployed() {
        true => only_for_nodes(
            cluster,
            Router::new().route(PATH, get(async || Json(Process::own())).delete(end)),
        ),
        false => Router::new(),
    }
}
