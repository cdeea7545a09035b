//! All that PostgreSQL keeps outside its relations, followed through the log.
//!
//! [`ClusterState::follow`] reads a record and applies it. The [`StateChange`] that it returns does the
//! same to an older snapshot, so a snapshot and the changes after it give the state at any position.

mod catalogs;
mod change;
mod multixacts;
mod records;
mod relations;
mod slots;
mod slru;
#[cfg(test)]
mod tests;
mod timestamp;
mod transactions;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use base::{ClusterId, Lsn};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use catalogs::{CatalogVersion, OidCounter};
pub use change::{AUTO_CONF_TAG, Effect, StateChange};
pub use multixacts::{Member, RowLock};
pub use records::StateError;
pub use relations::{RelationEvent, relation_events};
pub use slots::{SlotChange, SlotNeed, Slots};
pub use timestamp::Timestamp;
pub use transactions::{Outcome, Xid, XidStatus};

pub(crate) use change::{CLOG_ZERO_PAGE, OVERWRITTEN_TAG, SAFE_TAG, XLOG_CHECKPOINT_SHUTDOWN};
pub(crate) use change::{STANDBY_RUNNING_XACTS, XLOG_CHECKPOINT_ONLINE};
pub(crate) use multixacts::{MEMBERS_DIRECTORY, OFFSETS_DIRECTORY};
pub(crate) use records::abort;
pub(crate) use transactions::{PREPARED_DIRECTORY, STATUS_DIRECTORY};

use crate::Version;
use crate::control::{Checkpoint, ControlFile, Limits};
use crate::directory::{AUTO_CONF_PATH, File, relation_map_path};
use crate::record::Record;
use crate::relation::Oid;
use crate::sealed::{DecodeError, Seal};
use catalogs::CatalogVersions;
use multixacts::MultiXacts;
use transactions::Transactions;

/// In the logged `postgresql.auto.conf`, the file of the last reload may follow this, as comments. It has the format's version.
const IN_FORCE: &[u8] = b"\n#tidemark.in_force 1\n";

/// The version of the encodings of [`ClusterState`] and [`StateChange`].
pub const FORMAT: u16 = 1;

const SEAL: Seal = Seal { what: "cluster state", magic: *b"TMst", format: FORMAT };

/// A clone is a snapshot, and shares its pages with the original.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterState {
    /// As initdb left it. Its counters are not used again.
    first_control: ControlFile,
    limits: Limits,
    next_oid: Oid,
    transactions: Transactions,
    multixacts: MultiXacts,
    /// Each database's relation map, and under 0 the shared one. It is empty while being created.
    databases: BTreeMap<Oid, Bytes>,
    catalogs: CatalogVersions,
    auto_conf: Bytes,
    /// Whatever stores the state has them after it, so that what was stored without them reads as before.
    #[serde(skip)]
    slots: Arc<Slots>,
}

impl ClusterState {
    /// The state in the files of a cluster that was shut down with no transaction prepared.
    pub(crate) fn load(control: ControlFile, files: &BTreeMap<String, Bytes>) -> ClusterState {
        let checkpoint = control.checkpoint();
        let relation_map = |(path, contents): (&String, &Bytes)| {
            let database = path.split('/').nth(1)?.parse().unwrap_or(0);
            (*path == relation_map_path(database)).then(|| (database, contents.clone()))
        };
        ClusterState {
            limits: control.limits(),
            first_control: control,
            next_oid: checkpoint.next_oid,
            transactions: Transactions::load(&checkpoint, files),
            multixacts: MultiXacts::load(&checkpoint, files),
            databases: files.iter().filter_map(relation_map).collect(),
            catalogs: CatalogVersions::default(),
            auto_conf: files.get(AUTO_CONF_PATH).cloned().unwrap_or_default(),
            slots: Arc::default(),
        }
    }

