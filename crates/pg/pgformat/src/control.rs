//! `pg_control`, and the body of a checkpoint record, which it holds a copy of.

use base::{ClusterId, Lsn};
use serde::{Deserialize, Serialize};

use crate::record::{Reader, Truncated};
use crate::relation::{BLOCKS_PER_FILE, Oid};
use crate::wal::{LOG_PAGE_BYTES, SEGMENT_BYTES, TIMELINE};
use crate::{PAGE_BYTES, Version};

pub const CONTROL_PATH: &str = "global/pg_control";

pub(crate) const WAL_LEVEL_REPLICA: u32 = 1;

const FILE_BYTES: usize = 8192;
const STATE_SHUT_DOWN: u32 = 1;
const FIRST_UNLOGGED_LSN: u64 = 1000;

/// Where the fields of `ControlFileData` are, in every version.
pub mod at {
    pub const VERSION: usize = 8;
    pub const STATE: usize = 16;
    pub const TIME: usize = 24;
    pub const CHECKPOINT_START: usize = 32;
    pub const CHECKPOINT: usize = 40;
    pub const UNLOGGED_LSN: usize = 128;
    pub const WAL_LEVEL: usize = 172;
    pub const LIMITS: usize = 180;
    pub const PAGE_BYTES: usize = 216;
    pub const BLOCKS_PER_FILE: usize = 220;
    pub const LOG_PAGE_BYTES: usize = 224;
    pub const SEGMENT_BYTES: usize = 228;
    pub const DATA_CHECKSUMS: usize = 252;
}

/// The counters in a checkpoint, as wide as PostgreSQL keeps them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub redo: Lsn,
    pub next_xid: u64,
    pub next_oid: Oid,
    pub next_multixact: u32,
    pub next_multixact_offset: u32,
    pub oldest_xid: u32,
    pub oldest_xid_database: Oid,
    pub oldest_multixact: u32,
    pub oldest_multixact_database: Oid,
    pub unix_seconds: u64,
}

impl Checkpoint {
    const BYTES: usize = 88;

    pub(crate) fn read(reader: &mut Reader) -> Result<Checkpoint, Truncated> {
        let redo = Lsn(reader.u64()?);
        reader.skip(16)?; // Two timelines, full_page_writes and perhaps wal_level.
        Ok(Checkpoint {
            redo,
            next_xid: reader.u64()?,
            next_oid: reader.u32()?,
            next_multixact: reader.u32()?,
            next_multixact_offset: reader.u32()?,
            oldest_xid: reader.u32()?,
            oldest_xid_database: reader.u32()?,
            oldest_multixact: reader.u32()?,
            oldest_multixact_database: reader.u32()?,
            unix_seconds: reader.skip(4).and_then(|_| reader.u64())?,
        })
    }

    /// The body of a shutdown checkpoint, with full-page writes and commit timestamps off.
    pub(crate) fn to_bytes(self, version: Version) -> Vec<u8> {
        let wal_level =
            if version.formats().checkpoint_has_wal_level { WAL_LEVEL_REPLICA } else { 0 };
        let mut bytes = Vec::with_capacity(Checkpoint::BYTES);
        bytes.extend(self.redo.0.to_le_bytes());
        bytes.extend([TIMELINE, TIMELINE, 0, wal_level].into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(self.next_xid.to_le_bytes());
        let counters = [
            self.next_oid,
            self.next_multixact,
            self.next_multixact_offset,
            self.oldest_xid,
            self.oldest_xid_database,
            self.oldest_multixact,
            self.oldest_multixact_database,
            0,
        ];
        bytes.extend(counters.into_iter().flat_map(u32::to_le_bytes));
        bytes.extend(self.unix_seconds.to_le_bytes());
        bytes.resize(Checkpoint::BYTES, 0);
        bytes
    }
}

/// The settings that a hot standby needs at least as high as the primary's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub max_connections: u32,
    pub max_worker_processes: u32,
    pub max_wal_senders: u32,
    pub max_prepared_transactions: u32,
    pub max_locks_per_transaction: u32,
}

impl Limits {
    pub(crate) fn read(reader: &mut Reader) -> Result<Limits, Truncated> {
        Ok(Limits {
            max_connections: reader.u32()?,
            max_worker_processes: reader.u32()?,
            max_wal_senders: reader.u32()?,
            max_prepared_transactions: reader.u32()?,
            max_locks_per_transaction: reader.u32()?,
        })
    }

