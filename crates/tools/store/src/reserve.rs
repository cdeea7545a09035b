//! A little room that is kept back, so that a store whose disk is full can still be swept.
//!
//! A sweep writes a note and a witness before it deletes. Nothing else is as small as those.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use tempfile::{NamedTempFile, TempPath};

/// Only objects up to this size may use the reserve.
pub const OBJECT_BYTES_MAX: u64 = 64;
/// Each holds an inode and a block, which is what an object or a directory needs.
const FILES: usize = 128;
const BLOCK: [u8; 4096] = [1; 4096];

pub struct Reserve {
    directory: PathBuf,
    files: Mutex<Vec<TempPath>>,
}

impl Reserve {
    pub fn new(directory: &Path) -> Reserve {
        let reserve = Reserve { directory: directory.to_owned(), files: Mutex::default() };
        reserve.refill();
        reserve
    }

    /// Takes back what was released, as far as there is room.
    pub fn refill(&self) {
        let mut files = self.files.lock().expect("no holder panics");
        let file = |_| -> io::Result<TempPath> {
            let mut file = NamedTempFile::new_in(&self.directory)?;
            file.write_all(&BLOCK)?;
            Ok(file.into_temp_path())
        };
        let missing = files.len()..FILES;
        files.extend(missing.map(file).map_while(Result::ok));
    }

    /// Frees an inode and a block. False if none is left.
    pub fn release(&self) -> bool {
        self.files.lock().expect("no holder panics").pop().is_some()
    }
}