    /// Of a cluster that never was, for tests: all earlier transactions have left no status.
    pub fn imagined(next_xid: u64) -> ClusterState {
        let checkpoint = Checkpoint { next_xid, oldest_xid: 3, ..Checkpoint::default() };
        ClusterState::load(ControlFile::imagined(checkpoint), &BTreeMap::new())
    }

    /// Applies the log's next record, of whatever kind, and returns what it changed, if anything.
    /// After an error the state is as it was.
    pub fn follow(&mut self, record: &Record) -> Result<Option<StateChange>, StateError> {
        let change = StateChange::of(record, &self.transactions, &self.auto_conf)?;
        Ok(change.inspect(|change| self.apply(change)))
    }

    /// Repeats a change that [`ClusterState::follow`] made to a state equal to this one.
    pub fn apply(&mut self, change: &StateChange) {
        self.transactions.next = change.next_xid;
        let Some(effect) = &change.effect else { return };
        let version = self.catalogs.get(0);
        match effect {
            Effect::End { xid, subxids, outcome, changed_catalogs_of } => {
                changed_catalogs_of.iter().for_each(|&database| self.catalogs.changed(database));
                for &xid in subxids.iter().chain([xid]) {
                    self.transactions.end(xid, *outcome);
                }
            }
            Effect::Prepare { xid, body } => {
                self.transactions.prepared.insert(*xid, body.clone());
            }
            Effect::ForgetXids { oldest, database } => {
                self.transactions.forget_before(*oldest, *database)
            }
            Effect::CreateMultiXact { id, offset, members } => {
                self.multixacts.create(*id, *offset, members)
            }
            Effect::ForgetMultiXacts { oldest, database } => {
                self.multixacts.forget_before(*oldest, *database)
            }
            Effect::NextOid(oid) => {
                if std::mem::replace(&mut self.next_oid, *oid) > *oid {
                    self.catalogs.oids_wrapped();
                }
            }
            Effect::OnlineCheckpoint(checkpoint) => self.catch_up_with(checkpoint),
            Effect::ShutdownCheckpoint(checkpoint) => {
                // Only this kind has the last word. An online one may be older than the last NextOid.
                self.next_oid = checkpoint.next_oid;
                self.transactions.abandon_running();
                self.catch_up_with(checkpoint);
                if !self.slots.is_empty() {
                    Arc::make_mut(&mut self.slots).forget_temporary();
                }
            }
            Effect::Limits(limits) => {
                self.limits = *limits;
                // Only a primary of an earlier release runs without the stream while there are slots.
                if limits.max_wal_senders == 0 && !self.slots.is_empty() {
                    Arc::make_mut(&mut self.slots).invalidate_all();
                }
            }
            Effect::Slot(change) => Arc::make_mut(&mut self.slots).apply(change),
            Effect::RelationMap { database, contents } => {
                self.databases.insert(*database, contents.clone());
            }
            Effect::CreateDatabase { database, copy_of } => {
                let map = copy_of.and_then(|source| self.databases.get(&source).cloned());
                self.databases.insert(*database, map.unwrap_or_default());
                self.catalogs.created(*database);
            }
            Effect::DropDatabase(database) => {
                self.databases.remove(database);
                self.catalogs.dropped(*database);
            }
            Effect::AutoConf(contents) => {
                self.auto_conf = contents.clone();
                // Readers take it together with the roles' and databases' own settings.
                self.catalogs.changed(0);
            }
            Effect::Contested | Effect::Safe(_) => {}
        }
        if self.catalogs.get(0) != version {
            self.catalogs.note_next_oid(self.next_oid);
        }
    }

    fn catch_up_with(&mut self, checkpoint: &Checkpoint) {
        self.transactions.forget_before(checkpoint.oldest_xid, checkpoint.oldest_xid_database);
        self.multixacts.advance(checkpoint.next_multixact, checkpoint.next_multixact_offset);
        self.multixacts
            .forget_before(checkpoint.oldest_multixact, checkpoint.oldest_multixact_database);
    }

    pub fn encode(&self) -> Vec<u8> {
        SEAL.encode(&(self, self.slots()))
    }

