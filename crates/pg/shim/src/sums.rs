//! The checksums of the files that a boot writes. `c/checked.c` keeps them from then on.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use pgformat::PAGE_BYTES;

use crate::layout::SUMS_DIRECTORY;

/// Says what `file`, in the data directory `directory`, is meant to hold.
pub fn write_sums(directory: &Path, file: &File, contents: &[u8]) -> io::Result<()> {
    static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
    // The library inverts the register on the way in and out, and the shim does not.
    let sum = |block: &[u8]| {
        !crc32c::crc32c_append(crc32c::crc32c_append(!0, block), &ZEROS[block.len()..])
    };
    let sums: Vec<_> = contents.chunks(PAGE_BYTES).map(sum).flat_map(u32::to_le_bytes).collect();
    let directory = directory.join(SUMS_DIRECTORY);
    fs::create_dir_all(&directory)?;
    fs::write(directory.join(file.metadata()?.ino().to_string()), sums)
}
