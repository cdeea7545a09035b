//! A data directory on which PostgreSQL starts at any position without replaying anything.
//!
//! It is what a clean shutdown at that position would have left, had every running transaction been
//! rolled back: one more checkpoint in the log, and a control file that points at it.

mod replica;

use std::collections::BTreeSet;

use base::{ClusterId, Lsn};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::control::{CONTROL_PATH, Limits};
use crate::directory::{DataDirectory, File, Placeholder, database_path};
use crate::record::Rmgr;
use crate::relation::{BLOCKS_PER_FILE, BlockNumber, Fork, Oid, RelFork};
use crate::sealed::{DecodeError, Seal};
use crate::state::{self, ClusterState, Slots};
use crate::wal::{self, Encoder, LOG_PAGE_BYTES, LogEnd, SEGMENT_BYTES};
use crate::{PAGE_BYTES, Version};

pub use replica::OPEN_XIDS_MAX;

const SEAL: Seal = Seal { what: "boot state", magic: *b"TMbt", format: state::FORMAT };

/// Any others are left to the next boot.
const ABORTED_AT_BOOT_MAX: usize = 1 << 20;

/// PostgreSQL creates none of these for itself.
const DIRECTORIES: &[&str] = &[
    "base",
    "global",
    "pg_commit_ts",
    "pg_dynshmem",
    "pg_logical",
    "pg_logical/mappings",
    "pg_logical/snapshots",
    "pg_multixact",
    state::MEMBERS_DIRECTORY,
    state::OFFSETS_DIRECTORY,
    "pg_notify",
    "pg_replslot",
    "pg_serial",
    "pg_snapshots",
    "pg_stat",
    "pg_stat_tmp",
    "pg_subtrans",
    "pg_tblspc",
    state::PREPARED_DIRECTORY,
    "pg_wal",
    "pg_wal/archive_status",
    state::STATUS_DIRECTORY,
];

/// All that a boot needs to know of the cluster at one position. It holds no relation's pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootState {
    pub log_end: LogEnd,
    pub state: ClusterState,
    /// Every fork that exists, and its size in blocks.
    pub relations: Vec<(RelFork, BlockNumber)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The checkpoint must be in the real log before anything that PostgreSQL writes.
    Primary,
    /// A hot standby that is sent no log. Its only need is room for the prepared transactions.
    Standby,
}

#[derive(Clone, Debug)]
pub struct Boot {
    /// The log bytes from the [`BootState`]'s end to `log_end`.
    pub checkpoint: Bytes,
    pub log_end: LogEnd,
    /// It lacks `postgresql.conf`, `pg_hba.conf` and `pg_ident.conf`. **Its log before the checkpoint
    /// is zeros**, which PostgreSQL writes out again with the rest of their page.
    pub directory: DataDirectory,
}

impl BootState {
    pub fn encode(&self) -> Vec<u8> {
        SEAL.encode(&(self, self.state.slots()))
    }

    pub fn decode(bytes: &[u8]) -> Result<BootState, DecodeError> {
        let (mut boot, slots): (BootState, _) = SEAL.decode_with_addition(bytes)?;
        boot.state.set_slots(slots.unwrap_or_else(Slots::unknown));
        Ok(boot)
    }

    /// Passes over transaction ids that the last primary may have given out, though the log lacks them.
    /// Returns the log bytes that must come before the boot's checkpoint, usually none.
    pub fn skip_xids(&mut self, count: u16) -> Vec<u8> {
        let Some(page) = self.state.skip_xids(count) else { return Vec::new() };
        // PostgreSQL's own recovery cannot use a page of commit status that no record has begun.
        let mut encoder = Encoder::new(self.state.cluster_id(), self.log_end);
        let page =
            &u64::from(page).to_le_bytes()[..self.state.version().formats().clog_page_number_bytes];
        let record = encoder.record(Rmgr::Clog as u8, state::CLOG_ZERO_PAGE, page);
        self.log_end = encoder.log_end();
        record
    }

    /// The checkpoint tells readers that all before the oldest prepared transaction are over. This tells them of
    /// the later ones that were lost. Returns the log bytes that must come before it, usually none.
    pub fn abort_lost(&mut self, unix_seconds: u64) -> Vec<u8> {
        let lost = self.state.abort_lost(ABORTED_AT_BOOT_MAX);
        let Some((first, others)) = lost.split_first() else { return Vec::new() };
        let (info, data) = state::abort(others, unix_seconds);
        let mut encoder = Encoder::new(self.state.cluster_id(), self.log_end);
        let record = encoder.record_of(first.narrow(), Rmgr::Transaction as u8, info, &data);
        self.log_end = encoder.log_end();
        record
    }

    /// A start loads the settings that waited for a reload. Returns the log bytes that say so.
    pub fn load_settings(&mut self) -> Vec<u8> {
        let Some((file, _)) = self.state.staged_settings() else { return Vec::new() };
        self.state.set_auto_conf(file.clone());
        self.append_noop(&[state::AUTO_CONF_TAG, &file].concat())
    }

    /// The last primary may have died in a `DROP DATABASE`. Readers look for that when a boot abandons
    /// transactions, which one that is prepared can prevent. Returns the log bytes that make them look.
    pub fn declare_overwritten(&mut self) -> Vec<u8> {
        match self.state.prepared_count() {
            0 => Vec::new(),
            _ => self.append_noop(state::OVERWRITTEN_TAG),
        }
    }

