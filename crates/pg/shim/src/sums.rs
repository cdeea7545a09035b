//! The names, sizes and checksums of the files that a boot writes. `c/inventory.c` keeps them from then on.

use pgformat::PAGE_BYTES;

/// It reaches the shim through memory, so no fault of the disk can touch it.
#[derive(Default)]
pub struct BootFiles(pub(crate) Vec<u8>);

impl BootFiles {
    /// Says what the file at `path` in the data directory is meant to hold.
    pub fn add(&mut self, path: &str, contents: &[u8]) {
        static ZEROS: [u8; PAGE_BYTES] = [0; PAGE_BYTES];
        // The library inverts the register on the way in and out, and the shim does not.
        let sum = |block: &[u8]| {
            !crc32c::crc32c_append(crc32c::crc32c_append(!0, block), &ZEROS[block.len()..])
        };
        self.0.extend(path.bytes().chain([0]));
        self.0.extend((contents.len() as u64).to_le_bytes());
        self.0.extend(contents.chunks(PAGE_BYTES).map(sum).flat_map(u32::to_le_bytes));
    }
}
