//! Asks the other query nodes for their shares of a statement, and computes this node's for them.
//!
//! Each share has a connection of its own, to the analytic endpoint. It begins with a packet that no
//! PostgreSQL client sends, and goes on as between any two nodes: both prove the cluster's secret.
//! Closing it cancels the share.

mod asking;
mod helping;
mod peers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use base::Lsn;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use sql::{Errand, Share};

use crate::tables::Identity;
pub use asking::Asking;
pub use helping::serve;
pub use peers::Peers;

/// Its version must change with any kernel's or fold's form of its results, such as a sort key's.
const PROTOCOL: wire::Protocol =
    wire::Protocol { name: "shares", version: 2, frame_bytes_max: 16 << 20 };

/// The node that asks sends an empty frame this often. One that is silent for much longer is taken to be gone.
const PULSE: Duration = Duration::from_secs(1);
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct Request {
    statement: Arc<Statement>,
    errand: Arc<Errand>,
    share: Share,
}

/// What a statement is bound by. Whatever is missing here leads to another plan, and so to a refusal.
#[derive(Serialize, Deserialize)]
struct Statement {
    release: String,
    position: Lsn,
    who: Identity,
    user: String,
    database: String,
    search_path: Vec<String>,
    process: i32,
    transaction_start: i64,
    statement_start: i64,
    settings: BTreeMap<String, String>,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    /// The next bytes of one stream in Arrow's IPC format.
    Rows(Bytes),
    Complete,
    Failed(String),
}
