//! What travels on a connection to a safekeeper.

use std::time::Duration;

use base::{Lsn, Term};
use bytes::Bytes;
use node::clock::BootTime;
use node::{ClusterConfig, Member, Role};
use quorum::{Fetch, Group, Request, Time};
use serde::{Deserialize, Serialize};

/// The largest frame is a segment's worth of log in front of a trimmed log's start.
pub const PROTOCOL: wire::Protocol =
    wire::Protocol { name: "safekeeper", version: 1, frame_bytes_max: 17 << 20 };

/// A safekeeper that needs longer for a [`LogCall`] sends empty pieces meanwhile.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection carries either calls for the quorum or calls for log, never both.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Answered with any number of [`quorum::Reply`].
    Quorum(Request),
    Log(LogCall),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum LogCall {
    /// Answered with [`quorum::Fetched`], until one has no more.
    Fetch(Fetch),
    /// Asks for the committed log that follows a record's end, and waits a while for some.
    /// Answered with [`Committed`], until one has no more.
    Read { from: Lsn },
    /// The log up to here is in the object store. Answered with `()`.
    Archived(Lsn),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Committed {
    Nothing,
    /// One piece of a run of whole records. `term` wrote the last of them.
    Log {
        bytes: Bytes,
        more: bool,
        term: Term,
        commit: Lsn,
    },
    Trimmed {
        start: Lsn,
    },
}

/// The safekeepers, in the order of their [`quorum::MemberId`].
pub fn safekeepers(cluster: &ClusterConfig) -> Vec<&Member> {
    let mut members: Vec<_> = cluster.with_role(Role::Safekeeper).collect();
    members.sort_by_key(|member| &member.name);
    members
}

pub fn group(cluster: &ClusterConfig) -> Group {
    Group { size: safekeepers(cluster).len(), lease: cluster.lease }
}

/// The boot clock, as the quorum takes it.
pub fn now() -> Time {
    Time::default() + BootTime::now().0
}
