//! What clients and pageservers say to each other. Replies come in any order.

use std::time::Duration;

use base::Lsn;
use bytes::Bytes;
use node::Shards;
use pgformat::relation::{BlockNumber, RelFile, RelFork};
use pgformat::state::Timestamp;
use serde::{Deserialize, Serialize};

/// The largest frame is a boot state, which holds two bits for each transaction not yet frozen.
const PART_BYTES: usize = 64 << 10;

pub const PROTOCOL: wire::Protocol =
    wire::Protocol { name: "pages", version: 5, frame_bytes_max: 1 << 30 };

/// Of earlier releases, whose handshake names no node. [`Question::Pages`] and its replies are the same in all.
pub const EARLIER_PROTOCOLS: [wire::Protocol; 3] = [
    wire::Protocol { version: 1, ..PROTOCOL },
    wire::Protocol { version: 2, ..PROTOCOL },
    wire::Protocol { version: 4, ..PROTOCOL },
];

pub const PAGES_PER_REQUEST_MAX: u32 = 128;

/// How often a pageserver shows that it is there, so that a long wait is not taken for a dead peer.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The positions at which a reader accepts a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadAt {
    /// The pageserver waits until it has applied this much.
    pub not_before: Lsn,
    /// It then answers at what it has applied, or at this position if that is less.
    pub not_after: Lsn,
}

impl ReadAt {
    pub fn exactly(position: Lsn) -> ReadAt {
        ReadAt { not_before: position, not_after: position }
    }

    pub fn at_least(position: Lsn) -> ReadAt {
        ReadAt { not_before: position, not_after: Lsn::MAX }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: u64,
    pub question: Question,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Consecutive pages of one stripe.
    Pages {
        relation: RelFork,
        first_block: BlockNumber,
        count: u32,
        at: ReadAt,
    },
    BootState {
        at: Lsn,
    },
    Applied,
    /// The last position before the first commit after `time`, as far as the log has been applied.
    PositionAt {
        time: Timestamp,
        applied: Lsn,
    },
    Checkpoint {
        at: Lsn,
        compact: bool,
    },
    /// Images every changed stripe, up to a cut that includes `at`, and publishes the images.
    Image {
        at: Lsn,
    },
    /// Waits for a cut that has the images that have been published.
    EnterImages,
    /// As `Image`, for TOAST relations. Their values come from the images in the newest cut.
    ImageToast,
    /// Replaces what this holder has claimed before, for one lease.
    Hold(Claims),
    /// Lets all before `at` expire, if retention and the holds allow that now or very soon.
    Expire {
        at: Lsn,
    },
    /// Deletes all that has expired.
    Sweep,
    /// The shard's blocks of these files' main forks that a record in (after, up_to] changed.
    Changed {
        files: Vec<RelFile>,
        after: Lsn,
        up_to: Lsn,
        /// The answer has at least the stripes that are the shard's among so many.
        shards: u32,
    },
    /// The first position from there on that is safe for a serializable reader.
    FirstSafe {
        from: Lsn,
    },
    /// For the first shard: begins a split, or with the count of now gives one up.
    Split(Shards),
    /// As `Checkpoint`, but waits for no cut.
    Upload {
        at: Lsn,
    },
}

impl Question {
    pub fn is_for_the_uploader(&self) -> bool {
        use Question::*;
        match self {
            Checkpoint { .. } | Upload { .. } | Image { .. } | EnterImages | ImageToast => true,
            Expire { .. } | Sweep | Split(_) => true,
            Pages { .. } | BootState { .. } | Applied | PositionAt { .. } => false,
            Hold(_) | Changed { .. } | FirstSafe { .. } => false,
        }
    }
}

/// How long claims last that are not renewed, counted while the pageserver runs.
pub const HOLD_LEASE: Duration = Duration::from_secs(15);

/// The oldest positions that one process needs. [`Lsn::MAX`] stands for none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claims {
    pub holder: u64,
    /// For queries, which take as long as their users like.
    pub lasting: Lsn,
    /// For what moves on by itself, and so is worth waiting for.
    pub passing: Lsn,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Heartbeat,
    To {
        id: u64,
        outcome: Result<Answer, Refusal>,
    },
    /// Of a boot state whose other parts and end follow at once. No frame could hold the largest.
    Part(Bytes),
    /// Unasked, and ahead of any other reply, when there has been a split.
    Shards(Shards),
}

impl Reply {
    /// Takes a part off the front of a boot state, if it is too long to be sent at once.
    pub fn take_part(&mut self) -> Option<Reply> {
        let Reply::To { outcome: Ok(Answer::BootState(state)), .. } = self else { return None };
        (state.len() > PART_BYTES).then(|| Reply::Part(state.split_to(PART_BYTES)))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Pages(Vec<Bytes>),
    /// An encoded `BootState`.
    BootState(Bytes),
    Position(Lsn),
    Checkpointed,
    Held {
        /// Claims to anything older came too late.
        oldest: Lsn,
        /// Whether this replica is the one that decides what expires.
        is_uploader: bool,
    },
    /// The position of the hold that stood in the way, if one did.
    Expired(Option<Lsn>),
    Swept {
        /// What is wrong with an object that the newest pages need.
        loss: Option<String>,
    },
    Changed(Vec<(RelFile, Vec<BlockNumber>)>),
    /// `None` if none is known yet.
    Safe(Option<Lsn>),
}

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Not here or not yet: ask again, and ask the other replica.
    #[error("{0}")]
    Unavailable(String),
    #[error(transparent)]
    Error(#[from] Error),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("{relation} does not exist at {at}")]
    NoSuchRelation { relation: RelFork, at: Lsn },
    #[error("position {at} is no longer retained; the oldest readable position is {oldest}")]
    OutsideRetention { at: Lsn, oldest: Lsn },
    #[error("that time is no longer retained; the earliest is {}", humantime::format_rfc3339_micros((*earliest).into()))]
    TimeOutsideRetention { earliest: Timestamp },
    /// Waiting will not help. A client reports this only when every replica has said so.
    #[error("{0}")]
    Failed(String),
}
