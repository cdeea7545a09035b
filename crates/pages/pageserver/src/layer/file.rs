//! Reads from a layer's local file, which may be told not to wait for the disk.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;

use rustix::io::{ReadWriteFlags, preadv2};

use crate::metrics::METRICS;

thread_local! {
    static WAITS: Cell<bool> = const { Cell::new(true) };
}

/// Runs a read that gets only what the kernel has in memory. Its error is dropped, since that would call
/// a file damaged for being on the disk.
pub fn without_waiting<T, E>(read: impl FnOnce() -> Result<T, E>) -> Option<T> {
    WAITS.set(false);
    let outcome = read();
    WAITS.set(true);
    outcome.ok()
}

pub(super) fn read_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    if WAITS.get() {
        file.read_exact_at(bytes, offset)?;
    } else if preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT)?
        < bytes.len()
    {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    METRICS.layer_reads.inc();
    Ok(())
}
