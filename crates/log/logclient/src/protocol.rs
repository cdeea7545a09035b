//! What travels on a connection to a safekeeper.

use std::time::Duration;

use base::{Lsn, Term};
use bytes::Bytes;
use node::clock::BootTime;
use node::layout::{Layout, LayoutNumber, Place};
use node::{ClusterConfig, Member, Role};
use quorum::{Fetch, MemberId, Request, Seat, Time, Timing, Tip};
use serde::{Deserialize, Serialize};

use crate::share::Share;

/// The largest frame is a segment's worth of log in front of a trimmed log's start.
pub const PROTOCOL: wire::Protocol =
    wire::Protocol { name: "safekeeper", version: 2, frame_bytes_max: 17 << 20 };

/// Adds the calls about a safekeeper's disk. Only they ask for it, so that commits go on while the safekeepers are upgraded in turn.
pub const DISK_PROTOCOL: wire::Protocol = wire::Protocol { version: 3, ..PROTOCOL };

/// Likewise adds reading a shard's share of the log.
pub const SHARE_PROTOCOL: wire::Protocol = wire::Protocol { version: 4, ..PROTOCOL };

/// Adds layouts, and a caller's saying who it is. A deployment speaks it to every safekeeper that can.
pub const LAYOUT_PROTOCOL: wire::Protocol = wire::Protocol { version: 5, ..PROTOCOL };

/// After [`Call::MeantFor`], each call is a number. It is answered with that number and an optional [`quorum::Allegiance`].
pub const ROLL_CALL_PROTOCOL: wire::Protocol =
    wire::Protocol { name: "roll call", version: 1, frame_bytes_max: 64 << 10 };

/// It comes before that protocol's handshake, and begins neither TLS nor any other handshake.
pub const ROLL_CALL_GREETING: [u8; 1] = [1];

/// A safekeeper that needs longer for a [`LogCall`] sends empty pieces meanwhile.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection carries either calls for the quorum or calls for log, never both.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Answered with any number of [`quorum::Reply`].
    Quorum(Request),
    Log(LogCall),
    /// Comes first, and is not answered. An old address may be another safekeeper's by now.
    MeantFor(MemberId),
    /// Comes next from a deployment's node, and is not answered.
    From(Place),
    /// Answered with the number of the safekeeper's latest layout, and with that layout if it is later.
    LayoutAfter(LayoutNumber),
    /// It is not answered.
    KeepLayout(Layout),
}

impl Call {
    /// The earliest version that has this call.
    pub(crate) fn protocol(&self) -> wire::Protocol {
        match self {
            Call::Log(LogCall::SetAside { .. } | LogCall::Room) => DISK_PROTOCOL,
            Call::Log(LogCall::ReadShare { .. }) => SHARE_PROTOCOL,
            Call::From(_) | Call::LayoutAfter(_) | Call::KeepLayout(_) => LAYOUT_PROTOCOL,
            _ => PROTOCOL,
        }
    }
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
    /// For a restore. Answered with an optional [`SetAside`]. A safekeeper takes that log back, and so
    /// can give it out, only once all members have been written off.
    SetAside { takes_back: bool },
    /// Answered with [`Room`].
    Room,
    /// As `Read`, but the answer may be [`Committed::Share`].
    ReadShare { from: Lsn, share: Share },
}

/// Where in the log a safekeeper's disk will be nearly full, and full but for its reserve, unless it trims first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    pub slow_from: Lsn,
    pub refuse_from: Lsn,
}

/// The log of a safekeeper that has lost its `progress`, if it is longer than what that has fetched since.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetAside {
    pub tip: Tip,
    pub commit: Tip,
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
    /// A whole run of records, as [`Share::pack`] makes it.
    Share {
        packed: Bytes,
        term: Term,
        commit: Lsn,
    },
}

/// A name stands for one safekeeper for the whole life of a cluster.
pub fn member_id(name: &str) -> MemberId {
    MemberId(crc32c::crc32c(name.as_bytes()) as usize)
}

pub fn seat(name: &str, address: &str) -> Seat {
    Seat { id: member_id(name), name: name.to_owned(), address: address.to_owned() }
}

/// The safekeepers in this node's configuration, who may no longer be the members.
pub fn configured_seats(cluster: &ClusterConfig) -> Vec<Seat> {
    cluster.with_role(Role::Safekeeper).map(|member| seat(&member.name, &member.address)).collect()
}

/// Those, and all that may have become members since: the spares, and those of a later layout.
pub fn known_seats(cluster: &ClusterConfig) -> Vec<Seat> {
    let mut seats = configured_seats(cluster);
    for Member { name, address, .. } in cluster.nodes().with_role(Role::Safekeeper) {
        if seats.iter().all(|it| it.name != name) {
            seats.push(seat(&name, &address));
        }
    }
    seats
}

pub fn timing(cluster: &ClusterConfig) -> Timing {
    Timing { lease: cluster.lease }
}

/// The boot clock, as the quorum takes it.
pub fn now() -> Time {
    Time::default() + BootTime::now().0
}
