//! What clients sent and what came back, with times, and its file.
//!
//! The data is a set of lists. A transaction appends its own id to a few of them and leaves a
//! receipt. So every read of a list tells which transactions it saw, and in which order.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use base::Lsn;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;

pub type TransactionId = u32;
pub type Key = u32;
pub type List = Vec<TransactionId>;

/// Microseconds since the recording began. One process records, so there is one clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl std::fmt::Display for Time {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.6} s", self.0 as f64 / 1e6)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Began { format: u32, at: SystemTime },
    Transaction(Transaction),
    Query(Query),
    Refusal(Refusal),
    Wait(Wait),
    Episode(Episode),
    Inspection(Inspection),
    FinalState(FinalState),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub id: TransactionId,
    /// The way to the primary.
    pub source: Source,
    pub during: Range<Time>,
    /// Serializable transactions have their lists to themselves.
    pub is_serializable: bool,
    /// At most one for each key.
    pub steps: Vec<Step>,
    pub outcome: Outcome,
    /// What a sequence gave its receipt.
    pub ticket: Option<u64>,
    /// The log's insert position while it was open. Its commit record is later.
    pub open_at: Option<Lsn>,
    /// `pg_current_wal_lsn()` after its commit.
    pub committed_by: Option<Lsn>,
}

impl Transaction {
    pub fn appended_keys(&self) -> impl Iterator<Item = Key> {
        self.steps.iter().filter(|step| step.appends).map(|step| step.key)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub key: Key,
    pub appends: bool,
    /// The list without the step's own element, if a reply came.
    pub saw: Option<List>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Acknowledged,
    /// `PREPARE TRANSACTION` was acknowledged, and `COMMIT PREPARED` was left to another session.
    Prepared,
    /// No commit was sent, or the server said that it had rolled back.
    Aborted,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Gateway,
    /// Straight to a primary, whether or not it still leads.
    Primary,
    /// The row store at a position.
    RowsAt,
    /// The analytic endpoint, in its three modes.
    Latest,
    Available,
    AtPosition,
    /// A read replica, in its two modes.
    Replica,
    ReplicaAvailable,
}

/// One snapshot's worth of reading.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub source: Source,
    pub during: Range<Time>,
    pub asked_position: Option<Lsn>,
    pub position: Option<Lsn>,
    pub keys: Range<Key>,
    /// The rows as they came. A key without a row is an empty list.
    pub rows: Vec<(Key, List)>,
    pub totals: Option<Totals>,
    /// All of the bulk table, if it was asked for. `keys` are then those of the shelves.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shelves: Option<Vec<Shelf>>,
}

/// The bulk table is made of *shelves*, each with a key and a fixed number of rows. A transaction that
/// appends to the list of that key also stamps every row of the shelf with its id.
pub const SHELF_KEYS: Range<Key> = 2_000_000_000..2_000_000_003;

/// The rows that have one key and one stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Shelf {
    pub key: Key,
    pub stamp: TransactionId,
    pub rows: u64,
    /// Of the numbers of the rows whose other values are right.
    pub sum: u64,
}

impl Shelf {
    /// The last shelf is small. The others have 1,500 blocks each, which makes a transaction large.
    pub fn rows_of(key: Key) -> u64 {
        if key == SHELF_KEYS.end - 1 { 30 } else { 3000 }
    }

    pub fn whole(key: Key, stamp: TransactionId) -> Shelf {
        let rows = Shelf::rows_of(key);
        Shelf { key, stamp, rows, sum: rows * (rows + 1) / 2 }
    }
}

/// Sums over both whole tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub lists: u64,
    pub elements: u64,
    pub receipts: u64,
    /// How many elements the receipts say that there are.
    pub elements_on_receipts: u64,
    pub id_sum: u64,
}

/// An error or a timeout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub source: Source,
    pub during: Range<Time>,
    pub sqlstate: Option<String>,
    pub message: String,
}

/// How long a client waited for something that no job may deny it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wait {
    pub service: Service,
    pub during: Range<Time>,
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Service {
    /// These three are for a table that no job touches.
    Commit,
    Latest,
    Cut,
    /// `latest` of a table that a job has just changed.
    JobsTable,
}

