//! Makes requests meet in a batch, at a gateway that has one turn.

use nix::sys::signal::Signal;
use node::processes::Process;
use testkit::{Cluster, patiently};

use crate::raw::{Raw, encode};

/// Its own session takes the turn, so that all who come with it must wait. Nobody shares its database.
pub struct Pilot {
    gateway: Process,
    session: Raw,
}

/// Returns once it has stopped.
pub async fn pause(process: &Process) {
    process.signal(Signal::SIGSTOP);
    let stopped = async {
        while !Process::read(process.pid).unwrap().is_paused {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        }
    };
    patiently("a process to stop", stopped).await;
}

pub fn encode_all(messages: &str) -> Vec<u8> {
    messages.split(" | ").flat_map(encode).collect()
}

impl Pilot {
    pub async fn new(cluster: &Cluster) -> Pilot {
        let config = cluster.config();
        let address = &config.member("gateway-1").unwrap().address;
        let login = ["user", "postgres", "database", "template1"];
        let mut session = Raw::log_in(address, config.postgres.password.reveal(), &login).await.0;
        session.query("SELECT").await;
        let pid = cluster.status().await.node("gateway-1").pids[0];
        Pilot { gateway: Process::read(pid).unwrap(), session }
    }

    /// The gateway finds all that `send` has sent at once, and in that order.
    pub async fn lead(&mut self, send: impl AsyncFnOnce()) {
        pause(&self.gateway).await;
        self.session.send(&encode("Q")).await;
        send().await;
        self.gateway.signal(Signal::SIGCONT);
    }

    /// It must be called before the next lead.
    pub async fn await_own_reply(&mut self) {
        self.session.until(b'Z', 1).await;
    }
}