    pub fn decode(bytes: &[u8]) -> Result<ClusterState, DecodeError> {
        let (mut state, slots): (ClusterState, _) = SEAL.decode_with_addition(bytes)?;
        state.set_slots(slots.unwrap_or_default());
        Ok(state)
    }

    pub fn slots(&self) -> &Arc<Slots> {
        &self.slots
    }

    pub fn set_slots(&mut self, slots: Slots) {
        self.slots = slots.into();
    }

    pub fn cluster_id(&self) -> ClusterId {
        self.first_control.cluster_id()
    }

    pub fn version(&self) -> Version {
        self.first_control.version()
    }

    /// Beyond every transaction id that the log has mentioned.
    pub fn next_xid(&self) -> Xid {
        self.transactions.next
    }

    /// How many ids have been used since the oldest that may not be frozen yet.
    pub fn xid_age(&self) -> u64 {
        self.transactions.next.0.saturating_sub(self.transactions.oldest.0)
    }

    /// What the multixacts that are not frozen yet take in PostgreSQL's files.
    pub fn multixact_bytes(&self) -> u64 {
        self.multixacts.file_bytes()
    }

    /// The transaction that an id on a page means at this position, or `None` for the special ids.
    pub fn widen(&self, xid: u32) -> Option<Xid> {
        self.transactions.widen(xid)
    }

    /// A subtransaction commits when its top transaction does, with the same record.
    pub fn status(&self, xid: Xid) -> XidStatus {
        self.transactions.status(xid)
    }

    /// Whether a transaction, if it is undecided, is known to have been lost with its primary.
    pub fn is_abandoned(&self, xid: Xid) -> bool {
        xid < self.transactions.abandoned_before
    }

    /// It moves when a primary boots, unless an older transaction is prepared.
    pub fn abandoned_before(&self) -> Xid {
        self.transactions.abandoned_before
    }

    /// Whether it may still commit.
    pub fn is_open(&self, xid: Xid) -> bool {
        self.status(xid) == XidStatus::Undecided && !self.is_abandoned(xid)
    }

    /// All transactions and subtransactions that may still commit, oldest first.
    pub fn open_xids(&self) -> impl Iterator<Item = Xid> {
        let all = &self.transactions;
        all.undecided_from(all.abandoned_before.max(all.oldest))
    }

    /// Whether any of these may have committed since an earlier position.
    pub fn has_commit_since(&self, earlier: &ClusterState, xids: RangeInclusive<Xid>) -> bool {
        self.transactions.has_commit_since(&earlier.transactions, xids)
    }

    /// As it would be if this transaction, and none of its subtransactions, had committed.
    pub fn assuming_commit_of(&self, xid: Xid) -> ClusterState {
        let mut assumed = self.clone();
        assumed.transactions.end(xid, Outcome::Committed);
        assumed
    }

    /// `None` if no such multixact has been logged, or vacuum has removed all uses of it.
    pub fn multixact_members(&self, id: u32) -> Option<Vec<Member>> {
        self.multixacts.members(id)
    }

    pub fn prepared_count(&self) -> usize {
        self.transactions.prepared.len()
    }

    /// The settings that the primary last ran with.
    pub fn limits(&self) -> Limits {
        self.limits
    }

    /// Those that have a directory, which one whose creation was cut short also has.
    pub fn databases(&self) -> impl Iterator<Item = Oid> {
        self.databases.keys().copied().filter(|&database| database != 0)
    }

    /// Moves whenever a backend of any database may have been told to forget what it has cached of the catalogs.
    pub fn catalog_changes(&self) -> u64 {
        self.catalogs.changes()
    }

    /// Of a database's own catalogs, or for 0 of the shared ones.
    pub fn catalog_version(&self, database: Oid) -> CatalogVersion {
        self.catalogs.get(database)
    }

    /// At the last change of any catalog.
    pub fn oid_counter(&self) -> OidCounter {
        self.catalogs.oid_counter()
    }

