//! The kinds of fault, whom each may hit, and which may overlap.

use std::fmt;
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Victim {
    Leader,
    WaitingPrimary,
    Safekeeper,
    Pageserver,
    Query,
    Gateway,
    Store,
    Replica,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Kill,
    /// Killed and started again at once, several times.
    Restart,
    Pause,
    /// Only one of the leader's processes: the supervisor, the postmaster or a backend.
    KillProcess,
    PauseProcess,
    EmptyDisk,
    OldDisk,
    FlippedBits,
    /// Also in the files that a primary's PostgreSQL writes, and in those that have no name.
    FlippedBitsAnywhere,
    /// A limit on the size of files, which the kernel enforces with `EFBIG`.
    FullDisk,
    /// `ENOSPC`.
    NoSpace,
    FailedSync,
    HungDisk,
    /// The wall clock jumps, by seconds or years, and later jumps back.
    ClockJump,
    Isolation,
    /// The victim hears nothing, or is not heard.
    OneWayPartition,
    /// Some of the victim's links, and a few of others'.
    PartialPartition,
    /// The victim and about half of the others, from the rest.
    Split,
    Delay,
    /// Lost packets, which TCP sends again after ever longer waits.
    Loss,
    Resets,
    /// Connections go silent, with no reset, though new ones work.
    BlackHole,
    /// The victim does what it is asked, and the connection breaks before its reply.
    LostReplies,
    SlowStore,
    FailingStore,
    StalledStore,
    /// What is read from the store has flipped bits.
    LyingStore,
    /// No fault, but it uploads, deletes and trims while others go on.
    Compaction,
    /// A new safekeeper takes the place of one that is dead or alive.
    Replacement,
    /// Three safekeepers become five, or five three.
    Resize,
    /// The shards are doubled, with a command that may die halfway. Only written plans have it.
    Reshard,
    /// Likewise, but the operator gives the split up, unless it has taken effect by then.
    AbandonedReshard,
    /// An operator asks the leader to give way, with a command that may die halfway.
    Handover,
    /// The leader reaches the safekeepers, but no pageserver or no gateway.
    StrandedLeader,
    FailoverInFailover,
    /// The leader is replaced while it has no unsent log, so that only its lease holds its replies.
    QuietDeposal,
    /// The leader is cut off with a transaction under way, and its successor commits a later one to the
    /// same list. Only written plans have it.
    OvertakenCommit,
    KillEverything,
    /// After a compaction, every cache is lost at once: all pages must be rebuilt from the bucket.
    ColdStart,
    /// A majority of safekeepers crash, and one comes back intact.
    MajorityCrash,
    /// The only voter that had some commits comes back with an older disk.
    HiddenRollback,
    /// The same, when just one pageserver knows better and the query nodes are behind.
    LoneWitness,
    /// All safekeepers come back with older disks, and later get their own again. Only written plans have it.
    CommonRollback,
    /// A majority of safekeepers can write but not sync.
    MajorityCannotSync,
    /// The victim's processes run for a few hundredths of the time. A leader must give way.
    SlowNode,
    /// A client that has locked rows which all writers want answers nothing any more.
    VanishedClient,
    /// The leader, a safekeeper and a replica of each shard are lost with their disks. Then PostgreSQL crashes.
    LostZone,
    /// From here on, trouble that must stay where it began: see [`JOBS`].
    KillPublisher,
    /// Every worker process of one pageserver, again and again.
    KillWorkers,
    /// A large transaction in the bulk table, with savepoints that are rolled back.
    BulkLoad,
    BulkUpdate,
    /// A large `UPDATE` of the table that all writers insert into.
    BulkUpdateOfReceipts,
    CreateTableAs,
    CreateIndexConcurrently,
    VacuumFull,
    Subtransactions,
    /// A `pg_dump` whose output nobody reads for a while.
    HeldDump,
    TemporaryTables,
    /// From a role that may insert into one table.
    HostileValue,
    /// From a role with no grant, on either endpoint.
    HostileStatement,
}

