//! The directory of segment files, and the spares from which new ones are made.
//!
//! Syncing a file that grows makes the file system commit its journal too, which takes several
//! times as long. So log is written only into blocks that have been written before: those of a
//! trimmed segment, or filler.
//!
//! A segment has all its blocks before any log is taken for it, so a full disk never fails a write.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use base::{ClusterId, Lsn};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use node::pinned::PinnedPath;
use node::vitals::{Disk, disk_of};
use pgformat::wal::{SEGMENT_BYTES, page_header, parse_segment_name, segment_name, segment_start};

use super::files::{NamedFile, sync_directory};
use super::room::{self, unless_lacking};

/// Trimming comes in bursts, as the archive grows.
const SPARES_MAX: usize = 16;
/// On a busy machine they are larger, and deleting a segment or filling another would hold up commits.
const BUSY_SPARES_MAX: usize = 96;

/// What a commit may have to queue behind.
const PIECE_BYTES: u64 = 256 << 10;

/// The kernel caches a file in units as large as the writes that made it, and each commit walks a whole one.
const FOLIO_BYTES: usize = 64 << 10;

pub const BLOCK_BYTES: u64 = 4096;

/// What follows the log in a segment's file: a block for each copy of the [seal](super::seals).
pub const TRAILER_BYTES: u64 = 2 * BLOCK_BYTES;

/// Zeros would not do: a sector that a write never reached must not look like one that the disk has lost.
pub fn filler(length: usize) -> Vec<u8> {
    const TEXT: &[u8] = b"unused WAL ";
    let mut bytes = TEXT.repeat(length.div_ceil(TEXT.len()));
    bytes.truncate(length);
    bytes
}

pub struct Segments {
    cluster: ClusterId,
    dir: PinnedPath,
    wal: PinnedPath,
    spares: PinnedPath,
    /// Segments that have blocks and no contents, and are used only when the disk gives no more.
    reserve: PinnedPath,
    unfinished_spare: PinnedPath,
}

impl Segments {
    pub fn at(cluster: ClusterId, dir: &PinnedPath) -> Segments {
        let [wal, spares, reserve, unfinished_spare] =
            ["wal", "spare", "reserve", "spare.new"].map(|name| dir.join(name));
        Segments { cluster, dir: dir.clone(), wal, spares, reserve, unfinished_spare }
    }

    pub fn create_directories(&self) -> Result<()> {
        for path in [&self.wal, &self.spares, &self.reserve] {
            fs::create_dir_all(path)
                .with_context(|| format!("cannot create {}", path.display()))?;
            sync_directory(path)?;
        }
        sync_directory(&self.dir)
    }

    /// Fills `buffer`, which must not reach into the next segment. What is missing reads as zeros.
    pub fn read(&self, from: Lsn, buffer: &mut [u8]) -> io::Result<()> {
        self.read_file(from, from.0 % SEGMENT_BYTES, buffer)
    }