    fn append_noop(&mut self, data: &[u8]) -> Vec<u8> {
        let mut encoder = Encoder::new(self.state.cluster_id(), self.log_end);
        let record = encoder.noop(data);
        self.log_end = encoder.log_end();
        record
    }

    /// Says that no serializable writer is left, and that this primary will log when there are some.
    /// Returns the log bytes that must come before the boot's checkpoint.
    pub fn declare_safe(&mut self) -> Vec<u8> {
        if self.state.prepared_count() > 0 {
            return Vec::new();
        }
        let positions = [self.log_end.end.0, u64::MAX].map(u64::to_le_bytes);
        self.append_noop(&[state::SAFE_TAG, positions.as_flattened()].concat())
    }

    pub fn boot(&self, mode: Mode, unix_seconds: u64) -> Boot {
        let (cluster, version) = (self.state.cluster_id(), self.state.version());
        let start = wal::next_record_start(self.log_end.end);
        let counters = self.state.checkpoint(start, unix_seconds);
        let mut encoder = Encoder::new(cluster, self.log_end);
        let checkpoint = encoder.record(
            Rmgr::Xlog as u8,
            state::XLOG_CHECKPOINT_SHUTDOWN,
            &counters.to_bytes(version),
        );

        let limits = match mode {
            // A primary with other settings sees the difference and logs it, for stock standbys.
            Mode::Primary => self.state.limits(),
            Mode::Standby => Limits::default(),
        };
        let control = self.state.first_control().after_shutdown(counters, limits);

        let databases: Vec<_> = self.databases().into_iter().map(database_path).collect();
        let mut files = vec![File::new(CONTROL_PATH, control), version_file("", version)];
        files.extend(databases.iter().map(|path| version_file(&format!("{path}/"), version)));
        files.extend(self.state.files());
        files.extend(log_segments(cluster, self.log_end.end, &checkpoint));
        if mode == Mode::Standby {
            files.push(File::new("standby.signal", Bytes::new()));
        }
        let directories =
            DIRECTORIES.iter().map(|&path| path.to_owned()).chain(databases).collect();
        Boot {
            checkpoint: checkpoint.into(),
            log_end: encoder.log_end(),
            directory: DataDirectory { directories, files, placeholders: self.placeholders() },
        }
    }

    fn databases(&self) -> BTreeSet<Oid> {
        let with_relations = self.relations.iter().map(|(fork, _)| fork.file.database);
        self.state.databases().chain(with_relations.filter(|&database| database != 0)).collect()
    }

    fn placeholders(&self) -> Vec<Placeholder> {
        let forks = self.relations.iter().map(|(fork, _)| fork);
        let unlogged: BTreeSet<_> =
            forks.filter(|fork| fork.fork == Fork::Init).map(|fork| fork.file).collect();
        let mut placeholders = Vec::new();
        for &(source, blocks) in &self.relations {
            match source.fork {
                // Crash recovery would reset an unlogged relation, but there is to be none.
                Fork::Init => {
                    placeholders.extend(fork_files(source, source, blocks));
                    placeholders.extend(fork_files(source.file.fork(Fork::Main), source, blocks));
                }
                Fork::Main | Fork::Visibility if !unlogged.contains(&source.file) => {
                    placeholders.extend(fork_files(source, source, blocks));
                }
                Fork::Main | Fork::Visibility | Fork::FreeSpace => {}
            }
        }
        placeholders
    }
}

fn version_file(prefix: &str, version: Version) -> File {
    File::new(format!("{prefix}PG_VERSION"), format!("{version}\n"))
}

/// An empty fork still has its first file.
fn fork_files(
    fork: RelFork,
    source: RelFork,
    blocks: BlockNumber,
) -> impl Iterator<Item = Placeholder> {
    (0..blocks.div_ceil(BLOCKS_PER_FILE).max(1)).map(move |number| {
        let first_block = number * BLOCKS_PER_FILE;
        let length = u64::from((blocks - first_block).min(BLOCKS_PER_FILE)) * PAGE_BYTES as u64;
        Placeholder { path: fork.path(number), length, source, first_block }
    })
}

/// The one or two segments that hold `bytes`, the log from `start` on.
pub(crate) fn log_segments(cluster: ClusterId, start: Lsn, bytes: &[u8]) -> Vec<File> {
    let first = wal::segment_start(start);
    let offset = start.bytes_since(first) as usize;
    let mut log = vec![0; (offset + bytes.len()).next_multiple_of(SEGMENT_BYTES as usize)];
    // A reader checks the header of a segment's first page, and of each page that it reads from.
    for page in [0, offset - offset % LOG_PAGE_BYTES as usize] {
        let header = wal::page_header(cluster, first + page as u64, 0);
        log[page..page + header.len()].copy_from_slice(&header);
    }
    log[offset..offset + bytes.len()].copy_from_slice(bytes);
    let log = Bytes::from(log);
    let segment = |at: usize| {
        let path = format!("pg_wal/{}", wal::segment_name(first + at as u64));
        File::new(path, log.slice(at..at + SEGMENT_BYTES as usize))
    };
    (0..log.len()).step_by(SEGMENT_BYTES as usize).map(segment).collect()
}