    /// A database's relation map, or for 0 the shared one.
    pub fn relation_map(&self, database: Oid) -> Option<&Bytes> {
        self.databases.get(&database)
    }

    /// What ALTER SYSTEM has set.
    pub fn auto_conf(&self) -> &Bytes {
        &self.auto_conf
    }

    /// That file as the primary last loaded it.
    pub fn settings_in_force(&self) -> Bytes {
        self.staged_settings().map_or_else(|| self.auto_conf.clone(), |(_, in_force)| in_force)
    }

    /// While changes wait for a reload: the file, and what it was at the last one.
    pub(crate) fn staged_settings(&self) -> Option<(Bytes, Bytes)> {
        let at = self.auto_conf.windows(IN_FORCE.len()).position(|it| it == IN_FORCE)?;
        let comments = self.auto_conf[at + IN_FORCE.len()..].split_inclusive(|it| *it == b'\n');
        Some((self.auto_conf.slice(..at), comments.flat_map(|it| &it[1..]).copied().collect()))
    }

    pub fn set_auto_conf(&mut self, file: Bytes) {
        self.auto_conf = file;
    }

    /// The memory that this state would take if it shared nothing. PostgreSQL's freezing bounds it.
    pub fn memory_bytes(&self) -> usize {
        self.transactions.memory_bytes() + self.multixacts.memory_bytes()
    }

    /// The checkpoint that PostgreSQL would write at `start` if it shut down now.
    pub(crate) fn checkpoint(&self, start: Lsn, unix_seconds: u64) -> Checkpoint {
        Checkpoint {
            redo: start,
            next_xid: self.transactions.next.0,
            next_oid: self.next_oid,
            next_multixact: self.multixacts.next as u32,
            next_multixact_offset: self.multixacts.next_offset as u32,
            oldest_xid: self.transactions.oldest.narrow(),
            oldest_xid_database: self.transactions.oldest_database,
            oldest_multixact: self.multixacts.oldest as u32,
            oldest_multixact_database: self.multixacts.oldest_database,
            unix_seconds,
        }
    }

    /// Returns the number of the page of commit status whose first id is among those skipped, if any.
    pub(crate) fn skip_xids(&mut self, count: u16) -> Option<u32> {
        self.transactions.skip(count)
    }

    /// Takes for aborted, and returns, the transactions that only an older prepared one would keep open.
    pub(crate) fn abort_lost(&mut self, count_max: usize) -> Vec<Xid> {
        let lost: Vec<_> = self.transactions.lost_behind_prepared().take(count_max).collect();
        lost.iter().for_each(|&xid| self.transactions.end(xid, Outcome::Aborted));
        lost
    }

    pub(crate) fn first_control(&self) -> &ControlFile {
        &self.first_control
    }

    pub fn created_unix_seconds(&self) -> u64 {
        self.first_control().checkpoint().unix_seconds
    }

    /// The reverse of [`ClusterState::load`], but for `pg_control`.
    pub(crate) fn files(&self) -> Vec<File> {
        let maps = self.databases.iter().filter(|(_, map)| !map.is_empty());
        maps.map(|(&database, map)| File::new(relation_map_path(database), map.clone()))
            .chain([File::new(AUTO_CONF_PATH, self.auto_conf.clone())])
            .chain(self.transactions.status_files())
            .chain(self.transactions.prepared_files(self.version()))
            .chain(self.multixacts.files())
            .collect()
    }
}

/// The files of a cluster that has forgotten all before these ids.
pub(crate) fn empty_files(xid: u64, multixact: u32, multixact_offset: u32) -> Vec<File> {
    let checkpoint = Checkpoint {
        next_xid: xid,
        oldest_xid: xid as u32,
        next_multixact: multixact,
        oldest_multixact: multixact,
        next_multixact_offset: multixact_offset,
        ..Checkpoint::default()
    };
    let nothing = BTreeMap::new();
    let transactions = Transactions::load(&checkpoint, &nothing);
    [transactions.status_files(), MultiXacts::load(&checkpoint, &nothing).files()].concat()
}