    pub fn trailer(&self, segment: Lsn) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; TRAILER_BYTES as usize];
        self.read_file(segment, SEGMENT_BYTES, &mut bytes).map(|()| bytes)
    }

    /// The writer reads what it replaces, and must not wait for the disk to give it.
    pub fn bring_into_cache(&self, segment: Lsn) -> io::Result<()> {
        let (file, mut buffer) = (File::open(self.path(segment))?, vec![0; PIECE_BYTES as usize]);
        // The kernel would read megabytes at once, ahead of the commits.
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
        let mut pieces = (0..SEGMENT_BYTES).step_by(PIECE_BYTES as usize);
        pieces.try_for_each(|offset| file.read_exact_at(&mut buffer, offset))
    }

    fn read_file(&self, segment: Lsn, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        buffer.fill(0);
        let file = match File::open(self.path(segment)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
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
        let file = match allot(&path) {
            Err(error) if is_new && room::is_lacking(&error) => {
                remove_if_there(&path)?;
                let Some(reserved) = list(&self.reserve)?.pop() else { return Err(error) };
                rename(&self.reserve.join(segment_name(reserved)), &path)?;
                allot(&path)?
            }
            allotted => allotted?,
        };
        if is_new {
            self.blank(&file, 0, PIECE_BYTES)?;
        }
        sync_directory(&self.wal)?;
        Ok(file)
    }

    /// Makes sure that there is a spare and a reserve, as far as the disk has room. It is slow, and needs no lock.
    pub fn stock(&self) -> Result<()> {
        if list(&self.spares)?.is_empty() {
            self.make(&self.spares.join(segment_name(Lsn::ZERO)), |file| {
                self.fill(file, 0, SEGMENT_BYTES + TRAILER_BYTES)?;
                file.sync_in_pieces()
            })?;
        }
        self.stock_reserve()
    }

    pub fn stock_reserve(&self) -> Result<()> {
        let (found, wanted) = (list(&self.reserve)?, room::reserved_segments(self.disk()?));
        // No log gets that far, so nobody takes one for a part of it.
        let names = (0..wanted as u64).map(|it| segment_start(Lsn(u64::MAX - it * SEGMENT_BYTES)));
        for name in names.filter(|it| !found.contains(it)) {
            self.make(&self.reserve.join(segment_name(name)), |file| file.allot(SEGMENT_BYTES))?;
        }
        Ok(())
    }

    /// It leaves the disk's last blocks to small files.
    fn make(&self, path: &PinnedPath, fill: impl FnOnce(&NamedFile) -> Result<()>) -> Result<()> {
        if self.disk()?.free_bytes < SEGMENT_BYTES + PIECE_BYTES {
            return Ok(());
        }
        let filled = NamedFile::open(&self.unfinished_spare).and_then(|file| fill(&file));
        match unless_lacking(filled.and_then(|()| rename(&self.unfinished_spare, path)))? {
            Some(()) => Ok(()),
            None => remove_if_there(&self.unfinished_spare),
        }
    }

    /// Repeats `write` for as long as the disk is full and a segment that holds no log can be given up.
    pub fn with_room<T>(&self, mut write: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match write() {
                Err(error) if room::is_lacking(&error) && self.give_up_one()? => {}
                outcome => return outcome,
            }
        }
    }

    fn give_up_one(&self) -> Result<bool> {
        for dir in [&self.spares, &self.reserve] {
            if let Some(segment) = list(dir).unwrap_or_default().pop() {
                return remove_if_there(&dir.join(segment_name(segment))).map(|()| true);
            }
        }
        Ok(false)
    }

    /// Whatever a run that was killed has left of one.
    pub fn drop_unfinished_spare(&self) -> Result<()> {
        remove_if_there(&self.unfinished_spare)
    }

    pub fn disk(&self) -> Result<Disk> {
        disk_of(self.wal.as_ref()).with_context(|| format!("cannot measure {}", self.wal.display()))
    }

    /// How far a log that ends at `flushed` could go in the files that there are. One that is being moved may count twice.
    pub fn allotted(&self, flushed: Lsn) -> Result<Lsn> {
        let unfinished = fs::metadata(&self.unfinished_spare).map_or(0, |it| it.len());
        let unused = (list(&self.spares)?.len() + list(&self.reserve)?.len()) as u64;
        let mut end = segment_start(flushed);
        while self.path(end).exists() {
            end = end + SEGMENT_BYTES;
        }
        Ok(end + (unfinished + unused * SEGMENT_BYTES))
    }

    /// Durably destroys all log from `from` up to at least `until`.
    ///
    /// Records that were left there could come back to life once the gap before them is filled.
    pub fn erase(&self, from: Lsn, until: Lsn) -> Result<()> {
        for segment in list(&self.wal)? {
            if !(from..until).contains(&segment) {
                continue;
            }
            let keep = || self.blank(&allot(&self.path(segment))?, 0, SEGMENT_BYTES);
            if !room::is_short(self.disk()?) || unless_lacking(keep())?.is_none() {
                remove(&self.path(segment))?;
            }
        }
        let segment = segment_start(from);
        if segment < from {
            let until = until.bytes_since(segment).min(SEGMENT_BYTES);
            self.blank(&self.install(from)?, from.bytes_since(segment), until)?;
        }
        sync_directory(&self.wal)
    }

    /// Turns the segments that end at or before `position` into spares, or deletes them.
    ///
    /// Their records cannot come back to life: each page's header has its old address.
    pub fn retire_before(&self, position: Lsn) -> Result<()> {
        let retired = list(&self.wal)?.into_iter().filter(|it| *it + SEGMENT_BYTES <= position);
        let keeps_more = node::cores::are_divided() || room::is_short(self.disk()?);
        let wanted = if keeps_more { BUSY_SPARES_MAX } else { SPARES_MAX };
        for (spares, segment) in (list(&self.spares)?.len()..).zip(retired) {
            let keep = || rename(&self.path(segment), &self.spares.join(segment_name(segment)));
            if spares >= wanted || unless_lacking(keep())?.is_none() {
                remove(&self.path(segment))?;
            }
        }
        Ok(())
    }

    fn blank(&self, file: &NamedFile, from: u64, until: u64) -> Result<()> {
        self.fill(file, from, until)?;
        file.sync()
    }

    /// Zeros to the end of the block, which stock tools take for the end of the log, and then filler.
    fn fill(&self, file: &NamedFile, from: u64, until: u64) -> Result<()> {
        let (zeros_end, piece) =
            (until.min(from.next_multiple_of(BLOCK_BYTES)), filler(FOLIO_BYTES));
        file.write_at(from, &vec![0; zeros_end.saturating_sub(from) as usize])?;
        for at in (zeros_end..until).step_by(FOLIO_BYTES) {
            file.write_at(at, &piece[..FOLIO_BYTES.min((until - at) as usize)])?;
        }
        if from == 0 {
            // pg_waldump takes the segment size from whichever file it finds first.
            file.write_at(0, &page_header(self.cluster, Lsn::ZERO, 0))?;
        }
        Ok(())
    }

    fn path(&self, position: Lsn) -> PinnedPath {
        self.wal.join(segment_name(position))
    }
}

fn list(dir: &PinnedPath) -> Result<Vec<Lsn>> {
    let entries = fs::read_dir(dir).and_then(Iterator::collect::<io::Result<Vec<_>>>);
    let entries = entries.with_context(|| format!("cannot list {}", dir.display()))?;
    Ok(entries.iter().filter_map(|entry| parse_segment_name(entry.file_name().to_str()?)).collect())
}

fn allot(path: &PinnedPath) -> Result<NamedFile> {
    let file = NamedFile::open(path)?;
    file.allot(SEGMENT_BYTES).map(|()| file)
}

/// At once, unlike [`remove`].
fn remove_if_there(path: &PinnedPath) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.with_context(|| format!("cannot remove {}", path.display())),
    }
}

fn rename(from: &PinnedPath, to: &PinnedPath) -> Result<()> {
    fs::rename(from, to).with_context(|| format!("cannot rename {}", from.display()))
}

fn remove(path: &PinnedPath) -> Result<()> {
    node::disk::remove(path).with_context(|| format!("cannot remove {}", path.display()))
}