use {Kind::*, Victim::*};

const ANY_NODE: &[Victim] = &[
    Leader,
    Leader,
    Leader,
    WaitingPrimary,
    Safekeeper,
    Safekeeper,
    Safekeeper,
    Pageserver,
    Pageserver,
    Pageserver,
    Query,
    Query,
    Gateway,
    Store,
];
const WITH_DISKS: &[Victim] = &[Leader, Safekeeper, Safekeeper, Pageserver, Pageserver, Query];
const WRITERS: &[Victim] = &[Leader, Leader, Safekeeper, Pageserver, Pageserver, Query, Store];

/// Each kind, its weight, and whom it may hit.
pub(super) const KINDS: &[(Kind, u32, &[Victim])] = &[
    (Kill, 8, ANY_NODE),
    (Restart, 4, ANY_NODE),
    (Pause, 8, ANY_NODE),
    (KillProcess, 2, &[Leader]),
    (PauseProcess, 2, &[Leader]),
    (EmptyDisk, 5, WITH_DISKS),
    (OldDisk, 5, WITH_DISKS),
    (FlippedBits, 5, WITH_DISKS),
    (FlippedBitsAnywhere, 2, &[Leader, Query]),
    // Not a primary: limiting another user's processes takes a privilege that containers lack.
    (FullDisk, 2, &[Safekeeper, Pageserver, Pageserver, Query, Store]),
    (NoSpace, 6, WRITERS),
    (FailedSync, 5, WRITERS),
    (HungDisk, 4, WRITERS),
    (ClockJump, 6, ANY_NODE),
    (Isolation, 5, ANY_NODE),
    (OneWayPartition, 5, ANY_NODE),
    (PartialPartition, 5, ANY_NODE),
    (Split, 3, &[Leader]),
    (Delay, 3, ANY_NODE),
    (Loss, 3, ANY_NODE),
    (Resets, 3, ANY_NODE),
    (BlackHole, 3, ANY_NODE),
    (LostReplies, 4, &[Leader, Safekeeper, Pageserver, Store, Store]),
    (SlowStore, 2, &[Store]),
    (FailingStore, 3, &[Store]),
    (StalledStore, 2, &[Store]),
    (LyingStore, 2, &[Store]),
    (Compaction, 5, &[Pageserver]),
    (Replacement, 4, &[Safekeeper]),
    (Resize, 4, &[Safekeeper]),
    (Handover, 5, &[Leader]),
    (StrandedLeader, 2, &[Leader]),
    (FailoverInFailover, 3, &[Leader]),
    (QuietDeposal, 2, &[Leader]),
    (KillEverything, 2, &[Leader]),
    (ColdStart, 4, &[Leader]),
    (MajorityCrash, 1, &[Safekeeper]),
    (HiddenRollback, 1, &[Safekeeper]),
    (LoneWitness, 1, &[Pageserver]),
    (MajorityCannotSync, 1, &[Safekeeper]),
    (SlowNode, 3, ANY_NODE),
    (VanishedClient, 2, &[Gateway, Leader]),
    (LostZone, 2, &[Leader]),
];

/// Those that may hit a read replica. They are drawn apart, so that a seed's other faults stay the same.
pub(super) const OF_REPLICAS: &[Kind] = &[
    Kill,
    Restart,
    Pause,
    KillProcess,
    PauseProcess,
    EmptyDisk,
    FlippedBitsAnywhere,
    NoSpace,
    HungDisk,
    ClockJump,
    Isolation,
    OneWayPartition,
    PartialPartition,
    Delay,
    Loss,
    Resets,
    BlackHole,
    LostReplies,
];