    fn to_bytes(self) -> Vec<u8> {
        let fields = [
            self.max_connections,
            self.max_worker_processes,
            self.max_wal_senders,
            self.max_prepared_transactions,
            self.max_locks_per_transaction,
        ];
        fields.into_iter().flat_map(u32::to_le_bytes).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("pg_control cannot be used: {0}")]
pub struct ControlError(&'static str);

/// The control file of a cluster that was shut down cleanly.
///
/// It is kept as bytes, because most of it describes how PostgreSQL was built and is only handed on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct ControlFile(Vec<u8>);

impl TryFrom<Vec<u8>> for ControlFile {
    type Error = ControlError;

    fn try_from(mut bytes: Vec<u8>) -> Result<ControlFile, ControlError> {
        let require = |holds: bool, problem| holds.then_some(()).ok_or(ControlError(problem));
        let version = version_in(&bytes).ok_or(ControlError(
            "it is of a version of PostgreSQL that this Tidemark does not run",
        ))?;
        let checksum_at = version.formats().control_checksum_at;
        require(bytes.len() >= checksum_at + 4, "it is too short")?;
        bytes.truncate(checksum_at + 4);
        let file = ControlFile(bytes);
        let is = |at, expected: u32| file.read(at, Reader::u32) == expected;
        require(is(checksum_at, crc32c::crc32c(&file.0[..checksum_at])), "its checksum is wrong")?;
        require(is(at::STATE, STATE_SHUT_DOWN), "PostgreSQL was not shut down cleanly")?;
        require(is(at::DATA_CHECKSUMS, 0), "data checksums are on")?;
        require(
            is(at::PAGE_BYTES, PAGE_BYTES as u32)
                && is(at::BLOCKS_PER_FILE, BLOCKS_PER_FILE)
                && is(at::LOG_PAGE_BYTES, LOG_PAGE_BYTES as u32)
                && is(at::SEGMENT_BYTES, SEGMENT_BYTES as u32),
            "PostgreSQL was built with other sizes of pages or files than the default",
        )?;
        Ok(file)
    }
}

impl ControlFile {
    pub fn cluster_id(&self) -> ClusterId {
        ClusterId(self.read(0, Reader::u64))
    }

    pub fn version(&self) -> Version {
        version_in(&self.0).expect("the file's version was checked")
    }

    /// The whole file, with an id that tells the cluster's version.
    pub fn stamped(&self) -> Vec<u8> {
        let id = self.version().stamp(self.cluster_id()).0.to_le_bytes();
        sealed([&id, &self.0[id.len()..]].concat())
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.read(at::CHECKPOINT, Checkpoint::read)
    }

    pub fn limits(&self) -> Limits {
        self.read(at::LIMITS, Limits::read)
    }

    /// The whole file as it would be after a clean shutdown with this checkpoint.
    pub(crate) fn after_shutdown(&self, checkpoint: Checkpoint, limits: Limits) -> Vec<u8> {
        let mut bytes = self.0.clone();
        let mut put = |at: usize, field: &[u8]| bytes[at..at + field.len()].copy_from_slice(field);
        put(at::TIME, &checkpoint.unix_seconds.to_le_bytes());
        put(at::CHECKPOINT_START, &checkpoint.redo.0.to_le_bytes());
        put(at::CHECKPOINT, &checkpoint.to_bytes(self.version()));
        // Unlogged relations start afresh, and so does the counter that stamps their pages.
        put(at::UNLOGGED_LSN, &FIRST_UNLOGGED_LSN.to_le_bytes());
        put(at::WAL_LEVEL, &WAL_LEVEL_REPLICA.to_le_bytes());
        put(at::LIMITS, &limits.to_bytes());
        sealed(bytes)
    }

    fn read<'a, T>(
        &'a self,
        at: usize,
        field: impl FnOnce(&mut Reader<'a>) -> Result<T, Truncated>,
    ) -> T {
        field(&mut Reader::new(&self.0[at..])).expect("the file's length was checked")
    }
}

fn version_in(file: &[u8]) -> Option<Version> {
    let found = Reader::new(file.get(at::VERSION..)?).u32().ok()?;
    Version::ALL.into_iter().find(|version| version.formats().control_version == found)
}

/// Renews the checksum at the end of the fields, and pads them to a whole file.
fn sealed(mut fields: Vec<u8>) -> Vec<u8> {
    fields.truncate(fields.len() - 4);
    fields.extend(crc32c::crc32c(&fields).to_le_bytes());
    fields.resize(FILE_BYTES, 0);
    fields
}

impl ControlFile {
    /// Enough of a control file to hold a checkpoint. PostgreSQL would not start on it.
    pub(crate) fn imagined(checkpoint: Checkpoint) -> ControlFile {
        let formats = Version::V15.formats();
        let mut bytes = vec![0; formats.control_checksum_at + 4];
        for (at, value) in [
            (at::VERSION, formats.control_version),
            (at::STATE, STATE_SHUT_DOWN),
            (at::PAGE_BYTES, PAGE_BYTES as u32),
            (at::BLOCKS_PER_FILE, BLOCKS_PER_FILE),
            (at::LOG_PAGE_BYTES, LOG_PAGE_BYTES as u32),
            (at::SEGMENT_BYTES, SEGMENT_BYTES as u32),
        ] {
            bytes[at..at + 4].copy_from_slice(&value.to_le_bytes());
        }
        ControlFile(bytes).after_shutdown(checkpoint, Limits::default()).try_into().unwrap()
    }
}
