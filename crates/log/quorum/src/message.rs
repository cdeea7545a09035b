//! What is said to a safekeeper, and what it answers. Any of it may be lost, late or repeated.

use base::{LogEnd, Lsn, Term};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Edition, Gossip, Mark, Recall, TermHistory, Time, Tip, Wish};

/// Where a request came from. It means something only to whoever runs the acceptor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Address(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Poll(Poll),
    Vote {
        term: Term,
        known: Gossip,
    },
    /// A leader's first message, sent again with each new roster: cut what is not in this history.
    Follow {
        lead: Lead,
        history: TermHistory,
        known: Gossip,
    },
    Append(Append),
    /// News of the commit position when there is no log to carry it. It is not answered.
    Commit {
        term: Term,
        commit: Lsn,
    },
    /// The leader will never rely on its lease again.
    Resign {
        term: Term,
    },
    /// To be passed on to the leader. It is not answered.
    Note(Note),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    Wish(Wish),
    /// For whoever runs the leader. It means nothing to the quorum.
    ForPrimary(Bytes),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Report(Report),
    /// A vote for the term `report.promised`. A vote that is refused is not answered.
    Voted {
        report: Report,
        history: TermHistory,
    },
    Ack(Ack),
    /// The member has promised this later term.
    Superseded(Term),
    /// The member is there, but cannot follow this leader yet.
    NotFollowing,
    Note(Note),
    /// From a member that cannot vote: it has promised the term, but its log must not be adopted.
    Abstained(Report),
}

/// Asks for a report and promises nothing. From a candidate, this is the pre-vote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// Repeated in the report, by which the asker knows that it is fresh.
    pub token: u64,
    pub known: Gossip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It is in doubt, and is asking its peers what it may have promised.
    Starting,
    /// It has lost its memory, and has not yet caught up.
    Rejoining,
    /// It remembers all that it promised, but some of its log must be fetched again.
    Damaged,
    /// It votes, and unless it is in doubt its acknowledgements count.
    Voting,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub token: u64,
    pub standing: Standing,
    /// Or abstain, unless it is [`Standing::Voting`].
    pub would_vote: bool,
    /// Its disk has not gone back, or it has caught up since.
    pub is_sure: bool,
    pub promised: Term,
    pub flushed: LogEnd,
    pub last_term: Term,
    pub commit: Tip,
    pub known: Gossip,
}

impl Report {
    pub fn tip(&self) -> Tip {
        Tip { term: self.last_term, end: self.flushed.end }
    }

    pub fn recall(&self) -> Recall {
        match self.standing {
            Standing::Rejoining => Recall::Lost,
            _ if self.is_sure => Recall::Sure,
            _ => Recall::InDoubt,
        }
    }

    /// Whether the member knows every promise that it has made, and has lost no log that it knows of.
    pub fn remembers(&self) -> bool {
        matches!(self.standing, Standing::Voting | Standing::Damaged)
    }
}

/// What a leader says with each message that is answered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lead {
    pub term: Term,
    pub sent: Time,
    pub claims_lease: bool,
    /// The highest mark that the leader knows of the receiver.
    pub witnessed: Mark,
    pub roster: Edition,
}

/// A piece of the log, which may begin and end inside a record. An empty one is a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub lead: Lead,
    pub start: Lsn,
    pub bytes: Bytes,
    pub commit: Lsn,
    /// The leader does not have the log before this: a member that lacks it asks a peer.
    pub kept_from: Lsn,
    /// The end of the leader's log.
    pub end: Lsn,
}

/// Answers all of the leader's messages so far. The times are the leader's own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub term: Term,
    /// When the latest message that has arrived was sent.
    pub heard: Time,
    /// When the latest claim of a lease was sent.
    pub lease_from: Option<Time>,
    /// When the latest append that did not fit onto the log was sent.
    pub gap_at: Option<Time>,
    /// The end of the bytes that have arrived, which may be inside a record.
    pub received: Lsn,
    /// The end of the last whole record on disk.
    pub flushed: Lsn,
    pub counts: bool,
    pub mark: Mark,
}

/// One safekeeper asks another for the log that follows `from`, as far as it is in `history`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetch {
    pub from: LogEnd,
    pub history: TermHistory,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    /// The leader's term of the history that was asked with.
    pub term: Term,
    pub offer: Offer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Offer {
    Nothing,
    /// One piece of a run of whole records.
    Log {
        start: Lsn,
        bytes: Bytes,
        more: bool,
    },
    /// What was asked for is in the object store, and the peer's log now begins at `start`.
    /// `preamble` is whatever its storage keeps in front of that.
    Trimmed {
        start: LogEnd,
        preamble: Bytes,
    },
}