/// As [`KINDS`]. While no other fault is in force, these must not keep a bystander waiting.
pub(super) const JOBS: &[(Kind, u32, &[Victim])] = &[
    (KillPublisher, 3, &[Pageserver]),
    (KillWorkers, 3, &[Pageserver]),
    (BulkLoad, 6, &[Leader]),
    (BulkUpdate, 8, &[Leader]),
    (BulkUpdateOfReceipts, 4, &[Leader]),
    (CreateTableAs, 2, &[Leader]),
    (CreateIndexConcurrently, 2, &[Leader]),
    (VacuumFull, 2, &[Leader]),
    (Subtransactions, 2, &[Leader]),
    (HeldDump, 2, &[Leader]),
    (TemporaryTables, 2, &[Leader]),
    (HostileValue, 5, &[Leader]),
    (HostileStatement, 5, &[Leader]),
];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: Kind,
    pub victim: Victim,
    /// From the episode's start.
    #[serde(with = "humantime_serde")]
    pub after: Duration,
    #[serde(with = "humantime_serde")]
    pub lasts: Duration,
    /// For the choices that are left, such as which safekeeper.
    pub seed: u64,
}

impl Fault {
    pub(super) fn draw(&(kind, _, victims): &(Kind, u32, &[Victim]), rng: &mut StdRng) -> Fault {
        // Shorter than a lease, about one, a few, longer than a primary's patience, and longer
        // than the short retention and every timeout.
        let ranges = [
            (50..800, 12),
            (800..1400, 12),
            (1400..4000, 15),
            (4000..12_000, 3),
            (35_000..45_000, 1),
        ];
        let (range_ms, _) = ranges.choose_weighted(rng, |it| it.1).expect("it has weights").clone();
        Fault {
            kind,
            victim: *victims.choose(rng).expect("it is not empty"),
            after: Duration::ZERO,
            lasts: Duration::from_millis(rng.random_range(range_ms)),
            seed: rng.random(),
        }
    }

    pub fn is_job(&self) -> bool {
        JOBS.iter().any(|(kind, ..)| *kind == self.kind)
    }

    /// Whether it picks its own nodes as it goes, and so must have the cluster's processes to itself.
    fn is_scenario(&self) -> bool {
        matches!(self.kind, FailoverInFailover | KillEverything | ColdStart)
    }

    /// Whether it stops or starts its victim, so that no other such fault may have the same one.
    pub fn needs_node(&self) -> bool {
        self.harms_disk()
            || matches!(self.kind, Kill | Restart | Pause | KillProcess | PauseProcess)
            || matches!(self.kind, FullDisk | NoSpace | FailedSync | HungDisk | Replacement)
    }

    fn harms_disk(&self) -> bool {
        matches!(self.kind, EmptyDisk | OldDisk | FlippedBits | FlippedBitsAnywhere)
    }

    fn only_troubles_store(&self) -> bool {
        matches!(self.kind, SlowStore | FailingStore | StalledStore | LyingStore)
    }

    /// Whether the promises still hold if `other` happens at the same time.
    pub(super) fn tolerates(&self, other: &Fault) -> bool {
        let harms_log = |fault: &Fault| {
            fault.kind == Replacement || (fault.harms_disk() && fault.victim == Safekeeper)
        };
        let is_local = other.needs_node() && other.victim != Safekeeper;
        match self.kind {
            // These claim that commits resume, or that a pageserver is heard.
            QuietDeposal | StrandedLeader | MajorityCrash | HiddenRollback | LoneWitness
            | MajorityCannotSync | OvertakenCommit | CommonRollback | SlowNode | VanishedClient
            | LostZone => false,
            _ if other.is_job() => true,
            // An operator makes one change at a time, and each of these may restart a newcomer.
            Resize => !matches!(other.kind, Resize | Replacement | KillEverything),
            _ if self.is_scenario() => !other.needs_node() && !other.is_scenario(),
            // A rollback is found only if its witnesses can be reached.
            OldDisk | FlippedBits if harms_log(self) => {
                is_local || other.only_troubles_store() || other.kind == Compaction
            }
            _ => !(harms_log(self) && harms_log(other)),
        }
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match KINDS.iter().any(|(kind, _, victims)| *kind == self.kind && victims.len() > 1) {
            true => write!(f, "{:?} of {:?}", self.kind, self.victim),
            false => write!(f, "{:?}", self.kind),
        }
    }
}
