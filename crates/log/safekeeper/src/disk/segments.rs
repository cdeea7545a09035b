//! The directory of segment files, and the spares from which new ones are made.
//!
//! Syncing a file that grows makes the file system commit its journal too, which takes several
//! times as long. So log is written only into blocks that have been written before: those of a
//! trimmed segment, or zeros.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use base::{ClusterId, Lsn};
use pgformat::wal::{SEGMENT_BYTES, page_header, parse_segment_name, segment_name, segment_start};

use super::files::{NamedFile, sync_directory};

/// Trimming comes in bursts, as the archive grows.
const SPARES_MAX: usize = 16;
/// On a busy machine they are larger, and deleting a segment or zeroing another would hold up commits.
const BUSY_SPARES_MAX: usize = 96;

/// Zeros are synced in pieces, so that no commit queues behind a whole segment of them.
const ZERO_PIECE_BYTES: u64 = 256 << 10;

pub struct Segments {
    cluster: ClusterId,
    wal: PathBuf,
    spares: PathBuf,
    unfinished_spare: PathBuf,
}

impl Segments {
    pub fn open(cluster: ClusterId, dir: &Path) -> Result<Segments> {
        let (wal, spares) = (dir.join("wal"), dir.join("spare"));
        let segments = Segments { cluster, wal, spares, unfinished_spare: dir.join("spare.new") };
        segments.create_directories()?;
        Ok(segments)
    }

    pub fn create_directories(&self) -> Result<()> {
        for path in [&self.wal, &self.spares] {
            fs::create_dir_all(path)
                .with_context(|| format!("cannot create {}", path.display()))?;
            sync_directory(path)?;
        }
        sync_directory(self.wal.parent().context("the log is in a directory")?)
    }

    /// Fills `buffer`, which must not reach into the next segment. What is missing reads as zeros.
    pub fn read(&self, from: Lsn, mut buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        let file = match File::open(self.path(from)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        let mut offset = from.0 % SEGMENT_BYTES;
        while !buffer.is_empty()
            && let read @ 1.. = file.read_at(buffer, offset)?
        {
            buffer = &mut buffer[read..];
            offset += read as u64;
        }
        Ok(())
    }

    /// Opens the segment that holds `position`, after making it exist durably.
    pub fn install(&self, position: Lsn) -> Result<NamedFile> {
        let path = self.path(position);
        let mut is_new = !path.exists();
        if is_new && let Some(spare) = list(&self.spares)?.pop() {
            rename(&self.spares.join(segment_name(spare)), &path)?;
            is_new = false;
        }
        let file = NamedFile::open(&path)?;
        file.set_length(SEGMENT_BYTES)?;
        if is_new {
            self.zero(&file, 0, ZERO_PIECE_BYTES)?;
        }
        sync_directory(&self.wal)?;
        Ok(file)
    }

    /// Makes sure that there is a spare. It is slow, and needs no lock.
    pub fn stock_spare(&self) -> Result<()> {
        if list(&self.spares)?.is_empty() {
            let file = NamedFile::open(&self.unfinished_spare)?;
            for offset in (0..SEGMENT_BYTES).step_by(ZERO_PIECE_BYTES as usize) {
                self.zero(&file, offset, offset + ZERO_PIECE_BYTES)?;
            }
            rename(&self.unfinished_spare, &self.spares.join(segment_name(Lsn::ZERO)))?;
        }
        Ok(())
    }

    /// Durably destroys all log from `from` up to at least `until`.
    ///
    /// Records that were left there could come back to life once the gap before them is filled.
    pub fn erase(&self, from: Lsn, until: Lsn) -> Result<()> {
        for segment in list(&self.wal)? {
            if from <= segment && segment < until {
                remove(&self.path(segment))?;
            }
        }
        let segment = segment_start(from);
        if segment < from {
            let until = until.bytes_since(segment).min(SEGMENT_BYTES);
            self.zero(&self.install(from)?, from.bytes_since(segment), until)?;
        }
        sync_directory(&self.wal)
    }

    /// Turns the segments that end at or before `position` into spares, or deletes them.
    ///
    /// Their records cannot come back to life: each page's header has its old address.
    pub fn retire_before(&self, position: Lsn) -> Result<()> {
        let retired = list(&self.wal)?.into_iter().filter(|it| *it + SEGMENT_BYTES <= position);
        let wanted = if node::cores::are_divided() { BUSY_SPARES_MAX } else { SPARES_MAX };
        for (spares, segment) in (list(&self.spares)?.len()..).zip(retired) {
            if spares < wanted {
                rename(&self.path(segment), &self.spares.join(segment_name(segment)))?;
            } else {
                remove(&self.path(segment))?;
            }
        }
        Ok(())
    }

    fn zero(&self, file: &NamedFile, from: u64, until: u64) -> Result<()> {
        file.write_at(from, &vec![0; until.saturating_sub(from) as usize])?;
        if from == 0 {
            // pg_waldump takes the segment size from whichever file it finds first.
            file.write_at(0, &page_header(self.cluster, Lsn::ZERO, 0))?;
        }
        file.sync()
    }

    fn path(&self, position: Lsn) -> PathBuf {
        self.wal.join(segment_name(position))
    }
}

fn list(dir: &Path) -> Result<Vec<Lsn>> {
    let entries = fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.with_context(|| format!("cannot list {}", dir.display()))?;
    Ok(entries.iter().filter_map(|entry| parse_segment_name(entry.file_name().to_str()?)).collect())
}

fn rename(from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to).with_context(|| format!("cannot rename {}", from.display()))
}

fn remove(path: &Path) -> Result<()> {
    node::disk::remove(path).with_context(|| format!("cannot remove {}", path.display()))
}
