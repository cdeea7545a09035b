//! The cluster before its first record: the data directory that initdb made, as one value.
//!
//! Pageservers start from it, and with the archived log it is a base backup for stock PostgreSQL.

use std::collections::BTreeMap;

use base::{ClusterId, Lsn};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::boot::{BootState, log_segments};
use crate::control::{CONTROL_PATH, ControlFile};
use crate::directory::{DataDirectory, File};
use crate::relation::{BlockNumber, Fork, RelFile, RelFork};
use crate::sealed::{DecodeError, Seal};
use crate::state::ClusterState;
use crate::wal::{self, LogEnd, Scanner};
use crate::{PAGE_BYTES, Version};

const SEAL: Seal = Seal { what: "genesis", magic: *b"TMgn", format: 1 };

/// A new cluster's largest file has about 1 MB.
const FILE_BYTES_MAX: usize = 64 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the data directory cannot begin a cluster: {0}")]
pub struct GenesisError(String);

#[derive(Clone)]
pub struct Genesis {
    directories: Vec<String>,
    /// The log's one segment is cut off after its checkpoint.
    files: BTreeMap<String, Bytes>,
    log_end: LogEnd,
    state: ClusterState,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    directories: Vec<String>,
    compressed_files: BTreeMap<String, Bytes>,
}

impl Genesis {
    /// From a data directory on which pg_resetwal ran last, so that its log is one checkpoint.
    pub fn new(
        mut directories: Vec<String>,
        mut files: BTreeMap<String, Bytes>,
    ) -> Result<Genesis, GenesisError> {
        if let Some(path) = directories.iter().chain(files.keys()).find(|path| !is_inside(path)) {
            return Err(unusable(format!("{path} is outside it")));
        }
        directories.sort();
        files.retain(|path, _| !is_cache(path));

        let control =
            files.get_mut(CONTROL_PATH).ok_or_else(|| unusable("it has no pg_control"))?;
        let reset = ControlFile::try_from(control.to_vec()).map_err(unusable)?;
        if Version::of(reset.cluster_id()).map_err(unusable)? != reset.version() {
            return Err(unusable("its id does not tell its version of PostgreSQL"));
        }
        // pg_resetwal claims wal_level = minimal, which archive recovery refuses to start from.
        *control = reset.after_shutdown(reset.checkpoint(), reset.limits()).into();
        let control = ControlFile::try_from(control.to_vec()).map_err(unusable)?;

        let start = control.checkpoint().redo;
        let log = files.get_mut(&log_path(start)).ok_or_else(|| unusable("it has no log"))?;
        let before = LogEnd { end: wal::segment_start(start), last_record: Lsn::ZERO };
        let mut scanner = Scanner::new(control.cluster_id(), before);
        let first = scanner.next(&mut log.as_ref()).map_err(unusable)?;
        let log_end = first
            .map(|record| record.log_end())
            .filter(|log_end| log_end.last_record == start)
            .ok_or_else(|| unusable("its log does not begin with its checkpoint"))?;
        *log = Bytes::copy_from_slice(&log[..log_end.end.bytes_since(before.end) as usize]);

        let state = ClusterState::load(control, &files);
        Ok(Genesis { directories, files, log_end, state })
    }

    pub fn encode(&self) -> Vec<u8> {
        let compress = |(path, contents): (&String, &Bytes)| {
            (path.clone(), lz4_flex::compress_prepend_size(contents).into())
        };
        SEAL.encode(&Stored {
            directories: self.directories.clone(),
            compressed_files: self.files.iter().map(compress).collect(),
        })
    }

    pub fn decode(bytes: &[u8]) -> Result<Genesis, DecodeError> {
        let Stored { directories, compressed_files } = SEAL.decode(bytes)?;
        let decompress = |(path, compressed): (String, Bytes)| {
            let (size, body) = lz4_flex::block::uncompressed_size(&compressed).ok()?;
            Some((path, lz4_flex::decompress(body, size.min(FILE_BYTES_MAX)).ok()?.into()))
        };
        let files = compressed_files.into_iter().map(decompress).collect::<Option<_>>();
        let files = files.ok_or_else(|| SEAL.damaged("a file does not decompress"))?;
        Genesis::new(directories, files).map_err(|error| SEAL.damaged(error))
    }

    pub fn cluster_id(&self) -> ClusterId {
        self.state.cluster_id()
    }

    pub fn version(&self) -> Version {
        self.state.version()
    }

    /// The start of the log, which is a segment's, and its bytes up to [`Genesis::log_end`].
    pub fn first_log(&self) -> (Lsn, Bytes) {
        let start = wal::segment_start(self.log_end.last_record);
        (start, self.files[&log_path(start)].clone())
    }

    /// The position of the state and the pages.
    pub fn log_end(&self) -> LogEnd {
        self.log_end
    }

    pub fn state(&self) -> ClusterState {
        self.state.clone()
    }

    /// Every fork but the free space maps, with all its pages.
    pub fn relations(&self) -> impl Iterator<Item = (RelFork, Bytes)> {
        let forks =
            self.files.iter().filter_map(|(path, pages)| Some((fork_at(path)?, pages.clone())));
        forks.filter(|(fork, _)| fork.fork != Fork::FreeSpace)
    }

    pub fn boot_state(&self) -> BootState {
        let size = |(fork, pages): (_, Bytes)| (fork, (pages.len() / PAGE_BYTES) as BlockNumber);
        let relations = self.relations().map(size).collect();
        BootState { log_end: self.log_end, state: self.state(), relations }
    }

    /// The whole directory again, with initdb's configuration and no placeholders.
    pub fn base_backup(&self) -> DataDirectory {
        let (start, log) = self.first_log();
        let files = self.files.iter().filter(|(path, _)| **path != log_path(start));
        let mut files: Vec<_> = files.map(|(path, bytes)| File::new(path, bytes.clone())).collect();
        files.extend(log_segments(self.cluster_id(), start, &log));
        DataDirectory { directories: self.directories.clone(), files, placeholders: Vec::new() }
    }
}

fn unusable(problem: impl ToString) -> GenesisError {
    GenesisError(problem.to_string())
}

fn log_path(lsn: Lsn) -> String {
    format!("pg_wal/{}", wal::segment_name(lsn))
}

fn is_inside(path: &str) -> bool {
    path.split('/').all(|part| !matches!(part, "" | ".."))
}

fn is_cache(path: &str) -> bool {
    path.ends_with("/pg_internal.init") || path.starts_with("pg_stat/")
}

/// The fork whose first file is at `path`. A new cluster has no fork with a second.
fn fork_at(path: &str) -> Option<RelFork> {
    let (directory, name) = path.rsplit_once('/')?;
    let database = directory.strip_prefix("base/").map_or(Ok(0), str::parse).ok()?;
    let file = RelFile { database, number: name.split('_').next()?.parse().ok()? };
    Fork::ALL.into_iter().map(|fork| file.fork(fork)).find(|fork| fork.path(0) == path)
}

/// The counters that a test may want close to wrapping around.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counters {
    pub xid: u64,
    pub multixact: u32,
    pub multixact_offset: u32,
}

impl Counters {
    /// The empty files that PostgreSQL expects to find once pg_resetwal has set these counters.
    pub fn files(self) -> Vec<File> {
        crate::state::empty_files(self.xid, self.multixact, self.multixact_offset)
    }
}