/// One fault, or several at once. No fault excuses a wrong answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Episode {
    pub number: u32,
    /// Each fault's kind and the role that it hit.
    pub kinds: Vec<String>,
    /// It had only trouble that must stay where it began, so nothing excuses a wait either.
    #[serde(default)]
    pub is_contained: bool,
    pub began: Time,
    pub healed: Time,
    pub recovered: Time,
}

/// A check that needs the running cluster, such as `tidemark verify`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub at: Time,
    pub claim: String,
    pub failure: Option<String>,
}

/// Both tables on the primary, after every other client has stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FinalState {
    pub lists: Vec<(Key, List)>,
    pub receipts: Vec<TransactionId>,
}

#[derive(Clone, Debug, Default)]
pub struct History(pub Vec<Event>);

macro_rules! events_of_kind {
    ($($method:ident: $kind:ident),*) => {$(
        pub fn $method(&self) -> impl Iterator<Item = &$kind> {
            self.0.iter().filter_map(|event| match event {
                Event::$kind(inner) => Some(inner),
                _ => None,
            })
        }
    )*};
}

impl History {
    events_of_kind!(
        transactions: Transaction,
        queries: Query,
        refusals: Refusal,
        waits: Wait,
        episodes: Episode,
        inspections: Inspection,
        final_states: FinalState
    );

    /// Those that began while the episode's trouble lasted.
    pub fn waits_in(&self, episode: &Episode) -> impl Iterator<Item = &Wait> {
        let span = episode.began..episode.healed;
        self.waits().filter(move |wait| span.contains(&wait.during.start))
    }

    pub fn began_at(&self) -> Option<SystemTime> {
        match self.0.first()? {
            Event::Began { at, .. } => Some(*at),
            _ => None,
        }
    }

    /// One line of JSON for each event, compressed: `zstdgrep` searches it.
    pub fn save(&self, path: &Path) -> Result<()> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let mut lines = BufWriter::new(zstd::Encoder::new(file, 1)?);
        for event in &self.0 {
            serde_json::to_writer(&mut lines, event)?;
            lines.write_all(b"\n")?;
        }
        lines.into_inner().map_err(|error| error.into_error())?.finish()?;
        Ok(())
    }

    pub fn load(path: &Path) -> Result<History> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let lines = BufReader::new(zstd::Decoder::new(file)?).lines();
        let events: Result<Vec<_>> = lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect();
        let events = events.with_context(|| format!("{} is not a history", path.display()))?;
        match events.first() {
            Some(Event::Began { format: FORMAT, .. }) => Ok(History(events)),
            _ => bail!("{} is not a history in format {FORMAT}", path.display()),
        }
    }
}

pub struct Recorder {
    began: Instant,
    events: Mutex<Vec<Event>>,
}

impl Recorder {
    pub fn start() -> Recorder {
        let first = Event::Began { format: FORMAT, at: SystemTime::now() };
        Recorder { began: Instant::now(), events: Mutex::new(vec![first]) }
    }

    pub fn now(&self) -> Time {
        Time(self.began.elapsed().as_micros() as u64)
    }

    pub fn record(&self, event: Event) {
        self.events.lock().push(event);
    }

    /// Records whether a claim held, and says so.
    pub fn inspect(&self, claim: &str, outcome: Result<()>) -> bool {
        let failure = outcome.err().map(|error| format!("{error:#}"));
        let held = failure.is_none();
        self.record(Event::Inspection(Inspection { at: self.now(), claim: claim.into(), failure }));
        held
    }

    /// Records how long something took, and whether it failed.
    pub async fn wait(&self, service: Service, work: impl Future<Output = Result<()>>) -> bool {
        let began = self.now();
        let failure = work.await.err().map(|error| format!("{error:#}"));
        let has_worked = failure.is_none();
        self.record(Event::Wait(Wait { service, during: began..self.now(), failure }));
        has_worked
    }

    pub fn take(&self) -> History {
        History(std::mem::take(&mut self.events.lock()))
    }
}
