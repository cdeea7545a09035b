//! Files for what does not fit in memory. Every byte that comes back from one has been checked.
//!
//! A file is a series of pieces, whose places and checksums stay in memory. None is mapped: a page
//! that the kernel dropped and read again would not be checked again.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::Notify;

use crate::account::{Account, Charge};
use crate::metrics::METRICS;

#[derive(Debug, thiserror::Error)]
#[error("the node's {0} is used up")]
pub struct Full(pub &'static str);

/// Where files of one kind go, within one bound.
#[derive(Clone)]
pub struct Spill {
    dir: PathBuf,
    pub account: Account,
    /// Notified when a file first fails to give back what it was given.
    pub damage: Arc<Notify>,
}

/// Deleted when it is dropped.
pub struct SpillFile {
    spill: Spill,
    path: TempPath,
    pieces: Mutex<Vec<(Piece, Charge)>>,
    is_damaged: AtomicBool,
}

#[derive(Clone, Copy)]
struct Piece {
    offset: u64,
    bytes: usize,
    checksum: u32,
}

impl Spill {
    pub fn new(dir: PathBuf, account: Account) -> Spill {
        Spill { dir, account, damage: Arc::default() }
    }

    pub fn create(&self) -> Result<SpillFile> {
        let file = NamedTempFile::with_suffix_in(".spill", &self.dir);
        let file = file.with_context(|| format!("cannot spill to {}", self.dir.display()))?;
        Ok(SpillFile {
            spill: self.clone(),
            path: file.into_temp_path(),
            pieces: Mutex::default(),
            is_damaged: AtomicBool::new(false),
        })
    }
}

impl SpillFile {
    pub fn append(&self, piece: &[u8]) -> Result<()> {
        let charge = self.spill.account.try_charge(piece.len()).ok_or(Full("room on disk"))?;
        let (offset, checksum) = (self.bytes(), crc32c::crc32c(piece));
        let file = File::options().write(true).open(&self.path);
        let written = file.and_then(|file| file.write_all_at(piece, offset));
        written.with_context(|| format!("cannot spill to {}", self.path.display()))?;
        self.pieces.lock().push((Piece { offset, bytes: piece.len(), checksum }, charge));
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.pieces.lock().last().map_or(0, |(last, _)| last.offset + last.bytes as u64)
    }

    pub fn pieces(&self) -> usize {
        self.pieces.lock().len()
    }

    pub fn read(&self, index: usize) -> Result<Bytes> {
        let Piece { offset, bytes, checksum } = self.pieces.lock()[index].0;
        let read = || {
            let mut piece = vec![0; bytes];
            File::open(&self.path)?.read_exact_at(&mut piece, offset)?;
            ensure!(crc32c::crc32c(&piece) == checksum, "its checksum is wrong");
            Ok(piece.into())
        };
        read().with_context(|| {
            if !self.is_damaged.swap(true, Relaxed) {
                METRICS.damaged_spills.inc();
                self.spill.damage.notify_one();
            }
            format!("{} on this query node is damaged; try again", self.path.display())
        })
    }
}
