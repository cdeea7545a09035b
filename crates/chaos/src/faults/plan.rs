//! What a seed means: a cluster's shape, and an endless series of episodes.
//!
//! Each episode is drawn from the seed and its own number, so any can be run without the others.

use std::fmt;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Victim {
    Leader,
    WaitingPrimary,
    Safekeeper,
    Pageserver,
    Query,
    Gateway,
    Store,
}

#[derive(Clone, Copy, Debug, PartialEq)]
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
    /// Writes to files fail, or stop short.
    FullDisk,
    Isolation,
    /// The victim hears nothing, or is not heard.
    OneWayPartition,
    /// Some of the victim's links, and a few of others'.
    PartialPartition,
    /// The victim and about half of the others, from the rest.
    Split,
    Delay,
    Resets,
    SlowStore,
    FailingStore,
    StalledStore,
    /// No fault, but it uploads, deletes and trims while others go on.
    Compaction,
    FailoverInFailover,
    /// The leader is replaced while it has no unsent log, so that only its lease holds its replies.
    QuietDeposal,
    KillEverything,
    /// A majority of safekeepers crash, and one comes back intact.
    MajorityCrash,
    /// The only voter that had some commits comes back with an older disk.
    HiddenRollback,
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

/// Each kind, its weight, and whom it may hit.
const KINDS: &[(Kind, u32, &[Victim])] = &[
    (Kill, 8, ANY_NODE),
    (Restart, 4, ANY_NODE),
    (Pause, 8, ANY_NODE),
    (KillProcess, 2, &[Leader]),
    (PauseProcess, 2, &[Leader]),
    (EmptyDisk, 5, WITH_DISKS),
    (OldDisk, 5, WITH_DISKS),
    (FlippedBits, 5, WITH_DISKS),
    // Not a primary: limiting another user's processes takes a privilege that containers lack.
    (FullDisk, 6, &[Safekeeper, Pageserver, Pageserver, Query, Store]),
    (Isolation, 5, ANY_NODE),
    (OneWayPartition, 5, ANY_NODE),
    (PartialPartition, 5, ANY_NODE),
    (Split, 3, &[Leader]),
    (Delay, 3, ANY_NODE),
    (Resets, 3, ANY_NODE),
    (SlowStore, 2, &[Store]),
    (FailingStore, 3, &[Store]),
    (StalledStore, 2, &[Store]),
    (Compaction, 3, &[Pageserver]),
    (FailoverInFailover, 3, &[Leader]),
    (QuietDeposal, 2, &[Leader]),
    (KillEverything, 2, &[Leader]),
    (MajorityCrash, 1, &[Safekeeper]),
    (HiddenRollback, 1, &[Safekeeper]),
];

#[derive(Clone, Debug)]
pub struct Fault {
    pub kind: Kind,
    pub victim: Victim,
    /// From the episode's start.
    pub after: Duration,
    pub lasts: Duration,
    /// For the choices that are left, such as which safekeeper.
    pub seed: u64,
}

impl Fault {
    fn draw(&(kind, _, victims): &(Kind, u32, &[Victim]), rng: &mut StdRng) -> Fault {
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

    /// Whether it picks its own nodes as it goes, and so must have the cluster's processes to itself.
    fn is_scenario(&self) -> bool {
        matches!(self.kind, FailoverInFailover | KillEverything)
    }

    /// Whether it stops or starts its victim, so that no other such fault may have the same one.
    pub fn needs_node(&self) -> bool {
        self.harms_disk()
            || matches!(self.kind, Kill | Restart | Pause | KillProcess | PauseProcess | FullDisk)
    }

    fn harms_disk(&self) -> bool {
        matches!(self.kind, EmptyDisk | OldDisk | FlippedBits)
    }

    fn only_troubles_store(&self) -> bool {
        matches!(self.kind, SlowStore | FailingStore | StalledStore)
    }

    /// Whether the promises still hold if `other` happens at the same time.
    fn tolerates(&self, other: &Fault) -> bool {
        let harms_log = |fault: &Fault| fault.harms_disk() && fault.victim == Safekeeper;
        let is_local = other.needs_node() && other.victim != Safekeeper;
        match self.kind {
            // These claim that commits resume, or that a pageserver is heard.
            QuietDeposal | MajorityCrash | HiddenRollback => false,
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

/// The faults of one episode: one alone, or up to four that overlap.
pub fn episode(seed: u64, number: u32) -> Vec<Fault> {
    let rng = &mut StdRng::seed_from_u64(seed.rotate_left(32) ^ u64::from(number));
    let mut faults: Vec<Fault> = Vec::new();
    for _ in 0..*[1, 1, 2, 3, 4].choose(rng).expect("it is not empty") {
        let mut fault = Fault::draw(KINDS.choose_weighted(rng, |it| it.1).expect("weights"), rng);
        if let Some(previous) = faults.last() {
            fault.after = previous.after + previous.lasts.mul_f64(rng.random_range(0.0..1.2));
        }
        if faults.iter().all(|other| other.tolerates(&fault) && fault.tolerates(other)) {
            faults.push(fault);
        }
    }
    faults
}

/// Every kind of fault once, each alone, and none for long.
pub fn tour(seed: u64) -> Vec<Vec<Fault>> {
    let rng = &mut StdRng::seed_from_u64(seed);
    let shorten = |fault: Fault| Fault { lasts: fault.lasts.min(Duration::from_secs(3)), ..fault };
    KINDS.iter().map(|kind| vec![shorten(Fault::draw(kind, rng))]).collect()
}

/// Options for `tidemark up`. Caches and memory tables are small, so that pages, layers and
/// objects are always on the move.
pub fn shape(seed: u64) -> Vec<&'static str> {
    let rng = &mut StdRng::seed_from_u64(!seed);
    let choices: [(&str, &[&str]); 12] = [
        ("--safekeepers", &["3", "3", "3", "5"]),
        ("--shards", &["1", "1", "2"]),
        ("--store-latency", &["0s", "0s", "20ms..200ms", "20ms..200ms", "2s..5s"]),
        ("--retention", &["24h", "30s"]),
        ("--primary-cache", &["8MB", "32MB"]),
        ("--memory-table", &["4MB", "16MB"]),
        ("--set", &["shared_buffers=4MB", "shared_buffers=16MB"]),
        ("--query-nodes", &["1", "2"]),
        ("--cut-interval", &["500ms", "2s", "10s"]),
        ("--tail-memory", &["1MB", "1GB"]),
        ("--pageserver-disk", &["64MB", "16GB"]),
        // The second wraps around within a minute or so.
        ("--first-xid", &["1000000", "4294900000"]),
    ];
    let choose = |(option, values): (_, &[_])| [option, *values.choose(rng).expect("some")];
    choices.into_iter().flat_map(choose).collect()
}
