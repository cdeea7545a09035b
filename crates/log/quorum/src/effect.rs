//! What an acceptor is given at its start, and what it asks of the disk and the network.

use base::{LogEnd, Lsn, Term};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Address, Fetch, Gossip, Imprint, Incarnation, Marks, MemberId, Poll, Reply, Roster, TermHistory,
};

/// What must be on disk before anything that depends on it is said.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub incarnation: Incarnation,
    pub rejoining: bool,
    pub promised: Term,
    pub history: TermHistory,
    /// Saved for the roster and the incarnations.
    pub known: Gossip,
}

impl Saved {
    /// A member of a new cluster, whose log has the same beginning as the others'.
    pub fn founder(roster: Roster) -> Saved {
        Saved {
            incarnation: Incarnation(0),
            rejoining: false,
            promised: Term(0),
            history: TermHistory::default(),
            known: Gossip { roster, marks: Marks::default() },
        }
    }

    /// A member that finds its disk empty, as one that is to be added does.
    pub fn wiped() -> Saved {
        Saved { rejoining: true, ..Saved::founder(Roster::default()) }
    }
}

/// What a starting safekeeper found on its disk, all of it synced.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub saved: Saved,
    pub flushed: LogEnd,
    /// These two are written without waiting, so they may be older than what was known.
    pub commit: Lsn,
    pub marks: Marks,
    /// From the machine's memory, and not from the disk. None after a reboot.
    pub imprint: Option<Imprint>,
}

/// Each effect but an append must be durable before the next one is carried out.
#[derive(Debug)]
pub enum Effect {
    Save(Saved),
    /// For the next start on this machine. It need not outlive a reboot.
    Remember(Option<Imprint>),
    Append {
        start: Lsn,
        bytes: Bytes,
    },
    Truncate(LogEnd),
    /// Drop the whole log, and begin it again further on.
    Restart {
        start: LogEnd,
        preamble: Bytes,
    },
    Reply(Address, Reply),
    /// For every other safekeeper that is known of.
    Poll(Poll),
    Fetch(MemberId, Fetch),
    /// Something that an operator should know.
    Warn(String),
}
