//! Making a large file durable on a disk that a safekeeper may be using too.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;

use nix::libc;

/// What a disk writes in about a millisecond.
const PIECE_BYTES: usize = 512 << 10;

/// As `sync_all`, but a piece at a time. A commit then queues behind one piece, and not the whole file.
#[expect(unsafe_code)]
pub fn sync_in_pieces(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let piece = PIECE_BYTES as i64;
    for offset in (piece..file.metadata()?.len() as i64).step_by(PIECE_BYTES) {
        // SAFETY: it takes no pointer, and touches no memory of ours.
        if unsafe { libc::sync_file_range(file.as_raw_fd(), offset - piece, piece, flags) } != 0 {
            // A failed write is reported only once, so the last sync would not tell of it.
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Unsupported {
                return Err(error);
            }
        }
    }
    file.sync_all()
}
