//! Each node's disk and wall clock. `hardware.c` stands between them and the node's processes.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::Result;
use tempfile::TempDir;
use tokio::process::Command;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/hardware.so"));
const DIALS_BYTES: u64 = 4096;

/// At zero, each does nothing.
#[derive(Clone, Copy)]
pub enum Dial {
    ClockAheadSeconds,
    /// Writes that need a new block stop short, or fail with `ENOSPC`.
    NoSpace,
    /// Every write needs a new block, as on a file system that copies on write.
    NoOverwrites,
    SyncsFail,
    /// Reads, writes and syncs wait.
    DiskHangs,
    /// Every other read has a flipped bit.
    ReadsLie,
}

/// The library and the dials, where PostgreSQL's user can read them too.
pub struct Hardware(TempDir);

impl Hardware {
    pub fn new() -> Result<Hardware> {
        let hardware = Hardware(tempfile::Builder::new().prefix("tidemark-dials-").tempdir()?);
        fs::write(hardware.library(), LIBRARY)?;
        for path in [hardware.0.path(), &hardware.library()] {
            fs::set_permissions(path, Permissions::from_mode(0o755))?;
        }
        Ok(hardware)
    }

    fn library(&self) -> PathBuf {
        self.0.path().join("hardware.so")
    }

    fn dials(&self, node: &str) -> Result<(PathBuf, File)> {
        let path = self.0.path().join(node);
        let file = File::options().create(true).truncate(false).write(true).open(&path)?;
        file.set_len(DIALS_BYTES)?;
        file.set_permissions(Permissions::from_mode(0o644))?;
        Ok((path, file))
    }

    /// Makes `command` run on the node's hardware. Its disk is all that lies below `disk`.
    pub fn install(&self, command: &mut Command, node: &str, disk: &Path) -> Result<()> {
        command.env("LD_PRELOAD", self.library()).env("CHAOS_LIBRARY", self.library());
        command.env("CHAOS_DIALS", self.dials(node)?.0).env("CHAOS_DISK", disk);
        Ok(())
    }

    /// It takes effect at once, and outlives the node's processes.
    pub fn set(&self, node: &str, dial: Dial, value: i64) -> Result<()> {
        let (_, file) = self.dials(node)?;
        Ok(file.write_all_at(&value.to_ne_bytes(), dial as u64 * size_of::<i64>() as u64)?)
    }
}
