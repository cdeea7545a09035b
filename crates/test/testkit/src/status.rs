//! The output of `tidemark status --json`, read as any script would read it.

use std::path::PathBuf;

use base::{Lsn, Term};
use node::{Role, State};
use serde::Deserialize;

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub oltp_url: String,
    pub olap_url: Option<String>,
    pub analysts_url: Option<String>,
    pub catalog_url: Option<String>,
    pub catalog_token: String,
    pub dashboard_url: String,
    pub store: StoreStatus,
    pub term: Option<Term>,
    pub commit_lsn: Option<Lsn>,
    pub columnar_lsn: Option<Lsn>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct StoreStatus {
    pub endpoint: Option<String>,
    pub bucket: String,
    pub access_key: Option<String>,
    pub secret_key: Option<String>,
    pub dir: Option<PathBuf>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub role: Role,
    pub state: State,
    pub pids: Vec<u32>,
    pub dir: PathBuf,
    pub address: String,
    pub metrics_url: String,
    pub url: Option<String>,
    pub term: Option<Term>,
    pub commit: Option<Lsn>,
    pub flushed: Option<Lsn>,
    pub consumed: Option<Lsn>,
    pub archived: Option<Lsn>,
    pub problem: Option<String>,
}

impl Status {
    pub fn node(&self, name: &str) -> &NodeStatus {
        self.nodes
            .iter()
            .find(|node| node.name == name)
            .unwrap_or_else(|| panic!("there is no {name}"))
    }

    /// The primary that leads in the highest term.
    pub fn leader(&self) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.state == State::Leading && node.term == self.term)
    }
}
