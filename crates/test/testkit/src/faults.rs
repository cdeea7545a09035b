//! What can be done to a node. Each method returns once its effect is complete.

use futures::future::join_all;
use nix::sys::signal::Signal;
use node::State;
use node::processes::{self, Process, Processes};

use crate::{Cluster, NodeStatus, wait_for, wait_until};

impl Cluster {
    /// The node's process and all its descendants: for a primary, the whole of PostgreSQL.
    pub fn processes(&self, name: &str) -> Vec<Process> {
        Processes::scan().belonging_to(&[self.config_file(name), self.node_dir(name)])
    }

    /// SIGKILL for all the node's processes, as if its machine had died.
    pub async fn kill(&self, name: &str) {
        assert!(!self.processes(name).is_empty(), "{name} is not running");
        self.signal_until(name, Signal::SIGKILL, |_| false).await
    }

    /// SIGSTOP for all the node's processes.
    pub async fn pause(&self, name: &str) {
        assert!(!self.processes(name).is_empty(), "{name} is not running");
        self.signal_until(name, Signal::SIGSTOP, |process| process.is_paused).await
    }

    pub async fn resume(&self, name: &str) {
        self.signal_until(name, Signal::SIGCONT, |process| !process.is_paused).await
    }

    /// Ends the node if it runs, and deletes its directory.
    pub async fn wipe(&self, name: &str) {
        let dir = self.node_dir(name);
        processes::end(&[self.config_file(name), dir.clone()]).await.expect("the node ends");
        if dir.exists() {
            std::fs::remove_dir_all(dir).expect("the directory can be deleted");
        }
    }

    /// Returns once the node answers, which may be before it has caught up.
    pub async fn start_node(&self, name: &str) {
        self.tidemark(&["node", "start", name]).await;
    }

    pub async fn stop_node(&self, name: &str) {
        self.tidemark(&["node", "stop", name]).await;
    }

    /// Kills the leading primary, deletes its directory, waits for another to lead and for the
    /// gateway to follow, and starts the first again as a waiting one. Gives the new leader.
    pub async fn failover(&self) -> NodeStatus {
        self.failover_restarting(&[]).await
    }

    /// Likewise, but the new leader has none of the old one's pages: all that it reads is from the pageservers.
    pub async fn cold_failover(&self) -> NodeStatus {
        let mut warm = Vec::new();
        for node in self.status().await.nodes.into_iter().filter(|it| it.state == State::Waiting) {
            if self.reported_metric(&node.name, "tidemark_primary_hot_pages").await > Some(0.0) {
                warm.push(node.name);
            }
        }
        self.failover_restarting(&warm).await
    }

    /// Likewise, but only the `restarted` primaries lose the pages that they hold.
    pub async fn failover_restarting(&self, restarted: &[String]) -> NodeStatus {
        let old = self.leader().await;
        join_all(restarted.iter().map(|name| self.kill(name))).await;
        self.kill(&old.name).await;
        join_all(restarted.iter().map(|name| self.start_node(name))).await;
        self.wipe(&old.name).await;
        let new = self.leader_after(&old).await;
        self.start_node(&old.name).await;
        new
    }

    /// Waits until a primary leads in a later term than `old` did, and the gateway knows it.
    pub async fn leader_after(&self, old: &NodeStatus) -> NodeStatus {
        let successor = async || {
            let status = self.status().await;
            let gateway = status.node("gateway-1");
            let is_followed =
                |new: &&NodeStatus| gateway.term == new.term || gateway.pids.is_empty();
            status.leader().filter(|new| new.term > old.term).filter(is_followed).cloned()
        };
        wait_for(&format!("a successor to {}", old.name), successor).await
    }

    /// Looks again after each round, since a process may have forked in the meantime.
    async fn signal_until(&self, name: &str, signal: Signal, is_done: impl Fn(&Process) -> bool) {
        let round = async || {
            let mut left = self.processes(name);
            left.retain(|process| !is_done(process));
            left.iter().for_each(|process| process.signal(signal));
            left.is_empty()
        };
        wait_until(&format!("{name} to take {signal}"), round).await
    }
}

/// Whether a process's log shows that it, or a child, ended in a way that no test causes.
pub fn is_crash(text: &str) -> bool {
    const SIGNS: [&str; 5] = ["panicked", "PANIC:", "Segmentation fault", "Bus error", ": Aborted"];
    SIGNS.iter().any(|sign| text.contains(sign))
}
