//! Writing large files to a disk that a safekeeper may be using too. See journal 120.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use nix::libc;
use parking_lot::FairMutex;

use crate::cores;

/// What a disk writes in about a millisecond.
const PIECE_BYTES: usize = 512 << 10;
/// While transactions keep the machine busy, a node rests so many times as long as each piece took.
const REST_FACTOR: u32 = 4;
/// A piece that took less had nothing to write. One that took longer was held up by something else.
const PIECE_TIME_MIN: Duration = Duration::from_micros(50);
const PIECE_TIME_MAX: Duration = Duration::from_millis(5);

/// The kernel is left to write files that are smaller than this together.
const UNWRITTEN_BYTES_MAX: u64 = 128 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Listing a directory of many files gets at most this part of the time.
const LISTING_SHARE: u32 = 100;

/// Beyond so many files that wait to be freed, the next is freed at once.
const UNFREED_FILES_MAX: usize = 256;
const FREEING_REST_MAX: Duration = Duration::from_millis(200);

thread_local! {
    static TAKES_TURNS: Cell<bool> = const { Cell::new(true) };
}

/// As `sync_all`, but a piece at a time. A commit then queues behind one piece, and not the whole file.
pub fn sync_in_pieces(file: &File) -> io::Result<()> {
    write_in_pieces(file)?;
    file.sync_all()
}

/// For writes that the log's own pace bounds, and that must not queue behind this node's others.
pub fn out_of_turn<T>(write: impl FnOnce() -> T) -> T {
    TAKES_TURNS.set(false);
    let outcome = write();
    TAKES_TURNS.set(true);
    outcome
}

/// As `fs::remove_file`. A disk that is told of freed blocks may sync nothing meanwhile, so while
/// transactions keep the machine busy, the blocks are freed later, one file at a time.
pub fn remove(path: impl AsRef<Path>) -> io::Result<()> {
    static UNFREED: LazyLock<SyncSender<File>> = LazyLock::new(|| {
        let (unfreed, files) = sync_channel(UNFREED_FILES_MAX);
        let free = |file: File| {
            let began = Instant::now();
            drop(file);
            sleep(FREEING_REST_MAX.min(began.elapsed() * REST_FACTOR * REST_FACTOR));
        };
        let freer = std::thread::Builder::new().name("freer".into());
        freer.spawn(move || files.into_iter().for_each(free)).ok();
        unfreed
    });
    let file = cores::are_divided().then(|| open_as_is(path.as_ref()).ok()).flatten();
    fs::remove_file(path)?;
    file.map(|file| UNFREED.try_send(file));
    Ok(())
}

/// The directory may be another user's, who could have exchanged the file.
fn open_as_is(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)
}

#[expect(unsafe_code)]
fn write_in_pieces(file: &File) -> io::Result<()> {
    static TURN: FairMutex<()> = FairMutex::new(());
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let piece = PIECE_BYTES as i64;
    for end in (piece..=file.metadata()?.len() as i64).step_by(PIECE_BYTES) {
        let turn = (cores::are_divided() && TAKES_TURNS.get()).then(|| TURN.lock());
        let began = Instant::now();
        // SAFETY: it takes no pointer, and touches no memory of ours.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), end - piece, piece, flags) } != 0 {
            // A failed write is reported only once, so the last sync would not tell of it.
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Unsupported {
                return Err(error);
            }
        }
        if turn.is_some() && began.elapsed() > PIECE_TIME_MIN {
            sleep(began.elapsed().min(PIECE_TIME_MAX) * REST_FACTOR);
        }
    }
    Ok(())
}

/// For a directory of caches, which nobody syncs. The kernel would let gigabytes gather, and then write
/// them as fast as the disk can, ahead of every commit. Nothing relies on this, so its errors are ignored.
pub fn write_behind(dir: PathBuf) -> io::Result<()> {
    let keep_writing = move || {
        let (mut written_at, mut pause) = (SystemTime::now(), LOOK_EVERY);
        loop {
            sleep(pause);
            let (now, mut files) = (SystemTime::now(), Vec::new());
            list_changed(&dir, written_at, &mut files);
            pause =
                LOOK_EVERY.max(now.elapsed().unwrap_or_default().min(LOOK_EVERY) * LISTING_SHARE);
            if files.iter().map(|(_, bytes)| bytes).sum::<u64>() > UNWRITTEN_BYTES_MAX {
                written_at = now;
                for (path, _) in files {
                    open_as_is(&path).and_then(|file| write_in_pieces(&file)).ok();
                }
            }
        }
    };
    let thread = std::thread::Builder::new().name(cores::WRITE_BEHIND_THREAD.into());
    thread.spawn(keep_writing).map(drop)
}

fn list_changed(dir: &Path, since: SystemTime, files: &mut Vec<(PathBuf, u64)>) {
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let Ok(found) = entry.metadata() else { continue };
        if found.is_dir() {
            list_changed(&entry.path(), since, files);
        } else if found.len() >= PIECE_BYTES as u64 && found.modified().is_ok_and(|it| it >= since)
        {
            files.push((entry.path(), found.len()));
        }
    }
}

/// Atomically and durably.
pub fn replace_file(path: &std::path::Path, bytes: &[u8]) -> std::io::Result<()> {
    let new = path.with_extension("new");
    let mut file = std::fs::File::create(&new)?;
    std::io::Write::write_all(&mut file, bytes)?;
    file.sync_all()?;
    std::fs::rename(new, path)?;
    std::fs::File::open(path.with_file_name("."))?.sync_all()
}
